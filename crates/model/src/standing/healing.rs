//! What holds once all links are back: first with no person's act, and then once the people have answered.

use std::collections::BTreeSet;

use super::safety::{Verdict, require};
use super::world::{Devices, Stay, Stays, World, devices, only};
use super::{Act, Breach, Device};

/// How many orders of merging are tried, by the number of live branches.
const ORDERS: [usize; 4] = [1, 1, 2, 12];

/// What the people will answer, whenever they are asked.
struct Mind {
    /// They expel these.
    guilty: Devices,
    /// And let these in.
    wanted: Stays,
    order: usize,
}

impl World {
    pub fn check_healing(&self) -> Verdict {
        let present = self.present();
        // An old disk can bring back a leaver whose hang-up is forgotten. The people then expel it.
        let ghosts = only(&present, |it| self.truth.has_forgotten_hang_ups && self.has_hung_up(it));
        let forgers =
            Devices::from_iter(self.hostile.iter().copied().filter(|it| self.has_come(*it)));
        let subjects = self.truth.decisions.iter().filter_map(|it| it.subject);
        let guilty = &(&subjects.collect() | &devices(&ghosts)) | &forgers;
        let mind = |guilty: &Devices, order| {
            let wanted = only(&present, |it| !guilty.contains(&it.device) && !self.has_hung_up(it));
            Mind { guilty: guilty.clone(), wanted, order }
        };
        let mut first = None;
        for order in 0..ORDERS[self.live().len().min(3)] {
            let mut world = self.clone();
            world.heal(order)?;
            self.check_blameless(&world, guilty.is_empty())?;
            let certain = &forgers | &self.revoked;
            if order == 0 && guilty != certain {
                world.clone().check_refusals(mind(&certain, order), &devices(&ghosts))?;
            }
            let mind = mind(&guilty, order);
            world.answer(&mind)?;
            world.check_together(&mind)?;
            if world.gather_the_rest(&mind)? {
                let Mind { guilty, wanted, .. } = &mind;
                let outcome = world.outcome(wanted);
                require(*first.get_or_insert(outcome.clone()) == outcome, Breach::OrderMatters)?;
                let hears_no_guilty =
                    |it: &Stay| devices(&world.audience(it.device)).is_disjoint(guilty);
                let is_right =
                    outcome.iter().all(|it| it == wanted) && wanted.iter().all(hears_no_guilty);
                require(is_right, Breach::AnswersFail)?;
            }
        }
        Ok(())
    }

    /// What is owed to the blameless in the `healed` world, before anybody is asked.
    fn check_blameless(&self, healed: &Self, is_nobody_guilty: bool) -> Verdict {
        let present = self.present();
        // A notice or a founder's bar can cancel tickets during the heal.
        let is_blameless = |it| {
            self.is_blameless(it)
                && !self.disk(it.device).is_fooled
                && (healed.truth.decisions.len() == self.truth.decisions.len()
                    || healed.is_blameless(it))
        };
        let (blameless, mut places) = (only(&present, is_blameless), BTreeSet::new());
        for Stay { device, .. } in &blameless {
            let at = healed.place(*device).ok_or(Breach::BlamelessLeftOut)?;
            let is_heard = (healed.seats(at) & &blameless).is_subset(&healed.audience(*device));
            require(is_heard || healed.disk(*device).is_fooled, Breach::BlamelessLeftOut)?;
            places.insert(at);
        }
        let has_reason = |(a, b)| healed.lacks_a_guide(a, b, &present);
        let must_merge = blameless == present && is_nobody_guilty && places.len() > 1;
        require(
            !must_merge || pairs(healed.live()).into_iter().all(has_reason),
            Breach::ApartUnasked,
        )
    }

    /// On another day the people refuse every bar that they are asked about.
    fn check_refusals(mut self, mut mind: Mind, ghosts: &Devices) -> Verdict {
        self.answer(&mind)?;
        for at in self.live().into_iter().filter(|at| self.has_host(*at, &mind.wanted)) {
            let people = self.seats(at) & &mind.wanted;
            require(self.outcome(&people).iter().all(|it| *it == people), Breach::RefusedBarHolds)?;
        }
        mind.guilty.extend(ghosts);
        self.check_together(&mind)
    }

    /// After the answers, two calls are apart only for a reason that the design states.
    fn check_together(&self, mind @ Mind { wanted, .. }: &Mind) -> Verdict {
        let bars = |ours, theirs| {
            self.view(theirs).sat().iter().any(|it| self.view(ours).book().is_barred(&it.device))
        };
        let has_reason = |ours: usize, theirs: usize| {
            let book = self.view(ours).book();
            let is_ancestor = self.branches[ours].ancestors.contains(&self.branches[theirs].line);
            // These people neither let in nor expel a leaver who is back on an old disk.
            let strangers = &self.honest(self.seats(theirs)) - wanted;
            let doubted = &strangers - &self.view(ours).welcomes(self.cards, self.view(theirs));
            // The word of somebody whom a call bars counts for nothing there.
            !self.has_host(theirs, &only(wanted, |it| !book.is_barred(&it.device)))
                || doubted.iter().any(|it| !book.is_cut(*it))
                || bars(theirs, ours) && (is_ancestor || bars(ours, theirs))
                || self.lacks_a_guide(ours, theirs, wanted)
        };
        let homes = self.live().into_iter().filter(|at| self.is_home(*at, mind)).collect();
        let are_apart_rightly = |(a, b)| has_reason(a, b) || has_reason(b, a);
        require(pairs(homes).into_iter().all(are_apart_rightly), Breach::ApartAnswered)
    }

    /// The wanted leave each call that people cannot mend, and whoever is still apart follows alone, with a ticket
    /// if need be. False if they have no honest host, so that nothing more is owed.
    fn gather_the_rest(
        &mut self,
        mind @ Mind { guilty, wanted, .. }: &Mind,
    ) -> Result<bool, Breach> {
        let turns = || wanted.iter().chain(wanted).map(|it| it.device);
        for who in turns() {
            if self.place(who).is_none_or(|at| self.is_stuck(at, guilty)) {
                let is_fit = |at: &usize| {
                    !self.is_stuck(*at, guilty) && !self.seats(*at).is_disjoint(wanted)
                };
                let home = self.live().into_iter().find(is_fit);
                if home.and_then(|at| self.enter(who, at, true)).is_none()
                    && self.act(Act::Regroup(who)).is_some()
                {
                    let at = self.branches.len() - 1;
                    guilty.iter().for_each(|subject| _ = self.act(Act::Expel(at, *subject)));
                }
                self.answer(mind)?;
            }
        }
        for who in turns() {
            let home = self.live().into_iter().find(|at| self.is_home(*at, mind));
            if let Some(at) = home.filter(|at| self.place(who) != Some(*at)) {
                if self.enter(who, at, true).is_none() {
                    self.bring_by_ticket(who, at, wanted);
                }
                self.answer(mind)?;
            }
        }
        let is_forgers =
            |it: &&Stay| self.place(it.device).is_none_or(|at| self.branches[at].is_forged);
        let hosts = only(wanted, |it| self.cards.let_grant(&it.device));
        let is_forged = self.branches.iter().any(|it| it.is_forged);
        Ok(!(hosts.is_empty() || is_forged && hosts.iter().all(|it| is_forgers(&it))))
    }

    fn bring_by_ticket(&mut self, who: Device, at: usize, wanted: &Stays) {
        if self.view(at).open().is_empty() {
            (self.seats(at) & wanted).iter().find_map(|it| self.act(Act::Invite(it.device)));
        }
        self.act(Act::GetTicket(who, at));
    }

    /// The people answer all that they are asked, until nothing changes.
    fn answer(&mut self, Mind { guilty, wanted, order }: &Mind) -> Verdict {
        for _ in 0..60 {
            let before = self.clone();
            for at in self.live() {
                let people = devices(&(self.seats(at) & wanted));
                if people.is_empty() {
                    continue;
                }
                guilty.iter().for_each(|subject| _ = self.act(Act::Expel(at, *subject)));
                let barred = self.live().into_iter().flat_map(|it| self.view(it).book().barred());
                for subject in &barred.collect() - guilty {
                    self.act(Act::Refuse(at, subject));
                }
                let kept = guilty | &self.view(at).book().barred();
                for who in &people {
                    let disk = self.disk_mut(*who);
                    let refused = disk.book.bars().filter(|it| !kept.contains(&it.subject()));
                    disk.lifted.extend(refused.map(|it| it.id()));
                }
                self.install(at);
                for whom in wanted {
                    people.iter().for_each(|by| _ = self.act(Act::LetIn(*by, whom.device)));
                }
            }
            self.heal(*order)?;
            if *self == before {
                return Ok(());
            }
        }
        Err(Breach::Endless)
    }

    /// Calls merge. Whoever has no seat returns, or else regroups. The hostile then try every honest door.
    fn heal(&mut self, order: usize) -> Verdict {
        self.merge_all(order)?;
        for who in self.devices() {
            let is_out = !self.hostile.contains(&who) && self.place(who).is_none();
            if is_out && self.live().into_iter().all(|at| self.enter(who, at, false).is_none()) {
                self.act(Act::Regroup(who));
            }
        }
        self.merge_all(order)?;
        for who in self.hostile.clone() {
            for at in self.live() {
                let is_out = self.place(who).is_none_or(|it| self.branches[it].is_forged);
                if is_out && !self.branches[at].is_forged {
                    self.enter(who, at, true);
                }
            }
        }
        self.check_safety()
    }

    /// Passes on the revocations, and merges until nothing more can. `order` picks among the possible merges.
    fn merge_all(&mut self, order: usize) -> Verdict {
        let live = self.live();
        let told = Devices::from_iter(live.iter().flat_map(|at| self.told(*at)));
        live.into_iter().for_each(|at| told.iter().for_each(|subject| self.tell(at, *subject)));
        for _ in 0..40 {
            let (mut ways, before) = (pairs(self.live()), self.clone());
            let turn = order % ways.len().max(1);
            ways.rotate_left(turn);
            if order >= ORDERS[3] / 2 {
                ways.reverse();
            }
            match ways.into_iter().find(|(from, to)| self.merge(*from, *to).is_some()) {
                Some((from, to)) => self.check_merge(&before, from, to)?,
                None => return Ok(()),
            }
        }
        Err(Breach::Endless)
    }

    fn check_merge(&self, before: &Self, from: usize, to: usize) -> Verdict {
        self.check_safety()?;
        let (loser, winner, told) = (&self.branches[from], &self.branches[to], self.told(to));
        let loses_somebody = |at| {
            let lost = &self.honest(before.seats(at)) - self.seats(to);
            lost.iter().any(|it| !self.has_hung_up(*it) && !told.contains(&it.device))
        };
        let is_bound = loser.ancestors.contains(&winner.line);
        require(!loses_somebody(to) && (is_bound || !loses_somebody(from)), Breach::MergeUnseats)?;
        let (names, roll) = (before.view(from).roll() | before.view(to).roll(), winner.view.roll());
        let is_owed =
            |it: Stay| self.is_blameless(it) && !self.truth.rolled_back.contains(&it.device);
        let has_all = devices(&only(&names, is_owed)).is_subset(&devices(roll));
        require(winner.is_forged || has_all, Breach::RollLosesName)?;
        let has_leaver =
            self.leavers(&(&loser.decided | &winner.decided)).any(|it| roll.contains(&it));
        require(self.truth.has_forgotten_hang_ups || !has_leaver, Breach::RollKeepsLeaver)
    }

    /// One of two calls has no card holder, and nobody whom the other has seated or its `people` have sat with.
    fn lacks_a_guide(&self, a: usize, b: usize, people: &Stays) -> bool {
        [(a, b), (b, a)].into_iter().any(|(from, to)| {
            let hosts = only(&(self.seats(to) & people), |it| self.cards.let_grant(&it.device));
            let is_known = |stay: &Stay| {
                let is_met = hosts.iter().any(|it| self.disk(it.device).met.contains(stay));
                (self.cards.are_held_by(&stay.device)
                    || self.view(to).sat().contains(stay)
                    || is_met)
                    && !self.view(to).book().is_barred(&stay.device)
            };
            !(self.read(from).seats() & people).iter().any(is_known)
        })
    }

    /// Whether its people cannot mend it: it is a forger's, or they are too few to expel.
    fn is_stuck(&self, at: usize, guilty: &Devices) -> bool {
        self.branches[at].is_forged || !devices(self.seats(at)).is_disjoint(guilty)
    }

    fn is_home(&self, at: usize, mind: &Mind) -> bool {
        !self.is_stuck(at, &mind.guilty) && self.has_host(at, &mind.wanted)
    }

    fn has_host(&self, at: usize, among: &Stays) -> bool {
        self.seats(at).intersection(among).any(|it| self.cards.let_grant(&it.device))
    }

    fn present(&self) -> Stays {
        self.honest(&self.disks.iter().filter_map(|it| it.stay).collect())
    }

    /// Who of these hears whom of them.
    fn outcome(&self, among: &Stays) -> Vec<Stays> {
        among.iter().map(|it| &self.audience(it.device) & among).collect()
    }
}

/// Each two of them, both ways round.
fn pairs(branches: Vec<usize>) -> Vec<(usize, usize)> {
    let all = branches.iter().flat_map(|a| branches.iter().map(move |b| (*a, *b)));
    all.filter(|(a, b)| a != b).collect()
}
