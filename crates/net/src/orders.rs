//! What membership tells a transport.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation};

use crate::{Net, Site, Voice};

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A fellow member. It may serve as a relay, and is relayed for.
    Member,
    /// Anyone else. It gets only what is sent to it, and replies to its probes.
    Guest,
}

/// What a message needs, and what it allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// It is repeated until it arrives, for a few seconds. Nothing is added while the same bytes are
    /// still on their way to that peer.
    Reliable,
    /// It is short, and gets one datagram that is not acknowledged.
    Once,
    /// The same, but other members may overhear it, so that one datagram can serve many.
    Aloud,
    /// The same, and it need not wake anybody: a listener may leave it unread for about a frame.
    Routine,
    /// It proves its own origin, so members may also pass it on. It then comes as
    /// [`crate::LinkEvent::Spread`], and rarely not at all. A repeat does nothing while the first has
    /// yet to leave, and else takes a safer way.
    Spread,
    /// The same, among peers who share no group key, and whom we have [convened](Net::convene). All
    /// of them may get it.
    Circle,
    /// The same, but those who share no camp each get it reliably.
    Convoy,
}

/// How much is made of sending our status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ping {
    /// It asks for nothing.
    Tell,
    /// It is sent at once, and then this often, or no more. Another datagram may carry it sooner.
    Every(Option<Duration>),
    /// It asks once for a reply. If none comes nothing follows, unless another link is known to be cut.
    Ask,
    /// It asks once, and if no reply comes a relay is sought, even to a member who seems absent.
    Seek,
    /// It asks again and again, and then a relay is sought.
    Probe,
}

/// Where to knock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Door {
    /// Somebody is expected there.
    Known(SocketAddr),
    /// A neighbour, in a [sweep](Work::Sweep) of all those, most of whom are not there.
    Swept(SocketAddr),
}

/// A kind of datagram that we cannot open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strangers {
    /// The latest multicast of this call: we are behind, or a cut has healed. Each is given once.
    Overheard,
    /// The latest that was sealed for a link which we lack. Each is given once.
    LatestStray,
    /// All of those.
    Strays,
}

/// Something that waits for its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A knock or another try that somebody waits for. It may use what the device has saved.
    Pressing,
    /// A try that can wait until nothing is owed.
    Idle,
    /// A knock of a sweep. A person waits for that, so it keeps its own pace unless a queue stands.
    Sweep,
    /// A long message, which would wait behind those of ours that have yet to leave.
    Bulk,
}

/// What a transport cannot see for itself.
pub enum Fact<'a> {
    // Of ourselves.
    /// What pings, and their replies, say about us.
    Status(&'a [u8]),
    /// The calls whose knocks pass.
    Gates(&'a [BranchId]),
    /// Whether the others beat to us, which gives us a larger share of a crowded wireless network.
    Hub(bool),
    /// Whether an entrant waits for the last member to get what we spread, and all have room for spares.
    Awaited(bool),
    /// We have sent messages that nobody asked for, which count as so many tries.
    Tried(u8),
    /// The circle that we have convened is over.
    Adjourned,

    // Of the call.
    /// Its id, and the key that signs our multicast there.
    Call(BranchId, Identity),
    /// It succeeds the call of this transport, among the same neighbours.
    Succeeds(&'a dyn Net),
    /// The view of this number is certified. Nothing more is multicast until its key is given.
    Certified(u32),
    /// The key of a proposed or certified view.
    Key(GroupKey<'a>),
    /// Whether some member is behind a NAT.
    NatAbout(bool),
    /// A member's uplink carries so many bits a second, and ours may be like it.
    LikelyCap(u32),

    // Of one peer.
    /// Whether it is in touch, with us or with our hub. A new link's peer is.
    Present(Incarnation, bool),
    /// What it, or a bulletin, says of its site.
    Site(Incarnation, Option<Site>),
    /// The same of whether it hears multicast there. Until then it is taken to, if we do.
    InCamp(Incarnation, bool),
    /// The same of its voice.
    Voice(Incarnation, Voice),
    /// It has knocked, here or at a member. So it is worth sending to, however long it was silent.
    Knocked(Incarnation),
    /// A proposal says that it is at this address. Unlike a hint, that draws no probe.
    Expected(Incarnation, SocketAddr),
    /// Its device has proven this address in an earlier life, so one download may go there at once.
    Home(Incarnation, SocketAddr),
    /// The hub has seen it move to this address.
    Moved(Incarnation, SocketAddr),
    /// It has just written through the second.
    Behind(Incarnation, Incarnation),
    /// It lacks our key, and cannot open what we multicast just now.
    Keyless(Incarnation),
    /// It has convened us to a circle with this key, in the place of any other.
    Convener(Incarnation, [u8; 16]),
    /// It passes the circle's messages on to us.
    Above(Incarnation),
    /// It asks us to pass them on to it.
    Below(Incarnation),
}

/// A view's secret, and who may speak under it.
pub struct GroupKey<'a> {
    /// The view's number.
    pub view: u32,
    /// The view's hash.
    pub hash: Digest,
    /// What its epoch exports.
    pub secret: &'a [u8; 32],
    /// Its seats, in order.
    pub seats: Vec<(DeviceId, Incarnation)>,
    /// Only a certified view's key is sent under.
    pub certified: bool,
}
