//! The seats of one view, as the links know them.

use muster_base::{DeviceId, Incarnation};

pub(crate) struct List {
    pub view: u32,
    seats: Vec<(DeviceId, Incarnation)>,
    /// The seats, in order of their incarnations.
    sorted: Vec<u16>,
}

impl List {
    pub fn new(view: u32, seats: Vec<(DeviceId, Incarnation)>) -> Self {
        let mut sorted = Vec::from_iter(0..seats.len() as u16);
        sorted.sort_by_cached_key(|&seat| prefix(&seats[usize::from(seat)].1));
        Self { view, seats, sorted }
    }

    pub fn len(&self) -> usize {
        self.seats.len()
    }

    pub fn at(&self, seat: usize) -> Option<(DeviceId, Incarnation)> {
        self.seats.get(seat).copied()
    }

    pub fn seat_of(&self, peer: &Incarnation) -> Option<usize> {
        let of = |seat: &u16| prefix(&self.seats[usize::from(*seat)].1);
        let from = self.sorted.partition_point(|seat| of(seat) < prefix(peer));
        let alike = self.sorted[from..].iter().take_while(|seat| of(seat) == prefix(peer));
        alike.map(|&seat| usize::from(seat)).find(|&seat| self.seats[seat].1 == *peer)
    }
}

fn prefix(peer: &Incarnation) -> u32 {
    u32::from_le_bytes(*peer.0.first_chunk().expect("it is longer"))
}
