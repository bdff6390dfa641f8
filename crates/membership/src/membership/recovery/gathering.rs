//! The founder's side of a recovery: gathering offers, drawing up the roll, and counting signatures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_base::{DeviceId, Digest, Incarnation, Signature, Time};
use muster_consensus::{Change, Memory, Recovery, RollEntry, SignerSeat, Step};
use muster_keys::{Epoch, Holder};
use muster_net::{Delivery, Net, Work};

use super::{Close, Membership, Roll, SigningOffer, parts};
use crate::message::{Flag, Message};
use crate::tuning::{CONGESTED, REPEAT_EVERY};
use crate::{Standing, View};

/// The most turns that a founder waits where rival rolls cost little. It may be the only one whom all reach.
const MAX_TURNS: usize = 3;

/// Begins when the newest view is seen to have no quorum left.
pub(super) struct Gathering {
    view: Digest,
    /// Since when we have been in touch with everybody, while nobody before us got anywhere.
    passed_over_at: Time,
    /// We ask nobody until then.
    rests_until: Time,
    /// Whom we have asked, and when.
    asked: BTreeMap<DeviceId, (Incarnation, Time)>,
    /// Whom we have no link to, and since when or when we last asked the hub for one.
    sought: BTreeMap<DeviceId, Time>,
    /// The signers, in the order of their places.
    placed: Vec<DeviceId>,
    offers: BTreeMap<DeviceId, (Incarnation, Arc<SigningOffer>)>,
    /// Stands for as long as the offers do.
    count: Option<SignatureCount>,
}

struct SignatureCount {
    roll: Arc<Roll>,
    hash: Digest,
    epoch: Epoch,
    signatures: BTreeMap<DeviceId, Signature>,
    /// When the roll last left, or a signature came.
    sent_at: Time,
}

impl Gathering {
    fn new(now: Time, view: &View) -> Self {
        let (asked, sought, placed, offers) = Default::default();
        Self {
            view: view.hash(),
            passed_over_at: now,
            rests_until: now,
            asked,
            sought,
            placed,
            offers,
            count: None,
        }
    }

    /// The successor's first epoch, if the recovery with this hash is ours.
    pub fn epoch_of(self, hash: Digest) -> Option<Epoch> {
        Some(self.count.filter(|count| count.hash == hash)?.epoch)
    }

    /// The steps of the members' unfinished votes, each once.
    fn steps(&self) -> Vec<Arc<Step>> {
        let offers = self.offers.values();
        let votes = offers.filter_map(|(_, offer)| offer.entry.vote.zip(offer.step.clone()));
        votes.collect::<BTreeMap<_, _>>().into_values().collect()
    }
}

impl Membership {
    /// Whether our roll is out, and all who have yet to sign it are in touch.
    pub(in crate::membership) fn is_recovering(&self) -> bool {
        let Some(count) = self.recoveries.gathering.as_ref().and_then(|it| it.count.as_ref())
        else {
            return false;
        };
        let mut seats = self.presence.seats().iter();
        seats.all(|seat| seat.in_touch || count.signatures.contains_key(&seat.device))
    }

    /// Whether a recovery would have the owners that it needs, and the newcomers, as far as our own
    /// vote shows.
    pub(in crate::membership) fn may_close(&self, net: &dyn Net) -> bool {
        let step = self.voter.acceptor().accepted().map(|accepted| &accepted.step);
        let owners = self.presence.seats().iter().filter(|it| !it.status.is(Flag::Stranger));
        self.view().is_some_and(|view| {
            let signers = Recovery::signers(view, step);
            owners.count() >= view.majority()
                && signers[view.seats.len()..]
                    .iter()
                    .all(|newcomer| self.voice_of(net, newcomer).is_some())
        })
    }

    /// Whether `device` has no seat, but an unfinished vote would give it one, so that it must sign.
    pub(in crate::membership) fn needs_signature_of(&self, view: &View, device: &DeviceId) -> bool {
        let signers = |ours: &Gathering| Recovery::signers(view, &ours.steps());
        view.seat(device).is_none()
            && self.recoveries.gathering.as_ref().is_some_and(|ours| signers(ours).contains(device))
    }

    /// Gives up our own roll for that of `founder`, unless ours goes first. So of two founders, each
    /// of whom needs the other's signature, one at most succeeds.
    pub(super) fn defer_to(&mut self, view: &View, founder: &DeviceId) -> bool {
        let goes_first =
            self.founders(view).into_iter().find(|it| [self.me.0, *founder].contains(it));
        let defers = goes_first == Some(*founder) || !self.is_recovering();
        if defers && *founder != self.me.0 {
            self.recoveries.gathering = None;
        }
        defers
    }

    /// The members, in the order in which they would found a successor. All knock at the leader.
    fn founders(&self, view: &View) -> Vec<DeviceId> {
        let mut seats: Vec<_> = self.presence.seats().iter().collect();
        seats.sort_by_key(|seat| {
            (
                [Flag::Stranger, Flag::Renounced, Flag::Leaving].map(|it| seat.status.is(it)),
                seat.device != view.leader,
            )
        });
        seats.into_iter().map(|seat| seat.device).collect()
    }

    /// Whether we must found no successor: its quorum would count on a seat that we cannot take.
    pub(in crate::membership) fn has_renounced(&self) -> bool {
        self.intent.wants_in() && self.notes.lives.has_renounced(self.number())
    }

    /// Whether all who still have their votes are voted out. They would be a quorum, but may not propose.
    fn has_nobody_to_lead(&self, view: &View) -> bool {
        let out = self.being_expelled(view);
        let mut voters = self.presence.seats().iter().filter(|it| it.standing == Standing::Sure);
        !out.is_empty() && voters.all(|it| out.contains(&it.device))
    }

    pub(super) fn gather(&mut self, now: Time, net: &mut dyn Net, view: &Arc<View>) {
        let ours = self.recoveries.gathering.take().filter(|ours| ours.view == view.hash());
        let called_for = ours.as_ref().is_some_and(|ours| ours.count.is_some())
            || !self.presence.could_have_quorum()
            || self.has_nobody_to_lead(view)
            || self.makes_way_for_third(now);
        let is_owner = view.seat(&self.me.0).is_some() && !self.is_stranger();
        if !called_for || !is_owner || self.has_renounced() || self.recoveries.done.is_some() {
            return;
        }
        let mut ours = ours.unwrap_or_else(|| Gathering::new(now, view));
        let mut before = self.founders(view);
        before.truncate(before.iter().position(|it| *it == self.me.0).expect("listed"));
        before.retain(|_| !self.makes_way_for_third(now));
        let mut seats = self.presence.seats().iter();
        if seats
            .any(|it| !it.in_touch || (it.status.is(Flag::Recovery) && before.contains(&it.device)))
        {
            ours.passed_over_at = now;
        }
        let is_cheap = !(self.presence.is_large() || net.pressure(now).filled);
        let turns = if is_cheap { before.len().min(MAX_TURNS) } else { before.len() };
        let turn = ours.passed_over_at + self.presence.patience() * turns as u32;
        if ours.count.is_some() || now >= turn.max(ours.rests_until) {
            self.work_on(now, net, view, &mut ours);
        }
        self.recoveries.gathering = Some(ours);
    }

    fn work_on(&mut self, now: Time, net: &mut dyn Net, view: &View, ours: &mut Gathering) {
        let (offered, voices) = (ours.offers.len(), self.voices(net));
        // A life that has been heard since we met another life of its device has not restarted as that.
        let runs_beside = |life: &Incarnation, other: &Incarnation| {
            let heard_at = net.health(life).and_then(|it| it.heard_at);
            let heard_at = heard_at.filter(|at| now - *at < self.presence.patience());
            heard_at > net.health(other).map(|it| it.opened_at + REPEAT_EVERY)
        };
        let may_own = |life: &Incarnation| {
            let status = self.presence.contact(life).map(|it| it.status);
            status.is_some_and(|it| it.view >= view.number && !it.is(Flag::Stranger))
        };
        // Of two that both run, the one that has offered signs, unless only the other has the vote.
        ours.offers.retain(|device, (from, offer)| {
            let yields_to = |other| offer.entry.memory == Memory::Stranger && may_own(other);
            voices
                .get(device)
                .is_none_or(|it| it == from || runs_beside(from, it) && !yields_to(it))
        });
        ours.count.take_if(|_| ours.offers.len() < offered);
        let again = REPEAT_EVERY + 2 * self.presence.round_trip();
        let signers = Recovery::signers(view, &ours.steps());
        let missing: Vec<_> = signers.iter().filter(|it| !ours.offers.contains_key(it)).collect();
        for device in &missing {
            let Some(&voice) = voices.get(device) else {
                if now - *ours.sought.entry(**device).or_insert(now) > 2 * again
                    && self.ask_for_introduction(now, net, view, **device)
                {
                    ours.sought.insert(**device, now);
                }
                continue;
            };
            if ours.asked.get(device).is_none_or(|(to, at)| *to != voice || now - *at > again) {
                ours.asked.insert(**device, (voice, now));
                let place = self.place(now, net, view, &mut ours.placed, **device);
                self.send(now, net, voice, Message::Close(Close::Ask(view.number, place)));
            }
        }
        if !missing.is_empty() {
            return;
        }
        let is_new = ours.count.is_none();
        if is_new {
            ours.count = self.draw_up(now, net, view, ours, &signers);
        }
        let Some(count) = &mut ours.count else {
            // They are a quorum after all, or have too few records, or we may not lead them.
            *ours = Gathering { rests_until: now + 3 * again, ..Gathering::new(now, view) };
            return;
        };
        // The roll is large, and a second copy must not queue behind the first.
        if net.pace(now, Work::Bulk) > CONGESTED / 4 {
            count.sent_at = now;
        }
        if is_new || now - count.sent_at > 2 * again {
            count.sent_at = now;
            let unsigned = signers.iter().filter(|it| !count.signatures.contains_key(it));
            let voices: Vec<_> = unsigned.map(|device| ours.offers[device].0).collect();
            self.tell_signers(now, net, &voices, Close::Roll(count.roll.clone()));
        }
    }

    /// [`Self::voice_of`] each device.
    fn voices(&self, net: &dyn Net) -> BTreeMap<DeviceId, Incarnation> {
        let lives = self.presence.contacts();
        let heard =
            lives.filter_map(|(peer, it)| Some((net.health(peer)?.heard_at?, *peer, it.device)));
        let by_age = BTreeSet::from_iter(heard).into_iter().map(|(_, peer, device)| (device, peer));
        by_age.chain([self.me]).collect()
    }

    fn draw_up(
        &mut self,
        now: Time,
        net: &dyn Net,
        view: &View,
        ours: &Gathering,
        signers: &[DeviceId],
    ) -> Option<SignatureCount> {
        let steps = ours.steps();
        let expelled: Vec<_> = steps.iter().flat_map(|step| step.expelled()).collect();
        let offers = || signers.iter().map(|device| &ours.offers[device].1);
        let entry = |offer: &Arc<SigningOffer>| {
            let device = &offer.entry.seat.device;
            let unwanted = view.seat(device).is_none()
                || expelled.contains(device)
                || self.shuts_out(device)
                || *device != self.me.0 && self.makes_way_for_third(now);
            let withheld = unwanted && offer.entry.place == SignerSeat::Seated;
            RollEntry {
                place: if withheld { SignerSeat::Withheld } else { offer.entry.place },
                ..offer.entry.clone()
            }
        };
        let mut roll: Vec<_> = offers().map(entry).collect();
        even_out(&mut roll[..view.seats.len()], &self.me.0);
        // One who has hung up goes on only to record that, which takes a quorum.
        let seated = roll.iter().filter(|entry| entry.place == SignerSeat::Seated).count();
        if !self.intent.wants_in() && 2 * roll.iter().filter(|it| it.has_vote()).count() <= seated {
            return None;
        }
        let welcomed = offers().zip(&roll).filter(|(_, entry)| {
            entry.place == SignerSeat::Seated && entry.seat.device != self.me.0
        });
        let adds: Vec<_> = welcomed.map(|(offer, _)| offer.key_package.as_slice()).collect();
        let kept = self.ticket_to_keep(view, &steps);
        let (heir, _) = &mut *self.recoveries.heir.as_mut()?.0;
        let (view_hash, founder, ticket) = (
            view.hash(),
            self.me.0,
            kept.unwrap_or_else(|| heir.tickets.propose(&mut heir.random)),
        );
        let recovery =
            Recovery { view: view_hash, roll, steps, founder, ticket, keying: Digest([0; 32]) };
        // The key is dear, so it is made last.
        let (epoch, keying) =
            recovery.is_valid(view).then(|| heir.key.keyring.found(&adds).ok())??;
        let recovery = Arc::new(Recovery { keying: keying.digest(), ..recovery });
        let (hash, tree, addresses) =
            (recovery.hash(), epoch.tree().into(), self.all_hints(net, view));
        let roll = Arc::new(Roll { recovery, keying: Arc::new(keying), tree, addresses });
        Some(SignatureCount { roll, hash, epoch, signatures: BTreeMap::new(), sent_at: now })
    }

    /// An open ticket, if the successor needs no new one: somebody who stays still holds a secret.
    fn ticket_to_keep(&self, view: &View, steps: &[Arc<Step>]) -> Option<DeviceId> {
        let cancels = steps.iter().flat_map(|step| &step.changes).any(Change::closes_tickets);
        let mut running =
            self.presence.seats().iter().filter(|it| view.seat_of((it.device, it.voice)).is_some());
        let is_held = running
            .any(|it| it.in_touch && !it.status.is(Flag::NoTicket) && !it.status.is(Flag::Leaving));
        view.tickets.last().copied().filter(|_| is_held && !cancels)
    }

    pub(super) fn take_offer(&mut self, view: &View, from: Holder, offer: Arc<SigningOffer>) {
        let Some(ours) = self.recoveries.gathering.as_mut() else { return };
        let (SigningOffer { entry, step, key_package }, known) =
            (&*offer, ours.offers.get(&from.0));
        let reported = step.as_ref().and_then(|step| step.apply(view)).map(|next| next.hash());
        if ours.asked.contains_key(&from.0)
            && known.is_none_or(|(old, known)| (old, known) != (&from.1, &offer))
            && (entry.seat.device, entry.vote) == (from.0, reported)
            && self.key.keyring.accepts(key_package, (from.0, entry.seat.incarnation))
        {
            ours.offers.insert(from.0, (from.1, offer));
            ours.count = None;
        }
    }

    pub(super) fn take_signature(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        signer: DeviceId,
        hash: Digest,
        signature: Signature,
    ) {
        let Some(Gathering { count: Some(count), offers, .. }) = &mut self.recoveries.gathering
        else {
            return;
        };
        if count.hash != hash
            || count.signatures.contains_key(&signer)
            || !Recovery::is_signed(hash, &signer, &signature)
        {
            return;
        }
        count.signatures.insert(signer, signature);
        count.sent_at = now;
        let signers = || count.roll.recovery.roll.iter().map(|entry| &entry.seat.device);
        if let Some(all) = signers().map(|it| count.signatures.get(it).copied()).collect() {
            let voices: Vec<_> = signers().map(|device| offers[device].0).collect();
            self.tell_signers(now, net, &voices, Close::Done(hash, all));
        }
    }

    fn tell_signers(&mut self, now: Time, net: &mut dyn Net, voices: &[Incarnation], close: Close) {
        let message = Message::Close(close);
        parts::encode(&message).iter().for_each(|it| net.send(now, voices, Delivery::Circle, it));
        match message {
            _ if !voices.contains(&self.me.1) => {}
            // Once we are in the successor our voice goes first, to people who are not there yet.
            Message::Close(Close::Done(..)) if net.pressure(now).cap.is_some() => {
                self.recoveries.held_done = Some((now, message))
            }
            _ => self.send(now, net, self.me.1, message),
        }
    }
}

/// A stranger can be left out only of an even number of seats, or the quorum would shrink for it. So one
/// owner then waits for the successor's next view: if possible one who is not on the air anyway.
fn even_out(members: &mut [RollEntry], founder: &DeviceId) {
    let is_seated = |entry: &RollEntry| entry.place == SignerSeat::Seated;
    let left_out = members.iter().filter(|it| it.memory == Memory::Stranger && !is_seated(it));
    let seats = members.iter().filter(|it| is_seated(it)).count();
    let voters = members.iter().filter(|it| it.has_vote()).count();
    if left_out.count() == 1 && seats % 2 == 1 {
        let others = members.iter_mut().filter(|it| it.has_vote() && it.seat.device != *founder);
        let waits = others.min_by_key(|it| it.memory == Memory::Sure);
        if let Some(entry) = waits.filter(|_| 2 * (voters - 1) > seats - 1) {
            entry.place = SignerSeat::Withheld;
        }
    }
}
