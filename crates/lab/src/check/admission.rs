//! The promise about minorities: what may commit, and who may get in.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{BranchId, DeviceId};

use super::chain::Commit;
use super::findings::Findings;
use super::witness::{CLOCK_ERROR, CastIndex, Noted};
use super::world::Period;
use super::{Case, MS, Micros};
use crate::record::Deed;
use crate::record::entry::Note;
use crate::report::Promise;

/// Real peers do not all feel a step in the same instant.
const STEP_SLACK: Micros = 100 * MS;

pub fn check(case: &Case, findings: &mut Findings) {
    let Case { script, cast, chain, .. } = case;
    let mut bars: BTreeMap<BranchId, BTreeSet<DeviceId>> = BTreeMap::new();
    for commit in &chain.commits {
        let mut complain = |what: String| {
            let (number, at) = (commit.id.number, script.clock(commit.at));
            findings
                .violate(Promise::Minority, format!("view {number}, committed at {at}, {what}"));
        };
        let bars = bars.entry(commit.branch_id).or_insert_with(|| inherited_bars(case, commit));
        bars.extend(commit.view.barred.iter());
        let before = chain.before(commit);
        for seat in &commit.view.seats {
            let Some(who) = cast.who(&seat.device) else {
                complain(format!("seats device {:.8}, which nobody invited", seat.device));
                continue;
            };
            let is_new = before.is_none_or(|before| !before.seats.contains_key(&who));
            if bars.contains(&seat.device) {
                complain(format!("seats peer {}, which is barred", cast[who].peer));
            } else if is_new && !is_invited(case, who, commit.at) {
                complain(format!("seats peer {}, which nobody invited", cast[who].peer));
            }
        }
        let Some(before) = before else { continue };
        let (reached, members) = (reached(case, before, commit), before.view.seats.len());
        if 2 * reached <= members {
            let peer = cast[commit.by].peer;
            complain(format!(
                "was chosen by peer {peer}, which reached {reached} of {members} members"
            ));
        }
        let barred = commit.view.barred.iter().filter(|device| chain.barred[device] == commit.at);
        for who in barred.filter_map(|device| cast.who(device)) {
            if !was_voted_out(case, before, who, commit.at) {
                complain(format!("bars peer {}, though no majority voted to", cast[who].peer));
            }
        }
    }
}

/// A successor keeps the bars of the views that it was regrouped from.
fn inherited_bars(case: &Case, first: &Commit) -> BTreeSet<DeviceId> {
    let ancestors = first.view.charter.ancestors.iter();
    let parents =
        ancestors.filter_map(|(branch_id, parting)| case.chain.get(*branch_id, parting.number.0));
    parents.flat_map(|parent| parent.view.barred.iter().copied()).collect()
}

fn is_invited(case: &Case, who: CastIndex, by: Micros) -> bool {
    case.cast[who].part.deeds.iter().any(|(at, deed)| {
        let asks =
            matches!(deed, Deed::Found(_, call) | Deed::Join(_, call) if *call == case.cast.call);
        asks && *at <= by + STEP_SLACK
    })
}

/// How many voters the chooser had a path to, at any time while the view was being decided. Votes
/// wait in a paused peer's socket, so a pause breaks no path. A path that leads only to the
/// chooser counts for a member who did vote, since votes that are shown make a certificate. So
/// does a path through a dropped member, which relays while it waits for a seat.
fn reached(case: &Case, before: &Commit, commit: &Commit) -> usize {
    // Real peers outlive the run for a moment, in the world as it last stood.
    let from = (commit.proposed - STEP_SLACK).min(case.script.finished);
    let epochs = case.world.during(from..commit.at + STEP_SLACK);
    let is_dropped = |&who: &CastIndex| before.view.dropped(&case.cast[who].device);
    let dropped: Vec<_> = (0..case.cast.len()).filter(is_dropped).collect();
    let linked = |epoch: &Period, who: CastIndex| {
        let cut = [who, commit.by].iter().any(|&end| epoch.peers[end].is_isolated());
        let relays = |&who: &CastIndex| epoch.peers[who].zone.is_none() && !epoch.peers[who].dead;
        let relayed = before.seats.keys().chain(commit.seats.keys()).any(relays);
        let carried = dropped.iter().any(relays);
        let shown = (carried || epoch.leaks(who, commit.by))
            && commit.votes.iter().any(|&(at, voter, _)| voter == who && at <= commit.at);
        !epoch.peers[who].dead && !cut && (relayed || shown || !epoch.parts(who, commit.by))
    };
    let voters = before.seats.keys();
    voters.filter(|&&who| who == commit.by || epochs.iter().any(|epoch| linked(epoch, who))).count()
}

/// Whether a step asked for the expulsion, and a majority of the deciding view had said yes.
pub fn was_voted_out(case: &Case, before: &Commit, subject: CastIndex, by: Micros) -> bool {
    let Case { cast, chain, .. } = case;
    let asked = cast[subject]
        .part
        .deeds
        .iter()
        .any(|(at, deed)| *at <= by + STEP_SLACK && deed.accuses_in(cast.call));
    let device = cast[subject].device;
    let is_cause = |noted: &Noted| {
        let view = noted.note.committed().and_then(|id| chain.get(noted.branch_id, id.number));
        [Note::Warned(device), Note::Condemned(device, true)].contains(&noted.note)
            || view.is_some_and(|it| it.view.barred.contains(&device))
    };
    let agreed = |&&who: &&CastIndex| {
        let notes = cast[who].notes_until(by + STEP_SLACK);
        // Where no person is asked, only a bar or a notice that the device knows of can speak for them.
        let has_cause = |at: Micros| cast[who].notes_until(at + CLOCK_ERROR).iter().any(is_cause);
        let is_yes = |it: &Noted| {
            it.note == Note::Agreed(device) || it.note == Note::Seconded(device) && has_cause(it.at)
        };
        who != subject && notes.iter().any(is_yes)
    };
    asked && 2 * before.seats.keys().filter(agreed).count() > before.view.seats.len()
}
