//! The handsets that a laptop carries. Each is a peer in a process of its own, with its own home,
//! port and page, so nothing that its browser can ask reaches the laptop or another handset.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use data_encoding::HEXLOWER;
use muster_handset::{Announcement, Root};
use muster_host::control::{DISK_PATIENCE, converse};
use muster_host::lock;
use muster_node::{Name, addresses, fresh_random, read_setting, save_setting};
use muster_screen::qr::{Medium, modules};
use muster_screen::{CERTIFICATE, is_paired};
use muster_session::failure::{Failure, Reason};
use muster_session::report::Report;
use muster_session::session::ControlRequest;
use serde_json::{Value, json};

use super::{END_ROLL_CALL, unsaved};
use crate::process::{NAME, UNNAMED};

/// The folder of their homes, and of the setting that holds the root.
const FOLDER: &str = "handsets";
const ROOT: &str = "root";
/// The setting of a handset's home that holds the name which it was given.
const LABEL: &str = "handset";
const MOST: usize = 24;
/// Why a handset is to hang up.
const STOPPED: u8 = b'\n';
const REMOVED: u8 = b'r';
/// Only in a handset's process.
static IS_REMOVED: AtomicBool = AtomicBool::new(false);
/// How long after a handset's process has ended it is started again.
const REST: Duration = Duration::from_millis(500);
/// How long one may take to start.
const STARTING: Duration = Duration::from_secs(10);
/// One that runs has stopped by then, whatever its disk does.
const STOPPING: Duration = DISK_PATIENCE.saturating_add(Duration::from_secs(2));
/// A laptop that stops must be done with them before it gives up on its own disk.
const STOPPING_ALL: Duration = DISK_PATIENCE.saturating_sub(Duration::from_secs(3));

/// What a laptop passes on to its handsets.
pub struct Carrying {
    pub holder: Name,
    pub listen: SocketAddr,
    pub via: Vec<String>,
    pub discovery: bool,
}

pub struct Handsets {
    folder: PathBuf,
    laptop: Arc<Carrying>,
    running: Mutex<BTreeMap<String, Handset>>,
    announcement: Mutex<Option<Announcement>>,
}

struct Handset {
    tether: Arc<Mutex<Tether>>,
    keeper: JoinHandle<()>,
}

/// A handset's process. A byte on its standard input has it hang up, and the end is the laptop's own crash.
#[derive(Default)]
struct Tether {
    peer: Option<Child>,
    is_cut: bool,
}

impl Handsets {
    /// Whether `home` has any.
    pub fn are_in(home: &Path) -> bool {
        let mut found = fs::read_dir(home.join(FOLDER)).into_iter().flatten().flatten();
        found.any(|it| matches!(read_setting(it.path(), LABEL), Ok(Some(_))))
    }

    /// Starts those that `home` has.
    pub fn start(home: &Path, laptop: Carrying) -> Self {
        let (folder, (running, announcement)) = (home.join(FOLDER), Default::default());
        let handsets = Self { folder, laptop: Arc::new(laptop), running, announcement };
        // One that does not parse may hold a root's own key, which must not stay.
        if matches!(read_setting(&handsets.folder, ROOT), Ok(Some(_))) {
            let _ = provide_root(&handsets.folder);
        }
        for found in fs::read_dir(&handsets.folder).into_iter().flatten().flatten() {
            if let (Ok(id), Ok(Some(_))) =
                (found.file_name().into_string(), read_setting(found.path(), LABEL))
            {
                handsets.run(&mut lock(&handsets.running), id);
            }
        }
        handsets
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.running).is_empty()
    }

    pub fn state(&self) -> Value {
        let mut all =
            Vec::from_iter(lock(&self.running).keys().map(|id| (self.name_of(id), id.clone())));
        all.sort();
        let row = |(name, id): (String, String)| json!({"paired": is_paired(&self.folder.join(&id)), "id": id, "name": name});
        all.into_iter().map(row).collect()
    }

    /// Whose it is now. That changes with each card and each shift's end.
    fn name_of(&self, id: &str) -> String {
        read_setting(self.folder.join(id), NAME).ok().flatten().unwrap_or(UNNAMED.into())
    }

    /// Returns its id.
    pub fn add(&self, name: &Name) -> Result<String, Failure> {
        let (mut running, id) =
            (lock(&self.running), HEXLOWER.encode(&fresh_random().bytes::<4>()));
        if running.len() >= MOST {
            return Err(
                Reason::NotPossible.because(format!("a laptop carries {MOST} handsets at most"))
            );
        }
        let save = || {
            provide_root(&self.folder)?;
            save_setting(self.folder.join(&id), NAME, name.as_str())?;
            save_setting(self.folder.join(&id), LABEL, name.as_str())
        };
        save().map_err(|error| unsaved(&self.folder, error))?;
        self.run(&mut running, id.clone());
        Ok(id)
    }

    /// What the page shows so that a browser can be paired.
    pub fn pair(&self, id: &str) -> Result<Value, Failure> {
        let name = lock(&self.running).get(id).map(|_| self.name_of(id)).ok_or_else(unknown)?;
        let (root, began, mut address) =
            (root_of(&self.folder.join(id))?, Instant::now(), String::new());
        while let Err(failure) = converse(&self.folder.join(id), &ControlRequest::Page, |report| {
            if let Report::Page { address: given } = report {
                address = given;
            }
            Ok(())
        }) {
            if failure.reason != Reason::NoPeer || began.elapsed() > STARTING {
                return Err(failure);
            }
            thread::sleep(Duration::from_millis(20));
        }
        let host = address.split('/').nth(2).unwrap_or_default();
        let code = |address: &str| {
            modules(address, Medium::Screen).map(|it| json!({"address": address, "modules": it}))
        };
        let (certificate, page) = (code(&format!("http://{host}{CERTIFICATE}"))?, code(&address)?);
        let fingerprint = root.fingerprint();
        Ok(
            json!({"pairing": {"id": id, "name": name, "certificate": certificate, "fingerprint": fingerprint, "page": page}}),
        )
    }

    /// What removing it would lose.
    pub fn loss(&self, id: &str) -> Option<String> {
        let name = lock(&self.running).get(id).map(|_| self.name_of(id))?;
        Some(match super::Loss::of_running(&self.folder.join(id)) {
            Ok(loss) => format!("The handset of {name} says: {}", loss.words()?),
            Err(_) => format!(
                "The handset of {name} does not answer, and may have an alert or texts that nobody else has."
            ),
        })
    }

    /// The same for a new pairing, which puts its person out of touch until they have scanned the code.
    pub fn loss_by_pairing(&self, id: &str) -> Option<String> {
        let name = lock(&self.running).get(id).map(|_| self.name_of(id))?;
        let in_use = || format!("The handset of {name} is paired, and may be in use.");
        is_paired(&self.folder.join(id)).then(|| self.loss(id).unwrap_or_else(in_use))
    }

    /// Has it hang up, and deletes its identity, its card and its log.
    pub fn remove(&self, id: &str) -> Result<(), Failure> {
        let handset = lock(&self.running).remove(id).ok_or_else(unknown)?;
        let _ = converse(&self.folder.join(id), &END_ROLL_CALL, |_| Ok(()));
        handset.hang_up(REMOVED);
        handset.end_by(Instant::now() + STOPPING);
        lock(&self.announcement).take_if(|_| self.is_empty());
        fs::remove_dir_all(self.folder.join(id)).map_err(|error| unsaved(&self.folder, error))
    }

    /// Has all hang up, and waits for that.
    pub fn stop(&self) {
        let running = std::mem::take(&mut *lock(&self.running));
        running.values().for_each(|it| it.hang_up(STOPPED));
        let deadline = Instant::now() + STOPPING_ALL;
        running.into_values().for_each(|handset| handset.end_by(deadline));
        lock(&self.announcement).take();
    }

    fn run(&self, running: &mut BTreeMap<String, Handset>, id: String) {
        let ip = self.laptop.listen.ip();
        if running.is_empty() && self.laptop.discovery && !ip.to_canonical().is_loopback() {
            *lock(&self.announcement) =
                root_in(&self.folder).and_then(|root| Announcement::start(root.name(), ip).ok());
        }
        let (home, laptop, tether) = (self.folder.join(&id), self.laptop.clone(), Arc::default());
        let held = Arc::clone(&tether);
        let keeper = thread::spawn(move || keep_running(&home, &laptop, &held));
        running.insert(id, Handset { tether, keeper });
    }
}

impl Handset {
    fn hang_up(&self, why: u8) {
        let mut tether = lock(&self.tether);
        tether.is_cut = true;
        let _ = tether
            .peer
            .as_mut()
            .and_then(|it| it.stdin.as_mut())
            .map(|input| input.write_all(&[why]));
    }

    /// Waits for one that has been told to hang up, and kills it if it hangs.
    fn end_by(self, deadline: Instant) {
        while !self.keeper.is_finished() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        if let Some(mut peer) = lock(&self.tether).peer.take() {
            let _ = peer.kill().and_then(|()| peer.wait());
        }
    }
}

fn keep_running(home: &Path, laptop: &Carrying, tether: &Mutex<Tether>) {
    loop {
        let mut held = lock(tether);
        if held.is_cut {
            return;
        }
        if let Ok(mut peer) = command(home, laptop).and_then(|mut it| it.spawn()) {
            let errors = peer.stderr.take();
            held.peer = Some(peer);
            drop(held);
            // They end with the process, and can be waited for without it.
            let _ = errors.map(|mut it| io::copy(&mut it, &mut io::sink()));
            let _ = lock(tether).peer.take().map(|mut it| it.wait());
        } else {
            drop(held);
        }
        if !lock(tether).is_cut {
            thread::sleep(REST);
        }
    }
}

fn command(home: &Path, laptop: &Carrying) -> io::Result<Command> {
    let mut command = muster_node::this_program()?;
    command.args(["up", "--json", "--home"]).arg(home);
    // After a shift it is nobody's, and least of all the laptop's user's.
    command.env_remove("USER").env_remove("USERNAME");
    command.arg(format!("--handset-of={}", laptop.holder));
    command.arg(format!("--listen={}", SocketAddr::new(laptop.listen.ip(), 0)));
    let own = addresses(laptop.listen).into_iter().take(1).map(|it| it.to_string());
    command.args(own.chain(laptop.via.iter().cloned()).map(|via| format!("--via={via}")));
    command.args((!laptop.discovery).then_some("--no-discovery"));
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    // Ctrl-C is the laptop's, which passes it on once.
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    #[cfg(windows)]
    std::os::windows::process::CommandExt::creation_flags(&mut command, 0x200);
    Ok(command)
}

/// In a handset's process: hangs up when the laptop does, and dies when it dies.
pub fn follow_laptop() {
    thread::spawn(|| {
        let Some(Ok(why)) = io::stdin().lock().bytes().next() else { process::exit(1) };
        IS_REMOVED.store(why == REMOVED, Ordering::SeqCst);
        crate::signals::interrupt()
    });
}

/// In a handset's process: what its page is told, if the laptop has removed it.
pub fn removal() -> Option<Failure> {
    let why = || Reason::NotPossible.because("the laptop has removed this handset");
    IS_REMOVED.load(Ordering::SeqCst).then(why)
}

/// The root of the laptop that has this handset's home.
pub fn root_of(handset: &Path) -> Result<Root, Failure> {
    let problem = "the laptop's certificate is damaged: add a handset, which makes a new one";
    handset.parent().and_then(root_in).ok_or(Reason::BadHome.because(problem))
}

fn provide_root(folder: &Path) -> io::Result<()> {
    match root_in(folder) {
        Some(_) => Ok(()),
        None => save_setting(folder, ROOT, &Root::new(&mut fresh_random())?.text()),
    }
}

fn root_in(folder: &Path) -> Option<Root> {
    Root::parse(&read_setting(folder, ROOT).ok()??)
}

fn unknown() -> Failure {
    Reason::NotPossible.because("this laptop has no such handset")
}
