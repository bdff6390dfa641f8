//! What the commands ask of a running peer.

use std::sync::Arc;
use std::time::Duration;

use muster_node::{
    CallId, CallStatus, Channel, CommandError, Context, Name, Notice, Opening, Poll, Refusal,
    Ticket,
};
use serde::{Deserialize, Serialize};

use super::audience::{Until, Waiter};
use super::call::{Call, Stage};
use super::{Dial, Session, Sink, moved};
use crate::failure::{Failure, Reason};
use crate::org::Membership;
use crate::report::{CallState, ChannelState, Question, Report};
use crate::ring_news::{MissedRing, RingNews};
use crate::roster::{self, find, tag};

/// How long a command waits for a new ticket or for its vote to be counted.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub enum Request {
    Up,
    /// A request that would have started a peer. A running one takes it over, or fails in this way.
    HandOver(Box<Request>, Failure),
    Call {
        title: Option<Name>,
        ask: bool,
        new: bool,
    },
    Join(Option<Ticket>),
    Channel {
        channel: Channel,
        opening: Opening,
    },
    Dial(Dial),
    /// Ends every `talk`.
    Mute,
    /// For the peer to check, keep and pass on. It gets no reply.
    Notices(Vec<Notice>),
    Events,
    Via(Vec<std::net::SocketAddr>),
    Network,
    /// Never reaches the session: the screens answer it.
    Page,
    Status {
        call: Option<String>,
    },
    Order {
        call: Option<String>,
        order: Order,
    },
}

/// A request that concerns exactly one call.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Invite,
    CancelTickets,
    Expel(String),
    ListPolls,
    Vote { yes: bool, about: Option<String> },
    Talk,
    Leave,
    Regroup,
}

/// What the screens are drawn from.
pub struct Glance {
    pub name: String,
    pub device: String,
    /// The calls that the person is in or asks to be, and that there is something to say of.
    pub calls: Vec<(CallId, CallState)>,
    /// None without a card.
    pub channels: Option<Vec<ChannelState>>,
    pub ring: Option<RingNews>,
    pub missed: Vec<MissedRing>,
    /// What has lately happened and left no trace in `calls`.
    pub news: Vec<Arc<Report>>,
}

#[expect(clippy::large_enum_variant, reason = "it is only ever returned, never kept")]
enum Reply {
    Now(Report),
    Later(CallId, Until),
}

impl Request {
    /// What the client's going away comes to, if it has not had its last report.
    pub fn undoing(&self) -> Option<Self> {
        match self {
            Self::Order { order: Order::Talk, .. } => Some(Self::Mute),
            Self::Dial(Dial::Ring(_)) => Some(Self::Dial(Dial::Cancel)),
            Self::HandOver(request, _) => request.undoing(),
            _ => None,
        }
    }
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
                    sink.send(Report::View(roster::members(&view)));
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
                Reply::Now(Report::View(roster::members(&view)))
            }
            _ => Reply::Later(call, Until::Seated),
        }
    }

    pub fn glance(&mut self, cx: &mut Context) -> Glance {
        let state = |status: &CallStatus| {
            let call = self.calls.get(&status.call).filter(|call| call.is_shown())?;
            let quiet =
                matches!(status.refusal, None | Some(Refusal::NoCall | Refusal::Unreachable));
            let hidden = call.is_waiting() && quiet || self.rings.is_connecting(status.call);
            let mut state = call.state(cx, status, self.device);
            if let Some(other) = call.partner(self.device) {
                state.view.call_name = other.to_string();
            }
            (!hidden).then_some((status.call, state))
        };
        Glance {
            name: self.name.to_string(),
            device: self.device.to_string(),
            calls: cx.peer.status(cx.now).iter().filter_map(state).collect(),
            channels: self.channels(cx),
            ring: cx.peer.current_ring().map(RingNews::new),
            missed: self.rings.missed(cx.now),
            news: self.audience.news(),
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

    fn obey(
        &mut self,
        cx: &mut Context,
        status: &CallStatus,
        order: Order,
        sink: &mut Sink,
    ) -> Result<Reply, Failure> {
        let (now, call) = (cx.now, status.call);
        Ok(match order {
            Order::Invite => Reply::Now(ticket(cx, call)?),
            Order::CancelTickets => {
                cx.peer.cancel_tickets(now, call)?;
                // The ticket still owed, if any, is one of those being cancelled.
                self.calls.entry(call).and_modify(|call| call.owes_ticket = false);
                Reply::Later(call, Until::Ticket(now + PATIENCE))
            }
            Order::Expel(name) => {
                let view = status.view.as_ref().ok_or(CommandError::NotSeated)?;
                let verified = cx.peer.verified(call);
                let seated = view.seats.iter().flat_map(|seat| {
                    let verified = verified.iter().find(|it| it.device == seat.device);
                    let names = [Some(&seat.name), verified.map(|it| &it.callsign)];
                    names.into_iter().flatten().map(|name| (name.as_str(), seat.device))
                });
                let absent = view.absent.iter().map(|one| (one.name.as_str(), one.device));
                let device = find("member", &name, &seated.chain(absent).collect::<Vec<_>>())?;
                let id = cx.peer.expel(now, call, device)?;
                status.polls.iter().filter(|poll| poll.id == id).try_for_each(unanswered)?;
                Reply::Later(call, Until::Counted(device, now + PATIENCE))
            }
            Order::ListPolls => {
                let polls = status
                    .polls
                    .iter()
                    .map(|poll| Question::new(call, poll, self.device))
                    .collect();
                Reply::Now(Report::Polls { polls })
            }
            Order::Vote { yes, about } => {
                let poll = pick_poll(status, about)?;
                if poll.subject == self.device {
                    return Err(Reason::NotPossible
                        .because("the vote is about this device, so it has no say"));
                }
                unanswered(poll)?;
                cx.peer.vote(now, call, poll.id, yes)?;
                Reply::Later(call, Until::Counted(poll.subject, now + PATIENCE))
            }
            Order::Talk => {
                status.view.as_ref().ok_or(CommandError::NotSeated)?;
                self.open_microphone(cx, call)?;
                let report = Arc::new(Report::Microphone { open: true, call: call.to_string() });
                sink.send(report.clone());
                self.audience.announce(report);
                Reply::Later(call, Until::Muted)
            }
            Order::Leave => {
                self.fallback = None;
                self.calls.entry(call).and_modify(|call| call.stage = Stage::Wanted);
                self.hang_up(cx, call);
                if let Some(report) = status.channel.as_ref().and_then(|on| self.stay_out(on, true))
                {
                    sink.send(report.clone());
                    self.audience.announce(report);
                }
                Reply::Later(call, Until::Ended)
            }
            Order::Regroup => {
                self.fallback = None;
                // On a channel the peer follows unasked, which may be just before its person asks.
                let followed = self.calls[&call].came_from.filter(|(_, at)| now - *at < PATIENCE);
                Reply::Now(match (cx.peer.regroup(now, call), followed) {
                    (Err(CommandError::HasQuorum), Some((from, _))) => moved(from, call),
                    (successor, _) => moved(call, successor?),
                })
            }
        })
    }

    fn status(&self, cx: &mut Context, name: Option<String>) -> Result<Report, Failure> {
        let calls = if name.is_some() { vec![self.pick(cx, name)?] } else { self.open_calls(cx) };
        Ok(Report::Status {
            name: self.name.to_string(),
            device: self.device.to_string(),
            listen: self.listen.clone(),
            card: cx.peer.card().map(Membership::of),
            sound: self.sound.iter().flat_map(|sound| sound.states()).collect(),
            channels: self.channels(cx).unwrap_or_default(),
            ring: cx.peer.current_ring().map(|ring| RingNews::new(ring).into()),
            missed: self.rings.missed(cx.now),
            calls: calls
                .iter()
                .map(|status| self.calls[&status.call].state(cx, status, self.device))
                .collect(),
        })
    }

    fn open_calls(&self, cx: &mut Context) -> Vec<CallStatus> {
        let mut calls = cx.peer.status(cx.now);
        calls.retain(|status| self.calls.get(&status.call).is_some_and(Call::is_open));
        calls
    }

    /// The call that `--call` names, or else the only one.
    fn pick(&self, cx: &mut Context, name: Option<String>) -> Result<CallStatus, Failure> {
        let mut calls = self.open_calls(cx);
        let title = |status: &CallStatus| (self.calls[&status.call].title(), status.call);
        match name {
            Some(name) => {
                let id = find("call", &name, &calls.iter().map(title).collect::<Vec<_>>())?;
                calls.retain(|status| status.call == id);
            }
            None => {
                // Channels are always there, so any other call is the one that is meant.
                let rank = |status: &CallStatus| {
                    let call = &self.calls[&status.call];
                    (call.rung, self.stays_up && call.channel.is_none(), !call.is_waiting())
                };
                calls.retain(|status| self.calls[&status.call].is_shown());
                let best = calls.iter().map(rank).max();
                calls.retain(|status| Some(rank(status)) == best);
            }
        }
        if calls.len() > 1 {
            let tags: Vec<_> = calls.iter().map(title).map(|(name, id)| tag(name, id)).collect();
            let problem = format!("this peer is in several calls: --call {}", tags.join(" or "));
            return Err(Reason::NotPossible.because(problem));
        }
        calls.pop().ok_or(Reason::NotPossible.because("this peer is in no call"))
    }
}

pub(super) fn ticket(cx: &mut Context, call: CallId) -> Result<Report, CommandError> {
    let ticket = cx.peer.invite(cx.now, call)?.to_string();
    Ok(Report::Ticket { ticket, call: call.to_string() })
}

fn unanswered(poll: &Poll) -> Result<(), Failure> {
    let problem = "this device has already voted on that, and an answer cannot be changed";
    poll.mine.map_or(Ok(()), |_| Err(Reason::NotPossible.because(problem)))
}

fn pick_poll(status: &CallStatus, about: Option<String>) -> Result<&Poll, Failure> {
    let subjects: Vec<_> = status.polls.iter().map(|p| (p.name.as_str(), p.subject)).collect();
    let subject = match (about, &subjects[..]) {
        (_, []) => return Err(Reason::NotPossible.because("no vote is open")),
        (Some(name), _) => find("subject of a vote", &name, &subjects)?,
        (None, [(_, only)]) => *only,
        (None, _) => {
            let problem = "several votes are open: add whom you mean, as `muster vote` lists them";
            return Err(Reason::NotPossible.because(problem));
        }
    };
    Ok(status.polls.iter().find(|poll| poll.subject == subject).ok_or(CommandError::NoSuchPoll)?)
}
