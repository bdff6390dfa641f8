//! Looking into the standard pipes on Linux and macOS.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::OutputState;

/// The bytes that already wait in standard input, and how old they may be, if that is known.
pub fn leftovers() -> io::Result<(usize, Option<Duration>)> {
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?).metadata()?;
    if !input.file_type().is_fifo() {
        return Ok((0, None));
    }
    // On Linux an unnamed pipe's time of access is when it was made or last read. A file system may keep any.
    let is_dated = cfg!(target_os = "linux") && std::fs::canonicalize("/proc/self/fd/0").is_err();
    let age = input.accessed()?.elapsed().ok().filter(|_| is_dated);
    Ok((rustix::io::ioctl_fionread(io::stdin())? as usize, age))
}

pub fn is_fifo(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.file_type().is_fifo())
}

pub fn is_input_a_file() -> bool {
    Path::new("/dev/stdin").is_file()
}

pub struct Output {
    file: File,
    is_pipe: bool,
}

impl Output {
    /// Standard output, and the way to write to it.
    pub fn open() -> io::Result<(Self, File)> {
        // Not through `Stdout`, which would split each block at a byte that looks like a line's end.
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (is_pipe, inlet) = (file.metadata()?.file_type().is_fifo(), file.try_clone()?);
        Ok((Self { file, is_pipe }, inlet))
    }

    pub fn look(&self) -> io::Result<OutputState> {
        // On anything else the same question counts something else, such as a file's length.
        let unread = if self.is_pipe { rustix::io::ioctl_fionread(&self.file)? } else { 0 };
        let mut output = [PollFd::new(&self.file, PollFlags::OUT)];
        let is_full = poll(&mut output, Some(&Timespec::default())) == Ok(0);
        let is_gone = output[0].revents().contains(PollFlags::ERR);
        Ok(OutputState { unread: unread as usize, is_full, is_gone })
    }
}
