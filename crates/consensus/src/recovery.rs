//! Recovery: closing a branch that can never vote again, so that its people go on in a successor.
//!
//! Once half of a view's members have restarted, no disk can prove that the view is still open. So
//! no further view is decided. Instead everybody signs one roll, which says what each remembers,
//! and the successor's first view follows from that roll.
//!
//! Every entry holds a fresh incarnation, so all the signers were running when the roll was drawn
//! up. Each signs only while its own entry is still true, and votes no more. The roll is therefore
//! a snapshot of the whole call. `journal/closing.md` has the argument.
//!
//! A roll is signed with device keys, which a twin has too. So most signers must own their seats,
//! and only owners have a vote in the successor. A seat has one owner at most, who goes on in one
//! successor at most, so no two successors both have a quorum. See `journal/owners.md`.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation, Signature};
use serde::{Deserialize, Serialize};

use crate::step::forget_oldest;
use crate::{
    Content, HangUp, Legacy, Listing, MAX_AHEAD, MAX_LEFT, Seat, SeatKey, Step, View, ViewNumber,
};

/// A proposal to close one view. Its hash begins the successor's id, so no id has two first views.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The hash of the view that is closed.
    pub view: Digest,
    /// One entry for each of [`Recovery::signers`], in that order.
    pub roll: Vec<RollEntry>,
    /// The steps of the unfinished votes in the roll. Any of them may have been chosen.
    pub steps: Vec<Arc<Step>>,
    /// Who makes the successor's first key, and leads it.
    pub founder: DeviceId,
    /// The public half of the successor's own ticket.
    pub ticket: DeviceId,
    /// The hash of the successor's first keying.
    pub keying: Digest,
}

/// One signer's line in the roll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollEntry {
    /// Its seat in the successor, under an incarnation that it has drawn for that.
    pub seat: Arc<Seat>,
    /// Whether it is to have that seat.
    pub place: SignerSeat,
    /// Why not, if it has left and its person is in no relative.
    pub hang_up: Option<HangUp>,
    /// What its word is worth.
    pub memory: Memory,
    /// The other lives that it answers for: this one, and those before it in the same home. An
    /// unfinished vote that seats any but these may have seated a twin.
    pub lives: Vec<LifePrint>,
    /// The hash of the view that it has voted for, and does not know the fate of.
    pub vote: Option<Digest>,
}

/// How an incarnation begins. That is enough to tell the lives of one device apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifePrint([u8; 8]);

impl From<Incarnation> for LifePrint {
    fn from(life: Incarnation) -> Self {
        Self(*life.0.first_chunk().expect("an incarnation is longer"))
    }
}

/// What the successor's first view says of a member who signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SignerSeat {
    /// It is seated.
    Seated,
    /// The founder withholds its seat, and it must ask like anybody who was dropped.
    Withheld,
    /// It has hung up, or stepped out.
    Left,
}

/// What a signer can remember of the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Memory {
    /// It is a spare, a copy, an empty disk or a disk from before the seat. The seated life may have
    /// voted for anything, and may still run.
    Stranger,
    /// It is in the home that held the seat, but has restarted or retired since it was seated.
    Record,
    /// It is the seated incarnation, and still votes.
    Sure,
}

/// A recovery and every signer's signature, in the order of its roll: the link to the successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRecovery {
    /// What was signed.
    pub recovery: Arc<Recovery>,
    /// For the purpose `muster closing`, over the recovery's hash.
    pub signatures: Vec<Signature>,
}

/// One incarnation's part in recoveries. It need not be saved: no later incarnation is sure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Signer {
    /// The newest view that may have been chosen, unknown to all, when it signed a recovery.
    closed: Option<ViewNumber>,
}

impl Signer {
    /// Whether it must not vote in `view`: it has signed for that view, or the unfinished votes may have
    /// led there. A view after those shows that the call has gone on regardless.
    pub fn is_retired(&self, view: &View) -> bool {
        self.closed.is_some_and(|closed| view.number <= closed)
    }

    /// Signs and retires, if the recovery is valid in our newest `view` and lists us as we are now.
    pub fn sign(
        &mut self,
        view: &View,
        recovery: &Recovery,
        now: &RollEntry,
        identity: &Identity,
    ) -> Option<Signature> {
        let listed = recovery.entry(&identity.device())?;
        // To retire turns a sure memory into a record, which the roll need not know yet.
        let has_retired = (listed.memory, now.memory) == (Memory::Sure, Memory::Record);
        let is_true = (&listed.seat, &listed.lives, listed.vote)
            == (&now.seat, &now.lives, now.vote)
            && (listed.hang_up == now.hang_up || listed.place == SignerSeat::Withheld)
            && (listed.memory == now.memory || has_retired)
            && (listed.place == now.place || listed.place == SignerSeat::Withheld);
        (is_true && recovery.is_valid(view)).then(|| {
            let mut unfinished = recovery.steps.iter().filter_map(|step| step.apply(view));
            let ahead = if unfinished.any(|next| next.allows_ahead()) { MAX_AHEAD } else { 0 };
            let last = (0..=ahead).fold(view.number, |number, _| number.next());
            self.closed = self.closed.max(Some(last));
            identity.sign("muster closing", &recovery.hash())
        })
    }
}

impl RollEntry {
    /// Whether the successor's first view lists this signer's seat key.
    pub fn has_vote(&self) -> bool {
        self.place == SignerSeat::Seated && self.memory != Memory::Stranger
    }
}

impl Recovery {
    /// Who must sign: the members of `view`, and then the newcomers of `steps`. Those of a step are
    /// spared if every majority of its list holds a majority of `view`, whose word then covers theirs.
    pub fn signers<'a>(
        view: &View,
        steps: impl IntoIterator<Item = &'a Arc<Step>>,
    ) -> Vec<DeviceId> {
        let is_covered = |next: View| {
            let new = next.seats.iter().filter(|seat| view.seat(&seat.device).is_none()).count();
            // A newcomer who is half of its list would be left behind there, without a majority.
            next.majority() >= view.majority() + new && 2 * new < next.seats.len()
        };
        let steps = steps.into_iter().filter(|step| !step.apply(view).is_some_and(is_covered));
        let entrants = steps.flat_map(|step| step.requests());
        let mut newcomers: Vec<_> = entrants.map(|request| request.claim.device).collect();
        newcomers.retain(|device| view.seat(device).is_none());
        newcomers.sort_unstable();
        newcomers.dedup();
        view.seats.iter().map(|seat| seat.device).chain(newcomers).collect()
    }

    /// What is signed.
    pub fn hash(&self) -> Digest {
        Digest::of("muster closing", self)
    }

    /// Whether this may close `view`, if everybody signs it.
    pub fn is_valid(&self, view: &View) -> bool {
        let unfinished =
            self.steps.iter().map(|step| step.apply(view).filter(|_| step.is_signed(view)));
        let Some(unfinished) = unfinished.collect::<Option<Vec<View>>>() else { return false };
        let votes = || self.roll.iter().filter_map(|entry| entry.vote);
        let expelled = self.expelled();
        let may_stay =
            |seat: &Seat| view.seat(&seat.device).is_some() && !expelled.contains(&seat.device);
        let members = || self.roll.iter().take(view.seats.len());
        let strangers = || members().filter(|entry| entry.memory == Memory::Stranger);
        let still_votes = |entry: &&RollEntry| {
            entry.memory == Memory::Sure && !expelled.contains(&entry.seat.device)
        };
        // The owner of a stranger's seat may go on elsewhere, so a quorum must not shrink for it.
        let unseated = strangers().filter(|entry| entry.place != SignerSeat::Seated).count();
        let seats = self.seats().count();
        self.view == view.hash()
            && self.roll.iter().map(|entry| entry.seat.device).eq(Self::signers(view, &self.steps))
            && votes().all(|vote| unfinished.iter().any(|next| next.hash() == vote))
            && unfinished.iter().all(|next| votes().any(|vote| vote == next.hash()))
            && view.seats.len() - strangers().count() >= view.majority()
            && unfinished.iter().all(|next| self.rules_out(view, next))
            && members().filter(still_votes).count() < view.majority()
            && (seats + unseated) / 2 == seats / 2
            && self.seats().all(|seat| may_stay(&seat) && seat.since == ViewNumber(1))
            && self.successor(view).is_some()
    }

    /// Whether every majority of `next` has a seat that some signer answers for. If that list had
    /// decided anything, the signer would know. Or it has only voted [ahead](crate::Ahead), so the same
    /// must hold of any list that such votes can make.
    fn rules_out(&self, view: &View, next: &View) -> bool {
        let answers_for = |entry: &RollEntry, seat: &Seat| {
            let is_kept = view.seat_of((seat.device, seat.incarnation)).is_some();
            is_kept && entry.memory != Memory::Stranger
                || entry.lives.contains(&seat.incarnation.into())
        };
        let is_unanswered = |seat: &&Arc<Seat>| {
            self.entry(&seat.device).is_none_or(|entry| !answers_for(entry, seat))
        };
        next.seats.iter().filter(is_unanswered).count() + next.changes_ahead() < next.majority()
    }

    /// The line of `device`.
    pub fn entry(&self, device: &DeviceId) -> Option<&RollEntry> {
        self.roll.iter().find(|entry| entry.seat.device == *device)
    }

    /// Whom an unfinished vote would expel. Its step holds a majority's yes.
    pub fn expelled(&self) -> Vec<DeviceId> {
        let mut expelled: Vec<_> = self.steps.iter().flat_map(|step| step.expelled()).collect();
        expelled.sort_unstable();
        expelled.dedup();
        expelled
    }

    /// The hang-ups that it records.
    pub fn hang_ups(&self) -> impl Iterator<Item = &HangUp> {
        let left = self.roll.iter().filter(|entry| entry.place == SignerSeat::Left);
        left.filter_map(|entry| entry.hang_up.as_ref())
    }

    /// Whether `signature` is that of `signer` on the recovery with this `hash`.
    pub fn is_signed(hash: Digest, signer: &DeviceId, signature: &Signature) -> bool {
        signer.signed("muster closing", &hash, signature)
    }

    /// The successor's seats. A stranger's has a key that nobody can sign for.
    fn seats(&self) -> impl Iterator<Item = Arc<Seat>> {
        let seated = self.roll.iter().filter(|entry| entry.place == SignerSeat::Seated);
        seated.map(|entry| match entry.has_vote() {
            true => entry.seat.clone(),
            false => Arc::new(Seat { key: SeatKey::default(), ..Seat::clone(&entry.seat) }),
        })
    }

    /// The successor's first view. Somebody must be seated.
    fn successor(&self, view: &View) -> Option<View> {
        let hash = self.hash();
        let fresh = BranchId(*hash.0.first_chunk().expect("a digest is longer"));
        let branch_id = view.charter.root().call_id().branch(fresh);
        let seats: Vec<_> = self.seats().collect();
        seats.first()?;
        let mut legacy = Legacy::of(view);
        legacy.rump.shrink(view, seats.len());
        let mut first =
            Content { leader: self.founder, step: hash, ..legacy.first_view(branch_id, seats) };
        let expelled = self.expelled();
        expelled.iter().for_each(|device| first.unlist(device));
        for entry in self.roll.iter().filter(|entry| entry.place == SignerSeat::Left) {
            let mut absent = first.absent.iter_mut();
            if let Some(gone) = absent.find(|gone| gone.device == entry.seat.device) {
                let name = Listing::from(&**gone);
                *gone = name.clone().absent(first.number, false);
                if entry.hang_up.is_none() {
                    first.list_elsewhere(name);
                }
            }
        }
        first.hang_ups = first.hang_ups.saturating_add(self.hang_ups().count() as u32);
        forget_oldest(&mut first.absent, false, MAX_LEFT);
        Arc::make_mut(&mut first.barred).extend(expelled);
        for change in self.steps.iter().flat_map(|step| &step.changes) {
            change.close_tickets(&mut first);
        }
        first.open_ticket(self.ticket);
        View::check(first).ok()
    }
}

impl SignedRecovery {
    /// The successor's first view, if this closes `view`.
    pub fn verify(&self, view: &View) -> Option<View> {
        let (roll, hash) = (&self.recovery.roll, self.recovery.hash());
        let mut signed = roll.iter().zip(&self.signatures);
        (self.recovery.is_valid(view)
            && roll.len() == self.signatures.len()
            && signed
                .all(|(entry, signature)| Recovery::is_signed(hash, &entry.seat.device, signature)))
        .then(|| self.recovery.successor(view))?
    }
}
