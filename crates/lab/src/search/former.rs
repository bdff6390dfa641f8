//! Episodes in which a former member turns on those whom it has left.

use super::faults::Fault;
use super::invent::Sketch;
use crate::scenario::Peers;

pub(super) const ANY_CALL: &[Fault] = &[theft];
pub(super) const ON_A_CHANNEL: &[Fault] = &[theft, lure, lure, next_morning];

/// A member is cut off, and so does not learn that another has gone. A thief has that one's disk.
fn theft(draft: &mut Sketch) {
    let (laggard, gone) = two_members(draft);
    let who = if draft.chance(0.5) { "leader".into() } else { gone.to_string() };
    let deed = draft.pick(&["leave", "expel"]);
    part(draft, &[&[laggard]]);
    // One who sleeps through it has not begun a ballot of its own, and can still vote in round 0.
    if draft.chance(0.4) {
        draft.step(0, format_args!("do = 'pause', who = {laggard}"));
    }
    draft.step_within(100, format_args!("do = 'snapshot', who = '{who}'"));
    draft.now += 100 + draft.gap();
    draft.step_within(100, format_args!("do = '{deed}', who = 'last'"));
    draft.now += draft.range(600..1_500);
    draft.step_within(100, format_args!("do = 'steal', who = 'last'"));
    draft.step(0, format_args!("do = 'resume', who = {laggard}"));
    heal(draft);
}

/// An expelled member opens a call beside one who is cut off, and who may or may not know of the bar.
fn lure(draft: &mut Sketch) {
    let (laggard, barred) = two_members(draft);
    if draft.chance(0.5) {
        part(draft, &[&[laggard]]);
        draft.now += draft.gap();
    }
    draft.step(0, format_args!("do = 'expel', call = 'ops', who = {barred}"));
    draft.now += draft.range(600..1_500);
    part(draft, &[&[laggard], &[barred]]);
    draft.step(0, format_args!("do = 'open', call = 'ops', who = {barred}"));
    draft.now += draft.range(1_200..2_500);
    part(draft, &[&[laggard, barred]]);
    heal(draft);
}

/// Everybody hangs up after an expulsion. They come back, and anybody opens the channel.
fn next_morning(draft: &mut Sketch) {
    let (opener, barred) = two_members(draft);
    let others: Peers = (0..draft.peers).filter(|&peer| peer != barred).collect();
    draft.step(0, format_args!("do = 'expel', call = 'ops', who = {barred}"));
    draft.now += draft.range(600..1_500);
    draft.step(0, format_args!("do = 'leave', call = 'ops', who = '{others}'"));
    draft.now += draft.range(600..2_000);
    if draft.chance(0.5) {
        draft.step(0, format_args!("do = 'restart', who = '{others}'"));
    }
    draft.step(0, format_args!("do = 'join', call = 'ops', who = '{others}'"));
    draft.step(0, format_args!("do = 'restart', who = {barred}"));
    let opener = draft.pick(&[opener, barred]);
    draft.step(100, format_args!("do = 'open', call = 'ops', who = {opener}"));
    draft.now += draft.range(500..3_000);
}

pub(super) fn two_members(draft: &mut Sketch) -> (usize, usize) {
    let first = draft.range(0..draft.members);
    (first, (first + draft.range(1..draft.members)) % draft.members)
}

/// Splits each of these groups from the others, and from everybody else.
pub(super) fn part(draft: &mut Sketch, groups: &[&[usize]]) {
    let rest: Vec<_> = (0..draft.peers).filter(|peer| !groups.concat().contains(peer)).collect();
    let quoted = |side: &[usize]| format!("'{}'", side.iter().copied().collect::<Peers>());
    let sides: Vec<_> = groups.iter().copied().chain([&rest[..]]).map(quoted).collect();
    draft.step(0, format_args!("do = 'split', sides = [{}]", sides.join(",")));
}

/// Half the time, other faults begin before that.
fn heal(draft: &mut Sketch) {
    let after = draft.range(1_500..4_500);
    draft.step(after, format_args!("do = 'heal'"));
    draft.now += draft.pick(&[0, after]);
}
