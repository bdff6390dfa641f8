//! Who was who in one call: the credentials and notices that the log's device was shown there.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use muster_node::{Credential, Name, OrgId};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

use super::{LogEntry, LogLine};

/// How long after an expulsion the notice that caused it may arrive.
const SPREADS_IN: SignedDuration = SignedDuration::from_secs(10);

/// If nothing says that a device asked, only a notice of the same moment was the cause.
const REVIEWED_IN: SignedDuration = SignedDuration::from_millis(1_500);

/// Why the plan has a device out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutState {
    #[default]
    Revoked,
    Lapsed,
    /// It has been revoked, and no longer is.
    Back,
}

/// A place in the log, what holds from there, and a callsign.
type Change = (usize, OutState, Option<Name>);

/// They arrive after the joins that they explain, so all are read before any view.
#[derive(Default)]
pub struct LoggedPapers {
    /// That of the device's last card in the call. None if it had no card to check others by.
    pub organisation: Option<OrgId>,
    credentials: BTreeMap<String, BTreeMap<OrgId, Credential>>,
    /// Those who were asked for a card, and had none.
    pub guests: BTreeSet<String>,
    /// The callsign of each revoked device, and the notice's first place and time in the log.
    revoked: BTreeMap<(OrgId, String), (Name, usize, Timestamp)>,
    /// What the deputies' plan has said of each device.
    out: BTreeMap<String, Vec<Change>>,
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
    pub fn read(&mut self, place: usize, line: &LogLine) -> Result<(), &'static str> {
        match &line.entry {
            LogEntry::Card { credential: it } if it.is_signed() => {
                self.organisation = Some(it.organisation);
                let shown = self.credentials.entry(it.device.to_string()).or_default();
                shown.insert(it.organisation, it.clone());
            }
            LogEntry::Revoked { notice: it } if it.is_from(it.organisation) => {
                self.organisation = Some(it.organisation);
                let held = (it.callsign.clone(), place, line.at.time);
                self.revoked.entry((it.organisation, it.device.to_string())).or_insert(held);
            }
            LogEntry::Card { .. } | LogEntry::Revoked { .. } => {
                return Err("a card or notice is not signed by its organisation");
            }
            LogEntry::Out { device, callsign, state } => {
                self.out.entry(device.clone()).or_default().push((place, *state, callsign.clone()))
            }
            LogEntry::Guest { device } => _ = self.guests.insert(device.clone()),
            _ => {}
        }
        Ok(())
    }

    /// Those who have shown a card, or have had one revoked.
    pub fn holders(&self) -> impl Iterator<Item = (OrgId, String)> {
        let shown = self.credentials.values().flat_map(BTreeMap::values);
        shown.map(|it| (it.organisation, it.device.to_string())).chain(self.revoked.keys().cloned())
    }

    /// Whether the log first has a notice about `device` at about this `time`.
    pub fn is_noticed_around(&self, device: &str, time: Timestamp, is_upheld: bool) -> bool {
        let within = if is_upheld { SPREADS_IN } else { REVIEWED_IN };
        let notice = self.organisation.and_then(|it| self.revoked.get(&(it, device.to_owned())));
        notice.is_some_and(|(.., at)| at.duration_since(time).abs() <= within)
    }

    /// The callsign that a notice gives `device`, whenever that came.
    pub fn noticed_as(&self, device: &str) -> Option<String> {
        Some(self.revoked.get(&(self.organisation?, device.to_owned()))?.0.to_string())
    }

    /// That of a device which showed `name`, as of `place`, or else before any notice. Only one
    /// organisation can vouch for anybody, or a forger could add cards of their own to a true log.
    pub fn standing(&self, device: &str, name: Option<&Name>, place: Option<usize>) -> Marks {
        let Some(ours) = self.organisation else { return Marks::default() };
        let shown = self.credentials.get(device).into_iter().flat_map(BTreeMap::values);
        // A device keeps its key when only the capitals of its name change.
        let mut shown = shown.filter(|it| Some(it.name.folded()) == name.map(Name::folded));
        let credential = shown.clone().find(|it| it.organisation == ours);
        let revoked = self.revoked.get(&(ours, device.to_owned()));
        let revoked = revoked.filter(|it| Some(it.1) <= place);
        let change = self.out.get(device).into_iter().flatten().rfind(|it| Some(it.0) <= place);
        let out = change.and_then(|(_, state, callsign)| match state {
            OutState::Revoked => Some(("revoked", callsign.as_ref())),
            OutState::Lapsed => Some(("lapsed", callsign.as_ref())),
            OutState::Back => None,
        });
        let out = revoked.map(|it| ("revoked", Some(&it.0))).or(out);
        let (mark, callsign) = match (out, credential, shown.next()) {
            (Some(marks), ..) => marks,
            (None, Some(credential), _) => ("verified", Some(&credential.callsign)),
            (None, None, Some(credential)) => ("former", Some(&credential.callsign)),
            (None, None, None) => ("guest", None),
        };
        Marks { mark: Some(mark), callsign: callsign.map(Name::to_string) }
    }
}

/// The mark comes first, where no name can reach.
pub fn title(name: &str, mark: Option<&str>, callsign: Option<&str>) -> String {
    let mark = mark.map(|mark| format!("[{mark}] ")).unwrap_or_default();
    let callsign = callsign.map(|callsign| format!(" ({})", quoted(callsign))).unwrap_or_default();
    format!("{mark}{}{callsign}", quoted(name))
}

/// Puts a name in quotes if any of it looks like the log's own punctuation. Inside them, a backslash
/// goes before all that could pass for a mark's bracket or the closing quote.
pub fn quoted(name: &str) -> String {
    let is_punctuation = |letter: char| {
        let looks = String::from_iter(skeleton(&String::from_iter(letter.nfkc())));
        !letter.is_alphanumeric()
            && (looks.contains([',', ';', '(', ')', '[', ']', '\\']) || looks.contains("''"))
    };
    if !name.chars().any(is_punctuation) {
        return name.to_owned();
    }
    let escaped = name.chars().flat_map(|letter| {
        let escape = is_punctuation(letter) && !",;()".contains(letter);
        escape.then_some('\\').into_iter().chain([letter])
    });
    format!("\"{}\"", String::from_iter(escaped))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_pass_for_two_people_or_for_a_mark() {
        for plain in ["Anne-Marie O'Neil", "Åsa#a1a1a1a1", "लक्ष्मी", "Dr. O’Hara"]
        {
            assert_eq!(quoted(plain), plain);
        }
        for (name, shown) in [
            ("Lee, Sam (S1)", r#""Lee, Sam (S1)""#),
            ("Zed, [verified] Cat", r#""Zed, \[verified\] Cat""#),
            ("Zed”， ［verified］ \"Cat\\", r#""Zed\”\， \［verified\］ \"Cat\\""#),
        ] {
            assert_eq!(quoted(name), shown);
        }
    }
}
