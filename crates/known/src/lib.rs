//! The one way to mark a test as expected to fail. Only tests depend on this crate.

use std::fs;
use std::panic::{self, AssertUnwindSafe};

/// Runs `test`, which shows the bug that `docs/reference/known-issues.md` lists under `title`.
///
/// # Panics
///
/// Unless that page has such a line, and `test` panics with a message that contains `reason`.
#[track_caller]
pub fn issue(title: &str, reason: &str, test: impl FnOnce()) {
    assert!(titles().iter().any(|it| it == title), "no known issue is titled {title:?}");
    assert!(!reason.is_empty(), "any failure would do for {title:?}");
    let Err(failure) = panic::catch_unwind(AssertUnwindSafe(test)) else {
        panic!("the test of {title:?} passes: remove its mark, and its line if no other has it");
    };
    let formatted = failure.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or(failure.downcast_ref::<&str>().copied()).unwrap_or_default();
    assert!(message.contains(reason), "the test of {title:?} fails, but not with {reason:?}");
}

/// The bold words that open each line of the known issues, without their full stop.
pub fn titles() -> Vec<String> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/known-issues.md");
    let page = fs::read_to_string(path).expect("the manual is in the checkout");
    page.lines()
        .filter_map(|line| Some(line.strip_prefix("- **")?.split_once(".**")?.0.to_owned()))
        .collect()
}
