//! A second port, which the system picks. It exists only while the peer's own is in doubt.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::task::Waker;
use std::thread;

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use muster_link::MAX_DATAGRAM;
use socket2::{SockRef, Type};

use super::trials::SpareId;
use crate::Transmit;
use crate::host::groups::{SOCKET_BUFFER, SendFrom, set_traffic_class, traffic_class};

const CLOSE: Token = Token(1);

/// A datagram that has come to a spare port, and where from.
pub type Arrival = (SpareId, SocketAddr, Vec<u8>);

/// A thread of its own reads it, so that no machine's sleep need know of it.
pub struct Spare {
    socket: Arc<UdpSocket>,
    class: u8,
    closer: Arc<mio::Waker>,
}

impl Spare {
    /// It rings `bell` for what it adds to `arrivals`.
    pub fn open(
        id: SpareId,
        source: SendFrom,
        arrivals: SyncSender<Arrival>,
        bell: Waker,
    ) -> io::Result<Self> {
        let (mut socket, mut poll) = (bind(source)?, Poll::new()?);
        poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
        let closer = Arc::new(mio::Waker::new(poll.registry(), CLOSE)?);
        let socket = Arc::new(socket);
        let (reader, kept) = (socket.clone(), closer.clone());
        thread::Builder::new().name("muster-spare".into()).spawn(move || {
            let (mut events, mut datagram) = (Events::with_capacity(2), [0; MAX_DATAGRAM + 1]);
            // Its ring would be lost with it.
            let _closer = kept;
            while events.iter().all(|event| event.token() != CLOSE) {
                match reader.recv_from(&mut datagram) {
                    Ok((length, from)) => {
                        let from = SocketAddr::new(from.ip(), from.port());
                        // What finds no room is lost, as in any socket.
                        let _ = arrivals.try_send((id, from, datagram[..length].to_vec()));
                        bell.wake_by_ref();
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        let _ = poll.poll(&mut events, None);
                    }
                    // Windows tells in this way of a datagram that was too long, or that nobody took.
                    Err(_) => {}
                }
            }
        })?;
        Ok(Self { socket, class: 0, closer })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// What the system refuses is lost, as it might be on any link.
    pub fn send(&mut self, one: &Transmit) {
        let class = traffic_class(one);
        if std::mem::replace(&mut self.class, class) != class {
            set_traffic_class(&SockRef::from(&*self.socket), one.to.is_ipv4(), class);
        }
        let _ = self.socket.send_to(&one.bytes, one.to);
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        let _ = self.closer.wake();
    }
}

fn bind(source: SendFrom) -> io::Result<UdpSocket> {
    let socket = source.bind(Type::DGRAM)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER)?;
    socket.set_send_buffer_size(SOCKET_BUFFER)?;
    Ok(UdpSocket::from_std(socket.into()))
}
