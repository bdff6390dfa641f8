//! Real sound: one thread feeds the mouth, another drains the ears, and a page can stand in for
//! both. The peer's thread only queues frames, so no codec or device can hold up the network.

#![allow(missing_docs, reason = "the options explain themselves in `--help`")]

mod headset;
mod holes;
mod listening;
mod message;
mod need;
mod options;
mod outage;
mod pace;
mod pipes;
mod port;
mod radio;
mod recorder;
mod recording;
mod speaking;

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use std::{io, thread};

use muster_host::{Host, lock};
use muster_node::{BranchId, DeviceId, Frame, Handle, Kind, Time};
use muster_session::failure::{Failure, Reason};
use muster_session::ports::SoundPort;
use muster_session::report::{Condition, Report, SoundPart, SoundState};
use muster_session::session::Session;
use muster_voice::{BLOCK, Block, Ears, EchoCanceller, Mix, Mouth, Route, Spoken, Talk, Tone};

pub use self::headset::Headset;
pub use self::message::read_message;
use self::need::Need;
pub use self::options::{SoundOptions, rates};
use self::radio::Radio;
pub use self::radio::{KEYER_VERB, RadioOptions, serve_as_keyer};
use self::recorder::Recorder;
use self::recording::Recording;

/// What may wait for the ears: a second of a full call in which everybody talks.
const BACKLOG: usize = 3_000;
/// A page that exchanges no sound for this long gives the devices back.
const LEASE: Duration = Duration::from_millis(500);
/// An output that has taken nothing for this long has hung.
const HUNG: Duration = Duration::from_millis(1_500);
/// How often a missing device is looked for again while there is no sound for it.
const RETRY: Duration = Duration::from_secs(2);

/// The sound of one peer, shared by its threads and screens.
pub struct Sound {
    host: Arc<dyn Host>,
    options: SoundOptions,
    talk: Mutex<Talk>,
    mouth: Mutex<Mouth>,
    /// The other calls that the last live sound was for. The frames that end it go to no new ones.
    also: Mutex<Vec<BranchId>>,
    /// For [`Mouth::cut`], in microseconds: the peer's thread must not wait for the encoder.
    mark: AtomicU64,
    /// For [`Mouth::set_bitrate_level`]: the last frame that was sent, and the lowest bitrate level of its calls.
    bitrate_level: Mutex<(u32, usize)>,
    sent: Mutex<Option<holes::Sent>>,
    /// When the microphone last gave a block, in microseconds.
    captured_at: AtomicU64,
    /// Set while a thread stands in for the microphone.
    fills_until: Mutex<Option<Time>>,
    /// Since when the output has been waited for.
    blocked_since: Mutex<Option<Time>>,
    /// When the loudspeaker's next two blocks are mixed, in microseconds.
    mixes_at: AtomicU64,
    /// With their inbox, and what has been taken from that for a later block.
    ears: Mutex<(Ears, Receiver<ToPlay>, Vec<ToPlay>)>,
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
    /// With when it came.
    Frame(Time, DeviceId, Frame, Route),
    Tone(Tone),
    Urgent(DeviceId),
    Replay(Option<Arc<muster_voice::Clip>>),
    Announce(Option<Arc<muster_voice::Clip>>),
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
struct TalkGuard<'a>(&'a Sound, MutexGuard<'a, Talk>);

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
            bitrate_level: Mutex::new((0, muster_voice::FRAME_BYTES)),
            sent: Mutex::default(),
            fills_until: Mutex::default(),
            blocked_since: Mutex::default(),
            captured_at: AtomicU64::new(0),
            mixes_at: AtomicU64::new(0),
            ears: Mutex::new((Ears::default(), heard, Vec::new())),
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

    /// Leaves complete recordings on the disk.
    pub fn finish(&self) -> io::Result<()> {
        self.finish_wav().and(self.recorder.as_ref().map_or(Ok(()), Recorder::finish))
    }

    fn finish_wav(&self) -> io::Result<()> {
        lock(&self.recording).take().map_or(Ok(()), Recording::finish)
    }

    /// Why the recording is not whole, if its disk is the cause.
    pub fn recording_fault(&self) -> Option<String> {
        if let Some(loss) = self.recorder.as_ref().and_then(Recorder::loss) {
            return Some(loss.into());
        }
        self.options.recording()?;
        let fault = self.faults().into_iter().find(|it| it.part == SoundPart::Speaker);
        let ended = fault.map(|it| it.message.trim_end_matches(listening::GOES_ON).to_owned());
        ended.or(self.has_dropped.load(Ordering::Relaxed).then(|| listening::STALLED.into()))
    }

    /// Those who made a sound in the last half second, unless nothing is decoded. Not for the
    /// peer's thread: it waits for the decoders.
    pub fn speaking(&self) -> Option<Vec<DeviceId>> {
        (!self.options.only_records()).then(|| lock(&self.ears).0.speaking().collect())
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

    /// Takes a block of which nothing is from before `captured`.
    fn capture(&self, captured: Time, block: &Block) {
        self.captured_at.store(muster_node::now().as_micros(), Ordering::Relaxed);
        if self.options.has_button() {
            let talk = self.talk();
            talk.target_of(captured)
                .inspect(|branch_id| self.follow_press(Some((*branch_id, captured))));
        }
        let (captured, block, is_wanted) = match &self.radio {
            Some(radio) => radio.hear(self, Some((captured, block))),
            None => (captured, *block, true),
        };
        self.encode(captured, &block, is_wanted);
    }

    fn encode(&self, captured: Time, block: &Block, is_wanted: bool) {
        let is_urgent = lock(&self.fills_until).is_some();
        let branch_id = {
            let talk = self.talk();
            let branch_id = talk.target_of(captured).filter(|_| is_wanted || is_urgent);
            branch_id.inspect(|_| talk.also().clone_into(&mut lock(&self.also)))
        };
        let mut mouth = self.mouth();
        mouth.set_squelch(self.options.kind() == Kind::Gateway && !is_urgent);
        for Spoken { branch_id, frame, began } in
            mouth.capture(muster_node::now(), captured, block, branch_id)
        {
            if let Some(session) = self.session.get() {
                let also = lock(&self.also).clone();
                session.post(move |session, cx| {
                    for branch_id in std::iter::once(branch_id).chain(also) {
                        session.speak(cx, branch_id, &frame, began);
                    }
                });
            }
        }
    }

    /// Hold it while posting its frames, so that they stay in order when the source changes.
    fn mouth(&self) -> MutexGuard<'_, Mouth> {
        let mut mouth = lock(&self.mouth);
        mouth.cut(Time::from_micros(self.mark.load(Ordering::Relaxed)));
        mouth.set_bitrate_level(lock(&self.bitrate_level).1);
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
        self.mix_as_of(None)
    }

    /// The next block. If it was due at an earlier `time`, it is mixed as it would have been then.
    fn mix_as_of(&self, time: Option<Time>) -> Mix {
        let (ears, inbox, later) = &mut *lock(&self.ears);
        for heard in std::mem::take(later).into_iter().chain(inbox.try_iter()) {
            match heard {
                ToPlay::Frame(came, ..) if time.is_some_and(|it| came > it) => later.push(heard),
                ToPlay::Frame(_, speaker, frame, way) => ears.handle_routed(speaker, frame, way),
                ToPlay::Tone(tone) => ears.sound(tone),
                ToPlay::Urgent(speaker) => ears.handle_urgent(speaker),
                ToPlay::Replay(clip) => ears.replay(clip),
                ToPlay::Announce(clip) => ears.announce(clip, self.options.kind() == Kind::Person),
            }
        }
        let mix = ears.play_mix();
        self.tell_of_replays(ears);
        self.tell_of_lost_words(ears);
        if mix.mono != [0.0; BLOCK] || ears.is_replaying() || ears.is_announcing() {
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
