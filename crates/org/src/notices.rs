//! All the notices that a device holds. The set only grows, so any two merge into one.

mod paging;

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::DeviceId;
use serde::{Deserialize, Serialize};

pub use self::paging::{NoticeList, NoticeRange};
use crate::Notice;

/// The most notices that an office issues, and that a device holds of organisations not its own.
/// Of its own it holds all, however many offices made them: to drop one would let its device back in.
pub const MAX_NOTICES: usize = 8_192;

/// Notices of one organisation, whose signatures have been checked. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Notices {
    all: Arc<BTreeMap<DeviceId, Arc<Notice>>>,
    /// As they were added.
    order: Arc<Vec<Arc<Notice>>>,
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
struct Mark([u8; 8]);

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
        self.order.last().map(|notice| &**notice)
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
        let notice = Arc::new(notice);
        Arc::make_mut(&mut self.order).push(notice.clone());
        Arc::make_mut(&mut self.all).insert(notice.device, notice);
        true
    }

    /// The same for another organisation's, while there is room. Anybody can make those.
    pub fn insert_foreign(&mut self, notice: Notice) -> bool {
        self.all.len() < MAX_NOTICES && self.insert(notice)
    }

    /// One notice a line, as [`Notice::find_all`] reads them.
    pub fn text(&self) -> String {
        self.iter().map(|notice| notice.text() + "\n").collect()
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
