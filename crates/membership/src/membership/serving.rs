//! Answering a fetch: the views that the asker may see and can verify, and their keys.

use std::sync::Arc;

use muster_keys::Holder;
use muster_link::{DeviceId, Incarnation, Time};

use super::Membership;
use crate::history::{Chain, Leg};
use crate::limits::MAX_COMMITS_BEHIND;
use crate::message::{Fetch, Flag, Message};
use crate::tuning::{BUSY_TICK, CONGESTED};
use crate::{Trace, View, ViewNumber};

/// Somebody is likely to have the commits of the last this many views.
const RECENT_VIEWS: u32 = 6;
/// How much of the archive is read for one answer. Audio waits meanwhile.
const FAR_VIEWS: u32 = 128;

impl Membership {
    pub(super) fn handle_fetch(&mut self, now: Time, view: &View, asker: Holder, fetch: Fetch) {
        let Fetch { have, mark, whole, keyed } = fetch;
        mark.into_iter().for_each(|theirs| self.compare_views(now, asker, have, theirs));
        let Some(history) = &self.history else { return };
        let admitted = !view.barred.contains(&asker.0)
            && self.presence.contact(&asker.1).is_some_and(|it| now < it.admitted_until);
        let until = if admitted { Some(view.number) } else { history.departure(&asker.0) };
        let may_see = until == Some(view.number);
        // On a thin uplink, those with a seat go first, and those with no view yet.
        let urgent = view.seat(&asker.0).is_some() || whole;
        if self.links.congestion() > if urgent { CONGESTED } else { CONGESTED / 4 } {
            return self.refer(now, view, asker.1, may_see, false);
        }
        let (needed, keys) = self.keys_for(view, asker, keyed);
        let waits = admitted && view.seat_of(asker).is_none();
        let legs = match until {
            Some(until) if have == ViewNumber::default() => {
                // The least that lets a newcomer wait.
                let needed = needed.filter(|_| !waits || self.links.uplink().is_none());
                history.plan_whole(true, needed, until).map(|chain| vec![Leg::Chain(chain)])
            }
            Some(until) if have > until || (have == until && !whole) => None,
            Some(until) if have >= history.first() => {
                history.at(have).map(|known| lead(known, whole, history.plan(known, needed, until)))
            }
            _ => self.plan_far(now, asker.0, fetch, needed, until),
        };
        let legs = legs.or_else(|| {
            // The asker's view is beyond us. A few certificates may hold its majority all the same.
            let history = self.history.as_ref().filter(|history| have < history.first())?;
            let guess = history.plan_whole(false, needed, until?).filter(|_| !whole);
            self.refer(now, view, asker.1, may_see, true);
            Some(Vec::from_iter(guess.map(Leg::Chain)))
        });
        if let Some(legs) = legs {
            let arrives = legs.last().is_some_and(|leg| leg.last() == view.number);
            let hints = if arrives { self.all_hints(view) } else { Vec::new() };
            self.send(now, asker.1, Message::Legs(legs, hints));
        }
        keys.into_iter().for_each(|keys| self.send(now, asker.1, keys));
        if waits && (!whole || self.is_proposed(asker)) {
            self.escort(now, asker.1, view.number);
        }
    }

    /// The way from a view that only the archive has. Without `until`, the asker has long been gone,
    /// and is shown no more than the view that removed it.
    fn plan_far(
        &mut self,
        now: Time,
        asker: DeviceId,
        Fetch { have, whole, .. }: Fetch,
        needed: Option<ViewNumber>,
        until: Option<ViewNumber>,
    ) -> Option<Vec<Leg>> {
        // Reading the archive takes a while, and a former member may ask without end.
        if until.is_none() && !self.keeper.may_read(now, 5 * BUSY_TICK) {
            return None;
        }
        let start = self.keeper.archive.read(have, 0)?;
        let (known, history) = (start.view(), self.history.as_ref()?);
        let mut legs = until.map(|until| history.plan(known, needed, until)).unwrap_or_default();
        if legs.is_empty() {
            let stretch = self.keeper.archive.read(have, FAR_VIEWS)?;
            let until = until.or_else(|| stretch.departure(&asker))?;
            legs = stretch.plan(known, None, until.min(stretch.view().number));
        }
        let legs = lead(known, whole, legs);
        self.trace(Trace::Rare("far fetch"));
        Some(legs).filter(|legs| !legs.is_empty())
    }

    /// Tells `asker` of another member at random, if it `may_see` the list. For a `far` fetch that is
    /// a keeper, unless we are one and have failed: then anybody may have what we lack.
    fn refer(&mut self, now: Time, view: &View, asker: Incarnation, may_see: bool, far: bool) {
        let keeper_wanted = far && self.keeper.archive.gap().is_some();
        let able = self.presence.seats().iter().filter(|seat| {
            let idle = seat.device != view.leader
                && !seat.status.is(Flag::Keyless)
                && !self.links.is_busy(now, &seat.voice);
            seat.in_touch && if far { seat.status.is(Flag::Keeper) || !keeper_wanted } else { idle }
        });
        let addresses: Vec<_> = able.filter_map(|seat| self.address_of(&seat.voice)).collect();
        if may_see && !addresses.is_empty() {
            let address = addresses[self.random.below(addresses.len())];
            self.send(now, asker, Message::TryAt(address));
        }
    }

    /// The keyings that take `asker` from the key of view `keyed` toward that of `view`, and the
    /// first view that it needs for them. One that is too far behind gets none, and may as well jump.
    fn keys_for(
        &self,
        view: &View,
        asker: Holder,
        keyed: ViewNumber,
    ) -> (Option<ViewNumber>, Vec<Message>) {
        let (Some(history), Some(seat)) = (&self.history, view.seat_of(asker)) else {
            return (None, Vec::new());
        };
        let first = keyed.next().max(seat.since);
        if view.number.0.saturating_sub(first.0) >= MAX_COMMITS_BEHIND {
            return (None, Vec::new());
        }
        let keys = (first.0..=view.number.0).map(ViewNumber).map_while(|number| {
            let shelved = self.key.shelved(&history.get(number)?.1.keying)?;
            let tree = shelved.tree.clone().filter(|_| number == seat.since);
            Some(Message::Keys(number, shelved.keying.clone(), tree))
        });
        let keys: Vec<_> = keys.collect();
        // A Welcome may still come from the proposer, and a recent commit from another member.
        let recent = view.number.0.saturating_sub(first.0) < RECENT_VIEWS;
        ((!keys.is_empty() || first == seat.since || recent).then_some(first), keys)
    }
}

/// `legs`, after the view that they start from if the asker wants that `whole`.
fn lead(known: &Arc<View>, whole: bool, mut legs: Vec<Leg>) -> Vec<Leg> {
    let base = Chain { after: known.number, base: Some(known.clone()), steps: Vec::new() };
    legs.splice(..0, whole.then_some(Leg::Chain(base)));
    legs
}
