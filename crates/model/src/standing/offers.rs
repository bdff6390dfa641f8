//! The acts that are worth trying in a state.

use super::world::{World, devices};
use super::{Act, Device, Forgery};

impl World {
    /// No branch is started while so `many` are live.
    pub fn offers(&self, many: usize) -> Vec<Act> {
        let (mut acts, live) = (Vec::new(), self.live());
        for who in self.devices().filter(|it| !self.hostile.contains(it)) {
            self.offer_to(who, &live, live.len() < many, &mut acts);
        }
        let barred = self.disks.iter().flat_map(|it| it.book.barred());
        let barred = super::world::Devices::from_iter(barred);
        for at in live.iter().copied() {
            acts.extend([Act::Cancel(at), Act::Close(at), Act::Name(at)]);
            acts.extend(self.hostile.iter().map(|who| Act::Enter(*who, at)));
            acts.extend(barred.iter().map(|subject| Act::Refuse(at, *subject)));
            acts.extend(live.iter().filter(|to| **to != at).map(|to| Act::Merge(at, *to)));
        }
        let decisions = &self.truth.decisions;
        for ticket in self.tickets() {
            let is_closed = decisions.iter().any(|it| it.closed.contains(&ticket));
            acts.push(Act::NewKey(ticket));
            acts.extend(is_closed.then_some(Act::ForgetCancel(ticket)));
        }
        acts.extend(self.backup.as_ref().map(|_| Act::OldDisk));
        acts.extend(decisions.iter().find_map(|it| it.leaver).map(|_| Act::ForgetHangUps));
        acts
    }

    fn offer_to(&self, who: Device, live: &[usize], has_room: bool, acts: &mut Vec<Act>) {
        let is_in = self.disk(who).stay.is_some();
        // Devices that have never come are alike.
        let may_join = !is_in && (self.has_come(who) || self.has_come(who.saturating_sub(1)));
        for at in live.iter().copied() {
            if is_in {
                acts.extend([Act::Enter(who, at), Act::GetTicket(who, at)]);
            } else if may_join && self.cards.are_held_by(&who) {
                acts.push(Act::Join(who, at, None));
            } else if may_join {
                acts.extend(self.view(at).open().iter().map(|it| Act::Join(who, at, Some(*it))));
            }
            acts.extend(
                devices(self.view(at).roll()).contains(&who).then_some(Act::Expel(at, who)),
            );
        }
        acts.extend((may_join && has_room).then_some(Act::Open(who)));
        let known = self.devices().filter(|it| self.has_come(*it) && self.has_come(who));
        acts.extend(known.map(|subject| Act::Revoke(who, subject)));
        if !is_in {
            return;
        }
        acts.extend([Act::Invite(who), Act::HangUp(who), Act::Drop(who), Act::EmptyDisk(who)]);
        acts.push(Act::LetIn(who, self.second_key()));
        acts.extend(has_room.then_some(Act::Regroup(who)));
        acts.extend(self.backup.is_none().then_some(Act::Backup(who)));
        for other in self.devices().filter(|it| *it != who) {
            acts.extend((!self.hostile.contains(&other)).then_some(Act::LetIn(who, other)));
            if has_room && self.place(who).or(self.place(other)).is_none() {
                let forgery = |bits: u8| {
                    let [bars, cuts, hides] = [1, 2, 4].map(|bit| bits & bit > 0);
                    Act::Forge(Forgery { by: other, victim: who, bars, cuts, hides })
                };
                acts.extend((0..8).map(forgery));
            }
        }
    }
}
