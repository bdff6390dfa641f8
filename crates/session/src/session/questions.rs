//! The votes that the person is asked about. Each has a number, by which an answer names it.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{
    BranchId, CallStatus, Context, DeviceId, Doubted, Motion, Poll, PollId, Time, View,
};

use super::doubts::Doubts;
use crate::names::{label, tag};
use crate::org::Vetting;
use crate::report::{DoubtReport, PollReport};

/// Longer than a vote outlasts a newcomer who has stopped knocking.
const LAPSE: Duration = Duration::from_secs(15);

/// The open votes of all calls. No number is given twice in one run.
#[derive(Default)]
pub struct Questions {
    open: BTreeMap<(BranchId, PollId), Question>,
    pub doubts: Doubts,
    last_number: u32,
}

struct Question {
    number: u32,
    about: (Motion, DeviceId),
    /// How its subject was last cited. Once an expulsion is carried, that card no longer counts.
    cited: Option<String>,
    /// Whether the person has answered it in this run. The device answers some by itself.
    is_answered: bool,
    /// When another try of the same newcomer took its place.
    replaced_at: Option<Time>,
}

impl Questions {
    /// Takes news of a vote, and gives what the person is to be told.
    pub fn follow(
        &mut self,
        cx: &Context,
        branch_id: BranchId,
        view: Option<&View>,
        poll: &Poll,
    ) -> Option<PollReport> {
        self.number(cx.now, branch_id, poll);
        let mut report = self.report(cx, branch_id, view, poll);
        let cited = report.as_ref().map(|it| it.subject.clone());
        let asked = std::mem::replace(&mut self.open.get_mut(&(branch_id, poll.id))?.cited, cited);
        if poll.outcome.is_some() {
            self.open.remove(&(branch_id, poll.id));
        }
        if (poll.motion, poll.outcome) == (Motion::Expel, Some(true)) {
            report.as_mut()?.subject = asked.unwrap_or_else(|| tag(&poll.name, poll.subject));
        }
        report
    }

    /// A try that outlasts its replacement was the live one, and was only heard of first. It is
    /// asked anew.
    pub fn review(&mut self, now: Time, statuses: &[CallStatus]) {
        self.open.retain(|(branch_id, _), _| {
            statuses.iter().any(|status| status.branch_id == *branch_id)
        });
        self.doubts.review(statuses, &mut self.last_number);
        for status in statuses {
            status.polls.iter().for_each(|poll| self.number(now, status.branch_id, poll));
        }
        for question in self.open.values_mut() {
            if question.replaced_at.take_if(|at| now >= *at + LAPSE).is_some() {
                self.last_number += 1;
                question.number = self.last_number;
            }
        }
    }

    pub fn follow_doubt(&mut self, branch_id: BranchId, doubted: &Doubted) -> DoubtReport {
        self.doubts.enter(branch_id, doubted, &mut self.last_number)
    }

    pub fn note_answer(&mut self, branch_id: BranchId, id: PollId) {
        self.open.entry((branch_id, id)).and_modify(|question| question.is_answered = true);
    }

    /// Notes a vote that the person has asked for, and so has said yes to. Gives its number.
    pub fn note_motion(&mut self, branch_id: BranchId, id: PollId, subject: DeviceId) -> u32 {
        self.enter(branch_id, id, (Motion::Expel, subject));
        self.note_answer(branch_id, id);
        self.open[&(branch_id, id)].number
    }

    /// The vote that is shown under `number`, if one still is.
    pub fn find(&self, number: u32) -> Option<(BranchId, PollId)> {
        let mut shown = self.open.iter().filter(|(_, it)| it.replaced_at.is_none());
        shown.find(|(_, it)| it.number == number).map(|(key, _)| *key)
    }

    /// Those of one call that are shown, oldest first.
    pub fn list(&self, cx: &Context, status: &CallStatus) -> Vec<PollReport> {
        let report = |poll| self.report(cx, status.branch_id, status.view.as_deref(), poll);
        let mut reports: Vec<_> = status.polls.iter().filter_map(report).collect();
        reports.sort_by_key(|report| report.number);
        reports
    }

    fn number(&mut self, now: Time, branch_id: BranchId, poll: &Poll) {
        let about = (poll.motion, poll.subject);
        let is_new = !self.open.contains_key(&(branch_id, poll.id));
        if is_new && poll.motion == Motion::Admit && poll.outcome.is_none() {
            let tries =
                self.open.iter_mut().filter(|(key, it)| (key.0, it.about) == (branch_id, about));
            tries.for_each(|(_, earlier)| earlier.replaced_at = Some(now));
        }
        self.enter(branch_id, poll.id, about);
    }

    fn enter(&mut self, branch_id: BranchId, id: PollId, about: (Motion, DeviceId)) {
        self.open.entry((branch_id, id)).or_insert_with(|| {
            self.last_number += 1;
            let number = self.last_number;
            Question { number, about, cited: None, is_answered: false, replaced_at: None }
        });
    }

    fn report(
        &self,
        cx: &Context,
        branch_id: BranchId,
        view: Option<&View>,
        poll: &Poll,
    ) -> Option<PollReport> {
        let question =
            self.open.get(&(branch_id, poll.id)).filter(|it| it.replaced_at.is_none())?;
        let device = poll.subject.to_string();
        let subject = match view.filter(|view| view.seat(&poll.subject).is_some()) {
            Some(view) => {
                Vetting::new(cx.peer, branch_id).cite(&label(view, &poll.subject), &device)
            }
            None => tag(&poll.name, poll.subject),
        };
        Some(PollReport {
            number: question.number,
            motion: poll.motion.into(),
            name: poll.name.to_string(),
            device,
            subject,
            yes: poll.yes,
            no: poll.no,
            needed: poll.needed,
            away: poll.away.iter().map(|(device, name)| tag(name, device)).collect(),
            mine: poll.mine,
            unasked: poll.mine.is_some()
                && !question.is_answered
                && cx.peer.answers_unasked(branch_id, poll),
            revoked: cx
                .peer
                .revoked_listeners(branch_id)
                .iter()
                .any(|it| it.device == poll.subject),
            about_me: poll.subject == cx.peer.device(),
            carried: poll.outcome,
            call: branch_id.to_string(),
        })
    }
}
