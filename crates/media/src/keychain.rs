//! The keys in hand, and who may hear and be heard under each.
//!
//! Two rules cover everybody. *Members* of the newest certified view use the newest saved key, or
//! for a moment an older one. [`Companions`] use a key that they shared until both have a newer one.

use std::sync::Arc;
use std::time::Duration;

use muster_keys::{EpochSecret, Holder};
use muster_link::cache::{FlatMap, warm};
use muster_link::{Incarnation, Links, Time, ms};
use muster_membership::{KeyEvent, Seat, SeatIndex, View, ViewNumber};

use crate::companions::Companions;
use crate::frame::{Frame, FrameKey, Header, Sealer};
use crate::seats::Seats;

/// How long after the first newer certificate a member may still send under a key.
const SEND_OUTDATED: Duration = ms(1_500);
/// How long after saving a newer key a member still serves those who lack it.
const SEND_REPLACED: Duration = ms(1_000);
/// How long after the first newer certificate a key is erased.
const KEEP_OUTDATED: Duration = ms(3_000);
/// How long a new seat counts as new: three frames.
const JUST_MET: Duration = ms(60);
/// The most keys of proposed views that are kept.
const MAX_STAGED: usize = 8;

/// Every key that one incarnation holds in one call.
pub struct Keychain {
    me: Holder,
    certified: Option<Arc<View>>,
    /// Who is seated in `certified`, and since which view.
    members: FlatMap<Incarnation, ViewNumber>,
    saved: ViewNumber,
    /// In order of view number. Only staged keys can share one.
    keys: Vec<Key>,
    companions: Companions,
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

/// The listeners who get a frame under one view's key.
pub struct Audience {
    pub view: Arc<View>,
    pub seats: Seats,
    /// Companions cannot forward for each other.
    pub as_members: bool,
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
        let (members, saved, companions) = Default::default();
        Self { me, certified: None, members, saved, keys: Vec::new(), companions }
    }

    pub fn handle(&mut self, now: Time, links: &Links, event: KeyEvent) {
        match event {
            KeyEvent::Staged(view, secret) => self.stage(view, &secret),
            KeyEvent::Certified(view) => self.certify(now, links, view),
            KeyEvent::Keyed(view, secret) => {
                self.certify(now, links, view.clone());
                self.adopt(view, &secret);
            }
            KeyEvent::Saved(number) => self.saved = self.saved.max(number),
        }
        self.outdate(now);
        let current = self.current_view();
        for key in self.keys.iter_mut().filter(|key| Some(key.view.number) <= current) {
            key.saved_at.get_or_insert(now);
            if Some(key.view.number) < current {
                key.replaced_at.get_or_insert(now);
            }
        }
    }

    /// Notes whether we reach a quorum, and returns whether that is news.
    pub fn set_quorate(&mut self, now: Time, quorate: bool) -> bool {
        let news = self.companions.set_quorate(now, quorate);
        if news {
            self.outdate(now);
        }
        news
    }

    /// Starts the clock of each key that a certificate has outdated. That of a member's last key
    /// stands at zero while there is no quorum: the newer key may have died with all who had it.
    fn outdate(&mut self, now: Time) {
        let certified = self.certified_number();
        let last = self.keys.iter().rposition(|key| !key.is_staged());
        let spared = last.filter(|&at| {
            self.companions.is_cut_off() && self.kept_seat(&self.me.1, &self.keys[at])
        });
        for (at, key) in self.keys.iter_mut().enumerate() {
            let outdated = key.view.number < certified && Some(at) != spared;
            key.outdated_at = outdated.then(|| key.outdated_at.unwrap_or(now));
        }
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

    fn certify(&mut self, now: Time, links: &Links, view: Arc<View>) {
        if view.number <= self.certified_number() {
            return;
        }
        self.keys.retain(|key| key.view.number != view.number || key.view.hash() == view.hash());
        for key in self.keys.iter_mut().filter(|key| key.view.number.next() < view.number) {
            key.frames.shrink();
        }
        self.members = view.seats.iter().map(|seat| (seat.incarnation, seat.since)).collect();
        if let Some(last) = self.certified.replace(view.clone()) {
            let oldest = self.keys.iter().find(|key| !key.is_staged() && !key.has_expired(now));
            let oldest = oldest.map(|key| key.view.number);
            self.companions.handle_view(now, links, self.me, (&last, &view), oldest);
        }
    }

    fn adopt(&mut self, view: Arc<View>, secret: &EpochSecret) {
        // Taking a key twice would reset its counters.
        if Some(view.number) <= self.newest_key() {
            return;
        }
        self.keys.retain(|key| key.view.number != view.number);
        let key = Key::new(view, secret);
        self.insert(Key { seat: key.seat_of(&self.me.1), ..key });
    }

    fn insert(&mut self, key: Key) {
        let at = self.keys.partition_point(|other| other.view.number <= key.view.number);
        self.keys.insert(at, key);
    }

    /// Starts to fetch what frames under the newest key will need.
    pub fn warm(&self) {
        warm(self.members.as_slice());
        let Some(key) = self.keys.last() else { return };
        warm(key);
        warm(&*key.view);
        key.sealer.as_ref().inspect(|sealer| sealer.warm());
        key.frames.warm(&key.view);
    }

    /// Erases the keys whose time is up.
    pub fn expire(&mut self, now: Time) {
        self.companions.expire(now);
        self.keys.retain(|key| !key.has_expired(now) || key.is_for(&self.companions));
    }

    /// When [`Self::expire`] next has work to do.
    pub fn next_expiry(&self) -> Option<Time> {
        let keys = self.keys.iter().filter(|key| !key.is_for(&self.companions));
        keys.filter_map(Key::erase_at).chain(self.companions.next_expiry()).min()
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
        self.is_member(peer) || self.keys.iter().any(|key| key.seat_of(peer).is_some())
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
        // A companion may have caught up further than we did before we were parted.
        let skipped = !self.has(header.view) && self.companions.include(from);
        let lacking = skipped || Some(header.view) > self.newest_key();
        if lacking { Opening::NoKey } else { Opening::Refused }
    }

    /// Whether frames of `view` may still pass between us and `other`, who has a seat in it.
    pub fn is_with(&self, view: ViewNumber, other: &Seat) -> bool {
        let peer = &other.incarnation;
        let listed = self.is_member(&self.me.1) || view > self.certified_number();
        *peer != self.me.1
            && ((listed && self.is_member(peer)) || self.companions.share(view, peer))
    }

    /// Who gets a frame spoken now, and under which key. `laggards` say which view they hold.
    pub fn audiences(
        &self,
        now: Time,
        links: &Links,
        laggards: impl Iterator<Item = (Incarnation, ViewNumber)>,
    ) -> Vec<Audience> {
        let mut audiences: Vec<Audience> = Vec::new();
        let mut served = Vec::new();
        let mut add = |key: &Key, seats: Seats, as_members: bool| {
            let same = |it: &&mut Audience| {
                (it.view.number, it.as_members) == (key.view.number, as_members)
            };
            match audiences.iter_mut().find(same) {
                Some(audience) => audience.seats = audience.seats.union(seats),
                None if seats.is_empty() => {}
                None => audiences.push(Audience { view: key.view.clone(), seats, as_members }),
            }
        };
        for (laggard, holds) in laggards {
            if let Some((key, seat)) = self.older_key(now, links, &laggard, holds) {
                add(key, Seats::from_iter([seat]), self.serves_member(now, key, &laggard));
                served.push(laggard);
            }
        }
        if let Some(key) = self.current() {
            let unserved = |peer: &Incarnation| *peer != self.me.1 && !served.contains(peer);
            let unserved = Seats::matching(&key.view, |seat| unserved(&seat.incarnation));
            let newest = key.view.number == self.certified_number();
            let member = |seat: &Seat| newest || self.serves_member(now, key, &seat.incarnation);
            add(key, unserved.filter(&key.view, member), true);
            if self.companions.need(key.view.number) {
                let gets = |seat: &Seat| {
                    !member(seat) && self.serves_companion(now, links, key, &seat.incarnation)
                };
                add(key, unserved.filter(&key.view, gets), false);
            }
        }
        audiences
    }

    /// Those of `seats` of `view` who have only just come to share a key with us.
    pub fn just_met(&self, now: Time, view: &View, seats: Seats) -> Seats {
        let fresh = |key: &&Key| key.saved_at.is_some_and(|at| now - at < JUST_MET);
        let first = self.saved_keys().take_while(fresh).last().map(|key| key.view.number);
        match (first, self.members.get(&self.me.1)) {
            (Some(first), Some(&mine)) if mine <= view.number => {
                seats.filter(view, |seat| seat.since.max(mine) >= first)
            }
            _ => Seats::default(),
        }
    }

    /// The companions whom our present key does not seat, and who may need an older one.
    pub fn left_behind(&self, now: Time, links: &Links) -> Vec<Incarnation> {
        let mut companions = self.companions.all();
        companions.retain(|peer| {
            self.current().is_some_and(|key| key.seat_of(peer).is_none())
                && self.saved_keys().any(|key| self.serves_companion(now, links, key, peer))
        });
        companions
    }

    /// The view under whose key `laggard` may be served if it `holds` that one, and its seat there.
    pub fn older_key_for(
        &self,
        now: Time,
        links: &Links,
        laggard: &Incarnation,
        holds: ViewNumber,
    ) -> Option<(&Arc<View>, SeatIndex)> {
        self.older_key(now, links, laggard, holds).map(|(key, seat)| (&key.view, seat))
    }

    /// A companion may hold keys that we lack, and then holds the newest that we have too.
    fn older_key(
        &self,
        now: Time,
        links: &Links,
        laggard: &Incarnation,
        holds: ViewNumber,
    ) -> Option<(&Key, SeatIndex)> {
        let serves = |key: &&Key| {
            (key.view.number == holds && self.serves_member(now, key, laggard))
                || (key.view.number <= holds && self.serves_companion(now, links, key, laggard))
        };
        self.saved_keys().filter(serves).find_map(|key| Some((key, key.seat_of(laggard)?)))
    }

    /// When a key newer than that of `view` became fit to send under, if `peer` is a member.
    pub fn replaced_at(&self, view: ViewNumber, peer: &Incarnation) -> Option<Time> {
        let key = self.saved_keys().find(|key| key.view.number == view);
        key.filter(|key| self.kept_seat(&self.me.1, key) && self.kept_seat(peer, key))?.replaced_at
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

    /// Whether `peer` may get our frames under `key` as a fellow member.
    fn serves_member(&self, now: Time, key: &Key, peer: &Incarnation) -> bool {
        self.kept_seat(&self.me.1, key)
            && self.kept_seat(peer, key)
            && key.outdated_at.is_none_or(|at| now - at < SEND_OUTDATED)
            && key.is_recent(now)
    }

    /// The same, as a companion. Once both have seats, it is a laggard like any other.
    fn serves_companion(&self, now: Time, links: &Links, key: &Key, peer: &Incarnation) -> bool {
        let both_out = |it: &&Key| !self.kept_seat(&self.me.1, it) && !self.kept_seat(peer, it);
        let out_with = self.current().filter(both_out).map(|current| current.view.number);
        (key.is_recent(now) || !self.is_member(peer) || !self.is_member(&self.me.1))
            && self.companions.may_get(now, links, peer, key.view.number, out_with)
    }

    /// Whether `peer` has been a member ever since the view of `key`.
    fn kept_seat(&self, peer: &Incarnation, key: &Key) -> bool {
        self.members.get(peer).is_some_and(|&since| since <= key.view.number)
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

    fn seat_of(&self, peer: &Incarnation) -> Option<SeatIndex> {
        self.view.seats.iter().position(|seat| seat.incarnation == *peer).map(|at| at as SeatIndex)
    }

    /// Whether it is kept past its time, for companions.
    fn is_for(&self, companions: &Companions) -> bool {
        !self.is_staged() && companions.need(self.view.number)
    }

    /// Whether no newer key has been fit to send under for long.
    fn is_recent(&self, now: Time) -> bool {
        self.replaced_at.is_none_or(|at| now - at < SEND_REPLACED)
    }

    fn erase_at(&self) -> Option<Time> {
        self.outdated_at.map(|at| at + KEEP_OUTDATED)
    }

    fn has_expired(&self, now: Time) -> bool {
        self.erase_at().is_some_and(|at| at <= now)
    }
}
