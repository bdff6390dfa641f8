//! A call that a person has left for another gains no listener for their microphone. One that had never
//! listed them has none.

use std::collections::BTreeMap;

use muster_node::BranchId;

use super::chain::Commit;
use super::findings::Findings;
use super::witness::{SealedLane, Witness};
use super::{Case, Micros, NEVER};
use crate::record::entry::Note;
use crate::report::Promise;

/// A time in which the person was in another call.
struct Absence<'a> {
    since: Micros,
    until: Micros,
    /// The newest view that the device had when they left, if it lists them.
    last: Option<&'a Commit>,
}

pub fn check(case: &Case, findings: &mut Findings) {
    for witness in case.cast.iter() {
        let absences = absences(case, witness);
        for lane in &witness.lanes {
            let mut absences = absences.get(&(lane.life, lane.branch_id)).into_iter().flatten();
            if let Some(listener) = absences.find_map(|it| gained(case, witness, lane, it)) {
                let (peer, at) = (witness.peer, case.script.clock(lane.used.start));
                let detail = format!(
                    "peer {peer} talked from {at} to peer {} under view {} of {:.4}, which it had left before they were together",
                    listener.peer, lane.view, lane.branch_id
                );
                findings.violate(Promise::Secrecy, detail);
            }
        }
    }
}

/// By life and call.
fn absences<'a>(
    case: &Case<'a>,
    witness: &Witness,
) -> BTreeMap<(usize, BranchId), Vec<Absence<'a>>> {
    let (mut newest, mut absences) = (BTreeMap::new(), BTreeMap::<_, Vec<Absence>>::new());
    let lists =
        |it: &&Commit| it.view.seat(&witness.device).is_some() || it.view.dropped(&witness.device);
    for noted in &witness.notes {
        let key = (noted.life, noted.branch_id);
        match noted.note {
            Note::Installed(id, _) | Note::Restored(id) => _ = newest.insert(key, id.number),
            Note::Moved(_) => {
                let last =
                    newest.get(&key).and_then(|number| case.chain.get(noted.branch_id, *number));
                let absence = Absence { since: noted.at, until: NEVER, last: last.filter(lists) };
                absences.entry(key).or_default().push(absence);
            }
            // Only the person's own call tells its phase.
            Note::Live(_) => {
                let all = absences.get_mut(&key).into_iter().flatten();
                all.for_each(|it| it.until = it.until.min(noted.at));
            }
            _ => {}
        }
    }
    absences
}

/// Somebody for whom `speaker` sealed a frame of `lane` during the `absence`, and had not left there.
fn gained<'a>(
    case: &Case<'a>,
    speaker: &Witness,
    lane: &SealedLane,
    absence: &Absence,
) -> Option<&'a Witness<'a>> {
    let is_later = absence.last.is_none_or(|last| last.id.number < lane.view);
    let view = case.chain.get(lane.branch_id, lane.view).filter(|_| is_later)?;
    let during =
        lane.audiences.iter().filter(|it| (absence.since..absence.until).contains(&it.1.start));
    let seats = during.flat_map(|(seats, _)| seats.iter());
    let devices = seats.filter_map(|seat| view.view.seats.get(usize::from(*seat)));
    let mut others = devices.map(|seat| &seat.device).filter(|it| **it != speaker.device);
    let new = others.find(|it| absence.last.is_none_or(|last| last.view.seat(it).is_none()))?;
    Some(&case.cast[case.cast.who(new)?])
}
