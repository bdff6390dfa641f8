//! A carrier hands the posts of 1,500 teams to a watcher, over a satellite.

use std::time::Duration;

use muster_base::{DeviceId, Random, Time, ms};
use muster_org::{Authority, Person, Teams};

use super::{TEAMS, WRAPPING};
use crate::{Exchange, Heart, Neighbour, Order, PostKey, Shelf, Survey};

const STEP_MS: u64 = 5;

#[derive(Debug, Default)]
struct Outcome {
    /// When the watcher had every team.
    filled: Option<Duration>,
    /// The longest that an alert took, that a row went with no beat once all were there, and that a datagram waited.
    alert: Duration,
    stalest: Duration,
    queue: Duration,
}

/// The link takes 300 to 320 ms each way, and loses 1%. Another team raises an alert every 7 s.
fn watch(kbit_s: u64, seed: u8) -> Outcome {
    let mut random = Random::from_seed([seed; 32]);
    let office = Authority::new("Office".parse().unwrap(), &random.bytes());
    let [name, callsign] = ["Post", "P"].map(|it| it.parse().unwrap());
    let card = office.card(&Person { name, callsign, channels: Vec::new() }, 0);
    let card = office.warrant(card, "watch".parse().unwrap(), &Teams::default());
    let devices = [card.identity().device(), DeviceId([1; 32])];
    let mut ends = devices.map(|it| (Exchange::<()>::default(), Shelf::new(it)));
    ends[0].1.set_watching(&card, [1; 32], true).unwrap();
    let paper = ends[0].1.own_watch().unwrap().order.clone();
    ends[1].1.take(Order::read(&paper.signed(), office.id()).unwrap());
    let pulse = Heart::new([0; 32]).beat(Heart::new([0; 32]).key(&0), b"");
    let keys = Vec::from_iter((0..TEAMS).map(|it| PostKey::of(&it)));
    let (mut air, mut free_at) = (Vec::<(Time, usize, Vec<u8>)>::new(), Time::default());
    let (mut outcome, mut alerts) = (Outcome::default(), Vec::<(usize, Time)>::new());
    let mut is_alarmed = [false; TEAMS];
    for step in 0..30_000 {
        let now = Time::default() + ms(STEP_MS * step as u64);
        let alarmed = (step % 1_400 == 1_000).then(|| random.below(TEAMS));
        alerts.extend(alarmed.map(|team| (team, now)));
        alarmed.into_iter().for_each(|team| is_alarmed[team] = true);
        for team in (step % 600..TEAMS).step_by(600).chain(alarmed) {
            let sealed = vec![u8::from(is_alarmed[team]); 216];
            ends[1].1.post(now, paper.id(), keys[team], (sealed, is_alarmed[team]), pulse);
        }
        for (at, (exchange, shelf)) in ends.iter_mut().enumerate() {
            let come = Vec::from_iter(air.extract_if(.., |it| it.0 <= now && it.1 == at));
            come.iter().for_each(|it| exchange.handle((), &it.2));
            if exchange.wants_survey(now) {
                let (device, organisation) = (devices[1 - at], office.id());
                let (is_present, is_trusted) = (true, true);
                let other =
                    vec![Neighbour { link: (), device, organisation, is_present, is_trusted }];
                let (introducers, clients) =
                    if at == 0 { (other, vec![]) } else { (vec![], other) };
                let (teams, posted, is_person) = Default::default();
                let name = "Somebody".parse().unwrap();
                let survey = Survey { teams, introducers, clients, posted, name, is_person };
                exchange.survey(now, shelf, survey);
            }
            exchange.work(now, shelf, &|_| None, &|| false);
            while let Some(((), bytes)) = exchange.poll_message() {
                assert!(bytes.len() <= 1_000);
                if at == 1 {
                    outcome.queue = outcome.queue.max(free_at.max(now) - now);
                    let micros = (bytes.len() + WRAPPING) as u64 * 8_000 / kbit_s;
                    free_at = free_at.max(now) + Duration::from_micros(micros);
                }
                let arrives =
                    if at == 1 { free_at } else { now } + ms(300 + random.below(21) as u64);
                air.extend((random.below(100) > 0).then_some((arrives, 1 - at, bytes)));
            }
        }
        let posts = &ends[0].1.own_watch().unwrap().posts;
        alerts.retain(|(team, _)| posts.sealed(keys[*team]).is_none_or(|it| it[0] == 0));
        outcome.alert = alerts.iter().map(|it| now - it.1).fold(outcome.alert, Duration::max);
        if step % 100 == 0 && posts.iter().count() == TEAMS {
            outcome.filled.get_or_insert(now - Time::default());
            let ages = posts.iter().map(|it| it.1.fresh.at(now));
            outcome.stalest = ages.fold(outcome.stalest, Duration::max);
        }
    }
    outcome
}

#[test]
fn a_board_of_1500_fills_over_a_round_trip_of_600_ms_and_an_alert_overtakes_that() {
    for seed in 0..3 {
        let outcome = watch(1_000, seed);
        println!("{outcome:?}");
        assert!(
            outcome.filled.is_some() && outcome.stalest < ms(9_000) && outcome.alert < ms(5_000)
        );
    }
}

#[test]
fn an_alert_crosses_a_link_that_is_too_thin_for_the_beats() {
    for seed in 0..3 {
        let outcome = watch(32, seed);
        println!("{outcome:?}");
        assert!(outcome.alert < ms(8_000) && outcome.queue < ms(500));
    }
}
