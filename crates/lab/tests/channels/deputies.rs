//! Deputies change the plan while people talk.

use muster_lab::search::deputies::play;
use muster_lab::sim::{Incident, Options};
use muster_node::{Act, Newcomer, Placing, PlanEdit, Sabotage};
use muster_session::report::Report;
use muster_session::session::{ControlRequest, NoteRequest};

use crate::seeds::for_seeds;
use crate::{MED, PROMISED_GAP, expel, gather};

const DIV: &str = "DIV C";
/// Those in reach are to have a change within so many milliseconds.
const SOON: u64 = 5_000;

/// People on one LAN and in one call, of whom the first two are deputies, and these are `heedless`.
fn site(people: usize, seed: u64, heedless: &[usize]) -> Incident {
    let (mut site, all) = (crate::site(people, seed), format!("0-{}", people - 1));
    site.commission("0,1", &[]);
    heedless.iter().for_each(|it| _ = site.make_heedless(*it));
    site.show_lan(&all, 0).go_up(&all).becomes_call_of(&all, 10_000);
    site
}

fn bars(site: &mut Incident, member: usize) -> usize {
    site.status(member).unwrap().view.unwrap().barred.len()
}

fn deeds(site: &mut Incident, peer: usize) -> usize {
    site.peer(peer).unwrap().plan().deeds().count()
}

#[test]
fn people_are_moved_to_a_new_channel_and_back_and_the_rest_talk_on() {
    for_seeds(0..4, |seed| {
        let mut site = site(7, seed, &[]);
        site.listen().assign(0, "4-6", &[DIV], &[MED]);
        site.within(SOON, |it| {
            it.is_call_of("4-6") && it.is_call_of("0-3") && it.are_apart("0-3", "4-6")
        });
        assert!(site.longest_gap("0-3") < PROMISED_GAP);
        site.edit(1, PlanEdit::Close(Vec::new()));
        site.becomes_call_of("0-6", SOON);
        assert_eq!(bars(&mut site, 0), 0);
    });
}

#[test]
fn a_revoked_device_that_stays_is_not_heard_from_is_dropped_and_its_tickets_are_cancelled() {
    for_seeds(0..4, |seed| {
        let mut site = site(6, seed, &[4]);
        site.make("5", "kill").advance(3_000);
        let ticket = site.invite(4);
        site.edit(0, PlanEdit::Revoke("K4".into()));
        site.advance(500);
        assert!((0..4).all(|it| !site.hears(4, it)));
        site.becomes_call_of("0-3", SOON).advance(5_000);
        assert!(site.is_call_of("0-3") && bars(&mut site, 0) == 0);
        // It tries again under a new key.
        let stranger = muster_lab::cards::card(seed + 99, 5, Vec::new());
        site.enrol(5, &stranger).join("5", &ticket).advance(5_000);
        assert!(site.is_call_of("0-3") && site.are_apart("0-3", "5"));
    });
}

#[test]
fn tickets_can_be_given_again_after_an_exclusion_though_a_guest_leads() {
    for_seeds(0..4, |seed| {
        let mut site = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        site.issue_cards("0-4", &[MED]).commission("1", &[]);
        site.show_lan("0-4", 0);
        crate::open(&mut site, 0);
        let ticket = site.invite(0);
        site.join("5", &ticket).becomes_call_of("0,5", SOON);
        site.go_up("1-4").becomes_call_of("0-5", SOON).advance(2_000);
        site.command(0, muster_node::Peer::leave).unwrap();
        site.becomes_call_of("1-5", SOON);
        assert_eq!(site.status(1).unwrap().view.unwrap().leader, site.device(5));
        site.edit(1, PlanEdit::Revoke("K4".into()));
        site.becomes_call_of("1-3,5", SOON).advance(SOON);
        let view = site.status(1).unwrap().view.unwrap().number;
        site.advance(30_000).invite(2);
        assert_eq!(site.status(1).unwrap().view.unwrap().number, view);
    });
}

/// Peers 0 and 1 have cards, and the other three are guests of 0, who is a deputy. 1 heeds no deed.
fn among_guests(seed: u64) -> Incident {
    hosting_guests(seed, true)
}

fn hosting_guests(seed: u64, is_heedless: bool) -> Incident {
    let mut site = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
    site.issue_cards("0,1", &[MED]).commission("0", &[]);
    is_heedless.then(|| site.make_heedless(1));
    site.show_lan("0,1", 0).go_up("0,1").becomes_call_of("0,1", SOON);
    let ticket = site.invite(0);
    site.join("2-4", &ticket).becomes_call_of("0-4", SOON).advance(2_000);
    site
}

#[test]
fn guests_keep_their_sound_from_the_excluded_and_help_to_drop_it() {
    for_seeds(0..4, |seed| {
        let mut site = among_guests(seed);
        match seed % 2 {
            0 => _ = site.edit(0, PlanEdit::Revoke("K1".into())),
            _ => _ = site.assign(0, "1", &[], &[MED]),
        }
        site.advance(200).listen().advance(1_000);
        assert!((2..5).all(|guest| site.gap(1, guest) >= 900));
        site.becomes_call_of("0,2-4", 2 * SOON).advance(SOON);
        assert!(site.is_call_of("0,2-4") && site.are_apart("0,2-4", "1"));
    });
}

#[test]
fn a_guest_who_leads_a_call_of_mostly_guests_draws_a_ticket_that_card_holders_accept() {
    for_seeds(0..4, |seed| {
        let mut site = Incident::by_hand_with(7, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        site.issue_cards("0-2", &[MED]).commission("1", &[]).show_lan("0-2", 0);
        crate::open(&mut site, 0);
        let ticket = site.invite(0);
        site.join("3-6", &ticket).becomes_call_of("0,3-6", SOON);
        site.go_up("1,2").becomes_call_of("0-6", SOON).advance(2_000);
        site.command(0, muster_node::Peer::leave).unwrap();
        site.becomes_call_of("1-6", SOON);
        let leader = site.status(1).unwrap().view.unwrap().leader;
        assert!((3..7).any(|guest| site.device(guest) == leader));
        match seed % 2 {
            0 => _ = site.edit(1, PlanEdit::Revoke("K2".into())),
            _ => _ = site.assign(1, "2", &[], &[MED]),
        }
        let view = site.becomes_call_of("1,3-6", SOON).advance(SOON).view_number(1);
        assert_eq!(site.advance(30_000).view_number(1), view, "tickets are cancelled in vain");
        assert_ne!(site.invite(1).to_string(), ticket.to_string());
    });
}

#[test]
fn a_guest_who_was_away_when_a_tip_was_withdrawn_does_not_keep_it() {
    for_seeds(0..2, |seed| {
        let mut site = Incident::by_hand_with(5, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        site.issue_cards("0-3", &[MED]).commission("0,3", &[]).show_lan("0-3", 0);
        site.go_up("0-3").becomes_call_of("0-3", SOON);
        let ticket = site.invite(0);
        site.join("4", &ticket).becomes_call_of("0-4", SOON).advance(2_000);
        site.make("2", "kill").becomes_call_of("0,1,3,4", 2 * SOON);
        site.edit(3, PlanEdit::Revoke("K2".into()));
        let notice = muster_lab::cards::notice(seed, 3);
        site.advance(2_000).make("3", "kill");
        site.becomes_call_of("0,1,4", 2 * SOON).operate(0, |it, _| it.take_notices([notice]));
        site.advance(3_000);
        site.split(&["0-3", "4"]).becomes_call_of("0,1", 2 * SOON);
        assert!(site.edit(0, PlanEdit::Reinstate("K2".into())));
        site.advance(2_000).heal().becomes_call_of("0,1,4", 4 * SOON);
        site.restart("2", "intact").show_lan("2", 0).go_up("2").becomes_call_of("0-2,4", 4 * SOON);
    });
}

/// Peer 1 is excluded and does not heed that. The last card holder then goes.
fn left_alone(is_revoked: bool) -> Incident {
    let mut site = among_guests(0);
    match is_revoked {
        true => _ = site.edit(0, PlanEdit::Revoke("K1".into())),
        false => _ = site.assign(0, "1", &[], &[MED]),
    }
    site.becomes_call_of("0,2-4", 2 * SOON).advance(SOON).split(&["0,2-4", "1"]);
    site.command(0, muster_node::Peer::leave).unwrap();
    site.advance(SOON).make("0", "kill").becomes_call_of("2-4", SOON);
    site
}

#[test]
fn guests_who_are_left_alone_keep_the_excluded_out() {
    for (is_revoked, restarts) in [false, true]
        .into_iter()
        .flat_map(|it| [&[][..], &["2", "3", "4"], &["2-4"]].map(|all| (it, all)))
    {
        let mut site = left_alone(is_revoked);
        restarts.iter().for_each(|it| _ = site.restart(it, "intact").advance(SOON));
        site.heal();
        for _ in 0..40 {
            let members = site.advance(SOON / 10).members(2);
            assert_eq!(members, [2, 3, 4], "revoked: {is_revoked}, after {restarts:?}");
        }
        assert!(site.are_apart("2-4", "1"));
    }
}

#[test]
fn so_does_a_guest_who_came_after_the_last_card_holder_had_gone() {
    let mut site = left_alone(true);
    let ticket = site.heal().split(&["2-5", "1"]).invite(2);
    site.join("5", &ticket).becomes_call_of("2-5", SOON).advance(SOON);
    let has_heard = site.heal().show_lan("1,5", 0).advance(4 * SOON).hears(1, 5);
    assert!((2..5).all(|told| !site.hears(1, told)));
    muster_known::issue("A late guest lets the excluded in", "it has heard", || {
        assert!(!has_heard, "it has heard");
    });
}

/// The deputy and peer 1 stay in touch on another channel.
#[test]
fn guests_who_are_left_alone_let_in_whom_a_deputy_has_assigned_again() {
    let is_let_in = |(are_alone, was_assigned): (bool, bool)| {
        let mut site = hosting_guests(0, false);
        was_assigned.then(|| move_off_and_back(&mut site));
        site.assign(0, "0,1", &[DIV], &[]).advance(2 * SOON).assign(0, "1", &[], &[MED]);
        assert_eq!(site.advance(2 * SOON).members(2), [0, 2, 3, 4]);
        are_alone.then(|| site.assign(0, "0", &[], &[MED]).becomes_call_of("2-4", 2 * SOON));
        let held = deeds(site.advance(SOON), 1);
        assert!(deeds(site.assign(0, "1", &[MED], &[]).advance(8 * SOON), 1) > held);
        site.members(2).contains(&1)
    };
    let [beside_a_card, alone, twice] =
        [(false, false), (true, false), (true, true)].map(is_let_in);
    assert!(beside_a_card && alone);
    muster_known::issue("Guests alone can refuse the reassigned", "it is refused", || {
        assert!(twice, "it is refused");
    });
}

fn move_off_and_back(site: &mut Incident) {
    site.assign(0, "1", &[], &[MED]).advance(500).assign(0, "1", &[MED], &[]);
    site.advance(SOON).becomes_call_of("0-4", 4 * SOON);
}

/// Peer 1 holds the assignment, and not the move that has overruled it.
#[test]
fn guests_who_are_left_alone_refuse_an_assignment_that_was_overruled() {
    let mut site = hosting_guests(0, false);
    move_off_and_back(&mut site);
    site.split(&["0,2-4", "1"]).assign(0, "1", &[], &[MED]);
    site.becomes_call_of("0,2-4", 2 * SOON).advance(SOON);
    site.command(0, muster_node::Peer::leave).unwrap();
    site.advance(SOON).make("0", "kill").becomes_call_of("2-4", SOON).heal();
    for _ in 0..40 {
        assert_eq!(site.advance(SOON / 10).members(2), [2, 3, 4]);
    }
    assert!(site.are_apart("2-4", "1"));
}

/// Peer 2 is off when it is excluded, and comes back on the other deputy's assignment if that one wins.
#[test]
fn guests_who_are_left_alone_keep_out_whom_two_deputies_had_assigned() {
    let hears = |seed: u64, by_both: bool| {
        let mut site = Incident::by_hand_with(5, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        site.issue_cards("0-2", &[MED]).commission("0,1", &[]).show_lan("0-2", 0);
        site.go_up("0-2").becomes_call_of("0-2", 2 * SOON).split(&["0,2", "1"]);
        site.assign(0, "0,2", &[DIV], &[]).advance(2 * SOON);
        by_both.then(|| site.assign(1, "2", &[DIV], &[]));
        site.heal().advance(2 * SOON).assign(0, "0,2", &[], &[MED]).advance(SOON).make("1", "kill");
        let ticket = site.invite(0);
        site.join("3,4", &ticket).becomes_call_of("0,2-4", SOON).advance(2_000);
        site.make("2", "kill").becomes_call_of("0,3,4", SOON).assign(0, "2", &[], &[DIV]);
        site.advance(SOON).command(0, muster_node::Peer::leave).unwrap();
        site.advance(SOON).make("0", "kill").becomes_call_of("3,4", SOON);
        site.restart("2", "intact").show_lan("2-4", 0).go_up("2").advance(3 * SOON).hears(2, 3)
    };
    assert!(!hears(0, false));
    assert_eq!((0..16).find(|seed| hears(*seed, true)), None, "it has heard");
}

#[test]
fn guests_who_were_left_alone_take_the_next_card_holder_s_word() {
    let mut site = left_alone(false);
    site.restart("2-4", "intact").advance(SOON).split(&["0,1", "2-4"]).restart("0", "intact");
    site.show_lan("0", 0).go_up("0").edit(0, PlanEdit::Close(Vec::new()));
    site.advance(SOON).heal().show_lan("0-4", 0).becomes_call_of("0-4", 8 * SOON);
}

#[test]
fn guests_talk_again_to_whoever_is_moved_back() {
    for_seeds(0..4, |seed| {
        let mut site = among_guests(seed);
        site.assign(0, "1", &[], &[MED]).advance([500, 6_000][seed as usize % 2]);
        site.assign(0, "1", &[MED], &[]).becomes_call_of("0-4", 4 * SOON);
    });
}

#[test]
fn sound_that_waited_in_a_pipe_does_not_reach_whoever_was_shut_out_and_let_back_meanwhile() {
    let mut site = site(5, 0, &[3]);
    // Without a majority no new key comes, at which the speaker would have looked anyway.
    site.advance(3_000).split(&["0,3", "1,2,4"]).advance(8_000);
    site.fall_silent().advance(1_000).assign(0, "3", &[], &[MED]);
    let (device, during) = (site.device(0), site.advance(200).operate(0, |_, now| now));
    let after = site.advance(300).assign(0, "3", &[MED], &[]).advance(200).operate(0, |_, now| now);
    for (began, is_heard) in [(during, false), (after, true)] {
        for _ in 0..15 {
            site.advance(20).command(0, |peer, now, id| {
                let sequence = muster_lab::record::next_sequence(&device, now);
                _ = peer.speak(
                    now,
                    id,
                    &muster_node::Frame { sequence, payload: vec![7; 80] },
                    began,
                );
            });
        }
        assert_eq!(site.hears(3, 0), is_heard);
    }
}

#[test]
fn a_closing_ends_a_seat_that_shows_nothing_even_if_it_has_opened_the_call() {
    for_seeds(0..4, |seed| {
        let mut site = site(5, seed, &[4]);
        site.assign(0, "4", &[DIV], &[]).advance(1_000);
        site.command(4, muster_node::Peer::leave).unwrap();
        site.join_channel("4", DIV, muster_node::Opening::Alone).advance(2_000);
        site.assign(0, "2,3", &[DIV], &[MED])
            .within(2 * SOON, |it| it.hears(4, 2) && it.members(2) == [2, 3, 4]);
        site.split(&["0-3", "4"]).edit(0, PlanEdit::Close(Vec::new()));
        site.advance(300)
            .assign(0, "2,3", &[DIV], &[MED])
            .heal()
            .advance(1_000)
            .listen()
            .advance(SOON);
        assert!([2, 3].iter().all(|it| site.gap(4, *it) >= u128::from(SOON) - 100));
        site.becomes_call_of("2,3", 4 * SOON);
    });
}

#[test]
fn whoever_another_deputy_has_assigned_too_keeps_the_seat_when_the_first_is_lost() {
    for_seeds(0..4, |seed| {
        let mut site = site(7, seed, &[]);
        site.split(&["0", "1-6"]).assign(1, "2-4", &[DIV], &[MED]).becomes_call_of("2-4", 2 * SOON);
        site.assign(0, "2,3", &[DIV], &[MED]).heal().advance(2 * SOON);
        let notice = muster_lab::cards::notice(seed, 1);
        site.operate(0, |it, _| it.take_notices([notice]));
        site.within(4 * SOON, |it| {
            it.is_call_of("2,3") && it.all_hear("0,4") && it.are_apart("2,3", "4")
        });
    });
}

#[test]
fn a_door_that_has_missed_a_return_learns_of_it_from_the_returner() {
    for_seeds(0..4, |seed| {
        let mut site = site(6, seed, &[]);
        site.assign(0, "0,1,5", &[], &[MED]).becomes_call_of("2-4", 2 * SOON);
        site.split(&["0,1,5", "2-4"]).assign(0, "5", &[MED], &[]).advance(1_000);
        site.split(&["0,1", "2-5"]).becomes_call_of("2-5", 4 * SOON);
    });
}

#[test]
fn an_assignment_waits_at_an_introducer_though_its_deputy_is_gone() {
    for_seeds(0..4, |seed| {
        let mut site = crate::site(4, seed);
        site.commission("0", &[]).restart("1-3", "intact");
        let introducer = site.address(1);
        site.operate(0, |it, _| it.add_typed(introducer));
        site.assign(0, "2,3", &[DIV], &[]).advance(3_000).make("0", "kill").make("1", "power_loss");
        site.restart("1", "intact");
        [2, 3].into_iter().for_each(|peer| site.operate(peer, |it, _| it.add_typed(introducer)));
        site.becomes_call_of("2,3", 3 * SOON);
        assert_eq!([1, 2, 3].map(|it| deeds(&mut site, it)), [2, 1, 1]);
    });
}

#[test]
fn a_device_that_comes_back_on_a_disk_from_before_its_move_is_soon_where_it_belongs() {
    for off in [0, 3_000, 9_000, 20_000, 40_000] {
        let mut site = site(3, off, &[]);
        site.make("2", "snapshot").assign(0, "2", &[DIV], &[MED]).advance(10_000);
        site.make("2", "kill").advance(off);
        site.restart("2", "old").show_lan("2", 0).go_up("2");
        site.within(SOON, |it| deeds(it, 2) > 0);
    }
}

fn note(site: &mut Incident, author: usize, request: NoteRequest) {
    site.ask(author, ControlRequest::Note { call: None, request }).unwrap();
}

#[test]
fn a_text_from_a_dead_spot_arrives_though_its_author_has_been_moved_meanwhile() {
    let mut site = site(5, 0, &[]);
    site.split(&["0-3", "4"]);
    note(&mut site, 4, NoteRequest::Text("From a dead spot".into()));
    site.assign(0, "4", &[DIV], &[MED]).advance(SOON).heal().advance(4 * SOON);
    assert!(deeds(&mut site, 4) > 0);
    muster_known::issue("A move leaves texts behind", "the text is lost", || {
        assert!(site.peer(1).unwrap().board().all().count() > 0, "the text is lost");
    });
}

#[test]
fn the_cancel_of_an_alert_reaches_the_channel_that_its_sender_was_moved_off() {
    let mut site = site(5, 0, &[]);
    let stands = |it: &mut Incident| it.peer(1).unwrap().board().all().any(|it| it.stands());
    note(&mut site, 4, NoteRequest::Alert);
    site.within(SOON, stands);
    site.assign(0, "3,4", &[DIV], &[MED]).advance(SOON);
    note(&mut site, 4, NoteRequest::CancelAlert);
    site.advance(4 * SOON);
    assert!(!stands(&mut site), "the alert stands");
}

#[test]
fn the_cancel_of_an_alert_reaches_a_reader_who_was_moved_and_is_out_of_reach_for_a_while() {
    let mut site = site(5, 0, &[]);
    let stands = |it: &mut Incident| it.peer(3).unwrap().board().all().any(|it| it.stands());
    note(&mut site, 4, NoteRequest::Alert);
    site.within(SOON, stands);
    site.assign(0, "2,3", &[DIV], &[MED]).advance(SOON).split(&["0,1,4", "2,3"]);
    note(&mut site, 4, NoteRequest::CancelAlert);
    assert!(stands(site.advance(SOON)));
    site.heal().within(8 * SOON, |it| !stands(it));
}

#[test]
fn a_ticket_can_be_given_though_the_leader_ignores_a_revocation() {
    let mut site = Incident::by_hand(5);
    site.issue_cards("0-4", &[MED]).commission("1", &[]).make_heedless(0);
    site.show_lan("0-4", 0);
    crate::open(&mut site, 0);
    site.go_up("1-4").becomes_call_of("0-4", SOON);
    site.edit(1, PlanEdit::Revoke("K4".into()));
    site.becomes_call_of("0-3", SOON).advance(4 * SOON);
    let ticket = site.command(2, |peer, now, branch_id| peer.invite(now, branch_id));
    assert!(ticket.is_ok(), "no ticket");
}

#[test]
fn a_minority_that_cannot_depose_such_a_leader_goes_on_cancelling_and_is_served() {
    let mut site = Incident::by_hand(6);
    site.issue_cards("0-5", &[MED]).commission("1", &[]);
    [0, 2, 3].into_iter().for_each(|it| _ = site.make_heedless(it));
    site.show_lan("0-5", 0);
    crate::open(&mut site, 0);
    site.go_up("1-5").becomes_call_of("0-5", SOON);
    site.edit(1, PlanEdit::Revoke("K5".into()));
    let before = site.advance(2 * SOON).view_number(0);
    assert!(site.advance(6 * SOON).view_number(0) > before, "nothing is cancelled any more");
    site.command(4, muster_node::Peer::leave).unwrap();
    site.within(SOON, |it| !it.members(0).contains(&4));
}

#[test]
fn an_assignment_lifts_no_bar() {
    let mut site = site(4, 0, &[]);
    expel(&mut site, &[0, 1, 2], 3);
    site.assign(0, "3", &[MED], &[]).advance(1_000).go_up("3").advance(SOON);
    assert!(site.is_call_of("0-2") && site.are_apart("0-2", "3"));
}

/// The deputy who closes the period has never heard of the walk-in.
#[test]
fn a_lapsed_walk_in_hears_nobody_who_holds_the_closing() {
    let mut site = Incident::by_hand_with(4, "network.delay_ms = 10");
    site.issue_cards("0-2", &[MED]).commission("0,1", &[]).make_heedless(3).show_lan("0-3", 0);
    site.split(&["0,3", "1,2"]).go_up("1,2").becomes_call_of("1,2", SOON);
    assert!(site.vouch(0, 3, vec![MED.parse().unwrap()]));
    site.advance(SOON).make("0,3", "kill").edit(1, PlanEdit::Close(vec![MED.parse().unwrap()]));
    site.advance(SOON).heal().restart("3", "intact").show_lan("3", 0).go_up("3");
    let has_heard = (0..200).any(|_| site.advance(100).hears(3, 2));
    muster_known::issue("A lapsed walk-in can hear a moment", "it has heard", || {
        assert!(!has_heard, "it has heard");
    });
}

#[test]
fn a_revocation_and_a_closing_are_not_refused_while_a_walk_in_is_awaited() {
    let mut site = Incident::by_hand_with(4, "seed = 1\nnetwork.delay_ms = 10");
    site.issue_cards("0-2", &[MED]).commission("0", &[]).show_lan("0-2", 0);
    gather(&mut site, "0-2");
    site.assign(0, "1", &[DIV], &[]).advance(SOON).split(&["0-2", "3"]);
    assert!(!site.vouch(0, 3, vec![MED.parse().unwrap()]));
    assert!(site.peer(0).unwrap().is_signing());
    assert!(site.edit(0, PlanEdit::Revoke("K2".into())));
    let lost = site.device(2);
    site.within(1_000, |it| it.peer(1).unwrap().out(&lost).is_some());
    assert!(site.edit(0, PlanEdit::Close(Vec::new())));
    site.within(1_000, |it| it.peer(1).unwrap().plan().period() == 1);
    // That card would have ended with its period.
    site.heal().advance(SOON);
    assert!(site.peer(3).unwrap().offered_card().is_none());
}

#[test]
fn somebody_whom_two_deputies_have_moved_while_apart_is_on_a_channel() {
    let mut site = site(4, 0, &[]);
    site.assign(0, "2,3", &[DIV, "DIV D"], &[MED]).advance(SOON).split(&["0", "1", "2,3"]);
    site.assign(0, "3", &[DIV], &["DIV D"]).assign(1, "3", &["DIV D"], &[DIV]);
    site.advance(SOON).heal().advance(6 * SOON);
    let is_on_one = !site.peer(3).unwrap().card().unwrap().channels().is_empty();
    muster_known::issue("Two deputies apart can leave somebody on no channel", "on none", || {
        assert!(is_on_one, "it is on none");
    });
}

#[test]
fn a_vouch_is_told_its_own_outcome_however_soon_the_next_follows() {
    let mut site = Incident::by_hand_with(4, "seed = 1\nnetwork.delay_ms = 2");
    site.issue_cards("0-1", &[MED]).commission("0", &[]).show_lan("0-1", 0);
    gather(&mut site, "0-1");
    site.split(&["0-1,3", "2"]);
    let [gone, live] = [2, 3].map(|peer| {
        let code = site.operate(peer, |it, _| it.await_deputy()).text();
        let (name, on) = (format!("W{peer}").parse().unwrap(), vec![MED.parse().unwrap()]);
        PlanEdit::Enrol(Newcomer { code, name, callsign: None, on })
    });
    let first = site.ask(0, ControlRequest::Plan(gone)).unwrap();
    // Reviews are then out of step with the offer's end.
    site.advance(7_013).edit(0, PlanEdit::Revoke("K1".into()));
    while !site.advance(1).edit(0, live.clone()) {}
    site.advance(SOON);
    assert!(site.peer(3).unwrap().offered_card().is_some());
    assert!(matches!(&*first.try_recv().unwrap(), Report::Error(_)));
}

#[test]
fn a_walk_in_is_verified_and_rung_until_the_period_is_closed() {
    for_seeds(0..4, |seed| {
        let mut site = Incident::by_hand_with(4, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        site.issue_cards("0-2", &[MED]).commission("0", &[]).show_lan("0-2", 0);
        gather(&mut site, "0-2");
        assert!(site.vouch(0, 3, vec![MED.parse().unwrap()]));
        site.show_lan("3", 0).becomes_call_of("0-3", 2 * SOON);
        let vouched = |site: &mut Incident| {
            let all = site.command(2, |it, _, branch_id| it.verified(branch_id));
            Vec::from_iter(
                all.iter().filter_map(|it| Some(format!("{} {}", it.callsign, it.vouched_by()?))),
            )
        };
        site.within(SOON, |it| vouched(it) == ["K3 K0"]);
        let rings = |site: &mut Incident| {
            site.operate(2, |it, now| it.ring(now, "K3".parse().unwrap())).unwrap();
            let rings = site.advance(2_000).peer(3).unwrap().current_ring().is_some();
            _ = site.operate(2, |it, now| it.end_ring(now));
            site.advance(3_000);
            rings
        };
        assert!(rings(&mut site));
        site.edit(0, PlanEdit::Close(Vec::new()));
        assert!(!rings(site.becomes_call_of("0-2", SOON)));
    });
}

/// The far deputy signs, and the site's own must hold them all. Twelve talk through the same link meanwhile.
#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "takes half a minute")]
fn six_thousand_assignments_cross_a_thin_link_and_nobody_has_a_gap() {
    let radio =
        "radio = [{ name = 'camp', members = '1-8', multicast_kbit = 6000, backhaul_kbit = 500 }]";
    let mut site = Incident::by_hand_with(12, &format!("network.delay_ms = 10\n{radio}"));
    let card = |n| muster_lab::cards::card(1, n, vec![format!("T-{}", n % 300).parse().unwrap()]);
    let others = Vec::from_iter((100..6_100).map(card));
    site.fall_silent().issue_cards("0-11", &[MED]).commission("0,1", &others).show_lan("0-11", 0);
    site.go_up("0-11").within(20_000, |it| it.advance(100).members(5).len() == 12);
    let mut sequence = 0;
    let mut talk = |site: &mut Incident| {
        sequence += 1;
        for speaker in [2, 9] {
            let frame = muster_node::Frame { sequence, payload: vec![0; 80] };
            site.command(speaker, |it, now, branch_id| it.speak(now, branch_id, &frame, now))
                .unwrap();
        }
        site.advance(20);
    };
    (0..500).for_each(|_| talk(&mut site));
    let place = |n: usize| {
        let on = vec![format!("DIV {}", n % 300).parse().unwrap()];
        Placing { who: format!("K{n}"), on, off: Vec::new(), only: true }
    };
    assert!(site.listen().edit(0, PlanEdit::Place((100..6_100).map(place).collect())));
    let (mut seconds, mut revoked_after) = (0, None);
    while deeds(&mut site, 1) < 6_001 {
        // A revocation overtakes the backlog.
        assert!(seconds != 20 || site.edit(0, PlanEdit::Revoke("K100".into())));
        (0..50).for_each(|_| talk(&mut site));
        seconds += 1;
        let has_it = |it: &mut Incident, peer| {
            it.peer(peer).unwrap().plan().deeds().any(|it| matches!(it.act, Act::Revocation(_)))
        };
        revoked_after =
            revoked_after.or((1..12).all(|it| has_it(&mut site, it)).then(|| seconds - 20));
        assert!(seconds < 300);
    }
    let pairs = (0..12).flat_map(|it| [(it, 2), (it, 9)]).filter(|(one, other)| one != other);
    let gap = pairs.map(|(listener, speaker)| site.gap(listener, speaker)).max().unwrap();
    println!("{seconds} s, the revocation in {revoked_after:?} s, and the longest gap {gap} ms");
    assert!(gap < PROMISED_GAP && revoked_after.unwrap() <= 5 && deeds(&mut site, 5) == 1);
}

#[test]
fn nobody_hears_whom_the_speaker_s_plan_excludes_in_random_shifts() {
    for_seeds(0..24, |seed| {
        let failures = play(seed, Options::default()).failures;
        assert!(
            failures.values().all(|it| it.kinds.iter().all(|it| it == "progress")),
            "{failures:?}"
        );
    });
}

#[test]
fn those_shifts_notice_a_device_that_talks_to_the_excluded() {
    let options = Options { sabotage: Some(Sabotage::TalkToTheExcluded), ..Options::default() };
    assert!(
        (0..8).any(|seed| play(seed, options).failures.values().any(|it| it.kind == "secrecy"))
    );
}

const WITH_ORDERS: u64 = 7_000_000_000_000_000;

#[test]
fn no_count_is_false_and_no_order_is_lost_or_comes_back_in_random_shifts() {
    for_seeds(0..12, |seed| {
        let failures = play(WITH_ORDERS + seed, Options::default()).failures;
        let mut kinds = failures.values().flat_map(|it| &it.kinds);
        assert!(kinds.all(|it| it == "progress"), "{failures:?}");
    });
}

#[test]
fn those_shifts_notice_a_count_that_leaves_out_the_moved() {
    let options = Options { sabotage: Some(Sabotage::CountWithoutThePlan), ..Options::default() };
    let failures = (0..200).flat_map(|seed| play(WITH_ORDERS + seed, options).failures);
    assert!(failures.into_iter().any(|(_, it)| it.detail.contains("is complete on")));
}
