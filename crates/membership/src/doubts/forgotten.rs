//! A view forgets whoever has hung up, at a recovery or after 64 others. A ticket that they gave out then
//! names no host, who might have been a device that is doubted or barred. But not if this device has watched
//! that ticket from its start, and no such device has been where it could learn the secret.

use std::borrow::Cow;
use std::collections::BTreeSet;

use muster_base::DeviceId;
use muster_book::{Comer, Reader, Trust};

use crate::{Memento, Remembered, View};

type News = Vec<(DeviceId, Memento)>;

/// Our trust, with those spared who have come on a watched ticket from a forgotten host; and the news of that.
pub(super) fn spare_their_guests<'a>(
    view: &View,
    kept: &'a Remembered,
    reader: &Reader,
) -> (Cow<'a, Trust>, News) {
    let is_guest = |comer: &Comer| {
        let link = comer.1.filter(|it| it.host.is_none() && !kept.trust.has_cancelled(it.ticket));
        link.is_some_and(|link| kept.watched.contains(&link.ticket))
            && !kept.trust.spared().contains(comer)
    };
    let comers = view.members().map(|it| (it, view.lines.comer((&it).into())));
    let mut guests = Vec::from_iter(comers.filter(|it| is_guest(&it.1)));
    if guests.is_empty() || !knows_all_we_do(view, kept, reader) {
        return (Cow::Borrowed(&kept.trust), Vec::new());
    }
    let mut trust = kept.trust.clone();
    guests.iter().for_each(|it| trust.set_spared(it.1, true));
    // We may have missed the views in which somebody came who could be their host.
    let verdicts = trust.read(&view.lines, &view.barred, reader);
    if !view.ticket_holders().all(|it| verdicts.is_good((&it).into())) {
        guests.clear();
        trust.clone_from(&kept.trust);
    }
    (Cow::Owned(trust), guests.into_iter().map(|(it, comer)| (it, Memento::spare(comer))).collect())
}

/// Which of the open tickets device `me` begins to watch, or ceases to.
pub(super) fn watch(
    view: &View,
    kept: &Remembered,
    reader: &Reader,
    doubted: &BTreeSet<DeviceId>,
    me: DeviceId,
) -> News {
    let is_clean = doubted.is_empty()
        && view.ticket_holders().all(|it| !reader.barred.contains(&(&it).into()));
    // A ticket starts with a cancel. Whoever comes later with no doubts of its own takes the call's word.
    let is_start = view.lines.cancelled().iter().any(|it| !kept.trust.has_cancelled(*it));
    let was_here = view.seat(&me).is_none_or(|it| it.since < view.number);
    let is_due = !is_clean || is_start && (was_here || kept.trust == Trust::default());
    let changed = view
        .tickets
        .iter()
        .map(Into::into)
        .filter(|it| is_due && kept.watched.contains(it) != is_clean);
    changed.map(|it| (me, Memento::Watched(it, is_clean))).collect()
}

/// Whether the branch has every cancel and every bar that we have. Or else it may have admitted anybody.
fn knows_all_we_do(view: &View, kept: &Remembered, reader: &Reader) -> bool {
    let cancelled = BTreeSet::from_iter(view.lines.cancelled());
    reader.barred.iter().all(|bar| view.barred.iter().any(|it| *bar == it.into()))
        && kept.trust.cancelled().iter().all(|it| cancelled.contains(it))
}
