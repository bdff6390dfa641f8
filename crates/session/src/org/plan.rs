//! What is said of the deputies' plan. People number periods from 1.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use muster_node::{Act, Channel, Deed, Issuer, Out, Reading};
use serde::{Deserialize, Serialize};

use crate::wording::MAX_NAMES;

/// So many changes are spelt out.
const MAX_LINES: usize = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "plan", rename_all = "snake_case")]
pub enum PlanReport {
    /// The reply to a deputy's command, once its deeds are on disk.
    Signed(Signed),
    /// The rows of a sheet whose people have signed out or gone, and those that name people and give them no channel.
    LeftOut { rows: Vec<usize>, passed_over: Vec<usize> },
    /// A deed about this device, or about everybody, has come.
    Changed(Change),
    /// This device's channels have changed.
    Reassigned { on: Vec<Channel>, off: Vec<Channel> },
    /// This device has cancelled its alert, and cannot tell a call that the plan has taken it out of.
    Uncancelled { call_name: String },
    /// Another deputy has closed a period in which this one had moved people, perhaps since.
    Ended { period: u32 },
    /// The office has revoked a deputy.
    Voided(Voided),
    /// The reply to `plan`.
    Overview(Overview),
    /// The same with `--out`.
    Saved { deeds: usize, file: String },
    /// The reply to `org take`, with the callsigns of those whose rows have changed, and of the lost.
    Taken {
        period: u32,
        changed: Vec<String>,
        revoked: Vec<String>,
        /// The callsigns of those who were moved, and whom no row is known to mean.
        unmatched: BTreeSet<String>,
        voided: Vec<Voided>,
        walk_ins: BTreeSet<String>,
        file: String,
    },
    /// What a walk-in shows a deputy.
    Code { code: String },
    /// A deputy offers this walk-in a card.
    Offer(Offer),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub organisation: String,
    pub by: String,
    pub name: String,
    pub callsign: String,
}

/// One deed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Change {
    /// The deputy's callsign.
    pub by: String,
    pub act: ChangeKind,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub callsign: String,
    /// Of a walk-in who is enrolled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub device: String,
    /// For a closing, the channels that it keeps.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub on: Vec<Channel>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub off: Vec<Channel>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub period: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    #[default]
    Move,
    Revocation,
    Closing,
    Stand,
    Enrolment,
    Reinstatement,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Signed {
    pub deeds: usize,
    /// The first few.
    pub changes: Vec<Change>,
    pub new_channels: Vec<Channel>,
    /// Callsigns, each with a channel that they were taken off, and were not on.
    pub were_not_on: Vec<(String, Channel)>,
    /// How many devices in direct touch have said that they have all that concerns them.
    pub told: usize,
    /// The callsigns of those who were moved, and have not.
    pub not_yet: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voided {
    pub deputy: String,
    /// Those whom it had put on a channel or taken off one.
    pub moved: BTreeSet<String>,
    /// Those whom only its word keeps out.
    pub revoked: BTreeSet<String>,
    /// Whether it had closed a period.
    pub closed: bool,
}

/// Where the plan differs from the cards, as far as this device holds it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    pub period: u32,
    /// Callsigns, by channel.
    pub on: BTreeMap<Channel, BTreeSet<String>>,
    pub off: BTreeMap<Channel, BTreeSet<String>>,
    /// Those who are on no other channel in this period, whatever card they hold.
    #[serde(default)]
    pub only: BTreeSet<String>,
    pub revoked: BTreeSet<String>,
    /// Each with who has vouched for them, in words.
    pub walk_ins: BTreeSet<String>,
    pub voided: Vec<Voided>,
}

impl Change {
    pub fn new(by: &str, act: &Act) -> Self {
        let (callsign, device) = act
            .subject()
            .map(|it| (it.callsign.to_string(), it.device.to_string()))
            .unwrap_or_default();
        let name =
            if let Act::Enrolment { name, .. } = act { Some(name.to_string()) } else { None };
        let (act, on, off, period) = match act {
            Act::Move { off, on, during, .. } => {
                let on = on.iter().map(|it| it.channel.clone()).collect();
                (ChangeKind::Move, on, off.clone(), Some(during))
            }
            Act::Closing { period, keeps } => {
                (ChangeKind::Closing, keeps.clone(), vec![], Some(period))
            }
            Act::Revocation(_) => (ChangeKind::Revocation, vec![], vec![], None),
            Act::Enrolment { period, .. } => (ChangeKind::Enrolment, vec![], vec![], Some(period)),
            Act::Reinstatement { .. } => (ChangeKind::Reinstatement, vec![], vec![], None),
            Act::Stand => (ChangeKind::Stand, vec![], vec![], None),
        };
        let period = period.map(|it| u32::from(*it) + 1);
        Self { by: by.to_owned(), act, callsign, name, device, on, off, period }
    }

    pub fn of(deed: &Deed) -> Self {
        Self::new(deed.by.callsign.as_str(), &deed.act)
    }
}

impl Offer {
    pub fn of(card: &muster_node::Card) -> Self {
        let who = card.credential();
        Self {
            organisation: card.organisation_name().to_string(),
            by: who.vouched_by().map(ToString::to_string).unwrap_or_default(),
            name: who.name.to_string(),
            callsign: who.callsign.to_string(),
        }
    }
}

impl Voided {
    /// One for each revoked deputy that has signed anything which would still count.
    pub fn all(plan: Reading) -> Vec<Self> {
        let mut all = BTreeMap::new();
        let live = plan.has_void_deeds().then(|| plan.live()).into_iter().flatten();
        let is_out = |deputy| plan.out(deputy, Issuer::Office) == Some(Out::Noticed);
        for Deed { by, act, .. } in live.filter(|deed| is_out(&deed.by.deputy)) {
            let (deputy, (moved, revoked, closed)) = (by.callsign.to_string(), Default::default());
            let it = all.entry(by.deputy).or_insert(Self { deputy, moved, revoked, closed });
            match act {
                Act::Revocation(lost)
                    if plan.doubtful_revocations(&lost.device).is_some_and(|it| !it.is_empty())
                        && !is_out(&lost.device) =>
                {
                    it.revoked.insert(lost.callsign.to_string());
                }
                Act::Revocation(_) | Act::Reinstatement { .. } => {}
                Act::Closing { .. } => it.closed = true,
                _ => it.moved.extend(act.subject().map(|it| it.callsign.to_string())),
            }
        }
        all.into_values().collect()
    }
}

impl Overview {
    pub fn of(plan: Reading) -> Self {
        let period = u32::from(plan.period()) + 1;
        let mut it = Self { period, voided: Voided::all(plan), ..Self::default() };
        let mut given_again = BTreeSet::new();
        for Deed { by, act, .. } in plan.live().filter(|deed| !plan.is_void(deed)) {
            let Some(who) = act.subject() else { continue };
            let callsign = who.callsign.to_string();
            if let Some(why) = plan.out(&who.device, Issuer::Unknown) {
                // After the office's notice, that callsign may mean a replacement.
                it.revoked.extend(matches!(why, Out::Revoked(_)).then_some(callsign));
                continue;
            }
            if let Act::Enrolment { name, .. } = act {
                it.walk_ins.insert(format!("{name} ({callsign}, vouched for by {})", by.callsign));
                given_again.insert(callsign.clone());
            }
            it.only.extend(plan.is_confined(&who.device).then(|| callsign.clone()));
            for (channel, _) in plan.channels_of(&who.device, &[]) {
                it.on.entry(channel.clone()).or_default().insert(callsign.clone());
            }
            for channel in act.off().iter().filter(|channel| plan.is_off(&who.device, channel)) {
                it.off.entry(channel.clone()).or_default().insert(callsign.clone());
            }
        }
        it.revoked.retain(|callsign| !given_again.contains(callsign));
        it
    }
}

impl Signed {
    pub fn new(by: &str, acts: &[Act], new_channels: Vec<Channel>) -> Self {
        let changes = acts.iter().take(MAX_LINES).map(|act| Change::new(by, act)).collect();
        Self { deeds: acts.len(), changes, new_channels, ..Self::default() }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { by, callsign, .. }, on, off) = (self, all(&self.on), all(&self.off));
        let period = self.period.unwrap_or_default();
        match self.act {
            ChangeKind::Move if off.is_empty() => write!(f, "{by} put {callsign} on {on}"),
            ChangeKind::Move if on.is_empty() => write!(f, "{by} took {callsign} off {off}"),
            ChangeKind::Move => write!(f, "{by} moved {callsign} from {off} to {on}"),
            ChangeKind::Revocation => write!(f, "{by} revoked the device of {callsign}"),
            ChangeKind::Closing if on.is_empty() => write!(f, "{by} closed period {period}"),
            ChangeKind::Closing => write!(f, "{by} closed period {period}, and kept {on}"),
            ChangeKind::Enrolment => {
                write!(
                    f,
                    "{by} vouched for {} ({callsign})",
                    self.name.as_deref().unwrap_or_default()
                )
            }
            ChangeKind::Reinstatement => write!(f, "{by} let the device of {callsign} back in"),
            ChangeKind::Stand => write!(f, "{by} is a deputy, whom no other can revoke"),
        }
    }
}

impl fmt::Display for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.deeds == 0 {
            return f
                .write_str("That is so already, as far as this device knows. Nothing was signed.");
        }
        self.changes.iter().try_for_each(|change| writeln!(f, "{change}."))?;
        if self.deeds > self.changes.len() {
            writeln!(f, "And {} more.", self.deeds - self.changes.len())?;
        }
        for (who, channel) in self.were_not_on.iter().take(MAX_LINES) {
            writeln!(
                f,
                "{who} was NOT on {channel}, as far as this device knows. Is that the right channel?"
            )?;
        }
        if !self.new_channels.is_empty() {
            writeln!(f, "New: {}.", all(&self.new_channels))?;
        }
        match self.told {
            _ if self.changes.iter().any(|it| it.act == ChangeKind::Enrolment) => {
                return write!(f, "Saved. Their device now asks them to take the card.");
            }
            0 => {
                write!(f, "Saved. No other device is known to have it yet: keep this one running.")?
            }
            1 => write!(f, "Saved, and handed to 1 device in touch.")?,
            many => write!(f, "Saved, and handed to {many} devices in touch.")?,
        }
        if !self.not_yet.is_empty() {
            let few = all(self.not_yet.iter().take(MAX_NAMES));
            let more = self.not_yet.len().checked_sub(MAX_NAMES).filter(|it| *it > 0);
            let more = more.map(|it| format!(" and {it} more")).unwrap_or_default();
            write!(f, "\nNot known to have it yet: {few}{more}. It waits for them.")?;
        }
        Ok(())
    }
}

impl fmt::Display for Voided {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The office has revoked the deputy {}, so what it signed is void.", self.deputy)?;
        if !self.revoked.is_empty() {
            write!(
                f,
                " But these stay revoked: {}. A deputy's `muster revoke --undo` lets in one that is not lost.",
                all(&self.revoked)
            )?;
        }
        if !self.moved.is_empty() {
            write!(f, " It had moved {}.", all(&self.moved))?;
        }
        if self.closed {
            write!(f, " The periods that it closed stay closed.")?;
        }
        Ok(())
    }
}

impl fmt::Display for Overview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Period {}.", self.period)?;
        if self.on.is_empty()
            && self.off.is_empty()
            && self.revoked.is_empty()
            && self.walk_ins.is_empty()
        {
            write!(f, " As far as this device knows, everybody is where their card says.")?;
        }
        self.on.iter().try_for_each(|(channel, who)| write!(f, "\nOn {channel}: {}", all(who)))?;
        self.off
            .iter()
            .try_for_each(|(channel, who)| write!(f, "\nOff {channel}: {}", all(who)))?;
        if !self.only.is_empty() {
            write!(f, "\nOff all other channels: {}", all(&self.only))?;
        }
        self.walk_ins.iter().try_for_each(|it| write!(f, "\nWalk-in: {it}"))?;
        if !self.revoked.is_empty() {
            write!(f, "\nRevoked: {}", all(&self.revoked))?;
        }
        self.voided.iter().try_for_each(|it| write!(f, "\n{it}"))
    }
}

impl fmt::Display for PlanReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Signed(it) => it.fmt(f),
            Self::LeftOut { rows, passed_over } => {
                let kinds = [
                    ("Left out, as signed out or gone", rows),
                    ("Passed over, with no channel or outside the table", passed_over),
                ];
                let kinds = kinds.into_iter().filter(|(_, rows)| !rows.is_empty());
                let lines = kinds.map(|(why, rows)| format!("{why}: row {}.", all(rows)));
                f.write_str(&Vec::from_iter(lines).join("\n"))
            }
            Self::Changed(it) => write!(f, "{it}."),
            Self::Reassigned { on, off } if off.is_empty() => {
                write!(f, "You are now on {}.", all(on))
            }
            Self::Reassigned { on, off } if on.is_empty() => {
                write!(f, "You are now off {}.", all(off))
            }
            Self::Reassigned { on, off } => {
                write!(f, "You are now on {}, and off {}.", all(on), all(off))
            }
            Self::Uncancelled { call_name } => write!(
                f,
                "{} may not hear of the cancel, since you are off it. Have somebody there told, so that they clear your alert.",
                if call_name.is_empty() { "A call" } else { call_name }
            ),
            Self::Ended { period } => write!(
                f,
                "The moves that this device signed in period {period} have ended with it, but for kept channels. Make again any that are to go on."
            ),
            Self::Voided(it) => it.fmt(f),
            Self::Overview(it) => it.fmt(f),
            Self::Saved { deeds, file } => {
                write!(f, "Wrote {deeds} deeds to {file:?}, for `muster org take`.")
            }
            Self::Code { code } => write!(f, "Show a deputy this code:\n{code}"),
            Self::Offer(Offer { organisation, by, name, callsign }) => write!(
                f,
                "{by} of {organisation} offers this device a card, as {name} ({callsign}). Take it only if that deputy has just read your code."
            ),
            Self::Taken { period, changed, revoked, unmatched, voided, walk_ins, file } => {
                write!(f, "Wrote {file:?}, with the channels of period {period}. ")?;
                match changed.len() {
                    0 => write!(f, "No row has changed.")?,
                    _ => write!(
                        f,
                        "Changed: {}. `muster org enrol` makes their cards.",
                        all(changed)
                    )?,
                }
                if !revoked.is_empty() {
                    write!(
                        f,
                        "\nDeputies have revoked these. Make that last, with `muster org revoke`: {}.",
                        all(revoked)
                    )?;
                }
                if !unmatched.is_empty() {
                    let all = all(unmatched);
                    write!(
                        f,
                        "\nDeputies have moved these, and no member's row has their name and callsign: {all}."
                    )?;
                }
                voided.iter().try_for_each(|it| write!(f, "\n{it}"))?;
                walk_ins.iter().try_for_each(|it| write!(f, "\nA walk-in, who has no row: {it}"))
            }
        }
    }
}

fn all(items: impl IntoIterator<Item: ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|it| it.to_string())).join(", ")
}
