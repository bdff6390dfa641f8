//! Nothing happens unasked beside a frozen call. A device that holds a call gets a seat in another
//! only by its person's act, a closing or its call's quorum, and no call opens by itself in reach of one.

use std::collections::BTreeSet;

use muster_node::CallId;

use super::certificate::{Standing, VoteCount};
use super::chain::Commit;
use super::findings::Findings;
use super::witness::{CastIndex, Noted};
use super::world::Period;
use super::{Case, MS, Micros, SECOND};
use crate::record::entry::Note;
use crate::report::Promise;

/// A call that merges loses its quorum as its people move. One that had it this lately has chosen to.
const LATELY: Micros = 500 * MS;
/// How long a member goes on asking for seconds to a move.
const SECONDING: Micros = 5 * SECOND;
/// Whoever has been in reach for this long has been found by a search for the channel's calls.
const IN_REACH: Micros = 2 * SECOND;

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, chain, .. } = case;
    for commit in &chain.commits {
        let new = commit.seats.iter().filter(|(_, seat)| seat.since == commit.id.number);
        // A request may outlive its sender's wish. And no call of only the barred counts as healthy.
        let owes =
            |who: CastIndex| chain.barred.get(&cast[who].device).is_none_or(|at| *at > commit.at);
        // A seat that only gives its holder a new key was judged when it was first given.
        let before = chain.get(commit.call, commit.id.number - 1);
        let is_rekeyed = |who: CastIndex| {
            let holder = |it: &Commit| it.view.seat(&cast[who].device).map(|seat| seat.incarnation);
            let was_judged = |it: &&Commit| it.seats.get(&who).is_some_and(|seat| seat.claimed);
            before.filter(was_judged).is_some_and(|before| holder(before) == holder(commit))
        };
        let new = new.filter(|(who, _)| !is_rekeyed(**who));
        for (&who, seat) in new.filter(|(who, seat)| seat.claimed && owes(**who)) {
            let notes = cast[who].notes_until(commit.at).iter().filter(|it| it.life == seat.life);
            let notes: Vec<_> = notes.copied().collect();
            let Some(how) = flaw(case, who, &notes, commit) else { continue };
            let (peer, at) = (cast[who].peer, script.clock(commit.at));
            let (number, call) = (commit.id.number, commit.call);
            let detail =
                format!("peer {peer} was seated at {at} in view {number} of {call:.4}, {how}");
            findings.violate(Promise::Minority, detail);
        }
    }
}

/// Why the life that wrote `notes` should not have asked for its new seat in `view`.
fn flaw(case: &Case, who: CastIndex, notes: &[Noted], view: &Commit) -> Option<String> {
    let held = held(notes);
    // A hang-up that is taken back undoes nothing that the person or the quorum had asked for.
    let entries = notes.iter().rev().filter(|it| is_entry(it.note));
    let stay = entries.take_while(|it| held.last().is_some_and(|own| own.call == it.call));
    // An act that has led to a seat is spent.
    let entered =
        held.last().or(notes.iter().rfind(|it| is_entry(it.note) && it.call != view.call));
    let since = stay.last().or(entered).map_or(0, |first| first.at);
    let acted = notes.iter().any(|it| it.note == Note::Acted && it.at >= since)
        || is_following(notes, view.call);
    if acted || case.chain.follows_closing(view.call) || held.iter().any(|it| it.call == view.call)
    {
        return None;
    }
    let Some(own) = held.last() else {
        let beside = frozen_in_reach(case, who, view.at).filter(|_| view.id.number == 1)?;
        return Some(format!("which it opened unasked beside peer {}", case.cast[beside].peer));
    };
    // A request from when it held this call, or none, may be granted after that has changed.
    let seat = view.view.seat(&case.cast[who].device).map(|it| Note::Incarnation(it.incarnation));
    let asked = notes.iter().find(|it| it.call == view.call && Some(it.note) == seat);
    let then =
        asked.map(|asked| self::held(&notes[..notes.partition_point(|it| it.at <= asked.at)]));
    let was_free = |held: Vec<Noted>| held.is_empty() || held.iter().any(|it| it.call == view.call);
    if view.id.number > 1 && then.is_some_and(was_free) {
        return None;
    }
    // Its call's quorum may agree to a move before this member is live there.
    let is_end = |it: &Noted| it.call == own.call && matches!(it.note, Note::Forgot | Note::Ended);
    let forgot = notes.iter().rfind(|it| it.at < since && is_end(it)).map_or(0, |it| it.at);
    let seconded = &notes[notes.partition_point(|it| it.at < forgot)..];
    let notes = &notes[notes.partition_point(|it| it.at < since)..];
    // One who cannot talk in their own call follows an offer by an ordinary press.
    let mut has_voice = false;
    let pressed = notes.iter().any(|it| match it.note {
        Note::Live(_) | Note::Ended if it.call == own.call => {
            has_voice = it.note == Note::Live(true);
            false
        }
        note => note == Note::Pressed && it.call != own.call && !has_voice,
    });
    // A closing may have taken it to a successor, where it can agree before it is live.
    let closed_to = notes.iter().scan(own.call, |from, it| match it.note {
        Note::Moved(to) if it.call == *from && case.chain.follows_closing(to) => {
            *from = to;
            Some(Some(to))
        }
        _ => Some(None),
    });
    let mut calls = [own.call].into_iter().chain(closed_to.flatten());
    (!pressed && !calls.any(|from| was_agreed(case, who, seconded, from, view.call, view.at)))
        .then(|| format!("though it held {:.4}, had no quorum and was not asked to", own.call))
}

/// Whether the person has chosen Regroup to follow to `call`, and has neither got there nor hung up.
/// The seat in its own call may come only after that.
fn is_following(notes: &[Noted], call: CallId) -> bool {
    let spends = |it: &Noted| it.note == Note::Leaving || it.call == call && is_entry(it.note);
    let unspent = notes.rsplit(spends).next().unwrap_or_default();
    unspent.windows(2).any(|two| {
        (two[0].note, two[1].note, two[1].call) == (Note::Acted, Note::Pressed, call)
            && two[0].at == two[1].at
    })
}

/// The note with which each call that the life holds last became its own, in that order. A move
/// frees it of none, or it could go anywhere by dropping its record first.
fn held(notes: &[Noted]) -> Vec<Noted> {
    let (mut held, mut moved) = (Vec::<Noted>::new(), BTreeSet::new());
    for (at, noted) in notes.iter().enumerate() {
        let is_own = held.last().is_some_and(|own| own.call == noted.call);
        match noted.note {
            Note::Live(true) if is_led_on_after_a_hang_up(notes, at) => {}
            note if is_entry(note) && !is_own => {
                held.retain(|it| it.call != noted.call);
                held.push(*noted);
                moved.remove(&noted.call);
            }
            Note::Moved(_) => _ = moved.insert(noted.call),
            Note::Leaving | Note::Ended if !moved.contains(&noted.call) => {
                held.retain(|it| it.call != noted.call && !moved.contains(&it.call));
                // A hang-up also ends any second record that a restart had found.
                if is_own && noted.note == Note::Leaving {
                    held.retain(|it| !matches!(it.note, Note::Restored(_)));
                }
            }
            _ => {}
        }
    }
    held
}

/// One who hung up and asks again may be led on in the instant that note `at` takes its leave back.
fn is_led_on_after_a_hang_up(notes: &[Noted], at: usize) -> bool {
    let (before, after) = notes.split_at(at);
    let is_here = |it: &&Noted| it.call == after[0].call;
    let at_once = after.iter().take_while(|it| it.at == after[0].at);
    let mut out = before.iter().rev().filter(is_here).take_while(|it| !is_entry(it.note));
    at_once.filter(is_here).any(|it| it.note == Note::Ended)
        && out.any(|it| it.note == Note::Leaving)
}

fn is_entry(note: Note) -> bool {
    matches!(note, Note::Restored(_) | Note::Live(true))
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
            && ![who, other].iter().any(|&it| cast[it].rough.touches(window.clone()))
            && world.during(window.clone()).iter().all(is_frozen)
    })
}

/// Whether a quorum of `from` had agreed to go to `to`, by the `notes` of `who` and by the world.
///
/// The way there may take longer than the quorum lasts, and its first movers are still part of it.
pub fn was_agreed<'a>(
    case: &Case,
    who: CastIndex,
    notes: impl IntoIterator<Item = &'a Noted>,
    from: CallId,
    to: CallId,
    at: Micros,
) -> bool {
    let had_quorum = |who: CastIndex, at: Micros| {
        case.world.time(at - LATELY..at, |it| it.peers[who].home == Some(from)) > 0
    };
    // A member may gather its seconds across splits, while its call's quorum makes the same choice.
    let quorum_chose = |own: &Noted| {
        case.cast.iter().enumerate().any(|(member, witness)| {
            let lately = witness.notes_from(own.at - SECONDING).iter();
            let mut lately = lately.take_while(|it| it.at <= own.at);
            lately.any(|it| (it.call, it.note) == (from, own.note) && had_quorum(member, it.at))
        })
    };
    let ancestors = case.chain.last(to, at).into_iter().flat_map(|it| &it.view.charter.ancestors);
    let ways: Vec<_> = ancestors.map(|it| it.0).chain([to]).map(Note::Seconded).collect();
    let mut seconded = notes.into_iter().filter(|it| it.call == from && ways.contains(&it.note));
    had_quorum(who, at)
        || seconded.any(|it| {
            quorum_chose(it)
                || follows_majority(case, who, from, it.at)
                || reaches_unhealthy_quorum(case, who, from, it.at)
        })
}

/// Whether those whom `who` reached were a quorum of `call` that can second a move, though no vote is
/// demanded of it. Either a split parts them, and only a restarted member is between. Or some have full disks
/// that it could not know of: a second is never saved, so it shows none to be full.
fn reaches_unhealthy_quorum(case: &Case, who: CastIndex, call: CallId, at: Micros) -> bool {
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
        if !has_failed && held(&notes).last().is_some_and(|own| own.call == call) {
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
