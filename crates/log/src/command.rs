//! `muster log`. It reads files only, so it works with or without a running peer.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use clap::Args;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use muster_node::Home;
use muster_session::failure::{Failure, Reason};
use muster_session::names::{find, tag};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::files::{self, Reading};
use super::story::{Story, tell};
use super::{LogEntry, LogLine, orders, print};

#[derive(Args)]
pub struct LogCommand {
    /// A log that somebody exported [default: this home's]
    file: Option<PathBuf>,
    /// Only calls of this name, or the one whose id starts so
    #[arg(long, value_name = "NAME")]
    call: Option<String>,
    // Gains a table to sort and filter. Off, because sentences are easier to read. Turn it on for a
    // spreadsheet. The gain was not measured. See journal/log.md.
    /// Print a table for a spreadsheet
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    // Gains proof that nobody edited who came and went. Off, because it is slow: 3.1 s against 0.2
    // s, for 3,475 views of a call of 60. Turn it on for an inquiry. See journal/log.md.
    /// Check every signature, and show who voted whom in and out
    #[arg(long)]
    verify: bool,
    // Gains a copy that others can verify without trusting this device. Off, because people cannot
    // read it. Turn it on to hand a log over. The gain was not measured. See journal/log.md.
    /// Print the chain of certificates, for somebody else to verify
    #[arg(long, conflicts_with_all = ["csv", "json", "verify"])]
    export: bool,
    // Gains an export from which a third party can verify what was written. Off, because an export
    // would then give away every text. Turn it on if the inquiry is to read them. See journal/log-of-facts.md.
    /// Put the texts, alerts and orders into the export too
    #[arg(long, requires = "export")]
    texts: bool,
}

/// Ends the rows in JSON if the log's first files are gone. It has a row's fields, for scripts that take it for one.
#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Turnover {
    TurnedOver { time: Timestamp, call: String, call_name: String },
}

impl Turnover {
    fn at(time: Timestamp) -> Self {
        let (call, call_name) = (super::NOWHERE.to_string(), super::call_name("").to_string());
        Self::TurnedOver { time, call, call_name }
    }
}

impl LogCommand {
    /// Prints it. The `home` matters only if no file was given.
    pub fn run(self, home: Result<PathBuf, Failure>, json: bool) -> Result<(), Failure> {
        let (Reading { mut lines, mut damaged, begins, sealers }, sealer) = match &self.file {
            Some(file) => (Reading::of_file(file)?, None),
            None => {
                let home = home?;
                let key = self.export.then(|| Home::peek_identity(&home)).flatten();
                (Reading::of_home(&home)?, key)
            }
        };
        begins.inspect(|time| eprintln!("muster: the log {}", print::beginning(*time)));
        // Only a home gives up the signatures of its oldest rows, for room.
        if self.verify && self.file.is_some() && lines.iter().any(|it| it.entry.is_unsigned()) {
            damaged.push("a text, an alert or an order lacks its signature".into());
        }
        if self.verify || self.export {
            let has_notes = self.verify || self.texts;
            lines.retain(|it| it.entry.is_audited() && (has_notes || it.entry.proof().is_none()));
        }
        if let Some(query) = &self.call {
            // The call may be in what could not be read.
            let blame = |failure| damaged.first().map_or(failure, |it| Reason::BadLog.because(it));
            let stories = tell(&lines, false);
            let named = Vec::from_iter(stories.iter().map(|(call, it)| (it.name.as_str(), call)));
            let calls = choose(query, &named).map_err(blame)?;
            // What was lost may be of any call.
            let is_of_any = |it: &LogLine| {
                matches!(it.entry, LogEntry::Lost) && it.call == super::NOWHERE.to_string()
            };
            let names = Vec::from_iter(calls.iter().map(|it| stories[it].name.as_str()));
            let is_an_order = |it: &LogLine| match &it.entry {
                LogEntry::Order { line, .. } | LogEntry::OrderCount { line } => {
                    names.iter().any(|name| orders::is_for(&line.to, name))
                }
                _ => false,
            };
            lines.retain(|it| calls.contains(&it.call) || is_of_any(it) || is_an_order(it));
        }
        let stories = tell(&lines, self.verify);
        for line in lines.iter_mut().filter(|_| self.export) {
            // An export has no checks to tell where one would be needed.
            if let LogEntry::Link { spare, .. } = &mut line.entry {
                *spare = None;
            }
        }
        let flaws = stories.iter().filter_map(|(call, story)| {
            Some(format!("{}: {}", tag(&story.name, call), story.flaw.as_ref()?))
        });
        let flaw = damaged.iter().cloned().chain(flaws).next();
        let flaw = flaw.map(|flaw| match stories.values().map(|story| story.unread).sum() {
            0_usize => flaw,
            unread => format!("{flaw}. Views whose joins and leaves are not shown: {unread}"),
        });
        if self.verify && stories.is_empty() && flaw.is_none() {
            return Err(Reason::NotPossible.because("the log holds no call to verify"));
        }
        for sealer in sealers.iter().filter(|_| self.verify && flaw.is_none()) {
            eprintln!("muster: {}", print::seal(*sealer, &stories));
        }
        let out = &mut BufWriter::new(io::stdout().lock());
        let printed = match self.export {
            true => files::export(&lines, damaged.len(), sealer.as_ref(), out),
            false => self.print(&lines, &stories, flaw.is_none(), json, out),
        };
        let turnover = begins.filter(|_| json && !self.verify).map(Turnover::at);
        let printed = printed
            .and_then(|()| turnover.iter().try_for_each(|it| write!(out, "{}", files::text(it))));
        match printed.and_then(|()| out.flush()) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => return Err(error.into()),
            _ => {}
        }
        flaw.map_or(Ok(()), |flaw| Err(Reason::BadLog.because(flaw)))
    }

    fn print(
        &self,
        lines: &[LogLine],
        stories: &BTreeMap<String, Story>,
        sound: bool,
        json: bool,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        let mut rows: Vec<_> = stories.values().flat_map(|story| &story.rows).collect();
        let order = order(lines);
        // An audit follows each chain in turn.
        rows.sort_by_key(|row| {
            order[if self.verify { stories[&row.call].rows[0].line } else { row.line }]
        });
        let verified =
            stories.iter().filter(|(_, it)| self.verify && sound && !it.stretches.is_empty());
        let orders = print::signed_orders(stories).into_iter().filter(|_| sound);
        let zone = TimeZone::system();
        if self.csv {
            print::csv(&rows, &zone, out)?;
        } else if json {
            rows.iter().try_for_each(|row| write!(out, "{}", files::text(row)))?;
            for (call, Story { name, stretches, papers, .. }) in verified {
                let mut verdict = json!({"event": "verified", "call": call, "call_name": name, "stretches": stretches});
                if let Some(organisation) = papers.organisation {
                    verdict["organisation"] = organisation.to_string().into();
                }
                writeln!(out, "{verdict}")?;
            }
            for (organisation, signed) in orders {
                let verdict = json!({"event": "verified_orders", "organisation": organisation, "signed": signed});
                writeln!(out, "{verdict}")?;
            }
        } else if rows.is_empty() && sound {
            writeln!(out, "Nothing has been logged yet.")?;
        } else {
            rows.iter()
                .try_for_each(|row| writeln!(out, "{}", print::words(row, &zone, self.verify)))?;
            for (call, story) in verified {
                writeln!(out, "{}", print::verdict(call, story))?;
            }
            for (organisation, signed) in orders {
                writeln!(
                    out,
                    "Orders and their ends, as signed by cards of the organisation #{organisation}: {signed}"
                )?;
            }
        }
        Ok(())
    }
}

/// For each line, a key that sorts it by when it happened. Talk is written after what came during it.
pub fn order(lines: &[LogLine]) -> Vec<impl Ord + Copy> {
    let mut runs = BTreeMap::new();
    let key = |(at, line): (usize, &LogLine)| {
        let steady = line.at.steady.map(|(run, micros)| (*runs.entry(run).or_insert(at), micros));
        (steady, line.at.time, at)
    };
    lines.iter().enumerate().map(key).collect()
}

/// A channel has a call of the same name on each day, so a name means all of them.
pub fn choose(query: &str, calls: &[(&str, &String)]) -> Result<Vec<String>, Failure> {
    let fits = |call: &(&str, &String)| find("call", query, &[*call]).ok().cloned();
    let chosen: Vec<_> = calls.iter().filter_map(fits).collect();
    if chosen.is_empty() {
        find("call in the log", query, calls)?;
    }
    Ok(chosen)
}
