//! `[media]`, `[[call]]` and `[[calls]]`.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use muster_node::{MAX_FRAME, Name};
use rand::RngExt;

use super::fields::{MAX_SECONDS, Result, TomlField, TomlTable, seconds};
use super::{Arrivals, CallIndex, CallSpec, MediaSpec, Peers, TalkSpec};
use crate::dice::Dice;

const MAX_MEMBERS: usize = 512;
const MAX_CALLS: u64 = 100_000;
const MEDIA_KEYS: &[&str] = &[
    "frame_bytes",
    "steps_down",
    "talk",
    "talkers",
    "spurt_s",
    "late_ms",
    "arrivals",
    "must_carry",
];

/// Reads every call, dealing members where the file asks for that.
pub(super) fn calls(root: TomlTable, peers: usize, seed: u64) -> Result<Vec<CallSpec>> {
    let shared = nested_media(root, MediaSpec::default())?;
    let own_media = |table| media(table, nested_media(table, shared)?);
    let mut calls = Vec::new();
    let mut names = BTreeSet::new();
    let mut claim = |field: TomlField, name: String| match name.parse::<Name>() {
        Err(why) => Err(field.error(why)),
        Ok(_) if names.insert(name.clone()) => Ok(name),
        Ok(_) => Err(field.error(format_args!("two calls are named {name:?}"))),
    };
    let mut seats = vec![0_u32; peers];

    for table in root.tables("call", "[[call]]")? {
        table.only(&[&["name", "members", "channel", "guests", "media"], MEDIA_KEYS])?;
        let (name, listed) = (table.need("name")?, table.need("members")?);
        let name = claim(name, name.text()?.to_owned())?;
        let members: Vec<_> = listed.peers(peers)?.iter().collect();
        if members.len() > MAX_MEMBERS {
            return Err(listed.error(format_args!("a call has {MAX_MEMBERS} members at most")));
        }
        members.iter().for_each(|&peer| seats[peer] += 1);
        let (channel, media) = (is_channel(table)?, own_media(table)?);
        let guests = table.read("guests", |set| set.peers(peers))?;
        calls.push(CallSpec { group: name.clone(), name, members, channel, guests, media });
    }

    let mut dice = crate::dice::new(seed, "deal", 0);
    for table in root.tables("calls", "[[calls]]")? {
        table.only(&[&["name", "count", "size", "from", "channel", "media"], MEDIA_KEYS])?;
        let name = table.need("name")?;
        let group = claim(name, name.text()?.to_owned())?;
        let count = table.need("count")?.whole(1..=MAX_CALLS.saturating_sub(calls.len() as u64))?;
        let from = table.read("from", |set| set.peers(peers))?.unwrap_or(Peers::all(peers));
        let ranked =
            |peer, seats: u32, dice: &mut Dice| Reverse((seats, dice.random::<u32>(), peer));
        let mut deck: BinaryHeap<_> =
            from.iter().map(|peer| ranked(peer, seats[peer], &mut dice)).collect();
        let (smallest, largest) = sizes(table.need("size")?, deck.len())?;
        let (channel, media) = (is_channel(table)?, own_media(table)?);
        for number in 0..count {
            let size = dice.random_range(smallest..=largest);
            let members: Vec<_> = (0..size).filter_map(|_| Some(deck.pop()?.0.2)).collect();
            for &peer in &members {
                seats[peer] += 1;
                deck.push(ranked(peer, seats[peer], &mut dice));
            }
            let name = claim(name, format!("{group}-{number}"))?;
            calls.push(CallSpec {
                name,
                group: group.clone(),
                members,
                channel,
                guests: None,
                media,
            });
        }
    }
    if calls.is_empty() {
        return Err(root.error("the scenario needs a [[call]] or [[calls]] table"));
    }
    Ok(calls)
}

/// The calls that `field` names: one call, or all of a `[[calls]]` table.
pub(super) fn named(field: TomlField, calls: &[CallSpec]) -> Result<Vec<CallIndex>> {
    let name = field.text()?;
    let fits = |(_, call): &(CallIndex, &CallSpec)| call.name == name || call.group == name;
    let found: Vec<_> = (0..).zip(calls).filter(fits).map(|(index, _)| index).collect();
    if found.is_empty() { Err(field.error("no call has that name")) } else { Ok(found) }
}

fn is_channel(table: TomlTable) -> Result<bool> {
    Ok(table.read("channel", TomlField::flag)?.unwrap_or(false))
}

fn sizes(field: TomlField, available: usize) -> Result<(usize, usize)> {
    let (low, high) = field.span(1.0..=MAX_MEMBERS as f64)?.into_inner();
    if low.fract() != 0.0 || high.fract() != 0.0 {
        return Err(field.error("must be whole numbers"));
    }
    if high as usize > available {
        return Err(field.error(format_args!("there are only {available} peers to deal from")));
    }
    Ok((low as usize, high as usize))
}

fn nested_media(parent: TomlTable, base: MediaSpec) -> Result<MediaSpec> {
    let Some(field) = parent.get("media") else { return Ok(base) };
    media(field.table("[media]")?.only(&[MEDIA_KEYS])?, base)
}

fn media(table: TomlTable, base: MediaSpec) -> Result<MediaSpec> {
    let count =
        |key, min, max: usize| table.read(key, |field| Ok(field.whole(min..=max as u64)? as usize));
    let arrivals =
        |field: TomlField| field.choice(&[("talk", Arrivals::Talk), ("listen", Arrivals::Listen)]);
    let talk =
        |field: TomlField| field.choice(&[("all", TalkSpec::All), ("turns", TalkSpec::Turns)]);
    let spurt = |field: TomlField| field.number(0.02..=MAX_SECONDS).map(seconds);
    Ok(MediaSpec {
        frame_bytes: count("frame_bytes", 1, MAX_FRAME)?.unwrap_or(base.frame_bytes),
        steps_down: table.read("steps_down", TomlField::flag)?.unwrap_or(base.steps_down),
        talk: table.read("talk", talk)?.unwrap_or(base.talk),
        talkers: count("talkers", 0, MAX_MEMBERS)?.unwrap_or(base.talkers),
        spurt: table.read("spurt_s", spurt)?.unwrap_or(base.spurt),
        late: table.read("late_ms", TomlField::millis)?.unwrap_or(base.late),
        arrivals: table.read("arrivals", arrivals)?.unwrap_or(base.arrivals),
        must_carry: count("must_carry", 0, MAX_MEMBERS)?.or(base.must_carry),
    })
}
