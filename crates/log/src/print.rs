//! The rows of the log, in words and for spreadsheets.

use std::collections::BTreeMap;
use std::io::{self, Write};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use muster_node::{Cause, DeviceId};
use muster_session::names::tag;
use muster_session::report::AlertChange;
use muster_session::wording::notes::{place, printable};

use super::orders;
use super::papers::{quoted, title};
use super::story::{Happening, Row, Somebody, Stories, Story};

const COLUMNS: [&str; 21] = [
    "time",
    "call",
    "view",
    "event",
    "name",
    "device",
    "seconds",
    "members",
    "approved_by",
    "successor",
    "mark",
    "callsign",
    "upheld_by",
    "late",
    "cause",
    "state",
    "by",
    "position",
    "text",
    "recording",
    "gap",
];

/// One line. With `votes`, it says who voted.
pub fn words(row: &Row, zone: &TimeZone, votes: bool) -> String {
    let name = title(row.name.as_deref().unwrap_or_default(), row.mark, row.callsign.as_deref());
    let members = list(&row.members);
    let mut what = match row.event {
        Happening::Started => format!("{members} started the call"),
        Happening::Present => format!("In the call: {members}"),
        Happening::Joined => format!("{name} joined"),
        Happening::Returned => format!("{name} came back"),
        Happening::Left if row.elsewhere => {
            format!("{name} was in a related call, and gave up this seat")
        }
        Happening::Left => format!("{name} left"),
        Happening::Dropped => format!("{name} was cut off, and dropped"),
        Happening::Expelled if row.cause == Some(Cause::Notice) => {
            format!("{name} was expelled, because the card was revoked")
        }
        Happening::Expelled => format!("{name} was expelled"),
        Happening::NotAdmitted => format!("The vote to let {name} in failed"),
        Happening::NotExpelled => format!("The vote to expel {name} failed"),
        Happening::TurnedAway => format!("Somebody called {name} came with a cancelled ticket"),
        Happening::LetIn => {
            format!("{} let {name} in", printable(row.by.as_deref().unwrap_or_default()))
        }
        Happening::Spoke => format!("{name} spoke for {:.1} s", row.seconds.unwrap_or_default()),
        Happening::Urgent => format!("{name} made an URGENT press"),
        Happening::Alert => match row.state {
            Some(AlertChange::Acknowledged) => {
                let by = printable(row.by.as_deref().unwrap_or_default());
                format!("The alert of {name} was acknowledged by {by}")
            }
            Some(AlertChange::Cancelled) => format!("{name} cancelled the alert"),
            _ => {
                let at = row.position.map(|it| format!(" at {}", place(it))).unwrap_or_default();
                let text = row.text.as_ref().map(|it| format!(": {}", printable(it)));
                format!("{name} raised an ALERT{at}{}", text.unwrap_or_default())
            }
        },
        Happening::Text => {
            format!("{name} wrote: {}", printable(row.text.as_deref().unwrap_or_default()))
        }
        Happening::Order | Happening::OrderCount => {
            let [text, by] = [&row.text, &row.by].map(|it| it.as_deref().unwrap_or_default());
            let to = orders::addressees(row.to.as_deref().unwrap_or_default());
            let what = format!("{to}: {}", orders::words(row.state, &row.note, text, by));
            format!("{name} to {}", printable(&what))
        }
        Happening::Plan => printable(row.text.as_deref().unwrap_or_default()).to_string(),
        Happening::CutOff => "This device was cut off from the majority".to_owned(),
        Happening::InTouch => "This device was back in touch".to_owned(),
        Happening::Lost => {
            "Some rows before this one may be lost: the disk did not take them".to_owned()
        }
        Happening::Moved => {
            format!(
                "This device moved to {}",
                tag("", row.successor.as_deref().unwrap_or_default())
            )
        }
        Happening::Ended => "The call ended for this device".to_owned(),
    };
    if let Some(path) = &row.recording {
        what += &format!(": {}", printable(path));
    }
    if row.gap {
        what += ". Views are missing before this, so perhaps the log lacks some joins and leaves";
    }
    if row.late {
        what = format!("(earlier) {what}");
    }
    if let Some(view) = row.view.filter(|_| votes) {
        what = format!("view {view}: {what}");
    }
    if has_unknown_cause(row) && !row.approved_by.is_empty() {
        let yeses = list(&row.approved_by);
        what += &format!(", for an unknown cause, on the word of {yeses} or of their devices");
    } else if !row.approved_by.is_empty() {
        what += &format!(", on the word of {}", list(&row.approved_by));
    }
    if !row.upheld_by.is_empty() {
        what += &format!(", upheld by the devices of {}", list(&row.upheld_by));
    }
    if votes && row.name.is_some() && !row.members.is_empty() {
        what += &format!("; certified by {members}");
    }
    let place = match row.event {
        Happening::Plan => "The plan".to_owned(),
        _ => tag(quoted(&row.call_name), &row.call),
    };
    format!("{}  {place}  {what}", time(row.time, zone))
}

/// What was verified of one call, and what had to be taken on trust.
pub fn verdict(call: &str, story: &Story) -> String {
    let mut text = format!("{}: every certificate holds.", tag(quoted(&story.name), call));
    for stretch in &story.stretches {
        let (first, last, code) = (stretch.first, stretch.last, &stretch.code);
        let start = if first == 1 { "from the start" } else { "the first taken on trust" };
        text += &format!("\n  Views {first} to {last}, {start}. View {last} has the code {code}");
    }
    let is_note = |row: &&Row| matches!(row.event, Happening::Text | Happening::Alert);
    if let signed @ 1.. = story.rows.iter().filter(is_note).count() {
        text += &format!(
            "\n  Texts, alerts and cancels that are as their authors signed them: {signed}"
        );
    }
    if let Some(organisation) = story.papers.organisation {
        text += &format!("\n  Its cards are those of the organisation #{organisation}");
    }
    text
}

/// How many signed rows of orders an audit has found of each organisation.
pub fn signed_orders(stories: &Stories) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for organisation in stories.values().flat_map(|it| it.authorities.values()) {
        *counts.entry(organisation.to_string()).or_default() += 1;
    }
    counts
}

/// Who answers for an export being whole.
pub fn seal(sealer: Option<DeviceId>, stories: &Stories) -> String {
    let Some(device) = sealer.map(|it| it.to_string()) else {
        return "nobody has sealed this export, so anybody may have left out its end or a part"
            .into();
    };
    match stories.values().find_map(|story| story.member(&device)) {
        Some(who) => format!("this export is as {who} sealed it, with the device #{device:.8}"),
        None => format!("this export was sealed by #{device:.8}, who has no seat in its calls"),
    }
}

pub fn csv(rows: &[&Row], zone: &TimeZone, out: &mut dyn Write) -> io::Result<()> {
    // With the sign before it, an id such as 12e45678 is not read as a number.
    let id = |id: &Option<String>| id.as_ref().map(|id| format!("#{id}")).unwrap_or_default();
    let cells = |row: &&Row| {
        Ok([
            time(row.time, zone),
            tag(&row.call_name, &row.call),
            row.view.map(|view| view.to_string()).unwrap_or_default(),
            word(row.event)?,
            row.name.clone().unwrap_or_default(),
            id(&row.device),
            row.seconds.map(|seconds| format!("{seconds:.1}")).unwrap_or_default(),
            list(&row.members),
            list(&row.approved_by),
            id(&row.successor),
            row.mark.unwrap_or_default().to_owned(),
            row.callsign.clone().unwrap_or_default(),
            list(&row.upheld_by),
            if row.late { "late" } else { "" }.to_owned(),
            match has_unknown_cause(row) {
                true => "unknown".to_owned(),
                false if row.elsewhere => "elsewhere".to_owned(),
                false => word(row.cause)?,
            },
            word(row.state)?,
            row.by.clone().unwrap_or_default(),
            row.position
                .map(|it| format!("lat {:.5} lon {:.5}", it.latitude, it.longitude))
                .unwrap_or_default(),
            row.text.clone().unwrap_or_default(),
            row.recording.clone().unwrap_or_default(),
            if row.gap { "gap" } else { "" }.to_owned(),
        ])
    };
    out.write_all(&table(COLUMNS, rows.iter().map(cells))?)
}

/// CSV in which a spreadsheet, or a terminal, finds only text and numbers.
pub fn table<const N: usize>(
    columns: [&str; N],
    rows: impl Iterator<Item = io::Result<[String; N]>>,
) -> io::Result<Vec<u8>> {
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(columns)?;
    for cells in rows {
        table.write_record(cells?.map(|cell| defused(&inert(&cell))))?;
    }
    let bytes = table.into_inner().map_err(|error| error.into_error())?;
    // Without the mark, Excel takes UTF-8 for the system's old code page.
    Ok(if bytes.is_ascii() { bytes } else { ["\u{feff}".as_bytes(), &bytes].concat() })
}

/// Whether it is a vote to expel, from a file that does not say why.
fn has_unknown_cause(row: &Row) -> bool {
    row.event == Happening::Expelled && row.cause.is_none() && !row.members.is_empty()
}

/// What JSON calls `value`.
fn word(value: impl serde::Serialize) -> io::Result<String> {
    Ok(serde_json::to_value(value)?.as_str().unwrap_or_default().to_owned())
}

fn list(people: &[Somebody]) -> String {
    Vec::from_iter(people.iter().map(Somebody::title)).join(", ")
}

pub fn time(time: Timestamp, zone: &TimeZone) -> String {
    time.to_zoned_datetime(zone.clone()).strftime("%Y-%m-%d %H:%M:%S%:z").to_string()
}

/// What to say of a log whose first files are gone, and whose others `begin` then.
pub fn beginning(begin: Timestamp) -> String {
    let time = time(begin, &TimeZone::system());
    format!("no longer has its files from before {time}, so earlier rows may be missing")
}

/// Shows each control character as its picture, but for new lines and tabs, which a cell can hold.
fn inert(cell: &str) -> String {
    let shown = |letter: char| match letter {
        '\n' | '\t' => letter,
        ..' ' => char::from_u32(0x2400 + u32::from(letter)).expect("each has a picture"),
        _ if letter.is_control() => char::REPLACEMENT_CHARACTER,
        _ => letter,
    };
    cell.replace("\r\n", "\n").chars().map(shown).collect()
}

/// Marks as text whatever a spreadsheet would run. One that splits lines at commas heeds the quotes
/// around a cell, but one that splits them at semicolons or tabs does not.
fn defused(cell: &str) -> String {
    let runs = |part: &str| {
        part.trim_start_matches([' ', '"'])
            .starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
    };
    let parts = cell.split_inclusive([';', '\t', '\n']).enumerate();
    let mark = |at, part| if runs(part) && (at == 0 || !is_prose(part)) { "'" } else { "" };
    parts.flat_map(|(at, part)| [mark(at, part), part]).collect()
}

/// Whether it is a space, a number with its sign, and then nothing that computes or calls.
fn is_prose(part: &str) -> bool {
    let number = part.strip_prefix(' ').and_then(|it| it.strip_prefix(['+', '-']));
    number.is_some_and(|it| {
        it.starts_with(|first: char| first.is_ascii_digit())
            && it.chars().all(|it| it.is_alphanumeric() || " .,;°".contains(it))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_or_a_telephone_number_inside_a_text_stays_as_it_was_typed() {
        for text in ["at 51.507, -0.128", "at 51.507,-0.128", "depot; +44 20 7946 0000", "go, @Ann"]
        {
            assert_eq!(defused(text), text);
        }
        assert_eq!(defused("x; -1+cmd|a!b"), "x;' -1+cmd|a!b");
    }

    #[test]
    fn no_part_of_a_cell_starts_a_formula() {
        assert_eq!(defused("Anne-Marie, Åsa"), "Anne-Marie, Åsa");
        assert_eq!(defused("=1+1"), "'=1+1");
        assert_eq!(defused("x;@SUM(A1); \"-2"), "x;'@SUM(A1);' \"-2");
    }
}
