//! Orders and their counts, in plain words.

use super::list;
use super::notes::{clock, printable};
use crate::names::tag;
use crate::report::{
    OrderChange, OrderCountReport, OrderReport, OrderState, OrderTotals, Respondent, TeamReport,
    TeamWord,
};

pub const DISOWNED: &str =
    "Its sender's card has been revoked since. Check it before you act on it.";
/// How many of an id's digits people are shown.
const DIGITS: usize = 6;

pub fn tell(state: OrderChange, order: &OrderReport, by: Option<&OrderReport>) -> String {
    let (text, by) = (text(order), by.map(sender).unwrap_or_default());
    match state {
        OrderChange::Given => {
            format!("{}: {text}\nOthers answer it with `muster acknowledge`.", heading(order))
        }
        OrderChange::Acknowledged => format!("You have acknowledged the order: {text}"),
        OrderChange::Cancelled => format!("{by} has cancelled the order: {text}"),
        OrderChange::Replaced => format!("{by} has replaced the order: {text}"),
        OrderChange::Disowned => format!("{}: {text}\n{DISOWNED}", heading(order)),
    }
}

/// The lines of `status`, or with the `teams` those of `order`.
pub fn state(held: &OrderState, teams: bool) -> String {
    let mut lines = vec![format!("{}: {}", heading(&held.order), text(&held.order))];
    lines.extend(ending(held));
    lines.extend((held.stands() && held.disowned).then(|| DISOWNED.to_owned()));
    let is_waiting = held.stands() && !held.acknowledged;
    lines.extend(is_waiting.then(|| "You have yet to acknowledge it.".to_owned()));
    if let Some(count) = &held.count {
        lines.push(totals(&count.totals));
        let shown = count.teams.iter().filter(|_| teams);
        lines.extend(shown.map(|it| format!("  {}: {}", it.channel, team(it, usize::MAX))));
    } else if held.mine {
        lines.push("`muster log` has its last count.".into());
    }
    lines.join("\n  ")
}

pub fn heading(order: &OrderReport) -> String {
    let (id, at) = (&order.id, clock(order.time));
    format!("ORDER #{id:.DIGITS$} from {} to {}, {at}", sender(order), addressees(&order.to))
}

pub fn sender(order: &OrderReport) -> String {
    format!("{} ({})", order.name, order.callsign)
}

pub fn addressees(to: &[String]) -> String {
    if to.is_empty() { "everybody".into() } else { list(to) }
}

/// Who has ended it, and when.
pub fn ending(held: &OrderState) -> Option<String> {
    let by = held.ended_by.as_ref()?;
    let how = if by.text.is_some() { "Replaced" } else { "Cancelled" };
    Some(format!("{how} by {} at {}.", sender(by), clock(by.time)))
}

/// Whatever keeps it from being complete comes before the figures that might pass for that.
pub fn totals(totals: &OrderTotals) -> String {
    let OrderTotals { complete, acknowledged, listed, teams_heard, teams_silent, .. } = *totals;
    if complete {
        return format!("All have acknowledged it: {acknowledged} in {}.", teams(teams_heard));
    }
    let all = teams(teams_heard + teams_silent);
    let parts = [
        (teams_silent > 0).then(|| format!("Nothing heard from {teams_silent} of {all}.")),
        (!totals.knows_teams).then(|| {
            "This card has no list of the teams, so any may be missing: take it from its file, and not its code.".into()
        }),
        (totals.knows_teams && !totals.knows_people).then(|| {
            "This card does not say who is on the teams, so anybody may be missing: get a new one from the office.".into()
        }),
        (totals.teams_short > 0)
            .then(|| format!("Some with a card are not on the air in {}.", teams(totals.teams_short))),
        (listed > 0).then(|| format!("{acknowledged} of the {listed} known have acknowledged it.")),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}

/// How one team stands, with so many names in each list at `most`.
pub fn team(team: &TeamReport, most: usize) -> String {
    let everybody =
        || team.acknowledged.iter().chain(&team.not_acknowledged).chain(&team.not_reached);
    let named = |label: &str, people: &[Respondent]| {
        let name = |it: &Respondent| match everybody().filter(|other| other.name == it.name).count()
        {
            1 => it.name.clone(),
            _ => tag(&it.name, &it.device),
        };
        let more = (people.len() > most).then(|| format!("{} more", people.len() - most));
        let names = Vec::from_iter(people.iter().take(most).map(name).chain(more));
        (!names.is_empty()).then(|| format!("{label}: {}.", names.join(", ")))
    };
    let listed = everybody().count() + team.unnamed;
    let parts = match team.state {
        TeamWord::Silent => return "not heard from.".into(),
        _ => [
            Some(format!("{} of {listed} have acknowledged.", team.acknowledged.len())),
            (team.not_on_air > 0)
                .then(|| format!("Not on the air: {} with a card.", team.not_on_air)),
            named("Not reached", &team.not_reached),
            named("Not acknowledged", &team.not_acknowledged),
        ],
    };
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}

/// The whole count in one line, for the record. It names the teams that are not complete, as far as `room` goes.
pub fn shortfall(count: &OrderCountReport, room: usize) -> String {
    let (silent, heard): (Vec<_>, Vec<_>) = (count.teams.iter())
        .filter(|it| it.state != TeamWord::Complete)
        .partition(|it| it.state == TeamWord::Silent);
    let heard = heard.iter().map(|it| format!("{}: {}", it.channel, team(it, usize::MAX)));
    let mut parts = heard.chain(silent.iter().map(|it| format!("{}: not heard from.", it.channel)));
    let mut line = totals(&count.totals);
    while line.len() < room
        && let Some(part) = parts.next()
    {
        line += &format!(" {part}");
    }
    match parts.count() {
        0 => line,
        more => format!("{line} There is no room here for {} more.", teams(more)),
    }
}

fn text(order: &OrderReport) -> String {
    printable(order.text.as_deref().unwrap_or_default()).to_string()
}

fn teams(count: usize) -> String {
    format!("{count} {}", if count == 1 { "team" } else { "teams" })
}
