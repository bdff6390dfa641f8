//! Cuts between machines that were made from outside the lab, told to the checker afterwards.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use muster_node::Time;
use serde::Deserialize;

use super::records::HostSummary;
use crate::record::{Applied, Deed};

/// A TOML file of `[[event]]` tables.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outside {
    #[serde(default)]
    event: Vec<OutsideFault>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OutsideFault {
    at_s: Option<f64>,
    unix_s: Option<f64>,
    r#do: OutsideKind,
    /// Lists of places in `--hosts`.
    #[serde(default)]
    sides: Vec<Vec<usize>>,
    #[serde(default)]
    one_way: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OutsideKind {
    Split,
    Heal,
}

impl Outside {
    /// Reads the file.
    pub fn load(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Adds the events to the log, as if the director had made them.
    pub fn add_to(&self, account: &mut HostSummary) -> Result<()> {
        for (place, event) in self.event.iter().enumerate() {
            let step =
                event.step(account).with_context(|| format!("outside event {}", place + 1))?;
            account.log.steps.push(step);
        }
        account.log.steps.sort_by_key(|step| step.at);
        Ok(())
    }
}

impl OutsideFault {
    fn step(&self, HostSummary { log, layout, epoch_unix_s }: &HostSummary) -> Result<Applied> {
        let started_s = (log.started - Time::default()).as_secs_f64();
        let at_s = match (self.at_s, self.unix_s) {
            (Some(at_s), None) => at_s,
            (None, Some(unix_s)) => unix_s - epoch_unix_s - started_s,
            _ => bail!("give either `at_s` or `unix_s`"),
        };
        let length_s = (log.finished - log.started).as_secs_f64();
        ensure!(
            (0.0..=length_s).contains(&at_s),
            "it is at {at_s:.1} s, and the run lasted from 0 to {length_s:.1} s"
        );
        let at = log.started + Duration::from_secs_f64(at_s);
        let OutsideKind::Split = self.r#do else {
            return Ok(Applied { at, due: at, deed: Deed::Heal });
        };

        ensure!(self.sides.len() >= 2, "a split needs two or more `sides`");
        let mut seen = BTreeSet::new();
        for &host in self.sides.iter().flatten() {
            ensure!(host < layout.hosts(), "there is no host {host}");
            ensure!(seen.insert(host), "host {host} is named twice");
        }
        let peers = |side: &Vec<usize>| side.iter().flat_map(|&h| layout.peers_on(h)).collect();
        let sides = self.sides.iter().map(peers).collect();
        Ok(Applied { at, due: at, deed: Deed::Split { sides, one_way: self.one_way } })
    }
}
