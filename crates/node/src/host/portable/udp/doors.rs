//! A carrier's socket at each of its addresses, by which it answers whoever has come in there.
//!
//! A client's NAT lets in only what comes from the address that it sent to, and a phone or a VPN may
//! take the default route at any time. A plain socket can choose its source only by being bound to it.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use super::Outlet;
use crate::Time;
use crate::host::groups::SendFrom;

/// So many callers are remembered. Past that, those that have been silent for [`IDLE`] make room,
/// and the rest are answered by the default route.
const MAX_CALLERS: usize = 32_768;
const IDLE: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Doors {
    open: Vec<(SendFrom, Outlet)>,
    /// Where each has last come in, and when.
    callers: HashMap<SocketAddr, (SendFrom, Time)>,
    swept_at: Time,
}

impl Doors {
    /// Who comes to an address whose socket cannot be opened is answered by the default route.
    pub fn follow(&mut self, sources: &[SendFrom], open: impl Fn(SendFrom) -> io::Result<Outlet>) {
        self.open.retain(|(source, _)| sources.contains(source));
        for source in sources {
            if self.open.iter().all(|(other, _)| other != source) {
                self.open.extend(open(*source).map(|outlet| (*source, outlet)));
            }
        }
    }

    pub fn read(&mut self, now: Time, each: &mut impl FnMut(SocketAddr, &mut [u8])) {
        if self.callers.len() == MAX_CALLERS && now - self.swept_at >= SWEEP_EVERY {
            self.swept_at = now;
            self.callers.retain(|_, (_, at)| now - *at < IDLE);
        }
        for (source, outlet) in &self.open {
            outlet.socket.read(&mut |from, datagram| {
                if self.callers.len() < MAX_CALLERS || self.callers.contains_key(&from) {
                    self.callers.insert(from, (*source, now));
                }
                each(from, datagram);
            });
        }
    }

    pub fn toward(&mut self, to: SocketAddr) -> Option<&mut Outlet> {
        let (source, _) = self.callers.get(&to)?;
        self.open.iter_mut().find(|(other, _)| other == source).map(|(_, outlet)| outlet)
    }

    /// Leaves the choice to the system, since that is known to lead to `caller`.
    pub fn forget(&mut self, caller: SocketAddr) {
        self.callers.remove(&caller);
    }
}
