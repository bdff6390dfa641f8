//! Puts one peer's reliable messages together again, and says what has arrived.

use std::time::Duration;

use muster_base::{Time, Window, ms};
use muster_net::MAX_MESSAGE;

use crate::coding::{Pieces, Shape};
use crate::datagram::MAX_FRAMES;
use crate::frame::{Fragment, LinkFrame};
use crate::seal::COUNTER_LIMIT;

/// A pause this long after a fragment means that the missing ones were lost, not overtaken.
const REORDERING: Duration = ms(15);
/// Spare fragments that trail a whole message by less than this get no ack of their own.
const ACK_SPACING: Duration = ms(20);
/// An unfinished message is forgotten this long after its latest fragment.
const PATIENCE: Duration = ms(10_000);
const MAX_PARTIALS: usize = 32;
const MAX_BYTES: usize = 2 * MAX_MESSAGE;
const MAX_ACKS: usize = 64;

pub(crate) struct Inbox {
    delivered: Window,
    /// Oldest first.
    partials: Vec<Partial>,
    /// Messages to say something about.
    acks: Vec<u64>,
    /// Those that were acknowledged whole within [`ACK_SPACING`].
    just_acked: Vec<(u64, Time)>,
}

struct Partial {
    id: u64,
    pieces: Pieces,
    grew_at: Time,
    reported: bool,
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            delivered: Window::new(0),
            partials: Vec::new(),
            acks: Vec::new(),
            just_acked: Vec::new(),
        }
    }

    /// Returns the message that this fragment completes.
    pub fn handle_fragment(&mut self, now: Time, fragment: Fragment) -> Option<Vec<u8>> {
        let Fragment { id, length, index, bytes } = fragment;
        let (shape, index) = (Shape::of(length as usize), usize::from(index));
        let valid = shape.length <= MAX_MESSAGE && shape.fits(index, bytes);
        if !valid || id >= COUNTER_LIMIT {
            return None;
        }
        if self.delivered.has_seen(id) {
            if !self.just_acked.iter().any(|(last, at)| *last == id && now - *at < ACK_SPACING) {
                self.ack_whole(now, id);
            }
            return None;
        }
        let message =
            if shape.count == 1 { bytes.to_vec() } else { self.add(now, id, shape, index, bytes)? };
        self.delivered.insert(id);
        self.ack_whole(now, id);
        Some(message)
    }

    /// When a fragment of an unfinished message last came.
    pub fn grew_at(&self) -> Option<Time> {
        self.partials.iter().map(|partial| partial.grew_at).max()
    }

    pub fn has_acks(&self) -> bool {
        !self.acks.is_empty()
    }

    /// Appends as many acks as fit.
    pub fn append_acks(&mut self, frames: &mut Vec<u8>) {
        self.acks.retain(|&id| {
            let held = match self.partials.iter().find(|partial| partial.id == id) {
                Some(partial) => &partial.pieces.held.0[..partial.pieces.shape.total.div_ceil(8)],
                None if self.delivered.has_seen(id) => &[],
                None => return false,
            };
            !LinkFrame::Ack { id, held }.append(frames, MAX_FRAMES)
        });
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.partials.retain(|partial| now < partial.grew_at + PATIENCE);
        for partial in &mut self.partials {
            if !partial.reported && now >= partial.grew_at + REORDERING {
                partial.reported = true;
                Self::ack(&mut self.acks, partial.id);
            }
        }
    }

    pub fn timeout(&self) -> Option<Time> {
        let wait = |partial: &Partial| if partial.reported { PATIENCE } else { REORDERING };
        self.partials.iter().map(|partial| partial.grew_at + wait(partial)).min()
    }

    fn add(
        &mut self,
        now: Time,
        id: u64,
        shape: Shape,
        index: usize,
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        let place = self.partials.iter().position(|partial| partial.id == id);
        let place = place.unwrap_or_else(|| self.begin(now, id, shape));
        let partial =
            Some(&mut self.partials[place]).filter(|partial| partial.pieces.shape == shape)?;
        (partial.grew_at, partial.reported) = (now, false);
        let whole = partial.pieces.add(index, bytes);
        whole.then(|| self.partials.remove(place).pieces.rebuild())
    }

    fn begin(&mut self, now: Time, id: u64, shape: Shape) -> usize {
        self.partials.push(Partial {
            id,
            pieces: Pieces::new(shape),
            grew_at: now,
            reported: false,
        });
        while self.partials.len() > MAX_PARTIALS
            || self.partials.iter().map(|partial| partial.pieces.shape.length).sum::<usize>()
                > MAX_BYTES
        {
            self.partials.remove(0);
        }
        self.partials.len() - 1
    }

    fn ack_whole(&mut self, now: Time, id: u64) {
        self.just_acked.retain(|(_, at)| now - *at < ACK_SPACING);
        self.just_acked.truncate(MAX_ACKS - 1);
        self.just_acked.push((id, now));
        Self::ack(&mut self.acks, id);
    }

    fn ack(acks: &mut Vec<u64>, id: u64) {
        if acks.len() < MAX_ACKS && !acks.contains(&id) {
            acks.push(id);
        }
    }
}
