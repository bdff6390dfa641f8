//! What an author signs.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;

use muster_base::{CallId, DeviceId, Digest, Identity, Incarnation, Name, Signature, wire};
use serde::{Deserialize, Serialize};

/// The most characters in a text.
pub const MAX_TEXT: usize = 1_000;
/// The most notes that one ends.
pub(crate) const MAX_ENDED: usize = 16;
/// The most readers of one note. An ending is also for those who have come and gone.
pub(crate) const MAX_READERS: usize = 4 * muster_consensus::MAX_MEMBERS;
const PURPOSE: &str = "muster note";

pub(crate) type Devices = BTreeSet<DeviceId>;

/// A note whose signature has been checked, or that comes from our own disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    id: NoteId,
    pub(crate) content: Content,
    pub(crate) signature: Signature,
}

/// The start of the hash of a note. So an author with an old disk gives no id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NoteId(pub [u8; 8]);

/// What the signature covers. `D` is a set of devices, which is packed for the wire.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Content<D = Devices> {
    /// The call, through all its moves.
    pub call_id: CallId,
    /// Who wrote it.
    pub author: DeviceId,
    /// What the author calls itself. It may be in no view by the time that this is read.
    pub name: Name,
    /// Seconds since 1970 by the author's clock. It is only ever shown.
    pub stamp: i64,
    /// Tells equal notes apart.
    pub(crate) salt: ([u8; 8], u32),
    /// Its readers, by the author's earlier text that each must have first. After an empty set come
    /// those from whom it is [withheld](Content::withheld).
    pub(crate) readers: Vec<(Option<NoteId>, D)>,
    /// The author's alerts or roll calls that stand no longer.
    pub ends: Vec<NoteId>,
    /// What it says.
    pub body: Body,
}

/// What a note says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// Its author needs help. It stands until it is ended, and a person answers it.
    Alert(Alert),
    /// Everybody is asked to answer. It stands likewise.
    RollCall,
    /// Nothing but [`Content::ends`].
    End,
    /// Up to [`MAX_TEXT`] characters.
    Text(String),
    /// The author spoke while its reader was away.
    Missed {
        /// How often.
        times: u32,
        /// For how long in all.
        seconds: u32,
    },
    /// Where the author is. Only the latest counts, so it is neither saved nor acknowledged.
    Position(Position),
}

/// What goes with an alert.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "(Option<Position>, Raising)", into = "(Option<Position>, Raising)")]
pub struct Alert {
    /// Where its author is, if that is turned on.
    pub position: Option<Position>,
    /// Whether an urgent press has raised it.
    pub is_pressed: bool,
    /// What is wrong, in up to [`MAX_TEXT`] characters.
    pub text: Option<String>,
}

/// The first two are encoded as a `bool` is, so an alert that an earlier release has signed still verifies.
#[derive(Serialize, Deserialize)]
enum Raising {
    Plain,
    Pressed,
    Worded { is_pressed: bool, text: String },
}

/// A place on WGS 84.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Position {
    /// Degrees north.
    pub latitude: f64,
    /// Degrees east.
    pub longitude: f64,
    /// Metres above the ellipsoid.
    pub height: Option<f32>,
    /// How many metres it may be off.
    pub accuracy: Option<f32>,
    /// How many seconds old it was when the note was written.
    pub age: u32,
}

impl Note {
    pub(crate) fn sign(identity: &Identity, content: Content) -> Self {
        let hash = Digest::of(PURPOSE, &content);
        Self { id: NoteId::of(hash), signature: identity.sign(PURPOSE, &hash), content }
    }

    /// Takes a note from the network. One that `is_known` costs no check of its signature, and
    /// gives only its id.
    pub(crate) fn check(
        content: Content,
        signature: Signature,
        is_known: impl FnOnce(NoteId) -> bool,
    ) -> Option<Result<Self, NoteId>> {
        let hash = Digest::of(PURPOSE, &content);
        let id = NoteId::of(hash);
        if is_known(id) {
            return Some(Err(id));
        }
        let is_good = content.is_sound() && content.author.signed(PURPOSE, &hash, &signature);
        is_good.then_some(Ok(Self { id, content, signature }))
    }

    /// The note with its signature, as it is saved.
    pub fn signed(&self) -> Vec<u8> {
        wire::encode(self)
    }

    /// The note that these bytes begin with, if they are [one](Self::signed) and its signature holds.
    pub fn from_signed(bytes: &[u8]) -> Option<Self> {
        let (Self { id, content, signature }, _) = postcard::take_from_bytes(bytes).ok()?;
        Self::check(content, signature, |found| found != id)?.ok()
    }

    /// The id of that note, with no check of its signature.
    pub fn id_at_start_of(bytes: &[u8]) -> Option<NoteId> {
        let (Self { id, content, .. }, _) = postcard::take_from_bytes(bytes).ok()?;
        (content.id() == id).then_some(id)
    }

    /// Its id.
    pub fn id(&self) -> NoteId {
        self.id
    }
}

impl Deref for Note {
    type Target = Content;

    fn deref(&self) -> &Content {
        &self.content
    }
}

impl NoteId {
    pub(crate) fn of(hash: Digest) -> Self {
        Self(*hash.0.first_chunk().expect("an id is shorter"))
    }
}

impl fmt::Display for NoteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

impl Content {
    pub(crate) fn id(&self) -> NoteId {
        NoteId::of(Digest::of(PURPOSE, self))
    }

    /// Whether the two are one alert, in whichever calls.
    pub fn is_twin(&self, other: &Self) -> bool {
        (self.author, self.salt, self.stamp) == (other.author, other.salt, other.stamp)
    }

    pub(crate) fn is_by(&self, incarnation: &Incarnation) -> bool {
        incarnation.0.starts_with(&self.salt.0)
    }

    /// Whether its author wrote it after that one. Across a restart only their dates can tell.
    pub fn follows(&self, other: &Self) -> bool {
        if self.salt.0 == other.salt.0 {
            self.salt.1 > other.salt.1
        } else {
            self.stamp > other.stamp
        }
    }

    /// Those whom it was written for, and to whom any of them may pass it.
    pub fn readers(&self) -> impl Iterator<Item = &DeviceId> {
        self.open_sets().flatten()
    }

    /// Those whom it was written for, if its author finds that they may hear it. Nobody else can know that.
    pub(crate) fn withheld(&self) -> impl Iterator<Item = &DeviceId> {
        self.readers.iter().skip(self.open_sets().count()).flat_map(|(_, devices)| devices)
    }

    pub(crate) fn is_for(&self, device: &DeviceId) -> bool {
        self.open_sets().any(|devices| devices.contains(device))
    }

    fn open_sets(&self) -> impl Iterator<Item = &Devices> {
        self.readers.iter().map(|(_, devices)| devices).take_while(|it| !it.is_empty())
    }

    /// Whether it is for `device`, or withheld from it.
    pub(crate) fn names(&self, device: &DeviceId) -> bool {
        self.readers.iter().any(|(_, devices)| devices.contains(device))
    }

    /// The text that `device` must have before this one.
    pub(crate) fn after(&self, device: &DeviceId) -> Option<NoteId> {
        self.readers.iter().find(|(_, devices)| devices.contains(device))?.0
    }

    fn is_sound(&self) -> bool {
        let body = self.body.text().is_none_or(|text| text.chars().count() <= MAX_TEXT)
            && self.body.position().is_none_or(|position| position.is_sound());
        body && self.ends.len() <= MAX_ENDED
            && self.readers.len().max(self.readers().count()) <= MAX_READERS
    }
}

impl<D> Content<D> {
    pub(crate) fn map<E>(&self, convert: impl Fn(&D) -> E) -> Content<E> {
        let Self { call_id, author, stamp, salt, .. } = *self;
        let readers = self.readers.iter().map(|(after, to)| (*after, convert(to))).collect();
        let (name, ends, body) = (self.name.clone(), self.ends.clone(), self.body.clone());
        Content { call_id, author, name, stamp, salt, readers, ends, body }
    }
}

impl Body {
    /// An alert with nothing to it.
    pub const ALERT: Self = Self::alert(None, false);

    /// An alert.
    pub const fn alert(position: Option<Position>, is_pressed: bool) -> Self {
        Self::Alert(Alert { position, is_pressed, text: None })
    }

    /// The same alert with as much of this text as fits. No call for help is refused for its words.
    pub fn saying(mut self, text: Option<&str>) -> Self {
        if let Self::Alert(alert) = &mut self {
            let text = text.map(str::trim).filter(|it| !it.is_empty());
            alert.text = text.map(|it| it.chars().take(MAX_TEXT).collect());
        }
        self
    }

    /// The words of a text or an alert.
    pub fn text(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            Self::Alert(alert) => alert.text.as_deref(),
            _ => None,
        }
    }

    /// The position that it bears.
    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Alert(alert) => alert.position,
            Self::Position(position) => Some(*position),
            _ => None,
        }
    }

    /// Whether its author repeats it to whoever comes, until it is ended.
    pub fn can_stand(&self) -> bool {
        matches!(self, Self::Alert(_) | Self::RollCall)
    }

    /// Whether it waits for nothing, and any member may pass it to any other.
    pub(crate) fn is_urgent(&self) -> bool {
        matches!(self, Self::Alert(_) | Self::End)
    }

    pub(crate) fn length(&self) -> usize {
        if let Self::Text(text) = self { text.len() } else { 0 }
    }
}

impl From<(Option<Position>, Raising)> for Alert {
    fn from((position, raising): (Option<Position>, Raising)) -> Self {
        match raising {
            Raising::Plain => Self { position, is_pressed: false, text: None },
            Raising::Pressed => Self { position, is_pressed: true, text: None },
            Raising::Worded { is_pressed, text } => Self { position, is_pressed, text: Some(text) },
        }
    }
}

impl From<Alert> for (Option<Position>, Raising) {
    fn from(Alert { position, is_pressed, text }: Alert) -> Self {
        let wordless = if is_pressed { Raising::Pressed } else { Raising::Plain };
        (position, text.map_or(wordless, |text| Raising::Worded { is_pressed, text }))
    }
}

impl Position {
    /// Whether it is a place at all.
    pub fn is_sound(&self) -> bool {
        self.latitude.abs() <= 90.0
            && self.longitude.abs() <= 180.0
            && self.height.is_none_or(f32::is_finite)
            && self.accuracy.is_none_or(|metres| metres.is_finite() && metres >= 0.0)
    }
}
