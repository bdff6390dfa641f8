//! What is owed arrives, within the limit of `progress`: texts and their receipts, alerts, their
//! acknowledgements and their cancelling. Also times the arrivals.

mod orders;

use std::ops::Range;

use muster_node::{BranchId, NoteId};

use super::{Post, Written};
use crate::check::chain::Commit;
use crate::check::findings::{Findings, Measure, Timing};
use crate::check::spans::Spans;
use crate::check::witness::{CastIndex, Memoed};
use crate::check::world::Period;
use crate::check::{MS, Micros, NEVER};
use crate::record::entry::Note;
use crate::record::memo::Memo;
use crate::report::Promise;

struct Round<'a> {
    post: &'a Post<'a>,
    /// When each peer said that it had a seat and a key.
    live: Vec<Spans>,
    /// The instants at which any text came anywhere, or was counted. Texts wait for one another, so
    /// each of those starts their limit again.
    traffic: Spans,
}

pub fn check(post: &Post, findings: &mut Findings) {
    let mut memos = post.case.cast.iter().flat_map(|witness| &witness.memos);
    let has_orders = !post.case.script.log.teams.is_empty();
    if post.written.is_empty() && !has_orders && !memos.any(|it| matches!(it.memo, Memo::Called(_)))
    {
        return;
    }
    let peers = 0..post.case.cast.len();
    let is_traffic = |it: &&Memoed| {
        matches!(it.memo, Memo::Came(_) | Memo::Counted(..))
            && post.written.get(&it.id).is_some_and(|it| it.wording.is_text)
    };
    let memos = post.case.cast.iter().flat_map(|witness| &witness.memos);
    let traffic = memos.filter(is_traffic).map(|it| it.at..it.at + 1).collect();
    let round = Round { post, live: peers.clone().map(|who| live(post, who)).collect(), traffic };
    for (&id, written) in &post.written {
        for reader in peers.clone().filter(|who| *who != written.author) {
            round.time(id, written, reader, findings);
            match written.wording.is_text {
                true => round.demand_text(id, written, reader, findings),
                false => round.demand_alert(id, written, reader, findings),
            }
        }
        if written.wording.is_text {
            round.demand_count(id, written, findings);
        } else {
            round.demand_lore(id, written, findings);
        }
    }
    peers.for_each(|caller| round.demand_names(caller, findings));
    orders::check(&round, findings);
}

impl Round<'_> {
    /// Any reader who has it must pass it on, if it can keep to the author's order.
    fn demand_text(&self, id: NoteId, text: &Written, reader: CastIndex, findings: &mut Findings) {
        let is_named = text.readers.contains(&reader) && !text.left.contains(&reader);
        let since = if is_named { Some(&text.at) } else { text.added.get(&reader) };
        let Some(&since) = since else { return };
        let came = self.has(reader, id).iter().next().map_or(NEVER, |span| span.start);
        // The author's choice to send it again lasts only as its disk does.
        let is_void = !is_named && !self.post.keeps_choice(text.author, since);
        let lacks = Spans::from_iter(std::iter::once(since..came));
        let lacks = lacks.without(&self.post.offered(id, text, reader));
        if is_void || self.overdue(&lacks).is_none() {
            return;
        }
        let earlier = self.post.written.iter().filter(|(id, it)| {
            (it.author, it.wording.is_text) == (text.author, true)
                && it.place < text.place
                && it.readers.contains(&reader)
                && self.has(it.author, **id).length() > 0
        });
        let from_reader = |holder: CastIndex| {
            let able = self.has(holder, id).intersect(&self.together(holder, reader));
            let able = Spans::from_iter(
                able.within(0..self.vouches_until(holder, text).min(text.stays_until(reader))),
            );
            earlier.clone().fold(able, |able, (id, _)| {
                let either = self.has(holder, *id).into_iter().chain(self.has(reader, *id));
                able.intersect(&either.collect())
            })
        };
        let passes = is_named
            && (!self.post.is_accused(text.author) || self.has_missed_expulsion(reader, text));
        let from_readers = text.readers.iter().copied().filter(|_| passes).flat_map(from_reader);
        let from_author = self.has(text.author, id).intersect(&self.together(text.author, reader));
        let offered: Spans = from_readers.chain(from_author).collect();
        self.demand(
            &offered.intersect(&lacks).without(&self.traffic),
            reader,
            "did not get",
            id,
            findings,
        );
    }

    fn demand_alert(&self, id: NoteId, alert: &Written, who: CastIndex, findings: &mut Findings) {
        let (author, device) = (alert.author, self.post.case.cast[who].device);
        let together = self.together(author, who);
        let (stands, shows) = (self.shows(author, id), self.shows(who, id));
        let owed = stands.intersect(&together);
        // An author whose disk has lost one can have two, and either will do.
        let will_do = |(other, it): &(&NoteId, &Written)| {
            let is_like = it.author == author && !it.wording.is_text;
            **other == id || is_like && self.post.has_forgotten(author, NEVER)
        };
        let has = self.post.written.iter().filter(will_do).flat_map(|(id, _)| self.has(who, *id));
        let has: Spans = has.collect();
        self.demand(&owed.without(&has), who, "did not get", id, findings);
        if !self.post.is_accused(author) {
            self.demand_at_second_hand(id, alert, (who, &has), findings);
        }

        let acknowledged = self.after(who, id, |memo| {
            matches!(memo, Memo::Acknowledged | Memo::Restored { acknowledged: true, .. })
        });
        let known = self.after(author, id, |memo| match memo {
            Memo::Restored { answers, .. } => answers.contains(&device),
            _ => *memo == Memo::Answered(device),
        });
        let untold = owed.intersect(&acknowledged).intersect(&shows).without(&known);
        self.demand(&untold, who, "was not shown to have acknowledged", id, findings);

        let cancels = |it: &Memoed| match it.memo {
            Memo::Restored { stands, .. } => it.id == id && !stands,
            Memo::Cancelled => {
                let mut later = self.post.case.cast[author].memos[alert.place..].iter();
                stands.touches(it.at - 1..it.at + 1) && later.any(|own| std::ptr::eq(own, it))
            }
            _ => false,
        };
        let stale = self.spans(author, cancels, |_| false).intersect(&shows).intersect(&together);
        if !self.may_have_lost_another(id, author) {
            self.demand(&stale, who, "was not told of the end of", id, findings);
        }
    }

    /// Whoever shows an alert owes it to the others, and whoever has been told of its end owes that.
    fn demand_at_second_hand(
        &self,
        id: NoteId,
        alert: &Written,
        (who, has): (CastIndex, &Spans),
        findings: &mut Findings,
    ) {
        let shows = self.shows(who, id);
        let alerts = self
            .post
            .written
            .iter()
            .filter(|(_, it)| it.author == alert.author && !it.wording.is_text);
        let later =
            alerts.filter(|(_, it)| it.place > alert.place).flat_map(|(id, _)| self.has(who, *id));
        let lacks = Spans::from_iter(std::iter::once(alert.at..NEVER))
            .without(has)
            .without(&later.collect())
            .intersect(&self.live[who]);
        let is_lacked = self.overdue(&lacks).is_some();
        let may_end =
            self.overdue(&shows).is_some() && !self.may_have_lost_another(id, alert.author);
        let holders = (0..self.live.len())
            .filter(|it| (is_lacked || may_end) && ![who, alert.author].contains(it));
        for holder in holders {
            let lacked = self.shows(holder, id).intersect(&lacks);
            let stale = self.after(holder, id, |it| may_end && *it == Memo::Over).intersect(&shows);
            for (owed, what) in [(lacked, "was not passed"), (stale, "was not passed the end of")] {
                if self.overdue(&owed).is_some() {
                    self.demand(
                        &owed.intersect(&self.together(holder, who)),
                        who,
                        what,
                        id,
                        findings,
                    );
                }
            }
        }
    }

    /// Whoever has long sat with somebody who knows of a cancel knows of it too, and owes it likewise.
    fn demand_lore(&self, id: NoteId, alert: &Written, findings: &mut Findings) {
        let peers = 0..self.live.len();
        let told = |who| self.after(who, id, |it| *it == Memo::Over);
        let mut knows = Vec::from_iter(peers.clone().map(told));
        let Some(first) = knows.iter().flat_map(Spans::iter).map(|it| it.start).min() else {
            return;
        };
        let stale = |who| (who, Spans::from_iter(self.shows(who, id).within(first..NEVER)));
        let stale =
            Vec::from_iter(peers.clone().map(stale).filter(|it| self.overdue(&it.1).is_some()));
        if stale.is_empty() || self.may_have_lost_another(id, alert.author) {
            return;
        }
        let mut tellers = Vec::from_iter(peers.clone().filter(|it| knows[*it].length() > 0));
        while let Some(teller) = tellers.pop() {
            for (who, shows) in stale.iter().filter(|(who, _)| *who != teller) {
                let owed = knows[teller].intersect(shows).intersect(&self.together(teller, *who));
                self.demand(&owed, *who, "was not handed the end of", id, findings);
            }
            for heir in Vec::from_iter(peers.clone().filter(|it| knows[*it].length() == 0)) {
                if let Some(span) =
                    self.overdue(&knows[teller].intersect(&self.together(teller, heir)))
                {
                    let restarts = self.post.case.cast[heir].part.restarts.iter();
                    let life = restarts.filter(|(at, _)| *at <= span.start).count();
                    knows[heir] =
                        std::iter::once(span.end..end_of_life(self.post, heir, life)).collect();
                    tellers.extend((knows[heir].length() > 0).then_some(heir));
                }
            }
        }
    }

    /// Whoever has long sat with the caller of a roll, while that stood, is on it.
    fn demand_names(&self, caller: CastIndex, findings: &mut Findings) {
        let (cast, is_call) =
            (self.post.case.cast, |it: &Memoed| matches!(it.memo, Memo::Called(_)));
        for call in cast[caller].memos.iter().filter(|it| is_call(it)) {
            let stands = self.spans(caller, |it| std::ptr::eq(it, call), is_call);
            for who in (0..cast.len()).filter(|who| *who != caller) {
                let lists = |it: &Memoed| matches!(&it.memo, Memo::Listed(names) if names.contains(&cast[who].device));
                if !self.post.memos(caller, call.id).any(lists) {
                    let owed = stands.intersect(&self.together(caller, who));
                    self.demand(&owed, who, "was not on the roll of", call.id, findings);
                }
            }
        }
    }

    /// The end of the seat that a holder had just before any bar of a text's author.
    fn vouches_until(&self, holder: CastIndex, text: &Written) -> Micros {
        let (chain, device) = (self.post.case.chain, self.post.case.cast[text.author].device);
        let Some(barring) = chain.commits.iter().find(|it| it.view.barred.contains(&device)) else {
            return NEVER;
        };
        let seat = |view: &Commit| view.seats.get(&holder).map(|it| (view.branch_id, it.since));
        let Some(kept) = chain.before(barring).and_then(seat) else { return 0 };
        let ends = |view: &&Commit| {
            seat(view).map_or(view.branch_id == barring.branch_id, |it| it != kept)
        };
        chain.commits.iter().filter(|it| it.at >= barring.at).find(ends).map_or(NEVER, |it| it.at)
    }

    /// Whether a text's author was barred after it wrote, while this reader had no seat.
    fn has_missed_expulsion(&self, reader: CastIndex, text: &Written) -> bool {
        let (chain, device) = (self.post.case.chain, self.post.case.cast[text.author].device);
        let barring = chain.commits.iter().find(|it| it.view.barred.contains(&device));
        let before = barring.and_then(|it| chain.before(it));
        before.is_some_and(|it| it.at > text.at && !it.seats.contains_key(&reader))
    }

    /// An alert that its author's disk has lost still stands, so the end of a later one is not told.
    fn may_have_lost_another(&self, id: NoteId, author: CastIndex) -> bool {
        let mut others = self
            .post
            .written
            .iter()
            .filter(|(other, it)| **other != id && it.author == author && !it.wording.is_text);
        others.any(|(other, it)| {
            let restarts = self.post.case.cast[author].part.restarts.iter();
            let mut later = restarts.filter(|(at, _)| *at > it.at);
            later.any(|(at, disk)| {
                !disk.is_whole() || self.has(author, *other).around(*at + MS).is_none()
            })
        })
    }

    /// The author's last count has all who have long had it on their disks, beside the author.
    fn demand_count(&self, id: NoteId, text: &Written, findings: &mut Findings) {
        let Some(has) = self.has(text.author, id).iter().next_back() else { return };
        let counts = self.post.memos(text.author, id).filter(|it| has.contains(&it.at));
        let got = counts.filter_map(|it| match it.memo {
            Memo::Counted(got, _) | Memo::Restored { got, .. } => Some(got),
            _ => None,
        });
        let (got, has) = (got.max().unwrap_or(0), Spans::from_iter([has]));
        let is_due = |reader: &&CastIndex| {
            let saved = |memo: &Memo| matches!(memo, Memo::Synced | Memo::Restored { .. });
            let both = self.after(**reader, id, saved).intersect(&has).without(&self.traffic);
            self.overdue(&both.intersect(&self.together(text.author, **reader))).is_some()
        };
        let readers = self.post.due_readers(id, text, NEVER - 1);
        if got < text.readers.len() && got < readers.iter().filter(is_due).count() {
            let detail = format!("only {got} were counted for {}", self.post.name(id));
            findings.violate(Promise::Progress, detail);
        }
    }

    /// From its writing if the two were in touch throughout, or else from when they last came to be.
    fn time(&self, id: NoteId, written: &Written, reader: CastIndex, findings: &mut Findings) {
        for it in self.post.memos(reader, id).filter(|it| matches!(it.memo, Memo::Came(_))) {
            let Some(near) = self.near(written.author, reader).around(it.at) else { continue };
            let field = match (written.wording.is_text, near.start <= written.at) {
                (true, true) if written.readers.contains(&reader) => Measure::Text,
                (true, _) => continue,
                (false, true) => Measure::Alert,
                (false, false) => Measure::LateAlert,
            };
            let (at, peer) = (near.start.max(written.at), Some(self.post.case.cast[reader].peer));
            let detail = self.post.name(id);
            findings.samples.push(Timing { field, micros: it.at - at, peer, at, detail });
        }
    }

    fn demand(
        &self,
        owed: &Spans,
        who: CastIndex,
        what: &str,
        id: NoteId,
        findings: &mut Findings,
    ) {
        if let Some(span) = self.overdue(owed) {
            let (script, peer) = (self.post.case.script, self.post.case.cast[who].peer);
            let (from, to, name) =
                (script.clock(span.start), script.clock(span.end), self.post.name(id));
            findings.violate(
                Promise::Progress,
                format!("peer {peer} {what} {name}, from {from} to {to}"),
            );
        }
    }

    /// The first unbroken stretch that is beyond the limit.
    fn overdue(&self, owed: &Spans) -> Option<Range<Micros>> {
        let world = self.post.case.world;
        owed.iter().find(|span| world.overdue(&Spans::from_iter([span.clone()])).is_some())
    }

    /// When the two have seats and keys, and reach each other.
    fn near(&self, a: CastIndex, b: CastIndex) -> Spans {
        self.when(a, b, |epoch, who| epoch.peers[who].seated || !epoch.healthy)
    }

    /// When that is so in one healthy call, over links that the promise of progress covers.
    fn together(&self, a: CastIndex, b: CastIndex) -> Spans {
        let is_free = !self.post.is_accused(a) && !self.post.is_accused(b);
        self.when(a, b, |epoch, who| {
            let state = &epoch.peers[who];
            is_free && !state.in_doubt && state.home.is_some() && state.home == epoch.peers[a].home
        })
    }

    fn when(&self, a: CastIndex, b: CastIndex, is: impl Fn(&Period, CastIndex) -> bool) -> Spans {
        let holds = |epoch: &Period| {
            epoch.reach(a, b) && [a, b].iter().all(|&who| epoch.peers[who].wanted && is(epoch, who))
        };
        let (script, world) = (self.post.case.script, self.post.case.world);
        world.when(script.started..NEVER, holds).intersect(&self.live[a]).intersect(&self.live[b])
    }

    fn has(&self, who: CastIndex, id: NoteId) -> Spans {
        self.after(who, id, |memo| matches!(memo, Memo::Came(_) | Memo::Restored { .. }))
    }

    /// When a peer shows that alert as its author's standing one.
    fn shows(&self, who: CastIndex, id: NoteId) -> Spans {
        let author = |id: NoteId| {
            self.post.written.get(&id).filter(|it| !it.wording.is_text).map(|it| it.author)
        };
        let begins = |it: &Memoed| {
            it.id == id && matches!(it.memo, Memo::Came(_) | Memo::Restored { stands: true, .. })
        };
        let ends = |it: &Memoed| {
            matches!(it.memo, Memo::Came(_) | Memo::Over) && author(it.id) == author(id)
        };
        self.spans(who, begins, ends)
    }

    /// From each such memo of that note to the end of its life.
    fn after(&self, who: CastIndex, id: NoteId, is: impl Fn(&Memo) -> bool) -> Spans {
        self.spans(who, |it| it.id == id && is(&it.memo), |_| false)
    }

    fn spans(
        &self,
        who: CastIndex,
        begins: impl Fn(&Memoed) -> bool,
        ends: impl Fn(&Memoed) -> bool,
    ) -> Spans {
        let memos = &self.post.case.cast[who].memos;
        let span = |(at, first): (usize, &Memoed)| {
            let last = memos[at + 1..].iter().find(|it| ends(it)).map_or(NEVER, |it| it.at);
            first.at..last.min(end_of_life(self.post, who, first.life))
        };
        memos.iter().enumerate().filter(|(_, it)| begins(it)).map(span).collect()
    }
}

fn live(post: &Post, who: CastIndex) -> Spans {
    let notes = &post.case.cast[who].notes;
    let ends = |branch_id: BranchId, from: usize| {
        let mut later = notes[from..].iter().filter(|it| it.branch_id == branch_id);
        later
            .find(|it| matches!(it.note, Note::Live(false) | Note::Ended))
            .map_or(NEVER, |it| it.at)
    };
    let starts = notes.iter().enumerate().filter(|(_, it)| it.note == Note::Live(true));
    starts
        .map(|(at, it)| it.at..ends(it.branch_id, at).min(end_of_life(post, who, it.life)))
        .collect()
}

/// Just before the next begins, so that no stretch runs through both.
fn end_of_life(post: &Post, who: CastIndex, life: usize) -> Micros {
    post.case.cast[who].part.restarts.get(life).map_or(NEVER, |(at, _)| at - 1)
}
