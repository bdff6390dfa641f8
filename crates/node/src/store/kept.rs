//! Whom a device keeps out: the revoked, those whom its channels have barred, and the deputies' deeds.

use std::collections::BTreeSet;
use std::io;

use muster_base::wire;
use serde_bytes::ByteBuf;

use super::ledger::MirroredList;
use super::{Disk, Store};
use crate::{Bar, Deed, Kept, Notice, OrgId};

pub(crate) const NOTICES: MirroredList<Notice> = MirroredList {
    files: ["notices.copy", "notices"],
    version: 3,
    first_format: lines,
    count: <[_]>::len,
    condense: None,
    lasts: |_| true,
};
pub(crate) const BARS: MirroredList<Bar> = MirroredList {
    files: ["bars.copy", "bars"],
    version: 3,
    first_format: |_| None,
    count: Bar::count,
    condense: Some(Bar::condense),
    lasts: Bar::lasts,
};

/// Each is encoded by itself, so that a write need not decode them all, and one of a later kind can be skipped.
pub(crate) const DEEDS: MirroredList<(OrgId, ByteBuf)> = MirroredList {
    files: ["deeds.copy", "deeds"],
    version: 1,
    first_format: |_| None,
    count: <[_]>::len,
    condense: None,
    lasts: |_| true,
};

/// The deeds in that list.
pub(crate) fn deeds(list: Vec<(OrgId, ByteBuf)>) -> impl Iterator<Item = (OrgId, Deed)> {
    list.into_iter().filter_map(|(of, deed)| Some((of, wire::decode(&deed)?)))
}

impl<D: Disk> Store<D> {
    /// Makes these durable, and any that an earlier call could not.
    pub fn keep(&mut self, kept: &[Kept]) -> io::Result<()> {
        let (notices, bars, deeds) = &mut self.unkept;
        for kept in kept {
            match kept {
                Kept::Notice(notice) => notices.new.push(notice.clone()),
                Kept::Bar(bar) => bars.new.push(bar.clone()),
                Kept::Deed(of, deed) => deeds.new.push((*of, wire::encode(deed).into())),
            }
        }
        let kept = NOTICES.settle(&mut self.disk, notices).and(BARS.settle(&mut self.disk, bars));
        kept.and(DEEDS.settle(&mut self.disk, deeds))
    }

    /// Sets room aside for the lists, so that a disk that fills up later still takes them.
    pub fn reserve(&mut self) -> io::Result<()> {
        BARS.reserve(&mut self.disk).and(NOTICES.reserve(&mut self.disk))
    }
}

/// A line break before each notice. A write that failed or lost power left the start of one.
fn lines(file: &[u8]) -> Option<Vec<Notice>> {
    let text = str::from_utf8(file).ok()?;
    let notices: Vec<_> = Notice::find_all(text).into_iter().flatten().collect();
    let is_sound = (text.is_empty() || text.starts_with(['\n', '\0']))
        && lost_lines(text, &notices).all(Notice::is_cut_short);
    is_sound.then_some(notices)
}

/// Whether `file` is of format 1, and has the start of a notice that was never written again.
pub(crate) fn has_torn_notice(file: &[u8]) -> bool {
    let text = String::from_utf8_lossy(file);
    lines(file).is_some_and(|notices| lost_lines(&text, &notices).next().is_some())
}

/// The lines that are neither one of `notices` nor its start. A power loss may leave zeros.
fn lost_lines<'a>(text: &'a str, notices: &[Notice]) -> impl Iterator<Item = &'a str> + use<'a> {
    let whole: BTreeSet<_> = notices.iter().map(Notice::text).collect();
    let is_held = move |line: &str| {
        line.is_empty()
            || whole.range(line.to_owned()..).next().is_some_and(|it| it.starts_with(line))
    };
    text.lines().map(|line| line.trim_end_matches('\0')).filter(move |line| !is_held(line))
}
