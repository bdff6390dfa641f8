//! What is kept of a branch that has been closed or has merged: enough for anybody at one of its last
//! views to check the end.

use std::sync::Arc;

use muster_base::wire;
use muster_consensus::SignedClosing;
use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::history::{Certified, Chain, History};
use crate::{Charter, View, ViewNumber};

/// The most bytes of steps that a record keeps of one closed call. The archive has the earlier ones.
const STRETCH_BYTES: usize = 56 * 1024;

/// The end of one branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    charter: Arc<Charter>,
    /// The view that the first step applies to.
    after: ViewNumber,
    steps: Vec<Arc<Certified>>,
    /// Without one, the last view has voted where to go.
    deed: Option<SignedClosing>,
}

impl Stretch {
    /// As much as fits of what `history` has up to the `last` view, and `archive` before that.
    pub fn new(
        history: &History,
        archive: &Archive,
        last: &View,
        deed: Option<SignedClosing>,
    ) -> Self {
        let Chain { mut after, mut steps, .. } = history.whole();
        steps.truncate(last.number.0.saturating_sub(after.0) as usize);
        while wire::encode(&steps).len() < STRETCH_BYTES
            && let Some(page) = archive.read_back(ViewNumber(1), after)
            && page.after < after
        {
            (after, steps) = (page.after, [page.steps, steps].concat());
        }
        let mut bytes = 0;
        let excess = steps.iter().rposition(|step| {
            bytes += wire::encode(step).len();
            bytes > STRETCH_BYTES
        });
        steps.drain(..excess.map_or(0, |at| at + 1));
        let after = ViewNumber(last.number.0 - steps.len() as u32);
        Self { charter: last.charter.clone(), after, steps, deed }
    }

    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    pub fn after(&self) -> ViewNumber {
        self.after
    }

    pub fn deed(&self) -> Option<&SignedClosing> {
        self.deed.as_ref()
    }

    /// The part that a peer with view `have` needs, unless it needs earlier steps too.
    pub fn from(&self, have: ViewNumber) -> Option<Self> {
        // A signer may have learned of one more view than was closed.
        let passed = (have.0.checked_sub(self.after.0)? as usize).min(self.steps.len());
        Some(Self { after: have, steps: self.steps[passed..].to_vec(), ..self.clone() })
    }

    /// Its steps, as views of the receiver's own branch.
    pub fn chain(self) -> Chain {
        Chain { after: self.after, base: None, steps: self.steps }
    }

    /// The successor's first view, if this leads there from `view`.
    pub fn follow(&self, view: Arc<View>) -> Option<Arc<View>> {
        let passed = view.number.0.checked_sub(self.after.0)? as usize;
        let mut steps = self.steps.iter().skip(passed);
        let last = steps.try_fold(view, |view, step| Some(step.check(&view)?.view().clone()))?;
        self.deed.as_ref()?.verify(&last).map(Arc::new)
    }
}
