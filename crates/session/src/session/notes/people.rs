//! Who is who in one call. Whoever is lost has no seat, and is the one whose callsign is needed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{CallStatus, Context, DeviceId, Name, Time, View};

use crate::names::{label_among, tag};
use crate::report::Somebody;
use crate::session::out::OutMark;

/// The most who are remembered, of whom the longest unheard go.
const MAX_KNOWN: usize = 1_024;
/// A longer wait between two looks is a sleep. For as long after it, whoever seems in touch may only
/// have been so before it.
const SLEEP: Duration = Duration::from_secs(5);

/// Everybody whom this run has seen seated in one call.
#[derive(Default)]
pub struct People {
    view: Option<Arc<View>>,
    /// When this run first had a view.
    since: Option<Time>,
    is_enrolled: bool,
    out: BTreeMap<DeviceId, OutMark>,
    /// The members who wait to be let in.
    doubted: Vec<DeviceId>,
    known: BTreeMap<DeviceId, Person>,
    /// Who was in touch at the last look.
    in_touch: Vec<DeviceId>,
    looked_at: Option<Time>,
    dazed_until: Time,
}

struct Person {
    name: Name,
    callsign: Option<Name>,
    is_guest: bool,
    is_in_touch: bool,
    /// When it was first found to be out of touch, having been in touch.
    lost_at: Option<Time>,
    /// The same of its person: a handset's laptop is in touch without its phone.
    is_present: bool,
    /// When it was last surely in touch, and the date of that.
    contact: Option<(Time, i64)>,
}

impl Person {
    fn new(name: &Name) -> Self {
        let (callsign, is_guest, is_in_touch, lost_at, is_present, contact) = Default::default();
        Self { name: name.clone(), callsign, is_guest, is_in_touch, lost_at, is_present, contact }
    }
}

impl People {
    pub fn follow(&mut self, cx: &Context, status: &CallStatus, date: i64) {
        self.is_enrolled = cx.peer.card().is_some();
        let view = status.view.as_ref().filter(|view| self.view.as_ref() != Some(view));
        for seat in view.iter().flat_map(|view| &view.seats) {
            let person = self.known.entry(seat.device).or_insert_with(|| Person::new(&seat.name));
            person.name.clone_from(&seat.name);
        }
        // The records of its branches have the callsigns of those who were lost before this run.
        let branches = cx.peer.newest_views().map(|it| it.branch_id());
        let branches =
            Vec::from_iter(branches.filter(|it| it.call_id() == status.branch_id.call_id()));
        let seated = view.iter().flat_map(|view| &view.seats).map(|it| (&it.device, &it.name));
        let dropped = view.iter().flat_map(|view| &view.absent).filter(|it| it.dropped);
        for (device, name) in seated.chain(dropped.map(|it| (&it.device, &it.name))) {
            if self.known.get(device).is_none_or(|it| it.callsign.is_none())
                && let Some(callsign) = branches.iter().find_map(|it| cx.peer.callsign(*it, device))
            {
                let person = self.known.entry(*device).or_insert_with(|| Person::new(name));
                person.callsign = Some(callsign.clone());
            }
        }
        self.view = view.cloned().or(self.view.take());
        self.since = self.since.or(view.map(|_| cx.now));
        for card in cx.peer.verified(status.branch_id) {
            self.known
                .entry(card.device)
                .and_modify(|it| it.callsign = Some(card.callsign.clone()));
        }
        for device in cx.peer.guests(status.branch_id) {
            self.known.entry(device).and_modify(|it| it.is_guest = true);
        }
        self.doubted =
            status.doubted.iter().filter(|it| it.is_seated).map(|it| it.device).collect();
        let mut in_touch = status.in_touch.clone();
        in_touch.sort();
        if self.looked_at.replace(cx.now).is_some_and(|at| cx.now - at > SLEEP) {
            self.dazed_until = cx.now + SLEEP;
        }
        let seats = self.view.iter().flat_map(|view| &view.seats);
        let mut phoneless =
            Vec::from_iter(seats.filter(|it| it.kind.holder().is_some()).map(|it| it.device));
        if !phoneless.is_empty() {
            let listeners = cx.peer.listeners(cx.now, status.branch_id);
            phoneless.retain(|it| !listeners.contains_key(it));
        }
        let contact = (cx.now >= self.dazed_until).then_some((cx.now, date));
        let before = std::mem::replace(&mut self.in_touch, in_touch.clone());
        let lost = before.iter().filter(|it| in_touch.binary_search(it).is_err());
        for device in in_touch.iter().chain(lost) {
            let Some(person) = self.known.get_mut(device) else { continue };
            let is_in_touch = in_touch.binary_search(device).is_ok();
            person.is_present = is_in_touch && !phoneless.contains(device);
            person.contact = contact.filter(|_| person.is_present).or(person.contact);
            if std::mem::replace(&mut person.is_in_touch, is_in_touch) && !is_in_touch {
                person.lost_at = Some(cx.now);
            }
        }
        // An alert can come from somebody who has never had a seat here.
        let senders = cx.peer.board().all_standing().map(|it| &it.note.author);
        self.out = self
            .known
            .keys()
            .chain(senders)
            .filter_map(|it| Some((*it, OutMark::of(cx, it)?)))
            .collect();
        while self.known.len() > MAX_KNOWN {
            let oldest = self.known.iter().min_by_key(|(_, it)| (it.is_in_touch, it.lost_at));
            oldest.map(|(device, _)| *device).and_then(|device| self.known.remove(&device));
        }
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    pub fn is_in_touch(&self, device: &DeviceId) -> bool {
        self.known.get(device).is_some_and(|it| it.is_in_touch)
    }

    pub fn lost_at(&self, device: &DeviceId) -> Option<Time> {
        self.known.get(device)?.lost_at
    }

    /// The latest that `device` can have fallen out of touch.
    pub fn lost_by(&self, device: &DeviceId) -> Time {
        self.lost_at(device).or(self.since).unwrap_or_default()
    }

    /// The verified callsign.
    pub fn callsign(&self, device: &DeviceId) -> Option<&Name> {
        self.known.get(device)?.callsign.as_ref().filter(|_| !self.out.contains_key(device))
    }

    /// Names a device that has `said` what it is called, if no view has.
    pub fn name(&self, device: &DeviceId, said: Option<&Name>) -> Somebody {
        let listed = || self.view.as_ref()?.absentee(device).map(|gone| &gone.name);
        let own = self.known.get(device).map(|it| &it.name).or_else(listed).or(said);
        let seats = self.view.iter().flat_map(|view| &view.seats);
        let others = seats.filter(|seat| seat.device != *device).map(|seat| &seat.name);
        let name = own.map_or(tag("", device), |own| label_among(others.chain([own]), own, device));
        match self.known.contains_key(device) || self.out.contains_key(device) || !self.is_enrolled
        {
            true => self.somebody(device, name),
            // It has had no chance to show its card.
            false => {
                let subject = tag(own.map_or("", Name::as_str), device);
                Somebody { name, device: device.to_string(), subject }
            }
        }
    }

    /// A device that goes by this `name`, with its callsign or its mark.
    pub fn somebody(&self, device: &DeviceId, name: String) -> Somebody {
        let subject = match self.callsign(device) {
            Some(callsign) => format!("{name} ({callsign})"),
            _ if let Some(mark) = self.out.get(device) => mark.subject(&name),
            _ if self.doubted.contains(device) => format!("doubted {name}"),
            _ if !self.is_enrolled => name.clone(),
            _ if self.known.get(device).is_some_and(|it| it.is_guest) => format!("guest {name}"),
            _ => format!("unchecked {name}"),
        };
        Somebody { name, device: device.to_string(), subject }
    }

    /// The seated who are neither recorders nor gateways.
    pub fn persons(&self) -> impl Iterator<Item = &DeviceId> {
        let seats = self.view.iter().flat_map(|view| &view.seats);
        seats.filter(|seat| seat.kind.is_person()).map(|seat| &seat.device)
    }

    pub fn is_guest(&self, device: &DeviceId) -> bool {
        self.known.get(device).is_some_and(|it| it.is_guest && it.callsign.is_none())
    }

    pub fn is_present(&self, device: &DeviceId) -> bool {
        self.known.get(device).is_some_and(|it| it.is_present)
    }

    /// How many seconds ago it was in touch.
    pub fn last_contact(&self, now: Time, device: &DeviceId) -> Option<u64> {
        let person = self.known.get(device)?;
        Some(if person.is_present { 0 } else { (now - person.contact?.0).as_secs() })
    }

    pub fn contact_date(&self, device: &DeviceId) -> Option<i64> {
        Some(self.known.get(device)?.contact?.1)
    }
}
