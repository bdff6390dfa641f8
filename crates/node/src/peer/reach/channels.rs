//! Getting onto a standing channel.

use muster_base::{CallId, Time};
use muster_membership::{CommandError, Membership, Opening};

use crate::{Channel, Peer};

impl Peer {
    /// Looks for the call of a channel on this device's card, and joins it. No ticket is needed.
    ///
    /// Gives the call that the peer already has on that channel, saved or live, or else a stand-in.
    /// A stand-in reports [`crate::Refusal::NoCall`] if nobody is on the air, and goes on looking
    /// until [`crate::Event::Moved`] leads to the real call. [`Self::regroup`] opens one at once,
    /// and [`Self::leave`] ends the search.
    pub fn join_channel(
        &mut self,
        now: Time,
        channel: &Channel,
        opening: Opening,
    ) -> Result<CallId, CommandError> {
        let shown = self.calls.iter().filter(|call| call.is_shown()).map(|call| &call.membership);
        let mut on_channel = shown.filter(|call| call.channel() == Some(channel));
        let off_hook = on_channel.clone().find(|call| call.is_off_hook());
        let call = match off_hook.or_else(|| on_channel.find(|call| call.is_counted_on())) {
            Some(call) => call.call(),
            None => {
                let stand_in =
                    Membership::stand_in(now, self.who.clone(), self.random.fork(), channel)?;
                // One that has just hung up or moved on has the same id.
                if let Some(at) = self.position(stand_in.0.call()) {
                    self.calls.remove(at);
                }
                self.add(stand_in)
            }
        };
        self.membership(call)?.look_for_call(now, opening);
        Ok(call)
    }
}
