//! The real socket: one UDP port, read in two lanes and in batches.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use nix::libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, sock_filter, sock_fprog};
use nix::sys::socket::{
    self, AddressFamily, ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockFlag, SockType,
    SockaddrStorage, sockopt,
};
use nix::sys::time::TimeSpec;

use super::from_kernel;
use crate::host::scopes::Scopes;
use crate::{Inlet, Lanes, Socket, Time, Transmit, UNHURRIED};

/// No datagram of ours is longer. A longer one is cut short, and so fails its seal.
const MAX_DATAGRAM: usize = 1_280;
/// Datagrams in one system call.
const BATCH: usize = 32;
/// Batches read in one wake. A backlog is read before the timers judge anybody silent, but a flood
/// cannot keep them from running.
const MAX_BATCHES: usize = 16;
/// Asked for in each direction; the kernel may grant less. Memory is used only while data waits.
const SOCKET_BUFFER: usize = 4 << 20;

/// A real UDP socket that moves many datagrams in each system call. It stays on one thread.
pub struct Udp {
    port: Port,
    incoming: MultiHeaders<SockaddrStorage>,
    outgoing: MultiHeaders<SockaddrStorage>,
    /// Allocated as zeros, so the slots that no burst has reached take no memory.
    buffer: Vec<u8>,
    destinations: Vec<Option<SockaddrStorage>>,
    scopes: Scopes,
}

impl Udp {
    /// The kernel dates arrivals by the wall clock, which can jump. A longer wait is not believed.
    pub const LONGEST_WAIT: Duration = Duration::from_millis(100);

    /// Takes a port from [`bind`].
    pub fn new(port: Port) -> Self {
        Self {
            port,
            incoming: MultiHeaders::preallocate(BATCH, Some(nix::cmsg_space!(TimeSpec))),
            outgoing: MultiHeaders::preallocate(BATCH, None),
            buffer: vec![0; BATCH * MAX_DATAGRAM],
            destinations: Vec::new(),
            scopes: Scopes::default(),
        }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.port.local_addr()
    }

    /// Returns how many datagrams there were.
    fn receive_batch(&mut self, now: Time, unhurried: bool, each: &mut Inlet) -> usize {
        let (slots, _) = self.buffer.as_chunks_mut::<MAX_DATAGRAM>();
        let slots: &mut [_; BATCH] = slots.try_into().expect("one slot for each datagram");
        let mut slices = slots.each_mut().map(|slot| [IoSliceMut::new(slot)]);
        let lane = if unhurried { &self.port.0.unhurried } else { &self.port.0.prompt };
        let (fd, flags) = (lane.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        let Ok(received) = socket::recvmmsg(fd, &mut self.incoming, &mut slices, flags, None)
        else {
            return 0;
        };
        let wall = SystemTime::UNIX_EPOCH.elapsed().ok().filter(|_| unhurried);
        let mut heads = [(now, None, 0); BATCH];
        let mut count = 0;
        for (head, message) in heads.iter_mut().zip(received) {
            let wait = wall.and_then(|wall| wait(&message, wall)).unwrap_or_default();
            let arrived =
                Time::from_micros(now.as_micros().saturating_sub(wait.as_micros() as u64));
            *head = (arrived, message.address.as_ref().and_then(from_kernel), message.bytes);
            count += 1;
        }
        for (&(arrived, from, length), slot) in heads[..count].iter().zip(slots) {
            if let Some(from) = from {
                each(arrived, self.scopes.strip(now, from), &mut slot[..length]);
            }
        }
        count
    }

    /// Returns how many datagrams are done with. One that the kernel refuses is lost, as it might
    /// be on any link, and does not hold up the rest.
    fn send_batch(&mut self, batch: &[Transmit]) -> usize {
        let batch = &batch[..batch.len().min(BATCH)];
        let slices: [_; BATCH] =
            std::array::from_fn(|at| [IoSlice::new(batch.get(at).map_or(&[], |one| &one.bytes))]);
        // Linux takes an IPv4 destination on an IPv6 socket as it is.
        self.destinations.clear();
        self.destinations.extend(batch.iter().map(|one| Some(SockaddrStorage::from(one.to))));
        let (fd, flags) = (self.port.0.unhurried.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        let slices = &slices[..batch.len()];
        let sent = socket::sendmmsg(fd, &mut self.outgoing, slices, &self.destinations, [], flags);
        sent.map_or(0, Iterator::count).max(1)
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
                if !readable || self.receive_batch(now, unhurried, each) < BATCH {
                    break;
                }
            }
        }
    }

    fn send(&mut self, now: Time, batch: &mut Vec<Transmit>) {
        self.scopes.restore(now, batch);
        let mut done = 0;
        while done < batch.len() {
            done += self.send_batch(&batch[done..]);
        }
        batch.clear();
    }
}

/// How long before `wall` the kernel took in `message`, if it says.
fn wait(message: &RecvMsg<SockaddrStorage>, wall: Duration) -> Option<Duration> {
    let ControlMessageOwned::ScmTimestampns(arrived) = message.cmsgs().ok()?.next()? else {
        return None;
    };
    wall.checked_sub(arrived.into()).filter(|&wait| wait < Udp::LONGEST_WAIT)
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
