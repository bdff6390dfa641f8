//! Writing other channels into a roster.

use std::collections::BTreeMap;

use muster_node::Channel;

use super::columns::Columns;
use super::status::Status;
use super::{SAVE_AS, lines, rows, tidy};

/// The roster in `text`, with these `channels` for these folded callsigns. All else stays.
pub fn with_channels(
    text: &str,
    channels: &BTreeMap<String, Vec<Channel>>,
) -> Result<String, String> {
    let text = lines(text)?;
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err(format!("a letter is in an older encoding, and would be lost: {SAVE_AS}"));
    }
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
    let out = out.into_inner().map_err(|error| error.to_string())?;
    // Without that mark a spreadsheet garbles the names, which would give their people new keys.
    let mark = if out.is_ascii() { "" } else { "\u{feff}" };
    Ok(format!("{mark}{}", String::from_utf8_lossy(&out)))
}
