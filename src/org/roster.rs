//! Reading a roster as spreadsheets save it. What could be read in two ways is refused by row.

use std::collections::HashMap;

use csv::StringRecord;
use muster_node::{Channel, MAX_CHANNELS, Name, Person};
use unicode_normalization::UnicodeNormalization;

const DELIMITERS: [u8; 4] = *b",;\t|";
const COLUMNS: [&str; 3] = ["name", "callsign", "channels"];
/// How many rows may stand above the header.
const MAX_TITLE_ROWS: usize = 50;
const MAX_PEOPLE: usize = 100_000;
/// How many bad rows one message names.
const MAX_PROBLEMS: usize = 10;
const SAVE_AS: &str = "save the roster as \"CSV UTF-8\" or \"Unicode text\"";

/// The row that names the columns.
struct Header {
    delimiter: u8,
    row: usize,
    width: usize,
    /// Where each of [`COLUMNS`] is.
    columns: [Vec<usize>; 3],
}

/// Everybody on the roster, or what is wrong with it.
pub fn parse(text: &str) -> Result<Vec<Person>, String> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    if text.contains('\0') {
        return Err(format!("this is not a CSV file: {SAVE_AS}"));
    }
    let header = Header::find(&text)?;
    let (mut people, mut problems, mut first_use) = (Vec::new(), Vec::new(), HashMap::new());
    for (row, cells) in rows(&text, header.delimiter).filter(|(row, _)| *row > header.row) {
        // Sheets that were pasted together repeat their header.
        if Header::of(header.delimiter, row, &cells).columns == header.columns {
            continue;
        }
        let person = header.person(&cells).and_then(|person| {
            match *first_use.entry(person.callsign.folded()).or_insert(row) {
                first if first == row => Ok(person),
                first => Err(format!("row {first} has the callsign \"{}\" too", person.callsign)),
            }
        });
        match person {
            Ok(person) => people.push(person),
            Err(problem) => problems.push(format!("row {row}: {problem}")),
        }
        if people.len() + problems.len() > MAX_PEOPLE {
            return Err(format!("a roster can have {MAX_PEOPLE} rows at most"));
        }
    }
    if let Some(more) = problems.len().checked_sub(MAX_PROBLEMS).filter(|more| *more > 0) {
        problems.splice(MAX_PROBLEMS.., [format!("and {more} more")]);
    }
    match problems.len() {
        0 if people.is_empty() => Err(format!("nobody is listed below row {}", header.row)),
        0 => Ok(people),
        _ => Err(problems.join("\n  ")),
    }
}

/// The rows that hold a letter or a digit, numbered as a spreadsheet numbers them.
fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.delimiter(delimiter).has_headers(false).flexible(true);
    let records = reader.from_reader(text.as_bytes()).into_records().map_while(Result::ok);
    let numbered = records.scan(0, |row, cells| {
        // The reader passes over blank lines in silence.
        let start = cells.position().map_or(0, |position| position.byte() as usize);
        *row += 1 + text.as_bytes()[start..].iter().take_while(|byte| **byte == b'\n').count();
        Some((*row, cells))
    });
    numbered.filter(|(_, cells)| cells.as_slice().contains(is_text))
}

fn is_text(c: char) -> bool {
    c.is_alphanumeric() || c == char::REPLACEMENT_CHARACTER
}

impl Header {
    /// The delimiter is the one under which a row names the most columns.
    fn find(text: &str) -> Result<Self, String> {
        let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
            let top = rows(text, delimiter).take(MAX_TITLE_ROWS + 1);
            top.map(move |(row, cells)| Self::of(delimiter, row, &cells))
        });
        let missing = |header: &Self| header.columns.iter().filter(|at| at.is_empty()).count();
        let header = candidates.min_by_key(|header| (missing(header), header.row));
        let header = header.filter(|header| missing(header) < COLUMNS.len());
        let header = header.ok_or("no row names the columns name, callsign and channels")?;
        match header.columns.iter().zip(COLUMNS).find(|(at, _)| at.len() != 1) {
            Some((at, name)) => {
                let how_many = if at.is_empty() { "no" } else { "more than one" };
                Err(format!("row {}: the header has {how_many} column \"{name}\"", header.row))
            }
            None => Ok(header),
        }
    }

    /// "Call sign", "CALLSIGN" and "Channel(s)" all name their columns.
    fn of(delimiter: u8, row: usize, cells: &StringRecord) -> Self {
        let word = |cell: &str| {
            let letters: String = cell.chars().filter(|c| c.is_alphanumeric()).collect();
            letters.to_lowercase().trim_end_matches('s').to_owned()
        };
        let words: Vec<_> = cells.iter().map(word).collect();
        let find = |name| (0..words.len()).filter(|at| words[*at] == word(name)).collect();
        Self { delimiter, row, width: cells.len(), columns: COLUMNS.map(find) }
    }

    fn person(&self, cells: &StringRecord) -> Result<Person, String> {
        let delimiter = char::from(self.delimiter);
        let [name, callsign, channels] =
            self.columns.each_ref().map(|at| cells.get(at[0]).unwrap_or_default());
        let ours = || [name, callsign, channels].into_iter();
        if ours().any(|cell| cell.contains(char::REPLACEMENT_CHARACTER)) {
            return Err(format!("a letter is in an older encoding: {SAVE_AS}"));
        } else if cells.iter().skip(self.width).any(|cell| !tidy(cell).is_empty()) {
            let fix = format!("put quotes around a cell that holds {delimiter:?}");
            return Err(format!("it has more cells than the header: {fix}"));
        }
        // An open quote swallows the rows below it, in whichever column it is.
        let is_a_row = |line: &str| line.matches(delimiter).count() + 1 >= self.width;
        if cells.iter().any(|cell| cell.lines().skip(1).any(is_a_row)) {
            return Err("a quote is opened and not closed".into());
        }
        Ok(Person {
            name: parse_name("name", name)?,
            callsign: parse_name("callsign", callsign)?,
            channels: parse_channels(channels)?,
        })
    }
}

fn parse_name(column: &str, cell: &str) -> Result<Name, String> {
    tidy(cell).parse().map_err(|error: muster_node::NameError| {
        error.to_string().replacen("a name", &format!("the {column}"), 1)
    })
}

/// A channel's name is one word. Spaces part words too, unless they look like part of a name:
/// "MED 1" and "MED 2" must not both open a channel MED.
fn parse_channels(cell: &str) -> Result<Vec<Channel>, String> {
    let parts: Vec<_> = cell.split([',', ';', '|', '\n']).map(tidy).collect();
    let parts: Vec<_> = parts.iter().filter(|part| !part.is_empty()).collect();
    let is_suffix = |word: &str| word.chars().filter(|c| c.is_alphabetic()).count() < 2;
    let spaced = parts
        .iter()
        .find(|part| part.contains(' ') && (parts.len() > 1 || part.split(' ').any(is_suffix)));
    if let Some(part) = spaced {
        let fix = "a channel's name is one word, such as MED-1, and commas part several";
        return Err(format!("{part:?} could be one channel or several: {fix}"));
    }
    let words = parts.iter().flat_map(|part| part.split(' '));
    let parse = |word: &str| word.parse().map_err(|error| format!("channel {word:.40?}: {error}"));
    let mut channels = words.map(parse).collect::<Result<Vec<Channel>, _>>()?;
    channels.sort();
    channels.dedup();
    match channels.len() {
        ..=MAX_CHANNELS => Ok(channels),
        count => Err(format!("it has {count} channels, and a card holds {MAX_CHANNELS} at most")),
    }
}

/// One spelling for all that look alike in a cell: composed letters, single plain spaces, and the
/// keyboard's quotes and hyphen, which spreadsheets replace as people type.
pub fn tidy(cell: &str) -> String {
    let unseen = |c: &char| matches!(c, '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}');
    let plain = |c| match c {
        '\u{2018}' | '\u{2019}' => '\'',
        '\u{201c}' | '\u{201d}' => '"',
        '\u{2010}'..='\u{2014}' | '\u{2212}' => '-',
        c => c,
    };
    let composed: String = cell.chars().filter(|c| !unseen(c)).map(plain).nfc().collect();
    composed.split_whitespace().collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests;
