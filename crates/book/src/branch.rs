//! What one branch has voted, and each step that changes it.

use std::collections::BTreeSet;

use muster_base::DeviceId;

use crate::{Bar, BarId, Book, Cards, Node, Standing, Stay};

/// A recovery copies it whole, and a regroup all but the seats.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Branch<D = DeviceId> {
    book: Book<D>,
    open: BTreeSet<D>,
    seats: BTreeSet<Stay<D>>,
    /// Whom it has seated, and who has neither hung up nor been barred. A cancel spares these.
    sat: BTreeSet<Stay<D>>,
    /// Those, and the names that it has only learnt. It is for the roll call alone.
    roll: BTreeSet<Stay<D>>,
}

impl<D> Default for Branch<D> {
    fn default() -> Self {
        let (book, open, seats, sat, roll) = Default::default();
        Self { book, open, seats, sat, roll }
    }
}

impl<D: Copy + Ord> Branch<D> {
    /// One with no seat and no open ticket, in which a device that is alone can decide for its own `book`.
    pub fn of(book: Book<D>, sat: BTreeSet<Stay<D>>) -> Self {
        Self { book, roll: sat.clone(), sat, ..Self::default() }
    }

    /// Its grants, cuts and bars.
    pub fn book(&self) -> &Book<D> {
        &self.book
    }

    /// The tickets that admit.
    pub fn open(&self) -> &BTreeSet<D> {
        &self.open
    }

    /// Its members.
    pub fn seats(&self) -> &BTreeSet<Stay<D>> {
        &self.seats
    }

    /// Its members, and those whom it has dropped.
    pub fn sat(&self) -> &BTreeSet<Stay<D>> {
        &self.sat
    }

    /// Whom a roll call is for.
    pub fn roll(&self) -> &BTreeSet<Stay<D>> {
        &self.roll
    }

    /// The door. Of all that an entrant has `shown`, only its own grant from an open ticket counts.
    pub fn admits(&self, cards: Cards<D>, stay: Stay<D>, shown: &Book<D>) -> bool {
        let mut book = self.book.clone();
        for ticket in self.open.iter().map(|it| Node::Ticket(*it)) {
            shown
                .takers(ticket)
                .filter(|it| *it == stay.into())
                .for_each(|it| book.grant(ticket, it));
        }
        book.read(cards, None).standing(stay) == Standing::Good
    }

    /// Seats a stay that the door admits, in the place of any other of its device.
    pub fn seat(&mut self, stay: Stay<D>, shown: &Book<D>) {
        self.book.take_grants(shown);
        for list in [&mut self.seats, &mut self.sat, &mut self.roll] {
            list.retain(|it| it.device != stay.device);
            list.insert(stay);
        }
    }

    /// Drops the members that fail `test`.
    pub fn keep_seats(&mut self, test: impl Fn(&Stay<D>) -> bool) {
        self.seats.retain(test);
    }

    /// The only step that opens a ticket.
    pub fn invite(&mut self, host: Stay<D>, ticket: D) {
        self.book.grant(host.into(), Node::Ticket(ticket));
        self.open.insert(ticket);
    }

    /// A member's person says that a doubted stay belongs.
    pub fn let_in(&mut self, host: Stay<D>, stay: Stay<D>) {
        self.book.grant(host.into(), stay.into());
    }

    /// Ends a stay.
    pub fn hang_up(&mut self, cards: Cards<D>, stay: Stay<D>) {
        self.book.hang_up(stay);
        self.tidy(cards);
    }

    /// Cuts every ticket. Each keeps only the lines of those who have sat here.
    pub fn cancel(&mut self, cards: Cards<D>) {
        let lines = self.book.read(cards, None).lines(&self.sat);
        for ticket in self.book.tickets().into_iter().map(Node::Ticket) {
            self.book
                .cut(ticket, self.book.takers(ticket).filter(|it| lines.contains(it)).collect());
        }
        self.open.clear();
    }

    /// A bar of `subject`, which keeps those of its grants that are on the lines of the rest.
    pub fn bar_of(&self, cards: Cards<D>, subject: D, id: BarId) -> Bar<D> {
        let rest = self.sat.iter().copied().filter(|it| it.device != subject).collect();
        let lines = self.book.read(cards, None).lines(&rest);
        let grants = self.book.grants().filter(|(giver, _)| giver.device() == Some(subject));
        Bar { subject, id, keeps: grants.map(|it| it.1).filter(|it| lines.contains(it)).collect() }
    }

    /// Bars `subject`, and cancels the tickets.
    pub fn expel(&mut self, cards: Cards<D>, subject: D, id: BarId) {
        self.enact(cards, vec![self.bar_of(cards, subject, id)]);
    }

    /// Starts a regroup or a new call with its founder's `own` book. True if that brings a new bar, which
    /// cancels the tickets.
    pub fn found(&mut self, cards: Cards<D>, own: &Book<D>) -> bool {
        self.learn(cards, own, &BTreeSet::new(), &BTreeSet::new());
        let new = own.bars().filter(|bar| !self.book.is_barred(&bar.subject));
        let spare_ours = |bar: &Bar<D>| Bar {
            keeps: &bar.keeps | &self.bar_of(cards, bar.subject, bar.id).keeps,
            ..*bar
        };
        let new = Vec::from_iter(new.map(spare_ours));
        let is_any = !new.is_empty();
        if is_any {
            self.enact(cards, new);
        }
        is_any
    }

    /// Takes what a seated entrant brings: its own `book`, and the `roll` and `sat` of the branch that it has left.
    /// That adds no bar, opens no ticket, and takes no line from anybody whom either branch has seated.
    pub fn learn(
        &mut self,
        cards: Cards<D>,
        book: &Book<D>,
        roll: &BTreeSet<Stay<D>>,
        sat: &BTreeSet<Stay<D>>,
    ) {
        self.book.take_grants(book);
        self.roll.extend(roll);
        let lines = self.book.read(cards, None).lines(&(&self.sat | sat));
        for (node, keeps) in book.cuts() {
            let spared = self.book.takers(node).filter(|it| lines.contains(it));
            self.book.cut(node, spared.chain(keeps.iter().copied()).collect());
        }
        self.tidy(cards);
    }

    /// See [`Book::forget_hang_up`].
    pub fn forget_hang_up(&mut self, stay: Stay<D>) {
        self.book.forget_hang_up(stay);
    }

    /// See [`Book::forget_cancel`].
    pub fn forget_cancel(&mut self, ticket: D) {
        self.book.forget_cancel(ticket);
    }

    fn enact(&mut self, cards: Cards<D>, bars: Vec<Bar<D>>) {
        bars.into_iter().for_each(|bar| self.book.bar(bar));
        self.tidy(cards);
        self.cancel(cards);
    }

    /// Brings the lists into line with the book.
    fn tidy(&mut self, cards: Cards<D>) {
        let reading = self.book.read(cards, None);
        for list in [&mut self.seats, &mut self.sat, &mut self.roll] {
            list.retain(|it| matches!(reading.standing(*it), Standing::Good | Standing::Doubted));
        }
        let is_open = |ticket| reading.reaches(ticket) && !self.book.is_cut(ticket);
        self.open.retain(|it| is_open(Node::Ticket(*it)));
    }
}
