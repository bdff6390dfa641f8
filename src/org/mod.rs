//! The commands about an organisation: making cards and notices, and taking them in.

pub mod deputy;
mod device;
mod draft;
mod enrol;
pub mod files;
mod handed;
mod lookup;
mod namesakes;
mod office;
mod parallel;
mod roster;
mod sheet;
mod take;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Subcommand;
use muster_node::Name;
use muster_session::failure::{Failure, Reason};
use muster_session::org::OrgReport;
use muster_session::report::Report;

pub use self::device::{check_card, end_shift, own_out, take_card};
pub use self::office::Office;
use crate::args::HomeArgs;
use crate::output::Printer;

#[derive(Subcommand)]
pub enum EnrolmentCommand {
    /// Make this device a member of an organisation, with the card that it gave you
    Init {
        /// The .card file, or the text of its QR code; - reads standard input
        #[arg(required = true)]
        card: Vec<String>,
        // Gains a device that can go to another person. Off, because the old card and calls are
        // lost. Turn it on to hand a device over. The gain was not measured. See
        // journal/bugs/damaged-card-hands-over-calls.md.
        /// Give up the card and the saved calls that this home has now
        #[arg(long)]
        replace: bool,
        /// Delete even the texts and alerts that nobody else has yet
        #[arg(long)]
        discard_notes: bool,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Take in notices about lost devices, or print those that this device holds
    Notice {
        /// A file of notices, or a message that holds some; - reads standard input
        notices: Vec<String>,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Run an organisation: make its cards and revoke them, with no network
    #[command(subcommand)]
    Org(OrgCommand),
}

#[derive(Subcommand)]
pub enum OrgCommand {
    /// Make a new organisation's key, in this home
    Create {
        /// What members see it called
        #[arg(required = true)]
        name: Vec<String>,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Declare the only channels that a roster may name, or list those
    Channels {
        /// All the channels, in place of those declared before. Quote a name that has spaces
        #[arg(group = "channels")]
        names: Vec<String>,
        /// Take them from a file: one on each line, or a CSV file with a column "Channel"
        #[arg(long, value_name = "FILE", group = "channels")]
        file: Option<PathBuf>,
        /// Declare none, so that a roster may name any
        #[arg(long, group = "channels")]
        clear: bool,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Make a card for each person on a roster
    #[command(alias = "enroll")]
    Enrol {
        /// A CSV file with the columns name, callsign and channels
        #[arg(long, value_name = "FILE")]
        roster: PathBuf,
        /// The folder for the cards, their QR codes and a sheet to print
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Disown a lost device, and print the notice that says so
    Revoke {
        /// A callsign, a name, 8 or more digits of a device id, or the .card file
        #[arg(required = true)]
        who: Vec<String>,
        /// Also write every notice so far to this file
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Write a roster with the channels that deputies gave people in the field
    Take {
        /// What `muster plan --out` has written on a deputy's device. Several may be put in one file
        plan: PathBuf,
        /// The roster as it is. It is not changed
        #[arg(long, value_name = "FILE")]
        roster: PathBuf,
        /// The new roster
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// An earlier period than the plan's current one
        #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u16).range(1..))]
        period: Option<u16>,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Copy the organisation's key, and its lists of cards and notices, to a file
    Backup {
        file: PathBuf,
        #[command(flatten)]
        common: HomeArgs,
    },
    /// Bring a backup into this home, or the notices that `muster notice` has printed
    Restore {
        file: PathBuf,
        #[command(flatten)]
        common: HomeArgs,
    },
}

impl EnrolmentCommand {
    pub fn run(self) -> ExitCode {
        let (Self::Init { common, .. }
        | Self::Notice { common, .. }
        | Self::Org(
            OrgCommand::Create { common, .. }
            | OrgCommand::Channels { common, .. }
            | OrgCommand::Enrol { common, .. }
            | OrgCommand::Revoke { common, .. }
            | OrgCommand::Take { common, .. }
            | OrgCommand::Backup { common, .. }
            | OrgCommand::Restore { common, .. },
        )) = &self;
        let home = common.home();
        Printer::new(common.json, false)
            .finish(|output| self.carry_out(home?, |report| Ok(output.print(&report)?)))
    }

    fn carry_out(
        self,
        home: PathBuf,
        mut tell: impl FnMut(Report) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let mut print = |report: OrgReport| tell(Report::Enrolment(report));
        let told = |report| Office::tell_own_device(&home).map(|()| report);
        let report = match self {
            Self::Init { card, replace, discard_notes, .. } => {
                device::init(&home, &card, replace, discard_notes).and_then(told)
            }
            Self::Notice { notices, .. } if notices.is_empty() => device::list_notices(&home),
            Self::Notice { notices, .. } => device::take_notices(&home, &notices),
            Self::Org(OrgCommand::Create { name, .. }) => {
                let name = name.join(" ").parse::<Name>();
                Office::create(&home, name.map_err(|why| Reason::NotPossible.because(why))?)
            }
            Self::Org(OrgCommand::Channels { names, file, clear, .. }) => {
                let mut office = Office::open(&home)?;
                let channels = match file {
                    Some(file) => roster::plan(&files::read(&file, Reason::BadRoster)?),
                    None if clear || !names.is_empty() => roster::declared(&names),
                    None => return print(office.channels()),
                };
                office.declare(channels.map_err(|problem| {
                    Reason::BadRoster.because(format!("no channel was declared:\n  {problem}"))
                })?)
            }
            Self::Org(OrgCommand::Enrol { roster, out, .. }) => {
                enrol::enrol(&mut Office::open(&home)?, &roster, &out, print)?;
                return Office::tell_own_device_if_converted(&home);
            }
            Self::Org(OrgCommand::Revoke { who, out, .. }) => {
                Office::open(&home)?.revoke(&who.join(" "), out.as_deref())
            }
            Self::Org(OrgCommand::Take { plan, roster, out, period, .. }) => {
                let taken = take::take(&mut Office::open(&home)?, (&plan, period), &roster, &out)?;
                return tell(Report::Plan(taken));
            }
            Self::Org(OrgCommand::Backup { file, .. }) => {
                let report = Office::open(&home)?.back_up(&file)?;
                Office::tell_own_device_if_converted(&home).map(|()| report)
            }
            Self::Org(OrgCommand::Restore { file, .. }) => {
                Office::restore(&home, &file).and_then(told)
            }
        };
        print(report?)
    }
}
