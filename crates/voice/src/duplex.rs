//! A call on one side and a half-duplex radio on the other: when to key, and when to listen.
//!
//! Neither direction loses a first syllable. The call's talk waits until the transmitter is up, and
//! the radio's is delayed by as long as its squelch may take to be noticed.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::squelch::Squelch;
use crate::{Announcement, BLOCK, Block};

const SILENCE: Block = [0.0; BLOCK];
/// The blocks from before a sound that go with it, in either direction.
const LEAD_IN: usize = 8;
/// How long the key is held after the last block, which a sound card has yet to play.
const TAIL: Duration = ms(300);
/// How long after the key is let go the receiver is not believed: it clicks, and a repeater hangs on.
const RECOVERY: Duration = ms(400);
/// How long the frequency must have been clear before the key is pressed.
const CLEAR: Duration = ms(500);
/// If the radio has not been listened to for longer, nothing is known of its frequency.
const STALLED: Duration = ms(300);
/// Talk that has waited so long for the frequency, or for the transmitter, is no longer worth airing.
const STALE: Duration = ms(30_000);
/// A transmitter may have failed for so long before that is known.
const UNNOTICED: Duration = ms(3_500);
/// Talk that is thrown away is noted once in this time.
const NOTE_EVERY: Duration = ms(200);

/// Give [`Self::air`] each block that the call plays, and [`Self::hear`] each that the radio gives.
pub struct Duplex {
    /// From the key's being down to the first sound.
    lead: Duration,
    /// The longest transmission, in either direction.
    limit: Duration,
    talk: Squelch,
    /// The call's last blocks, while it is silent.
    before: VecDeque<Block>,
    /// Its talk, each block with when it was played.
    waiting: VecDeque<(Time, Block)>,
    /// The order that is to be aired, in a transmission of its own, and the number of the last that has been.
    order: Option<Announcement>,
    announced: Option<u64>,
    key: Option<Key>,
    /// The transmitter has timed out, and the call has not been silent since.
    is_locked_out: bool,
    has_dropped: bool,
    /// When the call played blocks that were thrown away, and the last such time that was noted.
    unaired: (Vec<Time>, Time),
    /// When the last blocks were aired, and when the call had played them, until the key is let go in good order.
    unconfirmed: VecDeque<(Time, Time)>,
    deaf_until: Time,
    voice: Squelch,
    /// The radio's last blocks, each with its time of capture.
    delayed: VecDeque<(Time, Block)>,
    /// Since when the squelch has been open.
    opened_at: Option<Time>,
    /// How many blocks are still to be sent that were heard while it was.
    to_send: usize,
    clear_at: Time,
    listened_at: Option<Time>,
    events: VecDeque<RadioEvent>,
    last_state: RadioEvent,
}

struct Key {
    /// When the transmitter first said that it was keyed.
    first_up: Option<Time>,
    /// The same, since it last failed.
    up: Option<Time>,
    sounded_at: Time,
    /// When the call played the last block that was taken for it.
    reached: Option<Time>,
    /// It has run on over a pause of the call, which waiting talk leaves out.
    spans_a_pause: bool,
    /// It is down for an order, and the call's talk waits.
    is_for_order: bool,
}

impl Key {
    fn take(&mut self, waiting: &mut VecDeque<(Time, Block)>) -> Option<Block> {
        self.spans_a_pause |= !self.goes_on_with(waiting.front()?);
        let (at, block) = waiting.pop_front()?;
        self.reached = Some(at);
        Some(block)
    }

    /// False if the call paused before that block for so long that the key could have come up.
    fn goes_on_with(&self, (at, _): &(Time, Block)) -> bool {
        self.reached.is_none_or(|last| *at - last <= TAIL)
    }
}

/// What has happened at a radio. The first three are states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RadioEvent {
    /// Nothing passes.
    Idle,
    /// The transmitter is keyed.
    Transmitting,
    /// What the radio receives goes to the call.
    Receiving,
    /// The call has talked for too long, and is not aired until it has been silent.
    TimedOut,
    /// The squelch has been open for too long, and is ignored until it has closed.
    StuckOpen,
    /// Talk has waited for too long, and some of it is not aired.
    Dropped,
}

impl Duplex {
    /// Sound follows the key by `lead`, and no transmission outlasts `limit`.
    pub fn new(lead: Duration, limit: Duration) -> Self {
        Self {
            lead,
            limit,
            talk: Squelch::default(),
            before: VecDeque::new(),
            waiting: VecDeque::new(),
            order: None,
            announced: None,
            key: None,
            is_locked_out: false,
            has_dropped: false,
            unaired: Default::default(),
            unconfirmed: VecDeque::new(),
            deaf_until: Time::default(),
            voice: Squelch::default(),
            delayed: VecDeque::new(),
            opened_at: None,
            to_send: 0,
            clear_at: Time::default(),
            listened_at: None,
            events: VecDeque::new(),
            last_state: RadioEvent::Idle,
        }
    }

    /// Takes the call's next block, and gives the radio's. `is_keyed` is the transmitter's own word.
    pub fn air(&mut self, now: Time, block: &Block, is_keyed: bool) -> Block {
        self.queue(now, block);
        if !is_keyed && self.key.as_ref().is_some_and(|key| key.up.is_some()) {
            self.handle_failure();
        }
        self.unconfirmed.retain(|(at, _)| is_keyed && now - *at < UNNOTICED);
        self.note_stall(now);
        let is_clear = now >= self.clear_at;
        if self.key.is_none() && (!self.waiting.is_empty() || self.order.is_some()) && is_clear {
            // A key that is still down from the last time may be about to come up.
            self.key = (!is_keyed).then_some(Key {
                first_up: None,
                up: None,
                sounded_at: now,
                reached: None,
                spans_a_pause: false,
                is_for_order: self.waiting.is_empty(),
            });
            self.deaf_until = now + RECOVERY;
        }
        if is_keyed {
            self.deaf_until = now + RECOVERY;
        }
        let (mut aired, mut lost) = (None, Vec::new());
        if let Some(key) = &mut self.key {
            key.up = is_keyed.then(|| key.up.unwrap_or(now));
            key.first_up = key.first_up.or(key.up);
            let held = key.first_up.map_or(Duration::ZERO, |at| now - at);
            // Several talks that only together outlast the limit go on in another transmission.
            let must_rest = key.spans_a_pause && held + TAIL >= self.limit;
            let has_more = !self.waiting.is_empty() && !must_rest;
            let is_ready = key.up.is_some_and(|at| now - at >= self.lead);
            let is_over = now - key.sounded_at >= TAIL;
            if key.is_for_order {
                // One that outlasts the limit goes on in another transmission.
                let order =
                    self.order.as_mut().filter(|it| !it.has_ended && held + TAIL < self.limit);
                match order {
                    Some(order) if is_ready => (aired, key.sounded_at) = (order.next_block(), now),
                    Some(_) if is_keyed || is_clear => {}
                    None if !is_over => {}
                    _ => {
                        self.key = None;
                        self.announced = self.order.take_if(|it| it.has_ended).map(|it| it.number);
                    }
                }
            } else if held >= self.limit && !must_rest {
                while self.waiting.front().is_some_and(|next| key.goes_on_with(next)) {
                    key.take(&mut self.waiting);
                    lost.extend(key.reached);
                }
                (self.key, self.is_locked_out) = (None, self.waiting.is_empty());
                self.events.push_back(RadioEvent::TimedOut);
            } else if is_ready && has_more {
                (aired, key.sounded_at) = (key.take(&mut self.waiting), now);
                self.unconfirmed.extend(key.reached.map(|played| (now, played)));
            } else if !has_more && is_over || !is_keyed && !is_clear {
                self.key = None;
            }
        }
        if self.key.as_ref().is_none_or(|it| it.is_for_order || aired.is_none())
            && let Some((at, _)) = self.waiting.pop_front_if(|(at, _)| now - *at > STALE)
        {
            lost.push(at);
            self.events.extend((!self.has_dropped).then_some(RadioEvent::Dropped));
            self.has_dropped = true;
        }
        self.note_unaired(lost.into_iter().chain(self.is_locked_out.then_some(now)));
        self.has_dropped &= !self.waiting.is_empty();
        self.note_state();
        aired.unwrap_or(SILENCE)
    }

    /// The transmitter has failed, and may not have sent what it was last given.
    pub fn handle_failure(&mut self) {
        self.order.iter_mut().for_each(Announcement::rewind);
        let doubtful = std::mem::take(&mut self.unconfirmed);
        self.note_unaired(doubtful.into_iter().map(|(_, played)| played));
    }

    /// Airs an order in the place of any other, however long it must wait for the frequency and for talk. `None` only stops that one.
    pub fn announce(&mut self, order: Option<Announcement>) {
        self.order = order;
    }

    /// Whether an order waits, or is being aired.
    pub fn has_order(&self) -> bool {
        self.order.is_some()
    }

    /// The number of an order that has just been aired whole.
    pub fn poll_announced(&mut self) -> Option<u64> {
        self.announced.take()
    }

    /// The call's talk is urgent. An order that is on the air gives way, and begins again later.
    pub fn handle_urgent(&mut self) {
        if let Some(key) =
            self.key.as_mut().filter(|it| it.is_for_order && !self.waiting.is_empty())
        {
            key.is_for_order = false;
            self.order.iter_mut().for_each(Announcement::rewind);
        }
    }

    /// When the call played the oldest talk that has yet to be aired.
    pub fn waiting_since(&self) -> Option<Time> {
        self.waiting.front().map(|(at, _)| *at)
    }

    fn note_stall(&mut self, now: Time) {
        if self.listened_at.is_some_and(|at| now > at + STALLED) {
            self.clear_at = now + CLEAR;
        }
    }

    fn note_unaired(&mut self, times: impl Iterator<Item = Time>) {
        for at in times {
            if at >= self.unaired.1 + NOTE_EVERY {
                self.unaired.0.push(at);
                self.unaired.1 = at;
            }
        }
    }

    fn queue(&mut self, now: Time, block: &Block) {
        let is_talk = self.talk.passes(block);
        self.is_locked_out &= is_talk;
        self.before.push_back(*block);
        if is_talk && !self.is_locked_out {
            self.waiting.extend(self.before.drain(..).map(|block| (now, block)));
        } else if self.before.len() > LEAD_IN {
            self.before.pop_front();
        }
    }

    /// Whether the transmitter should be keyed.
    pub fn wants_key(&self) -> bool {
        self.key.is_some()
    }

    /// Whether what the call says now can expect to be aired.
    pub fn takes_talk(&self) -> bool {
        !self.is_locked_out && (!self.has_dropped || self.last_state == RadioEvent::Transmitting)
    }

    /// Takes the radio's next block, and gives an earlier one, and whether the call should hear that.
    /// With no word of whether the squelch `is_open`, the sound itself tells.
    pub fn hear(
        &mut self,
        now: Time,
        (captured, block): (Time, &Block),
        is_open: Option<bool>,
    ) -> (Time, Block, bool) {
        self.note_stall(now);
        self.listened_at = Some(now);
        let is_deaf = now < self.deaf_until;
        if !is_deaf {
            let is_open = is_open.unwrap_or_else(|| self.voice.passes(block));
            self.opened_at = is_open.then(|| self.opened_at.unwrap_or(now));
        }
        if self.opened_at.is_some_and(|at| !is_deaf && now - at < self.limit) {
            (self.to_send, self.clear_at) = (LEAD_IN + 1, now + CLEAR);
        } else if !is_deaf && self.opened_at.is_some() && self.to_send == LEAD_IN {
            self.events.push_back(RadioEvent::StuckOpen);
        }
        self.delayed.push_back((captured, if is_deaf { SILENCE } else { *block }));
        let due = (self.delayed.len() > LEAD_IN).then(|| self.delayed.pop_front()).flatten();
        let is_sent = self.to_send > 0;
        self.to_send = self.to_send.saturating_sub(1);
        self.note_state();
        let (captured, block) = due.unwrap_or((captured, SILENCE));
        // Old sound that follows new loses its first frames, so its lead-in is as old as itself.
        let captured = self.delayed.iter().map(|(at, _)| *at).fold(captured, Time::min);
        (captured, if is_sent { block } else { SILENCE }, is_sent)
    }

    /// Times at which the call has played talk that will not be aired.
    pub fn take_unaired(&mut self) -> Vec<Time> {
        std::mem::take(&mut self.unaired.0)
    }

    /// The next thing that has happened.
    pub fn poll_event(&mut self) -> Option<RadioEvent> {
        self.events.pop_front()
    }

    fn note_state(&mut self) {
        let state = match &self.key {
            Some(Key { up: Some(_), .. }) => RadioEvent::Transmitting,
            _ if self.to_send > 0 => RadioEvent::Receiving,
            _ => RadioEvent::Idle,
        };
        if std::mem::replace(&mut self.last_state, state) != state {
            self.events.push_back(state);
        }
    }
}
