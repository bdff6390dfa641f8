//! Persons 0 and 1 hold cards, and person 1's is revoked. Everybody else is a guest.

use muster_lab::scenario::Scenario;
use muster_lab::sim::{Incident, Options, Sim};
use muster_node::{CommandError, Ending, Event, Peer, Refusal, Sabotage, Ticket};

use crate::{gather, revoke};

const LOST: usize = 1;

fn with_guests(members: usize, peers: usize) -> Incident {
    let mut call = Incident::by_hand(peers);
    gather(call.issue_cards("0-1", &[]), members, false);
    call.advance(3_000);
    call
}

/// The last frame of each of these `guests` that the lost device has played.
fn overheard(call: &mut Incident, guests: std::ops::Range<usize>) -> Vec<Option<u32>> {
    guests.map(|guest| call.last_played_if_any(LOST, guest)).collect()
}

/// The card holder takes the notice, and hangs up.
fn warn_and_go(call: &mut Incident) {
    revoke(call, 0, LOST);
    call.advance(1_000).command(0, Peer::leave).unwrap();
    call.advance(2_000);
}

#[test]
fn guests_are_warned_of_a_revoked_device_that_is_out_of_reach() {
    for members in [5, 12] {
        let (mut call, last) = (with_guests(members, members), members - 1);
        let rest = format!("0,2-{last}");
        call.split(&["1", &rest]).becomes_call_of(&rest, 5_000);
        warn_and_go(&mut call);
        let before = overheard(&mut call, 2..members);
        call.heal().within(5_000, |it| it.members(LOST).len() == members - 1);
        assert_eq!(overheard(call.advance(3_000), 2..members), before);
    }
}

/// What it plays on waking is its backlog.
#[test]
fn a_stall_gets_a_revoked_device_nothing_from_after_the_warning() {
    for (stalled, before) in [("1", 0), ("1", 400), ("1,3", 400), ("1", 880)] {
        let mut call = with_guests(5, 5);
        revoke(call.make(stalled, "pause").advance(before), 0, LOST);
        call.within(1_000, |it| {
            it.command(2, |peer, _, id| !peer.revoked_listeners(id).is_empty())
        });
        let in_flight = call.last_played_if_any(0, 2).unwrap() + 2;
        call.advance(900 - before).make(stalled, "resume").advance(3_000);
        assert!(call.last_played_if_any(LOST, 2) <= Some(in_flight) && call.hears(3, 2));
    }
}

#[test]
fn a_later_guest_is_warned_before_its_first_frame() {
    for is_away in [false, true] {
        let mut call = with_guests(5, 6);
        warn_and_go(&mut call);
        if is_away {
            call.split(&["1", "2-5"]).becomes_call_of("2-4", 5_000);
        }
        let ticket = call.invite(2);
        call.join("5", &ticket).within(2_000, |it| it.all_hear("2-5"));
        call.heal().within(5_000, |it| it.members(LOST) == [1, 2, 3, 4, 5]);
        assert_eq!(overheard(call.advance(3_000), 5..6), [None]);
    }
}

#[test]
fn a_guest_who_was_away_is_warned_on_its_return() {
    for away_ms in [500, 1_500, 40_000] {
        let mut call = with_guests(6, 6);
        revoke(call.split(&["0-4", "5"]).advance(50), 0, LOST);
        call.advance(away_ms).heal().within(5_000, |it| it.all_hear("0,2-5"));
        let before = overheard(call.advance(1_500), 2..6);
        assert_eq!(overheard(call.advance(3_000), 2..6), before);
    }
}

#[test]
fn a_warning_outlasts_the_restart_and_the_hang_up_of_every_guest() {
    let mut call = with_guests(4, 4);
    warn_and_go(&mut call);
    let before = overheard(&mut call, 2..4);
    call.make("2,3", "power_loss").restart("2,3", "intact").advance(500);
    call.within(10_000, |it| it.all_hear("2,3") && it.branch_ids(LOST).is_empty());
    assert_eq!(overheard(call.advance(3_000), 2..4), before);

    let mut call = with_guests(4, 4);
    warn_and_go(&mut call);
    let before = overheard(&mut call, 2..4);
    let ticket = call.invite(2);
    for guest in [2, 3] {
        call.advance(2_000).command(guest, Peer::leave).unwrap();
    }
    call.advance(3_000).make("2", "power_loss").restart("2", "intact").join("2", &ticket);
    call.within(3_000, |it| it.members(2) == [1, 2]);
    assert_eq!(overheard(call.advance(3_000), 2..4), before);
}

#[test]
fn a_revoked_devices_ticket_admits_nobody_whoever_leads() {
    for (holder, lost) in [(0, 1), (1, 0)] {
        let mut call = with_guests(2, 4);
        let ticket = call.invite(lost);
        revoke(&mut call, holder, lost);
        let another = call.advance(1_000).command(lost, |peer, now, id| peer.invite(now, id));
        assert_eq!(another, Err(CommandError::Revoked));
        let events = call.join("2", &ticket).advance(10_000).take_events();
        let refusal = Ending::Refused(Refusal::Cancelled);
        assert!(events.iter().any(|it| matches!(it, (2, Event::Ended(how)) if *how == refusal)));
        let good = call.invite(holder);
        call.join("3", &good).within(2_000, |it| it.members(holder) == [0, 1, 3]);
    }
}

#[test]
fn nor_does_one_that_it_gave_out_before_a_recovery() {
    let mut call = with_guests(2, 3);
    let ticket = call.invite(LOST);
    call.restart("1", "intact").advance(500).becomes_call_of("0,1", 5_000).advance(20_000);
    revoke(&mut call, 0, LOST);
    call.advance(1_000).split(&["1", "2"]).join("2", &ticket);
    assert_eq!(call.advance(10_000).members(0), [0, 1]);
}

#[test]
fn nor_after_a_blackout_that_it_was_not_there_for() {
    let mut call = with_guests(4, 5);
    let ticket = call.invite(LOST);
    call.command(LOST, Peer::leave).unwrap();
    revoke(call.advance(1_000), 0, LOST);
    call.advance(1_000).restart("0,2,3", "intact").advance(500).becomes_call_of("0,2,3", 5_000);
    assert_eq!(call.advance(3_000).join("4", &ticket).advance(10_000).members(0), [0, 2, 3]);
    let good = call.invite(0);
    call.join("4", &good).becomes_call_of("0,2-4", 3_000);
}

/// The lost device gives out a ticket and hangs up. A blackout then takes it off every list.
fn ticket_from_before_a_blackout(call: &mut Incident) -> Ticket {
    let ticket = call.invite(LOST);
    call.command(LOST, Peer::leave).unwrap();
    call.advance(1_000).restart("0,2,3", "intact").advance(500).becomes_call_of("0,2,3", 5_000);
    call.advance(20_000);
    ticket
}

/// The same ticket in the hands of altered code, which does not say who gave it.
fn without_its_giver(ticket: &Ticket) -> Ticket {
    type UpToTheGiver = ([u8; 16], [u8; 16], u32, bool, [[u8; 10]; 2]);
    let mut bytes = postcard::to_stdvec(ticket).unwrap();
    let giver = bytes.len() - postcard::take_from_bytes::<UpToTheGiver>(&bytes).unwrap().1.len();
    bytes[giver] ^= 1;
    postcard::from_bytes(&bytes).unwrap()
}

#[test]
fn nor_if_the_notice_comes_after_that_blackout() {
    for is_altered in [false, true] {
        let mut call = with_guests(4, 5);
        let ticket = ticket_from_before_a_blackout(&mut call);
        let ticket = if is_altered { without_its_giver(&ticket) } else { ticket };
        revoke(&mut call, 0, LOST);
        assert_eq!(call.advance(1_000).join("4", &ticket).advance(10_000).members(0), [0, 2, 3]);
    }
}

#[test]
fn nor_if_its_holder_hides_who_gave_it() {
    for (members, holder, lost) in [(2, 0, 1), (2, 1, 0), (4, 0, 1), (4, 1, 0)] {
        let (mut call, newcomer) = (with_guests(members, members + 1), members.to_string());
        let ticket = without_its_giver(&call.invite(lost));
        revoke(&mut call, holder, lost);
        let good = call.advance(1_000).invite(holder);
        assert_eq!(call.join(&newcomer, &ticket).advance(5_000).members(holder).len(), members);
        // The tickets are cancelled once, and not at each start. A call of two would close, and expel.
        if members > 2 {
            call.restart(&holder.to_string(), "intact").advance(3_000);
        }
        call.join(&newcomer, &good).within(5_000, |it| it.members(holder).contains(&members));
    }
}

#[test]
fn nor_if_the_notice_comes_with_somebody_who_never_saw_that_device() {
    let mut call = Incident::by_hand(6);
    gather(call.issue_cards("1,4", &[]), 4, false);
    let ticket = without_its_giver(&ticket_from_before_a_blackout(call.advance(3_000)));
    let good = call.invite(0);
    revoke(call.join("4", &good).becomes_call_of("0,2-4", 3_000), 4, LOST);
    call.advance(1_000).join("5", &ticket).advance(10_000);
    assert!(!call.members(4).contains(&5), "it is let in");
}

#[test]
fn nor_does_one_for_its_own_regroup_lead_into_the_call() {
    let mut call = with_guests(4, 5);
    revoke(call.split(&["0,2,3", "1,4"]), 0, LOST);
    call.advance(4_000).command(LOST, Peer::regroup).unwrap();
    let ticket = call.advance(500).invite(LOST);
    call.join("4", &ticket).becomes_call_of("1,4", 2_000).heal();
    assert_eq!(call.advance(15_000).members(0).last(), Some(&3));
    assert_eq!(call.last_played_if_any(4, 0), None);
}

/// A guest leads, and the card holder is not asked.
#[test]
fn guests_are_warned_of_a_revoked_newcomer_while_they_vote() {
    let mut call = Incident::by_hand(6);
    gather(call.issue_cards("4-5", &[]), 5, false);
    revoke(call.advance(3_000), 4, 5);
    let ticket = call.step("do = 'disk', who = '0-4', sync_ms = 5").invite(0);
    call.split(&["4", "5"]).join("5", &ticket).within(1_000, |it| it.members(5).len() == 6);
    call.advance(2_000);
    assert!((0..5).all(|member| call.last_played_if_any(5, member).is_none()));
}

#[test]
fn a_revoked_devices_yes_expels_nobody() {
    for (holder, lost) in [(0, 1), (1, 0)] {
        let mut call = with_guests(5, 5);
        let subject = call.device(holder);
        let expel = |call: &mut Incident, voter| {
            call.advance(500).command(voter, |peer, now, id| peer.expel(now, id, subject))
        };
        expel(&mut call, lost).unwrap();
        revoke(call.advance(500), holder, lost);
        assert!([2, 3].into_iter().all(|guest| expel(&mut call, guest).is_ok()));
        assert_eq!(call.advance(5_000).members(2), [0, 1, 2, 3, 4]);
        assert_eq!(expel(&mut call, lost), Err(CommandError::Revoked));
    }
}

/// The card holder is out of reach while the guests vote.
#[test]
fn a_revoked_newcomer_hears_no_guest_before_the_warning() {
    let mut call = Incident::by_hand(6);
    gather(call.issue_cards("4-5", &[]), 5, false);
    revoke(call.advance(3_000), 4, 5);
    let ticket = call.advance(3_000).invite(0);
    call.split(&["4", "0-3,5"]).join("5", &ticket).advance(500).heal().advance(3_000);
    assert!(!call.hears(5, 0));
    assert!(call.last_played_if_any(5, 0).is_none(), "it has heard a guest");
}

#[test]
fn a_regrouper_is_warned_in_the_call_that_still_hears_it() {
    let mut call = with_guests(6, 6);
    call.make("3-5", "kill").advance(4_000).command(2, Peer::regroup).unwrap();
    revoke(call.advance(1_000), 0, LOST);
    assert!(call.advance(5_000).hears(0, 2));
    assert!(!call.hears(LOST, 2), "it still hears the regrouper");
}

#[test]
fn so_is_one_who_has_a_card() {
    let mut call = Incident::by_hand(6);
    gather(call.issue_cards("0-2", &[]), 6, false);
    call.advance(3_000).make("3-5", "kill").advance(4_000).command(2, Peer::regroup).unwrap();
    revoke(call.advance(1_000), 0, LOST);
    assert!(call.advance(2_000).hears(0, 2) && !call.hears(LOST, 2));
}

/// The card holder has many notices, and has gone before the last guest comes.
#[test]
fn guests_pass_on_the_notices_about_devices_that_they_have_never_met() {
    for members in [3, 12] {
        let (mut call, last) = (Incident::by_hand(members + 3), members + 1);
        let ticket = call.issue_cards("0-1", &[]).start(0, false);
        revoke(&mut call, 0, LOST);
        let cards = (100..400).map(|it| muster_node::Person {
            name: format!("P{it}").parse().unwrap(),
            callsign: format!("P{it}").parse().unwrap(),
            channels: Vec::new(),
        });
        let office = call.authority();
        let notices =
            Vec::from_iter(cards.map(|it| office.revoke(office.card(&it, 0).credential())));
        call.operate(0, |peer, _| peer.take_notices(notices));
        call.join(&format!("2-{members}"), &ticket)
            .advance(10_000)
            .command(0, Peer::leave)
            .unwrap();
        let ticket = call.advance(1_000).invite(2);
        call.join(&last.to_string(), &ticket).advance(5_000);
        for guest in 2..=members {
            call.advance(500).command(guest, Peer::leave).unwrap();
        }
        let ticket = call.advance(1_000).invite(last);
        call.join("1", &ticket).within(2_000, |it| it.members(LOST) == [LOST, last]);
        assert_eq!(call.advance(2_000).last_played_if_any(LOST, last), None);
    }
}

/// Person 5 has a card too, and comes after the new ticket has been made.
#[test]
fn a_ticket_from_after_the_revocation_stays_open() {
    for (holder, lost, has_left, blackout) in
        [(0, 1, true, false), (0, 1, false, false), (1, 0, false, false), (0, 1, true, true)]
    {
        let mut call = Incident::by_hand(7);
        gather(call.issue_cards("0,1,5", &[]), 5, false);
        if has_left {
            call.advance(1_000).command(lost, Peer::leave).unwrap();
        }
        revoke(call.advance(2_000), holder, lost);
        call.within(2_000, |it| it.command(holder, |peer, now, id| peer.invite(now, id)).is_ok());
        let fresh = call.invite(holder);
        revoke(&mut call, 5, lost);
        call.join("5", &fresh).advance(5_000);
        if blackout {
            call.restart("0,2-5", "intact").advance(25_000);
        }
        call.join("6", &fresh).within(3_000, |it| it.members(holder).ends_with(&[5, 6]));
    }
}

#[test]
fn a_revoked_device_leads_no_longer_since_it_would_draw_the_next_ticket() {
    let mut call = with_guests(4, 4);
    revoke(&mut call, 1, 0);
    let leader = call.advance(2_000).status(1).unwrap().view.unwrap().leader;
    assert_ne!(leader, call.device(0));
}

#[test]
fn the_checker_notices_a_guest_who_has_been_warned_and_talks_on() {
    let text = "duration_s = 8\npeers = 5\nnetwork.delay_ms = 10
        call = [{ name = 'ops', members = '0-4', guests = '2-4', channel = true, talk = 'all' }]
        step = [
          { at_s = 1, do = 'revoke', who = 1, to = 0, vote_no = '2-4' },
          { at_s = 4, do = 'restart', who = 2 },
        ]";
    let play = |sabotage| {
        let options = Options { sabotage, ..Options::default() };
        Sim::new(Scenario::parse(text, None).unwrap(), options).run().check()
    };
    let [sound, broken] = [None, Some(Sabotage::IgnoreWarnings)].map(play);
    assert_eq!(sound.exit_status(), 0, "{sound}");
    assert!(broken.violations.iter().any(|it| it.detail.contains("or revoked")), "{broken}");
}

/// The lost device is dead and revoked, and the guests have not answered.
fn with_a_revoked_absentee() -> Incident {
    let mut call = with_guests(5, 6);
    revoke(call.split(&["1", "0,2-5"]).advance(4_000), 0, LOST);
    call.make("1", "kill").advance(6_000);
    call
}

#[test]
fn no_blackout_cancels_a_ticket_from_after_the_revocation() {
    let mut call = with_a_revoked_absentee();
    let ticket = call.invite(0);
    (0..2).for_each(|_| _ = call.restart("0,2-4", "intact").advance(8_000));
    call.join("5", &ticket).within(3_000, |it| it.members(0).contains(&5));
}

#[test]
fn a_guest_who_has_regrouped_alone_since_merges_back() {
    let mut call = with_a_revoked_absentee();
    call.split(&["0,2,3", "4"]).advance(5_000).command(4, Peer::regroup).unwrap();
    call.advance(2_000).heal().becomes_call_of("0,2-4", 10_000);
}

#[test]
fn no_regroup_cancels_a_ticket_from_after_the_revocation() {
    for (regrouper, sides) in [(4, ["0,2,3", "4"]), (0, ["2-4", "0"])] {
        let mut call = with_a_revoked_absentee();
        let ticket = call.invite(2);
        call.split(&sides).advance(5_000).command(regrouper, Peer::regroup).unwrap();
        call.advance(2_000).heal().becomes_call_of("0,2-4", 10_000).advance(20_000);
        call.join("5", &ticket).within(3_000, |it| it.members(0).contains(&5));
    }
}

#[test]
fn two_quick_blackouts_forget_nobody_who_holds_a_ticket() {
    let mut call = with_guests(4, 5);
    let ticket = call.invite(0);
    call.command(LOST, Peer::leave).unwrap();
    (0..2).for_each(|_| _ = call.advance(2_000).restart("0,2,3", "intact"));
    revoke(call.advance(2_000), 0, LOST);
    assert_eq!(call.advance(4_000).join("4", &ticket).advance(5_000).members(0), [0, 2, 3]);
}
