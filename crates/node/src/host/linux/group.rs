//! Several descriptors that are seldom readable, watched as one.
//!
//! A sleep makes the kernel read cold memory for each descriptor that it watches, coming and going.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::ptr::{from_ref, null};
use std::time::Duration;

use nix::errno::Errno;
use nix::libc::{SYS_epoll_pwait2, c_long, syscall};
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};

type SocketFds<'a> = [Option<BorrowedFd<'a>>; 3];

#[derive(Default)]
pub struct SocketSet {
    numbers: [Option<RawFd>; 3],
    /// `None` if a member cannot be watched in this way, as a plain file cannot.
    epoll: Option<Epoll>,
}

impl SocketSet {
    /// Starts again if the members are not those of the last time.
    pub fn follow(&mut self, members: SocketFds) {
        let numbers = members.map(|member| member.map(|fd| fd.as_raw_fd()));
        if numbers != self.numbers {
            *self = Self { numbers, epoll: gather(members).ok() };
        }
    }

    /// True after sleeping for all of `limit`. False as soon as a member may be readable.
    pub fn is_quiet_for(&self, limit: Option<Duration>) -> bool {
        self.epoll.as_ref().is_some_and(|epoll| match wait(epoll, limit) {
            // Before Linux 5.11, or in a sandbox that is as old.
            Err(Errno::ENOSYS | Errno::EPERM) => {
                let mut watched = [PollFd::new(epoll.0.as_fd(), PollFlags::POLLIN)];
                ppoll(&mut watched, limit.map(Into::into), None) == Ok(0)
            }
            ready => ready == Ok(0),
        })
    }
}

/// Like `epoll_wait`, which counts only in whole milliseconds.
#[allow(unsafe_code)]
fn wait(epoll: &Epoll, limit: Option<Duration>) -> nix::Result<c_long> {
    let (fd, mut event) = (c_long::from(epoll.0.as_raw_fd()), EpollEvent::empty());
    // The kernel's own `timespec` is two 64-bit numbers on every architecture.
    let limit = limit.map(|limit| [limit.as_secs(), limit.subsec_nanos().into()]);
    let limit = limit.as_ref().map_or(null(), from_ref);
    // SAFETY: there is room for one event, the limit is alive or null, and there is no mask.
    Errno::result(unsafe {
        syscall(SYS_epoll_pwait2, fd, &raw mut event, 1_usize, limit, null::<u8>(), 0_usize)
    })
}

fn gather(members: SocketFds) -> io::Result<Epoll> {
    let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
    for member in members.into_iter().flatten() {
        epoll.add(member, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
    }
    Ok(epoll)
}

#[cfg(test)]
mod tests {
    use nix::sys::eventfd::EventFd;

    use super::*;

    #[test]
    fn it_is_quiet_only_while_every_present_member_is() {
        let [old, new] = [(); 2].map(|()| EventFd::new().unwrap());
        let mut group = SocketSet::default();
        let mut is_quiet = |member: BorrowedFd| {
            group.follow([None, Some(member), None]);
            group.is_quiet_for(Some(Duration::ZERO))
        };
        assert!(is_quiet(old.as_fd()));
        old.write(1).unwrap();
        assert!(!is_quiet(old.as_fd()) && is_quiet(new.as_fd()));
        new.write(1).unwrap();
        assert!(!is_quiet(new.as_fd()));
        new.read().unwrap();
        assert!(is_quiet(new.as_fd()));
        assert!(!is_quiet(tempfile::tempfile().unwrap().as_fd()));
    }

    #[test]
    fn a_quiet_sleep_lasts_for_all_of_a_limit_that_is_no_whole_millisecond() {
        let (member, mut group) = (EventFd::new().unwrap(), SocketSet::default());
        group.follow([Some(member.as_fd()), None, None]);
        let (start, limit) = (std::time::Instant::now(), Duration::from_micros(2_900));
        assert!(group.is_quiet_for(Some(limit)));
        assert!(start.elapsed() >= limit);
    }
}
