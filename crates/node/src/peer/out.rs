//! Who is out of the organisation. [`muster_org::Reading::out`] says, and this gives it the cards that the device has seen.

use muster_org::{Issuer, Out};

use super::Peer;
use crate::{BranchId, Contact, DeviceId, Name, Notice};

/// A device that is out, and has yet to be put out of a call.
#[derive(Clone, Debug)]
pub struct Outcast {
    /// Which.
    pub device: DeviceId,
    /// Whose it was.
    pub callsign: Name,
    /// Why.
    pub why: Out,
    /// The office's, if that is the cause.
    pub notice: Option<Notice>,
}

impl Peer {
    /// Why `device` is out, if it is known to be. That may be this one. A guest knows it on a member's word.
    pub fn out(&self, device: &DeviceId) -> Option<Out> {
        let calls = || self.calls.branches().map(|it| &it.membership);
        if *device == self.device() {
            let shown = self.is_shown_out || calls().any(|it| it.is_disowned());
            return shown.then_some(Out::Noticed).or_else(|| self.plan().holder_out(self.card()?));
        }
        let issuer = calls().map(|it| it.issuer(device)).find(|it| *it != Issuer::Unknown);
        // No stranger's notice counts against one whom our own organisation vouches for.
        let warned = (issuer.is_none() && self.warnings.revokes(device)).then_some(Out::Noticed);
        let planned = || self.plan().out(device, issuer.unwrap_or_default());
        let tipped = || calls().filter(|_| issuer.is_none()).find_map(|it| it.out(device));
        warned.or_else(planned).or_else(tipped)
    }

    /// Those in a call who are out. They cannot hear what [`Self::speak`] sends.
    pub fn revoked_listeners(&self, branch_id: BranchId) -> Vec<Outcast> {
        let Some(call) = self.calls.branch(branch_id).map(|it| &it.membership) else {
            return Vec::new();
        };
        let out = call.listening_seats().filter_map(|seat| Some((seat, call.out(&seat.device)?)));
        out.map(|(seat, why)| {
            let (device, notice) = (seat.device, call.warning_of(&seat.device).cloned());
            let callsign = notice.as_ref().map(|it| &it.callsign);
            let callsign = callsign.or(call.callsign(&device)).or(self.plan().callsign_of(&device));
            Outcast { device, callsign: callsign.unwrap_or(&seat.name).clone(), why, notice }
        })
        .collect()
    }

    /// Whether `contact` is out. An introducer and its clients have shown each other their cards.
    pub(super) fn disowns(&self, contact: &Contact) -> bool {
        match self.introducing.as_ref().and_then(|it| it.issuer(contact)) {
            Some(issuer) => self.plan().out(&contact.device, issuer).is_some(),
            None => self.out(&contact.device).is_some(),
        }
    }
}
