//! What is particular to format 1: members voted with their devices' keys, and said their standing.

use muster_base::{Digest, Incarnation, Signature};
use serde::{Deserialize, Serialize};

use crate::Parting;
use crate::record::{Notes, Record, unpack};
use crate::seats::Seats;
use crate::types::{Format, Query, Step, View};

#[derive(Clone)]
pub(crate) struct V1;

/// The round, the proposer's seat and a nonce.
type Ballot = (u32, u8, u64);
/// The voter's seat, its standing and its signature.
type Vote = (u16, Standing, Signature);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Sure,
    Restarted,
    Blank,
}

#[derive(Deserialize)]
pub(crate) struct Certificate {
    ballot: Ballot,
    votes: Vec<Vote>,
}

#[derive(Deserialize)]
pub(crate) enum Item {
    Base(View<V1>),
    Step { step: Step<V1>, _certificate: Certificate },
    Acceptor { _promised: Option<Ballot>, accepted: Option<(Ballot, Digest, Step<V1>, Vote)> },
    Notes { _blank: bool, _lives: Vec<Incarnation>, rest: Notes },
}

impl Format for V1 {
    type Side = ();
    type Parting = u128;
    type Course = ();
    type Cause = ();
    type SeatKey = ();
    /// Each witness, which suspects it found silent, and its signature.
    type Witnesses = Vec<(u16, Seats, Signature)>;
    type Certificate = Certificate;
    type Item = Item;

    fn parting(packed: u128) -> Parting {
        unpack(packed)
    }

    fn testimony(witnesses: &Self::Witnesses) -> impl Iterator<Item = &Seats> {
        witnesses.iter().map(|(_, silent, _)| silent)
    }

    fn have_signed(witnesses: &Self::Witnesses, view: &View<Self>, query: &Query) -> bool {
        let said = witnesses.iter().map(|it| (it.0, (view.charter.branch_id, query, &it.1), &it.2));
        view.all_signed("muster silence", said)
    }

    fn voters(certificate: &Certificate) -> impl Iterator<Item = u16> {
        certificate.votes.iter().map(|vote| vote.0)
    }

    /// A quorum was a majority, of which half the list had never restarted or which was everybody.
    fn certifies(certificate: &Certificate, view: &View<Self>, next: &View<Self>) -> bool {
        let (Certificate { ballot, votes }, hash, seats) =
            (certificate, next.hash(), view.seats.len());
        let signed = votes.iter().map(|(seat, standing, signature)| {
            (*seat, (next.previous, hash, ballot, *standing), signature)
        });
        let counted = || votes.iter().filter(|vote| !view.is_expelled(vote.0, next));
        let sure = counted().filter(|vote| vote.1 == Standing::Sure).count();
        let blank = votes.iter().filter(|vote| vote.1 == Standing::Blank).count();
        let everybody = seats > 1 && votes.len() == seats && !view.is_majority(blank);
        view.is_majority(counted().count())
            && (2 * sure >= seats || everybody)
            && view.all_signed("muster vote", signed)
    }

    fn replay(item: Item, record: &mut Record<Self>) -> Option<()> {
        match item {
            Item::Base(view) => record.enter(view),
            Item::Step { step, .. } => record.take_step(&step)?,
            Item::Acceptor { accepted, .. } => record.voted_for = accepted.map(|it| it.2),
            Item::Notes { rest, .. } => record.notes = Some(rest),
        }
        Some(())
    }
}
