//! All that a running peer asks of the system beside a [`muster_node::Machine`]: sound devices, a door for
//! commands, and the [`Services`] of its session.

pub mod control;
#[cfg_attr(all(unix, not(feature = "portable")), path = "unix_door.rs")]
#[cfg_attr(any(not(unix), feature = "portable"), path = "tcp_door.rs")]
mod door;
mod gpsd;
pub mod history;
mod map;
pub mod network;
mod services;

use std::io;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use muster_node::System;
use muster_voice::device::{self, Capture, Playback};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::AsFd;
use socket2::Socket;

pub use self::services::{Services, read_settings};

const NOT_CONNECTED: &str = "the handset's sound is not connected";

/// A system with sound devices, and a way to reach a running peer.
pub trait Host: Send + Sync {
    /// Opens the default microphone.
    fn microphone(&self) -> io::Result<Box<dyn Capture>>;
    /// Opens the default loudspeaker.
    fn loudspeaker(&self) -> io::Result<Box<dyn Playback>>;
    /// Opens a door for whoever can use `path`, which is free and in a private folder.
    fn open_door(&self, path: &Path) -> io::Result<Box<dyn Door>>;
    /// Goes through that door, waiting no longer than `patience` at a time.
    fn enter(&self, path: &Path, patience: Duration) -> io::Result<Socket>;
}

/// Where commands reach a peer.
pub trait Door: Send + Sync {
    /// Waits for the next caller.
    fn accept(&self) -> io::Result<Socket>;
    /// Fails unless `caller` has a right to come in. It may wait for the caller.
    fn admit(&self, caller: &Socket) -> io::Result<()>;
}

impl Host for System {
    fn microphone(&self) -> io::Result<Box<dyn Capture>> {
        device::microphone()
    }

    fn loudspeaker(&self) -> io::Result<Box<dyn Playback>> {
        device::loudspeaker()
    }

    fn open_door(&self, path: &Path) -> io::Result<Box<dyn Door>> {
        Ok(Box::new(door::open(path)?))
    }

    fn enter(&self, path: &Path, patience: Duration) -> io::Result<Socket> {
        door::enter(path, patience)
    }
}

/// The host of a handset's peer, which must never have the laptop's microphone or loudspeaker.
pub struct WithoutSound;

impl Host for WithoutSound {
    fn microphone(&self) -> io::Result<Box<dyn Capture>> {
        Err(io::Error::other(NOT_CONNECTED))
    }

    fn loudspeaker(&self) -> io::Result<Box<dyn Playback>> {
        Err(io::Error::other(NOT_CONNECTED))
    }

    fn open_door(&self, path: &Path) -> io::Result<Box<dyn Door>> {
        System.open_door(path)
    }

    fn enter(&self, path: &Path, patience: Duration) -> io::Result<Socket> {
        System.enter(path, patience)
    }
}

/// Whether a read would find bytes or the end, after waiting up to `limit` for that.
pub fn is_readable(socket: &impl AsFd, limit: Duration) -> bool {
    let limit = Timespec::try_from(limit).ok();
    poll(&mut [PollFd::new(socket, PollFlags::IN)], limit.as_ref()).is_ok_and(|ready| ready > 0)
}

/// Whether a read has run out of time, which each system says in its own way.
pub fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut)
}

/// Locks it, whether or not another thread has panicked with it.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
