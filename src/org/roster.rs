//! Reading a roster as spreadsheets save it. What could be read in two ways is refused by row.

mod channels;
mod columns;

use std::collections::{HashMap, HashSet};

use csv::StringRecord;
use muster_node::Person;
use unicode_normalization::UnicodeNormalization;

use self::channels::Known;
pub use self::channels::{NearMiss, strays};
use self::columns::Columns;
use crate::names::as_seen;

/// What people write for nothing, in letters alone.
const PLACEHOLDERS: [&str; 9] =
    ["", "na", "none", "nil", "null", "tba", "tbc", "tbd", "unassigned"];
/// A spreadsheet's plain "CSV" has a question mark for each letter outside its code page.
const LOST_LETTERS: &str = "??";
const MAX_PEOPLE: usize = 100_000;
const SAVE_AS: &str = "save the roster as \"CSV UTF-8\" or \"Unicode text\"";

struct Row {
    /// As a spreadsheet numbers it.
    number: usize,
    cells: StringRecord,
    /// A cell runs over a line's end, and is not quoted as a whole.
    has_open_quote: bool,
}

impl Row {
    fn cell(&self, at: usize) -> &str {
        self.cells.get(at).unwrap_or_default()
    }
}

/// Everybody on the roster, or what is wrong with it.
pub fn parse(text: &str) -> Result<Vec<Person>, String> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    if text.contains('\0') {
        return Err(format!("this is not a CSV file: {SAVE_AS}"));
    }
    let header = Columns::find(&text)?;
    let mut rows = rows(&text, header.delimiter);
    let above: Vec<_> = rows.by_ref().take_while(|row| row.number < header.row).collect();
    let rows = rows.filter(|row| !header.is_repeated_in(row) && !header.is_empty(row));
    let rows: Vec<_> = rows.take(MAX_PEOPLE + 1).collect();
    if rows.len() > MAX_PEOPLE {
        return Err(format!("a roster can have {MAX_PEOPLE} rows at most"));
    }
    let known = Known::new(rows.iter().map(|row| header.channels(row)));
    let (mut people, mut first_use) = (Vec::new(), HashMap::new());
    let mut problems = HashMap::<String, Vec<usize>>::new();
    // Sorting a sheet can move its header down among the people.
    let shapes = HashSet::<_>::from_iter(rows.iter().map(|row| shape(header.callsign(row))));
    let is_a_person = |row: &&Row| {
        let callsign = header.callsign(row);
        header
            .person(row, &known)
            .is_ok_and(|it| !it.channels.is_empty() && !it.name.as_str().ends_with(':'))
            || row.cells.len() > 2
                && callsign.contains(char::is_numeric)
                && shapes.contains(&shape(callsign))
    };
    for row in above.iter().filter(is_a_person) {
        let problem = "it stands above the header, where nobody gets a card".to_owned();
        problems.entry(problem).or_default().push(row.number);
    }
    // A callsign may well be a channel's name, but hardly when another cell looks like the callsign.
    let is_sure = |row: &&Row| {
        let callsign = tidy(header.callsign(row));
        callsign.contains(char::is_numeric) && !known.has_all(&callsign)
    };
    let sure = || rows.iter().filter(is_sure);
    let usual = HashSet::<_>::from_iter(sure().map(|row| shape(header.callsign(row))));
    let lookalikes = |row: &Row| {
        let others = (0..row.cells.len()).filter(|at| *at != header.channels_at());
        Vec::from_iter(others.filter(|at| usual.contains(&shape(row.cell(*at)))))
    };
    // Such as the rows' numbers, beside callsigns like 101.
    let alike_anyway = HashSet::<_>::from_iter(sure().flat_map(lookalikes));
    // A swap makes a channel of the callsign, which nobody else is on.
    let mut names = HashMap::<String, HashSet<String>>::new();
    for person in rows.iter().filter_map(|row| header.person(row, &known).ok()) {
        for channel in &person.channels {
            names.entry(channel.to_string()).or_default().insert(person.name.to_string());
        }
    }
    let is_swapped = |row: &Row, person: &Person| {
        usual.contains(&shape(header.channels(row)))
            && person.channels.iter().all(|it| names[&it.to_string()].len() == 1)
    };
    let is_misplaced = |row: &Row, person: &Person| {
        let callsign = person.callsign.as_str();
        known.has_all(callsign)
            && !usual.contains(&shape(callsign))
            && !person.channels.iter().any(|it| it.name().folded() == person.callsign.folded())
            && (lookalikes(row).iter().any(|at| !alike_anyway.contains(at))
                || is_swapped(row, person))
    };
    for (row, cells) in rows.iter().map(|row| (row.number, row)) {
        let person = header.person(cells, &known).and_then(|person| {
            if is_misplaced(cells, &person) {
                return Err(format!(
                    "\"{}\" is a channel, and another cell looks like the callsign: check their order",
                    person.callsign
                ));
            }
            let seen = Vec::from_iter(person.callsign.folded().split(' ').map(as_seen));
            match *first_use.entry(seen).or_insert(row) {
                first if first == row => Ok(person),
                first => Err(format!("row {first} has the callsign \"{}\" too", person.callsign)),
            }
        });
        match person {
            Ok(person) => people.push(person),
            Err(problem) => problems.entry(problem).or_default().push(row),
        }
    }
    match problems.len() {
        0 if people.is_empty() => Err(format!("nobody is listed below row {}", header.row)),
        0 => Ok(people),
        _ => Err(list(problems)),
    }
}

/// Every bad row, with those that have one cause on one line.
fn list(problems: HashMap<String, Vec<usize>>) -> String {
    let mut problems = Vec::from_iter(problems);
    problems.sort_by_key(|(_, rows)| rows[0]);
    let line = |(problem, rows): &(String, Vec<usize>)| {
        let numbers = Vec::from_iter(rows.iter().map(usize::to_string)).join(", ");
        format!("{} {numbers}: {problem}", if rows.len() == 1 { "row" } else { "rows" })
    };
    Vec::from_iter(problems.iter().map(line)).join("\n  ")
}

/// The rows that hold a letter or a digit, or may have lost some.
fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.delimiter(delimiter).has_headers(false).flexible(true);
    let (mut reader, mut number) = (reader.from_reader(text.as_bytes()), 0);
    let rows = std::iter::from_fn(move || {
        let (start, mut cells) = (reader.position().byte() as usize, StringRecord::new());
        reader.read_record(&mut cells).ok().filter(|read| *read)?;
        let raw = &text[start..reader.position().byte() as usize];
        // The reader passes over blank lines in silence, and forgives any quote.
        number += 1 + raw.bytes().take_while(|byte| *byte == b'\n').count();
        let is_quoted = |cell: &str| raw.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
        let has_open_quote = cells.iter().any(|cell| cell.contains('\n') && !is_quoted(cell));
        Some(Row { number, cells, has_open_quote })
    });
    rows.filter(|row| {
        row.cells.as_slice().contains(is_text) || row.cells.as_slice().contains(LOST_LETTERS)
    })
}

/// What callsigns of one scheme have in common: MED-12 and L-3 are both "A-0".
fn shape(callsign: &str) -> Vec<char> {
    let class = |c: char| match c {
        _ if c.is_numeric() => '0',
        _ if c.is_uppercase() => 'A',
        _ if c.is_alphabetic() => 'a',
        _ => c,
    };
    let mut shape = Vec::from_iter(tidy(callsign).chars().map(class));
    shape.dedup();
    shape
}

fn is_text(c: char) -> bool {
    c.is_alphanumeric() || c == char::REPLACEMENT_CHARACTER
}

fn is_placeholder(cell: &str) -> bool {
    PLACEHOLDERS.contains(&&*letters(cell))
}

/// Its letters and digits, in lower case.
fn letters(cell: &str) -> String {
    cell.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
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
