//! `muster doctor`: whether this device can be heard, and can reach others.

mod paths;
mod sound;

use std::net::SocketAddr;

use clap::Args;
use muster_node::{Ticket, TicketError};
use serde::{Deserialize, Serialize};

use crate::args::HomeArgs;
use crate::control;
use crate::failure::{Failure, Reason};
use crate::network::{NetworkOptions, parse_via};
use crate::output::Printer;
use crate::report::Report;
use crate::session::ControlRequest;

#[derive(Args)]
pub struct Doctor {
    /// A ticket, or a device's address, to test the way to
    #[arg(value_name = "TICKET|ADDRESS")]
    target: Vec<String>,
    // Gains a check that opens no sound device. Off, because a dead microphone is worth finding.
    // Turn it on where there is no such device. The gain was not measured. See
    // journal/first-walk.md.
    /// Leave the microphone and the loudspeaker alone
    #[arg(long)]
    no_sound: bool,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    pub common: HomeArgs,
}

/// The result of one test.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    check: String,
    grade: Grade,
    message: String,
    /// What to try.
    advice: Option<String>,
    /// The exit status that it calls for.
    #[serde(skip)]
    reason: Option<Reason>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Grade {
    Ok,
    /// It may be as it should be.
    Note,
    Failed,
}

impl Doctor {
    /// Prints every result, and fails for the first that failed.
    pub fn run(self, output: &mut Printer) -> Result<(), Failure> {
        let (home, (ticket, address)) = (self.common.home()?, self.target()?);
        ticket.iter().for_each(|_| crate::destination::conceal(&self.target));
        let mut peer = None;
        let asked = control::converse(&home, &ControlRequest::Network, |report| {
            if let Report::Network(state) = report {
                peer = Some(state);
            }
            Ok(())
        });
        asked.or_else(
            |failure| if failure.reason == Reason::NoPeer { Ok(()) } else { Err(failure) },
        )?;

        let mut failure = None;
        let mut tell = |report: Report| {
            if let Report::Check(Check { reason: Some(reason), check, .. }) = &report {
                failure.get_or_insert(reason.because(format!("the check of the {check} failed")));
            }
            // A reader that has gone still gets the exit status.
            let _ = output.print(&report);
        };
        let NetworkOptions { listen, no_discovery, .. } = self.network;
        let inquiry = paths::Examination {
            home: &home,
            peer: peer.as_ref(),
            listen: peer.as_ref().map(|peer| peer.listen).or(listen),
            discovery: !no_discovery && peer.as_ref().is_none_or(|peer| peer.discovery),
            ticket,
            given: address.into_iter().chain(self.network.via()).collect(),
        };
        inquiry.run(&mut tell);
        if !self.no_sound {
            let in_use = peer.map(|peer| peer.sound).unwrap_or_default();
            sound::check(&in_use).map(Report::Check).into_iter().for_each(&mut tell);
        }
        failure.map_or(Ok(()), Err)
    }

    fn target(&self) -> Result<(Option<Ticket>, Option<SocketAddr>), Failure> {
        let text = self.target.join(" ");
        match text.parse() {
            _ if text.is_empty() => Ok((None, None)),
            Ok(ticket) => Ok((Some(ticket), None)),
            Err(TicketError::Missing) => parse_via(&text)
                .map(|address| (None, Some(address)))
                .map_err(|why| Reason::BadAddress.because(format!("this is no ticket: {why}"))),
            Err(error) => Err(Reason::DamagedTicket.because(error)),
        }
    }
}

impl Check {
    fn ok(check: &str, message: impl Into<String>) -> Self {
        let (check, message) = (check.into(), message.into());
        Self { check, grade: Grade::Ok, message, advice: None, reason: None }
    }

    fn note(self, advice: &str) -> Self {
        Self { grade: Grade::Note, advice: Some(advice.into()), ..self }
    }

    fn fail(self, reason: Reason, advice: &str) -> Self {
        Self { grade: Grade::Failed, reason: Some(reason), ..self.note(advice) }
    }

    pub fn describe(&self) -> String {
        let grade = match self.grade {
            Grade::Ok => "ok",
            Grade::Note => "note",
            Grade::Failed => "FAILED",
        };
        let text = Vec::from_iter([&self.message].into_iter().chain(&self.advice).cloned());
        let (head, indent) = (format!("{grade:8}{:12}", self.check), " ".repeat(20));
        let layout = textwrap::Options::new(80).initial_indent(&head).subsequent_indent(&indent);
        textwrap::fill(&text.join("\n"), layout)
    }
}
