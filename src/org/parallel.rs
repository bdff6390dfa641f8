//! The same work for each of thousands of people.

use std::num::NonZero;
use std::thread;

use muster_session::failure::Failure;

/// `work` on every item, in order, on all cores.
pub fn in_parallel<'a, T: Sync, R: Send>(
    items: &'a [T],
    work: impl Fn(&'a T) -> R + Sync,
) -> Vec<R> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get).min(8);
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(cores).max(1));
        let start = |share: &'a [T]| scope.spawn(|| share.iter().map(&work).collect::<Vec<_>>());
        let workers: Vec<_> = shares.map(start).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("no panic")).collect()
    })
}

/// The same, or the first error.
pub fn try_in_parallel<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<R, Failure> + Sync,
) -> Result<Vec<R>, Failure> {
    in_parallel(items, work).into_iter().collect()
}

/// Both results, of which the first is worked out on another core.
pub fn beside<A: Send, B>(one: impl FnOnce() -> A + Send, other: impl FnOnce() -> B) -> (A, B) {
    thread::scope(|scope| {
        let (one, other) = (scope.spawn(one), other());
        (one.join().expect("no panic"), other)
    })
}
