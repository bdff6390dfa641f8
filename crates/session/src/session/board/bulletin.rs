//! What one device tells a watcher of one channel. A later release may add to its end.

use muster_node::{MAX_SUMMARY, NoteId};
use serde::{Deserialize, Serialize};

use super::summary::Summary;

/// The most ends in one. With these, and the cuts of a name and of words, one alert always fits.
pub(super) const MAX_ENDED: usize = 12;
const NAME_BYTES: usize = 128;
const ALERT_WORDS: usize = 80;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Bulletin {
    /// Those that stand. One that is left out is not thereby over.
    pub alerts: Vec<PostedAlert>,
    /// The latest that have been cancelled, or have given way to another raising.
    pub ended: Vec<NoteId>,
    /// None unless the device sums that channel up.
    pub summary: Option<Summary>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PostedAlert {
    pub id: NoteId,
    pub name: String,
    /// The start of its words.
    pub text: Option<String>,
}

impl PostedAlert {
    pub fn new(id: NoteId, name: &str, text: Option<&str>) -> Self {
        let name = name[..name.floor_char_boundary(NAME_BYTES)].into();
        Self { id, name, text: text.map(|it| it.chars().take(ALERT_WORDS).collect()) }
    }
}

impl Bulletin {
    /// Its bytes, with as many names as fit. The alerts take turns: they begin at `next`, which is
    /// moved past those that have gone, or to 0 if all have.
    pub fn write(mut self, next: &mut usize) -> Vec<u8> {
        let all = self.alerts.len();
        self.alerts.rotate_left(*next % all.max(1));
        loop {
            let bytes = postcard::to_stdvec(&self).expect("it has a known length");
            let (is_long, alerts) = (bytes.len() > MAX_SUMMARY, self.alerts.len());
            match self.summary.as_mut().map(|it| &mut it.missing).filter(|it| !it.is_empty()) {
                Some(missing) if is_long && (missing.len() > alerts || alerts == 1) => {
                    _ = missing.pop()
                }
                _ if is_long && alerts > 1 => _ = self.alerts.pop(),
                _ => {
                    *next = if alerts < all { *next + alerts } else { 0 };
                    return bytes;
                }
            }
        }
    }

    pub fn read(bytes: &[u8]) -> Option<Self> {
        postcard::take_from_bytes(bytes).ok().map(|(bulletin, _)| bulletin)
    }

    pub fn has_alerts_of(&self, other: &Self) -> bool {
        self.alerts == other.alerts && self.ended == other.ended
    }

    /// Whether a watcher who has `last` knows as much.
    pub fn is_like(&self, last: &Self) -> bool {
        let summaries = self.summary.as_ref().zip(last.summary.as_ref());
        self.has_alerts_of(last)
            && summaries.map_or(self.summary == last.summary, |(new, old)| new.is_like(old))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn alerts_that_do_not_fit_together_take_turns() {
        let long = "\u{1F525}".repeat(1_000);
        let alert = |n| PostedAlert::new(NoteId([n; 8]), &long, Some(&long));
        let summary = Summary {
            calls: vec![[0; 3]; 4],
            missing: vec![("Somebody".into(), Some(9)); 60],
            release: "10.10.10".into(),
            ..Summary::default()
        };
        let (alerts, ended) = ((0..60).map(alert).collect(), vec![NoteId([0; 8]); MAX_ENDED]);
        let (bulletin, mut next) = (Bulletin { alerts, ended, summary: Some(summary) }, 0);
        let turns = (0..60).flat_map(|_| {
            let bytes = bulletin.clone().write(&mut next);
            assert!(bytes.len() <= MAX_SUMMARY);
            Bulletin::read(&bytes).unwrap().alerts
        });
        assert_eq!(BTreeSet::from_iter(turns.map(|it| it.id)).len(), 60);
    }
}
