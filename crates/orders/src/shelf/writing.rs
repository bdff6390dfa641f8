//! This device's own orders and cancels.

use std::sync::Arc;

use muster_org::{Card, Right};

use super::{HeldOrder, Shelf};
use crate::order::{Lineage, MAX_STANDING, OrderContent, hash_of_voice};
use crate::serials::{Serial, Serials};
use crate::{Draft, MAX_VOICE, Order, OrderError, OrderId};

impl Shelf {
    /// Signs an order or a cancel. `salt` is random.
    pub fn write(
        &mut self,
        card: &Card,
        draft: Draft,
        salt: [u8; 8],
    ) -> Result<Arc<Order>, OrderError> {
        let warrant = card.warrant().filter(|_| card.may(Right::Orders));
        let warrant = warrant.ok_or(OrderError::NoRight)?.clone();
        let Draft { text, to, voice, ends, withdraws, source, stamp } = draft;
        let is_ours = |it: &&HeldOrder| it.order.warrant.organisation == card.organisation();
        let find = |id: &OrderId| self.get(*id).filter(is_ours).ok_or(OrderError::NoSuchOrder);
        let ended: Vec<_> = ends.iter().map(find).collect::<Result<_, _>>()?;
        let standing = self.live().filter(is_ours).filter(|it| it.stands()).map(|it| it.order.id());
        let follows = Vec::from_iter(standing.filter(|id| !ends.contains(id)));
        if text.is_some() && follows.len() >= MAX_STANDING {
            return Err(OrderError::TooMany);
        } else if voice.as_ref().is_some_and(|it| it.len() > MAX_VOICE) {
            return Err(OrderError::TooLong);
        } else if source.as_ref().is_some_and(|it| self.is_withdrawn(it) || withdraws.contains(it))
        {
            return Err(OrderError::Withdrawn);
        }
        let names = ended.iter().flat_map(|it| it.names_to_end());
        let mut over =
            Serials::from_iter(names.chain(withdraws.iter().map(|it| Serial::of_source(it))));
        if !over.is_empty() {
            over = self.cancels.carry_on(self.me, over, &ends);
        }
        let serial = self.next_serial.unwrap_or_else(|| Serial::first(&(self.me, salt)));
        let thread = ended.first().map_or(serial, |it| it.order.thread());
        let lineage = text.is_some().then_some(Lineage { serial, thread, follows });
        let hash = voice.as_deref().map(hash_of_voice);
        let content =
            OrderContent { warrant, stamp, salt, text, watch: None, to, voice: hash, ends, source };
        let order = self.take(Order::sign_with(card.identity(), content, lineage, over)?);
        self.next_serial = Some(if order.is_cancel() { serial } else { serial.next() });
        self.note_unsent(&order);
        voice.inspect(|voice| _ = self.take_voice(order.id(), voice));
        self.show(|_| false);
        Ok(order)
    }

    /// Whether the message that another system calls so has been cancelled or replaced, as far as is known here.
    pub fn is_withdrawn(&self, source: &str) -> bool {
        self.cancels.has_ended(Serial::of_source(source))
    }
}

impl HeldOrder {
    /// What its cancel is to name. A replacement of release 0.8 carries no cancel that could go on without it.
    fn names_to_end(&self) -> impl Iterator<Item = Serial> {
        let is_lone = self.order.as_cancel().is_none() && !self.is_disowned;
        let replaced = self.order.ends.iter().filter(move |_| is_lone);
        self.order.names().chain(replaced.map(|id| Serial::of_id(*id)))
    }
}
