//! What the sender of an order signs.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;

use muster_base::{DeviceId, Digest, Identity, Signature, wire};
use muster_org::{Channel, OrgId, Right, Warrant};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_bytes::ByteBuf;

use crate::serials::{Serial, Serials};

/// The most characters in an order.
pub const MAX_WORDS: usize = 1_000;
/// The most bytes of its voice: 15 s at 12 kbit/s.
pub const MAX_VOICE: usize = 22_500;
/// The most channels that one can name.
pub(crate) const MAX_NAMED: usize = 256;
pub(crate) const MAX_STANDING: usize = 16;
const MAX_SOURCE: usize = 512;
const PURPOSE: &str = "muster order";

/// An order, a cancel or a watch, whose signatures have been checked or that comes from our own disk.
#[derive(Debug)]
pub struct Order {
    signed: SignedOrder,
    /// A watch has none, and nor has a paper of release 0.8.
    annex: Option<Annex>,
    over: Serials,
}

/// How every paper begins.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SignedOrder {
    id: OrderId,
    content: OrderContent,
    signature: Signature,
}

/// What follows that, and is signed with it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Annex {
    /// A cancel has none.
    lineage: Option<Lineage>,
    /// What it ends, with what its signer has ended before.
    over: Serials,
    /// In a replacement: the signature of the bare cancel that says the same, and goes on when this is over.
    cancel: Option<Signature>,
}

/// Where an order stands among the others.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub serial: Serial,
    /// That of the first order in its row of replacements.
    pub thread: Serial,
    /// Those that stood at its sender, and so come before it.
    pub follows: Vec<OrderId>,
}

/// The start of the hash of an order. So a sender with an old disk gives no id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OrderId(pub [u8; 8]);

/// What the signature covers.
#[derive(Debug, Serialize, Deserialize)]
pub struct OrderContent {
    /// Who sends it, and by what right.
    pub warrant: Warrant,
    /// Seconds since 1970 by the sender's clock. It is only ever shown.
    pub stamp: i64,
    /// Tells equal orders apart.
    pub(crate) salt: [u8; 8],
    /// Its words. A cancel has none.
    pub text: Option<String>,
    /// In a watch, which has no words either: the key for which the calls seal their summaries.
    pub watch: Option<[u8; 32]>,
    /// The channels whose people it is for. With none, it is for everybody.
    pub to: BTreeSet<Channel>,
    /// The hash of its voice, which travels apart.
    pub voice: Option<Digest>,
    /// The orders that it cancels or replaces. In a paper of release 0.8, all but the first were over before.
    pub ends: Vec<OrderId>,
    /// What another system called it, if it came from one.
    pub source: Option<String>,
}

/// What a person asks to have sent.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    /// See [`OrderContent::text`].
    pub text: Option<String>,
    /// See [`OrderContent::to`].
    pub to: BTreeSet<Channel>,
    /// Its voice, in bytes that mean nothing here.
    pub voice: Option<Vec<u8>>,
    /// The orders that it cancels or replaces.
    pub ends: Vec<OrderId>,
    /// The same by their [`Self::source`], whether or not this device holds them.
    pub withdraws: Vec<String>,
    /// See [`OrderContent::source`].
    pub source: Option<String>,
    /// See [`OrderContent::stamp`].
    pub stamp: i64,
}

/// Why an order is not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// The card has no such warrant, or there is none.
    #[error(
        "only a card with the right `orders` can do that: the roster's column `rights` gives it"
    )]
    NoRight,
    /// The same for the board.
    #[error(
        "only a card with the right `watch` can do that: the roster's column `rights` gives it"
    )]
    NoWatch,
    /// Nobody would take it.
    #[error("this device's card is revoked, so nobody heeds it")]
    Revoked,
    /// It would show nothing.
    #[error("an order needs words")]
    NoWords,
    /// It is past a limit.
    #[error(
        "an order can have {MAX_WORDS} characters, 15 s of voice and {MAX_NAMED} channels at most"
    )]
    TooLong,
    /// Nobody could read them all.
    #[error("{MAX_STANDING} orders stand already: cancel or replace one")]
    TooMany,
    /// This device does not hold the one that is named.
    #[error("this device holds no such order")]
    NoSuchOrder,
    /// It would be over wherever it came.
    #[error("that message has been cancelled or replaced already")]
    Withdrawn,
}

impl Order {
    pub(crate) fn new(signed: SignedOrder, annex: Option<Annex>) -> Self {
        let by_id = || signed.content.ends.iter().map(|id| Serial::of_id(*id)).collect();
        Self { over: annex.as_ref().map_or_else(by_id, |it| it.over.clone()), signed, annex }
    }

    /// Signs an order, which has a `lineage`, or a cancel.
    pub(crate) fn sign_with(
        identity: &Identity,
        content: OrderContent,
        lineage: Option<Lineage>,
        over: Serials,
    ) -> Result<Self, OrderError> {
        let is_replacement = lineage.is_some() && !over.is_empty();
        let cancel = is_replacement.then(|| {
            let (content, annex) = bare_cancel(&content, &over);
            identity.sign(PURPOSE, &hash(&content, Some(&annex)))
        });
        Self::sign(identity, content, Some(Annex { lineage, over, cancel }))
    }

    pub(crate) fn sign(
        identity: &Identity,
        content: OrderContent,
        annex: Option<Annex>,
    ) -> Result<Self, OrderError> {
        let hash = hash(&content, annex.as_ref());
        let (id, signature) = (OrderId::of(hash), identity.sign(PURPOSE, &hash));
        let order = Self::new(SignedOrder { id, content, signature }, annex);
        order.check().map(|()| order)
    }

    /// The order in these [bytes](Self::signed), if a card of `organisation` with the right has signed it.
    pub fn read(bytes: &[u8], organisation: OrgId) -> Option<Self> {
        let order = Self::decode(bytes)?;
        let is_good = order.check().is_ok()
            && order.warrant.grants(
                organisation,
                if order.watch.is_some() { Right::Watch } else { Right::Orders },
            )
            && order.is_signed()
            && order.as_cancel().is_none_or(|it| it.is_signed());
        is_good.then_some(order)
    }

    /// The organisation that the order in these bytes claims to be from.
    pub fn organisation_in(bytes: &[u8]) -> Option<OrgId> {
        Some(Self::decode(bytes)?.warrant.organisation)
    }

    /// The order with its signature, as it travels.
    pub fn signed(&self) -> Vec<u8> {
        match &self.annex {
            Some(annex) => wire::encode(&(&self.signed, annex)),
            None => wire::encode(&self.signed),
        }
    }

    /// Its id.
    pub fn id(&self) -> OrderId {
        self.signed.id
    }

    /// Whether it only ends others.
    pub fn is_cancel(&self) -> bool {
        self.text.is_none() && self.watch.is_none()
    }

    /// Whether it says that `other` is over.
    pub fn is_end_of(&self, other: &Self) -> bool {
        other.text.is_some()
            && self.warrant.organisation == other.warrant.organisation
            && other.names().any(|it| self.over.contains(it))
    }

    /// The bare cancel that a replacement carries.
    pub fn as_cancel(&self) -> Option<Self> {
        let signature = self.annex.as_ref()?.cancel?;
        let (content, annex) = bare_cancel(self, &self.over);
        let id = OrderId::of(hash(&content, Some(&annex)));
        Some(Self::new(SignedOrder { id, content, signature }, Some(annex)))
    }

    pub(crate) fn over(&self) -> &Serials {
        &self.over
    }

    /// All by which a cancel can name it.
    pub(crate) fn names(&self) -> impl Iterator<Item = Serial> + use<> {
        let serial = self.lineage().map_or(Serial::of_id(self.id()), |it| it.serial);
        [serial].into_iter().chain(self.source.as_deref().map(Serial::of_source))
    }

    pub(crate) fn thread(&self) -> Serial {
        self.lineage().map_or(Serial::of_id(self.id()), |it| it.thread)
    }

    pub(crate) fn follows(&self) -> &[OrderId] {
        self.lineage().map_or(&[], |it| &it.follows)
    }

    /// Whether it takes the place of `other`, at once or after some between them.
    pub(crate) fn succeeds(&self, other: &Self) -> bool {
        let is_named = |it: &Lineage| it.thread == other.thread();
        self.ends.contains(&other.id()) || self.lineage().is_some_and(is_named)
    }

    fn lineage(&self) -> Option<&Lineage> {
        self.annex.as_ref()?.lineage.as_ref()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let whole = wire::decode(bytes).map(|(signed, annex)| Self::new(signed, Some(annex)));
        whole.or_else(|| Some(Self::new(wire::decode(bytes)?, None)))
    }

    fn is_signed(&self) -> bool {
        let hash = hash(self, self.annex.as_ref());
        self.id() == OrderId::of(hash)
            && self.sender().signed(PURPOSE, &hash, &self.signed.signature)
    }

    /// The device that has signed it.
    pub fn sender(&self) -> DeviceId {
        self.warrant.device
    }

    /// Whether it is for the people of that channel of `organisation`.
    pub fn is_for(&self, (organisation, channel): &(OrgId, Channel)) -> bool {
        *organisation == self.warrant.organisation
            && (self.to.is_empty() || self.to.contains(channel))
    }

    fn check(&self) -> Result<(), OrderError> {
        let text = self.text.as_deref();
        if self.watch.is_some() {
            let is_bare = text.is_none()
                && self.over.is_empty()
                && self.to.is_empty()
                && self.voice.is_none();
            return if is_bare && self.source.is_none() {
                Ok(())
            } else {
                Err(OrderError::TooLong)
            };
        } else if text.map_or(self.over.is_empty(), |it| it.trim().is_empty()) {
            return Err(OrderError::NoWords);
        }
        let fits = text.is_none_or(|it| it.chars().count() <= MAX_WORDS)
            && self.to.len() <= MAX_NAMED
            && self.source.as_ref().is_none_or(|it| it.len() <= MAX_SOURCE);
        if fits { Ok(()) } else { Err(OrderError::TooLong) }
    }
}

impl Deref for Order {
    type Target = OrderContent;

    fn deref(&self) -> &OrderContent {
        &self.signed.content
    }
}

impl Serialize for Order {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.signed())
    }
}

impl<'de> Deserialize<'de> for Order {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(&ByteBuf::deserialize(deserializer)?).ok_or(de::Error::custom("no order"))
    }
}

fn hash(content: &OrderContent, annex: Option<&Annex>) -> Digest {
    match annex {
        Some(annex) => Digest::of("muster order and annex", &(content, annex)),
        None => Digest::of(PURPOSE, content),
    }
}

fn bare_cancel(of: &OrderContent, over: &Serials) -> (OrderContent, Annex) {
    let (warrant, stamp, salt, ends) = (of.warrant.clone(), of.stamp, of.salt, of.ends.clone());
    let (text, watch, to, voice, source) = Default::default();
    let content = OrderContent { warrant, stamp, salt, text, watch, to, voice, ends, source };
    (content, Annex { lineage: None, over: over.clone(), cancel: None })
}

pub(crate) fn hash_of_voice(voice: &[u8]) -> Digest {
    Digest::of("muster order's voice", serde_bytes::Bytes::new(voice))
}

impl OrderId {
    fn of(hash: Digest) -> Self {
        Self(*hash.0.first_chunk().expect("an id is shorter"))
    }
}

impl fmt::Display for OrderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:016x}", u64::from_be_bytes(self.0)))
    }
}
