//! The real socket: one UDP port, read in two lanes and in batches.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use nix::libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, sock_filter, sock_fprog};
use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, SockaddrStorage, sockopt};

use super::batch::{BATCH, Batch, Received};
use crate::host::scopes::Scopes;
use crate::{Inlet, Lanes, Socket, Time, Transmit, UNHURRIED};

/// Batches read in one wake. A backlog is read before the timers judge anybody silent, but a flood
/// cannot keep them from running.
const MAX_BATCHES: usize = 20;
/// Asked for in each direction; the kernel may grant less. Memory is used only while data waits.
const SOCKET_BUFFER: usize = 4 << 20;

/// A real UDP socket that moves many datagrams in each system call. It stays on one thread.
pub struct Udp {
    port: Port,
    batch: Batch,
    /// How many datagrams the last read found.
    found: usize,
    scopes: Scopes,
}

impl Udp {
    /// The kernel dates arrivals by the wall clock, which can jump. A longer wait is not believed.
    pub const LONGEST_WAIT: Duration = Duration::from_millis(100);

    /// Takes a port from [`bind`].
    pub fn new(port: Port) -> Self {
        Self { port, batch: Batch::new(), found: 0, scopes: Scopes::default() }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.port.local_addr()
    }

    /// Returns whether more may be waiting.
    fn receive_batch(&mut self, now: Time, unhurried: bool, each: &mut Inlet) -> bool {
        let lane = if unhurried { &self.port.0.unhurried } else { &self.port.0.prompt };
        let room = (self.found * 3 / 2 + 3).min(BATCH);
        let mut wall = None;
        self.found = self.batch.receive(lane.as_fd(), room, |Received { from, stamp, bytes }| {
            let wait = stamp.filter(|_| unhurried).and_then(|stamp| {
                let wall = wall.get_or_insert_with(|| SystemTime::UNIX_EPOCH.elapsed().ok());
                wall.as_ref()?.checked_sub(stamp).filter(|&wait| wait < Self::LONGEST_WAIT)
            });
            let arrived =
                now.as_micros().saturating_sub(wait.unwrap_or_default().as_micros() as u64);
            each(Time::from_micros(arrived), self.scopes.strip(now, from), bytes);
        });
        self.found == room
    }
}

impl Socket for Udp {
    fn sources(&self) -> Lanes<Option<BorrowedFd<'_>>> {
        let Lanes { prompt, unhurried } = &self.port.0;
        Lanes { prompt: Some(prompt.as_fd()), unhurried: Some(unhurried.as_fd()) }
    }

    fn receive(&mut self, now: Time, readable: Lanes<bool>, each: &mut Inlet) {
        for (unhurried, readable) in [(true, readable.unhurried), (false, readable.prompt)] {
            for _ in 0..MAX_BATCHES {
                if !readable || !self.receive_batch(now, unhurried, each) {
                    break;
                }
            }
        }
    }

    fn send(&mut self, now: Time, batch: &mut Vec<Transmit>) {
        self.scopes.restore(now, batch);
        let mut done = 0;
        while done < batch.len() {
            // One that the kernel refuses is lost, as it might be on any link, and holds up no other.
            done += self.batch.send(self.port.0.unhurried.as_fd(), &batch[done..]).max(1);
        }
        batch.clear();
    }
}

/// A peer's port: a socket for each lane, between which the kernel sorts what arrives.
pub struct Port(Lanes<UdpSocket>);

impl Port {
    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.prompt.local_addr()
    }
}

/// Opens a peer's port. The unspecified IPv6 address takes IPv4 too.
pub fn bind(address: SocketAddr) -> io::Result<Port> {
    // The first socket offers to share the port only once it has it, so a port in use is refused.
    let prompt = bind_lane(address, false)?;
    socket::setsockopt(&prompt, sockopt::ReusePort, &true)?;
    let unhurried = bind_lane(prompt.local_addr()?, true)?;

    // Classic BPF, which needs no privilege: from the first byte to the number of a socket.
    let step = |code: u32, jt, k: u8| sock_filter { code: code as u16, jt, jf: 0, k: k.into() };
    let mut steps = [
        step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ, 2, UNHURRIED[0]),
        step(BPF_JMP | BPF_JEQ, 1, UNHURRIED[1]),
        step(BPF_RET, 0, 0),
        step(BPF_RET, 0, 1),
    ];
    let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    socket::setsockopt(&prompt, sockopt::AttachReusePortCbpf, &program)?;
    Ok(Port(Lanes { prompt, unhurried }))
}

fn bind_lane(address: SocketAddr, shared: bool) -> io::Result<UdpSocket> {
    let family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let fd = socket::socket(family, SockType::Datagram, flags, None)?;
    if address.is_ipv6() {
        socket::setsockopt(&fd, sockopt::Ipv6V6Only, &false)?;
    }
    socket::setsockopt(&fd, sockopt::ReusePort, &shared)?;
    socket::setsockopt(&fd, sockopt::ReceiveTimestampns, &true)?;
    socket::setsockopt(&fd, sockopt::RcvBuf, &SOCKET_BUFFER)?;
    socket::setsockopt(&fd, sockopt::SndBuf, &SOCKET_BUFFER)?;
    socket::bind(fd.as_raw_fd(), &SockaddrStorage::from(address))?;
    Ok(fd.into())
}
