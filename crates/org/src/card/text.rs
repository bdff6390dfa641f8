//! A card as text. It is one paper under one checksum, so that no part of it can be lost by itself.

use std::str::FromStr;
use std::sync::Arc;

use muster_base::Identity;
use zeroize::Zeroizing;

use super::{Card, CardContent};
use crate::armour::{self, Letters};
use crate::kit::Kit;
use crate::teams::HeadCounts;
use crate::{PaperError, Right, Secret, Teams, Warrant};

const KIND: &str = "card";
/// A card with any [`Parts`]. A release that would drop those takes this label for a later version's, and refuses it.
const WITH_PARTS: &str = "card2";
/// Release 0.8 wrote each part as a paper of its own, after the card.
const WARRANT: &str = "warrant";
const HEAD_COUNTS: &str = "teams";
const KIT: &str = "kit";
const WRAPPING: &str = "wrapping";

type Parts = (Option<Warrant>, Option<Teams>, Option<HeadCounts>, Option<Kit>, Option<Secret>);

impl Card {
    /// The card as one word of text.
    pub fn text(&self) -> Zeroizing<String> {
        let key = self.wrapping_key.as_ref();
        match (self.warrant(), self.teams(), self.head_counts(), self.kit(), key) {
            (None, None, None, None, None) => armour::write(KIND, &*self.content),
            parts => armour::write(WITH_PARTS, &(&*self.content, parts)),
        }
    }

    /// The same without the teams or a deputy's kit, which would not fit a QR code.
    pub fn short_text(&self) -> Zeroizing<String> {
        Self { teams: None, head_counts: None, kit: None, ..self.clone() }.text()
    }
}

/// Finds the card in a file or a message, and checks that it is what its organisation signed.
impl FromStr for Card {
    type Err = PaperError;

    fn from_str(text: &str) -> Result<Self, PaperError> {
        let (content, (warrant, teams, head_counts, kit, key)) = read(&Letters::of(text))?;
        let (identity, credential) = (Identity::from_seed(&content.seed), &content.credential);
        let sound = credential.device == identity.device()
            && credential.channels.len() == content.channel_secrets.len()
            && credential.is_signed()
            && kit.iter().all(|it| it.commission.is_for(credential))
            && (warrant.iter())
                .all(|it| it.device == credential.device && it.is_from(credential.organisation));
        if !sound {
            return Err(PaperError::Forged(KIND));
        }
        let card = Self { head_counts: head_counts.map(Arc::new), ..Self::new(content, identity) };
        Ok(card.with(warrant, teams).with_kit(kit).with_wrapping_key(key))
    }
}

fn read(letters: &Letters) -> Result<(CardContent, Parts), PaperError> {
    match (letters.read(WITH_PARTS), letters.read(KIND)) {
        (Ok(_), Ok(_)) | (Err(PaperError::Several(_)), _) | (_, Err(PaperError::Several(_))) => {
            Err(PaperError::Several(KIND))
        }
        (Ok(card), Err(_)) => Ok(card),
        (Err(_), Ok(content)) => Ok((content, loose_parts(letters)?)),
        (Err(PaperError::Damaged(_)), Err(_)) => Err(PaperError::Damaged(KIND)),
        (Err(_), Err(error)) => Err(error),
    }
}

/// Those of release 0.8, unless there is any sign that one is lost.
fn loose_parts(letters: &Letters) -> Result<Parts, PaperError> {
    let warrant: Option<Warrant> = letters.read_if_there(WARRANT)?;
    let head_counts: Option<HeadCounts> = letters.read_if_there(HEAD_COUNTS)?;
    let (kit, key) = (letters.read_if_there(KIT)?, letters.read_if_there(WRAPPING)?);
    let is_deputy = warrant.as_ref().is_some_and(|it| it.rights.has(Right::Deputy));
    let is_lost = match (&warrant, &head_counts, &kit) {
        (None, None, None) => {
            letters.has_remains::<Warrant>(KIND, WARRANT)
                || key.is_none() && letters.has_remains::<Secret>(KIND, WRAPPING)
        }
        (Some(_), None, None) => letters.has_remains::<HeadCounts>(WARRANT, HEAD_COUNTS),
        (Some(_), Some(_), kit) => is_deputy && kit.is_none(),
        _ => true,
    };
    if is_lost {
        Err(PaperError::Damaged(KIND))
    } else {
        Ok((warrant, None, head_counts, kit, key))
    }
}
