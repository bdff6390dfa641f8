//! What a listener tells speakers.
//!
//! A listener that hears well says nothing. It speaks up when a bundle is overdue, when frames are
//! missing, or when a member is said to talk and nothing comes.

use std::time::Duration;

use muster_base::{Incarnation, Time, ms};
use muster_membership::{SeatIndex, Seats, View};
use muster_net::{CROWD, Past};

use super::Listening;
use crate::frame::{KeyId, PERIOD};
use crate::media::MediaContext;
use crate::packet::{Item, ListenerReport};
use crate::radio_check::Reading;
use crate::recap::Recap;
use crate::routes::THRONG;
use crate::speaking::{LAGGING, are_taking_turns};
use crate::stream::Stream;

/// When a multicast stalls, only the members in so many seats after its speaker's complain at once.
/// The others wait this long, and up to half as long again.
const SENTINELS: usize = 4;
pub(super) const LEAVE_TO_SENTINELS: Duration = ms(170);
/// In a larger call, one report from each to a dead talker would be enough to make a queue.
const ALL_SPEAK_UP: usize = 32;
/// The wait for sentinels is halved to leave time for the answer, unless a call has more seats and quicker round trips.
const HURRIED: (usize, Duration) = (16, ms(110));
/// A stream that flows brings a bundle within this time.
const FLOWING: Duration = ms(100);
/// Each bundle earns this share of a complaint, and so many may be saved up. When the wireless network is
/// full, everybody misses everything, and must not make it fuller.
const COMPLAINT_SHARE: f32 = 0.15;
const MAX_COMPLAINTS: f32 = 24.0;
/// A multicast bundle earns so many complaints among all its listeners.
const MULTICAST_SHARE: f32 = 0.8;
/// How often the bulletin is searched for talkers whom we do not hear, and how often a speaker is told
/// that we cannot follow.
pub(super) const ROLL_CALL: Duration = ms(700);
/// A bulletin may go on saying for this long that somebody talks who has stopped.
const STALE_WORD: Duration = ms(1_500);
/// The report of a listener that has had no frame.
const NOTHING: ListenerReport =
    ListenerReport { newest: 0, missing: 0, stalled: true, poor: false };

impl Listening {
    /// Answers a speaker who doubts that we listen.
    pub fn handle_hello(&mut self, cx: &mut MediaContext, speaker: Incarnation) {
        cx.keys.companions.handle_stranger(cx.now, cx.links, &speaker);
        if !self.on_hook && cx.keys.with(Default::default(), &speaker).is_some() {
            self.resume(speaker);
            let (now, stream) = (cx.now, self.streams.get_mut(&speaker));
            let report = stream.map(|stream| stream.report(now, !stream.is_talking(now)));
            cx.send(&speaker, &Item::Report(report.unwrap_or(NOTHING)));
        }
    }

    /// Answers a speaker who says what it has sent. One that `is_deaf` vouches for nothing.
    pub fn handle_recap(
        &self,
        cx: &mut MediaContext,
        speaker: Incarnation,
        recap: &Recap,
        is_deaf: bool,
    ) {
        let stream = self.streams.get(&speaker).or(self.ended.get(&speaker));
        let is_played = |sequence| stream.is_some_and(|it| it.has_played(sequence));
        #[cfg(feature = "sabotage")]
        let is_played =
            |it| is_played(it) || cx.probe.breaks(muster_membership::Sabotage::VouchBlindly);
        let was_for_us = cx.keys.is_member(&speaker) && cx.keys.seated_since() <= recap.view;
        if was_for_us
            && !self.on_hook
            && let Some(receipt) = recap.receipt(is_played)
            && (receipt.lost.is_some() || recap.wants_receipt && !is_deaf)
        {
            cx.send(&speaker, &Item::Receipt(receipt));
        }
    }

    /// Answers a speaker who asks what we have played up to its `newest` frame.
    pub fn handle_check(&self, cx: &mut MediaContext, speaker: Incarnation, newest: u32) {
        if !self.on_hook && cx.keys.with(Default::default(), &speaker).is_some() {
            let stream = self.streams.get(&speaker).or(self.ended.get(&speaker));
            let is_played = |sequence| stream.is_some_and(|it| it.has_played(sequence));
            cx.send(&speaker, &Item::Reading(Reading::of(newest, is_played)));
        }
    }

    pub(super) fn complain(
        &mut self,
        cx: &mut MediaContext,
        to: &Incarnation,
        report: ListenerReport,
    ) {
        // Nothing is mended behind a queue.
        let futile = cx.is_overloaded() || cx.links.pressure(cx.now).wait.likely > PERIOD * 2;
        // A crowd that is beyond our cap is about to be held.
        let futile = futile
            || (self.is_crowded() && cx.links.pressure(cx.now).cap.is_some_and(|cap| cap.busy));
        if !self.on_hook && self.complaints < MAX_COMPLAINTS && !futile && !are_taking_turns(cx) {
            // Whatever has hit one of many talkers has hit their other listeners too.
            let chorus = self.is_crowded() && self.hears_many_multicast(cx.now);
            let price = if chorus { MAX_COMPLAINTS / 3.0 } else { 1.0 };
            // Beside a device that lags, most of what is overdue is only late too, and a repair would be.
            let lag = Some(cx.links.pressure(cx.now).lag).filter(|lag| *lag > LAGGING);
            self.complaints += lag.map_or(price, |lag| lag.div_duration_f32(PERIOD).max(price));
            cx.send(to, &Item::Report(report));
        }
    }

    /// Whether so many talk by multicast that they have filled the wireless network, and nearly all are still heard.
    /// What is missed is then the queue's doing, and the repeats of a bridge would only keep it full.
    fn is_throng(&self, cx: &MediaContext) -> bool {
        let flows = |it: &&Stream| it.multicast_by.is_some() && cx.now - it.heard_at < 3 * FLOWING;
        self.streams.len() > THRONG
            && cx.links.pressure(cx.now).past == Past::Short
            && self.streams.values().filter(flows).count() > THRONG
    }

    /// Whether the multicast of many talkers still comes. On a path that passes only short datagrams,
    /// it comes from the few who have been told of that.
    fn hears_many_multicast(&self, now: Time) -> bool {
        let flows = |it: &&Stream| it.multicast_by.is_some() && now - it.heard_at < FLOWING;
        self.streams.values().filter(flows).count() > 2 * SENTINELS
    }

    /// Reports the streams that have stalled, and the talkers whom we do not hear at all.
    pub fn watch(&mut self, cx: &mut MediaContext) {
        cx.keys.companions.tell_links(cx.links);
        if cx.now >= self.roll_call.0 {
            self.call_roll(cx);
        }
        self.lag = cx.links.pressure(cx.now).lag;
        if self.poll_timeout().is_none_or(|due| cx.now < due) {
            return;
        }
        let (now, lag) = (cx.now, self.lag);
        let is_few = self.talkers <= super::SEVERAL && !cx.links.pressure(now).filled;
        let is_explained = self.is_throng(cx) || are_taking_turns(cx);
        for (speaker, stream) in self.streams.iter_mut() {
            let source = stream.multicast_by;
            // Anybody can forge a multicast that we cannot open, and none explains a stall of unicast.
            if stream.poll_lapse(now, lag)
                && stream.passed_by.is_none_or(|it| is_few && cx.links.is_near(&it))
                && !self.on_hook
                && !is_explained
                && !source.is_some_and(|it| cx.links.is_locked_out(now, &it))
            {
                cx.links.miss_talk(now, speaker, source.is_some(), stream.talk.repeats);
            }
        }
        let stalled = self.streams.iter_mut().filter_map(|(speaker, stream)| {
            let before = stream.poll_stall(now, lag)?;
            let answered = stream.heard_at > stream.reported_at;
            let way = (stream.multicast_by, stream.talk.repeats);
            Some((*speaker, way, before, answered, stream.report(now, true)))
        });
        for (speaker, (envoy, repeats), before, answered, report) in stalled.collect::<Vec<_>>() {
            cx.keys.companions.handle_stranger(now, cx.links, &speaker);
            let link = cx
                .links
                .health(&speaker)
                .filter(|_| cx.keys.with(Default::default(), &speaker).is_some());
            // No hub speaks for a companion.
            let gone = before > 0 && cx.keys.companions.device(&speaker).is_none();
            if link.is_none_or(|link| link.present_since.is_none() && gone) {
                continue;
            }
            let locked_out = cx.links.is_locked_out(now, &envoy.unwrap_or(speaker));
            // A talker that has died would get every report from every listener, four times over.
            // So most speak up once if there is room, and else only while it lives, or if they may be
            // deaf to all multicast.
            let deaf = matches!(before, 0 | 2) && !cx.links.hears_multicast(now);
            let has_room =
                cx.keys.members() <= ALL_SPEAK_UP && cx.links.pressure(now).past == Past::Calm;
            let is_cheap = !repeats || has_room;
            let lives = locked_out || if before == 0 { is_cheap } else { answered };
            if envoy.is_some() && !(lives || deaf || is_sentinel(cx, &speaker)) {
                continue;
            }
            // A few talkers can hand us their keys. The view itself comes sooner than a crowd's.
            if locked_out && self.is_crowded() {
                continue;
            }
            self.complain(cx, &speaker, report);
            envoy.filter(|envoy| *envoy != speaker).inspect(|it| self.complain(cx, it, report));
            if before == 1 && !self.on_hook && !locked_out {
                envoy.inspect(|envoy| cx.links.doubt_multicast(now, envoy));
            }
        }
        self.survey(now);
    }

    fn call_roll(&mut self, cx: &mut MediaContext) {
        let heard =
            |peer| self.streams.get(peer).is_some_and(|it| cx.now - it.heard_at < STALE_WORD);
        let talks = |peer| cx.links.is_said_to_talk(peer);
        let seats = cx.keys.seated_in().into_iter().flat_map(|view| &view.seats);
        let unheard = seats.map(|seat| &seat.incarnation).filter(|it| talks(*it) && !heard(*it));
        let unheard = unheard.copied().collect();
        let (_, before) = std::mem::replace(&mut self.roll_call, (cx.now + ROLL_CALL, unheard));
        let still = before.iter().filter(|it| self.roll_call.1.contains(it) && !self.on_hook);
        for speaker in still.collect::<Vec<_>>() {
            self.complain(cx, speaker, ListenerReport { poor: true, ..NOTHING });
            if !cx.links.is_locked_out(cx.now, speaker) {
                cx.links.miss_talk(cx.now, speaker, cx.links.in_earshot(cx.now, speaker), true);
            }
        }
        self.complaints = (self.complaints - 2.0).max(0.0);
    }
}

/// How long we leave it to others to complain of a multicast from the seat that `id` names.
pub(super) fn patience(cx: &MediaContext, id: KeyId) -> Duration {
    let Some(view) = cx.keys.view(id.view) else { return Duration::ZERO };
    let link = || cx.links.health(&view.seats.get(usize::from(id.seat))?.incarnation);
    let is_calm = || cx.links.pressure(cx.now).past == Past::Calm;
    match place(cx, view, id.seat).unwrap_or(0) {
        ..=SENTINELS => Duration::ZERO,
        // The loss may be ours alone, and the rest are no more than the sentinels.
        _ if view.seats.len() <= 2 * SENTINELS + 1 && is_calm() => Duration::ZERO,
        place => {
            let hurries = view.seats.len() <= HURRIED.0
                || link().is_some_and(|link| link.round_trip > HURRIED.1);
            let turn = LEAVE_TO_SENTINELS * place as u32 / view.seats.len().max(CROWD) as u32;
            LEAVE_TO_SENTINELS / (1 + u32::from(hurries)) + turn
        }
    }
}

/// The share of a complaint that one bundle earns us.
pub(super) fn share(cx: &MediaContext, multicast: bool) -> f32 {
    let listeners = if multicast { cx.keys.members() } else { 1 };
    COMPLAINT_SHARE.min(MULTICAST_SHARE / listeners as f32)
}

fn is_sentinel(cx: &MediaContext, speaker: &Incarnation) -> bool {
    let view = cx.keys.seated_in();
    view.and_then(|view| place(cx, view, Seats::index_of(view, speaker)?)).unwrap_or(0) <= SENTINELS
}

/// How many seats after the `speaker`'s ours is.
fn place(cx: &MediaContext, view: &View, speaker: SeatIndex) -> Option<usize> {
    let me = usize::from(view.seat_of(cx.keys.me).and(view.index(&cx.keys.me.0))?);
    Some((me + view.seats.len() - usize::from(speaker) % view.seats.len()) % view.seats.len())
}
