//! The person who watches a screen, and notes what it says of who hears them.

use std::time::Duration;

use muster_node::{DeviceId, Peer, Time};
use muster_session::hearing::{Got, Hearing, Press};

use super::Actor;
use super::voice::SyntheticVoice;
use crate::orders::Dispatch;
use crate::record::Sink;
use crate::record::entry::{LastPress, Shown};

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl<S: Sink> Actor<S> {
    /// Keeps the microphone open wherever the scenario has them talk.
    pub(super) fn hold_button(&self, now: Time) {
        if let Some(headset) = self.program.headset() {
            let talking = self.roles.iter().filter(|role| role.voice.is_talking());
            headset.open_on(now, &Vec::from_iter(talking.filter_map(|role| role.id)));
        }
    }

    pub(super) fn watch_screen(&mut self, now: Time, peer: &mut Peer) {
        if self.next_look.is_none_or(|due| now < due) {
            return;
        }
        self.next_look = Some(now + LOOK_EVERY);
        for role in self.roles.iter().filter(|role| role.voice.has_talked_lately(&self.device, now))
        {
            let Some(id) = role.id else { continue };
            let hearing = self.program.with(now, peer, |it, cx| it.hearing_in(cx, id.call_id()));
            if let Some(hearing) = hearing {
                let (call, shown) = (role.part.call, shown(&hearing, &role.voice));
                let news = self.recorder.shown(now, call, shown);
                self.notices.extend(news.map(|it| Dispatch::Shown(format!("{it:?}"))));
            }
        }
    }
}

/// What `muster_session::hearing::words` puts into words.
fn shown(hearing: &Hearing<DeviceId>, voice: &SyntheticVoice) -> Shown {
    let hears = hearing.others.iter().filter(|it| it.why_not.is_none() && hearing.can_be_heard());
    let reasons = hearing.others.iter().filter_map(|it| Some((it.who, it.why_not?.words().into())));
    let press = match (&hearing.press, voice.last_press()) {
        (Some(Press::Settled(got)), Some(frames)) => {
            let whole = got.iter().filter(|it| **it == Got::All).count();
            Some(LastPress { frames, whole, by_nobody: got.iter().all(|it| *it == Got::Nothing) })
        }
        _ => None,
    };
    Shown {
        is_talking: voice.is_talking(),
        headline: format!("{}, voice {:?}", hearing.headline(), hearing.voice),
        hears: hears.map(|it| it.who).collect(),
        reasons: reasons.collect(),
        press,
    }
}
