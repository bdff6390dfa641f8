//! Reading who is to be on which channel, from an ICS 205 or a sign-in sheet. And writing that into a roster.

use std::collections::{BTreeMap, HashMap};

use muster_node::{Channel, Placing};
use muster_session::names::tidy;

use super::channels::parts;
use super::columns::{Columns, DELIMITERS};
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
const SIGNED_OUT: [&str; 6] = ["out", "timeout", "signedout", "signout", "checkout", "checkedout"];

#[derive(Default)]
pub struct Sheet {
    pub placings: Vec<Placing>,
    /// The rows of those who have signed out, or are marked as gone.
    pub left_out: Vec<usize>,
}

struct Header {
    delimiter: u8,
    row: Row,
    who: usize,
    /// Whether a cell there may list several.
    is_list: bool,
    channel: usize,
}

pub fn sheet(text: &str) -> Result<Sheet, String> {
    let text = lines(text)?;
    let first = |delimiter| rows(&text, delimiter).find_map(|row| Header::of(delimiter, row));
    let header = DELIMITERS.into_iter().filter_map(first).max_by_key(|it| it.row.cells.len());
    let header = header.ok_or(
        "no row names a column of people, such as \"Callsign\" or \"Name\", and one of channels, such as \"Channel\"",
    )?;
    let (status, out) = (StatusColumns::of(&header.row), column(&header.row, &SIGNED_OUT));
    let (mut sheet, mut problems) = (Sheet::default(), HashMap::<_, Vec<_>>::new());
    let mut is_open = true;
    for row in rows(&text, header.delimiter).filter(|row| row.number > header.row.number) {
        // A form goes on below its table, and may have more pages.
        let is_header = row.cells == header.row.cells;
        is_open = is_header || is_open && !is_foot(&row);
        let (who, on) = (row.cell(header.who), row.cell(header.channel));
        if is_header || !is_open || is_placeholder(on) || is_placeholder(who) && header.is_list {
            continue;
        }
        let has_left = out.is_some_and(|at| row.cell(at).contains(char::is_alphanumeric));
        let on = parts(on).iter().map(|name| channel(name)).collect::<Result<Vec<_>, _>>();
        match (status.read(&row), on) {
            _ if row.has_open_quote => Err("a quote is opened and not closed".to_owned()),
            (Ok(status), _) if has_left || matches!(status, Status::Former(_)) => {
                sheet.left_out.push(row.number);
                Ok(())
            }
            _ if is_placeholder(who) => Err("it has a channel, and names nobody".to_owned()),
            (Ok(_), Ok(on)) => {
                let people = if header.is_list { parts(who) } else { vec![tidy(who)] };
                let place = |who| Placing { who, on: on.clone(), ..Placing::default() };
                sheet.placings.extend(people.into_iter().map(place));
                Ok(())
            }
            (Err(problem), _) | (_, Err(problem)) => Err(problem),
        }
        .unwrap_or_else(|problem| problems.entry(problem).or_default().push(row.number));
    }
    match sheet.placings.len() {
        _ if !problems.is_empty() => Err(list(problems)),
        0 => Err("it puts nobody on a channel".to_owned()),
        _ => Ok(sheet),
    }
}

impl Header {
    fn of(delimiter: u8, row: Row) -> Option<Self> {
        let ranked = row.cells.iter().enumerate().filter_map(|(at, it)| Some((rank(it)?, at)));
        // "Name" is a person's here.
        let channel = ranked.filter(|(rank, _)| *rank != 1).min().map(|(_, at)| at);
        let people = PEOPLE.iter().find_map(|titles| column(&row, titles));
        let (who, is_list, channel) = match (people, column(&row, &ASSIGNMENT), channel) {
            (Some(who), _, Some(channel)) | (Some(who), Some(channel), None) => {
                (who, false, channel)
            }
            (None, Some(who), Some(channel)) => (who, true, channel),
            _ => return None,
        };
        Some(Self { delimiter, row, who, is_list, channel })
    }
}

fn column(header: &Row, titles: &[&str]) -> Option<usize> {
    let word = |title: &str| letters(title).trim_start_matches(char::is_numeric).to_owned();
    header.cells.iter().position(|title| titles.contains(&word(title).as_str()))
}

/// The roster in `text`, with these `channels` for these folded callsigns. All else stays.
pub fn with_channels(
    text: &str,
    channels: &BTreeMap<String, Vec<Channel>>,
) -> Result<String, String> {
    let text = lines(text)?;
    let header = Columns::find(&text)?;
    let mut out =
        csv::WriterBuilder::new().delimiter(header.delimiter).flexible(true).from_writer(vec![]);
    for row in rows(&text, header.delimiter) {
        let mut cells = Vec::from_iter(row.cells.iter().map(str::to_owned));
        let is_member =
            row.number > header.row && !matches!(header.status(&row), Ok(Status::Former(_)));
        let callsign =
            tidy(header.callsign(&row)).parse::<muster_node::Name>().map(|it| it.folded());
        if let Some(new) = callsign.ok().and_then(|it| channels.get(&it)).filter(|_| is_member) {
            cells.resize(cells.len().max(header.channels_at() + 1), String::new());
            // The last mark shows that a space in a name parts nothing.
            let has_space = new.iter().any(|it| it.name().as_str().contains(' '));
            let names = Vec::from_iter(new.iter().map(Channel::to_string)).join("; ");
            cells[header.channels_at()] =
                names + if has_space && new.len() == 1 { ";" } else { "" };
        }
        out.write_record(cells).map_err(|error| error.to_string())?;
    }
    Ok(String::from_utf8_lossy(&out.into_inner().map_err(|error| error.to_string())?).into_owned())
}
