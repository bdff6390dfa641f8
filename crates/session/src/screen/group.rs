//! One press on several channels: who hears it on each, and how the button sums that up.

use std::collections::BTreeMap;

use muster_node::{CallId, Time};
use muster_voice::Microphone;

use super::button::Button;
use super::call_scene::title;
use super::feedback::Feedback;
use super::scene::{Banner, Mood, Scene};
use crate::report::Heard;
use crate::session::Glance;

/// The most channels that the button names. The tiles tell of all.
const MAX_NAMED: usize = 2;

/// The feedback of each call that the button talks on.
#[derive(Default)]
pub struct Group(BTreeMap<CallId, Feedback>);

/// How a press has fared on one call.
pub struct Reach {
    pub call: CallId,
    /// None before a press, and until listeners have had time to report.
    pub heard: Option<Heard>,
}

impl Group {
    /// Gives the reach of each of `calls`, in order, and whether to sound the alarm.
    pub fn update(
        &mut self,
        now: Time,
        glance: &Glance,
        calls: &[CallId],
        talking: bool,
    ) -> (Vec<Reach>, bool) {
        self.0.retain(|call, _| calls.contains(call));
        let mut alarm = false;
        let reaches = Vec::from_iter(calls.iter().map(|&call| {
            let state = glance.calls.iter().find(|(id, _)| *id == call).map(|it| &it.1);
            let (heard, is_unheard) = self.0.entry(call).or_default().update(now, state, talking);
            alarm |= is_unheard;
            Reach { call, heard }
        }));
        (reaches, alarm)
    }
}

/// Rewords a scene that tells only of the first of several `reaches`. With no `microphone`, the
/// button has worse to tell.
pub fn tell_of_group(
    scene: &mut Scene,
    glance: &Glance,
    microphone: Option<Microphone>,
    reaches: &[Reach],
) {
    for tile in scene.desk.iter_mut().flat_map(|desk| &mut desk.channels) {
        let Some(reach) = reaches.iter().find(|it| Some(it.call.to_string()) == tile.call) else {
            continue;
        };
        tile.also = !tile.chosen;
        match reach.heard {
            Some(Heard { by: 0, .. }) => {
                (tile.mood, tile.note) = (Mood::Bad, "Heard by nobody".into())
            }
            Some(Heard { by, of }) => tile.note = format!("Heard by {by} of {of}"),
            None => {}
        }
    }
    let Some(microphone) = microphone else { return };
    let name = |reach: &Reach| {
        let call = glance.calls.iter().find(|(id, _)| *id == reach.call);
        call.map_or("a channel with no call".into(), |(_, call)| title(call))
    };
    let unheard = Vec::from_iter(reaches.iter().filter(|it| it.heard.is_some_and(|it| it.by == 0)));
    let heard = Option::<Vec<Heard>>::from_iter(reaches.iter().map(|it| it.heard));
    let is_live = scene.button.is_live();
    let (mood, detail) = match (&unheard[..], heard) {
        ([], None) if is_live => (Mood::Doubtful, "Waiting for listeners".into()),
        ([], None) => (Mood::Calm, "Muted".into()),
        ([], Some(heard)) => {
            let (by, of) = heard.iter().fold((0, 0), |(by, of), it| (by + it.by, of + it.of));
            match is_live {
                true => (Mood::Good, format!("Heard on each, by {by} of {of}")),
                false => (Mood::Calm, format!("Muted. Last heard on each, by {by} of {of}")),
            }
        }
        (some, _) => {
            let names = match some.len() {
                ..=MAX_NAMED => Vec::from_iter(some.iter().map(|it| name(it))).join(" or "),
                count => format!("{count} of them"),
            };
            match is_live {
                true => (Mood::Bad, format!("Not heard on {names}")),
                false => (Mood::Doubtful, format!("Muted. That was not heard on {names}")),
            }
        }
    };
    let verb = Button::verb(microphone);
    scene.button.banner =
        Banner::new(mood, format!("{verb} on {} channels", reaches.len()), detail);
}
