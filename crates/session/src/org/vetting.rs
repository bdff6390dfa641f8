//! Who in a call is who they say, as this device's organisation has it.

use muster_node::{BranchId, CallStatus, Notice, Out, Outcast, Peer};
use serde::{Deserialize, Serialize};

use super::news::{CardHolder, Disowned};
use crate::names::{label_among, tag};
use crate::report::ViewReport;

/// Unlike a view, it is this peer's own: each checks against its own card.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vetting {
    /// Whether this device has a card to check others by.
    pub enrolled: bool,
    pub verified: Vec<CardHolder>,
    /// The ids of those who are known to have no card of the organisation.
    #[serde(default)]
    pub guests: Vec<String>,
    /// Revoked devices that are still in the call. They cannot hear this one.
    pub revoked: Vec<Disowned>,
    /// Members who were expelled from an earlier call of the channel, or voted out. Nor can they.
    pub barred: Vec<String>,
}

impl Vetting {
    pub fn new(peer: &Peer, branch_id: BranchId) -> Self {
        Self {
            enrolled: peer.card().is_some(),
            verified: peer.verified(branch_id).iter().map(CardHolder::showing).collect(),
            guests: peer.guests(branch_id).iter().map(ToString::to_string).collect(),
            revoked: peer.revoked_listeners(branch_id).iter().map(Disowned::listening).collect(),
            barred: Vec::new(),
        }
    }

    pub fn barred(peer: &Peer, status: &CallStatus) -> Vec<String> {
        // The saved view may not list them yet.
        let names = || status.view.iter().flat_map(|view| &view.seats).map(|seat| &seat.name);
        let barred = peer.barred_listeners(status.branch_id);
        barred.iter().map(|seat| label_among(names(), &seat.name, seat.device)).collect()
    }

    /// One word on a member, to show where no name can reach. With a card, everybody gets one.
    pub fn mark(&self, device: &str) -> Option<&'static str> {
        match self.holder(device) {
            Some(_) => Some("verified"),
            None if let Some(one) = self.revoked.iter().find(|one| one.device == device) => {
                Some(one.mark())
            }
            None if self.guests.iter().any(|one| one == device) => Some("guest"),
            None => self.enrolled.then_some("unchecked"),
        }
    }

    /// A member's label, with its callsign if that is verified.
    pub fn title(&self, label: &str, device: &str) -> String {
        self.holder(device).map_or(label.to_owned(), |it| format!("{label} ({})", it.standing()))
    }

    /// The title for where no mark can stand beside it: a guest may have typed anybody's.
    pub fn cite(&self, label: &str, device: &str) -> String {
        match self.mark(device).filter(|_| self.holder(device).is_none()) {
            Some(mark) => format!("{mark} {label}"),
            None => self.title(label, device),
        }
    }

    /// What to tell people about each member that should not be one.
    pub fn warnings(&self, view: &ViewReport, cut_off: bool) -> impl Iterator<Item = String> {
        let why = match (cut_off, view.members.len()) {
            (true, _) => "This side is cut off, so only a regroup removes it.",
            (_, 2) => "A call of two cannot remove it: hang up.",
            _ => "It stays until a majority votes it out.",
        };
        let barred = self.barred.iter().map(|name| Self::shut_out(name));
        self.revoked
            .iter()
            .map(|one| one.warning(view.name_of(&one.device)))
            .chain(barred)
            .map(move |it| format!("{it} {why}"))
    }

    pub fn shut_out(name: &str) -> String {
        format!("The device of {name} was voted out, but is in this call. It cannot hear you.")
    }

    pub fn holder(&self, device: &str) -> Option<&CardHolder> {
        self.verified.iter().find(|holder| holder.device == device)
    }
}

impl Disowned {
    pub fn listening(Outcast { device, callsign, why, notice }: &Outcast) -> Self {
        let notice = notice.as_ref().map(Notice::text).unwrap_or_default();
        Self {
            callsign: callsign.to_string(),
            device: device.to_string(),
            notice,
            lapsed: *why == Out::Lapsed,
        }
    }

    fn mark(&self) -> &'static str {
        if self.lapsed { Out::Lapsed } else { Out::Noticed }.mark()
    }

    /// `listed` is what the call's list has for it.
    pub fn warning(&self, listed: Option<&str>) -> String {
        let Self { callsign, device, .. } = self;
        let name = listed.map_or(tag(callsign, device), |name| format!("of {name} ({callsign})"));
        format!("The {} device {name} is still in this call. It cannot hear you.", self.mark())
    }
}
