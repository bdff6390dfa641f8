//! The entries of a call's record, boiled down to what a successor needs.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use muster_base::{DeviceId, Digest, Incarnation, Name, Signature, wire};
use serde::Deserialize;

use crate::types::{Ballot, Certified, Change, Charter, Step, View, Vote};

/// A call as its record last saw it.
pub struct SavedCall {
    /// What never changed.
    pub charter: Charter,
    /// The number of its newest view.
    pub number: u32,
    /// Whom that seats, or lists as dropped. None is barred.
    pub members: Vec<(DeviceId, Name)>,
    /// Whom it bars, and whom the device's unfinished vote would: that vote may have won.
    pub barred: Vec<DeviceId>,
    /// Where people were.
    pub addresses: BTreeMap<DeviceId, SocketAddr>,
    /// The person had hung up.
    pub leaving: bool,
    /// The person had gone on to a relative.
    pub retired: bool,
}

#[derive(Deserialize)]
enum Item {
    Base(View),
    Step(Certified),
    Acceptor { _promised: Option<Ballot>, accepted: Option<(Ballot, Digest, Step, Vote)> },
    Notes(Notes),
}

#[derive(Deserialize)]
struct Notes {
    _blank: bool,
    _lives: Vec<Incarnation>,
    leaving: bool,
    retired: bool,
    addresses: BTreeMap<DeviceId, SocketAddr>,
    _vouchers: Vec<(DeviceId, Signature)>,
}

impl SavedCall {
    /// Replays a record's entries. `None` if they make no sense.
    pub fn read(entries: &[Vec<u8>]) -> Option<Self> {
        let (mut newest, mut voted_for, mut notes) = (None, None, None);
        let items: Option<Vec<Vec<Item>>> = entries.iter().map(|it| wire::decode(it)).collect();
        for item in items?.into_iter().flatten() {
            match item {
                Item::Base(view) => (newest, voted_for) = (Some(view), None),
                Item::Step(it) => (newest, voted_for) = (Some(it.step.apply(&newest?)?), None),
                Item::Acceptor { accepted, .. } => voted_for = accepted.map(|it| it.2),
                Item::Notes(newer) => notes = Some(newer),
            }
        }
        let (view, Notes { leaving, retired, addresses, .. }) = (newest?, notes?);
        let changes = voted_for.iter().flat_map(|step| &step.changes);
        let expelled = changes.filter(|it| matches!(it, Change::Expel(_)));
        let mut barred = view.barred.clone();
        barred.extend(expelled.flat_map(|change| change.subjects(&view)));
        let members = view.belonging().filter(|(device, _)| !barred.contains(device));
        let members = members.map(|(device, name)| (device, name.clone())).collect();
        let View { charter, number, .. } = view;
        Some(Self { charter, number, members, barred, addresses, leaving, retired })
    }
}
