//! An exhaustive check of what each device of one branch knows, and of words that come late or never.
//!
//! Devices drop out, return, hang up and restart, and 30 s may pass. Then a question about device 0 is put, perhaps
//! after an earlier no. Each member counts it with an [`Electorate`] of its own, and hears any other at any time.

use std::collections::BTreeSet;

use foldhash::HashSet;
use muster_book::{Electorate, Whereabouts};

use super::SUBJECT;

/// The rule as it is built, and ways of weakening it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// As built.
    Built,
    /// A device awaits only the drops that it saw.
    OnlySeenDrops,
    /// A restart forgets that some drops were not seen.
    RestartIsSure,
    /// The word of any member times a drop, though that one did not see it either.
    AnyWordWillDo,
    /// An earlier no ends with its giver's hang-up.
    ObjectorsHangUp,
    /// Nobody's word times a drop.
    NoWordWillDo,
}

/// What must not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// A member's count leaves out somebody who had lately dropped out, or whom it had seen say no.
    TooFew,
    /// A member who has heard one that was always there awaits somebody who has long gone.
    AwaitsTheLongGone,
}

/// One step of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the manual's words")]
pub enum Act {
    Drop(u8),
    Return(u8),
    Leave(u8),
    Restart(u8),
    /// The device says no to an earlier question.
    Object(u8),
    /// 30 s pass.
    Wait,
    Ask,
    /// The first device hears how the question stands at the second.
    Hear(u8, u8),
}

type Names = BTreeSet<u8>;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Device {
    /// The drops that its newest list shows, and that it is still timing: since it saw them, or found them.
    seen: Names,
    found: Names,
    /// Those since its own.
    missed: Names,
    objectors: Names,
    has_been_away: bool,
    has_heard_a_witness: bool,
    electorate: Electorate<u8>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    devices: Vec<Device>,
    dropped: Names,
    /// Those of them who went in the last 30 s.
    lately: Names,
    left: Names,
    is_asked: bool,
}

/// Plays every history of so many `acts` in a call of `members`. Gives the states seen, and a shortest way to a breach.
pub fn search(rule: Rule, members: u8, acts: usize) -> (usize, Option<(Breach, Vec<Act>)>) {
    let start = World { devices: vec![Device::default(); members.into()], ..World::default() };
    let (mut seen, mut frontier) = (HashSet::default(), vec![(start, Vec::new())]);
    for _ in 0..acts {
        for (world, history) in std::mem::take(&mut frontier) {
            for act in world.acts() {
                let (next, history) = (world.play(act, rule), [&history[..], &[act]].concat());
                if let Some(breach) = next.seats().find_map(|it| next.judge(it)) {
                    return (seen.len(), Some((breach, history)));
                } else if seen.insert(next.clone()) {
                    frontier.push((next, history));
                }
            }
        }
    }
    (seen.len(), None)
}

impl World {
    fn find(&self, device: &u8) -> Whereabouts {
        match (self.dropped.contains(device), self.left.contains(device)) {
            (true, _) => Whereabouts::Away,
            (_, true) => Whereabouts::Left,
            _ => Whereabouts::Seated,
        }
    }

    fn seats(&self) -> impl Iterator<Item = u8> {
        (0..self.devices.len() as u8).filter(|it| self.find(it) == Whereabouts::Seated)
    }

    fn acts(&self) -> Vec<Act> {
        if self.is_asked {
            return self.seats().flat_map(|a| self.seats().map(move |b| Act::Hear(a, b))).collect();
        }
        let others = self.seats().filter(|it| *it != SUBJECT);
        let own = others
            .flat_map(|it| [Act::Drop, Act::Leave, Act::Restart, Act::Object].map(|act| act(it)));
        own.chain(self.dropped.iter().map(|it| Act::Return(*it)))
            .chain([Act::Wait, Act::Ask])
            .collect()
    }

    fn play(&self, act: Act, rule: Rule) -> Self {
        let mut next = self.clone();
        match act {
            Act::Drop(device) => {
                next.dropped.insert(device);
                next.lately.insert(device);
                for (it, other) in (0..).zip(&mut next.devices) {
                    let is_away = self.dropped.contains(&it);
                    if is_away { &mut other.missed } else { &mut other.seen }.insert(device);
                }
            }
            Act::Return(device) => {
                next.dropped.remove(&device);
                next.lately.remove(&device);
                let own = &mut next.devices[usize::from(device)];
                own.has_been_away = true;
                let missed = std::mem::take(&mut own.missed);
                own.found.extend(missed.into_iter().filter(|_| rule != Rule::OnlySeenDrops));
                for other in &mut next.devices {
                    for names in [&mut other.seen, &mut other.found, &mut other.missed] {
                        names.remove(&device);
                    }
                }
            }
            Act::Leave(device) => _ = next.left.insert(device),
            // A record says only whether any drop is untimed.
            Act::Restart(device) => {
                let own = &mut next.devices[usize::from(device)];
                let is_sure = own.found.is_empty() || rule == Rule::RestartIsSure;
                own.found = if is_sure { Names::new() } else { self.dropped.clone() };
            }
            Act::Object(device) => {
                self.seats()
                    .for_each(|it| _ = next.devices[usize::from(it)].objectors.insert(device));
            }
            Act::Wait => {
                next.lately.clear();
                next.devices.iter_mut().for_each(|it| (it.seen, it.found) = Default::default());
            }
            Act::Ask => {
                next.is_asked = true;
                for Device { seen, found, objectors, electorate, .. } in &mut next.devices {
                    (electorate.asked, electorate.untimed) = (seen.clone(), found.clone());
                    let hangs_up = rule == Rule::ObjectorsHangUp;
                    if hangs_up { &mut electorate.asked } else { &mut electorate.objectors }
                        .extend(&*objectors);
                }
            }
            Act::Hear(device, from) => {
                let (own, other) =
                    (&mut next.devices[usize::from(device)], &self.devices[usize::from(from)]);
                let mut word = other.electorate.clone();
                word.untimed.retain(|_| rule != Rule::AnyWordWillDo);
                (rule != Rule::NoWordWillDo).then(|| own.electorate.time_by(&word));
                (from != SUBJECT).then(|| own.electorate.merge(word));
                own.has_heard_a_witness |= !other.has_been_away;
            }
        }
        next.devices
            .iter_mut()
            .for_each(|it| it.electorate.follow([].into_iter(), |it| self.find(it)));
        next
    }

    fn judge(&self, member: u8) -> Option<Breach> {
        let own = Some(&self.devices[usize::from(member)]).filter(|_| self.is_asked)?;
        let seats = Vec::from_iter(self.seats()).into_iter();
        let away = own.electorate.count(&SUBJECT, seats, |it| self.find(it), |_| None).away;
        let has_objected = |it: &u8| self.devices.iter().any(|any| any.objectors.contains(it));
        if self
            .lately
            .union(&own.objectors)
            .any(|it| self.find(it) != Whereabouts::Seated && !away.contains(it))
        {
            Some(Breach::TooFew)
        } else {
            let is_long_gone = |it: &u8| !self.lately.contains(it) && !has_objected(it);
            (own.has_heard_a_witness && away.iter().any(is_long_gone))
                .then_some(Breach::AwaitsTheLongGone)
        }
    }
}
