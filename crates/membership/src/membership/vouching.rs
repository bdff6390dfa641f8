//! Showing, and being shown, that a device has held a ticket, and whether the way that it came by is good.

use muster_base::{DeviceId, Digest, Identity, Time};
use muster_book::Comer;
use muster_consensus::{Act, Change, SignedAct, Step, Voucher};

use super::Membership;
use crate::message::Answer;
use crate::tuning::REPEAT_EVERY;
use crate::{Doubted, Event, Memento, Refusal, View};

impl Membership {
    /// Follows a change of view, of who is out, or of what the device remembers.
    pub(super) fn judge_lines(&mut self) {
        #[cfg(feature = "sabotage")]
        if self.who.probe.breaks(crate::Sabotage::TrustEveryLine) {
            return;
        }
        let Some(view) = self.view().cloned() else { return };
        let mut doubts = std::mem::take(&mut self.doubts);
        let spared = doubts.spare_guests(|view, host| self.is_host_out(view, host));
        let mut out = view.lines.inviters();
        out.retain(|host| self.is_host_out(&view, *host));
        // An entrant's first write does not wait behind these.
        let is_member = self.disk.has_record() && self.barring.is_known();
        let news = doubts.judge(&view, (self.me.0, is_member), self.kept(), out);
        for (device, memento) in spared.map(|it| (self.me.0, it)).into_iter().chain(news) {
            self.remember(device, memento);
        }
        self.doubts = doubts;
    }

    /// Whom the person is asked to let in.
    pub(super) fn doubted_ways(&self, now: Time) -> Vec<Doubted> {
        let is_asked = || self.intent.is_in() && !self.is_disowned();
        let view = self
            .view()
            .filter(|it| self.doubts.any() && is_asked() && it.seat_of(self.me).is_some());
        let mut doubted = view.map_or(Vec::new(), |it| self.doubts.questions(now, it));
        doubted.retain(|it| !self.shuts_out(&it.device));
        doubted
    }

    /// Those of them about whom the person has yet to be asked. Call it only in the branch that they are shown.
    pub fn take_doubts(&mut self, now: Time) -> Vec<Doubted> {
        self.doubts.take_news(self.doubted_ways(now))
    }

    /// Tells the person whom `step` lets in.
    pub(super) fn report_let_in(&mut self, step: &Step) {
        for change in &step.changes {
            if let Change::Act(SignedAct { device, act: Act::LetIn(guest, _), .. }) = change
                && device != guest
                && self.disk.has_record()
            {
                let name = self.view().and_then(|view| self.doubts.name_of(guest, view));
                self.emit(Event::LetIn { guest: *guest, name, by: *device });
            }
        }
    }

    /// Whether `device` is kept from hearing us only until somebody lets it in.
    pub fn awaits_let_in(&self, device: &DeviceId) -> bool {
        self.doubts.has(device) && !self.shuts_out(device)
    }

    /// Those who hold the open tickets, and whose way in this device does not doubt, for a cancel or a bar to spare.
    /// A branch that is being left may still list somebody who has since hung up in the person's `own`.
    pub fn undoubted(&self, own: &Self) -> impl Iterator<Item = Comer> {
        let has_left = |it: &DeviceId| own.branch_id != self.branch_id && own.has_left(it);
        self.view().into_iter().flat_map(move |view| {
            view.ticket_holders()
                .filter(move |it| !(self.doubts.has(it) || has_left(it)))
                .map(|it| view.lines.comer((&it).into()))
        })
    }

    /// Whoever is good in the person's `own` branch stays so in this one, whichever ticket they show here.
    pub(super) fn spare_guests_of(&mut self, own: &Self) {
        let trust = &own.kept().trust;
        let guests = Vec::from_iter(
            own.undoubted(own).filter(|it| it.1.is_some() && !trust.spared().contains(it)),
        );
        if own.kept().has_spared && !guests.is_empty() {
            self.remember(self.me.0, Memento::Spares(guests, Vec::new()));
        }
    }

    /// Notes whom the merge of the branch that the person has `left` does not take along.
    pub fn leave_behind(&mut self, now: Time, left: &Self) {
        if let Some((loser, winner)) = left.view().zip(self.view().cloned())
            && left.is_headed_for(self.branch_id)
        {
            self.doubts.leave_behind(now, loser, &winner);
        }
    }

    /// Makes a voucher from each secret that we have learned, since a restart wipes the secrets.
    pub(super) fn keep_vouchers(&mut self) {
        let new = |key: &&Identity| self.notes.vouchers.of(&key.device()).is_none();
        let new: Vec<_> =
            self.tickets.keys().filter(new).map(|key| Voucher::new(key, &self.me.0)).collect();
        if !new.is_empty() {
            new.into_iter().for_each(|voucher| self.notes.vouchers.add(voucher));
            self.save_notes();
        }
    }

    /// The voucher to ask for a seat with. Saved ones serve only a person who asks to join, or an
    /// old disk would bring back somebody who has hung up since.
    pub(super) fn voucher_to_ask_with(&self) -> Option<Voucher> {
        let open =
            self.invitation.ticket().and(self.notes.vouchers.like(self.petition.open_tickets()));
        open.or_else(|| self.notes.vouchers.of(&self.tickets.newest()?.device()))
    }

    /// The voucher to show a knocker that has asked with `theirs`. Without one in common, it is
    /// each in turn, by chance: we cannot know which tickets the knocker's view has open.
    pub(super) fn voucher_to_show(&mut self, theirs: Option<DeviceId>) -> Option<Voucher> {
        let all = self.notes.vouchers.all();
        let common = theirs.and_then(|ticket| self.notes.vouchers.of(&ticket));
        common.or_else(|| all.get(self.random.below(all.len().max(1))).copied())
    }

    /// For a laggard that may have no chain: proof that we hold a ticket's secret now, which no disk
    /// does. It is for the ticket that the laggard has asked with, or else for each in turn.
    pub(super) fn fresh_voucher(
        &mut self,
        theirs: Option<DeviceId>,
        knock: Digest,
    ) -> Option<Voucher> {
        let keys = Vec::from_iter(self.tickets.keys());
        let common = keys.iter().find(|key| Some(key.device()) == theirs);
        let key = common.or(keys.get(self.random.below(keys.len().max(1))))?;
        Some(Voucher::new(key, &occasion(knock, &self.me.0)))
    }

    /// Whether `answer` is this branch's and holds such a proof, for a ticket that our view has open.
    pub(super) fn is_freshly_vouched(&self, answer: &Answer, knock: Digest) -> bool {
        self.view().zip(answer.voucher).is_some_and(|(view, voucher)| {
            answer.branch_id == self.branch_id
                && (!view.charter.ask || view.seat(&answer.device).is_some())
                && !view.barred.contains(&answer.device)
                && view.tickets.contains(&voucher.ticket)
                && voucher.is_for(&occasion(knock, &answer.device))
        })
    }

    /// Whether a stranger has held one of our tickets. It could then have a seat here for the
    /// asking, so it is listened to. That is no reason to believe a view.
    pub(super) fn is_vouched_for(&self, now: Time, answer: &Answer) -> bool {
        let admits = |view: &View, voucher: &Voucher| {
            !view.charter.ask
                && !view.barred.contains(&answer.device)
                && view.tickets.contains(&voucher.ticket)
        };
        let counts = |voucher: &Voucher| match self.view().filter(|_| self.disk.has_record()) {
            Some(view) => admits(view, voucher),
            // A newcomer cannot tell who has been barred since, so its ticket's issuer goes first.
            None => {
                let is_unanswered = self.seeker.unanswered_for(now) > REPEAT_EVERY
                    && !self.invitation.awaits_issuer(now);
                (is_unanswered || self.refusal() == Some(Refusal::CutOff))
                    && (answer.branch_id == self.branch_id
                        || self.invitation.ticket().is_none_or(|it| !it.asks))
                    && self.notes.vouchers.of(&voucher.ticket).is_some()
            }
        };
        answer.voucher.filter(counts).is_some_and(|voucher| voucher.is_for(&answer.device))
    }
}

/// What a fresh voucher names in place of a device. Nobody has its private key.
fn occasion(knock: Digest, answerer: &DeviceId) -> DeviceId {
    DeviceId(Digest::of("muster fresh voucher", &(knock, answerer)).0)
}
