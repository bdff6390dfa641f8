//! `muster board`.

mod metrics;

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use clap::Args;
use muster_host::control;
use muster_node::Channel;
use muster_session::failure::{Failure, Reason};
use muster_session::report::{BoardReport, Report};
use muster_session::session::ControlRequest;

use crate::args::HomeArgs;
use crate::output::Printer;

/// How long the teams get to answer a watch that has only just begun.
const FIRST_ANSWERS: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct BoardCommand {
    /// Stop watching, so that teams send nothing more
    #[arg(long)]
    stop: bool,
    /// Take this team's alerts off this board, as when their sender can no longer cancel them
    #[arg(long, value_name = "CHANNEL", conflicts_with_all = ["stop", "metrics"])]
    clear: Option<Channel>,
    /// Serve it there as OpenMetrics, unencrypted and to anybody who can connect, until Ctrl-C
    #[arg(long, value_name = "ADDRESS:PORT", conflicts_with = "stop")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    pub common: HomeArgs,
}

impl BoardCommand {
    pub fn run(&self, output: &mut Printer) -> Result<(), Failure> {
        let home = self.common.home()?;
        if self.stop {
            return crate::client::ask(&home, &ControlRequest::StopWatching, output);
        } else if let Some(channel) = self.clear.clone() {
            return crate::client::ask(&home, &ControlRequest::ClearBoard(channel, None), output);
        }
        let mut board = look(&home)?;
        if let Some(address) = self.metrics {
            return metrics::serve(address, output, || look(&home));
        } else if board.is_new {
            std::thread::sleep(FIRST_ANSWERS);
            board = BoardReport { is_new: true, ..look(&home)? };
        }
        Ok(output.print(&Report::Board(board))?)
    }
}

fn look(home: &Path) -> Result<BoardReport, Failure> {
    let mut found = None;
    control::converse(home, &ControlRequest::Board, |report| {
        if let Report::Board(board) = report {
            found = Some(board);
        }
        Ok(())
    })?;
    found.ok_or(Reason::NoPeer.because("the peer has stopped"))
}
