//! One identity on two devices: a copied disk, or one card on two tablets.
//!
//! The call cannot tell a twin from a restart, and seats whichever asks. But a life that has ended
//! cannot take a seat that we were given after it, so whoever loses one in that way knows. The first
//! time, it takes the seat back, which tells the twin in turn. The second time, it gives way. So
//! both people are told, nobody gives way to a twin that has gone, and the later comer stays.

use std::time::Duration;

use muster_base::{BranchId, Time};
use muster_net::Net;

use crate::message::{Addresses, Message};
use crate::{Ending, Event, Membership, Refusal, View, ViewNumber};

/// How long a twin is kept in mind. One that comes later is a new one.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Twin {
    /// The view that gave this life its latest seat, unless a twin has since taken that.
    seated: Option<ViewNumber>,
    /// The views of other calls in which this peer had a seat, and had not signed it away.
    seated_before: Vec<(BranchId, ViewNumber)>,
    met_at: Option<Time>,
}

impl Membership {
    /// Notes our seat in `parent`. If this call goes on from there with a first seat for us, that is a twin's.
    pub(in crate::membership) fn note_seat_in(&mut self, parent: &Self) {
        let seated = parent.seated_view().map(|view| (parent.branch_id, view.number));
        self.enrolment.twin.seated_before.extend(seated);
    }

    /// Looks at who sits for our device in a view that has just been installed.
    pub(in crate::membership) fn watch_for_twin(&mut self, now: Time, view: &View) {
        let Some(seat) = view.seat(&self.me.0) else { return };
        let parent =
            view.charter.ancestors.first().map(|(branch_id, parting)| (*branch_id, parting.number));
        let twin = &mut self.enrolment.twin;
        let before = std::mem::take(&mut twin.seated_before);
        if seat.since.0 == 1 && parent.is_some_and(|it| before.contains(&it)) {
            twin.seated = Some(ViewNumber::default());
        }
        if seat.incarnation == self.me.1 {
            self.enrolment.twin.seated = Some(seat.since);
        } else if self.enrolment.twin.seated.take_if(|ours| *ours < seat.since).is_some() {
            // If a request of ours could yet put the twin out, both might give way.
            let asked = self.petition.outstanding();
            let may_return = asked.is_some_and(|(request, _)| request.claim.basis >= seat.since);
            if !self.has_twin(now) {
                self.emit(Event::Twin);
            } else if !may_return {
                self.end(Ending::Refused(Refusal::Twin));
            }
            self.enrolment.twin.met_at = Some(now);
        }
    }

    /// If `next` would give our seat to a twin, says where that is to all who ask us for a seat. We may
    /// be about to give way, and be the only member whom they can find.
    pub(in crate::membership) fn refer_to_twin(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        next: &View,
        hints: &Addresses,
    ) {
        let is_replaced = view.seat_of(self.me).is_some() && next.seat_of(self.me).is_none();
        let seat = next.index(&self.me.0).filter(|_| is_replaced);
        let Some((_, address)) = hints.iter().find(|(at, _)| Some(*at) == seat) else { return };
        let lives = self.presence.contacts().map(|(life, contact)| (contact.device, *life));
        for (_, life) in Vec::from_iter(lives.filter(|it| next.seat_of(*it).is_none())) {
            self.send(now, net, life, Message::TryAt(*address));
        }
    }

    pub(in crate::membership) fn has_twin(&self, now: Time) -> bool {
        self.enrolment.twin.met_at.is_some_and(|at| now - at < MEMORY)
    }
}
