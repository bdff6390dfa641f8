//! Notes whose senders are lost, or that one stuck note used to hold up.

use muster_lab::sim::Incident;
use muster_node::Body;

use super::{alerts, count, held, texts};

fn standing(call: &mut Incident, peers: &[usize]) -> Vec<usize> {
    peers.iter().map(|peer| alerts(call, *peer)).collect()
}

/// Nothing shows that this reader had a seat. So it lacks person 3's texts, whose counts name it, until
/// they are sent again.
fn is_only_offered(mut call: Incident, reader: usize) {
    let device = call.advance(9_000).device(reader);
    assert_eq!(texts(&mut call, reader), [""; 0]);
    let named =
        held(&mut call, 3, |it| it.absent().any(|it| *it.0 == device).then(|| it.note.id()));
    assert_eq!(named.len(), texts(&mut call, 3).len(), "its sender is not told");
    // The lab's person sends only the last again, and the checker sees no other.
    for &id in &named[..named.len() - 1] {
        call.command(3, |peer, now, branch_id| peer.send_text_again(now, branch_id, id)).unwrap();
    }
    call.make("3", "resend").within(2_000, |call| texts(call, reader) == texts(call, 3));
    if named.len() == 1 {
        call.finish();
    }
}

#[test]
fn a_lost_senders_alert_reaches_a_returner_a_newcomer_and_an_empty_disk() {
    let mut call = Incident::with_members(6);
    call.make("4", "kill").advance(4_000).make("5", "alert").advance(1_500).make("5", "kill");
    call.advance(4_000)
        .restart("4", "intact")
        .make("6-7", "join")
        .advance(2_000)
        .restart("0", "empty");
    call.becomes_call_of("0-4,6-7", 5_000);
    call.within(3_000, |call| standing(call, &[0, 4, 6, 7]) == [1; 4]);
    call.finish();
}

#[test]
fn a_cancel_reaches_whoever_had_the_alert_at_second_hand_and_no_newcomer_is_alarmed() {
    let mut call = Incident::with_members(5);
    call.make("4", "alert").advance(1_500).make("4", "kill").advance(4_000).make("5", "join");
    call.advance(1_000).within(4_000, |call| alerts(call, 5) == 1);
    call.advance(500).make("5", "kill").advance(4_000).restart("4", "intact").advance(2_000);
    call.make("4", "cancel").advance(1_500).make("4", "kill").advance(4_000).make("6-9", "join");
    call.advance(2_000).restart("5", "intact").within(5_000, |call| {
        assert_eq!(standing(call, &[6, 7, 8, 9]), [0; 4]);
        alerts(call, 5) == 0
    });
    call.finish();
}

#[test]
fn an_old_disk_leaves_no_cancelled_alert_standing_at_one_who_never_had_the_cancel() {
    let mut call = Incident::with_members(5);
    call.make("4", "alert").advance(2_500).make("4", "snapshot").make("4", "cancel").advance(2_500);
    call.make("5", "join").restart("0", "empty").becomes_call_of("0-5", 3_000);
    call.restart("4", "old").advance(4_000);
    assert_eq!(standing(&mut call, &[0, 1, 2, 3, 4, 5]), [0; 6]);
    call.finish();
}

#[test]
fn nobody_passes_on_a_cancelled_alert_without_its_cancel() {
    let mut call = Incident::with_members(5);
    call.make("4", "alert").within(500, |call| (0..4).all(|peer| alerts(call, peer) == 1));
    // So the readers never learn that all have it.
    call.drop_datagrams(|from, _, _| from == 4).advance(300).drop_nothing();
    call.make("4", "cancel").advance(1_000).make("4", "kill").restart("0", "empty").advance(10_000);
    assert_eq!(held(&mut call, 0, |it| it.note.body.can_stand().then(|| it.stands())), [false]);
    call.finish();
}

#[test]
fn a_text_that_waits_for_its_lost_sender_holds_up_nobody_elses() {
    let mut call = Incident::with_members(2);
    call.step("do = 'text', who = 0, count = 16, characters = 1000").make("2", "join");
    call.becomes_call_of("0-2", 1_000).step("do = 'text', who = 0, characters = 900");
    call.within(3_000, |call| texts(call, 2).len() == 1);
    call.make("0", "leave");
    call.advance(8_000);
    assert!(texts(&mut call, 1).len() < 16, "the scene needs a gap");
    call.step("do = 'text', who = 2, characters = 7");
    call.within(3_000, |call| texts(call, 1).iter().any(|it| it.len() == 7));
    call.finish();
}

#[test]
fn a_hung_disk_is_shown_every_alert_and_passes_texts_both_ways() {
    let mut call = Incident::with_members(3);
    call.advance(2_000).step("do = 'disk', who = 2, sync_ms = 600000");
    for _ in 0..6 {
        call.make("0", "alert").within(200, |call| alerts(call, 2) == 1);
        call.advance(1_100).make("0", "cancel").within(200, |call| alerts(call, 2) == 0);
    }
    call.make("0,2", "text").within(6_000, |call| (0..3).all(|peer| texts(call, peer).len() == 2));
    assert!(!call.command(2, |peer, _, _| peer.board().is_writable()));
    call.finish();
}

#[test]
fn a_text_outlives_its_senders_expulsion() {
    let mut call = Incident::with_members(5);
    call.make("3", "kill").make("4", "text").advance(4_000).make("4", "expel");
    call.becomes_call_of("0-2", 3_000).restart("3", "intact");
    call.within(5_000, |call| texts(call, 3).len() == 1);
    call.finish();
}

#[test]
fn a_sender_on_an_old_disk_lets_no_text_overtake_the_one_that_it_has_lost() {
    let mut call = Incident::with_members(5);
    call.make("1", "snapshot").make("2", "kill").make("1", "text").advance(1_000);
    call.restart("1", "old").restart("2", "intact").advance(1_500).make("1", "text");
    call.within(9_000, |call| texts(call, 2).len() == 2);
    assert_eq!(texts(call.advance(500), 2), texts(&mut call, 0));
    call.finish();
}

#[test]
fn a_text_from_a_dead_spot_is_for_those_who_had_a_seat_as_it_was_written() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4-6"])
        .advance(4_000)
        .make("4", "leave")
        .make("5", "join")
        .advance(3_000);
    call.make("3", "text").advance(100).make("4,6", "join").advance(2_000).heal();
    call.becomes_call_of("0-6", 5_000).advance(12_000);
    assert_eq!(Vec::from_iter((0..7).map(|it| texts(&mut call, it).len())), [1, 1, 1, 1, 0, 1, 0]);
    assert_eq!(count(&mut call, 3), (4, 4));
    call.make("3", "resend").within(500, |call| texts(call, 4).len() == 1);
    call.finish();
}

#[test]
fn a_roll_call_keeps_its_missing_through_a_hang_up_a_restart_a_regroup_and_a_second_call() {
    let mut call = Incident::with_members(5);
    let (lost, leaver) = (call.device(4), call.device(3));
    let line = |call: &mut Incident, device| {
        held(call, 0, |it| it.roll().get(&device).filter(|_| it.stands()).map(|it| it.has_left))
    };
    call.make("4", "kill").advance(4_000).make("0", "roll_call").advance(500).make("3", "leave");
    call.advance(3_000)
        .make("1-2", "kill")
        .restart("0", "intact")
        .advance(6_000)
        .make("0", "regroup");
    call.advance(4_000);
    assert_eq!([line(&mut call, lost), line(&mut call, leaver)], [[false], [true]]);
    assert_eq!(line(call.make("0", "roll_call").advance(100), lost), [false]);
    call.finish();
}

#[test]
fn a_thousand_later_notes_push_out_no_text_that_nobody_else_has() {
    let mut call = Incident::with_members(2);
    call.make("1", "kill").make("0", "text").advance(100);
    for _ in 0..600 {
        call.command(0, |peer, now, id| {
            peer.write_note(now, id, (Body::RollCall, 0), None).unwrap();
            peer.withdraw_note(now, id, (Body::RollCall, 0)).unwrap();
        });
        call.advance(1_000);
    }
    assert_eq!(texts(&mut call, 0).len(), 1);
    assert!(held(&mut call, 0, |_| Some(())).len() < 1_010);
}

#[test]
fn a_new_alert_takes_the_place_of_one_whose_cancel_an_old_disk_has_lost() {
    let mut call = Incident::with_members(3);
    call.make("0", "alert").advance(2_500).make("1", "snapshot").make("0", "cancel").advance(2_500);
    call.restart("1", "old").advance(500).make("0", "alert").advance(200);
    assert_eq!(alerts(&mut call, 1), 1);
    call.finish();
}

#[test]
fn a_member_who_was_behind_adds_no_leaver_to_a_texts_readers() {
    let mut call = Incident::with_members(6);
    call.advance(2_000).make("0", "pause").make("4", "leave");
    call.within(1_500, |call| !call.members(3).contains(&4));
    call.make("3", "text").advance(50).make("0", "resume").advance(500);
    call.split(&["3", "0-2,4-5"]).advance(4_000).make("4", "join").heal();
    assert_eq!(texts(call.becomes_call_of("0-5", 5_000).advance(5_000), 4), [""; 0]);
    call.finish();
}

#[test]
fn what_the_expelled_write_to_a_companion_reaches_nobody_else() {
    let mut call = Incident::with_members(5);
    call.split(&["0-2", "3-4"]).advance(4_000).make("4", "expel").advance(2_000);
    call.make("4", "text").make("4", "alert").within(1_000, |call| texts(call, 3).len() == 1);
    call.split(&["0-3", "4"]).becomes_call_of("0-3", 5_000).advance(9_000);
    assert_eq!(Vec::from_iter((0..3).map(|it| held(&mut call, it, |_| Some(())).len())), [0; 3]);
    call.finish();
}

#[test]
fn a_companion_who_is_back_first_gives_a_text_to_the_dropped_and_to_no_leaver() {
    let mut call = Incident::with_members(9);
    call.split(&["3,5", "0-2,4,6-8"]).advance(4_000).make("4", "leave").make("6", "kill");
    call.advance(4_000).make("3", "text").advance(500).make("4", "join").restart("6", "intact");
    call.advance(2_000).split(&["3", "0-2,4-8"]).becomes_call_of("0-2,4-8", 5_000).advance(12_000);
    assert_eq!(
        Vec::from_iter((0..9).map(|it| texts(&mut call, it).len())),
        [1, 1, 1, 1, 0, 1, 1, 1, 1]
    );
    call.finish();
}

#[test]
fn a_text_from_an_outage_too_short_for_a_drop_is_for_those_who_had_a_seat() {
    let mut call = Incident::with_members(5);
    call.advance(2_000).split(&["3", "0-2,4-5"]).make("4", "leave").make("5", "join");
    call.within(700, |call| call.members(0) == [0, 1, 2, 3, 5]);
    call.advance(300).make("3", "text").advance(50).heal().advance(4_000);
    call.make("4", "join").advance(12_000);
    assert_eq!([4, 5].map(|it| texts(&mut call, it).len()), [0, 1]);
    call.finish();
}

#[test]
fn a_text_from_a_dead_spot_finds_a_newcomer_though_the_senior_member_has_restarted() {
    let mut call = written_beside_a_newcomer();
    call.advance(1_000).restart("0", "intact").advance(3_000).heal();
    call.within(9_000, |call| texts(call, 5).len() == 1);
    call.finish();
}

#[test]
fn a_text_from_a_dead_spot_is_only_offered_to_a_newcomer_once_either_has_restarted() {
    for restarted in ["3", "5"] {
        let mut call = written_beside_a_newcomer();
        call.advance(1_000).restart(restarted, "intact").advance(3_000).heal();
        is_only_offered(call, 5);
    }
}

#[test]
fn a_text_grows_older_while_its_sender_sleeps() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4-5"]).advance(4_000).make("3", "text").advance(100).make("3", "pause");
    call.make("5", "join").advance(20_000).heal().make("3", "resume");
    is_only_offered(call, 5);
}

#[test]
fn a_text_from_a_dead_spot_misses_a_leaver_after_many_views() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("4", "leave").advance(3_000).make("3", "text");
    (0..140).for_each(|_| _ = call.advance(300).restart("2", "intact"));
    call.make("4", "join").advance(2_000).restart("4", "intact").advance(2_000).heal();
    is_only_offered(call, 4);
}

#[test]
fn a_text_that_a_majority_has_answered_waits_for_a_reader_who_hangs_up() {
    for sender_dies in [false, true] {
        let mut call = Incident::with_members(5);
        call.split(&["4", "0-3"]).make("3", "text").advance(1_000).make("4", "leave").heal();
        call.advance(5_000);
        assert_eq!(texts(&mut call, 4), [""; 0], "no scene");
        sender_dies.then(|| call.make("3", "kill"));
        call.make("4", "join").within(9_000, |call| texts(call, 4).len() == 1);
        call.finish();
    }
}

#[test]
fn no_count_names_those_who_join_just_after_a_text_in_a_healthy_call() {
    for wait in (0..120).step_by(10) {
        let mut call = Incident::with_members(5);
        call.advance(2_000).make("5", "join").advance(wait).make("3", "text").advance(2_000);
        let (named, has) =
            (held(&mut call, 3, |it| Some(it.absent().count()))[0], texts(&mut call, 5));
        assert!(named == 0 || has.is_empty() && wait > 0, "after {wait} ms");
        call.finish();
    }
}

#[test]
fn no_text_overtakes_one_from_a_dead_spot_on_its_way_to_a_newcomer() {
    let mut call = Incident::from_scenario(
        "peers = 6\nnetwork.delay_ms = 25\ncall = [{ name = 'ops', members = '0-4' }]",
    );
    call.split(&["3", "0-2,4-5"]).advance(4_000).make("5", "join").advance(3_000);
    call.make("3", "text").advance(1_000).heal().within(5_000, |call| call.members(0).contains(&3));
    (0..30).for_each(|_| _ = call.make("3", "text").advance(10));
    assert_eq!(texts(call.advance(5_000), 5), texts(&mut call, 3));
    call.finish();
}

#[test]
fn an_expelled_senders_text_outlives_a_restart_of_all_who_hold_it() {
    let mut call = Incident::with_members(5);
    call.make("3", "kill").make("4", "text").advance(4_000).make("4", "expel");
    call.becomes_call_of("0-2", 3_000).advance(1_000).restart("0-2", "intact").advance(5_000);
    call.restart("3", "intact").within(9_000, |call| texts(call, 3).len() == 1);
    call.finish();
}

#[test]
fn a_returner_alarms_no_new_shift_with_a_cancelled_alert() {
    let mut call = Incident::with_members(4);
    call.make("0", "alert").advance(1_000).split(&["3", "0-2,4-5"]).advance(4_000);
    call.make("0", "cancel").advance(2_000).make("4-5", "join").advance(8_000);
    call.make("0-2", "leave").advance(4_000).heal().advance(15_000);
    assert!(standing(&mut call, &[3, 4, 5]) == [0; 3], "it stands");
    assert_eq!([4, 5].map(|it| held(&mut call, it, |_| Some(())).len()), [0; 2], "it has sounded");
}

#[test]
fn a_full_disk_is_shown_a_text_once_through_a_restart() {
    let mut call = Incident::with_members(3);
    call.step("do = 'disk', who = 2, full = true").make("0", "text");
    call.within(1_000, |call| texts(call, 2).len() == 1);
    let id = held(&mut call, 2, |it| Some(it.note.id()))[0];
    call.operate(2, |peer, now| peer.answer_note(now, id));
    call.advance(3_000).make("2", "kill").step("do = 'disk', who = 2, full = false");
    call.restart("2", "intact").advance(3_000);
    assert!(!held(&mut call, 2, |it| Some(it.is_answered())).contains(&false), "shown again");
}

#[test]
fn a_text_from_a_dead_spot_misses_a_leaver_though_its_sender_restarts() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("4", "leave").advance(3_000);
    call.make("3", "text").advance(500).restart("3", "intact").make("4", "join");
    call.advance(2_000).heal().becomes_call_of("0-4", 8_000).advance(5_000);
    assert!(texts(&mut call, 4).is_empty(), "the leaver has it");
    assert_eq!(count(&mut call, 3), (3, 3));
    assert_eq!(held(&mut call, 3, |it| Some(it.absent().count())), [1], "its sender is not told");
    call.finish();
}

#[test]
fn an_old_disks_texts_keep_their_order_while_no_holder_is_in_reach() {
    let mut call = Incident::with_members(5);
    call.split(&["0-1", "2-4"]).make("1", "snapshot").make("1", "text").advance(300);
    call.make("0", "kill").restart("1", "old").heal().advance(4_000).make("1", "text");
    call.advance(500).restart("0", "intact").within(9_000, |call| texts(call, 2).len() == 2);
    assert_eq!(texts(&mut call, 2)[0], texts(&mut call, 0)[0], "out of order");
    call.advance(500).restart("2", "intact").advance(500);
    assert_eq!(texts(&mut call, 2)[0], texts(&mut call, 0)[0], "out of order on the disk");
}

#[test]
fn a_cancel_among_many_outlives_two_shifts_and_their_restarts() {
    let mut call = Incident::with_members(4);
    call.make("0", "alert").advance(2_500).make("3", "kill").advance(4_000).make("0", "cancel");
    for _ in 0..30 {
        call.make("1", "alert").advance(100).make("1", "cancel").advance(100);
    }
    call.make("4-5", "join").advance(3_000).make("0-2", "leave").advance(3_000);
    call.restart("4-5", "intact").advance(4_000).make("6-7", "join").advance(3_000);
    call.make("4-5", "leave").advance(3_000).restart("3", "intact").make("3", "join");
    call.becomes_call_of("3,6-7", 9_000).advance(4_000);
    assert_eq!(standing(&mut call, &[3, 6, 7]), [0; 3]);
    call.finish();
}

#[test]
fn a_restarted_sender_offers_its_text_to_somebody_who_hung_up_after_it_was_written() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("3", "text").advance(200).make("4", "leave");
    call.advance(3_000).restart("3", "intact").make("4", "join").advance(2_000).heal();
    is_only_offered(call, 4);
}

/// Person 3 writes in a dead spot, so long after person 4 has hung up. A recovery follows its return.
fn written_beside_a_leaver(after: u64, between: impl FnOnce(&mut Incident)) -> Incident {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("4", "leave").advance(after);
    between(call.make("3", "text").advance(500));
    call.make("4", "join").advance(2_000);
    call.restart("0-2", "intact")
        .advance(5_000)
        .heal()
        .becomes_call_of("0-4", 9_000)
        .advance(5_000);
    call
}

#[test]
fn a_text_from_a_dead_spot_misses_a_leaver_though_all_the_others_restart() {
    let mut call = written_beside_a_leaver(3_000, |_| {});
    assert!(texts(&mut call, 4).is_empty(), "the leaver has it");
    assert_eq!(held(&mut call, 3, |it| Some((it.count(), it.absent().count()))), [((3, 3), 1)]);
    call.make("3", "text").within(1_000, |call| texts(call, 4).len() == 1);
    let id = held(&mut call, 3, |it| Some(it.note.id()))[0];
    call.command(3, |peer, now, branch_id| peer.send_text_again(now, branch_id, id)).unwrap();
    call.within(2_000, |call| texts(call, 4) == texts(call, 3));
}

#[test]
fn a_text_from_a_dead_spot_misses_a_leaver_who_has_restarted_too() {
    is_only_offered(written_beside_a_leaver(3_000, |call| _ = call.restart("4", "intact")), 4);
}

#[test]
fn a_leaver_is_offered_the_texts_around_its_hang_up_once_the_call_has_closed() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("3", "text").advance(100).make("4", "leave");
    call.advance(6_000).make("4", "join").advance(1_000).make("3", "text").advance(1_000);
    call.restart("0-2", "intact").advance(5_000).heal().becomes_call_of("0-4", 9_000);
    is_only_offered(call, 4);
}

#[test]
fn no_link_goes_on_repeating_a_text_to_somebody_who_has_been_expelled() {
    let mut call = Incident::with_members(5);
    call.advance(2_000).split(&["0-3", "4"]).make("0", "text").advance(100).make("4", "expel");
    call.within(1_500, |call| call.members(0) == [0, 1, 2, 3]);
    assert!(!call.heal().advance(5_000).has_on_disk(4, b"Text 0 of"));
    call.finish();
}

#[test]
fn a_text_outlives_the_revocation_of_a_sender_whom_no_view_bars() {
    let mut call = Incident::by_hand(5);
    let ticket = call.issue_cards("0,3-4", &[]).start(0, false);
    call.join("1-4", &ticket).becomes_call_of("0-4", 3_000).advance(3_000).split(&["3", "0-2,4"]);
    let text = (Body::Text("road closed".into()), 0);
    call.command(4, |peer, now, id| peer.write_note(now, id, text, None)).unwrap();
    let card = call.operate(4, |peer, _| peer.card().cloned()).unwrap();
    call.advance(4_000).command(4, muster_node::Peer::leave).unwrap();
    call.advance(2_000).restart("0-2", "intact").advance(7_000);
    let notices = [call.authority().revoke(card.credential())];
    call.operate(0, |peer, _| peer.take_notices(notices));
    call.advance(5_000).heal().becomes_call_of("0-3", 9_000);
    call.within(9_000, |call| texts(call, 3).len() == 1);
}

#[test]
fn a_companion_gives_no_text_to_somebody_who_hung_up_just_before_it() {
    let mut call = Incident::with_members(6);
    call.split(&["3-4", "0-2,5"]).advance(4_000).make("5", "leave").advance(700).make("3", "text");
    call.advance(1_000).split(&["4", "0-3,5"]).becomes_call_of("0-3", 5_000).advance(2_000);
    call.heal().advance(3_000).make("5", "join").advance(12_000);
    assert_eq!(texts(&mut call, 5), [""; 0]);
    call.finish();
}

#[test]
fn a_cancelled_alert_never_stands_at_a_reader_who_gets_it_ahead_of_its_cancel() {
    let mut call = Incident::with_members(5);
    call.make("4", "kill");
    // Each alert and its cancel do not always fit one envelope.
    for _ in 0..9 {
        call.make("0", "alert").advance(50).make("0", "cancel").advance(50);
    }
    call.advance(4_000).restart("4", "intact").within(5_000, |call| {
        assert_eq!(alerts(call, 4), 0);
        held(call, 4, |_| Some(())).len() == 18
    });
    call.finish();
}

#[test]
fn the_next_shift_knows_of_the_cancel_of_an_alert_that_was_raised_twenty_times() {
    let mut call = Incident::with_members(4);
    call.make("0", "alert").advance(2_500).split(&["3", "0-2,4-5"]).advance(4_000);
    (0..19).for_each(|_| _ = call.make("0", "alert").advance(1_050));
    call.make("0", "cancel").advance(500).make("4-5", "join").advance(3_000);
    call.make("0-2", "leave").advance(3_000).heal().becomes_call_of("3-5", 15_000).advance(4_000);
    assert_eq!(standing(&mut call, &[3, 4, 5]), [0; 3]);
    call.finish();
}

#[test]
fn a_text_that_is_sent_again_to_a_leaver_is_not_overtaken_by_the_next() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("4", "leave").advance(3_000);
    call.make("3", "text").advance(100).make("3", "text").advance(500).make("4", "join");
    call.advance(2_000).heal().becomes_call_of("0-4", 8_000).advance(3_000);
    call.restart("3", "intact").make("3", "resend").make("3", "text").advance(5_000);
    assert_eq!(texts(&mut call, 4), texts(&mut call, 3)[1..]);
    call.finish();
}

/// Person 3 has written in a dead spot, not knowing that person 5 had joined.
fn written_beside_a_newcomer() -> Incident {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4-5"]).advance(4_000).make("5", "join").advance(3_000).make("3", "text");
    call
}

#[test]
fn a_text_from_a_dead_spot_is_offered_to_a_newcomer_who_has_since_dropped_out() {
    for last in ["3", "5"] {
        let mut call = written_beside_a_newcomer();
        call.advance(2_000).split(&["3", "5", "0-2,4"]).advance(4_000);
        call.split(&[last, if last == "3" { "0-2,4-5" } else { "0-4" }]).advance(4_000).heal();
        is_only_offered(call, 5);
    }
}

#[test]
fn a_text_from_a_dead_spot_counts_a_newcomer_who_hung_up_at_about_that_time() {
    let mut call = written_beside_a_newcomer();
    call.advance(200).make("5", "leave").advance(4_000).make("5", "join").heal().advance(9_000);
    assert_eq!(held(&mut call, 3, |it| Some(it.absent().count())), [1]);
    assert_eq!(texts(&mut call, 5), [""; 0]);
    call.finish();
}

#[test]
fn a_text_from_a_dead_spot_finds_a_newcomer_after_many_views() {
    let mut call = written_beside_a_newcomer();
    (0..140).for_each(|_| _ = call.advance(500).restart("4", "intact"));
    call.heal().within(15_000, |call| texts(call, 5).len() == 1);
}

#[test]
fn an_old_disks_texts_keep_their_order_through_a_recovery() {
    let mut call = Incident::with_members(5);
    let write = |call: &mut Incident, words: &str, date| {
        let text = (Body::Text(words.into()), date);
        call.command(1, |peer, now, id| peer.write_note(now, id, text, None)).unwrap();
    };
    write(call.split(&["0-1", "2-4"]).make("1", "snapshot").advance(10), "open", 100);
    call.advance(300).make("0", "kill").restart("1", "old").restart("2-4", "intact").heal();
    write(call.advance(9_000), "closed", 109);
    call.advance(500).restart("0", "intact").within(15_000, |call| texts(call, 2).len() == 2);
    assert_eq!(texts(&mut call, 2), ["open", "closed"]);
}

/// Person 1 writes, by a clock that may have been set back.
fn write_dated(call: &mut Incident, words: &str, date: i64) {
    let text = (Body::Text(words.into()), date);
    call.command(1, |peer, now, id| peer.write_note(now, id, text, None)).unwrap();
}

#[test]
fn a_late_text_finds_its_place_through_a_recovery_though_its_sender_has_gone() {
    let mut call = Incident::with_members(5);
    write_dated(call.split(&["0-1", "2-4"]).make("1", "snapshot").advance(10), "one", 300);
    call.advance(300).make("0", "kill").restart("1", "old").heal().becomes_call_of("1-4", 9_000);
    write_dated(call.advance(1_000), "two", 200);
    write_dated(call.advance(1_000).restart("1-4", "intact").advance(9_000), "three", 100);
    call.advance(500).make("1", "leave").advance(2_000).restart("0", "intact");
    call.within(15_000, |call| texts(call, 2).len() == 3);
    assert_eq!(texts(&mut call, 2), ["one", "two", "three"]);
    call.advance(500).restart("2", "intact").advance(500);
    assert_eq!(texts(&mut call, 2), ["one", "two", "three"]);
}

#[test]
fn a_late_text_finds_its_place_through_a_merge() {
    let mut call = Incident::with_members(9);
    call.split(&["0-3", "4-8"]).advance(4_000).make("0", "regroup").becomes_call_of("0-3", 9_000);
    call.advance(1_000).split(&["0-1", "2-3", "4-8"]).make("1", "snapshot");
    write_dated(call.advance(10), "one", 300);
    call.advance(300).make("0", "kill").restart("1", "old").heal().becomes_call_of("1-8", 20_000);
    write_dated(call.advance(1_000), "two", 400);
    call.advance(500).restart("0", "intact").within(20_000, |call| texts(call, 2).len() == 2);
    assert_eq!(texts(&mut call, 2), ["one", "two"]);
}

/// The frozen call seats the sender's first life for ever.
#[test]
fn texts_that_come_as_their_reader_follows_a_regroup_keep_their_order() {
    for reader_waits in [0, 5, 10, 20, 40, 1_000] {
        let mut call = Incident::with_members(7);
        call.split(&["0", "1", "2", "3-6"]).make("3-6", "kill").advance(4_000);
        write_dated(&mut call, "one", 300);
        write_dated(call.advance(500).restart("1", "intact").advance(500), "two", 400);
        call.step("do = 'disk', who = 2, sync_ms = 200").heal().advance(100).make("0", "regroup");
        call.advance(reader_waits).make("1", "regroup").make("2", "regroup");
        call.within(15_000, |call| call.members(2).len() == 3 && texts(call, 2).len() == 2);
        assert_eq!(texts(&mut call, 2), ["one", "two"], "{reader_waits}");
    }
}

#[test]
fn a_holders_copy_does_not_undo_the_sending_again_of_a_text() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("3", "text").advance(200);
    call.make("2,4", "leave").restart("3", "intact").advance(2_000).make("2,4", "join");
    call.advance(2_000).heal().advance(5_000).split(&["4", "0-3"]).make("3", "resend");
    call.advance(5_000).heal().within(9_000, |call| texts(call, 4).len() == 1);
    call.finish();
}

#[test]
fn a_branch_that_was_hung_up_takes_no_reader_from_a_later_text() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).make("0-1", "kill").advance(3_000).make("4", "regroup");
    call.advance(1_000).make("2,3", "leave").advance(1_000).heal().make("2,3", "join");
    assert_eq!(count(call.advance(1_500).make("3", "text").advance(1_000), 3), (2, 2));
    call.finish();
}

#[test]
fn a_text_that_is_given_back_to_its_author_still_counts_the_reader_who_hung_up() {
    let mut call = Incident::with_members(6);
    call.split(&["3", "0-2,4-5"]).advance(100).make("4", "leave").advance(200).make("3", "text");
    call.advance(3_700).make("5", "kill").advance(300).heal().advance(4_000).restart("3", "empty");
    call.advance(3_000).restart("5", "intact").advance(9_000);
    let leaver = call.device(4);
    let is_counted = |it: &muster_node::Held| Some(it.absent().any(|it| *it.0 == leaver));
    assert_eq!(held(&mut call, 3, is_counted), [true]);
}

/// The original has been frozen, and so still seats peer 6 in the stay that it has ended in the regroup.
#[test]
fn a_text_waits_for_a_reader_whom_a_relative_lists_in_an_earlier_stay() {
    let mut call = Incident::with_members(7);
    call.split(&["0,1", "2,3", "4-6"]).advance(4_000).make("4", "regroup");
    call.becomes_call_of("4-6", 5_000).make("6", "leave").advance(2_000).make("6", "join");
    call.becomes_call_of("4-6", 5_000).split(&["0,1", "2,3", "4", "5,6"]).make("4", "text");
    call.advance(4_000).split(&["0-4", "5,6"]).becomes_call_of("0-4", 10_000);
    call.advance(5_000).heal().becomes_call_of("0-6", 10_000);
    call.within(9_000, |call| texts(call, 6).len() == 1);
    call.finish();
}

/// The holders know only that the first text was struck. The second is all that they can give.
#[test]
fn a_text_that_is_sent_again_is_not_overtaken_by_the_next_which_another_member_brings() {
    let mut call = Incident::with_members(5);
    call.split(&["3", "0-2,4"]).advance(4_000).make("4", "leave").advance(3_000);
    call.make("3", "text").advance(500).make("4", "join");
    call.advance(2_000).heal().becomes_call_of("0-4", 8_000).advance(3_000);
    call.split(&["4", "0-3"]).make("3", "resend").make("3", "text").advance(300);
    call.split(&["3", "0-2,4"]).advance(9_000);
    assert_eq!(texts(&mut call, 4), [""; 0], "it has been shown the later one first");
    call.heal().within(9_000, |call| texts(call, 4) == texts(call, 3));
    call.finish();
}

#[test]
fn a_dead_spot_refuses_no_text_that_keeps_to_the_rate() {
    let mut call = Incident::with_members(2);
    call.split(&["0", "1"]);
    (0..60).for_each(|_| write_dated(call.advance(1_500), "report", 0));
    call.heal().within(30_000, |call| texts(call, 0).len() == 60);
}

#[test]
fn a_cleared_alert_is_not_put_away_again_when_its_sender_is_lost_once_more() {
    let mut call = Incident::with_members(4);
    call.make("3", "alert").advance(500).split(&["0-2", "3"]).advance(4_000);
    let id = held(&mut call, 0, |it| Some(it.note.id()))[0];
    call.operate(0, |peer, now| peer.clear_note(now, id));
    for _ in 0..520 {
        call.advance(1_000).command(1, |peer, now, id| {
            peer.write_note(now, id, (Body::RollCall, 0), None).unwrap();
            peer.withdraw_note(now, id, (Body::RollCall, 0)).unwrap();
        });
    }
    let is_cleared = |call: &mut Incident| held(call, 0, |it| it.stands().then(|| it.is_cleared()));
    assert_eq!(is_cleared(call.advance(1_000)), [true]);
    assert_eq!(is_cleared(call.heal().becomes_call_of("0-3", 9_000)), [false]);
}

#[test]
fn a_roll_call_that_its_callers_disk_has_lost_keeps_those_who_had_dropped_out() {
    let mut call = Incident::with_members(5);
    let lost = call.device(4);
    call.make("4", "kill").advance(4_000).make("0", "roll_call").advance(1_000);
    call.restart("0", "empty").advance(9_000);
    assert_eq!(held(&mut call, 0, |it| it.stands().then(|| it.roll().contains_key(&lost))), [true]);
}
