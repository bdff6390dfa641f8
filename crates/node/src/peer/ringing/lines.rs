//! Sealed lines to devices that are in no call with us, on which both ends prove who they are.
//!
//! A knock and its answer carry only the two incarnations and the callee's nonce. All else passes
//! over the link between those. Each end repeats its latest [`LineState`], with its credential and its
//! signature of that line, so no message depends on another. The caller speaks first.

use std::net::SocketAddr;
use std::time::Duration;

use muster_link::{CallId, Incarnation, LinkEvent, Links, Random, Role, Signature, Time, ms, wire};
use muster_membership::Ticket;
use muster_org::{Card, Credential, Notices};
use serde::{Deserialize, Serialize};

use super::{Direction, Miss};

const PURPOSE: &str = "muster ring";
const REPEAT_EVERY: Duration = ms(500);
/// A line that is silent for this long is closed.
const SILENCE: Duration = ms(5_000);
/// How long a last word is repeated.
const LINGER: Duration = ms(2_000);
const MAX_LINES: usize = 16;

type LineNonce = [u8; 16];

/// How one end stands. It only ever moves down this list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LineState {
    Here,
    /// From the caller, with the address at which it reaches the callee.
    Ring(SocketAddr),
    Ringing,
    Answered(Ticket),
    Over(Miss),
}

#[derive(Serialize, Deserialize)]
struct LineMessage {
    credential: Credential,
    signature: Signature,
    word: LineState,
}

/// The lines that were placed from one incarnation, or to one.
pub struct Lines {
    pub links: Links,
    pub lines: Vec<Line>,
    direction: Direction,
    card: Card,
    random: Random,
}

pub struct Line {
    pub peer: Incarnation,
    /// Where its knock came from, or ours went.
    pub address: SocketAddr,
    /// None until the other end has proved it.
    pub who: Option<Credential>,
    pub heard: LineState,
    said: LineState,
    nonce: LineNonce,
    signature: Option<Signature>,
    say_at: Time,
    closes_at: Time,
    ended: bool,
}

/// The gate that is kept by the devices with this handle.
pub fn gate(card: &Card, handle: &str) -> CallId {
    let digest = card.secret().derive("muster doorbell", &handle);
    CallId(*digest.0.first_chunk().expect("a digest is longer"))
}

impl Lines {
    pub fn new(direction: Direction, card: Card, mut random: Random) -> Self {
        Self { links: Links::new(random.fork()), lines: Vec::new(), direction, card, random }
    }

    /// The line to `peer`, unless it has ended.
    pub fn get(&mut self, peer: &Incarnation) -> Option<&mut Line> {
        self.lines.iter_mut().find(|line| line.peer == *peer && !line.ended)
    }

    /// The lines that have not ended, and whose other ends have proved who they are.
    pub fn proven(&self) -> impl Iterator<Item = (&Line, &Credential)> {
        self.lines
            .iter()
            .filter_map(|line| Some((line, line.who.as_ref().filter(|_| !line.ended)?)))
    }

    pub fn knock(&mut self, now: Time, gate: CallId, to: SocketAddr) {
        self.links.knock(now, gate, to, &wire::encode(&self.links.incarnation()));
    }

    /// Takes what has arrived, ends the lines of revoked devices, and closes those whose time is up.
    pub fn listen(&mut self, now: Time, notices: &Notices) {
        while let Some(event) = self.links.poll_event() {
            self.handle(now, event);
        }
        let revoked =
            |line: &&mut Line| line.who.as_ref().is_some_and(|who| notices.revokes(&who.device));
        self.lines.iter_mut().filter(revoked).for_each(|line| line.end(now, Some(Miss::Revoked)));
        for line in self.lines.extract_if(.., |line| line.closes_at <= now) {
            self.links.close(&line.peer);
        }
    }

    /// Says what is new, or due to be repeated.
    pub fn speak(&mut self, now: Time) {
        let (me, direction) = (self.links.incarnation(), self.direction);
        for line in self.lines.iter_mut().filter(|line| line.say_at <= now) {
            line.say_at = now + REPEAT_EVERY;
            if direction == Direction::Incoming && line.who.is_none() {
                continue;
            }
            let sign = || self.card.identity().sign(PURPOSE, &(me, line.peer, line.nonce));
            let message = LineMessage {
                credential: self.card.credential().clone(),
                signature: *line.signature.get_or_insert_with(sign),
                word: line.said.clone(),
            };
            self.links.send(now, &line.peer, &wire::encode(&message));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let lines = self.lines.iter().map(|line| line.say_at.min(line.closes_at));
        lines.chain(self.links.poll_timeout()).min()
    }

    fn handle(&mut self, now: Time, event: LinkEvent) -> Option<()> {
        match event {
            LinkEvent::Knock(knock) => {
                let peer: Incarnation = wire::decode(&knock.payload)?;
                let known = self.lines.iter().find(|line| line.peer == peer).map(|line| line.nonce);
                let nonce = known.unwrap_or_else(|| self.random.bytes());
                self.open(now, peer, nonce, knock.from)?;
                self.links.answer(now, knock, &wire::encode(&(self.links.incarnation(), nonce)));
            }
            LinkEvent::Answer { from, payload, .. } => {
                let (peer, nonce) = wire::decode(&payload)?;
                self.open(now, peer, nonce, from)?;
            }
            LinkEvent::Message(peer, bytes) => self.handle_message(now, peer, &bytes)?,
            _ => {}
        }
        Some(())
    }

    /// A line that is not in use gives way, first of all to its own host, so that one host cannot
    /// fill the table. The callee sends nothing to a knock's address but the answer.
    fn open(
        &mut self,
        now: Time,
        peer: Incarnation,
        nonce: LineNonce,
        at: SocketAddr,
    ) -> Option<()> {
        if let Some(line) = self.lines.iter_mut().find(|line| line.peer == peer) {
            if line.who.is_none() && line.nonce != nonce {
                (line.nonce, line.signature, line.say_at) = (nonce, None, now);
            }
            return Some(());
        }
        if self.lines.len() == MAX_LINES {
            let idle = self.lines.iter().enumerate().filter(|(_, l)| l.who.is_none() || l.ended);
            let (oldest, _) = idle.min_by_key(|(_, line)| line.address.ip() != at.ip())?;
            self.links.close(&self.lines.remove(oldest).peer);
        }
        let hint = Some(at).filter(|_| self.direction == Direction::Outgoing);
        self.links.open(now, peer, Role::Guest, hint);
        self.lines.push(Line {
            peer,
            address: at,
            who: None,
            heard: LineState::Here,
            said: LineState::Here,
            nonce,
            signature: None,
            say_at: now,
            closes_at: now + SILENCE,
            ended: false,
        });
        Some(())
    }

    fn handle_message(&mut self, now: Time, peer: Incarnation, bytes: &[u8]) -> Option<()> {
        let (me, card) = (self.links.incarnation(), self.card.clone());
        let line = self.get(&peer)?;
        let LineMessage { credential, signature, word } = wire::decode(bytes)?;
        if line.who.is_none() {
            let proven = card.recognises(&credential)
                && credential.device.signed(PURPOSE, &(peer, me, line.nonce), &signature);
            if !proven {
                // One try for each knock, because only knocks are rate-limited.
                (line.ended, line.closes_at) = (true, now);
                return None;
            }
            (line.who, line.say_at) = (Some(credential), now);
        }
        line.closes_at = now + SILENCE;
        if word.rank() > line.heard.rank() {
            line.heard = word;
        }
        Some(())
    }
}

impl Line {
    pub fn say(&mut self, now: Time, word: LineState) {
        if word.rank() > self.said.rank() {
            (self.said, self.say_at) = (word, now);
        }
    }

    /// Hears no more, and repeats its last word for a while.
    pub fn end(&mut self, now: Time, miss: Option<Miss>) {
        if !std::mem::replace(&mut self.ended, true) {
            self.closes_at = now + LINGER;
            miss.into_iter().for_each(|miss| self.say(now, LineState::Over(miss)));
        }
    }
}

impl LineState {
    fn rank(&self) -> u8 {
        match self {
            Self::Here => 0,
            Self::Ring(_) | Self::Ringing => 1,
            Self::Answered(_) => 2,
            Self::Over(_) => 3,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::notices::sample_card as card;

    /// Whether Ben believes a caller who has got through his gate, shows `shown`, and signs the
    /// line with `signer`'s key and with this change to the nonce.
    fn is_believed(shown: &Card, signer: &Card, change: u8) -> bool {
        let (now, ben) = (Time::default(), card(1, "Ben"));
        let mut doorbell = Lines::new(Direction::Incoming, ben, Random::from_seed([1; 32]));
        let caller = Links::new(Random::from_seed([2; 32])).incarnation();
        doorbell.open(now, caller, [0; 16], ([192, 0, 2, 1], 1).into());
        let line = (caller, doorbell.links.incarnation(), [change; 16]);
        let (credential, signature) =
            (shown.credential().clone(), signer.identity().sign(PURPOSE, &line));
        let message = wire::encode(&LineMessage { credential, signature, word: LineState::Here });
        doorbell.handle_message(now, caller, &message);
        doorbell.proven().count() == 1
    }

    #[test]
    fn knowing_the_gate_proves_nothing() {
        let (ana, eve, foreign) = (card(1, "Ana"), card(1, "Eve"), card(2, "Ana"));
        assert!(is_believed(&ana, &ana, 0));
        assert!(!is_believed(&ana, &eve, 0), "somebody else's credential");
        assert!(!is_believed(&foreign, &foreign, 0), "another organisation's");
        assert!(!is_believed(&ana, &ana, 1), "a signature of an earlier line");
    }
}
