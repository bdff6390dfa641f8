//! A thief with a former member's disk, for the simulator. No peer runs any of this.
//!
//! It has all that a restart would have, and tells every lie that this lets it sign.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{BranchId, Digest, Incarnation, Time, ms, wire};
use muster_consensus::{Claim, Request, Step, Tally, Voter, Warrant, key_package_digest};
use muster_net::{Delivery, Door, Fact, LinkEvent, Net, Role};
use serde_bytes::ByteBuf;

use super::Membership;
use crate::history::{Chain, Leg};
use crate::message::{Answer, Application, Message, Paxos, Proposed, Status, Verdict};
use crate::{Ballot, Content, Seat, View, Vote};

/// Tries to make those who are still in its last view believe in a next one of its own.
pub struct Liar {
    stolen: Membership,
    view: Arc<View>,
    lies: Vec<Message>,
    /// The votes for its proposal, if the disk has let it sign one.
    tally: Tally,
    victims: BTreeSet<Incarnation>,
    /// Where those are who have a view to check its word against.
    informed: BTreeSet<SocketAddr>,
    /// Whether each was one of those when it set out.
    knockers: BTreeMap<Incarnation, bool>,
    due: Time,
}

impl Liar {
    /// Takes a call as it was restored. `None` if its view does not list the device.
    pub fn new(mut stolen: Membership) -> Option<Self> {
        let (view, (leader, incarnation)) = (stolen.view()?.clone(), stolen.me);
        let step =
            Arc::new(Step { changes: vec![], leader, ticket: None, keying: Digest([0; 32]) });

        // In a view that seats only itself, under a new key, it can certify whatever it likes.
        let mut voter = Voter::new(leader, &mut stolen.random);
        let seat =
            Seat { incarnation, key: voter.key().clone(), ..Seat::clone(view.seat(&leader)?) };
        let (number, seats) = (view.number.next(), vec![Arc::new(seat)]);
        let base =
            Content { number, previous: view.hash(), seats, leader, ..Content::clone(&view) };
        let base = Arc::new(View::check(base).ok()?);
        voter.enter(&base);
        let (proposal, vote) = propose(&mut voter, &base, &step)?;
        let chosen = Tally::new(base.clone(), Ballot::zero(0), step.clone())?.add(vote);
        let steps = vec![chosen?.certified().clone()];
        let jump = Chain { after: number, base: Some(base), steps: steps.clone() };
        let mut lies = vec![
            Message::Paxos(view.number, proposal),
            Message::Legs(
                vec![Leg::Chain(Chain { after: view.number, base: None, steps })],
                vec![],
            ),
            Message::Legs(vec![Leg::Chain(jump)], vec![]),
        ];

        // This works only if a restart gets the seat's key back, as it never must.
        let (proposal, vote) = propose(&mut stolen.voter, &view, &step).unzip();
        lies.extend(proposal.map(|proposal| Message::Paxos(view.number, proposal)));
        let tally = Tally::new(view.clone(), Ballot::zero(view.index(&leader)?), step)?;
        let (victims, informed, knockers, due) = Default::default();
        let mut liar = Self { stolen, view, lies, tally, victims, informed, knockers, due };
        vote.into_iter().for_each(|vote| liar.count(vote));
        Some(liar)
    }

    /// The call.
    pub fn branch_id(&self) -> BranchId {
        self.stolen.branch_id
    }

    /// Notes that the peer at `from` has these `views`. With none of this call or of a
    /// successor, it is a newcomer, whose first view no design can keep from being its inviter's word.
    pub fn size_up(&mut self, from: SocketAddr, views: &[Arc<View>]) {
        let mut calls = views.iter().flat_map(|view| {
            view.charter.ancestors.iter().map(|(branch_id, _)| *branch_id).chain([view.branch_id()])
        });
        match calls.any(|branch_id| branch_id == self.branch_id()) {
            true => self.informed.insert(from),
            false => self.informed.remove(&from),
        };
    }

    /// Does what is due. Call it every few milliseconds.
    pub fn act(&mut self, now: Time, net: &mut dyn Net) {
        if now >= self.due {
            self.due = now + ms(100);
            self.knock(now, net);
            for lie in self.lies.iter().map(wire::encode) {
                self.victims
                    .iter()
                    .for_each(|victim| net.send(now, &[*victim], Delivery::Reliable, &lie));
            }
        }
    }

    /// Takes an event of its transport.
    pub fn handle_link(&mut self, now: Time, net: &mut dyn Net, event: LinkEvent) {
        match event {
            LinkEvent::Answer { from, binding, payload, .. } => {
                let Some(answer) = Answer::open(binding, &payload) else { return };
                if answer.branch_id == self.stolen.branch_id && answer.view <= self.view.number {
                    net.open(now, answer.incarnation, Role::Guest, Some(from));
                    self.victims.insert(answer.incarnation);
                } else if self.victims.remove(&answer.incarnation) {
                    net.close(&answer.incarnation);
                }
            }
            LinkEvent::Knock(knock) => {
                // One with no view answers no knock, but shows itself by its own.
                if let Some(Some(Application { request, .. })) = wire::decode(&knock.payload)
                    && let victim = request.claim.incarnation
                    && *self.knockers.entry(victim).or_insert(self.informed.contains(&knock.from))
                {
                    net.open(now, victim, Role::Guest, Some(knock.from));
                    self.victims.insert(victim);
                }
                let plain = self.stolen.plain_answer(now, net, Verdict::Proceed);
                let answer = Answer { view: self.view.number.next(), quorate: true, ..plain };
                self.stolen.send_answer(now, net, knock, &answer);
            }
            LinkEvent::Message(_, message) => {
                if let Some(Message::Paxos(_, Paxos::Vote(_, vote))) = wire::decode(&message) {
                    self.count(vote);
                }
            }
            _ => {}
        }
    }

    fn count(&mut self, vote: Vote) {
        let steps = self.tally.add(vote).map(|chosen| vec![chosen.certified().clone()]);
        let chain = steps.map(|steps| Chain { after: self.view.number, base: None, steps });
        self.lies.extend(chain.map(|chain| Message::Legs(vec![Leg::Chain(chain)], vec![])));
    }

    /// Asks everybody for a link and no seat, as one who knows of a newer view.
    fn knock(&mut self, now: Time, net: &mut dyn Net) {
        let Membership { who, voter, notes, me: (device, incarnation), branch_id, .. } =
            &mut self.stolen;
        let basis = self.view.number.next();
        let claim = Claim {
            device: *device,
            incarnation: *incarnation,
            key: voter.key().clone(),
            name: who.name.clone(),
            kind: who.kind,
            basis,
            key_package: key_package_digest(&[]),
            purpose: muster_consensus::Purpose::Return,
        };
        let request = Arc::new(Request::new(*branch_id, claim, &who.identity, None));
        let knock = wire::encode(&Some(Application::new(request, ByteBuf::new())));
        net.note(now, Fact::Status(&wire::encode(&Status::new(basis, []))));
        notes
            .addresses
            .values()
            .for_each(|to| net.knock(now, *branch_id, Door::Known(*to), &knock));
    }
}

/// Proposes `step` in round 0 as the leader of `view`, and votes for it.
fn propose(voter: &mut Voter, view: &Arc<View>, step: &Arc<Step>) -> Option<(Paxos, Vote)> {
    let proposal =
        voter.propose(Ballot::zero(view.index(&step.leader)?), Warrant::Leader, step.clone())?;
    let vote = voter.vote(&proposal.check(view)?)?;
    Some((Paxos::Propose(Arc::new(Proposed::bare(proposal))), vote))
}
