//! Getting tickets to those who ask to join.

use std::time::Duration;

use muster_node::{BranchId, Phase, Random, Ticket, Time};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::cast::{CallCast, Member};
use super::{Cue, Director};
use crate::orders::Chore;
use crate::record::{CallIndex, PeerIndex};

/// How soon to look again for a member who can invite.
const SEARCH_AGAIN: Duration = Duration::from_millis(100);
/// How often a peer that has been refused gets a fresh ticket.
const ASK_AGAIN: Duration = Duration::from_millis(500);

/// How long a peer may stay live after it was cut off: a beat, its probes and some knocks, over a long path.
const NOTICES_A_CUT: Duration = Duration::from_millis(3_000);
/// How often to look for those who have lost the way.
const STRAYS_EVERY: Duration = Duration::from_millis(1_500);

/// How many members with the key fail to make a ticket before an old one is tried.
const HOSTS_TRIED: usize = 3;
/// For each id of a call.
const TICKETS_KEPT: usize = 6;

/// A peer's attempt to get in.
#[derive(Clone, Copy, Default)]
pub(super) struct Asking {
    pub via: Option<PeerIndex>,
    /// It has been given a ticket.
    pub handed: bool,
    refused: bool,
    /// The call that it is in, if it needs the ticket of a relative.
    pub stranded_in: Option<BranchId>,
    /// It was told that its call cannot merge, so only that other call's ticket will do.
    apart: bool,
    hosts_failed: usize,
    old_tickets_tried: usize,
    /// When to fetch another.
    due: Option<Time>,
}

impl Director {
    /// Fetches a first ticket for this life of the peer.
    pub(super) fn start_asking(&mut self, call: CallIndex, peer: PeerIndex) {
        let asking = self.cast.member(call, peer).asking.get_or_insert_default();
        *asking = Asking { via: asking.via, ..Asking::default() };
        if self.uses_card(call, peer) { self.stand_by(call, peer) } else { self.ask(call, peer) }
    }

    /// For a peer that has dropped out of a call in which the scenario wants it.
    pub(super) fn ask_again(&mut self, call: CallIndex, peer: PeerIndex) {
        if self.uses_card(call, peer) {
            return self.introduce(call, peer);
        }
        let member = self.cast.member(call, peer);
        if member.wanted {
            member.asking.get_or_insert_default();
            self.refused(call, peer);
        }
    }

    /// For a peer whose ticket is cancelled. If it was not asking, it tried to enter a relative.
    pub(super) fn ask_outside(&mut self, call: CallIndex, peer: PeerIndex, apart: bool) {
        let member = self.cast.member(call, peer);
        if member.belongs() {
            member.asking.get_or_insert(Asking {
                stranded_in: member.id,
                apart,
                ..Asking::default()
            });
        }
        self.refused(call, peer);
    }

    /// Whether, since `peer` was last in touch, it has moved and so has every running peer that it
    /// knew and that still belongs. Then nobody has an address that works, and only a person with a ticket can help.
    pub(super) fn has_lost_the_way(&self, call: CallIndex, peer: PeerIndex) -> bool {
        let members = &self.cast.calls[call].members;
        // One that wakes to find itself cut off was last in touch before it slept.
        let noticed = members[&peer].lost_at;
        let sleep = self.cast.peers[peer].slept.clone();
        let sleep = sleep.filter(|it| (it.start..it.end + NOTICES_A_CUT).contains(&noticed));
        let lost_at = sleep.map_or(noticed, |it| it.start);
        let moved = |who: &PeerIndex| {
            self.cast.peers[*who].moved_at.is_some_and(|at| at + NOTICES_A_CUT > lost_at)
        };
        let is_out = |who: &PeerIndex| members.get(who).is_some_and(|member| !member.belongs());
        let lost = |who: &PeerIndex| moved(who) || !self.cast.peers[*who].is_up() || is_out(who);
        moved(&peer) && members[&peer].knew.iter().all(lost)
    }

    /// Whether `peer` is in a successor, and all there and in the oldest call that goes on have moved since
    /// they parted.
    fn has_lost_the_original(&self, call: CallIndex, peer: PeerIndex) -> bool {
        let CallCast { members, ids, .. } = &self.cast.calls[call];
        let within = |id| self.cast.present(call, |it| it.has_key() && it.id == id);
        let original = ids.iter().copied().find(|id| !within(Some(*id)).is_empty());
        let own = &members[&peer];
        let moved = |who: &PeerIndex| {
            self.cast.peers[*who].moved_at.is_some_and(|at| at + NOTICES_A_CUT > own.lost_at)
        };
        let there = within(original);
        let has_parted = own.id != original && own.lost_at > Time::default();
        has_parted && !there.is_empty() && there.iter().chain(&within(own.id)).all(moved)
    }

    /// One who is cut off, or whose ticket names only old addresses, gets no refusal to tell of that.
    pub(super) fn help_strays(&mut self) {
        for call in 0..self.cast.calls.len() {
            let is_out = |it: &Member| it.belongs() && it.phase.is_some_and(|it| it != Phase::Live);
            for peer in self.cast.present(call, is_out) {
                if self.has_lost_the_way(call, peer) {
                    self.ask_again(call, peer);
                }
            }
            for peer in self.cast.present(call, |it| it.belongs() && it.has_key()) {
                if self.has_lost_the_original(call, peer) {
                    self.ask_outside(call, peer, false);
                }
            }
        }
        self.cue(self.now + STRAYS_EVERY, Cue::Strays);
    }

    pub(super) fn refused(&mut self, call: CallIndex, peer: PeerIndex) {
        if let Some(asking) = &mut self.cast.member(call, peer).asking
            && !std::mem::replace(&mut asking.refused, true)
        {
            self.ask(call, peer);
        }
    }

    /// Spares a peer that had nobody to ask the wait for its next try.
    pub(super) fn ask_if_unanswered(&mut self, call: CallIndex, peer: PeerIndex) {
        if self.cast.member(call, peer).asking.is_some_and(|asking| asking.due.is_some()) {
            self.ask(call, peer);
        }
    }

    pub(super) fn ask_if_due(&mut self, call: CallIndex, peer: PeerIndex) {
        if self.cast.member(call, peer).asking.is_some_and(|asking| asking.due == Some(self.due)) {
            self.ask(call, peer);
        }
    }

    /// Has a leader make a ticket that names its newest view's members, in case nobody can later.
    pub(super) fn fetch_spare_ticket(&mut self, call: CallIndex, peer: PeerIndex) {
        if self.cast.leader(call) == Some(peer) && !self.uses_card(call, peer) {
            self.order(call, peer, Chore::Invite(None));
        }
    }

    pub(super) fn keep_ticket(&mut self, call: CallIndex, ticket: Option<Ticket>) {
        let tickets = &mut self.cast.calls[call].tickets;
        if let Some(ticket) = ticket.filter(|ticket| !tickets.contains(ticket)) {
            let (id, mut kept) = (ticket.branch_id(), 0);
            tickets.push_front(ticket);
            tickets.retain(|it| {
                kept += usize::from(it.branch_id() == id);
                it.branch_id() != id || kept <= TICKETS_KEPT
            });
        }
    }

    pub(super) fn hand_over(&mut self, call: CallIndex, guest: PeerIndex, ticket: Option<Ticket>) {
        let is_up = self.cast.peers[guest].is_up();
        let keyless = self.cast.present(call, Member::has_key).is_empty();
        let CallCast { members, tickets, id, .. } = &mut self.cast.calls[call];
        // A successor can vanish with the disks that held it.
        let is_held =
            |branch_id| members.values().any(|m| m.id == Some(branch_id) && m.asking.is_none());
        // Nobody hangs up on the call that they hold in order to try an old ticket for another.
        let has_ticket = |branch_id| tickets.iter().any(|it| it.branch_id() == branch_id);
        let is_bound = |it: &&Member| {
            it.holds_a_call() && (it.phase != Some(Phase::Leaving) || it.id.is_some_and(has_ticket))
        };
        let own = members.get(&guest).filter(is_bound).and_then(|it| it.id);
        let mut ids = id.iter().copied().chain(tickets.iter().map(Ticket::branch_id));
        let named = own.or(ids.find(|id| is_held(*id) && has_ticket(*id)));
        let mut tickets: Vec<_> = tickets.iter().collect();
        tickets.retain(|ticket| named.is_none_or(|id| ticket.branch_id() == id));
        tickets.truncate(TICKETS_KEPT);
        let Some(member) = members.get_mut(&guest).filter(|_| is_up) else { return };
        let Some(asking) = &mut member.asking else { return };
        let ticket = match ticket {
            Some(ticket) => ticket,
            // When no member can make one, a person would try the tickets that they have.
            None if (keyless || asking.hosts_failed >= HOSTS_TRIED) && !tickets.is_empty() => {
                asking.refused = true;
                asking.old_tickets_tried += 1;
                tickets[(asking.old_tickets_tried - 1) % tickets.len()].clone()
            }
            None => {
                asking.hosts_failed += 1;
                return self.ask_after(call, guest, SEARCH_AGAIN);
            }
        };
        asking.handed = true;
        asking.due = asking.due.filter(|_| asking.refused);
        let forgotten = asking.refused && asking.due.is_none();
        let ticket = match member.intruder {
            true => ticket.counterfeit(&mut Random::from_seed(self.dice.random())),
            false => ticket,
        };
        self.order(call, guest, Chore::Join(ticket));
        if forgotten {
            self.ask_after(call, guest, ASK_AGAIN);
        }
    }

    fn ask(&mut self, call: CallIndex, peer: PeerIndex) {
        let Some(asking) = self.cast.member(call, peer).asking else { return };
        if !self.cast.peers[peer].is_up() || self.uses_card(call, peer) {
            return;
        }
        let host = if self.cast.peers[peer].paused { None } else { self.host(call, peer, asking) };
        self.ask_after(call, peer, if host.is_some() { ASK_AGAIN } else { SEARCH_AGAIN });
        if let Some(host) = host {
            self.order(call, host, Chore::Invite(Some(peer)));
        }
    }

    fn ask_after(&mut self, call: CallIndex, peer: PeerIndex, delay: Duration) {
        let due = self.now + delay;
        if let Some(asking) = &mut self.cast.member(call, peer).asking {
            asking.due = Some(due);
            self.cue(due, Cue::Ask(call, peer));
        }
    }

    /// Who invites `guest`: `via` while that is a running member, or else one within reach.
    fn host(
        &mut self,
        call: CallIndex,
        guest: PeerIndex,
        Asking { via, stranded_in, apart, .. }: Asking,
    ) -> Option<PeerIndex> {
        if via.is_some_and(|via| self.cast.is(call, via, Member::has_key)) {
            return via;
        }
        let id = self.cast.calls[call].id;
        let asked_for = self.cast.member(call, guest).bound_for.filter(|_| apart);
        let best_first: [&dyn Fn(&Member) -> bool; 3] =
            [&|member| member.has_key() && member.id == id, &Member::has_key, &|member| {
                !member.barred && !member.revoked && member.phase.is_some()
            }];
        best_first.into_iter().find_map(|test| {
            let outside = |member: &Member| {
                stranded_in.is_none()
                    || member.id != stranded_in && asked_for.is_none_or(|it| member.id == Some(it))
            };
            let mut hosts = self.cast.present(call, |member| test(member) && outside(member));
            hosts.retain(|&host| host != guest && self.cast.network.connects(guest, host));
            hosts.choose(&mut self.dice).copied()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::cast::ProcessState;
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn a_returner_is_left_to_itself_while_any_address_still_works() {
        let has_lost_the_way = |moved: &[PeerIndex]| {
            let text = "duration_s = 1\npeers = 3\ncall = [{ name = 'ops', members = '0-2' }]";
            let now = Time::default();
            let mut director =
                Director::new(now, Scenario::parse(text, None).unwrap().into(), None);
            director.cast.calls[0]
                .members
                .insert(0, Member { knew: vec![0, 1, 2], ..Member::default() });
            for (index, peer) in director.cast.peers.iter_mut().enumerate() {
                (peer.process, peer.moved_at) =
                    (ProcessState::Up, moved.contains(&index).then_some(now));
            }
            director.has_lost_the_way(0, 0)
        };
        assert!(has_lost_the_way(&[0, 1, 2]));
        assert!(![&[][..], &[0, 1], &[1, 2]].into_iter().any(has_lost_the_way));
    }

    /// Peer 1 is mute, as by a fault of the product, which no ticket may hide.
    #[test]
    fn so_is_one_on_an_old_disk_while_any_address_on_that_disk_works() {
        let is_handed_a_ticket = |movers: &str| {
            let mut call = crate::sim::Incident::with_members(2);
            call.make("0-1", "snapshot").make("2-4", "join").advance(1_000);
            call.drop_datagrams(|from, _, _| from == 1);
            call.make(movers, "move").restart(movers, "old").advance(8_000);
            call.is_handed_a_ticket(1)
        };
        assert!(is_handed_a_ticket("0-1") && !is_handed_a_ticket("1"));
    }

    impl Director {
        pub(crate) fn has_handed_a_ticket(&self, peer: PeerIndex) -> bool {
            self.cast.calls[0].members[&peer].asking.is_some_and(|it| it.handed)
        }
    }
}
