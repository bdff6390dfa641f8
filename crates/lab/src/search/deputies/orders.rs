//! Orders in such a shift. The deputies give them through their sessions, and are handed new lists of the teams.
//!
//! A count is judged by name, against what each person has really done and [the plain rules](super::rules).

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{Channel, DeviceId, HeldOrder, OrderId, Teams, Who};
use muster_session::report::{OrderState, Report, TeamWord};
use muster_session::session::{ControlRequest, NewOrder, NoteRequest, OrderRequest};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::rules::Person;
use super::{CHANNELS, DEPUTIES, SAVED_AFTER, Shift};
use crate::dice::{self, Dice};
use crate::record::PeerIndex;

/// Somebody on the office's list whose device is never on.
const ABSENT: DeviceId = DeviceId([7; 32]);
/// So many orders are given and cancelled in a row, for whoever is out of reach to miss.
const MANY: usize = 60;
/// The ticks for every order, and then every answer, to get around.
const SPREADING: u64 = 150;

pub(super) struct Dispatch {
    dice: Dice,
    /// The list on each deputy's card.
    lists: BTreeMap<PeerIndex, BTreeMap<DeviceId, Vec<Channel>>>,
    acknowledged: BTreeSet<(OrderId, DeviceId)>,
    /// What each device has seen end since its start, and who ended it.
    ended: BTreeMap<PeerIndex, BTreeMap<OrderId, DeviceId>>,
    /// Every sender that any device has taken to be out.
    doubted: BTreeSet<DeviceId>,
    pub wrong: Option<(&'static str, String)>,
}

impl Dispatch {
    pub fn new(seed: u64) -> Self {
        let (lists, acknowledged, ended, doubted, wrong) = Default::default();
        Self { dice: dice::new(seed, "orders", 0), lists, acknowledged, ended, doubted, wrong }
    }

    /// That device has restarted, perhaps on an old disk.
    pub fn forget(&mut self, peer: PeerIndex) {
        self.ended.remove(&peer);
    }

    /// The office takes over the plan as `deputy` has it, and gives only that one a new card. It may also put somebody in another's place.
    pub fn hand_out(&mut self, shift: &mut Shift, deputy: PeerIndex) {
        let (plan, people) = (shift.knowledge(deputy), shift.people());
        let on =
            |it: &Person| Vec::from_iter(channels().filter(|to| plan.may_be_on(it, to, &plan)));
        let holders = people[..shift.peers - 1].iter();
        let mut list = BTreeMap::from_iter(holders.map(|it| (it.device, on(it))));
        if self.dice.random_ratio(1, 4) {
            let gone = people[self.dice.random_range(DEPUTIES..shift.peers - 1)].device;
            let place = list.insert(gone, Vec::new());
            list.extend(place.map(|it| (ABSENT, it)));
        }
        let mut teams = Teams::default();
        for (who, own) in list.iter().map(|it| (Who::of(it.0), it.1)) {
            teams.unposted.extend(own.is_empty().then_some(who));
            own.iter().for_each(|it| _ = teams.channels.entry(it.clone()).or_default().insert(who));
        }
        shift.site.let_give_orders(deputy, &teams);
        shift.held.remove(&deputy);
        self.forget(deputy);
        self.lists.insert(deputy, list);
    }

    /// Does one thing, and names it.
    pub fn step(&mut self, shift: &mut Shift) -> &'static str {
        let deputy = self.dice.random_range(0..DEPUTIES);
        let old = standing(shift, deputy).choose(&mut self.dice).map(|it| vec![it.to_string()]);
        let to = CHANNELS.choose(&mut self.dice).and_then(|it| it.parse().ok());
        let to = Some(Vec::from_iter(to.filter(|_| self.dice.random_ratio(2, 3))));
        let new = NewOrder { text: "Evacuate".into(), to, ..NewOrder::default() };
        let (name, request) = match (self.dice.random_range(0..12), old) {
            (0..5, _) => {
                let all = self.dice.random();
                let some = Vec::from_iter(
                    (0..shift.peers).filter(|_| all || self.dice.random_ratio(3, 4)),
                );
                some.into_iter().for_each(|peer| self.acknowledge(shift, peer));
                return "acknowledgement";
            }
            (5, _) => {
                self.hand_out(shift, deputy);
                shift.switch_on(deputy);
                return "new card";
            }
            (6, Some(mut names)) => {
                for _ in 0..MANY {
                    ask(shift, deputy, OrderRequest::Cancel { names: names.clone(), source: None });
                    if ask(shift, deputy, OrderRequest::Send(new.clone())) {
                        names =
                            Vec::from_iter(standing(shift, deputy).pop().map(|it| it.to_string()));
                    }
                }
                return "many orders";
            }
            (7, Some(names)) => ("cancel", OrderRequest::Cancel { names, source: None }),
            (8, replaces @ Some(_)) => {
                ("replacement", OrderRequest::Send(NewOrder { replaces, ..new }))
            }
            _ => ("order", OrderRequest::Send(new)),
        };
        if ask(shift, deputy, request) { name } else { "refused" }
    }

    fn acknowledge(&mut self, shift: &mut Shift, peer: PeerIndex) {
        let waiting = shelf(shift, peer).filter(|it| it.is_waiting()).map(|it| it.order.id());
        for id in Vec::from_iter(waiting) {
            let request = NoteRequest::Acknowledge(Some(id.to_string()));
            shift.site.ask(peer, ControlRequest::Note { call: None, request }).expect("it waits");
            self.acknowledged.insert((id, shift.site.device(peer)));
        }
    }

    /// Judges what the screens say now.
    pub fn watch(&mut self, shift: &mut Shift) {
        let (people, tick) = (shift.people(), shift.ticks);
        for peer in 0..shift.peers {
            let it = shift.site.peer(peer).expect("all run");
            let deputies = people[..DEPUTIES].iter().map(|it| it.device);
            self.doubted.extend(deputies.filter(|device| it.out(device).is_some()));
            let ended = self.ended.entry(peer).or_default();
            for held in it.orders().all() {
                let id = held.order.id();
                match &held.ended_by {
                    Some(end) => _ = ended.insert(id, end.sender()),
                    None if ended.contains_key(&id) => {
                        let detail = format!("at tick {tick}, order {id} is back at {peer}");
                        self.wrong.get_or_insert(("integrity", detail));
                    }
                    None => {}
                }
            }
        }
        for deputy in 0..DEPUTIES {
            for order in orders(shift, deputy).iter().filter(|it| it.stands()) {
                let detail = self.judge(shift, deputy, order, &people);
                let detail = detail.map(|it| {
                    format!("at tick {tick}, {deputy}'s count of {} {it}", order.order.id)
                });
                self.wrong = self.wrong.take().or(detail.map(|it| ("integrity", it)));
            }
        }
    }

    /// What is untrue in the count of a deputy's order, if anything.
    fn judge(
        &self,
        shift: &mut Shift,
        deputy: PeerIndex,
        order: &OrderState,
        people: &[Person],
    ) -> Option<String> {
        let count = order.count.as_ref()?;
        let id = OrderId(u64::from_str_radix(&order.order.id, 16).ok()?.to_be_bytes());
        let has_answered =
            |it: &DeviceId| *it == people[deputy].device || self.acknowledged.contains(&(id, *it));
        let mut named = count.teams.iter().flat_map(|it| &it.acknowledged);
        let is_true = |digits: &String| {
            // A walk-in may have been enrolled again since, under a new key.
            let answerers = self.acknowledged.iter().filter(|it| it.0 == id).map(|it| it.1);
            answerers.chain([people[deputy].device]).any(|it| Who::of(&it).to_string() == *digits)
        };
        if let Some(who) = named.find(|it| !is_true(&it.device)) {
            return Some(format!("has {}, who has not acknowledged", who.name));
        }
        // A count may be half a second old, and waits for the disk.
        let lately = shift.held.get(&deputy).filter(|it| it.len() > SAVED_AFTER)?;
        let list = &self.lists[&deputy];
        let walk_in = people.last().filter(|it| !list.contains_key(&it.device));
        let listed = list.iter().map(|(device, own)| Person::listed(*device, own.clone()));
        let owing =
            listed.chain(walk_in.map(Person::walk_in)).filter(|it| !has_answered(&it.device));
        let owing = Vec::from_iter(owing);
        let is_for_all = order.order.to.is_empty();
        if count.totals.complete {
            *shift.counts.entry("look at a complete count").or_default() += 1;
            if is_for_all && owing.iter().any(|it| list.contains_key(&it.device)) {
                return Some("is complete without somebody on its list".into());
            }
        }
        channels().find_map(|channel| {
            let name = channel.to_string();
            let is_complete = count.totals.complete
                && (is_for_all || order.order.to.contains(&name))
                || count
                    .teams
                    .iter()
                    .any(|it| it.channel == name && it.state == TeamWord::Complete);
            let belongs = |it: &&Person| {
                is_complete && lately.iter().all(|plan| plan.may_be_on(it, &channel, plan))
            };
            owing
                .iter()
                .find(belongs)
                .map(|it| format!("is complete on {channel} without {}", Who::of(&it.device)))
        })
    }

    /// With all healed, those who share a channel are to hold the same orders, and each sender is to have their answers.
    pub fn amiss(&self, shift: &mut Shift, has_answered: bool) -> Option<String> {
        let good =
            (0..shift.peers).filter(|it| !shift.heedless.contains(it) && shift.lost != Some(*it));
        let (good, people) = (Vec::from_iter(good), shift.people());
        let on = Vec::from_iter((0..shift.peers).map(|peer| {
            let card = shift.site.peer(peer).and_then(|it| it.card());
            card.map(|it| it.channels().to_vec()).unwrap_or_default()
        }));
        let ends = self.ended.values().flatten();
        let spoilt =
            BTreeSet::from_iter(ends.filter(|it| self.doubted.contains(it.1)).map(|it| *it.0));
        for (one, other) in good.iter().flat_map(|one| good.iter().map(move |it| (*one, *it))) {
            let shared =
                Vec::from_iter(on[one].iter().filter(|it| one != other && on[other].contains(it)));
            let is_due = |it: &&HeldOrder| {
                let is_clean =
                    !self.doubted.contains(&it.order.sender()) && !spoilt.contains(&it.order.id());
                !shared.is_empty() && it.stands() && is_clean
            };
            for order in Vec::from_iter(shelf(shift, one).filter(is_due).map(|it| it.order.clone()))
            {
                let (id, is_meant) = (
                    order.id(),
                    order.to.is_empty() || shared.iter().any(|it| order.to.contains(it)),
                );
                let theirs = shift.site.peer(other)?.orders();
                let is_void = |it: &&std::sync::Arc<_>| {
                    self.doubted.contains(&muster_node::Order::sender(it))
                };
                if theirs.cancels().filter(is_void).any(|it| it.is_end_of(&order)) {
                    continue;
                } else if !theirs
                    .get(id)
                    .is_some_and(|it| it.stands() && (it.is_shown || !is_meant))
                {
                    return Some(format!("order {id} stands at {one}, and not at {other}"));
                }
                let digits = Who::of(&people[other].device).to_string();
                let lacks_them = |it: &OrderState| {
                    let mut named =
                        it.count.iter().flat_map(|it| &it.teams).flat_map(|it| &it.acknowledged);
                    it.mine && it.order.id == id.to_string() && named.all(|it| it.device != digits)
                };
                // Whom the sender's list puts elsewhere is not in that team's count.
                let is_listed = |list: &BTreeMap<_, Vec<Channel>>| {
                    list.get(&people[other].device) == Some(&people[other].on_card)
                };
                if has_answered
                    && is_meant
                    && self.lists.get(&one).is_some_and(is_listed)
                    && orders(shift, one).iter().any(lacks_them)
                {
                    return Some(format!("{one} has not counted {other} for order {id}"));
                }
            }
        }
        None
    }
}

impl Shift {
    /// Lets `act` use the orders' part of the shift, if it has one.
    pub(super) fn dispatch<R>(
        &mut self,
        act: impl FnOnce(&mut Dispatch, &mut Self) -> R,
    ) -> Option<R> {
        let mut dispatch = self.dispatch.take()?;
        let result = act(&mut dispatch, self);
        self.dispatch = Some(dispatch);
        Some(result)
    }

    /// Says what is still amiss once the orders have had time to get around, and then everybody's answers.
    pub(super) fn settle_orders(&mut self) -> Option<String> {
        self.dispatch.as_ref()?;
        [false, true].into_iter().find_map(|has_answered| {
            for peer in (0..self.peers).filter(|_| has_answered) {
                self.dispatch(|it, shift| it.acknowledge(shift, peer));
            }
            let mut amiss = None;
            for _ in 0..SPREADING / 15 {
                self.pass(15);
                amiss = Some(self.dispatch(|it, shift| it.amiss(shift, has_answered))??);
            }
            amiss
        })
    }
}

fn channels() -> impl Iterator<Item = Channel> {
    CHANNELS.into_iter().map(|it| it.parse().expect("plain names"))
}

fn shelf(shift: &mut Shift, peer: PeerIndex) -> impl Iterator<Item = &HeldOrder> {
    shift.site.peer(peer).expect("all run").orders().all()
}

fn standing(shift: &mut Shift, peer: PeerIndex) -> Vec<OrderId> {
    shelf(shift, peer).filter(|it| it.stands()).map(|it| it.order.id()).collect()
}

/// False if it is refused.
fn ask(shift: &mut Shift, peer: PeerIndex, request: OrderRequest) -> bool {
    shift.site.ask(peer, ControlRequest::Orders(request)).is_ok()
}

/// What `muster order` prints.
fn orders(shift: &mut Shift, peer: PeerIndex) -> Vec<OrderState> {
    let reports = shift.site.ask(peer, ControlRequest::Orders(OrderRequest::List));
    match reports.ok().and_then(|it| it.try_recv().ok()).as_deref() {
        Some(Report::Orders { orders }) => orders.clone(),
        _ => panic!("{peer} does not list its orders"),
    }
}
