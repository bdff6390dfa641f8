//! A pipe's source, a millisecond at a time. Each block holds the time at which it was captured.

use muster_voice::{BLOCK, Intake};

use crate::signal::at;

const START: usize = 1_000;

/// When each block that was sent had been captured, and how much later it was sent. `writes` gives
/// the capture times of the blocks that arrive in a millisecond.
fn send(seconds: usize, mut writes: impl FnMut(usize) -> Vec<usize>) -> Vec<(usize, usize)> {
    let (mut intake, mut sent, mut due) = (Intake::new(at(START)), Vec::new(), 0);
    for now in 0..seconds * 1_000 {
        for captured in writes(now) {
            intake.push(at(START + now), [(START + captured) as f32; BLOCK]);
        }
        if let Some((stamp, block)) = (now >= due).then(|| intake.pop()).flatten() {
            let captured = block[0] as usize;
            assert!(stamp <= at(captured), "sound of {captured} ms passes for {stamp:?}");
            sent.push((captured - START, (now + START).saturating_sub(captured)));
            due = now + 10;
        }
    }
    sent
}

/// A source that captures whenever it is `open`, and writes what it has whenever it `flushes`.
fn live(
    open: impl Fn(usize) -> bool,
    flushes: impl Fn(usize, usize) -> bool,
) -> impl FnMut(usize) -> Vec<usize> {
    let mut held = Vec::new();
    move |now| {
        held.extend((now >= 10 && now % 10 == 0 && open(now)).then(|| now - 10));
        if flushes(now, held.len()) { std::mem::take(&mut held) } else { Vec::new() }
    }
}

#[test]
fn the_delay_of_a_stall_is_gone_within_two_seconds() {
    for stall in [100, 500, 2_000, 30_000] {
        let end = 3_000 + stall;
        let sent = send(40, live(|_| true, |now, _| !(3_000..end).contains(&now)));
        let after = sent.iter().filter(|(captured, delay)| captured + delay > end + 2_000);
        assert!(after.map(|(_, delay)| *delay).max().unwrap() <= 70, "{stall}");
    }
}

#[test]
fn a_source_that_runs_fast_builds_no_delay() {
    let mut written = 0;
    let sent = send(60, |now| {
        let is_due = now >= 10 && now * 101 / 1_000 > written;
        written += usize::from(is_due);
        Vec::from_iter(is_due.then(|| now - 10))
    });
    assert!(sent.iter().all(|(_, delay)| *delay <= 90));
    assert!(sent.len() >= 5_990);
}

#[test]
fn a_source_that_pauses_and_writes_in_lumps_is_sent_whole() {
    for lump in [1, 13, 51, 200] {
        let open = |now| !(3_300..9_000).contains(&now) && now < 20_000;
        let sent = send(30, live(open, |now, held| held == lump || now == 20_000));
        let captured = (10..30_000).step_by(10).filter(|now| open(*now)).map(|now| now - 10);
        assert!(sent.iter().map(|(captured, _)| *captured).eq(captured), "{lump}");
    }
}

#[test]
fn a_backlog_with_which_a_source_begins_never_passes_for_new() {
    for blocks in [20, 600, 6_000] {
        let began = START + 100_000;
        let mut held = (1..=blocks).rev().map(|behind| began - 10 * behind).peekable();
        let mut intake = Intake::new(at(began));
        for now in (began..).step_by(10).take(blocks) {
            while let Some(captured) = held.next_if(|_| intake.has_room()) {
                intake.push(at(now), [captured as f32; BLOCK]);
            }
            assert!(now > began || intake.is_ahead(at(now)) == (blocks > 100));
            let (dated, block) = intake.pop().unwrap();
            assert!(dated <= at(block[0] as usize), "{blocks}: {dated:?}");
        }
    }
}

#[test]
fn a_live_source_s_backlog_does_not_pass_for_new() {
    // It catches up in two writes, or had a backlog at the start. It falls silent at `end`.
    for (stall, step, end) in
        [(3_000..9_080, 9_000, 9_080), (3_000..9_080, 9_000, 20_000), (0..6_000, 0, 6_000)]
    {
        let begins = if stall.start == 0 { stall.end } else { 0 };
        let (mut intake, mut held) = (Intake::new(at(START + begins)), Vec::new());
        for now in (10..20_000).step_by(10) {
            held.push(if now <= end { (START + now - 10) as f32 } else { 0.0 });
            let count = if !stall.contains(&now) { held.len() } else { usize::from(now == step) };
            held.drain(..count).for_each(|it| intake.push(at(START + now), [it; BLOCK]));
            let sent = intake.pop().filter(|it| it.1[0] > 0.0 && now > stall.end);
            if let Some((dated, block)) = sent {
                assert!(dated <= at(block[0] as usize), "{} passes for {dated:?}", block[0]);
                let is_shed = end == 20_000 && now > stall.end + 1_200;
                assert!(!is_shed || START + now - (block[0] as usize) < 100, "{now}");
            }
        }
    }
}

#[test]
fn nor_does_that_of_one_which_keeps_to_real_time_for_a_while_before_it_catches_up() {
    let (mut intake, mut held, mut checked) = (Intake::new(at(START)), Vec::new(), 0);
    for now in (10..20_000).step_by(10) {
        held.push(if now <= 10_000 { (START + now - 10) as f32 } else { 0.0 });
        let count = match now {
            3_000..9_000 => 0,
            9_000..9_800 => 1,
            _ => held.len(),
        };
        held.drain(..count).for_each(|it| intake.push(at(START + now), [it; BLOCK]));
        if let Some((dated, block)) = intake.pop().filter(|it| it.1[0] > 0.0 && now >= 9_800) {
            assert!(dated <= at(block[0] as usize), "{} passes for {dated:?}", block[0]);
            checked += 1;
        }
    }
    assert!(checked > 100, "{checked}");
}

#[test]
fn a_source_that_falls_behind_and_stays_so_does_not_pass_for_new() {
    // From 3 s on it writes `lump` blocks in every `period`, until it is 2.4 s behind.
    for (lump, period) in [(2, 50), (1, 14), (1, 300), (20, 500)] {
        let (mut written, mut due) = (0, 10);
        let sent = send(50, |now| {
            if now < due {
                return Vec::new();
            }
            let is_starved = now >= 3_000 && now - 10 * written < 2_400;
            let count = if is_starved { lump.min(now / 10 - written) } else { 1 };
            (written, due) = (written + count, now + if is_starved { period } else { 10 });
            Vec::from_iter((written - count..written).map(|block| 10 * block))
        });
        assert!(sent.last().unwrap().1 >= 2_400, "{lump} in {period}");
    }
}

#[test]
fn neither_a_slow_clock_nor_pauses_age_a_source_s_sound_without_end() {
    let age_at_the_end = |gives: fn(usize) -> bool| {
        let (mut intake, mut age) = (Intake::new(at(START)), Default::default());
        for now in (10..600_000).step_by(10).filter(|now| gives(*now)) {
            intake.push(at(START + now), [0.5; BLOCK]);
            intake.pop().inspect(|(dated, _)| age = at(START + now) - *dated);
        }
        age.as_millis()
    };
    assert!(age_at_the_end(|now| now % 10_000 != 0) <= 110);
    assert!(age_at_the_end(|now| now % 3_000 >= 600) <= 50);
}

/// How old the oldest sound after the first 10 s counts as, from a source that writes `lump` blocks
/// at a time for `on` ms and then nothing for `off`.
fn worst_age(lump: usize, on: usize, off: usize) -> u128 {
    let (mut intake, mut worst) = (Intake::new(at(START)), 0);
    for now in (10..120_000).step_by(10) {
        let within = (now - 10) % (on + off) + 10;
        if within <= on && within.is_multiple_of(10 * lump) {
            (0..lump).for_each(|_| intake.push(at(START + now), [0.5; BLOCK]));
        }
        if let Some((dated, _)) = intake.pop().filter(|_| now > 10_000) {
            worst = worst.max((at(START + now) - dated).as_millis());
        }
    }
    worst
}

#[test]
fn the_short_pauses_of_a_squelched_source_do_not_add_up() {
    for (lump, on) in [(1, 240), (2, 240), (2, 600), (6, 600), (10, 2_000)] {
        for off in [60, 100, 300, 490] {
            let age = worst_age(lump, on, off);
            assert!(age <= off as u128 + 150, "{lump}, {on}, {off}: {age} ms");
        }
    }
}

#[test]
fn no_source_s_losses_cost_a_newcomer_much_over_three_seconds() {
    for (lump, on, off) in [(1, 10, 390), (2, 100, 20), (20, 200, 300)] {
        let age = worst_age(lump, on, off);
        assert!(age <= (3_050 + on + off) as u128, "{lump}, {on}, {off}: {age} ms");
    }
}
