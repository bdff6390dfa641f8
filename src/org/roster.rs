//! Reading a roster as spreadsheets save it. What could be read in two ways is refused by row.

mod channels;
mod columns;
mod plan;
mod rewrite;
mod sheet;
mod spaces;
mod status;
mod strays;
mod swaps;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use csv::StringRecord;
use muster_node::{Channel, Name, Person, Rights};
use muster_session::names::{as_seen, tidy};
use muster_session::org::news::LeftOut;

use self::channels::Known;
use self::columns::Columns;
pub use self::plan::{declared, plan};
pub use self::rewrite::with_channels;
pub use self::sheet::sheet;
use self::status::Status;
pub use self::strays::strays;
use self::swaps::Order;
use super::parallel::{beside, in_parallel};

/// What people write for nothing, in letters alone.
const PLACEHOLDERS: [&str; 9] =
    ["", "na", "none", "nil", "null", "tba", "tbc", "tbd", "unassigned"];
/// A spreadsheet's plain "CSV" has a question mark for each letter outside its code page.
const LOST_LETTERS: &str = "??";
const MAX_PEOPLE: usize = 100_000;
const SAVE_AS: &str = "save the file as \"CSV UTF-8\" or \"Unicode text\"";

#[derive(Default)]
pub struct Roster {
    /// Those who get cards.
    pub people: Vec<Person>,
    /// The rights of those who have any, by callsign.
    pub rights: BTreeMap<Name, Rights>,
    /// Those whom it marks as no longer members.
    pub left_out: Vec<LeftOut>,
    /// How many of the people have each status that means nothing here.
    pub other_statuses: BTreeMap<String, usize>,
}

#[derive(Clone)]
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

/// Everybody on the roster, or what is wrong with it. If any channels are `declared`, there are no others.
/// Those that are `taken_up` from deputies are read as they stand.
pub fn parse(
    text: &str,
    declared: &BTreeSet<Channel>,
    taken_up: &BTreeSet<Channel>,
) -> Result<Roster, String> {
    let text = lines(text)?;
    let header = Columns::find(&text)?;
    let mut rows = rows(&text, header.delimiter);
    let above: Vec<_> = rows.by_ref().take_while(|row| row.number < header.row).collect();
    let rows = rows.filter(|row| !header.is_repeated_in(row) && !header.is_empty(row));
    let mut rows: Vec<_> = rows.take(MAX_PEOPLE + 1).collect();
    if rows.len() > MAX_PEOPLE {
        return Err(format!("a roster can have {MAX_PEOPLE} rows at most"));
    }
    let (mut roster, mut problems) = (Roster::default(), HashMap::<String, Vec<usize>>::new());
    // The row of somebody who has gone may lack a callsign, or have one that has passed to another.
    rows.retain(|row| {
        match header.status(row) {
            Ok(Status::Member) => return true,
            Ok(Status::Other(status)) => {
                *roster.other_statuses.entry(status).or_default() += 1;
                return true;
            }
            Ok(Status::Former(status)) => {
                let (name, callsign) = (tidy(&header.name(row)), tidy(header.callsign(row)));
                roster.left_out.push(LeftOut { row: row.number, name, callsign, status });
            }
            Err(problem) => problems.entry(problem).or_default().push(row.number),
        }
        false
    });
    let (shapes, known) = beside(
        || HashSet::<_>::from_iter(rows.iter().map(|row| shape(header.callsign(row)))),
        || Known::new(rows.iter().map(|row| header.channels(row)), declared, taken_up),
    );
    let mut first_use = HashMap::new();
    // Sorting a sheet can move its header down among the people.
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
    let read = in_parallel(&rows, |row| (row, header.person(row, &known)));
    let order = Order::of(&header, &read, &known);
    let checked = in_parallel(&read, |(cells, person)| {
        let person = person.as_ref().map_err(String::clone)?;
        order.check(cells, person)?;
        Ok(Vec::from_iter(person.callsign.folded().split(' ').map(as_seen)))
    });
    for ((cells, person), seen) in read.into_iter().zip(checked) {
        let row = cells.number;
        let person = seen.and_then(|seen| {
            let person = person?;
            match *first_use.entry(seen).or_insert(row) {
                first if first == row => Ok((person, header.rights(cells)?)),
                first => Err(format!("row {first} has the callsign \"{}\" too", person.callsign)),
            }
        });
        match person {
            Ok((person, rights)) => {
                roster
                    .rights
                    .extend((!rights.is_empty()).then(|| (person.callsign.clone(), rights)));
                roster.people.push(person);
            }
            Err(problem) => problems.entry(problem).or_default().push(row),
        }
    }
    match problems.len() {
        0 if roster.people.is_empty() && roster.left_out.is_empty() => {
            Err(format!("nobody is listed below row {}", header.row))
        }
        0 => Ok(roster),
        _ => Err(list(problems)),
    }
}

/// The text of a file, with one kind of line end.
fn lines(text: &str) -> Result<String, String> {
    match text.contains('\0') {
        true => Err(format!("this is not a CSV file: {SAVE_AS}")),
        false => Ok(text.replace("\r\n", "\n").replace('\r', "\n")),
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

#[cfg(test)]
mod tests;
