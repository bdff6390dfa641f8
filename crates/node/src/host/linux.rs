//! The machine that is Linux. Nothing else in this crate calls the system by name.

mod batch;
mod files;
mod gateway;
mod group;
mod interfaces;
mod multicast;
mod place;
mod scopes;
mod sleep;
mod sounding;
mod sources;
mod udp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
pub(super) use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::SockaddrStorage;
use nix::time::{ClockId, clock_gettime};

pub(crate) use self::files::is_bad_sector;
pub use self::interfaces::{addresses, interfaces};
use self::sleep::Poller;
pub use self::sounding::{Sounding, look_around, sound_out};
pub use self::udp::{Port, Udp, bind};
use crate::{
    App, BoundPort, Disk, Driver, Files, Interface, InterfaceWatch, Location, Machine, Peer,
    Sleeper, Socket, Store, Time,
};

/// The system that this process runs on.
pub struct Linux;

impl Machine for Linux {
    fn now(&self) -> Time {
        now()
    }

    fn bind(&self, address: SocketAddr) -> io::Result<Box<dyn BoundPort>> {
        Ok(Box::new(bind(address)?))
    }

    fn interfaces(&self, bound: IpAddr) -> io::Result<Vec<Interface>> {
        interfaces::list_interfaces(bound)
    }

    fn watch_interfaces(&self) -> io::Result<Box<dyn InterfaceWatch>> {
        Ok(Box::new(interfaces::Netlink::watch()?))
    }

    fn gateway(&self, interface: &Interface) -> Option<[u8; 6]> {
        gateway::of(&interface.name)
    }

    fn files(&self) -> &dyn Files {
        self
    }
}

impl BoundPort for Port {
    fn address(&self) -> SocketAddr {
        self.address
    }

    fn start(self: Box<Self>) -> io::Result<(Box<dyn Socket>, Box<dyn Sleeper>)> {
        Ok((Box::new(Udp::new(*self)), Box::new(Poller::new()?)))
    }
}

impl<P: AsRef<Path>> From<P> for Location {
    fn from(path: P) -> Self {
        Self::new(Arc::new(Linux), path.as_ref())
    }
}

impl<A: App> Driver<A> {
    /// Like [`Self::on`], for a socket that has [`Socket::sources`].
    pub fn new<D: Disk + Send + 'static>(
        peer: Peer,
        socket: impl Socket + 'static,
        store: Store<D>,
        app: A,
    ) -> io::Result<Self> {
        Self::on(Arc::new(Linux), peer, (Box::new(socket), Box::new(Poller::new()?)), store, app)
    }
}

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
