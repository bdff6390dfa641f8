//! Calls that an earlier format saved. Their votes mean nothing today, so each goes on as a successor.
//!
//! The old files stay until the successor's record is durable. A crash in between leaves both, and
//! the next start sees that the old call has been carried over.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use muster_legacy::SavedCall;
use muster_membership::{
    Charter, Estate, Legacy, Lines, Listing, MAX_MEMBERS, OwnStay, Parting, Rump, Stay, StayId,
    Voucher,
};
use muster_notes::stay_of_old_seat;

use super::archive::CHAIN;
use super::{Disk, RECORD, Store, disk, file_name};
use crate::{Board, BranchId, DeviceId, Peer, Time, ViewNumber};

impl<D: Disk> Store<D> {
    /// Gives `peer` a successor of each call that its person was still in.
    pub(super) fn carry_over(&mut self, peer: &mut Peer, now: Time, calls: Vec<SavedCall>) {
        let mut families = BTreeMap::<_, Vec<_>>::new();
        for saved in calls {
            // A ring ends once its two are parted, and a successor of one would never hang up.
            if saved.leaving || saved.is_fleeting {
                _ = self.forget(saved.branch_id);
            } else {
                let root = saved.ancestors.last().map_or(saved.branch_id, |(root, _)| *root);
                families.entry(root).or_default().push(saved);
            }
        }
        for relatives in families.into_values() {
            let notes = self.peek_notes(DeviceId([0; 32]));
            let old = Vec::from_iter(relatives.iter().map(|saved| saved.branch_id));
            for saved in &relatives {
                for (member, since) in saved.last_seats.iter().filter(|it| *it.1 > 0) {
                    peer.board_mut().note_old_seat(saved.branch_id, *member, ViewNumber(*since));
                }
            }
            match peer.carry_over(now, estate(peer.device(), relatives, &notes)) {
                Some(successor) => _ = self.superseded.insert(successor, old),
                None => old.into_iter().for_each(|old| _ = self.forget(old)),
            }
        }
    }

    /// Removes the old calls that `successor` stands for. Nobody can ask for their long chains any more.
    pub(super) fn remove_superseded(&mut self, successor: BranchId) -> std::io::Result<()> {
        if let Some(old) = self.superseded.get(&successor) {
            for file in old.iter().flat_map(|old| [CHAIN, RECORD].map(|it| file_name(*old, it))) {
                disk::remove_if_present(&mut self.disk, &file)?;
            }
            self.disk.sync_folder()?;
            self.superseded.remove(&successor);
        }
        Ok(())
    }
}

/// What one family of calls leaves. A peer that stopped in the middle of a move has several, and goes
/// on from the one that it was moving to.
fn estate(me: DeviceId, mut relatives: Vec<SavedCall>, notes: &Board) -> Estate {
    let ancestors = relatives.iter().flat_map(|saved| &saved.ancestors);
    let followed = Vec::from_iter(ancestors.map(|(branch_id, _)| *branch_id));
    relatives.sort_by_key(|it| {
        (it.retired, followed.contains(&it.branch_id), Reverse(it.ancestors.len()))
    });
    let saved = relatives.remove(0);
    let awaits_press =
        saved.awaits_press || relatives.iter().any(|it| it.awaits_press && !it.retired);
    let SavedCall {
        branch_id,
        name,
        ask,
        channel,
        members,
        barred,
        addresses,
        tickets,
        cancelled,
        ..
    } = saved;
    let today = |(number, print)| Parting { number: ViewNumber(number), print };
    let ancestors =
        saved.ancestors.into_iter().map(|(branch_id, at)| (branch_id, today(at))).collect();
    let charter = Charter { branch_id, name, ask, rung: false, channel, ancestors };
    // All homes list a member in the same stay, so a later hang-up ends it in each of their successors.
    let listing = |(device, name)| {
        let was_machine =
            |since: &u32| notes.was_machine_before_stays(branch_id, device, ViewNumber(*since));
        let is_person = !(saved.machines.contains(&device)
            || saved.last_seats.get(&device).is_some_and(was_machine));
        Listing { stay: Stay { device, id: StayId::default() }, name, is_person }
    };
    let mut elsewhere = BTreeMap::from_iter(notes.missing_before_stays(branch_id));
    elsewhere.retain(|it, _| !barred.contains(it) && members.iter().all(|member| member.0 != *it));
    let mut lines = Lines::default();
    lines.close(cancelled.iter().map(Into::into), true, 0);
    let legacy = Legacy {
        charter,
        parting: today(saved.parting),
        members: members.into_iter().map(listing).collect(),
        elsewhere: elsewhere.into_iter().take(MAX_MEMBERS).map(listing).map(Arc::new).collect(),
        hang_ups: 0,
        barred,
        rump: Rump { lacks: saved.rump.0, bars: saved.rump.1 },
        tickets,
        lines,
    };
    let vouchers =
        saved.vouchers.into_iter().map(|(ticket, signature)| Voucher { ticket, signature });
    let (vouchers, callsigns) = (vouchers.collect(), saved.callsigns);
    // A text that waits for us knows that stay only if we have had one seat ever since it was written.
    let since = ViewNumber(saved.last_seats.get(&me).copied().unwrap_or_default());
    let stay = Some(OwnStay::listed(StayId::default(), stay_of_old_seat(branch_id, since)));
    Estate { legacy, addresses, callsigns, vouchers, awaits_press, stay }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::{Config, Folder, Home, Random};

    #[test]
    fn a_rung_call_and_a_side_call_are_read_as_fleeting() {
        let calls = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved/2/Ann/calls");
        let found = Store::new(Folder::open(calls).unwrap()).load().unwrap();
        // The charter's three flags follow the call's name. The first says whether it asks.
        let fleeting = [0, 1, 2].map(|flag| {
            let mut entries = found[0].entries.clone().unwrap();
            let name = entries[0].windows(5).position(|it| it == b"Saved").unwrap();
            entries[0][name + 5 + flag] = 1;
            SavedCall::read(2, &entries).unwrap().is_fleeting
        });
        assert_eq!(fleeting, [false, true, true]);
    }

    #[test]
    fn a_rung_call_ends_with_the_upgrade_and_any_other_goes_on() {
        let home = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved/1/Ann");
        let card = Home::peek_card(&home).unwrap().unwrap();
        let found = Store::new(Folder::open(home.join("calls")).unwrap()).load().unwrap();
        for rung in [false, true] {
            let mut saved = SavedCall::read(1, found[0].entries.as_ref().unwrap()).unwrap();
            saved.is_fleeting = rung;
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
