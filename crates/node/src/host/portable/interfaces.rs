//! This host's addresses, and word of when they change. Nothing is sent to find out.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::task::{Wake, Waker};
use std::time::Duration;

use crate::host::interface::usable;
use crate::{Interface, InterfaceWatch};

/// The library tells of addresses. An interface that loses its carrier may keep them.
const LOOK_EVERY: Duration = Duration::from_secs(2);

pub fn list(bound: IpAddr) -> io::Result<Vec<Interface>> {
    let all = Vec::from_iter(netdev::interfaces());
    if all.is_empty() {
        // Every host has loopback, and the library gives no errors.
        return Err(io::Error::other("the system's interfaces cannot be listed"));
    }
    let addresses = all.iter().filter(|one| one.is_running()).flat_map(|one| {
        one.ip_addrs_with_prefix().into_iter().map(|net| Interface {
            name: one.friendly_name.clone().unwrap_or_else(|| one.name.clone()),
            ip: net.addr(),
            mask: net.netmask(),
            index: one.index,
            shared: one.is_multicast() && !one.is_point_to_point(),
        })
    });
    Ok(usable(bound, addresses))
}

pub struct Watch {
    bell: Waker,
    rings: Receiver<()>,
    _changes: netwatcher::WatchHandle,
}

struct Bell(SyncSender<()>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        // It fails only when the bell is already ringing.
        let _ = self.0.try_send(());
    }
}

impl Watch {
    pub fn start() -> io::Result<Self> {
        let (ring, rings) = mpsc::sync_channel(1);
        let bell = Waker::from(Arc::new(Bell(ring)));
        let news = bell.clone();
        let changes = netwatcher::watch_interfaces_with_callback(move |_| news.wake_by_ref());
        Ok(Self { bell, rings, _changes: changes.map_err(io::Error::other)? })
    }
}

impl InterfaceWatch for Watch {
    fn bell(&self) -> Waker {
        self.bell.clone()
    }

    fn wait(&mut self, limit: Option<Duration>) -> io::Result<()> {
        let _ = self.rings.recv_timeout(limit.unwrap_or(LOOK_EVERY).min(LOOK_EVERY));
        Ok(())
    }
}
