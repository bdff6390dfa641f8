//! When the product held a speaker back, and whether the scenario allowed that.

use std::ops::Range;

use super::findings::Findings;
use super::script::Script;
use super::spans::{Spans, overlap};
use super::witness::{Cast, CastIndex, Witness};
use super::world::World;
use super::{Micros, NEVER, SECOND};
use crate::record::entry::Note;

/// A hold or a release lasts at least this long.
const LEAST: Micros = SECOND;

/// For each peer, when it was rightly held: it then owes no frames, and counts as not talking.
/// Also counts the frames that were held, rightly or not.
pub fn excused(script: &Script, cast: &Cast, world: &World, findings: &mut Findings) -> Vec<Spans> {
    let holds: Vec<_> = cast.iter().map(holds).collect();
    let held: Vec<Spans> =
        holds.iter().map(|holds| holds.iter().map(|hold| hold.span.clone()).collect()).collect();
    let carried: Vec<_> = cast.iter().zip(&held).map(|(it, held)| it.talk.without(held)).collect();
    let excuse = |who: CastIndex| {
        let witness = &cast[who];
        let runs = world.when(script.started..script.ended, |epoch| epoch.peers[who].runs());
        let captured = witness.talk.intersect(&runs);
        let withheld = captured.intersect(&held[who]);
        findings.frames_captured += frames(witness, &captured);
        findings.frames_held += frames(witness, &withheld);
        findings.last_held = findings.last_held.max(withheld.iter().next_back().map(|it| it.end));

        let Some(least) = script.log.calls[cast.call].must_carry else { return Spans::default() };
        let proper = holds[who].iter().filter_map(|hold| hold.proper.clone());
        let allowed = proper.flat_map(|span| {
            let crowded = crowded(world, &carried, who, least, span.clone());
            // A hold that began rightly may not end sooner.
            let owed = crowded.around(span.start).map(|_| span.start..span.start + LEAST);
            crowded.into_iter().chain(owed.map(|owed| overlap(&owed, &span)))
        });
        allowed.collect()
    };
    (0..cast.len()).map(excuse).collect()
}

struct Hold {
    /// From when the person was told of it.
    span: Range<Micros>,
    /// The part that cuts no release short, unless the hold is itself too short.
    proper: Option<Range<Micros>>,
}

fn holds(witness: &Witness) -> Vec<Hold> {
    let mut holds = Vec::new();
    for notes in witness.notes.chunk_by(|a, b| a.life == b.life) {
        let (mut open, mut free_until) = (None, 0);
        for noted in notes {
            let ends = match noted.note {
                Note::Held(true) => {
                    open.get_or_insert((noted.at, noted.branch_id));
                    false
                }
                Note::Held(false) => true,
                Note::Ended => open.is_some_and(|(_, branch_id)| branch_id == noted.branch_id),
                _ => false,
            };
            if let Some((from, _)) = open.take_if(|_| ends) {
                let released = noted.note != Note::Ended;
                let proper = !released || noted.at - from >= LEAST;
                let proper = proper.then_some(from.max(free_until)..noted.at);
                holds.push(Hold { span: from..noted.at, proper });
                free_until = if released { noted.at + LEAST } else { 0 };
            }
        }
        let end = witness.part.restarts.get(notes[0].life).map_or(NEVER, |(at, _)| *at);
        let last = |(from, _)| Hold { span: from..end, proper: Some(free_until.max(from)..end) };
        holds.extend(open.map(last));
    }
    holds
}

/// When in `window` at least `least` others within reach of `who` talked and were not held.
fn crowded(
    world: &World,
    carried: &[Spans],
    who: CastIndex,
    least: usize,
    window: Range<Micros>,
) -> Spans {
    let mut turns = Vec::new();
    for (other, talk) in carried.iter().enumerate().filter(|(other, _)| *other != who) {
        for span in talk.within(window.clone()) {
            let near = world.when(overlap(&span, &window), |epoch| epoch.reach(who, other));
            turns.extend(near.iter().flat_map(|span| [(span.start, 1), (span.end, -1)]));
        }
    }
    turns.sort_unstable();
    let (mut crowded, mut talking, mut since) = (Spans::default(), 0_isize, window.start);
    for (at, step) in turns.into_iter().chain([(window.end, 0)]) {
        if talking >= least as isize {
            crowded.push(since..at);
        }
        (talking, since) = (talking + step, at);
    }
    crowded
}

fn frames(speaker: &Witness, spans: &Spans) -> u64 {
    let count = |span: Range<Micros>| {
        u64::from(speaker.next_sequence(span.end) - speaker.next_sequence(span.start))
    };
    spans.iter().map(count).sum()
}
