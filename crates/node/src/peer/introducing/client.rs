//! Staying listed with one introducer, and asking it.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{DeviceId, Digest, Random, Time, Window, ms, wire};
use muster_link::{Hail, Transmit};
use muster_net::Alias;
use muster_org::{Card, Issuer, Notices, Summary};

use super::carriage::Receipts;
use super::directory::{MAX_FOUND, SHORTEST_TURN};
use super::parcel::Parcel;
use super::session::{
    End, Envelope, IntroSession, IntroducerReply, IntroducerRequest, Lookup, Sighting,
};
use crate::{Contact, Way};

/// The first wait for a reply. That after a knock grows to a third of the silence so far.
const RETRY: Duration = ms(400);
/// An address that is silent is tried this often, or once a turn if turns were longer.
const PATIENCE: Duration = ms(20_000);
/// One that the device depends on is also hailed this often, however long it has been silent. A knock
/// is eight times as long.
const EAGERLY: Duration = ms(800);
/// A peer that answers so many hails, and no knock, holds no card of ours.
const HAILS: u8 = 5;
/// After so many requests with no reply, the introducer has probably restarted.
const TRIES: u32 = 4;
/// A carrier is asked at least this often, since a NAT commonly keeps a hole open for 30 s.
const KEEP_OPEN: Duration = ms(20_000);

/// Why an address is asked.
#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    /// A person named it, so it is tried for as long as it is silent.
    Chosen,
    /// The LAN shows a carrier there.
    Nearby,
    /// It asks us.
    AskedBack,
    /// It has asked us to, then.
    Beckoned(super::beckoning::Beckon, Time),
}

impl Reason {
    /// Whether the device would ask there, even if it had never been asked.
    pub fn is_own_choice(self) -> bool {
        matches!(self, Self::Chosen | Self::Nearby)
    }
}

pub struct Client {
    pub address: SocketAddr,
    pub reason: Reason,
    /// Who has last proved itself there, and whether it carried. These outlast a session.
    pub device: Option<DeviceId>,
    pub carries: Option<bool>,
    pub issuer: Issuer,
    /// How many hails have been answered there since its last reply.
    hails: u8,
    /// When it is next hailed, and whether the last hail has yet to be answered.
    hail_at: Option<Time>,
    is_hailed: bool,
    /// What it last said.
    pub found: Vec<SocketAddr>,
    pub apart: Vec<Sighting>,
    shares_channel: Option<bool>,
    line: Option<Introducer>,
    due: Time,
    /// The first try without a reply, of the present question and of any.
    waiting_since: Option<Time>,
    silent_since: Option<Time>,
    turn: Duration,
}

struct Introducer {
    session: IntroSession,
    /// Once it has proved that.
    introducer: Option<DeviceId>,
    /// One past the last request's number, and the first number whose reply would be news.
    next: u64,
    open_from: u64,
    unanswered: u32,
    /// Whether it may see us at another address since its last reply.
    is_in_doubt: bool,
    asked_at: Time,
    round_trip: Duration,
    /// Where it sees us, if it carries.
    outside: Option<SocketAddr>,
    /// The same, of the session that this replaces.
    was_seen_at: Option<SocketAddr>,
    receipts: Receipts,
    parcels: Box<Window>,
}

impl Client {
    pub fn new(address: SocketAddr, reason: Reason) -> Self {
        let (device, carries, hails, hail_at, is_hailed, silent_since) = Default::default();
        let (found, apart, shares_channel, line, due, waiting_since) = Default::default();
        Self {
            address,
            reason,
            device,
            carries,
            issuer: Issuer::Unknown,
            hails,
            hail_at,
            is_hailed,
            found,
            apart,
            shares_channel,
            line,
            due,
            waiting_since,
            silent_since,
            turn: SHORTEST_TURN,
        }
    }

    /// Forgets the session, and all that it said.
    pub fn start_afresh(&mut self) {
        let (device, carries) = (self.device, self.carries);
        *self = Self { device, carries, ..Self::new(self.address, self.reason) };
    }

    /// Since when a reply has been awaited.
    pub fn silent_since(&self) -> Option<Time> {
        self.silent_since
    }

    /// Whether it has a session, and has missed one request at most.
    pub fn is_working(&self) -> bool {
        self.line.as_ref().is_some_and(|line| line.introducer.is_some() && line.unanswered <= 2)
    }

    /// Whether the device may be out of its calls until this one answers: it has carried, or it may be
    /// a carrier and the device `has_none` that works.
    pub fn is_vital(&self, has_none: bool) -> bool {
        let may_carry = self.reason == Reason::Chosen && has_none && self.hails < HAILS;
        self.carries.map_or(may_carry, |carries| carries && self.reason.is_own_choice())
    }

    pub fn is_silent(&self, now: Time) -> bool {
        let has_stopped = |line: &Introducer| line.receipts.have_stopped(now, line.round_trip);
        self.silent_since.is_some_and(|since| now - since >= RETRY)
            || self.line.as_ref().is_some_and(has_stopped)
    }

    /// Some peer answers there, so it is asked at once. Anybody can forge this, so each hail earns one try.
    pub fn handle_hail_reply(&mut self, now: Time) {
        if std::mem::take(&mut self.is_hailed) {
            self.hails = self.hails.saturating_add(1);
            self.handle_new_way(now);
        }
    }

    /// A session holds for one address of ours, which the introducer may no longer see.
    pub fn handle_new_way(&mut self, now: Time) {
        self.line.iter_mut().for_each(|line| line.is_in_doubt = true);
        self.due = now;
    }

    pub fn is_hailing(&self) -> bool {
        self.hail_at.is_some()
    }

    /// Fills the long waits between the tries of one that [`Self::is_vital`]. Gives the hail that is
    /// due, unless it is time to [`Self::ask`].
    pub fn hail(&mut self, now: Time, is_vital: bool) -> Option<Transmit> {
        self.hail_at = is_vital.then_some(now + EAGERLY);
        self.is_hailed |= now < self.due;
        (now < self.due).then(|| Hail::default().send(self.address))
    }

    pub fn due(&self) -> Time {
        self.hail_at.map_or(self.due, |at| at.min(self.due))
    }

    pub fn is_answered(&self) -> bool {
        self.line.as_ref().is_some_and(|line| line.introducer.is_some())
    }

    /// Whether it carried for us in a session that this one replaces, and has yet to prove itself again.
    pub fn is_returning(&self) -> bool {
        self.line.as_ref().is_some_and(|it| it.introducer.is_none() && it.was_seen_at.is_some())
    }

    /// Whether it is known to be on none of our channels.
    pub fn is_elsewhere(&self) -> bool {
        self.is_answered() && self.shares_channel == Some(false)
    }

    pub fn is_revoked(&self, notices: &Notices) -> bool {
        self.line.as_ref().and_then(|line| line.introducer).is_some_and(|it| notices.revokes(&it))
    }

    pub fn is_lost(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now - since > PATIENCE)
    }

    pub fn awaits(&self, envelope: &Envelope) -> bool {
        self.line.as_ref().is_some_and(|line| line.session.id == envelope.id)
    }

    /// The question has changed, and somebody is waiting for the answer.
    pub fn hurry(&mut self, now: Time) {
        if let Some(line) = self.line.as_mut().filter(|line| line.introducer.is_some()) {
            line.open_from = line.next;
        }
        (self.due, self.waiting_since) = (now, None);
    }

    /// Whether a new session is wanted. A carrier that has fallen silent may have restarted, or see us at
    /// a new address.
    pub fn needs_knock(&self, now: Time) -> bool {
        self.line
            .as_ref()
            .is_none_or(|it| it.is_in_doubt || it.receipts.have_stopped(now, it.round_trip))
    }

    /// The request that is due, if there is a session.
    pub fn ask(
        &mut self,
        now: Time,
        number: u64,
        question: &Lookup,
        card: &Card,
        notices: &Notices,
    ) -> Option<Transmit> {
        let silence = now - *self.waiting_since.get_or_insert(now);
        self.silent_since.get_or_insert(now);
        self.due = now + (silence / 3).clamp(RETRY, PATIENCE.max(self.turn));
        self.line.take_if(|line| line.unanswered == TRIES);
        let line = self.line.as_mut()?;
        let request = match line.introducer {
            None => IntroducerRequest::Prove(line.session.prove(card).into()),
            Some(_) => IntroducerRequest::Ask(question.clone(), notices.summary()),
        };
        let bytes = line.session.seal(number, &request);
        (line.next, line.unanswered, line.asked_at) = (number + 1, line.unanswered + 1, now);
        self.due = now + RETRY * line.unanswered;
        Some(Transmit { to: self.address, bytes })
    }

    /// Takes the answer to a knock.
    pub fn handle_offer(&mut self, now: Time, binding: Digest, payload: &[u8]) -> Option<()> {
        let offer = wire::decode(payload).filter(|_| self.needs_knock(now))?;
        let was_seen_at = self.line.take().and_then(|line| line.outside);
        let session = IntroSession::new(End::Client, &offer, binding);
        let (introducer, next, open_from, unanswered) = Default::default();
        let (asked_at, round_trip, outside, receipts) = Default::default();
        let parcels = Window::new(0).into();
        self.line = Some(Introducer {
            session,
            introducer,
            next,
            open_from,
            unanswered,
            is_in_doubt: false,
            asked_at,
            round_trip,
            outside,
            was_seen_at,
            receipts,
            parcels,
        });
        self.due = now;
        Some(())
    }

    /// `None` if it is no fresh reply of a proven introducer. Otherwise which notices that holds, if it says.
    pub fn handle_reply(
        &mut self,
        now: Time,
        envelope: &Envelope,
        card: &Card,
        notices: &Notices,
        random: &mut Random,
    ) -> Option<Option<Summary>> {
        let line =
            self.line.as_mut().filter(|it| (it.open_from..it.next).contains(&envelope.number))?;
        let (wait, held) = match (line.session.open(envelope)?, line.introducer) {
            (IntroducerReply::Prove(proof), None) => {
                // One check for each request that we have sent.
                line.open_from = line.next;
                line.introducer = Some(line.session.check(&proof, card, notices)?);
                self.issuer = proof.issuer();
                (line.outside, self.device) = (line.was_seen_at, line.introducer);
                (Duration::ZERO, None)
            }
            (IntroducerReply::Found { findings, again_in_s, held }, Some(device))
                if !notices.revokes(&device) =>
            {
                self.found = findings.addresses.into_iter().take(MAX_FOUND).collect();
                self.apart = findings.apart.into_iter().take(MAX_FOUND).collect();
                line.outside = findings.carrier.as_ref().map(|carrier| carrier.outside);
                self.carries = Some(line.outside.is_some());
                if let Some(carrier) = findings.carrier {
                    let aliases = self.apart.iter().map(|it| it.who).chain(carrier.named);
                    self.found.extend(aliases.take(2 * MAX_FOUND).map(Alias::address));
                }
                self.turn = Duration::from_secs(again_in_s.into()).max(SHORTEST_TURN);
                self.shares_channel = Some(findings.shares_channel);
                // Devices that were switched on together drift apart.
                let wait = self.turn * (500 + random.below(1_000) as u32) / 1_000;
                (line.outside.map_or(wait, |_| wait.min(KEEP_OPEN)), Some(held))
            }
            _ => return None,
        };
        if envelope.number + 1 == line.next {
            line.round_trip = now - line.asked_at;
        }
        line.receipts.hear(now, true);
        (line.open_from, line.unanswered, line.is_in_doubt) = (line.next, 0, false);
        (self.due, self.waiting_since) = (now + wait, None);
        (self.silent_since, self.hails, self.hail_at, self.is_hailed) = Default::default();
        Some(held)
    }

    /// Asks again within `wait`.
    pub fn ask_within(&mut self, now: Time, wait: Duration) {
        self.due = self.due.min(now + wait);
    }

    /// Where it sees us, if it carries.
    pub fn outside(&self) -> Option<SocketAddr> {
        self.line.as_ref()?.outside
    }

    /// Whether it carries, and has not fallen silent. One that has is asked whether it still knows us.
    pub fn is_carrying(&mut self, now: Time) -> bool {
        let Some(line) = self.line.as_ref().filter(|line| line.outside.is_some()) else {
            return false;
        };
        let has_stopped = line.receipts.have_stopped(now, line.round_trip);
        if has_stopped && self.waiting_since.is_none() {
            self.due = now;
        }
        !has_stopped
    }

    /// The datagram for this carrier that takes `transmit` to `party`.
    pub fn wrap(
        &mut self,
        now: Time,
        number: u64,
        party: Alias,
        transmit: Transmit,
    ) -> Option<Transmit> {
        let (line, is_voice) = (self.line.as_mut()?, transmit.is_voice());
        let parcel = Parcel::Datagram {
            party,
            wants_receipt: line.receipts.ask(now),
            bytes: transmit.bytes,
        };
        self.seal(number, &parcel, is_voice)
    }

    pub fn seal(&self, number: u64, parcel: &Parcel, is_voice: bool) -> Option<Transmit> {
        let bytes = parcel.seal(&self.line.as_ref()?.session, number, is_voice);
        Some(Transmit { to: self.address, bytes })
    }

    /// The introducer, if it has proved itself and is not revoked.
    pub fn contact(&self, notices: &Notices) -> Option<Contact> {
        let line = self.line.as_ref()?;
        let device = line.introducer.filter(|it| !notices.revokes(it))?;
        Some(Contact { device, way: Way::Introducer(line.session.id) })
    }

    pub fn unwrap(&mut self, now: Time, envelope: &Envelope) -> Option<Parcel> {
        let line = self.line.as_mut().filter(|line| line.introducer.is_some())?;
        Parcel::open(&line.session, envelope, &mut line.parcels).inspect(|parcel| {
            line.receipts.hear(now, matches!(parcel, Parcel::Receipt | Parcel::Unknown(_)))
        })
    }
}
