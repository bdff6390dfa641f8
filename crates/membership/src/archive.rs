//! The long chain: every step that somebody far behind may still need, in encoded pages.
//!
//! A peer keeps what it has seen, which costs no traffic. It has a gap wherever it jumped, and
//! lacks all that came before its first view, unless it is asked to be a keeper and fetches those.
//! The successor of a recovery also keeps the closed call's pages, for those who were dropped there.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{BranchId, Digest, wire};
use muster_consensus::Absentee;

use crate::history::{Certified, Chain, History};
use crate::{View, ViewNumber};

/// The most bytes of pages, and of closed calls' pages.
const ARCHIVE_BYTES: usize = 8 * 1024 * 1024;
/// The file is written afresh once the dropped pages in it have as many bytes as the rest, or so many.
const MOST_DROPPED: usize = 2 * 1024 * 1024;
/// A page ends once it has this many bytes of steps, or this many steps.
const PAGE_BYTES: usize = 32 * 1024;
const PAGE_VIEWS: usize = 128;

#[derive(Clone, Default)]
pub(crate) struct Archive {
    /// By their first and last views. Each is an encoded [`Chain`] with its base. They may overlap.
    pages: BTreeMap<(ViewNumber, ViewNumber), Vec<u8>>,
    bytes: usize,
    /// The page that ends at the newest view, and the bytes of its steps.
    open: Option<(Chain, usize)>,
    /// Nothing before this view is to be fetched: it is not needed, or does not fit.
    pub floor: ViewNumber,
    /// The view before the last one seen to cancel every ticket.
    cancelled_at: ViewNumber,
    /// Pages that the disk has yet to be given.
    unwritten: Vec<(ViewNumber, ViewNumber)>,
    /// How much the disk holds, pages that have since been dropped included.
    written: usize,
    /// Those of the calls whose recoveries have led to this one, oldest first. They share our file.
    closed: Vec<(BranchId, Archive)>,
}

/// More of a call's long chain, for a file of its own. Losing it costs only traffic.
#[derive(Clone, Debug)]
pub struct Pages {
    /// Where in the file they go. At 0, they replace it.
    pub offset: u64,
    /// What goes there.
    pub bytes: Vec<u8>,
}

impl Archive {
    /// Goes on from the newest view of `history`, which does not follow from the last one here.
    pub fn resume(&mut self, history: &History) {
        self.add(&history.whole());
        self.turn_page(history.view().clone());
    }

    /// Adds the step that made `next` out of the newest view.
    pub fn push(&mut self, previous: &View, next: &Arc<View>, certified: Arc<Certified>) {
        let Some((page, bytes)) = &mut self.open else { return };
        *bytes += wire::encode(&certified).len();
        page.steps.push(certified);
        if !next.tickets.iter().any(|ticket| previous.tickets.contains(ticket)) {
            self.cancelled_at = previous.number;
        }
        if *bytes >= PAGE_BYTES || page.steps.len() >= PAGE_VIEWS {
            self.turn_page(next.clone());
        }
    }

    /// Keeps a stretch that starts with its base.
    pub fn add(&mut self, page: &Chain) {
        let (first, last) = (page.after, page.last());
        if first == last || self.held_since(last) <= first {
            return;
        }
        let mut encoded = wire::encode(page);
        encoded.shrink_to_fit();
        self.bytes += encoded.len();
        self.pages.insert((first, last), encoded);
        self.unwritten.push((first, last));
        while self.bytes > ARCHIVE_BYTES {
            self.drop_oldest();
        }
    }

    /// Takes back the pages of the file of call `own`, up to the first that is damaged.
    pub fn restore(&mut self, own: BranchId, file: &[u8]) {
        let (unwritten, mut rest) = (self.unwritten.len(), file);
        while let Some((page, more)) = unframe(rest) {
            match page.branch_id().filter(|branch_id| *branch_id != own) {
                Some(branch_id) => self.closed_mut(branch_id).add(&page),
                None => self.add(&page),
            }
            rest = more;
        }
        self.unwritten.truncate(unwritten);
        self.closed.iter_mut().for_each(|(_, closed)| closed.unwritten.clear());
        self.written = file.len() - rest.len();
    }

    /// Takes over the pages of `parent`, whose call is closed, that come before view `until`.
    pub fn inherit(&mut self, parent: &Self, branch_id: BranchId, until: ViewNumber) {
        let mut parent = parent.clone();
        if let Some((open, _)) = parent.open.take() {
            parent.add(&open);
        }
        parent.pages.retain(|(first, _), _| *first < until);
        parent.bytes = parent.pages.values().map(Vec::len).sum();
        self.closed = std::mem::take(&mut parent.closed);
        self.closed.push((branch_id, parent));
        while self.closed_bytes() > ARCHIVE_BYTES {
            self.closed.remove(0);
        }
        for (_, closed) in &mut self.closed {
            closed.unwritten = closed.pages.keys().copied().collect();
        }
    }

    /// What is left of a call whose recovery has led to this one.
    pub fn closed(&self, branch_id: BranchId) -> Option<&Self> {
        self.closed.iter().find(|(it, _)| *it == branch_id).map(|(_, closed)| closed)
    }

    /// The closed calls' page at this place among them all.
    pub fn closed_page(&self, at: usize) -> Option<Chain> {
        wire::decode(self.closed.iter().flat_map(|(_, closed)| closed.pages.values()).nth(at)?)
    }

    /// Keeps a page of the closed `branch_id`, if there is room.
    pub fn add_closed(&mut self, branch_id: BranchId, page: &Chain) {
        if self.closed_bytes() < ARCHIVE_BYTES {
            self.closed_mut(branch_id).add(page);
        }
    }

    /// Drops what neither a dropped member of `view` nor an open ticket can need, and what `recent`
    /// no longer covers either.
    pub fn trim(&mut self, view: &View, recent: ViewNumber) {
        let dropped = view.absent.iter().filter(|gone| gone.dropped).map(|gone| last_seen(gone));
        let needed = dropped.fold(self.cancelled_at, Ord::min).min(recent);
        while self.pages.first_key_value().is_some_and(|((_, last), _)| *last <= needed) {
            self.drop_oldest();
        }
        if !misses_from_before(view) {
            self.closed.clear();
        }
    }

    /// The view from which all are held.
    pub fn first(&self) -> Option<ViewNumber> {
        Some(self.held_since(self.open.as_ref()?.0.after))
    }

    /// The newest gap above the floor: the last view held before it, if any, and the first after it.
    pub fn gap(&self) -> Option<(ViewNumber, ViewNumber)> {
        let end = self.first()?;
        let before = self.pages.keys().map(|(_, last)| *last).filter(|last| *last < end).max();
        (end > self.floor.max(ViewNumber(1))).then_some((before.unwrap_or_default(), end))
    }

    /// The view before the oldest gap between pages, and the one after the newest.
    pub fn holes(&self) -> Option<(ViewNumber, ViewNumber)> {
        let reach = |until: ViewNumber, &(first, last): &(ViewNumber, ViewNumber)| {
            if first <= until { until.max(last) } else { until }
        };
        let before = self.pages.keys().fold(self.pages.keys().next()?.0, reach);
        Some((before, self.gap()?.1)).filter(|(before, after)| before < after)
    }

    /// Up to `views` views from `first` on, as far as they are held without a gap.
    pub fn read(&self, first: ViewNumber, views: u32) -> Option<History> {
        let until = ViewNumber(first.0.saturating_add(views));
        let mut history = History::replay(&self.page_from(first)?, first, until)?;
        while let Some(page) = self.page_from(history.view().number)
            && history.extend(&page, until)
        {}
        Some(history)
    }

    /// One page's worth of the views from `first` up to `last`, which it ends with. It may span
    /// several pages here, so that short ones do not multiply as the chain is handed on.
    pub fn read_back(&self, first: ViewNumber, last: ViewNumber) -> Option<Chain> {
        let open = self.open.as_ref()?.0.after;
        let held = self.held_since(last.min(open));
        let first = first.max(held).max(ViewNumber(last.0.saturating_sub(PAGE_VIEWS as u32)));
        let all = self.read(first, last.0.checked_sub(first.0)?)?.whole();
        let mut bytes = 0;
        let fits = all.steps.iter().rev().take_while(|step| {
            let room = bytes < PAGE_BYTES;
            bytes += wire::encode(step).len();
            room
        });
        let first = ViewNumber(all.last().0 - fits.count() as u32);
        Some(History::replay(&all, first, last)?.whole()).filter(|it| it.last() == last)
    }

    /// The next change to the file.
    pub fn poll_write(&mut self) -> Option<Pages> {
        if self.unwritten.is_empty() && self.closed.iter().all(|(_, it)| it.unwritten.is_empty()) {
            return None;
        }
        let held = self.bytes + self.closed_bytes();
        let afresh = self.written > held + held.min(MOST_DROPPED) + 4 * PAGE_BYTES;
        let bytes = self.take_frames(afresh);
        let offset = if afresh { 0 } else { self.written };
        self.written = offset + bytes.len();
        Some(Pages { offset: offset as u64, bytes })
    }

    /// The frames of the pages that the disk has yet to be given, or else of `all`.
    fn take_frames(&mut self, all: bool) -> Vec<u8> {
        let unwritten = std::mem::take(&mut self.unwritten);
        let due = self.pages.iter().filter(|(views, _)| all || unwritten.contains(views));
        let mut frames = Vec::with_capacity(if all { self.bytes + PAGE_BYTES } else { 0 });
        self.closed.iter_mut().for_each(|(_, closed)| frames.extend(closed.take_frames(all)));
        due.for_each(|(_, page)| frames.extend(frame(page)));
        frames
    }

    fn closed_bytes(&self) -> usize {
        self.closed.iter().map(|(_, closed)| closed.bytes).sum()
    }

    fn closed_mut(&mut self, branch_id: BranchId) -> &mut Self {
        let at = self.closed.iter().position(|(it, _)| *it == branch_id).unwrap_or_else(|| {
            self.closed.push((branch_id, Self::default()));
            self.closed.len() - 1
        });
        &mut self.closed[at].1
    }

    fn turn_page(&mut self, base: Arc<View>) {
        let fresh = Chain { after: base.number, base: Some(base), steps: Vec::new() };
        if let Some((full, _)) = self.open.replace((fresh, 0)) {
            self.add(&full);
        }
    }

    fn drop_oldest(&mut self) {
        if let Some(((_, last), page)) = self.pages.pop_first() {
            self.bytes -= page.len();
            self.floor = self.floor.max(last);
        }
    }

    /// The first view from which closed pages lead to `number` without a gap.
    fn held_since(&self, number: ViewNumber) -> ViewNumber {
        let reach = |since: ViewNumber, &(first, last): &(ViewNumber, ViewNumber)| {
            if last >= since { since.min(first) } else { since }
        };
        self.pages.keys().rev().fold(number, reach)
    }

    /// A page that has view `number`, and the step after it.
    fn page_from(&self, number: ViewNumber) -> Option<Chain> {
        let open = self.open.as_ref().map(|(page, _)| page);
        let open = open.filter(|page| (page.after..page.last()).contains(&number)).cloned();
        let mut closed =
            self.pages.iter().filter(|((first, last), _)| (first..last).contains(&&number));
        open.or_else(|| wire::decode(closed.next_back()?.1))
    }
}

/// The earliest view that a dropped member is taken to have. It was silent for a while before it was
/// dropped, and missed the views of that time.
pub(crate) fn last_seen(gone: &Absentee) -> ViewNumber {
    ViewNumber(gone.since.0.saturating_sub(PAGE_VIEWS as u32))
}

/// Whether `view` lists somebody as dropped who has had no seat since an earlier call.
pub(crate) fn misses_from_before(view: &View) -> bool {
    view.absent.iter().any(|gone| gone.dropped && gone.since == ViewNumber::default())
}

/// A page in the file: its length, its bytes and their hash.
fn frame(page: &[u8]) -> Vec<u8> {
    [&(page.len() as u32).to_le_bytes(), page, &checksum(page)].concat()
}

fn unframe(file: &[u8]) -> Option<(Chain, &[u8])> {
    let (length, rest) = file.split_first_chunk()?;
    let (page, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((wire::decode(page)?, rest.strip_prefix(&checksum(page))?))
}

fn checksum(page: &[u8]) -> [u8; 32] {
    Digest::of("muster chain page", serde_bytes::Bytes::new(page)).0
}
