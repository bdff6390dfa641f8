//! The search for the other branches of a call: where to knock, and when to act on what answers.
//!
//! Anybody can knock or answer, so nothing here is proof. It only paces who is tried and who is told.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{CallId, DeviceId, Time, ms};
use muster_net::{Net, Strangers};

use crate::lookout::{Lookout, Prospects, Sighting};
use crate::message::Flag;
use crate::presence::Presence;
use crate::tuning::{DROP_AFTER, REPEAT_EVERY};
use crate::{Ticket, View};

/// The time between any two knocks of a whole successor.
const SCOUTING_GAP: Duration = ms(70);
/// The same where little is to be expected: at the neighbours, and of the original.
const IDLE_GAP: Duration = ms(500);
/// The least time between two of a member's knocks at one neighbour.
const NEIGHBOURS_REST: Duration = ms(4_000);
/// For how long a relative is heard of only from strangers, before the person is told.
const UNVOUCHED_FOR: Duration = ms(3_000);
/// How seldom their word can change which relative that is.
const REPORT_EVERY: Duration = ms(30_000);
/// For how long only the leader tries a relative where the air is short. Then anybody may, for as long.
const LEFT_TO_LEADER: Duration = ms(5_000);
/// How long a relative that goes after us is given to come.
const COMES_WITHIN: Duration = ms(3_000);

#[derive(Default)]
pub(crate) struct Finder {
    began_at: Option<Time>,
    lookout: Lookout,
    /// Until when packets that waited through a sleep may make it seem that we have a quorum.
    rests_until: Time,
    /// Where a relative's knock, or else a datagram that we could not open, came from.
    caller: Option<SocketAddr>,
    /// A relative that goes before us, by the word of strangers, and since when.
    unvouched: Option<(CallId, Time)>,
    /// A relative that goes after us, and since when we have left it to find the way.
    straying: Option<(CallId, Time)>,
    /// When we last left a relative to our leader.
    deferred_at: Option<Time>,
    /// When our camp was last told the way to one, by us or by another.
    rallied_at: Option<Time>,
    /// A ticket for a relative, from the person.
    given: Option<Ticket>,
}

/// What is known of where people are.
pub(crate) struct Whereabouts<'a> {
    pub presence: &'a Presence,
    pub addresses: &'a BTreeMap<DeviceId, SocketAddr>,
    pub neighbours: &'a [SocketAddr],
    /// We ask for a seat, and so knock at the neighbours already.
    pub is_seeking: bool,
}

impl Finder {
    /// Knocks at the original's gate: where anybody who is not with us was, and at the neighbours.
    ///
    /// The original itself gives way to nobody. It only shows the dropped where it is now, in case
    /// all whom they knew have moved or left.
    pub fn knock(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        known: Whereabouts,
        enquiry: &[u8],
    ) {
        let Whereabouts { presence, addresses, neighbours, is_seeking } = known;
        if !self.lookout.is_due(now) {
            return;
        }
        let is_successor = !view.charter.ancestors.is_empty();
        // A large call has entrants all the time, and each would begin with a knock at the dead.
        let age = now - *self.began_at.get_or_insert(now);
        if !is_successor && presence.is_large() && age < IDLE_GAP * view.seats.len() as u32 {
            return;
        }
        if is_successor && let Some(stray) = net.strangers(now, Strangers::LatestStray).pop() {
            self.caller.get_or_insert(stray);
            self.lookout.handle_knock(now, stray);
        }
        self.caller.take_if(|_| is_successor && !is_seeking);
        let in_touch = presence.seats().iter().filter(|seat| seat.in_touch);
        let company = in_touch.clone().count() as u32;
        // One who has only tried this branch, and given up, may have founded another.
        let here = in_touch.filter(|seat| !seat.status.is(Flag::Leaving));
        let is_sought = |device: &DeviceId| match is_successor {
            true => here.clone().all(|seat| seat.device != *device),
            false => view.dropped(device),
        };
        let missing = addresses.iter().filter(|(device, _)| is_sought(device));
        let given = self.given.iter().flat_map(Ticket::addresses).filter(|_| is_successor);
        let others = if is_successor && !is_seeking { neighbours } else { &[] };
        let field = Prospects {
            likely: missing.map(|(_, address)| *address).chain(given).collect(),
            others,
            ours: here.clone().filter_map(|seat| net.health(&seat.voice)?.address).collect(),
            spared: Default::default(),
            gap: match is_successor {
                true => (SCOUTING_GAP * company).max(ms(200)),
                false => IDLE_GAP * view.seats.len() as u32,
            },
            rests: [Duration::ZERO, NEIGHBOURS_REST.max(IDLE_GAP * company * others.len() as u32)],
            greets: false,
            offset: net.own().incarnation.0[0].into(),
        };
        self.lookout.knock(now, net, field, (view.charter.root(), enquiry));
    }

    pub fn inherit(&mut self, relative: &Self) {
        self.lookout.inherit(&relative.lookout);
    }

    pub fn given(&self) -> Option<&Ticket> {
        self.given.as_ref()
    }

    pub fn give(&mut self, ticket: Ticket) {
        self.given = Some(ticket);
    }

    /// Takes a relative's knock, which is returned if we `may_give_way`.
    pub fn handle_knock(&mut self, now: Time, from: SocketAddr, may_give_way: bool) {
        self.caller = Some(from);
        if may_give_way {
            self.lookout.handle_knock(now, from);
        }
    }

    /// Where the last came from. That can be forged, so it earns one of a seeker's knocks.
    pub fn take_caller(&mut self) -> Option<SocketAddr> {
        self.caller.take()
    }

    pub fn handle_answer(&mut self, now: Time, from: SocketAddr, device: DeviceId) {
        self.lookout.handle_sighting(from, Sighting { device, at: now, on_air: 0, opens: false });
    }

    pub fn handle_sleep(&mut self, now: Time) {
        self.rests_until = now + DROP_AFTER;
    }

    pub fn may_set_out(&self, now: Time) -> bool {
        now >= self.rests_until
    }

    /// Notes a relative for which nothing vouches. True once that has lasted, so that only a ticket
    /// can lead there.
    pub fn note_unvouched(&mut self, now: Time, relative: CallId) -> bool {
        self.unvouched.take_if(|(_, since)| now - *since >= REPORT_EVERY);
        let (known, since) = *self.unvouched.get_or_insert((relative, now));
        known == relative && now - since > UNVOUCHED_FOR
    }

    /// Notes a relative that goes after us. True each time that it should have come by now.
    pub fn note_straying(&mut self, now: Time, relative: CallId) -> bool {
        let overdue = self.straying.take_if(|(_, since)| now - *since >= COMES_WITHIN);
        self.straying.get_or_insert((relative, now));
        overdue.is_some_and(|(it, _)| it == relative)
    }

    /// Whether our leader is due to be shown a relative. It then counts as shown.
    pub fn poll_deferral(&mut self, now: Time) -> bool {
        poll(&mut self.deferred_at, now, 2 * LEFT_TO_LEADER)
    }

    pub fn is_left_to_leader(&self, now: Time) -> bool {
        self.deferred_at.is_some_and(|at| now - at < LEFT_TO_LEADER)
    }

    /// The same for our camp.
    pub fn poll_rally(&mut self, now: Time) -> bool {
        poll(&mut self.rallied_at, now, REPEAT_EVERY)
    }

    pub fn handle_rally(&mut self, now: Time) {
        self.rallied_at = Some(now);
    }
}

fn poll(last: &mut Option<Time>, now: Time, every: Duration) -> bool {
    let is_due = last.is_none_or(|at| now - at > every);
    *last = if is_due { Some(now) } else { *last };
    is_due
}
