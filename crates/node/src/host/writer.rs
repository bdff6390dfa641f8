//! The thread that writes to disk, so that audio never waits for a sync.
//!
//! The peer repeats a failed save by itself. All else that must last is tried again here: after
//! every job, which may have made room, once a second, and at the end.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use super::app::{App, Handle};
use crate::{Disk, DiskJob, Kept, Store};

const RETRY: Duration = Duration::from_secs(1);

pub(super) type Chore = Box<dyn FnMut() -> io::Result<()> + Send>;
pub(super) type Receipt = Box<dyn FnOnce(&io::Result<()>) + Send>;

pub(super) enum Job {
    Store(DiskJob),
    /// From [`crate::Context::keep`].
    Chore(&'static str, Chore),
    /// From [`crate::Context::once_kept`].
    Confirm(Receipt),
    /// From [`crate::Context::once_stored`].
    ConfirmStore(Receipt),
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
    let mut next = None;
    loop {
        let mut job = match next.take() {
            Some(job) => Ok(job),
            None if writer.behind => jobs.recv_timeout(RETRY),
            None => jobs.recv().map_err(Into::into),
        };
        if let Ok(Job::Store(DiskJob::Keep(kept))) = &mut job {
            next = gather(kept, &jobs);
        }
        let last = matches!(job, Err(RecvTimeoutError::Disconnected));
        let receipt = job.ok().and_then(|job| writer.begin(job));
        writer.catch_up(receipt);
        if last {
            return;
        }
    }
}

/// Adds what waits to be kept next, and gives the first other job. Notices come a page at a time,
/// faster than a disk syncs, and votes wait behind them.
fn gather(kept: &mut Vec<Kept>, jobs: &Receiver<Job>) -> Option<Job> {
    loop {
        match jobs.try_recv().ok()? {
            Job::Store(DiskJob::Keep(more)) => kept.extend(more),
            other => return Some(other),
        }
    }
}

impl<D: Disk, A: App> Writer<D, A> {
    /// What it leaves undone, [`Self::catch_up`] finishes or reports.
    fn begin(&mut self, job: Job) -> Option<Receipt> {
        match job {
            Job::Store(DiskJob::Save(branch_id, write)) => {
                let result = self.store.save(branch_id, &write);
                self.driver.post(move |app, cx| {
                    app.handle_saved(cx, branch_id, &result);
                    cx.peer.handle_saved(cx.now, branch_id, result.is_ok());
                });
            }
            Job::Store(DiskJob::SaveNotes(write)) => {
                let result = self.store.save_notes(&write);
                self.driver.post(move |app, cx| {
                    app.handle_notes_saved(cx, &result);
                    cx.peer.handle_notes_saved(cx.now, result.is_ok());
                });
            }
            Job::Store(DiskJob::SaveOrders(page)) => {
                let result = self.store.save_orders(&page);
                self.driver.post(move |app, cx| {
                    app.handle_orders_saved(cx, &result);
                    cx.peer.orders_mut().handle_saved(result.is_ok());
                });
            }
            Job::Store(DiskJob::TryDisk) => {
                let written = self.store.try_disk().is_ok();
                self.driver.post(move |_, cx| cx.peer.handle_disk_tried(written));
            }
            // Other members hand on what is lost.
            Job::Store(DiskJob::Archive(branch_id, pages)) => {
                _ = self.store.archive(branch_id, &pages)
            }
            Job::Store(DiskJob::Keep(kept)) => _ = self.store.keep(&kept),
            Job::Store(DiskJob::Forget(branch_id)) => _ = self.store.forget(branch_id),
            Job::Chore(name, chore) => _ = self.chores.insert(name, chore),
            Job::Confirm(receipt) => return Some(receipt),
            Job::ConfirmStore(receipt) => receipt(&self.store.catch_up()),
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::task::Waker;

    use super::*;
    use crate::store::kept::NOTICES;
    use crate::{Action, Authority, Context, Folder, Person};

    #[test]
    fn keeps_that_wait_together_are_one_write_and_overtake_no_other_job() {
        let authority = Authority::new("Relief".parse().unwrap(), &[1; 32]);
        let (name, callsign) = ("Ann".parse().unwrap(), "A1".parse().unwrap());
        let ann = Person { name, callsign, channels: Vec::new() };
        let notice = |issue| authority.revoke(authority.card(&ann, issue).credential());
        let notices = Vec::from_iter((0..30).map(notice).map(Kept::Notice));
        // The files show where each write began.
        let write = |page: usize| {
            let folder = tempfile::tempdir().unwrap();
            let ((jobs, queue), (tell, told)) = (mpsc::channel(), mpsc::channel());
            for run in notices.chunks(10) {
                for page in run.chunks(page) {
                    jobs.send(Job::Store(DiskJob::Keep(page.to_vec()))).unwrap();
                }
                let (tell, path) = (tell.clone(), folder.path().to_owned());
                let receipt = move |result: &io::Result<()>| {
                    let held = NOTICES.peek(|file| std::fs::read(path.join(file))).unwrap();
                    tell.send((result.is_ok(), held.len())).unwrap();
                };
                jobs.send(Job::Confirm(Box::new(receipt))).unwrap();
            }
            drop(jobs);
            let (driver, _tasks) = Handle::<fn(&mut Context, Action)>::new(Waker::noop().clone());
            write_all(Store::new(Folder::open(folder.path()).unwrap()), queue, driver);
            assert_eq!(Vec::from_iter(told.try_iter()), [(true, 10), (true, 20), (true, 30)]);
            NOTICES.files.map(|file| std::fs::read(folder.path().join(file)).unwrap())
        };
        assert!(write(1) == write(10), "each page was written by itself");
    }
}
