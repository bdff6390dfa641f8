//! Plays a scenario in either world: forms the calls, runs the steps and the churn, says who talks,
//! and waits for everything to settle. It has no process, socket or clock of its own.

mod cast;
mod channels;
mod churn;
mod deeds;
mod former;
mod invitations;
mod news;
mod rescue;
mod stages;
mod steps;
mod talk;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_node::{BranchId, Sabotage, Time};

use self::cast::Troupe;
use self::churn::Churner;
pub use self::stages::Stage;
use self::steps::DueSteps;
use crate::dice::{self, Dice};
use crate::network::NetworkChange;
use crate::orders::{Briefing, Chore, DiskSetting, Order};
use crate::record::{Applied, CallIndex, CallPlan, Deed, DiskState, Log, PeerIndex};
use crate::scenario::{self, Peers, Scenario};

/// Notices and time in, commands out. A world loops until [`Stage::Finished`]:
///
/// 1. Pass on each notice with [`Self::handle_notice`].
/// 2. Call [`Self::handle_timeout`] if the time of [`Self::poll_timeout`] has come.
/// 3. Carry out every [`Self::poll_command`], in order.
pub struct Director {
    scenario: Arc<Scenario>,
    sabotage: Option<Sabotage>,
    now: Time,
    /// When the thing that is being done now should have been done.
    due: Time,
    stage: Stage,
    /// See [`Scenario::is_paced`].
    paced: bool,
    /// When the run was last seen to get anywhere, for giving up.
    progress: Time,
    /// The longest that the run has had. A wait that began under it is allowed that much longer.
    worst_round_trip: Duration,
    cast: Troupe,
    script: DueSteps,
    churners: Vec<Churner>,
    /// The serial number keeps cues of one time in the order in which they were made.
    agenda: BTreeMap<(Time, u64), Cue>,
    cues_made: u64,
    dice: Dice,
    log: Log,
    commands: VecDeque<Directive>,
}

/// What the world must do.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum Directive {
    /// Start a life of a peer that is not running, at its last address, with this disk.
    Start(Briefing, DiskState),
    /// Pass on an order. A paused peer gets its orders when it resumes.
    Order(PeerIndex, Order),
    /// SIGKILL.
    Kill(PeerIndex),
    /// SIGKILL if it runs, and lose or tear what was not synced.
    PowerLoss(PeerIndex),
    /// Keep a copy of its disk.
    Snapshot(PeerIndex),
    /// Give a thief its snapshot, to use against the calls with these ids.
    Steal(Briefing, Vec<BranchId>),
    /// SIGSTOP.
    Pause(PeerIndex),
    /// SIGCONT.
    Resume(PeerIndex),
    /// Give it a new address, running or not.
    Move(PeerIndex),
    /// Change its disk. Later briefings say the same.
    Disk(PeerIndex, DiskSetting),
    /// Set its wall clock off by this many seconds.
    Clock(PeerIndex, f64),
    /// Change the network.
    Network(NetworkChange),
    /// The run has reached this stage.
    Stage(Stage),
}

/// Something to do at a set time.
#[derive(Debug)]
enum Cue {
    /// See whether the stage is over.
    Review,
    Found(CallIndex),
    Gather(CallIndex, PeerIndex),
    Step(usize),
    /// Some step's `until_s`.
    Expire,
    /// One peer's share of a step with `over_s`.
    Share(scenario::StepAction, Option<CallIndex>, PeerIndex),
    Churn(usize),
    /// The end of the absence that churn began at this time.
    Return(PeerIndex, Time),
    Ask(CallIndex, PeerIndex),
    /// See whether anybody who is cut off has lost the way.
    Strays,
    Expel(CallIndex, PeerIndex),
    /// Press again, until this time.
    Regroup(CallIndex, PeerIndex, Time),
    Talk(CallIndex),
    End,
    Finish,
}

impl Director {
    /// Starts every peer.
    pub fn new(now: Time, scenario: Arc<Scenario>, sabotage: Option<Sabotage>) -> Self {
        let mut dice = dice::new(scenario.seed, "director", 0);
        let cast = Troupe::new(&scenario, &mut dice);
        let plan = |call: &scenario::CallSpec| CallPlan {
            name: call.name.clone(),
            group: call.group.clone(),
            channel: call.channel,
            guests: call.guests.iter().flat_map(Peers::iter).collect(),
            late_ms: deeds::millis(call.media.late),
            muted_arrivals: call.media.arrivals == scenario::Arrivals::Listen,
            must_carry: call.media.must_carry,
        };
        let log = Log {
            devices: cast.peers.iter().map(|peer| peer.device).collect(),
            calls: scenario.calls.iter().map(plan).collect(),
            expect: scenario.expect.clone(),
            teams: scenario.teams(),
            ..Log::default()
        };
        let mut director = Self {
            sabotage,
            now,
            due: now,
            stage: Stage::Starting,
            paced: scenario.is_paced(),
            progress: now,
            worst_round_trip: Duration::ZERO,
            cast,
            script: DueSteps::default(),
            churners: Vec::new(),
            agenda: BTreeMap::new(),
            cues_made: 0,
            dice,
            log,
            commands: VecDeque::new(),
            scenario,
        };
        director.note_links(&Peers::all(director.scenario.peers));
        for peer in 0..director.scenario.peers {
            director.start(peer, DiskState::Intact);
        }
        director.cue(now, Cue::Review);
        director
    }

    /// Runs what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((due, _), cue) = entry.remove_entry();
            (self.now, self.due) = (now, due);
            self.run(cue);
            self.run_waiting_steps();
        }
    }

    /// When [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.agenda.keys().next().map(|&(due, _)| due)
    }

    /// The next thing to do.
    pub fn poll_command(&mut self) -> Option<Directive> {
        self.commands.pop_front()
    }

    /// How far the run has got.
    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// Who leads the newest committed view, if that peer is able to.
    pub fn leader(&self, call: CallIndex) -> Option<PeerIndex> {
        self.cast.leader(call)
    }

    /// The id under which `peer` was last in `call`.
    pub fn branch_id(&self, call: CallIndex, peer: PeerIndex) -> Option<BranchId> {
        self.cast.calls[call].members.get(&peer)?.id
    }

    /// Says that something outside the lab has taken these peers away, or given them back. While
    /// they are away, churn passes over them and nothing waits for them.
    pub fn set_out_of_reach(&mut self, now: Time, peers: &Peers, out: bool) {
        (self.now, self.due) = (now, now);
        for peer in peers.iter() {
            self.cast.peers[peer].out_of_reach = out;
            if out { self.went_away(peer) } else { self.came_back(peer) }
        }
        if !out {
            self.renew_recent_waits();
        }
    }

    /// What has been done so far. The world adds its costs, and any failure of its own.
    pub fn log(&mut self) -> &mut Log {
        &mut self.log
    }

    fn run(&mut self, cue: Cue) {
        match cue {
            Cue::Review => self.review_stage(),
            Cue::Found(call) => self.found(call),
            Cue::Gather(call, peer) => self.join(call, peer, None, false),
            Cue::Step(step) => self.begin_step(self.scenario.steps[step].clone()),
            Cue::Expire => self.expire_steps(),
            Cue::Share(deed, call, peer) => self.apply(&deed, call, peer),
            Cue::Churn(churner) => self.churn(churner),
            Cue::Return(peer, since) => self.end_absence(peer, since),
            Cue::Ask(call, peer) => self.ask_if_due(call, peer),
            Cue::Strays => self.help_strays(),
            Cue::Expel(call, peer) => self.propose_expulsion(call, peer),
            Cue::Regroup(call, peer, until) => self.press_regroup(call, peer, until),
            Cue::Talk(call) => self.review_talk(call),
            Cue::End => self.end(self.now),
            Cue::Finish => self.finish_if_settled(),
        }
    }

    fn cue(&mut self, at: Time, cue: Cue) {
        self.cues_made += 1;
        self.agenda.insert((at, self.cues_made), cue);
    }

    fn command(&mut self, command: Directive) {
        self.commands.push_back(command);
    }

    /// A peer that is not up is told what it needs once it is ready.
    fn order(&mut self, call: CallIndex, peer: PeerIndex, task: Chore) {
        if self.cast.peers[peer].is_up() {
            self.command(Directive::Order(peer, Order::Call(call, task)));
        }
    }

    fn note(&mut self, deed: Deed) {
        self.progress = self.now;
        self.log.steps.push(Applied { at: self.now, due: self.due, deed });
    }
}
