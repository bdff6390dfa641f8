//! What a command for a peer comes to, and who carries it out: a new peer, or the running one.

use crate::args::{Answer, PeerCommand, Start, Target};
use crate::destination::join_request;
use crate::failure::{Failure, Reason};
use crate::output::Output;
use crate::session::{Dial, Order, Request};
use crate::{control, names, process, screen};
use std::net::SocketAddr;
use std::path::PathBuf;

/// What a command comes to.
struct Plan {
    home: PathBuf,
    request: Request,
    /// Typed addresses, which a peer that is already running must be given first.
    via: Vec<SocketAddr>,
    /// None if the request is for a peer that is already running.
    start: Option<Start>,
}

impl PeerCommand {
    pub fn run(self, output: &mut Output) -> Result<(), Failure> {
        if matches!(self, Self::Call { .. } | Self::Join { .. } | Self::Ring { .. }) {
            output.leave_last_word();
        }
        let opens_page = matches!(self, Self::Page { open: true, .. });
        let Plan { home, request, via, start } = self.plan()?;
        if opens_page {
            return screen::open_page_of(&home);
        }
        if !via.is_empty() {
            // With no peer running, the one that is about to start takes them.
            let _ = control::converse(&home, &Request::Via(via), |_| Ok(()));
        }
        match start {
            Some(start) => process::run(&home, start, request, output.clone()),
            None => control::ask(&home, &request, output),
        }
    }

    fn plan(self) -> Result<Plan, Failure> {
        let home = self.common().home()?;
        let order = |target: Target, order| (Request::Order { call: target.call, order }, None);
        let (request, start) = match self {
            Self::Up(start) => (Request::Up, Some(start)),
            Self::Call { ask, new, title, start } => {
                (Request::Call { title, ask, new }, Some(start))
            }
            Self::Join { words, start, .. } if words == ["-"] && start.sound.takes_stdin() => {
                let problem = "standard input cannot carry both the ticket and the sound";
                return Err(Reason::NotPossible.because(problem));
            }
            Self::Join { words, open, start } => (join_request(&home, &words, open)?, Some(start)),
            Self::Ring { whom, start } => {
                (Request::Dial(Dial::Ring(names::to_ring(&whom.join(" "))?)), Some(start))
            }
            Self::Answer(_) => (Request::Dial(Dial::Answer(None)), None),
            Self::Decline(_) => (Request::Dial(Dial::Decline(None)), None),
            Self::Events(_) => (Request::Events, None),
            Self::Page { .. } => (Request::Page, None),
            Self::Via { addresses, .. } => (Request::Via(addresses), None),
            Self::Status(named) => (Request::Status { call: Target::from(named).call }, None),
            Self::Invite { cancel: false, named } => order(named.into(), Order::Invite),
            Self::Invite { cancel: true, named } => order(named.into(), Order::CancelTickets),
            Self::Expel { name, target } => order(target, Order::Expel(name.join(" "))),
            Self::Vote { answer: None, target, .. } => order(target, Order::ListPolls),
            Self::Vote { answer: Some(answer), name, target } => {
                let about = (!name.is_empty()).then(|| name.join(" "));
                order(target, Order::Vote { yes: answer == Answer::Yes, about })
            }
            Self::Talk { urgent: false, named } => order(named.into(), Order::Talk),
            Self::Talk { urgent: true, named } => order(named.into(), Order::Urgent),
            Self::Leave(named) => order(named.into(), Order::Leave),
            Self::Regroup(named) => order(named.into(), Order::Regroup),
        };
        let via = start.iter().flat_map(|start| start.network.via.clone()).collect();
        Ok(Plan { home, request, via, start: start.filter(|start| !start.add) })
    }
}
