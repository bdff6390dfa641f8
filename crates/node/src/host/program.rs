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

/// Asks Linux to map the program's code in huge pages, which all its processes then share. A wake runs
/// through some 300 small ones, whose addresses the processor has forgotten since the last. It takes a
/// program that is linked with `-z max-page-size=2097152`. See journal/huge-pages.md.
pub fn gather_code() {
    // The first process to ask has the code copied, which takes a tenth of a second.
    #[cfg(target_os = "linux")]
    let _ = std::thread::Builder::new().name("muster-pages".into()).spawn(|| {
        /// Since Linux 6.1. The `libc` crate has it only for the GNU library.
        const MADV_COLLAPSE: i32 = 25;
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let Some(code) = mapping_of(&maps, gather_code as fn() as usize) else { return };
        #[allow(unsafe_code)]
        // SAFETY: this advice changes where pages lie, and neither their addresses nor what they hold.
        unsafe {
            nix::libc::madvise(code.start as _, code.len(), MADV_COLLAPSE);
        }
    });
}

#[cfg(target_os = "linux")]
fn mapping_of(maps: &str, address: usize) -> Option<std::ops::Range<usize>> {
    let range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(range).find(|it| it.contains(&address))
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
