//! The first host, or the only one: it directs the run.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use muster_node::{Digest, Time};

use super::clock::Clock;
use super::conductor::{Caller, Conductor, Prompt};
use super::framed::{decode, encode, read_one};
use super::greeting::{self, Visitor};
use super::host::{Host, HostReport};
use super::link::HostConnection;
use super::records::{HostSummary, LastSign};
use super::{MEETING_LIMIT, Run, Sight, Watcher};
use crate::director::Stage;

/// Holds every input of the conductor, after the run's name and epoch.
const JOURNAL: &str = "lab-journal";

/// Plays the run to its end, and leaves no peer running.
pub fn play(run: &Run, watcher: &mut dyn Watcher) -> Result<HostSummary> {
    run.clear()?;
    let (epoch_unix_s, past) = if run.resume { recall(run)? } else { (unix_s(), Vec::new()) };
    let (pulse, last_alive) = LastSign::open(run.records.path())?;
    // After a power loss only the wall clock knows how long it lasted.
    let elapsed = Duration::try_from_secs_f64(unix_s() - epoch_unix_s).unwrap_or_default();
    let clock = Clock::showing(last_alive.max(Time::default() + elapsed), muster_node::now());
    let host = run.host(clock)?;

    let several = run.layout.hosts() > 1;
    let under_way = Arc::new(AtomicBool::new(run.resume));
    let door = match several {
        true => greeting::open(host.site(), run.name(), under_way.clone())?,
        false => mpsc::channel().1,
    };
    let visits = await_hosts(run, &door, watcher)?;
    under_way.store(true, Ordering::Relaxed);

    let began = past.first().map_or(clock.now(), |(began, _)| *began);
    let conductor = Conductor::new(began, run.scenario.clone(), run.layout.clone(), run.sabotage);
    let links = (0..run.layout.hosts()).map(|_| None).collect();
    let (gathered, shown) = Default::default();
    let mut first =
        First { conductor, host, clock, links, journal: None, gathered, shown, watcher };
    if several {
        let mut journal = encode(&(run.name(), epoch_unix_s));
        journal.extend(past.iter().flat_map(encode));
        let path = run.records.path().join(JOURNAL);
        fs::write(&path, journal)?;
        first.journal = Some(File::options().append(true).open(path)?);
    }
    match run.resume {
        true => first.catch_up(past, last_alive)?,
        false => first.handle_at(began, Prompt::Tick)?,
    }
    first.handle(Prompt::Met(run.arrival(last_alive)))?;
    visits.into_iter().try_for_each(|visit| first.admit(visit))?;

    let mut ended = None;
    loop {
        if let Err(interrupted) = run.interrupt.check() {
            first.handle(Prompt::Interrupted)?;
            first.turn()?;
            return Err(interrupted);
        }
        door.try_iter().try_for_each(|visit| first.admit(visit))?;
        first.turn()?;
        if several {
            pulse.beat(clock.now())?;
        }
        if first.conductor.is_over() {
            let waited = clock.now() - *ended.get_or_insert(clock.now());
            if first.has_all_records() || waited > MEETING_LIMIT {
                break;
            }
        }
    }
    let log = first.conductor.finish(clock.now());
    Ok(HostSummary { log, layout: run.layout.clone(), epoch_unix_s })
}

struct First<'a> {
    conductor: Conductor,
    host: Host,
    clock: Clock,
    /// By host. There is none to the first.
    links: Vec<Option<HostConnection>>,
    journal: Option<File>,
    /// The hosts that have handed in their records.
    gathered: BTreeSet<usize>,
    /// How many steps the watcher has seen, and which stage.
    shown: (usize, Option<Stage>),
    watcher: &'a mut dyn Watcher,
}

impl First<'_> {
    fn turn(&mut self) -> Result<()> {
        let due = self.conductor.director.poll_timeout().filter(|_| !self.conductor.is_over());
        self.host.wait(due)?;
        while let Some(report) = self.host.poll_report() {
            self.handle(Prompt::Report(0, report))?;
        }
        for host in 1..self.links.len() {
            self.listen_to(host)?;
        }
        if due.is_some_and(|due| due <= self.clock.now()) {
            self.handle(Prompt::Tick)?;
        }
        let now = self.clock.now();
        for (link, state) in self.links.iter_mut().zip(&self.conductor.hosts) {
            if let Some(link) = link {
                link.send(now, &state.outbox, state.received);
            }
        }
        self.watcher.see(now, self.conductor.director.log(), Sight::Time);
        Ok(())
    }

    fn listen_to(&mut self, host: usize) -> Result<()> {
        let Some(link) = &mut self.links[host] else { return Ok(()) };
        let (reports, open) =
            link.receive(self.clock.now(), &mut self.conductor.hosts[host].outbox);
        let heard_at = link.heard_at();
        reports.into_iter().try_for_each(|report| self.handle(Prompt::Report(host, report)))?;
        if !open {
            self.links[host] = None;
            if self.conductor.hosts[host].pss_kb.is_none() {
                self.handle(Prompt::Lost(host, heard_at))?;
            }
        }
        Ok(())
    }

    fn admit(&mut self, visit: Visitor) -> Result<()> {
        match visit {
            Visitor::Records(host) => _ = self.gathered.insert(host),
            Visitor::Link(arrival, stream) => {
                self.host.watch(&stream)?;
                self.links[arrival.host] = Some(HostConnection::new(stream, self.clock.now())?);
                self.handle(Prompt::Met(arrival))?;
            }
        }
        Ok(())
    }

    /// Rebuilds the conductor, and lets what fell due during the outage pass with no host in reach.
    fn catch_up(&mut self, past: Vec<(Time, Prompt)>, last_alive: Time) -> Result<()> {
        for (then, input) in past {
            self.conductor.handle(then, input);
        }
        ensure!(!self.conductor.is_over(), "that run is over: `muster lab check` checks it");
        self.shown = (self.conductor.director.log().steps.len(), None);
        for host in 0..self.links.len() {
            self.handle(Prompt::Lost(host, last_alive))?;
        }
        Ok(())
    }

    fn handle(&mut self, input: Prompt) -> Result<()> {
        self.handle_at(self.clock.now(), input)
    }

    fn handle_at(&mut self, now: Time, input: Prompt) -> Result<()> {
        if let Some(journal) = &mut self.journal {
            journal.write_all(&encode(&(now, &input)))?;
        }
        let sight = match &input {
            Prompt::Report(_, HostReport::Notice(peer, _, notice)) => {
                Some(Sight::Notice(*peer, notice))
            }
            Prompt::Lost(host, since) => Some(Sight::Lost(*host, *since)),
            Prompt::Met(Caller { host, .. }) => {
                self.conductor.hosts[*host].lost.map(|_| Sight::Back(*host))
            }
            _ => None,
        };
        if let Some(sight) = sight {
            self.watcher.see(now, self.conductor.director.log(), sight);
        }
        self.conductor.handle(now, input);
        // While it counts as lost, this host's outbox holds what its last process was to do.
        if let [own, ..] = &mut self.conductor.hosts[..]
            && own.lost.is_none()
        {
            while let Some((_, command)) = own.outbox.pop() {
                self.host.execute(command)?;
            }
        }

        let stage = self.conductor.director.stage();
        let log = self.conductor.director.log();
        let (steps, stage_before) =
            std::mem::replace(&mut self.shown, (log.steps.len(), Some(stage)));
        if stage_before != Some(stage) {
            self.watcher.see(now, log, Sight::Stage(stage));
        }
        if steps < log.steps.len() {
            self.watcher.see(now, log, Sight::Steps(&log.steps[steps..]));
        }
        Ok(())
    }

    fn has_all_records(&self) -> bool {
        self.conductor.hosts.iter().enumerate().all(|(host, state)| match state.pss_kb {
            Some(_) => host == 0 || self.gathered.contains(&host),
            None => state.lost.is_some(),
        })
    }
}

/// A resumed run goes on without the hosts that stay away.
fn await_hosts(
    run: &Run,
    door: &Receiver<Visitor>,
    watcher: &mut dyn Watcher,
) -> Result<Vec<Visitor>> {
    let mut missing: BTreeSet<_> = (1..run.layout.hosts()).collect();
    let mut visits = Vec::new();
    let limit = muster_node::now() + MEETING_LIMIT;
    if !missing.is_empty() {
        watcher.see(Time::default(), &Default::default(), Sight::Waiting);
    }
    while !missing.is_empty() && muster_node::now() < limit {
        run.interrupt.check()?;
        if let Ok(Visitor::Link(arrival, stream)) = door.recv_timeout(Duration::from_millis(100)) {
            missing.remove(&arrival.host);
            visits.retain(|old| !matches!(old, Visitor::Link(old, _) if old.host == arrival.host));
            visits.push(Visitor::Link(arrival, stream));
        }
    }
    ensure!(
        missing.is_empty() || run.resume,
        "hosts {missing:?} did not call in {MEETING_LIMIT:?}"
    );
    Ok(visits)
}

/// The epoch of the run that was cut short, and every input that it had.
fn recall(run: &Run) -> Result<(f64, Vec<(Time, Prompt)>)> {
    let path = run.records.path().join(JOURNAL);
    let journal =
        fs::read(&path).with_context(|| format!("no run to resume at {}", path.display()))?;
    let mut rest = &journal[..];
    let (name, epoch_unix_s): (Digest, f64) = read_one(&mut rest)?;
    ensure!(name == run.name(), "--resume needs the same scenario and options as before");
    Ok((epoch_unix_s, decode(&mut rest.to_vec()).context("the run's journal is damaged")?))
}

fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
