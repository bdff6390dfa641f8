//! Alerts, texts, roll calls and transmissions, as the screens show them.

use std::cmp::Reverse;

use muster_session::report::{
    CallState, NotesState, Somebody, StandingState, TextState, TransmissionReport,
};
use muster_session::session::{Glance, NoteRequest};
use muster_session::wording::notes as words;
use serde::Serialize;

use super::call_scene::title;
use super::scene::Mood;

/// So many of a call's unread texts have a card each. They are the newest, since nobody may be there to
/// put the old ones away.
const TEXT_CARDS: usize = 3;
/// The rank of those cards.
const TEXT: u8 = 4;

#[derive(Clone, Default, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct NotesScene {
    /// What stays up whatever else is open, the gravest first.
    pub cards: Vec<Card>,
    /// One for each call.
    pub boards: Vec<BoardScene>,
    /// Whose they are. A page keeps drafts only for as long as this stays.
    pub device: String,
    /// If this device's own alert stands: whether it is on the disk.
    pub raised: Option<bool>,
    /// Whether this device sends its position, and that in words.
    pub sharing: bool,
    pub position: String,
    /// Whether a page should ask its browser for the position.
    pub wants_fix: bool,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Card {
    pub id: String,
    pub call: String,
    pub mood: Mood,
    pub headline: String,
    pub detail: String,
    /// The likeliest first.
    pub choices: Vec<Choice>,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Choice {
    pub verb: &'static str,
    pub request: NoteRequest,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct BoardScene {
    pub call: String,
    pub origin: String,
    pub name: String,
    /// Oldest first.
    pub texts: Vec<TextRow>,
    pub unread: usize,
    /// Says so if there are earlier ones.
    pub earlier: Option<String>,
    /// Newest first.
    pub talks: Vec<TalkRow>,
    /// How this device's roll call stands, if it has one.
    pub roll: Option<String>,
    /// Who has not answered it, and their last contact.
    pub missing: Vec<Row>,
    /// The same for its alert.
    pub unaware: Vec<Row>,
    pub places: Vec<Row>,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Row {
    pub id: String,
    pub who: String,
    pub detail: String,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct TextRow {
    #[serde(flatten)]
    pub row: Row,
    pub text: String,
    pub mine: bool,
    pub read: bool,
    /// Whether there are members who were away, to send it to.
    pub again: bool,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct TalkRow {
    #[serde(flatten)]
    pub row: Row,
    pub number: u32,
    pub mine: bool,
    pub playing: bool,
}

impl NotesScene {
    pub fn new(glance: &Glance) -> Self {
        let calls = || glance.calls.iter().map(|(_, call)| call);
        let several = glance.calls.len() > 1;
        // A rung call is named after the other person, whom its cards name already.
        let place = |call: &CallState| (several && !call.rung).then(|| title(call));
        let listed = calls().map(|it| (&it.view.call, place(it), &it.notes));
        let others =
            glance.other_notes.iter().map(|it| (&it.call, Some(it.call_name.clone()), &it.notes));
        let all = listed.chain(others);
        let own = all.clone().flat_map(|(.., notes)| &notes.alerts).filter(|alert| alert.mine);
        let raised = own.map(|alert| alert.saved).max();
        let mut cards =
            Vec::from_iter(all.flat_map(|(call, title, notes)| cards(call, title, notes)));
        // A sender's clock has no say in which text is the newest.
        let arrival = |card: &Card| glance.unanswered.iter().rposition(|id| *id == card.id);
        cards.sort_by_cached_key(|(rank, card)| {
            (*rank, Reverse((*rank == TEXT).then(|| arrival(card))))
        });
        Self {
            cards: cards.into_iter().map(|(_, card)| card).collect(),
            boards: calls().map(board).collect(),
            device: glance.device.clone(),
            raised,
            sharing: glance.sharing.on,
            position: words::sharing(&glance.sharing),
            wants_fix: glance.sharing.on && glance.sharing.gpsd.is_none(),
        }
    }
}

/// The cards of one call, each with its rank.
fn cards(call: &str, title: Option<String>, notes: &NotesState) -> Vec<(u8, Card)> {
    let NotesState { alerts, roll_calls, texts, missed_talk, transmissions, .. } = notes;
    let title = title.unwrap_or_default();
    let on = if title.is_empty() { String::new() } else { format!(" on {title}") };
    // A rung call that is over still has the other person's name.
    let of = |who: &Somebody| who.subject.clone() + if who.name == title { "" } else { &on };
    let mut cards = Vec::new();
    let mut add =
        |rank, id: &str, mood, (headline, detail), choices: Vec<(&'static str, NoteRequest)>| {
            let choices =
                choices.into_iter().map(|(verb, request)| Choice { verb, request }).collect();
            let (id, call) = (id.to_owned(), call.to_owned());
            cards.push((rank, Card { id, call, mood, headline, detail, choices }));
        };
    for alert in alerts {
        let (id, at) = (Some(alert.id.clone()), words::clock(alert.time));
        let whose = if alert.mine {
            format!("Your ALERT{on}")
        } else {
            format!("ALERT from {}", of(&alert.who))
        };
        let (rank, choice) = match alert {
            StandingState { mine: true, .. } => {
                (1, Some(("Cancel alert", NoteRequest::CancelAlert)))
            }
            StandingState { answered: false, .. } => {
                (0, Some(("Acknowledge", NoteRequest::Acknowledge(id))))
            }
            _ => (3, alert.sender_gone.then_some(("Clear", NoteRequest::Clear(id)))),
        };
        let text = (format!("{whose}, {at}"), words::alert(alert));
        add(rank, &alert.id, Mood::Bad, text, Vec::from_iter(choice));
    }
    if let Some(id) = &notes.unsent_cancel {
        let detail = "You had hung up, so nobody has its cancel. Join again, or have somebody there clear it.";
        let text = (format!("Your alert still stands{on}"), detail.into());
        add(1, id, Mood::Doubtful, text, vec![("OK", NoteRequest::Clear(Some(id.clone())))]);
    }
    for roll in roll_calls.iter().filter(|it| !it.mine && !it.answered) {
        let text = (format!("Roll call by {}", of(&roll.who)), words::roll_call(roll));
        let answer = NoteRequest::AnswerRollCall(Some(roll.id.clone()));
        add(2, &roll.id, Mood::Doubtful, text, vec![("I am here", answer)]);
    }
    let unread = Vec::from_iter(texts.iter().filter(|text| !text.read));
    for (earlier, text) in unread.into_iter().enumerate().rev().take(TEXT_CARDS) {
        let TextState { id, text, who, time, .. } = text;
        let more = if earlier > 0 { format!(" ({earlier} more)") } else { String::new() };
        let headline = format!("Text from {}, {}{more}", of(who), words::clock(*time));
        add(
            TEXT,
            id,
            Mood::Calm,
            (headline, text.clone()),
            vec![("OK", NoteRequest::Read(id.clone()))],
        );
    }
    let is_due = |it: &&TextState| {
        it.count.iter().flat_map(|it| &it.dropped).any(|name| it.away.contains(name))
    };
    let mut lacked = texts.iter().filter(|text| text.is_pressing);
    if let Some(text) = lacked.clone().find(is_due).or(lacked.next_back()) {
        let id = Some(text.id.clone());
        let choices = match is_due(&text) {
            true => vec![
                ("Send it now", NoteRequest::TextAgain(id.clone())),
                ("No need", NoteRequest::Clear(id)),
            ],
            false => vec![("OK", NoteRequest::Clear(id))],
        };
        let headline = format!("Not everybody has your text{on}, {}", words::clock(text.time));
        add(
            5,
            &text.id,
            Mood::Doubtful,
            (headline, format!("{}.", words::receipts(text))),
            choices,
        );
    }
    for talk in last_words(transmissions).filter(|talk| !talk.missed_by.is_empty()) {
        let choices = vec![
            ("Say it again", NoteRequest::SayAgain(Some(talk.number))),
            ("No need", NoteRequest::LetBe(talk.number)),
        ];
        let text = (format!("Not heard by all{on}"), words::not_heard(talk));
        add(5, &talk.number.to_string(), Mood::Doubtful, text, choices);
    }
    for talk in missed_talk {
        let clear = NoteRequest::Clear(Some(talk.id.clone()));
        add(
            6,
            &talk.id,
            Mood::Doubtful,
            (format!("You missed talk{on}"), words::missed(talk)),
            vec![("OK", clear)],
        );
    }
    cards
}

/// This device's last transmission, and those that it has followed too closely to take their place.
fn last_words(all: &[TransmissionReport]) -> impl Iterator<Item = &TransmissionReport> {
    /// For so many seconds after a press, its speaker may not have seen who missed it.
    const UNSEEN: f64 = 5.0;
    let own = all.iter().rev().filter(|talk| talk.mine);
    let last = own.clone().next();
    own.take_while(move |talk| {
        last.is_some_and(|it| {
            it.time.duration_since(talk.time).as_secs_f64() < talk.seconds + UNSEEN
        })
    })
}

fn board(call: &CallState) -> BoardScene {
    let notes = &call.notes;
    let roll = notes.roll_calls.iter().find(|roll| roll.mine);
    let row = |id: &String, who: &muster_session::report::Somebody, detail| Row {
        id: id.clone(),
        who: who.subject.clone(),
        detail,
    };
    let text = |it: &TextState| {
        let at = words::clock(it.time);
        let detail = if it.mine { format!("{at} \u{b7} {}", words::receipts(it)) } else { at };
        TextRow {
            row: row(&it.id, &it.who, detail),
            text: it.text.clone(),
            mine: it.mine,
            read: it.read,
            again: !it.away.is_empty(),
        }
    };
    let talk = |it: &TransmissionReport| {
        let urgent = if it.urgent { " \u{b7} URGENT" } else { "" };
        let missed =
            (!it.missed_by.is_empty()).then(|| format!(" \u{b7} missed by {}", it.missed_by.len()));
        let detail = format!(
            "{} \u{b7} {:.0} s{urgent}{}",
            words::exact(it.time),
            it.seconds.ceil(),
            missed.unwrap_or_default()
        );
        let playing = notes.replaying == Some(it.number);
        TalkRow {
            row: row(&it.number.to_string(), &it.who, detail),
            number: it.number,
            mine: it.mine,
            playing,
        }
    };
    let missing = |of: Option<&StandingState>| {
        let lines = of.into_iter().flat_map(|it| &it.unanswered);
        lines.map(|it| row(&it.who.device, &it.who, words::contact(it))).collect()
    };
    let places = notes.positions.iter().map(|it| row(&it.who.device, &it.who, words::fix(it)));
    BoardScene {
        call: call.view.call.clone(),
        origin: call.origin.clone(),
        name: title(call),
        texts: notes.texts.iter().map(text).collect(),
        unread: notes.texts.iter().filter(|text| !text.read).count(),
        earlier: (notes.earlier_texts > 0)
            .then(|| format!("{} more are in the log.", notes.earlier_texts)),
        talks: notes.transmissions.iter().rev().map(talk).collect(),
        roll: roll
            .map(|it| format!("Called at {}. {}", words::clock(it.time), words::roll_call(it))),
        missing: missing(roll),
        unaware: missing(notes.alerts.iter().find(|alert| alert.mine)),
        places: places.collect(),
    }
}
