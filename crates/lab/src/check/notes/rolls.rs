//! A roll call names everybody whom its caller's view seats or has dropped, and never loses a name.

use std::collections::BTreeMap;

use muster_node::DeviceId;

use super::Post;
use crate::check::findings::Findings;
use crate::record::memo::Memo;
use crate::report::Promise;

pub fn check(post: &Post, findings: &mut Findings) {
    for (who, witness) in post.case.cast.iter().enumerate() {
        let mut due = BTreeMap::<_, Vec<DeviceId>>::new();
        for it in &witness.memos {
            // A restart may lose the latest names, but not those that the note itself bears.
            let (first, latest) = ((it.id, None), (it.id, Some(it.life)));
            match &it.memo {
                &Memo::Called(branch_id) => {
                    let Some(view) = post.newest(who, it, branch_id).map(|it| &it.view) else {
                        continue;
                    };
                    let dropped = view.absent.iter().filter(|it| it.dropped).map(|it| it.device);
                    let all = view.seats.iter().map(|seat| seat.device).chain(dropped);
                    due.insert(first, all.filter(|it| *it != witness.device).collect());
                }
                Memo::Listed(names) => {
                    let mut owed =
                        [first, latest].into_iter().filter_map(|it| due.get(&it)).flatten();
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
