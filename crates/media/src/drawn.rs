//! Sending a drawn key to its listeners unasked, with its first frames.
//!
//! To ask for it costs each listener two packets and a round trip, and in a large camp even a packet for
//! each is too many. So the key is wrapped once for each listener (RFC 3394). Members in earshot share
//! a multicast, and a copy rides on the bundles of whoever gets its own. A wrapping key takes two secrets. That of the
//! pair's link keeps it from the other seats, and a view's, which is soon erased, from whoever steals a
//! link's later. So any view will do whose key both ends still have: it decides nothing of who may hear.
//!
//! Whoever misses it is [handed](crate::handing) the key, and so are all if we have no view's.

use aws_lc_rs::key_wrap::{AES_128, AesKek, KeyWrap};
use muster_base::{Digest, Incarnation, wire};
use muster_keys::EpochSecret;
use muster_link::{Cargo, Links};
use muster_membership::{Seat, SeatIndex, Seats, View, ViewNumber};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::frame::{FrameKey, KeyId};
use crate::keychain::Keychain;
use crate::lanes::Lane;
use crate::media::MediaContext;
use crate::packet::{Item, MAX_BUNDLE};
use crate::routes::WORTH_MULTICAST;

/// The length of a wrapped secret.
const WRAPPED: usize = 40;

/// A drawn key, for some of its listeners.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DrawnKey<'a> {
    pub id: KeyId,
    /// For listeners who may not have its view: that view's hash, and the view under whose key it is wrapped.
    pub apart: Option<(Digest, ViewNumber)>,
    seats: Seats,
    /// Its secret for each of them, in the order of `seats` if they are several.
    #[serde(with = "serde_bytes")]
    wrapped: &'a [u8],
}

impl DrawnKey<'_> {
    /// The secret, if `speaker` has wrapped it for us, who have `seat` in the view whose `key` this is.
    pub fn open(
        &self,
        links: &Links,
        key: &FrameKey,
        speaker: &Incarnation,
        seat: SeatIndex,
    ) -> Option<EpochSecret> {
        let place = self.seats.iter().position(|to| to == seat);
        let ours = self
            .wrapped
            .chunks_exact(WRAPPED)
            .nth(place.or(self.seats.is_empty().then_some(0))?)?;
        let mut secret = Zeroizing::new([0; 32]);
        wrapping_key(links, key, self.id, speaker)?.unwrap(ours, &mut *secret).ok()?;
        Some(EpochSecret(secret))
    }
}

/// Wraps the secret of one lane.
struct Wrapper<'a> {
    lane: &'a Lane,
    under: (&'a View, &'a FrameKey),
    /// We have had a new seat since that view, so those who have stayed have long erased its key.
    was_out: bool,
}

impl<'a> Wrapper<'a> {
    fn new(keys: &'a Keychain, lane: &'a Lane) -> Option<Self> {
        let under = keys.key_up_to(&lane.view)?;
        Some(Self { lane, under, was_out: lane.view.at(lane.id.seat)?.since > under.0.number })
    }

    /// `None` unless `seat` may have that view's key.
    fn wrap(&self, links: &Links, seat: &Seat) -> Option<[u8; WRAPPED]> {
        let (view, key) = self.under;
        let has_key = match seat.since <= view.number {
            true => !self.was_out,
            false => view.seat_of((seat.device, seat.incarnation)).is_some(),
        };
        let mut wrapped = [0; WRAPPED];
        let wrapping =
            has_key.then(|| wrapping_key(links, key, self.lane.id, &seat.incarnation))??;
        wrapping.wrap(&*self.lane.secret.0, &mut wrapped).ok()?;
        Some(wrapped)
    }

    fn key<'b>(&self, seats: Seats, wrapped: &'b [u8], is_apart: bool) -> DrawnKey<'b> {
        let apart = is_apart.then(|| (self.lane.view.hash(), self.under.0.number));
        DrawnKey { id: self.lane.id, apart, seats, wrapped }
    }
}

/// Sends the key `id`, if we have drawn it, to the members of `seats` for whom nothing has been sealed under it.
pub fn send(cx: &mut MediaContext, id: KeyId, seats: Seats) {
    let Some(lane) = cx.lanes.get_mut(id).filter(|_| id.draw > 0) else { return };
    let Some(wrapper) = Wrapper::new(cx.keys, lane) else { return };
    let new = (seats - lane.listeners).of(&lane.view);
    let copies =
        new.filter_map(|(index, it)| Some((index, it.incarnation, wrapper.wrap(cx.links, it)?)));
    // Seats mean nothing to one who has only the older view.
    let is_apart = wrapper.under.0.number != id.view;
    let (mut near, mut far): (Vec<_>, Vec<_>) = copies.partition(|(_, peer, _)| {
        !is_apart && cx.links.has_group_key() && cx.links.in_earshot(cx.now, peer)
    });
    if near.len() < WORTH_MULTICAST {
        far.append(&mut near);
    }
    let packet =
        |seats, wrapped: &[u8]| wire::encode(&Item::Drawn(wrapper.key(seats, wrapped, is_apart)));
    for copies in near.chunks(MAX_BUNDLE / WRAPPED) {
        let seats = copies.iter().map(|(index, ..)| *index).collect();
        let wrapped = Vec::from_iter(copies.iter().flat_map(|(.., wrapped)| *wrapped));
        cx.links.multicast(cx.now, Cargo::Media, &packet(seats, &wrapped));
    }
    for (_, peer, wrapped) in far {
        if cx.links.is_present(&peer) {
            cx.links.send_media(cx.now, &peer, &packet(Seats::NONE, &wrapped));
        }
    }
}

/// Sends a `packet` of frames under the key `id` to whoever has `seat` in that view. The first few carry
/// the key, if it is a drawn one and was meant for that seat.
pub fn send_with(cx: &mut MediaContext, (id, seat): (KeyId, SeatIndex), packet: &[u8]) {
    let Some(lane) = cx.lanes.get_mut(id) else { return };
    let place = lane.shown.iter().position(|shown| !shown.contains(seat));
    let place = place.filter(|_| id.draw > 0 && lane.listeners.contains(seat));
    let is_due = place.inspect(|place| lane.shown[*place].insert(seat)).is_some();
    let seat = &lane.view.seats[usize::from(seat)];
    let wrapper = is_due.then(|| Wrapper::new(cx.keys, lane)).flatten();
    let keyed = wrapper.and_then(|wrapper| {
        let wrapped = wrapper.wrap(cx.links, seat)?;
        // A companion needs it for longer than it keeps any view.
        let is_apart = wrapper.under.0.number != id.view || cx.keys.seated_in().is_none();
        Some(wire::encode(&Item::Keyed(wrapper.key(Seats::NONE, &wrapped, is_apart), packet)))
    });
    cx.links.send_media(cx.now, &seat.incarnation, keyed.as_deref().unwrap_or(packet));
}

fn wrapping_key(links: &Links, key: &FrameKey, id: KeyId, peer: &Incarnation) -> Option<AesKek> {
    AesKek::new(&AES_128, &*key.for_pair(links.pair_secret(peer)?, id)).ok()
}
