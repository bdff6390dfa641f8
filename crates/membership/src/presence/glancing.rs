//! A survey takes time for each seat, and a crowd's hub gets a message from each. So in a crowd one
//! survey serves for a while, and meanwhile a member looks only at itself and its hub.

use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, ms};
use muster_net::{CROWD, Net};

use super::hub::is_notable;
use super::{Presence, Reach};
use crate::View;
use crate::message::Status;

/// How long a survey serves the hub, and one who has a hub. A view or a bulletin ends that at once.
const SERVES: [Duration; 2] = [ms(20), ms(250)];

impl Presence {
    /// Brings the last survey up to date, and says when to look again. `None` if it no longer serves.
    pub fn glance(
        &mut self,
        now: Time,
        net: &dyn Net,
        view: &View,
        (me, status): (DeviceId, Status),
    ) -> Option<Time> {
        let (at, hash) = self.surveyed.filter(|_| view.seats.len() > CROWD)?;
        let follows = self.only_follows();
        let until = Some(at + SERVES[usize::from(follows)]);
        let until = until.filter(|until| now < *until && hash == view.hash())?;
        self.set_status(view.index(&me)?, status);
        if follows {
            let at = usize::from(view.index(&self.hub()?)?);
            let Reach { voice, present, restarted_at, home, .. } = self.seats[at];
            let hub = self.reach_of(now, &view.seats[at], voice, net.signs(&voice).as_ref());
            self.seats[at] = Reach { present, restarted_at, home, ..hub };
        }
        Some(if follows { now + self.beat() } else { until })
    }

    /// Whether a `status` that `peer` has given in passing is the hub's business, and not ours.
    pub fn leaves_to_hub(&self, peer: &Incarnation, status: Status) -> bool {
        self.seats.len() > CROWD
            && self.only_follows()
            && !self.is_following(peer)
            && !is_notable(status)
    }

    fn only_follows(&self) -> bool {
        !self.is_hub() && !self.is_adrift() && self.is_quorate()
    }
}
