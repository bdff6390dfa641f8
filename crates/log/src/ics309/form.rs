//! The merged entries as ICS form 309, and as a table. What people typed stays text in both.

use std::collections::BTreeSet;
use std::io;

use html_escape::{encode_double_quoted_attribute, encode_text};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use muster_session::report::AlertChange;
use muster_session::wording::notes::{place, printable};

use super::ReportCommand;
use super::merge::Entry;
use super::nets::Nets;
use crate::orders;
use crate::papers::title;
use crate::print::table;
use crate::story::Happening;

const HEAD: &str = r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Communications log (ICS 309)</title>
<style>
  @page { margin: 12mm; @bottom-right { content: "ICS 309, page " counter(page) " of " counter(pages); font: 9pt sans-serif } }
  body { margin: 0 auto; max-width: 190mm; font: 10pt sans-serif }
  h1 { font-size: 14pt; text-align: center }
  table { width: 100%; border-collapse: collapse; table-layout: fixed; margin-bottom: -1px }
  th, td { border: 1px solid; padding: 1mm 2mm; text-align: left; vertical-align: top; overflow-wrap: anywhere }
  tr { break-inside: avoid }
  .boxes td { height: 11mm }
  .boxes b { display: block; font-size: 8pt }
  @media print { a { display: none } }
</style>
<h1>Communications log (ICS 309)</h1>
"#;
const COLUMNS: &str = r#"<table><colgroup><col style="width:12%"><col style="width:27%"><col style="width:17%"><col></colgroup>
<thead><tr><th>Time<th>From<th>To<th>Message</thead>
"#;

pub struct Form<'a> {
    pub asked: &'a ReportCommand,
    pub period: [Option<Timestamp>; 2],
    pub entries: &'a [Entry],
    pub nets: Nets,
    pub remarks: Vec<String>,
    pub zone: TimeZone,
}

impl Form<'_> {
    pub fn csv(&self) -> io::Result<Vec<u8>> {
        let cells = |entry: &Entry| {
            let is_talk = entry.row.event == Happening::Spoke;
            Ok([
                self.time(entry.time, "%F %T%:z"),
                sender(entry),
                self.to(entry),
                message(entry),
                if is_talk { format!("{:.1}", entry.length.as_secs_f64()) } else { String::new() },
                entry.recordings().join("\n"),
                entry.logs.len().to_string(),
            ])
        };
        let columns = ["time", "from", "to", "message", "seconds", "recording", "logs"];
        table(columns, self.entries.iter().map(cells))
    }

    pub fn html(&self) -> String {
        let ReportCommand { incident, operator, logs, .. } = self.asked;
        let [from, to] = self.period;
        let [first, last] = [self.entries.first(), self.entries.last()].map(|it| Some(it?.time));
        let [from, to] = [from.or(first), to.or(last)]
            .map(|time| time.map(|it| self.time(it, "%F %R %:z")).unwrap_or_default());
        let nets = BTreeSet::from_iter(self.entries.iter().map(|it| self.nets.label(&it.row)));
        let mut page = HEAD.to_owned();
        page += &boxes([
            ("1. Incident name", incident),
            ("2. Operational period", &format!("From {from} to {to}")),
        ]);
        page += &boxes([
            ("3. Radio nets", &Vec::from_iter(nets).join(", ")),
            ("4. Radio operator (name, callsign)", operator),
        ]);
        page += COLUMNS;
        let mut last_day = String::new();
        for entry in self.entries {
            let day = self.time(entry.time, "%F (UTC%:z)");
            if day != last_day {
                page += &format!("<tr><th colspan=4>{day}\n");
                last_day = day;
            }
            let cells = [sender(entry), self.to(entry), message(entry)];
            page += &format!("<tr><td>{}", self.time(entry.time, "%T"));
            page.extend(cells.map(|it| format!("<td><bdi>{}</bdi>", encode_text(&printable(&it)))));
            page.extend(entry.recordings().iter().map(|it| link(it)));
            page += "\n";
        }
        if self.entries.is_empty() {
            page += "<tr><td colspan=4>No traffic was logged in this period.\n";
        }
        page += "</table>\n";
        let now = self.time(Timestamp::now(), "%F %R %:z");
        page +=
            &boxes([("5. Prepared by (name, signature)", ""), ("6. Date and time prepared", &now)]);
        let sources = Vec::from_iter(logs.iter().map(|it| it.display().to_string())).join(", ");
        let made = format!("Made from {sources}. Times are by the clock of the first.");
        for remark in [&made].into_iter().chain(&self.remarks) {
            page += &format!("<p>{}</p>\n", encode_text(remark));
        }
        page
    }

    fn to(&self, Entry { row, .. }: &Entry) -> String {
        row.to.as_deref().map_or_else(|| self.nets.label(row).to_owned(), orders::addressees)
    }

    fn time(&self, time: Timestamp, format: &str) -> String {
        time.to_zoned_datetime(self.zone.clone()).strftime(format).to_string()
    }
}

/// A card holder is the rule on a form, so only the others are marked.
fn sender(Entry { row, .. }: &Entry) -> String {
    let mark = row.mark.as_deref().filter(|mark| *mark != "verified");
    title(row.name.as_deref().unwrap_or_default(), mark, row.callsign.as_deref())
}

fn message(Entry { row, length, .. }: &Entry) -> String {
    match (row.event, row.state) {
        (Happening::Spoke, _) => format!("Voice, {:.1} s", length.as_secs_f64()),
        (Happening::Urgent, _) => "URGENT press".into(),
        (Happening::Text, _) => format!("Text: {}", row.text.as_deref().unwrap_or_default()),
        (Happening::Order | Happening::OrderCount, state) => {
            let [text, by] = [&row.text, &row.by].map(|it| it.as_deref().unwrap_or_default());
            orders::words(state, &row.note, text, by)
        }
        (_, Some(AlertChange::Cancelled)) => "ALERT cancelled".into(),
        (_, Some(AlertChange::Acknowledged)) => {
            format!("ALERT acknowledged by {}", row.by.as_deref().unwrap_or_default())
        }
        _ => {
            let at = row.position.map(|it| format!(" at {}", place(it))).unwrap_or_default();
            format!(
                "ALERT raised{at}{}",
                row.text.as_ref().map(|it| format!(": {it}")).unwrap_or_default()
            )
        }
    }
}

fn boxes(cells: [(&str, &str); 2]) -> String {
    let cells = cells.map(|(name, text)| format!("<td><b>{name}</b>{}", encode_text(text)));
    format!("<table class=boxes><tr>{}</table>\n", cells.concat())
}

/// The path comes from somebody's log, so whatever it says, the link is to a file on this machine.
fn link(path: &str) -> String {
    let escaped = |byte: u8| match byte {
        b'\\' => "/".into(),
        _ if byte.is_ascii_alphanumeric() || b"/-_.:".contains(&byte) => char::from(byte).into(),
        _ => format!("%{byte:02X}"),
    };
    let url = String::from_iter(path.trim_start_matches(['/', '\\']).bytes().map(escaped));
    format!(" <a href=\"file:///{}\">listen</a>", encode_double_quoted_attribute(&url))
}
