//! The queue of `muster say`. A message belongs to one call, whichever the button talks on. It moves
//! on only as its frames go out, and lasts only as long as its command waits. That ends once the
//! listeners have had time to be missed, and a gateway that it depends on has aired it.

mod delivery;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{BranchId, Context, DeviceId, Time, Unable, View};
use muster_voice::Spoken;

use self::delivery::Delivery;
use super::Session;
use super::audience::{Subscriber, Until};
use super::serving::ControlReply;
use super::transmissions::LOOK;
use crate::failure::{Failure, Reason};
use crate::message::{Message, Turn};
use crate::names::tag;
use crate::report::{MessageState, Report};

/// The most messages that wait.
const MAX_QUEUED: usize = 16;
/// The frames that may have gone to nobody by the time that the last listener is missed.
const HINDSIGHT: usize = 75;
/// So long may all the others be unable to play sound, as while a page loads, before a message is refused.
const DEAF_FOR: Duration = Duration::from_secs(5);
const ALL_DEAF: &str = "the message was not said: everybody else in the call has it muted, or has no \
    loudspeaker or recorder that works. Send a text, or say it again later";
const UNHEARD: &str =
    "the message has gone out, but everybody who listened may have lost some of it";
const UNVERIFIED: &str =
    "nothing proves who is in this call: check its members, and `muster talk` if you trust them";

#[derive(Default)]
pub struct Messages {
    /// The one that was played last is first. Those of one call stay in order.
    queue: VecDeque<Queued>,
    /// Those that have gone out, each with those who counted as listeners at its end.
    sent: Vec<(Queued, Vec<DeviceId>)>,
    count: u64,
    /// Whether a thread asks for turns.
    is_played: bool,
}

struct Queued {
    /// Finds its command, which knows its call.
    until: Until,
    message: Message,
    /// The frames that have gone out.
    said: usize,
    state: MessageState,
    stretch: Option<Stretch>,
    /// Where it last went back to. It never does so twice, so a listener who comes and goes gets to its end.
    went_back_to: Option<usize>,
    delivery: Delivery,
    /// Since when all the others have been in touch and deaf, if it has yet to begin.
    shunned_since: Option<Time>,
    /// The transmission that it says again. That is a person's talk, so it goes before any recording.
    repeats: Option<u32>,
}

/// What has been played of a message since it last lacked listeners.
struct Stretch {
    /// Its first frame that all who are seated in `view` could have heard.
    from: usize,
    /// The furthest that it has got.
    to: usize,
    /// That of its last frame.
    view: Arc<View>,
    has_lost_listeners: bool,
}

impl Session {
    /// The call that a message is meant for. Among several there is no likely one.
    pub(super) fn addressee(
        &self,
        cx: &mut Context,
        name: Option<String>,
    ) -> Result<BranchId, Failure> {
        if self.sound.is_none() {
            return Err(
                Reason::NotPossible.because("this peer has no real sound: leave out --audio")
            );
        }
        let shown = self.calls.iter().filter(|(_, call)| call.is_shown());
        let is_named = |id: &BranchId| name == Some(id.call_id().to_string());
        if let Some(id) = shown.clone().map(|(id, _)| *id).find(is_named) {
            return Ok(id);
        }
        let tags = Vec::from_iter(shown.map(|(id, call)| tag(call.title(), *id)));
        if name.is_none() && tags.len() > 1 {
            let problem = format!("say which call it is for: --call {}", tags.join(" or "));
            return Err(Reason::NotPossible.because(problem));
        }
        Ok(self.pick(cx, name, None)?.branch_id)
    }

    pub(super) fn queue_message(
        &mut self,
        branch_id: BranchId,
        message: Message,
        sink: &mut Subscriber,
    ) -> Result<ControlReply, Failure> {
        let Messages { queue, count, is_played, .. } = &mut self.messages;
        if queue.len() >= MAX_QUEUED {
            let problem = format!("{MAX_QUEUED} messages are waiting already");
            return Err(Reason::NotPossible.because(problem));
        }
        *count += 1;
        let until = Until::Said(*count);
        let queued = Queued::new(until, message);
        sink.send(queued.report(branch_id));
        queue.push_back(queued);
        if !std::mem::replace(is_played, true) {
            self.sound.iter().for_each(|sound| sound.clone().play_messages());
        }
        Ok(ControlReply::Later(branch_id, until))
    }

    /// Notes that the message which has just been queued says this transmission again.
    pub(super) fn note_repeat(&mut self, number: u32) {
        self.messages.queue.back_mut().into_iter().for_each(|it| it.repeats = Some(number));
        self.transmissions.set_let_be(number, true);
    }

    /// Gives up the messages for a call that can no longer be trusted.
    pub(super) fn refuse_messages(&mut self, branch_id: BranchId) {
        self.audience.fail_messages(branch_id, &Reason::NotPossible.because(UNVERIFIED));
    }

    /// Puts first the message that is to be played now, if any can be heard.
    pub fn next_turn(&mut self, cx: &mut Context) -> Turn {
        self.messages.queue.retain(|it| {
            let is_wanted = self.audience.waiter(it.until).is_some();
            // Those who missed that talk still have.
            let unsaid = it.repeats.filter(|_| !is_wanted);
            unsaid.into_iter().for_each(|number| self.transmissions.set_let_be(number, false));
            is_wanted
        });
        self.messages.queue.make_contiguous().sort_by_key(|it| it.repeats.is_none());
        self.messages.is_played = !self.messages.queue.is_empty();
        for at in 0..self.messages.queue.len() {
            let Some(branch_id) = self.audible_call(cx, at) else {
                self.set_state(at, MessageState::Waiting);
                continue;
            };
            self.messages.queue.make_contiguous()[..=at].rotate_right(1);
            let mut others = self.messages.queue.iter().skip(1);
            if let Some(overtaken) = others.position(|it| it.state == MessageState::Playing) {
                self.set_state(overtaken + 1, MessageState::Waiting);
            }
            let Queued { message, said, .. } = &self.messages.queue[0];
            return match message.frame(*said).filter(|_| !self.calls[&branch_id].branch.held) {
                Some(words) => Turn::Say(branch_id, words),
                None => Turn::AskForRoom(branch_id),
            };
        }
        if self.messages.is_played { Turn::Wait } else { Turn::Stop }
    }

    /// Sends what was made of that turn, which is nothing if the microphone is in use.
    pub fn finish_turn(&mut self, cx: &mut Context, frames: Option<Vec<Spoken>>, has_words: bool) {
        let Some(branch_id) = self.audible_call(cx, 0) else { return };
        let Some(frames) =
            frames.filter(|frames| frames.iter().all(|it| it.branch_id == branch_id))
        else {
            return self.set_state(0, MessageState::Waiting);
        };
        // Whoever has come back meanwhile cannot vouch for earlier talk, so that is asked about apart.
        if self.messages.queue[0].state != MessageState::Playing {
            cx.peer.ask_soon(branch_id);
        }
        frames.iter().for_each(|it| self.speak(cx, branch_id, &it.frame, it.began));
        self.set_state(0, if has_words { MessageState::Playing } else { MessageState::Waiting });
        if has_words {
            let queued = &mut self.messages.queue[0];
            queued.said += 1;
            frames.iter().for_each(|it| queued.delivery.handle_sent(cx.now, it.frame.sequence));
            if queued.message.frame(queued.said).is_none() {
                cx.peer.ask_soon(branch_id);
            }
        }
        if let Some(sent) =
            self.messages.queue.pop_front_if(|it| it.message.frame(it.said).is_none())
        {
            self.messages
                .sent
                .push((sent, cx.peer.listeners(cx.now, branch_id).into_keys().collect()));
            self.next_review = Some(cx.now);
        }
    }

    /// Follows who hears the messages of `branch_id`, where these frames were `lost`, and those from
    /// the `waiting` ones on are yet to be aired. Gives when it is next due.
    pub(super) fn review_messages(
        &mut self,
        cx: &Context,
        branch_id: BranchId,
        lost: &[(DeviceId, u32)],
        waiting: &[(DeviceId, u32)],
    ) -> Option<Time> {
        let people = self.notes.people.get(&branch_id.call_id())?;
        let Messages { queue, sent, .. } = &mut self.messages;
        sent.retain(|(it, _)| self.audience.waiter(it.until).is_some());
        let all = queue.iter_mut().chain(sent.iter_mut().map(|it| &mut it.0));
        let all = all.filter(|it| self.audience.awaited(it.until) == [branch_id.call_id()]);
        for Queued { delivery, .. } in all {
            delivery.handle_word(cx.now, lost, waiting);
            delivery.follow(cx, branch_id, people);
        }
        let settled = sent.iter().filter(|(it, listeners)| it.delivery.is_settled(listeners));
        let settled = Vec::from_iter(settled.map(|(it, _)| it.until));
        self.conclude_messages(branch_id, |until| settled.contains(until));
        (!self.messages.sent.is_empty()).then_some(cx.now + LOOK)
    }

    /// Ends the command of each message that has gone out on `branch_id` and `is_due`, by what is known now.
    pub(super) fn conclude_messages(
        &mut self,
        branch_id: BranchId,
        is_due: impl Fn(&Until) -> bool,
    ) {
        let due = self.messages.sent.extract_if(.., |(it, _)| {
            is_due(&it.until) && self.audience.awaited(it.until) == [branch_id.call_id()]
        });
        for (sent, listeners) in Vec::from_iter(due) {
            let has_heard = |device| sent.delivery.has_reached(device) == Some(true);
            let until = sent.until;
            let report = match listeners.iter().any(has_heard) {
                true => Queued { state: MessageState::Said, ..sent }.report(branch_id),
                false => Report::Error(Reason::Unreachable.because(UNHEARD)),
            };
            if let Some(waiter) = self.audience.waiter(until) {
                waiter.sink.send(report);
            }
            self.audience.dismiss(branch_id, |it| it == until);
        }
    }

    /// The call of the message `at` that place in the queue, if somebody there would hear it now.
    fn audible_call(&mut self, cx: &Context, at: usize) -> Option<BranchId> {
        let call_id = self.audience.waiter(self.messages.queue[at].until)?.call;
        let id = self.call_of(call_id)?;
        self.calls.get(&id).filter(|call| call.is_shown() && call.view.is_some())?;
        // A newcomer listens before its view is saved and reported.
        let view = cx.peer.newest_views().find(|view| view.branch_id() == id)?;
        if !cx.peer.has_consent(id) {
            self.refuse_messages(id);
            return None;
        }
        // Listeners who lose frames do not count as following. Pausing for them would only chop it up.
        let queued = &mut self.messages.queue[at];
        let audience = cx.peer.audience(cx.now, id);
        let is_heard = audience.values().any(|unable| match unable {
            // Only talk can show that one who has given no receipt is back.
            None | Some(Unable::Silent) => true,
            Some(Unable::Losing) => queued.state == MessageState::Playing,
            Some(Unable::Deaf) => false,
        });
        // Whoever is out of touch may come back, and then hear it.
        let dropped = view.absent.iter().filter(|it| it.dropped).map(|it| it.device);
        let is_deaf = |it| it == self.device || audience.get(&it) == Some(&Some(Unable::Deaf));
        let is_shunned = queued.stretch.is_none()
            && !(is_heard || audience.is_empty())
            && view.members().chain(dropped).all(is_deaf);
        queued.shunned_since = is_shunned.then(|| queued.shunned_since.unwrap_or(cx.now));
        if queued.shunned_since.is_some_and(|since| cx.now - since >= DEAF_FOR) {
            if let Some(waiter) = self.audience.waiter(queued.until) {
                waiter.sink.send(Report::Error(Reason::Unreachable.because(ALL_DEAF)));
            }
            self.audience.dismiss(id, |it| it == queued.until);
        }
        queued.follow_listeners(self.device, view, is_heard);
        is_heard.then_some(id)
    }

    fn set_state(&mut self, at: usize, state: MessageState) {
        let queued = &mut self.messages.queue[at];
        if state == MessageState::Waiting {
            queued.delivery.pause();
        }
        if std::mem::replace(&mut queued.state, state) != state
            && let Some(waiter) = self.audience.waiter(queued.until)
            && let Some(call) = self.calls.of(waiter.call)
        {
            waiter.sink.send(queued.report(call.branch.id));
        }
    }
}

impl Queued {
    fn new(until: Until, message: Message) -> Self {
        Self {
            until,
            message,
            said: 0,
            state: MessageState::Queued,
            stretch: None,
            went_back_to: None,
            delivery: Delivery::default(),
            shunned_since: None,
            repeats: None,
        }
    }

    /// Once listeners are back, goes back over what they may have lost. A newcomer hears none of that.
    fn follow_listeners(&mut self, me: DeviceId, view: Arc<View>, is_heard: bool) {
        self.stretch.iter_mut().for_each(|it| it.to = it.to.max(self.said));
        if !is_heard {
            return self.stretch.iter_mut().for_each(|it| it.has_lost_listeners = true);
        }
        let has_newcomer = |old: &Arc<View>| {
            let mut others = view.seats.iter().filter(|it| it.device != me);
            !Arc::ptr_eq(old, &view) && others.any(|it| old.seat(&it.device).is_none())
        };
        let to = self.stretch.as_ref().map_or(self.said, |it| it.to);
        if let Some(before) = self.stretch.take_if(|it| has_newcomer(&it.view)) {
            let is_new = |it: &DeviceId| before.view.seat(it).is_none() && !before.view.dropped(it);
            let new = view.seats.iter().map(|it| it.device).filter(is_new);
            if before.has_lost_listeners {
                let has_left = |it: &_| view.seat(it).is_none() && !view.dropped(it);
                self.delivery.skip_outage(|it| is_new(it) || has_left(it));
            }
            self.delivery.handle_newcomers(new.collect());
            if std::mem::replace(&mut self.said, to) < to {
                self.delivery.skip_repeat();
            }
        }
        if let Some(Stretch { from, .. }) = self.stretch.take_if(|it| it.has_lost_listeners) {
            let back =
                self.said.saturating_sub(self.delivery.unconfirmed().max(HINDSIGHT)).max(from);
            if self.went_back_to.replace(back) != Some(back) {
                let again = std::mem::replace(&mut self.said, back).saturating_sub(back);
                self.delivery.take_back(again as u32);
            }
        }
        let from = self.stretch.as_ref().map_or(self.said, |it| it.from);
        self.stretch = Some(Stretch { from, to, view, has_lost_listeners: false });
    }

    fn report(&self, branch_id: BranchId) -> Report {
        Report::Message {
            state: self.state,
            seconds: self.message.seconds(),
            call: branch_id.to_string(),
        }
    }
}
