//! Sending, cancelling, acknowledging and listing orders. A command ends once the disk has what it did.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_node::{Channel, Context, Draft, HeldOrder, OrderError, OrderId, Right, Time};
use serde::{Deserialize, Serialize};

use super::passing_on::PassedOn;
use super::{ending, event};
use crate::failure::{Failure, Reason};
use crate::report::{OrderChange, Report};
use crate::session::saving::{Reply, Then};
use crate::session::{Session, Subscriber};

/// How long `order` waits for the first answers.
const ANSWERS: Duration = Duration::from_millis(1_500);

/// An order is named by the start of its id, or by its [source](NewOrder::source). An empty list means the
/// only order that stands. What has a source itself ends all that it names, held or not.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum OrderRequest {
    Send(NewOrder),
    Cancel { names: Vec<String>, source: Option<String> },
    List,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields = nullable))]
#[serde(default)]
pub struct NewOrder {
    pub text: String,
    /// An empty list is for everybody. With no list it is for whom the order that it replaces was.
    #[cfg_attr(feature = "typescript", ts(as = "Option<Vec<String>>"))]
    pub to: Option<Vec<Channel>>,
    /// From [`muster_voice::Clip::pack`].
    pub voice: Option<Vec<u8>>,
    /// The names of the order that it replaces.
    pub replaces: Option<Vec<String>>,
    /// What another system called it.
    pub source: Option<String>,
}

/// An `order` that is saved, and waits for the first answers.
pub(super) struct OrderWaiter {
    id: OrderId,
    until: Time,
    sink: Subscriber,
}

impl Session {
    pub(in crate::session) fn serve_order(
        &mut self,
        cx: &mut Context,
        request: OrderRequest,
        mut sink: Subscriber,
    ) -> Result<(), Failure> {
        let (names, to, draft) = match request {
            OrderRequest::List => {
                sink.send(Report::Orders { orders: self.order_states(cx) });
                return Ok(());
            }
            _ if !cx.peer.card().is_some_and(|it| it.may(Right::Orders)) => {
                return Err(OrderError::NoRight.into());
            }
            OrderRequest::Cancel { names, source } => {
                (Some(names), Some(Vec::new()), Draft { source, ..Draft::default() })
            }
            OrderRequest::Send(NewOrder { text, to, voice, replaces, source }) => {
                to.iter().flatten().try_for_each(|channel| check_channel(cx, channel))?;
                let text = Some(text.trim().to_owned());
                (replaces, to, Draft { text, voice, source, ..Draft::default() })
            }
        };
        // A message that is over by now still ends what it names.
        let source = draft.source.clone();
        let (to, draft) = match source.as_ref().is_some_and(|it| cx.peer.orders().is_withdrawn(it))
        {
            true => (Some(Vec::new()), Draft::default()),
            false => (to, draft),
        };
        let PassedOn { old, withdraws } = match (&source, names) {
            (Some(source), names) => {
                PassedOn::of(cx, source, &names.unwrap_or_default(), draft.text.is_none())?
            }
            (None, Some(names)) => {
                PassedOn { old: vec![pick(cx, &names)?.order.clone()], withdraws: Vec::new() }
            }
            (None, None) => PassedOn::default(),
        };
        let inherited = || old.first().map(|it| it.to.clone()).unwrap_or_default();
        let to = to.map_or_else(inherited, BTreeSet::from_iter);
        let ends = Vec::from_iter(old.iter().map(|it| it.id()));
        let unheld = (old.is_empty() && draft.text.is_none())
            .then(|| Report::OrderWithdrawn { sources: withdraws.clone() });
        let order =
            cx.peer.write_order(Draft { to, ends, withdraws, stamp: self.stamp(), ..draft })?;
        let given = order.text.is_some().then(|| event(OrderChange::Given, &order, None));
        let then = if given.is_some() {
            Then::Answers(order.id(), cx.now + ANSWERS)
        } else {
            Then::Nothing
        };
        let reports =
            old.iter().map(|old| ending(old, &order)).chain(unheld).chain(given).collect();
        self.audience.reply(Reply::new(cx.peer.save_orders(), reports, &sink).then(then));
        Ok(())
    }

    /// Puts away the order with this id, or all that are over or disowned. False if there is none.
    pub(in crate::session) fn clear_orders(
        &mut self,
        cx: &mut Context,
        id: Option<&str>,
        sink: &Subscriber,
    ) -> bool {
        let is_due = |it: &&HeldOrder| {
            !it.is_cleared && has_id(it, id) && (id.is_some() || !it.stands() || it.is_disowned)
        };
        let due = Vec::from_iter(cx.peer.orders().all().filter(is_due).map(|it| it.order.id()));
        let cleared = due.into_iter().filter(|id| cx.peer.orders_mut().clear(*id)).count();
        if cleared > 0 {
            self.once_orders_saved(cx, Vec::new(), sink);
        }
        cleared > 0
    }

    pub(in crate::session) fn once_orders_saved(
        &mut self,
        cx: &mut Context,
        reports: Vec<Report>,
        sink: &Subscriber,
    ) {
        self.audience.reply(Reply::new(cx.peer.save_orders(), reports, sink));
    }

    pub(in crate::session) fn await_answers(&mut self, id: OrderId, until: Time, sink: Subscriber) {
        self.ordering.waiters.push(OrderWaiter { id, until, sink });
    }

    /// Lets go of the commands that have had their answers. Gives when the next is due.
    pub(in crate::session) fn release_orders(&mut self, cx: &Context) -> Option<Time> {
        for mut waiter in self.ordering.waiters.extract_if(.., |it| it.until <= cx.now) {
            if let Some(kept) = self.ordering.counts.get(&waiter.id) {
                let (id, totals) = (waiter.id.to_string(), kept.report.totals.clone());
                waiter.sink.send(Report::OrderCount { id, totals });
            }
        }
        self.ordering.waiters.iter().map(|it| it.until).min()
    }
}

pub(super) fn has_id(held: &HeldOrder, id: Option<&str>) -> bool {
    id.is_none_or(|id| held.order.id().to_string() == id)
}

/// A slip of the pen would leave a team without the order.
fn check_channel(cx: &Context, channel: &Channel) -> Result<(), Failure> {
    let is_own = cx.peer.card().is_some_and(|it| it.channels().contains(channel));
    let is_heard = || cx.peer.orders().all().any(|it| it.tally.has_heard_from(channel));
    match cx.peer.roll() {
        roll if roll.knows_teams && !(is_own || roll.teams.contains_key(channel) || is_heard()) => Err(Reason::NotPossible.because(
            format!("this card knows no channel {channel}: check the name, or send the order to everybody"),
        )),
        _ => Ok(()),
    }
}

/// One that is over here may still stand elsewhere, if whoever ended it is revoked. Only then can it be named.
pub(super) fn can_be_ended(cx: &Context, held: &HeldOrder) -> bool {
    let is_void = held.ended_by.iter().any(|it| cx.peer.out(&it.sender()).is_some());
    held.stands() || held.order.text.is_some() && is_void
}

fn pick<'a>(cx: &'a Context, names: &[String]) -> Result<&'a HeldOrder, Failure> {
    let shelf = cx.peer.orders();
    let is_open = |held: &&HeldOrder| held.stands() || can_be_ended(cx, held) && !names.is_empty();
    let is_named = |held: &&HeldOrder| {
        let id = held.order.id().to_string();
        let fits = |name: &String| {
            let digits = name.trim_start_matches('#').to_lowercase();
            digits.len() >= 4 && id.starts_with(&digits) || held.order.source.as_ref() == Some(name)
        };
        names.is_empty() || names.iter().any(fits)
    };
    let problem = match Vec::from_iter(shelf.all().filter(is_open).filter(is_named))[..] {
        [only] => return Ok(only),
        [] if shelf.all().filter(|_| !names.is_empty()).any(|it| is_named(&it)) => {
            "that order has been cancelled or replaced already"
        }
        [] if names.is_empty() => "no order stands",
        [] => "this device holds no such order",
        _ => "that could be several, so give its id",
    };
    Err(refusal(cx, problem))
}

/// The `problem`, with the orders that stand.
pub(super) fn refusal(cx: &Context, problem: &str) -> Failure {
    let shelf = cx.peer.orders();
    let line = |it: &HeldOrder| {
        format!("\n  {:.6} {:.60?}", it.order.id(), it.order.text.as_deref().unwrap_or_default())
    };
    let standing = String::from_iter(shelf.all().filter(|it| it.stands()).map(line));
    let more = if standing.is_empty() { "" } else { ". These stand:" };
    Reason::NotPossible.because(format!("{problem}{more}{standing}"))
}

impl From<OrderError> for Failure {
    fn from(error: OrderError) -> Self {
        Reason::NotPossible.because(error)
    }
}
