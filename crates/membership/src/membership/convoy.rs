//! A camp that was dropped, or has restarted, returns in one view and with one download.
//!
//! Each knock says how many are cut off with its sender. The proposer gives these *passengers* a key
//! for the occasion, and waits for the rest. It then sends the views that they have missed, the step
//! that seats them and their Welcome as one multicast, which crosses a backhaul once.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{Time, ms, wire};
use muster_consensus::Step;
use muster_keys::{Holder, Welcome};
use muster_net::{Delivery, Fact, Net, Site};
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::history::Leg;
use crate::knocking::Bout;
use crate::message::{Addresses, Application, Fetch, Flag, Message};
use crate::tuning::GUEST_LIFE;
use crate::{Ticket, View, ViewNumber};

/// Fewer are not worth a multicast.
const FEWEST: usize = 4;
/// The longest that the first of a side waits for the last.
pub(super) const BOARDING: Duration = ms(600);
/// A shorter round trip says nothing of how soon the rest will come.
const LAN: Duration = ms(15);
/// What each passenger's knock may add to the wait for an answer.
const TURN: Duration = ms(8);
/// Those whose views are fewer apart share the download of the earliest.
const ALIKE: u32 = 8;
/// A longer download could not be cut into shards.
const MAX_BYTES: usize = 48_000;

/// What a convoy brings.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Download {
    legs: Vec<Leg>,
    hints: Addresses,
    /// The view that those lead to, in which `step` is proposed.
    view: ViewNumber,
    step: Arc<Step>,
    addresses: Addresses,
    welcome: Arc<Welcome>,
}

/// Those who have the key of our circle, since when, and what they lack until it is sent.
#[derive(Default)]
pub(super) struct Passengers(BTreeMap<Holder, (Time, Option<Fetch>)>);

impl Application {
    /// Whether its sender is one of several who are cut off in one camp.
    fn is_of_a_camp(&self) -> bool {
        usize::from(self.company) >= FEWEST && self.in_camp && self.lacks.issuer.is_none()
    }
}

impl Membership {
    /// Whether the sender of `application` is one of a camp that returns to `view` together.
    pub(super) fn is_passenger(&self, view: &View, application: &Application) -> bool {
        let has_restarted = |it: &Application| self.camp_of_last_life(view, it).is_some();
        let fellows =
            self.agenda.applications().filter(|it| it.lacks.have == application.lacks.have);
        (application.is_of_a_camp() && view.dropped(&application.request.claim.device))
            || (has_restarted(application)
                && fellows.filter(|it| has_restarted(it)).count() >= FEWEST)
    }

    /// Where the seated life heard multicast, if `application` is from a later one.
    fn camp_of_last_life(&self, view: &View, application: &Application) -> Option<Site> {
        let claim = &application.request.claim;
        let seat = view.seat(&claim.device).filter(|it| it.incarnation != claim.incarnation)?;
        let status = self.presence.contact(&seat.incarnation)?.status;
        status.site.filter(|_| status.is(Flag::InCamp) && application.lacks.issuer.is_none())
    }

    /// Gives a passenger our key, once. A knock can be replayed.
    pub(super) fn board(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        application: &Application,
    ) {
        let site = application.site.or(self.camp_of_last_life(view, application));
        let claim = &application.request.claim;
        let passenger = (claim.device, claim.incarnation);
        match self.catch_up.passengers.0.get_mut(&passenger) {
            Some((_, lacks)) => lacks.iter_mut().for_each(|it| *it = application.lacks.clone()),
            None => {
                self.catch_up
                    .passengers
                    .0
                    .insert(passenger, (now, Some(application.lacks.clone())));
                net.note(now, Fact::Site(passenger.1, site));
                net.note(now, Fact::InCamp(passenger.1, true));
                let key = net.convene(now);
                match self.briefing(view) {
                    first if first.is_empty() => {
                        self.send(now, net, passenger.1, Message::Board(key))
                    }
                    mut parcel => {
                        parcel.push(Message::Board(key));
                        self.send_parcel(now, net, passenger.1, &parcel)
                    }
                }
            }
        }
    }

    /// Until when the passengers who have asked wait for the rest of their side, while those keep coming.
    pub(super) fn convoy_due(&self, now: Time, net: &dyn Net, view: &View) -> Option<Time> {
        let returns =
            |it: &&Application| it.is_of_a_camp() && view.dropped(&it.request.claim.device);
        let aboard = || self.agenda.applications().filter(returns);
        let came = || aboard().filter_map(|it| self.agenda.applied_at(it.request.claim.device));
        let dropped = || view.absent.iter().filter(|gone| gone.dropped);
        let outside = |it: &Application| {
            let back = view.seats.iter().filter(|seat| {
                seat.since > it.lacks.have && self.presence.site_of(&seat.device) == it.site
            });
            let left = self.history.as_ref().and_then(|history| history.at(it.lacks.have));
            let back = back.filter(|seat| {
                left.is_some_and(|left| left.seat_of((seat.device, seat.incarnation)).is_some())
            });
            usize::from(it.company).saturating_sub(back.count())
        };
        let side = aboard().map(outside).max()?.min(dropped().count());
        // Those who healed as they were dropped have had no reason to ask until now.
        let before = self.history.as_ref()?.at(ViewNumber(view.number.0 - 1));
        let is_fresh =
            dropped().any(|gone| before.is_none_or(|it| it.seat(&gone.device).is_some()));
        let last = came().chain(is_fresh.then_some(self.round.began_at)).max()?;
        let lull = 3 * self.presence.round_trip() + 2 * net.pressure(now).wait.likely;
        // On a LAN it is their processors that make them late. Whoever missed this view would lose the
        // voices of its own side until the next.
        let lull = if self.presence.round_trip() < LAN { BOARDING } else { lull };
        let due = (last + lull).min(came().min()? + BOARDING);
        Some(if aboard().count() < side { due } else { now })
    }

    /// Sends the passengers whom `step` seats their download, and becomes their guide.
    pub(super) fn send_convoys(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        next: &View,
        step: &Arc<Step>,
    ) {
        let Some(view) = self.view().cloned() else { return };
        let may_see = |who: &Holder| self.horizon(now, &view, *who) == Some(view.number);
        let is_private = self.catch_up.passengers.0.keys().all(may_see);
        let mut convoys = BTreeMap::<ViewNumber, Vec<(Holder, Fetch)>>::new();
        for (who, (_, lacks)) in &mut self.catch_up.passengers.0 {
            if let Some(lacks) = lacks.take_if(|_| next.seat_of(*who).is_some()) {
                convoys.entry(lacks.have).or_default().push((*who, lacks));
            }
        }
        while let Some((have, mut convoy)) = convoys.pop_first() {
            let later = convoys.split_off(&ViewNumber(have.0.saturating_add(ALIKE)));
            convoy.extend(std::mem::replace(&mut convoys, later).into_values().flatten());
            let leaves = convoy.iter().map(|(_, lacks)| lacks.leaves.clone());
            let leaves = leaves.reduce(|all, more| all.shared_with(&more)).unwrap_or_default();
            let welcome = self.key.welcome(next, step, &leaves);
            let is_abroad = convoy.iter().any(|(who, _)| net.way(now, &who.1).abroad);
            let fewest = if is_abroad { 2 } else { FEWEST };
            let download = welcome.filter(|_| is_private && convoy.len() >= fewest);
            let aboard = Vec::from_iter(convoy.iter().map(|(who, _)| *who));
            let download =
                download.and_then(|it| self.download(net, (&aboard, have), (next, step), it));
            match download.filter(|bytes| bytes.len() <= MAX_BYTES) {
                Some(download) => {
                    let to = Vec::from_iter(convoy.iter().map(|(who, _)| who.1));
                    net.send(now, &to, Delivery::Convoy, &download);
                    for (who, lacks) in convoy {
                        self.catch_up.wards.note_welcomed(now, who, next, lacks.leaves);
                    }
                }
                None => self.catch_up.wards.serve_soon(convoy),
            }
        }
    }

    fn download(
        &self,
        net: &dyn Net,
        (passengers, have): (&[Holder], ViewNumber),
        (next, step): (&View, &Arc<Step>),
        welcome: Arc<Welcome>,
    ) -> Option<Vec<u8>> {
        let history = self.history.as_ref()?;
        let view = history.view();
        let legs = history.plan(passengers, history.at(have)?, None, view.number);
        (legs.last().map_or(have, Leg::last) == view.number).then_some(())?;
        Some(wire::encode(&Message::Convoy(Arc::new(Download {
            legs,
            hints: self.all_hints(net, view),
            view: view.number,
            step: step.clone(),
            addresses: self.hints(net, next, |seat| seat.since == next.number),
            welcome,
        }))))
    }

    /// Gives up our key once nobody can ask for a lost shard any more.
    pub(super) fn end_convoys(&mut self, now: Time, net: &mut dyn Net) {
        let boarded_at = self.catch_up.passengers.0.values().map(|(at, _)| *at).max();
        if boarded_at.is_some_and(|at| now - at > GUEST_LIFE / 2) && !self.is_recovering() {
            self.catch_up.passengers.0.clear();
            net.note(now, Fact::Adjourned);
        }
    }

    /// Whether we would be a passenger if we have been dropped.
    pub(super) fn is_one_of_a_camp(&self) -> bool {
        self.petition.application().is_some_and(Application::is_of_a_camp)
    }

    /// Cuts a `turn` down to one door, and lets the others have theirs. A whole camp sees a heal at
    /// once, and each knock that is answered costs its wireless network six packets.
    pub(super) fn knock_once(&self, now: Time, bout: &mut Bout, turn: &mut Vec<SocketAddr>) {
        let leader = self.view().and_then(|view| self.notes.addresses.get(&view.leader));
        // The last is where a sign points.
        let likely = self.invitation.ticket().into_iter().flat_map(Ticket::addresses);
        let likely = likely.chain(leader.copied()).find(|it| turn.contains(it));
        let door = likely.or(turn.last().copied());
        *turn = Vec::from_iter(door);
        let company = self.petition.application().map_or(0, |it| it.company);
        bout.hold(now + 2 * self.presence.round_trip() + TURN * company.into());
    }

    /// Leaves the air to the convoy that we are told to expect.
    pub(super) fn await_convoy(&mut self, now: Time, net: &dyn Net) {
        self.catch_up.put_off(now + BOARDING + 2 * self.fetch_trip(now, net));
    }

    pub(super) fn handle_board(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        sender: Holder,
        key: [u8; 16],
    ) {
        if self.expects_convoy(sender) {
            net.note(now, Fact::Convener(sender.1, key));
            self.await_convoy(now, net);
        }
    }

    pub(super) fn handle_convoy(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        sender: Holder,
        download: &Download,
    ) {
        if self.expects_convoy(sender) {
            let Download { legs, hints, view, step, addresses, welcome } = download;
            if !legs.is_empty() {
                self.handle_legs(now, net, sender, legs.clone(), hints.clone());
            }
            self.handle_seating(now, net, sender, *view, vec![step.clone()], addresses.clone());
            self.handle_welcome(now, &sender.0, view.next(), welcome.clone());
        }
    }

    /// Any passenger could have sealed a convoy, so it is not for one who would take its sender's word.
    fn expects_convoy(&self, sender: Holder) -> bool {
        self.petition.application().is_some()
            && self.view().is_some()
            && self.anchor().is_none()
            && self.may_know_better(&sender.0)
            && !self.has_closed()
    }
}
