//! The first view of a call, be it new or the successor of another.
//!
//! A successor lists the old members as dropped, which lets them follow on their own signatures.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use muster_consensus::{MAX_ANCESTORS, MAX_DROPPED, forget_oldest};
use muster_link::{CallId, DeviceId, Digest, Random, Time};

use super::{Membership, Who};
use crate::{Absentee, Charter, Content, KeyEvent, Name, Seat, View, ViewNumber};

/// What a call leaves to its successor.
pub struct Estate {
    /// Its charter.
    pub charter: Charter,
    /// Its last known view.
    pub number: ViewNumber,
    /// Who may follow on their own signatures, those most lately seated last.
    pub members: Vec<(DeviceId, Name)>,
    /// Who may not.
    pub barred: Vec<DeviceId>,
    /// The public halves of the tickets that stay open.
    pub tickets: Vec<DeviceId>,
    /// Where people were.
    pub addresses: BTreeMap<DeviceId, SocketAddr>,
}

impl Membership {
    /// Starts a call, as its only member.
    pub fn start(now: Time, who: Who, random: Random, name: Name, ask: bool) -> Self {
        Self::found(now, who, random, Charter { ask, ..plain(name) }, None)
    }

    /// Starts the call that answers a ring.
    pub fn start_rung(now: Time, who: Who, random: Random, name: Name) -> Self {
        Self::found(now, who, random, Charter { rung: true, ..plain(name) }, None)
    }

    /// Starts the successor of a call of which only `estate` is left.
    pub fn succeed(now: Time, who: Who, random: Random, estate: Estate) -> Self {
        Self::found_on(now, who, random, estate.charter.clone(), Some(estate))
    }

    /// Draws the charter's id, and puts `parent` among its ancestors.
    pub(super) fn found(
        now: Time,
        who: Who,
        random: Random,
        charter: Charter,
        parent: Option<&Self>,
    ) -> Self {
        let mut founder = Self::found_on(now, who, random, charter, parent.and_then(Self::estate));
        parent.inspect(|parent| founder.inherit(parent));
        founder
    }

    fn estate(&self) -> Option<Estate> {
        let view = self.view()?;
        let dropped = view.absent.iter().filter(|gone| gone.dropped);
        let dropped = dropped.map(|gone| (gone.device, gone.name.clone()));
        let seated = view.seats.iter().map(|seat| (seat.device, seat.name.clone()));
        Some(Estate {
            charter: Charter::clone(&view.charter),
            number: view.number,
            members: dropped.chain(seated).collect(),
            barred: view.barred.to_vec(),
            tickets: view.tickets.clone(),
            addresses: self.notes.addresses.clone(),
        })
    }

    fn found_on(
        now: Time,
        who: Who,
        mut random: Random,
        mut charter: Charter,
        estate: Option<Estate>,
    ) -> Self {
        charter.call = CallId(random.bytes());
        let mut founder = Self::new(now, who, random, charter.call);
        let (device, incarnation) = founder.me;
        let number = ViewNumber(1);
        let (mut barred, mut absent, mut tickets) = (Arc::default(), Vec::new(), Vec::new());
        if let Some(old) = estate {
            charter.ancestors =
                [&[(old.charter.call, old.number)], &old.charter.ancestors[..]].concat();
            // Its founder is alone in it on purpose.
            charter.rung = false;
            // The original is never forgotten: its gate is where all relatives meet.
            if charter.ancestors.len() > MAX_ANCESTORS {
                charter.ancestors.remove(MAX_ANCESTORS - 1);
            }
            let missing = old.members.into_iter().filter(|(other, _)| *other != device);
            absent.extend(missing.map(|(device, name)| {
                Arc::new(Absentee { device, name, since: ViewNumber::default(), dropped: true })
            }));
            forget_oldest(&mut absent, true, MAX_DROPPED);
            (barred, tickets) = (Arc::new(old.barred), old.tickets);
            founder.notes.addresses = old.addresses;
        }
        tickets.push(founder.tickets.propose(&mut founder.random));
        let view = Arc::new(View::from(Content {
            charter: Arc::new(charter),
            number,
            previous: Digest([0; 32]),
            seats: vec![Arc::new(Seat {
                device,
                incarnation,
                name: founder.who.name.clone(),
                kind: founder.who.kind,
                since: number,
            })],
            leader: device,
            barred,
            absent,
            tickets,
            step: Digest([0; 32]),
        }));
        let (epoch, keying) =
            founder.key.keyring.found(&[]).expect("a group of one needs nobody's key package");
        let secret =
            founder.key.stage(now, &view, epoch, Arc::new(keying)).expect("the founder is seated");
        founder.emit_key(KeyEvent::Staged, view.clone(), secret);
        founder.rebase(now, view);
        founder.settle(now, &Vec::new());
        founder
    }
}

fn plain(name: Name) -> Charter {
    Charter {
        call: CallId([0; 16]),
        name,
        ask: false,
        rung: false,
        channel: None,
        ancestors: Vec::new(),
    }
}
