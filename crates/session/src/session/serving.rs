//! Carrying out a request, and replying now or later.

use muster_node::{BranchId, CallStatus, Context, Name, Opening, Phase, Refusal, Ticket};

use super::audience::{Until, Waiter};
use super::call::{CallStage, ShownBranch, ShownCall};
use super::orders::PATIENCE;
use super::saving::Reply;
use super::talking::ONE_CALL;
use super::{CallRequest, ControlRequest, Dial, Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::names::{self};
use crate::report::Report;

#[expect(clippy::large_enum_variant, reason = "it is only ever returned, never kept")]
pub(super) enum ControlReply {
    Now(Report),
    Later(BranchId, Until),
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
                let branch_id = self.start_call(cx, title, ask);
                self.attend(cx, branch_id);
                ControlReply::Later(branch_id, Until::Ticket(cx.now + PATIENCE))
            }
            ControlRequest::Join(None) if self.stays_up => {
                ControlReply::Now(self.status(cx, None)?)
            }
            ControlRequest::Join(ticket) => {
                let ticket = ticket.ok_or(Reason::NotPossible.because("--add needs a ticket"))?;
                let branch_id = self.join(cx, &ticket);
                self.once_seated(cx, branch_id, Some(&mut sink))?
            }
            ControlRequest::Channel { channel, opening } => {
                let branch_id = self.join_channel(cx, &channel, opening)?;
                self.once_seated(cx, branch_id, (opening != Opening::Alone).then_some(&mut sink))?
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
            ControlRequest::Board => return self.serve_board(cx, &mut sink),
            ControlRequest::ClearBoard(channel, ids) => {
                return self.clear_board(cx, &channel, ids, &mut sink);
            }
            ControlRequest::StopWatching => {
                cx.peer.set_watching(false)?;
                self.once_orders_saved(cx, vec![Report::StoppedWatching], &sink);
                return Ok(());
            }
            ControlRequest::Mute => {
                self.review_talk(cx);
                return Ok(());
            }
            ControlRequest::Via(addresses) => ControlReply::Now(self.add_typed(cx, addresses)),
            ControlRequest::Listen(channel, change) => {
                sink.send(self.set_level(cx, channel, change)?);
                if change != Default::default() {
                    self.audience.reply(Reply::once_kept(&sink));
                }
                return Ok(());
            }
            ControlRequest::Uplink(kbit) => {
                cx.peer.state_uplink(cx.now, Some(kbit));
                return Ok(());
            }
            ControlRequest::Network => ControlReply::Now(self.network(cx)),
            ControlRequest::Notices(notices) => {
                let is_in_vain = cx.peer.out(&self.device) == Some(muster_node::Out::Noticed)
                    && notices.iter().any(|it| it.device != self.device);
                cx.peer.take_notices(notices);
                return if is_in_vain { Err(Failure::revoked_messenger()) } else { Ok(()) };
            }
            ControlRequest::Plan(edit) => return self.change_plan(cx, &edit, sink),
            ControlRequest::Sync => {
                self.audience.reply(Reply::once_kept(&sink));
                return Ok(());
            }
            ControlRequest::Page | ControlRequest::History => return Ok(()),
            ControlRequest::Status { call } => ControlReply::Now(self.status(cx, call)?),
            ControlRequest::Addressee { call } => {
                let branch_id = self.addressee(cx, call)?;
                ControlReply::Now(self.status(cx, Some(branch_id.to_string()))?)
            }
            ControlRequest::Say { call, message } => {
                let branch_id = self.addressee(cx, Some(call))?;
                self.queue_message(branch_id, message, &mut sink)?
            }
            ControlRequest::Order { call: None, order: CallRequest::ListPolls } => {
                let calls = self.open_calls(cx);
                ControlReply::Now(self.polls(cx, &calls))
            }
            ControlRequest::Order { call, order } => {
                let is_urgent = matches!(order, CallRequest::Urgent);
                let call = call.map(|name| if is_urgent { self.present_id(name) } else { name });
                let status = self.pick(cx, call, Some(&order));
                let branch_id = status.as_ref().ok().map(|it| it.branch_id);
                let reply = match status.and_then(|it| self.obey(cx, &it, order, &mut sink)) {
                    Err(failure) if is_urgent => Err(self.alert_instead(cx, branch_id, failure)),
                    reply => reply,
                }?;
                self.standby.save(cx, &*self.host);
                reply
            }
        };
        match reply {
            ControlReply::Now(report) => drop(sink.send(report)),
            ControlReply::Later(branch_id, until) => {
                self.audience.wait(Waiter { call: branch_id.call_id(), until, sink })
            }
        }
        Ok(())
    }

    fn takes_over(&self, request: &ControlRequest) -> bool {
        self.stays_up
            || matches!(request, ControlRequest::Dial(_))
            || matches!(request, ControlRequest::Channel { channel, .. } if self.is_on(channel))
    }

    /// The reply to a request to join `branch_id`. A refusal is announced only when it changes, so
    /// `sink` is told of one that stands.
    fn once_seated(
        &mut self,
        cx: &mut Context,
        branch_id: BranchId,
        sink: Option<&mut Subscriber>,
    ) -> Result<ControlReply, Failure> {
        self.attend(cx, branch_id);
        Ok(match self.open_calls(cx).into_iter().find(|status| status.branch_id == branch_id) {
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
                let shown = &self.calls[&branch_id];
                if let Some(sink) = sink {
                    sink.send(Report::Refused {
                        why: shown.explain(refusal),
                        call: branch_id.to_string(),
                    });
                }
                ControlReply::Later(branch_id, Until::Seated)
            }
            _ => ControlReply::Later(branch_id, Until::Seated),
        })
    }

    pub(super) fn start_call(
        &mut self,
        cx: &mut Context,
        title: Option<Name>,
        ask: bool,
    ) -> BranchId {
        let usual = || format!("{}'s call", self.name).parse().unwrap_or(self.name.clone());
        let branch_id = cx.peer.start_call(cx.now, title.unwrap_or_else(usual), ask);
        self.calls.insert(ShownCall::new(branch_id, CallStage::Wanted));
        branch_id
    }

    pub(super) fn join(&mut self, cx: &mut Context, ticket: &Ticket) -> BranchId {
        let id = cx.peer.join(cx.now, ticket);
        let is_spare = self.calls.get(&id).is_some_and(|it| it.stage == CallStage::Spare);
        self.want(cx, id).branch.stands_in |= is_spare && id != ticket.branch_id();
        id
    }

    /// Notes that the person has asked to be in this branch.
    pub(super) fn want(&mut self, cx: &mut Context, id: BranchId) -> &mut ShownCall {
        self.stay(id);
        let asking = CallStage::Joining(cx.now);
        match self.calls.of_mut(id.call_id()) {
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
    fn attend(&mut self, cx: &mut Context, branch_id: BranchId) {
        self.audience.forget_failed_joins();
        let target =
            self.sound.as_ref().filter(|_| self.is_gateway()).and_then(|it| it.talk().target());
        let is_there = |it: &ShownCall| it.view.is_some() || it.channel.is_some();
        let is_taken =
            target.is_some_and(|id| id != branch_id && self.calls.get(&id).is_some_and(is_there));
        if self.stays_up && is_taken {
            self.audience.announce(Report::Microphone { open: false, call: branch_id.to_string() });
        } else if self.stays_up {
            self.choose(cx, branch_id);
        }
    }
}
