//! Borrowing a view's frame key from another member.
//!
//! A member whose commits or Welcome cannot be had needs a new seat, which takes a vote, and so a
//! quorum. But it has a seat, and with it a right to the key. So it asks, and talks on meanwhile.

use muster_base::Time;
use muster_keys::{Borrower, Holder};
use muster_net::Net;
use serde_bytes::ByteBuf;

use super::Membership;
use crate::message::Message;
use crate::presence::Reach;
use crate::tuning::PROBE_EVERY;
use crate::{KeyEvent, Trace, View, ViewNumber};

/// One stretch of being without the group's key.
pub(crate) struct Loan {
    borrower: Borrower,
    /// The newest view whose key we were lent.
    has: ViewNumber,
    ask_at: Time,
    turn: usize,
}

impl Membership {
    /// Asks those who have the key, in turn, while ours is late or lost.
    pub(super) fn borrow_key(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        if view.seat_of(self.me).is_none() || self.key.keyed() == view.number {
            self.key.loan = None;
            return;
        }
        if !(self.key.lost || self.key_is_late(now)) {
            return;
        }
        let lends = |seat: &&Reach| seat.holds_key() && seat.device != self.me.0;
        let mut lenders: Vec<_> = self.presence.seats().iter().filter(lends).collect();
        // Whoever has just answered us is surely alive.
        lenders.sort_by_key(|seat| !seat.is_near());
        let near = lenders.partition_point(|seat| seat.is_near());
        if lenders.is_empty() {
            return;
        }
        let loan = self.key.loan.get_or_insert_with(|| Loan {
            borrower: self.key.keyring.borrower(),
            has: ViewNumber::default(),
            ask_at: now,
            turn: self.random.below(if near > 0 { near } else { lenders.len() }),
        });
        if loan.has == view.number {
            return;
        }
        let due = now >= loan.ask_at;
        let lender = lenders[loan.turn % lenders.len()].voice;
        if due {
            (loan.ask_at, loan.turn) =
                (now + PROBE_EVERY + self.presence.round_trip(), loan.turn + 1);
        }
        let ask_at = loan.ask_at;
        let request = Message::Borrow(ByteBuf::from(loan.borrower.public()));
        if due {
            self.send(now, net, lender, request);
        }
        self.wake_by(ask_at);
    }

    /// Lends the newest view's key, and only to an incarnation that it seats.
    pub(super) fn lend_key(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        asker: Holder,
        public: &[u8],
    ) {
        if let Some(sealed) = view.seat_of(asker).and_then(|_| self.key.lend(view, public)) {
            self.send(now, net, asker.1, Message::Lent(view.number, ByteBuf::from(sealed)));
        }
    }

    /// Nothing proves the secret, so it is taken only from one whom the view trusts with the real one.
    pub(super) fn handle_lent(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        lender: Holder,
        number: ViewNumber,
        sealed: &[u8],
    ) {
        let newest = self.view().filter(|view| view.number == number);
        let view = newest.or_else(|| Some(self.history.as_ref()?.get(number)?.0)).cloned();
        let seats_both =
            |view: &View| [self.me, lender].iter().all(|it| view.seat_of(*it).is_some());
        if let Some(view) = view.filter(|view| seats_both(view) && number > self.key.keyed())
            && let Some(loan) = self.key.loan.as_mut().filter(|loan| number > loan.has)
            && let Some(secret) = loan.borrower.open(view.hash(), sealed)
        {
            // The same lender is asked for the next.
            (loan.has, loan.turn) = (number, loan.turn.saturating_sub(1));
            // Or a recording of this answer would open the view's frames for as long as we borrow.
            loan.borrower = self.key.keyring.borrower();
            self.trace(Trace::Rare("key borrowed"));
            self.emit_key(now, net, KeyEvent::Keyed, view, secret);
        }
    }
}
