//! Requests to stop: Ctrl-C, a service manager's, and the closing of the window.

use std::io;

pub use self::system::{Stops, interrupt, uninterrupted};

#[cfg(unix)]
mod system {
    use nix::sys::signal::{SigSet, SigmaskHow};
    use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
    use signal_hook::iterator::Signals;

    use super::io;

    /// While one exists, a request does not end the process.
    pub struct Stops(Signals);

    impl Stops {
        /// With `window`, its closing is one too, unless the process was started as by `nohup`.
        pub fn watch(window: bool) -> io::Result<Self> {
            let closing = (window && is_heeded(SIGHUP)).then_some(SIGHUP);
            Signals::new([SIGINT, SIGTERM].into_iter().chain(closing)).map(Self)
        }

        pub fn wait_for_first(&mut self) {
            self.0.forever().next();
        }

        /// Returns the status to exit with.
        pub fn wait_for_second(&mut self) -> i32 {
            // A window that closes sends one itself and one through the shell.
            128 + self.0.forever().find(|signal| *signal != SIGHUP).unwrap_or(SIGINT)
        }
    }

    /// Does what Ctrl-C does.
    pub fn interrupt() -> io::Result<()> {
        signal_hook::low_level::raise(SIGINT)
    }

    /// A request takes effect after `work`, in a command that has no other thread to take it.
    pub fn uninterrupted(work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        let result = work();
        before.thread_set_mask()?;
        result
    }

    /// Only Linux tells.
    fn is_heeded(signal: i32) -> bool {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
        let ignored = ignored.and_then(|bits| u128::from_str_radix(bits.trim(), 16).ok());
        ignored.is_some_and(|bits| bits >> (signal - 1) & 1 == 0)
    }
}

#[cfg(windows)]
mod system {
    use std::sync::OnceLock;
    use std::sync::mpsc::{self, Receiver, Sender};

    use super::io;

    static REQUESTS: OnceLock<Sender<()>> = OnceLock::new();

    /// Once one exists, Ctrl-C does not end the process. A window that closes still does.
    pub struct Stops(Receiver<()>);

    impl Stops {
        pub fn watch(_window: bool) -> io::Result<Self> {
            let (sender, requests) = mpsc::channel();
            REQUESTS.get_or_init(|| sender);
            ctrlc::set_handler(|| drop(interrupt())).map_err(io::Error::other)?;
            Ok(Self(requests))
        }

        pub fn wait_for_first(&mut self) {
            let _ = self.0.recv();
        }

        /// Returns the status to exit with.
        pub fn wait_for_second(&mut self) -> i32 {
            self.wait_for_first();
            130
        }
    }

    /// Does what Ctrl-C does.
    pub fn interrupt() -> io::Result<()> {
        REQUESTS.get().and_then(|it| it.send(()).ok()).ok_or(io::ErrorKind::BrokenPipe.into())
    }

    /// Nothing holds Ctrl-C back here.
    pub fn uninterrupted(work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        work()
    }
}
