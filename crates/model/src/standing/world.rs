//! Branches, disks, and what really happened.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::LazyLock;

use muster_book::{Bar, BarId, StayId};

use super::{Act, Breach, Device, Rule, Start, Ticket};

pub(super) type Book = muster_book::Book<Device>;
pub(super) type Cards = muster_book::Cards<'static, Device>;
pub(super) type Node = muster_book::Node<Device>;
pub(super) type Stay = muster_book::Stay<Device>;
pub(super) type View = muster_book::Branch<Device>;
pub(super) type Stays = BTreeSet<Stay>;
pub(super) type Devices = BTreeSet<Device>;

/// How many tickets a device can give out.
const TICKETS_EACH: u8 = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct World {
    pub rule: Rule,
    pub cards: Cards,
    pub branches: Vec<Branch>,
    /// The last is that of a second key, which a stranger or a forger draws.
    pub disks: Vec<Disk>,
    pub backup: Option<(Device, Rc<Disk>)>,
    pub revoked: Devices,
    pub hostile: Devices,
    /// How many stays and tickets each device has drawn.
    pub drawn: Vec<(u8, u8)>,
    pub truth: Truth,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Branch {
    pub view: View,
    /// It is the same through recoveries, whose trail proves the way.
    pub line: usize,
    pub ancestors: BTreeSet<usize>,
    /// The revocations that its members hold and pass on, each as a bar for their own books.
    pub notices: BTreeSet<Bar<Device>>,
    /// The devices about whose bars its people have answered without expelling.
    pub answered: Devices,
    /// The rest is for the checker. These tickets were given out here, and not cancelled here.
    pub given: BTreeSet<Ticket>,
    /// Whom it must bar.
    pub owed: Devices,
    /// What was decided here, or in a parent before they parted.
    pub decided: BTreeSet<usize>,
    pub is_forged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Disk {
    pub stay: Option<Stay>,
    /// The join of the books of all the views that the device has sat in.
    pub book: Book,
    /// The decisions whose bars it has seen the people refuse.
    pub lifted: BTreeSet<BarId>,
    /// Whom it knows to be revoked.
    pub notices: Devices,
    /// Whom it has sat with since it joined.
    pub met: Stays,
    /// Its last view, while it has no seat.
    pub record: Option<Rc<Branch>>,
    /// The rest is for the checker.
    pub witnessed: BTreeSet<usize>,
    pub is_fooled: bool,
}

/// What only the checker knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Truth {
    /// Each grant in order, with how many decisions came before it.
    pub grants: Vec<(Node, Node, usize)>,
    pub decisions: Vec<Decision>,
    pub rolled_back: Devices,
    pub has_forgotten_hang_ups: bool,
    /// Forgotten cancels, of which some honest branch or disk had not heard in full.
    pub excused: BTreeSet<Ticket>,
    /// The second key's voucher, until that has a seat. Anybody can backdate one, so it counts from the seat.
    pub unseen: Option<(Ticket, Stay)>,
    /// A member has brought that key's name.
    pub is_named: bool,
    /// What went wrong within an act.
    pub breach: Option<Breach>,
}

/// A cancel, an expulsion, a revocation or a hang-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Decision {
    pub closed: BTreeSet<Ticket>,
    pub subject: Option<Device>,
    pub leaver: Option<Stay>,
    /// Whom the branch had seated, but for the subject.
    pub sat: Stays,
    /// Whom it had seen hang up.
    pub gone: Stays,
    pub is_notice: bool,
}

impl World {
    pub fn new(&Start { rule, members, devices, cards }: &Start) -> Self {
        static HOLDERS: LazyLock<Vec<Devices>> =
            LazyLock::new(|| (0..=8).map(|many| (0..many).collect()).collect());
        let holders = &HOLDERS[usize::from(cards)];
        let mut world = Self {
            rule,
            cards: if cards == 0 { Cards::NotAsked } else { Cards::HeldBy(holders) },
            branches: vec![Branch::default()],
            disks: vec![Disk::default(); usize::from(devices) + 1],
            backup: None,
            revoked: Devices::new(),
            hostile: [devices].into(),
            drawn: vec![(0, 0); usize::from(devices) + 1],
            truth: Truth::default(),
        };
        world.join(0, 0, None);
        world.act(Act::Invite(0));
        (1..members).for_each(|who| _ = world.join(who, 0, (who >= cards).then_some(0)));
        world
    }

    pub fn devices(&self) -> std::ops::Range<Device> {
        0..self.second_key()
    }

    pub fn second_key(&self) -> Device {
        self.disks.len() as Device - 1
    }

    pub fn disk(&self, who: Device) -> &Disk {
        &self.disks[usize::from(who)]
    }

    pub fn disk_mut(&mut self, who: Device) -> &mut Disk {
        &mut self.disks[usize::from(who)]
    }

    pub fn view(&self, at: usize) -> &View {
        &self.branches[at].view
    }

    pub fn seats(&self, at: usize) -> &Stays {
        self.view(at).seats()
    }

    /// Whom that branch knows to be revoked.
    pub fn told(&self, at: usize) -> Devices {
        self.branches[at].notices.iter().map(Bar::subject).collect()
    }

    pub fn honest(&self, stays: &Stays) -> Stays {
        only(stays, |it| !self.hostile.contains(&it.device))
    }

    /// The branches in which somebody honest has a seat.
    pub fn live(&self) -> Vec<usize> {
        let is_honest = |it: &Stay| !self.hostile.contains(&it.device);
        (0..self.branches.len()).filter(|at| self.seats(*at).iter().any(is_honest)).collect()
    }

    /// Where `who` has a seat.
    pub fn place(&self, who: Device) -> Option<usize> {
        let stay = self.disk(who).stay?;
        self.branches.iter().position(|it| it.view.seats().contains(&stay))
    }

    /// The branch in which it has one, or had its last.
    pub fn last_branch(&self, who: Device) -> Option<&Branch> {
        self.place(who).map(|at| &self.branches[at]).or(self.disk(who).record.as_deref())
    }

    /// Those of `stays` that are good by the book of `who`.
    pub fn trusted_by(&self, who: Device, stays: &Stays) -> Stays {
        let reader = (self.rule != Rule::NoOwnRoot).then_some(who);
        self.disk(who).book.read(self.cards, reader).good(stays)
    }

    /// The seats that get the sound of `who`, and whose sound it plays.
    pub fn audience(&self, who: Device) -> Stays {
        self.place(who).map(|at| self.trusted_by(who, self.seats(at))).unwrap_or_default()
    }

    pub fn has_come(&self, who: Device) -> bool {
        self.drawn[usize::from(who)].0 > 0
    }

    pub fn draw_stay(&mut self, device: Device) -> Stay {
        let (stays, _) = &mut self.drawn[usize::from(device)];
        *stays += 1;
        Stay { device, id: StayId([*stays, 0, 0, 0]) }
    }

    pub fn draw_ticket(&mut self, giver: Device) -> Option<Ticket> {
        let (_, tickets) = &mut self.drawn[usize::from(giver)];
        (*tickets < TICKETS_EACH).then(|| {
            *tickets += 1;
            giver * TICKETS_EACH + *tickets - 1
        })
    }

    /// Every ticket that has been drawn.
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.drawn
            .iter()
            .zip(0..)
            .flat_map(|(it, giver)| (0..it.1).map(move |n| giver * TICKETS_EACH + n))
    }

    /// Notes that a grant is made now.
    pub fn witness(&mut self, giver: Node, taker: Node) {
        self.truth.grants.push((giver, taker, self.truth.decisions.len()));
    }

    /// Each member saves the branch's view.
    pub fn install(&mut self, at: usize) {
        let branch = &self.branches[at];
        for stay in branch.view.seats() {
            let disk = &mut self.disks[usize::from(stay.device)];
            if matches!(self.rule, Rule::WinnerIsAll | Rule::CancelsNotHeld) {
                let before = std::mem::take(&mut disk.book);
                if self.rule == Rule::CancelsNotHeld {
                    disk.book.take_grants(&before);
                    before.bars().for_each(|bar| disk.book.bar(bar.clone()));
                }
            }
            disk.book.join(branch.view.book());
            for bar in branch.notices.iter().filter(|it| it.subject() != stay.device) {
                disk.book.bar(bar.clone());
                disk.notices.insert(bar.subject());
            }
            disk.book.lift(|id| disk.lifted.contains(&id));
            disk.met.extend(branch.view.seats());
            (disk.stay, disk.record) = (Some(*stay), None);
            disk.witnessed.extend(&branch.decided);
            disk.is_fooled |= branch.is_forged;
        }
    }

    /// Changes a view. Whoever loses a seat by that keeps the view before, and is shown its hang-up if that is why.
    pub fn step(&mut self, at: usize, change: impl FnOnce(&mut View, Cards)) {
        let before = Rc::new(self.branches[at].clone());
        change(&mut self.branches[at].view, self.cards);
        let view = &self.branches[at].view;
        for stay in before.view.seats().difference(view.seats()) {
            let disk = &mut self.disks[usize::from(stay.device)];
            disk.record = Some(before.clone());
            let own = view.book().cuts().filter(|(node, _)| node.stay() == Some(*stay));
            own.for_each(|(node, keeps)| disk.book.cut(node, keeps.clone()));
        }
        self.install(at);
    }

    /// The same, for a step that the checker must know of.
    pub fn decide(
        &mut self,
        at: usize,
        mut decision: Decision,
        change: impl FnOnce(&mut View, Cards),
    ) {
        decision.sat = only(self.view(at).sat(), |it| Some(it.device) != decision.subject);
        decision.gone = self.leavers(&self.branches[at].decided).collect();
        self.step(at, change);
        let branch = &mut self.branches[at];
        branch.decided.insert(self.truth.decisions.len());
        branch.given = &branch.given - &decision.closed;
        branch.owed.extend(decision.subject.filter(|_| !decision.is_notice));
        self.truth.decisions.push(decision);
        self.install(at);
    }

    /// A decision that cancels all the tickets of that branch.
    pub fn cancelling(&self, at: usize) -> Decision {
        Decision { closed: self.view(at).book().tickets(), ..Decision::default() }
    }

    /// The id of the next decision's bar.
    pub fn next_bar(&self) -> BarId {
        bar_id(self.truth.decisions.len())
    }

    /// Who has hung up in these `decisions`.
    pub fn leavers(&self, decisions: &BTreeSet<usize>) -> impl Iterator<Item = Stay> {
        decisions.iter().filter_map(|it| self.truth.decisions[*it].leaver)
    }

    pub fn has_hung_up(&self, stay: Stay) -> bool {
        self.truth.decisions.iter().any(|it| it.leaver == Some(stay))
    }
}

pub(super) fn bar_id(decision: usize) -> BarId {
    BarId(decision as u64)
}

/// Whose stay or ticket it is.
pub(super) fn owner(node: Node) -> Option<Device> {
    node.device().or(node.ticket().map(|ticket| ticket / TICKETS_EACH))
}

pub(super) fn only(stays: &Stays, test: impl Fn(Stay) -> bool) -> Stays {
    stays.iter().copied().filter(|it| test(*it)).collect()
}

pub(super) fn devices(stays: &Stays) -> Devices {
    stays.iter().map(|it| it.device).collect()
}

/// A book with this grant alone.
pub(super) fn voucher(giver: Node, stay: Stay) -> Book {
    let mut book = Book::default();
    book.grant(giver, stay.into());
    book
}
