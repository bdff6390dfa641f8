//! The orders that one device holds, and what its person has done about them.
//!
//! A cancel is passed on as an order is, so that a newcomer is not alarmed by somebody who has missed it.
//! Each names its sender's cancels before it, and all that those name. So one for each sender is enough to pass on,
//! and a revocation takes no other's with it.

mod saving;
mod watching;

use std::collections::VecDeque;
use std::sync::Arc;

use muster_base::DeviceId;
use muster_org::{Card, Right};
use serde::{Deserialize, Serialize};

use self::saving::Saving;
use crate::order::{MAX_ENDED, MAX_STANDING, OrderContent, hash_of_voice};
use crate::{Draft, MAX_VOICE, Order, OrderError, OrderId, Posts, Tally};

/// The most that are passed on, with the cancels. Senders who cannot hear each other may pass [`MAX_STANDING`] between them.
const MAX_LIVE: usize = 256;
/// How many that are not passed on are kept whole, and how many ids are remembered as over.
const MAX_PAST: usize = 32;
const MAX_OVER: usize = 4_096;

/// One device's orders.
pub struct Shelf {
    me: DeviceId,
    /// In the order in which they came.
    held: Vec<HeldOrder>,
    over: VecDeque<OrderId>,
    news: VecDeque<OrderNews>,
    saving: Saving,
    /// Rises with each change that a neighbour might be told of.
    revision: u64,
}

/// An order or a cancel, and how it stands here.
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
        let (held, over, news, saving, revision) = Default::default();
        Self { me, held, over, news, saving, revision }
    }

    /// All that it holds, in the order in which they came.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &HeldOrder> + Clone {
        self.held.iter()
    }

    /// The one with this id.
    pub fn get(&self, id: OrderId) -> Option<&HeldOrder> {
        self.held.iter().find(|it| it.order.id() == id)
    }

    /// Signs an order or a cancel. `salt` is random.
    pub fn write(
        &mut self,
        card: &Card,
        draft: Draft,
        salt: [u8; 8],
    ) -> Result<Arc<Order>, OrderError> {
        let warrant = card.warrant().filter(|_| card.may(Right::Orders));
        let warrant = warrant.ok_or(OrderError::NoRight)?.clone();
        let Draft { text, to, voice, ends, source, stamp } = draft;
        let is_ours = |it: &&HeldOrder| it.order.warrant.organisation == card.organisation();
        let ended = ends.map(|id| self.get(id).filter(is_ours).ok_or(OrderError::NoSuchOrder));
        let live = self.all().rev().filter(|it| it.is_live()).filter(is_ours);
        let others = live.clone().filter(|it| it.stands() && Some(it.order.id()) != ends).count();
        if text.is_some() && others >= MAX_STANDING {
            return Err(OrderError::TooMany);
        } else if voice.as_ref().is_some_and(|it| it.len() > MAX_VOICE) {
            return Err(OrderError::TooLong);
        }
        let is_cancel = text.is_none() && ends.is_some();
        let cancels = live.filter(|it| {
            is_cancel && !it.stands() && it.order.watch.is_none() && it.order.sender() == self.me
        });
        let papers = Vec::from_iter(ended.transpose()?.into_iter().chain(cancels));
        let inherited = papers.iter().flat_map(|it| it.order.ends.iter().copied());
        let ends = papers.iter().map(|it| it.order.id()).chain(inherited).take(MAX_ENDED).collect();
        let hash = voice.as_deref().map(hash_of_voice);
        let content =
            OrderContent { warrant, stamp, salt, text, watch: None, to, voice: hash, ends, source };
        let order = self.take(Order::sign(card.identity(), content)?);
        voice.inspect(|voice| _ = self.take_voice(order.id(), voice));
        self.show(|it| it.id() == order.id());
        Ok(order)
    }

    /// The person has acknowledged it. False if it did not wait for that.
    pub fn acknowledge(&mut self, id: OrderId) -> bool {
        let Some(held) = self.get_mut(id).filter(|it| it.is_waiting()) else { return false };
        held.is_acknowledged = true;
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

    pub(crate) fn wants(&self, id: OrderId) -> bool {
        self.get(id).is_none() && !self.over.contains(&id) && self.live().count() < MAX_LIVE
    }

    /// Takes one that it [wants](Self::wants).
    pub(crate) fn take(&mut self, order: Order) -> Arc<Order> {
        let order = Arc::new(order);
        let is_ended =
            |it: &&mut HeldOrder| it.ended_by.is_none() && order.ends.contains(&it.order.id());
        for held in self.held.iter_mut().filter(is_ended) {
            (held.ended_by, held.voice) = (Some(order.clone()), None);
            held.is_cleared |= held.order.sender() == self.me && order.sender() == self.me;
            let news = OrderNews::Over(held.order.clone(), order.clone());
            self.news.extend(held.is_shown.then_some(news));
        }
        let fresh = Vec::from_iter(order.ends.iter().filter(|it| !self.over.contains(it)));
        self.over.extend(fresh);
        self.over.drain(..self.over.len().saturating_sub(MAX_OVER));
        self.held.push(HeldOrder {
            order: order.clone(),
            voice: None,
            is_shown: false,
            is_acknowledged: order.sender() == self.me,
            // A device that is given its own watch back has not been asked to watch.
            is_cleared: order.watch.is_some() && order.sender() == self.me,
            is_disowned: false,
            ended_by: None,
            tally: Tally::default(),
            posts: Posts::default(),
        });
        let is_past =
            |it: &HeldOrder| !it.is_live() && (!it.stands() || !it.is_shown || it.is_cleared);
        let spare = self.held.iter().filter(|it| is_past(it)).count().saturating_sub(MAX_PAST);
        self.held.extract_if(.., |it| is_past(it)).take(spare).for_each(drop);
        self.note_change(None);
        order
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
            let replaced = self.held.iter_mut().filter(|it| order.ends.contains(&it.order.id()));
            replaced.for_each(|it| it.is_cleared = true);
            self.note_change(Some(OrderNews::Came(order)));
        }
    }

    pub(crate) fn disown(&mut self, is_revoked: impl Fn(&DeviceId) -> bool) {
        let is_due = |it: &&mut HeldOrder| it.is_live() && is_revoked(&it.order.sender());
        while let Some(held) = self.held.iter_mut().find(is_due) {
            (held.is_disowned, held.is_cleared) = (true, false);
            let news = held.is_shown.then(|| OrderNews::Disowned(held.order.clone()));
            self.note_change(news);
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
