//! One simulated machine: its disk, and the process that runs on it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use muster_node::{Action, Card, Context, Disk, DiskJob, Peer, Store, Time, Write};
use muster_session::session::Session;
use rand::RngExt;

use super::disk::SimDisk;
use crate::actor::Actor;
use crate::dice::Dice;
use crate::orders::{Briefing, DiskSetting, Dispatch, Order};
use crate::record::{DiskState, LifeRecord, PeerIndex};

/// A sync on a good disk, in microseconds.
const QUICK_SYNC_US: std::ops::Range<u64> = 200..1_000;
/// Linux's default receive buffer, and what it charges for a datagram beside the payload.
const SOCKET_BUFFER: usize = 212_992;
const DATAGRAM_OVERHEAD: usize = 768;
/// The most changes that the store makes for one write.
const CHANGES_PER_WRITE: usize = 5;
/// A timer that is already due fires this much later, so that a spinning peer lets time pass.
const SPIN: Duration = Duration::from_micros(20);
const MAX_SPINS: u32 = 1_000;

pub(super) struct SimHost {
    pub address: SocketAddr,
    /// Only in a test, since the checker knows a peer by the key that the seed gives it.
    pub card: Option<Card>,
    pub kind: muster_node::Kind,
    /// Only in a test: fewer seats than a call has.
    pub seats: Option<usize>,
    pub is_heedless: bool,
    /// When its latest life began.
    pub started_at: Time,
    process: Option<Box<SimProcess>>,
    store: Store<SimDisk>,
    sync: Duration,
    snapshot: SimDisk,
    dice: Dice,
    records: Vec<LifeRecord>,
    pub failure: Option<String>,
}

struct SimProcess {
    index: PeerIndex,
    peer: Peer,
    actor: Actor<Vec<u8>>,
    /// One at a time, each with the time at which it ends.
    writes: VecDeque<(Time, DiskJob)>,
    alarm: Option<Time>,
    spins: u32,
    /// What waits while it is paused.
    backlog: Option<Unread>,
}

#[derive(Default)]
struct Unread {
    inputs: Vec<SimInput>,
    buffered: usize,
}

pub(super) enum SimInput {
    Datagram(SocketAddr, Vec<u8>),
    Order(Order),
    Alarm,
    /// Whether what follows has waited through a long pause.
    Backlog(bool),
    /// The host has a new address.
    Moved,
}

impl SimHost {
    pub fn new(address: SocketAddr, dice: Dice) -> Self {
        let (started_at, sync, snapshot, records, failure) = Default::default();
        let store = Store::new(SimDisk::default());
        Self {
            address,
            card: None,
            kind: muster_node::Kind::Person,
            seats: None,
            is_heedless: false,
            started_at,
            process: None,
            store,
            sync,
            snapshot,
            dice,
            records,
            failure,
        }
    }

    pub fn start(&mut self, now: Time, briefing: &Briefing, disk: DiskState) {
        self.store = Store::new(match disk {
            DiskState::Intact | DiskState::Copied => std::mem::take(self.store.disk()),
            DiskState::Old => self.snapshot.clone(),
            DiskState::Empty => SimDisk::default(),
        });
        self.started_at = now;
        self.store.disk().fuse = None;
        self.set_disk(now, briefing.disk);
        let mut config = briefing.config(self.address);
        (config.kind, config.probe.seats) = (self.kind, self.seats);
        config.probe.is_heedless = self.is_heedless;
        if let Some(card) = &self.card {
            (config.identity, config.card) = (card.identity().clone(), Some(card.clone()));
        }
        let mut peer = Peer::new(config);
        peer.set_place(briefing.place());
        peer.set_site(Time::default(), briefing.site);
        // Nothing here harms what was synced, so a damaged record is the peer's own doing.
        let restored = self.store.restore(&mut peer, now);
        if !restored.as_ref().is_ok_and(Vec::is_empty) {
            self.failure =
                Some(format!("peer {} cannot read its disk: {restored:?}", briefing.peer));
        }
        self.process = Some(Box::new(SimProcess {
            index: briefing.peer,
            actor: Actor::new(now, briefing, &mut peer, Vec::new()),
            peer,
            writes: VecDeque::new(),
            alarm: None,
            spins: 0,
            backlog: None,
        }));
    }

    /// Stops the process at a random point of the write that is under way.
    pub fn kill(&mut self) {
        let Some(mut process) = self.process.take() else { return };
        if let Some((_, write)) = process.writes.pop_front() {
            self.store.disk().fuse = Some(self.dice.random_range(0..=CHANGES_PER_WRITE));
            carry_out(&mut self.store, &write);
        }
        self.records.push(process.actor.finish().into());
    }

    pub fn lose_power(&mut self) {
        self.kill();
        self.store.disk().lose_power(&mut self.dice);
    }

    pub fn snapshot(&mut self) {
        self.snapshot = self.store.disk().copy();
    }

    pub fn copy_home(&mut self, original: &mut Self) {
        (self.card, *self.store.disk()) = (original.card.clone(), original.store.disk().copy());
    }

    /// A peer that has started from a copy of the snapshot.
    pub fn run_snapshot(&self, now: Time, config: muster_node::Config) -> Peer {
        let mut peer = Peer::new(config);
        let _ = Store::new(self.snapshot.clone()).restore(&mut peer, now);
        peer
    }

    pub fn pause(&mut self) {
        if let Some(process) = &mut self.process {
            process.backlog.get_or_insert_default();
        }
    }

    /// Gives what has waited. A real process may notice its timers before its socket, or after.
    pub fn resume(&mut self, now: Time) -> Vec<SimInput> {
        let backlog = self.process.as_mut().and_then(|process| process.backlog.take());
        let mut inputs = backlog.unwrap_or_default().inputs;
        inputs.insert(self.dice.random_range(0..=inputs.len().min(64)), SimInput::Alarm);
        let due_at = self.process.as_ref().and_then(|process| process.peer.poll_timeout());
        if due_at.is_some_and(|at| now - at > Peer::STOPPED) {
            inputs.insert(0, SimInput::Backlog(true));
            inputs.push(SimInput::Backlog(false));
        }
        inputs
    }

    pub fn relocate(&mut self) {
        self.address.set_port(self.address.port().checked_add(1).unwrap_or(1));
        if let Some(process) = &mut self.process {
            process.actor.handle_moved(self.address);
        }
    }

    /// On a disk that recovers, only the sync under way stays slow.
    pub fn set_disk(&mut self, now: Time, setting: DiskSetting) {
        let mut latest = now + self.sync;
        let recovers = self.process.as_mut().filter(|_| setting.sync < self.sync);
        for (ends, _) in recovers.into_iter().flat_map(|process| &mut process.writes) {
            latest = latest + 2 * setting.sync;
            *ends = latest.min(*ends);
        }
        (self.sync, self.store.disk().full) = (setting.sync, setting.full);
    }

    /// Its files, which outlive the process.
    pub fn disk(&mut self) -> &mut impl Disk {
        self.store.disk()
    }

    /// The peer, while its process exists.
    pub fn peer(&mut self) -> Option<&mut Peer> {
        Some(&mut self.process.as_mut()?.peer)
    }

    /// Lends its session to a test.
    pub fn with_session<R>(
        &mut self,
        now: Time,
        task: impl FnOnce(&mut Session, &mut Context) -> R,
    ) -> R {
        let SimProcess { peer, actor, .. } = &mut **self.process.as_mut().expect("the peer runs");
        actor.with_session(now, peer, task)
    }

    /// Says whether the process ran.
    pub fn handle(&mut self, now: Time, input: SimInput) -> bool {
        let Some(process) = &mut self.process else { return false };
        let SimProcess { peer, actor, writes, backlog, .. } = &mut **process;
        if let Some(backlog) = backlog {
            backlog.push(input);
            return false;
        }
        match input {
            SimInput::Datagram(from, mut bytes) if actor.lets_in() => {
                peer.handle_datagram(now, from, &mut bytes)
            }
            SimInput::Datagram(..) => {}
            SimInput::Moved => actor.tell_of_move(now, peer),
            SimInput::Backlog(is_backlog) => {
                peer.set_backlog(is_backlog);
                return false;
            }
            SimInput::Order(order) => actor.handle_order(now, peer, order),
            SimInput::Alarm => {
                while let Some((_, write)) = writes.pop_front_if(|(ends, ..)| *ends <= now) {
                    let saved = carry_out(&mut self.store, &write);
                    if let DiskJob::Save(branch_id, _) = write {
                        actor.handle_saved(now, branch_id, saved);
                        peer.handle_saved(now, branch_id, saved);
                    } else if let DiskJob::SaveNotes(_) = write {
                        actor.handle_notes_saved(now, saved);
                        peer.handle_notes_saved(now, saved);
                    } else if let DiskJob::SaveOrders(_) = write {
                        peer.orders_mut().handle_saved(saved);
                    } else if let DiskJob::TryDisk = write {
                        peer.handle_disk_tried(saved);
                    }
                }
                actor.handle_timeout(now, peer);
                if peer.poll_timeout().is_some_and(|due| due <= now) {
                    peer.handle_timeout(now);
                }
            }
        }
        true
    }

    pub fn poll_action(&mut self, now: Time) -> Option<Action> {
        let SimProcess { peer, actor, index, .. } = &mut **self.process.as_mut()?;
        let action = peer.poll_action(now);
        if let Some(name) = muster_node::Turns::poll_overrun() {
            self.failure
                .get_or_insert(format!("peer {index} spins in the loop of {name}, at {now:?}"));
        }
        let action = action?;
        actor.handle_action(now, peer, &action);
        Some(action)
    }

    pub fn poll_notice(&mut self) -> Option<Dispatch> {
        self.process.as_mut()?.actor.poll_notice()
    }

    pub fn audience(&self) -> Option<&[PeerIndex]> {
        self.process.as_ref()?.actor.audience()
    }

    /// Starts the action on the disk, if it is for the disk.
    pub fn queue_write(&mut self, now: Time, action: Action) {
        let (syncs, write) = match action {
            Action::Save(branch_id, write @ Write::Append(_)) => {
                (1, DiskJob::Save(branch_id, write))
            }
            Action::Save(branch_id, write @ Write::Replace(_)) => {
                (2, DiskJob::Save(branch_id, write))
            }
            Action::SaveNotes(write @ Write::Append(_)) => (1, DiskJob::SaveNotes(write)),
            Action::SaveNotes(write @ Write::Replace(_)) => (2, DiskJob::SaveNotes(write)),
            Action::SaveOrders(page) => (2, DiskJob::SaveOrders(page)),
            Action::Forget(branch_id) => (1, DiskJob::Forget(branch_id)),
            Action::Archive(branch_id, pages) => (0, DiskJob::Archive(branch_id, pages)),
            Action::TryDisk => return self.start_job(now, self.sync, DiskJob::TryDisk),
            Action::Keep(notices) => (2, DiskJob::Keep(notices)),
            _ => return,
        };
        let sync = self.sync.max(Duration::from_micros(self.dice.random_range(QUICK_SYNC_US)));
        self.start_job(now, sync * syncs, write);
    }

    fn start_job(&mut self, now: Time, takes: Duration, job: DiskJob) {
        let Some(process) = &mut self.process else { return };
        let starts = process.writes.back().map_or(now, |&(ends, ..)| now.max(ends));
        process.writes.push_back((starts + takes, job));
    }

    /// Gives the time of the next wake, if that is sooner than the one already set.
    pub fn set_alarm(&mut self, now: Time) -> Option<Time> {
        let process = self.process.as_mut()?;
        let write = process.writes.front().map(|&(ends, ..)| ends);
        let timers = [process.peer.poll_timeout(), process.actor.poll_timeout(), write];
        let mut due = timers.into_iter().flatten().min()?;
        process.spins = if due <= now { process.spins + 1 } else { 0 };
        if process.spins > MAX_SPINS {
            let spins =
                || format!("peer {} spins on a timer that stays due, at {now:?}", process.index);
            self.failure.get_or_insert_with(spins);
            due = now + 100 * SPIN;
        } else if process.spins > 1 {
            due = now + SPIN;
        }
        let due = due.max(now);
        process.alarm.is_none_or(|alarm| due < alarm).then(|| *process.alarm.insert(due))
    }

    /// Whether the wake at `now` is still wanted.
    pub fn take_alarm(&mut self, now: Time) -> bool {
        self.process
            .as_mut()
            .and_then(|process| process.alarm.take_if(|alarm| *alarm == now))
            .is_some()
    }

    /// Gives the record of each life.
    pub fn finish(mut self, failures: &mut Vec<String>) -> Vec<LifeRecord> {
        self.kill();
        failures.extend(self.failure);
        self.records
    }
}

impl Unread {
    fn push(&mut self, input: SimInput) {
        match &input {
            SimInput::Alarm => return,
            SimInput::Datagram(..) if self.buffered >= SOCKET_BUFFER => return,
            SimInput::Datagram(_, bytes) => self.buffered += bytes.len() + DATAGRAM_OVERHEAD,
            SimInput::Order(_) | SimInput::Backlog(_) | SimInput::Moved => {}
        }
        self.inputs.push(input);
    }
}

fn carry_out(store: &mut Store<SimDisk>, change: &DiskJob) -> bool {
    match change {
        DiskJob::Save(branch_id, write) => store.save(*branch_id, write).is_ok(),
        DiskJob::SaveNotes(write) => store.save_notes(write).is_ok(),
        DiskJob::SaveOrders(page) => store.save_orders(page).is_ok(),
        DiskJob::Forget(branch_id) => store.forget(*branch_id).is_ok(),
        DiskJob::Archive(branch_id, pages) => store.archive(*branch_id, pages).is_ok(),
        DiskJob::TryDisk => store.try_disk().is_ok(),
        DiskJob::Keep(notices) => store.keep(notices).is_ok(),
    }
}
