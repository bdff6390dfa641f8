//! The audio of one call: the state machine that its owner drives.

use std::collections::VecDeque;
use std::time::Duration;

use muster_keys::{EpochSecret, Holder};
use muster_link::{DeviceId, Digest, Incarnation, Links, Random, Time, ms};
use muster_membership::{KeyEvent, Probe, SeatIndex, ViewNumber};

use crate::frame::Frame;
use crate::handing::Handing;
use crate::keychain::Keychain;
use crate::lanes::Lanes;
use crate::listening::Listening;
use crate::packet::{HOLD, Item, Outbox};
use crate::seats::Seats;
use crate::speaking::Speaking;

/// With a longer backlog a frame would come too late, and would only delay the next.
const OVERLOADED: Duration = ms(135);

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
    /// The same: we have drawn, or been handed, a secret for frames of the view with this hash.
    Secret(ViewNumber, Digest, EpochSecret),
}

/// One encryption of a frame, with the link's seal off. Reported only to the lab.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The view that it names.
    pub view: ViewNumber,
    /// The frame's sequence number.
    pub sequence: u32,
    /// The seats of that view for whom it was encrypted.
    pub to: Vec<SeatIndex>,
    /// The SFrame ciphertext, header included.
    pub sframe: Vec<u8>,
}

/// Who hears whom at this moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hearing {
    /// Those whose frames are being played here.
    pub speakers: Vec<DeviceId>,
    /// How many listeners report that they play ours. `None` while we send none.
    pub heard_by: Option<usize>,
}

/// What both halves use.
struct Shared {
    probe: Probe,
    keys: Keychain,
    lanes: Lanes,
    handing: Handing,
    /// Their next expiry, which is asked for far more often than it changes.
    expiry: Option<Time>,
    outbox: Outbox,
    events: VecDeque<MediaEvent>,
}

/// What either half needs while it handles one input.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub probe: Probe,
    /// Whether our own next frame is expected within a period.
    pub talking: bool,
    pub links: &'a mut Links,
    pub keys: &'a mut Keychain,
    pub lanes: &'a mut Lanes,
    pub handing: &'a mut Handing,
    pub events: &'a mut VecDeque<MediaEvent>,
    pub outbox: &'a mut Outbox,
}

impl Media {
    /// Media for the seat of `me`.
    pub fn new(me: Holder, probe: Probe, mut random: Random) -> Self {
        let (keys, lanes) = (Keychain::new(me), Lanes::new(random.fork()));
        let (handing, (outbox, events)) = (Handing::new(random), Default::default());
        let shared = Shared { probe, keys, lanes, handing, expiry: None, outbox, events };
        Self { shared, speaking: Speaking::default(), listening: Listening::default() }
    }

    /// Takes news of views and keys.
    pub fn handle_key(&mut self, now: Time, links: &mut Links, event: KeyEvent) {
        let Shared { keys, lanes, .. } = &mut self.shared;
        let before = keys.certified_number();
        if let KeyEvent::Certified(view) | KeyEvent::Keyed(view, _) = &event
            && keys.certify(now, links, view.clone())
        {
            lanes.close(now);
            self.speaking.handle_view(before, view);
        }
        match event {
            KeyEvent::Staged(view, secret) => keys.stage(view, &secret),
            KeyEvent::Keyed(view, secret) => {
                self.speaking.handle_key(now, keys.adopted());
                keys.adopt(now, view.clone(), &secret);
                if view.number == keys.certified_number() {
                    lanes.open(now, view, &keys.me.1, secret);
                }
            }
            KeyEvent::Certified(_) => {}
        }
        self.expire(now);
        self.step(now, links, |cx, speaking, listening| {
            listening.handle_keys(cx);
            speaking.flush(cx, listening);
        });
    }

    /// Takes a [`muster_link::LinkEvent::Media`].
    pub fn handle_packet(
        &mut self,
        now: Time,
        links: &mut Links,
        from: Incarnation,
        packet: &[u8],
    ) {
        self.step(now, links, |cx, speaking, listening| {
            for item in Item::all(packet) {
                match item {
                    Item::Frame(sframe) => {
                        listening.handle_frame(cx, from, sframe, Seats::default())
                    }
                    Item::Forward(sframe, onward) => {
                        listening.handle_frame(cx, from, sframe, onward)
                    }
                    Item::Lacks(view, public) => speaking.handle_lacks(cx, from, view, public),
                    Item::Key(id, view, sealed) => {
                        listening.handle_key(cx, from, (id, view), sealed)
                    }
                    Item::Report(report) => speaking.handle_report(cx, from, report),
                }
            }
        });
    }

    /// Sends a frame to all who may hear it. With no seat and no companions, it is dropped.
    pub fn speak(&mut self, now: Time, links: &mut Links, frame: &Frame) {
        self.step(now, links, |cx, speaking, listening| {
            speaking.speak(cx, listening, frame);
            cx.outbox.flush(now, cx.links);
        });
    }

    /// Says whether anybody listens here. One who has hung up asks for no key.
    pub fn set_off_hook(&mut self, off_hook: bool) {
        self.listening.on_hook = !off_hook;
    }

    /// Says whether this peer reaches a quorum. Only those of a minority talk on with the dropped.
    pub fn set_quorate(&mut self, now: Time, quorate: bool) {
        if self.shared.keys.companions.set_quorate(now, quorate) {
            self.expire(now);
        }
    }

    /// Sends no more of our own frames to these devices, which hear us in another call.
    pub fn exclude(&mut self, devices: &[DeviceId]) {
        self.speaking.exclude(devices);
    }

    /// Whom we hear, and how many hear us.
    pub fn hearing(&self, now: Time) -> Hearing {
        Hearing {
            speakers: self.listening.talkers(now).map(|(_, device)| device).collect(),
            heard_by: self.speaking.heard_by(now, &self.listening),
        }
    }

    /// Runs the timers that are due, and sends what has been gathered for forwarding.
    pub fn handle_timeout(&mut self, now: Time, links: &mut Links) {
        self.step(now, links, |cx, _, listening| {
            listening.watch(cx);
            cx.handing.expire(now);
            if cx.outbox.due().is_some_and(|due| due <= now) {
                cx.outbox.flush(now, cx.links);
            }
        });
    }

    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        let Shared { expiry, handing, outbox, .. } = &self.shared;
        [*expiry, handing.next_expiry(), outbox.due(), self.listening.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// How long packets and timers may wait for the next wake. `None` while nobody is heard.
    /// `heard` is the sum of [`Self::talkers`] over all the device's calls.
    pub fn patience(&self, now: Time, heard: usize) -> Option<Duration> {
        self.listening.patience(now, self.is_talking(now), heard)
    }

    /// About how many others talk.
    pub fn talkers(&self, now: Time) -> usize {
        self.listening.count(now)
    }

    /// Whether so many talk that even a hurried listener should read several packets at a time.
    pub fn is_crowded(&self) -> bool {
        self.listening.is_crowded()
    }

    /// Starts to fetch what a period's frames will need: see [`muster_link::cache`].
    pub fn warm(&self, now: Time, links: &Links) {
        self.listening.warm();
        self.speaking.warm();
        self.shared.outbox.warm();
        self.shared.keys.warm();
        links.warm(now);
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<MediaEvent> {
        self.shared.events.pop_front()
    }

    /// Handles one input: with no key that is past its time, and leaving nothing urgent unsent.
    fn step(
        &mut self,
        now: Time,
        links: &mut Links,
        work: impl FnOnce(&mut Context, &mut Speaking, &mut Listening),
    ) {
        if self.shared.expiry.is_some_and(|at| at <= now) {
            self.expire(now);
        }
        let talking = self.is_talking(now);
        let Shared { probe, keys, lanes, handing, outbox, events, .. } = &mut self.shared;
        let mut cx =
            Context { now, probe: *probe, talking, links, keys, lanes, handing, events, outbox };
        work(&mut cx, &mut self.speaking, &mut self.listening);
        outbox.flush_urgent(now, links);
    }

    /// Whether our own next frame is due within a period, or only just overdue.
    fn is_talking(&self, now: Time) -> bool {
        self.speaking.silence(now).is_some_and(|silence| silence <= HOLD)
    }

    fn expire(&mut self, now: Time) {
        let Shared { keys, lanes, expiry, outbox, .. } = &mut self.shared;
        keys.expire(now);
        lanes.expire(now);
        *expiry = keys.next_expiry().into_iter().chain(lanes.next_expiry()).min();
        outbox.retain(|peer| keys.is_member(peer));
        self.speaking.expire(keys);
        self.listening.expire(now, keys);
    }
}

impl Context<'_> {
    /// How long what is sent now must wait for a capped uplink.
    pub fn backlog(&self) -> Duration {
        self.outbox.backlog(self.now).max(self.links.backlog(self.now))
    }

    /// Whether media is so far beyond its share that frames and reports are better dropped here.
    /// Other traffic doesn't count: speech must not fall silent for it.
    pub fn is_overloaded(&self) -> bool {
        self.outbox.backlog(self.now) > OVERLOADED
    }

    /// Sends `item` once this input has been handled.
    pub fn send(&mut self, to: Incarnation, item: Item) {
        self.outbox.send(self.now, self.links, to, item);
    }

    /// Sends what may not wait now, so that the next item for the same peer gets its own packet.
    pub fn end_packets(&mut self) {
        self.outbox.flush_urgent(self.now, self.links);
    }

    /// Sends `item` with our next frame, or within a period.
    pub fn hold(&mut self, to: Incarnation, item: Item) {
        self.outbox.hold(self.now, self.links, to, item);
    }
}
