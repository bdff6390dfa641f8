//! The audio of one call: the state machine that its owner drives.

use std::collections::VecDeque;

use muster_link::{DeviceId, Incarnation, Links, Time};
use muster_membership::{KeyEvent, Probe, ViewNumber};

use crate::frame::Frame;
use crate::keychain::Keychain;
use crate::listening::Listening;
use crate::packet::{Item, Outbox};
use crate::speaking::Speaking;

/// The audio of one incarnation in one call.
///
/// After any `&mut` call, drain [`Self::poll_event`] and the links, and call
/// [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub struct Media {
    shared: Shared,
    speaking: Speaking,
    listening: Listening,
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

/// What both halves use.
struct Shared {
    probe: Probe,
    keys: Keychain,
    /// The keychain's next expiry, which is asked for far more often than it changes.
    expiry: Option<Time>,
    outbox: Outbox,
    events: VecDeque<MediaEvent>,
}

/// What either half needs while it handles one input.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub probe: Probe,
    pub links: &'a mut Links,
    pub keys: &'a mut Keychain,
    pub events: &'a mut VecDeque<MediaEvent>,
    outbox: &'a mut Outbox,
}

impl Media {
    /// Media for the seat of `device` and `incarnation`.
    pub fn new(device: DeviceId, incarnation: Incarnation, probe: Probe) -> Self {
        let keys = Keychain::new((device, incarnation));
        let (outbox, events) = Default::default();
        let shared = Shared { probe, keys, expiry: None, outbox, events };
        Self { shared, speaking: Speaking::default(), listening: Listening::default() }
    }

    /// Takes news of views and keys.
    pub fn handle_key(&mut self, now: Time, links: &mut Links, event: KeyEvent) {
        self.expire(now);
        self.shared.keys.handle(now, event);
        self.shared.expiry = self.shared.keys.next_expiry();
        let mut cx = self.shared.context(now, links);
        self.listening.handle_keys(&mut cx);
        cx.flush();
    }

    /// Takes a [`muster_link::LinkEvent::Media`].
    pub fn handle_packet(
        &mut self,
        now: Time,
        links: &mut Links,
        from: Incarnation,
        packet: &[u8],
    ) {
        let mut cx = self.shared.context(now, links);
        for item in Item::all(packet) {
            match item {
                Item::Frame(sframe) => self.listening.handle_frame(&mut cx, from, sframe),
                Item::Holds(view) => self.speaking.handle_holds(&mut cx, from, view),
                Item::CaughtUp => self.speaking.handle_caught_up(&from),
            }
        }
        cx.flush();
    }

    /// Sends a frame to all who may hear it. With no usable key, it is dropped.
    pub fn speak(&mut self, now: Time, links: &mut Links, frame: &Frame) {
        self.handle_timeout(now, links);
        let mut cx = self.shared.context(now, links);
        self.speaking.speak(&mut cx, frame);
        cx.flush();
    }

    /// Sends no more of our own frames to these devices, which hear us in another call.
    pub fn exclude(&mut self, devices: &[DeviceId]) {
        self.speaking.exclude(devices);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Time, _links: &mut Links) {
        if self.shared.expiry.is_some_and(|at| at <= now) {
            self.expire(now);
        }
    }

    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.shared.expiry
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<MediaEvent> {
        self.shared.events.pop_front()
    }

    fn expire(&mut self, now: Time) {
        self.shared.keys.expire(now);
        self.shared.expiry = self.shared.keys.next_expiry();
        self.speaking.expire(now);
        self.listening.expire(now, &self.shared.keys);
    }
}

impl Shared {
    fn context<'a>(&'a mut self, now: Time, links: &'a mut Links) -> Context<'a> {
        let Self { probe, keys, outbox, events, .. } = self;
        Context { now, probe: *probe, links, keys, events, outbox }
    }
}

impl Context<'_> {
    /// Sends `item` once this input has been handled.
    pub fn send(&mut self, to: Incarnation, item: Item) {
        self.outbox.push(self.now, self.links, to, item);
    }

    fn flush(&mut self) {
        self.outbox.flush(self.now, self.links);
    }
}
