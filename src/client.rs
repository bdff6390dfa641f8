//! A command that the running peer carries out.

use std::path::Path;
use std::thread;

use muster_host::control::converse;
use muster_session::failure::Failure;
use muster_session::session::ControlRequest;

use crate::output::Printer;
use crate::signals::Stops;

/// Has the peer that runs on `home` carry out `request`, and prints its reports.
pub fn ask(home: &Path, request: &ControlRequest, output: &mut Printer) -> Result<(), Failure> {
    if let Some(cancel @ ControlRequest::Dial(_)) = request.undoing() {
        let (mut signals, home) = (Stops::watch(false)?, home.to_owned());
        // The ring then fails as cancelled. A second signal does not wait for that.
        thread::spawn(move || {
            signals.wait_for_first();
            thread::spawn(move || converse(&home, &cancel, |_| Ok(())));
            std::process::exit(signals.wait_for_second());
        });
    }
    converse(home, request, |report| output.print(&report))
}
