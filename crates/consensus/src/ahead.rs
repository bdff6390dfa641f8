//! Voting *ahead*: on top of a view that is proposed, and not yet known to be chosen.
//!
//! Each view still holds its own single-decree Paxos, under its hash. A vote ahead is that of round 0
//! cast early, and is the voter's last vote when it enters that view. If another view is chosen,
//! nobody ever enters this one.
//!
//! But such a vote shows only that the view [`MAX_AHEAD`] before its own was chosen. So its step is
//! marked. Jumps and recoveries allow for that, and rely on the limits here. See `journal/voting-ahead.md`.

use muster_base::Digest;
use serde::{Deserialize, Serialize};

use crate::{Accepted, Acceptor, Change, Step, View, Warranted};

/// A vote is cast so many views ahead at most.
pub const MAX_AHEAD: usize = 2;
/// Nobody votes ahead in a shorter list.
const FEWEST_SEATS: usize = 17;
/// All the steps ahead change one seat in so many at most.
const SEATS_FOR_A_CHANGE: usize = 8;

/// A proposal that is within the limits for a vote ahead.
#[derive(Clone, Debug)]
pub struct Ahead {
    pub(crate) proposal: Warranted,
    /// The hashes of the undecided views under it, oldest first.
    pub(crate) open: Vec<Digest>,
}

/// One member's votes ahead, the nearest first, each with the hash of the view that holds it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VotesAhead(pub(crate) Vec<(Digest, Accepted)>);

impl VotesAhead {
    /// The votes.
    pub fn iter(&self) -> impl Iterator<Item = &Accepted> {
        self.0.iter().map(|(_, vote)| vote)
    }

    /// Moves on to `view`, and gives the acceptor that starts there.
    pub fn enter(&mut self, view: &View) -> Acceptor {
        let mut votes = std::mem::take(&mut self.0).into_iter();
        let cast = votes.find(|(within, _)| *within == view.hash());
        self.0 = votes.collect();
        let mut acceptor = Acceptor::default();
        cast.into_iter().for_each(|(_, vote)| _ = acceptor.accept(vote));
        acceptor
    }
}

impl Step {
    /// Whether its voters may not have known that the view before it is chosen.
    pub fn is_ahead(&self) -> bool {
        self.changes.last() == Some(&Change::Ahead)
    }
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
}

impl Ahead {
    /// `open` is each undecided view with its step, oldest first. The last is the one that decides.
    pub fn new(open: &[(&View, &Step)], proposal: Warranted) -> Option<Self> {
        let (Change::Ahead, changes) = proposal.step.changes.split_last()? else { return None };
        let fits = proposal.ballot.round == 0
            && open.last()?.0.hash() == proposal.next.previous
            && open.windows(2).all(|pair| pair[1].0.previous == pair[0].0.hash())
            && Self::allows(open, changes);
        fits.then(|| Self { proposal, open: open.iter().map(|(view, _)| view.hash()).collect() })
    }

    /// Whether `changes` may be voted on while the `open` views are undecided. All must only give and
    /// take seats: an expulsion, for one, rests on who has voted for what.
    pub fn allows(open: &[(&View, &Step)], changes: &[Change]) -> bool {
        let changes_one_seat = |change: &Change| match change {
            Change::Seat(..) | Change::Ahead => true,
            Change::Act(signed) => signed.act.gives_up_seat(),
            Change::Drop(_) | Change::Expel(_) | Change::Learn(_) => false,
        };
        // The oldest may be decided first, and the limits must then hold from the next.
        let carries = |(at, (view, step)): (usize, &(&View, &Step))| {
            let mut later = open[at + 1..].iter().flat_map(|it| &it.1.changes).chain(changes);
            view.allows_ahead()
                && step
                    .changes
                    .iter()
                    .all(|it| changes_one_seat(it) || matches!(it, Change::Drop(_)))
                && later.clone().filter(|it| **it != Change::Ahead).count() <= view.changes_ahead()
                && later.all(changes_one_seat)
        };
        open.len() <= MAX_AHEAD && open.iter().enumerate().all(carries)
    }

    /// Skips the limits, so that a model can try lists that are short enough to search.
    #[cfg(feature = "sabotage")]
    pub fn unchecked(open: Vec<Digest>, proposal: Warranted) -> Self {
        Self { proposal, open }
    }
}
