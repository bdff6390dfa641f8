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
use crate::limits::{MAX_ANCESTORS, MAX_DROPPED};
use crate::message::{Answer, Application, Message, Verdict};
use crate::step::forget_oldest;
use crate::ticket::{Contact, TicketSecret};
use crate::tuning::GUEST_LIFE;
use crate::{
    Absentee, Charter, CommandError, Content, Event, KeyEvent, Name, Output, Seat, Ticket, Trace,
    View, ViewNumber,
};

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
            charter.ancestors = [(old.call(), old.number)]
                .into_iter()
                .chain(old.charter.ancestors.iter().copied())
                .take(MAX_ANCESTORS)
                .collect();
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

    /// Takes over what `relative` knows of people's addresses and of tickets, to find the missing
    /// again and be let in by them.
    pub fn inherit(&mut self, relative: &Self) {
        self.tickets.inherit(&relative.tickets);
        for (device, address) in &relative.notes.addresses {
            self.notes.addresses.entry(*device).or_insert(*address);
        }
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

    /// Keeps the first successor on offer, for as long as it goes on answering.
    pub(super) fn handle_offer(&mut self, now: Time, ticket: Ticket) {
        match &mut self.offer {
            Some(offer) if offer.ticket.call() == ticket.call() => {
                (offer.ticket, offer.heard_at) = (ticket, now)
            }
            Some(_) => {}
            None => self.offer = Some(Offer { ticket, heard_at: now, shown: false }),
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

    /// Knocks at the gate of our oldest ancestor, where one of its members who never followed was.
    pub(super) fn scout(&mut self, now: Time, view: &View) {
        let Some((root, _)) = view.charter.ancestors.last() else { return };
        let (due, turn) = self.seeker.scouting;
        if now >= due {
            let missing = view.absent.iter().filter(|gone| gone.since == ViewNumber::default());
            let addresses: Vec<_> =
                missing.filter_map(|gone| self.notes.addresses.get(&gone.device)).collect();
            self.seeker.scouting = (now + ms(400), turn + 1);
            if let Some(address) =
                addresses.get((turn + usize::from(self.me.1.0[0])) % addresses.len().max(1))
            {
                self.links.knock(now, *root, **address, &wire::encode(&None::<Application>));
            }
        }
    }

    /// A member whom we trust has answered from another call of the same descent.
    pub(super) fn handle_relative(&mut self, now: Time, from: SocketAddr, answer: &Answer) {
        self.seeker.handle_heard(now, from);
        let secret = self.view().and_then(|view| self.tickets.oldest_open(view));
        let secret = secret.or(self.seeker.ticket().map(|ticket| &ticket.secret)).cloned();
        let secret = secret.unwrap_or_else(|| TicketSecret::new(&mut self.random));
        let ticket =
            Ticket::new(answer.call, secret, answer.view, [Contact::new(&answer.device, from)]);
        let Some(view) = self.view().filter(|_| self.record.is_some()).cloned() else {
            if self.intent.is_in() {
                self.outputs.push_back(Output::Redirect(ticket));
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
        } else if answer.quorate {
            self.handle_offer(now, ticket);
        }
    }
}
