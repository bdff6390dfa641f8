//! A cancel that its own note cannot bring: that of an alert which the disk had lost, or whose call has ended.

use muster_base::{DeviceId, Identity, Origin, Time};

use super::{Board, Held};
use crate::note::Body;

impl Board {
    /// Cancels the alerts and roll calls that members have given back to us, if our person has ended
    /// such a note there since. Call it after the couriers have worked.
    pub fn cancel_outdated(&mut self, now: Time, identity: &Identity) {
        for id in std::mem::take(&mut self.given_back) {
            let Some(lost) = self.get(id).filter(|it| it.stands()) else { continue };
            let (origin, body) = (lost.note.origin, &lost.note.body);
            let covers_it = |end: &&Held| {
                let ended = end.note.ends.first().and_then(|id| self.get(*id));
                end.is_like(origin, self.me, &Body::End)
                    && ended.is_some_and(|it| it.is_like(origin, self.me, body))
                    && lost.is_surely_before(end, now)
            };
            let stamp = self.all().find(covers_it).map(|end| end.note.stamp);
            if let Some(stamp) = stamp {
                self.cancel(identity, origin, stamp, id);
                self.end(now, id);
                self.save_by(now, id);
            }
        }
    }

    /// Puts each of our cancels into the lore of any call that seats somebody who lacks it, and whom
    /// its own call does not.
    pub(super) fn carry_cancels(&mut self) {
        let seats = |origin: &Origin, device: &DeviceId| {
            self.companies.get(origin).is_some_and(|it| it.view.seat(device).is_some())
        };
        let mut due = Vec::new();
        for end in self.all().filter(|it| it.note.author == self.me && it.note.body == Body::End) {
            let away = end.owed().iter().filter(|it| !seats(&end.note.origin, it));
            for origin in self.companies.keys().filter(|to| away.clone().any(|it| seats(to, it))) {
                let facts = end.note.ends.iter().filter_map(|id| self.cancel_of(*id));
                due.extend(facts.map(|fact| (*origin, fact)));
            }
        }
        due.into_iter().for_each(|(origin, fact)| self.keep(origin, fact));
    }
}

impl Held {
    /// A note is at least as old as its givers say, so the age of the `end` must be first-hand.
    /// And a life that follows the end's gets only the keys of later views.
    fn is_surely_before(&self, end: &Self, now: Time) -> bool {
        let ages = self.age(now).zip(end.age(now)).filter(|_| !end.is_second_hand);
        let moments = self.moment().zip(end.moment());
        ages.is_some_and(|(own, end)| own > end)
            || moments.is_some_and(|(own, end)| own.0 == end.0 && own.1.view < end.1.view)
    }
}
