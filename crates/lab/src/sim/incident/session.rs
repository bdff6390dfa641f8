//! What a person asks of their program, and what it tells them.

use muster_node::DeviceId;
use muster_session::failure::Failure;
use muster_session::hearing::Hearing;
use muster_session::session::{ControlRequest, Subscriber, Subscription};

use super::Incident;
use crate::record::PeerIndex;

impl Incident {
    /// Gives `peer` what a command would. The reports come as time passes, and end with the command.
    pub fn ask(
        &mut self,
        peer: PeerIndex,
        request: ControlRequest,
    ) -> Result<Subscription, Failure> {
        let (sink, reports) = Subscriber::new();
        let served =
            self.sim.hosts[peer].with_session(self.sim.now, |it, cx| it.serve(cx, request, sink));
        self.sim.drain(peer);
        served.map(|()| reports)
    }

    /// What `peer`'s screens say of who hears it.
    #[track_caller]
    pub fn hearing(&mut self, peer: PeerIndex) -> Hearing<DeviceId> {
        let call = self.branch_id(peer).expect("the peer is in the call").call_id();
        let hearing =
            self.sim.hosts[peer].with_session(self.sim.now, |it, cx| it.hearing_in(cx, call));
        hearing.expect("its screens show the call")
    }
}
