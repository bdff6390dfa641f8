//! A signer's side of recovering a call that can never vote again: offering, signing, and following.
//!
//! All goes through one member, the founder, in two round trips. Each signer sends along a key
//! package, so the successor's first view seats them all. The rules are in `muster_consensus`.

mod circle;
mod gathering;
mod introducing;
mod parts;
mod third;

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Digest, Incarnation, Retry, Signature, Time};
use muster_consensus::{
    HangUp, Memory, Recovery, RollEntry, SignedAct, SignedRecovery, Signer, SignerSeat, Step,
};
use muster_keys::{Epoch, Holder, Keying};
use muster_net::{Fact, Net, Ping, Work};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::circle::Above;
use self::gathering::Gathering;
use super::{Membership, Newborn};
use crate::message::{Addresses, Flag, Message};
use crate::trail::{Stage, Stretch};
use crate::tuning::{BUSY_TICK, FEW, REPEAT_EVERY, UNPROVEN_AFTER};
use crate::{Ending, Lead, Output, Trace, View, ViewNumber};

/// How many of one founder's rolls a signer keeps.
const ROLLS_KEPT: usize = 4;

/// The messages of a recovery, in the order in which they are sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Close {
    /// The sender would close this view.
    Ask(ViewNumber, Option<circle::SignerPlace>),
    /// The sender's place is below the receiver's.
    Below,
    /// With the hash of the view.
    Offer(Digest, Arc<SigningOffer>),
    Roll(Arc<Roll>),
    /// With the hash of the recovery.
    Signed(Digest, Signature),
    /// Everybody has signed the recovery with this hash.
    Done(Digest, Vec<Signature>),
    /// The sender has this view of a call that the receiver's succeeds.
    Whither(BranchId, ViewNumber),
    /// The way on from there, through as many recoveries as fit.
    Way(BranchId, Vec<Stage>),
    /// For a keeper that was no signer.
    Stretch(Stretch),
    /// Of a long roll.
    Part(parts::Part),
    /// Between signers who are out of each other's reach.
    Introduction(introducing::Introduction),
}

/// What a signer would sign now. It binds the signer to nothing.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SigningOffer {
    entry: RollEntry,
    /// That of its unfinished vote.
    step: Option<Arc<Step>>,
    key_package: ByteBuf,
}

/// A recovery, and all that a signer needs to be on the air in the successor.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Roll {
    recovery: Arc<Recovery>,
    keying: Arc<Keying>,
    tree: ByteBuf,
    /// Of the seats of the view that is closed.
    addresses: Addresses,
}

/// Our part in recoveries.
#[derive(Default)]
pub(super) struct Recoveries {
    signer: Signer,
    /// Our life in the successor, which has no id yet, and its key package.
    heir: Option<(Box<Newborn>, ByteBuf)>,
    /// The rolls that we signed for each founder, the last to come first. They can overtake each
    /// other, so any of them may be the one that is finished.
    signed: BTreeMap<DeviceId, Vec<Signed>>,
    /// The view that is closed, and what we tell a signer that has missed the end.
    done: Option<(ViewNumber, Close)>,
    /// Our view when somebody first showed a sign of a later one, and when that was.
    outrun: Option<(ViewNumber, Time)>,
    /// Until when that is still on its way to all.
    spreads_until: Time,
    /// Since when our own copy of that has waited for the others' to leave a thin uplink.
    held_done: Option<(Time, Message)>,
    gathering: Option<Gathering>,
    above: Option<Above>,
    parts: parts::Parts,
    /// The call has gone on past a recovery that we signed, and we have resumed it, if only to try it.
    pub outlived: bool,
    /// Until when somebody waits whom only a full disk keeps out.
    third_until: Time,
    /// We have come here by a recovery, so nobody has asked for this branch.
    pub is_heir: bool,
}

impl Recoveries {
    /// Whether everybody has signed.
    pub fn is_done(&self) -> bool {
        self.done.is_some()
    }
}

struct Signed {
    view: Arc<View>,
    roll: Arc<Roll>,
    hash: Digest,
    signature: Signature,
    /// When to send that again.
    retry: Retry,
}

impl Membership {
    /// Whether we have signed a recovery, and so cast no vote in the newest view.
    pub fn has_closed(&self) -> bool {
        self.view().is_some_and(|view| self.recoveries.signer.is_retired(view))
    }

    /// Whether everybody signed a recovery, and a later view shows that the call went on regardless.
    pub fn has_outlived_recovery(&self) -> bool {
        let done = self.recoveries.done.as_ref();
        self.recoveries.outlived || done.is_some_and(|(closed, _)| self.number() > closed.next())
    }

    /// The call that this one succeeds.
    pub fn parent(&self) -> Option<BranchId> {
        Some(self.view()?.charter.ancestors.first()?.0)
    }

    pub(super) fn handle_close(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &Arc<View>,
        from: Holder,
        close: Close,
    ) {
        match close {
            Close::Signed(..) if self.retired && now < self.recoveries.spreads_until => {}
            Close::Signed(..) if self.retired => {
                if let Some((_, done)) = self.recoveries.done.clone() {
                    self.send(now, net, from.1, Message::Close(done));
                }
            }
            _ if self.retired => {}
            Close::Ask(number, _) if number > view.number => {
                self.park(now, from, number, Message::Close(close))
            }
            // The reply shows it our view.
            Close::Ask(number, _) if number < view.number => net.ping(now, &from.1, Ping::Probe),
            Close::Ask(_, place) if view.seat(&from.0).is_some() => {
                self.send_offer(now, net, view, from);
                place.into_iter().for_each(|place| self.take_place(now, net, from, place));
            }
            Close::Below if view.seat(&from.0).is_some() => net.note(now, Fact::Below(from.1)),
            Close::Ask(..) | Close::Below => {}
            Close::Offer(hash, offer) if hash == view.hash() => self.take_offer(view, from, offer),
            Close::Offer(..) => {}
            // A roll can make us give up our own, and is answered with our offer.
            Close::Roll(roll) => {
                if [from.0, roll.recovery.founder].iter().all(|it| view.seat(it).is_some()) {
                    self.sign_roll(now, net, view, roll)
                }
            }
            Close::Signed(hash, signature) => {
                self.take_signature(now, net, from.0, hash, signature)
            }
            Close::Done(hash, signatures) => _ = self.handle_done(now, net, hash, signatures),
            Close::Whither(branch_id, have) => {
                self.show_trail(now, net, view, from, branch_id, have)
            }
            Close::Way(branch_id, way) => {
                self.handle_way(now, net, view, from.1, (branch_id, &way))
            }
            Close::Stretch(it) if view.seat_of(from).is_some() => {
                self.keep_stretch(view, it);
                self.open_gates(now, net, view)
            }
            Close::Part(part) if view.seat(&from.0).is_some() => {
                if let Some(roll) = self.recoveries.parts.add(part) {
                    self.handle_close(now, net, view, from, roll);
                }
            }
            Close::Introduction(it) if view.seat(&from.0).is_some() => {
                self.handle_introduction(now, net, view, from, it)
            }
            Close::Stretch(_) | Close::Part(_) | Close::Introduction(_) => {}
        }
    }

    /// Does what is due as a signer and as a founder.
    pub(super) fn pursue_recovery(&mut self, now: Time, net: &mut dyn Net, view: &Arc<View>) {
        let outlived = self.recoveries.done.take_if(|(closed, _)| view.number > closed.next());
        self.recoveries.outlived |= outlived.is_some();
        let clear = net.pace(now, Work::Bulk).is_zero();
        let has_left = |(at, _): &mut (Time, _)| (now > *at && clear) || now - *at > REPEAT_EVERY;
        if let Some((_, done)) = self.recoveries.held_done.take_if(has_left) {
            self.send(now, net, self.me.1, done);
        } else if self.recoveries.held_done.is_some() {
            self.wake_by(now + BUSY_TICK);
        }
        self.introduce(now, net, view);
        self.gather(now, net, view);
        self.meet_above(now, net);
        self.tracker.take_if(|_| self.presence.is_quorate());
        self.forget_past_rolls();
        if self.disk.is_saving_lives(now) {
            return;
        }
        let (again, mut due) = (REPEAT_EVERY + 2 * self.presence.round_trip(), Vec::new());
        for signed in self.recoveries.signed.values_mut().filter_map(|rolls| rolls.first_mut()) {
            if signed.retry.poll(now, again, 3 * REPEAT_EVERY, &mut self.random) {
                due.push((
                    signed.roll.recovery.founder,
                    Close::Signed(signed.hash, signed.signature),
                ));
            }
        }
        for (founder, signed) in due {
            self.send_close(now, net, &founder, signed);
        }
    }

    /// The heir's incarnation and key package may be in use, in a successor that we never saw.
    fn forget_past_rolls(&mut self) {
        if !self.has_closed() && !std::mem::take(&mut self.recoveries.signed).is_empty() {
            self.recoveries.heir = None;
        }
    }

    fn send_offer(&mut self, now: Time, net: &mut dyn Net, view: &View, founder: Holder) {
        let offer = Arc::new(self.offer(now, view, founder.0));
        self.send(now, net, founder.1, Message::Close(Close::Offer(view.hash(), offer)));
    }

    fn offer(&mut self, now: Time, view: &View, founder: DeviceId) -> SigningOffer {
        self.forget_past_rolls();
        // Where others have retired and left no quorum, we are about to do the same. To call
        // ourselves sure would make a quorum on paper, which can neither vote nor close.
        let stalled = !self.presence.could_have_quorum()
            && self.presence.seats().iter().any(|seat| seat.status.is(Flag::Closed));
        let retires = self.has_closed() || stalled || self.makes_way_for_third(now);
        let memory = match view.seat(&self.me.0) {
            Some(seat) if seat.incarnation == self.me.1 && !retires => Memory::Sure,
            Some(_) if !self.is_stranger() => Memory::Record,
            _ => Memory::Stranger,
        };
        let lives = self.notes.lives.own().iter().copied();
        let lives = lives.filter(|life| view.seat_of((self.me.0, *life)).is_none());
        let lives = lives.map(Into::into).collect();
        // If all have hung up, one goes on to end the call as its last member. A stranger has no
        // seat of its own to give up.
        let stays = self.intent.wants_in() || founder == self.me.0 || self.is_stranger();
        let has_renounced =
            memory != Memory::Stranger && self.notes.lives.has_renounced(view.number);
        let place = match stays {
            false => SignerSeat::Left,
            // We have signed for no seat, so one there would have no vote, and could freeze it.
            true if has_renounced && founder != self.me.0 => SignerSeat::Withheld,
            true => SignerSeat::Seated,
        };
        let hangs_up = place == SignerSeat::Left && !self.finder.steps_out;
        let hang_up = view.seat(&self.me.0).filter(|_| hangs_up).and_then(|seat| {
            let leave =
                SignedAct::new(self.branch_id, self.notes.stay.leave(seat), &self.who.identity);
            HangUp::of(self.branch_id, &leave)
        });
        let accepted = self.voter.acceptor().accepted().map(|it| (it.view, it.step.clone()));
        let (vote, step) = accepted.or_else(|| self.held_up_expulsion(view)).unzip();
        let (heir, key_package) = self.recoveries.heir.get_or_insert_with(|| {
            let mut heir = Self::new(now, self.who.clone(), self.random.fork(), self.branch_id);
            let key_package = heir.0.key.keyring.key_package();
            (Box::new(heir), key_package.into())
        });
        heir.0.notes.stay = self.notes.stay;
        let entry = RollEntry { seat: heir.0.first_seat(), place, hang_up, memory, lives, vote };
        let key_package = key_package.clone();
        if entry.has_vote() && self.notes.lives.add_heir(entry.seat.incarnation, view.number) {
            self.save_lives();
        }
        SigningOffer { entry, step, key_package }
    }

    fn sign_roll(&mut self, now: Time, net: &mut dyn Net, view: &Arc<View>, roll: Arc<Roll>) {
        let (recovery, founder) = (&roll.recovery, roll.recovery.founder);
        let fits = recovery.view == view.hash() && recovery.keying == roll.keying.digest();
        if !fits || self.recoveries.heir.is_none() || !self.defer_to(view, &founder) {
            return;
        }
        if self.must_catch_up(now, view) {
            return;
        }
        let entry = self.offer(now, view, founder).entry;
        let Some(signature) =
            self.recoveries.signer.sign(view, recovery, &entry, &self.who.identity)
        else {
            let voice = self.voice_of(net, &founder);
            return voice.into_iter().for_each(|it| self.send_offer(now, net, view, (founder, it)));
        };
        // That successor's quorum is the smaller for our absence, so we must not swell another's.
        if recovery.entry(&self.me.0).is_some_and(|entry| entry.place != SignerSeat::Seated) {
            self.renounce_heirs();
        }
        self.note_addresses(view, &roll.addresses);
        if view.seats.len() > FEW + 1 {
            self.seeker.stand_by(now);
        }
        let (view, hash) = (view.clone(), recovery.hash());
        let rolls = self.recoveries.signed.entry(founder).or_default();
        rolls.retain(|it| it.hash != hash);
        rolls.insert(0, Signed { view, roll, hash, signature, retry: Retry::default() });
        rolls.truncate(ROLLS_KEPT);
    }

    /// Whether somebody claims a later view, so that ours may be a past one from an old disk. Anybody
    /// can claim that, so it counts only for as long as a proof may take.
    fn must_catch_up(&mut self, now: Time, view: &View) -> bool {
        let mut contacts = self.presence.contacts();
        if !contacts.any(|(peer, it)| it.view > view.number && !self.is_straggler(peer)) {
            return false;
        }
        self.recoveries.outrun.take_if(|(ours, _)| *ours != view.number);
        now - self.recoveries.outrun.get_or_insert((view.number, now)).1 < UNPROVEN_AFTER
    }

    /// False unless this completes a recovery that we have signed.
    pub(super) fn handle_done(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        hash: Digest,
        signatures: Vec<Signature>,
    ) -> bool {
        let Some(signed) = self.recoveries.signed.values().flatten().find(|it| it.hash == hash)
        else {
            return false;
        };
        let deed = SignedRecovery { recovery: signed.roll.recovery.clone(), signatures };
        let Some(first) = deed.verify(&signed.view) else { return false };
        let (roll, closed) = (signed.roll.clone(), signed.view.clone());
        let founded = self.recoveries.gathering.take().and_then(|ours| ours.epoch_of(hash));
        self.recoveries.signed.clear();
        self.recoveries.done = Some((closed.number, Close::Done(hash, deed.signatures.clone())));
        if first.seats.len() > FEW + 1 {
            self.recoveries.spreads_until = now + REPEAT_EVERY + self.presence.round_trip();
        }
        self.trace(Trace::Rare("closing"));
        // Whoever has no vote there, and wants a seat, goes on knocking and is led there.
        let has_vote = deed.recovery.entry(&self.me.0).is_some_and(|entry| {
            entry.has_vote() && self.notes.lives.heirs().contains(&entry.seat.incarnation)
        });
        if let Some((mut heir, _)) = self.recoveries.heir.take().filter(|_| has_vote) {
            self.leave_trail(&mut heir.0, &closed, deed);
            self.go_on(now, net, *heir, Arc::new(first), &roll, founded);
        } else if first.barred.contains(&self.me.0) {
            self.end(Ending::Expelled);
        } else if !self.intent.wants_in() {
            self.end(Ending::Left);
        } else if first.seat(&self.me.0).is_some() {
            self.track_to(now, Arc::new(first));
        }
        true
    }

    /// Brings the heir to life, in the seat that `first` gives it.
    fn go_on(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (mut heir, mut heir_net): Newborn,
        first: Arc<View>,
        roll: &Roll,
        founded: Option<Epoch>,
    ) {
        (heir.branch_id, heir.wake_at, heir.post) = (first.branch_id(), now, self.post.clone());
        heir_net.note(now, Fact::Call(first.branch_id(), self.who.identity.clone()));
        // Nobody has talked since the blackout, so the founder's cap is the only one that is known.
        let founder = self.presence.seats().iter().find(|it| it.device == roll.recovery.founder);
        if let Some(founder) = founder {
            net.note(now, Fact::LikelyCap(u32::from(founder.status.thin_kbit) * 1_000));
        }
        // Its first words cannot wait to learn who is in earshot.
        let site_of = |device: &DeviceId| net.way(now, &self.voice_of(net, device)?).site;
        heir_net.note(now, Fact::Succeeds(net));
        let camp = net.own().site.filter(|camp| heir_net.own().site == Some(*camp));
        (heir.recoveries.is_heir, heir.notes.stay) = (true, self.notes.stay);
        heir.inherit(self);
        heir.answer_again(now, self);
        let epoch = founded.or_else(|| heir.key.keyring.join(&roll.keying, &roll.tree).ok());
        heir.begin(
            now,
            &mut *heir_net,
            first.clone(),
            epoch.map(|epoch| (epoch, roll.keying.clone())),
        );
        heir.book.succeed(&self.book);
        heir.book.record(&first, roll.recovery.hang_ups().cloned());
        for seat in &first.seats {
            heir_net.note(now, Fact::Site(seat.incarnation, site_of(&seat.device).or(camp)));
        }
        if !self.intent.wants_in() {
            heir.finder.steps_out = self.finder.steps_out;
            heir.leave(now);
        }
        self.outputs.push_back(Output::Lead(Lead::Successor(Box::new((heir, heir_net)))));
    }

    fn send_close(&mut self, now: Time, net: &mut dyn Net, to: &DeviceId, close: Close) {
        if let Some(voice) = self.voice_of(net, to) {
            self.send(now, net, voice, Message::Close(close));
        }
    }

    /// The incarnation of `device` that was heard last, be it a member or not.
    fn voice_of(&self, net: &dyn Net, device: &DeviceId) -> Option<Incarnation> {
        let lives = self.presence.contacts().filter(|(_, contact)| contact.device == *device);
        let heard = lives.filter_map(|(peer, _)| Some((net.health(peer)?.heard_at?, *peer)));
        (*device == self.me.0).then_some(self.me.1).or(heard.max().map(|(_, peer)| peer))
    }
}
