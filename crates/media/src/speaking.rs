//! The sending half: choose each frame's keys and routes, and mend what listeners report.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use muster_link::{DeviceId, Incarnation, Time, ms};
use muster_membership::{View, ViewNumber};

use crate::flood::Witnesses;
use crate::frame::{Frame, PERIOD};
use crate::handing::{KEYS_OF_ONE, SMALL_CALL};
use crate::keychain::Keychain;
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
/// The key of a certified view usually comes within this time. Frames wait for it, because a drawn
/// key has to be handed to every listener.
const AWAIT_KEY: Duration = ms(50);
/// How long a new seat counts as new: three frames.
const JUST_MET: Duration = ms(60);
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
    /// Frames that wait for the newest view's key, and when each was spoken.
    waiting: Vec<(Time, Frame)>,
    /// The view whose key we had before the latest few, and when the last of those came.
    met: (ViewNumber, Time),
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
        self.waiting.push((cx.now, frame.clone()));
        self.flush(cx, listening);
    }

    /// Takes a new certified view. What was said before a seat was given is not for that seat.
    pub fn handle_view(&mut self, before: ViewNumber, view: &View) {
        if view.seats.iter().any(|seat| seat.since > before) {
            self.waiting.clear();
        }
    }

    /// Notes that a key newer than that of view `before` has come.
    pub fn handle_key(&mut self, now: Time, before: ViewNumber) {
        self.met = (if now - self.met.1 < JUST_MET { self.met.0 } else { before }, now);
    }

    /// Sends the frames that wait, unless the key may yet come.
    pub fn flush(&mut self, cx: &mut Context, listening: &Listening) {
        let Some(&(since, _)) = self.waiting.first() else { return };
        let keyless = cx.keys.seated_in().is_some_and(|view| cx.lanes.of(view.number).is_none());
        if keyless && cx.now - since < AWAIT_KEY && cx.keys.members() > SMALL_CALL {
            return;
        }
        // Nobody misses a newcomer that has never had a key.
        if keyless && cx.keys.adopted() == ViewNumber::default() {
            return self.waiting.retain(|(at, _)| *at > since);
        }
        for (_, frame) in std::mem::take(&mut self.waiting) {
            self.send(cx, listening, &frame);
        }
    }

    fn send(&mut self, cx: &mut Context, listening: &Listening, frame: &Frame) {
        let audiences = self.audiences(cx, listening);
        let Some(audience) = audiences.iter().map(|(_, seats)| seats.len()).max() else {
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
        let is_new = |(view, seats): &(Arc<View>, Seats)| self.just_met(cx, view, *seats) == *seats;
        let eager = cx.now - self.spurt_at < PERIOD * 3 / 2 || audiences.iter().any(is_new);
        let allowance = self.allowance(cx, frame, audience, eager);
        self.thin = allowance < audience;

        let mut spoken = Spoken::new(cx.now, cx.backlog(), frame.clone());
        for (view, seats) in audiences {
            let Some(key) = cx.lanes.draw(&view, &cx.keys.me.1) else { continue };
            // Companions cannot forward for each other.
            let routes = match view.number == cx.keys.certified_number() {
                true => self.routes(cx, listening, &view, seats, allowance),
                false => Routes::mesh(seats),
            };
            spoken.send(cx, key, seats, routes);
            // Somebody in a large call loses nearly every frame, and a newcomer waits for them all.
            let fresh = self.just_met(cx, &view, seats);
            if !fresh.is_empty() && allowance / 2 >= seats.len() {
                cx.end_packets();
                spoken.send(cx, key, fresh, Routes::mesh(fresh));
            }
        }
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

    /// Who gets a frame spoken now, with a view that seats them and us.
    fn audiences(&self, cx: &Context, listening: &Listening) -> Vec<(Arc<View>, Seats)> {
        let since = self.reports_since(cx.now, listening);
        let begins = self.silence(cx.now).is_none_or(|silence| silence > PAUSE)
            || cx.now - self.spurt_at < PAUSE;
        let listens =
            |peer: &Incarnation| begins || self.listeners.get(peer).hearing_at >= Some(since);
        let is_member = |peer: &Incarnation| cx.keys.is_member(peer);
        let members = cx.keys.seated_in().map(|view| (view, cx.keys.audience(view)));
        let companions = cx.keys.companions.audiences(cx.now, cx.links, is_member, listens);
        let audiences = members.into_iter().chain(companions).map(|(view, seats)| {
            (view.clone(), seats.filter(view, |seat| !self.excluded.contains(&seat.device)))
        });
        audiences.filter(|(_, seats)| !seats.is_empty()).collect()
    }

    /// Those of `seats` of `view` who have only just come to share a view with us.
    fn just_met(&self, cx: &Context, view: &View, seats: Seats) -> Seats {
        let (before, at) = self.met;
        let mine = view.seat_of(cx.keys.me).map(|seat| seat.since).unwrap_or_default();
        seats.filter(view, |seat| cx.now - at < JUST_MET && seat.since.max(mine) > before)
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
                && cx.keys.with(version.view.number, &peer).is_some()
                && cx.backlog() < NO_REPAIRS
            {
                version.resend(cx, peer);
            }
        }
    }

    /// Hands `peer` the keys, from `view` on, under which it has been spoken to.
    pub fn handle_lacks(
        &mut self,
        cx: &mut Context,
        peer: Incarnation,
        view: ViewNumber,
        public: &[u8],
    ) {
        let hurried = self.listeners.get(&peer).handed_at.is_some_and(|at| cx.now - at < PERIOD);
        if hurried || cx.keys.with(ViewNumber::default(), &peer).is_none() {
            return;
        }
        self.listeners.entry(peer).handed_at = Some(cx.now);
        let lanes = cx.lanes.heard_by(peer, view).take(KEYS_OF_ONE);
        let keys =
            lanes.filter_map(|it| Some((it.id, it.view.hash(), cx.handing.seal(it, public)?)));
        for (id, hash, sealed) in keys.collect::<Vec<_>>().into_iter().rev() {
            cx.send(peer, Item::Key(id, hash, &sealed));
        }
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

    pub fn expire(&mut self, keys: &Keychain) {
        self.listeners.retain(|peer| keys.knows(peer));
    }
}
