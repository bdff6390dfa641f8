//! The links that are sent the controller's timing probes, and the replies to others' timing probes.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Incarnation, Time};

use super::Links;
use super::transmit::Item;
use crate::Transmit;
use crate::datagram::IP_OVERHEAD;
use crate::frame::{LinkFrame, TimingReply};
use crate::link::{Link, Path};
use crate::table::Slot;
use crate::timers::{CLOCK_DRIFT, WITNESS_SILENCE};
use crate::uplink::{Burst, Delays, TimingProbeId, TrainSample};

/// They take turns, so that one link's own troubles are not taken for the uplink's.
const WITNESSES: usize = 2;
/// One that has left so many trains in a row unanswered is replaced.
const UNANSWERED: u8 = 4;
/// No timing probe but a head goes this near the start of a burst, in bytes.
const LEAST_OFFSET: usize = 500;
/// In milliseconds, a wait that is no jitter.
const LONG: f32 = 40.0;
const MAX_REPLIES: usize = 64;

#[derive(Default)]
pub(super) struct Witnesses {
    /// The next to serve is first.
    serving: Vec<QueueWitness>,
    /// The least round trip of the last witness that was seen at rest, in milliseconds.
    usual_trip: Option<f32>,
    /// The share of the latest long wait that was on the way out.
    outward: Option<f32>,
    /// The timing probes of others that have come, and when.
    replies: Vec<(Incarnation, TimingProbeId, Time)>,
}

struct QueueWitness {
    peer: Incarnation,
    /// What its clock read beyond ours at its first timing probe.
    offset: Option<u32>,
    /// The least delays, and when they were seen.
    least: Option<(Delays, Time)>,
    /// Whether those were seen with no queue about.
    at_rest: bool,
    /// How long its latest timing probe waited.
    wait: f32,
    /// How many trains it has not answered, and since when.
    unanswered: Option<(u8, Time)>,
}

impl Links {
    /// A round trip with no queue on the way.
    pub fn usual_trip(&self) -> Duration {
        self.common.round_trip().mean.min(self.witnesses.least_trip())
    }

    pub(super) fn handle_timing_probe(&mut self, now: Time, slot: Slot, id: TimingProbeId) {
        if self.witnesses.replies.len() < MAX_REPLIES {
            self.witnesses.replies.push((self.table[slot].peer, id, now));
        }
    }

    /// Readies the replies that are owed. They are not paced, and say how long they were held.
    pub(super) fn reply_to_timing_probes(&mut self, now: Time) {
        while let Some((peer, id, at)) = self.witnesses.replies.pop() {
            let (came, held) = (clock(at), (now - at).as_micros() as u32);
            let loaded = self.common.uplink.device().is_loaded(now);
            let reply = LinkFrame::TimingReply(TimingReply { id, came, held, loaded });
            if let Some(reply) = self.seal_alone(now, &peer, reply) {
                self.enqueue(now, Item::Sealed(reply));
            }
        }
    }

    pub(super) fn handle_timing_reply(&mut self, now: Time, slot: Slot, reply: TimingReply) {
        let Witnesses { serving, usual_trip, outward, .. } = &mut self.witnesses;
        let (peer, mut device) = (self.table[slot].peer, self.common.uplink.device());
        let witness = serving.iter_mut().find(|it| it.peer == peer);
        let (Some(witness), Some(sent_at)) = (witness, device.sent_at(reply.id)) else { return };
        let (delays, least) = witness.measure(now, sent_at, reply);
        let mut waits = Delays { out: delays.out - least.out, back: delays.back - least.back };
        let hidden = least.out + least.back
            - usual_trip.unwrap_or(self.common.round_trip().mean.as_secs_f32() * 1e3);
        if witness.at_rest {
            *usual_trip = Some(least.out + least.back);
            *outward = (waits.out > LONG).then(|| waits.out / (waits.out + waits.back));
        } else if hidden > LONG {
            // A link that is first used behind a queue would take that for the length of its route.
            let out = hidden * outward.unwrap_or(0.5);
            waits = Delays { out: waits.out + out, back: waits.back + hidden - out };
        }
        witness.wait = waits.out;
        let sample = TrainSample { delays, waits, loaded: reply.loaded };
        if device.handle_sample(now, reply.id, sample) {
            for witness in serving {
                witness.least.take_if(|_| std::mem::take(&mut witness.wait) > LONG);
                witness.at_rest = true;
            }
        }
    }

    /// Puts timing probes among the datagrams that are `leaving`, if any are due.
    pub(super) fn timing_probe(
        &mut self,
        now: Time,
        burst: Burst,
        leaving: &mut VecDeque<Transmit>,
    ) {
        let timing_probes = self.common.uplink.device().timing_probes_for(now, burst);
        // All of a crowd carry in turn, and their wireless network's queue shows without timing probes.
        let only_carries = self.is_crowd() && !self.voice.talking && !self.common.uplink.is_hub;
        if timing_probes == 0 || (only_carries && self.pressure(now).shared) {
            return;
        }
        self.choose_witnesses(now);
        let trains = self.witnesses.serving.len().min((timing_probes / 2).max(1));
        // Each is far short of the last, so some get through however little the queue holds.
        let stops = std::iter::successors(Some(burst.bytes), |bytes| Some(bytes * 2 / 5));
        let stops = stops.take(timing_probes - trains);
        let stops = stops.take_while(|&offset| offset >= LEAST_OFFSET || offset == burst.bytes);
        let ends = leaving.iter().scan(0, |end, transmit| {
            *end += transmit.bytes.len() + IP_OVERHEAD;
            Some(*end)
        });
        let ends: Vec<_> = [0].into_iter().chain(ends).collect();
        let mut timing_probes = Vec::new();
        for train in 0..trains {
            let mut offsets: Vec<_> =
                stops.clone().skip(train).step_by(trains).chain([0]).collect();
            offsets.reverse();
            let places: Vec<_> =
                offsets.iter().map(|it| ends.partition_point(|end| end < it)).collect();
            let offsets: Vec<_> = places.iter().map(|&place| ends[place]).collect();
            let first = self.common.uplink.device().add_train(now, burst, &offsets);
            let witness = &mut self.witnesses.serving[train];
            let (peer, (count, since)) = (witness.peer, witness.unanswered.unwrap_or((0, now)));
            witness.unanswered = Some((count.saturating_add(1), since));
            for (place, index) in places.into_iter().zip(0..) {
                let timing_probe =
                    self.seal_alone(now, &peer, LinkFrame::TimingProbe(first.wrapping_add(index)));
                timing_probes.extend(timing_probe.map(|timing_probe| (place, timing_probe)));
            }
        }
        self.witnesses.serving.rotate_left(trains);
        timing_probes.sort_by_key(|(place, _)| *place);
        for (place, timing_probe) in timing_probes.into_iter().rev() {
            self.common.uplink.device().sent(now, 0, timing_probe.bytes.len() + IP_OVERHEAD);
            leaving.insert(place, timing_probe);
        }
    }

    /// Keeps the members who answer, and fills the places of the rest.
    fn choose_witnesses(&mut self, now: Time) {
        let only = self.uplink_site();
        let (serving, table) = (&mut self.witnesses.serving, &self.table);
        let can_serve = |link: &Link| {
            matches!(link.paths.route(), Some(Path::Direct(_)))
                && (only.is_none() || link.reception.site == only)
        };
        let is_heeded = |link: &Link| link.is_member() && link.present_since.is_some();
        let patience = WITNESS_SILENCE + 2 * self.common.round_trip().mean;
        serving.retain(|witness| {
            let silent = |(count, since)| count >= UNANSWERED && now - since > patience;
            table
                .find(&witness.peer)
                .is_some_and(|slot| can_serve(&table[slot]) && is_heeded(&table[slot]))
                && !witness.unanswered.is_some_and(silent)
        });
        while serving.len() < WITNESSES {
            let links = table.links();
            let free =
                |link: &&Link| can_serve(link) && serving.iter().all(|it| it.peer != link.peer);
            let mut links: Vec<_> = links.filter(free).collect();
            self.common.random.shuffle(&mut links);
            links.retain(|link| is_heeded(link));
            let Some(link) = links.iter().min_by_key(|link| link.is_failing(now)) else { return };
            let (offset, least, at_rest, wait, unanswered) = Default::default();
            serving.push(QueueWitness {
                peer: link.peer,
                offset,
                least,
                at_rest,
                wait,
                unanswered,
            });
        }
    }

    pub(super) fn seal_alone(
        &mut self,
        now: Time,
        peer: &Incarnation,
        frame: LinkFrame,
    ) -> Option<Transmit> {
        let slot = self.table.find(peer)?;
        let (path, bytes) = self.table[slot].compose_timing_probe(now, frame, &mut self.common)?;
        self.address(now, slot, path, bytes)
    }
}

impl Witnesses {
    /// The round trip with no queue about, if one has been seen.
    pub fn least_trip(&self) -> Duration {
        self.usual_trip.map_or(Duration::MAX, |trip| Duration::from_secs_f32(trip.max(0.0) / 1e3))
    }
}

impl QueueWitness {
    /// The delays of this timing probe, and the least.
    fn measure(&mut self, now: Time, sent_at: Time, reply: TimingReply) -> (Delays, Delays) {
        let ahead = reply.came.wrapping_sub(clock(sent_at));
        let out = ahead.wrapping_sub(*self.offset.get_or_insert(ahead)).cast_signed() as f32 / 1e3;
        let trip = (now - sent_at).as_micros().saturating_sub(reply.held.into()) as f32 / 1e3;
        let delays = Delays { out, back: trip - out };
        let (least, at) = self.least.unwrap_or((delays, now));
        let drift = (now - at).div_duration_f32(CLOCK_DRIFT);
        let least =
            Delays { out: out.min(least.out + drift), back: delays.back.min(least.back + drift) };
        (self.least, self.unanswered) = (Some((least, now)), None);
        (delays, least)
    }
}

/// Microseconds, wrapping.
fn clock(time: Time) -> u32 {
    time.as_micros() as u32
}
