//! Which host each peer runs on, and at which address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::network::Packet;
use crate::record::PeerIndex;
use crate::scenario::Peers;

/// Linux gives out ports from 32,768 up to any program that asks.
const LOOPBACK_PORTS: (u16, u16) = (17_000, 32_768);
/// Leaves the higher ports to a firewall's or a tunnel's own use.
const END_OF_HOST_PORTS: u16 = 16_384;

/// An address follows from the peer's number and how often it has moved, so a restarted peer gets
/// its address back and no process needs a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    hosts: Vec<IpAddr>,
    /// Each host's peers. If empty, they are dealt in turn.
    places: Vec<Peers>,
    /// The first host to be dealt any.
    first_dealt: usize,
    peers: usize,
    first_port: u16,
    /// How many ports each peer can move through.
    rounds: usize,
}

impl Layout {
    /// One machine. The loopback address is made from the process id, so it is this lab's alone.
    pub fn loopback(peers: usize, moves: bool) -> Result<Self> {
        let own = Ipv4Addr::from_bits(0x7f40_0000 | std::process::id());
        Self::new(vec![own.into()], Vec::new(), peers, moves, LOOPBACK_PORTS)
    }

    /// Several machines, with ports from `first_port` up.
    pub fn across(
        hosts: Vec<IpAddr>,
        places: Vec<Peers>,
        peers: usize,
        moves: bool,
        first_port: u16,
    ) -> Result<Self> {
        if !places.is_empty() {
            let (given, needed) = (places.len(), hosts.len());
            ensure!(given == needed, "--place has {given} sets of peers for {needed} hosts");
            if let Some(peer) = places.iter().flat_map(Peers::iter).find(|&peer| peer >= peers) {
                bail!("--place names peer {peer}, and the scenario has only {peers} peers");
            }
            for peer in 0..peers {
                let times = places.iter().filter(|place| place.contains(peer)).count();
                ensure!(times == 1, "--place must name peer {peer} once, not {times} times");
            }
        }
        Self::new(hosts, places, peers, moves, (first_port, END_OF_HOST_PORTS))
    }

    fn new(
        hosts: Vec<IpAddr>,
        places: Vec<Peers>,
        peers: usize,
        moves: bool,
        (first_port, end): (u16, u16),
    ) -> Result<Self> {
        let rounds = usize::from((end - 1).saturating_sub(first_port)) / peers.max(1);
        let needed = if moves { 2 } else { 1 };
        ensure!(
            rounds >= needed,
            "{peers} peers need {} ports, and there are not so many from {first_port} to {end}",
            peers * needed
        );
        Ok(Self { hosts, places, first_dealt: 0, peers, first_port, rounds })
    }

    /// Deals no peers to the first host, which then has all its cores for directing.
    pub fn sparing_first(self) -> Result<Self> {
        ensure!(self.hosts.len() > 1, "--spare-first needs a second host to run the peers");
        Ok(Self { first_dealt: 1, ..self })
    }

    /// Where peers are dealt, deals each of these sets whole.
    pub fn keeping_together<'a>(self, sets: impl Iterator<Item = &'a Peers>) -> Self {
        let mut homes: Vec<_> = (0..self.peers).map(|peer| self.host(peer)).collect();
        let dealt_to = (self.first_dealt..self.hosts.len()).cycle();
        let sets: Vec<_> = sets.zip(dealt_to).collect();
        if sets.is_empty() || !self.places.is_empty() {
            return self;
        }
        for (set, host) in sets {
            set.iter().for_each(|peer| homes[peer] = host);
        }
        let place = |host| (0..self.peers).filter(|&peer| homes[peer] == host).collect();
        Self { places: (0..self.hosts.len()).map(place).collect(), ..self }
    }

    /// How many hosts there are.
    pub fn hosts(&self) -> usize {
        self.hosts.len()
    }

    /// The host that runs `peer`.
    pub fn host(&self, peer: PeerIndex) -> usize {
        let placed = self.places.iter().position(|place| place.contains(peer));
        placed.unwrap_or(self.first_dealt + peer % (self.hosts.len() - self.first_dealt))
    }

    /// The peers that `host` runs.
    pub fn peers_on(&self, host: usize) -> impl Iterator<Item = PeerIndex> {
        (0..self.peers).filter(move |&peer| self.host(peer) == host)
    }

    /// Where `peer` is after so many moves.
    pub fn address(&self, peer: PeerIndex, moves: usize) -> SocketAddr {
        let port = self.first_port + (moves % self.rounds * self.peers + peer) as u16;
        SocketAddr::new(self.hosts[self.host(peer)], port)
    }

    /// Where the radios of `host` take datagrams: the port after the last that a peer can have.
    pub fn relay(&self, host: usize) -> SocketAddr {
        SocketAddr::new(self.hosts[host], self.first_port + (self.rounds * self.peers) as u16)
    }

    /// The address of the peer that has this port.
    pub fn at_port(&self, port: u16) -> SocketAddr {
        let peer = usize::from(port.saturating_sub(self.first_port)) % self.peers;
        SocketAddr::new(self.hosts[self.host(peer)], port)
    }

    /// Whether a packet that a relay is sent names its peers rightly, and so stays in the run.
    pub fn knows(&self, packet: &Packet) -> bool {
        self.peer(packet.from) == Some(packet.sender) && self.peer(packet.to) == packet.receiver
    }

    /// Where the other hosts find the first, by TCP.
    pub fn first_host(&self) -> SocketAddr {
        SocketAddr::new(self.hosts[0], self.first_port)
    }

    /// Whether a connection from `ip` may come from one of the hosts.
    pub fn admits(&self, ip: IpAddr) -> bool {
        self.hosts.contains(&ip) || ip.is_loopback() && self.hosts[0].is_loopback()
    }

    /// Whose address this is, or was.
    pub fn peer(&self, address: SocketAddr) -> Option<PeerIndex> {
        let peer = usize::from(address.port().checked_sub(self.first_port)?) % self.peers;
        (self.hosts[self.host(peer)] == address.ip()).then_some(peer)
    }
}

/// What to bind in order to be reached at `address`, which a router may translate.
pub fn listening(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        ip if ip.is_loopback() => address,
        IpAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        IpAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn across(places: &[&str]) -> Result<Layout> {
        let hosts = vec![[127, 0, 0, 2].into(), [127, 0, 0, 3].into()];
        let places = places.iter().map(|place| place.parse().unwrap()).collect();
        Layout::across(hosts, places, 60, true, 16_200)
    }

    #[test]
    fn every_move_gives_a_new_address_that_names_the_same_peer() {
        let layout = across(&["0-32", "33-59"]).unwrap();
        assert_eq!((layout.host(32), layout.host(33)), (0, 1));
        for (peer, moves) in (0..60).flat_map(|peer| (0..9).map(move |moves| (peer, moves))) {
            let address = layout.address(peer, moves);
            assert_ne!(address, layout.address(peer, moves + 1));
            assert!(address.port() < END_OF_HOST_PORTS);
            assert_eq!(layout.peer(address), Some(peer));
        }
    }

    #[test]
    fn a_spared_first_host_runs_no_peers() {
        let layout = across(&[]).unwrap().sparing_first().unwrap();
        assert_eq!([0, 1].map(|host| layout.peers_on(host).count()), [0, 60]);
    }

    #[test]
    fn a_placement_must_name_each_peer_once() {
        let error = across(&["0-32", "34-59"]).unwrap_err();
        assert_eq!(error.to_string(), "--place must name peer 33 once, not 0 times");
    }
}
