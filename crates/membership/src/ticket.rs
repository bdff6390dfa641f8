//! Tickets: all that a newcomer needs, short enough for a text message.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use data_encoding::BASE32_NOPAD;
use muster_link::{CallId, DeviceId, Digest, Identity, Random, wire};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::ViewNumber;

const PREFIX: &str = "MUSTER";
const VERSION: u8 = b'1';
const MAX_CHARS: usize = 160;
const CHECK_BYTES: usize = 3;

/// An invitation to one call. Whoever holds it may ask to join, so it is a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) call: CallId,
    pub(crate) secret: TicketSecret,
    /// The issuer's view: it dates a request without a round trip.
    pub(crate) issued: ViewNumber,
    /// Whether the call asks its people about newcomers, so that to hold a ticket proves little.
    pub(crate) asks: bool,
    pub(crate) contacts: Vec<Contact>,
}

/// A member that a ticket names. A newcomer believes nobody else about who is in the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contact {
    fingerprint: [u8; 7],
    ip: IpAddr,
    port: [u8; 2],
}

/// The private half of an open ticket. The default opens nothing.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TicketSecret([u8; 16]);

/// Why some text is not a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    /// No ticket starts anywhere in the text.
    #[error("this is not a ticket: a ticket starts with \"muster1\"")]
    Missing,
    /// The checksum fails.
    #[error("the ticket is damaged or cut short: ask for it again")]
    Damaged,
    /// Made by an incompatible release.
    #[error("the ticket was made by another version of Muster")]
    Version,
}

impl Ticket {
    /// Names as many of `contacts` as fit, in order.
    pub(crate) fn new(
        call: CallId,
        secret: TicketSecret,
        issued: ViewNumber,
        contacts: impl IntoIterator<Item = Contact>,
    ) -> Self {
        let mut ticket = Self { call, secret, issued, asks: false, contacts: Vec::new() };
        for contact in contacts {
            ticket.contacts.push(contact);
            if ticket.to_string().len() > MAX_CHARS {
                ticket.contacts.pop();
                break;
            }
        }
        ticket
    }

    /// The call that it admits to.
    pub fn call(&self) -> CallId {
        self.call
    }

    /// Where it leads.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + '_ {
        self.contacts
            .iter()
            .map(|contact| SocketAddr::new(contact.ip, u16::from_be_bytes(contact.port)))
    }

    /// A ticket that leads to the same members, but that the call never opened.
    pub fn counterfeit(&self, random: &mut Random) -> Self {
        Self { secret: TicketSecret::new(random), ..self.clone() }
    }

    pub(crate) fn names(&self, device: &DeviceId) -> bool {
        self.contacts.iter().any(|contact| device.0.starts_with(&contact.fingerprint))
    }

    fn from_base32(text: &[u8]) -> Option<Self> {
        let bytes = Zeroizing::new(BASE32_NOPAD.decode(text).ok()?);
        let (body, check) = bytes.split_last_chunk()?;
        (*check == checksum(body)).then(|| wire::decode(body))?
    }
}

fn checksum(body: &[u8]) -> [u8; CHECK_BYTES] {
    *Digest::of("muster ticket check", body).0.first_chunk().expect("a digest is longer")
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
                    let mut ends = 1..=rest.len().min(MAX_CHARS);
                    match ends.find_map(|end| Self::from_base32(&rest[..end])) {
                        Some(ticket) => return Ok(ticket),
                        None => error = TicketError::Damaged,
                    }
                }
                [b'2'..=b'9', ..] if error == TicketError::Missing => error = TicketError::Version,
                _ => {}
            }
        }
        Err(error)
    }
}

impl Contact {
    pub fn new(device: &DeviceId, address: SocketAddr) -> Self {
        Self {
            fingerprint: *device.0.first_chunk().expect("a device id is longer"),
            ip: address.ip(),
            port: address.port().to_be_bytes(),
        }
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
