//! Who is being heard: counted from the frames that are really played.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{DeviceId, Time, View};

use super::floor::URGENT_LIMIT;
use crate::names::{label, labels, tag};
use crate::report::{LastSpoke, SpeakerReport};

/// How long after a frame its speaker counts as being played.
const LATELY: Duration = Duration::from_millis(500);

/// The speakers of one call.
#[derive(Default)]
pub struct SpeakerCounts {
    counts: BTreeMap<DeviceId, FrameCount>,
    urgent: BTreeMap<DeviceId, UrgentPress>,
    /// The latest speaker of those who have been forgotten.
    gone: Option<(DeviceId, FrameCount)>,
    /// The view that they were last named by.
    named_by: Option<Arc<View>>,
}

/// A speaker's last one.
struct UrgentPress {
    announced_at: Time,
    first_frame: u32,
    /// The highest number that has been played since.
    last_frame: Option<u32>,
    /// Whether it has just been announced again. That is another call's word of the same press if the
    /// numbers go on, and a new press if they start over, as they do after a restart.
    is_repeated: bool,
    is_cancelled: bool,
    /// Kept here, because whoever is in danger may well lose their seat next.
    cited: String,
}

struct FrameCount {
    /// Kept here, because a speaker may be out of the view by the time that it is reported.
    name: String,
    frames: u64,
    last_frame: Time,
    this_second: Second,
    last_second: Second,
}

#[derive(Clone, Copy, Default)]
struct Second {
    frames: u32,
    gap: Duration,
}

impl SpeakerCounts {
    pub fn knows(&self, speaker: &DeviceId) -> bool {
        self.counts.contains_key(speaker)
    }

    /// Returns whether the frame shows an urgent press to be new that looked like the last one.
    pub fn play(
        &mut self,
        now: Time,
        speaker: DeviceId,
        sequence: u32,
        view: Option<&View>,
    ) -> bool {
        let count = self.counts.entry(speaker).or_insert_with(|| FrameCount {
            name: view.map_or_else(|| tag("", speaker), |view| label(view, &speaker)),
            frames: 0,
            last_frame: now,
            this_second: Second::default(),
            last_second: Second::default(),
        });
        count.frames += 1;
        count.this_second.frames += 1;
        count.this_second.gap = count.this_second.gap.max(now - count.last_frame);
        count.last_frame = now;
        let Some(press) = self.urgent.get_mut(&speaker) else { return false };
        let is_new = std::mem::take(&mut press.is_repeated) && Some(sequence) <= press.last_frame;
        if is_new {
            (press.announced_at, press.last_frame) = (now, None);
        }
        press.last_frame = press.last_frame.max(Some(sequence));
        is_new
    }

    /// Takes word of an urgent press that began at frame `first`. Returns whether it is news.
    pub fn mark_urgent(&mut self, now: Time, speaker: DeviceId, first: u32, cited: String) -> bool {
        self.urgent.retain(|_, press| now < press.announced_at + 2 * URGENT_LIMIT);
        if let Some(known) = self.urgent.get_mut(&speaker).filter(|it| it.first_frame == first) {
            known.is_repeated = true;
            return false;
        }
        let press = UrgentPress {
            announced_at: now,
            first_frame: first,
            last_frame: None,
            is_repeated: false,
            is_cancelled: false,
            cited,
        };
        self.urgent.insert(speaker, press);
        true
    }

    /// The speaker has cancelled their alert. The mark goes with it, unless they still talk.
    pub fn unmark_urgent(&mut self, now: Time, speaker: &DeviceId) {
        if self.counts.get(speaker).is_none_or(|count| now >= count.last_frame + LATELY) {
            self.urgent.entry(*speaker).and_modify(|press| press.is_cancelled = true);
        }
    }

    /// Those who have lately made an urgent press. A short one must not be gone when people look.
    pub fn urgent(&self, now: Time) -> impl Iterator<Item = (DeviceId, &str)> {
        let recent = self
            .urgent
            .iter()
            .filter(move |it| !it.1.is_cancelled && now < it.1.announced_at + URGENT_LIMIT);
        recent.map(|(device, press)| (*device, press.cited.as_str()))
    }

    /// Starts the next second, and forgets those who are both gone and silent.
    pub fn turn(&mut self, view: &Arc<View>) {
        let is_renamed = self.named_by.replace(view.clone()).is_none_or(|it| it != *view);
        let all = || view.seats.iter().map(|seat| (&seat.device, &seat.name));
        let names = (is_renamed && !self.counts.is_empty()).then(|| labels(all()));
        let forgotten = self.counts.extract_if(.., |device, count| {
            count.last_second = std::mem::take(&mut count.this_second);
            let seat = view.index(device);
            if let Some((names, seat)) = names.as_ref().zip(seat) {
                count.name.clone_from(&names[usize::from(seat)]);
            }
            seat.is_none() && count.last_second.frames == 0
        });
        self.gone = forgotten.chain(self.gone.take()).max_by_key(|(_, count)| count.last_frame);
    }

    pub fn last_speaker(&self) -> Option<&DeviceId> {
        self.latest().map(|(device, _)| device)
    }

    fn latest(&self) -> Option<(&DeviceId, &FrameCount)> {
        let all = self.counts.iter().chain(self.gone.iter().map(|(device, count)| (device, count)));
        all.max_by_key(|(_, count)| count.last_frame)
    }

    pub fn last_spoke(&self, now: Time) -> Option<LastSpoke> {
        let (device, count) = self.latest()?;
        let (name, seconds_ago) = (count.name.clone(), (now - count.last_frame).as_secs());
        Some(LastSpoke {
            callsign: None,
            mark: None,
            name,
            device: device.to_string(),
            seconds_ago,
        })
    }

    pub fn plays(&self, now: Time, speaker: &DeviceId) -> bool {
        self.counts.get(speaker).is_some_and(|count| now < count.last_frame + LATELY)
    }

    pub fn playing(&self, now: Time) -> Vec<String> {
        self.counts.keys().filter(|it| self.plays(now, it)).map(ToString::to_string).collect()
    }

    pub fn speakers(&self) -> Vec<SpeakerReport> {
        let speaker = |(device, count): (&DeviceId, &FrameCount)| SpeakerReport {
            name: count.name.clone(),
            device: device.to_string(),
            frames: count.frames,
            recent: count.last_second.frames,
            gap_ms: count.last_second.gap.as_millis() as u64,
        };
        let mut speakers: Vec<_> = self.counts.iter().map(speaker).collect();
        speakers.sort_by(|a, b| a.name.cmp(&b.name));
        speakers
    }
}
