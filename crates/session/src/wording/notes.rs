//! Alerts, texts, roll calls, positions and transmissions, in plain words.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use muster_node::Position;

use super::list;
use crate::report::{
    AlertChange, CallNotes, Count, MissedTalk, NotesState, PositionReport, ReplayState, Report,
    RollCallChange, SharingReport, Somebody, StandingState, TextState, TransmissionReport,
    Unanswered, Unsent,
};

/// How many of the latest texts `status` prints.
const TEXTS_IN_STATUS: usize = 5;

/// The words for such a report, if it has any, and the call that they are about.
pub fn tell(report: &Report) -> Option<(&str, String)> {
    Some(match report {
        Report::Alert(alert) => {
            let (who, by) = (&alert.who.subject, alert.by.as_ref().map_or("", |by| &by.subject));
            let words = match alert.state {
                AlertChange::Raised => format!(
                    "ALERT from {who}.{}{} Others answer it with `muster acknowledge`.",
                    alert.text.as_ref().map(|it| format!(" {}", quoted(it))).unwrap_or_default(),
                    whereabouts(alert.position)
                ),
                AlertChange::Acknowledged => format!("{by} has acknowledged the alert from {who}."),
                AlertChange::Cancelled => format!("{who} has cancelled the alert."),
            };
            (&alert.call, words)
        }
        Report::RollCall(roll) => {
            let (who, by) = (&roll.who.subject, roll.by.as_ref().map_or("", |by| &by.subject));
            let words = match roll.state {
                RollCallChange::Called => {
                    format!("{who} calls the roll. Others answer with `muster roll-call --answer`.")
                }
                RollCallChange::Answered => format!("{by} has answered the roll call."),
                RollCallChange::Ended => format!("{who} has ended the roll call."),
            };
            (&roll.call, words)
        }
        Report::Text(text) => {
            (&text.call, format!("Text from {}: {}", text.who.subject, printable(&text.text)))
        }
        Report::Delivered { count, call, .. } => (call, format!("{}.", delivered(count))),
        Report::MissedTalk { talk, call } => (call, missed(talk)),
        Report::NotHeard(talk) => {
            (&talk.call, format!("{} `muster replay --say-again` repeats it.", not_heard(talk)))
        }
        Report::Replay { state, transmission } => (
            &transmission.call,
            match state {
                ReplayState::Playing => format!("Playing again: {}", spoken(transmission)),
                ReplayState::Played => "Played it.".into(),
                ReplayState::Interrupted => "The replay was interrupted.".into(),
            },
        ),
        Report::Transmissions { transmissions } if transmissions.is_empty() => {
            ("", "Nothing is kept. This device keeps what it has played since it started, for 15 minutes.".into())
        }
        Report::Transmissions { transmissions } => {
            let line = |it: &TransmissionReport| format!("{:>5}  {}", it.number, spoken(it));
            ("", Vec::from_iter(transmissions.iter().map(line)).join("\n"))
        }
        Report::Unsent { notes, call } => (call, format!("{} That goes out only if you come back.", unsent(*notes)?)),
        Report::Sharing(sharing) => ("", self::sharing(sharing)),
        _ => return None,
    })
}

/// The lines of `status`.
pub fn state(notes: &NotesState) -> Vec<String> {
    let mut lines = Vec::new();
    for alert in &notes.alerts {
        lines.push(format!(
            "ALERT from {} at {}. {}",
            alert.who.subject,
            clock(alert.time),
            self::alert(alert)
        ));
    }
    for roll in &notes.roll_calls {
        lines.push(format!(
            "Roll call by {} at {}. {}",
            roll.who.subject,
            clock(roll.time),
            roll_call(roll)
        ));
        lines.extend(
            roll.unanswered.iter().map(|it| format!("  {}: {}", it.who.subject, contact(it))),
        );
    }
    lines.extend(notes.missed_talk.iter().map(missed));
    for text in &notes.texts[notes.texts.len().saturating_sub(TEXTS_IN_STATUS)..] {
        let count =
            text.count.as_ref().map(|_| format!(" ({})", receipts(text))).unwrap_or_default();
        lines.push(format!(
            "Text from {} at {}{count}: {}",
            text.who.subject,
            clock(text.time),
            printable(&text.text)
        ));
    }
    let places = notes.positions.iter();
    lines.extend(places.map(|it| format!("{} was at {}.", it.who.subject, fix(it))));
    lines
}

/// The same for a call that has ended.
pub fn ended(CallNotes { call_name, notes, .. }: &CallNotes) -> String {
    let title =
        if call_name.is_empty() { "In no call".into() } else { format!("{call_name} (ended)") };
    format!("\n\n{title}\n{}", state(notes).join("\n"))
}

/// How an alert stands.
pub fn alert(alert: &StandingState) -> String {
    let answers = match (&alert.count, &alert.answered_by[..]) {
        (Some(count), []) => format!("Nobody has acknowledged it. {}.", delivered(count)),
        (Some(count), by) => format!("Acknowledged by {}. {}.", subjects(by), delivered(count)),
        (None, _) if alert.answered => "You have acknowledged it.".into(),
        (None, _) => "They need help.".into(),
    };
    let gone = match (alert.reader_gone, alert.sender_gone) {
        (true, _) => " You are no longer in that call, so it may be over.",
        (false, true) => " They are out of the call.",
        (false, false) => "",
    };
    let silent = Vec::from_iter(alert.unanswered.iter().map(|it| it.who.clone()));
    let silent = match silent.is_empty() || alert.answered_by.is_empty() {
        true => String::new(),
        false => format!(" Not yet acknowledged by {}.", subjects(&silent)),
    };
    let at = alert.position.map(|it| format!(" At {}.", aged(it))).unwrap_or_default();
    let text = alert.text.as_ref().map(|it| quoted(it) + " ").unwrap_or_default();
    format!("{text}{answers}{silent}{gone}{at}")
}

/// An alert's own words, set apart from ours.
pub fn quoted(text: &str) -> String {
    format!("\u{201c}{}\u{201d}", printable(text))
}

pub fn roll_call(roll: &StandingState) -> String {
    let (answered, missing) = (roll.answered_by.len(), roll.unanswered.len());
    match (roll.mine, roll.answered) {
        (true, _) if answered + missing == 0 => "Nobody has been there to answer.".into(),
        (true, _) if missing == 0 => format!("All {answered} have answered."),
        (true, _) => format!("{answered} of {} have answered.", answered + missing),
        (false, true) => "You have answered.".into(),
        (false, false) => "Answer if you are all right.".into(),
    }
}

pub fn contact(line: &Unanswered) -> String {
    let contact = match (line.in_touch, line.last_contact) {
        (true, _) => "in touch".into(),
        (false, None) => "no contact since this device started".into(),
        (false, Some(seconds)) => format!("last contact {} ago", span(seconds)),
    };
    let contact =
        if line.has_left { format!("left without answering, {contact}") } else { contact };
    line.position.map_or(contact.clone(), |it| format!("{contact}, at {}", aged(it)))
}

/// What would be lost, if anything.
pub fn unsent(Unsent { texts, alert, cancel, answer, orders }: Unsent) -> Option<String> {
    let parts = [
        alert.then(|| "your alert".into()),
        cancel.then(|| "the cancel of your alert".into()),
        answer.then(|| "your answer to an alert, a roll call or an order".into()),
        (texts > 0).then(|| format!("{texts} of your texts")),
        (orders > 0).then(|| format!("{orders} of your orders and their cancels")),
    ];
    let parts = Vec::from_iter(parts.into_iter().flatten());
    (!parts.is_empty()).then(|| format!("Nobody else has {} yet.", parts.join(", or ")))
}

/// A place, and the time of the fix itself.
pub fn fix(report: &PositionReport) -> String {
    let taken =
        report.time.checked_sub(jiff::SignedDuration::from_secs(report.position.age.into()));
    format!("{} at {}", place(report.position), clock(taken.unwrap_or(report.time)))
}

/// Who has a text of this device's.
pub fn receipts(text: &TextState) -> String {
    let Some(count @ Count { got, of, dropped, .. }) = &text.count else { return String::new() };
    let dropped = Vec::from_iter(dropped.iter().filter(|it| !text.away.contains(it)).cloned());
    format!(
        "{got} of {of}{}{}{}{}",
        part("Not yet", &text.waiting),
        part("Out of touch then", &dropped),
        part("Away when it was sent", &text.away),
        uncounted(count)
    )
}

pub fn missed(talk: &MissedTalk) -> String {
    let times = if talk.times == 1 { "once".into() } else { format!("{} times", talk.times) };
    let (who, length) = (&talk.who.subject, span(talk.seconds.into()));
    format!(
        "{who} spoke {times}, for {length}. You were out of touch for some or all of it. Ask them to say it again."
    )
}

pub fn not_heard(talk: &TransmissionReport) -> String {
    format!("{} may have missed what you said at {}.", subjects(&talk.missed_by), exact(talk.time))
}

pub fn spoken(talk: &TransmissionReport) -> String {
    let urgent = if talk.urgent { ", URGENT" } else { "" };
    format!("{}  {}, {:.1} s{urgent}", exact(talk.time), talk.who.subject, talk.seconds)
}

pub fn sharing(sharing: &SharingReport) -> String {
    let own = match (sharing.on, sharing.position) {
        (false, _) => "Your position is not sent.".into(),
        (true, None) => "Your position is sent, once there is a fix.".into(),
        (true, Some(position)) => format!("Your position is sent: {}.", place(position)),
    };
    let map = sharing
        .cot
        .iter()
        .map(|to| format!("Positions and alerts go to the map at {to}, unencrypted."));
    Vec::from_iter([own].into_iter().chain(map).chain(sharing.trouble.iter().cloned())).join(" ")
}

/// Somebody's text, for a terminal: it can neither steer that, nor begin a line of its own.
pub fn printable(text: &str) -> String {
    let shown = |letter: char| match letter {
        '\n' | '\u{2028}' | '\u{2029}' => '\u{21b5}',
        '\t' => ' ',
        '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => char::REPLACEMENT_CHARACTER,
        _ if letter.is_control() => char::REPLACEMENT_CHARACTER,
        _ => letter,
    };
    text.replace("\r\n", "\n").chars().map(shown).collect()
}

/// With its date, unless that is today.
#[expect(clippy::disallowed_methods, reason = "those who show a report word it, and no session")]
pub fn clock(time: Timestamp) -> String {
    let [then, now] = [time, Timestamp::now()].map(|it| it.to_zoned_datetime(TimeZone::system()));
    then.strftime(if then.date() == now.date() { "%H:%M" } else { "%H:%M on %Y-%m-%d" }).to_string()
}

pub fn exact(time: Timestamp) -> String {
    time.to_zoned_datetime(TimeZone::system()).strftime("%H:%M:%S").to_string()
}

pub fn place(position: Position) -> String {
    let within =
        position.accuracy.map(|metres| format!(" \u{b1}{metres:.0} m")).unwrap_or_default();
    format!("{:.5}, {:.5}{within}", position.latitude, position.longitude)
}

fn whereabouts(position: Option<Position>) -> String {
    match position {
        Some(old) if old.age >= 60 => {
            format!(" At {}, {} before.", place(old), span(old.age.into()))
        }
        Some(position) => format!(" At {}.", place(position)),
        None => String::new(),
    }
}

fn aged(position: Position) -> String {
    match position.age {
        0..10 => place(position),
        age => format!("{}, {} ago", place(position), span(age.into())),
    }
}

fn delivered(count: &Count) -> String {
    let Count { got, of, dropped, withheld, not_yet, .. } = count;
    let more = match of.saturating_sub(got + dropped.len() + withheld.len() + not_yet.len()) {
        more if more == 0 || not_yet.is_empty() => String::new(),
        more => format!(" and {more} more"),
    };
    let withheld = part(
        "Nothing proves who is in this call, so it waits until you press to talk. Withheld from",
        withheld,
    );
    let (not_yet, dropped) = (part("Not yet", not_yet), part("Out of touch then", dropped));
    format!("Delivered to {got} of {of}{not_yet}{more}{dropped}{withheld}{}", uncounted(count))
}

/// A count is of this call, which may be only one site's.
fn uncounted(count: &Count) -> &'static str {
    if count.lacks_carrier { ". No carrier answers, so other sites may lack it" } else { "" }
}

fn part(label: &str, names: &[String]) -> String {
    if names.is_empty() { String::new() } else { format!(". {label}: {}", list(names)) }
}

fn subjects(people: &[Somebody]) -> String {
    list(&Vec::from_iter(people.iter().map(|it| it.subject.clone())))
}

pub(super) fn span(seconds: u64) -> String {
    if seconds < 120 { format!("{seconds} s") } else { format!("{} min", seconds / 60) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_of_another_day_has_its_date() {
        assert!(clock("2020-06-15T12:00:00Z".parse().unwrap()).contains(" on 2020-06-1"));
    }

    #[test]
    fn a_text_steers_no_terminal() {
        assert_eq!(
            printable("a\r\nALERT\x1b[2J\u{202e}\tb"),
            "a\u{21b5}ALERT\u{fffd}[2J\u{fffd} b"
        );
    }
}
