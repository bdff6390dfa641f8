//! Goes through the steps and the commits in order, and works out who has a quorum after each.

use std::collections::{BTreeMap, BTreeSet};

use muster_node::{BranchId, Incarnation};

use super::{Fault, PeerState, Period};
use crate::check::certificate::{Standing, VoteCount};
use crate::check::chain::{Commit, Commits, ListVote};
use crate::check::script::{Script, is_dead};
use crate::check::witness::{Cast, CastIndex, Noted, Witness};
use crate::check::{Micros, NEVER};
use crate::record::entry::Note;
use crate::record::{Deed, DiskState};

const MOST_SEATS: usize = 512;

/// The epochs of a call, and its faults.
pub fn replay(script: &Script, cast: &Cast, chain: &Commits) -> (Vec<Period>, Vec<Fault>) {
    let turns = turns(script, cast, chain);
    let victim = |turn: &Turn| if let Turn::Deed(who, _) = turn { Some(*who) } else { None };
    let faults = turns.iter().filter(|(_, turn)| turn.is_fault());
    let faults = faults.map(|(at, turn)| (*at, victim(turn))).collect();
    let now = Period { peers: vec![PeerState::default(); cast.len()], ..Period::default() };
    let (last, gone, ended, closed) = Default::default();
    let mut builder = Builder { cast, chain, now, at: 0, last, gone, ended, closed };
    let (mut turns, mut epochs, mut at) = (turns.into_iter().peekable(), Vec::new(), 0);
    while at <= script.finished {
        while let Some((at, turn)) = turns.next_if(|(time, _)| *time <= at) {
            builder.apply(at, turn);
        }
        let news = builder.assess_with_doubt(at);
        let until = turns.peek().map_or(NEVER, |(time, _)| *time).min(news);
        epochs.push(Period { span: at..until.min(script.finished + 1), ..builder.now.clone() });
        at = until;
    }
    (epochs, faults)
}

/// Something that changes the world.
enum Turn<'a> {
    Deed(CastIndex, &'a Deed),
    /// Each peer's zone, and whether the first zone still hears the second.
    Split(&'a [Option<u16>], bool),
    Commit(&'a Commit),
    /// The peer has no more part in the call with this id, though a view may seat it.
    Gone(CastIndex, BranchId),
    Back(CastIndex, BranchId),
    /// The peer forgets the call with this id.
    Ended(CastIndex, BranchId),
    /// The peer becomes doubtful, or ceases to be.
    Doubtful(CastIndex, bool),
    /// A peer goes on under another id, or saves a vote to bar a member.
    Reassess,
}

struct Builder<'a> {
    cast: &'a Cast<'a>,
    chain: &'a Commits,
    now: Period,
    /// The time that is being assessed.
    at: Micros,
    last: BTreeMap<BranchId, &'a Commit>,
    gone: BTreeSet<(CastIndex, BranchId)>,
    /// When each peer last forgot each call id.
    ended: BTreeMap<(CastIndex, BranchId), Micros>,
    /// The branches that a recovery has ended.
    closed: BTreeSet<BranchId>,
}

impl<'a> Builder<'a> {
    fn apply(&mut self, at: Micros, turn: Turn<'a>) {
        match turn {
            Turn::Deed(who, deed) => self.suffer(at, who, deed),
            Turn::Split(zones, one_way) => {
                self.now.one_way = one_way;
                let peers = self.now.peers.iter_mut().zip(self.cast.iter());
                peers.for_each(|(state, witness)| state.zone = zones[witness.peer]);
            }
            Turn::Commit(commit) => {
                self.last.insert(commit.branch_id, commit);
                if commit.id.number == 1 && self.chain.follows_recovery(commit.branch_id) {
                    self.closed.extend(commit.view.charter.ancestors.first().map(|it| it.0));
                }
                let is_new = |who: &CastIndex| {
                    commit.seats.get(who).is_some_and(|seat| seat.since == commit.id.number)
                };
                self.gone.retain(|(who, branch_id)| *branch_id != commit.branch_id || !is_new(who));
            }
            Turn::Ended(who, branch_id) => _ = self.ended.insert((who, branch_id), at),
            Turn::Doubtful(who, doubtful) => self.now.peers[who].doubtful = doubtful,
            Turn::Reassess => {}
            Turn::Gone(who, branch_id) => _ = self.gone.insert((who, branch_id)),
            Turn::Back(who, branch_id) => _ = self.gone.remove(&(who, branch_id)),
        }
    }

    fn is_revoked(&self, who: CastIndex, at: Micros) -> bool {
        let mut deeds = self.cast[who].part.deeds.iter();
        deeds.any(|(since, deed)| *since <= at && matches!(deed, Deed::Revoke(_)))
    }

    fn suffer(&mut self, at: Micros, who: CastIndex, deed: &Deed) {
        let is_revoked = self.is_revoked(who, at);
        let (state, witness) = (&mut self.now.peers[who], &self.cast[who]);
        let expelled = || expelled_at(self.cast, self.chain, who) <= at || is_revoked;
        match *deed {
            Deed::Found(_, call) | Deed::Join(_, call) if call == self.cast.call && !expelled() => {
                (state.wanted, state.joins) = (true, state.joins + u32::from(!state.wanted));
            }
            Deed::Leave(_, call) if call == self.cast.call => state.wanted = false,
            Deed::Expel(_, call, _) if call == self.cast.call && expelled() => state.wanted = false,
            Deed::Revoke(_) => state.wanted = false,
            Deed::Kill(_) | Deed::Blackout(_) => state.dead = true,
            Deed::Restart(..) => {
                (state.dead, state.paused) = (false, false);
                state.life = witness.part.life_at(at) as u32;
            }
            Deed::Pause(_) => state.paused = true,
            Deed::Resume(_) => state.paused = false,
            Deed::Cut(_) => state.cut = true,
            Deed::Mend(_) => state.cut = false,
            Deed::Network(_, link) => state.jammed = is_dead(&link),
            Deed::Disk { full, .. } => state.full = full,
            _ => {}
        }
    }

    /// Also works out who would have no quorum if the doubtful peers were cut off.
    fn assess_with_doubt(&mut self, at: Micros) -> Micros {
        let news = self.assess(at);
        for (state, witness) in self.now.peers.iter_mut().zip(self.cast.iter()) {
            // A new seat must be saved before it is used.
            let is_left_behind = state.home.is_none() || state.home != witness.home(at);
            state.in_doubt = state.doubtful || state.full && is_left_behind;
        }
        if !self.now.peers.iter().any(|state| state.doubtful) {
            return news;
        }
        let mut real = self.now.clone();
        self.now.peers.iter_mut().for_each(|state| state.jammed |= state.doubtful);
        let news = news.min(self.assess(at));
        for (state, without) in real.peers.iter_mut().zip(&self.now.peers) {
            state.in_doubt |= state.served && !without.served;
        }
        self.now = real;
        news
    }

    /// Works out who has a quorum. Returns when that may next change by news spreading.
    fn assess(&mut self, at: Micros) -> Micros {
        self.at = at;
        for state in &mut self.now.peers {
            (state.seated, state.connected, state.reachable, state.served) = Default::default();
            (state.home, state.vote, state.bridged_in) = (None, None, None);
        }
        let views: Vec<_> = self.last.values().map(|last| (*last, self.members(last))).collect();
        let bridged = views.iter().any(|(last, members)| self.has_bridge(last, members));
        // A member of one relative relays nothing for another.
        let parted = |(last, members): &(&Commit, Vec<CastIndex>)| {
            let zones = members.iter().filter_map(|&who| self.now.peers[who].zone);
            2 * members.len() > last.view.seats.len()
                && zones.collect::<BTreeSet<_>>().len() > 1
                && !self.has_bridge(last, members)
        };
        self.now.bridged = bridged && !views.iter().any(parted);
        for (last, members) in &views {
            if self.has_bridge(last, members) {
                members
                    .iter()
                    .for_each(|&who| self.now.peers[who].bridged_in = Some(last.branch_id));
            }
        }
        self.now.open = views.iter().any(|(_, members)| !members.is_empty());
        self.now.healthy = false;
        self.now.quorums.clear();
        let mut news = NEVER;
        for (last, mut members) in views {
            // A call that the barred have opened for themselves is no place for anybody else. Nor is one in
            // which only the revoked are left: they give out no tickets, and nobody may heed their answers.
            let barred_at = |&who: &CastIndex| self.chain.barred.get(&self.cast[who].device);
            let is_barred = |who: &CastIndex| barred_at(who).is_some_and(|barred| *barred <= at);
            if last.seats.keys().all(|who| is_barred(who) || self.is_revoked(*who, at)) {
                continue;
            }
            members.retain(|&who| self.now.peers[who].runs());
            for first in self.one_of_each_side(&members) {
                let near = |who: &CastIndex| *who == first || self.now.reach(first, *who);
                let near: Vec<CastIndex> = (0..self.cast.len()).filter(near).collect();
                let mut group = members.clone();
                group.retain(|who| near.binary_search(who).is_ok());
                news = news.min(self.assess_group(at, last, &group, &near));
            }
        }
        news
    }

    /// Only a seated incarnation has links to relay between, and only in a call that goes on.
    fn has_bridge(&self, last: &Commit, members: &[CastIndex]) -> bool {
        let relays = |&who: &CastIndex| {
            let state = &self.now.peers[who];
            state.is_up()
                && state.zone.is_none()
                && self.standing(last, who) == Some(Standing::Sure)
        };
        2 * members.len() > last.view.seats.len() && members.iter().any(relays)
    }

    /// One member of each largest set of members who all reach each other.
    fn one_of_each_side(&self, members: &[CastIndex]) -> Vec<CastIndex> {
        let (mut firsts, linked): (Vec<CastIndex>, Vec<CastIndex>) =
            members.iter().partition(|&&who| self.now.peers[who].is_isolated());
        let bridged = linked.iter().all(|&who| self.now.bridges(linked[0], who));
        let zone = |who: CastIndex| self.now.peers[who].zone.filter(|_| !bridged);
        let mut zones: BTreeMap<_, _> = linked.into_iter().map(|who| (zone(who), who)).collect();
        if zones.len() > 1 {
            zones.remove(&None);
        }
        firsts.extend(zones.into_values());
        firsts
    }

    /// `group` are the members of `last` among `near`, who are all that one side reaches.
    fn assess_group(
        &mut self,
        at: Micros,
        last: &Commit,
        group: &[CastIndex],
        near: &[CastIndex],
    ) -> Micros {
        if 2 * group.len() <= last.view.seats.len() {
            return NEVER;
        }

        // Those who have not learned of a view must decide it again, with the quorum before it.
        let known = |&who: &CastIndex| newest_known(&self.cast[who], last.branch_id, at);
        let known = match near.iter().any(|who| known(who) >= last.id.number) {
            true => last.id.number,
            false => near.iter().map(known).max().unwrap_or(0).max(1),
        };
        let pieced =
            known < last.id.number && self.could_certify(at, last.branch_id, known + 1, near);
        let known = known + u32::from(pieced);
        let mut views = (known..=last.id.number).filter_map(|n| self.chain.get(last.branch_id, n));
        let healthy = views.all(|view| self.has_quorum(at, view, near));
        self.now.healthy |= healthy;
        for &who in near {
            let state = &mut self.now.peers[who];
            let room = last.seats.contains_key(&who) || last.view.seats.len() < MOST_SEATS;
            state.reachable = true;
            state.connected |= healthy;
            state.served |= healthy && room && !state.full;
        }
        if healthy {
            self.now.quorums.push((last.branch_id, near.to_vec()));
            last.seats.keys().for_each(|&who| self.now.peers[who].seated = true);
            for (who, standing) in self.voters(last, near).collect::<Vec<_>>() {
                self.now.peers[who].vote = Some(standing);
            }
            for &who in group {
                // A leaver may still have a seat in a relative of the call that it has gone on in.
                let (home, went_on_in) = (&mut self.now.peers[who].home, self.cast[who].home(at));
                *home = home
                    .filter(|branch_id| Some(*branch_id) == went_on_in)
                    .or(Some(last.branch_id));
            }
        }
        let learns = |&who: &CastIndex| {
            let mut notes = self.cast[who].notes_from(at + 1).iter();
            notes.find(|noted| noted.note.committed().is_some()).map(|noted| noted.at)
        };
        let behind = near.iter().filter(|_| known < last.id.number);
        behind.filter_map(learns).min().unwrap_or(NEVER)
    }

    /// Whether the votes that `near` still have on disk would make that view's certificate.
    fn could_certify(
        &self,
        at: Micros,
        branch_id: BranchId,
        number: u32,
        near: &[CastIndex],
    ) -> bool {
        let Some(view) = self.chain.get(branch_id, number) else { return false };
        let kept = |who: CastIndex, voted: Micros| {
            let mut restarts = self.cast[who].part.restarts.iter();
            near.binary_search(&who).is_ok()
                && self.ended.get(&(who, branch_id)).is_none_or(|ended| *ended < voted)
                && !restarts.any(|(born, disk)| (voted..=at).contains(born) && !disk.is_whole())
        };
        self.chain.before(view).is_some_and(|before| voted_at(self.cast, before, view, kept) <= at)
    }

    /// Those whom `view` seats, less those who went on in a successor or ended the call.
    fn members(&self, view: &Commit) -> Vec<CastIndex> {
        let gone = |who: CastIndex| self.gone.contains(&(who, view.branch_id));
        view.seats.keys().copied().filter(|&who| !gone(who)).collect()
    }

    /// `None` if it has no vote to give.
    fn standing(&self, view: &Commit, who: CastIndex) -> Option<Standing> {
        let (seat, life) = (view.seats[&who], self.now.peers[who].life as usize);
        let ended = self.ended.get(&(who, view.branch_id));
        // A leaver owes its vote until the next view is safe, or the call has closed. One that never
        // learned of its seat owes none.
        let is_over =
            self.last[&view.branch_id].id != view.id || self.closed.contains(&view.branch_id);
        let released = is_over && ended.is_some_and(|at| *at > view.at);
        let given = self.chain.get(view.branch_id, seat.since).map_or(0, |given| given.at);
        // One that knew of its seat may give up its record only to go on in a relative.
        let moved = self.cast[who].moves.iter().any(|(at, branch_id)| {
            *branch_id != view.branch_id && (given..=*ended.unwrap_or(&0)).contains(at)
        });
        let returned = self.now.peers[who].wanted && moved;
        let restarted_unaware = || life > seat.life && has_had_no_seat(&self.cast[who], view);
        // The last member to hang up has ended the call, whoever leads it back there.
        let put_out = view.seats.len() == 1 && ended.is_some_and(|at| *at > view.at);
        let abandoned =
            returned || put_out || (!seat.claimed && (ended.is_some() || restarted_unaware()));
        let standing =
            if abandoned { Standing::Blank } else { standing(&self.cast[who], view, who, life) };
        // A restart took all that it knew of the call, and its person has no wish to be told.
        let notes = self.cast[who].notes_until(self.at).iter().rev();
        let mut notes =
            notes.take_while(|it| it.life == life).filter(|it| it.branch_id == view.branch_id);
        let knows = notes.clone().next().is_some();
        // A lone member that has restarted and hung up just ends the call. So has one whose disk said that it was.
        let last_known = notes.find_map(|noted| noted.note.committed()).filter(|_| ended.is_some());
        let last_known = last_known.and_then(|id| self.chain.get(view.branch_id, id.number));
        let alone = last_known.into_iter().chain([view]).any(|it| it.view.seats.len() == 1);
        let absent = life > seat.life && !self.now.peers[who].wanted && (alone || !knows);
        (!released && !absent).then_some(standing)
    }

    fn voters(
        &self,
        view: &Commit,
        near: &[CastIndex],
    ) -> impl Iterator<Item = (CastIndex, Standing)> {
        let able = |who: &CastIndex| near.binary_search(who).is_ok() && !self.now.peers[*who].full;
        let able = self.members(view).into_iter().filter(able);
        able.filter_map(|who| Some((who, self.standing(view, who)?)))
    }

    fn has_quorum(&self, at: Micros, view: &Commit, near: &[CastIndex]) -> bool {
        let mut count = VoteCount::default();
        self.voters(view, near).for_each(|(who, standing)| {
            count.add(standing, self.may_be_expelled(at, view, who, near))
        });
        let members = view.view.seats.len();
        count.is_quorum(members) || (count.can_close(members) && self.may_close(at, view, near))
    }

    /// Whether each list that a member of `view` remembers voting for can be ruled out. It may have been
    /// chosen, and have gone on unseen: if most of it is blank, or if a newcomer is missing and fewer
    /// than a majority of `view` need have old disks to hide that. `journal/closing.md` has the argument.
    fn may_close(&self, at: Micros, view: &Commit, near: &[CastIndex]) -> bool {
        let restarts = |who: CastIndex, since: Micros| {
            self.cast[who].part.restarts.iter().filter(move |(born, _)| (since..=at).contains(born))
        };
        let votes = self.chain.intents.get(&view.id.hash).into_iter().flatten();
        let last: BTreeMap<_, _> =
            votes.filter(|it| it.at <= at).map(|it| (it.voter, it)).collect();
        let kept =
            |it: &&ListVote| restarts(it.voter, it.at).all(|(_, disk)| *disk != DiskState::Empty);
        last.into_values().filter(kept).all(|ListVote { at: voted, list, .. }| {
            let (mut count, mut unheard) = (VoteCount::default(), false);
            for &(who, listed) in list {
                let ended =
                    self.ended.get(&(who, view.branch_id)).is_some_and(|ended| ended > voted);
                // A request can outlive its sender, who then cannot tell that it never took the seat.
                let life = self.now.peers[who].life as usize;
                let ended = ended || is_another(&self.cast[who], view.branch_id, life, listed);
                let missing = near.binary_search(&who).is_err() || !self.now.peers[who].wanted;
                unheard |= missing && !view.seats.contains_key(&who);
                let standing = match view.seats.contains_key(&who) {
                    true => self.standing(view, who),
                    false if missing || ended || restarts(who, *voted).next().is_some() => {
                        Some(Standing::Blank)
                    }
                    false => Some(Standing::Sure),
                };
                standing.inspect(|standing| count.add(*standing, false));
            }
            let newcomers = list.iter().filter(|(who, _)| !view.seats.contains_key(who)).count();
            let old_disks_needed = (list.len() / 2 + 1).saturating_sub(newcomers);
            let is_covered = 2 * old_disks_needed > view.seats.len() && 2 * newcomers < list.len();
            count.rules_out(list.len()) && (is_covered || !unheard)
        })
    }

    /// Whether `near` hold a vote to bar `who` that may have won, for all that they can tell. They
    /// must then finish that view, and `who` is no part of its majority.
    fn may_be_expelled(
        &self,
        at: Micros,
        view: &Commit,
        who: CastIndex,
        near: &[CastIndex],
    ) -> bool {
        let Some(votes) = self.chain.doubts.get(&(view.id.hash, who)) else { return false };
        let voted = |voter: &CastIndex| votes.get(voter).is_some_and(|voted| *voted <= at);
        let did_not = self.voters(view, near).filter(|(voter, standing)| {
            *voter != who && *standing == Standing::Sure && !voted(voter)
        });
        let seats = view.view.seats.len();
        near.iter().any(voted) && 2 * (seats - 1 - did_not.count()) > seats
    }
}

impl Turn<'_> {
    fn is_fault(&self) -> bool {
        use Deed::*;
        match self {
            Turn::Deed(_, deed) => matches!(
                deed,
                Kill(_)
                    | Blackout(_)
                    | Restart(..)
                    | Pause(_)
                    | Cut(_)
                    | Move(_)
                    | Network(..)
                    | Disk { .. }
            ),
            Turn::Split(zones, _) => zones.iter().any(Option::is_some),
            _ => false,
        }
    }
}

/// When a quorum first had its votes for `view` on disk, in one ballot. `counts` is given each voter
/// and the time of its vote.
pub fn voted_at(
    cast: &Cast,
    before: &Commit,
    view: &Commit,
    counts: impl Fn(CastIndex, Micros) -> bool,
) -> Micros {
    let mut ballots: BTreeMap<_, (VoteCount, Vec<CastIndex>)> = BTreeMap::new();
    for &(at, who, ballot) in &view.votes {
        let (witness, (count, voters)) = (&cast[who], ballots.entry(ballot).or_default());
        if before.seats.contains_key(&who) && !voters.contains(&who) && counts(who, at) {
            voters.push(who);
            let standing = standing(witness, before, who, witness.part.life_at(at));
            count.add(standing, view.view.barred.contains(&witness.device));
        }
        if count.is_quorum(before.view.seats.len()) {
            return at;
        }
    }
    NEVER
}

/// How far the vote of a member of `view` can be trusted in one of its lives.
fn standing(witness: &Witness, view: &Commit, who: CastIndex, life: usize) -> Standing {
    let lost_record = |life: usize| {
        let (born, disk) = witness.part.restarts[life - 1];
        let mut notes = witness.notes_from(born).iter().take_while(|noted| noted.life <= life);
        // An old disk from before the seat makes a stranger.
        let since = if disk == DiskState::Old { view.seats[&who].since } else { 0 };
        let restored = notes.any(|noted| {
            noted.branch_id == view.branch_id
                && matches!(noted.note, Note::Restored(id) if id.number >= since)
        });
        matches!(disk, DiskState::Empty | DiskState::Copied)
            || (witness.recorded_until.contains_key(&life) && !restored)
    };
    let mut since_seated = view.seats[&who].life + 1..=life;
    // A recovery lists a stranger under a key that nobody has.
    let is_empty = view.view.seat(&witness.device).is_some_and(|it| it.key == Default::default());
    match since_seated.is_empty() {
        _ if is_empty && may_be_a_stranger(witness, view.at) => Standing::Blank,
        true => Standing::Sure,
        false if since_seated.any(lost_record) => Standing::Blank,
        false => Standing::Restarted,
    }
}

/// Whether anything had been done by `then` after which a home may not know a life of its own.
fn may_be_a_stranger(witness: &Witness, then: Micros) -> bool {
    witness.part.deeds.iter().take_while(|(at, _)| *at <= then).any(|(_, deed)| match deed {
        Deed::Restart(_, disk) => *disk != DiskState::Intact,
        Deed::Disk { sync_ms, full, .. } => *full || *sync_ms > 0.0,
        Deed::Leave(..) => true,
        _ => false,
    })
}

/// Whether that `life` of the peer has named its incarnations in `branch_id`, and `listed` is none of them.
fn is_another(witness: &Witness, branch_id: BranchId, life: usize, listed: Incarnation) -> bool {
    let notes =
        witness.notes.iter().filter(|noted| (noted.life, noted.branch_id) == (life, branch_id));
    let mut named = notes.filter(|noted| matches!(noted.note, Note::Incarnation(_))).peekable();
    named.peek().is_some() && named.all(|noted| noted.note != Note::Incarnation(listed))
}

/// Whether the peer had saved no view of the call by `view`, since its disk was last emptied.
fn has_had_no_seat(witness: &Witness, view: &Commit) -> bool {
    let mut restarts = witness.part.restarts.iter();
    let emptied = restarts.rfind(|(at, disk)| *at <= view.at && *disk == DiskState::Empty);
    let notes = witness.notes_from(emptied.map_or(0, |(at, _)| *at)).iter();
    let mut notes = notes.take_while(|noted| noted.at <= view.at);
    !notes.any(|noted| noted.branch_id == view.branch_id && matches!(noted.note, Note::Saved(_)))
}

/// When the step was applied that got the peer barred. An expulsion that fails takes nobody away.
pub fn expelled_at(cast: &Cast, chain: &Commits, who: CastIndex) -> Micros {
    let Some(&barred) = chain.barred.get(&cast[who].device) else { return NEVER };
    let step =
        cast[who].part.deeds.iter().rfind(|(at, deed)| *at <= barred && deed.accuses_in(cast.call));
    step.map_or(barred, |(at, _)| *at)
}

/// The newest view of `branch_id` that the life running at `time` knows to be committed, or 0.
fn newest_known(witness: &Witness, branch_id: BranchId, time: Micros) -> u32 {
    let life = witness.part.life_at(time);
    let notes = witness.notes_until(time).iter().rev().take_while(|noted| {
        noted.life == life && (noted.branch_id, noted.note) != (branch_id, Note::Ended)
    });
    let learned = |note: Note| note.committed().filter(|_| !matches!(note, Note::Saved(_)));
    let mut ids =
        notes.filter(|noted| noted.branch_id == branch_id).filter_map(|noted| learned(noted.note));
    ids.next().map_or(0, |id| id.number)
}

/// Whether the life that restored a call also restored one that was regrouped from it.
fn holds_successor(witness: &Witness, chain: &Commits, restored: &Noted) -> bool {
    let same_life = witness.notes.iter().filter(|noted| noted.life == restored.life);
    let held = same_life.filter(|noted| matches!(noted.note, Note::Restored(_)));
    let mut firsts = held.filter_map(|noted| chain.get(noted.branch_id, 1));
    firsts.any(|first| first.view.charter.ancestors.iter().any(|(id, _)| *id == restored.branch_id))
}

fn turns<'a>(script: &'a Script, cast: &'a Cast, chain: &'a Commits) -> Vec<(Micros, Turn<'a>)> {
    let mut turns: Vec<_> =
        chain.commits.iter().map(|view| (view.at, Turn::Commit(view))).collect();
    turns.extend(
        script.splits.iter().map(|(at, zones, one_way)| (*at, Turn::Split(zones, *one_way))),
    );
    turns.extend(chain.doubts.values().flat_map(BTreeMap::values).map(|at| (*at, Turn::Reassess)));
    for (who, witness) in cast.iter().enumerate() {
        turns.extend(witness.part.deeds.iter().map(|(at, deed)| (*at, Turn::Deed(who, deed))));
        turns.extend(witness.moves.iter().skip(1).map(|(at, _)| (*at, Turn::Reassess)));
        for span in witness.part.doubtful() {
            turns.push((span.start, Turn::Doubtful(who, true)));
            turns.push((span.end, Turn::Doubtful(who, false)));
        }
        let mut left = Vec::new();
        for noted in &witness.notes {
            let alone = || {
                chain
                    .last(noted.branch_id, noted.at)
                    .is_some_and(|last| last.seats.keys().eq([&who]))
            };
            let (gone, back) = match noted.note {
                Note::Moved(successor) => (true, Some(successor)),

                Note::Ended | Note::Forgot => {
                    turns.push((noted.at, Turn::Ended(who, noted.branch_id)));
                    (alone(), None)
                }
                // A crash can leave behind the record of a call of one, beside its successor's.
                Note::Restored(_) if alone() && holds_successor(witness, chain, noted) => continue,
                Note::Restored(_) => (false, Some(noted.branch_id)),
                _ => continue,
            };
            if gone {
                left.push(noted.branch_id);
                turns.push((noted.at, Turn::Gone(who, noted.branch_id)));
            }
            let back = back.filter(|branch_id| left.contains(branch_id));
            turns.extend(back.map(|branch_id| (noted.at, Turn::Back(who, branch_id))));
        }
    }
    turns.sort_by_key(|(at, _)| *at);
    turns
}
