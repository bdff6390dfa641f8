//! A hang-up holds in the call's relatives too. They may list the leaver as dropped, and so let it
//! back with no ticket and no vote.
//!
//! A leaver is struck if its hang-up is from after the two parted, and its last seat here from before.
//! A successor's views forget both, so its members keep them as [`Fate`]s.

use muster_base::{CallId, DeviceId, Time};
use muster_consensus::{Absentee, Act, Seats};
use muster_net::Net;

use super::Membership;
use crate::message::Message;
use crate::record::{Fate, RecordItem};
use crate::tuning::REPEAT_EVERY;
use crate::{Memento, View, ViewNumber};

/// How many members are asked for a leaver's last seat. If none knows, it is struck.
const TRIES: usize = 4;

/// A view of some call.
type Point = (CallId, ViewNumber);

/// The leavers of a relative, of whom this call's view does not say when it last seated them.
#[derive(Default)]
pub(super) struct Striking {
    unsure: Vec<DeviceId>,
    /// Those who turned out to have had a seat since the parting.
    spared: Vec<DeviceId>,
    /// The relative's [`line`].
    line: Vec<Point>,
    tries: usize,
    due: Time,
}

impl Membership {
    /// Keeps what the view of `parent`, which this call succeeds, says of people.
    pub(super) fn inherit_fates(&mut self, parent: &Self) {
        let Some(view) = parent.view() else { return };
        // A closing seats them again.
        let seats = view.seats.iter().filter(|_| !self.closings.is_heir);
        let call = parent.call;
        let seats =
            seats.map(|it| Fate { device: it.device, at: (call, it.since), has_left: false });
        self.notes.fates = parent.fates().chain(seats).collect();
        if !self.notes.fates.is_empty() {
            self.save(RecordItem::Fates(self.notes.fates.clone()), None);
        }
    }

    /// The last that this call or an ancestor has had of each device that is not seated.
    fn fates(&self) -> impl Iterator<Item = Fate> {
        let is_told = |gone: &Absentee| !gone.dropped || gone.since > ViewNumber(0);
        self.view().into_iter().flat_map(move |view| {
            let own = view.absent.iter().filter(move |gone| is_told(gone)).map(|gone| Fate {
                device: gone.device,
                at: (self.call, gone.since),
                has_left: !gone.dropped,
            });
            let older = self.notes.fates.iter().filter(move |Fate { device, at, .. }| {
                self.descends_from(at.0)
                    && view.seat(device).is_none()
                    && view.absentee(device).is_none_or(|gone| !is_told(gone))
            });
            own.chain(older.copied())
        })
    }

    /// Notes who hung up in the branch that we come from, after their last seat in this one.
    pub fn note_leavers(&mut self, earlier: &Self) {
        let Some((view, there)) = self.view().cloned().zip(earlier.view()) else { return };
        let (ours, theirs) = (line(&view), line(there));
        for left in earlier.fates().filter(|it| it.has_left && !is_shared(it.at, &theirs, &ours)) {
            let Some(gone) = view.absentee(&left.device).filter(|it| it.dropped) else { continue };
            let is_inherited = gone.since == ViewNumber(0);
            let seat =
                ours.get(1).filter(|_| is_inherited).map_or((self.call, gone.since), |it| *it);
            let Striking { unsure, spared, .. } = &self.striking;
            if self.has_hung_up(gone) || unsure.iter().chain(spared).any(|it| *it == gone.device) {
                continue;
            } else if is_shared(seat, &ours, &theirs) {
                self.remember(gone.device, Memento::HungUp(self.call, gone.since));
            } else if is_inherited {
                self.striking.unsure.push(gone.device);
                (self.striking.line, self.striking.tries) = (theirs.clone(), 0);
                self.stirred = true;
            }
        }
    }

    fn has_hung_up(&self, gone: &Absentee) -> bool {
        self.remembered(|it| &it.leavers).contains(&(gone.device, self.call, gone.since))
    }

    /// Asks the members in turn, the longest seated first.
    fn ask_for_last_seats(&mut self, now: Time, net: &mut dyn Net) {
        if self.striking.unsure.is_empty() || now < self.striking.due {
            return;
        } else if self.striking.tries == TRIES {
            for device in std::mem::take(&mut self.striking.unsure) {
                self.remember(device, Memento::HungUp(self.call, ViewNumber(0)));
            }
            return;
        }
        let others = Vec::from_iter(self.others_in_touch().map(|it| it.voice));
        if let Some(member) = others.iter().cycle().nth(self.striking.tries) {
            self.send(now, net, *member, Message::WantSeats(self.striking.unsure.clone()));
        }
        self.striking.tries += 1;
        self.striking.due = now + REPEAT_EVERY + self.presence.round_trip();
        self.wake_by(self.striking.due);
    }

    /// The last seats of those of `devices` that we know of.
    pub(super) fn last_seats(&self, devices: &[DeviceId]) -> Message {
        let known = self.fates().filter(|it| !it.has_left && devices.contains(&it.device));
        Message::LastSeats(known.map(|it| (it.device, it.at)).collect())
    }

    pub(super) fn handle_last_seats(&mut self, view: &View, seats: Vec<(DeviceId, Point)>) {
        for (device, seat) in seats {
            let Some(at) = self.striking.unsure.iter().position(|it| *it == device) else {
                continue;
            };
            self.striking.unsure.swap_remove(at);
            match is_shared(seat, &line(view), &self.striking.line) {
                true => self.remember(device, Memento::HungUp(self.call, ViewNumber(0))),
                false => self.striking.spared.push(device),
            }
        }
    }

    /// Asks for a view that lists them as having hung up, until one does or they are back.
    pub(super) fn strike_leavers(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        self.ask_for_last_seats(now, net);
        let dropped = view.absent.iter().filter(|gone| gone.dropped).zip(0..);
        let struck = Seats::from_iter(
            dropped.filter(|(gone, _)| self.has_hung_up(gone)).map(|(_, place)| place),
        );
        if !struck.is_empty() {
            let act = Act::Strike(view.number, struck);
            self.acts.sign(self.call, act, &self.who.identity);
        }
    }
}

/// The call of `view` and its ancestors, nearest first, each with the last view that leads there.
fn line(view: &View) -> Vec<Point> {
    let ancestors = view.charter.ancestors.iter().map(|(call, at)| (*call, at.number));
    [(view.call(), ViewNumber(u32::MAX))].into_iter().chain(ancestors).collect()
}

/// Whether a point of the line `ours` is from before it parted from `theirs`.
fn is_shared((call, number): Point, ours: &[Point], theirs: &[Point]) -> bool {
    let end = |call: &CallId| theirs.iter().find(|it| it.0 == *call).map(|it| it.1);
    let mut later = ours.iter().take_while(|it| it.0 != call);
    later.any(|(call, _)| end(call).is_some()) || end(&call).is_some_and(|end| number <= end)
}
