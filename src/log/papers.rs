//! Who was who in one call: the credentials and notices that the log's device was shown there.

use std::collections::BTreeMap;

use jiff::Timestamp;
use muster_node::{Credential, Name, OrgId};

use super::{LogEntry, LogLine};

/// They arrive after the joins that they explain, so all are read before any view.
#[derive(Default)]
pub struct LoggedPapers {
    /// None if the device had no card to check others by.
    pub organisation: Option<OrgId>,
    credentials: BTreeMap<String, Credential>,
    /// The callsign of each revoked device, and when the notice was first held.
    revoked: BTreeMap<String, (Name, Timestamp)>,
}

/// What a row says of somebody besides their name.
#[derive(Default)]
pub struct Marks {
    /// The same word as on the screens.
    pub mark: Option<&'static str>,
    pub callsign: Option<String>,
}

impl LoggedPapers {
    /// Takes any line. The file may be anybody's, so each signature is checked.
    pub fn read(&mut self, line: &LogLine) -> Result<(), &'static str> {
        let mut is_ours = |signer| *self.organisation.get_or_insert(signer) == signer;
        match &line.entry {
            LogEntry::Card { credential: it } if it.is_signed() && is_ours(it.organisation) => {
                self.credentials.insert(it.device.to_string(), it.clone());
            }
            LogEntry::Revoked { notice: it }
                if it.is_from(it.organisation) && is_ours(it.organisation) =>
            {
                let held = (it.callsign.clone(), line.time);
                self.revoked.entry(it.device.to_string()).or_insert(held);
            }
            LogEntry::Card { .. } | LogEntry::Revoked { .. } => {
                return Err("a card or notice is not signed by the call's organisation");
            }
            _ => {}
        }
        Ok(())
    }

    /// That of a device which showed `name`, as of `time`.
    pub fn standing(&self, device: &str, name: Option<&Name>, time: Timestamp) -> Marks {
        let credential = self.credentials.get(device).filter(|it| Some(&it.name) == name);
        let revoked = self.revoked.get(device).filter(|it| it.1 <= time || credential.is_none());
        let (mark, callsign) = match (revoked, credential) {
            (Some((callsign, _)), _) => ("revoked", Some(callsign)),
            (None, Some(credential)) => ("verified", Some(&credential.callsign)),
            (None, None) => ("guest", None),
        };
        Marks { mark: self.organisation.map(|_| mark), callsign: callsign.map(Name::to_string) }
    }
}

/// The mark comes first, where no name can reach.
pub fn title(name: &str, mark: Option<&str>, callsign: Option<&str>) -> String {
    let mark = mark.map(|mark| format!("[{mark}] ")).unwrap_or_default();
    let callsign = callsign.map(|callsign| format!(" ({callsign})")).unwrap_or_default();
    format!("{mark}{name}{callsign}")
}
