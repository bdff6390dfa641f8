//! Episodes for a call of card holders and guests: lost cards, and votes with many against.

use super::faults::{Fault, comings_and_goings, split_keys};
use super::invent::Sketch;
use crate::scenario::Peers;

pub(super) const EPISODES: &[Fault] = &[revocation, revocation_in_a_regroup, contested_vote];

/// From none to all but the founder. The intruder is always among them.
pub(super) fn choose(draft: &mut Sketch) -> Peers {
    let (share, intruder) = (draft.pick(&[0.1, 0.4, 0.7]), draft.peers);
    (1..=intruder).filter(|&peer| peer == intruder || draft.chance(share)).collect()
}

/// One card holder or a few are told, and half the time the guests stand by the lost device.
pub(super) fn revocation(draft: &mut Sketch) {
    let guests = draft.guests.clone().unwrap_or_default();
    let mut holders = Vec::from_iter((0..draft.peers).filter(|&peer| !guests.contains(peer)));
    if holders.len() < 2 {
        return;
    }
    let lost = holders.remove(draft.range(0..holders.len()));
    let first = draft.pick(&holders);
    let to: Peers = holders.into_iter().filter(|&it| it == first || draft.chance(0.2)).collect();
    let against = if draft.chance(0.5) { format!(", vote_no = '{guests}'") } else { String::new() };
    draft.step(0, format_args!("do = 'revoke', call = 'ops', who = {lost}, to = '{to}'{against}"));
}

fn revocation_in_a_regroup(draft: &mut Sketch) {
    let (keys, who) = (split_keys(draft), draft.range(0..draft.members));
    draft.step(0, format_args!("{keys}"));
    draft.now += draft.range(300..2_500);
    draft.step(0, format_args!("do = 'regroup', call = 'ops', who = {who}"));
    draft.now += draft.gap();
    revocation(draft);
    let after = draft.range(500..4_000);
    draft.step(after, format_args!("do = 'heal'"));
}

/// Any number say no, and some restart or hang up while the answers are on their way.
fn contested_vote(draft: &mut Sketch) {
    let (who, against) = (draft.some(1), draft.some(draft.peers));
    draft.step(0, format_args!("do = 'expel', call = 'ops', who = '{who}', vote_no = '{against}'"));
    draft.now += draft.gap();
    if draft.chance(0.5) {
        return comings_and_goings(draft);
    }
    let voters = draft.some(draft.members);
    draft.step(0, format_args!("do = 'restart', who = '{voters}'"));
}
