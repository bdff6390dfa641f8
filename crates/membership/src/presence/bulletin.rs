//! The bulletin: what the hub knows of each seat, in one datagram. A crowd's may take several
//! *pages*, each of which is a bulletin that leaves the other seats unsaid.

mod runs;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use muster_base::{DeviceId, IdMap, Incarnation, Time, ms, wire};
use muster_net::{CROWD, Delivery, Fact, MAX_POST, MAX_RETOLD, Net, Site};
use serde::{Deserialize, Serialize};

use self::runs::Runs;
use super::survey::tell_net;
use super::{Presence, Reach};
use crate::message::{Addresses, Flag, Message, Status};
use crate::tuning::{BEAT, NEWS_EVERY, PROBE_EVERY, computing};
use crate::{SeatIndex, Standing, View, ViewNumber};

/// Silence is given in these.
const TICK: Duration = ms(32);
/// With more different entries than this, a bulletin might not fit a datagram.
const MAX_ENTRIES: usize = 36;
/// In the place of an entry's number: another page has that seat.
const UNSAID: u8 = u8::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bulletin {
    /// The view whose seats it lists.
    pub view: ViewNumber,
    /// The sender, or else the better hub to which it gives way.
    hub: SeatIndex,
    /// That hub is new, and asks to be followed.
    claims: bool,
    /// The median over its links.
    trip_ms: u16,
    /// Most seats are alike, so each entry is given once.
    entries: Vec<BulletinEntry>,
    /// Which of them is each seat's.
    seats: Runs,
    /// The seats that have missed a beat and a probe, and their silence.
    late: Vec<(SeatIndex, u8)>,
    /// Where those are who have lately moved.
    moved: Addresses,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct BulletinEntry {
    status: Status,
    restarted: bool,
    present: bool,
}

/// What a bulletin said of one seat.
pub(super) struct Word {
    pub device: DeviceId,
    /// When the bulletin came.
    pub at: Time,
    /// When the seat was last in touch. One that was not late counts as just then.
    pub touched_at: Option<Time>,
    pub status: Status,
    pub restarted: bool,
    pub present: bool,
}

impl Word {
    /// The latest moment at which the seated incarnation surely ran.
    pub fn alive_at(&self) -> Option<Time> {
        self.touched_at.filter(|_| !self.restarted).map(|at| earlier(at, 2 * BEAT))
    }
}

/// The hub's side.
#[derive(Default)]
pub(super) struct Publisher {
    sent_at: Option<Time>,
    /// What the last bulletin said of each incarnation, and whether it was late.
    said: IdMap<Incarnation, (BulletinEntry, bool)>,
    /// When those who asked for a bulletin of their own were last sent one.
    served_at: Time,
    claimed_at: Option<Time>,
    /// The new addresses that all have been sent.
    moves: Vec<SocketAddr>,
    /// Whether all have been told that somebody is kept out.
    kept_out: bool,
    /// When to come back, and our own status, as we last worked that out. `None` once a survey or a
    /// glance may have changed it.
    planned: Option<(Time, Status)>,
}

impl Publisher {
    /// Takes a new survey, or a glance that has found what a bulletin may have to say.
    pub fn replan(&mut self) {
        self.planned = None;
    }
}

impl Presence {
    /// Takes a bulletin that came `from` a peer `at` some time, with its view if we have that.
    pub fn handle_bulletin(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (from, at): (Incarnation, Time),
        bulletin: Bulletin,
        view: Option<&View>,
    ) {
        self.handle_sign(&from, bulletin.view);
        let Some(contact) = self.contacts.get_mut(&from) else { return };
        self.surveyed = None;
        let sender = contact.device;
        let Some(view) = view else {
            if self.is_following(&from) || bulletin.claims {
                self.early = Some((from, at, bulletin));
            }
            return;
        };
        let entry = |seat: usize| bulletin.entries.get(usize::from(*bulletin.seats.0.get(seat)?));
        let own = view.index(&sender).and_then(|seat| entry(seat.into()));
        let (Some(own), Some(hub)) = (own, view.seats.get(usize::from(bulletin.hub))) else {
            return;
        };
        if contact.status_at <= Some(at) {
            (contact.status, contact.status_at) = (own.status, Some(at));
            self.notable.insert(from);
        }
        if bulletin.claims && (hub.device == sender || self.is_following(&from)) {
            self.hub.handle_claim(hub.device, hub.device != sender);
            self.weigh_claim(now, net, (hub.device == sender).then_some(from));
        }
        if !self.is_following(&from) {
            return;
        }
        let touched_at =
            |seat: usize| match bulletin.late.iter().find(|it| usize::from(it.0) == seat) {
                None => Some(at),
                Some((_, u8::MAX)) => None,
                Some((_, ticks)) => Some(earlier(at, TICK * u32::from(*ticks))),
            };
        let Some(me) = self.hub.me().and_then(|me| view.index(&me)).map(usize::from) else {
            return;
        };
        for &(seat, address) in &bulletin.moved {
            view.at(seat).inspect(|seat| net.note(now, Fact::Moved(seat.incarnation, address)));
        }
        // A hub that does not hear us is of no use to us, and knows less than the last.
        if entry(me).is_some() {
            self.hub.handle_bulletin(at, touched_at(me), ms(bulletin.trip_ms.into()));
        }
        let heard_us_at = self.hub.heard_us_as_of(at);
        for (index, seat) in view.seats.iter().enumerate().filter(|(index, _)| *index != me) {
            let Some(BulletinEntry { status, restarted, present }) = entry(index).copied() else {
                continue;
            };
            // Nobody is more in touch with us than the hub is.
            let touched_at = touched_at(index).min(heard_us_at);
            // A hub that knows less than the last does not take back what that one said.
            let last = self.words.get(&seat.incarnation).filter(|it| it.restarted == restarted);
            let said = last.and_then(|it| it.touched_at).filter(|_| !self.is_large());
            let touched_at =
                said.filter(|at| touched_at < Some(earlier(*at, 2 * BEAT))).or(touched_at);
            let contact = self.contacts.get(&seat.incarnation);
            if contact.and_then(|it| it.status_at).is_none_or(|told| told + PROBE_EVERY < at)
                || seat.device == sender
            {
                tell_net(now, net, &seat.incarnation, &status);
            }
            let word = Word { device: seat.device, at, touched_at, status, restarted, present };
            self.words.insert(seat.incarnation, word);
        }
    }

    /// Sends the bulletins that are due, if we are a hub, and returns when to come back.
    pub fn publish(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        (me, status): (DeviceId, Status),
    ) -> Option<Time> {
        let nominee = self.hub.take_nominee();
        let seat = view.index(&nominee.or(self.is_hub().then_some(me))?)?;
        if self.seats.len() != view.seats.len() {
            return None;
        }
        self.set_status(view.index(&me)?, status);
        let stands = |(at, own): &(Time, Status)| now < *at && *own == status && nominee.is_none();
        let next = match self.publisher.planned.filter(stands) {
            Some((at, _)) => at,
            None => self.send_bulletins(now, net, view, (me, status), (seat, nominee.is_some())),
        };
        self.publisher.planned = Some((next, status));
        Some(next)
    }

    /// Whether a bulletin might have to tell that a seat has changed from `old` to `new`, or be sent to it.
    pub(super) fn may_be_news(&self, old: &Reach, new: &Reach) -> bool {
        let told = |it: &Reach| {
            let flags = [Flag::InCamp, Flag::Hidden, Flag::KeepsOut].map(|flag| it.status.is(flag));
            let has_spoken = it.status != Status::default();
            let link = (self.is_prompt(it), it.in_touch, it.present, it.standing, it.moved_to);
            (flags, has_spoken, it.status.site, it.status.fitness(), link)
        };
        new.status.is(Flag::Uninformed) || told(old) != told(new)
    }

    /// Sends those that are due, which name the hub in `seat`: we, or the nominee to whom we `give_way`.
    fn send_bulletins(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        (me, status): (DeviceId, Status),
        (seat, gives_way): (SeatIndex, bool),
    ) -> Time {
        muster_base::count("bulletins planned", 1);
        let claims = gives_way || self.hub.is_claiming(now, self.round_trip);
        let mut sites = Vec::from_iter(self.seats.iter().filter_map(|seat| seat.status.site));
        sites.sort_unstable();
        let told =
            Vec::from_iter(self.seats.iter().map(|it| (it.voice, self.entry(it, me, &sites))));
        let Publisher { sent_at, said, served_at, claimed_at, moves, kept_out, .. } =
            &self.publisher;
        let gap = NEWS_EVERY
            .max(4 * net.pressure(now).wait.likely)
            .min(BEAT)
            .max(self.round_trip / 2 + 2 * (self.slack() + computing(self.seats.len())));
        let presumed = status.site.filter(|camp| self.is_home_of_most(Some(*camp)));
        let is_news =
            |(seat, (voice, (entry, late))): (&Reach, &(Incarnation, (BulletinEntry, bool)))| {
                let Some((old, was_late)) = said.get(voice) else { return false };
                // All have taken an entrant to be where most are.
                if old.status == Status::default() && presumed.is_some() && !was_late {
                    return seat.status != Status::default()
                        && (seat.status.site != presumed
                            || seat.status.is(Flag::InCamp) != status.is(Flag::InCamp));
                }
                let fitness = seat.device == me || seat.device == view.leader;
                let begins = |flag| entry.status.is(flag) && !old.status.is(flag);
                (*was_late && !late)
                    || (entry.present, entry.restarted) != (old.present, old.restarted)
                    || (fitness && entry.status.fitness() != old.status.fitness())
                    || entry.status.site != old.status.site
                    || entry.status.is(Flag::InCamp) != old.status.is(Flag::InCamp)
                    || (*late && old.status.is(Flag::Talking))
                    || begins(Flag::Hidden)
            };
        let moved = Vec::from_iter(self.seats.iter().filter_map(|seat| seat.moved_to));
        // On a large side with no quorum, few meet somebody who is kept out, and all must be told.
        let keeps_out = self.seats.iter().any(|it| it.in_touch && it.status.is(Flag::KeepsOut));
        let news = self.seats.iter().zip(&told).any(is_news)
            || (keeps_out && self.is_large())
                && !(*kept_out || self.is_quorate() || net.pressure(now).filled)
            || moved.iter().any(|address| !moves.contains(address));
        let first = claims && *claimed_at < Some(self.hub.since()) || gives_way;
        let due = sent_at
            .filter(|_| !first)
            .map_or(now, |at| if news { at + gap } else { net.next_beat(at, self.beat()) });
        let asks = |seat: &&Reach| {
            let told = || self.contacts.get(&seat.voice).and_then(|contact| contact.told());
            !said.contains_key(&seat.voice)
                || told().is_some_and(|(at, status)| status.is(Flag::Uninformed) && at > *served_at)
        };
        let others = self.seats.iter().filter(|seat| seat.device != me);
        let to: Vec<_> = match now >= due {
            // Those who are out of touch get probes instead.
            true => others
                .filter(|seat| if first { seat.present } else { seat.silence < self.patience() })
                .map(|seat| seat.voice)
                .collect(),
            false => others.filter(asks).map(|seat| seat.voice).collect(),
        };
        // Those who ask at about one time share an answer.
        if now < due && !to.is_empty() && now - *served_at < gap / 3 {
            return due.min(*served_at + gap / 3);
        }
        if !to.is_empty() {
            let most = if told.len() > CROWD { MAX_RETOLD } else { MAX_POST };
            let is_routine = now >= due && !(news || claims);
            let delivery = if is_routine { Delivery::Routine } else { Delivery::Aloud };
            let draw_up = |page| self.draw_up(view, (seat, claims), &told, (page, me));
            for page in pages(0..told.len(), most, &draw_up) {
                net.send(now, &to, delivery, &page);
            }
        }
        let publisher = &mut self.publisher;
        if !to.is_empty() {
            publisher.served_at = now;
        }
        if now < due {
            for (voice, (mut entry, late)) in told {
                entry.status = presumed.map_or(entry.status, |_| Status::default());
                publisher.said.entry(voice).or_insert((entry, late));
            }
            return due;
        }
        (publisher.sent_at, publisher.said) = (Some(now), told.into_iter().collect());
        (publisher.claimed_at, publisher.moves, publisher.kept_out) = (Some(now), moved, keeps_out);
        net.next_beat(now, self.beat())
    }

    /// What to say of `seat`, and whether it is late. `sites` are those of all seats, in order.
    fn entry(&self, seat: &Reach, me: DeviceId, sites: &[Site]) -> (BulletinEntry, bool) {
        let mut status = seat.status;
        // What differs from seat to seat, and nobody needs, would only make the bulletin long.
        status
            .site
            .take_if(|site| sites.get(sites.partition_point(|it| it < site) + 1) != Some(site));
        status.set(Flag::InCamp, status.is(Flag::InCamp) && status.site.is_some());
        if seat.device != me {
            status.thin_kbit = 0;
            for flag in [Flag::Hub, Flag::Adrift, Flag::Uninformed, Flag::Settled] {
                status.set(flag, false);
            }
        }
        // Or every listener would look for a talker who is out of reach.
        status.set(Flag::Talking, status.is(Flag::Talking) && self.is_prompt(seat));
        let restarted = seat.standing != Standing::Sure;
        (BulletinEntry { status, restarted, present: seat.present }, !self.is_prompt(seat))
    }

    fn draw_up(
        &self,
        view: &View,
        (hub, claims): (SeatIndex, bool),
        told: &[(Incarnation, (BulletinEntry, bool))],
        (page, me): (Range<usize>, DeviceId),
    ) -> Bulletin {
        let (mut entries, mut seats, mut late) =
            (Vec::<BulletinEntry>::new(), Vec::new(), Vec::new());
        for ((_, (entry, is_late)), index) in told.iter().zip(0..) {
            if !page.contains(&usize::from(index)) && self.reach(index).device != me {
                seats.push(UNSAID);
                continue;
            }
            let mut entry = *entry;
            if entries.len() >= MAX_ENTRIES && told.len() <= CROWD && !entry.status.is(Flag::Hub) {
                (entry.status.view, entry.status.site) = Default::default();
            }
            seats.push(entries.iter().position(|it| *it == entry).unwrap_or_else(|| {
                entries.push(entry);
                entries.len() - 1
            }) as u8);
            let ticks = self.reach(index).silence.as_millis() / TICK.as_millis();
            late.extend(is_late.then_some((index, ticks.try_into().unwrap_or(u8::MAX))));
        }
        let trip_ms = self.round_trip.as_millis().try_into().unwrap_or(u16::MAX);
        let moved =
            self.seats.iter().zip(0 as SeatIndex..).filter_map(|(it, at)| Some((at, it.moved_to?)));
        let moved = moved.filter(|(at, _)| page.contains(&usize::from(*at)));
        let (mut moved, seats) = (Vec::from_iter(moved), Runs(seats));
        moved.sort_by_key(|(_, address)| self.publisher.moves.contains(address));
        let mut bulletin =
            Bulletin { view: view.number, hub, claims, trip_ms, entries, seats, late, moved };
        while told.len() <= CROWD
            && !bulletin.moved.is_empty()
            && wire::encode(&bulletin).len() >= MAX_POST
        {
            bulletin.moved.pop();
        }
        bulletin
    }
}

/// The encoded bulletins of `seats`, which are halved until none is longer than `most`.
fn pages(
    seats: Range<usize>,
    most: usize,
    draw_up: &impl Fn(Range<usize>) -> Bulletin,
) -> Vec<Vec<u8>> {
    let whole = wire::encode(&Message::Bulletin(draw_up(seats.clone())));
    if whole.len() <= most {
        return vec![whole];
    }
    let middle = seats.start.midpoint(seats.end);
    [seats.start..middle, middle..seats.end].map(|half| pages(half, most, draw_up)).concat()
}

fn earlier(at: Time, by: Duration) -> Time {
    Time::from_micros(at.as_micros().saturating_sub(by.as_micros() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_MEMBERS;

    #[test]
    fn a_full_call_that_is_all_late_is_told_in_pages_that_fit() {
        let draw_up = |page: Range<usize>| {
            let (view, hub, claims, trip_ms, entries, moved) = Default::default();
            let seats = (0..MAX_MEMBERS).map(|it| if page.contains(&it) { 0 } else { UNSAID });
            let late = page.clone().map(|seat| (seat as SeatIndex, 40)).collect();
            Bulletin {
                view,
                hub,
                claims,
                trip_ms,
                entries,
                seats: Runs(seats.collect()),
                late,
                moved,
            }
        };
        let pages = pages(0..MAX_MEMBERS, MAX_RETOLD, &draw_up);
        assert!(pages.len() > 1 && pages.iter().all(|page| page.len() <= MAX_RETOLD));
        let late = pages.iter().flat_map(|page| match wire::decode(page) {
            Some(Message::Bulletin(page)) => page.late,
            _ => panic!("no bulletin"),
        });
        assert!(late.map(|(seat, _)| usize::from(seat)).eq(0..MAX_MEMBERS));
    }
}
