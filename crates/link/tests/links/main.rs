//! Links between whole peers, through their public interface.

mod carriers;
mod costs;
mod group;
mod heals;
mod knocks;
mod messages;
mod nat;
mod net;
mod paths;
mod proof;
mod seam;
mod taps;
mod uplink;

use std::time::Duration;

use muster_base::ms;
use net::{Net, Packet};

impl Net {
    /// The longest stretch of speech that `listener` missed, up to a moment ago.
    fn gap(&self, listener: usize) -> Duration {
        let mut sent: Vec<_> = self.frames(listener).map(|(sent_at, _)| sent_at).collect();
        sent.sort();
        sent.dedup();
        assert!(
            self.now - *sent.last().expect("a frame") < ms(70) + 2 * self.weather.delay,
            "the stream is still broken"
        );
        sent.windows(2).map(|pair| pair[1] - pair[0] - ms(20)).max().expect("two frames")
    }

    fn sent_by(&self, peer: usize) -> impl Iterator<Item = &Packet> {
        self.sent.iter().filter(move |packet| packet.from == self.peers[peer].address)
    }

    fn kbit_sent_by(&self, peer: usize, span: Duration) -> usize {
        self.sent_by(peer).map(Packet::wire_bytes).sum::<usize>() * 8 / span.as_millis() as usize
    }
}

/// A message whose every part differs from every other.
fn message(length: usize, seed: u8) -> Vec<u8> {
    let mut bytes = vec![0; length];
    muster_base::Random::from_seed([seed; 32]).fill(&mut bytes);
    bytes
}
