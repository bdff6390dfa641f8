//! A small model of periods: every short history of two deputies and one person, played on the real desk and reading.
//!
//! A deputy acts on what it holds, and the two may be apart for any stretch. At each step the model asks what the
//! deputies meant, from their commands alone, and with either deputy revoked.

use std::collections::BTreeSet;

use muster_base::Random;
use muster_org::{
    Authority, Card, Channel, Deed, DeedId, Desk, Grounds, Issuer, Notices, Period, Person,
    Placing, Plan, PlanEdit, Scope,
};

/// The person's card has the first.
const CHANNELS: [&str; 3] = ["MED", "A", "B"];
const MED: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Wish {
    /// To the one channel and off the other.
    Move(Option<usize>, Option<usize>),
    Close(Option<usize>),
    /// Takes all that the other holds.
    Hear,
}

/// A command that has signed something.
#[derive(Clone, Debug)]
struct Command {
    deputy: usize,
    wish: Wish,
    period: Period,
    /// The commands that its deputy had heard of, as bits.
    seen: u32,
}

#[derive(Clone, Default)]
struct History {
    plans: [Plan; 2],
    seen: [u32; 2],
    commands: Vec<Command>,
}

struct Model {
    deputies: [Card; 2],
    person: Card,
    channels: [Channel; 3],
    /// With each deputy revoked, and with neither.
    notices: [Notices; 3],
}

impl Model {
    fn new() -> Self {
        let office = Authority::new("Relief".parse().unwrap(), &[1; 32]);
        let channels = CHANNELS.map(|it| it.parse::<Channel>().unwrap());
        let [one, other, person] = ["D0", "D1", "P"].map(|it| {
            let (name, callsign) = (it.parse().unwrap(), it.parse().unwrap());
            office.card(&Person { name, callsign, channels: vec![channels[MED].clone()] }, 0)
        });
        let mut notices = <[Notices; 3]>::default();
        let deputies = [(one, 0), (other, 1)].map(|(card, n)| {
            notices[n].insert(office.revoke(card.credential()));
            let roster = [(&**person.credential(), false)];
            office.commission(card, roster, &BTreeSet::from(channels.clone()))
        });
        Self { deputies, person, channels, notices }
    }

    fn wishes() -> Vec<Wish> {
        let any = || [None, Some(0), Some(1), Some(2)];
        let moves = any().into_iter().flat_map(|on| any().map(|off| (on, off)));
        let moves = moves.filter(|(on, off)| on != off).map(|(on, off)| Wish::Move(on, off));
        moves.chain(any().map(Wish::Close)).chain([Wish::Hear]).collect()
    }

    /// None if that changes nothing.
    fn step(&self, before: &History, deputy: usize, wish: Wish) -> Option<History> {
        let (mut after, plan) = (before.clone(), &before.plans[deputy]);
        let list = |it: Option<usize>| Vec::from_iter(it.map(|it| self.channels[it].clone()));
        let edit = match wish {
            Wish::Hear => {
                after.plans[deputy] = merged(&before.plans);
                after.seen[deputy] |= before.seen[1 - deputy];
                return Some(after).filter(|it| it.seen != before.seen);
            }
            Wish::Close(keeps) => PlanEdit::Close(list(keeps)),
            Wish::Move(on, off) => {
                let (on, off) = (list(on), list(off));
                PlanEdit::Place(vec![Placing { who: "P".into(), on, off, only: false }])
            }
        };
        let desk = Desk::new(&self.deputies[deputy], plan.read(&self.notices[2])).unwrap();
        let mut random = Random::from_seed([before.commands.len() as u8; 32]);
        let acts = desk.draft(&edit, &mut random).unwrap();
        assert!(acts.len() <= 1, "{wish:?} is to be one deed");
        after.plans[deputy].insert(desk.sign(acts.into_iter().next()?));
        let (period, seen) = (plan.read(&self.notices[2]).period(), before.seen[deputy]);
        after.seen[deputy] |= 1 << before.commands.len();
        after.commands.push(Command { deputy, wish, period, seen });
        Some(after)
    }

    fn on(&self, plan: &Plan, notices: &Notices) -> BTreeSet<usize> {
        let card = self.person.under(plan.read(notices));
        (0..3).filter(|it| card.channels().contains(&self.channels[*it])).collect()
    }

    fn explore(&self, history: &History, steps: usize) -> usize {
        self.judge(history);
        // The deputies are alike until one has acted.
        let deputies = if history.commands.is_empty() { 0..1 } else { 0..2 };
        let all =
            deputies.flat_map(|deputy| Self::wishes().into_iter().map(move |it| (deputy, it)));
        let next =
            all.filter(|_| steps > 0).filter_map(|(deputy, wish)| self.step(history, deputy, wish));
        1 + next.map(|it| self.explore(&it, steps - 1)).sum::<usize>()
    }

    fn judge(&self, History { plans, commands, .. }: &History) {
        let plan = merged(plans);
        let backwards = Vec::from_iter(plan.deeds().cloned()).into_iter().rev();
        assert!(Plan::from_iter(backwards) == plan, "the order matters in {commands:?}");
        for (lost, notices) in self.notices.iter().enumerate() {
            let on = self.on(&plan, notices);
            let fault = meaning(commands, lost, &on).err();
            let fault =
                fault.or_else(|| (0..3).find_map(|it| self.door(&plan, notices, it, &on).err()));
            assert_eq!(fault, None, "on {on:?}, with deputy {lost} lost, after {commands:?}");
        }
    }

    /// A member of `channel` holds only its part of the plan, and must judge the person as the whole would.
    fn door(
        &self,
        plan: &Plan,
        notices: &Notices,
        at: usize,
        on: &BTreeSet<usize>,
    ) -> Result<(), &'static str> {
        let (channel, person) = (&self.channels[at], self.person.identity().device());
        let part = |scope| {
            let ids = plan.ids(&scope, DeedId([0; 12])..=DeedId([u8::MAX; 12]));
            Plan::from_iter(ids.iter().map(|id| plan.get(id).unwrap().clone()))
        };
        if self.on(&part(Scope::Of(person, vec![])), notices) != *on {
            return Err("the person's own part says otherwise");
        }
        let member = part(Scope::Of(self.deputies[0].identity().device(), vec![channel.clone()]));
        let member = member.read(notices);
        let admits = |grounds: Option<Grounds>| {
            member.excludes((&person, Issuer::Office), Some(channel), grounds).is_none()
        };
        // Any pass that the person has ever had.
        let grounds = |deed: &Deed| {
            let (_, it) = deed.act.assignment().filter(|(_, it)| it.channel == *channel)?;
            Some(Some(member.grounds((deed.by.deputy, it.period))))
        };
        let mut passes = plan.deeds().filter_map(grounds).chain((at == MED).then_some(None));
        let own = self.person.under(plan.read(notices)).pass_for(channel);
        match own {
            Some(pass) if admits(pass.given_by().map(|by| member.grounds(by))) => Ok(()),
            Some(_) => Err("the door refuses somebody who belongs"),
            None if passes.any(admits) => Err("the door admits somebody who does not belong"),
            None => Ok(()),
        }
    }
}

/// Whether being `on` those channels is what the commands of all but the `lost` deputy meant.
fn meaning(commands: &[Command], lost: usize, on: &BTreeSet<usize>) -> Result<(), &'static str> {
    let closings = || {
        commands.iter().filter_map(|it| {
            if let Wish::Close(keeps) = it.wish { Some((it.period, keeps)) } else { None }
        })
    };
    let current = closings().map(|(period, _)| period + 1).max().unwrap_or(0);
    let is_kept =
        |since, channel| closings().all(|(period, keeps)| period < since || keeps == Some(channel));
    let moves = commands.iter().zip(0..).filter(|(it, _)| it.deputy != lost);
    let moves = Vec::from_iter(moves.filter_map(|(it, n)| match it.wish {
        Wish::Move(on, off) => Some((it, 1u32 << n, on, off)),
        _ => None,
    }));
    let is_overruled = |channel, (by, bit): (&Command, u32)| {
        let is_later = |it: &Command| it.seen & bit != 0 || it.period > by.period;
        moves.iter().any(|(it, _, on, _)| *on == Some(channel) && is_later(it))
    };
    for &(command, bit, to, from) in &moves {
        let stands = from.filter(|it| !is_overruled(*it, (command, bit)));
        // The card counts again only once the period is over.
        if stands.is_some_and(|it| on.contains(&it) && (it != MED || command.period == current)) {
            return Err("somebody is on a channel that they were taken off");
        }
        let is_undone = |channel| {
            moves.iter().any(|(it, theirs, _, off)| {
                *off == Some(channel)
                    && it.period >= command.period
                    && (command.seen & theirs == 0 || it.period > command.period)
            })
        };
        if to.is_some_and(|it| is_kept(command.period, it) && !is_undone(it) && !on.contains(&it)) {
            return Err("an assignment that nothing has ended does not count");
        }
    }
    let is_assigned = |channel| {
        moves.iter().any(|(it, _, on, _)| *on == Some(channel) && is_kept(it.period, channel))
    };
    if on.iter().any(|it| *it != MED && !is_assigned(*it)) {
        return Err("an assignment has outlasted its period");
    }
    let is_over = |since| closings().any(|(period, keeps)| period >= since && keeps.is_none());
    if moves.iter().all(|(it, ..)| is_over(it.period)) && *on != BTreeSet::from([MED]) {
        return Err("a closing that keeps nothing has not put somebody back");
    }
    // Somebody was taken off with nowhere to go, or two deputies have each taken them off where the other put them.
    let is_meant = moves.iter().any(|&(it, bit, to, from)| match to {
        None => it.period == current || is_kept(it.period, MED) && from.is_some(),
        Some(to) => moves.iter().any(|(other, theirs, _, off)| {
            *off == Some(to)
                && other.seen & bit == 0
                && it.seen & theirs == 0
                && is_kept(it.period.max(other.period), MED)
        }),
    });
    if on.is_empty() && !is_meant { Err("somebody is left on no channel") } else { Ok(()) }
}

fn merged(plans: &[Plan]) -> Plan {
    plans.iter().flat_map(Plan::deeds).cloned().collect()
}

#[test]
fn every_short_history_leaves_people_where_the_deputies_meant() {
    let steps = std::env::var("MUSTER_STEPS").map_or(3, |it| it.parse().unwrap());
    let histories = Model::new().explore(&History::default(), steps);
    println!("{histories} histories");
    assert!(histories > 10_000);
}

#[test]
fn so_do_long_random_ones() {
    let (model, wishes) = (Model::new(), Model::wishes());
    let runs = std::env::var("MUSTER_RUNS").map_or(500, |it| it.parse().unwrap());
    let mut dice = Random::from_seed([7; 32]);
    for _ in 0..runs {
        let mut history = History::default();
        for _ in 0..12 {
            let wish =
                if dice.below(5) == 0 { Wish::Hear } else { wishes[dice.below(wishes.len())] };
            history = model.step(&history, dice.below(2), wish).unwrap_or(history);
            model.judge(&history);
        }
    }
}
