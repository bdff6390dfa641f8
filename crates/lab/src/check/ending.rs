//! A run ends with one call that goes on, once a person has tried the way out of a frozen one.

use std::collections::BTreeSet;

use super::Case;
use super::findings::Findings;
use super::witness::CastIndex;
use crate::record::Deed;
use crate::record::entry::Note;
use crate::report::Promise;

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, chain, world, .. } = case;
    let end = world.at(script.finished);
    let belongs = |&who: &CastIndex| {
        let state = &end.peers[who];
        state.is_present()
            && !state.in_doubt
            && !state.full
            && !chain.barred.contains_key(&cast[who].device)
    };
    // Whoever has hung up, or has no record, has no call to regroup.
    let held_a_call = |who: CastIndex, at| {
        let (life, mut held) = (cast[who].part.life_at(at), BTreeSet::new());
        for noted in cast[who].notes_until(at).iter().filter(|it| it.life == life) {
            match noted.note {
                Note::Restored(_) | Note::Saved(_) => _ = held.insert(noted.branch_id),
                Note::Leaving | Note::Forgot | Note::Ended => _ = held.remove(&noted.branch_id),
                _ => {}
            }
        }
        !held.is_empty()
    };
    let tried = |&who: &CastIndex| {
        let act = Deed::Regroup(cast[who].peer, cast.call);
        let mut deeds = cast[who].part.deeds.iter();
        deeds.any(|(at, deed)| *at >= script.ended && **deed == act && held_a_call(who, *at))
    };
    let Some(first) = (0..cast.len()).filter(belongs).find(tried) else { return };
    let is_out = |&who: &CastIndex| {
        end.reach(first, who)
            && (end.peers[who].home.is_none() || end.peers[who].home != end.peers[first].home)
    };
    if let Some(who) = (0..cast.len()).filter(belongs).find(is_out) {
        let (peer, first) = (cast[who].peer, cast[first].peer);
        let detail = format!("peer {first} regrouped at the end, and peer {peer} was left out");
        findings.violate(Promise::Progress, detail);
    }
}
