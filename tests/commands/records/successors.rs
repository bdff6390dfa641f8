//! A log that has passed through two successors of one call.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::support::{Device, eventually};

const MAX: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/4-team/Max");

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

#[test]
fn an_expulsion_that_each_carries_out_is_one_row() {
    let max = Device::new("Max");
    let rows = |event: &str| {
        let log = max.words(&["log", "--json"]);
        let rows = log.lines().map(|it| it.parse::<Value>().unwrap());
        Vec::from_iter(rows.filter(|it| it["event"] == event))
    };
    let calls = || BTreeSet::from_iter(rows("started").iter().map(|it| it["call"].to_string()));
    copy(Path::new(MAX), &max.home);
    for file in ["neighbours", "port"] {
        std::fs::remove_file(max.home.join(file)).unwrap();
    }
    for _ in 0..2 {
        let before = calls().len();
        let maxs = max.up(&[]);
        eventually(|| (calls().len() > before).then_some(()));
        drop(maxs);
        // As if it had died before the successor was saved.
        std::fs::remove_dir_all(max.home.join("calls")).unwrap();
        copy(&Path::new(MAX).join("calls"), &max.home);
    }
    assert_eq!(rows("expelled").len(), 1);
}
