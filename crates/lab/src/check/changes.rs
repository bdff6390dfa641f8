//! Times each change of membership until the keys have followed it.

use std::ops::Range;

use muster_node::{BranchId, Refusal};

use super::air::Air;
use super::chain::Commit;
use super::findings::{Findings, Measure, Timing};
use super::keyless::{without_a_quorums_addresses, without_any_address};
use super::keys::KeyTimes;
use super::spans::Spans;
use super::witness::{CastIndex, Witness};
use super::world::{Period, expelled_at, voted_at};
use super::{Case, MS, Micros, NEVER, SECOND};
use crate::record::Deed;
use crate::record::entry::Note;
use crate::report::Promise;

pub const LONGEST_REKEY: Micros = 2 * SECOND;
/// A drop rests on about this much silence, so poor links or lost addresses this recent can cause one.
const SILENCE: Micros = 3 * SECOND;
/// At the end of a run, a view this recent may still be on its way.
const SETTLING_ROUND_TRIPS: Micros = 10;

struct ChangeTimer<'a> {
    case: &'a Case<'a>,
    air: &'a Air,
    keys: Vec<KeyTimes<'a>>,
}

pub fn check(case: &Case, air: &Air, findings: &mut Findings) {
    let keys = case.cast.iter().map(|witness| KeyTimes::new(witness, case.chain)).collect();
    let changes = ChangeTimer { case, air, keys };
    for commit in &case.chain.commits {
        if let Some(before) = case.chain.before(commit) {
            changes.rekey(before, commit, findings);
            let removed = before.seats.keys().filter(|who| !commit.seats.contains_key(who));
            removed.for_each(|&who| changes.drop(who, before, commit, findings));
        }
    }
    for who in 0..case.cast.len() {
        changes.steps(who, findings);
        changes.demand_drop(who, findings);
        changes.check_end(who, findings);
    }
    let frozen = case.world.when(case.script.started..NEVER, |epoch| epoch.open && !epoch.healthy);
    for span in frozen.iter() {
        let (micros, at, detail) = (span.end - span.start, span.start, String::new());
        findings.samples.push(Timing { field: Measure::Frozen, micros, peer: None, at, detail });
    }
}

impl ChangeTimer<'_> {
    fn rekey(&self, before: &Commit, view: &Commit, findings: &mut Findings) {
        let Case { script, cast, world, .. } = self.case;
        let at = voted_at(cast, before, view, |_, _| true).min(view.at);
        if at < script.started {
            return;
        }
        let members = self.switches(view, at, true, |who| view.seats.contains_key(&who));
        let end = self.settled(view.at, &members);
        let waited =
            |who: CastIndex, window| world.time(window, |epoch| epoch.peers[who].must_rekey());
        let times = members.iter().map(|&(who, done)| (waited(who, at..done.min(end)), who));
        let number = view.id.number;
        if let Some((micros, who)) = times.max() {
            let (peer, detail) = (Some(cast[who].peer), format!("view {number}"));
            findings.samples.push(Timing { field: Measure::Rekey, micros, peer, at, detail });
        }
        for (who, done) in members.into_iter().filter(|(_, done)| done - at > LONGEST_REKEY) {
            let window = self.covered_from(before, view, at)..done.min(end);
            // A vote that nobody has counted takes a quorum to finish.
            let uncounted = Spans::from_iter(Some(at..view.at));
            let adrift = without_a_quorums_addresses(self.case, before).intersect(&uncounted);
            let lost = without_any_address(self.case, who, before);
            let lost = Spans::from_iter(lost.into_iter().chain(adrift));
            let longest = self.between_faults(who, window).map(|stretch| {
                let served = world.when(stretch.clone(), |epoch| {
                    epoch.peers[who].must_rekey() && epoch.reaches_quorum_of(who, view.branch_id)
                });
                (served.without(&cast[who].rough).without(&lost).length(), stretch.start)
            });
            if let Some((micros, from)) =
                longest.max().filter(|(micros, _)| *micros > LONGEST_REKEY)
            {
                let (peer, ms, from) = (cast[who].peer, micros / MS, script.clock(from));
                let detail = format!(
                    "peer {peer} did not change to view {number}'s key for {ms} ms from {from}"
                );
                findings.violate(Promise::Time, detail);
            }
        }
    }

    /// Where some voter's conditions are rough, the promise starts once a peer whose are not knows.
    fn covered_from(&self, before: &Commit, view: &Commit, voted: Micros) -> Micros {
        let cast = self.case.cast;
        let learns = |witness: &Witness| {
            let knows = |note: Note| note.committed().is_some_and(|id| id.number >= view.id.number);
            let mut notes = witness.notes_from(voted).iter();
            let at = notes.find(|noted| noted.branch_id == view.branch_id && knows(noted.note))?.at;
            witness.rough.around(at).is_none().then_some(at)
        };
        let known = cast.iter().filter_map(learns).min().unwrap_or(NEVER);
        let rough = before.seats.keys().any(|&who| cast[who].rough.touches(voted..known + 1));
        if rough { known } else { voted }
    }

    /// A fault that hits `who` starts its clock again. One that hits another member does not.
    fn between_faults(
        &self,
        who: CastIndex,
        window: Range<Micros>,
    ) -> impl Iterator<Item = Range<Micros>> {
        let Range { start, end } = window;
        let faults = self.case.world.faults.iter().filter_map(move |&(at, victim)| {
            ((start..end).contains(&at) && victim.is_none_or(|it| it == who)).then_some(at)
        });
        let starts = [start].into_iter().chain(faults.clone());
        starts.zip(faults.chain([end])).map(|(start, end)| start..end)
    }

    /// When each peer that stayed at `from` was done with the keys before `view`, or ceased to stay.
    /// A silent member is done once it has saved the view, as its next frame would show.
    fn switches(
        &self,
        view: &Commit,
        from: Micros,
        to_members: bool,
        counts: impl Fn(CastIndex) -> bool,
    ) -> Vec<(CastIndex, Micros)> {
        let switch = |who: CastIndex| {
            let stay = self.air.stays[who].around(from)?;
            let done = self.keys[who]
                .switched(view, stay.end, |to| !to_members || view.view.seat(to).is_some());
            Some((who, done.min(stay.end).min(self.moved_at(who, view.branch_id, from, done))))
        };
        (0..self.keys.len()).filter(|&who| counts(who)).filter_map(switch).collect()
    }

    /// Before it is `done`, a peer may go on in another call, which has keys of its own.
    fn moved_at(&self, who: CastIndex, branch_id: BranchId, from: Micros, done: Micros) -> Micros {
        let witness = &self.case.cast[who];
        if witness.home(from).is_some_and(|home| home != branch_id) {
            return from;
        }
        let mut later = witness.notes_from(from).iter().take_while(|noted| noted.at < done);
        let moves = later.find(|noted| noted.home().is_some_and(|home| home != branch_id));
        moves.map_or(NEVER, |noted| noted.at)
    }

    /// The first healthy moment from `from` at which all members who reach a quorum are done.
    fn settled(&self, from: Micros, members: &[(CastIndex, Micros)]) -> Micros {
        let epochs = self.case.world.during(from..NEVER).iter().filter(|epoch| epoch.healthy);
        let mut ends = epochs.filter_map(|epoch| {
            let served = members.iter().filter(|(who, _)| epoch.peers[*who].must_rekey());
            let done = served.map(|(_, done)| *done).fold(epoch.span.start.max(from), Micros::max);
            (done < epoch.span.end).then_some(done)
        });
        ends.next().unwrap_or(self.case.script.finished + 1)
    }

    /// Samples the time from `at` until no staying member uses a key from before `view`.
    fn shut_out(&self, field: Measure, who: CastIndex, at: Micros, view: &Commit) -> Timing {
        let Case { cast, world, .. } = self.case;
        let from = at.max(view.at);
        let members = self.switches(view, from, false, |other| other != who);
        let end = self.settled(from, &members);
        let leaves = field == Measure::Remove && !view.view.barred.contains(&cast[who].device);
        let voting =
            |epoch: &Period| if leaves { epoch.peers[who].connected } else { epoch.healthy };
        let switching = members.iter().map(|&(member, done)| {
            (
                world.time(from..done.min(end), |epoch| epoch.peers[member].must_rekey()),
                cast[member].peer,
            )
        });
        let (switching, last) =
            switching.max().map_or((0, None), |(time, peer)| (time, Some(peer)));
        let voting = world.time(at..from, voting);
        let mut detail = format!("view {} chosen after {}", view.id.number, voting / MS);
        detail.extend(last.map(|peer| format!("; peer {peer} changed keys last")));
        Timing { field, micros: voting + switching, peer: Some(cast[who].peer), at, detail }
    }

    /// `view` omits a member of the view before it.
    fn drop(&self, who: CastIndex, before: &Commit, view: &Commit, findings: &mut Findings) {
        let Case { script, cast, world, chain, .. } = self.case;
        let state = world.at(view.at - 1).peers[who];
        // A leave that was held up is still a leave, though the peer has since asked to rejoin.
        let seated_at = chain
            .get(view.branch_id, before.seats[&who].since)
            .map_or(0, |seating| seating.proposed);
        let has_left =
            |epoch: &Period| !epoch.peers[who].wanted || epoch.peers[who].joins != state.joins;
        let gave_up = world.during(seated_at..view.at).iter().any(has_left);
        // Once the run is over the lab itself ends the peers, and they drop each other rightly.
        if view.at > script.finished || !view.view.dropped(&cast[who].device) && gave_up {
            return;
        }
        let fine =
            |epoch: &Period| epoch.peers[who].reachable && epoch.peers[who].life == state.life;
        let last_second = world.during(view.at - SECOND..view.at);
        if last_second.iter().all(fine) {
            // A seat that its holder has lost, given up or left for a relative is rightly freed.
            let (since, witness) = (view.at - SECOND, &cast[who]);
            let mut lately = witness.notes_from(since).iter().take_while(|it| it.at < view.at);
            let is_used = before.seats[&who].life == state.life as usize
                && witness.live_from(view.branch_id, since) == Some(since)
                && witness.home(view.at) == Some(view.branch_id)
                && !lately.any(|it| (it.branch_id, it.note) == (view.branch_id, Note::Leaving));
            if is_used && last_second.iter().all(|epoch| epoch.peers[who].wanted) {
                let (peer, number, at) = (cast[who].peer, view.id.number, script.clock(view.at));
                let proposed = script.clock(view.proposed.min(view.at));
                // Consensus must finish a drop that somebody rightly voted for.
                let is_late = view.votes.iter().any(|&(voted, voter, _)| {
                    let epoch = world.at(voted);
                    !fine(epoch) || !epoch.reach(voter, who)
                });
                // So it must one that was proposed before anybody could know of a heal.
                let reaches_most = |epoch: &Period| {
                    let reached = before.seats.keys().filter(|it| !epoch.parts(who, **it));
                    2 * reached.count() > before.seats.len()
                };
                let asked = view.proposed.min(view.at);
                let is_late =
                    is_late || !world.during(asked - SECOND / 2..asked).iter().all(reaches_most);
                let detail =
                    format!("view {number}, proposed at {proposed}, dropped peer {peer} at {at}");
                if is_late {
                    return findings.dropped_late.push(detail);
                }
                let silence = view.at - SILENCE..view.at;
                let is_excused = |it: CastIndex| {
                    cast[it].rough.touches(silence.clone())
                        || without_any_address(self.case, it, before).touches(silence.clone())
                };
                if !is_excused(who) && !is_excused(view.by) {
                    findings.violate(Promise::Time, format!("{detail}, who was in reach"));
                }
                findings.evicted.push(detail);
            }
            return;
        }
        let past = world.during(0..view.at).iter().rev();
        let away = |epoch: &&Period| !epoch.peers[who].reachable;
        let recent = past.clone().take_while(|epoch| epoch.span.end > view.at - SECOND);
        let Some(back) = recent.clone().position(|epoch| away(&epoch)) else { return };
        let at = past.skip(back).take_while(away).last().map_or(0, |epoch| epoch.span.start);
        if at >= script.started {
            findings.samples.push(self.shut_out(Measure::Drop, who, at, view));
        }
    }

    /// The joins, leaves and expulsions of one peer.
    fn steps(&self, who: CastIndex, findings: &mut Findings) {
        let Case { script, cast, chain, .. } = self.case;
        let asks = |(at, deed): &(Micros, &Deed)| match **deed {
            Deed::Join(_, call) if call == cast.call => Some((*at, false)),
            Deed::Leave(_, call) if call == cast.call => Some((*at, true)),
            _ => None,
        };
        let steps: Vec<_> = cast[who].part.deeds.iter().filter_map(asks).collect();
        let ends = steps.iter().skip(1).map(|(at, _)| *at).chain([NEVER]);
        for (&(at, leaves), end) in
            steps.iter().zip(ends).filter(|((at, _), _)| *at >= script.started)
        {
            findings.refused += u64::from(self.was_refused(who, at..end, leaves));
            if leaves {
                self.leave(who, at..end, findings);
            }
        }
        let at = expelled_at(cast, chain, who);
        let bar =
            chain.commits.iter().find(|commit| commit.view.barred.contains(&cast[who].device));
        findings.samples.extend(bar.map(|view| self.shut_out(Measure::Remove, who, at, view)));
    }

    /// Whether the peer was told, before it was through, that its side has no quorum, or did in
    /// fact reach members but no quorum.
    fn was_refused(&self, who: CastIndex, step: Range<Micros>, leaves: bool) -> bool {
        let notes = self.case.cast[who].notes_from(step.start).iter();
        let through =
            |note| matches!(note, Note::Ended) || (!leaves && matches!(note, Note::Saved(_)));
        let mut notes = notes.take_while(|noted| noted.at < step.end && !through(noted.note));
        let epoch = self.case.world.at(step.start);
        let company = |other: CastIndex| {
            other != who
                && epoch.reach(who, other)
                && self.air.stays[other].around(step.start).is_some()
        };
        notes.any(|noted| noted.note == Note::Refused(Refusal::CutOff))
            || (!epoch.peers[who].connected && (0..epoch.peers.len()).any(company))
    }

    /// `away` lasts until the peer asks to join again.
    fn leave(&self, who: CastIndex, away: Range<Micros>, findings: &mut Findings) {
        let Case { script, cast, chain, world, .. } = self.case;
        findings.checked.changes += 1;
        let pending = |epoch: &Period| {
            let state = &epoch.peers[who];
            state.seated && state.is_owed_progress() && epoch.peers.iter().any(|other| other.wanted)
        };
        let what = || {
            let (peer, at) = (cast[who].peer, script.clock(away.start));
            format!("peer {peer}'s leave at {at} waited to be recorded")
        };
        self.case.demand(&world.when(away.clone(), pending), what, findings);

        // On a minority side the clock starts at the heal, though the majority dropped it long ago.
        let heard = world.during(away.clone()).iter().find(|epoch| epoch.peers[who].connected);
        let Some(at) = heard.map(|epoch| epoch.span.start.max(away.start)) else { return };
        let past = &chain.commits[..chain.commits.partition_point(|commit| commit.at <= at)];
        let Some(seated) = past.iter().rfind(|commit| commit.seats.contains_key(&who)) else {
            return;
        };
        let since = seated.seats[&who].since;
        let mut later =
            (seated.id.number + 1..).map_while(|number| chain.get(seated.branch_id, number));
        let out = later.find(|view| view.seats.get(&who).is_none_or(|seat| seat.since != since));
        let left_long_ago = |view: &Commit| view.at < at && at == away.start;
        if let Some(view) = out.filter(|view| !left_long_ago(view)) {
            findings.samples.push(self.shut_out(Measure::Remove, who, at, view));
        }
    }

    fn demand_drop(&self, who: CastIndex, findings: &mut Findings) {
        let Case { script, cast, world, .. } = self.case;
        for away in world.when(0..NEVER, |epoch| !epoch.peers[who].reachable).iter() {
            let listed = world.when(away.clone(), |epoch| epoch.peers[who].seated);
            findings.checked.changes += u64::from(listed.length() > 0);
            let what = || {
                let (peer, at) = (cast[who].peer, script.clock(away.start));
                format!("peer {peer}, out of reach since {at}, waited to be dropped")
            };
            let anybody = world.when(away.clone(), |epoch| {
                epoch.peers.iter().any(|p| p.wanted && p.is_owed_progress())
            });
            self.case.demand(&listed.intersect(&anybody), what, findings);
        }
    }

    /// The run must end with all staying members in one view.
    fn check_end(&self, who: CastIndex, findings: &mut Findings) {
        let Case { script, cast, chain, world, .. } = self.case;
        let end = script.finished;
        let since = end - LONGEST_REKEY - SETTLING_ROUND_TRIPS * world.round_trip(end..end);
        let served = world.when(since..end + 1, |epoch| epoch.peers[who].is_owed_progress());
        let settled = served.intersect(&self.air.stays[who]);
        let saved = cast[who].notes.iter().rev().find_map(|noted| match noted.note {
            // It may still be a leaver in a relative, and save views there.
            Note::Saved(id) if cast[who].home(end) == Some(noted.branch_id) => {
                Some((noted.branch_id, id.number))
            }
            _ => None,
        });
        if let Some((branch_id, number)) = saved
            && let Some(last) = chain.last(branch_id, since).filter(|last| last.id.number > number)
            && settled.length() > end - since
            && world.cut_short(&settled)
        {
            let (peer, last, at) = (cast[who].peer, last.id.number, script.clock(last.at));
            let detail =
                format!("peer {peer} ended in view {number}, but {last} was committed at {at}");
            findings.violate(Promise::Progress, detail);
        }
    }
}
