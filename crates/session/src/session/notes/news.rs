//! What the session makes of each piece of news from the board.

use std::sync::Arc;
use std::time::Duration;

use muster_node::{Body, BranchId, CallId, Context, DeviceId, Name, Note, NoteNews, Time};
use muster_voice::Tone;

use super::time_of;
use crate::report::{
    AlertChange, MissedTalk, Report, RollCallChange, Somebody, StandingReport, TextReport,
};
use crate::session::Session;
use crate::session::call::ShownCall;

/// How long after its alert an urgent press may yet be heard.
const FRAMES_FOLLOW: Duration = Duration::from_secs(2);

/// What has become of a note that can stand.
#[derive(Clone, Copy)]
pub(super) enum Change<'a> {
    Came,
    Answered(DeviceId, &'a Name),
    Over,
}

impl Session {
    pub(in crate::session) fn handle_note(
        &mut self,
        cx: &mut Context,
        call_id: CallId,
        news: NoteNews,
    ) {
        let branch_id = self.call_of(call_id).or(cx
            .peer
            .board()
            .title(call_id)
            .map(|(branch_id, _)| *branch_id));
        let (Some(_), Some(branch_id)) = (self.next_review, branch_id) else {
            return self.notes.early.extend(self.next_review.is_none().then_some((call_id, news)));
        };
        // A note can come with its sender's seat, before any review.
        if matches!(news, NoteNews::Came(_))
            && let Some(status) = cx.peer.status(cx.now).iter().find(|it| it.branch_id == branch_id)
        {
            self.notes.people.entry(call_id).or_default().follow(
                cx,
                status,
                self.host.date().as_second(),
            );
        }
        let (note, change) = match &news {
            NoteNews::Came(note) | NoteNews::Recalled(note) => (note, Change::Came),
            NoteNews::Answered(note, device, name) => (note, Change::Answered(*device, name)),
            NoteNews::Over(note) => (note, Change::Over),
            NoteNews::Saved(..) => return self.next_review = Some(cx.now),
            NoteNews::Counted(id, ..) => return self.handle_count(cx, branch_id, *id),
            NoteNews::Listed(..)
            | NoteNews::Offered(..)
            | NoteNews::Sealed(..)
            | NoteNews::Handed(..) => return,
        };
        let Some(mut report) = self.report_of(branch_id, note, change) else { return };
        let shown = cx.peer.board().get(note.id()).filter(|it| it.was_shown_by(&self.device));
        let was_read = shown.is_some_and(|it| it.is_answered());
        if let Report::Text(text) = &mut report {
            text.again = matches!(news, NoteNews::Recalled(_)) || shown.is_some();
        } else if let Report::Alert(alert) = &mut report {
            alert.again = self.may_have_told(cx, note, change);
        }
        if self.is_shut(cx) && matches!(report, Report::Text(_) | Report::Position { .. }) {
            let seated_in = self.logged_call(cx, branch_id, note.author);
            return self.log.iter_mut().for_each(|log| log.handle_note(cx.peer, seated_in, &news));
        }
        self.show_on_map(cx, note, &report);
        if matches!(report, Report::Position { .. }) {
            return self.audience.announce(report);
        }
        self.next_review = Some(cx.now);
        if let (Body::Alert(_), Change::Over) = (&note.body, change) {
            // After its cancel, a press would read as a new emergency.
            self.tell_presses(cx, |_, it| (it.call_id, it.author) == (call_id, note.author));
        }
        let seated_in = self.logged_call(cx, branch_id, note.author);
        self.log.iter_mut().for_each(|log| log.handle_note(cx.peer, seated_in, &news));
        if let (Body::Alert(alert), Change::Came) = (&note.body, change)
            && alert.is_pressed
            && note.author != self.device
        {
            self.notes.told_presses.retain(|(_, it)| it.author != note.author);
            self.notes.presses.push((cx.now + FRAMES_FOLLOW, note.clone()));
        }
        if let (Body::Alert(_), Change::Over, Some(call)) =
            (&note.body, change, self.calls.get_mut(&branch_id))
        {
            call.speakers.unmark_urgent(cx.now, &note.author);
        }
        let is_heard = |call: &&ShownCall| {
            matches!(note.body, Body::Alert(_) | Body::RollCall) || !self.level_of(call).muted
        };
        if !was_read && self.calls.get(&branch_id).filter(is_heard).is_some_and(|it| it.is_played())
        {
            self.sound_note(cx.now, note, change);
        }
        self.audience.announce(report);
    }

    /// The press that has raised this `alert` is logged at once, since no frame of it may ever go out.
    pub(in crate::session) fn log_own_press(
        &mut self,
        cx: &Context,
        branch_id: BranchId,
        alert: &Note,
    ) {
        self.log_press(cx, branch_id, alert, false);
    }

    fn log_press(&mut self, cx: &Context, branch_id: BranchId, alert: &Note, is_late: bool) {
        let seated_in = self.logged_call(cx, branch_id, alert.author);
        self.log.iter_mut().for_each(|log| log.handle_press(cx.peer, seated_in, alert, is_late));
    }

    /// Tells of each urgent press of which only the alert has come. Gives when the next is due.
    pub(super) fn tell_unheard_presses(&mut self, cx: &Context) -> Option<Time> {
        self.tell_presses(cx, |due, _| due <= cx.now);
        self.notes.presses.iter().map(|(due, _)| *due).min()
    }

    fn tell_presses(&mut self, cx: &Context, is_due: impl Fn(Time, &Note) -> bool) {
        self.notes.told_presses.retain(|(until, _)| cx.now < *until);
        let due = Vec::from_iter(self.notes.presses.extract_if(.., |(at, it)| is_due(*at, it)));
        for (until, note) in due {
            let Some(branch_id) = self.call_of(note.call_id) else { continue };
            if self.calls[&branch_id]
                .speakers
                .urgent(cx.now)
                .all(|(speaker, _)| speaker != note.author)
            {
                let Somebody { name, device, subject } =
                    self.somebody(note.call_id, &note.author, Some(&note.name));
                let report = Report::Urgent {
                    name,
                    device,
                    subject,
                    late: true,
                    call: branch_id.to_string(),
                };
                self.log_press(cx, branch_id, &note, true);
                self.audience.announce(report);
                self.notes.told_presses.push((until, note));
            }
        }
    }

    /// Whether a press that is now heard has just been logged by its alert. That holds for one press.
    pub(in crate::session) fn has_logged_press(
        &mut self,
        now: Time,
        id: BranchId,
        speaker: DeviceId,
    ) -> bool {
        let is_it = |(until, it): &mut (Time, Arc<Note>)| {
            now < *until && (it.call_id, it.author) == (id.call_id(), speaker)
        };
        self.notes.told_presses.extract_if(.., is_it).count() > 0
    }

    fn sound_note(&mut self, now: Time, note: &Note, change: Change) {
        let tone = match (&note.body, change, note.author == self.device) {
            (Body::Alert(_), Change::Came, false) => {
                self.notes.raised_at = now;
                return self.sound_siren(now);
            }
            (Body::Alert(_), Change::Answered(..), true) => Tone::OnAir,
            (Body::RollCall, Change::Came, false) => {
                self.notes.reminded_at = now;
                Tone::Question
            }
            (Body::Text(_) | Body::Missed { .. }, _, false) => Tone::Text,
            _ => return,
        };
        self.sound.iter().for_each(|sound| sound.sound(tone));
    }

    pub(super) fn report_of(
        &self,
        branch_id: BranchId,
        note: &Note,
        change: Change,
    ) -> Option<Report> {
        let who = self.somebody(note.call_id, &note.author, Some(&note.name));
        let (id, time, call) = (note.id().to_string(), time_of(note), branch_id.to_string());
        let again = false;
        let (at, by) = match change {
            Change::Came => (0, None),
            Change::Answered(by, name) => (1, Some(self.somebody(note.call_id, &by, Some(name)))),
            Change::Over => (2, None),
        };
        Some(match &note.body {
            Body::Alert(alert) => {
                let (position, text) = (alert.position, alert.text.clone());
                let state =
                    [AlertChange::Raised, AlertChange::Acknowledged, AlertChange::Cancelled][at];
                Report::Alert(StandingReport {
                    who,
                    state,
                    by,
                    id,
                    time,
                    position,
                    text,
                    call,
                    again,
                })
            }
            Body::RollCall => {
                let state =
                    [RollCallChange::Called, RollCallChange::Answered, RollCallChange::Ended][at];
                Report::RollCall(StandingReport {
                    who,
                    state,
                    by,
                    id,
                    time,
                    position: None,
                    text: None,
                    call,
                    again,
                })
            }
            Body::Text(text) => {
                Report::Text(TextReport { text: text.clone(), who, id, time, call, again })
            }
            &Body::Missed { times, seconds } if note.author != self.device => {
                Report::MissedTalk { talk: MissedTalk { who, times, seconds, id, time }, call }
            }
            &Body::Position(position) => {
                Report::Position { at: crate::report::PositionReport { who, position, time }, call }
            }
            Body::Missed { .. } | Body::End => return None,
        })
    }

    pub(in crate::session) fn somebody(
        &self,
        call_id: CallId,
        device: &DeviceId,
        said: Option<&Name>,
    ) -> Somebody {
        let said = if *device == self.device { Some(&self.name) } else { said };
        let who = match self.notes.people.get(&call_id) {
            Some(people) => people.name(device, said),
            None => super::People::default().name(device, said),
        };
        match self.out_authors.get(device) {
            Some(mark) => Somebody { subject: mark.subject(&who.name), ..who },
            None => who,
        }
    }
}
