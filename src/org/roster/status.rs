//! The columns in which a roster says who is still a member, or a sheet who is still on duty.
//!
//! What cannot be read there is refused, and never taken for blank.

mod words;

use self::words::*;
use super::columns::formula_error;
use super::{Row, SAVE_AS, is_placeholder, letters, tidy};

/// What a row's cells say of its person, with the words that say it.
pub enum Status {
    Member,
    Former(String),
    /// Nothing in it takes the card away.
    Other(String),
}

/// What a title says of the cells below it.
#[derive(Clone, Copy, PartialEq)]
enum Column {
    /// They are words such as "Active" and "Resigned".
    Words,
    /// They are ticks, dates, yeses or noes.
    IsMember,
    IsFormer,
    /// As those two, if the title is about membership at all.
    MayBeMember,
    MayBeFormer,
    /// They are about something else.
    Unrelated,
}

/// What a cell says if it is taken for an answer.
enum Mark {
    Blank,
    Yes,
    No,
    /// Some tick a box with one, and others deny with it.
    Cross,
    Other,
}

#[derive(Clone)]
pub struct StatusColumns {
    columns: Vec<(Column, String)>,
    is_of_a_sheet: bool,
}

/// Titles that are read alike are the same.
impl PartialEq for StatusColumns {
    fn eq(&self, other: &Self) -> bool {
        let telling = |it: &Self| {
            let all = it.columns.iter().map(|it| it.0).enumerate();
            Vec::from_iter(all.filter(|it| it.1 != Column::Unrelated))
        };
        telling(self) == telling(other)
    }
}

impl StatusColumns {
    pub fn of(header: &Row) -> Self {
        let columns = header.cells.iter().map(|title| (Column::of(title), tidy(title)));
        Self { columns: columns.collect(), is_of_a_sheet: false }
    }

    /// On a sheet, whoever has signed out is gone too.
    pub fn of_a_sheet(header: &Row) -> Self {
        let mut columns = Self::of(header).columns;
        for (column, title) in &mut columns {
            let mut telling = telling(title);
            telling.retain(|word| !SIGNING.contains(&&**word));
            if !telling.is_empty() && telling.iter().all(|word| is_signed_out(word)) {
                *column = Column::IsFormer;
            } else if *column == Column::Unrelated && telling.iter().any(|it| is_signed_out(it)) {
                *column = Column::MayBeFormer;
            }
        }
        Self { columns, is_of_a_sheet: true }
    }

    /// One cell that takes the card away outweighs the others.
    pub fn read(&self, row: &Row) -> Result<Status, String> {
        let mut status = Ok(Status::Member);
        for (at, (column, title)) in self.columns.iter().enumerate() {
            match self.read_cell(*column, title, row.cell(at)) {
                Ok(Status::Member) => {}
                former @ Ok(Status::Former(_)) => return former,
                other => status = status.and(other),
            }
        }
        status
    }

    fn read_cell(&self, column: Column, title: &str, cell: &str) -> Result<Status, String> {
        let doubt = |cell: &str| {
            Err(format!(
                "{cell:.40?} under {title:.40?} may mean that they have gone: say so under \"Status\", or reword it or the title"
            ))
        };
        if column == Column::Unrelated {
            let is_telling = TELLING.iter().any(|it| it.eq_ignore_ascii_case(cell.trim()));
            return if is_telling { doubt(cell.trim()) } else { Ok(Status::Member) };
        }
        let cell = tidy(cell);
        let (mark, told) = (Mark::of(&cell), || format!("{title}: {cell}"));
        let words = words(&cell, &["currently", "longer", "yet"]);
        let denies = || {
            words.first().is_some_and(|it| NO.contains(&&**it))
                || words.iter().any(|it| MEMBER.contains(&&**it))
        };
        Ok(match (column, mark) {
            (Column::MayBeMember, Mark::No | Mark::Cross) if cell != "0" => return doubt(&cell),
            (Column::MayBeMember, _) => return self.read_cell(Column::Unrelated, title, &cell),
            (Column::IsFormer | Column::MayBeFormer, Mark::Blank | Mark::No) => Status::Member,
            (Column::MayBeFormer, _) => return doubt(&cell),
            _ if formula_error(&cell).is_some() => {
                return Err(format!(
                    "{cell:.40?} under {title:.40?} is a spreadsheet's error: mend the formula"
                ));
            }
            _ if cell.contains(['?', char::REPLACEMENT_CHARACTER]) && letters(&cell).is_empty() => {
                return Err(format!(
                    "{cell:.40?} under {title:.40?} may be a mark that was lost: write a word, or {SAVE_AS}"
                ));
            }
            (Column::IsFormer, _) if denies() => Status::Other(told()),
            (Column::IsFormer, _) | (Column::IsMember, Mark::No | Mark::Cross) => {
                Status::Former(told())
            }
            // In a column of ticks, that may be a no.
            (Column::IsMember, Mark::Blank) => Status::Other(format!("{title}: blank")),
            (Column::IsMember, Mark::Yes) | (_, Mark::Blank) => Status::Member,
            _ => return self.read_words(title, &cell, &words),
        })
    }

    fn read_words(&self, title: &str, cell: &str, words: &[String]) -> Result<Status, String> {
        let has = |any: &[&str]| words.iter().any(|word| any.contains(&&**word));
        let at = |at: usize, any: &[&str]| words.get(at).is_some_and(|word| any.contains(&&**word));
        let is_off_duty = self.is_of_a_sheet && words.iter().any(|word| is_signed_out(word));
        let is_former = has(FORMER) || has(ALSO_FORMER) || is_off_duty;
        // A no that stands further off is about something else, as in "Active, no driving".
        let is_denied = (at(0, NO) || at(0, ONCE)) && at(1, MEMBER)
            || at(0, MEMBER) && at(1, NO) && words.len() == 2;
        // As in "Retired nurse".
        let is_a_trade = at(0, &["retired", "former", "ex"]) && telling(cell).len() > 1;
        let is_plain =
            |word: &String| STAYING.contains(&&**word) || word.starts_with(char::is_numeric);
        let problem = match () {
            _ if is_denied => return Ok(Status::Former(cell.to_owned())),
            _ if is_former && (has(MEMBER) || has(NO) || is_a_trade) => "can be read two ways",
            _ if is_former => return Ok(Status::Former(cell.to_owned())),
            _ if at(0, MEMBER) => return Ok(Status::Member),
            _ if !words.is_empty() && !has(NO) && words.iter().all(is_plain) => {
                return Ok(Status::Other(cell.to_owned()));
            }
            _ => "is not known",
        };
        Err(format!(
            "the status {cell:.40?} under {title:.40?} {problem}: begin it with \"Active\" or \"Inactive\""
        ))
    }
}

impl Column {
    fn of(title: &str) -> Self {
        let telling = telling(title);
        let is = |word: &String, any: &[&str]| any.contains(&&**word);
        let has = |any: &[&str]| telling.iter().any(|word| is(word, any));
        let is_former = |word: &String| is(word, FORMER) || is(word, PARTINGS);
        let is_status = |word: &String| {
            let kind = word.strip_suffix("status");
            is(word, TITLES) || kind.is_some_and(|it| it == "membership" || IDLE.contains(&it))
        };
        let is_known =
            |word| is_status(word) || is_former(word) || is(word, ACTIVE) || is(word, DENIALS);
        let names_former = telling.iter().any(is_former);
        let is_status = telling.iter().any(is_status);
        match (has(ACTIVE), names_former) {
            // It may hold the day on which somebody joined, or their number.
            _ if telling == ["membership"] && letters(title) != "membership" => Self::Unrelated,
            _ if !telling.is_empty() && telling.iter().all(|it| is(it, ALSO_FORMER)) => {
                Self::MayBeFormer
            }
            (true, true) => Self::Words,
            (true, false) if telling.iter().all(is_known) && has(DENIALS) => Self::IsFormer,
            (true, false) if telling.iter().all(is_known) => Self::IsMember,
            (false, true) if telling.iter().all(is_known) && has(DENIALS) => Self::IsMember,
            (false, true) if telling.iter().all(is_known) => Self::IsFormer,
            (_, true) => Self::MayBeFormer,
            // Its remark may list the words to choose from.
            _ if is_status && (telling.iter().all(is_known) || has(ACTIVE)) => Self::Words,
            (true, _) => Self::MayBeMember,
            _ => Self::Unrelated,
        }
    }
}

impl Mark {
    fn of(cell: &str) -> Self {
        let cell = cell.trim_end_matches('\u{fe0f}');
        let is = |any: &[&str]| any.contains(&&*letters(cell));
        let rest = cell.trim_matches(['0', '-', '/', '.', ' ']);
        match cell {
            "✓" | "✔" | "☑" | "✅" | "√" | "☒" => Self::Yes,
            "☐" | "□" => Self::No,
            "✗" | "✘" | "✕" | "×" | "❌" => Self::Cross,
            _ if is(YES) => Self::Yes,
            _ if is(NO) => Self::No,
            _ if rest.is_empty() => Self::Blank,
            _ if letters(rest).is_empty() || formula_error(cell).is_some() => Self::Other,
            _ if is_placeholder(rest) => Self::Blank,
            _ => Self::Other,
        }
    }
}

/// Whether that word alone says that somebody has left the incident.
fn is_signed_out(word: &str) -> bool {
    let rest = SIGNING.iter().filter_map(|it| word.strip_prefix(it));
    rest.chain([word]).any(|it| SIGNED_OUT.contains(&it))
}

/// The words of a title that say what it is about.
fn telling(title: &str) -> Vec<String> {
    let mut telling = words(title, IDLE);
    let is_a_month = |word: &str| word.len() > 2 && MONTHS.iter().any(|it| it.starts_with(word));
    telling.retain(|word| !word.starts_with(char::is_numeric) && !is_a_month(word));
    telling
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
