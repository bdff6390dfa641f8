//! Standard output, as JSON or in words.

use std::io::{self, Write};
use std::process::ExitCode;

use muster_session::failure::Failure;
use muster_session::report::Report;
use muster_session::wording::Narrator;

/// Prints each report whole, and at once.
#[derive(Clone)]
pub struct Printer {
    /// None for JSON.
    narrator: Option<Narrator>,
    /// Standard output carries sound, so reports go to standard error.
    aside: bool,
}

impl Printer {
    pub fn new(json: bool, aside: bool) -> Self {
        Self { narrator: (!json).then(Narrator::default), aside }
    }

    /// For a command that ends with its last call or ring: what [`Self::finish`] will say of that is
    /// not said before.
    pub fn leave_last_word(&mut self) {
        self.narrator.iter_mut().for_each(|narrator| narrator.has_last_word = true);
    }

    pub fn print(&mut self, report: &Report) -> io::Result<()> {
        let text = match &mut self.narrator {
            Some(narrator) => narrator.tell(report),
            None => Some(report.to_json()?),
        };
        // Standard output is flushed at each line's end.
        let out: &mut dyn Write = if self.aside { &mut io::stderr() } else { &mut io::stdout() };
        text.map_or(Ok(()), |text| out.write_all((text + "\n").as_bytes()))
    }

    /// Runs a command. If it fails, this says why, wherever that can still be said.
    pub fn finish(mut self, command: impl FnOnce(&mut Self) -> Result<(), Failure>) -> ExitCode {
        let Err(failure) = command(&mut self) else { return ExitCode::SUCCESS };
        let status = ExitCode::from(failure.reason.status());
        if !self.aside || self.narrator.is_some() {
            let _ = writeln!(io::stderr(), "muster: {}", failure.message);
        }
        let _ = self.print(&Report::Error(failure));
        status
    }
}
