//! Episodes in which somebody hangs up, or does not, out of the sight of a text's author. Chance alone
//! seldom lines those steps up.

use super::former::{part, two_members};
use super::invent::Sketch;

pub(super) fn text_beside_a_leaver(draft: &mut Sketch) {
    let (author, reader) = two_members(draft);
    let others = Vec::from_iter((0..draft.members).filter(|it| ![author, reader].contains(it)));
    let half = |first: usize| [&[first], &others[..others.len() / 2]].concat();
    act(draft, "join", reader);
    draft.now += 1_500;
    draft.step(0, format_args!("do = 'snapshot', who = {reader}"));
    match draft.range(0..5) {
        0 | 1 => part(draft, &[&[author]]),
        2 => part(draft, &[&half(author)]),
        3 => part(draft, &[&half(author), &[reader]]),
        _ => part(draft, &[&[author, reader]]),
    }
    draft.now += draft.range(0..4_000);
    if draft.chance(0.25) {
        act(draft, "regroup", reader);
        draft.now += draft.range(500..3_000);
    }
    let mut deeds = [("leave", reader), ("text", author)];
    draft.chance(0.2).then(|| deeds.reverse());
    for (deed, who) in deeds {
        (deed == "text" || draft.chance(0.8)).then(|| act(draft, deed, who));
        draft.now += draft.range(200..6_000);
    }
    if draft.chance(0.4) {
        draft.step(0, format_args!("do = 'heal'"));
        draft.now += draft.range(0..6_000);
    } else if draft.chance(0.5) {
        part(draft, &[&[author, reader]]);
    }
    if draft.chance(0.6) {
        let disk = draft.pick(&["intact", "old", "old", "empty"]);
        draft.step(0, format_args!("do = 'restart', who = {reader}, disk = '{disk}'"));
    }
    act(draft, "join", reader);
    draft.now += draft.range(1_000..4_000);
    if draft.chance(0.5) {
        let who = draft.pick(&[author, reader]);
        act(draft, "regroup", who);
        draft.now += draft.range(1_000..4_000);
    }
    draft.step(0, format_args!("do = 'heal'"));
    draft.now += draft.range(2_000..6_000);
}

fn act(draft: &mut Sketch, deed: &str, who: usize) {
    draft.step(0, format_args!("do = '{deed}', call = 'ops', who = {who}"));
}
