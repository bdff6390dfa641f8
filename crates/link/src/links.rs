//! All the links of one incarnation in one call.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::time::Duration;

use crate::{CallId, Digest, Incarnation, Random, Time};

/// The longest payload of [`Links::send_media`], on any path.
pub const MAX_MEDIA: usize = 1_150;
/// The longest payload of a knock.
pub const MAX_KNOCK: usize = 1_100;
/// The longest payload of an answer. Knocks are padded so that no answer is longer.
pub const MAX_ANSWER: usize = 320;
/// The longest reliable message.
pub const MAX_MESSAGE: usize = 256 * 1024;
/// The longest status.
pub const MAX_STATUS: usize = 24;

/// All the links of one incarnation in one call.
///
/// After any `&mut` call, drain [`Self::poll_event`] and [`Self::poll_transmit`], and call
/// [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub struct Links {}

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A fellow member. It gets a heartbeat this often, may serve as a relay, and is relayed for.
    Member(Duration),
    /// Anyone else. It gets only what is sent to it, and replies to its probes.
    Guest,
}

/// What is known of one link.
#[derive(Clone, Copy, Debug)]
pub struct Health {
    /// When [`Links::open`] created it.
    pub opened_at: Time,
    /// When the last fresh, authentic packet came. `None` until the peer has echoed a challenge.
    pub heard_at: Option<Time>,
    /// The latest moment at which the link is known to have worked both ways, relayed or not.
    pub in_touch_at: Option<Time>,
    /// Smoothed round trip. Before the first sample, that of the other links, or a default.
    pub round_trip: Duration,
    /// Recent share of packets lost, from 0 to 1.
    pub loss: f32,
    /// Whether packets go straight to the peer, and not through a relay.
    pub direct: bool,
    /// The proven address, or else the last hint.
    pub address: Option<SocketAddr>,
}

/// Something that arrived.
#[derive(Debug)]
pub enum LinkEvent {
    /// A whole reliable message. Messages come in any order, and rarely twice.
    Message(Incarnation, Vec<u8>),
    /// A media payload, at most once.
    Media(Incarnation, Vec<u8>),
    /// The peer's status: its first, or one that is newer than the last and differs from it.
    Status(Incarnation, Vec<u8>),
    /// Somebody who knows one of the gates asks for first contact.
    Knock(Knock),
    /// The answer to one of our knocks.
    Answer {
        /// Where the knock went.
        from: SocketAddr,
        /// Equal to the answerer's [`Knock::binding`].
        binding: Digest,
        /// What it said.
        payload: Vec<u8>,
    },
}

/// A first contact, which [`Links::answer`] may answer once.
#[derive(Debug)]
pub struct Knock {
    /// Its source address, unproven.
    pub from: SocketAddr,
    /// The gate that it passed.
    pub gate: CallId,
    /// Unique to the knocker's handshake: signing it shows that an answer is fresh.
    pub binding: Digest,
    /// What it said. It may be a replay.
    pub payload: Vec<u8>,
}

/// A UDP payload to send.
#[derive(Debug)]
pub struct Transmit {
    /// The destination.
    pub to: SocketAddr,
    /// With IP and UDP headers, at most 1,280 bytes.
    pub bytes: Vec<u8>,
}

impl Links {
    /// Draws a new incarnation.
    pub fn new(random: Random) -> Self {
        todo!()
    }
    /// Our own incarnation.
    pub fn incarnation(&self) -> Incarnation {
        todo!()
    }

    /// Opens the link with no handshake, or updates its role. `hint` is used while no address is
    /// proven, or the proven one is silent.
    pub fn open(&mut self, now: Time, peer: Incarnation, role: Role, hint: Option<SocketAddr>) {
        todo!()
    }
    /// Forgets a link. Opening it again later is safe.
    pub fn close(&mut self, peer: &Incarnation) {
        todo!()
    }
    /// Every open link's peer, in a repeatable order.
    pub fn peers(&self) -> impl Iterator<Item = Incarnation> + '_ {
        std::iter::empty()
    }
    /// `None` if the link is not open.
    pub fn health(&self, peer: &Incarnation) -> Option<Health> {
        todo!()
    }
    /// Asks now for a reply, which refreshes both ends' health and status.
    pub fn probe(&mut self, now: Time, peer: &Incarnation) {
        todo!()
    }
    /// Sets what heartbeats, probes and their replies say about us.
    pub fn set_status(&mut self, status: &[u8]) {
        todo!()
    }

    /// Delivers `message`, or gives up after a few seconds. Does nothing if the link is not open,
    /// or the same bytes are still on their way to that peer.
    pub fn send(&mut self, now: Time, to: &Incarnation, message: &[u8]) {
        todo!()
    }
    /// Like [`Self::send`] to each, for a message that proves its own origin: it may be spread by
    /// other members, and then appears to come from one of them.
    pub fn broadcast(&mut self, now: Time, to: &[Incarnation], message: &[u8]) {
        todo!()
    }
    /// Sends `payload` once, ahead of all messages.
    pub fn send_media(&mut self, now: Time, to: &Incarnation, payload: &[u8]) {
        todo!()
    }
    /// The uplink's capacity in bits a second, once it has been seen to be a limit.
    pub fn uplink(&self) -> Option<u32> {
        todo!()
    }

    /// Sets the calls whose knocks pass.
    pub fn set_gates(&mut self, gates: &[CallId]) {
        todo!()
    }
    /// Sends one knock. The caller repeats it, which is cheap while the payload stays the same.
    pub fn knock(&mut self, now: Time, gate: CallId, to: SocketAddr, payload: &[u8]) {
        todo!()
    }
    /// Answers a knock, once.
    pub fn answer(&mut self, now: Time, knock: Knock, payload: &[u8]) {
        todo!()
    }

    /// Takes a datagram if it is for these links. Otherwise returns false and leaves it unchanged.
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &mut [u8]) -> bool {
        todo!()
    }
    /// Briefly keeps a datagram that nobody took, in case its link is about to be opened.
    pub fn handle_stray(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        todo!()
    }
    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Time) {
        todo!()
    }
    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        todo!()
    }
    /// The next arrival.
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        todo!()
    }
    /// The next datagram that may leave at `now`.
    pub fn poll_transmit(&mut self, now: Time) -> Option<Transmit> {
        todo!()
    }
}
