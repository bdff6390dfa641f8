//! The organisation that a run's seed founds, and the cards of those who are on its channels.

use muster_node::{Authority, Card, Channel, Notice, Person, Teams, Who};

use crate::dice;
use crate::orders::name;
use crate::record::{CallIndex, PeerIndex};

/// Whoever signs the run's cards.
pub fn authority(seed: u64) -> Authority {
    Authority::new("Relief".parse().expect("a plain name"), &dice::bytes(seed, "organisation", 0))
}

/// The channel of a call. Its own name might be too long for one, or differ from another in case.
pub fn channel(call: CallIndex) -> Channel {
    format!("CH-{call}").parse().expect("short and plain")
}

/// The call of a channel, if it is one of those.
pub fn call_of(channel: &Channel) -> Option<CallIndex> {
    channel.name().as_str().strip_prefix("CH-")?.parse().ok()
}

/// The card of `peer`. Its key is the same whatever the channels.
pub fn card(seed: u64, peer: PeerIndex, channels: Vec<Channel>) -> Card {
    let callsign = format!("K{peer}").parse().expect("short and plain");
    authority(seed).card(&Person { name: name(peer), callsign, channels }, 0)
}

/// The office's list, if these hold the cards for each call.
pub fn teams(seed: u64, holders: &[Vec<PeerIndex>]) -> Teams {
    let who = |peer: &PeerIndex| Who::of(&card(seed, *peer, Vec::new()).credential().device);
    let calls = holders.iter().enumerate().filter(|(_, peers)| !peers.is_empty());
    let channels = calls.map(|(call, peers)| (channel(call), peers.iter().map(who).collect()));
    Teams { channels: channels.collect(), ..Teams::default() }
}

/// The notice that revokes it.
pub fn notice(seed: u64, peer: PeerIndex) -> Notice {
    authority(seed).revoke(card(seed, peer, Vec::new()).credential())
}
