//! Whether a call's quorum had agreed to a move. No record shows that vote, so this asks the world.

use muster_node::CallId;

use super::consent::held;
use crate::check::certificate::{Standing, VoteCount};
use crate::check::witness::{CastIndex, Noted};
use crate::check::{Case, MS, Micros, SECOND};
use crate::record::entry::Note;

/// A call that merges loses its quorum as its people move. One that had it this lately has chosen to.
const LATELY: Micros = 500 * MS;
/// How long a member goes on asking for seconds to a move.
const SECONDING: Micros = 5 * SECOND;

/// Whether a quorum of `from` had agreed to go to `to`, by the `notes` of `who` and by the world.
pub fn was_agreed<'a>(
    case: &Case,
    who: CastIndex,
    notes: impl IntoIterator<Item = &'a Noted>,
    from: CallId,
    to: CallId,
    at: Micros,
) -> bool {
    let ancestors = case.chain.last(to, at).into_iter().flat_map(|it| &it.view.charter.ancestors);
    let ways: Vec<_> = ancestors.map(|it| it.0).chain([to]).map(Note::Seconded).collect();
    let mut seconded = notes.into_iter().filter(|it| it.call == from && ways.contains(&it.note));
    had_quorum(case, who, from, at) || seconded.any(|it| was_seconded(case, who, it))
}

pub fn had_quorum(case: &Case, who: CastIndex, call: CallId, at: Micros) -> bool {
    case.world.time(at - LATELY..at, |it| it.peers[who].home == Some(call)) > 0
}

/// Whether a quorum can have seconded a move, as the `claim` of `who` says.
///
/// The way there may take longer than the quorum lasts, and its first movers are still part of it.
pub fn was_seconded(case: &Case, who: CastIndex, claim: &Noted) -> bool {
    let Noted { at, call, note, .. } = *claim;
    // A member may gather its seconds across splits, while its call's quorum makes the same choice.
    let chose = |member: CastIndex| {
        let lately = case.cast[member].notes_from(at - SECONDING).iter();
        let mut same = lately.take_while(|it| it.at <= at).filter(|it| it.note == note);
        same.any(|it| it.call == call && had_quorum(case, member, call, it.at))
    };
    [who].into_iter().chain(0..case.cast.len()).any(chose)
        || follows_majority(case, who, call, at)
        || reaches_unhealthy_quorum(case, who, claim)
}

/// Whether those whom `who` reached were a quorum that can second a move, though no vote is
/// demanded of it. Either a split parts them, and only a restarted member is between. Or some have full disks
/// that it could not know of: a second is never saved, so it shows none to be full.
fn reaches_unhealthy_quorum(case: &Case, who: CastIndex, claim: &Noted) -> bool {
    let Noted { at, call, note, .. } = *claim;
    // A device lends its vote to a seat that came only when its person was there already.
    let may_second = |own: &Noted| own.call == call || note == Note::Seconded(own.call);
    let Some(view) = case.chain.last(call, at) else { return false };
    let (epoch, mut count, mut counted) = (case.world.at(at), VoteCount::default(), Vec::new());
    let reaches = |member: CastIndex| {
        view.seats.keys().any(|&relay| epoch.reach(who, relay) && epoch.reach(relay, member))
    };
    for (&member, seat) in view.seats.iter().filter(|(member, _)| reaches(**member)) {
        let (state, mut notes) = (epoch.peers[member], case.cast[member].notes_until(at).to_vec());
        notes.retain(|it| it.life == state.life as usize);
        let known_until = if member == who { at } else { at.saturating_sub(LATELY) };
        let mut known = notes.iter().filter(|it| it.call == call && it.at < known_until);
        let last_write = known.rfind(|it| matches!(it.note, Note::WriteDone { .. }));
        let has_failed = last_write.is_some_and(|it| it.note == Note::WriteDone { synced: false });
        if !has_failed && held(&notes).last().is_some_and(may_second) {
            let is_sure = seat.life == state.life as usize;
            count.add(if is_sure { Standing::Sure } else { Standing::Restarted }, false);
            counted.push(member);
        }
    }
    let is_apart = |&one: &CastIndex| counted.iter().any(|&other| epoch.parts(one, other));
    counted.iter().any(|it| epoch.peers[*it].full || is_apart(it))
        && count.is_quorum(view.seats.len())
}

/// Whether some members had left `call` by a move, and were a majority with those whom `who` reached.
fn follows_majority(case: &Case, who: CastIndex, call: CallId, at: Micros) -> bool {
    let Some(view) = case.chain.last(call, at) else { return false };
    let has_moved = |member: CastIndex| {
        let mut notes = case.cast[member].notes_until(at).iter();
        notes.any(|it| it.call == call && matches!(it.note, Note::Moved(_)))
    };
    // It may have been suspended until just now.
    let reached =
        |member| member == who || case.world.time(at - LATELY..at, |it| it.reach(who, member)) > 0;
    let members = || view.seats.keys().copied();
    members().any(has_moved)
        && 2 * members().filter(|&it| has_moved(it) || reached(it)).count() > view.seats.len()
}
