//! Who spoke when, kept for a quarter of an hour to be played again; and who missed our own talk.
//!
//! It is in memory only, and nothing of it ever leaves the device unless its speaker says it again.

mod missed;
mod reach;
mod receipts;
mod unplayed;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use muster_node::{BranchId, CallId, Context, DeviceId, FRAME_PERIOD, Frame, Name, Time};
use muster_voice::Clip;

use self::missed::Debts;
pub(super) use self::reach::{LOOK, Lapse, Reach};
use super::{Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::ports::HostPort;
use crate::report::{ReplayState, Report, Somebody, TransmissionReport};

const KEPT_FOR: Duration = Duration::from_secs(15 * 60);
/// About 20 MB: a quarter of an hour in which four talk without a pause.
const MAX_FRAMES: usize = 180_000;
/// A silence this long ends a transmission, and so does this length.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST: Duration = Duration::from_secs(60);
/// How many of a call's latest are on the screens.
const MAX_SHOWN: usize = 30;
const NO_SOUND: &str = "this peer has no real sound: leave out --audio";

/// Those of all calls.
#[derive(Default)]
pub struct Transmissions {
    /// By number, which is the order of their beginnings.
    all: BTreeMap<u32, Transmission>,
    count: u32,
    frames: usize,
    /// Each speaker's last.
    last: BTreeMap<(CallId, DeviceId), u32>,
    urgent_at: Option<Time>,
    /// Those that the ears have been given, in order, each with the command that waits.
    replays: VecDeque<(u32, BranchId, Subscriber)>,
    debts: Debts,
    /// When each speaker was last told that it is not played.
    passed_over: BTreeMap<(CallId, DeviceId), Time>,
}

struct Transmission {
    call_id: CallId,
    speaker: DeviceId,
    time: Timestamp,
    began: Time,
    last: Time,
    is_urgent: bool,
    /// The numbers of its frames, from the first to the last.
    numbers: Range<u32>,
    /// Shared with whatever plays it.
    clip: Arc<Clip>,
    /// Only of our own.
    reach: Option<Reach>,
    /// The person has said it again, or will not.
    is_let_be: bool,
    /// How many have been reported to have missed it.
    told_of: usize,
}

impl Transmissions {
    /// Takes a frame that is played.
    pub fn hear(
        &mut self,
        (now, host): (Time, &dyn HostPort),
        branch_id: BranchId,
        speaker: DeviceId,
        frame: &Frame,
        is_urgent: bool,
    ) {
        self.urgent_at = self.urgent_at.max(is_urgent.then_some(now));
        self.keep((now, host), branch_id, speaker, frame).is_urgent |= is_urgent;
    }

    /// Whether an urgent voice is being played.
    pub fn hears_urgent(&self, now: Time) -> bool {
        self.urgent_at.is_some_and(|at| now - at < PAUSE)
    }

    pub fn replaying(&self, call_id: CallId) -> Option<u32> {
        self.replays
            .back()
            .filter(|(_, branch_id, _)| branch_id.call_id() == call_id)
            .map(|it| it.0)
    }

    pub fn latest(
        &self,
        branch_id: BranchId,
        me: DeviceId,
        name: &dyn Fn(&DeviceId, Option<&Name>) -> Somebody,
    ) -> Vec<TransmissionReport> {
        let latest = self.of(branch_id).rev().take(MAX_SHOWN);
        let mut reports =
            Vec::from_iter(latest.map(|(number, it)| it.report(number, branch_id, me, name)));
        reports.reverse();
        reports
    }

    fn of(&self, branch_id: BranchId) -> impl DoubleEndedIterator<Item = (u32, &Transmission)> {
        self.all
            .iter()
            .filter(move |(_, it)| it.call_id == branch_id.call_id())
            .map(|(at, it)| (*at, it))
    }

    fn keep(
        &mut self,
        (now, host): (Time, &dyn HostPort),
        branch_id: BranchId,
        speaker: DeviceId,
        frame: &Frame,
    ) -> &mut Transmission {
        while self.frames >= MAX_FRAMES {
            self.forget_oldest();
        }
        let call_id = branch_id.call_id();
        let last = self.last.entry((call_id, speaker)).or_default();
        if self.all.get(last).is_none_or(|it| it.is_over(now) || !it.clip.takes(frame)) {
            self.count += 1;
            *last = self.count;
        }
        let transmission = self.all.entry(*last).or_insert_with(|| Transmission {
            call_id,
            speaker,
            time: host.date(),
            began: now,
            last: now,
            is_urgent: false,
            numbers: frame.sequence..frame.sequence,
            clip: Arc::default(),
            reach: None,
            is_let_be: false,
            told_of: 0,
        });
        transmission.last = now;
        let Range { start, end } = transmission.numbers;
        transmission.numbers = start.min(frame.sequence)..end.max(frame.sequence.saturating_add(1));
        self.frames += usize::from(Arc::make_mut(&mut transmission.clip).add(frame));
        transmission
    }

    fn expire(&mut self, now: Time) {
        while self.all.first_key_value().is_some_and(|(_, it)| now - it.last >= KEPT_FOR) {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        let Some((number, oldest)) = self.all.pop_first() else { return };
        self.frames -= oldest.clip.frames();
        if self.last.get(&(oldest.call_id, oldest.speaker)) == Some(&number) {
            self.last.remove(&(oldest.call_id, oldest.speaker));
        }
    }
}

impl Transmission {
    fn is_over(&self, now: Time) -> bool {
        now - self.last > PAUSE || now - self.began > LONGEST
    }

    fn missed_by(&self) -> impl Iterator<Item = &DeviceId> {
        self.reach.iter().filter(|_| !self.is_let_be).flat_map(Reach::missed_by)
    }

    fn length(&self) -> Duration {
        self.last - self.began + FRAME_PERIOD
    }

    fn report(
        &self,
        number: u32,
        branch_id: BranchId,
        me: DeviceId,
        name: &dyn Fn(&DeviceId, Option<&Name>) -> Somebody,
    ) -> TransmissionReport {
        let mut missed_by = Vec::from_iter(self.missed_by().map(|it| name(it, None)));
        crate::names::sort(&mut missed_by, |it| &it.name);
        TransmissionReport {
            number,
            who: name(&self.speaker, None),
            time: self.time,
            seconds: (self.length().as_millis() / 100) as f64 / 10.0,
            urgent: self.is_urgent,
            mine: self.speaker == me,
            missed_by,
            call: branch_id.to_string(),
        }
    }
}

impl Session {
    pub(super) fn list_transmissions(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        mut sink: Subscriber,
    ) -> Result<(), Failure> {
        self.sound.as_ref().ok_or(Reason::NotPossible.because(NO_SOUND))?;
        let mut transmissions = Vec::new();
        for branch_id in self.meant(cx, name)? {
            let numbers = self.transmissions.of(branch_id).map(|(number, _)| number);
            transmissions.extend(numbers.filter_map(|number| self.transmission(branch_id, number)));
        }
        transmissions.sort_by_key(|it| it.number);
        sink.send(Report::Transmissions { transmissions });
        Ok(())
    }

    /// Plays that transmission, or else the latest of somebody else's.
    pub(super) fn replay(
        &mut self,
        cx: &mut Context,
        name: Option<String>,
        number: Option<u32>,
        mut sink: Subscriber,
    ) -> Result<(), Failure> {
        let (branch_id, number, clip) =
            self.choose_clip(cx, name, number, |it| number.is_some() || it.reach.is_none())?;
        self.sound.iter().try_for_each(|sound| sound.check_output())?;
        self.sound.iter().for_each(|sound| sound.replay(Some(clip.clone())));
        self.tell_of_replay(branch_id, number, ReplayState::Playing, &mut sink);
        self.transmissions.replays.push_back((number, branch_id, sink));
        Ok(())
    }

    pub(super) fn stop_replay(&mut self) {
        let is_playing = !self.transmissions.replays.is_empty();
        self.sound.iter().filter(|_| is_playing).for_each(|sound| sound.replay(None));
    }

    /// The ears are done with the oldest replay that they were given.
    pub fn end_replay(&mut self, is_whole: bool) {
        let outcome = match is_whole {
            true => self.sound.iter().try_for_each(|sound| sound.check_output()),
            false => Err(Reason::NotPossible.because("the replay was interrupted")),
        };
        let state = if outcome.is_ok() { ReplayState::Played } else { ReplayState::Interrupted };
        if let Some((number, branch_id, mut sink)) = self.transmissions.replays.pop_front() {
            self.tell_of_replay(branch_id, number, state, &mut sink);
            outcome.unwrap_or_else(|failure| _ = sink.send(Report::Error(failure)));
        }
    }

    fn tell_of_replay(
        &mut self,
        branch_id: BranchId,
        number: u32,
        state: ReplayState,
        sink: &mut Subscriber,
    ) {
        if let Some(transmission) = self.transmission(branch_id, number) {
            let report = Arc::new(Report::Replay { state, transmission });
            sink.send(report.clone());
            self.audience.announce(report);
        }
    }

    fn transmission(&self, branch_id: BranchId, number: u32) -> Option<TransmissionReport> {
        let name = |device: &DeviceId, said: Option<&Name>| {
            self.somebody(branch_id.call_id(), device, said)
        };
        Some(self.transmissions.all.get(&number)?.report(number, branch_id, self.device, &name))
    }

    /// The transmission of this number, or else the latest, of those that `fit`.
    fn choose_clip(
        &self,
        cx: &mut Context,
        name: Option<String>,
        number: Option<u32>,
        fits: impl Fn(&Transmission) -> bool,
    ) -> Result<(BranchId, u32, Arc<Clip>), Failure> {
        self.sound.as_ref().ok_or(Reason::NotPossible.because(NO_SOUND))?;
        let calls = self.meant(cx, name)?.into_iter();
        let all = calls
            .flat_map(|branch_id| self.transmissions.of(branch_id).map(move |it| (branch_id, it)));
        let fitting =
            all.filter(|(_, (at, it))| number.is_none_or(|number| number == *at) && fits(it));
        let problem = "no such transmission is kept: they last 15 minutes";
        let (branch_id, (number, it)) =
            fitting.max_by_key(|(_, (at, _))| *at).ok_or(Reason::NotPossible.because(problem))?;
        Ok((branch_id, number, it.clip.clone()))
    }
}
