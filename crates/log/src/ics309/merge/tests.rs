use muster_session::report::AlertChange;
use serde_json::json;

use super::*;

fn row(at: f64, fields: serde_json::Value) -> Row {
    let time = Timestamp::from_millisecond(1_800_000_000_000 + (at * 1e3) as i64).unwrap();
    let mut row = json!({"time": time, "call": "ab".repeat(16), "call_name": "MED-1"});
    row.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    serde_json::from_value(row).unwrap()
}

fn view(at: f64, number: u32) -> Row {
    row(at, json!({"event": "joined", "view": number, "device": "01"}))
}

fn talk(at: f64, device: &str, seconds: f64) -> Row {
    row(at, json!({"event": "spoke", "device": device, "seconds": seconds}))
}

fn numbered(at: f64, first: u32) -> Row {
    Row { frames: Some(Frames { voice: Some(1), first, last: first + 49 }), ..talk(at, "01", 1.0) }
}

fn text(at: f64, words: &str) -> Row {
    row(at, json!({"event": "text", "device": "01", "text": words}))
}

/// Each entry's start, length and number of logs; and the remarks.
fn merged<const N: usize>(logs: [Vec<Row>; N]) -> (Vec<(i64, i64, usize)>, Vec<String>) {
    let logs = logs.into_iter().zip(1..);
    let logs = logs.map(|(rows, at)| Log { name: format!("log{at}"), rows, ..Log::default() });
    let (entries, remarks) = merge(logs.collect(), None);
    let seconds = |span: SignedDuration| span.as_secs_f64().round() as i64;
    let brief = |it: &Entry| {
        (seconds(it.time.duration_since(view(0.0, 2).time)), seconds(it.length), it.logs.len())
    };
    (entries.iter().map(brief).collect(), remarks)
}

#[test]
fn what_two_devices_heard_stands_once_though_one_clock_is_an_hour_fast() {
    let post = vec![view(0.0, 2), talk(10.0, "01", 4.0), talk(12.0, "02", 2.0)];
    let tablet = vec![view(3_600.1, 2), talk(3_610.1, "01", 4.1), talk(3_630.0, "01", 1.0)];
    let (entries, remarks) = merged([post, tablet]);
    assert_eq!(entries, [(10, 4, 2), (12, 2, 1), (30, 1, 1)]);
    assert_eq!(remarks, ["The clock of log2 was 3600 s ahead, which has been corrected."]);
}

#[test]
fn pieces_and_parts_become_one_transmission_and_two_close_ones_stay_two() {
    let gappy = vec![view(0.0, 2), talk(10.0, "01", 3.0), talk(16.0, "01", 4.0)];
    let whole = vec![view(0.0, 2), talk(10.0, "01", 10.0), talk(21.1, "01", 1.0)];
    let long = vec![view(0.0, 2), talk(100.0, "01", 60.0), talk(160.02, "01", 15.0)];
    assert_eq!(merged([gappy, whole, long]).0, [(10, 10, 2), (21, 1, 1), (100, 75, 1)]);
}

#[test]
fn a_clock_that_drifts_all_day_or_is_set_is_followed() {
    let day = |clock: fn(f64) -> f64| {
        let hours = (1..=12).map(|hour| numbered(clock(f64::from(hour) * 3_600.0), 1_000 * hour));
        let evening = [view(clock(50_000.0), 3), talk(clock(50_010.0), "01", 1.0)];
        [view(clock(0.0), 2)].into_iter().chain(hours).chain(evening).collect()
    };
    let (entries, _) = merged([day(|it| it), day(|it| it * 1.000_3 % 45_000.0)]);
    assert_eq!(Vec::from_iter(entries.iter().map(|it| it.2)), [2; 13]);
}

#[test]
fn a_log_is_timed_through_a_later_one_and_a_stranger_keeps_its_clock() {
    let post = vec![view(0.0, 2)];
    let night = vec![view(900.0, 3), talk(910.0, "01", 1.0)];
    let both = vec![view(-2.0, 2), view(98.0, 3)];
    let stranger = vec![view(0.0, 9), talk(500.0, "02", 1.0)];
    let (entries, remarks) = merged([post, night, both, stranger]);
    assert_eq!(entries, [(110, 1, 1), (500, 1, 1)]);
    assert!(remarks[1].starts_with("log4 shares no join or leave"), "{remarks:?}");
}

#[test]
fn what_is_recovered_of_an_alert_stands_after_its_raising() {
    let alert = |at: f64, id: &str, state: &str, sent: f64| {
        let (sent, late) = (view(sent, 2).time, at > 100.0);
        row(
            at,
            json!({"event": "alert", "device": "01", "id": id, "state": state, "sent": sent, "late": late, "recovered": late}),
        )
    };
    let story = |raised_at| {
        let rows = vec![
            alert(raised_at, "a", "raised", 5.0),
            alert(900.1, "a", "acknowledged", 5.0),
            alert(900.2, "a", "cancelled", 5.0),
        ];
        let entries = merge(vec![Log { rows, ..Log::default() }], None).0;
        assert!(doubts(&entries).unwrap().contains("may have come later"));
        Vec::from_iter(entries.iter().flat_map(|it| it.row.state))
    };
    let states = [AlertChange::Raised, AlertChange::Acknowledged, AlertChange::Cancelled];
    assert_eq!([story(5.7), story(60.0)], [states; 2]);
}

#[test]
fn the_same_text_sent_twice_stands_twice() {
    let log = |lag: f64| vec![view(0.0, 2), text(5.0 + lag, "ok"), text(9.0 + lag, "ok")];
    assert_eq!(merged([log(0.0), log(0.4)]).0, [(5, 0, 2), (9, 0, 2)]);
    let named = |lag| {
        let mut rows = log(lag);
        rows.iter_mut().zip(0..).for_each(|(row, id)| row.note.id = Some(format!("{id}")));
        rows
    };
    assert_eq!(merged([named(0.0), named(40.0)]).0, [(5, 0, 2), (9, 0, 2)]);
}

#[test]
fn old_logs_keep_both_of_two_texts_that_may_be_one_and_the_form_says_so() {
    let log = |at| Log { rows: vec![view(0.0, 2), text(at, "ok")], ..Log::default() };
    let (entries, _) = merge(vec![log(5.0), log(25.0)], None);
    assert!(entries.len() == 2 && doubts(&entries).is_some());
    assert!(doubts(&merge(vec![log(5.0), log(5.1)], None).0).is_none());
}

#[test]
fn short_transmissions_of_an_old_log_are_not_taken_for_a_drift() {
    let log = |count| {
        let talk = (0..count).map(|at| talk(10.0 + 2.3 * f64::from(at), "01", 1.0));
        [view(0.0, 2)].into_iter().chain(talk).collect()
    };
    assert_eq!(merged([log(1), log(6)]).0.len(), 6);
}

#[test]
fn a_log_that_begins_in_the_middle_of_a_view_moves_no_clock() {
    let post = vec![row(20.0, json!({"event": "present", "view": 2})), numbered(21.0, 0)];
    assert_eq!(merged([post, vec![view(0.0, 2), numbered(21.0, 0)]]), (vec![(21, 1, 2)], vec![]));
}

#[test]
fn each_setting_of_a_clock_is_remarked_on_and_changes_no_order() {
    let log = |step: f64| {
        let at = |seconds: u32, wall: f64| Row {
            steady: Some((step.abs() as u32, u64::from(seconds) * 1_000_000)),
            ..numbered(f64::from(seconds) + wall, 50 * seconds)
        };
        vec![at(10, 0.0), at(25, step)]
    };
    let (entries, remarks) = merged([log(0.0), log(3_600.0)]);
    assert_eq!(entries, [(10, 1, 2), (25, 1, 2)]);
    assert_eq!(remarks, ["The clock of log2 was 3600 s ahead, which has been corrected."]);
    let (entries, remarks) = merged([log(-16.0)]);
    assert_eq!(entries, [(10, 1, 1), (9, 1, 1)]);
    assert!(remarks[0].starts_with("The clock of log1 was put back by 16 s"), "{remarks:?}");
}

#[test]
fn talk_that_waited_through_a_short_stall_moves_no_clock() {
    let log = |run, wakes: u32| {
        let heard = [10, 20, 21, 22, 30].map(|said: u32| {
            let at = if said < 20 { said } else { said.max(wakes) };
            let (steady, device) = (Some((run, u64::from(at) * 1_000_000)), Some(said.to_string()));
            Row { steady, device, ..numbered(at.into(), 50 * said) }
        });
        heard.to_vec()
    };
    assert_eq!(merged([log(1, 0), log(2, 22)]).0, [10, 20, 21, 22, 30].map(|at| (at, 1, 2)));
    assert_eq!(merged([log(2, 22), log(1, 0)]).0, [10, 20, 21, 22, 30].map(|at| (at, 1, 2)));
}

#[test]
fn a_row_links_to_the_recorder_that_has_most_of_it() {
    let log = |seconds, file: &str| Log {
        rows: vec![view(0.0, 2), Row { recording: Some(file.into()), ..talk(5.0, "01", seconds) }],
        ..Log::default()
    };
    assert_eq!(merge(vec![log(2.0, "part"), log(9.0, "whole")], None).0[0].recordings(), ["whole"]);
}

#[test]
fn a_press_is_one_row_with_the_late_word_of_it() {
    let log = |at: f64, late: bool| {
        let alert = json!({"event": "alert", "device": "01", "state": "raised", "id": "aa"});
        let press = json!({"event": "urgent", "device": "01", "late": late});
        vec![view(0.0, 2), row(at, alert), row(at + if late { 2.0 } else { 0.1 }, press)]
    };
    assert_eq!(merged([log(5.0, false), log(2_000.0, true)]).0, [(5, 0, 2); 2]);
}

#[test]
fn a_press_is_one_row_though_one_listener_came_in_long_after_its_alert() {
    let log = |at, first| {
        let press = Row { event: Happening::Urgent, seconds: None, ..numbered(at, first) };
        vec![view(0.0, 2), alert(5.0, "a", "raised"), press]
    };
    assert_eq!(merged([log(5.1, 100), log(15.0, 100)]).0, [(5, 0, 2); 2]);
    assert_eq!(merged([log(5.1, 100), log(15.0, 600)]).0, [(5, 0, 2), (5, 0, 1), (15, 0, 1)]);
}

#[test]
fn a_recovered_text_is_dated_by_its_author_s_corrected_clock_or_else_remarked_on() {
    // The author's clock is an hour slow.
    let note = |at: f64, sent: f64, own: bool| {
        let (sent, late) = (view(sent - 3_600.0, 2).time, at % 100.0 == 0.0);
        let about = json!({"event": "text", "device": "01", "id": sent, "sent": sent, "late": late, "recovered": late, "own": own});
        row(at, about)
    };
    let (entries, remarks) =
        merged([vec![view(0.0, 2), note(10.0, 10.0, false), note(900.0, 60.0, false)]]);
    assert_eq!(entries, [(10, 0, 1), (60, 0, 1)]);
    assert!(remarks[0].ends_with("corrected by 3600 s."), "{remarks:?}");
    let authors = vec![view(-3_600.0, 2), note(-2_700.0, 60.0, true)];
    assert_eq!(merged([vec![view(0.0, 2)], authors]).0, [(60, 0, 1)]);
    let (_, remarks) = merged([vec![view(0.0, 2), note(900.0, 60.0, false)]]);
    assert!(remarks[0].ends_with("could not be checked."), "{remarks:?}");
}

#[test]
fn a_stranger_s_rows_stand_by_their_times_though_the_first_clock_was_set() {
    let steady = |seconds: u64, row| Row { steady: Some((1, seconds * 1_000_000)), ..row };
    let post = vec![steady(0, view(-3_600.0, 2)), steady(20, text(20.0, "b"))];
    let (entries, _) = merged([post, vec![text(10.0, "a"), text(30.0, "c")]]);
    assert_eq!(entries, [10, 20, 30].map(|at| (at, 0, 1)));
}

#[test]
fn what_a_slow_clock_s_log_lacks_of_the_period_is_remarked_on() {
    let rows = vec![view(-7_200.0, 2), row(-7_190.0, json!({"event": "lost"}))];
    let slow = Log { begins: Some(rows[0].time), rows, ..Log::default() };
    let logs = vec![Log { rows: vec![view(0.0, 2)], ..Log::default() }, slow];
    let remarks = merge(logs, Some(view(-60.0, 2).time)).1.concat();
    assert!(remarks.contains("may be missing") && remarks.contains("lacks some rows"), "{remarks}");
}

fn alert(at: f64, id: &str, state: &str) -> Row {
    row(at, json!({"event": "alert", "device": "01", "id": id, "state": state}))
}

#[test]
fn a_cancel_stands_once_though_one_log_missed_that_the_alert_was_raised_again() {
    let first = || [view(0.0, 2), alert(10.0, "a", "raised")];
    let away = [&first()[..], &[alert(60.0, "a", "cancelled")]].concat();
    let again = [alert(20.0, "b", "raised"), alert(30.0, "b", "cancelled")];
    let post = [&first()[..], &again].concat();
    assert_eq!(merged([post.clone(), away.clone()]).0, [(10, 0, 2), (20, 0, 1), (30, 0, 2)]);
    // Here the first was cancelled too, and the post has missed that.
    let sender = [&first()[..], &[alert(15.0, "a", "cancelled")], &again].concat();
    assert_eq!(merged([post, away, sender]).0, [(10, 0, 3), (15, 0, 2), (20, 0, 2), (30, 0, 2)]);
}

#[test]
fn a_cancel_stands_once_though_it_came_to_one_log_before_its_alert_came_to_another() {
    let first = || [view(0.0, 2), alert(10.0, "a", "raised")];
    let early = [&first()[..], &[alert(20.0, "a", "cancelled")]].concat();
    let mut cancel = alert(22.0, "b", "cancelled");
    cancel.note.covers = vec!["a".into()];
    let post = [&first()[..], &[alert(21.0, "b", "raised"), cancel]].concat();
    assert_eq!(merged([post, early]).0, [(10, 0, 2), (21, 0, 1), (22, 0, 2)]);
}

#[test]
fn a_copy_that_waited_for_a_returner_does_not_date_a_recovered_text() {
    let note = |at, id, sent: f64, recovered| {
        let sent = view(sent, 2).time;
        row(
            at,
            json!({"event": "text", "device": "01", "text": id, "id": id, "sent": sent, "recovered": recovered, "late": recovered}),
        )
    };
    let start = [view(0.0, 2), note(5.0, "a", 5.0, false)];
    let post = |restart| [&start[..], &[note(restart, "b", 10.0, true)]].concat();
    let (copy, back) = (note(40.0, "b", 10.0, false), row(39.5, json!({"event": "in_touch"})));
    let time = |restart, rest: &[Row]| merged([post(restart), [&start, rest].concat()]).0[1].0;
    assert_eq!(time(20.0, std::slice::from_ref(&copy)), 10);
    assert_eq!(time(90.0, &[back, copy.clone()]), 10);
    // Nothing says that it waited, so its author's clock may have been set.
    assert_eq!(time(90.0, &[copy]), 40);
}

#[test]
fn the_date_of_a_copied_file_is_no_reading_of_the_log_s_clock() {
    let lost = row(-3_600.0, json!({"event": "lost", "steady": [0, 1]}));
    let (entries, remarks) =
        merged([vec![view(0.0, 2), lost], vec![view(0.0, 2), text(20.0, "Go")]]);
    assert_eq!(entries, [(20, 0, 1)]);
    assert!(remarks.iter().all(|it| !it.contains("was put")), "{remarks:?}");
}

#[test]
fn the_form_links_to_the_recorder_whose_file_is_there() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, [0; 4_000]).unwrap();
    let paths = [file.path().with_extension("never"), file.path().into()];
    let paths = paths.map(|it| it.display().to_string());
    let logs = paths.clone().map(|path| Log {
        rows: vec![Row { recording: Some(path), ..numbered(10.0, 100) }],
        ..Log::default()
    });
    assert_eq!(merge(logs.into(), None).0[0].recordings(), &paths[1..]);
}

#[test]
fn where_the_first_log_is_absent_one_wrong_clock_does_not_move_the_others() {
    let day = |run: u32, at: f64, behind: f64| {
        let rows = [view(at, run / 10), text(at + 5.0, &format!("day {}", run / 10))];
        rows.map(|row| Row {
            steady: Some((run, row.time.as_microsecond() as u64)),
            time: shifted(row.time, SignedDuration::from_secs_f64(-behind)),
            ..row
        })
    };
    let log = |id: u32, behind| [day(20 + id, 0.0, 0.0), day(30 + id, 90_000.0, behind)].concat();
    let first = || day(21, 0.0, 0.0).to_vec();
    let times =
        |(entries, _): (Vec<(i64, i64, usize)>, _)| Vec::from_iter(entries.iter().map(|it| it.0));
    assert_eq!(times(merged([first(), log(2, -2e8), log(3, 0.0), log(4, 0.0)])), [5, 90_005]);
    assert_eq!(times(merged([first(), log(2, 2e8), log(3, 0.0)])), [5, 90_005]);
}

#[test]
fn an_alert_from_no_call_stands_once_if_it_went_out_and_once_if_it_did_not() {
    let alert = |at, id, call: &str| {
        let sent = view(0.0, 2).time;
        let fields =
            json!({"event": "alert", "state": "raised", "device": "01", "id": id, "sent": sent});
        Row { call: call.repeat(16), ..row(at, fields) }
    };
    assert_eq!(merged([vec![alert(0.0, "1", "00")]]).0.len(), 1);
    assert_eq!(merged([vec![alert(0.0, "1", "00"), alert(3.0, "2", "ab")]]).0.len(), 1);
}
