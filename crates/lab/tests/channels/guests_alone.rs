//! A channel's call in which no card holder is left. A guest's word proves nothing, since a former one could give it.

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::{Peer, Refusal};

use crate::{MED, for_seeds, gather, open, refusal};

/// Persons 0, 3 and 4 have cards, and the first is in a call with two guests.
fn with_two_guests(seed: u64) -> Incident {
    let mut site = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
    open(site.issue_cards("0,3,4", &[MED]).show_lan("0-5", 0), 0);
    let ticket = site.invite(0);
    site.join("1,2", &ticket).becomes_call_of("0-2", 3_000);
    site
}

fn hang_up(site: &mut Incident, person: usize) -> &mut Incident {
    site.advance(1_000).command(person, Peer::leave).unwrap();
    site.advance(5_000)
}

#[test]
fn a_card_holder_finds_the_guests_whom_it_has_left_on_a_channel() {
    for_seeds(0..4, |seed| {
        let mut site = with_two_guests(seed);
        hang_up(&mut site, 0).join_channel("0", MED, WithCompany).becomes_call_of("0-2", 2_000);
    });
}

#[test]
fn so_it_does_after_a_restart_when_they_are_other_guests_and_it_brings_the_next_shift() {
    for_seeds(0..4, |seed| {
        let mut site = with_two_guests(seed);
        let ticket = hang_up(&mut site, 0).invite(1);
        hang_up(hang_up(site.join("5", &ticket), 1), 2).restart("0", "intact").show_lan("0", 0);
        site.join_channel("0,3,4", MED, WithCompany).becomes_call_of("0,3-5", 5_000);
    });
}

/// A former guest could have founded that call just as well.
#[test]
fn it_follows_no_guest_into_a_call_that_no_vote_leads_to() {
    let mut site = with_two_guests(1);
    hang_up(&mut site, 0).make("2", "kill").advance(5_000).command(1, Peer::regroup).unwrap();
    site.join_channel("0,3", MED, WithCompany).becomes_call_of("0,3", 5_000);
    assert!(site.advance(5_000).are_apart("0,3", "1"));
}

#[test]
fn no_call_opens_unasked_beside_guests_who_are_cut_off() {
    let mut site = with_two_guests(1);
    site.split(&["0,2", "1,3,4"]).advance(5_000).join_channel("3,4", MED, WithCompany);
    site.advance(15_000);
    assert_eq!([3, 4].map(|it| refusal(&mut site, it)), [Some(Refusal::CutOff); 2]);
    site.heal().becomes_call_of("0-4", 10_000);
}

/// Person 4 has no address for the guest, and has its turn to open before person 3 has been told.
#[test]
fn nor_if_only_one_of_those_who_wait_has_found_them() {
    for_seeds(0..4, |seed| {
        let mut site = with_two_guests(seed);
        site.make("0,2", "kill").advance(5_000);
        let colleague = site.operate(3, |peer, _| peer.addresses().to_vec());
        site.operate(4, |peer, _| peer.set_nearby(colleague));
        site.join_channel("4", MED, WithCompany).advance(700);
        site.join_channel("3", MED, WithCompany).advance(15_000);
        assert_eq!([3, 4].map(|it| refusal(&mut site, it)), [Some(Refusal::CutOff); 2]);
        site.join_channel("4", MED, Alone).becomes_call_of("3,4", 5_000);
    });
}

#[test]
fn one_tap_opens_it_and_none_is_needed_once_they_have_hung_up() {
    for has_hung_up in [false, true] {
        let mut site = with_two_guests(1);
        site.make("0,2", "kill").advance(5_000);
        match has_hung_up {
            true => _ = hang_up(&mut site, 1),
            false => {
                _ = site
                    .join_channel("3,4", MED, WithCompany)
                    .advance(5_000)
                    .join_channel("3", MED, Alone)
            }
        }
        gather(&mut site, "3,4");
    }
}

#[test]
fn a_card_holder_finds_guests_whom_it_has_never_met() {
    for_seeds(0..4, |seed| {
        let mut site = with_two_guests(seed);
        hang_up(&mut site, 0).join_channel("3,4", MED, WithCompany).becomes_call_of("1-4", 2_000);
    });
}

#[test]
fn so_it_does_when_they_have_restarted_in_turn() {
    let mut site = with_two_guests(1);
    let ticket = site.invite(0);
    hang_up(site.join("5", &ticket).becomes_call_of("0-2,5", 2_000), 0);
    ["1", "2", "5"].iter().for_each(|guest| _ = site.restart(guest, "intact").advance(4_000));
    site.join_channel("3", MED, WithCompany).becomes_call_of("1-3,5", 2_000);
}

#[test]
fn but_not_on_the_word_of_a_card_that_it_knows_to_be_revoked() {
    let mut site = with_two_guests(1);
    let card = hang_up(&mut site, 0).operate(0, |peer, _| peer.card().cloned()).unwrap();
    let notice = site.authority().revoke(card.credential());
    site.operate(3, |peer, _| peer.take_notices([notice]));
    assert!(site.join_channel("3", MED, WithCompany).advance(10_000).are_apart("1,2", "3"));
}

#[test]
fn it_finds_guests_who_have_had_a_blackout_by_themselves() {
    let mut site = with_two_guests(1);
    hang_up(&mut site, 0).restart("1,2", "intact").advance(5_000);
    site.join_channel("3", MED, WithCompany).advance(15_000);
    muster_known::issue("Guests alone are not found", "is apart", || {
        assert!(site.hears(1, 3), "it is apart from them");
    });
}

/// Such guests return each knock, just behind their answer to it.
#[test]
fn those_whom_nobody_can_join_keep_no_call_from_opening() {
    for_seeds(0..8, |seed| {
        let mut site = with_two_guests(seed);
        hang_up(&mut site, 0).restart("1", "intact").show_lan("0-5", 0).advance(10_000);
        site.join_channel("3", MED, WithCompany).advance(5_000);
        site.join_channel("4", MED, WithCompany).within(3_000, |it| it.all_hear("3,4"));
    });
}

#[test]
fn a_revoked_card_that_finds_them_hears_nothing_if_their_host_had_the_notice() {
    let mut site = with_two_guests(1);
    let card = site.operate(3, |peer, _| peer.card().cloned()).unwrap();
    let notice = site.authority().revoke(card.credential());
    site.operate(0, |peer, _| peer.take_notices([notice]));
    hang_up(site.advance(4_000), 0).join_channel("3", MED, WithCompany).advance(10_000);
    assert_eq!([1, 2].map(|guest| site.last_played_if_any(3, guest)), [None; 2]);
}

#[test]
fn an_invitation_opens_a_channel_that_nobody_is_on() {
    let mut site = Incident::by_hand(2);
    site.issue_cards("0", &[MED]).show_lan("0,1", 0).join_channel("0", MED, WithCompany);
    assert_eq!(refusal(site.advance(3_000), 0), Some(Refusal::NoCall));
    let ticket = site.invite(0);
    site.join("1", &ticket).becomes_call_of("0,1", 1_000);
}

#[test]
fn but_not_beside_a_frozen_call_nor_before_the_search_has_ended() {
    let mut site = with_two_guests(1);
    site.split(&["0,2", "1,3,4"]).advance(5_000).join_channel("3", MED, WithCompany);
    for wait in [0, 5_000] {
        assert!(
            site.advance(wait)
                .command(3, |peer, now, branch_id| peer.invite(now, branch_id))
                .is_err()
        );
    }
}

/// Person 3 has hung up, so the recovery does not list it.
#[test]
fn a_recovery_beside_a_card_holder_does_not_make_guests_forget_the_excluded() {
    let hears = |has_blackout: bool| {
        let mut site = Incident::by_hand_with(4, "network.delay_ms = 10");
        site.issue_cards("0,3", &[MED]).commission("0", &[]).show_lan("0,3", 0);
        site.join_channel("0,3", MED, WithCompany).becomes_call_of("0,3", 5_000);
        let ticket = site.invite(0);
        hang_up(site.join("1,2", &ticket).becomes_call_of("0-3", 5_000), 3).make("3", "kill");
        site.becomes_call_of("0-2", 1_000).assign(0, "3", &[], &[MED]).advance(4_000);
        has_blackout.then(|| site.restart("0-2", "intact"));
        hang_up(site.advance(5_000).becomes_call_of("0-2", 9_000), 0).make("0", "kill");
        site.becomes_call_of("1,2", 5_000).restart("3", "intact").show_lan("1-3", 0);
        site.join_channel("3", MED, WithCompany).advance(15_000).hears(3, 1)
    };
    assert!(!hears(false));
    assert!(!hears(true), "it has heard");
}
