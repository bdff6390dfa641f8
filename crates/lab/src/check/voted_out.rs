//! When a speaker must shut out somebody whom no view bars yet, and so owes them no audio.
//!
//! The people have voted them out, and the call may have no quorum left to act on that. One that has must
//! settle the matter within the limit of `progress`.

use std::ops::Range;

use super::admission::was_voted_out;
use super::spans::Spans;
use super::witness::{CastIndex, Noted};
use super::world::Period;
use super::{Case, Micros, NEVER};
use crate::record::entry::Note;

/// When `speaker` knew that a majority had said yes to expelling `listener`, and a majority really had.
pub fn voted_out(case: &Case, speaker: CastIndex, listener: CastIndex) -> Spans {
    let Case { cast, chain, world, .. } = case;
    let (witness, device) = (&cast[speaker], cast[listener].device);
    let shown = witness.notes.iter().filter(|noted| noted.note == Note::Condemned(device, true));
    let shown = shown.filter_map(|noted| {
        let spares = |it: &&Noted| it.note == Note::Condemned(device, false);
        let spared = witness.notes_from(noted.at + 1).iter().find(spares);
        Some((chain.last(noted.branch_id, noted.at)?, noted.at..spared.map_or(NEVER, |it| it.at)))
    });
    // Its vote for such a view may have won, until another view has.
    let doubts = chain.doubts.iter().filter(|((_, subject), _)| *subject == listener);
    let voted = doubts.filter_map(|((hash, _), votes)| {
        let view = chain.commits.iter().find(|view| view.id.hash == *hash)?;
        let next = chain.get(view.branch_id, view.id.number + 1).map_or(NEVER, |next| next.at);
        Some((view, *votes.get(&speaker)?..next))
    });
    let while_remembered = |span: Range<Micros>| {
        let mut restarts = witness.part.restarts.iter();
        let lost = restarts.find(|(at, disk)| span.contains(at) && !disk.is_whole());
        span.start..lost.map_or(span.end, |(at, _)| *at)
    };
    let until_overdue = |span: Range<Micros>| {
        let can_act = |it: &Period| {
            // A call of two expels nobody.
            let view =
                it.peers[speaker].home.and_then(|branch_id| chain.last(branch_id, it.span.start));
            view.is_some_and(|view| view.seats.len() > 2)
                && [speaker, listener].iter().all(|who| it.peers[*who].is_owed_progress())
        };
        let served = world.when(span.clone(), can_act);
        let Some((_, mut left)) = world.overdue(&served) else { return span };
        let overdue = served.iter().find_map(|spell| {
            left -= spell.end - spell.start;
            (left < 0).then_some(spell.end + left)
        });
        span.start..overdue.expect("they are longer than the limit")
    };
    let known = shown.chain(voted);
    let real = known.filter(|(view, span)| was_voted_out(case, view, listener, span.start));
    // Spans that overlap are one by now, so a repeated vote does not start the time again.
    let all: Spans = real.map(|(_, span)| while_remembered(span)).collect();
    all.into_iter().map(until_overdue).collect()
}
