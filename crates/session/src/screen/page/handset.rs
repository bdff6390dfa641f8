//! A page on another device, whose sound comes and goes by WebRTC.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use muster_handset::{Earpiece, Link};
use muster_node::Time;
use muster_voice::Block;
use tungstenite::{Message, Result};

use super::sockets::PageSocket;
use crate::sound::{Headset, Sound};

struct Remote<'a> {
    headset: Headset,
    has_microphone: bool,
    is_paired: &'a dyn Fn() -> bool,
}

/// Answers the page's offer, and then carries its sound for as long as it is awake and `is_paired`.
pub fn carry_sound(
    mut socket: PageSocket,
    own: IpAddr,
    sound: &Arc<Sound>,
    is_paired: &dyn Fn() -> bool,
) -> Result<()> {
    let offer = socket.read()?.into_text()?;
    let (link, answer) = Link::answer(&offer, own)?;
    socket.send(Message::text(answer))?;
    drop(socket);
    let has_microphone = offer.contains("a=sendrecv");
    let mut remote = Remote { headset: sound.headset(), has_microphone, is_paired };
    Ok(link.run(&mut remote).map_err(io::Error::other)?)
}

impl Earpiece for Remote<'_> {
    fn now(&self) -> Time {
        muster_node::now()
    }

    fn capture(&mut self, captured: Time, block: &Block) {
        self.headset.capture(captured, block);
    }

    fn play(&mut self) -> Option<Block> {
        ((self.is_paired)() && self.headset.hold(self.has_microphone))
            .then(|| self.headset.play().mono)
    }
}
