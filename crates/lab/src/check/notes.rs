//! Alerts and texts: none is lost, doubled or read outside its view, and every count is true.

mod delivery;
mod rolls;
mod secrecy;
mod truth;

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{BranchId, NoteId};

use super::chain::{Commit, SeatFacts};
use super::findings::Findings;
use super::spans::Spans;
use super::witness::{CLOCK_ERROR, CastIndex, Memoed, Noted, Witness};
use super::world::Period;
use super::{Case, MS, Micros, NEVER};
use crate::record::Deed;
use crate::record::entry::Note;
use crate::record::memo::{Memo, Wording};

/// Nobody passes for present so long after a hang-up, whether that is recorded or not.
const UNNOTICED: Micros = 3_000 * MS;

/// All that the people of one call wrote.
struct Post<'a> {
    case: &'a Case<'a>,
    written: BTreeMap<NoteId, Written>,
}

/// An alert or a text, as its author's person wrote it.
struct Written {
    author: CastIndex,
    branch_id: BranchId,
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
    /// All who had hung up, and when it was first sent again while each was seated.
    gone: BTreeMap<CastIndex, Micros>,
    /// The readers whose stays in that view end, and when.
    outstayed: BTreeMap<CastIndex, Micros>,
    /// The readers who were beside the author, if a majority of that view was counted while it was still the
    /// author's newest, and before it hung up.
    sure: BTreeSet<CastIndex>,
    /// Who was seated when it was sent again, and when.
    resent: Vec<(CastIndex, Micros)>,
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
                    Memo::Wrote(branch_id, wording) => {
                        let (readers, added) =
                            (post.others(author, it, branch_id), BTreeMap::new());
                        let (seated, left) = post.unbeknown(author, it, branch_id);
                        let is_gone = |who: &_| post.had_hung_up(*who, it.at, left.contains(who));
                        let gone = (0..case.cast.len()).filter(is_gone).map(|it| (it, NEVER));
                        let (gone, outstayed) =
                            (gone.collect(), post.outstayed(author, it, branch_id));
                        let is_sure = post.is_sure(author, it, branch_id);
                        let is_sure = |who: &_| is_sure && post.was_beside(author, *who, it.at);
                        let sure = readers.iter().copied().filter(is_sure).collect();
                        let written = Written {
                            author,
                            branch_id,
                            at: it.at,
                            place,
                            wording,
                            readers,
                            added,
                            seated,
                            left,
                            gone,
                            outstayed,
                            sure,
                            resent: Vec::new(),
                        };
                        post.written.entry(it.id).or_insert(written);
                    }
                    Memo::Resent(branch_id) => {
                        let others = post.others(author, it, branch_id);
                        let Some(written) = post.written.get_mut(&it.id) else { continue };
                        for (_, at) in written.gone.iter_mut().filter(|it| others.contains(it.0)) {
                            *at = it.at.min(*at);
                        }
                        written.resent.extend(others.iter().map(|who| (*who, it.at)));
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

    /// The newest view of `branch_id` that the peer had when it made this `memo`. A call that has ended has
    /// none, until its person is shown it again: it may have been held for its vote.
    fn newest(&self, who: CastIndex, memo: &Memoed, branch_id: BranchId) -> Option<&'a Commit> {
        let notes = self.case.cast[who].notes[..memo.notes_before].iter().rev();
        let notes =
            notes.take_while(|it| it.life == memo.life).filter(|it| it.branch_id == branch_id);
        let mut is_shown = false;
        let mut notes = notes.take_while(|it| {
            is_shown |= matches!(it.note, Note::Saved(_) | Note::Live(_));
            it.note != Note::Ended || is_shown
        });
        notes.find_map(|noted| match noted.note {
            Note::Installed(id, _) | Note::Restored(id) => {
                self.case.chain.get(branch_id, id.number)
            }
            _ => None,
        })
    }

    fn others(&self, who: CastIndex, memo: &Memoed, branch_id: BranchId) -> BTreeSet<CastIndex> {
        let seated =
            self.newest(who, memo, branch_id).into_iter().flat_map(|view| view.seats.keys());
        seated.copied().filter(|other| *other != who).collect()
    }

    /// Whom the view in force at this `memo` seated, and had seen hang up, if the peer did not know it.
    fn unbeknown(
        &self,
        who: CastIndex,
        memo: &Memoed,
        branch_id: BranchId,
    ) -> (BTreeSet<CastIndex>, BTreeSet<CastIndex>) {
        let number = |view: Option<&Commit>| view.map_or(0, |it| it.id.number);
        let known = number(self.newest(who, memo, branch_id));
        let views =
            self.case.chain.last(branch_id, memo.at).filter(|it| it.id.number > known).into_iter();
        let left = views.clone().flat_map(|it| &it.view.absent).filter(|it| !it.dropped);
        let left = left.filter_map(|it| self.case.cast.who(&it.device)).collect();
        (views.flat_map(|it| it.seats.keys().copied()).collect(), left)
    }

    /// Those in the peer's view at this `memo` who hang up or lose their disks. Whoever has hung up before, or has
    /// yet to save its seat there, may also bring another stay from a relative.
    fn outstayed(
        &self,
        who: CastIndex,
        memo: &Memoed,
        branch_id: BranchId,
    ) -> BTreeMap<CastIndex, Micros> {
        let Some(known) = self.newest(who, memo, branch_id) else { return BTreeMap::new() };
        let later = self.case.chain.commits.iter().filter(|it| it.at >= known.at);
        let ends = |(&reader, seat): (&CastIndex, &SeatFacts)| {
            let Witness { device, part, notes, .. } = &self.case.cast[reader];
            // The view that gave the seat its stay.
            let views = (seat.since..=known.id.number).rev();
            let views = views.map_while(|number| self.case.chain.get(branch_id, number));
            let same = views.take_while(|it| it.view.stay_of(device) == known.view.stay_of(device));
            let Commit { proposed: given, id: since, .. } = *same.last().unwrap_or(known);
            let restarts = part.restarts.iter().filter(|(at, disk)| {
                *at >= given && (!disk.is_whole() || part.full().touches(0..*at))
            });
            let is_keyless = known.seats.get(&who).is_none_or(|it| it.life != memo.life);
            let moves = self.unproved_moves(reader).filter(|at| *at >= given || is_keyless);
            let asks =
                part.deeds.iter().filter(|it| matches!(it.1, Deed::Leave(..))).map(|it| it.0);
            let saved = notes.iter().find(|it| {
                it.branch_id == branch_id
                    && matches!(it.note, Note::Saved(id) if id.number >= since.number)
            });
            let leaves = later.clone().filter(|it| match it.view.stay_of(device) {
                Some(stay) => {
                    Some(stay) != known.view.stay_of(device)
                        && (saved.is_none_or(|saved| it.at < saved.at)
                            || asks.clone().any(|at| at <= it.at))
                }
                None => it.view.absentee(device).is_some(),
            });
            // A request from before a hang-up was granted, and that seat is then mended.
            let is_mended = |it: &Commit| {
                it.branch_id == branch_id
                    && it.view.stay_of(device).is_some()
                    && asks.clone().filter(|at| *at <= it.at).max().is_some_and(|at| at < given)
            };
            let leaves = leaves.map(|it| if is_mended(it) { given } else { it.at });
            let asks = asks.clone().filter(|at| *at >= given);
            let ends = restarts.map(|it| it.0).chain(asks).chain(leaves).chain(moves);
            Some((reader, ends.min()?))
        };
        known.seats.iter().filter_map(ends).collect()
    }

    /// The restarts after which the peer's first seat was in neither the branch of its disk, nor a recovery of that
    /// which listed it. Nobody can tell those from a leaver's on an old disk.
    fn unproved_moves(&self, who: CastIndex) -> impl Iterator<Item = Micros> {
        let (chain, witness) = (self.case.chain, &self.case.cast[who]);
        let recovered = move |branch_id: &BranchId| {
            let first = chain.get(*branch_id, 1).filter(|_| chain.follows_recovery(*branch_id))?;
            first.view.stay_of(&witness.device)?;
            Some(first.view.charter.ancestors.first()?.0)
        };
        (1..).zip(&witness.part.restarts).filter_map(move |(life, (at, _))| {
            let seats =
                |it: &&Commit| it.seats.get(&who).is_some_and(|it| it.life == life && it.claimed);
            let first = chain.commits.iter().find(seats)?;
            let homes = Vec::from_iter(std::iter::successors(Some(first.branch_id), recovered));
            let mut restored = witness
                .notes
                .iter()
                .filter(|it| it.life == life && matches!(it.note, Note::Restored(_)));
            restored.any(|it| !homes.contains(&it.branch_id)).then_some(*at)
        })
    }

    /// Whether the peer's person had hung up by `time`, and not asked again. Unless that `is_recorded` in the
    /// branch of the question, and the peer had seen its call end, nobody can know of it at once.
    fn had_hung_up(&self, who: CastIndex, time: Micros, is_recorded: bool) -> bool {
        let notes = self.case.cast[who].notes_until(time).iter().rev();
        let since_live = notes.take_while(|it| it.note != Note::Live(true));
        let is_out =
            |it: &&Noted| self.case.world.time(it.at..time, |it| it.peers[who].wanted) == 0;
        let leaves = since_live.clone().filter(|it| it.note == Note::Leaving).filter(is_out);
        leaves.last().is_some_and(|leave| {
            let has_ended = |it: &Noted| {
                (it.note == Note::Ended && it.branch_id == leave.branch_id)
                    && (leave.at..time.saturating_sub(CLOCK_ERROR)).contains(&it.at)
            };
            leave.at + UNNOTICED <= time || is_recorded && since_live.clone().any(has_ended)
        })
    }

    /// Whether the two had long been in one healthy call, and in reach, until just before `time`.
    fn was_beside(&self, a: CastIndex, b: CastIndex, time: Micros) -> bool {
        let window = time.saturating_sub(UNNOTICED)..time.saturating_sub(100 * MS);
        let is_apart = |epoch: &Period| {
            let [one, other] = [a, b].map(|it| &epoch.peers[it]);
            let is_well = [one, other].iter().all(|it| it.wanted && it.seated && !it.in_doubt);
            !(epoch.reach(a, b) && is_well && one.home.is_some() && one.home == other.home)
        };
        let notes = self.case.cast[b].notes_until(time).iter().rev();
        let mut lately =
            notes.take_while(|it| it.at >= window.start || it.note != Note::Live(true));
        !lately.any(|it| it.note == Note::Leaving) && self.case.world.time(window, is_apart) == 0
    }

    fn is_sure(&self, who: CastIndex, memo: &Memoed, branch_id: BranchId) -> bool {
        let Some(known) = self.newest(who, memo, branch_id) else { return false };
        let mut counts = self.memos(who, memo.id).filter(|it| it.life == memo.life);
        let others = self
            .case
            .chain
            .commits
            .iter()
            .filter(|it| it.branch_id != branch_id && it.at > known.at);
        let own = usize::from(known.seats.contains_key(&who));
        let has_moved =
            |time| others.clone().any(|it| it.at <= time && it.seats.contains_key(&who));
        let has_hung_up = |time| {
            self.case.cast[who].part.deeds.iter().any(|(at, deed)| {
                (memo.at..=time).contains(at)
                    && matches!(deed, Deed::Leave(_, it) if *it == self.case.cast.call)
            })
        };
        !self.has_forgotten(who, NEVER - 1)
            && counts.any(|it| {
                matches!(it.memo, Memo::Counted(got, _) if got + own >= known.view.majority())
                    && self.newest(who, it, branch_id).is_some_and(|it| it.id == known.id)
                    && !has_moved(it.at)
                    && !has_hung_up(it.at)
            })
    }

    /// When the author's count rightly names a `reader` whose stay has ended, and waits for its person.
    /// That is over once they have sent it again.
    fn offered(&self, id: NoteId, text: &Written, reader: CastIndex) -> Spans {
        let device = self.case.cast[reader].device;
        let lists = Vec::from_iter(self.memos(text.author, id).filter_map(|it| match &it.memo {
            Memo::Offered(names) => Some((it.at, names.contains(&device))),
            _ => None,
        }));
        let ends = lists.iter().skip(1).map(|it| it.0).chain([NEVER]);
        let named = lists.iter().zip(ends).filter(|(it, _)| it.1).map(|(it, end)| it.0..end);
        let from = if text.sure.contains(&reader) { NEVER } else { text.stays_until(reader) };
        let named = Spans::from_iter(named).intersect(&std::iter::once(from..NEVER).collect());
        let resent = text.resent.iter().find(|(who, at)| {
            *who == reader && named.touches(at - 1..*at) && self.keeps_choice(text.author, *at)
        });
        named.without(&resent.map(|it| it.1..NEVER).into_iter().collect())
    }

    /// The readers whom the author must still wait for at `time`. Several counts can share one instant.
    fn due_readers(&self, id: NoteId, text: &Written, time: Micros) -> Vec<CastIndex> {
        let readers = text.readers.difference(&text.left).copied();
        readers.filter(|it| !self.offered(id, text, *it).touches(time - 1..time + 1)).collect()
    }

    /// Whether a peer has lost nothing that it chose at `time`.
    fn keeps_choice(&self, who: CastIndex, time: Micros) -> bool {
        self.case.cast[who].part.restarts.last().is_none_or(|(at, _)| *at < time)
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
    fn stays_until(&self, reader: CastIndex) -> Micros {
        self.outstayed.get(&reader).copied().unwrap_or(NEVER)
    }

    /// Whether its author has named that peer by `time`, or it had a seat at the writing.
    fn is_for(&self, who: CastIndex, time: Micros) -> bool {
        who == self.author
            || self.readers.contains(&who)
            || self.seated.contains(&who)
            || self.added.get(&who).is_some_and(|at| *at <= time)
    }
}
