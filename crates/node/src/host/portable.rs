//! The machine that is any system, on libraries that have it all: Windows and macOS run on it.

#[cfg(windows)]
mod gateway;
mod interfaces;
#[cfg(not(target_os = "linux"))]
mod place;
mod udp;

use std::io;
use std::net::{IpAddr, SocketAddr};

#[cfg(not(target_os = "linux"))]
pub(super) use self::place::hardware;
use super::files::SystemFiles;
use crate::{BoundPort, Files, Interface, InterfaceWatch, Machine, Time, now};

/// The system that this process runs on, through portable libraries.
pub struct Portable;

impl Machine for Portable {
    fn now(&self) -> Time {
        now()
    }

    fn bind(&self, address: SocketAddr) -> io::Result<Box<dyn BoundPort>> {
        Ok(Box::new(udp::Port::bind(address)?))
    }

    fn interfaces(&self, bound: IpAddr) -> io::Result<Vec<Interface>> {
        interfaces::list(bound)
    }

    fn watch_interfaces(&self) -> io::Result<Box<dyn InterfaceWatch>> {
        Ok(Box::new(interfaces::Watch::start()?))
    }

    #[cfg(windows)]
    fn gateway(&self, interface: &Interface) -> Option<[u8; 6]> {
        gateway::of(interface.index)
    }

    fn files(&self) -> &dyn Files {
        &SystemFiles
    }
}
