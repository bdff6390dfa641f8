//! The same broadcast as `benches/transport.rs`, over `quinn-proto` in simulated time. The 59
//! connections of a broadcast are independent, so each is played by itself.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer};
use quinn_proto::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

const MS: Duration = Duration::from_millis(1);

struct Pair {
    now: Instant,
    ends: [(Endpoint, Option<Connection>); 2],
    flying: BTreeMap<(Instant, u32), (usize, Vec<u8>)>,
    random: StdRng,
    cut: bool,
    streams: Vec<StreamId>,
    got: usize,
}

fn address(end: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], 1 + end as u16))
}

impl Pair {
    fn new(server: &ServerConfig, client: &ClientConfig, seed: u64) -> Self {
        let end = |server| Endpoint::new(Default::default(), server, false, None);
        let (now, mut first) = (Instant::now(), end(None));
        let (_, connection) = first.connect(now, client.clone(), address(1), "peer").unwrap();
        let ends = [(first, Some(connection)), (end(Some(Arc::new(server.clone()))), None)];
        let random = StdRng::seed_from_u64(seed);
        Self { now, ends, flying: BTreeMap::new(), random, cut: false, streams: vec![], got: 0 }
    }

    fn tick(&mut self) {
        let mut buffer = Vec::new();
        for end in 0..2 {
            let (endpoint, Some(connection)) = &mut self.ends[end] else { continue };
            if connection.poll_timeout().is_some_and(|at| at <= self.now) {
                connection.handle_timeout(self.now);
            }
            while let Some(event) = connection.poll_endpoint_events() {
                if let Some(event) = endpoint.handle_event(ConnectionHandle(0), event) {
                    connection.handle_event(event);
                }
            }
            while connection.poll().is_some() {}
            while connection.poll_transmit(self.now, 1, &mut buffer).is_some() {
                let at = self.now + Duration::from_micros(self.random.random_range(25_000..35_000));
                let bytes = std::mem::take(&mut buffer);
                if !self.cut && !self.random.random_bool(0.01) {
                    self.flying.insert((at, self.random.random()), (1 - end, bytes));
                }
            }
        }
        self.now += MS;
        while let Some(entry) = self.flying.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (end, bytes) = entry.remove();
            let (endpoint, connection) = &mut self.ends[end];
            let bytes = bytes::BytesMut::from(&bytes[..]);
            match endpoint.handle(self.now, address(1 - end), None, None, bytes, &mut buffer) {
                Some(DatagramEvent::NewConnection(incoming)) => {
                    *connection = endpoint.accept(incoming, self.now, &mut buffer, None).ok().map(|c| c.1)
                }
                Some(DatagramEvent::ConnectionEvent(_, e)) => connection.as_mut().unwrap().handle_event(e),
                _ => {}
            }
        }
        if let Some(connection) = &mut self.ends[1].1 {
            self.streams.extend(std::iter::from_fn(|| connection.streams().accept(Dir::Uni)));
            for &id in &self.streams {
                if let Ok(mut chunks) = connection.recv_stream(id).read(true) {
                    while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                        self.got += chunk.bytes.len();
                    }
                    let _ = chunks.finalize();
                }
            }
        }
    }

    /// Milliseconds from the end of the outage until the message is whole.
    fn deliver(&mut self, length: usize, outage: usize) -> usize {
        let (goal, mut sent) = (self.got + length, false);
        self.streams.clear();
        for elapsed in 0.. {
            let connection = self.ends[0].1.as_mut().unwrap();
            if !sent && let Some(id) = connection.streams().open(Dir::Uni) {
                assert_eq!(connection.send_stream(id).write(&vec![0; length]), Ok(length));
                connection.send_stream(id).finish().unwrap();
                sent = true;
            }
            self.cut = elapsed < outage;
            self.tick();
            if self.got >= goal || elapsed > 20_000 {
                (0..250).for_each(|_| self.tick());
                return elapsed + 1 - outage;
            }
        }
        unreachable!()
    }
}

fn report(name: &str, pairs: Vec<Vec<usize>>) {
    let last = |round: usize| pairs.iter().map(|times| times[round]).max().unwrap();
    let mut times: Vec<_> = (0..pairs[0].len()).map(last).collect();
    times.sort();
    println!("{name}: {:?}", [50, 90, 99].map(|percent| times[times.len() * percent / 100 - 1]));
}

fn main() {
    let identity = rcgen::generate_simple_self_signed(["peer".to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(identity.key_pair.serialize_der());
    let server = ServerConfig::with_single_cert(vec![identity.cert.der().clone()], key.into());
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let mut transport = TransportConfig::default();
    transport.initial_rtt(60 * MS);
    let (transport, mut server) = (Arc::new(transport), server.unwrap());
    let mut client = ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
    client.transport_config(transport.clone());
    server.transport_config(transport);
    let pair = |seed| Pair::new(&server, &client, seed);
    for length in [150, 2_300, 9_000] {
        let warm = |seed| {
            let mut pair = pair(seed);
            (0..310).map(|_| pair.deliver(length, 0)).skip(10).collect()
        };
        report(&format!("warm, {length} B"), (0..59).map(warm).collect());
    }
    let cold = |seed: u64| (0..100).map(|round| pair(seed * 100 + round).deliver(2_300, 0)).collect();
    report("cold, 2300 B", (0..59).map(cold).collect());
    let healed = |round: usize| {
        let mut pair = pair(round as u64);
        (0..10).for_each(|_| _ = pair.deliver(2_300, 0));
        pair.deliver(2_300, 1_000 + 15 * round)
    };
    report("one link, after an outage of 1 to 2.5 s", vec![(0..100).map(healed).collect()]);
}
