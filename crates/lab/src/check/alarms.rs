//! No alarm without a cause. Nothing in the lab can fork a call, and only a thief makes a twin.

use super::Case;
use super::findings::Findings;
use crate::record::Deed;
use crate::record::entry::Note;
use crate::report::Promise;

pub fn check(case: &Case, findings: &mut Findings) {
    for witness in case.cast.iter() {
        let theft = witness.part.deeds.iter().find(|(_, deed)| matches!(deed, Deed::Steal(_)));
        for noted in &witness.notes {
            let (promise, what) = match noted.note {
                Note::Forked => (Promise::OneView, "a fork"),
                Note::Twin if theft.is_none_or(|(at, _)| *at > noted.at) => {
                    (Promise::Progress, "a twin that it does not have")
                }
                _ => continue,
            };
            let (peer, at) = (witness.peer, case.script.clock(noted.at));
            findings.violate(promise, format!("peer {peer} warned at {at} of {what}"));
        }
    }
}
