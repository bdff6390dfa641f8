//! How another host reaches the first: it proves that it plays the same run, measures its clock,
//! and at the end hands in its records. All this blocks, so it happens on threads of its own.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use muster_node::{Digest, Time};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::conductor::Caller;
use super::framed::{encode, read_one};
use super::host::Site;
use super::layout::{Layout, listening};
use super::records::{RecordName, list};

/// Short, because a lost first packet is otherwise sent again only after a second.
const CONNECT_LIMIT: Duration = Duration::from_millis(500);
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
const PINGS: usize = 8;

/// What the first host's door lets in.
pub enum Visitor {
    /// A host that is ready for commands.
    Link(Caller, TcpStream),
    /// All the records of this host are now in the first host's folder.
    Records(usize),
}

/// The first host's answer to a greeting.
pub struct HostWelcome {
    /// The connection, ready to become a link.
    pub stream: TcpStream,
    /// Whether the run has begun.
    pub under_way: bool,
    /// The run's clock, on this host.
    pub clock: Clock,
    /// How far off that may be.
    pub error: Duration,
}

/// The first host plays something else.
#[derive(Debug, thiserror::Error)]
#[error(
    "the first host plays another run: every host needs the same scenario, seed, --hosts, --place \
     and --port, and must resolve the hosts' names alike"
)]
pub struct Mismatch;

#[derive(Serialize, Deserialize)]
enum Hello {
    Link(Caller),
    Records(usize),
}

/// Opens the first host's door, to the listed hosts only. `run` names what is played.
pub fn open(site: &Site, run: Digest, under_way: Arc<AtomicBool>) -> Result<Receiver<Visitor>> {
    let address = listening(site.layout.first_host());
    let door = TcpListener::bind(address).with_context(|| format!("cannot listen at {address}"))?;
    let (visits, inbox) = mpsc::channel();
    let site = site.clone();
    thread::spawn(move || {
        for stream in door.incoming().flatten() {
            let (site, visits, under_way) = (site.clone(), visits.clone(), under_way.clone());
            if stream.peer_addr().is_ok_and(|from| site.layout.admits(from.ip())) {
                // The caller sees the failure too, and reports it or tries again.
                let greet = move || answer(stream, &site, run, under_way.load(Ordering::Relaxed));
                thread::spawn(move || greet().is_ok_and(|visit| visits.send(visit).is_ok()));
            }
        }
    });
    Ok(inbox)
}

fn answer(mut stream: TcpStream, site: &Site, run: Digest, under_way: bool) -> Result<Visitor> {
    prepare(&stream)?;
    let (theirs, hello): (Digest, Hello) = read_one(&mut stream)?;
    stream.write_all(&encode(&(theirs == run).then_some(under_way)))?;
    let (Hello::Link(Caller { host, .. }) | Hello::Records(host)) = hello;
    ensure!(theirs == run && (1..site.layout.hosts()).contains(&host), Mismatch);
    if let Hello::Link(arrival) = hello {
        for _ in 0..PINGS {
            read_one::<()>(&mut stream)?;
            stream.write_all(&encode(&site.clock.now()))?;
        }
        return Ok(Visitor::Link(arrival, stream));
    }
    while let Some((name, length)) = read_one::<Option<(RecordName, u64)>>(&mut stream)? {
        ensure!(site.layout.host(name.peer) == host, "a record of another host's peer");
        // A record that is cut short would pass for that of a peer that died.
        let draft = site.records.join(format!("lab-incoming-{host}"));
        let copied = io::copy(&mut (&stream).take(length), &mut File::create(&draft)?)?;
        ensure!(copied == length, "the connection broke");
        fs::rename(draft, name.path(&site.records))?;
    }
    stream.write_all(&encode(&()))?;
    Ok(Visitor::Records(host))
}

/// Greets the first host, once.
pub fn greet(layout: &Layout, run: Digest, arrival: Caller) -> Result<HostWelcome> {
    let (mut stream, under_way) = knock(layout, run, Hello::Link(arrival))?;
    let mut ping = || -> Result<(Duration, Clock)> {
        let sent = muster_node::now();
        stream.write_all(&encode(&()))?;
        let theirs: Time = read_one(&mut stream)?;
        let one_way = (muster_node::now() - sent) / 2;
        Ok((one_way, Clock::showing(theirs, sent + one_way)))
    };
    let pings: Vec<_> = (0..PINGS).map(|_| ping()).collect::<Result<_>>()?;
    let (error, clock) =
        pings.into_iter().min_by_key(|(error, _)| *error).expect("there are pings");
    Ok(HostWelcome { stream, under_way, clock, error })
}

/// Copies this host's records to the first host.
pub fn hand_in(site: &Site, run: Digest, host: usize) -> Result<()> {
    let (mut stream, _) = knock(&site.layout, run, Hello::Records(host))?;
    for name in list(&site.records)? {
        let mut file = File::open(name.path(&site.records))?;
        stream.write_all(&encode(&Some((name, file.metadata()?.len()))))?;
        io::copy(&mut file, &mut stream)?;
    }
    stream.write_all(&encode(&None::<()>))?;
    Ok(read_one(&mut stream)?)
}

fn knock(layout: &Layout, run: Digest, hello: Hello) -> Result<(TcpStream, bool)> {
    let mut stream = TcpStream::connect_timeout(&layout.first_host(), CONNECT_LIMIT)?;
    prepare(&stream)?;
    stream.write_all(&encode(&(run, hello)))?;
    let under_way = read_one::<Option<bool>>(&mut stream)?.ok_or(Mismatch)?;
    Ok((stream, under_way))
}

fn prepare(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(ANSWER_LIMIT))?;
    stream.set_write_timeout(Some(ANSWER_LIMIT))
}
