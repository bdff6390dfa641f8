//! How far a pipe's source has fallen behind real time.
//!
//! A source that gives less than real time has either left sound out or is holding it back, and the
//! pipe looks the same. Only one that is starved counts as holding it back: it falls behind again
//! and again, and never keeps time in between. A slow clock and a pause leave sound out. A newcomer
//! misses what counts as held back, so that is bounded, and is forgotten after a minute.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::intake::earlier;

/// A source keeps time if it loses less than [`SLIP`] in this long, a short word.
const STEADY: Duration = ms(160);
const SLIP: Duration = ms(30);
/// One that loses this much at once has paused, whatever follows.
const PAUSE: Duration = ms(500);
/// The most that counts as held back.
const MOST: Duration = ms(3_000);
const REMEMBERED: Duration = ms(60_000);

#[derive(Default)]
pub struct Lag {
    /// When the source was last judged, and how much sound it had given.
    mark: Option<(Time, Duration)>,
    pace: Pace,
    /// When it fell behind, and by how much that it has not made up.
    slips: VecDeque<(Time, Duration)>,
}

#[derive(Default, PartialEq)]
enum Pace {
    Steady,
    /// Its last slip ended a steady stretch, and was a pause if another follows.
    Interrupted,
    #[default]
    Unsteady,
}

impl Lag {
    /// Notes that by `at` the source had given this much `sound`, and was not catching up. Gives the
    /// time up to which that sound is taken to reach.
    pub fn note(&mut self, at: Time, sound: Duration) -> Time {
        let (since, had) = *self.mark.get_or_insert((at, sound));
        let (time, given) = (at - since, sound - had);
        let unjudged = match self.judge(at, time, given) {
            Some(pace) => {
                (self.mark, self.pace) = (Some((at, sound)), pace);
                Duration::ZERO
            }
            None => time.saturating_sub(given),
        };
        while self.slips.pop_front_if(|(then, _)| at - *then > REMEMBERED).is_some() {}
        earlier(at, unjudged + MOST.min(self.slips.iter().map(|(_, lost)| *lost).sum()))
    }

    /// The pace of a source that has given `sound` in `time`, if that shows yet.
    fn judge(&mut self, at: Time, time: Duration, sound: Duration) -> Option<Pace> {
        if time >= sound + PAUSE {
            self.slips.clear();
            Some(Pace::Unsteady)
        } else if time >= sound + SLIP {
            self.slips.push_back((at, time - sound));
            Some(if self.pace == Pace::Steady { Pace::Interrupted } else { Pace::Unsteady })
        } else if sound >= time + SLIP {
            self.make_up(sound - time);
            Some(Pace::Unsteady)
        } else if time >= STEADY {
            self.slips.pop_back_if(|_| self.pace == Pace::Interrupted);
            Some(Pace::Steady)
        } else {
            None
        }
    }

    fn make_up(&mut self, mut gained: Duration) {
        while let Some((_, lost)) = self.slips.pop_back_if(|(_, lost)| *lost <= gained) {
            gained -= lost;
        }
        self.slips.back_mut().into_iter().for_each(|(_, lost)| *lost -= gained);
    }
}
