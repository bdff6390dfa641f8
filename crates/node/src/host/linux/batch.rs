//! Many datagrams in one system call.
//!
//! The headers lie together, serve both directions, and are filled in only as far as they are
//! needed, so that a wake with three datagrams does not pay for thirty.

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::{from_mut, null_mut};
use std::time::Duration;

use muster_link::cache::{warm_bytes, warm_start};
use nix::libc::{self, MSG_DONTWAIT, SCM_TIMESTAMPNS, c_long, cmsghdr, iovec, mmsghdr, timespec};
use nix::sys::socket::{SockaddrLike, SockaddrStorage};
use nix::sys::time::TimeSpec;

use super::from_kernel;
use crate::Transmit;

/// The most datagrams in one system call.
pub const BATCH: usize = 32;
/// No datagram of ours is longer. A longer one is cut short, and so fails its seal.
const MAX_DATAGRAM: usize = 1_280;

pub struct Batch {
    envelopes: Vec<Envelope>,
    headers: Vec<mmsghdr>,
    /// Allocated as zeros, so the slots that no burst has reached take no memory.
    slots: Vec<u8>,
}

/// A datagram that has been read.
pub struct Received<'a> {
    pub from: SocketAddr,
    /// When the kernel took it in, by the wall clock.
    pub stamp: Option<Duration>,
    pub bytes: &'a mut [u8],
}

/// All that one header points to.
struct Envelope {
    address: SockaddrStorage,
    bytes: iovec,
    stamp: Stamp,
}

/// The one control message that the sockets ask for.
#[repr(C)]
struct Stamp(cmsghdr, timespec);

impl Batch {
    pub fn new() -> Self {
        let (envelopes, headers) = (Vec::with_capacity(BATCH), Vec::with_capacity(BATCH));
        Self { envelopes, headers, slots: vec![0; BATCH * MAX_DATAGRAM] }
    }

    /// Reads up to `room` datagrams without waiting, and returns how many there were.
    pub fn receive(
        &mut self,
        fd: BorrowedFd,
        room: usize,
        mut each: impl FnMut(Received),
    ) -> usize {
        warm_start(&self.envelopes, room);
        warm_start(&self.headers, room);
        let (slots, _) = self.slots.as_chunks_mut::<MAX_DATAGRAM>();
        self.envelopes.clear();
        for slot in slots.iter_mut().take(room) {
            warm_bytes(slot.as_ptr(), 192);
            // The longest kind of address, to be written over.
            let anybody = SocketAddr::from(([0; 16], 0));
            self.envelopes.push(Envelope::new(anybody, slot.as_mut_ptr(), slot.len()));
        }
        let count = exchange(&mut self.envelopes, &mut self.headers, fd, true);
        let filled = self.headers[..count].iter().zip(&self.envelopes);
        for ((header, Envelope { address, stamp, .. }), slot) in filled.zip(slots) {
            let Some(from) = from_kernel(address) else { continue };
            let dated = stamp.0.cmsg_type == SCM_TIMESTAMPNS;
            let stamp = dated.then(|| TimeSpec::from(stamp.1).into());
            each(Received { from, stamp, bytes: &mut slot[..header.msg_len as usize] });
        }
        count
    }

    /// Sends from the start of `all` without waiting, and returns how many the kernel took.
    pub fn send(&mut self, fd: BorrowedFd, all: &[Transmit]) -> usize {
        // Linux takes an IPv4 destination on an IPv6 socket as it is.
        let wrap =
            |one: &Transmit| Envelope::new(one.to, one.bytes.as_ptr().cast_mut(), one.bytes.len());
        self.envelopes.clear();
        self.envelopes.extend(all.iter().take(BATCH).map(wrap));
        exchange(&mut self.envelopes, &mut self.headers, fd, false)
    }
}

impl Envelope {
    #[allow(unsafe_code)]
    fn new(address: SocketAddr, start: *mut u8, length: usize) -> Self {
        let bytes = iovec { iov_base: start.cast(), iov_len: length };
        // SAFETY: a stamp holds only numbers.
        Self { address: address.into(), bytes, stamp: unsafe { std::mem::zeroed() } }
    }
}

/// Makes the system call. The envelopes' bytes must be alive, and writable if they are `incoming`.
#[allow(unsafe_code)]
fn exchange(
    envelopes: &mut [Envelope],
    headers: &mut Vec<mmsghdr>,
    fd: BorrowedFd,
    incoming: bool,
) -> usize {
    headers.clear();
    headers.extend(envelopes.iter_mut().map(|envelope| {
        // SAFETY: a header holds only numbers and pointers.
        let mut header: mmsghdr = unsafe { std::mem::zeroed() };
        let message = &mut header.msg_hdr;
        message.msg_namelen = envelope.address.len();
        message.msg_name = from_mut(&mut envelope.address).cast();
        (message.msg_iov, message.msg_iovlen) = (&mut envelope.bytes, 1);
        if incoming {
            message.msg_control = from_mut(&mut envelope.stamp).cast();
            message.msg_controllen = size_of::<Stamp>() as _;
        }
        header
    }));
    let number = if incoming { libc::SYS_recvmmsg } else { libc::SYS_sendmmsg };
    let (fd, flags) = (c_long::from(fd.as_raw_fd()), c_long::from(MSG_DONTWAIT));
    // SAFETY: each header points into its own envelope, with the lengths of the parts there, and
    // the kernel keeps no pointer beyond the call.
    let done = unsafe {
        libc::syscall(number, fd, headers.as_mut_ptr(), headers.len(), flags, null_mut::<u8>())
    };
    done.try_into().unwrap_or(0)
}
