//! A recorder of transmissions keeps each order's voice as one more.

use jiff::Timestamp;
use muster_node::{BranchId, Context, Frame};
use muster_voice::Clip;

use crate::ports::Label;
use crate::session::Session;

impl Session {
    /// Records each voice that has come. One that a restart finds waiting is recorded again, since the last life may not have.
    pub(super) fn record_orders(&mut self, cx: &Context) {
        let Some(recorder) = self.sound.as_ref().filter(|it| it.records()) else { return };
        let recorded = &mut self.ordering.recorded;
        recorded.retain(|id| cx.peer.orders().get(*id).is_some());
        for held in cx.peer.orders().all().filter(|it| it.is_shown) {
            let (order, id) = (&held.order, held.order.id());
            let Some(voice) = held.voice.as_ref().filter(|_| !recorded.contains(&id)) else {
                continue;
            };
            let label = || Label {
                time: Timestamp::from_second(order.stamp).unwrap_or_default(),
                branch_id: BranchId([0xff; 16]),
                channel: format!("Order {id:.6}"),
                device: order.sender(),
                name: order.warrant.name.to_string(),
                callsign: Some(order.warrant.callsign.to_string()),
                nonce: 0,
            };
            let Some(take) = recorder.record(cx.now, &label) else { continue };
            for (sequence, payload) in Clip::unpack(voice).into_frames() {
                take.add(cx.now, &Frame { sequence, payload: payload.into() }, &label);
            }
            recorded.insert(id);
        }
    }
}
