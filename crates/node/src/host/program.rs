//! Starting this program again.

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
