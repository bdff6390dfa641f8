//! What would be lost with a device's notes. Nothing deletes that until a person has been told, and chooses to.

use std::path::Path;

use muster_host::control::converse;
use muster_session::failure::Failure;
use muster_session::report::{Report, Unsent};
use muster_session::session::ControlRequest;
use muster_session::wording::notes::unsent;

#[derive(Default)]
pub struct Loss {
    /// Its own alert stands, and nobody could cancel that afterwards.
    pub has_alert: bool,
    /// The same of its roll call. A running peer ends that by itself, if anybody is there to be told.
    pub has_roll_call: bool,
    pub unsent: Unsent,
}

impl Loss {
    /// Of the peer that runs on `home`.
    pub fn of_running(home: &Path) -> Result<Self, Failure> {
        let mut loss = Self::default();
        let status = ControlRequest::Status { call: None };
        converse(home, &status, |report| {
            if let Report::Status { calls, ended_calls, unsent, .. } = report {
                let notes =
                    calls.iter().map(|it| &it.notes).chain(ended_calls.iter().map(|it| &it.notes));
                loss.has_alert = notes.flat_map(|it| &it.alerts).any(|it| it.mine);
                let alone = calls.iter().filter(|it| it.in_touch.len() <= 1);
                let mut counts = alone.flat_map(|it| &it.notes.roll_calls).flat_map(|it| &it.count);
                loss.has_roll_call = counts.any(|it| it.got > 0);
                loss.unsent = unsent;
            }
            Ok(())
        })?;
        Ok(loss)
    }

    pub fn words(&self) -> Option<String> {
        let alert = self
            .has_alert
            .then(|| "This device's alert still stands: its person may need help.".to_owned());
        let roll_call = self.has_roll_call.then(|| "This device's roll call still stands.".into());
        [alert, roll_call, unsent(self.unsent)]
            .into_iter()
            .flatten()
            .reduce(|one, other| one + " " + &other)
    }
}
