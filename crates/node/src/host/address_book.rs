//! The file in which a home remembers where devices were met: one id and address a line. An
//! introducer has the word `via` for an id, and a second line with `carrier` if it carried.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use data_encoding::HEXLOWER;

use crate::{DeviceId, Disk, Folder, Location, Neighbours};

const FILE: &str = "neighbours";
const VIA: &str = "via ";
const CARRIER: &str = "carrier ";
/// News waits this long, so that its sync does not compete with those of the join that caused it.
const GATHER: Duration = Duration::from_secs(1);

/// A peer's neighbours, and its [`crate::Peer::known_carriers`].
pub(super) type Entries = (Neighbours, Vec<SocketAddr>);

/// Where the devices that `home` remembers were met, latest first. It takes no lock. The addresses
/// are only hints, so a line that makes no sense is left out.
pub fn remembered(home: impl Into<Location>) -> Vec<(DeviceId, SocketAddr)> {
    let entry = |line: &str| {
        let (device, address) = line.split_once(' ')?;
        let device = HEXLOWER.decode(device.as_bytes()).ok()?.try_into().ok()?;
        Some((DeviceId(device), address.parse().ok()?))
    };
    read(&home.into()).lines().filter_map(entry).take(Neighbours::MAX_MET).collect()
}

/// The introducers that `home` remembers, newest first.
pub(super) fn introducers(home: &Location) -> Vec<SocketAddr> {
    marked(home, VIA)
}

/// Those of the introducers that `home` remembers which carried when they last answered.
pub fn remembered_carriers(home: impl Into<Location>) -> Vec<SocketAddr> {
    marked(&home.into(), CARRIER)
}

fn marked(home: &Location, word: &str) -> Vec<SocketAddr> {
    let entry = |line: &str| line.strip_prefix(word)?.parse().ok();
    read(home).lines().filter_map(entry).take(Neighbours::MAX_INTRODUCERS).collect()
}

fn read(home: &Location) -> String {
    String::from_utf8_lossy(&home.join(FILE).read().unwrap_or_default()).into_owned()
}

/// Starts a thread that saves what it is sent. When the sender is dropped, it saves the rest and ends.
pub(super) fn keep(home: &Location) -> io::Result<(Sender<Entries>, JoinHandle<()>)> {
    let (mut folder, (sender, news)) = (Folder::open(home)?, mpsc::channel());
    let thread = thread::Builder::new().name("muster-addresses".into()).spawn(move || {
        while let Some((neighbours, carriers)) = gather(&news) {
            let lines = neighbours.met().iter().map(|(device, at)| format!("{device} {at}\n"));
            let lines =
                lines.chain(neighbours.introducers().iter().map(|at| format!("{VIA}{at}\n")));
            let lines = lines.chain(carriers.iter().map(|at| format!("{CARRIER}{at}\n")));
            // A full disk must not keep anybody from talking.
            let _ = folder.replace(FILE, lines.collect::<String>().as_bytes());
        }
    })?;
    Ok((sender, thread))
}

fn gather(news: &Receiver<Entries>) -> Option<Entries> {
    let (first, since) = (news.recv().ok()?, Instant::now());
    let later = || news.recv_timeout(GATHER.checked_sub(since.elapsed())?).ok();
    std::iter::from_fn(later).last().or(Some(first))
}
