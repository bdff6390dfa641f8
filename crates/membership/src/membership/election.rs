//! Who should propose.
//!
//! Safety never depends on the answer, so a takeover is cheap and suspicion can be quick. Every
//! member ranks the others by what the bulletin says. The leader keeps its place while nobody is
//! fitter, and among equals the senior goes first.

use muster_base::{DeviceId, Time, ms};
use muster_net::{Net, Past};

use super::Membership;
use crate::message::Flag;
use crate::presence::Reach;
use crate::telling::TELL_BY;
use crate::tuning::{FEW, PROBE_EVERY};
use crate::{Motion, SeatIndex, Standing, View};

/// How the leadership looks from here.
pub(super) struct Election {
    /// The members who could propose, best first. We are always among them.
    pub candidates: Vec<SeatIndex>,
    /// The view's leader cannot use round 0, or should not.
    pub contested: bool,
    /// We have probed the leader in vain, or it has fallen silent in mid-vote.
    pub overdue: bool,
    /// We have not just heard the leader, and so cannot gainsay those who miss it.
    pub unheard: bool,
    /// The people have voted to expel the leader, which takes a first phase.
    pub expels_leader: bool,
    /// From when we may start a ballot of our own, if at all.
    pub our_turn: Option<Time>,
}

/// What stands in the way of leading, worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Handicap {
    /// Only a seated incarnation may propose.
    pub restarted: bool,
    no_quorum: bool,
    pub keyless: bool,
    departing: bool,
    disk_trouble: bool,
    choked: bool,
    laden: bool,
}

impl Handicap {
    /// Whether the member could make the next view's key from this one's.
    pub fn can_commit(self) -> bool {
        !(self.no_quorum || self.choked || self.keyless || self.disk_trouble)
    }

    /// Whether it could lead for one view, if not for long.
    pub fn is_slight(self) -> bool {
        self <= Self { laden: true, ..Self::default() }
    }

    pub fn of(seat: &Reach, unfit: &[DeviceId]) -> Self {
        Self {
            restarted: seat.standing != Standing::Sure,
            no_quorum: seat.status.is(Flag::NoQuorum),
            choked: seat.status.is(Flag::Choked),
            laden: seat.status.is(Flag::Laden),
            keyless: seat.status.is(Flag::Keyless) || seat.standing != Standing::Sure,
            departing: seat.status.is(Flag::Leaving) || unfit.contains(&seat.device),
            disk_trouble: seat.status.is(Flag::DiskTrouble),
        }
    }
}

impl Membership {
    /// Whether this peer is listed, and in touch with a quorum.
    pub fn is_quorate(&self) -> bool {
        self.presence.is_quorate()
    }

    pub(super) fn elect(&mut self, now: Time, net: &dyn Net, view: &View) -> Election {
        let (me, leader) =
            (view.index(&self.me.0).expect("listed"), view.index(&view.leader).expect("listed"));
        // The key may have come since the survey.
        self.presence.set_status(me, self.own_status(now, net));
        let trip = self.presence.round_trip();
        // One member alone may be at fault itself. A stand-in comes forward when two miss the leader.
        let replaced = self.presence.hub().is_some_and(|hub| hub != view.leader);
        let unheard = !self.presence.has_just_heard(now, net, self.presence.reach(leader));
        let open_for = self.open_for(now);
        let uncertified = open_for > trip + PROBE_EVERY;
        let overdue =
            me != leader && (replaced || self.presence.is_adrift() || (unheard && uncertified));
        // It may answer every probe, and still not get the request that we hold. But a duel would not
        // help a full wireless network, slow disks, or somebody for whom there is no chain.
        let stalls = self.is_stalled()
            && self.has_voice()
            && now - self.round.began_at >= TELL_BY
            && net.pressure(now).past < Past::Short
            && !self.needs_slow_disks()
            && self
                .agenda
                .applications()
                .any(|it| self.can_prove_to(&it.request.claim.incarnation));
        let suspected = me != leader
            && (replaced || stalls || open_for > self.ballot_patience() + self.deadline());
        let unfit = self.unfit_to_lead(view);
        // Whoever has missed a beat and its probes may have died with the leader.
        // With no fresh bulletin all would seem to have, and each would take itself for the best.
        // So they would with that of a stand-in who has yet to hear most.
        let informed = replaced
            && self.presence.is_informed(now)
            && self.presence.has_quorum(|seat| self.presence.is_prompt(seat));
        let hub = self.presence.hub();
        let present = |seat: &SeatIndex| {
            let reach = self.presence.reach(*seat);
            let heard = !(reach.deposed || informed)
                || *seat == me
                || hub == Some(reach.device)
                || self.presence.is_prompt(reach);
            (reach.in_touch || *seat == me) && if *seat == leader { !suspected } else { heard }
        };
        let senior = self.first_in_line(view, leader);
        // Nearly all are as fit as can be, and so are in order already.
        let (mut candidates, mut others) = (Vec::with_capacity(view.seats.len()), Vec::new());
        let fittest = (Handicap::default(), true, false);
        for seat in (0..view.seats.len() as SeatIndex).filter(present) {
            let reach = self.presence.reach(seat);
            let is_passed = seat < senior || senior > 0 && !reach.has_taken_seat;
            match (Handicap::of(reach, &unfit), seat != leader, is_passed) {
                rank if rank == fittest => candidates.push(seat),
                rank => others.push((rank, seat)),
            }
        }
        others.sort_unstable();
        let (before, after) = others.split_at(others.partition_point(|it| it.0 < fittest));
        candidates.splice(..0, before.iter().map(|it| it.1));
        candidates.extend(after.iter().map(|it| it.1));

        let sure = |seat| self.presence.reach(seat).standing == Standing::Sure;
        let contested = candidates[0] != leader || !sure(leader);
        let since = self.round.contested_since.unwrap_or(now);
        self.round.contested_since = (contested && self.presence.is_quorate()).then_some(since);
        let rank =
            candidates.iter().position(|seat| *seat == me).expect("in touch with ourselves") as u32;
        // A leader that is still there hands over or acts by itself, which is quicker than a duel.
        let expels_leader =
            unfit.contains(&view.leader) && self.being_expelled(view).contains(&view.leader);
        let courtesy = me != leader && !suspected && !expels_leader && sure(leader);
        // So does a stand-in, whose followers know less than it does.
        let rank = if replaced && hub != Some(self.me.0) && !informed { rank + 4 } else { rank };
        let wait = rank * (ms(200) + 2 * trip) + u32::from(courtesy) * (ms(60) + trip);
        let our_turn = match self.round.contested_since {
            _ if !sure(me) || (me != leader && self.presence.is_adrift()) => None,
            Some(since) => Some(since + wait),
            None => (me == leader && self.presence.is_quorate()).then_some(now),
        };
        Election { candidates, contested, overdue, unheard, expels_leader, our_turn }
    }

    /// The senior. But a shift goes off in the order in which it came, and each heir would hang up before it
    /// had recorded a leave. So if the `leader` leaves just after others, the line starts in the middle.
    fn first_in_line(&self, view: &View, leader: SeatIndex) -> SeatIndex {
        let is_shift = view.seats.len() > FEW
            && self.presence.reach(leader).status.is(Flag::Leaving)
            && view.absent.iter().any(|gone| !gone.dropped && gone.since == view.number);
        if is_shift { view.seats.len() as SeatIndex / 2 } else { 0 }
    }

    /// Those who are being expelled, the revoked and the excluded: a leader draws the next ticket's secret.
    /// And one who will not keep it from the excluded.
    pub(super) fn unfit_to_lead(&self, view: &View) -> Vec<DeviceId> {
        let seats = match self.knows_of_anybody_out() {
            true => &view.seats[..],
            false => view.seat(&self.me.0).map(std::slice::from_ref).unwrap_or_default(),
        };
        let revoked = seats.iter().map(|it| it.device);
        let revoked = revoked.filter(|it| self.has_no_say(it) || self.excludes(it));
        let uninformed = self.enrolment.vain_draws.unfit_leader();
        self.being_expelled(view).into_iter().chain(revoked).chain(uninformed).collect()
    }

    pub(super) fn being_expelled(&self, view: &View) -> Vec<DeviceId> {
        let questions = self.polls.mandates(view).into_iter().map(|mandate| mandate.question);
        questions
            .filter(|question| question.motion == Motion::Expel)
            .map(|question| question.subject)
            .chain(self.voter.acceptor().doubted())
            .collect()
    }
}
