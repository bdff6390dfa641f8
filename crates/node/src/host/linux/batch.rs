//! Many datagrams in one system call.
//!
//! The headers lie together, serve both directions, and are filled in only as far as they are
//! needed, so that a wake with three datagrams does not pay for thirty.

use std::mem::offset_of;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::{from_mut, null_mut};
use std::time::Duration;

use nix::errno::Errno;
use nix::libc::{
    self, MSG_DONTWAIT, c_int, c_long, cmsghdr, in_pktinfo, in6_pktinfo, iovec, mmsghdr, timespec,
};
use nix::sys::socket::{SockaddrLike, SockaddrStorage};
use nix::sys::time::TimeSpec;

use super::from_kernel;
use crate::Transmit;
use crate::host::groups::{SendFrom, traffic_class};

/// The most datagrams in one system call.
pub const BATCH: usize = 32;
/// No datagram of ours is longer. A longer one is cut short, and so fails its seal.
const MAX_DATAGRAM: usize = 1_280;

pub struct DatagramBatch {
    envelopes: Vec<HeaderData>,
    headers: Vec<mmsghdr>,
    /// Allocated as zeros, so the slots that no burst has reached take no memory.
    slots: Vec<u8>,
}

/// A datagram that has been read.
pub struct Received<'a> {
    pub from: SocketAddr,
    /// Our address that it was sent to and the interface that it came by, on a socket that asks for that.
    pub to: Option<SendFrom>,
    /// When the kernel took it in, by the wall clock.
    pub stamp: Option<Duration>,
    pub bytes: &'a mut [u8],
}

/// A datagram to send, with its source unless the kernel is to choose that.
pub type Letter = (Transmit, Option<SendFrom>);

/// All that one header points to.
struct HeaderData {
    address: SockaddrStorage,
    bytes: iovec,
    control: Control,
}

/// Control messages. The first two are what the sockets ask for, in the kernel's order. Either or both
/// of the last two are sent.
#[repr(C)]
struct Control {
    stamp: KernelStamp,
    place: OwnEnd,
    class: TrafficClass,
    source: OwnEnd,
}

#[repr(C)]
struct TrafficClass(cmsghdr, c_int);

#[repr(C)]
struct KernelStamp(cmsghdr, timespec);

/// Our own end of a datagram's path. The header's level says which version it is in.
#[repr(C)]
struct OwnEnd(cmsghdr, Info);

#[repr(C)]
union Info {
    v4: in_pktinfo,
    v6: in6_pktinfo,
}

impl DatagramBatch {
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
        let (slots, _) = self.slots.as_chunks_mut::<MAX_DATAGRAM>();
        self.envelopes.clear();
        for slot in slots.iter_mut().take(room) {
            // The longest kind of address, to be written over.
            let anybody = SocketAddr::from(([0; 16], 0));
            self.envelopes.push(HeaderData::new(anybody, slot.as_mut_ptr(), slot.len()));
        }
        let count = exchange(&mut self.envelopes, &mut self.headers, fd, true).unwrap_or(0);
        let filled = self.headers[..count].iter().zip(&self.envelopes);
        for ((header, HeaderData { address, control, .. }), slot) in filled.zip(slots) {
            let Some(from) = from_kernel(address) else { continue };
            let Control { stamp, place, .. } = control;
            let dated = stamp.0.cmsg_type == libc::SCM_TIMESTAMPNS;
            let stamp = dated.then(|| TimeSpec::from(stamp.1).into());
            each(Received {
                from,
                to: place.get(),
                stamp,
                bytes: &mut slot[..header.msg_len as usize],
            });
        }
        count
    }

    /// Sends from the start of `all` without waiting, and returns how many the kernel took, or why
    /// it refused the first.
    pub fn send(&mut self, fd: BorrowedFd, all: &[Letter]) -> nix::Result<usize> {
        // Linux takes an IPv4 destination on an IPv6 socket as it is.
        let wrap = |(one @ Transmit { to, bytes }, source): &Letter| {
            let mut envelope = HeaderData::new(*to, bytes.as_ptr().cast_mut(), bytes.len());
            source.inspect(|source| envelope.control.source.set(source));
            envelope.control.class.set(to.ip(), traffic_class(one));
            envelope
        };
        self.envelopes.clear();
        self.envelopes.extend(all.iter().take(BATCH).map(wrap));
        exchange(&mut self.envelopes, &mut self.headers, fd, false)
    }
}

impl HeaderData {
    #[allow(unsafe_code)]
    fn new(address: SocketAddr, start: *mut u8, length: usize) -> Self {
        let bytes = iovec { iov_base: start.cast(), iov_len: length };
        // SAFETY: control messages hold only numbers.
        Self { address: address.into(), bytes, control: unsafe { std::mem::zeroed() } }
    }
}

impl TrafficClass {
    /// The usual class needs no message.
    fn set(&mut self, to: IpAddr, class: u8) {
        (self.0.cmsg_level, self.0.cmsg_type) = match to.to_canonical() {
            IpAddr::V4(_) => (libc::SOL_IP, libc::IP_TOS),
            IpAddr::V6(_) => (libc::SOL_IPV6, libc::IPV6_TCLASS),
        };
        let length = if class == 0 { 0 } else { size_of::<cmsghdr>() + size_of::<c_int>() };
        (self.0.cmsg_len, self.1) = (length as _, class.into());
    }
}

impl OwnEnd {
    #[allow(unsafe_code)]
    fn get(&self) -> Option<SendFrom> {
        // SAFETY: the whole union began as zeros, and both of its forms hold only numbers.
        let (v4, v6) = unsafe { (self.1.v4, self.1.v6) };
        let (ip, interface) = match (self.0.cmsg_level, self.0.cmsg_type) {
            (libc::SOL_IP, libc::IP_PKTINFO) => {
                (v4.ipi_addr.s_addr.to_ne_bytes().into(), v4.ipi_ifindex as _)
            }
            (libc::SOL_IPV6, libc::IPV6_PKTINFO) => {
                (Ipv6Addr::from(v6.ipi6_addr.s6_addr).to_canonical(), v6.ipi6_ifindex as _)
            }
            _ => return None,
        };
        Some(SendFrom { ip, interface })
    }

    fn set(&mut self, &SendFrom { ip, interface }: &SendFrom) {
        let (level, kind, length) = match ip {
            IpAddr::V4(ip) => {
                let ip = libc::in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
                self.1.v4 =
                    in_pktinfo { ipi_ifindex: interface as _, ipi_spec_dst: ip, ipi_addr: ip };
                (libc::SOL_IP, libc::IP_PKTINFO, size_of::<in_pktinfo>())
            }
            IpAddr::V6(ip) => {
                let ip = libc::in6_addr { s6_addr: ip.octets() };
                self.1.v6 = in6_pktinfo { ipi6_addr: ip, ipi6_ifindex: interface as _ };
                (libc::SOL_IPV6, libc::IPV6_PKTINFO, size_of::<in6_pktinfo>())
            }
        };
        (self.0.cmsg_level, self.0.cmsg_type) = (level, kind);
        self.0.cmsg_len = (size_of::<cmsghdr>() + length) as _;
    }
}

/// Makes the system call. The envelopes' bytes must be alive, and writable if they are `incoming`.
#[allow(unsafe_code)]
fn exchange(
    envelopes: &mut [HeaderData],
    headers: &mut Vec<mmsghdr>,
    fd: BorrowedFd,
    incoming: bool,
) -> nix::Result<usize> {
    headers.clear();
    headers.extend(envelopes.iter_mut().map(|envelope| {
        // SAFETY: a header holds only numbers and pointers.
        let mut header: mmsghdr = unsafe { std::mem::zeroed() };
        let message = &mut header.msg_hdr;
        message.msg_namelen = envelope.address.len();
        message.msg_name = from_mut(&mut envelope.address).cast();
        (message.msg_iov, message.msg_iovlen) = (&mut envelope.bytes, 1);
        if incoming {
            message.msg_control = from_mut(&mut envelope.control).cast();
            message.msg_controllen = offset_of!(Control, class) as _;
        } else if envelope.control.class.0.cmsg_len == 0 {
            message.msg_controllen = envelope.control.source.0.cmsg_len;
            message.msg_control = from_mut(&mut envelope.control.source).cast();
        } else {
            message.msg_controllen = size_of::<TrafficClass>() as _;
            message.msg_controllen += envelope.control.source.0.cmsg_len;
            message.msg_control = from_mut(&mut envelope.control.class).cast();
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
    Errno::result(done).map(|done| done as usize)
}
