//! Orders, as the screens show them. Each has a card, and one that waits for the person also fills the page.

use muster_session::report::{OrderState, TeamWord};
use muster_session::session::{Glance, NoteRequest};
use muster_session::wording::notes::clock;
use muster_session::wording::orders as words;
use serde::Serialize;

use super::notes::{Card, Choice};
use super::scene::Mood;

/// The most teams that a page lists, worst first, and the most names in each list.
const MAX_TEAMS: usize = 300;
const MAX_NAMES: usize = 60;

#[derive(Clone, Default, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct OrdersScene {
    /// Those that wait for the person, newest first.
    pub waiting: Vec<Card>,
    /// Whether the card may send one.
    pub may_send: bool,
    /// If so, all that stand, newest first.
    pub standing: Vec<StandingOrder>,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct StandingOrder {
    pub id: String,
    pub heading: String,
    pub text: String,
    /// Its channels, or none if it is for everybody.
    pub to: Vec<String>,
    /// Of this device's own.
    pub count: String,
    pub teams: Vec<TeamRow>,
    /// Says so if there are more.
    pub more: String,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct TeamRow {
    pub id: String,
    pub mood: Mood,
    pub detail: String,
}

impl OrdersScene {
    pub fn new(glance: &Glance) -> Self {
        let standing = glance.orders.iter().rev().filter(|it| it.stands());
        Self {
            waiting: standing.clone().filter(|it| !it.acknowledged).map(card).collect(),
            may_send: glance.may_order,
            standing: standing.filter(|_| glance.may_order).map(StandingOrder::new).collect(),
        }
    }
}

impl StandingOrder {
    fn new(held: &OrderState) -> Self {
        let teams = held.count.as_ref().map_or(&[][..], |it| &it.teams);
        let rows = teams.iter().take(MAX_TEAMS).map(|team| TeamRow {
            id: team.channel.clone(),
            mood: match team.state {
                TeamWord::Silent => Mood::Bad,
                TeamWord::Waiting => Mood::Doubtful,
                TeamWord::Answered => Mood::Calm,
                TeamWord::Complete => Mood::Good,
            },
            detail: words::team(team, MAX_NAMES),
        });
        let more = (teams.len() > MAX_TEAMS).then(|| {
            format!("{} more teams stand no worse than the last of these.", teams.len() - MAX_TEAMS)
        });
        Self {
            id: held.order.id.clone(),
            heading: words::heading(&held.order),
            text: held.order.text.clone().unwrap_or_default(),
            to: held.order.to.clone(),
            count: held.count.as_ref().map(|it| words::totals(&it.totals)).unwrap_or_default(),
            teams: rows.collect(),
            more: more.unwrap_or_default(),
        }
    }
}

/// The cards of the orders that wait for the person, and those of the rest, each newest first.
pub fn cards(glance: &Glance) -> (Vec<Card>, Vec<Card>) {
    let shown = glance.orders.iter().rev().filter(|it| !it.cleared).map(card);
    shown.partition(|card| card.mood == Mood::Bad)
}

fn card(held: &OrderState) -> Card {
    let (order, id) = (&held.order, Some(held.order.id.clone()));
    let (text, at) = (order.text.clone().unwrap_or_default(), clock(order.time));
    let to = words::addressees(&order.to);
    let from = format!("ORDER from {} to {to}, {at}", words::sender(order));
    let text = if held.disowned { format!("{}\n{text}", words::DISOWNED) } else { text };
    let (mood, headline, detail, choice) = match (words::ending(held), &held.count) {
        (Some(ending), _) => {
            let headline = format!("The order of {at} is over. {ending}");
            (Mood::Calm, headline, format!("It was: {text}"), Some(("OK", NoteRequest::Clear(id))))
        }
        (None, Some(count)) => {
            let mood = if count.totals.complete { Mood::Good } else { Mood::Doubtful };
            let detail = format!("{text}\n{}", words::totals(&count.totals));
            (mood, format!("Your ORDER to {to}, {at}"), detail, None)
        }
        (None, None) if held.acknowledged => {
            (Mood::Doubtful, from, text, held.disowned.then_some(("Clear", NoteRequest::Clear(id))))
        }
        (None, None) => {
            (Mood::Bad, from, text, Some(("Acknowledge", NoteRequest::Acknowledge(id))))
        }
    };
    let choices = Vec::from_iter(choice.map(|(verb, request)| Choice { verb, request }));
    Card { id: order.id.clone(), call: String::new(), mood, headline, detail, choices }
}
