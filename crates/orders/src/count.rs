//! What a tally means to the order's sender. Each person who belongs on a team must answer: nobody fills another's place.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::Name;
use muster_org::{Channel, Roll, Who};

use crate::{Answer, HeldOrder};

/// How an order stands with all whom it is for.
#[derive(Clone, Debug, PartialEq)]
pub struct Count {
    /// Those in most need of attention come first.
    pub teams: Vec<TeamCount>,
    /// How many people the teams that were heard from have listed. One on two channels counts once.
    pub listed: usize,
    /// How many of those have acknowledged it.
    pub acknowledged: usize,
    /// See [`Roll::knows_teams`].
    pub knows_teams: bool,
    /// See [`Roll::knows_people`].
    pub knows_people: bool,
}

/// How it stands with one channel.
#[derive(Clone, Debug, PartialEq)]
pub struct TeamCount {
    /// Which. An order to everybody is also for those who are on none.
    pub channel: Option<Channel>,
    /// Each person whom its calls have listed, or who has answered from outside them. Those who lack the order come first.
    pub people: Vec<(Who, Name, Answer)>,
    /// How many more they have listed, whose names are on their way.
    pub unnamed: usize,
    /// At least so many who belong on it are none of those. They may be off duty, or in a call that is cut off.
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
    /// All whom it lists have, but those may not be all who belong on it.
    Answered,
    /// So have all of those.
    Complete,
}

impl Count {
    /// The count of one of this device's own orders, by its `roll`. A revoked device
    /// is not its person, so its answer counts for nothing.
    pub fn of(held: &HeldOrder, roll: &Roll) -> Self {
        let (to, sheets) = (&held.order.to, &held.tally.teams);
        let sender = Who::of(&held.order.sender());
        let revoked = BTreeSet::from_iter(roll.revoked.iter().map(Who::of));
        // An answer is its person's, by whichever call it has come.
        let mut best = BTreeMap::<Who, (&Name, Answer)>::new();
        for (who, line) in sheets.values().flat_map(|it| &it.lines) {
            let known = best.entry(*who).or_insert((&line.name, line.answer));
            known.1 = known.1.max(line.answer);
        }
        best.retain(|who, _| !revoked.contains(who));
        let outside = sheets.get(&None).into_iter().flat_map(|it| it.lines.keys());
        let outside = BTreeSet::from_iter(outside.copied());

        let may_answer = |who: &&Who| {
            **who != sender && best.get(who).is_none_or(|it| it.1 != Answer::Unattended)
        };

        let team = |channel: Option<&Channel>, belong: &BTreeSet<Who>, former: &BTreeSet<Who>| {
            let sheet = channel.and_then(|it| sheets.get(&Some(it.clone())));
            // A team that the order names is not made complete by being broken up.
            let is_named = !to.is_empty();
            let lines = || sheet.into_iter().flat_map(|it| &it.lines);
            let has_mate = belong.contains(&sender)
                && lines().any(|it| {
                    *it.0 != sender
                        && !revoked.contains(it.0)
                        && it.1.answer == Answer::Acknowledged
                });
            let is_broken_up = is_named && !has_mate && !belong.iter().any(|it| may_answer(&it));
            let belong = if is_broken_up { &(belong | former) } else { belong };
            // Whoever has been taken off is let off, unless the order waits for them.
            let is_owed = |who: &&Who| {
                !former.contains(who) || best.get(who).is_some_and(|it| it.1 == Answer::Has)
            };
            // Until its call has reported, whoever may be in that could have guests beside them.
            let has_answered = |who: &&Who| {
                let is_done =
                    best.get(who).is_some_and(|it| !matches!(it.1, Answer::Lacks | Answer::Has));
                outside.contains(who) || is_done && (sheet.is_some() || channel.is_none())
            };
            let seen =
                lines().map(|it| it.0).filter(is_owed).chain(belong.iter().filter(has_answered));
            let seen = BTreeMap::from_iter(seen.filter_map(|who| Some((*who, *best.get(who)?))));
            let people = seen.iter().filter(|it| it.1.1 != Answer::Unattended);
            let mut people = Vec::from_iter(people.map(|(who, it)| (*who, it.0.clone(), it.1)));
            people.sort_by(|a, b| (a.2, &a.1).cmp(&(b.2, &b.1)));
            let unnamed = sheet.map_or(0, |it| it.length as usize - it.lines.len());
            let unseen = belong.iter().filter(|it| !seen.contains_key(it)).count();
            let may_lack_some = unseen > 0 || !roll.knows_people || is_named && belong.is_empty();
            let state = match () {
                _ if sheet.is_none() && seen.is_empty() => TeamState::Silent,
                _ if is_named && seen.is_empty() && unnamed == 0 => TeamState::Silent,
                _ if may_lack_some && unnamed == 0 && seen.keys().all(|it| *it == sender) => {
                    TeamState::Silent
                }
                _ if unnamed > 0 || people.iter().any(|it| !it.2.is_acknowledged()) => {
                    TeamState::Waiting
                }
                _ if may_lack_some => TeamState::Answered,
                _ => TeamState::Complete,
            };
            let unseen = unseen.saturating_sub(unnamed);
            TeamCount { channel: channel.cloned(), people, unnamed, unseen, state }
        };

        let nobody = BTreeSet::new();
        let all = roll.staffed().filter(|_| to.is_empty());
        let channels = BTreeSet::from_iter(all.chain(to).chain(sheets.keys().flatten()));
        let mut teams = Vec::from_iter(channels.into_iter().map(|it| match roll.teams.get(it) {
            Some(crew) => team(Some(it), &crew.people, &crew.former),
            None => team(Some(it), &nobody, &nobody),
        }));
        let listed = |teams: &[TeamCount]| {
            BTreeSet::from_iter(teams.iter().flat_map(|it| &it.people).map(|it| it.0))
        };
        if to.is_empty() {
            // Their cards may be newer than the sender's.
            let posted = listed(&teams);
            let unlisted = outside.difference(&posted).filter(|it| !revoked.contains(it));
            let rest =
                BTreeSet::from_iter(unlisted.chain(&roll.unposted).filter(may_answer).copied());
            teams.extend((!rest.is_empty()).then(|| team(None, &rest, &nobody)));
        }
        teams.sort_by_key(|it| it.state);
        let listed = listed(&teams);
        Self {
            listed: listed.len() + teams.iter().map(|it| it.unnamed).sum::<usize>(),
            acknowledged: listed.iter().filter(|it| best[it].1.is_acknowledged()).count(),
            knows_teams: roll.knows_teams,
            knows_people: roll.knows_people,
            teams,
        }
    }

    /// Whether everybody whom it is for has acknowledged it, and every guest.
    pub fn is_complete(&self) -> bool {
        self.knows_people && self.teams.iter().all(|it| it.state == TeamState::Complete)
    }
}
