//! Keeping downloads off the backhaul between camps, which voice needs.

use muster_base::{Incarnation, Time, wire};
use muster_keys::{Holder, LeafPrints};
use muster_net::{CROWD, Delivery, Net, Site};

use super::Membership;
use crate::message::{Fetch, Message};
use crate::presence::Reach;
use crate::tuning::{FEW, GUEST_LIFE};
use crate::{View, ViewNumber};

/// So many members of each camp fetch from another camp at once.
const ELDERS: usize = 2;
/// So many members of each site of a crowd serve its newcomers.
const HOSTS: usize = 4;

/// The site of `peer`, if it `lacks` all of a crowd's list and keys, and shares a wireless network or a backhaul.
fn newcomers_site(
    now: Time,
    net: &dyn Net,
    view: &View,
    peer: &Incarnation,
    lacks: &Fetch,
) -> Option<Site> {
    let is_new = view.seats.len() > CROWD
        && lacks.keyed == ViewNumber::default()
        && lacks.kept.is_none()
        && lacks.leaves == LeafPrints::default();
    let way = is_new.then(|| net.way(now, peer))?;
    way.site.filter(|_| way.abroad || (way.near && net.pressure(now).shared))
}

impl Membership {
    /// Whom to ask in the place of a member in another camp. What a backhaul has lost, the whole
    /// camp lacks, and only its most senior members fetch that.
    pub(super) fn elder(&self, now: Time, net: &dyn Net) -> Option<Incarnation> {
        let seniors = self.presence.seats().iter().take_while(|it| it.voice != self.me.1);
        let near = seniors.filter(|it| it.in_touch && net.way(now, &it.voice).near);
        let (elders, tries) = (near.take(ELDERS).collect::<Vec<_>>(), self.catch_up.tries as usize);
        (elders.len() == ELDERS && tries <= ELDERS).then(|| elders[tries % ELDERS].voice)
    }

    /// The leader, if its views come to us across a backhaul.
    pub(super) fn leader_abroad(&self, now: Time, net: &dyn Net) -> Option<Incarnation> {
        let leader = self.view().and_then(|view| view.seat(&view.leader))?.incarnation;
        net.way(now, &leader).abroad.then_some(leader)
    }

    /// Whether `peer` is at our site, and the views of a large call come to both of us across a backhaul.
    pub(super) fn shares_a_long_way(&self, now: Time, net: &dyn Net, peer: &Incarnation) -> bool {
        self.presence.is_large()
            && net.way(now, peer).near
            && self.leader_abroad(now, net).is_some()
    }

    /// Sends each of `to` a short message, on which all will act at once. A camp's copies and their acks
    /// would stand in the way of that, so it gets two multicasts.
    pub(super) fn tell_camp(
        &self,
        now: Time,
        net: &mut dyn Net,
        mut to: Vec<Incarnation>,
        message: &Message,
    ) {
        let bytes = wire::encode(message);
        let keyed = self.presence.seats().iter().filter(|it| it.status.view == self.number());
        let hears = |peer: &Incarnation| to.contains(peer) && net.way(now, peer).in_earshot;
        let camp = Vec::from_iter(keyed.map(|seat| seat.voice).filter(hears));
        if camp.len() > FEW {
            (0..2).for_each(|_| net.send(now, &camp, Delivery::Aloud, &bytes));
            to.retain(|peer| !camp.contains(peer));
        }
        net.send(now, &to, Delivery::Reliable, &bytes);
    }

    /// Whether enough of our site are senior to us, even if one of them has just died.
    pub(super) fn is_junior(&self, now: Time, net: &dyn Net) -> bool {
        let seniors = self.presence.seats().iter().take_while(|it| it.voice != self.me.1);
        seniors.filter(|it| it.in_touch && net.way(now, &it.voice).near).count() > ELDERS
    }

    /// Whether a shared link lies between `entrant` and the leader, and none between it and us.
    pub(super) fn is_nearer_than_leader(
        &self,
        now: Time,
        net: &dyn Net,
        view: &View,
        entrant: &Incarnation,
    ) -> bool {
        let Some(leader) = view.seat(&view.leader) else { return false };
        let (leader, entrant) = (net.way(now, &leader.incarnation), net.way(now, entrant));
        leader.abroad && !entrant.abroad && entrant.site != leader.site && self.has_key()
    }

    /// Who is to serve `entrant`, if it is new to a crowd and at a large site. All name the same one of
    /// the site's elders, so that it gets one download, and its wireless network carries few at a time.
    pub(super) fn host_of(
        &self,
        now: Time,
        net: &dyn Net,
        view: &View,
        entrant: Holder,
        lacks: &Fetch,
    ) -> Option<Incarnation> {
        let site = newcomers_site(now, net, view, &entrant.1, lacks)?;
        let there = self.presence.seats().iter().filter(|it| {
            it.in_touch
                && it.device != view.leader
                && self.presence.site_of(&it.device) == Some(site)
        });
        let there = Vec::from_iter(there.take(HOSTS));
        (there.len() == HOSTS)
            .then(|| there[usize::from(entrant.0.0[0]) % HOSTS].voice)
            .filter(|it| *it != entrant.1)
    }

    /// The newcomers to a crowd who must wait for a seat, because their site's hosts are all busy.
    /// Whoever has a seat and no key is sent every frame and shard by itself.
    pub(super) fn queue_at_sites(&self, now: Time, net: &dyn Net, view: &View) -> Vec<Incarnation> {
        let mut new = Vec::from_iter(self.agenda.applications().filter_map(|it| {
            let claim = &it.request.claim;
            let site = newcomers_site(now, net, view, &claim.incarnation, &it.lacks)?;
            let is_ready = view.seat(&claim.device).is_none()
                && self.is_admitted(view, &it.request)
                && self.may_enter(now, net, view, &claim.incarnation);
            is_ready.then(|| (self.agenda.applied_at(claim.device), claim.incarnation, site))
        }));
        new.sort();
        let seats = self.presence.seats().iter().filter(|it| !new.is_empty() && !it.has_taken_seat);
        let mut busy = Vec::from_iter(seats.filter_map(|it| net.way(now, &it.voice).site));
        new.retain(|(.., site)| {
            busy.push(*site);
            busy.iter().filter(|it| *it == site).count() > HOSTS
        });
        new.into_iter().map(|(_, peer, _)| peer).collect()
    }

    /// Refers an entrant in another camp to a member there, and says if it did. That is done once,
    /// since we may be the only one who can help. One who is not yet `keyed` for its seat is an entrant.
    pub(super) fn send_home(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        entrant: Holder,
        keyed: ViewNumber,
    ) -> bool {
        self.catch_up.sent_home.retain(|_, at| now - *at < GUEST_LIFE);
        if !net.way(now, &entrant.1).abroad
            || self.catch_up.sent_home.contains_key(&entrant.1)
            || view.seat_of(entrant).is_some_and(|seat| seat.since <= keyed)
            || self.horizon(now, view, entrant) != Some(view.number)
        {
            return false;
        }
        // Those who share no site count as one.
        let seats = self.presence.seats();
        let shared = |peer: &Incarnation| {
            let is_at =
                |it: &Reach, site| it.voice != *peer && net.way(now, &it.voice).site == Some(site);
            let own = net.own().site;
            net.way(now, peer)
                .site
                .filter(|site| Some(*site) == own || seats.iter().any(|it| is_at(it, *site)))
        };
        let site = shared(&entrant.1);
        let seats = seats.iter().zip(&view.seats);
        // The senior half has the most history.
        let mut hosts: Vec<_> = seats
            .filter(|(it, seat)| {
                seat.since < view.number && self.presence.is_prompt(it) && it.holds_key()
            })
            .filter(|(it, _)| {
                ![entrant.0, self.me.0].contains(&it.device) && shared(&it.voice) == site
            })
            .filter_map(|(it, _)| self.address_of(net, &it.voice))
            .collect();
        hosts.truncate(hosts.len().div_ceil(2));
        self.random.shuffle(&mut hosts);
        let Some(host) = hosts.pop() else { return false };
        self.catch_up.sent_home.insert(entrant.1, now);
        self.send(now, net, entrant.1, Message::TryAt(host));
        true
    }
}
