//! Sleeping on the sockets of many multicast groups as on one.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use socket2::Socket;

use crate::host::groups::Groups;
use crate::{Faults, Time};

/// How many sockets are read in one go.
const MAX_READY: usize = 64;

#[derive(Default)]
pub(super) struct Multicast {
    pub groups: Groups<Socket>,
    /// Their sockets and the port's prompt lane, since the first of them was opened.
    epoll: Option<Epoll>,
}

impl Multicast {
    /// See [`Groups::follow`].
    pub fn follow(&mut self, now: Time, prompt: BorrowedFd, faults: &Faults) {
        self.groups.follow(now, faults, |socket| {
            let watch =
                |epoll: &Epoll, fd| epoll.add(fd, EpollEvent::new(EpollFlags::EPOLLIN, token(fd)));
            let epoll = match &self.epoll {
                Some(epoll) => epoll,
                None => {
                    let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
                    watch(&epoll, prompt)?;
                    self.epoll.insert(epoll)
                }
            };
            watch(epoll, socket.as_fd())?;
            Ok(socket)
        });
    }

    /// What to sleep on in the place of the prompt lane, while any group is joined.
    pub fn source(&self) -> Option<BorrowedFd<'_>> {
        self.epoll().map(|epoll| epoll.0.as_fd())
    }

    /// The sockets in which something waits.
    pub fn readable(&self) -> Vec<BorrowedFd<'_>> {
        let Some(epoll) = self.epoll() else { return Vec::new() };
        let mut events = [EpollEvent::empty(); MAX_READY];
        let count = epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        let is_ready = |fd: &BorrowedFd| events[..count].iter().any(|it| it.data() == token(*fd));
        self.groups.sockets().map(AsFd::as_fd).filter(is_ready).collect()
    }

    fn epoll(&self) -> Option<&Epoll> {
        self.epoll.as_ref().filter(|_| self.groups.sockets().next().is_some())
    }
}

fn token(fd: BorrowedFd) -> u64 {
    fd.as_raw_fd() as u64
}
