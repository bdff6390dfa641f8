//! What is kept of a branch that has been closed or has merged: enough for anybody at one of its last
//! views to check the end.

use std::sync::Arc;

use muster_base::{DeviceId, wire};
use muster_consensus::{Change, SignedRecovery};
use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::history::{Certified, Chain, History, Leg};
use crate::limits::FAR_VIEWS;
use crate::{Charter, Passage, View, ViewNumber};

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
    deed: Option<SignedRecovery>,
}

/// A way through one branch, as a straggler is shown it. With a deed, it ends in the successor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub legs: Vec<Leg>,
    pub deed: Option<SignedRecovery>,
}

impl Stretch {
    /// As much as fits of what `history` has up to the `last` view, and `archive` before that.
    pub fn new(
        history: &History,
        archive: &Archive,
        last: &View,
        deed: Option<SignedRecovery>,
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

    pub fn deed(&self) -> Option<&SignedRecovery> {
        self.deed.as_ref()
    }

    /// The rest of it for a peer with view `have`, unless that needs earlier steps too.
    pub fn from(&self, have: ViewNumber) -> Option<Stage> {
        // A signer may have learned of one more view than was closed.
        let passed = (have.0.checked_sub(self.after.0)? as usize).min(self.steps.len());
        let rest = Chain { after: have, base: None, steps: self.steps[passed..].to_vec() };
        Some(Stage { legs: vec![Leg::Chain(rest)], deed: self.deed.clone() })
    }

    /// Whether any of its steps may have taken the place of `device` for good.
    pub fn removes(&self, device: &DeviceId) -> bool {
        self.steps.iter().any(|it| {
            it.step.expelled().any(|it| it == *device)
                || it.step.changes.iter().any(|change| may_see_off(change, device))
        })
    }

    /// The part that ends with the expulsion of `device`, if that had a place in the call until then.
    pub fn until_bar_of(&self, archive: &Archive, device: &DeviceId) -> Option<Self> {
        let end = self.steps.iter().position(|it| it.step.expelled().any(|it| it == *device))?;
        let steps = self.steps[..=end].to_vec();
        let start = archive.closed(self.charter.branch_id).zip(self.after.0.checked_sub(1));
        let start = start.and_then(|(pages, before)| pages.read(ViewNumber(before), 1));
        let mut has_place =
            start.map(|it| it.view().seat(device).is_some() || it.view().dropped(device));
        for change in steps.iter().flat_map(|it| &it.step.changes) {
            has_place = match change {
                Change::Seat(request, _) if request.claim.device == *device => Some(true),
                _ if may_see_off(change, device) => Some(false),
                // View 1 is not kept, but a person can name only somebody whom their call knows.
                Change::Expel(it) if it.question.subject == *device && self.after.0 == 1 => {
                    has_place.or(Some(!it.question.upholds()))
                }
                _ => has_place,
            };
        }
        has_place?.then(|| Self {
            steps,
            deed: None,
            charter: self.charter.clone(),
            after: self.after,
        })
    }

    /// Part of the way from view `have` to where it begins.
    pub fn approach(&self, archive: &Archive, have: ViewNumber) -> Option<Stage> {
        let views = archive.closed(self.charter.branch_id)?.read(have, FAR_VIEWS)?;
        let legs = views.plan(&[], views.at(have)?, None, self.after.min(views.view().number));
        (!legs.is_empty()).then_some(Stage { legs, deed: None })
    }
}

/// Whether `change` may record a hang-up of `device`.
fn may_see_off(change: &Change, device: &DeviceId) -> bool {
    match change {
        Change::Act(signed) => signed.act.gives_up_seat() && signed.device == *device,
        Change::Learn(lesson) => lesson.hang_ups().iter().any(|it| it.device() == *device),
        _ => false,
    }
}

impl Stage {
    /// Its steps from `view` on, for the log. No signature is checked.
    pub fn passages(&self, mut view: Arc<View>) -> Vec<Passage> {
        let mut passages = Vec::new();
        for leg in &self.legs {
            let (base, steps) = match leg {
                Leg::Chain(chain) => (Some(view), &chain.steps),
                Leg::Jump(changes, steps) => (changes.apply(&view).map(Arc::new), steps),
            };
            let after = base.as_ref().map(|it| it.number).unwrap_or_default();
            let chain = Chain { after, base, steps: steps.clone() };
            let Some(views) = History::replay(&chain, after, leg.last()) else { break };
            passages.extend(views.passages());
            view = views.view().clone();
        }
        passages
    }

    /// The view that this proves to a peer that believes `view`.
    pub fn follow(&self, view: Arc<View>) -> Option<Arc<View>> {
        let fits = self.legs.first()?.needs() == Some(view.number);
        let last = self.legs.iter().try_fold(fits.then_some(view)?, |it, leg| leg.follow(&it))?;
        self.deed.as_ref().map_or(Some(last.clone()), |deed| deed.verify(&last).map(Arc::new))
    }
}
