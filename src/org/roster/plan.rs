//! Reading the channels that an organisation declares.

use std::collections::{BTreeSet, HashMap};

use muster_node::Channel;

use super::channels::parts;
use super::columns::{DELIMITERS, is_title_of_channels};
use super::{SAVE_AS, letters, lines, list, rows};

const MAX_DECLARED: usize = 100_000;

/// The channels in these lists of names.
pub fn declared(lists: &[String]) -> Result<BTreeSet<Channel>, String> {
    lists.iter().flat_map(|list| parts(list)).map(|name| channel(&name)).collect()
}

/// The channels of a file: those under a column's title, or else one on each line.
pub fn plan(text: &str) -> Result<BTreeSet<Channel>, String> {
    let text = lines(text)?;
    let cells: Vec<_> = match column(&text) {
        Some((delimiter, header, at)) => (rows(&text, delimiter).filter(|row| row.number > header))
            .map(|row| (row.number, row.cell(at).to_owned()))
            .filter(|(_, cell)| rank(cell).is_none())
            .collect(),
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

/// The delimiter, and the row and column of the best title.
fn column(text: &str) -> Option<(u8, usize, usize)> {
    let titles = DELIMITERS.into_iter().filter_map(|delimiter| {
        rows(text, delimiter).find_map(|row| {
            let ranked = row.cells.iter().enumerate().filter_map(|(at, it)| Some((rank(it)?, at)));
            Some((row.number, ranked.min()?.1, delimiter, row.cells.len()))
        })
    });
    // Where nothing shows the delimiter, a tab cuts no row short.
    let best = titles.max_by_key(|(.., delimiter, cells)| (*cells, *delimiter == b'\t'));
    best.map(|(row, at, delimiter, _)| (delimiter, row, at))
}

/// A radio plan may number its rows under "Channel", and name them in another column.
fn rank(title: &str) -> Option<u8> {
    match &letters(title)[..] {
        "channelname" => Some(0),
        "name" => Some(1),
        _ => is_title_of_channels(title).then_some(2),
    }
}

fn channel(name: &str) -> Result<Channel, String> {
    if name.contains([char::REPLACEMENT_CHARACTER, '?']) {
        return Err(format!("a letter of {name:.40?} was lost: {SAVE_AS}"));
    }
    name.parse().map_err(|why| format!("channel {name:.40?}: {why}"))
}
