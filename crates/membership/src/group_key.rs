//! Keeps the MLS group in step with the chain of views.
//!
//! The vote orders the commits. A commit is staged when it is proposed and adopted when its view is
//! certified, and only if nobody outside the view's list would hold its key.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{DeviceId, Digest, Time, ms};
use muster_consensus::Step;
use muster_keys::{Epoch, EpochSecret, Holder, Keying, Keyring, LeafPrints, Leaves, Welcome};
use muster_net::CROWD;

use crate::history::History;
use crate::limits::KEYING_BYTES;
use crate::membership::Loan;
use crate::message::Application;
use crate::tuning::KEYING_LIFE;
use crate::{View, ViewNumber};

/// How many proposals for one view have their epochs kept.
const MAX_STAGED: usize = 8;
/// How long an outdated epoch waits for the next commit.
const OLD_KEY_LIFE: Duration = ms(3_000);

pub(crate) struct TreeKey {
    me: Holder,
    pub keyring: Keyring,
    /// The newest certified view whose key we hold.
    current: Option<(ViewNumber, Epoch)>,
    /// Since when a newer view has been certified, and no commit has brought us closer to its key.
    stalled_since: Option<Time>,
    /// Epochs of proposals for the next views, by number and hash. Our own are among them, because a
    /// member cannot process its own commit if somebody else finishes the ballot.
    staged: Vec<(ViewNumber, Digest, Epoch)>,
    /// Public material of recent and proposed views, oldest first.
    shelf: VecDeque<Shelved>,
    /// Those who enter together mostly lack the same leaves, and to deflate a crowd's tree takes milliseconds.
    packed: RefCell<Option<Packed>>,
    /// The leaves of the last tree that we had when we asked for a seat, or lost the key.
    pub leaves: Leaves,
    /// Since when we have waited for the next keying.
    pub wanted_since: Option<Time>,
    /// Only a new seat can give us the key.
    pub lost: bool,
    /// Until then, we borrow the frame keys.
    pub loan: Option<Loan>,
    /// The most bytes on the shelf. A crowd's commits and trees are longer.
    room: usize,
}

struct Shelved {
    digest: Digest,
    number: ViewNumber,
    at: Time,
    /// An entrant lacks that of its first view.
    keying: Option<Arc<Keying>>,
    /// Of a view with entrants, if we have followed it.
    tree: Option<Vec<u8>>,
    /// What we were sent as an entrant.
    welcome: Option<Arc<Welcome>>,
}

/// The last Welcome that we packed.
struct Packed {
    /// The hashes of its view and its keying.
    names: [Digest; 2],
    kept: LeafPrints,
    welcome: Arc<Welcome>,
}

/// The outcome of one try to get the next key.
pub(crate) enum Progress {
    Keyed(Arc<View>, EpochSecret),
    /// We hold the newest view's key, or have no seat in it.
    Done,
    /// A keying or tree has yet to arrive.
    Waiting,
    /// Only a new seat can give us the key.
    Lost,
}

impl TreeKey {
    pub fn new(me: Holder, keyring: Keyring) -> Self {
        Self {
            me,
            keyring,
            current: None,
            stalled_since: None,
            staged: Vec::new(),
            shelf: VecDeque::new(),
            packed: RefCell::default(),
            leaves: Leaves::default(),
            wanted_since: None,
            lost: false,
            loan: None,
            room: KEYING_BYTES,
        }
    }

    /// The newest view whose key we hold, or 0.
    pub fn keyed(&self) -> ViewNumber {
        self.current.as_ref().map(|(number, _)| *number).unwrap_or_default()
    }

    /// Makes the epoch after `view`, for those who `stay` and the `entrants`. Without the key of
    /// `view` it founds a new group, and those who stay must then ask for new seats.
    pub fn commit(
        &mut self,
        view: &View,
        stay: &[Holder],
        entrants: &[Application],
    ) -> Option<(Epoch, Keying)> {
        let others = entrants.iter().filter(|entrant| entrant.request.claim.device != self.me.0);
        let adds: Vec<&[u8]> = others.map(|entrant| entrant.key_package.as_slice()).collect();
        match self.staged(view).or(self.epoch_of(view.number)) {
            Some(epoch) => {
                let stay = BTreeSet::from_iter(stay);
                let gone = epoch.holders().into_iter().filter(|holder| !stay.contains(holder));
                epoch.commit(&gone.map(|(device, _)| device).collect::<Vec<_>>(), &adds).ok()
            }
            None => self.keyring.found(&adds).ok(),
        }
    }

    /// Follows the commit of a proposed view, if it is one that we can follow.
    pub fn follow(&self, next: &View, keying: &Keying) -> Option<Epoch> {
        let stays = next.seat_of(self.me).is_some_and(|seat| seat.since < next.number);
        let epoch = self.epoch_of(ViewNumber(next.number.0 - 1))?;
        (stays && self.staged(next).is_none()).then(|| epoch.follow(keying).ok())?
    }

    /// Keeps `epoch` in case `next` wins, with the tree that its entrants need, and gives its secret.
    pub fn stage(
        &mut self,
        now: Time,
        next: &View,
        epoch: Epoch,
        keying: Arc<Keying>,
    ) -> Option<EpochSecret> {
        let digest = keying.digest();
        let tree = (!keying.welcome.is_empty()).then(|| epoch.tree());
        self.shelve(now, next.number, keying);
        self.place(now, next.number, digest).tree = tree;
        let secret = fits(&epoch, next).then(|| epoch.secret())?;
        self.keep_staged(next, epoch);
        Some(secret)
    }

    /// Joins by the Welcome of a proposed view that seats us, in case that wins.
    pub fn stage_entry(&mut self, next: &View, step: &Step) {
        let enters = next.seat_of(self.me).is_some_and(|seat| seat.since == next.number);
        let at = self.shelf.iter().position(|it| it.digest == step.keying && it.welcome.is_some());
        if let Some(at) = at.filter(|_| enters && !self.is_staged(next)) {
            match self.join(at, next) {
                Some(epoch) => self.keep_staged(next, epoch),
                None => self.shelf[at].welcome = None,
            }
        }
    }

    /// The epoch of `view`, by the Welcome at this place on the shelf.
    fn join(&mut self, at: usize, view: &View) -> Option<Epoch> {
        // If it fails, they may be why.
        let leaves = std::mem::take(&mut self.leaves);
        let (keying, tree) = self.shelf[at].welcome.as_ref()?.unpack(holders(view)).ok()?;
        let tree = leaves.fill(&tree).ok()?;
        let epoch = self.keyring.prepare_join(&keying, &tree).ok().filter(|it| fits(it, view))?;
        (self.leaves, self.shelf[at].tree) = (leaves, Some(tree));
        Some(epoch)
    }

    fn keep_staged(&mut self, next: &View, epoch: Epoch) {
        self.staged.drain(..self.staged.len().saturating_sub(MAX_STAGED - 1));
        self.staged.push((next.number, next.hash(), epoch));
    }

    /// Notes the leaves of our tree, which the next Welcome may then leave out.
    pub fn keep_leaves(&mut self) {
        if let Some((number, epoch)) = &self.current {
            self.leaves = Leaves::of(&epoch.tree(), number.0);
        }
    }

    /// Whether the key of `next` is ready.
    pub fn is_staged(&self, next: &View) -> bool {
        self.staged(next).is_some()
    }

    fn staged(&self, next: &View) -> Option<&Epoch> {
        self.staged.iter().find(|(_, hash, _)| *hash == next.hash()).map(|(.., epoch)| epoch)
    }

    /// Takes a certified view. Gives its secret if it was staged, and wipes the losers.
    pub fn handle_view(&mut self, view: &View) -> Option<EpochSecret> {
        self.room = KEYING_BYTES * view.seats.len().div_ceil(CROWD);
        let decided = Vec::from_iter(self.staged.extract_if(.., |it| it.0 <= view.number));
        let winner = decided.into_iter().find(|(_, hash, _)| *hash == view.hash());
        if view.seat_of(self.me).is_none() {
            self.forget();
        }
        winner.map(|(.., epoch)| self.adopt(view, epoch))
    }

    /// The secret of `view`, if we have it, sealed for the borrower that owns `public`.
    pub fn lend(&self, view: &View, public: &[u8]) -> Option<Vec<u8>> {
        self.keyring.lend(self.epoch_of(view.number)?, view.hash(), public)
    }

    /// Gives up our epoch, and keeps only what is public.
    pub fn forget(&mut self) {
        self.keep_leaves();
        self.current = None;
    }

    /// Erases an epoch from which we have long failed to reach that of the `newest` view, since it
    /// still opens its own view's frames. Gives the time at which that is due, if it is not yet.
    pub fn erase_outdated(&mut self, now: Time, newest: ViewNumber) -> Option<Time> {
        self.current.as_ref().filter(|(keyed, _)| *keyed < newest)?;
        let due = *self.stalled_since.get_or_insert(now) + OLD_KEY_LIFE;
        if now >= due {
            self.forget();
        }
        (now < due).then_some(due)
    }

    /// Takes one step toward the newest view's key.
    pub fn advance(&mut self, history: &History) -> Progress {
        let Some(since) = history.view().seat_of(self.me).map(|seat| seat.since) else {
            return Progress::Done;
        };
        let number = self.keyed().next().max(since);
        if number > history.view().number {
            return Progress::Done;
        }
        let Some((view, step)) = history.get(number) else { return Progress::Lost };
        let Some(at) = self.shelf.iter().position(|shelved| shelved.digest == step.keying) else {
            let is_crowd = view.seats.len() > CROWD;
            let is_hopeless = is_crowd && history.is_too_long_to_follow(number);
            return if is_hopeless { Progress::Lost } else { Progress::Waiting };
        };
        let Shelved { keying, welcome, .. } = &self.shelf[at];
        let is_thinned = number == since && self.leaves != Leaves::default();
        let epoch = match (keying, welcome) {
            (Some(keying), _) if number > since => self.follow(view, keying),
            (_, Some(_)) if number == since => self.join(at, view),
            _ => return Progress::Waiting,
        };
        match epoch.filter(|epoch| fits(epoch, view)) {
            Some(epoch) => {
                // The view's entrants may ask us for it.
                let Shelved { keying, tree, .. } = &mut self.shelf[at];
                if tree.is_none() && keying.as_ref().is_some_and(|it| !it.welcome.is_empty()) {
                    *tree = Some(epoch.tree());
                }
                Progress::Keyed(view.clone(), self.adopt(view, epoch))
            }
            None => {
                self.shelf.remove(at);
                if is_thinned { Progress::Waiting } else { Progress::Lost }
            }
        }
    }

    /// Keeps a keying, which need not be certified: it is found again by its digest.
    pub fn shelve(&mut self, now: Time, number: ViewNumber, keying: Arc<Keying>) {
        self.place(now, number, keying.digest()).keying.get_or_insert(keying);
        self.trim();
    }

    /// The same, for the part of one that an entrant needs.
    pub fn shelve_welcome(&mut self, now: Time, number: ViewNumber, welcome: Arc<Welcome>) {
        self.place(now, number, welcome.digest()).welcome.get_or_insert(welcome);
        self.trim();
    }

    fn place(&mut self, now: Time, number: ViewNumber, digest: Digest) -> &mut Shelved {
        let at = self.shelf.iter().position(|shelved| shelved.digest == digest);
        let at = at.unwrap_or_else(|| {
            let (keying, tree, welcome) = Default::default();
            self.shelf.push_back(Shelved { digest, number, at: now, keying, tree, welcome });
            self.shelf.len() - 1
        });
        &mut self.shelf[at]
    }

    fn trim(&mut self) {
        while self.shelf.iter().map(Shelved::bytes).sum::<usize>() > self.room {
            self.shelf.pop_front();
        }
    }

    /// The keying that `step` names.
    pub fn keying(&self, step: &Step) -> Option<Arc<Keying>> {
        self.shelf.iter().find(|shelved| shelved.digest == step.keying)?.keying.clone()
    }

    /// What an entrant of `view`, which `step` makes, needs for its key beside the leaves that it has `kept`.
    pub fn welcome(&self, view: &View, step: &Step, kept: &LeafPrints) -> Option<Arc<Welcome>> {
        let shelved = self.shelf.iter().find(|shelved| shelved.digest == step.keying)?;
        let names = [view.hash(), step.keying];
        if let Some(last) = &*self.packed.borrow()
            && (last.names, &last.kept) == (names, kept)
        {
            return Some(last.welcome.clone());
        }
        let since = |device: &DeviceId| Some(view.seat(device)?.since.0);
        let tree = kept.thin(shelved.tree.as_ref()?, since);
        let welcome = Arc::new(match &shelved.keying {
            Some(keying) => keying.for_entrants(&tree, holders(view)),
            None => shelved.welcome.as_ref()?.with_tree(&tree, holders(view)),
        });
        muster_base::count("trees deflated", 1);
        self.packed.replace(Some(Packed { names, kept: kept.clone(), welcome: welcome.clone() }));
        Some(welcome)
    }

    /// Drops old material, but not that of the newest key or the next, which may be needed at any time.
    pub fn expire(&mut self, now: Time) {
        let keyed = self.keyed();
        self.packed.take();
        self.shelf.retain(|shelved| {
            [keyed, keyed.next()].contains(&shelved.number) || now - shelved.at < KEYING_LIFE
        });
    }

    fn epoch_of(&self, number: ViewNumber) -> Option<&Epoch> {
        self.current.as_ref().filter(|(keyed, _)| *keyed == number).map(|(_, epoch)| epoch)
    }

    fn adopt(&mut self, view: &View, epoch: Epoch) -> EpochSecret {
        let secret = epoch.secret();
        self.keyring.enter(&epoch);
        (self.current, self.stalled_since) = (Some((view.number, epoch)), None);
        secret
    }
}

/// Whether all who hold the key are seated. A seat may lack a leaf: a new group is founded without
/// the members who are silent at the time.
fn fits(epoch: &Epoch, view: &View) -> bool {
    epoch.holders().into_iter().all(|holder| view.seat_of(holder).is_some())
}

fn holders(view: &View) -> impl Iterator<Item = Holder> {
    view.seats.iter().map(|seat| (seat.device, seat.incarnation))
}

impl Shelved {
    fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.keying.as_ref().map_or(0, |keying| keying.commit.len() + keying.welcome.len())
            + self.tree.as_ref().map_or(0, Vec::len)
            + self.welcome.as_ref().map_or(0, |welcome| welcome.bytes())
    }
}
