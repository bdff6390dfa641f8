//! Telling people and calls apart by name, when names are whatever their owners chose.

mod looks;

use std::fmt::Display;

use muster_node::{DeviceId, Kind, Name, View};
use unicode_normalization::UnicodeNormalization;

use self::looks::Looks;
pub use self::looks::{as_seen, outline};
use crate::failure::{Failure, Reason};
use crate::report::ViewReport;

/// The fewest digits that count as the start of an id.
pub const MIN_ID: usize = 4;

/// A name with the start of an id, which nobody else has.
pub fn tag(name: impl Display, id: impl Display) -> String {
    format!("{name}#{id:.8}")
}

/// What to call a member or former member. It depends on the view alone, so all peers agree.
pub fn label(view: &View, device: &DeviceId) -> String {
    let Some(seat) = view.seat(device) else {
        return tag(view.absentee(device).map_or("", |absentee| absentee.name.as_str()), device);
    };
    label_among(view.seats.iter().map(|seat| &seat.name), &seat.name, device)
}

/// What to call one of the members who have these `names`.
pub fn label_among<'a>(
    names: impl Iterator<Item = &'a Name>,
    name: &Name,
    device: impl Display,
) -> String {
    label_of(names.map(Name::as_str), name.as_str(), device)
}

/// The same for anything that has a name and an id. `names` has its own too.
pub fn label_of<'a>(names: impl Iterator<Item = &'a str>, name: &str, id: impl Display) -> String {
    let looks = Looks::of(name);
    let namesakes = names.filter(|other| Looks::of(other).resembles(looks));
    if looks.misleads || namesakes.count() > 1 { tag(name, id) } else { name.to_owned() }
}

/// Whether a reader could take one for the other.
pub fn resemble(one: &str, other: &str) -> bool {
    Looks::of(one).resembles(Looks::of(other))
}

/// What [`label_among`] gives for each of `people`, without comparing every pair.
pub fn labels<'a>(people: impl Iterator<Item = (&'a DeviceId, &'a Name)> + Clone) -> Vec<String> {
    let looks = Vec::from_iter(people.clone().map(|(_, name)| Looks::of(name.as_str())));
    let unclear = Looks::have_doubles(&looks).zip(&looks).map(|(has, it)| has || it.misleads);
    let label = |((device, name), is_unclear): ((_, &Name), _)| match is_unclear {
        true => tag(name, device),
        false => name.to_string(),
    };
    people.zip(unclear).map(label).collect()
}

pub fn members(view: &View) -> ViewReport {
    let kind = |kind: Kind| if kind.is_person() { Kind::Person } else { kind };
    let holders = view.seats.iter().filter_map(|seat| Some((seat.device, seat.kind.holder()?)));
    ViewReport {
        number: view.number.0,
        members: labels(view.seats.iter().map(|seat| (&seat.device, &seat.name))),
        devices: view.seats.iter().map(|seat| seat.device.to_string()).collect(),
        kinds: view.seats.iter().map(|seat| kind(seat.kind)).collect(),
        holders: holders.map(|(device, name)| (device.to_string(), name.to_string())).collect(),
        leader: label(view, &view.leader),
        call: view.branch_id().to_string(),
        call_name: view.charter.name.to_string(),
    }
}

/// One spelling for all that look alike: composed letters, single plain spaces, and the
/// keyboard's quotes and hyphen, which spreadsheets replace as people type.
pub fn tidy(text: &str) -> String {
    let unseen = |c: &char| matches!(c, '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}');
    let plain = |c| match c {
        '\u{2018}' | '\u{2019}' => '\'',
        '\u{201c}' | '\u{201d}' => '"',
        '\u{2010}'..='\u{2014}' | '\u{2212}' => '-',
        c => c,
    };
    let composed: String = match text.is_ascii() {
        true => text.to_owned(),
        false => text.chars().filter(|c| !unseen(c)).map(plain).nfc().collect(),
    };
    composed.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// What a name has in common with every way of typing it. `Straße` is `STRASSE` on a card.
fn folded(name: &str) -> String {
    tidy(&name.to_lowercase().to_uppercase())
}

/// Puts things in the order in which people look for their names: whatever the letter case and
/// accents, and with TEAM-2 before TEAM-10.
pub fn sort<T>(things: &mut Vec<T>, name: impl Fn(&T) -> &str) {
    let mut keyed: Vec<_> = things.drain(..).map(|it| (Name::plain(name(&it)), it)).collect();
    keyed.sort_by(|(one, _), (other, _)| alphanumeric_sort::compare_str(one, other));
    things.extend(keyed.into_iter().map(|(_, thing)| thing));
}

/// Whom to ring for what was typed. Of a name and callsign as a list shows them, the callsign
/// serves where the whole has a tag or is too long.
pub fn to_ring(typed: &str) -> Result<Name, Failure> {
    let typed = Vec::from_iter(typed.split_whitespace()).join(" ");
    let whole = typed.parse::<Name>();
    match typed.strip_suffix(')').and_then(|it| it.rsplit_once(" (")) {
        Some((name, callsign)) if name.contains('#') || whole.is_err() => callsign.parse(),
        _ => whole,
    }
    .map_err(|error| Reason::NotPossible.because(error))
}

/// The one candidate that `query` means: by tag or whole id, by name in any letter case, or by the
/// start of its id. It never guesses between two.
pub fn find<Id: Display + Copy>(
    kind: &str,
    query: &str,
    candidates: &[(&str, Id)],
) -> Result<Id, Failure> {
    let (wanted, digits) = (folded(query), query.trim().to_lowercase());
    let tags = |among: &[&(&str, Id)]| -> String {
        among.iter().map(|(name, id)| tag(name, id)).collect::<Vec<_>>().join(", ")
    };
    let all: Vec<_> = candidates.iter().collect();
    let mut matches = all.clone();
    matches.retain(|(name, id)| folded(&tag(name, id)) == wanted || id.to_string() == digits);
    if matches.is_empty() {
        matches.extend(all.iter().filter(|(name, id)| {
            folded(name) == wanted || digits.len() >= MIN_ID && id.to_string().starts_with(&digits)
        }));
    }
    // One member may be a candidate by name and by callsign.
    matches.dedup_by_key(|(_, id)| id.to_string());
    let problem = match matches[..] {
        [&(_, id)] => return Ok(id),
        [] if all.is_empty() => format!("there is no {kind}"),
        [] => format!("no {kind} is named {query:?}: choose from {}", tags(&all)),
        _ => format!("{query:?} fits more than one {kind}: choose from {}", tags(&matches)),
    };
    Err(Reason::NotPossible.because(problem))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEOPLE: [(&str, &str); 4] = [
        ("Ann", "a1a1a1a1ff"),
        ("ann", "b2b2b2b2ff"),
        ("Åsa Berg", "c3c3c3c3ff"),
        ("Ann#a1a1a1a1", "d4d4d4d4ff"),
    ];

    fn member(query: &str) -> Result<&'static str, String> {
        find("member", query, &PEOPLE).map_err(|failure| failure.message)
    }

    #[test]
    fn a_name_is_found_as_people_type_it() {
        assert_eq!(member(" åsa berg "), Ok("c3c3c3c3ff"));
        assert_eq!(member("B2B2"), Ok("b2b2b2b2ff"));
        assert!(member("b2").unwrap_err().starts_with("no member is named"));
    }

    #[test]
    fn a_name_that_imitates_an_id_does_not_shield_its_owner() {
        let people = [("Eve", "e5e5e5e5ff"), ("e5e5e5e5ff", "f6f6f6f6ff")];
        assert_eq!(find("member", "e5e5e5e5ff", &people).unwrap(), "e5e5e5e5ff");
    }

    #[test]
    fn names_are_sorted_as_people_look_for_them() {
        let mut names = vec!["TEAM-10", "Zoe", "team-2", "Åsa", "Bo"];
        sort(&mut names, |name| name);
        assert_eq!(names, ["Åsa", "Bo", "team-2", "TEAM-10", "Zoe"]);
    }

    #[test]
    fn a_tagged_name_is_rung_by_its_callsign() {
        assert_eq!(to_ring("Ann#a1a1a1a1  (MED-1)").unwrap().as_str(), "MED-1");
        assert_eq!(to_ring("Sam  (Driver)").unwrap().as_str(), "Sam (Driver)");
    }

    #[test]
    fn namesakes_are_never_guessed_between() {
        assert!(member("Ann").unwrap_err().ends_with("Ann#a1a1a1a1, ann#b2b2b2b2"));
    }

    #[test]
    fn a_name_that_imitates_a_tag_does_not_capture_it() {
        assert_eq!(member("Ann#a1a1a1a1"), Ok("a1a1a1a1ff"));
        assert_eq!(member("Ann#a1a1a1a1#d4d4d4d4"), Ok("d4d4d4d4ff"));
    }
}
