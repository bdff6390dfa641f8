//! A host's radios. Its processes share their queues, so in a scenario with radios every datagram
//! goes through one thread of the lab, which runs the same [`Ether`] as the simulator.
//!
//! Multicast is copied here, to each listener's own address. No real group is ever joined or sent to.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;

use anyhow::{Context, Result, ensure};
use muster_node::{Time, Transmit};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::socket::{setsockopt, sockopt};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::layout::{Layout, listening};
use crate::dice;
use crate::network::{Delivery, Ether, Packet};
use crate::scenario::Scenario;

/// The thread looks this often whether the run is over.
const IDLE_MS: u64 = 20;
/// The most datagrams that are read before others are passed on.
const BATCH: usize = 64;

/// The thread ends when this is dropped.
pub struct Relay(Arc<Mutex<Ether>>);

/// What a relay is sent.
#[derive(Serialize, Deserialize)]
enum Parcel {
    /// By a peer of its host.
    Sent(Packet),
    /// By another host's relay.
    Onward(Delivery),
}

impl Relay {
    /// Starts the relay of `host`, if the scenario has radios.
    pub fn start(
        scenario: &Scenario,
        layout: &Layout,
        host: usize,
        clock: Clock,
    ) -> Result<Option<Self>> {
        if scenario.radios.is_empty() {
            return Ok(None);
        }
        let mut ether = Ether::new(scenario, dice::new(scenario.seed, "links", host as u64));
        let remote = (0..scenario.peers).filter(|&peer| layout.host(peer) != host);
        remote.for_each(|peer| ether.set_remote(peer));
        let (ether, address) = (Arc::new(Mutex::new(ether)), layout.relay(host));
        let udp = UdpSocket::bind(listening(address));
        let udp = udp.with_context(|| format!("cannot listen at {address}"))?;
        udp.set_nonblocking(true)?;
        setsockopt(&udp, sockopt::RcvBuf, &(16 << 20))?;
        let (shared, layout) = (Arc::downgrade(&ether), layout.clone());
        thread::spawn(move || carry(&shared, &udp, &layout, clock).expect("the relay can wait"));
        Ok(Some(Self(ether)))
    }

    /// Its ether, to be told of the run.
    pub fn ether(&self) -> MutexGuard<'_, Ether> {
        self.0.lock().expect("nothing panics with the ether")
    }
}

/// Fails unless each radio's members run on one host.
pub fn check_places(scenario: &Scenario, layout: &Layout) -> Result<()> {
    for radio in &scenario.radios {
        let mut hosts = radio.members.iter().map(|peer| layout.host(peer));
        let (first, name) = (hosts.next(), &radio.name);
        ensure!(
            hosts.all(|host| Some(host) == first),
            "the members of radio {name:?} must run on one host: change --place"
        );
    }
    Ok(())
}

/// What a peer sends to its relay, in the place of the packet.
pub fn post(packet: Packet, relay: SocketAddr) -> Transmit {
    wrap(&Parcel::Sent(packet), relay)
}

fn wrap(parcel: &Parcel, to: SocketAddr) -> Transmit {
    Transmit { to, bytes: postcard::to_stdvec(parcel).expect("a parcel is plain data") }
}

fn carry(ether: &Weak<Mutex<Ether>>, udp: &UdpSocket, layout: &Layout, clock: Clock) -> Result<()> {
    let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
    epoll.add(udp, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
    let mut buffer = [0; 4_096];
    while let Some(relay) = ether.upgrade().map(Relay) {
        let mut ether = relay.ether();
        for _ in 0..BATCH {
            let Ok((length, from)) = udp.recv_from(&mut buffer) else { break };
            match postcard::from_bytes(&buffer[..length]) {
                _ if !layout.admits(from.ip()) => {}
                Ok(Parcel::Sent(packet)) if layout.knows(&packet) => {
                    ether.send(clock.now(), packet)
                }
                Ok(Parcel::Onward(it)) if layout.knows(&it.packet) => {
                    ether.take_over(clock.now(), it)
                }
                _ => {}
            }
        }
        ether.handle_timeout(clock.now());
        let deliveries: Vec<_> = std::iter::from_fn(|| ether.poll_delivery()).collect();
        let due = ether.poll_timeout();
        drop(ether);
        for Transmit { to, bytes } in deliveries.into_iter().map(|it| address(it, layout)) {
            // One that the kernel refuses is lost, as it would be from a peer's own socket.
            let _ = udp.send_to(&bytes, to);
        }
        let millis = |due: Time| ((due - clock.now()).as_micros() as u64).div_ceil(1_000);
        let limit = due.map_or(IDLE_MS, millis).min(IDLE_MS);
        // An interrupted wait only starts the next round early.
        let _ = epoll.wait(&mut [EpollEvent::empty()], limit as u16);
    }
    Ok(())
}

/// A peer's wire takes the sender's port and the time of arrival off the tail.
fn address(delivery: Delivery, layout: &Layout) -> Transmit {
    if let Some(receiver) = delivery.packet.receiver.filter(|_| delivery.onward) {
        return wrap(&Parcel::Onward(delivery), layout.relay(layout.host(receiver)));
    }
    let Packet { from, to, mut bytes, .. } = delivery.packet;
    bytes.extend(from.port().to_le_bytes());
    bytes.extend(delivery.at.as_micros().to_le_bytes());
    Transmit { to, bytes }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn processes_share_one_queue_and_multicast_is_copied_to_each_listener() {
        let text = "duration_s = 1\npeers = 3\ncall = [{ name = 'ops', members = 0 }]\n\
            radio = [{ name = 'camp', members = '0-2', kbit = 1, packet_us = 0, multicast_kbit = 2, queue_ms = 9000 }]";
        let (scenario, layout) =
            (Scenario::parse(text, None).unwrap(), Layout::loopback(3, false).unwrap());
        let clock = Clock::showing(Time::default(), muster_node::now());
        let relay = Relay::start(&scenario, &layout, 0, clock).unwrap().unwrap();
        let group: SocketAddr = "239.192.0.1:7000".parse().unwrap();
        let sockets = [0, 1, 2].map(|peer| {
            relay.ether().set_running(peer, Some(layout.address(peer, 0)));
            relay.ether().set_groups(peer, vec![group]);
            let socket = UdpSocket::bind(layout.address(peer, 0)).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            socket
        });
        // With their headers these take 1 s as a unicast, and 0.5 s as a multicast.
        for (peer, to) in [(0, layout.address(2, 0)), (1, group)] {
            let transmit = Transmit { to, bytes: vec![peer as u8; 97] };
            let packet =
                Packet::new((peer, layout.address(peer, 0)), transmit, layout.peer(to), None);
            let Transmit { to, bytes } = post(packet, layout.relay(0));
            sockets[peer].send_to(&bytes, to).unwrap();
        }
        let next = |peer: usize| {
            let mut bytes = [0; 200];
            assert_eq!(sockets[peer].recv(&mut bytes).unwrap(), 97 + 2 + 8);
            let from = layout.at_port(u16::from_le_bytes([bytes[97], bytes[98]]));
            assert_eq!(from, layout.address(bytes[0].into(), 0));
            (bytes[0], u64::from_le_bytes(bytes[99..107].try_into().unwrap()))
        };
        let (_, first) = next(2);
        assert_eq!([next(2), next(0)], [(1, first + 500_000); 2]);
    }

    #[test]
    fn a_radio_is_dealt_to_one_host_and_cannot_be_placed_on_two() {
        let text = "duration_s = 1\npeers = 6\ncall = [{ name = 'ops', members = 0 }]\n\
            radio = [{ name = 'a', members = '0-1' }, { name = 'b', members = '2-4' }]";
        let scenario = Scenario::parse(text, None).unwrap();
        let hosts = vec![[127, 0, 0, 2].into(), [127, 0, 0, 3].into()];
        let dealt = Layout::across(hosts, Vec::new(), 6, false, 6_000).unwrap();
        assert!(check_places(&scenario, &dealt).unwrap_err().to_string().contains("radio \"a\""));
        let kept = dealt.keeping_together(scenario.radios.iter().map(|radio| &radio.members));
        assert_eq!([0, 1, 2, 3, 4, 5].map(|peer| kept.host(peer)), [0, 0, 1, 1, 1, 1]);
    }
}
