//! What an organisation remembers: which cards it has made, and which it has revoked.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use muster_base::DeviceId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Assignment, Authority, Card, Channel, Entry, MAX_NOTICES, Notice, Notices, PaperError, Person,
    Rights, armour,
};

const KIND: &str = "register";
const PLAN: &str = "declaration";
const RIGHTS: &str = "rights";
const TAKEN_UP: &str = "takenup";
/// Ends a register that has either of those two. A release that would drop them takes it for a later version's lists.
const FENCE: &str = "MUSTERREGISTER2WITHMORE";

/// The organisation's key and its two lists. Both only grow, so any two copies merge into one.
#[derive(Debug)]
pub struct Register {
    authority: Authority,
    issued: BTreeMap<DeviceId, Entry>,
    notices: Notices,
    plan: Plan,
    /// All that each device was ever given, if any.
    rights: BTreeMap<DeviceId, Rights>,
}

/// The declared channels. Of two copies, the one that was declared more often stands, and in a tie both do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Plan {
    edition: u64,
    channels: BTreeSet<Channel>,
}

/// No more devices can be revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "an organisation can revoke {MAX_NOTICES} devices at most: create a new one, and enrol again"
)]
pub struct RegisterFull;

impl Register {
    /// An organisation that has made no card.
    pub fn new(authority: Authority) -> Self {
        Self {
            authority,
            issued: BTreeMap::new(),
            notices: Notices::default(),
            plan: Plan::default(),
            rights: BTreeMap::new(),
        }
    }

    /// The key.
    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    /// Every card that has been made, revoked or not, with every channel that it ever had.
    pub fn issued(&self) -> impl Iterator<Item = &Entry> {
        self.issued.values()
    }

    /// The revocations.
    pub fn notices(&self) -> &Notices {
        &self.notices
    }

    /// The only channels that a roster may name. If there are none, it may name any.
    pub fn channels(&self) -> &BTreeSet<Channel> {
        &self.plan.channels
    }

    /// Replaces [`Self::channels`].
    pub fn declare(&mut self, channels: BTreeSet<Channel>) {
        self.plan = Plan { edition: self.plan.edition.saturating_add(1), channels };
    }

    /// The channels that deputies made, and that [`Self::take_up`] has made the office's.
    pub fn taken_up(&self) -> &BTreeSet<Channel> {
        &self.authority.taken_up
    }

    /// Lets cards have the channels of these assignments, each of the holder of a card. One that a deputy has made
    /// keeps its secret, so that it stays one call, unless cards for it are out already.
    pub fn take_up<'a>(&mut self, assigned: impl Iterator<Item = (&'a Entry, &'a Assignment)>) {
        let carded = BTreeSet::from_iter(self.issued.values().flat_map(|it| &it.channels));
        let mut undeclared = BTreeSet::new();
        for (entry, on) in assigned {
            if !carded.contains(&on.channel) && self.authority.is_of_the_field(entry, on) {
                self.authority.taken_up.insert(on.channel.clone());
            }
            if !self.plan.channels.is_empty() && !self.plan.channels.contains(&on.channel) {
                undeclared.insert(on.channel.clone());
            }
        }
        if !undeclared.is_empty() {
            self.declare(&self.plan.channels | &undeclared);
        }
    }

    /// A person's first card that is not revoked. It depends on nothing else that is remembered.
    pub fn card(&self, person: &Person) -> Card {
        let mut cards = (0..).map(|issue| self.authority.card(person, issue));
        cards
            .find(|card| !self.notices.revokes(&card.credential().device))
            .expect("few are revoked")
    }

    /// Whether just this card is on record for its device.
    pub fn has(&self, entry: &Entry) -> bool {
        self.issued.get(&entry.device) == Some(entry)
    }

    /// Notes that a card was given out. The device's earlier cards still open their channels.
    pub fn record(&mut self, entry: &Entry) {
        if !self.has(entry) {
            self.note(entry.clone());
        }
    }

    /// Every right that a card of `device` was ever given.
    pub fn rights(&self, device: &DeviceId) -> Rights {
        self.rights.get(device).copied().unwrap_or_default()
    }

    /// Notes that a card with these rights was given out. The device's earlier warrants still hold.
    pub fn record_rights(&mut self, device: DeviceId, rights: Rights) {
        if !rights.is_empty() {
            self.rights.insert(device, rights.union(self.rights(&device)));
        }
    }

    fn note(&mut self, mut entry: Entry) {
        entry
            .channels
            .extend(self.issued.remove(&entry.device).into_iter().flat_map(|it| it.channels));
        entry.channels.sort();
        entry.channels.dedup();
        self.issued.insert(entry.device, entry);
    }

    /// Disowns a device. Doing it again gives the same notice.
    pub fn revoke(&mut self, entry: &Entry) -> Result<Notice, RegisterFull> {
        if !self.notices.revokes(&entry.device) && self.notices.iter().count() >= MAX_NOTICES {
            return Err(RegisterFull);
        }
        self.notices.insert(self.authority.revoke(entry));
        Ok(self.notices.get(&entry.device).expect("it is held now").clone())
    }

    /// Takes a notice that another copy of the key made. Any other is ignored.
    pub fn recall(&mut self, notice: &Notice) {
        if !self.notices.revokes(&notice.device) && notice.is_from(self.authority.id()) {
            self.notices.insert(notice.clone());
        }
    }

    /// Takes what a card of this organisation proves: it was made only once its holder's earlier ones
    /// were revoked. True if that is news.
    pub fn recall_replaced(&mut self, Entry { name, callsign, issue, .. }: &Entry) -> bool {
        let holder =
            Person { name: name.clone(), callsign: callsign.clone(), channels: Vec::new() };
        let earlier = (0..*issue).map(|issue| self.authority.card(&holder, issue));
        let notices = earlier.map(|card| self.authority.revoke(card.credential()));
        notices.filter(|notice| self.notices.insert(notice.clone())).count() > 0
    }

    /// Adds all that another copy of the same organisation remembers.
    pub fn merge(&mut self, other: &Self) {
        other.notices.iter().for_each(|notice| self.recall(notice));
        other.issued().for_each(|entry| self.record(entry));
        self.plan.merge(&other.plan);
        self.authority.taken_up.extend(other.taken_up().iter().cloned());
        other.rights.iter().for_each(|(device, rights)| self.record_rights(*device, *rights));
    }

    /// The same for a backup that this is about to replace. Its declared channels never take the place of any that
    /// were declared here.
    pub fn supersede(&mut self, backup: &Self) {
        let own = self.plan.clone();
        self.merge(backup);
        if (1..backup.plan.edition).contains(&own.edition) && own.channels != self.plan.channels {
            self.declare(own.channels);
        }
    }

    /// The key on a line of its own, so that it outlives damage to the lists, and then the lists.
    pub fn text(&self) -> Zeroizing<String> {
        let lists = (self.issued().collect::<Vec<_>>(), self.notices.iter().collect::<Vec<_>>());
        let line = |paper: Zeroizing<String>| format!("{}\n", *paper);
        let plan = (self.plan.edition > 0).then(|| line(armour::write(PLAN, &self.plan)));
        let rights = (!self.rights.is_empty()).then(|| line(armour::write(RIGHTS, &self.rights)));
        let taken_up = Some(self.taken_up()).filter(|it| !it.is_empty());
        let taken_up = taken_up.map(|it| line(armour::write(TAKEN_UP, it)));
        let fence = (rights.is_some() || taken_up.is_some()).then(|| format!("{FENCE}\n"));
        let rest = [plan, rights, taken_up, Some(line(armour::write(KIND, &lists))), fence];
        let rest = String::from_iter(rest.into_iter().flatten());
        Zeroizing::new([&self.authority.text(), "\n", &rest].concat())
    }

    /// Reads all that [`Self::text`] wrote, once or several times. Lists that are gone or damaged
    /// would bring revoked cards back.
    pub fn read_whole(text: &str) -> Result<Self, PaperError> {
        let letters = armour::Letters::of(text).without(FENCE);
        let mut register = Self::new(Authority::read(&letters)?);
        let copies = letters.read_all::<(Vec<Entry>, Vec<Notice>)>(KIND);
        if copies.is_empty() {
            return Err(PaperError::Damaged(KIND));
        }
        for copy in copies {
            let (issued, notices) = copy?;
            issued.into_iter().for_each(|entry| register.note(entry));
            notices.into_iter().for_each(|notice| _ = register.notices.insert(notice));
        }
        extras::<Plan>(&letters, PLAN)?.iter().for_each(|plan| register.plan.merge(plan));
        let rights = extras::<BTreeMap<DeviceId, Rights>>(&letters, RIGHTS)?.into_iter().flatten();
        rights.for_each(|(device, rights)| register.record_rights(device, rights));
        let taken_up = extras::<BTreeSet<Channel>>(&letters, TAKEN_UP)?;
        register.authority.taken_up.extend(taken_up.into_iter().flatten());
        Ok(register)
    }
}

/// The papers of a kind that may stand before the lists. One whose label is damaged is not taken for absent.
fn extras<T: DeserializeOwned>(
    letters: &armour::Letters,
    kind: &'static str,
) -> Result<Vec<T>, PaperError> {
    match letters.read_all(kind) {
        none if none.is_empty() && letters.has_body::<T>(kind, KIND) => {
            Err(PaperError::Damaged(kind))
        }
        found => found.into_iter().collect(),
    }
}

impl Plan {
    fn merge(&mut self, other: &Self) {
        match other.edition.cmp(&self.edition) {
            Ordering::Greater => *self = other.clone(),
            Ordering::Equal => self.channels.extend(other.channels.iter().cloned()),
            Ordering::Less => {}
        }
    }
}

/// The key alone will do: enrolling the roster again fills the list of cards.
impl FromStr for Register {
    type Err = PaperError;

    fn from_str(text: &str) -> Result<Self, PaperError> {
        match armour::read::<(Vec<Entry>, Vec<Notice>)>(KIND, text) {
            Err(PaperError::Missing(_)) => Ok(Self::new(text.parse()?)),
            _ => Self::read_whole(text),
        }
    }
}
