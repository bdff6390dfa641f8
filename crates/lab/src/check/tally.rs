//! Adds up the findings of all calls, and what the peers sent, into the report.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::Micros;
use super::findings::{Findings, Measure, Timing};
use super::script::Script;
use super::witness::Life;
use crate::record::CallPlan;
use crate::record::entry::{DELAY_UNIT_US, RecordEntry};
use crate::report::{
    Figure, Histogram, KindLoad, NewSeat, RunReport, Slow, Spread, Stages, Timed, Violation,
};

const SLOWEST: usize = 10;

type Calls<'a> = [(&'a CallPlan, &'a Findings)];

/// What one peer's records say that concerns no one call.
#[derive(Default)]
struct Totals<'a> {
    packets: u64,
    bytes: u64,
    loads: BTreeMap<(u8, bool), KindLoad>,
    rare: BTreeMap<&'a str, u64>,
}

pub fn report(script: &Script, lives: &[Vec<Life>], findings: Vec<Findings>) -> RunReport {
    let log = script.log;
    let calls: Vec<_> = log.calls.iter().zip(&findings).collect();
    let mut report = RunReport::empty(log.calls.iter().map(|call| call.group.as_str()));
    report.failures.clone_from(&log.failures);
    for (plan, found) in &calls {
        let call = &plan.name;
        report.violations.extend(found.violations.iter().map(|(promise, detail)| Violation {
            promise: *promise,
            call: call.clone(),
            detail: detail.clone(),
        }));
        let named = |text: &String| format!("{}: {text}", call.escape_debug());
        report.failures.extend(found.failures.iter().map(named));
        report.evicted.extend(found.evicted.iter().map(named));
        report.dropped_late.extend(found.dropped_late.iter().map(named));
        report.frames_due += found.frames_due;
        report.frames_played += found.frames_played;
        report.views += found.views;
        report.refused += found.refused;
        report.notes_refused += found.notes_refused;
        report.checked += &found.checked;
    }
    report.false_evictions = report.evicted.len() as u64;
    report.late_drops = report.dropped_late.len() as u64;
    report.played_percent = ratio(100 * report.frames_played, report.frames_due);
    let sum = |count: fn(&Findings) -> u64| findings.iter().map(count).sum::<u64>();
    report.mute_percent = ratio(100 * sum(|it| it.frames_mute), sum(|it| it.frames_in_reach));
    report.transmissions_heard = sum(|it| it.holes.transmissions);
    let holes: f64 = findings.iter().map(|it| it.holes.holes).sum();
    report.holes_per_100 = ratio(100, report.transmissions_heard).map(|share| share * holes);
    let held = ratio(100 * sum(|it| it.frames_held), sum(|it| it.frames_captured));
    report.held_percent = held.unwrap_or_default();
    let last_held = findings.iter().filter_map(|found| found.last_held).max();
    report.last_held_s = last_held.map_or(0.0, |at| script.seconds(at));
    add_times(&mut report, script, &calls);
    add_costs(&mut report, script, lives);
    report.hold_to(&log.expect);
    report
}

fn add_times(report: &mut RunReport, script: &Script, calls: &Calls) {
    report.timed = timed(calls);
    for (group, figures) in &mut report.by_call {
        let calls: Vec<_> =
            calls.iter().copied().filter(|(plan, _)| plan.group == *group).collect();
        *figures = timed(&calls);
    }
    report.unfinished_ms =
        figure(samples(calls, &[Measure::Unfinished]).map(|(_, sample)| sample.micros));
    [report.alert_ms, report.late_alert_ms, report.text_ms] =
        [Measure::Alert, Measure::LateAlert, Measure::Text]
            .map(|field| figure(samples(calls, &[field]).map(|(_, sample)| sample.micros)));
    [report.order_ms, report.late_order_ms, report.order_count_ms] =
        [Measure::Order, Measure::LateOrder, Measure::OrderCount]
            .map(|field| figure(samples(calls, &[field]).map(|(_, sample)| sample.micros)));
    let on_air = samples(calls, &[Measure::Join, Measure::Merge]);
    report.on_air_samples_ms = on_air.map(|(_, sample)| sample.micros as f64 / 1000.0).collect();
    for (kind, times) in &mut report.on_air_by_kind {
        let of_kind = calls.iter().filter_map(|(_, found)| found.by_kind.get(kind.as_str()));
        *times = figure(of_kind.flatten().copied());
    }
    add_seats(report, script, calls);
    let steps = script.log.steps.iter().filter(|step| step.at >= script.log.started);
    report.lab_lag_ms = figure(steps.map(|step| (step.at - step.due).as_micros() as Micros));
    for (name, fields) in [
        ("on_air_ms", &[Measure::Join, Measure::Merge][..]),
        ("whole_wait_ms", &[Measure::WholeWait]),
        ("remove_ms", &[Measure::Remove]),
        ("drop_ms", &[Measure::Drop]),
        ("rekey_ms", &[Measure::Rekey]),
        ("gap_ms", &[Measure::Gap]),
        ("silence_ms", &[Measure::Silence]),
        ("frozen_ms", &[Measure::Frozen]),
        ("mute_ms", &[Measure::Mute]),
        ("unfinished_ms", &[Measure::Unfinished]),
        ("alert_ms", &[Measure::Alert]),
        ("late_alert_ms", &[Measure::LateAlert]),
        ("text_ms", &[Measure::Text]),
        ("order_ms", &[Measure::Order]),
        ("order_count_ms", &[Measure::OrderCount]),
    ] {
        let mut slowest: Vec<_> =
            samples(calls, fields).filter(|(_, sample)| sample.micros > 0).collect();
        slowest.sort_by_key(|(_, sample)| -sample.micros);
        let slowest = slowest.into_iter().take(SLOWEST).map(|(plan, sample)| Slow {
            ms: sample.micros as f64 / 1000.0,
            call: plan.name.clone(),
            peer: sample.peer,
            at_s: script.seconds(sample.at),
            detail: sample.detail.clone(),
        });
        report.slowest.insert(name.into(), slowest.collect());
    }
}

fn add_seats(report: &mut RunReport, script: &Script, calls: &Calls) {
    let all = calls.iter().flat_map(|(plan, it)| it.entrances.iter().map(move |it| (plan, it)));
    let [proposed, chosen, saved, on_air] =
        [0, 1, 2, 3].map(|stage| figure(all.clone().map(|(_, (_, it))| it.stages[stage])));
    report.on_air_stages = Stages { proposed, chosen, saved, on_air };
    let ms = |micros: Micros| micros as f64 / 1000.0;
    let seats = all.map(|(plan, (kind, it))| NewSeat {
        call: plan.name.clone(),
        peer: it.peer,
        leader: it.leader,
        kind: kind.to_string(),
        at_s: script.seconds(it.at),
        queued_ms: ms(it.queued),
        stages_ms: it.stages.map(ms),
        disk_ms: ms(it.disk),
    });
    report.new_seats = seats.collect();
}

fn timed(calls: &Calls) -> Timed {
    let of = |fields: &[Measure]| figure(samples(calls, fields).map(|(_, sample)| sample.micros));
    let mut delays = Histogram::default();
    for (units, &times) in calls.iter().flat_map(|(_, found)| found.delays.iter().enumerate()) {
        delays.add(units as u64 * DELAY_UNIT_US, times);
    }
    Timed {
        join_ms: of(&[Measure::Join]),
        merge_ms: of(&[Measure::Merge]),
        on_air_ms: of(&[Measure::Join, Measure::Merge]),
        whole_wait_ms: of(&[Measure::WholeWait]),
        remove_ms: of(&[Measure::Remove]),
        drop_ms: of(&[Measure::Drop]),
        rekey_ms: of(&[Measure::Rekey]),
        gap_ms: of(&[Measure::Gap]),
        silence_ms: of(&[Measure::Silence]),
        frame_delay_ms: delays.figure(),
        frozen_ms: of(&[Measure::Frozen]),
        mute_ms: of(&[Measure::Mute]),
    }
}

fn samples<'a>(
    calls: &'a Calls,
    fields: &[Measure],
) -> impl Iterator<Item = (&'a CallPlan, &'a Timing)> {
    let all =
        calls.iter().flat_map(|(plan, found)| found.samples.iter().map(|sample| (*plan, sample)));
    all.filter(|(_, sample)| fields.contains(&sample.field))
}

fn add_costs(report: &mut RunReport, script: &Script, lives: &[Vec<Life>]) {
    let totals: Vec<_> = lives.par_iter().map(|lives| totals(script, lives)).collect();
    let played = report.frames_played;
    report.packets_per_frame = ratio(totals.iter().map(|peer| peer.packets).sum(), played);
    report.bytes_per_frame = ratio(totals.iter().map(|peer| peer.bytes).sum(), played);
    report.cpu_us_per_frame = script.log.cpu_us.and_then(|cpu| ratio(cpu, played));
    report.peer_pss_mb = spread(script.log.pss_kb.iter().map(|kb| *kb as f64 / 1024.0));
    let duration = (script.ended - script.started).max(0) as u64;
    report.packets_per_s =
        ratio(1_000_000 * totals.iter().map(|it| it.packets).sum::<u64>(), duration);
    add_traffic(report, script, &totals);
    let senders = totals.iter().filter(|peer| peer.packets > 0);
    report.uplink_kbit = spread(senders.filter_map(|peer| ratio(8_000 * peer.bytes, duration)));
    for (path, times) in totals.iter().flat_map(|peer| &peer.rare) {
        *report.rare.entry(path.to_string()).or_default() += times;
    }
}

fn add_traffic(report: &mut RunReport, script: &Script, totals: &[Totals]) {
    report.radios.clone_from(&script.log.radios);
    report.radios.sort_by(|a, b| b.air_percent.total_cmp(&a.air_percent));
    report.air_percent = report
        .radios
        .first()
        .filter(|_| script.ended > script.started)
        .map(|radio| radio.air_percent);
    report.radio_drops = report.radios.iter().map(|it| it.queue_drops + it.backhaul_drops).sum();
    let mut loads = BTreeMap::new();
    for sent in totals.iter().flat_map(|peer| peer.loads.values()) {
        let sum = KindLoad::among(&mut loads, sent.first_byte, sent.multicast);
        (sum.packets, sum.bytes) = (sum.packets + sent.packets, sum.bytes + sent.bytes);
    }
    for carried in report.radios.iter().flat_map(|radio| &radio.traffic) {
        let sum = KindLoad::among(&mut loads, carried.first_byte, carried.multicast);
        (sum.air_ms, sum.dropped) = (sum.air_ms + carried.air_ms, sum.dropped + carried.dropped);
    }
    report.traffic = loads.into_values().collect();
}

fn totals<'a>(script: &Script, lives: &[Life<'a>]) -> Totals<'a> {
    let mut totals = Totals::default();
    for (at, entry) in lives.iter().flat_map(Life::entries) {
        match entry {
            RecordEntry::Traffic { first_byte, multicast, packets, bytes }
                if (script.started..=script.ended).contains(&at) =>
            {
                totals.packets += packets;
                totals.bytes += bytes;
                let sum = KindLoad::among(&mut totals.loads, first_byte, multicast);
                (sum.packets, sum.bytes) = (sum.packets + packets, sum.bytes + bytes);
            }
            RecordEntry::Rare(path) => *totals.rare.entry(path).or_default() += 1,
            _ => {}
        }
    }
    totals
}

fn figure(micros: impl Iterator<Item = Micros>) -> Figure {
    micros.map(|micros| micros.max(0) as u64).collect::<Histogram>().figure()
}

fn spread(values: impl Iterator<Item = f64>) -> Spread {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let median = values.len().saturating_sub(1) / 2;
    Spread { p50: values.get(median).copied(), max: values.last().copied() }
}

fn ratio(amount: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| amount as f64 / whole as f64)
}
