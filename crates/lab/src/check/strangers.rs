//! A cancel outlasts any merge: whoever uses a cancelled ticket in a relative hears none of those who saw it
//! cancelled, until a person has let them in or given them another.
//!
//! It goes by the true order of events, and by the views' tickets and seats. It reads none of their lines.

use muster_node::View;

use super::chain::Commit;
use super::findings::Findings;
use super::witness::{CastIndex, Noted};
use super::{Case, Micros, NEVER};
use crate::record::entry::{Act, Note};
use crate::report::Promise;

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, chain, .. } = case;
    let plan = &script.log.calls[cast.call];
    let steps = || chain.commits.iter().filter_map(|it| Some((&chain.before(it)?.view, it)));
    let is_cancel = |(before, commit): &(&View, &Commit)| {
        commit.view.lines.cancelled().contains(&(&before.tickets[0]).into())
    };
    for (open, cancel) in steps().filter(is_cancel) {
        // Any ticket that these views have open is cancelled.
        let doors = steps().filter(|(before, entry)| {
            entry.proposed > cancel.at && before.tickets.iter().all(|it| open.tickets.contains(it))
        });
        for (before, entry) in doors {
            let is_stranger = |who: &&CastIndex| {
                (!plan.channel || plan.guests.contains(&cast[**who].peer))
                    && before.members().all(|it| it != cast[**who].device)
            };
            for &stranger in entry.seats.keys().filter(is_stranger) {
                for &speaker in cancel.seats.keys() {
                    if let Some(at) = overheard(case, (speaker, cancel), (stranger, entry)) {
                        let (stranger, speaker) = (cast[stranger].peer, cast[speaker].peer);
                        let [at, cancelled] = [at, cancel.at].map(|it| script.clock(it));
                        let detail = format!(
                            "peer {stranger} heard peer {speaker} at {at}, on a ticket which that one saw cancelled at {cancelled}"
                        );
                        findings.violate(Promise::Secrecy, detail);
                    }
                }
            }
        }
    }
}

/// When `stranger`, whom `entry` seated, first heard `speaker` against that one's `cancel`.
fn overheard(
    case: &Case,
    (speaker, cancel): (CastIndex, &Commit),
    (stranger, entry): (CastIndex, &Commit),
) -> Option<Micros> {
    let Case { cast, chain, .. } = case;
    let (witness, device) = (&cast[speaker], cast[stranger].device);
    let saved = |it: &&Noted| it.note == Note::Saved(cancel.id);
    let knew =
        witness.notes.iter().find(saved).map(|it| it.at).filter(|at| *at < entry.proposed)?;
    // A cancel spares whoever was there, and a mover has come by the ticket of its first seat.
    let had_a_seat =
        chain.commits.iter().any(|it| it.at < entry.at && it.seats.contains_key(&stranger));
    let lost_disk = witness.part.restarts.iter().find(|(at, disk)| *at > knew && !disk.is_whole());
    let let_in = cast.iter().flat_map(|it| &it.notes).filter(|it| it.note == Note::LetIn(device));
    let later = cast[stranger].notes_from(entry.proposed).iter();
    let new_ticket = later.filter(|it| matches!(it.note, Note::Acted(Act::Ticket(_))));
    let ends = let_in.chain(new_ticket).map(|it| it.at).chain(lost_disk.map(|it| it.0));
    let heard = cast.first_heard(speaker, stranger, entry.at);
    (!had_a_seat && heard < ends.min().unwrap_or(NEVER)).then_some(heard)
}
