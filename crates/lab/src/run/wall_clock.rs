//! A wall clock that is wrong.
//!
//! The kernel has no wall clock for one process alone, even for root. So the lab has the loader put
//! `wall_clock.c` in front of the C library, in the processes that it starts and in no others.

use std::ffi::{OsString, c_void};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::process::{self, Command};
use std::{env, mem};

use nix::libc;
use nix::sys::memfd::{MFdFlags, memfd_create};

/// The library, as a file in memory. Keep it until the processes that are given it have started.
pub struct WallClockShim(File);

impl WallClockShim {
    /// Makes the file.
    pub fn new() -> io::Result<Self> {
        let mut file = File::from(memfd_create(c"muster-wall-clock", MFdFlags::MFD_CLOEXEC)?);
        file.write_all(include_bytes!(concat!(env!("OUT_DIR"), "/wall_clock.so")))?;
        Ok(Self(file))
    }

    /// Lets the process of `command` use [`offset_wall_clock`].
    pub fn give_to(&self, command: &mut Command) {
        let mut list =
            OsString::from(format!("/proc/{}/fd/{} ", process::id(), self.0.as_raw_fd()));
        list.extend(env::var_os("LD_PRELOAD"));
        command.env("LD_PRELOAD", list);
    }
}

/// Sets this process's wall clock off, for the program and every library in it. It fails, and
/// never does nothing, in a process that was given no [`WallClockShim`].
#[allow(unsafe_code)]
pub fn offset_wall_clock(seconds: f64) -> io::Result<()> {
    // SAFETY: only `wall_clock.c` defines this name, with this signature.
    let set = unsafe {
        let found = libc::dlsym(libc::RTLD_DEFAULT, c"muster_offset_wall_clock".as_ptr());
        mem::transmute::<*mut c_void, Option<extern "C" fn(i64)>>(found)
    };
    let set = set.ok_or(io::Error::other("this process's wall clock cannot be set off"))?;
    set(seconds.round() as i64);
    Ok(())
}
