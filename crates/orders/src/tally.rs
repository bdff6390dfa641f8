//! Who has an order, team by team. A line is never taken away and an answer only advances, so two tallies
//! merge into one whatever is lost, repeated or late.
//!
//! A tally is handed on in parts, and the lines of those who have acknowledged go last. So whoever
//! finds that all in a team have acknowledged has not merely yet to hear of the others.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::{DeviceId, Name};
use muster_org::{Channel, Who};
use serde::{Deserialize, Serialize};

/// About how many bytes a line takes beside its name, and a team beside its channel's.
const LINE: usize = 12;
const TEAM: usize = 16;

/// How far somebody has got with an order. Only its own device ever says more than the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Answer {
    /// Its call lists it, and it is not known to have the order.
    Lacks,
    /// A recorder or a gateway has it, and has nobody to acknowledge it. Its card may yet be used by a person.
    Unattended,
    /// Its person's device has it.
    Has,
    /// Its person has acknowledged it.
    Acknowledged,
}

/// The answers to one order.
#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    /// Whoever is in no call that the order is for gives their own line, under no channel.
    pub(crate) teams: BTreeMap<Option<Channel>, Sheet>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sheet {
    /// The most lines that any holder is known to have.
    pub length: u32,
    pub lines: BTreeMap<Who, Line>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Line {
    pub name: Name,
    pub answer: Answer,
    /// What the next holder has confirmed.
    #[serde(skip)]
    handed: Option<Answer>,
}

/// Some lines of one team. A name goes only with the first word of somebody.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lines {
    pub channel: Option<Channel>,
    pub length: u32,
    pub lines: Vec<(Who, Answer, Option<Name>)>,
}

impl Tally {
    /// Whether it has any line of that channel.
    pub fn has_heard_from(&self, channel: &Channel) -> bool {
        self.teams.contains_key(&Some(channel.clone()))
    }

    pub(crate) fn has_reached_any_but(&self, device: &DeviceId) -> bool {
        let mut lines = self.teams.values().flat_map(|it| &it.lines);
        lines.any(|(who, line)| *who != Who::of(device) && line.answer > Answer::Lacks)
    }

    /// True if any of it was news.
    pub(crate) fn merge(&mut self, Lines { channel, length, lines }: Lines) -> bool {
        let sheet = self.teams.entry(channel).or_default();
        let mut is_news = length > sheet.length;
        for (who, answer, name) in lines {
            match (sheet.lines.get_mut(&who), name) {
                (Some(line), _) if line.answer < answer => line.answer = answer,
                (None, Some(name)) => {
                    _ = sheet.lines.insert(who, Line { name, answer, handed: None })
                }
                _ => continue,
            }
            is_news = true;
        }
        sheet.length = sheet.length.max(length).max(sheet.lines.len() as u32);
        is_news
    }

    /// What the next holder lacks, as far as it fits the `room` that is left. It passes over the teams that are `on_the_way`.
    pub(crate) fn next_part(
        &self,
        room: &mut usize,
        on_the_way: &BTreeSet<&Option<Channel>>,
    ) -> Vec<Lines> {
        let mut part = Vec::new();
        for (channel, sheet) in self.teams.iter().filter(|it| !on_the_way.contains(it.0)) {
            let due = sheet.lines.iter().filter(|(_, line)| line.handed != Some(line.answer));
            let mut due = Vec::from_iter(due);
            due.sort_by_key(|(_, line)| line.answer);
            let name = channel.as_ref().map_or(0, |it| it.name().as_str().len());
            let (mut lines, mut size) = (Vec::new(), TEAM + name);
            for (who, line) in &due {
                let name = line.handed.is_none().then(|| line.name.clone());
                size += LINE + name.as_ref().map_or(0, |it| it.as_str().len());
                let Some(left) = room.checked_sub(std::mem::take(&mut size)) else { break };
                lines.push((**who, line.answer, name));
                *room = left;
            }
            let is_full = lines.len() < due.len();
            let (channel, length) = (channel.clone(), sheet.length);
            part.extend((!lines.is_empty()).then_some(Lines { channel, length, lines }));
            if is_full {
                break;
            }
        }
        part
    }

    /// The next holder has these.
    pub(crate) fn note_handed(&mut self, Lines { channel, lines, .. }: &Lines) {
        let Some(sheet) = self.teams.get_mut(channel) else { return };
        for (who, answer, _) in lines {
            sheet.lines.entry(*who).and_modify(|line| line.handed = Some(*answer));
        }
    }

    /// There is a new next holder.
    pub(crate) fn hand_afresh(&mut self) {
        let lines = self.teams.values_mut().flat_map(|it| it.lines.values_mut());
        lines.for_each(|line| line.handed = None);
    }
}

impl Answer {
    /// Whether a person has acknowledged it.
    pub fn is_acknowledged(self) -> bool {
        self == Self::Acknowledged
    }
}

#[cfg(test)]
mod tests {
    use muster_base::{Random, wire};

    use super::*;

    #[test]
    fn no_part_of_a_tally_reads_as_all_acknowledged_unless_the_whole_did() {
        let answers = [Answer::Lacks, Answer::Has, Answer::Acknowledged];
        for seed in 0..50 {
            let mut random = Random::from_seed([seed; 32]);
            let (mut near, mut far) = (Tally::default(), Tally::default());
            let is_done = |it: &Tally| {
                let mut lines = it.teams.values().flat_map(|it| it.lines.values()).peekable();
                lines.peek().is_some() && lines.all(|it| it.answer.is_acknowledged())
            };
            for round in 0..200 {
                let line = |who: u8| {
                    let answer = answers[(random.below(40) + round.min(80)) / 40];
                    (Who::of(&DeviceId([who; 32])), answer, Some("Somebody".parse().unwrap()))
                };
                let (channel, lines) = ("MED".parse().ok(), (0..60).map(line).collect());
                near.merge(Lines { channel, length: 0, lines });
                let part = near.next_part(&mut 200, &BTreeSet::new());
                assert!(wire::encode(&part).len() <= 200);
                for lines in part {
                    let fate = random.below(4);
                    (fate > 1).then(|| near.note_handed(&lines));
                    (fate > 0).then(|| far.merge(lines));
                }
                assert!(is_done(&near) || !is_done(&far));
            }
            assert!(is_done(&far) && far.teams.values().all(|it| it.lines.len() == 60));
        }
    }
}
