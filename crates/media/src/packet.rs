//! What media sends over a link: a packet is a run of items.

use std::collections::BTreeMap;

use muster_link::{Incarnation, Links, MAX_MEDIA, Time};
use muster_membership::ViewNumber;
use serde::{Deserialize, Serialize};

/// One part of a packet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Item<'a> {
    /// An encrypted frame.
    Frame(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The listener cannot decrypt what it gets, and this is the newest view whose key it has.
    Holds(ViewNumber),
    /// The listener has the key that it lacked.
    CaughtUp,
}

impl<'a> Item<'a> {
    /// The items of `packet`, up to the first that makes no sense.
    pub fn all(mut packet: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (item, rest) = postcard::take_from_bytes(packet).ok()?;
            packet = rest;
            Some(item)
        })
    }
}

/// Gathers items, so that those for one peer share a packet.
#[derive(Default)]
pub struct Outbox {
    packets: BTreeMap<Incarnation, Vec<u8>>,
}

impl Outbox {
    /// Adds an item, and sends what was there before if both don't fit in a packet.
    pub fn push(&mut self, now: Time, links: &mut Links, to: Incarnation, item: Item) {
        let packet = self.packets.entry(to).or_default();
        let before = packet.len();
        postcard::to_io(&item, &mut *packet).expect("a vector takes any item");
        if packet.len() > MAX_MEDIA {
            links.send_media(now, &to, &packet[..before]);
            packet.drain(..before);
        }
    }

    /// Sends everything.
    pub fn flush(&mut self, now: Time, links: &mut Links) {
        while let Some((to, packet)) = self.packets.pop_first() {
            links.send_media(now, &to, &packet);
        }
    }
}
