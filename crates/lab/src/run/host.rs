//! Carries out the director's commands on the peers of one machine.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_node::Time;
use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::disk::PeerFolder;
use super::framed::{Framed, encode};
use super::layout::Layout;
use super::peer::{PeerInput, Setup};
use super::processes::Processes;
use super::records::RecordName;
use super::relay::Relay;
use super::wire::Harm;
use crate::dice;
use crate::director::{Directive, Stage};
use crate::orders::{Briefing, Dispatch};
use crate::record::{DiskState, PeerIndex};
use crate::report::RadioUse;

/// The longest sleep, so that signals and other hosts are attended to.
const TICK: Duration = Duration::from_millis(20);
/// The token of a stream that belongs to no peer.
const NO_PEER: u64 = u64::MAX;

/// One thread serves every peer, and does work only for those that have something to say.
pub struct Host {
    site: Site,
    // Before `slots`, so that the peers are killed before they see their streams close.
    processes: Processes,
    slots: BTreeMap<PeerIndex, HostedPeer>,
    epoll: Epoll,
    changes: File,
    relay: Option<Relay>,
    cpu_at_start: Option<Duration>,
    reports: VecDeque<HostReport>,
}

/// What the peers of one host share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    /// The run's seed.
    pub seed: u64,
    /// Where every peer is.
    pub layout: Layout,
    /// The run's clock.
    pub clock: Clock,
    /// What the scenario can do to the network.
    pub harm: Harm,
    /// Whether it has a power loss.
    pub loses_power: bool,
    /// Whether the peers count what they do.
    pub census: bool,
    /// The folder of records.
    pub records: PathBuf,
    /// The folder of homes.
    pub homes: PathBuf,
}

/// What a host tells the director.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostReport {
    /// From one life of one peer.
    Notice(PeerIndex, u32, Dispatch),
    /// The peer's process ended unasked.
    Crashed(PeerIndex),
    /// What was commanded for this peer at the first time was done only at the second.
    Late(PeerIndex, Time, Time),
    /// The user and system time of its peers during the scenario's duration.
    Cpu(Duration),
    /// The use of its radios in that time.
    Radios(Vec<RadioUse>),
    /// Its last report, with the memory of each peer in kB. They are all being killed.
    Finished(Vec<u64>),
}

/// One peer, over all its lives.
#[derive(Default)]
struct HostedPeer {
    stream: Option<Framed<UnixStream>>,
    life: u32,
    moves: usize,
    wall_offset: f64,
}

impl Host {
    /// A host with room for this many peers, and none running.
    pub fn new(site: Site, peers: usize, relay: Option<Relay>) -> Result<Self> {
        Ok(Self {
            processes: Processes::new(peers)?,
            slots: BTreeMap::new(),
            epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            changes: File::create(site.changes())?,
            relay,
            cpu_at_start: None,
            reports: VecDeque::new(),
            site,
        })
    }

    /// What its peers share.
    pub fn site(&self) -> &Site {
        &self.site
    }

    /// Does it, or starts to, without waiting.
    pub fn execute(&mut self, command: Directive) -> Result<()> {
        self.tell_radios(&command);
        match command {
            Directive::Start(briefing, disk) => self.start(briefing, disk)?,
            Directive::Order(peer, order) => self.send(peer, &PeerInput::Order(order)),
            Directive::Kill(peer) => self.kill(peer),
            Directive::PowerLoss(peer) => {
                self.kill(peer);
                let life = (peer as u64) << 32 | u64::from(self.slot(peer).life);
                let mut dice = dice::new(self.site.seed, "power loss", life);
                self.work_on_disk(peer, move |home| home.lose_power(&mut dice));
            }
            Directive::Snapshot(peer) => self.work_on_disk(peer, PeerFolder::snapshot),
            Directive::Pause(peer) => self.processes.set_stopped(peer, true),
            Directive::Resume(peer) => self.processes.set_stopped(peer, false),
            Directive::Move(peer) => {
                self.slot(peer).moves += 1;
                let address = self.site.layout.address(peer, self.slots[&peer].moves);
                self.send(peer, &PeerInput::Move(address));
            }
            Directive::Disk(peer, setting) => self.send(peer, &PeerInput::Disk(setting)),
            Directive::Clock(peer, offset) => {
                self.slot(peer).wall_offset = offset;
                self.send(peer, &PeerInput::Clock(offset));
            }
            // Each peer reads the log when it next sends, so a change wakes nobody.
            Directive::Network(change) => self.changes.write_all(&encode(&change))?,
            Directive::Steal(..) => anyhow::bail!("only `muster lab sim` can play a `steal` step"),
            Directive::Stage(stage) => self.enter(stage),
        }
        Ok(())
    }

    /// Also ends each [`Self::wait`] when `stream` has more to read, or room to write.
    pub fn watch(&self, stream: impl AsFd) -> Result<()> {
        self.watch_as(stream, NO_PEER)
    }

    /// Sleeps until there is a report or `until` has come, and never for long.
    pub fn wait(&mut self, until: Option<Time>) -> Result<()> {
        let limit = until.map_or(TICK, |until| TICK.min(until - self.site.clock.now()));
        let millis = if self.reports.is_empty() { limit.as_micros().div_ceil(1_000) } else { 0 };
        let mut events = [EpollEvent::empty(); 256];
        let ready = match self.epoll.wait(&mut events, millis as u16) {
            Err(Errno::EINTR) => 0,
            result => result?,
        };
        for event in events[..ready].iter().filter(|event| event.data() != NO_PEER) {
            let peer = event.data() as PeerIndex;
            if !self.listen_to(peer) {
                self.kill(peer);
                self.reports.push_back(HostReport::Crashed(peer));
            }
        }
        self.processes.check()
    }

    /// The next thing to tell the director.
    pub fn poll_report(&mut self) -> Option<HostReport> {
        self.reports.pop_front()
    }

    fn tell_radios(&mut self, command: &Directive) {
        let Some(mut ether) = self.relay.as_ref().map(Relay::ether) else { return };
        let (now, layout) = (self.site.clock.now(), &self.site.layout);
        let moves = |peer| self.slots.get(peer).map_or(0, |slot| slot.moves);
        match command {
            Directive::Start(Briefing { peer, .. }, _) => {
                ether.set_running(*peer, Some(layout.address(*peer, moves(peer))));
            }
            Directive::Kill(peer) | Directive::PowerLoss(peer) => ether.set_running(*peer, None),
            Directive::Move(peer) => ether.relocate(*peer, layout.address(*peer, moves(peer) + 1)),
            Directive::Network(change) => ether.apply(now, change),
            Directive::Stage(stage @ (Stage::Playing | Stage::Settling)) => {
                self.reports.push_back(HostReport::Radios(ether.enter(now, *stage)));
            }
            _ => {}
        }
    }

    fn start(&mut self, briefing: Briefing, disk: DiskState) -> Result<()> {
        let peer = briefing.peer;
        match disk {
            DiskState::Intact | DiskState::Copied => {}
            DiskState::Old => self.work_on_disk(peer, PeerFolder::roll_back),
            DiskState::Empty => self.work_on_disk(peer, PeerFolder::wipe),
        }
        let mut stream = Framed::new(self.processes.start(peer)?);
        self.watch_as(stream.stream(), peer as u64)?;
        let slot = self.slots.entry(peer).or_default();
        slot.life = briefing.life;
        stream.send(&Setup {
            parent: std::process::id(),
            site: self.site.clone(),
            address: self.site.layout.address(peer, slot.moves),
            wall_offset: slot.wall_offset,
            record: RecordName { peer, life: briefing.life }.path(&self.site.records),
            briefing,
        });
        slot.stream = Some(stream);
        Ok(())
    }

    fn kill(&mut self, peer: PeerIndex) {
        self.processes.kill(peer);
        self.listen_to(peer);
        self.slot(peer).stream = None;
    }

    fn enter(&mut self, stage: Stage) {
        match stage {
            Stage::Starting | Stage::Forming => {}
            Stage::Playing => self.cpu_at_start = Some(self.processes.cpu()),
            Stage::Settling => {
                let spent =
                    self.cpu_at_start.map(|start| self.processes.cpu().saturating_sub(start));
                self.reports.extend(spent.map(HostReport::Cpu));
            }
            Stage::Finished => {
                // Measuring hundreds takes seconds, in which they would drop the other hosts' peers.
                self.slots.keys().for_each(|&peer| self.processes.set_stopped(peer, true));
                self.reports.push_back(HostReport::Finished(self.processes.pss_kb()))
            }
        }
    }

    /// Returns false if the peer has closed its end.
    fn listen_to(&mut self, peer: PeerIndex) -> bool {
        let Some(HostedPeer { stream: Some(stream), life, .. }) = self.slots.get_mut(&peer) else {
            return true;
        };
        stream.flush();
        let (notices, open) = stream.receive();
        for notice in notices {
            match (notice, &self.relay) {
                (Dispatch::Groups(groups), Some(relay)) => relay.ether().set_groups(peer, groups),
                (Dispatch::Groups(_), None) => {}
                (notice, _) => self.reports.push_back(HostReport::Notice(peer, *life, notice)),
            }
        }
        open
    }

    fn send(&mut self, peer: PeerIndex, input: &PeerInput) {
        if let Some(stream) = &mut self.slot(peer).stream {
            stream.send(input);
        }
    }

    fn work_on_disk(
        &self,
        peer: PeerIndex,
        work: impl FnOnce(&PeerFolder) -> std::io::Result<()> + Send + 'static,
    ) {
        let home = self.site.home(peer);
        let job =
            move || work(&home).with_context(|| format!("cannot change {}", home.0.display()));
        self.processes.in_turn(peer, job);
    }

    fn watch_as(&self, stream: impl AsFd, token: u64) -> Result<()> {
        let flags = EpollFlags::EPOLLIN | EpollFlags::EPOLLOUT | EpollFlags::EPOLLET;
        Ok(self.epoll.add(stream, EpollEvent::new(flags, token))?)
    }

    fn slot(&mut self, peer: PeerIndex) -> &mut HostedPeer {
        self.slots.entry(peer).or_default()
    }
}

impl Site {
    /// Where `peer` keeps its files.
    pub fn home(&self, peer: PeerIndex) -> PeerFolder {
        PeerFolder(self.homes.join(format!("peer-{peer}")))
    }

    /// The log of changes to the network.
    pub fn changes(&self) -> PathBuf {
        self.records.join("lab-network")
    }
}

/// The one peer that a command concerns, or none if it concerns every host.
pub fn addressee(command: &Directive) -> Option<PeerIndex> {
    match command {
        Directive::Start(briefing, _) | Directive::Steal(briefing, _) => Some(briefing.peer),
        Directive::Order(peer, _)
        | Directive::Kill(peer)
        | Directive::PowerLoss(peer)
        | Directive::Snapshot(peer)
        | Directive::Pause(peer)
        | Directive::Resume(peer)
        | Directive::Move(peer)
        | Directive::Disk(peer, _)
        | Directive::Clock(peer, _) => Some(*peer),
        Directive::Network(_) | Directive::Stage(_) => None,
    }
}
