//! Who has shared a call with the log's device for long enough to show a card.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use muster_node::{CROWD, DeviceId};

/// How long after a join a card may reach the log.
const SHOWN_IN: SignedDuration = SignedDuration::from_secs(3);
/// And how much later for each member of a crowd, who meet in turn.
const CROWDS_TURN: SignedDuration = SignedDuration::from_millis(500);

#[derive(Default)]
pub struct Stays {
    /// Those that go on, and when each began.
    open: BTreeMap<DeviceId, Timestamp>,
    long: BTreeSet<DeviceId>,
    /// Those who have gone, after none that was long.
    brief: BTreeSet<String>,
}

impl Stays {
    /// Takes those who are there from this `time` on.
    pub fn handle_list(&mut self, time: Timestamp, seated: impl IntoIterator<Item = DeviceId>) {
        let mut gone = std::mem::take(&mut self.open);
        let turns = if gone.len() > CROWD { gone.len() as i32 } else { 0 };
        for device in seated {
            let since = gone.remove(&device).unwrap_or_else(|| {
                self.brief.remove(&device.to_string());
                time
            });
            self.open.insert(device, since);
        }
        for (device, since) in gone {
            if time.duration_since(since) >= SHOWN_IN + CROWDS_TURN * turns {
                self.long.insert(device);
            } else if !self.long.contains(&device) {
                self.brief.insert(device.to_string());
            }
        }
    }

    pub fn were_brief(&self, device: &str) -> bool {
        self.brief.contains(device)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::files::Reading;
    use crate::story::tell;

    #[test]
    fn only_somebody_who_had_time_to_show_a_card_is_a_guest_in_a_row_or_a_list() {
        let home = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved/4-team/Ann");
        let guests = |apart: SignedDuration| {
            let mut lines = Reading::of_home(&home).ok().unwrap().lines;
            // The first is the device's own card.
            lines.extract_if(1.., |line| line.entry.is_paper()).for_each(drop);
            for (line, place) in lines.iter_mut().zip(0..) {
                line.at.time = Timestamp::UNIX_EPOCH + apart * place;
            }
            let rows = Vec::from_iter(tell(&lines, false).into_values().flat_map(|it| it.rows));
            let mut listed = rows.iter().flat_map(|row| &row.members);
            let in_a_row = rows.iter().any(|row| row.mark == Some("guest"));
            [in_a_row, listed.any(|it| it.title().starts_with("[guest]"))]
        };
        assert_eq!(guests(SignedDuration::from_millis(10)), [false; 2]);
        assert_eq!(guests(SHOWN_IN), [true; 2]);
    }
}
