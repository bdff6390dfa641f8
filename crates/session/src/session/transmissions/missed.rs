//! Who did not get what this device said. Its person sees that, and so does each once it is back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_node::{
    Body, CallId, CallStatus, Context, DeviceId, FRAME_PERIOD, Frame, Incarnation, Kind, Origin,
    Time,
};

use super::unplayed::TOLD_EVERY;
use super::{KEPT_FOR, Transmissions};
use crate::failure::Failure;
use crate::report::Report;
use crate::session::notes::people::People;
use crate::session::notes::stamp;
use crate::session::{ControlRequest, Session, Subscriber};

/// How often the listeners of a transmission are looked at.
pub(in crate::session) const LOOK: Duration = Duration::from_millis(250);
/// A member is found to be out of touch up to this long after it is.
const HINDSIGHT: Duration = Duration::from_millis(1_500);
/// By then one whose outage was shorter has been asked twice what it has lost, and has answered.
pub const SETTLED: Duration = Duration::from_secs(2);
/// A gateway that has not said for so long that talk waits has aired it. Had it gone, it would be missed by now.
const AIRED: Duration = Duration::from_secs(3);
/// A loss of older words says nothing of who hears now. Listeners are asked only about those.
const PRESENT: Duration = Duration::from_millis(900);
/// In a large call they are asked in turns, for so long.
pub const ASKED_FOR: Duration = Duration::from_secs(5);

/// How far one transmission of our own has got.
#[derive(Default)]
pub(in crate::session) struct Reach {
    /// All who should have heard it, each with the seat in which it was last seen.
    expected: BTreeMap<DeviceId, Option<(CallId, Incarnation)>>,
    /// Those who may have missed some, and whether each was out of touch, and so does not know it.
    missed: BTreeMap<DeviceId, bool>,
    /// When each gateway last said that it has yet to air it.
    waits_at: BTreeMap<DeviceId, Time>,
    /// When each listener last said that it is losing it.
    lost_at: BTreeMap<DeviceId, Time>,
    /// The first look, and the last.
    since: Option<Time>,
    looked_at: Option<Time>,
    is_held: bool,
    /// Some of it never left this device.
    has_hole: bool,
    is_settled: bool,
    /// The person has said it again, or will not.
    is_let_be: bool,
}

/// How often and for how long we have spoken that each member has yet to be told of, and when last.
pub(super) type Debts = BTreeMap<(Origin, DeviceId), (u32, Duration, Time)>;

impl Reach {
    pub fn missed_by(&self) -> impl Iterator<Item = &DeviceId> {
        self.missed.keys().filter(|_| self.is_settled && !self.is_let_be)
    }

    /// Who has been missed since this was last asked, and whether each was out of touch.
    pub fn take_missed(&mut self) -> BTreeMap<DeviceId, bool> {
        std::mem::take(&mut self.missed)
    }

    /// Whether `gateway` has yet to air some of it.
    pub fn waits_at(&self, gateway: &DeviceId) -> bool {
        self.waits_at.contains_key(gateway)
    }

    pub fn gateways_waited_for(&self) -> impl Iterator<Item = &DeviceId> {
        self.waits_at.keys()
    }

    pub fn handle_waiting(&mut self, now: Time, gateway: DeviceId) {
        self.waits_at.insert(gateway, now);
    }

    /// Looks no more for some listeners of talk that has ended.
    pub fn excuse(&mut self, is_excused: impl Fn(&DeviceId) -> bool) {
        self.expected.retain(|it, _| !is_excused(it) || self.waits_at.contains_key(it));
    }

    fn handle_lost(&mut self, device: DeviceId) {
        self.missed.extend(self.expected.contains_key(&device).then_some((device, true)));
    }

    /// Looks again, if that is due for talk whose latest frame went at `last`. Gives whether it is settled.
    pub fn follow(&mut self, cx: &Context, call: CallId, people: &People, last: Time) -> bool {
        if self.looked_at.is_none_or(|at| cx.now - at >= LOOK) {
            let is_recent = self.looked_at.is_none_or(|at| at < last + HINDSIGHT);
            if is_recent || !self.waits_at.is_empty() {
                let is_talking = self.looked_at.is_none() || cx.now - last < LOOK;
                self.look(cx, call, people, is_talking, is_recent);
            }
            self.waits_at.retain(|_, at| cx.now - *at < AIRED);
            (self.looked_at, self.is_settled) = (Some(cx.now), cx.now - last >= SETTLED);
        }
        self.is_settled
    }

    /// Unless the talk `is_recent`, only the gateways at which it waits can still lose it.
    fn look(
        &mut self,
        cx: &Context,
        call: CallId,
        people: &People,
        is_talking: bool,
        is_recent: bool,
    ) {
        let (me, is_first) = (cx.peer.device(), self.looked_at.is_none());
        let Some(view) = people.view() else { return };
        let listeners = cx.peer.listeners(cx.now, call);
        let restarted = cx.peer.restarted_since(call, *self.since.get_or_insert(cx.now));
        let gone = self.waits_at.keys().filter(|it| view.seat(it).is_none());
        self.missed.extend(gone.map(|it| (*it, true)));
        let is_lately_lost = |it: &DeviceId| cx.now - people.lost_by(it) < KEPT_FOR;
        let dropped =
            view.absent.iter().filter(|it| it.dropped).map(|it| it.device).filter(is_lately_lost);
        // A member listens before the view that seats it is saved and shown.
        let newest = cx.peer.newest_views().find(|it| it.call() == call);
        let newest = |it: &DeviceId| {
            newest.as_ref().filter(|view| listeners.contains_key(it) && view.seat(it).is_some())
        };
        let early = listeners.keys().copied().filter(|it| newest(it).is_some());
        let members = view.seats.iter().map(|seat| seat.device).chain(dropped).chain(early);
        for device in BTreeSet::from_iter(members.filter(|it| *it != me)) {
            let view = newest(&device).unwrap_or(view);
            let is_open = is_recent || self.waits_at.contains_key(&device);
            if !(is_talking || is_open && self.expected.contains_key(&device)) {
                continue;
            }
            let seat = view.seat(&device).map(|seat| (view.call(), seat.incarnation));
            let before = self.expected.insert(device, seat);
            let is_late = before.is_none() && !is_first;
            // It can be back before its last life is missed.
            let has_restarted = restarted.contains(&device)
                || before
                    .flatten()
                    .zip(seat)
                    .is_some_and(|(old, new)| old.0 == new.0 && old != new);
            let is_away = !people.is_present(&device) && !listeners.contains_key(&device);
            let is_deaf = is_recent && (!listeners.contains_key(&device) || self.is_held);
            if is_late || is_deaf || is_away || has_restarted {
                *self.missed.entry(device).or_default() |= is_away || has_restarted;
            }
        }
    }
}

impl Transmissions {
    /// Those who say that they are losing the latest talk of `me`, though they get its frames.
    pub fn losers(&self, now: Time, call: CallId, me: DeviceId) -> impl Iterator<Item = &DeviceId> {
        let own = self.last.get(&(call.origin(), me)).and_then(|it| self.all.get(it));
        let told = own.into_iter().flat_map(|it| &it.reach).flat_map(|it| &it.lost_at);
        told.filter(move |(_, at)| now - **at < 3 * TOLD_EVERY).map(|(device, _)| device)
    }

    pub fn let_be(&mut self, number: u32) {
        let reach = self.all.get_mut(&number).and_then(|it| it.reach.as_mut());
        reach.into_iter().for_each(|reach| reach.is_let_be = true);
    }
}

impl Session {
    /// Takes a frame of this device's own, which has gone out or has not.
    pub(in crate::session) fn keep_own_frame(
        &mut self,
        cx: &Context,
        call: CallId,
        frame: &Frame,
        is_on_air: bool,
    ) {
        if self.sound.is_none() {
            return;
        }
        // The loudspeaker must not put the past into a microphone that has new listeners.
        if !self.is_gateway() {
            self.stop_replay();
        }
        let is_urgent = self.calls.get(&call).is_some_and(|call| call.urgent_until.is_some());
        let transmission = self.transmissions.keep(cx.now, call, self.device, frame);
        transmission.is_urgent |= is_urgent;
        if transmission.reach.is_none() {
            self.next_review = self.next_review.map(|_| cx.now);
        }
        transmission.reach.get_or_insert_default().is_held |= !is_on_air;
    }

    /// Words of a press were lost after its latest frame, which went to `call` and perhaps to others.
    pub fn handle_unsent(&mut self, cx: &Context, call: CallId) {
        let Transmissions { all, last, .. } = &mut self.transmissions;
        let own = last.get(&(call.origin(), self.device)).and_then(|it| all.get(it));
        let Some(frame) = own.and_then(|it| it.clip.numbers().last()) else { return };
        for it in all.values_mut() {
            if let Some(reach) = &mut it.reach {
                reach.has_hole |= it.clip.numbers().last() == Some(frame);
            }
        }
        self.next_review = self.next_review.map(|_| cx.now);
    }

    /// Gives when it is next due.
    pub(in crate::session) fn review_transmissions(
        &mut self,
        cx: &mut Context,
        statuses: &[CallStatus],
    ) -> Option<Time> {
        self.transmissions.expire(cx.now);
        let mut due = self.transmissions.all.first_key_value().map(|(_, it)| it.last + KEPT_FOR);
        for call in statuses.iter().map(|status| status.call) {
            let Some(people) = self.notes.people.get(&call.origin()) else { continue };
            let Transmissions { all, debts, .. } = &mut self.transmissions;
            let mut missed = Vec::new();
            let lost = self.sound.as_ref().map(|_| cx.peer.ask_who_missed(cx.now, call));
            let waiting = cx.peer.take_waiting(call);
            for (number, it) in all.iter_mut().filter(|(_, it)| it.origin == call.origin()) {
                let length = it.length();
                let Some(reach) = it.reach.as_mut() else { continue };
                let known = reach.missed_by().count();
                for device in reach.expected.keys().filter(|_| reach.has_hole) {
                    reach.missed.entry(*device).or_default();
                }
                for (device, frame) in lost.iter().flatten() {
                    if it.clip.numbers().any(|it| it == *frame) {
                        reach.handle_lost(*device);
                        let after =
                            it.clip.numbers().last().map_or(0, |it| it.saturating_sub(*frame));
                        if FRAME_PERIOD * after + (cx.now - it.last) < PRESENT {
                            reach.lost_at.insert(*device, cx.now);
                        }
                    }
                }
                let waiting =
                    waiting.iter().filter(|(_, frame)| it.clip.numbers().any(|it| it == *frame));
                reach.waits_at.extend(waiting.map(|(device, _)| (*device, cx.now)));
                if reach.is_settled {
                    reach.follow(cx, call, people, it.last);
                    let is_open = cx.now - it.last < ASKED_FOR || !reach.waits_at.is_empty();
                    due = due.into_iter().chain(is_open.then_some(cx.now + LOOK)).min();
                    missed.extend((reach.missed_by().count() > known).then_some(*number));
                    continue;
                }
                if !reach.follow(cx, call, people, it.last) {
                    due = due.into_iter().chain(reach.looked_at.map(|at| at + LOOK)).min();
                    continue;
                }
                missed.extend(reach.missed_by().next().map(|_| *number));
                // Radios pass each other over as a rule, which is not worth a note each time.
                let is_radio = |it: &DeviceId| {
                    people.view().and_then(|view| Some(view.seat(it)?.kind)) == Some(Kind::Radio)
                };
                let away = reach.missed.iter().filter(|(_, was_away)| **was_away).map(|it| it.0);
                for device in away.filter(|device| !(is_radio(device) && is_radio(&it.speaker))) {
                    let (times, all, at) = debts.entry((it.origin, *device)).or_default();
                    (*times, *all, *at) = (*times + 1, *all + length, cx.now);
                }
            }
            for report in
                Vec::from_iter(missed.into_iter().filter_map(|it| self.transmission(call, it)))
            {
                self.audience.announce(Report::NotHeard(report));
            }
            self.tell_returners(cx, call);
            let messages = self.review_messages(cx, call, &lost.unwrap_or_default(), &waiting);
            due = due.into_iter().chain(messages).min();
        }
        self.transmissions.debts.retain(|_, (.., at)| cx.now - *at < KEPT_FOR);
        let waits = (!self.transmissions.debts.is_empty()).then_some(cx.now + 4 * LOOK);
        due.into_iter().chain(waits).min()
    }

    /// Those who have missed the same share one note. It says only that we spoke.
    fn tell_returners(&mut self, cx: &mut Context, call: CallId) {
        let Some(people) = self.notes.people.get(&call.origin()) else { return };
        let is_back = |(origin, device): &(Origin, DeviceId)| {
            *origin == call.origin()
                && people.is_present(device)
                && people.view().is_some_and(|view| view.seat(device).is_some())
        };
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (key, (times, length, _)) in self.transmissions.debts.iter().filter(|it| is_back(it.0))
        {
            groups.entry((*times, length.as_secs_f32().ceil() as u32)).or_default().push(key.1);
        }
        for ((times, seconds), devices) in groups {
            let note = (Body::Missed { times, seconds }, stamp());
            if cx.peer.write_note(cx.now, call, note, Some(&devices)).is_ok() {
                devices
                    .iter()
                    .for_each(|it| _ = self.transmissions.debts.remove(&(call.origin(), *it)));
            }
        }
    }

    /// Queues a transmission of our own as a message, to whoever is in the call by now.
    pub(in crate::session) fn say_again(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        number: Option<u32>,
        mut sink: Subscriber,
    ) -> Result<(), Failure> {
        let own = self.choose_clip(cx, name.clone(), number, |it| it.reach.is_some())?;
        // A press on several channels is a transmission on each. The one that was missed is meant.
        let ended_at = self.transmissions.all[&own.1].last;
        let missed = self.choose_clip(cx, name, number, |it| {
            it.last >= ended_at && it.reach.iter().any(|reach| reach.missed_by().next().is_some())
        });
        let (call, number, clip) = missed.unwrap_or(own);
        self.transmissions.let_be(number);
        let say = move |session: &mut Self, cx: &mut Context, message| {
            let call = session.call_of(call.origin()).unwrap_or(call).to_string();
            if let Err(failure) =
                session.serve(cx, ControlRequest::Say { call, message }, sink.clone())
            {
                sink.send(Report::Error(failure));
            }
        };
        self.sound.as_ref().inspect(|sound| sound.decode(clip, say));
        Ok(())
    }
}
