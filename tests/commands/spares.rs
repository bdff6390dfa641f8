//! The spare copies of a home's lists.

use std::fs;

use muster_node::Home;

use crate::support::{Device, authority};

#[test]
fn a_notice_that_the_last_release_took_outlasts_a_longer_spare() {
    let [ann, back] = ["Ann", "Ann"].map(|name| Device::enrolled(name, "A1", "MED"));
    for (holder, callsign) in [(&ann, "L1"), (&ann, "L2"), (&back, "THIEF")] {
        let lost = Home::peek_card(&Device::enrolled("Lou", callsign, "").home).unwrap().unwrap();
        holder.ask(&["notice", &authority().revoke(lost.credential()).text()]);
    }
    // That release keeps both of its copies there.
    for copy in ["calls/notices", "calls/notices.copy"] {
        fs::copy(back.home.join("calls/notices"), ann.home.join(copy)).unwrap();
    }
    let held = ann.words(&["notice"]);
    assert!(["L1", "L2", "THIEF"].iter().all(|it| held.contains(it)), "{held}");
}
