//! This program as a process: its name, its memory, and starting it again.

use std::io;
use std::process::Command;

/// The build that is running, even if an update has since replaced or removed its file.
#[cfg(target_os = "linux")]
pub fn this_program() -> io::Result<Command> {
    let mut command = Command::new("/proc/self/exe");
    let name = std::env::args_os().next().unwrap_or_default();
    std::os::unix::process::CommandExt::arg0(&mut command, name);
    Ok(command)
}

/// The program at the path from which this one was started.
#[cfg(not(target_os = "linux"))]
pub fn this_program() -> io::Result<Command> {
    std::env::current_exe().map(Command::new)
}

/// Linux lists what [`this_program`] starts as `exe`. This gives it back the name that people look for.
pub fn keep_program_name() {
    let path = std::path::PathBuf::from(std::env::args_os().next().unwrap_or_default());
    if let Some(name) = path.file_name().filter(|_| cfg!(target_os = "linux")) {
        let _ = std::fs::write("/proc/self/comm", name.as_encoded_bytes());
    }
}

/// Has large buffers go back to the system once they are freed. The GNU library otherwise keeps as much as
/// the largest has ever needed, for each thread, and a member's memory doubles under churn.
pub fn give_back_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    // SAFETY: it takes two numbers. This is the library's own first threshold, which it then stops raising.
    unsafe {
        nix::libc::mallopt(nix::libc::M_MMAP_THRESHOLD, 128 * 1024);
    }
}

/// Has the pages of many small things that were just freed go back to the system too.
pub fn trim_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    // SAFETY: it takes one number, and touches only memory that is free.
    unsafe {
        nix::libc::malloc_trim(0);
    }
}
