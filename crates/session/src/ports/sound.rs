//! The microphone and the loudspeaker, or whatever stands in for them.

use std::ops::DerefMut;
use std::path::PathBuf;
use std::sync::Arc;

use jiff::Timestamp;
use muster_node::{BranchId, Context, DeviceId, Frame, Kind, Time};
use muster_voice::{Announcement, Clip, Route, Talk, Tone};

use crate::failure::Failure;
use crate::message::Message;
use crate::report::SoundState;
use crate::session::Session;

/// The sound of one peer. It gives its frames to [`Session::speak`].
pub trait SoundPort: Send + Sync {
    /// The talk state. The peer's thread uses it too: let go at once.
    fn talk(&self) -> Box<dyn DerefMut<Target = Talk> + '_>;

    /// Plays a tone, unless the sound goes to a file.
    fn sound(&self, tone: Tone);

    /// Plays a tone that is also for those who listen through a gateway, or to a recording.
    fn play_tone(&self, tone: Tone);

    /// Plays the voice of an order to the same listeners, whatever is muted, or stops it.
    fn announce(&self, clip: Option<Arc<Clip>>);

    /// Has [its radio](Self::has_radio) air an order once it can, or not after all. [`Session::handle_aired`] follows.
    fn air(&self, _order: Option<Announcement>) {}

    /// Queues a frame that `came` at some time. If the output has stalled, it is dropped.
    fn handle_frame(&self, came: Time, speaker: DeviceId, frame: Frame, route: Route);

    /// See [`muster_node::App::frames_wanted_at`].
    fn frames_wanted_at(&self, _now: Time) -> Option<Time> {
        None
    }

    /// Takes the mark with which the peer has refused a frame.
    fn cut(&self, mark: Time);

    /// Takes the bitrate level that a call asks for as it is given the frame of this `sequence`.
    fn step(&self, sequence: u32, bytes: usize);

    /// Takes whether the person is in any call or an order sounds, and whether somebody is there to hear the one that is
    /// talked on. It is told on each change, and at least once a second.
    fn handle_calls(&self, has_calls: bool, has_company: bool);

    /// What was last reported of the microphone and the speaker.
    fn states(&self) -> Vec<SoundState>;

    /// What is wrong with the files and devices in use. A page makes the devices moot.
    fn faults(&self) -> Vec<SoundState>;

    /// False if talking is known to send nothing, or only silence.
    fn has_microphone(&self) -> bool;

    /// False if what is played is known to reach no page, loudspeaker or file.
    fn has_speaker(&self) -> bool;

    /// Whether what is heard goes to a file or a program, which cannot tell one call from another.
    fn is_unattended(&self) -> bool;

    /// Whether it is that of `muster gateway`.
    fn has_radio(&self) -> bool;

    /// How loudly it plays a speaker of this `kind`, if at all. A gateway that aired another's talk
    /// might be heard by that one, and be aired in turn.
    fn gain_for(&self, kind: &dyn Fn() -> Option<Kind>) -> Option<f32>;

    /// An urgent press travels on frames. Where no sound comes, this gives it some silence to go on.
    fn carry_urgent(self: Arc<Self>);

    /// Says that the speaker's next frame is of an urgent press.
    fn handle_urgent(&self, speaker: DeviceId);

    /// Fails if a clip would be played to nobody.
    fn check_output(&self) -> Result<(), Failure>;

    /// Plays a clip, or stops one. [`Session::end_replay`] follows each clip.
    fn replay(&self, clip: Option<Arc<Clip>>);

    /// Makes a message of a clip. That takes too long for the peer's thread, to which it then returns.
    fn decode(&self, clip: Arc<Clip>, then: Decoded);

    /// Asks the session for [turns](Session::next_turn), until it is told [to stop](crate::message::Turn::Stop).
    fn play_messages(self: Arc<Self>);

    /// Whether each transmission is recorded.
    fn records(&self) -> bool;

    /// Begins to record one. None if too much is waiting for the disk.
    fn record(&self, began: Time, label: &dyn Fn() -> Label) -> Option<Box<dyn Recording>>;
}

/// What is to be done with a clip, once it is a message.
pub type Decoded = Box<dyn FnOnce(&mut Session, &mut Context, Message) + Send>;

/// A transmission that is being recorded. It ends when this is dropped.
pub trait Recording: Send {
    /// `label` says who is speaking, as far as is known by now. Returns whether that has changed the path.
    fn add(&self, now: Time, frame: &Frame, label: &dyn Fn() -> Label) -> bool;

    fn path(&self) -> PathBuf;
}

/// Who spoke where, and when.
pub struct Label {
    pub time: Timestamp,
    pub branch_id: BranchId,
    /// The call's name.
    pub channel: String,
    pub device: DeviceId,
    pub name: String,
    /// Only from a card that has been checked.
    pub callsign: Option<String>,
    /// Keeps apart two recorders in one folder, and two speakers of one name. The recorder draws it.
    pub nonce: u32,
}
