//! Giving guests all the notices, so that they know of a revoked device before it comes.
//!
//! A card holder offers its organisation's to each guest, and a guest offers those that it has to
//! each member. The receiver takes them from one at a time, a page at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use muster_base::{Incarnation, Time, ms};
use muster_keys::Holder;
use muster_net::{Jam, Net};
use muster_org::{MAX_NOTICES, NoticeList, NoticeRange, Notices, Summary};

use crate::View;
use crate::membership::Membership;
use crate::message::Message;
use crate::papers::{PAGE_BYTES, Papers, Share};
use crate::tuning::{FEW, PAGE_PATIENCE};

/// The least time between two offers to one member, or in a large call to any.
const OFFER_EVERY: Duration = ms(1_000);

#[derive(Default)]
pub(super) struct Sharing {
    /// What each member was last offered, and when unless it has said that it has those.
    offered: BTreeMap<Incarnation, (Summary, Option<Time>)>,
    offered_at: Time,
    /// Whom we are taking from, when we last asked, and whether they are our own organisation's.
    source: Option<(Incarnation, Time, bool)>,
    /// The last sets that we have taken whole.
    taken: VecDeque<Summary>,
}

impl Membership {
    /// A card holder keeps other organisations' notices to the calls that list their devices. Anybody
    /// can found an organisation, and its word would else reach every device of this one.
    fn shared_notices(&self) -> &Notices {
        self.notices_of(self.who.card.is_some())
    }

    fn notices_of(&self, own_organisation: bool) -> &Notices {
        if own_organisation { &self.enrolment.notices } else { &self.enrolment.warnings.held }
    }

    pub(super) fn offer_notices(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let (summary, is_large) = (self.shared_notices().summary(), view.seats.len() > FEW);
        let rests = is_large && now - self.enrolment.sharing.offered_at < OFFER_EVERY;
        if summary.count == 0 || rests || !self.has_voice() {
            return;
        }
        // However many there are, only a few offer at a time.
        self.enrolment.sharing.offered_at = now;
        if is_large && self.random.below(view.seats.len()) >= FEW {
            return;
        }
        let known = &self.enrolment.acquaintances;
        let is_owed = |it| {
            self.who.card.is_none() || known.guests.contains(it) && !known.verified.contains_key(it)
        };
        let owed = self.others_in_touch().filter(|seat| {
            seat.has_taken_seat && is_owed(&seat.device) && self.warning_of(&seat.device).is_none()
        });
        let mut due = Vec::from_iter(owed.filter_map(|seat| {
            match self.enrolment.sharing.offered.get(&seat.voice) {
                Some((_, Some(at))) => (now - *at >= OFFER_EVERY).then_some(seat.voice),
                Some((had, None)) if *had == summary => None,
                _ => Some(seat.voice),
            }
        }));
        if due.is_empty() || net.pressure(now).jam != Jam::Clear {
            return;
        }
        self.random.shuffle(&mut due);
        due.truncate(if is_large { 1 } else { FEW });
        let notices = Vec::from_iter(self.shared_notices().newest().cloned());
        let offer = Papers::Share(Share { summary, notices, next: Some(NoticeList::default()) });
        let sharing = &mut self.enrolment.sharing;
        sharing.offered.retain(|voice, _| self.presence.contact(voice).is_some());
        sharing.offered.extend(due.iter().map(|voice| (*voice, (summary, Some(now)))));
        due.into_iter()
            .for_each(|voice| self.send(now, net, voice, Message::Papers(offer.clone())));
    }

    pub(super) fn handle_share(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (member, voice): Holder,
        Share { summary, notices, next }: Share,
    ) {
        if self.view().is_none_or(|view| view.seat(&member).is_none()) || self.shuts_out(&member) {
            return;
        }
        let organisation = self.who.card.as_ref().map(|card| card.organisation());
        let are_ours = notices.iter().any(|it| Some(it.organisation) == organisation);
        for notice in notices {
            // Room is kept for the warnings about devices that a call lists.
            let has_room = usize::from(self.enrolment.warnings.count()) < MAX_NOTICES / 8 * 7;
            if has_room || Some(notice.organisation) == organisation {
                self.take_warning(notice);
            }
        }
        let is_held = [true, false].iter().any(|it| self.notices_of(*it).summary() == summary);
        let Sharing { source, taken, .. } = &mut self.enrolment.sharing;
        source.take_if(|(_, asked_at, _)| now - *asked_at >= PAGE_PATIENCE);
        let earlier = source.take_if(|(giver, ..)| *giver == voice);
        let wanted = match next.filter(|_| !is_held && !taken.contains(&summary)) {
            Some(_) if source.is_some() => return,
            // The offer has been repeated while a page is on its way.
            Some(from) if from == NoticeList::default() && earlier.is_some() => {
                return *source = earlier;
            }
            Some(from) => {
                let are_ours = earlier.map_or(are_ours, |(.., are_ours)| are_ours);
                *source = Some((voice, now, are_ours));
                Some(self.notices_of(are_ours).page(from))
            }
            None => {
                taken.retain(|it| *it != summary);
                taken.push_front(summary);
                taken.truncate(FEW);
                None
            }
        };
        self.send(now, net, voice, Message::Papers(Papers::Shared(summary, wanted)));
    }

    pub(super) fn handle_shared(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        voice: Incarnation,
        (summary, wanted): (Summary, Option<NoticeRange>),
    ) {
        let Some(offered) = self.enrolment.sharing.offered.get_mut(&voice) else { return };
        *offered = (summary, wanted.is_some().then_some(now));
        if let Some((notices, next)) =
            wanted.map(|page| self.shared_notices().missing_from(&page, PAGE_BYTES))
            && self.enrolment.acquaintances.may_serve(now, voice, notices.len())
        {
            self.send(
                now,
                net,
                voice,
                Message::Papers(Papers::Share(Share { summary, notices, next })),
            );
        }
    }
}
