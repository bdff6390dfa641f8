//! The header of a roster, and how a row is read under it.

use std::str::FromStr;

use muster_node::{Name, Person, Rights};

use super::channels::Known;
use super::status::{Status, StatusColumns};
use super::{LOST_LETTERS, Row, SAVE_AS, is_placeholder, is_text, letters, rows, tidy};

pub const DELIMITERS: [u8; 4] = *b",;\t|";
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
/// How many rows may stand above the header.
const MAX_TITLE_ROWS: usize = 50;
/// What a column about channels is called if it lists none.
const REMARKS: [&str; 3] = ["note", "comment", "remark"];
/// What else a column is called in which no channel belongs. Under "Team" one may well stand.
const CONTACTS: [&str; 4] = ["phone", "mobile", "mail", "address"];
/// The titles that promise a whole name.
const WHOLE: [&str; 2] = ["fullname", "displayname"];
/// What spreadsheets show for a formula that has failed.
const ERRORS: [&str; 11] = [
    "#REF!", "#N/A", "#NAME?", "#VALUE!", "#DIV/0!", "#NULL!", "#NUM!", "#SPILL!", "#ERROR!",
    "#CALC!", "Err:5",
];
const TOTALS: [&str; 6] = ["total", "totals", "subtotal", "grandtotal", "count", "sum"];
pub const OPEN_QUOTE: &str = "a quote is opened and not closed";

/// The row that names the columns.
pub struct Columns {
    pub delimiter: u8,
    pub row: usize,
    /// For each column, whether it has a title.
    titled: Vec<bool>,
    has_open_quote: bool,
    /// Where each of [`COLUMNS`] is.
    columns: [Vec<usize>; 3],
    /// Where the rest of the name is, if that has two columns.
    surname: Option<usize>,
    /// A column for one half of a name, beside one that may have the whole or only the other half.
    half: Option<usize>,
    /// The other columns that may hold channels.
    more_channels: Vec<usize>,
    /// A column of notes or the like just after the channels, into which those spill if they lack quotes.
    notes: Option<usize>,
    status: StatusColumns,
    /// The columns that are called "Rights".
    rights: Vec<usize>,
}

impl Columns {
    /// The delimiter is the one under which a row names the most columns.
    pub fn find(text: &str) -> Result<Self, String> {
        let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
            let top = rows(text, delimiter).take(MAX_TITLE_ROWS + 1);
            top.map(move |row| Self::of(delimiter, &row))
        });
        let header = candidates.min_by_key(|header| (header.missing(), header.row));
        let header = header.filter(|header| header.missing() < COLUMNS.len());
        let header = header.ok_or("no row names the columns name, callsign and channels")?;
        match header.columns.iter().zip(COLUMNS).find(|(at, _)| at.len() != 1) {
            Some((at, name)) => {
                let how_many = if at.is_empty() { "no" } else { "more than one" };
                Err(format!("row {}: the header has {how_many} column \"{name}\"", header.row))
            }
            None if header.rights.len() > 1 => {
                Err(format!("row {}: the header has more than one column \"rights\"", header.row))
            }
            None if header.has_open_quote => Err(format!("row {}: {OPEN_QUOTE}", header.row)),
            None => Ok(header),
        }
    }

    /// "Call sign", "CALLSIGN" and "Channel(s)" all name their columns.
    fn of(delimiter: u8, row: &Row) -> Self {
        let words: Vec<_> = row.cells.iter().map(letters).collect();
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
        let half = match (&first[..], &last[..]) {
            ([half], []) | ([], [half]) => Some(*half),
            _ => None,
        };
        if surname.is_some() {
            columns[0] = first;
        }
        let has = |at: usize, any: &[&str]| any.iter().any(|word| words[at].contains(word));
        let half = half.filter(|_| !columns[0].iter().any(|at| has(*at, &WHOLE)));
        let more_channels = (0..words.len())
            .filter(|at| may_hold_channels(row.cell(*at)) && !columns[2].contains(at))
            .collect();
        let next = columns[2].first().map(|at| at + 1).filter(|at| *at < words.len());
        let notes = next.filter(|at| has(*at, &REMARKS) || has(*at, &CONTACTS));
        let titled = row.cells.iter().map(|cell| !tidy(cell).is_empty()).collect();
        let status = StatusColumns::of(row);
        let rights =
            Vec::from_iter((0..words.len()).filter(|at| is_title_of_rights(row.cell(*at))));
        let Row { number: row, has_open_quote, .. } = *row;
        Self {
            delimiter,
            row,
            titled,
            has_open_quote,
            columns,
            surname,
            half,
            more_channels,
            notes,
            status,
            rights,
        }
    }

    fn missing(&self) -> usize {
        self.columns.iter().filter(|at| at.is_empty()).count()
    }

    /// Sheets that were pasted together repeat their header.
    pub fn is_repeated_in(&self, row: &Row) -> bool {
        let layout = |it: &Self| {
            let others = (it.more_channels.clone(), it.status.clone(), it.rights.clone());
            (it.columns.clone(), it.surname, it.half, others)
        };
        TITLES[1].contains(&letters(self.callsign(row)).trim_end_matches('s'))
            && layout(&Self::of(self.delimiter, row)) == layout(self)
            && !row.has_open_quote
    }

    /// Whether the row has only marks, of which none stands for lost letters in a cell of ours.
    pub fn is_empty(&self, row: &Row) -> bool {
        let mut ours = self.columns.iter().map(|at| at[0]).chain(self.surname);
        !row.cells.as_slice().contains(is_text)
            && !ours.any(|at| row.cell(at).contains(LOST_LETTERS))
    }

    /// A row whose cells may be out of place counts as a member's, and is refused as that.
    pub fn status(&self, row: &Row) -> Result<Status, String> {
        match self.status.read(row) {
            Ok(Status::Former(_)) | Err(_) if self.check_shape(row).is_err() => Ok(Status::Member),
            status => status,
        }
    }

    pub fn name(&self, row: &Row) -> String {
        format!("{} {}", row.cell(self.name_at()), self.surname.map_or("", |at| row.cell(at)))
    }

    pub fn callsign<'a>(&self, row: &'a Row) -> &'a str {
        row.cell(self.columns[1][0])
    }

    pub fn channels<'a>(&self, row: &'a Row) -> &'a str {
        row.cell(self.channels_at())
    }

    pub fn rights(&self, row: &Row) -> Result<Rights, String> {
        let cell = self.rights.first().map(|at| tidy(row.cell(*at))).unwrap_or_default();
        let cell = if is_placeholder(&cell) { "" } else { &cell };
        Rights::from_str(cell).map_err(|error| error.to_string())
    }

    pub fn name_at(&self) -> usize {
        self.columns[0][0]
    }

    pub fn channels_at(&self) -> usize {
        self.columns[2][0]
    }

    pub fn person(&self, row: &Row, known: &Known) -> Result<Person, String> {
        let [name, callsign, channels] = self.columns.each_ref().map(|at| row.cell(at[0]));
        let surname = self.surname.map_or("", |at| row.cell(at));
        let cells = [name, surname, callsign, channels];
        if let Some(error) = cells.into_iter().find_map(formula_error) {
            return Err(format!("{error:?} is a spreadsheet's error: mend the formula"));
        }
        self.check_shape(row)?;
        let name = &self.name(row)[..];
        let ours = || [name, callsign, channels].into_iter();
        if ours().any(|cell| cell.contains(char::REPLACEMENT_CHARACTER)) {
            return Err(format!("a letter is in an older encoding: {SAVE_AS}"));
        }
        if ours().any(|cell| cell.contains(LOST_LETTERS)) {
            return Err(lost_letter());
        }
        if self.half.is_some_and(|at| !includes(name, row.cell(at))) {
            let fix = "call the two \"First name\" and \"Surname\"";
            return Err(format!(
                "another column has a part of the name that the name lacks: {fix}"
            ));
        }
        // Channels that spill into any column make the row too long, if only by an empty cell.
        let spill = (row.cells.len() > self.titled.len()).then_some(self.channels_at() + 1);
        let note = self.notes.or(spill).map(|at| tidy(row.cell(at))).unwrap_or_default();
        if known.may_follow(channels, &note) {
            return Err(format!(
                "{note:?} could be a note or a channel: put quotes around the channels, or reword the note"
            ));
        }
        if row.cells.len() <= self.channels_at() && known.is_in(callsign) {
            return Err(format!(
                "{:?} is a channel, so a cell seems to be missing",
                tidy(callsign)
            ));
        }
        if callsign.contains(is_text) && is_placeholder(callsign) {
            return Err(format!("{:?} is no callsign: give each person one", tidy(callsign)));
        }
        if TOTALS.contains(&&*letters(name)) && !callsign.contains(char::is_alphabetic) {
            return Err("it seems to be a sum, and no person: take it away".into());
        }
        let person = Person {
            name: parse_name("name", name)?,
            callsign: parse_name("callsign", callsign)?,
            channels: known.parse(channels)?,
        };
        if ours().any(|cell| cell.contains('?')) { Err(lost_letter()) } else { Ok(person) }
    }

    /// Refuses a row whose cells may not stand under their own titles, or of which some would be lost.
    fn check_shape(&self, row: &Row) -> Result<(), String> {
        let (delimiter, width) = (char::from(self.delimiter), self.titled.len());
        let is_filled = |at: &usize| !tidy(row.cell(*at)).is_empty();
        // An open quote swallows the rows below it, in whichever column it is, up to the next quote.
        let is_a_row = |line: &str| line.matches(delimiter).count() + 1 >= width;
        // Two ditto marks, side by side or one under the other, quote all that lies between them.
        let swallows = |cell: &str| {
            let ends_in_a_row = cell.rsplit_once('\n').is_some_and(|(above, last)| {
                !above.ends_with(delimiter)
                    && last.trim_end_matches(' ').ends_with(delimiter)
                    && last.matches(delimiter).count() > 1
            });
            ends_in_a_row
                || cell.chars().eq([delimiter])
                || cell.lines().skip(1).any(is_a_row)
                || cell.contains('\n') && cell.trim_start_matches(' ').starts_with(delimiter)
        };
        // Before our columns, cells under no title only number the rows.
        let first = self.columns.iter().map(|at| at[0]).min().unwrap_or_default();
        let mut untitled = (first..width).filter(|at| !self.titled[*at]);
        let quote = format!("put quotes around a cell that holds {delimiter:?}");
        let [name, callsign, _] = self.columns.each_ref().map(|at| at[0]);
        let titles = Self::of(self.delimiter, row);
        let is_title = |at| titles.columns[..2].iter().any(|it| it.contains(&at));
        // "Lee, Sam" pushes the other cells along, and the last may be empty or left out.
        let signs = [
            row.cells.len() > width,
            name + 1 == callsign && !row.cell(callsign).contains(char::is_numeric),
            !row.cell(name + 2).starts_with(' '),
        ];
        let is_name_cut = row.cell(name + 1).starts_with(' ')
            && is_filled(&(name + 2))
            && signs.iter().filter(|it| **it).count() > 1;
        let is_joined_by = |mark: &u8| {
            let rest = row.cell(0).split(char::from(*mark)).skip(1);
            *mark != self.delimiter
                && rest.filter(|it| *mark != b',' || !it.starts_with(' ')).count() > 1
        };
        Err(if row.has_open_quote || row.cells.iter().any(swallows) {
            OPEN_QUOTE.into()
        } else if name.min(callsign) == 0 && DELIMITERS.iter().any(is_joined_by) {
            format!("its cells are parted by another mark than the header's {delimiter:?}")
        } else if titles.missing() <= 1 || is_title(name) || is_title(callsign) {
            format!("it names other columns than row {} does: give all rows one order", self.row)
        } else if is_name_cut || (width..row.cells.len()).any(|at| is_filled(&at)) {
            format!("it has more cells than the header: {quote}")
        } else if let Some(at) = untitled.find(is_filled) {
            format!("column {} has no title: give it one, or list all channels in one cell", at + 1)
        } else if let Some(at) = self.more_channels.iter().copied().find(is_filled) {
            format!("column {} may hold channels too: list all in one cell, or rename it", at + 1)
        } else {
            return Ok(());
        })
    }
}

/// "Right" and "Rights (optional)" are.
fn is_title_of_rights(cell: &str) -> bool {
    letters(cell.split('(').next().unwrap_or_default()).trim_end_matches('s') == "right"
}

/// Whether a column of that title may hold channels.
pub fn may_hold_channels(title: &str) -> bool {
    let has = |any: &[&str]| any.iter().any(|word| letters(title).contains(word));
    has(TITLES[2]) && !has(&REMARKS)
}

/// Whether a column of channels is called so.
pub fn is_title_of_channels(cell: &str) -> bool {
    TITLES[2].contains(&letters(cell).trim_end_matches('s'))
}

/// Whether `name` has every word of `half`. Scripts with no capitals may put no space between them.
fn includes(name: &str, half: &str) -> bool {
    let words = |text: &str| Vec::from_iter(tidy(text).split([' ', ',', '-']).map(letters));
    let is_run_in =
        |word: &String| !word.contains(char::is_lowercase) && letters(name).contains(word);
    is_placeholder(half) || words(half).iter().all(|it| words(name).contains(it) || is_run_in(it))
}

/// Spreadsheets translate their errors, but keep the marks: `#BEZUG!`, `#¡VALOR!`.
pub fn formula_error(cell: &str) -> Option<&str> {
    let is_translated = |it: &&str| *it == "#NV" || it.starts_with('#') && it.ends_with('!');
    let mut words = cell.split([' ', ',', ';']);
    ERRORS.into_iter().find(|it| cell.contains(it)).or_else(|| words.find(is_translated))
}

fn lost_letter() -> String {
    format!("\"?\" may stand for a letter that was lost: take it away, or {SAVE_AS}")
}

fn parse_name(column: &str, cell: &str) -> Result<Name, String> {
    tidy(cell).parse().map_err(|error: muster_node::NameError| {
        error.to_string().replacen("a name", &format!("the {column}"), 1)
    })
}
