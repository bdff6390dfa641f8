//! A carrier hands the answers of a fleet to the sender, over one link.

mod board;
mod mesh;

use muster_base::{DeviceId, Random};
use muster_org::{Authority, Person, Teams};

use super::*;
use crate::tally::Lines;
use crate::{Answer, Draft, Neighbour, Who};

const TEAMS: usize = 1_500;
const EACH: usize = 6;
/// What wraps a datagram, in bytes.
const WRAPPING: usize = 100;

/// When the sender had all, the longest wait in the queue of a link of that rate, and the bytes sent to it.
/// The link takes 25 to 35 ms each way, and loses 1%.
fn hand_on(kbit_s: u64, seed: u8) -> (Duration, Duration, usize) {
    let mut random = Random::from_seed([seed; 32]);
    let office = Authority::new("Office".parse().unwrap(), &random.bytes());
    let [name, callsign] = ["Post", "P"].map(|it| it.parse().unwrap());
    let card = office.card(&Person { name, callsign, channels: Vec::new() }, 0);
    let card = office.warrant(card, "orders".parse().unwrap(), &Teams::default());
    let devices = [card.identity().device(), DeviceId([1; 32])];
    let mut ends = devices.map(|it| (Exchange::<()>::default(), Shelf::new(it)));
    let draft = Draft { text: Some("Evacuate".into()), ..Draft::default() };
    let order = ends[0].1.write(&card, draft, [0; 8]).unwrap();
    ends[1].1.take(Order::read(&order.signed(), office.id()).unwrap());
    for team in 0..TEAMS {
        let line = |_| {
            let (who, name) = (Who::of(&DeviceId(random.bytes())), "Somebody".parse().ok());
            (who, Answer::Acknowledged, name)
        };
        let (channel, lines) = (format!("CREW {team}").parse().ok(), (0..EACH).map(line).collect());
        ends[1].1.count(order.id(), |tally| tally.merge(Lines { channel, length: 0, lines }));
    }
    let (mut air, mut free_at) = (Vec::<(Time, usize, Vec<u8>)>::new(), Time::default());
    let (mut longest, mut sent) = (Duration::ZERO, 0);
    for now in (0..120_000).map(|it| Time::default() + ms(it)) {
        for (at, (exchange, shelf)) in ends.iter_mut().enumerate() {
            let come = Vec::from_iter(air.extract_if(.., |it| it.0 <= now && it.1 == at));
            come.iter().for_each(|it| exchange.handle((), &it.2));
            if exchange.wants_survey(now) {
                let (device, organisation) = (devices[1 - at], office.id());
                let other = vec![Neighbour {
                    link: (),
                    device,
                    organisation,
                    is_present: true,
                    is_trusted: true,
                }];
                let (introducers, clients) =
                    if at == 0 { (other, vec![]) } else { (vec![], other) };
                let (teams, posted, is_person) = Default::default();
                let name = "Somebody".parse().unwrap();
                exchange.survey(
                    now,
                    shelf,
                    Survey { teams, introducers, clients, posted, name, is_person },
                );
            }
            exchange.work(now, shelf, &|_| None, &|| false);
            while let Some(((), bytes)) = exchange.poll_message() {
                assert!(bytes.len() <= 1_000);
                let size = bytes.len() + WRAPPING;
                if at == 1 {
                    (longest, sent) = (longest.max(free_at.max(now) - now), sent + size);
                    free_at =
                        free_at.max(now) + Duration::from_micros(size as u64 * 8_000 / kbit_s);
                }
                let arrives =
                    if at == 1 { free_at } else { now } + ms(25 + random.below(11) as u64);
                air.extend((random.below(100) > 0).then_some((arrives, 1 - at, bytes)));
            }
        }
        let teams = &ends[0].1.get(order.id()).unwrap().tally.teams;
        let is_whole = |it: &&crate::tally::Sheet| it.lines.len() == EACH;
        if teams.values().filter(is_whole).count() == TEAMS {
            return (now - Time::default(), longest, sent);
        }
    }
    panic!("the count is not whole");
}

#[test]
fn a_fleet_s_answers_use_a_good_link_and_make_no_queue_on_a_thin_one() {
    for (kbit_s, limit) in [(100_000, 5_000), (1_000, 5_000), (256, 15_000), (64, 60_000)] {
        for seed in 0..3 {
            let (took, queue, bytes) = hand_on(kbit_s, seed);
            println!("{kbit_s} kbit/s: {took:?}, {bytes} bytes, and {queue:?} in the queue");
            assert!(took < ms(limit) && queue < ms(150));
        }
    }
}
