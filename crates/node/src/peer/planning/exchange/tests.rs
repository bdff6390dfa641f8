use muster_base::{Name, Random};
use muster_org::{Authority, Desk, Notices, Person, Placing, PlanEdit};

use super::*;

const TERMS: Terms = Terms { is_out: false, is_stirred: true, is_relied_on: false };

/// A carrier holds a move for each of its `clients`, who are `one_way` from it. Gives when the last has had theirs.
fn serve(clients: usize, one_way: Duration) -> Duration {
    let office = Authority::new("Relief".parse().unwrap(), &[1; 32]);
    let card = |n| {
        let name: Name = format!("K{n}").parse().unwrap();
        office.card(&Person { name: name.clone(), callsign: name, channels: vec![] }, 0)
    };
    let cards = Vec::from_iter((0..clients).map(card));
    let roster = cards.iter().map(|it| (&**it.credential(), false));
    let (deputy, none) =
        (office.commission(card(clients), roster, &BTreeSet::new()), Plan::default());
    let notices = Notices::default();
    let desk = Desk::new(&deputy, none.read(&notices)).unwrap();
    let on = vec!["DIV C".parse().unwrap()];
    let place = |n| Placing { who: format!("K{n}"), on: on.clone(), ..Placing::default() };
    let sheet = PlanEdit::Place((0..clients).map(place).collect());
    let acts = desk.draft(&sheet, &mut Random::from_seed([1; 32])).unwrap();

    // The carrier comes last.
    let devices = Vec::from_iter(cards.iter().chain([&deputy]).map(|it| it.identity().device()));
    let contact = |n: usize| Contact { device: devices[n], way: Way::Client(n.to_be_bytes()) };
    let mut now = Time::default();
    let mut all = Vec::from_iter((0..=clients).map(|n| {
        let (mut exchange, is_carrier) = (Exchange::default(), n == clients);
        let keeps = if is_carrier { Keeps::All } else { Keeps::Own };
        exchange
            .set_stance(now, Stance { own: Scope::Of(devices[n], vec![]), keeps, sources: vec![] });
        let partners = if is_carrier { 0..clients } else { clients..clients + 1 };
        let terms = Terms { is_stirred: is_carrier, ..TERMS };
        exchange.set_partners(now, partners.map(|it| (contact(it), terms)).collect());
        (exchange, Plan::default())
    }));
    all[clients].1 = acts.into_iter().map(|act| desk.sign(act)).collect();

    let (mut flying, mut served) = (VecDeque::new(), 0);
    while served < clients && now - Time::default() < ms(600_000) {
        let mut stirred = BTreeSet::from([clients]);
        while let Some((_, from, to, bytes)) =
            flying.pop_front_if(|it: &mut (Time, _, usize, Vec<u8>)| it.0 <= now)
        {
            let (exchange, plan) = &mut all[to];
            let deeds =
                exchange.handle(now, plan, contact(from), wire::decode(&bytes).unwrap()).deeds;
            served += deeds.into_iter().filter(|it| plan.insert(it.clone())).count();
            stirred.insert(to);
        }
        let is_due = |n: &usize| all[*n].0.poll_timeout().is_some_and(|at| at <= now);
        stirred.extend((0..clients).filter(is_due));
        for from in stirred {
            let (exchange, plan) = &mut all[from];
            for (to, bytes) in exchange.poll(now, plan, 1) {
                let Way::Client(to) = to.way else { unreachable!() };
                flying.push_back((now + one_way, from, usize::from_be_bytes(to), bytes));
            }
        }
        now = now + ms(10);
    }
    assert_eq!(served, clients, "some still lack their move");
    now - Time::default()
}

/// Each client costs about 700 bytes, which the budget gives in 56 ms.
#[test]
fn a_carrier_serves_thousands_of_far_clients_at_the_pace_of_its_budget() {
    let took = serve(3_000, ms(300));
    assert!(took < ms(3_000 * 60), "{took:?}");
}

#[test]
fn it_serves_near_ones_faster() {
    let took = serve(3_000, ms(10));
    assert!(took < ms(3_000 * 6), "{took:?}");
}
