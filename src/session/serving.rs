//! Carrying out a request, and replying now or later.

use muster_node::{CallId, CallStatus, Context, Name, Ticket};

use super::audience::{Until, Waiter};
use super::call::{Call, Stage};
use super::orders::PATIENCE;
use super::{Request, Session, Sink};
use crate::failure::{Failure, Reason};
use crate::names::{self};
use crate::report::Report;

#[expect(clippy::large_enum_variant, reason = "it is only ever returned, never kept")]
pub(super) enum Reply {
    Now(Report),
    Later(CallId, Until),
}

impl Session {
    /// Carries out a client's request. Its reports go to `sink`, now or later.
    pub fn serve(
        &mut self,
        cx: &mut Context,
        request: Request,
        mut sink: Sink,
    ) -> Result<(), Failure> {
        self.next_review = Some(cx.now);
        let reply = match request {
            Request::HandOver(request, _) if self.takes_over(&request) => {
                return self.serve(cx, *request, sink);
            }
            Request::HandOver(_, failure) => return Err(failure),
            Request::Up => return Err(Reason::HomeInUse.because("this device is up already")),
            Request::Call { title, ask, .. } => {
                let call = self.start_call(cx, title, ask);
                self.attend(cx, call);
                Reply::Later(call, Until::Ticket(cx.now + PATIENCE))
            }
            Request::Join(None) if self.stays_up => Reply::Now(self.status(cx, None)?),
            Request::Join(ticket) => {
                let ticket = ticket.ok_or(Reason::NotPossible.because("--add needs a ticket"))?;
                let call = self.join(cx, &ticket);
                self.once_seated(cx, call)
            }
            Request::Channel { channel, opening } => {
                let call = self.join_channel(cx, &channel, opening)?;
                self.once_seated(cx, call)
            }
            Request::Events => {
                for view in self.open_calls(cx).into_iter().filter_map(|status| status.view) {
                    sink.send(Report::View(names::members(&view)));
                }
                self.audience.follow(sink);
                return Ok(());
            }
            Request::Dial(dial) => return self.dial(cx, dial, sink),
            Request::Mute => {
                self.audience.awaited(Until::Muted).into_iter().for_each(|call| self.mute(call));
                return Ok(());
            }
            Request::Via(addresses) => Reply::Now(self.add_typed(cx, addresses)),
            Request::Network => Reply::Now(self.network(cx)),
            Request::Notices(notices) => {
                cx.peer.take_notices(notices);
                return Ok(());
            }
            Request::Page => return Ok(()),
            Request::Status { call } => Reply::Now(self.status(cx, call)?),
            Request::Order { call, order } => {
                let status = self.pick(cx, call)?;
                self.obey(cx, &status, order, &mut sink)?
            }
        };
        match reply {
            Reply::Now(report) => drop(sink.send(report)),
            Reply::Later(call, until) => self.audience.wait(Waiter { call, until, sink }),
        }
        Ok(())
    }

    fn takes_over(&self, request: &Request) -> bool {
        self.stays_up
            || matches!(request, Request::Dial(_))
            || matches!(request, Request::Channel { channel, .. } if self.is_on(channel))
    }

    /// The reply to a request to join `call`.
    fn once_seated(&mut self, cx: &mut Context, call: CallId) -> Reply {
        self.attend(cx, call);
        match self.open_calls(cx).into_iter().find(|status| status.call == call) {
            Some(CallStatus { view: Some(view), .. }) => {
                Reply::Now(Report::View(names::members(&view)))
            }
            _ => Reply::Later(call, Until::Seated),
        }
    }

    pub(super) fn start_call(
        &mut self,
        cx: &mut Context,
        title: Option<Name>,
        ask: bool,
    ) -> CallId {
        let usual = || format!("{}'s call", self.name).parse().unwrap_or(self.name.clone());
        let call = cx.peer.start_call(cx.now, title.unwrap_or_else(usual), ask);
        self.calls.insert(call, Call::new(Stage::Wanted));
        call
    }

    pub(super) fn join(&mut self, cx: &mut Context, ticket: &Ticket) -> CallId {
        let id = cx.peer.join(cx.now, ticket);
        self.want(cx, id);
        id
    }

    /// Notes that the person has asked to be in this call.
    pub(super) fn want(&mut self, cx: &mut Context, id: CallId) -> &mut Call {
        let call = self.calls.entry(id).or_insert_with(|| Call::new(Stage::Over));
        match call.stage {
            Stage::Wanted | Stage::Spare => call.stage = Stage::Wanted,
            _ => *call = Call::new(Stage::Joining(cx.now)),
        }
        call
    }

    /// Among channels that it joined by itself, the call that a person asks for is the one to talk on.
    fn attend(&mut self, cx: &mut Context, call: CallId) {
        if self.stays_up {
            self.choose(cx, call);
        }
    }
}
