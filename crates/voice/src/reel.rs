//! One transmission as an Ogg Opus file (RFC 7845). Its frames go in as they came, undecoded.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{Time, ms};
use muster_media::Frame;
use opus_pure::{OggOpusWriter, OpusHead, OpusTags};

use crate::clip::MAX_STEP;
use crate::{FRAME_BYTES, RATE, codec};

/// How long a frame waits for those before it. No listener waits longer.
pub const REORDER: Duration = ms(400);
/// A page reaches the file only when it is full, so this much is lost with the process: 160 ms.
const PAGE: usize = 8 * FRAME_BYTES;

/// Takes frames in any order, and grows by whole pages, so it can be played once it has sound.
pub struct Reel {
    ogg: OggOpusWriter<Vec<u8>>,
    /// By number, each with its arrival.
    waiting: BTreeMap<u32, (Time, Vec<u8>)>,
    /// The number of the last frame that was wound on.
    last: Option<u32>,
    /// The length of the pages that hold no sound.
    headers: usize,
}

impl Reel {
    /// The names of the `tags` must be upper-case ASCII.
    pub fn new<'a>(tags: impl IntoIterator<Item = (&'static str, &'a str)>) -> Self {
        let mut comments = OpusTags::new();
        for (name, value) in tags {
            comments.push(name, value).expect("a tag has a plain name");
        }
        let head = OpusHead::new(1, RATE).expect("mono is allowed");
        let mut ogg =
            OggOpusWriter::with_tags(Vec::new(), head, comments).expect("it is in memory");
        ogg.set_page_target(PAGE);
        let headers = ogg.get_ref().expect("it is not finished").len();
        Self { ogg, waiting: BTreeMap::new(), last: None, headers }
    }

    /// Whether a reel has any use for `frame`.
    pub fn takes(frame: &Frame) -> bool {
        codec::is_voice(&frame.payload)
    }

    /// Takes a frame that `arrived` then. One whose place has passed is dropped.
    pub fn add(&mut self, arrived: Time, frame: Frame) {
        let newest = self.waiting.last_key_value().map(|(number, _)| *number).or(self.last);
        if newest.is_some_and(|newest| newest.abs_diff(frame.sequence) > MAX_STEP) {
            // The speaker has restarted, and counts afresh.
            self.wind_through(u32::MAX);
            self.last = None;
        }
        if Self::takes(&frame) && Some(frame.sequence) > self.last {
            self.waiting.entry(frame.sequence).or_insert((arrived, frame.payload));
        }
    }

    /// Winds on the frames that have waited for long enough or have none to wait for, and gives the file so far.
    pub fn wind(&mut self, now: Time) -> &[u8] {
        let due = self.waiting.iter().rfind(|(_, (arrived, _))| *arrived + REORDER <= now);
        if let Some((&number, _)) = due {
            self.wind_through(number);
        }
        while let Some(next) = self.last.and_then(|last| last.checked_add(1))
            && self.waiting.contains_key(&next)
        {
            self.wind_through(next);
        }
        self.ogg.get_ref().expect("it is not finished")
    }

    /// Whether the file so far has more than its headers. Players refuse those alone.
    pub fn has_sound(&self) -> bool {
        self.ogg.get_ref().is_some_and(|file| file.len() > self.headers)
    }

    /// The whole file.
    pub fn finish(mut self) -> Vec<u8> {
        self.wind_through(u32::MAX);
        self.ogg.finish().expect("it is in memory")
    }

    fn wind_through(&mut self, end: u32) {
        while let Some(first) = self.waiting.first_entry().filter(|it| *it.key() <= end) {
            let (number, (_, payload)) = first.remove_entry();
            // A frame with no bytes has a player conceal the loss, and so keeps the time.
            let lost = [payload[0] & !3];
            let holes = self.last.replace(number).map_or(0, |last| number - last - 1);
            for packet in std::iter::repeat_n(&lost[..], holes as usize).chain([&payload[..]]) {
                self.ogg.write_packet(packet).expect("it is Opus, and in memory");
            }
        }
    }
}
