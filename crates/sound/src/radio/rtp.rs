//! A gateway's socket for plain RTP, and the threads that stand in for its microphone and loudspeaker.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Mutex;

use muster_host::lock;
use muster_node::{has_link, now};
use muster_session::failure::{Failure, Reason};
use muster_session::report::{Condition, SoundPart};
use muster_voice::BLOCK_TIME;
use muster_voice::rtp::{Payload, Receiver, Sender};
use socket2::{Domain, Socket, Type};

use super::options::Codec;
use super::{Radio, RadioOptions};
use crate::Sound;
use crate::pace::Ticker;

/// The most datagrams that are read for one block, so that a flood cannot stop the sound.
const MAX_READS: usize = 200;
/// The blocks between two looks at the way to the far side.
const LOOK_EVERY: u32 = 50;

pub struct Rtp {
    socket: Mutex<UdpSocket>,
    ends: Ends,
    payload: Payload,
    opus: u8,
    ssrc: u32,
}

/// Where packets go, and where they are taken.
struct Ends {
    to: SocketAddr,
    listen: SocketAddr,
    /// Our address on the network of a multicast group.
    interface: Ipv4Addr,
    ttl: u8,
}

impl Rtp {
    pub fn open(options: &RadioOptions) -> Result<Self, Failure> {
        let ends = Ends::of(options);
        let socket = ends.bind().map_err(|error| {
            let is_taken = error.kind() == io::ErrorKind::AddrInUse;
            let reason = if is_taken { Reason::PortInUse } else { Reason::BadAddress };
            reason.because(format!("cannot take RTP at {}: {error}", ends.listen))
        })?;
        let payload = match options.codec {
            Codec::Opus => Payload::Opus(options.payload_type),
            Codec::Pcmu => Payload::Pcmu,
            Codec::Pcma => Payload::Pcma,
        };
        let ssrc = RandomState::new().hash_one(()) as u32;
        Ok(Self { socket: Mutex::new(socket), ends, payload, opus: options.payload_type, ssrc })
    }

    /// Sends what the call says, until the process ends.
    pub fn send(&self, sound: &Sound, radio: &Radio) -> ! {
        let (mut sender, mut pace) =
            (Sender::new(self.payload, self.ssrc), Ticker::new(BLOCK_TIME));
        let (mut has_way, mut is_in_doubt, mut blocks) = (true, false, (0..LOOK_EVERY).cycle());
        let fail = |error: &io::Error| {
            let message =
                format!("Cannot exchange RTP with {}: {error}. Still trying.", self.ends.to);
            sound.report(SoundPart::Radio, Condition::Failed, message)
        };
        loop {
            pace.wait();
            if blocks.next() == Some(0) {
                let way = self.ends.find_way().and_then(|()| self.stay_in_group(has_way));
                has_way = way.inspect_err(fail).is_ok();
                is_in_doubt |= !has_way;
            }
            // Nobody talks to a gateway that has failed, so silence has to show that it works again.
            let is_due = |_: &_| has_way && (radio.is_transmitting() || is_in_doubt);
            let block = Some(sound.play()).filter(is_due);
            let Some(packet) = sender.pack(block.as_ref()) else { continue };
            let sent = lock(&self.socket).send_to(&packet, self.ends.to);
            is_in_doubt = sent.inspect_err(fail).is_err();
            if !is_in_doubt {
                sound.report(SoundPart::Radio, Condition::Working, "RTP is sent.");
            }
        }
    }

    /// An adapter that is plugged in again is a new interface, and the routes may come to lead to
    /// another. Each gets a new socket, since the old one would stay in the group where it was.
    fn stay_in_group(&self, had_way: bool) -> io::Result<()> {
        let Some(group) = self.ends.group() else { return Ok(()) };
        let mut socket = lock(&self.socket);
        // A second join on the same interface is refused.
        if !had_way || socket.join_multicast_v4(&group, &self.ends.interface).is_ok() {
            *socket = self.ends.bind()?;
        }
        Ok(())
    }

    /// Gives the call what arrives, until the process ends.
    pub fn receive(&self, sound: &Sound) -> ! {
        let (mut receiver, mut pace) =
            (Receiver::new(self.opus, self.ssrc), Ticker::new(BLOCK_TIME));
        let (mut datagram, mut unknown, mut read_at) = (vec![0; 1 << 16], Vec::new(), now());
        loop {
            pace.wait();
            // What waits in the socket may have come at any time since it was last found empty.
            let (since, mut reads) = (read_at, 0..MAX_READS);
            while reads.next().is_some() {
                let before = now();
                let Ok((length, from)) = lock(&self.socket).recv_from(&mut datagram) else {
                    read_at = before;
                    break;
                };
                if (self.ends.to.ip().is_multicast() || from.ip() == self.ends.to.ip())
                    && let Err(number) = receiver.handle(since, &datagram[..length])
                    && !unknown.contains(&number)
                {
                    unknown.push(number);
                    sound.announce(muster_session::report::Report::UnknownRtp {
                        payload_type: number,
                        from,
                    });
                }
            }
            let (captured, block) = receiver.play(now());
            sound.capture(captured, &block);
        }
    }
}

impl Ends {
    fn of(options: &RadioOptions) -> Self {
        let to = options.rtp.expect("it is the only other far side");
        let any =
            if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let mut listen = options.rtp_listen.unwrap_or(SocketAddr::new(any, to.port()));
        let mut own = Ipv4Addr::UNSPECIFIED;
        // A group's packets come to the group, so an address of ours can only name the network.
        if let IpAddr::V4(ip) = listen.ip()
            && to.ip().is_multicast()
            && !ip.is_multicast()
        {
            own = ip;
            listen.set_ip(to.ip());
        }
        Self { to, listen, interface: options.rtp_interface.unwrap_or(own), ttl: options.rtp_ttl }
    }

    /// The one that is listened to.
    fn group(&self) -> Option<Ipv4Addr> {
        match self.listen.ip() {
            IpAddr::V4(group) if group.is_multicast() => Some(group),
            _ => None,
        }
    }

    fn bind(&self) -> io::Result<UdpSocket> {
        let Self { to, mut listen, interface, ttl } = *self;
        if to.is_ipv6() && to.ip().is_multicast() {
            return Err(io::Error::other("a multicast group must be of IPv4"));
        } else if listen.is_ipv4() != to.is_ipv4() {
            return Err(io::Error::other("it must be of the same IP version as --rtp"));
        }
        let socket = Socket::new(Domain::for_address(listen), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        // Linux would add what any other socket has joined, on any interface: another call's talk.
        #[cfg(target_os = "linux")]
        socket.set_multicast_all_v4(false)?;
        if self.group().is_some() && cfg!(windows) {
            // It cannot bind to a group.
            listen.set_ip(interface.into());
        }
        socket.set_reuse_address(self.group().is_some())?;
        socket.bind(&listen.into())?;
        if let Some(group) = self.group() {
            socket.set_multicast_if_v4(&interface)?;
            socket.set_multicast_ttl_v4(ttl.into())?;
            socket.join_multicast_v4(&group, &interface)?;
        }
        Ok(socket.into())
    }

    /// Fails if the system has no route, or only one through a dead link. It sends nothing.
    fn find_way(&self) -> io::Result<()> {
        let probe = Socket::new(Domain::for_address(self.to), Type::DGRAM, None)?;
        if self.to.ip().is_multicast() {
            probe.set_multicast_if_v4(&self.interface)?;
        }
        probe.connect(&self.to.into())?;
        let own = UdpSocket::from(probe).local_addr()?.ip();
        // The list of interfaces can leave these out.
        let is_link_local = match own {
            IpAddr::V4(ip) => ip.is_link_local(),
            IpAddr::V6(ip) => ip.is_unicast_link_local(),
        };
        if is_link_local || own.is_loopback() || own.is_unspecified() || own == self.to.ip() {
            return Ok(());
        }
        // Linux keeps the routes of a cable that is pulled.
        let down = || io::Error::other(format!("the link of {own} is down"));
        has_link(own.to_canonical()).then_some(()).ok_or_else(down)
    }
}
