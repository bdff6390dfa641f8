//! What a person can ask for: to raise, answer or end a note, and to hear something again.

use std::sync::Arc;

use muster_node::{Body, BranchId, Context, Held, Note, NoteError, Position};
use serde::{Deserialize, Serialize};

use super::alert::NOWHERE;
use super::news::Change;
use crate::failure::{Failure, Reason};
use crate::session::positions::Sharing;
use crate::session::{Session, Subscriber};

/// A request about alerts, texts, roll calls, replay or positions. An id or a number that is left
/// out means all that fit, or for a text or a transmission the latest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum NoteRequest {
    Alert,
    AlertSaying(String),
    CancelAlert,
    Acknowledge(Option<String>),
    /// Puts away word of missed talk or of a text that some lack, or an answered alert or roll call whose sender has gone.
    Clear(Option<String>),
    /// Stops showing these devices and carriers as lost, or with none all of them.
    ClearLost(Vec<String>),
    Text(String),
    TextAgain(Option<String>),
    /// The person has seen this text, which says nothing of any other.
    Read(String),
    RollCall,
    AnswerRollCall(Option<String>),
    EndRollCall,
    Transmissions,
    Replay(Option<u32>),
    StopReplay,
    SayAgain(Option<u32>),
    /// The person will not say that transmission again.
    LetBe(u32),
    Share(Sharing),
    /// From the browser.
    Fix(Position),
}

impl NoteRequest {
    /// Whether its reply waits for the peer's disk.
    pub fn waits_for_disk(&self) -> bool {
        !matches!(self, Self::Replay(_) | Self::SayAgain(_))
    }
}

impl Session {
    pub(in crate::session) fn serve_note(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        request: NoteRequest,
        sink: Subscriber,
    ) -> Result<(), Failure> {
        let (alert, roll_call) = (Body::ALERT, Body::RollCall);
        let name = name.map(|name| self.present_id(name));
        match request {
            NoteRequest::TextAgain(_)
            | NoteRequest::Transmissions
            | NoteRequest::Replay(_)
            | NoteRequest::SayAgain(_)
                if self.is_shut(cx) =>
            {
                return Err(muster_node::Refusal::Revoked.into());
            }
            NoteRequest::Alert => self.call_for_help(cx, name, None, &sink)?,
            NoteRequest::AlertSaying(text) => self.call_for_help(cx, name, Some(&text), &sink)?,
            NoteRequest::CancelAlert => self.withdraw(cx, name, alert, &sink)?,
            NoteRequest::EndRollCall => self.withdraw(cx, name, roll_call, &sink)?,
            NoteRequest::Acknowledge(id) => {
                if !self.acknowledge_order(cx, (name.clone(), id.as_deref()), &sink) {
                    self.answer(cx, name, alert, id, &sink)?
                }
            }
            NoteRequest::AnswerRollCall(id) => self.answer(cx, name, roll_call, id, &sink)?,
            NoteRequest::RollCall => self.write(cx, name, roll_call, &sink)?,
            NoteRequest::Text(text) => self.write(cx, name, Body::Text(text), &sink)?,
            NoteRequest::TextAgain(id) => self.text_again(cx, name, id, sink)?,
            NoteRequest::Clear(id) => {
                let is_meant = id.is_some() || name.is_none();
                let any = is_meant && self.clear_orders(cx, id.as_deref(), &sink);
                self.clear(cx, name, id, &sink).or_else(|it| if any { Ok(()) } else { Err(it) })?
            }
            NoteRequest::ClearLost(meant) => self.clear_lost(cx, name, &meant)?,
            NoteRequest::Read(id) => self.read(cx, name, &id)?,
            NoteRequest::Transmissions => self.list_transmissions(cx, name, sink)?,
            NoteRequest::Replay(number) => self.replay(cx, name, number, sink)?,
            NoteRequest::StopReplay => self.stop_replay(),
            NoteRequest::SayAgain(number) => self.say_again(cx, name, number, sink)?,
            NoteRequest::LetBe(number) => self.transmissions.set_let_be(number, true),
            NoteRequest::Share(sharing) => self.share(cx, sharing, sink)?,
            NoteRequest::Fix(position) => self.take_fix(cx, position),
        }
        Ok(())
    }

    /// A call may get a new id while the person types. Its notes go on, so any id of it will do.
    pub(in crate::session) fn present_id(&self, name: String) -> String {
        let mut shown = self.calls.iter().filter(|(_, call)| call.is_shown()).map(|(id, _)| id);
        shown.find(|id| name.ends_with(&id.call_id().to_string())).map_or(name, ToString::to_string)
    }

    /// The person has seen the texts up to the `last`, in the order of the screens.
    fn read(&self, cx: &mut Context, name: Option<String>, id: &str) -> Result<(), Failure> {
        let is_text = |it: &Held| matches!(it.note.body, Body::Text(_));
        for (_, text) in self.find(cx, name, Some(id), is_text)? {
            cx.peer.answer_note(cx.now, text.id());
        }
        Ok(())
    }

    /// Somebody in danger is not asked which call they mean, nor turned away for naming one wrongly.
    fn call_for_help(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        text: Option<&str>,
        sink: &Subscriber,
    ) -> Result<(), Failure> {
        let named =
            name.map(|name| self.pick(cx, Some(name), None).map(|it| it.branch_id)).transpose();
        let chosen = self.sound.as_ref().and_then(|sound| sound.talk().selected());
        let first = named.as_ref().ok().and_then(|named| named.or(chosen));
        for (branch_id, note) in self.raise_alert(cx, first, (false, text))? {
            if branch_id == NOWHERE {
                let problem = "this peer is in no call, so nobody has its alert yet. It goes to the first that it joins";
                return Err(Reason::NotPossible.because(problem));
            }
            self.wait_for(branch_id, &note, note.id(), Change::Came, sink);
            if !cx.peer.has_consent(branch_id) {
                self.once_saved(note.id(), Some(self.delivered(cx, branch_id, note.id())), sink);
            }
        }
        named.map(drop).map_err(|it| {
            it.reason.because(format!("{}. So the alert is raised in every call", it.message))
        })
    }

    /// The call of this name, or else all that the person is in.
    pub(in crate::session) fn meant(
        &self,
        cx: &mut Context,
        name: Option<String>,
    ) -> Result<Vec<BranchId>, Failure> {
        let shown = self.calls.iter().filter(|(_, call)| call.is_shown()).map(|(id, _)| *id);
        let shown = Vec::from_iter(shown);
        if name.is_none() && !shown.is_empty() {
            Ok(shown)
        } else {
            Ok(vec![self.pick(cx, name, None)?.branch_id])
        }
    }

    /// The notes there, or of a call that has ended, that pass a `test` and have this `id` if one is given.
    fn find(
        &self,
        cx: &mut Context,
        name: Option<String>,
        id: Option<&str>,
        test: impl Fn(&Held) -> bool,
    ) -> Result<Vec<(BranchId, Arc<Note>)>, Failure> {
        let is_named = |held: &Held| id.is_none_or(|id| held.note.id().to_string() == id);
        let mut found = Vec::new();
        let mut branch_ids = self.ended_calls(cx);
        branch_ids
            .retain(|branch_id| name.as_ref().is_none_or(|name| *name == branch_id.to_string()));
        match self.meant(cx, name) {
            Ok(meant) => {
                branch_ids.retain(|it| !meant.contains(it));
                branch_ids.extend(meant)
            }
            Err(failure) if branch_ids.is_empty() => return Err(failure),
            Err(_) => {}
        }
        for branch_id in branch_ids {
            let notes =
                cx.peer.board().notes(branch_id.call_id()).filter(|it| is_named(it) && test(it));
            found.extend(notes.map(|held| (branch_id, held.note.clone())));
        }
        Ok(found)
    }

    fn write(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        body: Body,
        sink: &Subscriber,
    ) -> Result<(), Failure> {
        let branch_id = self.pick(cx, name, None)?.branch_id;
        let note = cx.peer.write_note(cx.now, branch_id, (body, self.stamp()), None)?;
        self.wait_for(branch_id, &note, note.id(), Change::Came, sink);
        Ok(())
    }

    fn withdraw(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        like: Body,
        sink: &Subscriber,
    ) -> Result<(), Failure> {
        let is_own = |it: &Held| stands(it, &like) && it.note.author == self.device;
        let mut own = self.find(cx, name, None, is_own)?;
        own.sort_by_key(|(branch_id, _)| *branch_id);
        own.dedup_by_key(|(branch_id, _)| *branch_id);
        if own.is_empty() {
            return Err(Reason::NotPossible.because(format!("this device has no {}", word(&like))));
        }
        let mut turns = muster_node::Turns::default();
        while turns.take(cx.now, "a cancel")
            && let Some((branch_id, note)) = own.pop().or_else(|| {
                let twin = cx.peer.board().cancelled_elsewhere(self.device).pop()?;
                let last = cx.peer.board().title(twin.call_id).map(|it| it.0);
                Some((self.shown_call(twin.call_id).or(last)?, twin))
            })
        {
            let end = self.withdraw_in(cx, branch_id, &like)?;
            if matches!(like, Body::Alert(_)) {
                self.warn_of_cancel(cx, branch_id, sink);
            }
            self.wait_for(branch_id, &note, end.id(), Change::Over, sink);
            if self.stranded_cancel(cx, end.call_id).is_some() {
                self.once_saved(end.id(), self.left_unsent(cx, branch_id), sink);
            }
        }
        Ok(())
    }

    fn answer(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        like: Body,
        id: Option<String>,
        sink: &Subscriber,
    ) -> Result<(), Failure> {
        let is_open =
            |it: &Held| stands(it, &like) && it.note.author != self.device && !it.is_answered();
        let open = self.find(cx, name, id.as_deref(), is_open)?;
        if open.is_empty() {
            let or_order = if like == Body::RollCall { "" } else { " or order" };
            let problem = format!("no {}{or_order} waits for an answer", word(&like));
            return Err(Reason::NotPossible.because(problem));
        }
        for (branch_id, note) in open {
            cx.peer.answer_note(cx.now, note.id());
            let name = self.name.clone();
            self.wait_for(branch_id, &note, note.id(), Change::Answered(self.device, &name), sink);
        }
        Ok(())
    }

    fn clear(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        id: Option<String>,
        sink: &Subscriber,
    ) -> Result<(), Failure> {
        let may = |it: &Held| match it.note.body {
            Body::Missed { .. } => it.note.author != self.device && !it.is_cleared(),
            Body::End => id.is_some() && it.note.author == self.device,
            _ => it.stands() && it.is_answered() && !it.is_cleared() && self.has_gone(&it.note),
        };
        let is_lacked = |it: &Held| {
            matches!(it.note.body, Body::Text(_))
                && !it.is_cleared()
                && it.note.author == self.device
                && (it.absent().next().is_some() || it.got().is_empty())
        };
        // One card stands for all such texts.
        let notes = match id.is_some()
            && !self.find(cx, name.clone(), id.as_deref(), is_lacked)?.is_empty()
        {
            true => self.find(cx, name, None, is_lacked)?,
            false => self.find(cx, name, id.as_deref(), may)?,
        };
        for (_, note) in &notes {
            cx.peer.clear_note(cx.now, note.id());
            self.once_saved(note.id(), None, sink);
        }
        let problem =
            "only an alert that is acknowledged, and whose sender has gone, can be cleared";
        if notes.is_empty() { Err(Reason::NotPossible.because(problem)) } else { Ok(()) }
    }

    fn text_again(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        id: Option<String>,
        sink: Subscriber,
    ) -> Result<(), Failure> {
        let is_ours =
            |it: &Held| matches!(it.note.body, Body::Text(_)) && it.note.author == self.device;
        let name = if id.is_some() {
            name
        } else {
            Some(self.pick(cx, name, None)?.branch_id.to_string())
        };
        let (branch_id, note) =
            self.find(cx, name, id.as_deref(), is_ours)?.pop().ok_or(NoteError::NoSuchNote)?;
        cx.peer.send_text_again(cx.now, branch_id, note.id())?;
        self.wait_for(branch_id, &note, note.id(), Change::Came, &sink);
        Ok(())
    }

    /// Whether its author has no seat, and so cannot end it.
    pub(in crate::session) fn has_gone(&self, note: &Note) -> bool {
        let people = self.shown_call(note.call_id).and(self.notes.people.get(&note.call_id));
        let view = people.and_then(|people| people.view());
        note.author != self.device && view.is_none_or(|view| view.seat(&note.author).is_none())
    }
}

impl From<NoteError> for Failure {
    fn from(error: NoteError) -> Self {
        match error {
            NoteError::TooOften | NoteError::TooBusy => Reason::TooOften.because(error),
            _ => Reason::NotPossible.because(error),
        }
    }
}

fn stands(held: &Held, like: &Body) -> bool {
    held.stands() && std::mem::discriminant(&held.note.body) == std::mem::discriminant(like)
}

fn word(like: &Body) -> &'static str {
    if *like == Body::RollCall { "roll call" } else { "alert" }
}
