//! What would be lost with this device's disk.

use std::sync::Arc;

use muster_org::{OrgId, Who};

use super::Shelf;
use crate::letter::OrderWord;
use crate::{Answer, Order, OrderId};

impl Shelf {
    /// This device's orders and cancels that no other is known to hold, and others' orders whose acknowledgement has yet to leave it.
    pub fn unsent(&self) -> impl Iterator<Item = &Arc<Order>> {
        let held = self.live().filter(|it| it.stands() && it.is_unsent).map(|it| &it.order);
        held.chain(self.cancels.unsent.iter().filter_map(|id| self.cancels.offer(*id)))
    }

    /// This device has just signed it.
    pub(super) fn note_unsent(&mut self, paper: &Order) {
        self.get_mut(paper.id()).into_iter().for_each(|it| it.is_unsent = true);
        let cancel = paper.as_cancel().map(|it| it.id()).or(paper.is_cancel().then(|| paper.id()));
        self.cancels.unsent.extend(cancel);
    }

    /// A neighbour says that it holds that paper.
    pub(crate) fn note_held(&mut self, id: OrderId) {
        let me = self.me;
        let own = self.get_mut(id).filter(|it| it.is_unsent && it.order.sender() == me);
        let order = own.map(|it| (it.is_unsent = false, it.order.clone()).1);
        let cancel = order.as_ref().and_then(|it| it.as_cancel()).map_or(id, |it| it.id());
        if self.cancels.unsent.remove(&cancel) || order.is_some() {
            self.note_change(None);
        }
    }

    /// A neighbour holds all the cancels of that organisation which are passed on from here.
    pub(crate) fn note_cancels_held(&mut self, organisation: OrgId) {
        let unsent =
            self.unsent().filter(|it| it.is_cancel() && it.warrant.organisation == organisation);
        Vec::from_iter(unsent.map(|it| it.id())).into_iter().for_each(|id| self.note_held(id));
    }

    /// A neighbour has confirmed that word of ours.
    pub(crate) fn note_taken(&mut self, word: &OrderWord) {
        let (me, answer) = (self.me, Answer::Acknowledged);
        let id = match word {
            OrderWord::Holds(id, holding) if holding.answer == Some(answer) => id,
            OrderWord::Lines(id, it)
                if it.lines.iter().any(|it| (it.0, it.1) == (Who::of(&me), answer)) =>
            {
                id
            }
            _ => return,
        };
        if let Some(held) = self.get_mut(*id).filter(|it| it.is_unsent && it.order.sender() != me) {
            held.is_unsent = false;
            self.note_change(None);
        }
    }
}
