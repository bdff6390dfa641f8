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
    /// It outlasts a failure of the resolver, which says nothing of the device.
    address: Option<SocketAddr>,
    /// Whether the person has been told that it has no address.
    is_missed: bool,
    /// Its thread ends when this is dropped.
    _watch: mpsc::Sender<()>,
}

impl Session {
    pub fn add_typed(&mut self, cx: &mut Context, all: Vec<Via>) -> Report {
        let mut addresses = Vec::new();
        for via in all {
            let (_watch, stopped) = mpsc::channel();
            let typed = &mut self.whereabouts.typed;
            let address = typed.extract_if(.., |it| it.via == via).last().and_then(|it| it.address);
            typed.insert(0, Typed { via: via.clone(), address, is_missed: false, _watch });
            typed.truncate(Neighbours::MAX_TYPED);
            if let Via::Address(address) = via {
                addresses.push(address);
                typed[0].address = Some(address);
            } else if let Some(session) = self.whereabouts.handle.clone() {
                thread::spawn(move || watch(&via, &session, &stopped));
            }
            typed[0].address.inspect(|known| cx.peer.add_typed(*known));
        }
        Report::Via { addresses }
    }

    fn handle_look_up(&mut self, cx: &mut Context, via: &Via, found: &[SocketAddr]) {
        let all = &mut self.whereabouts.typed;
        let Some(typed) = all.iter_mut().find(|it| it.via == *via) else { return };
        match (typed.address, found.first()) {
            (None, None) if !typed.is_missed => typed.is_missed = true,
            // Some servers give the same addresses in another order each time.
            (old, Some(new)) if old.is_none_or(|old| !found.contains(&old)) => {
                typed.address = Some(*new);
                let is_unused = |old: &SocketAddr| all.iter().all(|it| it.address != Some(*old));
                old.filter(is_unused).inspect(|old| cx.peer.remove_typed(*old));
                cx.peer.add_typed(*new);
            }
            _ => return,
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
