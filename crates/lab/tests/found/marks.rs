//! What a scenario is excused while its bug is open.
//!
//! A seed pins luck, not a fault: one more packet anywhere changes every later loss. So a mark
//! names the violation and the stretch of the scenario in which it comes, and no seed. Only an older
//! fault that the fix of a worse one has dealt to a pinned seed is bound to that seed.

use std::ops::RangeInclusive;

use muster_lab::report::{Promise, Violation};

/// The violations by which one of the known issues shows.
#[derive(Clone)]
pub struct Mark {
    pub title: &'static str,
    /// Every seed must show it. Only the end of such a mark proves a fix.
    pub is_directed: bool,
    symptoms: &'static [Symptom],
    /// Holds every moment that a violation names, on the scenario's clock.
    during_s: RangeInclusive<f64>,
    /// The most speech that one gap may cost, if that is bounded.
    most_ms: Option<u32>,
    /// It holds for this seed alone.
    pub seed: Option<u64>,
}

/// A way to break `time` or `progress`. No other promise can be excused.
#[derive(Clone, Copy, PartialEq)]
pub enum Symptom {
    Gap,
    /// A gap between two who reach each other only through a third.
    BridgedGap,
    LateKey,
    /// Somebody in reach has lost their seat.
    Dropped,
    /// A gap that outlasts the limit of `progress`.
    Deaf,
    NoSeat,
    /// Seated, but not on the air.
    Unheard,
    Untold,
    LeftOutAtTheEnd,
}

/// The scenario shows the issue on every seed.
pub fn shows(
    title: &'static str,
    symptoms: &'static [Symptom],
    during_s: RangeInclusive<f64>,
) -> Mark {
    Mark { title, is_directed: true, symptoms, during_s, most_ms: None, seed: None }
}

/// The scenario shows the issue with bad luck, so it proves nothing by passing.
pub fn may_show(
    title: &'static str,
    symptoms: &'static [Symptom],
    during_s: RangeInclusive<f64>,
) -> Mark {
    Mark { title, is_directed: false, symptoms, during_s, most_ms: None, seed: None }
}

impl Mark {
    pub fn up_to(self, ms: u32) -> Self {
        Self { most_ms: Some(ms), ..self }
    }

    pub fn on_seed(self, seed: u64) -> Self {
        Self { seed: Some(seed), ..self }
    }

    pub fn excuses(&self, violation: &Violation) -> bool {
        let detail = &violation.detail;
        let missed = || detail.split_once(" missed ")?.1.split_once(" ms")?.0.parse::<u32>().ok();
        let mut moments = Vec::from_iter(moments(detail));
        // A gap is said to last until a frame is next due, which a held talker's may never be.
        if let (Some(ms), [from, until, ..]) = (missed(), &mut moments[..]) {
            *until = until.min(*from + f64::from(ms) / 1e3);
        }
        Symptom::of(violation).is_some_and(|it| self.symptoms.contains(&it))
            && moments.iter().all(|at| self.during_s.contains(at))
            && self.most_ms.is_none_or(|most| missed().is_some_and(|ms| ms <= most))
    }
}

impl Symptom {
    fn of(violation: &Violation) -> Option<Self> {
        let known = [
            (Promise::Time, "whom a member could relay", Self::BridgedGap),
            (Promise::Time, " missed ", Self::Gap),
            (Promise::Time, " did not change to view ", Self::LateKey),
            (Promise::Time, ", who was in reach", Self::Dropped),
            (Promise::Progress, " missed ", Self::Deaf),
            (Promise::Progress, " waited for a seat ", Self::NoSeat),
            (Promise::Progress, " to hear ", Self::Unheard),
            (Promise::Progress, " not told ", Self::Untold),
            (Promise::Progress, " regrouped at the end", Self::LeftOutAtTheEnd),
        ];
        let Violation { promise, detail, .. } = violation;
        known.into_iter().find(|it| it.0 == *promise && detail.contains(it.1)).map(|it| it.2)
    }
}

/// The times in words such as "from 1.5 s to 2.25 s".
fn moments(detail: &str) -> impl Iterator<Item = f64> {
    let words = || detail.split([' ', ',', ':', ';']);
    words().zip(words().skip(1)).filter(|it| it.1 == "s").filter_map(|it| it.0.parse().ok())
}

#[test]
fn ten_violations_hide_no_eleventh_but_from_a_reader() {
    let text = "duration_s = 4\npeers = 6\ncall = [{ name = 'ops', members = '0-5' }]
        step = [{ at_s = 1, do = 'network', who = '0-5', uplink_kbit = 10 }]";
    let report = crate::play(muster_lab::scenario::Scenario::parse(text, None).unwrap());
    let of_time = |all: &[Violation]| all.iter().filter(|it| it.promise == Promise::Time).count();
    assert!(of_time(&report.violations) > 10, "{report}");
    let written = serde_json::json!(report)["violations"].take();
    assert_eq!(of_time(&serde_json::from_value::<Vec<_>>(written).unwrap()), 10);
}

#[test]
fn a_mark_excuses_its_own_violation_and_no_other() {
    let report = crate::play(crate::load("co_movers_unseated_third_2", None));
    let gap = &report.violations[0];
    assert!(shows("", &[Symptom::Gap], 4.0..=8.0).excuses(gap), "{gap:?}");
    let bounded = |ms| shows("", &[Symptom::Gap], 4.0..=8.0).up_to(ms).excuses(gap);
    assert_eq!([500, 4_000].map(bounded), [false, true]);
    assert!(!shows("", &[Symptom::Gap], 0.0..=5.0).excuses(gap), "it ends later");
    assert!(!shows("", &[Symptom::Gap], 5.0..=8.0).excuses(gap), "it begins earlier");
    assert!(!shows("", &[Symptom::BridgedGap, Symptom::Deaf], 4.0..=8.0).excuses(gap));
    let leak = Violation { promise: Promise::Secrecy, ..gap.clone() };
    assert!(!shows("", &[Symptom::Gap], 4.0..=8.0).excuses(&leak));
}
