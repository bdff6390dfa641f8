//! The thread that writes to disk, so that audio never waits for a sync.
//!
//! The peer repeats a failed save by itself. All else that must last is tried again here: after
//! every job, which may have made room, once a second, and at the end.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use super::app::{App, Handle};
use crate::{Disk, DiskJob, Store};

const RETRY: Duration = Duration::from_secs(1);

pub(super) type Chore = Box<dyn FnMut() -> io::Result<()> + Send>;
pub(super) type Receipt = Box<dyn FnOnce(&io::Result<()>) + Send>;

pub(super) enum Job {
    Store(DiskJob),
    /// From [`crate::Context::keep`].
    Chore(&'static str, Chore),
    /// From [`crate::Context::once_kept`].
    Confirm(Receipt),
}

struct Writer<D, A> {
    store: Store<D>,
    /// Those that have yet to succeed.
    chores: BTreeMap<&'static str, Chore>,
    /// Whether the last try left anything undone.
    behind: bool,
    driver: Handle<A>,
}

pub(super) fn write_all<A: App>(store: Store<impl Disk>, jobs: Receiver<Job>, driver: Handle<A>) {
    let mut writer = Writer { store, chores: BTreeMap::new(), behind: false, driver };
    loop {
        let job = match writer.behind {
            true => jobs.recv_timeout(RETRY),
            false => jobs.recv().map_err(Into::into),
        };
        let last = matches!(job, Err(RecvTimeoutError::Disconnected));
        let receipt = job.ok().and_then(|job| writer.begin(job));
        writer.catch_up(receipt);
        if last {
            return;
        }
    }
}

impl<D: Disk, A: App> Writer<D, A> {
    /// What it leaves undone, [`Self::catch_up`] finishes or reports.
    fn begin(&mut self, job: Job) -> Option<Receipt> {
        match job {
            Job::Store(DiskJob::Save(call, write)) => {
                let result = self.store.save(call, &write);
                self.driver.post(move |app, cx| {
                    app.handle_saved(cx, call, &result);
                    cx.peer.handle_saved(cx.now, call, result.is_ok());
                });
            }
            // Other members hand on what is lost.
            Job::Store(DiskJob::Archive(call, pages)) => _ = self.store.archive(call, &pages),
            Job::Store(DiskJob::Keep(kept)) => _ = self.store.keep(&kept),
            Job::Store(DiskJob::Forget(call)) => _ = self.store.forget(call),
            Job::Chore(name, chore) => _ = self.chores.insert(name, chore),
            Job::Confirm(receipt) => return Some(receipt),
        }
        None
    }

    fn catch_up(&mut self, receipt: Option<Receipt>) {
        let mut result = self.store.catch_up();
        self.chores.retain(|_, chore| chore().map_err(|error| result = Err(error)).is_err());
        receipt.into_iter().for_each(|receipt| receipt(&result));
        if std::mem::replace(&mut self.behind, result.is_err()) != self.behind {
            self.driver.post(move |app, cx| app.handle_kept(cx, &result));
        }
    }
}
