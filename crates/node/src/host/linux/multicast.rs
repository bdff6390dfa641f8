//! Sleeping on the sockets of many multicast groups as on one.
//!
//! Multicast brings votes as well as voices, so it wakes the peer. But where a crowd talks those wakes
//! cost more than all that they bring, and it counts as the unhurried lane.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use muster_base::Bucket;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::Socket;

use crate::host::groups::Groups;
use crate::{Faults, Time, Urgencies};

/// How many sockets are read in one go.
const MAX_READY: usize = 64;
/// More datagrams a second are a crowd's. They count as that for so long after they have stopped.
const CROWD_RATE: usize = 200;
const CROWD_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Multicast {
    pub groups: Groups<Socket>,
    /// Their sockets and the port's prompt lane, since the first of them was opened.
    epoll: Option<Epoll>,
    allowance: Bucket<CROWD_RATE, CROWD_RATE>,
    /// While there is one, `epoll` watches the unhurried lane too.
    crowded_until: Option<Time>,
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
            setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
            watch(epoll, socket.as_fd())?;
            Ok(socket)
        });
    }

    /// What to sleep on for the port's `lanes` and the groups.
    pub fn sources<'a>(&'a self, lanes: Urgencies<BorrowedFd<'a>>) -> Urgencies<BorrowedFd<'a>> {
        match self.epoll().map(|epoll| epoll.0.as_fd()) {
            Some(unhurried) if self.is_unhurried() => Urgencies { unhurried, ..lanes },
            Some(prompt) => Urgencies { prompt, ..lanes },
            None => lanes,
        }
    }

    pub fn is_unhurried(&self) -> bool {
        self.crowded_until.is_some()
    }

    /// Counts the `datagrams` of one wake, and changes lanes if their rate calls for that.
    pub fn count(&mut self, now: Time, datagrams: usize, unhurried: BorrowedFd) {
        let Some(epoll) = &self.epoll else { return };
        if !self.allowance.take(now, datagrams) {
            let event = EpollEvent::new(EpollFlags::EPOLLIN, token(unhurried));
            let is_watched = self.is_unhurried() || epoll.add(unhurried, event).is_ok();
            self.crowded_until = is_watched.then_some(now + CROWD_LASTS);
        } else {
            self.crowded_until.take_if(|until| now >= *until && epoll.delete(unhurried).is_ok());
        }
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

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

    use super::*;
    use crate::Interface;

    #[test]
    fn a_crowds_multicast_joins_the_unhurried_lane_until_the_crowd_has_stopped() {
        let [prompt, unhurried] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let lanes = Urgencies { prompt: prompt.as_fd(), unhurried: unhurried.as_fd() };
        let (ip, mask) = ([127, 0, 0, 1].into(), [255, 0, 0, 0].into());
        let loopback = Interface { name: "lo".into(), ip, mask, index: 1, shared: true };
        let mut multicast = Multicast::default();
        multicast.groups.set_interfaces(&[loopback]);
        multicast.groups.set_groups(&["239.192.0.1:7461".parse().unwrap()]);
        multicast.follow(Time::default(), lanes.prompt, &Faults::default());
        let is_ready = |fd: BorrowedFd, limit: PollTimeout| {
            poll(&mut [PollFd::new(fd, PollFlags::POLLIN)], limit) == Ok(1)
        };
        prompt.send_to(b"frame", unhurried.local_addr().unwrap()).unwrap();
        assert!(is_ready(lanes.unhurried, PollTimeout::NONE));

        let mut now = Time::default();
        for (rate, is_prompt) in [(100, true), (700, false), (100, true)] {
            for _ in 0..200 {
                now = now + Duration::from_millis(10);
                multicast.count(now, rate / 100, lanes.unhurried);
            }
            let sources = multicast.sources(lanes);
            assert_eq!(token(sources.prompt) != token(lanes.prompt), is_prompt);
            assert_eq!(token(sources.unhurried) == token(lanes.unhurried), is_prompt);
            let ready =
                [sources.prompt, sources.unhurried].map(|it| is_ready(it, PollTimeout::ZERO));
            assert_eq!(ready, [false, true]);
        }
    }
}
