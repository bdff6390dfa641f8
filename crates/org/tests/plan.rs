//! The deputies' plan: what follows from deeds, in whatever order they come.

use muster_base::{BranchId, DeviceId, Identity, Incarnation, Random, wire};
use muster_org::{
    Act, Allowance, Authority, Card, Channel, Credential, Deed, Desk, DeskError, Newcomer, Notices,
    Pass, Person, Placing, Plan, PlanEdit, Roll, WalkInCode,
};

const PEOPLE: usize = 7;
const DEPUTIES: usize = 3;
const CHANNELS: [&str; 4] = ["A", "B", "DIV C", "DIV D"];

/// People `K0` and on, each with a card for A. The first few are deputies, and the roster says so of `known` of them.
struct Relief {
    office: Authority,
    cards: Vec<Card>,
    notices: Notices,
    random: Random,
}

impl Relief {
    fn new(seed: u8, known: usize) -> Self {
        let office = Authority::new("Relief".parse().unwrap(), &[seed; 32]);
        let card = |n| {
            let (name, callsign) =
                (format!("P{n}").parse().unwrap(), format!("K{n}").parse().unwrap());
            office.card(&Person { name, callsign, channels: channels(&["A"]) }, 0)
        };
        let mut cards = Vec::from_iter((0..PEOPLE).map(card));
        let (all, declared) = (cards.clone(), channels(&["B"]).into_iter().collect());
        for card in &mut cards[..DEPUTIES] {
            let roster = all.iter().zip(0..).map(|(it, n)| (&**it.credential(), n < known));
            *card = office.commission(card.clone(), roster, &declared).text().parse().unwrap();
        }
        Self { office, cards, notices: Notices::default(), random: Random::from_seed([seed; 32]) }
    }

    fn try_sign(
        &mut self,
        deputy: usize,
        plan: &mut Plan,
        order: PlanEdit,
    ) -> Result<Vec<Deed>, DeskError> {
        let desk = Desk::new(&self.cards[deputy], plan.read(&self.notices))?;
        let acts = desk.draft(&order, &mut self.random)?;
        let deeds = Vec::from_iter(acts.into_iter().map(|act| desk.sign(act)));
        assert!(deeds.iter().all(|deed| deed.is_from(self.office.id())));
        deeds.iter().for_each(|deed| assert!(plan.insert(deed.clone())));
        Ok(deeds)
    }

    fn sign(&mut self, deputy: usize, plan: &mut Plan, order: PlanEdit) -> Vec<Deed> {
        self.try_sign(deputy, plan, order).unwrap()
    }

    fn lose(&mut self, deputy: usize) {
        self.notices.insert(self.office.revoke(self.cards[deputy].credential()));
    }

    fn on(&self, plan: &Plan, person: usize) -> String {
        let card = self.cards[person].under(plan.read(&self.notices));
        Vec::from_iter(card.channels().iter().map(ToString::to_string)).join(",")
    }

    fn device(&self, person: usize) -> DeviceId {
        self.cards[person].identity().device()
    }
}

fn channels(names: &[&str]) -> Vec<Channel> {
    names.iter().map(|it| it.parse().unwrap()).collect()
}

fn place(person: usize, on: &[&str], off: &[&str]) -> PlanEdit {
    PlanEdit::Place(vec![Placing {
        who: format!("k{person}"),
        on: channels(on),
        off: channels(off),
        only: false,
    }])
}

fn merged(plans: &[&Plan]) -> Plan {
    plans.iter().flat_map(|plan| plan.deeds()).cloned().collect()
}

#[test]
fn the_order_of_news_cannot_matter() {
    for seed in 0..60 {
        let (mut it, mut dice) = (Relief::new(seed, 1), Random::from_seed([!seed; 32]));
        let (mut plans, mut deeds) = (vec![Plan::default(); DEPUTIES], Vec::new());
        for _ in 0..40 {
            let (deputy, person) = (dice.below(DEPUTIES), dice.below(PEOPLE));
            let (one, other) = (CHANNELS[dice.below(4)], CHANNELS[dice.below(4)]);
            let order = match dice.below(12) {
                0 => PlanEdit::Revoke(format!("K{person}")),
                1 => PlanEdit::Close(channels(&[one][..dice.below(2)])),
                2 | 3 => {
                    plans[deputy] = merged(&[&plans[deputy], &plans[person % DEPUTIES]]);
                    let desk = Desk::new(&it.cards[deputy], plans[deputy].read(&it.notices));
                    deeds.extend(desk.unwrap().stand());
                    continue;
                }
                4..7 => place(person, &[], &[one]),
                7..10 => place(person, &[one], &[]),
                _ => place(person, &[one], &[other]),
            };
            deeds.extend(it.try_sign(deputy, &mut plans[deputy], order).unwrap_or_default());
        }
        (0..dice.below(2)).for_each(|_| it.lose(dice.below(DEPUTIES)));
        let outcome = |plan: &Plan| {
            let card = |n: usize| it.cards[n].under(plan.read(&it.notices));
            let passes = |card: Card| {
                Vec::from_iter(card.channels().iter().map(|it| (it.clone(), card.pass_for(it))))
            };
            (plan.read(&it.notices).period(), Vec::from_iter((0..PEOPLE).map(card).map(passes)))
        };
        let first = Plan::from_iter(deeds.clone());
        for _ in 0..4 {
            deeds.push(deeds[dice.below(deeds.len())].clone());
            dice.shuffle(&mut deeds);
            let again = Plan::from_iter(deeds.clone());
            assert!(again == first && outcome(&again) == outcome(&first), "seed {seed}");
        }
    }
}

#[test]
fn a_withdrawal_wins_over_all_that_had_not_seen_it_and_only_over_that() {
    let (mut it, [mut here, mut there]) = (Relief::new(1, 3), <[Plan; 2]>::default());
    it.sign(0, &mut here, place(5, &["DIV C"], &["A"]));
    it.sign(0, &mut here, place(5, &[], &["DIV C"]));
    it.sign(1, &mut there, place(5, &["DIV C", "A", "B"], &[]));
    let mut both = merged(&[&here, &there]);
    assert_eq!(it.on(&both, 5), "B");
    for _ in 0..3 {
        it.sign(1, &mut both, place(5, &["DIV C"], &[]));
        assert_eq!(it.on(&both, 5), "B,DIV C");
        it.sign(0, &mut both, place(5, &[], &["DIV C"]));
        assert_eq!(it.on(&both, 5), "B");
    }
}

#[test]
fn two_deputies_create_one_channel_and_only_the_assigned_can_open_its_secret() {
    let (mut it, [mut here, mut there]) = (Relief::new(1, 3), <[Plan; 2]>::default());
    let deed = it.sign(0, &mut here, place(4, &["DIV C"], &[])).remove(0);
    it.sign(1, &mut there, place(5, &["div c", "B"], &[]));
    let (both, [div, b]) = (merged(&[&here, &there]), ["DIV C", "B"].map(|it| it.parse().unwrap()));
    let [four, five, six] = [4, 5, 6].map(|n| it.cards[n].under(both.read(&it.notices)));
    let secret = four.channel_secret(&div).unwrap();
    assert_eq!((five.channel_secret(&div), six.channel_secret(&div)), (Some(secret), None));
    assert!(!wire::encode(&deed).windows(16).any(|it| it == wire::encode(secret)));
    let (name, callsign) = ("Bo".parse().unwrap(), "B1".parse().unwrap());
    let of_the_office = it.office.card(&Person { name, callsign, channels: channels(&["B"]) }, 0);
    assert_eq!(five.channel_secret(&b), of_the_office.channel_secret(&b));

    let bytes = wire::encode(&four.pass_for(&div).unwrap());
    let (pass, ours): (Pass, _) = (wire::decode(&bytes).unwrap(), it.office.id());
    assert!(bytes.len() <= 194 && pass.admits(ours, &it.device(4), &div));
    assert_eq!(pass.given_by(), Some((it.device(0), 0)));
    assert!(!pass.admits(ours, &it.device(5), &div) && !pass.admits(ours, &it.device(4), &b));
    assert!(!pass.is_signed(ours, &it.device(4)), "it is no card");
    assert!(!pass.admits(Relief::new(2, 3).office.id(), &it.device(4), &div));
}

#[test]
fn no_bit_of_a_deed_can_be_changed() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    let orders = [
        place(4, &["DIV C"], &["A"]),
        PlanEdit::Revoke("P5".into()),
        PlanEdit::Close(channels(&["A"])),
    ];
    for deed in orders.map(|order| it.sign(0, &mut plan, order).remove(0)) {
        for at in 0..wire::encode(&deed).len() {
            let mut bytes = wire::encode(&deed);
            bytes[at] ^= 1;
            assert!(
                wire::decode::<Deed>(&bytes).is_none_or(|bad| !bad.is_from(it.office.id())),
                "{at}"
            );
        }
    }
}

#[test]
fn a_closing_ends_assignments_but_those_that_it_keeps_and_puts_people_back() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    it.sign(0, &mut plan, place(4, &["DIV C"], &["A"]));
    it.sign(0, &mut plan, place(5, &["DIV D"], &["A"]));
    let mut unaware = plan.clone();
    it.sign(1, &mut plan, PlanEdit::Close(channels(&["DIV D"])));
    it.sign(2, &mut unaware, place(6, &["DIV C"], &[]));
    let mut plan = merged(&[&plan, &unaware]);
    assert_eq!([4, 5, 6].map(|n| it.on(&plan, n)), ["A", "DIV D", "A"]);
    assert_eq!([4, 5, 6].map(|n| it.on(&plan.during(0), n)), ["DIV C", "DIV D", "A,DIV C"]);
    it.sign(1, &mut plan, PlanEdit::Close(vec![]));
    assert_eq!((it.on(&plan, 5).as_str(), plan.read(&it.notices).period()), ("A", 2));
}

#[test]
fn the_office_voids_a_lost_deputy_s_deeds_but_brings_nobody_back_from_a_closed_period() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    it.sign(0, &mut plan, place(3, &["DIV C"], &[]));
    it.sign(1, &mut plan, PlanEdit::Close(vec![]));
    it.sign(1, &mut plan, place(4, &["DIV C"], &["A"]));
    it.sign(1, &mut plan, PlanEdit::Revoke("K5".into()));
    let desk = Desk::new(&it.cards[1], plan.read(&it.notices)).unwrap();
    let for_ever = desk.sign(Act::Closing { period: u16::MAX, keeps: vec![] });
    it.sign(0, &mut plan, place(6, &["DIV C"], &[]));
    assert_eq!([3, 4, 5, 6].map(|n| it.on(&plan, n)), ["A", "DIV C", "", "A,DIV C"]);
    plan.insert(for_ever);
    it.lose(1);
    assert_eq!([3, 4, 5, 6].map(|n| it.on(&plan, n)), ["A", "A", "", "A,DIV C"]);
    assert_eq!(it.try_sign(1, &mut plan, place(4, &["B"], &[])), Err(DeskError::Void));
}

#[test]
fn only_takes_somebody_off_channels_that_the_deputy_s_roster_does_not_know_of() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    let (name, callsign) = ("P4".parse().unwrap(), "K4".parse().unwrap());
    it.cards[4] = it.office.card(&Person { name, callsign, channels: channels(&["B", "C"]) }, 0);
    let only = || {
        let on = channels(&["DIV C"]);
        PlanEdit::Place(vec![Placing { who: "K4".into(), on, off: vec![], only: true }])
    };
    it.sign(0, &mut plan, place(4, &["DIV C"], &["A"]));
    assert_eq!(it.on(&plan, 4), "B,C,DIV C");
    it.sign(0, &mut plan, only());
    assert!(it.on(&plan, 4) == "DIV C" && it.sign(0, &mut plan, only()).is_empty());
    it.sign(1, &mut plan, place(4, &["B"], &[]));
    assert_eq!(it.on(&plan, 4), "B,DIV C");
    // The office may give a new card between periods.
    it.sign(1, &mut plan, PlanEdit::Close(channels(&["DIV C"])));
    assert_eq!(it.on(&plan, 4), "B,C,DIV C");
}

#[test]
fn a_revocation_outlasts_its_deputy_until_one_in_good_standing_lifts_it() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    let (revoke, undo) = (|| PlanEdit::Revoke("K5".into()), || PlanEdit::Reinstate("K5".into()));
    it.sign(0, &mut plan, revoke());
    assert!(it.try_sign(1, &mut plan, undo()).is_err(), "no deputy undoes another's deed");
    assert!(it.sign(0, &mut plan, revoke()).is_empty());
    assert_eq!(
        it.sign(2, &mut plan.clone(), revoke()).len(),
        1,
        "its word may outlast the first's"
    );
    it.lose(0);
    assert!(
        it.on(&plan, 5).is_empty() && it.try_sign(1, &mut plan, place(5, &["B"], &[])).is_err()
    );
    let mut apart = plan.clone();
    it.sign(1, &mut plan, undo());
    assert_eq!(it.on(&plan, 5), "A");
    // It lifts nothing that it has not seen, and nothing once its own deputy is revoked.
    it.sign(2, &mut apart, revoke());
    assert_eq!(it.on(&merged(&[&plan, &apart]), 5), "");
    it.lose(1);
    assert_eq!(it.on(&plan, 5), "");
}

#[test]
fn head_counts_follow_the_moves() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    it.sign(0, &mut plan, place(3, &["DIV C"], &["A"]));
    it.sign(0, &mut plan, place(4, &["DIV C", "A"], &["B"]));
    it.sign(0, &mut plan, place(5, &["B"], &[]));
    let others = ["X", "Y"].map(|it| it.parse::<muster_base::Name>().unwrap()).map(|name| {
        it.office.card(&Person { callsign: name.clone(), name, channels: channels(&["B"]) }, 0)
    });
    let teams = it.cards.iter().chain(&others).map(|it| &**it.credential()).collect();
    let card = it.office.warrant(it.cards[0].clone(), "orders".parse().unwrap(), &teams);
    let roll = |plan: &Plan| Roll::new(Some(&card), plan.read(&Notices::default()));
    let counts = |plan: &Plan| {
        let roll = roll(plan);
        Vec::from_iter(roll.staffed().map(|it| roll.size(it).unwrap()))
    };
    assert_eq!(counts(&plan), [6, 3, 2]);
    it.sign(0, &mut plan, PlanEdit::Close(vec![]));
    assert_eq!(counts(&plan), [7, 2]);
}

#[test]
fn no_deputy_revokes_another() {
    let (mut it, mut plan) = (Relief::new(1, 2), Plan::default());
    assert!(it.try_sign(0, &mut plan, PlanEdit::Revoke("K1".into())).is_err());
    // This one's roster is too old to say so.
    it.sign(0, &mut plan, PlanEdit::Revoke("K2".into()));
    assert_eq!(it.on(&plan, 2), "");
    plan.insert(Desk::new(&it.cards[2], plan.read(&it.notices)).unwrap().stand().unwrap());
    assert_eq!(it.on(&plan, 2), "A");
    assert_eq!(it.try_sign(3, &mut plan, place(4, &["B"], &[])), Err(DeskError::NoDeputy));
}

#[test]
fn a_deputy_s_allowance_runs_out_and_more_pushes_nothing_out() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    let none = Plan::default();
    let desk = Desk::new(&it.cards[0], none.read(&it.notices)).unwrap();
    let again = |n| desk.sign(Act::Closing { period: 0, keeps: channels(&[&format!("C{n}")]) });
    let limit = Allowance::Closings(0).limit();
    (0..limit).for_each(|n| assert!(plan.insert(again(n))));
    let before = plan.clone();
    assert!(!plan.insert(again(limit)) && plan == before);

    let (mut deed, limit) =
        (it.sign(0, &mut plan, place(4, &["B"], &[])).remove(0), Allowance::Moves(1).limit());
    for n in 1..limit as u64 {
        let Act::Move { occasion, .. } = &mut deed.act else { unreachable!() };
        *occasion = n.to_be_bytes();
        assert!(plan.insert(deed.clone()));
    }
    let refusal = it.try_sign(0, &mut plan, place(5, &["B"], &[]));
    assert_eq!(refusal, Err(DeskError::Spent(Allowance::Moves(1), 0)));
    it.sign(1, &mut plan, place(5, &["B"], &[]));
    // What is over takes no room, and no closing is refused.
    (0..600).for_each(|_| drop(it.sign(0, &mut plan, PlanEdit::Close(vec![]))));
    it.sign(0, &mut plan, place(5, &["B"], &[]));
}

#[test]
fn an_order_with_any_fault_signs_nothing_and_names_each() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    let many = Vec::from_iter((0..16).map(|n| format!("{n:032}")));
    let many = Vec::from_iter(many.iter().map(String::as_str));
    let orders =
        [place(3, &["B"], &[]), place(9, &["B"], &[]), place(4, &[], &["X"]), place(5, &many, &[])];
    let all =
        orders.into_iter().flat_map(|it| if let PlanEdit::Place(it) = it { it } else { vec![] });
    let refusal = it.try_sign(0, &mut plan, PlanEdit::Place(all.collect())).unwrap_err();
    assert!(matches!(refusal, DeskError::Faults(all) if all.len() == 3) && plan.is_empty());
    // The longest moves fit their deeds.
    it.sign(0, &mut plan, place(5, &many, &["A"]));
    it.sign(0, &mut plan, place(5, &["A"], &many));
    assert_eq!(it.on(&plan, 5), "A");
}

#[test]
fn a_walk_in_s_card_is_for_one_key_and_one_period_and_any_deputy_can_move_them() {
    let (mut it, mut plan, key) =
        (Relief::new(1, 3), Plan::default(), Identity::from_seed(&[9; 32]));
    let (incarnation, gate) = (Incarnation([0; 32]), BranchId([0; 16]));
    let code = WalkInCode { device: key.device(), incarnation, gate, addresses: vec![] }.text();
    let enrol = |callsign: &str| {
        let (name, callsign) = ("Wes".parse().unwrap(), callsign.parse().ok());
        PlanEdit::Enrol(Newcomer { code: code.clone(), name, callsign, on: channels(&["B"]) })
    };
    assert!(["k4", "P4"].iter().all(|taken| it.try_sign(0, &mut plan, enrol(taken)).is_err()));
    let deed = it.sign(0, &mut plan, enrol("K9")).remove(0);
    let offer = Desk::new(&it.cards[0], plan.read(&it.notices)).unwrap().offer(&deed.act).unwrap();
    assert!(offer.clone().take(it.cards[4].identity()).is_none());
    it.cards.resize(10, offer.take(&key).unwrap().text().parse().unwrap());
    let shown: Credential = wire::decode(&wire::encode(it.cards[9].credential())).unwrap();
    assert!(it.cards[4].recognises(&shown) && shown.vouched_by().unwrap().as_str() == "K0");
    assert!(!shown.pass().admits(it.office.id(), &key.device(), &channels(&["B"])[0]));

    it.sign(1, &mut plan, place(9, &["DIV C"], &[]));
    assert_eq!(it.on(&plan, 9), "B,DIV C");
    assert!(plan.read(&it.notices).out(&shown.device, shown.issuer()).is_none());
    it.sign(1, &mut plan, PlanEdit::Close(channels(&["DIV C"])));
    assert!(
        plan.read(&it.notices).out(&shown.device, shown.issuer()).is_some()
            && it.on(&plan, 9).is_empty()
    );
    assert!(it.try_sign(1, &mut plan, place(9, &["B"], &[])).is_err());
}

#[test]
fn an_erased_card_has_no_shared_secret() {
    let card = Relief::new(1, 3).cards.remove(0);
    let (erased, a): (Card, _) = (card.erased().text().parse().unwrap(), &channels(&["A"])[0]);
    assert!(erased.is_erased() && !card.is_erased() && !erased.is_deputy());
    assert!(erased.secret() != card.secret() && erased.channel_secret(a) != card.channel_secret(a));
}

#[test]
fn a_walk_in_who_is_vouched_for_again_takes_the_place_of_their_first_card() {
    let (mut it, mut plan) = (Relief::new(1, 3), Plan::default());
    let [first, second] = [8, 9].map(|seed| Identity::from_seed(&[seed; 32]).device());
    let enrol = |device, name: &str| {
        let (incarnation, gate) = (Incarnation([0; 32]), BranchId([0; 16]));
        let code = WalkInCode { device, incarnation, gate, addresses: vec![] }.text();
        let (name, callsign) = (name.parse().unwrap(), "K9".parse().ok());
        PlanEdit::Enrol(Newcomer { code, name, callsign, on: channels(&["B"]) })
    };
    it.sign(0, &mut plan, enrol(first, "Wes"));
    assert!(it.try_sign(0, &mut plan, enrol(second, "Val")).is_err());
    it.sign(0, &mut plan, enrol(second, "Wes"));
    it.sign(0, &mut plan, place(9, &["C"], &[]));
    let count = |device| plan.read(&it.notices).channels_of(&device, &[]).len();
    assert_eq!([first, second].map(count), [0, 2]);
}
