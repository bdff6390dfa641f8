//! Whom a device keeps out: the revoked, and those whom its channels have barred.

use std::io;

use super::ledger::MirroredList;
use super::{Disk, Store};
use crate::{Bar, Kept, Notice};

pub(crate) const NOTICES: MirroredList<Notice> =
    MirroredList { files: ["notices.copy", "notices"], first_format: lines };
pub(super) const BARS: MirroredList<Bar> =
    MirroredList { files: ["bars.copy", "bars"], first_format: |_| None };

impl<D: Disk> Store<D> {
    /// Makes these durable, and any that an earlier call could not.
    pub fn keep(&mut self, kept: &[Kept]) -> io::Result<()> {
        let (notices, bars) = &mut self.unkept;
        for kept in kept {
            match kept {
                Kept::Notice(notice) => notices.push(notice.clone()),
                Kept::Bar(bar) => bars.push(*bar),
            }
        }
        NOTICES.add(&mut self.disk, notices).and(BARS.add(&mut self.disk, bars))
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
