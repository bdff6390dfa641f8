//! One connection: a socket, its TLS and its pipe, and the bounds on what the far end may cost.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use muster_base::ms;
use rustls::Connection;
use socket2::{SockRef, Type};

use super::pipe::Pipe;
use super::{News, StreamId, tls};
use crate::host::groups::SendFrom;
use crate::peer::is_for_a_client;
use crate::{Time, Transmit};

/// A stranger has so long to prove that it holds a card.
const TO_PROVE: Duration = ms(10_000);
/// A client asks its carrier something every 20 s, and is answered.
const IDLE: Duration = ms(60_000);
/// Reading is paced by a price for each byte, and for each datagram as for so many bytes. So much
/// time may be owed. A client gets twice what a carrier passes on.
const DATAGRAM: u32 = 100;
const CREDIT: Duration = ms(500);
const STRANGERS_BYTE: Duration = Duration::from_micros(40);
const CLIENTS_BYTE: Duration = Duration::from_micros(2);
const CARRIERS_BYTE: Duration = Duration::from_nanos(250);
/// What the kernel may hold in each direction.
const SOCKET_BUFFER: usize = 128 << 10;

pub struct Stream {
    pub id: StreamId,
    pub socket: TcpStream,
    tls: Connection,
    pipe: Pipe,
    /// Whether there may be something to read, and whether the socket has connected or failed to.
    is_readable: bool,
    is_connected: bool,
    /// Whether it was accepted, and the peer has yet to treat it as a client.
    is_stranger: bool,
    ends_at: Time,
    /// When what has been read will have been paid for.
    paid_at: Time,
}

impl Stream {
    pub fn dial(now: Time, id: StreamId, from: SendFrom, to: SocketAddr) -> io::Result<Self> {
        let socket = from.bind(Type::STREAM)?;
        // It has only begun. If it has failed, so will the first write.
        let _ = socket.connect(&to.into());
        Self::new(now, id, TcpStream::from_std(socket.into()), tls::dial(to.ip())?)
    }

    pub fn accept(now: Time, id: StreamId, socket: TcpStream) -> io::Result<Self> {
        Ok(Self { is_stranger: true, ..Self::new(now, id, socket, tls::accept()?)? })
    }

    fn new(now: Time, id: StreamId, socket: TcpStream, mut tls: Connection) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER)?;
        // The pipe bounds it.
        tls.set_buffer_limit(None);
        let (is_readable, is_connected, is_stranger) = Default::default();
        let (pipe, ends_at, paid_at) = (Pipe::new(now), now + TO_PROVE, now);
        Ok(Self { id, socket, tls, pipe, is_readable, is_connected, is_stranger, ends_at, paid_at })
    }

    pub fn handle_event(&mut self) {
        (self.is_readable, self.is_connected) = (true, true);
    }

    pub fn send(&mut self, made_at: Time, datagram: Transmit) {
        if is_for_a_client(&datagram.bytes) {
            (self.is_stranger, self.ends_at) = (false, made_at + IDLE);
        }
        self.pipe.push(made_at, datagram);
    }

    /// When a stranger's time is up.
    pub fn stranger_until(&self) -> Option<Time> {
        self.is_stranger.then_some(self.ends_at)
    }

    pub fn has_ended(&self, now: Time) -> bool {
        now >= self.ends_at || self.pipe.is_dead(now)
    }

    /// Reads and writes all that it may. Returns whether it must be called again with no event.
    pub fn pump(&mut self, now: Time, tell: &mut impl FnMut(News)) -> io::Result<bool> {
        if !self.is_connected {
            return Ok(false);
        }
        let was_handshaking = self.tls.is_handshaking();
        self.read(now, tell)?;
        if self.flush()? && !self.tls.is_handshaking() {
            let output = self.pipe.poll_output(now);
            self.tls.writer().write_all(&output)?;
            self.flush()?;
        }
        if let StreamId::Dialled(id) = self.id
            && was_handshaking
            && !self.tls.is_handshaking()
        {
            tell(News::Opened(id));
        }
        Ok(self.is_readable || self.pipe.is_busy())
    }

    fn read(&mut self, now: Time, tell: &mut impl FnMut(News)) -> io::Result<()> {
        let price = match self.id {
            StreamId::Dialled(_) => CARRIERS_BYTE,
            _ if self.is_stranger => STRANGERS_BYTE,
            _ => CLIENTS_BYTE,
        };
        while self.is_readable && self.paid_at - now < CREDIT {
            let mut bytes = match self.tls.read_tls(&mut self.socket) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => length as u32,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    break;
                }
                Err(error) => return Err(error),
            };
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let mut plain = vec![0; state.plaintext_bytes_to_read()];
            self.tls.reader().read_exact(&mut plain)?;
            self.pipe.handle_input(now, &plain, |datagram| {
                bytes += DATAGRAM;
                tell(News::Datagram(self.id, datagram.to_vec()));
            })?;
            self.paid_at = self.paid_at.max(now) + price * bytes;
        }
        Ok(())
    }

    /// Returns whether the kernel has taken everything.
    fn flush(&mut self) -> io::Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => _ = result?,
            }
        }
        Ok(true)
    }
}
