//! How long messages take, in simulated time: `cargo bench -p muster-link`.
//!
//! All but the last are in simulated time, and the same on every machine.

#[expect(dead_code, reason = "the tests use the rest of it")]
#[path = "../tests/links/net.rs"]
mod net;

use std::time::{Duration, Instant};

use muster_base::ms;
use net::{CALM, FIELD, Net, Packet, Weather};

fn main() {
    println!(
        "broadcast to 59: ms until the last has it (p50 p90 p99), and KB that the sender sent"
    );
    let weathers = [
        ("1% loss", FIELD, 300),
        ("1% in runs of 3", Weather { burst: 3.0, ..FIELD }, 300),
        ("5% loss", Weather { loss: 0.05, ..FIELD }, 300),
        ("1% loss, 1 Mbit/s", Weather { uplink: 1_000_000, ..FIELD }, 100),
    ];
    for (name, weather, rounds) in weathers {
        for length in [150, 2_300, 9_000] {
            println!("  {name:18} {length:5} B: {}", broadcast(weather, length, rounds));
        }
    }
    println!("one link, 2300 B, ms after an outage of 1 to 2.5 s: {}", healed());
    for members in [8, 60] {
        let mut net = Net::call(members, FIELD, 1);
        net.run(ms(10_000));
        let kbit = net.sent.iter().map(Packet::wire_bytes).sum::<usize>() * 8 / 10_000 / members;
        println!("idle call of {members}: {kbit} kbit/s a device");
    }
    println!("sealing and opening a frame of 100 bytes: {:?}", frame_cost());
}

fn broadcast(weather: Weather, length: usize, rounds: usize) -> String {
    let mut net = Net::call(60, weather, 1);
    let (mut times, mut bytes) = (Vec::new(), 0);
    // The first rounds are not counted: in them the sender learns of its uplink.
    let warm_up = 10;
    for round in 0..warm_up + rounds {
        net.forget();
        let (start, mut message) = (net.now, vec![0; length]);
        message[..8].copy_from_slice(&round.to_le_bytes());
        net.send(0, 1..60, &message);
        let has_it = |net: &Net, peer| net.messages(peer).any(|(_, got)| got == message);
        while !(1..60).all(|peer| has_it(&net, peer)) && net.now - start < ms(10_000) {
            net.run(ms(1));
        }
        let took = net.now - start;
        net.run(ms(250));
        if round >= warm_up {
            times.push(took.as_millis());
            let own = net.sent.iter().filter(|packet| packet.from == net.peers[0].address);
            bytes += own.map(Packet::wire_bytes).sum::<usize>();
        }
    }
    format!("{} {:6} KB", percentiles(times), bytes / rounds / 1_000)
}

fn healed() -> String {
    let trial = |round: u8| {
        let mut net = Net::call(2, FIELD, round);
        net.cut(0, 1);
        net.send(0, [1], &[0; 2_300]);
        net.run(ms(1_000 + 15 * u64::from(round)));
        net.cuts.clear();
        let healed_at = net.now;
        net.run(ms(2_000));
        let (arrived_at, _) = net.messages(1).next().expect("the message");
        (arrived_at - healed_at).as_millis()
    };
    percentiles((0..100).map(trial).collect())
}

fn percentiles(mut times: Vec<u128>) -> String {
    times.sort();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| times[times.len() * percent / 100 - 1]);
    format!("{p50:5} {p90:5} {p99:5}")
}

/// One speaker in a call of 60, and all its listeners.
fn frame_cost() -> Duration {
    let mut net = Net::call(60, CALM, 1);
    let ids: Vec<_> = (0..60).map(|peer| net.id(peer)).collect();
    let (now, from, start) = (net.now, net.peers[0].address, Instant::now());
    let frames = 2_000_000;
    for listener in (1..60).cycle().take(frames as usize) {
        let speaker = &mut net.peers[0].links;
        speaker.send_media(now, &ids[listener], &[0; 100]);
        let mut transmit = speaker.poll_transmit(now).expect("a datagram");
        let links = &mut net.peers[listener].links;
        assert!(links.handle_datagram(now, from, &mut transmit.bytes));
        assert!(links.poll_event().is_some() && links.poll_timeout().is_some());
    }
    start.elapsed() / frames
}
