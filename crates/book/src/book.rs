//! Grants, cuts and bars, and how they are read.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::DeviceId;

use crate::{Cards, Node, Stay};

/// All that bears on who may be in a call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Book<D = DeviceId> {
    /// The first of each has signed for the second.
    grants: BTreeSet<(Node<D>, Node<D>)>,
    /// Each cancelled ticket and each ended stay, with those of its grants that still count.
    cuts: BTreeMap<Node<D>, BTreeSet<Node<D>>>,
    bars: BTreeSet<Bar<D>>,
}

/// One decision to keep a device out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bar<D = DeviceId> {
    pub(crate) subject: D,
    pub(crate) id: BarId,
    /// Those of the subject's grants that still count.
    pub(crate) keeps: BTreeSet<Node<D>>,
}

/// Tells two decisions about one device apart, so that people can lift one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BarId(pub u64);

/// What a book says of a stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// A line of grants leads to it, which each cut and bar on the way has kept.
    Good,
    /// None does. Only a person can say whether it belongs.
    Doubted,
    /// It has ended.
    HungUp,
    /// Its device is kept out.
    Barred,
}

/// A book, with its lines of grants followed.
pub struct Reading<'a, D = DeviceId> {
    book: &'a Book<D>,
    cards: Cards<'a, D>,
    reader: Option<D>,
    granted: BTreeSet<Node<D>>,
}

impl<D> Default for Book<D> {
    fn default() -> Self {
        Self { grants: BTreeSet::new(), cuts: BTreeMap::new(), bars: BTreeSet::new() }
    }
}

impl<D: Copy + Ord> Book<D> {
    /// Follows the lines of grants. A device that is the `reader` also trusts its own stays.
    pub fn read<'a>(&'a self, cards: Cards<'a, D>, reader: Option<D>) -> Reading<'a, D> {
        let mut reading = Reading { book: self, cards, reader, granted: BTreeSet::new() };
        let roots = self.grants().map(|(giver, _)| giver).filter(|it| reading.is_root(*it));
        let mut givers = Vec::from_iter(roots);
        givers.dedup();
        while let Some(giver) = givers.pop() {
            for taker in self.takers(giver) {
                if reading.counts(giver, taker) && reading.granted.insert(taker) {
                    givers.push(taker);
                }
            }
        }
        reading
    }

    /// Takes in all of `other`. No order or repetition of joins changes the result.
    pub fn join(&mut self, other: &Self) {
        self.take_grants(other);
        self.take_cuts(other);
        self.bars.extend(other.bars.iter().cloned());
    }

    /// Takes in the grants alone. They prove who signed them, and not that they still count.
    pub fn take_grants(&mut self, other: &Self) {
        self.grants.extend(&other.grants);
    }

    /// Takes in the cuts alone. Two of one node keep what both keep.
    pub fn take_cuts(&mut self, other: &Self) {
        other.cuts.iter().for_each(|(node, keeps)| self.cut(*node, keeps.clone()));
    }

    /// This book, as it reads with the grants of `other`.
    pub fn shown(&self, other: &Self) -> Self {
        let mut shown = self.clone();
        shown.take_grants(other);
        shown
    }

    /// Notes that `giver` has signed for `taker`.
    pub fn grant(&mut self, giver: Node<D>, taker: Node<D>) {
        self.grants.insert((giver, taker));
    }

    /// Each giver and taker.
    pub fn grants(&self) -> impl Iterator<Item = (Node<D>, Node<D>)> {
        self.grants.iter().copied()
    }

    /// Whom and what `giver` has signed for.
    pub fn takers(&self, giver: Node<D>) -> impl Iterator<Item = Node<D>> {
        let from = self.grants.range((giver, Node::Root)..);
        from.take_while(move |it| it.0 == giver).map(|it| it.1)
    }

    /// Every ticket that has been given out.
    pub fn tickets(&self) -> BTreeSet<D> {
        self.grants().filter_map(|(_, taker)| taker.ticket()).collect()
    }

    /// Ends `stay`. What it has granted so far still counts.
    pub fn hang_up(&mut self, stay: Stay<D>) {
        self.cut(stay.into(), self.takers(stay.into()).collect());
    }

    /// Whether that ticket is cancelled, or that stay has ended.
    pub fn is_cut(&self, node: impl Into<Node<D>>) -> bool {
        self.cuts.contains_key(&node.into())
    }

    /// Each cut, and what it keeps.
    pub fn cuts(&self) -> impl Iterator<Item = (Node<D>, &BTreeSet<Node<D>>)> {
        self.cuts.iter().map(|(node, keeps)| (*node, keeps))
    }

    /// Cuts `node`. No more of its grants count than are among `keeps`.
    pub fn cut(&mut self, node: Node<D>, keeps: BTreeSet<Node<D>>) {
        let narrow = |ours: &mut BTreeSet<_>| ours.retain(|it| keeps.contains(it));
        self.cuts.entry(node).and_modify(narrow).or_insert(keeps);
    }

    /// Adds a bar.
    pub fn bar(&mut self, bar: Bar<D>) {
        self.bars.insert(bar);
    }

    /// All of them.
    pub fn bars(&self) -> impl Iterator<Item = &Bar<D>> {
        self.bars.iter()
    }

    /// Whether some bar names `device`.
    pub fn is_barred(&self, device: &D) -> bool {
        self.bars().any(|bar| bar.subject == *device)
    }

    /// Whom they name.
    pub fn barred(&self) -> BTreeSet<D> {
        self.bars().map(Bar::subject).collect()
    }

    /// Takes out the bars that the people have `refused`.
    pub fn lift(&mut self, refused: impl Fn(BarId) -> bool) {
        self.bars.retain(|bar| !refused(bar.id));
    }

    /// Forgets every grant, as a device does when it hangs up. Its cuts and bars outlast the call.
    pub fn forget_grants(&mut self) {
        self.grants.clear();
    }

    /// Forgets an ended stay and its grants, unless it is on somebody's line or a person let it in.
    pub fn forget_hang_up(&mut self, stay: Stay<D>) {
        let node = stay.into();
        let mut givers = self.grants().filter(|it| it.1 == node).map(|it| it.0);
        let came_on_tickets = givers.all(|giver| giver.ticket().is_some());
        drop(givers);
        if came_on_tickets && self.keeps_nothing(node) {
            self.cuts.remove(&node);
            self.grants.retain(|it| it.1 != node);
            self.cuts.values_mut().for_each(|keeps| _ = keeps.remove(&node));
        }
    }

    /// Forgets a cancelled ticket and its grants, unless it is on somebody's line.
    pub fn forget_cancel(&mut self, ticket: D) {
        let node = Node::Ticket(ticket);
        if self.keeps_nothing(node) {
            self.cuts.remove(&node);
            self.grants.retain(|it| it.0 != node && it.1 != node);
        }
    }

    /// Whether `node` is cut, and none of its grants count.
    pub fn keeps_nothing(&self, node: Node<D>) -> bool {
        self.cuts.get(&node).is_some_and(BTreeSet::is_empty)
    }
}

impl<D: Copy> Bar<D> {
    /// Whom it keeps out.
    pub fn subject(&self) -> D {
        self.subject
    }

    /// Which decision it is.
    pub fn id(&self) -> BarId {
        self.id
    }
}

impl<D: Copy + Ord> Reading<'_, D> {
    /// The one answer: for the door, for who hears, for the screens and for the log.
    pub fn standing(&self, stay: Stay<D>) -> Standing {
        if self.book.is_barred(&stay.device) {
            Standing::Barred
        } else if self.book.is_cut(stay) {
            Standing::HungUp
        } else if self.reaches(stay.into()) {
            Standing::Good
        } else {
            Standing::Doubted
        }
    }

    /// Those of `stays` that are [`Standing::Good`].
    pub fn good(&self, stays: &BTreeSet<Stay<D>>) -> BTreeSet<Stay<D>> {
        stays.iter().copied().filter(|it| self.standing(*it) == Standing::Good).collect()
    }

    /// The good among `stays`, and all that is on their lines.
    pub(crate) fn lines(&self, stays: &BTreeSet<Stay<D>>) -> BTreeSet<Node<D>> {
        let mut lines = BTreeSet::from_iter(self.good(stays).into_iter().map(Node::Stay));
        let mut takers = Vec::from_iter(lines.iter().copied());
        while let Some(taker) = takers.pop() {
            for (giver, _) in self.book.grants().filter(|it| it.1 == taker) {
                if self.reaches(giver) && self.counts(giver, taker) && lines.insert(giver) {
                    takers.push(giver);
                }
            }
        }
        lines
    }

    pub(crate) fn reaches(&self, node: Node<D>) -> bool {
        self.is_root(node) || self.granted.contains(&node)
    }

    fn is_root(&self, node: Node<D>) -> bool {
        let is_trusted = |it: D| Some(it) == self.reader || self.cards.are_held_by(&it);
        node == Node::Root || node.device().is_some_and(is_trusted)
    }

    fn counts(&self, giver: Node<D>, taker: Node<D>) -> bool {
        let mut bars = self.book.bars().filter(|bar| Some(bar.subject) == giver.device());
        giver.device().is_none_or(|it| self.cards.let_grant(&it))
            && self.book.cuts.get(&giver).is_none_or(|keeps| keeps.contains(&taker))
            && bars.all(|bar| bar.keeps.contains(&taker))
    }
}

#[cfg(test)]
mod tests {
    use muster_base::Random;

    use super::*;
    use crate::StayId;

    fn any_node(random: &mut Random) -> Node<usize> {
        match random.below(7) {
            0 => Node::Root,
            1 | 2 => Node::Ticket(random.below(3)),
            _ => Stay { device: random.below(4), id: StayId::default() }.into(),
        }
    }

    fn any_book(random: &mut Random) -> Book<usize> {
        let mut book = Book::default();
        for id in 0..random.below(16) as u64 {
            let (node, keeps) = (any_node(random), [(); 3].map(|()| any_node(random)));
            match random.below(10) {
                0 => book.bar(Bar { subject: random.below(4), id: BarId(id), keeps: keeps.into() }),
                1 | 2 => book.cut(node, keeps.into()),
                _ => book.grant(node, keeps[0]),
            }
        }
        book
    }

    fn joined<const N: usize>(books: [&Book<usize>; N]) -> Book<usize> {
        let mut all = books[0].clone();
        books[1..].iter().for_each(|book| all.join(book));
        all
    }

    #[test]
    fn no_order_or_repetition_of_joins_changes_the_result() {
        let mut random = Random::from_seed([1; 32]);
        for _ in 0..2_000 {
            let [a, b, c] = &[(); 3].map(|()| any_book(&mut random));
            assert_eq!(joined([a, b, c]), joined([&joined([c, b]), a, b]));
        }
    }

    #[test]
    fn more_cuts_and_bars_make_no_stay_good() {
        let mut random = Random::from_seed([2; 32]);
        let stays = (0..4).map(|device| Stay { device, id: StayId::default() }).collect();
        let good = |book: &Book<usize>| book.read(Cards::NotAsked, None).good(&stays);
        let mut lost = 0;
        for _ in 0..2_000 {
            let [book, mut other] = [(); 2].map(|()| any_book(&mut random));
            other.forget_grants();
            let (before, after) = (good(&book), good(&joined([&book, &other])));
            assert!(after.is_subset(&before), "{book:?} {other:?}");
            lost += before.len() - after.len();
        }
        assert!(lost > 100, "the cuts hit nobody");
    }
}
