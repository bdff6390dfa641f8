//! The keys in hand, and who may hear and be heard under each.
//!
//! Two rules cover everybody. *Members* of the newest certified view use the newest saved key, or
//! for a moment an older one. *Companions*, who were dropped together, use the last key that they
//! shared until both are back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_keys::{EpochSecret, Holder};
use muster_link::{Health, Incarnation, Links, Time, ms};
use muster_membership::{KeyEvent, Seat, SeatIndex, View, ViewNumber};

use crate::frame::{Frame, FrameKey, Header, Sealer};
use crate::seats::Seats;

/// How long after the first newer certificate a member may still send under a key.
const SEND_OUTDATED: Duration = ms(1_500);
/// How long after saving a newer key a member still serves those who lack it.
const SEND_REPLACED: Duration = ms(1_000);
/// How long after the first newer certificate a key is erased.
const KEEP_OUTDATED: Duration = ms(3_000);
/// How long a member that is back keeps the old key for its companions.
const KEEP_FOR_COMPANIONS: Duration = ms(10_000);
/// A companion on our side is never this silent, and was heard this long before we knew of our drop.
const SAME_SIDE: Duration = ms(1_000);
/// How long a new seat counts as new: three frames.
const JUST_MET: Duration = ms(60);
/// The most keys of proposed views that are kept.
const MAX_STAGED: usize = 8;

/// Every key that one incarnation holds in one call.
pub struct Keychain {
    me: Holder,
    certified: Option<Arc<View>>,
    /// The seats of `certified`.
    members: BTreeMap<Incarnation, Arc<Seat>>,
    saved: ViewNumber,
    /// In order of view number. Only staged keys can share one.
    keys: Vec<Key>,
    exile: Option<Exile>,
}

struct Key {
    view: Arc<View>,
    frames: FrameKey,
    /// Our seat, once the view is known to be certified and this to be its key. Staged until then.
    seat: Option<SeatIndex>,
    sealer: Option<Sealer>,
    /// When it became fit to send under.
    saved_at: Option<Time>,
    /// When a newer view was first known to be certified.
    outdated_at: Option<Time>,
    /// When a newer key became fit to send under.
    replaced_at: Option<Time>,
}

/// We lost the seat in which we last spoke.
#[derive(Clone, Copy)]
struct Exile {
    /// The view of our last key, which companions share.
    view: ViewNumber,
    /// When we learned of it.
    began_at: Time,
    /// The companions with whom we have shared no newer key, and who have not left.
    waiting: Seats,
    /// When we were seated again.
    ended_at: Option<Time>,
}

/// The listeners who get a frame under one view's key.
pub struct Audience {
    pub view: Arc<View>,
    pub seats: Seats,
}

/// What came of trying to open a frame.
pub enum Opening {
    /// It is genuine, and its speaker in this view may be heard.
    Opened(Arc<View>, Frame),
    /// We lack its key.
    NoKey,
    /// Only the certificate of its view can show that its sender is a member.
    NoCertificate,
    /// It will never be played.
    Refused,
}

impl Keychain {
    pub fn new(me: Holder) -> Self {
        let (members, saved) = Default::default();
        Self { me, certified: None, members, saved, keys: Vec::new(), exile: None }
    }

    pub fn handle(&mut self, now: Time, event: KeyEvent) {
        match event {
            KeyEvent::Staged(view, secret) => self.stage(view, &secret),
            KeyEvent::Certified(view) => self.certify(now, view),
            KeyEvent::Keyed(view, secret) => self.adopt(now, view, &secret),
            KeyEvent::Saved(number) => self.saved = self.saved.max(number),
        }
        let current = self.current_view();
        for key in self.keys.iter_mut().filter(|key| Some(key.view.number) <= current) {
            key.saved_at.get_or_insert(now);
            if Some(key.view.number) < current {
                key.replaced_at.get_or_insert(now);
            }
        }
        self.exile = self.exile.map(|exile| Exile { waiting: self.still_waiting(exile), ..exile });
    }

    fn still_waiting(&self, exile: Exile) -> Seats {
        let Some(key) = self.key(exile.view) else { return Seats::default() };
        let reunited =
            |seat: &Seat| self.current().is_some_and(|key| self.kept_seat(&seat.incarnation, key));
        let waits = |seat: &Seat| self.is_companion(exile.view, seat) && !reunited(seat);
        exile.waiting.filter(&key.view, waits)
    }

    fn stage(&mut self, view: Arc<View>, secret: &EpochSecret) {
        let lost = view.number <= self.certified_number()
            && self.certified.as_ref().is_some_and(|certified| certified.hash() != view.hash());
        if lost || self.keys.iter().any(|key| key.view.hash() == view.hash()) {
            return;
        }
        if self.keys.iter().filter(|key| key.is_staged()).count() >= MAX_STAGED
            && let Some(oldest) = self.keys.iter().position(Key::is_staged)
        {
            self.keys.remove(oldest);
        }
        self.insert(Key::new(view, secret));
    }

    fn certify(&mut self, now: Time, view: Arc<View>) {
        if view.number <= self.certified_number() {
            return;
        }
        self.keys.retain(|key| key.view.number != view.number || key.view.hash() == view.hash());
        for key in self.keys.iter_mut().filter(|key| key.view.number < view.number) {
            key.outdated_at.get_or_insert(now);
            if key.view.number.next() < view.number {
                key.frames.shrink();
            }
        }
        self.members = view.seats.iter().map(|seat| (seat.incarnation, seat.clone())).collect();
        let last = self.current_view();
        // Certificates can skip, so a new seat may be the first news that the old one was lost.
        self.exile = match (self.members.get(&self.me.1), self.exile) {
            (Some(_), Some(exile)) => {
                Some(Exile { ended_at: exile.ended_at.or(Some(now)), ..exile })
            }
            (Some(seat), None) => last
                .filter(|&last| last < seat.since)
                .map(|view| Exile { ended_at: Some(now), ..Exile::new(now, view) }),
            (None, _) => {
                last.filter(|_| view.dropped(&self.me.0)).map(|view| Exile::new(now, view))
            }
        };
        self.certified = Some(view);
    }

    fn adopt(&mut self, now: Time, view: Arc<View>, secret: &EpochSecret) {
        self.certify(now, view.clone());
        // Taking a key twice would reset its counters.
        if Some(view.number) <= self.newest_key() {
            return;
        }
        self.keys.retain(|key| key.view.number != view.number);
        let seat = Seats::matching(&view, |seat| seat.incarnation == self.me.1).iter().next();
        let outdated_at = (view.number < self.certified_number()).then_some(now);
        self.insert(Key { seat, outdated_at, ..Key::new(view, secret) });
    }

    fn insert(&mut self, key: Key) {
        let at = self.keys.partition_point(|other| other.view.number <= key.view.number);
        self.keys.insert(at, key);
    }

    /// Erases the keys whose time is up.
    pub fn expire(&mut self, now: Time) {
        self.exile.take_if(|exile| exile.erase_at().is_some_and(|at| at <= now));
        let exile = self.exile;
        self.keys.retain(|key| key.erase_at(exile).is_none_or(|at| now < at));
    }

    /// When [`Self::expire`] next has work to do.
    pub fn next_expiry(&self) -> Option<Time> {
        self.keys.iter().filter_map(|key| key.erase_at(self.exile)).min()
    }

    /// The number of the newest certified view.
    pub fn certified_number(&self) -> ViewNumber {
        self.certified.as_ref().map_or_else(ViewNumber::default, |view| view.number)
    }

    /// The newest certified view whose key we hold.
    fn newest_key(&self) -> Option<ViewNumber> {
        self.keys.iter().rfind(|key| !key.is_staged()).map(|key| key.view.number)
    }

    /// The same, among those before `view`.
    pub fn newest_key_before(&self, view: ViewNumber) -> Option<ViewNumber> {
        let certified = self.keys.iter().filter(|key| !key.is_staged());
        certified.map(|key| key.view.number).rfind(|&number| number < view)
    }

    /// The newest view, certified or not, whose key we hold.
    pub fn newest_usable(&self) -> Option<ViewNumber> {
        self.keys.last().map(|key| key.view.number)
    }

    /// Whether we hold a key of `view`, certified or not.
    pub fn has(&self, view: ViewNumber) -> bool {
        self.keys.iter().any(|key| key.view.number == view)
    }

    /// The view under whose key we talk.
    pub fn current_view(&self) -> Option<ViewNumber> {
        self.current().map(|key| key.view.number)
    }

    /// Everybody in the newest certified view.
    pub fn members(&self) -> impl Iterator<Item = Incarnation> {
        self.members.keys().copied()
    }

    /// Whether a view is staged but not certified.
    pub fn has_proposal(&self) -> bool {
        self.keys.last().is_some_and(|key| key.view.number > self.certified_number())
    }

    /// Whether the newest proposal that we know of, if any, keeps this member.
    pub fn stays(&self, member: &Seat) -> bool {
        let proposal = self.keys.last().filter(|key| key.view.number > self.certified_number());
        proposal.is_none_or(|key| key.view.seat(&member.device).is_some())
    }

    /// Whether we use the key of `view` as a member. Companions cannot forward for each other.
    pub fn is_among_members(&self, view: ViewNumber) -> bool {
        self.members.get(&self.me.1).is_some_and(|seat| seat.since <= view)
    }

    /// Whether another's frame of `view` may be passed to `peer`, who has a seat in that view.
    pub fn may_forward(&self, view: ViewNumber, peer: &Incarnation) -> bool {
        *peer != self.me.1 && (view > self.certified_number() || self.is_member(peer))
    }

    /// Whether the newest certified view seats `peer`.
    pub fn is_member(&self, peer: &Incarnation) -> bool {
        self.members.contains_key(peer)
    }

    /// Whether any key in hand could open a frame of `peer`.
    pub fn knows(&self, peer: &Incarnation) -> bool {
        let seats = |key: &Key| key.view.seats.iter().any(|seat| seat.incarnation == *peer);
        self.is_member(peer) || self.keys.iter().any(seats)
    }

    /// Opens a frame that came over the link from `from`.
    pub fn open(&mut self, from: &Incarnation, header: Header, sframe: &[u8]) -> Opening {
        let end = self.keys.partition_point(|key| key.view.number <= header.view);
        for at in (0..end).rev() {
            let key = &mut self.keys[at];
            if key.view.number != header.view {
                break;
            }
            let view = key.view.clone();
            let Some(speaker) = view.seats.get(usize::from(header.seat)) else { continue };
            let Some(frame) = key.frames.open(sframe) else { continue };
            // Every holder of a key can seal in anyone's name, so only the link proves the sender.
            let vouched = speaker.incarnation == *from || self.is_member(from);
            return if vouched && self.is_with(header.view, speaker) {
                Opening::Opened(view, frame)
            } else if header.view > self.certified_number() {
                Opening::NoCertificate
            } else {
                Opening::Refused
            };
        }
        if Some(header.view) > self.newest_key() { Opening::NoKey } else { Opening::Refused }
    }

    /// Whether frames of `view` may still pass between us and `other`, who has a seat in it.
    pub fn is_with(&self, view: ViewNumber, other: &Seat) -> bool {
        let member = self.is_member(&other.incarnation);
        other.incarnation != self.me.1
            && match self.exile {
                Some(exile) if exile.view == view && self.is_companion(view, other) => true,
                _ => member && (self.is_member(&self.me.1) || view > self.certified_number()),
            }
    }

    /// Who gets a frame spoken now, and under which key. `laggards` say which view they hold.
    pub fn audiences(
        &self,
        now: Time,
        links: &Links,
        laggards: impl Iterator<Item = (Incarnation, ViewNumber)>,
    ) -> Vec<Audience> {
        let mut audiences = Vec::new();
        let mut served = vec![self.me.1];
        for (laggard, holds) in laggards {
            if let Some((view, seat)) = self.older_key_for(now, links, &laggard, holds) {
                Audience::add(&mut audiences, view, Seats::from_iter([seat]));
                served.push(laggard);
            }
        }
        let current = self.current().filter(|key| self.may_send_to_members(now, key));
        let unserved = |seat: &Seat| !served.contains(&seat.incarnation);
        if let Some(key) = current {
            let gets = |seat: &Seat| unserved(seat) && self.kept_seat(&seat.incarnation, key);
            Audience::add(&mut audiences, &key.view, Seats::matching(&key.view, gets));
        }
        if let Some(exile) = self.exile.filter(|_| !self.is_back())
            && let Some(key) = self.key(exile.view)
        {
            let gets =
                |seat: &Seat| unserved(seat) && exile.reaches(now, links.health(&seat.incarnation));
            Audience::add(&mut audiences, &key.view, exile.waiting.filter(&key.view, gets));
        }
        audiences
    }

    /// Those of `seats` of `view` who have only just come to share a key with us.
    pub fn just_met(&self, now: Time, view: &View, seats: Seats) -> Seats {
        let fresh = |key: &&Key| key.saved_at.is_some_and(|at| now - at < JUST_MET);
        let first = self.saved_keys().take_while(fresh).last().map(|key| key.view.number);
        match (first, self.members.get(&self.me.1)) {
            (Some(first), Some(mine)) if mine.since <= view.number => {
                seats.filter(view, |seat| seat.since.max(mine.since) >= first)
            }
            _ => Seats::default(),
        }
    }

    /// The view whose key we share with companions, once we have a newer one.
    pub fn returned_from(&self) -> Option<ViewNumber> {
        self.exile.filter(|_| self.is_back()).map(|exile| exile.view)
    }

    /// The companions who may still need the old key, though we have a newer one.
    pub fn left_behind(&self, now: Time, links: &Links) -> Vec<Incarnation> {
        let exile = self.exile.filter(|_| self.is_back());
        let Some((exile, key)) = exile.and_then(|e| Some((e, self.key(e.view)?))) else {
            return Vec::new();
        };
        let waiting = exile.waiting.of(&key.view).map(|(_, seat)| seat.incarnation);
        waiting
            .filter(|peer| *peer != self.me.1 && exile.reaches(now, links.health(peer)))
            .collect()
    }

    /// The view that `laggard` holds and its seat there, if it may be served under that key.
    pub fn older_key_for(
        &self,
        now: Time,
        links: &Links,
        laggard: &Incarnation,
        holds: ViewNumber,
    ) -> Option<(&Arc<View>, SeatIndex)> {
        let key = self.key(holds)?;
        let index = key.view.seats.iter().position(|seat| seat.incarnation == *laggard)?;
        let as_member = self.may_send_to_members(now, key) && self.kept_seat(laggard, key);
        let as_companion = self.exile.is_some_and(|exile| {
            exile.view == holds
                && self.is_companion(holds, &key.view.seats[index])
                && exile.reaches(now, links.health(laggard))
        });
        (as_member || as_companion).then_some((&key.view, index as SeatIndex))
    }

    /// When a key newer than that of `view` became fit to send under, unless companions need it.
    pub fn replaced_at(&self, view: ViewNumber) -> Option<Time> {
        self.key(view).filter(|key| self.kept_seat(&self.me.1, key))?.replaced_at
    }

    /// Our sealer in a view that [`Self::audiences`] or [`Self::older_key_for`] named.
    pub fn sealer(&mut self, view: ViewNumber) -> Option<&mut Sealer> {
        let key = self.keys.iter_mut().rfind(|key| key.view.number == view)?;
        let seat = key.seat?;
        Some(key.sealer.get_or_insert_with(|| key.frames.sealer(seat)))
    }

    /// The keys that are certified and saved, newest first.
    fn saved_keys(&self) -> impl Iterator<Item = &Key> {
        self.keys.iter().rev().filter(|key| !key.is_staged() && key.view.number <= self.saved)
    }

    fn current(&self) -> Option<&Key> {
        self.saved_keys().next()
    }

    fn key(&self, view: ViewNumber) -> Option<&Key> {
        self.saved_keys().find(|key| key.view.number == view)
    }

    /// Whether our key is one of our present seat.
    fn is_back(&self) -> bool {
        self.current().is_some_and(|key| self.kept_seat(&self.me.1, key))
    }

    fn may_send_to_members(&self, now: Time, key: &Key) -> bool {
        self.kept_seat(&self.me.1, key)
            && key.outdated_at.is_none_or(|at| now - at < SEND_OUTDATED)
            && key.replaced_at.is_none_or(|at| now - at < SEND_REPLACED)
    }

    /// Whether `peer` has been a member ever since the view of `key`.
    fn kept_seat(&self, peer: &Incarnation, key: &Key) -> bool {
        self.members.get(peer).is_some_and(|seat| seat.since <= key.view.number)
    }

    /// Whether the holder of `seat` in `view` has been dropped since, and is away or back.
    fn is_companion(&self, view: ViewNumber, seat: &Seat) -> bool {
        match self.members.get(&seat.incarnation) {
            Some(member) => member.since > view,
            None => self.certified.as_ref().is_some_and(|newest| newest.dropped(&seat.device)),
        }
    }
}

impl Key {
    fn new(view: Arc<View>, secret: &EpochSecret) -> Self {
        let frames = FrameKey::new(&view, secret);
        let (saved_at, outdated_at, replaced_at) = Default::default();
        Self { view, frames, seat: None, sealer: None, saved_at, outdated_at, replaced_at }
    }

    fn is_staged(&self) -> bool {
        self.seat.is_none()
    }

    fn erase_at(&self, exile: Option<Exile>) -> Option<Time> {
        match exile {
            Some(exile) if exile.view == self.view.number => exile.erase_at(),
            _ => self.outdated_at.map(|at| at + KEEP_OUTDATED),
        }
    }
}

impl Exile {
    fn new(now: Time, view: ViewNumber) -> Self {
        Self { view, began_at: now, waiting: Seats::ALL, ended_at: None }
    }

    /// Whether a companion over this link may get our frames. Whoever has left holds the old
    /// key too, so once we are back it is used only for those who were on our side all along.
    fn reaches(&self, now: Time, link: Option<Health>) -> bool {
        let on_our_side = |link: Health| {
            link.unbroken_since + SAME_SIDE <= self.began_at
                && link.heard_at.is_some_and(|at| now - at < SAME_SIDE)
        };
        self.ended_at.is_none() || link.is_some_and(on_our_side)
    }

    fn erase_at(&self) -> Option<Time> {
        self.ended_at.map(|at| at + KEEP_FOR_COMPANIONS)
    }
}

impl Audience {
    fn add(audiences: &mut Vec<Self>, view: &Arc<View>, seats: Seats) {
        match audiences.iter_mut().find(|audience| audience.view.number == view.number) {
            Some(audience) => audience.seats = audience.seats.union(seats),
            None if seats.is_empty() => {}
            None => audiences.push(Self { view: view.clone(), seats }),
        }
    }
}
