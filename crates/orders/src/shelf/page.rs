//! The shelf as it is saved.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{DeviceId, Name, wire};
use muster_org::{Channel, Who};
use serde::Deserialize;

use super::{Cancels, HeldOrder, Shelf};
use crate::order::SignedOrder;
use crate::tally::Lines;
use crate::{Answer, Order, OrderId, Posts, Tally};

/// The version of the page that is written.
pub const PAGE_VERSION: u32 = 2;

/// The device, what is over, and each order with its tally if it is that device's.
type Page = (DeviceId, Cancels, Vec<(HeldOrder, Option<Tally>)>);

impl Shelf {
    pub(super) fn page(&self) -> Vec<u8> {
        let own = |it: &HeldOrder| it.order.sender() == self.me;
        let held = Vec::from_iter(self.held.iter().map(|it| (it, own(it).then_some(&it.tally))));
        wire::encode(&(self.me, &self.cancels, held))
    }

    /// Takes back the last page. If that was another device's, its person has seen nothing. False if it makes no sense.
    pub fn restore(&mut self, version: u32, page: &[u8]) -> bool {
        let page = if version == 1 { wire::decode(page).map(upgrade) } else { wire::decode(page) };
        let Some((device, cancels, held)) = page else { return false };
        self.cancels = cancels;
        for (held, tally) in held.into_iter().filter(|_| device == self.me) {
            self.held.push(HeldOrder { tally: tally.unwrap_or_default(), ..held });
        }
        self.release_cancels();
        true
    }
}

/// That of version 1, which release 0.8 wrote. Its cancels were among its orders.
type FirstPage = (DeviceId, Vec<OrderId>, Vec<(FirstHeld, Option<FirstTally>)>);
type FirstTally = BTreeMap<Channel, (u32, BTreeMap<Who, (Name, FirstAnswer)>)>;

#[derive(Deserialize)]
struct FirstHeld {
    order: SignedOrder,
    voice: Option<Arc<[u8]>>,
    flags: [bool; 4],
    ended_by: Option<SignedOrder>,
}

#[derive(Deserialize)]
enum FirstAnswer {
    Lacks,
    Has,
    Unattended,
    Acknowledged { _has_card: bool },
}

fn upgrade((device, over, all): FirstPage) -> Page {
    let (mut cancels, mut held) = (Cancels::default(), Vec::new());
    let paper = |it| Arc::new(Order::new(it, None));
    for (FirstHeld { order, voice, flags, ended_by }, tally) in all {
        let (order, ended_by) = (paper(order), ended_by.map(paper));
        let [is_shown, is_acknowledged, is_cleared, is_disowned] = flags;
        if order.is_cancel() {
            let signer = order.sender();
            // It does not say what has left the device, so that is not known until a neighbour shows it.
            let own = Some(order.id()).filter(|_| signer == device && ended_by.is_none());
            cancels.insert(order, None);
            cancels.unsent.extend(own);
            cancels.disown(|it| (it.device == signer).then_some(is_disowned));
            continue;
        }
        let tally = tally.map(upgrade_tally);
        let is_unsent =
            tally.as_ref().map_or(is_acknowledged, |it| !it.has_reached_any_but(&device));
        let order = HeldOrder {
            order,
            voice,
            is_shown,
            is_acknowledged,
            is_cleared,
            is_disowned,
            is_unsent,
            ended_by,
            tally: Tally::default(),
            posts: Posts::default(),
        };
        held.push((order, tally));
    }
    cancels.inherited.extend(over);
    (device, cancels, held)
}

fn upgrade_tally(sheets: FirstTally) -> Tally {
    let line = |(who, (name, answer))| {
        let answer = match answer {
            FirstAnswer::Lacks => Answer::Lacks,
            FirstAnswer::Has => Answer::Has,
            FirstAnswer::Unattended => Answer::Unattended,
            FirstAnswer::Acknowledged { .. } => Answer::Acknowledged,
        };
        (who, answer, Some(name))
    };
    let mut tally = Tally::default();
    for (channel, (length, lines)) in sheets {
        let lines = lines.into_iter().map(line).collect();
        tally.merge(Lines { channel: Some(channel), length, lines });
    }
    tally
}
