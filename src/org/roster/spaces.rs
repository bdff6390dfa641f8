//! Whether the spaces in a cell of channels belong to one name, or part several.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::channels::{JOINERS, Known, has_letters, is_number, is_numbered};
use super::{is_placeholder, letters};

/// The [`JOINERS`] that a name may hold, as "Search and Rescue" and "Air to Ground" do.
const INNER: [&str; 2] = ["AND", "TO"];
/// What begins a remark, as in "same as above".
const REMARKS: [&str; 7] = ["ALL", "ANY", "AS", "DITTO", "NO", "SAME", "SEE"];

/// How one roster uses spaces. All its text is in upper case.
pub struct Spaces {
    /// Some cell shows that they belong to names: it parts channels by a mark, or is like "Tac 2".
    are_in_names: bool,
    /// What stands between such marks.
    listed: HashSet<String>,
    /// How many names each word is in.
    words: HashMap<String, usize>,
    /// How many names have these letters and digits, as MED-1 and MED 1 do.
    spellings: HashMap<String, usize>,
}

pub enum Reading {
    One,
    /// Each word is a channel.
    Words,
}

impl Spaces {
    /// Each cell's parts come with whether it has a mark that parts channels.
    pub fn of(cells: &[(Vec<String>, bool)]) -> Self {
        let listed = HashSet::from_iter(cells.iter().filter(|it| it.1).flat_map(|it| it.0.clone()));
        let mut are_in_names = !listed.is_empty();
        let (mut words, mut spellings) = (HashMap::new(), HashMap::new());
        for name in HashSet::<_>::from_iter(cells.iter().flat_map(|it| &it.0)) {
            are_in_names |= name.split(' ').skip(1).any(is_number);
            *spellings.entry(letters(name)).or_default() += 1;
            for word in BTreeSet::from_iter(name.split(' ')) {
                *words.entry(word.to_owned()).or_default() += 1;
            }
        }
        Self { are_in_names, listed, words, spellings }
    }

    /// None if `part` could be read in two ways.
    pub fn read(&self, part: &str, known: &Known) -> Option<Reading> {
        let words = Vec::from_iter(part.split(' '));
        let [first, .., last] = words[..] else { return Some(Reading::One) };
        let is_channel = |word| has_letters(word) && known.has(word) && !is_placeholder(word);
        if words.iter().all(|word| is_numbered(word) || is_channel(word)) {
            return Some(Reading::Words);
        }
        // Too long for one name. That also bounds the work below.
        part.parse::<muster_node::Channel>().ok()?;
        let mut runs = (1..words.len()).flat_map(|length| words.windows(length));
        let holds_another = runs.any(|run| known.has(&run.join(" ")));
        let joins = |word: &&str| {
            let is_inner = INNER.contains(word) && ![first, last].contains(word);
            JOINERS.contains(&&*word.to_lowercase())
                && (!is_inner || holds_another || part.contains(char::is_numeric))
        };
        let is_two = |(at, _)| known.has(&part[..at]) && known.has(&part[at + 1..]);
        let is_doubtful = REMARKS.contains(&first)
            || is_placeholder(first)
            || words.iter().any(joins)
            || words.windows(2).any(|it| it[0].ends_with(char::is_numeric) && is_number(it[1]))
            || part.match_indices(' ').any(is_two)
            || holds_another && !self.listed.contains(part)
            || self.spellings.get(&letters(part)) > Some(&1);
        // Words that only ever stand together bring the same people together, however they are read.
        let is_inseparable = words.iter().all(|word| self.words.get(*word) <= Some(&1));
        (!is_doubtful && (self.are_in_names || is_inseparable)).then_some(Reading::One)
    }
}
