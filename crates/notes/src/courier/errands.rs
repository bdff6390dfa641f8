//! A note may have come along a chain that its author cannot span. So receipts and answers go back the way
//! that it came: each holder brings them to whoever gave it the note, and to the author if that seems in touch.

use std::collections::BTreeMap;

use muster_base::DeviceId;
use muster_consensus::{Seat, View};
use muster_net::Delivery;

use super::giving::Members;
use super::pace::REPORTS;
use super::taking::take_answer;
use super::{Courier, Scope};
use crate::board::Errand;
use crate::envelope::{Receipt, Word};
use crate::{Held, NoteId};

/// The most receipts in one envelope.
const BATCH: usize = 20;
/// Their queue, which is no author's.
const ERRANDS: (usize, DeviceId) = (REPORTS, DeviceId([1; 32]));

impl Courier {
    pub(super) fn run_errands(&mut self, cx: &mut Scope, members: &Members, open: &[NoteId]) {
        let mut due = BTreeMap::<DeviceId, Vec<Receipt>>::new();
        for held in cx.board.pick(open).filter(|it| !it.errands.is_empty()) {
            let Some(author) = members.get(&held.note.author) else { continue };
            let giver = held.giver.and_then(|it| members.get(&it));
            let next = [author].into_iter().chain(giver).filter(|it| it.1.is_some()).map(|it| it.0);
            for (receipt, errand) in held.errands(self.me.0).filter(|it| it.1 != Errand::Done) {
                self.look_later(cx.now);
                for next in next.clone().filter(|it| errand != Errand::With(it.incarnation)) {
                    due.entry(next.device).or_default().push(receipt);
                }
            }
        }
        for (device, mut receipts) in due {
            receipts.truncate(BATCH);
            let ids = receipts.iter().map(Receipt::print).collect();
            if let Some(flight) = self.next_try(cx, members[&device], ERRANDS, ids) {
                let delivery = if flight.tries == 0 { Delivery::Once } else { Delivery::Reliable };
                self.take_off(cx, members[&device].0, ERRANDS, flight);
                self.send(cx, &[members[&device].0], delivery, &[Word::Brings(receipts)]);
            }
        }
    }

    /// Gives the reply.
    pub(super) fn take_errands(&self, cx: &mut Scope, view: &View, receipts: Vec<Receipt>) -> Word {
        for &Receipt { id, device, answered } in receipts.iter().take(BATCH) {
            let is_welcome =
                |it: &&mut Held| it.note.call_id == cx.call_id && (cx.may_hear)(&device);
            let Some(held) = cx.board.get_mut(id).filter(is_welcome) else { continue };
            if held.note.author != self.me.0 {
                held.add_errand(device, answered);
                continue;
            }
            cx.board.credit(cx.now, id, device);
            view.seat(&device).filter(|_| answered).inspect(|seat| take_answer(cx, id, seat));
        }
        Word::Brought(receipts)
    }

    pub(super) fn take_brought(&self, cx: &mut Scope, from: &Seat, receipts: &[Receipt]) {
        for receipt in receipts {
            if let Some(held) = cx.board.get_mut(receipt.id) {
                let is_done = held.note.author == from.device;
                let errand = if is_done { Errand::Done } else { Errand::With(from.incarnation) };
                held.hand_over(receipt, errand);
            }
        }
    }
}

impl Receipt {
    /// Tells it from the others in a flight.
    fn print(&self) -> NoteId {
        NoteId(std::array::from_fn(|at| {
            self.id.0[at] ^ self.device.0[at] ^ u8::from(self.answered)
        }))
    }
}
