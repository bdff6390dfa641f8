//! What was sent, and what it cost the radios.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::RunReport;

/// Radios and kinds of datagram beyond this many are left to `report.json`.
const SHOWN: usize = 8;

/// The use of one radio during the scenario's duration.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RadioUse {
    /// Its name in the scenario.
    pub name: String,
    /// The share of the time in which it was in use.
    pub air_percent: f64,
    /// The same for each whole second.
    pub air_by_second: Vec<f64>,
    /// The longest that a packet waited for the air.
    pub longest_wait_ms: f64,
    /// Packets that would have waited too long for the air.
    pub queue_drops: u64,
    /// Packets that would have waited too long for the backhaul, either way.
    pub backhaul_drops: u64,
    /// What it carried.
    pub traffic: Vec<KindLoad>,
}

/// The datagrams of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KindLoad {
    /// What they start with.
    pub first_byte: u8,
    /// Whether they went to a group.
    pub multicast: bool,
    /// How many there were.
    pub packets: u64,
    /// Their size, headers included.
    pub bytes: u64,
    /// The air that they took.
    pub air_ms: f64,
    /// How many were dropped at a radio's queue.
    pub dropped: u64,
}

/// The datagrams that hold one kind of thing. A multicast counts once, and each hop of a relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    /// How many there were.
    pub datagrams: u64,
    /// Their size, headers included.
    pub bytes: u64,
}

impl KindLoad {
    /// The sum for this kind, which starts at nothing.
    pub(crate) fn among(
        loads: &mut BTreeMap<(u8, bool), Self>,
        first_byte: u8,
        multicast: bool,
    ) -> &mut Self {
        loads.entry((first_byte, multicast)).or_insert(Self {
            first_byte,
            multicast,
            ..Self::default()
        })
    }
}

impl RunReport {
    /// The lines of the summary on packets, radios and holds.
    pub(super) fn costs_of_air(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "All peers: {:.0} packets a second", self.packets_per_s.unwrap_or_default())?;
        if self.held_percent > 0.0 {
            let (percent, last) = (self.held_percent, self.last_held_s);
            writeln!(f, "Held back: {percent:.1}% of frames, the last at {last:.2} s")?;
        }
        for radio in self.radios.iter().take(SHOWN) {
            let RadioUse { air_percent, longest_wait_ms, queue_drops, backhaul_drops, .. } = radio;
            let worst = radio.air_by_second.iter().copied().fold(0.0, f64::max);
            writeln!(
                f,
                "Radio {:?}: {air_percent:.1}% of the air, {worst:.0}% in the worst second; longest \
                 wait {longest_wait_ms:.0} ms; dropped {queue_drops}, and {backhaul_drops} at the backhaul",
                radio.name
            )?;
        }
        let mut loads = self.traffic.clone();
        loads.sort_by(|a, b| b.air_ms.total_cmp(&a.air_ms).then(b.bytes.cmp(&a.bytes)));
        writeln!(
            f,
            "\n{:<16} {:>10} {:>9} {:>9} {:>9}",
            "first byte", "packets", "kB", "air ms", "dropped"
        )?;
        for KindLoad { first_byte, multicast, packets, bytes, air_ms, dropped } in
            loads.iter().take(SHOWN)
        {
            let (cast, kb) = (if *multicast { "multicast" } else { "unicast" }, bytes / 1_000);
            writeln!(
                f,
                "{first_byte:<3} {cast:<12} {packets:>10} {kb:>9} {air_ms:>9.0} {dropped:>9}"
            )?;
        }
        Ok(())
    }
}
