//! The one datagram that every version of the wire format shares: "I speak another".
//!
//! Nothing authenticates it, so it may change what a person is told, and nothing else.

use std::net::SocketAddr;

use muster_base::Bucket;
use muster_base::Time;

use crate::Transmit;

/// The high half of each datagram's first byte.
pub const WIRE_VERSION: u8 = 8;

/// The sender's version follows it.
const MISMATCH: &[u8] = b"\0muster";
/// In every version, the low half of the first byte of a knock and of a hail, and their least length.
const FIRST_CONTACTS: [u8; 2] = [0x2, 0xe];
const LEAST_LENGTH: usize = 32;

/// Replies to the first contacts of other versions, at a bounded rate.
#[derive(Default)]
pub struct Mismatches(Bucket<64, 50>);

impl Mismatches {
    /// The reply to `datagram`, if it is such a contact and not one too many.
    pub fn reply(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> Option<Transmit> {
        let first = datagram.first().filter(|_| datagram.len() >= LEAST_LENGTH)?;
        let foreign = first >> 4 != WIRE_VERSION && FIRST_CONTACTS.contains(&(first & 0xf));
        (foreign && self.0.take(now, 1))
            .then(|| Transmit { to: from, bytes: [MISMATCH, &[WIRE_VERSION]].concat() })
    }

    /// If `datagram` is such a reply: the version that its sender speaks.
    pub fn replied(datagram: &[u8]) -> Option<u8> {
        datagram.strip_prefix(MISMATCH)?.first().copied().filter(|theirs| *theirs != WIRE_VERSION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hail;
    use crate::datagram::DatagramKind;

    #[test]
    fn only_another_versions_first_contact_draws_a_reply_and_a_reply_draws_none() {
        let (now, from) = (Time::default(), "192.0.2.1:7460".parse().unwrap());
        let mut mismatches = Mismatches::default();
        for ours in [DatagramKind::Knock as u8, Hail::default().send(from).bytes[0]] {
            assert!(mismatches.reply(now, from, &[ours; 500]).is_none());
            assert!(mismatches.reply(now, from, &[ours + 0x10; LEAST_LENGTH - 1]).is_none());
            let reply = mismatches.reply(now, from, &[ours + 0x10; LEAST_LENGTH]).unwrap().bytes;
            assert_eq!(reply, b"\0muster\x08");
            assert!(mismatches.reply(now, from, &reply).is_none());
        }
        assert!(mismatches.reply(now, from, &[DatagramKind::Media as u8 + 0x10; 500]).is_none());
        assert_eq!(
            (0..1_000).filter_map(|_| mismatches.reply(now, from, &[0x12; 500])).count(),
            62
        );
    }
}
