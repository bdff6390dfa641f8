//! Certificates, warrants and views, at the sizes that the model check cannot reach.

use std::sync::Arc;

use blst::min_pk::{AggregateSignature, Signature};
use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation, Random, wire};
use muster_consensus::*;

fn voter(seat: u8, life: u8) -> Voter {
    let mut random = Random::from_seed(Digest::of("life", &(seat, life)).0);
    Voter::new(Identity::from_seed(&[seat; 32]).device(), &mut random)
}

fn content(members: u8) -> Content {
    let name = || "test".parse().unwrap();
    let seat = |seat| Seat {
        stay: Default::default(),
        device: Identity::from_seed(&[seat; 32]).device(),
        incarnation: Incarnation([seat; 32]),
        key: voter(seat, 0).key().clone(),
        name: name(),
        kind: Kind::Person,
        since: ViewNumber(1),
    };
    let (branch_id, ancestors) = (BranchId([0; 16]), Vec::new());
    let charter =
        Charter { branch_id, name: name(), ask: false, rung: false, channel: None, ancestors };
    let first = Content::first(charter, (0..members).map(seat).map(Arc::new).collect());
    Content { tickets: vec![DeviceId([0; 32])], ..first }
}

fn call(members: u8) -> (Arc<View>, Vec<Voter>) {
    let view = Arc::new(View::check(content(members)).unwrap());
    let mut voters: Vec<_> = (0..members).map(|seat| voter(seat, 0)).collect();
    voters.iter_mut().for_each(|voter| voter.enter(&view));
    (view, voters)
}

fn step(view: &View, changes: Vec<Change>) -> Arc<Step> {
    Arc::new(Step { changes, leader: view.leader, ticket: None, keying: Digest([0; 32]) })
}

#[test]
fn a_takeover_that_drops_a_member_of_sixty_takes_a_few_hundred_bytes() {
    let (view, mut voters) = call(60);
    let query =
        Query { nonce: u64::MAX, basis: view.number, suspects: vec![view.seats[59].device] };
    let ballot = Ballot { round: 1, ..Ballot::zero(1) };
    let (mut hearing, mut canvass) =
        (SilenceAnswers::new(query.clone()), Canvass::new(view.clone(), ballot));
    for (voter, seat) in voters[..31].iter_mut().zip(&view.seats) {
        assert!(hearing.finding(&view).is_none() && canvass.conclude(&[]).is_none());
        hearing.add(&view, &seat.device, voter.testify(&query, Seats::NONE.with(0)).unwrap());
        canvass.add(voter.promise(ballot).unwrap(), None);
    }
    let step = step(&view, vec![Change::Drop(hearing.finding(&view).unwrap())]);
    let warrant = Warrant::Promises(canvass.conclude(&[]).unwrap().0);
    let proposal = voters[1].propose(ballot, warrant, step.clone()).unwrap();
    let (warranted, tally) =
        (proposal.check(&view).unwrap(), Tally::new(view.clone(), ballot, step));
    let mut tally = tally.unwrap();
    let chosen = voters.iter_mut().find_map(|it| tally.add(it.vote(&warranted).unwrap())).unwrap();

    assert_eq!(chosen.certified().check(&view).unwrap().view().seats.len(), 59);
    let certificate = &chosen.certified().certificate;
    let sizes = (wire::encode(&proposal).len(), wire::encode(certificate).len());
    assert!(certificate.votes() == 31 && sizes.0 < 400 && sizes.1 < 120, "{sizes:?}");
}

/// The length of the certificate that a call of so many `members` makes of a hurried leader's proposal.
fn hurried_certificate(members: u8) -> usize {
    let (view, mut voters) = call(members);
    let (step, zero) = (step(&view, Vec::new()), Ballot::zero(0));
    let proposal = voters[0].propose(zero, Warrant::HurriedLeader, step.clone()).unwrap();
    let warranted = proposal.check(&view).unwrap();
    let mut tally = Tally::new(view.clone(), zero, step).unwrap();
    let chosen = voters.iter_mut().find_map(|it| tally.add(it.vote(&warranted)?)).unwrap();
    assert!(chosen.certified().check(&view).is_some());
    wire::encode(&chosen.certified().certificate).len()
}

#[test]
fn a_hurried_leader_has_the_votes_of_up_to_128_listed() {
    let [few, most, too_many] = [9, 128, 129].map(hurried_certificate);
    assert!(few > 5 * 64 && most > 65 * 64 && too_many < 128, "{few}, {most}, {too_many}");
}

#[test]
fn only_the_leader_says_which_form_the_votes_take_and_the_two_never_add_up() {
    let (view, mut voters) = call(9);
    let (step, zero) = (step(&view, Vec::new()), Ballot::zero(0));
    let [plain, hurried] = [Warrant::Leader, Warrant::HurriedLeader]
        .map(|warrant| voters[0].forge_proposal(&view, (zero, warrant), step.clone()));
    let (plain_bytes, hurried_bytes) = (wire::encode(&plain), wire::encode(&hurried));
    let unsigned = plain_bytes.len() - 64;
    let swapped = [&hurried_bytes[..unsigned], &plain_bytes[unsigned..]].concat();
    assert!(wire::decode::<Proposal>(&swapped).unwrap().check(&view).is_none());

    let forms = [plain, hurried].map(|it| it.check(&view).unwrap());
    let mut tally = Tally::new(view.clone(), zero, step).unwrap();
    let mut votes = voters.iter_mut().zip(forms.iter().cycle()).map(|(it, form)| it.vote(form));
    assert_eq!(votes.position(|vote| tally.add(vote.unwrap()).is_some()), Some(8));
}

#[test]
fn forged_votes_neither_count_nor_keep_the_real_ones_out() {
    for members in [5, 11] {
        let (view, mut voters) = call(members);
        let (step, zero) = (step(&view, Vec::new()), Ballot::zero(0));
        let proposal = voters[0].propose(zero, Warrant::Leader, step.clone()).unwrap();
        let warranted = proposal.check(&view).unwrap();
        let mut tally = Tally::new(view.clone(), zero, step).unwrap();
        for forged in (0..members).map(|seat| voter(seat, 1).forge_vote(&view, &warranted)) {
            assert!(tally.add(forged).is_none());
        }
        let last =
            voters.iter_mut().position(|it| tally.add(it.vote(&warranted).unwrap()).is_some());
        assert_eq!(last, Some(view.majority() - 1));
    }
}

#[test]
fn no_changed_bit_leaves_a_certificate_good() {
    for members in [3, 9] {
        let (view, mut voters) = call(members);
        let (step, zero) = (step(&view, Vec::new()), Ballot::zero(0));
        let proposal = voters[0].propose(zero, Warrant::Leader, step.clone()).unwrap();
        let warranted = proposal.check(&view).unwrap();
        let mut tally = Tally::new(view.clone(), zero, step).unwrap();
        let chosen = voters.iter_mut().find_map(|it| tally.add(it.vote(&warranted)?)).unwrap();
        let bytes = wire::encode(&chosen.certified().certificate);
        for bit in 0..8 * bytes.len() {
            let mut bytes = bytes.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let changed: Option<Certificate> = wire::decode(&bytes);
            assert!(changed.is_none_or(|it| !it.certifies(&view, chosen.view())), "bit {bit}");
        }
    }
}

/// If a seat weighed the same in every set, to cancel it would be a subset sum of 128 numbers.
#[test]
fn a_seat_weighs_differently_in_each_set_of_signers() {
    let (view, mut voters) = call(9);
    let (step, zero) = (step(&view, Vec::new()), Ballot::zero(0));
    let proposal = voters[0].propose(zero, Warrant::Leader, step.clone()).unwrap();
    let warranted = proposal.check(&view).unwrap();
    let votes: Vec<_> = voters.iter_mut().map(|it| it.vote(&warranted).unwrap()).collect();
    let sum = |[one, other]: [usize; 2]| {
        let mut tally = Tally::new(view.clone(), zero, step.clone()).unwrap();
        let chosen = [0, 1, 2, one, other].into_iter().find_map(|seat| tally.add(votes[seat]));
        let bytes = wire::encode(&chosen.unwrap().certified().certificate);
        Signature::uncompress(&bytes[bytes.len() - 96..]).unwrap()
    };
    let total = |sets: [[usize; 2]; 2]| {
        AggregateSignature::aggregate(&sets.map(sum).each_ref(), true).unwrap().to_signature()
    };
    assert_ne!(total([[3, 4], [5, 6]]), total([[3, 5], [4, 6]]));
}

#[test]
fn promises_that_report_different_votes_make_one_sum() {
    let (view, mut voters) = call(9);
    let (step, zero) = (step(&view, Vec::new()), Ballot::zero(0));
    let proposal = voters[0].propose(zero, Warrant::Leader, step.clone()).unwrap();
    let warranted = proposal.check(&view).unwrap();
    assert!([0, 3].iter().all(|seat| voters[*seat].vote(&warranted).is_some()));
    let ballot = Ballot { round: 1, ..Ballot::zero(1) };
    let mut canvass = Canvass::new(view.clone(), ballot);
    for voter in &mut voters[..5] {
        assert!(canvass.add(voter.promise(ballot).unwrap(), Some(step.clone())));
    }
    let (promises, reported) = canvass.conclude(&[]).unwrap();
    let proposal = voters[1].propose(ballot, Warrant::Promises(promises), reported.unwrap());
    assert!(proposal.unwrap().check(&view).is_some());
}

#[test]
fn votes_in_a_made_up_view_endorse_nothing_for_the_devices_that_it_lists() {
    let (own, _) = call(3);
    let mut forged = content(3);
    let mut thieves: Vec<_> = (0..3).map(|seat| voter(seat, 1)).collect();
    for (seat, thief) in forged.seats.iter_mut().zip(&thieves) {
        Arc::make_mut(seat).key = thief.key().clone();
    }
    let forged = Arc::new(View::check(forged).unwrap());
    thieves.iter_mut().for_each(|thief| thief.enter(&forged));
    let (step, zero) = (step(&forged, Vec::new()), Ballot::zero(0));
    let proposal = thieves[0].propose(zero, Warrant::Leader, step.clone()).unwrap();
    let warranted = proposal.check(&forged).unwrap();
    let mut tally = Tally::new(forged.clone(), zero, step).unwrap();
    let chosen = thieves.iter_mut().find_map(|it| tally.add(it.vote(&warranted)?)).unwrap();
    let endorsers = |known| chosen.certified().certificate.endorsers(&forged, known);
    assert_eq!((endorsers(&forged), endorsers(&own)), (Seats::from_iter([0, 1]), Seats::NONE));
}

#[test]
fn a_voter_never_signs_again_in_a_view_that_it_has_left() {
    let (view, mut voters) = call(2);
    let (step, zero) = (step(&view, Vec::new()), Ballot::zero(0));
    assert!(voters[0].propose(zero, Warrant::Leader, step.clone()).is_some());
    voters[0].enter(&Arc::new(step.apply(&view).unwrap()));
    voters[0].enter(&view);
    assert!(!voters[0].may_use(zero) && voters[0].hand_over(1).is_none());
}

#[test]
fn a_view_that_breaks_a_rule_is_neither_made_nor_read() {
    let good = content(2);
    let (seat, stranger) = (good.seats[0].clone(), DeviceId([9; 32]));
    for (content, flaw) in [
        (Content { tickets: Vec::new(), ..good.clone() }, Unsound::NoTicket),
        (Content { tickets: vec![stranger; MAX_TICKETS + 1], ..good.clone() }, Unsound::TooLong),
        (Content { number: ViewNumber(0), ..good.clone() }, Unsound::Number),
        (Content { leader: stranger, ..good.clone() }, Unsound::Leaderless),
        (Content { barred: vec![seat.device].into(), ..good.clone() }, Unsound::Twice),
        (Content { seats: vec![seat.clone(), seat], ..good.clone() }, Unsound::Twice),
    ] {
        assert_eq!(wire::decode::<View>(&wire::encode(&content)), None);
        assert_eq!(View::check(content), Err(flaw));
    }
}

#[test]
fn votes_ahead_need_a_long_list_few_views_and_few_changes() {
    let leave = |view: &View, seat: u8| {
        let identity = Identity::from_seed(&[seat; 32]);
        Change::Act(SignedAct::new(
            view.branch_id(),
            Act::Leave { since: ViewNumber(1), stay: Default::default(), former: None },
            &identity,
        ))
    };
    let allows = |members: u8, depth: usize, leaves: u8| {
        let (first, _) = call(members);
        let rekey = step(&first, Vec::new());
        let views = std::iter::successors(rekey.apply(&first), |view| rekey.apply(view));
        let views = Vec::from_iter(views.take(depth));
        let open = Vec::from_iter(views.iter().map(|view| (view, &*rekey)));
        Ahead::allows(&open, &Vec::from_iter((1..=leaves).map(|seat| leave(&first, seat))))
    };
    assert!(allows(17, 2, 2));
    assert_eq!([allows(16, 2, 2), allows(17, 3, 2), allows(17, 2, 3)], [false; 3]);
}

#[test]
fn a_seat_changes_its_stay_once_and_that_voids_its_leave() {
    let (view, _) = call(3);
    let identity = Identity::from_seed(&[1; 32]);
    let act = |act| Change::Act(SignedAct::new(view.branch_id(), act, &identity));
    let seat = view.seat(&identity.device()).unwrap();
    let (since, from, to) = (seat.since, seat.stay, StayId([9; 4]));
    let restay = act(Act::Restay { since, from, to });
    let leave = act(Act::Leave { since, stay: from, former: None });
    let next = step(&view, vec![restay.clone()]).apply(&view).unwrap();
    assert_eq!(**next.seat(&seat.device).unwrap(), Seat { stay: to, ..Seat::clone(seat) });
    assert!(step(&view, vec![restay.clone(), leave.clone()]).apply(&view).is_none());
    for stale in [restay, leave] {
        assert!(step(&next, vec![stale]).apply(&next).is_none());
    }
}
