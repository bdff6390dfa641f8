//! A deputy's changes get to whom they concern, by whatever way there is.

use muster_lab::sim::Incident;
use muster_node::{Card, Placing, PlanEdit};

use crate::seeds::for_seeds;

const DIV: &str = "DIV C";
const SOON: u64 = 5_000;

/// People with cards for these channels, of whom the first is a deputy. Its roster also has the `others`.
fn site(seed: u64, cards: &[&[&str]], others: &[Card]) -> Incident {
    let mut site =
        Incident::by_hand_with(cards.len(), &format!("seed = {seed}\nnetwork.delay_ms = 10"));
    cards
        .iter()
        .zip(0..)
        .for_each(|(channels, peer)| _ = site.issue_cards(&format!("{peer}"), channels));
    site.commission("0", others);
    site
}

/// Each reaches only the one before and the one after.
fn chain(seed: u64, cards: &[&[&str]]) -> Incident {
    let (mut site, all) = (site(seed, cards, &[]), format!("0-{}", cards.len() - 1));
    site.drop_datagrams(|from, to, _| from.abs_diff(to) > 1);
    site.show_lan(&all, 0).go_up(&all).advance(4 * SOON);
    site
}

fn is_on(site: &mut Incident, peer: usize, channel: &str) -> bool {
    site.peer(peer).unwrap().card().unwrap().channels().contains(&channel.parse().unwrap())
}

fn consult(site: &mut Incident, peers: impl IntoIterator<Item = usize>, introducer: usize) {
    let address = site.address(introducer);
    peers.into_iter().for_each(|peer| site.operate(peer, |it, _| it.add_typed(address)));
}

#[test]
fn an_assignment_passes_along_a_chain_of_calls() {
    for_seeds(0..4, |seed| {
        let mut site = chain(seed, &[&["A"], &["A", "B"], &["B", "C"], &["C", "D"], &["D"]]);
        site.assign(0, "4", &[DIV], &[]).within(2 * SOON, |it| is_on(it, 4, DIV));
    });
}

#[test]
fn an_exclusion_passes_through_a_relay_and_on_to_another_channel() {
    for_seeds(0..4, |seed| {
        let mut site = chain(seed, &[&["A"], &["A"], &["A", "B"], &["B"]]);
        assert!(site.hears(3, 2));
        site.assign(0, "3", &[], &["B"]).within(SOON, |it| !is_on(it, 3, "B"));
    });
}

#[test]
fn a_move_passes_from_an_introducer_to_a_team_mate_who_cannot_reach_it() {
    for_seeds(0..4, |seed| {
        let mut site = site(seed, &[&["A"], &["BASE"], &["B"], &["B"]], &[]);
        site.drop_datagrams(|from, to, _| from.abs_diff(to) > 1);
        consult(&mut site, [0, 2], 1);
        site.show_lan("2,3", 0).go_up("0-3").becomes_call_of("2,3", 2 * SOON);
        site.assign(0, "3", &[DIV], &[]).within(SOON, |it| is_on(it, 3, DIV));
    });
}

#[test]
fn the_deputy_learns_through_an_introducer_who_has_a_move_and_nobody_else_holds_it() {
    for_seeds(0..4, |seed| {
        let mut site = site(seed, &[&["A"], &["BASE"], &["B"], &["B", "C"], &["C"], &["C"]], &[]);
        site.drop_datagrams(|from, to, _| from.min(to) == 0 && from.max(to) > 1);
        consult(&mut site, [0, 2, 3, 4], 1);
        site.go_up("0-4").advance(2 * SOON).assign(0, "2,5", &[DIV], &[]).advance(2_000);
        let [here, away] = [2, 5].map(|it| site.device(it));
        let told = site.peer(0).unwrap().have_the_plan();
        assert!(told.contains(&here) && !told.contains(&away));
        site.advance(SOON);
        assert_eq!([2, 3, 4].map(|it| site.peer(it).unwrap().plan().deeds().count()), [1, 0, 0]);
    });
}

#[test]
fn those_in_touch_have_their_part_of_a_sheet_of_six_thousand_first_and_one_deed_ends_it() {
    let card = |n| muster_lab::cards::card(1, n, vec![format!("T-{}", n % 300).parse().unwrap()]);
    let others = Vec::from_iter((100..6_100).map(card));
    let mut site = site(1, &[&["A"], &["BASE"], &["B"], &["B"], &["C"], &["C"], &["C"]], &others);
    site.fall_silent().drop_datagrams(|from, to, _| from.min(to) == 0 && from.max(to) > 1);
    consult(&mut site, [0, 2, 3, 4, 5, 6], 1);
    site.go_up("0-6").advance(SOON);
    let place = |n: usize| {
        let on =
            vec![if n < 100 { DIV.into() } else { format!("DIV {}", n % 300) }.parse().unwrap()];
        Placing { who: format!("K{n}"), on, off: Vec::new(), only: true }
    };
    assert!(site.edit(0, PlanEdit::Place((2..7).chain(100..6_100).map(place).collect())));
    site.within(SOON, |it| (2..7).all(|peer| is_on(it, peer, DIV)));
    assert!(site.edit(0, PlanEdit::Close(Vec::new())));
    site.within(SOON, |it| {
        [(2, "B"), (3, "B"), (4, "C"), (5, "C"), (6, "C")]
            .iter()
            .all(|(peer, channel)| is_on(it, *peer, channel))
    });
    // The introducer keeps the record.
    site.within(20 * SOON, |it| it.advance(1_000).peer(1).unwrap().plan().deeds().count() == 6_006);
}

/// Whoever has the lowest id sees no gap in some of these.
#[test]
fn a_move_passes_between_two_introducers_through_a_call_of_which_one_member_consults_both() {
    for both in 4..7 {
        let mut site = site(0, &[&["A"], &["P1"], &["P2"], &["Z"], &["L"], &["L"], &["L"]], &[]);
        let [here, there] = [1, 2].map(|step| 4 + (both - 4 + step) % 3);
        let sites = [vec![0, 1, here, both], vec![3, 2, there, both], vec![4, 5, 6]];
        site.drop_datagrams(move |from, to, _| {
            !sites.iter().any(|it| it.contains(&from) && it.contains(&to))
        });
        consult(&mut site, [0, here, both], 1);
        consult(&mut site, [3, there, both], 2);
        site.show_lan("4-6", 0).go_up("0-6").becomes_call_of("4-6", 2 * SOON);
        site.assign(0, "3", &[DIV], &[]).within(2 * SOON, |it| is_on(it, 3, DIV));
    }
}

#[test]
fn a_move_reaches_the_one_member_of_a_large_call_who_comes_late_and_has_no_introducer() {
    let cards = [&[&["A"][..], &["BASE"]][..], &[&["B"][..]; 12]].concat();
    for far in 2..14 {
        let mut site = site(0, &cards, &[]);
        let is_cut = move |one, other| one == 0 && other > 1 || one == 1 && other == far;
        site.fall_silent().drop_datagrams(move |from, to, _| is_cut(from, to) || is_cut(to, from));
        for peer in (0..14).filter(|it| *it != 1 && *it != far) {
            consult(&mut site, [peer], 1);
            site.go_up(&peer.to_string());
        }
        site.advance(SOON).assign(0, "0", &[DIV], &[]).advance(2 * SOON);
        site.show_lan("2-13", 0)
            .go_up(&far.to_string())
            .within(SOON, |it| it.members(far).len() == 12);
        site.assign(0, &far.to_string(), &[DIV], &[]).within(2 * SOON, |it| is_on(it, far, DIV));
    }
}
