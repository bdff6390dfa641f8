//! The talk button, in words.

use muster_session::hearing::{Voice, words};
use muster_session::report::CallState;
use muster_voice::Microphone;
use serde::Serialize;

use super::call_scene::title;
use super::scene::{Banner, Mood};

/// The talk button.
#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Button {
    pub state: Switch,
    /// Whether an urgent press is under way.
    pub urgent: bool,
    /// The call that it talks on, by a name that outlasts a regroup or a recovery.
    pub call: Option<String>,
    #[serde(flatten)]
    pub banner: Banner,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Switch {
    Muted,
    Pressed,
    Open,
    /// A file talks, and no button is needed.
    Unattended,
    /// There is no working microphone.
    Missing,
    /// The chosen channel has no call. An urgent press can still be made on another.
    Waiting,
    /// There is no call to talk on, or no real sound.
    Useless,
}

impl Button {
    /// It talks on these `calls`, the chosen one first. It names that only if there are `several`.
    pub fn new<'a>(
        microphone: Microphone,
        calls: &[Option<&'a CallState>],
        urgent: bool,
        several: bool,
    ) -> Self {
        let state = match microphone {
            Microphone::Muted | Microphone::Stuck => Switch::Muted,
            Microphone::Pressed(_) => Switch::Pressed,
            Microphone::Open => Switch::Open,
            Microphone::Unattended => Switch::Unattended,
        };
        let is_live = state != Switch::Muted;
        let named = |it: &Option<&'a CallState>| {
            (it.map_or("a channel with no call".into(), title), it.map(|it| &it.hearing))
        };
        let (mood, detail) = words::button(is_live, &Vec::from_iter(calls.iter().map(named)));
        let is_held = matches!(calls, [Some(call)] if call.hearing.voice == Voice::Held);
        let (verb, mood, detail) = match (is_live && is_held, is_live && urgent) {
            (true, true) => ("Busy", mood, "Not heard. Earlier urgent presses go first".into()),
            (true, false) => ("Busy", mood, detail),
            (false, true) => ("Urgent", mood, detail),
            _ if microphone == Microphone::Stuck => {
                (Self::verb(microphone), Mood::Doubtful, detail)
            }
            _ => (Self::verb(microphone), mood, detail),
        };
        let headline = match calls {
            [Some(call)] if several => {
                format!("{verb} {} {}", if call.rung { "to" } else { "on" }, title(call))
            }
            [_] => verb.into(),
            _ => format!("{verb} on {} channels", calls.len()),
        };
        let banner = Banner::new(mood, headline, detail);
        Self { state, urgent: urgent && is_live, call: None, banner }
    }

    fn verb(microphone: Microphone) -> &'static str {
        match microphone {
            Microphone::Muted => "Hold to talk",
            Microphone::Stuck => "Let go, then hold to talk",
            Microphone::Pressed(_) => "Talking",
            Microphone::Open => "Open microphone",
            Microphone::Unattended => "Sending by itself",
        }
    }

    pub fn without_sound() -> Self {
        Self::useless("No voice", "Muster was started without sound")
    }

    /// One that was left open is on the air as soon as it works, so that must show, and it can be muted.
    pub fn without_microphone(microphone: Microphone, urgent: bool) -> Self {
        let (state, mood, detail) = match microphone {
            Microphone::Open => (Switch::Open, Mood::Bad, "Not muted: you are heard once it works"),
            _ => (Switch::Missing, Mood::Doubtful, "Nobody can hear you"),
        };
        Self { state, urgent, call: None, banner: Banner::new(mood, "No microphone", detail) }
    }

    pub fn without_call() -> Self {
        Self::useless("In no call", "Muted")
    }

    pub fn on_a_silent_channel(name: Option<&str>) -> Self {
        let name = name.unwrap_or("The chosen channel");
        let detail = format!("{name} has no call yet. Wait, or choose another channel");
        let banner = Banner::new(Mood::Doubtful, "Muted", detail);
        Self { state: Switch::Waiting, urgent: false, call: None, banner }
    }

    fn useless(headline: &str, detail: &str) -> Self {
        Self {
            state: Switch::Useless,
            urgent: false,
            call: None,
            banner: Banner::new(Mood::Calm, headline, detail),
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.state, Switch::Pressed | Switch::Open | Switch::Unattended)
    }
}
