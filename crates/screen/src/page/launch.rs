//! Opening the page in a browser, and seeing that it learns how the session ended.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::io::{self, Write};
use std::path::{self, Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{env, thread};

use muster_host::control;
use muster_host::lock;
use muster_node::files;

use super::Page;
use crate::REFRESH;

/// How long after its launch a browser is waited for, to tell it of a refusal.
const ARRIVAL: Duration = Duration::from_secs(8);
/// The same for an open page. A browser holds back a socket for up to 5 s after others have failed.
const RETURN: Duration = Duration::from_secs(8);
/// How long an exit waits for the open pages to take the last scene.
const FAREWELL: Duration = Duration::from_millis(200);

/// A browser that was asked to open the page.
pub struct Launch {
    opener: Child,
    at: Instant,
    file: PathBuf,
}

/// The program that opens pages. With no desktop, `xdg-open` would take over the terminal.
pub fn browser() -> Option<OsString> {
    let set = |name| env::var_os(name).filter(|value| !value.is_empty());
    set("BROWSER").or_else(|| match env::consts::OS {
        "windows" => Some("explorer".into()),
        "macos" => Some("open".into()),
        _ => set("WAYLAND_DISPLAY").or(set("DISPLAY")).map(|_| "xdg-open".into()),
    })
}

/// Every user can read a program's arguments, so the browser gets a private file that leads on.
pub fn start_browser(browser: &OsStr, home: &Path, address: &str) -> io::Result<(Child, PathBuf)> {
    let file = path::absolute(home)?.join(control::FOLDER).join("page.html");
    let lead = format!(
        "<!doctype html><title>Muster</title><meta http-equiv=refresh content=\"0;url={address}\">"
    );
    let mut written = files::open_or_create(&file)?;
    written.set_len(0).and_then(|()| written.write_all(lead.as_bytes()))?;
    drop(written);
    let mut command = Command::new(browser);
    command.arg(&file).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    // Ctrl-C is for the call, and must not close the person's browser.
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    Ok((command.spawn()?, file))
}

impl Page {
    pub fn launch(&self, browser: &OsStr, home: &Path) -> io::Result<()> {
        let (opener, file) = start_browser(browser, home, &self.address())?;
        *lock(&self.launch) = Some(Launch { opener, at: Instant::now(), file });
        Ok(())
    }

    /// Waits until the last scene has gone out. A joiner can be refused before its browser has
    /// started, so if there is `bad_news`, this waits for the browser too.
    pub fn linger(&self, bad_news: bool) {
        if let Some(mut launch) = lock(&self.launch).take() {
            while bad_news && !self.watched.load(Ordering::SeqCst) && launch.is_under_way() {
                thread::sleep(REFRESH);
            }
            // The home is free by now, so the file may be the next peer's.
            if fs::read_to_string(&launch.file).is_ok_and(|lead| lead.contains(&self.address())) {
                let _ = fs::remove_file(launch.file);
            }
        }
        // So it does for a page that may have outlived the last peer, and is still looking for this one.
        let may_come = || self.awaited_since.is_some_and(|since| since.elapsed() < RETURN);
        while bad_news && !self.watched.load(Ordering::SeqCst) && may_come() {
            thread::sleep(REFRESH);
        }
        let since = Instant::now();
        while self.watchers.load(Ordering::SeqCst) > 0 && since.elapsed() < FAREWELL {
            thread::sleep(REFRESH / 10);
        }
    }
}

impl Launch {
    fn is_under_way(&mut self) -> bool {
        let failed = matches!(self.opener.try_wait(), Ok(Some(status)) if !status.success());
        !failed && self.at.elapsed() < ARRIVAL
    }
}
