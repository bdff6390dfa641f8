//! Typed messages over a non-blocking stream.

use std::io::{self, ErrorKind, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest message. Anything longer did not come from a lab.
const MAX_MESSAGE: usize = 16 << 20;

/// One end of a stream of length-prefixed messages. It never blocks, so a stopped process at the
/// other end cannot hold up this one.
pub struct Framed<S> {
    stream: S,
    unsent: Vec<u8>,
    unread: Vec<u8>,
}

impl<S: Read + Write> Framed<S> {
    /// `stream` must be non-blocking.
    pub fn new(stream: S) -> Self {
        Self { stream, unsent: Vec::new(), unread: Vec::new() }
    }

    /// The stream, for a poller to watch.
    pub fn stream(&self) -> &S {
        &self.stream
    }

    /// Sends what the stream takes at once, and keeps the rest for [`Self::flush`].
    pub fn send<T: Serialize>(&mut self, message: &T) {
        self.queue(message);
        self.flush();
    }

    /// Keeps a message for [`Self::flush`], so that many can go in one write.
    pub fn queue<T: Serialize>(&mut self, message: &T) {
        self.unsent.extend(encode(message));
    }

    /// Sends more of what is kept. A broken stream shows up in [`Self::receive`].
    pub fn flush(&mut self) {
        while !self.unsent.is_empty() {
            match self.stream.write(&self.unsent) {
                Ok(written @ 1..) => drop(self.unsent.drain(..written)),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Ok(0) | Err(_) => return,
            }
        }
    }

    /// The whole messages that have come, and whether more may follow.
    pub fn receive<T: DeserializeOwned>(&mut self) -> (Vec<T>, bool) {
        let read = self.stream.read_to_end(&mut self.unread);
        let open = read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        match decode(&mut self.unread) {
            Ok(messages) => (messages, open),
            Err(_) => (Vec::new(), false),
        }
    }
}

/// A message with its length in front.
pub fn encode<T: Serialize>(message: &T) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("messages are plain data");
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// Waits for one message on a blocking stream, and reads nothing beyond it.
pub fn read_one<T: DeserializeOwned>(stream: &mut impl Read) -> io::Result<T> {
    let mut bytes = vec![0; 4];
    stream.read_exact(&mut bytes)?;
    let length = u32::from_le_bytes(bytes[..].try_into().expect("four bytes"));
    stream.take(u64::from(length).min(MAX_MESSAGE as u64)).read_to_end(&mut bytes)?;
    decode(&mut bytes)?.pop().ok_or(ErrorKind::UnexpectedEof.into())
}

/// Takes the whole messages from the front of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &mut Vec<u8>) -> io::Result<Vec<T>> {
    let mut messages = Vec::new();
    let mut rest = &bytes[..];
    while let Some((length, body)) = rest.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_MESSAGE {
            return Err(ErrorKind::InvalidData.into());
        }
        let Some((message, after)) = body.split_at_checked(length) else { break };
        messages.push(postcard::from_bytes(message).map_err(io::Error::other)?);
        rest = after;
    }
    bytes.drain(..bytes.len() - rest.len());
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_message_larger_than_the_socket_buffer_arrives_whole_and_in_order() {
        let (a, b) = UnixStream::pair().unwrap();
        a.set_nonblocking(true).unwrap();
        b.set_nonblocking(true).unwrap();
        let (mut a, mut b) = (Framed::new(a), Framed::new(b));
        let sent = ["x".repeat(1 << 20), "after".to_owned()];
        sent.iter().for_each(|message| a.send(message));
        assert!(!a.unsent.is_empty());
        let mut received = Vec::<String>::new();
        while received.len() < sent.len() {
            received.extend(b.receive().0);
            a.flush();
        }
        assert_eq!(received, sent);
        drop(a);
        assert_eq!(b.receive::<String>(), (vec![], false));
    }
}
