//! A simulated call that a test steers by hand, so that it reads like the incident it replays.
//!
//! Peers are named as in scenarios: `"3"`, `"0-9,20"`, `"leader"` or `"last"`. Set
//! `MUSTER_TIMELINE` to `views`, `peers` or `packets` to see what happens.

mod by_hand;
mod cards;
mod deputies;
mod listening;
mod session;
mod witness;

use std::time::Duration;

use clap::ValueEnum;
use muster_node::{BranchId, CallStatus, DeviceId, Disk, Event, Peer, Phase, Time, Trace};

pub(super) use self::witness::Onlooker;
use super::host::SimInput;
use super::{Detail, Options, Sim};
use crate::director::Stage;
use crate::record::PeerIndex;
use crate::report::RunReport;
use crate::scenario::Scenario;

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
    /// Present in a run [`Self::by_hand`]: the number of the next frame.
    next_frame: Option<u32>,
}

impl Incident {
    /// Peers `0..members`, all talking, 10 ms apart. Peer 0 founded the call.
    pub fn with_members(members: usize) -> Self {
        Self::with_settings(members, "")
    }

    /// The same, with more lines of a scenario, such as `network.mtu = 1280`.
    pub fn with_settings(members: usize, settings: &str) -> Self {
        Self::from_scenario(&one_call(members, settings))
    }

    /// The same, among peers who take a call of so many for full. One that really is would take minutes.
    pub fn full(members: usize, settings: &str) -> Self {
        Self::form(&one_call(members, settings), Some(members), None)
    }

    /// Forms the calls of a scenario that has no `duration_s`. Questions are about its first call.
    pub fn from_scenario(text: &str) -> Self {
        Self::form(text, None, None)
    }

    fn form(text: &str, seats: Option<usize>, options: Option<Options>) -> Self {
        let scenario = Scenario::parse(&format!("duration_s = 2e6\n{text}"), None).unwrap();
        let detail = std::env::var("MUSTER_TIMELINE").ok();
        let timeline = detail.map(|detail| Detail::from_str(&detail, true).unwrap());
        let mut sim = Sim::new(
            scenario.clone(),
            options.unwrap_or(Options { timeline, ..Options::default() }),
        );
        sim.hosts.iter_mut().for_each(|host| host.seats = seats);
        sim.witness = Some(Onlooker::default());
        while sim.director.stage() < Stage::Playing && sim.step(None) {}
        assert_eq!(sim.director.log().failures, [""; 0]);
        Self { sim, scenario, next_frame: None }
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

    /// Restarts peers with an `intact`, `old`, `empty` or `copied` disk.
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

    /// Ends [`Self::drop_datagrams`].
    pub fn drop_nothing(&mut self) -> &mut Self {
        self.witness().drops = None;
        self
    }

    /// Hands `receiver` a datagram that seems to come from `sender`'s address.
    pub fn inject(&mut self, sender: PeerIndex, receiver: PeerIndex, bytes: &[u8]) -> &mut Self {
        self.sim.give(receiver, SimInput::Datagram(self.sim.hosts[sender].address, bytes.to_vec()));
        self
    }

    /// Has thieves lie to `peer` about its present call even once it has left that. They spare newcomers.
    pub fn expose_to_thieves(&mut self, peer: PeerIndex) -> &mut Self {
        let view = self.status(peer).and_then(|it| it.view).expect("it is in a call");
        self.sim.thieves.once_held.push((peer, view));
        self
    }

    /// What has gone wrong with the peers' processes, such as a loop that does not end.
    pub fn failures(&self) -> Vec<String> {
        self.sim.hosts.iter().filter_map(|host| host.failure.clone()).collect()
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

    /// Who leads, if anybody is able to.
    pub fn leader(&self) -> Option<PeerIndex> {
        self.sim.director.leader(0)
    }

    /// Whether the lab's people have given a ticket to `peer`, which is still out.
    #[cfg(test)]
    pub(crate) fn is_handed_a_ticket(&self, peer: PeerIndex) -> bool {
        self.sim.director.has_handed_a_ticket(peer)
    }

    /// A peer's device.
    pub fn device(&mut self, peer: PeerIndex) -> DeviceId {
        let card = self.sim.hosts[peer].card.as_ref();
        card.map_or(self.sim.director.log().devices[peer], |card| card.identity().device())
    }

    /// The call as `peer` sees it, if it runs and is in it.
    pub fn status(&mut self, peer: PeerIndex) -> Option<CallStatus> {
        let id = self.branch_id(peer)?;
        let calls = self.sim.hosts[peer].peer()?.status(self.sim.now);
        calls.into_iter().find(|status| status.branch_id == id)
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
        command: impl FnOnce(&mut Peer, Time, BranchId) -> R,
    ) -> R {
        let id = self.branch_id(peer).expect("the peer is in the call");
        self.operate(peer, |peer, now| command(peer, now, id))
    }

    /// The same, for a command that needs no call.
    pub fn operate<R>(&mut self, peer: PeerIndex, command: impl FnOnce(&mut Peer, Time) -> R) -> R {
        let result = command(self.sim.hosts[peer].peer().expect("the peer runs"), self.sim.now);
        self.sim.drain(peer);
        result
    }

    /// The number of `peer`'s current view, or 0.
    pub fn view_number(&mut self, peer: PeerIndex) -> u32 {
        self.status(peer).and_then(|status| status.view).map_or(0, |view| view.number.0)
    }

    /// `peer`'s place in the call.
    pub fn phase(&mut self, peer: PeerIndex) -> Option<Phase> {
        self.status(peer).map(|status| status.phase)
    }

    /// Whether any of `peer`'s files holds these bytes.
    pub fn has_on_disk(&mut self, peer: PeerIndex, bytes: &[u8]) -> bool {
        let disk = self.sim.hosts[peer].disk();
        let mut files = disk.list().unwrap().into_iter().map(|name| disk.read(&name).unwrap());
        files.any(|file| file.windows(bytes.len()).any(|part| part == bytes))
    }

    /// The most bytes that any peer's record of a call has held.
    pub fn largest_record(&mut self) -> usize {
        self.witness().largest_record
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
    pub fn report(mut self) -> RunReport {
        self.sim.director.end(self.sim.now);
        self.sim.run().check()
    }

    /// The same, and requires that every promise held.
    #[track_caller]
    pub fn finish(self) -> RunReport {
        let report = self.report();
        assert_eq!(report.exit_status(), 0, "{report}");
        report
    }

    fn branch_id(&mut self, peer: PeerIndex) -> Option<BranchId> {
        match self.next_frame {
            Some(_) => self.branch_ids(peer).first().copied(),
            None => self.sim.director.branch_id(0, peer),
        }
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.sim.now + span;
        self.speak_by_hand_until(end);
        self.run_until(end);
    }

    fn run_until(&mut self, end: Time) {
        while self.sim.step(Some(end)) {}
        self.sim.now = end;
    }

    fn witness(&mut self) -> &mut Onlooker {
        self.sim.witness.get_or_insert_default()
    }
}

fn one_call(members: usize, settings: &str) -> String {
    let (peers, last) = (members + SPARE_PEERS, members - 1);
    format!(
        "peers = {peers}\nnetwork.delay_ms = 10\n{settings}\n\
         call = [{{ name = 'call', members = '0-{last}' }}]"
    )
}
