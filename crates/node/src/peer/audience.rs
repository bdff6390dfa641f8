//! Keeps the past from newcomers.
//!
//! A key keeps old frames from a new seat, but not old sound: that can wait in a pipe, a device or
//! a queue, and an encoder carries it into every later frame. So a call notes when it last gained a
//! listener, and a frame that sound from before then has shaped goes only to the earlier ones.
//! Somebody who ceases to be shut out is such a gain too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Incarnation, Time};
use muster_media::{BITRATE_LEVELS, Earshot, Stretch, Unable};
use muster_membership::{KeyEvent, Name, Seat, View, ViewNumber};
use muster_net::Site;

use super::{Branch, Peer};

/// Word that a link works comes with every beat, and is by then up to a beat old.
const LINKED_FOR: Duration = Duration::from_millis(1_500);

/// A frame that not everybody was sent, because the call has gained a listener since its sound began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the sound is older than a listener's seat")]
pub struct Stale {
    /// Start a new encoder for the sound that is captured from this time on.
    pub mark: Time,
    /// The first of the gains since the sound began. A new encoder from then on reaches that listener too.
    pub first: Time,
}

/// Who may hear what this peer says in one call, and since when.
#[derive(Default)]
pub(super) struct Audience {
    /// The newest view whose key may be in use.
    view: Option<Arc<View>>,
    /// The call whose microphone it hears.
    hears: Option<BranchId>,
    /// Since when.
    pub since: Time,
    mark: Time,
    /// When it gained the listeners that it has, and the last view before each time. Oldest first.
    gains: VecDeque<(Time, ViewNumber)>,
    /// The view at which the person last went on to another call, if it listed them.
    left: Option<Arc<View>>,
}

impl Peer {
    /// Whether the call puts each newcomer to a vote. That is known before it has given a seat back.
    pub fn asks(&self, branch_id: BranchId) -> bool {
        let view = self.calls.branch(branch_id).and_then(|it| it.membership.view());
        view.is_some_and(|view| view.charter.ask)
    }

    /// Says whether anybody or anything here can hear the call. At first they can.
    pub fn set_listening(&mut self, branch_id: BranchId, listening: bool) {
        let playing = self.calls.branches_mut().filter(|held| held.heard_as() == Some(branch_id));
        playing.for_each(|held| held.listening = listening);
    }

    /// Who plays what is spoken in `branch_id`, with a name if a view has one. They may be outside its
    /// list: dropped with us, or still in a call that we have only just left.
    pub fn listeners(&self, now: Time, branch_id: BranchId) -> BTreeMap<DeviceId, Option<Name>> {
        let mut listeners = BTreeMap::new();
        for (held, earshot) in self.earshots(now, branch_id) {
            for device in earshot.following {
                let name = held.membership.view().and_then(|view| {
                    let seated = view.seat(&device).map(|seat| &seat.name);
                    seated.or(view.absentee(&device).map(|gone| &gone.name))
                });
                listeners.insert(device, name.cloned());
            }
        }
        listeners
    }

    /// Whether `view` is the one that gives this life of the device its seat, and so has only just been made.
    pub fn is_seated_by(&self, view: &crate::View) -> bool {
        let me =
            self.calls.branch(view.branch_id()).map(|it| (self.device(), it.links.incarnation()));
        me.and_then(|me| view.seat_of(me)).is_some_and(|seat| seat.since == view.number)
    }

    /// The incarnation of the speaker's newest seat in any branch of the call. This device knows its
    /// own sooner, since it is on the air before that seat is chosen.
    pub fn voice_of(&self, branch_id: BranchId, speaker: &DeviceId) -> Option<Incarnation> {
        let relatives =
            self.calls.branches().filter(|held| held.id().call_id() == branch_id.call_id());
        let voices = relatives.filter_map(|held| {
            let view = held.membership.view()?;
            let seated = view.seat(speaker).map(|seat| seat.incarnation);
            let is_own = *speaker == self.device() && (seated.is_some() || held.id() == branch_id);
            Some((
                view.charter.ancestors.len(),
                if is_own { held.links.incarnation() } else { seated? },
            ))
        });
        voices.max_by_key(|(depth, _)| *depth).map(|(_, voice)| voice)
    }

    /// Who has come back from a restart since that time, to a branch that carries `branch_id` and has not seated it anew.
    pub fn restarted_since(&self, branch_id: BranchId, since: Time) -> Vec<DeviceId> {
        let speaking = self.calls.branches().filter(|held| held.heard_as() == Some(branch_id));
        speaking.flat_map(|held| held.membership.restarted_since(since)).collect()
    }

    /// How many [listeners](Self::listeners) get the frames that are going out, if any are.
    pub(super) fn heard_by(&self, now: Time, branch_id: BranchId) -> Option<usize> {
        let sending = self.earshots(now, branch_id).filter(|(_, it)| it.heard_by.is_some());
        let each = sending.map(|(_, it)| BTreeSet::from_iter(it.following));
        each.reduce(|all, more| &all | &more).map(|all| all.len())
    }

    fn earshots(&self, now: Time, branch_id: BranchId) -> impl Iterator<Item = (&Branch, Earshot)> {
        let carrying = self.calls.branches().filter(move |held| held.heard_as() == Some(branch_id));
        let carrying = carrying.filter(|held| held.carries_talk());
        carrying.map(move |held| (held, held.media.hearing(now, &held.links)))
    }

    /// The members who are known to be unable to follow the call.
    pub fn not_following(&self, now: Time, branch_id: BranchId) -> Vec<DeviceId> {
        let listeners = self.listeners(now, branch_id);
        let Some(call) = self.calls.branch(branch_id) else { return Vec::new() };
        let mut deaf = Vec::from_iter(call.media.hearing(now, &call.links).not_following());
        deaf.retain(|device| !listeners.contains_key(device));
        deaf.extend((!call.listening).then(|| self.who.identity.device()));
        deaf
    }

    /// Everybody whom what is spoken in `branch_id` is sent to, and why it would be in vain if it would.
    pub fn audience(&self, now: Time, branch_id: BranchId) -> BTreeMap<DeviceId, Option<Unable>> {
        let mut all = BTreeMap::new();
        for (_, Earshot { following, unable, .. }) in self.earshots(now, branch_id) {
            unable.into_iter().for_each(|(device, why)| _ = all.entry(device).or_insert(Some(why)));
            all.extend(following.into_iter().map(|device| (device, None)));
        }
        all
    }

    /// Whether this device's own link to `device` has just worked both ways, in a branch that carries `branch_id`.
    pub fn is_linked(&self, now: Time, branch_id: BranchId, device: &DeviceId) -> bool {
        let speaking = self.calls.branches().filter(|held| held.heard_as() == Some(branch_id));
        let mut touched = speaking.filter_map(|held| {
            held.links.health(&held.membership.view()?.seat(device)?.incarnation)?.in_touch_at
        });
        touched.any(|at| now - at < LINKED_FOR)
    }

    /// The listeners who have just said that they play all that is spoken in `branch_id`. Only [`Self::ask_who_missed`] asks them.
    pub fn vouchers(&self, now: Time, branch_id: BranchId) -> BTreeSet<DeviceId> {
        self.earshots(now, branch_id).flat_map(|(_, it)| it.vouching).collect()
    }

    /// What [`Self::set_listening`] last said.
    pub fn is_listening(&self, branch_id: BranchId) -> bool {
        self.calls.branch(branch_id).is_none_or(|held| held.listening)
    }

    /// The members of `branch_id` who are known to be at another site than this device.
    pub fn sites(&self, branch_id: BranchId) -> BTreeMap<DeviceId, Site> {
        let Some(Branch { membership, links, .. }) = self.calls.branch(branch_id) else {
            return BTreeMap::new();
        };
        let seats = membership.view().into_iter().flat_map(|view| &view.seats);
        let sites = seats.filter_map(|seat| Some((seat.device, links.site_of(&seat.incarnation)?)));
        // A drawn label follows multicast, and so can differ within one network.
        let is_drawn = |site: Site| Site::drawn(site.0) == site;
        sites.filter(|(_, site)| Some(*site) != links.site() && !is_drawn(*site)).collect()
    }

    /// What was spoken in `branch_id` in the last few seconds, and who has given a receipt for it.
    pub fn stretches(&self, branch_id: BranchId) -> impl Iterator<Item = (BranchId, &Stretch)> {
        let speaking = self.calls.branches().filter(move |held| held.heard_as() == Some(branch_id));
        speaking.flat_map(|held| held.media.stretches().map(|it| (held.id(), it)))
    }

    /// Who has newly said that it lost words of `branch_id` though it counted as a listener, each with one
    /// of those frames. Listeners are asked only by this: call it four times a second, until 5 s after
    /// the last frame.
    pub fn ask_who_missed(&mut self, now: Time, branch_id: BranchId) -> Vec<(DeviceId, u32)> {
        let speaking = self.calls.branches_mut().filter(|held| held.heard_as() == Some(branch_id));
        speaking.flat_map(|held| held.media.ask_who_missed(now, &mut held.links)).collect()
    }

    /// Has that ask about the frames so far as if the talk had ended. Else it may wait for 10 s more.
    pub fn ask_soon(&mut self, branch_id: BranchId) {
        let speaking = self.calls.branches_mut().filter(|held| held.heard_as() == Some(branch_id));
        speaking.for_each(|held| held.media.ask_soon());
    }

    /// The gateways that have newly said that talk of ours waits for their radios, each with one of its frames.
    pub fn take_waiting(&mut self, branch_id: BranchId) -> Vec<(DeviceId, u32)> {
        let speaking = self.calls.branches_mut().filter(|held| held.heard_as() == Some(branch_id));
        speaking.flat_map(|held| held.media.take_waiting()).collect()
    }

    /// Tells `speaker`, in one packet, that its words at this frame have reached nobody through this
    /// device: for good if they `are_lost`, and else not yet.
    pub fn tell_unaired(
        &mut self,
        now: Time,
        branch_id: BranchId,
        speaker: &DeviceId,
        frame: u32,
        are_lost: bool,
    ) {
        for held in self.calls.branches_mut().filter(|held| held.heard_as() == Some(branch_id)) {
            held.media.tell_unaired(now, &mut held.links, speaker, frame, are_lost);
        }
    }

    /// Which of [`BITRATE_LEVELS`] the network has room for in `branch_id`: the bytes that the next frame of speech
    /// should have. Whoever asks must do so for every frame, and is held back only on the lowest.
    pub fn bitrate_level(&mut self, now: Time, branch_id: BranchId) -> usize {
        let speaking =
            self.calls.unstirred_branches().filter(|held| held.heard_as() == Some(branch_id));
        speaking
            .map(|held| held.media.bitrate_level(now, &held.links))
            .min()
            .unwrap_or(BITRATE_LEVELS[0])
    }

    /// Says whether what is spoken from now on is an urgent press. That displaces ordinary talk
    /// where not all fit, and every listener gets [`crate::Event::Urgent`]. A press lasts, through
    /// pauses and moves, until this is called with `false`.
    pub fn set_urgent(&mut self, branch_id: BranchId, urgent: bool) {
        let speaks = |held: &Branch| held.heard_as() == Some(branch_id);
        let press =
            self.calls.branches().filter(|it| speaks(it)).filter_map(|it| it.media.press()).min();
        for held in self.calls.unstirred_branches().filter(|held| speaks(held)) {
            press.inspect(|press| held.media.carry_press(*press));
            held.media.set_urgent(urgent);
        }
    }
}

impl Audience {
    /// Takes each event before media does.
    pub fn handle_key(&mut self, now: Time, event: &KeyEvent) {
        let (KeyEvent::Certified(view) | KeyEvent::Keyed(view, _)) = event else { return };
        let known = self.view.as_deref();
        if known.is_some_and(|known| known.number >= view.number) {
            return;
        }
        let is_known = |seat: &Arc<Seat>| {
            let old = known.and_then(|known| known.seat(&seat.device));
            old.is_some_and(|old| (old.incarnation, old.since) == (seat.incarnation, seat.since))
        };
        if !view.seats.iter().all(is_known) {
            self.mark = now;
            self.gains.push_back((now, known.map(|known| known.number).unwrap_or_default()));
            // A gain whose seats have all gone keeps nobody from anything.
            let ends = Vec::from_iter(self.gains.iter().skip(1).map(|(_, before)| *before));
            let mut ends = ends.into_iter();
            self.gains.retain(|(_, before)| {
                let gave = |end| view.seats.iter().any(|it| *before < it.since && it.since <= end);
                ends.next().is_none_or(gave)
            });
        }
        self.view = Some(view.clone());
    }

    /// Notes that `device` is no longer shut out. Older sound goes only to the seats that are older than its own.
    pub fn let_back(&mut self, now: Time, device: &DeviceId) {
        let Some(view) = &self.view else { return };
        let before = match view.seat(device) {
            Some(seat) => ViewNumber(seat.since.0.saturating_sub(1)),
            None if view.dropped(device) => ViewNumber::default(),
            None => return,
        };
        self.mark = now;
        self.gains.retain(|(_, earlier)| *earlier < before);
        self.gains.push_back((now, before));
    }

    /// Notes whose microphone it hears. To another call's, all its seats are new.
    pub fn follow(&mut self, now: Time, hears: Option<BranchId>) {
        if std::mem::replace(&mut self.hears, hears) != hears {
            (self.since, self.mark, self.gains) = (now, now, [(now, ViewNumber::default())].into());
        }
    }

    /// Notes that the person, whose device is `me`, goes on to another call from this `view`.
    pub fn leave(&mut self, me: &DeviceId, view: Option<&Arc<View>>) {
        self.left = view.filter(|view| view.seat(me).is_some() || view.dropped(me)).cloned();
    }

    /// The view at which the person left this call, if it has since seated a device that they were
    /// not shown. It is view 0 if they left before their seat came: nobody there had heard them.
    pub fn outgrown(&self) -> Option<ViewNumber> {
        let Some(left) = &self.left else { return Some(ViewNumber::default()) };
        let mut seats = self.view.iter().flat_map(|view| &view.seats);
        // One who has been dropped again could still hear us, as a companion.
        let absent = self.view.iter().flat_map(|view| &view.absent);
        let mut dropped = absent.filter(|it| it.dropped && it.since > left.number);
        let is_new = |device| left.seat(device).is_none();
        (seats.any(|it| is_new(&it.device)) || dropped.any(|it| is_new(&it.device)))
            .then_some(left.number)
    }

    /// The last view all of whose seats are older than sound that [`Self::admits`] refuses. View 0
    /// seats nobody.
    pub fn view_at(&self, began: Time) -> ViewNumber {
        self.gains.iter().find(|(at, _)| began < *at).map(|(_, view)| *view).unwrap_or_default()
    }

    pub fn admits(&self, began: Time) -> Result<(), Stale> {
        let first =
            self.gains.iter().map(|(at, _)| *at).find(|at| began < *at).unwrap_or(self.mark);
        if began >= self.mark { Ok(()) } else { Err(Stale { mark: self.mark, first }) }
    }
}
