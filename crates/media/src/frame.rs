//! Frames, and their encryption with SFrame (RFC 9605).
//!
//! The key id is the view's number followed by the low byte of the speaker's seat, and SFrame derives a
//! key for each id. The counter is the frame's sequence number, which so travels only once.

use std::time::Duration;

use muster_base::{Digest, Window};
use muster_keys::EpochSecret;
use muster_membership::{MAX_MEMBERS, SeatIndex, View, ViewNumber};
use serde::{Deserialize, Serialize};
use sframe::crypto::KeyDerivation;
use sframe::frame::{MediaFrameView, SingleUseCounter};
use sframe::key::GenericEncryptionKey;
use zeroize::Zeroizing;

use crate::cipher::{self, Cipher, SUITE, SenderSecret};

/// The longest frame.
pub const MAX_FRAME: usize = 1_000;
/// The time from one frame to the next.
pub(crate) const PERIOD: Duration = Duration::from_millis(20);
pub(crate) const PER_SECOND: usize = 50;

/// Opens the frames of one key id.
pub(crate) struct Opener(u64, SenderSecret);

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
    /// By seat. Derived on first use: most members say nothing in most views.
    speakers: Vec<Option<Opener>>,
}

/// One speaker's key in one view, and the counters that it has spent.
pub struct Sealer {
    key: GenericEncryptionKey<Cipher, Cipher>,
    spent: Window,
}

/// Which key a frame is under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyId {
    /// A view that seats the speaker and all its listeners.
    pub view: ViewNumber,
    /// The speaker's seat there.
    pub seat: SeatIndex,
    /// 0 for the view's own key. Otherwise it counts the keys that the speaker has drawn.
    pub draw: u16,
}

/// What an encrypted frame says about itself. Nothing proves it until the frame is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub key: KeyId,
    pub sequence: u32,
}

impl FrameKey {
    /// Binds the epoch's secret to the whole content of its view.
    pub fn new(view: &View, secret: &EpochSecret) -> Self {
        Self { view: view.number, base: base_key(view.hash(), secret), speakers: Vec::new() }
    }

    /// The sealer for the speaker in `seat`. Make only one: two could spend the same counter.
    pub fn sealer(&self, seat: SeatIndex) -> Sealer {
        KeyId { view: self.view, seat, draw: 0 }.sealer(&self.base)
    }

    /// Decrypts a frame of any speaker in this view.
    pub fn open(&mut self, sframe: &[u8]) -> Option<Frame> {
        let id = Header::read(sframe)?.key;
        let seat = usize::from((id.view == self.view && id.draw == 0).then_some(id.seat)?);
        self.speakers.resize_with(self.speakers.len().max(seat + 1), || None);
        let key = &mut self.speakers[seat];
        open(key.get_or_insert_with(|| id.opener(&self.base)), sframe)
    }

    /// What wraps the drawn key `id` between the two members who have this `pair_secret`.
    pub(crate) fn for_pair(&self, pair_secret: &[u8; 32], id: KeyId) -> Zeroizing<[u8; 16]> {
        let info = [&b"muster drawn key"[..], &u64::from(id).to_be_bytes()].concat();
        cipher::derive(&*self.base, pair_secret, &info)
    }

    /// Frees the speakers' keys, which can be derived again.
    pub(crate) fn shrink(&mut self) {
        self.speakers = Vec::new();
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

    pub(crate) fn is_unused(&self) -> bool {
        self.spent.next() == 0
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
        let (id, counter, _) = cipher::read_header(sframe)?;
        let seat = SeatIndex::from_le_bytes([id as u8, (id >> 56) as u8]);
        let seat = (usize::from(seat) < MAX_MEMBERS).then_some(seat)?;
        let key = KeyId { view: ViewNumber((id >> 8) as u32), seat, draw: (id >> 40) as u16 };
        Some(Self { key, sequence: counter.try_into().ok()? })
    }
}

impl KeyId {
    pub(crate) fn sealer(self, base: &[u8; 32]) -> Sealer {
        let key = GenericEncryptionKey::derive_from(SUITE, self, base);
        Sealer { key: key.expect("the backend has this suite"), spent: Window::new(0) }
    }

    pub(crate) fn opener(self, base: &[u8; 32]) -> Opener {
        let secret = Cipher::expand_from(SUITE, base, self);
        Opener(self.into(), secret.expect("the backend has this suite"))
    }
}

/// SFrame leaves out an id's leading zeros. So the seat's high byte comes first, where it mostly costs nothing.
impl From<KeyId> for u64 {
    fn from(KeyId { view, seat, draw }: KeyId) -> Self {
        let [low, high] = seat.to_le_bytes().map(u64::from);
        high << 56 | u64::from(draw) << 40 | u64::from(view.0) << 8 | low
    }
}

/// Decrypts a frame that is under `key`.
pub(crate) fn open(Opener(own, secret): &Opener, sframe: &[u8]) -> Option<Frame> {
    let (_, counter, body) = cipher::read_header(sframe).filter(|(id, ..)| id == own)?;
    let payload = secret.open(&sframe[..sframe.len() - body.len()], counter, body)?;
    let sequence = counter.try_into().ok()?;
    (payload.len() <= MAX_FRAME).then_some(Frame { sequence, payload })
}

/// What all the keys of a `secret` derive from, in the view with this hash.
pub(crate) fn base_key(view: Digest, secret: &EpochSecret) -> Zeroizing<[u8; 32]> {
    cipher::derive(&view.0, &*secret.0, b"muster frames")
}
