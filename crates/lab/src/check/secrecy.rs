//! Tries frames as they were sent against the secrets of those who must not hear them, and looks
//! for a nonce that was used twice.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::Digest;

use super::chain::Commit;
use super::findings::Findings;
use super::sframe::SframeKey;
use super::witness::{CastIndex, SealedLane};
use super::{Case, Micros};
use crate::record::entry::{Note, ViewId};
use crate::record::is_intact;
use crate::report::Promise;

/// A call is given this many tries of a secret, and one more for each so many frames played. If
/// that is too few for all, each frame gets the secrets from nearest in time to its view.
const TRIES: usize = 1_000;
const FRAMES_PER_TRY: usize = 200;
/// However large the run, one frame of each view gets this many.
const TRIES_PER_VIEW: usize = 8;

/// An epoch's secret as the key of one view, won or lost, with all who ever held it.
struct ViewSecret {
    bytes: [u8; 32],
    view: ViewId,
    since: Micros,
    holders: BTreeSet<CastIndex>,
}

/// One frame as it was sent.
struct Sent<'a> {
    speaker: CastIndex,
    lane: &'a SealedLane<'a>,
    sequence: u32,
    sframe: &'a [u8],
}

struct SecrecyTrial<'a> {
    case: &'a Case<'a>,
    secrets: Vec<ViewSecret>,
    /// The lanes that each key was used for.
    keys: BTreeMap<SframeKey, Vec<(CastIndex, &'a SealedLane<'a>)>>,
}

pub fn check<'a>(case: &'a Case<'a>, findings: &mut Findings) {
    let mut by_view: BTreeMap<_, Vec<Sent>> = BTreeMap::new();
    let mut played = 0;
    for (speaker, witness) in case.cast.iter().enumerate() {
        played += witness.heard.iter().map(Vec::len).sum::<usize>();
        for lane in &witness.lanes {
            let sent = |&(sequence, sframe)| Sent { speaker, lane, sequence, sframe };
            by_view
                .entry((lane.branch_id, lane.view))
                .or_default()
                .extend(lane.samples.iter().map(sent));
        }
        if witness.notes.iter().any(|noted| noted.note == Note::Unreadable) {
            findings.fail(format!("peer {} sent a frame with no SFrame header", witness.peer));
        }
    }
    by_view.retain(|_, frames| !frames.is_empty());
    if played > 0 && by_view.is_empty() {
        findings
            .fail("secrecy cannot be checked: frames were played, but none was recorded".into());
    }
    let budget = TRIES + played / FRAMES_PER_TRY;
    let first = TRIES_PER_VIEW.max(budget / by_view.len().max(1));
    let others = 1.max(budget / by_view.values().map(Vec::len).sum::<usize>().max(1));
    let mut trial = SecrecyTrial { case, secrets: secrets(case), keys: BTreeMap::new() };
    for ((branch_id, number), frames) in by_view {
        match case.chain.get(branch_id, number) {
            Some(view) => trial.try_view(view, &frames, [first, others], findings),
            None => {
                let detail =
                    format!("{} is under a view that never committed", trial.name(&frames[0]));
                findings.violate(Promise::OneView, detail);
            }
        }
    }
    trial.check_nonces(findings);
}

impl<'a> SecrecyTrial<'a> {
    fn try_view(
        &mut self,
        view: &Commit,
        frames: &[Sent<'a>],
        tries: [usize; 2],
        findings: &mut Findings,
    ) {
        let outsider = |secret: &ViewSecret| {
            let outsiders = secret.holders.iter().filter(|who| !view.seats.contains_key(who));
            outsiders
                .copied()
                .max_by_key(|&who| view.view.barred.contains(&self.case.cast[who].device))
        };
        let mut nearest: Vec<&ViewSecret> = self.secrets.iter().collect();
        nearest
            .sort_by_key(|secret| (secret.view != view.id, secret.since.abs_diff(view.proposed)));
        let suspects = nearest.iter().filter_map(|secret| Some((*secret, outsider(secret)?)));
        let suspects: Vec<_> = suspects.take(tries[0].max(tries[1])).collect();
        let mut hopeless = false;
        for (index, sent) in frames.iter().enumerate() {
            // The control: if no secret at all opens the frame, failing to open it proves nothing.
            let mut candidates = nearest.iter().take(if hopeless { 1 } else { usize::MAX });
            let Some((real, key)) =
                candidates.find_map(|secret| Some((*secret, self.open(secret, view, sent)?)))
            else {
                hopeless = true;
                findings.fail(format!(
                    "secrecy cannot be checked: no secret opens {}",
                    self.name(sent)
                ));
                continue;
            };
            findings.checked.frames_opened_by_members += 1;
            if sent.lane.samples[0].0 == sent.sequence {
                self.keys.entry(key).or_default().push((sent.speaker, sent.lane));
            }
            // Whoever holds the secret that does open it is tried, however far from the view.
            let twins = self.secrets.iter().filter(|secret| secret.bytes == real.bytes);
            let twins = twins.filter_map(|secret| Some((secret, outsider(secret)?)));
            for (secret, who) in twins.chain(suspects.iter().copied().take(tries[index.min(1)])) {
                let witness = &self.case.cast[who];
                findings.checked.decrypt_attempts += 1;
                findings.checked.decrypt_attempts_by_expelled +=
                    u64::from(view.view.barred.contains(&witness.device));
                if self.open(secret, view, sent).is_some() {
                    findings.checked.decrypted_by_outsiders += 1;
                    let (peer, number, frame) = (witness.peer, secret.view.number, self.name(sent));
                    let detail = format!(
                        "peer {peer}, which has no seat, opens {frame} with its secret of view {number}"
                    );
                    findings.violate(Promise::Secrecy, detail);
                    break;
                }
            }
        }
    }

    /// A view's hash is no secret, so an outsider would try the frame's as well as its own.
    fn open(&self, secret: &ViewSecret, view: &Commit, sent: &Sent) -> Option<SframeKey> {
        let hashes: [Option<Digest>; 2] =
            [Some(view.id.hash), (secret.view != view.id).then_some(secret.view.hash)];
        let mut keys = hashes
            .iter()
            .flatten()
            .map(|hash| SframeKey::of_view(&secret.bytes, hash, sent.lane.key_id));
        let speaker = &self.case.cast[sent.speaker].device;
        keys.find(|key| {
            key.open(sent.sframe, b"").is_some_and(|payload| {
                is_intact(speaker, self.case.cast.call, payload.len(), (sent.sequence, &payload))
            })
        })
    }

    /// Keys are told apart by their bytes, so it does not matter which peer, life or view used one.
    fn check_nonces(&self, findings: &mut Findings) {
        for lanes in self.keys.values() {
            let mut counters: Vec<_> = lanes.iter().flat_map(|(_, lane)| &lane.counters).collect();
            counters.sort_unstable();
            findings.checked.nonces += counters.len() as u64;
            if let Some(twice) = counters.windows(2).find(|two| two[0] == two[1]) {
                let users = lanes.iter().filter(|(_, lane)| lane.counters.contains(twice[0]));
                let users = users.map(|(who, lane)| {
                    let (peer, at) =
                        (self.case.cast[*who].peer, self.case.script.clock(lane.used.start));
                    format!("peer {peer} under view {} from {at}", lane.view)
                });
                let users = users.collect::<Vec<_>>().join(" and ");
                let detail =
                    format!("counter {} was used twice with one key, by {users}", twice[0]);
                findings.violate(Promise::Disk, detail);
            }
        }
    }

    fn name(&self, sent: &Sent) -> String {
        let speaker = &self.case.cast[sent.speaker];
        let at = self.case.script.clock(speaker.captured(sent.sequence));
        format!("peer {}'s frame of {at} under view {}", speaker.peer, sent.lane.view)
    }
}

fn secrets(case: &Case) -> Vec<ViewSecret> {
    let mut secrets = BTreeMap::new();
    for (who, witness) in case.cast.iter().enumerate() {
        for noted in &witness.notes {
            if let Note::Secret(view, bytes) | Note::SpeakerSecret(view, bytes) = noted.note {
                let new = || ViewSecret { bytes, view, since: noted.at, holders: BTreeSet::new() };
                let secret = secrets.entry((view, bytes)).or_insert_with(new);
                secret.since = secret.since.min(noted.at);
                secret.holders.insert(who);
            }
        }
    }
    secrets.into_values().collect()
}
