//! One list of [`Neighbours`] for all calls: what the host finds goes in, and so does whom they meet.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Time};
use muster_link::{Hail, Hails, Mismatches};
use muster_membership::{Neighbours, Route};
use muster_net::Alias;

use super::other_versions::OtherVersions;
use super::{Action, Peer, StreamAddress};

/// How often the calls are asked whom they have met, and typed addresses are hailed at first.
const ROUND: Duration = Duration::from_secs(1);
/// For how many rounds after an address is typed somebody is likely to be waiting there.
const EAGER_ROUNDS: u32 = 600;
/// After that, hails only keep a NAT open, which commonly takes one in 30 s.
const KEEP_OPEN: Duration = Duration::from_secs(15);

/// What keeps the list current, and the way to typed addresses open.
#[derive(Default)]
pub(super) struct Upkeep {
    pub hails: Hails,
    mismatches: Mismatches,
    pub other_versions: OtherVersions,
    remember_at: Time,
    /// Whether what is saved of the neighbours has changed since the host last took it.
    pub unsaved: bool,
    /// When typed addresses are next hailed, if there are any.
    pub hail_at: Option<Time>,
    rounds: u32,
    pub ways_in: Vec<SocketAddr>,
}

/// The addresses that do not answer a peer, the most important first. A host may know another way there.
#[derive(Debug, Default)]
pub struct Unanswered {
    /// Introducers and members who do not seem to hear us.
    pub awaited: Vec<SocketAddr>,
    /// Where a call that has no company has knocked. Whoever is there may just be in another call.
    pub knocked: Vec<SocketAddr>,
    /// Those of the awaited who are carriers, or may be.
    pub carriers: Vec<SocketAddr>,
}

impl Peer {
    /// Where other devices may be.
    pub fn neighbours(&self) -> &Neighbours {
        &self.neighbours
    }

    /// The neighbours, if [`Neighbours::met`] or [`Neighbours::introducers`] has changed. A host that
    /// saves those gives them back to [`Self::remember`] and [`Self::restore_introducer`].
    pub fn poll_met(&mut self) -> Option<Neighbours> {
        std::mem::take(&mut self.upkeep.unsaved).then(|| self.neighbours.clone())
    }

    /// Says which peers the LAN shows now.
    pub fn set_nearby(&mut self, nearby: Vec<SocketAddr>) {
        self.stir();
        self.neighbours.set_nearby(nearby);
        self.share_neighbours();
    }

    /// Says which of those are carriers. They are asked for introductions for as long as they are
    /// named here, since a router may not turn its own people's packets back to a forwarded port.
    pub fn set_nearby_carriers(&mut self, mut carriers: Vec<SocketAddr>) {
        self.stir();
        carriers.retain(|at| !self.addresses.contains(at));
        self.introducing.iter_mut().for_each(|it| it.set_nearby(&carriers));
    }

    /// Who does not answer. It is empty while all is well, and asking changes nothing.
    pub fn unanswered(&mut self, now: Time) -> Unanswered {
        self.stir();
        let carriers = Vec::from_iter(self.introducing.iter().flat_map(|it| it.awaited(now)));
        let mut all = Unanswered { awaited: carriers.clone(), knocked: Vec::new(), carriers };
        for links in self.calls.branches_mut().map(|it| &mut it.links).chain(self.ringing.links()) {
            all.awaited.extend(links.awaited(now));
            all.knocked.extend(links.knocked_in_vain(now));
        }
        for addresses in [&mut all.awaited, &mut all.knocked] {
            addresses.retain(|at| Alias::at(*at).is_none() && StreamAddress::at(*at).is_none());
        }
        all
    }

    /// Says that a way has opened to one of the [`Self::unanswered`], or that `address` is now reached
    /// by another. It is tried at once.
    pub fn handle_reached(&mut self, now: Time, address: SocketAddr) {
        self.stir();
        self.introducing.iter_mut().for_each(|it| it.handle_reached(now, address));
        for links in self.calls.branches_mut().map(|it| &mut it.links).chain(self.ringing.links()) {
            links.handle_reached(now, address);
        }
    }

    /// Takes an address that a person typed. Calls knock there, and the peer hails it from time to
    /// time, so that whoever is there can get through our NAT. A card holder there is asked for
    /// introductions.
    pub fn add_typed(&mut self, address: SocketAddr) {
        self.stir();
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        self.neighbours.add_typed(address);
        self.introducing.iter_mut().for_each(|it| it.consult(address));
        (self.upkeep.hail_at, self.upkeep.rounds) = (Some(Time::default()), 0);
        self.share_neighbours();
    }

    /// Takes back [`Self::add_typed`], as when a typed name no longer leads there.
    pub fn remove_typed(&mut self, address: SocketAddr) {
        self.stir();
        self.neighbours.remove_typed(address);
        self.share_neighbours();
    }

    /// Says where a device was met. Members of calls are remembered without this.
    pub fn remember(&mut self, device: DeviceId, address: SocketAddr) {
        self.stir();
        self.remember_all(vec![(device, address)]);
    }

    /// Where others can reach this peer, best first.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// Changes [`super::Config::addresses`], and tells the members of every call.
    pub fn set_addresses(&mut self, now: Time, addresses: Vec<SocketAddr>) {
        self.stir();
        for call in self.calls.branches_mut() {
            call.links.set_addresses(now, &addresses);
        }
        self.introducing.iter_mut().for_each(|it| it.handle_move());
        self.neighbours.set_own(&addresses);
        self.addresses = addresses;
        self.share_neighbours();
    }

    /// Says which network the host is on, before [`Self::set_addresses`] if both change. Without it
    /// the peer learns that from multicast, and anew after each restart or move.
    pub fn set_site(&mut self, now: Time, site: Option<crate::Site>) {
        self.stir();
        self.calls.branches_mut().for_each(|call| call.links.set_network(now, site));
        self.site = site;
    }

    /// Says which addresses every ticket must name: one on each network that the host is on.
    pub fn set_ways_in(&mut self, ways_in: Vec<SocketAddr>) {
        self.stir();
        self.upkeep.ways_in = ways_in;
    }

    /// How each other member of a call is reached.
    pub fn routes(&self, branch_id: BranchId) -> Vec<Route> {
        self.calls.branch(branch_id).iter().flat_map(|it| it.membership.routes(&it.links)).collect()
    }

    /// The view that seats a `speaker` who is played in `branch_id`. It may be that of a related call.
    pub fn heard_through(&self, branch_id: BranchId, speaker: &DeviceId) -> Option<&crate::View> {
        let playing =
            self.calls.branches().filter(|held| held.line().heard_in(speaker) == Some(branch_id));
        let mut views = playing.filter_map(|held| Some(&**held.membership.view()?));
        views.find(|view| view.seat(speaker).is_some())
    }

    /// Whether the path to `address` drops long datagrams, so that they go there in slices.
    pub fn is_narrow(&self, address: SocketAddr) -> bool {
        self.widths.is_narrow(address)
    }

    /// A few of the neighbours in reach that speak another wire format, and which.
    pub fn other_versions(&self) -> impl Iterator<Item = (SocketAddr, u8)> {
        self.upkeep.other_versions.list()
    }

    pub(super) fn handle_other_version(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        self.actions.extend(self.upkeep.mismatches.reply(now, from, datagram).map(Action::Send));
        if let Some(version) = Mismatches::replied(datagram)
            && self.neighbours.ranked().contains(&from)
        {
            self.upkeep.other_versions.handle_mismatch(from, version);
        }
    }

    /// Returns whether the datagram is a hail, or the reply to one.
    pub(super) fn handle_hail(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some(reply) = self.upkeep.hails.reply(now, from, datagram) else {
            let Some((hail, _)) = Hail::replied(datagram) else { return false };
            self.upkeep.other_versions.handle_own_version(from);
            self.widths.handle_reply(now, hail);
            self.introducing.iter_mut().for_each(|it| it.handle_hail_reply(now, from));
            return true;
        };
        self.actions.push_back(Action::Send(reply));
        // It may be a member whom we cannot reach first.
        for call in self.calls.branches_mut().filter(|call| !call.membership.has_quorum()) {
            call.links.handle_stray(now, from, datagram);
        }
        true
    }

    pub(super) fn test_stuck_paths(&mut self, now: Time) {
        let group = self.widths.poll_untested_group();
        self.widths.is_outpost = self.calls.branches().any(|call| call.links.is_outpost());
        let calls = self.calls.branches_mut().map(|call| &mut call.links);
        for links in calls.chain(self.ringing.links()) {
            links.take_missed().into_iter().for_each(|it| self.widths.handle_missed(now, it));
            if group.is_some() && links.group_address() == group {
                links.suspect_camp();
            }
            while let Some(address) = links.poll_stuck() {
                self.widths.suspect(now, address, links.is_in_camp(address), &mut self.random);
            }
        }
        while let Some(address) = self.widths.poll_untested() {
            self.widths.suspect(now, address, false, &mut self.random);
        }
    }

    pub(super) fn keep_up_with_neighbours(&mut self, now: Time) {
        if now >= self.upkeep.remember_at {
            self.remember_members(now);
        }
        let others = self.upkeep.other_versions.poll_hails(now);
        self.actions.extend(others.into_iter().map(|to| Action::Send(Hail::default().send(to))));
        if self.upkeep.hail_at.is_some_and(|at| now >= at) {
            let gap = if self.upkeep.rounds < EAGER_ROUNDS { ROUND } else { KEEP_OPEN };
            (self.upkeep.hail_at, self.upkeep.rounds) = (Some(now + gap), self.upkeep.rounds + 1);
            let is_open = |to| self.introducing.as_ref().is_some_and(|it| it.keeps_open(to));
            let silent = self.neighbours.typed().iter().filter(|to| !is_open(**to));
            let hails = silent.map(|to| Hail::default().send(*to));
            self.actions.extend(hails.map(Action::Send));
        }
    }

    /// Remembers where the members in touch are.
    pub(super) fn remember_members(&mut self, now: Time) {
        self.upkeep.remember_at = now + ROUND;
        self.remember_all(
            self.calls.branches().flat_map(|call| call.membership.company(&call.links)).collect(),
        );
    }

    /// The latest comes last. All are ranked anew at each call, so many are best given at once.
    pub(crate) fn remember_all(&mut self, met: Vec<(DeviceId, SocketAddr)>) {
        if self.neighbours.remember(met) {
            self.upkeep.unsaved = true;
            self.share_neighbours();
        }
    }

    pub(super) fn share_neighbours(&mut self) {
        self.calls.branches_mut().for_each(|call| call.membership.set_neighbours(&self.neighbours));
    }
}
