//! The clocks of a peer that knocks at its own branch: for how long, and who has said that they will help.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Random, Time};

use crate::ViewNumber;
use crate::invitation::RESTS;
use crate::knocking::Bout;
use crate::tuning::{GUEST_LIFE, REPEAT_EVERY, UNREACHABLE_AFTER, knock_every};

/// At how many of those who have left a peer knocks when it gets nowhere. If nobody answers, it tries
/// the earlier ones too.
const LATE_LEAVERS: usize = 2;

#[derive(Default)]
pub(crate) struct Seeker {
    /// Present while we knock.
    pub bout: Option<Bout>,
    /// How often we have knocked at those who have left, with nobody answering.
    leavers_asked: usize,
    /// We slept, or the hub disowns us, and knock until then although we seem to have a quorum.
    doubt_until: Time,
    /// When we last woke, and after how long.
    woke: Option<(Time, Duration)>,
    seeking_since: Option<Time>,
    /// Since when the person has wanted a seat and had no sponsor, under however many tickets.
    wanting_since: Option<Time>,
    /// Since when no member with a quorum has taken our request, in however many bouts.
    unhelped_since: Option<Time>,
    /// Where the call was last said, or overheard, to be.
    rumour: Option<SocketAddr>,
    /// Our view when a member with a quorum first answered from a later one, and when that was.
    outrun: Option<(ViewNumber, Time)>,
    /// It outlasts a bout, which a new ticket or a liar can start afresh.
    assurance: Option<Assurance>,
    /// The view of the last sponsor to answer.
    sponsor_at: ViewNumber,
}

/// The word of sponsors that they are getting us a seat. Any former member can give that, so it
/// counts only for as long as views come of it.
#[derive(Clone, Copy)]
struct Assurance {
    /// Our view, since it was first given.
    at: ViewNumber,
    since: Time,
    renewed_at: Time,
}

impl Seeker {
    pub fn set_seeking(&mut self, now: Time, seeks: bool) {
        self.seeking_since = seeks.then(|| self.seeking_since.unwrap_or(now));
    }

    /// We have a seat and a quorum.
    pub fn settle(&mut self) {
        (self.bout, self.seeking_since, self.assurance) = Default::default();
    }

    /// Runs the clocks that outlast a bout.
    pub fn watch(&mut self, now: Time, wants_in: bool) {
        let in_vain = self.is_knocking() && !self.is_sponsored(now);
        self.wanting_since = self.wanting_since.or(Some(now)).filter(|_| in_vain && wants_in);
        self.unhelped_since = self.is_knocking().then_some(self.last_helped_at(now));
    }

    pub fn doubt(&mut self, until: Time) {
        self.doubt_until = self.doubt_until.max(until);
    }

    pub fn is_sure(&self, now: Time) -> bool {
        now >= self.doubt_until
    }

    /// How long our knocks take to be answered, which is all that a newcomer knows of the network.
    pub fn round_trip(&self) -> Duration {
        self.bout.as_ref().map_or(Duration::ZERO, |bout| bout.round_trip)
    }

    pub fn is_knocking(&self) -> bool {
        self.bout.is_some()
    }

    pub fn stand_by(&mut self, now: Time) {
        self.bout.iter_mut().for_each(|bout| bout.stand_by(now));
    }

    /// Knocks afresh, with no regard to who has answered so far.
    pub fn start_over(&mut self) {
        self.bout = None;
    }

    /// The same, and forgets for how long that has been in vain.
    pub fn ask_afresh(&mut self) {
        (self.bout, self.wanting_since, self.unhelped_since) = (None, None, None);
    }

    /// Knocks at once where the ticket leads, and goes on with the search.
    pub fn knock_again(&mut self, now: Time) {
        self.bout.iter_mut().for_each(|bout| bout.hurry(now));
    }

    /// Notes that view `number` has given or taken our seat. A sponsor who had yet to see that has not
    /// passed our request on.
    pub fn handle_seat(&mut self, now: Time, number: ViewNumber, seated: bool) {
        self.doubt_until = if seated { now } else { self.doubt_until };
        if seated || !self.is_sponsored(now) || self.sponsor_at < number {
            self.start_over();
        }
        self.unhelped_since = None;
    }

    /// Whether we have knocked for long enough to say that no member with a quorum answers.
    pub fn is_stranded(&self, now: Time, round_trip: Duration) -> bool {
        !self.is_sponsored(now)
            && self.seeking_since.is_some_and(|since| now - since > REPEAT_EVERY + 2 * round_trip)
    }

    /// Whether a member with a quorum is looking after our request.
    pub fn is_sponsored(&self, now: Time) -> bool {
        self.bout.as_ref().is_some_and(|bout| bout.is_sponsored(now))
    }

    /// For how long we have knocked with no member who has a quorum taking our request.
    pub fn unsponsored_for(&self, now: Time) -> Duration {
        self.bout.as_ref().map_or(Duration::ZERO, |bout| bout.unsponsored_for(now))
    }

    /// The same over all bouts since a view last gave or took our seat.
    pub fn unhelped_for(&self, now: Time) -> Duration {
        now - self.last_helped_at(now)
    }

    fn last_helped_at(&self, now: Time) -> Time {
        let sponsored_until = self.bout.as_ref().map_or(now, Bout::sponsored_until);
        self.unhelped_since.unwrap_or(now).max(sponsored_until.min(now))
    }

    /// The same over all bouts since the person asked, so that asking again and again puts nothing off.
    pub fn wanting_for(&self, now: Time) -> Duration {
        self.unsponsored_for(now).max(now - self.wanting_since.unwrap_or(now))
    }

    /// Where our knocks have been answered.
    pub fn answerers(&self) -> impl Iterator<Item = SocketAddr> {
        self.bout.iter().flat_map(Bout::answerers)
    }

    /// For how long we have stayed at view `number`, though told that the call is past it.
    pub fn outrun_for(&self, now: Time, number: ViewNumber) -> Duration {
        self.outrun.filter(|(ours, _)| *ours == number).map_or(Duration::ZERO, |(_, at)| now - at)
    }

    /// Notes an answer from another call.
    pub fn handle_heard(&mut self, now: Time, from: SocketAddr) {
        self.bout.iter_mut().for_each(|bout| bout.handle_answer(now, from, REPEAT_EVERY));
    }

    /// For how long nobody whom we believe has answered.
    pub fn unanswered_for(&self, now: Time) -> Duration {
        self.bout.as_ref().map_or(Duration::ZERO, |bout| bout.unanswered_for(now))
    }

    /// Takes a sign, which anybody could have forged, that the call is at `address`.
    pub fn handle_rumour(&mut self, now: Time, address: SocketAddr) {
        if let Some(bout) = &mut self.bout {
            self.rumour = Some(address);
            bout.rouse(now, address);
        }
    }

    /// The same `from` a member, who names the leader's `door`.
    pub fn handle_summons(&mut self, now: Time, from: SocketAddr, door: SocketAddr) {
        if let Some(bout) = &mut self.bout {
            self.rumour = Some(from);
            bout.summon(now, door);
        }
    }

    pub fn handle_no_quorum(&mut self, now: Time, from: SocketAddr) {
        self.bout.iter_mut().for_each(|bout| bout.handle_no_quorum(now, from));
    }

    /// The same, for a multicast. One that follows many others is no reason to hurry.
    pub fn handle_overheard(&mut self, now: Time, address: SocketAddr) {
        match self.bout.as_mut().is_some_and(|bout| bout.overhear(now)) {
            true => self.handle_rumour(now, address),
            false => self.rumour = self.bout.as_ref().map(|_| address),
        }
    }

    /// Whether what has come during a sleep is still being read. Only then do we know what we lack.
    pub fn is_waking(&self, now: Time) -> bool {
        self.woke.is_some_and(|(at, _)| at == now)
    }

    /// Whether those who seem to be in touch may only have sent to us while we slept.
    pub fn has_just_woken(&self, now: Time) -> bool {
        self.woke.is_some_and(|(at, _)| now - at < REPEAT_EVERY)
    }

    pub fn handle_sleep(&mut self, now: Time, slept: Duration) {
        self.woke = Some((now, slept));
        self.doubt_until = now + REPEAT_EVERY;
        self.ask_afresh();
    }

    /// How long the sleep was that has ended `within` this time.
    pub fn slept(&self, now: Time, within: Duration) -> Duration {
        self.woke.filter(|(at, _)| now - *at < within).map_or(Duration::ZERO, |(_, slept)| slept)
    }

    /// Notes an answer that finds us at view `number`. It `is_ahead` if a quorum has a later one.
    pub fn handle_verdict(&mut self, now: Time, number: ViewNumber, is_ahead: bool) {
        if is_ahead {
            self.outrun = self.outrun.filter(|it| it.0 == number).or(Some((number, now)));
        }
        self.assurance.take_if(|it| it.at != number || now - it.renewed_at >= GUEST_LIFE);
    }

    /// Notes whether a member at view `theirs`, which has a quorum, looks after our request, and where.
    pub fn set_sponsor(
        &mut self,
        now: Time,
        [ours, theirs]: [ViewNumber; 2],
        sponsor: Option<SocketAddr>,
    ) {
        if sponsor.is_some() {
            let first = Assurance { at: ours, since: now, renewed_at: now };
            self.assurance.get_or_insert(first).renewed_at = now;
        }
        self.sponsor_at = theirs;
        self.bout.iter_mut().for_each(|bout| bout.set_sponsor(now, sponsor));
    }

    pub fn assured_since(&self) -> Option<Time> {
        self.assurance.map(|it| it.since)
    }

    /// Takes one more assurance, of which we expect nothing.
    pub fn handle_empty_word(&mut self, now: Time, from: SocketAddr) {
        self.assurance.iter_mut().for_each(|it| it.renewed_at = now);
        self.handle_no_quorum(now, from);
    }

    pub fn take_rumour(&mut self) -> Option<SocketAddr> {
        self.rumour.take()
    }

    /// At which of those who have `left`, the latest first, to knock when `unanswered` for so long.
    pub fn next_leaver<'a, T>(
        &mut self,
        left: &'a [T],
        unanswered: Duration,
        random: &mut Random,
    ) -> Option<&'a T> {
        let earlier = left.len().saturating_sub(LATE_LEAVERS);
        if unanswered < UNREACHABLE_AFTER || left.is_empty() {
            return left[..left.len() - earlier].get(random.below(2 * LATE_LEAVERS));
        }
        // By turns: luck could pass over the only one in reach for many seconds.
        let turn = self.leavers_asked;
        self.leavers_asked += 1;
        let late = turn / 2 % (left.len() - earlier);
        left.get([LATE_LEAVERS + turn / 2 % earlier.max(1), late][turn % 2])
    }

    /// The time between any two knocks at the neighbours, and between two at one, if we are to try them.
    pub fn pace_around(
        &self,
        now: Time,
        company: usize,
        has_view: bool,
    ) -> Option<(Duration, Duration)> {
        let bout = self.bout.as_ref().filter(|it| !it.is_sponsored(now))?;
        let (unanswered, unsponsored) = (bout.unanswered_for(now), bout.unsponsored_for(now));
        let gave_time = match bout.is_lean {
            true => unanswered >= UNREACHABLE_AFTER,
            false => has_view || unanswered >= REPEAT_EVERY,
        };
        let usual = knock_every(unsponsored);
        let is_lost = company == 0 && unanswered >= REPEAT_EVERY;
        let gap = if is_lost { usual / 2 } else { usual * company.max(5) as u32 };
        gave_time.then_some((gap, (unsponsored / 8).clamp(RESTS[0], RESTS[1])))
    }
}
