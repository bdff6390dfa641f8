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
        let (mut board, mut saved) = look(&home)?;
        if let Some(address) = self.metrics {
            saved?;
            return metrics::serve(address, output, || look(&home).map(|it| it.0));
        } else if board.is_new {
            std::thread::sleep(FIRST_ANSWERS);
            (board, saved) = look(&home)?;
            board.is_new = true;
        }
        output.print(&Report::Board(board))?;
        saved
    }
}

/// The board, and whether the watch is on the disk.
fn look(home: &Path) -> Result<(BoardReport, Result<(), Failure>), Failure> {
    let mut found = None;
    let end = control::converse(home, &ControlRequest::Board, |report| {
        if let Report::Board(board) = report {
            found = Some(board);
        }
        Ok(())
    });
    match found {
        Some(board) => Ok((board, end)),
        None => end.and(Err(Reason::NoPeer.because("the peer has stopped"))),
    }
}
