//! Who has got a talk, and who has lost words of it.
//!
//! While it lasts, a listener that has had no frame is as silent as one that hears well. So a speaker
//! says afterwards which frames it sent. In a team each listener answers with a receipt, and silence
//! is never taken for one. In a crowd only those answer who lack a run of the frames.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, ms, wire};
use muster_link::Cargo;
use muster_membership::{Seats, View, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::media::MediaContext;
use crate::packet::Item;

/// With no frame for this long, a stretch is over. One that was cut waits only for its repairs.
const OVER_AFTER: Duration = ms(1_000);
const MENDED_AFTER: Duration = ms(500);
/// How long after that it is told of. A crowd is told only twice.
const TOLD_AFTER: [Duration; 5] = [ms(0), ms(500), ms(1_000), ms(1_500), ms(2_250)];
/// Whoever has not answered so many times is taken to be beyond the reach of our voice.
const PATIENCE: usize = 2;
const KEPT_FOR: Duration = ms(5_000);
/// The most listeners who give receipts.
pub const RECEIPTS_UP_TO: usize = 64;
/// The most frames in a stretch. A listener remembers nearly twice as many.
const LONGEST: u32 = 512;
/// So few listeners are asked after every so many frames.
const FEW: (usize, u32) = (8, 50);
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
    /// Whether a listener who has lost nothing is to say so.
    pub wants_receipt: bool,
}

/// What a listener has played of a [`Stretch`] of talk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The stretch's last frame.
    pub last: u32,
    /// The first and the last frame of the words that were lost.
    pub lost: Option<[u32; 2]>,
    /// Whether any frame was played.
    pub has_some: bool,
}

/// Some seconds of our talk, and what the listeners have said of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// The numbers of its frames.
    pub frames: RangeInclusive<u32>,
    /// Those who owe a receipt.
    pub awaited: BTreeSet<DeviceId>,
    /// Those who have given one.
    pub receipts: BTreeMap<DeviceId, Receipt>,
}

/// Our latest talk.
#[derive(Default)]
pub struct Recaps {
    inquiries: VecDeque<Inquiry>,
    /// Who has said that it has lost which frame, and words with it.
    pub missed: BTreeSet<(DeviceId, u32)>,
    /// Which gateway has said that it has yet to air which.
    pub waiting: BTreeSet<(DeviceId, u32)>,
    /// How many listeners got the last bundle in a packet of their own.
    pub unicasts: usize,
}

struct Inquiry {
    stretch: Stretch,
    recap: Recap,
    last_at: Time,
    /// It takes no more frames, so that it is told of though the talk goes on.
    is_cut: bool,
    times_told: usize,
    /// Who has yet to be asked, and when the next turn is due.
    unasked: (Vec<Incarnation>, Time),
}

impl Recap {
    pub fn receipt(&self, is_played: impl Fn(u32) -> bool) -> Option<Receipt> {
        let sent = self.frames();
        let has_some = sent.iter().any(|it| is_played(*it));
        Some(Receipt { last: *sent.last()?, lost: self.lost(is_played), has_some })
    }

    /// The first and the last frame of those that have not been played: a word's worth in a row, or all.
    fn lost(&self, is_played: impl Fn(u32) -> bool) -> Option<[u32; 2]> {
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
        self.inquiries.back_mut().into_iter().for_each(|it| it.is_cut = true);
    }

    /// Takes a frame that is for all the `listeners` of a `view`, who are so many.
    pub fn note(
        &mut self,
        now: Time,
        (view, count): (ViewNumber, usize),
        sequence: u32,
        listeners: impl FnOnce() -> BTreeSet<DeviceId>,
    ) {
        let longest = if count <= FEW.0 { FEW.1 + WORD as u32 } else { LONGEST };
        let mut last = self.inquiries.back_mut().filter(|it| now - it.last_at < OVER_AFTER);
        last.iter_mut()
            .for_each(|it| it.is_cut |= sequence.wrapping_sub(it.recap.first) >= longest);
        if last.as_ref().is_none_or(|it| it.is_cut) {
            // A lost word may lie across the two.
            let mut end =
                last.filter(|it| it.recap.view == view).map_or(Vec::new(), |it| it.recap.frames());
            end.retain(|it| (sequence.wrapping_sub(*it) as usize) < WORD);
            let first = end.first().copied().unwrap_or(sequence);
            let wants_receipt = count <= RECEIPTS_UP_TO;
            let mut recap = Recap { view, first, sent: Vec::new(), wants_receipt };
            end.into_iter().for_each(|it| recap.add(it));
            self.inquiries.retain(|it| now - it.last_at < KEPT_FOR);
            let awaited = if wants_receipt { listeners() } else { BTreeSet::new() };
            self.inquiries.push_back(Inquiry {
                stretch: Stretch {
                    frames: sequence..=sequence,
                    awaited,
                    receipts: BTreeMap::new(),
                },
                recap,
                last_at: now,
                is_cut: false,
                times_told: 0,
                unasked: Default::default(),
            });
        }
        let Some(Inquiry { stretch, recap, last_at, .. }) = self.inquiries.back_mut() else {
            return;
        };
        recap.add(sequence);
        (stretch.frames, *last_at) = (*stretch.frames.start()..=sequence, now);
    }

    /// Sends those that are due, to all but those who hear us `elsewhere`. Gives who has failed to answer.
    pub fn tell(&mut self, cx: &mut MediaContext, elsewhere: &[DeviceId]) -> Vec<Incarnation> {
        let (now, mut silent) = (cx.now, Vec::new());
        // A listener forgets what it has played.
        self.inquiries.retain(|it| now - it.last_at < KEPT_FOR);
        let Some(view) = cx.keys.seated_in().cloned() else { return silent };
        let audience = cx.keys.audience(&view);
        for inquiry in &mut self.inquiries {
            inquiry.stretch.awaited.retain(|device| {
                let seat = view.index(device);
                let stays = seat.map_or(view.dropped(device), |it| audience.contains(it));
                stays && !elsewhere.contains(device)
            });
            if cx.is_overloaded() {
                continue;
            }
            silent.extend(inquiry.begin_round(cx, &view, audience));
            let (unasked, turn_at) = &mut inquiry.unasked;
            if !unasked.is_empty() && now >= *turn_at {
                let count = (self.unicasts + MORE_PACKETS).max(view.seats.len() / MAX_TURNS);
                let packet = wire::encode(&Item::Recap(inquiry.recap.clone()));
                for peer in unasked.drain(..count.min(unasked.len())) {
                    cx.links.pass_media(now, &peer, &packet);
                }
                *turn_at = now + TURN;
            }
        }
        silent
    }

    /// Those of the last few seconds, and the one that goes on.
    pub fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.inquiries.iter().map(|it| &it.stretch)
    }

    pub fn handle_receipt(&mut self, listener: DeviceId, receipt: Receipt) {
        let mut stretches = self.inquiries.iter_mut().map(|it| &mut it.stretch);
        if let Some(stretch) = stretches.find(|it| *it.frames.end() == receipt.last) {
            stretch.awaited.remove(&listener);
            stretch.receipts.entry(listener).or_insert(receipt);
        }
        // The speaker may have said either again.
        receipt.lost.into_iter().flatten().for_each(|it| self.handle_answer(listener, it, true));
    }

    pub fn handle_answer(&mut self, listener: DeviceId, frame: u32, is_lost: bool) {
        let answers = if is_lost { &mut self.missed } else { &mut self.waiting };
        if answers.len() < MAX_MISSED {
            answers.insert((listener, frame));
        }
    }
}

impl Inquiry {
    /// Asks again, if that is due. Gives who has by now been asked too often.
    fn begin_round(
        &mut self,
        cx: &mut MediaContext,
        view: &View,
        audience: Seats,
    ) -> Vec<Incarnation> {
        let over_at = self.last_at + if self.is_cut { MENDED_AFTER } else { OVER_AFTER };
        let rounds = if self.recap.wants_receipt { &TOLD_AFTER[..] } else { &TOLD_AFTER[..2] };
        if !self.unasked.0.is_empty()
            || rounds.get(self.times_told).is_none_or(|after| cx.now < over_at + *after)
        {
            return Vec::new();
        }
        let is_for_all = self.times_told == 0 || !self.recap.wants_receipt;
        let mut peers = Vec::new();
        for (_, seat) in audience.of(view) {
            let Some(link) = cx.links.health(&seat.incarnation) else { continue };
            // Whoever has nothing to play it on gives no receipt, and is known to lack it.
            if link.voice.deaf && link.present_since.is_some() {
                self.stretch.awaited.remove(&seat.device);
            }
            let is_asked = is_for_all || self.stretch.awaited.contains(&seat.device);
            peers.extend(link.present_since.filter(|_| is_asked).map(|_| seat.incarnation));
        }
        let silent = if self.times_told >= PATIENCE { peers.clone() } else { Vec::new() };
        let (near, far): (Vec<_>, _) =
            peers.into_iter().partition(|it| is_for_all && cx.links.in_earshot(cx.now, it));
        if !near.is_empty() {
            let packet = wire::encode(&Item::Recap(self.recap.clone()));
            cx.links.multicast(cx.now, Cargo::Media, &packet);
        }
        (self.unasked.0, self.times_told) = (far, self.times_told + 1);
        silent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(recaps: &mut Recaps, frame: u32) {
        recaps.note(Time::default(), (ViewNumber(1), RECEIPTS_UP_TO), frame, BTreeSet::new);
    }

    fn recap(frames: impl Iterator<Item = u32>) -> Recap {
        let mut recaps = Recaps::default();
        frames.for_each(|it| note(&mut recaps, it));
        recaps.inquiries.remove(0).unwrap().recap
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
            note(&mut recaps, frame);
            (frame == 49).then(|| recaps.cut());
        }
        let lost = recaps.inquiries.iter().map(|it| it.recap.lost(|it| !(42..57).contains(&it)));
        assert_eq!(Vec::from_iter(lost), [None, Some([42, 56])]);
    }
}
