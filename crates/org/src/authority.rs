//! The organisation's key, from which every card follows.
//!
//! Nothing is drawn at random after the key itself. So the same row always gives the same card,
//! on any copy of the key, and there is no store of issued keys to lose or to leak.

use std::collections::BTreeSet;
use std::str::FromStr;

use muster_base::{Digest, Identity, Name};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::card::CardContent;
use crate::kit::{Kit, secret_in_the_field, wrapping_key};
use crate::{
    Assignment, Card, Channel, Commission, Credential, Entry, Listed, Notice, OrgId, PaperError,
    Rights, Secret, Teams, Warrant, armour,
};

const KIND: &str = "key";

/// Whoever holds this speaks for the organisation, and can make any of its cards.
#[derive(Debug)]
pub struct Authority {
    name: Name,
    key: Identity,
    /// The channels that deputies made and the office has taken up. They keep the secrets that they had.
    pub(crate) taken_up: BTreeSet<Channel>,
}

/// One row of a roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Person {
    /// Others may share it.
    pub name: Name,
    /// Nobody else may have it.
    pub callsign: Name,
    /// At most [`crate::MAX_CHANNELS`], in any order.
    pub channels: Vec<Channel>,
}

impl Authority {
    /// The organisation that `seed`, which is secret and random, founds.
    pub fn new(name: Name, seed: &[u8; 32]) -> Self {
        Self { name, key: Identity::from_seed(seed), taken_up: BTreeSet::new() }
    }

    /// The public half of the key.
    pub fn id(&self) -> OrgId {
        self.key.device()
    }

    /// What it calls itself.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// A person's card, after `issue` of theirs were revoked.
    ///
    /// The device's key depends on the name as well as the callsign, so somebody who inherits a
    /// callsign does not share a key with its last holder. It does not depend on the channels.
    pub fn card(&self, Person { name, callsign, channels }: &Person, issue: u16) -> Card {
        let seed = self.seed_of(name, callsign, issue);
        let identity = Identity::from_seed(&seed);
        let mut channels = channels.clone();
        channels.sort();
        channels.dedup();
        let secret = |channel| self.secret_of(channel);
        let channel_secrets = channels.iter().map(Some).map(secret).collect();
        let secret = secret(None);
        let entry = Entry {
            organisation: self.id(),
            device: identity.device(),
            name: name.clone(),
            callsign: callsign.clone(),
            channels,
            issue,
        };
        let credential = Credential::new(entry, &self.key);
        let organisation_name = self.name.clone();
        Card::new(
            CardContent { seed, credential, organisation_name, secret, channel_secrets },
            identity,
        )
    }

    /// The same card with these rights. If there are any, it also lists the `teams`.
    pub fn warrant(&self, card: Card, rights: Rights, teams: &Teams) -> Card {
        let warrant =
            (!rights.is_empty()).then(|| Warrant::new(card.credential(), rights, &self.key));
        let teams = warrant.as_ref().map(|_| teams.clone());
        card.with(warrant, teams)
    }

    /// The same card as a deputy's, who can name everybody on the `roster`. That says of each whether they are one too.
    pub fn commission<'a>(
        &self,
        card: Card,
        roster: impl IntoIterator<Item = (&'a Entry, bool)>,
        declared: &BTreeSet<Channel>,
    ) -> Card {
        let listed = |(it, is_deputy): (&Entry, bool)| {
            let Entry { device, name, callsign, channels, issue, .. } = it.clone();
            let wrapping_key = wrapping_key(&self.seed_of(&name, &callsign, issue));
            Listed { device, name, callsign, channels, is_deputy, wrapping_key }
        };
        let roster = Vec::from_iter(roster.into_iter().map(listed));
        let channels =
            BTreeSet::from_iter(roster.iter().flat_map(|it| &it.channels).chain(declared));
        let office_secrets = channels.into_iter().map(|it| (it.clone(), self.secret_of(Some(it))));
        let Entry { device, callsign, .. } = &**card.credential();
        let kit = Kit {
            commission: Commission::new(*device, callsign.clone(), &self.key),
            office_secrets: office_secrets.collect(),
            field_secret: self.field_secret(),
            roster,
        };
        card.with_kit(Some(kit))
    }

    pub(crate) fn read(letters: &armour::Letters) -> Result<Self, PaperError> {
        letters.read(KIND).map(|(name, seed)| Self::new(name, &Zeroizing::new(seed)))
    }

    /// Disowns the device of `entry`.
    pub fn revoke(&self, entry: &Entry) -> Notice {
        Notice::new(entry, &self.key)
    }

    /// The key as one word of text, to keep somewhere safe.
    pub fn text(&self) -> Zeroizing<String> {
        armour::write(KIND, &(&self.name, self.key.seed()))
    }

    fn seed_of(&self, name: &Name, callsign: &Name, issue: u16) -> [u8; 32] {
        self.derive("muster device key", &(name.folded(), callsign.folded(), issue)).0
    }

    /// That of a channel, or of the whole organisation.
    fn secret_of(&self, channel: Option<&Channel>) -> Secret {
        match channel.filter(|it| self.taken_up.contains(it)) {
            Some(channel) => secret_in_the_field(&self.field_secret(), channel),
            None => Secret::from_digest(self.derive("muster shared secret", &channel)),
        }
    }

    fn field_secret(&self) -> Secret {
        Secret::from_digest(self.derive("muster field secret", &()))
    }

    /// Whether `on`, which assigns the holder of `entry`, is to a channel of a deputy's own making.
    pub(crate) fn is_of_the_field(&self, entry: &Entry, on: &Assignment) -> bool {
        let key = wrapping_key(&self.seed_of(&entry.name, &entry.callsign, entry.issue));
        key.open(&on.secret) == Some(secret_in_the_field(&self.field_secret(), &on.channel))
    }

    fn derive(&self, purpose: &str, value: &impl Serialize) -> Digest {
        Digest::of(purpose, &(self.key.seed(), value))
    }
}

impl FromStr for Authority {
    type Err = PaperError;

    fn from_str(text: &str) -> Result<Self, PaperError> {
        Self::read(&armour::Letters::of(text))
    }
}
