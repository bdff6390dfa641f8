//! A carrier's TCP ports.

use std::io;
use std::net::SocketAddr;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

use crate::host::groups::SendFrom;

const BACKLOG: i32 = 1_024;

/// A port on which a carrier listens, or would.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct TcpPort {
    /// Its number.
    pub port: u16,
    /// Why the system has refused it, if it has.
    pub refusal: Option<String>,
}

#[derive(Default)]
pub struct Listeners {
    /// One for each port.
    main: Vec<TcpListener>,
    /// One more for each port and each address of the host's, which is tied to that one's interface. A
    /// router drops what comes from another network's address, so the default route may not do.
    tied: Vec<(SendFrom, TcpListener)>,
}

impl Listeners {
    /// A port that is refused is not tried again: it would be taken from a web server as that restarts.
    pub fn open(addresses: impl IntoIterator<Item = SocketAddr>) -> (Self, Vec<TcpPort>) {
        let mut main = Vec::new();
        let ports = addresses.into_iter().map(|at| {
            let refusal = listen(at, None).map(|it| main.push(it)).err().map(|it| it.to_string());
            TcpPort { port: at.port(), refusal }
        });
        let ports = ports.collect();
        (Self { main, tied: Vec::new() }, ports)
    }

    pub fn register(&mut self, registry: &Registry, token: Token) {
        self.main.retain_mut(|it| registry.register(it, token, Interest::READABLE).is_ok());
    }

    pub fn set_sources(&mut self, registry: &Registry, token: Token, sources: &[SendFrom]) {
        self.tied.retain(|(source, _)| sources.contains(source));
        let everywhere = self.main.iter().filter_map(|it| it.local_addr().ok());
        let ports = Vec::from_iter(everywhere.filter(|at| at.ip().is_unspecified()));
        for source in sources {
            if self.tied.iter().all(|(other, _)| other != source) {
                self.tied.extend(ports.iter().filter_map(|at| {
                    let mut tied = listen((source.ip, at.port()).into(), Some(*source)).ok()?;
                    registry.register(&mut tied, token, Interest::READABLE).ok()?;
                    Some((*source, tied))
                }));
            }
        }
    }

    /// The next connection at each that has one.
    pub fn accept(&self) -> impl Iterator<Item = io::Result<(TcpStream, SocketAddr)>> {
        let all = self.main.iter().chain(self.tied.iter().map(|(_, it)| it));
        all.map(TcpListener::accept)
            .filter(|it| !it.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock))
    }
}

/// The first on a port offers to share it only once it has it, so a port in use is refused.
fn listen(at: SocketAddr, tie: Option<SendFrom>) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(at), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    if at.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    tie.map_or(Ok(()), |source| source.tie(&socket))?;
    // A restart need not wait for the old connections to end. On Windows it never does.
    #[cfg(unix)]
    socket.set_reuse_address(true).and(socket.set_reuse_port(tie.is_some()))?;
    socket.bind(&at.into())?;
    socket.listen(BACKLOG)?;
    #[cfg(unix)]
    socket.set_reuse_port(true)?;
    Ok(TcpListener::from_std(socket.into()))
}
