//! When a speaker must shut out somebody whom no view bars yet, and so owes them no audio.
//!
//! The people have voted them out, and the call may have no quorum left to act on that.

use std::ops::Range;

use super::admission::was_voted_out;
use super::spans::Spans;
use super::witness::{CastIndex, Noted};
use super::{Case, Micros, NEVER};
use crate::record::DiskState;
use crate::record::entry::Note;

/// When `speaker` knew that a majority had said yes to expelling `listener`, and a majority really had.
pub fn voted_out(case: &Case, speaker: CastIndex, listener: CastIndex) -> Spans {
    let Case { cast, chain, .. } = case;
    let (witness, device) = (&cast[speaker], cast[listener].device);
    let shown = witness.notes.iter().filter(|noted| noted.note == Note::Condemned(device, true));
    let shown = shown.filter_map(|noted| {
        let lapses =
            |it: &&Noted| (it.call, it.note) == (noted.call, Note::Condemned(device, false));
        let lapsed = witness.notes_from(noted.at + 1).iter().find(lapses);
        Some((chain.last(noted.call, noted.at)?, noted.at..lapsed.map_or(NEVER, |it| it.at)))
    });
    // Its vote for such a view may have won, until another view has.
    let doubts = chain.doubts.iter().filter(|((_, subject), _)| *subject == listener);
    let voted = doubts.filter_map(|((hash, _), votes)| {
        let view = chain.commits.iter().find(|view| view.id.hash == *hash)?;
        let next = chain.get(view.call, view.id.number + 1).map_or(NEVER, |next| next.at);
        Some((view, *votes.get(&speaker)?..next))
    });
    let while_remembered = |span: Range<Micros>| {
        let mut restarts = witness.part.restarts.iter();
        let lost = restarts.find(|(at, disk)| span.contains(at) && *disk != DiskState::Intact);
        span.start..lost.map_or(span.end, |(at, _)| *at)
    };
    let known = shown.chain(voted);
    let real = known.filter(|(view, span)| was_voted_out(case, view, listener, span.start));
    real.map(|(_, span)| while_remembered(span)).collect()
}
