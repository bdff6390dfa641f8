//! Peers that hold an organisation's cards, and the channels that those open.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use muster_node::{Authority, Card, Channel, Disk, Folder, Home, Kind, Opening};

use super::Incident;
use super::listening::parse;
use crate::record::PeerIndex;
use crate::{cards, dice};

impl Incident {
    /// The organisation that the run's seed founds.
    pub fn authority(&self) -> Authority {
        cards::authority(self.scenario.seed)
    }

    /// Starts `peer` afresh as the device of `card`. It is that device after any restart.
    pub fn enrol(&mut self, peer: PeerIndex, card: &Card) -> &mut Self {
        self.sim.hosts[peer].card = Some(card.clone());
        self.restart(&peer.to_string(), "empty")
    }

    /// Starts `twin` on a copy of the home of `original`, which has a card and may run on.
    pub fn copy_home(&mut self, original: PeerIndex, twin: PeerIndex) -> &mut Self {
        self.make(&twin.to_string(), "kill");
        let [from, to] = self.sim.hosts.get_disjoint_mut([original, twin]).expect("two peers");
        to.copy_home(from);
        self.restart(&twin.to_string(), "intact")
    }

    /// Starts `peer` on a copy of the card and the calls in a real `home`, which may be of any release.
    pub fn start_from(&mut self, peer: PeerIndex, home: &Path) -> &mut Self {
        self.enrol(peer, &Home::peek_card(home).unwrap().expect("the home has a card"));
        let mut calls = Folder::open(home.join("calls")).unwrap();
        for file in calls.list().unwrap() {
            self.sim.hosts[peer].disk().replace(&file, &calls.read(&file).unwrap()).unwrap();
        }
        self.restart(&peer.to_string(), "intact")
    }

    /// Restarts `peer` as a recorder or a gateway, which it then stays.
    pub fn start_as(&mut self, peer: PeerIndex, kind: Kind) -> &mut Self {
        self.sim.hosts[peer].kind = kind;
        self.restart(&peer.to_string(), "intact")
    }

    /// Enrols these peers with [`Self::authority`], on these channels.
    pub fn issue_cards(&mut self, peers: &str, channels: &[&str]) -> &mut Self {
        let channels: Vec<Channel> = channels.iter().map(|name| name.parse().unwrap()).collect();
        for peer in parse(peers).iter() {
            self.enrol(peer, &cards::card(self.scenario.seed, peer, channels.clone()));
        }
        self
    }

    /// Shows these peers a LAN of everybody, and of as many `strangers` who never answer. Each
    /// finds it in an order of its own.
    pub fn show_lan(&mut self, peers: &str, strangers: u16) -> &mut Self {
        let hosts = self.sim.hosts[..self.scenario.peers - 1].iter().map(|host| host.address);
        let silent = (1..=strangers).map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let mut lan: Vec<_> = hosts.chain(silent).collect();
        for peer in parse(peers).iter() {
            let mut dice = dice::new(self.scenario.seed, "lan", peer as u64);
            rand::seq::SliceRandom::shuffle(&mut lan[..], &mut dice);
            self.operate(peer, |peer, _| peer.set_nearby(lan.clone()));
        }
        self
    }

    /// Has these peers ask for a channel.
    pub fn join_channel(&mut self, peers: &str, channel: &str, opening: Opening) -> &mut Self {
        let channel = channel.parse().unwrap();
        for peer in parse(peers).iter() {
            self.operate(peer, |peer, now| peer.join_channel(now, &channel, opening)).unwrap();
        }
        self
    }
}
