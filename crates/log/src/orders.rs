//! The lines that orders stand for. They are made here alone, from the shelf, whether an order has just
//! come or a crash has kept it from the log. An order is of no one call, so they have a net of their own.

use jiff::Timestamp;
use muster_node::{CallId, DeviceId, HeldOrder, Order, Shelf};
use muster_session::report::{AlertChange, OrderCountReport, OrderReport};
use muster_session::wording::orders::{sender, shortfall};
use serde::{Deserialize, Serialize};

use super::{LogEntry, Provenance, Speaker, call_name};

/// Stands for the call of every order.
pub const ORDERS: CallId = CallId([0xff; 16]);
/// About the most bytes in the words of one count.
const COUNT_ROOM: usize = 20_000;

/// What every line of one order has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderLine {
    pub device: String,
    pub callsign: String,
    pub speaker: Speaker,
    /// Its channels. With none it is for everybody.
    pub to: Vec<String>,
    pub text: String,
    #[serde(flatten)]
    pub note: Provenance,
}

/// All that has become of an order on the device `me`, in order.
pub fn facts(held: &HeldOrder, (me, name): (DeviceId, &str)) -> Vec<LogEntry> {
    let line = OrderLine::of(&held.order);
    let fact =
        |state, by, note| LogEntry::Order { state, by, line: OrderLine { note, ..line.clone() } };
    let mut facts = vec![fact(AlertChange::Raised, None, line.note.clone())];
    if held.is_acknowledged && held.order.sender() != me {
        let note = Provenance { by_device: Some(me.to_string()), ..line.note.clone() };
        facts.push(fact(AlertChange::Acknowledged, Some(name.to_owned()), note));
    }
    if let Some(by) = held.ended_by.as_deref().map(OrderReport::of) {
        let last = by.text.is_some().then(|| by.id.clone());
        let note = Provenance { sent: Some(by.time), last, ..line.note.clone() };
        facts.push(fact(AlertChange::Cancelled, Some(sender(&by)), note));
    }
    facts
}

/// The lines of every order that has been shown, for a log that may have lost them.
pub fn recovered(shelf: &Shelf, me: (DeviceId, &str)) -> Vec<(CallId, LogEntry)> {
    let facts = shelf.all().filter(|it| it.is_shown).flat_map(|held| facts(held, me));
    let late = |mut fact| {
        if let LogEntry::Order { line, .. } = &mut fact {
            (line.note.recovered, line.note.own) = (true, line.device == me.0.to_string());
        }
        (ORDERS, fact)
    };
    facts.map(late).collect()
}

pub fn count(order: &Order, count: &OrderCountReport) -> LogEntry {
    LogEntry::OrderCount {
        line: OrderLine { text: shortfall(count, COUNT_ROOM), ..OrderLine::of(order) },
    }
}

/// What a row says of an order, after its sender and its channels.
pub fn words(state: Option<AlertChange>, note: &Provenance, text: &str, by: &str) -> String {
    let id = note.id.as_deref().unwrap_or_default();
    match state {
        None => format!("ORDER #{id:.6}, count: {text}"),
        Some(AlertChange::Raised) => format!("ORDER #{id:.6}: {text}"),
        Some(AlertChange::Acknowledged) => format!("ORDER #{id:.6} acknowledged by {by}"),
        Some(AlertChange::Cancelled) => match &note.last {
            Some(new) => format!("ORDER #{id:.6} replaced with #{new:.6} by {by}"),
            None => format!("ORDER #{id:.6} cancelled by {by}"),
        },
    }
}

/// All of its channels, or the word for everybody.
pub fn addressees(to: &[String]) -> String {
    if to.is_empty() { "Everybody".into() } else { to.join(", ") }
}

impl OrderLine {
    fn of(order: &Order) -> Self {
        let OrderReport { id, text, to, callsign, device, .. } = OrderReport::of(order);
        let (name, call_name) = (order.warrant.name.clone(), call_name("Orders"));
        let sent = Timestamp::from_second(order.stamp).ok();
        Self {
            device,
            callsign,
            speaker: Speaker { name, call_name, tagged: false, guest: false },
            to,
            text: text.unwrap_or_default(),
            note: Provenance { id: Some(id), sent, ..Provenance::default() },
        }
    }
}
