//! The names of standing channels.

use std::fmt;
use std::str::FromStr;

use muster_base::{Name, NameError};
use serde::{Deserialize, Serialize};

/// The most channels on one card. With more, its QR code is too dense to scan from paper.
pub const MAX_CHANNELS: usize = 16;
const MAX_BYTES: usize = 32;

/// A channel's name. It is kept in upper case, so `med-1` and `MED-1` are one channel.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Channel(Name);

/// Why some text is not a channel's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChannelError {
    /// Too long.
    #[error("a channel's name can be at most {MAX_BYTES} bytes long")]
    TooLong,
    /// It is no name at all.
    #[error(transparent)]
    Name(#[from] NameError),
}

impl Channel {
    /// What the channel's call is called.
    pub fn name(&self) -> &Name {
        &self.0
    }
}

impl FromStr for Channel {
    type Err = ChannelError;

    fn from_str(text: &str) -> Result<Self, ChannelError> {
        match text.trim().to_uppercase() {
            text if text.len() > MAX_BYTES => Err(ChannelError::TooLong),
            text => Ok(Self(text.parse()?)),
        }
    }
}

impl TryFrom<String> for Channel {
    type Error = ChannelError;

    fn try_from(text: String) -> Result<Self, ChannelError> {
        text.parse()
    }
}

impl fmt::Display for Channel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
