//! Former members who act, as the fault search plays them.

use muster_lab::report::{Promise, RunReport};
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};
use muster_node::Sabotage;

fn play(text: &str, sabotage: Option<Sabotage>) -> RunReport {
    let scenario = Scenario::parse(&format!("network.delay_ms = 10\n{text}"), None).unwrap();
    Sim::new(scenario, Options { sabotage, ..Options::default() }).run().check()
}

#[test]
fn a_thief_with_a_leavers_disk_misleads_only_a_laggard_that_checks_no_certificate() {
    let theft = |steal: &str| {
        format!(
            "duration_s = 4\npeers = 3\ncall = [{{ name = 'ops', members = '0-2' }}]
             step = [
               {{ at_s = 0, do = 'snapshot', who = 0 }},
               {{ at_s = 0, do = 'split', sides = ['0,1', '2'] }},
               {{ at_s = 0, do = 'pause', who = 2 }},
               {{ at_s = 0.1, do = 'leave', who = 0 }},
               {steal}
               {{ at_s = 1, do = 'resume', who = 2 }},
               {{ at_s = 3, do = 'heal' }},
             ]"
        )
    };
    let stolen = theft("{ at_s = 1, do = 'steal', who = 0 },");
    let report = play(&stolen, None);
    assert_eq!(report.exit_status(), 0, "{report}");

    let took_a_forgery = |text: &str| {
        let mut violations = play(text, Some(Sabotage::SkipVote)).violations.into_iter();
        violations.any(|it| it.promise == Promise::OneView && it.detail.starts_with("peer 2 took"))
    };
    assert!(took_a_forgery(&stolen) && !took_a_forgery(&theft("")));
}

#[test]
fn an_expelled_member_who_opens_a_call_hears_nobody_who_was_not_asked() {
    let text = "duration_s = 8\npeers = 5
        call = [{ name = 'ops', members = '0-4', channel = true }]
        step = [
          { at_s = 0, do = 'split', sides = ['0-3', '4'] },
          { at_s = 0.1, do = 'expel', who = 3 },
          { at_s = 1, do = 'split', sides = ['0-2', '3', '4'] },
          { at_s = 1, do = 'open', who = 3 },
          { at_s = 3, do = 'split', sides = ['0-2', '3,4'] },
          { at_s = 7, do = 'heal' },
        ]";
    let report = play(text, None);
    assert_eq!(report.exit_status(), 0, "{report}");
}

#[test]
fn a_bar_that_is_glimpsed_in_a_brief_heal_is_kept() {
    let text = "duration_s = 11
        peers = 5
        call = [{ name = 'ops', members = '0-4', channel = true }]
        step = [
          { at_s = 0, do = 'split', sides = ['0-3', '4'] },
          { at_s = 0.1, do = 'expel', who = 3 },
          { at_s = 1, do = 'split', sides = ['0-2', '3', '4'] },
          { at_s = 1, do = 'open', who = 3 },
          { at_s = 3, do = 'split', sides = ['0-2', '3,4'] },
          { at_s = 6, do = 'split', sides = ['0-2,4', '3'] },
          { at_s = 6.2, do = 'split', sides = ['0-2', '3,4'] },
          { at_s = 7.5, do = 'leave', who = 4 },
          { at_s = 8, do = 'join', who = 4 },
          { at_s = 10, do = 'heal' },
        ]";
    let report = play(text, None);
    assert_eq!(report.exit_status(), 0, "{report}");
}

#[test]
fn a_leaver_who_multicasts_with_its_old_keys_speaks_for_nobody_and_mutes_nobody() {
    let wifi = "kbit = 24000, packet_us = 200, multicast_kbit = 6000";
    for camps in [&[][..], &["0-7"], &["0-3", "4-7"]] {
        let radios =
            camps.iter().map(|it| format!("{{ name = 'r{it}', members = '{it}', {wifi} }}"));
        let radio = format!("radio = [{}]", Vec::from_iter(radios).join(","));
        let text = format!(
            "duration_s = 10\npeers = 8\ncall = [{{ name = 'ops', members = '0-7' }}]\n{radio}
             step = [
               {{ at_s = 0, do = 'snapshot', who = 7 }},
               {{ at_s = 1, do = 'leave', who = 7 }},
               {{ at_s = 1.3, do = 'steal', who = 7 }},
             ]
             [expect.at_most]
             'gap_ms.max' = 100"
        );
        let report = play(&text, None);
        assert_eq!(report.exit_status(), 0, "{radio}: {report}");
    }
}
