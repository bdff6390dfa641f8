//! What people ask of the program, where the answer only waits for the protocol.

use muster_lab::sim::Incident;
use muster_node::{Opening, Phase};
use muster_session::failure::{Failure, Reason};
use muster_session::session::{CallRequest, ControlRequest, Subscription};

const SEEDS: std::ops::Range<u64> = 0..8;

fn people(peers: usize, seed: u64) -> Incident {
    Incident::by_hand_with(peers, &format!("seed = {seed}\nnetwork = {{ delay_ms = 10 }}"))
}

fn order(call: &mut Incident, peer: usize, order: CallRequest) -> Result<Subscription, Failure> {
    call.ask(peer, ControlRequest::Order { call: None, order })
}

/// All but the last peer are in it.
fn call_of(members: usize, seed: u64) -> Incident {
    let mut call = people(members + 1, seed);
    let ticket = call.start(0, false);
    for member in 1..members {
        call.ask(member, ControlRequest::Join(Some(ticket.clone()))).unwrap();
    }
    call.becomes_call_of(&format!("0-{}", members - 1), 3_000);
    call
}

#[test]
fn a_ticket_outlives_its_issuer() {
    for seed in SEEDS {
        let mut call = call_of(2, seed);
        let ticket = call.invite(0);
        order(&mut call, 0, CallRequest::Leave).unwrap();
        call.within(3_000, |call| call.branch_ids(0).is_empty() && call.members(1) == [1]);
        call.make("0", "kill").ask(2, ControlRequest::Join(Some(ticket))).unwrap();
        call.becomes_call_of("1-2", 3_000);
    }
}

#[test]
fn a_member_that_regrouped_too_soon_is_back_in_the_call_when_the_others_wake() {
    for seed in SEEDS {
        let mut call = call_of(3, seed);
        call.make("0-1", "pause").within(3_000, |call| call.phase(2) == Some(Phase::CutOff));
        let _regroup = order(&mut call, 2, CallRequest::Regroup).unwrap();
        call.within(3_000, |call| call.members(2) == [2]);
        call.make("0-1", "resume").becomes_call_of("0-2", 10_000);
        let ticket = call.invite(2);
        call.ask(3, ControlRequest::Join(Some(ticket))).unwrap();
        call.becomes_call_of("0-3", 3_000);
    }
}

#[test]
fn a_call_that_has_just_merged_cannot_be_regrouped() {
    for seed in SEEDS {
        let mut site = people(2, seed);
        site.issue_cards("0-1", &["MED"]).show_lan("0-1", 0).split(&["0", "1"]);
        site.join_channel("0-1", "MED", Opening::Alone);
        site.within(10_000, |site| site.members(0) == [0] && site.members(1) == [1]);
        site.heal().within(10_000, |site| site.is_call_of("0-1"));
        for person in [0, 1] {
            let refusal = order(&mut site, person, CallRequest::Regroup).err();
            assert_eq!(refusal.map(|it| it.reason), Some(Reason::NotPossible));
        }
    }
}
