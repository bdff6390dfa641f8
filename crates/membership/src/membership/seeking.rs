//! Knocking: how a newcomer, a restarted peer, a dropped one and a cut-off one all get back in.
//!
//! Every knock carries a signed request and a key package, so the first packet that gets through
//! starts the vote. A cut-off member asks even before it knows that it was dropped. If it was not,
//! the request changes nothing.

mod asking_around;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use muster_consensus::{Claim, OpenTickets, Request, key_package_digest};
use muster_link::{Digest, Time, wire};
use serde_bytes::ByteBuf;

use super::Membership;
use super::leaving::Intent;
use crate::knocking::{Bout, Doors};
use crate::lookout::Lookout;
use crate::message::{Answer, Application, Verdict};
use crate::presence::Reach;
use crate::tuning::{REPEAT_EVERY, UNREACHABLE_AFTER, request_every};
use crate::{Ending, Refusal, Ticket, View, ViewNumber};

/// At how many of those who have left a peer knocks when it gets nowhere.
const LATE_LEAVERS: usize = 2;

#[derive(Default)]
pub(super) struct Seeker {
    /// The ticket that the person gave.
    ticket: Option<Ticket>,
    /// What a member that refused our voucher has open.
    pub open_tickets: OpenTickets,
    /// The person gave that ticket, and no peer.
    pub by_hand: bool,
    application: Option<Application>,
    /// The newest view that a member has told us to base our request on.
    basis: ViewNumber,
    bout: Option<Bout>,
    /// Which neighbours have been asked, and when.
    around: Lookout,
    /// We slept, and knock until then although nothing seems wrong.
    doubt_until: Time,
    seeking_since: Option<Time>,
    /// Our view when a member with a quorum first answered from a later one, and when that was.
    outrun: Option<(ViewNumber, Time)>,
    /// The last request for a seat that left, and when it last had a chance of being taken up.
    pub outstanding: Option<(Arc<Request>, Time)>,
}

impl Seeker {
    pub fn application(&self) -> Option<&Application> {
        self.application.as_ref()
    }

    pub fn ticket(&self) -> Option<&Ticket> {
        self.ticket.as_ref()
    }

    pub fn is_knocking(&self) -> bool {
        self.bout.is_some()
    }

    /// Knocks afresh, with no regard to who has answered so far.
    pub fn start_over(&mut self) {
        self.bout = None;
    }

    /// Whether we have knocked for long enough to say that no member with a quorum answers.
    pub fn is_stranded(&self, now: Time, round_trip: Duration) -> bool {
        self.bout.as_ref().is_some_and(|bout| !bout.is_sponsored(now))
            && self.seeking_since.is_some_and(|since| now - since > REPEAT_EVERY + 2 * round_trip)
    }

    /// Whether a member with a quorum is looking after our request.
    pub fn is_sponsored(&self, now: Time) -> bool {
        self.bout.as_ref().is_some_and(|bout| bout.is_sponsored(now))
    }

    /// Whether nobody whom we believe has answered for a while.
    pub fn is_unanswered(&self, now: Time) -> bool {
        self.bout.as_ref().is_some_and(|bout| bout.unanswered_for(now) > REPEAT_EVERY)
    }

    /// For how long we have stayed at view `number`, though told that the call is past it.
    pub fn outrun_for(&self, now: Time, number: ViewNumber) -> Duration {
        self.outrun.filter(|(ours, _)| *ours == number).map_or(Duration::ZERO, |(_, at)| now - at)
    }

    /// Notes an answer from another call.
    pub fn handle_heard(&mut self, now: Time, from: SocketAddr) {
        if let Some(bout) = &mut self.bout {
            bout.handle_answer(now, from, REPEAT_EVERY);
        }
    }

    pub fn handle_sleep(&mut self, now: Time) {
        self.doubt_until = now + REPEAT_EVERY;
        self.start_over();
    }
}

impl Membership {
    /// Asks for a seat with `ticket`, also after hanging up.
    pub fn rejoin(&mut self, now: Time, ticket: &Ticket) {
        self.notice_sleep(now);
        if self.seeker.ticket.as_ref().is_none_or(|old| old.secret != ticket.secret) {
            (self.seeker.application, self.seeker.open_tickets) = Default::default();
        }
        self.tickets.learn(ticket.secret.clone());
        self.seeker.basis = self.seeker.basis.max(ticket.issued);
        let old = self.seeker.ticket.replace(ticket.clone());
        if old.as_ref() != Some(ticket) {
            self.seeker.by_hand = false;
            if self.record.is_none() {
                self.catch_up.forget_unproven();
            }
        }
        if old.is_none_or(|old| !old.addresses().eq(ticket.addresses())) {
            self.seeker.start_over();
            self.refusal
                .take_if(|refusal| matches!(refusal, Refusal::Unreachable | Refusal::NoCall));
        }
        if matches!(self.intent, Intent::Leaving { .. }) {
            self.set_intent(Intent::Rejoining);
        }
        self.stirred = true;
    }

    pub(super) fn seek(&mut self, now: Time) {
        if self.is_stand_in() || self.ended {
            return;
        }
        let view = self.view().cloned();
        let seated = view.as_ref().is_some_and(|view| view.seat_of(self.me).is_some());
        // Members who have dropped us still answer on their links, so to reach them proves little.
        let level = |seat: &Reach| seat.status.view <= self.number();
        let back = self.seeker.bout.is_none() || self.presence.has_quorum(level);
        let settled = self.presence.is_quorate() && back && now >= self.seeker.doubt_until;
        let listed = view.as_ref().is_none_or(|view| view.seat(&self.me.0).is_some());
        if seated && settled {
            (self.seeker.bout, self.seeker.seeking_since) = Default::default();
            (self.seeker.ticket, self.seeker.basis) =
                (self.seeker.ticket.take().filter(|_| !self.intent.is_in()), ViewNumber::default());
            match self.key.lost {
                true => self.renew_application(now, view.as_deref()),
                false => self.seeker.application = None,
            }
        } else if self.intent.is_in() || listed {
            self.renew_application(now, view.as_deref());
            self.seeker.seeking_since.get_or_insert(now);
            self.knock(now, view.as_deref(), seated);
        } else {
            self.seeker.seeking_since = None;
        }
        self.ask_around(now);
    }

    /// Signs a new request, unless the one that we have still says what we want.
    fn renew_application(&mut self, now: Time, view: Option<&View>) {
        // A leaver that must lead after a restart needs a seat and the key to do it with.
        let wants_seat = self.intent.is_in() || (self.round.campaign.is_ours() && !self.has_key());
        // A seat in a view that we cannot believe would only be a silent one.
        let wants_seat = wants_seat && !self.is_unproven(now);
        let rekey = self.key.lost;
        let seat = view.and_then(|view| {
            view.seat(&self.me.0)
                .map(|seat| seat.since)
                .or(view.absentee(&self.me.0).map(|gone| gone.since))
        });
        let serves = |application: &Application| {
            let claim = &application.request.claim;
            application.key_package.is_empty() != wants_seat
                && claim.rekey == rekey
                && Some(claim.basis) >= seat
        };
        if self.seeker.application.as_ref().is_some_and(serves) {
            return;
        }
        let key_package = if wants_seat { self.key.keyring.key_package() } else { Vec::new() };
        let claim = Claim {
            device: self.me.0,
            incarnation: self.me.1,
            key: self.voter.key().clone(),
            name: self.who.name.clone(),
            kind: self.who.kind,
            basis: self.number().max(self.seeker.basis),
            key_package: key_package_digest(&key_package),
            rekey,
        };
        let mut request =
            Request::new(self.call, claim, &self.who.identity, self.voucher_to_ask_with());
        request.pass = self.post.as_ref().map(|post| post.pass.clone());
        self.seeker.application = Some(Application {
            request: Arc::new(request),
            key_package: Arc::new(ByteBuf::from(key_package)),
        });
        self.seeker.start_over();
    }

    fn knock(&mut self, now: Time, view: Option<&View>, seated: bool) {
        let bout = self.seeker.bout.get_or_insert_with(|| Bout::new(now, self.me.1));
        if bout.is_due(now) {
            // A cut-off member has nothing to ask of those on its own side.
            let cut_off = seated && !self.presence.is_quorate();
            let beside_us = |device| {
                cut_off
                    && self
                        .presence
                        .seats()
                        .iter()
                        .any(|seat| seat.device == device && seat.in_touch)
            };
            let named = self.seeker.ticket.iter().flat_map(Ticket::addresses);
            let mut doors = Doors {
                likely: Vec::new(),
                others: Vec::new(),
                spare_the_rest: self.presence.is_thin(),
            };
            let belongs = |who| view.is_none_or(|it| it.seat(who).is_some() || it.dropped(who));
            let known = self.notes.addresses.iter();
            for (device, address) in known.filter(|(who, _)| belongs(*who) && !beside_us(**who)) {
                let leads = view.is_some_and(|view| view.leader == *device);
                if leads { &mut doors.likely } else { &mut doors.others }.push(*address);
            }
            let leader = doors.likely.first().copied();
            doors.likely.extend(named.filter(|address| Some(*address) != leader));
            doors.likely.extend(self.neighbours.typed());
            let payload = wire::encode(&self.seeker.application);
            // Members who have moved still send to us, which shows where they are. And one who left
            // lately may have joined again, and be the only member in reach.
            let guesses = bout.may_follow_stray(now).then(|| {
                let absent = view.iter().flat_map(|view| view.absent.iter().rev());
                let left = absent.filter(|gone| !gone.dropped).take(LATE_LEAVERS);
                let left = left.filter_map(|gone| self.notes.addresses.get(&gone.device).copied());
                left.chain(self.scout.lead.take().or(self.links.stray_source(now)))
                    .collect::<Vec<_>>()
            });
            let turn = bout.take_turn(now, doors, self.presence.round_trip());
            for to in turn.into_iter().chain(guesses.unwrap_or_default()) {
                self.links.knock(now, self.call, to, &payload);
            }
            if self.intent.is_in() {
                self.seeker.outstanding =
                    self.seeker.application.as_ref().map(|sent| (sent.request.clone(), now));
            }
        }
        let (next_at, unheard) = (bout.next_at(), bout.unanswered_for(now) > UNREACHABLE_AFTER);
        let in_vain = bout.unsponsored_for(now) > UNREACHABLE_AFTER
            && !self.presence.is_quorate()
            && self.seeker.ticket.is_some();
        self.wake_by(next_at);
        if self.intent.is_in() && !unheard && self.is_unproven(now) {
            return self.refuse(Refusal::Unproven);
        }
        match !seated && self.intent.is_in() {
            true if unheard => self.refuse(Refusal::Unreachable),
            true if in_vain && self.refusal.is_none() => self.refuse(Refusal::CutOff),
            _ => {}
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        binding: Digest,
        payload: &[u8],
    ) {
        let Some(answer) = Answer::open(binding, payload)
            .filter(|answer| answer.device != self.me.0 && !self.revoked(&answer.device))
        else {
            return;
        };
        if let Some(notice) = answer.notice {
            return self.handle_own_notice(notice);
        }
        if answer.bearer.is_some() && self.post.is_some() {
            self.handle_bearer(now, from, &answer);
            if answer.call != self.call || self.is_stand_in() {
                return;
            }
        }
        let view = self.view().cloned();
        let familiar = view.as_ref().is_some_and(|view| {
            view.seat(&answer.device).is_some() || view.dropped(&answer.device)
        });
        let issuer = self.seeker.ticket().is_some_and(|it| it.is_by(&answer.device));
        let known = familiar || issuer || self.is_vouched_for(now, &answer);
        if answer.call != self.call {
            if known {
                self.handle_relative(now, from, &answer);
            }
            return;
        }
        // To heed a false verdict costs time, which whoever sits on that path can take anyway.
        let heeded = known
            || self.catch_up.referred_to == Some(from)
            || self.seeker.ticket().is_some_and(|ticket| ticket.leads_to(from));
        if familiar && answer.quorate && answer.view <= self.number() {
            self.catch_up.forget_unproven();
        }
        // Anybody may have news that we can verify.
        let useful = match view {
            Some(_) => heeded || answer.view > self.number(),
            None => heeded && answer.verdict == Verdict::Proceed,
        };
        if useful
            && !self.catch_up.is_unhelpful(now, &answer.incarnation)
            && self.presence.meet(
                now,
                &mut self.links,
                (answer.device, answer.incarnation),
                Some(from),
            )
        {
            self.handle_sign(answer.incarnation, answer.view);
            self.links.probe(now, &answer.incarnation);
            view.iter().for_each(|view| self.arrange_links(now, view));
        }
        if heeded {
            self.handle_verdict(now, view.as_deref(), from, &answer);
        }
    }

    fn handle_verdict(
        &mut self,
        now: Time,
        view: Option<&View>,
        from: SocketAddr,
        answer: &Answer,
    ) {
        let (number, has_twin) = (self.number(), self.has_twin(now));
        if answer.quorate && answer.view > number {
            self.seeker.outrun =
                self.seeker.outrun.filter(|it| it.0 == number).or(Some((number, now)));
        }
        let unproven = self.is_unproven(now);
        let Some(bout) = &mut self.seeker.bout else { return };
        let (proceeds, again) =
            (answer.verdict == Verdict::Proceed, request_every(self.links.uplink()));
        let sponsored = bout.is_sponsored(now);
        bout.handle_answer(now, from, if proceeds { again } else { again / 3 });
        if proceeds && !sponsored && !unproven {
            // Our fetches so far may have been turned away.
            self.catch_up.tries = 0;
        }
        let outdated = |ours: &Application| ours.request.claim.basis < answer.view;
        let asked_with = self.seeker.application.as_ref().and_then(|ours| ours.request.voucher);
        let fits = self.seeker.ticket.as_ref().and(self.notes.vouchers.like(&answer.open_tickets));
        match answer.verdict {
            Verdict::Proceed | Verdict::Wait if unproven => {}
            Verdict::Proceed | Verdict::Wait if answer.quorate => {
                // A leaver passes on its own wish, and so must go on until it has met a quorum.
                // Nor can the subject of our vote to expel lead, so the others must be found.
                let can_lead = !self.voter.acceptor().doubted().contains(&answer.device);
                let looked_after = proceeds && self.intent.is_in() && can_lead;
                bout.sponsored_until = if looked_after { now + 2 * again } else { now };
                self.refusal.take_if(|_| self.intent.is_in());
            }
            // We must see for ourselves whether it is our twin that has the seat.
            Verdict::Stale if has_twin => {}
            Verdict::Stale if self.seeker.application().is_some_and(outdated) => {
                (self.seeker.basis, self.seeker.application) = (answer.view, None);
            }
            // We have a voucher that it would take, and may have sent that since.
            Verdict::Refused(Refusal::Cancelled) if fits.is_some() => {
                self.seeker.open_tickets = answer.open_tickets;
                self.seeker.application.take_if(|_| fits != asked_with);
            }
            Verdict::Refused(refusal) if self.intent.is_in() && !sponsored => {
                self.handle_refusal(view, refusal, answer.quorate)
            }
            _ => {}
        }
    }

    /// One member's word ends a newcomer's attempt. A member needs a certificate to be put out.
    fn handle_refusal(&mut self, view: Option<&View>, refusal: Refusal, quorate: bool) {
        let belongs =
            view.is_some_and(|view| view.seat(&self.me.0).is_some() || view.dropped(&self.me.0));
        let for_good = matches!(refusal, Refusal::Barred | Refusal::Revoked);
        // A cut-off member may not know of the newest ticket.
        let refusal = if quorate || for_good { refusal } else { Refusal::CutOff };
        self.refuse(refusal);
        if !belongs && (for_good || matches!(refusal, Refusal::Cancelled | Refusal::Denied)) {
            self.end(Ending::Refused(refusal));
        }
    }
}
