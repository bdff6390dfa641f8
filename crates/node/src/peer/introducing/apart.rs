//! Noticing that some of a channel's people stay in another call, though an introducer hears us all.
//!
//! Two calls that can reach each other merge in a second or two. So it takes two sightings some way
//! apart, since one may be of a newcomer, or of a device that has died since.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::Alias;

use super::session::{CallPrint, ListingTag, Sighting};

/// For how long the others must have been seen to stay apart.
const LASTING: Duration = ms(4_000);
/// They are forgotten once they have not asked the introducer for this long.
const STALE: Duration = ms(45_000);

#[derive(Default)]
pub struct Apart(BTreeMap<(ListingTag, Others), Seen>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Others {
    In(CallPrint),
    Outside(Alias),
}

struct Seen {
    first: Time,
    last: Time,
    who: Alias,
}

impl Apart {
    /// Takes an introducer's reply. Returns whether a second look is worth having soon.
    pub fn handle_sightings(&mut self, now: Time, sightings: &[Sighting]) -> bool {
        for Sighting { channel, call, who, age_ms } in sightings {
            let key = (*channel, call.map_or(Others::Outside(*who), Others::In));
            let last =
                Time::from_micros(now.as_micros().saturating_sub(u64::from(*age_ms) * 1_000));
            let seen = self.0.entry(key).or_insert(Seen { first: now, last, who: *who });
            (seen.last, seen.who) = (seen.last.max(last), *who);
        }
        self.0.retain(|_, seen| now - seen.last < STALE);
        sightings.iter().any(|it| self.lasting(now, it.channel).next().is_none())
    }

    /// Forgets the channels that no introducer names any more, and those whose call has changed here.
    pub fn retain(&mut self, is_kept: impl Fn(&ListingTag) -> bool) {
        self.0.retain(|(channel, _), _| is_kept(channel));
    }

    /// One of each group on `channel` that has stayed apart.
    pub fn lasting(&self, now: Time, channel: ListingTag) -> impl Iterator<Item = Alias> {
        let all = self.0.iter().filter(move |((other, _), _)| *other == channel).map(|(_, it)| it);
        all.filter(move |it| it.last - it.first >= LASTING && now - it.last < STALE)
            .map(|it| it.who)
    }
}
