//! Scenario files as people write them, well or badly.

use std::path::Path;
use std::time::Duration;

use muster_lab::scenario::{Scenario, TalkSpec};

const HEAD: &str = "duration_s = 10\npeers = 6\n[[call]]\nname = 'ops'\nmembers = '0-3'\n";

fn parse(rest: &str) -> Scenario {
    Scenario::parse(&format!("{HEAD}{rest}"), None).unwrap()
}

fn shipped(name: &str) -> std::path::PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

#[test]
fn every_shipped_scenario_is_valid() {
    let files: Vec<_> = ["", "crowd", "field", "radio", "hard", "orders"]
        .into_iter()
        .flat_map(|folder| shipped(folder).read_dir().unwrap())
        .map(|file| file.unwrap().path())
        .collect();
    assert!(files.len() >= 35);
    for file in files.iter().filter(|file| file.extension().is_some_and(|end| end == "toml")) {
        Scenario::load(file, None).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
    }
}

#[test]
fn a_mistake_is_named_with_its_line() {
    let step = |keys: &str| format!("[[step]]\nat_s = 1\n{keys}");
    let cases = [
        ("colour = 1".into(), "line 6: unknown key `colour` in [[call]]"),
        ("[network]\ndelay = 5".into(), "line 7: unknown key `delay` in [network]"),
        (
            "[network]\nloss_percent = 101".into(),
            "line 7: loss_percent = 101: must be from 0 to 100",
        ),
        ("[network]\ndelay_ms = nan".into(), "line 7: delay_ms = nan: must be from"),
        ("[network]\ndelay_ms = '5'".into(), "line 7: delay_ms = '5': must be a number"),
        ("[network\n".into(), "line 6: [network:"),
        ("[media]\nframe_bytes = 5000".into(), "line 7: frame_bytes = 5000: must be from 1 to"),
        ("[[call]]\nname = 'ops'\nmembers = 4".into(), "line 7: name = 'ops': two calls are named"),
        ("[[call]]\nname = 'b'".into(), "line 6: [[call]] needs `members`"),
        ("[[calls]]\nname = 't'\ncount = 2\nsize = '4-8'".into(), "only 6 peers to deal from"),
        (step("do = 'kill'\nwho = '4-6'"), "line 9: who = '4-6': there is no peer 6"),
        (step("do = 'kill'\nwho = '3-1'"), "runs backwards"),
        (step("do = 'kill'\nwho = '0-3,2'"), "peer 2 is named twice"),
        (step("do = 'kill'\nwho = 'boss'"), "line 9: who = 'boss': must be a set"),
        (step("do = 'kill'\nwho = 1\ndisk = 'old'"), "line 10: unknown key `disk`"),
        (step("do = 'explode'"), "line 8: do = 'explode': must be one of \"join\""),
        (step("od = 'kill'"), "line 8: unknown key `od`"),
        (step("do = 'leave'\nwho = 1\ncall = 'opz'"), "line 10: call = 'opz': no call has that"),
        (step("do = 'resume'\nwho = 'last'"), "line 9: who = 'last': no kill"),
        (step("do = 'restart'\nwho = 1\ndisk = 'old'"), "no snapshot step comes before"),
        (step("do = 'split'\nsides = ['0-2', '2-3']"), "peer 2 is on two sides"),
        ("[[step]]\nat_s = 11\ndo = 'heal'".into(), "line 7: at_s = 11: is after the end"),
        (step("do = 'radio'\nradio = 'camp'"), "line 9: radio = 'camp': no radio has that name"),
        (step("do = 'radio'\nmembers = 1"), "line 9: unknown key `members`"),
        ("[[radio]]\nname = 'a'\nmembers = 1\nkbit = 0".into(), "line 9: kbit = 0: must be from"),
        (
            "[[radio]]\nname = 'a'\nmembers = 1\n[[radio]]\nname = 'b'\nmembers = '0-2'".into(),
            "peer 1 is on two radios",
        ),
        ("[[churn]]\nper_s = 1\ndo = { nap = 1 }".into(), "line 8: unknown key `nap`"),
        ("[expect.at_most]\n'join_ms.p95' = 1".into(), "the report has no figure `join_ms.p95`"),
    ];
    for (rest, complaint) in cases {
        let error = Scenario::parse(&format!("{HEAD}{rest}"), None).unwrap_err().to_string();
        assert!(error.contains(complaint), "{rest:?} gave: {error}");
    }
}

#[test]
fn the_way_that_a_file_is_typed_or_saved_makes_no_difference() {
    let clean =
        parse("[[step]]\nat_s = 2\ndo = 'kill'\nwho = '1'\n[expect.at_most]\n'gap_ms.max' = 9");
    let rest = "[[step]]\nat_s = 2.0\ndo = 'kill'\nwho = 1\n[expect.at_most]\ngap_ms.max = 9.0";
    let text = format!("\u{feff}{HEAD}{rest}").replace('\n', "\r\n").replace("0-3", "0 - 1, 2-3");
    assert_eq!(Scenario::parse(&text, None).unwrap(), clean);
}

#[test]
fn a_call_overrides_only_the_media_keys_that_it_names() {
    let media = parse("talk = 'turns'\n[media]\nlate_ms = 90\ntalk = 'all'").calls[0].media;
    assert_eq!((media.talk, media.late), (TalkSpec::Turns, Duration::from_millis(90)));
}

#[test]
fn members_are_dealt_evenly_and_by_the_seed() {
    let fleet = |seed| Scenario::load(&shipped("fleet.toml"), Some(seed)).unwrap();
    let mut seats = vec![0; 6_000];
    fleet(1).calls.iter().flat_map(|call| &call.members).for_each(|&peer| seats[peer] += 1);
    assert!(seats.iter().all(|seats| (1..=2).contains(seats)));
    assert_eq!(fleet(1).calls[11].name, "sector-1");
    assert!(fleet(1) == fleet(1) && fleet(1).calls != fleet(2).calls);
}
