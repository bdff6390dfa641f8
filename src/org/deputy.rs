//! What a deputy types: changes of the plan, which the running peer signs.

use std::path::{Path, PathBuf};

use clap::Subcommand;
use muster_node::{Card, Channel, Desk, Home, Name, Newcomer, Notices, Placing, Plan, PlanEdit};
use muster_session::failure::{Failure, Reason};
use muster_session::org::plan::{Overview, PlanReport};
use muster_session::report::Report;
use muster_session::session::ControlRequest;

use super::{device, files, roster};
use crate::args::HomeArgs;
use crate::output::Printer;

#[derive(Subcommand)]
pub enum DeputyCommand {
    /// As a deputy: put people on a channel, which may be new, or take them off one
    Assign {
        /// Quote a name that has spaces
        #[arg(required_unless_present = "file")]
        channel: Option<Channel>,
        /// Callsigns, names in quotes, or 8 or more digits of device ids
        #[arg(required_unless_present = "file")]
        who: Vec<String>,
        /// Also take them off this channel
        #[arg(long, value_name = "CHANNEL")]
        from: Vec<Channel>,
        // Gains a sheet that says all of where its people are. Off, because a person would lose
        // channels that it only fails to mention. Turn it on for a whole plan. See journal/deputies.md.
        /// Also take them off all their other channels
        #[arg(long)]
        only: bool,
        /// Take them off the channel instead
        #[arg(long, conflicts_with_all = ["from", "only", "file"])]
        off: bool,
        /// Take people and channels from an ICS 205 or a sign-in sheet, saved as CSV
        #[arg(long, value_name = "FILE", conflicts_with_all = ["channel", "who"])]
        file: Option<PathBuf>,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// As a deputy: give somebody with no card a name for this period, and put them on channels
    Vouch {
        /// What `muster walk-in` or the page shows on their device
        code: String,
        /// Their name
        #[arg(required = true)]
        name: Vec<String>,
        /// What to ring and assign them by [default: W- and 4 digits of their device's id]
        #[arg(long)]
        callsign: Option<Name>,
        /// Put them on this channel
        #[arg(long, value_name = "CHANNEL")]
        on: Vec<Channel>,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// As a deputy: shut a lost device out of every call
    Revoke {
        /// A callsign, a name, or 8 or more digits of a device id
        #[arg(required = true)]
        who: Vec<String>,
        /// Let it back in instead, if the office has revoked the deputy who revoked it
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// As a deputy: end the period's assignments, and put everybody back on their card's channels
    ClosePeriod {
        /// Leave the people of this channel as they are
        #[arg(long, value_name = "CHANNEL")]
        keep: Vec<Channel>,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Show what the deputies have changed, as far as this device knows
    Plan {
        /// Write the deeds to a file instead, for the office
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        common: HomeArgs,
    },
}

impl DeputyCommand {
    pub fn common(&self) -> &HomeArgs {
        let (Self::Assign { common, .. }
        | Self::Vouch { common, .. }
        | Self::Revoke { common, .. }
        | Self::ClosePeriod { common, .. }
        | Self::Plan { common, .. }) = self;
        common
    }

    pub fn run(self, output: &mut Printer) -> Result<(), Failure> {
        let home = self.common().home()?;
        let edit = match self {
            Self::Assign { file: Some(file), from, only, .. } => {
                let (edit, left_out) =
                    of_sheet(&home, &files::read(&file, Reason::BadRoster)?, &from, only)?;
                left_out.into_iter().try_for_each(|it| output.print(&Report::Plan(it)))?;
                edit
            }
            Self::Assign { channel, who, from, only, off, .. } => {
                let (on, off) = if off { (None, Vec::from_iter(channel)) } else { (channel, from) };
                let place =
                    |who| Placing { who, on: Vec::from_iter(on.clone()), off: off.clone(), only };
                PlanEdit::Place(who.into_iter().map(place).collect())
            }
            Self::Vouch { code, name, callsign, on, .. } => {
                let name =
                    name.join(" ").parse().map_err(|why| Reason::NotPossible.because(why))?;
                PlanEdit::Enrol(Newcomer { code, name, callsign, on })
            }
            Self::Revoke { who, undo: true, .. } => PlanEdit::Reinstate(who.join(" ")),
            Self::Revoke { who, .. } => PlanEdit::Revoke(who.join(" ")),
            Self::ClosePeriod { keep, .. } => PlanEdit::Close(keep),
            Self::Plan { out, .. } => {
                let report = out.map_or_else(|| overview(&home), |file| save(&home, &file))?;
                return Ok(output.print(&Report::Plan(report))?);
            }
        };
        crate::client::ask(&home, &ControlRequest::Plan(edit), output)
    }
}

/// What the sheet in `text` asks for, and which of its rows are left out.
pub fn of_sheet(
    home: &Path,
    text: &str,
    from: &[Channel],
    only: bool,
) -> Result<(PlanEdit, Option<PlanReport>), Failure> {
    let (card, plan, notices) = saved(home)?;
    let desk =
        Desk::new(&card, plan.read(&notices)).map_err(|it| Reason::NotPossible.because(it))?;
    let sheet = roster::sheet(text, |it| desk.knows(it), desk.is_somebody());
    let sheet = sheet.map_err(|problem| {
        Reason::BadRoster.because(format!("nobody was moved, because of the sheet:\n  {problem}"))
    })?;
    let placings = sheet.placings.into_iter().map(|it| Placing { off: from.to_vec(), only, ..it });
    let (rows, passed_over) = (sheet.left_out, sheet.passed_over);
    let is_whole = rows.is_empty() && passed_over.is_empty();
    let left_out = (!is_whole).then_some(PlanReport::LeftOut { rows, passed_over });
    Ok((PlanEdit::Place(placings.collect()), left_out))
}

pub fn overview(home: &Path) -> Result<PlanReport, Failure> {
    let (_, plan, notices) = saved(home)?;
    Ok(PlanReport::Overview(Overview::of(plan.read(&notices))))
}

/// The home's card, with the channels that its plan gives it.
pub fn working_card(home: &Path) -> Result<Option<Card>, Failure> {
    let under = |_| saved(home).map(|(card, plan, notices)| card.under(plan.read(&notices)));
    Home::peek_card(home)?.map(under).transpose()
}

fn save(home: &Path, file: &Path) -> Result<PlanReport, Failure> {
    let (_, plan, _) = saved(home)?;
    files::create(file, plan.text() + "\n")?;
    Ok(PlanReport::Saved { deeds: plan.deeds().count(), file: file.display().to_string() })
}

fn saved(home: &Path) -> Result<(Card, Plan, Notices), Failure> {
    let problem = "this device has no card, so it holds no plan: `muster init CARD` comes first";
    let card = Home::peek_card(home)?.ok_or(Reason::NoOrganisation.because(problem))?;
    let (plan, notices) = (Home::peek_plan(home, card.organisation())?, device::held(home, &card)?);
    Ok((card, plan, notices))
}
