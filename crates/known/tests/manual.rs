//! The manual's links lead somewhere, and it stays short.

use std::fs;
use std::path::{Path, PathBuf};

/// For the pages at the root, less the changelog, and those under `docs`.
const MOST_WORDS: usize = 26_000;

#[test]
fn every_link_resolves() {
    let folders = ["bench", "checks", "crates", "docs", "scenarios"];
    let pages = folders.iter().flat_map(|it| pages_under(&root().join(it))).chain(root_pages());
    let broken: Vec<_> = pages.flat_map(|page| broken_links(&page, |_| true)).collect();
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_journals_links_into_the_manual_resolve() {
    let leads_there = |link: &str| link.contains("../docs/") || link.contains("/RESULTS.md");
    let pages = pages_under(&root().join("journal"));
    let broken: Vec<_> = pages.iter().flat_map(|page| broken_links(page, leads_there)).collect();
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_manual_stays_short() {
    let at_root = root_pages().filter(|page| !page.ends_with("CHANGELOG.md"));
    let is_word = |it: &&str| it.contains(char::is_alphanumeric);
    let words: usize = (at_root.chain(pages_under(&root().join("docs"))))
        .map(|page| fs::read_to_string(page).unwrap().split_whitespace().filter(is_word).count())
        .sum();
    assert!(words <= MOST_WORDS, "the manual has {words} words");
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn root_pages() -> impl Iterator<Item = PathBuf> {
    let names = ["README.md", "ARCHITECTURE.md", "CONTRIBUTING.md", "CHANGELOG.md"];
    names.into_iter().map(|name| root().join(name))
}

fn pages_under(path: &Path) -> Vec<PathBuf> {
    // The rivals' builds bring pages of their own.
    if path.is_dir() && !path.ends_with("rivals") {
        path.read_dir().unwrap().flat_map(|entry| pages_under(&entry.unwrap().path())).collect()
    } else {
        path.extension().filter(|it| *it == "md").map(|_| path.to_owned()).into_iter().collect()
    }
}

fn broken_links(page: &Path, is_wanted: impl Fn(&str) -> bool) -> Vec<String> {
    let text = prose(page);
    let after = |start, end| text.split(start).skip(1).filter_map(move |it| it.split(end).next());
    (after("](", ')').chain(after("src=\"", '"')))
        .filter(|link| !link.contains("://") && is_wanted(link) && !resolves(page, link))
        .map(|link| format!("{}: {link}", page.display()))
        .collect()
}

fn resolves(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    let has_anchor = || prose(&target).lines().filter_map(anchor_of).any(|it| it == anchor);
    target.exists() && (anchor.is_empty() || has_anchor())
}

/// A heading's anchor, as GitHub makes it.
fn anchor_of(line: &str) -> Option<String> {
    let title = line.strip_prefix('#')?.trim_start_matches('#').trim().to_lowercase();
    let kept = title.chars().filter(|it| it.is_alphanumeric() || " -_".contains(*it));
    Some(kept.collect::<String>().replace(' ', "-"))
}

/// A page without its blocks of code.
fn prose(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("\n```").step_by(2).collect()
}
