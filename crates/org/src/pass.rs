//! A credential cut down to what the door of a channel needs, so that it fits a first packet.

use muster_base::{DeviceId, Digest, Signature};
use serde::{Deserialize, Serialize};

use crate::{Channel, Entry, MAX_CHANNELS, OrgId};

pub(crate) const PURPOSE: &str = "muster credential";

/// Proof that an organisation lets a device into a channel. It is public, and at most 194 bytes.
///
/// It bears the credential's own signature, and leaves out what the checker already knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub(crate) outline: Outline,
    pub(crate) signature: Signature,
}

/// What an organisation signs of an [`Entry`], beside the device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    entry: Digest,
    channels: Vec<ChannelTag>,
}

/// The start of a channel's hash. Only the organisation names channels, so two could share one only
/// by chance: 1 in 250 million for 1,500 channels.
type ChannelTag = [u8; 6];

impl Pass {
    /// Whether `organisation` has signed that `device` may enter `channel`.
    pub fn admits(&self, organisation: OrgId, device: &DeviceId, channel: &Channel) -> bool {
        self.outline.channels.len() <= MAX_CHANNELS
            && self.outline.channels.contains(&tag(organisation, channel))
            && self.is_signed(organisation, device)
    }

    /// Whether `organisation` gave it to `device`, for whatever channels.
    pub fn is_signed(&self, organisation: OrgId, device: &DeviceId) -> bool {
        organisation.signed(PURPOSE, &(device, &self.outline), &self.signature)
    }
}

impl Outline {
    pub fn of(entry: &Entry) -> Self {
        let channels = entry.channels.iter().map(|channel| tag(entry.organisation, channel));
        Self { entry: Digest::of("muster entry", entry), channels: channels.collect() }
    }
}

fn tag(organisation: OrgId, channel: &Channel) -> ChannelTag {
    let hash = Digest::of("muster channel tag", &(organisation, channel));
    *hash.0.first_chunk().expect("a digest is longer")
}

#[cfg(test)]
mod tests {
    use muster_base::wire;

    use crate::{Authority, Channel, MAX_CHANNELS, Person};

    #[test]
    fn a_pass_admits_one_device_to_its_own_channels_and_stays_small() {
        let channel = |number: usize| format!("{number:032}").parse::<Channel>().unwrap();
        let [ours, theirs] = [1, 2].map(|seed| Authority::new("A".parse().unwrap(), &[seed; 32]));
        let [ann, bob] = ["Ann", "Bob"].map(|name| {
            let (name, channels) = (name.parse().unwrap(), (0..MAX_CHANNELS).map(channel));
            let callsign = "K1".parse().unwrap();
            ours.card(&Person { name, callsign, channels: channels.collect() }, 0)
        });
        let (pass, device) = (ann.credential().pass(), ann.identity().device());
        assert!((0..MAX_CHANNELS).all(|number| pass.admits(ours.id(), &device, &channel(number))));
        assert!(!pass.admits(ours.id(), &device, &channel(MAX_CHANNELS)));
        assert!(!pass.admits(ours.id(), &bob.identity().device(), &channel(0)));
        assert!(!pass.admits(theirs.id(), &device, &channel(0)));
        assert_eq!(wire::encode(&pass).len(), 194);
    }
}
