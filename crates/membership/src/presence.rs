//! Who is at the other end of each link, and whom this peer can reach.
//!
//! Members beat to one of them, the hub, which is the leader unless that is lost. The hub returns a
//! bulletin, so that all know who is in touch at a cost that does not grow with the call. What a peer
//! hears itself counts too.
//!
//! Being in touch means that the link works both ways, so a member who is heard by all but hears
//! nobody counts as silent. Silence is counted only while we reach a quorum: after an outage that
//! hid everybody from everybody, all clocks start again.

mod beyond;
mod bulletin;
mod chasing;
mod glancing;
mod hub;
mod sites;
mod survey;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{DeviceId, IdMap, Incarnation, Time};
use muster_consensus::MAX_MEMBERS;
use muster_keys::Holder;
use muster_net::{CROWD, Fact, Health, Net, Role, Site};

pub(crate) use self::bulletin::Bulletin;
use self::bulletin::{Publisher, Word};
use self::chasing::Chase;
use self::glancing::Surveyed;
use self::hub::Hub;
pub(crate) use self::hub::Pace;
use self::sites::Sites;
use crate::limits::{GUESTS_OF_ONE_DEVICE, MAX_GUESTS};
use crate::message::{Flag, Status};
use crate::tuning::{
    BEAT, DROP_AFTER, FEW, FRESH_QUORUM, GUEST_LIFE, OVERDUE, PATIENCE, PROBE_EVERY, beat,
    computing, slack,
};
use crate::{SeatIndex, View, ViewNumber};

#[derive(Default)]
pub(crate) struct Presence {
    /// One for each open link.
    contacts: BTreeMap<Incarnation, Contact>,
    /// What the last bulletin said of each seated incarnation.
    words: IdMap<Incarnation, Word>,
    /// The last survey: one for each seat of the newest view.
    seats: Vec<Reach>,
    /// The one before, whose room the next one takes.
    seats_before: Vec<Reach>,
    /// `None` once the last no longer serves.
    surveyed: Option<Surveyed>,
    /// No contact has shown a sign of a newer view.
    newest_sign: ViewNumber,
    hub: Hub,
    /// The contacts who may have said that they are a hub, or adrift. Nearly always that is the hub alone.
    notable: BTreeSet<Incarnation>,
    sites: Sites,
    publisher: Publisher,
    /// Until when the probes of the late have used up their pace.
    chased_until: Time,
    /// When we last introduced a member whom the hub has lost.
    introduced_at: Time,
    /// A bulletin of a view that we have yet to install, from whom and when.
    early: Option<(Incarnation, Time, Bulletin)>,
    /// Whom our last vote expels. That vote must be finished, and without them.
    pub doubted: Vec<DeviceId>,
    quorate_since: Option<Time>,
    round_trip: Duration,
    /// What the leader last said of its uplink.
    thin_kbit: u16,
    leader: Option<DeviceId>,
    /// Since when that leader has said so.
    pub thin_since: Option<Time>,
    own_since: ViewNumber,
}

pub(crate) struct Contact {
    /// Vouched for by a view, or by the device's signature.
    pub device: DeviceId,
    /// Where the last survey found that device.
    seat: Cell<Option<SeatIndex>>,
    /// What it has told us itself, and when.
    pub status: Status,
    status_at: Option<Time>,
    /// When it last told us that its hub's bulletins reach it.
    informed_at: Option<Time>,
    /// The newest view that it has shown a sign of.
    pub view: ViewNumber,
    /// When it last knocked, answered or was introduced.
    pub met_at: Time,
    /// Until when it may fetch views without being listed.
    pub admitted_until: Time,
    /// We still heard it when this view took its seat, so its knocks are no sign that it hears us.
    pub may_be_deaf: Option<ViewNumber>,
    /// It has asked us for a seat. A request may be dated by a ticket, whose view its sender lacks.
    pub has_knocked: bool,
    /// Where we have told it that the leader is.
    pub introduced: Option<SocketAddr>,
    /// When it and we last came to be seated together. Nobody is expected to be heard before.
    seated_at: Option<Time>,
    /// When it last answered a ballot of ours, which shows as much as a beat.
    answered_at: Option<Time>,
    /// When it was last given up as the hub, for a stand-in.
    deposed_at: Option<Time>,
    /// Since when we have heard it and the hub has not, or when we last introduced the two.
    beyond_since: Option<Time>,
    /// When it last greeted us through a bridge.
    greeted_at: Option<Time>,
    used_at: Time,
    chase: Chase,
    role: Role,
}

/// Which life of a seat's device is heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// The seated one, which alone has the seat key.
    Sure,
    /// Another, which has no vote.
    Restarted,
}

/// How one seat is reached.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    pub device: DeviceId,
    /// The incarnation that speaks for the device now: the seated one, unless it has restarted.
    pub voice: Incarnation,
    pub standing: Standing,
    /// Since when it has been known to have restarted, under however many incarnations.
    restarted_at: Option<Time>,
    pub status: Status,
    /// When we last heard it ourselves.
    pub heard_at: Option<Time>,
    /// How long neither our link to it nor the hub's has worked both ways.
    pub silence: Duration,
    /// The same, without the credit that a new seat of its or ours gets.
    unheard_for: Duration,
    /// How much of its silence counts against it. A site is lost and found as one.
    absence: Duration,
    /// The silence of our own link alone.
    own_silence: Duration,
    pub in_touch: bool,
    /// It has shown that it knows of its seat. An entrant is heard long before that.
    pub has_taken_seat: bool,
    /// The newest view that it has shown a sign of.
    pub shown: ViewNumber,
    /// When we learned of its seat, if it is another's.
    pub seated_at: Option<Time>,
    /// A stand-in has taken its place, and it has not been in touch since. It is most likely dead.
    pub deposed: bool,
    /// It is sent audio. That outlasts being in touch, and the loss of a hub.
    present: bool,
    /// It is heard again after a break, and has yet to show whether it hears us.
    pub stirring: bool,
    pub loss: f32,
    /// What [`Presence::site_of`] gives for it.
    home: Option<Site>,
    /// Where it is, if it has lately moved.
    moved_to: Option<SocketAddr>,
}

impl Presence {
    /// Starts with what a relative has measured.
    pub fn inherit(&mut self, relative: &Self) {
        self.round_trip = relative.round_trip;
    }

    /// Opens a link to an incarnation of a device, or keeps it open. False if there is no room.
    pub fn meet(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (device, peer): Holder,
        hint: Option<SocketAddr>,
    ) -> bool {
        if peer == net.own().incarnation
            || !(self.contacts.contains_key(&peer) || self.make_room(now, net, device))
        {
            return false;
        }
        let contact = self.contacts.entry(peer).or_insert(Contact::new(now, device));
        // Anybody can claim another's incarnation, but cannot take its link from it.
        if contact.device != device {
            return false;
        }
        (contact.met_at, contact.used_at) = (now, now);
        net.open(now, peer, contact.role, hint);
        true
    }

    /// Notes that the link to `peer` is still of use, so that it is not closed as an idle guest's.
    pub fn keep(&mut self, now: Time, peer: &Incarnation) {
        self.contacts.entry(*peer).and_modify(|contact| contact.used_at = now);
    }

    /// Takes `peer` from another device that has only claimed it, for one that has a right to a seat.
    /// Nothing in a request proves its incarnation, and former members can read everybody's knocks.
    pub fn reclaim(&mut self, now: Time, (device, peer): Holder) {
        let is_squatter = |it: &&mut Contact| {
            it.device != device && it.role == Role::Guest && now >= it.admitted_until
        };
        if let Some(contact) = self.contacts.get_mut(&peer).filter(is_squatter) {
            *contact = Contact::new(now, device);
        }
    }

    /// Closes the stalest guest of `device`, if it has its share, or of all who are not admitted, if
    /// there are too many. So nobody can crowd out a joiner by knocking under many incarnations.
    fn make_room(&mut self, now: Time, net: &mut dyn Net, device: DeviceId) -> bool {
        let guests = || self.contacts.iter().filter(|(_, contact)| contact.role == Role::Guest);
        let own = || guests().filter(|(_, contact)| contact.device == device);
        let stalest = if own().count() >= GUESTS_OF_ONE_DEVICE {
            own().min_by_key(|(peer, contact)| {
                (net.health(peer).and_then(|health| health.heard_at), contact.met_at)
            })
        } else if self.contacts.len() >= MAX_MEMBERS + MAX_GUESTS {
            guests()
                .filter(|(_, contact)| now >= contact.admitted_until)
                .min_by_key(|(_, contact)| contact.met_at)
        } else {
            return true;
        };
        let Some(peer) = stalest.map(|(peer, _)| *peer) else { return false };
        net.close(&peer);
        self.contacts.remove(&peer);
        true
    }

    /// Opens the links that a new view calls for. `own_since` is the view that gave our seat.
    pub fn seat(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        own_since: ViewNumber,
        addresses: &BTreeMap<DeviceId, SocketAddr>,
    ) {
        let me = net.own().incarnation;
        self.surveyed = None;
        let fresh = std::mem::replace(&mut self.own_since, own_since) != own_since;
        let camp = net.own().site.filter(|camp| self.is_home_of_most(Some(*camp)));
        for seat in view.seats.iter().filter(|seat| seat.incarnation != me) {
            let contact =
                self.contacts.entry(seat.incarnation).or_insert(Contact::new(now, seat.device));
            contact.device = seat.device;
            if fresh || contact.seated_at.is_none() || seat.since == view.number {
                contact.seated_at = Some(now);
                contact.role = Role::Member;
                self.words.remove(&seat.incarnation);
                // An address that we have for this very life goes before that of the one it replaces.
                let address_of = |life| net.health(life).and_then(|link| link.address);
                let lives = self.contacts.iter().filter(|(_, it)| it.device == seat.device);
                let hint = addresses.get(&seat.device).copied().filter(|hint| {
                    address_of(&seat.incarnation).is_none_or(|own| own == *hint)
                        || lives.clone().all(|(life, _)| address_of(life) != Some(*hint))
                });
                net.open(now, seat.incarnation, Role::Member, hint);
                if net.way(now, &seat.incarnation).site.is_none() {
                    net.note(
                        now,
                        Fact::Site(seat.incarnation, self.site_of(&seat.device).or(camp)),
                    );
                }
            }
        }
        if fresh {
            self.hub.forget_leader();
            self.presume_camp(now, net);
        }
    }

    /// Whether a crowd is in `camp`, and few are elsewhere. An entrant is then taken to be there too
    /// until the hub denies it, or every talker would send it a copy of its own.
    fn is_home_of_most(&self, camp: Option<Site>) -> bool {
        let there = self.seats.iter().filter(|seat| camp.is_some() && seat.status.site == camp);
        there.count() > FEW.max(self.seats.len() * 3 / 4)
    }

    /// Our first words cannot wait for a bulletin, and would go to each member separately. So if one
    /// whom we know shares our camp, all whom we do not know are taken to.
    fn presume_camp(&self, now: Time, net: &mut dyn Net) {
        let own = net.own().site;
        if self.contacts.keys().any(|peer| net.way(now, peer).site == own) {
            for (peer, contact) in &self.contacts {
                if contact.status_at.is_none() && net.way(now, peer).site.is_none() {
                    net.note(now, Fact::Site(*peer, own));
                }
            }
        }
    }

    /// Gives each link its role, or `only` one, and closes those that have no more use. `former_side`
    /// tells the dropped with whom we still share a key.
    pub fn arrange(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        (me, only): (Holder, Option<&Incarnation>),
        former_side: impl Fn(Holder) -> bool,
    ) {
        let (listed, patience) = (view.seat(&me.0).is_some(), self.patience());
        let mut keeps = |peer: &Incarnation, contact: &mut Contact| {
            let seat = view.seat(&contact.device);
            let seated = seat.is_some_and(|seat| seat.incarnation == *peer);
            // Media hears of a view after we do.
            let companion = !(listed && seated)
                && (former_side((contact.device, *peer))
                    || (net.way(now, peer).companion && (seated || view.dropped(&contact.device))));
            let heard_at =
                || net.health(peer).and_then(|health| health.heard_at).unwrap_or_default();
            if seated || companion {
                contact.used_at = now;
            } else if seat.is_some() {
                contact.used_at = contact.used_at.max(heard_at());
            }
            if !seated && contact.seated_at.take().is_some() {
                let steady = |link: Health| heard_at() - link.unbroken_since > BEAT;
                let is_heard = now - heard_at() < patience && net.health(peer).is_some_and(steady);
                contact.may_be_deaf = is_heard.then_some(view.number);
            }
            let runs = || now - heard_at().max(contact.greeted_at.unwrap_or_default()) < DROP_AFTER;
            let member = companion || (listed && seat.is_some() && (seated || runs()));
            let role = if member { Role::Member } else { Role::Guest };
            let keep = now - contact.used_at < GUEST_LIFE;
            if !keep {
                net.close(peer);
            } else if std::mem::replace(&mut contact.role, role) != role {
                net.open(now, *peer, role, None);
            }
            keep
        };
        if let Some(peer) = only {
            if self.contacts.get_mut(peer).is_some_and(|contact| !keeps(peer, contact)) {
                self.contacts.remove(peer);
            }
            return;
        }
        self.contacts.retain(keeps);
        self.words.retain(|peer, word| view.seat_of((word.device, *peer)).is_some());
        let contacts = &self.contacts;
        self.notable.retain(|peer| contacts.get(peer).is_some_and(|it| hub::is_notable(it.status)));
    }

    /// Notes what `peer` says of itself. Returns whether that calls for anything.
    pub fn handle_status(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        peer: &Incarnation,
        status: Status,
    ) -> bool {
        let overdue = self.overdue();
        let Some(contact) = self.contacts.get_mut(peer) else { return false };
        let before = std::mem::replace(&mut contact.status, status);
        let back = contact.status_at.replace(now).is_none_or(|at| now - at > overdue);
        (contact.view, self.newest_sign) = (status.view, self.newest_sign.max(status.view));
        self.notable.extend(hub::is_notable(status).then_some(*peer));
        let doubts = [Flag::Uninformed, Flag::Adrift, Flag::Hub, Flag::NoQuorum];
        if !doubts.into_iter().any(|flag| status.is(flag)) {
            contact.informed_at = Some(now);
        }
        survey::tell_net(now, net, peer, &status);
        back || contact.chase.is_on()
            || status.news() != before.news()
            || status.is(Flag::Adrift)
            || status.is(Flag::Uninformed)
    }

    /// Notes a sign that `peer` has view `number`. False if it is no contact.
    pub fn handle_sign(&mut self, peer: &Incarnation, number: ViewNumber) -> bool {
        let Some(contact) = self.contacts.get_mut(peer) else { return false };
        (contact.view, self.newest_sign) = (contact.view.max(number), self.newest_sign.max(number));
        true
    }

    /// Whether any contact may have shown a sign of a view after `ours`.
    pub fn may_be_behind(&self, ours: ViewNumber) -> bool {
        self.newest_sign > ours
    }

    /// Notes that `peer` has answered a ballot of ours.
    pub fn handle_answer(&mut self, now: Time, peer: &Incarnation) {
        self.contacts.entry(*peer).and_modify(|contact| contact.answered_at = Some(now));
        self.notice(now, peer);
    }

    /// Whether the members that can vote and pass `counts` are a quorum.
    pub fn has_quorum(&self, counts: impl Fn(&Reach) -> bool) -> bool {
        has_quorum(&self.seats, &self.doubted, counts)
    }

    /// Whether a quorum has itself shown that it is there, and so lately that it is worth acting on unasked.
    /// Being in touch is more lenient: it begins with a seat, and lasts longer on slow links.
    pub fn has_fresh_quorum(&self) -> bool {
        // Our hub's word gives an entrant the same credit.
        let is_met = |seat: &Reach| seat.has_taken_seat || seat.heard_at.is_some();
        self.is_quorate() && self.has_quorum(|it| is_met(it) && it.unheard_for < FRESH_QUORUM)
    }

    /// Whether there would be a quorum if all the silent came back as they were.
    pub fn could_have_quorum(&self) -> bool {
        are_quorum(&self.seats, &self.doubted, |seat| {
            seat.standing == Standing::Sure && !seat.status.is(Flag::Closed)
        })
    }

    /// Whether we reach a quorum, and so does somebody who can propose to it.
    pub fn is_quorate(&self) -> bool {
        self.quorate_since.is_some()
    }

    /// Whether most of our links lose most of their packets, so that the fault is our own.
    pub fn is_badly_linked(&self) -> bool {
        let lossy = self.seats.iter().filter(|seat| seat.loss > 0.5).count();
        lossy > 1 && 2 * lossy >= self.seats.len()
    }

    /// For how long we have had a quorum.
    pub fn quorate_for(&self, now: Time) -> Duration {
        now - self.quorate_since.unwrap_or(now)
    }

    /// This peer itself has not been running, so nothing has lasted since before.
    pub fn handle_sleep(&mut self, now: Time, net: &mut dyn Net, slept: Duration) {
        (self.quorate_since, self.surveyed) = (None, None);
        for (peer, contact) in &mut self.contacts {
            contact.chase = Chase::default();
            if slept > BEAT + PATIENCE {
                net.note(now, Fact::Present(*peer, false));
            }
        }
    }

    /// For how long `seat` has been silent while a quorum was not.
    pub fn silent_for(&self, now: Time, seat: &Reach) -> Duration {
        let since = self.quorate_since.filter(|_| !seat.stirring);
        seat.absence.min(now - since.unwrap_or(now))
    }

    /// Whether `seat` has restarted, and has long had a quorum to ask for a new one. That it is heard
    /// is then no reason to keep the old: whoever has a copy of its disk can be heard.
    pub fn has_overstayed(&self, now: Time, seat: &Reach) -> bool {
        let waited = seat.restarted_at.map(|at| self.quorate_for(now).min(now - at));
        waited.is_some_and(|waited| waited > 2 * DROP_AFTER + 8 * self.round_trip())
    }

    fn beat(&self) -> Duration {
        beat(self.seats.len())
    }

    /// The silence after which a beat or a bulletin is late.
    fn overdue(&self) -> Duration {
        self.beat() + OVERDUE
    }

    /// The silence after which a member is out of touch: a beat and several probes.
    pub fn patience(&self) -> Duration {
        self.beat() + PATIENCE + 2 * self.round_trip
    }

    /// Whether the seated life of `member` has lately been heard, and was there to stay.
    pub fn is_present(&self, member: &DeviceId) -> bool {
        self.seats().iter().find(|it| it.device == *member).is_some_and(|it| {
            it.stays() && it.standing == Standing::Sure && it.unheard_for < self.patience()
        })
    }

    /// The silence of a member who has missed neither a beat nor a probe, at most.
    pub fn lately(&self) -> Duration {
        self.overdue() + PROBE_EVERY + self.round_trip()
    }

    /// The median over the hub's links, and more if the leader's uplink is thin. A crowd's leader also
    /// computes for long, and what it says takes two more hops.
    pub fn round_trip(&self) -> Duration {
        let trips = 1 + u32::from(self.seats.len() > CROWD);
        trips * self.round_trip + self.slack() + computing(self.seats.len())
    }

    /// What the leader's thin uplink adds to a round trip.
    pub fn slack(&self) -> Duration {
        slack(self.thin_kbit)
    }

    /// Whether the leader's uplink is thin.
    pub fn is_thin(&self) -> bool {
        self.thin_kbit > 0
    }

    pub fn set_status(&mut self, seat: SeatIndex, status: Status) {
        self.seats[usize::from(seat)].status = status;
    }

    /// Whether the call is so large that downloads, commits and anything that all members do are dear.
    pub fn is_large(&self) -> bool {
        self.seats.len() > 2 * FEW
    }

    pub fn seats(&self) -> &[Reach] {
        &self.seats
    }

    pub fn reach(&self, seat: SeatIndex) -> &Reach {
        &self.seats[usize::from(seat)]
    }

    pub fn contact(&self, peer: &Incarnation) -> Option<&Contact> {
        self.contacts.get(peer)
    }

    pub fn contact_mut(&mut self, peer: &Incarnation) -> Option<&mut Contact> {
        self.contacts.get_mut(peer)
    }

    pub fn contacts(&self) -> impl Iterator<Item = (&Incarnation, &Contact)> {
        self.contacts.iter()
    }
}

/// Whether those of `seats` that can vote and pass `counts` are a quorum.
pub(crate) fn has_quorum(
    seats: &[Reach],
    doubted: &[DeviceId],
    counts: impl Fn(&Reach) -> bool,
) -> bool {
    are_quorum(seats, doubted, |seat| seat.can_vote() && counts(seat))
}

fn are_quorum(seats: &[Reach], doubted: &[DeviceId], counts: impl Fn(&Reach) -> bool) -> bool {
    let mut voters = seats.iter().filter(|seat| counts(seat) && !doubted.contains(&seat.device));
    voters.nth(seats.len() / 2).is_some()
}

impl Reach {
    /// Whether our own link to it has just worked both ways.
    pub fn is_near(&self) -> bool {
        self.own_silence < BEAT + PATIENCE
    }

    /// Whether its address is the seat's. A stranger comes to us, and must not hide that of the seated life.
    fn is_home(&self) -> bool {
        self.standing == Standing::Sure || self.has_taken_seat && !self.status.is(Flag::Stranger)
    }

    /// Whether it is there, and has not closed the call.
    pub fn takes_part(&self) -> bool {
        self.in_touch && !self.status.is(Flag::Closed)
    }

    /// Whether it is there to stay. One who is leaving may only have tried this branch, and be in another.
    pub fn stays(&self) -> bool {
        self.in_touch && !self.status.is(Flag::Leaving)
    }

    /// Whether it is there, and would answer a ballot.
    pub fn can_vote(&self) -> bool {
        self.takes_part() && self.standing == Standing::Sure && !self.status.is(Flag::Unwritable)
    }

    /// Whether it is there, and says that it has the key.
    pub fn holds_key(&self) -> bool {
        self.in_touch && self.standing == Standing::Sure && !self.status.is(Flag::Keyless)
    }
}

impl Contact {
    fn new(now: Time, device: DeviceId) -> Self {
        let (status, view, admitted_until) = Default::default();
        Self {
            device,
            status,
            view,
            admitted_until,
            seat: Cell::default(),
            met_at: now,
            may_be_deaf: None,
            has_knocked: false,
            introduced: None,
            seated_at: None,
            answered_at: None,
            deposed_at: None,
            beyond_since: None,
            greeted_at: None,
            used_at: now,
            status_at: None,
            informed_at: None,
            chase: Chase::default(),
            role: Role::Guest,
        }
    }
}
