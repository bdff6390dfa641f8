//! The channels' column of a roster. A wrong channel is silent: its people wait where nobody talks.

use std::collections::{BTreeSet, HashMap, HashSet};

use muster_node::{Channel, MAX_CHANNELS};
use muster_session::names::{as_seen, outline};

use super::spaces::{Reading, Spaces};
use super::{is_placeholder, tidy};
use crate::org::parallel::in_parallel;

pub const DECLARE: &str = "declare the channels with `muster org channels`";
const MAKE_FIRST: &str = "put somebody on it with `muster assign` first";
/// With the commas and semicolons of Chinese, Japanese and Arabic keyboards.
const SEPARATORS: [char; 9] = [',', ';', '|', '\n', '，', '、', '；', '،', '؛'];
/// What quotes, denies or doubts a name, and would make it another channel's.
const OPENERS: [char; 7] = ['"', '\'', '(', '[', '{', '!', '-'];
const CLOSERS: [char; 3] = ['"', '?', '.'];
/// What says something of the channels beside it, and is none.
pub const JOINERS: [&str; 6] = ["and", "but", "except", "not", "or", "to"];

/// The organisation's channels: those that it has declared, or else all that the roster names.
pub struct Known {
    /// In upper case.
    names: HashSet<String>,
    /// How to read a roster that stands alone. None if the channels are declared.
    spaces: Option<Spaces>,
    /// Those that only other letters tell from another, each with that one.
    twins: HashMap<String, String>,
    /// Those that exist already, and are read as they stand whatever they hold.
    exact: HashSet<String>,
    /// On a sheet, spaces never part channels.
    is_of_a_sheet: bool,
}

impl Known {
    /// Those that are `taken_up` from deputies count unless any are `declared`.
    pub fn new<'a>(
        cells: impl Iterator<Item = &'a str>,
        declared: &BTreeSet<Channel>,
        taken_up: &BTreeSet<Channel>,
    ) -> Self {
        let names =
            |all: &BTreeSet<Channel>| HashSet::from_iter(all.iter().map(Channel::to_string));
        if declared.is_empty() {
            return Self::from_cells(cells, names(taken_up), false);
        }
        let (names, exact, twins) = (names(declared), names(declared), HashMap::new());
        Self { names, spaces: None, twins, exact, is_of_a_sheet: false }
    }

    /// Those of a deputy's sheet, where any channel may be new.
    pub fn of_a_sheet(cells: &[&str], exists: impl Fn(&Channel) -> bool) -> Self {
        let cells = HashSet::<_>::from_iter(cells.iter().copied());
        let names = cells.iter().flat_map(|cell| parts(cell).into_iter().chain([tidy(cell)]));
        let exact = names.filter_map(|it| it.parse().ok()).filter(exists);
        let exact = exact.map(|it| it.to_string()).collect();
        Self::from_cells(cells.into_iter(), exact, true)
    }

    fn from_cells<'a>(
        cells: impl Iterator<Item = &'a str>,
        exact: HashSet<String>,
        is_of_a_sheet: bool,
    ) -> Self {
        let cells = Vec::from_iter(HashSet::<_>::from_iter(cells));
        let cells = in_parallel(&cells, |cell| {
            (listed(&cell.to_uppercase(), &exact), is_of_a_sheet || cell.contains(SEPARATORS))
        });
        let sure = cells.iter().flat_map(|(all, _)| &all[..all.len() - shorthand(all).len()]);
        let (names, twins) = (sure.cloned().collect(), twins(cells.iter().flat_map(|it| &it.0)));
        Self { names, spaces: Some(Spaces::of(&cells)), twins, exact, is_of_a_sheet }
    }

    pub fn is_declared(&self) -> bool {
        self.spaces.is_none()
    }

    /// Whether `next` may be one more of the channels in `cell`, cut off for want of quotes.
    pub fn may_follow(&self, cell: &str, next: &str) -> bool {
        let (listed, next) = (parts(&cell.to_uppercase()), tidy(next).to_uppercase());
        let mut words = listed.iter().flat_map(|part| part.split(' ').chain([&part[..]]));
        !words.clone().any(|word| word == next)
            && (self.has(&next) || words.any(|word| are_siblings(word, &next)))
    }

    pub fn has(&self, word: &str) -> bool {
        self.names.contains(&word.to_uppercase())
    }

    /// Whether the cell lists a channel.
    pub fn is_in(&self, cell: &str) -> bool {
        parts(cell).iter().any(|part| self.has(part))
    }

    pub fn parse(&self, cell: &str) -> Result<Vec<Channel>, String> {
        let parts = listed(cell, &self.exact);
        let mut channels = BTreeSet::new();
        for part in &parts {
            let names = match &self.spaces {
                _ if self.exact.contains(&part.to_uppercase()) => vec![&part[..]],
                // A mark after a name shows that its spaces part nothing.
                None => self.declared(part, parts.len() > 1 || !cell.contains(SEPARATORS))?,
                Some(spaces) => {
                    self.clear(part, !cell.contains(SEPARATORS) && !self.is_of_a_sheet, spaces)?
                }
            };
            for name in names {
                channels.insert(name.parse().map_err(|why| format!("channel {name:.40?}: {why}"))?);
            }
        }
        if let Some(part) = shorthand(&parts)
            .iter()
            .find(|it| is_number(it) && !self.has(it) && !self.exact.contains(*it))
        {
            return Err(format!(
                "{part:.40?} could be short for another channel: write each in full, or put this one first"
            ));
        }
        match channels.len() {
            ..=MAX_CHANNELS => Ok(channels.into_iter().collect()),
            count => {
                Err(format!("it has {count} channels, and a card holds {MAX_CHANNELS} at most"))
            }
        }
    }

    /// The declared channels that the words of `part` are.
    fn declared<'a>(&self, part: &'a str, may_be_several: bool) -> Result<Vec<&'a str>, String> {
        let words = Some(Vec::from_iter(part.split(' '))).filter(|_| may_be_several);
        words.filter(|names| names.iter().all(|name| self.has(name))).ok_or_else(|| {
            format!("{part:.40?} is not a declared channel: `muster org channels` lists those")
        })
    }

    /// The channels in `part`, if the roster itself leaves no doubt about them.
    fn clear<'a>(
        &self,
        part: &'a str,
        is_alone: bool,
        spaces: &Spaces,
    ) -> Result<Vec<&'a str>, String> {
        let settle = if self.is_of_a_sheet { MAKE_FIRST } else { DECLARE };
        if is_placeholder(part) || part.eq_ignore_ascii_case("no") {
            return Err(format!("{part:.40?} could be a channel or none: leave the cell empty"));
        }
        let is_range_or_choice = part.contains(['/', '\\', '&', '+', '…', '~', '*'])
            || part.contains("..")
            || JOINERS.contains(&&*part.to_lowercase())
            || part.match_indices('-').any(|(at, _)| are_siblings(&part[..at], &part[at + 1..]));
        let names = match spaces.read(&part.to_uppercase(), self) {
            Some(Reading::One) if !is_range_or_choice => vec![part],
            Some(Reading::Words) if !is_range_or_choice && is_alone => part.split(' ').collect(),
            _ => {
                return Err(format!(
                    "{part:.80?} could be one channel or several: part them with commas and spell each one way, or {settle}"
                ));
            }
        };
        if let Some(word) =
            part.split(' ').find(|it| it.starts_with(OPENERS) || it.ends_with(CLOSERS))
        {
            return Err(format!(
                "{word:.40?} has a mark beside the channel's name: take it away, or {settle}"
            ));
        }
        for name in &names {
            let plain = Vec::from_iter(name.split(' ').map(as_seen)).join(" ");
            if plain != *name && self.has(&plain) {
                return Err(format!(
                    "{plain:.40?} is spelt with unseen or wide characters here, which makes it another channel: type it again"
                ));
            } else if let Some(twin) = self.twins.get(&name.to_uppercase()) {
                return Err(format!(
                    "{name:.40?} reads as {twin:.40?} but has other letters, which makes it another channel: spell each one way, or {settle}"
                ));
            }
        }
        Ok(names)
    }
}

/// `TAC-1` and `TAC-I` are told apart by whoever types them, so no name in plain ASCII is at fault.
fn twins<'a>(parts: impl Iterator<Item = &'a String>) -> HashMap<String, String> {
    let mut alike = HashMap::<String, Vec<(&str, Channel)>>::new();
    for name in BTreeSet::from_iter(parts.flat_map(|part| part.split(' ').chain([&part[..]]))) {
        alike.entry(outline(name)).or_default().extend(name.parse().ok().map(|it| (name, it)));
    }
    let pairs = alike.values().flat_map(|all| {
        all.iter().filter(|(name, _)| !name.is_ascii()).filter_map(|(name, channel)| {
            Some((name.to_string(), all.iter().find(|it| it.1 != *channel)?.0.to_owned()))
        })
    });
    pairs.collect()
}

/// The [`parts`] of a cell, but an `exact` name between semicolons stays whole.
fn listed(cell: &str, exact: &HashSet<String>) -> Vec<String> {
    let names = |piece| match tidy(piece) {
        name if !piece.contains('\n') && exact.contains(&name.to_uppercase()) => vec![name],
        _ => parts(piece),
    };
    if exact.is_empty() { parts(cell) } else { cell.split(';').flat_map(names).collect() }
}

pub fn parts(cell: &str) -> Vec<String> {
    cell.split(SEPARATORS).map(tidy).filter(|part| !part.is_empty()).collect()
}

/// The parts from the first bare number that follows a numbered channel, as in "MED-1, 2".
fn shorthand(parts: &[String]) -> &[String] {
    let at = parts.windows(2).position(|pair| is_numbered(&pair[0]) && is_number(&pair[1]));
    at.map_or(&[], |at| &parts[at + 1..])
}

/// Like MED-1, and unlike 1st.
pub fn is_numbered(word: &str) -> bool {
    word.starts_with(char::is_alphabetic) && word.contains(char::is_numeric) && has_letters(word)
}

/// Like MED-1 and MED-3.
fn are_siblings(one: &str, other: &str) -> bool {
    let stem = |word: &str| word.trim_end_matches(char::is_numeric).to_uppercase();
    is_numbered(one) && is_numbered(other) && stem(one) == stem(other)
}

pub fn is_number(word: &str) -> bool {
    word.chars().all(char::is_numeric)
}

pub fn has_letters(word: &str) -> bool {
    word.chars().filter(|c| c.is_alphabetic()).count() > 1
}
