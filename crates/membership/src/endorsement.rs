//! When votes in a later view speak for an earlier one.

use crate::{Certificate, Standing, View};

/// The seats of `known`, as bits, whose very incarnations voted in `certificate` of `view`.
pub(crate) fn endorsers(known: &View, view: &View, certificate: &Certificate) -> u128 {
    let sure = certificate.votes.iter().filter(|vote| vote.standing == Standing::Sure);
    let seats = sure.filter_map(|vote| view.seats.get(usize::from(vote.seat)));
    let stayed = seats.filter(|seat| known.seat_of((seat.device, seat.incarnation)).is_some());
    stayed.filter_map(|seat| known.index(&seat.device)).fold(0, |bits, seat| bits | 1 << seat)
}

/// Whether those seats are a majority of `known`.
pub(crate) fn is_endorsed(known: &View, endorsers: u128) -> bool {
    endorsers.count_ones() as usize >= known.majority()
}
