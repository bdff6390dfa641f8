//! The reliable messages on their way to one peer.
//!
//! A message goes out in rounds, with the spare fragments that loss justifies. Another follows when
//! the peer reports holes, or says nothing for a round trip, and then for longer and longer.
//!
//! Where packets are dear, silence more likely means a queue than a loss. Nothing long is then sent again
//! until something that left after it has arrived.

use std::sync::Arc;
use std::time::Duration;

use muster_base::{Retry, Time, Window, ms};
use muster_net::MAX_MESSAGE;

use crate::coding::{Body, Indexes};
use crate::frame::{Fragment, LinkFrame};
use crate::slices::NARROW;

/// A message is given up after this long without progress, or ten timeouts if that is longer.
const LIFETIME: Duration = ms(3_000);
/// Up to this length a message is not bulk: it goes first, and is not paced.
pub(crate) const SMALL: usize = 400;
/// Up to this length it costs no more to send again than to ask after.
const TINY: usize = 150;
/// With less loss than this, a long fragment costs more to send twice than to send again.
const LOSSY: f32 = 0.03;
/// Where packets are dear, so few fragments get no spare until some have been lost.
const FEW: usize = 4;
/// A message of more fragments is long. Where packets are dear, each so many get one spare.
const LONG: usize = 32;
const MAX_MESSAGES: usize = 128;
const MAX_BYTES: usize = 2 * MAX_MESSAGE;

/// What the outbox needs to know of its link.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    pub round_trip: Duration,
    /// How long a reply may take.
    pub timeout: Duration,
    pub loss: f32,
    /// The chance of needing a resend that parity aims for.
    pub risk: f32,
    /// Whether the uplink is thin, or the air short.
    pub dear: bool,
    /// Nothing that left before then is still on its way.
    pub passed_until: Time,
    /// Only in a crowd does anybody wait for audio behind a long message.
    pub is_crowd: bool,
    /// When the peer was last known to hear us.
    pub in_touch_at: Option<Time>,
}

pub(crate) struct Outbox {
    /// Oldest first.
    messages: Vec<Outgoing>,
    next_id: u64,
}

struct Outgoing {
    id: u64,
    body: Arc<Body>,
    /// What the peer last said it holds.
    held: Indexes,
    /// What this round has yet to send.
    due: Indexes,
    /// When the latest fragment left, and which it was.
    sent_at: Time,
    sent_last: usize,
    /// When the peer was last found silent or deaf, and probed instead of being sent another round.
    stalled_at: Option<Time>,
    progress_at: Time,
    blind_rounds: usize,
    /// Whether a round with no progress has been followed by one that the peer was there to hear.
    retried: bool,
}

impl Outbox {
    /// `next_id` must be above every id that the peer has had from us.
    pub fn new(next_id: u64) -> Self {
        Self { messages: Vec::new(), next_id }
    }

    pub fn next_id(&self) -> u64 {
        self.next_id
    }

    /// `silent`: the peer was heard once, and has now left our probes unanswered.
    pub fn push(&mut self, now: Time, body: &Arc<Body>, link: Conditions, silent: bool) {
        if let Some(same) = self.messages.iter_mut().find(|m| m.body.message() == body.message()) {
            same.progress_at = now;
            return;
        }
        let mut message = Outgoing {
            id: self.next_id,
            body: body.clone(),
            held: Indexes::default(),
            due: Indexes::default(),
            sent_at: now,
            sent_last: 0,
            stalled_at: None,
            progress_at: now,
            blind_rounds: 0,
            retried: false,
        };
        // A peer that has fallen silent is most likely dead. If not, its first word starts the round.
        if silent && body.shape.length > SMALL {
            (message.stalled_at, message.blind_rounds) = (Some(now), 1);
        } else {
            message.begin_round(link);
        }
        self.messages.push(message);
        self.next_id += 1;
        while self.messages.len() > MAX_MESSAGES
            || self.next_id - self.messages[0].id > Window::REACH
            || self.messages.iter().map(|m| m.body.shape.length).sum::<usize>() > MAX_BYTES
        {
            self.messages.remove(0);
        }
    }

    /// Gives up the messages that are `moot`, and long enough for that to matter. One that has gone
    /// unanswered on a link with room goes on, to show whether its path is narrow.
    pub fn withdraw(&mut self, moot: &dyn Fn(&[u8]) -> bool, link: Conditions) {
        self.messages.retain(|it| {
            let tests = !link.dear && it.blind_rounds > 0 && it.body.shape.size > NARROW;
            tests || it.body.shape.length <= TINY || !moot(it.body.message())
        });
    }

    pub fn recall(&mut self, tag: u8) {
        self.messages.retain(|it| it.body.message().first() != Some(&tag));
    }

    /// Whether a fragment of a bulk message is due, or else of a small one.
    pub fn has_due(&self, bulk: bool) -> bool {
        self.messages.iter().any(|message| message.is_due(bulk))
    }

    /// Whether a small message is due that has yet to go unanswered.
    pub fn has_news(&self) -> bool {
        self.messages.iter().any(|message| message.is_due(false) && message.blind_rounds == 0)
    }

    /// Appends what fits: one fragment of each small message, so that copies are lost separately.
    pub fn append_small(&mut self, now: Time, frames: &mut Vec<u8>, limit: usize) {
        for message in self.messages.iter_mut().filter(|message| message.is_due(false)) {
            message.append(now, frames, limit);
        }
    }

    /// Appends one fragment of the shortest bulk message. Returns how many its round has left.
    pub fn append_bulk(&mut self, now: Time, frames: &mut Vec<u8>, limit: usize) -> usize {
        let due = self.messages.iter_mut().filter(|message| message.is_due(true));
        due.min_by_key(|message| message.body.shape.count).map_or(0, |message| {
            message.append(now, frames, limit);
            message.due.len()
        })
    }

    pub fn handle_ack(&mut self, now: Time, id: u64, held: &[u8], link: Conditions) {
        let Some(place) = self.messages.iter().position(|message| message.id == id) else { return };
        if held.is_empty() {
            self.messages.remove(place);
            return;
        }
        // The report replaces the last, because the peer may have had to drop what it held.
        let (message, mut report) = (&mut self.messages[place], Indexes::default());
        report.0.iter_mut().zip(held).for_each(|(ours, theirs)| *ours = *theirs);
        if report.len() > message.held.len() {
            (message.progress_at, message.blind_rounds, message.retried) = (now, 0, false);
        }
        message.held = report;
        let is_over = match link.dear {
            true => report.contains(message.sent_last),
            false => now - message.sent_at >= link.round_trip * 3 / 4,
        };
        if message.due.is_empty() && is_over {
            message.begin_round(link);
        }
    }

    /// The peer hears us: what waited for that goes on at once.
    pub fn resume(&mut self, link: Conditions) {
        for message in self.messages.iter_mut().filter(|message| message.stalled_at.is_some()) {
            if !message.is_dear(link) {
                message.retried = true;
                message.begin_round(link);
            } else if message.sent_at < link.passed_until {
                message.retried = message.blind_rounds > 0;
                message.blind_rounds += 1;
                message.begin_round(link);
            }
        }
    }

    /// The bytes of the fragments that are due.
    pub fn due_bytes(&self) -> usize {
        self.messages.iter().map(|message| message.due.len() * message.body.shape.size).sum()
    }

    /// Whether messages that may make a long datagram have just failed again, though the peer hears
    /// us. Half of a datagram is allowed for its seals and whatever rides along.
    pub fn is_stuck(&self, now: Time, link: Conditions) -> bool {
        let failed = self.messages.iter().filter(|it| it.retried && now >= it.timeout(link));
        failed.map(|message| message.body.shape.size).sum::<usize>() > NARROW / 2
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns whether the peer should be probed.
    pub fn handle_timeout(&mut self, now: Time, link: Conditions) -> bool {
        self.messages.retain(|message| now < message.expiry(link));
        let mut probe = false;
        for message in self.messages.iter_mut().filter(|message| now >= message.timeout(link)) {
            let stalls = match message.is_dear(link) {
                true => link.passed_until <= message.sent_at,
                false => message.blind_rounds > 0 && link.in_touch_at < Some(message.sent_at),
            };
            if stalls {
                (message.stalled_at, probe) = (Some(now), true);
            } else {
                message.begin_blind_round(link);
            }
        }
        probe
    }

    /// It is asked after every datagram, and is mostly empty.
    pub fn timeout(&self, link: impl FnOnce() -> Conditions) -> Option<Time> {
        let link = (!self.messages.is_empty()).then(link)?;
        self.messages.iter().map(|message| message.timeout(link)).min()
    }
}

impl Outgoing {
    fn is_due(&self, bulk: bool) -> bool {
        (self.body.shape.length > SMALL) == bulk && !self.due.is_empty()
    }

    fn is_dear(&self, link: Conditions) -> bool {
        link.dear && self.body.shape.length > TINY
    }

    fn append(&mut self, now: Time, frames: &mut Vec<u8>, limit: usize) {
        let Some(index) = self.due.first() else { return };
        let (length, bytes) = (self.body.shape.length as u32, self.body.fragment(index));
        let fragment = Fragment { id: self.id, length, index: index as u8, bytes };
        if LinkFrame::Fragment(fragment).append(frames, limit) {
            self.due.remove(index);
            self.sent_at = now;
        }
    }

    /// Sends what the peer lacks, and spares.
    fn begin_round(&mut self, link: Conditions) {
        let shape = self.body.shape;
        let needed = shape.count.saturating_sub(self.held.len()).max(1);
        let worth = match self.is_dear(link) {
            true => needed > FEW || (self.blind_rounds > 0 && link.loss > LOSSY),
            false => shape.length <= SMALL || needed > 1 || link.loss > LOSSY,
        };
        let worth = worth && (shape.count <= LONG || link.is_crowd);
        let most = if link.dear { needed.div_ceil(LONG) } else { usize::MAX };
        let spares = shape.spares(needed, link.loss, link.risk).min(most) * usize::from(worth);
        self.schedule(0, needed + spares);
    }

    /// Most likely the ack was lost, so one fragment is enough to draw another.
    fn begin_blind_round(&mut self, link: Conditions) {
        let shape = self.body.shape;
        let fragments = 1 + usize::from(!link.dear && link.loss > LOSSY);
        self.schedule(self.blind_rounds * fragments % shape.count, fragments);
        self.retried = self.blind_rounds > 0;
        self.blind_rounds += 1;
    }

    fn schedule(&mut self, first: usize, fragments: usize) {
        let indexes = (first..self.body.shape.total).chain(0..first);
        let lacking = indexes.filter(|&index| !self.held.contains(index));
        lacking.take(fragments).for_each(|index| self.due.insert(index));
        if self.due.is_empty() {
            self.due.insert(first);
        }
        self.stalled_at = None;
    }

    fn expiry(&self, link: Conditions) -> Time {
        self.progress_at + LIFETIME.max(10 * link.timeout)
    }

    fn timeout(&self, link: Conditions) -> Time {
        let wait = Retry::wait(link.timeout, self.blind_rounds.saturating_sub(1) as u32);
        let resend_at =
            self.stalled_at.unwrap_or(self.sent_at) + wait.min(link.timeout.max(LIFETIME / 4));
        if self.due.is_empty() { resend_at.min(self.expiry(link)) } else { self.expiry(link) }
    }
}
