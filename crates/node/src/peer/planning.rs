//! One [`Plan`] for all calls: what a deputy signs here, or a partner gives, the calls and the disk are told.
//!
//! `journal/deputies.md` tells the story.

mod cancels;
mod exchange;
mod partners;
mod walk_ins;

use std::cell::OnceCell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{Time, ms, wire};
use muster_org::{Act, Deed, Desk, DeskError, Plan, PlanEdit, Reading, Roll};

pub(super) use self::cancels::CANCELS;
use self::exchange::Exchange;
pub use self::walk_ins::{Offered, WalkIns};
use super::{Action, Branch, Kept, Peer};
use crate::{Channel, Contact, DeviceId, OrgId, Way};

/// The kind of optional message that plans travel in.
pub(super) const PLAN: u16 = 2;
/// The calls and the person are told this often of moves that concern neither.
const TELL_EVERY: Duration = ms(250);
/// So many deeds are signed in this time, which leaves the thread to the audio.
const SIGNING: (usize, Duration) = (64, ms(20));

#[derive(Default)]
pub(super) struct Planning {
    plan: Plan,
    exchange: Exchange,
    /// Whether somebody relies on this device as an introducer, so that it is to hold all deeds.
    keeps_all: bool,
    unsigned: VecDeque<Act>,
    signs_at: Time,
    unsaved: Vec<Deed>,
    /// The deeds that the calls and the person have yet to be told of. `Some` if anything has changed.
    untold: Option<Vec<Deed>>,
    tells_at: Time,
    reviews: partners::Reviews,
    cancels: cancels::Cancels,
    /// See [`Peer::roll`].
    roll: OnceCell<Roll>,
}

/// What has changed in the plan, or in what follows from it.
#[derive(Clone, Debug)]
pub struct PlanNews {
    /// Those that are new to this device.
    pub deeds: Vec<Deed>,
    /// The channels that it is now on, and was not.
    pub gained: Vec<Channel>,
    /// And the other way round. It is hanging up there.
    pub lost: Vec<Channel>,
}

impl Planning {
    pub fn poll_timeout(&self) -> Option<Time> {
        let own = [
            self.is_in_use().then(|| self.reviews.due_at()),
            self.untold.as_ref().map(|_| self.tells_at),
            self.unsigned.front().map(|_| self.signs_at),
        ];
        own.into_iter().flatten().chain(self.exchange.poll_timeout()).min()
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The office's notices are part of what the plan is read with.
    pub fn handle_notices(&mut self) {
        self.roll.take();
        if !self.plan.is_empty() {
            self.untold.get_or_insert_default();
            self.tells_at = Time::default();
        }
    }

    /// Whether this device has a deed, or a partner has spoken of any.
    fn is_in_use(&self) -> bool {
        !self.plan.is_empty() || self.exchange.partners() > 0
    }

    fn add(&mut self, now: Time, deed: Deed, from: Option<Contact>) {
        let (id, moved) = (deed.id(), deed.act.moved());
        let reach = |plan: &Plan| {
            moved.map_or((0, 0), |it| (plan.live_moves(it).count(), plan.concerned_with(it).len()))
        };
        let (live, channels) = reach(&self.plan);
        if !self.plan.insert(deed.clone()) {
            return;
        }
        self.exchange.note(now, &self.plan, id, from);
        let after = reach(&self.plan);
        if after.0 > live + 1 || after.1 > channels {
            let others = moved.into_iter().flat_map(|it| self.plan.live_moves(it));
            let others = others.filter(|it| it.0 != id);
            others.for_each(|(id, _)| self.exchange.note_again(&self.plan, id));
        }
        if moved.is_none_or(|it| self.plan.concerns(it, self.exchange.own())) {
            self.tells_at = now;
        }
        self.reviews.has_news = true;
        self.unsaved.push(deed.clone());
        self.untold.get_or_insert_default().push(deed);
    }
}

impl Peer {
    /// The deputies' deeds that this device holds, with the office's notices.
    pub fn plan(&self) -> Reading<'_> {
        self.planning.plan.read(&self.notices)
    }

    /// Who is expected on each channel.
    pub fn roll(&self) -> &Roll {
        #[cfg(feature = "sabotage")]
        if self.who.probe.breaks(crate::Sabotage::CountWithoutThePlan) {
            let roll = || Roll::new(self.card(), Plan::default().read(&self.notices));
            return self.planning.roll.get_or_init(roll);
        }
        self.planning.roll.get_or_init(|| Roll::new(self.card(), self.plan()))
    }

    /// What a deputy's device can name, and sign.
    pub fn desk(&self) -> Result<Desk<'_>, DeskError> {
        Desk::new(self.card().ok_or(DeskError::NoDeputy)?, self.plan())
    }

    /// Changes the plan, as a deputy, and gives what that comes to. The first acts are signed at once, and the rest
    /// for as long as [`Self::is_signing`]. Meanwhile only a revocation or a closing is taken.
    /// Nothing is signed for a walk-in until their device has answered.
    pub fn change_plan(&mut self, now: Time, edit: &PlanEdit) -> Result<Vec<Act>, DeskError> {
        self.stir();
        if self.is_signing() && !matches!(edit, PlanEdit::Revoke(_) | PlanEdit::Close(_)) {
            return Err(DeskError::Busy);
        }
        let mut random = self.random.fork();
        let desk = self.desk()?;
        let acts = desk.draft(edit, &mut random)?;
        match (edit, acts.first().and_then(|act| desk.offer(act))) {
            (PlanEdit::Enrol(newcomer), Some(offer)) => {
                let code = newcomer.code.parse().expect("the draft has read it");
                let offer = (offer, self.neighbours.introducers().to_vec());
                self.walk_ins.offer(now, code, &offer, acts.clone(), random);
            }
            (PlanEdit::Revoke(_), _) => {
                let behind = std::mem::take(&mut self.planning.unsigned);
                self.begin_signing(now, acts.clone());
                self.planning.unsigned.extend(behind);
            }
            (PlanEdit::Close(_), _) => {
                // That card would end with the period.
                self.walk_ins.withdraw_offer(now);
                self.begin_signing(now, acts.clone());
            }
            _ => self.begin_signing(now, acts.clone()),
        }
        Ok(acts)
    }

    pub(super) fn begin_signing(&mut self, now: Time, acts: Vec<Act>) {
        self.planning.unsigned.extend(acts);
        self.sign_some(now);
    }

    /// Whether the last change has yet to be all signed, and given out in an [`Action::Keep`].
    pub fn is_signing(&self) -> bool {
        !self.planning.unsigned.is_empty() || self.walk_ins.is_offering()
    }

    /// The devices in direct touch that have said that they have all the deeds which this one holds for them,
    /// and those further off that are known to have their moves of the last few seconds.
    pub fn have_the_plan(&self) -> BTreeSet<DeviceId> {
        self.planning.exchange.served().collect()
    }

    /// Takes back what [`Action::Keep`] saved, after the notices and before any call.
    pub fn restore_deeds(&mut self, saved: impl IntoIterator<Item = (OrgId, Deed)>) {
        self.stir();
        let ours = self.card().map(|card| card.organisation());
        let deeds = saved.into_iter().filter(|(of, _)| Some(*of) == ours);
        self.planning.plan = deeds.map(|(_, deed)| deed).collect();
        if !self.planning.plan.is_empty() {
            self.share_plan();
        }
    }

    pub(super) fn handle_plan_word(
        &mut self,
        now: Time,
        from: Contact,
        bytes: &[u8],
    ) -> Option<()> {
        let (word, organisation) = (wire::decode(bytes)?, self.card()?.organisation());
        self.meet_partner(now, from);
        let planning = &mut self.planning;
        let arrival = planning.exchange.handle(now, &planning.plan, from, word);
        if arrival.is_relied_on && matches!(from.way, Way::Client(_)) && !planning.keeps_all {
            planning.keeps_all = true;
            self.review_partners(now);
        }
        let is_a_grant = |it: &Deed| it.act.assignment().is_some() && it.act.off().is_empty();
        let is_heedless = self.who.probe.is_heedless;
        for deed in arrival.deeds.into_iter().filter(|it| !is_heedless || is_a_grant(it)) {
            if self.planning.plan.get(&deed.id()).is_none() && deed.is_from(organisation) {
                self.planning.add(now, deed, Some(from));
            }
        }
        Some(())
    }

    /// Does what is due. True if that may have given a call more to do.
    pub(super) fn pursue_plan(&mut self, now: Time) -> bool {
        self.beckon(now);
        self.pursue_walk_ins(now);
        if !self.planning.is_in_use() {
            return false;
        }
        if !self.planning.unsigned.is_empty() && now >= self.planning.signs_at {
            self.sign_some(now);
        }
        let mut is_stirred = self.planning.untold.is_some() && now >= self.planning.tells_at;
        if is_stirred {
            let stand = self.desk().ok().and_then(|desk| desk.stand());
            stand.into_iter().for_each(|deed| self.planning.add(now, deed, None));
        }
        // A stop waits for the disk. So whatever anybody is told of next outlasts one.
        self.save_deeds();
        if is_stirred {
            let (gained, lost) = self.share_plan();
            let deeds = self.planning.untold.take().unwrap_or_default();
            self.actions.push_back(Action::Plan(Box::new(PlanNews { deeds, gained, lost })));
            self.planning.tells_at = now + TELL_EVERY;
        }
        let is_due = now >= self.planning.reviews.due_at();
        if is_due {
            self.review_partners(now);
            is_stirred |= self.send_cancels(now);
        }
        if is_stirred || is_due {
            let is_out = |it: &&Branch| {
                it.is_shown() && it.membership.wants_in() && it.membership.is_off_the_plan()
            };
            for branch_id in Vec::from_iter(self.calls.branches().filter(is_out).map(Branch::id)) {
                self.actions.push_back(Action::Event(branch_id, crate::Event::OffThePlan));
                is_stirred |= self.leave(now, branch_id).is_ok();
            }
        }
        // A thin uplink gives a tenth of itself, and no less than a fifth of the usual.
        let dearness = self.uplink(now).map_or(1, |bits| (1_000_000 / bits.max(1)).clamp(1, 5));
        for (to, word) in self.planning.exchange.poll(now, &self.planning.plan, dearness as usize) {
            is_stirred |= self.send_extra(now, &to, PLAN, word);
        }
        is_stirred
    }

    fn sign_some(&mut self, now: Time) {
        let some = self.planning.unsigned.len().min(SIGNING.0);
        let acts = Vec::from_iter(self.planning.unsigned.drain(..some));
        let deeds =
            self.desk().map(|desk| Vec::from_iter(acts.into_iter().map(|it| desk.sign(it))));
        deeds.into_iter().flatten().for_each(|deed| self.planning.add(now, deed, None));
        self.planning.signs_at = now + SIGNING.1;
        if self.planning.unsigned.is_empty() {
            self.planning.tells_at = now;
        }
        self.save_deeds();
    }

    fn save_deeds(&mut self) {
        let ours = self.card().map(|card| card.organisation());
        if let Some(of) = ours.filter(|_| !self.planning.unsaved.is_empty()) {
            let kept = self.planning.unsaved.drain(..).map(|deed| Kept::Deed(of, deed.into()));
            self.actions.push_back(Action::Keep(kept.collect()));
        }
    }

    /// Gives the channels that the device has gained, and those that it has lost.
    fn share_plan(&mut self) -> (Vec<Channel>, Vec<Channel>) {
        let Some(old) = self.who.card.clone() else { return Default::default() };
        let card = old.under(self.plan());
        let only = |one: &crate::Card, other: &crate::Card| {
            Vec::from_iter(
                one.channels().iter().filter(|it| !other.channels().contains(it)).cloned(),
            )
        };
        let change = (only(&card, &old), only(&old, &card));
        self.calls.branches_mut().for_each(|it| it.membership.set_plan(&self.planning.plan, &card));
        self.introducing.iter_mut().for_each(|it| it.set_card(&card));
        (self.who.card, self.planning.roll) = (Some(card), OnceCell::new());
        change
    }
}
