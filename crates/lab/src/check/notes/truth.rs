//! What a peer says of a note is so: it was written, comes once and in order, is on the disk, and
//! has been saved, acknowledged or cancelled by those who are said to have.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::NoteId;

use super::{Post, Written};
use crate::check::findings::Findings;
use crate::check::witness::{CLOCK_ERROR, CastIndex, Memoed};
use crate::check::{MS, Micros};
use crate::record::Deed;
use crate::record::memo::Memo;
use crate::report::Promise;

/// A device lets the oldest go once it holds so many.
const KEPT: usize = 1_000;

pub fn check(post: &Post, findings: &mut Findings) {
    for who in (0..post.case.cast.len()).filter(|who| !post.case.cast[*who].memos.is_empty()) {
        check_lives(post, who, findings);
        check_order(post, who, findings);
        check_endings(post, who, findings);
        for it in &post.case.cast[who].memos {
            if let Some((did, flaw)) = untruth(post, who, it) {
                findings.violate(Promise::Integrity, post.tell(who, it, did, &flaw));
            }
        }
    }
}

/// Follows what is on one peer's disk.
fn check_lives(post: &Post, who: CastIndex, findings: &mut Findings) {
    let witness = &post.case.cast[who];
    let (mut on_disk, mut last_life) = (BTreeSet::<NoteId>::new(), 0);
    for &life in witness.recorded_until.keys() {
        if witness.part.restarts[last_life..life].iter().any(|(_, disk)| !disk.is_whole()) {
            on_disk.clear();
        }
        last_life = life;
        let memos = witness.memos.iter().filter(|it| it.life == life);
        let restored = memos.clone().filter(|it| matches!(it.memo, Memo::Restored { .. }));
        let mut had = BTreeSet::from_iter(restored.map(|it| it.id));
        let has_started = witness.notes.iter().any(|noted| noted.life == life);
        if let Some(lost) = on_disk.difference(&had).next()
            && has_started
            && on_disk.len() < KEPT
        {
            let detail = format!("peer {} restarted without {}", witness.peer, post.name(*lost));
            findings.violate(Promise::Disk, detail);
        }
        on_disk.extend(&had);
        for it in memos {
            let is_early = !on_disk.contains(&it.id);
            let (promise, did, flaw) = match it.memo {
                Memo::Synced => {
                    on_disk.insert(it.id);
                    continue;
                }
                Memo::Came(_) if !had.insert(it.id) => (Promise::Integrity, "showed", "once more"),
                // A restart would then double it.
                Memo::Came(wording)
                    if wording.is_text
                        && is_early
                        && !witness.part.full().touches(0..it.at + 1)
                        && !witness.part.deeds.iter().any(|(at, deed)| {
                            *at + 10_000 * MS <= it.at + CLOCK_ERROR && hangs(deed)
                        }) =>
                {
                    (Promise::Disk, "showed", "before its sync")
                }
                Memo::Saved if is_early => (Promise::Disk, "reported as saved", "before its sync"),
                _ => continue,
            };
            findings.violate(promise, post.tell(who, it, did, flaw));
        }
    }
}

/// No alert goes with a call.
fn check_endings(post: &Post, who: CastIndex, findings: &mut Findings) {
    let memos = &post.case.cast[who].memos;
    for (place, end) in memos.iter().enumerate() {
        let Memo::Outlasted(standing) = &end.memo else { continue };
        for it in memos[..place].iter().filter(|it| it.life == end.life) {
            if matches!(it.memo, Memo::Came(_) | Memo::Restored { stands: true, .. })
                && !standing.contains(&it.id)
                && let Some(alert) = post.written.get(&it.id).filter(|it| !it.wording.is_text)
                && !has_ended(post, alert, end.at)
            {
                let detail = post.tell(who, it, "had", "and lost it with the end of its call");
                findings.violate(Promise::Integrity, detail);
            }
        }
    }
}

/// Whether by `time` its author has cancelled an alert, or raised another.
fn has_ended(post: &Post, alert: &Written, time: Micros) -> bool {
    let later = post.case.cast[alert.author].memos[alert.place + 1..].iter();
    later.take_while(|it| it.at <= time + CLOCK_ERROR).any(|it| match it.memo {
        Memo::Wrote(_, wording) => !wording.is_text,
        _ => it.memo == Memo::Cancelled,
    })
}

/// A write of two such syncs counts as failed.
fn hangs(deed: &Deed) -> bool {
    matches!(deed, Deed::Disk { sync_ms, .. } if *sync_ms >= 5_000.0)
}

fn check_order(post: &Post, who: CastIndex, findings: &mut Findings) {
    let mut latest = BTreeMap::new();
    for it in post.case.cast[who].memos.iter().filter(|it| matches!(it.memo, Memo::Came(_))) {
        let is_due = |it: &&Written| it.wording.is_text && it.readers.contains(&who);
        let Some(written) = post.written.get(&it.id).filter(is_due) else { continue };
        let is_excused = post.is_accused(who)
            || post.offered(it.id, written, who).touches(it.at - 1..it.at)
            || [who, written.author].iter().any(|who| post.has_forgotten(*who, it.at));
        if latest.insert(written.author, written.place) > Some(written.place) && !is_excused {
            findings.violate(Promise::Integrity, post.tell(who, it, "showed", "after a later one"));
        }
    }
}

/// What the peer did, and why that was wrong.
fn untruth(post: &Post, who: CastIndex, it: &Memoed) -> Option<(&'static str, String)> {
    let (cast, written) = (post.case.cast, post.written.get(&it.id));
    let has = |who: CastIndex, done: fn(&Memo) -> bool| {
        post.memos(who, it.id).any(|own| own.at <= it.at + CLOCK_ERROR && done(&own.memo))
    };
    match (&it.memo, written) {
        (Memo::Came(wording), _) if written.is_none_or(|it| it.wording != *wording) => {
            Some(("showed", "which nobody wrote so".into()))
        }
        (&Memo::Counted(got, of), Some(written)) => {
            let saved = |memo: &Memo| matches!(memo, Memo::Synced | Memo::Restored { .. });
            let savers = (0..cast.len()).filter(|&other| other != who && has(other, saved)).count();
            let due = post.due_readers(it.id, written, it.at);
            let least = due.iter().filter(|it| !post.is_accused(**it)).count();
            let most = (0..cast.len()).filter(|&other| written.is_for(other, it.at)).count() - 1;
            let is_true =
                got <= savers && (!written.wording.is_text || (least..=most).contains(&of));
            let flaw = || format!("as {got} of {of}, when {savers} of {most} had saved it");
            (!is_true).then(|| ("counted", flaw()))
        }
        (Memo::Answered(by), _) => {
            let is_true = cast.who(by).is_some_and(|by| has(by, |it| *it == Memo::Acknowledged));
            (!is_true).then(|| ("showed as acknowledged", "by somebody who had not".into()))
        }
        (Memo::Restored { stands: false, .. }, Some(written)) if !written.wording.is_text => {
            let is_true = has_ended(post, written, it.at);
            (!is_true).then(|| ("restarted with an end to", "which still stood".into()))
        }
        (Memo::Over, Some(written)) => {
            let mut later = cast[written.author].memos[written.place..].iter();
            let is_true =
                later.any(|own| own.memo == Memo::Cancelled && own.at <= it.at + CLOCK_ERROR);
            (!is_true).then(|| ("showed as cancelled", "which it was not".into()))
        }
        _ => None,
    }
}
