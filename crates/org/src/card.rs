//! All that one person gets from their organisation.

mod text;

use std::fmt;
use std::sync::Arc;

use muster_base::{Identity, Name};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::kit::{Kit, wrapping_key};
use crate::teams::HeadCounts;
use crate::{
    Channel, Credential, Deed, Notice, OrgId, Pass, Reading, Right, Rights, Secret, Teams, Warrant,
};

/// A device's key, its credential, and the secrets of its channels and its organisation. Whoever
/// holds it is that person. Clones share one copy.
#[derive(Clone)]
pub struct Card {
    content: Arc<CardContent>,
    identity: Identity,
    warrant: Option<Arc<Warrant>>,
    teams: Option<Arc<Teams>>,
    head_counts: Option<Arc<HeadCounts>>,
    kit: Option<Arc<Kit>>,
    /// A walk-in's, which any deputy can work out.
    wrapping_key: Option<Secret>,
    /// What a plan has put in the place of the credential's channels.
    working: Option<Arc<Working>>,
}

/// Channels in order, with the secret and the pass for each.
type Working = (Vec<Channel>, Vec<(Secret, Pass)>);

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
        Self {
            content: Arc::new(content),
            identity,
            warrant: None,
            teams: None,
            head_counts: None,
            kit: None,
            wrapping_key: None,
            working: None,
        }
    }

    pub(crate) fn with(self, warrant: Option<Warrant>, teams: Option<Teams>) -> Self {
        Self { warrant: warrant.map(Arc::new), teams: teams.map(Arc::new), ..self }
    }

    pub(crate) fn with_kit(self, kit: Option<Kit>) -> Self {
        Self { kit: kit.map(Arc::new), ..self }
    }

    pub(crate) fn with_wrapping_key(self, wrapping_key: Option<Secret>) -> Self {
        Self { wrapping_key, ..self }
    }

    pub(crate) fn kit(&self) -> Option<&Kit> {
        self.kit.as_deref()
    }

    /// Whether its holder can change the plan. That takes the right, and the card's whole [`Self::text`].
    pub fn is_deputy(&self) -> bool {
        self.kit.is_some()
    }

    /// What is left of it once its holder has erased the shared secrets. The device's own key stays, to seal its log.
    pub fn erased(&self) -> Self {
        let CardContent { seed, credential, organisation_name, .. } = &*self.content;
        let (credential, organisation_name) = (credential.clone(), organisation_name.clone());
        let (secret, channel_secrets) =
            (self.blank(), vec![self.blank(); credential.channels.len()]);
        let content =
            CardContent { seed: *seed, credential, organisation_name, secret, channel_secrets };
        Self::new(content, self.identity.clone())
    }

    /// Whether it is only that.
    pub fn is_erased(&self) -> bool {
        self.content.secret == self.blank()
    }

    fn blank(&self) -> Secret {
        Secret::from_digest(muster_base::Digest::of("muster erased", &self.identity.device()))
    }

    /// The same card, with the channels that a plan gives it now. Its [`Self::text`] stays as it was.
    pub fn under(&self, plan: Reading) -> Self {
        let content = &*self.content;
        let key = self.wrapping_key.clone().unwrap_or_else(|| wrapping_key(&content.seed));
        let own = &content.credential.channels;
        let post = |(channel, deed): (&Channel, Option<&Deed>)| {
            let post = match deed {
                Some(deed) => (key.open(&deed.act.assignment()?.1.secret)?, deed.pass()?),
                None => {
                    let at = own.iter().position(|it| it == channel)?;
                    (content.channel_secrets[at].clone(), content.credential.pass())
                }
            };
            Some((channel.clone(), post))
        };
        let channels = plan.channels_of(&content.credential.device, own);
        let working = channels.into_iter().filter_map(post).unzip();
        Self { working: Some(Arc::new(working)), ..self.clone() }
    }

    /// What it shows at the door of `channel`, if that is one of its own.
    pub fn pass_for(&self, channel: &Channel) -> Option<Pass> {
        let at = self.channels().iter().position(|own| own == channel)?;
        Some(
            self.working.as_ref().map_or_else(|| self.credential().pass(), |it| it.1[at].1.clone()),
        )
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

    /// Whether it has those, or the head counts of an earlier release.
    pub fn has_teams(&self) -> bool {
        self.teams.is_some() || self.head_counts.is_some()
    }

    pub(crate) fn head_counts(&self) -> Option<&HeadCounts> {
        self.head_counts.as_deref()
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
        self.working.as_ref().map_or(&self.credential().channels, |it| &it.0)
    }

    /// Whether the office has given it `channel`, and the plan has taken that away.
    pub fn is_taken_off(&self, channel: &Channel) -> bool {
        self.credential().channels.contains(channel) && !self.channels().contains(channel)
    }

    /// What everybody in the organisation knows.
    pub fn secret(&self) -> &Secret {
        &self.content.secret
    }

    /// What the people of `channel` know, if this is one of them.
    pub fn channel_secret(&self, channel: &Channel) -> Option<&Secret> {
        let at = self.channels().iter().position(|own| own == channel)?;
        Some(
            self.working
                .as_ref()
                .map_or_else(|| &self.content.channel_secrets[at], |it| &it.1[at].0),
        )
    }

    /// Whether this card's organisation signed `credential`.
    pub fn recognises(&self, credential: &Credential) -> bool {
        credential.organisation == self.organisation() && credential.is_signed()
    }

    /// Whether this card's organisation signed `notice`.
    pub fn heeds(&self, notice: &Notice) -> bool {
        notice.is_from(self.organisation())
    }

    /// Whether it has rights, and lacks what only its whole [`Self::text`] has for them.
    pub fn is_short(&self) -> bool {
        self.warrant.is_some() && !self.has_teams()
    }

    /// The same, but if it is short, with what it lacks from `held`, an earlier card of its device.
    pub fn completed_by(self, held: &Self) -> Self {
        if !self.is_short() || held.credential().device != self.credential().device {
            return self;
        }
        let kit = held.kit.clone().filter(|_| self.may(Right::Deputy));
        Self { teams: held.teams.clone(), head_counts: held.head_counts.clone(), kit, ..self }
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
