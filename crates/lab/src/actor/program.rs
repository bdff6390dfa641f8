//! The program that the person uses: the shipped session, as `muster up` runs it.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use muster_node::{Action, App, BranchId, Context, Faults, Frame, Peer, Time};
use muster_session::failure::Failure;
use muster_session::ports::{Bare, Saved, Setting};
use muster_session::session::{Audio, ControlRequest, Session, Setup, Subscriber, Subscription};

use super::headset::Headset;
use crate::orders::{Briefing, name};

/// The least time between two of its reviews, for each member of its calls.
const REVIEW_GAP: Duration = Duration::from_millis(2);

pub(super) struct Program {
    session: Session,
    /// Only where the people watch their screens.
    headset: Option<Arc<Headset>>,
    faults: Faults,
    rests_until: Time,
}

impl Program {
    /// It starts out of every channel, and joins each when the scenario sends its person there.
    pub fn start(now: Time, briefing: &Briefing, peer: &mut Peer) -> Self {
        let channels = peer.card().into_iter().flat_map(|card| card.channels());
        let left = Saved::Text(channels.map(|it| format!("{it}\n")).collect());
        let headset = briefing.screens.then(Arc::<Headset>::default);
        let setup = Setup {
            name: name(briefing.peer),
            device: peer.device(),
            card: peer.card(),
            audio: Audio::Voice,
            settings: [(Setting::Left, left)].into(),
            sound: headset.clone().map(|it| it as _),
            log: None,
            host: Arc::new(Bare),
            finished: mpsc::channel().0,
        };
        let (session, faults) = (Session::new(now, setup), Faults::default());
        let mut program = Self { session, headset, faults, rests_until: now };
        program.with(now, peer, |session, cx| {
            session.begin(cx, cx.peer.addresses()[0], &[], ControlRequest::Up, Subscriber::new().0);
        });
        program
    }

    pub fn with<R>(
        &mut self,
        now: Time,
        peer: &mut Peer,
        task: impl FnOnce(&mut Session, &mut Context) -> R,
    ) -> R {
        let mut cx = Context::new(now, peer, &self.faults);
        let result = task(&mut self.session, &mut cx);
        cx.settle();
        result
    }

    /// Does what a command or a tap would. Its reports come as time passes.
    pub fn ask(
        &mut self,
        now: Time,
        peer: &mut Peer,
        request: ControlRequest,
    ) -> Result<Subscription, Failure> {
        let (sink, reports) = Subscriber::new();
        self.with(now, peer, |session, cx| session.serve(cx, request, sink)).map(|()| reports)
    }

    pub fn headset(&self) -> Option<&Headset> {
        self.headset.as_deref()
    }

    /// With no headset it keeps no account of its talk, and so asks for no receipts.
    pub fn speak(&mut self, now: Time, peer: &mut Peer, branch_id: BranchId, frame: &Frame) {
        match self.headset {
            Some(_) => self.with(now, peer, |session, cx| session.speak(cx, branch_id, frame, now)),
            None => peer.speak(now, branch_id, frame, now).expect("no seat is newer than now"),
        }
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    pub fn handle_action(&mut self, now: Time, peer: &mut Peer, action: &Action) {
        let action = match action {
            Action::Play(branch_id, speaker, frame) => {
                return self.with(now, peer, |it, cx| it.play(cx, *branch_id, *speaker, frame));
            }
            Action::Event(branch_id, event) => Action::Event(*branch_id, event.clone()),
            Action::Note(call_id, news) => Action::Note(*call_id, news.clone()),
            Action::Order(news) => Action::Order(news.clone()),
            Action::Plan(news) => Action::Plan(news.clone()),
            Action::Ring(ring) => Action::Ring(ring.clone()),
            _ => return,
        };
        self.with(now, peer, |session, cx| session.handle_action(cx, action));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        Some(self.session.poll_timeout()?.max(self.rests_until))
    }

    pub fn handle_timeout(&mut self, now: Time, peer: &mut Peer) {
        self.with(now, peer, Session::handle_timeout);
        let members: usize = peer.newest_views().map(|view| view.seats.len()).sum();
        self.rests_until = now + REVIEW_GAP * members.max(1) as u32;
    }
}
