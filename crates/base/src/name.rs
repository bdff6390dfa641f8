//! Names that people choose.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

const MAX_CHARS: usize = 64;
/// Three long words in an Indic script, whose letters and vowel signs take three bytes each.
const MAX_BYTES: usize = 128;
const SHORT_BYTES: usize = 24;

/// The name of a member or a call. It holds nothing that could steer a terminal or reorder the
/// text around it, whether it was typed here or came from a peer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// Why some text is not a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// Nothing but spaces.
    #[error("a name cannot be empty")]
    Empty,
    /// Too long.
    #[error("a name can be at most {MAX_CHARS} characters and {MAX_BYTES} bytes long")]
    TooLong,
    /// A control character, a line break or a direction override.
    #[error("a name cannot contain the control character {0:?}")]
    Control(char),
}

impl Name {
    /// The text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// What names that differ only in letter case have in common.
    pub fn folded(&self) -> String {
        self.0.to_uppercase()
    }

    /// The words of `text` in lower case, with no accents or punctuation.
    pub fn plain(text: &str) -> String {
        let mut plain = String::new();
        for letter in text.nfkd().flat_map(char::to_lowercase) {
            match letter {
                '\u{300}'..='\u{36f}' | '\'' | '\u{2019}' | '\u{200b}'..='\u{200d}' => {}
                // Unicode does not take these apart.
                'ø' => plain.push('o'),
                'ł' => plain.push('l'),
                'đ' => plain.push('d'),
                'ı' => plain.push('i'),
                'ς' => plain.push('σ'),
                'æ' => plain.push_str("ae"),
                'ß' => plain.push_str("ss"),
                '\u{2010}'..='\u{2015}' => plain.push(' '),
                _ => plain.push(if letter.is_ascii_punctuation() { ' ' } else { letter }),
            }
        }
        Vec::from_iter(plain.split_whitespace()).join(" ")
    }
}

impl FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let steers = |c: &char| {
            c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        };
        let text = text.trim();
        match text.chars().find(steers) {
            Some(c) => Err(NameError::Control(c)),
            None if text.is_empty() => Err(NameError::Empty),
            None if text.len() > MAX_BYTES || text.chars().count() > MAX_CHARS => {
                Err(NameError::TooLong)
            }
            None => Ok(Self(text.to_owned())),
        }
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        text.parse()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// The start of a [`Name`], for where there is no room for a second whole one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Name", into = "Name")]
pub struct ShortName([u8; SHORT_BYTES]);

impl From<Name> for ShortName {
    fn from(Name(mut text): Name) -> Self {
        if text.len() > SHORT_BYTES {
            text.truncate(text.floor_char_boundary(SHORT_BYTES - '…'.len_utf8()));
            text.push('…');
        }
        Self(std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0)))
    }
}

impl From<ShortName> for Name {
    fn from(ShortName(bytes): ShortName) -> Self {
        Self(String::from_utf8_lossy(&bytes).trim_end_matches('\0').to_owned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_name_is_cut_between_letters_and_only_once() {
        let short = |text: &str| Name::from(ShortName::from(text.parse::<Name>().unwrap())).0;
        assert_eq!(short(&"x".repeat(SHORT_BYTES)), "x".repeat(SHORT_BYTES));
        assert_eq!(short("Александра Петрова"), "Александра …");
        assert_eq!(short("Александра …"), "Александра …");
    }
}
