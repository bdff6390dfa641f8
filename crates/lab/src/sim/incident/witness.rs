//! A test's window on the run.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{Action, BranchId, DeviceId, Digest, Event, Time, Trace, ViewNumber, Write};

use crate::record::PeerIndex;
use crate::record::entry::Header;
use crate::record::is_drawn;
use crate::sim::peer_at;

type Filter = Box<dyn FnMut(PeerIndex, PeerIndex, &[u8]) -> bool>;

#[derive(Default)]
pub(in crate::sim) struct Onlooker {
    /// By listener and speaker.
    pub(super) heard: BTreeMap<(PeerIndex, DeviceId), PairHearing>,
    /// Gaps are measured from here.
    pub(super) listening_since: Time,
    /// When each peer last sealed a frame in each call.
    pub(super) spoke: BTreeMap<PeerIndex, BTreeMap<BranchId, Time>>,
    /// The same, under a key that it had not drawn.
    pub(super) used_view_key: BTreeMap<(PeerIndex, BranchId), Time>,
    /// When each peer last sealed a frame that named each view.
    pub(super) sealed_in: BTreeMap<PeerIndex, BTreeMap<ViewNumber, Time>>,
    /// The number of that frame.
    pub(super) sealed: BTreeMap<PeerIndex, u32>,
    /// Each frame that is played, with its listener, once a test has asked for those.
    pub(super) plays: Option<Vec<(PeerIndex, muster_node::Frame)>>,
    pub(super) events: Vec<(PeerIndex, Event)>,
    pub(super) traces: Vec<(PeerIndex, Trace)>,
    pub(super) drops: Option<Filter>,
    pub(super) largest_record: usize,
    records: BTreeMap<(PeerIndex, BranchId), usize>,
    views: BTreeMap<(BranchId, ViewNumber), Digest>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct PairHearing {
    pub last: Time,
    pub longest_gap: Duration,
    /// The number of the last frame.
    pub sequence: u32,
    /// How many frames came together each of the last few times, newest first.
    bundles: [u32; 4],
}

impl Onlooker {
    /// Whether one listener's copy of a multicast is to be lost.
    pub(in crate::sim) fn drops_copy(&mut self, copy: &crate::network::Packet) -> bool {
        let ends = self.drops.as_mut().zip(copy.receiver).filter(|_| copy.multicast);
        ends.is_some_and(|(drops, to)| drops(copy.sender, to, &copy.bytes))
    }

    /// Sees every action of every peer, and says whether it is to be carried out.
    pub(in crate::sim) fn allows(&mut self, now: Time, peer: PeerIndex, action: &Action) -> bool {
        match action {
            Action::Send(transmit) => {
                let ends = self.drops.as_mut().zip(peer_at(transmit.to));
                return !ends.is_some_and(|(drops, to)| drops(peer, to, &transmit.bytes));
            }
            Action::Play(_, speaker, frame) => {
                self.plays.iter_mut().for_each(|all| all.push((peer, frame.clone())));
                let hearing = self.heard.entry((peer, *speaker)).or_default();
                let longest_gap = hearing.gap(now, self.listening_since);
                let mut bundles = hearing.bundles;
                if now > hearing.last {
                    bundles.rotate_right(1);
                    bundles[0] = 0;
                }
                bundles[0] += 1;
                *hearing =
                    PairHearing { last: now, longest_gap, sequence: frame.sequence, bundles };
            }
            Action::Sealed(branch_id, sealed) => {
                self.spoke.entry(peer).or_default().insert(*branch_id, now);
                if !Header::parse(&sealed.sframe).is_some_and(|it| is_drawn(it.key_id)) {
                    self.used_view_key.insert((peer, *branch_id), now);
                }
                self.sealed_in.entry(peer).or_default().insert(sealed.view, now);
                self.sealed.insert(peer, sealed.sequence);
            }
            Action::Event(_, event) => self.events.push((peer, event.clone())),
            Action::Trace(branch_id, trace) => {
                // The checker says this too, but not of calls that a test runs by hand.
                if let Trace::Installed(view, _) = trace {
                    let first = *self.views.entry((*branch_id, view.number)).or_insert(view.hash());
                    assert_eq!(first, view.hash(), "peer {peer} has a second view {}", view.number);
                }
                self.traces.push((peer, trace.clone()));
            }
            Action::Save(branch_id, write) => {
                let bytes = self.records.entry((peer, *branch_id)).or_default();
                match write {
                    Write::Append(entry) => *bytes += entry.len(),
                    Write::Replace(entry) => *bytes = entry.len(),
                }
                self.largest_record = self.largest_record.max(*bytes);
            }
            Action::Forget(..)
            | Action::Groups(_)
            | Action::Archive(..)
            | Action::Keep(_)
            | Action::TryDisk
            | Action::SaveNotes(_)
            | Action::SaveOrders(_)
            | Action::Order(_)
            | Action::Note(..)
            | Action::Plan(_)
            | Action::Ring(_) => {}
        }
        true
    }
}

impl PairHearing {
    /// The longest time without a frame between `since` and `now`. Frames that come in bundles
    /// last until the next bundle, so that wait is no gap.
    pub fn gap(&self, now: Time, since: Time) -> Duration {
        let usual = self.bundles.into_iter().max().unwrap_or(1).clamp(1, 4);
        let covered = Duration::from_millis(20) * (usual - 1);
        self.longest_gap.max((now - self.last.max(since)).saturating_sub(covered))
    }
}
