//! Where a person says that another device is.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use muster_node::DEFAULT_PORT;
use serde::{Deserialize, Serialize};

const EXPECTED: &str = "expected a device's address, such as 192.168.1.20, 192.168.1.20:7460 or \
    [fd00::1]:7460, or a name that this system can look up";
/// The longest name that DNS has.
const MAX_NAME: usize = 254;

/// An address or a name. Reading one asks no name server, which may be slow or down.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Via {
    Address(SocketAddr),
    Name { host: String, port: u16 },
}

impl FromStr for Via {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (host, port) = split(text, DEFAULT_PORT).filter(|it| it.1 != 0).ok_or(EXPECTED)?;
        let unscoped = host.split_once('%').map_or(host, |(ip, _)| ip);
        if let Ok(ip) = unscoped.parse::<IpAddr>() {
            return of_one_device((ip, port).into()).map(Self::Address).ok_or(EXPECTED);
        }
        // Digits alone are a mistyped address.
        let is_name = host.len() <= MAX_NAME
            && host.chars().all(|it| it.is_alphanumeric() || "-_.".contains(it))
            && host.chars().any(char::is_alphabetic);
        is_name.then(|| Self::Name { host: host.to_owned(), port }).ok_or(EXPECTED)
    }
}

impl fmt::Display for Via {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(f),
            Self::Name { host, .. } => host.fmt(f),
        }
    }
}

/// A host with or without its port, in brackets or not.
pub fn split(text: &str, port: u16) -> Option<(&str, u16)> {
    let text = text.trim();
    let has_port = text.contains("]:") || text.matches(':').count() == 1;
    let (host, port) = match text.rsplit_once(':').filter(|_| has_port) {
        Some((host, port)) => (host, port.parse().ok()?),
        None => (text, port),
    };
    Some((host.trim_matches(['[', ']']), port))
}

/// The address in its plain form, unless it is nobody's or a group's.
pub fn of_one_device(address: SocketAddr) -> Option<SocketAddr> {
    let ip = address.ip().to_canonical();
    (!ip.is_unspecified() && !ip.is_multicast()).then_some((ip, address.port()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_taken_as_people_type_it() {
        for (typed, meant) in [
            (" 192.0.2.7 ", "192.0.2.7:7460"),
            ("192.0.2.7:9", "192.0.2.7:9"),
            ("2001:DB8::7", "[2001:db8::7]:7460"),
            ("[2001:db8::7]", "[2001:db8::7]:7460"),
            ("[2001:db8::7]:9", "[2001:db8::7]:9"),
            ("fe80::7%lo", "[fe80::7]:7460"),
            ("[fe80::7%lo]:9", "[fe80::7]:9"),
            ("::ffff:192.0.2.7", "192.0.2.7:7460"),
        ] {
            assert_eq!(typed.parse(), Ok(Via::Address(meant.parse().unwrap())), "{typed}");
        }
        for typed in ["0.0.0.0", "[::]:7460", "192.0.2.7:0", "192.0.2.7:70000", "224.0.0.251"] {
            assert!(typed.parse::<Via>().is_err(), "{typed}");
        }
    }

    #[test]
    fn a_mistyped_address_does_not_pass_for_a_name() {
        assert_eq!(" hq.test:9".parse(), Ok(Via::Name { host: "hq.test".into(), port: 9 }));
        for typed in ["192.0.2", "192.0.2.300", "2001:db8:7", "http://hq.test", "hq test", ":9"] {
            assert!(typed.parse::<Via>().is_err(), "{typed}");
        }
    }
}
