//! What media sends over a link: a packet is a run of items.

use std::time::Duration;

use muster_link::cache::{FlatMap, warm};
use muster_link::{Digest, Incarnation, Links, MAX_MEDIA, Time, ms};
use muster_membership::ViewNumber;
use serde::{Deserialize, Serialize};

use crate::frame::KeyId;
use crate::seats::Seats;

/// The longest that an item waits for company: one frame, and time for our own to come first.
pub const HOLD: Duration = ms(22);
/// The share of a capped uplink that media may take, in percent. Views and votes need the rest.
const SHARE: u64 = 75;
/// The bytes that IP, UDP and the link add to a packet.
pub const PACKET_OVERHEAD: usize = 56;

/// One part of a packet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Item<'a> {
    /// An encrypted frame.
    Frame(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The listener lacks the recipient's keys from this view on, and this is an HPKE key for them.
    Lacks(ViewNumber, #[serde(with = "serde_bytes")] &'a [u8]),
    /// One of the sender's keys: its id, its view's hash, and its secret, sealed for the recipient.
    Key(KeyId, Digest, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The sender's own frame, to play and to pass on to these seats of the frame's view.
    Forward(#[serde(with = "serde_bytes")] &'a [u8], Seats),
    /// How the listener hears the recipient.
    Report(Report),
}

/// What a listener has played of one speaker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The highest sequence number.
    pub newest: u32,
    /// Bit `i` is set if frame `newest - i` has not come.
    pub missing: u16,
    /// Nothing has come for a while: the speaker has stopped, or the route has.
    pub stalled: bool,
    /// Direct frames come later and later.
    pub slowing: bool,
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

impl Report {
    /// Whether a later frame has come, but not this one.
    pub fn skipped(&self, sequence: u32) -> bool {
        let age = self.newest.checked_sub(sequence);
        age.and_then(|age| self.missing.checked_shr(age)).is_some_and(|bits| bits & 1 == 1)
    }
}

/// Gathers items, so that those for one peer share a packet.
#[derive(Default)]
pub struct Outbox {
    /// An empty packet is a buffer kept for next time.
    packets: FlatMap<Incarnation, Vec<u8>>,
    /// Whose packets may not wait.
    urgent: Vec<Incarnation>,
    /// When the others must leave.
    due: Option<Time>,
    /// When our share of a capped uplink will have carried all that was added.
    idle_at: Time,
}

impl Outbox {
    /// Adds an item that leaves with the next [`Self::flush_urgent`].
    pub fn send(&mut self, now: Time, links: &mut Links, to: Incarnation, item: Item) {
        self.push(now, links, to, item);
        self.urgent.push(to);
    }

    /// Adds an item that may wait for [`HOLD`].
    pub fn hold(&mut self, now: Time, links: &mut Links, to: Incarnation, item: Item) {
        self.push(now, links, to, item);
        self.due.get_or_insert(now + HOLD);
    }

    fn push(&mut self, now: Time, links: &mut Links, to: Incarnation, item: Item) {
        let packet = self.packets.entry(to).or_default();
        let before = packet.len();
        postcard::to_io(&item, &mut *packet).expect("a vector takes any item");
        if let Some(capacity) = links.uplink() {
            let bytes = packet.len() - before + if before == 0 { PACKET_OVERHEAD } else { 0 };
            let micros = bytes as u64 * 800_000_000 / (u64::from(capacity) * SHARE).max(1);
            self.idle_at = self.idle_at.max(now) + Duration::from_micros(micros);
        }
        if packet.len() > MAX_MEDIA {
            links.send_media(now, &to, &packet[..before]);
            packet.drain(..before);
        }
    }

    pub fn flush_urgent(&mut self, now: Time, links: &mut Links) {
        for to in self.urgent.drain(..) {
            if let Some(packet) = self.packets.get_mut(&to) {
                transmit(now, links, &to, packet);
            }
        }
    }

    /// Sends everything, in the order of the recipients' incarnations.
    pub fn flush(&mut self, now: Time, links: &mut Links) {
        self.packets.iter_mut().for_each(|(to, packet)| transmit(now, links, to, packet));
        self.urgent.clear();
        self.due = None;
    }

    pub fn warm(&self) {
        warm(self.packets.as_slice());
    }

    /// How far media is ahead of its share of a capped uplink.
    pub fn backlog(&self, now: Time) -> Duration {
        self.idle_at - now
    }

    /// When [`Self::flush`] must be called.
    pub fn due(&self) -> Option<Time> {
        self.due
    }

    /// Frees the empty buffers, and discards what waits for anybody who is not `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(&Incarnation) -> bool) {
        self.packets.retain(|to, packet| !packet.is_empty() && wanted(to));
    }
}

fn transmit(now: Time, links: &mut Links, to: &Incarnation, packet: &mut Vec<u8>) {
    if !packet.is_empty() {
        links.send_media(now, to, packet);
        packet.clear();
    }
}
