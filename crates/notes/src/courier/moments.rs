//! Each of our notes is given the view in which it was written, which puts those of different lives in order.

use super::{Courier, Scope};
use crate::board::Moment;
use crate::{Body, Held};

impl Courier {
    /// Gives our notes their moments, which are saved with them. A branch that is being left gives none.
    pub(super) fn fix_moments(&mut self, cx: &mut Scope) {
        let branch_id = cx.board.newest_view(cx.call_id).filter(|_| cx.gives).map(|it| it.0);
        let Some(last) = self.audiences.back().filter(|it| Some(it.view.branch_id()) == branch_id)
        else {
            return;
        };
        // `last.since` only grows, so no note that has failed this passes it later.
        let is_new = |it: &Held| {
            let is_fresh = !it.is_second_hand && it.age(cx.now).is_some();
            (it.note.call_id, it.note.author) == (cx.call_id, self.me.0)
                && it.moment().is_none()
                && match it.note.body {
                    Body::Text(_) => is_fresh,
                    // A cancel must never pass for later than it is.
                    Body::End => is_fresh && it.note.is_by(&self.me.1) && last.since <= it.came_at,
                    _ => it.stands(),
                }
        };
        let new = self.untimed.review(cx.board, is_new).iter().filter_map(|it| cx.board.at(*it));
        for (id, at) in Vec::from_iter(new.map(|it| (it.note.id(), it.came_at))) {
            let moment = Moment { view: last.view.number, after: at.max(last.since) - last.since };
            cx.board
                .mark(cx.now, id, |it| it.memory.moment = Some((last.view.branch_id(), moment)));
        }
    }
}
