//! Trees of forwarders. The speaker picks the first level, and each forwarder the next.
//!
//! A speaker gives its cap if that would be too thin for one level. Nobody knows all the uplinks, so each
//! forwarder goes by that until it has measured its own. One that cannot send its copies in a
//! burst leaves half of them to another, then half of the rest, and so on. One that could serve the
//! whole call says so, and a thin speaker then sends only to such a member.

use std::time::Duration;

use muster_base::ms;
use muster_link::Links;
use muster_membership::{SeatIndex, Seats, View};
use muster_net::Health;

/// The copies of one bundle may take this long to leave. Behind more, a speaker drops its frames.
const BURST: Duration = ms(120);
/// A member who loses a larger share of its packets is a poor forwarder.
const LOSSY: f32 = 0.15;

/// A forwarder, and those to whom it brings the bundle.
pub type Branch = (SeatIndex, Seats);

/// How many copies of so many `bytes` fit in a burst, at `uplink` bits a second and behind a `backlog`.
pub fn copies_in_burst(bytes: usize, uplink: u32, backlog: Duration) -> usize {
    uplink as usize * BURST.saturating_sub(backlog).as_millis() as usize / (8_000 * bytes)
}

/// Leaves all `seats` to a `crew`. Whoever is sent the bundle sooner has time for one more.
pub fn share_out(seats: Seats, crew: &[SeatIndex]) -> Vec<Branch> {
    let mut branches = Vec::from_iter(crew.iter().map(|&seat| (seat, Seats::NONE)));
    let ranks = (1..).flat_map(|round| 0..crew.len().min(round));
    for (seat, rank) in seats.iter().filter(|it| !crew.contains(it)).zip(ranks) {
        branches[rank].1.insert(seat);
    }
    branches
}

/// How a forwarder serves those `ranked`, best first, with about so many `copies`.
pub fn halve(ranked: &[SeatIndex], copies: usize) -> Vec<Branch> {
    let (mut sizes, mut left) = (Vec::new(), ranked.len());
    while left > 0 {
        sizes.push(if sizes.len() + left > copies { left.div_ceil(2) } else { 1 });
        left -= sizes[sizes.len() - 1];
    }
    let (crew, rest) = ranked.split_at(sizes.len());
    let mut branches = Vec::from_iter(crew.iter().map(|&seat| (seat, Seats::NONE)));
    // Dealt in rounds, so that each branch has some of the best.
    let sizes = &sizes;
    let ranks = (1..).flat_map(|round| (0..sizes.len()).filter(move |at| sizes[*at] > round));
    rest.iter().zip(ranks).for_each(|(seat, rank)| branches[rank].1.insert(*seat));
    branches
}

/// `seats` in the order in which a forwarder picks the next. The speaker moves round the seats from
/// bundle to bundle, so those just after ours have had a rest.
pub fn rank(links: &Links, view: &View, seats: Seats) -> Vec<SeatIndex> {
    let me = Seats::index_of(view, &links.incarnation());
    let mut ranked = Vec::from_iter(seats.iter());
    ranked.sort_by_cached_key(|&seat| {
        let link = links.health(&view.seats[usize::from(seat)].incarnation);
        let sound = link.filter(|it| it.present_since.is_some() && it.direct);
        (sound.is_none(), sound.is_some_and(|it| is_busy((view, seat), &it, None)), Some(seat) < me)
    });
    ranked
}

/// Whether the member in `seat` leads, talks or has a poor link. If they are known, only those whose
/// frames are `flowing` talk.
pub fn is_busy((view, seat): (&View, SeatIndex), link: &Health, flowing: Option<Seats>) -> bool {
    let talks = flowing.map_or(link.voice.talking, |it| it.contains(seat));
    talks || link.loss > LOSSY || view.seats[usize::from(seat)].device == view.leader
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sizes(listeners: SeatIndex, copies: usize) -> Vec<usize> {
        let branches = halve(&Vec::from_iter(0..listeners), copies);
        let served = branches.iter().fold(Seats::NONE, |all, it| all | it.1.with(it.0));
        assert_eq!(served, Seats::from_iter(0..listeners));
        branches.iter().map(|(_, seats)| 1 + seats.len()).collect()
    }

    #[test]
    fn a_forwarder_leaves_to_others_only_what_it_has_no_room_for() {
        assert_eq!(sizes(5, 5), [1; 5]);
        assert_eq!(sizes(17, 5), [9, 4, 2, 1, 1]);
        assert_eq!(sizes(17, 9), [9, 1, 1, 1, 1, 1, 1, 1, 1]);
        assert_eq!(sizes(255, 2), [128, 64, 32, 16, 8, 4, 2, 1]);
    }
}
