//! Parts of a plan, which two devices can compare.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use muster_base::DeviceId;
use serde::{Deserialize, Serialize};

use super::Plan;
use super::moves::ById;
use crate::{Channel, DeedId, Period};

/// Some of the deeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// What every card holder needs: all that is no move, its own live moves, and all those of whoever has been taken
    /// off one of these channels. Any of them may decide whether that still holds.
    Of(DeviceId, Vec<Channel>),
    /// The live moves of the devices whose ids begin so.
    People(Vec<[u8; 8]>),
    /// All that anybody needs.
    Live,
    /// The moves of a period, for the record.
    Period(Period),
}

impl Plan {
    /// The ids in `range` of the deeds in `scope`, in order.
    pub fn ids(&self, scope: &Scope, range: RangeInclusive<DeedId>) -> Vec<DeedId> {
        let (lasting, moves) = (&self.0.lasting.all, &self.0.moves);
        let among = |deeds: &ById| Vec::from_iter(deeds.range(range.clone()).map(|(id, _)| *id));
        let of = |people: BTreeSet<&DeviceId>| {
            let ids = people.into_iter().flat_map(|it| self.live_moves(it)).map(|(id, _)| id);
            Vec::from_iter(ids.filter(|id| range.contains(id)))
        };
        let mut ids = match scope {
            Scope::Of(device, channels) => {
                let off = channels.iter().filter_map(|it| moves.off.get(it)).flat_map(|it| &**it);
                [among(lasting), of(off.chain([device]).collect())].concat()
            }
            Scope::People(starts) => {
                let bound = |start: &[u8], rest| {
                    DeviceId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(rest)))
                };
                let people = |it: &[u8; 8]| moves.people.range(bound(it, 0)..=bound(it, u8::MAX));
                of(starts.iter().flat_map(people).map(|(device, _)| device).collect())
            }
            Scope::Live => [among(lasting), among(&moves.live)].concat(),
            Scope::Period(period) => {
                moves.periods.get(period).map(|it| among(&it.deeds)).unwrap_or_default()
            }
        };
        ids.sort();
        ids
    }

    /// Whether the live moves of `device` are in `scope`.
    pub fn concerns(&self, device: &DeviceId, scope: &Scope) -> bool {
        let Scope::Of(holder, channels) = scope else { return true };
        holder == device || self.concerned_with(device).iter().any(|it| channels.contains(it))
    }

    /// The channels that a live move takes `device` off, whose people so hold all its live moves.
    pub fn concerned_with(&self, device: &DeviceId) -> BTreeSet<&Channel> {
        self.live_moves(device).flat_map(|(_, deed)| deed.act.off()).collect()
    }
}
