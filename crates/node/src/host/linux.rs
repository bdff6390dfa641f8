//! The machine that is Linux. It moves datagrams in batches, and lets voice wait for a
//! wake that is due anyway.

mod batch;
mod gateway;
mod group;
mod interfaces;
mod multicast;
mod place;
mod sleep;
mod sources;
mod udp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use nix::sys::socket::SockaddrStorage;

pub(super) use self::place::hardware;
use self::sleep::Poller;
pub use self::udp::{Port, Udp, bind};
use super::files::SystemFiles;
use crate::{
    App, BoundPort, Disk, Driver, Files, Interface, InterfaceWatch, Machine, Peer, Sleeper, Socket,
    Store, Time, now,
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
        &SystemFiles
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
