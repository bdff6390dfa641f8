use muster_link::Hails;

use super::*;
use crate::Interface;

const ROUND: Duration = ms(150);

/// A device whose carrier answers within a round, by the ways that work.
struct Device {
    fallback: Fallback,
    trials: Trials,
    now: Time,
    /// The ports that TCP reaches, and how many more datagrams UDP passes.
    ports: Vec<u16>,
    udp: usize,
    /// One of the ports, at which another organisation's carrier answers.
    foreign: Option<u16>,
    /// Whether hails are all that it passes.
    only_hails: bool,
    open: BTreeMap<DialId, u16>,
    dials: usize,
    moves: usize,
}

fn carrier() -> SocketAddr {
    ([198, 51, 100, 9], 7_460).into()
}

impl Device {
    fn new(ports: &[u16], udp: usize) -> Self {
        let (now, random) = (Time::default() + ms(100_000), || Random::from_seed([1; 32]));
        let mut trials = Trials::new([0; 16].into(), random());
        let (ip, mask) = ([10, 0, 0, 2].into(), [255, 0, 0, 0].into());
        trials.set_interfaces(
            now,
            &[Interface { name: "eth0".into(), ip, mask, index: 1, shared: true }],
        );
        let (fallback, ports) = (Fallback::new(random()), ports.to_vec());
        let (foreign, only_hails, open, dials, moves) = Default::default();
        Self { fallback, trials, now, ports, udp, foreign, only_hails, open, dials, moves }
    }

    fn port(&self) -> Option<u16> {
        self.fallback.taken().next().map(|(_, port)| port)
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis / 150 {
            self.now = self.now + ROUND;
            let by_udp = self.udp > 0 && !self.only_hails;
            let carries = |port| self.ports.contains(&port) && self.foreign != Some(port);
            let works = self.port().map_or(by_udp, carries);
            let silent = Vec::from_iter((!works).then(carrier));
            self.fallback.handle_round(self.now, &silent, &self.trials, |_| self.udp > 0);
            while let Some(step) = self.fallback.poll_step() {
                self.take(step);
            }
        }
    }

    fn take(&mut self, step: Step) {
        let now = self.now;
        let reply = |to: Transmit| Hails::default().reply(now, carrier(), &to.bytes).unwrap().bytes;
        match step {
            Step::Dial(id, _, to) => {
                self.dials += 1;
                self.open.insert(id, to.port());
                if self.ports.contains(&to.port()) {
                    self.fallback.handle_opened(now, id, &mut self.trials);
                }
            }
            Step::Close(id) => _ = self.open.remove(&id),
            Step::Send(id, hail) => _ = self.fallback.handle_by_tcp(now, id, &reply(hail)),
            Step::SendByUdp(_) if self.udp == 0 => {}
            Step::SendByUdp(hail) => {
                self.udp -= 1;
                assert!(self.fallback.handle_by_udp(carrier(), &reply(hail)));
            }
            Step::Reached(_) => self.moves += 1,
        }
    }
}

#[test]
fn while_udp_works_or_fails_for_a_moment_nothing_is_dialled() {
    let mut device = Device::new(&[443], 0);
    for _ in 0..100 {
        for (udp, millis) in [(0, 600), (usize::MAX, 300)] {
            device.udp = udp;
            device.run(millis);
        }
    }
    assert_eq!((device.dials, device.fallback.is_busy()), (0, false));
}

#[test]
fn either_port_is_taken_and_left_once_udp_works() {
    for port in [443, 7_460] {
        let mut device = Device::new(&[port], 0);
        device.run(1_200);
        assert_eq!((device.port(), device.open.len()), (Some(port), 1));
        device.run(600_000);
        device.udp = usize::MAX;
        device.run(2_400);
        assert_eq!((device.port(), device.dials, device.moves), (None, 2, 2));
        assert!(device.open.is_empty() && !device.fallback.is_busy());
    }
}

#[test]
fn an_outage_costs_a_dial_a_second_and_its_end_moves_nothing() {
    let mut device = Device::new(&[], 0);
    device.run(60_000);
    assert!(device.dials <= 60 && device.open.len() <= 4, "{}", device.dials);
    let dials = device.dials;
    device.ports = vec![443];
    while device.dials == dials {
        device.run(150);
    }
    device.udp = usize::MAX;
    device.run(9_000);
    assert_eq!((device.moves, device.open.len()), (0, 0));
}

#[test]
fn a_few_packets_do_not_prove_udp() {
    let mut device = Device::new(&[443], 0);
    for _ in 0..20 {
        device.run(15_000);
        device.udp = 10;
    }
    assert_eq!(device.moves, 1);
}

#[test]
fn udp_that_passes_its_proof_and_then_fails_is_tried_ever_less() {
    let mut device = Device::new(&[443], usize::MAX);
    device.only_hails = true;
    device.run(1_000_000);
    assert_eq!((device.port(), device.moves), (Some(443), 17));
}

#[test]
fn a_connection_that_falls_silent_is_replaced_or_given_up() {
    let mut device = Device::new(&[443], 0);
    device.run(3_000);
    device.ports = vec![7_460];
    device.run(1_200);
    assert_eq!((device.port(), device.open.len()), (Some(7_460), 1));
    device.ports.clear();
    device.run(2_100);
    assert_eq!(device.port(), None);
}

#[test]
fn on_a_slow_path_the_return_waits_for_a_lull() {
    let mut device = Device::new(&[443], 0);
    device.run(3_000);
    device
        .fallback
        .carriers
        .values_mut()
        .flat_map(|it| &mut it.taken)
        .for_each(|it| it.round_trip = ms(600));
    device.udp = usize::MAX;
    for _ in 0..100 {
        let voice = Transmit { to: carrier(), bytes: vec![crate::PARCELS[1]] };
        assert!(device.fallback.route(device.now, &voice).is_some());
        device.run(150);
    }
    device.run(3_600);
    assert_eq!(device.port(), None);
}

#[test]
fn the_carriers_own_port_is_taken_if_another_has_443() {
    let mut device = Device::new(&[443, 7_460], 0);
    device.foreign = Some(443);
    device.run(60_000);
    muster_known::issue("A carrier can be missed", "another port", || {
        assert_eq!(device.port(), Some(7_460), "another port");
    });
}
