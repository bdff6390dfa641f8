//! Getting onto a standing channel, and saying why that has to wait.

use muster_node::{BranchId, Channel, Context, Opening, Refusal};

use super::Session;
use super::call::{CallStage, ShownCall};
use crate::failure::Failure;

impl Session {
    /// Gives the channel's call, or what stands in for it while the peer looks.
    pub fn join_channel(
        &mut self,
        cx: &mut Context,
        channel: &Channel,
        opening: Opening,
    ) -> Result<BranchId, Failure> {
        self.refuse_if_out(cx)?;
        let id = cx.peer.join_channel(cx.now, channel, opening)?;
        self.stay_in(channel);
        self.want(cx, id).channel = Some(channel.clone());
        Ok(id)
    }

    /// Whether the person is on `channel`, or waits there.
    pub(super) fn is_on(&self, channel: &Channel) -> bool {
        self.on(channel).is_some()
    }

    pub(super) fn on(&self, channel: &Channel) -> Option<(&BranchId, &ShownCall)> {
        self.calls
            .iter()
            .find(|(_, call)| call.is_shown() && call.channel.as_ref() == Some(channel))
    }
}

impl ShownCall {
    /// Whether `refusal` is one that a person on a channel sits out, as they would by a radio.
    pub fn waits_out(&self, refusal: Refusal) -> bool {
        self.channel.is_some()
            && matches!(refusal, Refusal::NoCall | Refusal::CutOff | Refusal::Unassigned)
    }

    /// `refusal`, with what the person can do about it.
    pub fn explain(&self, refusal: Refusal) -> Failure {
        let mut failure = Failure::from(refusal);
        let channel = self.channel.as_ref().filter(|_| self.waits_out(refusal));
        failure.message = match (refusal, channel) {
            _ if !self.is_open() || self.rung => return failure,
            (Refusal::NoCall, Some(channel)) => format!(
                "no card holder within reach is on {channel}. Its call opens when another joins. To \
                 open it now: `muster join {channel} --open`. If others are on it already, give \
                 one's address with --via"
            ),
            (Refusal::Unassigned, _) => return failure,
            (_, Some(channel)) => format!(
                "{refusal}. To talk with those in reach, in a new call: `muster regroup {channel}`"
            ),
            (Refusal::CutOff, None) if !matches!(self.stage, CallStage::Joining(_)) => {
                format!("{refusal}. To talk with those in reach, in a new call: `muster regroup`")
            }
            _ => return failure,
        };
        failure
    }
}
