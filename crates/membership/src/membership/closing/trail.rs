//! Leading those who missed a closing to its successor: the dropped, and signers who restarted.
//!
//! The signers keep the closed call's last views and its deed. Whoever still knocks at that call
//! checks them from its own view on, a message at a time, and then follows unasked, as it would have
//! returned. Those who have merged keep the last views too, and the newest says where they went.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{CallId, DeviceId, Incarnation, Time, ms, wire};
use muster_consensus::{MAX_ANCESTORS, Request, SignedClosing};
use muster_keys::Holder;
use muster_net::{Door, Net, Work};

use super::{Close, Membership};
use crate::history::Leg;
use crate::limits::BATCH_BYTES;
use crate::membership::serving::FAR_VIEWS;
use crate::message::{Answer, Message};
use crate::record::{RecordItem, Stretch, Trail};
use crate::tuning::REPEAT_EVERY;
use crate::{Absentee, Ending, Lead, Output, Trace, View, ViewNumber};

/// How long a trail is asked for before the person is told of a successor that is not proven.
const TRAIL_PATIENCE: Duration = ms(1_500);
/// A trail keeps more stretches than a view has ancestors, up to so many and so many bytes in all.
/// In a call of two each restart is a closing.
const MAX_STRETCHES: usize = 32;
const TRAIL_BYTES: usize = 56 * 1024;

/// Our search for a trail.
pub(super) struct Tracking {
    /// Until when the person is not told. That is put off for as long as the trail leads on.
    patient_until: Time,
    ask_at: Time,
    /// The last view that it has proven, in our call or a successor.
    reached: Option<Arc<View>>,
}

impl Membership {
    /// Gives `heir` our trail, and the way on from the `closed` view that `deed` makes.
    pub(super) fn leave_trail(&self, heir: &mut Self, closed: &View, deed: SignedClosing) {
        let Some(history) = &self.history else { return };
        let stretch = Stretch::new(history, &self.keeper.archive, closed, Some(deed));
        heir.keeper.archive.inherit(&self.keeper.archive, self.call, stretch.after);
        let closed = self.trail.iter().filter(|it| it.deed.is_some());
        let mut trail: Trail = closed.cloned().chain([stretch]).collect();
        trim(&mut trail);
        heir.trail = trail;
    }

    /// Keeps the end of `old`, from which the person has come, if it has voted to go here.
    pub fn keep_vote_of(&mut self, old: &Self) {
        let is_voted = old.heading().is_some_and(|it| it.to == self.call);
        let Some(history) = old.history.as_ref().filter(|_| is_voted) else { return };
        if old.has_had_company() {
            self.trail.retain(|it| it.deed.is_some());
            self.trail.push(Stretch::new(history, &old.keeper.archive, history.view(), None));
            self.save(RecordItem::Trail(self.trail.clone()), None);
        }
    }

    /// Whether anybody else may come back to this branch.
    fn has_had_company(&self) -> bool {
        let has_been_here = |gone: &Arc<Absentee>| gone.dropped && gone.since > ViewNumber(0);
        self.view().is_some_and(|it| it.seats.len() > 1 || it.absent.iter().any(has_been_here))
    }

    /// Opens a link to one who knocks at a closed call's `gate`, so that it can ask for the trail.
    /// False if we have none for it.
    pub(in crate::membership) fn meet_straggler(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        gate: CallId,
        request: &Request,
        from: SocketAddr,
    ) -> bool {
        let straggler = (request.claim.device, request.claim.incarnation);
        let met = self.closings.stragglers.get(&straggler.1) == Some(&straggler.0);
        let shown = self.stretch_for(&straggler.0, gate);
        shown.is_some_and(|it| met || request.is_signed(&it.charter))
            && self.meet_as_stranger(now, net, straggler, from)
    }

    /// The other end of a link between a straggler and a signer is in another call. Under its own name,
    /// it would pass for a restart of its seat here, with a vote to give, and its view for one of ours.
    fn meet_as_stranger(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (device, peer): Holder,
        from: SocketAddr,
    ) -> bool {
        let met = self.presence.meet(now, net, (DeviceId(peer.0), peer), Some(from));
        self.closings.stragglers.retain(|peer, _| self.presence.contact(peer).is_some());
        met && *self.closings.stragglers.entry(peer).or_insert(device) == device
    }

    /// Whether `peer` is in a call that this one succeeds, or that succeeds this one.
    pub(in crate::membership) fn is_straggler(&self, peer: &Incarnation) -> bool {
        self.closings.stragglers.contains_key(peer)
    }

    pub(super) fn show_trail(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        asker: Holder,
        call: CallId,
        have: ViewNumber,
    ) {
        let device = self.closings.stragglers.get(&asker.1).unwrap_or(&asker.0);
        let Some(stretch) = self.stretch_for(device, call) else { return };
        if stretch.deed.is_none() {
            let legs = stretch.from(have).map(|rest| vec![Leg::Chain(rest.chain())]);
            let views = legs.map(|legs| Message::Legs(legs, Vec::new()));
            return views.into_iter().for_each(|views| self.send(now, net, asker.1, views));
        }
        let piece = match stretch.from(have) {
            Some(first) => Some(Close::Trail(self.trail_from(first, device))),
            None => self.legs_to(stretch, have).map(|legs| Close::Approach(call, legs)),
        };
        piece.into_iter().for_each(|piece| self.send(now, net, asker.1, Message::Close(piece)));
    }

    /// `first`, and the stretches after it that `asker` may see and that fit in the message.
    fn trail_from(&self, first: Stretch, asker: &DeviceId) -> Trail {
        let later = self.trail.iter().skip_while(|it| it.charter != first.charter).skip(1);
        let mut bytes = wire::encode(&first).len();
        let later = later.take_while(|it| {
            bytes += wire::encode(it).len();
            it.deed.is_some()
                && bytes < 2 * BATCH_BYTES
                && self.stretch_for(asker, it.charter.call).is_some()
        });
        let later = Vec::from_iter(later.cloned());
        [vec![first], later].concat()
    }

    /// Part of the way from view `have` to where `stretch` begins.
    fn legs_to(&self, stretch: &Stretch, have: ViewNumber) -> Option<Vec<Leg>> {
        let views = self.keeper.archive.closed(stretch.charter.call)?.read(have, FAR_VIEWS)?;
        let legs = views.plan(views.at(have)?, None, stretch.after.min(views.view().number));
        Some(legs).filter(|legs| !legs.is_empty())
    }

    /// The end of `call`, if `asker` may see it. One who has no place here sees only a closing that
    /// it signed.
    fn stretch_for(&self, asker: &DeviceId, call: CallId) -> Option<&Stretch> {
        let stretch = self.trail.iter().find(|it| it.charter.call == call)?;
        let belongs = self.view().is_some_and(|it| it.seat(asker).is_some() || it.dropped(asker));
        let mut roll = stretch.deed.iter().flat_map(|deed| &deed.closing.roll);
        let signed = roll.any(|entry| entry.seat.device == *asker);
        (belongs || signed).then_some(stretch)
    }

    /// Takes an answer from a successor, and follows if a trail has led there. False if only the
    /// person can decide.
    pub(in crate::membership) fn track(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        from: SocketAddr,
        answer: &Answer,
    ) -> bool {
        if !answer.has_trail {
            // A knock at a channel's gate names nobody, and so is shown none. One at ours may be.
            let is_rested = net.pace(now, Work::Pressing).is_zero();
            if answer.bearer.is_some() && self.closings.tracking.is_none() && is_rested {
                net.knock(
                    now,
                    self.call,
                    Door::Known(from),
                    &wire::encode(&self.seeker.application()),
                );
            }
            return false;
        }
        let way = self.ticket_to(from, answer).without_secret();
        let patient_until = now + self.trail_patience();
        let fresh = Tracking { patient_until, ask_at: now, reached: None };
        let tracking = self.closings.tracking.get_or_insert(fresh);
        let is_first = |view: &Arc<View>| view.call() == answer.call && view.number.0 == 1;
        if let Some(first) = tracking.reached.clone().filter(is_first) {
            // The answerer may be anybody, so only the view is believed.
            let mut ticket = way.proven_from(first.number, first.print());
            ticket.asks = first.charter.ask;
            tracking.patient_until = patient_until;
            self.outputs.push_back(Output::Lead(Lead::Trail(ticket)));
            return true;
        }
        let patient = now < tracking.patient_until;
        if now >= tracking.ask_at {
            // Old disks can close a call twice, so the way so far may not be the answerer's.
            tracking.reached.take_if(|_| !patient);
            self.meet_as_stranger(now, net, (answer.device, answer.incarnation), from);
            self.ask_the_way(now, net, answer.incarnation);
        }
        patient
    }

    /// Sets out for the successor of a closing that we have signed, whose `first` view keeps a seat for us.
    pub(super) fn track_to(&mut self, now: Time, first: Arc<View>) {
        let (patient_until, reached) = (now + self.trail_patience(), Some(first));
        self.closings.tracking = Some(Tracking { patient_until, ask_at: now, reached });
        self.seeker.start_over();
    }

    /// Whether `device` has a seat in a successor that a trail has proven.
    pub(in crate::membership) fn is_on_trail(&self, device: &DeviceId) -> bool {
        let reached = self.closings.tracking.as_ref().and_then(|it| it.reached.as_ref());
        reached.is_some_and(|view| view.seat(device).is_some())
    }

    /// Whether a trail is being followed.
    pub(in crate::membership) fn is_tracking(&self) -> bool {
        self.closings.tracking.is_some()
    }

    fn trail_patience(&self) -> Duration {
        TRAIL_PATIENCE + 4 * self.presence.round_trip()
    }

    fn ask_the_way(&mut self, now: Time, net: &mut dyn Net, guide: Incarnation) {
        let own = (self.call, self.number());
        let Some(tracking) = &mut self.closings.tracking else { return };
        let patient = now < tracking.patient_until;
        tracking.ask_at = now + if patient { REPEAT_EVERY } else { TRAIL_PATIENCE };
        let (call, have) = tracking.reached.as_ref().map_or(own, |it| (it.call(), it.number));
        self.send(now, net, guide, Message::Close(Close::Whither(call, have)));
    }

    pub(super) fn handle_trail(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &Arc<View>,
        guide: Incarnation,
        trail: Trail,
    ) {
        let Some(start) = self.reached(view) else { return };
        if let [Stretch { deed: Some(deed), .. }] = &trail[..]
            && self.handle_done(now, net, deed.closing.hash(), deed.signatures.clone())
        {
            return;
        }
        // A later stretch may not reach back to its call's first view, and is then asked for.
        let firsts = trail.iter().scan(start, |view, stretch| {
            *view = stretch.follow(view.clone())?;
            Some(view.clone())
        });
        let Some(first) = firsts.last() else { return };
        self.trace(Trace::Rare("trail"));
        if first.barred.contains(&self.me.0) {
            self.end(Ending::Expelled);
        } else if !self.intent.wants_in() {
            self.end(Ending::Left);
        } else {
            self.seeker.start_over();
            self.go_on_from(now, net, guide, first);
        }
    }

    pub(super) fn handle_approach(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &Arc<View>,
        guide: Incarnation,
        call: CallId,
        legs: &[Leg],
    ) {
        let needs = legs.first().and_then(Leg::needs);
        let start = self.reached(view).filter(|it| (it.call(), Some(it.number)) == (call, needs));
        let last = start.and_then(|start| legs.iter().try_fold(start, |it, leg| leg.follow(&it)));
        if let Some(last) = last.filter(|last| Some(last.number) > needs) {
            self.go_on_from(now, net, guide, last);
        }
    }

    /// How far a trail has led from our `view`, if we are asking for one.
    fn reached(&self, view: &Arc<View>) -> Option<Arc<View>> {
        Some(self.closings.tracking.as_ref()?.reached.as_ref().unwrap_or(view).clone())
    }

    fn go_on_from(&mut self, now: Time, net: &mut dyn Net, guide: Incarnation, reached: Arc<View>) {
        let patient_until = now + self.trail_patience();
        if let Some(tracking) = &mut self.closings.tracking {
            tracking.reached = Some(reached);
            if now < tracking.patient_until {
                tracking.patient_until = patient_until;
            }
        }
        self.ask_the_way(now, net, guide);
    }

    /// Keeps a stretch that a member hands on to us, as a keeper.
    pub(super) fn keep_stretch(&mut self, view: &View, stretch: Stretch) {
        let age = |it: &Stretch| {
            let mut ancestors = view.charter.ancestors.iter();
            ancestors.position(|(call, _)| *call == it.charter.call).unwrap_or(MAX_ANCESTORS)
        };
        let trail = &mut self.trail;
        if stretch.deed.is_some() && trail.iter().all(|it| it.charter != stretch.charter) {
            trail.push(stretch);
            trail.sort_by_key(|it| Reverse(age(it)));
            trim(trail);
            self.save(RecordItem::Trail(self.trail.clone()), None);
        }
    }
}

/// Lets the oldest stretches go that there is no room for.
fn trim(trail: &mut Trail) {
    while trail.len() > MAX_STRETCHES
        || trail.len() > MAX_ANCESTORS && wire::encode(trail).len() > TRAIL_BYTES
    {
        trail.remove(0);
    }
}
