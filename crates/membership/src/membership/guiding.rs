//! Bringing an entrant in, so that all it needs is in hand when its certificate comes.
//!
//! Its knock says what it lacks, and the proposer becomes its *guide*, or across a backhaul the member
//! at whom it knocks. Where neither can, the member from which it then fetches does. The guide sends the
//! views that it lacks and, when a proposal seats it, that step, its Welcome and the key tree, while
//! the members vote.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{DeviceId, Digest, Time, wire};
use muster_consensus::{MAX_AHEAD, Step};
use muster_keys::{Holder, LeafPrints};
use muster_net::{Delivery, Fact, Net, Past};

use super::Membership;
use super::ahead::Later;
use crate::limits::MAX_GUESTS;
use crate::message::{Addresses, Answer, Application, Fetch, Flag, Guide, Message, Paxos};
use crate::presence::Reach;
use crate::side::may_rush;
use crate::tuning::{GUEST_LIFE, REPEAT_EVERY};
use crate::{Seat, View, ViewNumber};

/// After so many, an entrant leaves it to its knocks to find out what became of its seat.
const MAX_REMINDERS: usize = 3;
/// The proposer guides so many at a time. The rest of a crowd spread over the other members.
pub(super) const MAX_USHERED: usize = 8;
/// With room, it shows a newcomer the way through so many views since its ticket.
const AFFORDABLE_VIEWS: u32 = 64;

#[derive(Default)]
pub(super) struct Wards {
    waiting: BTreeMap<Holder, Ward>,
    /// Whether we took on each knocker, and when. A knock can be replayed, so that is decided once.
    decided: BTreeMap<Holder, (Time, bool)>,
    /// Those of them who have yet to be served.
    due: Vec<(Holder, Fetch)>,
    /// The addresses that the lately absent had proven to us.
    homes: BTreeMap<DeviceId, SocketAddr>,
}

/// One whom we guide.
#[derive(Default)]
struct Ward {
    /// The newest view that we have sent it.
    view: ViewNumber,
    leaves: LeafPrints,
    /// The hash of the proposed view whose keys we have sent it.
    welcomed: Option<Digest>,
    until: Time,
}

impl Wards {
    /// Takes on `entrant`, which has been sent all that it needs for the proposed view `next`.
    pub fn note_welcomed(&mut self, now: Time, entrant: Holder, next: &View, leaves: LeafPrints) {
        let (view, welcomed) = (ViewNumber(next.number.0 - 1), Some(next.hash()));
        self.waiting.insert(entrant, Ward { view, leaves, welcomed, until: now + GUEST_LIFE });
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.due.is_empty()
    }

    /// Takes on those who have said what they lack.
    pub fn serve_soon(&mut self, knockers: Vec<(Holder, Fetch)>) {
        self.due.extend(knockers);
    }
}

impl Ward {
    fn lacks(&self) -> Fetch {
        Fetch { leaves: self.leaves.clone(), ..Fetch::after(self.view) }
    }
}

impl Membership {
    /// Who will send the sender of `application` all that it lacks, unasked, as far as we can tell.
    pub(super) fn usher(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        application: &Application,
    ) -> Option<Guide> {
        let Application { request, lacks, .. } = application;
        let knocker = (request.claim.device, request.claim.incarnation);
        if let Some((at, taken)) = self.catch_up.wards.decided.get(&knocker) {
            return (*taken && now - *at < REPEAT_EVERY).then_some(Guide::Answerer);
        }
        if let Some(site) = application.site.filter(|_| view.seat_of(knocker).is_none()) {
            net.note(now, Fact::Site(knocker.1, Some(site)));
        }
        let is_level = view.seat_of(knocker).is_some() && lacks.keyed >= view.number;
        let may_see = self.horizon(now, view, knocker) == Some(view.number);
        if is_level || !may_see || lacks.have > view.number || knocker.0 == self.me.0 {
            return None;
        }
        if self.is_passenger(view, application) {
            if self.round.campaign.is_ours() && self.presence.is_quorate() {
                self.meet_at_home(now, net, view, knocker);
                self.board(now, net, view, application);
            }
            return Some(Guide::Convoy);
        }
        // Only the issuer's word spares a newcomer the views since an old ticket.
        // But that may be cut off, and where there is room a few jumps cost less than finding out.
        let can_vouch = |(reach, seat): (&Reach, &Arc<Seat>)| {
            lacks.is_for_issuer(&reach.voice)
                && seat.since <= lacks.have
                && self.presence.is_prompt(reach)
        };
        let has_issuer = self.presence.seats().iter().zip(&view.seats).any(can_vouch);
        let affords = self.round.campaign.is_ours()
            && (net.pressure(now).is_roomy() || (self.presence.is_large() && !has_issuer))
            && view.number.0 - lacks.have.0 < AFFORDABLE_VIEWS;
        let needs_issuer = lacks.whole && is_stale(lacks.have, view.number) && !affords;
        if needs_issuer && !lacks.is_for_issuer(&self.me.1) {
            return None;
        } else if !needs_issuer
            && !self.round.campaign.is_ours()
            && !self.is_nearer_than_leader(now, net, view, &knocker.1)
        {
            let leader = self.presence.reach(view.index(&view.leader)?);
            let is_far = net.way(now, &knocker.1).near && !net.way(now, &leader.voice).near;
            let is_able = leader.holds_key() && !leader.status.is(Flag::Leaving);
            let rate = u32::from(leader.status.thin_kbit) * 1_000;
            let is_narrow = self.presence.is_thin() && net.pressure(now).is_narrow_at(rate);
            let will = is_able && leader.device != self.me.0 && !is_narrow && !is_far;
            let door = self.leaders_door(now, net, leader);
            return will.then_some(door.map_or(Guide::Leader, Guide::LeaderAt));
        }
        let wards = &self.catch_up.wards;
        let is_ours = |(who, (_, taken)): &(&Holder, &(Time, bool))| {
            *taken && view.seat_of(**who).is_none() && self.agenda.applied_at(who.0).is_some()
        };
        let takes = self.presence.is_quorate()
            && self.intent.is_in()
            && wards.decided.iter().filter(is_ours).count() < MAX_USHERED
            && !self.is_too_busy_to_serve(now, net)
            && !net.way(now, &knocker.1).abroad
            && (needs_issuer || self.remembers(lacks.have));
        let wards = &mut self.catch_up.wards;
        if wards.decided.len() < MAX_GUESTS {
            wards.decided.insert(knocker, (now, takes));
            wards.due.extend(takes.then(|| (knocker, lacks.clone())));
        }
        takes.then_some(Guide::Answerer)
    }

    /// In a small call a knocker soon tries every door anyway.
    fn leaders_door(&self, now: Time, net: &dyn Net, leader: &Reach) -> Option<SocketAddr> {
        let has_room = net.pressure(now).past == Past::Calm && !self.presence.is_thin();
        let is_heard = leader.heard_at.is_some_and(|at| now - at < self.presence.lately());
        let pays = self.presence.is_large() && has_room && !net.way(now, &leader.voice).abroad;
        net.health(&leader.voice).filter(|link| link.direct && is_heard && pays)?.address
    }

    /// Takes an `answer`'s word on who deals with our knock.
    pub(super) fn await_guide(&mut self, now: Time, net: &mut dyn Net, answer: &Answer) {
        let trip = self.fetch_trip(now, net);
        if let Some(kept) = self.catch_up.kept.clone().filter(|_| self.view().is_none()) {
            self.meet_voters(now, net, &kept);
        }
        let known = self.view().or(self.catch_up.kept.as_ref().filter(|it| it.allows_ahead()));
        let leader = known.and_then(|view| view.seat(&view.leader)).cloned();
        match answer.guide.filter(|_| answer.view > self.number()) {
            Some(Guide::Answerer) => self.catch_up.expect(answer.incarnation, now),
            Some(Guide::Leader | Guide::LeaderAt(_)) => {
                leader.inspect(|it| {
                    _ = self.presence.meet(now, net, (it.device, it.incarnation), None)
                });
                // It may wait for our side.
                let is_of_side = self.petition.company() > 1 && !self.catch_up.is_unguided;
                let wait = if is_of_side && may_rush(&net.pressure(now)) {
                    2 * trip
                } else {
                    trip * 2 / 3
                };
                self.catch_up.put_off(now + wait);
            }
            Some(Guide::Convoy) => self.await_convoy(now, net),
            None if answer.view > self.number() && self.petition.company() > 1 => {
                self.catch_up.handle_unguided()
            }
            None => {}
        }
    }

    /// Serves those whom we have taken on. A nominee has had its requests before it knew that it is one.
    pub(super) fn usher_all(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        self.catch_up.wards.decided.retain(|_, (at, _)| now - *at < GUEST_LIFE);
        if self.round.campaign.is_ours() && self.presence.is_quorate() {
            let decided = &self.catch_up.wards.decided;
            let is_new = |it: &&Application| {
                let claim = &it.request.claim;
                !decided.contains_key(&(claim.device, claim.incarnation))
                    && view.seat_of((claim.device, claim.incarnation)).is_none()
            };
            for application in Vec::from_iter(self.agenda.applications().filter(is_new).cloned()) {
                self.usher(now, net, view, &application);
            }
        }
        self.serve_line(now, net, view);
        // If we have just proposed, one message can hold all.
        if !self.inbox.is_empty() || self.round.unstaged.is_some() {
            return;
        }
        // In a large call the commits are too long to send to one whom the vote is about to drop.
        let next = self.round.proposals.first().filter(|_| self.presence.is_large());
        let next = next.filter(|_| self.has_spare_voters()).map(|(next, _)| next.clone());
        // So it can for a side, if there is room to send it that late.
        let gathers = now < self.round.side_due && may_rush(&net.pressure(now));
        let is_due = |(knocker, _): &mut (Holder, Fetch)| match view.seat_of(*knocker) {
            Some(_) => next.iter().all(|it| !it.dropped(&knocker.0)),
            None => !(gathers && view.dropped(&knocker.0)),
        };
        for (knocker, lacks) in Vec::from_iter(self.catch_up.wards.due.extract_if(.., is_due)) {
            self.meet_at_home(now, net, view, knocker);
            let is_seated = view.seat_of(knocker).is_some();
            // It may be dropped by the vote that is under way, and be seated by the next.
            if is_seated {
                self.guide(now, net, view, knocker, &lacks.leaves);
            }
            self.answer_fetch(now, net, view, knocker, lacks);
            // Without the proposals it would be behind again at once.
            for proposal in self.own_proposals().into_iter().filter(|_| is_seated) {
                self.send(now, net, knocker.1, proposal);
            }
        }
    }

    /// Passes a ballot's message to the members whom we have just brought level. No broadcast reaches
    /// them until they are in touch again.
    pub(super) fn keep_level(&self, now: Time, net: &mut dyn Net, message: &[u8]) {
        let Some(view) = self.view().filter(|_| self.has_room_to_hurry(now, net)) else { return };
        for (who, (at, taken)) in &self.catch_up.wards.decided {
            let seat = view.seat_of(*who).and(view.index(&who.0));
            let is_left_out = seat.is_some_and(|seat| !self.presence.reach(seat).in_touch);
            if *taken && is_left_out && now - *at < REPEAT_EVERY {
                net.send(now, &[who.1], Delivery::Reliable, message);
            }
        }
    }

    /// Opens the link to `knocker` where its device has last proven itself, if we know no better.
    fn meet_at_home(&mut self, now: Time, net: &mut dyn Net, view: &View, knocker: Holder) {
        let seated = view.seat(&knocker.0).map(|seat| seat.incarnation);
        let home = seated.and_then(|life| proven_address(net, &life));
        if let Some(home) = home.or(self.catch_up.wards.homes.get(&knocker.0).copied()) {
            let hint = self.address_of(net, &knocker.1).unwrap_or(home);
            self.presence.meet(now, net, knocker, Some(hint));
            if self.presence.is_large() {
                net.note(now, Fact::Home(knocker.1, home));
            }
        }
        // A large call seldom probes the silent.
        if self.presence.is_large() {
            net.note(now, Fact::Knocked(knocker.1));
        }
    }

    /// Notes where those were whom `view` has taken from `previous`, while we still have their links.
    pub(super) fn note_homes(&mut self, net: &dyn Net, previous: &View, view: &View) {
        let homes = &mut self.catch_up.wards.homes;
        homes.retain(|device, _| view.absentee(device).is_some());
        for seat in previous.seats.iter().filter(|seat| view.seat(&seat.device).is_none()) {
            homes.extend(proven_address(net, &seat.incarnation).map(|home| (seat.device, home)));
        }
    }

    /// Becomes the guide of `entrant`, to which `view` is on its way. Gives the step and the keys of
    /// a proposal that seats it, unless it has had them.
    pub(super) fn guide(
        &mut self,
        now: Time,
        net: &dyn Net,
        view: &View,
        entrant: Holder,
        leaves: &LeafPrints,
    ) -> Option<(Message, Message)> {
        let open = self.open_views().0;
        let wards = &mut self.catch_up.wards.waiting;
        wards.retain(|_, ward| now < ward.until);
        if wards.len() >= MAX_GUESTS && !wards.contains_key(&entrant) {
            return None;
        }
        let ward = wards.entry(entrant).or_default();
        (ward.view, ward.leaves, ward.until) = (view.number, leaves.clone(), now + GUEST_LIFE);
        let last = open.iter().position(|(next, _)| is_entrant(next, entrant, view.number))?;
        let (next, step) = Some(&open[last]).filter(|it| Some(it.0.hash()) != ward.welcomed)?;
        let keys = Message::Welcome(next.number, self.key.welcome(next, step, leaves)?);
        ward.welcomed = Some(next.hash());
        let addresses = self.hints(net, next, |seat| seat.since > view.number);
        let steps = open[..=last].iter().map(|(_, step)| step.clone()).collect();
        Some((Message::Seating(view.number, steps, addresses), keys))
    }

    /// Lets the entrants of a proposed view fetch, and serves those whom we guide.
    pub(super) fn welcome(&mut self, now: Time, net: &mut dyn Net, next: &View, step: &Step) {
        let Some(view) = self.view().cloned() else { return };
        for claim in step.requests().map(|request| &request.claim) {
            if let Some(contact) = self.presence.contact_mut(&claim.incarnation) {
                contact.admitted_until = now + GUEST_LIFE;
            }
            let entrant = (claim.device, claim.incarnation);
            // One who has a seat and lacks only the key has no guide.
            if view.seat_of(entrant).is_some() {
                let leads = next.leader == self.me.0 && !net.pressure(now).is_narrow();
                let leaves = LeafPrints::default();
                let sends = leads && entrant != self.me;
                if let Some(keys) = sends.then(|| self.key.welcome(next, step, &leaves)).flatten() {
                    self.send(now, net, entrant.1, Message::Welcome(next.number, keys));
                }
            } else if let Some(ward) = self.catch_up.wards.waiting.get(&entrant)
                && ward.welcomed != Some(next.hash())
            {
                self.serve(now, net, &view, entrant, ward.lacks());
            }
        }
    }

    /// Tells those whom we guide that `view` seats them, or leads to their seats.
    pub(super) fn update_wards(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        self.lead_wards_on(now, net, view);
        let Wards { waiting, decided, .. } = &mut self.catch_up.wards;
        let seated = waiting.extract_if(.., |who, ward| is_entrant(view, *who, ward.view));
        let seated = Vec::from_iter(seated);
        // Its next absence is another matter.
        decided.retain(|who, _| view.seat_of(*who).is_none_or(|seat| seat.since < view.number));
        for (entrant, ward) in seated {
            let steps = self.history.as_ref().and_then(|all| all.between(ward.view, view.number));
            match steps.as_ref().map(|chain| chain.steps.as_slice()) {
                Some([certified]) if ward.welcomed == Some(view.hash()) => {
                    let paxos = Paxos::Certified(view.hash(), certified.certificate.clone());
                    self.send(now, net, entrant.1, Message::Paxos(ward.view, paxos));
                }
                _ => {
                    // The tree of a view that we were not shown in advance is made with its key.
                    self.follow_keys(now, net);
                    self.serve(now, net, view, entrant, ward.lacks());
                }
            }
        }
    }

    /// Sends the certificate of `view` to those who have had its step on the way to their seats.
    fn lead_wards_on(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let (before, open) = (ViewNumber(view.number.0 - 1), self.open_views().0);
        let last = open.first().and_then(|_| self.certificate_after(before, self.me));
        let Some(message) = last.map(|it| wire::encode(&Message::Paxos(before, it))) else {
            return;
        };
        for (who, ward) in &mut self.catch_up.wards.waiting {
            if ward.view == before && open.iter().any(|it| Some(it.0.hash()) == ward.welcomed) {
                ward.view = view.number;
                net.send(now, &[who.1], Delivery::Reliable, &message);
            }
        }
    }

    /// Keeps the steps that would seat us, for their certificates. Nothing else is done on their word.
    pub(super) fn handle_seating(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        guide: Holder,
        number: ViewNumber,
        steps: Vec<Arc<Step>>,
        addresses: Addresses,
    ) {
        let Some(view) = self.view().cloned().filter(|view| view.number >= number) else {
            return self.park(now, guide, number, Message::Seating(number, steps, addresses));
        };
        let waits = view.seat_of(self.me).is_none() && self.may_know_better(&guide.0);
        let steps = steps.into_iter().skip((view.number.0 - number.0) as usize);
        let mut open = VecDeque::<Later>::new();
        for step in steps.take(1 + MAX_AHEAD).filter(|_| waits) {
            let Some(next) = step.apply(open.back().map_or(&view, |it| &it.view)) else { return };
            open.push_back(Later { view: Arc::new(next), step, ours: None });
        }
        let Some(last) = open.back().filter(|it| it.view.seat_of(self.me).is_some()) else {
            return;
        };
        self.note_addresses(&last.view, &addresses);
        let is_news = self.open_views().0.iter().all(|it| it.0.hash() != last.view.hash());
        let first = open.pop_front().expect("it has a last");
        self.note_proposal(&first.view, &first.step);
        if is_news {
            self.pipeline.later = open;
        }
        self.round.unstaged = Some(now);
        self.try_certificate(now, net, &view);
    }

    /// Asks the other members whom we have met for the certificate of a step that would seat us, if
    /// it is late. Our guide may have been the leader, and have died.
    pub(super) fn await_certificate(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        if self.round.proposals.is_empty() || view.seat(&self.me.0).is_some() {
            return;
        }
        let (first, tries) = (2 * self.fetch_trip(now, net), self.round.complaint.tries() as usize);
        if tries > MAX_REMINDERS {
            return;
        }
        if self.round.complaint.poll(now, first, GUEST_LIFE, &mut self.random) && tries > 0 {
            let others = self.presence.contacts().filter(|(_, contact)| {
                contact.view > ViewNumber::default()
                    && view.seat(&contact.device).is_some_and(|it| it.device != view.leader)
            });
            let other =
                others.map(|(peer, _)| *peer).collect::<Vec<_>>().into_iter().cycle().nth(tries);
            let overdue = wire::encode(&Message::Paxos(view.number, Paxos::Overdue(None, None)));
            other.iter().for_each(|peer| net.send(now, &[*peer], Delivery::Once, &overdue));
        }
        self.wake_by(self.round.complaint.due_at());
    }
}

/// Whether a ticket that names view `named` is so old that its issuer had better show the `newest`.
pub(super) fn is_stale(named: ViewNumber, newest: ViewNumber) -> bool {
    newest.0.saturating_sub(named.0) > 5
}

/// Whether `view` gives `who` a seat from after view `known`.
fn is_entrant(view: &View, who: Holder, known: ViewNumber) -> bool {
    view.seat_of(who).is_some_and(|seat| seat.since > known)
}

fn proven_address(net: &dyn Net, peer: &muster_base::Incarnation) -> Option<SocketAddr> {
    net.health(peer).filter(|link| link.direct && link.in_touch_at.is_some())?.address
}
