//! A check of who hears whom, through cancels, expulsions, regroups and merges, by the rules that the product runs.
//!
//! [`Lines`] and [`Trust`] are `muster_book`'s own. The model adds what branches and devices do with them, and a
//! checker that knows the true order of events. Every ticket that was ever given is known to all.

use std::collections::BTreeSet;

use muster_base::{DeviceId, Digest, Random};
use muster_book::{DevicePrint, Line, Lines, Link, Reader, TicketPrint, Trust};

const DEVICES: usize = 8;

/// The design, and ways of weakening it that show what each part is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// As built.
    Built,
    /// A device holds only the cancels of the branch that it is in.
    WinnerIsAll,
    /// A cancel spares all who are listed, though they were doubted.
    SparesTheDoubted,
    /// A cancel spares nobody.
    SparesNobody,
    /// A mover comes as its guide's guest.
    MoversLoseTheirLines,
    /// A line ends at its first host.
    OnlyOneLink,
}

/// What can go wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// Somebody hears a device that sat in the branch which had cancelled their ticket, or barred their host.
    StrangerHears,
    /// Somebody is doubted in a call that has never split.
    DoubtedAtHome,
    /// Somebody is doubted or left behind, though no branch has cancelled or expelled.
    DoubtedForNothing,
    /// A device still doubts somebody whom a member that it trusts has let in.
    TapFails,
}

#[derive(Clone, Default)]
struct Branch {
    seats: BTreeSet<usize>,
    dropped: BTreeSet<usize>,
    barred: BTreeSet<usize>,
    /// The same, oldest first.
    bars: Vec<DeviceId>,
    open: Vec<usize>,
    lines: Lines,
}

#[derive(Clone, Default)]
struct Device {
    trust: Trust,
    barred: BTreeSet<usize>,
    /// For the checker: its last grant of its own, and the decisions of branches in which it sat.
    visit: usize,
    witnessed: Vec<usize>,
}

/// What really happened: at `time`, a visit was begun or approved on the word of another.
struct Grant {
    visit: (usize, usize),
    host: (usize, usize),
    ticket: Option<usize>,
    time: usize,
}

struct Decision {
    tickets: BTreeSet<TicketPrint>,
    subject: Option<usize>,
    listed: BTreeSet<usize>,
}

struct World {
    rule: Rule,
    /// So many of the first devices have cards.
    cards: usize,
    branches: Vec<Branch>,
    devices: Vec<Device>,
    /// Each ticket that has been given out, with its giver's visit.
    texts: Vec<(usize, (usize, usize))>,
    drawn: usize,
    grants: Vec<Grant>,
    decisions: Vec<Decision>,
}

/// Plays a random history of `length` tries for each of `seeds`, and gives the first seed of each breach.
pub fn search(
    rule: Rule,
    cards: usize,
    length: usize,
    seeds: std::ops::Range<u64>,
) -> Vec<(Breach, u64)> {
    let mut found = std::collections::BTreeMap::new();
    for seed in seeds {
        let mut random = Random::from_seed(Digest::of("muster model", &seed).0);
        let mut world = World::new(rule, cards);
        if let Err(breach) = (0..length).try_for_each(|_| world.act(&mut random)) {
            found.entry(breach).or_insert(seed);
        }
    }
    found.into_iter().collect()
}

fn device(n: usize) -> DevicePrint {
    (&DeviceId([n as u8; 32])).into()
}

fn ticket(n: usize) -> TicketPrint {
    (&DeviceId(Digest::of("ticket", &n).0)).into()
}

impl Branch {
    fn listed(&self) -> BTreeSet<usize> {
        &self.seats | &self.dropped
    }
}

impl World {
    fn new(rule: Rule, cards: usize) -> Self {
        let first = Branch { seats: [0].into(), open: vec![0], ..Branch::default() };
        let (texts, grants, decisions) = Default::default();
        let (branches, devices) = (vec![first], vec![Device::default(); DEVICES]);
        Self { rule, cards, branches, devices, texts, drawn: 1, grants, decisions }
    }

    fn act(&mut self, random: &mut Random) -> Result<(), Breach> {
        let [who, other] = [(); 2].map(|()| random.below(DEVICES));
        let (to, text) = (random.below(self.branches.len()), random.below(self.texts.len().max(1)));
        let kind = random.below(16);
        match self.place(who) {
            None => self.join(who, to, text.max(self.texts.len().saturating_sub(kind + 1))),
            Some(at) => match kind {
                0..6 => {
                    let open = &self.branches[at].open;
                    self.texts.push((open[random.below(open.len())], self.visit(who)));
                }
                6 => self.decide(at, None),
                7 if other != who => self.decide(at, Some(other)),
                8 if self.branches[at].seats.len() > 1 => _ = self.branches[at].seats.remove(&who),
                9 if self.branches.len() < 4 => self.regroup(who, at),
                10 | 11 => self.follow(who, at, to),
                12 if to != at => self.merge(who, at, to)?,
                13 if self.branches[at].seats.contains(&other) => self.let_in(who, at, other)?,
                _ => {}
            },
        }
        (0..DEVICES).for_each(|who| self.install(who));
        self.check()
    }

    fn place(&self, who: usize) -> Option<usize> {
        self.branches.iter().position(|it| it.seats.contains(&who))
    }

    fn visit(&self, who: usize) -> (usize, usize) {
        (who, self.devices[who].visit)
    }

    fn join(&mut self, who: usize, at: usize, text: usize) {
        let branch = &self.branches[at];
        if branch.seats.is_empty() || branch.barred.contains(&who) {
            return;
        }
        // Somebody who has hung up is missed by no branch.
        if who < self.cards {
            return self.seat(who, at, Line::default());
        }
        let Some(&(given, host)) = self.texts.get(text).filter(|it| branch.open.contains(&it.0))
        else {
            return;
        };
        // A branch knows how a host came only if that is the visit which it has seen.
        let is_listed = self.visit(host.0) == host && branch.listed().contains(&host.0);
        let link = Link::new(ticket(given), is_listed.then(|| device(host.0)));
        let line = match self.rule {
            _ if self.is_first(at, given) => Line::default(),
            Rule::OnlyOneLink => Line::new(link, &[]),
            _ => branch.lines.through(link, branch.bars.len()),
        };
        self.devices[who].visit += 1;
        let (visit, time) = (self.visit(who), self.decisions.len());
        self.grants.push(Grant { visit, host, ticket: Some(given), time });
        self.branches.iter_mut().for_each(|it| _ = it.dropped.remove(&who));
        self.seat(who, at, line);
    }

    fn is_first(&self, at: usize, given: usize) -> bool {
        let branch = &self.branches[at];
        self.cards == 0 && branch.lines.closed().is_empty() && branch.open[0] == given
    }

    fn seat(&mut self, who: usize, at: usize, line: Line) {
        let branch = &mut self.branches[at];
        if !branch.dropped.remove(&who) {
            branch.lines.enter(device(who), line);
        }
        branch.seats.insert(who);
    }

    fn close(&mut self, at: usize, is_cancel: bool) {
        let branch = &mut self.branches[at];
        let open = std::mem::replace(&mut branch.open, vec![self.drawn]);
        branch.lines.close(open.into_iter().map(ticket), is_cancel, 0);
        self.drawn += 1;
    }

    fn decide(&mut self, at: usize, subject: Option<usize>) {
        self.close(at, true);
        let branch = &mut self.branches[at];
        if let Some(subject) = subject {
            branch
                .bars
                .extend(branch.barred.insert(subject).then_some(DeviceId([subject as u8; 32])));
            [&mut branch.seats, &mut branch.dropped]
                .into_iter()
                .for_each(|it| _ = it.remove(&subject));
        }
        branch.seats.iter().for_each(|it| self.devices[*it].witnessed.push(self.decisions.len()));
        let tickets = branch.lines.cancelled().iter().copied().collect();
        let mut listed = BTreeSet::from_iter(self.branches.iter().flat_map(Branch::listed));
        listed.retain(|it| Some(*it) != subject);
        self.decisions.push(Decision { tickets, subject, listed });
    }

    fn regroup(&mut self, who: usize, at: usize) {
        let mut branch = self.branches[at].clone();
        branch.dropped = &branch.listed() - &[who].into();
        branch.seats = [who].into();
        branch.open.push(self.drawn);
        self.drawn += 1;
        self.drop_out(who, at);
        self.branches.push(branch);
    }

    fn drop_out(&mut self, who: usize, at: usize) {
        self.branches[at].seats.remove(&who);
        self.branches[at].dropped.insert(who);
    }

    /// A device that goes to a relative spares whom it trusts in its own branch.
    fn set_out(&mut self, who: usize, at: usize) {
        for member in self.audience(who) {
            let comer = self.branches[at].lines.comer(device(member));
            self.devices[who].trust.set_spared(comer, true);
        }
        self.drop_out(who, at);
    }

    /// Alone, to a branch that lists it.
    fn follow(&mut self, who: usize, at: usize, to: usize) {
        if self.branches[to].dropped.contains(&who) && !self.branches[to].seats.is_empty() {
            self.set_out(who, at);
            self.seat(who, to, Line::default());
        }
    }

    /// The `guide` needs a place on the winner's list. Bars go along only in the devices, as after a refusal.
    fn merge(&mut self, guide: usize, at: usize, to: usize) -> Result<(), Breach> {
        let (loser, winner) = (self.branches[at].clone(), self.branches[to].clone());
        if !winner.dropped.contains(&guide) || winner.seats.is_empty() {
            return Ok(());
        }
        if winner.open.iter().any(|it| loser.lines.closed().contains(&ticket(*it))) {
            self.close(to, false);
        }
        let barred = winner.barred.difference(&loser.barred).map(|it| device(*it)).collect();
        let reader = Reader { barred, by_card: self.cards > 0, ..Reader::default() };
        let trust = Trust::of(&winner.lines, winner.listed().into_iter().map(device));
        let (verdicts, shown) =
            (trust.read(&loser.lines, &loser.bars, &reader), self.branches[to].open[0]);
        for who in &loser.seats - &winner.barred {
            if !winner.dropped.contains(&who) && !verdicts.is_good(device(who)) {
                require(!self.decisions.is_empty(), Breach::DoubtedForNothing)?;
                continue;
            }
            let own = loser.lines.of(device(who));
            let line = match self.rule {
                _ if own.is_empty() && (who < self.cards || self.is_first(to, shown)) => {
                    Line::default()
                }
                Rule::MoversLoseTheirLines => winner
                    .lines
                    .through(Link::new(ticket(shown), Some(device(guide))), winner.bars.len()),
                _ => loser.lines.line_of(device(who)).moved(device(who), ticket(shown)),
            };
            // It sees both lists before it moves.
            self.take(who, &[&loser, &winner]);
            self.set_out(who, at);
            self.seat(who, to, line);
        }
        Ok(())
    }

    fn let_in(&mut self, who: usize, at: usize, guest: usize) -> Result<(), Breach> {
        let (open, seats) = (ticket(self.branches[at].open[0]), self.branches[at].seats.clone());
        let trusts = |it: &usize| {
            let judge = &self.devices[*it];
            self.audience(*it).contains(&who) && !judge.trust.has_cancelled(open)
        };
        let trusting = Vec::from_iter(seats.into_iter().filter(trusts));
        let Branch { lines, bars, .. } = &mut self.branches[at];
        lines.let_in(device(guest), lines.through(Link::new(open, Some(device(who))), bars.len()));
        let (visit, host, time) = (self.visit(guest), self.visit(who), self.decisions.len());
        self.grants.push(Grant { visit, host, ticket: None, time });
        // A host's line can be too long to follow from its guest.
        let is_short = self.branches[at].lines.of(device(who)).len() < 5;
        let is_content = |it: &usize| {
            self.audience(*it).contains(&guest) || self.devices[*it].barred.contains(&guest)
        };
        require(!is_short || trusting.iter().all(is_content), Breach::TapFails)
    }

    fn reader(&self, who: usize) -> Reader {
        let barred = self.devices[who].barred.iter().map(|it| device(*it)).collect();
        Reader { me: Some(device(who)), barred, by_card: self.cards > 0, ..Reader::default() }
    }

    fn install(&mut self, who: usize) {
        let Some(branch) = self.place(who).map(|at| self.branches[at].clone()) else { return };
        if self.rule == Rule::WinnerIsAll {
            self.devices[who].trust =
                Trust::of(&branch.lines, branch.listed().into_iter().map(device));
        }
        self.take(who, &[&branch]);
    }

    /// A device takes the cancels and bars of the `views` that it holds.
    fn take(&mut self, who: usize, views: &[&Branch]) {
        let (old, reader) = (self.devices[who].trust.clone(), self.reader(who));
        let Device { trust, barred, .. } = &mut self.devices[who];
        for view in views {
            view.lines.cancelled().iter().for_each(|it| trust.cancel(*it));
            barred.extend(view.barred.iter().filter(|it| **it != who));
        }
        let is_news = *trust != old || barred.len() != reader.barred.len();
        old.spared().iter().filter(|_| is_news).for_each(|it| trust.set_spared(*it, false));
        for view in views {
            let verdicts = old.read(&view.lines, &view.bars, &reader);
            for member in view.listed().into_iter().map(device) {
                let is_spared = match self.rule {
                    Rule::SparesNobody => false,
                    Rule::SparesTheDoubted if is_news => true,
                    _ if is_news => verdicts.is_good(member),
                    _ => verdicts.is_to_be_spared(member),
                };
                if is_spared {
                    trust.set_spared(view.lines.comer(member), true);
                }
            }
        }
    }

    fn audience(&self, who: usize) -> BTreeSet<usize> {
        let Some(branch) = self.place(who).map(|at| &self.branches[at]) else { return [].into() };
        let (own, reader) = (&self.devices[who], self.reader(who));
        let verdicts = own.trust.read(&branch.lines, &branch.bars, &reader);
        (&branch.seats - &own.barred)
            .into_iter()
            .filter(|it| verdicts.is_good(device(*it)))
            .collect()
    }

    fn check(&self) -> Result<(), Breach> {
        for (who, at) in (0..DEVICES).filter_map(|who| Some((who, self.place(who)?))) {
            let (audience, branch) = (self.audience(who), &self.branches[at]);
            for id in &self.devices[who].witnessed {
                let licit = self.licit(*id, who);
                require(audience.iter().all(|it| licit(self.visit(*it))), Breach::StrangerHears)?;
            }
            let is_whole =
                |it: &usize| branch.lines.of(device(*it)).iter().all(|it| it.host.is_some());
            let hears_all =
                branch.seats.iter().filter(|it| is_whole(it)).all(|it| audience.contains(it));
            let has_no_break = self.grants.iter().all(|it| self.visit(it.host.0) == it.host)
                && self.grants.iter().all(|it| branch.listed().contains(&it.host.0));
            require(hears_all || self.branches.len() > 1 || !has_no_break, Breach::DoubtedAtHome)?;
            require(
                audience == branch.seats || !self.decisions.is_empty(),
                Breach::DoubtedForNothing,
            )?;
        }
        Ok(())
    }

    /// Which visits owe nothing to what decision `id` had closed. A device that some branch then listed could have
    /// stayed, and so could one that has rightly come since. All their visits count.
    fn licit(&self, id: usize, judge: usize) -> impl Fn((usize, usize)) -> bool {
        let decision = &self.decisions[id];
        let is_root = move |visit: (usize, usize)| {
            visit == (0, 0)
                || visit.0 < self.cards
                || visit.0 == judge
                || decision.listed.contains(&visit.0)
        };
        let counts = |it: &&Grant| {
            let is_closed = it.ticket.is_some_and(|it| decision.tickets.contains(&ticket(it)));
            it.time <= id || !(is_closed || Some(it.host.0) == decision.subject)
        };
        let (mut reached, mut grants) =
            (BTreeSet::new(), Vec::from_iter(self.grants.iter().filter(counts)));
        while let Some(at) =
            grants.iter().position(|it| is_root(it.host) || reached.contains(&it.host))
        {
            let Grant { visit, time, .. } = *grants.swap_remove(at);
            let all = (0..=self.devices[visit.0].visit).map(|other| (visit.0, other));
            reached.extend(all.filter(|it| *it == visit || time > id));
        }
        move |visit| is_root(visit) || reached.contains(&visit)
    }
}

fn require(holds: bool, breach: Breach) -> Result<(), Breach> {
    if holds { Ok(()) } else { Err(breach) }
}
