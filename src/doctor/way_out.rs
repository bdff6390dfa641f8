//! The doctor's checks of the way to other sites. What the running peer finds counts for more than what
//! the doctor's own port does, since a router can pass one port and not another.

use std::net::SocketAddr;

use muster_node::{Detour, Interface, Sounding};
use muster_session::failure::Reason;
use muster_session::network::{MemberPath, NetworkState, list};

use super::Check;
use super::tcp::TcpAnswers;

const DOWN: &str = "Nobody at another site can be reached that way. This device's way to the internet \
    is down or blocks both UDP and TCP, or Muster does not run there.";
const LOCAL: &str = "That is on this device's own network, so it says nothing of the way to other \
    sites. `muster doctor` on the carrier does.";
const UPLINK: &str = "This network's way to the internet may be down. If not, those elsewhere have \
    stopped, or lost their own.";
/// A carrier's client asks it something at least every 20 s.
const QUIET_S: u64 = 25;
const IGNORED: &str = "A peer there answers the doctor, and not the running peer. It may hold no card of \
    this organisation, or know this one to be revoked.";

/// The introducers that a running peer is known to depend on.
pub fn relied_on(peer: &NetworkState) -> impl Iterator<Item = SocketAddr> {
    peer.carriers.iter().copied().chain(peer.carriers_lost.iter().map(|(address, _)| *address))
}

pub fn detours(peer: &NetworkState, own: &[Interface]) -> Option<Check> {
    let Detour { from, .. } = peer.detours.first()?;
    let (way, advice) = match own.iter().find(|it| it.ip == from.ip()) {
        Some(interface) if peer.listen.ip().is_unspecified() => (
            interface.name.clone(),
            "Calls still work. The route that the system prefers leads nowhere: look for a Wi-Fi \
             with no internet, or a VPN.",
        ),
        _ => (
            format!("port {}", from.port()),
            "Calls still work. A router or firewall drops what the peer's own port sends, as some \
             do after a restart.",
        ),
    };
    let reached = list(peer.detours.iter().map(|it| it.to).take(4));
    Some(
        Check::ok("way", format!("The running peer reaches {reached} only by {way}.")).note(advice),
    )
}

/// `sounded` has the remembered carriers, and those that the peer has [`relied_on`].
pub fn carriers(
    peer: Option<&NetworkState>,
    (sounded, by_tcp): (&[Sounding], &TcpAnswers),
    own: &[Interface],
) -> Vec<Check> {
    let answers = |at: SocketAddr| {
        let uses = |path: &MemberPath| path.in_touch && path.carrier.or(path.address) == Some(at);
        sounded.iter().any(|one| one.address == at && one.reply.is_some())
            || by_tcp.ports(at).is_some()
            || peer.is_some_and(|peer| peer.tcp.carriers.iter().any(|it| it.0 == at))
            || peer.is_some_and(|peer| peer.paths.iter().any(uses))
            || peer.is_some_and(|peer| peer.detours.iter().any(|it| it.to == at))
    };
    let (lost, carriers) =
        peer.map(|it| (&it.carriers_lost[..], &it.carriers[..])).unwrap_or_default();
    // With no peer, those that one would use.
    let known = sounded.iter().map(|one| &one.address).filter(|_| peer.is_none());
    let working = Vec::from_iter(carriers.iter().chain(known).filter(|at| answers(**at)));
    let check = |message: String| Check::ok("carriers", message);

    let mut checks = Vec::new();
    if !working.is_empty() {
        let named = check(format!("Carriers: {}.", list(&working)));
        let are_local = working.iter().all(|at| is_local(own, **at));
        checks.push(if are_local { named.note(LOCAL) } else { named });
    }
    for (address, seconds) in lost {
        let silent = check(format!("{address} has not answered the running peer for {seconds} s."));
        checks.push(match working.is_empty() {
            true => {
                silent.fail(Reason::Unreachable, if answers(*address) { IGNORED } else { DOWN })
            }
            false => silent.note("Those who know only that carrier are out of reach."),
        });
    }
    if lost.is_empty() && !sounded.is_empty() && !sounded.iter().any(|one| answers(one.address)) {
        let all = list(sounded.iter().map(|one| one.address));
        let silent = check(format!("No carrier of this device answers: {all}."));
        checks.push(silent.fail(Reason::Unreachable, DOWN));
    }
    checks.extend(peer.and_then(apart));
    checks
}

/// A carrier, or a device on its LAN, has nobody outside to hail. What shows the uplink is whether
/// those outside are still heard.
pub fn uplink(peer: &NetworkState, own: &[Interface]) -> Option<Check> {
    let is_afar = |at: Option<SocketAddr>| at.is_none_or(|at| !is_local(own, at));
    let is_carrier = !peer.tcp.ports.is_empty();
    if !is_carrier && peer.carriers.is_empty() || peer.carriers.iter().any(|at| is_afar(Some(*at)))
    {
        return None;
    }
    let check = |message: String| Check::ok("uplink", message);
    let lost = list(peer.lost.iter().filter(|(_, at)| is_afar(*at)).map(|(name, _)| name));
    let in_touch = || peer.paths.iter().filter(|it| it.in_touch && it.relay.is_none());
    Some(match peer.heard_afar_s {
        _ if in_touch().any(|it| it.carrier.is_none() && is_afar(it.address)) => {
            check("Members elsewhere are in touch.".into())
        }
        _ if !lost.is_empty() => {
            let lost = check(format!("Lost, and not last seen on this network: {lost}."));
            // One who is carried may be anywhere.
            match in_touch().any(|it| it.carrier.is_some()) {
                true => lost.note("`muster doctor` on the carrier tells whether the uplink works."),
                false => lost.fail(Reason::Unreachable, UPLINK),
            }
        }
        Some(seconds) => {
            let message = format!("This carrier was last reached from elsewhere {seconds} s ago.");
            let check = check(message);
            if seconds <= QUIET_S { check } else { check.fail(Reason::Unreachable, UPLINK) }
        }
        None if is_carrier => check("Nobody has reached this carrier from elsewhere yet.".into())
            .note("Run `muster doctor ADDRESS` at another site, with this one's public address."),
        None => return None,
    })
}

pub fn is_local(own: &[Interface], address: SocketAddr) -> bool {
    address.ip().is_loopback() || own.iter().any(|it| it.reaches(address.ip()))
}

fn apart(peer: &NetworkState) -> Option<Check> {
    let advice = match peer.carriers.is_empty() {
        true => {
            "Start a card holder whom all can reach with --carry, and give everybody its address with --via."
        }
        false => "They may not know this device's carriers: give them the same --via.",
    };
    let apart = format!("Others are on {} elsewhere, out of reach.", list(&peer.apart));
    (!peer.apart.is_empty()).then(|| Check::ok("carriers", apart).fail(Reason::Unreachable, advice))
}
