//! Sending a drawn key to its listeners unasked, ahead of its first frame.
//!
//! To ask for it costs each listener two packets and a round trip, and in a large camp even a packet for
//! each is too many. So the key is wrapped once for each listener (RFC 3394), and those in earshot share
//! a multicast. A wrapping key takes two secrets. That of the pair's link keeps it from the other seats,
//! and the view's, which is soon erased, from whoever steals a link's later.
//!
//! Whoever misses it is [handed](crate::handing) the key, and so are all if we lack the view's.

use aws_lc_rs::key_wrap::{AES_128, AesKek, KeyWrap};
use muster_base::{Incarnation, wire};
use muster_keys::EpochSecret;
use muster_link::{Cargo, Links};
use muster_membership::{SeatIndex, Seats};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::frame::{FrameKey, KeyId};
use crate::media::MediaContext;
use crate::packet::{Item, MAX_BUNDLE};
use crate::routes::WORTH_MULTICAST;

/// The length of a wrapped secret.
const WRAPPED: usize = 40;

/// A drawn key, for some of its listeners.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DrawnKey<'a> {
    pub id: KeyId,
    seats: Seats,
    /// Its secret for each of those seats in turn.
    #[serde(with = "serde_bytes")]
    wrapped: &'a [u8],
}

impl DrawnKey<'_> {
    /// The secret, if `speaker` has wrapped it for us in `seat` of the view whose `key` this is.
    pub fn open(
        &self,
        links: &Links,
        key: &FrameKey,
        speaker: &Incarnation,
        seat: SeatIndex,
    ) -> Option<EpochSecret> {
        let mut all = self.seats.iter().zip(self.wrapped.chunks_exact(WRAPPED));
        let (_, ours) = all.find(|(to, _)| *to == seat)?;
        let mut secret = Zeroizing::new([0; 32]);
        wrapping_key(links, key, self.id, speaker)?.unwrap(ours, &mut *secret).ok()?;
        Some(EpochSecret(secret))
    }
}

/// Sends the key `id`, if we have drawn it, to those of `seats` for whom nothing has been sealed under it.
pub fn send(cx: &mut MediaContext, id: KeyId, seats: Seats) {
    let Some(lane) = cx.lanes.get_mut(id).filter(|_| id.draw > 0) else { return };
    let Some(key) = cx.keys.key_of(&lane.view) else { return };
    let new = seats.of(&lane.view).filter(|(index, _)| !lane.listeners.contains(*index));
    let copies = new.filter_map(|(index, seat)| {
        let mut wrapped = [0; WRAPPED];
        let wrapping = wrapping_key(cx.links, key, id, &seat.incarnation)?;
        wrapping.wrap(&*lane.secret.0, &mut wrapped).ok()?;
        Some((index, seat.incarnation, wrapped))
    });
    let (mut near, mut far): (Vec<_>, Vec<_>) = copies
        .partition(|(_, peer, _)| cx.links.has_group_key() && cx.links.in_earshot(cx.now, peer));
    if near.len() < WORTH_MULTICAST {
        far.append(&mut near);
    }
    let packet = |copies: &[(SeatIndex, Incarnation, [u8; WRAPPED])]| {
        let seats = copies.iter().map(|(index, ..)| *index).collect();
        let wrapped = &Vec::from_iter(copies.iter().flat_map(|(.., wrapped)| *wrapped));
        wire::encode(&Item::Drawn(DrawnKey { id, seats, wrapped }))
    };
    for copies in near.chunks(MAX_BUNDLE / WRAPPED) {
        cx.links.multicast(cx.now, Cargo::Media, &packet(copies));
    }
    for copy @ (_, peer, _) in far {
        if cx.links.health(&peer).is_some_and(|link| link.present_since.is_some()) {
            cx.links.send_media(cx.now, &peer, &packet(&[copy]));
        }
    }
}

fn wrapping_key(links: &Links, key: &FrameKey, id: KeyId, peer: &Incarnation) -> Option<AesKek> {
    AesKek::new(&AES_128, &*key.for_pair(links.pair_secret(peer)?, id)).ok()
}
