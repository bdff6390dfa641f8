//! The orders that one device holds, and what its person has done about them.
//!
//! A cancel is passed on as an order is, so that a newcomer is not alarmed by somebody who has missed it.
//! Those are kept apart, and nothing is ever refused for want of room.

mod cancels;
mod page;
mod saving;
#[cfg(test)]
mod tests;
mod unsent;
mod watching;
mod writing;

use std::collections::VecDeque;
use std::sync::Arc;

use muster_base::DeviceId;
use muster_org::Warrant;
use serde::{Deserialize, Serialize};

use self::cancels::Cancels;
pub use self::page::PAGE_VERSION;
use self::saving::Saving;
use crate::order::hash_of_voice;
use crate::serials::Serial;
use crate::{Order, OrderId, Posts, Tally};

/// How many that are not passed on are kept whole.
const MAX_PAST: usize = 32;

/// One device's orders.
pub struct Shelf {
    me: DeviceId,
    /// In the order in which they were given, or else in which they came.
    held: Vec<HeldOrder>,
    cancels: Cancels,
    /// That of its next order, once it has given one in this life.
    next_serial: Option<Serial>,
    news: VecDeque<OrderNews>,
    saving: Saving,
    /// Rises with each change that a neighbour might be told of.
    revision: u64,
}

/// An order or a watch, and how it stands here.
#[derive(Serialize, Deserialize)]
pub struct HeldOrder {
    /// It.
    pub order: Arc<Order>,
    /// Its voice, once that has come, and while it stands.
    pub voice: Option<Arc<[u8]>>,
    /// Whether it is for the person here, or from them. Any other is only passed on.
    pub is_shown: bool,
    /// Whether they have acknowledged it, as its sender has by sending it.
    pub is_acknowledged: bool,
    /// Whether they have put it away. Of their own watch, that stops it.
    pub is_cleared: bool,
    /// Whether its sender is revoked. It is not passed on then, but only its cancel or the person takes it down.
    pub is_disowned: bool,
    /// Whether no other device is known to have it, if it is this one's, or else to have its acknowledgement.
    pub is_unsent: bool,
    /// What has cancelled or replaced it.
    pub ended_by: Option<Arc<Order>>,
    /// At its sender, all that is known of who has it. Elsewhere, what is on its way there.
    #[serde(skip)]
    pub tally: Tally,
    /// The same for a watch.
    #[serde(skip)]
    pub posts: Posts,
}

/// What has become of an order that [is shown](HeldOrder::is_shown).
#[derive(Clone, Debug)]
pub enum OrderNews {
    /// It is to be shown.
    Came(Arc<Order>),
    /// The person here has acknowledged it.
    Acknowledged(Arc<Order>),
    /// Its sender is revoked.
    Disowned(Arc<Order>),
    /// The second has cancelled or replaced it.
    Over(Arc<Order>, Arc<Order>),
    /// It is this device's, and more is known of who has it.
    Counted(Arc<Order>),
    /// The disk has taken a write, or has refused it.
    Saved(bool),
}

impl HeldOrder {
    /// Whether it has words, and nothing has ended it.
    pub fn stands(&self) -> bool {
        self.order.text.is_some() && self.ended_by.is_none()
    }

    /// Whether it is passed on.
    pub(crate) fn is_live(&self) -> bool {
        self.ended_by.is_none() && !self.is_disowned
    }

    /// Whether answers to it go to its sender.
    pub(crate) fn is_answered(&self) -> bool {
        self.is_live() && (self.stands() || self.order.watch.is_some() && !self.is_cleared)
    }

    /// Whether it waits for the person here.
    pub fn is_waiting(&self) -> bool {
        self.stands() && self.is_shown && !self.is_acknowledged
    }
}

impl Shelf {
    /// The empty shelf of this device.
    pub fn new(me: DeviceId) -> Self {
        let (held, cancels, next_serial, news, saving, revision) = Default::default();
        Self { me, held, cancels, next_serial, news, saving, revision }
    }

    /// Its orders and watches, oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &HeldOrder> + Clone {
        self.held.iter()
    }

    /// The one with this id.
    pub fn get(&self, id: OrderId) -> Option<&HeldOrder> {
        self.held.iter().find(|it| it.order.id() == id)
    }

    /// The cancels that it holds, with those that replacements carry.
    pub fn cancels(&self) -> impl Iterator<Item = &Arc<Order>> {
        self.cancels.papers()
    }

    /// Whether it holds nothing at all.
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.cancels().next().is_none()
    }

    /// The person has acknowledged it. False if it did not wait for that.
    pub fn acknowledge(&mut self, id: OrderId) -> bool {
        let Some(held) = self.get_mut(id).filter(|it| it.is_waiting()) else { return false };
        (held.is_acknowledged, held.is_unsent) = (true, true);
        let news = OrderNews::Acknowledged(held.order.clone());
        self.note_change(Some(news));
        true
    }

    /// The person has put it away. False if it is not shown, or still waits for them.
    pub fn clear(&mut self, id: OrderId) -> bool {
        let held = self.get_mut(id).filter(|it| it.is_shown && !it.is_waiting());
        let is_there = held.map(|it| it.is_cleared = true).is_some();
        self.note_change(None);
        is_there
    }

    /// The next thing to tell the person.
    pub fn poll_news(&mut self) -> Option<OrderNews> {
        self.news.pop_front()
    }

    pub(crate) fn me(&self) -> DeviceId {
        self.me
    }

    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn live(&self) -> impl Iterator<Item = &HeldOrder> {
        self.held.iter().filter(|it| it.is_live())
    }

    pub(crate) fn ledger(&self) -> &Cancels {
        &self.cancels
    }

    /// That paper, if it is passed on.
    pub(crate) fn offer(&self, id: OrderId) -> Option<&Arc<Order>> {
        self.get(id).filter(|it| it.is_live()).map(|it| &it.order).or(self.cancels.offer(id))
    }

    pub(crate) fn wants(&self, id: OrderId) -> bool {
        self.get(id).is_none() && !self.cancels.has(id)
    }

    /// Takes one that it [wants](Self::wants). It may turn out to be over.
    pub(crate) fn take(&mut self, order: Order) -> Arc<Order> {
        let order = Arc::new(order);
        let end = self.cancels.end_of(&order).map(|(paper, is_void)| (paper.clone(), is_void));
        let mut is_news = self.take_ends(&order, end.is_none());
        // What only a revoked card has ended is kept, so that it can be cancelled again.
        if !order.is_cancel() && end.as_ref().is_none_or(|(_, is_void)| *is_void) {
            let is_later = |it: &HeldOrder| it.order.follows().contains(&order.id());
            let at = self.held.iter().position(is_later).filter(|_| end.is_none());
            let held = HeldOrder {
                order: order.clone(),
                voice: None,
                is_shown: false,
                is_acknowledged: order.sender() == self.me,
                // A device that is given its own watch back has not been asked to watch.
                is_cleared: order.watch.is_some() && order.sender() == self.me,
                is_disowned: false,
                is_unsent: false,
                ended_by: end.map(|(paper, _)| paper),
                tally: Tally::default(),
                posts: Posts::default(),
            };
            self.held.insert(at.unwrap_or(self.held.len()), held);
            is_news = true;
        }
        if is_news {
            self.release_cancels();
            let is_past =
                |it: &HeldOrder| !it.is_live() && (!it.stands() || !it.is_shown || it.is_cleared);
            let spare = self.held.iter().filter(|it| is_past(it)).count().saturating_sub(MAX_PAST);
            self.held.extract_if(.., |it| is_past(it)).take(spare).for_each(drop);
            self.note_change(None);
        }
        order
    }

    /// Ends what `paper` says is over, and remembers that. True if any of it is news.
    fn take_ends(&mut self, paper: &Arc<Order>, is_good: bool) -> bool {
        let carried = paper.as_cancel().map(Arc::new);
        let is_news = match &carried {
            Some(cancel) => self.cancels.insert(cancel.clone(), Some(paper.id())),
            None if paper.is_cancel() => self.cancels.insert(paper.clone(), None),
            None => {
                self.cancels.inherited.extend(&paper.ends);
                !paper.ends.is_empty()
            }
        };
        for held in self.held.iter_mut().filter(|it| it.stands() && paper.is_end_of(&it.order)) {
            let is_replaced = is_good && paper.succeeds(&held.order);
            let end = carried.as_ref().filter(|_| !is_replaced).unwrap_or(paper);
            (held.ended_by, held.voice) = (Some(end.clone()), None);
            held.is_cleared |= held.order.sender() == self.me && end.sender() == self.me;
            let news = OrderNews::Over(held.order.clone(), end.clone());
            self.news.extend(held.is_shown.then_some(news));
        }
        is_news
    }

    fn release_cancels(&mut self) {
        let stands = |id| self.held.iter().any(|it| it.order.id() == id && it.stands());
        self.cancels.release(stands);
    }

    /// False if it is not the voice of that order.
    pub(crate) fn take_voice(&mut self, id: OrderId, voice: &[u8]) -> bool {
        let held = self.get_mut(id).filter(|it| it.order.voice == Some(hash_of_voice(voice)));
        let is_taken = held.map(|it| it.voice = Some(voice.into())).is_some();
        self.note_change(None);
        is_taken
    }

    /// Shows each order that is ours or `is_meant` for the person. It takes the place of what it replaces.
    pub(crate) fn show(&mut self, is_meant: impl Fn(&Order) -> bool) {
        let me = self.me;
        let is_due = |it: &&mut HeldOrder| {
            it.is_live()
                && it.stands()
                && !it.is_shown
                && (it.order.sender() == me || is_meant(&it.order))
        };
        while let Some(held) = self.held.iter_mut().find(is_due) {
            held.is_shown = true;
            let order = held.order.clone();
            let over = self.held.iter_mut().filter(|it| !it.stands());
            over.filter(|it| order.succeeds(&it.order)).for_each(|it| it.is_cleared = true);
            self.note_change(Some(OrderNews::Came(order)));
        }
    }

    /// Follows the standing of those who have signed its orders and watches, as far as `is_out` can tell that.
    pub(crate) fn disown(&mut self, is_out: impl Fn(&Warrant) -> Option<bool>) {
        let is_due = |it: &&mut HeldOrder| {
            it.ended_by.is_none() && is_out(&it.order.warrant) == Some(!it.is_disowned)
        };
        while let Some(held) = self.held.iter_mut().find(is_due) {
            held.is_disowned = !held.is_disowned;
            held.is_cleared &= held.order.watch.is_some();
            let is_told = held.is_shown && held.is_disowned;
            let news = is_told.then(|| OrderNews::Disowned(held.order.clone()));
            self.note_change(news);
        }
    }

    /// The same for its cancels.
    pub(crate) fn disown_cancels(&mut self, is_out: impl Fn(&Warrant) -> Option<bool>) {
        if self.cancels.disown(is_out) {
            self.note_change(None);
        }
    }

    /// Lets `add` add to the tally of an order that stands. It says whether it has.
    pub(crate) fn count(&mut self, id: OrderId, add: impl FnOnce(&mut Tally) -> bool) {
        let me = self.me;
        let Some(held) = self.get_mut(id).filter(|it| it.stands()) else { return };
        if add(&mut held.tally) && held.order.sender() == me {
            let order = held.order.clone();
            self.news.push_back(OrderNews::Counted(order));
            self.saving.note_count();
        }
    }

    /// The answers to it go to a new next holder.
    pub(crate) fn hand_afresh(&mut self, id: OrderId) {
        if let Some(held) = self.get_mut(id) {
            held.tally.hand_afresh();
            held.posts.hand_afresh();
        }
    }

    pub(crate) fn get_mut(&mut self, id: OrderId) -> Option<&mut HeldOrder> {
        self.held.iter_mut().find(|it| it.order.id() == id)
    }

    fn note_change(&mut self, news: Option<OrderNews>) {
        self.news.extend(news);
        self.revision += 1;
        self.saving.note_change();
    }
}
