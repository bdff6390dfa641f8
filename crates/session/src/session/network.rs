//! The session's part in finding others: fresh tickets, and what `doctor` asks.

use std::net::SocketAddr;

use muster_node::{Alias, Context, Peer, Route, SocketFault, StreamAddress, View};

use super::Session;
use super::typed::Typed;
use crate::names::label;
use crate::network::{MemberPath, NetworkState, OtherVersion, Refusals};
use crate::report::Report;

#[derive(Default)]
pub struct NetworkWatch {
    pub discovery: bool,
    /// Newest first.
    pub(super) typed: Vec<Typed>,
    /// The peer's best address, when last looked at.
    address: Option<SocketAddr>,
    /// As last reported.
    pub(super) other_versions: Vec<OtherVersion>,
}

impl Session {
    /// A ticket that names an address which has gone is printed again.
    pub(super) fn follow_move(&mut self, cx: &mut Context) {
        let mut present = cx.peer.addresses().iter().filter(|at| !at.ip().is_loopback());
        let Some(best) = present.clone().next() else { return };
        let before = self.whereabouts.address.replace(*best);
        if before.is_some_and(|before| !present.any(|at| *at == before)) {
            self.calls.values_mut().for_each(|call| call.branch.owes_ticket |= call.branch.invites);
        }
    }

    pub(super) fn report_other_versions(&mut self, cx: &Context) {
        let now =
            cx.peer.other_versions().map(|(address, version)| OtherVersion { address, version });
        let before = std::mem::replace(&mut self.whereabouts.other_versions, now.collect());
        for new in self.whereabouts.other_versions.iter().filter(|it| !before.contains(it)) {
            self.audience.announce(Report::OtherVersion(*new));
        }
    }

    pub(super) fn network(&self, cx: &mut Context) -> Report {
        let shown = self.calls.iter().filter(|(_, call)| call.is_shown());
        let paths = shown.filter_map(|(id, call)| Some((cx.peer.routes(*id), call.view.as_ref()?)));
        let refusals = |SocketFault { joining, error, count, latest: (at, address) }| Refusals {
            joining,
            cause: error.to_string(),
            count,
            address,
            seconds_ago: (cx.now - at).as_secs(),
        };
        let is_shown = |id| self.calls.get(&id).is_some_and(|it| it.is_shown());
        let unseated = cx.peer.status(cx.now).into_iter().filter(|it| {
            matches!(it.phase, muster_node::Phase::Returning | muster_node::Phase::CutOff)
                && is_shown(it.branch_id)
        });
        let views =
            self.calls.values().filter(|it| it.is_shown()).filter_map(|it| it.view.as_ref());
        let met = cx.peer.neighbours().met();
        let lost = views.flat_map(|view| {
            view.absent.iter().filter(|it| it.dropped).map(|gone| {
                let at = met.iter().find(|(device, _)| *device == gone.device);
                (label(view, &gone.device), at.map(|(_, at)| *at))
            })
        });
        Report::Network(NetworkState {
            lost: lost.collect(),
            tcp: cx.tcp(),
            heard_afar_s: cx.heard_afar_at().map(|at| (cx.now - at).as_secs()),
            returning: unseated.map(|it| self.calls[&it.branch_id].title().to_string()).collect(),
            refusals: cx.faults.list().into_iter().map(refusals).collect(),
            listen: self.listen.parse().expect("the address that the peer is bound to"),
            discovery: self.whereabouts.discovery,
            typed: cx.peer.neighbours().typed().to_vec(),
            carriers: cx.peer.carriers(),
            carriers_lost: (cx.peer.carriers_lost(cx.now).into_iter())
                .map(|(address, since)| (address, (cx.now - since).as_secs()))
                .collect(),
            detours: cx.detours().to_vec(),
            apart: self
                .calls
                .values()
                .filter(|it| it.branch.is_apart)
                .map(|it| it.title().to_string())
                .collect(),
            paths: paths
                .flat_map(|(routes, view)| {
                    routes.into_iter().map(|route| path(cx.peer, view, route))
                })
                .collect(),
            sound: self.sound.iter().flat_map(|sound| sound.states()).collect(),
        })
    }
}

fn path(peer: &Peer, view: &View, route: Route) -> MemberPath {
    let over_tcp = route.health.address.and_then(StreamAddress::at).is_some();
    MemberPath {
        name: label(view, &route.device),
        device: route.device.to_string(),
        in_touch: route.in_touch,
        address: route.health.address.filter(|address| !over_tcp && Alias::at(*address).is_none()),
        over_tcp,
        carrier: route.health.address.and_then(|address| peer.carrier_of(address)),
        relay: route.relay.map(|relay| label(view, &relay)),
        behind_nat: route.health.hidden,
        narrow: route.health.address.is_some_and(|address| peer.is_narrow(address)),
        round_trip_ms: route.health.round_trip.as_millis() as u64,
        loss_percent: route.health.route_loss.map(|loss| (loss * 100.0).round() as u8),
        call: view.branch_id().to_string(),
    }
}
