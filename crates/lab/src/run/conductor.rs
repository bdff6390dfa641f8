//! The director, and what it takes to direct several hosts. It does no I/O, so the first host can
//! rebuild it after a power loss by giving it the same inputs again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{Sabotage, Time};
use serde::{Deserialize, Serialize};

use super::host::{HostReport, addressee};
use super::layout::Layout;
use super::link::Unacknowledged;
use crate::director::{Directive, Director, Stage};
use crate::orders::{Dispatch, News};
use crate::record::{Applied, Deed, DiskState, Log, PeerIndex};
use crate::scenario::{self, Scenario, StepTarget, TimedStep};

/// Inputs in; commands out, into an outbox for each host.
pub struct Conductor {
    /// The scenario's director.
    pub director: Director,
    /// What is known of each host, the first included.
    pub hosts: Vec<HostState>,
    layout: Layout,
    /// Each peer's latest life, and whether it should be running.
    lives: Vec<(u32, bool)>,
    /// The commands whose effect a host that lost power must be told again.
    lasting: Vec<Directive>,
    late: BTreeMap<(PeerIndex, Time), Time>,
    abandoned: bool,
}

/// One host, as the first sees it.
#[derive(Default)]
pub struct HostState {
    /// Its commands, each with the time at which it was given.
    pub outbox: Unacknowledged<(Time, Directive)>,
    /// How many of its reports have been taken.
    pub received: u64,
    /// Names the lab process that runs there.
    pub instance: Option<u64>,
    /// Since when it has been silent.
    pub lost: Option<Time>,
    /// The memory of its peers, once it has finished.
    pub pss_kb: Option<Vec<u64>>,
    cpu: Option<Duration>,
}

/// Everything that moves a run on.
#[derive(Debug, Serialize, Deserialize)]
pub enum Prompt {
    /// Time has passed.
    Tick,
    /// A host's next report.
    Report(usize, HostReport),
    /// A host has been silent since this time.
    Lost(usize, Time),
    /// A host is in touch.
    Met(Caller),
    /// The person has had enough.
    Interrupted,
}

/// Who has got in touch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Caller {
    /// Its place in the list of hosts.
    pub host: usize,
    /// Drawn afresh by each lab process.
    pub instance: u64,
    /// When the process before it was last known to run.
    pub last_alive: Time,
}

impl Conductor {
    /// Starts every peer.
    pub fn new(
        now: Time,
        scenario: Arc<Scenario>,
        layout: Layout,
        sabotage: Option<Sabotage>,
    ) -> Self {
        let mut conductor = Self {
            hosts: (0..layout.hosts()).map(|_| HostState::default()).collect(),
            lives: vec![(0, false); scenario.peers],
            director: Director::new(now, scenario, sabotage),
            layout,
            lasting: Vec::new(),
            late: BTreeMap::new(),
            abandoned: false,
        };
        conductor.post_commands(now);
        conductor
    }

    /// Takes an input.
    pub fn handle(&mut self, now: Time, input: Prompt) {
        match input {
            Prompt::Tick => self.director.handle_timeout(now),
            Prompt::Report(host, report) => self.take_report(now, host, report),
            Prompt::Lost(host, since) => {
                self.hosts[host].lost.get_or_insert(since);
                self.director.set_out_of_reach(now, &self.layout.peers_on(host).collect(), true);
            }
            Prompt::Met(arrival) => self.meet(now, arrival),
            Prompt::Interrupted => self.abandon(now),
        }
        self.post_commands(now);
    }

    /// Whether every host has been told to finish.
    pub fn is_over(&self) -> bool {
        self.abandoned || self.director.stage() == Stage::Finished
    }

    /// The log, with the costs and with each step at the time that it really took effect. A host
    /// that is still lost is taken to have lost power.
    pub fn finish(mut self, now: Time) -> Log {
        for host in 0..self.hosts.len() {
            if let HostState { lost: Some(since), pss_kb: None, .. } = self.hosts[host] {
                self.black_out(host, since, None);
            }
        }
        self.date_late_steps();
        let mut log = std::mem::take(self.director.log());
        log.steps.sort_by_key(|step| step.at);
        for moment in [&mut log.started, &mut log.ended, &mut log.finished] {
            *moment = if *moment == Time::default() { now } else { *moment };
        }
        let cpu: Option<Duration> = self.hosts.iter().map(|host| host.cpu).sum();
        log.cpu_us = cpu.map(|cpu| cpu.as_micros() as u64);
        log.pss_kb = self.hosts.into_iter().filter_map(|host| host.pss_kb).flatten().collect();
        log
    }

    fn take_report(&mut self, now: Time, host: usize, report: HostReport) {
        self.hosts[host].received += 1;
        match report {
            HostReport::Notice(peer, life, notice) => {
                // All that still matters of an earlier life is the views that it saw committed.
                if life == self.lives[peer].0
                    || matches!(notice, Dispatch::Call(_, News::Committed(_)))
                {
                    self.director.handle_notice(now, peer, notice);
                }
            }
            HostReport::Crashed(peer) => {
                self.abandon(now);
                self.director
                    .log()
                    .failures
                    .push(format!("the process of peer {peer} ended unasked"));
            }
            HostReport::Late(peer, given, done) => _ = self.late.insert((peer, given), done),
            HostReport::Cpu(cpu) => self.hosts[host].cpu = Some(cpu),
            HostReport::Radios(radios) => self.director.log().radios.extend(radios),
            HostReport::Finished(pss_kb) => self.hosts[host].pss_kb = Some(pss_kb),
        }
    }

    fn abandon(&mut self, now: Time) {
        if !self.is_over() {
            self.abandoned = true;
            self.post(now, Directive::Stage(Stage::Finished));
        }
    }

    fn meet(&mut self, now: Time, Caller { host, instance, last_alive }: Caller) {
        let lost = self.hosts[host].lost.take();
        if self.hosts[host].instance.replace(instance).is_some_and(|before| before != instance) {
            self.hosts[host] = HostState { instance: Some(instance), ..HostState::default() };
            self.black_out(host, last_alive.max(lost.unwrap_or_default()), Some(now));
            for command in self.lasting.clone() {
                if addressee(&command).is_none_or(|peer| self.layout.host(peer) == host) {
                    self.hosts[host].outbox.push((now, command));
                }
            }
            let running = self.layout.peers_on(host).filter(|&peer| self.lives[peer].1);
            self.director.perform(now, restart(running.collect()));
        }
        if lost.is_some() {
            self.director.set_out_of_reach(now, &self.layout.peers_on(host).collect(), false);
        }
    }

    /// Logs a real power loss, and unsays what could not be done to the host's peers after it.
    fn black_out(&mut self, host: usize, at: Time, back: Option<Time>) {
        self.date_late_steps();
        let steps = &mut self.director.log().steps;
        let on_host =
            |deed: &Deed| subject(deed).is_some_and(|peer| self.layout.host(peer) == host);
        for step in steps.iter_mut().filter(|step| step.at > at && on_host(&step.deed)) {
            match (&step.deed, back) {
                // The director repeats the order once the peer is back.
                (Deed::Leave(..), Some(back)) => step.at = back + Duration::from_micros(1),
                (Deed::Cut(_) | Deed::Mend(_) | Deed::Move(_) | Deed::Disk { .. }, _) => {}
                _ => step.deed = Deed::Other,
            }
        }
        let blackout = |peer| Applied { at, due: at, deed: Deed::Blackout(peer) };
        steps.extend(self.layout.peers_on(host).map(blackout));
    }

    fn date_late_steps(&mut self) {
        let late = std::mem::take(&mut self.late);
        date_steps(&mut self.director.log().steps, &late);
    }

    fn post_commands(&mut self, now: Time) {
        while let Some(command) = self.director.poll_command() {
            match &command {
                Directive::Start(briefing, _) => self.lives[briefing.peer] = (briefing.life, true),
                Directive::Kill(peer) | Directive::PowerLoss(peer) => self.lives[*peer].1 = false,
                Directive::Move(_) | Directive::Clock(..) | Directive::Network(_) => {
                    self.lasting.push(command.clone());
                }
                _ => {}
            }
            self.post(now, command);
        }
    }

    fn post(&mut self, now: Time, command: Directive) {
        match addressee(&command) {
            Some(peer) => self.hosts[self.layout.host(peer)].outbox.push((now, command)),
            None => self.hosts.iter_mut().for_each(|host| host.outbox.push((now, command.clone()))),
        }
    }
}

/// Moves each step to the time that `late` gives for it. A join cannot overtake the leave before it.
fn date_steps(steps: &mut [Applied], late: &BTreeMap<(PeerIndex, Time), Time>) {
    let mut left = BTreeMap::new();
    for step in steps {
        let done = subject(&step.deed).and_then(|peer| late.get(&(peer, step.at)));
        step.at = *done.unwrap_or(&step.at);
        match step.deed {
            Deed::Leave(peer, call) => _ = left.insert((peer, call), step.at),
            Deed::Join(peer, call) => {
                step.at = step.at.max(left.remove(&(peer, call)).unwrap_or_default());
            }
            _ => {}
        }
    }
}

fn restart(peers: scenario::Peers) -> TimedStep {
    let deed = scenario::StepAction::Restart { disk: DiskState::Intact, only_dead: false };
    let (at, over, who) = (Duration::ZERO, Duration::ZERO, StepTarget::Peers(peers));
    TimedStep { line: 0, at, deed, call: None, who, over, when: None, until: None }
}

/// The peer whose own host must carry out the deed.
fn subject(deed: &Deed) -> Option<PeerIndex> {
    use Deed::*;
    deed.peer()
        .filter(|_| !matches!(deed, Found(..) | Join(..) | Intrude(..) | Expel(..) | Blackout(_)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_stays_behind_a_leave_that_a_cut_held_up() {
        let at = Time::from_micros;
        let step = |time, deed| Applied { at: at(time), due: at(time), deed };
        let mut steps =
            [step(1, Deed::Leave(7, 0)), step(2, Deed::Join(7, 0)), step(3, Deed::Join(8, 0))];
        date_steps(&mut steps, &[((7, at(1)), at(9))].into());
        assert_eq!(steps.map(|step| step.at), [at(9), at(9), at(3)]);
    }
}
