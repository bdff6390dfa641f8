//! Whom this device shuts out, and above all the bars of a channel, or of a call and its successors.
//! They outlive the call that voted them.
//!
//! A call that this device opens starts with them. In one that it enters they are only its opinion:
//! it asks the people, and meanwhile keeps its sound from those of the barred who have a seat.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use muster_base::{BranchId, DeviceId, Time};
use muster_consensus::{Act, MAX_BARRED};

use super::Membership;
use crate::polls::unnamed;
use crate::record::{ChannelBars, Memento, Remembered};
use crate::tuning::MOVE_AGAIN;
use crate::{Motion, Poll, View};

#[derive(Default)]
pub(in crate::membership) struct Barring {
    /// `None` until the device has said.
    all: Option<ChannelBars>,
    /// See [`Membership::take_mementos`].
    mementos: Vec<(DeviceId, Memento)>,
    /// See [`Membership::take_pardons`].
    pub pardoned: Vec<DeviceId>,
    /// Whom the people of this call have been asked about.
    asked: BTreeSet<DeviceId>,
    /// The bars that we have from their vote alone.
    pub voted_here: BTreeSet<DeviceId>,
    /// See [`Membership::suspect`].
    suspects: BTreeSet<DeviceId>,
}

impl Barring {
    /// Whether the device has said what it remembers.
    pub fn is_known(&self) -> bool {
        self.all.is_some()
    }
}

impl Membership {
    /// Says which bars the device remembers.
    pub fn set_channel_bars(&mut self, bars: &ChannelBars) {
        self.stirred = true;
        let is_restored = self.barring.all.replace(bars.clone()).is_none() && self.has_saved();
        if is_restored {
            self.barring.suspects = self.remembered(|it| &it.suspects).iter().copied().collect();
        }
        self.judge_lines();
        self.note_first_drawn();
    }

    /// What the device is to remember of this call's family.
    pub fn take_mementos(&mut self) -> Vec<(DeviceId, Memento)> {
        std::mem::take(&mut self.barring.mementos)
    }

    pub(in crate::membership) fn remember(&mut self, subject: DeviceId, memento: Memento) {
        self.barring.mementos.push((subject, memento));
    }

    /// What names this call and all its relatives: the oldest of them, or their channel's gate.
    pub fn family(&self) -> BranchId {
        let root = self.view().and_then(|view| Some(view.charter.ancestors.last()?.0));
        root.or(self.post.as_ref().map(|post| post.gate)).unwrap_or(self.branch_id)
    }

    /// The members whom the channel has barred and this call has not.
    pub fn barred_listeners(&self) -> impl Iterator<Item = DeviceId> {
        let seated = |device: &DeviceId| self.view().is_some_and(|it| it.seat(device).is_some());
        let suspects = self.barring.suspects.iter().filter(|it| !self.lasting_bars().contains(it));
        self.lasting_bars().iter().chain(suspects).copied().filter(seated)
    }

    /// Notes whom a member has named as barred, as this call is left for its recovery's successor. That
    /// member and its question may not get there, and nobody has voted on the move. So those whom the
    /// successor could make new listeners of ours get no sound, until [`Self::clear_suspects`].
    ///
    /// One who has `signed` the recovery is with the members of its view already.
    pub fn suspect(&mut self, signed: bool) {
        let Some(view) = self.view().cloned() else { return };
        let open =
            self.open_expulsions(&view).into_iter().chain(self.polls.open_expulsions(&self.me.0));
        let named = open.filter(|(question, ours)| question.upholds() && *ours != Some(false));
        let named = named.map(|(question, _)| question.subject).filter(|it| *it != self.me.0);
        self.barring.suspects.extend(named.filter(|it| !signed || view.seat(it).is_none()));
    }

    /// Whom [`Self::suspect`] has named.
    pub fn suspects(&self) -> &BTreeSet<DeviceId> {
        &self.barring.suspects
    }

    /// Ends that for the devices that pass `test`: the person has pressed, or the people have spared them.
    pub fn clear_suspects(&mut self, test: impl Fn(&DeviceId) -> bool) {
        self.barring.suspects.retain(|it| !test(it));
    }

    /// Takes over the suspects of the `relative` that the person comes from, but for any who signed its recovery.
    pub fn inherit_suspects(&mut self, relative: &Self) {
        self.barring.suspects.extend(&relative.barring.suspects);
        if let Some(view) = self.view().cloned() {
            self.clear_suspects(|device| view.seat(device).is_some_and(|seat| seat.since.0 == 1));
        }
    }

    /// Somebody whom the people have voted out, where the call cannot yet act on that. The device is to
    /// keep it as a bar, since neither the yeses nor this call need last until it can. With `false`, it
    /// is to lift such a bar.
    pub fn poll_condemnation(&mut self) -> Option<(DeviceId, bool)> {
        loop {
            let (device, stands) = self.polls.poll_condemnation()?;
            let is_ours = match stands {
                true => !self.lasting_bars().contains(&device),
                false => self.barring.voted_here.remove(&device),
            };
            if is_ours {
                self.barring.voted_here.extend(stands.then_some(device));
                return Some((device, stands));
            }
        }
    }

    /// Those whose bars the people have just decided against, so that the device is to lift them.
    pub fn take_pardons(&mut self) -> Vec<DeviceId> {
        std::mem::take(&mut self.barring.pardoned)
    }

    /// Whether our person has lately said yes to expelling `device`.
    pub fn has_gone_along(&self, device: &DeviceId) -> bool {
        self.polls.has_gone_along(device, &self.me.0) || self.recall.would_expel(device)
    }

    /// Whether this device answers that question without asking its person.
    pub fn answers_unasked(&self, Poll { id, motion, subject, .. }: &Poll) -> bool {
        let is_kept_out = self.revoked(subject) || self.lasting_bars().contains(subject);
        match motion {
            Motion::Admit => self.revoked(subject),
            Motion::Expel => is_kept_out && self.polls.upholds(*id),
        }
    }

    /// Notes that a view of this call's family bars `devices`, so that no void condemnation or earlier refusal lifts those bars.
    pub fn confirm_bars(&mut self, devices: &[DeviceId]) {
        self.barring.voted_here.retain(|device| !devices.contains(device));
        self.polls.void_refusals(devices);
    }

    pub(in crate::membership) fn is_voted_out(&self, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| self.polls.condemns(view, device))
    }

    /// Whether `device` is to be kept from hearing us: for good, or for as long as the plan excludes it.
    pub fn shuts_out(&self, device: &DeviceId) -> bool {
        self.would_bar(device) || self.excludes(device)
    }

    /// Whether it is barred here or in a relative, or is revoked, or the people have voted it out, or our last vote
    /// would expel it and may have won.
    pub fn would_bar(&self, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| view.barred.contains(device))
            || self.is_voted_out(device)
            || self.lasting_bars().contains(device)
            || self.warning_of(device).is_some()
            || self.doubts(device)
    }

    /// Whether anybody may have lost the right to hear, since this was last asked.
    pub fn take_advanced(&mut self) -> bool {
        std::mem::take(&mut self.has_advanced)
    }

    /// Whether `device` may hear what is said here.
    pub fn may_hear(&self, device: &DeviceId) -> bool {
        #[cfg(feature = "sabotage")]
        if self.who.probe.breaks(crate::Sabotage::IgnoreWarnings) && self.who.card.is_none() {
            return true;
        }
        #[cfg(feature = "sabotage")]
        if self.who.probe.breaks(crate::Sabotage::TalkToTheExcluded) && self.excludes(device) {
            return true;
        }
        self.is_in_good_standing(device)
    }

    pub(in crate::membership) fn is_in_good_standing(&self, device: &DeviceId) -> bool {
        !(self.shuts_out(device)
            || self.barring.suspects.contains(device)
            || self.doubts.has(device))
    }

    /// Those whom our last vote would expel.
    pub fn doubted(&self) -> Vec<DeviceId> {
        self.voter.acceptor().doubted()
    }

    /// All whom we would bar, oldest first, for a call that we found. Of the revoked it has only
    /// those who could return on their own signatures: the door refuses the rest.
    pub(in crate::membership) fn all_shut_out(&self) -> Vec<DeviceId> {
        let listed = self.view().into_iter().flat_map(|view| {
            let absent = view.absent.iter().map(|gone| gone.device);
            view.seats.iter().map(|seat| seat.device).chain(absent)
        });
        let voted = self.view().into_iter().flat_map(|view| view.barred.iter());
        let barred = voted.chain(self.newest_bars()).copied();
        let named = barred.chain(listed).chain(self.doubted());
        let mut seen = BTreeSet::new();
        named.filter(|device| self.would_bar(device) && seen.insert(*device)).collect()
    }

    pub(super) fn lasting_bars(&self) -> &[DeviceId] {
        self.remembered(|it| &it.barred)
    }

    /// Those that every call is to have, which leaves it as much room again for its own. An older one
    /// takes up room only in a call that lists its device.
    fn newest_bars(&self) -> &[DeviceId] {
        let all = self.lasting_bars();
        &all[all.len().saturating_sub(MAX_BARRED / 2)..]
    }

    /// One `list` of what the device remembers of this call's family.
    pub fn remembered<T>(&self, list: fn(&Remembered) -> &Vec<T>) -> &[T] {
        list(self.kept())
    }

    /// All of that.
    pub fn kept(&self) -> &Remembered {
        static NOTHING: LazyLock<Remembered> = LazyLock::new(Remembered::default);
        self.barring.all.as_ref().and_then(|all| all.get(&self.family())).unwrap_or(&NOTHING)
    }

    /// Asks once about each of the barred, newest first, and again for as long as one has a seat.
    /// A cancel takes no vote of the people, and is simply made again.
    pub(super) fn uphold_bars(&mut self, now: Time, view: &View) {
        if view.tickets.iter().any(|open| self.kept().trust.has_cancelled(open.into())) {
            let is_ours = !self.revoked_ticket_holders(view).is_empty();
            self.sign_close(view, if is_ours { Act::CancelTickets } else { Act::CloseTickets });
        }
        let (all, newest) = (self.lasting_bars(), self.newest_bars());
        let is_listed = |it: &&DeviceId| view.seat(it).is_some() || view.absentee(it).is_some();
        let owed = all[..all.len() - newest.len()].iter().filter(is_listed).chain(newest);
        let lacking = owed.filter(|device| !view.barred.contains(device));
        for device in lacking.rev().copied().collect::<Vec<_>>() {
            let due = match view.seat(&device) {
                // They have answered, and the call has yet to act on that.
                _ if self.is_voted_out(&device) => false,
                // A call of two cannot expel.
                Some(_) => {
                    view.seats.len() > 2
                        && self.polls.last_defended(&device).is_none_or(|at| now - at >= MOVE_AGAIN)
                }
                None => {
                    !self.barring.asked.contains(&device)
                        || view
                            .absentee(&device)
                            .and_then(|_| self.polls.expelling(&device))
                            .is_some_and(|id| self.polls.upholds(id))
                }
            };
            if due && self.second_bar(now, view, device) && view.seat(&device).is_none() {
                self.barring.asked.insert(device);
            }
        }
    }

    /// Says yes to expelling a device that `view` may never have heard of, and asks if nobody has.
    /// False if that must wait for room. One that has a seat does not wait behind those that have none.
    ///
    /// On [hearsay](Remembered::hearsay), it only asks.
    pub(in crate::membership) fn second_bar(
        &mut self,
        now: Time,
        view: &View,
        device: DeviceId,
    ) -> bool {
        let seat = view.seat(&device).map(|seat| &seat.name);
        match self.polls.expelling(&device) {
            Some(id) if self.polls.unanswered(id, &self.me.0).is_none() => return true,
            None if seat.is_none() && !self.polls.has_room_for_old_bar() => return false,
            _ => {}
        }
        let listed = seat.or(view.absentee(&device).map(|gone| &gone.name));
        let missed = self.remembered(|it| &it.missed).iter().rfind(|it| it.0 == device);
        let name = listed.or(missed.map(|(_, name)| name)).cloned();
        let name = name.unwrap_or_else(|| unnamed(&device));
        let is_hearsay =
            self.remembered(|it| &it.hearsay).contains(&device) && !self.revoked(&device);
        if !is_hearsay || self.polls.would_expel(&device, &self.me.0) {
            return self.move_to_expel(now, device, name, true).is_ok();
        }
        let Ok(id) = self.ask_to_expel(now, device, name, true) else { return false };
        self.polls.note_asker(id, self.me.0, self.tried_from.is_some());
        true
    }
}
