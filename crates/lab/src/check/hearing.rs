//! What a screen says of hearing is true within 2 s.
//!
//! The truth is the frames that each listener has played, and nothing else: not who was in reach, or
//! had a seat. A screen may be wrong for 2 s, and no longer.

use std::ops::Range;

use super::findings::Findings;
use super::mute::FRAME;
use super::witness::{CastIndex, LOOKS_APART, Play, Showing};
use super::{Case, MS, Micros, SECOND};
use crate::record::entry::{LastPress, Shown};
use crate::report::Promise;

const LIMIT: Micros = 2 * SECOND;
/// Speech is heard if no more than this share of it is lost, and is not if no more is played.
const SPECKS: f64 = 0.03;
/// So many frames in a row hold a word.
const WORD: u32 = 20;
/// A shorter press holds none.
const SHORTEST_PRESS: usize = 15;

pub fn check(case: &Case, findings: &mut Findings) {
    for speaker in 0..case.cast.len() {
        let screens = &case.cast[speaker].screens;
        findings.checked.screens += screens.len() as u64;
        for listener in (0..case.cast.len()).filter(|it| *it != speaker && !screens.is_empty()) {
            check_pair(case, speaker, listener, findings);
        }
        for (during, press) in stands(screens, |shown| shown.press.clone()) {
            if during.end - during.start > LIMIT && press.frames.len() >= SHORTEST_PRESS {
                check_press(case, speaker, (during, &press), findings);
            }
        }
    }
}

/// The stretches in which every look gave one answer to a `question`, each with that answer.
fn stands<T: PartialEq>(
    screens: &[Showing],
    question: impl Fn(&Shown) -> Option<T>,
) -> Vec<(Range<Micros>, T)> {
    let goes_on = |one: &Showing, next: &Showing| {
        one.life == next.life
            && next.during.start - one.during.end <= LOOKS_APART
            && question(&one.shown) == question(&next.shown)
    };
    let stretch = |all: &[Showing]| {
        Some((all[0].during.start..all[all.len() - 1].during.end, question(&all[0].shown)?))
    };
    screens.chunk_by(goes_on).filter_map(stretch).collect()
}

/// While a person talks, whoever is counted plays it, and whoever plays it is counted.
fn check_pair(case: &Case, speaker: CastIndex, listener: CastIndex, findings: &mut Findings) {
    let (mouth, ear) = (&case.cast[speaker], &case.cast[listener]);
    let played_at = |play: &Play| mouth.captured(play.sequence) + play.delay();
    let mut played = Vec::from_iter(ear.heard[speaker].iter().map(played_at));
    played.sort_unstable();
    let is_counted = |it: &Shown| it.is_talking.then(|| it.hears.contains(&ear.device));
    for (during, is_counted) in stands(&mouth.screens, is_counted) {
        let is_untrue = |from: &Micros| {
            let before = |time| played.partition_point(|at| *at < time);
            let share = (before(from + LIMIT) - before(*from)) as f64 / (LIMIT / FRAME) as f64;
            // Nobody can know that it is heard by one whose word cannot get back.
            let is_mute =
                || case.world.time(*from..from + LIMIT, |it| !it.reach(speaker, listener)) > 0;
            if is_counted { share <= SPECKS } else { share >= 1.0 - SPECKS && !is_mute() }
        };
        let mut starts = (during.start..during.end - LIMIT).step_by(FRAME as usize);
        let Some(from) = starts.find(is_untrue) else { continue };
        let until = LIMIT + starts.take_while(is_untrue).last().unwrap_or(from);
        let showing = mouth.screens.partition_point(|it| it.during.start <= from + LIMIT) - 1;
        let Shown { headline, reasons, .. } = &mouth.screens[showing].shown;
        let reason = reasons.iter().find(|(device, _)| *device == ear.device);
        let claim = match (is_counted, reason) {
            (true, _) => "counted, who played nothing,".into(),
            (false, Some((_, reason))) => format!("showed as {reason}, who played it all,"),
            (false, None) => "left out, who played it all,".into(),
        };
        let (length, from) = ((until - from) / MS, case.script.clock(from));
        let detail = format!(
            "peer {} under \"{headline}\" {claim} peer {} for {length} ms (limit 2000) from {from}",
            mouth.peer, ear.peer
        );
        findings.violate(Promise::Hearing, detail);
    }
}

/// No more have heard all of a press than lost no word of it, and it is not said of one that was played that nobody heard it.
fn check_press(
    case: &Case,
    speaker: CastIndex,
    (during, LastPress { frames, whole, by_nobody }): (Range<Micros>, &LastPress),
    findings: &mut Findings,
) {
    let mouth = &case.cast[speaker];
    // The longest run of its frames that each listener had not played by that time.
    let holes = |by: Micros| {
        (0..case.cast.len()).filter(move |it| *it != speaker).map(move |listener| {
            let plays = case.cast.plays_from(speaker, listener, frames.start).iter();
            let plays = plays.take_while(|it| it.sequence < frames.end);
            let plays = plays.filter(|it| mouth.captured(it.sequence) + it.delay() <= by);
            let (mut next, mut longest) = (frames.start, 0);
            for sequence in plays.map(|it| it.sequence).chain([frames.end]) {
                (next, longest) = (sequence + 1, longest.max(sequence.saturating_sub(next)));
            }
            longest
        })
    };
    let word = WORD.min(frames.len() as u32);
    let got_words = holes(during.start + LIMIT).filter(|hole| *hole < word).count();
    let got_frames = holes(during.end - LIMIT).filter(|hole| *hole == 0).count();
    let claim = if *whole > got_words {
        format!("{whole} had heard all of a press, when all but {got_words} had lost words")
    } else if *by_nobody && got_frames > 0 {
        format!("nobody had heard a press, when {got_frames} had played it all")
    } else {
        return;
    };
    let (length, from) = ((during.end - during.start) / MS, case.script.clock(during.start));
    let [began, ended] = [frames.start, frames.end].map(|it| case.script.clock(mouth.captured(it)));
    let detail = format!(
        "peer {} said that {claim}, for {length} ms (limit 2000) from {from}, though it lasted from {began} to {ended}",
        mouth.peer
    );
    findings.violate(Promise::Hearing, detail);
}
