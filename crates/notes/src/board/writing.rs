//! Our own notes: whom each is for, and how many may be written.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{Buckets, CallId, DeviceId, Identity, Incarnation, Name, Time};
use muster_consensus::{MAX_MEMBERS, View};

use super::{Board, Doubts, Held, MAX_HELD};
use crate::note::{Body, Content, Devices, MAX_ENDED, MAX_READERS, MAX_TEXT, Note, NoteId};

/// What a note costs its author's allowance, besides its bytes.
const NOTE_COST: usize = 1_000;
/// The most that an author's allowance holds. It earns one short note a second.
const BURST: usize = 40_000;
/// A note costs its call one for each receipt, and at least this.
const LEAST_RECEIPTS: usize = 30;

/// Who writes, where and when.
pub struct Writer<'a> {
    /// The device's key.
    pub identity: &'a Identity,
    /// Its name.
    pub name: &'a Name,
    /// Its incarnation in the call, which no other life of it has had.
    pub incarnation: Incarnation,
    /// The call.
    pub call_id: CallId,
    /// Its newest view there.
    pub view: Option<&'a View>,
    /// The others whom that seats, and who may hear it.
    pub readers: Devices,
    /// Those of whom it does not yet know that. They are owed the note, and counted.
    pub withheld: Devices,
    /// Seconds since 1970, to be shown.
    pub stamp: i64,
}

/// Why a note is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoteError {
    /// The peer is not in that call.
    #[error("this peer is not in that call")]
    NoSuchCall,
    /// Nobody could be named as a reader.
    #[error("this peer is not on the air in that call yet")]
    NotSeated,
    /// The microphone waits for a press.
    #[error("nothing proves who is in this call: check its members, and talk if you trust them")]
    Unverified,
    /// Nothing but spaces.
    #[error("a text cannot be empty")]
    Empty,
    /// It has this many characters.
    #[error("a text can have at most {MAX_TEXT} characters, and this has {0}")]
    TooLong(usize),
    /// No place on earth.
    #[error("that is no position")]
    Nowhere,
    /// This device has used up its allowance.
    #[error("too many texts in a row: wait a few seconds, so that voice has room")]
    TooOften,
    /// The call has.
    #[error("too many texts are going round this call: wait a few seconds, so that voice has room")]
    TooBusy,
    /// As many of our texts as can be kept have yet to reach a member.
    #[error(
        "too many texts still wait for somebody in this call: wait until they are back in reach, or regroup without them"
    )]
    TooManyWait,
    /// There is nothing to end or repeat.
    #[error("this device has no such text, alert or roll call")]
    NoSuchNote,
}

/// What keeps notes from crowding out voice. Every member counts all the notes of a call, so that
/// many authors together are held to a rate too.
#[derive(Default)]
pub(super) struct Allowance {
    own: Buckets<CallId, BURST, NOTE_COST>,
    receipts: Buckets<CallId, 4_000, 150>,
}

impl Allowance {
    pub fn count(&mut self, now: Time, note: &Note) {
        let cost = note.readers().count().max(LEAST_RECEIPTS);
        self.receipts.take(now, note.call_id, cost.min(self.receipts.level(now, &note.call_id)));
    }
}

impl Board {
    /// Signs a note. An alert or a roll call takes the place of our last, and is answered afresh.
    /// An alert is never refused: in a flood, the one that stands is given again.
    pub fn write(
        &mut self,
        now: Time,
        mut writer: Writer,
        body: Body,
    ) -> Result<Arc<Note>, NoteError> {
        match &body {
            Body::Text(text) if text.trim().is_empty() => return Err(NoteError::Empty),
            Body::Text(text) if text.chars().count() > MAX_TEXT => {
                return Err(NoteError::TooLong(text.chars().count()));
            }
            _ if body.position().is_some_and(|place| !place.is_sound()) => {
                return Err(NoteError::Nowhere);
            }
            Body::Alert(_) => {
                let last = self.standing(writer.call_id, &body).last();
                let is_fresh = |it: &&Held| {
                    it.note.is_by(&writer.incarnation)
                        && (now - it.came_at).as_millis() < 1_000
                        && it.note.body.text() == body.text()
                };
                if let Some(last) = last.filter(is_fresh) {
                    let note = last.note.clone();
                    self.save_now(note.id());
                    return Ok(note);
                }
            }
            Body::Text(_) if self.is_backlogged(writer.call_id, &writer.readers) => {
                return Err(NoteError::TooManyWait);
            }
            Body::Text(_) | Body::RollCall => self.spend(now, &writer, &body)?,
            Body::End | Body::Missed { .. } | Body::Position(_) => {}
        }
        let mut ends = self.to_end(writer.call_id, &body);
        if matches!(body, Body::Alert(_)) {
            // An old disk may hold one whose cancel it has lost, and would show both.
            let over = self.all().rev().filter(|it| it.is_like(writer.call_id, self.me, &body));
            let over = Vec::from_iter(over.map(|it| it.note.id()).filter(|id| !ends.contains(id)));
            ends.extend(over);
            ends.truncate(MAX_ENDED);
        } else if body == Body::RollCall {
            // So its missing outlast our disk.
            let roll = self.next_roll(writer.call_id, &ends).into_keys();
            writer
                .withheld
                .extend(roll.filter(|it| !writer.readers.contains(it)).take(MAX_MEMBERS));
        }
        Ok(self.sign(now, writer, ends, body))
    }

    /// Ends our standing alert, or our roll call: whichever is `like` that. It tells those too who
    /// were given it and have since gone.
    pub fn withdraw(
        &mut self,
        now: Time,
        mut writer: Writer,
        like: &Body,
    ) -> Result<Arc<Note>, NoteError> {
        let ends = self.to_end(writer.call_id, like);
        let ended = ends.iter().filter_map(|id| self.get(*id));
        for device in ended.flat_map(|held| held.got().iter().chain(held.owed())) {
            if writer.readers.len() + writer.withheld.len() < MAX_READERS {
                writer.readers.insert(*device);
            }
        }
        let &last = ends.first().ok_or(NoteError::NoSuchNote)?;
        // Somebody may have only a raising that is too old for the note to name.
        let all = self.all().filter(|it| it.is_like(writer.call_id, self.me, like));
        for id in Vec::from_iter(all.map(|it| it.note.id()).chain(ends.iter().copied())) {
            self.cancel(writer.identity, writer.call_id, id, (last, writer.stamp));
        }
        let end = self.sign(now, writer, ends, Body::End);
        self.carry_cancels();
        Ok(end)
    }

    /// Lets our own text go to those of the writer's readers whom it was not for. Gives them.
    pub fn send_again(
        &mut self,
        now: Time,
        writer: Writer,
        id: NoteId,
    ) -> Result<Vec<DeviceId>, NoteError> {
        let is_ours = |it: &&Held| it.is_like(writer.call_id, self.me, &Body::Text(String::new()));
        let held = self.get(id).filter(is_ours).ok_or(NoteError::NoSuchNote)?;
        let seated = writer.readers.union(&writer.withheld);
        let away = Vec::from_iter(seated.filter(|it| !held.is_meant_for(it)).copied());
        self.spend(now, &writer, &held.note.clone().body)?;
        self.add_readers(now, id, &away);
        self.save_now(id);
        Ok(away)
    }

    fn spend(&mut self, now: Time, writer: &Writer, body: &Body) -> Result<(), NoteError> {
        let readers = &writer.readers | &writer.withheld;
        let (call_id, receipts) = (writer.call_id, readers.len().max(LEAST_RECEIPTS));
        // All may write at once, before any has heard of the others' notes. The board must hold those.
        let share = (BURST * readers.len()).div_ceil(MAX_HELD - MAX_HELD / 10);
        let cost = |body: &Body| (NOTE_COST + body.length()).max(share);
        // Nor may they pile up where they leave more slowly than the allowance grows. Those from a dead spot have
        // a limit of their own.
        let waits = |held: &&Held| {
            held.is_like(call_id, self.me, body)
                && body.length() > 0
                && held.got().is_empty()
                && !held.has_left
                && held
                    .inquiry
                    .present
                    .iter()
                    .any(|it| held.owed().contains(it) && readers.contains(it))
        };
        let waiting: usize = self.held.values().filter(waits).map(|it| cost(&it.note.body)).sum();
        if self.allowance.own.level(now, &call_id).min(BURST.saturating_sub(waiting)) < cost(body) {
            return Err(NoteError::TooOften);
        } else if self.allowance.receipts.level(now, &call_id) < receipts {
            return Err(NoteError::TooBusy);
        }
        self.allowance.own.take(now, call_id, cost(body));
        Ok(())
    }

    pub(super) fn standing(&self, call_id: CallId, like: &Body) -> impl Iterator<Item = &Held> {
        self.all_standing().filter(move |held| held.is_like(call_id, self.me, like))
    }

    /// What stands, and what that has replaced: some may have only the latter.
    pub(super) fn to_end(&self, call_id: CallId, like: &Body) -> Vec<NoteId> {
        let standing = self.standing(call_id, like).map(|held| &held.note);
        let ids =
            standing.flat_map(|note| [note.id()].into_iter().chain(note.ends.iter().copied()));
        ids.take(MAX_ENDED).collect()
    }

    fn sign(&mut self, now: Time, writer: Writer, ends: Vec<NoteId>, body: Body) -> Arc<Note> {
        self.written = self.written.wrapping_add(1);
        let salt = (*writer.incarnation.0.first_chunk().expect("it is longer"), self.written);
        self.sign_with(now, writer, salt, ends, body)
    }

    pub(super) fn sign_with(
        &mut self,
        now: Time,
        writer: Writer,
        salt: ([u8; 8], u32),
        ends: Vec<NoteId>,
        body: Body,
    ) -> Arc<Note> {
        let Writer { identity, name, call_id, view, readers, withheld, stamp, .. } = writer;
        let texts = self.held.values().rev().filter(|held| held.is_like(call_id, self.me, &body));
        let unsettled =
            Vec::from_iter(texts.filter(|it| body.length() > 0 && !it.owed().is_empty()));
        let in_sets = |readers: Devices| {
            let mut sets = BTreeMap::<_, Devices>::new();
            for reader in readers {
                let is_due = |it: &&&Held| it.owed().contains(&reader) && it.note.names(&reader);
                let after = unsettled.iter().find(is_due).map(|held| held.note.id());
                sets.entry(after).or_default().insert(reader);
            }
            Vec::from_iter(sets)
        };
        let (withheld, mut readers) = (in_sets(&withheld - &readers), in_sets(readers));
        readers.extend((!withheld.is_empty()).then(Default::default).into_iter().chain(withheld));
        let (author, name) = (self.me, name.clone());
        let content = Content { call_id, author, name, stamp, salt, readers, ends, body };
        let note = Arc::new(Note::sign(identity, content));
        let roll = self.first_roll(&note);
        self.add(now, note.clone(), false);
        if let Some(held) = self.get_mut(note.id()) {
            held.marks.more.roll = roll;
            held.age_at_coming = Some(Default::default());
            if note.body.length() > 0 {
                held.marks.doubts = Doubts::new(view, held.owed().iter());
                held.inquiry.written_in = view.map(View::branch_id);
            }
        }
        self.tell_roll(note.id());
        note
    }
}
