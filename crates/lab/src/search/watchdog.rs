//! Plays each seed in a process of its own, so that a hang or a crash costs only that seed.
//!
//! The limit is on processor time, which a busy machine does not use up.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::Signal;

use super::SearchResults;
use crate::say::say;
use crate::sim::HUGE_PAGES;

/// A peer that spins may also fill the machine's memory.
const MOST_BYTES: u64 = 4 << 30;

/// Has another process play `seed`. It gets `flags`, and must call [`confine`].
pub fn play_apart(seed: u64, flags: &[String]) -> SearchResults {
    let unfinished = |kind, detail| SearchResults::of_unfinished(seed, kind, detail);
    let mut command = Command::new("/proc/self/exe");
    command.args(["lab", "search", "--confined", "--seed", &seed.to_string()]).args(flags);
    command.envs([HUGE_PAGES]);
    let output = match command.env("RAYON_NUM_THREADS", "1").env("RUST_BACKTRACE", "0").output() {
        Ok(output) => output,
        Err(error) => return unfinished("unchecked", format!("cannot start a process: {error}")),
    };
    if output.status.signal() == Some(Signal::SIGXCPU as i32) {
        return unfinished("hang", "the run used up its processor time".into());
    }
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| {
        let last_words = String::from_utf8_lossy(&output.stderr);
        let last_words: Vec<_> = last_words.trim().lines().take(2).collect();
        unfinished("crash", format!("{} ({})", last_words.join(" "), output.status))
    })
}

/// Plays `seed` for [`play_apart`], and is killed if that takes over `seconds` of processor time.
pub fn confine(
    seed: u64,
    play: impl FnOnce() -> SearchResults,
    seconds: u64,
) -> anyhow::Result<()> {
    let seconds = seconds * if super::scenario(seed).peers > super::invent::CROWD { 10 } else { 1 };
    setrlimit(Resource::RLIMIT_CORE, 0, 0)?;
    setrlimit(Resource::RLIMIT_DATA, MOST_BYTES, MOST_BYTES)?;
    setrlimit(Resource::RLIMIT_CPU, seconds, seconds + 1)?;
    say!("{}", serde_json::to_string(&play())?);
    Ok(())
}
