//! The board, in plain words.

use super::notes::{printable, quoted, span};
use crate::report::{BoardReport, BoardRow, BoardState, MissingPerson};

pub fn tell(board: &BoardReport) -> String {
    let rows =
        board.teams.iter().map(|it| format!("\n{}: {} {}", it.channel, headline(it), detail(it)));
    totals(board) + &String::from_iter(rows.map(|it| it.trim_end().to_owned()))
}

pub fn totals(board: &BoardReport) -> String {
    let labels = [
        "with an alert",
        "silent",
        "with somebody missing",
        "with a fault",
        "with one person",
        "not heard from",
        "well",
    ];
    let parts = BoardState::ALL.into_iter().zip(labels).filter_map(|(state, label)| {
        let count = board.teams.iter().filter(|it| it.state == state).count();
        (count > 0).then(|| format!("{count} {label}"))
    });
    let totals = Some(Vec::from_iter(parts).join(", ")).filter(|it| !it.is_empty());
    let unlisted = " This card has no list of the teams, so any may be missing: take it from its file, and not its code.";
    format!(
        "Teams: {}.{}",
        totals.as_deref().unwrap_or("none"),
        if board.knows_teams { "" } else { unlisted }
    )
}

pub fn headline(row: &BoardRow) -> String {
    let Some(age) = row.age_seconds else { return "Not heard from.".into() };
    let there = format!("{} of {} present.", row.present, row.expected);
    match row.is_silent {
        true => format!("Silent for {}. It had {there}", span(age)),
        false => there,
    }
}

pub fn detail(row: &BoardRow) -> String {
    let alerts = row.alerts.iter().map(|it| {
        let text = it.text.as_ref().map(|it| format!(" {}", quoted(it))).unwrap_or_default();
        format!("ALERT from {}.{text}", printable(&it.name))
    });
    let since = |it: &MissingPerson| {
        printable(&it.name).to_string()
            + &it.seconds.map(|it| format!(" for {}", span(it))).unwrap_or_default()
    };
    let more = |all: u32, named: usize| (all as usize).checked_sub(named).filter(|it| *it > 0);
    let unnamed =
        more(row.expected - row.present, row.missing.len()).map(|it| format!("{it} more"));
    let missing = Vec::from_iter(row.missing.iter().map(since).chain(unnamed));
    let is_heard = row.age_seconds.is_some();
    let parts = [
        (!missing.is_empty()).then(|| format!("Missing: {}.", missing.join(", "))),
        row.frozen.then(|| "The call is cut off from its majority.".into()),
        row.apart.then(|| "The channel has another call, apart from this.".into()),
        (is_heard && !row.has_call).then(|| "No call yet.".into()),
        (row.guests > 0).then(|| format!("Guests among them: {}.", row.guests)),
        row.cards
            .filter(|it| *it > row.expected.saturating_sub(row.guests))
            .map(|it| format!("{it} with a card.")),
        (row.present > 1)
            .then(|| format!("Worst link: {}% lost, {} ms.", row.loss_percent, row.round_trip_ms)),
        row.release.as_ref().map(|it| format!("Release {}.", printable(it))),
        row.other_release.then(|| "A neighbour runs one that cannot talk with it.".into()),
    ];
    Vec::from_iter(alerts.chain(parts.into_iter().flatten())).join(" ")
}

/// What a member is told, if anybody watches.
pub fn watched(by: &[String]) -> Option<String> {
    (!by.is_empty()).then(|| {
        format!("Watched by {}: who is here, and alerts. No talk or texts.", super::list(by))
    })
}

/// What a watcher is told while the board may be out of sight.
pub fn alarmed(teams: &[String]) -> Option<String> {
    let (first, rest) = teams.split_first()?;
    let more = if rest.is_empty() { String::new() } else { format!(", and {} more", rest.len()) };
    Some(format!("ALERT on the board: {first}{more}."))
}
