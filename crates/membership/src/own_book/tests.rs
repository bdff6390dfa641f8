use muster_base::{BranchId, Incarnation, wire};
use muster_consensus::{Act, Change, Charter, Content, Seat, SignedAct, StayId, Step};

use super::*;
use crate::ViewNumber;

const CALL: BranchId = BranchId([1; 16]);

fn identity(n: u32) -> Identity {
    Identity::from_seed(&Digest::of("test", &n).0)
}

fn stay(n: u8) -> StayId {
    StayId([n; 4])
}

fn listing(n: u32, id: u8) -> Listing {
    let stay = Stay { device: identity(n).device(), id: stay(id) };
    Listing { stay, name: "x".parse().unwrap(), is_person: true }
}

fn hang_up_in(branch_id: BranchId, n: u32, id: u8) -> HangUp {
    let leave = Act::Leave { since: ViewNumber(1), stay: stay(id), former: None };
    HangUp::of(branch_id, &SignedAct::new(branch_id, leave, &identity(n))).unwrap()
}

/// Device 0 is seated, and those in `dropped` are dropped. All are in their stay 1.
fn view(dropped: impl IntoIterator<Item = u32>, hang_ups: u32) -> View {
    let Listing { stay, name, .. } = listing(0, 1);
    let (key, kind, ask, rung, channel, ancestors) = Default::default();
    let (incarnation, since) = (Incarnation([0; 32]), ViewNumber(1));
    let seat = Seat {
        device: stay.device,
        stay: stay.id,
        incarnation,
        key,
        name: name.clone(),
        kind,
        since,
    };
    let charter = Charter { branch_id: CALL, name, ask, rung, channel, ancestors };
    let first = Content::first(charter, vec![seat.into()]);
    let absent = dropped.into_iter().map(|n| listing(n, 1).absent(since, true)).collect();
    View::check(Content { absent, hang_ups, tickets: vec![stay.device], ..first }).unwrap()
}

/// The view once it has learnt all that `book` teaches, and how many steps that took.
fn taught(book: &mut OwnBook, mut view: View) -> (View, usize) {
    for steps in 0.. {
        book.review(Time::default(), &view, true, &identity(0));
        let Some(lesson) = book.lesson().cloned() else { return (view, steps) };
        let (changes, leader) = (vec![Change::Learn(lesson)], view.leader);
        let step = Step { changes, leader, ticket: None, keying: view.hash() };
        assert!(step.is_signed(&view));
        view = step.apply(&view).unwrap();
    }
    unreachable!()
}

fn missing(view: &View) -> Vec<Listing> {
    view.missing().collect()
}

/// A book that has seen devices 1 to `many` hang up, three to a view.
fn with_hang_ups(many: u32) -> OwnBook {
    let mut book = OwnBook::default();
    (1..=many).for_each(|n| book.insert(n.next_multiple_of(3), hang_up_in(CALL, n, 1)));
    book
}

#[test]
fn a_hang_up_ends_its_own_stay_and_no_other() {
    let mut book = OwnBook::default();
    book.record(&view([], 0), [hang_up_in(CALL, 1, 1), hang_up_in(CALL, 2, 9)]);
    assert_eq!(missing(&taught(&mut book, view([1, 2], 0)).0), [listing(2, 1)]);
}

#[test]
fn one_from_another_call_or_with_a_false_signature_ends_none() {
    let mut forged = wire::encode(&hang_up_in(CALL, 2, 1));
    *forged.last_mut().unwrap() ^= 1;
    let false_ones = [hang_up_in(BranchId([2; 16]), 1, 1), wire::decode(&forged).unwrap()];
    let (mut book, view) = (OwnBook::default(), view([1, 2], 0));
    book.record(&view, false_ones.clone());
    assert_eq!(taught(&mut book, view.clone()).1, 0);
    for hang_up in false_ones {
        assert!(!Lesson::new(&view, vec![hang_up], Vec::new(), &identity(0)).is_signed(CALL));
    }
}

#[test]
fn many_take_several_views_and_those_who_have_joined_again_keep_their_places() {
    let mut book = with_hang_ups(50);
    book.add_names((31..=70).map(|n| (listing(n, 2), Time::default())));
    let (view, steps) = taught(&mut book, view(1..=50, 0));
    assert_eq!((missing(&view), steps), ((31..=70).map(|n| listing(n, 2)).collect(), 4));
    let can_return = (1..=70).filter(|n| view.dropped(&identity(*n).device()));
    assert!(can_return.eq(31..=50));
}

#[test]
fn a_learnt_name_goes_when_its_hang_up_comes() {
    let mut book = OwnBook::default();
    book.add_names([(listing(1, 1), Time::default())]);
    let (view, _) = taught(&mut book, view([], 0));
    assert_eq!(missing(&view), [listing(1, 1)]);
    let (view, _) = taught(&mut with_hang_ups(1), view);
    assert!(missing(&view).is_empty() && view.absentee(&identity(1).device()).is_some());
}

#[test]
fn a_stay_that_an_old_disk_has_brought_back_has_not_ended() {
    for has_dropped_the_dead in [false, true] {
        let mut book = OwnBook::default();
        book.record(&view([], 0), [hang_up_in(CALL, 0, 1)]);
        book.review(Time::default(), &view([], 0), has_dropped_the_dead, &identity(0));
        assert_eq!(book.book.is_cut(listing(0, 1).stay), !has_dropped_the_dead);
    }
}

#[test]
fn the_newest_are_kept_and_a_record_gives_them_back() {
    let (mut book, mut restored) = (OwnBook::default(), OwnBook::default());
    for n in 1..=600 {
        book.insert(n, hang_up_in(CALL, n, 1));
        if n % 250 == 0 {
            book.forget(|it| it.device() == identity(n - 1).device());
        }
        restored.restore(wire::decode(&wire::encode(&book.poll_unsaved().unwrap())).unwrap());
    }
    assert!(restored.proofs == book.proofs && restored.book == book.book);
    let kept = (1..=600).filter(|n| book.book.is_cut(listing(*n, 1).stay));
    assert!(kept.eq((87..=600).filter(|n| ![249, 499].contains(n))));
}

/// Fetches from `members`, of whom `None` never answers. Gives how many requests that took.
fn fetch(book: &mut OwnBook, view: &View, members: &[Option<OwnBook>]) -> usize {
    let others = Vec::from_iter((0..members.len()).map(|at| Incarnation([at as u8; 32])));
    let mut requests = 0;
    while book.is_fetching(0) {
        let Some((to, want)) = book.want(Time::default(), &others) else { continue };
        let page = members[usize::from(to.0[0])].as_ref().map(|it| it.page(view, want));
        page.into_iter().for_each(|it| book.take_page(Time::default(), it));
        requests += 1;
    }
    requests
}

#[test]
fn an_entrant_fetches_past_the_silent_and_those_who_lack_some() {
    let (view, mut book, mut junior) = (view([], 30), OwnBook::default(), with_hang_ups(3));
    [&mut book, &mut junior].into_iter().for_each(|it| it.jump(0, &view));
    assert_eq!(fetch(&mut book, &view, &[None, Some(junior), Some(with_hang_ups(30))]), 6);
    assert!(book.proofs == with_hang_ups(30).proofs);
}

#[test]
fn a_returner_fetches_only_what_it_has_missed_and_nobody_waits_for_what_is_lost() {
    let (view, mut book, mut lost) = (view([], 90), with_hang_ups(87), OwnBook::default());
    book.jump(87, &view);
    assert_eq!(fetch(&mut book, &view, &[Some(with_hang_ups(90))]), 1);
    assert!(book.proofs == with_hang_ups(90).proofs);
    let mut book = OwnBook::default();
    [&mut book, &mut lost].into_iter().for_each(|it| it.jump(0, &view));
    assert_eq!(fetch(&mut book, &view, &[Some(lost)]), 1);
}
