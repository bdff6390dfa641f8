//! This device's own watch. It is always the same paper, so it needs no cancel: to stop, the device offers no route.

use muster_base::Time;
use muster_org::{Card, Right};

use super::{HeldOrder, Shelf};
use crate::order::OrderContent;
use crate::{Order, OrderError, OrderId, PostKey, Posts, Pulse};

impl Shelf {
    /// Begins to watch, or stops. Summaries are sealed for `key`.
    pub fn set_watching(
        &mut self,
        card: &Card,
        key: [u8; 32],
        is_on: bool,
    ) -> Result<(), OrderError> {
        let warrant = card.warrant().filter(|_| card.may(Right::Watch));
        let (warrant, watch) = (warrant.ok_or(OrderError::NoWatch)?.clone(), Some(key));
        let (stamp, salt, text, to, voice, ends, source) = Default::default();
        let content = OrderContent { warrant, stamp, salt, text, watch, to, voice, ends, source };
        let paper = Order::sign(card.identity(), content, None)?;
        let id = paper.id();
        if is_on && self.get(id).is_none() {
            self.take(paper);
        }
        // An earlier card of this device's had another warrant.
        for held in self
            .held
            .iter_mut()
            .filter(|it| it.order.watch.is_some() && it.order.sender() == self.me)
        {
            (held.is_cleared, held.posts) = (!is_on || held.order.id() != id, Posts::default());
        }
        self.note_change(None);
        Ok(())
    }

    /// Ends this device's watch, which takes no right.
    pub fn end_watch(&mut self) {
        while let Some(held) =
            self.own_watch().map(|it| it.order.id()).and_then(|id| self.get_mut(id))
        {
            (held.is_cleared, held.posts) = (true, Posts::default());
            self.note_change(None);
        }
    }

    /// This device's watch, while that goes on.
    pub fn own_watch(&self) -> Option<&HeldOrder> {
        self.all()
            .find(|it| it.order.watch.is_some() && it.order.sender() == self.me && it.is_answered())
    }

    /// Lets go of another's watch, whose sender has long been out of reach. It comes back with a route.
    pub(crate) fn drop_watch(&mut self, id: OrderId) {
        self.held.retain(|it| it.order.id() != id);
        self.note_change(None);
    }

    /// Takes a sealed summary for that watch, or the last one again, and whether it is urgent.
    pub fn post(
        &mut self,
        now: Time,
        watch: OrderId,
        key: PostKey,
        sealed: (Vec<u8>, bool),
        pulse: Pulse,
    ) {
        if let Some(held) = self.get_mut(watch) {
            held.posts.post(now, key, sealed, pulse);
        }
    }
}
