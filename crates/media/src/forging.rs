//! Bundles that no honest peer sends, for the simulator.

use muster_base::{Identity, Random, wire};
use muster_keys::EpochSecret;
use muster_membership::{SeatIndex, Seats, View};

use crate::frame::FrameKey;
use crate::packet::{Bundle, Item, Onward, SIGNED_FOR, TalkNotice};

/// A packet with a frame in the name of `seat`, as any holder of `secret` can seal one. It is said
/// to be its sender's own, or a repair, or is signed by `forger` and to be passed on to everybody.
/// If it were believed, it would be played, and that seat's real frames would count as old.
pub fn forge_bundle(
    (view, secret): (&View, &EpochSecret),
    seat: SeatIndex,
    forger: &Identity,
    random: &mut Random,
) -> Vec<u8> {
    let sequence = u32::from_le_bytes(random.bytes()) >> random.below(24);
    let sframe = FrameKey::new(view, secret).sealer(seat).seal_unchecked(sequence, b"forged");
    let talk = TalkNotice { next: 1, urgent: true, lasted: u32::MAX, ..TalkNotice::default() };
    let bundle = Bundle { frames: vec![serde_bytes::Bytes::new(&sframe)], talk };
    let seats = Seats::from_iter(0..view.seats.len() as SeatIndex);
    let signature = forger.sign(SIGNED_FOR, &bundle);
    wire::encode(&match random.below(3) {
        0 => Item::Own(bundle),
        1 => Item::Repair(bundle),
        _ => Item::Signed(
            bundle,
            signature,
            Onward { seats, flags: Onward::MAY_MULTICAST, earlier: None },
        ),
    })
}
