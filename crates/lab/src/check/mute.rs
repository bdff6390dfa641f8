//! How long people on one channel, in reach of each other, went unheard.
//!
//! Every run of 100 ms or more counts in the figure, with or without a majority. It breaks `progress`
//! only if two who have no quorum wait too long for a regroup.

use std::ops::Range;

use super::findings::{Findings, Measure, Timing};
use super::spans::{Spans, overlap};
use super::witness::CastIndex;
use super::world::Period;
use super::{Case, MS, Micros, NEVER};
use crate::record::FRAME_US;
use crate::report::Promise;

pub const FRAME: Micros = FRAME_US as Micros;
const SHORTEST_RUN: Micros = 100 * MS;

/// What one listener missed of one speaker.
#[derive(Default)]
pub struct Unheard {
    /// The capture times of frames in a row. The speaker's pauses do not end a run.
    pub runs: Vec<Vec<Micros>>,
    /// The frames within the scenario's duration, played or not.
    frames: u64,
}

pub fn check(case: &Case, findings: &mut Findings) {
    if !case.script.log.calls[case.cast.call].channel {
        return;
    }
    for a in 0..case.cast.len() {
        for b in 0..a {
            let together = |epoch: &Period| {
                epoch.peers[a].wanted && epoch.peers[b].wanted && epoch.reach(a, b)
            };
            for window in case.world.when(case.script.started..NEVER, together) {
                sample(case, a, b, window.clone(), findings);
                sample(case, b, a, window, findings);
            }
        }
    }
}

fn sample(
    case: &Case,
    speaker: CastIndex,
    listener: CastIndex,
    window: Range<Micros>,
    findings: &mut Findings,
) {
    let Case { script, cast, world, .. } = case;
    let unheard = Unheard::follow(case, speaker, &cast[speaker].talk, listener, window);
    findings.frames_in_reach += unheard.frames;
    for run in unheard.runs {
        let micros = run.len() as Micros * FRAME;
        if micros >= SHORTEST_RUN {
            findings.frames_mute += run.partition_point(|at| *at < script.ended) as u64;
            let (peer, detail) =
                (Some(cast[listener].peer), format!("of peer {}", cast[speaker].peer));
            findings.samples.push(Timing {
                field: Measure::Mute,
                micros,
                peer,
                at: run[0],
                detail,
            });
        }
        // Those with no quorum are told so, and regroup.
        let is_owed = |epoch: &Period| {
            let is_able = |who: CastIndex| !epoch.peers[who].in_doubt && !epoch.peers[who].full;
            let pair = [speaker, listener];
            pair.into_iter().all(|who| is_able(who) && !epoch.peers[who].connected)
                && !epoch.splits(speaker, listener)
        };
        let missed: Spans = run.iter().map(|at| *at..at + FRAME).collect();
        let waited = missed.intersect(&world.when(run[0]..run[run.len() - 1] + FRAME, is_owed));
        if let Some((length, limit)) = world.overdue(&waited) {
            let (listener, speaker, from) =
                (cast[listener].peer, cast[speaker].peer, script.clock(run[0]));
            let (length, limit) = (length / MS, limit / MS);
            let detail = format!(
                "peer {listener} waited to regroup with peer {speaker} for {length} ms (limit {limit}) from {from}"
            );
            findings.violate(Promise::Progress, detail);
        }
    }
}

impl Unheard {
    /// Follows what was said during `talk`, in a `window` in which the two were together.
    pub fn follow(
        case: &Case,
        speaker: CastIndex,
        talk: &Spans,
        listener: CastIndex,
        window: Range<Micros>,
    ) -> Self {
        let Case { script, cast, .. } = case;
        let mouth = &cast[speaker];
        let talk = talk.within(window.clone()).map(|talk| overlap(&talk, &window));
        let frames = talk.flat_map(|it| mouth.next_sequence(it.start)..mouth.next_sequence(it.end));
        let mut plays = cast.plays_from(speaker, listener, mouth.next_sequence(window.start));
        let (mut unheard, mut in_run) = (Self::default(), false);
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
            unheard.frames += u64::from(captured < script.ended);
            match unheard.runs.last_mut().filter(|_| in_run) {
                _ if played => {}
                Some(run) => run.push(captured),
                None => unheard.runs.push(vec![captured]),
            }
            in_run = !played;
        }
        unheard
    }
}
