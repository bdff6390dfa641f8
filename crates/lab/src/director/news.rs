//! What the director makes of its actors' notices.

use std::collections::btree_map::Entry;

use muster_node::{BranchId, Ending, Phase, Refusal, Time};

use super::Director;
use super::cast::{CastMember, Member, ProcessState};
use crate::orders::{Chore, Dispatch, Lineup, News};
use crate::record::{CallIndex, PeerIndex};
use crate::scenario::Peers;

impl Director {
    /// Takes a notice. Those of one peer must come in order, over all its lives.
    pub fn handle_notice(&mut self, now: Time, peer: PeerIndex, notice: Dispatch) {
        (self.now, self.due) = (now, now);
        let CastMember { process, lives, .. } = self.cast.peers[peer];
        match notice {
            Dispatch::Ready(life, held)
                if process == ProcessState::Starting && life + 1 == lives =>
            {
                self.ready(peer, &held)
            }
            // A view stays committed though its proposer has died since.
            Dispatch::Call(call, News::Committed(lineup)) => self.committed(call, lineup),
            Dispatch::Call(call, news) if process == ProcessState::Up => {
                let may_rename = !matches!(news, News::Heard(..));
                self.news(call, peer, news);
                if may_rename {
                    self.review_channel(call);
                }
            }
            Dispatch::At(address) => self.cast.peers[peer].address = Some(address),
            _ => {}
        }
        self.run_waiting_steps();
    }

    fn ready(&mut self, peer: PeerIndex, held: &[BranchId]) {
        self.cast.peers[peer].process = ProcessState::Up;
        self.progress = self.now;
        for call in self.cast.peers[peer].calls.clone() {
            self.brief(call, peer);
            let member = self.cast.member(call, peer);
            let has_record = member.id.is_some_and(|id| held.contains(&id));
            member.restored = member.id.filter(|_| has_record);
            if !member.wanted {
                self.order(call, peer, Chore::Leave);
            } else if !has_record || member.asking.is_some() {
                self.start_asking(call, peer);
            } else if self.uses_card(call, peer) {
                self.stand_by(call, peer);
            }
        }
        self.came_back(peer);
    }

    fn news(&mut self, call: CallIndex, peer: PeerIndex, news: News) {
        match news {
            News::Phase(id, phase) => {
                self.phase(call, peer, id, phase);
                self.fetch_spare_ticket(call, peer);
            }
            News::Seated(view) => {
                let lineup = self.cast.calls[call].lineup().filter(|lineup| lineup.number == view);
                let seats = lineup.map(|lineup| lineup.seats.clone());
                let member = self.cast.member(call, peer);
                member.view = view;
                if let Some(seats) = seats {
                    member.knew = seats;
                }
                self.fetch_spare_ticket(call, peer);
                self.review_silent_waits(call);
            }
            News::Committed(lineup) => self.committed(call, lineup),
            News::Moved(successor) => {
                self.learn_id(call, successor);
                self.cast.calls[call].id = Some(successor);
                self.lead_channel(call, peer, successor);
                let member = self.cast.member(call, peer);
                (member.view, member.regrouping) = (0, false);
            }
            News::Bound(relative) => self.cast.member(call, peer).bound_for = Some(relative),
            News::Refused(refusal @ (Refusal::Cancelled | Refusal::Unlisted | Refusal::Apart)) => {
                self.ask_outside(call, peer, refusal == Refusal::Apart)
            }
            News::Refused(_) if self.has_lost_the_way(call, peer) => self.ask_again(call, peer),
            News::Refused(_) => self.refused(call, peer),
            News::Ended(ending) => {
                let member = self.cast.member(call, peer);
                (member.phase, member.seated, member.held) = (None, false, false);
                member.restored = None;
                member.barred |= ending == Ending::Expelled;
                member.asking.iter_mut().for_each(|asking| asking.stranded_in = None);
                self.ask_again(call, peer);
                self.review_talk(call);
            }
            News::Ticket(Some(guest), ticket) => self.hand_over(call, guest, ticket),
            News::Ticket(None, ticket) => self.keep_ticket(call, ticket),
            News::Heard(speaker, captured) => self.heard(call, (peer, speaker), captured),
            News::Held(held) => self.held(call, peer, held),
            News::Spared(device) => {
                let peers = &self.cast.peers;
                self.cast.calls[call].expulsions.retain(|&peer| peers[peer].device != device);
            }
            News::Moment(moment) => self.fire(call, peer, moment),
        }
    }

    fn phase(&mut self, call: CallIndex, peer: PeerIndex, id: BranchId, phase: Phase) {
        self.learn_id(call, id);
        self.cast.calls[call].leave_phase(self.now, peer);
        let member = self.cast.member(call, peer);
        let rejoins = member.asking.is_some_and(|asking| asking.handed);
        if member.phase == Some(Phase::Leaving) && !rejoins && phase != Phase::Leaving {
            // It has yet to hear that it must hang up.
            return;
        }
        (member.id, member.phase) = (Some(id), Some(phase));
        // Whoever has hung up for another call's ticket may be invited back to their own.
        member.asking.iter_mut().for_each(|it| _ = it.stranded_in.take_if(|own| *own != id));
        match phase {
            Phase::Live | Phase::CutOff => (member.seated, member.asking) = (true, None),
            // What was heard before the drop took effect does not put a returner on the air.
            Phase::Returning if member.talking => self.begin_wait_aloud(call, peer),
            Phase::Returning => self.begin_wait(call, peer),
            Phase::Leaving if member.asking.is_none() => self.ask_again(call, peer),
            // It was its own call that refused it.
            Phase::Leaving => member.asking.iter_mut().for_each(|asking| asking.stranded_in = None),
            _ => {}
        }
        // A successor that everybody has left or lost is no longer what the name means.
        let state = &mut self.cast.calls[call];
        let stays = |member: &Member| member.belongs() && member.id == state.id;
        if phase == Phase::Live && !state.members.values().any(stays) {
            state.id = Some(id);
        }
        self.review_talk(call);
    }

    fn committed(&mut self, call: CallIndex, lineup: Lineup) {
        self.learn_id(call, lineup.id);
        let state = &mut self.cast.calls[call];
        let mut newly_barred = false;
        for (peer, member) in state.members.iter_mut().filter(|(_, member)| !member.barred) {
            member.barred = lineup.barred.contains(&self.cast.peers[*peer].device);
            newly_barred |= member.barred;
        }
        match state.lineups.entry(lineup.id) {
            Entry::Occupied(known) if known.get().number >= lineup.number => {}
            entry => _ = entry.insert_entry(lineup),
        }
        if newly_barred {
            state.expulsions.retain(|peer| !state.members[peer].barred);
            // Those who stood by the barred accept the vote, should a merge put it to them again.
            let barred = state.defenders.iter_mut().filter(|(peer, _)| state.members[peer].barred);
            barred.for_each(|(_, against)| *against = Peers::default());
            for voter in state.members.keys().copied().collect::<Vec<_>>() {
                self.brief_voter(call, voter);
            }
            self.review_talk(call);
        }
    }

    fn learn_id(&mut self, call: CallIndex, id: BranchId) {
        let call = &mut self.cast.calls[call];
        call.id.get_or_insert(id);
        if !call.ids.contains(&id) {
            call.ids.push(id);
        }
    }
}
