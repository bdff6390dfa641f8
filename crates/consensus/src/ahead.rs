//! Voting *ahead*: on top of a view that is proposed, and not yet known to be chosen.
//!
//! Each view still holds its own single-decree Paxos, under its hash. A vote ahead is that of round 0
//! cast early, and becomes the voter's last vote when it enters that view. If another view is chosen,
//! nobody ever enters this one. But a vote in a view no longer shows that the view was chosen, and
//! whatever has relied on that must allow for the limits here. See `journal/voting-ahead.md`.

use crate::{Change, Step, View, Warranted};

/// A vote is cast so many views ahead at most.
pub const MAX_AHEAD: usize = 2;
/// Nobody votes ahead in a shorter list.
const FEWEST_SEATS: usize = 16;
/// All the steps ahead change one seat in so many at most.
const SEATS_FOR_A_CHANGE: usize = 8;

/// A proposal that is within the limits for a vote ahead.
#[derive(Clone, Debug)]
pub struct Ahead {
    pub(crate) proposal: Warranted,
    /// How many views ahead that has been checked for.
    pub(crate) depth: usize,
}

impl View {
    /// Whether its members may vote before they know that it is chosen.
    pub fn allows_ahead(&self) -> bool {
        self.seats.len() >= FEWEST_SEATS
    }

    /// How many seats may change on top of it before anybody knows that it is chosen.
    pub fn changes_ahead(&self) -> usize {
        if self.allows_ahead() { self.seats.len() / SEATS_FOR_A_CHANGE } else { 0 }
    }

    /// Whether the `later` steps may be voted on while `first`, which makes this view, is undecided.
    /// Nothing goes ahead of an expulsion, or with one: those rest on who has voted for what.
    pub fn may_carry<'a>(&self, first: &Step, later: impl IntoIterator<Item = &'a Step>) -> bool {
        let later = Vec::from_iter(later);
        let mut changes = later.iter().flat_map(|step| &step.changes);
        let is_plain = |change: &Change| !change.cancels_tickets();
        later.len() <= MAX_AHEAD
            && first.changes.iter().all(is_plain)
            && changes.clone().count() <= self.changes_ahead()
            && changes.all(|change| is_plain(change) && !matches!(change, Change::Drop(_)))
    }
}

impl Ahead {
    /// `open` is each undecided view with its step, oldest first. The last is the one that decides.
    pub fn new(open: &[(&View, &Step)], proposal: Warranted) -> Option<Self> {
        let Warranted { ballot, step, next } = &proposal;
        // The oldest may yet be decided first, and the limits must then hold from the next.
        let is_carried = |at: usize| {
            let (view, first) = open[at];
            let later = open[at + 1..].iter().map(|(_, step)| *step).chain([&**step]);
            view.allows_ahead() && view.may_carry(first, later)
        };
        let is_linked = open.windows(2).all(|pair| pair[1].0.previous == pair[0].0.hash())
            && open.last()?.0.hash() == next.previous;
        (ballot.round == 0 && is_linked && (0..open.len()).all(is_carried))
            .then_some(Self { proposal, depth: open.len() })
    }

    /// Takes any proposal, so that a model can try lists that are short enough to search.
    #[cfg(feature = "sabotage")]
    pub fn unchecked(proposal: Warranted, depth: usize) -> Self {
        Self { proposal, depth }
    }
}
