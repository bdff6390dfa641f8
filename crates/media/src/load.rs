//! What a talk asks of our uplink, and the cheapest shape that fits it.

use std::time::Duration;

use muster_link::Links;
use muster_membership::{Seats, View};

use crate::frame::{PER_SECOND, PERIOD};
use crate::packet::MAX_BUNDLE;
use crate::routes::MAX_FRAMES;
use crate::tree::copies_in_burst;

/// Whoever talks to a large call must leave room for its changes, and for a second talker. So a bundle
/// also grows by a frame when so many listeners get a packet of their own, and past [`MAX_FRAMES`].
const LISTENERS: [usize; 5] = [20, 40, 60, 66, 72];
/// The share of a capped uplink that routes are planned for, in percent. Repairs and votes come on top.
const PLANNED_SHARE: usize = 66;
/// A tree may take this much more, since each forwarder fewer makes all the others later.
const TREE_SHARE: usize = 6;
/// The bytes that IP, UDP and the link add to a packet.
pub const LINK_BYTES: usize = 57;
/// The bytes that IP, UDP, the link and a bundle add to its frames; that a signature and a set of
/// seats add; and that SFrame adds to a frame.
const PACKET_BYTES: usize = 62;
const SIGNED_BYTES: usize = 70;
const FRAME_BYTES: usize = 23;
/// What a tree must save, in seconds, for its signatures and for forwarders who die.
const TREE_RISK: f32 = 0.02;

/// What the call asks of our uplink.
#[derive(Clone, Copy)]
pub struct Load {
    /// The length of a frame.
    pub payload: usize,
    /// Ourselves included.
    pub talkers: usize,
    /// Those of them whose uplinks are capped, and who may therefore ask us to forward.
    pub capped_talkers: usize,
    /// In bits a second.
    pub uplink: Option<u32>,
    /// The wireless network has a standing queue.
    pub crowded: bool,
    /// A queue has made our frames smaller.
    pub squeezed: bool,
    /// Whose frames still come, if a crowd talks under a cap. Most of that is held sooner than the hub could say so.
    pub flowing: Option<Seats>,
}

/// How a bundle reaches those who need a packet each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    /// How many frames it holds.
    pub frames: usize,
    /// How many forwarders it takes, if any.
    pub width: Option<usize>,
    /// Whether it repeats the one before. Two hops lose twice as much, and a repair is mostly too late.
    pub repeats: bool,
}

impl Load {
    pub fn with_payload(self, payload: usize) -> Self {
        Self { payload, ..self }
    }

    /// The bits a second of one stream, with `frames` to a packet.
    fn stream(&self, frames: usize, signed: bool) -> usize {
        let bytes = PACKET_BYTES + usize::from(signed) * SIGNED_BYTES;
        (bytes + frames * (self.payload + FRAME_BYTES)) * 8 * PER_SECOND / frames
    }

    pub fn max_frames(&self, listeners: usize) -> usize {
        self.frames_in_packet().clamp(1, frames_for(listeners).max(MAX_FRAMES))
    }

    pub fn frames_in_packet(&self) -> usize {
        MAX_BUNDLE / (self.payload + FRAME_BYTES)
    }

    /// Whether our uplink carries the least that `listeners` need: a packet each, or two forwarders.
    pub fn fits(&self, listeners: usize) -> bool {
        let frames = self.max_frames(listeners);
        let least = (listeners * self.stream(frames, false)).min(2 * self.stream(frames, true));
        self.uplink.is_none_or(|uplink| least <= uplink as usize * PLANNED_SHARE / 100)
    }

    /// Whether a forwarder with an uplink like ours could not serve so many `listeners` by itself.
    pub fn is_deep(&self, listeners: usize, frames: usize) -> bool {
        let bytes = self.stream(frames, true) * frames / (8 * PER_SECOND);
        self.uplink.is_some_and(|it| listeners > copies_in_burst(bytes, it, Duration::ZERO))
    }

    /// How many talkers fit, if all their listeners have uplinks of this many bits a second.
    pub fn room(&self, uplink: u32, listeners: usize) -> usize {
        let (uplink, frames) = (uplink as usize, self.max_frames(listeners));
        match listeners * self.stream(frames, false) <= uplink {
            true => usize::MAX,
            false => (uplink * 48 / 100 / (self.stream(frames.min(3), true) / 2) + 3) / 2,
        }
    }

    /// The shape for `listeners` beside `streams` others, with `least` frames to a packet in a mesh,
    /// and in a tree too if we are `on_wireless`. There it is packets that cost.
    /// `hop` is what a forwarder adds, unless it would only use our own wireless network again.
    pub fn shape(
        &self,
        listeners: usize,
        streams: usize,
        (least, on_wireless): (usize, bool),
        hop: Option<Duration>,
    ) -> Shape {
        let most = self.max_frames(listeners);
        let mesh = |frames| Shape { frames, width: None, repeats: false };
        let Some(uplink) = self.uplink else {
            return mesh(self.frames_in_packet().clamp(1, least));
        };
        let budget = uplink as usize * PLANNED_SHARE / 100;
        let budget = budget.saturating_sub(streams * self.stream(2, true));
        let fits = |frames: &usize| listeners * self.stream(*frames, false) <= budget;
        let direct = (least.min(most)..=most).find(fits).map(|frames| {
            (wait(frames, listeners * self.stream(frames, false), uplink), mesh(frames))
        });
        let fewest = if on_wireless { least } else { 2 };
        let ample = hop.and_then(|hop| self.ample_tree(listeners, (uplink, budget), fewest, hop));
        match direct.into_iter().chain(ample).min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((_, shape)) => shape,
            None => {
                let (frames, width) =
                    self.thin_tree(listeners, (uplink, budget), fewest, hop.is_none());
                Shape { frames, width, repeats: false }
            }
        }
    }

    /// A mesh to a crowd would take up to 25 Mbit/s, so that gets a tree even with no cap in sight.
    pub fn crowd(&self, listeners: usize) -> Shape {
        let frames = (self.frames_in_packet() / 2).clamp(1, MAX_FRAMES - 1);
        Shape { frames, width: Some(listeners.isqrt()), repeats: self.frames_in_packet() > 1 }
    }

    /// A whole tree whose bundles all go twice, if that fits, and how long its last listener waits.
    /// The forwarders' uplinks are taken to be like ours, which carries a stream for each talker.
    fn ample_tree(
        &self,
        listeners: usize,
        (uplink, budget): (u32, usize),
        fewest: usize,
        hop: Duration,
    ) -> Option<(f32, Shape)> {
        let width = listeners.isqrt();
        let shapes =
            (fewest.max(2)..MAX_FRAMES).filter(|frames| 2 * frames <= self.frames_in_packet());
        let mut shapes = shapes.map(|frames| (frames, 2 * self.stream(2 * frames, true)));
        let (frames, stream) =
            shapes.find(|(_, stream)| width > 1 && (width + self.talkers) * stream <= budget)?;
        let onward = PERIOD.as_secs_f32() * (frames * width * stream) as f32 / uplink as f32;
        let wait = wait(frames, (width + self.talkers) * stream, uplink) + onward;
        Some((
            wait + hop.as_secs_f32() + TREE_RISK,
            Shape { frames, width: Some(width), repeats: true },
        ))
    }

    /// The frames to a packet where nothing fits well, and how many forwarders to use if that helps.
    fn thin_tree(
        &self,
        listeners: usize,
        (uplink, budget): (u32, usize),
        fewest: usize,
        on_one_wireless: bool,
    ) -> (usize, Option<usize>) {
        let most = self.max_frames(listeners);
        // So many packets make a wireless network look like a cap. A tree would only fill that further.
        let huge = on_one_wireless && frames_for(listeners) >= MAX_FRAMES;
        if huge && listeners * self.stream(most, false) <= uplink as usize {
            return (most, None);
        }
        // Talkers forward for each other only when too few others are left to do it.
        // Those beyond the room are about to be held.
        let talkers = self.talkers.min(self.room(uplink, listeners));
        let duties =
            if 2 * talkers > listeners { self.capped_talkers.clamp(1, talkers) - 1 } else { 0 };
        let budget = budget + uplink as usize * TREE_SHARE / 100;
        let tree = |frames: usize| {
            let stream = self.stream(frames, true);
            let affordable = (budget / stream).max((uplink as usize * 85 / 100 / stream).min(2));
            let width = affordable.saturating_sub(duties).max(affordable / 2);
            let width = width.clamp(1, listeners.isqrt().max(1));
            // In thousandths of a frame, if the forwarders' uplinks are like ours.
            let copies = width / 2 + listeners.div_ceil(width);
            let delay = frames * (1_000 + copies * stream * 1_000 / uplink as usize);
            (delay, frames, width)
        };
        let fewest = fewest.max(2 + usize::from(self.capped_talkers > 2)).min(most);
        let (_, frames, width) = (fewest..=most).map(tree).min().expect("one frame fits");
        let tree = (width + duties) * self.stream(frames, true);
        match tree < listeners * self.stream(most, false) && listeners > 2 {
            true => (frames, Some(width)),
            false => (most, None),
        }
    }
}

/// Whether an `uplink` has room for so many `bytes` in the time of so many `frames`.
pub fn carries(uplink: u32, bytes: usize, frames: usize) -> bool {
    bytes * 8 * PER_SECOND / frames.max(1) <= uplink as usize * PLANNED_SHARE / 100
}

/// What a second hop would add for `seats`. `None` if most share our wireless network.
pub fn hop_among(links: &Links, view: &View, seats: Seats) -> Option<Duration> {
    let near = seats.filter(view, |seat| links.is_near(&seat.incarnation));
    (2 * near.len() < seats.len()).then(|| links.usual_trip() / 2)
}

/// How long a bundle's first frame waits to leave, in seconds, where voice takes `used` of an `uplink`.
/// The fuller that is, the longer all else waits too.
fn wait(frames: usize, used: usize, uplink: u32) -> f32 {
    PERIOD.as_secs_f32() * frames as f32 / (1.0 - used as f32 / uplink as f32)
}

pub fn frames_for(listeners: usize) -> usize {
    1 + LISTENERS.iter().filter(|many| listeners >= **many).count()
}

#[cfg(test)]
mod tests {
    use muster_base::ms;

    use super::*;

    fn load(kbit: u32, talkers: usize) -> Load {
        let uplink = Some(kbit * 1_000);
        Load {
            payload: 80,
            talkers,
            capped_talkers: talkers,
            uplink,
            crowded: false,
            squeezed: false,
            flowing: None,
        }
    }

    fn shape(load: Load, listeners: usize, hop: Option<Duration>) -> Shape {
        load.shape(listeners, 0, (frames_for(listeners), hop.is_none()), hop)
    }

    #[test]
    fn one_who_talks_to_a_hundred_uses_a_tree_at_any_cap() {
        for kbit in (2_000..25_000).step_by(250) {
            let shape = shape(load(kbit, 1), 100, Some(ms(35)));
            assert!(shape.width.is_some() && shape.repeats, "{shape:?} at {kbit}");
        }
    }

    #[test]
    fn a_radio_that_passes_for_a_cap_gets_no_shorter_bundles_for_that() {
        for kbit in (500..6_000).step_by(100) {
            for hop in [None, Some(ms(35))] {
                let shape = load(kbit, 2).shape(59, 0, (MAX_FRAMES, true), hop);
                assert_eq!(shape.frames, MAX_FRAMES, "at {kbit}");
            }
        }
    }

    #[test]
    fn a_tree_is_no_use_on_one_radio_over_long_hops_or_where_all_talk() {
        assert_eq!(shape(load(10_000, 1), 100, None).width, None);
        assert_eq!(shape(load(10_000, 1), 100, Some(ms(300))).width, None);
        assert_eq!(shape(load(4_000, 60), 59, Some(ms(35))).width, None);
    }
}
