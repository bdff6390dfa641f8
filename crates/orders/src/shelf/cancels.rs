//! What is over, in the words of whoever ended it.
//!
//! Each cancel also says all that its signer's earlier ones said, and takes their place. It says nothing of what
//! anybody else has ended, so a revoked card's word goes no further in another's name. Nothing here is ever forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_base::{DeviceId, wire};
use muster_org::{OrgId, Warrant};
use serde::{Deserialize, Serialize};

use crate::serials::{Serial, Serials};
use crate::{Order, OrderId};

/// A cancel takes over an earlier one only while its list stays within so many bytes. The rest stay beside it.
const ROOM: usize = 256;

/// The cancels that one device holds.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cancels {
    all: BTreeMap<OrderId, Cancel>,
    /// Those that release 0.8 knew to be over. Its papers do not name them all.
    pub(super) inherited: BTreeSet<OrderId>,
    /// The last number that one was given.
    latest: u64,
    /// This device's own that no other is known to hold.
    pub(super) unsent: BTreeSet<OrderId>,
}

#[derive(Serialize, Deserialize)]
struct Cancel {
    paper: Arc<Order>,
    /// Rises each time that one begins to be passed on, so a neighbour need only be told of the later ones.
    number: u64,
    /// The replacement that carries it, while that stands. Alone, it would seem to say that nothing does.
    inside: Option<OrderId>,
    /// Whether its signer is out. It holds here all the same.
    is_disowned: bool,
}

impl Cancels {
    pub fn papers(&self) -> impl Iterator<Item = &Arc<Order>> {
        self.all.values().map(|it| &it.paper)
    }

    pub fn has(&self, id: OrderId) -> bool {
        self.all.contains_key(&id) || self.inherited.contains(&id)
    }

    /// One that ends `order`, with whether all that do are disowned.
    pub fn end_of(&self, order: &Order) -> Option<(&Arc<Order>, bool)> {
        let ends = self.all.values().filter(|it| it.paper.is_end_of(order));
        ends.min_by_key(|it| it.is_disowned).map(|it| (&it.paper, it.is_disowned))
    }

    /// Whether a card in good standing has ended that.
    pub fn has_ended(&self, serial: Serial) -> bool {
        self.all.values().any(|it| !it.is_disowned && it.paper.over().contains(serial))
    }

    /// False if it says nothing new.
    pub fn insert(&mut self, paper: Arc<Order>, inside: Option<OrderId>) -> bool {
        let includes = |one: &Order, other: &Order| {
            one.sender() == other.sender() && one.over().includes(other.over())
        };
        // Of two that say the same, all keep the same one.
        let outranks = |one: &Order, other: &Order| {
            includes(one, other) && (one.id() <= other.id() || !includes(other, one))
        };
        if self.papers().any(|it| outranks(it, &paper)) {
            return false;
        }
        self.all.retain(|_, it| !outranks(&paper, &it.paper));
        self.unsent.retain(|id| self.all.contains_key(id));
        self.latest += 1;
        let cancel = Cancel { paper, number: self.latest, inside, is_disowned: false };
        self.all.insert(cancel.paper.id(), cancel);
        true
    }

    /// What the next cancel by `signer` is to say, if it ends what is `new`, and the orders with these `ids`.
    pub fn carry_on(&self, signer: DeviceId, new: Serials, ids: &[OrderId]) -> Serials {
        let is_free = |it: &&Cancel| it.inside.is_none_or(|id| ids.contains(&id));
        let own = self.all.values().filter(|it| it.paper.sender() == signer).filter(is_free);
        let mut own = Vec::from_iter(own);
        own.sort_by_key(|it| std::cmp::Reverse(it.number));
        own.into_iter().fold(new, |said, earlier| {
            let both = said.clone().union(earlier.paper.over());
            if wire::encode(&both).len() <= ROOM { both } else { said }
        })
    }

    /// Lets those go on alone whose replacement no longer `stands`.
    pub fn release(&mut self, stands: impl Fn(OrderId) -> bool) {
        for cancel in self.all.values_mut() {
            if cancel.inside.take_if(|id| !stands(*id)).is_some() {
                self.latest += 1;
                cancel.number = self.latest;
            }
        }
    }

    /// Follows the standing of their signers. True if that of any has changed.
    pub fn disown(&mut self, is_out: impl Fn(&Warrant) -> Option<bool>) -> bool {
        let before = self.latest;
        for cancel in self.all.values_mut() {
            if is_out(&cancel.paper.warrant) == Some(!cancel.is_disowned) {
                self.latest += 1;
                (cancel.is_disowned, cancel.number) = (!cancel.is_disowned, self.latest);
            }
        }
        self.latest != before
    }

    /// That one, if it is passed on.
    pub fn offer(&self, id: OrderId) -> Option<&Arc<Order>> {
        self.all.get(&id).filter(|it| it.is_offered()).map(|it| &it.paper)
    }

    /// Those of an organisation that are passed on, and whose number is above the `last`, in order.
    pub fn offers(&self, organisation: OrgId, last: u64) -> Vec<(u64, OrderId)> {
        let ours = self.all.values().take_while(|_| last < self.latest).filter(|it| {
            it.number > last && it.is_offered() && it.paper.warrant.organisation == organisation
        });
        let mut offers = Vec::from_iter(ours.map(|it| (it.number, it.paper.id())));
        offers.sort_unstable();
        offers
    }

    /// The same at two devices if they pass on the same ones.
    pub fn print(&self, organisation: OrgId) -> [u8; 8] {
        let ids = self.offers(organisation, 0).into_iter().map(|it| u64::from_be_bytes(it.1.0));
        ids.fold(0, |all, id| all ^ id).to_be_bytes()
    }

    pub fn latest(&self) -> u64 {
        self.latest
    }
}

impl Cancel {
    fn is_offered(&self) -> bool {
        self.inside.is_none() && !self.is_disowned
    }
}
