//! Tickets: all that a newcomer needs, short enough for a text message.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use data_encoding::BASE32_NOPAD;
use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation, Random, wire};
use muster_consensus::Link;
pub(crate) use muster_consensus::Print;
use muster_keys::Holder;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{View, ViewNumber};

const PREFIX: &str = "MUSTER";
const VERSION: u8 = b'8';
/// One text message.
const MAX_CHARS: usize = 160;
/// Two, for a host on so many networks that one cannot name them all.
const LONGEST: usize = 306;
const CHECK_BYTES: usize = 3;

/// An invitation to one call. Whoever holds it may ask to join, so it is a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) branch_id: BranchId,
    pub(crate) secret: TicketSecret,
    /// The issuer's view: it dates a request without a round trip.
    pub(crate) issued: ViewNumber,
    /// Whether the call asks its people about newcomers, so that to hold a ticket proves little.
    pub(crate) asks: bool,
    /// The view before that, which a majority holds even if the issuer's died with it.
    view: Print,
    /// The issuer's incarnation. Its key is never saved, so no disk can speak for the issuer.
    incarnation: Print,
    /// The issuer's device, which may lead on to a successor.
    device: IssuerMark,
    /// Only hints: whoever answers there must prove what it says.
    places: Vec<TicketAddress>,
}

/// How a ticket names the device that gave it out.
pub(crate) type IssuerMark = [u8; 7];

/// That, with the ticket's public half, so that anybody can test a device against it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Giver {
    ticket: DeviceId,
    pub mark: IssuerMark,
}

/// An address. Its port is left out if the one before has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum TicketAddress {
    V4(Ipv4Addr),
    V6(Ipv6Addr),
    V4At(Ipv4Addr, [u8; 2]),
    V6At(Ipv6Addr, [u8; 2]),
    /// The second half of an IPv6 address on the same network as the last one.
    Near([u8; 8]),
    NearAt([u8; 8], [u8; 2]),
}

/// The private half of an open ticket. The default opens nothing.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TicketSecret([u8; 16]);

/// Why some text is not a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    /// No ticket starts anywhere in the text.
    #[error("this is not a ticket: a ticket starts with \"muster8\"")]
    Missing,
    /// The checksum fails.
    #[error("the ticket is damaged or cut short: ask for it again")]
    Damaged,
    /// Made by an incompatible release.
    #[error("the ticket was made by another version of Muster")]
    Version,
}

impl Ticket {
    /// Leads to as many of `addresses` as fit, in order. `issued` is the issuer's view, with its
    /// [`View::print`].
    pub(crate) fn new(
        branch_id: BranchId,
        secret: TicketSecret,
        (device, incarnation): Holder,
        (issued, view): (ViewNumber, Print),
        addresses: impl IntoIterator<Item = SocketAddr>,
    ) -> Self {
        let (device, incarnation, places) =
            (mark(&secret.key().device(), &device), start(&incarnation.0), Vec::new());
        let mut ticket =
            Self { branch_id, secret, issued, asks: false, view, incarnation, device, places };
        ticket.lead_to(addresses, MAX_CHARS);
        ticket
    }

    /// Makes sure that it names all of `ways_in`, since only its reader knows which one is of use.
    /// It keeps its best address, and as many others as then fit.
    pub fn with_each(mut self, ways_in: &[SocketAddr]) -> Self {
        let named: Vec<_> = self.addresses().collect();
        if ways_in.iter().any(|way| !named.contains(way)) {
            self.places.clear();
            self.lead_to(named.iter().take(1).chain(ways_in).copied(), LONGEST);
            self.lead_to(named, MAX_CHARS);
        }
        self
    }

    /// The same ticket, which leads to `address` first.
    pub(crate) fn via(&self, address: SocketAddr) -> Self {
        let mut ticket = Self { places: Vec::new(), ..self.clone() };
        ticket.lead_to([address].into_iter().chain(self.addresses()), LONGEST);
        ticket
    }

    /// Whether a chain that fails to prove itself by one would fail by the `other`.
    pub(crate) fn vouches_like(&self, other: &Self) -> bool {
        (self.issued, self.view, self.incarnation) == (other.issued, other.view, other.incarnation)
    }

    /// Adds those that are new, until one would make it longer than `limit`.
    fn lead_to(&mut self, addresses: impl IntoIterator<Item = SocketAddr>, limit: usize) {
        for address in addresses {
            if self.addresses().any(|named| named == address) {
                continue;
            }
            let same_port = self.addresses().last().is_some_and(|it| it.port() == address.port());
            let port = address.port().to_be_bytes();
            let last = self.addresses().filter_map(|it| match it.ip() {
                IpAddr::V6(ip) => Some(halves(ip).0),
                IpAddr::V4(_) => None,
            });
            let network = last.last();
            let is_near = |ip| Some(halves(ip).0) == network;
            self.places.push(match (address.ip(), same_port) {
                (IpAddr::V6(ip), true) if is_near(ip) => TicketAddress::Near(halves(ip).1),
                (IpAddr::V6(ip), false) if is_near(ip) => TicketAddress::NearAt(halves(ip).1, port),
                (IpAddr::V4(ip), true) => TicketAddress::V4(ip),
                (IpAddr::V6(ip), true) => TicketAddress::V6(ip),
                (IpAddr::V4(ip), false) => TicketAddress::V4At(ip, port),
                (IpAddr::V6(ip), false) => TicketAddress::V6At(ip, port),
            });
            if self.to_string().len() > limit {
                self.places.pop();
                break;
            }
        }
    }

    /// The same way in, for one who believes only what follows from this view, and no issuer's word.
    pub(crate) fn proven_from(self, issued: ViewNumber, view: Print) -> Self {
        Self { issued, view, incarnation: Print::default(), ..self }
    }

    /// The call that it admits to.
    pub fn branch_id(&self) -> BranchId {
        self.branch_id
    }

    /// Where it leads.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + '_ {
        self.places.iter().scan((0, [0; 2]), |(network, port), place| {
            let near = |host| Ipv6Addr::from_bits(*network | u128::from(u64::from_be_bytes(host)));
            let ip: IpAddr;
            (ip, *port) = match *place {
                TicketAddress::V4(ip) => (ip.into(), *port),
                TicketAddress::V6(ip) => (ip.into(), *port),
                TicketAddress::V4At(ip, port) => (ip.into(), port),
                TicketAddress::V6At(ip, port) => (ip.into(), port),
                TicketAddress::Near(host) => (near(host).into(), *port),
                TicketAddress::NearAt(host, port) => (near(host).into(), port),
            };
            if let IpAddr::V6(ip) = ip {
                *network = halves(ip).0;
            }
            Some(SocketAddr::new(ip, u16::from_be_bytes(*port)))
        })
    }

    /// A ticket that leads to the same members, but that the call never opened.
    pub fn counterfeit(&self, random: &mut Random) -> Self {
        Self { secret: TicketSecret::new(random), ..self.clone() }
    }

    /// The number of the view that it [`Self::names`].
    pub(crate) fn named(&self) -> ViewNumber {
        ViewNumber(self.issued.0.saturating_sub(1).max(1))
    }

    pub(crate) fn names(&self, view: &View) -> bool {
        view.number == self.named() && view.hash().0.starts_with(&self.view)
    }

    /// How its issuer's incarnation begins.
    pub(crate) fn issuer(&self) -> Print {
        self.incarnation
    }

    pub(crate) fn is_from(&self, incarnation: &Incarnation) -> bool {
        incarnation.0.starts_with(&self.incarnation)
    }

    pub(crate) fn is_by(&self, device: &DeviceId) -> bool {
        mark(&self.secret.key().device(), device) == self.device
    }

    /// Who has given it out, if it admits anybody.
    pub(crate) fn inviter(&self) -> Option<Giver> {
        let admits = self.secret != TicketSecret::default();
        admits.then(|| Giver { ticket: self.secret.key().device(), mark: self.device })
    }

    pub(crate) fn leads_to(&self, address: SocketAddr) -> bool {
        self.addresses().any(|it| (it.ip(), it.port()) == (address.ip(), address.port()))
    }

    fn from_base32(text: &[u8]) -> Option<Self> {
        let bytes = Zeroizing::new(BASE32_NOPAD.decode(text).ok()?);
        let (body, check) = bytes.split_last_chunk()?;
        (*check == checksum(body)).then(|| wire::decode(body))?
    }

    /// Leads to the same call, and opens nothing.
    pub(crate) fn without_secret(&self) -> Self {
        Self { secret: Default::default(), ..self.clone() }
    }
}

impl Giver {
    pub fn new(ticket: DeviceId, mark: IssuerMark) -> Self {
        Self { ticket, mark }
    }

    pub fn ticket(&self) -> DeviceId {
        self.ticket
    }

    pub fn is_open_in(&self, view: &View) -> bool {
        view.tickets.contains(&self.ticket)
    }

    /// The invitation, with its host if `view` remembers that.
    pub fn link_in(&self, view: &View) -> Link {
        let host = view.remembered().find(|it| mark(&self.ticket, it) == self.mark);
        Link::new((&self.ticket).into(), host.as_ref().map(Into::into))
    }
}

/// The gate of the ticket with this `public` half.
pub(crate) fn ticket_gate(public: &DeviceId) -> BranchId {
    BranchId(start(&Digest::of("muster ticket gate", public).0))
}

/// How the ticket with this `public` half names its issuer. There is room for few bytes, so they depend
/// on the ticket: no key can be made to fit in advance. A door can check them without its secret.
pub(crate) fn mark(public: &DeviceId, issuer: &DeviceId) -> IssuerMark {
    start(&Digest::of("muster ticket issuer", &(public, issuer)).0)
}

fn checksum(body: &[u8]) -> [u8; CHECK_BYTES] {
    start(&Digest::of("muster ticket check", body).0)
}

/// An address's network, in place, and its host.
fn halves(ip: Ipv6Addr) -> (u128, [u8; 8]) {
    (ip.to_bits() >> 64 << 64, (ip.to_bits() as u64).to_be_bytes())
}

fn start<const N: usize>(bytes: &[u8; 32]) -> [u8; N] {
    std::array::from_fn(|at| bytes[at])
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Zeroizing::new(wire::encode(self));
        let check = checksum(&bytes);
        bytes.extend(check);
        let text = format!("{PREFIX}{}{}", char::from(VERSION), BASE32_NOPAD.encode(&bytes));
        f.write_str(&text.to_ascii_lowercase())
    }
}

/// Finds the ticket in a message. Letter case, line breaks, quote marks and the words around it do
/// not matter: the checksum tells where it ends.
impl FromStr for Ticket {
    type Err = TicketError;

    fn from_str(text: &str) -> Result<Self, TicketError> {
        let letters: String = text.chars().filter(char::is_ascii_alphanumeric).collect();
        let letters = letters.to_ascii_uppercase();
        let mut error = TicketError::Missing;
        for (at, _) in letters.match_indices(PREFIX).take(16) {
            match &letters.as_bytes()[at + PREFIX.len()..] {
                [VERSION, rest @ ..] => {
                    let mut ends = 1..=rest.len().min(LONGEST);
                    match ends.find_map(|end| Self::from_base32(&rest[..end])) {
                        Some(ticket) => return Ok(ticket),
                        None => error = TicketError::Damaged,
                    }
                }
                [b'1'..=b'9', ..] if error == TicketError::Missing => error = TicketError::Version,
                _ => {}
            }
        }
        Err(error)
    }
}

impl TicketSecret {
    pub fn new(random: &mut Random) -> Self {
        Self(random.bytes())
    }

    /// The signing key whose public half views list.
    pub fn key(&self) -> Identity {
        Identity::from_seed(&Digest::of("muster ticket key", &self.0).0)
    }
}

impl Drop for TicketSecret {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.0);
    }
}

impl fmt::Debug for TicketSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TicketSecret")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_mark_names_a_ticket_s_issuer() {
        let (issuer, other) = (DeviceId([7; 32]), DeviceId([8; 32]));
        let secret = TicketSecret::new(&mut muster_base::Random::from_seed([1; 32]));
        let (holder, issued) = ((issuer, Incarnation([9; 32])), (ViewNumber(1), Print::default()));
        let ticket = Ticket::new(BranchId([1; 16]), secret, holder, issued, []);
        assert!(ticket.is_by(&issuer) && !ticket.is_by(&other));
        assert!(!Ticket { device: start(&issuer.0), ..ticket }.is_by(&issuer));
    }
}
