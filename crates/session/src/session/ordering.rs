//! Orders to the whole organisation, as the person meets them: the news, the count and the log.

mod acknowledging;
mod passing_on;
mod recording;
mod requests;
mod sounding;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use muster_node::{
    CallStatus, Context, DeviceId, HeldOrder, NoteId, Order, OrderCount, OrderId, OrderNews, Time,
};

pub use self::passing_on::EXERCISE;
use self::requests::OrderWaiter;
pub use self::requests::{NewOrder, OrderRequest};
use self::sounding::Sounding;
use super::Session;
use crate::report::{OrderChange, OrderCountReport, OrderReport, OrderState, Report};

/// How often a count is made afresh. That of a large organisation takes some milliseconds.
const RECOUNT: Duration = Duration::from_millis(500);
/// A count waits no longer for a disk that does not answer.
const HUNG: Duration = Duration::from_secs(5);
/// How soon a count that has changed is logged: at first, and once that wait has doubled often enough.
const LOG_AFTER: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];

/// What the session keeps beside the peer's shelf.
#[derive(Default)]
pub struct Ordering {
    counts: BTreeMap<OrderId, KeptCount>,
    /// What came before there was anybody to tell.
    early: Vec<OrderNews>,
    has_begun: bool,
    /// For each order that waits, the alerts that waited when it came.
    alerts_before: BTreeMap<OrderId, Vec<NoteId>>,
    /// The devices that were out at the last look.
    revoked: BTreeSet<DeviceId>,
    waiters: Vec<OrderWaiter>,
    sounding: Sounding,
    /// Those whose voice the recorder has been given.
    recorded: BTreeSet<OrderId>,
}

/// The count of one of this device's own.
struct KeptCount {
    report: Arc<OrderCountReport>,
    made_at: Time,
    is_stale: bool,
    /// A later one, which is shown once the disk has the answers that it counts.
    unsaved: Option<(u64, Arc<OrderCountReport>)>,
    /// When it is next logged if it has changed, and the wait after that.
    log_at: Option<Time>,
    log_after: Duration,
}

impl Session {
    pub(super) fn handle_order(&mut self, cx: &mut Context, news: OrderNews) {
        if !self.ordering.has_begun {
            return self.ordering.early.push(news);
        }
        let report = match &news {
            OrderNews::Saved(_) => return self.next_review = Some(cx.now),
            OrderNews::Counted(order) => {
                self.ordering.counts.entry(order.id()).and_modify(|it| it.is_stale = true);
                return self.next_review = self.next_review.min(Some(cx.now + RECOUNT));
            }
            OrderNews::Came(order) => {
                self.note_alerts_before(cx, order.id());
                event(OrderChange::Given, order, None)
            }
            OrderNews::Acknowledged(order) => event(OrderChange::Acknowledged, order, None),
            OrderNews::Disowned(order) => event(OrderChange::Disowned, order, None),
            OrderNews::Over(order, by) => ending(order, by),
        };
        self.next_review = Some(cx.now);
        self.ordering.sounding.handle_news(self.sound.as_deref(), &news, self.device);
        self.log.iter_mut().for_each(|log| log.handle_order(cx.peer, &news));
        self.audience.announce(report);
    }

    /// Counts, logs and sounds. Gives when it is next due.
    pub(super) fn review_orders(
        &mut self,
        cx: &mut Context,
        statuses: &[CallStatus],
    ) -> Option<Time> {
        if !std::mem::replace(&mut self.ordering.has_begun, true) {
            let early = std::mem::take(&mut self.ordering.early);
            // The last life may have ended before it told of one.
            let is_told =
                |id| early.iter().any(|it| matches!(it, OrderNews::Came(it) if it.id() == id));
            for held in
                cx.peer.orders().all().filter(|it| it.is_waiting() && !is_told(it.order.id()))
            {
                let (state, order) = (OrderChange::Given, OrderReport::of(&held.order));
                self.audience.announce(Report::Order { state, order, by: None, again: true });
            }
            early.into_iter().for_each(|news| self.handle_order(cx, news));
        }
        if !self.ordering.counts.is_empty() && self.ordering.revoked != cx.peer.roll().revoked {
            self.ordering.revoked.clone_from(&cx.peer.roll().revoked);
            self.recount_orders(cx);
        }
        let shelf = cx.peer.orders();
        self.ordering.counts.retain(|id, _| shelf.get(*id).is_some());
        let me = self.device;
        let own = shelf.all().filter(|it| it.is_shown && it.order.sender() == me);
        let counts = own.filter_map(|held| self.review_count(cx, held)).min();
        self.record_orders(cx);
        let sounds = self.sound_orders(cx, statuses);
        if self.has_unsaved_counts() {
            cx.peer.save_orders();
        }
        [counts, sounds].into_iter().flatten().min()
    }

    /// Other people are expected now. What is over keeps its count.
    pub(super) fn recount_orders(&mut self, cx: &Context) {
        for (id, kept) in &mut self.ordering.counts {
            kept.is_stale |= cx.peer.orders().get(*id).is_some_and(HeldOrder::stands);
        }
    }

    fn review_count(&mut self, cx: &Context, held: &HeldOrder) -> Option<Time> {
        let (now, id) = (cx.now, held.order.id());
        // One that ended in an earlier life would be counted against teams that it never had. The log has its count.
        if !held.stands() && !self.ordering.counts.contains_key(&id) {
            return None;
        }
        let kept = self.ordering.counts.entry(id).or_insert_with(|| KeptCount {
            report: count(cx, held),
            made_at: now,
            is_stale: false,
            unsaved: None,
            log_at: Some(now + LOG_AFTER[0]),
            log_after: LOG_AFTER[0],
        });
        let is_last = !held.stands() || self.is_stopping;
        if kept.is_stale && kept.unsaved.is_none() && (is_last || now >= kept.made_at + RECOUNT) {
            (kept.made_at, kept.is_stale) = (now, false);
            kept.unsaved = Some((cx.peer.orders().edition(), count(cx, held)));
        }
        // A disk that fails cannot hold that up, and its person is told of it.
        let is_due = |it: &mut (u64, _)| {
            cx.peer.orders().has_saved(it.0).is_some() || now >= kept.made_at + HUNG
        };
        if let Some((_, report)) = kept.unsaved.take_if(is_due) {
            kept.report = report;
            kept.log_at.get_or_insert(now + kept.log_after);
            let (id, totals) = (id.to_string(), kept.report.totals.clone());
            self.audience.announce(Report::OrderCount { id, totals });
        }
        if kept.log_at.take_if(|at| is_last || kept.report.totals.complete || now >= *at).is_some()
        {
            kept.log_after = (kept.log_after * 2).min(LOG_AFTER[1]);
            self.log.iter_mut().for_each(|log| log.handle_order_count(&held.order, &kept.report));
        }
        let wait =
            if kept.unsaved.is_some() { Some(HUNG) } else { kept.is_stale.then_some(RECOUNT) };
        kept.log_at.into_iter().chain(wait.map(|it| kept.made_at + it)).min()
    }

    /// Whether a count waits for the disk, before it is shown and logged.
    pub(super) fn has_unsaved_counts(&self) -> bool {
        self.ordering.counts.values().any(|it| it.unsaved.is_some())
    }

    /// The orders that are for the person or from them, oldest first. Counts are half a second old at most.
    pub(super) fn order_states(&self, cx: &Context) -> Vec<OrderState> {
        let state = |held: &HeldOrder| {
            let (mine, kept) =
                (held.order.sender() == self.device, self.ordering.counts.get(&held.order.id()));
            let kept = kept.map(|it| it.report.clone());
            OrderState {
                order: OrderReport::of(&held.order),
                mine,
                acknowledged: held.is_acknowledged,
                cleared: held.is_cleared,
                disowned: held.is_disowned,
                ended_by: held.ended_by.as_deref().map(OrderReport::of),
                count: kept.or_else(|| (mine && held.stands()).then(|| count(cx, held))),
            }
        };
        cx.peer.orders().all().filter(|it| it.is_shown).map(state).collect()
    }
}

fn count(cx: &Context, held: &HeldOrder) -> Arc<OrderCountReport> {
    Arc::new(OrderCount::of(held, cx.peer.roll()).into())
}

fn event(state: OrderChange, order: &Order, by: Option<&Order>) -> Report {
    let by = by.map(|it| Box::new(OrderReport::of(it)));
    Report::Order { state, order: OrderReport::of(order), by, again: false }
}

fn ending(order: &Order, by: &Order) -> Report {
    let state = if by.text.is_some() { OrderChange::Replaced } else { OrderChange::Cancelled };
    event(state, order, Some(by))
}
