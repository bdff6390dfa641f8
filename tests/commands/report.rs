//! `muster report`.

use crate::support::{Device, call_of};

#[test]
fn a_report_tells_how_the_call_went_and_gives_nothing_away() {
    let devices = ["Annabel", "Bartholomew"].map(Device::new);
    let [_ann, mut bart] = call_of(&devices);
    let ticket = devices[0].invite(&[]);
    devices[0].ask(&["text", "The ford is closed"]);
    bart.next("text");
    let status = devices[0].ask(&["status"]);
    let call = status["calls"][0]["call"].as_str().unwrap();

    let [leader, joiner] = devices.each_ref().map(|it| it.words(&["report"]));
    assert!(leader.starts_with(&format!("Muster {} on ", env!("CARGO_PKG_VERSION"))), "{leader}");
    let at = |step: &str| leader.find(&format!("{step} branch={} view=2", &call[..4]));
    assert!(at("proposed").is_some() && at("proposed") < at("on disk"), "{leader}");
    assert!(joiner.contains("phase=Live"), "{joiner}");
    for private in ["Annabel", "Bartholomew", "ford", &ticket[10..30], &call[..12]] {
        assert!(!leader.contains(private) && !joiner.contains(private), "{private} is shown");
    }
    assert!(devices[1].ask(&["report"])["lines"].as_array().unwrap().len() > 2);
}

#[test]
fn with_no_peer_there_is_no_report() {
    Device::new("Ann").run(&["report"]).fails(22, "no_peer");
}
