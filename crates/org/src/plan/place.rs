//! Where one device's moves leave it: they are played period by period, each period followed by its closing.
//!
//! `journal/what-a-period-did.md` says why the rules are these.

use std::collections::{BTreeMap, BTreeSet};

use super::moves::Filed;
use crate::{Channel, Deed, DeedId, Period};

/// The last word on each channel. Where there is none, the card decides.
#[derive(Default)]
pub(super) struct Place<'a> {
    /// The assignments that have not ended.
    pub on: BTreeMap<&'a Channel, &'a Deed>,
    pub off: BTreeMap<&'a Channel, Withdrawal>,
    /// After a move that [`crate::Act::is_only`], the card counts for these channels at most: those with an assignment in that period.
    pub only: Option<BTreeSet<&'a Channel>>,
}

/// The moves of one period that take a device off a channel, and that no assignment lifts.
pub(super) struct Withdrawal {
    pub deeds: Vec<DeedId>,
    pub period: Period,
    /// Then the card counts again. An assignment that it has overruled never does.
    pub has_ended: bool,
}

impl<'a> Place<'a> {
    /// Both are in the order of their periods, and each closing comes with what it keeps.
    pub fn after(
        moves: &[&'a Filed],
        closings: impl Iterator<Item = (Period, &'a [Channel])>,
    ) -> Self {
        let mut periods = moves.chunk_by(|one, next| one.period == next.period).peekable();
        let (mut place, mut closings) = (Self::default(), closings.peekable());
        while let Some((closed, keeps)) = closings.next() {
            while let Some(moves) = periods.next_if(|it| it[0].period <= closed) {
                place.play(moves);
            }
            let mut kept = Vec::from_iter(keeps);
            while let Some((_, keeps)) = closings.next_if(|it| it.0 == closed) {
                kept.retain(|it| keeps.contains(it));
            }
            place.close(&kept);
        }
        periods.for_each(|moves| place.play(moves));
        place
    }

    /// The moves that keep it off `channel` whatever its card says.
    pub fn withdrawals(&self, channel: &Channel) -> &[DeedId] {
        self.off.get(channel).filter(|it| !it.has_ended).map_or(&[], |it| &it.deeds)
    }

    /// Whether it is on `channel` if its card has that.
    pub fn leaves_it_on(&self, channel: &Channel) -> bool {
        self.withdrawals(channel).is_empty()
            && self.only.as_ref().is_none_or(|it| it.contains(channel))
    }

    /// A later period overrules an earlier. Within one, an *off* wins over each *on* that had not seen it.
    fn play(&mut self, moves: &[&'a Filed]) {
        let mut lifted = BTreeSet::new();
        if moves.iter().any(|it| it.deed.act.is_only()) {
            self.only = Some(self.on.keys().copied().collect());
        }
        for Filed { period, deed, .. } in moves {
            let Some((_, on)) = deed.act.assignment() else { continue };
            self.off.remove(&on.channel);
            self.only.iter_mut().for_each(|it| _ = it.insert(&on.channel));
            lifted.extend(on.despite.iter().map(|id| (&on.channel, id)));
            // A closing of release 0.8.0 came with assignments that it had ended, which only lift.
            if on.period >= *period {
                self.on.insert(&on.channel, deed);
            }
        }
        for Filed { period, id, deed } in moves {
            for channel in deed.act.off().iter().filter(|it| !lifted.contains(&(*it, id))) {
                self.on.remove(channel);
                let earlier = self.off.remove(channel).filter(|it| it.period == *period);
                let deeds = earlier.into_iter().flat_map(|it| it.deeds).chain([*id]).collect();
                self.off.insert(channel, Withdrawal { deeds, period: *period, has_ended: false });
            }
        }
    }

    /// Whoever is assigned to a kept channel stays off all that they were taken off. Whoever loses their last
    /// assignment is back on their card. Whoever had none stays off the kept channels only.
    fn close(&mut self, kept: &[&Channel]) {
        let was_assigned = !self.on.is_empty();
        self.on.retain(|channel, _| kept.contains(channel));
        // No closing keeps that, or it would shut the channels of the next card too.
        self.only = None;
        for (channel, off) in self.off.iter_mut().filter(|_| self.on.is_empty()) {
            off.has_ended |= was_assigned || !kept.contains(channel);
        }
    }
}
