//! Keys that were meant for something other than what they would now do.

use std::time::{Duration, Instant};

use crossterm::event::KeyCode;

/// How long before it lands a key may have been aimed.
const AIM: Duration = Duration::from_millis(1_000);
/// A rest of this long ends a run of typing.
const REST: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub struct Guard {
    /// When the button last changed with no key of ours.
    changed_at: Option<Instant>,
    /// When a letter was last typed that had no box to go into.
    strayed_at: Option<Instant>,
    /// When an Escape came, and whether the keys since have begun a sequence.
    escape: Option<(Instant, bool)>,
}

impl Guard {
    pub fn note_change(&mut self, now: Instant) {
        self.changed_at = Some(now);
    }

    /// Whether the person has had time to see the button as it is.
    pub fn has_seen_button(&self, now: Instant) -> bool {
        self.changed_at.is_none_or(|at| now >= at + AIM)
    }

    pub fn note_stray(&mut self, now: Instant) {
        self.strayed_at = Some(now);
    }

    /// Whether `key` is of an escape sequence that a slow link has parted from its Escape.
    pub fn is_of_sequence(&mut self, now: Instant, key: KeyCode) -> bool {
        let escape = self.escape.take().filter(|(at, _)| now < *at + REST);
        match (key, escape) {
            (KeyCode::Esc, _) => self.escape = Some((now, false)),
            (KeyCode::Char('[' | 'O'), Some((_, false)))
            | (KeyCode::Char('0'..='?'), Some((_, true))) => {
                self.escape = Some((now, true));
                return true;
            }
            _ => {}
        }
        matches!((key, escape), (KeyCode::Char('A'..='Z' | '~'), Some((_, true))))
    }

    pub fn end_words(&mut self) {
        self.strayed_at = None;
    }

    /// Whether `key` goes on with words whose start was lost. An urgent press is never held up.
    pub fn is_stray(&mut self, now: Instant, key: KeyCode) -> bool {
        self.strayed_at.take_if(|at| now >= *at + REST || key.as_char().is_none());
        // A Space that is held must come to talk.
        if self.strayed_at.is_some() && key != KeyCode::Char(' ') {
            self.note_stray(now);
        }
        self.strayed_at.is_some() && !matches!(key, KeyCode::Char('u' | 'y'))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_whose_start_was_lost_do_nothing_until_a_rest() {
        let (mut guard, began) = (Guard::default(), Instant::now());
        guard.note_stray(began);
        let keys = [(1, 'o'), (2, 'u'), (3, 'h'), (4, ' '), (5, ' '), (6, 'o')];
        let strays = keys
            .map(|(at, key)| guard.is_stray(began + Duration::from_secs(at), KeyCode::Char(key)));
        assert_eq!(strays, [true, false, true, true, false, false]);
    }
}
