//! The promises of time and progress inside one side call, for as long as it has a quorum.
//!
//! No step of a scenario puts anybody in a side call, so its people are known by their own records.
//! One who forgets it has gone, as if by a crash.

use std::ops::Range;

use muster_node::CallId;

use crate::check::audio::LONGEST_GAP;
use crate::check::chain::Commit;
use crate::check::changes::LONGEST_REKEY;
use crate::check::findings::Findings;
use crate::check::keyless::both_moved;
use crate::check::keys::KeyTimes;
use crate::check::mute::{FRAME, Unheard};
use crate::check::spans::Spans;
use crate::check::witness::CastIndex;
use crate::check::{Case, MS, Micros, NEVER};
use crate::record::entry::Note;
use crate::report::Promise;

struct SideCall<'a> {
    case: &'a Case<'a>,
    id: CallId,
    views: Vec<&'a Commit>,
    visits: Vec<Vec<Visit>>,
    /// When each peer was in it and reached a quorum of it.
    served: Vec<Spans>,
    /// When each had a seat that a quorum could not reach, and so was to be dropped.
    missing: Vec<Spans>,
}

/// From a peer's first key until it forgets the call, or restarts.
struct Visit {
    span: Range<Micros>,
    /// The view that gave it its first seat.
    since: u32,
    pressed: Micros,
}

pub fn check(case: &Case, id: CallId, findings: &mut Findings) {
    let side = SideCall::new(case, id);
    for who in (0..case.cast.len()).filter(|&who| !side.visits[who].is_empty()) {
        side.rekeys(who, findings);
        let talk = side.talk(who);
        for listener in (0..case.cast.len()).filter(|&other| other != who) {
            side.gaps(who, &talk, listener, findings);
        }
    }
    for (witness, missing) in case.cast.iter().zip(&side.missing) {
        for span in missing.iter() {
            let what = format!("peer {} waited to be dropped", witness.peer);
            side.demand(&Spans::from_iter([span]), what, findings);
        }
    }
}

impl<'a> SideCall<'a> {
    fn new(case: &'a Case, id: CallId) -> Self {
        let views: Vec<_> = case.chain.commits.iter().filter(|view| view.call == id).collect();
        let visits: Vec<_> = (0..case.cast.len()).map(|who| visits(case, id, who)).collect();
        let doors = visits.iter().flatten().flat_map(|visit| [visit.span.start, visit.span.end]);
        let epochs = case.world.during(views[0].at..NEVER).iter().map(|epoch| epoch.span.start);
        let mut turns: Vec<_> =
            views.iter().map(|view| view.at).chain(doors).chain(epochs).collect();
        turns.retain(|at| (views[0].at..case.script.finished).contains(at));
        turns.push(case.script.finished);
        turns.sort_unstable();
        turns.dedup();

        let nobody = vec![Spans::default(); visits.len()];
        let mut side = Self { case, id, views, visits, served: nobody.clone(), missing: nobody };
        turns.windows(2).for_each(|two| side.assess(two[0]..two[1]));
        side
    }

    /// Works out who has a quorum in a stretch in which nothing changes.
    fn assess(&mut self, span: Range<Micros>) {
        let (at, epoch) = (span.start, self.case.world.at(span.start));
        let Some(last) = self.case.chain.last(self.id, at) else { return };
        let visit = |who: CastIndex| {
            let state = &epoch.peers[who];
            let visit = self.visits[who].iter().find(|visit| visit.span.contains(&at));
            visit.filter(|_| state.is_present() && !state.in_doubt && !state.full)
        };
        let votes =
            |&who: &CastIndex| visit(who).is_some_and(|it| it.since <= last.seats[&who].since);
        let voters: Vec<CastIndex> = last.seats.keys().copied().filter(votes).collect();
        let is_served = |&who: &CastIndex| {
            let near = voters.iter().filter(|&&voter| !epoch.splits(who, voter));
            visit(who).is_some() && 2 * near.count() > last.view.seats.len()
        };
        let served: Vec<CastIndex> = (0..epoch.peers.len()).filter(is_served).collect();
        for &who in last.seats.keys().filter(|_| !served.is_empty()) {
            if !served.iter().any(|&other| epoch.reach(who, other)) {
                self.missing[who].push(span.clone());
            }
        }
        served.into_iter().for_each(|who| self.served[who].push(span.clone()));
    }

    /// When the peer owed this call frames: after a press, and while it seats nobody who is barred.
    fn talk(&self, who: CastIndex) -> Spans {
        let ends = self.views.iter().skip(1).map(|view| view.at).chain([NEVER]);
        let overheard = self.views.iter().zip(ends).flat_map(|(view, end)| {
            let bars =
                view.view.seats.iter().filter_map(|it| self.case.chain.barred.get(&it.device));
            bars.map(move |barred| view.at.max(*barred)..end)
        });
        let pressed = self.visits[who].iter().map(|visit| visit.pressed..visit.span.end);
        self.case.cast[who].talk.intersect(&pressed.collect()).without(&overheard.collect())
    }

    fn rekeys(&self, who: CastIndex, findings: &mut Findings) {
        let Case { script, cast, chain, world } = self.case;
        let (keys, smooth) =
            (KeyTimes::new(&cast[who], chain), self.served[who].without(&cast[who].rough));
        for view in self.views.iter().filter(|view| view.seats.contains_key(&who)) {
            let Some(stay) = smooth.around(view.at) else { continue };
            let done = keys.switched(view, stay.end, |to| view.view.seat(to).is_some());
            let fault = world.faults.iter().find(|fault| **fault > view.at).unwrap_or(&NEVER);
            let took = done.min(stay.end).min(*fault) - view.at;
            let is_rough = |&other: &CastIndex| cast[other].rough.touches(view.at..view.at + 1);
            if took > LONGEST_REKEY && !is_rough(&view.by) {
                let (peer, number, from) = (cast[who].peer, view.id.number, script.clock(view.at));
                let (id, ms) = (self.id, took / MS);
                let detail = format!(
                    "peer {peer} did not change to view {number}'s key for {ms} ms from {from}, in side call {id:.4}"
                );
                findings.violate(Promise::Time, detail);
            }
        }
    }

    /// Until it first hears the speaker, a listener is still on its way onto the air.
    fn gaps(&self, speaker: CastIndex, talk: &Spans, listener: CastIndex, findings: &mut Findings) {
        let Case { script, cast, world, .. } = self.case;
        let both = self.served[speaker].intersect(&self.served[listener]);
        let together =
            both.iter().flat_map(|it| world.when(it, |it| !it.splits(speaker, listener)));
        for window in together {
            let on_air = cast.first_heard(speaker, listener, window.start);
            for run in Unheard::follow(self.case, speaker, talk, listener, window).runs {
                let missed: Spans = run.iter().map(|at| *at..at + FRAME).collect();
                let what =
                    format!("peer {} missed peer {}", cast[listener].peer, cast[speaker].peer);
                let ends = run[run.len() - 1] + cast.deadline(speaker, listener, run[0]);
                let is_rough = [speaker, listener].map(|who| cast[who].rough.touches(run[0]..ends));
                if run[0] < on_air || is_rough.contains(&true) {
                    self.demand(&missed, what, findings);
                } else if missed.length() > LONGEST_GAP
                    && missed.without(&both_moved(self.case, speaker, listener)).length()
                        > LONGEST_GAP
                {
                    let (ms, from, id) = (missed.length() / MS, script.clock(run[0]), self.id);
                    let detail = format!("{what} for {ms} ms from {from}, in side call {id:.4}");
                    findings.violate(Promise::Time, detail);
                }
            }
        }
    }

    fn demand(&self, waited: &Spans, what: String, findings: &mut Findings) {
        if let Some((length, limit)) = self.case.world.overdue(waited) {
            let from = self.case.script.clock(waited.iter().next().map_or(0, |span| span.start));
            let (length, limit, id) = (length / MS, limit / MS, self.id);
            let detail =
                format!("{what} for {length} ms (limit {limit}) from {from}, in side call {id:.4}");
            findings.violate(Promise::Progress, detail);
        }
    }
}

fn visits(case: &Case, id: CallId, who: CastIndex) -> Vec<Visit> {
    let (witness, mut visits) = (&case.cast[who], Vec::<Visit>::new());
    for noted in witness.notes.iter().filter(|noted| noted.call == id) {
        match (noted.note, visits.last_mut().filter(|visit| visit.span.end > noted.at)) {
            (Note::Secret(view, _), None) => {
                let view = case.chain.get(id, view.number).filter(|it| it.id == view);
                let Some(seat) = view.and_then(|view| view.seats.get(&who)) else { continue };
                let reborn = witness.part.restarts.get(noted.life).map_or(NEVER, |(at, _)| *at);
                visits.push(Visit { span: noted.at..reborn, since: seat.since, pressed: NEVER });
            }
            (Note::Pressed, Some(visit)) => visit.pressed = visit.pressed.min(noted.at),
            (Note::Forgot, Some(visit)) => visit.span.end = noted.at,
            _ => {}
        }
    }
    visits
}
