//! How things stand, for the screens and for `status`.

use std::sync::Arc;

use muster_node::{BranchId, CallStatus, Context, DeviceId, Name, Out, Refusal, Right};

use super::Session;
use super::call::ShownCall;
use crate::failure::Failure;
use crate::hearing::{LostCarrier, Why};
use crate::names::{label, tag};
use crate::network::OtherVersion;
use crate::org::Cardholder;
use crate::report::{
    CallNotes, CallState, ChannelState, OrderState, Report, SharingReport, Unsent,
};
use crate::ring_news::{MissedRing, RingNews};

/// What the screens are drawn from.
pub struct Glance {
    pub name: String,
    pub device: String,
    /// The calls that the person is in or asks to be, and that there is something to say of.
    pub calls: Vec<(BranchId, CallState)>,
    /// What waits for the person in any other call, ended or not.
    pub other_notes: Vec<CallNotes>,
    /// The ids of the others' notes that are unanswered, in the order in which they came here.
    pub unanswered: Vec<String>,
    pub orders: Vec<OrderState>,
    /// Whether the card has the right to send one.
    pub may_order: bool,
    /// The same for the board, and who sees this device's teams on theirs.
    pub may_watch: bool,
    pub watched_by: Vec<String>,
    /// The teams with an alert that only the board shows, newest first.
    pub alarmed_teams: Vec<String>,
    /// None without a card.
    pub channels: Option<Vec<ChannelState>>,
    /// Whether the card is known, or said, to be revoked.
    pub revoked: bool,
    /// Whether it is a walk-in's that has ended.
    pub lapsed: bool,
    /// Whether the peer only finishes a hang-up, and then exits.
    pub is_ending: bool,
    pub other_versions: Vec<OtherVersion>,
    pub lost_carriers: Vec<LostCarrier>,
    /// The names of the calls that have put this device out, and why.
    pub put_out: Vec<(String, Failure)>,
    pub ring: Option<RingNews>,
    pub missed: Vec<MissedRing>,
    pub sharing: SharingReport,
    /// What has lately happened and left no trace in `calls`.
    pub news: Vec<Arc<Report>>,
}

impl Session {
    pub fn glance(&mut self, cx: &mut Context) -> Glance {
        let statuses = cx.peer.status(cx.now);
        // A speaker who is shown by callsign may leave before the next review has noted that.
        for status in &statuses {
            let speaker =
                self.calls.get(&status.branch_id).and_then(|it| it.speakers.last_speaker());
            if let Some((people, who)) =
                self.notes.people.get_mut(&status.branch_id.call_id()).zip(speaker)
                && people.callsign(who).is_none()
                && cx.peer.verified(status.branch_id).iter().any(|it| it.device == *who)
            {
                people.follow(cx, status, self.host.date().as_second());
            }
        }
        let state = |status: &CallStatus| {
            let call = self.calls.get(&status.branch_id).filter(|call| call.is_shown())?;
            let mut state = self.state(cx, call, status);
            if let Some(other) = call.partner(self.device) {
                state.view.call_name = other.to_string();
            }
            if let Some(last) = &mut state.last_spoke {
                let known = self
                    .notes
                    .people
                    .get(&status.branch_id.call_id())
                    .zip(call.speakers.last_speaker());
                last.callsign =
                    known.and_then(|(all, who)| all.callsign(who)).map(|it| it.to_string());
                last.mark =
                    call.speakers.last_speaker().and_then(|it| cx.peer.out(it)).map(Out::mark);
            }
            (!self.is_hidden(status)).then_some((status.branch_id, state))
        };
        let calls = Vec::from_iter(statuses.iter().filter_map(state));
        let theirs = cx.peer.board().all().filter(|it| it.note.author != self.device);
        let unanswered = theirs.filter(|it| !it.is_answered());
        let unanswered = unanswered.map(|it| it.note.id().to_string()).collect();
        Glance {
            name: self.name.to_string(),
            device: self.device.to_string(),
            other_notes: self.notes_besides(cx, &Vec::from_iter(calls.iter().map(|it| it.0))),
            calls,
            unanswered,
            orders: self.order_states(cx),
            may_order: cx.peer.card().is_some_and(|card| card.may(Right::Orders)),
            may_watch: cx.peer.card().is_some_and(|card| card.may(Right::Watch)),
            watched_by: self.watchers(cx),
            alarmed_teams: self.alarmed_teams(cx),
            channels: self.channels(cx),
            revoked: self.is_revoked(cx),
            lapsed: self.own_out(cx) == Some(Out::Lapsed),
            is_ending: !self.stays_up
                && cx.peer.current_ring().is_none()
                && !self.rings.is_awaited()
                && !self.calls.values().any(ShownCall::is_shown),
            other_versions: self.whereabouts.other_versions.clone(),
            lost_carriers: self.lost_carriers(cx),
            put_out: Vec::from_iter(self.put_out.clone()),
            ring: cx.peer.current_ring().map(RingNews::new),
            missed: self.standby.desk.missed(self.moment(cx)),
            sharing: self.standby.positions.report(cx.now),
            news: self.audience.news(cx.now),
        }
        .with_calls_named_apart()
    }

    /// Whether there is nothing to say yet of a call that the person asks to be in.
    pub(super) fn is_hidden(&self, status: &CallStatus) -> bool {
        let is_quiet = |call: &ShownCall| {
            let is_untold =
                matches!(status.refusal, None | Some(Refusal::NoCall | Refusal::Unreachable));
            call.is_waiting() && is_untold && status.regroup_offer.is_none()
        };
        self.calls.get(&status.branch_id).is_some_and(is_quiet)
            || self.rings.is_connecting(status.branch_id)
    }

    pub(super) fn status(&self, cx: &mut Context, name: Option<String>) -> Result<Report, Failure> {
        let calls =
            if name.is_some() { vec![self.pick(cx, name, None)?] } else { self.open_calls(cx) };
        let open = Vec::from_iter(self.open_calls(cx).iter().map(|it| it.branch_id));
        Ok(Report::Status {
            name: self.name.to_string(),
            device: self.device.to_string(),
            listen: self.listen.clone(),
            card: cx.peer.card().map(Cardholder::of),
            revoked: self.is_revoked(cx),
            lapsed: self.own_out(cx) == Some(Out::Lapsed),
            other_versions: self.whereabouts.other_versions.clone(),
            lost_carriers: self.lost_carriers(cx),
            sound: self.sound.iter().flat_map(|sound| sound.states()).collect(),
            channels: self.channels(cx).unwrap_or_default(),
            ring: cx.peer.current_ring().map(|ring| RingNews::new(ring).into()),
            missed: self.standby.desk.missed(self.moment(cx)),
            ended_calls: self.notes_besides(cx, &open),
            unsent: Unsent::of(cx.peer.board().unsent()).and_orders(cx.peer.orders(), self.device),
            watched_by: self.watchers(cx),
            orders: self.order_states(cx).into_iter().filter(|it| !it.cleared).collect(),
            calls: calls
                .iter()
                .map(|status| self.state(cx, &self.calls[&status.branch_id], status))
                .collect(),
        })
    }

    fn is_revoked(&self, cx: &Context) -> bool {
        self.is_disowned || self.own_out(cx).is_some_and(|why| why != Out::Lapsed)
    }

    fn state(&self, cx: &Context, call: &ShownCall, status: &CallStatus) -> CallState {
        let notes = self.notes_state(cx, status.branch_id);
        let mut state = CallState { notes, ..call.state(cx, status, &self.questions) };
        let people = self.notes.people.get(&status.branch_id.call_id());
        let view = status.view.as_deref();
        // The list has labelled the seated already, which is slow to do one by one.
        let seated = |device: &DeviceId| {
            let label = state.view.members[usize::from(view?.index(device)?)].clone();
            Some(people?.somebody(device, label))
        };
        let hearing = self.hearing(cx, status).named(|device| {
            seated(device)
                .unwrap_or_else(|| self.somebody(status.branch_id.call_id(), device, None))
        });
        let dropped = view.into_iter().flat_map(|it| &it.absent).filter(|it| it.dropped);
        let callsign = |it: &DeviceId| Some((label(view?, it), people?.callsign(it)?.to_string()));
        state.callsigns = dropped.filter_map(|it| callsign(&it.device)).collect();
        let ids = |test: fn(Option<Why>) -> bool| {
            let others = hearing.others.iter().filter(move |it| test(it.why_not));
            others.map(|it| it.who.device.clone())
        };
        let me = (!cx.peer.is_listening(status.branch_id)).then(|| self.device.to_string());
        state.listeners = ids(|why| why.is_none()).collect();
        state.not_following =
            ids(|why| why.is_some_and(|it| it != Why::OutOfTouch)).chain(me).collect();
        state.heard_by = status.heard_by.map(|_| hearing.listeners());
        if hearing.others.iter().any(|it| !it.listed) {
            let listeners = cx.peer.listeners(cx.now, status.branch_id);
            let unlisted =
                listeners.iter().filter(|it| view.is_none_or(|view| view.seat(it.0).is_none()));
            let tagged = unlisted.map(|(id, name)| tag(name.as_ref().map_or("", Name::as_str), id));
            state.unlisted = tagged.collect();
        }
        CallState { hearing, ..state }
    }

    pub(super) fn open_calls(&self, cx: &mut Context) -> Vec<CallStatus> {
        let mut calls = cx.peer.status(cx.now);
        calls.retain(|status| self.calls.get(&status.branch_id).is_some_and(ShownCall::is_open));
        calls
    }
}
