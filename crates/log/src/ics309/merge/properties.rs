//! Whatever the clocks, absences and order of the logs, each thing that any log has stands exactly once.

use muster_node::Random;
use serde_json::{Value, json};

use super::*;

const START_MS: i64 = 1_800_000_000_000;

/// Something that was said, or a view, at so many milliseconds.
struct Thing {
    at: i64,
    row: Value,
}

fn below(random: &mut Random, bound: u32) -> i64 {
    (u32::from_le_bytes(random.bytes()) % bound).into()
}

/// One person's traffic, which is all alike. Their device restarts now and then.
fn traffic(random: &mut Random) -> Vec<Thing> {
    let (mut at, mut voice, mut born) = (0, 0, 0);
    let thing = |number: u32| {
        at += 2_300 + 20 * below(random, 100);
        if below(random, 6) == 0 {
            (voice, born) = (voice + 1, at);
        }
        let (id, first) = (format!("{number:016x}"), (at - born) / 20);
        let frames = json!({"voice": voice, "first": first, "last": first + 49});
        let mut row = match below(random, 5) {
            0 => json!({"event": "joined", "view": number + 2}),
            1 => json!({"event": "text", "text": "Gave 10 mg", "id": id}),
            2 => json!({"event": "alert", "state": "raised", "id": id}),
            _ => json!({"event": "spoke", "seconds": 1.0, "frames": frames}),
        };
        // The merge does not look at names, so this one tells which thing an entry is.
        row["name"] = number.to_string().into();
        Thing { at, row }
    };
    (0..60).map(thing).collect()
}

/// The log of a device that comes and goes, stands still, restarts, and may have its clock set.
fn log(things: &[Thing], random: &mut Random, is_right: bool) -> Log {
    let (mut rows, mut is_away, mut error) = (Vec::new(), false, 0);
    let (mut run, mut boot, mut wakes) = (below(random, u32::MAX), 0, 0);
    for Thing { at, row } in things {
        match below(random, 20) {
            0..3 => is_away = !is_away,
            3 => (run, boot) = (below(random, u32::MAX), *at),
            4..6 if !is_right => error = below(random, 7_200_000) - 3_600_000,
            _ => {}
        }
        if below(random, 20) == 0 {
            wakes = wakes.max(at + below(random, 20_000));
        }
        let (late, seen) = (*at < wakes, wakes.max(at + below(random, 50)));
        let mut row = row.clone();
        let time = Timestamp::from_millisecond(START_MS + seen + error).unwrap();
        let more = json!({"time": time, "steady": [run, 1_000 * (seen - boot)], "late": late,
            "call": "ab".repeat(16), "call_name": "MED", "device": "01"});
        row.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        rows.extend((!is_away).then(|| serde_json::from_value::<Row>(row).unwrap()));
    }
    Log { rows, ..Log::default() }
}

#[test]
fn each_thing_stands_once_and_at_its_time_if_the_first_clock_is_right() {
    for seed in 0..=255 {
        let random = &mut Random::from_seed([seed; 32]);
        let (things, is_right) = (traffic(random), seed % 2 == 0);
        let logs =
            Vec::from_iter((0..=seed % 5).map(|at| log(&things, random, is_right && at == 0)));
        let number = |row: &Row| row.name.as_ref().unwrap().parse::<usize>().unwrap();
        let mut expected = BTreeMap::<_, usize>::new();
        for row in logs.iter().flat_map(|log| &log.rows).filter(|row| row.view.is_none()) {
            *expected.entry(number(row)).or_default() += 1;
        }
        let entries = merge(logs, None).0;
        let mut found = Vec::from_iter(entries.iter().map(|it| (number(&it.row), it.logs.len())));
        found.sort();
        assert_eq!(found, Vec::from_iter(expected), "seed {seed}");
        for entry in entries.iter().filter(|it| is_right && it.timing == Timing::Known) {
            let error = entry.time.as_millisecond() - START_MS - things[number(&entry.row)].at;
            assert!(error.abs() < 500, "seed {seed}: {error} ms");
        }
    }
}
