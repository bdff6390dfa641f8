//! The receiving half: play each frame once, pass it on if asked to, and tell speakers what is lost.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use muster_link::cache::{FlatMap, warm};
use muster_link::{DeviceId, Digest, Incarnation, Time, ms};
use muster_membership::{View, ViewNumber};

use crate::frame::{Header, KeyId, PERIOD};
use crate::handing::SMALL_CALL;
use crate::keychain::Keychain;
use crate::media::{Context, MediaEvent};
use crate::packet::{HOLD, Item};
use crate::seats::Seats;
use crate::stream::{Feedback, Stream};

/// The most frames that wait for their view: a third of a second with 60 talking.
const MAX_EARLY: usize = 1_024;
/// How long a frame waits for its view.
const KEEP_EARLY: Duration = ms(2_000);
/// A frame that waited longer is not passed on: its listeners have asked the speaker by now.
const FORWARD_WITHIN: Duration = ms(60);
/// A missing key usually comes within this time, and then no speaker need hand it over.
const CATCH_UP: Duration = ms(90);
/// Whoever is more views behind than this has been away, and may need longer.
const NEAR: u32 = 3;
/// How often a speaker is told, and our owner too, that we are behind.
const REPEAT_BEHIND: Duration = ms(50);
/// With this many others talking, bundles save more than half of the packets.
const CROWD: usize = 12;
/// With this many talking, a listener's patience saves half of its wakes.
const SEVERAL: usize = 4;
/// How long after its last frame a forwarder expects another that must be passed on at once.
const HURRY_FOR: Duration = ms(200);
/// Routine reports go to each speaker this often, and to all together no more often than that.
const REPORT_EACH: Duration = ms(500);
const REPORT_ANY: Duration = ms(40);

/// What we hear.
#[derive(Default)]
pub struct Listening {
    /// Nobody listens here, though frames are still passed on.
    pub on_hook: bool,
    streams: FlatMap<Incarnation, Stream>,
    /// How many streams were talking at the last [`Self::survey`].
    talkers: usize,
    crowded: bool,
    surveyed_at: Time,
    /// No stream's stall is due before this.
    stall_due: Option<Time>,
    /// When a frame was last passed on at once.
    forwarded_at: Option<Time>,
    /// Frames that came before their key or certificate, oldest first.
    early: VecDeque<(Arrival, Vec<u8>)>,
    /// When we last asked each speaker for its keys.
    asked: BTreeMap<Incarnation, Time>,
    /// When [`MediaEvent::Behind`] was last given out.
    behind_at: Option<Time>,
    /// The newest view whose staged key was used, and when it first was.
    uncertified: Option<(ViewNumber, Time)>,
}

/// How a frame reached us.
#[derive(Clone, Copy)]
struct Arrival {
    at: Time,
    from: Incarnation,
    header: Header,
    /// Whom we are asked to pass it to.
    onward: Seats,
}

/// What a frame still needs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Key,
    Certificate,
}

impl Listening {
    pub fn handle_frame(
        &mut self,
        cx: &mut Context,
        from: Incarnation,
        sframe: &[u8],
        onward: Seats,
    ) {
        let Some(header) = Header::read(sframe) else { return };
        if cx.now - self.surveyed_at > PERIOD / 2 {
            self.survey(cx.now);
        }
        let arrival = Arrival { at: cx.now, from, header, onward };
        let Some(wait) = self.play(cx, &arrival, sframe) else { return };
        if self.early.len() == MAX_EARLY {
            self.early.pop_front();
        }
        self.early.push_back((arrival, sframe.to_vec()));
        if header.key.view > cx.keys.adopted() {
            self.report_behind(cx, from, header.key.view);
        }
        if wait == Wait::Key {
            self.ask_for_key(cx, from, header.key);
        }
    }

    /// Asks whoever may have sealed a frame that came `from` some member, unless the key is about to
    /// come anyway.
    fn ask_for_key(&mut self, cx: &mut Context, from: Incarnation, id: KeyId) {
        let waiting = self.early.iter().map(|(arrival, _)| arrival);
        let first =
            waiting.filter(|it| it.header.key.view > cx.keys.adopted() || it.header.key == id);
        let (since, view) = first.map(|it| (it.at, it.header.key.view)).min().unwrap_or_default();
        let expected = id.draw == 0
            && (1..=NEAR).contains(&id.view.0.saturating_sub(cx.keys.adopted().0))
            && cx.now - since < CATCH_UP
            && cx.keys.members() > SMALL_CALL
            && !cx.handing.is_in_use();
        // A newcomer's Welcome is on its way.
        if expected || self.on_hook || cx.keys.adopted() == ViewNumber::default() {
            return;
        }
        // Without its view a forwarded frame could be anybody's.
        let speakers = match cx.keys.view(id.view).and_then(|it| it.seats.get(usize::from(id.seat)))
        {
            Some(seat) => vec![seat.incarnation],
            None => self.talkers(cx.now).map(|(peer, _)| peer).chain([from]).collect(),
        };
        for speaker in speakers {
            let due = self.asked.get(&speaker).is_none_or(|at| cx.now - *at >= REPEAT_BEHIND);
            if due && cx.keys.with(id.view, &speaker).is_some() {
                self.asked.insert(speaker, cx.now);
                let public = cx.handing.public(cx.now);
                cx.send(speaker, Item::Lacks(view.min(id.view), &public));
            }
        }
    }

    /// Takes a key that `speaker` has handed us.
    pub fn handle_key(
        &mut self,
        cx: &mut Context,
        speaker: Incarnation,
        (id, view): (KeyId, Digest),
        sealed: &[u8],
    ) {
        if self.asked.contains_key(&speaker)
            && let Some(secret) = cx.handing.take(cx.now, speaker, (id, view), sealed)
        {
            cx.events.extend(cx.probe.trace.then_some(MediaEvent::Secret(id.view, view, secret)));
            self.handle_keys(cx);
        }
    }

    /// Tries the waiting frames again, after news of views or keys.
    pub fn handle_keys(&mut self, cx: &mut Context) {
        for (arrival, sframe) in std::mem::take(&mut self.early) {
            if self.play(cx, &arrival, &sframe).is_some() {
                self.early.push_back((arrival, sframe));
            }
        }
    }

    fn play(&mut self, cx: &mut Context, arrival: &Arrival, sframe: &[u8]) -> Option<Wait> {
        let id = arrival.header.key;
        let opened = cx.keys.open(id, sframe).or_else(|| cx.handing.open(cx.now, id, sframe));
        let Some((speaker, frame)) = opened else { return Some(Wait::Key) };
        // Every holder of a key can seal in anyone's name, so only the link proves the sender.
        let direct = speaker == arrival.from;
        let vouched = direct || cx.keys.is_member(&arrival.from);
        let Some(device) = cx.keys.with(id.view, &speaker).filter(|_| vouched) else {
            return (id.view > cx.keys.certified_number()).then_some(Wait::Certificate);
        };
        let asked = direct && !arrival.onward.is_empty();
        if asked
            && cx.now - arrival.at < FORWARD_WITHIN
            && !cx.is_overloaded()
            && let Some(view) = cx.keys.view(id.view).cloned()
        {
            self.forward(cx, &view, arrival.onward, sframe);
        }
        self.check_lag(cx, speaker, id.view);

        let report_every = self.report_every();
        let stream = self.streams.entry(speaker).or_insert_with(|| Stream::new(device));
        if !direct && !stream.is_forwarded() {
            cx.links.expect_no_media(&speaker);
        }
        let feedback = stream.play(cx.now, arrival.at, frame.sequence, direct, report_every)?;
        cx.events.push_back(MediaEvent::Play(device, frame));
        self.stall_due = self.stall_due.into_iter().chain(stream.stall_due()).min();
        if feedback != Feedback::Nothing && !self.on_hook && !cx.is_overloaded() {
            let report = Item::Report(stream.report(cx.now, false));
            if feedback == Feedback::Routine && cx.talking {
                cx.hold(speaker, report);
            } else {
                cx.send(speaker, report);
            }
        }
        None
    }

    fn forward(&mut self, cx: &mut Context, view: &View, onward: Seats, sframe: &[u8]) {
        let bundles = self.crowded || (self.talkers > 1 && cx.backlog() > PERIOD / 2);
        for (_, seat) in onward.of(view) {
            if !cx.keys.may_forward(view.number, &seat.incarnation) {
                continue;
            }
            if bundles {
                cx.hold(seat.incarnation, Item::Frame(sframe));
            } else {
                self.forwarded_at = Some(cx.now);
                cx.send(seat.incarnation, Item::Frame(sframe));
            }
        }
    }

    /// A frame that plays can still show that we are behind: its key is only staged.
    fn check_lag(&mut self, cx: &mut Context, speaker: Incarnation, view: ViewNumber) {
        if view > cx.keys.certified_number() {
            self.uncertified.take_if(|(staged, _)| *staged <= cx.keys.certified_number());
            // The certificate is usually just behind the first frame.
            if cx.now - self.uncertified.get_or_insert((view, cx.now)).1 >= REPEAT_BEHIND {
                self.report_behind(cx, speaker, view);
            }
        }
    }

    fn report_behind(&mut self, cx: &mut Context, peer: Incarnation, view: ViewNumber) {
        if self.behind_at.is_none_or(|at| cx.now - at >= REPEAT_BEHIND) {
            self.behind_at = Some(cx.now);
            cx.events.push_back(MediaEvent::Behind(peer, view));
        }
    }

    /// Reports the streams that have stalled.
    pub fn watch(&mut self, cx: &mut Context) {
        if self.stall_due.is_some_and(|due| due <= cx.now) {
            for (&speaker, stream) in self.streams.iter_mut() {
                if stream.stall_due().is_some_and(|due| due <= cx.now) {
                    let report = stream.report(cx.now, true);
                    if !self.on_hook && !cx.is_overloaded() {
                        cx.send(speaker, Item::Report(report));
                    }
                }
            }
            self.survey(cx.now);
        }
    }

    /// Counts the talkers, and moves the timer on, so that it fires only for a real stall.
    fn survey(&mut self, now: Time) {
        (self.surveyed_at, self.talkers, self.stall_due) = (now, 0, None);
        for stream in self.streams.values() {
            self.stall_due = self.stall_due.into_iter().chain(stream.stall_due()).min();
            self.talkers += usize::from(stream.is_talking(now));
        }
        self.crowded = self.talkers >= if self.crowded { CROWD * 2 / 3 } else { CROWD };
    }

    pub fn warm(&self) {
        warm(self.streams.as_slice());
    }

    /// When [`Self::watch`] must next be called.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.stall_due
    }

    /// Who is being heard.
    pub fn talkers(&self, now: Time) -> impl Iterator<Item = (Incarnation, DeviceId)> {
        let talking = self.streams.iter().filter(move |(_, stream)| stream.is_talking(now));
        talking.map(|(&speaker, stream)| (speaker, stream.device))
    }

    /// Whether so many talk that frames should travel in bundles.
    pub fn is_crowded(&self) -> bool {
        self.crowded
    }

    /// How many talked at the last survey, unless that is long past.
    pub fn count(&self, now: Time) -> usize {
        if now - self.surveyed_at > HURRY_FOR { 0 } else { self.talkers }
    }

    /// How long packets may lie unread, or `None` if nobody is heard. A wake costs more than the
    /// frames that it handles, so a speaker who hears several others reads them on its own beat,
    /// and a listener twice in a period. The talkers `heard` are those of all the device's calls.
    pub fn patience(&self, now: Time, talking: bool, heard: usize) -> Option<Duration> {
        let awaited = self.forwarded_at.is_some_and(|at| now - at < HURRY_FOR);
        (self.count(now) > 0).then_some(match (talking, heard) {
            _ if awaited => Duration::ZERO,
            (true, 2..) => HOLD,
            (false, SEVERAL..) => PERIOD / 2,
            _ => Duration::ZERO,
        })
    }

    /// How often each speaker gets a routine report.
    pub fn report_every(&self) -> Duration {
        REPORT_EACH.max(REPORT_ANY * self.talkers as u32)
    }

    /// Forgets stale frames, and speakers none of whose frames could be opened again.
    pub fn expire(&mut self, now: Time, keys: &Keychain) {
        self.early.retain(|(arrival, _)| now - arrival.at < KEEP_EARLY);
        self.asked.retain(|_, at| now - *at < KEEP_EARLY);
        self.streams.retain(|peer, _| keys.knows(peer));
    }
}
