//! How far one transmission of our own has got.
//!
//! A listener's own word counts above all. Where it has given none, the looks at who seemed to listen
//! decide, but silence where a receipt is owed is never taken for one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use muster_node::{BranchId, Context, DeviceId, Incarnation, RECEIPTS_UP_TO, Time, Unable};

use super::KEPT_FOR;
use super::receipts::Receipts;
use crate::hearing::Got;
use crate::session::notes::people::People;

/// How often the listeners of a transmission are looked at.
pub const LOOK: Duration = Duration::from_millis(250);
/// A member is found to be out of touch up to this long after it is.
const HINDSIGHT: Duration = Duration::from_millis(1_500);
/// By then one whose outage was shorter has been asked twice what it has lost, and has answered.
pub const SETTLED: Duration = Duration::from_secs(2);
/// A receipt that has not come by then will not.
const ANSWERED: Duration = Duration::from_secs(4);
/// A gateway that has not said for so long that talk waits has aired it. Had it gone, it would be missed by now.
const AIRED: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Reach {
    /// All who should have heard it.
    accounts: BTreeMap<DeviceId, Account>,
    pub receipts: Receipts,
    /// When each gateway last said that it has yet to air it.
    waits_at: BTreeMap<DeviceId, Time>,
    /// The first look, and the last.
    since: Option<Time>,
    looked_at: Option<Time>,
    /// Whether some of it never left this device, and whether any did.
    has_hole: bool,
    has_left: bool,
    is_settled: bool,
    /// Whether the time for receipts is over.
    is_closed: bool,
}

/// What is known of one of them.
#[derive(Default)]
struct Account {
    /// The seat in which it was last seen.
    seat: Option<(BranchId, Incarnation)>,
    /// Whether it had a seat or listened, at any look.
    is_counted: bool,
    has_listened: bool,
    /// It has lacked a seat or a loudspeaker, or has said that it lost words.
    has_lost: bool,
    /// It has seemed to be out of touch, or to have restarted. Receipts for all of it overrule that.
    is_doubted: bool,
    /// It is a gateway at which the talk waits, and was out of touch at the last look.
    is_stalled: bool,
    /// Whether it does not know what it has missed.
    is_unaware: bool,
    /// When it last said that it is losing it.
    losing_at: Option<Time>,
}

/// A sign, at one look, that a listener has missed something.
#[derive(Clone, Copy, PartialEq)]
pub struct Lapse {
    pub device: DeviceId,
    /// Whether it was out of touch, as against having nothing to play it on.
    pub was_away: bool,
    /// Whether no receipt can overrule it.
    pub is_certain: bool,
    /// Whether it is a gateway that had yet to air some of it.
    pub is_waited_at: bool,
}

impl Reach {
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Whether only a listener's late word can still change it.
    pub fn is_at_rest(&self) -> bool {
        self.is_closed && self.waits_at.is_empty()
    }

    /// Those who may have missed some of it.
    pub fn missed_by(&self) -> impl Iterator<Item = &DeviceId> {
        self.accounts.keys().filter(|it| self.is_settled && self.got(it) != Got::All)
    }

    /// Those of them who do not know it.
    pub fn unaware(&self) -> impl Iterator<Item = &DeviceId> {
        self.missed_by().filter(|it| self.accounts[it].is_unaware || self.is_unanswered(it))
    }

    /// What each has got who had a seat or listened.
    pub fn tally(&self) -> impl Iterator<Item = (DeviceId, Got)> {
        let counted = self.accounts.iter().filter(|(_, it)| it.is_counted);
        // Whoever was not asked, or has hung up meanwhile, is not named as missing it. Nor is it counted.
        let is_crowd = counted.clone().count() > RECEIPTS_UP_TO;
        counted.map(move |(device, _)| match self.got(device) {
            Got::All if !is_crowd && !self.receipts.are_whole(device) => (*device, Got::Unknown),
            got => (*device, got),
        })
    }

    /// Whether nothing that is yet to be learned is likely to change that.
    pub fn is_known(&self) -> bool {
        let has_spoken = |(device, it): (&DeviceId, &Account)| {
            !it.has_listened || self.receipts.are_whole(device)
        };
        self.is_settled || self.looked_at.is_some() && self.accounts.iter().all(has_spoken)
    }

    fn got(&self, device: &DeviceId) -> Got {
        let account = &self.accounts[device];
        let is_doubted =
            account.is_doubted && !self.receipts.are_whole(device) || self.is_unanswered(device);
        if !(account.has_lost || is_doubted || self.has_hole) {
            return Got::All;
        }
        match self.receipts.has_some(device) {
            _ if !self.has_left || !account.has_listened && account.has_lost => Got::Nothing,
            Some(true) => Got::Part,
            Some(false) => Got::Nothing,
            None if !account.has_listened => Got::Nothing,
            None if is_doubted => Got::Unknown,
            None => Got::Part,
        }
    }

    /// Whether `device` has let the time for a receipt pass.
    fn is_unanswered(&self, device: &DeviceId) -> bool {
        self.is_closed && self.receipts.awaited_from(device).is_some()
    }

    /// Those who have said `since` then that they are losing it.
    pub fn losers(&self, since: impl Fn(Time) -> bool) -> impl Iterator<Item = &DeviceId> {
        self.accounts.iter().filter(move |(_, it)| it.losing_at.is_some_and(&since)).map(|it| it.0)
    }

    /// Whether `gateway` has yet to air some of it.
    pub fn waits_at(&self, gateway: &DeviceId) -> bool {
        self.waits_at.contains_key(gateway)
    }

    pub fn handle_waiting(&mut self, now: Time, gateway: DeviceId) {
        self.waits_at.insert(gateway, now);
    }

    /// Takes a frame that has gone out, or sound that has not.
    pub fn handle_frame(&mut self, has_left: bool) {
        (self.has_left, self.has_hole) = (self.has_left || has_left, self.has_hole || !has_left);
        self.is_closed = false;
    }

    /// `device` says that it has lost words, which if that is so of the present was `at` this time.
    pub fn handle_lost(&mut self, device: &DeviceId, at: Option<Time>) {
        if let Some(account) = self.accounts.get_mut(device) {
            (account.has_lost, account.is_unaware) = (true, true);
            account.losing_at = account.losing_at.max(at);
        }
    }

    /// Looks no more for some listeners of talk that has ended.
    pub fn excuse(&mut self, is_excused: impl Fn(&DeviceId) -> bool) {
        self.accounts.retain(|it, _| !is_excused(it) || self.waits_at.contains_key(it));
    }

    pub fn next_look(&self) -> Option<Time> {
        self.looked_at.map(|at| at + LOOK)
    }

    /// Looks again, if that is due for these `frames`, of which the latest went at `last`.
    pub fn follow(
        &mut self,
        cx: &Context,
        (branch_id, people): (BranchId, &People),
        frames: Range<u32>,
        last: Time,
    ) -> Vec<Lapse> {
        let mut lapses = Vec::new();
        if !self.is_closed {
            self.receipts.follow(frames, cx.peer.stretches(branch_id));
        }
        if self.next_look().is_none_or(|due| cx.now >= due) {
            let is_recent = self.looked_at.is_none_or(|at| at < last + HINDSIGHT);
            if is_recent || !self.waits_at.is_empty() {
                let is_talking = self.looked_at.is_none() || cx.now - last < LOOK;
                lapses = self.look(cx, branch_id, people, is_talking, is_recent);
            }
            self.waits_at.retain(|_, at| cx.now - *at < AIRED);
            self.looked_at = Some(cx.now);
            for lapse in &lapses {
                let account = self.accounts.entry(lapse.device).or_default();
                account.has_lost |= lapse.is_certain;
                account.is_doubted = true;
                account.is_unaware |= lapse.was_away;
            }
            let is_awaited = |(device, it): (&DeviceId, &Account)| {
                it.has_listened && !it.has_lost && self.receipts.awaited_from(device).is_some()
            };
            self.is_closed = cx.now - last >= ANSWERED;
            self.is_settled =
                self.is_closed || cx.now - last >= SETTLED && !self.accounts.iter().any(is_awaited);
        }
        lapses
    }

    /// Unless the talk `is_recent`, only the gateways at which it waits can still lose it.
    fn look(
        &mut self,
        cx: &Context,
        branch_id: BranchId,
        people: &People,
        is_talking: bool,
        is_recent: bool,
    ) -> Vec<Lapse> {
        let (me, is_first) = (cx.peer.device(), self.looked_at.is_none());
        let Some(view) = people.view() else { return Vec::new() };
        let audience = cx.peer.audience(cx.now, branch_id);
        let listens = |it: &DeviceId| audience.get(it) == Some(&None);
        let restarted = cx.peer.restarted_since(branch_id, *self.since.get_or_insert(cx.now));
        let gone = self.waits_at.keys().filter(|it| view.seat(it).is_none());
        let lapse =
            |it: &_| Lapse { device: *it, was_away: true, is_certain: true, is_waited_at: true };
        let mut lapses = Vec::from_iter(gone.map(lapse));
        let is_lately_lost = |it: &DeviceId| cx.now - people.lost_by(it) < KEPT_FOR;
        let dropped =
            view.absent.iter().filter(|it| it.dropped).map(|it| it.device).filter(is_lately_lost);
        // A member listens before the view that seats it is saved and shown.
        let newest = cx.peer.newest_views().find(|it| it.branch_id() == branch_id);
        let newest =
            |it: &DeviceId| newest.as_ref().filter(|view| listens(it) && view.seat(it).is_some());
        let listeners = audience.keys().copied().filter(listens);
        let members = view.seats.iter().map(|seat| seat.device).chain(dropped).chain(listeners);
        // It is not meant for the shut out.
        let barred = cx.peer.barred_listeners(branch_id);
        let is_meant = |it: &DeviceId| {
            *it != me && cx.peer.out(it).is_none() && barred.iter().all(|seat| seat.device != *it)
        };
        for device in BTreeSet::from_iter(members.filter(is_meant)) {
            let view = newest(&device).unwrap_or(view);
            let is_waited_at = self.waits_at.contains_key(&device);
            let is_new = !self.accounts.contains_key(&device);
            if !(is_talking || (is_recent || is_waited_at) && !is_new) {
                continue;
            }
            let account = self.accounts.entry(device).or_default();
            let seat = view.seat(&device).map(|seat| (view.branch_id(), seat.incarnation));
            let before = std::mem::replace(&mut account.seat, seat);
            account.has_listened |= is_talking && listens(&device);
            account.is_counted |= is_talking && (seat.is_some() || listens(&device));
            // It can be back before its last life is missed.
            let has_restarted = restarted.contains(&device)
                || before.zip(seat).is_some_and(|(old, new)| old.0 == new.0 && old != new);
            let is_away = !people.is_present(&device) && !listens(&device);
            let is_unable =
                matches!(audience.get(&device), Some(Some(Unable::Deaf | Unable::Losing)));
            let was_away = is_away || has_restarted;
            // A gateway takes with it all that it has yet to air, unless it is soon back in the same seat.
            let was_stalled = std::mem::replace(&mut account.is_stalled, is_waited_at && is_away);
            let is_gone = self.waits_at.get_mut(&device).is_some_and(|told_at| {
                if was_stalled && !is_away {
                    *told_at = cx.now;
                }
                has_restarted
                    || was_stalled && before != seat
                    || is_away && cx.now - *told_at >= AIRED
            });
            let is_certain = is_recent && is_unable || is_gone;
            if is_new && !is_first || is_recent && !listens(&device) || was_away || is_gone {
                lapses.push(Lapse {
                    device,
                    was_away: was_away || is_gone,
                    is_certain,
                    is_waited_at,
                });
            }
        }
        lapses
    }
}
