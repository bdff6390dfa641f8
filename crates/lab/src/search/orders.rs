//! Orders among a seed's faults. They have dice of their own, and leave the faults as they are.

use super::invent::Sketch;
use super::notes::LINGER;
use crate::scenario::Peers;

/// Spreads them over the whole of a finished scenario. Gives who may send them.
pub(super) fn scatter(draft: &mut Sketch, until: u32) -> Peers {
    let guests = draft.guests.clone().unwrap_or_default();
    let holders = Vec::from_iter((0..draft.members).filter(|it| !guests.contains(*it)));
    let dispatchers = [draft.pick(&holders), draft.pick(&holders)];
    for _ in 0..draft.range(2..8) {
        draft.now = draft.range(0..=until);
        let (who, [for_all, voice, replaces]) =
            (draft.pick(&dispatchers), [0.7, 0.2, 0.3].map(|it| draft.chance(it)));
        let keys = format!("voice = {voice}, replaces = {replaces}");
        let to = if for_all { "" } else { ", call = 'ops'" };
        draft.step(0, format_args!("do = 'order', who = {who}, {keys}{to}"));
        for _ in 0..draft.range(0..3) {
            draft.now += draft.gap();
            let who =
                if draft.chance(0.5) { draft.some(draft.peers) } else { Peers::all(draft.peers) };
            acknowledge(draft, who);
        }
        if draft.chance(0.3) {
            let (after, who) = (draft.gap(), draft.pick(&dispatchers));
            draft.step(after, format_args!("do = 'cancel_order', who = {who}"));
        }
    }
    draft.now = until + 1_000;
    acknowledge(draft, Peers::all(draft.peers));
    draft.lasts(LINGER);
    std::collections::BTreeSet::from(dispatchers).into_iter().collect()
}

fn acknowledge(draft: &mut Sketch, who: Peers) {
    draft.step(0, format_args!("do = 'acknowledge_order', who = '{who}'"));
}
