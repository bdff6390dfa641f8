//! Each of our notes is given the view in which it was written, which puts those of different lives in order.

use super::{Courier, Scope};
use crate::board::Moment;
use crate::{Body, Held};

impl Courier {
    /// Gives our notes their moments, which are saved with them. A branch that is being left gives none.
    pub(super) fn fix_moments(&self, cx: &mut Scope) {
        let call = cx.board.newest_view(cx.origin).filter(|_| cx.gives).map(|it| it.0);
        let Some(last) = self.audiences.back().filter(|it| Some(it.view.call()) == call) else {
            return;
        };
        let own =
            cx.board.all().filter(|it| (it.note.origin, it.note.author) == (cx.origin, self.me.0));
        let is_new = |it: &&Held| {
            let is_fresh = !it.is_second_hand && it.age(cx.now).is_some();
            it.moment().is_none()
                && match it.note.body {
                    Body::Text(_) => is_fresh,
                    // A cancel must never pass for later than it is.
                    Body::End => is_fresh && it.note.is_by(&self.me.1) && last.since <= it.came_at,
                    _ => it.stands(),
                }
        };
        for (id, at) in Vec::from_iter(own.filter(is_new).map(|it| (it.note.id(), it.came_at))) {
            let moment = Moment { view: last.view.number, after: at.max(last.since) - last.since };
            cx.board.mark(cx.now, id, |it| it.memory.moment = Some((last.view.call(), moment)));
        }
    }
}
