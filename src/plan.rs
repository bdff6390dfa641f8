//! What a command for a peer comes to, and who carries it out: a new peer, or the running one.

use std::path::{Path, PathBuf};

use muster_host::control;
use muster_session::failure::{Failure, Reason};
use muster_session::names;
use muster_session::network::Via;
use muster_session::report::Report;
use muster_session::session::{CallRequest, ControlRequest, Dial};

use crate::args::{PeerCommand, Start, Target, YesOrNo};
use crate::destination::join_request;
use crate::output::Printer;
use crate::{client, process};

/// What a command comes to.
struct Plan {
    home: PathBuf,
    request: ControlRequest,
    /// What has been typed of the network, which a peer that is already running must be given first.
    network: Vec<ControlRequest>,
    /// None if the request is for a peer that is already running.
    start: Option<Start>,
}

impl PeerCommand {
    pub fn run(self, output: &mut Printer) -> Result<(), Failure> {
        if matches!(
            self,
            Self::Call { .. } | Self::Join { .. } | Self::Gateway { .. } | Self::Ring { .. }
        ) {
            output.leave_last_word();
        }
        if let Self::Order(order) = &self
            && let Some(result) = order.print_cap(&order.common.home()?)
        {
            return result;
        }
        let opens_page = matches!(self, Self::Page { open: true, .. });
        let Plan { home, request, network, start } = self.plan()?;
        if opens_page {
            return muster_screen::open_page_of(&home);
        }
        for request in network {
            // With no peer running, the one that is about to start takes them.
            let _ = control::converse(&home, &request, |_| Ok(()));
        }
        match start {
            Some(start) => process::run(&home, start, request, output.clone()),
            None => client::ask(&home, &request, output),
        }
    }

    fn plan(self) -> Result<Plan, Failure> {
        let home = self.common().home()?;
        let order =
            |target: Target, order| (ControlRequest::Order { call: target.call, order }, None);
        let (request, start) = match self {
            Self::Up(start) => (ControlRequest::Up, Some(start)),
            Self::WalkIn { yes, mut start } => {
                start.walks_in = Some(yes).filter(|_| !crate::settings::is_restarted());
                (ControlRequest::Up, Some(start))
            }
            Self::Call { ask, new, title, start } => {
                (ControlRequest::Call { title, ask, new }, Some(start))
            }
            Self::Join { words, start, .. } | Self::Gateway { words, start, .. }
                if words == ["-"] && start.sound.takes_stdin() =>
            {
                let problem = "standard input cannot carry both the ticket and the sound";
                return Err(Reason::NotPossible.because(problem));
            }
            Self::Join { words, open, start } => (join_request(&home, &words, open)?, Some(start)),
            Self::Gateway { words, mut start, radio } => {
                start.sound.radio = Some(radio);
                (join_request(&home, &words, false)?, Some(start))
            }
            Self::Ring { whom, start } => {
                (ControlRequest::Dial(Dial::Ring(names::to_ring(&whom.join(" "))?)), Some(start))
            }
            Self::Answer(_) => (ControlRequest::Dial(Dial::Answer(None)), None),
            Self::Decline(_) => (ControlRequest::Dial(Dial::Decline(None)), None),
            Self::Events(_) => (ControlRequest::Events, None),
            Self::Report(_) => (ControlRequest::History, None),
            Self::Page { .. } => (ControlRequest::Page, None),
            Self::Via { addresses, .. } => {
                // A name's present address goes with it, for the reply.
                let mut all = Vec::from_iter(addresses.iter().map(|(_, at)| Via::Address(*at)));
                all.extend(
                    addresses
                        .into_iter()
                        .map(|it| it.0)
                        .filter(|it| matches!(it, Via::Name { .. })),
                );
                (ControlRequest::Via(all), None)
            }
            Self::Status(named) => {
                (ControlRequest::Status { call: Target::from(named).call }, None)
            }
            Self::Invite { cancel: false, named } => order(named.into(), CallRequest::Invite),
            Self::Invite { cancel: true, named } => order(named.into(), CallRequest::CancelTickets),
            Self::Expel { name, target } => order(target, CallRequest::Expel(name.join(" "))),
            Self::LetIn { name, target } => order(target, CallRequest::LetIn(name.join(" "))),
            Self::Vote { answer: None, target, .. } => order(target, CallRequest::ListPolls),
            Self::Vote { answer: Some(answer), name, to, question, target } => {
                let about = (!name.is_empty()).then(|| name.join(" "));
                order(
                    target,
                    CallRequest::Vote { yes: answer == YesOrNo::Yes, about, to, question },
                )
            }
            Self::Talk { urgent: true, named, .. } => order(named.into(), CallRequest::Urgent),
            Self::Talk { no_timeout: true, named, .. } => order(named.into(), CallRequest::TalkOn),
            Self::Talk { named, .. } => order(named.into(), CallRequest::Talk),
            Self::Say { file, rate, target } => {
                let call = addressee(&home, target.call)?;
                (
                    ControlRequest::Say { call, message: muster_sound::read_message(&file, rate)? },
                    None,
                )
            }
            Self::Listen(listen) => (listen.request(), None),
            Self::Note(note) => (note.request(), None),
            Self::Order(order) => (order.request()?, None),
            Self::Leave(named) => order(named.into(), CallRequest::Leave),
            Self::Regroup(named) => order(named.into(), CallRequest::Regroup),
        };
        let via = start.as_ref().map(|it| it.network.via()).filter(|it| !it.is_empty());
        let uplink = start.as_ref().and_then(|it| it.network.uplink_kbit);
        let network = via
            .map(ControlRequest::Via)
            .into_iter()
            .chain(uplink.map(ControlRequest::Uplink))
            .collect();
        Ok(Plan { home, request, network, start: start.filter(|start| !start.add) })
    }
}

/// Names the call that a message is for. That is settled before the message is read, since the peer
/// may be in another by the time a pipe ends. The name is its origin, since it may also have moved.
fn addressee(home: &Path, mut call: Option<String>) -> Result<String, Failure> {
    control::converse(home, &ControlRequest::Addressee { call: call.clone() }, |report| {
        if let Report::Status { calls, .. } = report {
            call = calls.into_iter().next().map(|it| it.origin);
        }
        Ok(())
    })?;
    call.ok_or(Reason::NotPossible.because("this peer is in no call"))
}
