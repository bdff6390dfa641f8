//! Finding those who are in reach of a frozen call and cannot talk in it, and a side call to share.
//!
//! A peer without a quorum greets whoever shows signs of life, at a gate that its whole family has.
//! The reply says whether they have a voice, and which side call they are in. Everybody enters the
//! one with the lowest id, and if there is none, somebody without a voice opens it. Once all in
//! reach share a call, nothing more is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use muster_link::{CallId, DeviceId, Digest, Incarnation, Knock, Retry, Signature, Time, ms, wire};
use muster_org::Pass;
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::message::Flag;
use crate::presence::Reach;
use crate::ticket::Print;
use crate::tuning::FEW;
use crate::{MAX_MEMBERS, Output, Phase, Ticket, View, ViewNumber};

/// How long a sign of life or a reply counts.
const FRESH: Duration = ms(2_000);
/// The first and the longest wait between two greetings at one address.
const GREET_AFTER: (Duration, Duration) = (ms(250), ms(4_000));
/// How many are greeted at once, and how soon the next few: to find a side call, and to show ours.
const AT_ONCE: usize = 3;
const SEEKING_PACE: Duration = ms(250);
const SHOWING_PACE: Duration = ms(20);
/// How long each of those who would open a side call waits for the one before it, and for how many.
const TURN: Duration = ms(300);
const MAX_TURNS: usize = 4;
/// How long a closing gets, once everybody that it needs is in touch.
const CLOSING_TAKES: Duration = ms(3_000);
/// How long the next to restart may take to come in touch, for each seat.
const GATHERS_ONE: Duration = ms(25);
/// How long a side call that has not worked out is let be.
const SHUN: Duration = ms(3_000);

/// Who is in reach, and the side calls that this device holds beside the call.
#[derive(Default)]
pub(super) struct Company {
    /// The call is not the one that the person is in.
    unshown: bool,
    leads: BTreeMap<SocketAddr, SignOfLife>,
    met: BTreeMap<DeviceId, Met>,
    sides: Vec<Side>,
    /// When we last entered each side call.
    tried: BTreeMap<CallId, Time>,
    /// Since when somebody in reach has shared no call with us.
    apart_since: Option<Time>,
    greet_at: Time,
    /// The most members who have been in touch since we restarted, and when that last grew.
    gathered: (usize, Time),
}

/// A side call that the device holds, as the call beside which it runs sees it.
#[derive(Clone, PartialEq)]
pub struct Side {
    call: CallId,
    /// We are not live there, but have been neither refused nor cut off.
    entering: bool,
    /// The way in, while it has a quorum.
    door: Option<Door>,
    leads: bool,
    company: BTreeMap<DeviceId, Option<SocketAddr>>,
}

struct SignOfLife {
    seen_at: Time,
    retry: Retry,
}

struct Met {
    at: Time,
    from: SocketAddr,
    voice: Option<CallId>,
    opens: bool,
    door: Option<Door>,
}

/// The reply to a greeting.
#[derive(Serialize, Deserialize)]
struct Reply {
    device: DeviceId,
    /// The call in which it has a seat and the key.
    voice: Option<CallId>,
    /// It would open a side call.
    opens: bool,
    pass: Option<Pass>,
    door: Option<Door>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Door {
    call: CallId,
    incarnation: Incarnation,
    view: (ViewNumber, Print),
}

impl Side {
    /// Whether this goes before `other`, and everybody who is in touch there is here too.
    pub fn replaces(&self, other: &Self) -> bool {
        self.door.is_some()
            && (other.door.is_none() || self.call < other.call)
            && !other.entering
            && other.company.keys().all(|device| self.company.contains_key(device))
    }

    /// Whether anybody else is in touch.
    pub fn has_company(&self) -> bool {
        !self.company.is_empty()
    }
}

impl Company {
    fn best(&self) -> Option<&Side> {
        self.sides.iter().filter(|side| side.door.is_some()).min_by_key(|side| side.call)
    }

    /// Notes a sign of life.
    fn lead(&mut self, now: Time, address: SocketAddr) {
        if self.leads.len() < 2 * MAX_MEMBERS || self.leads.contains_key(&address) {
            let fresh = SignOfLife { seen_at: now, retry: Retry::default() };
            self.leads.entry(address).or_insert(fresh).seen_at = now;
        }
    }
}

impl Membership {
    /// Whether this is a side call, or the way into one.
    pub fn is_side(&self) -> bool {
        self.side
    }

    /// Whether this call is all that the peer needs: it could admit whoever is in reach.
    pub fn is_enough(&self) -> bool {
        self.is_live() && !self.is_alone_on_channel()
    }

    fn is_live(&self) -> bool {
        self.has_voice() && self.presence.is_quorate()
    }

    /// What [`Self::set_sides`] needs to know of this call.
    pub fn as_side(&self) -> Side {
        let in_touch = self.presence.seats().iter().filter(|it| it.in_touch && self.is_voiced(it));
        let others = in_touch.filter(|seat| seat.device != self.me.0 && self.has_voice());
        let door = |view: &View| Door {
            call: self.call,
            incarnation: self.me.1,
            view: (view.number, view.print()),
        };
        Side {
            call: self.call,
            entering: !self.is_live()
                && self.refusal.is_none()
                && self.phase != Some(Phase::CutOff),
            door: self.view().filter(|_| self.is_live()).map(|view| door(view)),
            leads: self.view().is_some_and(|view| view.leader == self.me.0),
            company: others.map(|seat| (seat.device, self.address_of(&seat.voice))).collect(),
        }
    }

    /// Says whether this is the person's own call. No other has side calls.
    pub fn set_shown(&mut self, shown: bool) {
        self.company.unshown = !shown;
    }

    /// Says which side calls the device holds beside this call.
    pub fn set_sides(&mut self, sides: Vec<Side>) {
        if sides != self.company.sides {
            let before = self.company.best().map(|side| side.call);
            (self.company.sides, self.stirred) = (sides, true);
            if self.company.best().is_some_and(|side| Some(side.call) != before) {
                self.company.leads.values_mut().for_each(|lead| lead.retry.reset());
                self.company.greet_at = Time::default();
            }
        }
    }

    /// Where the people of this call's family greet each other.
    pub(super) fn side_gate(&self) -> CallId {
        let hash = Digest::of("muster side gate", &self.family());
        CallId(*hash.0.first_chunk().expect("a digest is longer"))
    }

    /// Replies to a greeting, and returns it unless it is itself returned.
    pub(super) fn handle_greeting(&mut self, now: Time, knock: Knock) {
        let Some(returned) = wire::decode::<bool>(&knock.payload).filter(|_| self.seeks_company())
        else {
            return;
        };
        let reply = Reply {
            device: self.me.0,
            voice: self.has_voice().then_some(self.call),
            opens: !self.only_answers(),
            pass: self.post.as_ref().map(|post| post.pass.clone()),
            door: self.company.best().and_then(|side| side.door),
        };
        let signature = self.who.identity.sign("muster greeting", &(knock.binding, &reply));
        let from = knock.from;
        self.links.answer(now, knock, &wire::encode(&(reply, signature)));
        if !returned {
            self.links.knock(now, self.side_gate(), from, &wire::encode(&true));
        }
    }

    /// Takes any answer as a sign of life. True if it is the reply to a greeting.
    pub(super) fn handle_reply(
        &mut self,
        now: Time,
        from: SocketAddr,
        binding: Digest,
        payload: &[u8],
    ) -> bool {
        if !self.seeks_company() {
            return false;
        }
        let signed = |(reply, signature): &(Reply, Signature)| {
            reply.device.signed("muster greeting", &(binding, reply), signature)
        };
        let reply = wire::decode(payload).filter(signed).map(|(reply, _)| reply);
        let is_reply = reply.is_some();
        if let Some(Reply { device, voice, opens, door, .. }) =
            reply.filter(|it| self.would_admit(it))
            && (self.company.met.len() < MAX_MEMBERS || self.company.met.contains_key(&device))
        {
            self.company.met.insert(device, Met { at: now, from, voice, opens, door });
            self.company.lead(now, from);
            if opens {
                self.seeker.handle_no_quorum(now, from);
            }
        } else if !is_reply {
            self.company.lead(now, from);
        }
        is_reply
    }

    /// Greets, and enters or opens a side call.
    pub(super) fn keep_company(&mut self, now: Time) {
        let Company { leads, met, tried, .. } = &mut self.company;
        leads.retain(|_, lead| now - lead.seen_at < FRESH);
        met.retain(|_, met| now - met.at < FRESH);
        tried.retain(|_, at| now - *at < SHUN);
        let is_stranded = !self.is_gathering_again(now) && self.is_stranded(now);
        if !(self.seeks_company() && (self.only_answers() || is_stranded)) {
            self.company.apart_since = None;
            return;
        }
        self.greet(now);
        let Company { met, sides, tried, .. } = &self.company;
        let held = |call| sides.iter().any(|side| side.call == call);
        let shown = met.iter().filter_map(|(device, met)| Some((met.door?, *device, met.from)));
        let shown = shown.filter(|(door, ..)| held(door.call) || !tried.contains_key(&door.call));
        let ours = sides.iter().filter(|side| side.entering || side.door.is_some());
        let ours = ours.map(|side| side.call).min();
        let side = match shown.min_by_key(|(door, ..)| door.call) {
            Some((door, device, from))
                if !held(door.call) && ours.is_none_or(|ours| door.call < ours) =>
            {
                let issuer = (device, door.incarnation);
                let ticket = Ticket::new(door.call, Default::default(), issuer, door.view, [from]);
                Self::join(now, self.who.clone(), self.random.fork(), &ticket)
            }
            None if ours.is_none() => match self.turn_to_open(now) {
                Some(turn) if now >= turn => self.found_side(now),
                Some(turn) => return self.wake_by(turn),
                None => return,
            },
            _ => return self.company.apart_since = None,
        };
        self.take_side(now, side);
    }

    /// Whether we have restarted, and so many others are coming back that the call may soon close.
    /// Side calls would take the air that it needs.
    fn is_gathering_again(&mut self, now: Time) -> bool {
        let seats = self.presence.seats();
        let (all, here) = (seats.len(), seats.iter().filter(|seat| seat.in_touch).count());
        if here > self.company.gathered.0 {
            self.company.gathered = (here, now);
        }
        let (most, grew_at) = self.company.gathered;
        let closing = if most == all { CLOSING_TAKES } else { Duration::ZERO };
        let until = grew_at + (GATHERS_ONE * all as u32) * (1 + u32::from(most == all)) + closing;
        // Among members who mostly still have their voices, there has been no blackout.
        let voiced = self.presence.seats().iter().filter(|it| it.in_touch && self.is_voiced(it));
        let blackout = 2 * voiced.count() < here;
        let waits = all > FEW
            && blackout
            && !self.has_voice()
            && self.company.sides.is_empty()
            && now < until;
        if waits {
            self.wake_by(until);
        }
        waits
    }

    fn take_side(&mut self, now: Time, mut side: Self) {
        (side.side, side.post) = (true, self.post.clone());
        self.company.apart_since = None;
        self.company.tried.insert(side.call, now);
        self.company.sides.push(Side { entering: true, ..side.as_side() });
        self.outputs.push_back(Output::Side(Box::new(side)));
    }

    /// Greets a few of those who may share no call with us.
    fn greet(&mut self, now: Time) {
        if self.only_answers() && self.company.sides.is_empty() {
            return;
        }
        let best = self.company.best();
        let in_touch = || self.presence.seats().iter().filter(|seat| seat.in_touch);
        let inside = |seat: &&Reach| {
            seat.device == self.me.0 || best.is_some_and(|it| it.company.contains_key(&seat.device))
        };
        // Two are enough to show a side call to the members: its leader, and one of themselves.
        let first = in_touch().filter(inside).find(|seat| self.is_voiced(seat));
        let shows = best.map_or(!self.has_voice(), |side| {
            side.leads || first.is_some_and(|seat| seat.device == self.me.0)
        });
        let address = |seat: &Reach| self.address_of(&seat.voice);
        let together: BTreeSet<_> = match best {
            Some(side) => side.company.values().flatten().copied().collect(),
            None if !self.has_voice() => BTreeSet::new(),
            None => in_touch().filter(|seat| self.is_voiced(seat)).filter_map(address).collect(),
        };
        let staying = |seat: &&Reach| shows && !seat.status.is(Flag::Leaving);
        let mut known = Vec::from_iter(in_touch().filter(staying).filter_map(address));
        let pace = if best.is_some() { SHOWING_PACE } else { SEEKING_PACE };
        let lesser = self.company.sides.iter().filter(|_| best.is_some());
        known.extend(lesser.flat_map(|side| side.company.values().flatten()));
        known.into_iter().for_each(|address| self.company.lead(now, address));
        self.company.leads.retain(|address, _| !together.contains(address));

        let (gate, Company { leads, greet_at, .. }) = (self.side_gate(), &mut self.company);
        let due = leads.iter_mut().filter(|(_, it)| now >= it.retry.due_at() && now >= *greet_at);
        let mut due = Vec::from_iter(due);
        due.sort_by_key(|(_, lead)| lead.retry.tries());
        for (address, lead) in due.into_iter().take(AT_ONCE) {
            lead.retry.tried(now, GREET_AFTER.0, GREET_AFTER.1, &mut self.random);
            self.links.knock(now, gate, *address, &wire::encode(&false));
            *greet_at = now + pace;
        }
        let next = leads.values().map(|lead| lead.retry.due_at().max(*greet_at)).min();
        next.inspect(|next| self.wake_by(*next));
    }

    /// When we open a side call, if somebody in reach shares no call with us.
    fn turn_to_open(&mut self, now: Time) -> Option<Time> {
        let Company { met, sides, .. } = &self.company;
        let voice = self.has_voice().then_some(self.call);
        let shares = |device| sides.iter().any(|side| side.company.contains_key(device));
        // Where nobody is on the air, those with no record open the channel's own call.
        let is_apart = |met: &Met| match met.voice {
            None => voice.is_none() && self.record.is_some() || !sides.is_empty(),
            theirs => theirs != voice,
        };
        let waits = self.only_answers() && sides.is_empty();
        if waits || !met.iter().any(|(device, met)| is_apart(met) && !shares(device)) {
            self.company.apart_since = None;
            return None;
        }
        let seats = self.presence.seats();
        let seated = seats.iter().filter(|seat| seat.in_touch && !self.is_voiced(seat));
        let rivals =
            met.iter().filter(|(_, met)| met.opens && (met.voice.is_none() || voice.is_some()));
        let rivals = rivals.map(|(device, _)| device).chain(seated.map(|seat| &seat.device));
        let ahead = BTreeSet::from_iter(rivals.filter(|device| **device < self.me.0)).len();
        let closes = seats.iter().all(|seat| seat.in_touch) && self.may_close();
        let wait = TURN * ahead.min(MAX_TURNS) as u32 + CLOSING_TAKES * u32::from(closes);
        let rested = self.company.tried.values().max().map_or(now, |at| *at + TURN);
        Some(rested.max(*self.company.apart_since.get_or_insert(now) + wait))
    }

    /// A newcomer with a ticket has no part in this: a minority refuses it.
    fn seeks_company(&self) -> bool {
        !self.company.unshown
            && (!self.presence.is_quorate() || self.only_answers())
            && self.intent.is_in()
            && (self.record.is_some() && self.lists(&self.me.0) || self.post.is_some())
            && self.view().is_none_or(|view| !view.charter.rung)
    }

    /// Whether we come to a side call, but look for none: we wait on a channel, or have its call
    /// to ourselves.
    fn only_answers(&self) -> bool {
        self.is_stand_in() || self.is_live() && self.is_alone_on_channel()
    }

    /// Whether the call would let the sender in unasked, if it had a quorum.
    fn would_admit(&self, Reply { device, pass, .. }: &Reply) -> bool {
        let passes = || {
            self.post.as_ref().zip(pass.as_ref()).is_some_and(|(it, pass)| it.admits(pass, device))
        };
        *device != self.me.0 && !self.shuts_out(device) && (self.lists(device) || passes())
    }

    fn lists(&self, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| view.seat(device).is_some() || view.dropped(device))
    }

    fn has_voice(&self) -> bool {
        self.view().is_some_and(|view| view.seat_of(self.me).is_some()) && self.has_key()
    }

    fn is_voiced(&self, seat: &Reach) -> bool {
        self.view().is_some_and(|view| view.seat_of((seat.device, seat.voice)).is_some())
            && !seat.status.is(Flag::Keyless)
    }
}
