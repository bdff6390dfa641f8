//! What all the records say of orders. Those cross calls, so this is read once for the checks of every call.

use std::collections::BTreeMap;

use muster_node::{DeviceId, OrderId};

use super::script::Script;
use super::spans::Spans;
use super::witness::Life;
use super::{Micros, NEVER};
use crate::record::entry::{Note, RecordEntry};
use crate::record::orders::OrderMemo;
use crate::record::{CallIndex, PeerIndex};

#[derive(Default)]
pub struct OrderBook {
    /// Orders and cancels.
    pub written: BTreeMap<OrderId, Given>,
    /// In order of time.
    memos: BTreeMap<(PeerIndex, OrderId), Vec<OrderNote>>,
    /// The same for counts, by team.
    counts: BTreeMap<(CallIndex, OrderId), Vec<OrderNote>>,
    /// Where in its record each peer has first had each notice that it had at that time.
    notices: BTreeMap<(PeerIndex, DeviceId, Micros), Place>,
}

/// A life, and an entry of it.
type Place = (usize, usize);

pub struct Given {
    pub sender: PeerIndex,
    pub at: Micros,
    pub only: Option<CallIndex>,
    pub ends: Option<OrderId>,
}

#[derive(Clone, Copy)]
pub struct OrderNote {
    pub at: Micros,
    /// Just before its peer's next life begins.
    pub life_ends: Micros,
    pub memo: OrderMemo,
    place: Place,
}

impl OrderBook {
    pub fn read(script: &Script, lives: &[Vec<Life>]) -> Self {
        let mut book = Self::default();
        for (peer, lives) in lives.iter().enumerate().filter(|_| !script.log.teams.is_empty()) {
            for life in lives {
                let next = script.peers[peer].restarts.get(life.number);
                let life_ends = next.map_or(NEVER, |(at, _)| at - 1);
                for ((at, entry), place) in life.entries().zip((0..).map(|it| (life.number, it))) {
                    if let RecordEntry::Note(_, Note::Warned(device)) = entry {
                        book.notices.entry((peer, device, at)).or_insert(place);
                    }
                    let RecordEntry::Order(id, memo) = entry else { continue };
                    let list = match memo {
                        OrderMemo::Counted(call, ..) | OrderMemo::Team(call, _) => {
                            book.counts.entry((call, id)).or_default()
                        }
                        _ => book.memos.entry((peer, id)).or_default(),
                    };
                    list.push(OrderNote { at, life_ends, memo, place });
                    if let OrderMemo::Wrote { only, ends } = memo {
                        book.written.insert(id, Given { sender: peer, at, only, ends });
                    }
                }
            }
        }
        book
    }

    /// Whether `peer` got the notice about `device` in the instant of `note`, and after it.
    pub fn is_just_before_notice(
        &self,
        peer: PeerIndex,
        note: &OrderNote,
        device: DeviceId,
    ) -> bool {
        self.notices.get(&(peer, device, note.at)).is_some_and(|place| note.place < *place)
    }

    /// Each order that `peer` has had to do with.
    pub fn ids(&self, peer: PeerIndex) -> impl Iterator<Item = OrderId> {
        let all = (peer, OrderId([0; 8]))..=(peer, OrderId([u8::MAX; 8]));
        self.memos.range(all).map(|((_, id), _)| *id)
    }

    pub fn memos(&self, peer: PeerIndex, id: OrderId) -> &[OrderNote] {
        self.memos.get(&(peer, id)).map_or(&[], |it| it)
    }

    pub fn count(&self, call: CallIndex, id: OrderId) -> &[OrderNote] {
        self.counts.get(&(call, id)).map_or(&[], |it| it)
    }

    /// When `peer` first recorded such a memo, in any life.
    pub fn first(&self, peer: PeerIndex, id: OrderId, memo: OrderMemo) -> Micros {
        self.memos(peer, id).iter().find(|it| it.memo == memo).map_or(NEVER, |it| it.at)
    }

    /// From each such memo to the end of its life.
    pub fn after(&self, peer: PeerIndex, id: OrderId, is: impl Fn(OrderMemo) -> bool) -> Spans {
        self.memos(peer, id).iter().filter(|it| is(it.memo)).map(|it| it.at..it.life_ends).collect()
    }

    /// Those that cancel or replace this one, or one that has replaced it.
    pub fn endings(&self, id: OrderId) -> Vec<&Given> {
        let direct = self.written.iter().filter(|(_, it)| it.ends == Some(id));
        direct.flat_map(|(next, it)| [it].into_iter().chain(self.endings(*next))).collect()
    }
}
