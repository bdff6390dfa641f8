//! Typed access to a TOML document, where every complaint names its line, key and value.

use std::fmt::Display;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::{PeerIndex, Peers};

const MAX_FILE_BYTES: u64 = 4 << 20;
/// Thirty days.
pub(super) const MAX_SECONDS: f64 = 2_592_000.0;

/// Why a file is not a scenario.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(String);

pub(super) type Result<T> = std::result::Result<T, ScenarioError>;

/// A table whose keys have been checked.
#[derive(Clone, Copy)]
pub(super) struct TomlTable<'a> {
    text: &'a str,
    title: &'a str,
    start: usize,
    entries: &'a DeTable<'a>,
}

/// One value, and where it came from.
#[derive(Clone, Copy)]
pub(super) struct TomlField<'a> {
    text: &'a str,
    pub key: &'a str,
    value: &'a Spanned<DeValue<'a>>,
}

pub(super) fn read_text(path: &Path) -> Result<String> {
    let fail = |why: &dyn Display| ScenarioError(format!("cannot read the scenario: {why}"));
    let mut bytes = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|error| fail(&error))?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(fail(&format_args!("it is larger than {} MiB", MAX_FILE_BYTES >> 20)));
    }
    String::from_utf8(bytes).map_err(|_| fail(&"it is not UTF-8 text: save it as UTF-8"))
}

pub(super) fn document(text: &str) -> Result<DeTable<'_>> {
    DeTable::parse(text).map(Spanned::into_inner).map_err(|error| {
        let start = error.span().map_or(0, |span| span.start);
        let source = text.lines().nth(line_at(text, start) - 1).unwrap_or_default();
        error_at(text, start, format_args!("{}: {}", excerpt(source), error.message()))
    })
}

fn line_at(text: &str, offset: usize) -> usize {
    text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1
}

fn error_at(text: &str, offset: usize, message: impl Display) -> ScenarioError {
    let message = message.to_string().replace(char::is_control, " ");
    ScenarioError(format!("line {}: {message}", line_at(text, offset)))
}

fn excerpt(source: &str) -> String {
    source.lines().next().unwrap_or_default().trim().chars().take(80).collect()
}

impl<'a> TomlTable<'a> {
    pub fn root(text: &'a str, entries: &'a DeTable<'a>) -> Self {
        Self { text, title: "the scenario", start: 0, entries }
    }

    pub fn line(&self) -> usize {
        line_at(self.text, self.start)
    }

    pub fn error(&self, why: impl Display) -> ScenarioError {
        error_at(self.text, self.start, why)
    }

    /// Fails on any key outside `groups`.
    pub fn only(self, groups: &[&[&str]]) -> Result<Self> {
        let known = groups.concat();
        match self.entries.keys().find(|key| !known.contains(&key.get_ref().as_ref())) {
            None => Ok(self),
            Some(key) => {
                let (name, title, known) = (key.get_ref(), self.title, known.join(", "));
                let why = format_args!("unknown key `{name}` in {title}, which takes: {known}");
                Err(error_at(self.text, key.span().start, why))
            }
        }
    }

    pub fn fields(self) -> impl Iterator<Item = TomlField<'a>> {
        self.entries.iter().map(move |(key, value)| TomlField {
            text: self.text,
            key: key.get_ref(),
            value,
        })
    }

    pub fn get(self, key: &str) -> Option<TomlField<'a>> {
        self.fields().find(|field| field.key == key)
    }

    pub fn need(self, key: &str) -> Result<TomlField<'a>> {
        self.get(key).ok_or_else(|| self.error(format_args!("{} needs `{key}`", self.title)))
    }

    /// Reads a key that may be absent.
    pub fn read<T>(
        self,
        key: &str,
        read: impl FnOnce(TomlField<'a>) -> Result<T>,
    ) -> Result<Option<T>> {
        self.get(key).map(read).transpose()
    }

    /// Every `[[key]]` table.
    pub fn tables(self, key: &str, title: &'a str) -> Result<Vec<TomlTable<'a>>> {
        let Some(field) = self.get(key) else { return Ok(Vec::new()) };
        let items = field.items().map_err(|_| field.error(format_args!("write {title}")))?;
        items.map(|item| item.table(title)).collect()
    }
}

impl<'a> TomlField<'a> {
    pub fn error(self, why: impl Display) -> ScenarioError {
        let span = self.value.span();
        let value = excerpt(self.text.get(span.clone()).unwrap_or_default());
        error_at(self.text, span.start, format_args!("{} = {value}: {why}", self.key))
    }

    pub fn table(self, title: &'a str) -> Result<TomlTable<'a>> {
        let entries = self.value.get_ref().as_table().ok_or_else(|| self.error("not a table"))?;
        Ok(TomlTable { text: self.text, title, start: self.value.span().start, entries })
    }

    pub fn items(self) -> Result<impl Iterator<Item = TomlField<'a>>> {
        let items = self.value.get_ref().as_array().ok_or_else(|| self.error("not a list"))?;
        Ok(items.iter().map(move |value| TomlField { value, ..self }))
    }

    pub fn text(self) -> Result<&'a str> {
        self.value.get_ref().as_str().ok_or_else(|| self.error("must be text in quotes"))
    }

    pub fn flag(self) -> Result<bool> {
        self.value.get_ref().as_bool().ok_or_else(|| self.error("must be true or false"))
    }

    pub fn choice<T: Copy>(self, choices: &[(&str, T)]) -> Result<T> {
        let chosen = choices.iter().find(|(name, _)| self.text().is_ok_and(|text| text == *name));
        chosen.map(|&(_, value)| value).ok_or_else(|| {
            let names: Vec<_> = choices.iter().map(|(name, _)| format!("{name:?}")).collect();
            self.error(format_args!("must be one of {}", names.join(", ")))
        })
    }

    fn integer(self) -> Option<i128> {
        let integer = self.value.get_ref().as_integer()?;
        i128::from_str_radix(integer.as_str(), integer.radix()).ok()
    }

    pub fn number(self, range: RangeInclusive<f64>) -> Result<f64> {
        let float = || self.value.get_ref().as_float()?.as_str().parse().ok();
        let number = self.integer().map(|integer| integer as f64).or_else(float);
        self.within(number.ok_or_else(|| self.error("must be a number"))?, &range)
    }

    pub fn whole(self, range: RangeInclusive<u64>) -> Result<u64> {
        let float = || self.number(f64::MIN..=f64::MAX).ok().filter(|n| n.fract() == 0.0);
        let whole = self.integer().or_else(|| float().map(|number| number as i128));
        let whole = whole.ok_or_else(|| self.error("must be a whole number"))?;
        Ok(self.within(whole, &(i128::from(*range.start())..=i128::from(*range.end())))? as u64)
    }

    fn within<T: PartialOrd + Display>(self, value: T, range: &RangeInclusive<T>) -> Result<T> {
        if range.contains(&value) {
            return Ok(value);
        }
        Err(self.error(format_args!("must be from {} to {}", range.start(), range.end())))
    }

    pub fn seconds(self) -> Result<Duration> {
        self.number(0.0..=MAX_SECONDS).map(seconds)
    }

    pub fn millis(self) -> Result<Duration> {
        self.number(0.0..=600_000.0).map(|millis| seconds(millis / 1e3))
    }

    /// A percentage, from 0 to 1.
    pub fn chance(self) -> Result<f64> {
        Ok(self.number(0.0..=100.0)? / 100.0)
    }

    /// One number, or two as in `"4-8"`.
    pub fn span(self, range: RangeInclusive<f64>) -> Result<RangeInclusive<f64>> {
        let Ok(text) = self.text() else { return self.number(range).map(|only| only..=only) };
        let end = |text: &str| match text.trim().parse() {
            Ok(number) => self.within(number, &range),
            Err(_) => Err(self.error("must be a number, or a range like \"4-8\"")),
        };
        let (low, high) = text.split_once(['-', '–']).unwrap_or((text, text));
        let span = end(low)?..=end(high)?;
        if span.is_empty() { Err(self.error("the range runs backwards")) } else { Ok(span) }
    }

    /// A set, in a scenario of `count` peers.
    pub fn peers(self, count: usize) -> Result<Peers> {
        let text = match self.integer() {
            Some(peer) => peer.to_string(),
            None => self.text()?.to_owned(),
        };
        let peers: Peers = text.parse().map_err(|why| self.error(why))?;
        match peers.highest().filter(|&peer| peer >= count) {
            None => Ok(peers),
            Some(peer) => Err(self.error(format_args!(
                "there is no peer {peer}: `peers = {count}` numbers them 0 to {}",
                count - 1
            ))),
        }
    }

    pub fn peer(self, count: usize) -> Result<PeerIndex> {
        match self.peers(count)?.iter().take(2).collect::<Vec<_>>()[..] {
            [peer] => Ok(peer),
            _ => Err(self.error("must be one peer")),
        }
    }
}

/// To the nearest microsecond, which is what the clocks count.
pub(super) fn seconds(seconds: f64) -> Duration {
    Duration::from_micros((seconds * 1e6).round() as u64)
}
