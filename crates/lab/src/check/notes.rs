//! Alerts and texts: none is lost, doubled or read outside its view, and every count is true.

mod delivery;
mod rolls;
mod secrecy;
mod truth;

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{CallId, NoteId};

use super::chain::Commit;
use super::findings::Findings;
use super::witness::{CastIndex, Memoed};
use super::{Case, Micros};
use crate::record::entry::Note;
use crate::record::memo::{Memo, Wording};

/// All that the people of one call wrote.
struct Post<'a> {
    case: &'a Case<'a>,
    written: BTreeMap<NoteId, Written>,
}

/// An alert or a text, as its author's person wrote it.
struct Written {
    author: CastIndex,
    at: Micros,
    /// Its place among its author's.
    place: usize,
    wording: Wording,
    /// The others whom the author's newest view seated.
    readers: BTreeSet<CastIndex>,
    /// Those whom the author added later, and when.
    added: BTreeMap<CastIndex, Micros>,
    /// If that view was out of date: those who really had a seat, and the readers who had really hung up.
    seated: BTreeSet<CastIndex>,
    left: BTreeSet<CastIndex>,
}

pub fn check(case: &Case, findings: &mut Findings) {
    let post = &Post::new(case, findings);
    truth::check(post, findings);
    secrecy::check(post, findings);
    delivery::check(post, findings);
    rolls::check(post, findings);
}

impl<'a> Post<'a> {
    fn new(case: &'a Case<'a>, findings: &mut Findings) -> Self {
        let mut post = Self { case, written: BTreeMap::new() };
        for (author, witness) in case.cast.iter().enumerate() {
            for (place, it) in witness.memos.iter().enumerate() {
                match it.memo {
                    Memo::Wrote(call, wording) => {
                        let (readers, added) = (post.others(author, it, call), BTreeMap::new());
                        let (seated, left) = post.unbeknown(author, it, call);
                        let written = Written {
                            author,
                            at: it.at,
                            place,
                            wording,
                            readers,
                            added,
                            seated,
                            left,
                        };
                        post.written.entry(it.id).or_insert(written);
                    }
                    Memo::Resent(call) => {
                        let others = post.others(author, it, call);
                        let Some(written) = post.written.get_mut(&it.id) else { continue };
                        for who in others.difference(&written.readers) {
                            written.added.entry(*who).or_insert(it.at);
                        }
                    }
                    Memo::Refused => findings.notes_refused += 1,
                    _ => {}
                }
            }
        }
        findings.checked.notes += post.written.len() as u64;
        post
    }

    /// The newest view of `call` that the peer had when it made this `memo`. A call that has ended has
    /// none, until its person is shown it again: it may have been held for its vote.
    fn newest(&self, who: CastIndex, memo: &Memoed, call: CallId) -> Option<&'a Commit> {
        let notes = self.case.cast[who].notes[..memo.notes_before].iter().rev();
        let notes = notes.take_while(|it| it.life == memo.life).filter(|it| it.call == call);
        let mut is_shown = false;
        let mut notes = notes.take_while(|it| {
            is_shown |= matches!(it.note, Note::Saved(_) | Note::Live(_));
            it.note != Note::Ended || is_shown
        });
        notes.find_map(|noted| match noted.note {
            Note::Installed(id, _) | Note::Restored(id) => self.case.chain.get(call, id.number),
            _ => None,
        })
    }

    fn others(&self, who: CastIndex, memo: &Memoed, call: CallId) -> BTreeSet<CastIndex> {
        let seated = self.newest(who, memo, call).into_iter().flat_map(|view| view.seats.keys());
        seated.copied().filter(|other| *other != who).collect()
    }

    /// Whom the view in force at this `memo` seated, and had seen hang up, if the peer did not know it.
    fn unbeknown(
        &self,
        who: CastIndex,
        memo: &Memoed,
        call: CallId,
    ) -> (BTreeSet<CastIndex>, BTreeSet<CastIndex>) {
        let number = |view: Option<&Commit>| view.map_or(0, |it| it.id.number);
        let known = number(self.newest(who, memo, call));
        let views =
            self.case.chain.last(call, memo.at).filter(|it| it.id.number > known).into_iter();
        let left = views.clone().flat_map(|it| &it.view.absent).filter(|it| !it.dropped);
        let left = left.filter_map(|it| self.case.cast.who(&it.device)).collect();
        (views.flat_map(|it| it.seats.keys().copied()).collect(), left)
    }

    /// What a peer has recorded of one note.
    fn memos(&self, who: CastIndex, id: NoteId) -> impl Iterator<Item = &'a Memoed> + use<'a> {
        self.case.cast[who].memos.iter().filter(move |it| it.id == id)
    }

    /// Whether somebody has moved to expel the peer, so that some may shut it out.
    fn is_accused(&self, who: CastIndex) -> bool {
        self.case.cast[who].part.deeds.iter().any(|(_, deed)| deed.accuses_in(self.case.cast.call))
    }

    /// Whether by `time` its disk has lost or refused anything.
    fn has_forgotten(&self, who: CastIndex, time: Micros) -> bool {
        let part = self.case.cast[who].part;
        part.full().touches(0..time + 1)
            || part.restarts.iter().any(|(at, disk)| *at <= time && !disk.is_whole())
    }

    fn name(&self, id: NoteId) -> String {
        let Some(written) = self.written.get(&id) else { return format!("note {id}") };
        let kind = if written.wording.is_text { "text" } else { "alert" };
        let (peer, at) = (self.case.cast[written.author].peer, self.case.script.clock(written.at));
        format!("peer {peer}'s {kind} {id} of {at}")
    }

    /// Says what a peer did with a note.
    fn tell(&self, who: CastIndex, memo: &Memoed, did: &str, flaw: &str) -> String {
        let (peer, at) = (self.case.cast[who].peer, self.case.script.clock(memo.at));
        format!("peer {peer} at {at} {did} {}, {flaw}", self.name(memo.id))
    }
}

impl Written {
    /// Whether its author has named that peer by `time`, or it had a seat at the writing.
    fn is_for(&self, who: CastIndex, time: Micros) -> bool {
        who == self.author
            || self.readers.contains(&who)
            || self.seated.contains(&who)
            || self.added.get(&who).is_some_and(|at| *at <= time)
    }
}
