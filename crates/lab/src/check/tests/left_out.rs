//! Telling whoever a frozen call leaves out.

use muster_node::{Action, Event, Refusal};

use super::promises::split;
use super::relatives::RELATIVE;
use super::story::{CALL, Story};
use crate::check::check;
use crate::record::entry::{Note, RecordEntry, entries};
use crate::record::{Deed, LifeRecord};
use crate::report::RunReport;
use crate::scenario::Scenario;
use crate::sim::{Options, Sim};

fn is_untold(report: &RunReport, peer: usize) -> bool {
    let words = format!("peer {peer} was left out");
    report.violations.iter().any(|it| it.detail.contains(&words))
}

/// Peer 1 restarts at 2,600 beside peer 0, and the other three are cut off from them.
fn restarted_in_a_minority(then: impl FnOnce(&mut Story)) -> bool {
    let mut story = Story::new(5, 8000);
    story.deed(2000, split(&[0, 1], &[2, 3, 4]));
    story.deed(2500, Deed::Kill(1));
    story.restart(2600, 1);
    then(&mut story);
    is_untold(&story.check(), 1)
}

fn refuse(story: &mut Story, at: u64, refusal: Refusal) {
    story.act(at, 1, Action::Event(CALL, Event::Refused(refusal)));
}

#[test]
fn whoever_is_left_out_must_be_told_within_three_seconds() {
    assert!(restarted_in_a_minority(|_| ()));
    assert!(!restarted_in_a_minority(|story| refuse(story, 5590, Refusal::CutOff)));
    assert!(restarted_in_a_minority(|story| refuse(story, 5610, Refusal::CutOff)));
    assert!(!restarted_in_a_minority(|story| {
        story.act(5000, 1, Action::Event(CALL, Event::RegroupOffered { successor: RELATIVE }));
    }));
}

#[test]
fn that_nobody_answers_is_no_telling_unless_nobody_is_there() {
    assert!(restarted_in_a_minority(|story| refuse(story, 4000, Refusal::Unreachable)));
    assert!(!restarted_in_a_minority(|story| story.deed(4000, Deed::Kill(0))));
}

#[test]
fn no_further_try_starts_the_time_again() {
    assert!(restarted_in_a_minority(|story| {
        story.regroup(4500, 1);
        refuse(story, 6000, Refusal::CutOff);
    }));
}

#[test]
fn nobody_need_be_told_while_a_recovery_gathers_its_signers() {
    assert!(!restarted_in_a_minority(|story| story.restart(5550, 0)));
    assert!(restarted_in_a_minority(|story| story.restart(5000, 0)));
}

#[test]
fn a_recovery_that_a_full_disk_holds_up_excuses_only_the_limit_of_progress() {
    let waits = |end| {
        let mut story = Story::new(3, end);
        story.deed(1500, Deed::Disk { peer: 2, sync_ms: 0.0, full: true });
        story.restart(2000, 1);
        is_untold(&story.check(), 1)
    };
    assert!(!waits(11_000) && waits(12_000));
}

#[test]
fn a_real_run_fails_once_its_telling_is_taken_out() {
    let text = "duration_s = 8\npeers = 6\ncall = [{ name = 'ops', members = '0-4' }]
        step = [
            { at_s = 0, do = 'split', sides = ['0-1,5', '2-4'] },
            { at_s = 1, do = 'restart', who = 1 },
            { at_s = 2, do = 'join', who = 5, via = 0 },
            { at_s = 7, do = 'heal' },
        ]";
    let run = Sim::new(Scenario::parse(text, None).unwrap(), Options::default()).run();
    let report = run.check();
    assert!(!is_untold(&report, 1) && !is_untold(&report, 5));
    let silenced = run.records.iter().map(|record| {
        let kept = entries(&record.bytes)
            .filter(|it| !matches!(it, RecordEntry::Note(_, Note::Refused(_))));
        let bytes = kept.flat_map(|it| postcard::to_stdvec(&it).unwrap()).collect();
        LifeRecord { bytes, clock_offset_us: record.clock_offset_us }
    });
    let report = check(&run.log, &silenced.collect::<Vec<_>>());
    assert!(is_untold(&report, 1) && is_untold(&report, 5));
}
