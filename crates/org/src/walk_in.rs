//! Somebody with no card, for whom a deputy vouches. Their device makes its own key.

use std::net::SocketAddr;
use std::str::FromStr;

use muster_base::{BranchId, DeviceId, Identity, Incarnation, Name};
use serde::{Deserialize, Serialize};

use crate::card::CardContent;
use crate::{Card, Credential, PaperError, Secret, armour};

const KIND: &str = "code";

/// What a walk-in's device shows. Whoever has it can offer that device a card, and can read none that another offers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WalkInCode {
    /// The key that it has made.
    pub device: DeviceId,
    /// Whom to open a link to.
    pub incarnation: Incarnation,
    /// Where to knock. It is random.
    pub gate: BranchId,
    /// And at which addresses.
    pub addresses: Vec<SocketAddr>,
}

/// A walk-in's card, but for the key. It is secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CardOffer {
    pub(crate) credential: Credential,
    pub(crate) organisation_name: Name,
    pub(crate) secret: Secret,
    pub(crate) wrapping_key: Secret,
}

impl WalkInCode {
    /// The code as one word of text.
    pub fn text(&self) -> String {
        armour::write(KIND, self).to_string()
    }
}

impl FromStr for WalkInCode {
    type Err = PaperError;

    fn from_str(text: &str) -> Result<Self, PaperError> {
        armour::read(KIND, text)
    }
}

impl CardOffer {
    /// The card of the holder of `key`, if a deputy has signed the offer for that.
    pub fn take(self, key: &Identity) -> Option<Card> {
        let Self { credential, organisation_name, secret, wrapping_key } = self;
        let is_sound = credential.device == key.device()
            && credential.vouched_by().is_some()
            && credential.is_signed();
        let (seed, channel_secrets) = (*key.seed(), Vec::new());
        let content = CardContent { seed, credential, organisation_name, secret, channel_secrets };
        is_sound.then(|| Card::new(content, key.clone()).with_wrapping_key(Some(wrapping_key)))
    }
}
