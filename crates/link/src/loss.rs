//! The share of datagrams lost, from the gaps in their counters.

/// Loss is judged over about this many datagrams.
const MEMORY: f32 = 200.0;
/// Fewer are too few to tell a person of.
const SAMPLE: f32 = 10.0;
/// A few are lost as a link is set up. Fewer than this make no rate, until many have come.
const FEW_LOST: f32 = 8.0;

#[derive(Clone, Default)]
pub(crate) struct Loss {
    expected: f32,
    received: f32,
}

impl Loss {
    /// Counts a datagram that moved the highest counter on by `advance`.
    pub fn count(&mut self, advance: u64) {
        self.add(Self::expected(advance), 1);
    }

    /// How many datagrams an `advance` stands for.
    pub fn expected(advance: u64) -> u64 {
        // A long gap is an outage or a reopened link, and says nothing of what comes next.
        if advance > 32 { 1 } else { advance }
    }

    pub fn add(&mut self, expected: u64, received: u64) {
        self.expected += expected as f32;
        self.received = (self.received + received as f32).min(self.expected);
        while self.expected > MEMORY {
            (self.expected, self.received) = (self.expected / 2.0, self.received / 2.0);
        }
    }

    /// As counted, where [`Self::share`] gives a new link the benefit of the doubt.
    pub fn measured(&self) -> Option<f32> {
        let is_early = (0.5..FEW_LOST).contains(&(self.expected - self.received))
            && self.expected < MEMORY / 2.0;
        (self.expected >= SAMPLE && !is_early).then(|| 1.0 - self.received / self.expected)
    }

    /// From 0 to 1.
    pub fn share(&self) -> f32 {
        (self.expected - self.received) / self.expected.max(MEMORY / 4.0)
    }
}
