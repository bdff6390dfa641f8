//! Sealed lines to devices that are in no call with us, on which both ends prove who they are.
//!
//! A knock and its answer carry only the two incarnations and the callee's nonce. All else passes
//! over the link between those. Each end repeats its latest [`LineState`], with a [`Paper`] and its
//! signature of that line, so no message depends on another. The caller speaks first, and gives its
//! name last: a credential is shown only to an end that has proved a card that is not revoked.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Incarnation, Random, Signature};
use muster_base::{Time, ms, wire};
use muster_link::Links;
use muster_membership::Ticket;
use muster_net::{LinkEvent, Role};
use muster_org::{Card, Credential, Issuer, Notice, Notices, Pass, Reading};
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

/// What one end shows of the organisation's word.
#[derive(Serialize, Deserialize)]
enum Paper {
    /// The sender has a card. It does not say whose.
    Pass(DeviceId, Pass),
    Credential(Credential),
    /// The receiver's card is revoked.
    Notice(Notice),
}

#[derive(Serialize, Deserialize)]
struct LineMessage {
    paper: Paper,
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
    /// None until the other end has proved that it has a card.
    device: Option<DeviceId>,
    /// None until it has shown whose that is.
    pub who: Option<Credential>,
    pub heard: LineState,
    said: LineState,
    nonce: LineNonce,
    signature: Option<Signature>,
    say_at: Time,
    closes_at: Time,
    ended: bool,
    issuer: Issuer,
    is_unplanned: bool,
}

/// The gate that is kept by the devices with this handle.
pub fn gate(card: &Card, handle: &str) -> BranchId {
    let digest = card.secret().derive("muster doorbell", &handle);
    BranchId(*digest.0.first_chunk().expect("a digest is longer"))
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

    /// Whether somebody has shown the notice that revokes our card, in the place of a name.
    pub fn are_refused(&self) -> bool {
        self.lines.iter().any(|it| it.who.is_none() && it.heard == LineState::Over(Miss::Revoked))
    }

    pub fn knock(&mut self, now: Time, gate: BranchId, to: SocketAddr) {
        self.links.knock(now, gate, to, &wire::encode(&self.links.incarnation()));
    }

    /// Takes what has arrived, ends the lines of revoked devices, and closes those whose time is up.
    pub fn listen(&mut self, now: Time, notices: &Notices) {
        while let Some(event) = self.links.poll_event() {
            self.handle(now, event);
        }
        let revoked = |line: &&mut Line| line.device.is_some_and(|it| notices.revokes(&it));
        self.lines.iter_mut().filter(revoked).for_each(|line| line.end(now, Some(Miss::Revoked)));
        for line in self.lines.extract_if(.., |line| line.closes_at <= now) {
            self.links.close(&line.peer);
        }
    }

    /// Ends the lines of those whom a deputy has revoked, and of walk-ins whose cards have ended. They are shown no credential.
    pub fn end_unplanned(&mut self, now: Time, plan: Reading) {
        for line in &mut self.lines {
            if line.device.is_some_and(|it| plan.out(&it, line.issuer).is_some()) {
                line.is_unplanned = true;
                line.end(now, Some(Miss::Revoked));
            }
        }
    }

    /// Says what is new, or due to be repeated.
    pub fn speak(&mut self, now: Time, notices: &Notices) {
        let (me, direction) = (self.links.incarnation(), self.direction);
        for line in self.lines.iter_mut().filter(|line| line.say_at <= now) {
            line.say_at = now + REPEAT_EVERY;
            let ours = self.card.credential();
            let paper = match (line.device.map(|it| notices.get(&it)), direction) {
                (None, Direction::Incoming) => continue,
                (Some(Some(notice)), _) => Paper::Notice(notice.clone()),
                _ if line.is_unplanned => Paper::Pass(ours.device, ours.pass()),
                (Some(None), Direction::Incoming) => Paper::Credential(ours.clone()),
                (Some(None), _) if matches!(line.said, LineState::Ring(_)) => {
                    Paper::Credential(ours.clone())
                }
                _ => Paper::Pass(ours.device, ours.pass()),
            };
            let sign = || self.card.identity().sign(PURPOSE, &(me, line.peer, line.nonce));
            let message = LineMessage {
                paper,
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
            if line.device.is_none() && line.nonce != nonce {
                (line.nonce, line.signature, line.say_at) = (nonce, None, now);
            }
            return Some(());
        }
        if self.lines.len() == MAX_LINES {
            let idle = self.lines.iter().enumerate().filter(|(_, l)| l.device.is_none() || l.ended);
            let (oldest, _) = idle.min_by_key(|(_, line)| line.address.ip() != at.ip())?;
            self.links.close(&self.lines.remove(oldest).peer);
        }
        let hint = Some(at).filter(|_| self.direction == Direction::Outgoing);
        self.links.open(now, peer, Role::Guest, hint);
        self.lines.push(Line {
            peer,
            address: at,
            device: None,
            who: None,
            heard: LineState::Here,
            said: LineState::Here,
            nonce,
            signature: None,
            say_at: now,
            closes_at: now + SILENCE,
            ended: false,
            issuer: Issuer::Unknown,
            is_unplanned: false,
        });
        Some(())
    }

    fn handle_message(&mut self, now: Time, peer: Incarnation, bytes: &[u8]) -> Option<()> {
        let (me, card) = (self.links.incarnation(), self.card.clone());
        let is_callee = self.direction == Direction::Incoming;
        let line = self.get(&peer)?;
        let LineMessage { paper, signature, word } = wire::decode(bytes)?;
        let signed = (peer, me, line.nonce);
        let speaks_for = |device: &DeviceId| match line.device {
            Some(proven) => proven == *device,
            None => device.signed(PURPOSE, &signed, &signature),
        };
        match paper {
            Paper::Notice(notice)
                if notice.device == card.credential().device && card.heeds(&notice) =>
            {
                line.heard = LineState::Over(Miss::Revoked);
                return Some(());
            }
            Paper::Credential(_) if line.who.is_some() => {}
            Paper::Pass(..) if line.device.is_some() => {}
            Paper::Credential(who) if card.recognises(&who) && speaks_for(&who.device) => {
                line.issuer = who.issuer();
                (line.device, line.who, line.say_at) = (Some(who.device), Some(who), now);
            }
            Paper::Pass(device, pass)
                if is_callee
                    && pass.is_signed(card.organisation(), &device)
                    && speaks_for(&device) =>
            {
                (line.device, line.issuer, line.say_at) = (Some(device), pass.issuer(), now);
            }
            _ => {
                // One try for each knock, because only knocks are rate-limited.
                (line.ended, line.closes_at) = (true, now);
                return None;
            }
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
        let (paper, signature) =
            (Paper::Credential(shown.credential().clone()), signer.identity().sign(PURPOSE, &line));
        let message = wire::encode(&LineMessage { paper, signature, word: LineState::Here });
        doorbell.handle_message(now, caller, &message);
        doorbell.proven().count() == 1
    }

    /// What `answerer` has learnt of Ana, who holds `notices`, once she has knocked at its gate.
    fn shown_to(answerer: &Card, notices: &Notices, rings: bool) -> Option<Credential> {
        let address = SocketAddr::from(([192, 0, 2, 1], 1));
        let mut ends =
            [(Direction::Outgoing, card(1, "Ana"), 1), (Direction::Incoming, answerer.clone(), 2)]
                .map(|(direction, card, seed)| {
                    Lines::new(direction, card, Random::from_seed([seed; 32]))
                });
        let gate = gate(answerer, "ben");
        ends[1].links.set_gates(&[gate]);
        ends[0].knock(Time::default(), gate, address);
        for now in (0..200).map(|tick| Time::default() + ms(5 * tick)) {
            for (end, notices) in [notices, &Notices::default()].into_iter().enumerate() {
                ends[end].links.handle_timeout(now);
                ends[end].listen(now, notices);
                let met = ends[0].lines.iter_mut().filter(|line| rings && line.who.is_some());
                met.for_each(|line| line.say(now, LineState::Ring(address)));
                ends[end].speak(now, notices);
                while let Some(mut sent) = ends[end].links.poll_transmit(now) {
                    ends[1 - end].links.handle_datagram(now, address, &mut sent.bytes);
                }
            }
        }
        ends[1].lines[0].who.clone()
    }

    #[test]
    fn a_caller_gives_its_name_only_to_whom_it_rings_and_never_to_a_revoked_device() {
        let (ben, none) = (card(1, "Ben"), Notices::default());
        let authority = muster_org::Authority::new(ben.organisation_name().clone(), &[1; 32]);
        let revoked = Notices::from_iter([authority.revoke(ben.credential())]);
        assert_eq!(shown_to(&ben, &none, true).as_ref(), Some(card(1, "Ana").credential()));
        assert_eq!(shown_to(&ben, &none, false), None);
        assert_eq!(shown_to(&ben, &revoked, true), None);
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
