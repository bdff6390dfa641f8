//! `[[step]]`.

use std::time::Duration;

use super::fields::{Field, Result, Table};
use super::parse::{NETWORK_KEYS, patch};
use super::radios::{RATE_KEYS, retune};
use super::{Call, CallIndex, Deed, DiskState, Moment, Peers, Radio, Step, Who, calls};

/// Reads a deed, in a scenario of so many peers.
type ReadDeed = fn(Table, usize) -> Result<Deed>;

/// Each `do`, with the keys that only it takes.
const DEEDS: [(&str, (&[&str], ReadDeed)); 19] = [
    ("join", (&["via", "invite"], join)),
    ("leave", (&[], |_, _| Ok(Deed::Leave))),
    ("expel", (&["vote_no"], expel)),
    ("regroup", (&[], |_, _| Ok(Deed::Regroup))),
    ("open", (&[], |_, _| Ok(Deed::Open))),
    ("steal", (&[], |_, _| Ok(Deed::Steal))),
    ("kill", (&["when"], |_, _| Ok(Deed::Kill))),
    ("power_loss", (&["when"], |_, _| Ok(Deed::PowerLoss))),
    ("snapshot", (&[], |_, _| Ok(Deed::Snapshot))),
    ("restart", (&["disk", "only_dead"], restart)),
    ("pause", (&["when"], |_, _| Ok(Deed::Pause))),
    ("resume", (&[], |_, _| Ok(Deed::Resume))),
    ("split", (&["sides", "one_way", "when"], split)),
    ("heal", (&[], |_, _| Ok(Deed::Heal))),
    ("network", (NETWORK_KEYS, |table, _| patch(table).map(Deed::Network))),
    ("radio", (RATE_KEYS, |table, _| Ok(Deed::Radio(String::new(), retune(table)?)))),
    ("move", (&[], |_, _| Ok(Deed::Move))),
    ("disk", (&["sync_ms", "full"], disk)),
    ("clock", (&["offset_s"], clock)),
];

const MOMENTS: [(&str, Moment); 3] =
    [("proposed", Moment::Proposed), ("chosen", Moment::Chosen), ("announced", Moment::Announced)];

pub(super) fn steps(
    root: Table,
    peers: usize,
    end: Duration,
    calls: &[Call],
    radios: &[Radio],
) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    for table in root.tables("step", "[[step]]")? {
        steps.push((step(table, peers, end, calls, radios)?, table));
    }
    steps.sort_by_key(|(step, _)| step.at);
    for (at, (step, table)) in steps.iter().enumerate() {
        let mut earlier = steps[..at].iter().map(|(step, _)| step);
        if step.who == Who::Last && !earlier.clone().any(|step| step.deed.sets_last()) {
            let why = "no kill, pause, power_loss or snapshot step comes before this one";
            return Err(table.need("who")?.error(why));
        }
        if matches!(step.deed, Deed::Restart { disk: DiskState::Old, .. })
            && !earlier.any(|s| s.deed == Deed::Snapshot)
        {
            return Err(table.need("disk")?.error("no snapshot step comes before this one"));
        }
    }
    Ok(steps.into_iter().map(|(step, _)| step).collect())
}

pub(super) fn step(
    table: Table,
    peers: usize,
    end: Duration,
    calls: &[Call],
    radios: &[Radio],
) -> Result<Step> {
    const COMMON: &[&str] = &["at_s", "do", "call", "until_s"];
    const TARGET: &[&str] = &["who", "over_s"];
    const RADIO: &[&str] = &["radio"];
    if table.get("do").is_none() {
        // A misspelt `do` is better named than missed.
        table.only(&[COMMON, TARGET, RADIO, &DEEDS.map(|(_, (keys, _))| keys).concat()])?;
    }
    let kind = table.need("do")?;
    let (keys, read_deed) = kind.choice(&DEEDS)?;
    let subject = match kind.text()? {
        "split" | "heal" => &[],
        "radio" => RADIO,
        _ => TARGET,
    };
    let hits_peers = subject == TARGET;
    table.only(&[COMMON, subject, keys])?;

    let mut deed = read_deed(table, peers)?;
    if let Deed::Radio(name, _) = &mut deed {
        *name = one_radio(table, radios)?.name.clone();
    }
    let at = table.need("at_s")?;
    if at.seconds()? > end {
        return Err(at.error("is after the end, which `duration_s` sets"));
    }
    let who = match table.get("who") {
        None if !hits_peers => Who::Peers(Peers::default()),
        None if matches!(deed, Deed::Network(_)) => Who::Peers(Peers::all(peers)),
        _ => who(table.need("who")?, peers)?,
    };
    let when = table.read("when", |field| field.choice(&MOMENTS))?;
    let needs_call = when.is_some()
        || who == Who::Leader
        || matches!(deed, Deed::Join { .. } | Deed::Leave | Deed::Expel { .. } | Deed::Regroup)
        || matches!(deed, Deed::Open | Deed::Steal);
    let call = match table.get("call") {
        None if !needs_call => None,
        None if calls.len() == 1 => Some(0),
        _ => Some(one_call(table.need("call")?, calls)?),
    };
    let over = table.read("over_s", Field::seconds)?.unwrap_or_default();
    let until = table.read("until_s", Field::seconds)?;
    Ok(Step { line: table.line(), at: at.seconds()?, deed, call, who, over, when, until })
}

fn who(field: Field, peers: usize) -> Result<Who> {
    match field.text() {
        Ok("leader") => Ok(Who::Leader),
        Ok("last") => Ok(Who::Last),
        Ok(text) if text.starts_with(char::is_alphabetic) => {
            Err(field.error("must be a set like \"0-9,20\", or \"leader\" or \"last\""))
        }
        _ => field.peers(peers).map(Who::Peers),
    }
}

fn one_call(field: Field, calls: &[Call]) -> Result<CallIndex> {
    match calls::named(field, calls)?[..] {
        [call] => Ok(call),
        _ => Err(field.error(format_args!("name one call, such as \"{}-0\"", field.text()?))),
    }
}

fn one_radio<'a>(table: Table, radios: &'a [Radio]) -> Result<&'a Radio> {
    if let (None, [only]) = (table.get("radio"), radios) {
        return Ok(only);
    }
    let field = table.need("radio")?;
    let name = field.text()?;
    radios
        .iter()
        .find(|radio| radio.name == name)
        .ok_or_else(|| field.error("no radio has that name"))
}

fn join(table: Table, peers: usize) -> Result<Deed> {
    let invalid = table.read("invite", |f| f.choice(&[("valid", false), ("invalid", true)]))?;
    let via = table.read("via", |field| field.peer(peers))?;
    Ok(Deed::Join { via, invalid: invalid.unwrap_or(false) })
}

fn expel(table: Table, peers: usize) -> Result<Deed> {
    let vote_no = table.read("vote_no", |field| field.peers(peers))?;
    Ok(Deed::Expel { vote_no: vote_no.unwrap_or_default() })
}

fn restart(table: Table, _: usize) -> Result<Deed> {
    let disks =
        [("intact", DiskState::Intact), ("old", DiskState::Old), ("empty", DiskState::Empty)];
    Ok(Deed::Restart {
        disk: table.read("disk", |field| field.choice(&disks))?.unwrap_or(DiskState::Intact),
        only_dead: table.read("only_dead", Field::flag)?.unwrap_or(false),
    })
}

fn split(table: Table, peers: usize) -> Result<Deed> {
    let listed = table.need("sides")?;
    let mut sides: Vec<Peers> = Vec::new();
    for item in listed.items()? {
        let side = item.peers(peers)?;
        if let Some(peer) = sides.iter().find_map(|other| other.shared_with(&side)) {
            return Err(listed.error(format_args!("peer {peer} is on two sides")));
        }
        sides.push(side);
    }
    if sides.len() < 2 {
        return Err(listed.error("a split needs two or more sides"));
    }
    Ok(Deed::Split { sides, one_way: table.read("one_way", Field::flag)?.unwrap_or(false) })
}

fn disk(table: Table, _: usize) -> Result<Deed> {
    match (table.read("sync_ms", Field::millis)?, table.read("full", Field::flag)?) {
        (None, None) => Err(table.error("a `disk` step needs `sync_ms` or `full`")),
        (sync, full) => Ok(Deed::Disk { sync, full }),
    }
}

fn clock(table: Table, _: usize) -> Result<Deed> {
    table.need("offset_s")?.number(-1e11..=1e11).map(Deed::Clock)
}
