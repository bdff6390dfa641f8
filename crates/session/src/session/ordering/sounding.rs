//! An order sounds until it is acknowledged: the siren, and then its voice. Several take turns.
//!
//! A radio airs each play when its frequency allows, and only then does that count.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{
    CallStatus, Context, DeviceId, FRAME_PERIOD, HeldOrder, OrderId, OrderNews, Time,
};
use muster_voice::{Announcement, Clip, Tone};

use crate::ports::SoundPort;
use crate::session::Session;

/// From the siren to the voice, and from the end of that to the next siren.
const SIREN: Duration = Duration::from_millis(1_200);
const PAUSE: Duration = Duration::from_secs(2);
/// Nobody at a gateway or a recorder acknowledges it, and it keys the radio. So there it is aired twice, and then this often.
const UNATTENDED: Duration = Duration::from_secs(300);
/// The second play waits this long for a voice that is on its way.
const VOICELESS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Sounding {
    turns: BTreeMap<OrderId, Turn>,
    now: Option<(OrderId, Stage)>,
    /// Numbers the plays that the radio is given.
    given: u64,
}

/// How it stands with one order that waits.
#[derive(Default)]
struct Turn {
    due: Time,
    /// How often it has been played whole, since its voice came if that has.
    plays: u32,
    has_voice: bool,
    awaits_voice: bool,
}

/// Each but the last lasts until that time.
#[derive(Clone, Copy)]
enum Stage {
    Siren(Time),
    Voice(Time),
    Pause(Time),
    AtTheRadio,
}

impl Session {
    /// The radio has aired the whole of the [`Announcement`] with this number.
    pub fn handle_aired(&mut self, cx: &Context, number: u64) {
        let it = &mut self.ordering.sounding;
        if let Some((id, Stage::AtTheRadio)) = it.now.filter(|_| number == it.given) {
            it.finish(cx.now, id, true);
            self.next_review = Some(cx.now);
        }
    }

    /// Whether an order needs the loudspeaker, if no call does.
    pub(in crate::session) fn is_sounding_an_order(&self) -> bool {
        self.ordering.sounding.now.is_some()
    }

    /// Gives when it is next due.
    pub(super) fn sound_orders(&mut self, cx: &Context, statuses: &[CallStatus]) -> Option<Time> {
        let sound = self.sound.as_deref()?;
        // Those beyond a gateway are not told whom an order is for.
        let is_gateway = self.has_radio() || self.is_gateway();
        let served = statuses
            .iter()
            .filter(|it| self.calls.get(&it.branch_id).is_some_and(|call| call.is_played()));
        let served = served.filter_map(|it| match &it.view {
            Some(view) => view.charter.channel.as_ref().map(|it| &it.1),
            None => it.channel.as_ref(),
        });
        let is_ours = |held: &&HeldOrder| {
            let to = &held.order.to;
            !is_gateway || to.is_empty() || served.clone().any(|it| to.contains(it))
        };
        let waiting = cx.peer.orders().all().filter(|it| it.is_waiting() && !it.is_disowned);
        let waiting = Vec::from_iter(waiting.filter(is_ours));
        self.ordering.sounding.review(cx.now, &waiting, sound)
    }
}

impl Sounding {
    pub fn handle_news(&mut self, sound: Option<&dyn SoundPort>, news: &OrderNews, me: DeviceId) {
        if matches!(news, OrderNews::Over(_, by) if by.sender() != me && by.text.is_none()) {
            sound.inspect(|it| it.sound(Tone::Text));
        }
    }

    fn review(&mut self, now: Time, waiting: &[&HeldOrder], sound: &dyn SoundPort) -> Option<Time> {
        let find = |id: OrderId| waiting.iter().find(|it| it.order.id() == id);
        let voice = |id| find(id)?.voice.as_deref().map(|it| Arc::new(Clip::unpack(it)));
        self.turns.retain(|id, _| find(*id).is_some());
        for held in waiting {
            let (id, has_voice) = (held.order.id(), held.voice.is_some());
            let turn = self.turns.entry(id).or_default();
            turn.awaits_voice = !has_voice && held.order.voice.is_some();
            if has_voice && !turn.has_voice {
                *turn = Turn { has_voice, ..Turn::default() };
                // The play that has begun without it gives way.
                self.now.take_if(|it| it.0 == id && !matches!(it.1, Stage::Siren(_)));
            }
        }
        match self.now.take_if(|it| find(it.0).is_none()) {
            Some((_, Stage::Voice(_) | Stage::Pause(_))) => sound.announce(None),
            Some((_, Stage::AtTheRadio)) => sound.air(None),
            _ => {}
        }
        loop {
            match self.now {
                Some((_, Stage::AtTheRadio)) => return None,
                Some((_, Stage::Siren(end) | Stage::Voice(end) | Stage::Pause(end)))
                    if now < end =>
                {
                    return Some(end);
                }
                Some((id, Stage::Siren(_))) => {
                    let clip = voice(id);
                    let frames = clip.as_deref().map_or(0, Clip::frames) as u32;
                    self.now = Some((id, Stage::Voice(now + FRAME_PERIOD * frames)));
                    clip.into_iter().for_each(|clip| sound.announce(Some(clip)));
                }
                Some((id, Stage::Voice(_))) => self.finish(now, id, sound.is_unattended()),
                Some((_, Stage::Pause(_))) | None => break,
            }
        }
        self.now = None;
        let next = waiting.iter().map(|it| it.order.id()).min_by_key(|id| self.turns[id].due)?;
        if now < self.turns[&next].due {
            return Some(self.turns[&next].due);
        } else if sound.has_radio() {
            (self.now, self.given) = (Some((next, Stage::AtTheRadio)), self.given + 1);
            sound.air(Some(Announcement::new(self.given, voice(next))));
            return None;
        }
        sound.play_tone(Tone::Urgent);
        self.now = Some((next, Stage::Siren(now + SIREN)));
        Some(now + SIREN)
    }

    /// That order has been played whole.
    fn finish(&mut self, now: Time, id: OrderId, is_unattended: bool) {
        let turn = self.turns.entry(id).or_default();
        turn.plays += 1;
        turn.due = now
            + PAUSE
            + match turn.plays {
                2.. if is_unattended => UNATTENDED,
                _ if is_unattended && turn.awaits_voice => VOICELESS,
                _ => Duration::ZERO,
            };
        self.now = Some((id, Stage::Pause(now + PAUSE)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_whose_voice_never_comes_is_played_twice_and_then_rarely() {
        let (mut sounding, id, now) = (Sounding::default(), OrderId([0; 8]), Time::default());
        sounding.turns.insert(id, Turn { awaits_voice: true, ..Turn::default() });
        let rests = [(); 3].map(|()| {
            sounding.finish(now, id, true);
            (sounding.turns[&id].due - now).as_secs()
        });
        assert_eq!(rests, [12, 302, 302]);
    }
}
