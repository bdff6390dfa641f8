//! What is particular to format 3: up to 512 seats, causes, votes ahead, and what a view says of merges.

use std::collections::BTreeMap;

use muster_base::{BranchId, DeviceId, Digest, Incarnation, Name, Signature};
use serde::{Deserialize, Serialize};

use crate::joint::{Joint, Proof, SeatKey};
use crate::record::{Notes, Record, Rump};
use crate::seats::Seats;
use crate::types::{Act, Change, Charter, Format, Mandate, Query, Question, Seat, Step, View};
use crate::{Cause, Parting};

const MAX_TICKETS: usize = 64;
/// A view remembered so many of the dropped, or as many as it had free seats.
const FEWEST_DROPPED: usize = 128;

#[derive(Clone)]
pub(crate) struct V3;

/// The round, and the proposer's seat.
type Ballot = (u32, u16);
type Certificate = (Ballot, Joint<()>);
/// A ballot, the hash of the view that it proposed, its step, and the voter's seat and signature.
type Accepted = (Ballot, Digest, Step<V3>, u16, Proof<Signature>);
/// The relative, the guide and its life there, and the number and print of a view.
pub(crate) type Heading = (BranchId, DeviceId, Incarnation, u32, [u8; 10]);

/// The last view that set a heading or barred somebody, and the rest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Course(u32, Way);

#[derive(Clone, Serialize, Deserialize)]
enum Way {
    Stays,
    Heads(Heading),
    OfRump(Option<Heading>, Rump),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "a successor has no use for some")]
pub(crate) enum Item {
    Base(View<V3>),
    Step(Step<V3>, Certificate),
    /// What was promised, and the last vote.
    Acceptor(Option<Ballot>, Option<Accepted>),
    Notes(Notes, Box<MoreNotes>),
    Trail(Vec<Stretch>),
    Ahead(Vec<(Digest, Accepted)>),
    Callsigns(BTreeMap<DeviceId, Name>),
    Asked(Vec<Asked>),
    /// A device, the call and view of its last seat or its hang-up, and which of those.
    Fates(Vec<(DeviceId, BranchId, u32, bool)>),
}

#[derive(Deserialize)]
pub(crate) struct MoreNotes {
    awaits_press: bool,
    _relatives: Vec<BranchId>,
    cancelled: Vec<DeviceId>,
    _open: Vec<(Question<V3>, Option<bool>)>,
    decided: Vec<Mandate<V3>>,
    _remote_ancestors: Vec<(BranchId, Parting)>,
    _regroups: Vec<(BranchId, u32)>,
    _lives: (Vec<Digest>, Vec<Incarnation>, Vec<Incarnation>, Option<u32>),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
pub(crate) struct Asked {
    question: Question<V3>,
    occasion: Option<(u32, [u8; 4])>,
    noes: Vec<DeviceId>,
    awaited: Vec<DeviceId>,
    ours: Option<bool>,
    among: usize,
}

/// The last steps of a branch, and the recovery that ended it, if one did.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
pub(crate) struct Stretch {
    charter: Charter<V3>,
    after: u32,
    steps: Vec<(Step<V3>, Certificate)>,
    recovery: Option<Recovery>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
struct Recovery {
    closed: Digest,
    roll: Vec<Signer>,
    unfinished: Vec<Step<V3>>,
    founder: DeviceId,
    ticket: DeviceId,
    keying: Digest,
    signatures: Vec<Signature>,
}

/// Its seat, whether it was to have that, its memory, its other lives and its unfinished vote.
type Signer = (Seat<V3>, u8, u8, Vec<[u8; 8]>, Option<Digest>);

impl Format for V3 {
    const MAX_SEATS: usize = 512;
    type Side = ();
    type Parting = Parting;
    type Course = Course;
    type Cause = Cause;
    type SeatKey = SeatKey;
    type Witnesses = Joint<Seats>;
    type Certificate = Certificate;
    type Item = Item;

    fn parting(parting: Parting) -> Parting {
        parting
    }

    fn cause(question: &Question<Self>) -> Option<Cause> {
        Some(question.cause)
    }

    fn rump(course: &Course) -> Rump {
        course.parts().1
    }

    fn most_dropped(seats: usize) -> usize {
        Self::MAX_SEATS.saturating_sub(seats).max(FEWEST_DROPPED)
    }

    /// If there were too many, the second closed.
    fn open(tickets: &mut Vec<DeviceId>, ticket: DeviceId) {
        tickets.extend((!tickets.contains(&ticket)).then_some(ticket));
        if tickets.len() > MAX_TICKETS {
            tickets.remove(1);
        }
    }

    fn steer(step: &Step<Self>, view: &View<Self>) -> Course {
        let (mut since, (mut heading, mut rump)) = (view.course.0, view.course.parts());
        let (mut followers, mut expelled) = (0, Vec::new());
        for change in &step.changes {
            match change {
                Change::Notice(_, Act::Head(_, to), _) => (since, heading) = (view.number + 1, *to),
                Change::Expel(mandate) => expelled.push(mandate.question.subject),
                Change::Seat(request, _) => {
                    let mut inherited = view.absent.iter().filter(|it| it.since == 0);
                    followers += u16::from(inherited.any(|it| it.device == request.claim.device));
                }
                _ => {}
            }
        }
        if !expelled.is_empty() {
            (since, heading) = (view.number + 1, None);
        }
        if rump.0 > 0 {
            rump.0 = rump.0.saturating_sub(followers);
            rump.1.extend(expelled.into_iter().map(|device| (device, view.seats.len() as u16)));
        }
        match rump == Rump::default() {
            true => Course(since, heading.map_or(Way::Stays, Way::Heads)),
            false => Course(since, Way::OfRump(heading, rump)),
        }
    }

    fn testimony(witnesses: &Joint<Seats>) -> impl Iterator<Item = &Seats> {
        witnesses.sayings().map(|(_, silent)| silent)
    }

    fn have_signed(witnesses: &Joint<Seats>, view: &View<Self>, query: &Query) -> bool {
        witnesses.are_witnesses(view, query)
    }

    fn voters((_, votes): &Certificate) -> impl Iterator<Item = u16> {
        votes.seats().into_iter()
    }

    fn certifies((ballot, votes): &Certificate, view: &View<Self>, next: &View<Self>) -> bool {
        let counted = votes.seats().into_iter().filter(|seat| !view.is_expelled(*seat, next));
        view.is_majority(counted.count())
            && votes.is_signed(view, Digest::of("muster vote", &(next.hash(), ballot)))
    }

    fn replay(item: Item, record: &mut Record<Self>) -> Option<()> {
        match item {
            Item::Base(view) => record.enter(view),
            Item::Step(step, _) => record.take_step(&step)?,
            Item::Acceptor(_, accepted) => record.voted_for = accepted.map(|it| it.2),
            Item::Notes(notes, more) => {
                (record.notes, record.awaits_press) = (Some(notes), more.awaits_press);
                record.cancelled.retain(|it| !more.cancelled.contains(it));
                record.cancelled.extend(more.cancelled);
                record.voted_out = more.decided.iter().map(|it| it.question.subject).collect();
            }
            Item::Callsigns(callsigns) => record.callsigns.extend(callsigns),
            Item::Trail(_) | Item::Ahead(_) | Item::Asked(_) | Item::Fates(_) => {}
        }
        Some(())
    }
}

impl Course {
    fn parts(&self) -> (Option<Heading>, Rump) {
        match self.1.clone() {
            Way::Stays => Default::default(),
            Way::Heads(heading) => (Some(heading), Rump::default()),
            Way::OfRump(heading, rump) => (heading, rump),
        }
    }
}
