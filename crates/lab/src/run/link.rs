//! The link between the first host and another: each message arrives once and in order, however
//! often the connection is lost.
//!
//! TCP alone would do that, but after a long cut its back-off keeps a healed link idle. So a silent
//! connection is dropped, and a new one goes on from the count of messages received.

use std::collections::VecDeque;
use std::io;
use std::net::TcpStream;
use std::time::Duration;

use muster_node::Time;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::framed::Framed;

const BEAT_EVERY: Duration = Duration::from_millis(20);
const SILENCE: Duration = Duration::from_secs(1);

/// One connection.
pub struct HostConnection {
    stream: Framed<TcpStream>,
    /// The number of the next message to send. The other end's first beat says where to start.
    next: Option<u64>,
    heard_at: Time,
    beat_at: Time,
}

/// The messages that the other end is not yet known to have.
pub struct Unacknowledged<T> {
    first: u64,
    messages: VecDeque<T>,
}

#[derive(Serialize, Deserialize)]
enum HostPacket<T> {
    Message(T),
    /// How many messages have been received.
    Beat(u64),
}

impl HostConnection {
    /// Takes a connection whose greeting is over.
    pub fn new(stream: TcpStream, now: Time) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        Ok(Self {
            stream: Framed::new(stream),
            next: None,
            heard_at: now,
            beat_at: Time::default(),
        })
    }

    /// When the other end was last heard.
    pub fn heard_at(&self) -> Time {
        self.heard_at
    }

    /// The new messages, and whether the connection is still of use.
    pub fn receive<In: DeserializeOwned, Out>(
        &mut self,
        now: Time,
        outbox: &mut Unacknowledged<Out>,
    ) -> (Vec<In>, bool) {
        let (packets, open) = self.stream.receive();
        let mut messages = Vec::new();
        for packet in packets {
            self.heard_at = now;
            match packet {
                HostPacket::Message(message) => messages.push(message),
                HostPacket::Beat(received) => {
                    while outbox.first < received && outbox.pop().is_some() {}
                    self.next.get_or_insert(outbox.first);
                }
            }
        }
        (messages, open && now - self.heard_at < SILENCE)
    }

    /// Sends what is new in `outbox`. `received` counts the messages that this end has dealt with.
    pub fn send<Out: Serialize>(&mut self, now: Time, outbox: &Unacknowledged<Out>, received: u64) {
        if now - self.beat_at >= BEAT_EVERY {
            self.beat_at = now;
            self.stream.queue(&HostPacket::<&Out>::Beat(received));
        }
        if let Some(next) = &mut self.next {
            for message in outbox.messages.iter().skip(next.saturating_sub(outbox.first) as usize) {
                self.stream.queue(&HostPacket::Message(message));
                *next += 1;
            }
        }
        self.stream.flush();
    }
}

impl<T> Unacknowledged<T> {
    /// Adds a message.
    pub fn push(&mut self, message: T) {
        self.messages.push_back(message);
    }

    /// Takes the oldest message.
    pub fn pop(&mut self) -> Option<T> {
        self.messages.pop_front().inspect(|_| self.first += 1)
    }

    /// Whether the other end has every message.
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }
}

impl<T> Default for Unacknowledged<T> {
    fn default() -> Self {
        Self { first: 0, messages: VecDeque::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn messages_arrive_once_and_in_order_across_broken_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut outbox, mut unused) =
            (Unacknowledged::<u32>::default(), Unacknowledged::<()>::default());
        let (mut now, mut got) = (Time::default(), Vec::<u32>::new());
        for round in 0..5 {
            let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut near = HostConnection::new(near, now).unwrap();
            let mut far = HostConnection::new(listener.accept().unwrap().0, now).unwrap();
            outbox.push(2 * round);
            while got.len() <= 2 * round as usize {
                now = now + BEAT_EVERY;
                far.send(now, &unused, got.len() as u64);
                near.receive::<(), _>(now, &mut outbox);
                near.send(now, &outbox, 0);
                got.extend(far.receive::<u32, _>(now, &mut unused).0);
            }
            // This one is on its way when the connection breaks.
            outbox.push(2 * round + 1);
            near.send(now, &outbox, 0);
        }
        assert_eq!(got, (0..9).collect::<Vec<_>>());
    }
}
