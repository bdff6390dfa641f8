//! All that a screen shows, in the words that it shows. Every string is plain text.

use muster_node::BranchId;
use muster_session::failure::Failure;
use muster_session::names::{label_of, sort};
use muster_session::network::OtherVersion;
use muster_session::report::{CallState, MotionReport, Report};
use muster_session::session::{Glance, NoteRequest};
use muster_session::wording::{self, LostLine, sentence, without_commands};
pub use muster_session::wording::{Banner, Mood};
use serde::Serialize;

use super::button::Button;
use super::call_scene::{CallScene, title};
use super::desk::{self, Desk, RingScene};
use super::notes::{Card, Choice, NotesScene};
use super::orders::{self, OrdersScene};

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Scene {
    pub me: String,
    pub button: Button,
    /// Who else has lately made an urgent press, in any call.
    pub alarm: Option<String>,
    pub notes: NotesScene,
    pub orders: OrdersScene,
    /// Whether the card may see the board.
    pub may_watch: bool,
    /// Only with a card.
    pub desk: Option<Desk>,
    pub ring: Option<RingScene>,
    /// Only while there is no call, and the peer could take one.
    pub standby: Option<Banner>,
    pub calls: Vec<CallScene>,
    /// Whether a page should have its microphone and loudspeaker going.
    pub sound: bool,
    pub notices: Vec<String>,
    /// Once the peer is in no call: why. No scene follows this one.
    pub ending: Option<Banner>,
}

impl Scene {
    /// `speaking` holds the ids of those who make a sound; with no decoder, every frame counts.
    /// The button talks on the `group` of calls, the chosen one first. `faults` are the first notices.
    pub fn new(
        glance: &Glance,
        button: Button,
        group: &[BranchId],
        speaking: Option<&[String]>,
        mut faults: Vec<String>,
    ) -> Self {
        let chosen = group.first().copied();
        let call = |(id, state): &(BranchId, CallState)| {
            CallScene::new(glance, *id, state, &button, chosen, speaking)
        };
        let calls: Vec<_> = glance.calls.iter().map(call).collect();
        let desk = Desk::new(glance, &calls, group, button.is_live());
        faults.splice(..0, wording::board::alarmed(&glance.alarmed_teams));
        let unwritable = glance.calls.iter().any(|(_, call)| !call.writable);
        faults.extend(unwritable.then(|| wording::UNWRITABLE.to_owned()));
        let mut tiles = desk.iter().flat_map(|desk| &desk.channels);
        if let Some(tile) = tiles.find(|tile| tile.chosen && tile.level.muted) {
            faults.push(format!("{} is muted, so you will not hear an answer.", tile.name));
        }
        faults.extend(glance.is_ending.then(|| "Hanging up.".to_owned()));
        faults.extend(warnings(glance, chosen));
        faults.extend(OtherVersion::warning(&glance.other_versions));
        faults.extend(glance.news.iter().filter_map(|report| news(report, glance)));
        faults.extend(wording::board::watched(&glance.watched_by));
        let mut notes = NotesScene::new(glance);
        let (waiting, others) = orders::cards(glance);
        let alarms = notes.cards.iter().take_while(|it| it.mood == Mood::Bad).count();
        notes.cards.splice(alarms..alarms, others);
        notes.cards.splice(..0, waiting);
        notes.cards.extend(lost(glance));
        Self {
            me: glance.name.clone(),
            alarm: alarm(&calls, glance),
            notes,
            orders: OrdersScene::new(glance),
            may_watch: glance.may_watch,
            ring: glance.ring.as_ref().map(|ring| RingScene::new(ring, button.urgent)),
            button,
            standby: (calls.is_empty() && !glance.is_ending)
                .then(|| desk::standby(desk.as_ref(), glance)),
            desk,
            calls,
            sound: true,
            notices: faults.iter().map(|text| without_commands(text)).collect(),
            ending: None,
        }
    }

    pub fn ending(failure: Option<&Failure>) -> Self {
        let ending = match failure {
            Some(why) => {
                Banner::new(Mood::Bad, "Not in the call", without_commands(&sentence(&why.message)))
            }
            None => Banner::new(Mood::Calm, "Hung up", "Your microphone is off."),
        };
        Self {
            me: String::new(),
            button: Button::without_call(),
            alarm: None,
            notes: NotesScene::default(),
            orders: OrdersScene::default(),
            may_watch: false,
            desk: None,
            ring: None,
            standby: None,
            calls: Vec::new(),
            sound: false,
            notices: Vec::new(),
            ending: Some(ending),
        }
    }
}

/// What must stay in sight when the peer has gone, and its screens with it.
#[derive(Default)]
pub struct LastWords {
    /// The alerts that stand, and the orders that wait for the person.
    pub alerts: Vec<String>,
    /// What a hang-up has left behind.
    pub unsent: Vec<String>,
}

impl LastWords {
    pub fn new(glance: &Glance) -> Self {
        let cards = orders::cards(glance).0.into_iter().chain(NotesScene::new(glance).cards);
        let alerts = cards.filter(|it| it.mood == Mood::Bad);
        let alerts = alerts.map(|it| format!("Last shown: {}. {}", it.headline, it.detail));
        let unsent = glance.news.iter().filter(|it| matches!(***it, Report::Unsent { .. }));
        Self {
            alerts: alerts.map(|it| wording::notes::printable(&it)).collect(),
            unsent: unsent.filter_map(|it| news(it, glance)).collect(),
        }
    }
}

/// One notice for each warning, however many calls have it. The chosen call comes first.
fn warnings(glance: &Glance, chosen: Option<BranchId>) -> impl Iterator<Item = String> {
    let mut calls = Vec::from_iter(&glance.calls);
    sort(&mut calls, |(_, call)| &call.view.call_name);
    calls.sort_by_key(|(id, _)| Some(*id) != chosen);
    let mut warnings = Vec::<(String, Vec<String>)>::new();
    for (_, call) in calls {
        for warning in call.warnings() {
            match warnings.iter_mut().find(|(known, _)| *known == warning) {
                Some((_, titles)) => titles.push(title(call)),
                None => warnings.push((warning, vec![title(call)])),
            }
        }
    }
    warnings.into_iter().map(|(warning, titles)| match &titles[..] {
        [first, rest @ ..] if rest.len() > 3 => {
            format!("{first} and {} other calls: {warning}", rest.len())
        }
        _ => format!("{}: {warning}", titles.join(", ")),
    })
}

fn lost(glance: &Glance) -> impl Iterator<Item = Card> {
    let lines = wording::all_lost(glance.calls.iter().map(|it| &it.1), &glance.lost_carriers);
    lines.into_iter().map(|LostLine { headline, detail, ids }| Card {
        // A tap that was meant for fewer clears nobody.
        id: String::from_iter(ids.iter().map(|it| format!("{it:.12}"))),
        call: String::new(),
        mood: Mood::Doubtful,
        headline,
        detail,
        choices: vec![Choice { verb: "Clear", request: NoteRequest::ClearLost(ids) }],
    })
}

fn alarm(calls: &[CallScene], glance: &Glance) -> Option<String> {
    let names = Vec::from_iter(calls.iter().zip(&glance.calls).flat_map(|(call, (_, state))| {
        let place = if calls.len() > 1 { format!(" on {}", call.name) } else { String::new() };
        let seated = call.people.iter().filter(|person| state.view.devices.contains(&person.id));
        let urgent = seated.filter(|person| person.urgent && !person.me);
        let names = urgent.map(|person| &person.cited).chain(&state.urgent_unseated);
        names.map(move |name| format!("{name}{place}"))
    }));
    (!names.is_empty()).then(|| format!("URGENT: {}", names.join(", ")))
}

/// It names people and calls as the lists do.
fn news(report: &Report, glance: &Glance) -> Option<String> {
    match report {
        Report::Ended { why: Some(why), call, call_name, .. } => {
            let listed = glance.calls.iter().map(|it| &it.1.view).filter(|it| it.call != *call);
            let names = listed.map(|it| it.call_name.as_str()).chain([call_name.as_str()]);
            let call = match call_name.is_empty() {
                true => "a call".into(),
                false => label_of(names, call_name, call),
            };
            Some(format!("Out of {call}: {}.", why.message))
        }
        Report::Poll(poll) => {
            let call = glance.calls.iter().find(|(_, call)| call.view.call == poll.call)?;
            let (who, call) = (&poll.subject, title(&call.1));
            let motion = match poll.motion {
                MotionReport::Admit => format!("let {who} into {call}"),
                MotionReport::Expel => format!("expel {who} from {call}"),
            };
            poll.carried.map(|_| format!("The vote to {motion} {}.", wording::outcome(poll)))
        }
        // It has a card of its own.
        Report::Doubted(_) => None,
        _ => wording::Narrator::default().tell(report),
    }
}
