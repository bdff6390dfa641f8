//! A membership with its own links, which it is lent as a peer would lend them.

use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};

use muster_base::Time;
use muster_link::Links;
use muster_net::LinkEvent;

use crate::message::{Answer, Verdict};
use crate::{CommandError, Membership, Newborn, Output, Regrouping, Ticket};

pub struct Member {
    membership: Membership,
    links: Links,
}

impl Member {
    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    pub fn handle_link(&mut self, now: Time, event: LinkEvent) {
        self.membership.handle_link(now, &mut self.links, event);
    }

    pub fn handle_saved(&mut self, now: Time, saved: bool) {
        self.membership.handle_saved(now, &mut self.links, saved);
    }

    pub fn poll_output(&mut self, now: Time) -> Option<Output> {
        self.membership.poll_output(now, &mut self.links)
    }

    pub fn rejoin(&mut self, now: Time, ticket: &Ticket) {
        self.membership.rejoin(now, &mut self.links, ticket);
    }

    pub fn regroup(
        &mut self,
        now: Time,
        addresses: &[SocketAddr],
    ) -> Result<Regrouping, CommandError> {
        self.membership.regroup(now, &mut self.links, addresses)
    }

    pub fn head_for(&mut self, now: Time, winner: &Self, ticket: &Ticket) {
        self.membership.head_for(now, &mut self.links, winner, ticket);
    }

    pub fn plain_answer(&self, now: Time, verdict: Verdict) -> Answer {
        self.membership.plain_answer(now, &self.links, verdict)
    }

    pub fn invite(&self, addresses: &[SocketAddr]) -> Result<Ticket, CommandError> {
        self.membership.invite(&self.links, addresses)
    }
}

impl From<Newborn> for Member {
    fn from((membership, net): Newborn) -> Self {
        Self { membership, links: Links::from_net(net) }
    }
}

impl Deref for Member {
    type Target = Membership;

    fn deref(&self) -> &Membership {
        &self.membership
    }
}

impl DerefMut for Member {
    fn deref_mut(&mut self) -> &mut Membership {
        &mut self.membership
    }
}
