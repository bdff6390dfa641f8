//! All the notices that a device holds. The set only grows, so any two merge into one.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::DeviceId;
use serde::{Deserialize, Serialize};

use crate::Notice;

/// The most notices that an office issues, and that a device holds of organisations not its own.
/// Of its own it holds all, however many offices made them: to drop one would let its device back in.
pub const MAX_NOTICES: usize = 8_192;
/// The most notices that one [`NoticeRange`] names, and that one reply to it holds.
const PAGE: usize = 128;
const REPLY: usize = 16;

/// Notices of one organisation, whose signatures have been checked. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Notices {
    all: Arc<BTreeMap<DeviceId, Arc<Notice>>>,
    newest: Option<Arc<Notice>>,
    summary: Summary,
}

/// Tells whether two devices hold the same notices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How many, or the most that it can say.
    pub count: u16,
    /// The exclusive or of their marks.
    mix: [u8; 8],
}

/// How a revoked device's key begins. Only the organisation makes those keys, so nobody else can
/// make two collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark([u8; 8]);

/// Asks for what is missing from one stretch of a set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoticeRange {
    from: Mark,
    held: Vec<Mark>,
    /// Where the next stretch begins.
    until: Option<Mark>,
}

impl Notices {
    /// Whether the organisation has disowned `device`.
    pub fn revokes(&self, device: &DeviceId) -> bool {
        self.all.contains_key(device)
    }

    /// Whether it has disowned a device whose id begins so. Only the organisation makes those keys.
    pub fn revokes_start(&self, start: &[u8]) -> bool {
        let first = DeviceId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(0)));
        self.all.range(first..).next().is_some_and(|(device, _)| device.0.starts_with(start))
    }

    /// The notice about `device`.
    pub fn get(&self, device: &DeviceId) -> Option<&Notice> {
        self.all.get(device).map(|notice| &**notice)
    }

    /// The one that was added last.
    pub fn newest(&self) -> Option<&Notice> {
        self.newest.as_deref()
    }

    /// All of them, in order of device.
    pub fn iter(&self) -> impl Iterator<Item = &Notice> {
        self.all.values().map(|notice| &**notice)
    }

    /// What to compare with another device's.
    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// Adds a notice that the caller has checked. False if it is held.
    pub fn insert(&mut self, notice: Notice) -> bool {
        if self.revokes(&notice.device) {
            return false;
        }
        let mix = self.summary.mix.iter_mut().zip(Mark::of(&notice.device).0);
        mix.for_each(|(mix, mark)| *mix ^= mark);
        self.summary.count = self.summary.count.saturating_add(1);
        let notice = self.newest.insert(Arc::new(notice)).clone();
        Arc::make_mut(&mut self.all).insert(notice.device, notice);
        true
    }

    /// The same for another organisation's, while there is room. Anybody can make those.
    pub fn insert_foreign(&mut self, notice: Notice) -> bool {
        self.all.len() < MAX_NOTICES && self.insert(notice)
    }

    /// Names what is held in the stretch that begins at `from`.
    pub fn page(&self, from: Mark) -> NoticeRange {
        let mut marks = self.starting_at(from).map(|(mark, _)| mark);
        NoticeRange { from, held: marks.by_ref().take(PAGE).collect(), until: marks.next() }
    }

    /// Some of what `page` lacks, and where its sender should go on from, unless that was all.
    pub fn missing_from(&self, page: &NoticeRange) -> (Vec<Notice>, Option<Mark>) {
        let within = |(mark, _): &(Mark, _)| page.until.is_none_or(|until| *mark < until);
        let stretch = self.starting_at(page.from).take_while(within);
        let mut missing = stretch.filter(|(mark, _)| page.held.binary_search(mark).is_err());
        let some = missing.by_ref().take(REPLY).map(|(_, notice)| notice.clone()).collect();
        (some, missing.next().map(|(mark, _)| mark).or(page.until))
    }

    /// One notice a line, as [`Notice::find_all`] reads them.
    pub fn text(&self) -> String {
        self.iter().map(|notice| notice.text() + "\n").collect()
    }

    fn starting_at(&self, Mark(start): Mark) -> impl Iterator<Item = (Mark, &Notice)> {
        let first = DeviceId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(0)));
        self.all.range(first..).map(|(device, notice)| (Mark::of(device), &**notice))
    }
}

impl FromIterator<Notice> for Notices {
    fn from_iter<I: IntoIterator<Item = Notice>>(checked: I) -> Self {
        let mut notices = Self::default();
        checked.into_iter().for_each(|notice| _ = notices.insert(notice));
        notices
    }
}

impl Mark {
    fn of(device: &DeviceId) -> Self {
        Self(*device.0.first_chunk().expect("a device id is longer"))
    }
}
