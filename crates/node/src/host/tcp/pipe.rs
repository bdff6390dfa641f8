//! Datagrams in a stream of bytes, which must not turn loss into a growing delay.
//!
//! What has been written cannot be taken back, and a kernel or a proxy may hold any amount of it. So the
//! far end gives receipts, and nothing is written while one is overdue. Datagrams wait here instead, and
//! are dropped as they go stale. The receiver drops the voice that was under way when the stream stalled.
//!
//! A frame is a header and a datagram. One with no datagram is only a receipt.
//!
//! | Bytes | The header, big-endian |
//! | --- | --- |
//! | 2 | The datagram's length. The highest bit marks voice |
//! | 2 | How many datagrams have come the other way, wrapping |
//! | 4 | When it was made, in milliseconds since the sender's end opened, wrapping |

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use muster_base::ms;

use crate::{Time, Transmit};

const HEADER: usize = 8;
const VOICE: u16 = 1 << 15;
/// What any path of IPv6 carries, which leaves room for a carrier's wrapping.
const LONGEST: usize = 1_280;
/// A receipt waits so long for a datagram to go with.
const RECEIPT_WITHIN: Duration = ms(60);
/// One is overdue so long after the quickest round trip. A lost segment is sent again sooner.
const OVERDUE: Duration = ms(300);
/// The round trip that is assumed at first, and the longest that is believed.
const LONGEST_TRIP: Duration = ms(1_500);
/// The stream has ended when a receipt is so late.
const DEAD: Duration = ms(10_000);
/// How long voice may wait to be written, and how long the rest may, which its sender repeats.
const VOICE_KEEPS: Duration = ms(200);
const CONTROL_KEEPS: Duration = ms(1_000);
/// No player waits longer than this for voice that is later than the rest, in milliseconds.
const TOO_LATE: i32 = 400;
/// The most bytes that wait, and the most that have no receipt. Each datagram counts for some more.
const ROOM: usize = 192 << 10;
const OVERHEAD: usize = 64;

/// One end. It does no I/O.
pub struct Pipe {
    opened_at: Time,
    /// Oldest first, each with when it was made, and what they all cost.
    waiting: VecDeque<(Time, Transmit)>,
    waiting_cost: usize,
    /// When each datagram that has no receipt was written, and its cost.
    written: VecDeque<(Time, usize)>,
    written_cost: usize,
    receipted: u16,
    /// The quickest of late, and when it was last judged.
    round_trip: (Duration, Time),
    /// The start of a frame.
    input: Vec<u8>,
    received: u16,
    owed_since: Option<Time>,
    /// The least that our clock has lately been ahead of a stamp, and the last stamp.
    transit: Option<(u32, u32)>,
}

impl Pipe {
    pub fn new(now: Time) -> Self {
        let (waiting, waiting_cost, written, written_cost, receipted) = Default::default();
        let (input, received, owed_since, transit) = Default::default();
        Self {
            opened_at: now,
            waiting,
            waiting_cost,
            written,
            written_cost,
            receipted,
            round_trip: (LONGEST_TRIP, now),
            input,
            received,
            owed_since,
            transit,
        }
    }

    /// What finds no room is lost, as on any link.
    pub fn push(&mut self, made_at: Time, datagram: Transmit) {
        let fits = (1..=LONGEST).contains(&datagram.bytes.len());
        if fits && self.waiting_cost + cost(&datagram) <= ROOM {
            self.waiting_cost += cost(&datagram);
            self.waiting.push_back((made_at, datagram));
        }
    }

    /// The bytes to write now.
    pub fn poll_output(&mut self, now: Time) -> Vec<u8> {
        self.waiting.retain(|(made_at, it)| {
            now - *made_at <= if it.is_voice() { VOICE_KEEPS } else { CONTROL_KEEPS }
        });
        let (mut output, is_stalled) = (Vec::new(), self.wait(now) > self.round_trip.0 + OVERDUE);
        while let Some((made_at, datagram)) =
            self.waiting.pop_front_if(|(_, it)| !is_stalled && self.written_cost + cost(it) <= ROOM)
        {
            let length = datagram.bytes.len() as u16 | if datagram.is_voice() { VOICE } else { 0 };
            output.extend(self.header(length, made_at));
            output.extend(&datagram.bytes);
            self.written.push_back((now, cost(&datagram)));
            self.written_cost += cost(&datagram);
        }
        self.waiting_cost = self.waiting.iter().map(|(_, it)| cost(it)).sum();
        if output.is_empty() && self.owed_since.is_some_and(|at| now - at >= RECEIPT_WITHIN) {
            output.extend(self.header(0, now));
        }
        self.owed_since.take_if(|_| !output.is_empty());
        output
    }

    /// Whether [`Self::poll_output`] will have more to do, if only time passes.
    pub fn is_busy(&self) -> bool {
        self.owed_since.is_some() || !self.waiting.is_empty()
    }

    pub fn is_dead(&self, now: Time) -> bool {
        self.wait(now) > DEAD
    }

    /// Gives `each` the datagrams that these bytes complete. Fails if they are no frames.
    pub fn handle_input(
        &mut self,
        now: Time,
        bytes: &[u8],
        mut each: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let mut input = std::mem::take(&mut self.input);
        input.extend(bytes);
        let mut rest = &input[..];
        while let Some((&[a, b, c, d, ref stamp @ ..], after)) = rest.split_first_chunk::<HEADER>()
        {
            let (first, count) = (u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d]));
            let (length, is_voice) = (usize::from(first & !VOICE), first & VOICE != 0);
            if length > LONGEST {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let Some((datagram, after)) = after.split_at_checked(length) else { break };
            rest = after;
            self.handle_receipt(now, count)?;
            let is_late = self.lateness(now, u32::from_be_bytes(*stamp)) > TOO_LATE;
            if length > 0 {
                self.received = self.received.wrapping_add(1);
                self.owed_since.get_or_insert(now);
                if !(is_voice && is_late) {
                    each(datagram);
                }
            }
        }
        self.input = rest.to_vec();
        Ok(())
    }

    fn handle_receipt(&mut self, now: Time, count: u16) -> io::Result<()> {
        for _ in 0..count.wrapping_sub(std::mem::replace(&mut self.receipted, count)) {
            let (written_at, cost) = self.written.pop_front().ok_or(io::ErrorKind::InvalidData)?;
            self.written_cost -= cost;
            // A path that has become slower for good must not count as stalled for ever.
            let (quickest, judged_at) = self.round_trip;
            let aged = (quickest + (now - judged_at) / 16).min(LONGEST_TRIP);
            self.round_trip = (aged.min(now - written_at), now);
        }
        Ok(())
    }

    /// By how many milliseconds a frame has taken longer than the quickest of late. That one ages by the
    /// sender's clock: little through a stall, when nothing is written, and soon on a slower path.
    fn lateness(&mut self, now: Time, stamp: u32) -> i32 {
        let transit = self.stamp(now).wrapping_sub(stamp);
        let (least, last) = self.transit.unwrap_or((transit, stamp));
        let aged = least.wrapping_add((stamp.wrapping_sub(last) as i32).max(0) as u32 / 4);
        let lateness = transit.wrapping_sub(aged) as i32;
        self.transit = Some((if lateness < 0 { transit } else { aged }, stamp));
        lateness
    }

    /// For how long the oldest receipt has been awaited.
    fn wait(&self, now: Time) -> Duration {
        self.written.front().map_or(Duration::ZERO, |(at, _)| now - *at)
    }

    fn header(&self, length: u16, made_at: Time) -> [u8; HEADER] {
        let first = u64::from(length) << 48 | u64::from(self.received) << 32;
        (first | u64::from(self.stamp(made_at))).to_be_bytes()
    }

    fn stamp(&self, at: Time) -> u32 {
        (at - self.opened_at).as_millis() as u32
    }
}

fn cost(datagram: &Transmit) -> usize {
    datagram.bytes.len() + OVERHEAD
}

#[cfg(test)]
mod tests;
