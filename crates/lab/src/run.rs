//! Plays a scenario with one real process for each peer, on one machine or several.
//!
//! On each machine a [`host::Host`] starts, stops and kills the peers' processes. The first machine
//! also runs the director, and the others follow its commands over a [`link::Link`].

mod census;
mod clock;
mod conductor;
mod disk;
mod first;
mod follower;
mod framed;
mod greeting;
mod host;
mod layout;
mod link;
mod outside;
pub(crate) mod peer;
mod processes;
pub(crate) mod progress;
pub(crate) mod records;
mod relay;
mod wall_clock;
mod wire;

use std::net::{IpAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use muster_node::{Digest, Sabotage, Time};
use signal_hook::consts::{SIGINT, SIGTERM};

use self::clock::Clock;
use self::conductor::Caller;
use self::host::{Host, Site};
use self::layout::Layout;
use self::records::RECORDS;
use self::relay::Relay;
pub use self::wall_clock::{WallClockShim, offset_wall_clock};
use self::wire::Harm;
use crate::director::Stage;
use crate::orders::Dispatch;
use crate::out::{OutFolder, remove_report};
use crate::record::{Applied, Log, PeerIndex};
use crate::report::RunReport;
use crate::scenario::{Absence, Peers, Scenario, StepAction};

/// How long hosts wait for each other.
const MEETING_LIMIT: Duration = Duration::from_secs(60);

/// Where the peers run.
#[derive(Debug, Default, Args)]
pub struct Places {
    /// Keep the peers' homes here instead of under --out
    #[arg(long, value_name = "DIR")]
    homes: Option<PathBuf>,
    /// Span these machines, each of which runs this same command; the first directs
    #[arg(long, value_name = "A,B,..", value_delimiter = ',', requires = "host_index")]
    hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    host_index: Option<usize>,
    /// Each host's peers, such as 0-32/33-59; by default they are dealt in turn
    #[arg(long, value_name = "SET/SET/..", value_delimiter = '/', requires = "hosts")]
    #[arg(value_parser = peers_or_none)]
    place: Vec<Peers>,
    // Keeps the director from falling behind, as it did beside 100 to 250 peers. Off, because it
    // takes a host. Turn it on for a thousand peers or more. The gain was not measured by itself.
    // See journal/real-machines.md.
    /// Deal no peers to the first host: directing thousands takes a core of its own
    #[arg(long, requires = "hosts", conflicts_with = "place")]
    spare_first: bool,
    /// The first of the ports to use on each host
    #[arg(long, default_value_t = 6000, requires = "hosts")]
    port: u16,
    // Lets a run outlive a host's power loss. Off, because a new run has nothing to go back to.
    // Turn it on when such a host starts again. The gain was not measured. See
    // journal/lab-with-real-processes.md.
    /// Return to a run after this machine lost power
    #[arg(long, requires = "hosts")]
    resume: bool,
    // Shows what a heal costs real peers. Off, because counting slows them. Turn it on to judge a
    // change of what they do when they are late. See journal/counting-a-heal.md.
    /// Have this machine's peers count the work of a heal
    #[arg(long)]
    census: bool,
}

/// Follows a run as it happens.
pub(crate) trait Watcher {
    /// Takes one sight, with the log so far.
    fn see(&mut self, now: Time, log: &Log, sight: Sight);
}

/// What a [`Watcher`] is shown.
pub(crate) enum Sight<'a> {
    /// The run waits for its other hosts.
    Waiting,
    /// A stage begins.
    Stage(Stage),
    /// These steps have just been applied.
    Steps(&'a [Applied]),
    /// A peer says this.
    Notice(PeerIndex, &'a Dispatch),
    /// A host has been silent since this time.
    Lost(usize, Time),
    /// It is in touch again.
    Back(usize),
    /// A little time has passed.
    Time,
}

/// Plays `scenario`, and returns the report if this is the first host.
pub(crate) fn play(
    scenario: Scenario,
    sabotage: Option<Sabotage>,
    out: &Path,
    places: &Places,
    watcher: &mut dyn Watcher,
) -> Result<Option<RunReport>> {
    let layout = places.layout(&scenario)?;
    relay::check_places(&scenario, &layout)?;
    let records = OutFolder::new(&out.join(RECORDS))?;
    let homes = OutFolder::new(&places.homes.as_deref().unwrap_or(out).join("homes"))?;
    remove_report(out)?;
    let run = Run {
        scenario: Arc::new(scenario),
        sabotage,
        layout,
        index: places.host_index.unwrap_or_default(),
        resume: places.resume,
        census: places.census,
        records,
        homes,
        interrupt: Interrupt::catch()?,
    };
    if run.index > 0 {
        return follower::play(&run).map(|()| None);
    }
    first::play(&run, watcher)?.write(run.records.path())?;
    drop(run.interrupt);
    records::check_folders(&[out.to_owned()], None).map(Some)
}

/// One host's part in a run.
struct Run {
    scenario: Arc<Scenario>,
    sabotage: Option<Sabotage>,
    layout: Layout,
    index: usize,
    resume: bool,
    census: bool,
    records: OutFolder,
    homes: OutFolder,
    interrupt: Interrupt,
}

impl Run {
    /// Equal on hosts that play the same thing.
    fn name(&self) -> Digest {
        Digest::of("lab run", &(&*self.scenario, &self.layout, self.sabotage))
    }

    /// Removes an earlier run's files, unless this one resumes it.
    fn clear(&self) -> Result<()> {
        if self.resume { Ok(()) } else { self.records.clear().and_then(|()| self.homes.clear()) }
    }

    fn arrival(&self, last_alive: Time) -> Caller {
        let instance = u64::from_le_bytes(muster_node::fresh_random().bytes());
        Caller { host: self.index, instance, last_alive }
    }

    fn host(&self, clock: Clock) -> Result<Host> {
        let Scenario { seed, steps, churn, .. } = &*self.scenario;
        let sets_clocks = steps.iter().any(|step| matches!(step.deed, StepAction::Clock(_)));
        ensure!(
            !(sets_clocks && cfg!(target_feature = "crt-static")),
            "a static build cannot play a `clock` step with real processes"
        );
        let mut absences = churn.iter().flat_map(|churn| &churn.weights);
        let site = Site {
            seed: *seed,
            layout: self.layout.clone(),
            clock,
            harm: Harm::of(&self.scenario),
            loses_power: steps.iter().any(|step| step.deed == StepAction::PowerLoss)
                || absences.any(|(absence, _)| *absence == Absence::PowerLoss),
            census: self.census,
            records: self.records.path().to_owned(),
            homes: self.homes.path().to_owned(),
        };
        let relay = Relay::start(&self.scenario, &self.layout, self.index, clock)?;
        Host::new(site, self.layout.peers_on(self.index).count(), relay)
    }
}

impl Places {
    fn layout(&self, scenario: &Scenario) -> Result<Layout> {
        let moves = scenario.steps.iter().any(|step| step.deed == StepAction::Move);
        let Some(index) = self.host_index else { return Layout::loopback(scenario.peers, moves) };
        let count = self.hosts.len();
        ensure!(index < count, "--host-index counts from 0, and --hosts names only {count}");
        let hosts: Vec<_> = self.hosts.iter().map(|name| resolve(name)).collect::<Result<_>>()?;
        let kind = |ip: &IpAddr| (ip.is_loopback(), ip.is_ipv4());
        ensure!(
            hosts.iter().all(|ip| kind(ip) == kind(&hosts[0])),
            "the hosts' addresses {hosts:?} cannot all reach each other: give others in --hosts"
        );
        let layout = Layout::across(hosts, self.place.clone(), scenario.peers, moves, self.port)?;
        let layout = if self.spare_first { layout.sparing_first()? } else { layout };
        Ok(layout.keeping_together(scenario.radios.iter().map(|radio| &radio.members)))
    }
}

fn peers_or_none(text: &str) -> Result<Peers, String> {
    if text.trim().is_empty() { Ok(Peers::default()) } else { text.parse() }
}

/// IPv4 comes first, so that every host makes the same choice.
fn resolve(name: &str) -> Result<IpAddr> {
    let found = (name.trim(), 0).to_socket_addrs().ok().and_then(Iterator::min);
    found.map(|address| address.ip()).with_context(|| format!("there is no host {name:?}"))
}

/// While it exists, Ctrl-C and its like let the lab end its peers before it goes.
struct Interrupt {
    caught: Arc<AtomicBool>,
    released: Arc<AtomicBool>,
}

impl Interrupt {
    fn catch() -> Result<Self> {
        let interrupt = Self { caught: Arc::default(), released: Arc::default() };
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, interrupt.released.clone())?;
            signal_hook::flag::register(signal, interrupt.caught.clone())?;
        }
        Ok(interrupt)
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.caught.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }
}

impl Drop for Interrupt {
    fn drop(&mut self) {
        self.released.store(true, Ordering::Relaxed);
    }
}
