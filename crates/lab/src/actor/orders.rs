//! The person who gives, cancels and acknowledges orders, and watches their count.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{
    Answer, Draft, HeldOrder, MAX_VOICE, OrderCount, OrderId, OrderNews, Peer, TeamState, Time, Who,
};

use super::Actor;
use crate::cards;
use crate::record::orders::{OrderMemo, Reply, Standing, digits};
use crate::record::{CallIndex, Sink};
use crate::scenario::OrderErrand;

/// After a look at the count, the next waits this long for each of its lines.
const LOOK_GAP: Duration = Duration::from_micros(50);

/// What the record has of the counts of the person's own orders.
#[derive(Default)]
pub(super) struct CountWatch {
    replies: BTreeMap<(OrderId, CallIndex, Who), Reply>,
    teams: BTreeMap<(OrderId, CallIndex), Standing>,
    /// The orders that it holds, shown or not.
    held: Vec<OrderId>,
    changed: Vec<OrderId>,
    rests_until: Time,
}

impl<S: Sink> Actor<S> {
    pub(super) fn note_saved_orders(&mut self, now: Time, peer: &Peer) {
        for held in peer.orders().all().filter(|it| it.is_shown) {
            let (id, acknowledged) = (held.order.id(), held.is_acknowledged);
            self.recorder.order(
                now,
                id,
                OrderMemo::Restored { stands: held.stands(), acknowledged },
            );
            self.counts.changed.extend((held.order.sender() == self.device).then_some(id));
        }
    }

    pub(super) fn run_order_errand(&mut self, now: Time, peer: &mut Peer, errand: OrderErrand) {
        let standing = peer.orders().all().rfind(|it| it.stands()).map(|it| it.order.id());
        let (draft, only) = match errand {
            OrderErrand::Acknowledge => return self.acknowledge_orders(now, peer),
            OrderErrand::Cancel => {
                (Draft { ends: Vec::from_iter(standing), ..Draft::default() }, None)
            }
            OrderErrand::Give { only, has_voice, replaces } => {
                let draft = Draft {
                    text: Some("Evacuate now, by the north bridge. Meet at the school.".into()),
                    to: only.into_iter().map(cards::channel).collect(),
                    voice: has_voice.then(|| vec![7; MAX_VOICE]),
                    ends: Vec::from_iter(standing.filter(|_| replaces)),
                    ..Draft::default()
                };
                (draft, only)
            }
        };
        let ends = draft.ends.first().copied();
        if let Ok(order) = peer.write_order(draft) {
            for id in [order.id()].into_iter().chain(order.as_cancel().map(|it| it.id())) {
                self.recorder.order(now, id, OrderMemo::Wrote { only, ends });
            }
        }
    }

    fn acknowledge_orders(&mut self, now: Time, peer: &mut Peer) {
        let waiting = peer.orders().all().filter(|it| it.is_waiting()).map(|it| it.order.id());
        for id in Vec::from_iter(waiting) {
            peer.orders_mut().acknowledge(id);
            self.recorder.order(now, id, OrderMemo::Acknowledged);
        }
    }

    pub(super) fn handle_order_news(&mut self, now: Time, peer: &Peer, news: &OrderNews) {
        match news {
            OrderNews::Came(order) => self.recorder.order(now, order.id(), OrderMemo::Shown),
            OrderNews::Over(order, _) => self.recorder.order(now, order.id(), OrderMemo::Over),
            OrderNews::Counted(order) if !self.counts.changed.contains(&order.id()) => {
                self.counts.changed.push(order.id())
            }
            _ => {}
        }
        self.watch_orders(now, peer);
    }

    /// Records each order that the device has come to hold, and what has changed in the counts.
    pub(super) fn watch_orders(&mut self, now: Time, peer: &Peer) {
        let papers = peer.orders().all().map(|it| &it.order).chain(peer.orders().cancels());
        for id in papers.map(|it| it.id()) {
            if !self.counts.held.contains(&id) {
                self.counts.held.push(id);
                self.recorder.order(now, id, OrderMemo::Held);
            }
        }
        if now >= self.counts.rests_until {
            let changed = std::mem::take(&mut self.counts.changed);
            for held in changed.into_iter().filter_map(|id| peer.orders().get(id)) {
                self.record_count(now, peer, held);
            }
        }
    }

    fn record_count(&mut self, now: Time, peer: &Peer, held: &HeldOrder) {
        let count = OrderCount::of(held, peer.roll());
        let id = held.order.id();
        for team in &count.teams {
            let Some(call) = team.channel.as_ref().and_then(cards::call_of) else { continue };
            for (who, _, answer) in &team.people {
                let reply = match answer {
                    Answer::Lacks => Reply::Lacks,
                    Answer::Has | Answer::Unattended => Reply::Has,
                    Answer::Acknowledged => Reply::Acknowledged,
                };
                if self.counts.replies.insert((id, call, *who), reply) != Some(reply) {
                    self.recorder.order(now, id, OrderMemo::Counted(call, digits(who), reply));
                }
            }
            let standing = match team.state {
                TeamState::Silent => Standing::Silent,
                TeamState::Waiting => Standing::Waiting,
                TeamState::Answered => Standing::Answered,
                TeamState::Complete => Standing::Complete,
            };
            if self.counts.teams.insert((id, call), standing) != Some(standing) {
                self.recorder.order(now, id, OrderMemo::Team(call, standing));
            }
        }
        if count.is_complete() {
            self.recorder.order(now, id, OrderMemo::Complete);
        }
        self.counts.rests_until = now + LOOK_GAP * count.listed as u32;
    }
}
