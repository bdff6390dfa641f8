//! What a tally means to the order's sender. Only the office's list can show that a team is silent.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::Name;
use muster_org::{Channel, Roll};

use crate::{Answer, HeldOrder, Who};

/// How an order stands with all whom it is for.
#[derive(Clone, Debug, PartialEq)]
pub struct Count {
    /// Those in most need of attention come first.
    pub teams: Vec<TeamCount>,
    /// How many people the teams that were heard from have listed. One on two channels counts once.
    pub listed: usize,
    /// How many of those have acknowledged it.
    pub acknowledged: usize,
    /// Whether the card lists the organisation's teams. If not, any number may be missing.
    pub knows_teams: bool,
}

/// How it stands with one channel.
#[derive(Clone, Debug, PartialEq)]
pub struct TeamCount {
    /// Which.
    pub channel: Channel,
    /// Each person whom its calls have listed, those who lack the order first.
    pub people: Vec<(Who, Name, Answer)>,
    /// How many more they have listed, whose names are on their way.
    pub unnamed: usize,
    /// At least so many who are expected on it are none of those. They may be off duty, or in a call that is cut off.
    pub unseen: usize,
    /// All of that in one word.
    pub state: TeamState,
}

/// How a team stands, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TeamState {
    /// Nothing has been heard from it, but for the sender itself.
    Silent,
    /// Somebody whom it lists has yet to acknowledge.
    Waiting,
    /// All whom it lists have, but those may not be all who have a card for it.
    Answered,
    /// So have all of those.
    Complete,
}

impl Count {
    /// The count of one of this device's own orders, by its `roll`. A revoked device
    /// is not its person, so its answer counts for nothing.
    pub fn of(held: &HeldOrder, roll: &Roll) -> Self {
        let sheets = &held.tally.teams;
        // Somebody may have answered on another channel, after leaving this one.
        let mut best = BTreeMap::new();
        for (who, line) in sheets.values().flat_map(|it| &it.lines) {
            best.entry(*who).and_modify(|it| *it = line.answer.max(*it)).or_insert(line.answer);
        }
        let revoked = BTreeSet::from_iter(roll.revoked.iter().map(Who::of));
        best.retain(|who, answer| *answer != Answer::Unattended && !revoked.contains(who));
        let sender = Who::of(&held.order.sender());
        let all = roll
            .teams
            .iter()
            .filter(|it| held.order.to.is_empty() && it.1.size() > 0)
            .map(|it| it.0);
        let channels = BTreeSet::from_iter(all.chain(&held.order.to).chain(sheets.keys()));
        let team = |channel: &Channel| {
            let (sheet, crew) = (sheets.get(channel), roll.teams.get(channel));
            let excused = BTreeSet::from_iter(crew.iter().flat_map(|it| &it.excused).map(Who::of));
            let counts = |who: &Who| !revoked.contains(who) && !excused.contains(who);
            let lines = || sheet.into_iter().flat_map(|it| &it.lines).filter(|it| counts(it.0));
            let people =
                lines().filter_map(|(who, it)| Some((*who, it.name.clone(), *best.get(who)?)));
            let mut people = Vec::from_iter(people);
            people.sort_by(|a, b| (a.2.min(GUEST), &a.1).cmp(&(b.2.min(GUEST), &b.1)));
            let unnamed = sheet.map_or(0, |it| it.length as usize - it.lines.len());
            // Only its own answer here shows that somebody's card is for this channel.
            let may_have_card = |(who, answer): (&Who, Answer)| {
                answer != GUEST && (answer >= Answer::Unattended || best.get(who) < Some(&GUEST))
            };
            let seen = lines().filter(|(who, it)| may_have_card((who, it.answer))).count();
            let is_listed =
                |who: &Who| counts(who) && sheet.is_some_and(|it| it.lines.contains_key(who));
            let assigned = crew.iter().flat_map(|it| &it.assigned).map(Who::of);
            let cards = crew.map_or(0, |it| it.cards as usize).saturating_sub(seen);
            let unseen =
                (cards + assigned.filter(|it| !is_listed(it)).count()).saturating_sub(unnamed);
            let state = match () {
                _ if sheet.is_none() => TeamState::Silent,
                _ if unseen > 0 && unnamed == 0 && lines().all(|it| *it.0 == sender) => {
                    TeamState::Silent
                }
                _ if unnamed > 0 || people.iter().any(|it| it.2 < GUEST) => TeamState::Waiting,
                _ if unseen > 0 || !roll.is_whole => TeamState::Answered,
                _ => TeamState::Complete,
            };
            TeamCount { channel: channel.clone(), people, unnamed, unseen, state }
        };
        let mut counts = Vec::from_iter(channels.into_iter().map(team));
        counts.sort_by_key(|it| it.state);
        let listed = BTreeSet::from_iter(counts.iter().flat_map(|it| &it.people).map(|it| it.0));
        best.retain(|who, _| listed.contains(who));
        Self {
            listed: best.len() + counts.iter().map(|it| it.unnamed).sum::<usize>(),
            acknowledged: best.values().filter(|it| it.is_acknowledged()).count(),
            knows_teams: roll.is_whole,
            teams: counts,
        }
    }

    /// Whether everybody with a card for any of its channels has acknowledged it, and every guest.
    pub fn is_complete(&self) -> bool {
        self.knows_teams && self.teams.iter().all(|it| it.state == TeamState::Complete)
    }
}

/// The least answer that is an acknowledgement.
const GUEST: Answer = Answer::Acknowledged { has_card: false };
