//! Where people are. This device sends its position only once its person has turned that on, and
//! passes everybody's to a map only at an address that its person has given.

mod cot;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use muster_node::{
    Body, BranchId, CallId, CallStatus, Context, DeviceId, Held, Name, Note, NoteId, Position, Time,
};
use serde::{Deserialize, Serialize};

use super::notes::time_of;
use super::saving::Reply;
use super::{Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::ports::{
    GpsPort, HostPort, MARKER_LIFE, MapAddress, MapEvent, MapPort, Marker, Setting, check_host,
};
use crate::report::{AlertChange, PositionReport, Report, SharingReport, Somebody};

/// A fix that is older is sent only with an alert, which says how old it is.
const FRESH: Duration = Duration::from_secs(120);
/// How often it is sent at most, and for each member of a large call; and at least.
const MOVING: [Duration; 2] = [Duration::from_secs(5), Duration::from_millis(500)];
const STILL: Duration = Duration::from_secs(60);
/// About 10 m, in degrees.
const MOVED: f64 = 1e-4;
/// How often an alert, or its end, is given to the map again, which may have been opened since.
const REMIND: Duration = Duration::from_secs(10);

/// The person's choices. In a request, what is left out stays as it is, and an empty address removes one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields = nullable))]
#[serde(default)]
pub struct Sharing {
    pub on: Option<bool>,
    /// `HOST:PORT`.
    pub gpsd: Option<String>,
    /// `udp://HOST:PORT` or `tcp://HOST:PORT`.
    pub cot: Option<String>,
}

#[derive(Default)]
pub struct Positions {
    sharing: Sharing,
    receiver: Option<Box<dyn GpsPort>>,
    map: Option<Box<dyn MapPort>>,
    /// Our own, and when it was taken.
    fix: Option<(Position, Time)>,
    sent: BTreeMap<CallId, Sent>,
    known: BTreeMap<(CallId, DeviceId), Known>,
    /// The callsign and the call's title that each alert's sender has had on the map. They outlast the call.
    labels: BTreeMap<(CallId, DeviceId), (String, String)>,
    reminded_at: Time,
    /// Since when the end of each alert has gone to the map with no trouble.
    ending_since: BTreeMap<NoteId, Time>,
    /// What was last announced to be wrong.
    trouble: Vec<String>,
}

/// The position of ours that a call was last sent. Nothing confirms it.
struct Sent {
    position: Position,
    at: Time,
    /// The seats that have been in touch ever since, each with the view that gave it.
    reached: BTreeSet<(BranchId, DeviceId, u32)>,
}

/// The position of a member's that came last. Its age runs by our clock, which nobody sets.
struct Known {
    /// As old as it was when it came.
    position: Position,
    came_at: Time,
    /// The date of the fix, by our clock.
    date: i64,
    note: Note,
}

impl Positions {
    pub fn new(sharing: Sharing, host: &dyn HostPort) -> Self {
        let mut positions = Self { sharing, ..Self::default() };
        positions.connect(host);
        positions
    }

    /// This device's last, however old, if its person has turned that on.
    pub fn own(&self, now: Time) -> Option<Position> {
        let polled = self.receiver.as_ref().and_then(|it| it.fix());
        let (position, at) = [self.fix, polled].into_iter().flatten().max_by_key(|(_, at)| *at)?;
        self.is_on().then_some(older(position, (now - at).as_secs()))
    }

    /// A member's last, as old as it is now.
    pub fn of(&self, now: Time, call_id: CallId, device: &DeviceId) -> Option<Position> {
        let Known { position, came_at, .. } = self.known.get(&(call_id, *device))?;
        Some(older(*position, (now - *came_at).as_secs()))
    }

    /// The same as it came, with the date of the fix.
    pub fn dated(&self, call_id: CallId, device: &DeviceId) -> Option<(Position, i64)> {
        self.known.get(&(call_id, *device)).map(|it| (it.position, it.date))
    }

    /// Where the author of an alert last was.
    pub fn of_alert(&self, cx: &Context, note: &Note, today: i64) -> Option<Position> {
        let is_later =
            self.known.get(&(note.call_id, note.author)).is_some_and(|it| it.note.follows(note));
        let seen = cx.peer.board().get(note.id()).and_then(Held::last_seen);
        let seen = seen.map(|(position, date)| aged_since(position, date, today));
        let borne = seen.or_else(|| borne_by(cx, note, today));
        // Where somebody was before an alert that has no position may be anywhere.
        self.of(cx.now, note.call_id, &note.author)
            .filter(|_| is_later || borne.is_some())
            .or(borne)
    }

    pub fn reports(
        &self,
        call_id: CallId,
        name: &dyn Fn(&DeviceId, Option<&Name>) -> Somebody,
    ) -> Vec<PositionReport> {
        let known = self.known.iter().filter(|((of, _), _)| *of == call_id);
        let report = |((_, device), Known { note, .. }): (&(_, _), &Known)| {
            let who = name(device, Some(&note.name));
            Some(PositionReport { who, position: note.body.position()?, time: time_of(note) })
        };
        known.filter_map(report).collect()
    }

    pub fn report(&self, now: Time) -> SharingReport {
        let Sharing { gpsd, cot, .. } = self.sharing.clone();
        let troubles = [
            self.receiver.as_ref().and_then(|it| it.trouble()),
            self.map.as_ref().and_then(|it| it.trouble()),
        ];
        let trouble = troubles.into_iter().flatten().collect();
        SharingReport { on: self.is_on(), gpsd, cot, position: self.fresh(now), trouble }
    }

    /// Forgets where anybody else is.
    pub fn forget_others(&mut self) {
        self.known.clear();
    }

    pub fn is_on(&self) -> bool {
        self.sharing.on == Some(true)
    }

    fn fresh(&self, now: Time) -> Option<Position> {
        self.own(now).filter(|it| u64::from(it.age) < FRESH.as_secs())
    }

    fn connect(&mut self, host: &dyn HostPort) {
        self.receiver =
            self.sharing.gpsd.clone().filter(|_| self.is_on()).and_then(|it| host.open_gps(it));
        self.map = self
            .sharing
            .cot
            .as_deref()
            .and_then(|it| it.parse().ok())
            .and_then(|it| host.open_map(it));
        (self.reminded_at, self.ending_since) = Default::default();
    }
}

impl Session {
    pub(super) fn share(
        &mut self,
        cx: &mut Context,
        asked: Sharing,
        mut sink: Subscriber,
    ) -> Result<(), Failure> {
        let Sharing { on, gpsd, cot } = self.standby.positions.sharing.clone();
        let address = |new: Option<String>, old| new.or(old).filter(|it| !it.is_empty());
        let sharing = Sharing {
            on: asked.on.or(on),
            gpsd: address(asked.gpsd, gpsd),
            cot: address(asked.cot, cot),
        };
        let wrong = |problem| Reason::BadAddress.because(problem);
        sharing.gpsd.iter().try_for_each(|it| check_host(it)).map_err(wrong)?;
        sharing.cot.iter().try_for_each(|it| it.parse::<MapAddress>().map(drop)).map_err(wrong)?;
        let positions = &mut self.standby.positions;
        if sharing != positions.sharing {
            let text = serde_json::to_string(&sharing).expect("it is only text");
            self.host.save(cx, Setting::Position, text);
            positions.sharing = sharing;
            positions.fix = positions.own(cx.now).map(|last| (last, cx.now));
            positions.sent.clear();
            positions.connect(&*self.host);
            self.audience.announce(Report::Sharing(self.standby.positions.report(cx.now)));
        }
        sink.send(Report::Sharing(self.standby.positions.report(cx.now)));
        self.audience.reply(Reply::once_kept(&sink));
        Ok(())
    }

    pub(super) fn take_fix(&mut self, cx: &Context, position: Position) {
        if self.standby.positions.is_on() && position.is_sound() {
            self.standby.positions.fix = Some((position, cx.now));
        }
    }

    /// Sends our position where it is due. Gives when that may next be so.
    pub(super) fn review_positions(
        &mut self,
        cx: &mut Context,
        statuses: &[CallStatus],
    ) -> Option<Time> {
        let is_open = |call_id: CallId| statuses.iter().any(|it| it.branch_id.call_id() == call_id);
        let is_kept = |key: &(CallId, DeviceId)| {
            let mut marked = cx.peer.board().all().filter(|it| it.is_on_map());
            is_open(key.0) || marked.any(|it| (it.note.call_id, it.note.author) == *key)
        };
        self.standby.positions.known.retain(|key, _| is_kept(key));
        self.standby.positions.labels.retain(|key, _| is_kept(key));
        self.standby.positions.sent.retain(|call_id, _| is_open(*call_id));
        let report = self.standby.positions.report(cx.now);
        if self.standby.positions.trouble != report.trouble {
            self.standby.positions.trouble.clone_from(&report.trouble);
            self.audience.announce(Report::Sharing(report));
        }
        let position = self.standby.positions.fresh(cx.now);
        self.remind_map(cx);
        for status in statuses
            .iter()
            .filter(|it| self.calls.get(&it.branch_id).is_some_and(|it| it.is_shown()))
        {
            let Some((position, view)) = position.zip(status.view.as_ref()) else { continue };
            let seats = view.seats.iter().filter(|seat| status.in_touch.contains(&seat.device));
            let reached =
                BTreeSet::from_iter(seats.map(|it| (status.branch_id, it.device, it.since.0)));
            let is_due =
                self.standby.positions.sent.get_mut(&status.branch_id.call_id()).is_none_or(
                    |last| {
                        last.reached.retain(|seat| reached.contains(seat));
                        let way = (last.position.latitude - position.latitude)
                            .hypot(last.position.longitude - position.longitude);
                        let is_news = way > MOVED || last.reached != reached;
                        let least = MOVING[0].max(MOVING[1] * view.seats.len() as u32);
                        cx.now - last.at >= if is_news { least } else { STILL.max(least) }
                    },
                );
            let note = (Body::Position(position), self.stamp());
            if is_due && cx.peer.write_note(cx.now, status.branch_id, note, None).is_ok() {
                self.standby
                    .positions
                    .sent
                    .insert(status.branch_id.call_id(), Sent { position, at: cx.now, reached });
            }
        }
        (self.standby.positions.is_on() || self.standby.positions.map.is_some())
            .then_some(cx.now + super::SECOND)
    }

    /// Nothing confirms an alert's end, so that is repeated until the alert is stale anyway.
    fn remind_map(&mut self, cx: &mut Context) {
        let Positions { map, reminded_at, .. } = &mut self.standby.positions;
        let Some(map) = map.as_ref().filter(|_| cx.now - *reminded_at >= REMIND) else { return };
        *reminded_at = cx.now;
        if map.trouble().is_some() {
            self.standby.positions.ending_since.clear();
        }
        let alerts = cx.peer.board().all().filter(|it| it.is_standing_alert() || it.is_on_map());
        for (note, stands) in Vec::from_iter(alerts.map(|it| (it.note.clone(), it.stands()))) {
            let (id, endings) = (note.id(), &mut self.standby.positions.ending_since);
            if stands {
                let is_due = cx.peer.board().get(id).is_some_and(|held| {
                    (held.is_on_map() || self.shown_call(note.call_id).is_some())
                        && !(held.is_cleared() && self.has_gone(&note))
                });
                if is_due {
                    self.mark(cx, &note, Marker::Alert);
                }
            } else if cx.peer.board().has_standing_like(&note)
                || cx.now - *endings.entry(id).or_insert(cx.now) >= MARKER_LIFE.unsigned_abs()
            {
                endings.remove(&id);
                cx.peer.board_mut().set_on_map(cx.now, id, false);
            } else {
                self.mark(cx, &note, Marker::Cancelled);
            }
        }
    }

    /// Keeps the position of a note that has been reported, and tells the map.
    pub(super) fn show_on_map(&mut self, cx: &mut Context, note: &Note, report: &Report) {
        let marker = match report {
            Report::Position { .. } => Marker::Person,
            Report::Alert(alert) if alert.state == AlertChange::Raised => Marker::Alert,
            Report::Alert(alert) if alert.state == AlertChange::Cancelled => Marker::Cancelled,
            _ => return,
        };
        // An alert may be passed on long after its author has moved. Its date alone cannot tell, for
        // its author's clock may have been set back.
        let known = self.standby.positions.known.get(&(note.call_id, note.author));
        let is_outdated = marker == Marker::Alert && known.is_some_and(|it| it.note.follows(note));
        if let Some(position) =
            borne_by(cx, note, self.stamp()).filter(|_| marker != Marker::Cancelled && !is_outdated)
        {
            let date = self.stamp() - i64::from(position.age);
            let known = Known { position, came_at: cx.now, date, note: note.clone() };
            self.standby.positions.known.insert((note.call_id, note.author), known);
        }
        // A position is not saved, but where to look for somebody must outlast a restart.
        if let Some(seen) = self.standby.positions.dated(note.call_id, &note.author)
            && (marker == Marker::Person || is_outdated)
        {
            cx.peer.board_mut().set_last_seen(cx.now, (note.call_id, note.author), seen);
        }
        self.mark(cx, note, marker);
    }

    fn mark(&mut self, cx: &mut Context, note: &Note, marker: Marker) {
        let Some(map) = &self.standby.positions.map else { return };
        cx.peer.board_mut().set_on_map(cx.now, note.id(), true);
        let people = self.notes.people.get(&note.call_id);
        let callsign = people.and_then(|people| people.callsign(&note.author)).map(Name::to_string);
        let callsign = callsign
            .unwrap_or_else(|| self.somebody(note.call_id, &note.author, Some(&note.name)).subject);
        let position = self.standby.positions.of_alert(cx, note, self.stamp());
        let title =
            self.call_of(note.call_id).map_or("", |branch_id| self.calls[&branch_id].title());
        let (key, label) = ((note.call_id, note.author), (callsign, title.to_owned()));
        let labels = &mut self.standby.positions.labels;
        if people.is_some() || !labels.contains_key(&key) {
            labels.insert(key, label);
        }
        let (callsign, title) = &labels[&key];
        let xml = cot::event(
            marker,
            (&note.author, note.call_id),
            callsign,
            title,
            position,
            self.host.date(),
        );
        let own =
            self.listen.parse().map_or(Ipv6Addr::UNSPECIFIED.into(), |it: SocketAddr| it.ip());
        map.show(MapEvent { device: note.author, call_id: note.call_id, marker, xml, own });
    }
}

/// The position in a note, as old as it is now. Only an alert can have waited on its way.
/// Two clocks are compared only if a restart has lost how long.
fn borne_by(cx: &Context, note: &Note, today: i64) -> Option<Position> {
    let by_dates = if note.body.can_stand() { today.saturating_sub(note.stamp) } else { 0 };
    let age = cx.peer.board().get(note.id()).and_then(|it| it.age(cx.now));
    let waited = age.map_or(by_dates.try_into().unwrap_or(0), |it| it.as_secs());
    Some(older(note.body.position()?, waited))
}

/// A fix of this `date`, as old as it is `today`.
pub(super) fn aged_since(position: Position, date: i64, today: i64) -> Position {
    Position { age: u32::try_from(today.saturating_sub(date)).unwrap_or(0), ..position }
}

fn older(position: Position, seconds: u64) -> Position {
    Position {
        age: position.age.saturating_add(seconds.try_into().unwrap_or(u32::MAX)),
        ..position
    }
}
