//! Multicast that no honest peer sends, for tests and the simulator.

use muster_base::{BranchId, Identity, Incarnation, Random, Time, wire};

use muster_net::Site;

use super::{Cargo, Group, GroupKey};
use crate::frame::{Cut, LinkFrame, Shard};

/// A datagram for the group, every field of which is its maker's choice.
#[derive(Clone, Debug)]
pub struct Forgery {
    /// The seat that it claims to be from.
    pub seat: u16,
    /// At least 1. A high one would make a listener pass over all that this seat really sends.
    pub counter: u64,
    /// The site that it claims to be from.
    pub site: Site,
    /// What the payload is.
    pub cargo: Cargo,
    /// What it carries.
    pub payload: Vec<u8>,
}

impl Forgery {
    /// Seals it under `key`, signed by `signer`.
    pub fn seal(
        &self,
        branch_id: BranchId,
        signer: &Identity,
        key: GroupKey,
        random: &mut Random,
    ) -> Vec<u8> {
        let now = Time::default();
        let mut group = Group::new(now, branch_id, signer.clone(), random);
        group.add_key(now, Incarnation([0; 32]), GroupKey { certified: true, ..key });
        (group.keys[0].seat, group.counter) = (Some(self.seat), self.counter - 1);
        group.camping.handle_heard(now, self.site);
        group
            .seal(now, Default::default(), self.cargo, (&self.payload, &[]))
            .expect("it has a key and a seat")
    }

    /// A payload of [`Cargo::Frames`]: a shard of a broadcast that nobody made, or word that
    /// multicast does not arrive.
    pub fn frames(random: &mut Random) -> Vec<u8> {
        let ([count, index, left], bytes) = (random.bytes(), random.bytes::<100>());
        let (count, share) = (count % 8 + 1, random.bytes::<4>());
        let cut = Cut { id: random.bytes(), round: 0, length: 100 * u32::from(count), count };
        let shard = Shard { cut, index: index % count, left, share: &share, bytes: &bytes };
        wire::encode(&match random.below(4) {
            0 => LinkFrame::HadMulticast(false),
            _ => LinkFrame::Shard(shard),
        })
    }
}
