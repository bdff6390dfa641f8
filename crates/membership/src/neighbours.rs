//! Where other devices may be, whatever call they are in.
//!
//! Every address here is a hint. Anybody on the LAN can make one appear, and a remembered one may
//! belong to another device by now. Only the answer to a knock says who is there.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::DeviceId;

/// Addresses to try when no better one is known. It is bounded, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Neighbours(Arc<Lists>);

#[derive(Clone, Debug, Default)]
struct Lists {
    typed: Vec<SocketAddr>,
    introducers: Vec<SocketAddr>,
    introduced: Vec<SocketAddr>,
    elsewhere: Vec<SocketAddr>,
    nearby: Vec<SocketAddr>,
    met: Vec<(DeviceId, SocketAddr)>,
    own: Vec<SocketAddr>,
    /// These two always follow from the others.
    ranked: Vec<SocketAddr>,
    for_channels: Vec<SocketAddr>,
}

impl Neighbours {
    /// The most addresses that a person can type. The oldest goes first.
    pub const MAX_TYPED: usize = 16;
    /// The most addresses that each of those stands for, if it is a name.
    pub const OF_A_NAME: usize = 4;
    /// The most introducers that are kept. The one that was found first goes first.
    pub const MAX_INTRODUCERS: usize = 4;
    /// The most addresses that are taken from the LAN.
    pub const MAX_NEARBY: usize = 1_024;
    /// The most devices that are remembered. The one met longest ago goes first.
    pub const MAX_MET: usize = crate::MAX_MEMBERS;

    /// All addresses but our own, once each. First come the typed, then the introduced, those on the
    /// LAN that were met before, the rest of the LAN, and the rest of those met.
    pub fn ranked(&self) -> &[SocketAddr] {
        &self.0.ranked
    }

    /// The same, less the introducers who are on none of our channels. Every channel of an
    /// organisation would knock there.
    pub fn for_channels(&self) -> &[SocketAddr] {
        &self.0.for_channels
    }

    /// What a person has typed, newest first.
    pub fn typed(&self) -> &[SocketAddr] {
        &self.0.typed
    }

    /// The typed addresses at which a card holder has answered, newest first. They outlive the run.
    pub fn introducers(&self) -> &[SocketAddr] {
        &self.0.introducers
    }

    /// What the LAN shows now.
    pub fn nearby(&self) -> &[SocketAddr] {
        &self.0.nearby
    }

    /// Where devices were last met, latest first.
    pub fn met(&self) -> &[(DeviceId, SocketAddr)] {
        &self.0.met
    }

    /// Where `device` was last met.
    pub fn address_of(&self, device: &DeviceId) -> Option<SocketAddr> {
        self.0.met.iter().find(|(other, _)| other == device).map(|(_, address)| *address)
    }

    /// Puts an address that a person typed ahead of all others.
    pub fn add_typed(&mut self, address: SocketAddr) {
        self.change(|lists| {
            lists.typed.retain(|other| *other != address);
            lists.typed.insert(0, address);
            lists.typed.truncate(Self::MAX_TYPED * Self::OF_A_NAME);
        });
    }

    /// Takes back [`Self::add_typed`].
    pub fn remove_typed(&mut self, address: SocketAddr) {
        self.change(|lists| lists.typed.retain(|other| *other != address));
    }

    /// Keeps an introducer's address. Returns whether that is news.
    pub fn add_introducer(&mut self, address: SocketAddr) -> bool {
        let news = !self.0.introducers.contains(&address);
        if news {
            self.change(|lists| {
                lists.introducers.insert(0, address);
                lists.introducers.truncate(Self::MAX_INTRODUCERS);
            });
        }
        news
    }

    /// Replaces what introducers have said, and which of them are on none of our channels. Returns
    /// whether that is news.
    pub fn set_introduced(
        &mut self,
        mut introduced: Vec<SocketAddr>,
        elsewhere: Vec<SocketAddr>,
    ) -> bool {
        introduced.sort();
        introduced.dedup();
        let news = introduced != self.0.introduced || elsewhere != self.0.elsewhere;
        if news {
            self.change(|lists| (lists.introduced, lists.elsewhere) = (introduced, elsewhere));
        }
        news
    }

    /// Replaces what the LAN shows.
    pub fn set_nearby(&mut self, mut nearby: Vec<SocketAddr>) {
        nearby.truncate(Self::MAX_NEARBY);
        self.change(|lists| lists.nearby = nearby);
    }

    /// Sets the addresses that lead back to this peer.
    pub fn set_own(&mut self, own: &[SocketAddr]) {
        self.change(|lists| lists.own = own.to_vec());
    }

    /// Notes where devices were met, the latest last. Returns whether any of that is news.
    pub fn remember(&mut self, met: impl IntoIterator<Item = (DeviceId, SocketAddr)>) -> bool {
        let known = BTreeSet::from_iter(&self.0.met);
        let news: Vec<_> = met.into_iter().filter(|one| !known.contains(one)).collect();
        if news.is_empty() {
            return false;
        }
        self.change(|lists| {
            for (device, address) in news {
                lists.met.retain(|(other, _)| *other != device);
                lists.met.insert(0, (device, address));
                lists.met.truncate(Self::MAX_MET);
            }
        });
        true
    }

    fn change(&mut self, edit: impl FnOnce(&mut Lists)) {
        let lists = Arc::make_mut(&mut self.0);
        edit(lists);
        let met = || lists.met.iter().map(|(_, address)| address);
        let nearby = BTreeSet::from_iter(&lists.nearby);
        let both = met().filter(|address| nearby.contains(address));
        let all = lists
            .typed
            .iter()
            .chain(&lists.introduced)
            .chain(both)
            .chain(&lists.nearby)
            .chain(met());
        let mut seen = BTreeSet::from_iter(&lists.own);
        lists.ranked = all.filter(|address| seen.insert(address)).copied().collect();
        lists.for_channels =
            lists.ranked.iter().filter(|it| !lists.elsewhere.contains(it)).copied().collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    fn met(port: u16) -> (DeviceId, SocketAddr) {
        let mut device = [0; 32];
        device[..2].copy_from_slice(&port.to_be_bytes());
        (DeviceId(device), at(port))
    }

    #[test]
    fn the_typed_come_first_and_our_own_never() {
        let mut neighbours = Neighbours::default();
        neighbours.remember([met(1), met(2), met(3)]);
        neighbours.set_nearby(vec![at(9), at(4), at(1), at(5)]);
        neighbours.add_typed(at(5));
        neighbours.set_own(&[at(9)]);
        assert_eq!(neighbours.ranked(), [5, 1, 4, 3, 2].map(at));
    }

    #[test]
    fn a_device_has_one_address_and_the_oldest_is_forgotten() {
        let mut neighbours = Neighbours::default();
        assert!(neighbours.remember((0..556).map(met)));
        assert!(!neighbours.remember([met(555)]));
        assert!(neighbours.remember([(met(100).0, at(999))]));
        assert_eq!(neighbours.met().len(), Neighbours::MAX_MET);
        assert_eq!(neighbours.address_of(&met(100).0), Some(at(999)));
        assert_eq!(neighbours.address_of(&met(0).0), None);
    }
}
