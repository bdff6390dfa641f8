//! An order sounds until it is acknowledged: the siren, and then its voice. Several take turns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{DeviceId, FRAME_PERIOD, OrderId, OrderNews, Shelf, Time};
use muster_voice::{Clip, Tone};

use crate::ports::SoundPort;

/// From the siren to the voice, and from the end of that to the next siren.
const SIREN: Duration = Duration::from_millis(1_200);
const PAUSE: Duration = Duration::from_secs(2);
/// Nobody at a gateway or a recorder acknowledges it, and it keys the radio. So there it is aired twice, and then this often.
const UNATTENDED: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Sounding {
    /// For each that waits: when it is next due, and how often it has been played whole.
    turns: BTreeMap<OrderId, (Time, u32)>,
    now: Option<(OrderId, Stage, Time)>,
}

/// What lasts until that time.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Siren,
    Voice,
}

impl Sounding {
    pub fn handle_news(&mut self, sound: Option<&dyn SoundPort>, news: &OrderNews, me: DeviceId) {
        if matches!(news, OrderNews::Over(_, by) if by.sender() != me && by.text.is_none()) {
            sound.inspect(|it| it.sound(Tone::Text));
        }
    }

    /// Gives when it is next due.
    pub fn review(
        &mut self,
        now: Time,
        shelf: &Shelf,
        sound: Option<&dyn SoundPort>,
    ) -> Option<Time> {
        let sound = sound?;
        let waiting = shelf.all().filter(|it| it.is_waiting() && !it.is_disowned);
        let waiting = Vec::from_iter(waiting.map(|it| it.order.id()));
        self.turns.retain(|id, _| waiting.contains(id));
        waiting.iter().for_each(|id| _ = self.turns.entry(*id).or_default());
        if let Some((_, Stage::Voice, _)) = self.now.take_if(|it| !waiting.contains(&it.0)) {
            sound.announce(None);
        }
        match self.now {
            Some((.., until)) if now < until => return Some(until),
            Some((id, Stage::Siren, _)) => {
                let held = shelf.get(id)?;
                let clip = held.voice.as_deref().map(Clip::unpack);
                let until =
                    now + FRAME_PERIOD * clip.as_ref().map_or(0, Clip::frames) as u32 + PAUSE;
                let times =
                    self.turns[&id].1 + u32::from(clip.is_some() || held.order.voice.is_none());
                // Until its voice has come, a siren that says nothing is aired less often.
                let rest = match times {
                    _ if !sound.is_unattended() => Duration::ZERO,
                    0 => PAUSE * 5,
                    1 => Duration::ZERO,
                    _ => UNATTENDED,
                };
                self.turns.insert(id, (until + rest, times));
                clip.into_iter().for_each(|clip| sound.announce(Some(Arc::new(clip))));
                return Some(self.now.insert((id, Stage::Voice, until)).2);
            }
            _ => self.now = None,
        }
        let (id, (due, _)) = self.turns.iter().min_by_key(|(_, (due, _))| *due)?;
        if now < *due {
            return Some(*due);
        }
        sound.play_tone(Tone::Urgent);
        Some(self.now.insert((*id, Stage::Siren, now + SIREN)).2)
    }
}
