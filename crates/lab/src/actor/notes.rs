//! The person who raises, acknowledges and cancels alerts, and sends texts.

use muster_node::{Body, BranchId, Held, NoteId, Peer, Time};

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
            let branch_id = self.program.session().call_of(copy.call_id);
            if let Some(branch_id) = branch_id.filter(|_| before.iter().any(|it| it.is_twin(copy)))
            {
                let wording = Wording::of(&self.device, &copy.body);
                self.recorder.memo(now, copy.call_id, copy.id(), Memo::Wrote(branch_id, wording));
            }
        }
        true
    }

    pub(super) fn note_standing(&mut self, now: Time, peer: &Peer, branch_id: BranchId) {
        let standing = peer.board().notes(branch_id.call_id()).filter(|it| it.stands());
        let memo = Memo::Outlasted(standing.map(|it| it.note.id()).collect());
        self.recorder.memo(now, branch_id.call_id(), NO_ID, memo);
    }

    pub(super) fn run_errand(
        &mut self,
        now: Time,
        peer: &mut Peer,
        branch_id: BranchId,
        errand: Errand,
    ) {
        let (me, call_id) = (self.device, branch_id.call_id());
        match errand {
            Errand::Alert => self.write(now, peer, branch_id, Body::ALERT),
            Errand::Text { count, characters } => {
                for number in 0..count {
                    let words = format!("Text {number} of {now:?}, and ça va bien. ");
                    let text = words.chars().cycle().take(characters).collect();
                    self.write(now, peer, branch_id, Body::Text(text));
                }
            }
            Errand::RollCall => {
                if let Ok(roll) = peer.write_note(now, branch_id, (Body::RollCall, 0), None) {
                    self.recorder.memo(now, call_id, roll.id(), Memo::Called(branch_id));
                }
            }
            Errand::Cancel => {
                let Ok(end) = peer.withdraw_note(now, branch_id, (Body::ALERT, 0)) else { return };
                self.recorder.memo(now, call_id, end.id(), Memo::Cancelled);
                // The command also cancels the copies that the session has raised in other calls.
                for twin in peer.board().cancelled_elsewhere(me) {
                    let branch_id = self.program.session().call_of(twin.call_id);
                    let end =
                        branch_id.and_then(|it| peer.withdraw_note(now, it, (Body::ALERT, 0)).ok());
                    let id = end.map_or(twin.id(), |it| it.id());
                    self.recorder.memo(now, twin.call_id, id, Memo::Cancelled);
                }
            }
            Errand::Acknowledge => {
                let is_open = |it: &&Held| it.stands() && !it.is_answered() && it.note.author != me;
                let open = peer.board().notes(call_id).filter(is_open).map(|it| it.note.id());
                for id in Vec::from_iter(open) {
                    peer.answer_note(now, id);
                    self.recorder.memo(now, call_id, id, Memo::Acknowledged);
                }
            }
            Errand::Resend => {
                let is_own =
                    |it: &&Held| it.note.author == me && matches!(it.note.body, Body::Text(_));
                let last = peer.board().notes(call_id).rfind(is_own).map(|it| it.note.id());
                if let Some(id) =
                    last.filter(|id| peer.send_text_again(now, branch_id, *id).is_ok())
                {
                    self.recorder.memo(now, call_id, id, Memo::Resent(branch_id));
                }
            }
        }
    }

    fn write(&mut self, now: Time, peer: &mut Peer, branch_id: BranchId, body: Body) {
        let wording = Wording::of(&self.device, &body);
        let (id, memo) = match peer.write_note(now, branch_id, (body, 0), None) {
            Ok(note) => (note.id(), Memo::Wrote(branch_id, wording)),
            Err(_) => (NO_ID, Memo::Refused),
        };
        self.recorder.memo(now, branch_id.call_id(), id, memo);
    }
}
