//! A microphone and a loudspeaker that always work, for a person who watches a screen. The lab makes
//! and checks the frames itself, so nothing here has any sound.

use std::ops::DerefMut;
use std::sync::{Arc, Mutex};

use muster_node::{BranchId, DeviceId, Frame, Kind, Time};
use muster_session::failure::{Failure, Reason};
use muster_session::ports::{Decoded, Label, Recording, SoundPort};
use muster_session::report::SoundState;
use muster_voice::{Clip, Route, Talk, Tone};

#[derive(Default)]
pub(super) struct Headset(Mutex<Talk>);

impl Headset {
    /// Has the microphone open on just these calls.
    pub fn open_on(&self, now: Time, branch_ids: &[BranchId]) {
        let mut talk = self.talk();
        let Some((first, others)) = branch_ids.split_first() else { return talk.mute() };
        talk.select(*first);
        for branch_id in [talk.also(), others].concat() {
            talk.set_also(branch_id, others.contains(&branch_id));
        }
        if talk.selected() == Some(*first) {
            talk.open(now);
        }
    }
}

impl SoundPort for Headset {
    fn talk(&self) -> Box<dyn DerefMut<Target = Talk> + '_> {
        Box::new(self.0.lock().expect("a panic ends the run"))
    }

    fn sound(&self, _: Tone) {}

    fn play_tone(&self, _: Tone) {}

    fn announce(&self, _: Option<Arc<Clip>>) {}

    fn handle_frame(&self, _: Time, _: DeviceId, _: Frame, _: Route) {}

    fn cut(&self, _: Time) {}

    fn step(&self, _: u32, _: usize) {}

    fn handle_calls(&self, _: bool, _: bool) {}

    fn states(&self) -> Vec<SoundState> {
        Vec::new()
    }

    fn faults(&self) -> Vec<SoundState> {
        Vec::new()
    }

    fn has_microphone(&self) -> bool {
        true
    }

    fn has_speaker(&self) -> bool {
        true
    }

    fn is_unattended(&self) -> bool {
        false
    }

    fn has_radio(&self) -> bool {
        false
    }

    fn gain_for(&self, _: &dyn Fn() -> Option<Kind>) -> Option<f32> {
        Some(1.0)
    }

    fn carry_urgent(self: Arc<Self>) {}

    fn handle_urgent(&self, _: DeviceId) {}

    fn check_output(&self) -> Result<(), Failure> {
        Err(Reason::NoSound.because("the lab has no sound to play again"))
    }

    fn replay(&self, _: Option<Arc<Clip>>) {}

    fn decode(&self, _: Arc<Clip>, _: Decoded) {}

    fn play_messages(self: Arc<Self>) {}

    fn records(&self) -> bool {
        false
    }

    fn record(&self, _: Time, _: &dyn Fn() -> Label) -> Option<Box<dyn Recording>> {
        None
    }
}
