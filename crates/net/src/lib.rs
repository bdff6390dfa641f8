//! What membership asks of a transport: the trait [`Net`], and the values that cross it.
//!
//! Membership and the transport both depend on this crate, and neither on the other. Membership
//! says what is for whom, and what it has learned. The transport chooses every way and every pace.

mod arrivals;
mod carried;
mod limits;
mod orders;
mod pressure;
mod readings;

use std::any::Any;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use muster_base::{BranchId, Incarnation, Random, Time};

pub use self::arrivals::*;
pub use self::carried::*;
pub use self::limits::*;
pub use self::orders::*;
pub use self::pressure::*;
pub use self::readings::*;

/// The transport of one incarnation in one call.
///
/// Its owner feeds it datagrams and time, lends it to membership for each step, and passes on its
/// [`LinkEvent`]s. A payload over its `MAX_` limit is not sent, as if the network had lost it. Nor is
/// anything for a peer whose link is not open.
pub trait Net: Any + Send {
    /// Opens the link with no handshake, or updates its role. `hint` is used while no address is
    /// proven, or the proven one is silent. Our own incarnation, and one that is no usable key,
    /// open nothing.
    fn open(&mut self, now: Time, peer: Incarnation, role: Role, hint: Option<SocketAddr>);

    /// Forgets a link. Opening it again later is safe.
    fn close(&mut self, peer: &Incarnation);

    /// Sends `message` to each of `to`.
    fn send(&mut self, now: Time, to: &[Incarnation], delivery: Delivery, message: &[u8]);

    /// Gives up the reliable messages for `peer` that are `moot`.
    fn withdraw(&mut self, peer: &Incarnation, moot: &dyn Fn(&[u8]) -> bool);

    /// Sends `peer` no more of any reliable message that begins with `tag`, however short.
    fn recall(&mut self, peer: &Incarnation, tag: u8);

    /// Sends `peer` our [status](Fact::Status). A reply refreshes both ends' [`Health`].
    fn ping(&mut self, now: Time, peer: &Incarnation, ping: Ping);

    /// Sends one knock. The caller repeats it, which is cheap while the payload stays the same.
    fn knock(&mut self, now: Time, gate: BranchId, door: Door, payload: &[u8]);

    /// Answers a knock, once.
    fn answer(&mut self, now: Time, knock: Knock, payload: &[u8]);

    /// Where datagrams that we cannot open have just come from. Anybody can forge that.
    fn strangers(&mut self, now: Time, which: Strangers) -> Vec<SocketAddr>;

    /// Convenes a [circle](Delivery::Circle) unless we have, and gives its key for one more who is
    /// to join it.
    fn convene(&mut self, now: Time) -> [u8; 16];

    /// Takes something that membership has learned or decided.
    fn note(&mut self, now: Time, fact: Fact);

    /// What is known of our own end.
    fn own(&self) -> Own;

    /// How well the link to `peer` works. `None` if it is not open.
    fn health(&self, peer: &Incarnation) -> Option<Health>;

    /// The part of that which is asked of every seat whenever anything happens.
    fn signs(&self, peer: &Incarnation) -> Option<Signs>;

    /// Where `peer` is, seen from here. The default if its link is not open.
    fn way(&self, now: Time, peer: &Incarnation) -> Way;

    /// When to repeat what is sent every `period`, and was at `last`. It may be a little early, so as to
    /// share a wake with the device's other calls.
    fn next_beat(&self, last: Time, period: Duration) -> Time;

    /// All that is known of congestion.
    fn pressure(&self, now: Time) -> Pressure;

    /// How long more `work` should wait. It waits where it is decided on, since a try that was
    /// dropped here would count as made.
    fn pace(&self, now: Time, work: Work) -> Duration;
}

/// Makes the transport of a new incarnation.
pub type NewNet = fn(Random) -> Box<dyn Net>;

impl std::fmt::Debug for dyn Net {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Net").field(&self.own().incarnation).finish()
    }
}

/// Whether `ip` is an IPv6 address that means something on one link only.
pub fn is_link_local(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local())
}
