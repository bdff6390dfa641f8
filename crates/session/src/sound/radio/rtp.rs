//! A gateway's socket for plain RTP, and the threads that stand in for its microphone and loudspeaker.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use muster_node::now;
use muster_voice::BLOCK_TIME;
use muster_voice::rtp::{Payload, Receiver, Sender};
use socket2::{Domain, SockRef, Socket, Type};

use super::options::Codec;
use super::{Radio, RadioOptions};
use crate::failure::{Failure, Reason};
use crate::report::{Condition, SoundPart};
use crate::sound::Sound;
use crate::sound::pace::Ticker;

/// The most datagrams that are read for one block, so that a flood cannot stop the sound.
const MAX_READS: usize = 200;
/// The blocks between two looks at the way to the far side.
const LOOK_EVERY: u32 = 50;

pub struct Rtp {
    socket: UdpSocket,
    to: SocketAddr,
    /// Our address on the network of a multicast group.
    interface: Ipv4Addr,
    payload: Payload,
    opus: u8,
    ssrc: u32,
}

impl Rtp {
    pub fn open(options: &RadioOptions) -> Result<Self, Failure> {
        let to = options.rtp.expect("it is the only other far side");
        // Linux gives a socket that is bound to any address the traffic of every group on its port.
        let own = match to.ip() {
            group if group.is_multicast() && cfg!(unix) => group,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let listen = options.rtp_listen.unwrap_or(SocketAddr::new(own, to.port()));
        let interface = options.rtp_interface.unwrap_or(Ipv4Addr::UNSPECIFIED);
        let socket = bind(listen, to.ip(), interface, options.rtp_ttl).map_err(|error| {
            let is_taken = error.kind() == io::ErrorKind::AddrInUse;
            let reason = if is_taken { Reason::PortInUse } else { Reason::BadAddress };
            reason.because(format!("cannot take RTP at {listen}: {error}"))
        })?;
        let payload = match options.codec {
            Codec::Opus => Payload::Opus(options.payload_type),
            Codec::Pcmu => Payload::Pcmu,
            Codec::Pcma => Payload::Pcma,
        };
        let ssrc = RandomState::new().hash_one(()) as u32;
        Ok(Self { socket, to, interface, payload, opus: options.payload_type, ssrc })
    }

    /// Sends what the call says, until the process ends.
    pub fn send(&self, sound: &Sound, radio: &Radio) -> ! {
        let (mut sender, mut pace) =
            (Sender::new(self.payload, self.ssrc), Ticker::new(BLOCK_TIME));
        let (mut is_in_doubt, mut blocks) = (false, (0..LOOK_EVERY).cycle());
        loop {
            pace.wait();
            is_in_doubt |= blocks.next() == Some(0) && self.find_way().is_err();
            // Nobody talks to a gateway that has failed, so silence has to show that it works again.
            let block = Some(sound.play()).filter(|_| radio.is_transmitting() || is_in_doubt);
            let Some(packet) = sender.pack(block.as_ref()) else { continue };
            let sent = self.socket.send_to(&packet, self.to);
            is_in_doubt = sent.is_err();
            match sent {
                Ok(_) => sound.report(SoundPart::Radio, Condition::Working, "RTP is sent."),
                Err(error) => {
                    let message = format!("Cannot send RTP to {}: {error}. Still trying.", self.to);
                    sound.report(SoundPart::Radio, Condition::Failed, message)
                }
            }
        }
    }

    /// Fails if the system has no route, and sends nothing.
    fn find_way(&self) -> io::Result<()> {
        let probe = Socket::new(Domain::for_address(self.to), Type::DGRAM, None)?;
        if let IpAddr::V4(group) = self.to.ip()
            && group.is_multicast()
        {
            // An adapter that is plugged in again is a new interface. On the old one this fails.
            let _ = join(&SockRef::from(&self.socket), group, self.interface);
            probe.set_multicast_if_v4(&self.interface)?;
        }
        probe.connect(&self.to.into())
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
                let Ok((length, from)) = self.socket.recv_from(&mut datagram) else {
                    read_at = before;
                    break;
                };
                if (self.to.ip().is_multicast() || from.ip() == self.to.ip())
                    && let Err(number) = receiver.handle(since, &datagram[..length])
                    && !unknown.contains(&number)
                {
                    unknown.push(number);
                    sound
                        .announce(crate::report::Report::UnknownRtp { payload_type: number, from });
                }
            }
            let (captured, block) = receiver.play(now());
            sound.capture(captured, &block);
        }
    }
}

fn join(socket: &Socket, group: Ipv4Addr, interface: Ipv4Addr) -> io::Result<()> {
    socket.set_multicast_if_v4(&interface)?;
    socket.join_multicast_v4(&group, &interface)
}

fn bind(listen: SocketAddr, to: IpAddr, interface: Ipv4Addr, ttl: u8) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(listen), Type::DGRAM, None)?;
    socket.set_reuse_address(to.is_multicast())?;
    socket.set_nonblocking(true)?;
    socket.bind(&listen.into())?;
    match to {
        IpAddr::V4(group) if group.is_multicast() => {
            join(&socket, group, interface)?;
            socket.set_multicast_ttl_v4(ttl.into())?;
        }
        IpAddr::V6(group) if group.is_multicast() => {
            return Err(io::Error::other("a multicast group must be of IPv4"));
        }
        _ if listen.is_ipv4() != to.is_ipv4() => {
            return Err(io::Error::other("it must be of the same IP version as --rtp"));
        }
        _ => {}
    }
    Ok(socket.into())
}
