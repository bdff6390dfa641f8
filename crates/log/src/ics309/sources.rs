//! One device's log, as the rows that `muster log --json` prints.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use jiff::Timestamp;
use muster_node::Position;
use muster_session::failure::{Failure, Reason};
use muster_session::report::AlertChange;
use serde::Deserialize;

use crate::command::{Turnover, order};
use crate::files::Reading;
use crate::story::{self, Happening, tell};
use crate::{Frames, Provenance};

/// A whole log prints far less.
const MAX_READ: u64 = 256 << 20;
const HOW: &str = "give a home, its log folder, or what `muster log --json` prints";

#[derive(Default)]
pub struct Log {
    /// As it was typed.
    pub name: String,
    /// In the order in which things happened.
    pub rows: Vec<Row>,
    /// The first thing that could not be read.
    pub flaw: Option<String>,
    /// If its first files are gone, when the others begin.
    pub begins: Option<Timestamp>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Row {
    pub event: Happening,
    pub time: Timestamp,
    #[serde(default)]
    pub late: bool,
    pub call: String,
    pub call_name: String,
    pub view: Option<u32>,
    pub name: Option<String>,
    pub device: Option<String>,
    pub mark: Option<String>,
    pub callsign: Option<String>,
    pub seconds: Option<f32>,
    pub recording: Option<String>,
    pub state: Option<AlertChange>,
    pub by: Option<String>,
    pub position: Option<Position>,
    pub text: Option<String>,
    pub to: Option<Vec<String>>,
    #[serde(flatten)]
    pub note: Provenance,
    pub frames: Option<Frames>,
    pub steady: Option<(u32, u64)>,
}

impl Row {
    /// Whether it tells of an order that was for the channel of this name.
    pub fn is_order_for(&self, name: &str) -> bool {
        self.to.as_ref().is_some_and(|to| crate::orders::is_for(to, name))
    }

    /// The end of its call's id. That stays through every move, and devices move at different times.
    pub fn origin(&self) -> &str {
        let start = self.call.len().saturating_sub(2 * size_of::<muster_node::CallId>());
        self.call.get(start..).unwrap_or(&self.call)
    }
}

pub fn read(path: &Path) -> Result<Log, Failure> {
    let log = if path.is_dir() { of_folder(path)? } else { of_file(path)? };
    Ok(Log { name: path.display().to_string(), ..log })
}

fn of_folder(folder: &Path) -> Result<Log, Failure> {
    let is_home = folder.join("log").is_dir()
        || ["identity", "card"].iter().any(|it| folder.join(it).exists());
    let Reading { lines, damaged, begins, .. } =
        if is_home { Reading::of_home(folder)? } else { Reading::of_folder(folder)? };
    if !is_home && lines.is_empty() && damaged.is_empty() {
        return Err(Reason::BadLog.because(format!("{folder:?} holds no log: {HOW}")));
    }
    let (stories, order) = (tell(&lines, false), order(&lines));
    let mut rows = Vec::from_iter(stories.values().flat_map(|story| &story.rows));
    rows.sort_by_key(|row| order[row.line]);
    let convert = |told: &story::Row| {
        let row = serde_json::to_value(told).and_then(serde_json::from_value);
        Row { steady: lines[told.line].at.steady, ..row.expect("it has every field") }
    };
    let flaw = damaged.into_iter().chain(stories.values().filter_map(|it| it.flaw.clone())).next();
    Ok(Log { rows: rows.into_iter().map(convert).collect(), flaw, begins, ..Log::default() })
}

fn of_file(path: &Path) -> Result<Log, Failure> {
    let refuse = |cause: &dyn std::fmt::Display| {
        Reason::BadLog.because(format!("cannot read {path:?}: {cause}"))
    };
    let file = File::open(path).map_err(|error| refuse(&error))?;
    if file.metadata()?.len() > MAX_READ {
        return Err(refuse(&format_args!("a log has {} MB at most", MAX_READ >> 20)));
    }
    // PowerShell saves what a command prints as UTF-16.
    let text = BufReader::new(encoding_rs_io::DecodeReaderBytes::new(file.take(MAX_READ)));
    let (mut rows, mut flaw, mut begins) = (Vec::new(), None, None);
    for (line, number) in text.split(b'\n').zip(1..) {
        let line = line.map_err(|error| refuse(&error))?;
        match serde_json::from_slice(&line) {
            Ok(row) => rows.push(row),
            Err(_) if let Ok(Turnover::TurnedOver { time, .. }) = serde_json::from_slice(&line) => {
                begins = Some(time)
            }
            Err(_) if line.trim_ascii().is_empty() => {}
            Err(_) if line.starts_with(b"{\"muster_log\"") => {
                return Err(refuse(&format_args!("it is an export, or only part of a log: {HOW}")));
            }
            Err(_) => {
                _ = flaw.get_or_insert_with(|| format!("line {number} of {path:?} is no row"))
            }
        }
    }
    match flaw {
        Some(_) if rows.is_empty() => Err(refuse(&format_args!("it is no log: {HOW}"))),
        flaw => Ok(Log { rows, flaw, begins, ..Log::default() }),
    }
}
