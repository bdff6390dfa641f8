//! `muster gateway`: one call on one radio, or on plain RTP. It stands between the peer's sound and
//! the devices, pipes or socket, and lets through what its [`Duplex`] allows.

mod keyer;
mod line;
mod options;
mod rig;
mod rtp;

use std::sync::Mutex;
use std::time::Duration;

use muster_node::{Time, now};
use muster_session::failure::Failure;
use muster_session::ports::SoundPort;
use muster_session::report::{Condition, RadioState, Report, SoundPart};
use muster_voice::{Announcement, BLOCK, BLOCK_TIME, Block, Duplex, RadioEvent};

use self::keyer::Keyer;
pub use self::keyer::{KEYER_VERB, serve_as_keyer};
pub use self::options::RadioOptions;
use self::rtp::Rtp;
use super::pace::Ticker;
use super::{Sound, lock};

/// How often speakers are told that their talk still waits.
const TELL_EVERY: Duration = Duration::from_millis(400);

pub struct Radio {
    told_of_waiting_at: Mutex<Time>,
    duplex: Mutex<Duplex>,
    far_side: FarSide,
}

enum FarSide {
    Rig(Keyer),
    Rtp(Rtp),
}

impl Radio {
    pub fn open(options: &RadioOptions) -> Result<Self, Failure> {
        let (far_side, lead) = match options.line() {
            Some(line) => (FarSide::Rig(Keyer::start(line)?), options.lead),
            None => (FarSide::Rtp(Rtp::open(options)?), 0),
        };
        let duplex = Duplex::new(Duration::from_millis(lead), Duration::from_secs(options.timeout));
        Ok(Self { duplex: Mutex::new(duplex), far_side, told_of_waiting_at: Mutex::default() })
    }

    pub fn rtp(&self) -> Option<&Rtp> {
        match &self.far_side {
            FarSide::Rtp(rtp) => Some(rtp),
            FarSide::Rig(_) => None,
        }
    }

    pub fn is_transmitting(&self) -> bool {
        lock(&self.duplex).wants_key()
    }

    /// False while the call's talk is thrown away.
    pub(super) fn takes_talk(&self) -> bool {
        lock(&self.duplex).takes_talk()
    }

    pub(super) fn announce(&self, order: Option<Announcement>) {
        lock(&self.duplex).announce(order);
    }

    pub(super) fn handle_urgent(&self) {
        lock(&self.duplex).handle_urgent();
    }

    /// From what the call plays to what the radio is given. The key is held only while this is called.
    pub(super) fn air(&self, sound: &Sound, block: &Block) -> Block {
        let faults = sound.faults();
        let has_failed = |part| faults.iter().any(|fault| fault.part == part);
        // With no way for the sound, the transmitter would only block the frequency.
        let is_mute = has_failed(SoundPart::Speaker);
        let duplex = &mut *lock(&self.duplex);
        let is_keyed = match &self.far_side {
            FarSide::Rig(keyer) => {
                let state = keyer.state();
                state.trouble.inspect(|_| duplex.handle_failure());
                state.is_keyed
            }
            FarSide::Rtp(_) => duplex.wants_key(),
        };
        // Talk waits for a lost network as for a lost rig.
        let is_cut_off = self.rtp().is_some() && has_failed(SoundPart::Radio);
        let block = duplex.air(now(), block, is_keyed && !is_cut_off);
        if let FarSide::Rig(keyer) = &self.far_side {
            keyer.hold(duplex.wants_key() && !is_mute);
        }
        if let Some((session, number)) = sound.session.get().zip(duplex.poll_announced()) {
            session.post(move |session, cx| session.handle_aired(cx, number));
        }
        if duplex.has_order() {
            sound.inbox.need.renew();
        }
        let unaired = duplex.take_unaired();
        if let Some(session) = sound.session.get().filter(|_| !unaired.is_empty()) {
            session.post(move |session, cx| session.tell_of_unaired(cx, &unaired));
        }
        let told_at = &mut *lock(&self.told_of_waiting_at);
        let since = duplex.waiting_since().filter(|_| now() - *told_at >= TELL_EVERY);
        if let Some((session, since)) = sound.session.get().zip(since) {
            let is_keying = duplex.wants_key();
            session.post(move |session, cx| session.tell_of_waiting(cx, since, is_keying));
            *told_at = now();
        }
        tell(sound, duplex);
        block
    }

    /// From what the radio gives to an earlier block, and whether the call should hear that.
    /// With no block the source is pausing, and its squelch is closed unless the rig says otherwise.
    pub(super) fn hear(&self, sound: &Sound, given: Option<(Time, &Block)>) -> (Time, Block, bool) {
        let is_open = match &self.far_side {
            FarSide::Rig(keyer) => keyer.state().is_open,
            FarSide::Rtp(_) => None,
        };
        let duplex = &mut *lock(&self.duplex);
        let heard = match given {
            Some(given) => duplex.hear(now(), given, is_open),
            None => duplex.hear(now(), (now(), &[0.0; BLOCK]), is_open.or(Some(false))),
        };
        tell(sound, duplex);
        heard
    }

    /// Keeps the receiver's time while its source gives nothing, until the process ends. So a
    /// transmission ends, its last blocks go out, and a busy frequency is still noticed.
    pub(super) fn listen_through_pauses(&self, sound: &Sound) {
        let mut pace = Ticker::new(BLOCK_TIME);
        loop {
            pace.wait();
            if sound.is_source_pausing() {
                let (captured, block, is_wanted) = self.hear(sound, None);
                sound.encode(captured, &block, is_wanted);
            }
        }
    }

    /// Reports whether the rig obeys.
    pub(super) fn review(&self, sound: &Sound) {
        let FarSide::Rig(keyer) = &self.far_side else { return };
        match keyer.state().trouble {
            Some(cause) => {
                let message = format!("Cannot work the radio: {cause}. Still trying.");
                sound.report(SoundPart::Radio, Condition::Failed, message)
            }
            None => sound.report(SoundPart::Radio, Condition::Working, "The radio answers."),
        }
    }
}

fn tell(sound: &Sound, duplex: &mut Duplex) {
    while let Some(event) = duplex.poll_event() {
        let state = match event {
            RadioEvent::Idle => RadioState::Idle,
            RadioEvent::Transmitting => RadioState::Transmitting,
            RadioEvent::Receiving => RadioState::Receiving,
            RadioEvent::TimedOut => RadioState::TimedOut,
            RadioEvent::StuckOpen => RadioState::StuckOpen,
            RadioEvent::Dropped => RadioState::Dropped,
        };
        sound.announce(Report::Radio { state });
    }
}
