//! Who shares a site, and so the link between two sites: their *backhaul*.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{Incarnation, Time, ms};
use muster_net::Site;

use super::Links;
use crate::table::Slot;

/// A site from which nothing has come for so long may have been cut off as a whole.
const BLOCKED: Duration = ms(600);
/// Among more members, two bear one label by chance in over 1% of calls.
const BY_CHANCE: usize = 32;

impl Links {
    /// Says what the host calls its network, if it can tell.
    pub fn set_network(&mut self, now: Time, network: Option<Site>) {
        self.network = network;
        self.group.iter_mut().for_each(|group| group.camping.set_given(now, network));
    }

    /// Our site, which every member must be told.
    pub fn site(&self) -> Option<Site> {
        self.group.as_ref().map(|group| group.camping.site()).or(self.network)
    }

    /// The same, if we have lately heard multicast there.
    pub fn camp(&self) -> Option<Site> {
        let camping = self.group.as_ref().map(|group| &group.camping);
        camping.filter(|it| it.hears()).map(|it| it.site())
    }

    /// The site that `peer` was last said to be at. One that no other member shares may be left unsaid.
    pub fn site_of(&self, peer: &Incarnation) -> Option<Site> {
        self.table[self.table.find(peer)?].reception.site
    }

    /// Takes what `peer`, or a bulletin, says of its site.
    pub fn set_site(&mut self, peer: &Incarnation, site: Option<Site>) {
        self.table.find(peer).into_iter().for_each(|slot| self.table.set_site(slot, site));
    }

    /// The same of whether it hears multicast there.
    pub fn set_in_camp(&mut self, peer: &Incarnation, hears: bool) {
        if let Some(slot) = self.table.find(peer) {
            self.table[slot].reception.in_camp = Some(hears);
        }
    }

    /// Whether `peer` shares our site, so that what passes between us crosses no backhaul.
    pub fn is_near(&self, peer: &Incarnation) -> bool {
        self.site_of(peer).is_some_and(|site| Some(site) == self.site())
    }

    /// Whether the way to `peer` takes a backhaul that others share, even if it alone is beyond ours.
    pub fn is_past_a_backhaul(&self, peer: &Incarnation) -> bool {
        self.is_abroad(peer) || self.has_site_mates() && !self.is_near(peer)
    }

    /// See [`muster_net::Way::abroad`].
    pub fn is_abroad(&self, peer: &Incarnation) -> bool {
        self.table.find(peer).is_some_and(|slot| self.crosses(slot))
    }

    /// Our site, if there is another. Only its members then tell of our uplink: a backhaul's queue
    /// must not pass for a cap, which would slow all that we say within the site.
    pub(super) fn uplink_site(&self) -> Option<Site> {
        let sites = || self.member_sites().filter_map(|it| it.1);
        let own = self.site().filter(|_| self.has_site_mates())?;
        let mut others: Vec<_> = sites().filter(|site| *site != own).collect();
        others.sort_unstable();
        others.windows(2).any(|two| two[0] == two[1]).then_some(own)
    }

    /// Whether the way to `slot` takes a link that others share, where they could serve it instead.
    pub(super) fn crosses(&self, slot: Slot) -> bool {
        let Some(link) = self.table.get(slot) else { return false };
        let (own, theirs) = (self.site(), link.reception.site);
        match theirs {
            _ if theirs == own => false,
            Some(_) if self.shares_its_site(slot) => true,
            None if !link.is_member() => false,
            _ => self.has_site_mates() && self.table.members_at(own).1 > link.is_member().into(),
        }
    }

    /// Whether the way to anybody does. Most calls have no site, which shows without a look at each link.
    pub(super) fn has_backhaul(&self) -> bool {
        (self.has_site_mates() || self.table.has_label_on_over(self.fewest_mates()))
            && self.table.slots().any(|slot| self.crosses(slot))
    }

    pub(super) fn shares_its_site(&self, slot: Slot) -> bool {
        let (link, site) = (&self.table[slot], self.table[slot].reception.site);
        site.is_some()
            && self.table.members_at(site).0 >= self.fewest_mates() + usize::from(link.is_member())
    }

    /// Those of `slots` for whom one copy could cross, in sets: each other site's, and then the *loose*,
    /// who share no site. Those count as one set if we have mates, since it is our own link that they fill.
    pub(super) fn crossings(&self, slots: &[Slot]) -> Vec<Vec<Slot>> {
        let (mut sites, own) = (BTreeMap::<_, Vec<_>>::new(), self.site());
        for &slot in slots {
            let site = self.table[slot].reception.site;
            let is_shared = self.shares_its_site(slot);
            if site != own && (is_shared || self.has_site_mates()) {
                sites.entry(site.filter(|_| is_shared)).or_default().push(slot);
            }
        }
        sites.into_values().rev().collect()
    }

    /// The other members who are beyond the same link as `slot`.
    pub(super) fn beside(&self, slot: Slot) -> Vec<Slot> {
        let others = self.member_sites().map(|it| it.0).filter(|it| *it != slot);
        let sets = self.crossings(&Vec::from_iter(others.chain([slot])));
        let mut set = sets.into_iter().find(|set| set.contains(&slot)).unwrap_or_default();
        set.pop();
        set
    }

    /// The peer in `slot` is heard directly, for the first time since `last_at`. If none of its site
    /// has been meanwhile, all who are lost there are tried afresh, before any bridge is.
    pub(super) fn find_site(&mut self, now: Time, slot: Slot, last_at: Time) {
        let site = self.table[slot].reception.site;
        let is_alone = || site.is_none_or(|site| self.table.labelled(site) == 1);
        if now - last_at < BLOCKED || is_alone() || site == self.site() {
            return;
        }
        let mates = || self.links().filter(|it| it.0 != slot && it.1.reception.site == site);
        if mates().all(|(_, link)| link.seen_at.is_none() || now - link.seen_directly_at >= BLOCKED)
        {
            for mate in Vec::from_iter(mates().filter(|it| it.1.is_lost(now)).map(|it| it.0)) {
                self.table[mate].forgive(now, &self.common);
                self.settle(now, mate);
            }
        }
    }

    /// Whether others share a site and we do not. A bundle may then leave as one datagram, for an envoy.
    pub fn is_outpost(&self) -> bool {
        self.common.has_sites && !self.has_site_mates()
    }

    pub(super) fn has_site_mates(&self) -> bool {
        self.site().is_some_and(|own| self.table.members_at(Some(own)).0 >= self.fewest_mates())
    }

    /// How many others must bear a member's label for that to show a site.
    fn fewest_mates(&self) -> usize {
        1 + usize::from(self.table.len() > BY_CHANCE)
    }

    fn member_sites(&self) -> impl Iterator<Item = (Slot, Option<Site>)> {
        self.links().filter(|it| it.1.is_member()).map(|(slot, link)| (slot, link.reception.site))
    }
}
