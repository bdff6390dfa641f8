//! Brings one call's notes to those who are owed them.
//!
//! An author gives its note to all its readers at once, and again to each until that one says that
//! it has it. Then it tells them who still lacks it. Every holder answers for every member in touch who is
//! not known to have it, and waits the longer, the further before that member it sits in a ring. The first
//! to get a receipt tells the rest. So a note that anybody has reaches everybody, along any chain, and a
//! fault costs a member a few copies and receipts.

mod errands;
mod giving;
mod lore;
mod moments;
mod newcomers;
mod pace;
mod ring;
mod shortlist;
mod taking;
mod tally;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{BranchId, CallId, DeviceId, Incarnation, Time, ms};
use muster_consensus::{Seat, Seats, Stay, StayId, View, ViewNumber};
use muster_keys::EpochSecret;
use muster_net::{Delivery, LinkEvent, MAX_POST, Net};

use self::giving::{Flight, Queue};
use self::lore::Knowledge;
use self::pace::Pace;
use self::shortlist::Shortlist;
use crate::board::{Errand, listed};
use crate::envelope::{Audience, TAG, ViewKey, Word};
use crate::note::Devices;
use crate::{Board, Body, Held, Note, NoteId};

/// How long a key outlives its view, and an envelope waits for its key.
const GRACE: Duration = ms(2_000);
/// The most bytes of envelopes that wait, and the longest of them.
const MAX_WAITING: usize = 256 * 1024;
const MAX_ENVELOPE: usize = 32 * 1024;
/// A text that has waited for more views goes to each reader apart.
const MAX_AUDIENCES: usize = 128;
/// For how long a link may go on repeating an envelope, and how often we look whether it still should.
const REPEATING: [Duration; 2] = [ms(120_000), ms(20)];

/// The notes' part of one incarnation in one call.
///
/// Its owner passes on views, keys and the links' events, and calls [`Self::work`] after each of
/// those, after any change of the board, and at [`Self::poll_timeout`].
pub struct Courier {
    me: (DeviceId, Incarnation),
    /// The newest certified view.
    newest: Option<Arc<View>>,
    /// Oldest first, each with when it is erased. Only the newest view's has no such time.
    keys: Vec<(ViewKey, Option<Time>)>,
    /// Those of the last views whose keys we have had, oldest first.
    audiences: VecDeque<Audience>,
    /// The view that gave our seat, the stay that this names, and when we first had a key in both.
    seated: Option<((ViewNumber, StayId), Time)>,
    sealed: u64,
    inbox: VecDeque<Arrival>,
    contacts: BTreeMap<DeviceId, Contact>,
    /// Those to whom links may be repeating envelopes, and when each was last sent one.
    posted: BTreeMap<(DeviceId, Incarnation), Time>,
    recalled_at: Time,
    /// The notes with receipts that the others have not been told of, and since when.
    untallied: BTreeMap<NoteId, Time>,
    /// Those whom the newest view seats, or lists as dropped.
    listed: Devices,
    /// Those of them whose debts have yet to be looked up.
    newly_listed: Devices,
    /// The notes that anybody is owed, listed or not.
    owed: Shortlist,
    /// See [`Self::open_notes`].
    open: Shortlist,
    /// Our own notes that may yet be given a moment.
    untimed: Shortlist,
    /// Our latest position and when it was written, until it is sent.
    position: Option<(Arc<Note>, Time)>,
    /// Texts that a later one need not wait for.
    waived: Lately,
    /// Notes that came while their author was shut out, from the author itself.
    refused: Lately,
    /// Those who may yet be found to be readers of our texts. No later one must overtake those.
    asked: Devices,
    pace: Pace,
    /// The board's, when we last worked.
    revision: u64,
    stirred: bool,
    wake_at: Option<Time>,
    /// Work that needs no timer, since beats wake the peer often enough.
    look_at: Option<Time>,
}

/// What a courier is lent for its work.
pub struct Scope<'a> {
    /// The time.
    pub now: Time,
    /// The call's transport.
    pub net: &'a mut dyn Net,
    /// The device's notes.
    pub board: &'a mut Board,
    /// The call, through all its moves.
    pub call_id: CallId,
    /// Whether a device may read what is said here. Nothing but a call for help is taken from one that may not.
    pub may_hear: &'a dyn Fn(&DeviceId) -> bool,
    /// Whether it is banned, so that not even that is taken.
    pub is_out: &'a dyn Fn(&DeviceId) -> bool,
    /// Whether it may not hear only until somebody lets it in.
    pub awaits_let_in: &'a dyn Fn(&DeviceId) -> bool,
    /// Whether the person would be played this device's voice. No note by or from any other is taken.
    pub is_heard: &'a dyn Fn(&DeviceId) -> bool,
    /// Whether this device has seen the hang-up of a stay.
    pub has_ended: &'a dyn Fn(Stay) -> bool,
    /// The stay that the person is in, unless they have hung up.
    pub stay: Option<StayId>,
    /// Whether they are sure to have been in it when a text was written, under the key of this view if that is known.
    pub vouches_for: &'a dyn Fn(Option<(BranchId, ViewNumber)>) -> bool,
    /// Whether a member has just shown that its person is in this branch.
    pub is_present: &'a dyn Fn(&DeviceId) -> bool,
    /// Whether this is the person's call. In a relative we only take notes, and say that we have.
    pub gives: bool,
    /// Whether this is a relative in which we give our own alerts and answers all the same.
    pub scouts: bool,
    /// Whether alerts, and our roll calls, may go to those whom they were not written for.
    pub repeats: bool,
    /// Whether to tell [`crate::News::Sealed`].
    pub traces: bool,
}

impl Scope<'_> {
    /// Whether we would take a note of this kind from its `author` now.
    fn trusts(&self, author: &DeviceId, body: &Body) -> bool {
        (self.may_hear)(author) || body.is_urgent() && !(self.is_out)(author)
    }

    /// Whether a first try, and its receipt, go as one datagram each. A reliable message has a copy
    /// and an acknowledgement besides, and every returner is owed some.
    fn is_air_dear(&self) -> bool {
        self.net.pressure(self.now).shared
    }
}

/// The last ids of some kind.
#[derive(Default)]
struct Lately(VecDeque<NoteId>);

impl Lately {
    fn add(&mut self, id: NoteId) {
        if !self.has(id) {
            self.0.push_front(id);
            self.0.truncate(1_000);
        }
    }

    fn has(&self, id: NoteId) -> bool {
        self.0.contains(&id)
    }
}

struct Arrival {
    at: Time,
    /// It may have waited through a sleep of ours.
    is_old: bool,
    /// Whose link vouches for it. Any member may have made up a spread.
    from: Option<Incarnation>,
    envelope: Vec<u8>,
}

/// What is under way with one incarnation of another member.
struct Contact {
    incarnation: Incarnation,
    /// The standing notes that it has said it has saved, and its own that it need not be given back.
    holds: BTreeSet<NoteId>,
    /// Those that it has said stand there.
    shows: BTreeSet<NoteId>,
    /// Those that others have said it holds.
    said_to_hold: BTreeSet<NoteId>,
    /// When we last heard that it has been given a text that it lacked.
    served_at: Time,
    /// Those that it has and cannot save. It says so once it can, but that word may be lost. So from
    /// this time on one of them is given again, which draws another.
    unsaved: (BTreeSet<NoteId>, Time),
    wants: BTreeSet<NoteId>,
    /// Its standing notes, and whether it knows of our answer to each.
    noted: BTreeMap<NoteId, bool>,
    /// What we owe it a receipt for, and whether we have sent one before, if only of a failed disk.
    receipts: BTreeMap<NoteId, bool>,
    /// The texts that we have said we show unsaved, and whether as read.
    shown: BTreeMap<NoteId, bool>,
    knowledge: Knowledge,
    /// Set if notes came to many, who take turns to answer.
    turn: Option<Time>,
    flights: BTreeMap<Queue, Flight>,
}

impl Courier {
    /// The courier of this incarnation of a device.
    pub fn new(me: (DeviceId, Incarnation)) -> Self {
        let (newest, keys, sealed, inbox, contacts, untallied) = Default::default();
        let (position, pace, revision, stirred, wake_at, look_at) = Default::default();
        Self {
            me,
            newest,
            keys,
            audiences: VecDeque::new(),
            seated: None,
            sealed,
            inbox,
            contacts,
            posted: BTreeMap::new(),
            recalled_at: Time::default(),
            untallied,
            listed: Devices::new(),
            newly_listed: Devices::new(),
            owed: Shortlist::default(),
            open: Shortlist::default(),
            untimed: Shortlist::default(),
            position,
            waived: Lately::default(),
            refused: Lately::default(),
            asked: Devices::new(),
            pace,
            revision,
            stirred,
            wake_at,
            look_at,
        }
    }

    /// Takes a certified view, and its secret once there is one. Nothing more is sealed under an older view.
    pub fn handle_view(&mut self, now: Time, view: &Arc<View>, secret: Option<&EpochSecret>) {
        if view.number > self.newest() {
            self.newest = Some(view.clone());
            self.keys.iter_mut().for_each(|(_, until)| _ = until.get_or_insert(now + GRACE));
            let before = std::mem::replace(&mut self.listed, listed(view).collect());
            self.newly_listed.extend(self.listed.difference(&before));
            self.newly_listed.retain(|it| self.listed.contains(it));
            self.contacts.retain(|it, _| self.listed.contains(it));
        }
        let seat = view.seat_of(self.me).and_then(|_| view.index(&self.me.0));
        if let Some((secret, seat)) = secret.zip(seat).filter(|_| self.awaits(view.number)) {
            // Whoever catches up has the keys of views that are over, and envelopes may wait for those.
            let until = (view.number < self.newest()).then_some(now + GRACE);
            let key = ViewKey { view: view.clone(), secret: secret.clone(), seat };
            self.audiences.drain(..(self.audiences.len() + 1).saturating_sub(MAX_AUDIENCES));
            self.audiences.push_back(Audience::of(now, &key));
            let Seat { since, stay, .. } = *view.seats[usize::from(seat)];
            let held = (since, stay);
            self.seated = self.seated.filter(|it| it.0 == held).or(Some((held, now)));
            self.keys.push((key, until));
            self.stirred = true;
        }
    }

    /// Takes an event of the links, or gives it back if it is no envelope. It `is_old` if it may have
    /// waited through a sleep.
    pub fn handle_link(&mut self, now: Time, event: LinkEvent, is_old: bool) -> Option<LinkEvent> {
        let (from, envelope) = match event {
            LinkEvent::Message(from, bytes) if bytes.first() == Some(&TAG) => (Some(from), bytes),
            LinkEvent::Spread(_, bytes) if bytes.first() == Some(&TAG) => (None, bytes),
            other => return Some(other),
        };
        if envelope.len() <= MAX_ENVELOPE {
            self.inbox.push_back(Arrival { at: now, is_old, from, envelope });
            self.stirred = true;
        }
        None
    }

    /// Stops the links repeating envelopes to those who have lost their seats, or `may_hear` no more.
    /// Call it before they transmit, and say if membership `has_changed` anything.
    pub fn recall(
        &mut self,
        now: Time,
        has_changed: bool,
        net: &mut dyn Net,
        may_hear: impl Fn(&DeviceId) -> bool,
    ) {
        let is_due = has_changed || now - self.recalled_at >= REPEATING[1];
        let Some(view) = self.newest.as_ref().filter(|_| is_due) else { return };
        self.recalled_at = now;
        self.posted.retain(|&(device, incarnation), at| {
            let stays = view.seat_of((device, incarnation)).is_some()
                && may_hear(&device)
                && now - *at < REPEATING[0];
            if !stays {
                net.recall(&incarnation, TAG);
            }
            stays
        });
    }

    /// Sends a position of ours once, if a chance comes soon.
    pub fn show_position(&mut self, now: Time, note: Arc<Note>) {
        (self.position, self.stirred) = (Some((note, now)), true);
    }

    /// Erases old keys, and says whether [`Self::work`] has anything to do.
    pub fn is_due(&mut self, now: Time, board: &Board, call_id: CallId) -> bool {
        self.keys.retain(|(_, until)| until.is_none_or(|until| now < until));
        let revision = board.revision(call_id);
        self.stirred &= revision > 0 || !self.inbox.is_empty() || self.position.is_some();
        let mut times = self.wake_at.into_iter().chain(self.look_at);
        self.stirred || revision != self.revision || times.any(|at| at <= now)
    }

    /// Opens what has come, and sends what is due.
    pub fn work(&mut self, mut cx: Scope) {
        let cx = &mut cx;
        (self.stirred, self.wake_at, self.look_at) = (false, None, None);
        self.open_envelopes(cx);
        self.fix_moments(cx);
        if let Some(view) = self.key().map(|key| key.view.clone()) {
            self.send_receipts(cx, &view);
            if cx.gives {
                self.give(cx, &view);
            } else {
                self.look_later(cx.now);
                cx.scouts.then(|| self.give_alerts(cx, &view));
            }
        }
        self.revision = cx.board.revision(cx.call_id);
    }

    /// When [`Self::work`] is next due.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.wake_at
    }

    /// The notes that may need any work, oldest first. Most are only history, or owed to people who have gone.
    fn open_notes(&mut self, cx: &Scope) -> Vec<NoteId> {
        let stands = |id: &NoteId| cx.board.get(*id).is_some_and(Held::stands);
        let mut wanted = BTreeSet::new();
        for contact in self.contacts.values_mut() {
            contact.said_to_hold.retain(stands);
            contact.wants.retain(|id| cx.board.get(*id).is_some());
            wanted.extend(contact.wants.iter().filter_map(|id| cx.board.place_of(*id)));
        }
        if !self.newly_listed.is_empty() {
            let new = std::mem::take(&mut self.newly_listed);
            let is_due = |at: &u64| cx.board.at(*at).is_some_and(|it| !it.owed().is_disjoint(&new));
            let owed = self.owed.review(cx.board, |it| !it.owed().is_empty());
            self.open.reopen(owed.iter().copied().filter(is_due));
        }
        let is_open = |it: &Held| {
            it.stands()
                || it.has_doubts() && it.note.author == self.me.0
                || !it.owed().is_disjoint(&self.listed)
                || it.vouched_in.is_some() && !it.marks.more.predates_bar
                || it.errands(self.me.0).any(|it| it.1 != Errand::Done)
        };
        let is_here = |it: &Held| it.note.call_id == cx.call_id && it.is_told;
        let open = self.open.review(cx.board, |it| is_here(it) && is_open(it));
        let notes = open.union(&wanted).filter_map(|place| cx.board.at(*place));
        notes.filter(|it| is_here(it)).map(|it| it.note.id()).collect()
    }

    fn newest(&self) -> ViewNumber {
        self.newest.as_ref().map(|it| it.number).unwrap_or_default()
    }

    /// The newest view's.
    fn key(&self) -> Option<&ViewKey> {
        self.keys.last().filter(|(_, until)| until.is_none()).map(|(key, _)| key)
    }

    fn audience(&self, view: ViewNumber) -> Option<&Audience> {
        self.audiences.iter().rfind(|it| it.view.number == view)
    }

    /// Whether the key of this view may yet come.
    fn awaits(&self, view: ViewNumber) -> bool {
        self.keys.last().is_none_or(|(key, _)| key.view.number < view)
    }

    fn wake_by(&mut self, at: Time) {
        self.wake_at = Some(self.wake_at.map_or(at, |other| other.min(at)));
    }

    fn look_later(&mut self, now: Time) {
        self.look_at = Some(now + ms(250));
    }

    fn contact(&mut self, seat: &Seat) -> &mut Contact {
        let new = || {
            let (holds, unsaved, wants, noted, receipts, turn, flights) = Default::default();
            let (incarnation, shows) = (seat.incarnation, BTreeSet::new());
            let (said_to_hold, served_at, shown, knowledge) = Default::default();
            Contact {
                incarnation,
                holds,
                shows,
                said_to_hold,
                served_at,
                unsaved,
                wants,
                noted,
                receipts,
                shown,
                knowledge,
                turn,
                flights,
            }
        };
        let contact = self.contacts.entry(seat.device).or_insert_with(new);
        if contact.incarnation != seat.incarnation {
            *contact = new();
        }
        contact
    }

    /// Seals `words` for those of `to` whom the newest view seats. Gives the envelope's length.
    fn send(&mut self, cx: &mut Scope, to: &[&Seat], delivery: Delivery, words: &[Word]) -> usize {
        self.send_within(cx, self.newest(), to, delivery, words)
    }

    /// The same, but only those can open it who were also seated in the view `audience`.
    fn send_within(
        &mut self,
        cx: &mut Scope,
        audience: ViewNumber,
        to: &[&Seat],
        delivery: Delivery,
        words: &[Word],
    ) -> usize {
        self.sealed += 1;
        let keys = self.key().zip(self.audience(audience));
        let Some((key, audience)) = keys.filter(|_| !words.is_empty()) else { return 0 };
        let is_seated = |it: &&&Seat| key.view.seat_of((it.device, it.incarnation)).is_some();
        let to = to.iter().filter(is_seated);
        let seats: Seats = to.clone().filter_map(|seat| key.view.index(&seat.device)).collect();
        let envelope = key.seal(audience, self.sealed, seats, words);
        let delivery = match delivery {
            Delivery::Once | Delivery::Aloud if envelope.len() > MAX_POST => Delivery::Reliable,
            delivery => delivery,
        };
        let to = Vec::from_iter(to.map(|it| (it.device, it.incarnation)));
        cx.net.send(cx.now, &Vec::from_iter(to.iter().map(|it| it.1)), delivery, &envelope);
        if matches!(delivery, Delivery::Reliable | Delivery::Spread) {
            self.posted.extend(to.into_iter().map(|it| (it, cx.now)));
        }
        envelope.len()
    }
}
