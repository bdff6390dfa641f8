//! What the person finds as they left it after a restart: the button's channel, how each channel is
//! heard, and who was missed.

use std::collections::BTreeMap;

use jiff::Timestamp;
use muster_node::{BranchId, Channel, Context, Credential, Time};
use serde::{Deserialize, Serialize};

use super::{Level, Moment, Session};
use crate::ports::{HostPort, Saved, Setting};
use crate::ring_news::MissedRing;

pub struct KeptDesk {
    notes: Notes,
    /// What the disk has been given.
    saved: Notes,
    /// The last call of the noted channel that the button was put on.
    placed: Option<BranchId>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Notes {
    /// None while the button is on a call by ticket.
    channel: Option<Channel>,
    /// One for each person, newest first.
    missed: Vec<Caller>,
    /// Whoever rings now, and is missed if the peer ends first.
    ringing: Option<Caller>,
    /// Only those that are not as usual.
    levels: BTreeMap<Channel, Level>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Caller {
    name: String,
    callsign: String,
    time: Timestamp,
    /// The same by the peer's clock, which nobody sets, and which a restart loses.
    #[serde(skip)]
    at: Option<Time>,
}

impl Caller {
    fn new((now, time): Moment, who: &Credential) -> Self {
        let (name, callsign) = (who.name.to_string(), who.callsign.to_string());
        Self { name, callsign, time, at: Some(now) }
    }
}

impl Notes {
    fn end_ring(&mut self, caller: Caller, is_missed: bool) {
        self.ringing.take_if(|it| it.callsign == caller.callsign);
        self.missed.retain(|earlier| earlier.callsign != caller.callsign);
        if is_missed {
            self.missed.insert(0, caller);
        }
    }
}

impl KeptDesk {
    pub fn new(saved: &Saved) -> Self {
        let notes: Notes = saved.parse();
        let (saved, mut notes) = (notes.clone(), notes);
        notes.ringing.take().into_iter().for_each(|caller| notes.end_ring(caller, true));
        Self { saved, notes, placed: None }
    }

    pub fn missed(&self, (now, date): Moment) -> Vec<MissedRing> {
        let ring = |Caller { name, callsign, time, at }: Caller| {
            let by_wall = date.duration_since(time).as_secs().try_into().unwrap_or(0);
            MissedRing {
                name,
                callsign,
                seconds_ago: at.map_or(by_wall, |at| (now - at).as_secs()),
            }
        };
        self.notes.missed.iter().cloned().map(ring).collect()
    }

    /// Notes how the latest ring with `who` has ended.
    pub fn note_ring(&mut self, now: Moment, who: &Credential, is_missed: bool) {
        self.notes.end_ring(Caller::new(now, who), is_missed);
    }

    pub fn note_caller(&mut self, now: Moment, who: &Credential) {
        self.notes.ringing = Some(Caller::new(now, who));
    }

    pub fn level(&self, channel: &Channel) -> Option<Level> {
        self.notes.levels.get(channel).copied()
    }

    pub fn set_level(&mut self, channel: Channel, level: Level) {
        self.notes.levels.insert(channel, level);
        self.notes.levels.retain(|_, level| *level != Level::default());
    }

    pub fn clear_missed(&mut self) {
        self.notes.missed.clear();
    }

    pub fn save(&mut self, cx: &mut Context, host: &dyn HostPort) {
        if self.saved != self.notes {
            self.saved.clone_from(&self.notes);
            let text = serde_json::to_string(&self.notes).expect("it is only text");
            host.save(cx, Setting::Desk, text);
        }
    }
}

impl Session {
    pub(super) fn review_desk(&mut self, cx: &mut Context) {
        if self.keeps_button() {
            self.keep_button(cx);
        }
        self.unmute_for_help(cx);
        self.standby.desk.save(cx, &*self.host);
    }

    /// Notes that the button is to stay on the channel of call `id`. A rung call only borrows it.
    pub(super) fn note_choice(&mut self, id: BranchId) {
        let Some(call) = self.calls.get(&id).filter(|it| self.keeps_button() && !it.rung) else {
            return;
        };
        let channel = call.channel.clone();
        let placed = channel.as_ref().and_then(|it| self.on(it)).map(|(id, _)| *id);
        (self.standby.desk.notes.channel, self.standby.desk.placed) = (channel, placed);
    }

    fn keeps_button(&self) -> bool {
        self.stays_up && !self.is_gateway()
    }

    /// Channels come back in any order, and the first takes the button. So the button is put on
    /// each new call of the noted channel, and any other move of it is noted.
    fn keep_button(&mut self, cx: &mut Context) {
        let selected = self.sound.as_ref().and_then(|sound| sound.talk().selected());
        let Some(call) = selected.and_then(|id| self.calls.get(&id)).filter(|it| !it.rung) else {
            return;
        };
        let channel = call.channel.clone();
        let noted = self.standby.desk.notes.channel.as_ref();
        let (is_there, wanted) = (noted == channel.as_ref(), noted.and_then(|it| self.on(it)));
        let wanted = wanted.map(|(id, _)| *id);
        match wanted.filter(|id| !is_there && self.standby.desk.placed != Some(*id)) {
            Some(id) => self.choose(cx, id),
            None => selected.into_iter().for_each(|id| self.note_choice(id)),
        }
    }
}
