//! Watching every team with no seat. A *watch* is passed on as an order is, and its answers are the calls'
//! summaries: bytes that mean nothing here, signed by their poster and sealed for the watcher.

use muster_base::{DeviceId, Digest, Signature, Time, wire};
use muster_keys::Letterbox;
use muster_orders::{Heart, Order, OrderError, OrderId, PostKey, PulseKey, Tidings};

use super::Peer;
use crate::{Channel, OrgId};

const PURPOSE: &str = "muster summary";
/// The most bytes in a summary, which leaves room for its seal, its signature and the key of its beats.
pub const MAX_SUMMARY: usize = muster_orders::MAX_POST - 206;

/// A summary that has been opened, and whose signature holds.
pub struct OpenSummary {
    /// The device that has made it.
    pub poster: DeviceId,
    /// What it is about.
    pub channel: Channel,
    /// What proves its beats.
    pub pulse_key: PulseKey,
    /// What it says.
    pub bytes: Vec<u8>,
}

impl Peer {
    /// Begins to watch every team, or stops, if the card has that right.
    pub fn set_watching(&mut self, is_on: bool) -> Result<(), OrderError> {
        self.stir();
        if is_on && self.out(&self.device()).is_some() {
            return Err(OrderError::Revoked);
        }
        let card = self.card().cloned().ok_or(OrderError::NoWatch)?;
        let key = self.letterbox().public();
        self.orders_mut().set_watching(&card, key, is_on)
    }

    /// Ends the device's watch if its present card lacks the right, or is out.
    pub fn review_watch(&mut self) {
        self.stir();
        let may = self.card().is_some_and(|it| it.may(crate::Right::Watch));
        if !may || self.out(&self.device()).is_some() {
            self.orders_mut().end_watch();
        }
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

    /// Tells a watcher how `channel` stands. If the summary is the same, that is by a beat for the last one, if that is still held.
    pub fn post_summary(
        &mut self,
        now: Time,
        (watch, channel): (OrderId, &Channel),
        summary: &[u8],
        tidings: Tidings,
    ) {
        self.stir();
        let poster = PostKey::of(&(self.device(), channel));
        let Some(held) = self.orders().get(watch) else { return };
        let last = held.posts.sealed(poster).filter(|_| tidings == Tidings::Same).map(Vec::from);
        let (reader, key) = (held.order.watch, self.heart().key(&(watch, channel)));
        let sealed = last.or_else(|| {
            let signature = self.who.identity.sign(PURPOSE, &(watch, channel, key, summary));
            let letter = wire::encode(&(self.device(), signature, channel, key, summary));
            self.letterbox().seal_for(&reader?, &letter)
        });
        if let Some(sealed) = sealed {
            let pulse = self.heart().beat(key, &sealed);
            self.orders_mut().post(now, watch, poster, (sealed, tidings == Tidings::Urgent), pulse);
        }
    }

    /// Opens one of the posts of this device's own `watch`.
    pub fn open_summary(
        &mut self,
        watch: OrderId,
        key: PostKey,
        sealed: &[u8],
    ) -> Option<OpenSummary> {
        self.stir();
        let (poster, signature, channel, pulse_key, bytes): (
            DeviceId,
            Signature,
            Channel,
            PulseKey,
            Vec<u8>,
        ) = wire::decode(&self.letterbox().open(sealed)?)?;
        let is_good = key == PostKey::of(&(poster, &channel))
            && poster.signed(PURPOSE, &(watch, &channel, pulse_key, &bytes), &signature);
        is_good.then_some(OpenSummary { poster, channel, pulse_key, bytes })
    }

    fn heart(&mut self) -> &mut Heart {
        self.orders.heart.get_or_insert_with(|| Heart::new(self.random.bytes()))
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
