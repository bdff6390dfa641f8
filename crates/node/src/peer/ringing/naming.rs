//! Whom a typed name means. People type part of a name, and leave out what their keyboard lacks.

use muster_link::Name;
use muster_org::Credential;

/// Of a longer name, only so many words can be rung by themselves: each costs every knock a try.
const MAX_WORDS: usize = 5;

/// How well what was typed fits somebody, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    Part,
    Whole,
    /// To the letter, and so nobody else's.
    Callsign,
}

/// With `by_callsign`, what was typed is known to be a callsign, and so is taken for nobody's name.
pub fn fit(who: &Credential, typed: &Name, by_callsign: bool) -> Option<Fit> {
    match handles(who).iter().position(|handle| *handle == Name::plain(typed.as_str()))? {
        _ if who.callsign.folded() == typed.folded() => Some(Fit::Callsign),
        1.. if by_callsign => None,
        ..3 => Some(Fit::Whole),
        _ => Some(Fit::Part),
    }
}

/// All that rings somebody, in plain form: the callsign, the name, both as the screens show them,
/// and then each run of the name's words, and the first with the last.
pub fn handles(who: &Credential) -> Vec<String> {
    let [callsign, name] = [&who.callsign, &who.name].map(|it| Name::plain(it.as_str()));
    let mut handles =
        vec![callsign, name.clone(), Name::plain(&format!("{} {}", who.name, who.callsign))];
    let words: Vec<_> = name.split(' ').take(MAX_WORDS).collect();
    let ends = format!("{} {}", words[0], name.rsplit(' ').next().unwrap_or_default());
    let runs = (1..=MAX_WORDS).flat_map(|length| words.windows(length));
    for part in runs.map(|run| run.join(" ")).chain((words.len() > 2).then_some(ends)) {
        if !handles.contains(&part) {
            handles.push(part);
        }
    }
    handles
}
