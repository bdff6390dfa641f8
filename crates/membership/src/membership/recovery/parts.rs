//! A crowd's roll is too long for one broadcast, so it goes in parts.

use std::collections::BTreeMap;

use muster_base::{Digest, wire};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::Close;
use crate::message::Message;

/// The longest message that goes whole, and the longest part of any other.
const LONGEST: [usize; 2] = [80_000, 48_000];
/// Enough for the roll of a full call whose names are all as long as they can be.
const MAX_PARTS: u8 = 10;
/// Two founders may be at work.
const MAX_MESSAGES: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    /// The hash of the whole.
    of: Digest,
    index: u8,
    count: u8,
    bytes: ByteBuf,
}

/// The parts that have come of the latest messages, the newest first.
#[derive(Default)]
pub(super) struct Parts(Vec<(Digest, BTreeMap<u8, ByteBuf>)>);

impl Parts {
    /// Takes a part, and gives the message that it completes.
    pub fn add(&mut self, Part { of, index, count, bytes }: Part) -> Option<Close> {
        if index >= count || count > MAX_PARTS || bytes.len() > LONGEST[1] {
            return None;
        }
        if self.0.iter().all(|(known, _)| *known != of) {
            self.0.truncate(MAX_MESSAGES - 1);
            self.0.insert(0, (of, BTreeMap::new()));
        }
        let at = self.0.iter().position(|(known, _)| *known == of)?;
        self.0[at].1.insert(index, bytes);
        let parts = (self.0[at].1.len() >= count.into()).then(|| self.0.remove(at).1)?;
        let whole = Vec::from_iter(parts.into_values().flatten());
        match (hash(&whole) == of).then(|| wire::decode(&whole))?? {
            Message::Close(roll @ Close::Roll(_)) => Some(roll),
            _ => None,
        }
    }
}

/// `message` encoded: whole, or as the messages that hold its parts.
pub(super) fn encode(message: &Message) -> Vec<Vec<u8>> {
    let whole = wire::encode(message);
    if whole.len() <= LONGEST[0] {
        return vec![whole];
    }
    let (of, count) = (hash(&whole), whole.len().div_ceil(LONGEST[1]) as u8);
    let part =
        |(bytes, index): (&[u8], u8)| Part { of, index, count, bytes: bytes.to_vec().into() };
    let parts = whole.chunks(LONGEST[1]).zip(0..).map(part);
    parts.map(|part| wire::encode(&Message::Close(Close::Part(part)))).collect()
}

fn hash(whole: &[u8]) -> Digest {
    Digest::of("muster parts", Bytes::new(whole))
}
