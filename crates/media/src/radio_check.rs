//! "How do you read me?" While it talks, a speaker asks its listeners what they have just played.
//!
//! One that hears well says nothing, and neither does one that is cut off, or has stopped taking us
//! for a member. So a listener's answer overrules all that presence and complaints suggest, and one
//! that is asked and gives none is not counted. Only a speaker that shows who hears it asks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use muster_base::{Incarnation, Time, ms, wire};
use muster_net::{Past, Pressure};
use serde::{Deserialize, Serialize};

use crate::media::{MediaContext, Unable};
use crate::packet::Item;

/// A listener is asked once it has vouched for none of so many frames, and doubted after so many.
const ASKED_AFTER: u64 = 40;
const DOUBTED_AFTER: u64 = 85;
/// It is asked again after this long: while it owes an answer, and while it is shown as not hearing.
const AGAIN: [Duration; 2] = [ms(200), ms(450)];
/// It has this long for an answer. For its first it has a round trip more, but no longer than the second.
const PATIENCE: [Duration; 2] = [ms(600), ms(1_600)];
/// It is doubted only once it has been asked so often, and for as long as there is room to go on asking.
const TRIES: (u8, Duration) = (3, ms(1_000));
/// An answer holds for this long, and a pause this long ends the talk that it was about.
const HOLDS: Duration = ms(1_500);
/// An answer is judged by so many frames, of which the newest few may still be on their way.
const JUDGED: usize = 40;
const UNDER_WAY: usize = 8;
/// Whoever has played this share of them hears, and whoever has played less than that does not.
const CLEAR: f32 = 0.9;
const BROKEN: f32 = 0.5;
/// The questions a second of all talkers together: with room, on a shared wireless network, and where packets are dear.
const RATES: [f32; 3] = [160.0, 64.0, 24.0];
/// So many of our frames are remembered.
const KEPT: usize = 160;

/// The answer to an [`Item::Check`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The frame that was asked about.
    pub newest: u32,
    /// Bit `i` is set if frame `newest - i` has not been played.
    pub missing: u64,
}

/// What the listeners have said of the present talk.
#[derive(Default)]
pub struct RadioCheck {
    /// The numbers of the latest frames, and how many there have been.
    frames: VecDeque<u32>,
    count: u64,
    spoke_at: Time,
    readers: BTreeMap<Incarnation, Reader>,
    /// How many questions may be sent, and when that was worked out.
    credit: (f32, Time),
}

/// One listener. Frames are named by how many came before.
#[derive(Default)]
struct Reader {
    /// The first that was meant for it.
    first: u64,
    /// The newest that it has said that it played.
    vouched: Option<u64>,
    asked_at: Option<Time>,
    /// When it was first asked since it last vouched for a new frame, and how often it has been.
    owes: Option<(Time, u8)>,
    /// When it last answered, and the share that it had played if there were enough to tell.
    answer: Option<(Time, Option<f32>)>,
}

impl Reading {
    pub fn of(newest: u32, is_played: impl Fn(u32) -> bool) -> Self {
        let is_missing = |age: &u32| newest.checked_sub(*age).is_some_and(|it| !is_played(it));
        Self { newest, missing: (0..u64::BITS).filter(is_missing).map(|age| 1 << age).sum() }
    }

    /// None if it says nothing of that frame.
    fn has_played(&self, frame: u32) -> Option<bool> {
        Some(self.missing.checked_shr(self.newest.checked_sub(frame)?)? & 1 == 0)
    }
}

impl RadioCheck {
    /// Takes each frame that is spoken, whether or not it can be sent.
    pub fn note(&mut self, now: Time, sequence: u32) {
        if now - std::mem::replace(&mut self.spoke_at, now) > HOLDS {
            self.frames.clear();
            self.readers.clear();
        }
        if self.frames.len() == KEPT {
            self.frames.pop_front();
        }
        self.frames.push_back(sequence);
        self.count += 1;
    }

    /// Asks those of the `listeners` who are due, as far as there is room among so many `talkers`.
    /// Each comes with whether it is shown as not hearing.
    pub fn ask(
        &mut self,
        cx: &mut MediaContext,
        listeners: &[(Incarnation, bool)],
        talkers: usize,
    ) {
        let now = cx.now;
        let Some(newest) = self.frames.back().filter(|_| now - self.spoke_at < PATIENCE[0]) else {
            return;
        };
        if cx.is_overloaded() {
            return;
        }
        let rate = rate(cx.links.pressure(now)) / (1 + talkers) as f32;
        let earned = (now - self.credit.1).as_secs_f32() * rate;
        let credit = (self.credit.0 + earned).min(rate.max(2.0) / 2.0);
        self.readers.retain(|peer, _| cx.keys.knows(peer));
        let mut due = Vec::new();
        for &(peer, is_unable) in listeners {
            let first = self.count;
            let reader = self.readers.entry(peer).or_insert(Reader { first, ..Reader::default() });
            let is_old = reader.vouched.is_none_or(|it| self.count - it >= ASKED_AFTER);
            let is_settled = reader.owes.is_none() && !is_unable;
            let again = AGAIN[usize::from(is_unable)];
            if (is_old || is_unable) && reader.asked_at.is_none_or(|at| now - at >= again) {
                due.push((is_settled, reader.asked_at, peer));
            }
        }
        due.sort_unstable();
        due.truncate(credit as usize);
        self.credit = (credit - due.len() as f32, now);
        let packet = wire::encode(&Item::Check(*newest));
        for (.., peer) in due {
            self.readers.entry(peer).and_modify(|reader| {
                let (since, times) = reader.owes.unwrap_or((now, 0));
                (reader.asked_at, reader.owes) =
                    (Some(now), Some((since, times.saturating_add(1))));
            });
            cx.links.pass_media(now, &peer, &packet);
        }
    }

    pub fn handle_reading(&mut self, now: Time, listener: &Incarnation, reading: Reading) {
        let Some(reader) = self.readers.get_mut(listener) else { return };
        let frames = self.frames.iter().rev().zip((1..=self.count).rev());
        let told = frames.filter_map(|(frame, place)| Some((place, reading.has_played(*frame)?)));
        let newest = told.clone().find(|(_, is_played)| *is_played).map(|(place, _)| place);
        if newest > reader.vouched {
            (reader.vouched, reader.owes) = (newest, None);
        }
        let judged = told.skip(UNDER_WAY).take(JUDGED).filter(|(place, _)| *place >= reader.first);
        let (all, played) = (judged.clone().count(), judged.clone().filter(|(_, it)| *it).count());
        // Whoever has all of the newer half hears again, whatever went before.
        let is_back = judged.take(JUDGED / 2).all(|(_, it)| it);
        let share = if is_back { 1.0 } else { played as f32 / all as f32 };
        reader.answer = Some((now, (2 * all >= JUDGED).then_some(share)));
    }

    /// Whether `listener` hears us, and why not. None if its answers do not say.
    pub fn verdict(
        &self,
        now: Time,
        listener: &Incarnation,
        round_trip: Duration,
    ) -> Option<Result<(), Unable>> {
        let reader = self.readers.get(listener).filter(|_| now - self.spoke_at <= HOLDS)?;
        let answer = reader.answer.filter(|(at, _)| now - *at < HOLDS);
        let is_asked = reader.asked_at.is_some_and(|at| now - at < TRIES.1);
        let owes = reader.owes.filter(|(_, times)| is_asked && *times >= TRIES.0);
        let waited = owes.map_or(Duration::ZERO, |(since, _)| now - since);
        let is_old = reader.vouched.is_none_or(|it| self.count - it >= DOUBTED_AFTER);
        let is_overdue = match reader.vouched {
            Some(_) => is_old && waited >= PATIENCE[0],
            None => waited >= PATIENCE[1].min(PATIENCE[0] + round_trip),
        };
        match answer {
            None if is_overdue => Some(Err(Unable::Silent)),
            Some((_, share)) if is_overdue || share.is_some_and(|it| it < BROKEN) => {
                Some(Err(Unable::Losing))
            }
            Some((_, Some(share))) if share >= CLEAR && !is_old => Some(Ok(())),
            _ => None,
        }
    }
}

fn rate(pressure: Pressure) -> f32 {
    let is_dear = pressure.thin || pressure.past == Past::Short;
    RATES[if is_dear { 2 } else { usize::from(pressure.shared) }]
}
