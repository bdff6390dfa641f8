//! How a device gets a seat: by a join, a return, a merge or a founding.

use muster_book::{BarId, Meeting, Objection, Standing};

use super::world::{Book, Branch, Decision, Node, Stay, Stays, View, World};
use super::world::{bar_id, devices, voucher};
use super::{Breach, Device, Rule, Ticket};

/// The ids of a forger's bars start here.
pub(super) const FORGED: BarId = BarId(1 << 32);

impl World {
    pub fn admits(&self, at: usize, stay: Stay, shown: &Book) -> bool {
        let by_any_line = || {
            let book = self.view(at).book().shown(shown);
            book.read(self.cards, None).standing(stay) == Standing::Good
        };
        self.view(at).admits(self.cards, stay, shown)
            || self.rule == Rule::AnyLineAdmits && by_any_line()
    }

    /// Begins a stay, on a ticket or a card.
    pub fn join(&mut self, who: Device, at: usize, ticket: Option<Ticket>) -> Option<()> {
        let (stay, giver) = (self.draw_stay(who), ticket.map_or(Node::Root, Node::Ticket));
        let needs_row = ticket.is_some() || !self.cards.are_held_by(&who);
        let shown = if needs_row { voucher(giver, stay) } else { Book::default() };
        let is_first = self.view(at).roll().is_empty();
        let is_admitted = is_first || !self.seats(at).is_empty() && self.admits(at, stay, &shown);
        (is_admitted && self.disk(who).stay.is_none() && !self.told(at).contains(&who))
            .then_some(())?;
        self.witness(giver, stay.into());
        self.seat(at, stay, &shown, &View::default());
        Some(())
    }

    /// A return, a follow, and each move of a merge. Unless its branch has voted for that, a device goes only where
    /// the way is proven, or where it believes somebody.
    pub fn enter(&mut self, who: Device, at: usize, is_voted: bool) -> Option<()> {
        let (stay, own) = (self.disk(who).stay?, self.disk(who).book.clone());
        let is_admitted = !self.told(at).contains(&who) && self.admits(at, stay, &own);
        (self.place(who) != Some(at) && is_admitted).then_some(())?;
        let line = self.branches[at].line;
        if !is_voted && !self.hostile.contains(&who) {
            let last = self.last_branch(who)?;
            let is_believed = || {
                let welcome = last.view.welcomes(self.cards, self.view(at));
                let book = own.shown(self.view(at).book());
                !book.read(self.cards, Some(who)).good(&welcome).is_empty()
            };
            (last.line == line || last.ancestors.contains(&line) || is_believed()).then_some(())?;
        }
        if let Some((ticket, _)) = self.truth.unseen.take_if(|it| it.1 == stay) {
            if !self.branches[at].given.contains(&ticket) && !self.truth.is_named {
                self.truth.breach = Some(Breach::ClosedTicketAdmits);
            }
            self.witness(Node::Ticket(ticket), stay.into());
        }
        self.unseat(who);
        let left = self.disk(who).record.clone().filter(|it| it.line != line).unwrap_or_default();
        self.seat(at, stay, &own, &left.view);
        Some(())
    }

    /// Seats `stay`, and takes what it brings from its disk and from the branch that it has `left`.
    fn seat(&mut self, at: usize, stay: Stay, shown: &Book, left: &View) {
        let (rule, disk) = (self.rule, self.disk(stay.device).clone());
        self.step(at, |view, cards| {
            view.seat(stay, shown);
            if rule != Rule::WinnerIsAll {
                view.learn(cards, &disk.book, left.roll(), left.sat());
            }
            if rule == Rule::HangUpByDevice {
                let leavers = Stays::from_iter(disk.book.cuts().filter_map(|it| it.0.stay()));
                for missing in view.roll() - view.seats() {
                    if devices(&leavers).contains(&missing.device) {
                        view.hang_up(cards, missing);
                    }
                }
            }
        });
        disk.notices.iter().for_each(|subject| self.tell(at, *subject));
    }

    pub fn unseat(&mut self, who: Device) {
        if let Some(at) = self.place(who) {
            self.step(at, |view, _| view.keep_seats(|it| it.device != who));
        }
    }

    /// A revocation reaches a branch. Its members bar the subject in their own books, and cancel the tickets.
    pub fn tell(&mut self, at: usize, subject: Device) {
        if !self.told(at).contains(&subject) {
            let bar = self.view(at).bar_of(self.cards, subject, self.next_bar());
            self.branches[at].notices.insert(bar);
            let decision =
                Decision { subject: Some(subject), is_notice: true, ..self.cancelling(at) };
            let cancels = self.rule != Rule::NoticeOnlyBars;
            self.decide(at, decision, |view, cards| _ = cancels.then(|| view.cancel(cards)));
        }
    }

    /// A view as its relatives read it: a revoked seat counts for nothing.
    pub fn read(&self, at: usize) -> View {
        let (mut view, told) = (self.view(at).clone(), self.told(at));
        view.keep_seats(|it| !told.contains(&it.device));
        view
    }

    fn objection(&self, from: usize, to: usize) -> Objection {
        let (ours, theirs) = (&self.branches[from], &self.branches[to]);
        // Revocations pass before either moves.
        if theirs.ancestors.contains(&ours.line) || self.told(from) != self.told(to) {
            return Objection::Stays;
        }
        let is_ancestor = ours.ancestors.contains(&theirs.line);
        let meeting =
            Meeting { is_ancestor, we_answered: &ours.answered, they_answered: &theirs.answered };
        let (ours, theirs) = (self.read(from), self.read(to));
        let seats_our_barred = || theirs.seats().iter().any(|it| ours.book().is_barred(&it.device));
        match self.rule {
            Rule::RankAlone if !ours.welcomes(self.cards, &theirs).is_empty() => Objection::None,
            Rule::RefusalKeepsApart if seats_our_barred() => Objection::Stays,
            _ => ours.objection(self.cards, &theirs, meeting),
        }
    }

    /// Either may go if their objections are equal, which stands for every order of rank.
    pub fn merge(&mut self, from: usize, to: usize) -> Option<()> {
        let objection = (from != to).then(|| self.objection(from, to))?;
        (objection < Objection::Stays && objection <= self.objection(to, from)).then_some(())?;
        let (mut moved, movers) = (None, self.honest(self.seats(from)));
        // Those who need a guide get in at the second turn.
        for stay in movers.iter().chain(&movers) {
            moved = self.enter(stay.device, to, true).or(moved);
        }
        moved?;
        let owed = &self.branches[from].owed - &self.branches[to].answered;
        self.branches[to].owed.extend(owed);
        Some(())
    }

    /// A regroup, or a new call of the channel.
    pub fn found(&mut self, who: Device, mut branch: Branch) {
        let (at, mut disk) = (self.branches.len(), self.disk(who).clone());
        let standing = disk.witnessed.iter().filter(|it| !disk.lifted.contains(&bar_id(**it)));
        let held = standing.filter_map(|it| self.truth.decisions[*it].subject);
        branch.owed.extend(held.filter(|it| *it != who));
        branch.line = at;
        branch.answered.clear();
        disk.book.lift(|_| self.rule == Rule::BarsLeftBehind);
        let has_cancelled = branch.view.found(self.cards, &disk.book);
        // A forged bar spoils the view that it starts.
        branch.is_forged |= branch.view.book().bars().any(|it| it.id() >= FORGED);
        self.branches.push(branch);
        self.install(at);
        if has_cancelled {
            self.decide(at, self.cancelling(at), |_, _| ());
        }
        disk.notices.iter().for_each(|subject| self.tell(at, *subject));
    }
}
