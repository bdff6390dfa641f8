//! Parts of [`crate::Pressure`], under the names by which membership and media ask for them.

use std::time::Duration;

use muster_base::{Incarnation, Time};

use crate::{Jam, Links, Past};

impl Links {
    /// `cap.map(|cap| cap.rate)`
    pub fn uplink(&self) -> Option<u32> {
        self.common.uplink.last_pressure().cap.map(|cap| cap.rate)
    }

    /// `cap.filter(|cap| cap.measured).map(|cap| cap.rate)`
    pub fn measured_uplink(&self) -> Option<u32> {
        self.common.uplink.last_pressure().cap.filter(|cap| cap.measured).map(|cap| cap.rate)
    }

    /// `jam == Jam::Overloaded`
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.pressure(now).jam == Jam::Overloaded
    }

    /// `jam > Jam::Clear`
    pub fn is_congested(&self, now: Time) -> bool {
        self.pressure(now).jam > Jam::Clear
    }

    /// `wait.likely`
    pub fn crowding(&self, now: Time) -> Duration {
        self.pressure(now).wait.likely
    }

    /// `wait.proven`
    pub fn overload(&self, now: Time) -> Duration {
        self.pressure(now).wait.proven
    }

    /// `past > Past::Calm`
    pub fn has_queued(&self, now: Time) -> bool {
        self.pressure(now).past > Past::Calm
    }

    /// `filled`
    pub fn has_filled(&self, now: Time) -> bool {
        self.pressure(now).filled
    }

    /// `past == Past::Short`
    pub fn is_short(&self, now: Time) -> bool {
        self.pressure(now).past == Past::Short
    }

    /// `shared`
    pub fn shares_air(&self, now: Time) -> bool {
        self.pressure(now).shared
    }

    /// Whether `me` is our incarnation, and `cap.busy`.
    pub fn is_busy(&self, now: Time, me: &Incarnation) -> bool {
        *me == self.incarnation() && self.pressure(now).cap.is_some_and(|cap| cap.busy)
    }
}
