//! `[[step]]`.

use std::time::Duration;

use super::fields::{Result, TomlField, TomlTable};
use super::parse::{NETWORK_KEYS, patch};
use super::radios::{RATE_KEYS, retune};
use super::{
    CallIndex, CallSpec, DiskState, Errand, Moment, OrderErrand, Peers, Radio, StepAction,
    StepTarget, TimedStep, calls,
};

/// Reads a deed, in a scenario of so many peers.
type ReadDeed = fn(TomlTable, usize) -> Result<StepAction>;

/// Each `do`, with the keys that only it takes.
const DEEDS: [(&str, (&[&str], ReadDeed)); 29] = [
    ("join", (&["via", "invite"], join)),
    ("leave", (&[], |_, _| Ok(StepAction::Leave))),
    ("expel", (&["vote_no"], expel)),
    ("revoke", (&["to", "vote_no"], revoke)),
    ("regroup", (&[], |_, _| Ok(StepAction::Regroup))),
    ("open", (&[], |_, _| Ok(StepAction::Open))),
    ("steal", (&[], |_, _| Ok(StepAction::Steal))),
    ("kill", (&["when"], |_, _| Ok(StepAction::Kill))),
    ("power_loss", (&["when"], |_, _| Ok(StepAction::PowerLoss))),
    ("snapshot", (&[], |_, _| Ok(StepAction::Snapshot))),
    ("restart", (&["disk", "only_dead"], restart)),
    ("pause", (&["when"], |_, _| Ok(StepAction::Pause))),
    ("resume", (&[], |_, _| Ok(StepAction::Resume))),
    ("split", (&["sides", "one_way", "when"], split)),
    ("heal", (&[], |_, _| Ok(StepAction::Heal))),
    ("network", (NETWORK_KEYS, |table, _| patch(table).map(StepAction::Network))),
    ("radio", (RATE_KEYS, |table, _| Ok(StepAction::Radio(String::new(), retune(table)?)))),
    ("move", (&[], |_, _| Ok(StepAction::Move))),
    ("disk", (&["sync_ms", "full"], disk)),
    ("clock", (&["offset_s"], clock)),
    ("alert", (&[], |_, _| Ok(StepAction::Errand(Errand::Alert)))),
    ("cancel", (&[], |_, _| Ok(StepAction::Errand(Errand::Cancel)))),
    ("acknowledge", (&[], |_, _| Ok(StepAction::Errand(Errand::Acknowledge)))),
    ("text", (&["count", "characters"], text)),
    ("order", (&["voice", "replaces"], order)),
    ("acknowledge_order", (&[], |_, _| Ok(StepAction::Command(OrderErrand::Acknowledge)))),
    ("cancel_order", (&[], |_, _| Ok(StepAction::Command(OrderErrand::Cancel)))),
    ("roll_call", (&[], |_, _| Ok(StepAction::Errand(Errand::RollCall)))),
    ("resend", (&[], |_, _| Ok(StepAction::Errand(Errand::Resend)))),
];

const MOMENTS: [(&str, Moment); 3] =
    [("proposed", Moment::Proposed), ("chosen", Moment::Chosen), ("announced", Moment::Announced)];

pub(super) fn steps(
    root: TomlTable,
    peers: usize,
    end: Duration,
    calls: &[CallSpec],
    radios: &[Radio],
) -> Result<Vec<TimedStep>> {
    let mut steps = Vec::new();
    for table in root.tables("step", "[[step]]")? {
        steps.push((step(table, peers, end, calls, radios)?, table));
    }
    steps.sort_by_key(|(step, _)| step.at);
    for (at, (step, table)) in steps.iter().enumerate() {
        let mut earlier = steps[..at].iter().map(|(step, _)| step);
        if step.who == StepTarget::Last && !earlier.clone().any(|step| step.deed.sets_last()) {
            let why = "no kill, pause, power_loss or snapshot step comes before this one";
            return Err(table.need("who")?.error(why));
        }
        if matches!(step.deed, StepAction::Restart { disk: DiskState::Old, .. })
            && !earlier.any(|s| s.deed == StepAction::Snapshot)
        {
            return Err(table.need("disk")?.error("no snapshot step comes before this one"));
        }
    }
    Ok(steps.into_iter().map(|(step, _)| step).collect())
}

pub(super) fn step(
    table: TomlTable,
    peers: usize,
    end: Duration,
    calls: &[CallSpec],
    radios: &[Radio],
) -> Result<TimedStep> {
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
    if let StepAction::Radio(name, _) = &mut deed {
        *name = one_radio(table, radios)?.name.clone();
    }
    let at = table.need("at_s")?;
    if at.seconds()? > end {
        return Err(at.error("is after the end, which `duration_s` sets"));
    }
    let who = match table.get("who") {
        None if !hits_peers => StepTarget::Peers(Peers::default()),
        None if matches!(deed, StepAction::Network(_)) => StepTarget::Peers(Peers::all(peers)),
        _ => who(table.need("who")?, peers)?,
    };
    let when = table.read("when", |field| field.choice(&MOMENTS))?;
    let needs_call = when.is_some()
        || who == StepTarget::Leader
        || matches!(
            deed,
            StepAction::Join { .. }
                | StepAction::Leave
                | StepAction::Expel { .. }
                | StepAction::Revoke { .. }
                | StepAction::Regroup
        )
        || matches!(deed, StepAction::Open | StepAction::Steal | StepAction::Errand(_));
    let call = match table.get("call") {
        None if !needs_call => None,
        None if calls.len() == 1 => Some(0),
        _ => Some(one_call(table.need("call")?, calls)?),
    };
    if let StepAction::Command(OrderErrand::Give { only, .. }) = &mut deed {
        *only = call;
    }
    let over = table.read("over_s", TomlField::seconds)?.unwrap_or_default();
    let until = table.read("until_s", TomlField::seconds)?;
    Ok(TimedStep { line: table.line(), at: at.seconds()?, deed, call, who, over, when, until })
}

fn who(field: TomlField, peers: usize) -> Result<StepTarget> {
    match field.text() {
        Ok("leader") => Ok(StepTarget::Leader),
        Ok("last") => Ok(StepTarget::Last),
        Ok(text) if text.starts_with(char::is_alphabetic) => {
            Err(field.error("must be a set like \"0-9,20\", or \"leader\" or \"last\""))
        }
        _ => field.peers(peers).map(StepTarget::Peers),
    }
}

fn one_call(field: TomlField, calls: &[CallSpec]) -> Result<CallIndex> {
    match calls::named(field, calls)?[..] {
        [call] => Ok(call),
        _ => Err(field.error(format_args!("name one call, such as \"{}-0\"", field.text()?))),
    }
}

fn one_radio<'a>(table: TomlTable, radios: &'a [Radio]) -> Result<&'a Radio> {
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

fn join(table: TomlTable, peers: usize) -> Result<StepAction> {
    let invalid = table.read("invite", |f| f.choice(&[("valid", false), ("invalid", true)]))?;
    let via = table.read("via", |field| field.peer(peers))?;
    Ok(StepAction::Join { via, invalid: invalid.unwrap_or(false) })
}

fn expel(table: TomlTable, peers: usize) -> Result<StepAction> {
    let vote_no = table.read("vote_no", |field| field.peers(peers))?;
    Ok(StepAction::Expel { vote_no: vote_no.unwrap_or_default() })
}

fn revoke(table: TomlTable, peers: usize) -> Result<StepAction> {
    let vote_no = table.read("vote_no", |field| field.peers(peers))?.unwrap_or_default();
    Ok(StepAction::Revoke { to: table.need("to")?.peers(peers)?, vote_no })
}

fn restart(table: TomlTable, _: usize) -> Result<StepAction> {
    let disks = [
        ("intact", DiskState::Intact),
        ("old", DiskState::Old),
        ("empty", DiskState::Empty),
        ("copied", DiskState::Copied),
    ];
    Ok(StepAction::Restart {
        disk: table.read("disk", |field| field.choice(&disks))?.unwrap_or(DiskState::Intact),
        only_dead: table.read("only_dead", TomlField::flag)?.unwrap_or(false),
    })
}

fn split(table: TomlTable, peers: usize) -> Result<StepAction> {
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
    Ok(StepAction::Split {
        sides,
        one_way: table.read("one_way", TomlField::flag)?.unwrap_or(false),
    })
}

fn disk(table: TomlTable, _: usize) -> Result<StepAction> {
    match (table.read("sync_ms", TomlField::millis)?, table.read("full", TomlField::flag)?) {
        (None, None) => Err(table.error("a `disk` step needs `sync_ms` or `full`")),
        (sync, full) => Ok(StepAction::Disk { sync, full }),
    }
}

fn text(table: TomlTable, _: usize) -> Result<StepAction> {
    let count = table.read("count", |field| field.whole(1..=10_000))?.unwrap_or(1) as usize;
    let characters = table.read("characters", |it| it.whole(1..=10_000))?.unwrap_or(40) as usize;
    Ok(StepAction::Errand(Errand::Text { count, characters }))
}

fn order(table: TomlTable, _: usize) -> Result<StepAction> {
    let flag = |key| table.read(key, TomlField::flag);
    Ok(StepAction::Command(OrderErrand::Give {
        only: None,
        has_voice: flag("voice")?.unwrap_or(false),
        replaces: flag("replaces")?.unwrap_or(false),
    }))
}

fn clock(table: TomlTable, _: usize) -> Result<StepAction> {
    table.need("offset_s")?.number(-1e11..=1e11).map(StepAction::Clock)
}
