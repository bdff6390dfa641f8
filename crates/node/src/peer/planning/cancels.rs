//! Taking the cancel of an alert to readers from whom the plan has parted its author.
//!
//! It goes the way that deeds do: from each device that keeps them for others to the next, and from those to its
//! readers. Nobody on the way stores it, and no receipt comes back. So its author repeats it, ever less often, for as
//! long as anybody is not known to have it. See `journal/bugs/cancel-after-a-move.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{Bucket, Digest, Retry, Time, ms, wire};
use muster_org::Issuer;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::exchange::{IdStart, Keeps, start_of};
use crate::{Contact, Peer};

/// The kind of optional message that they travel in.
pub(in crate::peer) const CANCELS: u16 = 4;
/// The first and the longest wait before they are sent again.
const AGAIN: [Duration; 2] = [ms(1_000), ms(60_000)];
/// The most readers that one names.
const READERS: usize = 64;
/// So many are remembered, which is more than the allowance lets by while one goes round.
const SEEN: usize = 256;

#[derive(Default)]
pub struct Cancels {
    /// The hash of those that were last due.
    due: Option<Digest>,
    again: Retry,
    seen: VecDeque<[u8; 8]>,
    /// For passing on those of others.
    allowance: Bucket<64, 8>,
}

#[derive(Serialize, Deserialize)]
struct FarCancel {
    /// Tells it from its repeats.
    occasion: [u8; 8],
    cancel: ByteBuf,
    readers: Vec<IdStart>,
}

impl Peer {
    /// Sends ours, if they are due. True if it has.
    pub(super) fn send_cancels(&mut self, now: Time) -> bool {
        let (all, it) = (self.board.cancels_for_the_absent(), &mut self.planning.cancels);
        let hash = Digest::of("muster far cancels", &Vec::from_iter(all.iter().map(|it| &it.0)));
        if it.due.replace(hash) != Some(hash) {
            it.again = Retry::default();
        }
        if all.is_empty() || !it.again.poll(now, AGAIN[0], AGAIN[1], &mut self.random) {
            return false;
        }
        for (cancel, readers) in all {
            for readers in readers.chunks(READERS) {
                let (occasion, readers) =
                    (self.random.bytes(), readers.iter().map(start_of).collect());
                self.pass_cancel(
                    now,
                    None,
                    &FarCancel { occasion, cancel: cancel.clone().into(), readers },
                );
            }
        }
        true
    }

    pub(in crate::peer) fn handle_cancel(&mut self, now: Time, from: Contact, bytes: &[u8]) {
        let word = wire::decode::<FarCancel>(bytes);
        let Some(word) = word.filter(|it| !self.planning.cancels.seen.contains(&it.occasion))
        else {
            return;
        };
        let plan = self.planning.plan.read(&self.notices);
        self.board
            .take_cancel(now, &word.cancel, |author| plan.out(author, Issuer::Unknown).is_none());
        if self.planning.exchange.keeps() > Keeps::Own
            && self.planning.cancels.allowance.take(now, 1)
        {
            self.pass_cancel(now, Some(from), &word);
        }
    }

    fn pass_cancel(&mut self, now: Time, from: Option<Contact>, word: &FarCancel) {
        let seen = &mut self.planning.cancels.seen;
        seen.truncate(SEEN - 1);
        seen.push_front(word.occasion);
        let readers = BTreeSet::from_iter(&word.readers);
        let is_next = |it: &Contact| {
            readers.contains(&start_of(&it.device))
                || self.planning.exchange.keeps_of(it) > Keeps::Own
        };
        for to in Vec::from_iter(self.contacts(now).filter(|it| Some(*it) != from && is_next(it))) {
            self.send_extra(now, &to, CANCELS, wire::encode(word));
        }
    }
}
