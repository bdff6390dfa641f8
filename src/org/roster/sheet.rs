//! Reading who is to be on which channel, from an ICS 205 or a sign-in sheet, with the roster's checks.

use std::collections::HashMap;

use muster_node::{Channel, Placing};
use muster_session::names::tidy;

use super::channels::{Known, parts};
use super::columns::{DELIMITERS, OPEN_QUOTE, formula_error, may_hold_channels};
use super::plan::{channel, is_foot, rank};
use super::status::{Status, StatusColumns};
use super::{Row, is_placeholder, letters, lines, list, rows};

/// The titles of a column of people, the surest first.
const PEOPLE: [&[&str]; 2] = [
    &["callsign", "callsigns", "tacticalcallsign", "radiocallsign"],
    &["name", "fullname", "person", "people", "responder"],
];
/// On an ICS 205 this lists people, and on a sign-in sheet it says where one has gone.
const ASSIGNMENT: [&str; 4] = ["assignment", "assignments", "assignedto", "incidentassignment"];

/// The rows that name people are in one of these three.
#[derive(Default)]
pub struct Sheet {
    pub placings: Vec<Placing>,
    /// The rows of those who have signed out, or are marked as gone.
    pub left_out: Vec<usize>,
    /// The rows that have no channel, or stand outside the table.
    pub passed_over: Vec<usize>,
}

/// That of one page.
struct Header {
    delimiter: u8,
    row: Row,
    who: usize,
    /// Whether a cell there may list several.
    is_list: bool,
    channel: usize,
    status: StatusColumns,
}

/// A channel that `exists` is read as it stands. `is_somebody` says whether a word is a name or a callsign.
pub fn sheet(
    text: &str,
    exists: impl Fn(&Channel) -> bool,
    is_somebody: impl Fn(&str) -> bool,
) -> Result<Sheet, String> {
    let text = lines(text)?;
    let first = |delimiter| rows(&text, delimiter).find_map(|row| Header::of(delimiter, &row));
    let first = DELIMITERS.into_iter().filter_map(first).max_by_key(|it| it.row.cells.len());
    let first = first.ok_or(
        "no row names a column of people, such as \"Callsign\" or \"Name\", and one of channels, such as \"Channel\"",
    )?;
    let (mut sheet, mut table, mut is_open) = (Sheet::default(), Vec::new(), false);
    let mut problems = HashMap::<_, Vec<_>>::new();
    let (delimiter, mut headers) = (first.delimiter, vec![first]);
    // A form goes on below its table, and may have more pages.
    for row in rows(&text, delimiter) {
        let header = &headers[headers.len() - 1];
        if row.has_open_quote {
            problems.entry(OPEN_QUOTE.to_owned()).or_default().push(row.number);
        } else if let Some(next) = Header::of(delimiter, &row) {
            is_open = true;
            headers.push(next);
        } else if is_open && !is_foot(&row) {
            table.push((headers.len() - 1, row));
        } else {
            is_open = false;
            let names_somebody = header.people(&row).iter().any(|it| is_somebody(it));
            sheet.passed_over.extend(names_somebody.then_some(row.number));
        }
    }
    let cells = Vec::from_iter(table.iter().map(|(page, row)| row.cell(headers[*page].channel)));
    let known = Known::of_a_sheet(&cells, exists);
    for (page, row) in &table {
        if let Err(problem) = headers[*page].read(row, (&known, &is_somebody), &mut sheet) {
            problems.entry(problem).or_default().push(row.number);
        }
    }
    sheet.passed_over.sort();
    match sheet.placings.len() {
        _ if !problems.is_empty() => Err(list(problems)),
        0 => Err("it puts nobody on a channel".to_owned()),
        _ => Ok(sheet),
    }
}

impl Header {
    fn of(delimiter: u8, row: &Row) -> Option<Self> {
        let ranked = row.cells.iter().enumerate().filter_map(|(at, it)| Some((rank(it)?, at)));
        // "Name" is a person's here.
        let channel = ranked.filter(|(rank, _)| *rank != 1).min().map(|(_, at)| at);
        let people = PEOPLE.iter().find_map(|titles| column(row, titles));
        let (who, is_list, channel) = match (people, column(row, &ASSIGNMENT), channel) {
            (Some(who), _, Some(channel)) | (Some(who), Some(channel), None) => {
                (who, false, channel)
            }
            (None, Some(who), Some(channel)) => (who, true, channel),
            _ => return None,
        };
        let status = StatusColumns::of_a_sheet(row);
        Some(Self { delimiter, row: row.clone(), who, is_list, channel, status })
    }

    fn people(&self, row: &Row) -> Vec<String> {
        match row.cell(self.who) {
            who if is_blank(who) => Vec::new(),
            who if self.is_list => parts(who),
            who => vec![tidy(who)],
        }
    }

    fn read(
        &self,
        row: &Row,
        (known, is_somebody): (&Known, impl Fn(&str) -> bool),
        sheet: &mut Sheet,
    ) -> Result<(), String> {
        let (people, on) = (self.people(row), row.cell(self.channel));
        if let Some(error) = [row.cell(self.who), on].into_iter().find_map(formula_error) {
            return Err(format!("{error:?} is a spreadsheet's error: mend the formula"));
        } else if people.is_empty() && (self.is_list || is_blank(on)) {
            return Ok(());
        }
        self.check_shape(row, known, is_somebody)?;
        if is_blank(on) {
            sheet.passed_over.push(row.number);
        } else if let Status::Former(_) = self.status.read(row)? {
            sheet.left_out.push(row.number);
        } else if people.is_empty() {
            return Err("it has a channel, and names nobody".to_owned());
        } else {
            parts(on).iter().try_for_each(|name| channel(name).map(drop))?;
            let on = known.parse(on)?;
            let place = |who| Placing { who, on: on.clone(), ..Placing::default() };
            sheet.placings.extend(people.into_iter().map(place));
        }
        Ok(())
    }

    /// Refuses a row of which a person or a channel would be lost.
    fn check_shape(
        &self,
        row: &Row,
        known: &Known,
        is_somebody: impl Fn(&str) -> bool,
    ) -> Result<(), String> {
        let quote = format!("put quotes around a cell that holds {:?}", char::from(self.delimiter));
        let mut filled = (0..row.cells.len()).filter(|at| !is_blank(row.cell(*at)));
        let title = |at: usize| self.row.cell(at);
        // A radio plan numbers its rows under "Channel", and says how each is tuned.
        let is_more = |at: &usize| {
            let is_a_name =
                || known.has(&tidy(row.cell(*at))) || row.cell(*at).contains(char::is_alphabetic);
            let is_numbered = || title(*at).trim_end().ends_with(char::is_numeric);
            *at != self.channel
                && may_hold_channels(title(*at))
                && (!self.is_list || is_numbered())
                && is_a_name()
        };
        let is_untitled =
            |at: &usize| *at > self.who.min(self.channel) && tidy(title(*at)).is_empty();
        let (after_people, after_channels) = (row.cell(self.who + 1), row.cell(self.channel + 1));
        Err(if let Some(at) = filled.clone().find(is_untitled) {
            format!("column {} has no title: give it one, or {quote}", at + 1)
        } else if let Some(at) = filled.find(is_more) {
            format!("column {} may hold channels too: list all in one cell, or rename it", at + 1)
        } else if self.is_list && self.who + 1 != self.channel && is_somebody(&tidy(after_people)) {
            format!(
                "{:?} could be a remark or one more of the people: {quote}, or reword it",
                tidy(after_people)
            )
        } else if !self.is_list
            && self.channel + 1 != self.who
            && (row.cells.len() > self.row.cells.len() || after_channels.starts_with(' '))
            && known.may_follow(row.cell(self.channel), after_channels)
        {
            format!(
                "{:?} could be a remark or a channel: {quote}, or reword it",
                tidy(after_channels)
            )
        } else {
            return Ok(());
        })
    }
}

/// A question mark may stand for letters that were lost.
fn is_blank(cell: &str) -> bool {
    is_placeholder(cell) && !cell.contains(['?', '#', '"', char::REPLACEMENT_CHARACTER])
}

fn column(header: &Row, titles: &[&str]) -> Option<usize> {
    let word = |title: &str| letters(title).trim_start_matches(char::is_numeric).to_owned();
    header.cells.iter().position(|title| titles.contains(&word(title).as_str()))
}
