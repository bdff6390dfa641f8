//! Alerts and texts among a seed's faults. They have dice of their own, and leave the faults as they are.

use super::faults::Fault;
use super::invent::Sketch;

const ERRANDS: &[Fault] = &[alert, alert, cancel, acknowledge, texts, texts, texts, resend];
/// What is owed must arrive within the limit of `progress`, so the run outlasts that.
pub(super) const LINGER: u32 = 12_000;

/// Spreads errands over the whole of a finished scenario.
pub(super) fn scatter(draft: &mut Sketch, until: u32, has_rolls: bool) {
    for _ in 0..draft.range(4..25) {
        draft.now = draft.range(0..=until);
        draft.pick(ERRANDS)(draft);
    }
    for _ in 0..if has_rolls { draft.range(1..4) } else { 0 } {
        draft.now = draft.range(0..=until);
        let who = draft.some(1);
        draft.step(0, format_args!("do = 'roll_call', call = 'ops', who = '{who}'"));
    }
    draft.now = until;
    draft.lasts(LINGER);
}

fn alert(draft: &mut Sketch) {
    let who = draft.some(1);
    draft.step(0, format_args!("do = 'alert', call = 'ops', who = '{who}'"));
    if draft.chance(0.6) {
        draft.now += draft.gap();
        let next = draft.pick(&["cancel", "cancel", "alert"]);
        acknowledge(draft);
        draft.now += draft.gap();
        draft.step(0, format_args!("do = '{next}', call = 'ops', who = '{who}'"));
    }
}

fn cancel(draft: &mut Sketch) {
    by_some(draft, "cancel");
}

fn acknowledge(draft: &mut Sketch) {
    by_some(draft, "acknowledge");
}

fn resend(draft: &mut Sketch) {
    by_some(draft, "resend");
}

fn by_some(draft: &mut Sketch, errand: &str) {
    let who = draft.some(draft.peers);
    draft.step(0, format_args!("do = '{errand}', call = 'ops', who = '{who}'"));
}

fn texts(draft: &mut Sketch) {
    let who = draft.some(2);
    let (count, characters) = (draft.pick(&[1, 1, 2, 5]), draft.pick(&[1, 40, 40, 300, 1_000]));
    let keys = format!("count = {count}, characters = {characters}");
    draft.step(0, format_args!("do = 'text', call = 'ops', who = '{who}', {keys}"));
}
