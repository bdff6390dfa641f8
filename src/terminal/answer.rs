//! An answer quotes the number that the screen showed, as in `y7`. A terminal may have hung with an
//! old screen up, and nothing tells the program so. But no number is used twice, so what is typed
//! there fits the question that it was meant for, or none.

use muster_screen::Gesture;

/// One that is being typed. It takes every digit, so that none is taken for a channel's.
pub struct Answer {
    typed: String,
    letter: char,
    offer: Option<Offer>,
}

/// What an answer's letter would do.
pub struct Offer {
    pub question: String,
    pub number: u32,
    pub act: Gesture,
}

impl Answer {
    pub fn new(letter: char, offer: Option<Offer>) -> Self {
        Self { typed: letter.into(), letter, offer }
    }

    /// Gives the act, once its number is whole.
    pub fn push(&mut self, digit: char) -> Option<Gesture> {
        // No number is longer.
        self.typed.truncate(10);
        self.typed.push(digit);
        let is_quoted = |it: &mut Offer| self.typed == format!("{}{}", self.letter, it.number);
        self.offer.take_if(is_quoted).map(|offer| offer.act)
    }

    pub fn words(&self) -> String {
        let Self { typed, letter, offer } = self;
        let Some(Offer { question, number, .. }) = offer else {
            return format!("Nothing waits for the answer {typed}.");
        };
        let keys = format!("{letter}{number}");
        match keys.starts_with(typed) {
            true => format!("{question}   Type {keys}: {typed}_"),
            false => format!("{question}   That takes {keys}, and {typed} has answered nothing."),
        }
    }
}
