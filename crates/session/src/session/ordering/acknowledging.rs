//! What one `acknowledge` answers. The person may not have seen what came last, so it is the order
//! that has waited longest, and not even that if an alert has waited longer.

use muster_node::{BranchId, Context, HeldOrder, NoteId, OrderId};

use super::event;
use super::requests::has_id;
use crate::report::OrderChange;
use crate::session::{Session, Subscriber};

impl Session {
    /// Acknowledges the order with this `id`, or the first for the call with this `name`. False if none is due.
    pub(in crate::session) fn acknowledge_order(
        &mut self,
        cx: &mut Context,
        (name, id): (Option<String>, Option<&str>),
        sink: &Subscriber,
    ) -> bool {
        let is_any = name.is_none() || id.is_some();
        let calls = self.meant(cx, name).unwrap_or_default();
        let is_on = |held: &HeldOrder, call: &BranchId| {
            let channel = self.calls.get(call).and_then(|it| it.channel.as_ref());
            held.order.to.is_empty() || channel.is_some_and(|it| held.order.to.contains(it))
        };
        let is_meant = |it: &HeldOrder| is_any || calls.iter().any(|call| is_on(it, call));
        let first =
            cx.peer.orders().all().find(|it| it.is_waiting() && has_id(it, id) && is_meant(it));
        let Some(order) = first.map(|it| it.order.clone()) else { return false };
        // After a restart both are shown at once.
        let earlier = self.ordering.alerts_before.get(&order.id());
        let is_earlier = |alert: &NoteId| earlier.is_none_or(|it| it.contains(alert));
        if id.is_none() && self.waiting_alerts(cx, &calls).iter().any(is_earlier) {
            return false;
        }
        cx.peer.orders_mut().acknowledge(order.id());
        self.once_orders_saved(cx, vec![event(OrderChange::Acknowledged, &order, None)], sink);
        true
    }

    /// That order has just been shown.
    pub(super) fn note_alerts_before(&mut self, cx: &Context, id: OrderId) {
        let alerts = self.waiting_alerts(cx, &Vec::from_iter(self.calls.iter().map(|it| *it.0)));
        let waits = |id: &OrderId| cx.peer.orders().get(*id).is_some_and(HeldOrder::is_waiting);
        self.ordering.alerts_before.insert(id, alerts);
        self.ordering.alerts_before.retain(|id, _| waits(id));
    }

    fn waiting_alerts(&self, cx: &Context, calls: &[BranchId]) -> Vec<NoteId> {
        let notes = calls.iter().flat_map(|it| cx.peer.board().notes(it.call_id()));
        let alerts = notes.filter(|it| it.is_standing_alert() && it.note.author != self.device);
        alerts.filter(|it| !it.is_answered()).map(|it| it.note.id()).collect()
    }
}
