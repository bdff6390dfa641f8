//! What a recording is called, and what its tags say.

use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use jiff::Timestamp;
use muster_node::{CallId, DeviceId};
use muster_voice::Reel;

/// The letters of a name that go into a file's, which has room for 255 bytes.
const MAX_LETTERS: usize = 24;

/// Who spoke where, and when.
pub struct Label {
    pub time: Timestamp,
    pub call: CallId,
    /// The call's name.
    pub channel: String,
    pub device: DeviceId,
    pub name: String,
    /// Only from a card that has been checked.
    pub callsign: Option<String>,
    /// Keeps apart two recorders in one folder, and two speakers of one name.
    pub nonce: u32,
}

impl Label {
    pub fn fresh_nonce() -> u32 {
        RandomState::new().hash_one(()) as u32
    }

    /// Names sort by time, and each day of UTC has a folder.
    pub(super) fn path(&self, folder: &Path) -> PathBuf {
        let (day, time) = (self.time.strftime("%F"), self.time.strftime("%Y%m%dT%H%M%S%.3fZ"));
        let (channel, who) = (harmless(&self.channel), harmless(self.who()));
        let name = format!("{time}_{channel}_{who}_{:08x}.opus", self.nonce);
        folder.join(day.to_string()).join(name)
    }

    pub(super) fn reel(&self) -> Reel {
        let (time, title) =
            (format!("{:.3}", self.time), format!("{} on {}", self.who(), self.channel));
        let (device, call) = (self.device.to_string(), self.call.to_string());
        let tags = [
            ("TITLE", title.as_str()),
            ("ARTIST", &self.name),
            ("CHANNEL", &self.channel),
            ("DATE", &time),
            ("DEVICE", &device),
            ("CALL", &call),
        ];
        Reel::new(tags.into_iter().chain(self.callsign.as_deref().map(|it| ("CALLSIGN", it))))
    }

    fn who(&self) -> &str {
        self.callsign.as_ref().unwrap_or(&self.name)
    }
}

/// A name as any file system takes it.
fn harmless(name: &str) -> String {
    name.chars().take(MAX_LETTERS).map(|it| if it.is_alphanumeric() { it } else { '-' }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder_or_is_too_long_for_it() {
        let label = |channel: &str, name: &str| Label {
            time: "2027-01-08T23:59:58.25+01:00".parse().unwrap(),
            call: CallId([1; 16]),
            channel: channel.into(),
            device: DeviceId([2; 32]),
            name: name.into(),
            callsign: None,
            nonce: 0xab,
        };
        assert_eq!(
            label("../Div A", "C:\\Åsa").path(Path::new("/day")),
            Path::new("/day/2027-01-08/20270108T225958.250Z_---Div-A_C--Åsa_000000ab.opus")
        );
        let long = "𠀀".repeat(64);
        assert!(label(&long, &long).path(Path::new("")).file_name().unwrap().len() <= 255);
    }
}
