//! When two staying peers could have no key in common, whatever the protocol did. Their gap is
//! reported, but it is held to the promise of progress and not to the promise of time.

use super::spans::Spans;
use super::witness::Who;
use super::{Case, NEVER};

pub fn without_common_key(case: &Case, a: Who, b: Who) -> Spans {
    let unseated = [(a, b), (b, a)].into_iter().flat_map(|(out, other)| shut_out(case, out, other));
    in_other_calls(case, a, b).into_iter().chain(unseated).collect()
}

/// When the two were in calls with different ids. That leaves out the time after one has moved on
/// from the other's call, until that call commits another view: a regroup owes an overlap.
fn in_other_calls(case: &Case, a: Who, b: Who) -> Spans {
    let moves = [a, b].into_iter().flat_map(|who| &case.cast[who].moves).map(|(at, _)| *at);
    let mut moves: Vec<_> = moves.chain([NEVER]).collect();
    moves.sort_unstable();
    moves.dedup();
    let homes = |at| case.cast[a].home(at).zip(case.cast[b].home(at));
    let apart = moves.windows(2).filter_map(|span| {
        let (ours, theirs) = homes(span[0]).filter(|(ours, theirs)| ours != theirs)?;
        let shared = homes(span[0] - 1).filter(|(x, y)| x == y && [ours, theirs].contains(x));
        let goes_on = |(call, _)| {
            let mut commits = case.chain.commits.iter();
            commits.find(|view| view.call == call && view.at >= span[0]).map_or(NEVER, |v| v.at)
        };
        Some(shared.map_or(span[0], goes_on)..span[1])
    });
    apart.collect()
}

/// When the last view seated `other` and not `out`, and no quorum could seat `out` again.
fn shut_out(case: &Case, out: Who, other: Who) -> Spans {
    case.world.when(0..NEVER, |epoch| {
        let at = epoch.span.start;
        let frozen = |call: &_| !epoch.healthy_ids.contains(call) || !epoch.peers[out].connected;
        let last = case.cast[other].home(at).filter(frozen).and_then(|id| case.chain.last(id, at));
        last.is_some_and(|last| last.seats.contains_key(&other) && !last.seats.contains_key(&out))
    })
}
