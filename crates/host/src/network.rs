//! What a person types about the network, and looking names up.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use clap::Args;
use clap::builder::FalseyValueParser;
use muster_node::Peer;
use muster_node::{Handle, Neighbours};
use muster_session::network::{Via, of_one_device, split};
use muster_session::session::Session;

/// The pause between two look-ups of a name: after an answer, and after none.
const AFTER_ANSWER: Duration = Duration::from_secs(15);
const AFTER_FAILURE: Duration = Duration::from_secs(3);

/// Where a peer listens, and how it finds others.
#[derive(Args)]
pub struct NetworkOptions {
    /// The address and UDP port; port 0 picks one [default: every interface, and the port used
    /// last, else 7460]
    #[arg(long, value_name = "ADDR", value_parser = parse_listen)]
    pub listen: Option<SocketAddr>,
    /// Also look for others at this address; may be repeated
    #[arg(long, value_name = "HOST[:PORT]", env = "MUSTER_VIA", value_delimiter = ',')]
    #[arg(value_parser = parse_listed_via)]
    via: Vec<Option<Via>>,
    // Gains silence: the LAN is not told that this device is there. Off, because peers then find
    // each other only by tickets and known or typed addresses. Turn it on where multicast DNS is
    // unwanted. The gain was not measured. See journal/finding-each-other.md.
    /// Neither announce this device on the LAN, nor search it
    #[arg(long, env = "MUSTER_NO_DISCOVERY", value_parser = FalseyValueParser::new())]
    pub no_discovery: bool,
    // Gains one call for sites that are each behind a NAT. Off, because their audio then uses this
    // device's link. Turn it on where all can reach it. See journal/carriers.md.
    /// Pass datagrams between the card holders who give this device's address with --via
    #[arg(long, env = "MUSTER_CARRY", value_parser = FalseyValueParser::new())]
    pub carry: bool,
    // Gains the first words on a thin uplink, which are otherwise lost while its cap is found. Off,
    // because only a person knows the rate. Give it where that is known and steady. See
    // journal/help-from-the-network.md.
    /// The most that this device's link can send, in kbit/s [default: it is measured]
    #[arg(long, value_name = "KBIT", env = "MUSTER_UPLINK_KBIT", value_parser = parse_uplink)]
    pub uplink_kbit: Option<u32>,
}

impl NetworkOptions {
    /// Where to look for others.
    pub fn via(&self) -> Vec<Via> {
        self.via.iter().flatten().cloned().collect()
    }
}

fn parse_uplink(text: &str) -> Result<u32, String> {
    let (least, most) = Peer::UPLINK_KBIT.into_inner();
    let kbit = text.parse().ok().filter(|kbit| Peer::UPLINK_KBIT.contains(kbit));
    kbit.ok_or_else(|| format!("expected a whole number from {least} to {most}"))
}

fn parse_listen(text: &str) -> Result<SocketAddr, &'static str> {
    let found =
        split(text, 0).and_then(|it| it.to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6));
    found.ok_or("expected an address and a port, such as 0.0.0.0:7460 or [::1]:0")
}

/// An empty variable, or a comma at the end of a list, names nobody.
fn parse_listed_via(text: &str) -> Result<Option<Via>, &'static str> {
    (!text.trim().is_empty()).then(|| text.parse()).transpose()
}

/// A name's first addresses of each version, since nothing here tells which lead to it. This takes as
/// long as the system's resolver does.
pub fn look_up(via: &Via) -> Vec<SocketAddr> {
    let found = match via {
        Via::Address(address) => return vec![*address],
        Via::Name { host, port } => (host.as_str(), *port).to_socket_addrs(),
    };
    let (old, new): (Vec<_>, _) =
        found.into_iter().flatten().filter_map(of_one_device).partition(SocketAddr::is_ipv4);
    let first = |mut all: Vec<SocketAddr>| {
        // Some servers give the same addresses in another order each time.
        all.sort();
        all.dedup();
        all.into_iter().take(Neighbours::OF_A_NAME / 2)
    };
    first(old).chain(first(new)).collect()
}

/// At least one of those, for a command that can wait.
pub fn addresses(via: &Via) -> Result<Vec<SocketAddr>, String> {
    let found = Some(look_up(via)).filter(|it| !it.is_empty());
    found.ok_or_else(|| format!("cannot look up {via}"))
}

/// Tells the session what `via` comes to, again and again, until it is `stopped`.
pub(crate) fn watch(via: &Via, session: &Handle<Session>, stopped: &mpsc::Receiver<()>) {
    loop {
        let (found, via) = (look_up(via), via.clone());
        let pause = if found.is_empty() { AFTER_FAILURE } else { AFTER_ANSWER };
        session.post(move |session, cx| session.handle_look_up(cx, &via, &found));
        if stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
            return;
        }
    }
}
