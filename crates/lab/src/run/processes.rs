//! Starts, stops, kills and measures the peers' processes.
//!
//! Signals are sent at once. Whatever takes time (starting a process, waiting for its death,
//! working on its disk) goes to one of a few workers. A peer always has the same worker, so its
//! jobs run in order: its disk is touched only after it has died and before it starts again.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;

use super::WallClockShim;
use crate::record::PeerIndex;

const WORKERS: usize = 4;
/// Descriptors that the lab needs besides one for each peer.
const SPARE_FILES: u64 = 256;

type Job = Box<dyn FnOnce() -> Result<()> + Send>;

/// The processes of one host's peers. Dropping it kills them all and waits for them.
pub struct Processes {
    running: BTreeMap<PeerIndex, Arc<Mutex<Process>>>,
    workers: Vec<(Sender<Job>, JoinHandle<()>)>,
    failures: Receiver<anyhow::Error>,
    cpu_of_killed: Duration,
    shim: WallClockShim,
}

/// A process is signalled only while its `Child` is held, so its id cannot have been reused.
#[derive(Default)]
struct Process {
    /// `None` until the worker has started it, and again once it is killed.
    child: Option<Child>,
    stopped: bool,
    killed: bool,
}

impl Processes {
    /// Makes room for this many peers.
    pub fn new(peers: usize) -> Result<Self> {
        let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
        let needed = peers as u64 + SPARE_FILES;
        ensure!(most >= needed, "{peers} peers need {needed} open files; `ulimit -Hn` is {most}");
        setrlimit(Resource::RLIMIT_NOFILE, most, most)?;

        let shim = WallClockShim::new()?;
        let (failed, failures) = mpsc::channel();
        let worker = |_| {
            let (jobs, queue) = mpsc::channel::<Job>();
            let failed = failed.clone();
            let work = move || {
                for failure in queue.into_iter().filter_map(|job| job().err()) {
                    let _ = failed.send(failure);
                }
            };
            (jobs, thread::spawn(work))
        };
        let workers = (0..WORKERS).map(worker).collect();
        Ok(Self {
            running: BTreeMap::new(),
            workers,
            failures,
            cpu_of_killed: Duration::ZERO,
            shim,
        })
    }

    /// Starts `muster lab peer`, and returns the other end of its standard input, which can be
    /// written to at once.
    pub fn start(&mut self, peer: PeerIndex) -> Result<UnixStream> {
        self.kill(peer);
        let (ours, theirs) = UnixStream::pair().context("cannot make a control socket")?;
        ours.set_nonblocking(true)?;
        let mut command = muster_node::this_program()?;
        command.args(["lab", "peer"]);
        self.shim.give_to(&mut command);
        // In a group of its own it misses the terminal's Ctrl-C, and the kernel hangs it up if the
        // lab dies while it is stopped.
        command.process_group(0).stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        let process = Arc::<Mutex<Process>>::default();
        self.running.insert(peer, Arc::clone(&process));
        self.in_turn(peer, move || {
            if lock(&process).killed {
                return Ok(());
            }
            let child = command.spawn().with_context(|| format!("cannot start peer {peer}"))?;
            let mut process = lock(&process);
            process.child = Some(child);
            if process.killed {
                process.signal(Signal::SIGKILL);
            } else if process.stopped {
                process.signal(Signal::SIGSTOP);
            }
            Ok(())
        });
        Ok(ours)
    }

    /// SIGKILL, if the peer has a process.
    pub fn kill(&mut self, peer: PeerIndex) {
        let Some(process) = self.running.remove(&peer) else { return };
        {
            let mut process = lock(&process);
            self.cpu_of_killed += process.cpu().unwrap_or_default();
            process.killed = true;
            process.signal(Signal::SIGKILL);
        }
        self.in_turn(peer, move || {
            let child = lock(&process).child.take();
            child.map(|mut child| child.wait()).transpose()?;
            Ok(())
        });
    }

    /// SIGSTOP or SIGCONT.
    pub fn set_stopped(&mut self, peer: PeerIndex, stopped: bool) {
        if let Some(mut process) = self.running.get(&peer).map(|process| lock(process)) {
            process.stopped = stopped;
            process.signal(if stopped { Signal::SIGSTOP } else { Signal::SIGCONT });
        }
    }

    /// Runs `job` after all that was asked for this peer so far, and before all that follows.
    pub fn in_turn(&self, peer: PeerIndex, job: impl FnOnce() -> Result<()> + Send + 'static) {
        let (jobs, _) = &self.workers[peer % WORKERS];
        jobs.send(Box::new(job)).expect("workers outlive the run");
    }

    /// The error of a job that failed, if any did.
    pub fn check(&self) -> Result<()> {
        self.failures.try_recv().map_or(Ok(()), Err)
    }

    /// User and system time so far of every process, killed ones included.
    pub fn cpu(&self) -> Duration {
        let running = self.running.values().filter_map(|process| lock(process).cpu());
        self.cpu_of_killed + running.sum::<Duration>()
    }

    /// The proportional set size of each process, in kB.
    pub fn pss_kb(&self) -> Vec<u64> {
        self.running.values().filter_map(|process| lock(process).pss_kb()).collect()
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        while let Some((&peer, _)) = self.running.first_key_value() {
            self.kill(peer);
        }
        for (jobs, worker) in self.workers.drain(..) {
            drop(jobs);
            let _ = worker.join();
        }
    }
}

impl Process {
    fn pid(&self) -> Option<Pid> {
        self.child.as_ref().map(|child| Pid::from_raw(child.id() as i32))
    }

    fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            kill(pid, signal).expect("a child can be signalled until it is waited for");
        }
    }

    fn cpu(&self) -> Option<Duration> {
        Some(clock_getcpuclockid(self.pid()?).ok()?.now().ok()?.into())
    }

    fn pss_kb(&self) -> Option<u64> {
        let rollup = fs::read_to_string(format!("/proc/{}/smaps_rollup", self.pid()?)).ok()?;
        let line = rollup.lines().find_map(|line| line.strip_prefix("Pss:"))?;
        line.split_whitespace().next()?.parse().ok()
    }
}

fn lock(process: &Mutex<Process>) -> MutexGuard<'_, Process> {
    process.lock().expect("nothing panics while it holds a process")
}
