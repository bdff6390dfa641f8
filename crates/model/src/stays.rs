//! An exhaustive check of one reader's stays, through hang-ups, restarts on old disks and moves between two
//! branches. The reader is the shipped [`OwnStay`]. A branch is only what its list says of the reader, and is
//! frozen for as long as it takes no step. The text's author may look at a list, and write any time later.

use std::collections::VecDeque;

use foldhash::HashSet;
use muster_base::{BranchId, Incarnation};
use muster_consensus::{Purpose, StayId, ViewNumber};
use muster_membership::OwnStay;

/// The shipped rules, or all but one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// As shipped.
    Shipped,
    /// A stay that the disk only wanted is asked for by name.
    DiskIsProof,
    /// Taking a hang-up back goes on with its stay.
    TakeBackKeepsTheStay,
    /// A reader takes whatever is for the stay of its seat.
    SeatIsProof,
    /// A branch that was hung up gives its stay to a regroup.
    RegroupRevives,
    /// A seat in another stay is never mended.
    NoNewSeat,
    /// A stay that has moved on its disk's word alone is as good as any.
    MoveIsProof,
}

/// What must not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// The reader had hung up as the text was written, gets it, and some disk or list could have shown that.
    LeaverReads,
    /// The reader has settled in a branch, and a text that was written for it there cannot reach it.
    StayerMisses,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the manual's words")]
pub enum Step {
    HangUp,
    RecordHangUp,
    AskAgain,
    Seat,
    Drop,
    Move,
    Snapshot,
    Restart,
    RestartOld,
    Look,
    Write,
}

const STEPS: [Step; 11] = {
    use Step::*;
    [HangUp, RecordHangUp, AskAgain, Seat, Drop, Move, Snapshot, Restart, RestartOld, Look, Write]
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Listing {
    Seated(StayId, u8),
    Dropped(StayId),
    Left(StayId),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Device {
    branch: usize,
    stay: OwnStay,
    is_in: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    lists: [Listing; 2],
    device: Device,
    life: u8,
    /// With whether the person has hung up since, and whether that disk's branch has recorded it.
    snapshot: Option<(Device, bool, bool)>,
    /// The person is out, whatever an old disk says. They come back only by a seat or by asking.
    has_hung_up: bool,
    /// An old disk has undone a hang-up that its own branch has not recorded.
    is_traceless: bool,
    /// It has had no seat since a restart.
    is_recalled: bool,
    /// The disk of that restart has undone a hang-up.
    is_undone: bool,
    /// It has moved in that stay, which ends wherever its hang-up is known.
    is_revived: bool,
    /// The stay in the author's view, and whether the reader had settled there and has only been moved since.
    seen: Option<(StayId, bool)>,
    /// That view.
    seen_at: Option<(BranchId, ViewNumber)>,
    /// Once it is written: whether the reader had hung up.
    text: Option<bool>,
    /// The hang-ups, restarts and moves that are still allowed.
    budget: [u8; 3],
}

/// Tries every order of steps with so `many` hang-ups, restarts and moves. Gives the states seen, and a
/// shortest way to a breach.
pub fn check(rule: Rule, many: [u8; 3]) -> (usize, Option<(Breach, Vec<Step>)>) {
    let first = StayId::first_of(incarnation(0));
    let mut start = State {
        lists: [Listing::Seated(first, 0), Listing::Dropped(first)],
        device: Device { branch: 0, stay: OwnStay::new(incarnation(0)), is_in: true },
        life: 0,
        snapshot: None,
        has_hung_up: false,
        is_traceless: false,
        is_recalled: false,
        is_undone: false,
        is_revived: false,
        seen: None,
        seen_at: None,
        text: None,
        budget: many,
    };
    start.follow();
    let mut seen = HashSet::from_iter([start.clone()]);
    let mut frontier = VecDeque::from([(start, Vec::new())]);
    while let Some((state, way)) = frontier.pop_front() {
        if let Some(breach) = state.breach(rule) {
            return (seen.len(), Some((breach, way)));
        }
        for step in STEPS {
            if let Some(next) = state.after(step, rule).filter(|it| seen.insert(it.clone())) {
                frontier.push_back((next, [&way[..], &[step]].concat()));
            }
        }
    }
    (seen.len(), None)
}

impl State {
    fn breach(&self, rule: Rule) -> Option<Breach> {
        let ((stay, has_stayed), had_hung_up) = self.seen.zip(self.text)?;
        let reads = self.device.is_in
            && self.seat() == Some(stay)
            && (rule == Rule::SeatIsProof || self.device.stay.current() == stay)
            && (rule == Rule::MoveIsProof || self.device.stay.vouches_for(self.seen_at));
        match (reads, had_hung_up) {
            (true, true) if !self.is_traceless => Some(Breach::LeaverReads),
            (false, _)
                if has_stayed
                    && !(self.is_traceless || self.is_revived)
                    && self.is_settled(rule) =>
            {
                Some(Breach::StayerMisses)
            }
            _ => None,
        }
    }

    fn after(&self, step: Step, rule: Rule) -> Option<Self> {
        let (mut next, life) = (self.clone(), incarnation(self.life));
        let (list, Device { branch, stay, is_in }) = (self.lists[self.device.branch], self.device);
        // Only a disk speaks for a stay that restarts in mid-move, or moves just after a restart.
        let is_stay_at_risk = matches!(step, Step::HangUp | Step::RestartOld)
            || step == Step::Restart && stay.purpose(life) != Purpose::Return
            || step == Step::Move && self.is_recalled;
        next.seen.iter_mut().for_each(|it| it.1 &= !is_stay_at_risk);
        next.is_revived |= self.is_undone && step == Step::Move;
        next.is_undone &= step != Step::Seat;
        next.is_recalled &= step != Step::Seat;
        match (step, list) {
            (Step::HangUp, _) if is_in => {
                next.budget[0] = self.budget[0].checked_sub(1)?;
                (next.device.is_in, next.has_hung_up) = (false, true);
                next.snapshot.iter_mut().for_each(|it| (it.1, it.2) = (true, false));
            }
            (Step::RecordHangUp, Listing::Seated(stay, _)) if !is_in => {
                next.lists[branch] = Listing::Left(stay);
                next.snapshot.iter_mut().for_each(|it| it.2 |= it.0.branch == branch);
            }
            (Step::AskAgain, _) if !is_in => {
                (next.device.is_in, next.has_hung_up) = (true, false);
                let is_kept = rule == Rule::TakeBackKeepsTheStay && self.seat().is_some();
                (!is_kept).then(|| next.device.stay.renew(life));
            }
            (Step::Seat, _) if is_in && !self.is_settled(rule) => {
                let stay = match (stay.purpose(life), list) {
                    (Purpose::Bring(stay), _) => stay,
                    (Purpose::Join, _) => StayId::first_of(life),
                    (_, Listing::Seated(stay, _) | Listing::Dropped(stay)) => stay,
                    (_, Listing::Left(last)) => StayId::of(&(life, last, "afresh")),
                };
                next.lists[branch] = Listing::Seated(stay, self.life);
            }
            (Step::Drop, Listing::Seated(stay, _)) => next.lists[branch] = Listing::Dropped(stay),
            // Whoever has hung up moves only by asking, and regrouping from the branch that is held.
            (Step::Move, _) => {
                next.budget[2] = self.budget[2].checked_sub(1)?;
                let stay = stay.carried(life, !is_in && rule != Rule::RegroupRevives);
                next.device = Device { branch: 1 - branch, stay, is_in: true };
                (next.life, next.has_hung_up) = (self.life + 1, self.has_hung_up && is_in);
            }
            (Step::Snapshot, _) if self.snapshot.is_none() => {
                next.snapshot = Some((self.device, false, false))
            }
            (Step::Restart | Step::RestartOld, _) => {
                (next.budget[1], next.life) = (self.budget[1].checked_sub(1)?, self.life + 1);
                if step == Step::RestartOld {
                    let (device, has_hung_up, is_recorded) = self.snapshot?;
                    next.device = device;
                    next.is_traceless |= has_hung_up && !is_recorded;
                    next.is_undone |= has_hung_up;
                }
                next.is_recalled = true;
                if rule != Rule::DiskIsProof {
                    next.device.stay = next.device.stay.recalled(incarnation(next.life));
                }
                // Its branch may be out of reach.
                return Some(next);
            }
            (Step::Look, Listing::Seated(stay, life)) if self.seen.is_none() => {
                (next.seen, next.seen_at) =
                    (Some((stay, self.is_settled(rule))), Some(self.place(life)))
            }
            (Step::Write, _) if self.seen.is_some() && self.text.is_none() => {
                next.text = Some(self.has_hung_up)
            }
            _ => return None,
        }
        if matches!(step, Step::Seat | Step::Move) {
            next.has_hung_up &= step == Step::Move;
            next.follow();
        }
        Some(next)
    }

    /// The stay of the seat that this life has in its branch.
    fn seat(&self) -> Option<StayId> {
        match self.lists[self.device.branch] {
            Listing::Seated(stay, life) if life == self.life => Some(stay),
            _ => None,
        }
    }

    /// The view of the reader's branch that seats it in this `life`.
    fn place(&self, life: u8) -> (BranchId, ViewNumber) {
        (BranchId([self.device.branch as u8; 16]), ViewNumber(life.into()))
    }

    /// Whether the reader asks for nothing more.
    fn is_settled(&self, rule: Rule) -> bool {
        let is_right = |it| it == self.device.stay.current() || rule == Rule::NoNewSeat;
        self.device.is_in && self.seat().is_some_and(is_right)
    }

    /// Shows the reader its branch's list.
    fn follow(&mut self) {
        let (listed, left) = match self.lists[self.device.branch] {
            Listing::Seated(stay, _) | Listing::Dropped(stay) => (Some(stay), None),
            Listing::Left(stay) => (None, Some(stay)),
        };
        let seated = self.seat();
        self.device.stay.follow(
            (incarnation(self.life), self.place(self.life)),
            listed,
            left,
            seated,
        );
    }
}

fn incarnation(life: u8) -> Incarnation {
    Incarnation([life + 1; 32])
}
