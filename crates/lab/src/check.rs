//! The checker: records in, report out. It shares no logic with the protocol, and has its own
//! quorum rule, certificate check and SFrame. The lab's README states what it computes, and
//! `check/exceptions.md` what it excuses.
//!
//! Calls share nothing, so each is judged alone. Its records give the [`chain`] of committed views.
//! The chain and the director's log give the [`world`]: who ran, reached whom and had a quorum, at
//! every moment. From those follow who was on the [`air`] when, and from that every figure.

mod admission;
mod air;
mod alarms;
mod audio;
mod bars;
mod cause;
mod certificate;
mod chain;
mod changes;
mod disk;
mod ending;
mod entrance;
mod findings;
mod hearing;
mod holds;
mod holes;
mod keyless;
mod keys;
mod left_behind;
mod left_out;
mod mute;
mod notes;
mod orders;
mod removed;
mod revoked;
mod script;
mod seating;
mod secrecy;
mod sframe;
mod spans;
mod strangers;
mod tally;
#[cfg(test)]
mod tests;
mod unasked;
mod voted_out;
mod witness;
mod world;

use rayon::prelude::*;

use self::air::Air;
use self::chain::Commits;
use self::findings::Findings;
use self::orders::OrderBook;
use self::script::Script;
use self::witness::{Cast, Life};
use self::world::World;
use crate::record::{CallIndex, LifeRecord, Log};
use crate::report::RunReport;

/// A time on the director's clock, or a length of time.
type Micros = i64;

const MS: Micros = 1_000;
const SECOND: Micros = 1_000_000;
/// Later than any run, with room for sums.
const NEVER: Micros = Micros::MAX / 4;

/// Judges a run by the director's log and the record of every life of every peer, in any order.
pub fn check(log: &Log, records: &[LifeRecord]) -> RunReport {
    judge(log, records, log.expect.at_most.contains_key("holes_per_100"))
}

/// The same, and counts the [`holes`] that a person would hear, which takes up to half a second more.
pub fn check_and_listen(log: &Log, records: &[LifeRecord]) -> RunReport {
    judge(log, records, true)
}

fn judge(log: &Log, records: &[LifeRecord], listens: bool) -> RunReport {
    let script = Script::new(log);
    let lives = Life::by_peer(&script, records);
    let calls = (0..log.calls.len()).into_par_iter();
    let orders = OrderBook::read(&script, &lives);
    let findings =
        calls.map(|call| check_call(&script, (&lives, &orders), call, listens)).collect();
    tally::report(&script, &lives, findings)
}

/// One call, with all that has been worked out about it.
struct Case<'a> {
    script: &'a Script<'a>,
    cast: &'a Cast<'a>,
    chain: &'a Commits,
    world: &'a World,
    orders: &'a OrderBook,
}

fn check_call(
    script: &Script,
    (lives, orders): (&[Vec<Life>], &OrderBook),
    call: CallIndex,
    listens: bool,
) -> Findings {
    let mut findings = Findings::default();
    let mut cast = Cast::read(script, lives, call);
    let chain = &Commits::new(script, &cast, &mut findings);
    let world = &World::new(script, &cast, chain);
    let excused = holds::excused(script, &cast, world, &mut findings);
    cast.excuse(excused);
    let cast = &cast;
    let case = &Case { script, cast, chain, world, orders };
    let air = &Air::new(case, &mut findings);
    certificate::check(case, &mut findings);
    admission::check(case, &mut findings);
    alarms::check(case, &mut findings);
    bars::check(case, &mut findings);
    strangers::check(case, &mut findings);
    unasked::check(case, &mut findings);
    left_behind::check(case, &mut findings);
    left_out::check(case, &mut findings);
    mute::check(case, &mut findings);
    disk::check(case, &mut findings);
    secrecy::check(case, &mut findings);
    removed::check(case, &mut findings);
    audio::check(case, air, &mut findings);
    if listens {
        findings.holes = holes::count(case, air);
    }
    changes::check(case, air, &mut findings);
    hearing::check(case, &mut findings);
    notes::check(case, &mut findings);
    ending::check(case, &mut findings);
    findings
}
