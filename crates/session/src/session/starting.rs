//! How a session begins: the saved calls, and the request that the process was started for.

use std::net::SocketAddr;
use std::time::Duration;

use muster_node::{BranchId, Context, Event, Phase};

use super::call::{CallStage, ShownCall};
use super::{ControlRequest, Session, Subscriber};
use crate::failure::Reason;
use crate::report::Report;

/// How long `call` waits for a sign of life in a saved call before it starts a new one.
const RESUME: Duration = Duration::from_secs(3);

impl Session {
    /// Takes over the saved calls, and carries out the request that the process was started for.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        listen: SocketAddr,
        lost: &[BranchId],
        request: ControlRequest,
        stdout: Subscriber,
    ) {
        self.listen = listen.to_string();
        self.next_review = Some(cx.now);
        self.audience.follow(stdout);
        self.audience.announce(Report::Started {
            name: self.name.to_string(),
            device: self.device.to_string(),
            listen: self.listen.clone(),
        });
        self.early_reports.drain(..).for_each(|report| self.audience.announce(report));
        for branch_id in lost {
            self.audience.announce(Report::RecordLost { call: branch_id.to_string() });
        }
        for saved in cx.peer.status(cx.now) {
            let is_over = saved.phase == Phase::Leaving;
            if is_over && self.calls.of(saved.branch_id.call_id()).is_some() {
                self.calls.leave(saved.branch_id);
                continue;
            }
            let stage = if is_over { CallStage::Over } else { CallStage::Spare };
            self.calls.insert(ShownCall::new(saved.branch_id, stage)).channel = saved.channel;
        }
        self.notes.resumed_at = self.calls.values().next().map(|_| cx.now);
        // The end of a call that was hung up has been logged.
        let is_over = |id| {
            self.calls.has_left(&id)
                || self.calls.get(&id).is_some_and(|it| it.stage == CallStage::Over)
        };
        let saved = || cx.peer.newest_views().filter(|view| !is_over(view.branch_id()));
        self.log.iter_mut().for_each(|log| log.resume(cx.peer, saved().collect()));
        self.must_ask = matches!(request, ControlRequest::Call { ask: true, .. });
        let resumes = match request {
            ControlRequest::Up => {
                self.stays_up = true;
                self.calls.values_mut().for_each(|call| call.muted = true);
                true
            }
            ControlRequest::Call { title, ask, new: false }
                if self.calls.values().any(ShownCall::is_open) =>
            {
                // The tickets of a call that does not ask must not pass for those of one that does.
                let fits = self.calls.values_mut().filter(|it| !ask || cx.peer.asks(it.branch.id));
                let saved = fits.filter(|call| call.is_open());
                match saved.map(|call| call.stage = CallStage::Wanted).count() {
                    0 => _ = self.start_call(cx, title, ask),
                    _ => self.fallback = Some((cx.now + RESUME, title, ask)),
                }
                false
            }
            ControlRequest::Call { title, ask, .. } => {
                for call in self.calls.values_mut() {
                    call.stage = CallStage::Over;
                    let _ = cx.peer.leave(cx.now, call.branch.id);
                }
                self.start_call(cx, title, ask);
                false
            }
            ControlRequest::Join(Some(ticket)) => {
                self.join(cx, &ticket);
                false
            }
            ControlRequest::Channel { channel, opening } => {
                self.failure = self.join_channel(cx, &channel, opening).err();
                false
            }
            ControlRequest::Dial(dial) => {
                self.failure = self.dial(cx, dial, Subscriber::new().0).err();
                false
            }
            _ => true,
        };
        if resumes {
            self.restage(CallStage::Spare, CallStage::Wanted);
        }
        if self.sound.as_ref().is_some_and(|sound| sound.is_unattended()) {
            self.calls.values_mut().for_each(|call| call.is_unasked = !call.is_shown());
        }
        if self.is_gateway() {
            // Which of several saved calls had the sound is not saved.
            let is_unsure = self.calls.values().filter(|call| call.is_shown()).count() > 1;
            for call in self.calls.values_mut().filter(|call| call.is_open()) {
                call.muted |= is_unsure || !call.is_shown();
                call.is_unasked |= is_unsure && !self.stays_up;
                if is_unsure {
                    self.audience.announce(Report::Microphone {
                        open: false,
                        call: call.branch.id.to_string(),
                    });
                }
            }
        }
        if !self.stays(cx) && !self.calls.values().any(ShownCall::is_open) {
            let problem = "no call is saved: give a channel or a ticket";
            self.failure.get_or_insert(Reason::NotPossible.because(problem));
        }
        // A call that has moved on already is told of from where it was.
        for (from, event) in self.early.iter().rev() {
            if let Event::Moved { successor } = event {
                self.calls.change(*successor, |call| call.branch.id = *from);
            }
        }
        for (branch_id, event) in std::mem::take(&mut self.early) {
            self.handle_event(cx, branch_id, event);
        }
    }
}
