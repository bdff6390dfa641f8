//! "Is a peer there?" A hail takes no key, and its reply says nothing of the device or its calls.
//!
//! It tests a path, and opens the sender's NAT to the address that it goes to.

use std::net::SocketAddr;

use muster_base::Bucket;
use muster_base::{Time, wire};

use crate::Transmit;
use crate::datagram::MAX_DATAGRAM;

const HAIL: &[u8] = b"\x8emuster?";
const REPLY: &[u8] = b"\x8f";
/// No reply is longer.
const LENGTH: usize = 32;

/// One hail: a value that its reply repeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hail(pub [u8; 8]);

impl Hail {
    /// The datagram that asks `to`.
    pub fn send(self, to: SocketAddr) -> Transmit {
        let mut bytes = [HAIL, &self.0].concat();
        bytes.resize(LENGTH, 0);
        Transmit { to, bytes }
    }

    /// The same, as long as any datagram, to learn whether the path carries those.
    pub fn send_long(self, to: SocketAddr) -> Transmit {
        let mut transmit = self.send(to);
        transmit.bytes.resize(MAX_DATAGRAM, 0);
        transmit
    }

    /// If `datagram` is a reply: to which hail, and where the peer saw that come from.
    pub fn replied(datagram: &[u8]) -> Option<(Self, SocketAddr)> {
        let (hail, seen_at) = wire::decode(datagram.strip_prefix(REPLY)?)?;
        Some((Self(hail), seen_at))
    }
}

/// Replies to hails, at a bounded rate.
#[derive(Default)]
pub struct Hails {
    usual: Bucket<64, 50>,
    /// A carrier's, since all its clients hail it after an outage.
    more: Option<Bucket<1_000, 4_000>>,
}

impl Hails {
    /// Raises the bound to what a whole region may ask.
    pub fn serve_many(&mut self) {
        self.more.get_or_insert_default();
    }

    /// The reply to `datagram`, if it is a hail and not one too many.
    pub fn reply(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> Option<Transmit> {
        let hail: &[u8; 8] = datagram.strip_prefix(HAIL)?.first_chunk()?;
        let bytes = || [REPLY, &wire::encode(&(hail, from))].concat();
        let mut may_reply =
            || self.usual.take(now, 1) || self.more.as_mut().is_some_and(|it| it.take(now, 1));
        ([LENGTH, MAX_DATAGRAM].contains(&datagram.len()) && may_reply())
            .then(|| Transmit { to: from, bytes: bytes() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_tells_the_address_and_is_shorter_than_its_hail_and_draws_no_other() {
        let (now, from) = (Time::default(), "[2001:db8::1]:65535".parse().unwrap());
        let (mut hails, hail) = (Hails::default(), Hail([7; 8]));
        let asked = hail.send(from).bytes;
        let reply = hails.reply(now, from, &asked).unwrap().bytes;
        assert_eq!(Hail::replied(&reply), Some((hail, from)));
        assert!(reply.len() <= asked.len());
        assert!(hails.reply(now, from, &reply).is_none());
        assert!(hails.reply(now, from, &asked[..LENGTH - 1]).is_none());
        assert_eq!((0..1_000).filter_map(|_| hails.reply(now, from, &asked)).count(), 63);
    }
}
