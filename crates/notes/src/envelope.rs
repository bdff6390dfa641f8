//! What couriers say to each other, and how it is sealed under a view's key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use muster_base::{BranchId, DeviceId, Digest, Signature, Time, wire};
use muster_consensus::{Seat, SeatIndex, Seats, View, ViewNumber};
use muster_keys::EpochSecret;
use serde::{Deserialize, Serialize};

use crate::board::{Fact, Moment, Stays};
use crate::note::{Content, Devices, NoteId};
use crate::{Board, Held};

/// The first byte of every envelope. No message of membership's begins with it.
pub(crate) const TAG: u8 = 0x7f;

/// Every word is idempotent.
#[derive(Serialize, Deserialize)]
pub(crate) enum Word {
    /// A note. No other word proves its origin, so no other is taken from a spread.
    Give(Box<Content<Packed>>, Signature, Gloss),
    /// The sender has this note. If it has not saved it, it says so again once it has.
    /// It `shows` one that stands there.
    Has { id: NoteId, saved: bool, answered: bool, shows: bool },
    /// To a note's author: the sender takes it to stand, and its person has answered or not.
    Stands(NoteId, bool),
    /// The reply to that, if it does.
    Noted(NoteId, bool),
    /// This alert or roll call has been ended.
    Over(NoteId),
    /// The sender lacks this note.
    Wants(NoteId),
    /// The reply if it is not to be waited for.
    Gone(NoteId),
    /// What the sender knows of who has this note.
    Tally(NoteId, Tally),
    /// The sender would give this note. The reply is that one has it, or wants it.
    Offers(NoteId),
    /// From a text's author, with its age: how long has the receiver had its seat?
    HowLong(NoteId, Duration),
    /// The reply, which repeats that age. The sender may have the text already.
    Seated { id: NoteId, age: Duration, time: Duration, has_it: bool },
    /// The sender has shown this text, which it cannot save, and its person has read it or not.
    Shown(NoteId, bool),
    /// For the notes' authors, who may be out of these readers' reach.
    Brings(Vec<Receipt>),
    /// The reply.
    Brought(Vec<Receipt>),
    /// Some of the call's lore.
    Lore(Vec<Fact>),
    /// The reply: the prints of those facts, and the sum of all that the sender has.
    Learnt(Vec<NoteId>, u64),
    /// The reply to a text for a stay that the sender has ended or cannot prove, though its seat names it.
    Declines(NoteId),
}

/// This device has saved that note, and its person has answered it or not.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub id: NoteId,
    pub device: DeviceId,
    pub answered: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Tally {
    /// All its readers but these have saved it.
    pub lacking: Packed,
    /// Of a standing alert: the very incarnations that hold it. It is for others than its readers too.
    pub holders: Seats,
    /// Of a text: all its readers but these are known to have been in the call when it was written.
    pub doubted: Packed,
}

/// What the giver of a note says of it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Gloss {
    pub stands: bool,
    pub rare: Option<Box<Rare>>,
    /// See [`crate::board::MoreMarks`].
    pub struck: Devices,
    /// See [`crate::board::Doubts`].
    pub stays: PackedStays,
    pub age: Option<Duration>,
    pub moment: When,
    /// See [`crate::board::Memory`].
    pub shown: BTreeMap<DeviceId, bool>,
    pub cancels: Vec<Fact>,
}

/// The part of a gloss that is mostly empty, and then takes one byte.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rare {
    pub predates_bar: bool,
    /// See [`crate::board::Marks`].
    pub doubted: Devices,
    /// Those of [`Gloss::stays`] who were not present as the text was written.
    pub unseen: Packed,
}

impl Rare {
    fn of(held: &Held, view: &View, me: &DeviceId) -> Option<Box<Self>> {
        let (predates_bar, doubted) = (held.predates_bar(view, me), held.marks.doubted.clone());
        let unseen = Packed::new(view, &held.unseen());
        Some(Self { predates_bar, doubted, unseen })
            .filter(|it| *it != Self::default())
            .map(Box::new)
    }
}

/// A note's moment, and its call if that is not the envelope's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) enum When {
    #[default]
    Unknown,
    Here(Moment),
    Elsewhere(BranchId, Moment),
}

/// A set of devices. Those that the envelope's view seats take a bit each.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Packed(Seats, Vec<DeviceId>);

/// Devices, each with a stay. Those that the envelope's view seats in that stay take a bit each.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PackedStays(Seats, Stays);

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<'a> {
    pub header: Header,
    #[serde(with = "serde_bytes")]
    sealed: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    tag: u8,
    pub view: ViewNumber,
    /// That view, or an earlier one: see [`Audience`].
    pub audience: ViewNumber,
    pub from: SeatIndex,
    /// Whoever else overhears it answers only what is new.
    pub to: Seats,
    /// The nonce. Each incarnation has a key of its own in each view, and never counts anew.
    count: u64,
}

/// A view that seats us, and what its epoch exports.
pub(crate) struct ViewKey {
    pub view: Arc<View>,
    pub secret: EpochSecret,
    pub seat: SeatIndex,
}

/// What only those know whom one view has seated. An envelope's key is made of this and of the newest
/// view's secret, so a text can still be spread after a join. By itself it opens nothing.
pub(crate) struct Audience {
    pub view: Arc<View>,
    /// When we got that view's key.
    pub since: Time,
    salt: Digest,
}

impl Audience {
    pub fn of(since: Time, ViewKey { view, secret, .. }: &ViewKey) -> Self {
        let (secret, mut salt) = (Salt::new(HKDF_SHA256, &[]).extract(&*secret.0), [0; 32]);
        let made = secret.expand(&[b"muster audience"], HKDF_SHA256);
        made.and_then(|it| it.fill(&mut salt)).expect("it is as long as the hash");
        Self { view: view.clone(), since, salt: Digest(salt) }
    }
}

impl Word {
    pub fn give(now: Time, view: &View, note: &crate::Note, board: &Board, me: &DeviceId) -> Self {
        let gloss = board.get(note.id()).map(|it| Gloss {
            stands: it.stands(),
            rare: Rare::of(it, view, me),
            struck: it.marks.more.struck.clone(),
            stays: PackedStays::new(view, &it.marks.doubts.stays),
            age: it.age(now),
            moment: When::new(view, it.moment()),
            shown: it.marks.memory.shown.clone(),
            cancels: board.cancels_in(note),
        });
        Self::Give(
            Box::new(note.map(|devices| Packed::new(view, devices))),
            note.signature,
            gloss.unwrap_or_default(),
        )
    }
}

impl When {
    fn new(view: &View, moment: Option<(BranchId, Moment)>) -> Self {
        match moment {
            None => Self::Unknown,
            Some((branch_id, moment)) if branch_id == view.branch_id() => Self::Here(moment),
            Some((branch_id, moment)) => Self::Elsewhere(branch_id, moment),
        }
    }

    pub fn unpack(&self, view: &View) -> Option<(BranchId, Moment)> {
        match *self {
            Self::Unknown => None,
            Self::Here(moment) => Some((view.branch_id(), moment)),
            Self::Elsewhere(branch_id, moment) => Some((branch_id, moment)),
        }
    }
}

impl Packed {
    pub fn new(view: &View, devices: &Devices) -> Self {
        let others = devices.iter().filter(|device| view.seat(device).is_none());
        Self(devices.iter().filter_map(|it| view.index(it)).collect(), others.copied().collect())
    }

    pub fn unpack(&self, view: &View) -> Devices {
        self.0.of(view).map(|(_, seat)| seat.device).chain(self.1.iter().copied()).collect()
    }
}

impl PackedStays {
    fn new(view: &View, stays: &Stays) -> Self {
        let seats = Seats::matching(view, |it| stays.get(&it.device) == Some(&Some(it.stay)));
        let is_other = |it: &DeviceId| view.index(it).is_none_or(|seat| !seats.contains(seat));
        Self(seats, stays.iter().filter(|it| is_other(it.0)).map(|it| (*it.0, *it.1)).collect())
    }

    pub fn unpack(&self, view: &View) -> Stays {
        self.0.of(view).map(|(_, it)| (it.device, Some(it.stay))).chain(self.1.clone()).collect()
    }
}

impl ViewKey {
    pub fn seal(&self, audience: &Audience, count: u64, to: Seats, words: &[Word]) -> Vec<u8> {
        let header = Header {
            tag: TAG,
            view: self.view.number,
            audience: audience.view.number,
            from: self.seat,
            to,
            count,
        };
        let (key, _) = self.key_of(audience, self.seat).expect("it seats us");
        let mut sealed = wire::encode(words);
        key.seal_in_place_append_tag(header.nonce(), header.aad(), &mut sealed)
            .expect("an envelope is short enough");
        wire::encode(&Envelope { header, sealed: &sealed })
    }

    /// The words, and the seat that they claim to be from. Any member could have sealed them.
    pub fn open(
        &self,
        audience: &Audience,
        Envelope { header, sealed }: &Envelope,
    ) -> Option<(Arc<Seat>, Vec<Word>)> {
        let ((key, seat), mut sealed) = (self.key_of(audience, header.from)?, sealed.to_vec());
        let plain = key.open_in_place(header.nonce(), header.aad(), &mut sealed).ok()?;
        Some((seat.clone(), wire::decode(plain)?))
    }

    fn key_of(&self, audience: &Audience, seat: SeatIndex) -> Option<(LessSafeKey, &Arc<Seat>)> {
        let (seat, hash) = (self.view.at(seat)?, self.view.hash());
        let info: [&[u8]; 3] = [b"muster notes", &hash.0, &seat.incarnation.0];
        let secret = Salt::new(HKDF_SHA256, &audience.salt.0).extract(&*self.secret.0);
        Some((LessSafeKey::new(secret.expand(&info, &AES_128_GCM).ok()?.into()), seat))
    }
}

impl Header {
    fn nonce(&self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.count.to_be_bytes());
        Nonce::assume_unique_for_key(nonce)
    }

    fn aad(&self) -> Aad<Vec<u8>> {
        Aad::from(wire::encode(self))
    }
}
