//! Whether a device is out of the organisation. This is the only place that says.
//!
//! The office's notice, a deputy's revocation and the end of a walk-in's card mean the same to the door, the sound,
//! notes, orders, screens, commands and the log. See `journal/out-is-out.md`.

use muster_base::{DeviceId, Name};
use serde::{Deserialize, Serialize};

use super::{Reading, Topic};
use crate::{Act, Card, Deed, DeedId, Period};

/// Why a device is out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Out {
    /// The office has revoked it. Only this can never end, so only this leads to a bar, or to erasing.
    Noticed,
    /// A deputy has, by this deed.
    Revoked(DeedId),
    /// Its card was a walk-in's. That has ended with its period, or with the revocation of its deputy.
    Lapsed,
}

impl Out {
    /// What screens and the log put before its name. A walk-in whose period is over has done nothing to be revoked for.
    pub fn mark(self) -> &'static str {
        match self {
            Self::Noticed | Self::Revoked(_) => "revoked",
            Self::Lapsed => "lapsed",
        }
    }
}

/// Who has signed a device's card.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Issuer {
    /// It has shown none, or only an assignment. The plan's enrolments then say whether it is a walk-in.
    #[default]
    Unknown,
    /// The office has.
    Office,
    /// This deputy has, for this period.
    Deputy(DeviceId, Period),
}

impl Issuer {
    pub(crate) fn of(given_by: Option<(DeviceId, Period)>) -> Self {
        given_by.map_or(Self::Office, |(deputy, period)| Self::Deputy(deputy, period))
    }
}

impl<'a> Reading<'a> {
    /// Why `device` is out, if it is.
    pub fn out(self, device: &DeviceId, issuer: Issuer) -> Option<Out> {
        let noticed = self.notices.revokes(device).then_some(Out::Noticed);
        noticed.or_else(|| self.out_in_the_field(device, issuer))
    }

    /// Whether a device is out of whose id only the `start` is known.
    pub fn is_out_by_start(self, start: &[u8]) -> bool {
        let first = DeviceId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(0)));
        let named = |topic| {
            let (_, deed) = self.plan.0.lasting.among((topic, DeedId::default())..).next()?;
            Some(deed.act.subject()?.device)
        };
        let mut named = [Topic::Lost(first), Topic::Device(first)].into_iter().filter_map(named);
        self.notices.revokes_start(start)
            || named.any(|it| it.0.starts_with(start) && self.out(&it, Issuer::Unknown).is_some())
    }

    /// Why the holder of `card` is out. Only the office's notice erases one.
    pub fn holder_out(self, card: &Card) -> Option<Out> {
        let who = card.credential();
        card.is_erased().then_some(Out::Noticed).or_else(|| self.out(&who.device, who.issuer()))
    }

    /// Whether a deputy has ever revoked `device`, though that may no longer bind.
    pub fn was_revoked(self, device: &DeviceId) -> bool {
        self.plan.about(Topic::Lost(*device)).next().is_some()
    }

    /// What the papers that can put `device` out call its holder.
    pub fn callsign_of(self, device: &DeviceId) -> Option<&'a Name> {
        let deeds = [Topic::Lost(*device), Topic::Device(*device)].map(|it| self.plan.about(it));
        let in_a_deed = || deeds.into_iter().flatten().find_map(|(_, deed)| deed.act.subject());
        let noticed = self.notices.get(device).map(|it| &it.callsign);
        noticed.or_else(|| Some(&in_a_deed()?.callsign))
    }

    /// The causes that can end. A call drops such a device, and leaves no bar.
    pub(super) fn out_in_the_field(self, device: &DeviceId, issuer: Issuer) -> Option<Out> {
        let revoked = self.revocations(device).next().map(|(id, _)| Out::Revoked(id));
        revoked.or_else(|| self.has_lapsed(device, issuer).then_some(Out::Lapsed))
    }

    /// The revocations that keep `device` out, if the office has revoked all who signed them. Any of those may have
    /// been a thief's, so a deputy can lift them.
    pub fn doubtful_revocations(self, device: &DeviceId) -> Option<Vec<DeedId>> {
        let doubtful = |(id, deed)| self.is_doubtful(deed).then_some(id);
        self.revocations(device).map(doubtful).collect()
    }

    /// Those that bind. None binds a deputy who has stood.
    pub(super) fn revocations(self, device: &DeviceId) -> impl Iterator<Item = (DeedId, &'a Deed)> {
        let all = move || self.plan.about(Topic::Lost(*device));
        let is_lifted = move |id| {
            all().any(|(_, deed)| {
                matches!(deed.act, Act::Reinstatement { despite, .. } if despite == id)
                    && !self.is_void(deed)
            })
        };
        all().filter(move |(id, deed)| {
            matches!(deed.act, Act::Revocation(_))
                && !self.has_stood(device)
                && !(self.is_doubtful(deed) && is_lifted(*id))
        })
    }

    fn is_doubtful(self, revocation: &Deed) -> bool {
        self.notices.revokes(&revocation.by.deputy)
    }

    /// No move outlasts the card, whoever has signed it, and whatever a closing keeps.
    fn has_lapsed(self, device: &DeviceId, issuer: Issuer) -> bool {
        let has_ended = |given_by| self.has_ended(self.grounds(given_by), None);
        match issuer {
            Issuer::Office => false,
            Issuer::Deputy(deputy, period) => has_ended((deputy, period)),
            Issuer::Unknown => {
                let deeds = self.plan.about(Topic::Device(*device));
                let cards = deeds.filter_map(|(_, deed)| match deed.act {
                    Act::Enrolment { period, .. } => Some(has_ended((deed.by.deputy, period))),
                    _ => None,
                });
                cards.reduce(|one, other| one && other).unwrap_or(false)
            }
        }
    }
}
