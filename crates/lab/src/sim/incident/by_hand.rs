//! Calls in which the test is every person: nobody votes, follows a regroup or fetches a fresh
//! ticket unless the test does it.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{BranchId, Frame, Peer, Refusal, Ticket, Time};

use super::Incident;
use super::listening::parse;
use crate::record::PeerIndex;
use crate::sim::Options;

const FRAME: Duration = Duration::from_millis(20);

impl Incident {
    /// Peers `0..peers` in no call, 10 ms apart. Each talks in every call that it gets into.
    /// Steps that name no call work as usual, but the checker does not see these calls.
    pub fn by_hand(peers: usize) -> Self {
        Self::by_hand_with(peers, "network.delay_ms = 10")
    }

    /// The same, among peers who take a call of so many `seats` for full.
    pub fn by_hand_with_seats(peers: usize, seats: usize) -> Self {
        Self::idle(peers, "network.delay_ms = 10", Some(seats), None)
    }

    /// The same, with these lines of a scenario, such as its `seed` and `network`.
    pub fn by_hand_with(peers: usize, settings: &str) -> Self {
        Self::idle(peers, settings, None, None)
    }

    /// The same, run with these `options`.
    pub fn by_hand_under(peers: usize, settings: &str, options: Options) -> Self {
        Self::idle(peers, settings, None, Some(options))
    }

    fn idle(peers: usize, settings: &str, seats: Option<usize>, options: Option<Options>) -> Self {
        // A scenario must have a call, so one more peer holds one by itself.
        let text = format!(
            "peers = {}\n{settings}\ncall = [{{ name = 'unused', members = '{peers}' }}]",
            peers + 1
        );
        let mut incident = Self::form(&text, seats, options);
        incident.next_frame =
            Some(incident.sim.now.as_micros() as u32 / FRAME.as_micros() as u32 + 1);
        incident
    }

    /// Ends all talk, which a very large call has no time for.
    pub fn fall_silent(&mut self) -> &mut Self {
        self.next_frame = Some(u32::MAX);
        self
    }

    /// Has `founder` start a call, and gives its ticket.
    pub fn start(&mut self, founder: PeerIndex, ask: bool) -> Ticket {
        self.operate(founder, |peer, now| {
            let branch_id = peer.start_call(now, "call".parse().unwrap(), ask);
            peer.invite(now, branch_id).unwrap()
        })
    }

    /// Whom the person of `member` is asked to let in.
    pub fn asked_about(&mut self, member: PeerIndex) -> Vec<PeerIndex> {
        let doubted = self.status(member).into_iter().flat_map(|it| it.doubted);
        let doubted = Vec::from_iter(doubted.map(|it| it.device));
        (0..self.scenario.peers).filter(|it| doubted.contains(&self.device(*it))).collect()
    }

    /// Has the person of `member` let `guest` in.
    pub fn let_in(&mut self, member: PeerIndex, guest: PeerIndex) -> &mut Self {
        let guest = self.device(guest);
        self.command(member, |peer, now, id| peer.let_in(now, id, guest)).expect("it is known");
        self
    }

    /// A ticket from `member`.
    pub fn invite(&mut self, member: PeerIndex) -> Ticket {
        self.command(member, |peer, now, branch_id| peer.invite(now, branch_id)).unwrap()
    }

    /// Has these peers ask to join, once.
    pub fn join(&mut self, peers: &str, ticket: &Ticket) -> &mut Self {
        for peer in parse(peers).iter() {
            self.operate(peer, |peer, now| peer.join(now, ticket));
        }
        self
    }

    /// Has these peers answer the one question that is open.
    #[track_caller]
    pub fn vote(&mut self, peers: &str, yes: bool) -> &mut Self {
        for voter in parse(peers).iter() {
            let polls = self.status(voter).expect("a voter is in the call").polls;
            assert_eq!(polls.len(), 1, "peer {voter} is asked {polls:?}");
            self.command(voter, |peer, now, branch_id| peer.vote(now, branch_id, polls[0].id, yes))
                .unwrap();
        }
        self
    }

    /// Has these peers press the button afresh. Otherwise their microphones are simply open.
    pub fn press(&mut self, peers: &str) -> &mut Self {
        for person in parse(peers).iter() {
            for branch_id in self.branch_ids(person) {
                self.operate(person, |peer, now| peer.press(now, branch_id, now));
            }
        }
        self
    }

    /// Whether the person is shown that somebody is left out, or that others have gone on.
    pub fn is_told(&mut self, person: PeerIndex) -> bool {
        self.status(person).is_some_and(|status| {
            status.regroup_offer.is_some() || status.refusal == Some(Refusal::CutOff)
        })
    }

    /// Requires that these peers all hear each other within `millis`. Each taps Regroup once at most,
    /// a second after being told.
    #[track_caller]
    pub fn talk_by_regrouping(&mut self, peers: &str, millis: u64) -> &mut Self {
        let mut waiting = BTreeMap::from_iter(parse(peers).iter().map(|person| (person, 0)));
        for tenth in 1..=millis / 100 {
            waiting.retain(|&person, tenths| {
                *tenths = if self.is_told(person) { *tenths + 1 } else { 0 };
                *tenths <= 10 || self.command(person, Peer::regroup).is_err()
            });
            // At first they may still seem to hear somebody who has just gone.
            if self.advance(100).all_hear(peers) && tenth > 2 {
                return self;
            }
        }
        panic!("{peers} do not all hear each other after {millis} ms");
    }

    /// Requires that a `stranger` who has just come gets no seat beside `member`, and that both are
    /// told within 3 s. Then the member's one Regroup, and a press, must have them talking.
    #[track_caller]
    pub fn takes_one_regroup(&mut self, member: PeerIndex, stranger: PeerIndex) -> &mut Self {
        let (both, branch_id) = (format!("{member},{stranger}"), self.branch_ids(member));
        self.within(3_000, |it| it.is_told(member) && it.is_told(stranger));
        assert!(self.advance(5_000).are_apart(&member.to_string(), &stranger.to_string()));
        assert_eq!((self.branch_ids(member), self.view_number(stranger)), (branch_id, 0));
        self.command(member, Peer::regroup).unwrap();
        self.within(2_000, |it| it.advance(200).press(&stranger.to_string()).all_hear(&both));
        self
    }

    /// The calls that `peer` is in, oldest first.
    pub fn branch_ids(&mut self, peer: PeerIndex) -> Vec<BranchId> {
        let now = self.sim.now;
        let statuses = self.sim.hosts[peer].peer().map(|peer| peer.status(now));
        statuses.into_iter().flatten().map(|status| status.branch_id).collect()
    }

    pub(super) fn speak_by_hand_until(&mut self, end: Time) {
        let due = |sequence: u32| Time::default() + FRAME * sequence;
        while let Some(sequence) = self.next_frame.filter(|&sequence| due(sequence) <= end) {
            self.run_until(due(sequence));
            for speaker in 0..self.scenario.peers - 1 {
                // Each life counts from 0, and says the same as the last.
                let lived = due(sequence) - self.sim.hosts[speaker].started_at;
                let count = (lived.as_micros() / FRAME.as_micros()) as u32;
                let frame = Frame { sequence: count, payload: vec![0; 80] };
                for branch_id in self.branch_ids(speaker) {
                    self.operate(speaker, |peer, now| peer.speak(now, branch_id, &frame, now))
                        .unwrap();
                }
            }
            self.next_frame = Some(sequence + 1);
        }
    }
}
