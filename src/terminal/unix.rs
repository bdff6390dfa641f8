//! A terminal on Linux and macOS: whose it is, its resizes, and its end.

use std::io::{self, IsTerminal};
use std::sync::atomic::Ordering;
use std::{env, thread};

use nix::sys::signal::{SigSet, Signal};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::getpgrp;
use rustix::termios::tcgetpgrp;

use super::RESIZED;

/// Whether a person is at this terminal. A background job that took it over would be stopped.
pub fn is_attended() -> bool {
    io::stdout().is_terminal()
        && env::var_os("TERM").is_some_and(|term| term != "dumb")
        && tcgetpgrp(io::stdin()).is_ok_and(|group| group == getpgrp())
}

/// Keeps resizes from crossterm, which leaves a key unread that comes together with one. Call it
/// before any other thread starts.
pub fn watch_size() {
    let resizes = SigSet::from(Signal::SIGWINCH);
    if resizes.thread_block().is_ok() {
        let _ = thread::Builder::new().spawn(move || {
            while resizes.wait().is_ok() {
                RESIZED.store(true, Ordering::SeqCst);
            }
        });
    }
}

pub fn is_hung_up() -> io::Result<bool> {
    let stdin = io::stdin();
    let mut input = [PollFd::new(&stdin, PollFlags::IN)];
    rustix::io::retry_on_intr(|| poll(&mut input, Some(&Timespec::default())))?;
    Ok(input[0].revents().contains(PollFlags::HUP))
}

/// crossterm reads the end of a closed window over and over. On a silent pipe it rests.
pub fn give_up_input() -> io::Result<()> {
    let (silent, kept_open) = io::pipe()?;
    std::mem::forget(kept_open);
    Ok(rustix::stdio::dup2_stdin(silent)?)
}
