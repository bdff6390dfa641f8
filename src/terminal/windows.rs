//! A console on Windows, which has no background jobs, and ends the process when it is closed.

use std::io::{self, IsTerminal};

pub fn is_attended() -> bool {
    io::stdin().is_terminal()
        && io::stdout().is_terminal()
        && crossterm::ansi_support::supports_ansi()
}

/// Its resizes come among the keys.
pub fn watch_size() {}

pub fn is_hung_up() -> io::Result<bool> {
    Ok(false)
}

pub fn give_up_input() -> io::Result<()> {
    Ok(())
}
