//! Frames, key switches and routes of one call. Nothing here does I/O or reads a clock.
#![allow(unused_variables)]

use muster_link::{DeviceId, Incarnation, Links, Time};
use muster_membership::{KeyEvent, Probe, ViewNumber};

/// The longest frame.
pub const MAX_FRAME: usize = 1_000;

/// 20 ms of one speaker's sound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Counts the speaker's 20 ms periods, silent ones too. It rises while the speaker's process runs.
    pub sequence: u32,
    /// Opaque to Muster.
    pub payload: Vec<u8>,
}

/// One encryption of a frame, with the link's seal off. Reported only to the lab.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The view whose key it is under.
    pub view: ViewNumber,
    /// The frame's sequence number.
    pub sequence: u32,
    /// Whether any member of the sender's newest certified view is meant to get it.
    pub to_members: bool,
    /// The SFrame ciphertext, header included.
    pub sframe: Vec<u8>,
}

/// What media tells its owner.
#[derive(Debug)]
pub enum MediaEvent {
    /// A frame from this speaker, decrypted, for the first time.
    Play(DeviceId, Frame),
    /// This peer uses a view that we lack.
    Behind(Incarnation, ViewNumber),
    /// Only with [`Probe::trace`].
    Sealed(Sealed),
}

/// The audio of one incarnation in one call.
pub struct Media {}

impl Media {
    /// Media for the seat of `device` and `incarnation`.
    pub fn new(device: DeviceId, incarnation: Incarnation, probe: Probe) -> Self {
        todo!()
    }
    /// Takes news of views and keys.
    pub fn handle_key(&mut self, now: Time, links: &mut Links, event: KeyEvent) {
        todo!()
    }
    /// Takes a [`muster_link::LinkEvent::Media`].
    pub fn handle_packet(
        &mut self,
        now: Time,
        links: &mut Links,
        from: Incarnation,
        packet: &[u8],
    ) {
        todo!()
    }
    /// Sends a frame to all who may hear it. With no usable key, it is dropped.
    pub fn speak(&mut self, now: Time, links: &mut Links, frame: &Frame) {
        todo!()
    }
    /// Sends no more of our own frames to these devices, which hear us in another call.
    pub fn exclude(&mut self, devices: &[DeviceId]) {
        todo!()
    }
    /// Runs the timers that are due, and sends what has been gathered for forwarding.
    pub fn handle_timeout(&mut self, now: Time, links: &mut Links) {
        todo!()
    }
    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        todo!()
    }
    /// The next event.
    pub fn poll_event(&mut self) -> Option<MediaEvent> {
        todo!()
    }
}
