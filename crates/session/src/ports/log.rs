//! What the log is told.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_node::{
    BranchId, Deed, DeviceId, Event, Incarnation, Note, NoteNews, Order, OrderNews, Peer, Time,
    View,
};

use super::Recording;
use crate::report::OrderCountReport;

/// Stands for the call of what has happened in none.
pub const NOWHERE: BranchId = BranchId([0; 16]);

/// The log of one peer.
pub trait LogPort: Send {
    /// Takes the views of the saved calls, before any event.
    fn resume(&mut self, peer: &Peer, saved: Vec<Arc<View>>);

    fn handle_event(&mut self, peer: &Peer, branch_id: BranchId, event: &Event);

    /// Writes what is newly known of the people of `view`. Call it about once a second.
    fn vet(&mut self, peer: &Peer, branch_id: BranchId, view: &View);

    /// The call is over for this device, whether or not the others have recorded that.
    fn end(&mut self, branch_id: BranchId);

    /// Whether a row of `branch_id` can be told without its speaker being [introduced](Self::introduce).
    fn knows(&self, branch_id: BranchId) -> bool;

    /// Names a speaker who is about to be heard through a `view` that the log may never be told of.
    fn introduce(&mut self, view: &View, device: DeviceId);

    /// Takes the number of each frame that is played or sent. Gives when its stretch of talk began,
    /// and the place for a recording, which ends with that stretch and is named in its row.
    fn handle_frame(
        &mut self,
        now: Time,
        talker: (BranchId, DeviceId),
        sequence: u32,
        incarnation: &dyn Fn() -> Option<Incarnation>,
    ) -> (jiff::Timestamp, &mut Option<Box<dyn Recording>>);

    /// A recording has got its path. Its row is saved soon after its first sound.
    fn handle_recording(&mut self);

    /// A press has been made here, or has been heard to have begun at that frame of that voice.
    fn handle_urgent(
        &mut self,
        branch_id: BranchId,
        speaker: DeviceId,
        first: Option<(Incarnation, u32)>,
    );

    /// A press is known by its `alert`: it was made here, or is `late` and was not heard.
    fn handle_press(&mut self, peer: &Peer, branch_id: BranchId, alert: &Note, late: bool);

    /// Writes the fact that this `news` tells of. The board is ahead of its news, and may have later ones.
    fn handle_note(&mut self, peer: &Peer, branch_id: BranchId, news: &NoteNews);

    /// Deputies have signed these, and the device has just got them.
    fn handle_deeds(&mut self, peer: &Peer, deeds: &[Deed]);

    /// The same for an order.
    fn handle_order(&mut self, peer: &Peer, news: &OrderNews);

    /// Writes who lacks an order of this device's by now.
    fn handle_order_count(&mut self, order: &Order, count: &OrderCountReport);

    /// Writes the texts, alerts, orders and deeds that `peer` holds and the log has lost, and has it hold on to those
    /// that the log has yet to sync. Call it about once a second.
    fn recover_notes(&mut self, now: Time, peer: &mut Peer);

    /// The ids of the saved alerts whose raisings or cancels an earlier life had not logged.
    fn poll_unlogged_alerts(&mut self) -> BTreeSet<String>;

    /// Writes the talk that has ended, and how far the rest has got. Call it about once a second.
    /// It says when the log stops being written, and why, and when it is written again.
    fn review(&mut self, now: Time) -> Option<Result<(), String>>;
}
