//! All that is said of a [`Hearing`]. Words about sound come from the listeners and the voice, and
//! words about joining from the standing.

use super::{Got, Hearing, Press, Standing, Voice, Why};
use crate::wording::{Banner, Mood, VOTED_OUT};

const NO_MAJORITY: &str = "Nobody can join or be removed.";
const NO_CARRIER: &str = "No carrier";
/// The most channels that the button names. The tiles tell of all.
const MAX_NAMED: usize = 2;

/// The gravest thing that is true of a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Headline {
    Asking,
    HangingUp,
    VotedOut,
    OffTheAir,
    /// It has no seat, and some who were dropped with it hear it.
    DroppedOut,
    /// So many of so many share its key and are in touch, which is no majority.
    CutOff(usize, usize),
    Alone,
    OutOfTouch,
    NoVoice,
    ListeningOnly,
    NetworkFull,
    NotHeard,
    OnTheAir,
}

impl<Who> Hearing<Who> {
    pub fn headline(&self) -> Headline {
        let together =
            self.count(|why| matches!(why, None | Some(Why::NotListening | Why::Losing)));
        match (self.standing, self.voice) {
            (Standing::Joining, _) => Headline::Asking,
            (Standing::Leaving, _) => Headline::HangingUp,
            (Standing::VotedOut, _) => Headline::VotedOut,
            (Standing::Returning, _) if self.can_be_heard() => Headline::DroppedOut,
            (Standing::Returning, _) => Headline::OffTheAir,
            (Standing::NoMajority, _) if 2 * together <= self.seats() => {
                Headline::CutOff(together, self.seats())
            }
            _ if self.seats() == 1 => Headline::Alone,
            _ if self.present() == 1 => Headline::OutOfTouch,
            (_, Voice::NoSound) => Headline::NoVoice,
            (_, Voice::NoMicrophone) => Headline::ListeningOnly,
            (_, Voice::Held) => Headline::NetworkFull,
            _ if self.can_be_heard() => Headline::OnTheAir,
            _ => Headline::NotHeard,
        }
    }

    /// It is good only if somebody would hear, and nobody is lost, out of range or behind a lost carrier.
    fn mood(&self) -> Mood {
        let is_whole = self.lost.is_empty()
            && !self.lacks_carrier
            && self.standing == Standing::Seated
            && self.others.iter().all(|it| it.why_not != Some(Why::OutOfRange));
        match self.headline() {
            Headline::HangingUp => Mood::Calm,
            Headline::OnTheAir if is_whole => Mood::Good,
            Headline::CutOff(..) if !self.can_be_heard() => Mood::Bad,
            Headline::NotHeard if self.voice != Voice::Quiet => Mood::Bad,
            Headline::VotedOut
            | Headline::OffTheAir
            | Headline::OutOfTouch
            | Headline::NetworkFull => Mood::Bad,
            _ => Mood::Doubtful,
        }
    }

    /// `context` is why it waits for a seat, or else who besides people has one.
    pub fn banner(&self, context: &str) -> Banner {
        let (headline, is_heard) = (self.headline(), self.can_be_heard());
        let company = match (self.present(), self.seats()) {
            (present, seats) if present == seats => format!("{seats} in the call."),
            (present, seats) => format!("{present} of {seats} in touch."),
        };
        let nobody = "Nobody can hear you.";
        let outsiders = format!("{} can hear you, from outside the list.", self.listeners());
        let no_majority = if self.standing == Standing::NoMajority { NO_MAJORITY } else { "" };
        let lost =
            self.lost_count().into_iter().chain(self.lacks_carrier.then(|| NO_CARRIER.into()));
        let lost = Vec::from_iter(lost.map(|it| format!("{it}."))).join(" ");
        let reasons = self.reasons();
        let parts: &[&str] = match headline {
            Headline::HangingUp => &[],
            Headline::VotedOut => &[VOTED_OUT],
            Headline::Asking => &[context, if is_heard { "" } else { "Nobody hears you yet." }],
            Headline::OffTheAir | Headline::DroppedOut => &[
                if is_heard { &outsiders } else { "" },
                if context.is_empty() { "Going back into the call." } else { context },
            ],
            Headline::CutOff(..) => {
                &[if is_heard { "You can talk." } else { nobody }, no_majority, &reasons]
            }
            Headline::Alone | Headline::OutOfTouch => {
                &[if is_heard { &outsiders } else { nobody }, no_majority, &lost]
            }
            Headline::NetworkFull => &["Too many are talking.", no_majority, &lost],
            Headline::NoVoice | Headline::ListeningOnly => &[&company, context, no_majority, &lost],
            Headline::NotHeard if self.voice == Voice::Stopped => {
                &[&company, context, "No sound goes out.", no_majority, &lost]
            }
            Headline::NotHeard | Headline::OnTheAir => {
                &[&company, context, &reasons, no_majority, &lost]
            }
        };
        let detail = Vec::from_iter(parts.iter().copied().filter(|it| !it.is_empty())).join(" ");
        Banner::new(self.mood(), headline.to_string(), detail)
    }

    /// What its channel's tile says while `speaker` speaks there, and what is amiss besides.
    pub fn tile(&self, speaker: Option<&str>) -> (String, Option<String>) {
        let headline = self.headline();
        let state = match (headline, speaker) {
            (Headline::OnTheAir | Headline::NotHeard, Some(who)) => format!("{who} is speaking"),
            (Headline::OnTheAir | Headline::NotHeard, None) => {
                format!("{} on the air", self.present())
            }
            _ => headline.to_string(),
        };
        let beyond = self.count(|why| why == Some(Why::OutOfRange)) - 1;
        let trouble =
            match (headline, self.lost_count().or(self.lacks_carrier.then(|| NO_CARRIER.into()))) {
                (Headline::NotHeard, None) if speaker.is_none() => Some("None hears you".into()),
                (Headline::NotHeard, Some(lost)) => Some(format!("{lost}. None hears you")),
                (Headline::OnTheAir, None) if beyond > 0 => Some(format!("{beyond} out of range")),
                (_, lost) => lost,
            };
        (state, trouble)
    }

    /// How many hear what goes out, of how many. None while nothing is meant to.
    pub fn heard_by(&self) -> Option<(usize, usize)> {
        let by = match self.voice {
            Voice::Sent => self.listeners(),
            Voice::Stopped | Voice::Held => 0,
            _ => return None,
        };
        Some((by, self.others.len()))
    }

    /// How a press fares here, for the tile of one among several channels.
    pub fn reach(&self, is_live: bool) -> Option<(Mood, String)> {
        let (by, of) = match (is_live, &self.press) {
            (true, _) => self.heard_by()?,
            (false, Some(Press::Settled(got))) => match Tally::of(got) {
                Tally { all: 0, part: 1.., .. } => {
                    return Some((Mood::Doubtful, "Heard only in part".into()));
                }
                Tally { all: 0, unknown: 1.., .. } => {
                    return Some((Mood::Bad, "Perhaps not heard".into()));
                }
                Tally { all, of, .. } => (all, of),
            },
            (false, _) => return None,
        };
        Some(match by {
            0 => (Mood::Bad, "Heard by nobody".into()),
            _ => (self.mood(), format!("Heard by {by} of {of}")),
        })
    }

    fn lost_count(&self) -> Option<String> {
        (!self.lost.is_empty()).then(|| format!("{} lost", self.lost.len()))
    }

    /// How many of those in touch do not hear, for each reason.
    fn reasons(&self) -> String {
        let all = [
            Why::OutOfRange,
            Why::NoKey,
            Why::NotListening,
            Why::Losing,
            Why::ShutOut,
            Why::NotLetIn,
        ];
        let sentence = |why: Why| match self.count(|it| it == Some(why)) - 1 {
            0 => None,
            count => Some(format!("{count} {}.", why.words())),
        };
        Vec::from_iter(all.into_iter().filter_map(sentence)).join(" ")
    }
}

/// What the talk button says below its name. It talks on these `calls`, each with its name, and
/// one that is not there has no call.
pub fn button<Who>(is_live: bool, calls: &[(String, Option<&Hearing<Who>>)]) -> (Mood, String) {
    let hearings = || calls.iter().filter_map(|(_, hearing)| *hearing);
    let names = |test: &dyn Fn(&Hearing<Who>) -> bool| {
        let failed = calls.iter().filter(|(_, hearing)| hearing.is_none_or(test));
        match &Vec::from_iter(failed.map(|(name, _)| name.as_str()))[..] {
            [] => None,
            few if few.len() <= MAX_NAMED => Some(few.join(" or ")),
            many => Some(format!("{} of them", many.len())),
        }
    };
    let (is_one, on_each) = (calls.len() == 1, if calls.len() == 1 { "" } else { "on each, " });
    // No count reads as whole without them.
    let lost = match hearings().flat_map(|it| &it.lost).filter(|it| !it.listed).count() {
        0 => String::new(),
        count => format!(", not by {count} lost"),
    };
    if is_live {
        let counts = Option::<Vec<_>>::from_iter(hearings().map(Hearing::heard_by));
        let waiting = (Mood::Doubtful, "Waiting for sound".into());
        return match (names(&|it| !it.can_be_heard()), counts) {
            _ if is_one && hearings().any(|it| it.voice == Voice::Held) => {
                (Mood::Bad, "Not heard. Wait for room".into())
            }
            _ if hearings().all(|it| it.voice == Voice::Starting) => waiting,
            (Some(_), _) if is_one => (Mood::Bad, "Nobody hears you".into()),
            (Some(names), _) => (Mood::Bad, format!("Not heard on {names}")),
            (None, None) => waiting,
            (None, Some(counts)) => {
                let (by, of) = counts.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
                (Mood::Good, format!("Heard {on_each}by {by} of {of}{lost}"))
            }
        };
    }
    let tally = |it: &Hearing<Who>| match &it.press {
        Some(Press::Settled(got)) => Some(Tally::of(got)),
        _ => None,
    };
    let Some(sum) = hearings().map(tally).reduce(|a, b| Some(a?.plus(b?))).flatten() else {
        let is_asking = hearings().any(|it| it.press.is_some());
        return (Mood::Calm, if is_asking { "Muted. Asking who heard" } else { "Muted" }.into());
    };
    let Tally { all, part, of, .. } = sum;
    let failed = names(&|it| tally(it).is_some_and(|it| it.all == 0));
    let said = match (failed, sum) {
        (None, Tally { part: 0, .. }) => {
            return (Mood::Calm, format!("Muted. Last heard {on_each}by {all} of {of}{lost}"));
        }
        (None, _) => format!("Last heard {on_each}by {all} of {of}, and in part by {part}{lost}"),
        (Some(names), Tally { part: 0, unknown: 0, .. }) if !is_one => {
            format!("That was not heard on {names}")
        }
        (Some(names), _) if !is_one => format!("Some of that may be lost on {names}"),
        (_, Tally { part: 1.., .. }) => "Only part of that was heard".into(),
        (_, Tally { unknown: 1.., .. }) => "Nobody is known to have heard that".into(),
        _ => "Nobody heard that".into(),
    };
    (Mood::Doubtful, format!("Muted. {said}"))
}

/// How many got how much of a press.
#[derive(Clone, Copy)]
struct Tally {
    all: usize,
    part: usize,
    unknown: usize,
    of: usize,
}

impl Tally {
    fn of(got: &[Got]) -> Self {
        let count = |kind| got.iter().filter(|it| **it == kind).count();
        let [all, part, unknown] = [Got::All, Got::Part, Got::Unknown].map(count);
        Self { all, part, unknown, of: got.len() }
    }

    fn plus(self, Self { all, part, unknown, of }: Self) -> Self {
        let (all, part) = (self.all + all, self.part + part);
        Self { all, part, unknown: self.unknown + unknown, of: self.of + of }
    }
}

impl Why {
    /// It follows a number or a name.
    pub fn words(self) -> &'static str {
        match self {
            Self::OutOfTouch => "out of touch",
            Self::OutOfRange => "out of range",
            Self::NoKey => "without the key",
            Self::NotListening => "not listening",
            Self::Losing => "losing your sound",
            Self::ShutOut => "shut out",
            Self::NotLetIn => "not let in",
        }
    }

    /// What a list of members shows.
    pub fn mark(self) -> &'static str {
        match self {
            Self::OutOfTouch | Self::OutOfRange => self.words(),
            _ => "cannot hear",
        }
    }
}

impl std::fmt::Display for Headline {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(match self {
            Self::Asking => "Asking to join",
            Self::HangingUp => "Hanging up",
            Self::VotedOut => "Voted out",
            Self::OffTheAir => "Off the air",
            Self::DroppedOut => "Dropped out",
            Self::CutOff(together, seats) => return write!(out, "Cut off: {together} of {seats}"),
            Self::Alone => "Alone in the call",
            Self::OutOfTouch => "Out of touch",
            Self::NoVoice => "No voice",
            Self::ListeningOnly => "Listening only",
            Self::NetworkFull => "Network full",
            Self::NotHeard => "Not heard",
            Self::OnTheAir => "On the air",
        })
    }
}
