//! One [`Plan`] for all calls: what a deputy signs here, or a partner gives, the calls and the disk are told.
//!
//! `journal/deputies.md` tells the story.

mod exchange;
mod walk_ins;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{Time, ms, wire};
use muster_org::{Act, Deed, Desk, DeskError, Plan, PlanEdit, Reading, Roll, Scope};

use self::exchange::{Exchange, Terms};
pub use self::walk_ins::{Offered, WalkIns};
use super::{Action, Branch, Kept, Peer};
use crate::{Channel, Contact, DeviceId, OrgId, Way};

/// The kind of optional message that plans travel in.
pub(super) const PLAN: u16 = 2;
/// How often a device with deeds looks for new partners.
const REVIEW_EVERY: Duration = ms(250);
/// So many deeds are signed in this time, which leaves the thread to the audio.
const SIGNING: (usize, Duration) = (64, ms(20));
/// The least time between two writes of what others have given, since each write reads the whole list.
const SAVE_EVERY: Duration = ms(1_000);
/// In a call of up to so many card holders, each tells all the others.
const FEW: usize = 8;

#[derive(Default)]
pub(super) struct Planning {
    plan: Plan,
    exchange: Exchange,
    /// Whether somebody relies on this device as an introducer, so that it is to hold all deeds.
    keeps_all: bool,
    unsigned: VecDeque<Act>,
    signs_at: Time,
    unsaved: Vec<Deed>,
    saves_at: Time,
    /// The deeds that the calls and the person have yet to be told of. `Some` if anything has changed.
    untold: Option<Vec<Deed>>,
    reviews_at: Time,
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
            (!self.plan.is_empty()).then_some(self.reviews_at),
            self.unsigned.front().map(|_| self.signs_at),
            self.unsaved.first().map(|_| self.saves_at),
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
        }
    }

    fn add(&mut self, deed: Deed, from: Option<Contact>) {
        if self.plan.insert(deed.clone()) {
            self.exchange.note(deed.id(), from);
            self.unsaved.push(deed.clone());
            self.untold.get_or_insert_default().push(deed);
        }
    }
}

impl Peer {
    /// The deputies' deeds that this device holds, with the office's notices.
    pub fn plan(&self) -> Reading<'_> {
        self.planning.plan.read(&self.notices)
    }

    /// Who is expected on each channel.
    pub fn roll(&self) -> &Roll {
        self.planning
            .roll
            .get_or_init(|| Roll::new(self.card().and_then(|it| it.teams()), self.plan()))
    }

    /// What a deputy's device can name, and sign.
    pub fn desk(&self) -> Result<Desk<'_>, DeskError> {
        Desk::new(self.card().ok_or(DeskError::NoDeputy)?, self.plan())
    }

    /// Changes the plan, as a deputy, and gives what that comes to. The first acts are signed at once, and the rest
    /// for as long as [`Self::is_signing`]. Nothing is signed for a walk-in until their device has answered.
    pub fn change_plan(&mut self, now: Time, edit: &PlanEdit) -> Result<Vec<Act>, DeskError> {
        if self.is_signing() {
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

    /// The devices in direct touch that have said that they have all the deeds which this one holds for them.
    pub fn have_the_plan(&self) -> BTreeSet<DeviceId> {
        let served = self.planning.exchange.served().filter(|_| self.planning.untold.is_none());
        served.map(|it| it.device).collect()
    }

    /// Takes back what [`Action::Keep`] saved, after the notices and before any call.
    pub fn restore_deeds(&mut self, saved: impl IntoIterator<Item = (OrgId, Deed)>) {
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
        if !self.planning.exchange.knows(&from) {
            let terms = self.terms(&from, false)?;
            self.planning.exchange.set_partner(now, &self.planning.plan, from, terms);
        }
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
                self.planning.add(deed, Some(from));
            }
        }
        Some(())
    }

    /// Does what is due. True if that may have given a call more to do.
    pub(super) fn pursue_plan(&mut self, now: Time) -> bool {
        self.beckon(now);
        self.pursue_walk_ins(now);
        if self.planning.plan.is_empty() && self.planning.exchange.is_idle() {
            return false;
        }
        if !self.planning.unsigned.is_empty() && now >= self.planning.signs_at {
            self.sign_some(now);
        }
        let mut is_stirred = self.planning.untold.is_some();
        if is_stirred {
            let stand = self.desk().ok().and_then(|desk| desk.stand());
            stand.into_iter().for_each(|deed| self.planning.add(deed, None));
            let (gained, lost) = self.share_plan();
            let deeds = self.planning.untold.take().unwrap_or_default();
            self.actions.push_back(Action::Plan(Box::new(PlanNews { deeds, gained, lost })));
            self.planning.exchange.hurry(now);
        }
        if now >= self.planning.saves_at {
            self.save_deeds(now);
        }
        if is_stirred || now >= self.planning.reviews_at {
            self.review_partners(now);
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
        deeds.into_iter().flatten().for_each(|deed| self.planning.add(deed, None));
        self.planning.signs_at = now + SIGNING.1;
        if self.planning.unsigned.is_empty() {
            self.save_deeds(now);
        }
    }

    fn save_deeds(&mut self, now: Time) {
        let ours = self.card().map(|card| card.organisation());
        if let Some(of) = ours.filter(|_| !self.planning.unsaved.is_empty()) {
            let kept = self.planning.unsaved.drain(..).map(|deed| Kept::Deed(of, deed.into()));
            self.actions.push_back(Action::Keep(kept.collect()));
            self.planning.saves_at = now + SAVE_EVERY;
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

    /// Whoever counts the teams must know of every move.
    fn keeps_all_deeds(&self) -> bool {
        let is_in_charge = |card: &crate::Card| card.is_deputy() || card.teams().is_some();
        self.planning.keeps_all || self.card().is_some_and(is_in_charge)
    }

    fn review_partners(&mut self, now: Time) {
        let sessions = self.introducing.iter().flat_map(|it| it.contacts(now, &self.notices));
        let mut all = BTreeMap::from_iter(sessions.map(|it| (it, true)));
        for call in self.calls.branches() {
            let (me, keeps_all) = (self.device(), self.keeps_all_deeds());
            let (excluded, others): (Vec<_>, Vec<_>) =
                call.card_holders(me).partition(|it| call.membership.excludes(&it.device));
            // Those 1, 2, 4... places on, of all who are in touch, reach everybody in a few steps.
            let in_touch = BTreeSet::from_iter(call.membership.in_reach(now).map(|(it, _)| it));
            let mut ring = Vec::from_iter(others.iter().filter(|it| in_touch.contains(&it.device)));
            ring.sort_by_key(|it| (it.device < me, it.device));
            let tells_all = keeps_all || ring.len() < FEW;
            all.extend(others.iter().map(|it| (*it, false)));
            let ring = ring.into_iter().zip(1usize..);
            all.extend(ring.map(|(it, place)| (*it, tells_all || place.is_power_of_two())));
            all.extend(excluded.into_iter().map(|it| (it, true)));
        }
        let all = all.into_iter().filter_map(|(it, stirs)| Some((it, self.terms(&it, stirs)?)));
        let all = all.collect();
        self.planning.exchange.set_partners(now, &self.planning.plan, all);
        self.planning.reviews_at = now + REVIEW_EVERY;
    }

    fn terms(&self, partner: &Contact, is_stirred: bool) -> Option<Terms> {
        let (card, me) = (self.card()?, self.device());
        let wanted = match partner.way {
            // A member need hold no more than this, so the two sums can agree.
            Way::Seat(branch_id, _) => Scope::Of(
                me,
                Vec::from_iter(self.calls.branch(branch_id)?.membership.channel().cloned()),
            ),
            _ if self.keeps_all_deeds() => Scope::All,
            _ => Scope::Of(me, card.channels().to_vec()),
        };
        let limit =
            if self.disowns(partner) { Scope::Of(partner.device, Vec::new()) } else { Scope::All };
        let is_relied_on = self.introducing.as_ref().is_some_and(|it| it.relies_on(partner));
        Some(Terms { wanted, limit, is_stirred, is_relied_on })
    }
}
