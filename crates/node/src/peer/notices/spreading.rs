//! Notices between an introducer and its clients, either way. An introducer may share no call with a lost device's team.
//!
//! Whoever holds what the other may lack sends it at once, and again until that is answered. The newest go first, and
//! only a backlog waits for its share of the uplink. See `journal/a-revocation-overtakes.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{Retry, Time, ms, wire};
use muster_org::{Notice, NoticeList, NoticeRange, Notices, Summary};
use serde::{Deserialize, Serialize};

use crate::{Contact, MAX_EXTRA};

/// What a message costs besides its notices and its list.
const OVERHEAD: usize = 100;
/// The first and the longest wait for an answer.
const PATIENCE: [Duration; 2] = [ms(400), ms(10_000)];
/// A late turn may make up for so much time.
const BURST: Duration = ms(20);
/// A backlog is taken from one partner at a time, and from another once that has been silent for so long.
const SOURCE_LASTS: Duration = ms(2_000);

#[derive(Serialize, Deserialize)]
pub enum NoticeWord {
    /// With its number, and what the sender holds.
    Give(u32, Summary, Vec<Notice>, Option<NoticeList>),
    /// Answers that one.
    Want(u32, NoticeRange),
}

/// Each kind of page has a queue and a rate of its own.
#[derive(Clone, Copy)]
enum Lane {
    News,
    Backlog,
}

#[derive(Default)]
pub struct Spreading {
    partners: BTreeMap<Contact, Partner>,
    /// By [`Lane`]: who is owed a page and when, and when the next may leave.
    queues: [BTreeSet<(Time, Contact)>; 2],
    sends_at: [Time; 2],
    /// What we held when all were last reviewed.
    reviewed: Summary,
    /// Whom we are taking a backlog from, and when that last gave.
    source: Option<(Contact, Time)>,
    numbers: u32,
}

#[derive(Default)]
struct Partner {
    /// What it has last asked, or would.
    page: NoticeRange,
    /// The number of the page that it has yet to answer, and what that would leave of `page` if it is the last.
    sent: Option<(u32, Option<NoticeRange>)>,
    tries: u32,
    due: Option<Time>,
}

impl Lane {
    /// In bits a second. Three notices for 6,000 clients take 3 s.
    fn rate(self, uplink: Option<u32>) -> u32 {
        let (most, share) = match self {
            Self::News => (8_000_000, 4),
            Self::Backlog => (250_000, 10),
        };
        uplink.map_or(most, |bits| (bits / share).clamp(1_000, most))
    }
}

impl Spreading {
    /// Notes what `partner` has said that it holds.
    pub fn handle_summary(&mut self, now: Time, ours: &Notices, partner: Contact, held: Summary) {
        let it = self.partners.entry(partner).or_default();
        *it.page.held() = held;
        if held == ours.summary() {
            (it.page, it.sent) = (ours.all_given(held), None);
        }
        // A page that is on its way keeps its time.
        let due = it.due.filter(|_| it.sent.is_some()).unwrap_or(now);
        self.queue(ours, partner, due);
    }

    /// Gives the answer to a page, once its notices are among `ours`.
    pub fn answer(
        &mut self,
        now: Time,
        ours: &Notices,
        (from, number, held): (Contact, u32, Summary),
        list: Option<NoticeList>,
    ) -> Option<NoticeWord> {
        self.handle_summary(now, ours, from, held);
        let page = ours.page(list.unwrap_or_default());
        self.source.take_if(|(_, at)| now - *at >= SOURCE_LASTS);
        let is_source = self.source.is_some_and(|(it, _)| it == from);
        if is_source || page.is_bulk() && self.source.is_none() {
            self.source = Some((from, now));
        } else if page.is_bulk() {
            return None;
        }
        Some(NoticeWord::Want(number, page))
    }

    pub fn handle_want(
        &mut self,
        now: Time,
        ours: &Notices,
        from: Contact,
        want: (u32, NoticeRange),
    ) {
        let (number, mut page) = want;
        let Some(it) = self.partners.get_mut(&from) else { return };
        let Some((_, rest)) = it.sent.take_if(|(sent, _)| *sent == number) else { return };
        let held = *page.held();
        (it.page, it.tries) = (rest.unwrap_or(page), 0);
        self.handle_summary(now, ours, from, held);
    }

    /// Whether it remembers over twice as many partners as `present`.
    pub fn is_cluttered(&self, present: usize) -> bool {
        self.partners.len() > 2 * present
    }

    pub fn retain(&mut self, is_present: impl Fn(&Contact) -> bool) {
        self.partners.retain(|it, _| is_present(it));
        self.queues.iter_mut().for_each(|queue| queue.retain(|(_, it)| is_present(it)));
    }

    pub fn forget(&mut self, partner: &Contact) {
        self.dequeue(partner);
        self.partners.remove(partner);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let lanes = self.queues.iter().zip(self.sends_at);
        lanes.filter_map(|(queue, sends_at)| Some(queue.first()?.0.max(sends_at))).min()
    }

    /// The next page that is due.
    pub fn poll(
        &mut self,
        now: Time,
        ours: &Notices,
        uplink: impl Fn() -> Option<u32>,
    ) -> Option<(Contact, Vec<u8>)> {
        if std::mem::replace(&mut self.reviewed, ours.summary()) != ours.summary() {
            self.review(now, ours);
        }
        let (lane, to) = [Lane::News, Lane::Backlog].into_iter().find_map(|lane| {
            let (due, to) = *self.queues[lane as usize].first()?;
            (due.max(self.sends_at[lane as usize]) <= now).then_some((lane, to))
        })?;
        let it = self.partners.get_mut(&to)?;
        let (notices, list) = ours.missing_from(&it.page, MAX_EXTRA - OVERHEAD);
        self.numbers = self.numbers.wrapping_add(1);
        it.sent = Some((self.numbers, list.is_none().then(|| ours.all_given(Summary::default()))));
        let wait = Retry::wait(PATIENCE[0], it.tries).min(PATIENCE[1]);
        it.tries += 1;
        self.queue(ours, to, now + wait);

        let word = wire::encode(&NoticeWord::Give(self.numbers, ours.summary(), notices, list));
        let takes = Duration::from_secs(8 * (word.len() + OVERHEAD) as u64) / lane.rate(uplink());
        let sends_at = &mut self.sends_at[lane as usize];
        *sends_at = *sends_at + (now - *sends_at).saturating_sub(BURST) + takes;
        Some((to, word))
    }

    /// There is news, which waits for no backlog and no long silence.
    fn review(&mut self, now: Time, ours: &Notices) {
        let soon = |it: &Partner| match it.sent {
            Some(_) => it.due.map_or(now, |due| due.min(now + PATIENCE[0])),
            None => it.due.map_or(now, |due| due.min(now)),
        };
        let all = Vec::from_iter(self.partners.iter().map(|(contact, it)| (*contact, soon(it))));
        all.into_iter().for_each(|(contact, due)| self.queue(ours, contact, due));
    }

    /// Has `partner` sent a page at that time, if it is owed one.
    fn queue(&mut self, ours: &Notices, partner: Contact, due: Time) {
        self.dequeue(&partner);
        if let Some(it) = self.partners.get_mut(&partner).filter(|it| ours.owes(&it.page)) {
            let lane = if ours.is_backlog(&it.page) { Lane::Backlog } else { Lane::News };
            self.queues[lane as usize].insert((*it.due.insert(due), partner));
        }
    }

    fn dequeue(&mut self, partner: &Contact) {
        if let Some(due) = self.partners.get_mut(partner).and_then(|it| it.due.take()) {
            self.queues.iter_mut().for_each(|queue| _ = queue.remove(&(due, *partner)));
        }
    }
}
