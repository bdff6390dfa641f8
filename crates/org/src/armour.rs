//! Papers as text that survives mail, print and a QR code.
//!
//! A paper is a label, a version digit, and then in base32 its length, its body and a checksum.
//! Only letters and digits count, in either case, so line breaks, quote marks and the words around
//! it do not matter.

use data_encoding::BASE32_NOPAD;
use muster_base::{Digest, wire};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

const VERSION: u8 = b'1';
const LENGTH_BYTES: usize = 4;
const CHECK_BYTES: usize = 4;
/// Five bytes make eight letters. Whole groups leave no spare bits for damage to hide in.
const GROUP_BYTES: usize = 5;
const GROUP_LETTERS: usize = 8;

/// Why some text is not the paper that was expected. Each holds the word for that paper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PaperError {
    /// None starts anywhere in the text.
    #[error("this is not a {0}: a {0} starts with \"{label}1\"", label = label(.0))]
    Missing(&'static str),
    /// The checksum fails.
    #[error("the {0} is damaged or cut short: get it again")]
    Damaged(&'static str),
    /// Made by an incompatible release.
    #[error("the {0} was made by another version of Muster")]
    Version(&'static str),
    /// Nothing tells which is meant.
    #[error("this holds more than one {0}: give only the one that is meant")]
    Several(&'static str),
    /// It arrived whole, but is not what the organisation signed.
    #[error("the {0} is not signed by the organisation that it names")]
    Forged(&'static str),
}

/// Upper case, which a QR code packs best.
pub(crate) fn write(kind: &'static str, paper: &impl Serialize) -> Zeroizing<String> {
    let body = Zeroizing::new(wire::encode(paper));
    let length = u32::try_from(body.len()).expect("the limits keep papers smaller");
    let mut bytes = Zeroizing::new(Vec::with_capacity(framed(body.len())));
    bytes.extend(length.to_be_bytes().iter().chain(&*body));
    bytes.resize(framed(body.len()) - CHECK_BYTES, 0);
    let check = checksum(kind, &bytes);
    bytes.extend(check);
    let mut text = Zeroizing::new(format!("{}{}", label(kind), char::from(VERSION)));
    BASE32_NOPAD.encode_append(&bytes, &mut text);
    text
}

/// What counts of a text, in upper case.
pub(crate) struct Letters(Zeroizing<String>);

impl Letters {
    pub fn of(text: &str) -> Self {
        // It never grows, which would leave a copy unwiped.
        let mut letters = Zeroizing::new(String::with_capacity(text.len()));
        letters.extend(text.split(|c: char| !c.is_ascii_alphanumeric()));
        letters.make_ascii_uppercase();
        Self(letters)
    }

    /// Every paper of that kind that starts here.
    pub fn read_all<T: DeserializeOwned>(&self, kind: &'static str) -> Vec<Result<T, PaperError>> {
        let label = label(kind);
        let papers = self.0.split(&label).skip(1).filter_map(|rest| match rest.as_bytes() {
            [VERSION, rest @ ..] => Some(decode(kind, rest).ok_or(PaperError::Damaged(kind))),
            [b'2'..=b'9', ..] => Some(Err(PaperError::Version(kind))),
            _ => None,
        });
        papers.collect()
    }

    /// Whether the body of such a paper comes before the first of the kind `next`, whatever has become of its label.
    pub fn has_body<T: DeserializeOwned>(&self, kind: &str, next: &str) -> bool {
        let before = self.0.split(&label(next)).next().unwrap_or_default().as_bytes();
        (0..before.len()).any(|at| decode::<T>(kind, &before[at..]).is_some())
    }

    /// Whether a paper of that `kind` begins right after the first of the kind `after`, with its label cut or damaged.
    pub fn has_remains<T: DeserializeOwned>(&self, after: &str, kind: &str) -> bool {
        let start = |kind| format!("{}{}", label(kind), char::from(VERSION));
        let rest = self.0.split_once(&start(after)).and_then(|(_, rest)| {
            rest.get(letter_count(body_length(rest.as_bytes())?)..).filter(|it| !it.is_empty())
        });
        rest.is_some_and(|rest| {
            let mut bodies = (0..start(kind).len() + 4).filter_map(|at| rest.as_bytes().get(at..));
            start(kind).starts_with(rest) || bodies.any(|it| decode::<T>(kind, it).is_some())
        })
    }

    /// Takes `word` out, wherever it stands.
    pub fn without(mut self, word: &str) -> Self {
        while let Some(at) = self.0.rfind(word) {
            self.0.replace_range(at..at + word.len(), "");
        }
        self
    }

    /// The one whole paper of that kind, however often it stands here.
    pub fn read<T: Serialize + DeserializeOwned>(
        &self,
        kind: &'static str,
    ) -> Result<T, PaperError> {
        let papers = self.read_all::<T>(kind);
        let mut whole = papers.iter().flatten().map(|it| Zeroizing::new(wire::encode(it)));
        if whole.next().is_some_and(|first| whole.any(|it| it != first)) {
            return Err(PaperError::Several(kind));
        }
        papers.into_iter().min_by_key(Result::is_err).unwrap_or(Err(PaperError::Missing(kind)))
    }

    /// The same for a paper that need not be there.
    pub fn read_if_there<T: Serialize + DeserializeOwned>(
        &self,
        kind: &'static str,
    ) -> Result<Option<T>, PaperError> {
        match self.read(kind) {
            Err(PaperError::Missing(_)) => Ok(None),
            read => read.map(Some),
        }
    }
}

/// The same, where `text` is read for one paper only.
pub(crate) fn read<T: Serialize + DeserializeOwned>(
    kind: &'static str,
    text: &str,
) -> Result<T, PaperError> {
    Letters::of(text).read(kind)
}

/// Whether `word` is a paper whose label is damaged, or all that is left of one that was cut off there.
pub(crate) fn has_lost_its_label<T: DeserializeOwned>(kind: &'static str, word: &str) -> bool {
    let (label, letters) = (label(kind), Letters::of(word));
    let is_cut = word.len() > "MUSTER".len() && label.starts_with(word);
    let mut bodies = (1..label.len() + 4).filter_map(|at| letters.0.as_bytes().get(at..));
    // A line may be broken inside the label.
    let is_its_end = |body: &[u8]| {
        format!("{label}{}", char::from(VERSION))
            .ends_with(&letters.0[..letters.0.len() - body.len()])
    };
    is_cut
        || letters.read_all::<T>(kind).is_empty()
            && bodies.any(|body| decode::<T>(kind, body).is_some() && !is_its_end(body))
}

/// Whether `line` is the start of what [`write`] gives, and not a whole paper that was damaged.
pub(crate) fn is_cut_short<T: DeserializeOwned>(kind: &str, line: &str) -> bool {
    let start = format!("{}{}", label(kind), char::from(VERSION));
    let Some(letters) = line.strip_prefix(&start) else { return start.starts_with(line) };
    let groups = &letters.as_bytes()[..letters.len() - letters.len() % GROUP_LETTERS];
    let Ok(bytes) = BASE32_NOPAD.decode(groups) else { return false };
    let Some((length, rest)) = bytes.split_first_chunk() else { return true };
    // Damage to the length makes a whole paper seem short, but its body still ends where it should.
    let mut ends =
        (0..GROUP_BYTES).filter_map(|padding| rest.len().checked_sub(CHECK_BYTES + padding));
    bytes.len() < framed(u32::from_be_bytes(*length) as usize)
        && ends.all(|end| wire::decode::<T>(&rest[..end]).is_none())
}

fn decode<T: DeserializeOwned>(kind: &str, letters: &[u8]) -> Option<T> {
    let length = body_length(letters)?;
    let letters = letters.get(..letter_count(length))?;
    let bytes = Zeroizing::new(BASE32_NOPAD.decode(letters).ok()?);
    let (checked, check) = bytes.split_last_chunk()?;
    (*check == checksum(kind, checked)).then(|| wire::decode(&checked[LENGTH_BYTES..][..length]))?
}

fn body_length(letters: &[u8]) -> Option<usize> {
    let head = BASE32_NOPAD.decode(letters.get(..GROUP_LETTERS)?).ok()?;
    usize::try_from(u32::from_be_bytes(*head.first_chunk()?)).ok().filter(|it| *it < letters.len())
}

fn letter_count(body: usize) -> usize {
    framed(body) / GROUP_BYTES * GROUP_LETTERS
}

fn framed(body: usize) -> usize {
    (LENGTH_BYTES + body + CHECK_BYTES).next_multiple_of(GROUP_BYTES)
}

fn checksum(kind: &str, bytes: &[u8]) -> [u8; CHECK_BYTES] {
    *Digest::of("muster paper check", &(kind, bytes)).0.first_chunk().expect("a digest is longer")
}

fn label(kind: &str) -> String {
    format!("MUSTER{}", kind.to_ascii_uppercase())
}
