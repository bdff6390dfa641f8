//! Rows that would make sense with their cells in another order.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use muster_node::{Channel, Name, Person};

use super::channels::{DECLARE, Known, parts};
use super::columns::Columns;
use super::{Row, shape};
use crate::org::parallel::in_parallel;

/// What the rows that are in no doubt say about the others.
pub struct Order<'a> {
    header: &'a Columns,
    known: &'a Known,
    /// The channels that are nobody's misplaced name or callsign.
    sure: BTreeSet<Channel>,
    /// The shapes of the numbered callsigns.
    usual: HashSet<Vec<char>>,
    /// Columns that have such a shape anyway, as the rows' numbers do beside callsigns like 101.
    alike: HashSet<usize>,
    /// How many callsigns have each shape, and how many of the channels in cells.
    shapes: HashMap<Vec<char>, (usize, usize)>,
}

impl<'a> Order<'a> {
    pub fn of(
        header: &'a Columns,
        rows: &[(&Row, Result<Person, String>)],
        known: &'a Known,
    ) -> Self {
        let (sure, usual, alike, shapes) = Default::default();
        let mut order = Self { header, known, sure, usual, alike, shapes };
        let (mut numbered, mut first_on) = (Vec::new(), BTreeMap::new());
        let seen = in_parallel(rows, |(row, person)| {
            let person = person.as_ref().ok()?;
            let channels = Vec::from_iter(parts(header.channels(row)).iter().map(|it| shape(it)));
            let is_plain = order.channel_out_of_place(person).is_none();
            Some((row, person, shape(person.callsign.as_str()), channels, is_plain))
        });
        for (row, person, callsign, channels, is_plain) in seen.into_iter().flatten() {
            if is_plain && person.callsign.as_str().contains(char::is_numeric) {
                order.usual.insert(callsign.clone());
                numbered.push(row);
            }
            order.shapes.entry(callsign).or_default().0 += 1;
            channels.into_iter().for_each(|it| order.shapes.entry(it).or_default().1 += 1);
            for channel in
                person.channels.iter().filter(|it| !order.sure.contains(*it)).collect::<Vec<_>>()
            {
                // Two people cannot have one callsign.
                let first = first_on.entry(channel.clone()).or_insert(person.name.clone());
                if is_plain || are_different_people(first, &person.name) {
                    order.sure.insert(channel.clone());
                }
            }
        }
        let alike = in_parallel(&numbered, |row| Vec::from_iter(order.like_callsigns(row)));
        order.alike = alike.into_iter().flatten().collect();
        order
    }

    /// Refuses the row if it can be read in two ways.
    pub fn check(&self, row: &Row, person: &Person) -> Result<(), String> {
        let (callsign, stray) = (person.callsign.as_str(), self.channel_out_of_place(person));
        let likelier = self.like_callsigns(row).find(|at| !self.alike.contains(at));
        match (stray, &person.channels[..]) {
            (Some(stray), [only]) if !self.known.is_declared() && !self.sure.contains(only) => {
                Err(format!(
                    "\"{stray}\" is a channel, and nobody else is on \"{only}\": check their order, or {DECLARE}"
                ))
            }
            (None, [only]) if !self.known.is_declared() && self.has_crossed_shapes(row) => {
                Err(format!(
                    "\"{only}\" looks like a callsign, and \"{callsign}\" does not: check their order, or {DECLARE}"
                ))
            }
            (Some(stray), _) if likelier.is_some() && !self.usual.contains(&shape(callsign)) => {
                Err(format!(
                    "\"{stray}\" is a channel, and another cell looks like the callsign: check their order"
                ))
            }
            _ if likelier == Some(self.header.name_at())
                && !callsign.contains(char::is_numeric) =>
            {
                Err(format!(
                    "the name \"{}\" looks like a callsign, and \"{callsign}\" does not: check their order, or number the callsign",
                    person.name
                ))
            }
            _ => Ok(()),
        }
    }

    /// The callsign or name, if it is a channel that the person is not on.
    fn channel_out_of_place<'p>(&self, person: &'p Person) -> Option<&'p Name> {
        let is_on = |cell: &Name| person.channels.iter().any(|it| it.to_string() == cell.folded());
        let mut cells = [&person.callsign, &person.name].into_iter();
        cells.find(|cell| self.known.is_in(cell.as_str()) && !is_on(cell))
    }

    /// Whether the row's callsign is like no other, and its channel is like callsigns alone.
    fn has_crossed_shapes(&self, row: &Row) -> bool {
        let count = |cell| self.shapes.get(&shape(cell)).copied().unwrap_or_default();
        let counts = [self.header.callsign(row), self.header.channels(row)].map(count);
        matches!(counts, [(1, _), (2.., 1)])
    }

    /// The columns, but for the channels', in which the row has the shape of a callsign.
    fn like_callsigns(&self, row: &Row) -> impl Iterator<Item = usize> {
        let others = (0..row.cells.len()).filter(|at| *at != self.header.channels_at());
        others.filter(|at| self.usual.contains(&shape(row.cell(*at))))
    }
}

/// "Cy Ng" and "NG, Cyril" may be one person.
fn are_different_people(one: &Name, other: &Name) -> bool {
    let [one, other] = [one, other].map(|name| Name::plain(name.as_str()));
    let is_within = |name: &str, whole: &str| name.split(' ').any(|word| whole.contains(word));
    !is_within(&one, &other) && !is_within(&other, &one)
}
