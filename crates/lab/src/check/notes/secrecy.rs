//! A note goes only under its sender's newest view, and only its author takes it beyond its readers.

use muster_node::DeviceId;

use super::{Post, Written};
use crate::check::findings::Findings;
use crate::check::revoked::known_outcasts;
use crate::check::witness::{CLOCK_ERROR, CastIndex, Memoed};
use crate::record::DiskState;
use crate::record::entry::{Note, ViewId};
use crate::record::memo::Memo;
use crate::report::Promise;

pub fn check(post: &Post, findings: &mut Findings) {
    for (who, witness) in post.case.cast.iter().enumerate() {
        for it in &witness.memos {
            let (did, flaw) = match &it.memo {
                Memo::Sealed(view, openers) => ("sent", leak(post, who, it, *view, openers)),
                Memo::Handed(reader) => ("handed on", misdelivery(post, who, it, reader)),
                Memo::Came(_) if !was_sent(post, who, it) => {
                    ("read", Some("which nobody had sent to it".into()))
                }
                Memo::Came(_) if was_gone(post, who, it, true) => {
                    ("read", Some("though it had hung up when that was written".into()))
                }
                _ => continue,
            };
            if let Some(flaw) = flaw {
                findings.violate(Promise::Secrecy, post.tell(who, it, did, &flaw));
            }
        }
    }
}

fn leak(
    post: &Post,
    who: CastIndex,
    it: &Memoed,
    under: ViewId,
    openers: &[DeviceId],
) -> Option<String> {
    let view = post.case.chain.commits.iter().find(|view| view.id == under);
    let Some(view) =
        view.and_then(|view| post.newest(who, it, view.branch_id)).filter(|it| it.id == under)
    else {
        return Some(format!("under view {}, which was not its newest", under.number));
    };
    let bars = known_outcasts(post.case, who, it.life);
    // An alert is for whoever comes. An ending says nothing but that.
    let limited = post.written.get(&it.id).filter(|it| it.wording.is_text);
    // A sender learns nothing from what it has sealed itself.
    openers.iter().filter(|it| **it != post.case.cast[who].device).find_map(|device| {
        let opener = post.case.cast.who(device).filter(|it| view.seats.contains_key(it));
        let Some(opener) = opener else { return Some("to a device with no seat".into()) };
        let flaw = if bars.get(device).is_some_and(|since| *since < it.at) {
            "whom it knew to be barred or revoked"
        } else if limited.is_some_and(|written| !written.is_for(opener, it.at)) {
            "who had no seat when it was written"
        } else if limited.is_some_and(|written| {
            // An earlier view is one that its sender could not know to be out of date.
            view.at > written.at
                && written.left.contains(&opener)
                && was_gone(post, opener, it, false)
        }) {
            "who had hung up when it was written"
        } else {
            return None;
        };
        Some(format!("so that peer {} could open it, {flaw}", post.case.cast[opener].peer))
    })
}

/// Only an alert goes outside a view, and to nobody who is known to be shut out.
fn misdelivery(post: &Post, who: CastIndex, it: &Memoed, reader: &DeviceId) -> Option<String> {
    let is_barred =
        known_outcasts(post.case, who, it.life).get(reader).is_some_and(|at| *at < it.at);
    match post.written.get(&it.id).is_some_and(|it| it.wording.is_text) {
        true => Some("outside its view".into()),
        false => is_barred.then(|| "to somebody whom it knew to be barred or revoked".into()),
    }
}

/// Only the reader knows that its stay is unproved. So a text may be sent to it, and more is demanded if it `reads`.
fn was_gone(post: &Post, reader: CastIndex, it: &Memoed, reads: bool) -> bool {
    let text = post.written.get(&it.id).filter(|it| it.wording.is_text && it.author != reader);
    // An old or full disk may have lost the hang-up.
    let may_forget = |who: CastIndex| {
        let part = post.case.cast[who].part;
        part.full().touches(0..it.at + 1)
            || part.restarts.iter().any(|(at, disk)| *at <= it.at && *disk == DiskState::Old)
    };
    // But the text's branch still knows of one that it has recorded, and a disk from there must ask it.
    let is_on_record = |text: &Written| {
        let (cast, mut others) =
            (post.case.cast, (0..post.case.cast.len()).filter(|it| *it != reader));
        let mut restored = cast[reader]
            .notes_until(it.at)
            .iter()
            .filter(|it| matches!(it.note, Note::Restored(_)));
        text.left.contains(&reader)
            && restored.all(|it| it.branch_id == text.branch_id)
            && !others.any(|who| post.has_forgotten(who, it.at))
    };
    let text = text.filter(|text| !may_forget(reader) || reads && is_on_record(text));
    text.is_some_and(|text| text.gone.get(&reader) > Some(&(it.at + CLOCK_ERROR)))
}

/// Whether the reader is its author, or one of those for whom somebody has sealed it.
fn was_sent(post: &Post, reader: CastIndex, it: &Memoed) -> bool {
    let (cast, author) = (post.case.cast, post.written.get(&it.id).map(|it| it.author));
    let senders = author.into_iter().chain(0..cast.len());
    let mut earlier =
        senders.flat_map(|who| post.memos(who, it.id)).filter(|own| own.at <= it.at + CLOCK_ERROR);
    author == Some(reader)
        || earlier.any(|own| match &own.memo {
            Memo::Sealed(_, to) => to.contains(&cast[reader].device),
            memo => *memo == Memo::Handed(cast[reader].device),
        })
}
