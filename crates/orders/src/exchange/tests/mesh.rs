//! Exchanges that share one call, on links that take 5 to 25 ms and lose 1%.

use muster_base::{DeviceId, Random, Time, ms};
use muster_org::{Authority, Card, Person, Teams};

use crate::{Draft, Exchange, Member, Neighbour, OrderId, OrderNews, Shelf, Survey, Team};

struct Mesh {
    now: Time,
    office: Authority,
    devices: Vec<Device>,
    air: Vec<(Time, usize, usize, Vec<u8>)>,
    /// The datagrams that have been sent.
    sent: usize,
    random: Random,
}

struct Device {
    card: Card,
    shelf: Shelf,
    exchange: Exchange<usize>,
    is_on: bool,
    /// Its introducer, if it has that in the place of a seat.
    via: Option<usize>,
    shown: Vec<String>,
    /// What others know it by. Its number, until it restarts.
    link: usize,
    /// A session that it keeps with an introducer who has since restarted.
    dead_session: Option<Neighbour<usize>>,
}

impl Mesh {
    fn new(size: usize, seed: u8) -> Self {
        let office = Authority::new("Office".parse().unwrap(), &[seed; 32]);
        let devices = (0..size).map(|it| Device::new(&office, it)).collect();
        let random = Random::from_seed([seed; 32]);
        Self { now: Time::default(), office, devices, air: Vec::new(), sent: 0, random }
    }

    fn write(&mut self, who: usize, text: Option<&str>, ends: Option<OrderId>) -> OrderId {
        let Device { card, shelf, .. } = &mut self.devices[who];
        let (text, ends) = (text.map(String::from), Vec::from_iter(ends));
        shelf
            .write(card, Draft { text, ends, ..Draft::default() }, self.random.bytes())
            .unwrap()
            .id()
    }

    fn watch(&mut self, who: usize, is_on: bool) {
        let Device { card, shelf, .. } = &mut self.devices[who];
        shelf.set_watching(card, [1; 32], is_on).unwrap();
    }

    /// Gives the datagrams that were sent meanwhile.
    fn advance(&mut self, millis: u64) -> usize {
        let before = self.sent;
        for _ in 0..millis / 20 {
            self.now = self.now + ms(20);
            for (_, from, to, bytes) in self.air.extract_if(.., |it| it.0 <= self.now) {
                let to = self.devices.iter_mut().find(|it| it.link == to && it.is_on);
                to.into_iter().for_each(|it| it.exchange.handle(from, &bytes));
            }
            (0..self.devices.len()).for_each(|who| self.work(who));
        }
        self.sent - before
    }

    fn work(&mut self, who: usize) {
        let (now, it) = (self.now, &mut self.devices[who]);
        if !it.is_on || it.exchange.is_idle(&it.shelf) {
            return;
        }
        let survey = it.exchange.wants_survey(now).then(|| self.survey(who));
        let Device { shelf, exchange, shown, link, .. } = &mut self.devices[who];
        survey.into_iter().for_each(|survey| exchange.survey(now, shelf, survey));
        exchange.work(now, shelf, &|_| None, &|| false);
        while let Some(news) = shelf.poll_news() {
            if let OrderNews::Came(order) = news {
                shown.extend(order.text.clone());
            }
        }
        while let Some((to, bytes)) = exchange.poll_message() {
            assert!(bytes.len() <= 1_000);
            let due = now + ms(5 + self.random.below(21) as u64);
            self.air.extend((self.random.below(100) > 0).then_some((due, *link, to, bytes)));
            self.sent += 1;
        }
    }

    fn survey(&self, who: usize) -> Survey<usize> {
        let (organisation, via) = (self.office.id(), self.devices[who].via);
        let those = |are: &dyn Fn(usize, &Device) -> bool| {
            let all = self.devices.iter().enumerate().filter(|it| it.1.is_on && are(it.0, it.1));
            Vec::from_iter(all.map(|(_, it)| Neighbour {
                link: it.link,
                device: it.id(),
                organisation,
                is_present: true,
                is_trusted: true,
            }))
        };
        let name = || "Somebody".parse().unwrap();
        let seats = those(&|other, it| other != who && it.via.is_none());
        let members = seats.iter().map(|it| it.device).chain([self.devices[who].id()]);
        let team = Team {
            channel: Some((organisation, "MED".parse().unwrap())),
            seniors: seats.partition_point(|it| it.link < who),
            members: members
                .map(|device| Member { device, name: name(), is_person: true })
                .collect(),
            seats,
        };
        Survey {
            teams: Vec::from_iter(via.is_none().then_some(team)),
            introducers: those(&|other, _| Some(other) == via)
                .into_iter()
                .chain(self.devices[who].dead_session)
                .collect(),
            clients: those(&|_, it| it.via == Some(who)),
            posted: Vec::new(),
            name: name(),
            is_person: true,
        }
    }

    fn standing(&self, who: usize) -> Vec<&str> {
        self.devices[who].shelf.live().filter_map(|it| it.order.text.as_deref()).collect()
    }

    /// How many have a way to the sender of each paper of `sender`'s.
    fn routed(&self, sender: usize) -> usize {
        let ids = Vec::from_iter(self.devices[sender].shelf.live().map(|it| it.order.id()));
        let has_all = |it: &&Device| {
            ids.iter().all(|id| {
                it.shelf.get(*id).is_some_and(|held| it.exchange.leads_to(&it.shelf, held))
            })
        };
        self.devices.iter().filter(|it| it.is_on).filter(has_all).count()
    }
}

impl Device {
    fn new(office: &Authority, number: usize) -> Self {
        let (name, callsign) = ("Somebody".parse().unwrap(), format!("K{number}").parse().unwrap());
        let card = office.card(&Person { name, callsign, channels: Vec::new() }, 0);
        let card = office.warrant(card, "orders watch".parse().unwrap(), &Teams::default());
        let (shelf, exchange) = (Shelf::new(card.identity().device()), Exchange::default());
        Self {
            card,
            shelf,
            exchange,
            is_on: true,
            via: None,
            shown: Vec::new(),
            link: number,
            dead_session: None,
        }
    }

    fn id(&self) -> DeviceId {
        self.shelf.me()
    }
}

#[test]
fn a_lost_sender_starts_no_storm_and_is_found_again() {
    for seed in 0..2 {
        let mut mesh = Mesh::new(61, seed);
        mesh.devices[60].via = Some(20);
        (0..3).for_each(|_| _ = mesh.write(60, Some("Evacuate"), None));
        mesh.watch(60, true);
        let spread = mesh.advance(5_000);
        mesh.advance(60_000);
        assert_eq!(mesh.routed(60), 61);
        mesh.devices[60].is_on = false;
        let (loss, later) = (mesh.advance(5_000), mesh.advance(20_000));
        println!("{spread} datagrams to spread them, {loss} at the loss, and {later} in 20 s more");
        assert!(loss < spread && later < 1_000 && mesh.routed(60) == 0);

        // Its watch has been let go of meanwhile.
        mesh.advance(50_000);
        assert!(mesh.devices[..60].iter().all(|it| it.shelf.all().count() == 3));
        (mesh.devices[60].is_on, mesh.devices[60].via) = (true, Some(40));
        mesh.advance(5_000);
        assert_eq!(mesh.routed(60), 61);
    }
}

#[test]
fn a_thousand_senders_and_watchers_take_no_room_and_a_sleeper_learns_of_every_end() {
    let (mut mesh, sleeper, newcomer, post) = (Mesh::new(5, 0), 2, 3, 4);
    mesh.devices[newcomer].is_on = false;
    // Each gives ten orders and watches, alone. A few of those reach the sleeper, and the last cancel the first holder.
    for number in 0..1_000 {
        mesh.devices[post] = Device::new(&mesh.office, 10 + number);
        mesh.devices[post].link = post;
        mesh.watch(post, true);
        let hand = |mesh: &mut Mesh, id, to: usize| {
            let paper = mesh.devices[post].shelf.offer(id).unwrap().signed();
            mesh.devices[to].shelf.take(crate::Order::read(&paper, mesh.office.id()).unwrap());
        };
        let watch = mesh.devices[post].shelf.own_watch().unwrap().order.id();
        hand(&mut mesh, watch, 0);
        for turn in 0..10 {
            let order = mesh.write(post, Some("Routine"), None);
            (turn == 0 && number % 100 == 0).then(|| hand(&mut mesh, order, sleeper));
            let cancel = mesh.write(post, None, Some(order));
            (turn == 9).then(|| hand(&mut mesh, cancel, 0));
        }
    }
    mesh.devices[post] = Device::new(&mesh.office, post);
    mesh.devices[sleeper].is_on = false;
    mesh.write(post, Some("Evacuate"), None);
    mesh.advance(1_000);
    assert_eq!([0, 1].map(|it| mesh.standing(it)), [["Evacuate"]; 2]);
    mesh.advance(20_000);
    for who in [newcomer, sleeper] {
        mesh.devices[who].is_on = true;
        mesh.advance(1_500);
        assert!(mesh.standing(who).contains(&"Evacuate"));
        mesh.advance(20_000);
        assert_eq!(mesh.standing(who), ["Evacuate"]);
    }
    assert!(
        mesh.devices.iter().all(|it| it.shown.len() == 1 || it.id() == mesh.devices[sleeper].id())
    );
    assert!(mesh.devices.iter().all(|it| it.shelf.cancels().count() == 1_000
        && it.shelf.all().filter(|it| it.is_live()).count() == 1));

    // Two who have the same cancels do not list them.
    mesh.devices[1].exchange = Exchange::default();
    mesh.devices[1].exchange.counter = 1 << 32;
    assert!(mesh.advance(5_000) < 60);
}

#[test]
fn whoever_comes_later_is_shown_the_orders_as_they_were_given() {
    for seed in 0..20 {
        let mut mesh = Mesh::new(4, seed);
        mesh.devices[3].is_on = false;
        let words = Vec::from_iter((0..16).map(|it| format!("Order {it}")));
        words.iter().for_each(|it| _ = mesh.write(0, Some(it), None));
        mesh.advance(4_000);
        mesh.devices[3].is_on = true;
        mesh.advance(4_000);
        mesh.devices.iter().for_each(|it| assert_eq!(it.shown, words));
    }
}

#[test]
fn a_sender_on_an_old_disk_gets_the_answers_again_though_its_old_session_lingers() {
    for seed in 0..10 {
        let mut mesh = Mesh::new(2, seed);
        mesh.devices[1].via = Some(0);
        let id = mesh.write(0, Some("Go"), None);
        mesh.advance(2_000);
        assert!(mesh.devices[1].shelf.acknowledge(id));
        mesh.advance(1_000);
        let has_answer = |mesh: &Mesh| {
            let sheets = mesh.devices[0].shelf.get(id).unwrap().tally.teams.values();
            let who = muster_org::Who::of(&mesh.devices[1].id());
            sheets.filter_map(|it| it.lines.get(&who)).any(|it| it.answer.is_acknowledged())
        };
        assert!(has_answer(&mesh));

        mesh.devices[1].dead_session = Some(mesh.survey(1).introducers[0]);
        let sender = &mut mesh.devices[0];
        (sender.link, sender.exchange) = (100, Exchange::default());
        sender.shelf.count(id, |tally| !std::mem::take(tally).teams.is_empty());
        assert!(!has_answer(&mesh));
        mesh.advance(10_000);
        assert!(has_answer(&mesh), "seed {seed}");
    }
}

#[test]
fn what_no_other_device_has_is_known_until_one_has_it() {
    let mut mesh = Mesh::new(2, 0);
    let unsent = |mesh: &Mesh| [0, 1].map(|it| mesh.devices[it].shelf.unsent().count());
    let check = |mesh: &mut Mesh, lone: usize| {
        mesh.devices[1 - lone].is_on = false;
        mesh.advance(3_000);
        assert_eq!(unsent(mesh), [1 - lone, lone]);
        mesh.devices[1 - lone].is_on = true;
        mesh.advance(3_000);
        assert_eq!(unsent(mesh), [0, 0]);
    };
    let first = mesh.write(0, Some("North"), None);
    check(&mut mesh, 0);
    assert!(mesh.devices[1].shelf.acknowledge(first));
    check(&mut mesh, 1);
    let second = mesh.write(0, Some("South"), Some(first));
    check(&mut mesh, 0);
    mesh.write(0, None, Some(second));
    check(&mut mesh, 0);
}
