//! All that a sender may know of congestion, as one value.

use std::time::Duration;

/// A device in more calls is laden.
pub const FEW_CALLS: u32 = 4;
/// At so many bits a second, a download takes about as long as a frame lasts.
const FAST_WIRELESS: u32 = 4_000_000;

/// How hard the device's paths are pressed at one moment. The default is a wide, idle network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    /// The limit of our own uplink, if it has one.
    pub cap: Option<Cap>,
    /// How long a datagram waits behind others' traffic. Timeouts grow by this.
    pub wait: Wait,
    /// Whether more would get through just now. Repeats and searches go by this.
    pub jam: Jam,
    /// What the last minute has shown. Sparing the air ends a queue, so thrift goes by this.
    pub past: Past,
    /// Whether a queue of that minute was nearly full, however it was seen.
    pub filled: bool,
    /// Whether a member who shares our wireless network has lately been heard.
    pub shared: bool,
    /// Whether packets were dear when we last sent any: there was a cap, or our own were late.
    pub thin: bool,
    /// Whether the device has been short of processor time in the last minute.
    pub starved: bool,
    /// While it is, how long it may stall. Others are most likely as slow, so what comes from them may be
    /// this much later, and a reply twice as much, before it is taken for lost.
    pub lag: Duration,
    /// Whether its own work has held it up again and again in the last minute, as on a slow tablet.
    pub slow: bool,
    /// How many other calls the device is in.
    pub other_calls: u32,
}

impl Pressure {
    /// Whether so many calls share the device that each must ask little of it, and it should lead none.
    pub fn is_laden(&self) -> bool {
        self.other_calls >= FEW_CALLS
    }

    /// Whether somebody else would send a long message better. Not if our cap is only the rate of a
    /// fast wireless network that we share with them.
    pub fn is_narrow(&self) -> bool {
        self.cap.is_some_and(|cap| self.is_narrow_at(cap.rate))
    }

    /// The same, of a neighbour whose cap is `rate`.
    pub fn is_narrow_at(&self, rate: u32) -> bool {
        !self.shared || rate < FAST_WIRELESS
    }

    /// Whether nothing that has been seen speaks against a few more packets.
    pub fn is_roomy(&self) -> bool {
        self.cap.is_none() && self.past == Past::Calm && !self.shared && !self.is_laden()
    }
}

/// An uplink that is a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cap {
    /// This call's share of it, in bits a second.
    pub rate: u32,
    /// How long what has been sent will keep it busy.
    pub backlog: Duration,
    /// If not, it is what others have, or a first impression: no reason to hold anybody back.
    pub measured: bool,
    /// Whether media takes so much of it that there is little room to work for others.
    pub busy: bool,
}

/// One queue, by three standards of proof. Each is at least the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wait {
    /// It has been seen to stand, so that fewer should talk.
    pub proven: Duration,
    /// It has been seen, however briefly. One that lasts is taken for longer than it looks.
    pub likely: Duration,
    /// Round trips show it, and it may only be a longer route.
    pub possible: Duration,
}

/// Whether a queue, ours or another's, is longer than pacing ever makes it. What is lost then is no
/// fault of its path, and sending more would not help.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Jam {
    /// None is.
    #[default]
    Clear,
    /// Round trips have just grown by that much.
    Possible,
    /// One is.
    Sure,
    /// Ours is so long that a frame would come too late, and is better dropped here.
    Overloaded,
}

/// The strongest sign of a queue that any of the device's calls has lately met.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Past {
    /// None.
    #[default]
    Calm,
    /// One that no single stall would explain.
    Queued,
    /// That, on a shared wireless network or nearly full. Even what people wait for is then spared.
    Short,
}
