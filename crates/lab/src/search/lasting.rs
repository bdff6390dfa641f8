//! Faults that outlast the product's long timers, or are never put right. They follow a seed's other
//! episodes, and leave those as they are.

use rand::seq::SliceRandom;

use super::faults::{Fault, comings_and_goings, split_keys};
use super::invent::Sketch;
use crate::scenario::Peers;

pub(super) const EPISODES: &[Fault] =
    &[long_split, partial_heal, disk_stays_full, newcomers_die_together];

fn long_split(draft: &mut Sketch) {
    let keys = split_keys(draft);
    draft.step(0, format_args!("{keys}"));
    for _ in 0..draft.range(1..4) {
        draft.now += draft.range(12_000..30_000);
        life_goes_on(draft);
    }
    draft.now += draft.range(0..5_000);
    draft.step(0, format_args!("do = 'heal'"));
}

/// Three sides become two, or keep one dead pair between them, long before they are one.
fn partial_heal(draft: &mut Sketch) {
    if draft.peers < 3 {
        return long_split(draft);
    }
    let mut peers: Vec<_> = (0..draft.peers).collect();
    peers.shuffle(&mut draft.dice);
    let first = draft.range(1..draft.peers - 1);
    let second = draft.range(first + 1..draft.peers);
    let side = |peers: &[usize]| peers.iter().copied().collect::<Peers>();
    let [a, b, c] = [&peers[..first], &peers[first..second], &peers[second..]].map(side);
    draft.step(0, format_args!("do = 'split', sides = ['{a}','{b}','{c}']"));
    draft.now += draft.range(1_000..8_000);
    let (near, far) = match draft.chance(0.6) {
        true => (side(&peers[..second]), c),
        false => (side(&peers[..1]), side(&peers[second..=second])),
    };
    draft.step(0, format_args!("do = 'split', sides = ['{near}','{far}']"));
    draft.now += draft.gap();
    life_goes_on(draft);
    draft.step(14_000, format_args!("do = 'heal'"));
}

fn disk_stays_full(draft: &mut Sketch) {
    let who = if draft.chance(0.4) { "leader".into() } else { draft.some(2).to_string() };
    draft.step_within(600, format_args!("do = 'disk', who = '{who}', full = true"));
    for _ in 0..draft.range(1..4) {
        draft.now += draft.range(1_000..15_000);
        life_goes_on(draft);
    }
    if draft.chance(0.5) {
        let all = Peers::all(draft.peers);
        draft.step(5_000, format_args!("do = 'disk', who = '{all}', full = false"));
    }
}

/// They arrive in one vehicle, and it loses power for good while they are being seated.
fn newcomers_die_together(draft: &mut Sketch) {
    let first = draft.range(draft.members.div_ceil(2)..=draft.members);
    let aboard: Peers = (first..draft.peers).collect();
    draft.step(0, format_args!("do = 'leave', call = 'ops', who = '{aboard}'"));
    draft.now += 3_000;
    draft.step(0, format_args!("do = 'join', call = 'ops', who = '{aboard}'"));
    let after = draft.range(1..500);
    draft.step(after, format_args!("do = 'power_loss', who = '{aboard}'"));
}

fn life_goes_on(draft: &mut Sketch) {
    if draft.chance(0.6) {
        return comings_and_goings(draft);
    }
    let who = draft.some(2);
    draft.step(0, format_args!("do = 'restart', who = '{who}'"));
}
