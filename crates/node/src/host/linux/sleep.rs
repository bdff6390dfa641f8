//! Sleeping on descriptors.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};

use super::group::{MEMBERS, Members, SocketSet};
use crate::{App, Ready, Sleeper, Socket, Urgencies};

/// Sleeps on [`Socket::sources`] and [`App::input`].
pub(super) struct Poller {
    bell: Arc<Bell>,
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
        let Urgencies { prompt, unhurried } = socket.sources();
        let members =
            [Some(self.bell.0.as_fd()), prompt, unhurried.filter(|_| !patient), app.input()];
        let limit = left();
        let [bell, prompt, unhurried, input] =
            self.group.sleep(members, limit).map_or_else(|| poll(members, limit), Ok)?;
        if bell {
            self.bell.0.read()?;
        }
        Ok(Ready { bell, socket: Urgencies { prompt, unhurried }, input })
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

    /// Sleeps until the bell rings, `source` is readable or `limit` has passed.
    pub fn sleep(&self, source: Option<BorrowedFd>, limit: Option<Duration>) -> io::Result<()> {
        if let [true, ..] = poll([Some(self.0.as_fd()), source, None, None], limit)? {
            self.0.read()?;
        }
        Ok(())
    }
}

/// Like [`SocketSet::sleep`], for any descriptors.
fn poll(members: Members, limit: Option<Duration>) -> io::Result<[bool; MEMBERS]> {
    let present = members.into_iter().flatten();
    let mut watched = Vec::from_iter(present.map(|fd| PollFd::new(fd, PollFlags::POLLIN)));
    match ppoll(&mut watched, limit.map(Into::into), None) {
        Ok(_) | Err(Errno::EINTR) => {}
        Err(error) => return Err(error.into()),
    }
    let mut results = watched.iter().map(|source| source.any() != Some(false));
    Ok(members.map(|member| member.is_some() && results.next() == Some(true)))
}
