//! How the person hears each channel: muted, quieter, or in one ear.

use muster_node::{BranchId, Channel, Context};
use muster_voice::Route;
use serde::{Deserialize, Serialize};

use super::Session;
use super::call::ShownCall;
use crate::failure::{Failure, Reason};
use crate::report::Report;

/// The least and the most volume. Each ten below the most take off 3 dB.
pub const VOLUMES: std::ops::RangeInclusive<u8> = 10..=100;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(default)]
pub struct Level {
    pub muted: bool,
    pub volume: u8,
    pub ear: Ear,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Ear {
    Both,
    Left,
    Right,
}

/// What is not given stays as it is.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields = nullable))]
pub struct LevelChange {
    pub muted: Option<bool>,
    pub volume: Option<u8>,
    pub ear: Option<Ear>,
}

impl Default for Level {
    fn default() -> Self {
        Self { muted: false, volume: *VOLUMES.end(), ear: Ear::Both }
    }
}

impl Level {
    /// How it differs from the usual, in a few words.
    pub fn words(self) -> Option<String> {
        let volume = (self.volume < *VOLUMES.end()).then(|| format!("volume {}", self.volume));
        let ear = match self.ear {
            _ if self.muted => return Some("muted".into()),
            Ear::Both => None,
            Ear::Left => Some("left ear".into()),
            Ear::Right => Some("right ear".into()),
        };
        volume.into_iter().chain(ear).reduce(|one, other| format!("{one}, {other}"))
    }

    fn gains(self) -> [f32; 2] {
        let gain = 0.5_f32.powf(f32::from(VOLUMES.end().saturating_sub(self.volume)) / 20.0);
        [Ear::Right, Ear::Left]
            .map(|other| if self.muted || self.ear == other { 0.0 } else { gain })
    }
}

impl Session {
    pub(super) fn set_level(
        &mut self,
        cx: &mut Context,
        channel: Channel,
        change: LevelChange,
    ) -> Result<Report, Failure> {
        if !self.has_levels() {
            return Err(Reason::NotPossible.because("this peer plays to no person"));
        } else if cx.peer.card().is_none_or(|card| !card.channels().contains(&channel)) {
            return Err(
                Reason::NotOnCard.because(format!("{channel} is not on this device's card"))
            );
        }
        if change.muted == Some(true) && self.awaits_help(cx, &channel) {
            let problem = format!("your alert stands on {channel}, and you must hear its answer");
            return Err(Reason::NotPossible.because(problem));
        }
        let old = self.level(&channel);
        let level = Level {
            muted: change.muted.unwrap_or(old.muted),
            volume: change.volume.unwrap_or(old.volume).clamp(*VOLUMES.start(), *VOLUMES.end()),
            ear: change.ear.unwrap_or(old.ear),
        };
        self.standby.desk.set_level(channel.clone(), level);
        self.standby.desk.save(cx, &*self.host);
        Ok(Report::Level { channel: channel.to_string(), level })
    }

    /// No channel is muted while this device's alert stands on it, however that has come there.
    pub(super) fn unmute_for_help(&mut self, cx: &Context) {
        for channel in cx.peer.card().map_or(&[][..], |card| card.channels()) {
            let level = self.level(channel);
            if level.muted && self.awaits_help(cx, channel) {
                self.standby.desk.set_level(channel.clone(), Level { muted: false, ..level });
            }
        }
    }

    fn awaits_help(&self, cx: &Context, channel: &Channel) -> bool {
        self.on(channel).is_some_and(|(branch_id, _)| {
            let mut notes = cx.peer.board().notes(branch_id.call_id());
            notes.any(|it| it.is_standing_alert() && it.note.author == self.device)
        })
    }

    /// A recorder or gateway takes all in full, whatever a person once set on its home.
    pub(super) fn level(&self, channel: &Channel) -> Level {
        self.standby.desk.level(channel).filter(|_| self.has_levels()).unwrap_or_default()
    }

    pub(super) fn route(&self, id: BranchId) -> Route {
        let level = self.calls.get(&id).map(|call| self.level_of(call)).unwrap_or_default();
        let sound = self.sound.as_ref().filter(|_| self.has_levels() && !level.muted);
        Route {
            gains: level.gains(),
            is_chosen: sound.is_some_and(|it| it.talk().selected() == Some(id)),
        }
    }

    /// Whether the person hears nothing of the call at present, and so must not be counted as a listener.
    pub(super) fn is_silenced(&self, cx: &Context, id: BranchId) -> bool {
        let call = self.calls.get(&id).filter(|call| self.level_of(call).muted);
        call.is_some_and(|call| {
            let playing = call.speakers.playing(cx.now);
            !call.speakers.urgent(cx.now).any(|(device, _)| playing.contains(&device.to_string()))
        })
    }

    pub(super) fn level_of(&self, call: &ShownCall) -> Level {
        call.channel.as_ref().map(|channel| self.level(channel)).unwrap_or_default()
    }

    fn has_levels(&self) -> bool {
        self.sound.as_ref().is_some_and(|sound| !sound.is_unattended())
    }
}
