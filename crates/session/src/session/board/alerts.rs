//! The alerts on a watcher's board. Each is a fact of its own, which outlasts its poster, its call and a
//! restart: only word of its end, or the watcher's person, takes it away.

use std::collections::{BTreeSet, VecDeque};

use muster_node::{Channel, Context, NoteId, OrgId};
use serde::{Deserialize, Serialize};

use super::bulletin::{Bulletin, PostedAlert};
use crate::ports::{HostPort, Saved, Setting};

/// The most ids that are remembered of those which have left the board, and of those never seen on it.
/// One that is forgotten can only come back.
const MAX_OVER: [usize; 2] = [4_096, 65_536];

#[derive(Default)]
pub(super) struct KeptAlerts {
    facts: Facts,
    /// Ends of alerts that were never shown. A poster who is cut off, or dead, may yet name one as standing.
    unseen: BTreeSet<NoteId>,
    is_changed: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Facts {
    /// They are for whoever watches this organisation from this device, whatever the card.
    organisation: Option<OrgId>,
    /// Both oldest first.
    standing: Vec<(Channel, PostedAlert)>,
    over: VecDeque<NoteId>,
}

impl KeptAlerts {
    pub fn new(saved: &Saved, organisation: Option<OrgId>) -> Self {
        let facts = Some(saved.parse::<Facts>()).filter(|it| it.organisation == organisation);
        let facts = facts.unwrap_or(Facts { organisation, ..Facts::default() });
        Self { facts, ..Self::default() }
    }

    pub fn standing(&self) -> impl DoubleEndedIterator<Item = &(Channel, PostedAlert)> {
        self.facts.standing.iter()
    }

    /// Takes what a poster says of `channel`, and gives the alerts that are new.
    pub fn take(&mut self, channel: &Channel, bulletin: &Bulletin) -> Vec<NoteId> {
        self.remove(|_, alert| bulletin.ended.contains(&alert.id));
        if self.unseen.len() > MAX_OVER[1] {
            self.unseen.clear();
        }
        self.unseen.extend(&bulletin.ended);
        let known = self.facts.standing.len();
        for alert in &bulletin.alerts {
            let is_known = self.unseen.contains(&alert.id)
                || self.facts.over.contains(&alert.id)
                || self.standing().any(|it| it.1.id == alert.id);
            if !is_known {
                self.facts.standing.push((channel.clone(), alert.clone()));
                self.is_changed = true;
            }
        }
        self.standing().skip(known).map(|it| it.1.id).collect()
    }

    /// Takes those that pass the `test` off the board for good, and gives how many they were.
    pub fn remove(&mut self, test: impl Fn(&Channel, &PostedAlert) -> bool) -> usize {
        let Facts { standing, over, .. } = &mut self.facts;
        let before = standing.len();
        over.extend(standing.extract_if(.., |it| test(&it.0, &it.1)).map(|it| it.1.id));
        over.drain(..over.len().saturating_sub(MAX_OVER[0]));
        self.is_changed |= standing.len() < before;
        before - standing.len()
    }

    pub fn save(&mut self, cx: &mut Context, host: &dyn HostPort) {
        if std::mem::take(&mut self.is_changed) {
            let text = serde_json::to_string(&self.facts).expect("it is only text");
            host.save(cx, Setting::Board, text);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_end_or_a_clear_takes_an_alert_away_and_no_stale_poster_brings_it_back() {
        let (mut kept, med) = (KeptAlerts::default(), "MED".parse().unwrap());
        let id = |n: &u8| NoteId([*n; 8]);
        let take = |kept: &mut KeptAlerts, alerts: &[u8], ended: &[u8]| {
            let alerts = alerts.iter().map(|n| PostedAlert::new(id(n), "Ann", None)).collect();
            let ended = ended.iter().map(id).collect();
            kept.take(&med, &Bulletin { alerts, ended, summary: None });
            Vec::from_iter(kept.standing().map(|it| it.1.id.0[0]))
        };
        assert_eq!(take(&mut kept, &[1, 2, 3], &[]), [1, 2, 3]);
        assert_eq!(take(&mut kept, &[], &[]), [1, 2, 3]);
        assert_eq!(take(&mut kept, &[], &[1, 4]), [2, 3]);
        assert_eq!(kept.remove(|_, it| it.id == id(&2)), 1);
        assert_eq!(take(&mut kept, &[1, 2, 3, 4], &[]), [3]);

        let saved = Saved::Text(serde_json::to_string(&kept.facts).unwrap());
        assert_eq!(take(&mut KeptAlerts::new(&saved, None), &[1, 2, 5], &[]), [3, 5]);
    }
}
