//! Typed addresses and names. Each name is looked up again and again on a thread of its own, so a slow
//! resolver holds up neither the peer nor another name.

use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use muster_node::{Context, Handle, Neighbours};

use super::Session;
use crate::network::Via;
use crate::report::Report;

/// The pause between two look-ups of a name: after an answer, and after none.
const AFTER_ANSWER: Duration = Duration::from_secs(15);
const AFTER_FAILURE: Duration = Duration::from_secs(3);

pub struct Typed {
    via: Via,
    /// They outlast a failure of the resolver, which says nothing of the device.
    addresses: Vec<SocketAddr>,
    /// Whether the person has been told that it has no address.
    is_missed: bool,
    /// Its thread ends when this is dropped.
    _watch: mpsc::Sender<()>,
}

impl Session {
    pub fn add_typed(&mut self, cx: &mut Context, all: Vec<Via>) -> Report {
        let mut given = Vec::new();
        for via in all {
            let (_watch, stopped) = mpsc::channel();
            let typed = &mut self.whereabouts.typed;
            let known = typed.extract_if(.., |it| it.via == via).flat_map(|it| it.addresses);
            let mut addresses = Vec::from_iter(known);
            if let Via::Address(address) = via {
                given.push(address);
                addresses = vec![address];
            } else if let Some(session) = self.whereabouts.handle.clone() {
                let via = via.clone();
                thread::spawn(move || watch(&via, &session, &stopped));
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

    fn handle_look_up(&mut self, cx: &mut Context, via: &Via, found: &[SocketAddr]) {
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

fn watch(via: &Via, session: &Handle<Session>, stopped: &mpsc::Receiver<()>) {
    loop {
        let (found, via) = (via.look_up(), via.clone());
        let pause = if found.is_empty() { AFTER_FAILURE } else { AFTER_ANSWER };
        session.post(move |session, cx| session.handle_look_up(cx, &via, &found));
        if stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
            return;
        }
    }
}
