//! Datagrams that came a moment before their link was opened.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::seal::{SealedDatagram, Tag};

const LIFETIME: Duration = ms(300);
const MAX_BYTES: usize = 96 * 1024;
const MAX_SENDERS: usize = 16;

/// A short queue that drops its oldest.
#[derive(Default)]
pub(crate) struct Strays {
    queue: VecDeque<Stray>,
    bytes: usize,
    /// When and from where the last one came, sealed or not.
    source: Option<(Time, SocketAddr)>,
    senders: Vec<(Time, SocketAddr)>,
}

pub(crate) struct Stray {
    tag: Tag,
    pub at: Time,
    pub from: SocketAddr,
    pub datagram: Vec<u8>,
}

impl Strays {
    /// Returns whether `from` has become one of the senders.
    pub fn keep(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        self.source = Some((now, from));
        let Some(SealedDatagram { tag, .. }) = SealedDatagram::parse(datagram) else {
            return false;
        };
        let stray = Stray { tag, at: now, from, datagram: datagram.to_vec() };
        self.bytes += stray.size();
        self.queue.push_back(stray);
        self.expire(now);
        let is_new = self.senders.len() < MAX_SENDERS && self.senders().all(|it| it != from);
        self.senders.extend(is_new.then_some((now, from)));
        is_new
    }

    /// The first few addresses from which sealed ones have lately come.
    pub fn senders(&self) -> impl Iterator<Item = SocketAddr> {
        self.senders.iter().map(|(_, from)| *from)
    }

    /// Removes and returns those that bear `tag`, oldest first.
    pub fn claim(&mut self, now: Time, tag: Tag) -> VecDeque<Stray> {
        self.expire(now);
        let (claimed, rest) = self.queue.drain(..).partition(|stray| stray.tag == tag);
        self.queue = rest;
        self.bytes = self.queue.iter().map(Stray::size).sum();
        claimed
    }

    pub fn take_source(&mut self, now: Time) -> Option<SocketAddr> {
        self.source.take().filter(|(at, _)| now - *at < 2 * LIFETIME).map(|(_, from)| from)
    }

    pub fn expire(&mut self, now: Time) {
        while let Some(stray) =
            self.queue.pop_front_if(|stray| self.bytes > MAX_BYTES || now - stray.at > LIFETIME)
        {
            self.bytes -= stray.size();
        }
        self.senders.retain(|(at, _)| now - *at <= LIFETIME);
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
    }
}

impl Stray {
    fn size(&self) -> usize {
        size_of::<Self>() + self.datagram.len()
    }
}
