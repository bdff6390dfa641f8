//! Who belongs on each channel: those on the office's list, each where the deputies have left them.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::DeviceId;

use crate::{Act, Card, Channel, Issuer, Reading, Who};

/// As far as one device knows.
#[derive(Debug, Default)]
pub struct Roll {
    /// The office's channels, and those that deputies have put anybody on.
    pub teams: BTreeMap<Channel, Crew>,
    /// Those on the office's list who belong on none.
    pub unposted: BTreeSet<Who>,
    /// Whether the card has the office's channels. If not, any number of teams may be missing.
    pub knows_teams: bool,
    /// Whether it says who is on them. If not, any number of people may be.
    pub knows_people: bool,
    /// Those who are [out](Reading::out).
    pub revoked: BTreeSet<DeviceId>,
}

/// Those of one channel.
#[derive(Debug, Default)]
pub struct Crew {
    /// Who belongs on it. Somebody whose device is revoked still does.
    pub people: BTreeSet<Who>,
    /// Who did, until a deputy took them off or the period ended.
    pub former: BTreeSet<Who>,
    /// What a card that names nobody says of it.
    heads: Option<u32>,
}

impl Roll {
    /// By what the `card` lists, if anything.
    pub fn new(card: Option<&Card>, plan: Reading) -> Self {
        let (office, heads) = (card.and_then(Card::teams), card.and_then(Card::head_counts));
        let mut roll = Self {
            unposted: office.map(|it| it.unposted.clone()).unwrap_or_default(),
            knows_teams: office.is_some() || heads.is_some(),
            knows_people: office.is_some(),
            revoked: plan.notices.iter().map(|it| it.device).collect(),
            ..Self::default()
        };
        for (channel, heads) in heads.into_iter().flatten() {
            roll.crew(channel).heads = Some(*heads);
        }
        let mut carded = BTreeMap::<Who, Vec<Channel>>::new();
        for (channel, people) in office.into_iter().flat_map(|it| &it.channels) {
            roll.crew(channel).people = people.clone();
            people.iter().for_each(|who| carded.entry(*who).or_default().push(channel.clone()));
        }
        let mut moves = BTreeMap::<DeviceId, Vec<&Act>>::new();
        for deed in plan.live() {
            let Some(device) = deed.act.subject().map(|it| it.device) else { continue };
            if plan.out(&device, Issuer::Unknown).is_some() {
                roll.revoked.insert(device);
            } else if matches!(deed.act, Act::Move { .. }) && !plan.is_void(deed) {
                moves.entry(device).or_default().push(&deed.act);
            }
        }
        for (device, moves) in moves {
            let who = Who::of(&device);
            let is_unposted = roll.unposted.remove(&who);
            let listed = carded.remove(&who).or(is_unposted.then(Vec::new));
            let is_listed = listed.is_some();
            // The deputies' cards may be newer than this one.
            let told = || BTreeSet::from_iter(moves.iter().flat_map(|it| it.carded()).cloned());
            let own = listed.unwrap_or_else(|| told().into_iter().collect());
            let now = Vec::from_iter(plan.channels_of(&device, &own).into_iter().map(|it| it.0));
            let given = moves.iter().filter_map(|it| Some(&it.assignment()?.1.channel));
            for channel in own.iter().chain(given).filter(|it| !now.contains(it)) {
                let crew = roll.crew(channel);
                crew.people.remove(&who);
                crew.former.insert(who);
            }
            now.iter().for_each(|channel| _ = roll.crew(channel).people.insert(who));
            roll.unposted.extend((is_listed && now.is_empty()).then_some(who));
        }
        roll
    }

    /// The channels that anybody belongs on.
    pub fn staffed(&self) -> impl Iterator<Item = &Channel> {
        let is_staffed = |crew: &Crew| !crew.people.is_empty() || crew.heads.is_some();
        self.teams.iter().filter(move |it| is_staffed(it.1)).map(|it| it.0)
    }

    /// How many belong on `channel`, if that is known.
    pub fn size(&self, channel: &Channel) -> Option<u32> {
        let crew = self.teams.get(channel)?;
        let is_untouched = crew.people.is_empty() && crew.former.is_empty();
        match self.knows_people {
            true => Some(crew.people.len() as u32),
            false => crew.heads.filter(|_| is_untouched),
        }
    }

    fn crew(&mut self, channel: &Channel) -> &mut Crew {
        self.teams.entry(channel.clone()).or_default()
    }
}
