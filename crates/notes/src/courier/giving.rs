//! What is owed to whom, and when it is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{DeviceId, Retry, Time, ms};
use muster_consensus::{Seat, View};
use muster_net::{Delivery, Health, Ping, Work};

use super::pace::{Load, ORDINARY, REPORTS, SHORT, URGENT};
use super::{Contact, Courier, GRACE, Scope};
use crate::board::Marks;
use crate::envelope::Word;
use crate::note::Devices;
use crate::{Held, News, Note, NoteId};

/// The first wait for an answer in each lane, besides two round trips; and the longest.
const FIRST_WAITS: [Duration; 3] = [ms(80), ms(500), ms(500)];
const LONGEST_WAIT: Duration = ms(5_000);
/// How often an author looks whether a member who is owed a note is back in touch.
const WATCH: Duration = ms(100);
/// How long a reader waits for an author that is back in touch to give its alert again.
const REPORT_WAIT: Duration = ms(2_500);
/// A flight holds notes up to this many bytes, and one at least.
const FLIGHT_BYTES: usize = 1_000;
/// Texts that go to each reader apart leave in rounds of about this many bytes.
const ROUND_BYTES: usize = 2_000;
/// What a note takes besides its text.
const NOTE_BYTES: usize = 170;
/// So few get a message each.
const FEW: usize = 3;

/// What was last sent in one [`Queue`], until it is answered.
#[derive(Default)]
pub(super) struct Flight {
    ids: Vec<NoteId>,
    /// Since when its receiver had then been in touch.
    present_since: Option<Time>,
    pub tries: u32,
    pub due_at: Time,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Given,
    Offered,
    Wanted,
}

impl Flight {
    pub fn bears(&self, id: NoteId) -> bool {
        self.ids.contains(&id)
    }

    /// Its receiver lacks this note.
    pub fn handle_want(&mut self, now: Time, id: NoteId) {
        if self.stage == Stage::Offered && self.bears(id) {
            (self.stage, self.due_at) = (Stage::Wanted, now);
        }
    }
}

/// A flight that may leave now.
struct Due<'a> {
    seat: &'a Seat,
    notes: &'a [Arc<Note>],
    flight: Flight,
}

/// A note that is due to many, and a view all of whose members may overhear it.
struct Spread {
    note: Arc<Note>,
    audience: Arc<View>,
}

/// The other members who may be given anything, and since when each is in touch, if it is.
pub(super) type Members<'a> = BTreeMap<DeviceId, (&'a Seat, Option<Time>)>;
/// A lane, and an author. A reader may be unable to take one author's notes, which must hold up no other's.
pub(super) type Queue = (usize, DeviceId);
/// The notes that are due in one lane, in order, by reader and author.
type Debts = BTreeMap<(DeviceId, DeviceId), Vec<Arc<Note>>>;

impl Courier {
    fn members<'a>(&self, cx: &Scope, view: &'a View) -> Members<'a> {
        self.members_who(cx, view, cx.may_hear)
    }

    /// Those who are told that their alerts have been saved and answered.
    fn authors<'a>(&self, cx: &Scope, view: &'a View) -> Members<'a> {
        self.members_who(cx, view, &|it| (cx.may_hear)(it) || !(cx.is_out)(it))
    }

    fn members_who<'a>(
        &self,
        cx: &Scope,
        view: &'a View,
        test: &dyn Fn(&DeviceId) -> bool,
    ) -> Members<'a> {
        let others = view.seats.iter().filter(|it| it.device != self.me.0 && test(&it.device));
        let present = |seat: &Seat| cx.net.health(&seat.incarnation)?.present_since;
        others.map(|seat| (seat.device, (&**seat, present(seat)))).collect()
    }

    pub(super) fn give_alerts(&mut self, cx: &mut Scope, view: &View) {
        let (members, open) = (self.members(cx, view), self.open_notes(cx));
        self.repeat_standing(cx, &members, &open);
        self.strike_shut_out(cx, view, &open);
        let mut debts = std::mem::take(&mut self.debts(cx, view, &members, &open)[URGENT]);
        debts.retain(|(_, author), _| *author == self.me.0);
        self.fly(cx, (view, &members, &open), URGENT, &debts);
        self.report(cx, &self.authors(cx, view), &open);
        self.tell_tallies(cx, view, &members);
    }

    pub(super) fn give(&mut self, cx: &mut Scope, view: &View) {
        let members = self.members(cx, view);
        self.owe_endings(cx, &members);
        let open = self.open_notes(cx);
        self.repeat_standing(cx, &members, &open);
        self.strike_shut_out(cx, view, &open);
        self.vouch(cx, view, &open);
        self.settle_vouches(cx, view, &members, &open);
        self.review_readers(cx, (view, &members, &open));
        let debts = self.debts(cx, view, &members, &open);
        for lane in [URGENT, ORDINARY] {
            self.fly(cx, (view, &members, &open), lane, &debts[lane]);
        }
        let authors = self.authors(cx, view);
        self.report(cx, &authors, &open);
        self.run_errands(cx, &authors, &open);
        self.hand_on(cx, view, &members);
        self.tell_tallies(cx, view, &members);
        if let Some((note, _)) = self.position.take().filter(|(_, at)| cx.now - *at < GRACE) {
            let to = Vec::from_iter(in_touch(&members).filter(|seat| note.is_for(&seat.device)));
            let audience = self.audience_of(view, &members, |device| note.is_for(device));
            let delivery = if audience.is_some() { Delivery::Aloud } else { Delivery::Once };
            self.send_notes(
                cx,
                [view, audience.as_deref().unwrap_or(view)],
                &to,
                delivery,
                &[note],
            );
        }
    }

    /// Our alerts and roll calls are for whoever has a seat.
    fn repeat_standing(&mut self, cx: &mut Scope, members: &Members, open: &[NoteId]) {
        let own = cx.board.pick(open).filter(|it| it.stands() && it.note.author == self.me.0);
        let new = |held: &Held| Vec::from_iter(members.keys().filter(|it| !held.is_meant_for(it)));
        for (id, new) in Vec::from_iter(own.map(|held| (held.note.id(), new(held)))) {
            // Somebody may cease to be shut out, and our person may come to trust the call.
            self.look_later(cx.now);
            if cx.repeats && !new.is_empty() {
                cx.board.mark(cx.now, id, |marks| marks.owed.extend(new));
            }
        }
    }

    /// Others may not know whom we shut out, and would pass them our alert. So it is given afresh, with that word.
    fn strike_shut_out(&mut self, cx: &mut Scope, view: &View, open: &[NoteId]) {
        let own =
            cx.board.pick(open).filter(|it| it.is_standing_alert() && it.note.author == self.me.0);
        let shut_out = |held: &Held| {
            let seated = view
                .seats
                .iter()
                .map(|seat| seat.device)
                .filter(|it| *it != self.me.0 && !(cx.may_hear)(it));
            let was_let_in = |it: &DeviceId| match held.note.names(it) {
                true => held.note.is_for(it) || held.got().contains(it),
                false => held.is_meant_for(it),
            };
            seated.filter(|it| !was_let_in(it)).partition(|it| (cx.awaits_let_in)(it))
        };
        for (id, lists) in Vec::from_iter(own.map(|held| (held.note.id(), shut_out(held)))) {
            let (doubted, struck): (Devices, Devices) = lists;
            let name = |marks: &mut Marks| {
                marks.doubted.extend(doubted);
                marks.more.struck.extend(struck);
            };
            if cx.board.mark(cx.now, id, name) {
                cx.board.save_by(cx.now, id);
                self.contacts.values_mut().for_each(|contact| _ = contact.holds.remove(&id));
            }
        }
    }

    /// For each lane, the notes that are due to the members in touch.
    fn debts(
        &mut self,
        cx: &mut Scope,
        view: &View,
        members: &Members,
        open: &[NoteId],
    ) -> [Debts; 2] {
        let mut debts: [Debts; 2] = Default::default();
        let mut wants = BTreeMap::<_, BTreeSet<_>>::new();
        for (to, contact) in &self.contacts {
            contact.wants.iter().for_each(|id| _ = wants.entry(*id).or_default().insert(*to));
        }
        let mut asked = BTreeSet::new();
        for held in cx.board.pick(open) {
            let id = held.note.id();
            let mut to = wants.remove(&id).unwrap_or_default();
            // An alert that ends another waits for a press, like any that goes beyond its readers.
            let is_free = cx.repeats || !held.note.body.can_stand();
            to.retain(|it| {
                is_free && !held.is_kept_from(view, it)
                    || held.is_meant_for(it)
                    || *it == held.note.author
            });
            if held.note.author != self.me.0 {
                to.extend(self.next_readers(cx, view, members, held));
            } else {
                to.extend(held.owed());
                // A new incarnation may have lost it.
                to.extend(held.got().iter().filter(|_| held.stands()));
            }
            to.retain(|it| self.may_go(view, held, it));
            for (seat, present) in to.iter().filter_map(|device| members.get(device)) {
                let Contact { holds, unsaved: (unsaved, asks_at), .. } = self.contact(seat);
                if holds.contains(&id) {
                } else if unsaved.contains(&id) && (cx.now < *asks_at || !asked.insert(seat.device))
                {
                    self.look_later(cx.now);
                } else if present.is_none() {
                    self.wake_by(cx.now + WATCH);
                } else {
                    let debt = debts[lane_of(&held.note)].entry((seat.device, held.note.author));
                    debt.or_default().push(held.note.clone());
                }
            }
        }
        debts
    }

    /// Whether a note that is meant for `device` may go to it now.
    fn may_go(&self, view: &View, held: &Held, device: &DeviceId) -> bool {
        let is_own_text = held.note.author == self.me.0 && held.note.body.length() > 0;
        held.may_go_to(view, device) && !(is_own_text && self.asked.contains(device))
    }

    /// Sends each member the first of its debts, if they are new or have gone unanswered.
    fn fly(
        &mut self,
        cx: &mut Scope,
        (view, members, notes): (&View, &Members, &[NoteId]),
        lane: usize,
        debts: &Debts,
    ) {
        let mut due = Vec::new();
        for ((device, author), notes) in debts {
            let (seat, notes) = (members[device].0, first_of(notes));
            if let Some(mut flight) =
                self.next_try(cx, members[device], (lane, *author), ids(notes))
            {
                // It may be the receipt that was lost, or the author's word of it.
                let may_have = (flight.tries > 0 || notes[0].author != self.me.0)
                    && self.flight(seat, (lane, *author)).stage != Stage::Wanted;
                let is_long = notes.iter().map(|it| weight(it)).sum::<usize>() > SHORT;
                if lane == ORDINARY && may_have && is_long {
                    flight.stage = Stage::Offered;
                }
                due.push(Due { seat, notes, flight });
            }
        }
        let Some(seat) = view.index(&self.me.0).filter(|_| !due.is_empty()).map(u32::from) else {
            return;
        };
        // Those who do not answer must not keep the rest waiting.
        due.sort_by_key(|it| it.flight.tries);
        let open = self.worth_a_spread(cx, view, members, notes, &due);
        let start = open.chunks(1).position(|it| due.iter().any(|due| due.begins_in(it, view)));
        let next = &open[start.unwrap_or(open.len())..];
        let alike = next.iter().take_while(|it| it.audience.number == next[0].audience.number);
        let alike = Vec::from_iter(alike.map(|it| it.note.clone()));
        let first = first_of(&alike);
        if lane == ORDINARY {
            let crosses = due.iter().any(|it| it.crosses(cx));
            let load = Load { seat, spread: first.iter().map(|it| weight(it)).sum(), crosses };
            let held = self.pace.hold(cx.now, cx.net.pressure(cx.now), load);
            let bulk_at = cx.now + cx.net.pace(cx.now, Work::Bulk);
            if let Some(free_at) = held.max(Some(bulk_at)).filter(|at| cx.now < *at) {
                return self.wake_by(free_at);
            }
        }
        let mut crowd = Vec::from_iter(due.extract_if(.., |it| it.begins_in(&open, view)));
        let (mut due, mut sent) = (due.into_iter().peekable(), Vec::new());
        let (mut bytes, mut abroad) = (0, 0);
        while let Some(it) = due.next_if(|_| lane == URGENT || bytes < ROUND_BYTES) {
            let is_bare = it.flight.tries == 0 && cx.is_air_dear();
            let delivery = if is_bare { Delivery::Once } else { Delivery::Reliable };
            let length = if it.flight.stage == Stage::Offered {
                let offers = Vec::from_iter(it.flight.ids.iter().copied().map(Word::Offers));
                self.send(cx, &[it.seat], delivery, &offers)
            } else {
                self.send_notes(cx, [view; 2], &[it.seat], delivery, it.notes)
            };
            bytes += length;
            abroad += length * usize::from(it.crosses(cx));
            sent.push(it);
        }
        // Whoever is behind catches up first, or it would need a copy of its own of each later text.
        let mut spread = 0;
        if !crowd.is_empty() && (lane == URGENT || bytes < FLIGHT_BYTES) {
            let served =
                Vec::from_iter(crowd.extract_if(.., |it| it.begins_in(&next[..first.len()], view)));
            let mut seen = BTreeSet::new();
            let seats =
                Vec::from_iter(served.iter().map(|it| it.seat).filter(|it| seen.insert(it.device)));
            spread =
                self.send_notes(cx, [view, &next[0].audience], &seats, Delivery::Spread, first);
            sent.extend(served);
        }
        if !sent.is_empty() {
            // A copy for one reader has no parity.
            self.pace.note(cx.now, lane, (seat, sent.len()), [spread + bytes, spread + abroad / 3]);
        }
        if due.peek().is_some() || !crowd.is_empty() {
            self.wake_by(self.pace.end(lane));
        }
        sent.into_iter()
            .for_each(|it| self.take_off(cx, it.seat, (lane, it.notes[0].author), it.flight));
    }

    /// In order.
    fn worth_a_spread(
        &self,
        cx: &Scope,
        view: &View,
        members: &Members,
        notes: &[NoteId],
        due: &[Due],
    ) -> Vec<Spread> {
        let mut readers = BTreeMap::<NoteId, Vec<&Due>>::new();
        for it in due {
            it.flight.ids.iter().for_each(|id| readers.entry(*id).or_default().push(it));
        }
        let spread = |held: &Held| {
            let readers = readers.get(&held.note.id()).filter(|it| it.len() > FEW)?;
            let may_read = |it: &DeviceId| held.is_meant_for(it) && self.may_go(view, held, it);
            let audience = self.audience_of(view, members, may_read)?;
            readers.iter().filter(|it| it.is_of(&audience, view)).nth(FEW)?;
            Some(Spread { note: held.note.clone(), audience })
        };
        cx.board.pick(notes).filter_map(spread).collect()
    }

    /// The last view all of whose members may read a note. With none, or while `view` seats somebody
    /// who is shut out, only links carry it.
    fn audience_of(
        &self,
        view: &View,
        members: &Members,
        may_read: impl Fn(&DeviceId) -> bool,
    ) -> Option<Arc<View>> {
        let reads = |seat: &Arc<Seat>| seat.device == self.me.0 || may_read(&seat.device);
        let mut views = self.audiences.iter().map(|it| &it.view);
        // Newcomers sit last.
        let found = views.rfind(|it| it.seats.iter().rev().all(reads));
        found.filter(|_| members.len() + 1 == view.seats.len()).cloned()
    }

    /// The flight of `ids`, if they are to be sent now.
    pub(super) fn next_try(
        &mut self,
        cx: &Scope,
        (seat, present_since): (&Seat, Option<Time>),
        queue @ (lane, _): Queue,
        ids: Vec<NoteId>,
    ) -> Option<Flight> {
        let trip = cx.net.health(&seat.incarnation).map(|link| link.round_trip).unwrap_or_default();
        let first = FIRST_WAITS[lane] + 2 * (trip + cx.net.pressure(cx.now).wait.likely);
        let answered_by = self.pace.end(lane) + trip;
        let last = self.flight(seat, queue);
        let is_new =
            last.present_since != present_since || ids.iter().any(|id| !last.ids.contains(id));
        let (tries, due_at) = (if is_new { 0 } else { last.tries + 1 }, last.due_at);
        // Others' flights put ours off only so far.
        let due_at = answered_by.clamp(due_at, due_at + LONGEST_WAIT);
        if !is_new && cx.now < due_at {
            self.wake_by(due_at);
            return None;
        }
        // A reader can be out of reach for a second or two, and never be known to be.
        let steps = if lane == URGENT { tries / 2 } else { tries };
        let due_at = cx.now + Retry::wait(first, steps).min(LONGEST_WAIT.max(first));
        Some(Flight { ids, present_since, tries, due_at, stage: Stage::Given })
    }

    pub(super) fn flight(&mut self, seat: &Seat, queue: Queue) -> &mut Flight {
        self.contact(seat).flights.entry(queue).or_default()
    }

    pub(super) fn take_off(&mut self, cx: &mut Scope, seat: &Seat, queue: Queue, flight: Flight) {
        // Two who have only ever heard each other through others may have no address for each other.
        // A message then just waits.
        let is_lost = |link: Health| link.address.is_none() && link.relay.is_none();
        if flight.tries > 0 && cx.net.health(&seat.incarnation).is_some_and(is_lost) {
            cx.net.ping(cx.now, &seat.incarnation, Ping::Seek);
        }
        self.wake_by(flight.due_at);
        *self.flight(seat, queue) = flight;
    }

    fn send_notes(
        &mut self,
        cx: &mut Scope,
        [view, audience]: [&View; 2],
        to: &[&Seat],
        delivery: Delivery,
        notes: &[Arc<Note>],
    ) -> usize {
        for note in notes.iter().filter(|_| cx.traces) {
            let is_sealed_twice = matches!(delivery, Delivery::Reliable | Delivery::Once);
            let all = view.seats.iter().map(|seat| seat.device);
            let all = all.filter(|device| audience.seat(device).is_some());
            let opens =
                |device: &DeviceId| !is_sealed_twice || to.iter().any(|it| it.device == *device);
            let news =
                News::Sealed(note.id(), view.number, view.hash(), all.filter(opens).collect());
            cx.board.tell(cx.call_id, news);
        }
        let words = Vec::from_iter(
            notes.iter().map(|it| Word::give(cx.now, view, it, cx.board, &self.me.0)),
        );
        self.send_within(cx, audience.number, to, delivery, &words)
    }

    /// Tells each author which of its notes stand here, and our person's answers, until it knows.
    fn report(&mut self, cx: &mut Scope, members: &Members, open: &[NoteId]) {
        let (mut reports, mut told) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for held in cx.board.pick(open).filter(|held| held.stands()) {
            let Some(&(seat, present)) = members.get(&held.note.author) else { continue };
            let (id, answered) = (held.note.id(), held.is_answered());
            match (self.contact(seat).noted.get(&id), present) {
                (Some(known), _) if *known >= answered => {
                    told.extend(held.marks.memory.owes_answer.then_some(id))
                }
                (_, None) => self.wake_by(cx.now + WATCH),
                // An author that has restarted gives it to all, which costs less.
                (None, Some(since)) if !answered && cx.now < since + REPORT_WAIT => {
                    self.wake_by(since + REPORT_WAIT)
                }
                _ => reports.entry(seat.device).or_default().push((id, answered)),
            }
        }
        for id in told {
            cx.board.mark(cx.now, id, |marks| marks.memory.owes_answer = false);
        }
        // All may answer many alerts at once, so each report rests for a turn of every seat.
        let mut reports = Vec::from_iter(reports);
        reports
            .sort_by_key(|(author, _)| self.flight(members[author].0, (REPORTS, *author)).due_at);
        for (author, reports) in reports {
            if cx.now < self.pace.end(REPORTS) {
                return self.wake_by(self.pace.end(REPORTS));
            }
            // An answer is news, though the report before it is not.
            let ids = reports
                .iter()
                .map(|(id, answered)| NoteId(id.0.map(|it| it ^ u8::from(*answered))));
            if let Some(flight) =
                self.next_try(cx, members[&author], (REPORTS, author), ids.collect())
            {
                let delivery = if flight.tries == 0 { Delivery::Once } else { Delivery::Reliable };
                self.take_off(cx, members[&author].0, (REPORTS, author), flight);
                self.pace.note(cx.now, REPORTS, (0, members.len()), [0; 2]);
                let words = reports.into_iter().map(|(id, answered)| Word::Stands(id, answered));
                self.send(cx, &[members[&author].0], delivery, &Vec::from_iter(words));
            }
        }
    }
}

impl Due<'_> {
    fn crosses(&self, cx: &Scope) -> bool {
        cx.net.way(cx.now, &self.seat.incarnation).abroad
    }

    /// Whether a spread to this `audience` may serve it, in `view`. One that has missed the key of an
    /// earlier view gets its next try by itself.
    fn is_of(&self, audience: &View, view: &View) -> bool {
        let was_there = || audience.seat_of((self.seat.device, self.seat.incarnation)).is_some();
        self.flight.stage == Stage::Given
            && (audience.number == view.number || self.flight.tries == 0 && was_there())
    }

    fn begins_in(&self, spreads: &[Spread], view: &View) -> bool {
        spreads
            .iter()
            .any(|it| it.note.id() == self.notes[0].id() && self.is_of(&it.audience, view))
    }
}

pub(super) fn lane_of(note: &Note) -> usize {
    if note.body.is_urgent() { URGENT } else { ORDINARY }
}

fn weight(note: &Note) -> usize {
    NOTE_BYTES
        + note.body.text().map_or(0, str::len)
        + note.withheld().count() * size_of::<DeviceId>()
}

pub(super) fn in_touch<'a>(members: &Members<'a>) -> impl Iterator<Item = &'a Seat> {
    members.values().filter(|(_, present)| present.is_some()).map(|(seat, _)| *seat)
}

fn ids(notes: &[Arc<Note>]) -> Vec<NoteId> {
    notes.iter().map(|note| note.id()).collect()
}

/// As many of `notes` as one flight holds.
fn first_of(notes: &[Arc<Note>]) -> &[Arc<Note>] {
    let mut bytes = 0;
    let fitting = notes.iter().take_while(|note| {
        bytes += weight(note);
        bytes <= FLIGHT_BYTES
    });
    &notes[..fitting.count().max(1).min(notes.len())]
}
