//! The doctor's checks of the network, from this device outwards.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use muster_node::{
    DEFAULT_PORT, Home, Interface, Sounding, Ticket, addresses, interfaces, look_around,
    remembered, remembered_carriers, sound_out, sound_out_tcp, try_port,
};
use muster_session::failure::{Failure, Reason};
use muster_session::network::{NetworkState, OtherVersion, Refusals, SAME_VERSION, list};
use muster_session::report::Report;

use super::tcp::{self, TcpAnswers};
use super::{Check, way_out};

const SILENT: &str = "Check the address and port with `muster doctor` on that device, that Muster \
    runs there, and that no firewall drops UDP. If it is behind a NAT, have it run `muster via` \
    with this device's address.";
const NO_HAIRPIN: &str = "A carrier on this device's own network answers. If this is its public \
    address, nothing need be wrong: many routers do not turn their own people's packets back.";
const NO_CARD: &str = "A firewall drops UDP, and only a device with a card can be carried over TCP. \
    Join beside a card holder on this network.";
const STALE: &str = "Ask for a new ticket. If the call's members have only moved, `muster join` \
    also tries the LAN, and any address given with --via.";

pub struct Examination<'a> {
    pub home: &'a Path,
    pub peer: Option<&'a NetworkState>,
    pub listen: Option<SocketAddr>,
    pub discovery: bool,
    pub ticket: Option<Ticket>,
    /// Devices that must answer, each at one of its addresses.
    pub given: Vec<Vec<SocketAddr>>,
    /// That one of them which the doctor was asked about, and is not only there for `--via`.
    pub target: Vec<SocketAddr>,
}

impl Examination<'_> {
    pub fn run(&self, tell: &mut impl FnMut(Report)) {
        let mut check = |check| tell(Report::Check(check));
        let bound = self.listen.map_or(Ipv6Addr::UNSPECIFIED.into(), |listen| listen.ip());
        let own = interfaces(bound);
        check(self.port());
        check(own_addresses(bound, &own));
        self.peer.iter().flat_map(|peer| sending(&peer.refusals)).for_each(&mut check);
        let (multicast, shown) = self.multicast(bound, &own);
        check(multicast);
        let nearby = Vec::from_iter(shown.iter().map(|(at, _)| *at));

        let named: Vec<_> = self.ticket.iter().flat_map(Ticket::addresses).collect();
        let typed = self.peer.map(|peer| peer.typed.clone()).unwrap_or_default();
        let met: Vec<_> = remembered(self.home).into_iter().map(|(_, address)| address).collect();
        let mut relied_on = remembered_carriers(self.home);
        relied_on.extend(self.peer.iter().flat_map(|peer| way_out::relied_on(peer)));
        relied_on.extend(shown.iter().filter(|(_, carries)| *carries).map(|(at, _)| at));
        let may_carry =
            BTreeSet::from_iter([&relied_on[..], &self.given.concat(), &typed].concat());
        let mut all =
            [&named[..], &self.given.concat(), &typed, &nearby, &met, &relied_on].concat();
        all.sort();
        all.dedup();
        let branch_id = self.ticket.as_ref().map(Ticket::branch_id);
        let targets: Vec<_> = all.into_iter().map(|address| (address, branch_id)).collect();
        let from = self.listen.map(|listen| listen.ip());
        let (found, by_tcp) = std::thread::scope(|threads| {
            let by_tcp = threads.spawn(|| sound_out_tcp(from, &Vec::from_iter(may_carry)));
            (sound_out(from, &targets), TcpAnswers(by_tcp.join().expect("it does not panic")))
        });
        // If no port opens here, the check of the port has said why.
        let Ok(found) = found else { return };
        let of = |addresses: &[SocketAddr]| -> Vec<_> {
            let ours = found.iter().filter(|one| one.other_version.is_none());
            ours.filter(|one| addresses.contains(&one.address)).copied().collect()
        };
        let answers = |at: &&SocketAddr| {
            of(&[**at]).iter().any(|one| one.reply.is_some()) || by_tcp.ports(**at).is_some()
        };
        let has_local_carrier =
            relied_on.iter().filter(answers).any(|at| way_out::is_local(&own, *at));
        let has_card = Home::peek_card(self.home).is_ok_and(|card| card.is_some());
        let address = |one: &Sounding, is_required: bool| {
            let at = one.address;
            let silent = Check::ok("address", format!("Nothing answers at {at}."));
            let (check, advice, is_well) = match (one.reply, by_tcp.ports(at)) {
                (Some(reply), _) => return answering(at, reply, &own),
                (None, Some(ports)) => {
                    let message = format!("A carrier answers at {at} only over TCP, on {ports}.");
                    let advice = if has_card { tcp::BLOCKED } else { NO_CARD };
                    (Check::ok("address", message), advice, has_card)
                }
                _ if has_local_carrier && !way_out::is_local(&own, at) => {
                    (silent, NO_HAIRPIN, !self.target.contains(&at))
                }
                _ => (silent, SILENT, false),
            };
            match is_required && !is_well {
                true => check.fail(Reason::Unreachable, advice),
                false => check.note(advice),
            }
        };
        let given = Vec::from_iter(self.given.iter().flat_map(|all| {
            all.iter().find(answers).map_or_else(|| all.clone(), |one| vec![*one])
        }));
        for one in &found {
            let Some(version) = one.other_version else { continue };
            let other =
                Check::ok("version", OtherVersion { address: one.address, version }.describe());
            let wanted = given.contains(&one.address) || named.contains(&one.address);
            check(if wanted {
                other.fail(Reason::OtherVersion, SAME_VERSION)
            } else {
                other.note(SAME_VERSION)
            });
        }
        neighbours(&of(&nearby), &of(&met)).into_iter().for_each(&mut check);
        of(&given).iter().for_each(|one| check(address(one, true)));
        let also = of(&typed).into_iter().filter(|one| !given.contains(&one.address));
        also.for_each(|one| check(address(&one, false)));
        if branch_id.is_some() && (named.is_empty() || !of(&named).is_empty()) {
            check(ticket(&of(&named), &found));
        }
        size(&found).into_iter().for_each(&mut check);

        self.peer.and_then(|peer| way_out::detours(peer, &own)).into_iter().for_each(&mut check);
        self.peer.into_iter().flat_map(tcp::of_peer).for_each(&mut check);
        let carriers = of(&relied_on);
        way_out::carriers(self.peer, (&carriers, &by_tcp), &own).into_iter().for_each(&mut check);
        by_tcp.checks(&carriers).into_iter().for_each(&mut check);
        self.peer.and_then(|peer| way_out::uplink(peer, &own)).into_iter().for_each(&mut check);

        let paths = self.peer.map_or(&[][..], |peer| &peer.paths);
        if !paths.is_empty() {
            let reached = paths.iter().filter(|path| path.in_touch).count();
            let members =
                Check::ok("members", format!("In touch with {reached} of {}.", paths.len()));
            let advice = match reached {
                0 => {
                    "This device's own network may be down. If not, the others have stopped or \
                    moved: `muster via` takes an address."
                }
                _ => {
                    "Those out of touch have stopped, or no member reaches both them and \
                    you. `muster via` takes the address of one who has moved."
                }
            };
            let whole = reached == paths.len();
            check(if whole { members } else { members.fail(Reason::Unreachable, advice) });
        } else if self.peer.is_some_and(|peer| !peer.returning.is_empty()) {
            let members = Check::ok("members", "The running peer has not got back into its call.");
            let advice = "This device's own network may be down. If not, the members have stopped, \
                or a firewall keeps them from its port.";
            check(members.fail(Reason::Unreachable, advice));
        }
        paths.iter().for_each(|path| tell(Report::Path(path.clone())));
    }

    fn port(&self) -> Check {
        let (verb, opened) = match self.peer {
            Some(peer) => ("The running peer listens", Ok(peer.listen)),
            None => ("A peer would listen", try_port(self.home, self.listen)),
        };
        match opened.map_err(Failure::from) {
            Ok(at) => {
                let check = Check::ok("port", format!("{verb} on UDP port {}.", at.port()));
                let advice = format!("That is not {DEFAULT_PORT}, so give it with the address.");
                if at.port() == DEFAULT_PORT { check } else { check.note(&advice) }
            }
            Err(failure) => Check::ok("port", muster_session::wording::sentence(&failure.message))
                .fail(failure.reason, "Give another --listen, or none."),
        }
    }

    fn multicast(&self, bound: IpAddr, own: &[Interface]) -> (Check, Vec<(SocketAddr, bool)>) {
        let typed = "Give a member's address with --via, or to a running peer with `muster via`.";
        if !self.discovery || own.is_empty() {
            return (Check::ok("multicast", "The LAN is not searched.").note(typed), Vec::new());
        }
        let mut nearby = match look_around(bound) {
            Ok(nearby) => nearby,
            Err(error) => {
                let check = Check::ok("multicast", format!("Cannot search the LAN: {error}."));
                return (check.note(typed), Vec::new());
            }
        };
        let ours = self.peer.map(|peer| addresses(peer.listen)).unwrap_or_default();
        nearby.retain(|(address, _)| !ours.contains(address));
        let check = match nearby.len() {
            0 => Check::ok(
                "multicast",
                "The LAN shows no other peer: none runs, or multicast is dropped.",
            )
            .note(typed),
            count => {
                Check::ok("multicast", format!("Addresses of other peers on the LAN: {count}."))
            }
        };
        (check, nearby)
    }
}

fn own_addresses(bound: IpAddr, own: &[Interface]) -> Check {
    let check = |message| Check::ok("addresses", message);
    if bound.to_canonical().is_loopback() {
        check("Only this machine can reach the peer.".into()).note("Leave out --listen.")
    } else if own.is_empty() && bound.is_unspecified() {
        check("This device is on no network.".into())
            .fail(Reason::Unreachable, "Join a Wi-Fi network, or plug in a cable.")
    } else if own.is_empty() {
        check(format!("No interface has the address {bound}."))
            .fail(Reason::BadAddress, "Leave out --listen, so that the peer follows the network.")
    } else {
        check(list(own.iter().map(|one| format!("{} ({})", one.ip, one.name))))
    }
}

fn sending(all: &[Refusals]) -> Vec<Check> {
    let refused = |Refusals { joining, cause, count, address, seconds_ago }: &Refusals| {
        let (what, advice) = match joining {
            true => ("Multicast groups not joined", "Calls still work, with more packets."),
            false => (
                "Packets not sent",
                "A few are usual while a network comes or goes, or for an address that this device \
                 has no route to. If the count grows, look at its firewall and routes.",
            ),
        };
        let message = format!("{what}: {count}, last for {address} {seconds_ago} s ago. {cause}.");
        Check::ok("sending", message).note(advice)
    };
    match all {
        [] => vec![Check::ok("sending", "The system has taken every packet.")],
        _ => all.iter().map(refused).collect(),
    }
}

fn size(found: &[Sounding]) -> Option<Check> {
    let narrow = list(found.iter().filter(|one| one.is_narrow()).map(|one| one.address));
    let advice = "Calls still work: they cut those into slices, which costs packets and time. Look \
        for a tunnel or radio on the way whose MTU is under 1,280 bytes.";
    let check = Check::ok("size", format!("Long packets do not reach {narrow}."));
    (!narrow.is_empty()).then(|| check.note(advice))
}

fn neighbours(nearby: &[Sounding], met: &[Sounding]) -> Option<Check> {
    let answering = |all: &[Sounding]| all.iter().filter(|one| one.reply.is_some()).count();
    let counts = [(nearby, "on the LAN"), (met, "remembered")];
    let counts = counts.iter().filter(|(all, _)| !all.is_empty());
    let counts =
        list(counts.map(|(all, sort)| format!("{} of {} {sort}", answering(all), all.len())));
    let check = Check::ok("neighbours", format!("Peers that answer: {counts}."));
    let isolated = "Multicast gets through and other packets do not. Look for a firewall, for \
        client isolation on the access point, or for a VPN or cable that has the route to this subnet.";
    let fine = nearby.is_empty() || answering(nearby) > 0;
    (!counts.is_empty()).then(|| if fine { check } else { check.note(isolated) })
}

fn answering(
    at: SocketAddr,
    (round_trip, seen_at): (Duration, SocketAddr),
    own: &[Interface],
) -> Check {
    let seen = seen_at.ip();
    let nat = !seen.is_loopback() && own.iter().all(|interface| interface.ip != seen);
    let nat = nat.then(|| format!(" It sees this device behind a NAT, at {seen}."));
    let ms = round_trip.as_millis();
    Check::ok("address", format!("A peer answers at {at} in {ms} ms.{}", nat.unwrap_or_default()))
}

/// `found` has every address that was tried, and `named` those on the ticket.
fn ticket(named: &[Sounding], found: &[Sounding]) -> Check {
    let those = |all: &[Sounding], test: fn(&Sounding) -> bool| {
        list(all.iter().filter(|one| test(one)).map(|one| one.address))
    };
    let (members, others) =
        (those(found, |one| one.in_call), those(named, |one| one.reply.is_some()));
    if !members.is_empty() {
        return Check::ok("ticket", format!("The call answers at {members}."));
    }
    let message = match others.is_empty() {
        true => format!("Nothing answers at {}.", those(named, |_| true)),
        false => format!("A peer answers at {others}, but is not in that call."),
    };
    Check::ok("ticket", message).fail(Reason::Unreachable, STALE)
}
