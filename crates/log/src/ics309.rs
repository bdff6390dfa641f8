//! `muster ics309`: the communications log of an operational period, from several devices' logs.

mod clocks;
mod form;
mod merge;
mod nets;
mod sources;

use std::io::{self, Write};
use std::path::PathBuf;

use clap::{ArgGroup, Args};
use jiff::tz::TimeZone;
use jiff::{Timestamp, civil};
use muster_session::failure::{Failure, Reason};

use self::form::Form;
use self::merge::Entry;
use self::nets::Nets;

#[derive(Args)]
#[command(group = ArgGroup::new("format").required(true))]
pub struct ReportCommand {
    /// A device's home, a copy of its log folder, or what `muster log --json` printed there. The first
    /// one's clock counts [default: this home]
    #[arg(value_name = "LOG")]
    logs: Vec<PathBuf>,
    /// Print a table for a spreadsheet
    #[arg(long, group = "format", conflicts_with = "json")]
    csv: bool,
    /// Print the form, as a page for a browser to show and print
    #[arg(long, group = "format", conflicts_with = "json")]
    html: bool,
    /// When the period began: "2027-01-08 06:00", a date, or the last time that it was 06:00
    #[arg(long, value_name = "TIME", value_parser = |text: &str| parse_time(text, false))]
    from: Option<When>,
    /// When it ended. A date stands for the end of that day, and a time for today
    #[arg(long, value_name = "TIME", value_parser = |text: &str| parse_time(text, true))]
    to: Option<When>,
    /// Only this channel or call; give it again for more
    #[arg(long = "call", value_name = "NAME")]
    calls: Vec<String>,
    /// The incident's name, for the head of the form
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    incident: String,
    /// The radio operator's name and callsign, for the head of the form
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    operator: String,
}

/// Talk that runs on for this long into a period is that period's too.
const RUNS_ON: jiff::SignedDuration = jiff::SignedDuration::from_secs(2);

/// A typed time.
#[derive(Clone, Copy)]
struct When {
    time: Timestamp,
    /// The same time of yesterday, if no date was typed.
    yesterday: Option<Timestamp>,
}

impl ReportCommand {
    /// Prints it. The `home` matters only if no log was given.
    pub fn run(mut self, home: Result<PathBuf, Failure>) -> Result<(), Failure> {
        let mut to = self.to.map(|to| to.time);
        // A night shift begins the day before it ends.
        let is_to_come = |time: Timestamp| time >= to.unwrap_or_else(Timestamp::now);
        let mut from =
            self.from.map(|it| it.yesterday.filter(|_| is_to_come(it.time)).unwrap_or(it.time));
        // A shift that has yet to begin today is yesterday's.
        let yesterday =
            self.from.and_then(|it| it.yesterday).zip(self.to.and_then(|it| it.yesterday));
        if let Some(period) = yesterday.filter(|_| from > Some(Timestamp::now())) {
            (from, to) = Some(period).unzip();
        }
        if from > Some(Timestamp::now()) {
            from = self.from.and_then(|it| it.yesterday).or(from);
        }
        if from.zip(to).is_some_and(|(from, to)| from >= to) {
            return Err(Reason::NotPossible.because("--to must be later than --from"));
        }
        if self.logs.is_empty() {
            self.logs.push(home?);
        }
        let logs = self.logs.iter().map(|it| sources::read(it)).collect::<Result<Vec<_>, _>>()?;
        let flaws = Vec::from_iter(logs.iter().filter_map(|log| log.flaw.clone()));
        let chosen = nets::chosen(&self.calls, &logs)?;
        let (mut entries, mut remarks) = merge::merge(logs, from);
        entries.retain(|it| {
            from.is_none_or(|from| it.time >= from || it.end().duration_since(from) >= RUNS_ON)
                && to.is_none_or(|to| it.time < to)
        });
        merge::keep_last_counts(&mut entries);
        // First, so that a form of one net still says which of its name that is.
        let nets = Nets::of(entries.iter().map(|it| &it.row));
        entries.retain(|Entry { row, .. }| {
            chosen.is_empty()
                || chosen.iter().any(|(net, name)| net == row.origin() || row.is_order_for(name))
        });
        remarks.extend(merge::doubts(&entries));
        if self.csv {
            remarks.iter().for_each(|remark| eprintln!("muster: {remark}"));
        }
        remarks.extend(flaws.iter().map(|flaw| format!("Rows may be missing: {flaw}.")));
        let form = Form {
            asked: &self,
            period: [from, to],
            entries: &entries,
            nets,
            remarks,
            zone: TimeZone::system(),
        };
        let bytes = if self.csv { form.csv()? } else { form.html().into_bytes() };
        match io::stdout().lock().write_all(&bytes) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => flaws.first().map_or(Ok(()), |flaw| Err(Reason::BadLog.because(flaw))),
        }
    }
}

/// In this system's zone, unless it names an offset. A bare date `is_end` of its day, or the start.
fn parse_time(text: &str, is_end: bool) -> Result<When, String> {
    let text = text.trim();
    if let Ok(time) = text.parse() {
        return Ok(When { time, yesterday: None });
    }
    let time_of_day = civil::Time::strptime("%H:%M", text).ok();
    let day = civil::Date::strptime("%F", text).or_else(|_| civil::Date::strptime("%Y%m%d", text));
    let local = match (day, time_of_day) {
        (Ok(day), _) if is_end => day.tomorrow().map(civil::DateTime::from),
        (Ok(day), _) => Ok(day.into()),
        (_, Some(time)) => {
            Ok(TimeZone::system().to_datetime(Timestamp::now()).date().to_datetime(time))
        }
        _ => text.parse(),
    };
    let exact = |local| TimeZone::system().to_timestamp(local).ok();
    let yesterday = local
        .as_ref()
        .ok()
        .filter(|_| time_of_day.is_some())
        .and_then(|it| exact(it.yesterday().ok()?));
    let when = local.ok().and_then(exact).map(|time| When { time, yesterday });
    when.ok_or("write it as \"2027-01-08 06:00\", 2027-01-08 or 06:00".into())
}
