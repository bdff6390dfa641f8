//! The channels' column of a roster. A wrong channel is silent: its people wait where nobody talks.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{Channel, MAX_CHANNELS, Person};
use serde::{Deserialize, Serialize};

use super::{is_placeholder, tidy};
use crate::names::as_seen;

const ONE_WORD: &str = "a channel's name is one word, such as MED-1, and commas part several";
/// With the commas and semicolons of Chinese, Japanese and Arabic keyboards.
const SEPARATORS: [char; 9] = [',', ';', '|', '\n', '，', '、', '；', '،', '؛'];
/// What quotes, denies or doubts a name, and would make it another channel's.
const OPENERS: [char; 7] = ['"', '\'', '(', '[', '{', '!', '-'];
const CLOSERS: [char; 3] = ['"', '?', '.'];
/// What says something of the channels beside it, and is none.
const JOINERS: [&str; 6] = ["and", "but", "except", "not", "or", "to"];
/// How many channels of one, with the same numbers, are each compared with all the others.
const MAX_COMPARED: usize = 200;

/// The words that some cell of the roster clearly gives as a channel, in upper case.
pub struct Known(BTreeSet<String>);

/// A channel that has one person, and nearly the name of another. Or the other is that person's callsign.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NearMiss {
    pub channel: String,
    pub callsign: String,
    pub resembles: String,
}

impl Known {
    pub fn new<'a>(cells: impl Iterator<Item = &'a str>) -> Self {
        let clear = |cell| {
            let parts = parts(cell);
            let sure = parts.len() - shorthand(&parts).len();
            parts.into_iter().take(sure).filter(|part| !part.contains(' '))
        };
        Self(cells.flat_map(clear).map(|word| word.to_uppercase()).collect())
    }

    /// Whether `next` may be one more of the channels in `cell`, cut off for want of quotes.
    pub fn may_follow(&self, cell: &str, next: &str) -> bool {
        let (listed, next) = (parts(&cell.to_uppercase()), tidy(next).to_uppercase());
        let mut words = listed.iter().flat_map(|part| part.split(' '));
        !words.clone().any(|word| word == next)
            && (self.has(&next) || words.any(|word| are_siblings(word, &next)))
    }

    pub fn has(&self, word: &str) -> bool {
        self.0.contains(&word.to_uppercase())
    }

    /// Whether the cell lists channels, and nothing else.
    pub fn has_all(&self, cell: &str) -> bool {
        let parts = parts(cell);
        !parts.is_empty() && parts.iter().all(|part| self.has(part))
    }

    pub fn parse(&self, cell: &str) -> Result<Vec<Channel>, String> {
        let parts = parts(cell);
        if let Some(part) =
            parts.iter().find(|it| is_placeholder(it) || it.eq_ignore_ascii_case("no"))
        {
            return Err(format!("{part:.40?} could be a channel or none: leave the cell empty"));
        }
        let is_unclear = |part: &&String| {
            part.contains(['/', '\\', '&', '+', '…', '~', '*'])
                || part.contains("..")
                || JOINERS.contains(&&*part.to_lowercase())
                || part.match_indices('-').any(|(at, _)| are_siblings(&part[..at], &part[at + 1..]))
                || part.contains(' ') && (parts.len() > 1 || !self.is_list(part))
        };
        if let Some(part) = parts.iter().find(is_unclear) {
            return Err(format!("{part:.80?} could be one channel or several: {ONE_WORD}"));
        }
        let mut words = parts.iter().flat_map(|part| part.split(' '));
        if let Some(word) = words.find(|word| word.starts_with(OPENERS) || word.ends_with(CLOSERS))
        {
            return Err(format!("{word:.40?} has a mark beside the channel's name: take it away"));
        }
        let mut words = parts.iter().flat_map(|part| part.split(' '));
        if let Some(word) = words.find(|word| *word != as_seen(word) && self.has(&as_seen(word))) {
            let plain = as_seen(word);
            return Err(format!(
                "{plain:.40?} is spelt with unseen or wide characters here, which makes it another channel: type it again"
            ));
        }
        if let Some(part) = shorthand(&parts).iter().find(|it| is_number(it) && !self.has(it)) {
            return Err(format!(
                "{part:.40?} could be short for another channel: write each in full, or put this one first"
            ));
        }
        let words = parts.iter().flat_map(|part| part.split(' '));
        let parse = |word: &str| word.parse().map_err(|why| format!("channel {word:.40?}: {why}"));
        let channels = words.map(parse).collect::<Result<BTreeSet<Channel>, _>>()?;
        match channels.len() {
            ..=MAX_CHANNELS => Ok(channels.into_iter().collect()),
            count => {
                Err(format!("it has {count} channels, and a card holds {MAX_CHANNELS} at most"))
            }
        }
    }

    /// Whether spaces part channels here, and not the words of one: each word is numbered, as MED-1
    /// is, or is a channel elsewhere. Any other word may be "and", "to" or "not".
    fn is_list(&self, part: &str) -> bool {
        let is_known = |word| has_letters(word) && self.has(word) && !is_placeholder(word);
        part.split(' ').all(|word| is_numbered(word) || is_known(word))
    }
}

fn parts(cell: &str) -> Vec<String> {
    cell.split(SEPARATORS).map(tidy).filter(|part| !part.is_empty()).collect()
}

/// The parts from the first bare number that follows a numbered channel, as in "MED-1, 2".
fn shorthand(parts: &[String]) -> &[String] {
    let at = parts.windows(2).position(|pair| is_numbered(&pair[0]) && is_number(&pair[1]));
    at.map_or(&[], |at| &parts[at + 1..])
}

/// Like MED-1, and unlike 1st.
fn is_numbered(word: &str) -> bool {
    word.starts_with(char::is_alphabetic) && word.contains(char::is_numeric) && has_letters(word)
}

/// Like MED-1 and MED-3.
fn are_siblings(one: &str, other: &str) -> bool {
    let stem = |word: &str| word.trim_end_matches(char::is_numeric).to_uppercase();
    is_numbered(one) && is_numbered(other) && stem(one) == stem(other)
}

fn is_number(word: &str) -> bool {
    word.chars().all(char::is_numeric)
}

fn has_letters(word: &str) -> bool {
    word.chars().filter(|c| c.is_alphabetic()).count() > 1
}

/// The channels that are probably slips of the pen. MED-2 is no slip for MED-1, but MED1 is.
pub fn strays(people: &[Person]) -> Vec<NearMiss> {
    let mut members = BTreeMap::<String, Vec<&Person>>::new();
    for person in people {
        person
            .channels
            .iter()
            .for_each(|it| members.entry(it.to_string()).or_default().push(person));
    }
    // Those that differ in their numbers are never compared.
    let mut by_number = BTreeMap::<Vec<&str>, Vec<(&String, String, usize)>>::new();
    for (channel, people) in &members {
        let numbers = channel.split(|c: char| !c.is_numeric()).filter(|it| !it.is_empty());
        let letters = channel.chars().filter(|c| c.is_alphabetic()).collect();
        let group = by_number.entry(numbers.map(|it| it.trim_start_matches('0')).collect());
        group.or_default().push((channel, letters, people.len()));
    }
    let mut strays = Vec::new();
    for group in by_number.values() {
        for (channel, letters, _) in group.iter().filter(|it| it.2 == 1).take(MAX_COMPARED) {
            let slips = match letters.chars().count() {
                ..3 => 0,
                3..8 => 1,
                _ => 2,
            };
            let near = group.iter().filter(|(other, like, _)| {
                other != channel && strsim::osa_distance(letters, like) <= slips
            });
            strays.extend(near.max_by_key(|it| it.2).map(|(other, ..)| NearMiss {
                channel: channel.to_string(),
                callsign: members[*channel][0].callsign.to_string(),
                resembles: other.to_string(),
            }));
        }
    }
    // As in MED-1(lead) and MED-1-3.
    for (channel, people) in members.iter().filter(|(_, people)| people.len() == 1) {
        let cuts = channel.match_indices(|c: char| !c.is_alphanumeric());
        let mut stems = cuts.map(|(at, _)| &channel[..at]);
        let stem = stems.rfind(|stem| is_numbered(stem) && members.contains_key(*stem));
        strays.extend(stem.map(|stem| NearMiss {
            channel: channel.clone(),
            callsign: people[0].callsign.to_string(),
            resembles: stem.to_owned(),
        }));
    }
    // A row whose callsign and channel have changed places, where neither's shape gives that away.
    for person in people {
        let ([channel], callsign) = (&person.channels[..], person.callsign.to_string()) else {
            continue;
        };
        let is_another = |it: Channel| it != *channel && members.contains_key(&it.to_string());
        if members[&channel.to_string()].len() == 1 && callsign.parse().is_ok_and(is_another) {
            let (channel, resembles) = (channel.to_string(), callsign.clone());
            strays.push(NearMiss { channel, callsign, resembles });
        }
    }
    strays
}
