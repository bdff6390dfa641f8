//! The regular look at every call: what is overdue, and whether anything is left to stay for.

use std::time::Duration;

use muster_node::{CallStatus, Context, Refusal};

use super::call::{CallStage, HANG_UP, ShownCall};
use super::orders::ticket;
use super::{Audio, SECOND, Session};
use crate::org::Disowned;
use crate::report::{HowEnded, Report};

/// How often deadlines are looked at while there are any.
const BRISK: Duration = Duration::from_millis(50);

impl Session {
    /// Acts on every deadline, and ends the session if nothing is left to stay for.
    pub(super) fn review(&mut self, cx: &mut Context) {
        self.follow_move(cx);
        self.report_other_versions(cx);
        self.review_channels(cx);
        self.review_ring(cx);
        self.review_regroups(cx);
        // The peer may still be hanging up in another branch of a call that the person is in.
        let mut statuses = cx.peer.status(cx.now);
        statuses.retain(|status| self.calls.get(&status.branch_id).is_some());
        for status in &statuses {
            self.review_call(cx, status);
            self.review_presses(cx, status.branch_id);
        }
        self.review_fallback(cx, &statuses);
        self.review_stopgap(cx);
        self.update_sound(&statuses);
        self.review_desk(cx);
        self.review_talk(cx);
        let dues = [
            self.review_notes(cx, &statuses),
            self.review_orders(cx, &statuses),
            self.review_plan(cx),
            self.review_hearing(cx, &statuses),
            self.review_board(cx, &statuses),
        ];
        self.questions.review(cx.now, &statuses);
        if self.next_second <= cx.now {
            self.next_second = cx.now + SECOND;
            self.report_hearing();
            self.calls.sweep(cx.peer, cx.now);
            self.log.iter_mut().for_each(|log| log.recover_notes(cx.now, cx.peer));
            if let Some(state) = self.log.as_mut().and_then(|log| log.review(cx.now)) {
                self.audience.announce(Report::Log { trouble: state.err() });
            }
        }
        let done = self
            .calls
            .values()
            .all(|call| matches!(call.stage, CallStage::Spare | CallStage::Over));
        let done = done && !self.stays(cx);
        let saves = self.review_replies(cx);
        let answers = [self.release_texts(cx), self.release_orders(cx)];
        // A saved call that the person has not asked for stays saved.
        let stops = done.then(|| self.stop_once_saved(cx));
        if stops == Some(None) {
            return;
        }
        self.audience.release(cx.now);
        let pending = |call: &ShownCall| {
            call.branch.owes_ticket && call.is_shown()
                || matches!(call.stage, CallStage::Joining(_)) && call.channel.is_none()
                || matches!(call.stage, CallStage::Leaving(_))
        };
        let brisk = self.calls.values().any(pending)
            || self.audience.is_waiting()
            || cx.peer.current_ring().is_some();
        let next = if brisk || self.fallback.is_some() { cx.now + BRISK } else { self.next_second };
        self.next_review = dues
            .into_iter()
            .chain(answers)
            .chain([saves, stops.flatten()])
            .flatten()
            .chain([next, self.next_second])
            .min();
    }

    fn review_call(&mut self, cx: &mut Context, status: &CallStatus) {
        let (id, is_silenced) = (status.branch_id, self.is_silenced(cx, status.branch_id));
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.channel.clone_from(&status.channel);
        // No event tells of a view that the disk has refused.
        if let Some(view) = status.view.as_ref().filter(|_| !status.saved && call.is_open()) {
            call.install(view.clone());
        }
        if let Some((log, view)) =
            self.log.as_mut().zip(call.view.as_ref()).filter(|_| call.is_open())
        {
            log.vet(cx.peer, id, view);
        }
        if let Some(sound) = &self.sound {
            cx.peer.set_listening(id, sound.has_speaker() && !call.is_unasked && !is_silenced);
        } else if self.audio == Audio::None {
            cx.peer.set_listening(id, false);
        }
        call.rung |= cx.peer.is_rung(id);
        if let Some(view) = call.view.as_ref().filter(|_| call.cancelling) {
            call.branch.is_cancel_asked =
                call.branch.is_cancel_asked || cx.peer.cancel_tickets(cx.now, id).is_ok();
            if call.branch.is_cancel_asked
                && cx.peer.cancelled_in(id).is_some_and(|it| it <= view.number)
            {
                (call.cancelling, call.branch.owes_ticket) = (false, true);
            }
        }
        call.branch.owes_ticket &=
            !self.must_ask || cx.peer.asks(id) || self.audience.awaits_ticket(id);
        if call.branch.owes_ticket
            && !call.cancelling
            && call.is_shown()
            && let Ok(report) = ticket(cx, id)
        {
            call.branch.owes_ticket = false;
            self.audience.tell(id, report);
        }
        let revoked = cx.peer.revoked_listeners(id);
        let revoked = revoked.iter().filter(|_| call.is_shown());
        for notice in revoked.clone().filter(|it| !call.branch.overheard_by.contains(&it.device)) {
            self.audience.tell(
                id,
                Report::Overheard { by: Disowned::listening(notice), call: id.to_string() },
            );
        }
        call.branch.overheard_by = revoked.map(|notice| notice.device).collect();
        let apart = call.is_shown() && cx.peer.is_apart(cx.now, id);
        if std::mem::replace(&mut call.branch.is_apart, apart) != apart {
            self.audience.tell(id, Report::Apart { apart, call: id.to_string() });
        }
        let barred = crate::org::Vetting::barred(cx.peer, status);
        if call.is_shown() && call.branch.shut_out != barred {
            call.branch.shut_out.clone_from(&barred);
            self.audience.tell(id, Report::ShutOut { barred, call: id.to_string() });
        }
        if let Some(refusal) = call.lost_patience(cx.now, status) {
            self.hang_up(cx, id);
            self.end(id, HowEnded::Refused, Some(refusal));
        } else if matches!(call.stage, CallStage::Leaving(since) if cx.now - since >= HANG_UP) {
            self.log.iter_mut().for_each(|log| log.end(id));
            self.end(id, HowEnded::LeftUnrecorded, None);
        }
    }

    fn review_fallback(&mut self, cx: &mut Context, statuses: &[CallStatus]) {
        let open = |status: &&CallStatus| {
            self.calls.get(&status.branch_id).is_some_and(ShownCall::is_shown)
        };
        let saved: Vec<_> = statuses.iter().filter(open).collect();
        let answered = |status: &&CallStatus| {
            status.view.is_some()
                || status.in_touch.len() > 1
                || status.regroup_offer.is_some()
                || {
                    !matches!(
                        status.refusal,
                        None | Some(Refusal::Unreachable | Refusal::NoCall | Refusal::Stalled)
                    )
                }
        };
        if saved.iter().any(answered) {
            self.fallback = None;
        }
        let due = self.fallback.take_if(|(due, ..)| *due <= cx.now || saved.is_empty());
        let Some((_, title, ask)) = due else { return };
        for status in saved {
            self.audience.announce(Report::NoAnswer { call: status.branch_id.to_string() });
        }
        self.restage(CallStage::Wanted, CallStage::Spare);
        self.stopgap = Some(self.start_call(cx, title, ask));
    }

    /// Gives up a call that was started for want of an answer, if it is still empty when one comes.
    fn review_stopgap(&mut self, cx: &mut Context) {
        let has_company = |call: &ShownCall| call.view.iter().any(|view| view.seats.len() > 1);
        let is_empty =
            |id: &_| self.calls.get(id).is_some_and(|it| it.is_open() && !has_company(it));
        self.stopgap = self.stopgap.filter(is_empty);
        let is_back =
            |it: &&ShownCall| it.stage == CallStage::Wanted && !it.rung && has_company(it);
        let back = self.calls.values().find(is_back);
        if let Some((stopgap, back)) = self.stopgap.zip(back.map(|it| it.branch.id)) {
            self.hang_up(cx, stopgap);
            self.choose(cx, back);
        }
    }

    fn report_hearing(&mut self) {
        for call in self.calls.values_mut().filter(|call| call.is_shown()) {
            let Some(view) = call.view.clone() else { continue };
            call.speakers.turn(&view);
            if !self.audience.is_read() {
                continue;
            }
            let speakers = call.speakers.speakers();
            self.audience.announce(Report::Hearing { speakers, call: call.branch.id.to_string() });
        }
    }
}
