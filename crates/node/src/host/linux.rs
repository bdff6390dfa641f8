//! All that is particular to Linux: the clock and sleeping here, the socket and interfaces below.

mod batch;
mod group;
mod interfaces;
mod multicast;
mod udp;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::PathBuf;
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::socket::SockaddrStorage;
use nix::time::{ClockId, clock_gettime};

pub(super) use self::group::SocketSet;
pub use self::interfaces::{Interface, addresses, interfaces};
pub(super) use self::interfaces::{
    InterfaceWatch, addresses_among, list_interfaces, ways_in, ways_in_among,
};
pub use self::udp::{Port, Udp, bind};
use crate::{Time, Urgencies};

/// The time since boot, suspension included. It is the same in every process of a host.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot-time clock");
    Time::from_micros(Duration::from(time).as_micros() as u64)
}

/// A path of a few bytes to an open folder, however deep that is. It lasts while `folder` is open.
pub fn short_path(folder: &std::fs::File) -> PathBuf {
    format!("/proc/self/fd/{}", folder.as_raw_fd()).into()
}

/// An IPv4 peer has one address, whichever kind of socket heard it.
fn from_kernel(address: &SockaddrStorage) -> Option<SocketAddr> {
    if let Some(v4) = address.as_sockaddr_in() {
        return Some((*v4).into());
    }
    let v6 = address.as_sockaddr_in6()?;
    Some(match v6.ip().to_ipv4_mapped() {
        Some(ip) => (ip, v6.port()).into(),
        None => std::net::SocketAddrV6::new(v6.ip(), v6.port(), 0, v6.scope_id()).into(),
    })
}

/// Lets another thread end the driver's sleep.
pub(super) struct Bell(EventFd);

/// Which sources have something to read.
#[derive(Default)]
pub(super) struct Ready {
    pub bell: bool,
    pub socket: Urgencies<bool>,
    pub input: bool,
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        Ok(Self(EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?))
    }

    pub fn ring(&self) {
        // It fails only when the bell is already ringing.
        let _ = self.0.write(1);
    }

    /// Sleeps until the bell rings, a source is readable or `limit` has passed.
    pub fn sleep(
        &self,
        socket: Urgencies<Option<BorrowedFd>>,
        input: Option<BorrowedFd>,
        limit: Option<Duration>,
    ) -> io::Result<Ready> {
        let sources = [Some(self.0.as_fd()), socket.prompt, socket.unhurried, input];
        let mut watched = sources.map(|_| PollFd::new(self.0.as_fd(), PollFlags::POLLIN));
        let present = watched.iter_mut().zip(sources.into_iter().flatten());
        let count = present.map(|(slot, fd)| *slot = PollFd::new(fd, PollFlags::POLLIN)).count();
        match ppoll(&mut watched[..count], limit.map(Into::into), None) {
            Ok(_) | Err(Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        let mut results = watched.iter().map(|source| source.any() != Some(false));
        let [bell, prompt, unhurried, input] =
            sources.map(|source| source.is_some() && results.next() == Some(true));
        if bell {
            self.0.read()?;
        }
        Ok(Ready { bell, socket: Urgencies { prompt, unhurried }, input })
    }
}
