//! The real views, steps and rolls that stand behind the model's small states.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation, Name, Random, Signature};
use muster_consensus::{
    Act, Charter, Claim, Content, Mandate, Memory, Question, Recovery, Request, RollEntry, Seat,
    SeatKey, SignedAct, SignedRecovery, Signer, SignerSeat, Step, View, ViewNumber, Voter, Voucher,
};

pub const MOST: usize = 4;
/// The life of a device's twin.
pub const TWIN: u8 = 7;
const CALL: BranchId = BranchId([1; 16]);

/// A life of each device: how often it has restarted, or [`TWIN`].
pub type Lives = [u8; MOST];
/// What each device has offered to sign.
pub type Lines = [Option<Line>; MOST];

/// A signature, and its signer afterwards.
type Signed = (Signer, Signature);

/// What the second view does, besides giving new seats to all who have restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Reseat,
    /// One more device joins.
    Admit,
    /// The last member leaves.
    Release,
    /// The last member is expelled.
    Expel,
}

/// A small stand-in for an [`RollEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Line {
    pub life: u8,
    /// The lives that it answers for, as bits.
    pub lives: u8,
    pub sure: bool,
    pub has_record: bool,
    pub has_voted: bool,
}

pub struct Papers {
    pub members: usize,
    pub change: Change,
    pub first: Arc<View>,
    devices: Vec<Identity>,
    steps: HashMap<Lives, (Arc<Step>, Arc<View>)>,
    signed: HashMap<(Lives, Lines, usize, Line), Option<Signed>>,
}

impl Papers {
    pub fn new(members: usize, change: Change) -> Self {
        let devices: Vec<_> = (0..=MOST as u8).map(|it| Identity::from_seed(&[it; 32])).collect();
        let charter = Charter {
            branch_id: CALL,
            name: name(),
            ask: false,
            rung: false,
            channel: None,
            ancestors: Vec::new(),
        };
        let seats = (0..members).map(|who| seat(&devices[who], incarnation(who, 0))).collect();
        let mut first = Content::first(charter, seats);
        first.open_ticket(devices[MOST].device());
        let first = Arc::new(View::check(first).expect("a sound view"));
        Self { members, change, first, devices, steps: HashMap::new(), signed: HashMap::new() }
    }

    /// How many devices take part.
    pub fn devices(&self) -> usize {
        self.members + usize::from(self.change == Change::Admit)
    }

    /// The size of the second view, which seats the first so many devices.
    pub fn stay(&self) -> usize {
        self.devices() - usize::from(matches!(self.change, Change::Release | Change::Expel))
    }

    /// The step that was proposed when the devices were in these lives, and its view.
    pub fn step(&mut self, lives: Lives) -> (Arc<Step>, Arc<View>) {
        use muster_consensus::Change as Real;
        if let Some(known) = self.steps.get(&lives) {
            return known.clone();
        }
        let (ticket, last) = (&self.devices[MOST], &self.devices[self.members - 1]);
        let entrants = (0..self.stay()).filter(|who| lives[*who] > 0 || *who >= self.members);
        let request = |who: usize| {
            let (device, incarnation) = (self.devices[who].device(), incarnation(who, lives[who]));
            let (key, kind, key_package) =
                (Default::default(), Default::default(), Digest([0; 32]));
            let claim = Claim {
                device,
                incarnation,
                key,
                name: name(),
                kind,
                basis: ViewNumber(1),
                key_package,
                purpose: muster_consensus::Purpose::Return,
            };
            let voucher = Voucher::new(ticket, &device);
            Real::Seat(Arc::new(Request::new(CALL, claim, &self.devices[who], Some(voucher))), None)
        };
        let mut changes: Vec<_> = entrants.map(request).collect();
        let question = Question::expel(last.device(), name(), 0);
        let yeses = (0..self.members - 1)
            .map(|who| (who as u16, question.answer(CALL, true, &self.devices[who])));
        changes.extend(match self.change {
            Change::Release => Some(Real::Act(SignedAct::new(
                CALL,
                Act::Leave { since: ViewNumber(1), stay: Default::default(), former: None },
                last,
            ))),
            Change::Expel => Some(Real::Expel(Mandate { yeses: yeses.collect(), question })),
            Change::Reseat | Change::Admit => None,
        });
        let (leader, ticket) = (self.devices[0].device(), Some(ticket.device()));
        let step = Arc::new(Step { changes, leader, ticket, keying: Digest([0; 32]) });
        let next = Arc::new(step.apply(&self.first).expect("the step fits"));
        self.steps.entry(lives).or_insert((step, next)).clone()
    }

    /// What `who`, as it is `now`, makes of the roll of `lines`.
    pub fn sign(&mut self, lives: Lives, lines: Lines, who: usize, now: Line) -> Option<Signed> {
        if !self.signed.contains_key(&(lives, lines, who, now)) {
            let (recovery, entry) = (self.recovery(lives, lines), self.entry(lives, who, now));
            let mut signer = Signer::default();
            let signature = signer.sign(&self.first, &recovery, &entry, &self.devices[who]);
            self.signed.insert((lives, lines, who, now), signature.map(|it| (signer, it)));
        }
        self.signed[&(lives, lines, who, now)].clone()
    }

    /// Whether the successor bars the last member, once all in the roll have signed it.
    pub fn successor_bars(&mut self, lives: Lives, lines: Lines) -> bool {
        let listed = lines.into_iter().enumerate().filter_map(|(who, line)| Some((who, line?)));
        let signatures = listed
            .map(|(who, line)| self.sign(lives, lines, who, line).expect("it did").1)
            .collect();
        let deed = SignedRecovery { recovery: Arc::new(self.recovery(lives, lines)), signatures };
        let successor = deed.verify(&self.first).expect("what everybody signs is a deed");
        successor.barred.contains(&self.devices[self.members - 1].device())
    }

    /// The successor's first view, if all the members sign these entries, and have no unfinished vote.
    pub fn successor(&mut self, entries: &[(Memory, SignerSeat)]) -> Option<View> {
        let line = Line { life: 1, lives: 0, sure: false, has_record: true, has_voted: false };
        let lines = std::array::from_fn(|who| (who < self.members).then_some(line));
        let mut recovery = self.recovery([0; MOST], lines);
        for (entry, (memory, place)) in recovery.roll.iter_mut().zip(entries) {
            (entry.memory, entry.place) = (*memory, *place);
        }
        recovery.founder =
            recovery.roll.iter().find(|it| it.place == SignerSeat::Seated)?.seat.device;
        let sign = |(entry, device)| Signer::default().sign(&self.first, &recovery, entry, device);
        let signatures =
            recovery.roll.iter().zip(&self.devices).map(sign).collect::<Option<_>>()?;
        SignedRecovery { recovery: Arc::new(recovery), signatures }.verify(&self.first)
    }

    fn recovery(&mut self, lives: Lives, lines: Lines) -> Recovery {
        let unfinished = lines.iter().flatten().any(|line| line.has_voted);
        let steps = Vec::from_iter(unfinished.then(|| self.step(lives).0));
        let listed = lines.into_iter().enumerate().filter_map(|(who, line)| Some((who, line?)));
        let mut roll: Vec<_> = listed.map(|(who, line)| self.entry(lives, who, line)).collect();
        let seated = self.members - usize::from(unfinished && self.change == Change::Expel);
        roll.iter_mut().skip(seated).for_each(|entry| entry.place = SignerSeat::Withheld);
        let (founder, ticket) = (self.devices[0].device(), self.devices[MOST].device());
        Recovery { view: self.first.hash(), roll, steps, founder, ticket, keying: Digest([0; 32]) }
    }

    fn entry(&mut self, lives: Lives, who: usize, line: Line) -> RollEntry {
        let memory = match line {
            Line { sure: true, .. } => Memory::Sure,
            Line { has_record: true, .. } => Memory::Record,
            _ => Memory::Stranger,
        };
        let seat = seat(&self.devices[who], incarnation(MOST + who, line.life));
        let vote = line.has_voted.then(|| self.step(lives).1.hash());
        let known = (0..=TWIN).filter(|life| line.lives >> life & 1 == 1);
        let lives = known.map(|life| incarnation(who, life).into()).collect();
        RollEntry { hang_up: None, seat, place: SignerSeat::Seated, memory, lives, vote }
    }
}

fn name() -> Name {
    "x".parse().expect("a name")
}

fn incarnation(who: usize, life: u8) -> Incarnation {
    Incarnation([16 * who as u8 + life; 32])
}

fn seat(device: &Identity, incarnation: Incarnation) -> Arc<Seat> {
    // Any key but the default, which marks a stranger's seat.
    static KEY: LazyLock<SeatKey> = LazyLock::new(|| {
        Voter::new(DeviceId([0; 32]), &mut Random::from_seed([0; 32])).key().clone()
    });
    let (key, kind) = (KEY.clone(), Default::default());
    Arc::new(Seat {
        stay: Default::default(),
        device: device.device(),
        incarnation,
        key,
        name: name(),
        kind,
        since: ViewNumber(1),
    })
}
