//! What a deputy asks for, turned into deeds. All of it is refused, or none.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use muster_base::{DeviceId, Name, Random};
use serde::{Deserialize, Serialize};

use super::{Allowance, Issuer, Out, Reading};
use crate::deed::ONLY;
use crate::kit::Kit;
use crate::{
    Act, Assignment, Card, CardOffer, Channel, Credential, Deed, Entry, Listed, MAX_CHANNELS,
    Subject, WalkInCode,
};

/// With so many channels to leave and so many moves to lift, any move fits a deed.
const AT_ONCE: usize = 8;
/// The same for the names that a closing keeps, with a byte more for each.
const KEPT_BYTES: usize = 600;
/// What a roster reads as the end of a channel's name, or as a lost letter.
const UNFIT: [char; 2] = [';', '?'];
/// The fewest digits of a device's id that name it.
const ID_DIGITS: usize = 8;

/// A deputy's card, and what its device knows.
pub struct Desk<'a> {
    card: &'a Card,
    kit: &'a Kit,
    reading: Reading<'a>,
    walk_ins: OnceCell<Vec<Listed>>,
}

/// What a deputy asks for. People go by callsign, name or device id.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlanEdit {
    /// Moves people. A channel that is new is created by that.
    Place(Vec<Placing>),
    /// Shuts a lost device out.
    Revoke(String),
    /// Ends the period's moves, so that people are back on the channels of their cards. Those on these
    /// channels stay as they are.
    Close(Vec<Channel>),
    /// Vouches for somebody with no card, until the period is closed.
    Enrol(Newcomer),
    /// Lets a device back in that only revoked deputies have revoked.
    Reinstate(String),
}

/// A walk-in, as a deputy names them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Newcomer {
    /// The text of their device's [`WalkInCode`].
    pub code: String,
    /// What to call them.
    pub name: Name,
    /// If there is none, it is made from the device's id.
    pub callsign: Option<Name>,
    /// The channels to put them on.
    pub on: Vec<Channel>,
}

/// Where one person is to be. Several for one person add up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Placing {
    /// Whom it is for.
    pub who: String,
    /// The channels to put them on.
    pub on: Vec<Channel>,
    /// And to take them off.
    pub off: Vec<Channel>,
    /// They are taken off all others too.
    pub only: bool,
}

/// Why nothing was signed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeskError {
    /// The card has no kit.
    #[error(
        "only a deputy can change the plan. The office makes one in the roster's `rights` column, and it takes the card's \
         file, not its QR code"
    )]
    NoDeputy,
    /// The office has revoked this one.
    #[error("this device's card has been revoked, so all that it signs is void")]
    Void,
    /// An earlier edit is still being signed.
    #[error("the last change of the plan is still being signed: try again in a moment")]
    Busy,
    /// What is wrong with each of the people or channels.
    #[error("{}", .0.join("\n"))]
    Faults(Vec<String>),
    /// It would be past an allowance, of which so many are left.
    #[error(
        "one deputy can sign {} such changes in a period, and this one has {} left. Close the period, or ask another deputy",
        .0.limit(), .1
    )]
    Spent(Allowance, usize),
}

impl<'a> Desk<'a> {
    /// That of the holder of `card`.
    pub fn new(card: &'a Card, reading: Reading<'a>) -> Result<Self, DeskError> {
        let kit = card.kit().ok_or(DeskError::NoDeputy)?;
        let is_void = reading.notices.revokes(&kit.commission.deputy);
        if is_void {
            Err(DeskError::Void)
        } else {
            Ok(Self { card, kit, reading, walk_ins: OnceCell::new() })
        }
    }

    /// Everybody whom the office has not revoked, and the walk-ins.
    fn people(&self) -> impl Iterator<Item = &Listed> {
        let roster = self.kit.roster.iter().filter(|it| !self.reading.notices.revokes(&it.device));
        roster.chain(self.walk_ins.get_or_init(|| self.list_walk_ins()))
    }

    /// Walk-ins are listed only while their cards count, or are being signed.
    fn out(&self, who: &Listed) -> Option<Out> {
        self.reading.out(&who.device, Issuer::Office)
    }

    fn list_walk_ins(&self) -> Vec<Listed> {
        let on_roster = BTreeSet::from_iter(self.kit.roster.iter().map(|it| it.device));
        let listed = |deed: &Deed| {
            let Act::Enrolment { subject: Subject { device, callsign }, name, .. } = &deed.act
            else {
                return None;
            };
            let is_gone = self.reading.out(device, Issuer::Unknown) == Some(Out::Lapsed);
            let (device, name, callsign) = (*device, name.clone(), callsign.clone());
            let (channels, wrapping_key) = (Vec::new(), self.kit.wrapping_key_of_walk_in(&device));
            let listed =
                Listed { device, name, callsign, channels, is_deputy: false, wrapping_key };
            (!is_gone && !on_roster.contains(&device)).then_some(listed)
        };
        let mut all = Vec::from_iter(self.reading.lasting().filter_map(listed));
        all.sort_by_key(|it| it.device);
        all.dedup_by_key(|it| it.device);
        // A callsign that has been given again means its new holder.
        let good = all.iter().filter(|it| self.out(it).is_none());
        let good = BTreeSet::from_iter(good.map(|it| it.callsign.folded()));
        all.retain(|it| self.out(it).is_none() || !good.contains(&it.callsign.folded()));
        all
    }

    /// The card that one of [`Self::draft`]'s offers a walk-in, if it is an enrolment.
    pub fn offer(&self, act: &Act) -> Option<CardOffer> {
        let Act::Enrolment { subject: Subject { device, callsign }, name, period } = act.clone()
        else {
            return None;
        };
        let entry = Entry { device, name, callsign, ..Entry::clone(self.card.credential()) };
        let by = (self.kit.commission.clone(), period);
        Some(CardOffer {
            credential: Credential::of_walk_in(entry, by, self.card.identity()),
            organisation_name: self.card.organisation_name().clone(),
            secret: self.card.secret().clone(),
            wrapping_key: self.kit.wrapping_key_of_walk_in(&device),
        })
    }

    /// Whether it is one of the office's channels, or anybody has been assigned to it.
    pub fn knows(&self, channel: &Channel) -> bool {
        self.kit.office_secrets.contains_key(channel) || self.reading.has_assigned_to(channel)
    }

    /// Tells whether a word is the name or the callsign of anybody whom this deputy can move.
    pub fn is_somebody(&self) -> impl Fn(&str) -> bool {
        let index = Index::of(self.people());
        move |word| word.parse::<Name>().is_ok_and(|it| index.by_word.contains_key(&it.folded()))
    }

    /// What is to be signed for `edit`. Nothing is, for what is so already.
    pub fn draft(&self, edit: &PlanEdit, random: &mut Random) -> Result<Vec<Act>, DeskError> {
        let acts = match edit {
            PlanEdit::Place(placings) => self.place(placings, random),
            PlanEdit::Revoke(who) => self.revoke(who).map_err(|fault| vec![fault]),
            PlanEdit::Reinstate(who) => self.reinstate(who).map_err(|fault| vec![fault]),
            PlanEdit::Enrol(newcomer) => self.enrol(newcomer, random).map_err(|fault| vec![fault]),
            PlanEdit::Close(keeps) => self.close(keeps),
        };
        let mut acts = acts.map_err(DeskError::Faults)?;
        let held = self.reading.plan.0.signed.values().sum::<usize>() as u32;
        for (act, serial) in acts.iter_mut().zip(held..) {
            if let Act::Move { occasion, .. } = act {
                occasion[..4].copy_from_slice(&serial.to_be_bytes());
            }
        }
        for allowance in BTreeSet::from_iter(acts.iter().map(Allowance::of)) {
            let signed = self.reading.plan.count(self.kit.commission.deputy, allowance);
            let left = allowance.limit() - signed;
            if acts.iter().filter(|act| Allowance::of(act) == allowance).count() > left {
                return Err(DeskError::Spent(allowance, left));
            }
        }
        Ok(acts)
    }

    /// Signs one of [`Self::draft`]'s.
    pub fn sign(&self, act: Act) -> Deed {
        Deed::new(self.kit.commission.clone(), act, self.card.identity())
    }

    /// What this deputy is to sign unasked, because another has revoked it.
    pub fn stand(&self) -> Option<Deed> {
        self.reading.holder_out(self.card).map(|_| self.sign(Act::Stand))
    }

    fn place(&self, placings: &[Placing], random: &mut Random) -> Result<Vec<Act>, Vec<String>> {
        let index = Index::of(self.people());
        let mut faults = BTreeSet::new();
        let mut wishes = BTreeMap::<DeviceId, (&Listed, Placing)>::new();
        for Placing { who, on, off, only } in placings {
            let unknown = off.iter().filter(|it| !self.knows(it));
            faults.extend(unknown.map(|it| format!("no channel is called {it}")));
            let unfit =
                on.iter().filter(|it| it.name().as_str().contains(UNFIT) && !self.knows(it));
            faults.extend(unfit.map(|it| format!("no roster could name {it}: leave out ; and ?")));
            match index.find(who) {
                Ok(person) => {
                    let (_, all) =
                        wishes.entry(person.device).or_insert((person, Placing::default()));
                    all.on.extend_from_slice(on);
                    all.off.extend_from_slice(off);
                    all.only |= only;
                }
                Err(fault) => _ = faults.insert(fault),
            }
        }
        let mut acts = Vec::new();
        for (person, wish) in wishes.into_values() {
            match self.moves(person, wish, random) {
                Ok(moves) => acts.extend(moves),
                Err(fault) => _ = faults.insert(format!("{} {fault}", person.callsign)),
            }
        }
        if faults.is_empty() { Ok(acts) } else { Err(faults.into_iter().collect()) }
    }

    fn moves(&self, who: &Listed, wish: Placing, random: &mut Random) -> Result<Vec<Act>, String> {
        let (reading, device) = (self.reading, &who.device);
        let now = reading.channels_of(device, &who.channels).into_iter().map(|(it, _)| it.clone());
        let (now, on) = (BTreeSet::from_iter(now), BTreeSet::from_iter(wish.on));
        let mut off = BTreeSet::from_iter(wish.off);
        off.extend(
            now.iter().chain(&who.channels).filter(|it| wish.only && !on.contains(it)).cloned(),
        );
        if let Some(both) = on.intersection(&off).next() {
            return Err(format!("cannot be both on and off {both}"));
        } else if self.out(who).is_some() && !on.is_empty() {
            return Err("has been revoked, and needs a new card from the office".to_owned());
        } else if (&(&now - &off) | &on).len() > MAX_CHANNELS {
            return Err(format!("would be on more than {MAX_CHANNELS} channels"));
        }
        // The card in their hands may be older than our roster, so it is no reason to sign nothing.
        let is_so = on.iter().all(|it| reading.assigns(device, it))
            && off.iter().all(|it| reading.is_off(device, it))
            && (!wish.only || reading.is_confined(device));
        // Else all of it is signed. A half that rested on another deputy's word could become void by itself.
        Ok(if is_so {
            Vec::new()
        } else {
            self.pack(who, on.iter(), (&Vec::from_iter(off), wish.only), random)
        })
    }

    fn pack<'b>(
        &self,
        who: &Listed,
        on: impl Iterator<Item = &'b Channel>,
        (off, only): (&[Channel], bool),
        random: &mut Random,
    ) -> Vec<Act> {
        let mut on = on.flat_map(|channel| self.assignments(who, channel));
        let mut off = off.chunks(AT_ONCE);
        let next = || match (off.next(), on.next()) {
            (None, None) => None,
            (off, on) => {
                let off = off.unwrap_or_default().to_vec();
                let named = off.iter().chain(on.as_ref().map(|it| &it.channel)).zip(0..);
                let carded =
                    named.map(|(it, at)| u16::from(who.channels.contains(it)) << at).sum::<u16>();
                let carded = carded | if only { ONLY } else { 0 };
                let (subject, during, occasion) =
                    (subject(who), self.reading.period(), random.bytes());
                Some(Act::Move { subject, off, on, carded, during, occasion })
            }
        };
        std::iter::from_fn(next).collect()
    }

    /// One, unless there are very many moves to lift.
    fn assignments(&self, who: &Listed, channel: &Channel) -> Vec<Assignment> {
        let theirs = || self.reading.plan.live_moves(&who.device);
        // It names those that another deputy has lifted too, since that one may be revoked.
        let ours = theirs().filter(|(_, deed)| deed.by.deputy == self.kit.commission.deputy);
        let ours = ours.filter_map(|(_, deed)| deed.act.assignment());
        let lifted = ours.filter(|(_, on)| on.channel == *channel).flat_map(|(_, on)| &on.despite);
        let lifted = BTreeSet::from_iter(lifted);
        let binds = |act: &Act| matches!(act, Act::Move { off, during, .. } if *during == self.reading.period() && off.contains(channel));
        let binding = theirs().filter(|(id, deed)| binds(&deed.act) && !lifted.contains(id));
        let binding = Vec::from_iter(binding.map(|(id, _)| id));
        let assignment = |despite: &[_]| Assignment {
            channel: channel.clone(),
            period: self.reading.period(),
            despite: despite.to_vec(),
            secret: who.wrapping_key.wrap(&self.kit.secret_of(channel)),
        };
        binding
            .chunks(AT_ONCE)
            .chain(binding.is_empty().then_some(&[][..]))
            .map(assignment)
            .collect()
    }

    fn enrol(&self, newcomer: &Newcomer, random: &mut Random) -> Result<Vec<Act>, String> {
        let Newcomer { code, name, callsign, on } = newcomer.clone();
        let device = code.parse::<WalkInCode>().map_err(|error| error.to_string())?.device;
        let usual = || format!("W-{device:.4}").to_uppercase().parse().expect("hex is a name");
        let callsign: Name = callsign.unwrap_or_else(usual);
        // A name may be shared. But each callsign is to mean one person, and no name is to hide one.
        let (plain, plain_name) = (Name::plain(callsign.as_str()), Name::plain(name.as_str()));
        let clashes = |it: &&Listed| {
            let (theirs, their_name) =
                (Name::plain(it.callsign.as_str()), Name::plain(it.name.as_str()));
            self.out(it).is_none()
                && it.device != device
                && (theirs == plain || their_name == plain || theirs == plain_name)
        };
        // A walk-in who has turned a card down, or lost it, comes back with a new key.
        let is_earlier = |it: &&Listed| {
            (it.name.folded(), it.callsign.folded()) == (name.folded(), callsign.folded())
                && self.kit.roster.iter().all(|carded| carded.device != it.device)
        };
        let (earlier, others): (Vec<_>, Vec<_>) =
            self.people().filter(clashes).partition(is_earlier);
        let ended = Vec::from_iter(earlier.into_iter().map(|it| Act::Revocation(subject(it))));
        if let Some(other) = others.first() {
            return Err(format!(
                "{name} ({callsign}) could be taken for {} ({}): choose another callsign or name",
                other.name, other.callsign
            ));
        } else if self.kit.roster.iter().any(|it| it.device == device) {
            return Err("that code is of a device that has a card from the office".to_owned());
        }
        let wrapping_key = self.kit.wrapping_key_of_walk_in(&device);
        let (channels, is_deputy) = Default::default();
        let who = Listed { device, name, callsign, channels, is_deputy, wrapping_key };
        let moves = self.moves(&who, Placing { on, ..Placing::default() }, random);
        let moves = moves.map_err(|fault| format!("{} {fault}", who.callsign))?;
        let (subject, period) = (subject(&who), self.reading.period());
        Ok([vec![Act::Enrolment { subject, name: who.name, period }], moves, ended].concat())
    }

    fn revoke(&self, who: &str) -> Result<Vec<Act>, String> {
        let person = Index::of(self.people()).find(who)?;
        if person.is_deputy || self.reading.has_stood(&person.device) {
            return Err(format!(
                "{} is a deputy, whom only the office can revoke",
                person.callsign
            ));
        }
        // Another deputy's may become doubtful, and be lifted.
        let mut binding = self.reading.revocations(&person.device);
        let is_new = binding.all(|(_, deed)| deed.by.deputy != self.kit.commission.deputy);
        Ok(Vec::from_iter(is_new.then(|| Act::Revocation(subject(person)))))
    }

    fn reinstate(&self, who: &str) -> Result<Vec<Act>, String> {
        let person = Index::of(self.people()).find(who)?;
        let doubtful = self.reading.doubtful_revocations(&person.device).ok_or_else(|| {
            format!(
                "{} was revoked by a deputy in good standing, and needs a new card",
                person.callsign
            )
        })?;
        let lift = |despite| Act::Reinstatement { subject: subject(person), despite };
        Ok(doubtful.into_iter().map(lift).collect())
    }

    fn close(&self, keeps: &[Channel]) -> Result<Vec<Act>, Vec<String>> {
        let unknown = keeps.iter().filter(|it| !self.knows(it));
        let mut faults = Vec::from_iter(unknown.map(|it| format!("no channel is called {it}")));
        if keeps.iter().map(|it| it.name().as_str().len() + 1).sum::<usize>() > KEPT_BYTES {
            faults.push(format!(
                "the channels to keep have over {KEPT_BYTES} bytes of names: keep fewer, and assign the rest again"
            ));
        }
        let closing = Act::Closing { period: self.reading.period(), keeps: keeps.to_vec() };
        if faults.is_empty() { Ok(vec![closing]) } else { Err(faults) }
    }
}

/// People by their folded names and callsigns.
struct Index<'a> {
    by_word: BTreeMap<String, Vec<&'a Listed>>,
    by_id: BTreeMap<String, &'a Listed>,
}

impl<'a> Index<'a> {
    fn of(people: impl Iterator<Item = &'a Listed>) -> Self {
        let (mut by_word, mut by_id) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for person in people {
            for word in BTreeSet::from([person.callsign.folded(), person.name.folded()]) {
                by_word.entry(word).or_default().push(person);
            }
            by_id.insert(person.device.to_string(), person);
        }
        Self { by_word, by_id }
    }

    fn find(&self, who: &str) -> Result<&'a Listed, String> {
        let word = who.parse::<Name>().map(|it| it.folded()).unwrap_or_default();
        let digits = word.to_lowercase();
        let by_id =
            self.by_id.range(digits.clone()..).take_while(|(id, _)| id.starts_with(&digits));
        let by_id = by_id.take_while(|_| word.len() >= ID_DIGITS).map(|(_, person)| *person);
        let fits = self.by_word.get(&word).cloned().unwrap_or_else(|| by_id.collect());
        match fits[..] {
            [person] => Ok(person),
            [] => Err(format!(
                "nobody on this deputy's roster is called {who:?}. A new or replaced card is named only by a deputy's card that was made since"
            )),
            _ => {
                let tell =
                    |it: &&Listed| format!("{} ({}) is {:.8}", it.name, it.callsign, it.device);
                let all = Vec::from_iter(fits.iter().map(tell)).join(", ");
                Err(format!("{who:?} fits several, so give a device's id: {all}"))
            }
        }
    }
}

fn subject(person: &Listed) -> Subject {
    Subject { device: person.device, callsign: person.callsign.clone() }
}
