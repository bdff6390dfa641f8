//! All that people, faults and forgers can do.

use std::rc::Rc;

use muster_book::{BarId, Standing};

use super::moves::FORGED;
use super::world::{Book, Branch, Decision, Disk, Node, Stays, View, World};
use super::world::{bar_id, devices, only, voucher};
use super::{Breach, Device, Rule, Ticket};

/// A branch is named by its place among all that there have been.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// A device joins a branch, on a ticket or else by its card.
    Join(Device, usize, Option<Ticket>),
    /// It gives out a ticket.
    Invite(Device),
    /// A branch cancels its tickets.
    Cancel(usize),
    /// Its people expel a device.
    Expel(usize, Device),
    /// They answer about the bar of a device, and do not expel it.
    Refuse(usize, Device),
    /// A member hangs up.
    HangUp(Device),
    /// The first lets the second in, rightly or not.
    LetIn(Device, Device),
    /// Somebody whom a branch does not admit is given its ticket, and keeps their stay.
    GetTicket(Device, usize),
    /// A split costs a member its seat.
    Drop(Device),
    /// It starts a branch alone.
    Regroup(Device),
    /// A card holder opens another call of the channel.
    Open(Device),
    /// A device returns to a branch, or follows alone.
    Enter(Device, usize),
    /// The first branch goes into the second.
    Merge(usize, usize),
    /// All its members restart.
    Close(usize),
    /// A member's disk is copied.
    Backup(Device),
    /// It restarts from that copy.
    OldDisk,
    /// It loses its disk.
    EmptyDisk(Device),
    /// All forget the hang-ups that they may.
    ForgetHangUps,
    /// All forget a cancel, if they may.
    ForgetCancel(Ticket),
    /// The first learns that the second is revoked.
    Revoke(Device, Device),
    /// Somebody with a ticket, and every grant that was ever signed, draws a new key.
    NewKey(Ticket),
    /// An entrant brings that key's name and voucher to a branch, while the ticket is open.
    Name(usize),
    /// A former member shows a laggard a false regroup.
    Forge(Forgery),
}

/// A false regroup, in which the forger's second key has a seat. It can hold anything but another's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forgery {
    pub(super) by: Device,
    pub(super) victim: Device,
    /// It bars all the others.
    pub(super) bars: bool,
    /// It cancels the tickets that they came on.
    pub(super) cuts: bool,
    /// The forger then gives up its seats.
    pub(super) hides: bool,
}

impl Act {
    /// The letter by which a search asks for acts like it.
    pub fn kind(&self) -> char {
        match self {
            Act::Join(..) => 'j',
            Act::Invite(_) => 'i',
            Act::Cancel(_) => 'c',
            Act::Expel(..) => 'x',
            Act::Refuse(..) => 'a',
            Act::HangUp(_) => 'h',
            Act::LetIn(..) => 'l',
            Act::GetTicket(..) => 't',
            Act::Drop(_) => 'd',
            Act::Regroup(_) => 'r',
            Act::Open(_) => 'p',
            Act::Enter(..) => 'e',
            Act::Merge(..) => 'm',
            Act::Close(_) => 'b',
            Act::Backup(_) | Act::OldDisk => 'o',
            Act::EmptyDisk(_) => 'w',
            Act::ForgetHangUps => 'g',
            Act::ForgetCancel(_) => 'k',
            Act::Revoke(..) => 'v',
            Act::NewKey(_) | Act::Name(_) => 'n',
            Act::Forge(_) => 'f',
        }
    }
}

impl World {
    /// `None` if that cannot happen now.
    pub fn after(&self, act: Act) -> Option<Self> {
        let mut next = self.clone();
        next.act(act).map(|()| next)
    }

    /// The same, in place. Only the acts that [`Self::check_healing`] makes are sure to change nothing if they fail.
    pub fn act(&mut self, act: Act) -> Option<()> {
        match act {
            Act::Join(_, at, _) | Act::Enter(_, at) | Act::Merge(_, at) | Act::Expel(at, _)
                if at >= self.branches.len() =>
            {
                return None;
            }
            Act::Join(who, at, ticket) => self.join(who, at, ticket)?,
            Act::Invite(who) => self.invite(who)?,
            Act::Cancel(at) => {
                let book = self.view(at).book();
                book.tickets().iter().any(|it| !book.is_cut(Node::Ticket(*it))).then_some(())?;
                self.decide(at, self.cancelling(at), View::cancel);
            }
            Act::Expel(at, subject) => self.expel(at, subject)?,
            Act::Refuse(at, subject) => self.refuse(at, subject)?,
            Act::HangUp(who) => {
                let (at, stay) = self.place(who).zip(self.disk(who).stay)?;
                let decision = Decision { leaver: Some(stay), ..Decision::default() };
                self.decide(at, decision, |view, cards| view.hang_up(cards, stay));
                let disk = &mut self.disks[usize::from(who)];
                (disk.stay, disk.met) = Default::default();
                disk.book.forget_grants();
                disk.book.take_cuts(self.branches[at].view.book());
            }
            Act::LetIn(by, whom) => {
                self.is_asked(by, whom).then_some(())?;
                let (host, stay) = self.disk(by).stay.zip(self.disk(whom).stay)?;
                self.witness(host.into(), stay.into());
                self.step(self.place(by)?, |view, _| view.let_in(host, stay));
            }
            Act::GetTicket(who, at) => {
                let (stay, ticket) = (self.disk(who).stay?, *self.view(at).open().last()?);
                (!self.admits(at, stay, &self.disk(who).book)).then_some(())?;
                self.witness(Node::Ticket(ticket), stay.into());
                self.disk_mut(who).book.grant(Node::Ticket(ticket), stay.into());
                self.enter(who, at, true)?;
            }
            Act::Drop(who) => (self.seats(self.place(who)?).len() > 1).then(|| self.unseat(who))?,
            Act::Regroup(who) => self.regroup(who)?,
            Act::Open(who) => {
                (self.cards.are_held_by(&who) && self.disk(who).stay.is_none()).then_some(())?;
                let (stay, mut branch) = (self.draw_stay(who), Branch::default());
                self.witness(Node::Root, stay.into());
                branch.view.seat(stay, &Book::default());
                self.found(who, branch);
            }
            Act::Enter(who, at) => self.enter(who, at, false)?,
            Act::Merge(from, to) => self.merge(from, to)?,
            // Only answers are kept in memory alone, and they are asked for again.
            Act::Close(at) => {
                if self.rule == Rule::RecoveryForgets {
                    let view = &mut self.branches[at].view;
                    ended(view.book()).into_iter().for_each(|it| view.forget_hang_up(it));
                }
                self.branches[at].answered.clear();
                self.install(at);
            }
            Act::Backup(who) => {
                let record = Some(Rc::new(self.branches[self.place(who)?].clone()));
                self.backup = Some((who, Rc::new(Disk { record, ..self.disk(who).clone() })));
            }
            Act::OldDisk => {
                let (who, disk) = self.backup.take().filter(|it| !self.hostile.contains(&it.0))?;
                let mut disk = Disk::clone(&disk);
                if self.rule == Rule::DisksCannotForget {
                    disk.witnessed.clone_from(&self.disk(who).witnessed);
                }
                self.roll_back(who, disk);
            }
            Act::EmptyDisk(who) => {
                self.disk(who).stay.map(|_| self.roll_back(who, Disk::default()))?
            }
            Act::ForgetHangUps => {
                for Branch { view, .. } in &mut self.branches {
                    ended(view.book()).into_iter().for_each(|it| view.forget_hang_up(it));
                }
                for Disk { book, .. } in &mut self.disks {
                    ended(book).into_iter().for_each(|it| book.forget_hang_up(it));
                }
                self.truth.has_forgotten_hang_ups = true;
            }
            Act::ForgetCancel(ticket) => self.forget_cancel(ticket),
            Act::Revoke(told, subject) => self.revoke(told, subject)?,
            Act::NewKey(ticket) => {
                let who = Some(self.second_key()).filter(|it| self.disk(*it).stay.is_none())?;
                let stay = self.draw_stay(who);
                let mut book = voucher(Node::Ticket(ticket), stay);
                self.truth.grants.iter().for_each(|it| book.grant(it.0, it.1));
                *self.disk_mut(who) = Disk { stay: Some(stay), book, ..Disk::default() };
                self.truth.unseen = Some((ticket, stay));
            }
            Act::Name(at) => self.name(at)?,
            Act::Forge(forgery) => self.forge(forgery)?,
        }
        Some(())
    }

    /// Whether the person of `by` is asked about `whom`. That takes having sat together, and a doubt: in their own
    /// book, their view, a relative, or the book of a guest beside them, who cannot let in.
    pub fn is_asked(&self, by: Device, whom: Device) -> bool {
        let (Some(at), Some(host), Some(stay)) =
            (self.place(by), self.disk(by).stay, self.disk(whom).stay)
        else {
            return false;
        };
        let book = self.view(at).book();
        let doubts =
            |book: &Book, reader| book.read(self.cards, reader).standing(stay) == Standing::Doubted;
        let readers = self.seats(at).iter().map(|it| it.device);
        let mut readers = readers.filter(|it| *it == by || !self.cards.let_grant(it));
        let relatives = || self.live().into_iter().filter(|it| *it != at);
        (self.disk(by).met.contains(&stay) || self.rule == Rule::AskAboutAnybody)
            && self.rule != Rule::NoLetIn
            && self.may_grant(at, by)
            && host != stay
            && book.takers(host.into()).all(|it| it != stay.into())
            && (readers.any(|it| doubts(&self.disk(it).book, Some(it)))
                || doubts(book, None)
                || relatives().any(|it| doubts(&self.view(it).book().shown(book), None)))
    }

    fn may_grant(&self, at: usize, who: Device) -> bool {
        self.cards.let_grant(&who)
            && (!self.told(at).contains(&who) || self.rule == Rule::NoticeOnlyBars)
    }

    fn invite(&mut self, who: Device) -> Option<()> {
        let (at, stay) = self.place(who).zip(self.disk(who).stay)?;
        let view = self.view(at);
        let mut given = view.book().takers(stay.into()).filter_map(Node::ticket);
        let has_one = given.any(|it| view.open().contains(&it));
        drop(given);
        (!has_one && self.may_grant(at, who)).then_some(())?;
        let ticket = self.draw_ticket(who)?;
        self.witness(stay.into(), Node::Ticket(ticket));
        self.branches[at].given.insert(ticket);
        self.step(at, |view, _| view.invite(stay, ticket));
        Some(())
    }

    /// A device counts no yes from one that it bars or doubts, and a majority of devices must count a majority.
    fn expel(&mut self, at: usize, subject: Device) -> Option<()> {
        let (seats, told) = (self.seats(at), self.told(at));
        let is_majority = |yeses: &Stays| 2 * yeses.len() > seats.len();
        let others = only(seats, |it| it.device != subject);
        let unrevoked = only(&others, |it| !told.contains(&it.device));
        let counters = match self.rule {
            Rule::NoticeOnlyBars => others,
            _ => only(&unrevoked, |it| is_majority(&self.trusted_by(it.device, &unrevoked))),
        };
        (!self.view(at).book().is_barred(&subject) && is_majority(&counters)).then_some(())?;
        if !is_majority(&unrevoked) {
            self.truth.breach = Some(Breach::RevokedDeviceActs);
        }
        let (id, decision) =
            (self.next_bar(), Decision { subject: Some(subject), ..self.cancelling(at) });
        self.decide(at, decision, |view, cards| view.expel(cards, subject, id));
        Some(())
    }

    /// That lifts the bar from their books only if its subject is there.
    fn refuse(&mut self, at: usize, subject: Device) -> Option<()> {
        let has_others = self.honest(self.seats(at)).iter().any(|it| it.device != subject);
        (has_others && !self.view(at).book().is_barred(&subject)).then_some(())?;
        self.branches[at].answered.insert(subject);
        let members = devices(self.seats(at));
        if members.contains(&subject) && !self.revoked.contains(&subject) {
            for who in members {
                let Disk { book, witnessed, lifted, .. } = &mut self.disks[usize::from(who)];
                let is_it = |it: &&usize| self.truth.decisions[**it].subject == Some(subject);
                lifted.extend(book.bars().filter(|it| it.subject() == subject).map(|it| it.id()));
                lifted.extend(witnessed.iter().filter(is_it).map(|it| bar_id(*it)));
            }
            self.install(at);
        }
        Some(())
    }

    fn regroup(&mut self, who: Device) -> Option<()> {
        self.place(who).is_none_or(|at| self.seats(at).len() > 1).then_some(())?;
        self.unseat(who);
        // An old disk that has been shown its own hang-up stays out.
        let stay = self.disk(who).stay.filter(|it| !self.disk(who).book.is_cut(*it))?;
        let mut branch = Branch::clone(self.disk(who).record.as_ref()?);
        branch.ancestors.insert(branch.line);
        branch.view.keep_seats(|it| *it == stay);
        self.found(who, branch);
        Some(())
    }

    fn roll_back(&mut self, who: Device, disk: Disk) {
        self.unseat(who);
        *self.disk_mut(who) = disk;
        self.truth.rolled_back.insert(who);
    }

    fn forget_cancel(&mut self, ticket: Ticket) {
        let needs_it = |book: &Book| {
            book.tickets().contains(&ticket) && !book.keeps_nothing(Node::Ticket(ticket))
        };
        let disks =
            self.devices().map(|it| self.disk(it)).chain(self.backup.iter().map(|it| &*it.1));
        let branches =
            self.branches.iter().chain(disks.clone().filter_map(|it| it.record.as_deref()));
        if branches.map(|it| it.view.book()).chain(disks.map(|it| &it.book)).any(needs_it) {
            self.truth.excused.insert(ticket);
        }
        self.branches.iter_mut().for_each(|it| it.view.forget_cancel(ticket));
        // A device keeps whatever its last view keeps, or it could not bring its companions' grants.
        for who in self.devices() {
            if self.last_branch(who).is_none_or(|it| !needs_it(it.view.book())) {
                self.disk_mut(who).book.forget_cancel(ticket);
            }
        }
    }

    fn revoke(&mut self, told: Device, subject: Device) -> Option<()> {
        let is_news = told != subject && !self.disk(told).notices.contains(&subject);
        (is_news && self.cards.are_held_by(&subject)).then_some(())?;
        self.revoked.insert(subject);
        if let Some(at) = self.place(told) {
            self.tell(at, subject);
            return Some(());
        }
        // With no seat, or in a call without a majority, it has only its own book to write in.
        let (id, disk) = (self.next_bar(), &mut self.disks[usize::from(told)]);
        let last = disk.record.clone().filter(|_| disk.stay.is_some()).unwrap_or_default();
        let sat = only(last.view.sat(), |it| it.device != subject);
        let (closed, mut own) = (disk.book.tickets(), View::of(disk.book.clone(), sat.clone()));
        if self.rule == Rule::NoticeOnlyBars {
            disk.book.bar(own.bar_of(self.cards, subject, id));
        } else {
            own.expel(self.cards, subject, id);
            disk.book.clone_from(own.book());
        }
        disk.notices.insert(subject);
        disk.witnessed.insert(self.truth.decisions.len());
        let subject = Some(subject);
        let decision = Decision { closed, subject, sat, is_notice: true, ..Decision::default() };
        self.truth.decisions.push(decision);
        Some(())
    }

    fn name(&mut self, at: usize) -> Option<()> {
        let (ticket, stay) = self.truth.unseen.filter(|it| self.view(at).open().contains(&it.0))?;
        let (book, names, rule) = (voucher(Node::Ticket(ticket), stay), [stay].into(), self.rule);
        self.step(at, |view, cards| {
            view.learn(cards, &book, &names, &names);
            if rule == Rule::NamesAreSpared {
                view.seat(stay, &book);
                view.keep_seats(|it| *it != stay);
            }
        });
        self.truth.is_named = true;
        Some(())
    }

    fn forge(&mut self, Forgery { by, victim, bars, cuts, hides }: Forgery) -> Option<()> {
        let key = self.second_key();
        let is_in_use = self.truth.unseen.is_some()
            || self.place(key).is_some_and(|at| !self.branches[at].is_forged);
        (!is_in_use && self.place(by).or(self.place(victim)).is_none()).then_some(())?;
        let (last, prey) = self.disk(victim).record.clone().zip(self.disk(victim).stay)?;
        let known = self.trusted_by(victim, last.view.seats());
        let stay = known.into_iter().find(|it| it.device == by)?;
        let is_expelled = self.truth.decisions.iter().any(|it| it.subject == Some(by));
        (is_expelled || self.has_hung_up(stay)).then_some(())?;

        let (ticket, second, mut view) =
            (self.draw_ticket(by)?, self.draw_stay(key), last.view.clone());
        self.witness(stay.into(), Node::Ticket(ticket));
        self.witness(Node::Ticket(ticket), second.into());
        let mut shown = voucher(Node::Ticket(ticket), second);
        if self.rule == Rule::UnsignedRows {
            shown.grant(Node::Root, second.into());
        }
        let others = only(view.roll(), |it| it != stay && it != prey);
        view.invite(stay, ticket);
        if cuts {
            view = View::of(view.book().clone(), [prey].into());
        }
        view.keep_seats(|_| false);
        [stay, second].into_iter().for_each(|it| view.seat(it, &shown));
        if cuts {
            view.cancel(self.cards);
        }
        for other in devices(&others).into_iter().filter(|_| bars) {
            view.expel(self.cards, other, BarId(FORGED.0 + u64::from(other)));
        }

        let line = self.branches.len();
        let ancestors = &last.ancestors | &[last.line].into();
        let (given, answered) = (&last.given | &[ticket].into(), last.answered.clone());
        let branch = Branch { view, line, ancestors, answered, given, ..Branch::default() };
        self.branches.push(Branch { is_forged: true, ..branch });
        self.hostile.insert(by);
        self.enter(victim, line, false)?;
        if hides {
            self.step(line, |view, _| view.keep_seats(|it| *it == prey));
        }
        Some(())
    }
}

/// The stays that have ended by `book`.
fn ended(book: &Book) -> Stays {
    book.cuts().filter_map(|(node, _)| node.stay()).collect()
}
