//! The lines that orders stand for. They are made here alone, from the shelf, whether an order has just
//! come or a crash has kept it from the log. An order is of no one call, so they have a net of their own.
//!
//! An audit makes the line of an order or of its end again from its proof. Nobody signs an acknowledgement or a count.

use data_encoding::BASE64;
use jiff::Timestamp;
use muster_base::wire;
use muster_node::{BranchId, DeviceId, HeldOrder, Order, OrgId, Shelf};
use muster_session::report::{AlertChange, OrderCountReport, OrderReport};
use muster_session::wording::orders::{sender, shortfall};
use serde::{Deserialize, Serialize};

use super::{LogEntry, LogLine, Provenance, Speaker, call_name, files};

/// Stands for the call of every order.
pub const ORDERS: BranchId = BranchId([0xff; 16]);
/// About the most bytes in the words of one count.
const COUNT_ROOM: usize = 20_000;

/// An order as it was signed, and the same of what has ended it.
type Proof = (Vec<u8>, Option<Vec<u8>>);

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
    let mut facts = vec![signed(&held.order, None)];
    if held.is_acknowledged && held.order.sender() != me {
        let mut line = OrderLine::of(&held.order);
        line.note.by_device = Some(me.to_string());
        let (state, by) = (AlertChange::Acknowledged, Some(name.to_owned()));
        facts.push(LogEntry::Order { state, by, line, proof: None });
    }
    facts.extend(held.ended_by.as_deref().map(|end| signed(&held.order, Some(end))));
    facts
}

/// The organisation that gave its sender the right, if a line that bears a proof says what was signed.
pub fn authority(line: &LogLine) -> Option<OrgId> {
    let (order, end): Proof = wire::decode(&BASE64.decode(line.entry.proof()?.as_bytes()).ok()?)?;
    let organisation = Order::organisation_in(&order)?;
    let order = Order::read(&order, organisation).filter(|it| it.text.is_some())?;
    let end = match end {
        Some(end) => Some(Order::read(&end, organisation).filter(|it| it.is_end_of(&order))?),
        None => None,
    };
    let mut fact = line.entry.clone();
    if let LogEntry::Order { line, .. } = &mut fact {
        (line.note.recovered, line.note.own) = Default::default();
    }
    let is_same = files::text(&fact) == files::text(&signed(&order, end.as_ref()));
    (is_same && line.call == ORDERS.to_string()).then_some(organisation)
}

/// The fact of an order, or of its `end`.
fn signed(order: &Order, end: Option<&Order>) -> LogEntry {
    let proof: Proof = (order.signed(), end.map(Order::signed));
    let (mut line, end) = (OrderLine::of(order), end.map(OrderReport::of));
    if let Some(end) = &end {
        (line.note.sent, line.note.last) =
            (Some(end.time), end.text.is_some().then(|| end.id.clone()));
    }
    let state = if end.is_some() { AlertChange::Cancelled } else { AlertChange::Raised };
    let proof = Some(BASE64.encode(&wire::encode(&proof)));
    LogEntry::Order { state, by: end.as_ref().map(sender), line, proof }
}

/// The lines of every order that has been shown, for a log that may have lost them.
pub fn recovered(shelf: &Shelf, me: (DeviceId, &str)) -> Vec<(BranchId, LogEntry)> {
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

/// Whether an order `to` these channels is for the call of this name.
pub fn is_for(to: &[String], name: &str) -> bool {
    to.is_empty() || to.iter().any(|it| it == name)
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
