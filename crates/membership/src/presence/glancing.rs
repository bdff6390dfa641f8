//! A survey takes time for each seat, and a view brings each member a dozen messages. So in all but a
//! small call one survey serves for a while, and meanwhile a member *glances*: it looks again only at
//! itself, its hub, its leader, and whoever has written.
//!
//! So what is heard counts at once, and only a silence is seen later. A view, a bulletin, a new hub or
//! a sleep calls for a survey, and so does whatever a glance finds that bears on other seats.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{DeviceId, Digest, Incarnation, Time, Work, ms};
use muster_consensus::MAX_MEMBERS;
use muster_keys::Holder;
use muster_net::{CROWD, Fact, Net};

use super::hub::is_notable;
use super::{Presence, Reach, Standing};
use crate::message::{Flag, Status};
use crate::tuning::{AUDIO_GRACE, BEAT, BUSY_TICK, FEW};
use crate::{SeatIndex, View};

/// How long a survey serves one who leaves the judging of silences to its hub, and anybody else.
const SERVES_FOLLOWER: Duration = ms(250);
const SERVES: Duration = BUSY_TICK;

/// The last survey, while it may still serve.
pub(super) struct Surveyed {
    at: Time,
    view: Digest,
    /// Who has written since we last looked.
    writers: Vec<Incarnation>,
    /// What the quorum was last judged by, beside the other seats.
    judged_by: (bool, Vec<DeviceId>),
    /// A crowd's glance has found what calls for a survey.
    is_outdated: bool,
}

/// What a look at one seat has found, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Found {
    /// Nothing that bears on another seat.
    Little,
    /// It counts otherwise toward a quorum.
    Vote,
    /// Another life, site, address or uplink.
    Much,
}

impl Presence {
    pub(super) fn note_surveyed(&mut self, now: Time, view: &View, me: DeviceId) {
        self.publisher.replan();
        let can_vote = view.index(&me).is_some_and(|me| self.reach(me).can_vote());
        self.surveyed = (view.seats.len() > FEW).then(|| Surveyed {
            at: now,
            view: view.hash(),
            writers: Vec::new(),
            judged_by: (can_vote, self.doubted.clone()),
            is_outdated: false,
        });
    }

    /// Has the next glance look at `peer`.
    pub fn notice(&mut self, now: Time, peer: &Incarnation) {
        self.surveyed.take_if(|it| now - it.at >= SERVES_FOLLOWER);
        self.surveyed.take_if(|it| it.writers.len() >= 4 * MAX_MEMBERS);
        if let Some(surveyed) = self.surveyed.as_mut().filter(|it| it.writers.last() != Some(peer))
        {
            surveyed.writers.push(*peer);
        }
    }

    /// Brings the last survey up to date, and says by when to look again. `None` if it no longer
    /// serves. Whoever `judges` acts on the silence of others, whatever its hub says.
    pub fn glance(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        (me, status, judges): (Holder, Status, bool),
        addresses: &BTreeMap<DeviceId, SocketAddr>,
    ) -> Option<Time> {
        let mut last = self.surveyed.take().filter(|it| it.view == view.hash())?;
        let follows = self.only_follows() && !judges && !last.is_outdated;
        if now - last.at >= if follows { SERVES_FOLLOWER } else { SERVES } {
            return None;
        }
        let (mut found, mut looked_at) = (Found::Little, Vec::<SeatIndex>::new());
        for peer in last.writers.drain(..) {
            let Some(contact) = self.contacts.get_mut(&peer) else { continue };
            match view.index(&contact.device) {
                Some(at) if self.seats[usize::from(at)].voice == peer => looked_at.push(at),
                Some(_) => found = Found::Much,
                None => {
                    _ = net.signs(&peer).inspect(|it| contact.chase.review(now, it.in_touch_at))
                }
            }
        }
        looked_at.extend(self.hub().iter().chain([&view.leader]).filter_map(|it| view.index(it)));
        let own = view.index(&me.0);
        looked_at.retain(|at| Some(*at) != own);
        looked_at.sort_unstable();
        looked_at.dedup();
        Work::Survey.note(looked_at.len());
        for at in looked_at {
            found = found.max(self.look_at(now, net, view, (at, last.at), addresses));
        }
        if let Some(at) = own.map(usize::from) {
            let (old, new) = (self.seats[at], Reach::own(now, &view.seats[at], me.1, status));
            self.seats[at] = Reach { home: old.home, ..new };
            if last.judged_by.0 != new.can_vote() || last.judged_by.1 != self.doubted {
                last.judged_by = (new.can_vote(), self.doubted.clone());
                found = found.max(Found::Vote);
            }
            if self.changes_sites(&old, status.site)
                || (me.0 == view.leader && status.thin_kbit != self.thin_kbit)
            {
                found = Found::Much;
            }
        }
        last.is_outdated |= found == Found::Much
            || found == Found::Vote && self.reaches_quorum(view, me.0) != self.is_quorate();
        // All of a crowd may restart at once, and each would cost a survey.
        if last.is_outdated && view.seats.len() <= CROWD {
            return None;
        }
        let until = if last.is_outdated { last.at + SERVES } else { now + self.beat() };
        self.surveyed = Some(last);
        Some(until)
    }

    /// Reads again the link to the life that speaks for the seat `at`, which was `surveyed` then.
    fn look_at(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        (at, surveyed): (SeatIndex, Time),
        addresses: &BTreeMap<DeviceId, SocketAddr>,
    ) -> Found {
        let (seat, old) = (&view.seats[usize::from(at)], *self.reach(at));
        let link = net.signs(&old.voice);
        if let Some((link, contact)) = link.zip(self.contacts.get_mut(&old.voice)) {
            contact.chase.review(now, link.in_touch_at);
        }
        let mut new = self.reach_of(now, seat, old.voice, link.as_ref());
        let is_heard = new.own_silence < self.patience() + AUDIO_GRACE;
        (new.present, new.home) = (old.present || is_heard, old.home);
        new.restarted_at = new.restarted_at.and(old.restarted_at.or(Some(now)));
        new.absence = new.absence.min(old.absence.saturating_add(now - surveyed));
        if new.present != old.present {
            let is_sure = new.standing == Standing::Sure || new.voice != seat.incarnation;
            net.note(now, Fact::Present(new.voice, is_sure));
        }
        // Its word of a quorum is about to give way to ours.
        let brings_quorum = !self.is_quorate() && !new.status.is(Flag::NoQuorum);
        let shares_hub = self.is_anchored() && !new.status.is(Flag::Hub);
        let leads_us = brings_quorum && self.hub.me().is_some() && self.has_quorum(|_| true);
        if shares_hub {
            new.status.set(Flag::NoQuorum, !self.is_quorate());
        }
        self.seats[usize::from(at)] = new;
        if self.is_hub() && self.may_be_news(&old, &new) {
            self.publisher.replan();
        }

        let address = link.and_then(|it| it.address).filter(|_| new.own_silence < BEAT);
        let has_moved =
            new.is_home() && address.is_some_and(|it| addresses.get(&seat.device) != Some(&it));
        let has_said = new.status != Status::default();
        let place = |it: &Reach| (it.standing, it.status.is(Flag::Hidden));
        let vote = |it: &Reach| {
            (it.can_vote(), it.status.is(Flag::NoQuorum), it.status.view <= view.number)
        };
        if has_moved
            || leads_us
            || place(&new) != place(&old)
            || (has_said && self.changes_sites(&old, new.status.site))
            || (seat.device == view.leader && new.status.thin_kbit != self.thin_kbit)
            || (new.silence < old.silence && self.was_lost_with_site(&old, surveyed))
        {
            Found::Much
        } else if vote(&new) != vote(&old) {
            Found::Vote
        } else {
            Found::Little
        }
    }

    /// Whether a `status` that `peer` has given in passing is the hub's business, and not ours. The links
    /// know already whether it talks. In a crowd all is left to the hub, and otherwise only what a
    /// guest says, or a member whom we count on as it is.
    pub fn leaves_to_hub(&self, view: &View, peer: &Incarnation, status: Status) -> bool {
        let is_counted_on = || {
            let contact = self.contacts.get(peer).filter(|it| !it.chase.is_on())?;
            let Some(at) = view.index(&contact.device) else { return Some(true) };
            let seat = self.seats.get(usize::from(at)).filter(|it| it.device != view.leader)?;
            let bearing = |it: Status| {
                let flags =
                    [Flag::Leaving, Flag::Retired, Flag::Hidden, Flag::Unwritable, Flag::KeepsOut];
                flags.map(|flag| it.is(flag))
            };
            let is_there = seat.voice == *peer && seat.present && seat.can_vote();
            Some(is_there && bearing(status) == bearing(seat.status))
        };
        self.seats.len() > FEW
            && self.only_follows()
            && !self.is_following(peer)
            && !is_notable(status)
            && (self.seats.len() > CROWD || is_counted_on() == Some(true))
    }

    fn only_follows(&self) -> bool {
        !self.is_hub() && !self.is_adrift() && self.is_quorate()
    }
}
