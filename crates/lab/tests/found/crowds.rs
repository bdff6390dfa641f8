//! Calls of 256, from `scenarios/crowd`, and two of `scenarios/field`. Most take minutes, so each has only
//! its own seed.

use std::path::Path;

use muster_lab::scenario::Scenario;

use crate::marks::{Mark, Symptom, may_show};

/// The bounds of speed under `[expect]` are no promises.
fn keeps_every_promise(name: &str, marks: &[Mark]) {
    assert!(marks.iter().all(|it| muster_known::titles().contains(&it.title.into())));
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let mut report = crate::play(Scenario::load(&folder.join(name), None).unwrap());
    report.missed.clear();
    assert_eq!(crate::fault(&report, marks), None, "{report}");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "takes minutes")]
fn busload() {
    keeps_every_promise(
        "crowd/busload.toml",
        &[may_show("A radio can fill itself", &[Symptom::Gap], 0.9..=6.0)],
    );
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "takes minutes")]
fn eight_camps() {
    keeps_every_promise("crowd/eight_camps.toml", &[]);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "takes minutes")]
fn dishes() {
    keeps_every_promise("field/dishes.toml", &[]);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "takes minutes")]
fn backhaul_storm() {
    keeps_every_promise("field/backhaul_storm.toml", &[]);
}
