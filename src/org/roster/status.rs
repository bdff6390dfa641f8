//! The columns in which a roster says who is still a member.

use super::{Row, is_placeholder, letters, tidy};

/// What a column of words such as "Active" and "Resigned" is called, in letters alone.
const TITLES: [&str; 7] = [
    "status",
    "memberstatus",
    "membershipstatus",
    "volunteerstatus",
    "rosterstatus",
    "membership",
    "standing",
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
const NO: [&str; 6] = ["no", "n", "not", "non", "false", "0"];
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
            let column = match &*letters(title) {
                word if TITLES.contains(&word) => Column::Words,
                word if word.trim_start_matches("is") == "active" => Column::IsMember(tidy(title)),
                word if FORMER.contains(&word) => Column::IsFormer(tidy(title)),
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
        let has = |any: &[&str]| {
            cell.split(|c: char| !c.is_alphanumeric()).any(|word| any.contains(&&*letters(word)))
        };
        let is_former = has(&FORMER) || has(&ALSO_FORMER);
        Ok(match self {
            Self::IsFormer(_) if is(&NO) || is_placeholder(&cell) && !has_tick(&cell) => {
                Status::Member
            }
            Self::IsFormer(title) => Status::Former(format!("{title}: {cell}")),
            Self::IsMember(title) if is(&NO) => Status::Former(format!("{title}: {cell}")),
            Self::IsMember(_) if is(&YES) || has_tick(&cell) => Status::Member,
            // In a column of ticks, that may be a no.
            Self::IsMember(title) if is_placeholder(&cell) => {
                Status::Other(format!("{title}: blank"))
            }
            _ if is_placeholder(&cell) => Status::Member,
            _ => match (is_former, has(&MEMBER), has(&NO)) {
                (false, true, false) => Status::Member,
                (true, false, false) | (false, true, true) => Status::Former(cell),
                (false, false, _) => Status::Other(cell),
                (true, ..) => {
                    return Err(format!(
                        "the status {cell:.40?} can be read two ways: write \"Active\" or \"Inactive\""
                    ));
                }
            },
        })
    }
}

fn has_tick(cell: &str) -> bool {
    cell.contains(['✓', '✔', '☑', '✅'])
}
