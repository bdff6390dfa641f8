//! What the members of one organisation show each other: credentials and notices.
//!
//! None of it is in a view. Each peer checks each paper against its own card, so not even a call's
//! founder can make somebody look verified, and a join waits for none of it.
//!
//! A member shows its papers to each other member once, and again when its notices change. That
//! carries the newest notice, which is usually the only one missing. Whoever still differs, and
//! holds no more than the other, asks that one member for the rest, newest first.
//!
//! Guests are given the notices as warnings: first those about devices that the call lists.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{DeviceId, Digest, Incarnation, Time, ms};
use muster_net::CROWD;
use muster_org::{Credential, Notice, NoticeList, NoticeRange, Notices, Summary};
use serde::{Deserialize, Serialize};

use crate::exclusions::TipList;
use crate::presence::Reach;
use crate::tuning::{PAGE_PATIENCE, SHOW_AFTER, SHOW_AGAIN, SHOW_EVERY};

/// A crowd has so many pairs that each member meets only one in this time. Its talkers do not wait.
const CROWDS_TURN: Duration = ms(500);
/// An answer with this many notices is part of a backlog.
const BACKLOG: usize = 12;
/// The most bytes of an answer.
pub(crate) const PAGE_BYTES: usize = 4_000;
const SERVED_AT_ONCE: usize = 3;
/// When so many acquaintances have no seat, they are all forgotten.
const MAX_ABSENT: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Papers {
    Show(Box<Showing>),
    Want(NoticeRange),
    /// Answers a page, and says where the next one starts.
    Give(Vec<Notice>, Option<NoticeList>),
    /// The notice about the receiver, whom the sender is leaving behind.
    Out(Box<Notice>),
    /// Notices about devices that the call lists.
    Warn(Vec<Notice>),
    /// The sender has had those about these devices.
    Warned(Vec<DeviceId>),
    /// Answers a showing: the sender has nothing to show.
    NoCard,
    /// To or from a guest.
    Share(Share),
    /// Asks for the next page of the set with this summary, or says that the sender has had it all.
    Shared(Summary, Option<NoticeRange>),
    /// Whom the plan of this organisation keeps out, for a guest.
    Tips(muster_org::OrgId, TipList),
    /// The sender has had the list with this number.
    Tipped(u32),
    /// The sender keeps tips whose teller has gone, and asks for the receiver's about these devices.
    AnyTips(Vec<DeviceId>),
}

/// Some of a set of notices, and where the receiver should go on from, unless that was all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Share {
    pub summary: Summary,
    pub notices: Vec<Notice>,
    pub next: Option<NoticeList>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Showing {
    /// Left out if it has been shown on this link, and nothing suggests that it was lost.
    pub credential: Option<Credential>,
    pub summary: Summary,
    pub newest: Option<Notice>,
    /// The sender has waited in vain for the receiver's credential.
    pub misses_yours: bool,
}

/// Who has shown what, in one call.
pub(crate) struct Acquaintances {
    me: Incarnation,
    /// Credentials that our own organisation signed.
    pub verified: BTreeMap<DeviceId, Credential>,
    /// Those who have said that they have no card, or have shown one that we do not recognise.
    pub guests: BTreeSet<DeviceId>,
    links: BTreeMap<Incarnation, Acquaintance>,
    /// Whom we have asked for a page, and when.
    asking: Option<(Incarnation, Time)>,
    /// Whom we are giving a backlog, and when each last asked.
    serving: BTreeMap<Incarnation, Time>,
    shown_at: Time,
}

struct Acquaintance {
    /// Its place in our queue. Each member has its own order, so that a notice fans out.
    rank: u64,
    met_at: Time,
    /// What we last showed it, and for how long we had known it by then.
    shown: Option<(Summary, Duration)>,
    /// What it last showed us, until we have asked it for that.
    theirs: Option<Summary>,
}

impl Acquaintance {
    /// Whether we have shown each other our papers, and neither had a notice.
    fn is_settled(&self) -> bool {
        let summaries = [self.shown.map(|(summary, _)| summary), self.theirs];
        summaries.iter().all(|it| it.is_some_and(|it| it.count == 0))
    }
}

impl Acquaintances {
    pub fn new(me: Incarnation) -> Self {
        let (verified, guests, links, asking, serving, shown_at) = Default::default();
        Self { me, verified, guests, links, asking, serving, shown_at }
    }

    /// Follows the list of `others`. A long silence may have lost what was shown, so it starts over,
    /// unless there was no notice to lose. Whoever lacks a credential asks for it.
    pub fn update(&mut self, now: Time, others: &[&Reach]) {
        let has_room = self.links.len() < others.len() + MAX_ABSENT;
        let heard = others.iter().filter(|seat| seat.silence < PAGE_PATIENCE);
        let heard = BTreeSet::from_iter(heard.map(|seat| seat.voice));
        self.links.retain(|voice, known| {
            (has_room && known.is_settled())
                || now - known.met_at < SHOW_AFTER
                || heard.contains(voice)
        });
        for seat in others.iter().filter(|seat| seat.in_touch) {
            self.link(now, seat.voice);
        }
        self.asking.take_if(|(voice, _)| !self.links.contains_key(voice));
    }

    /// The next showing, unless one has only just left, and when to come back for another.
    pub fn next_showing(
        &mut self,
        now: Time,
        others: &[&Reach],
        credential: &Credential,
        notices: &Notices,
    ) -> (Option<(Incarnation, Showing)>, Option<Time>) {
        let summary = notices.summary();
        let is_crowd = others.len() > CROWD;
        let turn = if is_crowd { CROWDS_TURN } else { 2 * SHOW_EVERY };
        let round = if is_crowd { turn * others.len() as u32 } else { Duration::ZERO };
        let due = |seat: &&Reach| {
            let known = self.links.get(&seat.voice).filter(|_| seat.in_touch)?;
            let verified = self.verified.contains_key(&seat.device);
            let wait = match known.shown {
                // All meet a newcomer at once, and take turns.
                None => SHOW_AFTER + turn * (known.rank % others.len() as u64) as u32,
                // It is probably a guest, so it is asked ever less often.
                Some((_, after)) if !verified => (round + SHOW_AGAIN).max(4 * after),
                Some((shown, _)) if shown != summary && self.asking.is_none() => Duration::ZERO,
                Some(_) => return None,
            };
            let at = (known.met_at + wait).max(self.shown_at + SHOW_EVERY).max(now);
            Some((at, known.rank, seat.voice, verified))
        };
        let (voice, verified) = match others.iter().filter_map(due).min() {
            Some((at, _, voice, verified)) if at <= now => (voice, verified),
            later => return (None, later.map(|(at, ..)| at)),
        };
        self.shown_at = now;
        let known = self.link(now, voice);
        let first = known.shown.replace((summary, now - known.met_at)).is_none();
        let showing = Showing {
            credential: (first || !verified).then(|| credential.clone()),
            summary,
            newest: notices.newest().filter(|_| verified && known.theirs != Some(summary)).cloned(),
            misses_yours: !first && !verified,
        };
        (Some((voice, showing)), Some(now + SHOW_EVERY))
    }

    /// Notes what a verified member has shown.
    pub fn handle_showing(&mut self, now: Time, from: Incarnation, showing: &Showing) {
        let known = self.link(now, from);
        known.theirs = Some(showing.summary);
        known.shown.take_if(|_| showing.misses_yours);
    }

    /// Whom to start asking for notices, if we ask nobody yet. One who holds fewer asks us first,
    /// and then shows what it has more.
    pub fn next_source(&mut self, now: Time, ours: Summary) -> Option<Incarnation> {
        if self.asking.is_some_and(|(_, asked_at)| now - asked_at < PAGE_PATIENCE) {
            return None;
        }
        if let Some((failed, _)) = self.asking.take() {
            self.link(now, failed).rank = u64::MAX / 2 + now.as_micros();
        }
        let has_more = |theirs: Summary| theirs != ours && theirs.count >= ours.count;
        let sources = self
            .links
            .iter()
            // It answers only those whose credential it has.
            .filter(|(_, known)| known.shown.is_some() && known.theirs.is_some_and(has_more));
        let source = *sources.min_by_key(|(_, known)| known.rank)?.0;
        self.asking = Some((source, now));
        Some(source)
    }

    /// Notes the answer to a page. False if we did not ask for it.
    pub fn handle_page(&mut self, now: Time, from: Incarnation, more: bool) -> bool {
        let asked = self.asking.take_if(|(voice, _)| *voice == from).is_some();
        match asked {
            true if more => self.asking = Some((from, now)),
            true => self.link(now, from).theirs = None,
            false => {}
        }
        asked
    }

    /// Whether to answer a page with this many notices. A backlog goes to a few members at a time,
    /// and the rest get it from those, or one thin uplink would carry it to the whole call.
    pub fn may_serve(&mut self, now: Time, asker: Incarnation, notices: usize) -> bool {
        self.serving.retain(|voice, at| *voice != asker && now - *at < PAGE_PATIENCE / 2);
        if notices >= BACKLOG && self.serving.len() < SERVED_AT_ONCE {
            self.serving.insert(asker, now);
        }
        notices < BACKLOG || self.serving.contains_key(&asker)
    }

    fn link(&mut self, now: Time, voice: Incarnation) -> &mut Acquaintance {
        let me = self.me;
        self.links.entry(voice).or_insert_with(|| {
            let rank = Digest::of("muster queue", &(me, voice)).0;
            let rank = u32::from_le_bytes(*rank.first_chunk().expect("a digest is longer")).into();
            Acquaintance { rank, met_at: now, shown: None, theirs: None }
        })
    }
}
