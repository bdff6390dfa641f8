//! Whom this device shuts out, and above all the bars of a channel, or of a call and its successors.
//! They outlive the call that voted them.
//!
//! A call that this device opens starts with them. In one that it enters they are only its opinion:
//! it asks the people, and meanwhile keeps its sound from those of the barred who have a seat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_base::{CallId, DeviceId, Time};

use super::Membership;
use crate::View;
use crate::tuning::MOVE_AGAIN;

/// Whom each channel has barred, oldest first, by its gate or its oldest call.
pub type ChannelBars = Arc<BTreeMap<CallId, Vec<DeviceId>>>;

#[derive(Default)]
pub(in crate::membership) struct Barring {
    all: ChannelBars,
    /// Whom the people of this call have been asked about.
    asked: BTreeSet<DeviceId>,
    /// The bars that we have from their vote alone.
    voted_here: BTreeSet<DeviceId>,
    /// See [`Membership::suspect`].
    suspects: BTreeSet<DeviceId>,
}

impl Membership {
    /// Says which bars the device remembers.
    pub fn set_channel_bars(&mut self, bars: &ChannelBars) {
        (self.barring.all, self.stirred) = (bars.clone(), true);
    }

    /// What names this call and all its relatives: the oldest of them, or their channel's gate.
    pub fn family(&self) -> CallId {
        let root = self.view().and_then(|view| Some(view.charter.ancestors.last()?.0));
        root.or(self.post.as_ref().map(|post| post.gate)).unwrap_or(self.call)
    }

    /// The members whom the channel has barred, and this call has not.
    pub fn barred_listeners(&self) -> impl Iterator<Item = DeviceId> {
        let seated = |device: &DeviceId| self.view().is_some_and(|it| it.seat(device).is_some());
        let suspects = self.barring.suspects.iter().filter(|it| !self.lasting_bars().contains(it));
        self.lasting_bars().iter().chain(suspects).copied().filter(seated)
    }

    /// Notes whom a member has named as barred, as this call is left for its closing's successor. That
    /// member and its question may not get there, and nobody has voted on the move. So those whom the
    /// successor could make new listeners of ours get no sound, until [`Self::clear_suspects`].
    ///
    /// One who has `signed` the closing is with the members of its view already.
    pub fn suspect(&mut self, signed: bool) {
        let Some(view) = self.view().cloned() else { return };
        let open = self.open_expulsions(&view).into_iter();
        let named = open.filter(|(question, ours)| question.upholds() && *ours != Some(false));
        let named = named.map(|(question, _)| question.subject).filter(|it| *it != self.me.0);
        self.barring.suspects.extend(named.filter(|it| !signed || view.seat(it).is_none()));
    }

    /// Ends that for the devices that pass `test`: the person has pressed, or the people have spared them.
    pub fn clear_suspects(&mut self, test: impl Fn(&DeviceId) -> bool) {
        self.barring.suspects.retain(|it| !test(it));
    }

    /// Takes over the suspects of the `relative` that the person comes from, but for any who signed its closing.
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

    /// Notes that a view of this call's family bars `devices`, so that no void condemnation lifts those bars.
    pub fn confirm_bars(&mut self, devices: &[DeviceId]) {
        self.barring.voted_here.retain(|device| !devices.contains(device));
    }

    fn is_voted_out(&self, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| self.polls.condemns(view, device))
    }

    /// Whether `device` is to be kept from hearing us: it is barred here or in a relative, or is
    /// revoked, or the people have voted it out, or our last vote would expel it and may have won.
    pub fn shuts_out(&self, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| view.barred.contains(device))
            || self.is_voted_out(device)
            || self.lasting_bars().contains(device)
            || self.warning_of(device).is_some()
            || self.doubts(device)
    }

    /// Whether `device` may hear what is said here.
    pub fn may_hear(&self, device: &DeviceId) -> bool {
        !self.shuts_out(device) && !self.barring.suspects.contains(device)
    }

    /// Those whom our last vote would expel.
    pub fn doubted(&self) -> Vec<DeviceId> {
        self.voter.acceptor().doubted()
    }

    /// All whom we shut out, oldest first, for a call that we found. Of the revoked it has only
    /// those who could return on their own signatures: the door refuses the rest.
    pub(in crate::membership) fn all_shut_out(&self) -> Vec<DeviceId> {
        let listed = self.view().into_iter().flat_map(|view| {
            let absent = view.absent.iter().map(|gone| gone.device);
            view.seats.iter().map(|seat| seat.device).chain(absent)
        });
        let voted = self.view().into_iter().flat_map(|view| view.barred.iter());
        let barred = voted.chain(self.lasting_bars()).copied();
        let named = barred.chain(listed).chain(self.doubted());
        let mut seen = BTreeSet::new();
        named.filter(|device| self.shuts_out(device) && seen.insert(*device)).collect()
    }

    fn lasting_bars(&self) -> &[DeviceId] {
        self.barring.all.get(&self.family()).map_or(&[], Vec::as_slice)
    }

    /// Asks once about each of the barred, newest first, and again for as long as one has a seat.
    pub(super) fn uphold_bars(&mut self, now: Time, view: &View) {
        let lacking = self.lasting_bars().iter().filter(|device| !view.barred.contains(device));
        for device in lacking.rev().copied().collect::<Vec<_>>() {
            let due = match view.seat(&device) {
                // They have answered, and the call has yet to act on that.
                _ if self.is_voted_out(&device) => false,
                // A call of two cannot expel.
                Some(_) => {
                    view.seats.len() > 2
                        && self.polls.last_defended(&device).is_none_or(|at| now - at >= MOVE_AGAIN)
                }
                None => !self.barring.asked.contains(&device),
            };
            if due && self.second_bar(now, view, device) && view.seat(&device).is_none() {
                self.barring.asked.insert(device);
            }
        }
    }

    /// Says yes to expelling a device that `view` may never have heard of, and asks if nobody has.
    /// False if that must wait for room. One that has a seat does not wait behind those that have none.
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
        let name = seat.or(view.absentee(&device).map(|gone| &gone.name)).cloned();
        let name = name.unwrap_or_else(|| format!("{device:.8}").parse().expect("hex is a name"));
        self.move_to_expel(now, device, name, true).is_ok()
    }
}
