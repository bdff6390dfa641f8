//! Listeners for whom no presence speaks. They are asked whether they listen, and served while they answer.
//!
//! Those who have long been silent are mostly beyond one cut, and come back together. So they are asked
//! in turn, and all at once only when one of them has answered.

use std::time::Duration;

use muster_base::{Incarnation, ms};

use super::Speaking;
use crate::frame::PERIOD;
use crate::media::MediaContext;
use crate::packet::Item;

/// Whoever has not been heard for this long is silent.
const SILENT: Duration = ms(1_500);

impl Speaking {
    /// Whether `peer` gets the next bundle. Follow with [`Self::ask_doubted`].
    pub(super) fn serves_doubtful(&mut self, cx: &MediaContext, peer: Incarnation) -> bool {
        let Some(link) = cx.links.health(&peer).filter(|it| !it.voice.deaf) else { return false };
        let lag = cx.links.pressure(cx.now).lag;
        let grace = link.round_trip + 2 * (PERIOD + lag);
        let listener = self.listeners.entry(peer);
        let (is_due, serve) = listener.doubt(cx.now, self.began.0, grace);
        let was_heard = |within| link.heard_at.is_some_and(|at| cx.now - at < within);
        // One who is heard again after a break most likely hears us too, and presence will soon say so.
        let is_back = |within| link.heard_at.is_some() && cx.now - link.unbroken_since < within;
        if is_due && !is_back(grace) {
            let is_silent = !(serve || link.present_since.is_some() || was_heard(SILENT));
            self.doubted.push((
                is_silent && listener.has_never_answered(),
                listener.asked_at,
                peer,
            ));
        }
        // Between starved peers the answer is late. So there it must do that the listener is heard.
        serve || is_back(2 * grace) || was_heard(2 * lag)
    }

    pub(super) fn ask_doubted(&mut self, cx: &mut MediaContext) {
        self.doubted.sort_unstable();
        for (is_silent, _, peer) in self.doubted.drain(..) {
            if is_silent && !self.listeners.take_turn(cx.now, cx.keys.members()) {
                break;
            }
            self.listeners.entry(peer).ask(cx.now, self.began.0);
            if !cx.is_overloaded() {
                cx.send(&peer, &Item::Hello);
            }
        }
    }
}
