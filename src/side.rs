//! A call beside a frozen one, as events, `status` and the screens tell of it.

use muster_node::{Beside, DeviceId, View};
use serde::{Deserialize, Serialize};

use crate::names::label;
use crate::wording::list;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SideState {
    pub call: String,
    /// False for a regrouped call that is on offer, to which a press moves the person.
    pub side: bool,
    /// The others in it.
    pub members: Vec<String>,
    /// Those of them who have no seat in the person's own call.
    pub outside: Vec<String>,
    /// Whether they hear this microphone already.
    pub heard: bool,
}

impl SideState {
    pub fn new(Beside { view, heard }: &Beside, own: Option<&View>, me: DeviceId) -> Self {
        let others = view.seats.iter().map(|seat| seat.device).filter(|device| *device != me);
        let outside = others.clone().filter(|it| own.is_some_and(|own| own.seat(it).is_none()));
        Self {
            call: view.call().to_string(),
            side: view.charter.side,
            members: others.map(|device| label(view, &device)).collect(),
            outside: outside.map(|device| label(view, &device)).collect(),
            heard: *heard,
        }
    }

    /// Who is in it, and what it takes to be heard there.
    pub fn words(&self) -> String {
        let what = if self.side { "Side call" } else { "Another call" };
        let outside = match &self.outside[..] {
            [] => String::new(),
            all if all == self.members => " They are outside your call.".into(),
            some => format!(" Outside your call: {}.", list(some)),
        };
        let next = match (self.side, self.heard) {
            (true, true) => "They hear you.",
            (true, false) => "You hear them. They hear you from your next press.",
            (false, _) => "You hear them. Your next press moves you there.",
        };
        format!("{what} with {}.{outside} {next}", list(&self.members))
    }
}
