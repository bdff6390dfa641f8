//! Finds a link by its peer or its tag, and remembers what must outlive it.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use litemap::LiteMap;
use muster_base::{IdMap, Incarnation};
use muster_net::Site;

use crate::frame::Prefix;
use crate::link::Link;
use crate::seal::{Agreement, Tag};

/// So many closed links are remembered.
const MAX_CLOSED: usize = 256;

/// Names one link. A later link may get its place in the table, but never its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    place: usize,
    /// How many links were opened before it.
    serial: u64,
}

#[derive(Default)]
pub(crate) struct Table {
    places: Vec<Option<(Slot, Box<Link>)>>,
    opened: u64,
    by_peer: LiteMap<Incarnation, Slot>,
    /// The same in no order, which is quicker to search.
    index: IdMap<Incarnation, Slot>,
    /// Sorted. Tags are short, so two links may share one.
    by_tag: Vec<(Tag, Slot)>,
    /// How many members are at each site, or at none.
    census: LiteMap<Option<Site>, usize>,
    members: usize,
    /// How many links bear each site's label, guests' too.
    labels: LiteMap<Site, usize>,
    high_water: u64,
    /// For each closed link, a counter above all that its peer is known to have used.
    floors: Closed<u64>,
    /// Those of former members, who may come back. Nothing is sealed or opened with them meanwhile.
    agreements: Closed<Agreement>,
}

/// What is left of the links that were closed last.
struct Closed<T>(VecDeque<(Incarnation, T)>);

impl<T> Default for Closed<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Closed<T> {
    fn add(&mut self, peer: Incarnation, left: T) {
        if self.0.len() == MAX_CLOSED {
            self.0.pop_front();
        }
        self.0.push_back((peer, left));
    }

    fn take(&mut self, peer: &Incarnation) -> Option<T> {
        Some(self.0.remove(self.0.iter().position(|it| it.0 == *peer)?)?.1)
    }
}

impl Table {
    /// Above every counter and message id that a closed link used, so a new link's start here.
    pub fn high_water(&self) -> u64 {
        self.high_water
    }

    /// For a link to `peer` that is being opened: where its counters start, and what we had agreed.
    pub fn take_closed(&mut self, peer: &Incarnation) -> (u64, Option<Agreement>) {
        (self.floors.take(peer).unwrap_or(0), self.agreements.take(peer))
    }

    pub fn insert(&mut self, link: Link) -> Slot {
        let place = self.places.iter().position(Option::is_none).unwrap_or_else(|| {
            self.places.push(None);
            self.places.len() - 1
        });
        let slot = Slot { place, serial: self.opened };
        self.opened += 1;
        self.by_peer.insert(link.peer, slot);
        self.index.insert(link.peer, slot);
        let entry = (link.seal.tag(), slot);
        self.by_tag.insert(self.by_tag.partition_point(|other| *other < entry), entry);
        self.places[place] = Some((slot, Box::new(link)));
        self.count(slot, 1);
        slot
    }

    pub fn remove(&mut self, peer: &Incarnation) {
        let Some(slot) = self.by_peer.remove(peer) else { return };
        self.index.remove(peer);
        self.count(slot, -1);
        let (_, link) = self.places[slot.place].take().expect("an open link");
        let (sent, floor) = link.marks();
        self.high_water = self.high_water.max(sent);
        self.floors.add(*peer, floor);
        if link.was_member {
            self.agreements.add(*peer, link.seal.agreement);
        }
        self.by_tag.retain(|entry| entry.1 != slot);
        self.forget_relay(slot);
    }

    /// The only way to `change` a link's role or site, since those are counted.
    pub fn recount(&mut self, slot: Slot, change: impl FnOnce(&mut Link)) {
        self.count(slot, -1);
        change(&mut self[slot]);
        self.count(slot, 1);
    }

    pub fn set_site(&mut self, slot: Slot, site: Option<Site>) {
        if self[slot].reception.site != site {
            self.recount(slot, |link| link.reception.site = site);
        }
    }

    /// How many members are at `site`, and how many are not.
    pub fn members_at(&self, site: Option<Site>) -> (usize, usize) {
        let there = self.census.get(&site).copied().unwrap_or(0);
        (there, self.members - there)
    }

    /// How many links bear the label of `site`.
    pub fn labelled(&self, site: Site) -> usize {
        self.labels.get(&site).copied().unwrap_or(0)
    }

    /// Whether more links than `count` bear any one label.
    pub fn has_label_on_over(&self, count: usize) -> bool {
        self.labels.values().any(|links| *links > count)
    }

    fn count(&mut self, slot: Slot, change: isize) {
        if let Some(site) = self[slot].reception.site {
            match self.labelled(site).strict_add_signed(change) {
                0 => self.labels.remove(&site),
                links => self.labels.insert(site, links),
            };
        }
        if self[slot].is_member() {
            let site = self[slot].reception.site;
            match self.members_at(site).0.strict_add_signed(change) {
                0 => self.census.remove(&site),
                there => self.census.insert(site, there),
            };
            self.members = self.members.strict_add_signed(change);
        }
    }

    /// Takes every link off the relay in `slot`.
    pub fn forget_relay(&mut self, slot: Slot) {
        self.links_mut().for_each(|link| link.paths.forget_relay(slot));
    }

    pub fn find(&self, peer: &Incarnation) -> Option<Slot> {
        self.index.get(peer).copied()
    }

    pub fn with_tag(&self, tag: Tag) -> impl Iterator<Item = Slot> {
        let start = self.by_tag.partition_point(|entry| entry.0 < tag);
        self.by_tag[start..].iter().take_while(move |entry| entry.0 == tag).map(|entry| entry.1)
    }

    pub fn with_prefix(&self, prefix: &Prefix) -> impl Iterator<Item = Slot> {
        let peers = self.by_peer.as_slice();
        let from_there = peers[peers.partition_point(|(peer, _)| peer.0[..] < prefix[..])..].iter();
        from_there.take_while(|(peer, _)| peer.0.starts_with(prefix)).map(|&(_, slot)| slot)
    }

    pub fn peers(&self) -> impl Iterator<Item = Incarnation> {
        self.by_peer.keys().copied()
    }

    /// The open links, in the order of their places.
    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Link)> {
        self.places.iter().flatten().map(|(slot, link)| (*slot, &**link))
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.iter().map(|(slot, _)| slot)
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.iter().map(|(_, link)| link)
    }

    pub fn links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.places.iter_mut().flatten().map(|(_, link)| &mut **link)
    }

    pub fn len(&self) -> usize {
        self.by_peer.len()
    }

    /// Every link's place is below this.
    pub fn places(&self) -> usize {
        self.places.len()
    }

    pub fn at_place(&mut self, place: usize) -> Option<(Slot, &mut Link)> {
        self.places[place].as_mut().map(|(slot, link)| (*slot, &mut **link))
    }

    /// `None` once that link has been closed.
    pub fn get(&self, slot: Slot) -> Option<&Link> {
        self.places[slot.place].as_ref().filter(|it| it.0 == slot).map(|it| &*it.1)
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Link> {
        self.at_place(slot.place).filter(|it| it.0 == slot).map(|it| it.1)
    }
}

impl Index<Slot> for Table {
    type Output = Link;

    fn index(&self, slot: Slot) -> &Link {
        self.get(slot).expect("an open link")
    }
}

impl IndexMut<Slot> for Table {
    fn index_mut(&mut self, slot: Slot) -> &mut Link {
        self.get_mut(slot).expect("an open link")
    }
}

#[cfg(test)]
mod tests {
    use muster_base::{Random, Time};

    use super::*;
    use crate::link::Common;
    use crate::seal::{IncarnationSecret, Seal};

    #[test]
    fn the_name_of_a_closed_link_never_leads_to_the_next() {
        let (now, mut random) = (Time::default(), Random::from_seed([1; 32]));
        let (secret, mut common) =
            (IncarnationSecret::new(&mut random), Common::new(random.fork()));
        let mut link = || {
            let peer = IncarnationSecret::new(&mut random).incarnation;
            let agreement = Agreement::new(&secret, &peer).unwrap();
            let seal = Seal::new(agreement, &secret.incarnation, &peer, 0);
            Link::new(now, peer, seal, 0, &mut common)
        };
        let mut table = Table::default();
        let closed = table.insert(link());
        table.remove(&table[closed].peer.clone());
        let next = table.insert(link());
        assert_eq!(table.places(), 1);
        assert!(table.get(closed).is_none() && table.get_mut(closed).is_none());
        assert!(table.get(next).is_some() && next != closed);
    }
}
