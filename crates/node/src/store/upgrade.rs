//! Calls that format 1 saved. Their votes mean nothing today, so each goes on as a successor.
//!
//! The old record stays until the successor's is durable. A crash in between leaves both, and the
//! next start sees that the old one has been carried over.

use muster_membership::Legacy;
use muster_membership::{Charter, Estate};
use muster_v1::SavedCall;

use super::{Disk, RECORD, Store, disk, file_name};
use crate::{CallId, Peer, Time, ViewNumber};

impl<D: Disk> Store<D> {
    /// Gives `peer` a successor of each call that its person was still in.
    pub(super) fn carry_over(&mut self, peer: &mut Peer, now: Time, mut calls: Vec<SavedCall>) {
        // Of two relatives, the one that the person had moved to comes first.
        calls.sort_by_key(|saved| saved.retired);
        for saved in calls {
            let old = saved.charter.call;
            // A ring ends once its two are parted, and a successor of one would never hang up.
            let is_over = saved.leaving || saved.charter.rung;
            let successor = (!is_over).then(|| peer.carry_over(now, estate(saved))).flatten();
            match successor {
                Some(successor) => _ = self.superseded.insert(successor, old),
                None => _ = self.forget(old),
            }
        }
    }

    /// Removes the old record that `successor` stands for, if there is one.
    pub(super) fn remove_superseded(&mut self, successor: CallId) -> std::io::Result<()> {
        if let Some(old) = self.superseded.get(&successor) {
            disk::remove_if_present(&mut self.disk, &file_name(*old, RECORD))?;
            self.disk.sync_folder()?;
            self.superseded.remove(&successor);
        }
        Ok(())
    }
}

/// No ticket is carried over: they are all of the old version.
fn estate(SavedCall { charter, number, members, barred, addresses, .. }: SavedCall) -> Estate {
    let muster_v1::Charter { call, name, ask, rung, channel, ancestors } = charter;
    let ancestors = ancestors.into_iter().map(|(call, at)| (call, ViewNumber(at).into())).collect();
    let charter = Charter { call, name, ask, rung, side: false, channel, ancestors };
    let legacy = Legacy {
        charter,
        parting: ViewNumber(number).into(),
        members,
        barred,
        tickets: Vec::new(),
    };
    Estate { legacy, addresses }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::{Config, Folder, Home, Random};

    #[test]
    fn a_rung_call_ends_with_the_upgrade_and_any_other_goes_on() {
        let home = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved/1/Ann");
        let card = Home::peek_card(&home).unwrap().unwrap();
        let found = Store::new(Folder::open(home.join("calls")).unwrap()).load().unwrap();
        for rung in [false, true] {
            let mut saved = SavedCall::read(found[0].entries.as_ref().unwrap()).unwrap();
            saved.charter.rung = rung;
            let mut peer = Peer::new(Config {
                identity: card.identity().clone(),
                card: None,
                name: card.credential().name.clone(),
                kind: Default::default(),
                random: Random::from_seed([1; 32]),
                addresses: Vec::new(),
                probe: Default::default(),
            });
            let (folder, now) = (tempfile::tempdir().unwrap(), Time::default());
            Store::new(Folder::open(&folder).unwrap()).carry_over(&mut peer, now, vec![saved]);
            assert_eq!(peer.status(now).is_empty(), rung);
        }
    }
}
