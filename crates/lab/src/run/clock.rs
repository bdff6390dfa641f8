//! The lab's clock, and a wall clock that is wrong.

use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};

use muster_node::Time;
use nix::libc;
use serde::{Deserialize, Serialize};

/// The time since the run began, which all its processes on all its hosts share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    /// What to add to this host's boot-time clock, in microseconds.
    offset: i64,
}

impl Clock {
    /// The clock that shows `time` when this host's shows `host`.
    pub fn showing(time: Time, host: Time) -> Self {
        Self { offset: time.as_micros() as i64 - host.as_micros() as i64 }
    }

    /// What it shows.
    pub fn now(self) -> Time {
        self.at(muster_node::now())
    }

    /// What it shows when this host's shows `host`.
    pub fn at(self, host: Time) -> Time {
        Time::from_micros(host.as_micros().saturating_add_signed(self.offset))
    }
}

static WALL_OFFSET_S: AtomicI64 = AtomicI64::new(0);

/// Sets this process's wall clock off, for the program and the libraries built into it.
pub fn offset_wall_clock(seconds: f64) {
    WALL_OFFSET_S.store(seconds.round() as i64, Ordering::Relaxed);
}

/// Stands in front of the C library's function, as `faketime` does. The kernel has no wall clock
/// for one process alone, even for root.
///
/// # Safety
/// `time` must be valid for writing, as for the original.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
    type Original = unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> c_int;
    static ORIGINAL: OnceLock<Original> = OnceLock::new();
    // SAFETY: the next definition of this name is the C library's, which has this signature, and
    // it has filled in `time` if it returns zero.
    unsafe {
        let original = ORIGINAL.get_or_init(|| {
            let found = libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr());
            transmute::<*mut c_void, Option<Original>>(found).expect("a shared C library")
        });
        let status = original(clock, time);
        if status == 0 && matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE) {
            (*time).tv_sec += WALL_OFFSET_S.load(Ordering::Relaxed) as libc::time_t;
        }
        status
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn the_offset_moves_the_wall_clock_and_no_other() {
        let (wall, boot) = (SystemTime::now(), muster_node::now());
        offset_wall_clock(-86_400.0);
        let behind = wall.duration_since(SystemTime::now());
        offset_wall_clock(0.0);
        assert!((86_000..=86_400).contains(&behind.unwrap().as_secs()));
        assert!(muster_node::now() >= boot);
    }
}
