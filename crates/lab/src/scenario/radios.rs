//! `[[radio]]`.

use super::fields::{Result, TomlField, TomlTable, seconds};
use crate::network::{Radio, Rates, Retune};

/// The keys that a step can change.
pub(super) const RATE_KEYS: &[&str] = &[
    "kbit",
    "packet_us",
    "multicast_kbit",
    "multicast_loss_percent",
    "multicast_delay_ms",
    "queue_ms",
    "backhaul_kbit",
];

pub(super) fn radios(root: TomlTable, peers: usize) -> Result<Vec<Radio>> {
    let mut radios: Vec<Radio> = Vec::new();
    for table in root.tables("radio", "[[radio]]")? {
        table.only(&[&["name", "members", "router"], RATE_KEYS])?;
        let (named, listed) = (table.need("name")?, table.need("members")?);
        let (name, members) = (named.text()?.to_owned(), listed.peers(peers)?);
        if radios.iter().any(|radio| radio.name == name) {
            return Err(named.error(format_args!("two radios are named {name:?}")));
        }
        if let Some(peer) = radios.iter().find_map(|radio| radio.members.shared_with(&members)) {
            return Err(listed.error(format_args!("peer {peer} is on two radios")));
        }
        let has_router = table.read("router", TomlField::flag)?.unwrap_or(true);
        radios.push(Radio {
            name,
            members,
            has_router,
            rates: Rates::default().retuned(&retune(table)?),
        });
    }
    Ok(radios)
}

pub(super) fn retune(table: TomlTable) -> Result<Retune> {
    let rate = |field: TomlField| field.number(0.0..=1e9);
    Ok(Retune {
        kbit: table.read("kbit", |field| field.number(0.001..=1e9))?,
        packet: table.read("packet_us", |field| Ok(seconds(field.number(0.0..=1e6)? / 1e6)))?,
        multicast_kbit: table.read("multicast_kbit", rate)?,
        multicast_loss: table.read("multicast_loss_percent", TomlField::chance)?,
        multicast_delay: table.read("multicast_delay_ms", TomlField::millis)?,
        queue: table.read("queue_ms", TomlField::millis)?,
        backhaul_kbit: table.read("backhaul_kbit", rate)?,
    })
}
