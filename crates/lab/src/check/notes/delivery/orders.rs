//! An order is shown to all whom it is for and to nobody else, and never reaches the shut out. Its count says
//! nothing untrue, and comes to have every answer. What is owed is judged within one call at a time.

use std::collections::BTreeMap;

use muster_node::{BranchId, OrderId};

use super::Round;
use crate::check::chain::Commit;
use crate::check::findings::{Findings, Measure, Timing};
use crate::check::orders::{Given, OrderBook};
use crate::check::revoked::known_outcasts;
use crate::check::spans::Spans;
use crate::check::witness::{CLOCK_ERROR, CastIndex};
use crate::check::{Case, Micros, NEVER, SECOND};
use crate::record::entry::Note;
use crate::record::orders::{OrderMemo, Reply, Standing, digits};
use crate::record::{Deed, PeerIndex};
use crate::report::Promise;

/// No datagram is on its way for longer.
const IN_FLIGHT: Micros = 3 * SECOND;

struct Trial<'a> {
    round: &'a Round<'a>,
    case: &'a Case<'a>,
    book: &'a OrderBook,
    id: OrderId,
    given: &'a Given,
}

pub(super) fn check(round: &Round, findings: &mut Findings) {
    let (case, book) = (round.post.case, round.post.case.orders);
    for peer in case.cast.iter().map(|it| it.peer) {
        if let Some(id) = book.ids(peer).find(|id| !book.written.contains_key(id)) {
            findings.violate(
                Promise::Integrity,
                format!("peer {peer} had order {id}, which nobody wrote"),
            );
        }
    }
    for (&id, given) in &book.written {
        let trial = Trial { round, case, book, id, given };
        let is_an_order = book.first(given.sender, id, OrderMemo::Shown) < NEVER;
        for who in 0..case.cast.len() {
            trial.check_screen(who, findings);
            trial.check_shut_out(who, findings);
        }
        let is_channel = !case.script.log.teams[case.cast.call].is_empty();
        if is_an_order && is_channel && given.only.is_none_or(|it| it == case.cast.call) {
            findings.checked.orders += 1;
            trial.check_count(findings);
            for who in (0..case.cast.len()).filter(|who| trial.peer(*who) != given.sender) {
                trial.demand(who, findings);
                trial.time(who, findings);
            }
        }
    }
}

impl Trial<'_> {
    fn check_screen(&self, who: CastIndex, findings: &mut Findings) {
        let (peer, casts) = (self.peer(who), &self.case.script.casts);
        let is_meant =
            self.given.only.is_none_or(|it| casts[it].contains(&peer)) || peer == self.given.sender;
        for it in self.book.memos(peer, self.id) {
            let was_over = || self.knows_of_end(who).around(it.at - 1).is_some();
            let is_ended =
                || self.book.endings(self.id).iter().any(|end| end.at <= it.at + CLOCK_ERROR);
            let fault = match it.memo {
                OrderMemo::Shown if !is_meant => "was shown another channel's",
                OrderMemo::Shown if was_over() => "was shown anew, after its end,",
                OrderMemo::Over if !is_ended() => "was told, though it stood, of the end of",
                _ => continue,
            };
            self.violate(Promise::Integrity, format!("peer {peer} {fault}"), it.at, findings);
        }
    }

    /// Somebody who held it must have been ignorant of why not to give it. Only this call is known here.
    fn check_shut_out(&self, who: CastIndex, findings: &mut Findings) {
        let (peer, cast) = (self.peer(who), self.case.cast);
        let came = self.book.first(peer, self.id, OrderMemo::Held);
        let calls = || self.case.script.casts.iter().filter(|it| it.contains(&peer)).count();
        if came == NEVER
            || peer == self.given.sender
            || !self.round.post.is_accused(who)
            || calls() > 1
        {
            return;
        }
        let may_have_given = |holder: CastIndex| {
            let held = self.book.memos(self.peer(holder), self.id).iter();
            held.filter(|it| it.memo == OrderMemo::Held && it.at <= came).any(|it| {
                let known = known_outcasts(self.case, holder, cast[holder].part.life_at(it.at));
                let knew = known.get(&cast[who].device).copied().unwrap_or(NEVER);
                // Within one instant, only the order of the record tells.
                let knew_later = knew > it.at
                    || knew == it.at
                        && self.book.is_just_before_notice(self.peer(holder), it, cast[who].device);
                knew_later && knew > came - IN_FLIGHT
            })
        };
        if !(0..cast.len()).filter(|it| *it != who).any(may_have_given) {
            let what = format!("peer {peer}, whom every holder shut out, got");
            self.violate(Promise::Secrecy, what, came, findings);
        }
    }

    fn check_count(&self, findings: &mut Findings) {
        let (cast, count) = (self.case.cast, self.book.count(self.case.cast.call, self.id));
        let holders = &self.case.script.log.teams[cast.call];
        let lacking =
            |at| holders.iter().find(|peer| self.acknowledged_at(**peer) > at + CLOCK_ERROR);
        let completes = self.book.memos(self.given.sender, self.id).iter();
        for it in count.iter().chain(completes.filter(|it| it.memo == OrderMemo::Complete)) {
            let fault = match it.memo {
                OrderMemo::Counted(_, named, reply) => {
                    let who = (0..cast.len()).find(|who| digits(&cast[*who].device) == named);
                    let since = who.map(|who| self.peer(who)).map_or(NEVER, |peer| match reply {
                        Reply::Lacks => 0,
                        Reply::Has => self.book.first(peer, self.id, OrderMemo::Shown),
                        Reply::Acknowledged => self.acknowledged_at(peer),
                    });
                    (since > it.at + CLOCK_ERROR)
                        .then(|| format!("{named:016x} was wrongly counted as {reply:?} for"))
                }
                OrderMemo::Complete | OrderMemo::Team(_, Standing::Complete) => lacking(it.at)
                    .map(|peer| format!("without peer {peer}, the count was complete for")),
                OrderMemo::Team(_, Standing::Answered) => self
                    .left_out(it.at)
                    .or_else(|| self.left_off_the_list(it.at))
                    .map(|peer| format!("without peer {peer}, its team had answered")),
                _ => None,
            };
            fault
                .into_iter()
                .for_each(|it_says| self.violate(Promise::Integrity, it_says, it.at, findings));
        }
    }

    /// Somebody who has not acknowledged it, and has sat with everybody who has had it here, ever since it was written.
    fn left_out(&self, at: Micros) -> Option<PeerIndex> {
        let everybody = || 0..self.case.cast.len();
        let has_had =
            |who: &CastIndex| self.book.first(self.peer(*who), self.id, OrderMemo::Shown) <= at;
        let is_beside = |who, other| {
            self.round
                .together(who, other)
                .around(at)
                .is_some_and(|it| it.start < self.given.at - SECOND)
        };
        let waiting =
            everybody().filter(|who| self.acknowledged_at(self.peer(*who)) > at + CLOCK_ERROR);
        let mut left_out =
            waiting.filter(|who| everybody().filter(has_had).all(|it| is_beside(*who, it)));
        left_out.next().map(|who| self.peer(who))
    }

    /// Somebody who has not acknowledged it, and has been on the list of everybody who has had it here, if only as dropped.
    fn left_off_the_list(&self, at: Micros) -> Option<PeerIndex> {
        let everybody = 0..self.case.cast.len();
        let is_waiting = |who: &CastIndex| {
            self.acknowledged_at(self.peer(*who)) > at + CLOCK_ERROR
                && !self.round.post.is_accused(*who)
        };
        let mut waiting = Vec::from_iter(everybody.clone().filter(is_waiting));
        let has_had = |who: &CastIndex| {
            let first = self.book.memos(self.peer(*who), self.id).first();
            first.is_some_and(|it| it.at <= at + CLOCK_ERROR)
        };
        let mut views = BTreeMap::new();
        for holder in everybody.filter(has_had) {
            let (branch_id, number) = self.stays_from(holder, at)?;
            views.entry(branch_id).and_modify(|it| *it = number.min(*it)).or_insert(number);
        }
        for Commit { branch_id, id, view, proposed, .. } in &self.case.chain.commits {
            if views.get(branch_id).is_some_and(|first| id.number >= *first)
                && *proposed <= at + CLOCK_ERROR
            {
                waiting.retain(|who| {
                    let device = &self.case.cast[*who].device;
                    view.seat(device).is_some()
                        || view.absentee(device).is_some_and(|it| it.dropped)
                });
            }
        }
        waiting.first().filter(|_| !views.is_empty()).map(|who| self.peer(*who))
    }

    /// The call and the number of the view that a peer had a second before the order, if it has
    /// neither restarted nor had to do with any other call, nor left, by `until`.
    fn stays_from(&self, who: CastIndex, until: Micros) -> Option<(BranchId, u32)> {
        let (witness, from) = (&self.case.cast[who], self.given.at - SECOND);
        let (first, view) =
            witness.notes_until(from).iter().rev().find_map(|it| match it.note {
                Note::Installed(view, _) => Some((it, view)),
                _ => None,
            })?;
        let until = until + CLOCK_ERROR;
        let mut since = witness.notes_from(first.at).iter().take_while(|it| it.at <= until);
        let stays = since.all(|it| {
            it.branch_id == first.branch_id
                && !matches!(
                    it.note,
                    Note::Leaving | Note::Ended | Note::Forgot | Note::Moved(_) | Note::Scouts(_)
                )
        });
        (stays && witness.part.life_at(until) == first.life)
            .then_some((first.branch_id, view.number))
    }

    /// Any holder owes the order and its end. Whoever sits with its sender owes their answer.
    fn demand(&self, who: CastIndex, findings: &mut Findings) {
        let endings = self.book.endings(self.id);
        if self.is_revoked(self.given.sender) || endings.iter().any(|it| self.is_revoked(it.sender))
        {
            return;
        }
        let ended = endings.iter().map(|it| it.at).min().unwrap_or(NEVER);
        let stands = Spans::from_iter(std::iter::once(self.given.at..ended));
        let mut owe = |what, lacks: Spans, holds: &dyn Fn(CastIndex) -> Spans| {
            let lacks = lacks.intersect(&self.round.live[who]);
            let holders =
                (0..self.case.cast.len()).filter(|_| self.round.overdue(&lacks).is_some());
            let mut spans = holders.filter(|it| *it != who).filter_map(|holder| {
                let owed = holds(holder).intersect(&lacks);
                self.round.overdue(&owed.intersect(&self.round.together(holder, who)))
            });
            if let Some(span) = spans.next() {
                self.violate(
                    Promise::Progress,
                    format!("peer {} {what}", self.peer(who)),
                    span.start,
                    findings,
                );
            }
        };
        owe("did not get", stands.without(&self.shows(who)), &|holder| self.shows(holder));
        owe("was not told of the end of", self.shows(who), &|holder| self.knows_of_end(holder));

        let has_answered = |it| {
            matches!(it, OrderMemo::Acknowledged | OrderMemo::Restored { acknowledged: true, .. })
        };
        let answered = self.book.after(self.peer(who), self.id, has_answered).intersect(&stands);
        let counted = self.counted(who).map(|(at, life_ends)| at..life_ends).collect();
        let sender = |holder| match self.peer(holder) == self.given.sender {
            true => self.shows(holder),
            false => Spans::default(),
        };
        owe("was not counted for", answered.without(&counted), &sender);
    }

    /// Each person is timed once, in their first channel.
    fn time(&self, who: CastIndex, findings: &mut Findings) {
        let (peer, script) = (self.peer(who), self.case.script);
        let first =
            self.given.only.or_else(|| script.casts.iter().position(|it| it.contains(&peer)));
        let shown = self.book.first(peer, self.id, OrderMemo::Shown);
        if first != Some(self.case.cast.call) || shown == NEVER {
            return;
        }
        let seat =
            self.round.live[who].iter().find(|it| it.end > shown).map_or(shown, |it| it.start);
        let field = if seat <= self.given.at { Measure::Order } else { Measure::LateOrder };
        let mut sample = |field, at: Micros, until: Micros| {
            let (micros, detail) = ((until - at).max(0), self.name());
            findings.samples.push(Timing { field, micros, peer: Some(peer), at, detail });
        };
        sample(field, seat.max(self.given.at), shown);
        if let Some((at, _)) = self.counted(who).next() {
            sample(Measure::OrderCount, self.acknowledged_at(peer), at);
        }
    }

    /// Each time that the sender has counted that acknowledgement, with the end of that life of its.
    fn counted(&self, who: CastIndex) -> impl Iterator<Item = (Micros, Micros)> {
        let call = self.case.cast.call;
        let memo =
            OrderMemo::Counted(call, digits(&self.case.cast[who].device), Reply::Acknowledged);
        let all = self.book.count(call, self.id).iter();
        all.filter(move |it| it.memo == memo).map(|it| (it.at, it.life_ends))
    }

    fn shows(&self, who: CastIndex) -> Spans {
        let begins = |it| matches!(it, OrderMemo::Shown | OrderMemo::Restored { stands: true, .. });
        self.book.after(self.peer(who), self.id, begins).without(&self.knows_of_end(who))
    }

    fn knows_of_end(&self, who: CastIndex) -> Spans {
        let ends = |it| matches!(it, OrderMemo::Over | OrderMemo::Restored { stands: false, .. });
        self.book.after(self.peer(who), self.id, ends)
    }

    fn acknowledged_at(&self, peer: PeerIndex) -> Micros {
        match peer == self.given.sender {
            true => self.given.at,
            false => self.book.first(peer, self.id, OrderMemo::Acknowledged),
        }
    }

    fn is_revoked(&self, peer: PeerIndex) -> bool {
        self.case.script.peers[peer].deeds.iter().any(|(_, deed)| matches!(deed, Deed::Revoke(_)))
    }

    fn peer(&self, who: CastIndex) -> PeerIndex {
        self.case.cast[who].peer
    }

    fn name(&self) -> String {
        format!(
            "the order of peer {} at {}",
            self.given.sender,
            self.case.script.clock(self.given.at)
        )
    }

    fn violate(&self, promise: Promise, what: String, at: Micros, findings: &mut Findings) {
        findings
            .violate(promise, format!("{what} {}, at {}", self.name(), self.case.script.clock(at)));
    }
}
