//! What the listeners have vouched for, of one transmission of our own.

use std::collections::BTreeMap;
use std::ops::Range;

use muster_node::{BranchId, DeviceId, Receipt, Stretch};

/// The stretches that it spans, by branch and first frame. The peer keeps each for only seconds.
#[derive(Default)]
pub struct Receipts {
    frames: Range<u32>,
    stretches: BTreeMap<(u32, BranchId), Stretch>,
}

impl Receipts {
    /// Takes the transmission's `frames` so far, and the peer's latest word of any stretches.
    pub fn follow<'a>(
        &mut self,
        frames: Range<u32>,
        all: impl Iterator<Item = (BranchId, &'a Stretch)>,
    ) {
        let spans =
            |it: &Stretch| *it.frames.start() < frames.end && frames.start <= *it.frames.end();
        let new = all.filter(|(_, it)| spans(it));
        self.stretches
            .extend(new.map(|(branch_id, it)| ((*it.frames.start(), branch_id), it.clone())));
        self.stretches.retain(|_, it| spans(it) && !frames.is_empty());
        self.frames = frames;
    }

    /// The first frame for which `listener` owes a receipt. During a move, one from either branch will do.
    pub fn awaited_from(&self, listener: &DeviceId) -> Option<u32> {
        let owed = self.stretches.values().filter(|it| it.awaited.contains(listener));
        let open = owed.filter_map(|Stretch { frames, .. }| {
            let first =
                self.answered_to(listener, self.frames.start.max(*frames.start()), |_| true);
            (frames.contains(&first) && self.frames.contains(&first)).then_some(first)
        });
        open.min()
    }

    /// Whether `listener` has said of every frame that no word was lost with it.
    pub fn are_whole(&self, listener: &DeviceId) -> bool {
        self.cover(listener, |it| it.lost.is_none())
    }

    /// Whether `listener` has played any of it. None if its receipts do not say.
    pub fn has_some(&self, listener: &DeviceId) -> Option<bool> {
        let has_some = self.of(listener).any(|(_, receipt)| receipt.has_some);
        (has_some || self.cover(listener, |_| true)).then_some(has_some)
    }

    fn cover(&self, listener: &DeviceId, test: fn(&Receipt) -> bool) -> bool {
        !self.frames.is_empty()
            && self.answered_to(listener, self.frames.start, test) >= self.frames.end
    }

    /// The first frame `from` there on for which `listener` has given no receipt that passes the `test`.
    fn answered_to(&self, listener: &DeviceId, from: u32, test: fn(&Receipt) -> bool) -> u32 {
        self.of(listener).filter(|(_, receipt)| test(receipt)).fold(from, |next, (it, _)| {
            if it.frames.contains(&next) { it.frames.end().saturating_add(1) } else { next }
        })
    }

    /// Whether it was in a receipt that `listener` told of losing `frame`.
    pub fn name(&self, listener: &DeviceId, frame: u32) -> bool {
        self.of(listener).any(|(_, it)| it.lost.is_some_and(|lost| lost.contains(&frame)))
    }

    fn of(&self, listener: &DeviceId) -> impl Iterator<Item = (&Stretch, &Receipt)> {
        self.stretches.values().filter_map(move |it| Some((it, it.receipts.get(listener)?)))
    }
}
