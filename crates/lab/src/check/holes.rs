//! What a person would hear: the holes that the shipped player leaves in each transmission. No verdict
//! depends on it, and no deadline applies, since the player decides for itself how long to wait.

use std::f32::consts::TAU;
use std::ops::Range;
use std::sync::LazyLock;

use muster_node::{BranchId, DeviceId, Frame, Time};
use muster_voice::{BLOCK_TIME, Ears, FRAME as SAMPLES, Mouth, RATE};

use super::air::Air;
use super::mute::FRAME;
use super::spans::overlap;
use super::voted_out::voted_out;
use super::witness::CastIndex;
use super::{Case, MS, Micros, SECOND};

/// A longer silence in mid-speech loses a word.
const HOLE: Micros = 100 * MS;
/// The player is first given so many earlier frames, from which it learns the path.
const WARM_UP: u32 = 100;
/// Decoding is slow. If a run's doubtful transmissions have more frames, some stand for the rest.
const MOST_PLAYED: usize = 30_000;

/// Half a second of speech, as Opus frames: a vowel and a pause.
static SPEECH: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let vowel = |at: usize| {
        let phase = TAU * 140.0 * at as f32 / RATE as f32;
        (1..12).map(|partial| (phase * partial as f32).sin() * 0.1 / partial as f32).sum()
    };
    let samples = Vec::from_iter((0..20 * SAMPLES).map(vowel).chain([0.0; 5 * SAMPLES]));
    let (now, branch_id) = (Time::default(), Some(BranchId([0; _])));
    let spoken = Mouth::default().capture(now, now, &samples, branch_id);
    spoken.into_iter().map(|it| it.frame.payload).collect()
});

/// Transmissions that were heard, and the holes in them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holes {
    pub transmissions: u64,
    pub holes: f64,
}

/// One turn of a speaker at one listener who stays.
struct Transmission {
    pair: (CastIndex, CastIndex),
    frames: Range<u32>,
}

pub fn count(case: &Case, air: &Air) -> Holes {
    let Case { script, cast, .. } = case;
    let pairs = (0..cast.len()).flat_map(|a| (0..a).flat_map(move |b| [(a, b), (b, a)]));
    let mut heard = Vec::new();
    for pair @ (speaker, listener) in pairs {
        let stays = air.pair(case, speaker.max(listener), speaker.min(listener));
        for stay in stays.without(&voted_out(case, speaker, listener)).iter() {
            let due = stay.end - cast.deadline(speaker, listener, stay.end - 1);
            let window = stay.start.max(script.started)..due.min(script.ended);
            let turns = cast[speaker].talk.within(window.clone()).map(|it| overlap(&it, &window));
            let frames =
                turns.map(|it| [it.start, it.end].map(|at| cast[speaker].next_sequence(at)));
            let turns = frames.map(|[first, end]| Transmission { pair, frames: first..end });
            heard.extend(turns.filter(|it| it.arrivals(case, 0).next().is_some()));
        }
    }
    let transmissions = heard.len() as u64;
    heard.retain(|it| it.is_doubtful(case));
    let frames: usize = heard.iter().map(|it| it.frames.len() + WARM_UP as usize).sum();
    let played = heard
        .len()
        .min((heard.len() * MOST_PLAYED).div_ceil(script.log.calls.len() * frames.max(1)));
    let sample = (0..played).map(|at| heard[at * heard.len() / played].holes(case));
    let holes = sample.sum::<usize>() as f64 * heard.len() as f64 / played.max(1) as f64;
    Holes { transmissions, holes }
}

impl Transmission {
    /// Its frames that came, and up to so many from `before` it, in their order. Each has its delay.
    fn arrivals(&self, case: &Case, before: u32) -> impl Iterator<Item = (u32, Micros)> + Clone {
        let first = self.frames.start.saturating_sub(before);
        let plays = case.cast.plays_from(self.pair.0, self.pair.1, first).iter();
        plays.map(|it| (it.sequence, it.delay())).take_while(|it| it.0 < self.frames.end)
    }

    /// How much is missing at its start, between each two frames that came, and at its end.
    fn losses(&self, case: &Case) -> Vec<Micros> {
        let came = self.arrivals(case, 0).map(|(sequence, _)| i64::from(sequence));
        let ends = [i64::from(self.frames.start) - 1].into_iter().chain(came);
        let ends = Vec::from_iter(ends.chain([self.frames.end.into()]));
        ends.windows(2).map(|two| (two[1] - two[0] - 1) * FRAME).collect()
    }

    /// If not, no player that begins with its first frame could leave a hole.
    fn is_doubtful(&self, case: &Case) -> bool {
        let delays = self.arrivals(case, 0).map(|(_, delay)| delay);
        let spread = delays.clone().max().zip(delays.min()).map_or(0, |(most, least)| most - least);
        self.losses(case).into_iter().any(|lost| lost + spread > HOLE)
    }

    /// Plays it. A start or an end that never comes is a hole too.
    fn holes(&self, case: &Case) -> usize {
        let speaker = &case.cast[self.pair.0];
        let came = |(sequence, delay)| (speaker.captured(sequence) + delay, sequence);
        let mut arrivals = Vec::from_iter(self.arrivals(case, WARM_UP).map(came));
        arrivals.sort_unstable();
        let span = arrivals[0].0..arrivals[arrivals.len() - 1].0 + SECOND;
        let (mut ears, device) = (Ears::default(), DeviceId([0; 32]));
        let (mut arrivals, mut sounds, mut real) = (arrivals.into_iter().peekable(), Vec::new(), 0);
        for now in span.step_by(BLOCK_TIME.as_micros() as usize) {
            while let Some((_, sequence)) = arrivals.next_if(|(at, _)| *at <= now) {
                let payload = SPEECH[sequence as usize % SPEECH.len()].clone();
                ears.handle_frame(device, Frame { sequence, payload });
            }
            ears.play();
            let reception = ears.reception(&device).unwrap_or_default();
            let before = std::mem::replace(&mut real, reception.played + reception.recovered);
            let has_begun = ears.position(&device) > Some(self.frames.start.into());
            sounds.extend((real > before && has_begun).then_some(now));
        }
        let losses = self.losses(case);
        let silences = sounds.windows(2).map(|two| two[1] - two[0] - FRAME);
        silences.chain([losses[0], losses[losses.len() - 1]]).filter(|it| *it > HOLE).count()
    }
}
