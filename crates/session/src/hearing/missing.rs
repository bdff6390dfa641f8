//! Who has gone silent without hanging up. A vote takes them off the list within seconds, and the
//! call then looks whole, so they are remembered here.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{DeviceId, Site, Time};

use super::Lost;
use crate::report::Somebody;

/// A shorter silence is a restart or a change of network.
const LOST_AFTER: Duration = Duration::from_secs(3);
/// The most who are remembered, of whom the cleared and then the longest lost go.
const MAX_ABSENT: usize = 1_024;

/// What a look at the call says of one device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Whereabouts {
    /// It is in touch or is heard, perhaps at another site.
    Present(Option<Site>),
    /// It has a seat, or was dropped from one.
    Silent,
    /// It has hung up, or was put out.
    Gone,
}

/// Those of one call, through every move of it.
#[derive(Default)]
pub struct Missing {
    /// The present, each with its site.
    sites: BTreeMap<DeviceId, Option<Site>>,
    absent: BTreeMap<DeviceId, Absence>,
}

struct Absence {
    since: Time,
    /// Whether it was present until then.
    is_dated: bool,
    site: Option<Site>,
    is_cleared: bool,
}

/// Those who were lost at one site, or all the rest, over all calls.
#[derive(Debug, PartialEq)]
pub struct Loss<'a> {
    pub site: Option<&'a str>,
    pub people: Vec<&'a Somebody>,
    /// The names of their calls.
    pub calls: Vec<&'a str>,
    /// How long ago each was lost, where that is known.
    pub seconds: Vec<Option<u64>>,
}

impl Missing {
    /// Takes a look. Whoever it leaves out was left behind by a move, and so is silent.
    pub fn follow(&mut self, now: Time, look: &BTreeMap<DeviceId, Whereabouts>) {
        let left_behind = self.sites.keys().filter(|it| !look.contains_key(it));
        let left_behind = Vec::from_iter(left_behind.map(|it| (*it, Whereabouts::Silent)));
        for (device, whereabouts) in look.iter().map(|it| (*it.0, *it.1)).chain(left_behind) {
            let before = self.sites.remove(&device);
            match whereabouts {
                Whereabouts::Silent => {
                    let (is_dated, site) = (before.is_some(), before.flatten());
                    let absence = Absence { since: now, is_dated, site, is_cleared: false };
                    self.absent.entry(device).or_insert(absence);
                    continue;
                }
                Whereabouts::Present(site) => _ = self.sites.insert(device, site),
                Whereabouts::Gone => {}
            }
            self.absent.remove(&device);
        }
        while self.absent.len() > MAX_ABSENT {
            let oldest = self.absent.iter().min_by_key(|(_, it)| (!it.is_cleared, it.since));
            oldest.map(|(device, _)| *device).and_then(|device| self.absent.remove(&device));
        }
    }

    /// Everybody whom the next look should speak of.
    pub fn known(&self) -> impl Iterator<Item = &DeviceId> {
        self.sites.keys().chain(self.absent.keys())
    }

    pub fn lost(&self, now: Time, is_listed: impl Fn(&DeviceId) -> bool) -> Vec<Lost<DeviceId>> {
        let lost = self.absent.iter().filter(|(_, it)| it.is_shown(now));
        let line = |(device, it): (&DeviceId, &Absence)| Lost {
            who: *device,
            listed: is_listed(device),
            seconds: it.is_dated.then(|| (now - it.since).as_secs()),
            site: it.site.map(|Site([high, low])| format!("{high:02x}{low:02x}")),
        };
        lost.map(line).collect()
    }

    /// A person knows what has become of those who pass the `test`. Gives how many that is.
    pub fn clear(&mut self, now: Time, test: impl Fn(&DeviceId) -> bool) -> usize {
        let meant = self.absent.iter_mut().filter(|(device, it)| it.is_shown(now) && test(device));
        meant.map(|(_, it)| it.is_cleared = true).count()
    }
}

impl Absence {
    fn is_shown(&self, now: Time) -> bool {
        !self.is_cleared && now >= self.since + LOST_AFTER
    }
}

/// One for each site that has lost several, and one for the rest. Takes the name and the lost of each call.
pub fn losses<'a>(calls: impl Iterator<Item = (&'a str, &'a [Lost])>) -> Vec<Loss<'a>> {
    let all = Vec::from_iter(calls.flat_map(|(call, lost)| lost.iter().map(move |it| (call, it))));
    let mut sites = BTreeMap::<&str, Option<&str>>::new();
    for (_, Lost { who, site, .. }) in &all {
        let known = sites.entry(&who.device).or_default();
        *known = known.or(site.as_deref());
    }
    let mut counts = BTreeMap::<_, usize>::new();
    sites.values().for_each(|site| *counts.entry(*site).or_default() += 1);
    let mut losses = BTreeMap::new();
    for (call, Lost { who, seconds, .. }) in all {
        let site = Some(sites[who.device.as_str()]).filter(|site| counts[site] > 1).flatten();
        let new = || Loss { site, people: Vec::new(), calls: Vec::new(), seconds: Vec::new() };
        let loss = losses.entry((site.is_none(), site)).or_insert_with(new);
        loss.seconds.push(*seconds);
        loss.people.extend(loss.people.iter().all(|it| it.device != who.device).then_some(who));
        loss.calls.extend((!loss.calls.contains(&call)).then_some(call));
    }
    let mut losses = Vec::from_iter(losses.into_values());
    for loss in &mut losses {
        crate::names::sort(&mut loss.people, |it| &it.name);
        crate::names::sort(&mut loss.calls, |it| it);
    }
    losses
}
