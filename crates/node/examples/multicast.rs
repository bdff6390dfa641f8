//! Says its name to some multicast groups ten times a second, and prints what it hears there.
//! `checks/networks` tests the socket with it. It ends when its reader does.
//!
//! Usage: `multicast NAME LISTEN GROUPS [off]`

use std::error::Error;
use std::io::Write;
use std::net::SocketAddr;
use std::time::Duration;

use muster_node::{HostAddresses, Socket, Transmit, Udp, Urgencies, bind, interfaces, now};

fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let [name, listen, count, off @ ..] = &words[..] else { return Err("too few words".into()) };
    let listen: SocketAddr = listen.parse()?;
    let groups: Vec<SocketAddr> =
        (0..count.parse()?).map(|n| ([239, 192, 1, n], 7_461).into()).collect();
    let mut socket = Udp::new(bind(listen)?);
    socket.set_groups(now(), &groups);
    loop {
        let network = HostAddresses {
            interfaces: interfaces(listen.ip()),
            multicast: off.is_empty(),
            is_carrier: false,
        };
        socket.set_network(now(), &network);
        let say = |(n, to): (usize, &_)| Transmit { to: *to, bytes: format!("{name} {n}").into() };
        socket.send(now(), &mut groups.iter().enumerate().map(say).collect());
        std::thread::sleep(Duration::from_millis(100));
        let mut heard = String::new();
        socket.receive(now(), Urgencies { prompt: true, unhurried: true }, &mut |_, from, said| {
            heard += &format!("{from} {}\n", String::from_utf8_lossy(said));
        });
        if std::io::stdout().write_all(heard.as_bytes()).is_err() {
            return Ok(());
        }
    }
}
