//! Datagrams over TCP, between a carrier and those whose networks block UDP.
//!
//! This is the driver's end. One thread has all the connections, so that no machine's sleep need know
//! of them, and no handshake holds up audio. See journal/over-tcp.md.

mod listeners;
mod pipe;
mod stream;
mod switchboard;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::task::Waker;
use std::thread;

use self::listeners::Listeners;
pub use self::listeners::TcpPort;
use self::switchboard::Switchboard;
use super::groups::SendFrom;
use crate::{StreamAddress, Time, Transmit, now};

/// The port that a network lets out if it lets out any.
const HTTPS: u16 = 443;
/// The most connections. They never take over half of the files that the process may open.
const MAX_STREAMS: usize = 4_096;
/// How many orders may wait for the thread, and how much news for the driver. More is lost, as in any
/// socket: a connection that nobody has heard of ends by itself.
const MAX_WAITING: usize = 4_096;

/// Where a carrier listens for TCP, if it does for UDP at `carrier`.
pub fn addresses_of(carrier: SocketAddr) -> impl Iterator<Item = SocketAddr> {
    let ports = [HTTPS].into_iter().chain(Some(carrier.port()).filter(|port| *port != HTTPS));
    ports.map(move |port| SocketAddr::new(carrier.ip(), port))
}

/// Numbers the connections that this end makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DialId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StreamId {
    Dialled(DialId),
    Accepted(StreamAddress),
}

#[derive(Debug, PartialEq)]
pub enum News {
    /// Its handshake is over.
    Opened(DialId),
    Closed(DialId),
    Datagram(StreamId, Vec<u8>),
}

enum Order {
    /// With room for so many connections.
    Listen(Listeners, usize),
    /// The addresses of a carrier's host that lead to others.
    SetSources(Vec<SendFrom>),
    Dial(DialId, SendFrom, SocketAddr),
    Close(DialId),
    /// With when the datagram was made.
    Send(StreamId, Time, Transmit),
}

/// All its connections end when it is dropped.
pub struct Tcp {
    orders: SyncSender<Order>,
    news: Receiver<News>,
    has_ordered: bool,
    /// Declared after `orders`, so that the thread finds those gone when it is woken for the last time.
    alarm: Alarm,
}

struct Alarm(std::sync::Arc<mio::Waker>);

impl Tcp {
    /// It rings `bell` when there is news.
    pub fn start(bell: Waker) -> io::Result<Self> {
        let ((orders, given), (told, news)) =
            (mpsc::sync_channel(MAX_WAITING), mpsc::sync_channel(MAX_WAITING));
        let (switchboard, alarm) = Switchboard::new(given, told, bell)?;
        thread::Builder::new().name("muster-tcp".into()).spawn(move || switchboard.run())?;
        Ok(Self { orders, news, has_ordered: false, alarm: Alarm(alarm) })
    }

    /// Accepts connections for a carrier that is `bound` there, and says on which ports.
    pub fn listen(&mut self, bound: SocketAddr) -> Vec<TcpPort> {
        let (listeners, ports) = Listeners::open(addresses_of(bound));
        let files = rlimit::increase_nofile_limit(2 * MAX_STREAMS as u64).unwrap_or(1_024);
        self.order(Order::Listen(listeners, MAX_STREAMS.min(files as usize / 2)));
        ports
    }

    /// Has a carrier answer by the interface at which it is reached, whatever the routes prefer.
    pub fn set_sources(&mut self, sources: Vec<SendFrom>) {
        self.order(Order::SetSources(sources));
    }

    pub fn dial(&mut self, id: DialId, from: SendFrom, to: SocketAddr) {
        self.order(Order::Dial(id, from, to));
    }

    pub fn close(&mut self, id: DialId) {
        self.order(Order::Close(id));
    }

    pub fn send(&mut self, by: StreamId, datagram: Transmit) {
        self.order(Order::Send(by, now(), datagram));
    }

    /// Has the thread carry out the orders so far.
    pub fn flush(&mut self) {
        if std::mem::take(&mut self.has_ordered) {
            let _ = self.alarm.0.wake();
        }
    }

    pub fn news(&self) -> impl Iterator<Item = News> {
        self.news.try_iter().take(MAX_WAITING)
    }

    /// The next news, for one who has nothing else to wait for.
    pub fn wait(&mut self, limit: std::time::Duration) -> Option<News> {
        self.flush();
        self.news.recv_timeout(limit).ok()
    }

    fn order(&mut self, order: Order) {
        let _ = self.orders.try_send(order);
        self.has_ordered = true;
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        let _ = self.0.wake();
    }
}

#[cfg(test)]
mod tests;
