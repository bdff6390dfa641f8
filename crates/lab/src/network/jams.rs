//! The spells in which a queue was long, and what filled it.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::Time;
use serde::{Deserialize, Serialize};

use super::HEADER_BYTES;
use crate::record::PeerIndex;

/// With a bundle's own wait, this makes a frame late.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// A queue that has been short for this long has cleared.
const LULL: Duration = Duration::from_millis(300);

/// One spell in which a queue was long, or full.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Jam {
    /// The queue, in words.
    pub place: String,
    /// Those whose packets wait there.
    pub behind: Vec<PeerIndex>,
    /// Whether packets to them do as well.
    pub is_shared: bool,
    /// When the first packet met it.
    pub from: Time,
    /// When the last was through, or dropped.
    pub until: Time,
    /// Of any packet.
    pub longest_wait: Duration,
    /// The bytes that met it, by their datagrams' first byte.
    pub bytes: BTreeMap<u8, u64>,
}

/// A queue, with the number of its peer or radio.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Place {
    Uplink(PeerIndex),
    Air(usize),
    Backhaul(usize),
}

#[derive(Default)]
pub(super) struct Jams(BTreeMap<Place, Vec<Jam>>);

impl Jams {
    /// Notes a packet that joined a queue, and when it is `through`, unless it was dropped.
    pub fn note(&mut self, place: Place, now: Time, payload: &[u8], through: Option<Time>) {
        if through.is_some_and(|at| at - now < LONG_WAIT) {
            return;
        }
        let jams = self.0.entry(place).or_default();
        let going_on = jams.pop_if(|last| now < last.until + LULL);
        let mut jam = going_on.unwrap_or(Jam { from: now, ..Jam::default() });
        let through = through.unwrap_or(now);
        jam.until = jam.until.max(through);
        jam.longest_wait = jam.longest_wait.max(through - now);
        let first_byte = payload.first().copied().unwrap_or_default();
        *jam.bytes.entry(first_byte).or_default() += (payload.len() + HEADER_BYTES) as u64;
        jams.push(jam);
    }

    /// Every jam so far. `radio` gives each radio by its number.
    pub fn all<'a>(&self, radio: impl Fn(usize) -> &'a super::Radio) -> Vec<Jam> {
        let of = |what: &str, on: usize| {
            (
                format!("the {what} of {:?}", radio(on).name),
                radio(on).members.iter().collect(),
                true,
            )
        };
        let named = |place: &Place, jam: &Jam| {
            let (place, behind, is_shared) = match *place {
                Place::Uplink(peer) => (format!("the uplink of peer {peer}"), vec![peer], false),
                Place::Air(on) => of("air", on),
                Place::Backhaul(on) => of("backhaul", on),
            };
            Jam { place, behind, is_shared, ..jam.clone() }
        };
        self.0.iter().flat_map(|(place, jams)| jams.iter().map(|jam| named(place, jam))).collect()
    }
}
