//! The person who raises, acknowledges and cancels alerts, and sends texts.

use muster_node::{Body, CallId, Held, NoteId, Peer, Time};

use super::Actor;
use crate::record::Sink;
use crate::record::memo::{Memo, Wording};
use crate::scenario::Errand;

const NO_ID: NoteId = NoteId([0; 8]);

impl<S: Sink> Actor<S> {
    /// Learns that a write of the notes is really synced, or has failed. Call this before telling
    /// the peer.
    pub fn handle_notes_saved(&mut self, now: Time, saved: bool) {
        self.recorder.notes_done(now, saved);
    }

    /// Runs the session's timers, and gives whether any was due. It may raise the person's alert again:
    /// in their other calls, or in the place of two that an old disk has left standing.
    pub(super) fn review(&mut self, now: Time, peer: &mut Peer) -> bool {
        if self.program.poll_timeout().is_none_or(|due| now < due) {
            return false;
        }
        let own = |peer: &Peer| {
            let alerts = peer.board().all().filter(|it| it.is_standing_alert());
            Vec::from_iter(alerts.map(|it| it.note.clone()).filter(|it| it.author == peer.device()))
        };
        let before = own(peer);
        self.program.handle_timeout(now, peer);
        for copy in own(peer).iter().filter(|it| before.iter().all(|old| old.id() != it.id())) {
            let call = self.program.session().call_of(copy.origin);
            if let Some(call) = call.filter(|_| before.iter().any(|it| it.is_twin(copy))) {
                let wording = Wording::of(&self.device, &copy.body);
                self.recorder.memo(now, copy.origin, copy.id(), Memo::Wrote(call, wording));
            }
        }
        true
    }

    pub(super) fn note_standing(&mut self, now: Time, peer: &Peer, call: CallId) {
        let standing = peer.board().notes(call.origin()).filter(|it| it.stands());
        let memo = Memo::Outlasted(standing.map(|it| it.note.id()).collect());
        self.recorder.memo(now, call.origin(), NO_ID, memo);
    }

    pub(super) fn run_errand(&mut self, now: Time, peer: &mut Peer, call: CallId, errand: Errand) {
        let (me, origin) = (self.device, call.origin());
        match errand {
            Errand::Alert => self.write(now, peer, call, Body::ALERT),
            Errand::Text { count, characters } => {
                for number in 0..count {
                    let words = format!("Text {number} of {now:?}, and ça va bien. ");
                    let text = words.chars().cycle().take(characters).collect();
                    self.write(now, peer, call, Body::Text(text));
                }
            }
            Errand::RollCall => {
                if let Ok(roll) = peer.write_note(now, call, (Body::RollCall, 0), None) {
                    self.recorder.memo(now, origin, roll.id(), Memo::Called(call));
                }
            }
            Errand::Cancel => {
                let Ok(end) = peer.withdraw_note(now, call, (Body::ALERT, 0)) else { return };
                self.recorder.memo(now, origin, end.id(), Memo::Cancelled);
                // The command also cancels the copies that the session has raised in other calls.
                for twin in peer.board().cancelled_elsewhere(me) {
                    let call = self.program.session().call_of(twin.origin);
                    let end =
                        call.and_then(|it| peer.withdraw_note(now, it, (Body::ALERT, 0)).ok());
                    let id = end.map_or(twin.id(), |it| it.id());
                    self.recorder.memo(now, twin.origin, id, Memo::Cancelled);
                }
            }
            Errand::Acknowledge => {
                let is_open = |it: &&Held| it.stands() && !it.is_answered() && it.note.author != me;
                let open = peer.board().notes(origin).filter(is_open).map(|it| it.note.id());
                for id in Vec::from_iter(open) {
                    peer.answer_note(now, id);
                    self.recorder.memo(now, origin, id, Memo::Acknowledged);
                }
            }
            Errand::Resend => {
                let is_own =
                    |it: &&Held| it.note.author == me && matches!(it.note.body, Body::Text(_));
                let last = peer.board().notes(origin).rfind(is_own).map(|it| it.note.id());
                if let Some(id) = last.filter(|id| peer.send_text_again(now, call, *id).is_ok()) {
                    self.recorder.memo(now, origin, id, Memo::Resent(call));
                }
            }
        }
    }

    fn write(&mut self, now: Time, peer: &mut Peer, call: CallId, body: Body) {
        let wording = Wording::of(&self.device, &body);
        let (id, memo) = match peer.write_note(now, call, (body, 0), None) {
            Ok(note) => (note.id(), Memo::Wrote(call, wording)),
            Err(_) => (NO_ID, Memo::Refused),
        };
        self.recorder.memo(now, call.origin(), id, memo);
    }
}
