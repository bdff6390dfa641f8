//! Showing a [trail](crate::trail) to those who missed a recovery or a merge, and following one.

use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Incarnation, Time};
use muster_consensus::{Request, SignedRecovery};
use muster_keys::Holder;
use muster_net::{Net, Work};

use super::{Close, Membership};
use crate::message::{Answer, Message};
use crate::record::RecordItem;
use crate::trail::{Progress, Stage, Stretch, Tracker};
use crate::{Absentee, Ending, Event, Lead, Output, Passage, Trace, View, ViewNumber};

impl Membership {
    /// Gives `heir` our trail, and the way on from the `closed` view that `deed` makes.
    pub(super) fn leave_trail(&self, heir: &mut Self, closed: &View, deed: SignedRecovery) {
        let Some(history) = &self.history else { return };
        let stretch = Stretch::new(history, &self.keeper.archive, closed, Some(deed));
        heir.keeper.archive.inherit(&self.keeper.archive, self.branch_id, stretch.after());
        heir.trail = self.trail.followed_by(stretch);
    }

    /// Keeps the end of `old`, from which the person has come, if it has voted to go here.
    pub fn keep_vote_of(&mut self, old: &Self) {
        let is_voted = old.heading().is_some_and(|it| it.to == self.branch_id);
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
        gate: BranchId,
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
                    && !self.plan_refuses(&straggler.0, request.pass.as_ref())
                    && pass.is_some_and(|(post, pass)| post.admits(pass, &straggler.0))
        };
        let shown = self.trail.end_of(
            &self.keeper.archive,
            gate,
            &straggler.0,
            self.last_place(view, &straggler.0).unwrap_or(view),
        );
        let shown = shown.filter(|_| self.trail.closes(gate) || may_enter());
        shown.is_some_and(|it| met || request.is_signed(it.charter()))
            && self.meet_as_stranger(now, net, straggler, from)
    }

    /// The last view that had a place for `device`, if `view` bars it and we can show the way from view 1.
    fn last_place(&self, view: &View, device: &DeviceId) -> Option<&View> {
        let history =
            self.history.as_ref().filter(|it| it.first().0 == 1 && view.barred.contains(device))?;
        Some(history.at(ViewNumber(history.departure(device)?.0 - 1))?)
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
        branch_id: BranchId,
        have: ViewNumber,
    ) {
        let device = self.stragglers.get(&asker.1).unwrap_or(&asker.0);
        let last_place = self.last_place(view, device);
        let way = match last_place
            .zip(self.history.as_ref())
            .filter(|_| branch_id == self.branch_id)
        {
            Some((last, history)) => history.at(have).map(|known| {
                vec![Stage { legs: history.plan(&[], known, None, last.number.next()), deed: None }]
            }),
            None => self.trail.way_from(
                &self.keeper.archive,
                (branch_id, have),
                device,
                last_place.unwrap_or(view),
            ),
        };
        let message = match way {
            Some(way) if self.trail.closes(branch_id) || branch_id == self.branch_id => {
                Message::Close(Close::Way(branch_id, way))
            }
            // A vote to merge is a view of the asker's own branch.
            Some(mut way) => Message::Legs(way.remove(0).legs, Vec::new()),
            None => return,
        };
        self.send(now, net, asker.1, message);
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
                self.knock_at(now, net, [from]);
            }
            return false;
        }
        let trip = self.presence.round_trip();
        let tracker = self.tracker.get_or_insert(Tracker::new(now, trip, None));
        let progress = tracker.handle_answer(now, trip, (answer.device, answer.branch_id));
        let is_patient = tracker.is_patient(now);
        match progress {
            Progress::Arrived(first) => {
                self.notes.stay.note_recovery(first.branch_id(), first.stay_of(&self.me.0));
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

    /// Sets out for the successor of a recovery that we have signed, whose `first` view keeps a seat for us.
    pub(super) fn track_to(&mut self, now: Time, first: Arc<View>) {
        self.tracker = Some(Tracker::new(now, self.presence.round_trip(), Some(first)));
        self.seeker.start_over();
    }

    fn ask_the_way(&mut self, now: Time, net: &mut dyn Net, guide: Incarnation) {
        let Some(tracker) = &mut self.tracker else { return };
        tracker.handle_asked(now);
        let reached = self.history.as_ref().map(|own| tracker.reached(own.view()));
        let (branch_id, have) =
            reached.map_or((self.branch_id, ViewNumber(0)), |it| (it.branch_id(), it.number));
        self.send(now, net, guide, Message::Close(Close::Whither(branch_id, have)));
    }

    /// Follows as much as is proven of a `way` that begins in `branch_id`, if we have asked for one.
    pub(super) fn handle_way(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &Arc<View>,
        guide: Incarnation,
        (branch_id, way): (BranchId, &[Stage]),
    ) {
        let start = self.tracker.as_ref().map(|it| it.reached(view).clone());
        let Some(start) = start.filter(|it| it.branch_id() == branch_id) else { return };
        if let [Stage { deed: Some(deed), .. }] = way
            && self.handle_done(now, net, deed.recovery.hash(), deed.signatures.clone())
        {
            return;
        }
        let mut reached = start.clone();
        for stage in way {
            let Some(next) = stage.follow(reached.clone()) else { break };
            let passages = stage.passages(std::mem::replace(&mut reached, next));
            for Passage { view, made_by, .. } in &passages {
                let steps = made_by.iter().map(|(_, certified)| &certified.step);
                self.book.record(view, steps.flat_map(|it| it.hang_ups(view.branch_id())));
            }
            if !passages.is_empty() {
                self.emit(Event::FilledIn(passages));
            }
        }
        if reached == start {
            return;
        }
        if reached.barred.contains(&self.me.0) {
            return self.end(Ending::Expelled);
        } else if reached.branch_id() != branch_id {
            self.trace(Trace::Rare("trail"));
            if !self.intent.wants_in() {
                return self.end(Ending::Left);
            }
            self.seeker.start_over();
        }
        let trip = self.presence.round_trip();
        self.tracker.iter_mut().for_each(|it| it.handle_proven(now, trip, reached.clone()));
        self.ask_the_way(now, net, guide);
    }

    /// Keeps a stretch that a member hands on to us, as a keeper.
    pub(super) fn keep_stretch(&mut self, view: &View, stretch: Stretch) {
        if self.trail.keep(view, stretch) {
            self.save(RecordItem::Trail(self.trail.clone()), None);
        }
    }
}
