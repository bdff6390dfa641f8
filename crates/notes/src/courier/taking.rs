//! What comes, and the receipts for it.

use std::time::Duration;

use muster_base::{DeviceId, Signature, ms, wire};
use muster_consensus::{Kind, Seat, View};
use muster_net::Delivery;

use super::pace::{ORDINARY, Pace, URGENT};
use super::{Arrival, Courier, GRACE, MAX_WAITING, Scope};
use crate::board::{Doubts, Marks, tenure};
use crate::envelope::{Envelope, Gloss, Word};
use crate::note::{Content, Devices};
use crate::{Body, Held, Note, NoteId};

/// How often a member whose disk has refused a note is asked again.
const FULL_DISK: Duration = ms(5_000);
/// After this long, whoever is given a note again says that it has it, though its disk has not answered.
const SLOW_DISK: Duration = ms(500);
/// How long the others have to give an author back the text that a member waits for.
const GIVING_BACK: Duration = ms(2_000);
/// The most words that are read of one envelope, and wants that are kept of one member.
const MAX_WORDS: usize = 128;

/// One envelope, while its words are read.
struct Letter<'a> {
    view: &'a View,
    from: &'a Seat,
    /// It was spread to others. An author who has just come back knows of few who are in touch.
    is_overheard: bool,
    /// Nothing tells how long it has waited, so a position in it would pass for new.
    is_old: bool,
    /// The lane of the notes in it that want a receipt.
    lane: Option<usize>,
    replies: Vec<Word>,
}

impl Courier {
    /// Those whose key has yet to come wait for it, the newest first.
    pub(super) fn open_envelopes(&mut self, cx: &mut Scope) {
        let mut room = MAX_WAITING;
        let mut early = Vec::new();
        for arrival in std::mem::take(&mut self.inbox) {
            if self.open(cx, &arrival) == Some(false) && cx.now < arrival.at + GRACE {
                early.push(arrival);
            }
        }
        for arrival in early.into_iter().rev() {
            let Some(left) = room.checked_sub(arrival.envelope.len().max(1_000)) else { break };
            room = left;
            self.inbox.push_front(arrival);
        }
    }

    /// False if it is early.
    fn open(&mut self, cx: &mut Scope, arrival: &Arrival) -> Option<bool> {
        let envelope: Envelope = wire::decode(&arrival.envelope)?;
        let mut keys = self.keys.iter().map(|(key, _)| key);
        let Some(key) = keys.find(|key| key.view.number == envelope.header.view) else {
            return Some(!self.awaits(envelope.header.view));
        };
        let is_overheard = !envelope.header.to.contains(key.seat);
        let key = Some(key).filter(|_| !is_overheard || arrival.from.is_none())?;
        let (from, words) = key.open(self.audience(envelope.header.audience)?, &envelope)?;
        let (view, seat) = (key.view.clone(), key.seat);
        let newest = self.keys.last().and_then(|(key, _)| key.view.seat(&from.device));
        let is_current = arrival.from.is_none_or(|link| link == from.incarnation)
            && newest.is_none_or(|seat| seat.incarnation == from.incarnation);
        let is_spread = arrival.from.is_none();
        let mut letter = Letter {
            view: &view,
            from: &from,
            is_overheard,
            is_old: arrival.is_old,
            lane: None,
            replies: Vec::new(),
        };
        for word in words.into_iter().take(MAX_WORDS) {
            if !(is_current && is_believed(cx, &from.device, &word)) {
                if let Word::Give(content, ..) = word
                    && !(cx.may_hear)(&content.author)
                    && content.author == from.device
                {
                    self.refused.add(content.map(|devices| devices.unpack(&view)).id());
                }
            } else if !is_spread || matches!(word, Word::Give(..)) {
                self.read(cx, &mut letter, word);
            }
        }
        if let Some(lane) = letter.lane.filter(|_| is_spread) {
            let addressed = envelope.header.to.of(&view).count();
            let readers = if is_overheard { view.seats.len() } else { addressed };
            let flight = (envelope.header.from.into(), readers);
            let start = self.pace.note(cx.now, lane, flight, [arrival.envelope.len(); 2]);
            let turn = start + Pace::turn(lane, seat.into(), readers);
            let contact = self.contact(&from);
            contact.turn = Some(contact.turn.map_or(turn, |earlier| earlier.min(turn)));
        }
        // Whoever misses that reports again.
        let is_routine = letter.replies.iter().all(|word| {
            matches!(
                word,
                Word::Noted(..) | Word::Learnt(..) | Word::Brought(_) | Word::Seated { .. }
            )
        });
        let delivery = if is_routine { Delivery::Once } else { Delivery::Reliable };
        self.send(cx, &[&from], delivery, &letter.replies);
        Some(true)
    }

    fn read(&mut self, cx: &mut Scope, letter: &mut Letter, word: Word) {
        let (now, call_id, from) = (cx.now, cx.call_id, letter.from);
        let id = match word {
            Word::Give(..) | Word::Offers(_) | Word::Lore(_) if !(cx.is_heard)(&from.device) => {
                return;
            }
            Word::Give(content, signature, gloss) => {
                let content = content.map(|devices| devices.unpack(letter.view));
                return self.take_note(cx, letter, (content, signature), &gloss);
            }
            Word::HowLong(id, age) => {
                return letter.replies.extend(self.tell_how_long(cx, id, age));
            }
            Word::Seated { id, age, time, has_it } => {
                return self.take_how_long(cx, (letter.view, from), id, [age, time], has_it);
            }
            Word::Lore(facts) => return letter.replies.push(self.take_lore(cx, from, &facts)),
            Word::Learnt(some, all) => return self.take_learnt(cx, from, &some, all),
            Word::Brings(receipts) => {
                return letter.replies.push(self.take_errands(cx, letter.view, receipts));
            }
            Word::Brought(receipts) => return self.take_brought(cx, from, &receipts),
            Word::Tally(id, tally) => return self.take_tally(cx, letter.view, id, &tally),
            Word::Has { id, .. }
            | Word::Stands(id, _)
            | Word::Noted(id, _)
            | Word::Shown(id, _)
            | Word::Over(id)
            | Word::Wants(id)
            | Word::Gone(id)
            | Word::Declines(id)
            | Word::Offers(id) => id,
        };
        let held = cx.board.get(id).filter(|held| held.note.call_id == call_id);
        let author = held.map(|held| held.note.author);
        let (is_ours, stands) = (author == Some(self.me.0), held.is_some_and(Held::stands));
        match word {
            Word::Has { saved, answered, shows, .. } if held.is_some() => {
                let contact = self.contact(from);
                contact.wants.remove(&id);
                let is_held = stands && saved || author == Some(from.device);
                let is_new_holder = is_held && contact.holds.insert(id);
                held.into_iter().for_each(|held| contact.note_has(&held.note, shows));
                let (unsaved, asks_at) = &mut contact.unsaved;
                if !saved {
                    unsaved.insert(id);
                    *asks_at = now + FULL_DISK;
                } else if unsaved.remove(&id) {
                    *asks_at = now;
                }
                let is_news = match held.filter(|it| it.is_standing_alert()) {
                    Some(_) => is_new_holder,
                    None => held.is_some_and(|it| {
                        saved && it.note.is_for(&from.device) && it.owed().contains(&from.device)
                    }),
                };
                if is_news {
                    self.untallied.entry(id).or_insert(now);
                }
                saved.then(|| cx.board.credit(now, id, from.device));
                if answered && is_ours {
                    take_answer(cx, id, from);
                }
                cx.board.get_mut(id).into_iter().for_each(|it| it.has_left = true);
            }
            Word::Shown(_, is_read) => {
                let note =
                    |it: &mut Marks| *it.memory.shown.entry(from.device).or_default() |= is_read;
                if held.is_some() && cx.board.mark(now, id, note) {
                    cx.board.save_by(now, id);
                }
            }
            Word::Stands(_, answered) if is_ours || held.is_none() => {
                self.contact(from).shows.extend(is_ours.then_some(id));
                if answered && is_ours {
                    take_answer(cx, id, from);
                }
                letter.replies.extend(match (stands, cx.board.has_had(id)) {
                    (true, _) => Some(Word::Noted(id, answered)),
                    (false, true) => self.contact(from).over(cx, id),
                    // Our disk has lost it. Only once we have it back can our person cancel it.
                    (false, false) => Some(Word::Wants(id)),
                });
            }
            Word::Noted(_, answered) if author == Some(from.device) => {
                *self.contact(from).noted.entry(id).or_default() |= answered;
            }
            Word::Over(_) if is_ours || author == Some(from.device) => cx.board.end(now, id),
            Word::Wants(_) => match held {
                Some(held) if held.is_meant_for(&from.device) || author == Some(from.device) => {
                    let contact = self.contact(from);
                    contact.holds.remove(&id);
                    contact.unsaved.0.remove(&id);
                    contact
                        .flights
                        .entry((ORDINARY, held.note.author))
                        .or_default()
                        .handle_want(now, id);
                    contact.wants.extend((contact.wants.len() < MAX_WORDS).then_some(id));
                }
                // Only its author knows that it is not on its way, unless that one can give nothing more.
                Some(Held { note, .. }) => {
                    let is_final = is_ours || !(cx.may_hear)(&note.author);
                    let is_gone = is_final && note.names(&from.device);
                    letter.replies.extend(is_gone.then_some(Word::Gone(id)))
                }
                None => {
                    let since = cx.net.health(&from.incarnation).and_then(|it| it.present_since);
                    let may_come = |it: &Held| {
                        it.is_second_hand
                            && since.is_some_and(|since| now < since.max(it.came_at) + GIVING_BACK)
                    };
                    let is_next = |it: &Held| {
                        it.note.author == self.me.0
                            && it.note.after(&from.device) == Some(id)
                            && !may_come(it)
                    };
                    letter
                        .replies
                        .extend(cx.board.notes(call_id).any(is_next).then_some(Word::Gone(id)));
                }
            },
            Word::Offers(_) if !cx.board.has_had(id) => letter.replies.push(Word::Wants(id)),
            // Our first receipt was lost, so this one goes reliably.
            Word::Offers(_) => {
                _ = self
                    .contact(from)
                    .receipts
                    .insert(id, held.is_some_and(Held::is_saved) && author == Some(from.device))
            }
            // Our person may have sent it again since.
            Word::Declines(_)
                if held.is_some_and(|it| it.marks.doubts.stays.contains_key(&from.device)) =>
            {
                self.contact(from).wants.remove(&id);
                cx.board.name_as_lacking(now, id, letter.view, &[from.device].into());
            }
            Word::Gone(_) if !cx.board.has_had(id) => self.waived.add(id),
            _ => {}
        }
    }

    fn take_note(
        &mut self,
        cx: &mut Scope,
        letter: &mut Letter,
        (content, signature): (Content, Signature),
        gloss: &Gloss,
    ) {
        let (me, author, from) = (self.me.0, content.author, letter.from);
        if !gloss.cancels.is_empty() {
            self.take_lore(cx, from, &gloss.cancels);
        }
        let rare = gloss.rare.clone().unwrap_or_default();
        let is_first_hand = author == from.device;
        let is_shut_out = author != me && !cx.trusts(&author, &content.body);
        let is_for_us = is_first_hand
            || author == me
            || content.is_for(&me)
            || content.body.is_urgent() && !is_shut_out;
        let is_welcome = content.call_id == cx.call_id
            && is_for_us
            && !(letter.is_old && matches!(content.body, Body::Position(_)))
            && match is_shut_out {
                true => cx.gives && rare.predates_bar && !self.refused.has(content.id()),
                false => author == me || (cx.is_heard)(&author),
            };
        // We strike the readers of our own text ourselves: our count must name them, and our person may
        // have sent it to them since its giver got it.
        let (is_own_text, nobody) = (author == me && content.body.length() > 0, Devices::new());
        let struck = if is_own_text { &nobody } else { &gloss.struck };
        let id = match Note::check(content, signature, |id| cx.board.has_had(id)) {
            Some(Err(id)) if !letter.is_overheard => id,
            Some(Ok(note)) if is_welcome => {
                let age = gloss.age.filter(|_| !letter.is_old);
                let (mut stays, unseen) =
                    (gloss.stays.unpack(letter.view), rare.unseen.unpack(letter.view));
                let moment = gloss.moment.unpack(letter.view);
                // A text from before its author's key is given the first instant of that.
                let written = moment.filter(|it| !it.1.after.is_zero()).map(|it| (it.0, it.1.view));
                let has_stayed = |stay| stay == cx.stay && (cx.vouches_for)(written);
                if stays.remove(&me).is_some_and(|it| !has_stayed(it)) && unseen.contains(&me) {
                    return letter.replies.push(Word::Declines(note.id()));
                }
                if let Some(earlier) =
                    note.after(&me).filter(|id| !cx.board.has_had(*id) && !self.waived.has(*id))
                {
                    return letter.replies.push(Word::Wants(earlier));
                }
                let (id, is_kept) = (note.id(), !matches!(note.body, Body::Position(_)));
                cx.board.add(cx.now, note.into(), !is_first_hand);
                if !is_kept {
                    return;
                }
                let vouched_in = tenure(letter.view, &me).filter(|_| is_shut_out);
                if let Some(held) = cx.board.get_mut(id) {
                    held.vouched_in = vouched_in;
                    held.age_at_coming = age;
                    held.inquiry.present = &stays.keys().copied().collect() - &unseen;
                    for reader in gloss.struck.iter().filter(|_| is_own_text) {
                        stays.entry(*reader).or_insert(None);
                    }
                    held.marks.doubts =
                        Doubts { is_open: author == me && !stays.is_empty(), stays };
                    let memory = &mut held.marks.memory;
                    memory.moment = moment;
                    if held.note.body.length() > 0 {
                        memory.shown.clone_from(&gloss.shown);
                        held.marks.answered = gloss.shown.get(&me) == Some(&true);
                    }
                }
                if author == me {
                    cx.board.fill_lost_rolls(cx.now);
                    cx.board.heed_lore(cx.now, cx.call_id);
                    cx.board.given_back.push(id);
                }
                cx.board.strike(cx.now, id, struck);
                cx.board.put_in_order(id, Some(letter.view));
                cx.board.end_twins(cx.now, author);
                id
            }
            _ => return,
        };
        cx.board.strike(cx.now, id, struck);
        cx.board.keep_from(cx.now, id, &rare.doubted);
        let held = cx.board.get(id);
        let is_urgent = held.is_some_and(|held| held.note.body.is_urgent());
        letter.lane = Some(if is_urgent { URGENT } else { ORDINARY });
        let contact = self.contact(from);
        contact.receipts.insert(id, false);
        held.into_iter().for_each(|held| contact.note_has(&held.note, gloss.stands));
        match held {
            // It gives the note until it has a receipt, and each of those has this answer.
            Some(held) if is_first_hand && held.stands() => {
                contact.noted.entry(id).or_insert(held.is_answered());
            }
            // Its disk may be older than its own cancelling.
            Some(held) if is_first_hand && held.note.body.can_stand() => {
                letter.replies.extend(contact.over(cx, id));
            }
            Some(_) if !is_first_hand && author != me => {
                cx.board.credit(cx.now, id, from.device);
                if let Some(held) = cx.board.get_mut(id).filter(|it| it.giver.is_none()) {
                    held.giver = Some(from.device);
                    held.add_errand(me, false);
                }
            }
            _ => {}
        }
    }

    /// A receipt waits for the disk's answer, and then for its turn.
    pub(super) fn send_receipts(&mut self, cx: &mut Scope, view: &View) {
        for seat in &view.seats {
            let is_its = |it: &&mut super::Contact| it.incarnation == seat.incarnation;
            let Some(contact) = self.contacts.get_mut(&seat.device).filter(is_its) else {
                continue;
            };
            if let Some(turn) = contact.turn.filter(|turn| cx.now < *turn) {
                self.wake_by(turn);
                continue;
            }
            let (mut words, mut passed, mut is_news) = (Vec::new(), Vec::new(), false);
            contact.receipts.retain(|&id, is_excused| {
                let held = cx.board.get(id);
                let (saved, answered) =
                    (held.is_none_or(Held::is_saved), held.is_some_and(Held::is_answered));
                let is_late = |held: &Held| held.is_refused || cx.now >= held.came_at + SLOW_DISK;
                if saved || (!*is_excused && held.is_some_and(is_late)) {
                    let answered = answered && held.is_some_and(|it| it.note.body.can_stand());
                    let shows = held.is_some_and(Held::stands);
                    words.push(Word::Has { id, saved, answered, shows });
                    passed.extend(held.filter(|it| it.note.author != seat.device).map(|_| id));
                    is_news |= std::mem::replace(is_excused, true);
                }
                let is_shown = |it: &&Held| !saved && it.is_told && it.note.body.length() > 0;
                match held.filter(is_shown).map(Held::is_answered) {
                    Some(is_read) if contact.shown.insert(id, is_read) != Some(is_read) => {
                        words.push(Word::Shown(id, is_read));
                        is_news = true;
                    }
                    Some(_) => {}
                    None => _ = contact.shown.remove(&id),
                }
                !saved
            });
            if !words.is_empty() {
                // Whoever gets no receipt gives the note again, unless it has been told to wait.
                let is_bare = (contact.turn.take().is_some() || cx.is_air_dear()) && !is_news;
                let delivery = if is_bare { Delivery::Once } else { Delivery::Reliable };
                words.extend(passed.into_iter().filter_map(|id| self.tally(cx, view, id)));
                self.send(cx, &[seat], delivery, &words);
            }
        }
    }
}

impl super::Contact {
    /// The word that a note is over, unless that would mislead it.
    fn over(&self, cx: &Scope, id: NoteId) -> Option<Word> {
        let may_tell = |held| cx.board.may_tell_over(held, &self.shows);
        cx.board.get(id).is_none_or(may_tell).then_some(Word::Over(id))
    }

    /// It has this note, and so none stands there that this ends.
    fn note_has(&mut self, note: &Note, stands: bool) {
        self.shows.retain(|id| *id != note.id() && !note.ends.contains(id));
        self.shows.extend(stands.then(|| note.id()));
    }
}

/// Whoever is only doubted can still call for help, and end that call.
fn is_believed(cx: &Scope, from: &DeviceId, word: &Word) -> bool {
    let is_its = |author: &DeviceId, body: &Body| author == from && cx.trusts(author, body);
    (cx.may_hear)(from)
        || match word {
            Word::Give(content, ..) => is_its(&content.author, &content.body),
            Word::Noted(id, _) | Word::Over(id) | Word::Tally(id, _) => {
                cx.board.get(*id).is_some_and(|it| is_its(&it.note.author, &it.note.body))
            }
            Word::Lore(_) | Word::Brought(_) => !(cx.is_out)(from),
            _ => false,
        }
}

pub(super) fn take_answer(cx: &mut Scope, id: NoteId, from: &Seat) {
    if from.kind != Kind::Recorder {
        cx.board.take_answer(cx.now, id, from.device, &from.name);
    }
}
