//! What a successor takes over from the call that it follows, be that regrouped or closed, and how
//! it votes to go into a relative.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Digest, Incarnation};
use serde::{Deserialize, Serialize};

use crate::limits::most_dropped;
use crate::step::forget_oldest;
use crate::{Charter, Content, Lines, Listing, MAX_ANCESTORS, Rump, Seat, View, ViewNumber};

/// How a hash or a key begins. Only a second preimage would help a forger, so 80 bits will do.
pub type Print = [u8; 10];

/// Where a successor parted from an ancestor: enough to tell that call from a forgery of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// The ancestor's last known view.
    pub number: ViewNumber,
    /// That view's [`View::print`]. A channel's gate has none, and nor has an ancestor that format 1 saved.
    pub print: Option<Print>,
}

/// What a call leaves to its successor.
pub struct Legacy {
    /// Its charter.
    pub charter: Charter,
    /// Its last known view.
    pub parting: Parting,
    /// Who may follow on their own signatures, those most lately seated last.
    pub members: Vec<Listing>,
    /// Who else is on the roll.
    pub elsewhere: Vec<Arc<Listing>>,
    /// How many hang-ups it has recorded.
    pub hang_ups: u32,
    /// Who may not.
    pub barred: Vec<DeviceId>,
    /// Which of those bars a few have voted.
    pub rump: Rump,
    /// The public halves of the tickets that stay open.
    pub tickets: Vec<DeviceId>,
    /// How the members have come, and which tickets are closed.
    pub lines: Lines,
}

impl Charter {
    /// The oldest branch of the call, or its channel's gate.
    pub fn root(&self) -> BranchId {
        self.ancestors.last().map_or(self.branch_id, |(root, _)| *root)
    }
}

impl Parting {
    /// From a call whose last known view is `view`.
    pub fn at(view: &View) -> Self {
        Self { number: view.number, print: Some(view.print()) }
    }
}

impl Legacy {
    /// What a call leaves whose last known view is `view`.
    pub fn of(view: &View) -> Self {
        let dropped = view.absent.iter().filter(|gone| gone.dropped);
        let dropped = dropped.map(|gone| Listing::from(&**gone));
        let seated = view.seats.iter().map(|seat| Listing::from(&**seat));
        Self {
            charter: Charter::clone(&view.charter),
            parting: Parting::at(view),
            members: dropped.chain(seated).collect(),
            elsewhere: view.elsewhere.clone(),
            hang_ups: view.hang_ups,
            barred: view.barred.to_vec(),
            rump: view.course.rump.clone(),
            tickets: view.tickets.clone(),
            lines: Lines::clone(&view.lines),
        }
    }

    /// The first view of successor `branch_id`. The members without one of `seats` are listed as dropped.
    pub fn first_view(self, branch_id: BranchId, seats: Vec<Arc<Seat>>) -> Content {
        let mut ancestors =
            [&[(self.charter.branch_id, self.parting)], &self.charter.ancestors[..]].concat();
        // The original is never forgotten: its gate is where all relatives meet.
        if ancestors.len() > MAX_ANCESTORS {
            ancestors.remove(MAX_ANCESTORS - 1);
        }
        let members = self.members.into_iter();
        let missing = members.filter(|it| seats.iter().all(|seat| seat.device != it.stay.device));
        let mut absent = missing.map(|it| it.absent(ViewNumber::default(), true)).collect();
        let Self { mut elsewhere, hang_ups, tickets, .. } = self;
        elsewhere.retain(|it| seats.iter().all(|seat| seat.device != it.stay.device));
        forget_oldest(&mut absent, true, most_dropped(seats.len()));
        let first = Content::first(Charter { branch_id, ancestors, ..self.charter }, seats);
        let course = Course { rump: self.rump, ..Course::default() };
        let mut first = Content {
            barred: Arc::new(self.barred),
            absent,
            elsewhere,
            hang_ups,
            tickets,
            lines: Arc::new(self.lines.inherited()),
            course,
            ..first
        };
        first.prune_lines();
        first
    }
}

impl View {
    /// How many recoveries and regroups lie between view `number` of `branch_id` and this, if it has led here.
    pub fn moves_since(&self, branch_id: BranchId, number: ViewNumber) -> Option<usize> {
        let earlier =
            self.charter.ancestors.iter().map(|(branch_id, parting)| (*branch_id, parting.number));
        let mut line = [(self.branch_id(), self.number)].into_iter().chain(earlier);
        line.position(|(it, last)| it == branch_id && number <= last)
    }

    /// The start of the hash of the view before this, which a majority holds even if this one was
    /// lost with its only holder. View 1 stands for itself.
    pub fn print(&self) -> Print {
        let hash = if self.number.0 > 1 { self.previous } else { self.hash() };
        *hash.0.first_chunk().expect("a digest is longer")
    }
}

impl From<ViewNumber> for Parting {
    fn from(number: ViewNumber) -> Self {
        Self { number, print: None }
    }
}

impl Content {
    /// A first view with no past, which the first of `seats` leads.
    pub fn first(charter: Charter, seats: Vec<Arc<Seat>>) -> Self {
        Self {
            charter: Arc::new(charter),
            number: ViewNumber(1),
            previous: Digest([0; 32]),
            leader: seats[0].device,
            seats,
            barred: Arc::default(),
            absent: Vec::new(),
            elsewhere: Vec::new(),
            hang_ups: 0,
            tickets: Vec::new(),
            lines: Arc::default(),
            step: Digest([0; 32]),
            course: Default::default(),
        }
    }
}

/// What a view says of a merge.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Course {
    /// The last view that set or withdrew a heading, or barred somebody. No act from before then counts.
    pub since: ViewNumber,
    /// Where all are to go, if anywhere.
    pub heading: Option<Heading>,
    /// Which of its bars need not bind a relative.
    pub rump: Rump,
}

/// The way into a relative, which bars all whom this branch bars.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// The relative.
    pub to: BranchId,
    /// The member that has a seat there already.
    pub guide: DeviceId,
    /// Its life there.
    pub incarnation: Incarnation,
    /// The number of its view there, and that view's [`View::print`].
    pub anchor: (ViewNumber, Print),
}
