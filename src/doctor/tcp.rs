//! The doctor's checks of TCP, which is the way to a carrier where UDP is blocked.

use std::net::SocketAddr;

use muster_node::{Sounding, TcpPort};
use muster_session::network::{NetworkState, list};

use super::Check;

pub const BLOCKED: &str = "Calls still work, but break up sooner when packets are lost. A firewall at \
    one end drops UDP: ask for it to be opened. The peer returns to UDP by itself.";
const CLOSED: &str = "If UDP is blocked here, that carrier is out of reach. Open or forward TCP at \
    the carrier too, on port 443 and on that of its UDP.";

/// The TCP ports on which carriers have answered the doctor.
pub struct TcpAnswers(pub Vec<(SocketAddr, u16)>);

impl TcpAnswers {
    /// Such as "port 443", if there are any.
    pub fn ports(&self, carrier: SocketAddr) -> Option<String> {
        let ports = Vec::from_iter(self.0.iter().filter(|it| it.0 == carrier).map(|it| it.1));
        (!ports.is_empty()).then(|| name(&ports))
    }

    /// What is found of each of the `carriers`, unless it answers in no way.
    pub fn checks(&self, carriers: &[Sounding]) -> Vec<Check> {
        let check = |&Sounding { address, reply, .. }: &Sounding| {
            let (message, advice) = match (self.ports(address), reply) {
                (Some(ports), Some(_)) => (format!("also answers over TCP, on {ports}"), None),
                (Some(ports), None) => {
                    (format!("answers only over TCP, on {ports}"), Some(BLOCKED))
                }
                (None, Some(_)) => ("does not answer over TCP".into(), Some(CLOSED)),
                (None, None) => return None,
            };
            let check = Check::ok("tcp", format!("The carrier at {address} {message}."));
            Some(advice.into_iter().fold(check, Check::note))
        };
        carriers.iter().filter_map(check).collect()
    }
}

/// What the running peer does over TCP.
pub fn of_peer(peer: &NetworkState) -> Vec<Check> {
    let open = peer.tcp.ports.iter().filter(|it| it.refusal.is_none());
    let open = Vec::from_iter(open.map(|it| it.port));
    let listens = format!("This carrier listens on TCP {}.", name(&open));
    let refused = peer.tcp.ports.iter().filter_map(|TcpPort { port, refusal }| {
        let message = format!("This carrier cannot listen on TCP port {port}: {}.", refusal.as_ref()?);
        Some(Check::ok("tcp", message).note(
            "Devices whose networks let out only that port are cut off. Stop what has it, or on Linux \
             give the program CAP_NET_BIND_SERVICE, and then restart the carrier.",
        ))
    });
    let reached = peer.tcp.carriers.iter().filter(|(at, _)| peer.carriers.contains(at));
    let reached = reached.map(|(at, port)| {
        let message = format!("The running peer reaches {at} only over TCP, on port {port}.");
        Check::ok("way", message).note(BLOCKED)
    });
    let listens = (!open.is_empty()).then(|| Check::ok("tcp", listens));
    listens.into_iter().chain(refused).chain(reached).collect()
}

fn name(ports: &[u16]) -> String {
    format!("port{} {}", if ports.len() > 1 { "s" } else { "" }, list(ports))
}
