//! Carrying out a request, and replying now or later.

use muster_node::{CallId, CallStatus, Context, Name, Opening, Phase, Refusal, Ticket};

use super::audience::{Until, Waiter};
use super::call::{CallStage, ShownBranch, ShownCall};
use super::orders::PATIENCE;
use super::talking::ONE_CALL;
use super::{CallRequest, ControlRequest, Dial, Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::names::{self};
use crate::report::Report;

#[expect(clippy::large_enum_variant, reason = "it is only ever returned, never kept")]
pub(super) enum ControlReply {
    Now(Report),
    Later(CallId, Until),
}

impl Session {
    /// Carries out a client's request. Its reports go to `sink`, now or later.
    pub fn serve(
        &mut self,
        cx: &mut Context,
        request: ControlRequest,
        mut sink: Subscriber,
    ) -> Result<(), Failure> {
        self.next_review = Some(cx.now);
        let reply = match request {
            ControlRequest::Call { .. }
            | ControlRequest::Join(_)
            | ControlRequest::Channel { .. }
            | ControlRequest::Dial(Dial::Ring(_) | Dial::Answer(_))
                if self.is_stopping =>
            {
                return Err(
                    Reason::NoPeer.because("the peer is stopping: start another once it has")
                );
            }
            ControlRequest::Call { .. }
            | ControlRequest::Join(_)
            | ControlRequest::Channel { .. }
            | ControlRequest::Dial(Dial::Ring(_) | Dial::Answer(_))
                if self.has_radio() =>
            {
                return Err(Reason::NotPossible.because(ONE_CALL));
            }
            ControlRequest::HandOver(request, _) if self.takes_over(&request) => {
                return self.serve(cx, *request, sink);
            }
            ControlRequest::HandOver(_, failure) => return Err(failure),
            ControlRequest::Up => {
                return Err(Reason::HomeInUse.because("this device is up already"));
            }
            ControlRequest::Call { title, ask, .. } => {
                let call = self.start_call(cx, title, ask);
                self.attend(cx, call);
                ControlReply::Later(call, Until::Ticket(cx.now + PATIENCE))
            }
            ControlRequest::Join(None) if self.stays_up => {
                ControlReply::Now(self.status(cx, None)?)
            }
            ControlRequest::Join(ticket) => {
                let ticket = ticket.ok_or(Reason::NotPossible.because("--add needs a ticket"))?;
                let call = self.join(cx, &ticket);
                self.once_seated(cx, call, Some(&mut sink))?
            }
            ControlRequest::Channel { channel, opening } => {
                let call = self.join_channel(cx, &channel, opening)?;
                self.once_seated(cx, call, (opening != Opening::Alone).then_some(&mut sink))?
            }
            ControlRequest::Events => {
                for view in self.open_calls(cx).iter().filter_map(CallStatus::saved_view) {
                    sink.send(Report::View(names::members(view)));
                }
                self.audience.follow(sink);
                return Ok(());
            }
            ControlRequest::Dial(dial) => return self.dial(cx, dial, sink),
            ControlRequest::Note { call, request } => {
                return self.serve_note(cx, call, request, sink);
            }
            ControlRequest::Orders(request) => return self.serve_order(cx, request, sink),
            ControlRequest::Board => ControlReply::Now(Report::Board(self.board(cx)?)),
            ControlRequest::StopWatching => {
                cx.peer.set_watching(false)?;
                self.once_orders_saved(true, vec![Report::StoppedWatching], &sink);
                return Ok(());
            }
            ControlRequest::Mute => {
                self.end_stopped_talk(cx);
                return Ok(());
            }
            ControlRequest::Via(addresses) => ControlReply::Now(self.add_typed(cx, addresses)),
            ControlRequest::Listen(channel, change) => {
                sink.send(self.set_level(cx, channel, change)?);
                if change != Default::default() {
                    fail_unless_kept(cx, sink);
                }
                return Ok(());
            }
            ControlRequest::Network => ControlReply::Now(self.network(cx)),
            ControlRequest::Notices(notices) => {
                let is_in_vain =
                    cx.peer.is_revoked() && notices.iter().any(|it| it.device != self.device);
                cx.peer.take_notices(notices);
                return if is_in_vain { Err(Failure::revoked_messenger()) } else { Ok(()) };
            }
            ControlRequest::Plan(edit) => return self.change_plan(cx, &edit, sink),
            ControlRequest::Sync => {
                fail_unless_kept(cx, sink);
                return Ok(());
            }
            ControlRequest::Page | ControlRequest::History => return Ok(()),
            ControlRequest::Status { call } => ControlReply::Now(self.status(cx, call)?),
            ControlRequest::Addressee { call } => {
                let call = self.addressee(cx, call)?;
                ControlReply::Now(self.status(cx, Some(call.to_string()))?)
            }
            ControlRequest::Say { call, message } => {
                let call = self.addressee(cx, Some(call))?;
                self.queue_message(call, message, &mut sink)?
            }
            ControlRequest::Order { call: None, order: CallRequest::ListPolls } => {
                let calls = self.open_calls(cx);
                ControlReply::Now(self.polls(cx, &calls))
            }
            ControlRequest::Order { call, order } => {
                let is_urgent = matches!(order, CallRequest::Urgent);
                let call = call.map(|name| if is_urgent { self.present_id(name) } else { name });
                let status = self.pick(cx, call, Some(&order));
                let call = status.as_ref().ok().map(|it| it.call);
                let reply = match status.and_then(|it| self.obey(cx, &it, order, &mut sink)) {
                    Err(failure) if is_urgent => Err(self.alert_instead(cx, call, failure)),
                    reply => reply,
                }?;
                self.standby.save(cx, &*self.host);
                reply
            }
        };
        match reply {
            ControlReply::Now(report) => drop(sink.send(report)),
            ControlReply::Later(call, until) => {
                self.audience.wait(Waiter { call: call.origin(), until, sink })
            }
        }
        Ok(())
    }

    fn takes_over(&self, request: &ControlRequest) -> bool {
        self.stays_up
            || matches!(request, ControlRequest::Dial(_))
            || matches!(request, ControlRequest::Channel { channel, .. } if self.is_on(channel))
    }

    /// The reply to a request to join `call`. A refusal is announced only when it changes, so
    /// `sink` is told of one that stands.
    fn once_seated(
        &mut self,
        cx: &mut Context,
        call: CallId,
        sink: Option<&mut Subscriber>,
    ) -> Result<ControlReply, Failure> {
        self.attend(cx, call);
        Ok(match self.open_calls(cx).into_iter().find(|status| status.call == call) {
            // Whoever has just hung up may still hold a seat that is about to go.
            Some(CallStatus { view: Some(view), saved: true, phase, .. })
                if phase != Phase::Joining =>
            {
                ControlReply::Now(Report::View(names::members(&view)))
            }
            // No view is reported that the disk has refused.
            Some(CallStatus { view: Some(_), saved: false, .. }) => {
                ControlReply::Now(self.status(cx, None)?)
            }
            Some(CallStatus {
                refusal:
                    Some(
                        refusal @ (Refusal::Unreachable
                        | Refusal::NoCall
                        | Refusal::CutOff
                        | Refusal::Stalled),
                    ),
                ..
            }) => {
                let shown = &self.calls[&call];
                if let Some(sink) = sink {
                    sink.send(Report::Refused {
                        why: shown.explain(refusal),
                        call: call.to_string(),
                    });
                }
                ControlReply::Later(call, Until::Seated)
            }
            _ => ControlReply::Later(call, Until::Seated),
        })
    }

    pub(super) fn start_call(
        &mut self,
        cx: &mut Context,
        title: Option<Name>,
        ask: bool,
    ) -> CallId {
        let usual = || format!("{}'s call", self.name).parse().unwrap_or(self.name.clone());
        let call = cx.peer.start_call(cx.now, title.unwrap_or_else(usual), ask);
        self.calls.insert(ShownCall::new(call, CallStage::Wanted));
        call
    }

    pub(super) fn join(&mut self, cx: &mut Context, ticket: &Ticket) -> CallId {
        let id = cx.peer.join(cx.now, ticket);
        let is_spare = self.calls.get(&id).is_some_and(|it| it.stage == CallStage::Spare);
        self.want(cx, id).branch.stands_in |= is_spare && id != ticket.call();
        id
    }

    /// Notes that the person has asked to be in this branch.
    pub(super) fn want(&mut self, cx: &mut Context, id: CallId) -> &mut ShownCall {
        self.stay(id);
        let asking = CallStage::Joining(cx.now);
        match self.calls.of_mut(id.origin()) {
            Some(call) if call.is_open() && call.branch.id != id => {
                (call.stage, call.muted) = (asking, false);
                self.move_on(cx, id);
            }
            Some(call) if matches!(call.stage, CallStage::Wanted | CallStage::Spare) => {
                call.stage = CallStage::Wanted;
            }
            Some(call) if matches!(call.stage, CallStage::Joining(_)) => {
                (call.stage, call.muted, call.branch) = (asking, false, ShownBranch::new(id));
            }
            _ => {
                // If the person was hanging up, that is over.
                self.audience.fail_leavers(id);
                self.calls.insert(ShownCall::new(id, asking));
            }
        }
        let call = self.calls.get_mut(&id).expect("it is theirs by now");
        call.is_unasked = false;
        call
    }

    /// Among channels that it joined by itself, the call that a person asks for is the one to talk on.
    /// Only `talk` takes a gateway's sound from the call that has it.
    fn attend(&mut self, cx: &mut Context, call: CallId) {
        self.audience.forget_failed_joins();
        let target =
            self.sound.as_ref().filter(|_| self.is_gateway()).and_then(|it| it.talk().target());
        let is_there = |it: &ShownCall| it.view.is_some() || it.channel.is_some();
        let is_taken =
            target.is_some_and(|id| id != call && self.calls.get(&id).is_some_and(is_there));
        if self.stays_up && is_taken {
            self.audience.announce(Report::Microphone { open: false, call: call.to_string() });
        } else if self.stays_up {
            self.choose(cx, call);
        }
    }
}

/// Keeps a command from finishing before what it asked for is durable.
pub(super) fn fail_unless_kept(cx: &mut Context, mut sink: Subscriber) {
    cx.once_kept(move |result| {
        if let Err(error) = result {
            sink.send(Report::Error(unsaved(error)));
        }
    });
}

pub(super) fn unsaved(cause: impl std::fmt::Display) -> Failure {
    Reason::BadHome.because(format!(
        "the running peer has done that, but cannot save it yet, and a restart would undo it: {cause}"
    ))
}
