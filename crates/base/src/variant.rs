//! Names a value by its variant, for counts and traces.

use std::fmt::{self, Debug, Write};

/// The first word of `value`'s debug form. The rest is never formatted.
pub fn variant_name(value: &impl Debug) -> String {
    let mut word = FirstWord(String::new());
    _ = write!(word, "{value:?}");
    word.0
}

struct FirstWord(String);

impl Write for FirstWord {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let end = text.find(|it: char| !it.is_alphanumeric());
        self.0.push_str(&text[..end.unwrap_or(text.len())]);
        end.map_or(Ok(()), |_| Err(fmt::Error))
    }
}
