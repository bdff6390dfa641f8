//! Which interface leads to an IPv6 link-local address.
//!
//! An interface's number means nothing on another host, or after a restart. So the protocol never
//! sees one: tickets, hints and records hold bare addresses, and the socket puts the number back.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use muster_net::is_link_local;

use crate::{Time, Transmit, interfaces};

/// Past this many, all are forgotten and learned again.
const MAX_HEARD: usize = 2_048;
/// For how long the list of interfaces is believed, and the one on which an address was heard.
const FRESH_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Scopes {
    heard: BTreeMap<Ipv6Addr, (u32, Time)>,
    all: Vec<u32>,
    listed_at: Option<Time>,
}

impl Scopes {
    /// Notes the interface of a source address, and gives the address without it.
    pub fn strip(&mut self, now: Time, from: SocketAddr) -> SocketAddr {
        if let SocketAddr::V6(from) = from
            && from.scope_id() != 0
        {
            if self.heard.len() >= MAX_HEARD {
                self.heard.clear();
            }
            self.heard.insert(*from.ip(), (from.scope_id(), now));
        }
        SocketAddr::new(from.ip(), from.port())
    }

    /// Gives each link-local destination the interface on which it was just heard. One that was not
    /// gets a copy on every interface.
    pub fn restore(&mut self, now: Time, batch: &mut Vec<Transmit>) {
        if !batch.iter().any(|one| is_link_local(one.to.ip())) {
            return;
        }
        for Transmit { to, bytes } in std::mem::take(batch) {
            match to {
                SocketAddr::V6(to) if to.ip().is_unicast_link_local() => {
                    batch.extend(self.leading_to(now, to.ip()).iter().map(|scope| Transmit {
                        to: SocketAddrV6::new(*to.ip(), to.port(), 0, *scope).into(),
                        bytes: bytes.clone(),
                    }));
                }
                _ => batch.push(Transmit { to, bytes }),
            }
        }
    }

    fn leading_to(&mut self, now: Time, ip: &Ipv6Addr) -> &[u32] {
        if let Some((scope, _)) = self.heard.get(ip).filter(|(_, at)| now - *at < FRESH_FOR) {
            return std::slice::from_ref(scope);
        }
        if self.listed_at.is_none_or(|at| now - at >= FRESH_FOR) {
            let found = interfaces(Ipv6Addr::UNSPECIFIED.into());
            let linked = found.iter().filter(|one| is_link_local(one.ip));
            self.all = linked.map(|one| one.index).collect();
            self.all.sort();
            self.all.dedup();
            self.listed_at = Some(now);
        }
        &self.all
    }
}
