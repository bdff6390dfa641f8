//! The letter that a neighbour is owed.

use std::time::Duration;

use muster_base::{Time, ms, wire};

use super::Exchange;
use super::pen_pal::{PenPal, Role};
use crate::letter::{Holding, OrderWord, ROOM, Way};
use crate::{HeldOrder, Order, OrderId, Shelf};

/// For how long a paper is news.
const FRESH: Duration = ms(2_000);
/// The most cancels that a letter lists, to one who may turn out to have them all, and to any other.
const CANCELS: [usize; 2] = [8, 64];

/// The words of one letter, as far as they fit.
struct Sheet {
    words: Vec<OrderWord>,
    room: usize,
}

impl<L: Copy + Ord> Exchange<L> {
    /// Sends the letter that `link` is owed, if any.
    pub(super) fn write(&mut self, now: Time, shelf: &mut Shelf, link: L) -> bool {
        self.pals.entry(link).and_modify(|pal| pal.window.expire(now));
        let Some(pal) = self.pals.get(&link).filter(|it| it.may_write(now)) else { return false };
        let (mut sheet, organisation) = (Sheet { words: Vec::new(), room: ROOM }, pal.organisation);
        let ours = || shelf.live().filter(|it| it.order.warrant.organisation == organisation);
        let (watches, orders): (Vec<_>, Vec<_>) = ours().partition(|it| it.order.watch.is_some());
        orders.into_iter().for_each(|it| self.tell_of(now, shelf, it, link, &mut sheet));
        self.tell_of_cancels(now, shelf, pal, &mut sheet);
        watches.into_iter().for_each(|it| self.tell_of(now, shelf, it, link, &mut sheet));
        for id in &pal.misled {
            sheet.add(OrderWord::Holds(*id, Holding { is_watch: true, ..Holding::default() }));
        }
        let Sheet { mut words, mut room } = sheet;
        let mut is_counted_on =
            self.gatherers.contains(&link) && ours().any(HeldOrder::is_answered);
        for held in ours().filter(|it| self.ways.get(&it.order.id()) == Some(&link)) {
            is_counted_on |= !held.tally.teams.is_empty();
        }
        let has_alert =
            self.ways_by(link).any(|id| shelf.get(id).is_some_and(|it| it.posts.has_urgent()));
        let mut posts = Vec::new();
        if has_alert {
            posts = self.posts(now, shelf, link, pal.window.words(), &mut room);
        }
        words.extend(self.lines(shelf, link, pal.window.words(), &mut room));
        if !has_alert {
            posts = self.posts(now, shelf, link, pal.window.words(), &mut room);
        }
        is_counted_on |= !posts.is_empty();
        words.extend(posts);
        let insists = is_counted_on || self.chosen.contains(&link);
        let Some(pal) = self.pals.get_mut(&link) else { return false };
        let cancels = || shelf.ledger().print(organisation);
        let letter = pal.write(now, &mut self.counter, (words, cancels), (is_counted_on, insists));
        let Some((letter, again_at)) = letter else { return false };
        self.repeats.insert((again_at, link));
        self.outbox.push_back((link, letter));
        true
    }

    /// While a letter is on its way to `link`, posts go beside it. Otherwise a long round trip would set their rate.
    pub(super) fn enclose_posts(&mut self, now: Time, shelf: &mut Shelf, link: L) -> bool {
        let pal = self.pals.get(&link).filter(|it| it.window.has_room() && it.is_answering());
        let Some(pal) = pal.filter(|it| !it.may_write(now)) else { return false };
        let words = self.posts(now, shelf, link, pal.unconfirmed(), &mut { ROOM });
        !words.is_empty() && self.send_enclosure(now, link, words)
    }

    /// The posts that are due to `link`, as far as they fit the `room`, less any in the words `on_the_way`.
    fn posts<'a>(
        &self,
        now: Time,
        shelf: &mut Shelf,
        link: L,
        on_the_way: impl Iterator<Item = &'a OrderWord>,
        room: &mut usize,
    ) -> Vec<OrderWord> {
        let on_the_way = Vec::from_iter(on_the_way);
        let part = |id| {
            let posts = &mut shelf.get_mut(id).filter(|it| it.posts.due().is_some())?.posts;
            let sent = on_the_way.iter().flat_map(|word| match word {
                OrderWord::Posts(of, part) if *of == id => &part[..],
                _ => &[],
            });
            let mut left = room.saturating_sub(size_of::<OrderId>() + 2);
            let part = posts.next_part(now, &sent.map(|it| it.key).collect(), &mut left);
            (!part.is_empty()).then(|| {
                *room = left;
                OrderWord::Posts(id, part)
            })
        };
        self.ways_by(link).filter_map(part).collect()
    }

    /// The orders and watches to whose senders `link` is the way.
    fn ways_by(&self, link: L) -> impl Iterator<Item = OrderId> {
        self.ways.iter().filter(move |it| *it.1 == link).map(|it| *it.0)
    }

    fn tell_of(&self, now: Time, shelf: &Shelf, held: &HeldOrder, link: L, sheet: &mut Sheet) {
        let (id, pal) = (held.order.id(), &self.pals[&link]);
        let (way, route) = self.way_for(shelf, held, link);
        let answer = match pal.role {
            Role::Seat(team) if self.gatherers.contains(&link) => self.own_answer(held, team),
            _ => None,
        };
        let is_watch = held.order.watch.is_some();
        let is_ripe =
            if is_watch { way != Way::None } else { self.fetches.is_next(now, &held.order) };
        let is_given = pal.is_trusted && is_ripe;
        let has_voice = is_given && held.voice.is_some();
        let holding = Holding { has_voice, is_watch, way, route, answer };
        if (is_given || pal.has_heard_of(id)) && !pal.knows(id, &holding) {
            sheet.add(OrderWord::Holds(id, holding));
        }
        if is_given && pal.may_lack(id) {
            let came_at = self.came_at.get(&id).copied().unwrap_or(now);
            sheet.add_news(now - came_at, &held.order, pal, shelf);
        }
    }

    fn tell_of_cancels(&self, now: Time, shelf: &Shelf, pal: &PenPal, sheet: &mut Sheet) {
        let mut offers = shelf.ledger().offers(pal.organisation, pal.cancels_told);
        let Some(&(latest, newest)) = offers.last().filter(|_| pal.is_trusted) else { return };
        offers.truncate(CANCELS[usize::from(pal.is_known())]);
        let last = offers.last().map_or(latest, |it| it.0);
        sheet.add(OrderWord::Cancels(offers.into_iter().map(|it| it.1).collect(), last));
        if let Some(paper) = shelf.offer(newest) {
            sheet.add_news(now - self.last_cancel.1, paper, pal, shelf);
        }
    }
}

impl Sheet {
    fn add(&mut self, word: OrderWord) {
        if let Some(left) = self.room.checked_sub(wire::encode(&word).len()) {
            self.words.push(word);
            self.room = left;
        }
    }

    /// Adds a whole paper while it is news, so that it need not be fetched.
    fn add_news(&mut self, age: Duration, paper: &Order, pal: &PenPal, shelf: &Shelf) {
        // Its many clients would all send it.
        if age < FRESH && (pal.role != Role::Introducer || paper.sender() == shelf.me()) {
            self.add(OrderWord::Order(paper.id(), paper.signed()));
        }
    }
}
