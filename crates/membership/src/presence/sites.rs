//! A site is lost and found as one.
//!
//! Its members' beats were due at different times, so after a cut each seems to have been silent for
//! a different while, and after a heal each is heard at a different moment. To judge them one by one
//! would drop half of a site that was blocked for a second.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{DeviceId, IdMap, Time};
use muster_net::Site;

use super::{Presence, Reach};
use crate::View;
use crate::message::Status;
use crate::tuning::FEW;

/// Fewer members may well fall silent together by chance.
const LEAST: usize = 3;

#[derive(Default)]
pub(super) struct Sites {
    /// Where each member, and each of the absent, was last known to share a site.
    homes: IdMap<DeviceId, Site>,
    /// When each site was last silent as a whole.
    lost_at: BTreeMap<Site, Time>,
    /// Those of more than a few seats.
    large: Vec<Site>,
}

impl Presence {
    /// The site at which `device` was last, if it shared that.
    pub fn site_of(&self, device: &DeviceId) -> Option<Site> {
        self.sites.homes.get(device).copied()
    }

    /// Whether `device` shares its site with more than a few.
    pub fn is_at_large_site(&self, device: &DeviceId) -> bool {
        self.site_of(device).is_some_and(|site| self.sites.large.contains(&site))
    }

    /// Whether `device` is one of a site's several, and we are not.
    pub(super) fn is_abroad(&self, device: &DeviceId) -> bool {
        let own = self.hub.me().and_then(|me| self.site_of(&me));
        self.site_of(device).is_some_and(|it| Some(it) != own && self.sites.large.contains(&it))
    }

    /// Whether the survey made `at` that time found all of the site of `seat` silent.
    pub(super) fn was_lost_with_site(&self, seat: &Reach, at: Time) -> bool {
        seat.home.is_some_and(|site| self.sites.lost_at.get(&site) == Some(&at))
    }

    /// Whether it bears on others that `seat` now says it is at `site`. A bulletin leaves out a site that
    /// nobody shares, so what is said of such a one changes all the time.
    pub(super) fn changes_sites(&self, seat: &Reach, site: Option<Site>) -> bool {
        let is_at_either = |it: &Reach| it.home.is_some() && [site, seat.home].contains(&it.home);
        site != seat.home
            && self.seats.iter().any(|it| it.device != seat.device && is_at_either(it))
    }

    /// Notes where each seat is, and counts the absence of a site's members from its last word.
    pub(super) fn survey_sites(&mut self, now: Time, view: &View) {
        let mut sites = BTreeMap::<Site, (usize, Duration)>::new();
        let Sites { homes, lost_at, large } = &mut self.sites;
        for seat in &mut self.seats {
            match seat.status.site {
                Some(site) => _ = homes.insert(seat.device, site),
                None if seat.status != Status::default() => _ = homes.remove(&seat.device),
                None => {}
            }
            seat.home = seat.status.site.or_else(|| homes.get(&seat.device).copied());
            if let Some(site) = seat.home {
                let (members, silence) = sites.entry(site).or_insert((0, Duration::MAX));
                (*members, *silence) = (*members + 1, seat.silence.min(*silence));
            }
        }
        if homes.len() > view.seats.len() + view.absent.len() {
            homes
                .retain(|device, _| view.seat(device).is_some() || view.absentee(device).is_some());
        }
        sites.retain(|_, (members, _)| *members >= LEAST);
        *large = sites.iter().filter(|it| it.1.0 > FEW).map(|it| *it.0).collect();
        lost_at.retain(|site, _| sites.contains_key(site));
        let lately = self.lately();
        let lost_at = &mut self.sites.lost_at;
        lost_at.extend(sites.iter().filter(|it| it.1.1 > lately).map(|it| (*it.0, now)));
        for seat in &mut self.seats {
            let Some(site) = &seat.home else { continue };
            seat.absence = match lost_at.get(site) {
                Some(at) if *at == now => sites[site].1,
                Some(at) => seat.silence.min(now - *at),
                None => seat.silence,
            };
        }
    }

    /// The site of `me`, if that is a large one, and could have no quorum without the others. The call
    /// is then to be found only abroad.
    pub fn blocked_site(&self, me: &DeviceId) -> Option<Site> {
        let site = self.site_of(me)?;
        let there = self.seats.iter().filter(|it| it.home == Some(site)).count();
        (there > FEW && 2 * there <= self.seats.len()).then_some(site)
    }

    /// The hub's site, if the call would keep its quorum without all who are there.
    pub(super) fn site_to_outlive(&self) -> Option<Site> {
        let site = self.site_of(&self.hub()?)?;
        let present = || self.seats.iter().filter(|it| it.present);
        let there = present().filter(|it| it.home == Some(site)).count();
        (there >= LEAST && 2 * (present().count() - there) > self.seats.len()).then_some(site)
    }
}
