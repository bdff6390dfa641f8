//! `muster lab peer`: the shipped driver, with an actor for its person and a faulty socket and disk.
//!
//! The lab's fault hooks and its sight of keys are switched on here and nowhere else.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use anyhow::{Context as _, Result, ensure};
use muster_node::{
    Action, App, BranchId, Config, Context, Driver, Peer, Store, Time, Transmit, fresh_random,
};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};

use super::census::PeerCensus;
use super::disk::FaultyDisk;
use super::framed::{Framed, read_one};
use super::host::Site;
use super::layout::listening;
use super::wall_clock::offset_wall_clock;
use super::wire::{Controls, Wire};
use crate::actor::Actor;
use crate::dice;
use crate::orders::{Briefing, DiskSetting, Dispatch, Order};
use crate::record::RecordFile;

/// The first message on a peer's standard input.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    /// The lab's process id.
    pub parent: u32,
    /// What all peers of the host share.
    pub site: Site,
    /// What the director says.
    pub briefing: Briefing,
    /// Where the peer is.
    pub address: SocketAddr,
    /// How many seconds its wall clock is off.
    pub wall_offset: f64,
    /// The file of this life's record.
    pub record: PathBuf,
}

/// Every later message.
#[derive(Serialize, Deserialize)]
pub enum PeerInput {
    /// For the actor.
    Order(Order),
    /// A new address.
    Move(SocketAddr),
    /// How the disk behaves from now on.
    Disk(DiskSetting),
    /// How many seconds the wall clock is off from now on.
    Clock(f64),
}

/// Runs until it is killed, which the kernel sees to if the lab dies first.
pub fn main() -> Result<()> {
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    prctl::set_name(c"muster")?;
    let mut lab = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let setup: Setup = read_one(&mut lab).context("only `muster lab run` can start a lab peer")?;
    ensure!(std::os::unix::process::parent_id() == setup.parent, "the lab has gone");
    lab.set_nonblocking(true)?;
    let peer = setup.briefing.peer;
    live(setup, Framed::new(lab)).with_context(|| format!("peer {peer}"))
}

fn live(setup: Setup, lab: Framed<UnixStream>) -> Result<()> {
    let Setup { site, briefing, address, .. } = setup;
    if setup.wall_offset != 0.0 {
        offset_wall_clock(setup.wall_offset)?;
    }
    let record = RecordFile::create(&setup.record).context("cannot start its record")?;
    let life = (briefing.peer as u64) << 32 | u64::from(briefing.life);
    let dice = dice::new(briefing.seed, "wire", life);
    let wire = Wire::new((bind(address)?, address), briefing.peer, &site, dice)?;

    let disk = Arc::new(Mutex::new(briefing.disk));
    let folder = FaultyDisk::open(&site.home(briefing.peer), disk.clone(), site.loses_power);
    let mut store = Store::new(folder.context("cannot open its home")?);
    let mut peer = Peer::new(Config { random: fresh_random(), ..briefing.config(address) });
    peer.set_place(briefing.place());
    peer.set_site(Time::default(), briefing.site);
    let now = site.clock.now();
    store.restore(&mut peer, now)?;

    let actor = Actor::new(now, &briefing, &mut peer, record);
    let census = site.census.then(|| PeerCensus::begin(now, &setup.record)).transpose()?;
    let mut app = LabPeer { actor, census, lab, site, wire: wire.controls(), disk };
    app.pass_on();
    Driver::new(peer, wire, store, app)?.run()?;
    Ok(())
}

fn bind(address: SocketAddr) -> Result<muster_node::Port> {
    muster_node::bind(listening(address)).with_context(|| format!("cannot listen at {address}"))
}

struct LabPeer {
    actor: Actor<RecordFile>,
    census: Option<PeerCensus>,
    lab: Framed<UnixStream>,
    site: Site,
    wire: Rc<Controls>,
    disk: Arc<Mutex<DiskSetting>>,
}

impl LabPeer {
    /// Follows whatever the actor was given.
    fn pass_on(&mut self) {
        while let Some(notice) = self.actor.poll_notice() {
            self.lab.send(&notice);
        }
        // Only a lab that has fallen far behind leaves anything here. Every heartbeat tries again.
        self.lab.flush();
        self.wire.deaf.set(!self.actor.lets_in());
    }
}

impl App for LabPeer {
    fn now(&self, machine: Time) -> Time {
        self.site.clock.at(machine)
    }

    fn permits(&mut self, cx: &mut Context, action: &Action) -> bool {
        self.census.iter_mut().for_each(|it| it.count(cx.now, action));
        self.actor.handle_action(cx.now, cx.peer, action);
        self.pass_on();
        match (action, self.actor.audience()) {
            // The batch holds what was sent before the moment too, so this goes beside it.
            (Action::Send(Transmit { to, bytes }), Some(audience)) => {
                let transmit = Transmit { to: *to, bytes: bytes.clone() };
                self.wire.narrowed.borrow_mut().push((transmit, audience.to_vec()));
            }
            (Action::Groups(groups), _) => self.lab.send(&Dispatch::Groups(groups.clone())),
            _ => return true,
        }
        false
    }

    fn handle_action(&mut self, _: &mut Context, _: Action) {}

    fn poll_timeout(&self) -> Option<Time> {
        self.actor.poll_timeout().into_iter().chain(self.actor.poll_review()).min()
    }

    fn handle_timeout(&mut self, cx: &mut Context) {
        self.actor.handle_timeout(cx.now, cx.peer);
        self.pass_on();
    }

    fn frames_wanted_at(&self, now: Time) -> Option<Time> {
        Some(self.actor.next_beat(now))
    }

    fn input(&self) -> Option<BorrowedFd<'_>> {
        Some(self.lab.stream().as_fd())
    }

    fn handle_input(&mut self, cx: &mut Context) {
        let (inputs, open) = self.lab.receive();
        for input in inputs {
            match input {
                PeerInput::Order(order) => self.actor.handle_order(cx.now, cx.peer, order),
                PeerInput::Move(address) => {
                    let socket = bind(address).expect("the lab's ports are free");
                    self.wire.next_socket.set(Some((socket, address)));
                    self.actor.handle_moved(address);
                }
                PeerInput::Disk(setting) => {
                    *self.disk.lock().expect("nothing panics with it") = setting
                }
                PeerInput::Clock(offset) => {
                    offset_wall_clock(offset).expect("the lab has given it the shim")
                }
            }
        }
        self.pass_on();
        if !open {
            cx.stop();
        }
    }

    fn handle_saved(&mut self, cx: &mut Context, branch_id: BranchId, result: &io::Result<()>) {
        self.actor.handle_saved(cx.now, branch_id, result.is_ok());
    }

    fn handle_notes_saved(&mut self, cx: &mut Context, result: &io::Result<()>) {
        self.actor.handle_notes_saved(cx.now, result.is_ok());
    }
}
