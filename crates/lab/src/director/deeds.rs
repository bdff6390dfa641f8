//! What each kind of step does, whether the file or churn asked for it.

use std::time::Duration;

use muster_node::{Phase, Time};
use rand::seq::IndexedRandom;

use super::cast::{CallCast, Member, ProcessState};
use super::{Cue, Directive, Director};
use crate::network::{NetworkChange, Patch};
use crate::orders::{Briefing, CallBrief, Chore, Order};
use crate::record::{CallIndex, Deed, DiskState, LinkSetting, PeerIndex};
use crate::scenario::{self, Peers};

/// How soon a motion to expel that has come to nothing is put again.
const MOTION_AGAIN: Duration = Duration::from_secs(1);
const PRESS_AGAIN: Duration = Duration::from_millis(100);
/// How long a peer may take to notice that its quorum is gone.
const PRESS_FOR: Duration = Duration::from_secs(5);

impl Director {
    /// Does to one peer what a step says. A deed that makes no difference is logged as such.
    pub(super) fn apply(
        &mut self,
        deed: &scenario::StepAction,
        call: Option<CallIndex>,
        peer: PeerIndex,
    ) {
        use scenario::StepAction::*;
        self.cancel_return(deed, call, peer);
        let call = || call.expect("a step that needs a call has one");
        match deed {
            Join { via, invalid } => self.join(call(), peer, *via, *invalid),
            Leave => self.leave(call(), peer),
            Expel { vote_no } => self.expel(call(), peer, vote_no),
            Revoke { to, vote_no } => self.revoke(call(), peer, to, vote_no),
            Regroup => self.regroup(call(), peer),
            Open => self.open(call(), peer),
            Steal => self.steal(call(), peer),
            Kill => self.kill(peer, false),
            PowerLoss => self.kill(peer, true),
            Snapshot => {
                self.cast.peers[peer].snapshot_at = Some(self.now);
                for call in self.cast.peers[peer].calls.clone() {
                    let member = self.cast.member(call, peer);
                    member.snapshot_knew = member.knew.clone();
                }
                self.log.snapshots.push((self.now, peer));
                self.note(Deed::Other);
                self.command(Directive::Snapshot(peer));
            }
            Restart { only_dead: true, .. }
                if self.cast.peers[peer].process != ProcessState::Down => {}
            Restart { disk, .. } => self.restart(peer, *disk),
            Pause => self.pause(peer),
            Resume => self.resume(peer),
            Network(patch) => self.tune(Peers::from_iter([peer]), *patch),
            Move => {
                if self.cast.peers.iter().all(|peer| peer.moved_at.is_none()) {
                    self.cue(self.now, Cue::Strays);
                }
                self.cast.peers[peer].moved_at = Some(self.now);
                self.note(Deed::Move(peer));
                self.command(Directive::Move(peer));
            }
            Disk { sync, full } => self.set_disk(peer, *sync, *full),
            Clock(offset) => {
                self.note(Deed::Other);
                self.command(Directive::Clock(peer, *offset));
            }
            Errand(errand) => {
                self.note(Deed::Other);
                self.order(call(), peer, Chore::Errand(*errand));
            }
            Command(errand) => {
                self.note(Deed::Other);
                if self.cast.peers[peer].is_up() {
                    self.command(Directive::Order(peer, crate::orders::Order::Command(*errand)));
                }
            }
            Split { .. } | Heal | Radio(..) => unreachable!("the step hits no one peer"),
        }
    }

    pub(super) fn found(&mut self, call: CallIndex) {
        let plan = &self.scenario.calls[call];
        let (founder, name) = (plan.members[0], plan.name.parse().expect("names are checked"));
        self.attend(call, founder).wanted = true;
        self.note(Deed::Found(founder, call));
        self.introduce(call, founder);
        self.order(call, founder, Chore::Found(name));
    }

    pub(super) fn join(
        &mut self,
        call: CallIndex,
        peer: PeerIndex,
        via: Option<PeerIndex>,
        invalid: bool,
    ) {
        let member = self.attend(call, peer);
        if member.wanted && !member.intruder || std::mem::take(&mut member.owes_leave) {
            member.wanted = true;
            return self.note(Deed::Other);
        }
        (member.wanted, member.intruder, member.seated) = (true, invalid, false);
        member.asking.insert(Default::default()).via = via;
        self.note(if invalid { Deed::Intrude(peer, call) } else { Deed::Join(peer, call) });
        self.begin_wait(call, peer);
        self.review_talk(call);
        self.start_asking(call, peer);
    }

    pub(super) fn leave(&mut self, call: CallIndex, peer: PeerIndex) {
        let member = self.attend(call, peer);
        if !std::mem::take(&mut member.wanted) {
            return self.note(Deed::Other);
        }
        member.owes_leave = true;
        self.hang_up_if_able(call, peer);
        self.review_talk(call);
    }

    fn hang_up_if_able(&mut self, call: CallIndex, peer: PeerIndex) {
        let can_act = self.cast.peers[peer].can_act();
        let member = self.cast.member(call, peer);
        if can_act && std::mem::take(&mut member.owes_leave) {
            (member.asking, member.phase) = (None, member.phase.and(Some(Phase::Leaving)));
            self.note(Deed::Leave(peer, call));
            self.order(call, peer, Chore::Leave);
        }
    }

    fn expel(&mut self, call: CallIndex, subject: PeerIndex, vote_no: &Peers) {
        if self.attend(call, subject).barred {
            return self.note(Deed::Other);
        }
        self.note(Deed::Expel(subject, call, vote_no.iter().collect()));
        self.cast.calls[call].expulsions.insert(subject);
        self.take_sides(call, subject, vote_no);
        self.propose_expulsion(call, subject);
    }

    fn revoke(&mut self, call: CallIndex, subject: PeerIndex, to: &Peers, vote_no: &Peers) {
        if self.cast.peers[subject].channels.is_empty() {
            return self.note(Deed::Other);
        }
        // Nobody stands by the barred, whose bar the noes would lift.
        let is_barred = self.attend(call, subject).barred;
        self.note(Deed::Revoke(subject));
        if !is_barred {
            self.take_sides(call, subject, vote_no);
        }
        let notice = crate::cards::notice(self.scenario.seed, subject);
        to.iter().for_each(|holder| self.order(call, holder, Chore::Notice(notice.clone())));
        for call in self.cast.peers[subject].calls.clone() {
            self.cast.member(call, subject).revoked = true;
            self.review_talk(call);
        }
    }

    fn take_sides(&mut self, call: CallIndex, subject: PeerIndex, vote_no: &Peers) {
        let state = &mut self.cast.calls[call];
        state.defenders.insert(subject, vote_no.clone());
        for voter in state.members.keys().copied().collect::<Vec<_>>() {
            self.brief_voter(call, voter);
        }
    }

    pub(super) fn propose_expulsion(&mut self, call: CallIndex, subject: PeerIndex) {
        let CallCast { expulsions, defenders, .. } = &self.cast.calls[call];
        if !expulsions.contains(&subject) {
            return;
        }
        let mut able = self.cast.present(call, Member::has_key);
        able.retain(|peer| *peer != subject && !defenders[&subject].contains(*peer));
        let mut best = able.clone();
        best.retain(|peer| !expulsions.contains(peer) && self.cast.reaches_majority(call, *peer));
        if let Some(&proposer) = best.choose(&mut self.dice).or(able.first()) {
            self.order(call, proposer, Chore::Expel(self.cast.peers[subject].device));
        }
        self.cue(self.now + MOTION_AGAIN, Cue::Expel(call, subject));
    }

    fn regroup(&mut self, call: CallIndex, peer: PeerIndex) {
        self.attend(call, peer);
        if !self.cast.is(call, peer, Member::belongs) {
            return self.note(Deed::Other);
        }
        self.cast.member(call, peer).regrouping = true;
        self.note(Deed::Regroup(peer, call));
        let has_quorum = self.cast.reaches_majority(call, peer);
        self.press_regroup(call, peer, if has_quorum { self.now } else { self.now + PRESS_FOR });
    }

    pub(super) fn press_regroup(&mut self, call: CallIndex, peer: PeerIndex, until: Time) {
        if self.cast.is(call, peer, |member| member.regrouping && member.belongs()) {
            self.order(call, peer, Chore::Regroup);
            if self.now < until && !self.cast.reaches_majority(call, peer) {
                self.cue(self.now + PRESS_AGAIN, Cue::Regroup(call, peer, until));
            }
        }
    }

    pub(super) fn kill(&mut self, peer: PeerIndex, power_loss: bool) {
        let was_running = self.cast.peers[peer].process != ProcessState::Down;
        self.note(if was_running { Deed::Kill(peer) } else { Deed::Other });
        if power_loss {
            self.command(Directive::PowerLoss(peer));
        } else if was_running {
            self.command(Directive::Kill(peer));
        }
        self.died(peer);
    }

    fn died(&mut self, peer: PeerIndex) {
        let person = &mut self.cast.peers[peer];
        (person.process, person.paused) = (ProcessState::Down, false);
        for call in person.calls.clone() {
            self.cast.calls[call].leave_phase(self.now, peer);
            let member = self.cast.member(call, peer);
            (member.phase, member.seated, member.view) = (None, false, 0);
            (member.regrouping, member.held) = (false, false);
        }
        self.went_away(peer);
    }

    pub(super) fn restart(&mut self, peer: PeerIndex, disk: DiskState) {
        if disk == DiskState::Old && self.cast.peers[peer].snapshot_at.is_none() {
            let why = format!("peer {peer} was to restart with an old disk, but has no snapshot");
            return self.log.failures.push(why);
        }
        self.note(Deed::Restart(peer, disk));
        if self.cast.peers[peer].process != ProcessState::Down {
            self.command(Directive::Kill(peer));
            self.died(peer);
        }
        // An old disk has only the members and addresses of its day.
        if let Some(at) = self.cast.peers[peer].snapshot_at.filter(|_| disk == DiskState::Old) {
            for call in self.cast.peers[peer].calls.clone() {
                let member = self.cast.member(call, peer);
                member.lost_at = member.lost_at.min(at);
                member.knew = member.snapshot_knew.clone();
            }
        }
        self.start(peer, disk);
    }

    pub(super) fn start(&mut self, peer: PeerIndex, disk: DiskState) {
        self.cast.peers[peer].copies += u32::from(disk == DiskState::Copied);
        let person = &self.cast.peers[peer];
        let briefing = Briefing {
            seed: self.scenario.seed,
            peer,
            life: person.lives,
            copies: person.copies,
            sabotage: self.sabotage,
            screens: self.scenario.screens,
            disk: person.disk,
            channels: person.channels.clone(),
            teams: (self.scenario.dispatchers.contains(peer)).then(|| self.log.teams.clone()),
            carries: self.scenario.carrier == Some(peer),
            site: (self.scenario.radio_of(peer))
                .map(|on| &self.scenario.radios[on])
                .filter(|radio| radio.has_router)
                .map(|radio| muster_node::Site::of(&radio.name)),
            parts: person.calls.iter().map(|&call| self.part(call, peer)).collect(),
        };
        let person = &mut self.cast.peers[peer];
        (person.process, person.lives) = (ProcessState::Starting, person.lives + 1);
        person.started_at = self.now;
        self.command(Directive::Start(briefing, disk));
    }

    pub(super) fn pause(&mut self, peer: PeerIndex) {
        let person = &mut self.cast.peers[peer];
        if person.process == ProcessState::Down || std::mem::replace(&mut person.paused, true) {
            return self.note(Deed::Other);
        }
        person.slept = Some(self.now..self.now);
        self.note(Deed::Pause(peer));
        self.command(Directive::Pause(peer));
        self.went_away(peer);
    }

    pub(super) fn resume(&mut self, peer: PeerIndex) {
        if !std::mem::take(&mut self.cast.peers[peer].paused) {
            return self.note(Deed::Other);
        }
        self.cast.peers[peer].slept.iter_mut().for_each(|sleep| sleep.end = self.now);
        self.note(Deed::Resume(peer));
        self.command(Directive::Resume(peer));
        self.came_back(peer);
    }

    pub(super) fn set_cut(&mut self, peer: PeerIndex, cut: bool) {
        self.cast.peers[peer].cut = cut;
        self.note(if cut { Deed::Cut(peer) } else { Deed::Mend(peer) });
        self.change_network(if cut { NetworkChange::Cut(peer) } else { NetworkChange::Mend(peer) });
        if cut { self.went_away(peer) } else { self.came_back(peer) }
    }

    /// With no sides, it heals.
    pub(super) fn split(&mut self, sides: &[Peers], one_way: bool) {
        let listed: Vec<_> = sides.iter().map(|side| side.iter().collect()).collect();
        self.note(if sides.is_empty() {
            Deed::Heal
        } else {
            Deed::Split { sides: listed, one_way }
        });
        self.rewire(NetworkChange::Split { sides: sides.to_vec(), one_way });
    }

    pub(super) fn tune(&mut self, peers: Peers, patch: Patch) {
        self.rewire(NetworkChange::Tune(peers.clone(), patch));
        self.note_links(&peers);
    }

    /// Changes the network, and treats those whom that brings back to their calls as returners.
    fn rewire(&mut self, change: NetworkChange) {
        let calls = 0..self.cast.calls.len();
        let stranded: Vec<_> = calls.clone().map(|call| self.stranded(call)).collect();
        self.change_network(change);
        for (call, stranded) in calls.zip(stranded) {
            for (peer, lost) in stranded {
                if lost.iter().any(|&other| self.cast.reaches(call, peer, other)) {
                    self.begin_wait(call, peer);
                    self.ask_if_unanswered(call, peer);
                }
            }
            self.review_talk(call);
        }
    }

    /// Each member with those that it cannot reach, if it has no quorum or they are in a relative.
    fn stranded(&self, call: CallIndex) -> Vec<(PeerIndex, Vec<PeerIndex>)> {
        let members = self.cast.present(call, Member::belongs);
        let mut stranded = Vec::new();
        for &peer in &members {
            let mut lost = members.clone();
            lost.retain(|&other| !self.cast.reaches(call, peer, other));
            if !lost.is_empty() && self.cast.reaches_quorum(call, peer) {
                let home = |who: &PeerIndex| {
                    let member = &self.cast.calls[call].members[who];
                    member.id.filter(|_| member.has_key())
                };
                lost.retain(|other| home(&peer).zip(home(other)).is_some_and(|(a, b)| a != b));
            }
            if !lost.is_empty() {
                stranded.push((peer, lost));
            }
        }
        stranded
    }

    fn change_network(&mut self, change: NetworkChange) {
        self.cast.network.apply(&change);
        self.command(Directive::Network(change));
    }

    /// Logs these peers' ends of their links, in one entry for each run of like ones.
    pub(super) fn note_links(&mut self, peers: &Peers) {
        self.worst_round_trip = self.worst_round_trip.max(self.longest_round_trip());
        let ends: Vec<_> =
            peers.iter().map(|peer| (peer, self.cast.network.conditions(peer))).collect();
        for alike in ends.chunk_by(|a, b| a.1 == b.1) {
            let conditions = alike[0].1;
            let link = LinkSetting {
                delay_ms: millis(conditions.delay),
                jitter_ms: millis(conditions.jitter),
                loss_percent: 100.0 * conditions.loss,
                corrupt_percent: 100.0 * conditions.corrupt,
                uplink_kbit: conditions.uplink_kbit,
                mtu: conditions.mtu as u32,
            };
            self.note(Deed::Network(alike.iter().map(|&(peer, _)| peer).collect(), link));
        }
    }

    fn set_disk(&mut self, peer: PeerIndex, sync: Option<Duration>, full: Option<bool>) {
        let disk = &mut self.cast.peers[peer].disk;
        let was_full = disk.full;
        (disk.sync, disk.full) = (sync.unwrap_or(disk.sync), full.unwrap_or(disk.full));
        let disk = *disk;
        self.note(Deed::Disk { peer, sync_ms: millis(disk.sync), full: disk.full });
        self.command(Directive::Disk(peer, disk));
        if was_full && !disk.full {
            self.came_back(peer);
        }
    }

    pub(super) fn went_away(&mut self, peer: PeerIndex) {
        for call in self.cast.peers[peer].calls.clone() {
            self.review_talk(call);
        }
    }

    pub(super) fn came_back(&mut self, peer: PeerIndex) {
        for call in self.cast.peers[peer].calls.clone() {
            self.hang_up_if_able(call, peer);
            self.begin_wait(call, peer);
            self.review_talk(call);
        }
    }

    /// The peer's part in the call, which is new if it has never been sent there.
    fn attend(&mut self, call: CallIndex, peer: PeerIndex) -> &mut Member {
        if !self.cast.peers[peer].calls.contains(&call) {
            self.cast.peers[peer].calls.push(call);
            self.cast.calls[call].members.insert(peer, Member::default());
            if self.cast.peers[peer].process != ProcessState::Down {
                self.command(Directive::Order(peer, Order::Attend(self.part(call, peer))));
            }
            self.brief(call, peer);
        }
        self.cast.member(call, peer)
    }

    /// Tells an actor that is new to a call what the others have already been told.
    pub(super) fn brief(&mut self, call: CallIndex, peer: PeerIndex) {
        self.brief_voter(call, peer);
        let moments = self.script.moments(call);
        if !moments.is_empty() {
            self.order(call, peer, Chore::Arm(moments));
        }
    }

    pub(super) fn brief_voter(&mut self, call: CallIndex, voter: PeerIndex) {
        for (subject, against) in self.cast.calls[call].defenders.clone() {
            let stance = Chore::Stance(self.cast.peers[subject].device, !against.contains(voter));
            self.order(call, voter, stance);
        }
    }

    fn part(&self, call: CallIndex, peer: PeerIndex) -> CallBrief {
        let media = self.scenario.calls[call].media;
        CallBrief {
            call,
            channel: self.scenario.calls[call].is_channel_of(peer),
            frames: crate::record::FrameSize {
                bytes: media.frame_bytes,
                steps_down: media.steps_down || self.scenario.screens,
            },
            ids: self.cast.calls[call].ids.clone(),
        }
    }
}

pub(super) fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}
