//! Answers that wait for our next bundle.
//!
//! Where both ends talk, each checks its stream and proves the other's address, and every answer would be a
//! datagram and a wake. So what nobody is in a hurry for *rides* on the audio that goes there anyway.
//! That takes no timer: a question comes again until it is answered, and then finds that the talk has stopped.

use std::time::Duration;

use muster_base::{Time, ms};

use super::{Common, FAR, Link, Path};
use crate::frame::Nonce;

/// An answer rides no later than this. Few bundles are further apart.
pub(super) const RIDE: Duration = ms(100);
/// A longer payload leaves no room for an echo.
pub(super) const LONGEST_MOUNT: usize = 1_100;

/// What waits, and since when.
#[derive(Default)]
pub(super) struct Riders {
    pub echo: Option<(Path, Nonce)>,
    pub pulse: bool,
    since: Time,
}

impl Link {
    /// Whether an answer along `path` may wait. If so, the caller adds it to the riders.
    pub(super) fn may_ride(&mut self, now: Time, path: Path, common: &Common) -> bool {
        if self.riders.echo.is_none() && !self.riders.pulse {
            self.riders.since = now;
        }
        now - self.riders.since < RIDE && self.has_audio_along(now, path, common)
    }

    /// The echo for a datagram that leaves along the route. That stands for a member's errand there too.
    pub(super) fn take_riding_echo(&mut self, route: Path) -> Option<Nonce> {
        let rider = self.riders.echo.take_if(|it| it.0 == route).map(|it| it.1);
        let may_ride = self.is_member() && !self.beats() && matches!(route, Path::Direct(_));
        let place = self.errands.iter().position(|it| it.0 == route && may_ride);
        place.and_then(|place| self.errands.remove(place).1).or(rider)
    }

    /// Whether we talk along `path`, which is direct, quick and wide, to a member.
    pub(super) fn has_audio_along(&self, now: Time, path: Path, common: &Common) -> bool {
        self.is_streaming(now)
            && self.is_member()
            && matches!(path, Path::Direct(_))
            && self.paths.route() == Some(path)
            && self.round_trip(common).mean <= FAR
            && common.is_wide(now)
    }

    /// Whether our stream's question can do with an answer that rides. Beside a known cut it cannot.
    pub(super) fn can_wait_for_ride(&self, now: Time, common: &Common) -> bool {
        common.bridge(now).is_none()
            && self.paths.route().is_some_and(|path| self.has_audio_along(now, path, common))
    }
}
