//! Real `muster` processes on loopback, driven as a script would drive them.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use muster_node::{Authority, Home, Person};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::TempDir;

/// Only a test that has already failed waits this long.
pub const PATIENCE: Duration = Duration::from_secs(45);

/// A person and their home.
pub struct Device {
    pub name: &'static str,
    pub home: PathBuf,
    _folder: TempDir,
}

/// A `muster` process, killed when dropped.
pub struct Process {
    pub child: Child,
    events: Receiver<Value>,
    seen: Vec<Value>,
}

impl Device {
    pub fn new(name: &'static str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { name, home: folder.path().join("home"), _folder: folder }
    }

    /// One of the tests' organisation. Spaces part the channels.
    pub fn enrolled(name: &'static str, callsign: &str, channels: &str) -> Self {
        let (device, authority) = (Self::new(name), authority());
        let (name, callsign) = (name.parse().unwrap(), callsign.parse().unwrap());
        let channels = channels.split_whitespace().map(|one| one.parse().unwrap()).collect();
        Home::enrol(&device.home, &authority.card(&Person { name, callsign, channels }, 0))
            .unwrap();
        device
    }

    /// Starts `up`, and gives its address too.
    pub fn up(&self, options: &[&str]) -> (Process, String) {
        let mut process = self.start(&[&["up"], options].concat());
        let address = process.next("started")["listen"].as_str().unwrap().to_owned();
        (process, address)
    }

    /// A command on this home, without `--json`.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_muster"));
        command.args(args).arg("--home").arg(&self.home).stdin(Stdio::null());
        command
    }

    /// `call` or `join`, talking, on loopback.
    pub fn peer(&self, args: &[&str]) -> Command {
        let mut command = self.command(args);
        command.args(["--name", self.name, "--audio", "synthetic"]);
        if !args.contains(&"--listen") {
            command.args(["--listen", "127.0.0.1:0"]);
        }
        command
    }

    pub fn start(&self, args: &[&str]) -> Process {
        Process::spawn(self.peer(args))
    }

    /// Starts a call, and returns its ticket too.
    pub fn call(&self, options: &[&str]) -> (Process, String) {
        let mut process = self.start(&[&["call"], options].concat());
        let ticket = process.ticket();
        (process, ticket)
    }

    /// Joins, and waits for a seat.
    pub fn join(&self, ticket: &str) -> Process {
        let mut process = self.start(&["join", ticket]);
        process.next("view");
        process
    }

    /// Runs a command against the running peer.
    pub fn run(&self, args: &[&str]) -> Process {
        Process::spawn(self.command(args))
    }

    /// The last event of a command that must succeed.
    pub fn ask(&self, args: &[&str]) -> Value {
        let mut process = self.run(args);
        assert_eq!(process.exit(), 0, "{args:?}: {:#?}", process.seen);
        process.seen.pop().expect("every command prints something")
    }

    pub fn invite(&self, options: &[&str]) -> String {
        self.ask(&[&["invite"], options].concat())["ticket"].as_str().unwrap().to_owned()
    }

    /// For `ALSA_CONFIG_PATH`: a sound card that records silence and plays to nobody.
    pub fn null_sound_card(&self) -> PathBuf {
        let path = self.home.with_file_name("alsa.conf");
        std::fs::write(&path, "pcm.default { type null }\n").unwrap();
        path
    }

    /// What a command prints for people.
    pub fn words(&self, args: &[&str]) -> String {
        String::from_utf8(self.command(args).output().unwrap().stdout).unwrap()
    }
}

impl Process {
    pub fn spawn(mut command: Command) -> Self {
        command.arg("--json");
        let mut process = Self::unread(command);
        let lines = BufReader::new(process.child.stdout.take().unwrap()).lines();
        let (sender, events) = mpsc::channel();
        thread::spawn(move || {
            let parse = |line: String| serde_json::from_str(&line).expect("each line is JSON");
            lines.map_while(Result::ok).try_for_each(|line| sender.send(parse(line)))
        });
        process.events = events;
        process
    }

    /// Leaves standard output to the test.
    pub fn unread(mut command: Command) -> Self {
        Self::adopt(command.stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn adopt(child: Child) -> Self {
        Self { child, events: mpsc::channel().1, seen: Vec::new() }
    }

    /// Skips to the first event of this kind that passes `test`.
    pub fn until(&mut self, kind: &str, test: impl Fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let event = self.events.recv_timeout(left);
            let event = event.unwrap_or_else(|why| panic!("no {kind} ({why}): {}", self.history()));
            self.seen.push(event.clone());
            if event["event"] == kind && test(&event) {
                return event;
            }
        }
    }

    pub fn next(&mut self, kind: &str) -> Value {
        self.until(kind, |_| true)
    }

    pub fn ticket(&mut self) -> String {
        self.next("ticket")["ticket"].as_str().unwrap().to_owned()
    }

    pub fn view_of(&mut self, members: &[&str]) -> Value {
        self.until("view", |view| view["members"] == json!(members))
    }

    pub fn phase(&mut self, phase: &str) {
        self.until("phase", |event| event["phase"] == phase);
    }

    /// Waits for a second in which exactly these were heard.
    pub fn hears(&mut self, names: &[&str]) {
        self.until("hearing", |event| {
            let speakers = event["speakers"].as_array().unwrap().iter();
            speakers.filter(|one| one["recent"] != 0).map(|one| &one["name"]).eq(names)
        });
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id() as i32), signal).unwrap();
    }

    /// Waits for the exit status.
    pub fn exit(&mut self) -> i32 {
        let deadline = Instant::now() + PATIENCE;
        while self.child.try_wait().unwrap().is_none() {
            thread::sleep(Duration::from_millis(10));
            self.seen.extend(self.events.try_iter());
            assert!(Instant::now() < deadline, "still running: {}", self.history());
        }
        self.seen.extend(self.events.iter());
        self.child.wait().unwrap().code().expect("it exits by itself")
    }

    /// Checks the exit status and the reason, and returns the message.
    pub fn fails(&mut self, status: i32, reason: &str) -> String {
        assert_eq!(self.exit(), status, "{}", self.history());
        let error = self.seen.last().unwrap();
        assert_eq!((&error["event"], &error["reason"]), (&json!("error"), &json!(reason)));
        error["message"].as_str().unwrap().to_owned()
    }

    /// Whether an event of this kind has been read so far.
    pub fn printed(&self, kind: &str) -> bool {
        self.has_seen(|event| event["event"] == kind)
    }

    pub fn has_seen(&self, test: impl Fn(&Value) -> bool) -> bool {
        self.seen.iter().any(test)
    }

    pub fn history(&self) -> String {
        let mut events: Vec<_> = self.seen.iter().collect();
        events.dedup_by(|one, other| one["event"] == "hearing" && other["event"] == "hearing");
        events.iter().map(|event| format!("\n{event}")).collect()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// One of the C files here, built to stand before the C library.
pub struct Preload(TempDir);

impl Preload {
    pub fn of(name: &str) -> Self {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let source = format!("{}/tests/commands/{name}.c", env!("CARGO_MANIFEST_DIR"));
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", &source, "-ldl", "-o", "preload.so"]);
        assert!(compiler.current_dir(&folder).status().unwrap().success());
        Self(folder)
    }

    pub fn under(&self, mut command: Command) -> Command {
        command.env("LD_PRELOAD", self.0.path().join("preload.so"));
        command
    }
}

/// The tests' organisation.
pub fn authority() -> Authority {
    Authority::new("Relief".parse().unwrap(), &[1; 32])
}

/// People of one organisation: each one's name, callsign and channels.
pub fn enrolled<const N: usize>(roster: [(&'static str, &str, &str); N]) -> [Device; N] {
    roster.map(|(name, callsign, channels)| Device::enrolled(name, callsign, channels))
}

/// The office's list of these people, for a card with rights.
pub fn teams(roster: &[(&str, &str, &str)]) -> muster_node::Teams {
    let cards = Vec::from_iter(roster.iter().map(|(name, callsign, channels)| {
        let (name, callsign) = (name.parse().unwrap(), callsign.parse().unwrap());
        let channels = channels.split_terminator(',').map(|one| one.parse().unwrap()).collect();
        authority().card(&Person { name, callsign, channels }, 0)
    }));
    cards.iter().map(|it| &**it.credential()).collect()
}

/// A call of these devices, in which all have the last view.
pub fn call_of<const N: usize>(devices: &[Device; N]) -> [Process; N] {
    let (first, ticket) = devices[0].call(&[]);
    let mut processes = vec![first];
    processes.extend(devices[1..].iter().map(|device| device.join(&ticket)));
    let names = devices.each_ref().map(|device| device.name);
    processes[..N - 1].iter_mut().for_each(|process| drop(process.view_of(&names)));
    processes.try_into().ok().unwrap()
}

/// Waits until `look` finds something.
pub fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(50));
    }
}
