//! Which card each person was last given, so that `enrol` needs no old files to say who is owed a new one.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use muster_node::{Card, Digest, read_setting, save_setting};
use serde_bytes::Bytes;

/// A setting in the organisation's folder. Each line has a card's digest, organisation and callsign.
const HANDED: &str = "handed";
/// In the place of a digest: a card is owed, and no run has lived to say so.
const OWED: &str = "owed";
/// Another setting. Each line is the digest of a picture that is on the disk, its card and its folder.
const DRAWN: &str = "drawn";

pub struct Handed {
    folder: PathBuf,
    digests: BTreeMap<String, String>,
}

impl Handed {
    /// A damaged list knows nobody, as none does after a restore.
    pub fn read(folder: &Path) -> Self {
        let text = read_setting(folder, HANDED).ok().flatten().unwrap_or_default();
        let lines = text.lines().filter_map(|line| line.split_once(' '));
        let digests = lines.map(|(digest, callsign)| (callsign.to_owned(), digest.to_owned()));
        Self { folder: folder.to_owned(), digests: digests.collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.digests.is_empty()
    }

    /// Whether its holder was last given another card, if that is known.
    pub fn differs(&self, card: &Card) -> Option<bool> {
        self.digests.get(&callsign(card)).map(|last| *last != digest(card))
    }

    pub fn owe<'a>(&mut self, cards: impl Iterator<Item = &'a Card>) -> io::Result<()> {
        let owed = Vec::from_iter(cards.map(|card| (callsign(card), OWED.to_owned())));
        if owed.is_empty() {
            return Ok(());
        }
        self.digests.extend(owed);
        self.save()
    }

    pub fn give<'a>(&mut self, cards: impl Iterator<Item = &'a Card>) -> io::Result<()> {
        self.digests.extend(cards.map(|card| (callsign(card), digest(card))));
        self.save()
    }

    fn save(&self) -> io::Result<()> {
        let lines = self.digests.iter().map(|(callsign, digest)| format!("{digest} {callsign}\n"));
        save_setting(&self.folder, HANDED, &String::from_iter(lines))
    }
}

/// The pictures that a run has finished, which the next need not draw or sync again.
pub struct Drawn(HashSet<String>);

impl Drawn {
    /// A damaged list costs only time.
    pub fn read(folder: &Path) -> Self {
        let text = read_setting(folder, DRAWN).ok().flatten().unwrap_or_default();
        Self(text.lines().map(str::to_owned).collect())
    }

    pub fn mark(out: &Path, card: &Card, image: &[u8]) -> String {
        Digest::of("muster drawn card", &(out.to_str(), digest(card), Bytes::new(image)))
            .to_string()
    }

    pub fn has(&self, mark: &str) -> bool {
        self.0.contains(mark)
    }

    pub fn save<'a>(folder: &Path, marks: impl Iterator<Item = &'a String>) -> io::Result<()> {
        save_setting(folder, DRAWN, &String::from_iter(marks.flat_map(|mark| [mark, "\n"])))
    }
}

fn callsign(card: &Card) -> String {
    format!("{} {}", card.organisation(), card.credential().callsign.folded())
}

fn digest(card: &Card) -> String {
    match card.warrant() {
        None => Digest::of("muster handed card", card.credential()).to_string(),
        Some(_) => Digest::of("muster handed card", card.text().as_str()).to_string(),
    }
}
