//! Sleeping on descriptors.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};

use super::group::SocketSet;
use crate::{App, Ready, Sleeper, Socket, Urgencies};

/// Sleeps on [`Socket::sources`] and [`App::input`].
pub(super) struct Poller {
    bell: Arc<Bell>,
    /// All that may end a patient sleep early.
    group: SocketSet,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self { bell: Arc::new(Bell::new()?), group: SocketSet::default() })
    }
}

impl Sleeper for Poller {
    fn bell(&self) -> Waker {
        self.bell.clone().into()
    }

    fn sleep(
        &mut self,
        socket: &dyn Socket,
        app: &dyn App,
        patient: bool,
        left: &dyn Fn() -> Option<Duration>,
    ) -> io::Result<Ready> {
        let (mut sources, input) = (socket.sources(), app.input());
        sources.unhurried.take_if(|_| patient);
        let quiet = sources.prompt.is_some() && {
            self.group.follow([Some(self.bell.0.as_fd()), sources.prompt, input]);
            patient && self.group.is_quiet_for(left())
        };
        if quiet { Ok(Ready::default()) } else { self.bell.sleep(sources, input, left()) }
    }
}

/// Lets another thread end a sleep.
pub(super) struct Bell(EventFd);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // It fails only when the bell is already ringing.
        let _ = self.0.write(1);
    }
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        Ok(Self(EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?))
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
