//! The sending half: choose each frame's keys and routes, and mend what listeners report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use muster_link::{DeviceId, Incarnation, Time, ms};
use muster_membership::{View, ViewNumber};

use crate::flood::Witnesses;
use crate::frame::{Frame, PERIOD};
use crate::keychain::{Audience, Keychain};
use crate::listeners::Listeners;
use crate::listening::Listening;
use crate::media::Context;
use crate::packet::{HOLD, Item, PACKET_OVERHEAD, Report};
use crate::routes::{Planner, Routes, Shape};
use crate::seats::Seats;
use crate::spoken::Spoken;

/// A frame is worth sending again for this long, plus half a round trip.
const RESEND_WITHIN: Duration = ms(150);
/// How long a grid is used before it is planned again.
const GRID_LIFE: Duration = ms(110);
/// The most frames that are remembered.
const MAX_HISTORY: usize = 24;
/// A laggard that stops saying so has caught up or died: either way the old key can rest.
const LAGGARD_SILENCE: Duration = ms(160);
/// After a pause this long, listeners have stopped watching for our frames.
const PAUSE: Duration = ms(300);
/// After a longer pause, the uplink is tried again.
const TRUST_LASTS: Duration = ms(2_000);
/// What an uplink is assumed to carry meanwhile, and for how long at most: time to find a cap.
const UNTRIED: u32 = 700_000;
const TRIAL: Duration = ms(200);
/// The bytes that SFrame and a route add to a frame.
const FRAME_OVERHEAD: usize = 28;
/// The share of a capped uplink that routes are planned for, in percent. Repairs come on top.
const PLANNED_SHARE: u32 = 62;
/// So few listeners are never worth a forwarder, and on a thin uplink are all that can be spared.
const SPARE: usize = 2;
/// With a longer backlog, nothing is sent that the frame can do without.
const STRAINED: Duration = ms(30);
/// With a longer backlog, nothing is sent again.
const NO_REPAIRS: Duration = ms(90);
/// With a longer backlog a frame would come too late, and silence drains the queue soonest.
const TOO_LATE: Duration = ms(300);

/// What we say.
#[derive(Default)]
pub struct Speaking {
    /// The view that each laggard holds, and when it last said so.
    laggards: BTreeMap<Incarnation, (ViewNumber, Time)>,
    excluded: Vec<DeviceId>,
    /// Oldest first.
    history: VecDeque<Spoken>,
    /// When we began to talk after the last pause.
    spurt_at: Time,
    /// Whether the uplink has yet to show that it carries a mesh of this talk.
    on_trial: bool,
    listeners: Listeners,
    witnesses: Witnesses,
    /// Whether the uplink had no room for a mesh of the last frame.
    thin: bool,
    /// The last grid that was planned, until a frame is lost.
    grid: Option<Grid>,
}

/// Routes that serve the next few frames too. Planning looks at every link, which costs a crowded
/// call more than sealing does.
struct Grid {
    at: Time,
    /// The view, the audience and the allowance.
    basis: (ViewNumber, Seats, usize),
    routes: Routes,
}

impl Speaking {
    pub fn speak(&mut self, cx: &mut Context, listening: &Listening, frame: &Frame) {
        self.carry_companions(cx, listening);
        let audiences = self.audiences(cx);
        let Some(audience) = audiences.iter().map(|audience| audience.seats.len()).max() else {
            return;
        };
        let silence = self.silence(cx.now).unwrap_or(Duration::MAX);
        if silence > PAUSE {
            (self.spurt_at, self.on_trial) = (cx.now, silence > TRUST_LASTS);
        }
        if cx.is_overloaded() || cx.backlog() > TOO_LATE {
            return;
        }
        self.listeners.fade();
        // A newcomer is not on the air until everybody has had a frame, and has lost nothing yet.
        let is_new = |it: &Audience| cx.keys.just_met(cx.now, &it.view, it.seats) == it.seats;
        let eager = cx.now - self.spurt_at < PERIOD * 3 / 2 || audiences.iter().any(is_new);
        let allowance = self.allowance(cx, frame, audience, eager);
        self.thin = allowance < audience;

        let mut spoken = Spoken::new(cx.now, cx.backlog(), frame.clone());
        for Audience { view, seats, as_members } in audiences {
            let routes = match as_members {
                true => self.routes(cx, listening, &view, seats, allowance),
                false => Routes::mesh(seats),
            };
            spoken.send(cx, &view, seats, routes);
            // Somebody in a large call loses nearly every frame, and a newcomer waits for them all.
            let fresh = cx.keys.just_met(cx.now, &view, seats);
            if !fresh.is_empty() && allowance / 2 >= seats.len() {
                cx.end_packets();
                spoken.send(cx, &view, fresh, Routes::mesh(fresh));
            }
        }
        self.offer_older_keys(cx);
        if self.history.len() == MAX_HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(spoken);
    }

    /// How many packets the uplink carries for each such frame. Only the links estimate its capacity.
    ///
    /// A mesh has to be earned. The first two frames go straight to everybody, which tests the
    /// uplink. The next few assume a thin one, until the links have seen those leave promptly.
    fn allowance(&mut self, cx: &Context, frame: &Frame, audience: usize, eager: bool) -> usize {
        let bytes = frame.payload.len() + FRAME_OVERHEAD + PACKET_OVERHEAD;
        let packets = |cap: u32| cap as usize / (bytes * 8_000 / PERIOD.as_millis() as usize);
        self.on_trial &= cx.now - self.spurt_at < TRIAL
            && packets(cx.links.proven_uplink(self.spurt_at).max(UNTRIED)) * 2 < audience;
        let assumed = (self.on_trial && !eager).then_some(UNTRIED);
        cx.links.uplink().or(assumed).map_or(usize::MAX, |cap| packets(cap / 100 * PLANNED_SHARE))
    }

    /// Companions who were listening as we took a newer key keep the old one until they can answer
    /// whether they need it, so that they notice nothing.
    fn carry_companions(&mut self, cx: &Context, listening: &Listening) {
        let since = self.reports_since(cx.now, listening);
        let Some(view) = cx.keys.current_view() else { return };
        let last = self.history.back_mut();
        let Some(last) = last.filter(|last| cx.now - last.at < PAUSE && !last.is_from(view)) else {
            return;
        };
        for peer in cx.keys.left_behind(cx.now, cx.links) {
            let hears = self.listeners.get(&peer).hearing_at >= Some(since);
            if let Some((version, _)) = last.sent_to(&peer).filter(|_| hears) {
                self.laggards.entry(peer).or_insert((version.view.number, cx.now));
            }
        }
    }

    /// Asks all who get an older key, or might need one, whether they do.
    fn offer_older_keys(&self, cx: &mut Context) {
        let Some(view) = cx.keys.current_view() else { return };
        let mut companions = cx.keys.left_behind(cx.now, cx.links);
        companions.retain(|peer| !self.laggards.contains_key(peer));
        // One who holds our present key and lacks another's is about to lack ours too.
        let served = self.laggards.iter().filter(|(_, (holds, _))| *holds < view);
        for &peer in served.map(|(peer, _)| peer).chain(&companions) {
            cx.send(peer, Item::Uses(view));
        }
    }

    fn audiences(&mut self, cx: &Context) -> Vec<Audience> {
        self.laggards.retain(|_, (_, at)| cx.now - *at < LAGGARD_SILENCE);
        let mut laggards: Vec<_> =
            self.laggards.iter().map(|(&l, &(holds, _))| (l, holds)).collect();
        // A thin uplink has no room for two streams, so many laggards hold everybody back.
        if self.thin && laggards.len() > SPARE {
            let oldest = laggards.iter().map(|&(_, holds)| holds).min().unwrap_or_default();
            laggards = cx.keys.members().map(|member| (member, oldest)).collect();
        }
        let mut audiences = cx.keys.audiences(cx.now, cx.links, laggards.into_iter());
        if !self.excluded.is_empty() {
            for Audience { view, seats, .. } in &mut audiences {
                *seats = seats.filter(view, |seat| !self.excluded.contains(&seat.device));
            }
        }
        audiences
    }

    /// The mesh has the least delay and loss, so it is used unless it costs too much.
    fn routes(
        &mut self,
        cx: &Context,
        listening: &Listening,
        view: &View,
        seats: Seats,
        allowance: usize,
    ) -> Routes {
        let crowded = listening.is_crowded() && seats.len() * 2 > view.seats.len();
        let needless = seats.len() <= SPARE || (seats.len() <= allowance && !crowded);
        if needless {
            return Routes::mesh(seats);
        }
        let basis = (view.number, seats, allowance);
        let steady = crowded && allowance >= seats.len() && !cx.keys.has_proposal();
        self.grid.take_if(|grid| !steady || grid.basis != basis || cx.now - grid.at >= GRID_LIFE);
        if let Some(grid) = &self.grid {
            return grid.routes.clone();
        }
        let talkers = || listening.talkers(cx.now).map(|(talker, _)| talker).collect();
        let planner = Planner {
            now: cx.now,
            links: cx.links,
            keys: cx.keys,
            listeners: &self.listeners,
            view,
            shape: if crowded { Shape::Grid } else { Shape::Tree(talkers()) },
            allowance,
            strained: cx.backlog().max(cx.links.congestion()) > STRAINED,
            spurt_at: self.spurt_at,
            reports_since: self.reports_since(cx.now, listening),
        };
        let routes = planner.plan(seats);
        self.grid = steady.then(|| Grid { at: cx.now, basis, routes: routes.clone() });
        routes
    }

    /// Sends again what `peer` has lost, and learns which routes to avoid.
    pub fn handle_report(&mut self, cx: &mut Context, peer: Incarnation, report: Report) {
        let (now, Some(last)) = (cx.now, self.history.back()) else { return };
        let Some(link) = cx.links.health(&peer).filter(|_| cx.keys.knows(&peer)) else { return };
        // Only a forgery is newer than our last frame. A direct frame undoes its harm.
        let misled = report.newest > last.frame.sequence;
        if misled || !report.stalled {
            self.listeners.entry(peer).hearing_at = (!misled).then_some(now);
        }
        // A listener cannot tell a broken route from our silence, or from frames still under way.
        let overdue =
            |spoken: &Spoken| now - spoken.at > spoken.queued + link.round_trip * 3 / 2 + HOLD;
        let next = self.history.iter().find(|spoken| spoken.frame.sequence > report.newest);
        let broken = report.stalled && next.is_some_and(overdue);
        // Frames that we spoke late, or queued knowingly, are no sign of a flood.
        let held_up = |spoken: &&Spoken| {
            spoken.frame.sequence == report.newest && now - spoken.at > link.round_trip + STRAINED
        };
        if report.slowing
            && !self.thin
            && let Some(spoken) = self.history.iter().find(held_up)
            && self.witnesses.add_slowed(now, peer, spoken.packets)
        {
            cx.links.handle_flood(now);
        }
        if let Some(meshed) = next.filter(|next| broken && next.is_meshed()) {
            self.listeners.entry(peer).hearing_at = None;
            // Those who have dropped us play nothing of ours, whatever they get.
            let seated = cx.keys.is_member(&cx.links.incarnation());
            if seated && self.witnesses.add_starved(now, peer, meshed.packets) {
                cx.links.handle_flood(now);
            }
        }
        for spoken in &mut self.history {
            let (age, sequence) = (now - spoken.at, spoken.frame.sequence);
            let left_promptly = spoken.queued < NO_REPAIRS;
            let cut_off = broken && sequence > report.newest;
            if !cut_off && !report.skipped(sequence) {
                continue;
            }
            let Some((version, seat)) = spoken.sent_to(&peer) else { continue };
            if version.lost.contains(seat) {
                continue;
            }
            version.lost.insert(seat);
            self.grid = None;
            if left_promptly && let Some((forwarder, served)) = version.routes.forwarder_of(seat) {
                let forwarder = version.view.seats[usize::from(forwarder)].incarnation;
                self.listeners.blame(now, peer, forwarder, served);
            }
            if age < RESEND_WITHIN + link.round_trip / 2
                && cx.keys.is_with(version.view.number, &version.view.seats[usize::from(seat)])
                && cx.backlog() < NO_REPAIRS
            {
                version.resend(cx, peer);
            }
        }
    }

    /// Serves `peer` under the key that it holds, starting with the frames that it missed.
    pub fn handle_holds(&mut self, cx: &mut Context, peer: Incarnation, holds: ViewNumber) {
        let Some((view, seat)) = cx.keys.older_key_for(cx.now, cx.links, &peer, holds) else {
            return;
        };
        if self.excluded.contains(&view.seats[usize::from(seat)].device) {
            return;
        }
        // One who asks only long after the switch has been away, and is about to catch up anyway.
        let round_trip = cx.links.health(&peer).map(|link| link.round_trip).unwrap_or_default();
        if cx
            .keys
            .replaced_at(holds, &peer)
            .is_some_and(|at| cx.now - at > round_trip + LAGGARD_SILENCE)
            && !self.laggards.contains_key(&peer)
        {
            return;
        }
        let (holds, view, seats) = (view.number, view.clone(), Seats::from_iter([seat]));
        self.laggards.insert(peer, (holds, cx.now));
        // What was said before its seat is not for it, and an earlier life may have played it.
        let since = view.seats[usize::from(seat)].since;
        for spoken in self.history.iter_mut().filter(|spoken| spoken.is_from(since)) {
            if cx.now - spoken.at < RESEND_WITHIN + round_trip / 2
                && spoken.sent_to(&peer).is_none_or(|(version, _)| version.view.number > holds)
                && cx.backlog() < NO_REPAIRS
            {
                spoken.send(cx, &view, seats, Routes::mesh(seats));
            }
        }
    }

    pub fn handle_caught_up(&mut self, peer: &Incarnation) {
        self.laggards.remove(peer);
    }

    pub fn exclude(&mut self, devices: &[DeviceId]) {
        self.excluded = devices.to_vec();
    }

    pub fn warm(&self) {
        self.listeners.warm();
        self.history.front().into_iter().chain(self.history.back()).for_each(Spoken::warm);
    }

    /// How long ago our last frame was.
    pub fn silence(&self, now: Time) -> Option<Duration> {
        self.history.back().map(|last| now - last.at)
    }

    /// How many listeners say that they hear us, while we talk.
    pub fn heard_by(&self, now: Time, listening: &Listening) -> Option<usize> {
        let talking = self.silence(now)? < PAUSE;
        talking.then(|| self.listeners.hearing_since(self.reports_since(now, listening)))
    }

    /// A report counts until the next two are overdue, or we pause.
    fn reports_since(&self, now: Time, listening: &Listening) -> Time {
        let life = listening.report_every() * 5 / 2;
        self.spurt_at + (now - self.spurt_at).saturating_sub(life)
    }

    pub fn expire(&mut self, now: Time, keys: &Keychain) {
        self.laggards.retain(|_, (_, at)| now - *at < LAGGARD_SILENCE);
        self.listeners.retain(|peer| keys.knows(peer));
    }
}
