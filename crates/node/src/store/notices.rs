//! The notices that a device holds.

use std::io;

use super::ledger::Ledger;
use super::{Disk, Store};
use crate::Notice;

pub(crate) const NOTICES: Ledger<Notice> =
    Ledger { files: ["notices.copy", "notices"], first_format: lines };

impl<D: Disk> Store<D> {
    /// Makes notices durable, and any that an earlier call could not.
    pub fn keep(&mut self, notices: &[Notice]) -> io::Result<()> {
        self.unkept.extend_from_slice(notices);
        if !self.unkept.is_empty() {
            NOTICES.add(&mut self.disk, &self.unkept)?;
            self.unkept.clear();
        }
        Ok(())
    }
}

/// A line break before each notice. A write that failed left the start of one, and was repeated.
fn lines(file: &[u8]) -> Option<Vec<Notice>> {
    let text = str::from_utf8(file).ok()?;
    let notices: Vec<_> = Notice::find_all(text).into_iter().flatten().collect();
    let whole: std::collections::BTreeSet<_> = notices.iter().map(Notice::text).collect();
    let is_whole = |line: &str| {
        line.is_empty()
            || whole.range(line.to_owned()..).next().is_some_and(|it| it.starts_with(line))
    };
    text.lines().all(is_whole).then_some(notices)
}
