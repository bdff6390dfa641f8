//! Several descriptors that are watched as one, from sleep to sleep.
//!
//! `ppoll` makes the kernel read cold memory for each descriptor that it watches, coming and going.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::ptr::{from_ref, null, null_mut};
use std::time::Duration;

use nix::errno::Errno;
use nix::libc::{EPOLL_CTL_DEL, SYS_epoll_pwait2, c_long, epoll_ctl, syscall};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};

pub const MEMBERS: usize = 4;
pub type Members<'a> = [Option<BorrowedFd<'a>>; MEMBERS];

#[derive(Default)]
pub struct SocketSet {
    numbers: [Option<RawFd>; MEMBERS],
    /// `None` if a member cannot be watched in this way, as a plain file cannot.
    epoll: Option<Epoll>,
}

impl SocketSet {
    /// Sleeps until `limit` has passed, or some of `members` are readable, and says which. `None` at
    /// once if it cannot, as before Linux 5.11.
    pub fn sleep(&mut self, members: Members, limit: Option<Duration>) -> Option<[bool; MEMBERS]> {
        self.follow(members);
        let mut events = [EpollEvent::empty(); MEMBERS];
        let count = match wait(self.epoll.as_ref()?, &mut events, limit) {
            Err(Errno::EINTR) => 0,
            count => count.ok()? as usize,
        };
        Some(std::array::from_fn(|at| events[..count].iter().any(|it| it.data() == at as u64)))
    }

    fn follow(&mut self, members: Members) {
        let numbers = members.map(|member| member.map(|fd| fd.as_raw_fd()));
        let mut old = std::mem::replace(&mut self.numbers, numbers);
        if old == numbers {
            return;
        }
        // One that has been closed cannot be taken out, so all begins anew.
        let mut gone =
            old.into_iter().zip(numbers).filter_map(|(old, new)| old.filter(|_| old != new));
        let kept = self.epoll.take().filter(|epoll| gone.all(|number| remove(epoll, number)));
        self.epoll = kept.or_else(|| {
            old = Default::default();
            Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).ok()
        });
        for at in (0..MEMBERS).filter(|at| old[*at] != numbers[*at]) {
            let event = EpollEvent::new(EpollFlags::EPOLLIN, at as u64);
            self.epoll.take_if(|epoll| members[at].is_some_and(|fd| epoll.add(fd, event).is_err()));
        }
    }
}

#[allow(unsafe_code)]
fn remove(epoll: &Epoll, number: RawFd) -> bool {
    // SAFETY: this request reads no event, and does nothing to a descriptor that is no member.
    unsafe { epoll_ctl(epoll.0.as_raw_fd(), EPOLL_CTL_DEL, number, null_mut()) == 0 }
}

/// Like `epoll_wait`, which counts only in whole milliseconds.
#[allow(unsafe_code)]
fn wait(epoll: &Epoll, events: &mut [EpollEvent], limit: Option<Duration>) -> nix::Result<c_long> {
    let (fd, room) = (c_long::from(epoll.0.as_raw_fd()), events.len());
    // The kernel's own `timespec` is two 64-bit numbers on every architecture.
    let limit = limit.map(|limit| [limit.as_secs(), limit.subsec_nanos().into()]);
    let limit = limit.as_ref().map_or(null(), from_ref);
    // SAFETY: there is room for so many events, the limit is alive or null, and there is no mask.
    Errno::result(unsafe {
        syscall(SYS_epoll_pwait2, fd, events.as_mut_ptr(), room, limit, null::<u8>(), 0_usize)
    })
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use nix::sys::eventfd::EventFd;

    use super::*;

    #[test]
    fn it_tells_which_of_the_present_members_are_readable() {
        let [old, new] = [(); 2].map(|()| EventFd::new().unwrap());
        let mut group = SocketSet::default();
        let mut is_quiet = |member: BorrowedFd| {
            let ready = group.sleep([None, Some(member), None, None], Some(Duration::ZERO))?;
            assert_eq!(ready, [false, ready[1], false, false]);
            Some(!ready[1])
        };
        assert_eq!(is_quiet(old.as_fd()), Some(true));
        old.write(1).unwrap();
        assert_eq!([is_quiet(old.as_fd()), is_quiet(new.as_fd())], [Some(false), Some(true)]);
        new.write(1).unwrap();
        assert_eq!(is_quiet(new.as_fd()), Some(false));
        // A member's number is closed, while a copy keeps it readable.
        let (_copy, third) = (new.as_fd().try_clone_to_owned(), EventFd::new().unwrap());
        drop(new);
        assert_eq!(is_quiet(third.as_fd()), Some(true));
        assert_eq!(is_quiet(tempfile::tempfile().unwrap().as_fd()), None);
        assert_eq!(is_quiet(old.as_fd()), Some(false));
    }

    #[test]
    fn a_quiet_sleep_lasts_for_all_of_a_limit_that_is_no_whole_millisecond() {
        let (member, mut group) = (EventFd::new().unwrap(), SocketSet::default());
        let (start, limit) = (std::time::Instant::now(), Duration::from_micros(2_900));
        let ready = group.sleep([Some(member.as_fd()), None, None, None], Some(limit));
        assert_eq!(ready, Some([false; MEMBERS]));
        assert!(start.elapsed() >= limit);
    }
}
