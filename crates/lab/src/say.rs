//! Printing for a reader that may go away, as `head` does. `println!` would panic.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};

/// Prints a line. With no reader the work goes on, for its files and its exit status.
macro_rules! say {
    ($($text:tt)*) => { $crate::say::to_stdout(format_args!($($text)*)) };
}

/// Prints a line to standard error, if that can be done.
macro_rules! remark {
    ($($text:tt)*) => { $crate::say::to_stderr(format_args!($($text)*)) };
}

pub(crate) use {remark, say};

pub(crate) fn to_stdout(line: Arguments) {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => {
            remark!("muster: cannot write to standard output: {error}");
            std::process::exit(2);
        }
        _ => {}
    }
}

pub(crate) fn to_stderr(line: Arguments) {
    // There is nowhere left to report that.
    let _ = writeln!(io::stderr(), "{line}");
}
