//! Old disks that could close a past list, within reach of the call that has gone on.

use muster_lab::sim::Incident;
use muster_node::Opening::WithCompany;

use crate::took_path;

/// The first byte of a datagram that carries messages, as no knock or answer does.
const CONTROL: u8 = 0x81;

/// Peers 0 and 1 have just come back, cut off, with disks from when they were the whole channel.
fn back_from_the_past() -> Incident {
    let mut site = Incident::by_hand_with(5, "network.delay_ms = 30");
    site.issue_cards("0-4", &["OPS"]).show_lan("0-4", 0);
    site.join_channel("0,1", "OPS", WithCompany).becomes_call_of("0,1", 5_000);
    site.advance(500).make("0,1", "snapshot").join_channel("2-4", "OPS", WithCompany);
    site.becomes_call_of("0-4", 5_000).make("0,1", "kill").becomes_call_of("2-4", 5_000);
    site.split(&["0,1", "2-4"]).restart("0,1", "old").take_traces();
    site
}

fn find_the_channel(site: &mut Incident, peers: &str) {
    site.show_lan(peers, 0).join_channel(peers, "OPS", WithCompany);
}

#[test]
fn a_peer_that_is_told_of_a_later_view_catches_up_and_closes_nothing() {
    let mut site = back_from_the_past();
    // The two meet, and are then held up until the live call has answered. Its views come last.
    let is_view = |from, to, bytes: &[u8]| from > 1 && to < 2 && bytes[0] == CONTROL;
    site.advance(70).drop_datagrams(move |from, to, it| from + to == 1 || is_view(from, to, it));
    find_the_channel(site.heal(), "0,1");
    site.advance(300).drop_datagrams(is_view).advance(1_000).drop_nothing();
    assert!(!took_path(site.becomes_call_of("0-4", 3_000), "closing"));
}

/// One of the two can finish the recovery while the other, who has signed it, catches up.
#[test]
fn a_peer_that_closes_a_past_list_is_heard_only_by_those_it_shows_and_returns_unasked() {
    for (first, second) in [("0", "1"), ("1", "0")] {
        for (head_start, lag) in (0..300).step_by(30).flat_map(|ms| [(ms, 0), (ms, 90)]) {
            let mut site = back_from_the_past();
            find_the_channel(site.advance(head_start).heal(), first);
            find_the_channel(site.advance(lag), second);
            let case = format!("peer {first} after {head_start} ms, and the other {lag} ms later");
            let is_whole = (0..500).any(|_| {
                for peer in [0, 1] {
                    let shown = site.members(peer);
                    assert!(!site.hears(2, peer) || shown.contains(&2), "{case}: {shown:?}");
                }
                site.advance(10).is_call_of("0-4")
            });
            assert!(is_whole, "{case}");
        }
    }
}
