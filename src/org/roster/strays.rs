//! Channels that are probably slips of the pen.

use std::collections::BTreeMap;

use muster_node::Person;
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
            strays.extend(near.max_by_key(|it| it.2).map(|(other, ..)| NearMiss {
                channel: channel.to_string(),
                callsign: members[*channel][0].callsign.to_string(),
                resembles: other.to_string(),
            }));
        }
    }
    // As in MED-1(lead) and MED-1-3.
    for (channel, people) in members.iter().filter(|(_, people)| people.len() == 1) {
        let cuts = channel.match_indices(|c: char| !c.is_alphanumeric());
        let mut stems = cuts.map(|(at, _)| &channel[..at]);
        let stem = stems.rfind(|stem| is_numbered(stem) && members.contains_key(*stem));
        strays.extend(stem.map(|stem| NearMiss {
            channel: channel.clone(),
            callsign: people[0].callsign.to_string(),
            resembles: stem.to_owned(),
        }));
    }
    strays
}
