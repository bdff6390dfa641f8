//! Codes that members read aloud, to check that they are in the same call with the same people.
//!
//! A view's hash covers every member's keys and, through the chain, every earlier view. In a busy
//! call the newest view is gone before its code is read out, so the last views with round numbers
//! are kept too: two people who look at about the same time have one of them in common.

use muster_node::{Digest, View};

use crate::report::SafetyCode;

const STRIDES: [u32; 4] = [1, 10, 100, 1_000];
/// Thirty digits are 99 bits. Somebody who runs two calls can vary both, and so faces half of them.
const GROUPS: usize = 6;

/// For each stride, the last view whose number is a multiple of it.
#[derive(Default)]
pub struct Milestones([Option<(u32, Digest)>; STRIDES.len()]);

impl Milestones {
    pub fn pass(&mut self, view: &View) {
        self.record(view.number.0, view.hash());
    }

    /// Newest first.
    pub fn codes(&self) -> Vec<SafetyCode> {
        let code = |(view, hash): &(u32, Digest)| SafetyCode { view: *view, code: digits(hash) };
        let mut codes: Vec<_> = self.0.iter().flatten().map(code).collect();
        codes.dedup();
        codes
    }

    fn record(&mut self, number: u32, hash: Digest) {
        let reached = self.0.iter_mut().zip(STRIDES).filter(|(_, by)| number.is_multiple_of(*by));
        reached.for_each(|(milestone, _)| *milestone = Some((number, hash)));
    }
}

/// Five digits from each five bytes, which leaves no bias worth the name.
pub fn digits(hash: &Digest) -> String {
    let group = |bytes: &[u8]| bytes.iter().fold(0, |sum, b| (sum * 256 + u32::from(*b)) % 100_000);
    let groups = hash.0.chunks(5).take(GROUPS).map(|bytes| format!("{:05}", group(bytes)));
    groups.collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn codes(call: &str, views: std::ops::RangeInclusive<u32>) -> Vec<SafetyCode> {
        let mut milestones = Milestones::default();
        views.for_each(|number| milestones.record(number, Digest::of(call, &number)));
        milestones.codes()
    }

    #[test]
    fn members_who_look_fifty_views_apart_still_have_a_code_in_common() {
        let (early, late) = (codes("ours", 1..=1_230), codes("ours", 1_150..=1_283));
        assert_eq!(early.iter().map(|code| code.view).collect::<Vec<_>>(), [1_230, 1_200, 1_000]);
        assert_eq!(early[1], late[2]);
        assert_eq!(early[1].code.len(), 35);
        assert_ne!(early[1].code, codes("theirs", 1..=1_230)[1].code);
    }
}
