//! A channel's call in which only guests answer. They have no pass, and a former guest could answer
//! alike. So a card holder enters it only by the chain from a view that it has had itself.

use std::net::SocketAddr;

use muster_base::{DeviceId, Time};

use super::Membership;
use super::hosts::Way;
use crate::message::Answer;
use crate::{Lead, Memento, Output};

impl Membership {
    /// What the device needs to find this call again, if it may have left guests in it.
    pub fn way_back(&self) -> Option<(DeviceId, Memento)> {
        let view = self.post.as_ref().and(self.view())?;
        let mut others = view.seats.iter().filter(|it| it.device != self.me.0);
        let has_guests = others.any(|it| self.way_of(&it.device) != Some(Way::Card));
        has_guests.then(|| (self.me.0, Memento::LeftGuests(self.call, view.number, view.print())))
    }

    /// Takes an answer at the gate that bears no pass.
    pub(in crate::membership) fn handle_guests_answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        answer: &Answer,
    ) {
        if self.shuts_out(&answer.device) || self.is_guest_of_the_barred(&answer.device) {
            return;
        }
        // If it lies about a frozen call, that costs a person's tap.
        self.meet_answerer(now, answer);
        let left = self.remembered(|it| &it.left_guests).iter().find(|it| it.0 == answer.call);
        if let Some(&(call, number, print)) = left.filter(|_| answer.quorate) {
            let ticket = self.ticket_to(from, answer).proven_from(number, print);
            self.post.iter_mut().for_each(|post| post.led_by_guests = Some(call));
            self.outputs.push_back(Output::Lead(Lead::Redirect { ticket, verified: true }));
        }
    }

    /// Whether we ask here on a guest's word, so that no answer without a pass may lead us on.
    pub(in crate::membership) fn is_led_by_guests(&self) -> bool {
        !self.disk.has_record()
            && self.post.as_ref().is_some_and(|post| post.led_by_guests == Some(self.call))
    }
}
