//! An exhaustive check of the vote on one view, for small calls.
//!
//! [`Model::check`] tries every order of promises, proposals, handovers, votes, restarts and twins.
//! All of them are made, signed and checked by `muster_consensus` itself: the model holds no rule
//! of its own. It looks for a fork: two different successors of the view, each with a certificate.
//!
//! Once a successor is chosen, anybody may be a former member. From then on every device's disk is
//! in hostile hands, and so is the running program of whomever that successor expels.
//!
//! `journal/seat-keys.md` says what the model leaves out, and why that hides no fork.
//! [`Pipeline::check`] does the same for votes ahead, which span several views.
//! [`standing`] checks who may be in a call, across its branches, and [`lines`] who hears whom there.
//! [`stays`] checks who gets a text.
//! [`votes`] checks how many yeses a question to the people takes.

#![cfg(feature = "sabotage")]

mod ahead;
mod cast;
pub mod lines;
mod search;
pub mod standing;
mod state;
pub mod stays;
pub mod votes;

pub use ahead::{Findings, Flaw, Pipeline};
pub use search::Report;
pub use state::Act;

/// What to check.
#[derive(Clone, Debug)]
pub struct Model {
    /// How many seats the view has. Seat 0 leads.
    pub members: u8,
    /// The seat to which the leader may give round 0.
    pub nominee: Option<u8>,
    /// Who may hold each round, from 0 on, and what it proposes if it is free to.
    pub rounds: Vec<(u8, Wish)>,
    /// How many restarts there may be in all. Each finds an intact, an old or an empty disk.
    pub restarts: u8,
    /// Whether a device's first restart is on a copy of its disk, so that the earlier life runs on.
    pub twins: bool,
    /// The rule as shipped, or a change to it.
    pub rule: Rule,
}

/// What a proposer wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// A view like no other proposer's, with the same members.
    Rekey,
    /// To expel this seat, with a majority's yes.
    Expel(u8),
}

/// The shipped rule, and ways of weakening it that show what each part is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// As shipped.
    Shipped,
    /// The seat key survives a restart, and a twin has it too.
    SeatKeyOnDisk,
    /// A leader can use round 0 and give it away too.
    ZeroTwice,
    /// The last seat's key is copied out of the running member, though nothing expels it.
    SeatKeyCopied,
}

impl Model {
    /// The shipped rule, with no nominee, in which each of `proposers` wants a view of its own.
    pub fn new(members: u8, proposers: &[u8], restarts: u8) -> Self {
        let rounds = proposers.iter().map(|seat| (*seat, Wish::Rekey)).collect();
        Self { members, nominee: None, rounds, restarts, twins: false, rule: Rule::Shipped }
    }

    /// Every way to share `rounds` rounds among `members`, with and without a nominee, in which at
    /// most one round would expel somebody. Those that only rename seats count once.
    pub fn all(members: u8, rounds: usize, restarts: u8) -> Vec<Self> {
        // A seat comes into play only after all lower ones.
        let next_seats = |model: &Self| {
            let expelled = model.rounds.iter().map(|(seat, wish)| match wish {
                Wish::Rekey => *seat,
                Wish::Expel(other) => *seat.max(other),
            });
            0..members.min(expelled.chain(model.nominee).max().unwrap_or(0) + 2)
        };
        let first = |nominee| Self { nominee, ..Self::new(members, &[0], restarts) };
        let mut models = vec![first(None), first(Some(1))];
        for _ in 1..rounds {
            let longer = |model: &Self, seat| {
                let rounds = [&model.rounds[..], &[(seat, Wish::Rekey)]].concat();
                Self { rounds, ..model.clone() }
            };
            models =
                models.iter().flat_map(|it| next_seats(it).map(|seat| longer(it, seat))).collect();
        }
        // In a call of two, the expelled would have to say yes itself.
        for model in models.clone().into_iter().filter(|_| members > 2) {
            for (round, seat) in
                (0..rounds).flat_map(|at| next_seats(&model).map(move |it| (at, it)))
            {
                if seat != model.rounds[round].0 {
                    models.push(model.clone());
                    models.last_mut().expect("just pushed").rounds[round].1 = Wish::Expel(seat);
                }
            }
        }
        models
    }
}
