//! Who is on a roll call, though no view lists them as dropped; and scouts.

use muster_lab::sim::Incident;
use muster_node::{Body, CallStatus, Held, Kind, NoteId, Opening, Peer};

/// Which of these are missing on a new roll call of the `caller`'s.
fn missed<const N: usize>(call: &mut Incident, caller: usize, peers: [usize; N]) -> [bool; N] {
    let devices = peers.map(|it| call.device(it));
    call.command(caller, |peer, now, id| {
        let note = peer.write_note(now, id, (Body::RollCall, 0), None).unwrap();
        peer.withdraw_note(now, id, (Body::RollCall, 0)).unwrap();
        let roll = peer.board().get(note.id()).unwrap().roll();
        devices.map(|it| roll.get(&it).is_some_and(|line| !line.has_left))
    })
}

#[test]
fn both_sides_of_a_merge_miss_the_lost_of_each_until_they_come_back() {
    // They are dropped before the merge, or die as it begins.
    for wait in [4_000, 0] {
        let mut site = Incident::by_hand(8);
        site.issue_cards("0-7", &["MED"]).show_lan("0-7", 0).split(&["0-3", "4-7"]);
        site.join_channel("0-7", "MED", Opening::WithCompany);
        site.becomes_call_of("0-3", 20_000).becomes_call_of("4-7", 20_000).advance(1_000);
        let lost = [3, 7].map(|it| site.device(it));
        site.split(&["0-2", "4-6", "3", "7"]).advance(wait).split(&["0-2,4-6", "3", "7"]);
        site.becomes_call_of("0-2,4-6", 9_000).advance(12_000);
        site.restart("1,5", "intact").advance(4_000);
        assert!(lost.iter().any(|it| !site.status(1).unwrap().view.unwrap().dropped(it)));
        assert_eq!([1, 5].map(|it| missed(&mut site, it, [3, 7])), [[true; 2]; 2]);
        site.heal().becomes_call_of("0-7", 20_000);
        [3, 7].into_iter().for_each(|it| site.command(it, Peer::leave).unwrap());
        site.advance(3_000).restart("1,5", "intact").advance(4_000);
        assert_eq!([1, 5].map(|it| missed(&mut site, it, [3, 7])), [[false; 2]; 2]);
    }
}

/// Peer 3 is trying the call of 0 to 2, which 4 cannot reach.
fn with_a_scout_seated() -> Incident {
    let mut call = Incident::by_hand(5);
    let ticket = call.start(0, false);
    call.join("1-4", &ticket).becomes_call_of("0-4", 3_000).split(&["0-2", "3-4"]).advance(4_000);
    for person in [3, 4] {
        call.command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
        call.advance(2_000);
    }
    call.heal().drop_datagrams(|from, to, _| from.max(to) == 4 && from.min(to) < 3);
    call.within(40_000, |call| call.members(0).contains(&3));
    call
}

/// It has gone back to 4.
fn after_a_scout_has_given_up() -> Incident {
    let mut call = with_a_scout_seated();
    call.split(&["0-3", "4"]).advance(20_000);
    let (scout, view) = (call.device(3), call.status(0).unwrap().view.unwrap());
    assert!(view.seat(&scout).is_none(), "the scene needs it gone");
    call
}

#[test]
fn a_scout_who_gives_up_its_seat_is_missing_and_has_not_hung_up() {
    assert_eq!(missed(&mut after_a_scout_has_given_up(), 0, [3]), [true]);
}

/// Whether the chains say of each of these peers that it has hung up.
fn have_left<const N: usize>(call: &mut Incident, peers: [usize; N]) -> [bool; N] {
    let mut left = Vec::new();
    for (_, event) in call.take_events() {
        if let muster_node::Event::Committed(passage) = event {
            let last = passage.previous().map(|it| &**it);
            let link = passage.links(last)[0].encode();
            let fates = muster_node::ChainLink::follow(last, &link, true).unwrap().fates;
            left.extend(
                fates.into_iter().filter(|it| it.1 == muster_node::Fate::Left).map(|it| it.0),
            );
        }
    }
    peers.map(|it| left.contains(&call.device(it)))
}

#[test]
fn the_chain_tells_a_scout_that_gave_up_from_a_hang_up() {
    let mut call = after_a_scout_has_given_up();
    call.command(2, Peer::leave).unwrap();
    assert_eq!(have_left(call.advance(3_000), [2, 3]), [true, false]);
}

#[test]
fn a_scout_that_restarts_has_not_hung_up() {
    let mut call = with_a_scout_seated();
    call.split(&["0-3", "4"]).advance(500).restart("3", "intact").advance(20_000);
    assert_eq!(have_left(&mut call, [3]), [false], "the scout has left");
    assert_eq!(missed(&mut call, 0, [3]), [true]);
}

#[test]
fn a_dropped_recorder_is_on_no_newcomers_roll_until_its_device_has_had_a_person() {
    let mut call = Incident::by_hand(6);
    let ticket = call.start_as(3, Kind::Recorder).start(0, false);
    call.join("1-3", &ticket).becomes_call_of("0-3", 3_000).split(&["3", "0-2,4-5"]).advance(4_000);
    assert_eq!(missed(call.join("4", &ticket).advance(1_000), 4, [3]), [false]);
    call.heal().start_as(3, Kind::Person).becomes_call_of("0-4", 9_000);
    call.split(&["3", "0-2,4-5"]).advance(4_000).join("5", &ticket).advance(1_000);
    assert_eq!([0, 4, 5].map(|it| missed(&mut call, it, [3])), [[true]; 3]);
}

#[test]
fn a_scouts_alert_does_not_wait_for_the_vote_on_its_bar() {
    // It may still hold the call that it has left.
    for (is_lost, apart) in [(false, 0), (true, 0), (true, 20_000)] {
        let mut call = Incident::by_hand(7);
        let (ticket, barred) = (call.start(0, false), call.device(4));
        call.join("1-6", &ticket).becomes_call_of("0-6", 3_000);
        call.drop_datagrams(move |from, to, _| is_lost && (from == 4 || to == 4));
        call.split(&["0-2,4,6", "3,5"]).advance(4_000);
        // One person's bar would hold up no move.
        call.command(3, Peer::regroup).unwrap();
        call.advance(1_000).command(5, Peer::regroup).unwrap();
        call.advance(1_000).command(3, |peer, now, id| peer.expel(now, id, barred)).unwrap();
        call.advance(200).vote("5", true).advance(800 + apart).heal();
        let seated =
            |call: &mut Incident| call.members(0).into_iter().find(|it| [3, 5].contains(it));
        call.within(40_000, |call| seated(call).is_some());
        let scout = seated(&mut call).unwrap();
        let raise = |peer: &mut Peer, now, id| peer.write_note(now, id, (Body::ALERT, 0), None);
        call.advance(3_000).command(scout, raise).unwrap();
        call.advance(9_000);
        assert_eq!(call.members(scout), [3, 5], "the scene needs it still apart");
        assert_eq!([0, 1, 2, 4].map(|it| super::alerts(&mut call, it)), [1, 1, 1, 0]);
        call.command(scout, |peer, now, id| peer.withdraw_note(now, id, (Body::ALERT, 0))).unwrap();
        call.within(1_000, |call| (0..3).all(|it| super::alerts(call, it) == 0));
    }
}

#[test]
fn a_roll_call_that_is_given_back_to_an_empty_disk_has_its_names() {
    let mut call = Incident::with_members(5);
    call.make("0", "roll_call").advance(1_000).make("3", "leave").make("4", "kill").advance(4_000);
    call.restart("0", "empty").advance(8_000);
    assert_eq!(super::held(&mut call, 0, |it| Some(it.roll().len())), [4]);
    call.finish();
}

#[test]
fn a_recorder_stays_one_through_a_blackout_unless_a_person_has_had_its_device() {
    for has_person in [false, true] {
        let mut call = Incident::by_hand(5);
        let ticket = call.start_as(4, Kind::Recorder).start(0, false);
        call.join("1-4", &ticket).becomes_call_of("0-4", 3_000).split(&["4", "0-3"]).advance(4_000);
        if has_person {
            call.split(&["0", "1-4"]).start_as(4, Kind::Person).becomes_call_of("1-4", 9_000);
        }
        call.split(&["0", "1-3", "4"]).advance(4_000).restart("1-3", "intact").advance(6_000);
        call.split(&["0-3", "4"]).becomes_call_of("0-3", 20_000).advance(3_000);
        assert_eq!([0, 1].map(|it| missed(&mut call, it, [4])), [[has_person]; 2]);
    }
}

#[test]
fn a_roll_call_that_is_given_back_names_somebody_who_was_missing_and_is_since_expelled() {
    let mut call = Incident::with_members(5);
    call.make("4", "kill").advance(4_000).make("0", "roll_call").advance(1_000);
    call.make("4", "expel").advance(3_000).restart("0", "empty").advance(8_000);
    assert_eq!(super::held(&mut call, 0, |it| Some(it.roll().len()))[0], 4, "a name is gone");
}

#[test]
fn a_roll_call_that_is_given_back_names_somebody_who_came_and_went_while_it_stood() {
    for disk in ["old", "empty"] {
        let mut call = Incident::with_members(4);
        call.make("0", "roll_call").advance(1_000).make("0", "snapshot").make("4", "join");
        call.advance(3_000).make("4", "leave").advance(3_000).restart("0", disk).advance(8_000);
        let leaver = call.device(4);
        assert_eq!(super::held(&mut call, 0, |it| Some(it.roll().get(&leaver)?.has_left)), [true]);
        call.finish();
    }
}

#[test]
fn a_returner_does_not_report_as_missing_somebody_who_hung_up_before_a_recovery() {
    for way in ["split", "kill", "regroup"] {
        let mut call = Incident::with_members(7);
        call.split(&["6", "0-5"]).advance(4_000);
        (way != "split").then(|| call.make("6", way).advance(1_000));
        call.make("4", "leave").advance(1_000).make("5", "kill").advance(4_000);
        call.restart("0-3", "intact").becomes_call_of("0-3", 9_000).heal();
        (way == "kill").then(|| call.restart("6", "intact"));
        call.becomes_call_of("0-3,6", 20_000).advance(12_000);
        assert_eq!([0, 6].map(|it| missed(&mut call, it, [4, 5])), [[false, true]; 2], "{way}");
    }
}

/// The screens go by that, since the successor's list has no line for the leaver.
#[test]
fn a_returner_knows_who_hung_up_before_a_recovery_and_who_did_not() {
    for (members, way) in [(7, "split"), (7, "kill"), (7, "regroup"), (12, "split")] {
        let (mut call, last) = (Incident::with_members(members), members - 1);
        let (returner, rest) = (last.to_string(), format!("2-{}", last - 1));
        call.split(&[&returner, &format!("0-{}", last - 1)]).advance(4_000);
        (way != "split").then(|| call.make(&returner, way).advance(1_000));
        call.make("0", "leave").advance(1_000).make("1", "kill").advance(4_000);
        call.restart(&rest, "intact").becomes_call_of(&rest, 9_000).heal();
        (way == "kill").then(|| call.restart(&returner, "intact"));
        call.becomes_call_of(&format!("2-{last}"), 20_000).advance(3_000);
        let devices = [0, 1].map(|it| call.device(it));
        let left = call
            .command(last, |peer, _, branch_id| devices.map(|it| peer.has_left(branch_id, &it)));
        assert_eq!(left, [true, false], "{way} among {members}");
    }
}

/// Person 2 has slept while the others opened the channel afresh, and person 0 raised this alert.
fn woken_beside_a_new_call() -> (Incident, NoteId) {
    let mut site = Incident::by_hand(3);
    site.issue_cards("0-2", &["MED"]).show_lan("0-2", 0);
    site.join_channel("0-2", "MED", Opening::WithCompany).becomes_call_of("0-2", 5_000);
    site.make("2", "pause");
    [0, 1].into_iter().for_each(|it| site.command(it, Peer::leave).unwrap());
    // A peer that exits forgets the call, though nobody has recorded its hang-up.
    site.advance(3_000).restart("0-1", "empty").issue_cards("0-1", &["MED"]).show_lan("0-2", 0);
    site.join_channel("0-1", "MED", Opening::WithCompany).advance(9_000);
    let id = site.operate(0, |peer, now| {
        let calls = peer.status(now);
        let is_new = |it: &&CallStatus| it.view.as_ref().is_some_and(|it| it.seats.len() == 2);
        let branch_id = calls.iter().find(is_new).expect("no scene").branch_id;
        peer.write_note(now, branch_id, (Body::ALERT, 0), None).unwrap().id()
    });
    site.make("2", "resume").advance(15_000);
    (site, id)
}

fn stands(site: &mut Incident, person: usize, id: NoteId) -> bool {
    site.peer(person).unwrap().board().get(id).is_some_and(Held::stands)
}

/// The `author`'s alert stands at `reader`, who is counted, and whose answer comes back. Then it is cancelled.
fn is_answered_and_cancelled(site: &mut Incident, id: NoteId, author: usize, reader: usize) {
    let device = site.device(reader);
    site.operate(reader, |peer, now| peer.answer_note(now, id));
    site.within(5_000, |site| {
        let held = site.peer(author).unwrap().board().get(id).unwrap();
        held.got().contains(&device) && held.answers().iter().any(|it| it.0 == device)
    });
    site.command(author, |peer, now, it| peer.withdraw_note(now, it, (Body::ALERT, 0))).unwrap();
    site.within(5_000, |site| (0..3).all(|it| !stands(site, it, id)));
    site.within(5_000, |site| site.peer(author).unwrap().board().unsent().count() == 0);
    assert_eq!(site.members(0), [0, 1], "nobody has asked to move");
}

#[test]
fn an_alert_reaches_a_sleeper_whose_channel_has_been_opened_afresh() {
    let (mut site, id) = woken_beside_a_new_call();
    assert!(stands(&mut site, 2, id), "the alert has not come");
    is_answered_and_cancelled(&mut site, id, 0, 2);
}

#[test]
fn the_alert_of_such_a_sleeper_reaches_the_others() {
    let (mut site, _) = woken_beside_a_new_call();
    let long = Body::ALERT.saying(Some(&"é".repeat(1_000)));
    let raise = |peer: &mut Peer, now, branch_id| peer.write_note(now, branch_id, (long, 0), None);
    let id = site.command(2, raise).unwrap().id();
    site.within(5_000, |site| stands(site, 0, id) && stands(site, 1, id));
    is_answered_and_cancelled(&mut site, id, 2, 1);
}

#[test]
fn no_alert_passes_to_or_from_a_sleeper_who_is_revoked() {
    let (mut site, _) = woken_beside_a_new_call();
    let card = site.operate(2, |peer, _| peer.card().cloned()).unwrap();
    let notices = [site.authority().revoke(card.credential())];
    (0..2).for_each(|it| site.operate(it, |peer, _| peer.take_notices(notices.clone())));
    let raise = |peer: &mut Peer, now, id| peer.write_note(now, id, (Body::ALERT, 1), None);
    let ids = [1, 2].map(|it| site.command(it, raise).unwrap().id());
    site.advance(15_000);
    assert_eq!(
        [(0, 0), (2, 0), (0, 1)].map(|(it, at)| stands(&mut site, it, ids[at])),
        [true, false, false]
    );
}
