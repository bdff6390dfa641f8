//! What is particular to format 2: seat keys, signatures that add up, and tie-breakers.

use muster_base::{BranchId, DeviceId, Digest, Incarnation, Signature};
use serde::Deserialize;

use crate::Parting;
use crate::joint::{Joint, Proof, SeatKey};
use crate::record::{Notes, Record, unpack};
use crate::seats::Seats;
use crate::types::{Charter, Format, Mandate, Query, Question, Seat, Step, View};

#[derive(Clone)]
pub(crate) struct V2;

/// The round, the proposer's seat, and the name of the one restarted member that could answer.
type Ballot = (u32, u8, Option<[u8; 16]>);

/// The vote of a restarted member, under a new key that its device had signed.
#[derive(Deserialize)]
pub(crate) struct Tie {
    seat: u8,
    key: DeviceId,
    by_device: Signature,
    vote: Signature,
}

#[derive(Deserialize)]
pub(crate) struct Certificate {
    ballot: Ballot,
    sure: Joint<()>,
    tie: Option<Tie>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "a successor has no use for some")]
pub(crate) enum Item {
    Base(View<V2>),
    Step(Step<V2>, Certificate),
    /// What was promised, and the last vote.
    Acceptor(Option<Ballot>, Option<(Ballot, Digest, Step<V2>, Vote)>),
    Notes(Notes),
    Trail(Vec<ClosedCall>),
    Relatives(Vec<BranchId>),
    AwaitsPress(bool),
    Cancelled(Vec<DeviceId>),
    /// Those that were open, and those that had their majority.
    Expulsions(Vec<(Question<V2>, Option<bool>)>, Vec<Mandate<V2>>),
    RemoteAncestors(Vec<(BranchId, u128)>),
    PossibleTwin(Incarnation),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
pub(crate) enum Vote {
    Sure(u8, Proof<Signature>),
    Tie(Tie),
}

/// The last steps of a call, and the recovery that ended it.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
pub(crate) struct ClosedCall {
    charter: Charter<V2>,
    after: u32,
    steps: Vec<(Step<V2>, Certificate)>,
    closed: Digest,
    /// Each signer's seat, whether it was to have that, its memory and its unfinished vote.
    roll: Vec<(Seat<V2>, u8, Memory, Option<Digest>)>,
    unfinished: Vec<Step<V2>>,
    founder: DeviceId,
    ticket: DeviceId,
    keying: Digest,
    signatures: Vec<Signature>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
enum Memory {
    Blank(Incarnation),
    Record,
    Sure,
}

impl Format for V2 {
    type Side = bool;
    type Parting = u128;
    type Course = ();
    type Cause = ();
    type SeatKey = SeatKey;
    /// What they say is which suspects they found silent.
    type Witnesses = Joint<Seats>;
    type Certificate = Certificate;
    type Item = Item;

    fn is_side(side: &bool) -> bool {
        *side
    }

    fn parting(packed: u128) -> Parting {
        unpack(packed)
    }

    fn testimony(witnesses: &Joint<Seats>) -> impl Iterator<Item = &Seats> {
        witnesses.sayings().map(|(_, silent)| silent)
    }

    fn have_signed(witnesses: &Joint<Seats>, view: &View<Self>, query: &Query) -> bool {
        witnesses.are_witnesses(view, query)
    }

    fn voters(Certificate { sure, tie, .. }: &Certificate) -> impl Iterator<Item = u16> {
        let mut seats = sure.seats();
        seats.extend(tie.as_ref().map(|tie| u16::from(tie.seat)));
        seats.into_iter()
    }

    /// A quorum was a majority, of which half the list signed with their seat keys.
    fn certifies(certificate: &Certificate, view: &View<Self>, next: &View<Self>) -> bool {
        let Certificate { ballot, sure, tie } = certificate;
        let topic = Digest::of("muster vote", &(next.hash(), ballot));
        let counts = |seat: &u16| !view.is_expelled(*seat, next);
        view.is_majority(Self::voters(certificate).filter(counts).count())
            && 2 * sure.seats().into_iter().filter(counts).count() >= view.seats.len()
            && tie.iter().all(|tie| tie.is_signed(view, ballot, topic))
            && sure.is_signed(view, topic)
    }

    fn replay(item: Item, record: &mut Record<Self>) -> Option<()> {
        match item {
            Item::Base(view) => record.enter(view),
            Item::Step(step, _) => record.take_step(&step)?,
            Item::Acceptor(_, accepted) => record.voted_for = accepted.map(|it| it.2),
            Item::Notes(notes) => record.notes = Some(notes),
            Item::Cancelled(tickets) => record.cancelled.extend(tickets),
            Item::AwaitsPress(awaits) => record.awaits_press = awaits,
            Item::Expulsions(_, decided) => {
                record.voted_out = decided.iter().map(|it| it.question.subject).collect();
            }
            Item::Trail(_)
            | Item::Relatives(_)
            | Item::RemoteAncestors(_)
            | Item::PossibleTwin(_) => {}
        }
        Some(())
    }
}

impl Tie {
    fn is_signed(&self, view: &View<V2>, (.., named): &Ballot, topic: Digest) -> bool {
        const PURPOSE: &str = "muster tie-breaker";
        let Self { seat, key, by_device, vote } = self;
        let has_chosen = |it: DeviceId| it.signed(PURPOSE, &(view.hash(), key), by_device);
        named.is_some_and(|name| Digest::of(PURPOSE, &(seat, key)).0.starts_with(&name))
            && view.device_at((*seat).into()).is_some_and(has_chosen)
            && key.signed("muster seat", &topic, vote)
    }
}
