//! Events in order of time, and then of arrival.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use muster_node::Time;

/// The heap moves only small keys about; the events stay where they were put.
pub(crate) struct Timetable<E> {
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    slots: Vec<Option<E>>,
    free: Vec<usize>,
    pushed: u64,
}

impl<E> Timetable<E> {
    pub fn push(&mut self, at: Time, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.pushed += 1;
        self.order.push(Reverse((at, self.pushed, slot)));
    }

    pub fn next_time(&self) -> Option<Time> {
        self.order.peek().map(|next| next.0.0)
    }

    pub fn pop(&mut self) -> Option<E> {
        let Reverse((_, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        self.slots[slot].take()
    }
}

impl<E> Default for Timetable<E> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), pushed: 0 }
    }
}
