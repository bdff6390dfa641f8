//! Frames, and their encryption with SFrame (RFC 9605).
//!
//! The key id is the view's number followed by a byte for the speaker's seat, and SFrame derives a
//! key for each id. The counter is the frame's sequence number, which so travels only once.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_keys::EpochSecret;
use muster_link::Window;
use muster_membership::{SeatIndex, View, ViewNumber};
use sframe::frame::{EncryptedFrameView, MediaFrameView, SingleUseCounter};
use sframe::header::{KeyId, SframeHeader};
use sframe::key::{GenericDecryptionKey, GenericEncryptionKey};
use zeroize::Zeroizing;

use crate::cipher::{self, Cipher, SUITE};

/// The longest frame.
pub const MAX_FRAME: usize = 1_000;
/// The time from one frame to the next.
pub(crate) const PERIOD: Duration = Duration::from_millis(20);

/// 20 ms of one speaker's sound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Counts the speaker's 20 ms periods, silent ones too. It rises while the speaker's process runs.
    pub sequence: u32,
    /// Opaque to Muster.
    pub payload: Vec<u8>,
}

/// The key of all frames in one view.
pub struct FrameKey {
    view: ViewNumber,
    base: Zeroizing<[u8; 32]>,
    /// Derived on first use: most members say nothing in most views.
    speakers: BTreeMap<SeatIndex, GenericDecryptionKey<Cipher, Cipher>>,
}

/// One speaker's key in one view, and the counters that it has spent.
pub struct Sealer {
    key: GenericEncryptionKey<Cipher, Cipher>,
    spent: Window,
}

/// What an encrypted frame says about itself. Nothing proves it until the frame is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub view: ViewNumber,
    pub seat: SeatIndex,
    pub sequence: u32,
}

impl FrameKey {
    /// Binds the epoch's secret to the whole content of its view.
    pub fn new(view: &View, secret: &EpochSecret) -> Self {
        let base = cipher::derive(&view.hash().0, &*secret.0, b"muster frames");
        Self { view: view.number, base, speakers: BTreeMap::new() }
    }

    /// The sealer for the speaker in `seat`. Make only one: two could spend the same counter.
    pub fn sealer(&self, seat: SeatIndex) -> Sealer {
        let key = GenericEncryptionKey::derive_from(SUITE, key_id(self.view, seat), &self.base);
        Sealer { key: key.expect("the backend has this suite"), spent: Window::new(0) }
    }

    /// Decrypts a frame of any speaker in this view.
    pub fn open(&mut self, sframe: &[u8]) -> Option<Frame> {
        let Header { view, seat, sequence } = Header::read(sframe)?;
        if view != self.view {
            return None;
        }
        let key = self.speakers.entry(seat).or_insert_with(|| {
            GenericDecryptionKey::derive_from(SUITE, key_id(view, seat), &self.base)
                .expect("the backend has this suite")
        });
        let mut payload = Vec::with_capacity(sframe.len());
        EncryptedFrameView::try_new(sframe).ok()?.decrypt_into(&*key, &mut payload).ok()?;
        (payload.len() <= MAX_FRAME).then_some(Frame { sequence, payload })
    }

    /// Frees the speakers' keys, which can be derived again.
    pub(crate) fn shrink(&mut self) {
        self.speakers.clear();
    }
}

impl Sealer {
    /// `None` if the frame is too long, or its sequence number may have been used already.
    pub fn seal(&mut self, frame: &Frame) -> Option<Vec<u8>> {
        if frame.payload.len() > MAX_FRAME || self.spent.has_seen(frame.sequence.into()) {
            return None;
        }
        self.spent.insert(frame.sequence.into());
        Some(self.seal_unchecked(frame.sequence, &frame.payload))
    }

    /// Seals under any counter, spent or not.
    pub(crate) fn seal_unchecked(&self, counter: u32, payload: &[u8]) -> Vec<u8> {
        let mut sframe = Vec::new();
        MediaFrameView::try_new(&mut SingleUseCounter::new(counter.into()), payload)
            .and_then(|frame| frame.encrypt_into(&self.key, &mut sframe))
            .expect("a new counter and a growable buffer cannot fail");
        sframe
    }
}

impl Header {
    pub fn read(sframe: &[u8]) -> Option<Self> {
        let header = SframeHeader::deserialize(sframe).ok()?;
        Some(Self {
            view: ViewNumber((header.key_id() >> 8).try_into().ok()?),
            seat: header.key_id() as SeatIndex,
            sequence: header.counter().try_into().ok()?,
        })
    }
}

fn key_id(view: ViewNumber, seat: SeatIndex) -> KeyId {
    KeyId::from(view.0) << 8 | KeyId::from(seat)
}
