//! The top of the file, `[network]`, `[[churn]]` and `[expect]`.

use std::cmp::Reverse;
use std::time::Duration;

use super::fields::{self, MAX_SECONDS, Result, TomlField, TomlTable, seconds};
use super::{Absence, CallSpec, Churn, Expect, Scenario, calls, radios, steps};
use crate::network::{Impairments, Patch};
use crate::report::RunReport;

const MAX_PEERS: u64 = 100_000;

pub(super) const NETWORK_KEYS: &[&str] = &[
    "delay_ms",
    "jitter_ms",
    "loss_percent",
    "loss_burst",
    "duplicate_percent",
    "corrupt_percent",
    "uplink_kbit",
    "burst_bytes",
    "queue_ms",
    "mtu",
];

const ABSENCES: [(&str, Absence); 5] = [
    ("leave", Absence::Leave),
    ("kill", Absence::Kill),
    ("power_loss", Absence::PowerLoss),
    ("pause", Absence::Pause),
    ("cut", Absence::Cut),
];

pub(super) fn scenario(text: &str, seed: Option<u64>) -> Result<Scenario> {
    let document = fields::document(text)?;
    let root = TomlTable::root(text, &document).only(&[
        &["seed", "duration_s", "peers", "screens", "dispatchers", "carrier"],
        &["network", "radio", "media", "call", "calls", "step", "churn", "expect"],
    ])?;
    let seed = seed.or(root.read("seed", |field| field.whole(0..=u64::MAX))?).unwrap_or(1);
    let duration = seconds(root.need("duration_s")?.number(0.02..=MAX_SECONDS)?);
    let peers = root.need("peers")?.whole(1..=MAX_PEERS)? as usize;
    let network = root.read("network", |f| patch(f.table("[network]")?.only(&[NETWORK_KEYS])?))?;
    let calls = calls::calls(root, peers, seed)?;
    let radios = radios::radios(root, peers)?;
    let churns = root.tables("churn", "[[churn]]")?;
    Scenario {
        seed,
        duration,
        peers,
        screens: root.read("screens", TomlField::flag)?.unwrap_or(false),
        dispatchers: root.read("dispatchers", |it| it.peers(peers))?.unwrap_or_default(),
        carrier: root.read("carrier", |it| it.peer(peers))?,
        network: Impairments::default().patched(&network.unwrap_or_default()),
        steps: steps::steps(root, peers, duration, &calls, &radios)?,
        churn: churns.iter().map(|&table| churn(table, duration, &calls)).collect::<Result<_>>()?,
        expect: root.read("expect", |field| expect(field, &calls))?.unwrap_or_default(),
        calls,
        radios,
    }
    .check_cards(root)
}

pub(super) fn patch(table: TomlTable) -> Result<Patch> {
    Ok(Patch {
        delay: table.read("delay_ms", TomlField::millis)?,
        jitter: table.read("jitter_ms", TomlField::millis)?,
        loss: table.read("loss_percent", TomlField::chance)?,
        loss_burst: table.read("loss_burst", |field| field.number(1.0..=1e6))?,
        duplicate: table.read("duplicate_percent", TomlField::chance)?,
        corrupt: table.read("corrupt_percent", TomlField::chance)?,
        uplink_kbit: table.read("uplink_kbit", |field| field.number(0.0..=1e9))?,
        burst_bytes: table.read("burst_bytes", |field| Ok(field.whole(0..=1 << 30)? as usize))?,
        queue: table.read("queue_ms", TomlField::millis)?,
        mtu: table.read("mtu", |field| Ok(field.whole(68..=65_536)? as usize))?,
    })
}

fn churn(table: TomlTable, duration: Duration, calls: &[CallSpec]) -> Result<Churn> {
    table.only(&[
        &["from_s", "to_s", "per_s", "calls", "skew", "do", "away_s"],
        &["spare_leader", "allow_minority"],
    ])?;
    let from = table.read("from_s", TomlField::seconds)?.unwrap_or_default();
    let to = table.read("to_s", TomlField::seconds)?.unwrap_or(duration).min(duration);
    if from > to {
        return Err(table.need("from_s")?.error("must not be after `to_s` or `duration_s`"));
    }
    let named = table.read("calls", |field| calls::named(field, calls))?;
    let mut indexes = named.unwrap_or_else(|| (0..calls.len()).collect());
    indexes.sort_by_key(|&call| Reverse(calls[call].members.len()));

    let deeds = table.need("do")?;
    let listed = deeds.table("a churn's `do`")?.only(&[&ABSENCES.map(|(name, _)| name)])?;
    let mut weights = Vec::new();
    for (name, absence) in ABSENCES {
        let weight = listed.read(name, |field| field.number(0.0..=1e9))?;
        weights.extend(weight.filter(|&weight| weight > 0.0).map(|weight| (absence, weight)));
    }
    if weights.is_empty() {
        return Err(deeds.error("needs a weight above 0"));
    }
    let away = table.read("away_s", |field| field.span(0.0..=MAX_SECONDS))?.unwrap_or(1.0..=8.0);
    Ok(Churn {
        from,
        to,
        per_second: table.need("per_s")?.number(0.0..=10_000.0)?,
        calls: indexes,
        skew: table.read("skew", |field| field.number(0.0..=100.0))?.unwrap_or(0.0),
        weights,
        away: seconds(*away.start())..=seconds(*away.end()),
        spare_leader: table.read("spare_leader", TomlField::flag)?.unwrap_or(false),
        allow_minority: table.read("allow_minority", TomlField::flag)?.unwrap_or(false),
    })
}

fn expect(field: TomlField, calls: &[CallSpec]) -> Result<Expect> {
    let mut expect = Expect::default();
    for side in field.table("[expect]")?.only(&[&["at_most", "at_least"]])?.fields() {
        let bounds = if side.key == "at_most" { &mut expect.at_most } else { &mut expect.at_least };
        // `join_ms.p99` without quotes is a nested table, and means the same.
        let mut tables = vec![(String::new(), side.table("[expect]")?)];
        while let Some((prefix, table)) = tables.pop() {
            for entry in table.fields() {
                let path = format!("{prefix}{}", entry.key);
                if let Ok(nested) = entry.table("[expect]") {
                    tables.push((path + ".", nested));
                } else if RunReport::has_field(&path, calls.iter().map(|call| call.group.as_str()))
                {
                    bounds.insert(path, entry.number(0.0..=1e18)?);
                } else {
                    return Err(entry.error(format_args!("the report has no figure `{path}`")));
                }
            }
        }
    }
    Ok(expect)
}
