//! A synthetic microphone, and an ear for the speakers that the director asks about.

use std::ops::Range;

use muster_node::{DeviceId, Frame, Time};

use crate::orders::{Awaited, CallBrief, News};
use crate::record;

/// A late speaker still sends this many frames, as from a sound card's buffer. The rest are lost.
const BUFFERED_FRAMES: u32 = 4;
/// A screen tells how a press has fared for as long as so many frames take.
const RECALLED_FRAMES: u32 = 500;

#[derive(Default)]
pub(super) struct SyntheticVoice {
    /// The next frame to send.
    next: u32,
    /// The first frame that is not due.
    end: u32,
    /// The first frame of the last press, unless the speaker has been too late for some of it.
    began: Option<u32>,
    /// The size of the last frame that was fitted to a bitrate level.
    bytes: usize,
    awaited: Vec<(Awaited, Time)>,
}

impl SyntheticVoice {
    /// Gives the first frame that the change affects.
    pub fn set_talking(&mut self, now: Time, me: &DeviceId, talking: bool) -> u32 {
        let from = record::next_sequence(me, now).max(self.next);
        if talking && self.next >= self.end {
            (self.next, self.began) = (from, Some(from));
        }
        self.end = if talking { u32::MAX } else { from.min(self.end) };
        from
    }

    pub fn is_talking(&self) -> bool {
        self.next < self.end
    }

    pub fn has_talked_lately(&self, me: &DeviceId, now: Time) -> bool {
        self.end > 0 && record::next_sequence(me, now) < self.end.saturating_add(RECALLED_FRAMES)
    }

    /// The frames of the press that has ended, if all were spoken.
    pub fn last_press(&self) -> Option<Range<u32>> {
        Some(self.began?..self.end).filter(|frames| !self.is_talking() && !frames.is_empty())
    }

    pub fn poll_timeout(&self, me: &DeviceId) -> Option<Time> {
        self.is_talking().then(|| record::capture_time(me, self.next))
    }

    pub fn poll_frame(&mut self, now: Time, me: &DeviceId, part: &CallBrief) -> Option<Frame> {
        self.poll_timeout(me).filter(|&due| due <= now)?;
        let oldest = record::next_sequence(me, now).saturating_sub(BUFFERED_FRAMES);
        let sequence = self.next.max(oldest);
        self.began = self.began.filter(|_| sequence == self.next);
        self.next = sequence + 1;
        (sequence < self.end).then(|| record::frame(me, part.call, sequence, part.frames.bytes))
    }

    /// Cuts `frame` to a `bitrate_level`. True if the one before had another size.
    pub fn fit(&mut self, frame: &mut Frame, bitrate_level: usize) -> bool {
        frame.payload.truncate(bitrate_level);
        std::mem::replace(&mut self.bytes, frame.payload.len()) != frame.payload.len()
    }

    pub fn listen_for(&mut self, now: Time, speakers: Vec<Awaited>) {
        self.awaited.retain(|(old, _)| speakers.iter().all(|new| new.peer != old.peer));
        self.awaited.extend(speakers.into_iter().map(|speaker| (speaker, now)));
    }

    /// What to tell the director, if this is the frame that was awaited from it.
    pub fn hear(&mut self, now: Time, device: &DeviceId, frame: &Frame) -> Option<News> {
        let at = self.awaited.iter().position(|(speaker, _)| speaker.device == *device)?;
        let (speaker, since) = self.awaited[at];
        let captured = record::capture_time(device, record::clock_sequence(frame));
        let counts = captured >= since && now - captured < speaker.within;
        counts.then(|| News::Heard(self.awaited.swap_remove(at).0.peer, captured))
    }
}
