//! Who is expected on each channel: the office's head counts, and what deputies have changed since.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::DeviceId;

use crate::{Act, Channel, Reading, Teams};

/// As far as one device knows.
#[derive(Debug, Default)]
pub struct Roll {
    /// The office's channels, and those that deputies have put anybody on.
    pub teams: BTreeMap<Channel, Crew>,
    /// Whether the card has the office's list. If not, any number of teams and people may be missing.
    pub is_whole: bool,
    /// By the office or by a deputy.
    pub revoked: BTreeSet<DeviceId>,
}

/// Those of one channel.
#[derive(Debug, Default)]
pub struct Crew {
    /// How many have a card for it, less the `excused`.
    pub cards: u32,
    /// Those whom a deputy has put on it.
    pub assigned: Vec<DeviceId>,
    /// Those with a card for it whom a deputy has taken off.
    pub excused: Vec<DeviceId>,
}

impl Roll {
    /// From the `office`'s list, if the card has it.
    pub fn new(office: Option<&Teams>, plan: Reading) -> Self {
        let crew =
            |(channel, &cards): (&Channel, _)| (channel.clone(), Crew { cards, ..Crew::default() });
        let mut teams = BTreeMap::from_iter(office.into_iter().flatten().map(crew));
        let mut revoked = BTreeSet::from_iter(plan.notices.iter().map(|it| it.device));
        let mut moved = BTreeMap::<_, BTreeSet<Channel>>::new();
        for deed in plan.live() {
            match &deed.act {
                Act::Move { subject, .. }
                    if !plan.notices.revokes(&subject.device) && !plan.is_void(deed) =>
                {
                    moved.entry(subject.device).or_default().extend(deed.act.carded().cloned())
                }
                Act::Revocation(it) if plan.out(&it.device, crate::Issuer::Unknown).is_some() => {
                    _ = revoked.insert(it.device)
                }
                _ => {}
            }
        }
        for (device, own) in moved {
            let own = Vec::from_iter(own);
            for (channel, _) in plan.channels_of(&device, &own).iter().filter(|it| it.1.is_some()) {
                teams.entry((*channel).clone()).or_default().assigned.push(device);
            }
            for channel in own.iter().filter(|it| plan.is_off(&device, it)) {
                let crew = teams.entry(channel.clone()).or_default();
                crew.cards = crew.cards.saturating_sub(1);
                crew.excused.push(device);
            }
        }
        Self { teams, is_whole: office.is_some(), revoked }
    }
}

impl Crew {
    /// How many are expected.
    pub fn size(&self) -> u32 {
        self.cards + self.assigned.len() as u32
    }
}
