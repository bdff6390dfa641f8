//! One WebRTC connection: Opus both ways, and a channel on which the page shows that it is awake.
//!
//! Twice a second the peer sends its time on that channel, as 8 bytes. The page sends them back with 4
//! more, the count of packets that it has sent, one that is 1 while it plays what it gets, and 4 for
//! the count of packets that it has got. The numbers are little-endian. Text on it is for the peer.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, UdpSocket};
use std::time::{Duration, Instant};

use muster_base::{Time, ms};
use muster_voice::{BLOCK, Block};
use str0m::change::SdpOffer;
use str0m::channel::ChannelId;
use str0m::media::{Frequency, MediaData, MediaTime, Mid};
use str0m::net::{Protocol, Receive};
use str0m::{Candidate, Event, Input, Output, Rtc, RtcError};

use crate::capture_time::CaptureTime;
use crate::speech::{Incoming, Outgoing, PERIOD};

const STAMP_EVERY: Duration = ms(500);
/// Until one has been answered, nothing that the handset says can be used. Later, these tell one that
/// was lost from an outage.
const UNANSWERED_EVERY: Duration = ms(120);
/// A page that answers none for this long has lost words.
const OUTAGE: Duration = ms(1_100);
/// So has one that lacks so many packets between two answers, if they are a third of those sent.
const WORD: i64 = 20;
/// A page that answers none for this long is locked, hung or out of range.
const PATIENCE: Duration = ms(3_000);
/// How long the handshakes may take.
const SETTING_UP: Duration = ms(10_000);
/// After a longer stall, the rest of the lost time is not made up.
const MAX_BACKLOG: Duration = ms(200);

/// The peer's side of a link.
pub trait Earpiece {
    /// The peer's clock.
    fn now(&self) -> Time;
    /// Takes a block from the handset's microphone, none of which is from before `captured`.
    fn capture(&mut self, captured: Time, block: &Block);
    /// Takes a text of the page's. It may come twice, and it or the reply may be lost.
    fn answer(&mut self, text: &[u8]) -> Option<String>;
    /// Says, twice a second, that what has been played `since` then may not have reached the handset.
    fn doubt(&mut self, since: Time);
    /// The next block for its loudspeaker. None ends the link.
    fn play(&mut self) -> Option<Block>;
}

/// A connection that has been offered and answered.
pub struct Link {
    rtc: Rtc,
    socket: UdpSocket,
    audio: Option<Mid>,
    channel: Option<ChannelId>,
    incoming: Incoming,
    outgoing: Outgoing,
    clock: CaptureTime,
    /// Less than a block, and a time before which none of it was captured.
    pending: (Vec<f32>, Time),
    /// The frames that have been played.
    played: u64,
    /// When the link is given up.
    deadline: Instant,
    /// When the last stamp was sent, and whether any has been answered since.
    stamped: (Instant, bool),
    /// When the page last answered, and when that is next too long ago.
    answered: (Time, Time),
    is_playing: bool,
    delivery: Delivery,
}

/// Finds an outage that is too short for the stamps to show, from the page's count of packets.
#[derive(Default)]
struct Delivery {
    sent: i64,
    /// The stamps that are not answered, each with how many packets went before it.
    stamps: VecDeque<(Time, i64)>,
    /// The same of the last that is.
    answered: (Time, i64),
    /// The most that an answer has lacked. One that is slow counts some from after its stamp.
    lost: i64,
}

impl Delivery {
    /// Gives the time after which words were lost, if any were.
    fn handle_answer(&mut self, stamp: Time, received: u32) -> Option<Time> {
        let at = self.stamps.iter().position(|(it, _)| *it == stamp)?;
        let (_, sent) = self.stamps.drain(..=at).next_back()?;
        let (since, sent_before) = std::mem::replace(&mut self.answered, (stamp, sent));
        let lost = (sent - i64::from(received) - self.lost).max(0);
        self.lost += lost;
        (lost >= WORD && 3 * lost >= sent - sent_before).then_some(since)
    }
}

impl Link {
    /// Answers a browser's `offer`, with a port of its own on the address that the browser has reached.
    pub fn answer(offer: &str, own: IpAddr) -> io::Result<(Self, String)> {
        let socket = UdpSocket::bind((own.to_canonical(), 0))?;
        let config = Rtc::builder().set_ice_lite(true).clear_codecs().enable_opus(true, false);
        let mut rtc = config.set_reordering_size_audio(0).build(Instant::now());
        let candidate = Candidate::host(socket.local_addr()?, "udp").map_err(io::Error::other)?;
        rtc.add_local_candidate(candidate);
        let offer = SdpOffer::from_sdp_string(offer).map_err(io::Error::other)?;
        let answer = rtc.sdp_api().accept_offer(offer).map_err(io::Error::other)?.to_sdp_string();
        let link = Self {
            rtc,
            socket,
            audio: None,
            channel: None,
            incoming: Incoming::new(),
            outgoing: Outgoing::new(),
            clock: CaptureTime::default(),
            pending: Default::default(),
            played: 0,
            deadline: Instant::now() + SETTING_UP,
            stamped: (Instant::now(), false),
            answered: Default::default(),
            is_playing: false,
            delivery: Delivery::default(),
        };
        Ok((link, answer))
    }

    /// Carries sound until either side ends the link, or the page stops answering.
    pub fn run(mut self, peer: &mut impl Earpiece) -> Result<(), RtcError> {
        let (mut frame_at, mut datagram) = (Instant::now(), [0; 1_500]);
        loop {
            let timer = self.carry_out(peer)?;
            let now = Instant::now();
            let is_calm = self.stamped.1 && self.clock.is_known();
            let stamp_at = self.stamped.0 + if is_calm { STAMP_EVERY } else { UNANSWERED_EVERY };
            if now >= self.deadline || !self.rtc.is_alive() {
                return Ok(());
            } else if now >= frame_at {
                frame_at = frame_at.max(now.checked_sub(MAX_BACKLOG).unwrap_or(now)) + PERIOD;
                self.play(peer, now)?;
            } else if let Some(mut channel) =
                self.channel.filter(|_| now >= stamp_at).and_then(|id| self.rtc.channel(id))
            {
                self.stamped = (now, false);
                let stamp = peer.now();
                self.delivery.stamps.push_back((stamp, self.delivery.sent));
                channel.write(true, &stamp.as_micros().to_le_bytes())?;
            } else if now >= timer {
                self.rtc.handle_input(Input::Timeout(now))?;
            } else {
                self.socket.set_read_timeout(Some(timer.min(frame_at) - now))?;
                // Anybody can send to the port, so what makes no sense is passed over.
                if let Ok((length, from)) = self.socket.recv_from(&mut datagram)
                    && let Ok(received) = Receive::new(
                        Protocol::Udp,
                        from,
                        self.socket.local_addr()?,
                        &datagram[..length],
                    )
                    && let input = Input::Receive(Instant::now(), received)
                    && self.rtc.accepts(&input)
                {
                    self.rtc.handle_input(input)?;
                }
            }
        }
    }

    /// Returns when the library next needs a turn.
    fn carry_out(&mut self, peer: &mut impl Earpiece) -> Result<Instant, RtcError> {
        loop {
            match self.rtc.poll_output()? {
                Output::Timeout(due) => return Ok(due),
                Output::Transmit(it) => _ = self.socket.send_to(&it.contents, it.destination),
                Output::Event(Event::MediaAdded(media)) => self.audio = Some(media.mid),
                Output::Event(Event::ChannelOpen(id, _)) => self.channel = Some(id),
                Output::Event(Event::ChannelData(text)) if !text.binary => {
                    if let Some((reply, mut channel)) =
                        peer.answer(&text.data).zip(self.rtc.channel(text.id))
                    {
                        channel.write(false, reply.as_bytes())?;
                    }
                }
                Output::Event(Event::ChannelData(answer)) => self.handle_answer(peer, &answer.data),
                Output::Event(Event::MediaData(packet)) => self.handle_packet(peer, &packet),
                Output::Event(Event::Closed | Event::ChannelClose(_)) => self.rtc.disconnect(),
                Output::Event(_) => {}
            }
        }
    }

    fn handle_answer(&mut self, peer: &mut impl Earpiece, answer: &[u8]) {
        let Some((stamp, &[a, b, c, d, plays, e, f, g, h])) = answer.split_first_chunk() else {
            return;
        };
        let now = peer.now();
        let stamp = Time::from_micros(u64::from_le_bytes(*stamp)).min(now);
        if let Some(since) = self.delivery.handle_answer(stamp, u32::from_le_bytes([e, f, g, h])) {
            peer.doubt(since);
        }
        self.clock.handle_answer(stamp, u32::from_le_bytes([a, b, c, d]).into());
        (self.deadline, self.is_playing) = (Instant::now() + PATIENCE, plays == 1);
        (self.stamped.1, self.answered) = (true, (now, now + OUTAGE));
    }

    fn handle_packet(&mut self, peer: &mut impl Earpiece, packet: &MediaData) {
        let place = Duration::from_micros(packet.time.as_micros());
        let number = **packet.seq_range.start();
        // RTP's clock has 32 bits.
        let follows = |time: MediaTime| packet.time.numer().wrapping_sub(time.numer()) as i32 > 0;
        if let Some(report) = packet.last_sender_info.filter(|it| follows(it.rtp_time)) {
            self.clock.handle_count(number, report.sender_packet_count.into());
        }
        let Some(captured) = self.clock.date(peer.now(), number, place) else {
            return;
        };
        for (captured, samples) in self.incoming.decode(captured, place, &packet.data) {
            let (pending, from) = &mut self.pending;
            *from = if pending.is_empty() { captured } else { captured.min(*from) };
            pending.extend(samples);
            pending.as_chunks::<BLOCK>().0.iter().for_each(|block| peer.capture(*from, block));
            if pending.drain(..pending.len() / BLOCK * BLOCK).count() > 0 {
                *from = captured;
            }
        }
    }

    fn play(&mut self, peer: &mut impl Earpiece, now: Instant) -> Result<(), RtcError> {
        let Some(audio) = self.audio.filter(|_| self.is_playing) else { return Ok(()) };
        let (Some(first), Some(second)) = (peer.play(), peer.play()) else {
            self.rtc.disconnect();
            return Ok(());
        };
        self.played += 1;
        if peer.now() >= self.answered.1 {
            self.answered.1 = peer.now() + STAMP_EVERY;
            peer.doubt(self.answered.0);
        }
        if let Some((packet, is_first)) = self.outgoing.encode(&[first, second].concat())
            && let Some(writer) = self.rtc.writer(audio)
            && let Some(opus) = { writer.payload_params().next().map(|it| it.pt()) }
        {
            let place = MediaTime::new(self.played * 960, Frequency::FORTY_EIGHT_KHZ);
            writer.start_of_talkspurt(is_first).write(opus, now, place, packet)?;
            self.delivery.sent += 1;
        }
        Ok(())
    }
}
