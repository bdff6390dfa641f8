//! Two recoveries of one view. Any member's line in either roll may be its twin's, and may give it no seat.
//!
//! Everybody signs whatever is valid, so the order of messages adds nothing. Then each owner goes on
//! in the successor that does the most harm.

use muster_consensus::{Memory, SeatKey, SignerSeat, View};

use crate::papers::{Change, MOST, Papers};

/// A rule to do without, which shows that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    TwinsPassForOwners,
    StrangersVote,
    TheUnseatedGoOn,
    OwnersGoOnTwice,
}

/// Whether the twin signs, and what seat that gets.
type Line = (bool, SignerSeat);

/// Every roll that closes the view, with its successor.
fn recoveries(papers: &mut Papers, lapse: Option<Lapse>) -> Vec<(Vec<Line>, View)> {
    let places = [SignerSeat::Seated, SignerSeat::Withheld, SignerSeat::Left];
    let entry = |&(is_twin, place): &Line| match is_twin && lapse != Some(Lapse::TwinsPassForOwners)
    {
        true => (Memory::Stranger, place),
        false => (Memory::Record, place),
    };
    let members = papers.members as u32;
    let close = |code: usize| {
        let digits = (0..members).map(|who| code / 6_usize.pow(who) % 6);
        let roll = Vec::from_iter(digits.map(|digit| (digit >= 3, places[digit % 3])));
        let first = papers.successor(&Vec::from_iter(roll.iter().map(entry)))?;
        Some((roll, first))
    };
    (0..6_usize.pow(members)).filter_map(close).collect()
}

fn can_both_have_a_quorum(members: usize, lapse: Option<Lapse>) -> bool {
    let mut papers = Papers::new(members, Change::Reseat);
    let recoveries = recoveries(&mut papers, lapse);
    // The owners who go on in it are bits.
    let has_quorum = |(roll, first): &(Vec<Line>, View), rival: &[Line], owners: u32| {
        let votes = |who: &usize| {
            let Some(seat) = first.seat(&papers.first.seats[*who].device) else { return false };
            let is_free = rival[*who].0
                || rival[*who].1 == SignerSeat::Seated
                || lapse == Some(Lapse::TheUnseatedGoOn);
            let goes_on = owners >> who & 1 == 1 || lapse == Some(Lapse::OwnersGoOnTwice);
            (seat.key != SeatKey::default() || lapse == Some(Lapse::StrangersVote))
                && (roll[*who].0 || is_free && goes_on)
        };
        (0..members).filter(votes).count() >= first.majority()
    };
    assert!(recoveries.iter().any(|it| has_quorum(it, &it.0, !0)), "safe in vain");
    let mut pairs =
        recoveries.iter().flat_map(|one| recoveries.iter().map(move |other| (one, other)));
    pairs.any(|(one, other)| {
        (0..1 << members).any(|it| has_quorum(one, &other.0, it) && has_quorum(other, &one.0, !it))
    })
}

#[test]
fn of_two_successors_one_at_most_has_a_quorum() {
    assert!(!(1..=MOST).any(|members| can_both_have_a_quorum(members, None)));
}

#[test]
fn each_rule_about_twins_is_needed() {
    use Lapse::*;
    for lapse in [TwinsPassForOwners, StrangersVote, TheUnseatedGoOn, OwnersGoOnTwice] {
        assert!(can_both_have_a_quorum(3, Some(lapse)), "{lapse:?}");
    }
}
