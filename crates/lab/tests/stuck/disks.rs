//! A bad disk, or a crash between two writes, costs no other member the call.

use muster_lab::sim::Incident;
use muster_node::{CommandError, Peer, Phase, Ticket};

use crate::seeds::for_seeds;

pub const HANGS: &str = "sync_ms = 600000";

/// A call of peers `0..members` that is run by hand, with four more outside it.
pub fn call_of(members: usize, seed: u64) -> (Incident, Ticket) {
    let settings = format!("seed = {seed}\nnetwork.delay_ms = 10");
    let mut call = Incident::by_hand_with(members + 4, &settings);
    let (ticket, last) = (call.start(0, false), members - 1);
    call.join(&format!("1-{last}"), &ticket).becomes_call_of(&format!("0-{last}"), 3_000);
    call.advance(1_000);
    (call, ticket)
}

pub fn set_disk<'a>(call: &'a mut Incident, who: &str, setting: &str) -> &'a mut Incident {
    call.step(&format!("do = 'disk', who = '{who}', {setting}"))
}

#[test]
fn a_call_goes_on_though_a_signer_dies_before_it_has_saved_the_successor() {
    for_seeds(0..24, |seed| {
        let (mut call, _) = call_of(2, seed);
        let (dies, restarts) = [(0, "1"), (1, "0")][seed as usize % 2];
        let (closed, who) = (call.branch_ids(dies), dies.to_string());
        set_disk(&mut call, &who, "sync_ms = 10").restart(restarts, "intact");
        call.within(5_000, |call| call.branch_ids(dies) != closed);
        call.advance(seed / 2 * 4).make(&who, "power_loss").advance(500);
        call.restart(&who, "intact").becomes_call_of("0,1", 10_000);
    });
}

#[test]
fn two_newcomers_whose_disks_hang_do_not_freeze_a_call_of_two() {
    for_seeds(0..4, |seed| {
        let (mut call, ticket) = call_of(2, seed);
        set_disk(&mut call, "2,3", HANGS).join("2", &ticket).advance(seed * 700);
        call.join("3", &ticket).advance(18_000).join("4", &ticket);
        call.within(1_000, |call| call.members(0).contains(&4));
    });
}

#[test]
fn a_full_disk_that_comes_to_a_call_of_one_lets_a_sound_one_go_first() {
    let mut call = Incident::by_hand(4);
    let ticket = call.start(0, false);
    set_disk(&mut call, "1", "full = true").join("1", &ticket).advance(500).join("2", &ticket);
    call.becomes_call_of("0-2", 2_000).join("3", &ticket).becomes_call_of("0-3", 1_000);
}

#[test]
fn a_disk_that_fills_unnoticed_founds_no_call_and_follows_anothers() {
    let (mut call, _) = call_of(6, 1);
    set_disk(&mut call, "0", "full = true").make("3-5", "kill").advance(4_000);
    assert_eq!(call.command(0, Peer::regroup), Err(CommandError::Unwritable));
    for person in [1, 2, 0] {
        call.advance(500).command(person, Peer::regroup).unwrap();
    }
    call.advance(20_000).becomes_call_of("0-2", 0);
}

#[test]
fn nor_does_one_that_goes_bad_just_before_the_regroup() {
    for (fault, error) in
        [("full = true", CommandError::Unwritable), (HANGS, CommandError::Untried)]
    {
        let (mut call, _) = call_of(4, 1);
        set_disk(call.make("2,3", "kill").advance(10_000), "1", fault);
        assert_eq!(call.phase(1), Some(Phase::CutOff));
        call.command(1, |peer, _, id| peer.try_disk(id)).unwrap();
        assert_eq!(call.advance(1_000).command(1, Peer::regroup), Err(error));
        call.within(15_000, |call| !call.status(1).unwrap().writable);
    }
}

/// The crowd's joins have filled the radio, and slow disks hold up the view for another's leave.
#[test]
fn one_who_hangs_up_on_a_full_radio_and_asks_again_at_once_is_soon_back() {
    for_seeds(0..6, |seed| {
        let radio =
            "name = 'r', members = '0-9', kbit = 2600, packet_us = 1500, multicast_kbit = 650";
        let mut call =
            Incident::by_hand_with(10, &format!("seed = {seed}\nradio = [{{ {radio} }}]"));
        let ticket = call.fall_silent().start(0, false);
        call.join("1-9", &ticket).advance(15_000);
        let [.., other, person] = call.members(0)[..] else { panic!("no call has formed") };
        set_disk(&mut call, "0-9", "sync_ms = 4000").command(other, Peer::leave).unwrap();
        call.advance(200).command(person, Peer::leave).unwrap();
        call.advance(50).join(&person.to_string(), &ticket).advance(3_000);
        assert_eq!(call.phase(person), Some(Phase::Live));
    });
}
