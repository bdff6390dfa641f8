//! The protocol in a few lines. Each line gives the one-way trips so far, and who did what.

use std::collections::BTreeMap;

use muster_lab::sim::Incident;
use muster_node::Trace;

/// The one-way delay of [`Incident::with_members`].
const TRIP_MS: u64 = 10;

/// What a call of five does after these steps, with views counted from the present one, N.
/// The few older views that a joiner is given, to serve laggards with, are left out.
fn transcript(steps: &[&str]) -> String {
    let mut call = Incident::with_members(5);
    let present = call.view_number(1);
    call.take_traces();
    steps.iter().for_each(|step| _ = call.step(step));
    let mut lines = String::from("\n");
    for trip in 0..100 {
        let mut deeds: Vec<String> = Vec::new();
        let mut doers: BTreeMap<String, Vec<usize>> = BTreeMap::new();
        for (peer, trace) in call.advance(TRIP_MS).take_traces() {
            let deed = match trace {
                Trace::Proposed(view) => format!("propose N+{}", view.number.0 - present),
                Trace::VoteSaved(view, ballot) => {
                    format!("vote for N+{} in round {}", view.number.0 - present, ballot.round)
                }
                Trace::Chosen(view) => format!("certify N+{}", view.number.0 - present),
                Trace::Installed(view, _) if view.number.0 < present => continue,
                Trace::Installed(view, _) => format!("install N+{}", view.number.0 - present),
                // That goes on in the background, whenever the uplink is idle.
                Trace::Rare("chain handed on") => continue,
                Trace::Rare(path) => path.to_owned(),
                _ => continue,
            };
            deeds.extend((!doers.contains_key(&deed)).then(|| deed.clone()));
            doers.entry(deed).or_default().push(peer);
        }
        for deed in deeds {
            doers.entry(deed.clone()).or_default().sort_unstable();
            lines += &format!("{trip:2} {:?} {deed}\n", doers[&deed]);
        }
    }
    lines
}

#[test]
fn a_join() {
    let expected = "
 1 [0] propose N+1
 1 [0] vote for N+1 in round 0
 2 [5] install N+0
 2 [1, 2, 3, 4] vote for N+1 in round 0
 3 [0] certify N+1
 3 [0] install N+1
 4 [1, 2, 3, 4, 5] install N+1
";
    assert_eq!(transcript(&["do = 'join', who = '5'"]), expected);
}

#[test]
fn the_leader_hangs_up() {
    let expected = "
 0 [0] handover
 1 [1] propose N+1
 1 [1] vote for N+1 in round 0
 2 [0, 2, 3, 4] vote for N+1 in round 0
 3 [1] certify N+1
 3 [1] install N+1
 4 [0, 2, 3, 4] install N+1
";
    assert_eq!(transcript(&["do = 'leave', who = '0'"]), expected);
}
