//! The application that runs on the peer's thread. It turns events into reports,
//! carries out requests, and decides when to give up and when to exit.

mod audience;
mod call;
mod channels;
mod hearing;
mod network;
mod requests;
mod rings;
mod safety;
mod standby;
mod talking;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use muster_node::{
    Action, App, CallId, CallStatus, Context, DeviceId, Ending, Event, Metronome, Name, Phase,
    Refusal, Time,
};
use muster_voice::Tone;

use self::audience::Audience;
pub use self::audience::Sink;
pub use self::call::HANG_UP;
use self::call::{Call, Stage};
pub use self::requests::{Glance, Order, Request};
pub use self::rings::Dial;
use self::rings::Rings;
pub use self::safety::digits as safety_code;
pub use self::standby::Standby;
use crate::failure::{Failure, Reason};
use crate::log::Log;
use crate::org::Disowned;
use crate::report::{Parting, Question, Report};
use crate::roster;
use crate::sound::Sound;

const SECOND: Duration = Duration::from_secs(1);
/// How often deadlines are looked at while there are any.
const BRISK: Duration = Duration::from_millis(50);
/// How long `call` waits for a sign of life in a saved call before it starts a new one.
const RESUME: Duration = Duration::from_secs(3);

pub struct Session {
    name: Name,
    device: DeviceId,
    listen: String,
    calls: BTreeMap<CallId, Call>,
    audience: Audience,
    pub whereabouts: network::Whereabouts,
    /// Only with synthetic audio.
    metronome: Option<Metronome>,
    /// Only with real sound.
    sound: Option<Arc<Sound>>,
    /// None until [`Self::begin`].
    next_review: Option<Time>,
    next_second: Time,
    /// What came from the saved calls before there was anybody to tell.
    early: Vec<(CallId, Event)>,
    /// The call to start at this time, unless somebody answers in a saved one.
    fallback: Option<(Time, Option<Name>, bool)>,
    /// Whether it goes on with no call, as `up` does.
    stays_up: bool,
    standby: Standby,
    rings: Rings,
    /// How the call that ended last went wrong.
    failure: Option<Failure>,
    log: Log,
    finished: Sender<Farewell>,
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
    _audience: Audience,
}

impl Session {
    pub fn new(
        name: Name,
        device: DeviceId,
        audio: Audio,
        sound: Option<Arc<Sound>>,
        log: Log,
        standby: Standby,
        finished: Sender<Farewell>,
    ) -> Self {
        let now = muster_node::now();
        Self {
            name,
            device,
            listen: String::new(),
            calls: BTreeMap::new(),
            audience: Audience::default(),
            whereabouts: Default::default(),
            metronome: (audio == Audio::Synthetic).then(|| Metronome::new(now)),
            sound,
            next_review: None,
            next_second: now + SECOND,
            early: Vec::new(),
            fallback: None,
            stays_up: false,
            standby,
            rings: Rings::default(),
            failure: None,
            log,
            finished,
        }
    }

    /// Takes over the saved calls, and carries out the request that the process was started for.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        listen: SocketAddr,
        lost: &[CallId],
        request: Request,
        stdout: Sink,
    ) {
        self.listen = listen.to_string();
        self.next_review = Some(cx.now);
        self.audience.follow(stdout);
        self.audience.announce(Report::Started {
            name: self.name.to_string(),
            device: self.device.to_string(),
            listen: self.listen.clone(),
        });
        for call in lost {
            self.audience.announce(Report::RecordLost { call: call.to_string() });
        }
        for saved in cx.peer.status(cx.now) {
            let stage = if saved.phase == Phase::Leaving { Stage::Over } else { Stage::Spare };
            self.calls.insert(saved.call, Call { channel: saved.channel, ..Call::new(stage) });
        }
        let resumes = match request {
            Request::Up => {
                self.stays_up = true;
                self.calls.values_mut().for_each(|call| call.muted = true);
                true
            }
            Request::Call { title, ask, new: false } if self.calls.values().any(Call::is_open) => {
                self.fallback = Some((cx.now + RESUME, title, ask));
                true
            }
            Request::Call { title, ask, .. } => {
                for (id, call) in &mut self.calls {
                    call.stage = Stage::Over;
                    let _ = cx.peer.leave(cx.now, *id);
                }
                self.start_call(cx, title, ask);
                false
            }
            Request::Join(Some(ticket)) => {
                self.join(cx, &ticket);
                false
            }
            Request::Channel { channel, opening } => {
                self.failure = self.join_channel(cx, &channel, opening).err();
                false
            }
            Request::Dial(dial) => {
                self.failure = self.dial(cx, dial, Sink::new().0).err();
                false
            }
            _ => true,
        };
        if resumes {
            self.restage(Stage::Spare, Stage::Wanted);
        }
        if !self.stays(cx) && !self.calls.values().any(Call::is_open) {
            let problem = "no call is saved: give a channel or a ticket";
            self.failure.get_or_insert(Reason::NotPossible.because(problem));
        }
        for (call, event) in std::mem::take(&mut self.early) {
            self.handle_event(cx, call, event);
        }
    }

    /// Tells those who follow everything.
    pub fn announce(&mut self, report: Report) {
        self.audience.announce(report);
    }

    /// Hangs up every call, after which the session ends.
    pub fn hang_up_all(&mut self, cx: &mut Context) {
        (self.fallback, self.stays_up, self.next_review) = (None, false, Some(cx.now));
        // It fails only if there is no ring to end.
        let _ = self.dial(cx, Dial::Decline(None), Sink::new().0);
        for call in self.calls.keys().copied().collect::<Vec<_>>() {
            self.hang_up(cx, call);
        }
    }

    fn hang_up(&mut self, cx: &mut Context, id: CallId) {
        self.next_review = Some(cx.now);
        if let Some(call) = self.calls.get_mut(&id).filter(|call| call.is_open()) {
            // Nobody is known to be there to record it, in a spare call.
            let spare = call.stage == Stage::Spare;
            call.stage = if spare { Stage::Over } else { Stage::Leaving(cx.now) };
            // It fails only if the call has just ended anyway.
            let _ = cx.peer.leave(cx.now, id);
        }
    }

    /// Whether there is a reason to go on besides the calls.
    fn stays(&self, cx: &Context) -> bool {
        self.stays_up || self.rings.is_awaited() || cx.peer.current_ring().is_some()
    }

    fn restage(&mut self, from: Stage, to: Stage) {
        self.calls.values_mut().filter(|call| call.stage == from).for_each(|call| call.stage = to);
    }

    fn handle_event(&mut self, cx: &mut Context, id: CallId, event: Event) {
        self.log.handle_event(id, &event);
        self.next_review = Some(cx.now);
        let entry = self.calls.entry(id).or_insert_with(|| Call::new(Stage::Wanted));
        let call = id.to_string();
        if let (Event::Phase(Phase::Leaving) | Event::Ended(Ending::Left), Some(how)) =
            (&event, entry.desertion())
        {
            self.sound.iter().for_each(|sound| sound.sound(Tone::OffAir));
            self.end(id, how, None);
        }
        let entry = self.calls.get_mut(&id).expect("it was just entered");
        let report = match event {
            Event::Ended(ending) => {
                match ending {
                    Ending::Left => self.end(id, Parting::Left, None),
                    Ending::Expelled => self.end(id, Parting::Expelled, Some(Refusal::Barred)),
                    Ending::Refused(refusal) => self.end(id, Parting::Refused, Some(refusal)),
                    Ending::Moved => {}
                }
                self.calls.remove(&id);
                return;
            }
            Event::Committed(_) => return,
            Event::Moved { successor } => return self.move_on(cx, id, successor),
            _ if entry.stage == Stage::Over => return,
            Event::View(view) => {
                entry.install(view.clone());
                Report::View(roster::members(&view))
            }
            // The founder of a call asks nobody.
            Event::Phase(Phase::Joining) if entry.stage == Stage::Wanted || entry.muted => return,
            Event::Phase(phase) => Report::Phase { phase: phase.into(), call },
            Event::Refused(
                refusal @ (Refusal::Unreachable | Refusal::NoCall | Refusal::CutOff),
            ) => Report::Refused { why: entry.explain(refusal), call },
            // The others end the attempt, and are reported as its failure.
            Event::Refused(_) if matches!(entry.stage, Stage::Joining(_)) => return,
            Event::Refused(refusal) => Report::Refused { why: refusal.into(), call },
            Event::Poll(poll) => Report::Poll(Question::new(id, &poll, self.device)),
            Event::RegroupOffered { successor } => {
                Report::RegroupOffered { successor: successor.to_string(), call }
            }
            Event::Writable(writable) => Report::Writable { writable, call },
        };
        if entry.stage != Stage::Spare {
            self.sound.iter().for_each(|sound| sound.handle_report(&report));
            self.audience.tell(id, report);
        }
    }

    fn move_on(&mut self, cx: &mut Context, id: CallId, successor: CallId) {
        let moved_on = Call { successor: Some(successor), ..Call::new(Stage::Over) };
        let old = self.calls.insert(id, moved_on).expect("each event has its call");
        // The peer may be going back to a call that it has only just moved on from.
        self.calls.retain(|held, call| *held != successor || call.stage != Stage::Over);
        let new = self.calls.entry(successor).or_insert_with(|| Call::new(old.stage));
        if !old.is_open() {
            new.stage = old.stage;
            let _ = cx.peer.leave(cx.now, successor);
        }
        (new.hearing, new.muted) = (old.hearing, old.muted);
        // To the person, finding a channel's call is no move.
        let found = old.channel.is_some() && old.view.is_none();
        new.came_from = (old.channel.is_some() && !found).then_some((id, cx.now));
        new.channel = old.channel;
        if new.is_shown() && !found {
            self.audience.announce(moved(id, successor));
        }
        self.sound.iter().for_each(|sound| sound.talk().follow(id, successor));
        self.audience.redirect(id, successor);
    }

    fn end(&mut self, id: CallId, how: Parting, refusal: Option<Refusal>) {
        let Some(call) = self.calls.get_mut(&id).filter(|call| call.stage != Stage::Over) else {
            return;
        };
        let failure = refusal.map(Failure::from);
        if std::mem::replace(&mut call.stage, Stage::Over) != Stage::Spare {
            self.audience.end(id, how, failure.as_ref());
            self.failure = failure.filter(|_| !self.stays_up);
        }
    }

    /// Acts on every deadline, and ends the session if nothing is left to stay for.
    fn review(&mut self, cx: &mut Context) {
        self.follow_move(cx);
        self.report_other_versions(cx);
        self.review_channels(cx);
        self.review_ring(cx);
        let statuses = cx.peer.status(cx.now);
        for status in &statuses {
            self.review_call(cx, status);
        }
        self.review_fallback(cx, &statuses);
        self.update_sound(&statuses);
        self.review_talk();
        if self.next_second <= cx.now {
            self.next_second = cx.now + SECOND;
            self.report_hearing();
            self.log.review(cx.now);
        }
        let done = self.calls.values().all(|call| matches!(call.stage, Stage::Spare | Stage::Over));
        if done && !self.stays(cx) {
            // A join that failed must not cost the person the calls that were saved.
            if self.failure.is_none() {
                self.hang_up_all(cx);
            }
            let _audience = std::mem::take(&mut self.audience);
            let _ = self.finished.send(Farewell { failure: self.failure.take(), _audience });
            return cx.stop();
        }
        self.audience.release(cx.now);
        let pending = |call: &Call| {
            call.owes_ticket && call.is_shown()
                || matches!(call.stage, Stage::Joining(_)) && call.channel.is_none()
                || matches!(call.stage, Stage::Leaving(_))
        };
        let brisk = self.calls.values().any(pending)
            || self.audience.is_waiting()
            || cx.peer.current_ring().is_some();
        let next = if brisk || self.fallback.is_some() { cx.now + BRISK } else { self.next_second };
        self.next_review = Some(next.min(self.next_second));
    }

    fn review_call(&mut self, cx: &mut Context, status: &CallStatus) {
        let id = status.call;
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.channel.clone_from(&status.channel);
        call.rung |= cx.peer.is_rung(id);
        if call.owes_ticket
            && call.is_shown()
            && let Ok(report) = requests::ticket(cx, id)
        {
            call.owes_ticket = false;
            self.audience.tell(id, report);
        }
        let revoked = cx.peer.revoked_listeners(id);
        let revoked = revoked.iter().filter(|_| call.is_shown());
        for notice in revoked.clone().filter(|it| !call.overheard_by.contains(&it.device)) {
            self.audience
                .tell(id, Report::Overheard { by: Disowned::of(notice), call: id.to_string() });
        }
        call.overheard_by = revoked.map(|notice| notice.device).collect();
        if let Some(refusal) = call.lost_patience(cx.now, status) {
            self.hang_up(cx, id);
            self.end(id, Parting::Refused, Some(refusal));
        } else if matches!(call.stage, Stage::Leaving(since) if cx.now - since >= HANG_UP) {
            self.end(id, Parting::LeftUnrecorded, None);
        }
    }

    fn review_fallback(&mut self, cx: &mut Context, statuses: &[CallStatus]) {
        let open = |status: &&CallStatus| self.calls.get(&status.call).is_some_and(Call::is_open);
        let saved: Vec<_> = statuses.iter().filter(open).collect();
        let answered = |status: &&CallStatus| {
            status.view.is_some() || status.in_touch.len() > 1 || {
                !matches!(status.refusal, None | Some(Refusal::Unreachable | Refusal::NoCall))
            }
        };
        if saved.iter().any(answered) {
            self.fallback = None;
        }
        let due = self.fallback.take_if(|(due, ..)| *due <= cx.now || saved.is_empty());
        let Some((_, title, ask)) = due else { return };
        for status in saved {
            self.audience.announce(Report::NoAnswer { call: status.call.to_string() });
        }
        self.restage(Stage::Wanted, Stage::Spare);
        self.start_call(cx, title, ask);
    }

    fn report_hearing(&mut self) {
        for (id, call) in self.calls.iter_mut().filter(|(_, call)| call.is_shown()) {
            let Some(view) = &call.view else { continue };
            call.hearing.turn(view);
            let speakers = call.hearing.speakers();
            self.audience.announce(Report::Hearing { speakers, call: id.to_string() });
        }
    }
}

impl App for Session {
    fn handle_action(&mut self, cx: &mut Context, action: Action) {
        match action {
            Action::Play(id, speaker, frame) => {
                let id = self.calls.get(&id).and_then(|call| call.successor).unwrap_or(id);
                if let Some(call) = self.calls.get_mut(&id) {
                    self.log.handle_frame(cx.now, id, speaker);
                    call.hearing.play(cx.now, speaker, call.view.as_deref());
                    if let Some(sound) = self.sound.as_ref().filter(|_| call.is_shown()) {
                        sound.handle_frame(speaker, frame);
                    }
                }
            }
            Action::Event(id, event) if self.next_review.is_none() => self.early.push((id, event)),
            Action::Event(id, event) => self.handle_event(cx, id, event),
            Action::Ring(ring) => self.handle_ring(cx, *ring),
            _ => {}
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        let review = self.next_review?;
        Some(self.metronome.as_ref().map_or(review, |beat| beat.due().min(review)))
    }

    fn handle_timeout(&mut self, cx: &mut Context) {
        self.speak_synthetic(cx);
        if self.next_review.is_some_and(|due| due <= cx.now) {
            self.review(cx);
        }
    }
}

fn moved(call: CallId, successor: CallId) -> Report {
    Report::Moved { successor: successor.to_string(), call: call.to_string() }
}
