//! Reading the channels that an organisation declares.

use std::collections::{BTreeSet, HashMap};

use muster_node::Channel;

use super::channels::parts;
use super::columns::{DELIMITERS, is_title_of_channels};
use super::{Row, SAVE_AS, is_placeholder, letters, lines, list, rows};

const MAX_DECLARED: usize = 100_000;
const FEET: [&str; 2] = ["specialinstructions", "preparedby"];

/// The channels in these lists of names.
pub fn declared(lists: &[String]) -> Result<BTreeSet<Channel>, String> {
    lists.iter().flat_map(|list| parts(list)).map(|name| channel(&name)).collect()
}

/// The channels of a file: those under a column's title, or else one on each line.
pub fn plan(text: &str) -> Result<BTreeSet<Channel>, String> {
    let text = lines(text)?;
    let cells: Vec<_> = match column(&text) {
        Some((delimiter, header, at)) => table(rows(&text, delimiter), header, at),
        None => (rows(&text, b'\t'))
            .map(|row| (row.number, Vec::from_iter(&row.cells).join(",")))
            .collect(),
    };
    let (mut channels, mut problems) = (BTreeSet::new(), HashMap::<_, Vec<_>>::new());
    for (row, cell) in cells {
        let read = match &parts(&cell)[..] {
            [] => continue,
            [name] => channel(name),
            _ => {
                Err("it has several cells: give each channel a row, under the title \"Channel\""
                    .into())
            }
        };
        match read {
            Ok(channel) => channels.extend([channel]),
            Err(problem) => problems.entry(problem).or_default().push(row),
        }
    }
    match channels.len() {
        _ if !problems.is_empty() => Err(list(problems)),
        0 => Err("the file lists no channel".into()),
        1..=MAX_DECLARED => Ok(channels),
        _ => Err(format!("{MAX_DECLARED} channels can be declared at most")),
    }
}

/// Column `at` of the rows below `header`. A form goes on below its table, and may have more pages.
fn table(rows: impl Iterator<Item = Row>, header: usize, at: usize) -> Vec<(usize, String)> {
    let (mut cells, mut is_open) = (Vec::new(), false);
    for row in rows.filter(|row| row.number >= header) {
        if is_foot(&row) {
            is_open = false;
        } else if rank(row.cell(at))
            .is_some_and(|rank| is_open || row.number == header || rank == 0)
        {
            is_open = true;
        } else if is_open {
            let cell = Some(row.cell(at)).filter(|it| !is_placeholder(it));
            cells.extend(cell.map(|it| (row.number, it.to_owned())));
        }
    }
    cells
}

/// Whether it begins one of the numbered boxes below the table of an ICS 205.
pub(super) fn is_foot(row: &Row) -> bool {
    let start = letters(row.cells.as_slice());
    let title = start.trim_start_matches(char::is_numeric);
    FEET.iter().any(|foot| title.starts_with(foot))
}

/// The delimiter, and the row and column of the best title. Above a table, "Name" may be anybody's.
fn column(text: &str) -> Option<(u8, usize, usize)> {
    let titles = DELIMITERS.into_iter().filter_map(|delimiter| {
        let mut titles = rows(text, delimiter).filter_map(|row| {
            let ranked = row.cells.iter().enumerate().filter_map(|(at, it)| Some((rank(it)?, at)));
            let (rank, at) = ranked.min()?;
            Some((rank, (row.number, at, delimiter, row.cells.len())))
        });
        let first = titles.next()?;
        let surer = titles.find(|(rank, _)| *rank == 0).filter(|_| first.0 == 1);
        Some(surer.unwrap_or(first).1)
    });
    // Where nothing shows the delimiter, a tab cuts no row short.
    let best = titles.max_by_key(|(.., delimiter, cells)| (*cells, *delimiter == b'\t'));
    best.map(|(row, at, delimiter, _)| (delimiter, row, at))
}

/// A radio plan may number its rows under "Channel", and name them in another column. ICS 205 calls
/// that "Channel Name/Trunked Radio System Talkgroup", which people shorten.
pub(super) fn rank(title: &str) -> Option<u8> {
    let word = letters(title);
    let start = word.trim_end_matches('s').strip_suffix("talkgroup");
    let start = start.map(|it| it.trim_end_matches("or").trim_end_matches("name"));
    let is_of_a_form = matches!(start, Some("ch" | "chan" | "channel"));
    match &word[..] {
        _ if is_of_a_form || word.starts_with("channelnametrunked") => Some(0),
        "channelname" | "chname" => Some(0),
        "name" => Some(1),
        _ => is_title_of_channels(title).then_some(2),
    }
}

pub(super) fn channel(name: &str) -> Result<Channel, String> {
    if name.contains([char::REPLACEMENT_CHARACTER, '?']) {
        return Err(format!("a letter of {name:.40?} was lost: {SAVE_AS}"));
    }
    name.parse().map_err(|why| format!("channel {name:.40?}: {why}"))
}
