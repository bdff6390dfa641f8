//! All that one person gets from their organisation.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use muster_base::{Identity, Name};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::{
    Channel, Credential, Notice, OrgId, PaperError, Right, Rights, Secret, Teams, Warrant, armour,
};

const KIND: &str = "card";
const WARRANT: &str = "warrant";
const TEAMS: &str = "teams";

/// A device's key, its credential, and the secrets of its channels and its organisation. Whoever
/// holds it is that person. Clones share one copy.
#[derive(Clone)]
pub struct Card {
    content: Arc<CardContent>,
    identity: Identity,
    warrant: Option<Arc<Warrant>>,
    teams: Option<Arc<Teams>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CardContent {
    pub seed: [u8; 32],
    pub credential: Credential,
    pub organisation_name: Name,
    pub secret: Secret,
    /// One for each channel of the credential, in its order.
    pub channel_secrets: Vec<Secret>,
}

impl Card {
    pub(crate) fn new(content: CardContent, identity: Identity) -> Self {
        Self { content: Arc::new(content), identity, warrant: None, teams: None }
    }

    pub(crate) fn with(self, warrant: Option<Warrant>, teams: Option<Teams>) -> Self {
        Self { warrant: warrant.map(Arc::new), teams: teams.map(Arc::new), ..self }
    }

    /// What shows others its rights, if it has any.
    pub fn warrant(&self) -> Option<&Warrant> {
        self.warrant.as_deref()
    }

    /// What it may do, beyond talking on its channels.
    pub fn rights(&self) -> Rights {
        self.warrant().map(|it| it.rights).unwrap_or_default()
    }

    /// Whether it has this right.
    pub fn may(&self, right: Right) -> bool {
        self.rights().has(right)
    }

    /// All the organisation's teams when it was made. Only a card with rights has them, and only its whole [`Self::text`].
    pub fn teams(&self) -> Option<&Teams> {
        self.teams.as_deref()
    }

    /// The device's key.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The public part.
    pub fn credential(&self) -> &Credential {
        &self.content.credential
    }

    /// Who issued it.
    pub fn organisation(&self) -> OrgId {
        self.credential().organisation
    }

    /// What the organisation calls itself.
    pub fn organisation_name(&self) -> &Name {
        &self.content.organisation_name
    }

    /// The channels that it opens.
    pub fn channels(&self) -> &[Channel] {
        &self.credential().channels
    }

    /// What everybody in the organisation knows.
    pub fn secret(&self) -> &Secret {
        &self.content.secret
    }

    /// What the people of `channel` know, if this is one of them.
    pub fn channel_secret(&self, channel: &Channel) -> Option<&Secret> {
        self.content.channel_secrets.get(self.channels().iter().position(|own| own == channel)?)
    }

    /// Whether this card's organisation signed `credential`.
    pub fn recognises(&self, credential: &Credential) -> bool {
        credential.organisation == self.organisation() && credential.is_signed()
    }

    /// Whether this card's organisation signed `notice`.
    pub fn heeds(&self, notice: &Notice) -> bool {
        notice.is_from(self.organisation())
    }

    /// The card as one word of text.
    pub fn text(&self) -> Zeroizing<String> {
        let teams = self.teams().map(|it| armour::write(TEAMS, it)).unwrap_or_default();
        Zeroizing::new([self.short_text().as_str(), &teams].concat())
    }

    /// The same without the teams, which would not fit a QR code.
    pub fn short_text(&self) -> Zeroizing<String> {
        let warrant = self.warrant().map(|it| armour::write(WARRANT, it)).unwrap_or_default();
        Zeroizing::new([armour::write(KIND, &*self.content).as_str(), &warrant].concat())
    }
}

/// Finds the card in a file or a message, and checks that it is what its organisation signed.
impl FromStr for Card {
    type Err = PaperError;

    fn from_str(text: &str) -> Result<Self, PaperError> {
        let letters = armour::Letters::of(text);
        let content: CardContent = letters.read(KIND)?;
        let warrant: Option<Warrant> = letters.read_if_there(WARRANT)?;
        let teams = letters.read_if_there(TEAMS)?;
        let (identity, credential) = (Identity::from_seed(&content.seed), &content.credential);
        let sound = credential.device == identity.device()
            && credential.channels.len() == content.channel_secrets.len()
            && credential.is_signed()
            && (warrant.iter())
                .all(|it| it.device == credential.device && it.is_from(credential.organisation));
        sound
            .then(|| Self::new(content, identity).with(warrant, teams))
            .ok_or(PaperError::Forged(KIND))
    }
}

impl Drop for CardContent {
    fn drop(&mut self) {
        self.seed.zeroize();
    }
}

impl fmt::Debug for Card {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Card({})", self.credential().callsign)
    }
}
