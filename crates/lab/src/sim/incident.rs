//! A simulated call that a test steers by hand, so that it reads like the incident it replays.
//!
//! Peers are named as in scenarios: `"3"`, `"0-9,20"`, `"leader"` or `"last"`. Set
//! `MUSTER_TIMELINE` to `views`, `peers` or `packets` to see what happens.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use muster_node::{Action, CallId, CallStatus, DeviceId, Event, Peer, Time, Trace};

use super::host::Input;
use super::{Detail, Options, Sim, peer_at};
use crate::director::Stage;
use crate::record::PeerIndex;
use crate::report::Report;
use crate::scenario::{Peers, Scenario};

/// How long [`Incident::hears`] looks back.
const LATELY: Duration = Duration::from_millis(200);
/// Peers that a call of [`Incident::with_members`] can grow by.
const SPARE_PEERS: usize = 60;
const TICK: Duration = Duration::from_millis(1);

/// One call, already formed and audible.
///
/// # Panics
/// Every method panics where a test should fail.
pub struct Incident {
    sim: Sim,
    scenario: Scenario,
}

type Filter = Box<dyn FnMut(PeerIndex, PeerIndex, &[u8]) -> bool>;

/// A test's window on the run.
#[derive(Default)]
pub(super) struct Witness {
    heard: BTreeMap<(PeerIndex, DeviceId), Time>,
    events: Vec<(PeerIndex, Event)>,
    traces: Vec<(PeerIndex, Trace)>,
    drops: Option<Filter>,
}

impl Incident {
    /// Peers `0..members`, all talking, 10 ms apart. Peer 0 founded the call.
    pub fn with_members(members: usize) -> Self {
        let (peers, last) = (members + SPARE_PEERS, members - 1);
        Self::from_scenario(&format!(
            "peers = {peers}\nnetwork.delay_ms = 10\ncall = [{{ name = 'call', members = '0-{last}' }}]"
        ))
    }

    /// Forms the calls of a scenario that has no `duration_s`. Questions are about its first call.
    pub fn from_scenario(text: &str) -> Self {
        let scenario = Scenario::parse(&format!("duration_s = 2e6\n{text}"), None).unwrap();
        let detail = std::env::var("MUSTER_TIMELINE").ok();
        let timeline = detail.map(|detail| Detail::from_str(&detail, true).unwrap());
        let mut sim = Sim::new(scenario.clone(), Options { timeline, sabotage: None });
        sim.witness = Some(Witness::default());
        while sim.director.stage() < Stage::Playing && sim.step(None) {}
        assert_eq!(sim.director.log().failures, [""; 0]);
        Self { sim, scenario }
    }

    /// Runs a `[[step]]` now. Its keys are given as in an inline table, without `at_s`:
    /// `do = 'kill', who = 'leader', when = 'chosen'`.
    pub fn step(&mut self, keys: &str) -> &mut Self {
        let step = self.scenario.parse_step(keys).unwrap();
        self.sim.director.perform(self.sim.now, step);
        self.sim.obey_director();
        self
    }

    /// Runs a step that needs no keys but `do` and `who`, such as `join`, `kill` or `pause`.
    pub fn make(&mut self, who: &str, deed: &str) -> &mut Self {
        self.step(&format!("do = '{deed}', who = '{who}'"))
    }

    /// Restarts peers with an `intact`, `old` or `empty` disk.
    pub fn restart(&mut self, who: &str, disk: &str) -> &mut Self {
        self.step(&format!("do = 'restart', who = '{who}', disk = '{disk}'"))
    }

    /// Parts these sides.
    pub fn split(&mut self, sides: &[&str]) -> &mut Self {
        self.step(&format!("do = 'split', sides = {sides:?}"))
    }

    /// Ends the split.
    pub fn heal(&mut self) -> &mut Self {
        self.step("do = 'heal'")
    }

    /// From now on, loses each datagram for which `drops(sender, receiver, bytes)` holds. The checker
    /// is not told, so it may call the consequences a breach of `time` or `progress`.
    pub fn drop_datagrams(
        &mut self,
        drops: impl FnMut(PeerIndex, PeerIndex, &[u8]) -> bool + 'static,
    ) -> &mut Self {
        self.witness().drops = Some(Box::new(drops));
        self
    }

    /// Hands `receiver` a datagram that seems to come from `sender`'s address.
    pub fn inject(&mut self, sender: PeerIndex, receiver: PeerIndex, bytes: &[u8]) -> &mut Self {
        self.sim.give(receiver, Input::Datagram(self.sim.hosts[sender].address, bytes.to_vec()));
        self
    }

    /// Lets this many milliseconds pass.
    pub fn advance(&mut self, millis: u64) -> &mut Self {
        self.run_for(Duration::from_millis(millis));
        self
    }

    /// Lets time pass until `holds`, which must be within `millis`. Gives the time that it took.
    #[track_caller]
    pub fn within(&mut self, millis: u64, mut holds: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.sim.now;
        while !holds(self) {
            assert!(self.sim.now - start < Duration::from_millis(millis), "not within {millis} ms");
            self.run_for(TICK);
        }
        self.sim.now - start
    }

    /// Whether `listener` has played a frame of `speaker` in the last 200 ms.
    pub fn hears(&mut self, listener: PeerIndex, speaker: PeerIndex) -> bool {
        let (now, speaker) = (self.sim.now, self.device(speaker));
        self.witness().heard.get(&(listener, speaker)).is_some_and(|&heard| now - heard < LATELY)
    }

    /// Whether each of these peers hears every other.
    pub fn all_hear(&mut self, peers: &str) -> bool {
        let peers: Peers = peers.parse().unwrap();
        peers.iter().all(|a| peers.iter().all(|b| a == b || self.hears(a, b)))
    }

    /// Who leads, if anybody is able to.
    pub fn leader(&self) -> Option<PeerIndex> {
        self.sim.director.leader(0)
    }

    /// A peer's device.
    pub fn device(&mut self, peer: PeerIndex) -> DeviceId {
        self.sim.director.log().devices[peer]
    }

    /// The call as `peer` sees it, if it runs and is in it.
    pub fn status(&mut self, peer: PeerIndex) -> Option<CallStatus> {
        let id = self.sim.director.call_id(0, peer)?;
        let calls = self.sim.hosts[peer].peer()?.status(self.sim.now);
        calls.into_iter().find(|status| status.call == id)
    }

    /// The members of `peer`'s current view, in rising order. Empty if it has none.
    pub fn members(&mut self, peer: PeerIndex) -> Vec<PeerIndex> {
        let Some(view) = self.status(peer).and_then(|status| status.view) else {
            return Vec::new();
        };
        (0..self.scenario.peers)
            .filter(|&member| view.seat(&self.device(member)).is_some())
            .collect()
    }

    /// Gives a running peer a command behind the director's back.
    pub fn command<R>(
        &mut self,
        peer: PeerIndex,
        command: impl FnOnce(&mut Peer, Time, CallId) -> R,
    ) -> R {
        let id = self.sim.director.call_id(0, peer).expect("the peer is in the call");
        let result = command(self.sim.hosts[peer].peer().expect("the peer runs"), self.sim.now, id);
        self.sim.drain(peer);
        result
    }

    /// Every peer's events since the last time that this was asked, or since the start.
    pub fn take_events(&mut self) -> Vec<(PeerIndex, Event)> {
        std::mem::take(&mut self.witness().events)
    }

    /// The same for traces.
    pub fn take_traces(&mut self) -> Vec<(PeerIndex, Trace)> {
        std::mem::take(&mut self.witness().traces)
    }

    /// Waits for what is under way, and checks the whole run.
    pub fn report(mut self) -> Report {
        self.sim.director.end(self.sim.now);
        self.sim.run().check()
    }

    /// The same, and requires that every promise held.
    #[track_caller]
    pub fn finish(self) -> Report {
        let report = self.report();
        assert_eq!(report.exit_status(), 0, "{report}");
        report
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.sim.now + span;
        while self.sim.step(Some(end)) {}
        self.sim.now = end;
    }

    fn witness(&mut self) -> &mut Witness {
        self.sim.witness.get_or_insert_default()
    }
}

impl Witness {
    /// Sees every action of every peer, and says whether it is to be carried out.
    pub fn allows(&mut self, now: Time, peer: PeerIndex, action: &Action) -> bool {
        match action {
            Action::Send(transmit) => {
                let ends = self.drops.as_mut().zip(peer_at(transmit.to));
                return !ends.is_some_and(|(drops, to)| drops(peer, to, &transmit.bytes));
            }
            Action::Play(_, speaker, _) => _ = self.heard.insert((peer, *speaker), now),
            Action::Event(_, event) => self.events.push((peer, event.clone())),
            Action::Trace(_, trace) => self.traces.push((peer, trace.clone())),
            _ => {}
        }
        true
    }
}
