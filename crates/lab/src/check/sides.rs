//! What side calls must keep to, besides all that any call must: who gets in, and who is heard.

mod timing;

use super::Case;
use super::findings::Findings;
use crate::record::entry::Note;
use crate::report::Promise;

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, chain, .. } = case;
    for commit in chain.commits.iter().filter(|it| it.view.charter.side) {
        let (call, at) = (commit.call, script.clock(commit.at));
        if commit.id.number == 1 {
            timing::check(case, call, findings);
        }
        let mut others = chain.commits.iter().filter(|other| other.call != call);
        if others.any(|it| it.view.tickets.iter().any(|key| commit.view.tickets.contains(key))) {
            let detail = format!("side call {call:.4} honours another call's ticket at {at}");
            findings.violate(Promise::Minority, detail);
        }
        // Without cards, only those get in whom the frozen call would take back.
        let parent = commit.view.charter.ancestors.first();
        let parent = parent.and_then(|(call, parting)| chain.get(*call, parting.number.0));
        for seat in commit.view.seats.iter().filter(|_| commit.view.charter.channel.is_none()) {
            let device = &seat.device;
            if !parent.is_some_and(|it| it.view.seat(device).is_some() || it.view.dropped(device)) {
                let detail = format!("side call {call:.4} seats newcomer {device:.8} at {at}");
                findings.violate(Promise::Minority, detail);
            }
        }
    }
    for witness in cast.iter() {
        let is_side = |call| chain.get(call, 1).is_some_and(|first| first.view.charter.side);
        for lane in witness.lanes.iter().filter(|lane| is_side(lane.call)) {
            // A frame's time is kept to a tenth of a millisecond or so.
            let mut notes = witness.notes_until(lane.used.start + super::MS).iter();
            if !notes.any(|it| (it.note, it.life, it.call) == (Note::Pressed, lane.life, lane.call))
            {
                let (peer, at, call) = (witness.peer, script.clock(lane.used.start), lane.call);
                let detail =
                    format!("peer {peer} talked in side call {call:.4} from {at} with no press");
                findings.violate(Promise::Secrecy, detail);
                break;
            }
        }
    }
}
