//! What a member does for each seat is done a few times a view, and not for each message.

use std::collections::BTreeMap;

use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

/// The work of the heal, when `apart` of `members` have been dropped and come back.
fn heal(members: i64, apart: i64) -> BTreeMap<String, i64> {
    let (last, last_apart) = (members - 1, apart - 1);
    let text = format!(
        "duration_s = 13
        peers = {members}
        network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = 1 }}
        media = {{ frame_bytes = 80, talk = 'turns', talkers = 2, spurt_s = 4.7 }}
        calls = [{{ name = 'net', count = 1, size = {members}, from = '0-{last}' }}]
        step = [
            {{ at_s = 3, do = 'split', sides = ['0-{last_apart}', '{apart}-{last}'] }},
            {{ at_s = 8, do = 'heal' }},
        ]"
    );
    let options = Options { census: true, computing: 1.0, ..Options::default() };
    let report = Sim::new(Scenario::parse(&text, Some(1)).unwrap(), options).run().check();
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    report.heal_work
}

#[test]
fn a_heal_takes_each_member_a_few_surveys_a_view() {
    let (members, work) = (24, heal(24, 4));
    let views = work["MLS commits made"];
    assert!(views > 0 && work["surveys"] < 7 * members * views, "{work:?}");
}

#[test]
fn a_leader_plans_no_bulletin_for_each_message_and_packs_no_tree_for_each_entrant() {
    let work = heal(40, 8);
    assert!(2 * work["bulletins planned"] < 3 * work["sent Vote"], "{work:?}");
    assert!(2 * work["trees deflated"] <= work["MLS Welcomes opened"], "{work:?}");
}
