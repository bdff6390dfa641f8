//! The entries of a call's record, boiled down to what a successor needs.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use muster_base::{BranchId, DeviceId, Name, Signature, wire};
use muster_org::{Channel, OrgId};
use serde::Deserialize;

use crate::types::{Change, Charter, Format, Kind, Step, View};
use crate::v1::V1;
use crate::v2::V2;
use crate::v3::V3;

/// The number of a call's last known view, and how the hash of the one before begins, if that is known.
pub type Parting = (u32, Option<[u8; 10]>);

/// How many more had to follow a regroup for a majority, and whom it had barred meanwhile, each among how many.
pub type Rump = (u16, Vec<(DeviceId, u16)>);

/// A call as its record last saw it.
pub struct SavedCall {
    /// Its id.
    pub branch_id: BranchId,
    /// What people called it.
    pub name: Name,
    /// Whether its people were asked about newcomers.
    pub ask: bool,
    /// The channel that it was a call of.
    pub channel: Option<(OrgId, Channel)>,
    /// The calls that it followed, nearest first.
    pub ancestors: Vec<(BranchId, Parting)>,
    /// Its newest view.
    pub parting: Parting,
    /// Whom that seats, or lists as dropped. None is barred.
    pub members: Vec<(DeviceId, Name)>,
    /// Which of them are known to be recorders or gateways.
    pub machines: Vec<DeviceId>,
    /// For each member, the view that gave its last seat, or 0.
    pub last_seats: BTreeMap<DeviceId, u32>,
    /// The callsigns on the cards that they have shown.
    pub callsigns: BTreeMap<DeviceId, Name>,
    /// Which bars a few have voted.
    pub rump: Rump,
    /// Whom it bars, whom its people have voted out, and whom the device's unfinished vote would
    /// bar: that vote may have won.
    pub barred: Vec<DeviceId>,
    /// Where people were.
    pub addresses: BTreeMap<DeviceId, SocketAddr>,
    /// The public halves of its open tickets.
    pub tickets: Vec<DeviceId>,
    /// The same of those that it or a relative had cancelled.
    pub cancelled: Vec<DeviceId>,
    /// Each ticket that the device has held, and its signature on the device.
    pub vouchers: Vec<(DeviceId, Signature)>,
    /// One person had rung another, or it was a side call. Neither outlasts a parting.
    pub is_fleeting: bool,
    /// The person had hung up.
    pub leaving: bool,
    /// The person had gone on to a relative.
    pub retired: bool,
    /// The microphone waited for a fresh press.
    pub awaits_press: bool,
}

/// What a record's items have said so far.
pub(crate) struct Record<F: Format> {
    newest: Option<View<F>>,
    pub voted_for: Option<Step<F>>,
    pub voted_out: Vec<DeviceId>,
    pub notes: Option<Notes>,
    pub cancelled: Vec<DeviceId>,
    pub awaits_press: bool,
    pub callsigns: BTreeMap<DeviceId, Name>,
    machines: BTreeSet<DeviceId>,
}

#[derive(Deserialize)]
pub(crate) struct Notes {
    leaving: bool,
    retired: bool,
    addresses: BTreeMap<DeviceId, SocketAddr>,
    vouchers: Vec<(DeviceId, Signature)>,
}

impl SavedCall {
    /// Replays the entries of a record of this `format`. `None` if they make no sense.
    pub fn read(format: u32, entries: &[Vec<u8>]) -> Option<Self> {
        match format {
            1 => Record::<V1>::replay(entries)?.into_call(),
            2 => Record::<V2>::replay(entries)?.into_call(),
            3 => Record::<V3>::replay(entries)?.into_call(),
            _ => None,
        }
    }
}

impl<F: Format> Record<F> {
    pub fn enter(&mut self, view: View<F>) {
        for seat in &view.seats {
            match seat.kind {
                Kind::Person | Kind::Handset(_) => self.machines.remove(&seat.device),
                Kind::Recorder | Kind::Gateway | Kind::Radio => self.machines.insert(seat.device),
            };
        }
        (self.newest, self.voted_for) = (Some(view), None);
    }

    pub fn take_step(&mut self, step: &Step<F>) -> Option<()> {
        let last = self.newest.take()?;
        let next = step.apply(&last)?;
        // Before 0.3.0, only the views showed this.
        if !last.tickets.iter().any(|ticket| next.tickets.contains(ticket)) {
            self.cancelled.extend(last.tickets);
        }
        self.enter(next);
        Some(())
    }

    fn replay(entries: &[Vec<u8>]) -> Option<Self> {
        let (newest, voted_for, voted_out, notes, cancelled, awaits_press) = Default::default();
        let (callsigns, machines) = Default::default();
        let mut record = Self {
            newest,
            voted_for,
            voted_out,
            notes,
            cancelled,
            awaits_press,
            callsigns,
            machines,
        };
        for entry in entries {
            let items: Vec<F::Item> = wire::decode(entry)?;
            items.into_iter().try_for_each(|item| F::replay(item, &mut record))?;
        }
        Some(record)
    }

    fn into_call(self) -> Option<SavedCall> {
        let (view, Notes { leaving, retired, addresses, vouchers }) = (self.newest?, self.notes?);
        let mut changes = self.voted_for.iter().flat_map(|step| &step.changes);
        let expelled = changes.clone().filter(|it| matches!(it, Change::Expel(_)));
        let mut barred = view.barred.clone();
        for device in expelled.flat_map(|change| change.subjects(&view)).chain(self.voted_out) {
            barred.extend((!barred.contains(&device)).then_some(device));
        }
        let (mut tickets, mut cancelled) = (view.tickets.clone(), self.cancelled);
        if barred != view.barred || changes.any(Change::cancels_tickets) {
            cancelled.append(&mut tickets);
        }
        let members = view.belonging().filter(|(device, _)| !barred.contains(device));
        let members = members.map(|(device, name)| (device, name.clone())).collect();
        let seats = view.seats.iter().map(|it| (it.device, it.since));
        let before = if view.number > 1 { view.previous } else { view.hash() };
        let Charter { branch_id, name, ask, rung, side, channel, ancestors } = view.charter;
        Some(SavedCall {
            branch_id,
            name,
            ask,
            channel,
            ancestors: ancestors
                .into_iter()
                .map(|(branch_id, at)| (branch_id, F::parting(at)))
                .collect(),
            parting: (view.number, before.0.first_chunk().copied()),
            members,
            machines: self.machines.into_iter().collect(),
            last_seats: view.absent.iter().map(|it| (it.device, it.since)).chain(seats).collect(),
            callsigns: self.callsigns,
            rump: F::rump(&view.course),
            barred,
            addresses,
            tickets,
            cancelled,
            vouchers,
            is_fleeting: rung || F::is_side(&side),
            leaving,
            retired,
            awaits_press: self.awaits_press,
        })
    }
}

/// The number is the low 32 bits. Format 1 had no more.
pub(crate) fn unpack(parting: u128) -> Parting {
    let print = (parting >> 32).to_le_bytes().first_chunk().copied();
    (parting as u32, print.filter(|it| *it != [0; 10]))
}
