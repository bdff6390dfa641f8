//! Who is at the other end of each link, and whom this peer can reach.
//!
//! Reaching someone means that the link works both ways, so a member who is heard by all but hears
//! nobody counts as silent. Silence is counted only while we reach a quorum: after an outage that
//! hid everybody from everybody, all clocks start again.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_consensus::MAX_MEMBERS;
use muster_keys::Holder;
use muster_link::{DeviceId, Incarnation, Links, Role, Time, ms};

use crate::limits::{GUESTS_OF_ONE_DEVICE, MAX_GUESTS};
use crate::message::{Flag, Status};
use crate::tuning::{GUEST_LIFE, PROBE_EVERY, PROBE_FOR, heartbeat, lost_tries, slack};
use crate::{SeatIndex, Standing, View, ViewNumber, Voice, is_quorum};

#[derive(Default)]
pub(crate) struct Presence {
    /// One for each open link.
    contacts: BTreeMap<Incarnation, Contact>,
    /// The last survey: one for each seat of the newest view.
    seats: Vec<Reach>,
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
    pub status: Status,
    /// The newest view that it has shown a sign of.
    pub view: ViewNumber,
    /// When it last knocked, answered or was introduced.
    pub met_at: Time,
    /// Until when it may fetch views without being listed.
    pub admitted_until: Time,
    /// Until when it is too busy to be asked for views, if another can be.
    pub busy_until: Time,
    /// If we escort it to its seat.
    pub escort: Option<Escort>,
    /// We still heard it when it lost its seat, so its knocks are no sign that it hears us.
    pub may_be_deaf: bool,
    /// When it and we last came to be seated together. Nobody is expected to be heard before.
    seated_at: Option<Time>,
    used_at: Time,
    probed_at: Option<Time>,
    role: Role,
}

/// What we have sent a peer that waits for a seat.
#[derive(Clone, Copy)]
pub(crate) struct Escort {
    pub view: ViewNumber,
    pub until: Time,
}

/// How one seat is reached.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    pub device: DeviceId,
    /// The incarnation that speaks for the device now: the seated one, unless it has restarted.
    pub voice: Incarnation,
    pub standing: Standing,
    pub status: Status,
    pub heard_at: Option<Time>,
    /// How long the link has not worked both ways.
    pub silence: Duration,
    pub in_touch: bool,
    /// It is heard again after a break, and has yet to show whether it hears us.
    pub stirring: bool,
    pub loss: f32,
}

impl Presence {
    /// Opens a link to an incarnation of a device, or keeps it open. False if there is no room.
    pub fn meet(
        &mut self,
        now: Time,
        links: &mut Links,
        (device, peer): Holder,
        hint: Option<SocketAddr>,
    ) -> bool {
        if peer == links.incarnation()
            || !(self.contacts.contains_key(&peer) || self.make_room(now, links, device))
        {
            return false;
        }
        let contact = self.contacts.entry(peer).or_insert(Contact::new(now, device));
        // Anybody can claim another's incarnation, but cannot take its link from it.
        if contact.device != device {
            return false;
        }
        (contact.met_at, contact.used_at) = (now, now);
        links.open(now, peer, contact.role, hint);
        true
    }

    /// Closes the stalest guest of `device`, if it has its share, or of all who are not admitted, if
    /// there are too many. So nobody can crowd out a joiner by knocking under many incarnations.
    fn make_room(&mut self, now: Time, links: &mut Links, device: DeviceId) -> bool {
        let guests = || self.contacts.iter().filter(|(_, contact)| contact.role == Role::Guest);
        let own = || guests().filter(|(_, contact)| contact.device == device);
        let stalest = if own().count() >= GUESTS_OF_ONE_DEVICE {
            own().min_by_key(|(peer, contact)| {
                (links.health(peer).and_then(|health| health.heard_at), contact.met_at)
            })
        } else if self.contacts.len() >= MAX_MEMBERS + MAX_GUESTS {
            guests()
                .filter(|(_, contact)| now >= contact.admitted_until)
                .min_by_key(|(_, contact)| contact.met_at)
        } else {
            return true;
        };
        let Some(peer) = stalest.map(|(peer, _)| *peer) else { return false };
        links.close(&peer);
        self.contacts.remove(&peer);
        true
    }

    /// Opens the links that a new view calls for. `own_since` is the view that gave our seat.
    pub fn seat(
        &mut self,
        now: Time,
        links: &mut Links,
        view: &View,
        own_since: ViewNumber,
        addresses: &BTreeMap<DeviceId, SocketAddr>,
    ) {
        let me = links.incarnation();
        let fresh = std::mem::replace(&mut self.own_since, own_since) != own_since;
        for seat in view.seats.iter().filter(|seat| seat.incarnation != me) {
            let contact =
                self.contacts.entry(seat.incarnation).or_insert(Contact::new(now, seat.device));
            contact.device = seat.device;
            if fresh || contact.seated_at.is_none() || seat.since == view.number {
                contact.seated_at = Some(now);
                contact.role = Role::Member(heartbeat(view.seats.len(), false));
                links.open(
                    now,
                    seat.incarnation,
                    contact.role,
                    addresses.get(&seat.device).copied(),
                );
            }
        }
    }

    /// Gives each link its role, and closes those that have no more use. `former_side` tells the
    /// dropped with whom we still share a key.
    pub fn arrange(
        &mut self,
        now: Time,
        links: &mut Links,
        view: &View,
        me: Holder,
        former_side: impl Fn(Holder) -> bool,
    ) {
        let pace =
            Role::Member(heartbeat(view.seats.len(), view.leader == me.0 && !self.is_thin()));
        let (listed, patience) = (view.seat(&me.0).is_some(), self.patience());
        self.contacts.retain(|peer, contact| {
            let seat = view.seat(&contact.device);
            let seated = seat.is_some_and(|seat| seat.incarnation == *peer);
            let companion = former_side((contact.device, *peer));
            let heard_at =
                || links.health(peer).and_then(|health| health.heard_at).unwrap_or_default();
            if seated || companion {
                contact.used_at = now;
            } else if seat.is_some() {
                contact.used_at = contact.used_at.max(heard_at());
            }
            if !seated && contact.seated_at.take().is_some() {
                contact.may_be_deaf = now - heard_at() < patience;
            }
            let member =
                companion || (listed && seat.is_some() && (seated || now - heard_at() < PROBE_FOR));
            let role = if member { pace } else { Role::Guest };
            let keep = now - contact.used_at < GUEST_LIFE;
            if !keep {
                links.close(peer);
            } else if std::mem::replace(&mut contact.role, role) != role {
                links.open(now, *peer, role, None);
            }
            keep
        });
    }

    /// Looks at every link, and notes the proven addresses of seats. True if one of those is new.
    pub fn survey(
        &mut self,
        now: Time,
        links: &Links,
        view: &View,
        (me, status): (Holder, Status),
        addresses: &mut BTreeMap<DeviceId, SocketAddr>,
    ) -> bool {
        let mut moved = false;
        let beat = heartbeat(view.seats.len(), false);
        let reach = |device, voice, status, heard_at, silence| Reach {
            device,
            voice,
            standing: Standing::Sure,
            status,
            heard_at,
            silence,
            in_touch: false,
            stirring: false,
            loss: 0.0,
        };
        self.seats.clear();
        self.seats.extend(view.seats.iter().map(|seat| match seat.device == me.0 {
            true => reach(me.0, me.1, status, Some(now), Duration::ZERO),
            false => reach(seat.device, seat.incarnation, Status::default(), None, Duration::MAX),
        }));
        let mut trips = Vec::with_capacity(self.contacts.len());
        for (peer, contact) in &self.contacts {
            let Some(health) = links.health(peer) else { continue };
            trips.extend(health.heard_at.map(|_| health.round_trip));
            let Some(seat) = self
                .seats
                .iter_mut()
                .find(|seat| seat.device == contact.device && seat.device != me.0)
            else {
                continue;
            };
            if health.heard_at < seat.heard_at || (health.heard_at.is_none() && seat.voice != *peer)
            {
                continue;
            }
            // Word that we were heard is up to a heartbeat older than the packet that brings it.
            let both_ways =
                health.heard_at.min(health.in_touch_at.map(|at| at + beat + health.round_trip));
            let silence = both_ways.max(contact.seated_at).map_or(Duration::MAX, |at| now - at);
            *seat = Reach {
                loss: health.loss,
                stirring: health.heard_at.is_some()
                    && now - health.unbroken_since < beat + 2 * health.round_trip,
                ..reach(seat.device, *peer, contact.status, health.heard_at, silence)
            };
            if let Some(address) =
                health.address.filter(|_| health.heard_at.is_some() && silence < beat)
            {
                moved |= addresses.insert(seat.device, address) != Some(address);
            }
        }
        trips.sort_unstable();
        self.round_trip = trips.get(trips.len() / 2).copied().unwrap_or(self.round_trip);
        let leader = self.seats.iter().find(|seat| seat.device == view.leader);
        self.thin_kbit = leader.map_or(0, |leader| leader.status.thin_kbit);
        let same = self.leader.replace(view.leader) == Some(view.leader);
        self.thin_since = self.is_thin().then(|| self.thin_since.filter(|_| same).unwrap_or(now));
        let patience = self.patience();
        for (reach, seat) in self.seats.iter_mut().zip(&view.seats) {
            reach.in_touch = reach.silence < patience && !reach.status.is(Flag::Retired);
            if reach.voice != seat.incarnation {
                reach.standing = Standing::Restarted;
            }
        }
        let quorate = view.seat(&me.0).is_some() && self.has_quorum(|_| true);
        self.quorate_since = quorate.then(|| self.quorate_since.unwrap_or(now));
        // Whoever was cut off with us is back with us, though its next heartbeat has yet to say so.
        let just_back =
            self.quorate_since.is_some_and(|since| now - since < beat + 2 * self.round_trip);
        for seat in self.seats.iter_mut().filter(|seat| just_back || seat.device == me.0) {
            seat.status.set(Flag::NoQuorum, !quorate);
        }
        moved
    }

    /// Probes the members whose heartbeat is overdue, and returns when to look again.
    pub fn probe_overdue(&mut self, now: Time, links: &mut Links) -> Time {
        let overdue = heartbeat(self.seats.len(), false) + PROBE_EVERY;
        let regained = self.quorate_since.is_some_and(|since| now - since < PROBE_FOR);
        let mut next = overdue;
        for at in 0..self.seats.len() {
            let Reach { voice, silence, .. } = self.seats[at];
            if regained || silence < PROBE_FOR {
                next = next.min(overdue.saturating_sub(silence));
                if let Some(late) = self.doubted_for(now, silence).checked_sub(overdue) {
                    self.probe(now, links, &voice, PROBE_EVERY.max(late / 3));
                }
            }
        }
        now + next.max(PROBE_EVERY)
    }

    /// Silence from before a quorum came back is no reason to probe less often now.
    fn doubted_for(&self, now: Time, silence: Duration) -> Duration {
        let overdue = heartbeat(self.seats.len(), false) + PROBE_EVERY;
        self.quorate_since.map_or(silence, |since| silence.min(overdue + (now - since)))
    }

    /// Asks `peer` for a reply, at most once `every` so often. Queues lengthen the round trip, and
    /// probes must not feed them, so the pace slows with it.
    pub fn probe(&mut self, now: Time, links: &mut Links, peer: &Incarnation, every: Duration) {
        let every = every.max(self.round_trip / 3);
        let due = |contact: &&mut Contact| contact.probed_at.is_none_or(|at| now - at >= every);
        if let Some(contact) = self.contacts.get_mut(peer).filter(due) {
            contact.probed_at = Some(now);
            links.probe(now, peer);
        }
    }

    /// Probes the members that pass `wanted`.
    pub fn probe_seats(&mut self, now: Time, links: &mut Links, wanted: impl Fn(&Reach) -> bool) {
        let voices: Vec<_> =
            self.seats.iter().filter(|seat| wanted(seat)).map(|seat| seat.voice).collect();
        voices.iter().for_each(|voice| self.probe(now, links, voice, PROBE_EVERY));
    }

    /// Whether the members in touch that pass `counts` are a quorum.
    pub fn has_quorum(&self, counts: impl Fn(&Reach) -> bool) -> bool {
        has_quorum(&self.seats, &self.doubted, counts)
    }

    /// Whether there would be a quorum if all the silent came back as they were.
    pub fn could_have_quorum(&self) -> bool {
        are_quorum(&self.seats, &self.doubted, |_| true)
    }

    pub fn is_quorate(&self) -> bool {
        self.quorate_since.is_some()
    }

    /// For how long we have had a quorum.
    pub fn quorate_for(&self, now: Time) -> Duration {
        now - self.quorate_since.unwrap_or(now)
    }

    /// Forgets since when we have had a quorum, because this peer itself was not running.
    pub fn handle_sleep(&mut self) {
        self.quorate_since = None;
    }

    /// For how long `seat` has been silent while a quorum was not.
    pub fn silent_for(&self, now: Time, seat: &Reach) -> Duration {
        let since = self.quorate_since.filter(|_| !seat.stirring);
        seat.silence.min(now - since.unwrap_or(now))
    }

    /// Whether `seat` has left two rounds of probes unanswered, and `rounds` while we had a quorum.
    /// This leaves no time to find a relay, so it is worth something only if a majority agrees.
    pub fn misses(&self, now: Time, seat: &Reach, rounds: u32) -> bool {
        let round = PROBE_EVERY + self.round_trip() + lost_tries(seat.loss);
        let overdue = heartbeat(self.seats.len(), false) + PROBE_EVERY;
        seat.silence >= (overdue + 2 * round).min(self.patience())
            && self.silent_for(now, seat) >= (rounds * round).min(self.patience())
    }

    /// The silence after which a member is out of touch: a heartbeat and several probes.
    pub fn patience(&self) -> Duration {
        heartbeat(self.seats.len(), false) + ms(300) + 2 * self.round_trip
    }

    /// The median over all links, and more if the leader's uplink is thin.
    pub fn round_trip(&self) -> Duration {
        self.round_trip + self.slack()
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

/// Whether those of `seats` that are in touch and pass `counts` are a quorum.
pub(crate) fn has_quorum(
    seats: &[Reach],
    doubted: &[DeviceId],
    counts: impl Fn(&Reach) -> bool,
) -> bool {
    are_quorum(seats, doubted, |seat| seat.in_touch && counts(seat))
}

fn are_quorum(seats: &[Reach], doubted: &[DeviceId], counts: impl Fn(&Reach) -> bool) -> bool {
    let present = seats.iter().filter(|seat| !seat.status.is(Flag::Closed) && counts(seat));
    let voice =
        |seat: &Reach| Voice { standing: seat.standing, doubted: doubted.contains(&seat.device) };
    is_quorum(seats.len(), present.map(voice))
}

impl Reach {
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
            met_at: now,
            busy_until: now,
            escort: None,
            may_be_deaf: false,
            seated_at: None,
            used_at: now,
            probed_at: None,
            role: Role::Guest,
        }
    }
}
