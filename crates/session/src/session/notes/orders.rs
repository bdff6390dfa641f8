//! What a person can ask for: to raise, answer or end a note, and to hear something again.

use std::sync::Arc;

use muster_node::{Body, CallId, Context, Held, Note, NoteError, NoteId, Position};
use serde::{Deserialize, Serialize};

use super::news::Change;
use super::{NoteWaiter, stamp};
use crate::failure::{Failure, Reason};
use crate::report::Report;
use crate::session::positions::Sharing;
use crate::session::{Session, Subscriber};

/// A request about alerts, texts, roll calls, replay or positions. An id or a number that is left
/// out means all that fit, or for a text or a transmission the latest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NoteRequest {
    Alert,
    CancelAlert,
    Acknowledge(Option<String>),
    /// Puts away word of missed talk, or an answered alert or roll call whose sender has gone.
    Clear(Option<String>),
    Text(String),
    TextAgain(Option<String>),
    /// The person has seen the texts up to this one.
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
        match request {
            NoteRequest::Alert => {
                for call in self.calls_to_alert(cx, name)? {
                    let note = self.raise_alert(cx, call, false)?;
                    self.wait_for(call, &note, note.id(), Change::Came, &sink);
                }
            }
            NoteRequest::CancelAlert => self.withdraw(cx, name, alert, &sink)?,
            NoteRequest::EndRollCall => self.withdraw(cx, name, roll_call, &sink)?,
            NoteRequest::Acknowledge(id) => self.answer(cx, name, alert, id, &sink)?,
            NoteRequest::AnswerRollCall(id) => self.answer(cx, name, roll_call, id, &sink)?,
            NoteRequest::RollCall => self.write(cx, name, roll_call, &sink)?,
            NoteRequest::Text(text) => self.write(cx, name, Body::Text(text), &sink)?,
            NoteRequest::TextAgain(id) => self.text_again(cx, name, id, sink)?,
            NoteRequest::Clear(id) => self.clear(cx, name, id)?,
            NoteRequest::Read(last) => {
                let texts =
                    self.find(cx, name, None, |it| matches!(it.note.body, Body::Text(_)))?;
                let seen = texts.iter().position(|(_, note)| note.id().to_string() == last);
                let seen = &texts[..seen.map_or(0, |at| at + 1)];
                seen.iter().for_each(|(_, note)| cx.peer.answer_note(cx.now, note.id()));
            }
            NoteRequest::Transmissions => self.list_transmissions(cx, name, sink)?,
            NoteRequest::Replay(number) => self.replay(cx, name, number, sink)?,
            NoteRequest::StopReplay => self.stop_replay(),
            NoteRequest::SayAgain(number) => self.say_again(cx, name, number, sink)?,
            NoteRequest::LetBe(number) => self.transmissions.let_be(number),
            NoteRequest::Share(sharing) => self.share(cx, sharing, sink)?,
            NoteRequest::Fix(position) => self.take_fix(cx, position),
        }
        Ok(())
    }

    /// Raises this device's alert, with its position if that is turned on.
    pub(in crate::session) fn raise_alert(
        &mut self,
        cx: &mut Context,
        call: CallId,
        is_pressed: bool,
    ) -> Result<Arc<Note>, NoteError> {
        cx.peer.write_note(
            cx.now,
            call,
            (Body::alert(self.standby.positions.own(cx.now), is_pressed), stamp()),
            None,
        )
    }

    /// Somebody in danger is not asked which call they mean: it is the button's, or else every one.
    fn calls_to_alert(
        &self,
        cx: &mut Context,
        name: Option<String>,
    ) -> Result<Vec<CallId>, Failure> {
        let is_named = name.is_some();
        let mut calls = self.meant(cx, name)?;
        let has_company = |id: &CallId| self.calls[id].view.iter().any(|view| view.seats.len() > 1);
        let chosen = self.sound.as_ref().and_then(|sound| sound.talk().selected());
        if let Some(chosen) = chosen.filter(|id| !is_named && calls.contains(id) && has_company(id))
        {
            calls = vec![chosen];
        }
        Ok(calls)
    }

    /// The call of this name, or else all that the person is in.
    pub(in crate::session) fn meant(
        &self,
        cx: &mut Context,
        name: Option<String>,
    ) -> Result<Vec<CallId>, Failure> {
        let shown = self.calls.iter().filter(|(_, call)| call.is_shown()).map(|(id, _)| *id);
        let shown = Vec::from_iter(shown);
        if name.is_none() && !shown.is_empty() {
            Ok(shown)
        } else {
            Ok(vec![self.pick(cx, name, None)?.call])
        }
    }

    /// The notes there that pass a `test`, and have this `id` if one is given.
    fn find(
        &self,
        cx: &mut Context,
        name: Option<String>,
        id: Option<&str>,
        test: impl Fn(&Held) -> bool,
    ) -> Result<Vec<(CallId, Arc<Note>)>, Failure> {
        let is_named = |held: &Held| id.is_none_or(|id| held.note.id().to_string() == id);
        let mut found = Vec::new();
        for call in self.meant(cx, name)? {
            let notes = cx.peer.board().notes(call.origin()).filter(|it| is_named(it) && test(it));
            found.extend(notes.map(|held| (call, held.note.clone())));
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
        let call = self.pick(cx, name, None)?.call;
        let note = cx.peer.write_note(cx.now, call, (body, stamp()), None)?;
        self.wait_for(call, &note, note.id(), Change::Came, sink);
        Ok(())
    }

    fn withdraw(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        like: Body,
        sink: &Subscriber,
    ) -> Result<(), Failure> {
        let mut own =
            self.find(cx, name, None, |it| stands(it, &like) && it.note.author == self.device)?;
        own.dedup_by_key(|(call, _)| *call);
        if own.is_empty() {
            return Err(Reason::NotPossible.because(format!("this device has no {}", word(&like))));
        }
        for (call, note) in own {
            let end = cx.peer.withdraw_note(cx.now, call, (like.clone(), stamp()))?;
            self.wait_for(call, &note, end.id(), Change::Over, sink);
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
            return Err(
                Reason::NotPossible.because(format!("no {} waits for an answer", word(&like)))
            );
        }
        for (call, note) in open {
            cx.peer.answer_note(cx.now, note.id());
            let name = self.name.clone();
            self.wait_for(call, &note, note.id(), Change::Answered(self.device, &name), sink);
        }
        Ok(())
    }

    fn clear(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        id: Option<String>,
    ) -> Result<(), Failure> {
        let may = |it: &Held| match it.note.body {
            Body::Missed { .. } => it.note.author != self.device && !it.is_cleared(),
            _ => it.stands() && it.is_answered() && !it.is_cleared() && self.has_gone(&it.note),
        };
        let notes = self.find(cx, name, id.as_deref(), may)?;
        notes.iter().for_each(|(_, note)| cx.peer.clear_note(cx.now, note.id()));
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
        let name =
            if id.is_some() { name } else { Some(self.pick(cx, name, None)?.call.to_string()) };
        let (call, note) =
            self.find(cx, name, id.as_deref(), is_ours)?.pop().ok_or(NoteError::NoSuchNote)?;
        cx.peer.send_text_again(cx.now, call, note.id())?;
        self.wait_for(call, &note, note.id(), Change::Came, &sink);
        Ok(())
    }

    /// Has `sink` told of a `change` of `note`, once the note of this `id` is saved.
    fn wait_for(
        &mut self,
        call: CallId,
        note: &Note,
        id: NoteId,
        change: Change,
        sink: &Subscriber,
    ) {
        let report = self.report_of(call, note, change);
        let counts = matches!(report, Some(Report::Text(_))).then_some((call, Default::default()));
        self.notes.waiters.push(NoteWaiter { id, sink: sink.clone(), report, counts });
    }

    /// Whether its author has no seat, and so cannot end it.
    pub(super) fn has_gone(&self, note: &Note) -> bool {
        let view = self.notes.people.get(&note.origin).and_then(|people| people.view());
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
