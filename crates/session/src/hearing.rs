//! Who hears this device in one call, and who is missing from it.
//!
//! The session works out one [`Hearing`]. Every word, colour and tone on the subject is a function
//! of that, in [`words`], so no two can disagree. Nothing here does I/O or reads a clock.

mod missing;
mod watch;
pub mod words;

use serde::{Deserialize, Serialize};

pub use self::missing::{Loss, Missing, Whereabouts, losses};
pub use self::watch::{Input, Watch};
use crate::report::Somebody;

/// How this device is heard in one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hearing<Who = Somebody> {
    pub standing: Standing,
    pub voice: Voice,
    /// The other members, and whoever hears from outside the list.
    pub others: Vec<Other<Who>>,
    /// Those who have gone silent without hanging up, until they return or a person clears them.
    pub lost: Vec<Lost<Who>>,
    /// Whether it is a channel's call, and the carriers that lead to its other sites are all lost.
    pub lacks_carrier: bool,
    /// Who got the press that has just ended.
    #[serde(skip)]
    pub press: Option<Press>,
}

/// This device's place in the call. It says nothing of sound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Joining,
    Returning,
    Seated,
    /// It has a seat, but the call can let nobody in or out.
    NoMajority,
    VotedOut,
    Leaving,
}

/// What this device sends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Voice {
    /// Nothing, and nobody means it to.
    Quiet,
    /// The microphone is open, and its first sound has yet to go out.
    Starting,
    Sent,
    /// The microphone is open, and nothing goes out.
    Stopped,
    /// The network is full.
    Held,
    NoMicrophone,
    /// It was started without sound.
    NoSound,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Other<Who = Somebody> {
    #[serde(flatten)]
    pub who: Who,
    pub listed: bool,
    /// Why it does not hear this device, or would not. None if it does.
    pub why_not: Option<Why>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    OutOfTouch,
    /// It is heard here, or others are in touch with it, but this device's sound does not get there.
    OutOfRange,
    /// It has restarted, and has no seat for its new life.
    NoKey,
    /// It has no loudspeaker, or has muted the call.
    NotListening,
    /// It gets too few frames, or does not play this speaker.
    Losing,
    /// It is revoked or voted out.
    ShutOut,
    /// It has come in a way that this device doubts, and nobody has let it in.
    NotLetIn,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lost<Who = Somebody> {
    #[serde(flatten)]
    pub who: Who,
    /// Whether it still has a seat.
    pub listed: bool,
    /// How long ago it was lost, unless that was before this run had met it.
    pub seconds: Option<u64>,
    /// The same for those who were at one site, unless that is this device's.
    pub site: Option<String>,
}

/// A carrier that no longer answers, or never has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostCarrier {
    pub address: std::net::SocketAddr,
    /// For how long it has been silent.
    pub seconds: u64,
}

/// How much of a press one listener got.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Got {
    Nothing,
    /// It seemed to listen, and has given no receipt.
    Unknown,
    Part,
    All,
}

/// A press that is over.
#[derive(Clone, Debug, PartialEq)]
pub enum Press {
    /// Its listeners have yet to answer.
    Unsettled,
    /// What each of those got who had a seat or listened.
    Settled(Vec<Got>),
}

impl Got {
    /// What is got of two stretches of talk together.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            _ if self == other => self,
            (Self::Nothing | Self::Unknown, Self::Nothing | Self::Unknown) => Self::Unknown,
            _ => Self::Part,
        }
    }
}

impl<Who> Hearing<Who> {
    /// How many get this device's sound, or would if it sent any.
    pub fn listeners(&self) -> usize {
        self.others.iter().filter(|it| it.why_not.is_none()).count()
    }

    /// The seats, this device's included.
    pub fn seats(&self) -> usize {
        self.count(|_| true)
    }

    /// Those of them who are not out of touch.
    pub fn present(&self) -> usize {
        self.count(|why| why != Some(Why::OutOfTouch))
    }

    /// Whether somebody hears this device, or would if its person talked.
    pub fn can_be_heard(&self) -> bool {
        self.listeners() > 0 && matches!(self.voice, Voice::Quiet | Voice::Starting | Voice::Sent)
    }

    fn count(&self, test: impl Fn(Option<Why>) -> bool) -> usize {
        1 + self.others.iter().filter(|it| it.listed && test(it.why_not)).count()
    }

    pub fn named<Name>(self, name: impl Fn(&Who) -> Name) -> Hearing<Name> {
        let Self { standing, voice, others, lost, lacks_carrier, press } = self;
        let other = |Other { who, listed, why_not }| Other { who: name(&who), listed, why_not };
        let gone =
            |Lost { who, listed, seconds, site }| Lost { who: name(&who), listed, seconds, site };
        let others = others.into_iter().map(other).collect();
        let lost = lost.into_iter().map(gone).collect();
        Hearing { standing, voice, others, lost, lacks_carrier, press }
    }
}

impl Hearing {
    /// Why the member with this id does not hear this device.
    pub fn why_not(&self, device: &str) -> Option<Why> {
        self.others.iter().find(|it| it.who.device == device)?.why_not
    }
}

/// What a peer of an earlier release is taken to have said.
impl Default for Hearing {
    fn default() -> Self {
        let (others, lost, lacks_carrier, press) = Default::default();
        Self {
            standing: Standing::Joining,
            voice: Voice::Quiet,
            others,
            lost,
            lacks_carrier,
            press,
        }
    }
}
