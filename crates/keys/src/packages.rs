//! The secrets of the key packages that we have handed out.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};

use mls_rs::{KeyPackageRef, KeyPackageStorage};
use mls_rs_core::key_package::KeyPackageData;

/// A request may be superseded while it is being voted on, so a few of its elders stay usable.
const KEPT: usize = 4;

/// Secrets by reference, oldest first. Clones share them, and each wipes itself when dropped.
#[derive(Clone, Default)]
pub(crate) struct Packages(Arc<Mutex<VecDeque<Package>>>);

type Package = (Vec<u8>, KeyPackageData);

impl Packages {
    /// Wipes the newest of `used` that we hold, and all that are older.
    pub fn wipe_through(&self, used: &[KeyPackageRef]) {
        let mut kept = self.lock();
        if let Some(last) = kept.iter().rposition(|(id, _)| used.iter().any(|r| r[..] == id[..])) {
            kept.drain(..=last);
        }
    }

    /// Wipes them all.
    pub fn wipe(&self) {
        self.lock().clear();
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Package>> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl KeyPackageStorage for Packages {
    type Error = Infallible;

    fn insert(&mut self, id: Vec<u8>, secrets: KeyPackageData) -> Result<(), Infallible> {
        let mut kept = self.lock();
        if kept.len() == KEPT {
            kept.pop_front();
        }
        kept.push_back((id, secrets));
        Ok(())
    }

    fn get(&self, id: &[u8]) -> Result<Option<KeyPackageData>, Infallible> {
        Ok(self.lock().iter().find(|(kept, _)| kept == id).map(|(_, secrets)| secrets.clone()))
    }

    fn delete(&mut self, id: &[u8]) -> Result<(), Infallible> {
        self.lock().retain(|(kept, _)| kept != id);
        Ok(())
    }
}
