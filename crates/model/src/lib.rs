//! An exhaustive check of the voting rule, for small calls.
//!
//! [`Model::check`] tries every order of ballots, answers and restarts, and asks the shipped
//! [`muster_membership::is_quorum`] about each set of answers. It looks for a fork: two different
//! successors of one view, each with a certificate. Ballots are bounded; restarts are not.
//!
//! `journal/quorum-after-restarts.md` says what the model leaves out, and why that hides no fork.

mod search;
mod state;

pub use search::Report;
pub use state::{Act, Record, Step};

/// What to check.
#[derive(Clone, Debug)]
pub struct Model {
    /// The disk of each device: four devices at most.
    pub disks: Vec<Disk>,
    /// The views that vote on a successor, in order: one or two.
    pub views: Vec<View>,
    /// The rule as shipped, or a change to it.
    pub rule: Rule,
    /// Skip states that can do no more harm than another that is visited. The tests compare the
    /// verdicts with and without.
    pub shortcuts: bool,
}

/// The worst that a device may find whenever it restarts. Each kind allows the milder ones too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Disk {
    /// The record as last saved.
    Intact,
    /// No record.
    Empty,
    /// Any record that the device ever saved.
    Old,
}

/// One view that votes.
#[derive(Clone, Debug)]
pub struct View {
    /// Its devices, as places in [`Model::disks`].
    pub members: std::ops::Range<usize>,
    /// How many ballots it may hold, ballot 0 included: six at most over all views.
    pub ballots: usize,
}

/// The shipped rule, and changes that show what each part of it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// As shipped.
    Shipped,
    /// No quorum of the second kind, "every member".
    FirstKindOnly,
    /// Every voter counts as sure.
    PlainMajority,
    /// A restarted peer answers ballots that do not name it.
    NoNaming,
    /// The blank mark does not survive a restart.
    UnsavedBlank,
    /// A view that seats a device makes its later incarnations sure too.
    SeatByDevice,
}

impl Model {
    /// A call in which every device sits in every view, and view `i` holds `ballots[i]` ballots.
    pub fn new(rule: Rule, disks: &[Disk], ballots: &[usize]) -> Self {
        let views = ballots.iter().map(|&ballots| View { members: 0..disks.len(), ballots });
        Self { disks: disks.to_vec(), views: views.collect(), rule, shortcuts: true }
    }

    /// What the shipped rule claims: no fork, unless more than half of a view's disks are bad and
    /// one of those is old.
    pub fn is_claimed_safe(&self) -> bool {
        self.views.iter().all(|view| {
            let disks = &self.disks[view.members.clone()];
            let bad = disks.iter().filter(|&&disk| disk != Disk::Intact).count();
            2 * bad <= disks.len() || !disks.contains(&Disk::Old)
        })
    }
}

impl Disk {
    /// Every mix of disks that `devices` can have, order aside.
    pub fn mixes(devices: usize) -> impl Iterator<Item = Vec<Disk>> {
        let counts = (0..=devices).flat_map(|bad| (0..=bad).map(move |old| (bad, old)));
        counts.map(move |(bad, old)| {
            let mut disks = vec![Disk::Intact; devices];
            disks[..bad].fill(Disk::Empty);
            disks[..old].fill(Disk::Old);
            disks
        })
    }
}
