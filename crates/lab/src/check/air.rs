//! Who was on the air when, and how long each took to get there.

use std::collections::BTreeMap;
use std::ops::Range;

use muster_node::BranchId;

use super::chain::Commit;
use super::entrance::Entrance;
use super::findings::{Findings, Measure, Timing};
use super::seating::Seating;
use super::spans::Spans;
use super::witness::CastIndex;
use super::world::{PeerState, Period};
use super::{Case, MS, Micros, NEVER};
use crate::record::Deed;
use crate::record::entry::{Note, ViewId};
use crate::report::Promise;

/// Asking, voting, being told and being heard take two round trips and a frame. A try that a fault
/// ends sooner could not have succeeded.
const SHORTEST_TRY_ROUND_TRIPS: Micros = 2;
const SHORTEST_TRY: Micros = 20 * MS;

pub struct Air {
    /// When each peer stayed. A split does not end this: it parts pairs.
    pub stays: Vec<Spans>,
    /// When each peer was on its way onto the air.
    waits: Vec<Spans>,
    /// The stretches in which a split might part a pair.
    splits: Spans,
}

/// One try at getting on the air.
struct Wait {
    who: CastIndex,
    kind: WaitKind,
    from: Micros,
    /// When the scenario next takes the peer away, or a heal starts another try.
    until: Micros,
    /// When the scenario next takes the peer away.
    present_until: Micros,
}

#[derive(Clone, Copy, PartialEq)]
enum WaitKind {
    Join,
    Restart,
    Resume,
    Heal,
}

/// The end of a wait.
struct WaitEnd {
    at: Micros,
    /// The last thing that it waited for: this speaker heard by this listener.
    last: Option<(CastIndex, CastIndex)>,
}

impl Air {
    /// Also takes the samples of `join_ms` and `merge_ms`, and checks that the waits complete.
    pub fn new(case: &Case, findings: &mut Findings) -> Self {
        let nobody = vec![Spans::default(); case.cast.len()];
        let split = |epoch: &Period| epoch.peers.iter().any(|p| p.zone.is_some());
        let splits = case.world.when(0..NEVER, split);
        let mut air = Self { stays: nobody.clone(), waits: nobody, splits };
        // A try that a fault cuts short goes on in the next: it is one sample, from its first start.
        let mut open: Vec<Option<(WaitKind, Micros)>> = vec![None; case.cast.len()];
        let mut waited = vec![Spans::default(); case.cast.len()];
        // Whom a wait must hear depends only on waits that began before it.
        for wait in waits(case) {
            let who = wait.who;
            if let Some((_, began)) = open[who].take_if(|_| wait.kind == WaitKind::Join) {
                give_up(case, who, began, findings);
            }
            if wait.kind == WaitKind::Join {
                waited[who] = Spans::default();
            }
            let (kind, began) = *open[who].get_or_insert((wait.kind, wait.from));
            let arrival = air.arrival(case, &wait, |_| true);
            let end = arrival.as_ref().map_or(wait.until, |arrival| arrival.at);
            air.waits[who].push(wait.from..end);
            air.demand(case, &wait, end, &mut waited[who], findings);
            if let Some(arrival) = arrival {
                air.stays[who].push(arrival.at..vouched_until(case, who, wait.present_until));
                sample(case, who, kind, began, &arrival, findings);
                (open[who], waited[who]) = Default::default();
            }
        }
        for (who, open) in open.into_iter().enumerate() {
            open.inspect(|(_, began)| give_up(case, who, *began, findings));
        }
        air
    }

    /// When the two stayed as a pair.
    pub fn pair(&self, case: &Case, a: CastIndex, b: CastIndex) -> Spans {
        let mut parted = Spans::default();
        for split in self.splits.iter() {
            for span in case.world.when(split, |epoch| epoch.splits(a, b)).iter() {
                let back =
                    |who: CastIndex| self.waits[who].around(span.end).map_or(0, |wait| wait.end);
                parted.push(span.start..span.end.max(back(a)).max(back(b)));
            }
        }
        self.stays[a].intersect(&self.stays[b]).without(&parted)
    }

    /// When both stayed on different sides of a split, and a third member could relay between them.
    pub fn relayed_pair(&self, case: &Case, a: CastIndex, b: CastIndex) -> Spans {
        let relayed = |epoch: &Period| epoch.bridges(a, b) && epoch.splits(a, b);
        let spans: Spans =
            self.splits.iter().flat_map(|split| case.world.when(split, relayed)).collect();
        spans.intersect(&self.stays[a]).intersect(&self.stays[b])
    }

    /// When that third had been on the air in their call since before the two were parted, so that
    /// both knew it, and had a link that could carry their audio in time.
    pub fn bridged_pair(&self, case: &Case, a: CastIndex, b: CastIndex) -> Spans {
        let mut bridged = Vec::new();
        for parted in self.relayed_pair(case, a, b).iter() {
            for third in (0..case.cast.len()).filter(|third| ![a, b].contains(third)) {
                let Some(stay) = self.stays[third].around(parted.start - 1) else { continue };
                let span = parted.start..stay.end.min(parted.end);
                let between = case.world.when(span, |epoch| {
                    let homes = [a, b, third].map(|it| case.cast[it].home(epoch.span.start));
                    epoch.peers[third].zone.is_none() && homes == [homes[0]; 3]
                });
                let third = &case.cast[third];
                bridged.extend(between.without(&third.rough).without(&third.part.capped()));
            }
        }
        bridged.into_iter().collect()
    }

    /// What the waiter still needs of each member who stayed when it began, and until when.
    /// Only frames captured at or after `seated` count.
    fn needs(
        &self,
        case: &Case,
        wait: &Wait,
        seated: Micros,
        seating: Option<Seating>,
    ) -> Vec<(CastIndex, WaitEnd, Micros)> {
        let (cast, me) = (case.cast, wait.who);
        let readiness = seating.map(|seating| seating.readiness(case));
        let need = |other: CastIndex| {
            let stay = self.stays[other].around(wait.from)?;
            let talk = cast[other].talk.around(wait.from).map_or(wait.from, |talk| talk.end);
            let hears = cast.first_heard(other, me, seated).min(talk);
            let keyed =
                readiness.as_ref().map_or(NEVER, |it| it.shared_with(case, other, wait.from));
            // One that is muted or rightly held need only be able to be heard.
            let heard = match is_muted(case) {
                true => keyed.max(seated),
                false => {
                    let held = cast[me].excused.within(keyed..NEVER).next();
                    let held = held.map_or(NEVER, |span| span.start.max(keyed).max(seated));
                    cast.first_heard(me, other, seated).min(held)
                }
            };
            let last = if hears > heard { (other, me) } else { (me, other) };
            Some((other, WaitEnd { at: hears.max(heard).min(stay.end), last: Some(last) }, heard))
        };
        (0..cast.len()).filter(|&other| other != me).filter_map(need).collect()
    }

    /// When the waiter was on the air for those that it reaches and that `count`.
    fn arrival(&self, case: &Case, wait: &Wait, count: fn(&PeerState) -> bool) -> Option<WaitEnd> {
        let (mut needs, mut seated) = (None, wait.from);
        case.world.during(wait.from..wait.until).iter().find_map(|epoch| {
            // Until the members learn of a view that drops it they still hear it, but not for long.
            let state = &epoch.peers[wait.who];
            if state.connected && state.home.is_none() {
                (needs, seated) = (None, epoch.span.end);
                return None;
            }
            let seating = seating(case, wait, epoch);
            needs.take_if(|(known, _)| *known != seating);
            let (_, needs) =
                needs.get_or_insert_with(|| (seating, self.needs(case, wait, seated, seating)));
            let mut arrival = WaitEnd { at: epoch.span.start.max(wait.from), last: None };
            let mut first_heard = NEVER;
            let counts =
                |other: CastIndex| epoch.reach(wait.who, other) && count(&epoch.peers[other]);
            for (_, need, heard) in needs.iter().filter(|(other, ..)| counts(*other)) {
                first_heard = first_heard.min(*heard);
                if need.at >= arrival.at {
                    arrival = WaitEnd { ..*need };
                }
            }
            // Audio through a seat that is gone, or a call that was regrouped, is about to stop.
            let ready = match state.connected {
                true => seated_at(case, wait, epoch),
                false => {
                    let me = &case.cast[wait.who];
                    me.home(arrival.at)
                        .and_then(|branch_id| me.live_from(branch_id, arrival.at))
                        .unwrap_or(NEVER)
                }
            };
            if ready > arrival.at {
                arrival = WaitEnd { at: ready, last: None };
            }
            // With nobody to hear it, a peer is on the air once it has a seat in a healthy call.
            if first_heard > arrival.at && arrival.at < epoch.span.end {
                let seated = state.served.then(|| seated_at(case, wait, epoch));
                let at = first_heard.min(seated.unwrap_or(NEVER)).max(arrival.at);
                arrival = WaitEnd { at, last: None };
            }
            let home = state.home.or_else(|| case.cast[wait.who].home(arrival.at));
            let keeps_seat = |branch_id| case.chain.keeps_seat(wait.who, branch_id, arrival.at);
            (arrival.at < epoch.span.end && home.is_some_and(keeps_seat)).then_some(arrival)
        })
    }

    /// The promise of progress, for one try on top of the time `waited` in those before it.
    fn demand(
        &self,
        case: &Case,
        wait: &Wait,
        end: Micros,
        waited: &mut Spans,
        findings: &mut Findings,
    ) {
        let (world, me) = (case.world, &case.cast[wait.who]);
        findings.checked.changes += 1;
        // It cannot be made to hear, or be heard by, a peer who is in doubt.
        let any_doubt = |epoch: &Period| epoch.peers.iter().any(|state| state.in_doubt);
        let doubt = world.during(wait.from..end).iter().any(any_doubt);
        let sooner = doubt.then(|| self.arrival(case, wait, |other| !other.in_doubt)).flatten();
        let end = sooner.as_ref().map_or(end, |arrival| arrival.at.min(end));
        let owed = world.when(wait.from..end, |epoch| epoch.peers[wait.who].is_owed_progress());
        // Nobody can hear a peer that has its seat and is not asked to talk.
        let seated = world
            .during(wait.from..end)
            .iter()
            .filter(|_| !is_muted(case))
            .map(|epoch| seated_at(case, wait, epoch).max(epoch.span.start)..epoch.span.end);
        // One wait is one violation, under the try in which it became overdue.
        let is_reported = world.overdue(waited).is_some();
        let window = wait.from..wait.until;
        if wait.until - wait.from
            > SHORTEST_TRY_ROUND_TRIPS * world.round_trip(window) + SHORTEST_TRY
        {
            owed.without(&seated.collect::<Spans>().without(&me.talk))
                .iter()
                .for_each(|span| waited.push(span));
        }
        let what = || {
            let (kind, at) = (wait.kind.name(), case.script.clock(wait.from));
            let epoch = world.at(end - 1);
            let missing = self.needs(case, wait, wait.from, seating(case, wait, epoch)).into_iter();
            let missing = missing.filter(|(other, ..)| epoch.reach(wait.who, *other));
            let last = missing.map(|(_, need, _)| need).max_by_key(|need| need.at);
            let lacks = match last.and_then(|need| need.last) {
                Some(pair) if seated_at(case, wait, epoch) < NEVER => hearing(case, pair),
                _ => "a seat".into(),
            };
            format!("peer {}'s {kind} at {at} waited for {lacks}", me.peer)
        };
        if !is_reported {
            case.demand(waited, what, findings);
        }
        if sooner.is_some() {
            *waited = Spans::default();
        }
    }
}

impl Case<'_> {
    /// Holds something that took `waited` to the promise of progress.
    pub fn demand(&self, waited: &Spans, what: impl Fn() -> String, findings: &mut Findings) {
        if let Some((length, limit)) = self.world.overdue(waited) {
            let (length, limit) = (length / MS, limit / MS);
            let voters = self.voters(waited.iter().next_back().map_or(0, |span| span.end - 1));
            let detail = format!("{} for {length} ms (limit {limit}), though {voters}", what());
            findings.violate(Promise::Progress, detail);
        } else if self.world.cut_short(waited) {
            findings.fail(format!("the run stopped while {}", what()));
        }
    }

    /// Who made the call healthy at `time`.
    fn voters(&self, time: Micros) -> String {
        let mut calls: BTreeMap<BranchId, Vec<String>> = BTreeMap::new();
        for (state, witness) in self.world.at(time).peers.iter().zip(self.cast.iter()) {
            if let Some((branch_id, standing)) = state.home.zip(state.vote) {
                calls.entry(branch_id).or_default().push(format!("{} {standing:?}", witness.peer));
            }
        }
        let calls = calls.into_iter().map(|(branch_id, voters)| {
            let number = self.chain.last(branch_id, time).map_or(0, |last| last.id.number);
            format!(
                "view {number} of {branch_id:.4} had a quorum ({})",
                voters.join(", ").to_lowercase()
            )
        });
        calls.collect::<Vec<_>>().join(" and ")
    }

    /// The views that the peer reported saved from `time` on.
    pub(super) fn saved_from(
        &self,
        who: CastIndex,
        time: Micros,
    ) -> impl Iterator<Item = (Micros, &Commit)> {
        self.cast[who].notes_from(time).iter().filter_map(|noted| match noted.note {
            Note::Saved(id) => Some((noted.at, self.chain.get(noted.branch_id, id.number)?)),
            _ => None,
        })
    }
}

impl WaitKind {
    fn name(self) -> &'static str {
        match self {
            WaitKind::Join => "join",
            WaitKind::Restart => "restart",
            WaitKind::Resume => "resume",
            WaitKind::Heal => "heal",
        }
    }
}

fn is_muted(case: &Case) -> bool {
    case.script.log.calls[case.cast.call].muted_arrivals
}

/// The waiter's seat, if its wait can end without its being heard.
fn seating(case: &Case, wait: &Wait, epoch: &Period) -> Option<Seating> {
    let silent = is_muted(case) || case.cast[wait.who].excused.touches(wait.from..wait.until);
    silent.then(|| Seating::of(case, wait.who, epoch)).flatten()
}

/// Every try of every peer, in order of time.
fn waits(case: &Case) -> Vec<Wait> {
    let mut waits: Vec<Wait> = Vec::new();
    let nothing = Period { peers: vec![Default::default(); case.cast.len()], ..Period::default() };
    let mut current: Vec<Vec<usize>> = vec![Vec::new(); case.cast.len()];
    let epochs = &case.world.epochs;
    for (before, epoch) in [&nothing].into_iter().chain(epochs).zip(epochs) {
        let from = epoch.span.start;
        for (who, (was, is)) in before.peers.iter().zip(&epoch.peers).enumerate() {
            let goes_on =
                was.is_present() && is.is_present() && (was.life, was.joins) == (is.life, is.joins);
            let kind = match () {
                () if !was.is_present() && !is.is_present() => continue,
                () if goes_on && !is_healed(case, before, epoch, who) => continue,
                () if goes_on => WaitKind::Heal,
                () if current[who].is_empty() && !has_waited(&waits, case, who, is.joins) => {
                    WaitKind::Join
                }
                () if was.joins != is.joins => WaitKind::Join,
                () if was.life != is.life => WaitKind::Restart,
                () if was.paused => WaitKind::Resume,
                () => WaitKind::Heal,
            };
            current[who].last().inspect(|&&last| waits[last].until = from);
            if !goes_on {
                current[who].drain(..).for_each(|wait| waits[wait].present_until = from);
            }
            if is.is_present() {
                current[who].push(waits.len());
                waits.push(Wait { who, kind, from, until: NEVER, present_until: NEVER });
            }
        }
    }
    waits
}

/// Whether the peer has had a try since it was last asked to join.
fn has_waited(waits: &[Wait], case: &Case, who: CastIndex, joins: u32) -> bool {
    let last = waits.iter().rfind(|wait| wait.who == who);
    last.is_some_and(|wait| case.world.at(wait.from).peers[who].joins == joins)
}

/// Whether the peer meets again a member that it was parted from, and is the one that returns: it
/// had no quorum, or each had its own after a regroup.
fn is_healed(case: &Case, before: &Period, epoch: &Period, who: CastIndex) -> bool {
    let meets = |&other: &CastIndex| {
        before.parts(who, other) && !epoch.parts(who, other) && epoch.peers[other].is_present()
    };
    let apart = |other| {
        let home = |who: CastIndex| case.cast[who].home(epoch.span.start);
        home(who).zip(home(other)).is_some_and(|(mine, theirs)| mine != theirs)
    };
    before.peers[who].zone.is_some()
        && (0..case.cast.len())
            .filter(meets)
            .any(|other| !before.peers[who].connected || apart(other))
}

/// When in `epoch` the waiter first had its seat, with the view saved and the key in hand.
fn seated_at(case: &Case, wait: &Wait, epoch: &Period) -> Micros {
    let (who, state) = (wait.who, &epoch.peers[wait.who]);
    let ready = || {
        let last = case.chain.last(state.home?, epoch.span.start)?;
        let seat = last.seats.get(&who).filter(|seat| seat.life == state.life as usize)?;
        let notes = case.cast[who].notes_from(case.chain.get(last.branch_id, seat.since)?.proposed);
        let first = |view_of: fn(Note) -> Option<ViewId>| {
            let won = |id: ViewId| {
                case.chain.get(last.branch_id, id.number).is_some_and(|view| view.id == id)
            };
            let counts = |id: ViewId| id.number >= seat.since && won(id);
            notes.iter().find(|noted| view_of(noted.note).is_some_and(counts)).map(|noted| noted.at)
        };
        let saved = first(|note| if let Note::Saved(id) = note { Some(id) } else { None })?;
        let keyed = first(|note| if let Note::Secret(id, _) = note { Some(id) } else { None })?;
        // One that has hung up and asked again may still have the old seat, but does not use it.
        let live =
            case.cast[who].live_from(last.branch_id, saved.max(keyed).max(epoch.span.start))?;
        (live < epoch.span.end).then_some(live)
    };
    ready().unwrap_or(NEVER)
}

/// A machine that really loses power loses the end of its record, and cannot vouch for that time.
fn vouched_until(case: &Case, who: CastIndex, until: Micros) -> Micros {
    let witness = &case.cast[who];
    let mut later = witness.part.deeds.iter().filter(|(at, _)| *at >= until);
    let life = witness.part.life_at(until - 1);
    let lost = |(at, deed): &(Micros, &Deed)| {
        matches!(deed, Deed::Blackout(_)) && witness.part.life_at(*at - 1) == life
    };
    match later.any(lost) {
        true => until.min(witness.recorded_until.get(&life).copied().unwrap_or(0)),
        false => until.min(case.script.finished + 1),
    }
}

fn counted(case: &Case, who: CastIndex, window: Range<Micros>) -> Micros {
    case.world.time(window, |epoch| epoch.peers[who].served)
}

fn hearing(case: &Case, (speaker, listener): (CastIndex, CastIndex)) -> String {
    format!("peer {} to hear peer {}", case.cast[listener].peer, case.cast[speaker].peer)
}

fn sample(
    case: &Case,
    who: CastIndex,
    kind: WaitKind,
    at: Micros,
    end: &WaitEnd,
    findings: &mut Findings,
) {
    sample_whole(case, who, at..end.at, kind.name(), findings);
    let micros = counted(case, who, at..end.at);
    // A wait that lay wholly in time that is left out measures nothing, and its 0 would flatter.
    let unmeasured = micros == 0 && !case.world.at(end.at).peers[who].served;
    if at < case.script.started || unmeasured {
        return;
    }
    let mut detail = kind.name().to_string();
    if let Some(entrance) = Entrance::of(case, who, at..end.at) {
        let [proposed, chosen, saved, _] = entrance.stages.map(|micros| micros / MS);
        let number = entrance.view;
        detail += &format!("; view {number} proposed {proposed}, chosen {chosen}, saved {saved}");
        findings.entrances.push((kind.name(), entrance));
    }
    if let Some(pair) = end.last {
        detail += &format!("; waited last for {}", hearing(case, pair));
    }
    let field = if kind == WaitKind::Join { Measure::Join } else { Measure::Merge };
    findings.by_kind.entry(kind.name()).or_default().push(micros);
    findings.samples.push(Timing { field, micros, peer: Some(case.cast[who].peer), at, detail });
}

/// The wait as its person sat through it: all the time that their peer ran, frozen or cut off.
fn sample_whole(
    case: &Case,
    who: CastIndex,
    wait: Range<Micros>,
    detail: &str,
    findings: &mut Findings,
) {
    let (at, joins) = (wait.start, case.world.at(wait.start).peers[who].joins);
    if at >= case.script.started {
        let waits = |it: &Period| it.peers[who].is_present() && it.peers[who].joins == joins;
        let (micros, peer) = (case.world.time(wait, waits), Some(case.cast[who].peer));
        let (field, detail) = (Measure::WholeWait, detail.into());
        findings.samples.push(Timing { field, micros, peer, at, detail });
    }
}

/// A wait that never ended is no sample, but must not vanish from the report.
fn give_up(case: &Case, who: CastIndex, at: Micros, findings: &mut Findings) {
    let joins = case.world.at(at).peers[who].joins;
    let micros = case.world.time(at..NEVER, |epoch| {
        let state = &epoch.peers[who];
        state.served && state.wanted && state.joins == joins
    });
    let (peer, detail) = (Some(case.cast[who].peer), "never got on the air".to_owned());
    sample_whole(case, who, at..case.script.finished, &detail, findings);
    findings.samples.push(Timing { field: Measure::Unfinished, micros, peer, at, detail });
}
