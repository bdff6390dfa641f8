//! A command that the running peer carries out.

use std::path::Path;
use std::thread;

use muster_session::control::converse;
use muster_session::failure::Failure;
use muster_session::session::ControlRequest;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::output::Printer;

/// Has the peer that runs on `home` carry out `request`, and prints its reports.
pub fn ask(home: &Path, request: &ControlRequest, output: &mut Printer) -> Result<(), Failure> {
    if let Some(cancel @ ControlRequest::Dial(_)) = request.undoing() {
        let (mut signals, home) = (Signals::new([SIGINT, SIGTERM])?, home.to_owned());
        // The ring then fails as cancelled. A second signal does not wait for that.
        thread::spawn(move || {
            let mut signals = signals.forever();
            signals.next();
            thread::spawn(move || converse(&home, &cancel, |_| Ok(())));
            std::process::exit(128 + signals.next().unwrap_or(SIGINT));
        });
    }
    converse(home, request, |report| output.print(&report))
}
