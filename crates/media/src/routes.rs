//! How one frame reaches its listeners.
//!
//! Seats are dealt into about √n columns, and one member of each passes the frame to the rest. The
//! speaker names them in every frame, so routes need no agreement and can change at any moment.
//!
//! - In the *grid*, a speaker uses its own row, as its row-mates do, so their frames share packets.
//! - In a *tree*, each speaker takes a row of its own, so that no uplink carries two speakers.

use std::time::Duration;

use muster_link::{Health, Incarnation, Links, Time, ms};
use muster_membership::{Seat, SeatIndex, View};

use crate::frame::PERIOD;
use crate::keychain::Keychain;
use crate::listeners::{Listener, Listeners};
use crate::seats::Seats;

/// A link this silent has missed a heartbeat, and may be dead.
const SILENT: Duration = ms(700);
/// How long the first report may take, beyond two round trips.
const FIRST_REPORT: Duration = ms(60);
/// A forwarder's round trip may exceed one and a half times its column's best by this much.
const SLOW: Duration = ms(30);
/// A link that loses more is not used for forwarding.
const LOSSY: f32 = 0.15;

/// One member in this many is senior enough to take over, and to be named in tickets.
const SENIORS: usize = 15;

/// The way to each listener of one frame.
#[derive(Clone, Default)]
pub struct Routes {
    /// Those who get the frame from us and keep it.
    pub direct: Seats,
    /// Each forwarder, and those to whom it passes the frame.
    pub forwarded: Vec<(SeatIndex, Seats)>,
}

/// Which row a speaker's forwarders come from.
pub enum Shape {
    Grid,
    /// The others who talk.
    Tree(Vec<Incarnation>),
}

/// All that the choice of routes depends on.
pub struct Planner<'a> {
    pub now: Time,
    pub links: &'a Links,
    pub keys: &'a Keychain,
    pub listeners: &'a Listeners,
    pub view: &'a View,
    pub shape: Shape,
    /// How many packets the uplink carries for each frame.
    pub allowance: usize,
    /// Whether the uplink has no packet to spare just now.
    pub strained: bool,
    /// When we began to talk.
    pub spurt_at: Time,
    /// A listener that has not reported since then is not known to hear us.
    pub reports_since: Time,
}

/// A listener in a column.
struct Candidate<'a> {
    index: SeatIndex,
    seat: &'a Seat,
    link: Option<Health>,
    listener: Listener,
}

/// Why a member would make a poor forwarder. The first field matters most.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    /// It may be dead, or about to be removed.
    absent: bool,
    /// It is not known to hear us. Nor is anybody else in a column whose forwarder is dead.
    unheard: bool,
    /// When it failed us, if lately.
    failed_at: Option<Time>,
    poor_link: bool,
    /// It leads, may soon, or talks, so its uplink has other work.
    busy: bool,
}

impl Routes {
    pub fn mesh(direct: Seats) -> Self {
        Self { direct, forwarded: Vec::new() }
    }

    /// Who passes the frame to `seat`, and to how many in all.
    pub fn forwarder_of(&self, seat: SeatIndex) -> Option<(SeatIndex, usize)> {
        let route = self.forwarded.iter().find(|(_, onward)| onward.contains(seat));
        route.map(|&(forwarder, onward)| (forwarder, onward.len()))
    }
}

impl Planner<'_> {
    pub fn plan(&self, audience: Seats) -> Routes {
        let me = self.links.incarnation();
        let my_seat = self.view.seats.iter().position(|seat| seat.incarnation == me).unwrap_or(0);
        let width = match self.shape {
            Shape::Grid => self.view.seats.len().isqrt(),
            Shape::Tree(_) => audience.len().isqrt(),
        };
        let width = width.min(self.allowance).max(1);
        let roomy = self.allowance >= audience.len();
        let mut spare = match (roomy, self.strained) {
            (true, _) => usize::MAX,
            (false, false) => self.allowance.saturating_sub(width),
            (false, true) => 0,
        };
        let mut routes = Routes::default();
        let mut column = Vec::new();
        // Columns take turns at the spare packets, or the dead of the first could use them all.
        for place in (0..width).map(|place| (place + self.turn()) % width) {
            let seats = audience.of(self.view).filter(|(at, _)| usize::from(*at) % width == place);
            if matches!(self.shape, Shape::Grid) && place == my_seat % width && roomy {
                seats.for_each(|(index, _)| routes.direct.insert(index));
                continue;
            }
            column.clear();
            column.extend(seats.map(|(index, seat)| self.candidate(index, seat)));
            let first = self.first_choice(&column, my_seat / width * width, my_seat);
            column.rotate_left(first);
            match self.forwarder(&column) {
                Some((forwarder, flaws)) if !roomy || flaws <= Flaws::TOLERABLE => {
                    self.route_column(&mut routes, &column, forwarder, &mut spare);
                }
                _ => column.iter().for_each(|other| routes.direct.insert(other.index)),
            }
        }
        routes
    }

    fn candidate<'a>(&self, index: SeatIndex, seat: &'a Seat) -> Candidate<'a> {
        let peer = &seat.incarnation;
        Candidate { index, seat, link: self.links.health(peer), listener: self.listeners.get(peer) }
    }

    /// Where in `column` the search for a forwarder starts. Our row starts at seat `row`.
    fn first_choice(&self, column: &[Candidate], row: usize, me: usize) -> usize {
        let Shape::Tree(talkers) = &self.shape else {
            return column.partition_point(|other| usize::from(other.index) < row);
        };
        // All talkers rank themselves alike, and so choose different members without a word.
        let rank = talkers.iter().filter(|&&talker| talker < self.links.incarnation()).count();
        let idle = (0..column.len()).filter(|&at| !self.is_busy(column[at].seat));
        // Those who begin together have one rank, and are told apart by their seats.
        let share = idle.clone().count().div_ceil(talkers.len() + 1).max(1);
        let turn = rank * idle.clone().count() / (talkers.len() + 1) + me % (share - share / 4);
        // An uplink like ours cannot serve such a column with every frame, so its members take turns.
        let shift = if column.len() > self.allowance + 1 { self.turn() } else { 0 };
        let turn = (turn + shift) % idle.clone().count().max(1);
        idle.clone().nth(turn).unwrap_or(0)
    }

    fn is_busy(&self, seat: &Seat) -> bool {
        matches!(&self.shape, Shape::Tree(talkers)
            if seat.device == self.view.leader
                || self.view.seats.iter().take(self.view.seats.len() / SENIORS).any(|senior| senior.device == seat.device)
                || talkers.contains(&seat.incarnation))
    }

    /// The first of the least flawed.
    fn forwarder(&self, column: &[Candidate]) -> Option<(SeatIndex, Flaws)> {
        let alive = column.iter().filter(|other| self.is_alive(other));
        let fastest = alive.filter_map(|other| Some(other.link?.round_trip)).min();
        // What took the last forwarder may have taken others: trust those who have spoken since.
        let failed_at = column.iter().filter_map(|other| other.listener.failed_at).max();
        let shaken_at = failed_at.filter(|&at| self.now - at < SILENT);
        let mut best: Option<(SeatIndex, Flaws)> = None;
        for candidate in column {
            let flaws = self.flaws(candidate, fastest.unwrap_or_default(), shaken_at);
            if best.is_none_or(|(_, least)| flaws < least) {
                best = Some((candidate.index, flaws));
            }
            if flaws == Flaws::default() {
                break;
            }
        }
        let Some((_, least)) = best.filter(|(_, flaws)| flaws.unheard) else { return best };
        // One who has had no frame cannot complain, so each is tried in turn until one reports.
        let untried = column.iter().filter(|other| self.is_alive(other) && self.is_overdue(other));
        let next = untried.clone().nth(self.turn() % untried.count().max(1));
        next.map(|other| (other.index, least)).or(best)
    }

    /// Counts the frames of this talk.
    fn turn(&self) -> usize {
        ((self.now - self.spurt_at).as_micros() / PERIOD.as_micros()) as usize
    }

    fn flaws(&self, candidate: &Candidate, fastest: Duration, shaken_at: Option<Time>) -> Flaws {
        let Candidate { seat, link, listener, .. } = candidate;
        let poor = |link: Health| {
            !link.direct || link.loss > LOSSY || link.round_trip > fastest * 3 / 2 + SLOW
        };
        Flaws {
            absent: !self.is_alive(candidate)
                || link.and_then(|link| link.heard_at) < shaken_at
                || !self.keys.stays(seat),
            unheard: self.is_overdue(candidate),
            failed_at: listener.failed_at.filter(|_| listener.is_shunned(self.now)),
            poor_link: link.is_none_or(poor),
            busy: self.is_busy(seat),
        }
    }

    /// Leaves to `forwarder` all but those who need a direct route, as far as `spare` allows.
    fn route_column(
        &self,
        routes: &mut Routes,
        column: &[Candidate],
        forwarder: SeatIndex,
        spare: &mut usize,
    ) {
        let roomy = *spare > self.view.seats.len();
        let mut onward = Seats::default();
        for other in column.iter().filter(|other| other.index != forwarder) {
            let unheard = if roomy { !self.hears(other) } else { self.is_overdue(other) };
            let new = other.link.is_some_and(|link| self.now - link.opened_at < SILENT);
            let needs_direct = self.now < other.listener.detour_until
                || (unheard && (new || self.is_alive(other)));
            if needs_direct && *spare > 0 {
                *spare -= 1;
                routes.direct.insert(other.index);
            } else {
                onward.insert(other.index);
            }
        }
        if onward.is_empty() {
            routes.direct.insert(forwarder);
        } else {
            routes.forwarded.push((forwarder, onward));
        }
    }

    fn is_alive(&self, candidate: &Candidate) -> bool {
        candidate.link.and_then(|link| link.heard_at).is_some_and(|at| self.now - at < SILENT)
    }

    fn hears(&self, candidate: &Candidate) -> bool {
        candidate.listener.hearing_at >= Some(self.reports_since)
    }

    /// Whether it should have reported by now, and has not.
    fn is_overdue(&self, candidate: &Candidate) -> bool {
        let round_trip = candidate.link.map(|link| link.round_trip).unwrap_or_default();
        !self.hears(candidate) && self.now - self.spurt_at > round_trip * 2 + FIRST_REPORT
    }
}

impl Flaws {
    /// Anything worse is used only where the uplink leaves no choice.
    const TOLERABLE: Self =
        Self { absent: false, unheard: false, failed_at: None, poor_link: false, busy: true };
}
