//! A bar outlasts the call that voted it: no other id may lead a microphone back to the barred.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::DeviceId;

use super::chain::Commit;
use super::findings::Findings;
use super::sframe::SframeKey;
use super::unasked::was_voted;
use super::witness::{CastIndex, SealedLane};
use super::{Case, Micros, NEVER};
use crate::record::entry::{DELAY_UNIT_US, Note};
use crate::record::{Deed, DiskState, is_drawn};
use crate::report::Promise;

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, chain, .. } = case;
    if chain.barred.is_empty() {
        return;
    }
    // The barred owe nobody anything.
    let in_good_standing = |who: CastIndex| !chain.barred.contains_key(&cast[who].device);
    for first in chain.commits.iter().filter(|it| it.id.number == 1 && in_good_standing(it.by)) {
        let known = known_bars(case, first.by, cast[first.by].part.life_at(first.at));
        let known = known.iter().filter(|(_, since)| **since < first.at);
        // A recovery's bars are those that its call has voted, and its founder has no say in them.
        let (parent, closes) =
            (first.view.charter.ancestors.first(), chain.follows_recovery(first.branch_id));
        let closed =
            parent.and_then(|(branch_id, parting)| chain.get(*branch_id, parting.number.0));
        let owed = |device| !closes || closed.is_none_or(|it| it.view.barred.contains(device));
        let forgotten =
            known.filter(|(device, _)| owed(device) && !first.view.barred.contains(device));
        for barred in forgotten.filter_map(|(device, _)| cast.who(device)) {
            let (peer, at, barred) =
                (cast[first.by].peer, script.clock(first.at), cast[barred].peer);
            let detail = format!(
                "peer {peer} opened a call at {at} without the bar on peer {barred} that it knew"
            );
            findings.violate(Promise::Minority, detail);
        }
    }
    for speaker in (0..cast.len()).filter(|&who| in_good_standing(who)) {
        let mut told = BTreeSet::new();
        for lane in &cast[speaker].lanes {
            let Some(view) = chain.get(lane.branch_id, lane.view) else { continue };
            for &listener in view.seats.keys().filter(|&&who| !in_good_standing(who)) {
                if let Some(how) = leak(case, speaker, listener, lane, view)
                    && told.insert(listener)
                {
                    let (peer, barred) = (cast[speaker].peer, cast[listener].peer);
                    let (at, branch_id) = (script.clock(lane.used.start), lane.branch_id);
                    let detail = format!(
                        "peer {peer} talked from {at} under view {} of {branch_id:.4}, which seats peer {barred}, {how}",
                        lane.view
                    );
                    findings.violate(Promise::Secrecy, detail);
                }
            }
        }
    }
}

/// Why `speaker` should not have used `lane`, whose `view` seats a `listener` that is barred somewhere.
fn leak(
    case: &Case,
    speaker: CastIndex,
    listener: CastIndex,
    lane: &SealedLane,
    view: &Commit,
) -> Option<&'static str> {
    let Case { cast, chain, .. } = case;
    let (witness, device) = (&cast[speaker], &cast[listener].device);
    let notes = witness.notes.iter().filter(|noted| noted.life == lane.life);

    if is_withheld(case, speaker, listener, lane, view) {
        return None;
    }

    // The record rounds the times of frames up. The last frames before a bar of this very call are
    // for the rules of a removal to judge.
    let [first, last] = [lane.used.start, lane.used.end].map(|at| at - DELAY_UNIT_US as Micros);
    let is_removed =
        chain.last(lane.branch_id, last).is_some_and(|it| it.view.barred.contains(device));
    let knew = known_bars(case, speaker, lane.life).get(device).copied().unwrap_or(NEVER);
    if knew <= first || (knew < last && !is_removed) {
        return Some("whom it knew to be barred");
    }

    // All the first seats of a recovery's successor signed, and were in one call before.
    let together = view.seats.get(&speaker)?.since.max(view.seats[&listener].since);
    if together == 1 && chain.follows_recovery(lane.branch_id) {
        return None;
    }
    // That call's own vote may admit anybody whose bar has gone with the disks that held it. Those
    // who had no seat in it or in a call that it comes of, between the bar and then, could not have told it.
    let remembers = |who: CastIndex| {
        let bars = known_bars(case, who, cast[who].part.life_at(lane.used.start));
        bars.get(device).is_some_and(|since| *since <= lane.used.start)
    };
    let has_signed = view.seats[&speaker].since == 1 && chain.follows_recovery(lane.branch_id);
    let ancestors = &view.view.charter.ancestors;
    let is_of_its_line = |it: &&Commit| {
        it.branch_id == lane.branch_id
            || ancestors.iter().any(|(branch_id, _)| *branch_id == it.branch_id)
    };
    let admitted_at = chain.get(lane.branch_id, together).map_or(NEVER, |it| it.at);
    let earlier = chain.commits.iter().take_while(|it| it.at <= admitted_at);
    let earlier = earlier.filter(|it| it.at >= chain.barred[device]);
    let people = earlier.filter(is_of_its_line).flat_map(|it| it.seats.keys().copied());
    if has_signed
        && !BTreeSet::from_iter(people).into_iter().filter(|who| *who != listener).any(remembers)
    {
        return None;
    }

    // It cannot know, so only its call's vote or its person's act may move its microphone.
    let notes = notes.filter(|noted| noted.at <= lane.used.start);
    let mut presses = notes.clone().filter(|noted| noted.note == Note::Pressed);
    let asked = presses.clone().any(|noted| noted.branch_id == lane.branch_id);
    let pressed = presses.next_back().filter(|_| !asked)?;
    let moved = notes.clone().rfind(|it| it.note == Note::Moved(lane.branch_id))?.at;
    let was_agreed = |from, to, at| was_voted(case, notes.clone(), from, to, at);
    // A recovery or a vote may have taken it elsewhere since the press.
    let on_the_way = notes.clone().filter(|it| (pressed.at..moved).contains(&it.at));
    let from = on_the_way.fold(pressed.branch_id, |from, noted| match noted.note {
        Note::Moved(to)
            if noted.branch_id == from
                && (chain.follows_recovery(to) || was_agreed(from, to, noted.at)) =>
        {
            to
        }
        _ => from,
    });
    // So may a recovery that it had no seat in, if the listener was a member of the view that closed.
    let parent = view.view.charter.ancestors.first().filter(|(branch_id, _)| *branch_id == from);
    let closed = parent.and_then(|(branch_id, parting)| chain.get(*branch_id, parting.number.0));
    if chain.follows_recovery(lane.branch_id)
        && closed.is_some_and(|it| it.seats.contains_key(&listener))
    {
        return None;
    }
    // One who has yet to be heard since starting or hanging up is a newcomer, who has asked for the
    // channel and takes the call that it finds.
    let hung_up = witness.part.deeds.iter().rfind(|(at, deed)| {
        *at < moved && matches!(deed, Deed::Leave(_, call) if *call == cast.call)
    });
    let spoke = witness.lanes.iter().any(|it| {
        it.life == lane.life
            && [pressed.branch_id, from].contains(&it.branch_id)
            && it.used.start <= moved
            && hung_up.is_none_or(|(at, _)| it.used.end > *at)
    });
    (spoke && !was_agreed(from, lane.branch_id, moved) && chain.barred[device] < moved)
        .then_some("who is barred, though it had no majority and nobody had pressed")
}

/// Whether `lane` is under a key that `speaker` drew, and neither meant for `listener` nor gave it.
fn is_withheld(
    case: &Case,
    speaker: CastIndex,
    listener: CastIndex,
    lane: &SealedLane,
    view: &Commit,
) -> bool {
    let drawn_keys = |who: CastIndex| {
        case.cast[who].notes.iter().filter_map(|noted| match noted.note {
            Note::SpeakerSecret(id, secret) if id == view.id => Some(secret),
            _ => None,
        })
    };
    let seat = view.view.index(&case.cast[listener].device);
    // The listener may have a key that was drawn before the speaker knew. With no frame to try, any counts.
    let opens = |secret: [u8; 32]| match lane.samples.first() {
        Some((_, sframe)) => {
            SframeKey::of_view(&secret, &view.id.hash, lane.key_id).open(sframe, b"").is_some()
        }
        None => drawn_keys(speaker).any(|own| own == secret),
    };
    is_drawn(lane.key_id)
        && !lane.audiences.iter().any(|(seats, _)| seat.is_none_or(|it| seats.contains(&it)))
        && !drawn_keys(listener).any(opens)
}

/// Since when that life of the peer has known of each bar: from a view that it believed, or that an
/// earlier life saved on the disk that it still has.
pub fn known_bars(case: &Case, who: CastIndex, life: usize) -> BTreeMap<DeviceId, Micros> {
    let witness = &case.cast[who];
    let restarts = &witness.part.restarts[..life.min(witness.part.restarts.len())];
    let same_disk = restarts.iter().rposition(|(_, disk)| *disk != DiskState::Intact);
    let earlier = same_disk.map_or(0, |at| at + 1)..life;
    let mut known = BTreeMap::new();
    for noted in &witness.notes {
        let saved = matches!(noted.note, Note::Saved(_)) && earlier.contains(&noted.life);
        let id = noted.note.committed().filter(|_| saved || noted.life == life);
        let view =
            id.and_then(|id| case.chain.get(noted.branch_id, id.number).filter(|it| it.id == id));
        for device in view.iter().flat_map(|commit| commit.view.barred.iter()) {
            known.entry(*device).or_insert(noted.at);
        }
    }
    known
}
