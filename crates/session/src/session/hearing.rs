//! Working out each call's [`Hearing`] from the peer, the microphone and the receipts.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{
    BranchId, CallId, CallStatus, Context, DeviceId, Motion, Phase, Time, Unable, View,
};
use muster_voice::Microphone;

use super::call::ShownCall;
use super::transmissions::LOOK;
use super::{Audio, Session};
use crate::failure::{Failure, Reason};
use crate::hearing::{Hearing, Input, LostCarrier, Other, Standing, Voice, Whereabouts, Why};

impl Session {
    /// Who hears this device in that call, unless the screens show nothing of it.
    pub fn hearing_in(&self, cx: &Context, call: CallId) -> Option<Hearing<DeviceId>> {
        let id = self.shown_call(call)?;
        let status = cx.peer.status(cx.now).into_iter().find(|it| it.branch_id == id)?;
        (!self.is_hidden(&status)).then(|| self.hearing(cx, &status))
    }

    /// It changes nothing, so it does not matter who looks or how often.
    pub(super) fn hearing(&self, cx: &Context, status: &CallStatus) -> Hearing<DeviceId> {
        let (id, view) = (status.branch_id, status.view.as_deref());
        let ShownCall { watch, missing, .. } = &self.calls[&id];
        let input = self.input(status);
        let press = watch.last_press(cx.now).filter(|_| !input.is_pressed);
        Hearing {
            standing: standing(status, self.device),
            voice: watch.voice(cx.now, input),
            others: self.others(cx, status),
            lost: missing.lost(cx.now, |it| view.is_some_and(|view| view.seat(it).is_some())),
            lacks_carrier: self.lacks_carrier(cx, id),
            press: press.map(|during| self.transmissions.press(id.call_id(), during)),
        }
    }

    /// Follows the microphone and the members, and sounds what has changed. Gives when it is next due.
    pub(super) fn review_hearing(&mut self, cx: &Context, statuses: &[CallStatus]) -> Option<Time> {
        let is_shown =
            |it: &&CallStatus| self.calls.get(&it.branch_id).is_some_and(|it| it.is_shown());
        let shown = Vec::from_iter(statuses.iter().filter(is_shown));
        let (mut tones, mut is_pressed) = (Vec::new(), false);
        for status in shown {
            let input = self.input(status);
            self.calls.change(status.branch_id, |call| call.watch.follow(cx.now, input));
            let hearing = self.hearing(cx, status);
            let look = self.whereabouts(cx, status, &hearing);
            let Some(ShownCall { watch, missing, .. }) = self.calls.get_mut(&status.branch_id)
            else {
                continue;
            };
            look.inspect(|look| missing.follow(cx.now, look));
            tones.extend(watch.tone(cx.now, &hearing, input).filter(|it| !tones.contains(it)));
            is_pressed |= input.is_pressed;
        }
        self.sound.iter().for_each(|sound| tones.iter().for_each(|tone| sound.sound(*tone)));
        is_pressed.then_some(cx.now + LOOK)
    }

    /// Whether `branch_id` is a channel's, and the carriers that lead to its other sites are all lost.
    pub(super) fn lacks_carrier(&self, cx: &Context, branch_id: BranchId) -> bool {
        self.calls.get(&branch_id).is_some_and(|it| it.channel.is_some())
            && !self.lost_carriers(cx).is_empty()
            && cx.peer.carriers().is_empty()
    }

    /// Those that no person has cleared since they fell silent.
    pub(super) fn lost_carriers(&self, cx: &Context) -> Vec<LostCarrier> {
        let lost = cx
            .peer
            .carriers_lost(cx.now)
            .into_iter()
            .filter(|it| !self.cleared_carriers.contains(it));
        lost.map(|(address, since)| LostCarrier { address, seconds: (cx.now - since).as_secs() })
            .collect()
    }

    /// Stops showing as lost the devices and carriers that are `meant`. With none, that is everybody in
    /// the call of this name, or all there are.
    pub(super) fn clear_lost(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        meant: &[String],
    ) -> Result<(), Failure> {
        let name = name.filter(|_| meant.is_empty());
        let is_meant = |it: String| meant.is_empty() || meant.contains(&it);
        let mut carriers = cx.peer.carriers_lost(cx.now);
        self.cleared_carriers.retain(|it| carriers.contains(it));
        carriers.retain(|it| {
            name.is_none() && is_meant(it.0.to_string()) && !self.cleared_carriers.contains(it)
        });
        self.cleared_carriers.extend(&carriers);
        let call_id = name
            .map(|name| self.pick(cx, Some(name), None))
            .transpose()?
            .map(|it| it.branch_id.call_id());
        let calls = self.calls.values_mut().filter(|call| {
            call.is_shown() && call_id.is_none_or(|it| it == call.branch.id.call_id())
        });
        let people = calls.map(|it| it.missing.clear(cx.now, |it| is_meant(it.to_string())));
        match people.sum::<usize>() + carriers.len() {
            0 if meant.is_empty() => Err(Reason::NotPossible.because("nobody is lost")),
            _ => Ok(()),
        }
    }

    fn input(&self, status: &CallStatus) -> Input {
        let is_pressed = self.sound.as_ref().is_some_and(|sound| {
            let talk = sound.talk();
            talk.reaches(status.branch_id) && talk.microphone() != Microphone::Unattended
        });
        let lacks = match &self.sound {
            Some(sound) => (!sound.has_microphone()).then_some(Voice::NoMicrophone),
            None => (self.audio == Audio::None).then_some(Voice::NoSound),
        };
        let is_held = self.calls.get(&status.branch_id).is_some_and(|call| call.branch.held);
        Input { lacks, is_pressed, is_sending: status.heard_by.is_some(), is_held }
    }

    fn others(&self, cx: &Context, status: &CallStatus) -> Vec<Other<DeviceId>> {
        let (id, view) = (status.branch_id, status.view.as_deref());
        let audience = cx.peer.audience(cx.now, id);
        let losers = BTreeSet::from_iter(self.transmissions.losers(cx.now, id, self.device));
        let in_touch = BTreeSet::from_iter(&status.in_touch);
        let barred = cx.peer.barred_listeners(id).into_iter().map(|seat| seat.device);
        let revoked = cx.peer.revoked_listeners(id).into_iter().map(|notice| notice.device);
        let shut_out = BTreeSet::from_iter(barred.chain(revoked));
        let speakers = self.calls.get(&id).map(|call| &call.speakers);
        let vouchers = cx.peer.vouchers(cx.now, id);
        let is_reached = |device: &DeviceId| {
            in_touch.contains(device)
                || vouchers.contains(device)
                || view.is_none_or(|view| view.seat(device).is_none())
                || cx.peer.is_linked(cx.now, id, device)
        };
        let why_not = |device: &DeviceId| match audience.get(device) {
            // Sound is still sent for a while to a member who is not in touch, just in case.
            Some(None) if !is_reached(device) => Some(Why::OutOfRange),
            Some(None) => losers.contains(device).then_some(Why::Losing),
            Some(Some(Unable::Deaf)) => Some(Why::NotListening),
            Some(Some(Unable::Losing)) => Some(Why::Losing),
            Some(Some(Unable::Silent)) => Some(Why::OutOfRange),
            None if in_touch.contains(device) && shut_out.contains(device) => Some(Why::ShutOut),
            None if in_touch.contains(device)
                && status.doubted.iter().any(|it| it.device == *device) =>
            {
                Some(Why::NotLetIn)
            }
            None if in_touch.contains(device) => Some(Why::NoKey),
            None if speakers.is_some_and(|it| it.plays(cx.now, device)) => Some(Why::OutOfRange),
            None => Some(Why::OutOfTouch),
        };
        let other = |who: &DeviceId, listed| Other { who: *who, listed, why_not: why_not(who) };
        let seats = view.into_iter().flat_map(|view| &view.seats).map(|seat| &seat.device);
        let listed = seats.filter(|it| **it != self.device).map(|it| other(it, true));
        let unlisted = audience.keys().filter(|it| view.is_none_or(|view| view.seat(it).is_none()));
        listed
            .chain(unlisted.map(|it| other(it, false)).filter(|it| it.why_not.is_none()))
            .collect()
    }

    /// None without a seat, when nothing is known of the others.
    fn whereabouts(
        &self,
        cx: &Context,
        status: &CallStatus,
        hearing: &Hearing<DeviceId>,
    ) -> Option<BTreeMap<DeviceId, Whereabouts>> {
        let view = status.view.as_deref()?;
        let absent = |is_dropped| if is_dropped { Whereabouts::Silent } else { Whereabouts::Gone };
        let mut look =
            BTreeMap::from_iter(view.absent.iter().map(|it| (it.device, absent(it.dropped))));
        let sites = cx.peer.sites(status.branch_id);
        look.extend(hearing.others.iter().map(|Other { who, why_not, .. }| match why_not {
            Some(Why::OutOfTouch) => (*who, Whereabouts::Silent),
            _ => (*who, Whereabouts::Present(sites.get(who).copied())),
        }));
        let known = self.calls[&status.branch_id].missing.known();
        let has_left = |it| !look.contains_key(it) && cx.peer.has_left(status.branch_id, it);
        let put_out =
            known.chain(look.keys()).filter(|it| is_put_out(cx, view, it) || has_left(*it));
        let put_out = Vec::from_iter(put_out.map(|it| (*it, Whereabouts::Gone)));
        look.extend(put_out);
        Some(look)
    }
}

fn is_put_out(cx: &Context, view: &View, device: &DeviceId) -> bool {
    view.barred.contains(device) || cx.peer.out(device).is_some()
}

fn standing(status: &CallStatus, me: DeviceId) -> Standing {
    // A call without a majority cannot carry that out.
    let mut own = status.polls.iter().filter(|it| it.subject == me && it.motion == Motion::Expel);
    match status.phase {
        Phase::Joining => Standing::Joining,
        Phase::Returning if status.voted_on => Standing::Joining,
        Phase::Leaving => Standing::Leaving,
        _ if own.any(|it| it.yes >= it.needed) => Standing::VotedOut,
        Phase::Live if status.view.is_some() => Standing::Seated,
        Phase::CutOff if status.view.is_some() => Standing::NoMajority,
        _ => Standing::Returning,
    }
}
