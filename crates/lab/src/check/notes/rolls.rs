//! A roll call names everybody whom its caller's view seats or has dropped, and never loses a name.

use std::collections::BTreeMap;

use muster_node::DeviceId;

use super::Post;
use crate::check::findings::Findings;
use crate::check::witness::Memoed;
use crate::record::entry::Note;
use crate::record::memo::Memo;
use crate::report::Promise;

pub fn check(post: &Post, findings: &mut Findings) {
    for (who, witness) in post.case.cast.iter().enumerate() {
        let mut due = BTreeMap::<_, Vec<DeviceId>>::new();
        let mut unnamed = BTreeMap::new();
        for it in &witness.memos {
            // A restart may lose the latest names, but not those that were saved with the roll call.
            let (first, latest) = ((it.id, None), (it.id, Some(it.life)));
            match &it.memo {
                &Memo::Called(call) => {
                    let Some(view) = post.newest(who, it, call).map(|it| &it.view) else {
                        continue;
                    };
                    let dropped = view.absent.iter().filter(|it| it.dropped).map(|it| it.device);
                    // The note does not name those, so they go with its disk.
                    let dropped = Vec::from_iter(dropped.filter(|it| *it != witness.device));
                    due.entry(latest).or_default().extend(&dropped);
                    unnamed.insert(it.id, dropped);
                    let all = view.seats.iter().map(|seat| seat.device);
                    due.insert(first, all.filter(|it| *it != witness.device).collect());
                }
                Memo::Listed(names) => {
                    let called = post.memos(who, it.id).next().map_or(0, |call| call.life);
                    let restarts = &witness.part.restarts[called..it.life];
                    let is_synced = |own: &Memoed| own.life == called && own.memo == Memo::Synced;
                    let is_kept = restarts.iter().all(|(_, disk)| disk.is_whole())
                        && post.memos(who, it.id).any(is_synced);
                    let owed = [first, latest].into_iter().filter_map(|it| due.get(&it));
                    let notes = witness.notes[..it.notes_before].iter().rev();
                    let mut installed =
                        notes.filter(|noted| matches!(noted.note, Note::Installed(..)));
                    let view = installed.next().and_then(|noted| post.newest(who, it, noted.call));
                    let is_known = |device: &&DeviceId| {
                        is_kept
                            || view.is_some_and(|it| {
                                it.view.dropped(device) || it.view.seat(device).is_some()
                            })
                    };
                    let unnamed = unnamed.get(&it.id).into_iter().flatten().filter(is_known);
                    let mut owed = owed.flatten().chain(unnamed);
                    if let Some(lost) = owed.find(|it| !names.contains(it)) {
                        let flaw = format!("without the device {lost:.8}");
                        findings.violate(
                            Promise::Integrity,
                            post.tell(who, it, "listed the roll of", &flaw),
                        );
                    }
                    due.insert(latest, names.clone());
                }
                _ => {}
            }
        }
    }
}
