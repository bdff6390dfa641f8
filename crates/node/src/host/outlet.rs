//! Where the actions of one wake go.

use std::io;
use std::sync::mpsc::Sender;

use super::app::{App, Context};
use super::ways::Ways;
use super::writer::Job;
use crate::{Action, DiskJob, Machine, Socket, Time, Transmit, Turns};

/// The driver's ways out, lent for one wake.
pub(super) struct Outlet<'a> {
    pub machine: &'a dyn Machine,
    pub socket: &'a mut dyn Socket,
    pub ways: &'a mut Option<Ways>,
    pub outgoing: &'a mut Vec<Transmit>,
    pub writes: &'a Sender<Job>,
    /// What is `outgoing` has been given out since then.
    pub since: Time,
    pub turns: &'a mut Turns,
}

impl Outlet<'_> {
    /// Takes all that the peer has to do. Frames leave at once, and all else with the end of the wake.
    pub fn carry_out(&mut self, app: &mut impl App, cx: &mut Context) -> io::Result<()> {
        let (now, has_spoken) = (cx.now, cx.peer.has_spoken());
        if let Some(network) = cx.network.take() {
            tracing::info!("the network has changed");
            self.socket.set_network(now, &network);
            self.ways.iter_mut().for_each(|ways| ways.set_network(now, &network));
        }
        if let Some((nearby, ways)) = cx.nearby.take().zip(self.ways.as_mut()) {
            ways.set_nearby(cx.peer, nearby);
        }
        while let Some(action) = cx.peer.poll_action(now) {
            if !app.permits(cx, &action) {
                continue;
            }
            super::explain::action(&action);
            let write = match action {
                Action::Save(branch_id, write) => DiskJob::Save(branch_id, write),
                Action::Forget(branch_id) => DiskJob::Forget(branch_id),
                Action::Archive(branch_id, pages) => DiskJob::Archive(branch_id, pages),
                Action::Keep(notices) => DiskJob::Keep(notices),
                Action::TryDisk => DiskJob::TryDisk,
                Action::SaveNotes(write) => DiskJob::SaveNotes(write),
                Action::SaveOrders(page) => DiskJob::SaveOrders(page),
                Action::Send(transmit) => {
                    self.outgoing.push(transmit);
                    continue;
                }
                Action::Groups(groups) => {
                    self.socket.set_groups(now, &groups);
                    continue;
                }
                action => {
                    let may_go_on = matches!(action, Action::Play(..))
                        || self.turns.take(now, "the application");
                    app.handle_action(cx, action);
                    if may_go_on { continue } else { break }
                }
            };
            self.to_disk(Job::Store(write))?;
        }
        self.turns.settle();
        if let Some(name) = Turns::poll_overrun() {
            tracing::error!("a bug: the loop of {name} does not end, and is cut short");
        }
        if has_spoken && !self.outgoing.is_empty() {
            self.send(app, cx);
        }
        Ok(())
    }

    pub fn to_disk(&self, job: Job) -> io::Result<()> {
        self.writes.send(job).map_err(|_| io::Error::other("the disk thread has ended"))
    }

    /// Hands the datagrams to the system.
    pub fn send(&mut self, app: &impl App, cx: &mut Context) {
        let clock = || app.now(self.machine.now());
        let began = (!self.outgoing.is_empty()).then(clock);
        match self.ways {
            Some(ways) => ways.send(cx.now, self.socket, self.outgoing),
            None => self.socket.send(cx.now, self.outgoing),
        }
        if let Some(began) = began {
            cx.now = clock();
            cx.peer.note_handover(std::mem::replace(&mut self.since, cx.now), began..cx.now);
        }
    }
}
