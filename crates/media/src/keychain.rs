//! The views' keys that we listen with, and who may hear and be heard.
//!
//! Audio passes between members of the newest certified view, and from a speaker that has no seat
//! there to its [`Companions`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use litemap::LiteMap;
use muster_base::{DeviceId, Digest, Incarnation, Time, ms};
use muster_keys::{EpochSecret, Holder};
use muster_link::Links;
use muster_membership::{Seat, SeatIndex, Seats, View, ViewNumber};

use crate::companions::Companions;
use crate::drawn::DrawnKey;
use crate::frame::{self, Frame, FrameKey, KeyId, Opener, base_key};
use crate::handing::KEYS_OF_ONE;
use crate::speaking::PAUSE;

/// How long after the first newer certificate a key is erased.
const KEEP_OUTDATED: Duration = ms(3_000);
/// A forwarder may be this far behind. Its multicast is under its own view's key, which listeners soon erase.
const FORWARDER_LAG: Duration = ms(700);
/// A call that changes about once a second has so many keys at a time.
const SETTLED: usize = 5;
/// The most keys of proposed views that are kept.
const MAX_STAGED: usize = 8;

/// What one incarnation knows of one call's views and their keys.
pub struct Keychain {
    pub me: Holder,
    pub companions: Companions,
    /// The members and companions who get none of our frames, whatever the views say.
    shut_out: BTreeSet<DeviceId>,
    certified: Option<Arc<View>>,
    /// Who is seated in `certified`.
    members: LiteMap<Incarnation, DeviceId>,
    /// Whether we are among them.
    is_seated: bool,
    /// The newest certified view whose key we were ever given. It only rises.
    adopted: ViewNumber,
    adopted_at: Option<Time>,
    /// The view that gave our seat in `certified`, or 0.
    seated_since: ViewNumber,
    /// The latest certified views that seat us, and whose keys we have not been given. Each has its time.
    unkeyed: Vec<(Arc<View>, Time)>,
    /// In order of view number. Only staged keys can share one.
    keys: Vec<Key>,
}

struct Key {
    view: Arc<View>,
    frames: FrameKey,
    /// The keys that speakers have drawn in this view, and sent us. Oldest first.
    drawn: Vec<(KeyId, Opener)>,
    /// When it was given as a certified view's.
    adopted_at: Option<Time>,
    /// When a newer view was first known to be certified.
    outdated_at: Option<Time>,
}

impl Keychain {
    pub fn new(me: Holder) -> Self {
        let (companions, certified, members, adopted, adopted_at, seated_since, keys) =
            Default::default();
        let shut_out = BTreeSet::new();
        Self {
            me,
            companions,
            shut_out,
            certified,
            members,
            is_seated: false,
            adopted,
            adopted_at,
            seated_since,
            unkeyed: Vec::new(),
            keys,
        }
    }

    /// Notes which of the members and companions pass `test`, and gives them.
    pub fn shut_out(&mut self, test: impl Fn(&DeviceId) -> bool) -> &BTreeSet<DeviceId> {
        let companions = self.companions.all().map(|(_, device)| device);
        self.shut_out.clear();
        self.shut_out.extend(self.members.values().copied().chain(companions).filter(test));
        &self.shut_out
    }

    /// Those who were last noted as shut out, and no longer pass `test`.
    pub fn to_let_back(&self, test: impl Fn(&DeviceId) -> bool) -> Vec<DeviceId> {
        self.shut_out.iter().filter(|it| !test(it)).copied().collect()
    }

    /// Takes the key of a proposed view.
    pub fn stage(&mut self, view: Arc<View>, secret: &EpochSecret) {
        let number = self.certified_number();
        if view.number <= number || self.keys.iter().any(|key| key.view.hash() == view.hash()) {
            return;
        }
        let staged = self.keys.partition_point(|key| key.view.number <= number);
        if self.keys.len() - staged >= MAX_STAGED {
            self.keys.remove(staged);
        }
        self.insert(view, secret, None, None);
    }

    /// Takes a certified view, and returns whether it is the newest so far.
    pub fn certify(&mut self, now: Time, links: &mut Links, view: Arc<View>) -> bool {
        if view.number <= self.certified_number() {
            return false;
        }
        self.keys.retain(|key| key.view.number != view.number || key.view.hash() == view.hash());
        for key in self.keys.iter_mut().filter(|key| key.view.number < view.number) {
            match key.outdated_at {
                Some(_) => key.frames.shrink(),
                None => key.outdated_at = Some(now),
            }
        }
        let mut members =
            Vec::from_iter(view.seats.iter().map(|seat| (seat.incarnation, seat.device)));
        members.sort_unstable();
        self.members = LiteMap::from_sorted_store_unchecked(members);
        self.is_seated = self.is_member(&self.me.1);
        self.seated_since = view.seat_of(self.me).map(|seat| seat.since).unwrap_or_default();
        self.unkeyed.retain(|(_, at)| now - *at < KEEP_OUTDATED / 2);
        self.unkeyed.extend(self.is_seated.then(|| (view.clone(), now)));
        if let Some(last) = self.certified.replace(view.clone()) {
            self.companions.handle_view(now, links, self.me, (last, &view));
            self.companions.tell_links(links);
        }
        true
    }

    /// Takes the key of a certified view.
    pub fn adopt(&mut self, now: Time, view: Arc<View>, secret: &EpochSecret) {
        if view.number > self.adopted {
            (self.adopted, self.adopted_at) = (view.number, Some(now));
            self.unkeyed.retain(|(it, _)| it.number != view.number);
            self.replace(now, view, secret, Some(now));
        }
    }

    /// Whether any one speaker could hand us the key that `id` names, for all of them.
    pub fn may_borrow(&self, id: KeyId) -> bool {
        id.draw == 0 && self.unkeyed.iter().any(|(view, _)| view.number == id.view)
    }

    /// Listens with what a speaker has handed us as the key of the view with this hash, if we know who
    /// has which seat there. We never talk under it, and a wrong one only fails to open.
    pub fn borrow(&mut self, now: Time, hash: Digest, secret: &EpochSecret) {
        if let Some((view, _)) = self.unkeyed.iter().find(|(view, _)| view.hash() == hash) {
            self.replace(now, view.clone(), secret, None);
        }
    }

    fn replace(
        &mut self,
        now: Time,
        view: Arc<View>,
        secret: &EpochSecret,
        adopted_at: Option<Time>,
    ) {
        let before = self.keys.iter().find(|key| key.view.number == view.number);
        let outdated_at = (view.number < self.certified_number()).then_some(now);
        let outdated_at = before.and_then(|key| key.outdated_at).or(outdated_at);
        self.keys.retain(|key| key.view.number != view.number);
        self.insert(view, secret, adopted_at, outdated_at);
    }

    fn insert(
        &mut self,
        view: Arc<View>,
        secret: &EpochSecret,
        adopted_at: Option<Time>,
        outdated_at: Option<Time>,
    ) {
        let at = self.keys.partition_point(|other| other.view.number <= view.number);
        let frames = FrameKey::new(&view, secret);
        self.keys.insert(at, Key { view, frames, drawn: Vec::new(), adopted_at, outdated_at });
    }

    /// The key of `view` if we were given it, or else the last that we were, with its view.
    pub fn key_up_to(&self, view: &View) -> Option<(&View, &FrameKey)> {
        let serves = |key: &&Key| key.view.hash() == view.hash() || key.view.number < view.number;
        let key = self.keys.iter().filter(|key| key.adopted_at.is_some()).rfind(serves)?;
        Some((&key.view, &key.frames))
    }

    /// Keeps a key that `speaker` has drawn, for as long as its view's. If it is new, gives that view's
    /// hash and its secret.
    pub fn take_drawn(
        &mut self,
        links: &Links,
        speaker: &Incarnation,
        sent: DrawnKey,
    ) -> Option<(Digest, EpochSecret)> {
        let id = sent.id;
        let mut keys = self.keys.iter_mut().filter(|key| {
            key.view.number == id.view
                && Seats::index_of(&key.view, speaker) == Some(id.seat)
                && key.drawn.iter().all(|(known, _)| *known != id)
        });
        keys.find_map(|Key { view, frames, drawn, .. }| {
            let secret = sent.open(links, frames, speaker, Seats::index_of(view, &self.me.1)?)?;
            let theirs = |(known, _): &(KeyId, Opener)| known.seat == id.seat;
            if drawn.iter().filter(|key| theirs(key)).count() >= KEYS_OF_ONE {
                drawn.remove(drawn.iter().position(theirs)?);
            }
            drawn.push((id, id.opener(&base_key(view.hash(), &secret))));
            Some((view.hash(), secret))
        })
    }

    /// The secret of a key that `speaker` has drawn, and wrapped under that of the view numbered `under`.
    pub fn unwrap(
        &self,
        links: &Links,
        speaker: &Incarnation,
        sent: DrawnKey,
        under: ViewNumber,
    ) -> Option<EpochSecret> {
        self.with(sent.id.view, speaker)?;
        self.keys.iter().filter(|key| key.view.number == under).find_map(|key| {
            sent.open(links, &key.frames, speaker, Seats::index_of(&key.view, &self.me.1)?)
        })
    }

    /// Whether the frames of `speaker` in view `now_in` are the first that we may open, if the last that
    /// came were of view `before`: one of us has since had a new seat, and that is news.
    pub fn has_just_met(
        &self,
        now: Time,
        speaker: &Incarnation,
        [before, now_in]: [ViewNumber; 2],
    ) -> bool {
        let Some(view) = self.view(now_in).filter(|_| before < now_in) else {
            return before < now_in;
        };
        let both = view
            .seats
            .iter()
            .filter(|it| it.incarnation == *speaker || it.incarnation == self.me.1);
        let together = both.map(|it| it.since).max().unwrap_or_default();
        let first = self.keys.iter().find(|key| key.view.number >= together);
        before < together && first.and_then(|key| key.adopted_at).is_none_or(|at| now - at < PAUSE)
    }

    /// Erases the keys whose time is up.
    pub fn expire(&mut self, now: Time) {
        self.companions.expire(now);
        self.keys.retain(|key| key.outdated_at.is_none_or(|at| now < at + KEEP_OUTDATED));
    }

    /// When [`Self::expire`] next has work to do.
    pub fn next_expiry(&self) -> Option<Time> {
        let keys = self.keys.iter().filter_map(|key| Some(key.outdated_at? + KEEP_OUTDATED));
        keys.chain(self.companions.next_expiry()).min()
    }

    /// The newest certified view, if it seats us.
    pub fn seated_in(&self) -> Option<&Arc<View>> {
        self.certified.as_ref().filter(|_| self.is_seated)
    }

    /// Whether we have no seat, and the newer `view` gives us one.
    pub fn is_seated_again_by(&self, view: &View) -> bool {
        !self.is_seated && view.number > self.certified_number() && view.seat_of(self.me).is_some()
    }

    /// The number of the newest certified view.
    pub fn certified_number(&self) -> ViewNumber {
        self.certified.as_ref().map_or_else(ViewNumber::default, |view| view.number)
    }

    /// The newest certified view whose key we were ever given.
    pub fn adopted(&self) -> ViewNumber {
        self.adopted
    }

    pub fn adopted_at(&self) -> Option<Time> {
        self.adopted_at
    }

    /// Whether views are not following each other: so few keys have yet to be erased.
    pub fn is_settled(&self) -> bool {
        self.keys.len() <= SETTLED
    }

    pub fn seated_since(&self) -> ViewNumber {
        self.seated_since
    }

    /// How many are in the newest certified view.
    pub fn members(&self) -> usize {
        self.members.len()
    }

    /// The view with this number, if we have it.
    pub fn view(&self, number: ViewNumber) -> Option<&Arc<View>> {
        let views = self.certified.iter().chain(self.keys.iter().map(|key| &key.view));
        views.into_iter().find(|view| view.number == number)
    }

    /// The views that are proposed, and whose keys are staged.
    fn proposals(&self) -> impl Iterator<Item = &View> {
        let views = self.keys.iter().rev().map(|key| &*key.view);
        views.take_while(|view| view.number > self.certified_number())
    }

    /// Whether a proposal expels or releases `device`. That holds its own word or a majority's, so
    /// it gets no frames from then on, win or lose. But without a quorum a leaver may be back long
    /// before the vote can end.
    pub fn is_leaving(&self, device: &DeviceId) -> bool {
        let releases = |next: &View| next.seat(device).is_none() && !next.dropped(device);
        let holds = |next: &View| !self.companions.is_cut_off() || next.barred.contains(device);
        self.proposals().any(|next| releases(next) && holds(next))
    }

    /// Those of `view` who may get our frames as members.
    pub fn audience(&self, view: &View) -> Seats {
        let gets = |device| !self.is_leaving(&device) && !self.shut_out.contains(&device);
        Seats::matching(view, |it| it.incarnation != self.me.1 && gets(it.device))
    }

    /// The companions who may get our frames, each with a view that seats us both.
    pub fn companion_audiences(&self, now: Time, links: &Links) -> Vec<(Arc<View>, Seats)> {
        let Some(newest) = self.certified.as_ref().filter(|_| self.seated_in().is_none()) else {
            return Vec::new();
        };
        let mut all = self.companions.audiences(now, links, newest);
        for (view, seats) in &mut all {
            *seats = seats.filter(view, |seat| !self.shut_out.contains(&seat.device));
        }
        all
    }

    /// Whether the companion in `seat` was on our side a moment ago, and has lost its seat as we have.
    pub fn is_just_out_with_us(&self, now: Time, seat: &Seat) -> bool {
        let holder = (seat.device, seat.incarnation);
        let newest = self.certified.as_ref().and_then(|view| view.seat_of(holder));
        newest.is_none_or(|it| it.since > seat.since)
            && self.companions.was_just_beside(now, &seat.incarnation)
    }

    /// The device of `peer`, if it may be sent our frames and their keys.
    pub fn listener(&self, peer: &Incarnation) -> Option<DeviceId> {
        let allowed = match self.seated_in() {
            Some(_) => self.is_member(peer),
            None => self.companions.may_hear(peer),
        };
        self.with(ViewNumber::default(), peer).filter(|it| allowed && !self.shut_out.contains(it))
    }

    /// The oldest view that the `forwarder` in a seat of `view` may still be at, and which seats its
    /// `listeners` have there. Nobody who has since been expelled may be able to open its multicast.
    pub fn in_earlier_view(
        &self,
        now: Time,
        view: &View,
        (forwarder, listeners): (SeatIndex, Seats),
    ) -> Option<(ViewNumber, Seats)> {
        let together_since = view.seats[usize::from(forwarder)].since.max(self.seated_since);
        let Key { view: earlier, .. } = self.keys.iter().find(|key| {
            key.view.number >= together_since
                && key.view.barred == view.barred
                && key.outdated_at.is_some_and(|at| now - at < FORWARDER_LAG)
        })?;
        let stayers = listeners.of(view).filter(|(_, seat)| seat.since <= earlier.number);
        let seats = stayers.filter_map(|(_, seat)| Seats::index_of(earlier, &seat.incarnation));
        Some((earlier.number, seats.collect()))
    }

    /// Whether another's frame of `view` may be passed to `peer`, who has a seat in that view.
    pub fn may_forward(&self, view: ViewNumber, peer: &Incarnation) -> bool {
        *peer != self.me.1 && (view > self.certified_number() || self.is_member(peer))
    }

    /// Whether the newest certified view seats `peer`.
    pub fn is_member(&self, peer: &Incarnation) -> bool {
        self.members.contains_key(peer)
    }

    /// Whether a frame of `peer` could still be played, or have been.
    pub fn knows(&self, peer: &Incarnation) -> bool {
        self.is_member(peer)
            || self.companions.device(peer).is_some()
            || self.keys.iter().any(|key| Seats::index_of(&key.view, peer).is_some())
    }

    pub fn lists_as_absent(&self, device: &DeviceId) -> bool {
        self.certified.as_ref().is_some_and(|view| view.absentee(device).is_some())
    }

    /// Opens a frame under a view's own key, or one that was sent under that, and says whose name it bears.
    pub fn open(&mut self, id: KeyId, sframe: &[u8]) -> Option<(Incarnation, Frame)> {
        let end = self.keys.partition_point(|key| key.view.number <= id.view);
        let keys = self.keys[..end].iter_mut().rev();
        keys.take_while(|key| key.view.number == id.view).find_map(|key| {
            let speaker = key.view.seats.get(usize::from(id.seat))?.incarnation;
            let frame = match id.draw {
                0 => key.frames.open(sframe),
                _ => frame::open(&key.drawn.iter().find(|(known, _)| *known == id)?.1, sframe),
            };
            Some((speaker, frame?))
        })
    }

    /// The device of `peer`, if frames of `view` may pass between us.
    pub fn with(&self, view: ViewNumber, peer: &Incarnation) -> Option<DeviceId> {
        let listed = self.is_seated || view > self.certified_number();
        let member = self.members.get(peer).copied().filter(|_| listed && *peer != self.me.1);
        member.or_else(|| self.companions.device(peer))
    }
}
