//! Alerts, texts and roll calls, as the person meets them: orders, news, and the alarm.

mod alert;
mod news;
mod orders;
mod parting;
pub(super) mod people;
mod replies;
mod retelling;
mod roll;
mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use muster_node::{Body, BranchId, CallId, CallStatus, Context, Held, Note, NoteNews, Time};
use muster_voice::Tone;

pub use self::orders::NoteRequest;
use self::people::People;
use self::replies::TextWaiter;
use super::Session;

/// How often an alert sounds; and how often while an urgent voice is heard, which it would mask.
const ALARM_EVERY: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(10)];
/// Nobody at a recorder or a gateway stops it, and a siren keys the radio. So after this long it
/// sounds only this often.
const UNATTENDED: Duration = Duration::from_secs(30);
/// How often a roll call sounds.
const REMIND_EVERY: Duration = Duration::from_secs(15);
/// An urgent press and its alert come together, and share one siren.
const ONE_SIREN: Duration = Duration::from_secs(1);

/// What the session keeps beside the peer's board.
#[derive(Default)]
pub struct Notes {
    pub(super) people: BTreeMap<CallId, People>,
    /// What came before there was anybody to tell.
    early: Vec<(CallId, NoteNews)>,
    waiters: Vec<TextWaiter>,
    /// When this life began, if it has taken up any saved call.
    pub(super) resumed_at: Option<Time>,
    /// The alerts of urgent presses that may yet be heard, and until when.
    presses: Vec<(Time, std::sync::Arc<Note>)>,
    /// Those that were told of sooner, because of their cancels.
    told_presses: Vec<(Time, std::sync::Arc<Note>)>,
    /// The hang-ups that wait for notes to leave, and when each was asked for.
    partings: BTreeMap<CallId, Time>,
    /// Whether the person has raised an alert in this run, or been in a call where theirs stood.
    is_alert_current: bool,
    /// Since when no person could get this device's alert.
    stranded_since: Option<Time>,
    /// When the siren last sounded, and when the last alert came.
    sounded_at: Option<Time>,
    raised_at: Time,
    reminded_at: Time,
}

impl Session {
    /// Keeps track of who is in touch, sounds what waits for an answer, and lets go of commands.
    /// Gives when it is next due.
    pub(super) fn review_notes(
        &mut self,
        cx: &mut Context,
        statuses: &[CallStatus],
    ) -> Option<Time> {
        for status in statuses
            .iter()
            .filter(|it| self.calls.get(&it.branch_id).is_some_and(|it| it.is_shown()))
        {
            self.notes.people.entry(status.branch_id.call_id()).or_default().follow(
                cx,
                status,
                self.host.date().as_second(),
            );
            self.keep_title(cx, status.branch_id);
        }
        self.notes
            .people
            .retain(|call_id, _| statuses.iter().any(|it| it.branch_id.call_id() == *call_id));
        for (call_id, news) in std::mem::take(&mut self.notes.early) {
            self.handle_note(cx, call_id, news);
        }
        self.retell_alerts(cx);
        self.review_alert(cx);
        self.review_rolls(cx);
        let dues = [
            self.review_partings(cx),
            self.tell_unheard_presses(cx),
            self.sound_alarms(cx),
            self.review_transmissions(cx, statuses),
            self.review_positions(cx, statuses),
        ];
        dues.into_iter().flatten().min()
    }

    /// Sounds the siren, unless it has only just sounded.
    pub(super) fn sound_siren(&mut self, now: Time) {
        if self.notes.sounded_at.is_none_or(|at| now - at >= ONE_SIREN) {
            self.notes.sounded_at = Some(now);
            self.sound.iter().for_each(|sound| sound.play_tone(Tone::Urgent));
        }
    }

    fn sound_alarms(&mut self, cx: &Context) -> Option<Time> {
        let sound = self.sound.clone()?;
        let board = cx.peer.board();
        // An alert outlives its call, where there is a person to stop the siren.
        let sounds = |it: &&Held| match self.shown_call(it.note.call_id) {
            Some(id) => self.calls[&id].is_played(),
            None => {
                it.is_standing_alert()
                    && !sound.is_unattended()
                    && board.title(it.note.call_id).is_some()
            }
        };
        let open = board
            .all_standing()
            .filter(|it| !it.is_answered() && it.note.author != self.device)
            .filter(sounds);
        let (alerts, rolls): (Vec<_>, Vec<_>) =
            open.partition(|it| matches!(it.note.body, Body::Alert(_)));
        let remind_at = |notes: &Notes| notes.reminded_at + REMIND_EVERY;
        if !rolls.is_empty() && cx.now >= remind_at(&self.notes) {
            self.notes.reminded_at = cx.now;
            sound.sound(Tone::Question);
        }
        if alerts.is_empty() {
            return (!rolls.is_empty()).then(|| remind_at(&self.notes));
        }
        if self.notes.sounded_at.is_none() {
            // It was saved before a restart.
            self.notes.raised_at = cx.now;
        }
        let is_ignored = sound.is_unattended() && cx.now - self.notes.raised_at > UNATTENDED;
        let gap = ALARM_EVERY[usize::from(self.transmissions.hears_urgent(cx.now))];
        let gap = if is_ignored { UNATTENDED } else { gap };
        if self.notes.sounded_at.is_none_or(|at| cx.now >= at + gap) {
            self.sound_siren(cx.now);
        }
        self.notes.sounded_at.map(|at| (at + gap).min(cx.now + ALARM_EVERY[0]))
    }

    /// A rung call keeps the name of the other person after they have gone.
    fn keep_title(&self, cx: &mut Context, id: BranchId) {
        let call = &self.calls[&id];
        let kept =
            || cx.peer.board().title(id.call_id()).filter(|_| call.rung).map(|it| it.1.clone());
        let title = call.partner(self.device).map(ToString::to_string).or_else(kept);
        let title = title.unwrap_or_else(|| call.saved_title(cx, id));
        cx.peer.board_mut().set_title(id, title);
    }

    /// The call of this origin that the person is in, or asks to be.
    pub(super) fn shown_call(&self, call_id: CallId) -> Option<BranchId> {
        self.call_of(call_id).filter(|id| self.calls[id].is_shown())
    }

    /// The branch of this call that the person is in, or was last.
    pub fn call_of(&self, call_id: CallId) -> Option<BranchId> {
        Some(self.calls.of(call_id)?.branch.id)
    }
}

pub(super) fn time_of(note: &Note) -> Timestamp {
    Timestamp::from_second(note.stamp).unwrap_or_default()
}
