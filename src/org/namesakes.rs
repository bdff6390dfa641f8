//! Callsigns that also ring somebody else. No device has the roster, so only the office can see them.

use std::collections::{BTreeSet, HashMap};

use muster_node::{Name, Person, Register, handles};
use muster_session::org::news::Namesake;

use super::parallel::in_parallel;

/// Refuses to make such a pair, on the roster or with a good card. Gives the pairs that have their
/// cards already, as from two offices.
pub fn check(people: &[Person], register: &Register) -> Result<Vec<Namesake>, String> {
    let holders = register.issued().filter(|it| !register.notices().revokes(&it.device));
    let issued = BTreeSet::from_iter(register.issued().map(|it| (&it.callsign, &it.name)));
    let listed = people.iter().map(|it| (&it.callsign, &it.name));
    let mut all = Vec::from_iter(listed.chain(holders.map(|it| (&it.callsign, &it.name))));
    all.sort();
    all.dedup();
    let mut by_callsign = HashMap::<_, Vec<_>>::new();
    all.iter().for_each(|it| by_callsign.entry(Name::plain(it.0.as_str())).or_default().push(it));
    let pairs = in_parallel(&all, |other| {
        let names = handles(other.0, other.1).into_iter().skip(1);
        let alike = names.filter_map(|it| by_callsign.get(&it)).flatten().copied();
        let one = alike.filter(|it| it.1 != other.1).min_by_key(|it| issued.contains(*it))?;
        let remedy = match (issued.contains(one), issued.contains(other)) {
            (true, true) => None,
            (true, false) => Some("write that name another way, or revoke the callsign"),
            (false, _) => Some("give it a number"),
        };
        let [callsign, name, also_rings] = [one.0, one.1, other.1].map(Name::to_string);
        Some((Namesake { name, callsign, also_rings }, remedy))
    });
    let (mut standing, mut problems) = (Vec::new(), Vec::new());
    for (pair, remedy) in pairs.into_iter().flatten() {
        match remedy {
            Some(remedy) => problems.push(format!("{pair}: {remedy}")),
            None => standing.push(pair),
        }
    }
    // A person with two devices has two rows.
    problems.dedup();
    if problems.is_empty() { Ok(standing) } else { Err(problems.join("\n  ")) }
}
