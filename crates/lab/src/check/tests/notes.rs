//! Each rule for alerts and texts, on the records of a good run with one thing made wrong.

use std::sync::LazyLock;

use crate::check::check;
use crate::record::entry::{Note, RecordEntry, entries};
use crate::record::memo::Memo;
use crate::record::{LifeRecord, PeerIndex};
use crate::report::{Promise, RunReport};
use crate::scenario::Scenario;
use crate::sim::{Options, Outcome, Sim};

static RUN: LazyLock<Outcome> = LazyLock::new(|| {
    let text = "
        duration_s = 26
        peers = 4
        network.delay_ms = 10
        call = [{ name = 'ops', members = '0-2' }]
        step = [
            { at_s = 0.1, do = 'text', who = 0, count = 2 },
            { at_s = 0.2, do = 'alert', who = 1 },
            { at_s = 0.5, do = 'restart', who = 2 },
            { at_s = 1.0, do = 'join', who = 3 },
            { at_s = 1.5, do = 'acknowledge', who = 0 },
            { at_s = 14.0, do = 'cancel', who = 1 },
        ]";
    run(text)
});

/// The sender of an alert is lost before 5 joins, and cancels it while 5 is away. 4 has a text to come.
static LOST: LazyLock<Outcome> = LazyLock::new(|| {
    run("
        duration_s = 50
        peers = 7
        network.delay_ms = 10
        call = [{ name = 'ops', members = '0-4,6' }]
        step = [
            { at_s = 0.1, do = 'alert', who = 1 },
            { at_s = 1.0, do = 'kill', who = '1,4' },
            { at_s = 1.0, do = 'text', who = 6 },
            { at_s = 5.0, do = 'roll_call', who = 0 },
            { at_s = 6.0, do = 'join', who = 5 },
            { at_s = 7.0, do = 'expel', who = 6 },
            { at_s = 10.0, do = 'restart', who = 4 },
            { at_s = 22.0, do = 'kill', who = 5 },
            { at_s = 26.0, do = 'restart', who = 1 },
            { at_s = 28.0, do = 'cancel', who = 1 },
            { at_s = 30.0, do = 'kill', who = 1 },
            { at_s = 34.0, do = 'restart', who = 5 },
        ]")
});

fn run(text: &str) -> Outcome {
    Sim::new(Scenario::parse(text, None).unwrap(), Options::default()).run()
}

/// The verdict, once each memo of `peer` has become what `forge` gives.
fn forged(peer: PeerIndex, forge: impl FnMut(Memo) -> Vec<Memo>) -> RunReport {
    forged_in(&RUN, peer, forge)
}

fn forged_in(
    run: &Outcome,
    peer: PeerIndex,
    mut forge: impl FnMut(Memo) -> Vec<Memo>,
) -> RunReport {
    rewritten(run, peer, |entry| match entry {
        RecordEntry::Memo(call, id, memo) => {
            Vec::from_iter(forge(memo).into_iter().map(|it| RecordEntry::Memo(call, id, it)))
        }
        other => vec![other],
    })
}

fn rewritten(
    run: &Outcome,
    peer: PeerIndex,
    mut forge: impl FnMut(RecordEntry) -> Vec<RecordEntry>,
) -> RunReport {
    let mut rewrite = |record: &LifeRecord| {
        let (mut bytes, mut is_its) = (Vec::new(), false);
        let mut put = |entry: RecordEntry| bytes.extend(postcard::to_stdvec(&entry).unwrap());
        for entry in entries(&record.bytes) {
            is_its |= matches!(entry, RecordEntry::Born { peer: born, .. } if born == peer);
            match is_its {
                true => forge(entry).into_iter().for_each(&mut put),
                false => put(entry),
            }
        }
        LifeRecord::from(bytes)
    };
    check(&run.log, &Vec::from_iter(run.records.iter().map(&mut rewrite)))
}

fn without(peer: PeerIndex, is_lost: impl Fn(&Memo) -> bool) -> RunReport {
    forged(peer, |memo| Vec::from_iter(Some(memo).filter(|it| !is_lost(it))))
}

fn counted_up_to(most: usize) -> impl Fn(Memo) -> Vec<Memo> {
    move |memo| match memo {
        Memo::Counted(got, of) => vec![Memo::Counted(got.min(most), of)],
        other => vec![other],
    }
}

#[track_caller]
fn shows(report: RunReport, promise: Promise, words: &str) {
    let is_shown =
        report.violations.iter().any(|it| it.promise == promise && it.detail.contains(words));
    assert!(is_shown, "{report}");
}

#[test]
fn a_good_run_passes_and_is_timed() {
    let report = forged(0, |memo| vec![memo]);
    assert_eq!((report.exit_status(), report.checked.notes), (0, 3), "{report}");
    let counts = [report.alert_ms, report.late_alert_ms, report.text_ms].map(|it| it.count);
    assert_eq!(counts, [2, 1, 4]);
    assert!(report.alert_ms.max.is_some_and(|ms| (10.0..15.0).contains(&ms)), "{report}");
}

#[test]
fn what_never_comes_is_lost() {
    let is_come = |text| move |it: &Memo| matches!(it, Memo::Came(it) if it.is_text == text);
    shows(without(1, is_come(true)), Promise::Progress, "peer 1 did not get peer 0's text");
    shows(without(3, is_come(false)), Promise::Progress, "peer 3 did not get peer 1's alert");
    shows(without(3, |it| *it == Memo::Over), Promise::Progress, "peer 3 was not told of the end");
    let answer = without(1, |it| matches!(it, Memo::Answered(_)));
    shows(answer, Promise::Progress, "peer 0 was not shown to have acknowledged");
    let count = forged(0, counted_up_to(1));
    shows(count, Promise::Progress, "only 1 were counted");
}

#[test]
fn what_comes_twice_or_changed_is_wrong() {
    shows(forged(1, |memo| vec![memo; 2]), Promise::Integrity, "once more");
    let changed = forged(2, |mut memo| {
        if let Memo::Came(wording) = &mut memo {
            wording.fingerprint ^= 1;
        }
        vec![memo]
    });
    shows(changed, Promise::Integrity, "which nobody wrote so");
}

#[test]
fn saved_means_synced_and_a_restart_keeps_it() {
    shows(without(1, |it| *it == Memo::Synced), Promise::Disk, "reported as saved");
    shows(without(1, |it| *it == Memo::Synced), Promise::Integrity, "as 2 of 2, when 1 of 2");
    let restart = without(2, |it| matches!(it, Memo::Restored { .. }));
    shows(restart, Promise::Disk, "peer 2 restarted without");
}

#[test]
fn only_a_person_acknowledges_or_cancels() {
    shows(
        without(0, |it| *it == Memo::Acknowledged),
        Promise::Integrity,
        "by somebody who had not",
    );
    shows(without(1, |it| *it == Memo::Cancelled), Promise::Integrity, "showed as cancelled");
}

#[test]
fn a_note_goes_only_to_its_view() {
    let reseal = |change: fn(&mut u32, &mut Vec<_>)| {
        forged(0, |mut memo| {
            if let Memo::Sealed(view, openers) = &mut memo {
                change(&mut view.number, openers);
            }
            vec![memo]
        })
    };
    let outsider = reseal(|_, openers| openers.push(RUN.log.devices[3]));
    shows(outsider, Promise::Secrecy, "to a device with no seat");
    shows(reseal(|number, _| *number -= 1), Promise::Secrecy, "which was not its newest");
    shows(reseal(|_, openers| openers.clear()), Promise::Secrecy, "which nobody had sent to it");
}

/// A call that has ended for the person is held for its vote, and is theirs again if they ask in time.
#[test]
fn a_view_is_nobodys_newest_from_the_end_of_its_call_until_that_is_shown_again() {
    let alarms = |is_shown_again: bool, age: u32| {
        let report = rewritten(&RUN, 0, |entry| match entry {
            RecordEntry::Memo(call, id, Memo::Sealed(view, openers)) => {
                let notes = [Note::Ended].into_iter();
                let notes = notes.chain(is_shown_again.then_some(Note::Saved(view)));
                let mut under = view;
                under.number -= age;
                let sealed = RecordEntry::Memo(call, id, Memo::Sealed(under, openers));
                Vec::from_iter(notes.map(|it| RecordEntry::Note(0, it)).chain([sealed]))
            }
            other => vec![other],
        });
        report.violations.iter().any(|it| it.detail.contains("which was not its newest"))
    };
    assert_eq!([alarms(false, 0), alarms(true, 0), alarms(true, 1)], [true, false, true]);
}

#[test]
fn what_a_lost_or_expelled_sender_wrote_is_owed_by_those_who_hold_it() {
    let without = |peer, is_lost: fn(&Memo) -> bool| {
        forged_in(&LOST, peer, |memo| Vec::from_iter(Some(memo).filter(|it| !is_lost(it))))
    };
    let good = without(0, |_| false);
    assert_eq!(good.exit_status(), 0, "{good}");
    let is_come = |it: &Memo| matches!(it, Memo::Came(_));
    shows(without(5, is_come), Promise::Progress, "peer 5 was not passed peer 1's alert");
    shows(
        without(5, |it| *it == Memo::Over),
        Promise::Progress,
        "peer 5 was not passed the end of",
    );
    shows(without(4, is_come), Promise::Progress, "peer 4 did not get peer 6's text");
}

#[test]
fn an_expelled_senders_text_is_owed_by_holders_who_lose_their_seats_later() {
    let run = run("
        duration_s = 28
        peers = 5
        call = [{ name = 'ops', members = '0-4' }]
        step = [
            { at_s = 1.0, do = 'kill', who = 3 },
            { at_s = 1.0, do = 'text', who = 4 },
            { at_s = 5.0, do = 'expel', who = 4 },
            { at_s = 9.0, do = 'restart', who = 3 },
            { at_s = 23.0, do = 'restart', who = '0-2' },
        ]");
    let good = forged_in(&run, 3, |memo| vec![memo]);
    assert_eq!(good.exit_status(), 0, "{good}");
    shows(
        forged_in(&run, 3, |_| Vec::new()),
        Promise::Progress,
        "peer 3 did not get peer 4's text",
    );
}

#[test]
fn a_roll_call_lists_the_dropped_and_loses_no_name() {
    let struck = |lost: usize, after: usize| {
        let mut lists = 0..;
        forged_in(&LOST, 0, |mut memo| {
            if let Memo::Listed(names) = &mut memo
                && lists.next() >= Some(after)
            {
                names.retain(|it| *it != LOST.log.devices[lost]);
            }
            vec![memo]
        })
    };
    shows(struck(1, 0), Promise::Integrity, "listed the roll of");
    shows(struck(5, 3), Promise::Integrity, "listed the roll of");
    shows(struck(5, 0), Promise::Progress, "peer 5 was not on the roll of");
}

#[test]
fn no_restart_excuses_the_name_of_a_reader_or_of_somebody_who_is_listed() {
    for (disk, lost) in [("intact", 4), ("empty", 4), ("empty", 3)] {
        let run = run(&format!(
            "
            duration_s = 18
            peers = 6
            call = [{{ name = 'ops', members = '0-4' }}]
            step = [
                {{ at_s = 0.1, do = 'kill', who = 4 }},
                {{ at_s = 4.0, do = 'roll_call', who = 0 }},
                {{ at_s = 6.0, do = 'restart', who = 0, disk = '{disk}' }},
                {{ at_s = 15.0, do = 'join', who = 5 }},
            ]"
        ));
        let newcomer = run.log.devices[5];
        let report = forged_in(&run, 0, |mut memo| {
            if let Memo::Listed(names) = &mut memo
                && names.contains(&newcomer)
            {
                names.retain(|it| *it != run.log.devices[lost]);
            }
            vec![memo]
        });
        shows(report, Promise::Integrity, "listed the roll of");
    }
}

/// Peer 3 is away for a cancel, and for the change of shift after it.
static SHIFTS: LazyLock<Outcome> = LazyLock::new(|| {
    run("
        duration_s = 40
        peers = 6
        call = [{ name = 'ops', members = '0-3' }]
        step = [
            { at_s = 0.1, do = 'alert', who = '0-1' },
            { at_s = 3.0, do = 'kill', who = 3 },
            { at_s = 7.0, do = 'cancel', who = 0 },
            { at_s = 8.0, do = 'join', who = '4-5' },
            { at_s = 21.0, do = 'leave', who = '0-2' },
            { at_s = 24.0, do = 'restart', who = 3 },
        ]")
});

#[test]
fn a_cancel_is_owed_by_a_shift_that_never_saw_the_alert() {
    let good = forged_in(&SHIFTS, 3, |memo| vec![memo]);
    assert_eq!(good.exit_status(), 0, "{good}");
    let untold =
        forged_in(&SHIFTS, 3, |it| Vec::from_iter(Some(it).filter(|it| *it != Memo::Over)));
    shows(untold, Promise::Progress, "peer 3 was not handed the end of peer 0's alert");
}

#[test]
fn no_alert_ends_with_a_call_or_a_restart() {
    let ended = |peer| {
        forged_in(&SHIFTS, peer, |mut memo| {
            match &mut memo {
                Memo::Outlasted(standing) => standing.clear(),
                Memo::Restored { stands, .. } => *stands = false,
                _ => {}
            }
            vec![memo]
        })
    };
    shows(ended(2), Promise::Integrity, "lost it with the end of its call");
    shows(ended(3), Promise::Integrity, "restarted with an end to peer 1's alert");
}

/// Peer 3 writes in a dead spot, a second after 4 has hung up and 5 has come back from a hang-up.
static STALE: LazyLock<Outcome> = LazyLock::new(|| {
    run("
        duration_s = 36
        peers = 7
        network.delay_ms = 10
        call = [{ name = 'ops', members = '0-3,5-6' }]
        step = [
            { at_s = 0.1, do = 'split', sides = ['3', '0-2,4-6'] },
            { at_s = 4.0, do = 'join', who = 4 },
            { at_s = 4.0, do = 'leave', who = 5 },
            { at_s = 8.0, do = 'leave', who = 4 },
            { at_s = 8.0, do = 'join', who = 5 },
            { at_s = 9.0, do = 'text', who = 3 },
            { at_s = 11.0, do = 'join', who = 4 },
            { at_s = 13.0, do = 'heal' },
        ]")
});

#[test]
fn a_text_from_an_old_view_is_judged_by_the_one_view_in_force() {
    let good = forged_in(&STALE, 3, |memo| vec![memo]);
    assert_eq!(good.exit_status(), 0, "{good}");
    let to_the_leaver = forged_in(&STALE, 3, |mut memo| {
        if let Memo::Sealed(_, openers) = &mut memo {
            openers.push(STALE.log.devices[4]);
        }
        vec![memo]
    });
    shows(to_the_leaver, Promise::Secrecy, "peer 4 could open it, who had no seat when");
    let lost = forged_in(&STALE, 5, |_| Vec::new());
    shows(lost, Promise::Progress, "peer 5 did not get peer 3's text");
    let uncounted = forged_in(&STALE, 3, |memo| match memo {
        Memo::Counted(got, of) => vec![Memo::Counted(got.min(of - 1), of - 1)],
        other => vec![other],
    });
    shows(uncounted, Promise::Integrity, "as 4 of 4");
    let short = forged_in(&STALE, 3, counted_up_to(3));
    shows(short, Promise::Progress, "only 3 were counted");
}

#[test]
fn a_slow_disk_excuses_no_early_text_until_it_has_hung() {
    let slow = run("
        duration_s = 14
        peers = 3
        call = [{ name = 'ops', members = '0-2' }]
        step = [
            { at_s = 0.1, do = 'alert', who = 0 },
            { at_s = 4.0, do = 'disk', who = 2, sync_ms = 5000 },
            { at_s = 4.1, do = 'text', who = 0 },
        ]");
    let good = forged_in(&slow, 2, |memo| vec![memo]);
    assert_eq!(good.exit_status(), 0, "{good}");
    let early = forged_in(&slow, 2, |it| Vec::from_iter(Some(it).filter(|it| *it != Memo::Synced)));
    shows(early, Promise::Disk, "showed peer 0's text");
}

#[test]
fn only_its_authors_act_gives_a_text_to_a_newcomer_of_a_call_that_is_shown_again() {
    let played = run(include_str!("../../../tests/found/lab_resends_on_its_way_back.toml"));
    assert_eq!(forged_in(&played, 0, |memo| vec![memo]).exit_status(), 0);
    let is_kept = |it: &Memo| !matches!(it, Memo::Resent(_));
    let unasked = forged_in(&played, 0, |memo| Vec::from_iter(Some(memo).filter(is_kept)));
    assert!(unasked.broke(Promise::Secrecy) && unasked.broke(Promise::Integrity), "{unasked}");
}

#[test]
fn a_reader_who_had_hung_up_may_not_read_a_text_that_names_it() {
    let played = run("
        duration_s = 30
        peers = 5
        call = [{ name = 'ops', members = '0-4' }]
        step = [
            { at_s = 0.1, do = 'split', sides = ['3', '0-2,4'] },
            { at_s = 4.0, do = 'leave', who = 4 },
            { at_s = 9.0, do = 'text', who = 3 },
            { at_s = 11.0, do = 'join', who = 4 },
            { at_s = 13.0, do = 'heal' },
            { at_s = 18.0, do = 'resend', who = 3 },
        ]");
    assert_eq!(forged_in(&played, 3, |memo| vec![memo]).exit_status(), 0);
    let is_kept = |it: &Memo| !matches!(it, Memo::Resent(_));
    let unasked = forged_in(&played, 3, |memo| Vec::from_iter(Some(memo).filter(is_kept)));
    shows(unasked.clone(), Promise::Secrecy, "though it had hung up");
    shows(unasked, Promise::Secrecy, "peer 4 could open it, who had hung up");
}

#[test]
fn nor_may_one_whose_hang_up_is_unrecorded_or_fresh_or_lost_with_its_disk() {
    let old = "{ at_s = 10.0, do = 'restart', who = 4, disk = 'empty' },";
    for (sides, leaves_at, then) in
        [("'3-5', '0-2'", 4.0, ""), ("'3', '0-2,4-5'", 8.0, ""), ("'3', '0-2,4-5'", 4.0, old)]
    {
        let played = run(&format!(
            "
            duration_s = 40
            peers = 6
            call = [{{ name = 'ops', members = '0-5' }}]
            step = [
                {{ at_s = 0.0, do = 'snapshot', who = 4 }},
                {{ at_s = 0.1, do = 'split', sides = [{sides}] }},
                {{ at_s = {leaves_at}, do = 'leave', who = 4 }},
                {{ at_s = 9.0, do = 'text', who = 3 }},
                {then}
                {{ at_s = 11.0, do = 'heal' }},
                {{ at_s = 16.0, do = 'join', who = 4 }},
                {{ at_s = 22.0, do = 'resend', who = 3 }},
            ]"
        ));
        assert_eq!(forged_in(&played, 3, |memo| vec![memo]).exit_status(), 0);
        let is_kept = |it: &Memo| !matches!(it, Memo::Resent(_));
        let unasked = forged_in(&played, 3, |memo| Vec::from_iter(Some(memo).filter(is_kept)));
        shows(unasked, Promise::Secrecy, "though it had hung up");
    }
}

/// Peer 4 hangs up just after a text from a dead spot, and is back before its author is.
fn outstayed(later: &str) -> Outcome {
    run(&format!(
        "
        duration_s = 45
        peers = 5
        call = [{{ name = 'ops', members = '0-4' }}]
        step = [
            {{ at_s = 0.1, do = 'split', sides = ['3', '0-2,4'] }},
            {{ at_s = 4.0, do = 'text', who = 3 }},
            {{ at_s = 5.0, do = 'leave', who = 4 }},
            {{ at_s = 7.0, do = 'join', who = 4 }},
            {{ at_s = 9.0, do = 'heal' }},
            {later}
        ]"
    ))
}

#[test]
fn a_reader_whose_stay_has_ended_gets_a_text_or_is_named_in_its_count() {
    let played = outstayed("");
    assert_eq!(forged_in(&played, 3, |memo| vec![memo]).exit_status(), 0);
    let is_kept = |it: &Memo| !matches!(it, Memo::Offered(_));
    let untold = forged_in(&played, 3, |memo| Vec::from_iter(Some(memo).filter(is_kept)));
    shows(untold.clone(), Promise::Progress, "peer 4 did not get peer 3's text");
    shows(untold, Promise::Integrity, "as 3 of 3");
}

#[test]
fn such_a_reader_is_owed_the_text_once_it_is_sent_again() {
    let played = outstayed("{ at_s = 13.0, do = 'resend', who = 3 }");
    assert_eq!(forged_in(&played, 3, |memo| vec![memo]).exit_status(), 0);
    shows(forged_in(&played, 4, |_| Vec::new()), Promise::Progress, "peer 4 did not get");
}

#[test]
fn a_count_may_not_give_up_a_reader_who_has_stayed() {
    let played = outstayed("");
    let given_up = forged_in(&played, 3, |memo| match memo {
        Memo::Offered(names) => vec![Memo::Offered([names, vec![played.log.devices[2]]].concat())],
        Memo::Counted(got, of) => vec![Memo::Counted(got.min(of - 1), of - 1)],
        other => vec![other],
    });
    shows(given_up, Promise::Integrity, "as 2 of 2");
}

#[test]
fn a_reader_who_has_not_hung_up_must_be_shown_texts_in_order() {
    let mut first = None;
    let swapped = rewritten(&RUN, 1, |entry| match entry {
        RecordEntry::Memo(call, id, Memo::Came(wording)) if wording.is_text => {
            let came = |(id, wording)| RecordEntry::Memo(call, id, Memo::Came(wording));
            first
                .replace((id, wording))
                .map_or(Vec::new(), |it| vec![came((id, wording)), came(it)])
        }
        other => vec![other],
    });
    shows(swapped, Promise::Integrity, "after a later one");
}
