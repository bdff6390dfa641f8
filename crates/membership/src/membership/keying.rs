//! Getting each view's key: staging it early, following commits late, or giving up.

use std::sync::Arc;
use std::time::Duration;

use muster_base::{DeviceId, Time, ms};
use muster_consensus::Step;
use muster_keys::{EpochSecret, Keying, Welcome};
use muster_net::{Net, Past};

use super::Membership;
use crate::ViewNumber;
use crate::group_key::Progress;
use crate::message::Proposed;
use crate::presence::Reach;
use crate::tuning::{BUSY_TICK, INSTANT};
use crate::{KeyEvent, Output, Trace, View};

/// How long a keying may take beyond its round trips. Where the air is short it is the second: a new
/// seat costs everybody a commit, and so makes others fall behind.
const KEY_PATIENCE: [Duration; 2] = [ms(150), ms(3_000)];

impl Membership {
    pub(super) fn shelve_keying(&mut self, now: Time, number: ViewNumber, proposed: &Proposed) {
        let named = proposed.proposal.step().keying;
        if let Some(keying) = proposed.keying.clone().filter(|keying| keying.digest() == named) {
            self.key.shelve(now, number.next(), keying);
        }
    }

    /// Keeps a keying that was fetched. Anybody may send one that a certified view names: it may be
    /// that only those whom the view removed have it.
    pub(super) fn handle_keys(
        &mut self,
        now: Time,
        sender: &DeviceId,
        number: ViewNumber,
        keying: Arc<Keying>,
    ) {
        let step = self.history.as_ref().and_then(|history| Some(history.get(number)?.1));
        let named = step.is_some_and(|step| step.keying == keying.digest());
        if number > self.key.keyed() && (named || self.may_know_better(sender)) {
            self.key.shelve(now, number, keying);
        }
    }

    /// Keeps a Welcome. No view names its tree, so not just anybody's will do.
    pub(super) fn handle_welcome(
        &mut self,
        now: Time,
        sender: &DeviceId,
        number: ViewNumber,
        welcome: Arc<Welcome>,
    ) {
        if number > self.key.keyed() && self.may_know_better(sender) {
            self.key.shelve_welcome(now, number, welcome);
            self.round.unstaged = Some(now);
        }
    }

    /// Does what the newest proposal calls for and our vote need not wait for. That is put off for an
    /// instant, in which the driver starts the write and sends what is ready. A voter who guides nobody
    /// needs the key only a round trip later, and leaves its processor free until the vote has gone.
    pub(super) fn follow_proposal(&mut self, now: Time, net: &mut dyn Net) {
        let Some(since) = self.round.unstaged.take() else { return };
        let only_votes = self.round.answered_at.is_some()
            && self.presence.is_large()
            && !self.round.campaign.is_ours()
            // There the certificate is sealed under the new key.
            && !net.own().in_camp
            && self.catch_up.wards.is_empty();
        let slack = if only_votes { self.presence.round_trip() / 3 } else { INSTANT };
        let due = since + slack.clamp(INSTANT, BUSY_TICK);
        if now < due {
            self.round.unstaged = Some(since);
            return self.wake_by(due);
        }
        for (next, step) in self.open_views().0 {
            self.stage(now, net, &next, &step);
            self.key.stage_entry(&next, &step);
            if next.number == self.number().next() {
                self.send_convoys(now, net, &next, &step);
            } else if !self.key.is_staged(&next) {
                continue;
            }
            self.welcome(now, net, &next, &step);
        }
    }

    /// Gets the key of a proposed view ready, and its tree for the entrants who may ask for it.
    pub(super) fn stage(&mut self, now: Time, net: &mut dyn Net, next: &Arc<View>, step: &Step) {
        let Some(keying) = self.key.keying(step) else { return };
        if let Some(epoch) = self.key.follow(next, &keying)
            && let Some(secret) = self.key.stage(now, next, epoch, keying)
        {
            self.emit_key(now, net, KeyEvent::Staged, next.clone(), secret);
        }
    }

    /// Follows the commits up to the newest view, or concludes that only a new seat will help.
    pub(super) fn follow_keys(&mut self, now: Time, net: &mut dyn Net) {
        while let Some(history) = &self.history {
            let lost = match self.key.advance(history) {
                Progress::Keyed(view, secret) => {
                    self.key.wanted_since = None;
                    self.emit_key(now, net, KeyEvent::Keyed, view, secret);
                    continue;
                }
                Progress::Done => {
                    self.key.wanted_since = None;
                    false
                }
                Progress::Waiting => {
                    let since = *self.key.wanted_since.get_or_insert(now);
                    if !self.key.lost {
                        self.wake_by(now + BUSY_TICK);
                    }
                    let hopeless = self.key_is_late(now)
                        && !self.presence.seats().iter().any(Reach::holds_key);
                    self.key.lost || hopeless || self.key_is_lost(now, net, since)
                }
                Progress::Lost => {
                    self.key.wanted_since = None;
                    true
                }
            };
            if lost && !self.key.lost {
                self.trace(Trace::Rare("key lost"));
            }
            self.key.lost = lost;
            if let Some(due) = self.key.erase_outdated(now, self.number()) {
                self.wake_by(due);
            }
            return;
        }
    }

    /// Whether to give up on a keying, and ask for a new seat. Those who have the key may all have
    /// come in after the commit that we lack.
    fn key_is_lost(&self, now: Time, net: &dyn Net, wanted_since: Time) -> bool {
        let since = wanted_since.max(self.downloading_at(net).unwrap_or_default());
        let seat = self.view().and_then(|view| view.seat_of(self.me)).filter(|_| !self.has_key());
        let may_come = !seat.is_some_and(|seat| self.catch_up.is_outdated(seat.since));
        let patience = KEY_PATIENCE[usize::from(may_come && net.pressure(now).past == Past::Short)];
        now - since > patience + 4 * self.fetch_trip(now, net)
    }

    /// Whether a keying that we wait for has had time to arrive.
    pub(super) fn key_is_late(&self, now: Time) -> bool {
        self.key.wanted_since.is_some_and(|since| now - since > ms(60) + self.presence.round_trip())
    }

    #[cfg(test)]
    pub(crate) fn keyed(&self) -> ViewNumber {
        self.key.keyed()
    }

    /// Whether we have a seat, and a key from which we expect to reach the newest.
    pub(super) fn has_key(&self) -> bool {
        let seat = self.view().and_then(|view| view.seat_of(self.me));
        seat.is_some_and(|seat| self.key.keyed() >= seat.since) && !self.key.lost
    }

    pub(super) fn emit_key(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        event: fn(Arc<View>, EpochSecret) -> KeyEvent,
        view: Arc<View>,
        secret: EpochSecret,
    ) {
        #[cfg(feature = "sabotage")]
        let secret = match self.who.probe.breaks(crate::Sabotage::KeepOldKey) {
            true => EpochSecret(Default::default()),
            false => secret,
        };
        self.trace(Trace::Secret(view.clone(), secret.clone()));
        self.tell_keys(now, net, event(view, secret));
    }

    /// The links learn of a key at once, since our very next message may be multicast.
    pub(super) fn tell_keys(&mut self, now: Time, net: &mut dyn Net, event: KeyEvent) {
        event.give_to(now, net);
        self.outputs.push_back(Output::Key(event));
    }
}
