//! Starting calls, regrouping one that has lost its majority, and finding its relatives again.
//!
//! A successor is another call, with its own id and views, so no promise about the old one bends.
//! It lists the old members as dropped, which lets them follow on their own signatures. Its members
//! keep knocking where the missing were. When two relatives meet, one total order says which goes
//! on, and the members of the other join it by its ordinary vote.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::sync::Arc;

use muster_link::{CallId, DeviceId, Digest, Random, Time, ms, wire};

use super::{Membership, Who};
use crate::campaign::Campaign;
use crate::limits::{MAX_ANCESTORS, MAX_DROPPED};
use crate::message::{Answer, Application, Kin, Message, Verdict};
use crate::step::forget_oldest;
use crate::ticket::{Contact, TicketSecret};
use crate::tuning::{GUEST_LIFE, REPEAT_EVERY};
use crate::{
    Absentee, Charter, CommandError, Content, Event, KeyEvent, Name, Output, Refusal, Seat, Ticket,
    Trace, View, ViewNumber,
};

const VOUCHER: &str = "muster relative";

/// Where a person who regroups goes.
pub enum Regrouping {
    /// To the successor that somebody else has started.
    Follow(Ticket),
    /// To this new one.
    Found(Box<Membership>),
}

/// Whether a call bars all whom a relative bars.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bars {
    /// It does.
    United,
    /// Its people are being asked.
    Asking,
    /// Its people have said no.
    Declined,
}

/// A successor that somebody else has started.
pub(super) struct Offer {
    ticket: Ticket,
    heard_at: Time,
    shown: bool,
}

/// The search for relatives.
#[derive(Default)]
pub(super) struct Scout {
    due: Time,
    turn: usize,
    /// Where a relative's knock, or else a datagram that we could not open, came from.
    pub lead: Option<SocketAddr>,
}

impl Offer {
    pub fn shown(&self) -> Option<CallId> {
        self.shown.then(|| self.ticket.call())
    }
}

impl Membership {
    /// Starts a call, as its only member.
    pub fn start(now: Time, who: Who, random: Random, name: Name, ask: bool) -> Self {
        Self::found(now, who, random, (name, ask), None)
    }

    fn found(
        now: Time,
        who: Who,
        mut random: Random,
        (name, ask): (Name, bool),
        parent: Option<&Self>,
    ) -> Self {
        let call = CallId(random.bytes());
        let mut founder = Self::new(now, who, random, call);
        let (device, incarnation) = founder.me;
        let number = ViewNumber(1);
        let mut charter = Charter { call, name, ask, ancestors: Vec::new() };
        let (mut barred, mut absent, mut tickets) = (Arc::default(), Vec::new(), Vec::new());
        if let Some((parent, old)) = parent.and_then(|parent| Some((parent, parent.view()?))) {
            charter.ancestors = [&[(old.call(), old.number)], &old.charter.ancestors[..]].concat();
            // The original is never forgotten: its gate is where all relatives meet.
            if charter.ancestors.len() > MAX_ANCESTORS {
                charter.ancestors.remove(MAX_ANCESTORS - 1);
            }
            let dropped =
                old.absent.iter().filter(|gone| gone.dropped).map(|gone| (gone.device, &gone.name));
            let missing = dropped
                .chain(old.seats.iter().map(|seat| (seat.device, &seat.name)))
                .filter(|(other, _)| *other != device);
            absent.extend(missing.map(|(device, name)| {
                Arc::new(Absentee {
                    device,
                    name: name.clone(),
                    since: ViewNumber::default(),
                    dropped: true,
                })
            }));
            forget_oldest(&mut absent, true, MAX_DROPPED);
            (barred, tickets) = (old.barred.clone(), old.tickets.clone());
            founder.inherit(parent);
        }
        tickets.push(founder.tickets.propose(&mut founder.random));
        let view = Arc::new(View::from(Content {
            charter: Arc::new(charter),
            number,
            previous: Digest([0; 32]),
            seats: vec![Arc::new(Seat {
                device,
                incarnation,
                name: founder.who.name.clone(),
                kind: founder.who.kind,
                since: number,
            })],
            leader: device,
            barred,
            absent,
            tickets,
            step: Digest([0; 32]),
        }));
        let (epoch, keying) =
            founder.key.keyring.found(&[]).expect("a group of one needs nobody's key package");
        let secret =
            founder.key.stage(now, &view, epoch, Arc::new(keying)).expect("the founder is seated");
        founder.emit_key(KeyEvent::Staged, view.clone(), secret);
        founder.rebase(now, view);
        founder.settle(now, &Vec::new());
        founder
    }

    /// Gives the successor, and tells those whom we can reach of a new one at `addresses`.
    pub fn regroup(
        &mut self,
        now: Time,
        addresses: &[SocketAddr],
    ) -> Result<Regrouping, CommandError> {
        self.survey(now);
        let view = self
            .view()
            .filter(|_| self.record.is_some() && self.intent.is_in())
            .ok_or(CommandError::NotSeated)?
            .clone();
        let orphaned =
            view.seats.len() == 1 && view.leader == self.me.0 && !self.presence.is_quorate();
        if !(orphaned || self.is_stranded(now)) {
            return Err(CommandError::HasQuorum);
        }
        if let Some(offer) = &self.offer {
            return Ok(Regrouping::Follow(offer.ticket.clone()));
        }
        self.trace(Trace::Rare("regroup"));
        let charter = (view.charter.name.clone(), view.charter.ask);
        let successor = Self::found(now, self.who.clone(), self.random.fork(), charter, Some(self));
        let ticket = successor.invite(addresses).expect("a founder holds its ticket");
        self.send_to_members(now, &Message::Regrouped(ticket));
        Ok(Regrouping::Found(Box::new(successor)))
    }

    /// Whether we reach no quorum, and have knocked in vain for a member who does.
    pub(super) fn is_stranded(&self, now: Time) -> bool {
        !self.presence.is_quorate() && self.seeker.is_stranded(now, self.presence.round_trip())
    }

    /// Whether a quorum was in touch when we last looked.
    pub fn has_quorum(&self) -> bool {
        self.presence.is_quorate()
    }

    /// Tells the person again of a successor that they could not get into, if it still answers.
    pub fn renew_offer(&mut self) {
        self.offer = None;
    }

    /// Asks through whoever last offered this call to `relative`, if we are getting nowhere.
    pub fn renew_ticket(&mut self, now: Time, relative: &Self) {
        let offered = relative.offer.as_ref().map(|offer| &offer.ticket);
        let fresh = offered.filter(|it| it.call() == self.call && self.seeker.ticket() != Some(it));
        // A seated peer drops its ticket, and would take the same one up again without end.
        let stuck = self.refusal.is_some() && self.seeker.ticket().is_some();
        if let Some(ticket) = fresh.filter(|_| stuck) {
            self.rejoin(now, ticket);
        }
    }

    /// Takes over what `relative` knows of people's addresses and of tickets, to find the missing
    /// again and be let in by them.
    pub fn inherit(&mut self, relative: &Self) {
        self.tickets.inherit(&relative.tickets);
        for (device, address) in &relative.notes.addresses {
            self.notes.addresses.entry(*device).or_insert(*address);
        }
        self.save_notes();
    }

    /// Stops taking part, because the person has gone on to another call. If that is a relative
    /// that won, `merge` leads the others there.
    pub fn retire(&mut self, now: Time, merge: Option<Ticket>) {
        if let Some(ticket) = merge {
            self.send_to_members(now, &Message::Merge(ticket));
        }
        self.links.set_gates(&[]);
        (self.retired, self.stirred) = (true, true);
    }

    /// Asks this call's people to expel those of `barred` that it does not bar yet. They are asked,
    /// not told: else anyone could evict a member by regrouping alone and coming back.
    pub fn unite_bars(&mut self, now: Time, barred: &[DeviceId]) -> Bars {
        let Some(view) = self.view().cloned() else { return Bars::Asking };
        let mut bars = Bars::United;
        for device in barred.iter().filter(|device| !view.barred.contains(device)) {
            if self.polls.times_spared(device) > 0 {
                return Bars::Declined;
            }
            let name = view
                .seat(device)
                .map(|seat| &seat.name)
                .or(view.absentee(device).map(|gone| &gone.name));
            let name = name
                .cloned()
                .unwrap_or_else(|| format!("{device:.8}").parse().expect("hex is a name"));
            self.move_to_expel(now, *device, name);
            bars = Bars::Asking;
        }
        bars
    }

    /// A member has gone on to a relative, and says to follow. It can take no further key here, so
    /// a takeover, which would make it deaf to us, waits until we have had time to get there.
    pub(super) fn handle_merge(&mut self, now: Time, ticket: Ticket) {
        if let Campaign::Idle { until } = &mut self.round.campaign {
            *until = (*until).max(now + 2 * REPEAT_EVERY);
        }
        self.tickets.learn(ticket.secret.clone());
        self.outputs.push_back(Output::Merge(ticket));
    }

    /// Keeps the first successor on offer, for as long as it goes on answering.
    pub(super) fn handle_offer(&mut self, now: Time, ticket: Ticket) {
        match &mut self.offer {
            Some(offer) if offer.ticket.call() == ticket.call() => {
                (offer.ticket, offer.heard_at) = (ticket, now)
            }
            Some(offer) if now - offer.heard_at < 3 * REPEAT_EVERY => {}
            _ => self.offer = Some(Offer { ticket, heard_at: now, shown: false }),
        }
    }

    /// Tells the person of a successor, once this call has no quorum to go on with.
    pub(super) fn show_offer(&mut self, now: Time) {
        self.offer.take_if(|offer| now - offer.heard_at > GUEST_LIFE);
        let stranded = self.is_stranded(now) && self.intent.is_in();
        let Some(offer) = &mut self.offer else { return };
        if !std::mem::replace(&mut offer.shown, stranded) && stranded {
            let successor = offer.ticket.call();
            self.emit(Event::RegroupOffered { successor });
        }
    }

    /// Knocks at the gate of our oldest ancestor, where anybody who is not with us was.
    pub(super) fn scout(&mut self, now: Time, view: &View) {
        let Some((root, _)) = view.charter.ancestors.last() else { return };
        if now < self.scout.due || !self.intent.is_in() || self.record.is_none() {
            return;
        }
        let here = |device: &DeviceId| {
            self.presence.seats().iter().any(|seat| seat.device == *device && seat.in_touch)
        };
        let missing = self.notes.addresses.iter().filter(|(device, _)| !here(device));
        let mut missing: Vec<_> = missing.map(|(_, address)| *address).collect();
        self.scout.lead = self.scout.lead.or(self.links.stray_source(now));
        missing.extend(self.scout.lead.filter(|lead| !missing.contains(lead)));
        (self.scout.due, self.scout.turn) = (now + ms(200), self.scout.turn + 1);
        let turn = self.scout.turn + usize::from(self.me.1.0[0]);
        if let Some(address) = missing.get(turn % missing.len().max(1)) {
            self.links.knock(now, *root, *address, &wire::encode(&None::<Application>));
        }
    }

    /// What we tell a possible relative that has knocked.
    pub(super) fn kin(&self, view: &View, binding: Digest, knocker: Option<DeviceId>) -> Kin {
        let start = |at: usize| view.tickets.get(at).and_then(|key| key.0.first_chunk().copied());
        let seat = knocker.and_then(|knocker| view.index(&knocker));
        Kin {
            voucher: self.tickets.oldest_open(view).map(|it| it.key().sign(VOUCHER, &binding)),
            tickets: std::array::from_fn(|at| start(at).or(start(0)).unwrap_or_default()),
            misses_you: seat.is_some_and(|seat| !self.presence.reach(seat).in_touch),
        }
    }

    /// Whether a stranger holds one of our tickets. It could then have a seat here for the asking,
    /// so its word is as good as a member's.
    pub(super) fn is_vouched_for(&self, binding: Digest, answer: &Answer) -> bool {
        self.view().zip(answer.kin.and_then(|kin| kin.voucher)).is_some_and(|(view, voucher)| {
            !view.charter.ask
                && !view.barred.contains(&answer.device)
                && view.tickets.iter().any(|ticket| ticket.signed(VOUCHER, &binding, &voucher))
        })
    }

    /// A member whom we trust has answered from another call of the same descent.
    pub(super) fn handle_relative(&mut self, now: Time, from: SocketAddr, answer: &Answer) {
        self.seeker.handle_heard(now, from);
        let secret = answer.kin.and_then(|kin| self.tickets.like(&kin.tickets));
        let can_seat_us = answer.quorate || answer.kin.is_some_and(|kin| kin.misses_you);
        let secret = secret.or(self.seeker.ticket().map(|ticket| &ticket.secret)).cloned();
        let secret = secret.unwrap_or_else(|| TicketSecret::new(&mut self.random));
        let ticket =
            Ticket::new(answer.call, secret, answer.view, [Contact::new(&answer.device, from)]);
        let Some(view) = self.view().filter(|_| self.record.is_some()).cloned() else {
            match can_seat_us {
                _ if !self.intent.is_in() || self.seeker.is_sponsored(now) => {}
                true => self.outputs.push_back(Output::Redirect(ticket)),
                false => self.refuse(Refusal::CutOff),
            }
            return;
        };
        // The original goes before all successors; then the later parting, the nearer, the lower id.
        let theirs = match answer.verdict {
            Verdict::Regrouped { parted_at, depth } => {
                (Reverse(parted_at), usize::from(depth), answer.call)
            }
            _ => (Reverse(ViewNumber(u32::MAX)), 0, answer.call),
        };
        let ancestors = &view.charter.ancestors;
        let wins = ancestors.last().is_some_and(|(_, parted_at)| {
            theirs < (Reverse(*parted_at), ancestors.len(), self.call)
        });
        if self.presence.is_quorate() {
            if wins && answer.quorate && self.intent.is_in() {
                self.outputs.push_back(Output::Merge(ticket));
            }
        } else if can_seat_us {
            self.handle_offer(now, ticket);
        }
    }
}
