//! A queue of two classes, like that of `packaging/voice-first.sh`.

use std::collections::VecDeque;
use std::time::Duration;

/// The percent of the link that the rest is sure of.
const REST: i64 = 30;

/// Holds packets until their link is free, and says which goes next. Costs are nanoseconds of the link.
pub(super) struct Sorter<T> {
    voice: Class<T>,
    rest: Class<T>,
    /// How far voice is over its share, since both classes last began to wait.
    excess: i64,
}

struct Class<T> {
    waiting: VecDeque<(u64, T)>,
    cost: u64,
}

impl<T> Sorter<T> {
    /// Gives the packet back if its class already holds over `limit`.
    pub fn push(&mut self, packet: T, is_voice: bool, cost: u64, limit: Duration) -> Option<T> {
        let class = if is_voice { &mut self.voice } else { &mut self.rest };
        if class.cost > limit.as_nanos() as u64 {
            return Some(packet);
        }
        class.cost += cost;
        class.waiting.push_back((cost, packet));
        None
    }

    pub fn pop(&mut self) -> Option<T> {
        let [has_voice, has_rest] = [&self.voice, &self.rest].map(|it| !it.waiting.is_empty());
        let (class, weight) = match has_voice && (!has_rest || self.excess <= 0) {
            true => (&mut self.voice, REST),
            false => (&mut self.rest, REST - 100),
        };
        let (cost, packet) = class.waiting.pop_front()?;
        class.cost -= cost;
        self.excess = if has_voice && has_rest { self.excess + weight * cost as i64 } else { 0 };
        Some(packet)
    }

    pub fn is_empty(&self) -> bool {
        self.voice.waiting.is_empty() && self.rest.waiting.is_empty()
    }
}

impl<T> Default for Sorter<T> {
    fn default() -> Self {
        let class = || Class { waiting: VecDeque::new(), cost: 0 };
        Self { voice: class(), rest: class(), excess: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voice_goes_first_and_the_rest_keeps_its_share_and_its_own_limit() {
        let (mut sorter, limit) = (Sorter::default(), Duration::from_nanos(999));
        for is_voice in [false, true] {
            let refused = (0..120).filter_map(|_| sorter.push(is_voice, is_voice, 10, limit));
            assert_eq!(refused.count(), 20);
        }
        let order = Vec::from_iter(std::iter::from_fn(|| sorter.pop()));
        let voice = order[..100].iter().filter(|it| **it).count();
        assert_eq!((order[0], voice, order.len(), sorter.is_empty()), (true, 70, 200, true));
    }
}
