//! Keeps the MLS group in step with the chain of views.
//!
//! The vote orders the commits. A commit is staged when it is proposed and adopted when its view is
//! certified, and only if nobody outside the view's list would hold its key.

use std::collections::VecDeque;
use std::sync::Arc;

use muster_consensus::keying_digest;
use muster_keys::{Epoch, EpochSecret, Holder, Keying, Keyring};
use muster_link::{Digest, Time};
use serde_bytes::ByteBuf;

use crate::history::History;
use crate::limits::KEYING_BYTES;
use crate::membership::Loan;
use crate::message::Application;
use crate::tuning::KEYING_LIFE;
use crate::{View, ViewNumber};

/// How many proposals for one view have their epochs kept.
const MAX_STAGED: usize = 8;

pub(crate) struct GroupKey {
    me: Holder,
    pub keyring: Keyring,
    /// The newest certified view whose key we hold.
    current: Option<(ViewNumber, Epoch)>,
    /// Epochs of proposals for the next view, by its hash. Our own are among them, because a
    /// member cannot process its own commit if somebody else finishes the ballot.
    staged: Vec<(Digest, Epoch)>,
    /// Public material of recent and proposed views, oldest first.
    shelf: VecDeque<Shelved>,
    /// Since when we have waited for the next keying.
    pub wanted_since: Option<Time>,
    /// Only a new seat can give us the key.
    pub lost: bool,
    /// Until then, we borrow the frame keys.
    pub loan: Option<Loan>,
}

pub(crate) struct Shelved {
    digest: Digest,
    number: ViewNumber,
    at: Time,
    pub keying: Arc<Keying>,
    pub tree: Option<Arc<ByteBuf>>,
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

impl GroupKey {
    pub fn new(me: Holder, keyring: Keyring) -> Self {
        Self {
            me,
            keyring,
            current: None,
            staged: Vec::new(),
            shelf: VecDeque::new(),
            wanted_since: None,
            lost: false,
            loan: None,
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
        match self.epoch_of(view.number) {
            Some(epoch) => {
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
        let tree = (!keying.welcome.is_empty()).then(|| Arc::new(ByteBuf::from(epoch.tree())));
        self.shelve(now, next.number, keying, tree);
        let secret = fits(&epoch, next).then(|| epoch.secret())?;
        self.staged.drain(..self.staged.len().saturating_sub(MAX_STAGED - 1));
        self.staged.push((next.hash(), epoch));
        Some(secret)
    }

    fn staged(&self, next: &View) -> Option<&Epoch> {
        self.staged.iter().find(|(hash, _)| *hash == next.hash()).map(|(_, epoch)| epoch)
    }

    /// Takes a certified view. Gives its secret if it was staged, and wipes the losers.
    pub fn handle_view(&mut self, view: &View) -> Option<EpochSecret> {
        let winner = self.staged.drain(..).find(|(hash, _)| *hash == view.hash());
        if view.seat_of(self.me).is_none() {
            self.current = None;
        }
        winner.map(|(_, epoch)| self.adopt(view, epoch))
    }

    /// The secret of `view`, if we have it, sealed for the borrower that owns `public`.
    pub fn lend(&self, view: &View, public: &[u8]) -> Option<Vec<u8>> {
        self.keyring.lend(self.epoch_of(view.number)?, view.hash(), public)
    }

    /// Gives up a group in which we cannot commit.
    pub fn forget(&mut self) {
        self.current = None;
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
            return Progress::Waiting;
        };
        let Shelved { keying, tree, .. } = &self.shelf[at];
        let epoch = match tree {
            _ if number > since => self.follow(view, keying),
            Some(tree) => self.keyring.join(keying, tree).ok(),
            None => return Progress::Waiting,
        };
        match epoch.filter(|epoch| fits(epoch, view)) {
            Some(epoch) => {
                // The view's entrants may ask us for it.
                if tree.is_none() && !keying.welcome.is_empty() {
                    self.shelf[at].tree = Some(Arc::new(ByteBuf::from(epoch.tree())));
                }
                Progress::Keyed(view.clone(), self.adopt(view, epoch))
            }
            None => {
                self.shelf.remove(at);
                Progress::Lost
            }
        }
    }

    /// Keeps a keying, which need not be certified: it is found again by its digest.
    pub fn shelve(
        &mut self,
        now: Time,
        number: ViewNumber,
        keying: Arc<Keying>,
        tree: Option<Arc<ByteBuf>>,
    ) {
        let digest = keying_digest(&keying);
        match self.shelf.iter_mut().find(|shelved| shelved.digest == digest) {
            Some(shelved) => shelved.tree = shelved.tree.take().or(tree),
            None => self.shelf.push_back(Shelved { digest, number, at: now, keying, tree }),
        }
        while self.shelf.iter().map(Shelved::bytes).sum::<usize>() > KEYING_BYTES {
            self.shelf.pop_front();
        }
    }

    pub fn shelved(&self, digest: &Digest) -> Option<&Shelved> {
        self.shelf.iter().find(|shelved| shelved.digest == *digest)
    }

    /// Drops old material, but not that of the newest key or the next, which may be needed at any time.
    pub fn expire(&mut self, now: Time) {
        let keyed = self.keyed();
        self.shelf.retain(|shelved| {
            [keyed, keyed.next()].contains(&shelved.number) || now - shelved.at < KEYING_LIFE
        });
    }

    fn epoch_of(&self, number: ViewNumber) -> Option<&Epoch> {
        self.current.as_ref().filter(|(keyed, _)| *keyed == number).map(|(_, epoch)| epoch)
    }

    fn adopt(&mut self, view: &View, epoch: Epoch) -> EpochSecret {
        let secret = epoch.secret();
        self.current = Some((view.number, epoch));
        secret
    }
}

/// Whether all who hold the key are seated. A seat may lack a leaf: a new group is founded without
/// the members who are silent at the time.
fn fits(epoch: &Epoch, view: &View) -> bool {
    epoch.holders().into_iter().all(|holder| view.seat_of(holder).is_some())
}

impl Shelved {
    fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.keying.commit.len()
            + self.keying.welcome.len()
            + self.tree.as_ref().map_or(0, |tree| tree.len())
    }
}
