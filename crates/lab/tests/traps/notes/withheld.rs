//! Readers whom a note's author cannot yet tell from the guests of somebody whom it bars.

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::{Body, Peer};

use super::{alerts, count, texts, write};

/// Person 0 bars person 2 from an earlier call, and sits with them, their guest 3, the card holder 4,
/// and that one's guest 5. It has just restarted in a dead spot.
fn restarted_beside_the_barred() -> Incident {
    let mut site = Incident::by_hand(6);
    site.issue_cards("0-2,4", &["MED"]).show_lan("0-2,4", 0);
    site.join_channel("0-2", "MED", WithCompany).becomes_call_of("0-2", 5_000);
    let barred = site.device(2);
    for voter in [0, 1] {
        site.command(voter, |peer, now, branch_id| peer.expel(now, branch_id, barred)).unwrap();
    }
    [0, 1].into_iter().for_each(|it| site.advance(1_000).command(it, Peer::leave).unwrap());
    site.advance(5_000).join_channel("4", "MED", Alone).join_channel("2", "MED", WithCompany);
    site.becomes_call_of("2,4", 5_000);
    for (host, guest) in [(2, "3"), (4, "5")] {
        let ticket = site.advance(1_000).invite(host);
        site.join(guest, &ticket).advance(1_000);
    }
    site.join_channel("0", "MED", WithCompany).advance(5_000);
    assert_eq!(site.members(0), [0, 2, 3, 4, 5]);
    site.split(&["0", "1-5"]).restart("0", "intact").advance(200);
    site
}

#[test]
fn a_text_waits_for_a_guest_who_has_yet_to_be_let_in_and_counts_it() {
    let mut site = restarted_beside_the_barred();
    let sent = ["bridge out", "use the ford"];
    sent.into_iter().for_each(|it| write(&mut site, 0, Body::Text(it.into())));
    assert_eq!(count(site.advance(100), 0), (0, 3));
    site.restart("0", "intact").heal().advance(12_000);
    assert_eq!([2, 3, 4, 5].map(|it| texts(&mut site, it)), [&[][..], &[], &sent, &sent]);
    assert_eq!(count(&mut site, 0), (2, 3));
    assert_eq!(texts(site.let_in(4, 3).advance(5_000), 3), sent);
    assert_eq!((count(&mut site, 0), texts(&mut site, 2).len()), ((3, 3), 0));
}

#[test]
fn nobody_passes_a_note_to_a_guest_whose_host_its_author_had_yet_to_learn() {
    for body in [Body::Text("bridge out".into()), Body::ALERT] {
        let mut site = restarted_beside_the_barred();
        site.heal().advance(3_000).command(3, Peer::leave).unwrap();
        // Person 5 comes back as a guest of the barred, and cannot be asked.
        site.advance(2_000).command(5, Peer::leave).unwrap();
        let ticket = site.advance(2_000).invite(2);
        site.join("5", &ticket).within(3_000, |site| site.members(0).contains(&5));
        write(site.split(&["5", "0-4"]), 0, body);
        assert_eq!(count(site.advance(500), 0), (1, 2));
        site.make("0", "kill").heal().advance(12_000);
        assert_eq!(
            [2, 4, 5].map(|it| texts(&mut site, it).len() + alerts(&mut site, it)),
            [0, 1, 0]
        );
    }
}

#[test]
fn a_text_that_was_withheld_from_a_guest_is_not_overtaken_by_the_next_which_another_member_brings()
{
    let mut site = restarted_beside_the_barred();
    let sent = ["bridge out", "use the ford"];
    write(&mut site, 0, Body::Text(sent[0].into()));
    site.heal().advance(12_000).split(&["3", "0-2,4-5"]).let_in(0, 3).advance(100);
    write(&mut site, 0, Body::Text(sent[1].into()));
    site.advance(300).split(&["0", "1-5"]).advance(9_000);
    assert_eq!(texts(&mut site, 3), [""; 0], "it has been shown the later one first");
    site.heal().within(15_000, |site| texts(site, 3) == sent);
}
