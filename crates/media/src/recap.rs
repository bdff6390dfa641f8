//! Who has lost words in an outage too short to be missed for.
//!
//! A listener that has had no frame is as silent as one that hears well. So a speaker says afterwards
//! which frames it sent, and only those answer who lack a run of them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, ms, wire};
use muster_link::Cargo;
use muster_membership::ViewNumber;
use serde::{Deserialize, Serialize};

use crate::media::MediaContext;
use crate::packet::Item;

/// How long after its last frame a stretch is told of. Whoever is still away by then has been missed.
const TOLD_AFTER: [Duration; 2] = [ms(1_000), ms(1_500)];
const KEPT_FOR: Duration = ms(5_000);
/// The most frames in a stretch. A listener remembers nearly twice as many.
const LONGEST: u32 = 512;
/// So many frames in a row can hold a word.
const WORD: usize = 15;
/// Listeners are asked in turns this far apart. One takes so many packets more than a bundle did,
/// or as many as ask all in so many turns.
const TURN: Duration = ms(200);
const MORE_PACKETS: usize = 16;
const MAX_TURNS: usize = 12;
/// The most answers that wait to be taken.
const MAX_MISSED: usize = 2_048;

/// The frames that a speaker has sent to all who were seated in a view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recap {
    pub view: ViewNumber,
    pub first: u32,
    /// Bit `i` is set if frame `first + i` was sent.
    sent: Vec<u8>,
}

/// Our latest talk.
#[derive(Default)]
pub struct Recaps {
    stretches: VecDeque<Stretch>,
    /// Who has said that it has lost which frame, and words with it.
    pub missed: BTreeSet<(DeviceId, u32)>,
    /// Which gateway has said that it has yet to air which.
    pub waiting: BTreeSet<(DeviceId, u32)>,
    /// How many listeners got the last bundle in a packet of their own.
    pub unicasts: usize,
}

struct Stretch {
    recap: Recap,
    last_at: Time,
    /// It takes no more frames, so that it is told of though the talk goes on.
    is_cut: bool,
    times_told: usize,
    /// Who has yet to be asked, and when the next turn is due.
    unasked: (Vec<Incarnation>, Time),
}

impl Recap {
    /// The first and the last frame of those that have not been played: a word's worth in a row, or all.
    pub fn lost(&self, is_played: impl Fn(u32) -> bool) -> Option<[u32; 2]> {
        let sent = self.frames();
        let holes = sent.split(|frame| is_played(*frame));
        let mut lost = holes.filter(|hole| hole.len() >= sent.len().clamp(1, WORD)).flatten();
        let first = lost.next()?;
        Some([*first, *lost.last().unwrap_or(first)])
    }

    fn frames(&self) -> Vec<u32> {
        let is_sent =
            |at: &u32| self.sent.get(*at as usize / 8).is_some_and(|it| it >> (at % 8) & 1 == 1);
        (0..LONGEST).filter(is_sent).map(|at| self.first.saturating_add(at)).collect()
    }

    fn add(&mut self, sequence: u32) {
        let at = sequence.wrapping_sub(self.first) as usize;
        self.sent.resize(self.sent.len().max(at / 8 + 1), 0);
        self.sent[at / 8] |= 1 << (at % 8);
    }
}

impl Recaps {
    /// Has the frames so far told of as if the talk had ended.
    pub fn cut(&mut self) {
        self.stretches.back_mut().into_iter().for_each(|it| it.is_cut = true);
    }

    /// Takes a frame that is for all who are seated in `view`.
    pub fn note(&mut self, now: Time, view: ViewNumber, sequence: u32) {
        let last = self.stretches.back().filter(|it| now - it.last_at < TOLD_AFTER[0]);
        if last.is_none_or(|it| it.is_cut || sequence.wrapping_sub(it.recap.first) >= LONGEST) {
            // A lost word may lie across the two.
            let mut end =
                last.filter(|it| it.recap.view == view).map_or(Vec::new(), |it| it.recap.frames());
            end.retain(|it| (sequence.wrapping_sub(*it) as usize) < WORD);
            let first = end.first().copied().unwrap_or(sequence);
            let mut recap = Recap { view, first, sent: Vec::new() };
            end.into_iter().for_each(|it| recap.add(it));
            self.stretches.retain(|it| now - it.last_at < KEPT_FOR);
            self.stretches.push_back(Stretch {
                recap,
                last_at: now,
                is_cut: false,
                times_told: 0,
                unasked: Default::default(),
            });
        }
        let Some(Stretch { recap, last_at, .. }) = self.stretches.back_mut() else { return };
        recap.add(sequence);
        *last_at = now;
    }

    /// Sends those that are due.
    pub fn tell(&mut self, cx: &mut MediaContext) {
        let Some(view) = cx.keys.seated_in().filter(|_| !cx.is_overloaded()).cloned() else {
            return;
        };
        let now = cx.now;
        // A listener forgets what it has played.
        for stretch in self.stretches.iter_mut().filter(|it| now - it.last_at < KEPT_FOR) {
            let due = TOLD_AFTER.iter().filter(|it| cx.now - stretch.last_at >= **it).count();
            let packet = || wire::encode(&Item::Recap(stretch.recap.clone()));
            let (unasked, turn_at) = &mut stretch.unasked;
            if std::mem::replace(&mut stretch.times_told, due) != due {
                let peers = cx.keys.audience(&view).of(&view).map(|(_, seat)| seat.incarnation);
                let (near, far): (Vec<_>, Vec<_>) = peers
                    .filter(|it| {
                        cx.links.health(it).is_some_and(|link| link.present_since.is_some())
                    })
                    .partition(|it| cx.links.in_earshot(cx.now, it));
                if !near.is_empty() {
                    cx.links.multicast(cx.now, Cargo::Media, &packet());
                }
                if unasked.is_empty() {
                    *unasked = far;
                }
            }
            if !unasked.is_empty() && cx.now >= *turn_at {
                let count = (self.unicasts + MORE_PACKETS).max(view.seats.len() / MAX_TURNS);
                let packet = packet();
                for peer in unasked.drain(..count.min(unasked.len())) {
                    cx.links.pass_media(cx.now, &peer, &packet);
                }
                *turn_at = cx.now + TURN;
            }
        }
    }

    pub fn handle_answer(&mut self, listener: DeviceId, frame: u32, is_lost: bool) {
        let answers = if is_lost { &mut self.missed } else { &mut self.waiting };
        if answers.len() < MAX_MISSED {
            answers.insert((listener, frame));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recap(frames: impl Iterator<Item = u32>) -> Recap {
        let mut recaps = Recaps::default();
        frames.for_each(|it| recaps.note(Time::default(), ViewNumber(1), it));
        recaps.stretches.remove(0).unwrap().recap
    }

    #[test]
    fn a_lost_word_is_missed_but_neither_a_pause_nor_scattered_loss_is() {
        let pause = 120..160;
        let talk = recap((100..200).filter(|it| !pause.contains(it)));
        assert_eq!(talk.lost(|it| !pause.contains(&it) && it % 5 != 0), None);
        for lost in [100..115, 170..185, 185..200, 110..165] {
            assert_eq!(talk.lost(|it| !lost.contains(&it)), Some([lost.start, lost.end - 1]));
        }
        assert_eq!(talk.lost(|it| (115..185).contains(&it)), Some([100, 199]));
        assert_eq!(recap(7..12).lost(|_| false), Some([7, 11]));
    }

    #[test]
    fn a_word_that_is_lost_across_a_cut_is_missed() {
        let mut recaps = Recaps::default();
        for frame in 0..100 {
            recaps.note(Time::default(), ViewNumber(1), frame);
            (frame == 49).then(|| recaps.cut());
        }
        let lost = recaps.stretches.iter().map(|it| it.recap.lost(|it| !(42..57).contains(&it)));
        assert_eq!(Vec::from_iter(lost), [None, Some([42, 56])]);
    }
}
