//! `muster doctor`: whether this device can be heard, and can reach others.

mod paths;
mod sound;
mod tcp;
mod way_out;

use std::net::SocketAddr;

use clap::Args;
use muster_host::control;
use muster_host::network::{self, NetworkOptions};
use muster_node::{Ticket, TicketError};
use muster_session::check::Check;
use muster_session::failure::{Failure, Reason};
use muster_session::network::Via;
use muster_session::report::Report;
use muster_session::session::ControlRequest;

use crate::args::HomeArgs;
use crate::output::Printer;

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
        asked.or_else(|failure| {
            if failure.reason == Reason::NoPeer && !failure.message.ends_with(control::SILENT) {
                Ok(())
            } else {
                Err(failure)
            }
        })?;

        let mut failure = None;
        let mut tell = |report: Report| {
            if let Report::Check(Check { reason: Some(reason), check, .. }) = &report {
                failure.get_or_insert(reason.because(format!("the check of the {check} failed")));
            }
            // A reader that has gone still gets the exit status.
            let _ = output.print(&report);
        };
        let card = |what: &str, reason, remedy| Check::ok("card", what).fail(reason, remedy);
        let check = match crate::org::own_out(&home) {
            Ok(None) => None,
            Ok(Some(muster_node::Out::Lapsed)) => Some(card(
                "This device's card has ended.",
                Reason::NotOnCard,
                "Sign in with a deputy again.",
            )),
            Ok(Some(_)) => Some(card(
                "This device's card is revoked.",
                Reason::Revoked,
                "Ask the office for a new one.",
            )),
            Err(Failure { reason, message, .. }) => Some(card(
                &muster_session::wording::sentence(&message),
                reason,
                "No peer starts until that is mended.",
            )),
        };
        check.into_iter().for_each(|check| tell(Report::Check(check)));
        let (target, mut given) = (address.clone().unwrap_or_default(), Vec::from_iter(address));
        for via in self.network.via() {
            match network::addresses(&via) {
                Ok(addresses) => given.push(addresses),
                Err(why) => tell(Report::Check(
                    Check::ok("address", muster_session::wording::sentence(&why))
                        .fail(Reason::Unreachable, "Check its spelling and the name server."),
                )),
            }
        }
        let NetworkOptions { listen, no_discovery, .. } = self.network;
        let inquiry = paths::Examination {
            home: &home,
            peer: peer.as_ref(),
            listen: peer.as_ref().map(|peer| peer.listen).or(listen),
            discovery: !no_discovery && peer.as_ref().is_none_or(|peer| peer.discovery),
            ticket,
            given,
            target,
        };
        inquiry.run(&mut tell);
        if !self.no_sound {
            let in_use = peer.map(|peer| peer.sound).unwrap_or_default();
            sound::check(&in_use).map(Report::Check).into_iter().for_each(&mut tell);
        }
        failure.map_or(Ok(()), Err)
    }

    fn target(&self) -> Result<(Option<Ticket>, Option<Vec<SocketAddr>>), Failure> {
        let text = self.target.join(" ");
        match text.parse() {
            _ if text.is_empty() => Ok((None, None)),
            Ok(ticket) => Ok((Some(ticket), None)),
            Err(TicketError::Missing) => text
                .parse::<Via>()
                .map_err(String::from)
                .and_then(|via| network::addresses(&via))
                .map(|address| (None, Some(address)))
                .map_err(|why| Reason::BadAddress.because(format!("this is no ticket: {why}"))),
            Err(error) => Err(Reason::DamagedTicket.because(error)),
        }
    }
}
