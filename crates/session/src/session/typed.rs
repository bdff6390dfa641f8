//! Typed addresses and names. The host looks each name up again and again, and none waits for another.

use std::net::SocketAddr;

use muster_node::{Context, Neighbours};

use super::Session;
use crate::network::Via;
use crate::report::Report;

pub struct Typed {
    via: Via,
    /// They outlast a failure of the resolver, which says nothing of the device.
    addresses: Vec<SocketAddr>,
    /// Whether the person has been told that it has no address.
    is_missed: bool,
    /// The look-ups of a name end when this is dropped.
    _watch: Option<Box<dyn Send>>,
}

impl Session {
    pub fn add_typed(&mut self, cx: &mut Context, all: Vec<Via>) -> Report {
        let mut given = Vec::new();
        for via in all {
            let mut _watch = None;
            let typed = &mut self.whereabouts.typed;
            let known = typed.extract_if(.., |it| it.via == via).flat_map(|it| it.addresses);
            let mut addresses = Vec::from_iter(known);
            if let Via::Address(address) = via {
                given.push(address);
                addresses = vec![address];
            } else {
                _watch = Some(self.host.watch_name(via.clone()));
            }
            addresses.iter().for_each(|it| cx.peer.add_typed(*it));
            typed.insert(0, Typed { via, addresses, is_missed: false, _watch });
            for oldest in typed.split_off(typed.len().min(Neighbours::MAX_TYPED)) {
                self.forget_unused(cx, oldest.addresses);
            }
        }
        Report::Via { addresses: given }
    }

    fn forget_unused(&self, cx: &mut Context, mut addresses: Vec<SocketAddr>) {
        addresses.retain(|old| self.whereabouts.typed.iter().all(|it| !it.addresses.contains(old)));
        addresses.into_iter().for_each(|old| cx.peer.remove_typed(old));
    }

    /// Takes the addresses that a name has been `found` to have.
    pub fn handle_look_up(&mut self, cx: &mut Context, via: &Via, found: &[SocketAddr]) {
        let Some(typed) = self.whereabouts.typed.iter_mut().find(|it| it.via == *via) else {
            return;
        };
        if found.is_empty() && typed.addresses.is_empty() && !typed.is_missed {
            typed.is_missed = true;
        } else if !found.is_empty() && found != typed.addresses {
            let old = std::mem::replace(&mut typed.addresses, found.to_vec());
            self.forget_unused(cx, old);
            found.iter().rev().for_each(|new| cx.peer.add_typed(*new));
        } else {
            return;
        }
        self.tell_once_begun(Report::LookedUp {
            host: via.to_string(),
            address: found.first().copied(),
        });
    }
}
