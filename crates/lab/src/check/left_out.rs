//! Whoever a frozen call keeps from talking with somebody in reach is told so within 3 s. That is
//! anybody with no voice who has been in the call and not hung up, comes onto its channel, or
//! has given a ticket. No further ticket starts that time again.

use std::collections::BTreeSet;
use std::ops::Range;

use muster_node::{BranchId, Refusal};

use super::findings::Findings;
use super::spans::Spans;
use super::witness::{CastIndex, Noted};
use super::world::Period;
use super::{Case, MS, Micros, NEVER, SECOND};
use crate::record::entry::Note;
use crate::report::Promise;

const TOLD_WITHIN: Micros = 3 * SECOND;

/// What one life of a peer has, and shows its person.
#[derive(Default)]
struct Screen {
    held: BTreeSet<BranchId>,
    live: BTreeSet<BranchId>,
    refusal: Option<Refusal>,
    offered: bool,
    /// Its person has given a ticket, and has neither got in nor hung up since.
    asks: bool,
}

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, .. } = case;
    let plan = &script.log.calls[cast.call];
    for who in 0..cast.len() {
        let on_channel = plan.channel && !plan.guests.contains(&cast[who].peer);
        let untold = when(case, who, |screen| screen.is_untold(on_channel));
        for span in untold.iter().filter(|it| it.end - it.start > TOLD_WITHIN) {
            let others = (0..cast.len()).filter(|&other| other != who);
            let waits = others.flat_map(|other| {
                let spells = kept_apart(case, who, other, span.clone()).into_iter();
                spells.filter(|it| is_overdue(case, who, it)).map(move |it| (it, other))
            });
            if let Some((wait, other)) = waits.max_by_key(|(it, _)| it.end - it.start) {
                let (peer, other) = (cast[who].peer, cast[other].peer);
                let (ms, from) = ((wait.end - wait.start) / MS, script.clock(wait.start));
                let detail = format!(
                    "peer {peer} was left out beside peer {other}, and not told for {ms} ms from {from}"
                );
                findings.violate(Promise::Progress, detail);
            }
        }
    }
}

/// A recovery gathers its signers while the members of the view that seats `who` restart one after
/// another. It is under way while all are there, though it may fail, and then has the limit of progress.
fn is_overdue(case: &Case, who: CastIndex, wait: &Range<Micros>) -> bool {
    let Case { cast, chain, world, .. } = case;
    let life = cast[who].part.life_at(wait.start);
    let notes = cast[who].notes_until(wait.start).iter().rev();
    let mut notes = notes.take_while(|it| it.life == life);
    let own = notes.find_map(|it| chain.get(it.branch_id, it.note.committed()?.number));
    let own = own.filter(|view| view.seats.contains_key(&who));
    let signers = || own.iter().flat_map(|view| view.seats.keys().copied());
    let restarts = signers().flat_map(|it| &cast[it].part.restarts).map(|(at, _)| *at..at + 1);
    let all_there = |epoch: &Period| own.is_some() && signers().all(|it| epoch.reach(who, it));
    let recovery = world.when(wait.clone(), all_there);
    let rest = Spans::from_iter([wait.clone()]).without(&recovery).without(&restarts.collect());
    rest.iter().any(|it| it.end - it.start > TOLD_WITHIN) || world.overdue(&recovery).is_some()
}

/// When `who` reached no quorum, but on good links reached `other`, who held a call. Those who could
/// close their call count as a quorum. A full disk has its own warning, and cannot regroup.
fn kept_apart(case: &Case, who: CastIndex, other: CastIndex, window: Range<Micros>) -> Spans {
    let Case { cast, chain, world, .. } = case;
    let is_frozen = |epoch: &Period| {
        let is_in = |it: CastIndex| {
            let barred = chain.barred.get(&cast[it].device);
            epoch.peers[it].wanted && barred.is_none_or(|at| *at >= epoch.span.end)
        };
        is_in(who)
            && is_in(other)
            && epoch.reach(who, other)
            && !epoch.splits(who, other)
            && !epoch.peers[who].full
            && !epoch.peers[who].connected
            && !epoch.peers[other].connected
    };
    let frozen = world.when(window, is_frozen);
    if frozen.length() <= TOLD_WITHIN {
        return Spans::default();
    }
    let holds = when(case, other, |screen| !screen.held.is_empty());
    frozen.intersect(&holds).without(&cast[who].rough).without(&cast[other].rough)
}

/// When the peer's screen was as `holds` says. A restart begins a new stretch.
fn when(case: &Case, who: CastIndex, holds: impl Fn(&Screen) -> bool) -> Spans {
    let (witness, mut spans) = (&case.cast[who], Spans::default());
    for life in witness.notes.chunk_by(|a, b| a.life == b.life) {
        let end = witness.part.restarts.get(life[0].life).map_or(NEVER, |(at, _)| at - 1);
        let ends = life.iter().skip(1).map(|it| it.at).chain([end]);
        let mut screen = Screen::default();
        for (noted, until) in life.iter().zip(ends) {
            screen.show(noted);
            if holds(&screen) {
                spans.push(noted.at..until);
            }
        }
    }
    spans
}

impl Screen {
    fn show(&mut self, &Noted { branch_id, note, .. }: &Noted) {
        match note {
            Note::Restored(_) => _ = self.held.insert(branch_id),
            Note::Live(true) => {
                self.held.insert(branch_id);
                self.live.insert(branch_id);
                (self.refusal, self.offered, self.asks) = (None, false, false);
            }
            Note::Live(false) => _ = self.live.remove(&branch_id),
            Note::Leaving | Note::Forgot | Note::Ended => {
                self.held.remove(&branch_id);
                self.live.remove(&branch_id);
                self.asks &= note != Note::Leaving;
            }
            Note::Acted(_) => self.asks = self.live.is_empty(),
            Note::Refused(refusal) => self.refusal = Some(refusal),
            Note::Offered(_) => self.offered = true,
            _ => {}
        }
    }

    fn is_untold(&self, on_channel: bool) -> bool {
        let is_owed = match self.refusal {
            None => self.asks || on_channel || !self.held.is_empty(),
            // A ticket may lead to nobody who is in reach.
            Some(Refusal::Unreachable | Refusal::NoCall) => on_channel || !self.held.is_empty(),
            Some(_) => false,
        };
        is_owed && self.live.is_empty() && !self.offered
    }
}
