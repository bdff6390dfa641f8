//! A page on another device, whose sound comes and goes by WebRTC.

use std::io;
use std::net::IpAddr;
use std::sync::Mutex;

use muster_handset::{Earpiece, Link};
use muster_host::lock;
use muster_node::Time;
use muster_sound::Headset;
use muster_voice::Block;
use tungstenite::{Message, Result};

use super::doings::Doings;
use super::sockets::PageSocket;
use crate::Screens;

struct Remote<'a> {
    headset: Headset,
    has_microphone: bool,
    doings: &'a Mutex<Doings>,
    screens: &'a Screens,
    is_paired: &'a dyn Fn() -> bool,
}

/// Answers the page's offer, and then carries its sound for as long as it is awake and `is_paired`.
pub fn carry_sound(
    mut socket: PageSocket,
    own: IpAddr,
    headset: Headset,
    (doings, screens): (&Mutex<Doings>, &Screens),
    is_paired: &dyn Fn() -> bool,
) -> Result<()> {
    let offer = socket.read()?.into_text()?;
    let (link, answer) = Link::answer(&offer, own)?;
    socket.send(Message::text(answer))?;
    drop(socket);
    let has_microphone = offer.contains("a=sendrecv");
    let mut remote = Remote { headset, has_microphone, doings, screens, is_paired };
    Ok(link.run(&mut remote).map_err(io::Error::other)?)
}

impl Earpiece for Remote<'_> {
    fn now(&self) -> Time {
        muster_node::now()
    }

    fn capture(&mut self, captured: Time, block: &Block) {
        self.headset.capture(captured, block);
    }

    fn doubt(&mut self, since: Time) {
        self.headset.doubt(since);
    }

    fn answer(&mut self, text: &[u8]) -> Option<String> {
        let (socket, acts): (_, Vec<_>) =
            serde_json::from_slice(text).ok().filter(|_| (self.is_paired)())?;
        Some(lock(self.doings).take(self.screens, socket, acts)?.to_string())
    }

    fn play(&mut self) -> Option<Block> {
        ((self.is_paired)() && self.headset.hold(self.has_microphone))
            .then(|| self.headset.play().mono)
    }
}
