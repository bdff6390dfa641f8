//! What the session asks of real sound. All of it runs on the peer's thread, and so never waits.

use std::ops::DerefMut;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use muster_host::lock;
use muster_node::{DeviceId, Frame, Kind, Time};
use muster_session::failure::{Failure, Reason};
use muster_session::message::Message;
use muster_session::ports::{Decoded, Label, Recording, SoundPort};
use muster_session::report::{Condition, SoundPart, SoundState};
use muster_voice::{Announcement, Clip, Route, Talk, Tone};

use super::radio::Radio;
use super::recorder::fresh_nonce;
use super::{HUNG, Sound, TalkGuard, ToPlay, message, pace, speaking};

/// How long an urgent press is sure of frames after each review: enough to outlast a lossy link.
const FILL: Duration = Duration::from_secs(2);
/// What pipes play of another gateway: 3 dB less, so that sound which goes round between the two dies
/// away. They cannot leave it out as a radio does, since programs talk with each other through them.
const LOSS: f32 = std::f32::consts::FRAC_1_SQRT_2;
const KEPT_IN_MEMORY: &str = "Up to two hours of talk are kept in memory until that works again.";

impl SoundPort for Sound {
    fn talk(&self) -> Box<dyn DerefMut<Target = Talk> + '_> {
        let mut talk = lock(&self.talk);
        if talk.tick(muster_node::now()) {
            self.sound(Tone::Unheard);
        }
        Box::new(TalkGuard(self, talk))
    }

    fn sound(&self, tone: Tone) {
        if self.options.plays_aloud() {
            self.play_tone(tone);
        }
    }

    fn play_tone(&self, tone: Tone) {
        self.need.renew();
        let _ = self.inbox.try_send(ToPlay::Tone(tone));
    }

    fn announce(&self, clip: Option<Arc<Clip>>) {
        self.need.renew();
        let _ = self.inbox.try_send(ToPlay::Announce(clip));
    }

    fn air(&self, order: Option<Announcement>) {
        self.radio.as_ref().expect("it is asked only of a radio").announce(order);
        self.need.renew();
        self.inbox.need.renew();
    }

    fn handle_frame(&self, came: Time, speaker: DeviceId, frame: Frame, route: Route) {
        if !self.options.only_records() {
            let _ = self.inbox.try_send(ToPlay::Frame(came, speaker, frame, route));
        }
    }

    fn frames_wanted_at(&self, now: Time) -> Option<Time> {
        pace::wanted_at(Time::from_micros(self.mixes_at.load(Ordering::Relaxed)), now)
    }

    fn cut(&self, mark: Time) {
        self.mark.fetch_max(mark.as_micros(), Ordering::Relaxed);
    }

    fn step(&self, sequence: u32, bytes: usize) {
        let mut bitrate_level = lock(&self.bitrate_level);
        *bitrate_level = (
            sequence,
            if bitrate_level.0 == sequence { bitrate_level.1.min(bytes) } else { bytes },
        );
    }

    fn handle_calls(&self, has_calls: bool, has_company: bool) {
        if has_calls {
            self.need.renew();
        }
        self.company.store(has_company, Ordering::Relaxed);
    }

    fn states(&self) -> Vec<SoundState> {
        lock(&self.states).clone()
    }

    fn faults(&self) -> Vec<SoundState> {
        let mut states = self.states();
        states.retain(|state| state.condition != Condition::Working && !self.lends(state.part));
        states.sort_by_key(|state| state.part as u8);
        states
    }

    fn has_microphone(&self) -> bool {
        match self.lends(SoundPart::Microphone) {
            true => self.page_microphone.load(Ordering::Relaxed),
            false => self.faults().iter().all(|fault| fault.part != SoundPart::Microphone),
        }
    }

    fn has_speaker(&self) -> bool {
        // The lock is kept, so that this report cannot overtake that of the output's return.
        let mut blocked_since = lock(&self.blocked_since);
        if blocked_since.take_if(|since| muster_node::now() > *since + HUNG).is_some() {
            let message = "The loudspeaker or recording takes no sound. The call goes on.";
            self.report(SoundPart::Speaker, Condition::Failed, message);
        }
        if let Some(recorder) = &self.recorder {
            let (condition, message) = match (recorder.trouble(), recorder.loss()) {
                (Some(cause), _) => (Condition::Failed, format!("{cause}. {KEPT_IN_MEMORY}")),
                (None, Some(loss)) => (Condition::Working, format!("The recorder works. {loss}.")),
                (None, None) => (Condition::Working, "The recorder works.".into()),
            };
            self.report(SoundPart::Recorder, condition, message);
        }
        self.radio.iter().for_each(|radio| radio.review(self));
        let output =
            if self.options.only_records() { SoundPart::Recorder } else { SoundPart::Speaker };
        self.faults().iter().all(|fault| fault.part != output && fault.part != SoundPart::Radio)
            && self.radio.as_ref().is_none_or(Radio::takes_talk)
    }

    fn is_unattended(&self) -> bool {
        self.options.kind() != Kind::Person
    }

    fn has_radio(&self) -> bool {
        self.radio.is_some()
    }

    fn gain_for(&self, kind: &dyn Fn() -> Option<Kind>) -> Option<f32> {
        match &self.options.radio {
            Some(radio) if !radio.patch => kind().filter(|it| *it != Kind::Radio).map(|_| 1.0),
            None if self.options.is_piped_both_ways() => {
                Some(if matches!(kind(), Some(Kind::Gateway | Kind::Radio)) { LOSS } else { 1.0 })
            }
            _ => Some(1.0),
        }
    }

    fn carry_urgent(self: Arc<Self>) {
        if lock(&self.fills_until).replace(muster_node::now() + FILL).is_none() {
            thread::spawn(move || speaking::fill_in(&self));
        }
    }

    fn handle_urgent(&self, speaker: DeviceId) {
        self.radio.iter().for_each(Radio::handle_urgent);
        let _ = self.inbox.try_send(ToPlay::Urgent(speaker));
    }

    fn check_output(&self) -> Result<(), Failure> {
        let problem = "this device has nothing to play it on: no loudspeaker works, and no page";
        let is_heard = self.has_speaker() && !self.options.only_records();
        is_heard.then_some(()).ok_or_else(|| Reason::NoSound.because(problem))
    }

    fn replay(&self, clip: Option<Arc<Clip>>) {
        let is_clip = clip.is_some();
        if self.inbox.try_send(ToPlay::Replay(clip)).is_err() && is_clip {
            self.session.get().inspect(|it| it.post(|session, _| session.end_replay(false)));
        }
    }

    fn decode(&self, clip: Arc<Clip>, then: Decoded) {
        let Some(session) = self.session.get().cloned() else { return };
        thread::spawn(move || {
            let message = Message::from_iter(clip.samples());
            session.post(|session, cx| then(session, cx, message));
        });
    }

    fn play_messages(self: Arc<Self>) {
        thread::spawn(move || message::play(&self, self.session.wait()));
    }

    fn records(&self) -> bool {
        self.recorder.is_some()
    }

    fn record(&self, began: Time, label: &dyn Fn() -> Label) -> Option<Box<dyn Recording>> {
        let label = || Label { nonce: fresh_nonce(), ..label() };
        Some(Box::new(self.recorder.as_ref()?.begin(began, label)?))
    }
}
