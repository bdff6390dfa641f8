//! What has lately been added to the plan, by whom it concerns. So a partner whom nothing concerns costs next to nothing.

use std::collections::{BTreeSet, VecDeque};

use muster_base::DeviceId;
use muster_org::{Channel, DeedId, Plan, Scope};

use super::words::Keeps;
use crate::{Contact, Way};

/// So many items are remembered at least. Whoever is further behind compares.
const REMEMBERED: usize = 16_384;

/// Each item is one more *edition*.
#[derive(Default)]
pub struct News {
    /// Each deed with its source. None says that this device's sources have changed, or how much it keeps.
    items: VecDeque<Option<(DeedId, Option<Contact>)>>,
    forgotten: u32,
    /// With the edition before the item.
    by_concern: BTreeSet<(Concern, u32)>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Concern {
    Everybody,
    /// Those who share a call with this device.
    Members,
    Device(DeviceId),
    Channel(Channel),
    /// Those who keep at least so much.
    Keepers(Keeps),
}

/// Who is to be told.
pub struct Hearer<'a> {
    pub contact: Contact,
    pub keeps: Keeps,
    /// The last of its own that it has asked for.
    pub scope: Option<&'a Scope>,
    /// Then it is given only what concerns itself, whatever it asks.
    pub is_out: bool,
}

impl News {
    pub fn edition(&self) -> u32 {
        self.forgotten + self.items.len() as u32
    }

    /// Whether all that has come since `edition` is remembered.
    pub fn reaches(&self, edition: u32) -> bool {
        edition >= self.forgotten
    }

    pub fn add(&mut self, plan: &Plan, id: DeedId, from: Option<Contact>) {
        let concerns = match plan.get(&id).and_then(|it| it.act.moved()) {
            None => vec![Concern::Everybody],
            Some(_) if plan.is_over(&id) => vec![Concern::Keepers(Keeps::All)],
            Some(device) => {
                let channels = plan.concerned_with(device).into_iter().cloned();
                let others = [Concern::Device(*device), Concern::Keepers(Keeps::Live)];
                channels.map(Concern::Channel).chain(others).collect()
            }
        };
        self.push(Some((id, from)), concerns);
    }

    pub fn add_stance(&mut self) {
        self.push(None, vec![Concern::Members]);
    }

    fn push(&mut self, item: Option<(DeedId, Option<Contact>)>, concerns: Vec<Concern>) {
        let at = self.edition();
        self.by_concern.extend(concerns.into_iter().map(|it| (it, at)));
        self.items.push_back(item);
        if self.items.len() >= 2 * REMEMBERED {
            self.items.drain(..REMEMBERED);
            self.forgotten += REMEMBERED as u32;
            self.by_concern.retain(|(_, at)| *at >= self.forgotten);
        }
    }

    /// What `hearer` is to be told of, if it `has` that edition. A deed may come twice.
    pub fn since(
        &self,
        has: u32,
        hearer: &Hearer,
    ) -> impl Iterator<Item = Option<DeedId>> + use<'_> {
        let Hearer { contact, keeps, scope, is_out } = *hearer;
        let mut concerns = vec![Concern::Everybody];
        concerns.extend(matches!(contact.way, Way::Seat(..)).then_some(Concern::Members));
        match (keeps, scope) {
            _ if is_out => concerns.push(Concern::Device(contact.device)),
            (Keeps::Own, Some(Scope::Of(device, channels))) => {
                concerns.push(Concern::Device(*device));
                concerns.extend(channels.iter().cloned().map(Concern::Channel));
            }
            (Keeps::Own | Keeps::Live, _) => concerns.push(Concern::Keepers(Keeps::Live)),
            (Keeps::All, _) => concerns.extend([Keeps::Live, Keeps::All].map(Concern::Keepers)),
        }
        let range = move |it: Concern| self.by_concern.range((it.clone(), has)..=(it, u32::MAX));
        let items = concerns.into_iter().flat_map(range);
        let items = items.map(|(_, at)| self.items[(at - self.forgotten) as usize]);
        let items = items.filter(move |it| it.is_none_or(|(_, from)| from != Some(contact)));
        items.map(|it| it.map(|(id, _)| id))
    }
}
