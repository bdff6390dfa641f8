//! How long people on one channel, in reach of each other, went unheard. Nothing excuses that.

use std::ops::Range;

use super::findings::{Field, Findings, Sample};
use super::spans::overlap;
use super::witness::Who;
use super::world::Epoch;
use super::{Case, MS, Micros, NEVER};
use crate::record::FRAME_US;

const FRAME: Micros = FRAME_US as Micros;
const SHORTEST_RUN: Micros = 100 * MS;

pub fn check(case: &Case, findings: &mut Findings) {
    if !case.script.log.calls[case.cast.call].channel {
        return;
    }
    for a in 0..case.cast.len() {
        for b in 0..a {
            let together =
                |epoch: &Epoch| epoch.peers[a].wanted && epoch.peers[b].wanted && epoch.reach(a, b);
            for window in case.world.when(case.script.started..NEVER, together) {
                follow(case, a, b, window.clone(), findings);
                follow(case, b, a, window, findings);
            }
        }
    }
}

/// The speaker's pauses do not end a run.
fn follow(
    case: &Case,
    speaker: Who,
    listener: Who,
    window: Range<Micros>,
    findings: &mut Findings,
) {
    let Case { script, cast, .. } = case;
    let mouth = &cast[speaker];
    let talk = mouth.talk.within(window.clone()).map(|talk| overlap(&talk, &window));
    let frames = talk.flat_map(|it| mouth.next_sequence(it.start)..mouth.next_sequence(it.end));
    let mut plays = cast.plays_from(speaker, listener, mouth.next_sequence(window.start));
    let mut runs: Vec<Vec<Micros>> = Vec::new();
    let mut in_run = false;
    for sequence in frames {
        let captured = mouth.captured(sequence);
        let deadline = cast.deadline(speaker, listener, captured);
        while plays.first().is_some_and(|play| play.sequence < sequence) {
            plays = &plays[1..];
        }
        let played =
            plays.first().is_some_and(|it| it.sequence == sequence && it.delay() <= deadline);
        // It may have been on its way when the two were parted.
        if !played && !in_run && captured + deadline >= window.end {
            continue;
        }
        findings.frames_in_reach += u64::from(captured < script.ended);
        match runs.last_mut().filter(|_| in_run) {
            _ if played => {}
            Some(run) => run.push(captured),
            None => runs.push(vec![captured]),
        }
        in_run = !played;
    }
    for run in runs {
        let micros = run.len() as Micros * FRAME;
        if micros >= SHORTEST_RUN {
            findings.frames_mute += run.partition_point(|at| *at < script.ended) as u64;
            let (peer, detail) = (Some(cast[listener].peer), format!("of peer {}", mouth.peer));
            findings.samples.push(Sample { field: Field::Mute, micros, peer, at: run[0], detail });
        }
    }
}
