//! Showing a [trail](crate::trail) to those who missed a closing or a merge, and following one.

use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{CallId, DeviceId, Incarnation, Time, wire};
use muster_consensus::{Request, SignedClosing};
use muster_keys::Holder;
use muster_net::{Door, Net, Work};

use super::serving::FAR_VIEWS;
use super::{Close, Membership};
use crate::history::Leg;
use crate::message::{Answer, Message};
use crate::record::RecordItem;
use crate::trail::{Progress, Stretch, Tracker};
use crate::{Absentee, Ending, Lead, Output, Trace, View, ViewNumber};

impl Membership {
    /// Gives `heir` our trail, and the way on from the `closed` view that `deed` makes.
    pub(super) fn leave_trail(&self, heir: &mut Self, closed: &View, deed: SignedClosing) {
        let Some(history) = &self.history else { return };
        let stretch = Stretch::new(history, &self.keeper.archive, closed, Some(deed));
        heir.keeper.archive.inherit(&self.keeper.archive, self.call, stretch.after());
        heir.trail = self.trail.followed_by(stretch);
    }

    /// Keeps the end of `old`, from which the person has come, if it has voted to go here.
    pub fn keep_vote_of(&mut self, old: &Self) {
        let is_voted = old.heading().is_some_and(|it| it.to == self.call);
        let Some(history) = old.history.as_ref().filter(|_| is_voted) else { return };
        if old.has_had_company() {
            let last = history.view();
            self.trail.set_merge(Stretch::new(history, &old.keeper.archive, last, None), last);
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
    pub(super) fn meet_straggler(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        gate: CallId,
        request: &Request,
        from: SocketAddr,
    ) -> bool {
        let straggler = (request.claim.device, request.claim.incarnation);
        let met = self.stragglers.get(&straggler.1) == Some(&straggler.0);
        let Some(view) = self.view() else { return false };
        // Whoever would be turned away here must be offered a Regroup, which a vote would hide.
        let pass = self.post.as_ref().zip(request.pass.as_ref());
        let may_enter = || {
            view.seat(&straggler.0).is_some()
                || view.dropped(&straggler.0)
                || !self.shuts_out(&straggler.0)
                    && pass.is_some_and(|(post, pass)| post.admits(pass, &straggler.0))
        };
        let shown = self.trail.end_of(gate, &straggler.0, view);
        let shown = shown.filter(|it| it.deed().is_some() || may_enter());
        shown.is_some_and(|it| met || request.is_signed(it.charter()))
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
        self.stragglers.retain(|peer, _| self.presence.contact(peer).is_some());
        met && *self.stragglers.entry(peer).or_insert(device) == device
    }

    /// Whether `peer` is in a call that this one succeeds, or that succeeds this one.
    pub(super) fn is_straggler(&self, peer: &Incarnation) -> bool {
        self.stragglers.contains_key(peer)
    }

    pub(super) fn show_trail(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        asker: Holder,
        call: CallId,
        have: ViewNumber,
    ) {
        let device = self.stragglers.get(&asker.1).unwrap_or(&asker.0);
        let Some(stretch) = self.trail.end_of(call, device, view) else { return };
        if stretch.deed().is_none() {
            let legs = stretch.from(have).map(|rest| vec![Leg::Chain(rest.chain())]);
            let views = legs.map(|legs| Message::Legs(legs, Vec::new()));
            return views.into_iter().for_each(|views| self.send(now, net, asker.1, views));
        }
        let piece = match stretch.from(have) {
            Some(first) => Some(Close::Trail(self.trail.onward(first, device, view))),
            None => self.legs_to(stretch, have).map(|legs| Close::Approach(call, legs)),
        };
        piece.into_iter().for_each(|piece| self.send(now, net, asker.1, Message::Close(piece)));
    }

    /// Part of the way from view `have` to where `stretch` begins.
    fn legs_to(&self, stretch: &Stretch, have: ViewNumber) -> Option<Vec<Leg>> {
        let views = self.keeper.archive.closed(stretch.charter().call)?.read(have, FAR_VIEWS)?;
        let legs = views.plan(&[], views.at(have)?, None, stretch.after().min(views.view().number));
        Some(legs).filter(|legs| !legs.is_empty())
    }

    /// Takes an answer from a successor, and follows if a trail has led there. False if only the
    /// person can decide.
    pub(super) fn track(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        from: SocketAddr,
        answer: &Answer,
    ) -> bool {
        if !answer.has_trail {
            // A knock at a channel's gate names nobody, and so is shown none. One at ours may be.
            let is_rested = net.pace(now, Work::Pressing).is_zero();
            if answer.bearer.is_some() && self.tracker.is_none() && is_rested {
                net.knock(
                    now,
                    self.call,
                    Door::Known(from),
                    &wire::encode(&self.seeker.application()),
                );
            }
            return false;
        }
        let trip = self.presence.round_trip();
        let tracker = self.tracker.get_or_insert(Tracker::new(now, trip, None));
        let progress = tracker.handle_answer(now, trip, answer.call);
        let is_patient = tracker.is_patient(now);
        match progress {
            Progress::Arrived(first) => {
                // The answerer may be anybody, so only the view is believed.
                let way = self.ticket_to(from, answer).without_secret();
                let mut ticket = way.proven_from(first.number, first.print());
                ticket.asks = first.charter.ask;
                self.outputs.push_back(Output::Lead(Lead::Trail(ticket)));
            }
            Progress::Ask => {
                self.meet_as_stranger(now, net, (answer.device, answer.incarnation), from);
                self.ask_the_way(now, net, answer.incarnation);
            }
            Progress::Wait => {}
        }
        is_patient
    }

    /// Sets out for the successor of a closing that we have signed, whose `first` view keeps a seat for us.
    pub(super) fn track_to(&mut self, now: Time, first: Arc<View>) {
        self.tracker = Some(Tracker::new(now, self.presence.round_trip(), Some(first)));
        self.seeker.start_over();
    }

    fn ask_the_way(&mut self, now: Time, net: &mut dyn Net, guide: Incarnation) {
        let Some(tracker) = &mut self.tracker else { return };
        tracker.handle_asked(now);
        let reached = self.history.as_ref().map(|own| tracker.reached(own.view()));
        let (call, have) = reached.map_or((self.call, ViewNumber(0)), |it| (it.call(), it.number));
        self.send(now, net, guide, Message::Close(Close::Whither(call, have)));
    }

    pub(super) fn handle_trail(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &Arc<View>,
        guide: Incarnation,
        trail: Vec<Stretch>,
    ) {
        let Some(start) = self.reached(view) else { return };
        if let [only] = &trail[..]
            && let Some(deed) = only.deed()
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
        Some(self.tracker.as_ref()?.reached(view).clone())
    }

    fn go_on_from(&mut self, now: Time, net: &mut dyn Net, guide: Incarnation, reached: Arc<View>) {
        if let Some(tracker) = &mut self.tracker {
            tracker.handle_proven(now, self.presence.round_trip(), reached);
        }
        self.ask_the_way(now, net, guide);
    }

    /// Keeps a stretch that a member hands on to us, as a keeper.
    pub(super) fn keep_stretch(&mut self, view: &View, stretch: Stretch) {
        if self.trail.keep(view, stretch) {
            self.save(RecordItem::Trail(self.trail.clone()), None);
        }
    }
}
