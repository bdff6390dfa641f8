//! The office takes a period's assignments back into its roster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use muster_node::{Name, Plan};
use muster_session::failure::{Failure, Reason};
use muster_session::org::plan::{Overview, PlanReport};

use super::office::Office;
use super::{files, roster};

/// Writes `roster` to `out`, with the channels that people had in `period`. That is counted from 1.
pub fn take(
    office: &Office,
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
    let (plan, text) = (plan.during(period), files::read(roster, Reason::BadRoster)?);
    let plan = plan.read(register.notices());
    let bad =
        |problem| Reason::BadRoster.because(format!("{roster:?} cannot be read:\n  {problem}"));
    let holder = |name: &Name, callsign: &Name| (name.folded(), callsign.folded());
    let valid = register.issued().filter(|it| !register.notices().revokes(&it.device));
    let devices = BTreeMap::from_iter(valid.map(|it| (holder(&it.name, &it.callsign), it.device)));
    let (mut channels, mut changed, mut revoked) = (BTreeMap::new(), Vec::new(), Vec::new());
    for person in roster::parse(&text, register.channels()).map_err(bad)?.people {
        let Some(device) = devices.get(&holder(&person.name, &person.callsign)) else { continue };
        let now = plan.channels_of(device, &person.channels).into_iter();
        let now = BTreeSet::from_iter(now.map(|(channel, _)| channel));
        if plan.out(device, muster_node::Issuer::Office).is_some() {
            revoked.push(person.callsign.to_string());
        } else if now != BTreeSet::from_iter(&person.channels) {
            channels.insert(person.callsign.folded(), now.into_iter().cloned().collect());
            changed.push(person.callsign.to_string());
        }
    }
    files::create(out, roster::with_channels(&text, &channels).map_err(bad)?)?;
    let (period, file) = (u32::from(period) + 1, out.display().to_string());
    Ok(PlanReport::Taken { period, changed, revoked, walk_ins: Overview::of(plan).walk_ins, file })
}
