//! Nothing happens unasked beside a frozen call. A device that holds a call gets a seat in another, or
//! takes its person there, only by consent to that very call: its person's act, a recovery or its
//! call's vote. Before that vote, a member of a quorum may take a seat in which it is not heard.
//! And no call opens by itself in reach of a frozen one.

mod consent;
mod quorum;

use std::collections::BTreeMap;
use std::ops::Range;

use self::consent::{Consents, held};
pub use self::quorum::was_voted;
use super::chain::Commit;
use super::findings::Findings;
use super::witness::CastIndex;
use super::world::Period;
use super::{Case, Micros, NEVER, SECOND};
use crate::record::Deed;
use crate::report::Promise;

/// Whoever has been in reach for this long has been found by a search for the channel's calls.
const IN_REACH: Micros = 2 * SECOND;

pub fn check(case: &Case, findings: &mut Findings) {
    let mut new_seats = BTreeMap::<_, Vec<_>>::new();
    for commit in &case.chain.commits {
        for (&who, seat) in commit.seats.iter().filter(|it| it.1.since == commit.id.number) {
            new_seats.entry((who, seat.life)).or_default().push(commit);
        }
    }
    for (who, witness) in case.cast.iter().enumerate() {
        // No call of only the barred counts as healthy.
        let barred_at = case.chain.barred.get(&witness.device).copied().unwrap_or(NEVER);
        for notes in witness.notes.chunk_by(|one, next| one.life == next.life) {
            let seats = new_seats.remove(&(who, notes[0].life)).unwrap_or_default();
            let flaws = flaws(case, who, Consents::new(case, who, notes), &seats);
            for (_, flaw) in flaws.into_iter().filter(|(at, _)| *at < barred_at) {
                findings.violate(Promise::Minority, format!("peer {} {flaw}", witness.peer));
            }
        }
    }
}

/// Each time that one `life` moved, or got one of its new `seats`, without consent.
fn flaws(
    case: &Case,
    who: CastIndex,
    mut life: Consents,
    seats: &[&Commit],
) -> Vec<(Micros, String)> {
    let unasked = |own| format!("though it held {own:.4}, and nobody had asked it to go there");
    // For each call and incarnation, the last view that gave it a seat which was asked for or reported.
    let (mut flaws, mut judged) = (Vec::new(), BTreeMap::new());
    for view in seats.iter().map(Some).chain([None]) {
        while let Some(noted) = life.next().filter(|it| view.is_none_or(|view| it.at <= view.at)) {
            if let Some((branch_id, own)) = life.destination(&noted).zip(life.own())
                && !life.cover(branch_id, noted.at)
            {
                let at = case.script.clock(noted.at);
                flaws.push((noted.at, format!("went to {branch_id:.4} at {at}, {}", unasked(own))));
            }
            life.advance();
        }
        let Some(view) = view else { break };
        let holder = view.view.seat(&case.cast[who].device).map(|seat| seat.incarnation);
        let before = case.chain.before(view).and_then(|it| it.seats.get(&who));
        let is_rekeyed =
            before.is_some_and(|it| judged.get(&(view.branch_id, holder)) == Some(&it.since));
        let flaw = match life.own() {
            _ if is_rekeyed || is_heir(case, who, view) => None,
            Some(_) if life.cover_seat(view.branch_id, view.at) => None,
            Some(_) if !view.seats[&who].claimed => continue,
            Some(own) => (!life.take_request(view.branch_id, view.at)).then(|| unasked(own)),
            None if view.id.number > 1 || life.may_open(view.at) => None,
            None => frozen_in_reach(case, who, view.at)
                .map(|it| format!("which it opened unasked beside peer {}", case.cast[it].peer)),
        };
        judged.insert((view.branch_id, holder), view.id.number);
        let (at, number, branch_id) = (case.script.clock(view.at), view.id.number, view.branch_id);
        let seated = |how| format!("was seated at {at} in view {number} of {branch_id:.4}, {how}");
        flaws.extend(flaw.map(|how| (view.at, seated(how))));
    }
    flaws
}

/// Whether `view` is the first after a recovery that needed `who`: a member of the closed view, or of a
/// list that was voted for on top of it.
fn is_heir(case: &Case, who: CastIndex, view: &Commit) -> bool {
    let chain = case.chain;
    let parent = view.view.charter.ancestors.first();
    let closed = parent.and_then(|(branch_id, parting)| chain.get(*branch_id, parting.number.0));
    let lists = |closed: &Commit| {
        let mut voted = chain.intents.get(&closed.id.hash).into_iter().flatten();
        closed.seats.contains_key(&who) || voted.any(|it| it.list.iter().any(|it| it.0 == who))
    };
    view.id.number == 1 && chain.follows_recovery(view.branch_id) && closed.is_some_and(lists)
}

/// Somebody with a seat in a call that had no quorum, whom `who` reached on good links until `at`.
fn frozen_in_reach(case: &Case, who: CastIndex, at: Micros) -> Option<CastIndex> {
    let Case { cast, world, .. } = case;
    let window = at - IN_REACH..at;
    (0..cast.len()).filter(|&other| other != who).find(|&other| {
        let notes = cast[other].notes_until(window.start).iter();
        let life = cast[other].part.life_at(at);
        let notes: Vec<_> = notes.filter(|it| it.life == life).copied().collect();
        let is_frozen = |epoch: &Period| {
            let is_direct = epoch.reach(who, other) && !epoch.splits(who, other);
            is_direct && epoch.peers[other].wanted && !epoch.peers[other].connected
        };
        !held(&notes).is_empty()
            && has_an_address(case, who, other, window.clone())
            && ![who, other].iter().any(|&it| cast[it].rough.touches(window.clone()))
            && world.during(window.clone()).iter().all(is_frozen)
    })
}

/// Whether a search by `who` could find `other`. The lab says where card holders are, and not guests. So a guest
/// must have shared a view, at its present address, with the seeker or a card holder whom that reached `during` this time.
fn has_an_address(case: &Case, who: CastIndex, other: CastIndex, during: Range<Micros>) -> bool {
    let Case { script, cast, chain, world, .. } = case;
    let plan = &script.log.calls[cast.call];
    let is_guest = |it: CastIndex| plan.channel && plan.guests.contains(&cast[it].peer);
    let is_at_hand = |it: CastIndex| {
        it == who || !is_guest(it) && world.time(during.clone(), |epoch| epoch.reach(who, it)) > 0
    };
    let earlier = chain.commits.iter().take_while(|it| it.at <= during.end);
    let moves = cast[other].part.deeds.iter().filter(|it| matches!(it.1, Deed::Move(_)));
    let moved_at = moves.map(|it| it.0).rfind(|at| *at <= during.start);
    let mut with_it = earlier.filter(|it| it.seats.contains_key(&other) && Some(it.at) > moved_at);
    let recalls = |it: CastIndex, since| {
        let mut restarts = cast[it].part.restarts.iter();
        restarts.all(|(at, disk)| disk.is_whole() || !(since..=during.end).contains(at))
    };
    let is_known =
        |view: &Commit| view.seats.keys().any(|&it| is_at_hand(it) && recalls(it, view.at));
    !is_guest(other) || with_it.any(is_known)
}
