//! Who has not answered this device's roll call or alert, and what helps to find them.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{Body, CallId, Context, DeviceId, Held, RollLine, Sighting};

use super::state::Namer;
use crate::report::Unanswered;
use crate::session::Session;
use crate::session::positions::aged_since;

impl Session {
    /// Keeps with each roll what is known of its missing, so that it outlasts a restart.
    pub(super) fn review_rolls(&self, cx: &mut Context) {
        self.unite_roll_calls(cx);
        let rolls = cx.peer.board().all_standing().filter(|it| it.note.author == self.device);
        let sightings = |held: &Held| {
            let sight = |(device, line): (&DeviceId, _)| {
                (*device, self.sighting(held.note.call_id, device, Some(line)))
            };
            let missing = held.roll().iter().filter(|(device, _)| !has_answered(held, device));
            (held.note.id(), BTreeMap::from_iter(missing.map(sight)))
        };
        for (id, sightings) in Vec::from_iter(rolls.map(sightings)) {
            cx.peer.board_mut().sight(cx.now, id, sightings);
        }
    }

    /// An old disk can leave two of ours standing in one call, and nothing to tell which is the later. So
    /// one with the names of both takes their place. If that is refused now, it is tried at the next review.
    fn unite_roll_calls(&self, cx: &mut Context) {
        let own = cx.peer.board().all_standing().map(|it| &it.note);
        let own = own.filter(|it| it.author == self.device && it.body == Body::RollCall);
        let mut seen = BTreeSet::new();
        let twice = own.map(|it| it.call_id).filter(|it| !seen.insert(*it));
        for branch_id in BTreeSet::from_iter(twice.filter_map(|it| self.shown_call(it))) {
            _ = cx.peer.write_note(cx.now, branch_id, (Body::RollCall, self.stamp()), None);
        }
    }

    /// Those out of touch come first.
    pub(super) fn unanswered(&self, cx: &Context, held: &Held, name: Namer) -> Vec<Unanswered> {
        let call_id = held.note.call_id;
        let people = self.notes.people.get(&call_id);
        let seated = people.iter().flat_map(|it| it.persons()).map(|device| (device, None));
        let all = BTreeMap::from_iter(
            seated.chain(held.roll().iter().map(|(device, line)| (device, Some(line)))),
        );
        let age = |then: i64| u32::try_from(self.stamp().saturating_sub(then)).unwrap_or(0);
        let line = |(device, line): (&DeviceId, Option<&RollLine>)| {
            let Sighting { callsign, contact, position } = self.sighting(call_id, device, line);
            let mut who = name(device, line.map(|it| &it.name));
            let callsign = callsign.filter(|_| cx.peer.out(device).is_none());
            callsign.iter().for_each(|callsign| who.subject = format!("{} ({callsign})", who.name));
            let kept = position.map(|(position, then)| aged_since(position, then, self.stamp()));
            Unanswered {
                who,
                callsign: callsign.map(|it| it.to_string()),
                in_touch: people.is_some_and(|it| it.is_present(device)),
                has_left: line.is_some_and(|it| it.has_left),
                last_contact: people
                    .and_then(|it| it.last_contact(cx.now, device))
                    .or(contact.map(|then| age(then).into())),
                position: self.standby.positions.of(cx.now, call_id, device).or(kept),
            }
        };
        let missing =
            all.into_iter().filter(|(it, _)| **it != self.device && !has_answered(held, it));
        let mut lines = Vec::from_iter(missing.map(line));
        crate::names::sort(&mut lines, |line| &line.who.name);
        lines.sort_by_key(|line| line.in_touch);
        lines
    }

    /// What this run knows, or else what the roll has kept.
    fn sighting(&self, call_id: CallId, device: &DeviceId, line: Option<&RollLine>) -> Sighting {
        let (people, kept) = (
            self.notes.people.get(&call_id),
            line.map(|it| it.sighting.clone()).unwrap_or_default(),
        );
        let is_away = people.is_none_or(|it| !it.is_present(device));
        Sighting {
            callsign: people.and_then(|it| it.callsign(device)).cloned().or(kept.callsign),
            contact: people
                .and_then(|it| it.contact_date(device))
                .or(kept.contact)
                .filter(|_| is_away),
            position: self.standby.positions.dated(call_id, device).or(kept.position),
        }
    }
}

fn has_answered(held: &Held, device: &DeviceId) -> bool {
    held.answers().iter().any(|(by, _)| by == device)
}
