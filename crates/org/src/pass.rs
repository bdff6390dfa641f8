//! A credential cut down to what the door of a channel needs, so that it fits a first packet.

use std::fmt;

use muster_base::{DeviceId, Digest, Signature};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::kit::ShortCommission;
use crate::{Channel, Entry, Issuer, MAX_CHANNELS, OrgId, Period};

pub(crate) const PURPOSE: &str = "muster credential";
pub(crate) const FIELD_PURPOSE: &str = "muster field pass";
/// A deputy's pass has this where the office's has the number of its channels.
const FIELD: u8 = 127;

/// Proof that an organisation lets a device into a channel. It is public, and at most 194 bytes.
///
/// It bears the own signature of a credential or an assignment, and leaves out what the checker already knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pass(PassBy);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
enum PassBy {
    Office(Outline, Signature),
    /// With [`FIELD`].
    Deputy(DeviceId, u8, FieldPass),
}

/// A deputy's signature on a device, a channel, and these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FieldPass {
    pub commission: ShortCommission,
    pub period: Period,
    /// The hash of all that the deputy has said there.
    pub rest: [u8; 16],
    pub signature: Signature,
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
    pub(crate) fn of_office(outline: Outline, signature: Signature) -> Self {
        Self(PassBy::Office(outline, signature))
    }

    pub(crate) fn of(deputy: DeviceId, pass: FieldPass) -> Self {
        Self(PassBy::Deputy(deputy, FIELD, pass))
    }

    /// Whether `organisation`, or a deputy of it, has signed that `device` may enter `channel`.
    pub fn admits(&self, organisation: OrgId, device: &DeviceId, channel: &Channel) -> bool {
        match &self.0 {
            PassBy::Office(Outline { channels, .. }, _) => {
                channels.len() <= MAX_CHANNELS
                    && channels.contains(&tag(organisation, channel))
                    && self.is_signed(organisation, device)
            }
            PassBy::Deputy(deputy, _, pass) => {
                pass.is_for(organisation, deputy, device, Some(channel))
            }
        }
    }

    /// Whether it is that of a card which `organisation` gave to `device`, for whatever channels.
    pub fn is_signed(&self, organisation: OrgId, device: &DeviceId) -> bool {
        match &self.0 {
            PassBy::Office(outline, signature) => {
                organisation.attested(PURPOSE, &(device, outline), signature)
            }
            PassBy::Deputy(deputy, _, pass) => pass.is_for(organisation, deputy, device, None),
        }
    }

    /// Who has signed the card, if this is a card's own pass and not an assignment's.
    pub fn issuer(&self) -> Issuer {
        Issuer::of(self.given_by())
    }

    /// Which deputy has given it, and for which period. Only the plan says whether that still counts.
    pub fn given_by(&self) -> Option<(DeviceId, Period)> {
        if let PassBy::Deputy(deputy, _, it) = &self.0 { Some((*deputy, it.period)) } else { None }
    }
}

impl FieldPass {
    fn is_for(
        &self,
        organisation: OrgId,
        deputy: &DeviceId,
        device: &DeviceId,
        channel: Option<&Channel>,
    ) -> bool {
        let said = (device, channel, self.period, self.rest);
        self.commission.is_from(organisation, deputy)
            && deputy.attested(FIELD_PURPOSE, &said, &self.signature)
    }
}

impl Serialize for Pass {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

/// The office's has no byte that says so, since every entrant waits for one.
impl<'de> Deserialize<'de> for Pass {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3 + usize::from(FIELD), PassVisitor)
    }
}

struct PassVisitor;

impl<'de> Visitor<'de> for PassVisitor {
    type Value = Pass;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a pass")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Pass, A::Error> {
        let first: [u8; 32] = next(&mut parts)?;
        Ok(match next(&mut parts)? {
            FIELD => Pass::of(DeviceId(first), next(&mut parts)?),
            count => {
                let channels = (0..count).map(|_| next(&mut parts)).collect::<Result<_, _>>()?;
                Pass::of_office(Outline { entry: Digest(first), channels }, next(&mut parts)?)
            }
        })
    }
}

pub(crate) fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    parts: &mut A,
) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| Error::custom("it is cut short"))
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
