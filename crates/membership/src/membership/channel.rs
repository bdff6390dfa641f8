//! Standing channels: finding a channel's call, opening one, and meeting the others.
//!
//! All calls of a channel are relatives: successors of an original that never ran. Its id is the
//! channel's gate, which follows from the channel's secret. So they are found, ranked and merged as
//! regrouped calls are, and a pass does the work of a ticket. Until a peer finds a call, it holds a
//! stand-in that has the gate's id and no view.

use std::net::SocketAddr;
use std::time::Duration;

use muster_link::{CallId, Knock, Random, Time, ms, wire};
use muster_org::{Card, Channel, OrgId, Pass};
use serde::{Deserialize, Serialize};

use super::{Membership, Who};
use crate::lookout::{Field, Lookout, Sighting};
use crate::message::{Answer, Application, Bearer, Flag, Verdict};
use crate::tuning::REPEAT_EVERY;
use crate::{Charter, CommandError, MAX_MEMBERS, Output, Refusal, View, ViewNumber};

/// How long each of those who would open the call waits for the one before it.
const TURN_TO_OPEN: Duration = ms(400);
/// The most turns that anybody waits.
const MAX_TURNS: usize = 3;

/// When a peer that finds no call on a channel opens one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    /// It only waits for a call.
    Never,
    /// Once somebody else waits there too, and more are waiting than talk in any cut-off call.
    WithCompany,
    /// Whoever else is there.
    Alone,
}

/// A card holder's place on one channel. A guest in the channel's call has none.
#[derive(Clone)]
pub struct Post {
    channel: Channel,
    organisation: OrgId,
    gate: CallId,
    pub(super) pass: Pass,
    /// What the person has asked for, until they are on the air.
    opening: Option<Opening>,
    lookout: Lookout,
    /// Calls in which the person has hung up. One without a quorum cannot take them back.
    leaving: Vec<CallId>,
}

impl Post {
    fn new(card: Option<&Card>, channel: &Channel) -> Result<Self, CommandError> {
        let card = card.ok_or(CommandError::NoCard)?;
        let secret = card.channel_secret(channel).ok_or(CommandError::NotOnCard)?;
        let gate = secret.derive("muster channel gate", channel);
        Ok(Self {
            channel: channel.clone(),
            organisation: card.organisation(),
            gate: CallId(*gate.0.first_chunk().expect("a digest is longer")),
            pass: card.credential().pass(),
            opening: None,
            lookout: Lookout::default(),
            leaving: Vec::new(),
        })
    }
}

impl Membership {
    /// A stand-in for the call of `channel`. [`Self::look_for_call`] sets it to work.
    pub fn stand_in(
        now: Time,
        who: Who,
        random: Random,
        channel: &Channel,
        leaving: Vec<CallId>,
    ) -> Result<Self, CommandError> {
        let post = Post { leaving, ..Post::new(who.card.as_ref(), channel)? };
        let mut stand_in = Self::new(now, who, random, post.gate);
        stand_in.links.set_gates(&[post.gate]);
        stand_in.post = Some(post);
        Ok(stand_in)
    }

    /// The channel on which this peer is, or waits, by right of its card.
    pub fn channel(&self) -> Option<&Channel> {
        self.post.as_ref().map(|post| &post.channel)
    }

    /// Sweeps every known address for the channel's call, unless this peer is on the air in one.
    pub fn look_for_call(&mut self, now: Time, opening: Opening) {
        let on_air = self.is_on_air();
        if let Some(post) = self.post.as_mut().filter(|_| !on_air) {
            post.opening = Some(opening);
            post.lookout.start_sweep(now);
            self.stirred = true;
        }
    }

    /// What a relative needs for [`Self::take_over_post`].
    pub fn post(&self) -> Option<Post> {
        self.post.clone()
    }

    /// Goes on watching a channel from the `post` whose watch has led to this call.
    pub fn take_over_post(&mut self, now: Time, post: Option<Post>) {
        let Some(mut post) = post.filter(|_| self.post.is_none()) else { return };
        // This call gets time to answer, before word of another can lead us away.
        post.lookout.pause(now + 2 * REPEAT_EVERY);
        if self.view().is_none() {
            self.links.set_gates(&[post.gate]);
        }
        self.post = Some(post);
    }

    /// Takes up our post, if `view` is of a channel on our card.
    pub(super) fn take_post(&mut self, now: Time, view: &View) {
        let root = view.charter.ancestors.last().map(|(root, _)| *root);
        let Some((_, channel)) = view.charter.channel.as_ref().filter(|_| self.post.is_none())
        else {
            return;
        };
        let post = Post::new(self.who.card.as_ref(), channel).ok();
        self.post = post.filter(|post| Some(post.gate) == root);
        self.post.iter_mut().for_each(|post| post.lookout.start_sweep(now));
    }

    /// A new call of the channel, if this peer is in none and nobody is about to admit it.
    pub(super) fn open_call(&mut self, now: Time) -> Option<Self> {
        let free = self.record.is_none() && self.intent.is_in() && !self.seeker.is_sponsored(now);
        let mut post = self.post.clone().filter(|_| free)?;
        let first = self.is_stand_in() && post.lookout.company(now).all(|seen| seen.on_air == 0);
        let charter = Charter {
            call: post.gate,
            name: post.channel.name().clone(),
            ask: false,
            rung: false,
            channel: Some((post.organisation, post.channel.clone())),
            // One that is opened beside a cut-off call ranks below it, should that have a majority.
            ancestors: vec![(post.gate, ViewNumber(first.into()))],
        };
        let mut opened = Self::found(now, self.who.clone(), self.random.fork(), charter, None);
        post.lookout.start_sweep(now);
        opened.post = Some(post);
        Some(opened)
    }

    pub(super) fn is_stand_in(&self) -> bool {
        self.post.as_ref().is_some_and(|post| post.gate == self.call)
    }

    /// Whether the person has asked for the channel, and has yet to be on the air there.
    pub(super) fn awaits_channel(&self) -> bool {
        self.post.as_ref().is_some_and(|post| post.opening.is_some())
    }

    /// Whether this peer is on a channel with nobody whom a move would take along.
    pub fn is_alone_on_channel(&self) -> bool {
        self.post.is_some() && self.seats_on_air() <= 1
    }

    /// Says whether this peer is on its way to a relative. A call of one then admits nobody.
    pub fn set_merging(&mut self, merging: bool) {
        self.merging = merging;
    }

    /// Tells the person why another call of the channel will not have them.
    pub fn handle_rebuff(&mut self, refusal: Refusal) {
        self.refuse(refusal);
    }

    pub(super) fn is_giving_way(&self) -> bool {
        self.merging && self.is_alone_on_channel()
    }

    fn is_on_air(&self) -> bool {
        self.seats_on_air() > 0
    }

    fn seats_on_air(&self) -> usize {
        self.view().filter(|view| view.seat_of(self.me).is_some()).map_or(0, |it| it.seats.len())
    }

    /// Knocks at the channel's gate, and says so or opens a call if nobody is on the air.
    pub(super) fn look_out(&mut self, now: Time) {
        let members = self.seats_on_air() as u32;
        let leads = self.view().is_some_and(|view| view.leader == self.me.0);
        let Some(post) = self.post.as_mut().filter(|_| self.intent.is_in()) else { return };
        post.opening.take_if(|_| members > 0);
        if post.lookout.is_due(now) {
            // One who is leaving, or has moved on, may be in another call of the channel.
            let here = self.presence.seats().iter().filter(|seat| {
                seat.in_touch && !seat.status.is(Flag::Leaving) && !seat.status.is(Flag::Retired)
            });
            let field = Field {
                likely: self.notes.addresses.values().copied().collect(),
                others: self.neighbours.ranked(),
                ours: here.filter_map(|seat| self.links.health(&seat.voice)?.address).collect(),
                // A whole call sends 20 knocks a second at most, and one a second to each address.
                pace: match members {
                    0 => (ms(500), ms(1_000)),
                    _ => (ms(50) * members.max(4), ms(1_000) * members),
                },
                greets: leads || members == 0,
                offset: usize::from(u16::from_le_bytes([self.me.1.0[0], self.me.1.0[1]])),
            };
            for to in post.lookout.take_turn(now, field) {
                self.links.knock(now, post.gate, to, &wire::encode(&None::<Application>));
            }
        }
        let (due, swept_at) = (post.lookout.due(), post.lookout.swept_at());
        self.wake_by(due);
        if let Some(swept_at) = swept_at.filter(|_| members == 0) {
            self.consider_opening(now, swept_at);
        } else if members > 0 && !self.has_key() && self.is_stranded(now) {
            // The call froze, or moved on, between giving us a seat and giving us its key.
            self.refuse(Refusal::CutOff);
        }
    }

    fn consider_opening(&mut self, now: Time, swept_at: Time) {
        let in_vain = self.is_stand_in() || self.is_stranded(now);
        let Some(post) = self.post.as_ref().filter(|_| in_vain) else { return };
        let company = || post.lookout.company(now);
        let on_air = company().map(|seen| seen.on_air).max().unwrap_or(0);
        let waiting = 1 + company().filter(|seen| seen.on_air == 0).count();
        let wanted = match post.opening {
            Some(Opening::Alone) => true,
            Some(Opening::WithCompany) => waiting > on_air.max(1),
            Some(Opening::Never) | None => false,
        };
        let ahead = company().filter(|seen| seen.opens && seen.device < self.me.0).count();
        let turn = swept_at + TURN_TO_OPEN * ahead.min(MAX_TURNS) as u32;
        match wanted {
            true if now >= turn => self.outputs.push_back(Output::MustRegroup),
            true => self.wake_by(turn),
            false if self.refusal.is_some() && !self.is_stand_in() => {}
            false if on_air > 0 => self.refuse(Refusal::CutOff),
            false => self.refuse(Refusal::NoCall),
        }
    }

    /// Notes a knock, and gives what its answer says of us if it came through the channel's gate.
    pub(super) fn greet_at_gate(&mut self, now: Time, knock: &Knock) -> Option<Bearer> {
        let in_touch = self.presence.seats().iter().filter(|seat| seat.in_touch).count().max(1);
        let seats = if self.is_on_air() && !self.is_giving_way() { in_touch as u8 } else { 0 };
        let post = self.post.as_mut().filter(|post| post.gate == knock.gate)?;
        post.lookout.handle_knock(now, knock.from);
        let opens = post.opening.is_some_and(|opening| opening != Opening::Never);
        Some(Bearer { pass: post.pass.clone(), seats, opens })
    }

    /// Tells a knocker that we too are looking for the channel's call.
    pub(super) fn answer_as_seeker(&mut self, now: Time, knock: Knock) {
        let bearer = self.greet_at_gate(now, &knock).filter(|_| self.intent.is_in());
        if bearer.is_some() {
            let answer = Answer { call: knock.gate, bearer, ..self.plain_answer(Verdict::Wait) };
            self.send_answer(now, knock, &answer);
        }
    }

    /// Takes an answer that bears a pass, if that is good for our channel and its bearer is welcome.
    pub(super) fn handle_bearer(&mut self, now: Time, from: SocketAddr, answer: &Answer) {
        let barred = self.view().is_some_and(|view| view.barred.contains(&answer.device));
        let (Some(post), Some(bearer)) = (&mut self.post, &answer.bearer) else { return };
        if barred || !bearer.pass.admits(post.organisation, &answer.device, &post.channel) {
            return;
        }
        let (on_air, in_a_call) = (usize::from(bearer.seats), answer.call != post.gate);
        let hung_up = post.leaving.contains(&answer.call);
        if !(answer.call == self.call && self.presence.is_quorate()) {
            let sighting = Sighting { device: answer.device, at: now, on_air, opens: bearer.opens };
            post.lookout.handle_sighting(from, sighting);
        }
        if !(in_a_call && self.intent.is_in()) {
            return;
        }
        if answer.call == self.call {
            // Our own call may have gone on among people, or at addresses, that we never knew.
            if answer.quorate && self.is_stranded(now) {
                let ticket = self.ticket_to(from, answer);
                self.rejoin(now, &ticket);
            }
        } else if answer.quorate {
            self.handle_relative(now, from, answer);
        } else if on_air > 0 && !hung_up && self.is_stand_in() {
            // It cannot admit anybody now, but it may heal, or miss this very device's vote.
            let ticket = self.ticket_to(from, answer);
            self.outputs.push_back(Output::Redirect(ticket));
        }
    }

    /// Whether a channel's call gives way to the one that has answered, where size settles that.
    ///
    /// Sizes change, so two calls that ranked each other by size could each move into the other.
    /// Only a call of one can safely go by size, since its member can keep it from growing.
    pub(super) fn gives_way_by_size(&self, view: &View, answer: &Answer) -> Option<bool> {
        view.charter.channel.as_ref()?;
        let Some(bearer) = answer.bearer.as_ref().filter(|_| self.post.is_some()) else {
            // Guests follow where the card holders lead.
            return Some(false);
        };
        match (view.seats.len(), usize::from(bearer.seats)) {
            (ours, theirs) if ours + theirs > MAX_MEMBERS => Some(false),
            (1, _) if !self.agenda.is_empty() || self.round.is_unsettled() => Some(false),
            (1, 2..) => Some(true),
            (2.., ..=1) => Some(false),
            _ => None,
        }
    }
}
