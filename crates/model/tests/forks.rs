//! The quick slice of the model check. `examples/table.rs` runs larger bounds.

use muster_membership::{Standing, Voice, is_quorum};
use muster_model::Disk::{self, Empty, Intact, Old};
use muster_model::{Model, Rule, View};

/// Whether the model forks. If not, it must at least have certified something.
fn forks(model: &Model) -> bool {
    let report = model.check();
    println!("{model:?}: {report:?}");
    assert!(report.fork.is_some() || report.decides);
    report.fork.is_some()
}

fn forks_under(rule: Rule, disks: &[Disk], ballots: &[usize]) -> bool {
    forks(&Model::new(rule, disks, ballots))
}

#[test]
fn no_mix_of_disks_forks() {
    for (members, ballots) in [(2, &[4][..]), (2, &[2, 2]), (3, &[3]), (4, &[2])] {
        for disks in Disk::mixes(members) {
            let model = Model::new(Rule::Shipped, &disks, ballots);
            assert!(!forks(&model));
        }
    }
}

#[test]
fn three_members_hold_across_two_views() {
    for disks in [[Old, Intact, Intact], [Empty; 3]] {
        assert!(!forks_under(Rule::Shipped, &disks, &[2, 2]));
    }
}

#[test]
fn the_first_kind_of_quorum_holds_when_every_disk_is_old() {
    for (members, ballots) in [(2, &[3][..]), (2, &[2, 2]), (3, &[2]), (4, &[2])] {
        assert!(!forks_under(Rule::FirstKindOnly, &vec![Old; members], ballots));
    }
}

#[test]
fn it_is_each_views_own_disks_that_count() {
    let forks_when = |disks: &[Disk], first, second| {
        let views = vec![View { members: first, ballots: 2 }, View { members: second, ballots: 2 }];
        forks(&Model { views, ..Model::new(Rule::Shipped, disks, &[]) })
    };
    assert!(!forks_when(&[Intact, Old, Intact], 0..2, 0..3), "a join");
    assert!(!forks_when(&[Intact, Old, Intact], 0..3, 0..2), "a leave");
    assert!(!forks_when(&[Intact, Empty, Old], 0..2, 0..2), "the old disk stays out");
    assert!(!forks_when(&[Intact, Empty, Old], 0..2, 1..3), "it takes the good one's place");
}

#[test]
fn a_plain_majority_forks_on_one_bad_disk() {
    assert!(!forks_under(Rule::PlainMajority, &[Intact; 3], &[3]));
    for bad in [Empty, Old] {
        assert!(forks_under(Rule::PlainMajority, &[bad, Intact, Intact], &[2]));
    }
}

#[test]
fn each_other_safeguard_is_needed() {
    for (rule, disks, ballots) in [
        (Rule::NoNaming, &[Empty, Empty][..], &[3][..]),
        (Rule::SeatByDevice, &[Empty, Intact, Intact], &[1, 2]),
    ] {
        assert!(forks_under(rule, disks, ballots));
    }
}

/// Without shortcuts, devices also restart on intact disks and go back to any record at all.
#[test]
fn the_shortcuts_change_no_verdict() {
    for (members, ballots) in [(2, &[3][..]), (2, &[1, 2]), (3, &[2])] {
        for disks in Disk::mixes(members) {
            let quick = Model::new(Rule::Shipped, &disks, ballots);
            assert_eq!(forks(&Model { shortcuts: false, ..quick.clone() }), forks(&quick));
        }
    }
}

/// The model leans on this: it never drops a voice, doubts one or lowers a standing by choice.
#[test]
fn a_quorum_stays_one_when_a_voice_is_added_or_trusted_more() {
    use Standing::{Blank, Restarted, Sure};
    // Level 0 is silence, 1 to 3 are the standings in doubt, and 4 to 6 are those out of doubt.
    let voice = |level: usize| {
        let level = level.checked_sub(1)?;
        Some(Voice { standing: [Blank, Restarted, Sure][level % 3], doubted: level < 3 })
    };
    let raises = [(0, 1), (1, 2), (2, 3), (4, 5), (5, 6), (1, 4), (2, 5), (3, 6)];
    for members in 1..=6 {
        for code in 0..7_usize.pow(members - 1) {
            let quorum = |first| {
                let others = (0..members - 1).map(|seat| code / 7_usize.pow(seat) % 7);
                is_quorum(members as usize, others.chain([first]).filter_map(voice))
            };
            assert!(raises.iter().all(|&(from, to)| !quorum(from) || quorum(to)));
        }
    }
}
