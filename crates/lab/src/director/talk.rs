//! Who talks: everybody or those whose turn it is, and whoever has yet to get on the air.
//!
//! The checker works out from the records when a peer was on the air. The director's own answer
//! only has to be no earlier, so that nobody stops talking too soon.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_node::{BranchId, Time};
use rand::seq::IndexedRandom;

use super::cast::Member;
use super::{Cue, Director, Stage};
use crate::dice;
use crate::orders::{Awaited, Chore};
use crate::record::{CallIndex, PeerIndex};
use crate::scenario::{Arrivals, TalkSpec};

/// A peer talks this much longer than it seems to need.
const MARGIN: Duration = Duration::from_millis(60);
/// The longest that the hosts of a run take to find each other again.
const NEWS_OF_A_HEAL: Duration = Duration::from_secs(1);

pub(super) struct TalkTurn {
    holder: PeerIndex,
    ends: Time,
}

/// What stands between a peer and being on the air. Those who go away or out of reach don't count.
pub(super) struct Remaining {
    unheard_by: BTreeSet<PeerIndex>,
    /// Those who have heard it. Its own side of a split does so before it has a seat again.
    heard_by: BTreeSet<PeerIndex>,
    /// Only a frame that was captured since then shows that it is on the air.
    counts_from: Time,
    unheard: BTreeSet<PeerIndex>,
    /// It does not talk. It needs the others to hold its key, and not to hear it.
    muted: bool,
    /// The newest view when it began.
    began_in: Option<(BranchId, u32)>,
    /// The first view since then that it has saved with its key.
    keyed_in: Option<(BranchId, u32)>,
}

impl Director {
    /// Follows a newcomer or returner until it is on the air.
    pub(super) fn begin_wait(&mut self, call: CallIndex, peer: PeerIndex) {
        self.wait(call, peer, self.scenario.calls[call].media.arrivals == Arrivals::Listen);
    }

    /// Has `peer` talk until it and the others have heard each other.
    pub(super) fn begin_wait_aloud(&mut self, call: CallIndex, peer: PeerIndex) {
        self.wait(call, peer, false);
    }

    fn wait(&mut self, call: CallIndex, peer: PeerIndex, muted: bool) {
        if !self.cast.calls[call].formed || !self.cast.is(call, peer, Member::belongs) {
            return;
        }
        let mut others = self.cast.present(call, Member::listens);
        others.retain(|&other| other != peer);
        for &listener in others.iter().filter(|_| !muted) {
            self.have_listen(call, listener, peer);
        }
        let talks =
            |other: &PeerIndex| self.cast.is(call, *other, |member| member.talking && !member.held);
        let unheard: BTreeSet<_> = others.iter().copied().filter(talks).collect();
        let speakers = unheard.iter().map(|&other| self.speaker(call, other, peer)).collect();
        self.order(call, peer, Chore::Listen(speakers));
        let began_in = self.cast.calls[call].lineup().map(|lineup| (lineup.id, lineup.number));
        let unheard_by = others.into_iter().collect();
        let (heard_by, counts_from, keyed_in) = Default::default();
        self.cast.member(call, peer).wait = Some(Remaining {
            unheard_by,
            heard_by,
            counts_from,
            unheard,
            muted,
            began_in,
            keyed_in,
        });
    }

    fn have_listen(&mut self, call: CallIndex, listener: PeerIndex, speaker: PeerIndex) {
        let speaker = self.speaker(call, speaker, listener);
        self.order(call, listener, Chore::Listen(vec![speaker]));
    }

    /// A speaker who is held counts as not talking.
    pub(super) fn held(&mut self, call: CallIndex, peer: PeerIndex, held: bool) {
        if self.scenario.calls[call].media.must_carry.is_some() {
            self.cast.member(call, peer).held = held;
            if held {
                self.fell_silent(call, peer);
                self.review_talk(call);
            }
        }
    }

    /// Somebody has saved a view, which is what those who cannot be heard wait for.
    pub(super) fn review_silent_waits(&mut self, call: CallIndex) {
        let is_silent = |it: &Member| it.wait.as_ref().is_some_and(|wait| wait.muted || it.held);
        for peer in self.cast.present(call, is_silent) {
            self.review_wait(call, peer);
        }
    }

    /// The lab learns of a heal between its hosts a little after the peers do. Whoever came on the
    /// air meanwhile did not wait for the other side, and so does it again.
    pub(super) fn renew_recent_waits(&mut self) {
        for call in 0..self.cast.calls.len() {
            let recent = |member: &Member| {
                member.wait.is_some() || self.now - member.talks_until < NEWS_OF_A_HEAL
            };
            for peer in self.cast.present(call, recent) {
                self.begin_wait(call, peer);
            }
            self.review_talk(call);
        }
    }

    pub(super) fn heard(
        &mut self,
        call: CallIndex,
        (listener, speaker): (PeerIndex, PeerIndex),
        captured: Time,
    ) {
        if let Some(wait) = &mut self.cast.member(call, listener).wait {
            wait.unheard.remove(&speaker);
        }
        if let Some(wait) = &mut self.cast.member(call, speaker).wait {
            if captured >= wait.counts_from {
                wait.heard_by.extend(wait.unheard_by.take(&listener));
            } else if wait.unheard_by.contains(&listener) {
                self.have_listen(call, listener, speaker);
            }
        }
        self.review_wait(call, listener);
        self.review_wait(call, speaker);
    }

    /// Brings waits, turns and talking in line with who is there now.
    pub(super) fn review_talk(&mut self, call: CallIndex) {
        if !self.cast.calls[call].formed {
            return;
        }
        let media = self.scenario.calls[call].media;
        let peers: Vec<_> = self.cast.calls[call].members.keys().copied().collect();
        for &peer in &peers {
            self.review_wait(call, peer);
        }
        let in_roll_call = self.stage < Stage::Playing || self.cast.calls[call].roll.is_some();
        let hushed = self.paced && in_roll_call || media.talkers == 0;
        if hushed {
            self.cast.calls[call].turns.clear();
        } else if media.talk == TalkSpec::Turns {
            self.deal_turns(call);
        }
        for peer in peers {
            let has_turn = self.cast.calls[call].turns.iter().any(|turn| turn.holder == peer);
            let is_up = self.cast.peers[peer].is_up();
            let member = self.cast.member(call, peer);
            let talks = match &member.wait {
                Some(wait) => !wait.muted,
                None => {
                    media.talk == TalkSpec::All && !hushed
                        || has_turn
                        || self.now < member.talks_until
                }
            };
            let talks = talks && is_up && member.belongs();
            if std::mem::replace(&mut member.talking, talks) != talks {
                self.order(call, peer, Chore::Talk(talks));
                if !talks {
                    self.fell_silent(call, peer);
                }
            }
        }
    }

    /// How late a frame may be and still be played.
    pub(super) fn patience(
        &self,
        call: CallIndex,
        speaker: PeerIndex,
        listener: PeerIndex,
    ) -> Duration {
        let link = self.cast.network.link(speaker, listener);
        self.scenario.calls[call].media.late + 2 * (link.delay + link.jitter)
    }

    fn speaker(&self, call: CallIndex, peer: PeerIndex, listener: PeerIndex) -> Awaited {
        Awaited {
            peer,
            device: self.cast.peers[peer].device,
            within: self.patience(call, peer, listener),
        }
    }

    fn review_wait(&mut self, call: CallIndex, peer: PeerIndex) {
        let member = self.cast.member(call, peer);
        let current = member.id.map(|id| (id, member.view)).filter(|_| member.has_key());
        let Some(wait) = &mut member.wait else { return };
        let is_stale =
            |(id, view)| wait.began_in.is_some_and(|(then, newest)| then == id && view < newest);
        if wait.keyed_in.map(|(id, _)| id) != current.map(|(id, _)| id) {
            wait.keyed_in = current.filter(|current| !is_stale(*current));
            if wait.keyed_in.is_some() && !wait.muted {
                wait.counts_from = self.now;
                let early = std::mem::take(&mut wait.heard_by);
                wait.unheard_by.extend(&early);
                early.into_iter().for_each(|listener| self.have_listen(call, listener, peer));
            }
        }
        let state = &self.cast.calls[call];
        let member = &state.members[&peer];
        let Some(wait) = &member.wait else { return };
        let counts = |&other: &PeerIndex| {
            self.cast.is(call, other, Member::listens) && self.cast.reaches(call, peer, other)
        };
        // In a roll call with one speaker at a time, nobody may be held.
        let is_silent = wait.muted || member.held && !(self.paced && state.roll.is_some());
        let holds_key = |other: &PeerIndex| {
            let Member { id, view, .. } = state.members[other];
            let has = |(branch_id, number)| id == Some(branch_id) && view >= number;
            wait.keyed_in.is_some_and(|it| has(it) || self.cast.peers[*other].disk.full)
        };
        let lacking = wait.unheard_by.iter().filter(|other| !(is_silent && holds_key(other)));
        let is_gone = !self.cast.is(call, peer, Member::belongs);
        if is_gone || member.has_key() && !lacking.chain(&wait.unheard).any(counts) {
            let muted = wait.muted;
            let member = self.cast.member(call, peer);
            member.wait = None;
            if !muted {
                member.talks_until = self.now + MARGIN;
            } else if !is_gone {
                self.cast.calls[call].latest_arrival = Some(peer);
            }
            self.cue(self.now + MARGIN, Cue::Talk(call));
        }
    }

    fn fell_silent(&mut self, call: CallIndex, peer: PeerIndex) {
        let members = self.cast.calls[call].members.values_mut();
        let mut awaited = false;
        for wait in members.filter_map(|member| member.wait.as_mut()) {
            awaited |= wait.unheard.remove(&peer);
        }
        if awaited {
            self.cue(self.now, Cue::Talk(call));
        }
    }

    /// Ends the turns that are over, and fills the gaps by Zipf's law.
    fn deal_turns(&mut self, call: CallIndex) {
        let media = self.scenario.calls[call].media;
        let mut turns = std::mem::take(&mut self.cast.calls[call].turns);
        let before: Vec<_> = turns.iter().map(|turn| turn.holder).collect();
        turns.retain(|turn| {
            let may_talk =
                |it: &Member| it.listens() && it.wait.as_ref().is_none_or(|wait| !wait.muted);
            turn.ends > self.now && self.cast.is(call, turn.holder, may_talk)
        });
        while turns.len() < media.talkers {
            let mut free = self.cast.present(call, Member::is_on_air);
            free.retain(|&peer| turns.iter().all(|turn| turn.holder != peer));
            if let Some(latest) =
                self.cast.calls[call].latest_arrival.take().filter(|it| free.contains(it))
            {
                free = vec![latest];
            } else if free.iter().any(|peer| !before.contains(peer)) {
                free.retain(|peer| !before.contains(peer));
            }
            let ranking = &self.cast.calls[call].ranking;
            let rank =
                |peer| ranking.iter().position(|&other| other == peer).unwrap_or(ranking.len());
            let weight = |&peer: &PeerIndex| 1.0 / (1 + rank(peer)) as f64;
            let Ok(&holder) = free.choose_weighted(&mut self.dice, weight) else { break };
            let ends = self.now + dice::exponential(&mut self.dice, media.spurt);
            turns.push(TalkTurn { holder, ends });
            self.cue(ends, Cue::Talk(call));
        }
        self.cast.calls[call].turns = turns;
    }
}
