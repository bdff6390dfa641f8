//! One branch of a call: its links, its membership and its media, and the traffic between the three.

mod line;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Incarnation, Random, Time, Turns, ms};
use muster_link::Links;
use muster_media::{Frame, Media, MediaEvent};
use muster_membership::{
    Ending, Event, KeyEvent, Lead, Membership, Output, Trace, View, ViewNumber, Who,
};
use muster_net::LinkEvent;
use muster_notes::{Courier, Porter};

pub(super) use self::line::Line;
use super::audience::{Audience, Stale};
use super::call::{Consent, Overlap};
use super::{Action, extras};

/// How long a call counts as changing, and how long a newcomer's first frames may take to arrive.
const CHANGE: Duration = ms(400);
/// The patience of a crowded call while it changes.
const CROWDED_PATIENCE: Duration = ms(4);

pub(super) struct Branch {
    pub links: Links,
    pub membership: Membership,
    pub media: Media,
    pub courier: Courier,
    pub porter: Porter,
    pub role: Role,
    /// When it will be, if the person has left it.
    pub given_up_at: Option<Time>,
    /// What membership has found, for the call to act on.
    leads: VecDeque<Lead>,
    /// Its successor, if the peer has been past that one's first view and is there no longer.
    pub outlived: Option<BranchId>,
    /// The person has founded another since they were in it, and so no longer asks to return.
    pub is_forsaken: bool,
    /// They have been told that it has ended. It is held only for its vote.
    pub is_let_go: bool,
    /// Its newest key, if it has had one.
    key: Option<KeyAge>,
    /// The revoked who have been shown their notices, since we left them behind here.
    told: Vec<DeviceId>,
    /// Notices from its members, for the peer to collect.
    pub learnt: Vec<crate::Notice>,
    /// Optional messages from its members, likewise.
    pub extras: Vec<(Incarnation, Vec<u8>)>,
    /// Where the plan has turned somebody away, likewise.
    pub turned_away: Vec<SocketAddr>,
    /// The bars of its newest view, until the peer has collected them.
    pub new_bars: Option<Arc<Vec<DeviceId>>>,
    /// The views that were committed during a trial, for the record, should the trial succeed.
    untold: Vec<(Time, Event)>,
    output_turns: Turns,
    event_turns: Turns,
    /// Whether anybody at this device can hear what it plays.
    pub listening: bool,
    /// Whether it is a trial whose people have yet to vote on our bars. We play none of them meanwhile.
    pub awaits_bars: bool,
    pub audience: Audience,
    /// Whether the person was last told that they are held back.
    held: bool,
    writing: bool,
    /// How it has ended.
    pub ending: Option<Ending>,
    changing_until: Time,
    /// Until when somebody who has just got a seat may be waiting to be heard, or to hear.
    expects_until: Time,
    /// Until when somebody may be knocking: this device, or another at its door.
    knocks_until: Time,
    repose: Repose,
}

/// What has happened in a branch since the peer came to [rest](super::resting).
#[derive(Clone, Copy, PartialEq)]
enum Repose {
    /// Nothing, and this is its next timer.
    Still(Time),
    /// It has taken a datagram or a frame.
    Touched,
    /// Something that other parts may have to act on.
    Stirred,
}

/// What a branch is to the person.
pub(super) enum Role {
    /// They are in it, or at its door, or have hung up there.
    Own,
    /// It is neither shown nor spoken in. Members of our own branch, whose view this is, are heard
    /// through it if they have moved first.
    Tried(Option<Arc<View>>),
    /// They have moved on. If the peer tries to go back, it is tried as it is.
    Left {
        successor: BranchId,
        /// When, and the successor's view then.
        since: (Time, ViewNumber),
        /// Whether votes alone lead from here to the successor, so that the others may follow.
        leads: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum KeyAge {
    Present,
    /// The person has moved on, and it is from before the peer tried to go back.
    LeftBehind,
}

/// What the branches of one call have in common.
#[derive(Default)]
pub(super) struct Shared {
    pub consent: Consent,
    overlap: Overlap,
}

impl Branch {
    pub fn new(membership: Membership, links: Links, who: &Who, random: Random) -> Self {
        let incarnation = links.incarnation();
        let media = Media::new(who.identity.clone(), incarnation, who.probe, random);
        Self {
            links,
            membership,
            media,
            courier: Courier::new((who.identity.device(), incarnation)),
            porter: Porter::default(),
            role: Role::Tried(None),
            given_up_at: None,
            leads: VecDeque::new(),
            outlived: None,
            is_forsaken: false,
            is_let_go: false,
            key: None,
            told: Vec::new(),
            learnt: Vec::new(),
            extras: Vec::new(),
            turned_away: Vec::new(),
            new_bars: None,
            untold: Vec::new(),
            output_turns: Turns::default(),
            event_turns: Turns::default(),
            awaits_bars: false,
            listening: true,
            audience: Audience::default(),
            held: false,
            writing: false,
            ending: None,
            changing_until: Time::default(),
            expects_until: Time::default(),
            knocks_until: Time::default(),
            repose: Repose::Stirred,
        }
    }

    pub fn id(&self) -> BranchId {
        self.membership.branch_id()
    }

    /// Has the membership do something for which it needs the links.
    pub fn lend<R>(&mut self, act: impl FnOnce(&mut Membership, &mut Links) -> R) -> R {
        act(&mut self.membership, &mut self.links)
    }

    pub fn poll_lead(&mut self) -> Option<(BranchId, Lead)> {
        Some((self.id(), self.leads.pop_front()?))
    }

    pub fn is_shown(&self) -> bool {
        matches!(self.role, Role::Own) && !self.is_over()
    }

    /// What the person has not been told of this branch while it was not theirs.
    pub fn standing(&self, now: Time) -> impl Iterator<Item = Action> + use<> {
        let (id, status) = (self.id(), self.membership.status(now));
        let view = status.saved_view().cloned();
        let events = view.map(Event::View).into_iter().chain([Event::Phase(status.phase)]);
        events.chain(status.refusal.map(Event::Refused)).map(move |it| Action::Event(id, it))
    }

    pub fn line(&self) -> Line<'_> {
        Line::of(&self.membership, &self.role, self.awaits_bars)
    }

    /// The branch whose audio this one carries, as the application knows it.
    pub fn heard_as(&self) -> Option<BranchId> {
        match self.role {
            Role::Own => Some(self.id()),
            Role::Tried(_) => None,
            Role::Left { successor, .. } => Some(successor),
        }
    }

    /// Shows each revoked device that we leave behind here its notice.
    pub fn tell_revoked(&mut self, now: Time) {
        for revoked in self.membership.revoked_listeners() {
            if !self.told.contains(&revoked.device) {
                self.told.push(revoked.device);
                self.membership.tell_revoked(now, &mut self.links, &revoked);
            }
        }
    }

    /// What has arrived is handled first, so that the frames to pass on leave with this one.
    pub fn speak(
        &mut self,
        now: Time,
        frame: &Frame,
        began: Time,
        shared: &mut Shared,
        actions: &mut VecDeque<Action>,
    ) -> Result<(), Stale> {
        self.touch();
        self.work(now, shared, actions);
        let fresh = self.audience.admits(began);
        if !self.is_over() && self.line().is_open() {
            self.shut_out(now);
            let links = &mut self.links;
            let stale = fresh.is_err().then(|| self.audience.view_at(began));
            let is_left = matches!(self.role, Role::Left { .. });
            let outgrown = is_left.then(|| self.audience.outgrown()).flatten();
            match stale.into_iter().chain(outgrown).min() {
                None => self.media.speak(now, links, frame),
                Some(view) => self.media.speak_late(now, links, frame, view),
            }
        }
        fresh
    }

    /// Whether the person's talk would go to anybody here, at least once they have pressed. It does
    /// not in one that they have hung up, or have left before their seat came.
    pub fn carries_talk(&self) -> bool {
        let is_open = match self.role {
            Role::Own => self.membership.is_off_hook(),
            _ => self.line().is_open() && self.audience.outgrown() != Some(ViewNumber::default()),
        };
        is_open && !self.is_over()
    }

    /// Whether it has had the microphone since `time`.
    pub fn has_heard_since(&self, time: Time) -> bool {
        self.audience.since <= time
    }

    /// Call before media seals any frame.
    fn shut_out(&mut self, now: Time) {
        let is_shut_out = |device: &DeviceId| !self.membership.may_hear(device);
        self.media.to_let_back(is_shut_out).iter().for_each(|it| self.audience.let_back(now, it));
        self.media.shut_out(now, is_shut_out);
    }

    /// See [`Links::handle_datagram`].
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &mut [u8]) -> bool {
        let is_taken = self.links.handle_datagram(now, from, datagram);
        if is_taken {
            self.touch();
        }
        is_taken
    }

    fn touch(&mut self) {
        if !self.is_touched() {
            self.repose = Repose::Touched;
        }
    }

    pub fn is_touched(&self) -> bool {
        !matches!(self.repose, Repose::Still(_))
    }

    pub fn come_to_rest(&mut self) {
        self.repose = Repose::Still(self.poll_timeout());
    }

    /// [`Self::poll_timeout`], while the peer rests.
    pub fn resting_timeout(&self) -> Time {
        if let Repose::Still(due) = self.repose { due } else { self.poll_timeout() }
    }

    /// Does what [`Self::pump`] would, as long as only voice and pulses have come. False if that is not so.
    pub fn pass_voice(
        &mut self,
        now: Time,
        shared: &mut Shared,
        actions: &mut VecDeque<Action>,
    ) -> bool {
        if self.repose == Repose::Touched {
            self.work(now, shared, actions);
        }
        if self.repose == Repose::Touched {
            self.transmit(now, actions);
            self.come_to_rest();
        }
        matches!(self.repose, Repose::Still(due) if now < due)
    }

    pub fn handle_saved(&mut self, now: Time, saved: bool) {
        self.writing = false;
        self.membership.handle_saved(now, &mut self.links, saved);
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.media.handle_timeout(now, &mut self.links);
        self.links.handle_timeout(now);
    }

    pub fn poll_timeout(&self) -> Time {
        let others = self.links.poll_timeout().into_iter().chain(self.media.poll_timeout());
        let others =
            others.chain(self.given_up_at.filter(|_| matches!(self.role, Role::Left { .. })));
        others.chain(self.courier.poll_timeout()).fold(self.membership.poll_timeout(), Time::min)
    }

    /// From the first knock until the call has changed, every wait delays somebody's first word.
    pub fn prompt_timeout(&self, now: Time) -> Option<Time> {
        let due = || {
            self.links.poll_timeout().into_iter().fold(self.membership.poll_timeout(), Time::min)
        };
        (now < self.changing_until.max(self.knocks_until) && !self.media.is_crowded()).then(due)
    }

    /// Whether hellos, keys and first frames are read as they come. A device that is short of
    /// processor time would only wait longer for each wake.
    fn expects(&self, now: Time) -> bool {
        now < self.expects_until && self.links.pressure(now).lag.is_zero()
    }

    /// See [`Media::patience`].
    pub fn patience(&self, now: Time, heard: usize) -> Option<Duration> {
        if now < self.changing_until && self.media.is_crowded() {
            Some(CROWDED_PATIENCE)
        } else if self.expects(now) {
            Some(Duration::ZERO)
        } else {
            self.media.patience(now, heard)
        }
    }

    /// See [`Media::packets_that_may_wait`].
    pub fn packets_that_may_wait(&self, now: Time) -> Option<usize> {
        self.media.packets_that_may_wait(now).filter(|_| !self.expects(now))
    }

    /// Lets the three layers work until all are idle. Datagrams come last, so that a trace always
    /// precedes what it announces.
    pub fn pump(&mut self, now: Time, shared: &mut Shared, actions: &mut VecDeque<Action>) {
        self.work(now, shared, actions);
        if self.membership.awaits_press() && self.is_shown() && shared.consent.warn(now) {
            actions.push_back(Action::Event(self.id(), Event::Unverified));
        }
        if self.is_shown() {
            let (id, doubts) = (self.id(), self.membership.take_doubts(now));
            actions.extend(doubts.into_iter().map(|it| Action::Event(id, Event::Doubted(it))));
        }
        let has_changed = self.changing_until == now + CHANGE;
        self.courier.recall(now, has_changed, &mut self.links, |it| self.membership.may_hear(it));
        self.transmit(now, actions);
    }

    fn transmit(&mut self, now: Time, actions: &mut VecDeque<Action>) {
        actions.extend(std::iter::from_fn(|| self.links.poll_transmit(now)).map(Action::Send));
    }

    fn work(&mut self, now: Time, shared: &mut Shared, actions: &mut VecDeque<Action>) {
        let hears = self.heard_as().filter(|_| !self.membership.awaits_press());
        self.audience.follow(now, hears);
        if !self.untold.is_empty() && self.is_shown() {
            for (at, mut event) in std::mem::take(&mut self.untold) {
                if let Event::Committed(passage) = &mut event {
                    passage.age = now - at;
                }
                actions.push_back(Action::Event(self.id(), event));
            }
        }
        self.take_in(now, shared, actions);
        while !self.is_over()
            && self.output_turns.take(now, "a branch's outputs")
            && let Some(output) = self.membership.poll_output(now, &mut self.links)
        {
            (self.changing_until, self.repose) = (now + CHANGE, Repose::Stirred);
            self.handle_output(now, output, shared, actions);
            self.pass_events(now, shared, actions);
        }
        self.output_turns.settle();
        // The audience must know who has been shut out, and until when, though nobody is talking.
        if self.membership.take_advanced()
            || !self.media.to_let_back(|device| !self.membership.may_hear(device)).is_empty()
        {
            self.repose = Repose::Stirred;
            self.shut_out(now);
            if !self.membership.has_quorum() {
                self.knocks_until = now + CHANGE;
            }
        }
    }

    /// Hands what has arrived to its layer. Nobody takes any initiative, or judges a silence.
    pub fn take_in(&mut self, now: Time, shared: &mut Shared, actions: &mut VecDeque<Action>) {
        self.media.set_off_hook(self.membership.is_off_hook());
        // Only a branch that the person has left has members who hear them elsewhere.
        if !matches!(self.role, Role::Left { .. }) {
            self.media.exclude(&[]);
        }
        self.awaits_bars &= matches!(self.role, Role::Tried(_));
        self.media.set_listening(self.listening && !self.awaits_bars);
        self.media.set_quorate(now, self.membership.is_quorate());
        self.pass_events(now, shared, actions);
    }

    fn pass_events(&mut self, now: Time, shared: &mut Shared, actions: &mut VecDeque<Action>) {
        while !self.is_over() && self.event_turns.take(now, "a branch's events") {
            if let Some(event) = self.links.poll_event() {
                if !matches!(
                    event,
                    LinkEvent::Media(..) | LinkEvent::Multicast(..) | LinkEvent::Status(..)
                ) {
                    self.repose = Repose::Stirred;
                }
                if matches!(event, LinkEvent::Knock(_)) {
                    self.knocks_until = now + CHANGE;
                }
                match event {
                    LinkEvent::Media(from, packet) => self.hear(now, (from, false), &packet),
                    LinkEvent::Multicast(from, packet) => self.hear(now, (from, true), &packet),
                    LinkEvent::Message(from, it) if it.first() == Some(&extras::TAG) => {
                        self.extras.push((from, it))
                    }
                    event => {
                        let event = self.courier.handle_link(now, event, self.links.reads_backlog);
                        let Some(event) = event.and_then(|it| self.porter.handle_link(it)) else {
                            continue;
                        };
                        self.membership.handle_link(now, &mut self.links, event);
                        if self.membership.has_mail() {
                            self.changing_until = now + CHANGE;
                        }
                    }
                }
            } else if let Some(event) = self.media.poll_event() {
                self.handle_media(now, event, shared, actions);
            } else {
                break;
            }
        }
        self.event_turns.settle();
    }

    fn hear(&mut self, now: Time, from: (Incarnation, bool), packet: &[u8]) {
        self.media.handle_packet(now, &mut self.links, from, packet)
    }

    fn tell_held(&mut self, held: bool, actions: &mut VecDeque<Action>) {
        self.held = held;
        actions.extend(self.heard_as().map(|branch_id| Action::Event(branch_id, Event::Held(held))))
    }

    fn handle_media(
        &mut self,
        now: Time,
        event: MediaEvent,
        shared: &mut Shared,
        actions: &mut VecDeque<Action>,
    ) {
        match event {
            MediaEvent::Play(speaker, frame, life) => {
                let repeats = |life| shared.overlap.repeats(now, (speaker, life), frame.sequence);
                let branch_id =
                    self.line().heard_in(&speaker).filter(|_| !life.is_some_and(repeats));
                actions.extend(branch_id.map(|branch_id| Action::Play(branch_id, speaker, frame)));
            }
            MediaEvent::Held(held) => self.tell_held(held, actions),
            MediaEvent::Urgent(speaker, first) => {
                let branch_id = self.line().heard_in(&speaker);
                actions.extend(
                    branch_id
                        .map(|branch_id| Action::Event(branch_id, Event::Urgent(speaker, first))),
                );
            }
            MediaEvent::Behind(peer, view) => self.membership.handle_sign(peer, view),
            MediaEvent::Secret(view, hash, secret) => actions
                .push_back(Action::Trace(self.id(), Trace::SpeakerSecret(view, hash, secret))),
            MediaEvent::Sealed(sealed) => actions.push_back(Action::Sealed(self.id(), sealed)),
        }
    }

    fn handle_output(
        &mut self,
        now: Time,
        output: Output,
        shared: &mut Shared,
        actions: &mut VecDeque<Action>,
    ) {
        match output {
            Output::Key(event) => {
                match &event {
                    // Even a view that we were only shown, or that ends the call.
                    KeyEvent::Certified(view) => self.new_bars = Some(view.barred.clone()),
                    KeyEvent::Keyed(..) if !self.membership.is_retired() => {
                        self.key = Some(KeyAge::Present)
                    }
                    KeyEvent::Keyed(..) => self.key = Some(KeyAge::LeftBehind),
                    _ => {}
                }
                let (KeyEvent::Staged(view, _)
                | KeyEvent::Certified(view)
                | KeyEvent::Keyed(view, _)) = &event;
                if view.seats.iter().any(|seat| seat.since == view.number) {
                    self.expects_until = now + CHANGE;
                }
                self.audience.handle_key(now, &event);
                self.give_key_to_courier(now, &event);
                // Frames may wait for this key, from before we knew of a bar.
                self.shut_out(now);
                self.media.handle_key(now, &mut self.links, event)
            }
            Output::Write(write) => {
                self.writing = true;
                actions.push_back(Action::Save(self.id(), write));
            }
            Output::TryDisk => actions.push_back(Action::TryDisk),
            Output::Archive(pages) => actions.push_back(Action::Archive(self.id(), pages)),
            Output::Notice(notice) => self.learnt.push(notice),
            Output::OffThePlan(from) => self.turned_away.push(from),
            Output::Trace(trace) => actions.push_back(Action::Trace(self.id(), trace)),
            Output::Event(Event::Ended(ending)) => self.end(ending, actions),
            Output::Event(event @ (Event::Committed(_) | Event::FilledIn(_)))
                if !self.is_shown() =>
            {
                // Even a retired call can become the person's again.
                self.untold.push((now, event));
            }
            Output::Event(event) if self.is_shown() => {
                shared.consent.note(now, &event);
                actions.push_back(Action::Event(self.id(), event));
            }
            Output::Event(_) => {}
            Output::Lead(lead) => self.leads.push_back(lead),
        }
    }

    /// Ends a call that the person has moved on from.
    pub fn close(&mut self, actions: &mut VecDeque<Action>) {
        self.end(Ending::Moved, actions);
    }

    /// The same, unless we have tried to go back. It may then have given us a seat, and count on our vote.
    pub fn let_go(&mut self, actions: &mut VecDeque<Action>) {
        if self.membership.is_retired() {
            return self.close(actions);
        }
        actions.push_back(Action::Event(self.id(), Event::Ended(Ending::Moved)));
        (self.role, self.is_let_go) = (Role::Tried(None), true);
    }

    /// Stops taking part, since the person has moved on.
    pub fn retire(&mut self, now: Time) {
        self.membership.retire(now, &mut self.links);
        self.key = self.key.and(Some(KeyAge::LeftBehind));
    }

    /// Whether the person has been told that it has ended, and its key may no longer be the call's.
    pub fn is_outdated(&self) -> bool {
        let is_old = |key| key == KeyAge::LeftBehind || !self.membership.has_quorum();
        self.is_let_go && self.key.is_some_and(is_old)
    }

    pub fn end(&mut self, ending: Ending, actions: &mut VecDeque<Action>) {
        if self.held && self.heard_as() != Some(self.id()) {
            // The call that the person sees goes on, and its button must not stay busy.
            self.tell_held(false, actions);
        }
        self.ending = Some(ending);
        actions.push_back(Action::Forget(self.id()));
        if !matches!(self.role, Role::Tried(_)) {
            actions.push_back(Action::Event(self.id(), Event::Ended(ending)));
        }
    }

    pub fn is_over(&self) -> bool {
        self.ending.is_some()
    }

    pub fn is_writing(&self) -> bool {
        self.writing
    }
}
