//! Carrying out an order, in the one call that it means.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{
    BranchId, CallStatus, CommandError, Context, DeviceId, Phase, Poll, Refusal, Time,
};

use super::audience::{Until, Waiter};
use super::call::CallStage;
use super::events::moved;
use super::serving::ControlReply;
use super::talking::TALK_LIMIT;
use super::{CallRequest, Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::names::{find, tag};
use crate::report::{MotionReport, Report, SoundPart};

/// How long a command waits for a new ticket or for its vote to be counted.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// How long the disk has to show that it could save a new call.
const TRIAL: Duration = Duration::from_secs(8);

impl Session {
    pub(super) fn obey(
        &mut self,
        cx: &mut Context,
        status: &CallStatus,
        order: CallRequest,
        sink: &mut Subscriber,
    ) -> Result<ControlReply, Failure> {
        let (now, branch_id) = (cx.now, status.branch_id);
        Ok(match order {
            CallRequest::Invite => {
                let report = match ticket(cx, branch_id) {
                    // The tickets are being changed.
                    Err(CommandError::NotSeated) if status.phase == Phase::Live => None,
                    made => Some(made?),
                };
                self.calls.change(branch_id, |call| {
                    call.branch.invites = true;
                    call.branch.owes_ticket |= report.is_none();
                });
                report.map_or(
                    ControlReply::Later(branch_id, Until::Ticket(now + PATIENCE)),
                    ControlReply::Now,
                )
            }
            CallRequest::CancelTickets => {
                cx.peer.cancel_tickets(now, branch_id)?;
                self.calls.change(branch_id, |it| {
                    (it.branch.invites, it.branch.is_cancel_asked, it.cancelling) =
                        (true, true, true)
                });
                ControlReply::Later(branch_id, Until::Ticket(now + PATIENCE))
            }
            CallRequest::Expel(name) => {
                let device = pick_member(cx, status, &name)?;
                let id = cx.peer.expel(now, branch_id, device)?;
                status.polls.iter().filter(|poll| poll.id == id).try_for_each(unanswered)?;
                let number = self.questions.note_motion(branch_id, id, device);
                ControlReply::Later(branch_id, Until::Counted((device, number), now + PATIENCE))
            }
            CallRequest::LetIn(name) => {
                let device = pick_member(cx, status, &name)?;
                cx.peer.let_in(now, branch_id, device)?;
                ControlReply::Later(branch_id, Until::LetIn(device, now + PATIENCE))
            }
            CallRequest::Vote { yes, question: Some(number), .. }
                if let Some((_, device)) = self.questions.doubts.find(number) =>
            {
                if yes {
                    return self.obey(cx, status, CallRequest::LetIn(device.to_string()), sink);
                }
                self.questions.doubts.dismiss(branch_id, device);
                ControlReply::Now(self.polls(cx, std::slice::from_ref(status)))
            }
            CallRequest::ListPolls => {
                ControlReply::Now(self.polls(cx, std::slice::from_ref(status)))
            }
            CallRequest::Vote { yes, about, to, .. } => {
                let poll = pick_poll(status, about, to)?;
                if poll.subject == self.device {
                    return Err(Reason::NotPossible
                        .because("the vote is about this device, so it has no say"));
                }
                unanswered(poll)?;
                for asked in status.polls.iter().filter(|it| it.mine.is_none() && is_same(it, poll))
                {
                    cx.peer.vote(now, branch_id, asked.id, yes)?;
                    self.questions.note_answer(branch_id, asked.id);
                }
                ControlReply::Later(branch_id, Until::Counted((poll.subject, 0), now + PATIENCE))
            }
            CallRequest::Talk | CallRequest::TalkOn | CallRequest::Urgent => {
                if status.view.is_none() && status.regroup_offer.is_none() {
                    return Err(CommandError::NotSeated.into());
                }
                self.open_microphone(cx, branch_id)?;
                let limit = matches!(order, CallRequest::Talk).then(|| now + TALK_LIMIT);
                let open = Arc::new(Report::Microphone { open: true, call: branch_id.to_string() });
                sink.send(open.clone());
                self.audience.announce(open);
                let faults = self.sound.iter().flat_map(|sound| sound.faults());
                for fault in faults.filter(|fault| fault.part == SoundPart::Microphone) {
                    sink.send(Report::Sound(fault));
                }
                if matches!(order, CallRequest::Urgent) {
                    self.press_urgent(cx, branch_id);
                }
                if self.calls[&branch_id].branch.held {
                    sink.send(Report::Held { held: true, call: branch_id.to_string() });
                }
                ControlReply::Later(branch_id, Until::Muted(limit))
            }
            CallRequest::Leave => {
                self.fallback = None;
                self.calls.change(branch_id, |call| call.stage = CallStage::Wanted);
                self.hang_up(cx, branch_id);
                if let Some(report) = self.left_unsent(cx, branch_id) {
                    sink.send(report);
                }
                let carded = cx.peer.card().map_or(&[][..], |card| card.channels());
                let channel = status.channel.as_ref().filter(|it| carded.contains(it));
                if let Some(report) = channel.and_then(|on| self.stay_out(on, false)) {
                    sink.send(report.clone());
                    self.audience.announce(report);
                }
                ControlReply::Later(branch_id, Until::Ended)
            }
            CallRequest::Regroup => {
                self.fallback = None;
                cx.peer.try_disk(branch_id)?;
                regroup(cx, branch_id, now + TRIAL)?
            }
        })
    }

    /// Gives each `regroup` again that waits for the disk's trial.
    pub(super) fn review_regroups(&mut self, cx: &mut Context) {
        for (due, Waiter { call, mut sink, .. }) in self.audience.take_untried() {
            let Some(id) = self.call_of(call) else { continue };
            match regroup(cx, id, due) {
                Ok(ControlReply::Later(_, until)) => {
                    self.audience.wait(Waiter { call, until, sink })
                }
                Ok(_) => _ = sink.send(moved(id, id)),
                Err(error) => _ = sink.send(Report::Error(error.into())),
            }
        }
    }

    pub(super) fn polls(&mut self, cx: &mut Context, calls: &[CallStatus]) -> Report {
        let polls = calls.iter().flat_map(|status| self.questions.list(cx, status));
        Report::Polls { polls: polls.collect() }
    }

    /// The call that `--call` names, or else the only one in which `order` makes sense. For an
    /// answer that names its question, it has only that one.
    pub(super) fn pick(
        &self,
        cx: &mut Context,
        name: Option<String>,
        order: Option<&CallRequest>,
    ) -> Result<CallStatus, Failure> {
        let mut calls = self.open_calls(cx);
        if let Some(CallRequest::Vote { question: Some(number), .. }) = order {
            let shown = self.questions.find(*number);
            calls.retain_mut(|CallStatus { branch_id, polls, .. }| {
                polls.retain(|poll| Some((*branch_id, poll.id)) == shown);
                !polls.is_empty()
                    || self.questions.doubts.find(*number).is_some_and(|it| it.0 == *branch_id)
            });
            if calls.is_empty() {
                return Err(Reason::NotPossible.because(format!("question {number} is not open")));
            }
        }
        let title = |it: &CallStatus| {
            (it.branch_id, self.calls[&it.branch_id].saved_title(cx, it.branch_id))
        };
        let titles = BTreeMap::from_iter(calls.iter().map(title));
        let title = |status: &CallStatus| (titles[&status.branch_id].as_str(), status.branch_id);
        match name {
            Some(name) => {
                let id = find("call", &name, &calls.iter().map(title).collect::<Vec<_>>())?;
                calls.retain(|status| status.branch_id == id);
            }
            None => {
                // Channels are always there, so any other call is the one that is meant.
                let rank = |status: &CallStatus| {
                    let call = &self.calls[&status.branch_id];
                    // A rung call that was saved counts only once the peer has had company in it.
                    // It then goes on counting, or a channel would get what was meant for one.
                    let is_dead = call.rung && !call.was_connected;
                    (
                        !is_dead,
                        call.rung,
                        self.stays_up && call.channel.is_none(),
                        !call.is_waiting(),
                    )
                };
                let fits = |status: &CallStatus| order.is_some_and(|it| is_awaited(status, it));
                calls.retain(|status| self.calls[&status.branch_id].is_shown());
                let best = calls.iter().map(rank).max();
                match calls.iter().any(fits) {
                    true => calls.retain(fits),
                    false => calls.retain(|status| Some(rank(status)) == best),
                }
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

pub(super) fn ticket(cx: &mut Context, branch_id: BranchId) -> Result<Report, CommandError> {
    let ticket = cx.peer.invite(cx.now, branch_id)?;
    Ok(Report::Ticket { ticket: ticket.to_string(), call: ticket.branch_id().to_string() })
}

/// Whether the call has asked the person for such an order.
fn is_awaited(status: &CallStatus, order: &CallRequest) -> bool {
    match order {
        CallRequest::Vote { about: None, to, .. } => {
            polls_to(status, *to).any(|it| it.mine.is_none())
        }
        CallRequest::Vote { about, to, .. } => pick_subject(status, about.clone(), *to).is_ok(),
        CallRequest::Regroup => {
            status.regroup_offer.is_some()
                || matches!(status.phase, Phase::CutOff | Phase::Returning)
                || matches!(status.refusal, Some(Refusal::CutOff | Refusal::Stalled))
        }
        _ => false,
    }
}

/// Whom `expel` or `let-in` means. Somebody whom only a relative listed is meant if the word fits nobody in this call.
fn pick_member(cx: &Context, status: &CallStatus, word: &str) -> Result<DeviceId, Failure> {
    let view = status.view.as_ref().ok_or(CommandError::NotSeated)?;
    let seated = view.seats.iter().map(|seat| (&seat.name, seat.device));
    let listed = seated.chain(view.absent.iter().map(|gone| (&gone.name, gone.device)));
    let mut named = Vec::from_iter(listed.flat_map(|(name, device)| {
        let names = [Some(name), cx.peer.callsign(status.branch_id, &device)];
        names.into_iter().flatten().map(move |name| (name.as_str(), device))
    }));
    let mut unlisted = cx.peer.unlisted(cx.now, status.branch_id);
    unlisted.extend(status.doubted.iter().map(|it| (it.device, it.name.clone())));
    if named.chunks(1).all(|one| find("member", word, one).is_err()) {
        named.extend(unlisted.iter().map(|(device, name)| (name.as_str(), *device)));
    }
    find("member", word, &named)
}

fn unanswered(poll: &Poll) -> Result<(), Failure> {
    let problem = "this device has already voted on that, and an answer cannot be changed";
    poll.mine.map_or(Ok(()), |_| Err(Reason::NotPossible.because(problem)))
}

fn pick_poll(
    status: &CallStatus,
    about: Option<String>,
    to: Option<MotionReport>,
) -> Result<&Poll, Failure> {
    let subject = pick_subject(status, about, to)?;
    let polls = || polls_to(status, to).filter(|poll| poll.subject == subject);
    let poll = polls().min_by_key(|poll| poll.mine.is_some()).ok_or(CommandError::NoSuchPoll)?;
    if polls().any(|other| other.motion != poll.motion) {
        let problem = "two votes are open about that device: add --to admit or --to expel";
        return Err(Reason::NotPossible.because(problem));
    }
    Ok(poll)
}

fn polls_to(status: &CallStatus, to: Option<MotionReport>) -> impl Iterator<Item = &Poll> {
    status.polls.iter().filter(move |poll| to.is_none_or(|to| to == poll.motion.into()))
}

fn pick_subject(
    status: &CallStatus,
    about: Option<String>,
    to: Option<MotionReport>,
) -> Result<DeviceId, Failure> {
    let mut subjects: Vec<_> = polls_to(status, to).map(|p| (p.name.as_str(), p.subject)).collect();
    subjects.sort_by_key(|(_, subject)| *subject);
    Ok(match (about, &subjects[..]) {
        (_, []) => {
            let kind = to.map(|to| format!(" to {}", to.verb())).unwrap_or_default();
            return Err(Reason::NotPossible.because(format!("no vote{kind} is open")));
        }
        (Some(name), _) => find("subject of a vote", &name, &subjects)?,
        (None, [(_, only), rest @ ..]) if rest.iter().all(|(_, other)| other == only) => *only,
        (None, _) => {
            let problem = "several votes are open: add whom you mean, as `muster vote` lists them";
            return Err(Reason::NotPossible.because(problem));
        }
    })
}

/// A command that gives no number names a device, and so answers each try that it has open.
fn is_same(one: &Poll, other: &Poll) -> bool {
    (one.motion, one.subject, &one.name) == (other.motion, other.subject, &other.name)
}

/// Regroups, or waits until the disk's trial is `due`.
fn regroup(cx: &mut Context, branch_id: BranchId, due: Time) -> Result<ControlReply, CommandError> {
    Ok(match cx.peer.regroup(cx.now, branch_id) {
        Err(CommandError::Untried) if cx.now < due => {
            ControlReply::Later(branch_id, Until::Tried(due))
        }
        // It asks for its seat back, on somebody's word.
        successor if successor? == branch_id => ControlReply::Now(moved(branch_id, branch_id)),
        _ => ControlReply::Later(branch_id, Until::Moved(cx.now + PATIENCE)),
    })
}
