//! A key, pedal or shoulder microphone that works with no window: one to talk, and one for an alert.

#[cfg(any(windows, test))]
mod sides;
#[cfg_attr(target_os = "linux", path = "buttons/linux.rs")]
#[cfg_attr(windows, path = "buttons/windows.rs")]
#[cfg_attr(not(any(target_os = "linux", windows)), path = "buttons/none.rs")]
mod system;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Once};
use std::thread;
use std::time::{Duration, Instant};

use muster_host::lock;
use muster_node::{read_setting, save_setting};
use muster_screen::{Gesture, Screens};
use muster_session::failure::Failure;
use muster_session::session::NoteRequest;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::system::Inputs;
use super::unsaved;

const SETTING: &str = "buttons";
/// How often a missing device is looked for, and a new wish is noticed.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long the person has to press the one that they pick.
const PICKING: Duration = Duration::from_secs(20);
/// An alert's button must be held for this long, so that a bump raises none.
const ALERT_HOLD: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Talk,
    Alert,
}

/// One key of one device, which is known by a name that lasts when it is plugged in again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Key {
    device: String,
    code: u16,
}

/// What the system tells.
enum Input {
    /// With the system's own time for it, since a peer that has stood still reads it late.
    Down(Key, Duration),
    /// It is still down. That may be the first that is heard of it.
    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    Repeat(Key, Duration),
    Up(Key, Duration),
    /// The device has gone, or some of its news has.
    Lost(String),
}

#[cfg(any(windows, test))]
impl Input {
    /// A key that 0.4.0 has saved names no side. It stays either key until it is picked again.
    fn into_chosen(mut self, chosen: &BTreeMap<Role, Key>) -> Self {
        if let Self::Down(key, _) | Self::Up(key, _) = &mut self {
            let old = Key { code: sides::unsided(key.code), ..key.clone() };
            let is_chosen = |key: &Key| chosen.values().any(|it| it == key);
            if is_chosen(&old) && !is_chosen(key) {
                *key = old;
            }
        }
        self
    }
}

pub struct Buttons {
    home: PathBuf,
    screens: Arc<Screens>,
    state: Mutex<State>,
    reader: Once,
}

#[derive(Default)]
struct State {
    chosen: BTreeMap<Role, Key>,
    /// The role that is to be picked, and since when every device has been listened to for that.
    picking: Option<(Role, Option<Instant>)>,
    /// The devices that are there.
    present: Vec<String>,
    trouble: Option<String>,
}

impl Buttons {
    /// None on a system that has no way to read them.
    pub fn start(home: &Path, screens: Arc<Screens>) -> Option<Arc<Self>> {
        let saved = read_setting(home, SETTING).ok().flatten();
        let chosen = saved.and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_default();
        let state = Mutex::new(State { chosen, ..State::default() });
        let buttons = Arc::new(Self { home: home.to_owned(), screens, state, reader: Once::new() });
        if !lock(&buttons.state).chosen.is_empty() {
            buttons.read_in_background();
        }
        system::EXISTS.then_some(buttons)
    }

    pub fn state(&self) -> Value {
        let state = lock(&self.state);
        let words = |role| match (state.picking, state.chosen.get(&role)) {
            (Some((picked, Some(_))), _) if picked == role => "Press it now".to_owned(),
            (Some((picked, None)), _) if picked == role => "One moment".to_owned(),
            (_, None) => "None".to_owned(),
            (_, Some(Key { device, code })) => {
                let note = if state.present.contains(device) { "" } else { " (not connected)" };
                format!("Key {code} of {}{note}", system::shown(device))
            }
        };
        let button =
            |role| json!({"words": words(role), "chosen": state.chosen.contains_key(&role)});
        json!({"talk": button(Role::Talk), "alert": button(Role::Alert), "trouble": state.trouble})
    }

    pub fn pick(self: &Arc<Self>, role: Role) {
        lock(&self.state).picking = Some((role, None));
        self.read_in_background();
    }

    pub fn stop_picking(&self) {
        lock(&self.state).picking = None;
    }

    pub fn forget(&self, role: Role) -> Result<(), Failure> {
        self.change(|chosen| _ = chosen.remove(&role))
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<Role, Key>)) -> Result<(), Failure> {
        let mut state = lock(&self.state);
        change(&mut state.chosen);
        state.picking = None;
        let text = json!(state.chosen).to_string();
        drop(state);
        save_setting(&self.home, SETTING, &text).map_err(|error| unsaved(&self.home, error))
    }

    fn read_in_background(self: &Arc<Self>) {
        let buttons = self.clone();
        self.reader.call_once(|| drop(thread::spawn(move || buttons.read())));
    }

    fn read(&self) {
        let (mut inputs, mut looked_at) = (Inputs::default(), None::<Instant>);
        let (mut talking, mut alerting) = (None::<Key>, None::<(Key, Instant, Duration)>);
        // Whether the present hold has had its alert.
        let mut has_alerted = false;
        loop {
            if looked_at.is_none_or(|at| at.elapsed() >= LOOK_EVERY) {
                looked_at = Some(Instant::now());
                self.look(&mut inputs);
            }
            let held_for = alerting.as_ref().map(|(_, since, _)| since.elapsed());
            let input =
                inputs.next(held_for.map_or(LOOK_EVERY, |it| ALERT_HOLD.saturating_sub(it)));
            let (chosen, picking) = {
                let state = lock(&self.state);
                (state.chosen.clone(), state.picking)
            };
            #[cfg(windows)]
            let input =
                input.map(|it| if picking.is_some() { it } else { it.into_chosen(&chosen) });
            let is_ended = |role, key: &Key| match &input {
                Some(Input::Up(up, _)) if up == key => true,
                Some(Input::Lost(device)) if *device == key.device => true,
                _ => chosen.get(&role) != Some(key),
            };
            if talking.take_if(|key| is_ended(Role::Talk, key)).is_some() {
                let _ = self.screens.act(Gesture::Pedal(false));
            }
            let was_held = |(key, since, down_at): &mut (Key, Instant, Duration)| match &input {
                Some(Input::Up(up, at)) if up == key => at.saturating_sub(*down_at) >= ALERT_HOLD,
                _ => !is_ended(Role::Alert, key) && since.elapsed() >= ALERT_HOLD,
            };
            if alerting.take_if(was_held).is_some() {
                has_alerted = true;
                let _ = self.screens.act(Gesture::Note(None, NoteRequest::Alert));
            }
            alerting.take_if(|(key, ..)| is_ended(Role::Alert, key));
            let alert = chosen.get(&Role::Alert);
            has_alerted &= alert.is_some_and(|key| !is_ended(Role::Alert, key));
            // No pick for talk takes the alert's key: the person may have walked away from that.
            let is_alert = |key| alert == Some(key) && !matches!(picking, Some((Role::Alert, _)));
            let key = match &input {
                Some(Input::Down(key, at) | Input::Repeat(key, at)) if is_alert(key) => {
                    if !has_alerted {
                        alerting.get_or_insert((key.clone(), Instant::now(), *at));
                    }
                    continue;
                }
                Some(Input::Down(key, _)) => key.clone(),
                _ => continue,
            };
            if let Some((role, Some(_))) = picking {
                // The press that picks a key is no use of it.
                has_alerted |= role == Role::Alert;
                let saved = self.change(|chosen| {
                    chosen.retain(|_, other| *other != key);
                    chosen.insert(role, key);
                });
                lock(&self.state).trouble = saved.err().map(|failure| failure.message);
            } else if chosen.get(&Role::Talk) == Some(&key)
                && talking.replace(key.clone()).is_none()
            {
                let _ = self.screens.act(Gesture::Pedal(true));
            }
        }
    }

    /// Listens to the chosen devices alone, unless one is being picked.
    fn look(&self, inputs: &mut Inputs) {
        let mut state = lock(&self.state);
        state.picking.take_if(|(_, since)| since.is_some_and(|it| it.elapsed() > PICKING));
        let is_picking = state.picking.is_some();
        let found =
            inputs.follow(&|name| is_picking || state.chosen.values().any(|it| it.device == name));
        if is_picking {
            state.trouble = found.is_empty().then(|| system::NONE_FOUND.to_owned());
            state.picking.take_if(|_| found.is_empty());
            state
                .picking
                .iter_mut()
                .for_each(|(_, since)| _ = since.get_or_insert_with(Instant::now));
        }
        state.present = found;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn left_ctrl_is_the_talk_key_only_if_that_was_saved_with_no_side() {
        let key = |code| Key { device: "keyboard".into(), code };
        for (saved, taken_for) in [(0xa3, 0xa2), (0x11, 0x11)] {
            let chosen = BTreeMap::from([(Role::Talk, key(saved))]);
            let input = Input::Down(key(0xa2), Duration::ZERO).into_chosen(&chosen);
            assert!(matches!(input, Input::Down(it, _) if it == key(taken_for)));
        }
    }
}
