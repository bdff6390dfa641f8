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
/// They need two sightings of us too, and may take their first a turn and a half later. So we go on
/// looking for this long.
const SHOWING: Duration = ms(19_000);
/// They are forgotten once they have not asked the introducer for this long.
const STALE: Duration = ms(45_000);
/// For so long after they have answered us they count as in reach. A call without a majority merges with none.
const IN_REACH: Duration = ms(15_000);
/// How often we look who has.
const REVIEW_EVERY: Duration = ms(1_000);

#[derive(Default)]
pub struct Apart {
    seen: BTreeMap<(ListingTag, Others), Seen>,
    reviews_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Others {
    In(CallPrint),
    Outside(Alias),
}

struct Seen {
    /// When they were first named, or last in our reach. What was seen before that proves nothing.
    first: Time,
    last: Time,
    who: Alias,
    in_reach_until: Time,
}

impl Apart {
    /// Takes an introducer's reply. Returns whether a second look is worth having soon.
    pub fn handle_sightings(&mut self, now: Time, sightings: &[Sighting]) -> bool {
        for Sighting { channel, call, who, age_ms } in sightings {
            let key = (*channel, call.map_or(Others::Outside(*who), Others::In));
            let last =
                Time::from_micros(now.as_micros().saturating_sub(u64::from(*age_ms) * 1_000));
            let seen = self.seen.entry(key).or_insert(Seen {
                first: now,
                last,
                who: *who,
                in_reach_until: now,
            });
            (seen.last, seen.who) = (seen.last.max(last), *who);
        }
        self.seen.retain(|_, seen| now - seen.last < STALE);
        let is_named = |tag: &ListingTag| sightings.iter().any(|it| it.channel == *tag);
        sightings.iter().any(|it| self.lasting(now, it.channel).next().is_none())
            || self.seen.iter().any(|(key, seen)| is_named(&key.0) && now - seen.first < SHOWING)
    }

    /// Forgets the channels that no introducer names any more, and those whose call has changed here.
    pub fn retain(&mut self, is_kept: impl Fn(&ListingTag) -> bool) {
        self.seen.retain(|(channel, _), _| is_kept(channel));
    }

    /// Whether it is time for [`Self::handle_reached`].
    pub fn poll_review(&mut self, now: Time) -> bool {
        let is_due = !self.seen.is_empty() && now >= self.reviews_at;
        if is_due {
            self.reviews_at = now + REVIEW_EVERY;
        }
        is_due
    }

    /// Notes that we hear `who`, of `call`, by ourselves.
    pub fn handle_reached(&mut self, now: Time, who: Alias, call: CallPrint) {
        for ((_, others), seen) in &mut self.seen {
            if seen.who == who || *others == Others::In(call) {
                (seen.first, seen.in_reach_until) = (now, now + IN_REACH);
            }
        }
    }

    /// One of each group on `channel` that has stayed apart, and does not answer us.
    pub fn out_of_reach(&self, now: Time, channel: ListingTag) -> impl Iterator<Item = Alias> {
        self.lasting(now, channel).filter(move |it| now >= it.in_reach_until).map(|it| it.who)
    }

    fn lasting(&self, now: Time, channel: ListingTag) -> impl Iterator<Item = &Seen> {
        let all =
            self.seen.iter().filter(move |((other, _), _)| *other == channel).map(|(_, it)| it);
        all.filter(move |it| it.last - it.first >= LASTING && now - it.last < STALE)
    }
}
