//! What the sender of an order signs.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;

use muster_base::{DeviceId, Digest, Identity, Signature, wire};
use muster_org::{Channel, OrgId, Right, Warrant};
use serde::{Deserialize, Serialize};

/// The most characters in an order.
pub const MAX_WORDS: usize = 1_000;
/// The most bytes of its voice: 15 s at 12 kbit/s.
pub const MAX_VOICE: usize = 22_500;
/// The most channels that one can name.
pub(crate) const MAX_NAMED: usize = 256;
/// The most earlier papers that one names as over.
pub(crate) const MAX_ENDED: usize = 96;
pub(crate) const MAX_STANDING: usize = 16;
const MAX_SOURCE: usize = 512;
const PURPOSE: &str = "muster order";

/// An order, the cancel of one or a watch, whose signatures have been checked or that comes from our own disk.
#[derive(Debug, Serialize, Deserialize)]
pub struct Order {
    id: OrderId,
    content: OrderContent,
    signature: Signature,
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
    /// What is over. The first is the order that this cancels or replaces, and the rest were over before.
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
    /// The order that it cancels or replaces.
    pub ends: Option<OrderId>,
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
}

impl Order {
    pub(crate) fn sign(identity: &Identity, content: OrderContent) -> Result<Self, OrderError> {
        content.check()?;
        let hash = Digest::of(PURPOSE, &content);
        Ok(Self { id: OrderId::of(hash), signature: identity.sign(PURPOSE, &hash), content })
    }

    /// The order in these [bytes](Self::signed), if a card of `organisation` with the right has signed it.
    pub fn read(bytes: &[u8], organisation: OrgId) -> Option<Self> {
        let order: Self = wire::decode(bytes)?;
        let hash = Digest::of(PURPOSE, &order.content);
        let is_good = order.id == OrderId::of(hash)
            && order.content.check().is_ok()
            && order.warrant.grants(
                organisation,
                if order.watch.is_some() { Right::Watch } else { Right::Orders },
            )
            && order.sender().signed(PURPOSE, &hash, &order.signature);
        is_good.then_some(order)
    }

    /// The order with its signature, as it travels.
    pub fn signed(&self) -> Vec<u8> {
        wire::encode(self)
    }

    /// Its id.
    pub fn id(&self) -> OrderId {
        self.id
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
}

impl Deref for Order {
    type Target = OrderContent;

    fn deref(&self) -> &OrderContent {
        &self.content
    }
}

impl OrderContent {
    fn check(&self) -> Result<(), OrderError> {
        let text = self.text.as_deref();
        if self.watch.is_some() {
            let is_bare = text.is_none()
                && self.ends.is_empty()
                && self.to.is_empty()
                && self.voice.is_none();
            return if is_bare && self.source.is_none() {
                Ok(())
            } else {
                Err(OrderError::TooLong)
            };
        } else if text.map_or(self.ends.is_empty(), |it| it.trim().is_empty()) {
            return Err(OrderError::NoWords);
        }
        let fits = text.is_none_or(|it| it.chars().count() <= MAX_WORDS)
            && self.to.len() <= MAX_NAMED
            && self.ends.len() <= MAX_ENDED
            && self.source.as_ref().is_none_or(|it| it.len() <= MAX_SOURCE);
        if fits { Ok(()) } else { Err(OrderError::TooLong) }
    }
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
