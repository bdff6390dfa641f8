//! Slow links with room, on which a queue has lately passed. The budget for tries must not hold people up there.

use muster_lab::sim::Incident;
use muster_node::Event;
use muster_node::Opening::WithCompany;

use crate::{MED, for_seeds, open, site_with};

/// So many on one channel, 150 ms apart and silent, a second after a spell of 400 ms.
fn after_a_queue(people: usize, seed: u64) -> Incident {
    let (mut site, last) = (site_with(people, seed, "delay_ms = 150"), people - 1);
    site.issue_cards(&format!("0-{last}"), &[MED, "MED-2"]).show_lan(&format!("0-{last}"), 0);
    open(&mut site, 0);
    site.fall_silent().join_channel(&format!("1-{last}"), MED, WithCompany);
    site.within(30_000, |site| is_whole(site, people));
    site.advance(3_000).step("do = 'network', delay_ms = 400").advance(1_500);
    site.step("do = 'network', delay_ms = 150").advance(1_000);
    site
}

fn is_whole(site: &mut Incident, people: usize) -> bool {
    (0..people).all(|peer| site.members(peer).len() == people)
}

#[test]
fn a_revoked_device_is_expelled_within_three_seconds() {
    for_seeds(1..4, |seed| {
        let mut site = after_a_queue(16, seed);
        let lost = site.operate(15, |peer, _| peer.card().unwrap().credential().clone());
        let notice = site.authority().revoke(&lost);
        site.operate(1, |peer, _| peer.take_notices([notice]));
        site.within(3_000, |site| !site.members(0).contains(&15));
    });
}

#[test]
fn a_second_channel_opens_within_ten_seconds() {
    for_seeds(1..4, |seed| {
        let mut site = after_a_queue(12, seed);
        site.join_channel("3-7", "MED-2", WithCompany).within(10_000, |site| {
            let calls = site.operate(3, |peer, now| peer.status(now));
            calls.iter().any(|call| call.view.as_ref().is_some_and(|view| view.seats.len() == 5))
        });
    });
}

#[test]
fn returners_are_not_told_that_the_live_call_is_cut_off() {
    let told = (1..9).filter(|seed| {
        let mut site = after_a_queue(15, *seed);
        site.split(&["0-7", "8-14"]).advance(7_000).heal().take_events();
        site.within(30_000, |site| is_whole(site, 15));
        site.take_events().iter().any(|(_, event)| matches!(event, Event::Refused(_)))
    });
    assert_eq!(Vec::from_iter(told), [0; 0]);
}
