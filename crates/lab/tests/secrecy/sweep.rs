//! Random shifts with guests, a revoked card and votes of no, by ticket or on a channel. Whoever has
//! been told of the revocation is never heard or read by that device again, and in the end all have
//! been told. `MUSTER_SEEDS=FROM..TO` plays other seeds.

use muster_lab::sim::Incident;
use muster_node::{Body, Digest, Opening, Peer, Phase, Random, Ticket};

use crate::seeds::for_seeds;
use crate::{gather, revoke};

/// What had left by the time that its speaker was told has arrived after so many milliseconds.
const IN_FLIGHT: u64 = 600;
const CHANNEL: &str = "OPS";
const TICK: u64 = 100;
const SECRET: &str = "Written after the warning";

#[test]
fn a_revoked_device_hears_nobody_who_has_been_told() {
    for_seeds(0..24, |seed| {
        let mut shift = Shift::new(seed);
        let episodes = 4 + shift.dice.below(12);
        let revoked_at = shift.dice.below(episodes);
        for at in 0..episodes {
            if at == revoked_at {
                revoke(&mut shift.call, shift.holder, shift.lost);
                shift.wait(TICK);
            }
            if at >= revoked_at {
                shift.renew_ticket();
            }
            shift.episode();
            let pause = [1, 2, 10, 40][shift.dice.below(4)];
            shift.wait(TICK * pause);
        }
        shift.call.heal();
        shift.wait(15_000);
        assert_eq!(shift.untold(), [0; 0], "these are not told");
    });
}

#[test]
fn the_shifts_notice_a_silent_member_who_is_not_told() {
    let mut shift = Shift::new(0);
    revoke(shift.call.fall_silent().advance(1_000), shift.holder, shift.lost);
    assert_eq!(shift.untold().len(), shift.call.members(shift.holder).len() - 1);
}

struct Shift {
    call: Incident,
    dice: Random,
    ticket: Ticket,
    /// Those who need none.
    on_channel: Vec<usize>,
    holder: usize,
    lost: usize,
    /// For how long each person has known, and the last frame that may have been sealed before.
    told: Vec<Option<(u64, u32)>>,
}

impl Shift {
    fn new(seed: u64) -> Self {
        let mut dice = Random::from_seed(Digest::of("shift", &seed).0);
        let (people, loss) = (4 + dice.below(8), dice.below(3));
        let network =
            format!("network = {{ delay_ms = 10, jitter_ms = 5, loss_percent = {loss} }}");
        let mut call = Incident::by_hand_with(people, &format!("seed = {seed}\n{network}"));
        let members = people - dice.below(3);
        let lost = dice.below(members);
        let holder = (lost + 1 + dice.below(members - 1)) % members;
        let carded = Vec::from_iter(
            (0..members).filter(|it| [lost, holder].contains(it) || dice.below(5) == 0),
        );
        let is_channel = dice.below(2) == 0;
        call.issue_cards(&list(&carded), &[CHANNEL]);
        if is_channel {
            call.show_lan(&list(&carded), 0).join_channel(
                &list(&carded),
                CHANNEL,
                Opening::WithCompany,
            );
            let ticket = call.becomes_call_of(&list(&carded), 5_000).invite(holder);
            for guest in (0..members).filter(|it| !carded.contains(it)) {
                call.join(&guest.to_string(), &ticket).advance(300);
            }
        } else {
            gather(&mut call, members, false);
        }
        let ticket = call.advance(1_000).invite(holder);
        let on_channel = if is_channel { carded } else { Vec::new() };
        Self { call, dice, ticket, on_channel, holder, lost, told: vec![None; people] }
    }

    /// Those who sit in a call with the holder and the revoked device, and do not know of the notice.
    fn untold(&mut self) -> Vec<usize> {
        let Self { call, holder, lost, told, .. } = self;
        let (members, own) = (call.members(*holder), call.branch_ids(*holder));
        let untold = members.iter().copied().filter(|it| it != lost && told[*it].is_none());
        // A frozen list, and a scout's silent seat, name people who have restarted or are elsewhere.
        let is_there = |person: &usize| {
            let is_seated = call.status(*person).is_some_and(|it| {
                own.first() == Some(&it.branch_id)
                    && matches!(it.phase, Phase::Live | Phase::CutOff)
            });
            is_seated || call.hears(*person, *holder) && call.hears(*holder, *person)
        };
        untold.filter(|_| members.contains(lost)).filter(is_there).collect()
    }

    /// The notice cancels the first ticket.
    fn renew_ticket(&mut self) {
        let id = self.call.branch_ids(self.holder).pop();
        let fresh = self.call.operate(self.holder, |peer, now| peer.invite(now, id?).ok());
        self.ticket = fresh.unwrap_or(self.ticket.clone());
    }

    fn episode(&mut self) {
        let (kind, share) = (self.dice.below(10), 1 + self.dice.below(3));
        let (some, others): (Vec<_>, Vec<_>) =
            (0..self.told.len()).partition(|_| self.dice.below(4) < share);
        println!("episode {kind} of {some:?}, with {} lost", self.lost);
        match kind {
            0 | 1 if !some.is_empty() && !others.is_empty() => {
                self.call.split(&[&list(&some), &list(&others)]);
            }
            0..=2 => _ = self.call.heal(),
            _ => some.into_iter().for_each(|person| self.befall(person, kind)),
        }
    }

    fn befall(&mut self, person: usize, kind: usize) {
        let who = &person.to_string();
        match (kind, self.call.branch_ids(person).pop()) {
            (3, _) => _ = self.call.make(who, "power_loss").restart(who, "intact"),
            (4, Some(id)) if self.dice.below(2) == 0 => {
                self.call.operate(person, |peer, now| _ = peer.leave(now, id))
            }
            (5, Some(id)) => self.call.operate(person, |peer, now| _ = peer.regroup(now, id)),
            (6, Some(id)) => self.call.operate(person, |peer, now| {
                let polls = peer.status(now).into_iter().flat_map(|it| it.polls);
                polls.for_each(|poll| _ = peer.vote(now, id, poll.id, false));
            }),
            (7, Some(id)) if self.told[person].is_some() => {
                let text = (Body::Text(SECRET.into()), 0);
                self.call.operate(person, |peer, now| _ = peer.write_note(now, id, text, None))
            }
            _ if self.on_channel.contains(&person) => {
                self.call.show_lan(who, 0).join_channel(who, CHANNEL, Opening::WithCompany);
            }
            _ => _ = self.call.join(who, &self.ticket),
        }
    }

    fn wait(&mut self, millis: u64) {
        for _ in 0..millis / TICK {
            self.call.advance(TICK);
            let lost = self.lost;
            (0..self.told.len()).filter(|it| *it != lost).for_each(|person| self.check(person));
        }
        let call_id = self.ticket.branch_id().call_id();
        let has_read = |peer: &mut Peer, _| {
            peer.board().notes(call_id).any(|it| it.note.body == Body::Text(SECRET.into()))
        };
        assert!(!self.call.operate(self.lost, has_read), "the revoked device has read a text");
    }

    fn check(&mut self, person: usize) {
        let Self { call, lost, told, .. } = self;
        if let Some((known_for, last)) = &mut told[person] {
            *known_for += TICK;
            let played = call.last_played_if_any(*lost, person).unwrap_or_default();
            *last = if *known_for <= IN_FLIGHT { played.max(*last) } else { *last };
            assert!(played <= *last, "the revoked device hears {person}, after {known_for} ms");
        } else if call
            .branch_ids(person)
            .into_iter()
            .any(|id| call.operate(person, |peer, _| !peer.revoked_listeners(id).is_empty()))
        {
            told[person] =
                Some((0, if call.speaks(person) { call.last_sealed(person) } else { 0 }));
        }
    }
}

fn list(people: &[usize]) -> String {
    people.iter().copied().collect::<muster_lab::scenario::Peers>().to_string()
}
