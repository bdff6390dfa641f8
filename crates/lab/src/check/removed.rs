//! Holds every frame that was played against what its speaker knew when it sealed it: nobody hears a
//! seated speaker from outside that speaker's newest view, or one who knows them to be barred or revoked, or any
//! from outside the view whose key it used. One that has lost its seat goes back behind no view that seated it.

use std::collections::BTreeMap;

use muster_node::{BranchId, DeviceId};

use super::chain::Commit;
use super::findings::Findings;
use super::revoked::known_outcasts;
use super::witness::{CastIndex, Noted, SealedLane};
use super::{Case, Micros};
use crate::record::entry::{DELAY_UNIT_US, Note};
use crate::report::Promise;

/// A frame as it was sealed in one call. While its speaker moves, it is sealed in two.
struct Seal<'a> {
    sequence: u32,
    at: Micros,
    life: usize,
    /// The view whose key it is under.
    under: Option<&'a Commit>,
    /// The speaker's newest view of that call, if that seats this incarnation.
    seated_in: Option<&'a Commit>,
    /// The last such view before that.
    sat_in: Option<&'a Commit>,
    /// What the speaker recorded before the last frame under this key, and after it.
    notes: (&'a [Noted], &'a [Noted]),
}

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, .. } = case;
    for (speaker, witness) in cast.iter().enumerate() {
        let mut seats = BTreeMap::new();
        let mut bars = BTreeMap::new();
        let mut seals = Vec::new();
        for SealedLane { life, branch_id, view, frames, notes_before, .. } in &witness.lanes {
            let (life, branch_id, under) = (*life, *branch_id, case.chain.get(*branch_id, *view));
            let seats = seats
                .entry((life, branch_id))
                .or_insert_with(|| seat_changes(case, speaker, life, branch_id));
            bars.entry(life).or_insert_with(|| known_outcasts(case, speaker, life));
            for &(sequence, latest) in frames {
                // The record rounds times up, so any view that was the newest within that may be the one.
                let earliest = latest - DELAY_UNIT_US as Micros;
                let [from, until] =
                    [earliest, latest].map(|at| seats.partition_point(|it| it.0 <= at));
                let first = (earliest, seats[..from].last().and_then(|(_, view)| *view));
                let moments = [first].into_iter().chain(seats[from..until].iter().copied());
                let sat_in = seats[..from].iter().rev().find_map(|(_, view)| *view);
                seals.extend(moments.map(|(at, seated_in)| Seal {
                    sequence,
                    at,
                    life,
                    under,
                    seated_in,
                    sat_in,
                    notes: witness.notes.split_at(*notes_before),
                }));
            }
        }
        seals.sort_by_key(|seal| seal.sequence);
        for (who, listener) in cast.iter().enumerate() {
            let mut rest = &seals[..];
            let mut leaks = listener.heard[speaker].iter().filter_map(|play| {
                rest = &rest[rest.iter().take_while(|it| it.sequence < play.sequence).count()..];
                let copies = rest.iter().take_while(|it| it.sequence == play.sequence);
                let mut flaws = copies.map(|it| flaw(it, who, &listener.device, &bars[&it.life]));
                let first = flaws.next()??;
                flaws.all(|it| it.is_some()).then_some((play.sequence, first))
            });
            let Some((sequence, flaw)) = leaks.next() else { continue };
            let (frames, from) = (1 + leaks.count(), script.clock(witness.captured(sequence)));
            let (listener, speaker) = (listener.peer, witness.peer);
            let detail = format!(
                "peer {listener} played {frames} frames of peer {speaker} from {from}, {flaw}"
            );
            findings.violate(Promise::Secrecy, detail);
        }
    }
}

/// Why `seal` was not for that listener.
fn flaw(
    seal: &Seal,
    listener: CastIndex,
    device: &DeviceId,
    bars: &BTreeMap<DeviceId, Micros>,
) -> Option<&'static str> {
    // Within one instant, only the order of the record shows whether the key was given up before the notice came.
    let came_later = |since: Micros| {
        let (before, after) = seal.notes;
        let is_it = |it: &Noted| it.at == since && it.note == Note::Warned(*device);
        after.iter().take_while(|it| it.at <= since).any(is_it) && !before.iter().any(is_it)
    };
    if bars.get(device).is_some_and(|since| *since <= seal.at && !came_later(*since)) {
        return Some("who knew it to be barred or revoked");
    }
    let omits = |view: &Commit| !view.seats.contains_key(&listener);
    if seal.seated_in.is_some_and(omits) {
        return Some("whose newest view omits it");
    }
    let goes_back = seal.under.zip(seal.sat_in).is_some_and(|(a, b)| a.id.number < b.id.number);
    if seal.seated_in.is_none() && goes_back {
        return Some("who had gone back to an older view's list");
    }
    seal.under.is_some_and(omits).then_some("under a view that omits it")
}

/// Each time that this life's newest view of `branch_id`, or its incarnation there, changed: that view, if it
/// seats that incarnation.
fn seat_changes<'a>(
    case: &Case<'a>,
    who: CastIndex,
    life: usize,
    branch_id: BranchId,
) -> Vec<(Micros, Option<&'a Commit>)> {
    let witness = &case.cast[who];
    let (mut newest, mut incarnation) = (None, None);
    let notes =
        witness.notes.iter().filter(|noted| (noted.life, noted.branch_id) == (life, branch_id));
    let changes = notes.filter_map(|noted| {
        match noted.note {
            Note::Installed(id, _) => newest = case.chain.get(branch_id, id.number),
            Note::Incarnation(new) => incarnation = Some(new),
            _ => return None,
        }
        let seats = |commit: &&Commit| {
            let seat = commit.view.seat(&witness.device);
            seat.is_some_and(|seat| incarnation.is_none_or(|own| own == seat.incarnation))
        };
        Some((noted.at, newest.filter(seats)))
    });
    changes.collect()
}
