//! A channel's call in which only guests answer. They have no pass, and a former guest could answer
//! alike. So a card holder enters it only by the chain from a view that it has had itself, or that
//! another has [endorsed](crate::endorsement).

use std::net::SocketAddr;

use muster_base::{Incarnation, Time, wire};
use muster_net::{Door, Knock, Net};

use super::Membership;
use crate::endorsement::Endorsement;
use crate::message::{Answer, Flag, Message};
use crate::{Lead, Output, View};

impl Membership {
    /// Takes an answer at the gate that bears no pass.
    pub(in crate::membership) fn handle_guests_answer(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        from: SocketAddr,
        answer: &Answer,
    ) {
        if self.shuts_out(&answer.device) || self.doubts.has(&answer.device) {
            return;
        }
        // If it lies about a call without a majority, that costs a person's tap.
        self.meet_answerer(now, answer);
        if !answer.quorate {
            return;
        }
        let left = self.remembered(|it| &it.left).iter();
        let mut believed = left.chain(self.endorsed.get().map(|it| &it.view));
        if let Some(&(branch_id, number, print)) = believed.find(|it| it.0 == answer.branch_id) {
            let ticket = self.ticket_to(from, answer).proven_from(number, print);
            self.post.iter_mut().for_each(|post| post.led_by_guests = Some(branch_id));
            self.outputs.push_back(Output::Lead(Lead::Redirect { ticket, verified: true }));
        } else {
            net.knock(now, self.branch_id, Door::Known(from), &Endorsement::request());
        }
    }

    /// Takes what a guest has sent in place of an answer, and asks it again.
    pub(in crate::membership) fn handle_shown_endorsement(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        from: SocketAddr,
        payload: &[u8],
    ) {
        let Some(shown) = wire::decode::<Endorsement>(payload) else { return };
        self.show_notice(now, net, from, &shown.device);
        let Some(post) = self.post.as_ref().filter(|_| self.is_stand_in()) else { return };
        let is_good = |it: &Endorsement| {
            self.endorsed.get().is_none_or(|held| held.view.0 != it.view.0)
                && it.is_for(post.organisation, &post.channel)
                && !self.shuts_out(&it.device)
                && !self.plan_refuses(&it.device, Some(&it.pass))
        };
        if is_good(&shown) {
            self.endorsed.keep(shown);
            net.knock(now, self.branch_id, Door::Known(from), &Self::enquiry());
        }
    }

    pub(in crate::membership) fn show_endorsement(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        knock: Knock,
    ) {
        match self.endorsed.get().filter(|_| self.is_guest() && self.intent.is_in()) {
            Some(held) => net.answer(now, knock, &wire::encode(held)),
            None => self.pass_knock_on(knock),
        }
    }

    /// Has a guest ask the card holders first. Any of them may be the last.
    pub(in crate::membership) fn want_endorsement(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
    ) {
        if !(self.is_guest() && self.has_voice()) {
            return;
        }
        let mut members = Vec::from_iter(self.others_in_touch().copied());
        members.retain(|it| !self.shuts_out(&it.device));
        members.sort_by_key(|it| it.status.is(Flag::Guest));
        if !members.is_empty()
            && let Some(asked) = self.endorsed.poll_asking(now, view.number)
        {
            self.send(now, net, members[asked % members.len()].voice, Message::WantEndorsement);
        }
    }

    pub(in crate::membership) fn give_endorsement(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        to: Incarnation,
    ) {
        // Whoever only tries this call, or waits for a press there, cannot tell that it is the channel's.
        let post = self.post.as_ref().filter(|_| !(self.awaits_press() || self.finder.is_idle));
        let own = post.map(|post| Endorsement::of(view, &self.who.identity, post.pass.clone()));
        if let Some(given) = own.or_else(|| self.endorsed.get().cloned()) {
            self.send(now, net, to, Message::Endorsement(Box::new(given)));
        }
    }

    pub(in crate::membership) fn handle_endorsement(&mut self, view: &View, given: Endorsement) {
        let is_ours = given.view.0 == self.branch_id && !self.shuts_out(&given.device);
        let channel = view.charter.channel.as_ref().filter(|_| is_ours);
        if channel.is_some_and(|(organisation, channel)| given.is_for(*organisation, channel)) {
            self.endorsed.keep(given);
        }
    }

    /// Whether we ask here on a guest's word, so that no answer without a pass may lead us on.
    pub(in crate::membership) fn is_led_by_guests(&self) -> bool {
        !self.disk.has_record()
            && self.post.as_ref().is_some_and(|post| post.led_by_guests == Some(self.branch_id))
    }
}
