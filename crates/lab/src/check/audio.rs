//! Follows every frame that a staying speaker owed a staying listener.

use std::cell::OnceCell;
use std::ops::Range;

use super::air::Air;
use super::findings::{Findings, Measure, Timing};
use super::keyless::without_common_key;
use super::mute::FRAME;
use super::spans::{Spans, overlap};
use super::voted_out::voted_out;
use super::witness::CastIndex;
use super::world::Period;
use super::{Case, MS, Micros, cause};
use crate::record::entry::DELAY_UNIT_US;
use crate::report::Promise;

pub const LONGEST_GAP: Micros = 500 * MS;
/// A shorter gap is a few lost packets, and needs no cause.
const EXPLAINED_GAP: Micros = 100 * MS;
/// A pair is deaf at the end if it misses this many last frames: the longest gap allowed, or on a
/// rough link more than chance would take.
const DEAF_FRAMES: u32 = 25;
const DEAF_FRAMES_IF_ROUGH: u32 = 100;

/// One speaker's frames at one listener.
struct Pair<'a> {
    case: &'a Case<'a>,
    speaker: CastIndex,
    listener: CastIndex,
    /// False where only a relay joins the two: that is held to the promises, and is in no figure.
    stays: bool,
    /// When the promise of time then covers them.
    bridged: Option<&'a Spans>,
    /// Whether any frame was due within the scenario's duration.
    measured: bool,
    /// The frames now being missed, and the longest such run.
    run: MissedRun,
    longest: MissedRun,
    /// The same, counting only frames that the promise of time covers.
    smooth_run: MissedRun,
    longest_smooth: MissedRun,
    /// The longest stretch in which the listener waited for a frame.
    silence: Range<Micros>,
    /// Worked out only for a pair that misses a frame.
    keyless: OnceCell<Spans>,
}

/// Due frames in a row that were not played. The speaker's pauses do not end it.
#[derive(Clone, Copy, Default)]
struct MissedRun {
    from: Micros,
    until: Micros,
    frames: u32,
}

pub fn check(case: &Case, air: &Air, findings: &mut Findings) {
    for a in 0..case.cast.len() {
        check_integrity(case, a, findings);
        for b in 0..a {
            let (stays, relayed) = (air.pair(case, a, b), air.relayed_pair(case, a, b));
            let bridged = air.bridged_pair(case, a, b);
            for (speaker, listener) in [(a, b), (b, a)] {
                let voted_out = voted_out(case, speaker, listener);
                let (stays, relayed) = (stays.without(&voted_out), relayed.without(&voted_out));
                Pair::new(case, speaker, listener, true).follow(&stays, findings).sample(findings);
                let pair = Pair::new(case, speaker, listener, false);
                Pair { bridged: Some(&bridged), ..pair }.follow(&relayed, findings);
            }
        }
    }
}

fn check_integrity(case: &Case, listener: CastIndex, findings: &mut Findings) {
    let me = &case.cast[listener];
    let mut complain = |speaker: Option<CastIndex>, sequence: u32, flaw: &str| {
        let of = speaker.map_or("a stranger".into(), |speaker| {
            let at = case.script.clock(case.cast[speaker].captured(sequence));
            format!("peer {}, from {at},", case.cast[speaker].peer)
        });
        let detail = format!("peer {} played frame {sequence} of {of} {flaw}", me.peer);
        findings.violate(Promise::Integrity, detail);
    };
    for &(speaker, sequence) in &me.garbled {
        complain(speaker, sequence, "which is not what a member said");
    }
    for (speaker, plays) in me.heard.iter().enumerate() {
        if let Some(twice) = plays.windows(2).find(|two| two[0].sequence == two[1].sequence) {
            complain(Some(speaker), twice[0].sequence, "twice");
        }
    }
    findings.checked.payloads += me.heard.iter().map(|plays| plays.len() as u64).sum::<u64>();
}

impl<'a> Pair<'a> {
    fn new(case: &'a Case, speaker: CastIndex, listener: CastIndex, stays: bool) -> Self {
        let [run, longest, smooth_run, longest_smooth] = Default::default();
        let (measured, silence, keyless) = Default::default();
        Self {
            case,
            speaker,
            listener,
            stays,
            bridged: None,
            measured,
            run,
            longest,
            smooth_run,
            longest_smooth,
            silence,
            keyless,
        }
    }

    fn follow(mut self, stays: &Spans, findings: &mut Findings) -> Self {
        let Case { script, cast, .. } = self.case;
        for stay in stays.iter() {
            // A frame is due only if the pair stays for as long as it may take.
            let deadline = cast.deadline(self.speaker, self.listener, stay.end - 1);
            let window = stay.start.max(script.started)..stay.end - deadline;
            for talk in cast[self.speaker].talk.within(window.clone()) {
                self.listen(overlap(&talk, &window), findings);
            }
            if self.stays && stay.end > script.finished {
                self.check_end(findings);
            }
            self.end_run(findings);
        }
        if self.longest_smooth.length() > LONGEST_GAP {
            let relayed = if self.stays { "" } else { ", whom a member could relay" };
            findings.violate(Promise::Time, self.describe(&self.longest_smooth, relayed));
        }
        self
    }

    fn sample(self, findings: &mut Findings) {
        let (at, micros) = (self.longest.from, self.longest.length());
        if self.measured || micros > 0 {
            let detail = if micros > 0 { self.describe(&self.longest, "") } else { String::new() };
            let peer = Some(self.case.cast[self.listener].peer);
            findings.samples.push(Timing { field: Measure::Gap, micros, peer, at, detail });
            let (at, micros) = (self.silence.start, self.silence.end - self.silence.start);
            let detail = format!("waiting for peer {}", self.case.cast[self.speaker].peer);
            findings.samples.push(Timing { field: Measure::Silence, micros, peer, at, detail });
        }
    }

    fn listen(&mut self, window: Range<Micros>, findings: &mut Findings) {
        let Case { script, cast, .. } = self.case;
        let speaker = &cast[self.speaker];
        let sequences = speaker.next_sequence(window.start)..speaker.next_sequence(window.end);
        let mut plays =
            cast.plays_from(self.speaker, self.listener, sequences.start).iter().peekable();
        let mut changes =
            [self.speaker, self.listener].into_iter().flat_map(|who| cast[who].part.changes());
        let steady = !changes.any(|at| window.contains(&at));
        let first_deadline = cast.deadline(self.speaker, self.listener, window.start);
        let lag = cast.lag(self.speaker, self.listener, window.start);
        let mut arrivals = vec![window.start + lag, window.end.min(script.finished) + lag];
        for sequence in sequences {
            let captured = speaker.captured(sequence);
            let deadline = match steady {
                true => first_deadline,
                false => cast.deadline(self.speaker, self.listener, captured),
            };
            while plays.next_if(|play| play.sequence < sequence).is_some() {}
            let delay = plays.next_if(|play| play.sequence == sequence).map(|play| play.delay());
            let delay = delay.filter(|delay| *delay <= deadline);
            arrivals.extend(delay.map(|delay| captured + delay));
            match delay {
                Some(_) => self.end_run(findings),
                None => self.miss(captured..captured + deadline),
            }
            if self.stays && captured < script.ended {
                self.measured = true;
                findings.frames_due += 1;
                delay.inspect(|delay| count_played(*delay, findings));
            }
        }
        arrivals.sort();
        for two in arrivals.windows(2).filter(|_| !window.is_empty()) {
            if two[1] - two[0] > self.silence.end - self.silence.start {
                self.silence = two[0]..two[1];
            }
        }
    }

    fn miss(&mut self, flight: Range<Micros>) {
        self.run.extend(flight.start, &mut self.longest);
        let keyless = || without_common_key(self.case, self.speaker, self.listener);
        let unbridged = self.bridged.is_some_and(|it| it.around(flight.start).is_none());
        if unbridged || self.is_rough(flight.clone()) {
            self.smooth_run = MissedRun::default();
        } else if self.keyless.get_or_init(keyless).around(flight.start).is_none() {
            self.smooth_run.extend(flight.start, &mut self.longest_smooth);
        }
    }

    /// However poor the links, no pair in a healthy call may stay deaf beyond the promise of progress.
    fn end_run(&mut self, findings: &mut Findings) {
        if self.run.length() > LONGEST_GAP {
            let (world, run) = (self.case.world, self.run);
            let served = world.when(run.from..run.until, |epoch| self.both_owed(epoch));
            if world.overdue(&served.intersect(&self.case.cast[self.speaker].talk)).is_some() {
                findings.violate(Promise::Progress, self.describe(&run, ""));
            }
        }
        (self.run, self.smooth_run) = Default::default();
    }

    fn check_end(&self, findings: &mut Findings) {
        let (world, run) = (self.case.world, &self.run);
        let window = run.from..self.case.script.finished + 1;
        let enough = if self.is_rough(window.clone()) { DEAF_FRAMES_IF_ROUGH } else { DEAF_FRAMES };
        if run.frames >= enough {
            let served = world.when(window.clone(), |epoch| self.both_owed(epoch));
            if served.length() == window.end - window.start && world.cut_short(&served) {
                findings.violate(Promise::Progress, self.describe(run, ", to the end"));
            }
        }
    }

    fn both_owed(&self, epoch: &Period) -> bool {
        [self.speaker, self.listener].iter().all(|&who| epoch.peers[who].is_owed_progress())
    }

    fn is_rough(&self, window: Range<Micros>) -> bool {
        [self.speaker, self.listener]
            .iter()
            .any(|&who| self.case.cast[who].rough.touches(window.clone()))
    }

    fn describe(&self, run: &MissedRun, remark: &str) -> String {
        let Case { script, cast, .. } = self.case;
        let (listener, speaker) = (cast[self.listener].peer, cast[self.speaker].peer);
        let (ms, from, until) =
            (run.length() / MS, script.clock(run.from), script.clock(run.until));
        let gap =
            format!("peer {listener} missed {ms} ms of peer {speaker}, from {from} to {until}");
        if run.length() < EXPLAINED_GAP {
            return gap + remark;
        }
        let pair = (self.speaker, self.listener);
        let cause = cause::likely(self.case, pair, run.from..run.until, run.frames as usize);
        format!("{gap}{remark}; likely cause: {cause}")
    }
}

impl MissedRun {
    fn length(&self) -> Micros {
        Micros::from(self.frames) * FRAME
    }

    fn extend(&mut self, captured: Micros, longest: &mut MissedRun) {
        let from = if self.frames == 0 { captured } else { self.from };
        *self = MissedRun { from, until: captured + FRAME, frames: self.frames + 1 };
        if self.frames > longest.frames {
            *longest = *self;
        }
    }
}

fn count_played(delay: Micros, findings: &mut Findings) {
    let units = delay.max(0) as usize / DELAY_UNIT_US as usize;
    if findings.delays.len() <= units {
        findings.delays.resize(units + 1, 0);
    }
    findings.delays[units] += 1;
    findings.frames_played += 1;
}
