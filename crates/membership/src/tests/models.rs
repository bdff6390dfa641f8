//! Clever code against plain code.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_base::{DeviceId, Incarnation, Random, wire};
use muster_consensus::Step;

use super::dice;
use super::room::Room;
use crate::history::{Certified, History, Leg};
use crate::{Ballot, Certificate, Content, Seat, View, ViewNumber};

/// A certificate that only says which seats voted.
fn unsigned_certificate(voters: &[usize]) -> Certificate {
    let seats = voters.iter().fold(0_u128, |seats, seat| seats | 1 << seat);
    let no_signatures = [0_u8, 0];
    wire::decode(&wire::encode(&(Ballot::default(), vec![seats], no_signatures))).unwrap()
}

/// A view, and the voters who chose it.
type Chosen = (Arc<View>, Vec<DeviceId>);

/// Views 1 and up, whose members come and go, and a history that has been given them all.
fn any_chain(length: u32, dice: &mut Random) -> (Vec<Chosen>, History) {
    let first = Room::of(1).newest();
    let mut history = History::new(first.clone());
    let (mut chain, size) = (vec![(first, Vec::new())], 2 + dice.below(30));
    for number in (2..=length).map(ViewNumber) {
        let view = history.view().clone();
        let mut seats = view.seats.clone();
        if seats.len() >= size {
            seats.remove(dice.below(seats.len()));
        }
        let (device, incarnation) = (DeviceId(dice.bytes()), Incarnation(dice.bytes()));
        seats.push(Arc::new(Seat { device, incarnation, ..Seat::clone(&view.seats[0]) }));
        let next = Content {
            number,
            previous: view.hash(),
            seats,
            leader: device,
            ..Content::clone(&view)
        };
        let next = Arc::new(View::unchecked(next));

        let mut voters = Vec::from_iter(0..view.seats.len());
        while voters.len() > view.majority() {
            voters.remove(dice.below(voters.len()));
        }
        let certificate = unsigned_certificate(&voters);
        // The step only says which view it made.
        let step = Step { changes: Vec::new(), leader: device, ticket: None, keying: next.hash() };
        history.push(next.clone(), Arc::new(Certified { step: Arc::new(step), certificate }));
        chain.push((next, voters.iter().map(|&seat| view.seats[seat].device).collect()));
    }
    (chain, history)
}

#[test]
fn a_laggard_within_the_history_can_verify_every_plan_and_gets_to_the_end() {
    let mut dice = dice(0);
    for length in [2, 5, 40, 40, 300, 700, 700] {
        let (views, history) = any_chain(length, &mut dice);
        let at = |number: u32| &views[number as usize - 1];
        let oldest = history.whole().after.0;
        for _ in 0..200 {
            let mut any = |from: u32| from + dice.below((length + 1 - from) as usize) as u32;
            let (mut have, until, needed) = (any(oldest), any(oldest), any(1));
            let needed = (dice.below(2) == 0).then_some(needed);
            let seats = &at(have).0.seats;
            let seat = seats.get(dice.below(2 * seats.len()));
            let asker = seat.map(|it| (it.device, it.incarnation));
            while have < until {
                let (needed_view, end) = (needed.map(ViewNumber), ViewNumber(until));
                let legs = history.plan(asker.as_slice(), &at(have).0, needed_view, end);
                assert!(!legs.is_empty());
                for leg in legs {
                    let (last, known) = (leg.last().0, &at(have).0);
                    let (after, steps, base) = match leg {
                        Leg::Chain(chain) => (chain.after.0, chain.steps, chain.base),
                        Leg::Jump(changes, steps) => {
                            (changes.number().0, steps, changes.apply(known).map(Arc::new))
                        }
                    };
                    let made = after + 1..=last;
                    let hashes = made.clone().map(|number| at(number).0.hash());
                    assert!(steps.iter().map(|made| made.step.keying).eq(hashes));
                    assert!(have < last && last <= until);
                    let skips = needed.is_some_and(|needed| after >= needed.max(have + 1));
                    assert!(!skips, "it skips a step that is needed");
                    match &base {
                        None => assert_eq!(after, have),
                        Some(base) => {
                            assert_eq!(base, &at(after).0);
                            assert!(asker.is_none_or(|it| base.seat_of(it).is_none()));
                            let voters: BTreeSet<_> = made.flat_map(|it| &at(it).1).collect();
                            let seats = &known.seats;
                            let endorsing = seats.iter().filter(|it| voters.contains(&it.device));
                            assert!(2 * endorsing.count() > seats.len(), "a jump without proof");
                        }
                    }
                    have = last;
                }
            }
            assert!(have >= until);
        }
    }
}

#[test]
fn a_peer_from_before_the_history_gets_a_base_and_nothing_past_its_limit() {
    let (views, history) = any_chain(700, &mut dice(1));
    let oldest = history.whole().after.0;
    assert!(oldest > 1);
    for (believed, until) in [(true, 700), (true, oldest), (false, 700), (false, oldest + 2)] {
        let plan = history.plan_whole(believed, None, ViewNumber(until)).unwrap();
        assert_eq!(plan.base.as_ref(), Some(&views[plan.after.0 as usize - 1].0));
        assert_eq!(plan.last().0, until);
    }
    assert!(history.plan_whole(true, None, ViewNumber(oldest - 1)).is_none());
}
