//! The system's clock that nobody sets, and that runs on through a sleep.

use crate::Time;

/// The time since boot, suspension included. It is the same in every process of a host.
#[cfg(unix)]
pub fn now() -> Time {
    use nix::time::{ClockId, clock_gettime};

    #[cfg(target_os = "linux")]
    const CLOCK: ClockId = ClockId::CLOCK_BOOTTIME;
    // Apple's counts sleep, where Linux's does not.
    #[cfg(not(target_os = "linux"))]
    const CLOCK: ClockId = ClockId::CLOCK_MONOTONIC;
    let time = clock_gettime(CLOCK).expect("the system has a clock that counts from its boot");
    Time::from_micros(std::time::Duration::from(time).as_micros() as u64)
}

/// The time since boot, suspension included. It is the same in every process of a host.
#[cfg(windows)]
#[allow(unsafe_code)]
pub fn now() -> Time {
    let mut ticks = 0;
    // SAFETY: it writes one number.
    unsafe {
        windows_sys::Win32::System::WindowsProgramming::QueryInterruptTimePrecise(&mut ticks)
    };
    Time::from_micros(ticks / 10)
}
