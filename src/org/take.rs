//! The office takes a period's assignments back into its roster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use muster_node::{Act, DeviceId, Entry, Issuer, Name, Out, Person, Plan, Reading, Register};
use muster_session::failure::{Failure, Reason};
use muster_session::org::plan::{Overview, PlanReport, Voided};

use super::office::Office;
use super::parallel::in_parallel;
use super::{files, roster};

/// Writes `roster` to `out`, with the channels that people had in `period`. That is counted from 1.
pub fn take(
    office: &mut Office,
    (plan, period): (&Path, Option<u16>),
    roster: &Path,
    out: &Path,
) -> Result<PlanReport, Failure> {
    let register = &office.register;
    let plan =
        Plan::find_in(&files::read_paper(plan, Reason::BadNotice)?, register.authority().id());
    let plan = plan.map_err(|why| Reason::BadNotice.because(why))?;
    let current = plan.read(register.notices()).period();
    let period = period.map_or(current, |it| it - 1);
    if period > current {
        let problem = format!("that plan is only in period {}", u32::from(current) + 1);
        return Err(Reason::NotPossible.because(problem));
    }
    let text = files::read(roster, Reason::BadRoster)?;
    let bad =
        |problem| Reason::BadRoster.because(format!("{roster:?} cannot be read:\n  {problem}"));
    let mut people =
        roster::parse(&text, register.channels(), register.taken_up()).map_err(bad)?.people;

    // A person's place outlasts their device.
    let (during, notices) = (plan.during(period), register.notices().clone());
    let moves = during.deeds().filter(|deed| !matches!(deed.act, Act::Revocation(_)));
    let moves = Plan::from_iter(moves.cloned());
    let (whole, moves) = (plan.read(&notices), moves.read(&notices));
    let walk_ins = whole.lasting().filter(|deed| matches!(deed.act, Act::Enrolment { .. }));
    let walk_ins = BTreeSet::from_iter(walk_ins.filter_map(|it| Some(it.act.subject()?.device)));
    let moved = moves.moved().filter(|it| !walk_ins.contains(&it.device));
    let mut moved = BTreeMap::from_iter(moved.map(|it| (it.device, &it.callsign)));

    let cards = cards_that_were_moved(register, &people, &moved);
    let (mut channels, mut changed, mut assigned) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (person, cards) in people.iter_mut().zip(&cards) {
        cards.iter().for_each(|it| _ = moved.remove(&it.device));
        let Some(card) = cards.last() else { continue };
        let given = moves.channels_of(&card.device, &[]).into_iter();
        assigned.extend(given.filter_map(|(_, deed)| Some((card, deed?.act.assignment()?.1))));
        let now = moves.channels_of(&card.device, &person.channels).into_iter();
        let now = Vec::from_iter(now.map(|(channel, _)| channel.clone()));
        if now != person.channels {
            channels.insert(person.callsign.folded(), now.clone());
            changed.push(person.callsign.to_string());
            person.channels = now;
        }
    }
    let next = roster::with_channels(&text, &channels).map_err(bad)?;
    office.register.take_up(assigned.into_iter());
    check(&office.register, &next, &people).map_err(|problem| {
        Reason::BadRoster.because(format!(
            "{out:?} is not written, since `enrol` would not read it as meant:\n  {problem}"
        ))
    })?;
    // No card is to be made for a channel before the register knows its secret.
    office.save()?;
    files::create(out, next)?;
    Ok(PlanReport::Taken {
        period: u32::from(period) + 1,
        changed,
        revoked: revoked(whole, &walk_ins),
        unmatched: moved.into_values().map(Name::to_string).collect(),
        voided: Voided::all(whole),
        walk_ins: Overview::of(during.read(&notices)).walk_ins,
        file: out.display().to_string(),
    })
}

/// For each person, those of their cards whose devices were `moved`, the newest last. They follow from the key, so a
/// restored register need not list them.
fn cards_that_were_moved(
    register: &Register,
    people: &[Person],
    moved: &BTreeMap<DeviceId, &Name>,
) -> Vec<Vec<Entry>> {
    let mut on_record = BTreeMap::from_iter(moved.values().map(|it| (it.folded(), Vec::new())));
    for entry in register.issued().filter(|it| moved.contains_key(&it.device)) {
        on_record.entry(entry.callsign.folded()).or_default().push(entry);
    }
    in_parallel(people, |person| {
        let Some(on_record) = on_record.get(&person.callsign.folded()) else { return Vec::new() };
        // Another copy of the key may have made one more.
        let issues = 0..=register.card(person).credential().issue.saturating_add(1);
        let own = issues.map(|it| Entry::clone(register.authority().card(person, it).credential()));
        let renamed = on_record.iter().filter(|it| is_corrected(&it.name, &person.name));
        let all = renamed.map(|it| Entry::clone(it)).chain(own);
        all.filter(|it| moved.contains_key(&it.device)).collect()
    })
}

/// Whether one name only adds words or accents to the other. A callsign may also have passed to somebody else.
fn is_corrected(one: &Name, other: &Name) -> bool {
    let plain = [one, other].map(|name| Name::plain(name.as_str()));
    let [old, new] = plain.each_ref().map(|it| BTreeSet::from_iter(it.split(' ')));
    one.folded() != other.folded() && (old.is_subset(&new) || new.is_subset(&old))
}

/// The callsigns of the office's cards that only a deputy's word keeps out, whatever the roster now says of them.
fn revoked(plan: Reading, walk_ins: &BTreeSet<DeviceId>) -> Vec<String> {
    let lost = plan.lasting().filter_map(|deed| match &deed.act {
        Act::Revocation(lost) if !walk_ins.contains(&lost.device) => Some(lost),
        _ => None,
    });
    let lost =
        lost.filter(|it| matches!(plan.out(&it.device, Issuer::Office), Some(Out::Revoked(_))));
    Vec::from_iter(BTreeSet::from_iter(lost.map(|it| it.callsign.to_string())))
}

/// Refuses a roster that would give anybody other channels than are `meant`.
fn check(register: &Register, text: &str, meant: &[Person]) -> Result<(), String> {
    let text = text.trim_start_matches('\u{feff}');
    let read = roster::parse(text, register.channels(), register.taken_up())?.people;
    match meant.iter().enumerate().find(|(at, person)| read.get(*at) != Some(person)) {
        Some((_, Person { callsign, channels, .. })) => {
            let channels = Vec::from_iter(channels.iter().map(|it| it.name().as_str()));
            Err(format!(
                "no cell gives {callsign} just {channels:?}: move them to a channel with a plainer name"
            ))
        }
        None => Ok(()),
    }
}
