//! Reports of orders, and of who has acknowledged them.

use std::sync::Arc;

use jiff::Timestamp;
use muster_node::{Answer, Order, OrderCount, TeamState};
use serde::{Deserialize, Serialize};

/// The team of those who are on none. A channel's name is in upper case, so none has this one.
const NO_CHANNEL: &str = "No channel";

/// What its sender has signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderReport {
    pub id: String,
    /// A cancel has none.
    pub text: Option<String>,
    /// With none, it is for everybody.
    pub to: Vec<String>,
    pub name: String,
    pub callsign: String,
    pub device: String,
    /// By its sender's clock.
    pub time: Timestamp,
    pub has_voice: bool,
    /// The id of the order that it replaces or cancels.
    pub ends: Option<String>,
    /// The sender, identifier and time of the CAP message that it was made from.
    pub source: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderChange {
    Given,
    /// By the person at this device.
    Acknowledged,
    Cancelled,
    Replaced,
    /// Its sender's card is revoked.
    Disowned,
}

/// An order that is for this device's person, or from them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderState {
    #[serde(flatten)]
    pub order: OrderReport,
    pub mine: bool,
    pub acknowledged: bool,
    /// Whether the person has put it away.
    pub cleared: bool,
    pub disowned: bool,
    /// What has cancelled or replaced it.
    pub ended_by: Option<OrderReport>,
    /// Of this device's own, unless that was over before the peer last started.
    pub count: Option<Arc<OrderCountReport>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderCountReport {
    #[serde(flatten)]
    pub totals: OrderTotals,
    /// Those in most need of attention come first.
    pub teams: Vec<TeamReport>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderTotals {
    /// Whether everybody whom it is for has acknowledged it, and every guest.
    pub complete: bool,
    pub acknowledged: usize,
    /// The people whom the teams that were heard from have listed.
    pub listed: usize,
    pub teams_heard: usize,
    pub teams_silent: usize,
    /// How many of those that were heard from have card holders whom they do not list.
    pub teams_short: usize,
    /// False if the card has no list of the teams, so that any number may be silent.
    pub knows_teams: bool,
    /// False if it does not say who is on them, so that no count is complete.
    pub knows_people: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TeamReport {
    pub channel: String,
    pub state: TeamWord,
    pub acknowledged: Vec<Respondent>,
    /// Their devices have it.
    pub not_acknowledged: Vec<Respondent>,
    /// Theirs are not known to.
    pub not_reached: Vec<Respondent>,
    /// How many more it lists, whose names have yet to come.
    pub unnamed: usize,
    /// At least so many have a card for it, and are in none of those lists.
    pub not_on_air: usize,
}

/// See [`TeamState`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TeamWord {
    Silent,
    Waiting,
    Answered,
    Complete,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Respondent {
    pub name: String,
    /// The first 16 digits.
    pub device: String,
}

impl OrderReport {
    pub fn of(order: &Order) -> Self {
        Self {
            id: order.id().to_string(),
            text: order.text.clone(),
            to: order.to.iter().map(ToString::to_string).collect(),
            name: order.warrant.name.to_string(),
            callsign: order.warrant.callsign.to_string(),
            device: order.sender().to_string(),
            time: Timestamp::from_second(order.stamp).unwrap_or_default(),
            has_voice: order.voice.is_some(),
            ends: order.ends.first().map(ToString::to_string),
            source: order.source.clone(),
        }
    }
}

impl OrderState {
    pub fn stands(&self) -> bool {
        self.ended_by.is_none()
    }
}

impl From<OrderCount> for OrderCountReport {
    fn from(count: OrderCount) -> Self {
        let teams = Vec::from_iter(count.teams.iter().map(|team| {
            let those = |are: fn(Answer) -> bool| {
                let people = team.people.iter().filter(|it| are(it.2));
                Vec::from_iter(people.map(|(who, name, _)| Respondent {
                    name: name.to_string(),
                    device: who.to_string(),
                }))
            };
            TeamReport {
                channel: team.channel.as_ref().map_or(NO_CHANNEL.into(), ToString::to_string),
                state: match team.state {
                    TeamState::Silent => TeamWord::Silent,
                    TeamState::Waiting => TeamWord::Waiting,
                    TeamState::Answered => TeamWord::Answered,
                    TeamState::Complete => TeamWord::Complete,
                },
                acknowledged: those(Answer::is_acknowledged),
                not_acknowledged: those(|it| it == Answer::Has),
                not_reached: those(|it| it == Answer::Lacks),
                unnamed: team.unnamed,
                not_on_air: team.unseen,
            }
        }));
        let heard = teams.iter().filter(|it| it.state != TeamWord::Silent);
        let totals = OrderTotals {
            complete: count.is_complete(),
            acknowledged: count.acknowledged,
            listed: count.listed,
            teams_heard: heard.clone().count(),
            teams_silent: teams.len() - heard.clone().count(),
            teams_short: heard.filter(|it| it.not_on_air > 0).count(),
            knows_teams: count.knows_teams,
            knows_people: count.knows_people,
        };
        Self { totals, teams }
    }
}
