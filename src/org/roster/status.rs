//! The columns in which a roster says who is still a member.

use super::{Row, is_placeholder, letters, tidy};

/// What a column of words such as "Active" and "Resigned" is called.
const TITLES: [&str; 3] = ["status", "membership", "standing"];
/// These add nothing to a title. One with another word, such as "First aid status", is about something else.
const IDLE: [&str; 15] = [
    "account",
    "current",
    "currently",
    "date",
    "employee",
    "employment",
    "is",
    "member",
    "n",
    "on",
    "roster",
    "staff",
    "volunteer",
    "y",
    "yes",
];
/// Each may be such a word, or the title of a column of ticks or dates.
const MEMBER: [&str; 3] = ["active", "current", "reinstated"];
const FORMER: [&str; 9] = [
    "resigned",
    "suspended",
    "inactive",
    "retired",
    "terminated",
    "deceased",
    "dismissed",
    "expelled",
    "revoked",
];
/// As a title, these may be about something else.
const ALSO_FORMER: [&str; 11] = [
    "archived",
    "banned",
    "departed",
    "ex",
    "expired",
    "former",
    "lapsed",
    "left",
    "quit",
    "removed",
    "withdrawn",
];
const NO: [&str; 7] = ["no", "n", "not", "non", "never", "false", "0"];
/// Before "active", these say no too.
const ONCE: [&str; 4] = ["formerly", "in", "previously", "was"];
const YES: [&str; 5] = ["yes", "y", "x", "true", "1"];

/// What a row's cells say of its person, with the words that say it.
pub enum Status {
    Member,
    Former(String),
    /// Nothing in it takes the card away.
    Other(String),
}

#[derive(Clone, PartialEq)]
enum Column {
    Words,
    IsMember(String),
    IsFormer(String),
}

#[derive(Clone, PartialEq)]
pub struct StatusColumns(Vec<(usize, Column)>);

impl StatusColumns {
    pub fn of(header: &Row) -> Self {
        let column = |(at, title): (usize, &str)| {
            let telling = words(title, &IDLE);
            let mut telling = Vec::from_iter(telling.iter().map(String::as_str));
            telling.retain(|word| !word.starts_with(char::is_numeric));
            let column = match telling[..] {
                ["membership", "status"] => Column::Words,
                ["isactive"] => Column::IsMember(tidy(title)),
                [word]
                    if word
                        .strip_suffix("status")
                        .is_some_and(|it| it == "membership" || IDLE.contains(&it)) =>
                {
                    Column::Words
                }
                // It may hold the day on which somebody joined, or their number.
                ["membership"] if letters(title) != "membership" => return None,
                [word] if TITLES.contains(&word) => Column::Words,
                ["active"] | ["active", "no" | "status"] => Column::IsMember(tidy(title)),
                [word] | [word, "no"] if FORMER.contains(&word) => Column::IsFormer(tidy(title)),
                _ => return None,
            };
            Some((at, column))
        };
        Self(header.cells.iter().enumerate().filter_map(column).collect())
    }

    /// One cell that takes the card away outweighs the others.
    pub fn read(&self, row: &Row) -> Result<Status, String> {
        let mut status = Status::Member;
        for (at, column) in &self.0 {
            match column.read(tidy(row.cell(*at)))? {
                Status::Member => {}
                former @ Status::Former(_) => return Ok(former),
                other => status = other,
            }
        }
        Ok(status)
    }
}

impl Column {
    fn read(&self, cell: String) -> Result<Status, String> {
        let is = |any: &[&str]| any.contains(&&*letters(&cell));
        let words = words(&cell, &["currently", "longer", "yet"]);
        let has = |any: &[&str]| words.iter().any(|word| any.contains(&&**word));
        let at = |at: usize, any: &[&str]| words.get(at).is_some_and(|word| any.contains(&&**word));
        let is_blank = is_placeholder(cell.trim_matches(['0', '-', '/', '.']));
        let is_former = has(&FORMER) || has(&ALSO_FORMER);
        // A no that stands further off is about something else, as in "Active, no driving".
        let is_denied = (at(0, &NO) || at(0, &ONCE)) && at(1, &MEMBER)
            || at(0, &MEMBER) && at(1, &NO) && words.len() == 2;
        Ok(match self {
            Self::IsFormer(_) if is(&NO) || is_blank && !has_tick(&cell) => Status::Member,
            Self::IsFormer(title) if at(0, &NO) || has(&MEMBER) => {
                Status::Other(format!("{title}: {cell}"))
            }
            Self::IsFormer(title) => Status::Former(format!("{title}: {cell}")),
            Self::IsMember(title) if is(&NO) => Status::Former(format!("{title}: {cell}")),
            Self::IsMember(_) if is(&YES) || has_tick(&cell) => Status::Member,
            // In a column of ticks, that may be a no.
            Self::IsMember(title) if is_placeholder(&cell) => {
                Status::Other(format!("{title}: blank"))
            }
            _ if is_placeholder(&cell) => Status::Member,
            _ if is_denied => Status::Former(cell),
            _ if is_former && (has(&MEMBER) || has(&NO)) => {
                return Err(format!(
                    "the status {cell:.40?} can be read two ways: write \"Active\" or \"Inactive\""
                ));
            }
            _ if is_former => Status::Former(cell),
            _ if at(0, &MEMBER) => Status::Member,
            _ => Status::Other(cell),
        })
    }
}

/// Its words in lower case, but for the `idle`. "IsActive" has two.
fn words(text: &str, idle: &[&str]) -> Vec<String> {
    let spaced = text.chars().scan(' ', |last, c| {
        let begins_word = std::mem::replace(last, c).is_lowercase() && c.is_uppercase();
        Some(begins_word.then_some(' ').into_iter().chain([c]))
    });
    let spaced = String::from_iter(spaced.flatten());
    let words = spaced.split(|c: char| !c.is_alphanumeric()).map(letters);
    words.filter(|word| !word.is_empty() && !idle.contains(&&**word)).collect()
}

fn has_tick(cell: &str) -> bool {
    cell.contains(['✓', '✔', '☑', '✅'])
}
