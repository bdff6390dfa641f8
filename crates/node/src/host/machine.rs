//! All that a peer asks of the system under it. A port to another system implements these traits.
//!
//! Threads, the date and randomness are not here, since Rust's libraries have them everywhere.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::task::Waker;
use std::time::Duration;

use crate::{App, Interface, Place, Socket, Time, Urgencies};

/// A clock, a network and a disk. Any number of peers may share one.
pub trait Machine: Send + Sync {
    /// A clock that nobody sets, and that runs on while the machine is suspended.
    fn now(&self) -> Time;
    /// Opens a UDP port. Port 0 picks one, and the unspecified IPv6 address takes IPv4 too.
    fn bind(&self, address: SocketAddr) -> io::Result<Box<dyn BoundPort>>;
    /// The interfaces through which a port on `bound` can be reached, best first, without loopback.
    fn interfaces(&self, bound: IpAddr) -> io::Result<Vec<Interface>>;
    /// Starts to watch for changes of those.
    fn watch_interfaces(&self) -> io::Result<Box<dyn InterfaceWatch>>;
    /// The hardware address of the router through which `interface` leads out, where the system
    /// tells. It shows who shares a way out, even where no multicast passes.
    fn gateway(&self, _interface: &Interface) -> Option<[u8; 6]> {
        None
    }
    /// Its disk.
    fn files(&self) -> &dyn Files;
}

/// A port that is open, and not yet read.
pub trait BoundPort: Send {
    /// The address that it is bound to.
    fn address(&self) -> SocketAddr;
    /// Called on the driver's thread, which neither part leaves.
    fn start(self: Box<Self>) -> io::Result<(Box<dyn Socket>, Box<dyn Sleeper>)>;
}

/// How the driver waits.
pub trait Sleeper {
    /// Lets another thread end the present sleep, or else the next.
    fn bell(&self) -> Waker;
    /// Sleeps until the bell rings, `socket` or `app` has input, or the time that is `left` has
    /// passed. A `patient` sleep need not end for the socket's unhurried lane.
    fn sleep(
        &mut self,
        socket: &dyn Socket,
        app: &dyn App,
        patient: bool,
        left: &dyn Fn() -> Option<Duration>,
    ) -> io::Result<Ready>;
    /// How much too long a sleep may last on an idle machine.
    fn grain(&self) -> Duration {
        Duration::ZERO
    }
}

/// What ended a sleep. It may claim too much of the bell and the socket, but never too little.
#[derive(Default)]
pub struct Ready {
    /// The bell has rung.
    pub bell: bool,
    /// The lanes that have datagrams.
    pub socket: Urgencies<bool>,
    /// The application has something to read.
    pub input: bool,
}

/// Word of interfaces and addresses that come or go.
pub trait InterfaceWatch: Send {
    /// Lets another thread end the present wait, or else the next.
    fn bell(&self) -> Waker;
    /// Waits until the bell rings, `limit` has passed, or something may have changed since the last wait.
    fn wait(&mut self, limit: Option<Duration>) -> io::Result<()>;
}

/// A file system. Only its owner can open what is made here.
pub trait Files {
    /// Makes a folder and its parents, if they are missing.
    fn make_folder(&self, path: &Path) -> io::Result<()>;
    /// Makes a folder's list of names durable.
    fn sync_folder(&self, path: &Path) -> io::Result<()>;
    /// The names in a folder.
    fn list(&self, path: &Path) -> io::Result<Vec<String>>;
    /// What has this name.
    fn look(&self, path: &Path) -> io::Result<FileKind>;
    /// Opens a file to read it. See [`crate::is_damage`] for the error of a bad sector.
    fn reader(&self, path: &Path) -> io::Result<Box<dyn Read>>;
    /// Opens a file to write it, and makes it if it is missing. It keeps what it holds.
    fn writer(&self, path: &Path) -> io::Result<Box<dyn OpenFile>>;
    /// Renames a file in one step, replacing any of that name.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Removes a file.
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Locks a folder. Fails with [`io::ErrorKind::WouldBlock`] if anybody has, even this process.
    fn lock(&self, path: &Path) -> io::Result<Box<dyn FolderLock>>;
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// A plain file of this length.
    File(u64),
    /// A folder.
    Folder,
    /// Such as a device or a pipe.
    Other,
}

/// A file that is open for writing.
pub trait OpenFile: Send + Sync {
    /// Writes all of `bytes`, and extends the file as needed.
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts it off at `length`.
    fn set_len(&mut self, length: u64) -> io::Result<()>;
    /// Makes its contents durable.
    fn sync(&mut self) -> io::Result<()>;
    /// Whether `path` names this very file.
    fn is_at(&self, path: &Path) -> io::Result<bool>;
}

/// A folder that is locked until this is dropped, or the process ends in any way.
pub trait FolderLock: Send + Sync {
    /// What shows that it is the same folder on the same hardware, and no copy.
    fn place(&self) -> Place;
}
