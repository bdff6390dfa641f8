//! The share of datagrams lost, from the gaps in their counters.

/// Loss is judged over about this many datagrams.
const MEMORY: f32 = 200.0;

#[derive(Default)]
pub(crate) struct Loss {
    expected: f32,
    received: f32,
}

impl Loss {
    /// Counts a datagram that moved the highest counter on by `advance`.
    pub fn count(&mut self, advance: u64) {
        // A long gap is an outage or a reopened link, and says nothing of what comes next.
        self.expected += if advance > 32 { 1.0 } else { advance as f32 };
        self.received = (self.received + 1.0).min(self.expected);
        if self.expected > MEMORY {
            (self.expected, self.received) = (self.expected / 2.0, self.received / 2.0);
        }
    }

    /// From 0 to 1.
    pub fn share(&self) -> f32 {
        (self.expected - self.received) / self.expected.max(MEMORY / 4.0)
    }
}
