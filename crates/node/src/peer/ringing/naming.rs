//! Whom a typed name means. People type part of a name, and leave out what their keyboard lacks.

use muster_base::Name;
use muster_org::Credential;

/// Of a longer name, only so many words can be rung by themselves: each costs every knock a try.
const MAX_WORDS: usize = 5;

/// How well what was typed fits somebody, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    /// One word of a longer name. Somebody who is out of reach may have it too, or for a callsign.
    Word,
    Part,
    Whole,
    /// To the letter, and so nobody else's.
    Callsign,
}

/// Whether what was typed is a callsign that the device knows, least sure first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Known {
    #[default]
    No,
    /// But for accents or marks. It is then taken for nobody's name.
    Nearly,
    /// It is then taken for no other callsign either.
    ToTheLetter,
}

impl Known {
    pub fn among(callsigns: impl Iterator<Item = Name>, typed: &Name) -> Self {
        let (folded, plain) = (typed.folded(), Name::plain(typed.as_str()));
        let known = |callsign: Name| match () {
            _ if callsign.folded() == folded => Self::ToTheLetter,
            _ if Name::plain(callsign.as_str()) == plain => Self::Nearly,
            _ => Self::No,
        };
        callsigns.map(known).max().unwrap_or_default()
    }
}

pub fn fit(who: &Credential, typed: &Name, known: Known) -> Option<Fit> {
    match handles(&who.callsign, &who.name)
        .iter()
        .position(|handle| *handle == Name::plain(typed.as_str()))?
    {
        _ if who.callsign.folded() == typed.folded() => Some(Fit::Callsign),
        _ if known == Known::ToTheLetter => None,
        1.. if known == Known::Nearly => None,
        ..3 => Some(Fit::Whole),
        _ if typed.as_str().contains(' ') => Some(Fit::Part),
        _ => Some(Fit::Word),
    }
}

/// All that rings somebody, in plain form: the callsign, the name, both as the screens show them,
/// and then each run of the name's words, and the first with the last.
pub fn handles(callsign: &Name, name: &Name) -> Vec<String> {
    let both = Name::plain(&format!("{name} {callsign}"));
    let [callsign, name] = [callsign, name].map(|it| Name::plain(it.as_str()));
    let mut handles = vec![callsign, name.clone(), both];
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
