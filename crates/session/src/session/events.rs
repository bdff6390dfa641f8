//! What the session makes of each event of a call.

use muster_node::{BranchId, CallStatus, Context, Ending, Event, Phase, Refusal};
use muster_voice::Tone;

use super::Session;
use super::call::{CallStage, ShownCall};
use crate::failure::{Failure, Reason};
use crate::names::{self};
use crate::report::{HowEnded, Report};

impl Session {
    pub(super) fn handle_event(&mut self, cx: &mut Context, id: BranchId, event: Event) {
        self.log.iter_mut().for_each(|log| log.handle_event(cx.peer, id, &event));
        self.next_review = Some(cx.now);
        if !self.takes_event(cx, id, &event) {
            return;
        }
        let entry = &self.calls[&id];
        let call = id.to_string();
        if let (Event::Phase(Phase::Leaving) | Event::Ended(Ending::Left), Some(how)) =
            (&event, entry.desertion())
        {
            self.sound.iter().for_each(|sound| sound.sound(Tone::OffAir));
            self.end(id, how, None);
        }
        match &event {
            Event::Unverified => self.mute(id),
            Event::View(view) => self.come_back(cx, id, view),
            _ => {}
        }
        let entry = self.calls.get_mut(&id).expect("it was just entered");
        match event {
            Event::Refused(
                why @ (Refusal::Apart | Refusal::Cancelled | Refusal::Unlisted | Refusal::Unproven),
            ) => entry.branch.needs_ticket = Some(why),
            Event::Phase(Phase::Live) => entry.branch.needs_ticket = None,
            _ => {}
        }
        let report = match event {
            Event::Ended(ending) => {
                // To go back onto the channel by itself would put the twin out in turn.
                let displaced = ending == Ending::Refused(Refusal::Twin);
                if let Some(channel) = entry.channel.clone().filter(|_| displaced) {
                    self.stay_out(&channel, true)
                        .into_iter()
                        .for_each(|it| self.audience.announce(it));
                }
                match ending {
                    Ending::Left => self.end(id, HowEnded::Left, None),
                    Ending::Expelled => self.end(id, HowEnded::Expelled, Some(Refusal::Barred)),
                    Ending::Refused(refusal) => self.end(id, HowEnded::Refused, Some(refusal)),
                    Ending::Moved => {}
                }
                self.calls.remove(id);
                return;
            }
            Event::Committed(_) | Event::FilledIn(_) => return,
            Event::OffThePlan => return self.handle_off_the_plan(cx, id),
            Event::Held(held) => return self.handle_held(id, held),
            Event::Urgent(speaker, first) => return self.handle_urgent(cx, id, speaker, first),
            Event::Moved { successor } => return self.move_on(cx, successor),
            _ if entry.stage == CallStage::Over => return,
            Event::View(view) => {
                let was_spare = entry.stage == CallStage::Spare;
                entry.install(view.clone());
                // Whoever goes on to another call has seen why the last by ticket ended.
                let carded = cx.peer.card().map_or(&[][..], |card| card.channels());
                self.put_out.retain(|name, _| {
                    name != entry.title() && carded.iter().any(|it| it.name().as_str() == name)
                });
                self.is_disowned &= view.charter.channel.is_none() || view.seats.len() == 1;
                if was_spare && entry.is_shown() && entry.muted {
                    self.audience.announce(Report::Microphone { open: false, call });
                }
                if !self.audience.is_read() && self.audience.news(cx.now).is_empty() {
                    return;
                }
                Report::View(names::members(&view))
            }
            // The founder of a call asks nobody.
            Event::Phase(Phase::Joining) if entry.stage == CallStage::Wanted || entry.muted => {
                return;
            }
            Event::Phase(phase) => Report::Phase { phase: phase.into(), call },
            Event::Refused(
                refusal @ (Refusal::Unreachable
                | Refusal::NoCall
                | Refusal::CutOff
                | Refusal::Stalled),
            ) => Report::Refused { why: entry.explain(refusal), call },
            // The ticket has failed. The saved call stays saved.
            Event::Refused(
                refusal @ (Refusal::Barred
                | Refusal::Revoked
                | Refusal::Denied
                | Refusal::Unanswered
                | Refusal::Cancelled
                | Refusal::Unlisted),
            ) if entry.branch.stands_in && cx.peer.trying(id).is_none() => {
                entry.branch.stands_in = false;
                self.end(id, HowEnded::Refused, Some(refusal));
                self.calls.change(id, |it| it.stage = CallStage::Spare);
                return;
            }
            // The others end the attempt, and are reported as its failure.
            Event::Refused(_) if matches!(entry.stage, CallStage::Joining(_)) => return,
            Event::Refused(refusal) => Report::Refused { why: refusal.into(), call },
            Event::Poll(poll) => {
                match self.questions.follow(cx, id, entry.view.as_deref(), &poll) {
                    Some(report) => Report::Poll(report),
                    None => return,
                }
            }
            Event::RegroupOffered { successor } => {
                Report::RegroupOffered { successor: successor.to_string(), call }
            }
            Event::Unverified => Report::Unverified { call },
            Event::Twin => Report::Twin { call },
            Event::Doubted(doubted) => Report::Doubted(self.questions.follow_doubt(id, &doubted)),
            Event::LetIn { guest, name, by } => {
                let by = entry.view.as_ref().map_or(names::tag("", by), |it| names::label(it, &by));
                Report::LetIn {
                    name: names::tag(name.as_ref().map_or("", |it| it.as_str()), guest),
                    device: guest.to_string(),
                    by,
                    call,
                }
            }
            Event::TurnedAway(name) => Report::TurnedAway { name: name.to_string(), call },
            Event::Writable(writable) => Report::Writable { writable, call },
            Event::Forked { view, signers } => {
                let signers = signers.iter().map(|it| names::tag(&it.name, it.device)).collect();
                Report::Forked { view: view.0, signers, call }
            }
        };
        if entry.stage != CallStage::Spare {
            if matches!(report, Report::Forked { .. }) {
                self.mute(id);
                self.refuse_messages(id);
            }
            if is_question(&report) {
                self.sound.iter().for_each(|sound| sound.sound(Tone::Question));
            }
            self.audience.tell(id, report);
        }
    }

    /// Takes the person to another branch of their call.
    pub(super) fn move_on(&mut self, cx: &mut Context, successor: BranchId) {
        let call_id = successor.call_id();
        let was_seated = self.calls.of(call_id).is_some_and(|call| call.view.is_some());
        let Some((old, call)) = self.calls.move_to(successor).zip(self.calls.of_mut(call_id))
        else {
            return;
        };
        if !call.is_open() {
            let _ = cx.peer.leave(cx.now, successor);
        }
        call.branch.follows_seat = call.channel.is_some() && was_seated;
        // To the person, finding a channel's call is no move.
        if call.is_shown() && !call.is_waiting() {
            self.audience.announce(moved(old.id, successor));
        }
        self.sound.iter().for_each(|sound| sound.talk().follow(old.id, successor));
        self.audience.answer_regroups(old.id, successor);
        if old.held {
            self.handle_held(successor, false);
        }
    }

    /// Whether an event of branch `id` is the person's. A call that the peer has entered without the
    /// session becomes theirs.
    fn takes_event(&mut self, cx: &mut Context, id: BranchId, event: &Event) -> bool {
        let is_entered = |it: &CallStatus| it.branch_id == id && it.phase != Phase::Leaving;
        if matches!(event, Event::Phase(_))
            && self
                .calls
                .of(id.call_id())
                .is_some_and(|call| !call.is_open() || call.branch.id != id)
            && cx.peer.status(cx.now).iter().any(is_entered)
        {
            self.calls.insert(ShownCall::new(id, CallStage::Wanted));
        }
        let own = self.calls.of(id.call_id()).filter(|call| call.branch.id == id || call.is_open());
        match (own.map(|call| call.branch.id), event) {
            (Some(own), _) if own == id => return true,
            (None, _) if !self.calls.has_left(&id) => {
                self.calls.insert(ShownCall::new(id, CallStage::Wanted));
                return true;
            }
            (_, Event::Ended(_)) => self.calls.remove(id),
            // It was hung up, and has been closed since.
            (own, Event::Moved { successor }) if own != Some(*successor) => {
                let _ = cx.peer.leave(cx.now, *successor);
                self.calls.leave(*successor);
            }
            _ => {}
        }
        false
    }

    pub(super) fn end(&mut self, id: BranchId, how: HowEnded, refusal: Option<Refusal>) {
        self.conclude_messages(id, |_| true);
        let Some(call) = self.calls.get_mut(&id).filter(|call| call.stage != CallStage::Over)
        else {
            return;
        };
        self.is_disowned |= refusal == Some(Refusal::Revoked);
        let (failure, channel) =
            (refusal.or(call.put_out).map(Failure::from), call.channel.clone());
        if std::mem::replace(&mut call.stage, CallStage::Over) != CallStage::Spare {
            self.audience.end(id, call.title(), how, failure.as_ref());
            self.put_out.extend(failure.clone().map(|why| (call.title().to_owned(), why)));
            self.failure = failure.filter(|_| !self.stays_up);
        }
        channel.iter().filter(|_| how == HowEnded::Left).for_each(|it| self.ask_at_once(it));
    }
}

/// Whether it asks the person to do something.
fn is_question(report: &Report) -> bool {
    match report {
        Report::RegroupOffered { .. } => true,
        Report::Refused { why, .. } => why.reason == Reason::CutOff,
        // Each answer is reported too, and those must not sound again.
        Report::Poll(poll) => {
            poll.mine.is_none() && poll.carried.is_none() && poll.yes + poll.no <= 1
        }
        _ => false,
    }
}

pub(super) fn moved(branch_id: BranchId, successor: BranchId) -> Report {
    Report::Moved { successor: successor.to_string(), call: branch_id.to_string() }
}
