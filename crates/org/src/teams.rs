//! Whom the office has put on each channel. Only a card with rights has that list.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use muster_base::DeviceId;
use serde::{Deserialize, Serialize};

use crate::{Channel, Entry};

/// What a card of release 0.8 has in the place of [`Teams`]: how many cards open each channel, but not whose.
pub(crate) type HeadCounts = BTreeMap<Channel, u32>;

/// Everybody who had a card when this one was made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Teams {
    /// Those of each channel.
    pub channels: BTreeMap<Channel, BTreeSet<Who>>,
    /// Those whose card opens none.
    pub unposted: BTreeSet<Who>,
}

/// How a device's id begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Who([u8; 8]);

impl<'a> FromIterator<&'a Entry> for Teams {
    fn from_iter<I: IntoIterator<Item = &'a Entry>>(cards: I) -> Self {
        let mut teams = Self::default();
        for Entry { device, channels, .. } in cards {
            teams.unposted.extend(channels.is_empty().then(|| Who::of(device)));
            for channel in channels {
                teams.channels.entry(channel.clone()).or_default().insert(Who::of(device));
            }
        }
        teams
    }
}

impl Who {
    /// That of this device.
    pub fn of(device: &DeviceId) -> Self {
        Self(*device.0.first_chunk().expect("a device id is longer"))
    }
}

impl fmt::Display for Who {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:016x}", u64::from_be_bytes(self.0)))
    }
}
