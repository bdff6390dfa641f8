//! Talk to our [companions](crate::companions), while we have no seat.

use std::sync::Arc;

use muster_base::wire;
use muster_membership::{Seats, View};

use super::Speaking;
use crate::drawn;
use crate::media::MediaContext;
use crate::packet::{Bundle, Item, TalkNotice};

impl Speaking {
    /// The companions who get the next bundle, with a view that seats them and us.
    pub(super) fn companions(&mut self, cx: &MediaContext) -> Vec<(Arc<View>, Seats)> {
        let mut all = cx.keys.companion_audiences(cx.now, cx.links);
        for (view, seats) in &mut all {
            let wanted = seats.of(view).filter(|(_, seat)| {
                let is_sure = cx.keys.is_just_out_with_us(cx.now, seat);
                is_sure.then(|| self.listeners.trust(&seat.incarnation));
                !self.excluded.contains(&seat.device)
                    && (is_sure || self.serves_doubtful(cx, seat.incarnation))
            });
            *seats = wanted.map(|(index, _)| index).collect();
        }
        all.retain(|(_, seats)| !seats.is_empty());
        all
    }

    /// Sends the unsent frames, or else the last, to those in these `seats` of `view`.
    pub(super) fn send_to_companions(
        &mut self,
        cx: &mut MediaContext,
        (view, seats): (&Arc<View>, Seats),
        talk: TalkNotice,
    ) {
        let me = cx.keys.me.1;
        let Some(key) = (!seats.is_empty()).then(|| cx.lanes.draw(view, &me)).flatten() else {
            return;
        };
        let first = self.history.len().saturating_sub(self.unsent.max(1));
        let frames = self.history.for_companions(cx, (key, seats), |at, _| at >= first);
        let packet = wire::encode(&Item::Own(Bundle { frames, talk }));
        seats.iter().for_each(|seat| drawn::send_with(cx, (key, seat), &packet));
    }

    /// Call before the view `next` gives us a seat again. What is unsent goes while it still may, and
    /// those who stay out are told that no more will come, so that they neither ask nor search for it.
    pub fn leave_companions(&mut self, cx: &mut MediaContext, next: &View) {
        if self.promised == 0 && self.unsent == 0 {
            return;
        }
        let talk = self.talk(cx);
        for (view, seats) in self.companions(cx) {
            let seated = seats.filter(&view, |it| Seats::index_of(next, &it.incarnation).is_some());
            if self.unsent > 0 {
                self.send_to_companions(cx, (&view, seated), talk);
            }
            self.send_to_companions(cx, (&view, seats - seated), TalkNotice { next: 0, ..talk });
        }
        self.doubted.clear();
        self.unsent = 0;
    }
}
