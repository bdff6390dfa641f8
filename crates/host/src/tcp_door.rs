//! A door that is a port on loopback, to which any user can connect.
//!
//! A private file holds the port, a key and a proof. The caller sends the key, and only then does the
//! peer send the proof. So whoever takes over the port of a dead peer is told no command.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;
use std::time::Duration;

use muster_node::{files, fresh_random};
use socket2::Socket;
use subtle::ConstantTimeEq;

use super::Door;

const SECRET: usize = 16;

pub struct TcpDoor {
    listener: TcpListener,
    key: [u8; SECRET],
    proof: [u8; SECRET],
}

pub fn open(path: &Path) -> io::Result<TcpDoor> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (port, mut random) = (listener.local_addr()?.port().to_be_bytes(), fresh_random());
    let (key, proof) = (random.bytes(), random.bytes());
    files::create_new(path)?.write_all(&[&port[..], &key, &proof].concat())?;
    Ok(TcpDoor { listener, key, proof })
}

pub fn enter(path: &Path, patience: Duration) -> io::Result<Socket> {
    let held = fs::read(path)?;
    let whole = held.split_first_chunk().filter(|(_, secrets)| secrets.len() == 2 * SECRET);
    let (port, secrets) = whole.ok_or(ErrorKind::NotFound)?;
    let stream =
        Socket::from(TcpStream::connect((Ipv4Addr::LOCALHOST, u16::from_be_bytes(*port)))?);
    stream.set_tcp_nodelay(true)?;
    stream.set_read_timeout(Some(patience))?;
    (&stream).write_all(&secrets[..SECRET])?;
    expect(&stream, &secrets[SECRET..]).map(|()| stream)
}

impl Door for TcpDoor {
    fn accept(&self) -> io::Result<Socket> {
        Ok(self.listener.accept()?.0.into())
    }

    fn admit(&self, mut caller: &Socket) -> io::Result<()> {
        caller.set_tcp_nodelay(true)?;
        expect(caller, &self.key)?;
        caller.write_all(&self.proof)
    }
}

fn expect(stream: &Socket, secret: &[u8]) -> io::Result<()> {
    let mut shown = Vec::new();
    stream.take(SECRET as u64).read_to_end(&mut shown)?;
    bool::from(shown.ct_eq(secret)).then_some(()).ok_or(ErrorKind::ConnectionRefused.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_caller_with_the_file_gets_in_and_only_the_peer_is_believed() {
        let folder = tempfile::tempdir().unwrap();
        let [path, stale] = ["door", "stale"].map(|name| folder.path().join(name));
        let door = open(&path).unwrap();
        let mut knock = |changed: Option<usize>| {
            let mut file = fs::read(&path).unwrap();
            changed.inspect(|at| file[*at] ^= 1);
            fs::write(&stale, file).unwrap();
            std::thread::scope(|scope| {
                let admitted = scope.spawn(|| door.admit(&door.accept().unwrap()).is_ok());
                let entered = enter(&stale, Duration::from_secs(5)).is_ok();
                (admitted.join().unwrap(), entered)
            })
        };
        let found = [None, Some(2), Some(2 + SECRET)].map(&mut knock);
        assert_eq!(found, [(true, true), (false, false), (true, false)]);
    }
}
