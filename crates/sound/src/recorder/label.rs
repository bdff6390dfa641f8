//! What a recording is called, and what its tags say.

use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use muster_session::ports::Label;
use muster_voice::Reel;

/// The letters of a name that go into a file's, which has room for 255 bytes.
const MAX_LETTERS: usize = 24;

pub fn fresh_nonce() -> u32 {
    RandomState::new().hash_one(()) as u32
}

/// Names sort by time, and each day of UTC has a folder.
pub fn path(label: &Label, folder: &Path) -> PathBuf {
    let (day, time) = (label.time.strftime("%F"), label.time.strftime("%Y%m%dT%H%M%S%.3fZ"));
    let (channel, who) = (harmless(&label.channel), harmless(who(label)));
    let name = format!("{time}_{channel}_{who}_{:08x}.opus", label.nonce);
    folder.join(day.to_string()).join(name)
}

pub fn reel(label: &Label) -> Reel {
    let (time, title) =
        (format!("{:.3}", label.time), format!("{} on {}", who(label), label.channel));
    let (device, call) = (label.device.to_string(), label.branch_id.to_string());
    let tags = [
        ("TITLE", title.as_str()),
        ("ARTIST", &label.name),
        ("CHANNEL", &label.channel),
        ("DATE", &time),
        ("DEVICE", &device),
        ("CALL", &call),
    ];
    Reel::new(tags.into_iter().chain(label.callsign.as_deref().map(|it| ("CALLSIGN", it))))
}

fn who(label: &Label) -> &str {
    label.callsign.as_ref().unwrap_or(&label.name)
}

/// A name as any file system takes it.
fn harmless(name: &str) -> String {
    name.chars().take(MAX_LETTERS).map(|it| if it.is_alphanumeric() { it } else { '-' }).collect()
}

#[cfg(test)]
mod tests {
    use muster_node::{BranchId, DeviceId};

    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder_or_is_too_long_for_it() {
        let label = |channel: &str, name: &str| Label {
            time: "2027-01-08T23:59:58.25+01:00".parse().unwrap(),
            branch_id: BranchId([1; 16]),
            channel: channel.into(),
            device: DeviceId([2; 32]),
            name: name.into(),
            callsign: None,
            nonce: 0xab,
        };
        assert_eq!(
            path(&label("../Div A", "C:\\Åsa"), Path::new("/day")),
            Path::new("/day/2027-01-08/20270108T225958.250Z_---Div-A_C--Åsa_000000ab.opus")
        );
        let long = "𠀀".repeat(64);
        assert!(path(&label(&long, &long), Path::new("")).file_name().unwrap().len() <= 255);
    }
}
