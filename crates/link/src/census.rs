//! What is inside each sealed datagram, for a simulator that counts them by kind.
//!
//! A datagram is labelled as it is sealed, on a thread that has [begun](Census::begin) a census.
//! Any other thread keeps nothing.

use std::cell::RefCell;
use std::collections::HashMap;

use muster_base::variant_name;

use crate::datagram::DatagramKind;
use crate::frame::{LinkFrame, Pulse};

/// Labels are kept for at least so many datagrams, which is longer than any is under way.
const KEPT: usize = 300_000;

thread_local!(static CENSUS: RefCell<Option<Census>> = const { RefCell::new(None) });

/// The labels of the datagrams that this thread has lately sealed.
pub struct Census {
    name_message: fn(&[u8]) -> String,
    name_media: fn(&[u8]) -> String,
    /// By the end of each datagram's authentication tag. The older half is second.
    labels: [HashMap<[u8; 8], Vec<Part>>; 2],
    /// A fragment shows only the length of its message.
    long_messages: HashMap<usize, String>,
}

/// One thing in a datagram.
#[derive(Clone, Debug)]
pub struct Part {
    /// The name of its frame, its message or its item of media.
    pub kind: String,
    /// Its length, with no seal.
    pub bytes: usize,
}

impl Census {
    /// Has this thread label what it seals, with these names for what the links only carry.
    pub fn begin(name_message: fn(&[u8]) -> String, name_media: fn(&[u8]) -> String) {
        let (labels, long_messages) = Default::default();
        CENSUS.set(Some(Self { name_message, name_media, labels, long_messages }));
    }

    /// What `datagram` holds. One that passes a relay holds what its first sender sealed.
    pub fn contents(datagram: &[u8]) -> Vec<Part> {
        CENSUS.with_borrow(|census| census.iter().flat_map(|it| it.look_up(datagram)).collect())
    }

    /// `message` may be sent in pieces.
    pub(crate) fn note_message(message: &[u8]) {
        Self::with(|it| _ = it.long_messages.insert(message.len(), (it.name_message)(message)));
    }

    pub(crate) fn note_frames(datagram: &[u8], frames: &[u8]) {
        Self::with(|it| it.label(datagram, it.parts(frames)));
    }

    pub(crate) fn note_media(datagram: &[u8], payload: &[u8]) {
        Self::with(|it| {
            it.label(datagram, vec![Part { kind: (it.name_media)(payload), bytes: payload.len() }]);
        });
    }

    fn with(act: impl FnOnce(&mut Self)) {
        CENSUS.with_borrow_mut(|census| census.as_mut().map(act));
    }

    fn label(&mut self, datagram: &[u8], parts: Vec<Part>) {
        if self.labels[0].len() == KEPT {
            self.labels[1] = std::mem::take(&mut self.labels[0]);
        }
        self.labels[0].extend(datagram.last_chunk().map(|end| (*end, parts)));
    }

    fn look_up(&self, datagram: &[u8]) -> Vec<Part> {
        let label =
            datagram.last_chunk().and_then(|end| self.labels.iter().find_map(|it| it.get(end)));
        label.cloned().unwrap_or_else(|| {
            let kind = DatagramKind::of(datagram).map_or("Other".into(), |it| variant_name(&it));
            vec![Part { kind, bytes: datagram.len() }]
        })
    }

    fn parts(&self, frames: &[u8]) -> Vec<Part> {
        let piece = |length: u32, bytes: &[u8]| match bytes.len() == length as usize {
            true => (self.name_message)(bytes),
            false => self.long_messages.get(&(length as usize)).cloned().unwrap_or_default(),
        };
        let parts = LinkFrame::parse(frames).flat_map(|frame| {
            let kind = match frame {
                LinkFrame::Forward { datagram, .. }
                | LinkFrame::Forwarded(datagram)
                | LinkFrame::Abroad { datagram, .. }
                | LinkFrame::Onward { datagram, .. } => return self.look_up(datagram),
                LinkFrame::Media { payload, .. } => (self.name_media)(payload),
                LinkFrame::Pulse(pulse) if pulse.flags & Pulse::ASK != 0 => "Probe".into(),
                LinkFrame::Post(message) => (self.name_message)(message),
                LinkFrame::Fragment(it) => piece(it.length, it.bytes),
                LinkFrame::Shard(it) => piece(it.cut.length, it.bytes),
                _ => variant_name(&frame),
            };
            vec![Part { kind, bytes: muster_base::wire::encode(&frame).len() }]
        });
        parts.collect()
    }
}
