//! A recorder or a gateway has nobody to press Regroup, so it follows a member who has.
//!
//! It goes by nothing but that member's signed answer to its own knock. An offer may have been passed
//! on, and may lead to a call that no person chose.

use std::net::SocketAddr;

use muster_base::{BranchId, Time};
use muster_consensus::{MAX_ANCESTORS, Request};
use muster_net::Net;

use crate::membership::Membership;
use crate::message::Answer;
use crate::{Kind, Lead, Output, ViewNumber};

impl Membership {
    /// Notes that the person has come here by regrouping from `old`.
    pub fn note_regroup(&mut self, old: &Self) {
        let heard = if old.has_voice() { old.number() } else { ViewNumber::default() };
        self.note_regroups(&[(old.branch_id, heard)]);
    }

    pub(super) fn note_regroups(&mut self, regroups: &[(BranchId, ViewNumber)]) {
        let mut all = self.notes.regroups.clone();
        all.retain(|(branch_id, _)| regroups.iter().all(|(newer, _)| newer != branch_id));
        all.extend(regroups.iter().filter(|(branch_id, _)| *branch_id != self.branch_id));
        all.drain(..all.len().saturating_sub(MAX_ANCESTORS));
        if all != self.notes.regroups {
            self.notes.regroups.clone_from(&all);
            self.save_notes();
            self.stirred = true;
        }
    }

    /// [`Answer::regrouped`] for a knock with `request`, which comes only to the gate of its own call.
    pub(in crate::membership) fn regrouped_from(
        &self,
        gate: BranchId,
        request: &Request,
    ) -> Option<ViewNumber> {
        let (_, heard) = self.notes.regroups.iter().find(|(branch_id, _)| *branch_id == gate)?;
        (!self.shuts_out(&request.claim.device)).then_some(*heard)
    }

    /// Knocks where the offer leads. On a large side our turn at that door would be long in coming.
    pub(super) fn ask_at_offer(&mut self, now: Time, net: &mut dyn Net) {
        if !self.who.kind.is_person()
            && let Some(way) = self.offers.poll_asking(now, &mut self.random).cloned()
        {
            self.knock_at(now, net, way.addresses());
        }
    }

    /// Follows whoever gave `answer`, if that is a member who has regrouped and we have no person.
    pub(in crate::membership) fn follow_person(
        &mut self,
        now: Time,
        from: SocketAddr,
        answer: &Answer,
    ) {
        let Some(heard) = answer.regrouped.filter(|_| answer.quorate) else { return };
        // Those who were dropped with us were in the last list that seated us.
        let mut lists =
            self.view().into_iter().chain(self.former_side.iter().map(|(side, _)| side));
        let Some(seat) = lists.find_map(|list| list.seat(&answer.device)) else { return };
        let is_keyless_gateway = match self.who.kind {
            Kind::Recorder => false,
            Kind::Gateway | Kind::Radio if !self.has_voice() => true,
            Kind::Gateway | Kind::Radio if heard >= seat.since => false,
            Kind::Gateway | Kind::Radio | Kind::Person | Kind::Handset(_) => return,
        };
        if self.disk.has_record()
            && self.is_stranded(now)
            && !self.shuts_out(&answer.device)
            && self.offers.poll_following(now, &mut self.random)
        {
            self.outputs.push_back(Output::Lead(Lead::Follow {
                ticket: self.ticket_to(from, answer),
                is_keyless_gateway,
            }));
        }
    }
}
