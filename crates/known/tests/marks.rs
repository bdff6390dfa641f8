//! A mark passes for one failure alone.

use muster_known::{issue, titles};

#[test]
fn a_test_that_fails_for_its_reason_passes() {
    for title in titles() {
        issue(&title, "a gap", || panic!("a gap"));
        issue(&title, "gap of 600", || panic!("a gap of {} ms", std::hint::black_box(600)));
    }
}

#[test]
fn a_test_that_passes_or_fails_otherwise_does_not() {
    for title in titles() {
        let marked = |reason, test: fn()| std::panic::catch_unwind(|| issue(&title, reason, test));
        assert!(marked("a gap", || {}).is_err());
        assert!(marked("a gap", || panic!("a fork")).is_err());
        assert!(marked("", || panic!("a fork")).is_err());
    }
}

#[test]
#[should_panic(expected = "no known issue is titled")]
fn a_mark_needs_its_line() {
    issue("No such line", "a gap", || panic!("a gap"));
}

#[test]
fn each_line_has_a_directed_test() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let code: String = ["checks", "crates", "src", "tests", "web/tests"]
        .map(|it| code_in(&root.join(it)))
        .concat();
    for title in titles() {
        let quoted = format!("\"{title}\"");
        let is_directed = |(at, _)| !code[..at].trim_end().ends_with("may_show(");
        assert!(code.match_indices(&quoted).any(is_directed), "no test must show {title:?}");
    }
}

fn code_in(path: &std::path::Path) -> String {
    if path.is_dir() {
        path.read_dir().unwrap().map(|entry| code_in(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "rs" || it == "py" || it == "js") {
        std::fs::read_to_string(path).unwrap()
    } else {
        String::new()
    }
}
