//! The whole protocol as one state machine.
#![allow(unused_variables)]

use std::net::SocketAddr;

use crate::*;

/// One device in all its calls: events in, actions out. It has no socket, disk, clock or thread.
///
/// A driver creates it, gives it each saved record with [`Self::restore`], and then loops:
///
/// 1. Pass on what happened: datagrams, finished writes, frames to speak, a person's commands.
/// 2. Call [`Self::handle_timeout`] if the time of [`Self::poll_timeout`] has come.
/// 3. Carry out every [`Self::poll_action`], in order, until there is none.
/// 4. Sleep until [`Self::poll_timeout`], or until something else happens.
///
/// `now` never goes back, and goes on counting while the process is stopped or the host sleeps.
pub struct Peer {}

/// What a peer starts with.
pub struct Config {
    /// The device's key.
    pub identity: Identity,
    /// What others see.
    pub name: Name,
    /// Secret, and fresh at each start.
    pub random: Random,
    /// Where others can reach this peer, best first. Tickets name these.
    pub addresses: Vec<SocketAddr>,
    /// The default, except in the lab.
    pub probe: Probe,
}

/// What the driver must do.
#[derive(Debug)]
pub enum Action {
    /// Send a datagram.
    Send(Transmit),
    /// Write and sync, then call [`Peer::handle_saved`]. A call has one write under way at most.
    Save(CallId, Write),
    /// Delete the call's record, in order with its writes. No reply is due.
    Forget(CallId),
    /// Play a speaker's frame.
    Play(CallId, DeviceId, Frame),
    /// Tell the person.
    Event(CallId, Event),
    /// Only with [`Probe::trace`].
    Trace(CallId, Trace),
    /// Only with [`Probe::trace`].
    Sealed(CallId, Sealed),
}

/// A record that makes no sense. The call is treated as one whose record was lost.
#[derive(Debug, thiserror::Error)]
#[error("the saved record of the call is damaged")]
pub struct DamagedRecord;

impl Peer {
    /// A peer in no call.
    pub fn new(config: Config) -> Self {
        todo!()
    }
    /// Returns to a call from the entries of its record.
    pub fn restore(
        &mut self,
        now: Time,
        call: CallId,
        entries: &[Vec<u8>],
    ) -> Result<(), DamagedRecord> {
        todo!()
    }
    /// Starts a call. With `ask`, each newcomer needs a majority's yes.
    pub fn start_call(&mut self, now: Time, name: Name, ask: bool) -> CallId {
        todo!()
    }
    /// Asks to join, until it is in, is refused for good or hangs up. For a call that the peer
    /// already has, the ticket replaces the one that it asks with.
    pub fn join(&mut self, now: Time, ticket: &Ticket) -> CallId {
        todo!()
    }
    /// Hangs up. [`Event::Ended`] follows once the others have recorded it.
    pub fn leave(&mut self, now: Time, call: CallId) -> Result<(), CommandError> {
        todo!()
    }
    /// A ticket for the call.
    pub fn invite(&self, now: Time, call: CallId) -> Result<Ticket, CommandError> {
        todo!()
    }
    /// Asks for a view that cancels every ticket given out so far.
    pub fn cancel_tickets(&mut self, now: Time, call: CallId) -> Result<(), CommandError> {
        todo!()
    }
    /// Asks the people to expel a member or a lately absent device, and says yes.
    pub fn expel(
        &mut self,
        now: Time,
        call: CallId,
        device: DeviceId,
    ) -> Result<PollId, CommandError> {
        todo!()
    }
    /// Answers a question.
    pub fn vote(
        &mut self,
        now: Time,
        call: CallId,
        poll: PollId,
        yes: bool,
    ) -> Result<(), CommandError> {
        todo!()
    }
    /// Leaves a call without a quorum for its successor: the one on offer, or else a new one.
    pub fn regroup(&mut self, now: Time, call: CallId) -> Result<CallId, CommandError> {
        todo!()
    }
    /// Sends a frame, if the peer is on the air in that call.
    pub fn speak(&mut self, now: Time, call: CallId, frame: &Frame) {
        todo!()
    }
    /// Every call that the peer is in, or is entering or leaving.
    pub fn status(&self, now: Time) -> Vec<CallStatus> {
        todo!()
    }
    /// Changes [`Config::addresses`].
    pub fn set_addresses(&mut self, addresses: Vec<SocketAddr>) {
        todo!()
    }

    /// Takes a UDP payload, and may overwrite it.
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &mut [u8]) {
        todo!()
    }
    /// Takes the result of an [`Action::Save`]. After a failure the next write is a replacement.
    pub fn handle_saved(&mut self, now: Time, call: CallId, saved: bool) {
        todo!()
    }
    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Time) {
        todo!()
    }
    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        todo!()
    }
    /// The next thing to do.
    pub fn poll_action(&mut self, now: Time) -> Option<Action> {
        todo!()
    }
}
