//! The form's radio nets. A net is a call through all its moves, and a channel through all its days.
//! Its name does not tell it from others: two organisations may each have a COMMAND.

use std::collections::BTreeMap;

use muster_session::failure::Failure;
use muster_session::names::{resemble, tag};

use super::sources::{Log, Row};
use crate::command::choose;

/// What the form calls each net, by its [origin](Row::origin).
pub struct Nets(BTreeMap<String, String>);

impl Nets {
    /// One whose name looks like another's bears the id of its first call among these `rows`.
    pub fn of<'a>(rows: impl Iterator<Item = &'a Row>) -> Self {
        let mut firsts = BTreeMap::new();
        rows.for_each(|row| _ = firsts.entry(row.origin()).or_insert(row));
        let mut counts = BTreeMap::<&str, usize>::new();
        firsts.values().for_each(|row| *counts.entry(&row.call_name).or_default() += 1);
        let is_unclear =
            |name| counts[name] > 1 || counts.keys().any(|it| *it != name && resemble(it, name));
        let tagged = firsts.iter().filter(|(_, row)| is_unclear(&*row.call_name));
        Self(
            tagged
                .map(|(origin, row)| ((*origin).into(), tag(&row.call_name, &row.call)))
                .collect(),
        )
    }

    pub fn label<'a>(&'a self, row: &'a Row) -> &'a str {
        self.0.get(row.origin()).unwrap_or(&row.call_name)
    }
}

/// The origins and names of the nets that these `queries` name.
pub fn chosen(queries: &[String], logs: &[Log]) -> Result<Vec<(String, String)>, Failure> {
    let calls = BTreeMap::from_iter(logs.iter().flat_map(|log| &log.rows).map(|it| (&it.call, it)));
    let named = Vec::from_iter(calls.iter().map(|(call, row)| (row.call_name.as_str(), *call)));
    let mut origins = Vec::new();
    for query in queries {
        let rows = choose(query, &named)?.into_iter().map(|it| calls[&it]);
        origins.extend(rows.map(|row| (row.origin().to_owned(), row.call_name.clone())));
    }
    Ok(origins)
}
