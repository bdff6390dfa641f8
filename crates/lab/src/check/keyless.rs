//! When two staying peers could have no key in common, whatever the protocol did. Their gap is
//! reported, but it is held to the promise of progress and not to the promise of time.

use super::spans::Spans;
use super::witness::Who;
use super::{Case, NEVER};

pub fn without_common_key(case: &Case, a: Who, b: Who) -> Spans {
    [(a, b), (b, a)].into_iter().flat_map(|(out, other)| shut_out(case, out, other)).collect()
}

/// When `other` knew of a view that omits `out`, and no quorum could seat `out` again.
fn shut_out(case: &Case, out: Who, other: Who) -> Spans {
    let witness = &case.cast[other];
    let learned = witness.notes.iter().filter_map(|noted| {
        Some((noted.at, case.chain.get(noted.call, noted.note.committed()?.number)?))
    });
    let learned: Vec<_> = learned.collect();
    let ends = learned.iter().skip(1).map(|(at, _)| *at).chain([NEVER]);
    let omitting = learned
        .iter()
        .zip(ends)
        .filter(|((_, view), _)| view.seats.contains_key(&other) && !view.seats.contains_key(&out));
    let frozen = omitting.flat_map(|((from, view), until)| {
        case.world.when(*from..until, |epoch| {
            !epoch.healthy_ids.contains(&view.call) || !epoch.peers[out].connected
        })
    });
    frozen.collect()
}
