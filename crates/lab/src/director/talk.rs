//! Who talks: everybody or those whose turn it is, and whoever has yet to get on the air.
//!
//! The checker works out from the records when a peer was on the air. The director's own answer
//! only has to be no earlier, so that nobody stops talking too soon.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_node::Time;
use rand::seq::IndexedRandom;

use super::cast::Member;
use super::{Cue, Director};
use crate::dice;
use crate::orders::{Speaker, Task};
use crate::record::{CallIndex, PeerIndex};
use crate::scenario::Talk;

/// A peer talks this much longer than it seems to need.
const MARGIN: Duration = Duration::from_millis(60);
/// The longest that the hosts of a run take to find each other again.
const NEWS_OF_A_HEAL: Duration = Duration::from_secs(1);

pub(super) struct Turn {
    holder: PeerIndex,
    ends: Time,
}

/// What stands between a peer and being on the air. Those who go away or out of reach don't count.
pub(super) struct Wait {
    unheard_by: BTreeSet<PeerIndex>,
    unheard: BTreeSet<PeerIndex>,
}

impl Director {
    /// Has `peer` talk until it and the others have heard each other.
    pub(super) fn begin_wait(&mut self, call: CallIndex, peer: PeerIndex) {
        if !self.cast.calls[call].formed || !self.cast.is(call, peer, Member::belongs) {
            return;
        }
        let mut others = self.cast.present(call, Member::listens);
        others.retain(|&other| other != peer);
        for &listener in &others {
            let speaker = self.speaker(call, peer, listener);
            self.order(call, listener, Task::Listen(vec![speaker]));
        }
        let talks = |other: &PeerIndex| self.cast.is(call, *other, |member| member.talking);
        let unheard: BTreeSet<_> = others.iter().copied().filter(talks).collect();
        let speakers = unheard.iter().map(|&other| self.speaker(call, other, peer)).collect();
        self.order(call, peer, Task::Listen(speakers));
        self.cast.member(call, peer).wait =
            Some(Wait { unheard_by: others.into_iter().collect(), unheard });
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

    pub(super) fn heard(&mut self, call: CallIndex, listener: PeerIndex, speaker: PeerIndex) {
        if let Some(wait) = &mut self.cast.member(call, listener).wait {
            wait.unheard.remove(&speaker);
        }
        if let Some(wait) = &mut self.cast.member(call, speaker).wait {
            wait.unheard_by.remove(&listener);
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
        if media.talk == Talk::Turns {
            self.deal_turns(call);
        }
        for peer in peers {
            let has_turn = self.cast.calls[call].turns.iter().any(|turn| turn.holder == peer);
            let is_up = self.cast.peers[peer].is_up();
            let member = self.cast.member(call, peer);
            let waits = member.wait.is_some() || self.now < member.talks_until;
            let talks = is_up && member.belongs() && (media.talk == Talk::All || has_turn || waits);
            if std::mem::replace(&mut member.talking, talks) != talks {
                self.order(call, peer, Task::Talk(talks));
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

    fn speaker(&self, call: CallIndex, peer: PeerIndex, listener: PeerIndex) -> Speaker {
        Speaker {
            peer,
            device: self.cast.peers[peer].device,
            within: self.patience(call, peer, listener),
        }
    }

    fn review_wait(&mut self, call: CallIndex, peer: PeerIndex) {
        let member = &self.cast.calls[call].members[&peer];
        let Some(wait) = &member.wait else { return };
        let counts = |&other: &PeerIndex| {
            self.cast.is(call, other, Member::listens) && self.cast.reaches(call, peer, other)
        };
        let is_over = !self.cast.is(call, peer, Member::belongs)
            || member.has_key() && !wait.unheard_by.iter().chain(&wait.unheard).any(counts);
        if is_over {
            let member = self.cast.member(call, peer);
            (member.wait, member.talks_until) = (None, self.now + MARGIN);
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
            turn.ends > self.now && self.cast.is(call, turn.holder, Member::listens)
        });
        while turns.len() < media.talkers {
            let mut free = self.cast.present(call, Member::is_on_air);
            free.retain(|&peer| turns.iter().all(|turn| turn.holder != peer));
            if free.iter().any(|peer| !before.contains(peer)) {
                free.retain(|peer| !before.contains(peer));
            }
            let ranking = &self.cast.calls[call].ranking;
            let rank =
                |peer| ranking.iter().position(|&other| other == peer).unwrap_or(ranking.len());
            let weight = |&peer: &PeerIndex| 1.0 / (1 + rank(peer)) as f64;
            let Ok(&holder) = free.choose_weighted(&mut self.dice, weight) else { break };
            let ends = self.now + dice::exponential(&mut self.dice, media.spurt);
            turns.push(Turn { holder, ends });
            self.cue(ends, Cue::Talk(call));
        }
        self.cast.calls[call].turns = turns;
    }
}
