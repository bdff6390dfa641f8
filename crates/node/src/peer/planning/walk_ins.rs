//! Handing a card to a walk-in. The deputy knocks at the gate in their code, and sends it over a link to the
//! incarnation that the code names. So a photograph of the code opens nothing.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, Identity, Incarnation, Random, Time, ms, wire};
use muster_link::Links;
use muster_net::{LinkEvent, Role};
use muster_org::{Act, Card, CardOffer, WalkInCode};

use crate::{Action, Neighbours, Peer};

const REPEAT_EVERY: Duration = ms(400);
const OFFER_FOR: Duration = ms(8_000);
/// The most addresses in a code, and the most knockers for whom a walk-in keeps a link.
const FEW: usize = 4;

/// With the deputy's introducers.
type Offer = (CardOffer, Vec<SocketAddr>);

/// Both parts.
#[derive(Default)]
pub struct WalkIns {
    waiting: Option<Box<Waiting>>,
    offering: Option<Box<Offering>>,
    /// How the last offer has ended.
    outcome: Option<Offered>,
}

/// What has become of a deputy's offer of a card.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered {
    /// The walk-in's device has it, and asks its person.
    Shown,
    /// The device has answered, so its deeds are signed. It has not said that it has the card.
    Unconfirmed,
    /// Nothing was signed.
    Unanswered,
}

struct Waiting {
    links: Links,
    key: Identity,
    knockers: Vec<(Incarnation, SocketAddr)>,
    /// The first that has come, with who has sent it, and where to ask for introductions.
    offered: Option<(Card, Incarnation, Vec<SocketAddr>)>,
}

struct Offering {
    links: Links,
    code: WalkInCode,
    offer: zeroize::Zeroizing<Vec<u8>>,
    /// Until the device has answered.
    unsigned: Option<Vec<Act>>,
    due: Time,
    until: Time,
}

impl WalkIns {
    pub fn links(&mut self) -> impl Iterator<Item = &mut Links> {
        let waiting = self.waiting.iter_mut().map(|it| &mut it.links);
        waiting.chain(self.offering.iter_mut().map(|it| &mut it.links))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let waiting = self.waiting.iter().filter_map(|it| it.links.poll_timeout());
        let offering = self.offering.iter().flat_map(|it| [Some(it.due), it.links.poll_timeout()]);
        waiting.chain(offering.flatten()).min()
    }

    pub fn is_offering(&self) -> bool {
        self.offering.is_some()
    }

    pub fn withdraw_offer(&mut self, now: Time) {
        self.offering.iter_mut().for_each(|it| (it.due, it.until) = (now, now));
    }

    pub fn offer(
        &mut self,
        now: Time,
        code: WalkInCode,
        offer: &Offer,
        acts: Vec<Act>,
        random: Random,
    ) {
        let (links, offer) = (Links::new(random), wire::encode(offer).into());
        let (unsigned, due, until) = (Some(acts), now, now + OFFER_FOR);
        self.offering = Some(Box::new(Offering { links, code, offer, unsigned, due, until }));
        self.outcome = None;
    }
}

impl Waiting {
    fn handle(&mut self, now: Time, event: LinkEvent) -> Option<()> {
        match event {
            LinkEvent::Knock(knock) => {
                let peer: Incarnation = wire::decode(&knock.payload)?;
                // A second deputy is to sign nothing.
                self.offered.iter().all(|it| it.1 == peer).then_some(())?;
                if self.knockers.iter().all(|it| it.0 != peer) {
                    if self.knockers.len() == FEW {
                        self.links.close(&self.knockers.remove(0).0);
                    }
                    self.knockers.push((peer, knock.from));
                    self.links.open(now, peer, Role::Guest, None);
                }
                self.links.answer(now, knock, &[]);
            }
            LinkEvent::Message(peer, bytes) => {
                if self.offered.is_none() {
                    let (offer, mut introducers): Offer = wire::decode(&bytes)?;
                    introducers.truncate(Neighbours::MAX_INTRODUCERS - 1);
                    introducers.push(self.knockers.iter().find(|it| it.0 == peer)?.1);
                    self.offered = Some((offer.take(&self.key)?, peer, introducers));
                }
                self.offered.as_ref().filter(|it| it.1 == peer)?;
                self.links.send(now, &peer, &[0]);
            }
            _ => {}
        }
        Some(())
    }
}

impl Peer {
    /// Makes a new key, and waits for a deputy who has seen this code to offer a card for it. Any earlier code or
    /// offer is void.
    pub fn await_deputy(&mut self) -> WalkInCode {
        self.stir();
        let key = Identity::from_seed(&zeroize::Zeroizing::new(self.random.bytes()));
        let (mut links, gate) = (Links::new(self.random.fork()), BranchId(self.random.bytes()));
        links.set_gates(&[gate]);
        let addresses = self.addresses.iter().copied().take(FEW).collect();
        let code =
            WalkInCode { device: key.device(), incarnation: links.incarnation(), gate, addresses };
        self.walk_ins.waiting =
            Some(Box::new(Waiting { links, key, knockers: Vec::new(), offered: None }));
        code
    }

    /// Ends that.
    pub fn await_no_deputy(&mut self) {
        self.stir();
        self.walk_ins.waiting = None;
    }

    /// The card that has been offered. Anybody can found an organisation, so only a person can tell whether to take it.
    pub fn offered_card(&self) -> Option<&Card> {
        Some(&self.walk_ins.waiting.as_ref()?.offered.as_ref()?.0)
    }

    /// Gives that card, and keeps its deputy and the deputy's introducers as introducers, for the peer that starts with it.
    pub fn take_offered_card(&mut self) -> Option<Card> {
        self.stir();
        let (card, _, introducers) = self.walk_ins.waiting.as_ref()?.offered.clone()?;
        introducers
            .into_iter()
            .for_each(|it| self.upkeep.unsaved |= self.neighbours.add_introducer(it));
        Some(card)
    }

    /// How the last [`crate::PlanEdit::Enrol`] has ended, once the peer is no longer [signing](Self::is_signing).
    pub fn offered(&self) -> Option<Offered> {
        self.walk_ins.outcome
    }

    pub(super) fn pursue_walk_ins(&mut self, now: Time) {
        if let Some(it) = &mut self.walk_ins.waiting {
            while let Some(event) = it.links.poll_event() {
                it.handle(now, event);
            }
        }
        if let Some(mut it) = self.walk_ins.offering.take() {
            self.walk_ins.outcome = self.pursue_offer(now, &mut it);
            self.walk_ins.offering = self.walk_ins.outcome.is_none().then_some(it);
        }
        for links in self.walk_ins.links() {
            self.actions.extend(std::iter::from_fn(|| links.poll_transmit(now)).map(Action::Send));
        }
    }

    fn pursue_offer(&mut self, now: Time, it: &mut Offering) -> Option<Offered> {
        while let Some(event) = it.links.poll_event() {
            match event {
                LinkEvent::Answer { from, .. } if let Some(acts) = it.unsigned.take() => {
                    it.links.open(now, it.code.incarnation, Role::Guest, Some(from));
                    it.due = now;
                    self.begin_signing(now, acts);
                    self.remember(it.code.device, from);
                }
                LinkEvent::Message(..) => return Some(Offered::Shown),
                _ => {}
            }
        }
        if now >= it.until {
            return Some(if it.unsigned.is_some() {
                Offered::Unanswered
            } else {
                Offered::Unconfirmed
            });
        } else if now >= it.due {
            it.due = now + REPEAT_EVERY;
            if it.unsigned.is_none() {
                it.links.send(now, &it.code.incarnation, &it.offer);
            }
            let me = wire::encode(&it.links.incarnation());
            for address in it.code.addresses.iter().take(FEW).filter(|_| it.unsigned.is_some()) {
                it.links.knock(now, it.code.gate, *address, &me);
            }
        }
        None
    }
}
