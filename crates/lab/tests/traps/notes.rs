//! Alerts and texts among faults. The checker judges each run too.

mod chains;
mod doubted;
mod ended;
mod lost;
mod missing;
mod replaced;
mod stays;
mod withheld;

use std::cell::Cell;
use std::rc::Rc;

use muster_lab::sim::Incident;
use muster_node::{Body, Held, NoteError};

use crate::{TAKING_TURNS, UNNOTICED};

const WIFI: &str = "network = { delay_ms = 25, jitter_ms = 10, loss_percent = 1 }
    radio = [{ name = 'camp', members = '0-29', multicast_kbit = 6000, multicast_loss_percent = 5 }]";

fn held<T>(call: &mut Incident, peer: usize, read: impl Fn(&Held) -> Option<T>) -> Vec<T> {
    call.command(peer, |peer, _, id| peer.board().notes(id.call_id()).filter_map(read).collect())
}

fn alerts(call: &mut Incident, peer: usize) -> usize {
    held(call, peer, |it| it.stands().then_some(())).len()
}

fn texts(call: &mut Incident, peer: usize) -> Vec<String> {
    held(call, peer, |it| match &it.note.body {
        Body::Text(text) => Some(text.clone()),
        _ => None,
    })
}

fn count(call: &mut Incident, author: usize) -> (usize, usize) {
    held(call, author, |it| Some(it.count()))[0]
}

fn write(call: &mut Incident, author: usize, body: Body) {
    call.command(author, |peer, now, id| peer.write_note(now, id, (body, 0), None)).unwrap();
}

fn camp_of_30() -> Incident {
    Incident::from_scenario(&format!(
        "peers = 30\n{WIFI}\n{TAKING_TURNS}\ncall = [{{ name = 'ops', members = '0-29' }}]"
    ))
}

fn two_camps() -> Incident {
    let camp = "multicast_kbit = 6000, multicast_loss_percent = 5";
    Incident::from_scenario(&format!(
        "peers = 14
        network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = 1 }}
        media = {{ talk = 'turns', talkers = 1 }}
        radio = [{{ name = 'a', members = '0-6', {camp} }}, {{ name = 'b', members = '7-13', {camp} }}]
        call = [{{ name = 'ops', members = '0-13' }}]"
    ))
}

#[test]
fn an_alert_from_a_dead_spot_arrives_within_a_second_of_the_seat() {
    let mut call = Incident::with_members(5);
    call.split(&["0-3", "4"]).advance(5_000).make("4", "alert").advance(2_000);
    assert_eq!(alerts(&mut call, 0), 0);
    call.heal().becomes_call_of("0-4", 3_000);
    call.within(1_000, |call| (0..4).all(|peer| alerts(call, peer) == 1));
    call.make("1", "acknowledge");
    call.within(200, |call| held(call, 4, |it| Some(it.answers().len())) == [1]);
    call.finish();
}

#[test]
fn an_alert_follows_its_sender_through_a_blackout_a_regroup_and_a_merge() {
    let mut call = Incident::with_members(6);
    call.split(&["0-3", "4-5"]).advance(4_000).make("5", "alert").advance(100);
    call.make("5", "power_loss").restart("5", "intact").advance(2_000);
    call.make("4", "regroup").advance(4_000).make("6", "join").advance(2_000);
    call.heal().becomes_call_of("0-6", 10_000);
    call.within(1_000, |call| (0..7).all(|peer| alerts(call, peer) == 1));
    call.make("2", "kill").make("5", "cancel").advance(4_000).restart("2", "intact");
    call.becomes_call_of("0-6", 3_000);
    call.within(1_000, |call| (0..7).all(|peer| alerts(call, peer) == 0));
    call.finish();
}

#[test]
fn a_sender_with_an_old_disk_is_not_told_that_its_alert_is_over_while_a_later_one_stands() {
    let mut call = Incident::with_members(4);
    call.make("3", "alert").advance(1_500).make("3", "snapshot").make("3", "alert").advance(500);
    call.restart("3", "old");
    for _ in 0..60 {
        call.advance(100);
        assert!((0..4).all(|peer| alerts(&mut call, peer) == 1));
    }
    call.make("3", "cancel").within(500, |call| (0..4).all(|peer| alerts(call, peer) == 0));
    call.finish();
}

#[test]
fn texts_outlive_their_sender_once_anybody_has_them_and_reach_no_newcomer() {
    let mut call = Incident::with_members(7);
    call.split(&["5-6", "0-4"]).step("do = 'text', who = 6, count = 5, characters = 600");
    call.within(1_000, |call| texts(call, 5).len() == 5);
    let sent = texts(&mut call, 6);
    call.make("6", "kill").make("7", "join").advance(3_000).heal();
    call.within(8_000, |call| (0..5).all(|peer| texts(call, peer) == sent));
    call.restart("6", "intact").within(8_000, |call| call.view_number(6) > 0);
    call.within(8_000, |call| count(call, 6) == (6, 6));
    assert_eq!(texts(call.advance(8_000), 7), [""; 0]);
    call.make("6", "resend").within(500, |call| texts(call, 7) == sent[4..]);
    call.finish();
}

#[test]
fn a_dead_senders_text_gets_past_a_reader_who_has_lost_it() {
    for forgetful in 0..5 {
        let mut call = Incident::with_members(7);
        call.make("5", "kill").make("6", "text").advance(1_500).make("6", "kill").advance(3_000);
        call.restart(&forgetful.to_string(), "empty").advance(2_000).restart("5", "intact");
        call.becomes_call_of("0-5", 3_000).within(2_000, |call| texts(call, 5).len() == 1);
        call.finish();
    }
}

#[test]
fn a_dead_senders_text_gets_past_any_number_who_have_lost_it() {
    for keeper in 0..3 {
        let mut call = Incident::with_members(9);
        call.make("7", "kill").make("8", "text").advance(3_000).make("8", "kill").advance(3_000);
        for forgetful in (0..7).filter(|it| *it != keeper) {
            call.restart(&forgetful.to_string(), "empty").advance(1_000);
        }
        call.restart("7", "intact").becomes_call_of("0-7", 3_000);
        call.within(4_000, |call| texts(call, 7).len() == 1);
        call.finish();
    }
}

#[test]
fn a_full_disk_that_recovers_in_a_split_is_counted_afterwards() {
    let mut call = Incident::with_members(4);
    call.step("do = 'disk', who = 3, full = true").make("0", "text").advance(500);
    call.split(&["0-2", "3"]).step("do = 'disk', who = 3, full = false").advance(8_000).heal();
    call.within(7_000, |call| count(call, 0) == (3, 3));
    call.finish();
}

#[test]
fn a_camp_has_the_alert_of_a_sender_who_comes_back_within_half_a_second_of_its_seat() {
    let mut call = camp_of_30();
    call.split(&["14", "0-13,15-29"]).make("14", "alert").advance(4_000).heal().advance(2_000);
    let late = call.finish().late_alert_ms;
    assert!(late.count == 29 && late.max <= Some(500.0), "{late:?}");
}

#[test]
fn a_full_disk_is_shown_a_text_and_counts_only_once_it_has_saved_it() {
    let mut call = Incident::with_members(4);
    call.step("do = 'disk', who = 3, full = true").make("0", "text").advance(3_000);
    assert_eq!((texts(&mut call, 3).len(), count(&mut call, 0)), (1, (2, 3)));
    call.step("do = 'disk', who = 3, full = false").within(2_500, |call| count(call, 0) == (3, 3));
    call.finish();
}

#[test]
fn a_text_is_on_no_wire_in_the_clear_and_on_no_disk_of_the_expelled() {
    let mut call = Incident::with_members(6);
    let (words, is_seen) = (b"Text 0 of", Rc::new(Cell::new(false)));
    let seen = is_seen.clone();
    call.drop_datagrams(move |_, _, bytes| {
        seen.set(seen.get() || bytes.windows(words.len()).any(|part| part == words));
        false
    });
    call.make("5", "expel").becomes_call_of("0-4", 2_000).make("0", "text").advance(8_000);
    assert!(call.has_on_disk(4, words) && !call.has_on_disk(5, words) && !is_seen.get());
    call.finish();
}

#[test]
fn a_flood_is_refused_costs_voice_nothing_and_holds_up_no_alert() {
    let mut call = camp_of_30();
    call.listen();
    for second in 0..4 {
        call.step("do = 'text', who = '3-5', count = 100, characters = 1000").advance(1_000);
        if second == 1 {
            call.make("4", "alert").within(500, |call| (0..30).all(|it| alerts(call, it) == 1));
        }
    }
    let one_more = (Body::Text("x".repeat(1_000)), 0);
    let refusal = (0..2).find_map(|_| {
        call.command(3, |peer, now, id| peer.write_note(now, id, one_more.clone(), None).err())
    });
    assert!(matches!(refusal, Some(NoteError::TooOften | NoteError::TooBusy)));
    let report = call.finish();
    assert!(report.notes_refused > 1_000 && report.radio_drops == 0, "{report}");
    assert!(report.timed.gap_ms.p99 <= Some(2.0 * UNNOTICED as f64), "{report}");
}

#[test]
fn a_lasting_flood_fills_no_backhaul_and_keeps_nobody_else_from_writing() {
    let mut call = two_camps();
    call.advance(5_000).step("do = 'radio', radio = 'a', backhaul_kbit = 320");
    for second in 0..20 {
        call.step("do = 'text', who = '1-5', count = 30, characters = 1000").advance(1_000);
        if second == 4 {
            call.make("6", "text");
        }
    }
    assert!(texts(&mut call, 13).iter().any(|text| text.len() < 1_000));
    let report = call.finish();
    assert!(report.timed.gap_ms.max <= Some(300.0), "{report}");
}

#[test]
fn texts_that_a_join_overtakes_cross_a_link_once_and_the_newcomer_opens_none() {
    let mut call = two_camps();
    call.make("13", "leave")
        .advance(5_000)
        .step("do = 'text', who = 1, count = 6, characters = 1000");
    call.make("13", "join").within(2_000, |call| call.members(1).len() == 14);
    let crossed = Rc::new(Cell::new(0));
    let counted = crossed.clone();
    call.advance(500).drop_datagrams(move |from, to, bytes| {
        let is_text = from == 1 && (7..13).contains(&to) && bytes.len() > 300;
        counted.set(counted.get() + bytes.len() * usize::from(is_text));
        false
    });
    let waiting = 6 - texts(&mut call, 7).len();
    call.within(30_000, |call| (0..13).all(|peer| texts(call.advance(10), peer).len() == 6));
    // With its parity. A copy for each reader would be 7,000 bytes.
    assert!(crossed.get() < waiting * 5_500, "{} bytes for {waiting}", crossed.get());
    assert_eq!(texts(call.advance(10_000), 13), [""; 0]);
    call.finish();
}

#[test]
fn texts_that_cannot_leave_do_not_pile_up() {
    let mut call = Incident::with_members(2);
    call.split(&["0", "1"]);
    let [taken, later] = [(); 2].map(|()| {
        call.step("do = 'text', who = 0, count = 30, characters = 1000").advance(10_000);
        texts(&mut call, 0).len()
    });
    assert!(taken > 10 && later == taken, "{taken}, and then {later}");
    call.heal().within(10_000, |call| texts(call, 1).len() == taken);
    call.make("0", "text").within(3_000, |call| texts(call, 1).len() == taken + 1);
    call.finish();
}

#[test]
fn everybody_writes_at_once_and_all_of_it_arrives_with_no_gap() {
    let mut call = camp_of_30();
    call.step("do = 'text', who = '0-29', count = 2");
    call.within(10_000, |call| (0..30).all(|peer| texts(call.advance(10), peer).len() == 60));
    call.within(5_000, |call| {
        (0..30).all(|peer| held(call, peer, |it| Some(it.count().0)).contains(&29))
    });
    let report = call.finish();
    assert!(report.radio_drops == 0 && report.timed.gap_ms.max <= Some(300.0), "{report}");
}

#[test]
fn a_count_that_has_been_shown_outlasts_a_power_cut() {
    let mut call = Incident::with_members(5);
    call.make("0", "text")
        .within(500, |call| texts(call, 0).len() == 1 && count(call, 0) == (4, 4));
    call.make("0", "power_loss").advance(3_000).make("4", "leave").advance(1_000);
    assert_eq!(count(call.restart("0", "intact").advance(9_000), 0), (4, 4));
    call.finish();
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "it takes minutes")]
fn no_text_is_dropped_while_a_member_lacks_it_and_one_too_many_is_refused() {
    let mut call = Incident::by_hand(4);
    let ticket = call.fall_silent().start(0, false);
    call.join("1-3", &ticket).advance(3_000).split(&["0-1", "2-3"]);
    let text = |call: &mut Incident, author| {
        let text = (Body::Text("road closed".into()), 0);
        call.command(author, |peer, now, id| peer.write_note(now, id, text, None)).err()
    };
    for round in 0..1_000 {
        assert_eq!(text(call.advance(1_000), 0), None);
        assert_eq!((round < 100).then(|| text(&mut call, 1)).flatten(), None);
    }
    assert_eq!(text(call.advance(1_000), 0), Some(NoteError::TooManyWait));
    call.make("1", "kill").heal().advance(120_000);
    assert_eq!([2, 3].map(|it| held(&mut call, it, |_| Some(())).len() >= 1_000), [true; 2]);
    call.restart("1", "intact").advance(30_000);
    for author in [0, 1] {
        let own = call.device(author);
        let lacked = |it: &Held| (it.note.author == own && it.count() != (3, 3)).then_some(());
        assert_eq!(held(&mut call, author, lacked).len(), 0);
    }
    assert_eq!(text(&mut call, 0), None);
}
