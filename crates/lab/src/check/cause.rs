//! The likely cause of a gap: a first lead for whoever traces it. No verdict depends on it.

use std::ops::Range;

use super::script::micros;
use super::spans::overlap;
use super::witness::{CastIndex, Witness};
use super::{Case, MS, Micros};
use crate::record::Deed;
use crate::record::entry::Note;

/// A move this long before a gap may still have caused it.
const MOVE_LINGERS: Micros = 500 * MS;

struct Gap<'a> {
    case: &'a Case<'a>,
    pair: (CastIndex, CastIndex),
    speaker: &'a Witness<'a>,
    listener: &'a Witness<'a>,
    span: Range<Micros>,
    /// The sequence numbers of that span. Those in the speaker's pauses were not due.
    sequences: Range<u32>,
    missed: usize,
}

/// Why the listener of `pair` did not play the `missed` frames that were due within `span`.
pub fn likely(
    case: &Case,
    pair: (CastIndex, CastIndex),
    span: Range<Micros>,
    missed: usize,
) -> String {
    let (speaker, listener) = (&case.cast[pair.0], &case.cast[pair.1]);
    let sequences = speaker.next_sequence(span.start)..speaker.next_sequence(span.end);
    let gap = Gap { case, pair, speaker, listener, span, sequences, missed };
    (gap.unsent())
        .or_else(|| gap.queue(true))
        .or_else(|| gap.cut())
        .or_else(|| gap.moved())
        .or_else(|| gap.keyless())
        .or_else(|| gap.queue(false))
        .or_else(|| gap.late())
        .unwrap_or_else(|| "frames were lost on the way".into())
}

impl Gap<'_> {
    fn is_most(&self, frames: usize) -> bool {
        2 * frames > self.missed
    }

    fn unsent(&self) -> Option<String> {
        let sealed = self.speaker.lanes.iter().flat_map(|lane| &lane.frames);
        let is_sent = self.is_most(sealed.filter(|it| self.sequences.contains(&it.0)).count());
        (!is_sent).then(|| "the speaker sent nothing".into())
    }

    /// The longest jam that is on the pair's own path, or else may be on a relay's.
    fn queue(&self, on_path: bool) -> Option<String> {
        let jams = self.case.script.log.jams.iter().filter(|jam| {
            let holds = |it: &Witness| jam.behind.contains(&it.peer);
            match on_path {
                true => holds(self.speaker) || jam.is_shared && holds(self.listener),
                false => self.case.cast.iter().any(holds),
            }
        });
        let shared = |from, until| overlap(&(micros(from)..micros(until)), &self.span);
        let jams = jams.map(|jam| (shared(jam.from, jam.until), jam));
        let (shared, jam) = jams.max_by_key(|(shared, _)| shared.end - shared.start)?;
        let (first_byte, bytes) = jam.bytes.iter().max_by_key(|it| it.1)?;
        let share = 100 * bytes / jam.bytes.values().sum::<u64>();
        let (wait, place) = (jam.longest_wait.as_millis(), &jam.place);
        (4 * (shared.end - shared.start) >= self.missed as Micros * super::mute::FRAME).then(|| {
            format!(
                "a queue of up to {wait} ms at {place}, {share}% of it with first byte {first_byte}"
            )
        })
    }

    fn cut(&self) -> Option<String> {
        let mut periods = self.case.world.during(self.span.clone()).iter();
        periods.any(|it| it.splits(self.pair.0, self.pair.1)).then(|| "no direct path".into())
    }

    fn moved(&self) -> Option<String> {
        let span = self.span.start - MOVE_LINGERS..self.span.end;
        let is_move =
            |(at, deed): &(Micros, &Deed)| matches!(deed, Deed::Move(_)) && span.contains(at);
        let mover = [self.listener, self.speaker]
            .into_iter()
            .find(|it| it.part.deeds.iter().any(is_move))?;
        Some(format!("peer {} changed address", mover.peer))
    }

    fn keyless(&self) -> Option<String> {
        let deadline = self.case.cast.deadline(self.pair.0, self.pair.1, self.span.start);
        let lanes =
            self.speaker.lanes.iter().filter(|it| !overlap(&it.used, &self.span).is_empty());
        let locked = lanes.map(|lane| {
            let keyed = self.listener.notes.iter().find(|noted| {
                matches!(noted.note, Note::Secret(id, _) | Note::SpeakerSecret(id, _)
                    if noted.branch_id == lane.branch_id && id.number == lane.view)
            });
            let is_locked = |sealed: Micros| keyed.is_none_or(|keyed| keyed.at > sealed + deadline);
            lane.frames
                .iter()
                .filter(|it| self.sequences.contains(&it.0) && is_locked(it.1))
                .count()
        });
        self.is_most(locked.sum()).then(|| "the listener lacked the key".into())
    }

    fn late(&self) -> Option<String> {
        let plays = self.case.cast.plays_from(self.pair.0, self.pair.1, self.sequences.start);
        let late = &plays[..plays.partition_point(|play| play.sequence < self.sequences.end)];
        let longest = late.iter().map(|play| play.delay()).max()? / MS;
        self.is_most(late.len()).then(|| format!("frames took up to {longest} ms"))
    }
}
