//! Voice as plain RTP (RFC 3550), in Opus (RFC 7587) or G.711 (RFC 3551). None of it is encrypted.

use std::array;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use audio_codec_algorithms::{decode_alaw, decode_ulaw, encode_alaw, encode_ulaw};
use muster_base::{Time, ms};
use opus_pure::OpusDecoder;
use rtp_types::{RtpPacket, RtpPacketBuilder};

use crate::codec::Encoder;
use crate::squelch::Squelch;
use crate::{BLOCK, BLOCK_TIME, Block, FRAME, RATE, Resampler, earlier, from_pcm, to_pcm};

const NARROW: u32 = 8_000;
/// How long a talker's first packet waits, so that later ones may be that late.
const JITTER: Duration = ms(80);
/// Packets wait so long after a stall of the network, or if their sender's clock is fast. Silent ones
/// are then left out.
const SURPLUS: Duration = ms(1_000);
/// So is sound that has waited this long.
const STALE: Duration = ms(10_000);
/// A talker who has sent nothing for so long is forgotten.
const GONE: Duration = ms(2_000);
/// With more than this waiting behind it, a packet has been held up on its way.
const PILED_UP: Duration = ms(160);
/// Timestamps that are further apart say nothing of each other.
const RELATED: Duration = ms(60_000);
/// A packet that comes twice within this time was copied by the network.
const COPIED_WITHIN: Duration = ms(500);
/// So many senders are followed. Some send silence all day.
const MAX_TALKERS: usize = 64;
/// So many of them are mixed: the loudest.
const MAX_MIXED: usize = 8;
const MAX_WAITING: usize = 500;
/// So many lost packets in a row are made up.
const MAX_CONCEALED: i64 = 5;
/// The samples of the longest Opus packet.
const LONGEST: usize = 6 * FRAME;

/// How sound is coded, with its payload type.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Payload {
    /// It has no fixed number.
    Opus(u8),
    /// G.711 µ-law.
    Pcmu,
    /// G.711 A-law.
    Pcma,
}

impl Payload {
    fn number(self) -> u8 {
        match self {
            Self::Opus(number) => number,
            Self::Pcmu => 0,
            Self::Pcma => 8,
        }
    }

    /// How far its timestamps move in `length` samples at [`RATE`].
    fn ticks(self, length: usize) -> u32 {
        (length as u64 * u64::from(self.clock()) / u64::from(RATE)) as u32
    }

    /// The time `from` one timestamp `to` a later one.
    fn span(self, from: u32, to: u32) -> Option<Duration> {
        let span = Duration::from_secs(to.wrapping_sub(from).into()) / self.clock();
        (span < RELATED).then_some(span)
    }

    fn clock(self) -> u32 {
        if matches!(self, Self::Opus(_)) { 48_000 } else { NARROW }
    }
}

/// Makes a packet of every 20 ms that is aired.
pub struct Sender {
    payload: Payload,
    ssrc: u32,
    sequence: u16,
    /// It runs on through a silence, in blocks.
    clock: u32,
    /// That of a transmission that is under way.
    spurt: Option<Spurt>,
}

struct Spurt {
    encoder: Encoder,
    resampler: Resampler,
    pending: Vec<f32>,
    /// That of its next packet.
    timestamp: u32,
    is_first: bool,
}

impl Sender {
    /// `ssrc` should be drawn at random. The numbers start from it too.
    pub fn new(payload: Payload, ssrc: u32) -> Self {
        Self { payload, ssrc, sequence: ssrc as u16, clock: ssrc, spurt: None }
    }

    /// Takes what is aired in each 10 ms, if anything is.
    pub fn pack(&mut self, block: Option<&Block>) -> Option<Vec<u8>> {
        let is_opus = matches!(self.payload, Payload::Opus(_));
        let (rate, ticks) = if is_opus { (RATE, 960) } else { (NARROW, 160) };
        self.clock = self.clock.wrapping_add(1);
        let Some(block) = block else {
            self.spurt = None;
            return None;
        };
        let spurt = self.spurt.get_or_insert_with(|| Spurt {
            encoder: Encoder::new(),
            resampler: Resampler::new(RATE, rate),
            pending: Vec::new(),
            timestamp: self.clock.wrapping_mul(ticks / 2),
            is_first: true,
        });
        spurt.pending.extend(spurt.resampler.convert(block));
        let samples = spurt.pending.get(..rate as usize / 50)?.to_vec();
        spurt.pending.drain(..samples.len());
        let timestamp = spurt.timestamp;
        spurt.timestamp = timestamp.wrapping_add(ticks);
        let pcm = samples.iter().map(|sample| to_pcm(*sample));
        let bytes = match self.payload {
            Payload::Opus(_) => spurt.encoder.encode(&samples, crate::FRAME_BYTES)?,
            Payload::Pcmu => pcm.map(encode_ulaw).collect(),
            Payload::Pcma => pcm.map(encode_alaw).collect(),
        };
        self.sequence = self.sequence.wrapping_add(1);
        let packet = RtpPacketBuilder::<_, &[u8]>::new()
            .payload_type(self.payload.number())
            .marker_bit(std::mem::take(&mut spurt.is_first))
            .sequence_number(self.sequence)
            .timestamp(timestamp)
            .ssrc(self.ssrc)
            .payload(&bytes[..]);
        packet.write_vec().ok()
    }
}

/// Puts each talker's packets in order, and mixes them.
pub struct Receiver {
    /// The payload type that means Opus. G.711 is always understood.
    opus: u8,
    /// Multicast brings our own packets back.
    own: u32,
    talkers: BTreeMap<u32, Talker>,
    /// The last dates of those who are forgotten. A stall may be the cause.
    dates: VecDeque<(u32, (u32, Time))>,
}

struct Talker {
    /// By a number that neither wraps nor starts again.
    waiting: BTreeMap<i64, Packet>,
    /// The last that was taken: that number, its sender's, and its arrival.
    newest: (i64, u16, Time),
    /// Those in sequence since then that have no place. Their sender may have started again.
    strays: Vec<Packet>,
    /// The sequence number, timestamp and arrival of the latest.
    recent: VecDeque<(u16, u32, Time)>,
    played: Option<Played>,
    is_flowing: bool,
    decoder: Box<OpusDecoder>,
    resampler: Resampler,
    squelch: Squelch,
    /// The timestamp of the last packet that was played, and when that was sent at the latest.
    dated: Option<(u32, Time)>,
    ready: VecDeque<f32>,
    /// None of `ready` was captured before this.
    captured: Time,
}

struct Packet {
    arrived: Time,
    sequence: u16,
    timestamp: u32,
    payload: Payload,
    bytes: Vec<u8>,
}

/// The last packet that was played, or made up.
#[derive(Clone, Copy)]
struct Played {
    number: i64,
    /// In samples at [`RATE`].
    length: usize,
    /// The timestamp of the sound that follows it.
    end: u32,
}

impl Receiver {
    /// For a gateway whose [`Sender`] has the id `own`.
    pub fn new(opus: u8, own: u32) -> Self {
        Self { opus, own, talkers: BTreeMap::new(), dates: VecDeque::new() }
    }

    /// Takes any datagram. The error is the payload type of RTP that is not understood.
    pub fn handle(&mut self, now: Time, datagram: &[u8]) -> Result<(), u8> {
        let Some(packet) = RtpPacket::parse(datagram).ok().filter(|it| it.ssrc() != self.own)
        else {
            return Ok(());
        };
        let known = [Payload::Opus(self.opus), Payload::Pcmu, Payload::Pcma];
        let payload = match known.into_iter().find(|it| it.number() == packet.payload_type()) {
            Some(payload) => payload,
            // Comfort noise, and RTCP on the same port.
            None if matches!(packet.payload_type(), 13 | 64..=95) => return Ok(()),
            // A key of a telephone (RFC 4733).
            None if packet.payload_type() >= 96 && packet.payload().len() == 4 => return Ok(()),
            None => return Err(packet.payload_type()),
        };
        let is_known = self.talkers.contains_key(&packet.ssrc());
        if !is_known && self.talkers.len() >= MAX_TALKERS && !packet.payload().is_empty() {
            self.talkers.retain(|_, talker| talker.has_sound());
        }
        if is_known || self.talkers.len() < MAX_TALKERS {
            let (sequence, timestamp) = (packet.sequence_number(), packet.timestamp());
            let talker = self.talkers.entry(packet.ssrc()).or_insert_with(|| {
                let dated = self.dates.iter().rfind(|it| it.0 == packet.ssrc()).map(|it| it.1);
                Talker { dated, ..Talker::new(now, sequence) }
            });
            let bytes = packet.payload().to_vec();
            talker.handle(Packet { arrived: now, sequence, timestamp, payload, bytes });
        }
        Ok(())
    }

    /// The next 10 ms, and a time before which none of it was captured.
    pub fn play(&mut self, now: Time) -> (Time, Block) {
        let (mut captured, mut blocks) = (now, Vec::<Block>::new());
        self.talkers.retain(|id, talker| {
            while talker.ready.len() < BLOCK && talker.decode(now).is_some() {}
            if !talker.ready.is_empty() {
                captured = captured.min(talker.captured);
                talker.captured = talker.captured + BLOCK_TIME;
                blocks.push(array::from_fn(|_| talker.ready.pop_front().unwrap_or(0.0)));
            }
            let stays = now - talker.newest.2 < GONE || talker.has_sound();
            self.dates.extend(talker.dated.filter(|_| !stays).map(|it| (*id, it)));
            stays
        });
        self.dates.drain(..self.dates.len().saturating_sub(MAX_TALKERS));
        let power = |block: &Block| block.iter().map(|it| it * it).sum::<f32>();
        blocks.sort_by(|a, b| power(b).total_cmp(&power(a)));
        (captured, array::from_fn(|at| blocks.iter().take(MAX_MIXED).map(|it| it[at]).sum()))
    }
}

impl Talker {
    fn new(now: Time, sequence: u16) -> Self {
        Self {
            waiting: BTreeMap::new(),
            newest: (0, sequence, now),
            strays: Vec::new(),
            recent: VecDeque::new(),
            played: None,
            is_flowing: false,
            decoder: Box::new(OpusDecoder::new(RATE as i32, 1).expect("an Opus rate")),
            resampler: Resampler::new(NARROW, RATE),
            squelch: Squelch::default(),
            dated: None,
            ready: VecDeque::new(),
            captured: now,
        }
    }

    fn handle(&mut self, packet: Packet) {
        let Packet { arrived: now, sequence, timestamp, .. } = packet;
        while self.recent.pop_front_if(|it| now - it.2 > COPIED_WITHIN).is_some() {}
        let is_copy = self.recent.iter().any(|it| (it.0, it.1) == (sequence, timestamp));
        if is_copy || self.recent.len().max(self.waiting.len()) >= MAX_WAITING {
            return;
        }
        self.recent.push_back((sequence, timestamp, now));
        let step = i64::from(sequence.wrapping_sub(self.newest.1) as i16);
        let number = self.newest.0 + step;
        if step.unsigned_abs() <= MAX_WAITING as u64
            && self.played.is_none_or(|last| number > last.number)
        {
            self.strays.clear();
            return self.add(number, packet);
        }
        if self.strays.last().is_some_and(|last| last.sequence.wrapping_add(1) != sequence) {
            self.strays.clear();
        }
        self.strays.push(packet);
        // As in RFC 3550, A.1, but however small the step back: the old stream has stopped.
        if self.strays.len() > 1 && now - self.newest.2 >= JITTER {
            let taken = self.waiting.keys().copied().chain(self.played.map(|it| it.number));
            let next = taken.max().unwrap_or_default() + 1;
            for (number, packet) in (next..).zip(std::mem::take(&mut self.strays)) {
                self.add(number, packet);
            }
        }
    }

    fn has_sound(&self) -> bool {
        !self.ready.is_empty() || self.waiting.values().any(|it| !it.bytes.is_empty())
    }

    fn add(&mut self, number: i64, packet: Packet) {
        self.newest = (number, packet.sequence, packet.arrived);
        self.waiting.entry(number).or_insert(packet);
    }

    /// Adds one packet's sound to `ready`, if one is due.
    fn decode(&mut self, now: Time) -> Option<()> {
        while let Some(first) =
            self.waiting.first_entry().filter(|it| now - it.get().arrived > STALE)
        {
            self.played = self.played.map(|last| Played { number: *first.key(), ..last });
            first.remove();
        }
        let first = self.waiting.first_key_value();
        // Keys and comfort noise take numbers too, so only the timestamps show that sound is lost.
        let missing = first.zip(self.played).map(|((number, packet), last)| {
            if packet.timestamp == last.end { 0 } else { number - last.number - 1 }
        });
        self.is_flowing &= missing.is_some_and(|count| count <= MAX_CONCEALED);
        let (&number, &Packet { arrived, timestamp, payload, .. }) =
            first.filter(|(_, it)| self.is_flowing || now - it.arrived >= JITTER)?;
        let lost = self.played.filter(|_| self.is_flowing && missing > Some(0));
        let bytes = if lost.is_some() { Vec::new() } else { self.waiting.pop_first()?.1.bytes };
        if lost.is_none() && bytes.is_empty() {
            // It only keeps a path open, and to Opus it would mean a loss.
            self.played = Some(Played { number, length: 0, end: timestamp });
            return Some(());
        }
        let samples = match (payload, lost) {
            (Payload::Opus(_), None) => {
                let mut samples = vec![0.0; LONGEST];
                let length = self.decoder.decode(&bytes, LONGEST, &mut samples).unwrap_or(0);
                samples.truncate(length);
                samples
            }
            // The decoder panics if it is asked to make up some other lengths.
            (Payload::Opus(_), Some(Played { length, .. })) if length % FRAME == 0 => {
                let mut samples = vec![0.0; length];
                samples.chunks_mut(FRAME).for_each(|it| _ = self.decoder.decode(&[], FRAME, it));
                samples
            }
            (_, Some(Played { length, .. })) => vec![0.0; length],
            (law, None) => {
                let decode = if law == Payload::Pcmu { decode_ulaw } else { decode_alaw };
                self.resampler
                    .convert(&Vec::from_iter(bytes.iter().map(|it| from_pcm(decode(*it)))))
            }
        };
        let (number, start, length) = match (payload, lost) {
            (_, Some(last)) => (last.number + 1, last.end, last.length),
            (Payload::Opus(_), None) => (number, timestamp, samples.len()),
            (_, None) => (number, timestamp, bytes.len() * (RATE / NARROW) as usize),
        };
        let end = start.wrapping_add(payload.ticks(length));
        self.played = Some(Played { number, length, end });
        self.is_flowing = true;
        if self.squelch.passes(&samples) || now - arrived <= SURPLUS {
            self.ready.extend(samples);
        }
        let sent = self.date(payload, start, arrived);
        self.captured = earlier(sent, BLOCK_TIME * (self.ready.len() / BLOCK + 2) as u32);
        Some(())
    }

    /// When the sound at `timestamp` was sent. Some senders' timestamps stand still through a pause,
    /// so they count only where a pile shows that the network has held sound back.
    fn date(&mut self, payload: Payload, timestamp: u32, arrived: Time) -> Time {
        let pile = self
            .waiting
            .values()
            .last()
            .and_then(|last| Some((payload.span(timestamp, last.timestamp)?, last.arrived)));
        let pile = pile.filter(|(length, _)| *length > PILED_UP);
        let by_earlier =
            pile.and(self.dated).and_then(|(last, at)| Some(at + payload.span(last, timestamp)?));
        let by_later = pile.filter(|it| it.0 > SURPLUS).map(|(length, at)| earlier(at, length));
        let sent = by_earlier.into_iter().chain(by_later).fold(arrived, Time::min);
        self.dated = Some((timestamp, sent));
        sent
    }
}
