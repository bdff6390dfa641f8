//! What must be remembered from one look at a call to the next: the press, and the last tone.

use std::ops::RangeInclusive;
use std::time::Duration;

use muster_node::Time;
use muster_voice::Tone;

use super::words::Headline;
use super::{Hearing, Voice};

/// How long a microphone may send nothing, or nobody may hear it, before the alarm.
const GRACE: Duration = Duration::from_secs(1);
/// A press whose tenth frame is later than this has lost a word of 0.4 s. Sound that was only held up
/// has caught up by then, and its times of capture cannot tell: they err on the early side.
const STARTED: (u32, Duration) = (10, Duration::from_millis(700));
/// How long the last count stays up after the button is let go.
const RECALL: Duration = Duration::from_secs(10);

/// What this device's sound is doing in one call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Input {
    /// Why it can send nothing, if that is so.
    pub lacks: Option<Voice>,
    /// Whether a person has opened the microphone.
    pub is_pressed: bool,
    pub is_sending: bool,
    pub is_held: bool,
}

#[derive(Default)]
pub struct Watch {
    press: Option<Pressing>,
    /// Whether the last tone for the call's standing rose.
    is_up: bool,
    is_held: bool,
    /// Whether this press has been told to wait, and not yet to go ahead.
    waits: bool,
    /// Since when the person talks unheard, and whether that has sounded.
    unheard: Option<(Time, bool)>,
}

struct Pressing {
    began: Time,
    ended: Option<Time>,
    /// When sound last went out, or was last held back.
    sent_at: Option<Time>,
    frames: u32,
}

impl Watch {
    /// The person has opened the microphone, at that time.
    pub fn handle_press(&mut self, began: Time) {
        if self.press.as_ref().is_none_or(|it| it.ended.is_some()) {
            self.press = Some(Pressing { began, ended: None, sent_at: None, frames: 0 });
        }
    }

    /// Takes each frame. Gives whether words from before the first are lost, because the microphone
    /// was slow to start.
    pub fn handle_frame(&mut self, now: Time) -> bool {
        let Some(press) = self.press.as_mut().filter(|it| it.ended.is_none()) else { return false };
        press.frames = press.frames.saturating_add(1);
        press.frames == STARTED.0 && now > press.began + STARTED.1
    }

    /// Takes each look at the microphone.
    pub fn follow(&mut self, now: Time, input: Input) {
        if input.is_pressed {
            self.handle_press(now);
        }
        if let Some(press) = self.press.as_mut().filter(|it| it.ended.is_none()) {
            press.sent_at = press.sent_at.max((input.is_sending || input.is_held).then_some(now));
            press.ended = (!input.is_pressed).then_some(now);
        }
    }

    pub fn voice(&self, now: Time, input: Input) -> Voice {
        let press = self.press.as_ref().filter(|it| it.ended.is_none());
        let is_overdue = press.is_some_and(|it| now >= it.sent_at.unwrap_or(it.began) + GRACE);
        match input {
            Input { is_held: true, .. } => Voice::Held,
            // A message needs no microphone.
            Input { is_sending: true, is_pressed: false, .. } => Voice::Sent,
            Input { lacks: Some(voice), .. } => voice,
            Input { is_sending: true, .. } => Voice::Sent,
            Input { is_pressed: true, .. } if is_overdue => Voice::Stopped,
            Input { is_pressed: true, .. } => Voice::Starting,
            _ => Voice::Quiet,
        }
    }

    /// When the latest press was, unless it is long over.
    pub fn last_press(&self, now: Time) -> Option<RangeInclusive<Time>> {
        let press = self.press.as_ref()?;
        let ended = press.ended.unwrap_or(now);
        (now < ended + RECALL && (press.frames > 0 || ended >= press.began + GRACE))
            .then_some(press.began..=ended)
    }

    /// The tone for whatever has changed since the last look.
    pub fn tone<Who>(&mut self, now: Time, hearing: &Hearing<Who>, input: Input) -> Option<Tone> {
        let is_up = match hearing.headline() {
            Headline::Asking | Headline::HangingUp | Headline::OutOfTouch => self.is_up,
            Headline::VotedOut | Headline::OffTheAir | Headline::DroppedOut => false,
            Headline::CutOff(..) => false,
            _ => true,
        };
        let is_held = input.is_pressed && hearing.voice == Voice::Held;
        let is_unheard = input.is_pressed && !is_held && !hearing.can_be_heard();
        let (since, has_sounded) = self.unheard.unwrap_or((now, false));
        let is_overdue = now >= since + GRACE || hearing.voice == Voice::Stopped;
        self.unheard = is_unheard.then_some((since, has_sounded || is_overdue));
        let was_up = std::mem::replace(&mut self.is_up, is_up);
        let was_held = std::mem::replace(&mut self.is_held, is_held);
        // The listeners' reports may come some looks after the room does.
        let goes_ahead = self.waits && input.is_pressed && hearing.can_be_heard();
        self.waits = is_held || self.waits && input.is_pressed && !goes_ahead;
        let tones = [
            (was_up && !is_up, Tone::OffAir),
            (is_held && !was_held, Tone::Busy),
            (is_unheard && is_overdue && !has_sounded, Tone::Unheard),
            (is_up && !was_up && !is_held && !is_unheard, Tone::OnAir),
            (goes_ahead, Tone::OnAir),
        ];
        tones.into_iter().find_map(|(is_due, tone)| is_due.then_some(tone))
    }
}
