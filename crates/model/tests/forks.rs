//! The quick slice of the model check. `examples/table.rs` runs larger bounds.

use muster_model::{Flaw, Model, Pipeline, Rule, Wish};

/// Whether the model forks. If not, it must at least have certified something.
fn forks(model: &Model) -> bool {
    let report = model.check();
    println!("{model:?}: {report:?}");
    assert!(report.fork.is_some() || report.decides);
    report.fork.is_some()
}

#[test]
fn two_members_never_fork() {
    assert!(!Model::all(2, 2, 2).iter().any(forks));
}

#[test]
fn twins_never_fork() {
    for model in [Model::new(2, &[0, 1], 2), Model::new(3, &[0, 1], 2)] {
        assert!(!forks(&Model { twins: true, ..model }));
    }
}

#[test]
fn three_members_hold_through_a_handover_or_a_restart() {
    assert!(!forks(&Model { nominee: Some(1), ..Model::new(3, &[0, 2], 0) }));
    assert!(!forks(&Model::new(3, &[0, 1], 1)));
}

/// The first forks if the promise of the one who is expelled counts.
#[test]
fn a_member_who_is_expelled_cannot_fork_with_its_seat_key() {
    for rounds in [[(0, Wish::Rekey), (1, Wish::Expel(0))], [(0, Wish::Expel(2)), (2, Wish::Rekey)]]
    {
        assert!(!forks(&Model { rounds: rounds.into(), ..Model::new(3, &[], 0) }));
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (rule, model) in [
        (Rule::SeatKeyOnDisk, Model::new(3, &[0, 1], 1)),
        (Rule::SeatKeyOnDisk, Model { twins: true, ..Model::new(3, &[0, 1], 1) }),
        (Rule::ZeroTwice, Model { nominee: Some(1), ..Model::new(3, &[0, 2], 0) }),
        (Rule::SeatKeyCopied, Model::new(3, &[0, 2], 0)),
    ] {
        assert!(forks(&Model { rule, ..model }), "{rule:?}");
    }
}

#[test]
fn votes_ahead_hold_through_a_takeover_and_a_restart() {
    for (views, rival_at) in [(2, 0), (2, 1), (3, 2), (4, 4)] {
        let found = Pipeline { views, rival_at, forgets: false }.check();
        println!("{views} views, rival at {rival_at}: {found:?}");
        assert!(found.flaws.is_empty());
        assert_eq!(found.deepest, views.min(3) as usize);
    }
}

#[test]
fn a_vote_ahead_must_be_taken_along() {
    assert!(Pipeline { views: 2, rival_at: 1, forgets: true }.check().flaws.contains(&Flaw::Fork));
}
