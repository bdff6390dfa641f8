//! Which orders a message from another system ends. Messages come in any order, and to several posts.

use std::sync::Arc;

use muster_node::order_source::{is_alike, is_later, is_same};
use muster_node::{Context, HeldOrder, Order};

use super::requests::{can_be_ended, refusal};
use crate::failure::{Failure, Reason};

/// Begins the words of a drill, and its source. So no drill has the name of a real message, or can end one.
pub const EXERCISE: &str = "EXERCISE: ";

#[derive(Default)]
pub(super) struct PassedOn {
    /// Those that are held here.
    pub old: Vec<Arc<Order>>,
    /// The sources that are over, wherever and whenever they come.
    pub withdraws: Vec<String>,
}

impl PassedOn {
    /// For the message `source`, which refers to the messages `names`.
    pub fn of(
        cx: &Context,
        source: &str,
        names: &[String],
        is_cancel: bool,
    ) -> Result<Self, Failure> {
        let shelf = cx.peer.orders();
        if shelf.all().filter_map(|it| it.order.source.as_ref()).any(|it| is_same(it, source)) {
            return Err(Reason::NotPossible.because("that message has been sent already"));
        }
        let named = names.iter().flat_map(|name| held_as(cx, name, source));
        let mut old =
            Vec::from_iter(named.filter(|it| can_be_ended(cx, it)).map(|it| it.order.clone()));
        old.sort_by_key(|it| it.id());
        old.dedup_by_key(|it| it.id());

        let is_drill = source.starts_with(EXERCISE);
        let is_real = |it: &Arc<Order>| it.text.iter().any(|text| !text.starts_with(EXERCISE));
        if is_drill && old.iter().any(is_real) {
            return Err(refusal(cx, "it is an exercise, and would end a real order"));
        }
        let prefix = if is_drill { EXERCISE } else { "" };
        let withdraws = names.iter().map(|name| format!("{prefix}{name}"));
        let withdraws = Vec::from_iter(withdraws.filter(|it| !is_same(it, source)));
        if is_cancel && old.is_empty() && withdraws.iter().all(|it| shelf.is_withdrawn(it)) {
            return Err(refusal(cx, "that order has been cancelled or replaced already"));
        }
        Ok(Self { old, withdraws })
    }
}

/// The orders that the message `by` means by `name`. A reference may have the time wrong, and one to an order of our own has its id.
fn held_as<'a>(cx: &'a Context, name: &str, by: &str) -> Vec<&'a HeldOrder> {
    let shelf = cx.peer.orders();
    let with = |fits: &dyn Fn(&str, &str) -> bool| {
        Vec::from_iter(shelf.all().filter(|held| {
            let source = held.order.source.as_deref().map(|it| it.trim_start_matches(EXERCISE));
            source.is_some_and(|it| fits(it, name))
                || name.split(',').nth(1) == Some(&held.order.id().to_string())
        }))
    };
    match with(&is_same) {
        none if none.is_empty() && !shelf.is_withdrawn(name) => {
            with(&|it, name| is_alike(it, name) && !is_later(it, by))
        }
        same => same,
    }
}
