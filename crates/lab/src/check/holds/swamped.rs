//! The two cases in which a link is offered more than it carries before anybody can know.

use std::ops::Range;

use crate::check::audio::LONGEST_GAP;
use crate::check::mute::FRAME;
use crate::check::script::{Script, from_ms};
use crate::check::spans::Spans;
use crate::check::witness::{Cast, CastIndex};
use crate::check::world::World;
use crate::check::{MS, Micros};
use crate::record::Deed;

/// The bytes that a packet adds to its frames, and that its encryption adds to each.
const PACKET_BYTES: usize = 62;
const FRAME_BYTES: usize = 23;
/// A bundle has a frame more for each so many listeners, and the second at most.
const BUNDLE: (usize, usize) = (20, 4);

/// One call's load on its links.
struct Load<'a> {
    script: &'a Script<'a>,
    cast: &'a Cast<'a>,
    world: &'a World,
}

/// For each speaker, when it owes no frames. Each is `carried` while it talks and is not held.
pub fn spans(
    script: &Script,
    cast: &Cast,
    world: &World,
    carried: &[Spans],
) -> Vec<Vec<Range<Micros>>> {
    let load = Load { script, cast, world };
    let mut presses = Vec::new();
    // Otherwise the talkers are meant to fit.
    if script.log.calls[cast.call].must_carry.is_some() {
        presses.extend(cast.iter().flat_map(|it| it.talk.iter()).map(|talk| talk.start));
    }
    let talkers = |at| carried.iter().filter(|talk| talk.around(at).is_some()).count();
    let rush = |at: Micros| {
        let queue = load.overflows(at, talkers(at))?;
        let is_news = load.overflows(at, talkers(at - 1)).is_none();
        is_news.then(|| at..at + world.round_trip(at..at) + 2 * queue)
    };
    let rushes: Vec<_> = presses.into_iter().filter_map(rush).collect();
    let of_one = |who: CastIndex| {
        let steps = cast[who].part.changes().filter(|at| carried[who].around(*at - 1).is_some());
        steps.filter_map(|at| load.backlog(who, at)).chain(rushes.iter().cloned()).collect()
    };
    (0..cast.len()).map(of_one).collect()
}

impl Load<'_> {
    /// If the speaker's cap falls `at` some time: until what it sends before word can come has left,
    /// if that takes longer than a gap may last, and its queue holds it all that while.
    fn backlog(&self, who: CastIndex, at: Micros) -> Option<Range<Micros>> {
        let (before, after) = (self.uplink(who, at - 1), self.uplink(who, at));
        let listeners = self.members(at).count().checked_sub(1).filter(|_| after < before)?;
        let frames = (1 + listeners / BUNDLE.0).min(BUNDLE.1);
        let period = FRAME * frames as Micros;
        let bundles = (self.world.round_trip(at..at) as f64 / period as f64).ceil() + 1.0;
        let bits = (listeners as f64 * self.bits(frames)).min(before * period as f64 / MS as f64);
        let drains = from_ms((bundles * bits / after).min(self.script.log.queue_ms));
        (drains > LONGEST_GAP).then_some(at..at + drains)
    }

    /// The depth of the queue that the fullest bundles of so many `talkers` overflow, however they are sent.
    fn overflows(&self, at: Micros, talkers: usize) -> Option<Micros> {
        let (bits, copies) =
            (self.bits(BUNDLE.1), self.members(at).count().saturating_sub(1) as f64);
        let period_ms = (FRAME * BUNDLE.1 as Micros / MS) as f64;
        let mut radios = self.script.log.steady_radios.iter();
        let radio =
            radios.find(|it| self.members(at).all(|who| it.members.contains(self.cast[who].peer)));
        if let Some(rates) = radio.map(|radio| radio.rates) {
            let takes_ms = |kbit: f64| rates.packet.as_secs_f64() * 1e3 + bits / kbit;
            let bundle_ms = (copies * takes_ms(rates.kbit)).min(takes_ms(rates.multicast_kbit));
            return (talkers as f64 * bundle_ms > period_ms)
                .then_some(rates.queue.as_micros() as Micros);
        }
        let kbit: f64 = self.members(at).map(|who| self.uplink(who, at)).sum();
        (talkers as f64 * copies * bits / kbit > period_ms)
            .then(|| from_ms(self.script.log.queue_ms))
    }

    fn members(&self, at: Micros) -> impl Iterator<Item = CastIndex> {
        let peers = &self.world.at(at).peers;
        (0..self.cast.len()).filter(|who| peers[*who].is_present())
    }

    /// In kbit/s.
    fn uplink(&self, who: CastIndex, at: Micros) -> f64 {
        let mut past = self.cast[who].part.deeds.iter().rev().filter(|(when, _)| *when <= at);
        let cap = past.find_map(|(_, deed)| match deed {
            Deed::Network(_, link) => Some(link.uplink_kbit),
            _ => None,
        });
        cap.filter(|cap| *cap > 0.0).unwrap_or(f64::INFINITY)
    }

    /// Of a packet with so many `frames`.
    fn bits(&self, frames: usize) -> f64 {
        let frame = self.script.log.calls[self.cast.call].frame_bytes + FRAME_BYTES;
        (8 * (PACKET_BYTES + frames * frame)) as f64
    }
}
