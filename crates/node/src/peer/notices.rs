//! One set of [`Notices`] for all calls: what one call learns, the others and the disk are told.
//! So it is with the warnings, which are the notices of other organisations.

mod spreading;

use std::collections::BTreeSet;

use muster_base::{Time, wire};
use muster_org::Summary;

use self::spreading::NoticeWord;
pub(super) use self::spreading::Spreading;
use super::{Action, Kept, Peer};
use crate::{BranchId, Card, Contact, Credential, DeviceId, Notice, Notices, Way};

/// The kind of optional message that they travel in, outside calls.
pub(super) const NOTICES: u16 = 3;

impl Peer {
    /// What the device's organisation gave it, if it has one.
    pub fn card(&self) -> Option<&Card> {
        self.who.card.as_ref()
    }

    /// What others see it called.
    pub fn name(&self) -> &crate::Name {
        &self.who.name
    }

    /// The device that it runs on.
    pub fn device(&self) -> DeviceId {
        self.who.identity.device()
    }

    /// Which devices its organisation is known to have revoked.
    pub fn notices(&self) -> &Notices {
        &self.notices
    }

    /// The members of a call whom the device's own organisation vouches for. None is revoked.
    pub fn verified(&self, branch_id: BranchId) -> Vec<Credential> {
        self.calls.branch(branch_id).map(|it| it.membership.verified()).unwrap_or_default()
    }

    /// The members who are known to have no card of this device's organisation. One who is neither
    /// among these nor [verified](Self::verified) has not been checked yet.
    pub fn guests(&self, branch_id: BranchId) -> Vec<crate::DeviceId> {
        self.calls.branch(branch_id).map(|it| it.membership.guests()).unwrap_or_default()
    }

    /// Takes notices from a file or a message, and passes them on in every call. Any that the
    /// device's own organisation did not sign is ignored.
    pub fn take_notices(&mut self, notices: impl IntoIterator<Item = Notice>) {
        self.stir();
        let heeded = |notice: &Notice| self.card().is_some_and(|card| card.heeds(notice));
        let new = self.add_notices(notices.into_iter().filter(heeded).collect());
        // Even with none new: the person may be trying again, after a full disk.
        self.actions.push_back(Action::Keep(new));
    }

    /// Takes back what [`Action::Keep`] saved. Checking each signature again would slow the start.
    pub fn restore_notices(&mut self, saved: impl IntoIterator<Item = Notice>) {
        self.stir();
        saved.into_iter().for_each(|notice| _ = self.file_notice(notice));
        self.share_notices();
    }

    /// Collects what the calls have learnt from their members. True if any of it was new.
    pub(super) fn gather_notices(&mut self) -> bool {
        self.is_shown_out |= self.calls.branches().any(|it| it.membership.is_disowned());
        let learnt = self.calls.branches_mut().flat_map(|call| call.learnt.drain(..)).collect();
        let new = self.add_notices(learnt);
        let any = !new.is_empty();
        self.actions.extend(any.then_some(Action::Keep(new)));
        any
    }

    /// An introducer or a client has said which it holds.
    pub(super) fn handle_notices_held(&mut self, now: Time, from: Contact, held: Summary) {
        self.spreading.handle_summary(now, &self.notices, from, held);
        let crowded = |it: &&super::Introducing| self.spreading.is_cluttered(it.sessions());
        if let Some(it) = self.introducing.as_deref().filter(crowded) {
            let present = BTreeSet::from_iter(it.contacts(now, &self.notices));
            self.spreading.retain(|it| present.contains(it));
        }
    }

    pub(super) fn handle_notice_word(&mut self, now: Time, from: Contact, bytes: &[u8]) {
        match wire::decode(bytes).filter(|_| !matches!(from.way, Way::Seat(..))) {
            Some(NoticeWord::Give(number, held, mut notices, list)) => {
                notices.retain(|it| !self.notices.revokes(&it.device));
                if !notices.is_empty() {
                    self.take_notices(notices);
                }
                let answer = self.spreading.answer(now, &self.notices, (from, number, held), list);
                answer
                    .iter()
                    .for_each(|it| _ = self.send_extra(now, &from, NOTICES, wire::encode(it)));
            }
            Some(NoticeWord::Want(number, page)) => {
                self.spreading.handle_want(now, &self.notices, from, (number, page))
            }
            None => {}
        }
    }

    /// Sends introducers and clients the pages that are due.
    pub(super) fn spread_notices(&mut self, now: Time) {
        let mut spreading = std::mem::take(&mut self.spreading);
        while let Some((to, word)) = spreading.poll(now, &self.notices, || self.uplink(now)) {
            if !self.send_extra(now, &to, NOTICES, word) {
                spreading.forget(&to);
            }
        }
        self.spreading = spreading;
    }

    /// Gives those that were new.
    fn add_notices(&mut self, mut checked: Vec<Notice>) -> Vec<Kept> {
        checked.retain(|notice| self.file_notice(notice.clone()));
        if !checked.is_empty() {
            self.share_notices();
        }
        checked.into_iter().map(Kept::Notice).collect()
    }

    /// False if it is held already.
    fn file_notice(&mut self, notice: Notice) -> bool {
        match self.card().is_some_and(|card| card.organisation() == notice.organisation) {
            true => self.notices.insert(notice),
            false => notice.device != self.device() && self.warnings.insert_foreign(notice),
        }
    }

    fn share_notices(&mut self) {
        self.planning.handle_notices();
        for call in self.calls.branches_mut() {
            call.membership.set_notices(&self.notices);
            call.membership.set_warnings(&self.warnings);
        }
    }
}

/// A card with no channels, from the organisation with this number.
#[cfg(test)]
pub(super) fn sample_card(organisation: u8, callsign: &str) -> Card {
    let name: muster_base::Name = callsign.parse().unwrap();
    let person =
        muster_org::Person { name: name.clone(), callsign: name.clone(), channels: vec![] };
    muster_org::Authority::new(name, &[organisation; 32]).card(&person, 0)
}
