//! The properties, and those of them that hold at every moment.

use std::collections::BTreeSet;

use super::Device;
use super::world::{Node, Stay, Stays, World, bar_id, only, owner};

/// What can go wrong. Somebody is *blameless* if nobody has barred them, and each decision that touches their
/// line was taken by a branch that had seated them or their host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Breach {
    /// A device is heard by somebody whom a branch that it sat in has barred, or whom it knows to be revoked.
    BarredHears,
    /// Or by somebody who came on a ticket after that cancel, on the word of the barred after the bar, or as the
    /// guest of either.
    CancelledTicketHears,
    /// A new key gets a seat by a ticket that the branch has not given out, or has cancelled.
    ClosedTicketAdmits,
    /// A view lacks a bar of its founder's, or of a branch that has merged into it before its people had answered.
    BarLeftBehind,
    /// Where a revocation is known, that device's ticket is open, or its yes expels.
    RevokedDeviceActs,
    /// Somebody is asked to let in a key that has sat with nobody.
    OutsiderRaisesQuestion,
    /// A merge unseats one of the winner, or leaves one of the loser behind, unless the winner is its ancestor.
    MergeUnseats,
    /// A merged call's roll lacks somebody blameless.
    RollLosesName,
    /// It has somebody who has hung up in either branch.
    RollKeepsLeaver,
    /// With no person's act, somebody blameless has no seat, or is not heard by the blameless beside them.
    BlamelessLeftOut,
    /// Two calls stay apart, though there is nothing to ask.
    ApartUnasked,
    /// They stay apart after the answers, for no reason that the design states.
    ApartAnswered,
    /// A bar that the people have refused still holds sound back.
    RefusedBarHolds,
    /// After the answers somebody who is wanted goes unheard, or somebody expelled hears.
    AnswersFail,
    /// After the same answers, who hears whom depends on the order of merging.
    OrderMatters,
    /// Merges or answers never end.
    Endless,
}

pub(super) type Verdict = Result<(), Breach>;

pub(super) fn require(holds: bool, breach: Breach) -> Verdict {
    if holds { Ok(()) } else { Err(breach) }
}

impl World {
    pub fn check_safety(&self) -> Verdict {
        self.truth.breach.map_or(Ok(()), Err)?;
        for at in self.live() {
            let (branch, told) = (&self.branches[at], self.told(at));
            let has_bars = branch.owed.iter().all(|it| branch.view.book().is_barred(it));
            require(branch.is_forged || has_bars, Breach::BarLeftBehind)?;
            let mut givers = branch.view.open().iter().filter_map(|it| owner(Node::Ticket(*it)));
            require(givers.all(|it| !told.contains(&it)), Breach::RevokedDeviceActs)?;
        }
        let is_asked = || self.devices().any(|by| self.is_asked(by, self.second_key()));
        require(self.truth.unseen.is_none() || !is_asked(), Breach::OutsiderRaisesQuestion)?;
        for who in self.devices().filter(|it| !self.hostile.contains(it)) {
            let (disk, audience) =
                (self.disk(who), only(&self.audience(who), |it| it.device != who));
            for id in disk.witnessed.iter().filter(|it| !disk.lifted.contains(&bar_id(**it))) {
                let decision = &self.truth.decisions[*id];
                if decision.leaver.is_none()
                    && decision.subject != Some(who)
                    && !audience.is_empty()
                {
                    let is_barred = |it: &Stay| Some(it.device) == decision.subject;
                    require(!audience.iter().any(is_barred), Breach::BarredHears)?;
                    require(
                        audience.is_subset(&self.licit(*id, who)),
                        Breach::CancelledTicketHears,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// All who have a line from the root or from `judge`, on which no grant was made after decision `id` by
    /// something that it had closed.
    fn licit(&self, id: usize, judge: Device) -> Stays {
        let (truth, decision) = (&self.truth, &self.truth.decisions[id]);
        let is_excused = |node: Node| node.ticket().is_some_and(|it| truth.excused.contains(&it));
        // An old disk can bring a leaver back once its hang-up, and the cancel of its line, are both forgotten.
        let is_forgotten = |stay| truth.has_forgotten_hang_ups && self.line(stay).any(is_excused);
        let is_let_in =
            |stay: Stay| truth.grants.iter().filter(|it| it.1 == stay.into()).count() > 1;
        let gone = only(&decision.gone, |it| {
            !(self.cards.are_held_by(&it.device)
                || decision.sat.contains(&it)
                || is_forgotten(it)
                || is_let_in(it))
        });
        let is_closed = |node| match node {
            Node::Root => false,
            Node::Stay(stay) => gone.contains(&stay) || Some(stay.device) == decision.subject,
            Node::Ticket(ticket) => decision.closed.contains(&ticket) && !is_excused(node),
        };
        let mut reached = BTreeSet::from([Node::Root]);
        loop {
            let before = reached.len();
            for (giver, taker, time) in truth.grants.iter().copied() {
                let is_reached = reached.contains(&giver) || giver.device() == Some(judge);
                if is_reached && !(time > id && is_closed(giver)) {
                    reached.insert(taker);
                }
            }
            if reached.len() == before {
                return &Stays::from_iter(reached.into_iter().filter_map(Node::stay)) - &gone;
            }
        }
    }

    /// The way by which `stay` first came, back to the root.
    fn line(&self, stay: Stay) -> impl Iterator<Item = Node> {
        let giver = |node: &Node| Some(self.truth.grants.iter().find(|it| it.1 == *node)?.0);
        std::iter::successors(Some(stay.into()), giver).take_while(|it| *it != Node::Root)
    }

    /// See [`Breach`].
    pub fn is_blameless(&self, stay: Stay) -> bool {
        let is_hostile = |node| owner(node).is_some_and(|it| self.hostile.contains(&it));
        // A forger can do what a cancel does, so only those are safe from it whom every list has.
        let is_safe = self.truth.grants.iter().take(4).any(|it| it.1 == stay.into())
            || self.branches.iter().all(|it| !it.is_forged);
        let mut tickets = self.line(stay).filter(|it| it.ticket().is_some_and(|ticket| ticket > 0));
        is_safe
            && !is_hostile(stay.into())
            && !tickets.any(is_hostile)
            && self.truth.decisions.iter().all(|decision| {
                // A leaver on the line counts against it only if it may have acted from an old disk.
                let is_back = |node: Node| {
                    let leaver = decision.leaver.filter(|it| node == (*it).into());
                    leaver
                        .is_some_and(|it| it == stay || self.truth.rolled_back.contains(&it.device))
                };
                let is_spared = |node: Node| {
                    node.stay().is_some_and(|it| decision.sat.contains(&it)) && !is_back(node)
                };
                let is_hit = |node: Node| {
                    node.ticket().is_some_and(|it| decision.closed.contains(&it))
                        || owner(node) == decision.subject
                        || is_back(node)
                };
                !self.line(stay).take_while(|it| !is_spared(*it)).any(is_hit)
            })
    }
}
