//! What the logs show together about one sender's rows, before copies are joined. Those come in the order of time.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use muster_session::report::AlertChange;
use muster_session::session::URGENT_LIMIT;

use super::{AT_ONCE, Entry, Happening, Sighting, Timing, shifted, within};
use crate::once::Cancels;

/// An urgent press that was not heard is logged this long after its alert.
const UNHEARD_AFTER: SignedDuration = SignedDuration::from_secs(2);
const LONGEST_PRESS: SignedDuration = SignedDuration::from_secs(URGENT_LIMIT.as_secs() as i64);
/// The notes that have waited for a device come within this time of its return.
const CATCHING_UP: SignedDuration = SignedDuration::from_secs(5);

/// When each log's device has caught up after an absence.
pub struct Returns(BTreeSet<(usize, Timestamp)>);

impl Returns {
    pub fn of(sightings: &[Sighting]) -> Self {
        let returns = sightings.iter().filter(|Sighting { row, .. }| {
            row.event == Happening::InTouch || row.late && row.view.is_some()
        });
        Self(returns.map(|it| (it.log, it.time)).collect())
    }

    /// A copy that has waited on its way dates a note no better than a recovered one does.
    pub fn doubt_the_late(&self, copies: &mut [Entry]) {
        let mut recovered = BTreeMap::new();
        // An acknowledgement bears the date of its alert.
        for it in copies.iter().filter(|it| it.row.state != Some(AlertChange::Acknowledged)) {
            if it.timing == Timing::Reckoned {
                recovered.entry(it.id.clone()).or_insert((it.time, it.logged_at));
            }
        }
        for it in copies.iter_mut().filter(|it| it.timing == Timing::Known) {
            let Some((time, logged_at)) = recovered.get(&it.id) else { continue };
            let around =
                |log| (log, shifted(it.time, -CATCHING_UP))..(log, shifted(it.time, CATCHING_UP));
            let has_waited = logged_at.is_some_and(|at| at < it.time)
                || it.logs.iter().any(|log| self.0.range(around(*log)).next().is_some());
            if has_waited && shifted(*time, AT_ONCE) < it.time {
                it.timing = Timing::Reckoned;
            }
        }
    }
}

/// Gives each press the id of the alert that came with it, to any device that heard it.
pub fn name_presses(presses: &mut [Entry], alerts: &[Entry]) {
    let mut pairs = Vec::new();
    for (at, press) in presses.iter().enumerate() {
        let time = if press.row.late { shifted(press.time, -UNHEARD_AFTER) } else { press.time };
        let raised = within(alerts, time, AT_ONCE).filter(|it| {
            alerts[*it].logs == press.logs && alerts[*it].row.state == Some(AlertChange::Raised)
        });
        pairs.extend(raised.map(|it| (alerts[it].time.duration_since(time).abs(), at, it)));
    }
    pairs.sort();
    let mut taken = BTreeSet::new();
    for (_, press, alert) in pairs {
        if presses[press].id.is_none() && taken.insert(alert) {
            presses[press].id.clone_from(&alerts[alert].id);
        }
    }
    let start = |it: &Entry| it.row.frames.and_then(|it| Some((it.voice?, it.first)));
    for at in 0..presses.len() {
        if let (None, Some(own)) = (&presses[at].id, start(&presses[at])) {
            let near = &presses[within(presses, presses[at].time, LONGEST_PRESS)];
            let mut same = near.iter().filter(|it| start(it) == Some(own));
            presses[at].id = same.find_map(|it| it.id.clone());
        }
    }
}

/// Gives each cancel the id of the last raising that it has ended. Where no log says which that was,
/// as none from before 0.7.0 does, it is the one that has replaced the cancelled one in another log.
pub fn name_cancels(copies: &mut [Entry]) {
    let cancels = Cancels::of(copies.iter().map(|it| &it.row.note));
    for it in copies.iter_mut().filter(|it| it.row.state == Some(AlertChange::Cancelled)) {
        if let Some(last) = it.row.note.id.as_ref().and_then(|id| cancels.last(id)) {
            it.row.note.id = Some(last.clone());
            it.id = it.row.note.key(it.row.state);
            // It may be from before that alert came, which must not then seem to stand.
            it.timing = it.timing.max(Timing::Late);
        }
    }
    let cancel = |it: &Entry| it.row.note.key(Some(AlertChange::Cancelled));
    let cancels = copies.iter().filter(|it| it.row.state == Some(AlertChange::Cancelled));
    let logged = BTreeSet::from_iter(cancels.map(|it| (it.logs.clone(), cancel(it))));
    let (mut last, mut cancelled, mut replaced) =
        (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
    for it in copies.iter_mut().filter(|it| it.id.is_some()) {
        if it.row.state == Some(AlertChange::Cancelled) {
            cancelled.insert(it.id.clone());
            let guess = replaced.get(&it.id).filter(|_| it.row.note.last.is_none());
            it.id = guess.unwrap_or(&it.id).clone();
        } else if it.row.state == Some(AlertChange::Raised)
            && let Some(before) = last.insert(it.logs.clone(), cancel(it))
            && !cancelled.contains(&before)
            && !replaced.contains_key(&before)
            && !replaced.contains_key(&cancel(it))
            && !logged.contains(&(it.logs.clone(), before.clone()))
        {
            replaced.values_mut().filter(|by| **by == before).for_each(|by| *by = cancel(it));
            replaced.insert(before, cancel(it));
        }
    }
}
