//! Scenarios from seeds.
//!
//! Each seed uses only a few kinds of fault, so that over all seeds every kind is sometimes absent,
//! sometimes alone and sometimes piled on itself. Every scenario then puts all things right,
//! after which the checker demands progress. Some go on to a fault that lasts.

use std::fmt::{Arguments, Write};
use std::ops::Range;

use rand::RngExt;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::seq::IndexedRandom;

use super::faults::{ANYWHERE, BAD_DISKS, DUELS, Fault, STEADY, turnover};
use super::setting::{Setting, multicast_trouble, write_setting};
use super::{former, guests, lasting, leavers, notes, orders, sites};
use crate::dice::{self, Dice};
use crate::scenario::Peers;

/// Sizes of call, with their weights. Most calls are small, and a fifth have over ten members.
const SIZES: [(Range<usize>, u32); 5] =
    [(1..2, 25), (2..6, 595), (6..11, 180), (11..25, 130), (25..61, 70)];
/// Milliseconds between faults: within one ballot, within one takeover, and either side of a drop.
const GAPS: [(Range<u32>, u32); 5] =
    [(0..1, 15), (1..40, 20), (40..300, 30), (300..1_500, 22), (1_500..3_200, 13)];

/// Seeds below this, which CI plays, draw no lasting fault: each costs up to 90 s of simulated time.
const FIRST_LASTING_SEED: u64 = 1_000;

/// Seeds below this draw no copied home, so that they keep the scenarios for which they are known.
const FIRST_COPYING_SEED: u64 = 400_000_000;

/// Seeds below this draw no sites, deep queues or token buckets, so that builds can be compared on them.
const FIRST_FIELD_SEED: u64 = 1_000_000_000;

/// Seeds below this draw no alerts or texts, for the same reason.
const FIRST_NOTES_SEED: u64 = 10_000_000_000;

/// These all draw notes, and no others draw roll calls.
const ROLL_SEEDS: Range<u64> = 30_000_000_000_000..FIRST_GUEST_SEED;

/// These begin with a text beside somebody who hangs up.
const LEAVER_SEEDS: Range<u64> = 95_000_000_000_000..96_000_000_000_000;

/// Seeds below this draw no crowd, for the same reason. Of the rest, this share do, of these sizes.
const CROWDS: (u64, f64, Range<usize>) = (1_000_000_000_000, 0.004, CROWD + 1..CROWD + 33);
/// Seeds from this on, and no others, mix guests with card holders and revoke cards.
const FIRST_GUEST_SEED: u64 = 100_000_000_000_000;
/// These have guests too, and are all on a channel, to which orders are sent.
pub(super) const ORDER_SEEDS: Range<u64> = 7_000_000_000_000_000..8_000_000_000_000_000;

/// A call of more members shares out its work. Faults soon take one just above that back and forth.
pub(super) const CROWD: usize = 128;

/// A scenario in the making.
pub(super) struct Sketch {
    pub dice: Dice,
    /// Peers below this start in the call.
    pub members: usize,
    /// Peers below this take part. This one is the intruder.
    pub peers: usize,
    /// Milliseconds into the scenario.
    pub now: u32,
    /// The usual one-way delay, jitter and loss, as keys.
    pub usual_network: String,
    pub setting: Setting,
    /// Whether the main call is a channel, and its people have cards.
    pub channel: bool,
    /// Who has no card, if the others do.
    pub guests: Option<Peers>,
    /// Whether some of its bad disks are copied homes.
    pub copies: bool,
    /// Whether it is spread over sites, each behind a link of its own.
    pub on_sites: bool,
    /// Whether its queues hold up to 1.5 s.
    pub deep_queues: bool,
    /// Whether its uplinks are token buckets.
    pub buckets: bool,
    /// The time of the latest step.
    end: u32,
    text: String,
}

/// The scenario of `seed`, as TOML.
pub fn invent(seed: u64) -> String {
    let mut draft = Sketch::new(seed);
    let duels = dice::new(seed, "duels", 0).random_bool(0.15);
    let faults = draft.choose_faults(duels);
    draft.guests = (seed >= FIRST_GUEST_SEED).then(|| guests::choose(&mut draft));
    draft.write_calls();
    if draft.members >= 3 && dice::new(seed, "turnover", 0).random_bool(0.1) {
        turnover(&mut draft);
    }
    if draft.members >= 3 && dice::new(seed, "former", 0).random_bool(0.35) {
        let episodes = if draft.channel { former::ON_A_CHANNEL } else { former::ANY_CALL };
        draft.pick(episodes)(&mut draft);
    }
    if draft.members >= 3 && LEAVER_SEEDS.contains(&seed) {
        leavers::text_beside_a_leaver(&mut draft);
    }
    let episodes = draft.range(3..16);
    let lost_at = draft.guests.is_some().then(|| draft.range(0..episodes));
    for episode in 0..episodes {
        if lost_at == Some(episode) {
            guests::revocation(&mut draft);
            draft.now += draft.gap();
        } else if lost_at.is_some() && draft.chance(0.12) {
            draft.pick(guests::EPISODES)(&mut draft);
        }
        let fault = *faults.choose(&mut draft.dice).expect("some faults are chosen");
        fault(&mut draft);
        if draft.on_sites && draft.chance(0.25) {
            draft.pick(sites::EPISODES)(&mut draft);
        }
        if draft.chance(0.15) {
            multicast_trouble(&mut draft);
        }
        draft.now += draft.gap();
    }
    draft.put_right();
    if draft.chance(0.15) {
        // An absence that lasts, so that the checker can demand its drop.
        let who = draft.some(1);
        draft.step(1_000, format_args!("do = 'kill', who = '{who}'"));
    }
    if seed >= FIRST_LASTING_SEED && dice::new(seed, "lasting", 0).random_bool(0.15) {
        draft.now = draft.end + draft.range(1_000..6_000);
        draft.pick(lasting::EPISODES)(&mut draft);
    }
    let faults_end = draft.end;
    draft.dice = dice::new(seed, "notes", 0);
    if ROLL_SEEDS.contains(&seed) || seed >= FIRST_NOTES_SEED && draft.chance(0.5) {
        let until = draft.end;
        notes::scatter(&mut draft, until, ROLL_SEEDS.contains(&seed));
    }
    if ORDER_SEEDS.contains(&seed) {
        draft.dice = dice::new(seed, "orders", 0);
        let dispatchers = orders::scatter(&mut draft, faults_end);
        draft.text.insert_str(0, &format!("dispatchers = '{dispatchers}'\n"));
    }
    let Sketch { peers, end, text, .. } = draft;
    format!("seed = {seed}\nduration_s = {}\npeers = {}\n{text}", seconds(end + 100), peers + 1)
}

impl Sketch {
    fn new(seed: u64) -> Self {
        let mut dice = dice::new(seed, "invent", 0);
        let is_crowd = seed >= CROWDS.0 && dice::new(seed, "crowd", 0).random_bool(CROWDS.1);
        let members =
            if is_crowd { dice.random_range(CROWDS.2) } else { weighted(&SIZES, &mut dice) };
        let delay = *[0, 1, 5, 10, 25, 25, 40, 70].choose(&mut dice).expect("not empty");
        let jitter = *[0, 2, 10, 25].choose(&mut dice).expect("not empty");
        let loss = *[0, 0, 1, 1, 3, 5].choose(&mut dice).expect("not empty");
        let draws =
            |kind, chance| seed >= FIRST_FIELD_SEED && dice::new(seed, kind, 0).random_bool(chance);
        Self {
            members,
            on_sites: (5..=CROWD).contains(&members) && draws("sites", 0.3),
            deep_queues: draws("deep queues", 0.2),
            buckets: draws("buckets", 0.06),
            peers: members + dice.random_range(1..4 + members / 4),
            now: 0,
            usual_network: format!(
                "delay_ms = {delay}, jitter_ms = {jitter}, loss_percent = {loss}"
            ),
            setting: Setting::default(),
            channel: dice::new(seed, "channel", 0).random_bool(0.35) || ORDER_SEEDS.contains(&seed),
            guests: None,
            copies: seed >= FIRST_COPYING_SEED && dice::new(seed, "copies", 0).random_bool(0.3),
            end: 0,
            text: String::new(),
            dice,
        }
    }

    fn choose_faults(&mut self, duels: bool) -> Vec<Fault> {
        if self.chance(0.1) {
            return [STEADY, BAD_DISKS].concat();
        }
        if duels {
            return [DUELS, &[super::faults::comings_and_goings]].concat();
        }
        let all = [STEADY, BAD_DISKS, ANYWHERE].concat();
        let kinds = self.range(2..9);
        let mut faults: Vec<_> = all.sample(&mut self.dice, kinds).copied().collect();
        // Faults need ballots to land on.
        faults.push(super::faults::comings_and_goings);
        faults
    }

    fn write_calls(&mut self) {
        let (has_side_call, last) = (self.chance(0.08), self.members - 1);
        write_setting(self, has_side_call);
        self.write(format_args!("\n[[call]]\nname = 'ops'\nmembers = '0-{last}'"));
        let channel = self.channel;
        self.write(format_args!("channel = {channel}"));
        if let Some(guests) = self.guests.clone() {
            self.write(format_args!("guests = '{guests}'"));
        }
        if has_side_call {
            let members = self.some(4);
            self.write(format_args!("\n[[call]]\nname = 'side'\nmembers = '{members}'"));
        }
        let all = Peers::all(self.peers);
        self.step(0, format_args!("do = 'snapshot', who = '{all}'"));
    }

    fn put_right(&mut self) {
        self.now = self.now.max(self.end) + 1;
        let (all, usual) = (Peers::all(self.peers), self.usual_network.clone());
        let rest = "loss_burst = 1, duplicate_percent = 0, corrupt_percent = 0, uplink_kbit = 0";
        self.step(0, format_args!("do = 'heal'"));
        self.step(0, format_args!("do = 'network', {usual}, {rest}"));
        self.step(0, format_args!("do = 'disk', who = '{all}', sync_ms = 0, full = false"));
        self.step(0, format_args!("do = 'resume', who = '{all}'"));
        self.step(0, format_args!("do = 'restart', who = '{all}', only_dead = true"));
    }

    /// Adds a step, `after` milliseconds from now. `keys` are separated by a comma and a space.
    pub fn step(&mut self, after: u32, keys: Arguments) {
        let (at, keys) = (self.now + after, keys.to_string().replace(", ", "\n"));
        self.lasts(after);
        self.write(format_args!("\n[[step]]\nat_s = {}\n{keys}", seconds(at)));
    }

    /// Adds a step in the main call that is skipped if it has not fired within `patience`.
    pub fn step_within(&mut self, patience: u32, keys: Arguments) {
        let until = seconds(self.now + patience);
        self.lasts(patience);
        self.step(0, format_args!("call = 'ops', until_s = {until}, {keys}"));
    }

    /// Keeps the scenario from putting things right for this long.
    pub fn lasts(&mut self, millis: u32) {
        self.end = self.end.max(self.now + millis);
    }

    pub fn write(&mut self, line: Arguments) {
        writeln!(self.text, "{line}").expect("a string takes any text");
    }

    /// From one to `most` peers, of all there are.
    pub fn some(&mut self, most: usize) -> Peers {
        let count = self.range(1..=most.clamp(1, self.peers));
        rand::seq::index::sample(&mut self.dice, self.peers, count).into_iter().collect()
    }

    pub fn gap(&mut self) -> u32 {
        weighted(&GAPS, &mut self.dice)
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.dice.random_bool(chance)
    }

    pub fn range<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.dice.random_range(range)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there is a choice")
    }
}

fn weighted<T: SampleUniform + PartialOrd + Clone>(
    table: &[(Range<T>, u32)],
    dice: &mut Dice,
) -> T {
    let (range, _) = table.choose_weighted(dice, |row| row.1).expect("the weights are positive");
    dice.random_range(range.clone())
}

pub(super) fn seconds(millis: u32) -> f64 {
    f64::from(millis) / 1e3
}
