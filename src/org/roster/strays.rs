//! Channels that are probably slips of the pen.

use std::collections::BTreeMap;

use muster_node::{Name, Person};
use muster_session::org::news::NearMiss;

use super::channels::is_numbered;

/// How many channels of one, with the same numbers, are each compared with all the others.
const MAX_COMPARED: usize = 200;

/// MED-2 is no slip for MED-1, but MED1 is.
pub fn strays(people: &[Person]) -> Vec<NearMiss> {
    let mut members = BTreeMap::<String, Vec<&Person>>::new();
    for person in people {
        person
            .channels
            .iter()
            .for_each(|it| members.entry(it.to_string()).or_default().push(person));
    }
    // Those that differ in their numbers are never compared.
    let mut by_number = BTreeMap::<Vec<&str>, Vec<(&String, String, usize)>>::new();
    for (channel, people) in &members {
        let numbers = channel.split(|c: char| !c.is_numeric()).filter(|it| !it.is_empty());
        let letters = channel.chars().filter(|c| c.is_alphabetic()).collect();
        let group = by_number.entry(numbers.map(|it| it.trim_start_matches('0')).collect());
        group.or_default().push((channel, letters, people.len()));
    }
    let mut strays = Vec::new();
    let slip = |channel: &str, resembles: &str| NearMiss {
        channel: channel.to_owned(),
        callsign: members[channel][0].callsign.to_string(),
        people: members[channel].len(),
        resembles: resembles.to_owned(),
    };
    for group in by_number.values() {
        for (channel, letters, _) in group.iter().filter(|it| it.2 == 1).take(MAX_COMPARED) {
            let slips = match letters.chars().count() {
                ..3 => 0,
                3..8 => 1,
                _ => 2,
            };
            let near = group.iter().filter(|(other, like, _)| {
                other != channel && strsim::osa_distance(letters, like) <= slips
            });
            strays.extend(near.max_by_key(|it| it.2).map(|(other, ..)| slip(channel, other)));
        }
        // Marks and accents alone are a slip however many have made it.
        let (mut largest_first, mut meant) = (Vec::from_iter(group), BTreeMap::new());
        largest_first.sort_by_key(|it| std::cmp::Reverse(it.2));
        for (channel, letters, _) in largest_first {
            let spelling = (Name::plain(letters), channel.starts_with(char::is_numeric));
            let other = *meant.entry(spelling).or_insert(channel);
            let mut known = strays.iter().rev().take(2 * MAX_COMPARED);
            if other != channel && !known.any(|it| it.channel == **channel) {
                strays.push(slip(channel, other));
            }
        }
    }
    // As in MED-1(lead) and MED-1-3.
    for (channel, _) in members.iter().filter(|(_, people)| people.len() == 1) {
        let cuts = channel.match_indices(|c: char| !c.is_alphanumeric());
        let mut stems = cuts.map(|(at, _)| &channel[..at]);
        let stem = stems.rfind(|stem| is_numbered(stem) && members.contains_key(*stem));
        strays.extend(stem.map(|stem| slip(channel, stem)));
    }
    strays
}
