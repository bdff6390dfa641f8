//! Episodes that befall a whole site.

use super::faults::Fault;
use super::invent::Sketch;
use crate::scenario::Peers;

pub(super) const EPISODES: &[Fault] = &[blocked, blocked, readdressed, storm];

/// Its link out is blocked for less than a drop takes, or for more. It may come back on new addresses.
fn blocked(draft: &mut Sketch) {
    let (site, lasts) = (some_site(draft), draft.range(300..5_000));
    let rest: Peers = (0..=draft.peers).filter(|&peer| !site.contains(peer)).collect();
    draft.step(0, format_args!("do = 'split', sides = ['{site}','{rest}']"));
    if draft.chance(0.3) {
        draft.step(lasts * 4 / 5, format_args!("do = 'move', who = '{site}'"));
    }
    draft.step(lasts, format_args!("do = 'heal'"));
    draft.now += lasts;
}

fn readdressed(draft: &mut Sketch) {
    let site = some_site(draft);
    draft.step(0, format_args!("do = 'move', who = '{site}'"));
}

/// Several on each side of its link restart, or hang up and come back, together.
fn storm(draft: &mut Sketch) {
    let who = draft.some(draft.members * 2 / 5);
    if draft.chance(0.5) {
        return draft.step(0, format_args!("do = 'restart', who = '{who}'"));
    }
    draft.step(0, format_args!("do = 'leave', call = 'ops', who = '{who}'"));
    draft.step(1_000, format_args!("do = 'join', call = 'ops', who = '{who}'"));
}

fn some_site(draft: &mut Sketch) -> Peers {
    let at = draft.range(0..draft.setting.sites.len());
    draft.setting.sites[at].clone()
}
