//! Choosing the carrier for each party, and noticing that one has failed.
//!
//! A party has one alias at all carriers, so no link learns of a change from one to another.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::Alias;

/// A carrier that is used, and has sent nothing for this long, is asked for a receipt.
const ASK_EVERY: Duration = ms(40);
/// It has failed when so many in a row are overdue.
const MISSED: u8 = 3;
/// The way out can fail while others' datagrams still come in. So a carrier that is heard is asked too,
/// this often, and has failed once so many are overdue by the second time.
const CHECK_EVERY: Duration = ms(150);
const DEAF_AFTER: Duration = ms(450);
/// A choice of carrier stands for this long against the other party's, and so does a carrier's word
/// that it does not know a party.
const STANDS: Duration = ms(1_000);
/// A party is forgotten after this long.
const UNUSED: Duration = ms(60_000);

/// Whether one carrier answers.
#[derive(Default)]
pub struct Receipts {
    /// When it was last heard or asked.
    since: Time,
    missed: u8,
    asked_at: Time,
    /// The first of the questions since its last answer, and how many they are.
    owed: Option<(Time, u8)>,
}

impl Receipts {
    /// Whether a parcel that leaves now should ask for one.
    pub fn ask(&mut self, now: Time) -> bool {
        let asks = self.missed < MISSED && now - self.since >= ASK_EVERY;
        if asks {
            (self.since, self.missed) = (now, self.missed + 1);
        }
        let asks = asks || now - self.asked_at >= CHECK_EVERY;
        if asks {
            let (_, count) = self.owed.get_or_insert((now, 0));
            (self.asked_at, *count) = (now, count.saturating_add(1));
        }
        asks
    }

    /// Notes anything from the carrier. Only an `answer` shows that it hears us.
    pub fn hear(&mut self, now: Time, is_answer: bool) {
        (self.since, self.missed) = (now, 0);
        self.owed.take_if(|_| is_answer);
    }

    pub fn have_stopped(&self, now: Time, round_trip: Duration) -> bool {
        let is_deaf = |(since, count)| count >= MISSED && now - since > DEAF_AFTER + round_trip;
        self.missed == MISSED && now - self.since > round_trip || self.owed.is_some_and(is_deaf)
    }
}

#[derive(Default)]
pub struct Carriage {
    parties: BTreeMap<Alias, Party>,
}

#[derive(Default)]
struct Party {
    /// Its carrier, and since when.
    through: Option<(SocketAddr, Time)>,
    /// The carriers that have lately said that they do not know it.
    unknown_to: Vec<(SocketAddr, Time)>,
    used_at: Time,
}

impl Carriage {
    /// Which of the `working` carriers takes a datagram for `to`.
    pub fn choose(&mut self, now: Time, to: Alias, working: &[SocketAddr]) -> Option<SocketAddr> {
        let party = self.party(now, to);
        party.unknown_to.retain(|(_, at)| now - *at < STANDS);
        let serves = |it: &SocketAddr| party.unknown_to.iter().all(|(other, _)| other != it);
        let present = party.through.map(|(carrier, _)| carrier);
        if present.is_some_and(|it| working.contains(&it) && serves(&it)) {
            return present;
        }
        // Both ends take the lowest, and so mostly the same.
        let next = working.iter().copied().filter(serves).min()?;
        Some(party.through.insert((next, now)).0)
    }

    /// Replies go the way that datagrams come, since their sender may have lost the other carrier.
    /// If both ends followed at once they would only change places, so one waits longer.
    pub fn handle_datagram(&mut self, now: Time, (from, me): (Alias, Alias), carrier: SocketAddr) {
        let (party, patience) = (self.party(now, from), STANDS * (1 + u32::from(me < from)));
        party.unknown_to.retain(|(other, _)| *other != carrier);
        if party.through.is_none_or(|(ours, since)| ours != carrier && now - since > patience) {
            party.through = Some((carrier, now));
        }
    }

    /// Moves every party to `carrier`, which may be the only one yet to know our new address.
    pub fn prefer(&mut self, now: Time, carrier: SocketAddr) {
        self.parties.values_mut().for_each(|party| party.through = Some((carrier, now)));
    }

    pub fn handle_unknown(&mut self, now: Time, party: Alias, carrier: SocketAddr) {
        let Some(party) = self.parties.get_mut(&party) else { return };
        if party.unknown_to.iter().all(|(other, _)| *other != carrier) {
            party.unknown_to.push((carrier, now));
        }
    }

    /// The carrier by which datagrams for `party` last went.
    pub fn carrier_of(&self, party: Alias) -> Option<SocketAddr> {
        Some(self.parties.get(&party)?.through?.0)
    }

    fn party(&mut self, now: Time, alias: Alias) -> &mut Party {
        if !self.parties.contains_key(&alias) {
            self.parties.retain(|_, party| now - party.used_at < UNUSED);
        }
        let party = self.parties.entry(alias).or_default();
        party.used_at = now;
        party
    }
}
