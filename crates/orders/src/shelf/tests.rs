//! Shelves that are handed papers directly, in any order.

use muster_base::{Random, wire};
use muster_org::{Authority, Card, Person, Teams};

use super::*;
use crate::{Draft, OrderError};

struct Post {
    card: Card,
    shelf: Shelf,
    random: Random,
}

fn post(number: u8) -> Post {
    let office = Authority::new("Office".parse().unwrap(), &[0; 32]);
    let (name, callsign) = ("Post".parse().unwrap(), format!("P{number}").parse().unwrap());
    let card = office.card(&Person { name, callsign, channels: Vec::new() }, 0);
    let card = office.warrant(card, "orders".parse().unwrap(), &Teams::default());
    let shelf = Shelf::new(card.identity().device());
    Post { card, shelf, random: Random::from_seed([number; 32]) }
}

impl Post {
    fn write(&mut self, draft: Draft) -> Result<OrderId, OrderError> {
        self.shelf.write(&self.card, draft, self.random.bytes()).map(|it| it.id())
    }

    fn give(&mut self, text: &str, ends: &[OrderId]) -> OrderId {
        self.write(Draft { text: Some(text.into()), ends: ends.into(), ..Draft::default() })
            .unwrap()
    }

    fn cancel(&mut self, id: OrderId) {
        self.write(Draft { ends: vec![id], ..Draft::default() }).unwrap();
    }

    fn offers(&self) -> Vec<Arc<Order>> {
        let cancels = self.shelf.cancels.offers(self.card.organisation(), 0).into_iter();
        let ids = self.shelf.live().map(|it| it.order.id()).chain(cancels.map(|it| it.1));
        ids.map(|id| self.shelf.offer(id).unwrap().clone()).collect()
    }

    fn take(&mut self, papers: impl IntoIterator<Item = Arc<Order>>) {
        for paper in papers {
            if self.shelf.wants(paper.id()) {
                self.shelf.take(Order::read(&paper.signed(), self.card.organisation()).unwrap());
                self.shelf.show(|_| true);
            }
        }
    }

    fn revoke(&mut self, other: &Self) {
        let is_out = |it: &Warrant| Some(it.device == other.shelf.me);
        self.shelf.disown(is_out);
        self.shelf.disown_cancels(is_out);
    }

    fn restart(&mut self, page: &[u8]) {
        self.shelf = Shelf::new(self.shelf.me);
        assert!(self.shelf.restore(PAGE_VERSION, page));
    }

    fn standing(&self) -> Vec<&str> {
        self.shelf.live().filter_map(|it| it.order.text.as_deref()).collect()
    }
}

#[test]
fn ten_thousand_ends_take_one_short_paper_and_reach_whoever_slept_through_them() {
    let [mut sender, mut sleeper, mut newcomer] = [0, 1, 2].map(post);
    let (first, mut bulletin) = (sender.give("Evacuate", &[]), sender.give("Bulletin", &[]));
    sender.give("Boil all water", &[]);
    sleeper.take(sender.offers());
    sender.cancel(first);
    for _ in 0..5_000 {
        let routine = sender.give("Routine", &[]);
        sender.cancel(routine);
        bulletin = sender.give("Latest", &[bulletin]);
    }
    assert!(sender.offers().len() <= 3 && sender.offers().iter().all(|it| it.signed().len() < 400));
    assert!(sender.shelf.page().len() < 30_000);
    newcomer.take(sender.offers().into_iter().chain(sleeper.offers()));
    sleeper.take(newcomer.offers());
    for it in [&sleeper, &newcomer] {
        assert_eq!(it.standing(), ["Boil all water", "Latest"]);
    }
    let end = |at: usize| sleeper.shelf.held[at].ended_by.as_ref().unwrap().text.as_deref();
    assert_eq!([end(0), end(1)], [None, Some("Latest")]);
    assert_eq!(newcomer.shelf.all().count(), 2);
}

#[test]
fn two_cards_that_cancel_by_turns_through_many_lives_forget_nothing() {
    let [mut one, mut other, mut newcomer] = [0, 1, 2].map(post);
    let mut given = Vec::new();
    for turn in 0..600 {
        let id = one.give("Routine", &[]);
        given.push(one.shelf.offer(id).unwrap().clone());
        other.take(one.offers());
        [&mut one, &mut other][turn % 2].cancel(id);
        one.take(other.offers());
        if turn % 10 == 0 {
            one.restart(&one.shelf.page());
        }
    }
    assert!(one.offers().len() < 20 && one.offers().iter().all(|it| it.signed().len() < 600));
    newcomer.take(one.offers().into_iter().chain(given));
    assert_eq!(newcomer.shelf.all().count(), 0);
}

#[test]
fn an_old_or_empty_disk_neither_loses_a_new_order_nor_brings_back_an_old_one() {
    for is_empty in [false, true] {
        let [mut sender, mut holder, mut sleeper] = [0, 1, 2].map(post);
        let empty = sender.shelf.page();
        let first = sender.give("First", &[]);
        let old = sender.shelf.page();
        let second = sender.give("Second", &[]);
        sleeper.take(sender.offers());
        [first, second].into_iter().for_each(|id| sender.cancel(id));
        holder.take(sender.offers());
        sender.restart(if is_empty { &empty } else { &old });
        let third = sender.give("Third", &[]);
        sender.give("Fourth", &[]);
        sender.cancel(third);
        holder.take(sender.offers());
        for it in [&mut sender, &mut sleeper] {
            it.take(holder.offers());
            assert_eq!(it.standing(), ["Fourth"]);
        }
    }
}

#[test]
fn a_replacement_that_is_over_still_ends_what_it_replaced_and_alarms_nobody() {
    let [mut one, mut other, mut sleeper] = [0, 1, 2].map(post);
    let first = one.give("North", &[]);
    sleeper.take(one.offers());
    let second = one.give("South", &[first]);
    assert_eq!(one.offers().len(), 1, "its cancel goes inside it");
    other.take(one.offers());
    other.cancel(second);
    sleeper.take(other.offers());
    assert!(sleeper.standing().is_empty() && sleeper.shelf.get(second).is_none());
}

#[test]
fn no_cancel_spreads_what_a_revoked_card_has_ended() {
    for cancels_first in [false, true] {
        let [mut sender, mut lost, mut sleeper] = [0, 1, 2].map(post);
        let true_one = sender.give("Evacuate", &[]);
        [&mut lost, &mut sleeper].into_iter().for_each(|it| it.take(sender.offers()));
        let false_one = lost.give("Stay", &[true_one]);
        sender.take(lost.offers());
        cancels_first.then(|| sender.cancel(false_one));
        sender.revoke(&lost);
        (!cancels_first).then(|| sender.cancel(false_one));
        for _ in 0..=MAX_PAST {
            let routine = sender.give("Routine", &[]);
            sender.cancel(routine);
        }
        sleeper.take(sender.offers());
        assert_eq!(sleeper.standing(), ["Evacuate"]);

        // The sender can still end it in its own name.
        sender.take(sleeper.offers());
        assert!(sender.standing().is_empty());
        sender.cancel(true_one);
        sleeper.take(sender.offers());
        assert!(sleeper.standing().is_empty());
    }
}

#[test]
fn a_sender_who_is_no_longer_out_is_heeded_again() {
    let [mut sender, mut holder, other] = [0, 1, 2].map(post);
    let over = sender.give("Routine", &[]);
    sender.cancel(over);
    sender.give("Evacuate", &[]);
    holder.take(sender.offers());
    holder.revoke(&sender);
    assert!(holder.offers().is_empty());
    holder.revoke(&other);
    assert_eq!(holder.offers().len(), 2);
}

#[test]
fn orders_stand_as_they_were_given_however_they_come() {
    let mut sender = post(0);
    let words = Vec::from_iter((0..7).map(|it| format!("Order {it}")));
    for text in &words {
        sender.give(text, &[]);
        sender.restart(&sender.shelf.page());
    }
    for number in 1..20 {
        let (mut late, mut papers) = (post(number), sender.offers());
        while !papers.is_empty() {
            let paper = papers.remove(late.random.below(papers.len()));
            late.take([paper]);
        }
        assert_eq!(late.standing(), words);
    }
}

#[test]
fn a_message_that_is_withdrawn_is_over_whoever_sends_it_and_whenever() {
    let [mut one, mut other] = [0, 1].map(post);
    let (text, source) = (Some("Flood".to_owned()), Some("county,1".to_owned()));
    let message = Draft { text, source: source.clone(), ..Draft::default() };
    one.write(Draft { withdraws: Vec::from_iter(source), ..Draft::default() }).unwrap();
    other.write(message.clone()).unwrap();
    other.take(one.offers());
    assert!(other.standing().is_empty());
    assert_eq!(one.write(message), Err(OrderError::Withdrawn));
}

#[test]
fn every_byte_of_a_replacement_is_signed() {
    let mut sender = post(0);
    let first = sender.give("North", &[]);
    let second = sender.give("South", &[first]);
    let bytes = sender.shelf.offer(second).unwrap().signed();
    let is_read = |bytes: &[u8]| Order::read(bytes, sender.card.organisation()).is_some();
    assert!(is_read(&bytes) && wire::decode::<crate::order::SignedOrder>(&bytes).is_none());
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(!is_read(&changed) && !is_read(&bytes[..at]), "byte {at}");
    }
}
