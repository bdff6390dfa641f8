//! Reading a roster as spreadsheets save it. What could be read in two ways is refused by row.

mod channels;

use std::collections::HashMap;

use csv::StringRecord;
use muster_node::{Name, Person};
use unicode_normalization::UnicodeNormalization;

use self::channels::Known;
pub use self::channels::{NearMiss, strays};

const DELIMITERS: [u8; 4] = *b",;\t|";
const COLUMNS: [&str; 3] = ["name", "callsign", "channels"];
/// What each of those is called, in letters alone and in the singular. The first that is there counts.
const TITLES: [&[&str]; 3] = [
    &["name", "fullname", "displayname", "membername", "volunteername", "respondername", "person"],
    &["callsign", "radiocallsign", "tacticalcallsign"],
    &["channel", "radiochannel", "channelname", "assignedchannel", "talkgroup"],
];
/// What the two halves of a name are called, where no column has the whole.
const HALVES: [&[&str]; 2] =
    [&["firstname", "givenname", "forename"], &["lastname", "familyname", "surname"]];
/// What people write for nothing, in letters alone.
const PLACEHOLDERS: [&str; 9] =
    ["", "na", "none", "nil", "null", "tba", "tbc", "tbd", "unassigned"];
/// How many rows may stand above the header.
const MAX_TITLE_ROWS: usize = 50;
const MAX_PEOPLE: usize = 100_000;
const SAVE_AS: &str = "save the roster as \"CSV UTF-8\" or \"Unicode text\"";

/// The row that names the columns.
struct Columns {
    delimiter: u8,
    row: usize,
    width: usize,
    /// Where each of [`COLUMNS`] is.
    columns: [Vec<usize>; 3],
    /// Where the rest of the name is, if that has two columns.
    surname: Option<usize>,
}

/// Everybody on the roster, or what is wrong with it.
pub fn parse(text: &str) -> Result<Vec<Person>, String> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    if text.contains('\0') {
        return Err(format!("this is not a CSV file: {SAVE_AS}"));
    }
    let header = Columns::find(&text)?;
    let below = rows(&text, header.delimiter).filter(|(row, _)| *row > header.row);
    // Sheets that were pasted together repeat their header.
    let is_header = |(row, cells): &(_, _)| {
        Columns::of(header.delimiter, *row, cells).columns == header.columns
    };
    let rows: Vec<_> = below.filter(|row| !is_header(row)).take(MAX_PEOPLE + 1).collect();
    if rows.len() > MAX_PEOPLE {
        return Err(format!("a roster can have {MAX_PEOPLE} rows at most"));
    }
    let known = Known::new(rows.iter().filter_map(|(_, cells)| cells.get(header.columns[2][0])));
    let (mut people, mut first_use) = (Vec::new(), HashMap::new());
    let mut problems = HashMap::<String, Vec<usize>>::new();
    for (row, cells) in rows {
        let person = header.person(&cells, &known).and_then(|person| {
            match *first_use.entry(person.callsign.folded()).or_insert(row) {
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

impl Columns {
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
        let words: Vec<_> = cells.iter().map(letters).collect();
        let find = |titles: &[&str]| {
            let at = |title: &&str| {
                Vec::from_iter(
                    (0..words.len()).filter(|at| words[*at].trim_end_matches('s') == *title),
                )
            };
            titles.iter().map(at).find(|at| !at.is_empty()).unwrap_or_default()
        };
        let (mut columns, [first, last]) = (TITLES.map(find), HALVES.map(find));
        let surname = last.first().copied().filter(|_| columns[0].is_empty());
        if surname.is_some() {
            columns[0] = first;
        }
        Self { delimiter, row, width: cells.len(), columns, surname }
    }

    fn person(&self, cells: &StringRecord, known: &Known) -> Result<Person, String> {
        let delimiter = char::from(self.delimiter);
        let [name, callsign, channels] =
            self.columns.each_ref().map(|at| cells.get(at[0]).unwrap_or_default());
        let surname = self.surname.and_then(|at| cells.get(at)).unwrap_or_default();
        let name = &format!("{name} {surname}")[..];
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
        if callsign.contains(is_text) && is_placeholder(callsign) {
            return Err(format!("{:?} is no callsign: give each person one", tidy(callsign)));
        }
        Ok(Person {
            name: parse_name("name", name)?,
            callsign: parse_name("callsign", callsign)?,
            channels: known.parse(channels)?,
        })
    }
}

fn parse_name(column: &str, cell: &str) -> Result<Name, String> {
    tidy(cell).parse().map_err(|error: muster_node::NameError| {
        error.to_string().replacen("a name", &format!("the {column}"), 1)
    })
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
