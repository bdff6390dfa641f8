//! An exhaustive check of recoveries. Every roll is signed and verified by the shipped code.
//!
//! A successor must never run beside an original that still decides, nor lack a chosen expulsion.
//! No design can ensure that where most disks of a list are bad and one of those is old.

mod papers;
mod rivals;
mod state;

use self::papers::{Change, Papers};
use self::state::Disk::{self, Empty, Intact, Old, Twinned};
use self::state::{Fault, Lapse, Model};

/// Modest members multiply the states, so in a call of three they are left to the long test, and
/// to changes with no newcomer.
fn faults(disks: &[Disk], change: Change, lapse: Option<Lapse>) -> Vec<Fault> {
    faults_with(disks, change, lapse, disks.len() < 3)
}

fn faults_with(disks: &[Disk], change: Change, lapse: Option<Lapse>, modest: bool) -> Vec<Fault> {
    let restarts = if disks.len() + usize::from(change == Change::Admit) < 3 { 2 } else { 1 };
    faults_of(Model { disks: disks.to_vec(), restarts, lapse, modest, unheard: 0 }, change)
}

fn faults_of(model: Model, change: Change) -> Vec<Fault> {
    let report = model.check(&mut Papers::new(model.disks.len(), change));
    println!("{:?} {change:?} {:?}: {report:?}", model.disks, model.lapse);
    assert!(report.closes && report.goes_on, "safe in vain");
    report.faults.into_iter().collect()
}

#[test]
fn a_recovery_holds_unless_most_disks_are_bad_and_one_is_old() {
    for disks in [&[Intact][..], &[Empty], &[Old, Intact], &[Empty, Empty]] {
        for change in [Change::Reseat, Change::Admit] {
            assert_eq!(faults(disks, change, None), []);
        }
    }
    assert_eq!(faults(&[Empty, Intact], Change::Release, None), []);
    for disks in [[Old, Intact, Intact], [Empty, Empty, Intact]] {
        assert_eq!(faults(&disks, Change::Expel, None), []);
    }
}

#[test]
fn a_recovery_holds_beside_twins() {
    for disks in [&[Twinned][..], &[Twinned, Twinned]] {
        for change in [Change::Reseat, Change::Admit] {
            assert_eq!(faults(disks, change, None), []);
        }
    }
    assert_eq!(faults(&[Intact, Intact, Twinned], Change::Reseat, None), []);
    assert_eq!(faults(&[Intact, Twinned, Intact], Change::Expel, None), []);
}

#[test]
fn it_is_that_case_which_goes_wrong() {
    assert_eq!(faults(&[Old, Old], Change::Reseat, None), [Fault::BothLive]);
}

#[test]
fn each_safeguard_is_needed() {
    for (disks, change, lapse, fault) in [
        (&[Intact; 3][..], Change::Reseat, Lapse::VotesOn, Fault::BothLive),
        (&[Intact; 3], Change::Expel, Lapse::HidesItsVote, Fault::BarLost),
        (&[Empty, Empty, Intact], Change::Expel, Lapse::ClaimsARecord, Fault::BarLost),
        (&[Twinned; 2], Change::Reseat, Lapse::ClaimsARecord, Fault::BothLive),
        (&[Twinned; 2], Change::Reseat, Lapse::AnswersForItsTwin, Fault::BothLive),
        (&[Empty, Intact, Intact], Change::Expel, Lapse::SignsAStaleEntry, Fault::BarLost),
    ] {
        assert!(faults(disks, change, Some(lapse)).contains(&fault), "{lapse:?}");
    }
}

#[test]
fn the_closed_calls_record_counts_as_one_of_the_successor() {
    // The one who is unheard has no vote, so the others need two to go on.
    for (disks, change) in [
        ([Empty; 3], Change::Reseat),
        ([Intact, Intact, Old], Change::Reseat),
        ([Old, Intact, Intact], Change::Reseat),
        ([Empty, Empty, Intact], Change::Expel),
    ] {
        let model =
            Model { disks: disks.into(), restarts: 1, lapse: None, modest: false, unheard: 1 };
        assert_eq!(faults_of(model, change), []);
    }
}

#[test]
#[ignore = "takes minutes"]
fn larger_calls_hold_too() {
    for change in [Change::Reseat, Change::Release, Change::Expel] {
        assert_eq!(faults(&[Twinned; 3], change, None), []);
        assert_eq!(faults(&[Intact, Empty, Twinned], change, None), []);
    }
    assert_eq!(faults(&[Intact, Twinned, Twinned], Change::Admit, None), []);
    for disks in [[Intact; 3], [Old, Intact, Intact], [Intact, Intact, Old], [Empty; 3]] {
        for change in [Change::Reseat, Change::Admit, Change::Release, Change::Expel] {
            assert_eq!(faults_with(&disks, change, None, change != Change::Admit), []);
        }
    }
}
