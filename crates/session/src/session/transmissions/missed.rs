//! Who did not get what this device said. Its person sees that, and so does each once it is back.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use muster_node::{
    Body, BranchId, CallId, CallStatus, Context, DeviceId, FRAME_PERIOD, Frame, Kind, Time,
};

use super::reach::LOOK;
use super::unplayed::TOLD_EVERY;
use super::{KEPT_FOR, Transmissions};
use crate::failure::Failure;
use crate::hearing::{Got, Press};
use crate::report::Report;
use crate::session::{ControlRequest, Session, Subscriber};

/// A loss of older words says nothing of who hears now. Nor does one that a listener is asked about.
const PRESENT: Duration = Duration::from_millis(900);
/// In a large call they are asked in turns, for so long.
pub const ASKED_FOR: Duration = Duration::from_secs(5);

/// How often and for how long we have spoken that each member has yet to be told of, and when last.
pub(super) type Debts = BTreeMap<(CallId, DeviceId), (u32, Duration, Time)>;

impl Transmissions {
    /// Those who say that they are losing the latest talk of `me`, though they get its frames.
    pub fn losers(
        &self,
        now: Time,
        branch_id: BranchId,
        me: DeviceId,
    ) -> impl Iterator<Item = &DeviceId> {
        let own = self.last.get(&(branch_id.call_id(), me)).and_then(|it| self.all.get(it));
        let reach = own.into_iter().flat_map(|it| &it.reach);
        reach.flat_map(move |it| it.losers(move |at| now - at < 3 * TOLD_EVERY))
    }

    /// Who got what this device said in that time.
    pub fn press(&self, call_id: CallId, during: RangeInclusive<Time>) -> Press {
        let (began, ended) = during.into_inner();
        let own = self.all.values().filter(|it| it.call_id == call_id);
        let own = own.filter(|it| began <= it.last && it.began <= ended).flat_map(|it| &it.reach);
        if !own.clone().all(|it| it.is_known()) {
            return Press::Unsettled;
        }
        let mut all = BTreeMap::<_, Got>::new();
        for (device, got) in own.flat_map(|it| it.tally()) {
            all.entry(device).and_modify(|it| *it = it.and(got)).or_insert(got);
        }
        Press::Settled(all.into_values().collect())
    }

    pub fn set_let_be(&mut self, number: u32, is_let_be: bool) {
        self.all.entry(number).and_modify(|it| it.is_let_be = is_let_be);
    }
}

impl Session {
    /// Takes a frame of this device's own, which has gone out or has not.
    pub(in crate::session) fn keep_own_frame(
        &mut self,
        cx: &Context,
        branch_id: BranchId,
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
        let is_urgent = self.calls.get(&branch_id).is_some_and(|call| call.urgent_until.is_some());
        let is_late =
            self.calls.of_mut(branch_id.call_id()).is_some_and(|it| it.watch.handle_frame(cx.now));
        let transmission =
            self.transmissions.keep((cx.now, &*self.host), branch_id, self.device, frame);
        transmission.is_urgent |= is_urgent;
        if transmission.reach.is_none() {
            self.next_review = self.next_review.map(|_| cx.now);
        }
        let reach = transmission.reach.get_or_insert_default();
        reach.handle_frame(is_on_air);
        is_late.then(|| reach.handle_frame(false));
    }

    /// Words of a press were lost after its latest frame, which went to `branch_id` and perhaps to others.
    pub fn handle_unsent(&mut self, cx: &Context, branch_id: BranchId) {
        let Transmissions { all, last, .. } = &mut self.transmissions;
        let own = last.get(&(branch_id.call_id(), self.device)).and_then(|it| all.get(it));
        let Some(frame) = own.and_then(|it| it.clip.numbers().last()) else { return };
        for it in all.values_mut() {
            if it.clip.numbers().last() == Some(frame) {
                it.reach.iter_mut().for_each(|reach| reach.handle_frame(false));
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
        for branch_id in statuses.iter().map(|status| status.branch_id) {
            let Some(people) = self.notes.people.get(&branch_id.call_id()) else { continue };
            let Transmissions { all, debts, .. } = &mut self.transmissions;
            let mut missed = Vec::new();
            let lost = self.sound.as_ref().map(|_| cx.peer.ask_who_missed(cx.now, branch_id));
            let waiting = cx.peer.take_waiting(branch_id);
            let has_word = !waiting.is_empty() || lost.iter().any(|it| !it.is_empty());
            for (number, it) in all.iter_mut().filter(|(_, it)| it.call_id == branch_id.call_id()) {
                let (length, is_asked_about) = (it.length(), cx.now - it.last < ASKED_FOR);
                let Some(reach) =
                    it.reach.as_mut().filter(|it| has_word || is_asked_about || !it.is_at_rest())
                else {
                    continue;
                };
                let Range { start: first, end } = it.numbers;
                let has = |frame: &u32| (first..end).contains(frame);
                let waiting = waiting.iter().filter(|(_, frame)| has(frame));
                waiting.for_each(|(gateway, _)| reach.handle_waiting(cx.now, *gateway));
                let was_settled = reach.is_settled();
                reach.follow(cx, (branch_id, people), first..end, it.last);
                for (device, frame) in lost.iter().flatten().filter(|(_, frame)| has(frame)) {
                    let age = FRAME_PERIOD * end.saturating_sub(*frame) + (cx.now - it.last);
                    let is_present = age < PRESENT && !reach.receipts.name(device, *frame);
                    reach.handle_lost(device, is_present.then_some(cx.now));
                }
                due = due.into_iter().chain(reach.next_look()).min();
                let count = it.missed_by().count();
                missed
                    .extend((count > std::mem::replace(&mut it.told_of, count)).then_some(*number));
                let Some(reach) = it.reach.as_ref().filter(|it| it.is_settled() && !was_settled)
                else {
                    continue;
                };
                // Radios pass each other over as a rule, which is not worth a note each time.
                let is_radio = |it: &DeviceId| {
                    people.view().and_then(|view| Some(view.seat(it)?.kind)) == Some(Kind::Radio)
                };
                for device in
                    reach.unaware().filter(|device| !(is_radio(device) && is_radio(&it.speaker)))
                {
                    let (times, all, at) = debts.entry((it.call_id, *device)).or_default();
                    (*times, *all, *at) = (*times + 1, *all + length, cx.now);
                }
            }
            for report in
                Vec::from_iter(missed.into_iter().filter_map(|it| self.transmission(branch_id, it)))
            {
                self.audience.announce(Report::NotHeard(report));
            }
            self.tell_returners(cx, branch_id);
            let messages = self.review_messages(cx, branch_id, &lost.unwrap_or_default(), &waiting);
            due = due.into_iter().chain(messages).min();
        }
        self.transmissions.debts.retain(|_, (.., at)| cx.now - *at < KEPT_FOR);
        let waits = (!self.transmissions.debts.is_empty()).then_some(cx.now + 4 * LOOK);
        due.into_iter().chain(waits).min()
    }

    /// Those who have missed the same share one note. It says only that we spoke.
    fn tell_returners(&mut self, cx: &mut Context, branch_id: BranchId) {
        let Some(people) = self.notes.people.get(&branch_id.call_id()) else { return };
        let is_back = |(call_id, device): &(CallId, DeviceId)| {
            *call_id == branch_id.call_id()
                && people.is_present(device)
                && people.view().is_some_and(|view| view.seat(device).is_some())
        };
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (key, (times, length, _)) in self.transmissions.debts.iter().filter(|it| is_back(it.0))
        {
            groups.entry((*times, length.as_secs_f32().ceil() as u32)).or_default().push(key.1);
        }
        for ((times, seconds), devices) in groups {
            let note = (Body::Missed { times, seconds }, self.stamp());
            if cx.peer.write_note(cx.now, branch_id, note, Some(&devices)).is_ok() {
                devices.iter().for_each(|it| {
                    _ = self.transmissions.debts.remove(&(branch_id.call_id(), *it))
                });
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
            it.last >= ended_at && it.missed_by().next().is_some()
        });
        let (branch_id, number, clip) = missed.unwrap_or(own);
        let say = move |session: &mut Self, cx: &mut Context, message| {
            let call = session.call_of(branch_id.call_id()).unwrap_or(branch_id).to_string();
            match session.serve(cx, ControlRequest::Say { call, message }, sink.clone()) {
                Ok(()) => session.note_repeat(number),
                Err(failure) => _ = sink.send(Report::Error(failure)),
            }
        };
        self.sound.as_ref().inspect(|sound| sound.decode(clip, Box::new(say)));
        Ok(())
    }
}
