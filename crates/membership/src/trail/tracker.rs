//! How far a straggler has checked a trail, and for how long its person is spared a Regroup.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Time, ms};

use crate::tuning::REPEAT_EVERY;
use crate::{MAX_MEMBERS, View};

/// How long a trail is asked for before the person is told of a successor that is not proven.
const PATIENCE: Duration = ms(1_500);

pub(crate) struct Tracker {
    /// Until when the person is not told. That is put off for as long as the trail leads on.
    patient_until: Time,
    /// When we last asked, and whom since we last got further. Few may hold the early views.
    asked: (Option<Time>, BTreeSet<DeviceId>),
    /// The last view that it has proven, in our branch or a successor.
    reached: Option<Arc<View>>,
}

/// What to make of an answer from a branch that says it has a trail.
pub(crate) enum Progress {
    /// The trail has proven this to be its first view.
    Arrived(Arc<View>),
    /// The answerer is to be asked the way.
    Ask,
    Wait,
}

impl Tracker {
    pub fn new(now: Time, round_trip: Duration, reached: Option<Arc<View>>) -> Self {
        Self { patient_until: now + patience(round_trip), asked: Default::default(), reached }
    }

    pub fn is_patient(&self, now: Time) -> bool {
        now < self.patient_until
    }

    /// How far it has led from our `own` view.
    pub fn reached<'a>(&'a self, own: &'a Arc<View>) -> &'a Arc<View> {
        self.reached.as_ref().unwrap_or(own)
    }

    /// Whether it has led to a view that seats `device`.
    pub fn has_met(&self, device: &DeviceId) -> bool {
        self.reached.as_ref().is_some_and(|view| view.seat(device).is_some())
    }

    pub fn handle_answer(
        &mut self,
        now: Time,
        round_trip: Duration,
        (answerer, branch): (DeviceId, BranchId),
    ) -> Progress {
        let (asked_at, asked) = &mut self.asked;
        let rest = match asked.contains(&answerer) || asked.len() >= MAX_MEMBERS {
            false => REPEAT_EVERY,
            true if now < self.patient_until => 2 * REPEAT_EVERY,
            true => PATIENCE,
        };
        let is_first = |view: &Arc<View>| view.branch_id() == branch && view.number.0 == 1;
        if let Some(first) = self.reached.clone().filter(is_first) {
            self.patient_until = now + patience(round_trip);
            Progress::Arrived(first)
        } else if asked_at.is_none_or(|at| now - at >= rest) {
            asked.extend((asked.len() < MAX_MEMBERS).then_some(answerer));
            // Old disks can close a call twice, so the way so far may not be the answerer's.
            self.reached.take_if(|_| now >= self.patient_until);
            Progress::Ask
        } else {
            Progress::Wait
        }
    }

    pub fn handle_asked(&mut self, now: Time) {
        self.asked.0 = Some(now);
    }

    pub fn handle_proven(&mut self, now: Time, round_trip: Duration, view: Arc<View>) {
        self.reached = Some(view);
        self.asked.1.clear();
        if self.is_patient(now) {
            self.patient_until = now + patience(round_trip);
        }
    }
}

fn patience(round_trip: Duration) -> Duration {
    PATIENCE + 4 * round_trip
}
