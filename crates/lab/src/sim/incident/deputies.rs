//! Deputies, and those whom they move. Peer `N` has the callsign `KN`.

use std::net::SocketAddr;

use muster_node::{Card, Channel, Frame, Newcomer, Peer, Placing, PlanEdit, Right, Teams};
use muster_session::session::ControlRequest;

use super::Incident;
use super::listening::parse;
use crate::record::PeerIndex;

impl Incident {
    /// Gives these peers a deputy's kit. Its roster has all who hold cards by now, and these `others`.
    pub fn commission(&mut self, deputies: &str, others: &[Card]) -> &mut Self {
        let (deputies, authority) = (Vec::from_iter(parse(deputies).iter()), self.authority());
        let cards = self.sim.hosts.iter().map(|host| host.card.clone()).enumerate();
        let cards = cards.filter_map(|(peer, card)| Some((card?, deputies.contains(&peer))));
        let cards = Vec::from_iter(cards.chain(others.iter().map(|it| (it.clone(), false))));
        for deputy in deputies {
            let own = self.sim.hosts[deputy].card.clone().expect("a deputy has a card");
            let roster = cards.iter().map(|(card, is_deputy)| (&**card.credential(), *is_deputy));
            self.enrol(deputy, &authority.commission(own, roster, &Default::default()));
        }
        self
    }

    /// Restarts `peer` with a new card, which may give orders and lists these `teams`.
    pub fn let_give_orders(&mut self, peer: PeerIndex, teams: &Teams) -> &mut Self {
        let card = self.sim.hosts[peer].card.take().expect("it has a card");
        let rights = [Right::Orders].into_iter().collect();
        self.sim.hosts[peer].card = Some(self.authority().warrant(card, rights, teams));
        self.restart(&peer.to_string(), "intact")
    }

    /// Restarts `peer` with a program that takes no deed which would make it hang up.
    pub fn make_heedless(&mut self, peer: PeerIndex) -> &mut Self {
        self.sim.hosts[peer].is_heedless = true;
        self.restart(&peer.to_string(), "intact")
    }

    /// Where `peer` is.
    pub fn address(&self, peer: PeerIndex) -> SocketAddr {
        self.sim.hosts[peer].address
    }

    /// The peer, while it runs.
    pub fn peer(&mut self, peer: PeerIndex) -> Option<&Peer> {
        self.sim.hosts[peer].peer().map(|it| &*it)
    }

    /// Has these peers ask for all the channels that they have now, as `muster up` does.
    pub fn go_up(&mut self, peers: &str) -> &mut Self {
        for peer in parse(peers).iter() {
            let card = self.peer(peer).and_then(|it| it.card().cloned());
            for channel in card.iter().flat_map(Card::channels) {
                let stand_by = |it: &mut muster_session::session::Session,
                                cx: &mut muster_node::Context| {
                    it.stand_by(cx, channel)
                };
                // A revoked card is refused.
                _ = self.sim.hosts[peer].with_session(self.sim.now, stand_by);
            }
            self.sim.drain(peer);
        }
        self
    }

    /// Has `deputy` give the command. False if that is refused.
    pub fn edit(&mut self, deputy: PeerIndex, edit: PlanEdit) -> bool {
        self.ask(deputy, ControlRequest::Plan(edit)).is_ok()
    }

    /// Has `deputy` put these peers `on` some channels, and take them `off` others.
    #[track_caller]
    pub fn assign(
        &mut self,
        deputy: PeerIndex,
        peers: &str,
        on: &[&str],
        off: &[&str],
    ) -> &mut Self {
        let channels = |names: &[&str]| names.iter().map(|it| it.parse().unwrap()).collect();
        let place = |peer| Placing {
            who: format!("K{peer}"),
            on: channels(on),
            off: channels(off),
            only: false,
        };
        assert!(self.edit(deputy, PlanEdit::Place(parse(peers).iter().map(place).collect())));
        self
    }

    /// Has `deputy` vouch for `peer`, which starts with that card if it is offered one within a second.
    pub fn vouch(&mut self, deputy: PeerIndex, peer: PeerIndex, on: Vec<Channel>) -> bool {
        let code = self.operate(peer, |it, _| it.await_deputy()).text();
        let (name, callsign) = (crate::orders::name(peer), format!("K{peer}").parse().ok());
        self.edit(deputy, PlanEdit::Enrol(Newcomer { code, name, callsign, on }));
        let card = self.advance(1_000).operate(peer, |it, _| it.take_offered_card());
        card.is_some_and(|card| {
            self.enrol(peer, &card);
            true
        })
    }

    /// The frames that have been played since this was last asked, each with its listener.
    pub fn take_plays(&mut self) -> Vec<(PeerIndex, Frame)> {
        self.witness().plays.replace(Vec::new()).unwrap_or_default()
    }
}
