//! The application that runs on the peer's thread. It turns events into reports,
//! carries out requests, and decides when to give up and when to exit.
//!
//! It begins in [`starting`]. After that three things move it: a request ([`serving`]), an event of
//! the peer ([`events`]), and the clock ([`review`]).

mod audience;
mod board;
mod call;
mod call_names;
mod calls;
mod channels;
mod desk;
mod doubts;
mod events;
mod floor;
mod glance;
mod hearing;
mod levels;
mod messages;
mod network;
mod notes;
mod ordering;
mod orders;
mod out;
mod plan;
mod playing;
mod positions;
mod questions;
mod recording;
mod request;
mod review;
mod rings;
mod safety;
mod saving;
mod serving;
mod speakers;
mod standby;
mod starting;
mod talking;
#[cfg(test)]
mod tests;
mod transmissions;
mod typed;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use jiff::Timestamp;
use muster_node::{Action, App, BranchId, Card, Context, DeviceId, Event, Metronome, Name, Time};

use self::audience::Readers;
pub use self::audience::{Subscriber, Subscription};
use self::call::CallStage;
use self::calls::Calls;
pub use self::floor::URGENT_LIMIT;
pub use self::glance::Glance;
pub use self::levels::{Ear, Level, LevelChange, VOLUMES};
pub use self::notes::NoteRequest;
pub use self::ordering::{EXERCISE, NewOrder, OrderRequest};
pub use self::positions::Sharing;
use self::questions::Questions;
pub use self::request::{CallRequest, ControlRequest};
pub use self::rings::Dial;
use self::rings::Rings;
pub use self::safety::digits as safety_code;
use self::standby::Standby;
use crate::failure::Failure;
use crate::ports::{HostPort, LogPort, Saved, Setting, SoundPort};
use crate::report::Report;

const SECOND: Duration = Duration::from_secs(1);

/// The time by the peer's clock, and the date.
type Moment = (Time, Timestamp);

pub struct Session {
    name: Name,
    device: DeviceId,
    listen: String,
    calls: Calls,
    audience: Readers,
    disk: saving::DiskWatch,
    pub whereabouts: network::NetworkWatch,
    audio: Audio,
    /// Only with synthetic audio.
    metronome: Option<Metronome>,
    /// Only with real sound.
    sound: Option<Arc<dyn SoundPort>>,
    /// The lost carriers that the person knows of, each with when it fell silent.
    cleared_carriers: Vec<(std::net::SocketAddr, Time)>,
    messages: messages::Messages,
    notes: notes::Notes,
    ordering: ordering::Ordering,
    watching: board::Watching,
    transmissions: transmissions::Transmissions,
    /// None until [`Self::begin`].
    next_review: Option<Time>,
    next_second: Time,
    /// What came from the saved calls before there was anybody to tell.
    early: Vec<(BranchId, Event)>,
    /// The same from the disk.
    early_reports: Vec<Report>,
    /// The call to start at this time, unless somebody answers in a saved one.
    fallback: Option<(Time, Option<Name>, bool)>,
    /// The call that was started so, until it has company or a saved one is back.
    stopgap: Option<BranchId>,
    /// Whether it goes on with no call, as `up` does.
    stays_up: bool,
    /// Whether the command was `call --ask`, whose user takes each ticket for one that asks.
    must_ask: bool,
    /// Whether it has hung up every call, in order to end.
    is_stopping: bool,
    standby: Standby,
    rings: Rings,
    plan: plan::PlanWatch,
    questions: Questions,
    /// Whether somebody has refused this device's card as revoked, and no channel has seated it since.
    is_disowned: bool,
    /// See [`Self::review_authors`].
    out_authors: BTreeMap<DeviceId, out::OutMark>,
    /// Why each call that has put this device out did so, by name, until it has a seat there again.
    put_out: BTreeMap<String, Failure>,
    /// How the call that ended last went wrong.
    failure: Option<Failure>,
    log: Option<Box<dyn LogPort>>,
    host: Arc<dyn HostPort>,
    finished: Sender<Farewell>,
}

/// What a session starts with.
pub struct Setup<'a> {
    pub name: Name,
    pub device: DeviceId,
    pub card: Option<&'a Card>,
    pub audio: Audio,
    pub settings: BTreeMap<Setting, Saved>,
    /// Only with real sound. Without it, [`Audio::Voice`] is frames that its owner speaks and plays by itself.
    pub sound: Option<Arc<dyn SoundPort>>,
    /// None where no log is kept, as in the lab.
    pub log: Option<Box<dyn LogPort>>,
    pub host: Arc<dyn HostPort>,
    pub finished: Sender<Farewell>,
}

/// What a peer sends.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Audio {
    /// Real sound, from a microphone, the page or --mic
    #[default]
    Voice,
    /// Nothing, and play nothing
    None,
    /// An 80-byte frame every 20 ms, in every call
    Synthetic,
}

/// The end of a session. Its readers are let go when this is dropped.
pub struct Farewell {
    pub failure: Option<Failure>,
    /// What a screen would have shown at the very end.
    pub last_glance: Glance,
    _audience: Readers,
}

impl Session {
    pub fn new(now: Time, setup: Setup) -> Self {
        let Setup { name, device, card, audio, settings, sound, log, host, finished } = setup;
        let watching = board::Watching::new(
            settings.get(&Setting::Board).unwrap_or(&Saved::Never),
            card.as_ref().map(|it| it.organisation()),
        );
        Self {
            name,
            device,
            listen: String::new(),
            calls: Calls::default(),
            audience: Readers::default(),
            disk: Default::default(),
            whereabouts: Default::default(),
            audio,
            metronome: (audio == Audio::Synthetic).then(|| Metronome::new(now)),
            sound,
            cleared_carriers: Vec::new(),
            messages: Default::default(),
            notes: Default::default(),
            ordering: Default::default(),
            watching,
            transmissions: Default::default(),
            next_review: None,
            next_second: now + SECOND,
            early: Vec::new(),
            early_reports: Vec::new(),
            fallback: None,
            stopgap: None,
            stays_up: false,
            must_ask: false,
            is_stopping: false,
            standby: Standby::new((device, card), &settings, &*host),
            rings: Rings::default(),
            plan: Default::default(),
            questions: Questions::default(),
            is_disowned: false,
            out_authors: Default::default(),
            put_out: BTreeMap::new(),
            failure: None,
            log,
            host,
            finished,
        }
    }

    /// Tells those who follow everything.
    pub fn announce(&mut self, report: Report) {
        self.audience.announce(report);
    }

    fn tell_once_begun(&mut self, report: Report) {
        match self.next_review {
            Some(_) => self.announce(report),
            None => self.early_reports.push(report),
        }
    }

    /// Hangs up every call, after which the session ends.
    pub fn hang_up_all(&mut self, cx: &mut Context) {
        (self.fallback, self.stays_up, self.next_review) = (None, false, Some(cx.now));
        self.is_stopping = true;
        cx.peer.abandon_ring(cx.now);
        for branch_id in Vec::from_iter(self.calls.iter().map(|(id, _)| *id)) {
            self.hang_up(cx, branch_id);
        }
    }

    /// The same, and it ends with `failure`.
    pub fn give_up(&mut self, cx: &mut Context, failure: Failure) {
        self.failure = Some(failure);
        self.hang_up_all(cx);
    }

    fn hang_up(&mut self, cx: &mut Context, id: BranchId) {
        self.next_review = Some(cx.now);
        let Some(asked_at) = self.part(cx, id) else { return };
        if let Some(call) = self.calls.get_mut(&id).filter(|call| call.is_open()) {
            // Nobody is known to be there to record it, in a spare call.
            let spare = call.stage == CallStage::Spare;
            call.stage = if spare { CallStage::Over } else { CallStage::Leaving(asked_at) };
            // It fails only if the call has just ended anyway.
            let _ = cx.peer.leave(cx.now, id);
        }
    }

    /// The call under which to log a speaker who is heard in `id`: the one that seats them. During a
    /// merge that may be one which the person has yet to be moved to.
    fn logged_call(&mut self, cx: &Context, id: BranchId, speaker: DeviceId) -> BranchId {
        let seats =
            self.calls.view_of(id, &speaker).filter(|it| it.seat(&speaker).is_some()).cloned();
        let Some(log) = &mut self.log else { return id };
        // At a move, a view is shown before the log is told of it.
        if let Some(branch_id) = seats.as_ref().map(|it| it.branch_id()).filter(|it| log.knows(*it))
        {
            return branch_id;
        }
        let view = seats.as_deref().or_else(|| cx.peer.heard_through(id, &speaker));
        let Some(view) = view else { return id };
        log.introduce(view, speaker);
        view.branch_id()
    }

    /// Whether there is a reason to go on besides the calls.
    fn stays(&self, cx: &Context) -> bool {
        self.stays_up
            || self.plan.is_waiting()
            || self.rings.is_awaited()
            || (cx.peer.current_ring().is_some() && !self.is_stopping)
    }

    fn moment(&self, cx: &Context) -> Moment {
        (cx.now, self.host.date())
    }

    /// The date, as a note bears it.
    fn stamp(&self) -> i64 {
        self.host.date().as_second()
    }

    fn restage(&mut self, from: CallStage, to: CallStage) {
        self.calls.values_mut().filter(|call| call.stage == from).for_each(|call| call.stage = to);
    }
}

impl App for Session {
    fn handle_action(&mut self, cx: &mut Context, action: Action) {
        match action {
            Action::Play(id, speaker, frame) => self.play(cx, id, speaker, &frame),
            Action::Event(id, event) if self.next_review.is_none() => self.early.push((id, event)),
            Action::Event(id, event) => self.handle_event(cx, id, event),
            Action::Note(call_id, news) => self.handle_note(cx, call_id, news),
            Action::Order(news) => self.handle_order(cx, news),
            Action::Plan(news) => self.handle_plan(cx, *news),
            Action::Ring(ring) => self.handle_ring(cx, *ring),
            _ => {}
        }
    }

    fn handle_notes_saved(&mut self, _cx: &mut Context, result: &std::io::Result<()>) {
        self.handle_written(result);
    }

    fn handle_orders_saved(&mut self, _cx: &mut Context, result: &std::io::Result<()>) {
        self.handle_written(result);
    }

    fn handle_kept(&mut self, _cx: &mut Context, result: &std::io::Result<()>) {
        self.handle_behind(result);
    }

    fn poll_timeout(&self) -> Option<Time> {
        let review = self.next_review?;
        Some(self.metronome.as_ref().map_or(review, |beat| beat.due().min(review)))
    }

    fn frames_wanted_at(&self, now: Time) -> Option<Time> {
        self.sound.as_ref()?.frames_wanted_at(now)
    }

    fn handle_timeout(&mut self, cx: &mut Context) {
        self.speak_synthetic(cx);
        if self.next_review.is_some_and(|due| due <= cx.now) {
            self.review(cx);
        }
    }
}
