//! Watching every team with no seat. A *watch* is passed on as an order is, and its answers are the calls'
//! summaries: bytes that mean nothing here, signed by their poster and sealed for the watcher.

use muster_base::{DeviceId, Digest, Signature, Time, wire};
use muster_keys::Letterbox;
use muster_orders::{Order, OrderError, OrderId, PostKey};

use super::Peer;
use crate::{Channel, OrgId};

const PURPOSE: &str = "muster summary";
/// The most bytes in a summary, which leaves room for its seal and its signature.
pub const MAX_SUMMARY: usize = muster_orders::MAX_POST - 190;

/// A summary that has been opened, and whose signature holds.
pub struct OpenSummary {
    /// The device that has made it.
    pub poster: DeviceId,
    /// What it is about.
    pub channel: Channel,
    /// What it says.
    pub bytes: Vec<u8>,
}

impl Peer {
    /// Begins to watch every team, or stops, if the card has that right.
    pub fn set_watching(&mut self, is_on: bool) -> Result<(), OrderError> {
        if is_on && (self.is_revoked() || !self.plan().is_at_large(&self.device())) {
            return Err(OrderError::Revoked);
        }
        let card = self.card().cloned().ok_or(OrderError::NoWatch)?;
        let key = self.letterbox().public();
        self.orders_mut().set_watching(&card, key, is_on)
    }

    /// The watches to which summaries would get from here, with this device's own.
    pub fn watches(&self) -> impl Iterator<Item = &Order> {
        let open =
            self.orders().all().filter(|it| self.orders.exchange.leads_to(self.orders(), it));
        open.map(|it| &*it.order).filter(|it| it.watch.is_some())
    }

    /// The channels whose calls this device sums up.
    pub fn summed_up(&self) -> impl Iterator<Item = &(OrgId, Channel)> {
        self.orders.exchange.gathered()
    }

    /// Sends a watcher how `channel` stands. With no `summary`, the last one holds still.
    pub fn post_summary(
        &mut self,
        now: Time,
        watch: OrderId,
        channel: &Channel,
        summary: Option<&[u8]>,
    ) {
        let Some(key) = self.orders().get(watch).and_then(|it| it.order.watch) else { return };
        let sealed = summary.and_then(|bytes| {
            let signature = self.who.identity.sign(PURPOSE, &(watch, channel, bytes));
            let letter = wire::encode(&(self.device(), signature, channel, bytes));
            self.letterbox().seal_for(&key, &letter)
        });
        let poster = PostKey::of(&(self.device(), channel));
        self.orders_mut().post(now, watch, poster, sealed);
    }

    /// Opens one of the posts of this device's own `watch`.
    pub fn open_summary(
        &mut self,
        watch: OrderId,
        key: PostKey,
        sealed: &[u8],
    ) -> Option<OpenSummary> {
        let (poster, signature, channel, bytes): (DeviceId, Signature, Channel, Vec<u8>) =
            wire::decode(&self.letterbox().open(sealed)?)?;
        let is_good = key == PostKey::of(&(poster, &channel))
            && poster.signed(PURPOSE, &(watch, &channel, &bytes), &signature);
        is_good.then_some(OpenSummary { poster, channel, bytes })
    }

    fn letterbox(&mut self) -> &Letterbox {
        self.orders.letterbox.get_or_insert_with(|| {
            Letterbox::new(
                Digest::of("muster letterbox", self.who.identity.seed()),
                self.random.fork(),
            )
        })
    }
}
