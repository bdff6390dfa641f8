//! Makes a frame longer or shorter without changing its pitch. Voiced speech repeats itself, so
//! one period more or less goes unheard, as does any amount of silence.

use std::ops::RangeInclusive;

use crate::{BLOCK, FRAME, power};

/// Pitches from 400 Hz down to 100 Hz: two periods must fit in a frame.
const PERIODS: RangeInclusive<usize> = 40..=BLOCK;
/// -50 dB.
const QUIET: f32 = 1e-5;
/// How well two periods must correlate for the splice to go unheard.
const ALIKE: f32 = 0.9;

/// Whether any length up to a block would go unheard.
pub fn is_quiet(frame: &[f32; FRAME]) -> bool {
    power(frame) < QUIET
}

/// The length to add or take out, if there is one that would go unheard or the need is `urgent`.
pub fn period(frame: &[f32; FRAME], urgent: bool) -> Option<usize> {
    let likeness = |period: usize| {
        let (first, second) = (&frame[..BLOCK], &frame[period..period + BLOCK]);
        let product: f32 = first.iter().zip(second).map(|(a, b)| a * b).sum();
        product / BLOCK as f32 / (power(first) * power(second)).sqrt().max(f32::MIN_POSITIVE)
    };
    let (best, period) = PERIODS.map(|at| (likeness(at), at)).max_by(|a, b| a.0.total_cmp(&b.0))?;
    (urgent || best >= ALIKE).then_some(period)
}

/// The frame with its first two periods blended into one.
pub fn shorten(frame: &[f32; FRAME], period: usize) -> impl Iterator<Item = f32> {
    let (first, second) = (&frame[..period], &frame[period..2 * period]);
    blend(first, second).chain(frame[2 * period..].iter().copied())
}

/// The frame with a blend of its first two periods put between them.
pub fn lengthen(frame: &[f32; FRAME], period: usize) -> impl Iterator<Item = f32> {
    let (first, rest) = frame.split_at(period);
    first.iter().copied().chain(blend(&rest[..period], first)).chain(rest.iter().copied())
}

fn blend(from: &[f32], to: &[f32]) -> impl Iterator<Item = f32> {
    let step = 1.0 / from.len() as f32;
    from.iter()
        .zip(to)
        .enumerate()
        .map(move |(at, (from, to))| from + (to - from) * at as f32 * step)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_note_is_spliced_without_a_trace() {
        let note = |at: usize| (at as f32 * std::f32::consts::TAU / 100.0).sin();
        let frame = std::array::from_fn(note);
        assert_eq!(period(&frame, false), Some(100));
        let (short, long): (Vec<_>, Vec<_>) =
            (shorten(&frame, 100).collect(), lengthen(&frame, 100).collect());
        assert_eq!((short.len(), long.len()), (220, 420));
        for spliced in [short, long] {
            assert!(spliced.iter().enumerate().all(|(at, got)| (got - note(at)).abs() < 1e-4));
        }
    }
}
