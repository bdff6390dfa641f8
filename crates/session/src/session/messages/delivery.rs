//! Who has got all of a message. A loss stands unless its words go out again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use muster_node::{BranchId, Context, DeviceId, Time};

use crate::session::notes::people::People;
use crate::session::transmissions::{Lapse, Reach};

#[derive(Default)]
pub struct Delivery {
    runs: Vec<Run>,
    /// Those who have counted as listeners at any time.
    listeners: BTreeSet<DeviceId>,
    /// Those who did so last.
    latest: BTreeSet<DeviceId>,
    /// Some of it has reached nobody, and will not go out again.
    has_gap: bool,
}

/// Frames that have gone out with no wait between.
#[derive(Default)]
struct Run {
    frames: Range<u32>,
    last_at: Time,
    reach: Reach,
    /// The first at which each listener may have lost words.
    lost: BTreeMap<DeviceId, u32>,
    /// The same where it only seemed to be away, which its receipts may overrule.
    doubted: BTreeMap<DeviceId, u32>,
    /// Those who counted as listeners while it went out.
    listeners: BTreeSet<DeviceId>,
    /// Those who were seated only after it.
    newcomers: BTreeSet<DeviceId>,
    is_over: bool,
    /// Its end has gone out again, so whoever is missed from then on has lost none of it.
    is_repeated: bool,
}

impl Run {
    /// A newcomer is owed none of it, but somebody must have got it. One who hangs up is missed at its end.
    fn is_whole_for(&self, listener: &DeviceId) -> bool {
        if !self.newcomers.contains(listener) {
            return self.first_lost(listener).is_none();
        }
        let has_got = |it| self.first_lost(it).is_none_or(|first| first + 1 >= self.frames.end);
        self.listeners.is_empty() || self.listeners.iter().any(has_got)
    }

    /// The first frame that `listener` is not known to have got.
    fn first_lost(&self, listener: &DeviceId) -> Option<u32> {
        let receipts = &self.reach.receipts;
        let doubted = self.doubted.get(listener).filter(|_| !receipts.are_whole(listener));
        let told = self.lost.get(listener).into_iter().chain(doubted).copied();
        told.chain(receipts.awaited_from(listener)).min()
    }
}

impl Delivery {
    pub fn handle_sent(&mut self, now: Time, frame: u32) {
        let run = self.runs.pop_if(|it| !it.is_over);
        let frames = run.as_ref().map_or(frame, |it| it.frames.start)..frame.saturating_add(1);
        self.runs.push(Run { frames, last_at: now, ..run.unwrap_or_default() });
    }

    pub fn pause(&mut self) {
        self.runs.last_mut().into_iter().for_each(|it| it.is_over = true);
    }

    /// How many of the last frames none of the latest listeners has given a receipt for. One that
    /// is known to have lost words, or has yet to air some, is not gone back for.
    pub fn unconfirmed(&self) -> usize {
        let since_first = |listener| {
            let mut runs = self.runs.iter();
            let first = runs.find_map(|it| {
                Some((it.reach.receipts.awaited_from(listener)?..it.frames.end).len())
            });
            first.map_or(0, |first| first + runs.map(|it| it.frames.len()).sum::<usize>())
        };
        let is_whole = |it: &&DeviceId| {
            self.runs.iter().all(|run| !run.lost.contains_key(it) && !run.reach.waits_at(it))
        };
        self.latest.iter().filter(is_whole).map(since_first).min().unwrap_or(0)
    }

    /// So many of the last frames are to go out `again`.
    pub fn take_back(&mut self, mut again: u32) {
        self.pause();
        for Run { frames, reach, lost, doubted, is_repeated, .. } in self.runs.iter_mut().rev() {
            let count = again.min(frames.len() as u32);
            (frames.end, again) = (frames.end - count, again - count);
            *is_repeated = true;
            lost.retain(|_, first| frames.contains(first));
            doubted.retain(|_, first| frames.contains(first));
            reach.receipts.follow(frames.clone(), std::iter::empty());
            if again == 0 {
                return;
            }
        }
    }

    /// Nobody listened any more, and it goes on with no repeat. Only a hang-up is known at once.
    pub fn skip_outage(&mut self, has_hung_up: impl Fn(&DeviceId) -> bool) {
        self.has_gap |= !self.latest.iter().all(has_hung_up);
    }

    /// What was taken back will not go out again after all.
    pub fn skip_repeat(&mut self) {
        self.has_gap = true;
    }

    /// They are owed only what follows.
    pub fn handle_newcomers(&mut self, new: BTreeSet<DeviceId>) {
        let is_new = |it: &DeviceId| new.contains(it);
        self.pause();
        self.listeners.retain(|it| !is_new(it));
        for Run { reach, lost, doubted, listeners, newcomers, .. } in &mut self.runs {
            listeners.retain(|it| !is_new(it));
            newcomers.extend(&new);
            reach.excuse(is_new);
            lost.retain(|it, _| !is_new(it));
            doubted.retain(|it, _| !is_new(it));
        }
    }

    /// Takes the frames that listeners have `lost`, and those from which on gateways are `waiting` to air.
    pub fn handle_word(
        &mut self,
        now: Time,
        lost: &[(DeviceId, u32)],
        waiting: &[(DeviceId, u32)],
    ) {
        for run in &mut self.runs {
            for (device, frame) in lost.iter().filter(|(_, frame)| run.frames.contains(frame)) {
                let first = run.lost.entry(*device).or_insert(*frame);
                *first = *frame.min(first);
            }
            let waiting = waiting.iter().filter(|(_, frame)| *frame < run.frames.end);
            waiting.for_each(|(gateway, _)| run.reach.handle_waiting(now, *gateway));
        }
    }

    pub fn follow(&mut self, cx: &Context, branch_id: BranchId, people: &People) {
        for Run { frames, last_at, reach, lost, doubted, is_repeated, .. } in &mut self.runs {
            let lapses = reach.follow(cx, (branch_id, people), frames.clone(), *last_at);
            for Lapse { device, was_away, is_certain, is_waited_at } in lapses {
                // A gateway takes with it all that it has yet to air.
                let at = if is_waited_at {
                    frames.clone().min()
                } else {
                    frames.clone().max().filter(|_| !*is_repeated)
                };
                if let Some(at) = at.filter(|_| was_away || self.listeners.contains(&device)) {
                    if is_certain { &mut *lost } else { &mut *doubted }.entry(device).or_insert(at);
                }
            }
            // One who hangs up stops listening a moment before it is known to have left.
            let has_left = |it: &_| {
                people.view().is_some_and(|view| view.seat(it).is_none() && !view.dropped(it))
            };
            for marks in [lost, doubted] {
                marks.retain(|it, first| !has_left(it) || *first + 1 < frames.end);
            }
        }
        if !self.runs.is_empty() {
            let listeners = BTreeSet::from_iter(cx.peer.listeners(cx.now, branch_id).into_keys());
            self.listeners.extend(&listeners);
            if let Some(run) =
                self.runs.last_mut().filter(|it| !it.is_over && !listeners.is_empty())
            {
                run.listeners.extend(&listeners);
                self.latest = listeners;
            }
        }
    }

    /// Whether `listener` has got all that has gone out. None while it has yet to air some.
    pub fn has_reached(&self, listener: &DeviceId) -> Option<bool> {
        let is_whole = !self.has_gap && self.runs.iter().all(|it| it.is_whole_for(listener));
        let waits = self.runs.iter().any(|it| it.reach.waits_at(listener));
        (!(is_whole && waits)).then_some(is_whole)
    }

    /// Whether it is known by now that one of these has got it all, or that none has.
    pub fn is_settled(&self, listeners: &[DeviceId]) -> bool {
        let fates = Vec::from_iter(listeners.iter().map(|it| self.has_reached(it)));
        self.runs.iter().all(|it| it.reach.is_settled())
            && (fates.contains(&Some(true)) || !fates.contains(&None))
    }
}
