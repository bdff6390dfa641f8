//! Real sound: one thread feeds the mouth, another drains the ears, and a page can stand in for
//! both. The peer's thread only queues frames, so no codec or device can hold up the network.

mod headset;
mod holes;
mod listening;
mod message;
mod need;
mod options;
mod outage;
mod pace;
mod pipes;
mod radio;
mod recorder;
mod recording;
mod replay;
mod speaking;

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use std::{io, thread};

use muster_node::{CallId, CallStatus, DeviceId, Frame, Handle, Kind, Phase, Time};
use muster_voice::{BLOCK, Block, Ears, EchoCanceller, Mix, Mouth, Route, Spoken, Talk, Tone};

pub use self::headset::Headset;
pub use self::message::{Message, Turn};
use self::need::Need;
pub use self::options::{SoundOptions, rates};
use self::radio::Radio;
pub use self::radio::{KEYER_VERB, RadioOptions, serve_as_keyer};
pub use self::recorder::{Label, Recorder, Take};
use self::recording::Recording;
use crate::failure::{Failure, Reason};
use crate::host::Host;
use crate::report::{Condition, Report, SoundPart, SoundState};
use crate::session::Session;

/// What may wait for the ears: a second of a full call in which everybody talks.
const BACKLOG: usize = 3_000;
/// A page that exchanges no sound for this long gives the devices back.
const LEASE: Duration = Duration::from_millis(500);
/// How long an urgent press is sure of frames after each review: enough to outlast a lossy link.
const FILL: Duration = Duration::from_secs(2);
/// An output that has taken nothing for this long has hung.
const HUNG: Duration = Duration::from_millis(1_500);
/// How often a missing device is looked for again while there is no sound for it.
const RETRY: Duration = Duration::from_secs(2);
/// What pipes play of another gateway: 3 dB less, so that sound which goes round between the two dies
/// away. They cannot leave it out as a radio does, since programs talk with each other through them.
const LOSS: f32 = std::f32::consts::FRAC_1_SQRT_2;
const KEPT_IN_MEMORY: &str = "Up to two hours of talk are kept in memory until that works again.";

/// The sound of one peer, shared by its threads and screens.
pub struct Sound {
    host: Arc<dyn Host>,
    options: SoundOptions,
    talk: Mutex<Talk>,
    mouth: Mutex<Mouth>,
    /// The other calls that the last live sound was for. The frames that end it go to no new ones.
    also: Mutex<Vec<CallId>>,
    /// For [`Mouth::cut`], in microseconds: the peer's thread must not wait for the encoder.
    mark: AtomicU64,
    /// For [`Mouth::set_rung`]: the last frame that was sent, and the lowest rung of its calls.
    rung: Mutex<(u32, usize)>,
    sent: Mutex<Option<holes::Sent>>,
    /// When the microphone last gave a block, in microseconds.
    captured_at: AtomicU64,
    /// Set while a thread stands in for the microphone.
    fills_until: Mutex<Option<Time>>,
    /// Since when the output has been waited for.
    blocked_since: Mutex<Option<Time>>,
    ears: Mutex<(Ears, Receiver<ToPlay>)>,
    inbox: Inbox,
    /// Only while the system's microphone is in use.
    echo: Mutex<Option<EchoCanceller>>,
    recording: Mutex<Option<Recording>>,
    recorder: Option<Recorder>,
    radio: Option<Radio>,
    /// Whether the recording lacks sound that its disk was too slow for.
    has_dropped: AtomicBool,
    /// The page that has the sound, and when it last exchanged any.
    lease: Mutex<Option<(u64, Time)>>,
    /// Whether that page has a microphone.
    page_microphone: AtomicBool,
    /// Each page that has offered to exchange sound.
    pages: Mutex<BTreeMap<u64, headset::Pulse>>,
    headsets: AtomicU64,
    /// Whether somebody is there to hear the call that is talked on.
    company: AtomicBool,
    /// For the devices to be open, and ready to start.
    need: Need,
    /// For the microphone to run.
    to_say: Need,
    states: Mutex<Vec<SoundState>>,
    session: OnceLock<Handle<Session>>,
}

enum ToPlay {
    Frame(DeviceId, Frame, Route),
    Tone(Tone),
    Urgent(DeviceId),
    Replay(Option<Arc<muster_voice::Clip>>),
}

/// The way to the ears.
struct Inbox {
    queue: SyncSender<ToPlay>,
    /// For the loudspeaker to run.
    need: Need,
}

impl Inbox {
    fn try_send(&self, sound: ToPlay) -> Result<(), TrySendError<ToPlay>> {
        self.need.renew();
        self.queue.try_send(sound)
    }
}

/// The talk state. If it is left live, the devices run.
pub struct TalkGuard<'a>(&'a Sound, MutexGuard<'a, Talk>);

impl Deref for TalkGuard<'_> {
    type Target = Talk;

    fn deref(&self) -> &Talk {
        &self.1
    }
}

impl DerefMut for TalkGuard<'_> {
    fn deref_mut(&mut self) -> &mut Talk {
        &mut self.1
    }
}

impl Drop for TalkGuard<'_> {
    fn drop(&mut self) {
        if self.target().is_some() {
            self.0.to_say.renew();
            // The echo canceller has to find its delay again whenever either device starts.
            self.0.inbox.need.renew();
        } else {
            self.0.follow_press(None);
        }
    }
}

impl Sound {
    pub fn new(host: Arc<dyn Host>, options: SoundOptions) -> Result<Arc<Self>, Failure> {
        let (queue, heard) = mpsc::sync_channel(BACKLOG);
        let recorder = options.record.as_deref().map(|folder| {
            let refusal = |error| format!("cannot record to {folder:?}: {error}");
            Recorder::start(folder).map_err(|error| Reason::NotPossible.because(refusal(error)))
        });
        Ok(Arc::new(Self {
            host,
            recorder: recorder.transpose()?,
            radio: options.radio.as_deref().map(Radio::open).transpose()?,
            talk: Mutex::new(if options.has_button() {
                Talk::default()
            } else {
                Talk::unattended()
            }),
            options,
            mouth: Mutex::default(),
            also: Mutex::default(),
            mark: AtomicU64::new(0),
            rung: Mutex::new((0, muster_voice::FRAME_BYTES)),
            sent: Mutex::default(),
            fills_until: Mutex::default(),
            blocked_since: Mutex::default(),
            captured_at: AtomicU64::new(0),
            ears: Mutex::new((Ears::default(), heard)),
            inbox: Inbox { queue, need: Need::default() },
            echo: Mutex::default(),
            recording: Mutex::default(),
            has_dropped: AtomicBool::new(false),
            lease: Mutex::default(),
            page_microphone: AtomicBool::new(false),
            pages: Mutex::default(),
            headsets: AtomicU64::new(0),
            company: AtomicBool::new(false),
            need: Need::default(),
            to_say: Need::default(),
            states: Mutex::default(),
            session: OnceLock::new(),
        }))
    }

    /// Opens the files or devices, on threads that run until the process ends.
    pub fn start(self: &Arc<Self>, session: Handle<Session>) {
        self.session.get_or_init(|| session);
        let (speaker, listener) = (self.clone(), self.clone());
        thread::spawn(move || speaking::run(&speaker));
        thread::spawn(move || listening::run(&listener));
        if let Some(sound) = self.has_radio().then(|| self.clone()) {
            thread::spawn(move || sound.radio.as_ref().map(|it| it.listen_through_pauses(&sound)));
        }
    }

    /// Only with `--record`.
    pub fn recorder(&self) -> Option<&Recorder> {
        self.recorder.as_ref()
    }

    /// Leaves complete recordings on the disk.
    pub fn finish(&self) -> io::Result<()> {
        self.finish_wav().and(self.recorder().map_or(Ok(()), Recorder::finish))
    }

    fn finish_wav(&self) -> io::Result<()> {
        lock(&self.recording).take().map_or(Ok(()), Recording::finish)
    }

    /// Why the recording is not whole, if its disk is the cause.
    pub fn recording_fault(&self) -> Option<String> {
        if let Some(loss) = self.recorder().and_then(Recorder::loss) {
            return Some(loss.into());
        }
        self.options.recording()?;
        let fault = self.faults().into_iter().find(|it| it.part == SoundPart::Speaker);
        let ended = fault.map(|it| it.message.trim_end_matches(listening::GOES_ON).to_owned());
        ended.or(self.has_dropped.load(Ordering::Relaxed).then(|| listening::STALLED.into()))
    }

    /// The talk state. The peer's thread uses it too: let go at once.
    pub fn talk(&self) -> TalkGuard<'_> {
        let mut talk = lock(&self.talk);
        if talk.tick(muster_node::now()) {
            self.sound(Tone::Unheard);
        }
        TalkGuard(self, talk)
    }

    /// Plays a tone, unless the sound goes to a file.
    pub fn sound(&self, tone: Tone) {
        if self.options.plays_aloud() {
            self.play_tone(tone);
        }
    }

    /// Plays a tone that is also for those who listen through a gateway, or to a recording.
    pub fn play_tone(&self, tone: Tone) {
        self.need.renew();
        let _ = self.inbox.try_send(ToPlay::Tone(tone));
    }

    /// Queues a frame. If the output has stalled, it is dropped.
    pub fn handle_frame(&self, speaker: DeviceId, frame: Frame, route: Route) {
        if !self.options.only_records() {
            let _ = self.inbox.try_send(ToPlay::Frame(speaker, frame, route));
        }
    }

    /// Takes the mark with which the peer has refused a frame.
    pub fn cut(&self, mark: Time) {
        self.mark.fetch_max(mark.as_micros(), Ordering::Relaxed);
    }

    /// Takes the rung that a call asks for as it is given the frame of this `sequence`.
    pub fn step(&self, sequence: u32, bytes: usize) {
        let mut rung = lock(&self.rung);
        *rung = (sequence, if rung.0 == sequence { rung.1.min(bytes) } else { bytes });
    }

    /// Sounds the tone that goes with `report`, if there is one.
    pub fn handle_report(&self, report: &Report) {
        self.sound(match report {
            Report::RegroupOffered { .. } => Tone::Question,
            Report::Refused { why, .. } if why.reason == crate::failure::Reason::CutOff => {
                Tone::Question
            }
            // Each answer is reported too, and those must not sound again.
            Report::Poll(poll)
                if poll.mine.is_none() && poll.carried.is_none() && poll.yes + poll.no <= 1 =>
            {
                Tone::Question
            }
            _ => return,
        });
    }

    /// Takes the calls that the person is in, and whether each is muted, on each change and at
    /// least once a second. A file has no button to hold it back, so it is offered no muted call.
    pub fn handle_calls(&self, calls: &[(&CallStatus, bool)]) {
        if !calls.is_empty() {
            self.need.renew();
        }
        let mut talk = self.talk();
        let offered = calls.iter().filter(|(_, muted)| !muted || self.options.has_button());
        offered.clone().filter(|(_, muted)| *muted).for_each(|(status, _)| talk.add(status.call));
        talk.set_calls(&offered.map(|(status, _)| status.call).collect::<Vec<CallId>>());
        let company = calls.iter().any(|(status, _)| {
            Some(status.call) == talk.selected()
                && matches!(status.phase, Phase::Live | Phase::CutOff)
                && status.view.as_ref().is_some_and(|view| view.seats.len() > 1)
        });
        self.company.store(company, Ordering::Relaxed);
    }

    /// Those who made a sound in the last half second, unless nothing is decoded. Not for the
    /// peer's thread: it waits for the decoders.
    pub fn speaking(&self) -> Option<Vec<DeviceId>> {
        (!self.options.only_records()).then(|| lock(&self.ears).0.speaking().collect())
    }

    /// What was last reported of the microphone and the speaker.
    pub fn states(&self) -> Vec<SoundState> {
        lock(&self.states).clone()
    }

    /// What is wrong with the files and devices in use. A page makes the devices moot.
    pub fn faults(&self) -> Vec<SoundState> {
        let mut states = self.states();
        states.retain(|state| state.condition != Condition::Working && !self.lends(state.part));
        states.sort_by_key(|state| state.part as u8);
        states
    }

    /// False if talking is known to send nothing, or only silence.
    pub fn has_microphone(&self) -> bool {
        match self.lends(SoundPart::Microphone) {
            true => self.page_microphone.load(Ordering::Relaxed),
            false => self.faults().iter().all(|fault| fault.part != SoundPart::Microphone),
        }
    }

    /// False if what is played is known to reach no page, loudspeaker or file.
    pub fn has_speaker(&self) -> bool {
        // The lock is kept, so that this report cannot overtake that of the output's return.
        let mut blocked_since = lock(&self.blocked_since);
        if blocked_since.take_if(|since| muster_node::now() > *since + HUNG).is_some() {
            let message = "The loudspeaker or recording takes no sound. The call goes on.";
            self.report(SoundPart::Speaker, Condition::Failed, message);
        }
        if let Some(recorder) = self.recorder() {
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

    /// Whether what is heard goes to a file or a program, which cannot tell one call from another.
    pub fn is_unattended(&self) -> bool {
        self.options.kind() != Kind::Person
    }

    /// Whether it is that of `muster gateway`.
    pub fn has_radio(&self) -> bool {
        self.radio.is_some()
    }

    /// How loudly it plays a speaker of this `kind`, if at all. A gateway that aired another's talk
    /// might be heard by that one, and be aired in turn.
    pub fn gain_for(&self, kind: impl FnOnce() -> Option<Kind>) -> Option<f32> {
        match &self.options.radio {
            Some(radio) if !radio.patch => kind().filter(|it| *it != Kind::Radio).map(|_| 1.0),
            None if self.options.is_piped_both_ways() => {
                Some(if matches!(kind(), Some(Kind::Gateway | Kind::Radio)) { LOSS } else { 1.0 })
            }
            _ => Some(1.0),
        }
    }

    /// Whether a page has the sound. None can take a radio's.
    pub fn is_lent(&self) -> bool {
        !self.has_radio()
            && lock(&self.lease).is_some_and(|(_, at)| muster_node::now() < at + LEASE)
    }

    /// Whether there is anything to play, or anybody to talk to.
    pub fn is_needed(&self) -> bool {
        self.need.holds()
    }

    fn wants_devices(&self) -> bool {
        self.is_needed() && !self.is_lent()
    }

    /// Sleeps until `need` holds, and returns true, or until the devices are not wanted.
    fn rest_until(&self, need: &Need) -> bool {
        while self.wants_devices() && !need.wait_for(need::LASTS) {}
        self.wants_devices()
    }

    fn lends(&self, part: SoundPart) -> bool {
        self.may_lend(part) && self.is_lent()
    }

    /// Whether a page would stand in for `part`.
    pub fn may_lend(&self, part: SoundPart) -> bool {
        match part {
            SoundPart::Microphone => self.options.has_button(),
            SoundPart::Speaker => self.options.plays_aloud(),
            SoundPart::Recorder | SoundPart::Radio => false,
        }
    }

    /// An urgent press travels on frames. Where no sound comes, this gives it some silence to go on.
    pub fn carry_urgent(self: &Arc<Self>) {
        if lock(&self.fills_until).replace(muster_node::now() + FILL).is_none() {
            let sound = self.clone();
            thread::spawn(move || speaking::fill_in(&sound));
        }
    }

    /// Takes a block of which nothing is from before `captured`.
    fn capture(&self, captured: Time, block: &Block) {
        self.captured_at.store(muster_node::now().as_micros(), Ordering::Relaxed);
        if self.options.has_button() {
            let talk = self.talk();
            talk.target_of(captured).inspect(|call| self.follow_press(Some((*call, captured))));
        }
        let (captured, block, is_wanted) = match &self.radio {
            Some(radio) => radio.hear(self, Some((captured, block))),
            None => (captured, *block, true),
        };
        self.encode(captured, &block, is_wanted);
    }

    fn encode(&self, captured: Time, block: &Block, is_wanted: bool) {
        let is_urgent = lock(&self.fills_until).is_some();
        let call = {
            let talk = self.talk();
            let call = talk.target_of(captured).filter(|_| is_wanted || is_urgent);
            call.inspect(|_| talk.also().clone_into(&mut lock(&self.also)))
        };
        let mut mouth = self.mouth();
        mouth.set_squelch(self.options.kind() == Kind::Gateway && !is_urgent);
        for Spoken { call, frame, began } in
            mouth.capture(muster_node::now(), captured, block, call)
        {
            if let Some(session) = self.session.get() {
                let also = lock(&self.also).clone();
                session.post(move |session, cx| {
                    for call in std::iter::once(call).chain(also) {
                        session.speak(cx, call, &frame, began);
                    }
                });
            }
        }
    }

    /// Hold it while posting its frames, so that they stay in order when the source changes.
    fn mouth(&self) -> MutexGuard<'_, Mouth> {
        let mut mouth = lock(&self.mouth);
        mouth.cut(Time::from_micros(self.mark.load(Ordering::Relaxed)));
        mouth.set_rung(lock(&self.rung).1);
        mouth
    }

    /// Waits for the output, which [`Self::has_speaker`] reports if it hangs.
    fn watched<T>(&self, wait: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        *lock(&self.blocked_since) = Some(muster_node::now());
        let result = wait();
        if lock(&self.blocked_since).take().is_none() && result.is_ok() {
            self.report(SoundPart::Speaker, Condition::Working, "Sound is played again.");
        }
        result
    }

    fn play(&self) -> Block {
        self.play_mix().mono
    }

    fn play_mix(&self) -> Mix {
        let (ears, inbox) = &mut *lock(&self.ears);
        for heard in inbox.try_iter() {
            match heard {
                ToPlay::Frame(speaker, frame, route) => ears.handle_routed(speaker, frame, route),
                ToPlay::Tone(tone) => ears.sound(tone),
                ToPlay::Urgent(speaker) => ears.handle_urgent(speaker),
                ToPlay::Replay(clip) => ears.replay(clip),
            }
        }
        let mix = ears.play_mix();
        self.tell_of_replays(ears);
        self.tell_of_lost_words(ears);
        if mix.mono != [0.0; BLOCK] || ears.is_replaying() {
            self.inbox.need.renew();
        }
        self.radio.as_ref().map_or(mix, |radio| Mix::centred(radio.air(self, &mix.mono)))
    }

    /// Tells the readers, if it is news. A device that works from the start is none.
    fn report(&self, part: SoundPart, condition: Condition, message: impl ToString) {
        let mut states = lock(&self.states);
        let old = states.extract_if(.., |state| state.part == part).next();
        let state = SoundState { part, condition, message: message.to_string() };
        states.push(state.clone());
        if old.map_or(Condition::Working, |old| old.condition) != condition {
            self.announce(Report::Sound(state));
        }
    }

    fn announce(&self, report: Report) {
        if let Some(session) = self.session.get() {
            session.post(|session, _| session.announce(report));
        }
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
